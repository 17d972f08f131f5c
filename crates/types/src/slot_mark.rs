//! How far the slots have come, as the voters keep it for a cold start (Rule 14).

use serde::{Deserialize, Serialize};

use crate::UnixTime;

/// One reading of a member's slot clock. Of two marks, the one that is further on counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotMark {
    /// What the slot clock showed.
    pub time: UnixTime,
    /// What most wall clocks showed then.
    pub wall: UnixTime,
}
