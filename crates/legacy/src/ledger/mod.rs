//! One shard's state machine, as the released programs ran it.
//!
//! How its tables fill decides when the horizon moves and which requests are refused, so they keep the layout that they had.

mod accounts;
mod annex;
mod array;
mod cards;
mod earlier;
mod fence;
mod group;
mod hashing;
mod idempotency;
mod image;
mod index;
mod live_account;
mod loader;
mod profiles;
mod records;
mod rules;
mod trail;

use idempotency::Framed;
pub use image::{Image, PartKey, Totals};
use image::{Part, Sums, digest_with, digest_with_names};
pub use records::{Account, Card, Controls, Hold, Remembered};
use rules::{Command, State};
use trail::{Notes, Trail};

use crate::types::{Budgets, Digest, Entry, Epoch, Lineage, Point, Requests};

/// These two say how many bytes of commands lie between two checkpoints. The count since the last is a part of the digest.
const INTERVAL_BYTES_PER_ACCOUNT: u64 = 48;
const SHORTEST_INTERVAL_BYTES: u64 = 32 << 20;

/// Which rules a log was decided by. Comments here also name the third to fifth, which were never released. What came with those is in the sixth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of backups of format 1.
    First,
    /// Those of backups of format 4. They added postings, refunds, cards and late requests.
    Second,
    /// Those of backups of format 8 and of data folders. They added follow-ups, cleared holds and the matching of repeats.
    Sixth,
}

/// One shard's accounts and idempotency table.
pub struct Ledger {
    state: State,
    applied: Point,
    applied_epoch: Epoch,
    bytes_since_checkpoint: u64,
    checkpoint_every: u64,
}

impl Ledger {
    /// Applies the next entry. If a `feed` is given, the entry's block is appended to it.
    pub(crate) fn apply(&mut self, entry: &Entry, feed: Option<&mut Vec<u8>>) {
        if let Some(feed) = feed {
            self.apply_with_trail(entry).encode(feed);
        } else {
            self.execute(entry);
        }
    }

    /// Applies the next entry, and returns whether the feed has any change of it.
    pub(crate) fn apply_and_tell(&mut self, entry: &Entry) -> bool {
        self.apply_with_trail(entry).has_changes()
    }

    fn apply_with_trail(&mut self, entry: &Entry) -> Trail {
        self.state.notes = Some(Notes::default());
        let (after, results) = (self.applied, self.execute(entry));
        Trail {
            shard: self.state.shard,
            hash_key: self.state.hash_key,
            after,
            branch_first: self.state.lineage.newest().expect("it has this entry").first,
            entry: entry.clone(),
            results,
            notes: self.state.notes.take().unwrap_or_default(),
        }
    }

    /// Returns the answers to all its commands.
    fn execute(&mut self, entry: &Entry) -> Vec<u8> {
        let (slot, now_millis, state) = (entry.point.slot, entry.time.millis(), &mut self.state);
        assert!(slot > self.applied.slot, "entries are applied in order, and once");
        state.lineage.append(entry.point, entry.epoch != self.applied_epoch);
        state.begin_entry(now_millis);
        let mut results = Vec::new();
        for (sequencer, commands) in entry.frames() {
            for (request, index) in Requests::new(commands).zip(0..) {
                let command = Command::new(&state.hash_key, request);
                state.execute(&command, Framed { slot, sequencer, index }, now_millis, &mut results);
            }
        }
        let interval =
            state.accounts.count() * INTERVAL_BYTES_PER_ACCOUNT + state.accounts.annexes().charged_bytes();
        let bytes = self.bytes_since_checkpoint.saturating_add(entry.body.len() as u64);
        let is_due = bytes >= interval.max(SHORTEST_INTERVAL_BYTES).min(self.checkpoint_every);
        self.bytes_since_checkpoint = if is_due { 0 } else { bytes };
        (self.applied, self.applied_epoch) = (entry.point, entry.epoch);
        results
    }

    /// The last entry that it has.
    pub fn applied(&self) -> Point {
        self.applied
    }

    /// That entry's epoch.
    pub fn applied_epoch(&self) -> Epoch {
        self.applied_epoch
    }

    /// The branches of the log up to that entry.
    pub fn lineage(&self) -> Lineage {
        self.state.lineage
    }

    /// Its budgets, if they have been raised above those of the settings.
    pub fn raised_budgets(&self) -> Option<Budgets> {
        self.state.raised_budgets()
    }

    /// IDs from before this Unix millisecond are too old.
    pub fn horizon_millis(&self) -> u64 {
        self.state.idempotency_table.horizon_millis()
    }

    /// The digest that a checkpoint at that entry has. It takes a pass over the whole state.
    pub(crate) fn state_digest(&self) -> Digest {
        let State { accounts, profiles, idempotency_table, fence, .. } = &self.state;
        let totals = Totals {
            accounts: accounts.count(),
            profiles: profiles.count(),
            profile_size: profiles.size() as u64,
            horizon_millis: idempotency_table.horizon_millis(),
            bytes_since_checkpoint: self.bytes_since_checkpoint,
        };
        let sums =
            Sums { accounts: accounts.sum(), profiles: profiles.sum(), pages: idempotency_table.pages.sum() };
        let rows = accounts.annexes().forgotten_rows.part();
        let names = rows.into_iter().chain(idempotency_table.names_part()).collect();
        digest_with_names(fence.digest_with(digest_with(totals.digest(sums), self.raised_budgets())), names)
    }
}
