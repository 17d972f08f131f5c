//! When a witness is awake, and when it may skip to a later entry.

use storage::Job;
use types::Moment;

use crate::context::Context;

#[derive(Default)]
pub struct Duty {
    /// When it was last called, or a member.
    needed_at: Option<Moment>,
    /// Whether it has skipped ahead since it was woken, or has found that it need not.
    has_begun: bool,
    /// When it last wrote down a commit that it had heard of while it rested.
    noted_at: Moment,
    /// When it last tried its disk for want of anything to write down.
    probed_at: Moment,
}

impl Duty {
    /// Takes whether it `is_needed` just now, and returns whether it has not been for a while.
    pub fn may_rest(&mut self, cx: &Context, is_needed: bool) -> bool {
        if is_needed {
            self.needed_at = Some(cx.awake);
        }
        let may_rest = self.needed_at.is_none_or(|at| cx.since(at) >= cx.timing.settle);
        self.has_begun &= !may_rest;
        may_rest
    }

    /// Whether it has yet to skip what is committed already.
    pub fn owes_skip(&self) -> bool {
        !self.has_begun
    }

    /// Notes whether a skip is due that had to wait.
    pub fn set_owes_skip(&mut self, is_owed: bool) {
        self.has_begun = !is_owed;
    }

    pub fn is_evidence_due(&self, cx: &Context) -> bool {
        cx.since(self.noted_at) >= cx.timing.evidence
    }

    /// For a resting standby. Beside a quiet shard it writes nothing else, and would stand by with a dead disk.
    pub fn probe_disk(&mut self, cx: &mut Context) {
        if cx.jobs_in_flight == 0 && cx.since(self.noted_at.max(self.probed_at)) >= 3 * cx.timing.evidence {
            self.probed_at = cx.awake;
            cx.run(Job::Probe);
        }
    }

    pub fn note_evidence(&mut self, cx: &Context) {
        self.noted_at = cx.awake;
    }
}
