//! What a voter says of the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Moment, UnixTime};

/// How many counts a voter keeps besides its first.
const FALLBACKS: usize = 3;

/// A reading of one machine's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineTime {
    /// The machine, as in [`Place`](crate::Place).
    pub machine: u32,
    /// A time that its clock had reached.
    pub time: UnixTime,
    /// How long before the call it was read, at most. A call ends with its quorum, so a far voter's reading is an earlier one.
    pub age: Duration,
    /// The voter's life, and its monotonic clock at the same instant. Only release 0.5 still says this, and nothing reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monotonic: Option<(Incarnation, Moment)>,
    /// Likewise, how far that clock bears its wall clock out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<VoterCount>,
    /// For how long its wall clock had been [steady](crate::Steadiness).
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub steady_for: Duration,
}

/// The time that a voter has seen pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoterCount {
    /// Its wall clock has made no leap.
    Unbroken {
        /// Where the count began.
        since: UnixTime,
    },
    /// It has made one, which has yet to last. These counts deny it. The others matter only if a log shows that the first is wrong.
    Leapt([Option<BrokenCount>; 1 + FALLBACKS]),
}

/// A count that its wall clock has left behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BrokenCount {
    /// The count now.
    pub seen: UnixTime,
    /// The last count before the leap.
    pub from: UnixTime,
}

impl MachineTime {
    /// No older reading is passed on.
    pub const MAX_AGE: Duration = Duration::from_secs(3);

    /// A reading that was made during the call.
    pub fn fresh(machine: u32, time: UnixTime) -> Self {
        Self { machine, time, age: Duration::ZERO, monotonic: None, count: None, steady_for: Duration::ZERO }
    }
}
