//! The numbers that an operator can choose.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const MIB: u64 = 1 << 20;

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
    /// [cost](crate::Request::cost). A single command always fits.
    pub frame_bytes: u32,
    /// The most bytes of commands between two checkpoints. A small ledger takes them more often.
    pub checkpoint_every: u64,
}

impl Settings {
    /// Whether all that is fixed is the same in `other`.
    pub fn agree_with(&self, other: &Self) -> bool {
        Self { min_copies: other.min_copies, ..*self } == *other
    }

    /// What to write in a cluster file that gives `other`, so that it agrees with these.
    pub fn advice_for(&self, other: &Self) -> String {
        // Unless a test says otherwise, a checkpoint is due after a quarter of the log.
        let keys = |it: &Self| {
            [
                ("shards", it.shards.into()),
                ("slot_micros", it.slot_micros.into()),
                ("retry_window_millis", it.retry_window_millis),
                ("id_memory", it.id_memory),
                ("account_memory", it.account_memory),
                ("frame_bytes", it.frame_bytes.into()),
                ("log_bytes", it.checkpoint_every.saturating_mul(4)),
            ]
        };
        let changed = keys(self).into_iter().zip(keys(other)).filter(|(own, other)| own != other);
        format!(
            "set {}",
            Vec::from_iter(changed.map(|((key, value), _)| format!("{key} = {value}"))).join(" and ")
        )
    }

    /// The length of a slot.
    pub fn slot(&self) -> Duration {
        Duration::from_micros(self.slot_micros.into())
    }

    /// How many times less often than in a small cluster a process calls the voters while it needs nothing of them. Their idle work
    /// then stays the same however many shards there are.
    pub fn idle_call_spacing(&self) -> u32 {
        u32::from(self.shards / 16).max(1)
    }

    /// How long an ID stays in the idempotency table, at least.
    pub fn retry_window(&self) -> Duration {
        Duration::from_millis(self.retry_window_millis)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            shards: 1,
            slot_micros: 1_000,
            min_copies: 1,
            retry_window_millis: 120_000,
            id_memory: 1024 * MIB,
            account_memory: 1024 * MIB,
            frame_bytes: 512 * 1024,
            checkpoint_every: 64 * MIB,
        }
    }
}

/// What each node may choose for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tuning {
    /// The operator's word that up to this slot the node's own results are right, wherever the log records others (Rule 4).
    #[serde(skip)]
    pub trust_replay_through: Option<crate::Slot>,
    /// K: this many losses in a row on a link are ordinary. More are counted as a breach.
    pub loss_bound: u32,
    /// The most bytes of commands that a member applies speculatively, ahead of their commit. It bounds the undo records.
    pub speculation_bytes: u64,
    /// This many missed frames mark their sender as crashed.
    pub crash_after: u32,
    /// As few as this many do, if frames have lately been punctual and a standby is ready to take the sender's place.
    pub suspect_after: u32,
    /// A sync that takes this many slots marks the disk as hung.
    pub hung_after: u32,
    /// How long gateways take to connect to a new member. No node drains until then.
    pub redial_millis: u32,
    /// How far two slot clocks may differ.
    pub skew_bound_micros: u32,
    /// The most bytes of requests that a sequencer keeps unanswered, counted by cost.
    pub sequencer_bytes: u64,
    /// A router sends small batches to about this many shards in a slot. With more shards they take turns.
    pub shards_per_slot: u16,
    /// The size of the log, which is a ring.
    pub log_bytes: u64,
    /// What a node's disk has for checkpoints. A retired replica copies one beside its own only if both fit.
    pub checkpoint_room: u64,
    /// The most of that which a member spends on entries that it keeps outside its log for joiners.
    pub backlog_bytes: u64,
    /// A page of IDs rests on the log if it is likely to be gone within so many laps. More than one saves nothing, and is for tests.
    pub resting_laps: u32,
    /// The size of a witness's log for one shard. It should last for `replace_after` and a copy, at the peak.
    pub witness_bytes: u64,
    /// When a replica has been away for this long, a spare begins to replace it. Its disk counts until that is done.
    pub replace_after_millis: u32,
    /// Whether a witness stands in for a replica that is heard but keeps holding up the slots.
    pub evict_slow_replicas: bool,
    /// If the cluster has sites, in how many of them each answer is synced: one or two. Every zone is then a site.
    pub min_sites: Option<u8>,
    /// The size of one file of a checkpoint, and of one message of a copy.
    pub part_bytes: u32,
    /// How fast a checkpoint is written at most.
    pub checkpoint_bytes_per_s: u64,
    /// How fast a joiner copies a checkpoint.
    pub copy_bytes_per_s: u64,
    /// Whether that holds for a checkpoint too. Otherwise its source serves it as fast as payments allow.
    pub is_copy_rate_fixed: bool,
    /// How many parts, or ranges of the log, a joiner asks for at once.
    pub copy_streams: u8,
    /// How fast the files are read again in search of corruption.
    pub scrub_bytes_per_s: u64,
    // The cluster file's key of this name says what the feed gains, why it is off and when to turn it on. See also
    // journal/decisions/feed.md.
    /// The space for the feed's files. With none, the node keeps no feed.
    pub feed_bytes: u64,
    // The cluster file's key `archiver` turns this on, and says what it gains, why it is off and when to use it. See
    // also journal/bugs/nodes-drop-what-is-not-archived.md.
    /// Whether the feed keeps what the archiver has not confirmed, and refuses payments rather than outgrow that space.
    pub feed_awaits_archiver: bool,
    // The cluster file's key of this name says what it gains, why it is off and when to turn it on. See also
    // journal/decisions/settings.md.
    /// Whether its entries have the ledger refuse every ID that is older than the retry window, even if the horizon has not passed it.
    pub enforce_retry_window: bool,
}

impl Tuning {
    /// Whether no site may have all the copies of an answer.
    pub fn spans_sites(&self) -> bool {
        self.min_sites > Some(1)
    }

    /// How long gateways take to connect to a new member.
    pub fn redial(&self) -> Duration {
        Duration::from_millis(self.redial_millis.into())
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            trust_replay_through: None,
            loss_bound: 3,
            speculation_bytes: 2 * MIB,
            crash_after: 50,
            suspect_after: 8,
            hung_after: 1_000,
            redial_millis: 1_500,
            skew_bound_micros: 500,
            sequencer_bytes: 64 * MIB,
            shards_per_slot: 16,
            log_bytes: 256 * MIB,
            checkpoint_room: u64::MAX,
            backlog_bytes: u64::MAX,
            resting_laps: 1,
            witness_bytes: 256 * MIB,
            replace_after_millis: 60_000,
            evict_slow_replicas: true,
            min_sites: None,
            part_bytes: 2 * MIB as u32,
            checkpoint_bytes_per_s: 400 * MIB,
            copy_bytes_per_s: 480 * MIB,
            is_copy_rate_fixed: false,
            copy_streams: 4,
            scrub_bytes_per_s: 8 * MIB,
            feed_bytes: 0,
            feed_awaits_archiver: false,
            enforce_retry_window: false,
        }
    }
}
