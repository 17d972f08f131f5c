//! Serving joiners from this node's disk, and keeping what they still need.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use storage::{Checkpoint, Done, Job, Log, LogPosition, PartId};
use types::planted::Bug;
use types::{Configuration, Entry, Moment, ReplicaId, ReplicaSet, Slot};

use super::backlog::Backlog;
use super::followers::Followers;
use super::hurried;
use super::spare_rate::SpareRate;
use crate::context::{Context, Pace};
use crate::membership::peers::Peers;
use crate::ordering::local_copy::LocalCopy;
use crate::ordering::replica::{Replica, THROTTLE_FROM};
use crate::ordering::shard_log::ShardLog;
use crate::recovery::checkpoints::Checkpoints;
use crate::transport::datagram::Standing;
use crate::{Action, CallId, CopyReply, CopyRequest, Event, LogRange, Unhealthy};

/// What one joiner needs kept.
struct Pin {
    /// It needs the entries after this slot.
    after: Slot,
    /// Whether it is left to a witness to keep those.
    is_left_to_witness: bool,
    checkpoint: Option<Arc<Checkpoint>>,
    /// When the joiner last showed that it still relies on this node.
    renewed: Moment,
}

impl Pin {
    fn new(cx: &Context, after: Slot, checkpoint: Option<Arc<Checkpoint>>) -> Self {
        Self { after, is_left_to_witness: false, checkpoint, renewed: cx.awake }
    }
}

/// What the witnesses among the members have of the log.
#[derive(Clone, Copy)]
struct Witnessed {
    /// One of them has every entry after this slot.
    from: Option<Slot>,
    /// They keep the entries after this one for a retired replica.
    floor: Option<Slot>,
}

impl Witnessed {
    fn by_members(configuration: &Configuration, peers: &Peers) -> Self {
        let witnesses =
            configuration.member_set().witnesses().filter(|_| !Bug::UnpinBesideWitness.is_planted());
        let reports = witnesses.iter().filter_map(|it| peers.report(it, configuration.epoch));
        let from = reports.filter(|it| it.standing.is_member()).map(|it| it.log_from).min();
        Self { from, floor: configuration.floor().map(|floor| floor.slot) }
    }

    fn has(self, after: Slot) -> bool {
        self.from.is_some_and(|from| from <= after)
    }

    fn keeps(self, after: Slot) -> bool {
        self.has(after) && self.floor.is_some_and(|floor| floor <= after)
    }
}

/// Rule 4: whether a replay from its checkpoint may differ, which only this node has an operator's leave for. The next one is then under way.
///
/// A shard that is short of copies may be unable to finish that without the copier.
pub fn would_stop_a_copier(cx: &Context, replica: &Replica, configuration: &Configuration) -> bool {
    let is_replaying = replica.ledger.applied().slot < configuration.last_cut().slot;
    cx.config.tuning.trust_replay_through.is_some()
        && (is_replaying || replica.ledger.differs_at() > Some(replica.checkpoints.fingerprint().slot))
        && configuration.members.len() >= configuration.settings.min_copies.into()
}

#[derive(Default)]
pub struct Source {
    backlog: Backlog,
    pins: BTreeMap<ReplicaId, Pin>,
    /// How often it has let each joiner go for lack of room, since that last caught up.
    copies_lost: BTreeMap<ReplicaId, u8>,
    followers: Followers,
    /// The slot after which it keeps the entries for those.
    followers_need: Option<Slot>,
    /// The slot of the checkpoint after which the disk's free space was last asked for.
    measured_after: Option<Slot>,
    /// What that was, from the answer until the next tick.
    free_bytes: Option<u64>,
    /// Replies that wait for their entries to be read. The driver bounds the calls in flight.
    reading: BTreeMap<CallId, (Slot, LogRange)>,
    /// Calls for parts that wait for their turn, which are bounded likewise.
    wanted: VecDeque<(CallId, PartId)>,
    spare_rate: SpareRate,
    pace: Pace,
}

impl Source {
    /// The slots after which its joiners need the entries from this node.
    fn needs(&self) -> impl Iterator<Item = Slot> {
        let pins = self.pins.values().filter(|pin| !pin.is_left_to_witness);
        pins.map(|pin| pin.after).chain(self.followers_need)
    }

