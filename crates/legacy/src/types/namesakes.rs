//! What an archive knows of the other copies of a card network's message.
//!
//! The ID of such a message is a whole second and a hash of its name. A *namesake* is an ID with that name and another time.

use crate::types::{Request, RequestId};

impl RequestId {
    /// Whether it can be the ID of an ISO 8583 message.
    pub fn has_whole_second(self) -> bool {
        self.millis().is_multiple_of(1_000)
    }

    /// Whether both can be those of ISO 8583 messages that differ at most in their times.
    pub fn has_name_of(self, other: Self) -> bool {
        self.has_whole_second() && other.has_whole_second() && Self::new(self.millis(), other.0) == self
    }
}

impl Request<'_> {
    /// The hold that it quotes, which was asked for before any copy of this message was sent. One with the message's own name
    /// does not count, as that may be a copy itself.
    pub fn earlier_hold(&self) -> Option<RequestId> {
        self.hold().filter(|hold| hold.has_whole_second() && !hold.has_name_of(self.id))
    }
}
