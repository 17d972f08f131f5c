//! Serving joiners from this node's disk, and keeping what they still need.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use storage::{Checkpoint, Job, LogPosition};
use types::planted::Bug;
use types::{Configuration, Entry, Moment, ReplicaId, ReplicaSet, Slot};

use crate::context::Context;
use crate::membership::peers::Peers;
use crate::ordering::local_copy::LocalCopy;
use crate::ordering::replica::Replica;
use crate::ordering::shard_log::ShardLog;
use crate::transport::datagram::Standing;
use crate::{Action, CallId, Event, LogRange, TransferReply, TransferRequest, Unhealthy};

/// What one joiner needs kept.
struct Pin {
    position: LogPosition,
    checkpoint: Option<Arc<Checkpoint>>,
    /// When the joiner last showed that it still relies on this node.
    renewed: Moment,
}

#[derive(Default)]
pub struct Source {
    pins: BTreeMap<ReplicaId, Pin>,
    /// Replies that wait for their entries to be read. The driver bounds the calls in flight.
    reading: BTreeMap<CallId, (Slot, LogRange)>,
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
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica, peers: &Peers) {
        self.pins.retain(|&joiner, pin| {
            let report = peers.heard(joiner).map(|heard| heard.report);
            if report.is_some_and(|report| {
                report.source == Some(cx.me()) && report.unhealthy != Some(Unhealthy::Disk)
            }) {
                pin.renewed = cx.awake;
            }
            // A pin that nobody needs would throttle the shard until it lapsed.
            let has_finished =
                report.is_some_and(|report| report.is_draining || report.standing == Standing::Open);
            (!has_finished || Bug::PinOutlivesJoiner.is_planted())
                && cx.since(pin.renewed) < cx.timing.hung / 2
        });
        let pins_log = |pin: &Pin| pin.position < replica.checkpoints.replay_from();
        if replica.log.is_out_of_space()
            && replica.log.stalled_for(cx) > cx.timing.settle.min(cx.timing.hung / 2)
        {
            let joiners: ReplicaSet =
                self.pins.extract_if(.., |_, pin| pins_log(pin)).map(|pin| pin.0).collect();
            if !joiners.is_empty() {
                cx.tell(Event::Unpinned(cx.names(joiners)));
            }
        }
    }

    /// Serves a call from `copy`, which is trimmed by `configuration`.
    pub fn handle_call(
        &mut self,
        cx: &mut Context,
        (copy, configuration): (&LocalCopy, &Configuration),
        (from, call): (ReplicaId, CallId),
        request: TransferRequest,
    ) {
        let reply = match (request, copy.replica()) {
            (TransferRequest::Checkpoint, Some(replica)) => {
                let (position, checkpoint) =
                    (replica.checkpoints.replay_from(), replica.checkpoints.published().clone());
                self.pins
                    .insert(from, Pin { position, checkpoint: Some(checkpoint.clone()), renewed: cx.awake });
                TransferReply::Checkpoint(checkpoint)
            }
            (TransferRequest::Part(id), Some(_)) => return cx.run(Job::ReadPart { reader: call.0, id }),
            (TransferRequest::Entries { epoch, has, after }, replica) if epoch == configuration.epoch => {
                let log = copy.log();
                let read =
                    log.file.plan_read(after, cx.log_range_bytes()).filter(|_| after >= copy.log_from());
                let Some((read, position)) = read.zip(log.file.position_after(after)) else {
                    return cx.act(Action::Reply { call, reply: TransferReply::Gone });
                };
                // Witnesses keep the log for a retired replica, unless it had to copy, and can themselves begin anywhere.
                let is_looked_after =
                    configuration.retired.contains_key(&from) && !self.pins.contains_key(&from);
                if replica.is_some() && !from.is_witness() && !is_looked_after {
                    // Calls overtake each other, so a later one may have let go of what this one says the joiner has.
                    let needed = log.file.position_after(has).unwrap_or(position);
                    self.pins.insert(from, Pin { position: needed, checkpoint: None, renewed: cx.awake });
                }
                let ends = log.file.ends_of_reads(after, cx.log_range_bytes());
                let log_range = LogRange {
                    entries: entries_in_memory(log, after, cx.log_range_bytes()),
                    committed: log.committed().slot,
                    durable: log.durable(),
                    lag_bytes: log.file.bytes_after(position),
                    covered_bytes: read.bytes(),
                    next_starts: ends.take(cx.config.tuning.copy_streams.into()).collect(),
                };
                if !read.is_empty() && log_range.entries.is_empty() {
                    self.reading.insert(call, (after, log_range));
                    return cx.run(Job::ReadLog { reader: call.0, read });
                }
                TransferReply::Entries(log_range)
            }
            _ => TransferReply::NotNow,
        };
        cx.act(Action::Reply { call, reply });
    }

    pub fn handle_part_read(cx: &mut Context, call: CallId, bytes: Option<Bytes>) {
        cx.act(Action::Reply { call, reply: bytes.map_or(TransferReply::Gone, TransferReply::Part) });
    }

    pub fn handle_log_read(
        &mut self,
        cx: &mut Context,
        copy: Option<&mut LocalCopy>,
        call: CallId,
        entries: Option<Vec<Entry>>,
    ) {
        let (after, log_range) = self.reading.remove(&call).expect("a read follows a call");
        // What comes before the checkpoint or the base may simply have been overwritten.
        match copy.filter(|_| entries.is_none()) {
            Some(LocalCopy::Replica(replica)) if after >= replica.checkpoints.fingerprint().slot => {
                replica.checkpoints.handle_corruption(cx, "the log".to_owned())
            }
            Some(LocalCopy::Witness(witness)) if after >= witness.base().slot => {
                witness.handle_corruption(cx)
            }
            _ => {}
        }
        let reply = entries
            .map_or(TransferReply::Gone, |entries| TransferReply::Entries(LogRange { entries, ..log_range }));
        cx.act(Action::Reply { call, reply });
    }
}

/// The durable entries after `after`, or as many as `max_bytes` allows, if they are still in the tail. A change of epoch
/// waits for these, and so need wait for no read, nor fail on a bad sector.
fn entries_in_memory(log: &ShardLog, after: Slot, max_bytes: usize) -> Vec<Entry> {
    let is_wanted = |entry: &&Entry| entry.point.slot > after && entry.point.slot <= log.durable().slot;
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let is_first = bytes == 0;
        bytes += entry.body.len().max(1);
        is_first || bytes <= max_bytes
    };
    let tail = log
        .tail()
        .iter()
        .filter(|_| after >= log.settled().point.slot && !Bug::ReadTailFromDisk.is_planted());
    tail.filter(is_wanted).take_while(fits).cloned().collect()
}
