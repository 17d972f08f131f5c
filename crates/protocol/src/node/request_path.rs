//! The path of a request through one node: from a router's batch, through the log, to its reply.
//!
//! This type owns every batch that has no reply yet, and is alone in deciding whether the node takes another. Clocks,
//! membership and recovery are the [`Node`](super::Node)'s, which says what they allow.

use std::collections::VecDeque;

use types::{Configuration, Outcome, Slot};

use crate::Disagreement;
use crate::context::Context;
use crate::ordering::in_flight::sequencer_limit;
use crate::ordering::open::OpenEpoch;
use crate::ordering::sequencer::{Batch, Origin, Reply, Sequencer};
use crate::ordering::shard_log::ShardLog;
use crate::transport::routers::Routers;
use crate::transport::session::ShardView;

pub(super) struct RequestPath {
    pub sequencer: Sequencer,
    pub routers: Routers,
    /// Whether the node is a member of an epoch that has enough replicas to answer.
    takes_requests: bool,
    local_replies: VecDeque<(u64, Reply)>,
    /// What it last told routers of its shard.
    told_view: ShardView,
}

impl RequestPath {
    pub fn new(cx: &Context) -> Self {
        Self {
            sequencer: Sequencer::new(cx),
            routers: Routers::default(),
            takes_requests: false,
            local_replies: VecDeque::new(),
            told_view: ShardView::default(),
        }
    }

    pub fn takes_requests(&self) -> bool {
        self.takes_requests
    }

    /// Takes up the epoch that is now `open`. Unless the node `may_answer` in it, every batch ends.
    pub fn begin_epoch(
        &mut self,
        cx: &mut Context,
        configuration: &Configuration,
        open: &mut OpenEpoch,
        may_answer: bool,
    ) {
        self.takes_requests = may_answer;
        let keeps_frames = self.sequencer.begin_epoch(cx, configuration);
        if !may_answer {
            self.close();
        } else if keeps_frames {
            open.want_entry(configuration.first_slot);
        }
    }

    /// Ends every batch, and refuses all others until an epoch begins.
    pub fn close(&mut self) {
        self.takes_requests = false;
        self.sequencer.give_up();
    }

    /// Queues a batch that arrived while the clock showed `slot`, or refuses it.
    pub fn accept(&mut self, cx: &Context, origin: Origin, batch: Batch, slot: Result<Slot, Outcome>) {
        // A router keeps itself within the limit, but may have given up on attempts that still wait here.
        let limit = 2 * sequencer_limit(&cx.config.settings, &cx.config.tuning);
        match slot {
            Ok(slot) => self.sequencer.accept(origin, batch, slot, limit),
            Err(outcome) => self.sequencer.refuse(origin, &batch, outcome),
        }
    }

    /// Takes the entries of the `open` epoch as far as they can go: from the links, into the log, to their commit.
    /// Returns whether time ran out before all were in the log.
    pub fn move_entries(
        &mut self,
        cx: &mut Context,
        configuration: &Configuration,
        (open, log): (&mut OpenEpoch, &mut ShardLog),
        has_time: impl FnMut() -> bool,
    ) -> Result<bool, Disagreement> {
        open.deliver(&mut self.sequencer)?;
        let is_cut_short = open.append(cx, configuration, log, has_time);
        open.confirm(cx.me(), &mut self.sequencer, log.durable().slot)?;
        open.confirm_pledges(cx.me(), log);
        open.commit(log, &mut self.sequencer)?;
        Ok(is_cut_short)
    }

    /// Puts each of the sequencer's replies on the session that it is for.
    pub fn send_replies(&mut self, cx: &Context, is_tick: bool) {
        while let Some((origin, attempt, reply)) = self.sequencer.poll_reply() {
            match origin {
                Origin::Local => self.local_replies.push_back((attempt, reply)),
                Origin::Remote(router, id) => self.routers.reply(router, id, attempt, &reply),
            }
        }
        if is_tick {
            self.routers.close_hung_sessions(cx, &mut self.sequencer);
        }
    }

    /// Takes what it tells routers of its shard from now on. Returns whether that is new.
    pub fn note_view(&mut self, view: ShardView) -> bool {
        std::mem::replace(&mut self.told_view, view) != view
    }

    pub fn told_view(&self) -> ShardView {
        self.told_view
    }

    pub fn poll_local_reply(&mut self) -> Option<(u64, Reply)> {
        self.local_replies.pop_front()
    }

    pub fn has_output(&self) -> bool {
        self.routers.may_have_output() || !self.local_replies.is_empty()
    }
}
