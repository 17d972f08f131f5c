//! The difference that one event makes, which is all that the ledger moves.

use types::planted::Bug;
use types::{EventClass, Fact, SECONDS_IN_A_DAY};

use crate::Record;
use crate::record::ends_hold;

/// A purchase's hold expires this long after the time in its ID.
pub const HOLD_LIFETIME_MILLIS: u64 = 7 * SECONDS_IN_A_DAY as u64 * 1_000;

/// A purchase's hold, as the ledger has it before an event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HoldNow {
    /// What it holds. That is less than its record says if it has found no room, has expired, or has had a capture reversed.
    pub held: u64,
    /// Whether its lifetime is over.
    pub is_expired: bool,
    /// Whether it is open, or there is room to open it.
    pub has_room: bool,
}

/// Amounts are what the cardholder pays, or gets if it is a refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Movement {
    /// What was posted before.
    pub posted_before: i128,
    /// How much more is posted now.
    pub posted: i128,
    /// What is held now, in all.
    pub held: i128,
    /// How much more is posted and held together.
    pub growth: i128,
}

impl Movement {
    /// What is posted and held together, before and after.
    pub fn totals(&self) -> (i128, i128) {
        let after = self.posted_before + self.posted + self.held;
        (after - self.growth, after)
    }
}

impl Record {
    /// What it moves to take in a fact that was [admitted](Self::admit).
    pub fn movement(&self, fact: Fact, hold: HoldNow) -> Movement {
        let (event, after) = (fact.event, self.with(fact));
        let posted_before = self.posted_as(event.is_refund);
        let posted = after.posted_as(event.is_refund) - posted_before;
        let held = match (after.held() - self.given_back_by_captures(hold)).max(0) {
            _ if hold.is_expired && !Bug::HoldOutlivesItsWeek.is_planted() => 0,
            _ if !hold.has_room => 0,
            _ if Bug::ForgetTheEnd.is_planted() && !ends_hold(&event) => after.held_but_for_its_end(),
            // A sale is not charged for a hold that has found no room earlier.
            held if event.class == EventClass::Request && event.step.is_presentment() => {
                held.min(hold.held.into())
            }
            held => held,
        };
        Movement { posted_before, posted, held, growth: posted + held - i128::from(hold.held) }
    }

    /// The money of a reversed capture is not held again. Nothing else makes an open hold hold less than its events say. One that is
    /// not open may also have found no room.
    fn given_back_by_captures(&self, hold: HoldNow) -> i128 {
        let most = if hold.held > 0 { i128::MAX } else { self.facts().given_back.into() };
        if self.is_checked() { (self.held() - i128::from(hold.held)).clamp(0, most) } else { 0 }
    }
}
