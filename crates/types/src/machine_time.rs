//! What a voter says of the time.

use serde::{Deserialize, Serialize};

use crate::UnixTime;

/// A reading of one machine's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineTime {
    /// The machine, as in [`Place`](crate::Place).
    pub machine: u32,
    /// A time that its clock had reached.
    pub time: UnixTime,
}
