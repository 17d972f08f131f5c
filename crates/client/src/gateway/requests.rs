//! A gateway's requests, from submission through every attempt to their end.
//!
//! A request's tag is its place in one table. The place is not used again until each of its attempts has been
//! answered or has lost its connection, even if the request ended long before. So an answer, however late,
//! cannot be taken for another request's.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem;
use std::time::Duration;

use types::cache::Address;
use types::gateway::Tag;
use types::{AccountId, Answer, Class, Kind, Malformed, Moment, NodeId, Outcome, Request, RequestId};

use super::NEVER;
use super::links::{LinkId, LinkSet};
use crate::Completion;

/// A request that a node could not settle rests this long before its next attempt, then twice as long.
const FIRST_REST_MILLIS: u8 = 4;
const LONGEST_REST_MILLIS: u8 = 64;
/// Once its rests are this long, the active node and the standby get it alternately. A router that cannot settle it may
/// have lost only its own path to that shard. The gateway's other requests stay where they are.
const REST_MILLIS_BEFORE_STANDBY: u8 = 32;
/// More than a gateway usually sends at a time.
const PREFETCHED: usize = 16;

#[derive(Debug)]
pub struct Requests<T> {
    limit: usize,
    /// How long a request that one node has refused waits for the word of another that has it too.
    patience: Duration,
    places: Vec<Place<T>>,
    free: Vec<Tag>,
    /// How many places have a request that has not ended.
    live: usize,
    /// Places to look at in the next send window, each at most once.
    queue: VecDeque<Tag>,
    /// When to look at a place. An entry is not removed when its request ends, but skipped later.
    timers: BinaryHeap<Reverse<(Moment, Tag)>>,
    /// Nearly every request is answered in time, so a new one gets no timer. This is the earliest deadline of
    /// those that came since the timers were last made afresh, which is when they are made afresh again.
    untimed_due: Moment,
    /// Places whose request may be one that `is_refused`.
    refused: Vec<Tag>,
    completions: VecDeque<Completion<T>>,
}

#[derive(Debug)]
struct Place<T> {
    live: Option<Live<T>>,
    /// The links that owe an answer with this tag.
    sent_to: LinkSet,
    is_in_queue: bool,
    /// Outlives its request, to save an allocation for the next.
    payload: Vec<u8>,
}

/// It is kept small: with thousands of gateways on a thread, each of its cache lines is a miss.
#[derive(Debug)]
struct Live<T> {
    token: T,
    kind: Kind,
    id: RequestId,
    account: AccountId,
    amount: u64,
    deadline: Moment,
    stage: Stage,
    last_rest_millis: u8,
    sent_at: Moment,
    /// The link that last failed to settle it, once that has happened often.
    failed_on: Option<LinkId>,
    /// Whether an attempt was answered `unknown`, or lost with its connection.
    in_doubt: bool,
    /// Whether one node has refused it, and it waits for the word of another.
    is_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Queued,
    Sent,
    RestingUntil(Moment),
}

impl<T> Place<T> {
    fn due(&self) -> Option<Moment> {
        self.live.as_ref().map(|live| match live.stage {
            Stage::RestingUntil(until) => until.min(live.deadline),
            Stage::Queued | Stage::Sent => live.deadline,
        })
    }
}

impl<T> Requests<T> {
    pub fn new(limit: usize, patience: Duration) -> Self {
        Self {
            limit,
            patience,
            places: Vec::new(),
            free: Vec::new(),
            live: 0,
            queue: VecDeque::new(),
            timers: BinaryHeap::new(),
            untimed_due: NEVER,
            refused: Vec::new(),
            completions: VecDeque::new(),
        }
    }

    pub fn outstanding(&self) -> usize {
        self.live + self.completions.len()
    }

    pub fn is_full(&self) -> bool {
        self.outstanding() >= self.limit
    }

    /// Whether too many places are kept only for the answers to requests that have ended.
    pub fn is_clogged(&self) -> bool {
        self.places.len() - self.free.len() - self.live > self.limit.saturating_mul(2)
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    pub fn next_deadline(&self) -> Moment {
        self.timers.peek().map_or(NEVER, |&Reverse((due, _))| due).min(self.untimed_due)
    }

    pub fn poll_completion(&mut self) -> Option<Completion<T>> {
        pop_and_rewind(&mut self.completions)
    }

    pub fn insert(&mut self, request: Request<'_>, deadline: Moment, token: T) {
        let tag = self.free.pop().unwrap_or_else(|| {
            let tag = Tag(self.places.len().try_into().expect("memory runs out long before tags do"));
            self.places.push(Place {
                live: None,
                sent_to: LinkSet::EMPTY,
                is_in_queue: false,
                payload: vec![],
            });
            tag
        });
        let Request { kind, id, account, amount, payload } = request;
        let place = &mut self.places[tag.0 as usize];
        payload.clone_into(&mut place.payload);
        place.live = Some(Live {
            token,
            kind,
            id,
            account,
            amount,
            deadline,
            stage: Stage::Queued,
            last_rest_millis: 0,
            sent_at: Moment(0),
            failed_on: None,
            in_doubt: false,
            is_refused: false,
        });
        self.live += 1;
        self.untimed_due = self.untimed_due.min(deadline);
        if !mem::replace(&mut place.is_in_queue, true) {
            self.queue.push_back(tag);
        }
    }

    /// Starts to fetch a place into the cache, if there is one with this tag.
    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        self.places.get(tag.0 as usize).into_iter().for_each(types::cache::prefetch);
    }

