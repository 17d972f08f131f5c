//! Fetching the part of the feed that a retired replica is about to skip.
//!
//! Its old checkpoint and log, which the witnesses continue, can make those changes again. A newer checkpoint cannot. So it
//! takes the source's blocks first, and the write of the manifest that changes over syncs them (Rule 18).
//!
//! The blocks go on the end of its own feed, oldest first. They are committed, so they are as good if it goes back to its own
//! files, and no later attempt has to fetch them again. If the source has a gap there, the replica keeps its old state too, to
//! make those blocks itself once the witnesses are back.

use storage::Job;
use types::feed::{Ranges, Run};
use types::planted::Bug;
use types::{Epoch, Moment, ReplicaId, ReplicaSet, Slot};

use crate::context::{Context, Pace};
use crate::feed::{Fetch, Fetched, Survey};
use crate::{CallId, CopyReply, CopyRequest};

/// A source finds the damage in a file by reading it, and keeps only the sound blocks. So a second try is worth it, and many are not.
const MOST_TRIES_IN_VAIN: u8 = 3;

enum Step {
    Resting,
    Fetching(Fetch),
    OnDisk,
    /// The last file brought nothing or all the rest, so the source is to be asked what it has.
    Stopped,
    Surveying(Survey),
    Done {
        leaves_gap: bool,
    },
}

/// What a replica has of the feed, over all its attempts.
#[derive(Clone, Copy)]
pub struct FeedEnds {
    /// The last entry that it has made the block of itself.
    pub made: Slot,
    /// The last that its files are known to have.
    pub end: Slot,
    /// Where their newest gap is known to end.
    pub whole_after: Slot,
}

/// One attempt, from one source.
pub struct FeedCopy {
    /// This replica's feed goes at least to its start, and the checkpoint on offer has its last entry.
    wanted: Run,
    made: Slot,
    whole_after: Slot,
    tries_in_vain: u8,
    step: Step,
    pace: Pace,
}

impl FeedCopy {
    pub fn new(FeedEnds { made, end, whole_after }: FeedEnds, through: Slot) -> Self {
        let step = if end < through { Step::Resting } else { Step::Stopped };
        Self {
            wanted: Run { after: end, through },
            made,
            whole_after,
            tries_in_vain: 0,
            step,
            pace: Pace::default(),
        }
    }

    /// Whether the files have all that the source can give, up to the checkpoint.
    pub fn is_done(&self) -> bool {
        matches!(self.step, Step::Done { .. })
    }

    /// Whether the source or this replica lacks some of that, and not for lack of space.
    pub fn leaves_gap(&self) -> bool {
        matches!(self.step, Step::Done { leaves_gap: true }) && !Bug::CopierKeepsNoOldState.is_planted()
    }

    /// The call for a file that it waits for, and when that was made.
    pub fn awaited(&self) -> Option<(CallId, Moment)> {
        if let Step::Fetching(fetch) = &self.step { Some(fetch.awaited()) } else { None }
    }

    pub fn advance(&mut self, cx: &mut Context, source: ReplicaId, epoch: Epoch) {
        match &self.step {
            Step::Resting if self.pace.allows(cx.awake) => {
                self.step = Step::Fetching(Fetch::new(cx, source, CopyRequest::FeedAfter(self.wanted.after)));
            }
            Step::Stopped if self.pace.allows(cx.awake) => {
                self.step = Step::Surveying(Survey::new(cx, ReplicaSet::only(source), epoch));
            }
            Step::Surveying(survey) if survey.is_over(cx, ReplicaSet::only(source)) => {
                self.step =
                    survey.answers.get(&source).map_or(Step::Stopped, |theirs| self.step_after(theirs));
                self.rest(cx);
            }
            _ => {}
        }
    }

    fn step_after(&self, theirs: &Ranges) -> Step {
        let has_more = theirs.runs.iter().any(|run| run.within(self.wanted).is_some());
        let is_worth_it = has_more && self.tries_in_vain < MOST_TRIES_IN_VAIN;
        let is_short = self.wanted.after < self.wanted.through;
        if is_worth_it || is_short && Bug::CopierWaitsForLostFeed.is_planted() {
            return Step::Resting;
        }
        let skipped = Run { after: self.made, ..self.wanted };
        let has_gap = theirs.gaps().any(|gap| gap.within(skipped).is_some());
        // An earlier source may have left it, or this one may have filled its own since.
        let has_own_gap = self.whole_after > self.made.max(theirs.dropped_through)
            && !Bug::CopierOverlooksOwnGap.is_planted();
        Step::Done { leaves_gap: has_more || has_gap || has_own_gap }
    }

    pub fn handle_reply(&mut self, cx: &mut Context, call: CallId, reply: Option<CopyReply>) {
        match &mut self.step {
            Step::Surveying(survey) => survey.handle_reply(call, reply.as_ref()),
            Step::Fetching(fetch) => match fetch.handle_reply(cx, call, reply.as_ref()) {
                Some(Fetched::Blocks(blocks)) => {
                    self.pace.spend(cx.awake, blocks.len() as u64, cx.config.tuning.copy_bytes_per_s);
                    cx.run(Job::ExtendFeed { blocks, through: self.wanted.through });
                    self.step = Step::OnDisk;
                }
                Some(Fetched::Gone) => self.stop(),
                Some(Fetched::Failed) => {
                    self.step = Step::Resting;
                    self.rest(cx);
                }
                None => {}
            },
            _ => {}
        }
    }

    /// The files now go as far as `end`, and have no gap after the slot `whole_after`.
    pub fn handle_extended(&mut self, end: Slot, whole_after: Slot) {
        self.whole_after = whole_after;
        if end > self.wanted.after {
            (self.wanted.after, self.tries_in_vain) = (end, 0);
            self.step = if end < self.wanted.through { Step::Resting } else { Step::Stopped };
        } else {
            self.stop();
        }
    }

    fn stop(&mut self) {
        (self.tries_in_vain, self.step) = (self.tries_in_vain.saturating_add(1), Step::Stopped);
    }

    fn rest(&mut self, cx: &Context) {
        self.pace.rest_until(cx.awake + cx.timing.slot * 10);
    }
}
