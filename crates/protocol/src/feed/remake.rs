//! Fetching from witnesses the entries from which a gap in the feed can be made again. `storage` says why, and does that.

use storage::{Allowance, Job, Remake};
use types::{Moment, ReplicaSet};

use super::BETWEEN_SEARCHES;
use super::past_entries::{PastEntries, Witnesses};
use crate::context::{Context, Pace};
use crate::{CallId, CopyReply, Event};

#[derive(Default)]
pub struct Remaking {
    /// One for each old state that the replica keeps.
    left: Vec<(Remake, PastEntries)>,
    is_on_disk: bool,
    /// When to make blocks next.
    pace: Pace,
    /// Whether the last entries that it fetched did not fit. The witnesses keep those meanwhile.
    lacks_room: bool,
    next_fetch: Moment,
}

impl Remaking {
    pub fn new(left: Vec<Remake>) -> Self {
        let mut remaking = Self::default();
        remaking.take_note(left);
        remaking
    }

    pub fn is_idle(&self) -> bool {
        self.left.is_empty()
    }

    /// What the old states take on the disk.
    pub fn bytes(&self) -> u64 {
        self.left.iter().map(|(left, _)| left.bytes).sum()
    }

    /// Whether it has entries that it has yet to make blocks of.
    pub fn can_fill(&self) -> bool {
        self.left.iter().any(|(left, _)| left.can_fill)
    }

    /// Whether it has made all that it can, even with the help of these `witnesses`.
    pub fn is_exhausted(&self, witnesses: ReplicaSet) -> bool {
        let is_over = |(left, past): &(Remake, PastEntries)| {
            left.has.slot >= left.needs || past.is_exhausted(left.has, witnesses)
        };
        !self.can_fill() && self.left.iter().all(is_over)
    }

    /// Once a slot.
    pub fn advance(&mut self, cx: &mut Context, witnesses: Witnesses, allowance: Allowance) {
        if self.is_on_disk || self.is_idle() {
            return;
        }
        let may_fetch = cx.awake >= self.next_fetch;
        let unfinished = self.left.iter_mut().filter(|(left, _)| may_fetch && left.has.slot < left.needs);
        let mut fetched = unfinished.map(|(left, past)| past.advance(cx, witnesses, left.has, left.needs));
        let entries = fetched.find(|entries| !entries.is_empty());
        // With no entries the job makes blocks, and finds out whether another replica has filled the gap.
        if entries.is_some() || self.pace.allows(cx.awake) {
            let is_last = |slot| self.left.iter().any(|(left, _)| left.needs == slot);
            let has_all = entries.iter().flatten().any(|entry| is_last(entry.point.slot));
            self.pace = Pace::default();
            self.pace.rest_until(if has_all { cx.awake } else { cx.awake + BETWEEN_SEARCHES });
            self.is_on_disk = true;
            cx.run(Job::Remake { entries: entries.unwrap_or_default(), allowance });
        }
    }

    pub fn handle_reply(&mut self, call: CallId, reply: Option<&CopyReply>) {
        self.left.iter_mut().for_each(|(_, past)| past.handle_reply(call, reply));
    }

    pub fn handle_remade(&mut self, cx: &mut Context, left: Vec<Remake>, had_room: bool) {
        let bytes = self.bytes();
        self.take_note(left);
        self.lacks_room &= self.bytes() == bytes;
        if !had_room {
            // Longer than between searches, so that it makes the blocks of what it has in between.
            self.next_fetch = cx.awake + BETWEEN_SEARCHES * 2;
            if !std::mem::replace(&mut self.lacks_room, true) {
                cx.tell(Event::NoRoomForOldState);
            }
        }
    }

    fn take_note(&mut self, left: Vec<Remake>) {
        let mut earlier = std::mem::take(&mut self.left).into_iter().map(|(_, past)| past);
        self.left = left.into_iter().map(|it| (it, earlier.next().unwrap_or_default())).collect();
        self.is_on_disk = false;
    }
}
