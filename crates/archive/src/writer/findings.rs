//! What one archiver has found out about each shard in one term.

use std::collections::BTreeMap;
use std::sync::Mutex;

use types::ShardId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    Nothing,
    /// The shard has shown, in this term, that the archive goes on in its history.
    Confirmed,
    /// Only `--accept-gap` lets the archive go on.
    Stuck,
}

pub(super) struct Findings(Mutex<BTreeMap<ShardId, Finding>>);

impl Findings {
    pub fn new(shards: impl Iterator<Item = ShardId>) -> Self {
        Self(Mutex::new(shards.map(|shard| (shard, Finding::Nothing)).collect()))
    }

    pub fn note(&self, shard: ShardId, finding: Finding) {
        self.0.lock().unwrap().insert(shard, finding);
    }

    pub fn are_all(&self, finding: Finding) -> bool {
        self.0.lock().unwrap().values().all(|&it| it == finding)
    }

    pub fn is_any(&self, finding: Finding) -> bool {
        self.0.lock().unwrap().values().any(|&it| it == finding)
    }
}
