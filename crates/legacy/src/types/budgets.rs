//! How much memory a shard's ledger may take, and the command that raises that.
//!
//! Budgets decide answers: a full ledger declines new accounts, and forgets or refuses IDs. So they change only by a
//! command in the log, at the same position on every replica.

use serde::{Deserialize, Serialize};

use crate::types::{Kind, Request, Settings};

/// One shard's budgets, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budgets {
    /// For accounts, profiles and holds.
    pub account_memory: u64,
    /// For the idempotency table.
    pub id_memory: u64,
}

impl Budgets {
    /// A budget can be raised to this many times its setting. A ledger reserves that much address space as it starts, so
    /// that nothing has to move, and each doubling takes one bit from the hashes in its tables.
    pub(crate) const MOST_GROWTH: u64 = 4;

    /// Those that a shard starts with.
    pub(crate) fn at_first(settings: &Settings) -> Self {
        Self { account_memory: settings.account_memory, id_memory: settings.id_memory }
    }

    /// Whether a shard with these first budgets can be given `wanted`.
    pub(crate) fn can_grow_to(self, wanted: Self) -> bool {
        wanted.account_memory <= self.account_memory.saturating_mul(Self::MOST_GROWTH)
            && wanted.id_memory <= self.id_memory.saturating_mul(Self::MOST_GROWTH)
    }

    /// The larger of each.
    pub(crate) fn raised_to(self, other: Self) -> Self {
        Self {
            account_memory: self.account_memory.max(other.account_memory),
            id_memory: self.id_memory.max(other.id_memory),
        }
    }

    /// What the request asks for, if it is such a command.
    pub(crate) fn parse(request: &Request) -> Option<Self> {
        let id_memory = u64::from_le_bytes(request.payload.try_into().ok()?);
        (request.kind == Kind::RAISE_BUDGETS).then_some(Self { account_memory: request.amount, id_memory })
    }
}
