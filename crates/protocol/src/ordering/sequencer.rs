//! The sequencer: takes batches of requests from routers, gives them their places in slots, and answers them.
//!
//! A batch waits in its router's queue until a slot closes. From then on it may have landed, so it is either decided,
//! framed again in the next epoch, or given up as unknown. It is never refused (Rule 3).
//!
//! Queues and frames are measured in [cost](types::Request::cost), so a frame bounds its results as well as its commands.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use types::planted::Bug;
use types::{
    Configuration, Digest, Epoch, Moment, NodeId, Outcome, Position, ReplicaId, ReplicaSet, Results, ShardId,
    Slot,
};

use crate::Disagreement;
use crate::context::Context;
use crate::ordering::in_flight::{batch_cost, frame_cost};
use crate::ordering::ledger_window::LedgerWindow;
use crate::ordering::overload::Overload;
use crate::transport::session::SessionId;

/// A throttled shard gets a frame in at least one of this many slots. A lone member allows twice as many, as the frames of
/// overdue requests come on top of those, and its joiner's copy must still fit one lap of the log.
const LONGEST_SPACING: u64 = 64;

/// The session on which a batch came, and on which its reply goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// The router in the replica's own process.
    #[default]
    Local,
    Remote(NodeId, SessionId),
}

/// Requests for one shard that a router sends together. They are sequenced together, and answered together.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The router's number for this attempt.
    pub attempt: u64,
    /// The encoded requests.
    pub commands: Bytes,
    /// How many they are.
    pub count: u32,
    /// What they [cost](types::Request::cost) together.
    pub cost: usize,
    /// The cost of the requests for this shard that the router has refused as overloaded since its last batch.
    pub refused: u32,
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<R = Bytes> {
    /// It was committed and applied.
    Applied {
        /// Where its first command stands.
        first: Position,
        /// The ledger's answers, for [`Results`] to read.
        results: R,
        /// Whether it had been framed in an earlier epoch too, and may have landed there.
        was_framed_before: bool,
    },
    /// It was refused, or its fate is unknown.
    Undecided(Outcome),
}

impl<R: AsRef<[u8]>> Reply<R> {
    /// The same reply, with its results in another container.
    pub fn with_results<'a, T>(&'a self, convert: impl FnOnce(&'a [u8]) -> T) -> Reply<T> {
        match *self {
            Self::Applied { first, ref results, was_framed_before } => {
                Reply::Applied { first, results: convert(results.as_ref()), was_framed_before }
            }
            Self::Undecided(outcome) => Reply::Undecided(outcome),
        }
    }
}

/// How many times the sequencers are asked to halve their frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct Throttle {
    /// For a member's own checkpoint, without which its log would fill.
    pub for_members: u8,
    /// For a joiner, which the shard can answer without.
    pub for_joiners: u8,
}

struct Queued {
    origin: Origin,
    batch: Batch,
    /// The earliest slot that the clock has shown since it arrived (Rule 14).
    not_before: Slot,
    was_framed: bool,
}

/// What one router has here.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<Queued>,
    /// Of its batches that have no reply yet, framed or not.
    cost: usize,
}

/// One slot's batches, waiting for every member's word.
struct Frame {
    epoch: Epoch,
    slot: Slot,
    /// Whether its epoch had no other replica.
    was_alone: bool,
    /// Whether every member's word is not enough, and the results must be [checked](crate::ordering::agreement) as well.
    needs_check: bool,
    batches: Vec<Queued>,
    cost: usize,
    awaited: ReplicaSet,
    /// For how many slots it has had this replica's own word.
    slots_waited: u32,
    digest: Option<Digest>,
    results: Option<Bytes>,
}

impl Frame {
    fn is_decided(&self, checked: Slot) -> bool {
        self.awaited.is_empty() && (!self.needs_check || self.slot <= checked)
    }
}

pub struct Sequencer {
    me: ReplicaId,
    shard: ShardId,
    epoch: Epoch,
    /// Whether every member has confirmed some entry of this epoch.
    has_committed: bool,
    /// The results up to this slot are checked in this epoch.
    checked: Slot,
    /// Only routers with unanswered batches have one.
    queues: BTreeMap<Origin, Queue>,
    /// The router whose batch was last framed. Routers are served round-robin, so that one with a backlog delays no other.
    last_served: Origin,
    /// Batches that an earlier epoch framed and did not answer. They go first.
    resends: VecDeque<Queued>,
    /// While resending is throttled, the most that the frames may cost together. See [`Self::begin_epoch`].
    resend_window: Option<usize>,
    ledger_window: LedgerWindow,
    frames: VecDeque<Frame>,
    framed_cost: usize,
    frame_cost: usize,
    batch_cost: usize,
    /// No batch has a later `not_before`.
    latest_arrival: Slot,
    /// The throttle lets no frame go before this slot.
    next_frame: Slot,
    ignores_joiners_until: Moment,
    overload: Overload,
    replies: VecDeque<(Origin, u64, Reply)>,
}

