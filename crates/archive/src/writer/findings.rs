//! What one archiver has found out about each shard in one term.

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

pub(super) struct Findings(Mutex<Vec<Finding>>);

impl Findings {
    pub fn new(shards: usize) -> Self {
        Self(Mutex::new(vec![Finding::Nothing; shards]))
    }

    pub fn note(&self, shard: ShardId, finding: Finding) {
        self.0.lock().unwrap()[shard.index()] = finding;
    }

    pub fn are_all(&self, finding: Finding) -> bool {
        self.0.lock().unwrap().iter().all(|&it| it == finding)
    }

    pub fn is_any(&self, finding: Finding) -> bool {
        self.0.lock().unwrap().contains(&finding)
    }
}
