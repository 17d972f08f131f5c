//! Asking some of the shard's replicas exactly which entries their feeds have.

use std::collections::BTreeMap;

use types::feed::Ranges;
use types::{Epoch, Moment, ReplicaId, ReplicaSet};

use crate::context::Context;
use crate::{CallId, CopyReply, CopyRequest};

pub struct Survey {
    calls: BTreeMap<CallId, ReplicaId>,
    began: Moment,
    asked: ReplicaSet,
    pub answers: BTreeMap<ReplicaId, Ranges>,
}

impl Survey {
    /// Only those answer that know `epoch`, and so every cut before it.
    pub fn new(cx: &mut Context, asked: ReplicaSet, epoch: Epoch) -> Self {
        let calls = asked.iter().map(|peer| (cx.call(peer, CopyRequest::FeedRanges(epoch)), peer)).collect();
        Self { calls, began: cx.awake, asked, answers: BTreeMap::new() }
    }

    /// Takes the reply to any call.
    pub fn handle_reply(&mut self, call: CallId, reply: Option<&CopyReply>) {
        if let (Some(peer), Some(CopyReply::FeedRanges(ranges))) = (self.calls.remove(&call), reply) {
            self.answers.insert(peer, ranges.clone());
        }
    }

    /// Whether no more answers can be expected, from those that are still `heard`.
    pub fn is_over(&self, cx: &Context, heard: ReplicaSet) -> bool {
        !self.calls.values().any(|&peer| heard.contains(peer)) || cx.since(self.began) > cx.timing.hung * 5
    }

    pub fn has_every_answer(&self) -> bool {
        self.answers.len() == self.asked.len()
    }
}