impl Sequencer {
    pub fn new(cx: &Context) -> Self {
        Self {
            me: cx.me(),
            shard: cx.shard(),
            epoch: Epoch(0),
            has_committed: false,
            checked: Slot(0),
            queues: BTreeMap::new(),
            last_served: Origin::Local,
            resends: VecDeque::new(),
            resend_window: None,
            ledger_window: LedgerWindow::default(),
            frames: VecDeque::new(),
            framed_cost: 0,
            frame_cost: frame_cost(&cx.config.settings),
            batch_cost: batch_cost(&cx.config.settings),
            latest_arrival: Slot(0),
            next_frame: Slot(0),
            ignores_joiners_until: Moment(0),
            overload: Overload::default(),
            replies: VecDeque::new(),
        }
    }

    /// Queues a batch that arrived while the clock showed `slot`, unless its router has `limit` here already.
    pub fn accept(&mut self, origin: Origin, batch: Batch, slot: Slot, limit: usize) {
        self.overload.count_offered(batch.cost, batch.refused);
        if self.queues.get(&origin).is_some_and(|queue| queue.cost >= limit) {
            return self.refuse(origin, &batch, Outcome::OVERLOADED);
        }
        let queue = self.queues.entry(origin).or_default();
        queue.cost += batch.cost;
        self.latest_arrival = self.latest_arrival.max(slot);
        let not_before = if Bug::PlaceBeforeArrival.is_planted() { Slot(0) } else { slot };
        queue.waiting.push_back(Queued { origin, batch, not_before, was_framed: false });
    }

    /// Once a slot. If the clock has been set back to `slot`, no batch waits for a time that it showed only in error.
    pub fn note_clock(&mut self, slot: Slot) {
        if slot >= self.latest_arrival {
            return;
        }
        self.latest_arrival = slot;
        let waiting = self.queues.values_mut().flat_map(|queue| &mut queue.waiting);
        let framed = self.frames.iter_mut().flat_map(|frame| &mut frame.batches);
        for queued in waiting.chain(framed).chain(&mut self.resends) {
            queued.not_before = queued.not_before.min(slot);
        }
    }

    /// Once a slot: whether its ledger has committed entries to apply.
    pub fn note_ledger(&mut self, cx: &Context, is_behind: bool) {
        self.ledger_window.tick(cx, is_behind);
    }

    /// The clock has been set, and shows `slot`. When a batch arrived, it may still have been behind the other shards' clocks.
    pub fn put_off_waiting(&mut self, slot: Slot) {
        self.latest_arrival = self.latest_arrival.max(slot);
        for queued in self.queues.values_mut().flat_map(|queue| &mut queue.waiting) {
            queued.not_before = slot;
        }
    }

    pub fn refuse(&mut self, origin: Origin, batch: &Batch, outcome: Outcome) {
        self.replies.push_back((origin, batch.attempt, Reply::Undecided(outcome)));
    }

    /// Drops what a session that has ended still had waiting. Its router takes those attempts to be unanswered.
    pub fn forget(&mut self, origin: Origin) {
        self.queues.remove(&origin);
        self.resends.retain(|queued| queued.origin != origin);
    }

