//! The sequencer: takes requests from gateways, frames them in slots, and answers them from the replicas' results.
//!
//! A request waits in its shard's queue until a slot closes. From then on it may have landed, so it is
//! either decided, framed again in the next epoch, or given up as unknown. It is never refused (Rule 3).
//!
//! Queues and frames are measured in [cost](Request::cost), so a frame bounds its results as well as its commands.

use std::collections::VecDeque;

use types::planted::Bug;
use types::{
    Answer, Class, Digest, NodeId, NodeSet, Outcome, Position, Request, Requests, Results, ShardId, Slot,
    Ticket,
};

use crate::Disagreement;
use crate::context::Context;
use crate::ordering::in_flight::{frame_cost, sequencer_limit};

/// A throttled shard gets frames of this size less often rather than still smaller ones, because the log
/// spends a whole block on even the smallest.
const SMALLEST_QUOTA_BYTES: usize = 4096;
const LONGEST_SPACING: u64 = 64;

/// Requests for one shard, oldest first.
#[derive(Default)]
struct Batch {
    commands: Vec<u8>,
    tickets: Vec<Ticket>,
    /// Of them all. In a queue, of those that have not been framed.
    cost: usize,
    /// How many of the first were framed in an earlier epoch.
    resent: usize,
}

/// The requests that wait for a slot. Those before the two starts have been framed.
#[derive(Default)]
struct Queue {
    batch: Batch,
    command_start: usize,
    ticket_start: usize,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.batch.tickets.is_empty()
    }

    /// Takes as many requests as cost no more than `quota`, and at least one.
    fn take(&mut self, quota: usize) -> Batch {
        let waiting = &self.batch.commands[self.command_start..];
        if self.command_start == 0 && self.batch.cost <= quota {
            let next = Batch {
                commands: Vec::with_capacity(waiting.len() * 5 / 4),
                tickets: Vec::with_capacity(self.batch.tickets.len() * 5 / 4),
                ..Batch::default()
            };
            return std::mem::replace(&mut self.batch, next);
        }
        let (mut bytes, mut count, mut cost) = (0, 0, 0);
        for request in Requests::new(waiting) {
            if count > 0 && cost + request.cost() > quota {
                break;
            }
            (bytes, count, cost) = (bytes + request.encoded_len(), count + 1, cost + request.cost());
        }
        let taken = Batch {
            commands: waiting[..bytes].to_vec(),
            tickets: self.batch.tickets[self.ticket_start..][..count].to_vec(),
            cost,
            resent: self.batch.resent.min(count),
        };
        self.batch.cost -= cost;
        self.batch.resent -= taken.resent;
        self.command_start += bytes;
        self.ticket_start += count;
        if self.command_start * 2 >= self.batch.commands.len() {
            self.batch.commands.drain(..std::mem::take(&mut self.command_start));
            self.batch.tickets.drain(..std::mem::take(&mut self.ticket_start));
        }
        taken
    }
}

/// One slot's commands for one shard, waiting for every replica's word.
struct Frame {
    slot: Slot,
    batch: Batch,
    awaited: NodeSet,
    digest: Option<Digest>,
    results: Vec<u8>,
}

/// Everything that the sequencer has for one shard. Shards share nothing, so a slow one holds up no other.
#[derive(Default)]
struct Route {
    queue: Queue,
    frames: VecDeque<Frame>,
    /// Of the requests in both.
    cost: usize,
    /// While resending is held back, the most that the frames may cost together. See [`Route::take_back_frames`].
    resend_window: Option<usize>,
    /// The throttle lets no frame go before this slot.
    next_frame: Slot,
}

impl Route {
    #[inline]
    fn accept(&mut self, ticket: Ticket, request: Request<'_>) {
        let (batch, cost) = (&mut self.queue.batch, request.cost());
        self.cost += cost;
        batch.cost += cost;
        request.encode(&mut batch.commands);
        batch.tickets.push(ticket);
    }

