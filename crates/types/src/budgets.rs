//! How much memory a shard's ledger may take, and the command that raises that.
//!
//! Budgets decide answers: a full ledger declines new accounts, and forgets or refuses IDs. So they change only by a
//! command in the log, at the same position on every replica.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Kind, Request, RequestId, Settings};

/// One shard's budgets, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Budgets {
    /// For accounts, profiles and holds.
    pub account_memory: u64,
    /// For the idempotency table.
    pub id_memory: u64,
}

impl Budgets {
    /// A budget can be raised to this many times its setting. A ledger reserves that much address space as it starts, so
    /// that nothing has to move, and each doubling takes one bit from the hashes in its tables.
    pub const MOST_GROWTH: u64 = 4;

    /// Those that a shard starts with.
    pub fn at_first(settings: &Settings) -> Self {
        Self { account_memory: settings.account_memory, id_memory: settings.id_memory }
    }

    /// Whether a shard with these first budgets can be given `wanted`.
    pub fn can_grow_to(self, wanted: Self) -> bool {
        wanted.account_memory <= self.account_memory.saturating_mul(Self::MOST_GROWTH)
            && wanted.id_memory <= self.id_memory.saturating_mul(Self::MOST_GROWTH)
    }

    /// The larger of each.
    #[must_use]
    pub fn raised_to(self, other: Self) -> Self {
        Self {
            account_memory: self.account_memory.max(other.account_memory),
            id_memory: self.id_memory.max(other.id_memory),
        }
    }

    /// Both together.
    pub fn total(self) -> u64 {
        self.account_memory.saturating_add(self.id_memory)
    }

    /// How many debts a shard may have, and how many receipts. They are not charged to `account_memory`.
    pub fn most_transfers(self) -> u64 {
        const ACCOUNT_BYTES_FOR_EACH: u64 = 4_096;
        (self.account_memory / ACCOUNT_BYTES_FOR_EACH).clamp(4, 1 << 20)
    }

    /// What a ledger with these can come to. The index of names may add a quarter to `id_memory`, and what holds take beyond
    /// their charge as much to `account_memory`. Charges decide answers, so they stay as the logs in backups have them.
    ///
    /// With the tables of transfers it stays under a third more, which is what `init` leaves free.
    pub fn most_bytes(self) -> u64 {
        /// In trees whose nodes are half full.
        const DEBT_AND_RECEIPT_BYTES: u64 = 288;
        self.total().saturating_add(self.total() / 4 + self.most_transfers() * DEBT_AND_RECEIPT_BYTES)
    }

    /// The command that raises a shard's budgets to these. Its payload is kept in `buffer`.
    pub fn request(self, id: RequestId, buffer: &mut [u8; 8]) -> Request<'_> {
        *buffer = self.id_memory.to_le_bytes();
        let (account, amount) = (AccountId::default(), self.account_memory);
        Request { kind: Kind::RAISE_BUDGETS, id, account, amount, payload: buffer }
    }

    /// What the request asks for, if it is such a command.
    pub fn parse(request: &Request) -> Option<Self> {
        let id_memory = u64::from_le_bytes(request.payload.try_into().ok()?);
        (request.kind == Kind::RAISE_BUDGETS).then_some(Self { account_memory: request.amount, id_memory })
    }
}