    pub fn pinned_position(&self, log: &Log) -> Option<LogPosition> {
        self.needs().filter_map(|after| self.backlog.position_for(log, after)).min()
    }

    /// The slot after which it can give others every entry, from the log of `copy` or from the backlog.
    pub fn log_from(&self, copy: &LocalCopy) -> Slot {
        let is_continued = |start: &Slot| self.backlog.position_for(&copy.log().file, *start).is_some();
        self.backlog.start().filter(is_continued).unwrap_or(Slot::NEVER).min(copy.log_from())
    }

    pub fn pinned_checkpoints(&self) -> impl Iterator<Item = &Arc<Checkpoint>> {
        self.pins.values().filter_map(|pin| pin.checkpoint.as_ref())
    }

    /// The most files that its backlog has on the disk.
    pub fn backlog_files(&self) -> usize {
        self.backlog.files()
    }

    /// What it keeps for others on the disk, beside the log and the published checkpoint.
    pub fn kept_bytes(&self, checkpoints: &Checkpoints) -> u64 {
        self.older_bytes(checkpoints).min(checkpoints.garbage_bytes()) + self.backlog.bytes()
    }

    pub fn unpin_all(&mut self, cx: &mut Context) {
        self.wanted.drain(..).for_each(|(call, _)| cx.act(Action::Reply { call, reply: CopyReply::NotNow }));
        self.pins.clear();
        self.followers_need = None;
        self.backlog.clear(cx);
    }