    fn framed_cost(&self) -> usize {
        self.cost - self.queue.batch.cost
    }

    /// Moves the oldest requests into a frame, as far as `quota` and the resend window allow.
    fn frame(&mut self, slot: Slot, replicas: NodeSet, quota: usize) -> Option<&[u8]> {
        let open = self.resend_window.map_or(quota, |window| window.saturating_sub(self.framed_cost()));
        if open == 0 {
            return None;
        }
        let batch = self.queue.take(quota.min(open));
        assert!(!batch.tickets.is_empty(), "a frame has at least one request");
        let previous = self.frames.back().map(|frame| frame.slot);
        assert!(previous < Some(slot), "slots are framed once each, in order (Rule 2)");
        assert!(!replicas.is_empty(), "an answer needs the word of at least one replica (Rule 3)");
        self.frames.push_back(Frame { slot, batch, awaited: replicas, digest: None, results: Vec::new() });
        self.frames.back().map(|frame| &frame.batch.commands[..])
    }

    /// The oldest frame, once every replica has given its word on it.
    fn take_decided(&mut self) -> Option<Frame> {
        let frame = self.frames.pop_front_if(|frame| frame.awaited.is_empty())?;
        let Batch { cost, resent, .. } = frame.batch;
        self.cost -= cost;
        self.resend_window = self.resend_window.filter(|_| resent > 0).map(|window| window + cost);
        Some(frame)
    }

    /// Puts every unanswered command back at the front of the queue, and returns how many those are.
    ///
    /// The replicas must still apply what the last epoch logged, for nobody, before they come to the same commands
    /// again. If epochs were shorter than that takes, each would add to their backlog and none would bring an answer.
    /// So an epoch that ends while commands are being resent halves how much may be in flight. The work that all
    /// further epochs can waste then adds up to that of the first, and a command each. Answers open the window
    /// again, as in TCP's slow start.
    fn take_back_frames(&mut self) -> usize {
        if self.frames.front().is_some_and(|oldest| oldest.batch.resent > 0) {
            self.resend_window = Some(self.framed_cost().div_ceil(2));
        }
        let waiting = self.queue.take(usize::MAX);
        let mut all = Batch { cost: self.cost, ..Batch::default() };
        for frame in self.frames.drain(..) {
            all.commands.extend_from_slice(&frame.batch.commands);
            all.tickets.extend_from_slice(&frame.batch.tickets);
        }
        let taken_back = all.tickets.len();
        all.resent = taken_back + waiting.resent;
        all.commands.extend_from_slice(&waiting.commands);
        all.tickets.extend_from_slice(&waiting.tickets);
        self.queue.batch = all;
        self.next_frame = Slot(0);
        taken_back
    }
}

pub struct Sequencer {
    me: NodeId,
    routes: Vec<Route>,
    route_limit: usize,
    frame_cost: usize,
    decided: Vec<(ShardId, Frame)>,
    undecided: Vec<(Ticket, Outcome)>,
}

impl Sequencer {
    pub fn new(cx: &Context) -> Self {
        Self {
            me: cx.me(),
            routes: cx.grid().shard_ids().map(|_| Route::default()).collect(),
            route_limit: sequencer_limit(&cx.config.settings, &cx.config.tuning),
            frame_cost: frame_cost(&cx.config.settings),
            decided: Vec::new(),
            undecided: Vec::new(),
        }
    }

    #[inline]
    pub fn accept(&mut self, shard: ShardId, ticket: Ticket, request: Request<'_>) {
        let route = &mut self.routes[shard.index()];
        if route.cost >= self.route_limit {
            return self.refuse(ticket, Outcome::OVERLOADED);
        }
        route.accept(ticket, request);
    }

    /// Whether every request that it took has its answer.
    pub fn is_idle(&self) -> bool {
        self.routes.iter().all(|route| route.cost == 0)
    }

