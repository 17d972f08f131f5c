//! Fetching from witnesses the entries from which a gap in the feed can be made again. `storage` says why, and does that.

use storage::{Job, Remake};
use types::ReplicaSet;

use super::BETWEEN_SEARCHES;
use super::past_entries::{PastEntries, Witnesses};
use crate::context::{Context, Pace};
use crate::{CallId, TransferReply};

#[derive(Default)]
pub struct Remaking {
    /// One for each old state that the replica keeps.
    left: Vec<(Remake, PastEntries)>,
    is_on_disk: bool,
    /// When to make blocks next.
    pace: Pace,
}

impl Remaking {
    pub fn new(left: Vec<Remake>) -> Self {
        let mut remaking = Self::default();
        remaking.handle_remade(left);
        remaking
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
    pub fn advance(&mut self, cx: &mut Context, witnesses: Witnesses) {
        if self.is_on_disk || self.left.is_empty() {
            return;
        }
        let unfinished = self.left.iter_mut().filter(|(left, _)| left.has.slot < left.needs);
        let mut fetched = unfinished.map(|(left, past)| past.advance(cx, witnesses, left.has, left.needs));
        let entries = fetched.find(|entries| !entries.is_empty());
        // With no entries the job makes blocks, and finds out whether another replica has filled the gap.
        if entries.is_some() || self.pace.allows(cx.awake) {
            let is_last = |slot| self.left.iter().any(|(left, _)| left.needs == slot);
            let has_all = entries.iter().flatten().any(|entry| is_last(entry.point.slot));
            self.pace = Pace::default();
            self.pace.rest_until(if has_all { cx.awake } else { cx.awake + BETWEEN_SEARCHES });
            self.is_on_disk = true;
            cx.run(Job::Remake(entries.unwrap_or_default()));
        }
    }

    pub fn handle_reply(&mut self, call: CallId, reply: Option<&TransferReply>) {
        self.left.iter_mut().for_each(|(_, past)| past.handle_reply(call, reply));
    }

    pub fn handle_remade(&mut self, left: Vec<Remake>) {
        let mut earlier = std::mem::take(&mut self.left).into_iter().map(|(_, past)| past);
        self.left = left.into_iter().map(|it| (it, earlier.next().unwrap_or_default())).collect();
        self.is_on_disk = false;
    }
}
