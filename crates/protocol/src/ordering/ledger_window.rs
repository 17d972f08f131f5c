//! How far a shard's only replica may frame ahead of a ledger that cannot keep up.
//!
//! What is in the log must be applied, even if nobody waits for it any more. A router gives up a replica that falls silent, and
//! with no other to ask, it sends the same replica all those requests again. So each silence of a starved replica would add to a
//! backlog that is of no use, until no answer came in time. A batch that waits in the sequencer is simply dropped with its session.
//!
//! So the frames hold only what the ledger gets through in a short time. That is still many times what keeps it busy.

use types::Moment;

use crate::context::Context;

pub struct LedgerWindow {
    /// The most that the unanswered frames may cost together.
    size: usize,
    sampled_at: Moment,
    /// What was answered in the last sample, and so far in this one.
    answered: [usize; 2],
    /// Whether the ledger has had entries to apply throughout this sample.
    is_behind: bool,
}

impl Default for LedgerWindow {
    fn default() -> Self {
        Self { size: usize::MAX, sampled_at: Moment(0), answered: [0; 2], is_behind: false }
    }
}

impl LedgerWindow {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn count_answered(&mut self, cost: usize) {
        self.answered[1] += cost;
    }

    /// Once a slot. A ledger that has been idle may be able to do more, so the window then doubles.
    pub fn tick(&mut self, cx: &Context, is_behind: bool) {
        self.is_behind &= is_behind;
        if cx.since(self.sampled_at) < cx.timing.stall {
            return;
        }
        let [before, lately] = self.answered;
        if !self.is_behind {
            self.size = self.size.saturating_mul(2);
        } else if lately > 0 {
            // What it was doing when a silence began is wasted, so half a sample's work is enough.
            self.size = before.max(lately) / 2;
        }
        (self.sampled_at, self.answered, self.is_behind) = (cx.awake, [lately, 0], true);
    }
}