    pub fn refuse(&mut self, ticket: Ticket, outcome: Outcome) {
        self.undecided.push((ticket, outcome));
    }

    /// Fixes the shard's commands for `slot`, for good (Rule 2), and returns them unless there are none.
    pub fn frame(&mut self, shard: ShardId, slot: Slot, replicas: NodeSet, throttle: u8) -> Option<&[u8]> {
        let route = &mut self.routes[shard.index()];
        if route.queue.is_empty() || slot < route.next_frame {
            return None;
        }
        let share = (self.frame_cost >> throttle.min(31)).max(1);
        let quota = share.max(Request::cost_within(SMALLEST_QUOTA_BYTES).min(self.frame_cost));
        route.next_frame = Slot(slot.0 + ((quota / share) as u64).min(LONGEST_SPACING));
        route.frame(slot, replicas, quota)
    }

    /// Takes one replica's word on a frame. Exactly one of the replicas sends the `results` themselves.
    pub fn handle_results(
        &mut self,
        (from, shard): (NodeId, ShardId),
        slot: Slot,
        digest: Digest,
        results: Option<&[u8]>,
    ) -> Result<(), Disagreement> {
        let route = &mut self.routes[shard.index()];
        let Ok(index) = route.frames.binary_search_by_key(&slot, |frame| frame.slot) else {
            // The sequencer has given the frame up.
            return Ok(());
        };
        let frame = &mut route.frames[index];
        if *frame.digest.get_or_insert(digest) != digest && !Bug::IgnoreDigests.is_planted() {
            return Err(Disagreement::Results(slot));
        }
        frame.awaited = frame.awaited.without(from);
        if let Some(results) = results {
            frame.results = results.to_vec();
            if Bug::AnswerBeforeCommit.is_planted() {
                frame.awaited = NodeSet::EMPTY;
            }
        }
        while let Some(frame) = route.take_decided() {
            self.decided.push((shard, frame));
        }
        let is_idle = route.frames.is_empty() && route.queue.is_empty();
        assert_eq!(is_idle, route.cost == 0, "a route's cost counts just its unanswered requests");
        Ok(())
    }

    /// For a new epoch: puts every unanswered command back at the front of its queue. Those that did land
    /// will be retries, and get their first answer.
    pub fn take_back_frames(&mut self, cx: &mut Context) {
        cx.counters.resent += self.routes.iter_mut().map(Route::take_back_frames).sum::<usize>() as u64;
    }

    /// The sequencers that are left carry the gateways of those that are gone, so they get their part of a slot too.
    /// An entry is then no larger than with every sequencer there.
    pub fn share_frames_among(&mut self, cx: &Context, members: NodeSet) {
        self.frame_cost = frame_cost(&cx.config.settings) * cx.grid().size() / members.len();
    }

    /// Ends every request for the shard: refused if it was never framed, or else unknown.
    pub fn give_up(&mut self, shard: ShardId) {
        let mut route = std::mem::take(&mut self.routes[shard.index()]);
        let waiting = route.queue.take(usize::MAX);
        let (resent, fresh) = waiting.tickets.split_at(waiting.resent);
        let framed = route.frames.iter().flat_map(|frame| &frame.batch.tickets).chain(resent);
        self.undecided.extend(framed.map(|&ticket| (ticket, Outcome::UNKNOWN)));
        self.undecided.extend(fresh.iter().map(|&ticket| (ticket, Outcome::UNAVAILABLE)));
    }

