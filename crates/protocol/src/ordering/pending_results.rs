//! Results on their way to their sequencers. Those that were worked out speculatively wait for their entry to be durable.
//!
//! To return a result is to confirm its entry, so it must wait for the same thing as a confirmation does
//! (Rule 3). These belong to the open epoch, and a seal drops them with it (Rule 7).

use std::collections::VecDeque;

use bytes::Bytes;
use types::{Digest, Point, ReplicaId, Slot};

/// What the ledger made of one sequencer's commands in one entry.
pub struct ResultsOf {
    pub sequencer: ReplicaId,
    pub slot: Slot,
    /// Covers the log up to that entry, and then the results.
    pub digest: Digest,
    /// The results themselves, for this member's own sequencer. Every other has its own.
    pub results: Option<Bytes>,
}

impl ResultsOf {
    pub fn new(sequencer: ReplicaId, point: Point, results: &[u8], is_own: bool) -> Self {
        let (digest, results) = (point.digest.then(results), is_own.then(|| Bytes::copy_from_slice(results)));
        Self { sequencer, slot: point.slot, digest, results }
    }
}

/// It is bounded by the entries that a replica applies speculatively, or at one go.
#[derive(Default)]
pub struct PendingResults {
    waiting: VecDeque<ResultsOf>,
    newest: (Slot, ReplicaId),
}

impl PendingResults {
    /// An entry that was undone for a checkpoint is applied twice, and its results count only once.
    pub fn push(&mut self, results: ResultsOf) {
        if (results.slot, results.sequencer) > self.newest {
            self.newest = (results.slot, results.sequencer);
            self.waiting.push_back(results);
        }
    }

    /// The next results whose entry is no later than `confirmable`.
    pub fn release(&mut self, confirmable: Slot) -> Option<ResultsOf> {
        self.waiting.pop_front_if(|oldest| oldest.slot <= confirmable)
    }
}
