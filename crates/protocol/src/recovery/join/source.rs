//! Serving joiners from this node's disk, and keeping what they still need.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use storage::{Checkpoint, Job, LogPosition};
use types::{Entry, Epoch, Moment, NodeId, NodeSet, Slot};

use crate::context::Context;
use crate::membership::peers::Peers;
use crate::ordering::copy::ShardCopy;
use crate::{Action, CallId, Event, Stretch, TransferReply, TransferRequest, Unfit};

/// What one joiner needs kept.
struct Pin {
    position: LogPosition,
    checkpoint: Option<Arc<Checkpoint>>,
    /// When the joiner last showed that it still relies on this node.
    renewed: Moment,
}

#[derive(Default)]
pub struct Source {
    pins: BTreeMap<NodeId, Pin>,
    /// Replies that wait for their entries to be read. The driver bounds the calls in flight.
    reading: BTreeMap<CallId, (Slot, Stretch)>,
}

impl Source {
    pub fn pinned_position(&self) -> Option<LogPosition> {
        self.pins.values().map(|pin| pin.position).min()
    }

    pub fn pinned_checkpoints(&self) -> impl Iterator<Item = &Arc<Checkpoint>> {
        self.pins.values().filter_map(|pin| pin.checkpoint.as_ref())
    }

    pub fn unpin_all(&mut self) {
        self.pins.clear();
    }

    /// Once a slot: lets go of what no working joiner needs. A joiner can always start again, so it is also
    /// let go before the log stops for its sake.
    pub fn tick(&mut self, cx: &mut Context, copy: &ShardCopy, peers: &Peers) {
        self.pins.retain(|&joiner, pin| {
            let report = peers.heard(joiner).map(|heard| heard.report);
            if report
                .is_some_and(|report| report.source == Some(cx.me()) && report.unfit != Some(Unfit::Disk))
            {
                pin.renewed = cx.awake;
            }
            cx.since(pin.renewed) < cx.limits.hung / 2
        });
        let holds_log_back = |pin: &Pin| pin.position < copy.checkpoints.replay_from();
        if copy.is_out_of_room() && copy.stalled_for(cx) > cx.limits.settle.min(cx.limits.hung / 2) {
            let joiners: NodeSet =
                self.pins.extract_if(.., |_, pin| holds_log_back(pin)).map(|pin| pin.0).collect();
            if !joiners.is_empty() {
                cx.tell(Event::Unpinned(cx.names(joiners)));
            }
        }
    }

    /// Serves a call from `copy`, which is trimmed for `epoch`.
    pub fn handle_call(
        &mut self,
        cx: &mut Context,
        (copy, epoch): (&ShardCopy, Epoch),
        (from, call): (NodeId, CallId),
        request: TransferRequest,
    ) {
        let reply = match request {
            TransferRequest::Checkpoint => {
                let (position, checkpoint) =
                    (copy.checkpoints.replay_from(), copy.checkpoints.published().clone());
                self.pins
                    .insert(from, Pin { position, checkpoint: Some(checkpoint.clone()), renewed: cx.awake });
                TransferReply::Checkpoint(checkpoint)
            }
            TransferRequest::Part(id) => return cx.run(Job::ReadPart { reader: call.0, id }),
            TransferRequest::Feed(gap) => return cx.run(Job::ReadFeed { reader: call.0, gap }),
            TransferRequest::Entries { epoch: theirs, .. } if theirs != epoch => TransferReply::NotNow,
            TransferRequest::Entries { has, after, .. } => {
                let read = copy.log.plan_read(after, cx.stretch_bytes());
                let Some((read, position)) = read.zip(copy.log.position_after(after)) else {
                    return cx.act(Action::Reply { call, reply: TransferReply::Gone });
                };
                // Calls overtake each other, so a later one may have let go of what this one says the joiner has.
                let needed = copy.log.position_after(has).unwrap_or(position);
                self.pins.insert(from, Pin { position: needed, checkpoint: None, renewed: cx.awake });
                let (committed, held, lag_bytes) =
                    (copy.committed(), copy.held(), copy.log.bytes_after(position));
                let ends = copy.log.ends_of_reads(after, cx.stretch_bytes());
                let next_starts = ends.take(cx.config.tuning.copy_streams.into()).collect();
                let stretch = Stretch {
                    entries: Vec::new(),
                    committed,
                    held,
                    lag_bytes,
                    covered_bytes: read.bytes(),
                    next_starts,
                };
                if !read.is_empty() {
                    self.reading.insert(call, (after, stretch));
                    return cx.run(Job::ReadLog { reader: call.0, read });
                }
                TransferReply::Entries(stretch)
            }
        };
        cx.act(Action::Reply { call, reply });
    }

    pub fn handle_part_read(cx: &mut Context, call: CallId, bytes: Option<Bytes>) {
        cx.act(Action::Reply { call, reply: bytes.map_or(TransferReply::Gone, TransferReply::Part) });
    }

    pub fn handle_log_read(
        &mut self,
        cx: &mut Context,
        copy: Option<&mut ShardCopy>,
        call: CallId,
        entries: Option<Vec<Entry>>,
    ) {
        let (after, stretch) = self.reading.remove(&call).expect("a read follows a call");
        if let Some(copy) =
            copy.filter(|copy| entries.is_none() && after >= copy.checkpoints.fingerprint().slot)
        {
            copy.checkpoints.handle_rot(cx, "the log".to_owned());
        }
        let reply = entries
            .map_or(TransferReply::Gone, |entries| TransferReply::Entries(Stretch { entries, ..stretch }));
        cx.act(Action::Reply { call, reply });
    }
}
