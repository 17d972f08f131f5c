//! The numbers that an operator can choose.

use serde::{Deserialize, Serialize};

/// What every node must agree on, because answers or the schedule depend on it. Each shard's configuration has
/// it, and a node whose cluster file differs does not start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    /// How many shards the accounts are hashed to.
    pub shards: u16,
    /// The length of a slot.
    pub slot_micros: u32,
    /// A shard with fewer members, replicas and witnesses together, refuses requests. This one alone may change: a
    /// shard's configuration follows its replicas' cluster files.
    pub min_copies: u8,
    /// An ID stays in the idempotency table at least this long from the time in it.
    pub retry_window_millis: u64,
    /// Bytes for one shard's idempotency table.
    pub id_memory: u64,
    /// Bytes for one shard's accounts and profiles.
    pub account_memory: u64,
    /// The most that a sequencer puts in one slot, counting each command by its
    /// [cost](crate::types::Request::cost). A single command always fits.
    pub frame_bytes: u32,
    /// The most bytes of commands between two checkpoints. A small ledger takes them more often.
    pub checkpoint_every: u64,
}

impl Settings {
    /// Whether a cluster file could have given them.
    pub(crate) fn is_plausible(&self) -> bool {
        let is_budget = |bytes| (1 << 20..=1 << 40).contains(&bytes);
        (1..=512).contains(&self.shards) && is_budget(self.id_memory) && is_budget(self.account_memory)
    }
}