    /// The same for the requests that will be sent next.
    pub fn prefetch_queued(&self) {
        self.queue.iter().take(PREFETCHED).for_each(|&tag| self.prefetch(tag));
    }

    /// Starts to fetch the ends of its lists, where the next request or answer will go.
    #[inline]
    pub fn prefetch_lists(&self) {
        self.free.last().into_iter().for_each(|tag| Address::of(tag).prefetch());
        Address::of(self.queue.as_slices().0).prefetch();
    }

    /// The same for the place that the next request will get.
    #[inline]
    pub fn prefetch_free(&self) {
        self.free.last().into_iter().for_each(|&next| self.prefetch(next));
    }

    /// The same for the memory of the next few completions.
    #[inline]
    pub fn prefetch_completions(&self) {
        let (first, bytes) =
            (self.completions.as_slices().0, size_of::<Completion<T>>() * self.live.min(PREFETCHED / 2));
        (0..bytes.div_ceil(64)).for_each(|line| Address::of(first).lines_on(line).prefetch());
    }

    /// The next request to send, and on which of the two links. From here on it may land.
    pub fn next_attempt(
        &mut self,
        now: Moment,
        active: LinkId,
        standby: Option<LinkId>,
    ) -> Option<(LinkId, Tag, Request<'_>)> {
        loop {
            let tag = pop_and_rewind(&mut self.queue)?;
            let place = &mut self.places[tag.0 as usize];
            place.is_in_queue = false;
            let Some(live) = place.live.as_mut().filter(|live| live.stage == Stage::Queued) else { continue };
            live.stage = Stage::Sent;
            live.sent_at = now;
            let link = standby.filter(|_| live.failed_on == Some(active)).unwrap_or(active);
            // A node that is back from a silence still has the earlier attempt, and will answer that.
            if !place.sent_to.contains(link) {
                place.sent_to = place.sent_to.with(link);
                let Live { kind, id, account, amount, .. } = *live;
                let payload = &self.places[tag.0 as usize].payload;
                return Some((link, tag, Request { kind, id, account, amount, payload }));
            }
        }
    }

    pub fn handle_answer(
        &mut self,
        now: Moment,
        (link, node): (LinkId, NodeId),
        tag: Tag,
        answer: Answer<'_>,
    ) -> Result<(), Malformed> {
        let place = self.places.get_mut(tag.0 as usize).filter(|place| place.sent_to.contains(link));
        let place = place.ok_or(Malformed("an answer's tag is not that of an unanswered request"))?;
        place.sent_to = place.sent_to.without(link);
        let Some(live) = &mut place.live else {
            self.release(tag);
            return Ok(());
        };
        live.in_doubt |= answer.outcome.class() == Class::Unknown;
        let may_have_landed = live.in_doubt || !place.sent_to.is_empty();
        let is_worth_retrying = match answer.outcome {
            Outcome::UNAVAILABLE => true,
            // This could only be reported as `unknown`, which leaves the caller to retry just the same.
            Outcome::OVERLOADED => may_have_landed,
            outcome => outcome.class() == Class::Unknown,
        };
        let is_refused = !is_worth_retrying && answer.outcome.class() == Class::Refused;
        if is_refused && may_have_landed && !live.in_doubt {
            // The other node has most likely only paused, and will refuse it too. Until then it could only end as `unknown`.
            live.deadline = live.deadline.min(now + self.patience);
            live.is_refused = true;
            self.refused.push(tag);
            self.set_timer(tag);
        } else if !is_worth_retrying {
            self.complete(tag, answer, Some(node));
        } else if live.stage == Stage::Sent {
            let mut longest = LONGEST_REST_MILLIS;
            let mut least = FIRST_REST_MILLIS;
            if answer.outcome == Outcome::IN_TRANSIT {
                types::POLLS.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                longest = types::trial!("CAP", 64) as u8;
                let scaled = ((now - live.sent_at).as_micros() as u64 * types::trial!("PROP", 0)).div_ceil(10_000);
                least = scaled.clamp(types::trial!("FIRST", 4), longest.into()) as u8;
            }
            live.last_rest_millis = live.last_rest_millis.saturating_mul(2).clamp(least, longest);
            live.failed_on = (live.last_rest_millis >= REST_MILLIS_BEFORE_STANDBY).then_some(link);
            live.stage = Stage::RestingUntil(now + Duration::from_millis(live.last_rest_millis.into()));
            self.set_timer(tag);
        }
        Ok(())
    }