    /// Whether every batch that it took has its reply.
    pub fn is_idle(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn newest_frame(&self) -> Option<Slot> {
        self.frames.back().map(|frame| frame.slot)
    }

    /// Whether the frame of `slot` has this replica's results, unless it is answered or given up.
    pub fn has_results(&self, slot: Slot) -> Option<bool> {
        let index = self.frames.binary_search_by_key(&slot, |frame| frame.slot).ok()?;
        Some(self.frames[index].results.is_some())
    }

    /// Once a slot. Whether routers want more than the shard can do, or more waits for a frame than one can carry, as when
    /// accounts are opened in bulk. `late` are the members that its replica has long been waiting for.
    pub fn is_overloaded(&mut self, cx: &Context, late: ReplicaSet) -> bool {
        if !late.is_empty() {
            self.overload.note_late_member(cx);
        }
        let cost = self.unanswered_cost();
        (self.overload.tick(cx, cost) && !Bug::GrownLoadLooksSlow.is_planted())
            || cost > self.framed_cost + self.frame_cost
    }

    /// How much of `throttle` applies to the frame of `slot`.
    ///
    /// A joiner may delay requests, which slows those senders that wait for their answers. If the queue goes on growing, the
    /// senders do not wait, and only refusals would slow them. The shard's payments then come before the joiner, whom
    /// the sequencer ignores for a while. A lone member's answers are on one disk, so it waits longer, and then only
    /// lets a batch go in every slot while any is overdue.
    pub fn heed(&mut self, cx: &Context, slot: Slot, members: ReplicaSet, throttle: Throttle) -> u8 {
        if throttle.for_joiners <= throttle.for_members || cx.awake < self.ignores_joiners_until {
            return throttle.for_members;
        }
        let fronts = self.queues.values().map(|queue| &queue.waiting).chain([&self.resends]);
        let oldest = fronts.filter_map(|queue| Some(queue.front()?.not_before)).min().unwrap_or(slot);
        let waited = u32::try_from(slot.0.saturating_sub(oldest.0)).unwrap_or(u32::MAX);
        let is_alone = members.len() == 1;
        let longest = if is_alone { cx.timing.lone_delay_for_joiners } else { cx.timing.delay_for_joiners };
        if cx.timing.slot * waited > longest && !Bug::JoinerStopsShard.is_planted() {
            self.next_frame = slot;
            if !is_alone {
                self.ignores_joiners_until = cx.awake + cx.timing.ignore_joiners;
            }
        }
        throttle.for_joiners
    }

    /// Whether as much is waiting as a frame can take under this `throttle`.
    pub fn has_whole_frame(&self, throttle: u8) -> bool {
        self.unanswered_cost() >= self.framed_cost + self.share(throttle).max(self.batch_cost)
    }

    fn unanswered_cost(&self) -> usize {
        self.queues.values().map(|queue| queue.cost).sum()
    }

    fn share(&self, throttle: u8) -> usize {
        (self.frame_cost >> throttle.min(31)).max(1)
    }

    /// Fixes this sequencer's commands for `slot`, for good (Rule 2), and returns them unless there are none.
    ///
    /// Each step of `throttle` halves the frames. The log spends a whole block on even the smallest entry, so below the
    /// size of a batch they come less often instead.
    pub fn frame(&mut self, slot: Slot, members: ReplicaSet, throttle: u8) -> Option<Vec<u8>> {
        let share = self.share(throttle);
        // Beside another sequencer, to hold back would only leave the ledger to that one's routers.
        let heeds_ledger = members.replicas().len() == 1 && !Bug::FrameFarAheadOfLedger.is_planted();
        let for_ledger = heeds_ledger.then(|| self.ledger_window.size().max(self.frame_cost));
        let window = self.resend_window.into_iter().chain(for_ledger).min();
        let window = window.map_or(usize::MAX, |window| window.saturating_sub(self.framed_cost));
        if slot < self.next_frame || window == 0 {
            return None;
        }
        let (quota, mut batches, mut cost) = (share.max(self.batch_cost).min(window), Vec::new(), 0);
        // A frame takes at least one batch, however large.
        while let Some(next) =
            self.take_next(slot, if cost == 0 { usize::MAX } else { quota.saturating_sub(cost) })
        {
            cost += next.batch.cost;
            batches.push(next);
        }
        if batches.is_empty() {
            return None;
        }
        let previous = self.frames.back().map(|frame| frame.slot);
        assert!(previous < Some(slot), "slots are framed once each, in order (Rule 2)");
        assert!(members.contains(self.me), "only a member sequences (Rule 8)");
        let longest = LONGEST_SPACING * if members.len() == 1 { 2 } else { 1 };
        self.next_frame = Slot(slot.0 + ((self.batch_cost / share) as u64).clamp(1, longest));
        let mut commands = Vec::with_capacity(batches.iter().map(|queued| queued.batch.commands.len()).sum());
        batches.iter().for_each(|queued| commands.extend_from_slice(&queued.batch.commands));
        self.framed_cost += cost;
        self.frames.push_back(Frame {
            epoch: self.epoch,
            slot,
            was_alone: members.replicas().len() == 1,
            needs_check: members.len() > 1 && !Bug::AnswerWithoutWitness.is_planted(),
            batches,
            cost,
            awaited: if Bug::AnswerWithoutWitness.is_planted() { members.replicas() } else { members },
            slots_waited: 0,
            digest: None,
            results: None,
        });
        Some(commands)
    }

    /// The next batch that may go into `slot`, if it costs no more than `space`.
    fn take_next(&mut self, slot: Slot, space: usize) -> Option<Queued> {
        if !self.resends.is_empty() {
            return self.resends.pop_front_if(|next| next.batch.cost <= space && next.not_before <= slot);
        }
        let is_ready =
            |(_, queue): &(&Origin, &Queue)| queue.waiting.front().is_some_and(|it| it.not_before <= slot);
        let later = self.queues.range(self.last_served..).filter(|(origin, _)| **origin != self.last_served);
        let (&origin, _) = later.chain(&self.queues).find(is_ready)?;
        let next = self.queues.get_mut(&origin)?.waiting.pop_front_if(|next| next.batch.cost <= space)?;
        self.last_served = origin;
        Some(next)
    }

    /// Takes what this replica's ledger made of its commands in the entry of `slot` in `epoch`. That is not yet its word on them.
    pub fn keep_results(&mut self, epoch: Epoch, slot: Slot, results: Bytes) {
        if let Ok(index) = self.frames.binary_search_by_key(&(epoch, slot), |frame| (frame.epoch, frame.slot))
        {
            self.frames[index].results = Some(results);
            self.clear_landed();
        }
    }

    /// Rule 7: a frame that an earlier epoch has landed needs only its results, once all members have confirmed a later entry.
    fn clear_landed(&mut self) {
        let landed =
            self.frames.iter_mut().take_while(|frame| frame.epoch < self.epoch && self.has_committed);
        landed
            .take_while(|frame| frame.results.is_some())
            .for_each(|frame| frame.awaited = ReplicaSet::EMPTY);
    }

    /// Takes one member's word that the entry of `slot` is on its disk, with the digest of its log and of its results
    /// for this sequencer's commands.
    pub fn handle_results(
        &mut self,
        from: ReplicaId,
        slot: Slot,
        digest: Digest,
    ) -> Result<(), Disagreement> {
        let Ok(index) = self.frames.binary_search_by_key(&slot, |frame| frame.slot) else {
            // The frame was empty, or has been given up.
            return Ok(());
        };
        let frame = &mut self.frames[index];
        if *frame.digest.get_or_insert(digest) != digest && !Bug::IgnoreDigests.is_planted() {
            return Err(Disagreement::Results(slot));
        }
        frame.awaited = frame.awaited.without(from);
        if from == self.me && Bug::AnswerBeforeCommit.is_planted() {
            frame.awaited = ReplicaSet::EMPTY;
        }
        Ok(())
    }

    /// Takes note that every member has confirmed the entry of `slot` with this replica's digest. That is a witness's word,
    /// as it has no results (Rule 16).
    pub fn handle_commit(&mut self, slot: Slot) {
        self.has_committed = true;
        self.clear_landed();
        if let Ok(index) = self.frames.binary_search_by_key(&slot, |frame| frame.slot) {
            self.frames[index].awaited = self.frames[index].awaited.replicas();
        }
    }

    /// Takes note that the results up to `slot` are checked (Rule 4).
    pub fn handle_checked(&mut self, slot: Slot) {
        self.checked = self.checked.max(slot);
    }

    /// Once a slot. Returns the oldest frame that waits only for others: its slot, for whom, and for how many slots now.
    pub fn count_wait(&mut self) -> Option<(Slot, ReplicaSet, u32)> {
        let has_own_word = |frame: &&mut Frame| !frame.awaited.contains(self.me);
        self.frames
            .iter_mut()
            .take_while(has_own_word)
            .for_each(|frame| frame.slots_waited = frame.slots_waited.saturating_add(1));
        let oldest = self.frames.iter().find(|frame| !frame.awaited.is_empty())?;
        Some((oldest.slot, oldest.awaited.without(self.me), oldest.slots_waited))
    }

    /// The slot of the oldest frame, if every member has given its word on it and it waits only for the clock.
    pub fn next_to_release(&self) -> Option<Slot> {
        self.frames.front().filter(|frame| frame.is_decided(self.checked)).map(|frame| frame.slot)
    }

    /// Answers the frames that have every member's word, and whose slots come before `slot` (Rule 14).
    pub fn release_before(&mut self, cx: &mut Context, slot: Slot) {
        while let Some(frame) =
            self.frames.pop_front_if(|frame| frame.is_decided(self.checked) && frame.slot < slot)
        {
            self.framed_cost -= frame.cost;
            self.overload.count_answered(frame.cost);
            self.ledger_window.count_answered(frame.cost);
            let is_resend = frame.batches[0].was_framed;
            self.resend_window = self.resend_window.filter(|_| is_resend).map(|window| window + frame.cost);
            let all = frame.results.expect("this replica's word follows its results");
            let mut rest = Results::new(Position::new(frame.slot, self.shard, self.me, 0), &all);
            for queued in frame.batches {
                let (first, results) = rest.split_off(queued.batch.count);
                let results = all.slice_ref(results);
                cx.counters.applied += u64::from(queued.batch.count);
                self.end(&queued, Reply::Applied { first, results, was_framed_before: queued.was_framed });
            }
        }
    }

    /// For a new epoch, whose members share the slot of those that are gone. Returns whether it keeps some frames, for which
    /// the epoch must commit an entry.
    ///
    /// A frame up to the cut has landed. It is kept if this is the only replica of its epoch or of the new one, as no other's results
    /// are then due for it (Rule 4). All others are queued again, and those commands that did land will be retries.
    ///
    /// The replicas must still apply those, for nobody, before they come to the same commands again.
    /// If epochs were shorter than that takes, each would add to their backlog and none would bring an answer.
    /// So an epoch that ends while commands are being resent halves how much may be in flight. The work that all
    /// further epochs can waste then adds up to that of the first, and a batch each. Answers open the window again, as
    /// in TCP's slow start.
    pub fn begin_epoch(&mut self, cx: &mut Context, configuration: &Configuration) -> bool {
        let (members, cut) = (configuration.member_set(), configuration.last_cut().slot);
        let is_kept =
            |frame: &&Frame| frame.slot <= cut && (frame.was_alone || members.replicas().len() == 1);
        let kept = self.frames.iter().take_while(is_kept).count();
        if self.frames.get(kept).is_some_and(|oldest| oldest.batches[0].was_framed) {
            self.resend_window = Some(self.framed_cost.div_ceil(2));
        }
        let framed = self.frames.drain(kept..).flat_map(|frame| frame.batches);
        for queued in framed.filter(|queued| self.queues.contains_key(&queued.origin)).rev() {
            cx.counters.resent += u64::from(queued.batch.count);
            self.resends.push_front(Queued { was_framed: true, ..queued });
        }
        self.frames
            .iter_mut()
            .for_each(|it| (it.awaited, it.needs_check) = (ReplicaSet::only(self.me), true));
        self.checked = Slot(0);
        self.framed_cost = self.frames.iter().map(|frame| frame.cost).sum();
        (self.epoch, self.has_committed, self.next_frame) = (configuration.epoch, false, Slot(0));
        self.frame_cost = frame_cost(&cx.config.settings) * usize::from(cx.grid().replicas)
            / members.replicas().len().max(1);
        kept > 0
    }

    /// Ends every batch: refused if it was never framed, or else unknown.
    pub fn give_up(&mut self) {
        let framed = self.frames.drain(..).flat_map(|frame| frame.batches).chain(self.resends.drain(..));
        let waiting = std::mem::take(&mut self.queues).into_values().flat_map(|queue| queue.waiting);
        let ends =
            framed.map(|it| (it, Outcome::UNKNOWN)).chain(waiting.map(|it| (it, Outcome::UNAVAILABLE)));
        self.replies
            .extend(ends.map(|(it, outcome)| (it.origin, it.batch.attempt, Reply::Undecided(outcome))));
        (self.framed_cost, self.resend_window) = (0, None);
    }

    fn end(&mut self, queued: &Queued, reply: Reply) {
        let Some(queue) = self.queues.get_mut(&queued.origin) else { return };
        queue.cost -= queued.batch.cost;
        if queue.cost == 0 {
            self.queues.remove(&queued.origin);
        }
        self.replies.push_back((queued.origin, queued.batch.attempt, reply));
    }

    /// The next reply, with the session and the attempt that it is for.
    pub fn poll_reply(&mut self) -> Option<(Origin, u64, Reply)> {
        self.replies.pop_front()
    }
}

#[cfg(test)]
mod tests;