    /// Once a slot: lets go of what no working joiner needs, and moves the rest out of the ring's way.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        configuration: &Configuration,
        peers: &Peers,
    ) {
        self.adjust_rate(cx, &replica.log);
        types::x::add(25, self.spare_rate.bytes_per_s() >> 20); self.serve_parts(cx);
        self.unpin_absent(cx, peers);
        self.unpin_for_space(
            cx,
            replica,
            Witnessed::by_members(configuration, peers),
            configuration.split_recruits(),
        );
        self.unpin_for_disk(cx, replica);
        self.followers.listen(configuration, peers);
        // A joiner has the first claim to the room, and ends the need for a witness.
        let may_keep = self.pins.is_empty() && !replica.log.is_out_of_space();
        self.followers_need =
            self.followers.need(cx, configuration, (&replica.log.file, &self.backlog)).filter(|_| may_keep);
        self.backlog.tick(cx, replica, self.needs().min(), self.older_bytes(&replica.checkpoints));
    }

    fn adjust_rate(&mut self, cx: &Context, log: &ShardLog) {
        let uncommitted = log.tail().iter().rev().take_while(|it| it.point.slot > log.committed().slot);
        let slots = uncommitted.last().map_or(0, |oldest| log.end().slot.0 - oldest.point.slot.0);
        let wait = cx.timing.slot * u32::try_from(slots).unwrap_or(u32::MAX);
        match self.pinned_checkpoints().map(|checkpoint| checkpoint.bytes()).reduce(u64::saturating_add) {
            Some(bytes) => {
                self.spare_rate.adjust((&cx.timing, &cx.config.tuning), wait, bytes, !self.wanted.is_empty())
            }
            None => self.spare_rate.observe(&cx.timing, wait),
        }
    }

    /// Where the operator has set a rate, the joiner keeps to that.
    fn serve_parts(&mut self, cx: &mut Context) {
        let lost = self.pins.keys().filter_map(|joiner| self.copies_lost.get(joiner)).max();
        let rate = hurried(self.spare_rate.bytes_per_s(), lost.copied().unwrap_or(0));
        while (cx.config.tuning.is_copy_rate_fixed || self.pace.allows(cx.awake))
            && let Some((call, id)) = self.wanted.pop_front()
        {
            self.pace.spend(cx.awake, id.bytes(), rate);
            cx.run(Job::ReadPart { reader: call.0, id });
        }
    }

    /// The most that its joiners' checkpoints can come to take beside the published one.
    fn older_bytes(&self, checkpoints: &Checkpoints) -> u64 {
        let older = self.pinned_checkpoints().filter(|it| !Arc::ptr_eq(it, checkpoints.published()));
        older.map(|checkpoint| checkpoint.bytes()).sum()
    }

    fn note_lost_copies(&mut self, joiners: ReplicaSet) {
        for joiner in joiners.filter(|it| !self.pins.contains_key(&it)).iter() {
            let lost = self.copies_lost.entry(joiner).or_default();
            *lost = lost.saturating_add(1);
        }
    }

    fn unpin_absent(&mut self, cx: &Context, peers: &Peers) {
        let is_level = |it: Standing| it.is_member() || matches!(it, Standing::Joining { ready: true, .. });
        self.copies_lost
            .retain(|&joiner, _| peers.heard(joiner).is_some_and(|it| !is_level(it.report.standing)));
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
    }

    /// A joiner can always start again, so it is let go before the log stops for its sake. If a witness is bound to keep its
    /// entries, or it is a split's recruit, it is let go before the shard even slows down.
    /// It keeps its checkpoint while a witness has what follows that.
    fn unpin_for_space(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        witnessed: Witnessed,
        split_recruits: ReplicaSet,
    ) {
        let (log, backlog) = (&replica.log, &self.backlog);
        let is_stalled =
            log.is_out_of_space() && log.stalled_for(cx) > cx.timing.settle.min(cx.timing.hung / 2);
        let mut joiners = ReplicaSet::EMPTY;
        self.pins.retain(|&joiner, pin| {
            if pin.is_left_to_witness {
                return witnessed.from.is_none() || witnessed.has(pin.after);
            }
            let is_in_the_way = |position| {
                let slows_shard = log.file.share_after(position) > THROTTLE_FROM;
                position < replica.checkpoints.replay_from()
                    && (is_stalled
                        || slows_shard && (witnessed.keeps(pin.after) || split_recruits.contains(joiner)))
            };
            if !backlog.position_for(&log.file, pin.after).is_none_or(is_in_the_way) {
                return true;
            }
            joiners = joiners.with(joiner);
            pin.is_left_to_witness = true;
            pin.checkpoint.is_some() && witnessed.has(pin.after)
        });
        if !joiners.is_empty() {
            self.note_lost_copies(joiners);
            cx.tell(Event::Unpinned(cx.names(joiners)));
        }
    }

    /// No lap of the log ends a pin that is left to a witness, and its checkpoint shares ever less with the published one. So it is
    /// let go before the next checkpoint would exceed the budget, or fill the disk.
    fn unpin_for_disk(&mut self, cx: &mut Context, replica: &Replica) {
        let free_bytes = self.free_bytes.take();
        if !self.pins.values().any(|pin| pin.is_left_to_witness) {
            return;
        }
        let checkpoints = &replica.checkpoints;
        let (tuning, published) = (cx.config.tuning, checkpoints.published());
        let next = checkpoints.next_bytes(tuning.log_bytes);
        let exceeds_budget =
            published.bytes() + next + self.kept_bytes(checkpoints) > replica.checkpoint_room(cx);
        // A checkpoint may have begun since the disk was asked, and nothing is removed until its end.
        let fills_disk = free_bytes.is_some_and(|free| free < 2 * next + tuning.log_bytes);
        if (exceeds_budget || fills_disk) && !Bug::PinBeyondBudget.is_planted() {
            let unpinned = self.pins.extract_if(.., |_, pin| pin.is_left_to_witness);
            let joiners = unpinned.fold(ReplicaSet::EMPTY, |joiners, (joiner, _)| joiners.with(joiner));
            self.note_lost_copies(joiners);
            cx.tell(Event::NoRoomForCheckpoint(cx.names(joiners)));
        } else if self.measured_after.replace(published.image.applied.slot)
            != Some(published.image.applied.slot)
        {
            cx.run(Job::MeasureSpace);
        }
    }

    /// Takes the result of a job that it or its backlog has begun.
    pub fn handle_disk(&mut self, cx: &mut Context, done: Done) {
        match done {
            Done::SpaceMeasured { free_bytes } => self.free_bytes = Some(free_bytes),
            done => self.backlog.handle_disk(cx, done),
        }
    }

    /// Serves a call from `copy`, which is trimmed by `configuration`.
    pub fn handle_call(
        &mut self,
        cx: &mut Context,
        (copy, configuration): (&LocalCopy, &Configuration),
        (from, call): (ReplicaId, CallId),
        request: CopyRequest,
    ) {
        let reply = match (request, copy.replica()) {
            (CopyRequest::Checkpoint, Some(replica)) if !would_stop_a_copier(cx, replica, configuration) => {
                let checkpoint = replica.checkpoints.published().clone();
                self.pins.insert(from, Pin::new(cx, checkpoint.image.applied.slot, Some(checkpoint.clone())));
                CopyReply::Checkpoint(checkpoint)
            }
            (CopyRequest::Part(id), Some(_)) => {
                self.wanted.push_back((call, id));
                return self.serve_parts(cx);
            }
            (CopyRequest::Entries { epoch, has, after }, replica) if epoch == configuration.epoch => {
                let log_from = self.log_from(copy);
                if after < log_from {
                    return cx.act(Action::Reply { call, reply: CopyReply::Gone });
                }
                // Witnesses keep the log for a retired replica, unless it had to copy, and can themselves begin anywhere.
                let is_looked_after =
                    configuration.retired.contains_key(&from) && !self.pins.contains_key(&from);
                if replica.is_some() && !from.is_witness() && !is_looked_after {
                    // Calls overtake each other, so a later one may have let go of what this one says the joiner has.
                    self.pins.insert(from, Pin::new(cx, if has < log_from { after } else { has }, None));
                }
                return match after < copy.log_from() {
                    true => self.serve_backlog(cx, copy.log(), call, after),
                    false => self.serve_log(cx, copy.log(), call, after),
                };
            }
            _ => CopyReply::NotNow,
        };
        cx.act(Action::Reply { call, reply });
    }

    fn serve_log(&mut self, cx: &mut Context, log: &ShardLog, call: CallId, after: Slot) {
        let read = log.file.plan_read(after, cx.log_range_bytes());
        let Some((read, position)) = read.zip(log.file.position_after(after)) else {
            return cx.act(Action::Reply { call, reply: CopyReply::Gone });
        };
        let ends = log.file.ends_of_reads(after, cx.log_range_bytes());
        let log_range = LogRange {
            entries: entries_in_memory(log, after, cx.log_range_bytes()),
            ..empty_range(cx, log, (position, read.bytes()), ends)
        };
        if read.is_empty() || !log_range.entries.is_empty() {
            return cx.act(Action::Reply { call, reply: CopyReply::Entries(log_range) });
        }
        self.reading.insert(call, (after, log_range));
        cx.run(Job::ReadLog { reader: call.0, read });
    }

    fn serve_backlog(&mut self, cx: &mut Context, log: &ShardLog, call: CallId, after: Slot) {
        let piece = *self.backlog.pieces_after(after).next().expect("the ring continues the backlog");
        let ends = self.backlog.pieces_after(after).map(|piece| piece.file.through);
        self.reading.insert(call, (after, empty_range(cx, log, (piece.position, piece.ring_bytes), ends)));
        cx.run(Job::ReadBacklog { reader: call.0, file: piece.file, after });
    }

    pub fn handle_part_read(cx: &mut Context, call: CallId, bytes: Option<Bytes>) {
        cx.act(Action::Reply { call, reply: bytes.map_or(CopyReply::Gone, CopyReply::Part) });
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
        let reply =
            entries.map_or(CopyReply::Gone, |entries| CopyReply::Entries(LogRange { entries, ..log_range }));
        cx.act(Action::Reply { call, reply });
    }
}

/// A range without its entries, which took `covered_bytes` of the ring from `position` on. It and the next ones have these `ends`.
fn empty_range(
    cx: &Context,
    log: &ShardLog,
    (position, covered_bytes): (LogPosition, u64),
    ends: impl Iterator<Item = Slot>,
) -> LogRange {
    LogRange {
        entries: Vec::new(),
        committed: log.committed().slot,
        durable: log.durable(),
        lag_bytes: log.file.bytes_after(position),
        covered_bytes,
        next_starts: ends.take(types::x::sw("streams", cx.config.tuning.copy_streams.into()) as usize).collect(),
        pledges: log.file.pledges_after(Slot(0)).collect(),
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
