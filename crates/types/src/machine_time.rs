//! What a voter says of the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Moment, UnixTime};

/// A reading of one machine's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineTime {
    /// The machine, as in [`Place`](crate::Place).
    pub machine: u32,
    /// A time that its clock had reached.
    pub time: UnixTime,
    /// How long before the call it was read, at most. A call ends with its quorum, so a far voter's reading is an earlier one.
    pub age: Duration,
    /// The voter's life, and its monotonic clock at the same instant. Release 0.3 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monotonic: Option<(Incarnation, Moment)>,
}

impl MachineTime {
    /// No older reading is passed on.
    pub const MAX_AGE: Duration = Duration::from_secs(3);

    /// A reading that was made during the call.
    pub fn fresh(machine: u32, time: UnixTime) -> Self {
        Self { machine, time, age: Duration::ZERO, monotonic: None }
    }
}
