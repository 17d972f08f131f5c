//! What a read of an account's holds and controls returns.

use crate::types::{Currency, NO_CAP, RequestId};

/// An account beyond its available balance, which is the answer's `balance`:
/// `posted i64 | limit i64 | payment cap u64 | daily cap u64 | spent today u64 | day starts u32 | frozen u8 |
/// open holds u8 | holds | [trailer]`.
///
/// Only the full reads return the trailer, `arrears u64 | pending refunds u64 | currency u16, or 0 | closed u8`, so that
/// the first two reads keep their layout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// The available balance and all that is held, less any arrears.
    pub posted: i64,
    /// The available balance never goes below this.
    pub limit: i64,
    /// The most that one authorization or hold may come to.
    pub payment_cap: Option<u64>,
    /// The most that may be approved in a day.
    pub daily_cap: Option<u64>,
    /// What counts against the daily cap. Zero if there is none.
    pub spent_today: u64,
    /// The account's day starts this many seconds after midnight UTC.
    pub day_starts: u32,
    /// Whether new payments are declined.
    pub is_frozen: bool,
    /// How many holds are open.
    pub open_holds: u8,
    /// Those holds, by ID. A summary leaves them out.
    pub holds: Vec<OpenHold>,
    /// What has been posted or held beyond the limit, and is yet to be repaid.
    pub arrears: u64,
    /// The sum of the refunds that have been authorized but not posted. It is in neither balance.
    pub pending_refunds: u64,
    /// The account's currency.
    pub currency: Option<Currency>,
    /// Whether the account has been closed.
    pub is_closed: bool,
}

/// `id u128 | remaining u64 | captured u64 | expires u64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenHold {
    /// The ID of the request that placed it.
    pub id: RequestId,
    /// What can still be captured or released. Never zero.
    pub remaining: u64,
    /// What has been captured.
    pub captured: u64,
    /// The first Unix millisecond of ledger time at which it is gone.
    pub expires_millis: u64,
}

impl Statement {
    /// How many holds and pending refunds an account can have open. With that many, a statement is still no longer than a profile.
    pub const MOST_HOLDS: u8 = 100;

    /// Appends the statement to `out`, without its trailer.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let [payment_cap, daily_cap] = [self.payment_cap, self.daily_cap].map(|cap| cap.unwrap_or(NO_CAP));
        out.extend([self.posted, self.limit].map(i64::to_le_bytes).as_flattened());
        out.extend([payment_cap, daily_cap, self.spent_today].map(u64::to_le_bytes).as_flattened());
        out.extend(self.day_starts.to_le_bytes());
        out.extend([u8::from(self.is_frozen), self.open_holds]);
        for hold in &self.holds {
            out.extend(hold.id.0.to_le_bytes());
            out.extend(
                [hold.remaining, hold.captured, hold.expires_millis].map(u64::to_le_bytes).as_flattened(),
            );
        }
    }

    /// Appends the trailer.
    pub fn encode_trailer(&self, out: &mut Vec<u8>) {
        out.extend([self.arrears, self.pending_refunds].map(u64::to_le_bytes).as_flattened());
        out.extend(self.currency.map_or(0, Currency::code).to_le_bytes());
        out.push(self.is_closed.into());
    }
}