    /// Ends each request that one node has refused, once all others that have it have used up the gateway's patience.
    pub fn end_refused(&mut self, is_silent: impl Fn(LinkId) -> bool) {
        for tag in mem::take(&mut self.refused) {
            let Place { live: Some(Live { is_refused: true, .. }), sent_to, .. } =
                self.places[tag.0 as usize]
            else {
                continue;
            };
            if !sent_to.is_empty() && sent_to.iter().all(&is_silent) {
                self.complete(tag, Answer::undecided(Outcome::UNKNOWN), None);
            } else {
                self.refused.push(tag);
            }
        }
    }

    /// Notes that the attempts on `link` will never be answered.
    pub fn lose_attempts_on(&mut self, link: LinkId) {
        for tag in self.tags() {
            let place = &mut self.places[tag.0 as usize];
            if place.sent_to.contains(link) {
                place.sent_to = place.sent_to.without(link);
                match &mut place.live {
                    Some(live) => live.in_doubt = true,
                    None => self.release(tag),
                }
            }
        }
    }

    /// Queues every request that waits only for nodes that are not `usable`.
    pub fn repeat_unless_sent_to(&mut self, usable: LinkSet) {
        self.enqueue_where(|stage, sent_to| stage == Stage::Sent && (sent_to & usable).is_empty());
    }

    /// Queues every resting request, because there is another node to try.
    pub fn end_rests(&mut self) {
        self.enqueue_where(|stage, _| matches!(stage, Stage::RestingUntil(_)));
    }

    /// Ends the requests that are out of time, and queues those that have rested.
    pub fn advance(&mut self, now: Moment) {
        if now < self.next_deadline() {
            return;
        }
        if now >= self.untimed_due {
            self.make_timers_afresh();
        }
        // Skipping stale timers ahead of their time saves waking up for each.
        while let Some(&Reverse((due, tag))) = self.timers.peek() {
            let place = &self.places[tag.0 as usize];
            let current = place.live.as_ref().filter(|_| place.due() == Some(due));
            if current.is_some() && now < due {
                return;
            }
            self.timers.pop();
            match current {
                Some(live) if now < live.deadline => self.enqueue(tag),
                Some(_) => self.complete(tag, Answer::undecided(Outcome::UNAVAILABLE), None),
                None => {}
            }
        }
    }

    /// Ends a request. This is the one place where a refusal gets out, and only if no attempt can have landed.
    fn complete(&mut self, tag: Tag, mut answer: Answer<'_>, node: Option<NodeId>) {
        let place = &mut self.places[tag.0 as usize];
        let live = place.live.take().expect("a request ends once");
        if answer.outcome.class() != Class::Decided && (live.in_doubt || !place.sent_to.is_empty()) {
            answer = Answer::undecided(Outcome::UNKNOWN);
        }
        self.live -= 1;
        self.completions.push_back(Completion::new(live.token, answer, node));
        self.release(tag);
    }

    /// Frees the place of a request that has ended, unless an answer may still come.
    fn release(&mut self, tag: Tag) {
        if self.places[tag.0 as usize].sent_to.is_empty() {
            self.free.push(tag);
        }
    }

    fn enqueue_where(&mut self, is_chosen: impl Fn(Stage, LinkSet) -> bool) {
        for tag in self.tags() {
            let place = &self.places[tag.0 as usize];
            if place.live.as_ref().is_some_and(|live| is_chosen(live.stage, place.sent_to)) {
                self.enqueue(tag);
            }
        }
    }

    fn enqueue(&mut self, tag: Tag) {
        let place = &mut self.places[tag.0 as usize];
        place.live.as_mut().expect("only a live request is sent").stage = Stage::Queued;
        if !mem::replace(&mut place.is_in_queue, true) {
            self.queue.push_back(tag);
        }
        self.set_timer(tag);
    }

    fn set_timer(&mut self, tag: Tag) {
        // Starting afresh whenever the timers outnumber the places bounds the heap, at a constant cost for each.
        if self.timers.len() > 2 * self.places.len() {
            self.make_timers_afresh();
        } else {
            self.timers.extend(self.timer_of(tag));
        }
    }

    fn make_timers_afresh(&mut self) {
        self.timers = self.tags().filter_map(|tag| self.timer_of(tag)).collect();
        self.untimed_due = NEVER;
    }

    fn timer_of(&self, tag: Tag) -> Option<Reverse<(Moment, Tag)>> {
        Some(Reverse((self.places[tag.0 as usize].due()?, tag)))
    }

    fn tags(&self) -> impl Iterator<Item = Tag> + use<T> {
        (0..self.places.len() as u32).map(Tag)
    }
}

/// An emptied ring begins at its start again, so that it keeps to a few cache lines however large it once grew.
#[inline]
fn pop_and_rewind<T>(ring: &mut VecDeque<T>) -> Option<T> {
    if ring.is_empty() {
        ring.clear();
    }
    ring.pop_front()
}
