//! A joiner's calls for ranges of the log, several at a time.
//!
//! One call is read, decoded, encrypted, sent and taken apart in turn, so alone it leaves every one of those idle most
//! of the time. The joiner cannot tell where the next range begins until this one has come, but the source can:
//! each reply names the starts of the next few.
//!
//! Replies are handed on in the order of the log, and only if they were asked for from the very end of the joiner's
//! log. To the rest of catching up it is as if each had been asked for just then, so a wrong start costs only time.

use std::collections::VecDeque;
use std::mem;

use types::{Epoch, Moment, ReplicaId, Slot};

use crate::context::{Context, Pace};
use crate::{CallId, CopyReply, CopyRequest};

/// A call that has ended.
pub struct Arrival {
    /// `None` if the call failed.
    pub reply: Option<CopyReply>,
    pub at: Moment,
    /// Whether the joiner's epoch has changed since the call was made.
    pub is_stale: bool,
}

struct Call {
    id: CallId,
    after: Slot,
    epoch: Epoch,
    made: Moment,
    ended: Option<(Moment, Option<CopyReply>)>,
}

/// Has at most `copy_streams` calls, with their replies.
#[derive(Default)]
pub struct Pipeline {
    /// In the order of the log.
    calls: VecDeque<Call>,
    /// What the source last said about the ranges that come next.
    starts: Vec<Slot>,
    /// What it last said about the lag.
    lag_bytes: u64,
    pace: Pace,
}

impl Pipeline {
    /// Asks for what follows `end`, unless that is on its way.
    pub fn ask_next(&mut self, cx: &mut Context, source: ReplicaId, epoch: Epoch, end: Slot) {
        if self.calls.is_empty() {
            self.ask(cx, source, epoch, end, end);
        }
    }

    /// Asks for later ranges. Frames share the link, so these may gain on the source only as fast as a
    /// checkpoint is copied. What its log grows by is free, as a member would be sent that too.
    pub fn ask_ahead(&mut self, cx: &mut Context, source: ReplicaId, epoch: Epoch, end: Slot) {
        while self.calls.len() < types::x::sw("streams", cx.config.tuning.copy_streams.into()) as usize
            && self.pace.allows(cx.awake)
            && let Some(last) = self.calls.back()
            && let Some(&after) = self.starts.iter().find(|&&start| start > last.after)
        {
            self.ask(cx, source, epoch, end, after);
        }
    }

    fn ask(&mut self, cx: &mut Context, source: ReplicaId, epoch: Epoch, end: Slot, after: Slot) {
        let id = cx.call(source, CopyRequest::Entries { epoch, has: end, after });
        self.calls.push_back(Call { id, after, epoch, made: cx.awake, ended: None });
    }

    pub fn handle_reply(&mut self, cx: &Context, id: CallId, reply: Option<CopyReply>) {
        if let Some(call) = self.calls.iter_mut().find(|call| call.id == id) {
            types::x::add(24, cx.since(call.made).as_micros() as u64); call.ended = Some((cx.awake, reply));
        }
    }

    /// The reply that continues a log which ends at `end`, once it has come.
    pub fn take(&mut self, cx: &Context, epoch: Epoch, end: Slot) -> Option<Arrival> {
        if self.calls.front()?.after != end {
            self.clear();
        }
        let call = self.calls.pop_front_if(|call| call.ended.is_some())?;
        let (at, reply) = call.ended?;
        if let Some(CopyReply::Entries(log_range)) = &reply {
            self.starts.clone_from(&log_range.next_starts);
            let gained =
                mem::replace(&mut self.lag_bytes, log_range.lag_bytes).saturating_sub(log_range.lag_bytes);
            if !self.calls.is_empty() {
                self.pace.spend(
                    cx.awake,
                    gained.min(cx.log_range_bytes() as u64),
                    cx.config.tuning.copy_bytes_per_s * types::x::sw("pace", 1),
                );
            }
        }
        Some(Arrival { reply, at, is_stale: call.epoch != epoch })
    }

    /// The calls that have yet to end, and when each was made.
    pub fn awaited(&self) -> impl Iterator<Item = (CallId, Moment)> {
        self.calls.iter().filter(|call| call.ended.is_none()).map(|call| (call.id, call.made))
    }

    /// Gives up every call. Their replies will be ignored.
    pub fn clear(&mut self) {
        self.calls.clear();
        self.starts.clear();
    }
}
