//! The lane: takes requests from gateways, frames them in slots, and answers them from the copies' results.
//!
//! A request waits in its shard's queue until a slot closes. From then on it may have landed, so it is
//! either decided, framed again in the next epoch, or given up as unknown. It is never refused (Rule 3).

use std::collections::VecDeque;

use wire::planted::Bug;
use wire::{
    Answer, Class, Digest, NodeId, NodeSet, Outcome, Position, Request, Requests, Results, ShardId, Slot,
    Ticket,
};

use crate::Disagreement;
use crate::context::Context;

/// A throttled shard gets frames of this size less often rather than still smaller ones, because the log
/// spends a whole block on even the smallest.
const SMALLEST_QUOTA: usize = 4096;
const LONGEST_SPACING: u64 = 64;

/// Requests for one shard, oldest first.
#[derive(Default)]
struct Batch {
    commands: Vec<u8>,
    tickets: Vec<Ticket>,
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

    /// Takes as many requests as fit in `quota` bytes, and at least one.
    fn take(&mut self, quota: usize) -> Batch {
        let waiting = &self.batch.commands[self.command_start..];
        if self.command_start == 0 && waiting.len() <= quota {
            let next = Batch {
                commands: Vec::with_capacity(waiting.len() * 5 / 4),
                tickets: Vec::with_capacity(self.batch.tickets.len() * 5 / 4),
                resent: 0,
            };
            return std::mem::replace(&mut self.batch, next);
        }
        let (mut bytes, mut count) = (0, 0);
        for request in Requests::new(waiting) {
            if count > 0 && bytes + request.encoded_len() > quota {
                break;
            }
            (bytes, count) = (bytes + request.encoded_len(), count + 1);
        }
        let taken = Batch {
            commands: waiting[..bytes].to_vec(),
            tickets: self.batch.tickets[self.ticket_start..][..count].to_vec(),
            resent: self.batch.resent.min(count),
        };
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

/// One slot's commands for one shard, waiting for every copy's word.
struct Frame {
    slot: Slot,
    batch: Batch,
    awaited: NodeSet,
    digest: Option<Digest>,
    results: Vec<u8>,
}

/// Everything that the lane has for one shard. Shards share nothing, so a slow one holds up no other.
#[derive(Default)]
struct Route {
    queue: Queue,
    frames: VecDeque<Frame>,
    /// The size of the commands in both.
    bytes: usize,
    /// The throttle lets no frame go before this slot.
    next_frame: Slot,
}

pub struct Lane {
    me: NodeId,
    routes: Vec<Route>,
    route_bytes: usize,
    frame_bytes: usize,
    decided: Vec<(ShardId, Frame)>,
    undecided: Vec<(Ticket, Outcome)>,
}

impl Lane {
    pub fn new(cx: &Context) -> Self {
        let (shards, frame_bytes) = (usize::from(cx.grid().shards), cx.config.settings.frame_bytes as usize);
        // A request that has to wait more than a second for its frame is better refused.
        let framed_in_a_second = frame_bytes * (1_000_000 / cx.config.settings.slot_micros as usize).max(1);
        let most_queued = if Bug::QueueBeyondASecond.is_planted() { usize::MAX } else { framed_in_a_second };
        Self {
            me: cx.me(),
            routes: (0..shards).map(|_| Route::default()).collect(),
            route_bytes: most_queued.min(cx.config.tuning.lane_bytes as usize / shards),
            frame_bytes,
            decided: Vec::new(),
            undecided: Vec::new(),
        }
    }

    #[inline]
    pub fn accept(&mut self, shard: ShardId, ticket: Ticket, request: Request<'_>) {
        let route = &mut self.routes[shard.index()];
        if route.bytes >= self.route_bytes {
            return self.refuse(ticket, Outcome::OVERLOADED);
        }
        route.bytes += request.encoded_len();
        request.encode(&mut route.queue.batch.commands);
        route.queue.batch.tickets.push(ticket);
    }

    /// Whether every request that it took has its answer.
    pub fn is_idle(&self) -> bool {
        self.routes.iter().all(|route| route.bytes == 0)
    }

    pub fn refuse(&mut self, ticket: Ticket, outcome: Outcome) {
        self.undecided.push((ticket, outcome));
    }

    /// Fixes the shard's commands for `slot`, for good (Rule 2), and returns them unless there are none.
    pub fn frame(&mut self, shard: ShardId, slot: Slot, copies: NodeSet, throttle: u8) -> Option<&[u8]> {
        let route = &mut self.routes[shard.index()];
        if route.queue.is_empty() || slot < route.next_frame {
            return None;
        }
        let share = (self.frame_bytes >> throttle.min(31)).max(1);
        let quota = share.max(SMALLEST_QUOTA.min(self.frame_bytes));
        route.next_frame = Slot(slot.0 + ((quota / share) as u64).min(LONGEST_SPACING));
        let batch = route.queue.take(quota);
        assert!(!batch.tickets.is_empty(), "a frame has at least one request");
        let previous = route.frames.back().map(|frame| frame.slot);
        assert!(previous < Some(slot), "slots are framed once each, in order (Rule 2)");
        assert!(!copies.is_empty(), "an answer needs the word of at least one replica (Rule 3)");
        route.frames.push_back(Frame { slot, batch, awaited: copies, digest: None, results: Vec::new() });
        route.frames.back().map(|frame| &frame.batch.commands[..])
    }

    /// Takes one copy's word on a frame. Exactly one of the copies sends the `results` themselves.
    pub fn handle_results(
        &mut self,
        (from, shard): (NodeId, ShardId),
        slot: Slot,
        digest: Digest,
        results: Option<&[u8]>,
    ) -> Result<(), Disagreement> {
        let route = &mut self.routes[shard.index()];
        let Ok(index) = route.frames.binary_search_by_key(&slot, |frame| frame.slot) else {
            // The lane has given the frame up.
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
        while let Some(frame) = route.frames.pop_front_if(|frame| frame.awaited.is_empty()) {
            route.bytes -= frame.batch.commands.len();
            self.decided.push((shard, frame));
        }
        let is_idle = route.frames.is_empty() && route.queue.is_empty();
        assert_eq!(is_idle, route.bytes == 0, "a route's size counts just its unanswered requests");
        Ok(())
    }

    /// For a new epoch: puts every unanswered command back at the front of its queue. Those that did land
    /// will be retries, and get their first answer.
    pub fn take_back_frames(&mut self, cx: &mut Context) {
        for route in &mut self.routes {
            let waiting = route.queue.take(usize::MAX);
            let mut all = Batch::default();
            for frame in route.frames.drain(..) {
                all.commands.extend_from_slice(&frame.batch.commands);
                all.tickets.extend_from_slice(&frame.batch.tickets);
            }
            cx.counters.resent += all.tickets.len() as u64;
            all.resent = all.tickets.len() + waiting.resent;
            all.commands.extend_from_slice(&waiting.commands);
            all.tickets.extend_from_slice(&waiting.tickets);
            route.queue.batch = all;
            route.next_frame = Slot(0);
        }
    }

    /// The lanes that are left carry the gateways of those that are gone, so they get their part of a slot too.
    /// An entry is then no larger than with every lane there.
    pub fn share_frames_among(&mut self, cx: &Context, members: NodeSet) {
        self.frame_bytes = cx.config.settings.frame_bytes as usize * cx.grid().size() / members.len();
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
