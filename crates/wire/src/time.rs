//! Slots, epochs and the two kinds of time.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            /// The one after this.
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

macro_rules! nanoseconds {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl Add<Duration> for $name {
            type Output = Self;

            #[inline]
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
            }
        }

        /// The time since `earlier`, or zero if that is in fact later.
        impl Sub for $name {
            type Output = Duration;

            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

counter! {
    /// One step of the schedule. Slot 0 comes before every command.
    Slot
}
counter! {
    /// A stretch of slots with fixed members. Epoch 0 is a new cluster's, and has none.
    Epoch
}
nanoseconds! {
    /// A reading of one process's monotonic clock, in nanoseconds from an origin of its own.
    Moment
}
nanoseconds! {
    /// Nanoseconds since 1970: a host's wall clock, or ledger time.
    UnixTime
}

impl Slot {
    /// No cluster gets this far, so a slot from here on is an error, and arithmetic on the others cannot overflow.
    pub const NEVER: Self = Self(1 << 62);
    /// A restored cluster begins this many slots after its backup, as the old one may have gone on. At 1 ms it takes
    /// 34 years to use them.
    pub const SKIPPED_BY_A_RESTORE: u64 = 1 << 40;
}

impl UnixTime {
    /// Whole milliseconds, as request IDs count time.
    pub fn millis(self) -> u64 {
        self.0 / 1_000_000
    }
}
