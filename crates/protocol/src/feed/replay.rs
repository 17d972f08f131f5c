//! A replica that has lost its place may have the last state from before a gap in the members' feeds. Before it erases its
//! folder, it applies what the witnesses have logged since. The members then fetch those blocks like any others.

use std::collections::VecDeque;

use types::{Entry, ReplicaSet, Slot};

use super::past_entries::{PastEntries, Witnesses};
use crate::context::Context;
use crate::ordering::shard_log::ShardLog;
use crate::{CallId, CopyReply};

#[derive(Default)]
pub struct Replay {
    past: PastEntries,
    fetched: VecDeque<Entry>,
}

impl Replay {
    /// Whether `log` has come as far toward the slot `needs` as these `witnesses` can take it.
    pub fn is_exhausted(&self, log: &ShardLog, needs: Slot, witnesses: ReplicaSet) -> bool {
        log.end().slot >= needs || self.past.is_exhausted(log.end(), witnesses)
    }

    /// Once a slot.
    pub fn advance(&mut self, cx: &mut Context, witnesses: Witnesses, log: &mut ShardLog, needs: Slot) {
        if self.fetched.front().is_none_or(|next| !next.follows(log.end())) {
            let is_due = log.end().slot < needs && log.next_to_settle().is_none();
            let fetched = is_due.then(|| self.past.advance(cx, witnesses, log.end(), needs));
            self.fetched = fetched.unwrap_or_default().into();
        }
        while let Some(entry) = self.fetched.pop_front_if(|entry| log.admits(entry.body.len())) {
            let slot = entry.point.slot;
            log.append(cx, entry);
            log.commit(slot);
        }
    }

    pub fn handle_reply(&mut self, call: CallId, reply: Option<&CopyReply>) {
        self.past.handle_reply(call, reply);
    }
}
