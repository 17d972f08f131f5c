//! Results on their way out. Those that were worked out on an entry's arrival wait for it to reach the disk.
//!
//! To return a result is to confirm its entry, so it must wait for the same thing as a confirmation does
//! (Rule 3). These belong to the open epoch, and a seal drops them with it (Rule 7).

use std::collections::VecDeque;

use types::{NodeId, Point, Slot};

/// What the ledger made of one sequencer's commands in one entry.
pub struct PendingResultsQueue {
    pub sequencer: NodeId,
    pub point: Point,
    pub results: Vec<u8>,
}

/// It is bounded by the entries that a replica applies ahead, or at one go.
#[derive(Default)]
pub struct PendingResults {
    waiting: VecDeque<PendingResultsQueue>,
    newest: (Slot, NodeId),
}

impl PendingResults {
    /// An entry that was undone for a checkpoint is applied twice, and its results count only once.
    pub fn push(&mut self, sequencer: NodeId, point: Point, results: &[u8]) {
        if (point.slot, sequencer) > self.newest {
            self.newest = (point.slot, sequencer);
            self.waiting.push_back(PendingResultsQueue { sequencer, point, results: results.to_vec() });
        }
    }

    /// The next results whose entry is no later than `confirmable`.
    pub fn release(&mut self, confirmable: Slot) -> Option<PendingResultsQueue> {
        self.waiting.pop_front_if(|oldest| oldest.point.slot <= confirmable)
    }
}
