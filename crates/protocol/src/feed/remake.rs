//! Fetching from witnesses the entries from which a gap in the feed can be made again. `storage` says why, and does that.

use storage::{Job, Remake};
use types::{Entry, Epoch, Moment, ReplicaId, ReplicaSet, Slot};

use super::BETWEEN_SEARCHES;
use crate::context::{Context, Pace};
use crate::recovery::join::choose_source;
use crate::{CallId, LogRange, TransferReply, TransferRequest};

enum Step {
    Resting,
    Asking { call: CallId, made: Moment },
    OnDisk,
}

pub struct Remaking {
    left: Remake,
    step: Step,
    source: ReplicaId,
    pace: Pace,
}

impl Remaking {
    pub fn new(cx: &Context, left: Remake) -> Self {
        Self { left, step: Step::Resting, source: cx.me(), pace: Pace::default() }
    }

    /// The slot after which it needs entries, if it does.
    pub fn needs_after(&self) -> Option<Slot> {
        Some(self.left.has.slot).filter(|&has| has < self.left.needs)
    }

    /// Whether it has entries that it has yet to make blocks of.
    pub fn can_fill(&self) -> bool {
        self.left.can_fill
    }

    /// Once a slot. `witnesses` know `epoch`, and have the entry that it needs next.
    pub fn advance(&mut self, cx: &mut Context, epoch: Epoch, witnesses: ReplicaSet) {
        match self.step {
            Step::Resting if self.pace.allows(cx.awake) => {
                let Some((source, after)) =
                    choose_source(None, self.source, witnesses).zip(self.needs_after())
                else {
                    return self.make_blocks(cx);
                };
                let call = cx.call(source, TransferRequest::Entries { epoch, has: after, after });
                (self.source, self.step) = (source, Step::Asking { call, made: cx.awake });
            }
            Step::Asking { made, .. } if cx.since(made) > cx.timing.hung * 5 => self.make_blocks(cx),
            _ => {}
        }
    }

    pub fn handle_reply(&mut self, cx: &mut Context, call: CallId, reply: Option<&TransferReply>) {
        if !matches!(self.step, Step::Asking { call: awaited, .. } if awaited == call) {
            return;
        }
        let Some(TransferReply::Entries(LogRange { entries, committed, .. })) = reply else {
            return self.make_blocks(cx);
        };
        let (mut end, last) = (self.left.has, self.left.needs.min(*committed));
        let is_next = |entry: &&Entry| {
            entry.point.slot <= last && entry.follows(std::mem::replace(&mut end, entry.point))
        };
        let entries: Vec<_> = entries.iter().take_while(is_next).cloned().collect();
        if entries.is_empty() {
            return self.make_blocks(cx);
        }
        let bytes = entries.iter().map(|entry| entry.body.len() as u64).sum();
        self.pace.spend(cx.awake, bytes, cx.config.tuning.copy_bytes_per_s);
        self.step = Step::OnDisk;
        cx.run(Job::Remake(entries));
    }

    /// There is nothing to fetch for now. This also finds out whether another replica has filled the gap.
    fn make_blocks(&mut self, cx: &mut Context) {
        self.step = Step::OnDisk;
        self.pace.rest_until(cx.awake + BETWEEN_SEARCHES);
        cx.run(Job::Remake(Vec::new()));
    }

    pub fn handle_remade(&mut self, left: Remake) {
        (self.left, self.step) = (left, Step::Resting);
    }
}
