//! Slots, epochs and the two kinds of time.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Digest};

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
    /// A range of one shard's slots with fixed members. Epoch 0 is a new shard's, and has none.
    Epoch
}
nanoseconds! {
    /// A reading of one process's monotonic clock, in nanoseconds from an origin of its own.
    Moment
}
nanoseconds! {
    /// Nanoseconds since 1970: a host's wall clock, ledger time, or a reading of the slot clock.
    UnixTime
}

impl Slot {
    /// No cluster gets this far, so a slot from here on is an error, and arithmetic on the others cannot overflow.
    pub const NEVER: Self = Self(1 << 62);

    /// The first slot of `cluster`, if that is restored from a backup at this slot.
    ///
    /// Its positions must differ from those of the old cluster, which may have gone on, so it skips 2^40 slots: 34
    /// years at 1 ms. They must also differ from those of other clusters restored from the same backup, so it skips up
    /// to 2^50 more, chosen by its random ID. That keeps slots exact in a JSON parser's 53 bits for seven restores.
    ///
    /// It is also beyond 2^48, which no count of slots since 1970 reaches. So a [`Schedule`] with an offset can give it
    /// any time, whatever slots the old cluster had.
    #[must_use]
    pub fn first_after_restore(self, cluster: ClusterId) -> Self {
        // An ID may have been written by hand, and the digest spreads similar ones.
        Self(self.least_after_restore().0 + (Digest::default().then(&cluster.0.to_le_bytes()).0 >> 14))
    }

    /// The earliest that this can be for any cluster. The cluster of which the backup was taken does not get so far.
    #[must_use]
    pub fn least_after_restore(self) -> Self {
        Self(self.0.max(1 << 48) + (1 << 40))
    }
}

/// The mapping from slots to the readings of the slot clock, which all shards of a cluster share and no epoch changes.
///
/// That clock starts near the Unix time, but tells no date under rules 10. Only a restored cluster adds an offset, so that its
/// slots come after all that the old cluster may have used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    slot_nanos: u64,
    offset: u64,
}

impl Schedule {
    /// Slots of this `length`, of which number `offset` begins in 1970.
    pub fn new(length: Duration, offset: u64) -> Self {
        Self { slot_nanos: (length.as_nanos() as u64).max(1), offset }
    }

    /// The slot that is open at `time`.
    pub fn slot_at(self, time: UnixTime) -> Slot {
        Slot((time.0 / self.slot_nanos).saturating_add(self.offset))
    }

    /// When `slot` begins.
    pub fn time_of(self, slot: Slot) -> UnixTime {
        UnixTime(slot.0.saturating_sub(self.offset).saturating_mul(self.slot_nanos))
    }

    /// When `slot` ends.
    pub fn end_of(self, slot: Slot) -> UnixTime {
        self.time_of(Slot(slot.0.saturating_add(1)))
    }
}

impl UnixTime {
    /// Whole milliseconds, as request IDs count time.
    pub fn millis(self) -> u64 {
        self.0 / 1_000_000
    }
}