    pub fn poll_answers(&mut self, cx: &mut Context, mut sink: impl FnMut(Ticket, Answer<'_>)) {
        let counters = &mut cx.counters;
        let mut give = |ticket, answer: Answer<'_>| {
            match answer.outcome.class() {
                Class::Decided => counters.decided += 1,
                Class::Refused => counters.refused += 1,
                Class::Unknown => counters.unknown += 1,
            }
            sink(ticket, answer);
        };
        for (shard, frame) in self.decided.drain(..) {
            let mut results = Results::new(Position::new(frame.slot, self.me, shard, 0), &frame.results);
            for (index, &ticket) in frame.batch.tickets.iter().enumerate() {
                // If the horizon has passed a resent command, nobody can tell whether its first frame landed.
                let is_known =
                    |answer: &Answer| index >= frame.batch.resent || answer.outcome != Outcome::TOO_OLD;
                give(
                    ticket,
                    results.take().ok().filter(is_known).unwrap_or(Answer::undecided(Outcome::UNKNOWN)),
                );
            }
        }
        self.undecided.drain(..).for_each(|(ticket, outcome)| give(ticket, Answer::undecided(outcome)));
    }
}

#[cfg(test)]
mod tests {
    use types::{AccountId, Kind, RequestId};

    use super::*;

    fn route_with(count: u64, kind: Kind) -> Route {
        let mut route = Route::default();
        for number in 0..count {
            let (id, account) = (RequestId(number.into()), AccountId(1));
            route.accept(Ticket(number), Request { kind, id, account, amount: 1, payload: &[] });
        }
        route
    }

    #[test]
    fn a_frame_bounds_its_results_and_not_only_its_commands() {
        let frame_bytes = 512 << 10;
        let mut route = route_with(10_000, Kind::READ_PROFILE);
        let commands =
            route.frame(Slot(1), NodeSet::only(NodeId(0)), Request::cost_within(frame_bytes)).unwrap();
        let result_bytes = Requests::new(commands).count() * Request::MAX_PROFILE_BYTES;
        assert!((frame_bytes * 9 / 10..=frame_bytes).contains(&result_bytes), "{result_bytes}");
    }

    #[test]
    fn resent_commands_are_answered_although_no_epoch_lasts_long_enough_for_all() {
        const REQUESTS: u64 = 10_000;
        let mut route = route_with(REQUESTS, Kind::AUTHORIZE);
        // The replica's log: each frame's epoch, and how many of its commands are still to be applied.
        let (mut log, mut answered) = (VecDeque::new(), Vec::new());
        // In each slot the replica applies a tenth of what a frame can carry. An epoch lasts for ten slots.
        for slot in 0..1_000 {
            let epoch = slot / 10;
            if slot % 10 == 0 {
                route.take_back_frames();
            }
            if !route.queue.is_empty() {
                log.extend(
                    route
                        .frame(Slot(slot), NodeSet::only(NodeId(0)), 1_000)
                        .map(|it| (epoch, Requests::new(it).count())),
                );
            }
            for _ in 0..100 {
                log.front_mut().into_iter().for_each(|(_, left)| *left -= 1);
                if log.pop_front_if(|(_, left)| *left == 0).is_some_and(|(logged_in, _)| logged_in == epoch) {
                    route.frames[0].awaited = NodeSet::EMPTY;
                    answered.extend(route.take_decided().unwrap().batch.tickets);
                }
            }
        }
        assert!(answered.iter().copied().eq((0..REQUESTS).map(Ticket)), "{} were answered", answered.len());
    }

    #[test]
    fn one_change_of_epoch_resends_at_full_speed_and_new_requests_lift_the_window_of_a_second() {
        let mut route = route_with(1_000, Kind::AUTHORIZE);
        let frame = |route: &mut Route| {
            route.frame(Slot(1), NodeSet::only(NodeId(0)), 800).map(|it| Requests::new(it).count())
        };
        for expected in [800, 800, 400] {
            route.take_back_frames();
            assert_eq!(frame(&mut route), Some(expected));
        }
        assert_eq!(frame(&mut route), None);
        while let Some(oldest) = route.frames.front_mut() {
            oldest.awaited = NodeSet::EMPTY;
            route.take_decided();
            if !route.queue.is_empty() {
                route.frame(Slot(2 + route.frames.len() as u64), NodeSet::only(NodeId(0)), 400);
            }
        }
        assert_eq!((route.cost, route.resend_window), (0, None));
    }
}
