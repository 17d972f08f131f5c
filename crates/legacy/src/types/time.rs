//! Slots, epochs and time.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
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

/// Nanoseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnixTime(pub u64);

impl Slot {
    /// No cluster gets this far, so a slot from here on is an error, and arithmetic on the others cannot overflow.
    pub(crate) const NEVER: Self = Self(1 << 62);
}

impl UnixTime {
    /// Whole milliseconds, as request IDs count time.
    pub(crate) fn millis(self) -> u64 {
        self.0 / 1_000_000
    }
}
