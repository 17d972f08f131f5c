//! The read by which a shard says whether it is finalized, and whether it was migrated from release 0.1.
//!
//! It is a read of a card, which every version takes. So a shard decides it in the log's order, and no router has to know the answer.

use crate::{CardId, CardRequest, Request, RequestId};

/// What a shard says of the releases that it has run. It is the balance of the answer to [its read](Self::request).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpgradeState {
    /// It still decides by the rules of release 0.4, which say nothing more.
    Unfinalized = 0,
    /// Nothing in it comes from release 0.1.
    NeverMigrated = 2,
    /// Its state was migrated from release 0.1, or restored from a backup of that.
    Migrated = 3,
}

impl UpgradeState {
    /// The amount that makes a read of a card this read too.
    pub const ASKED_BY: u64 = 2;

    /// A read of any `card`, whose [key](CardId::key) chooses the shard.
    pub fn request(card: CardId, buffer: &mut [u8; 8]) -> Request<'_> {
        Request { amount: Self::ASKED_BY, ..CardRequest::Read.request(card, RequestId(0), buffer) }
    }

    /// From the balance of a decided answer to that read, whether or not the card is linked.
    pub fn from_balance(balance: i64) -> Self {
        [Self::NeverMigrated, Self::Migrated]
            .into_iter()
            .find(|&it| it as i64 == balance)
            .unwrap_or(Self::Unfinalized)
    }

    /// Whether the shard decides by this release's rules.
    pub fn is_finalized(self) -> bool {
        self != Self::Unfinalized
    }
}
