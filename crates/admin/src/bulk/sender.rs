//! Sends a batch of requests at an even pace, each until it is decided.

use std::collections::VecDeque;
use std::num::NonZero;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use client::{Client, Decision, Outcome, Pending, Reply, RequestId};
use types::{IdRoom, Settings};

use super::ledger_clock::LedgerClock;

/// Replies that are this late delay new requests, so a cluster that slows down is not pressed further.
const LONGEST_LEAD: Duration = Duration::from_millis(20);
const MOST_IN_FLIGHT: usize = 16_384;
/// Time that was lost is made up only this far, since making it up is a burst.
const LONGEST_BURST: Duration = Duration::from_millis(1);
/// This much of a profile counts as one more request.
const BYTES_FOR_A_REQUEST: usize = 128;

/// An ID that arrives after its life takes more memory, so that life outlasts a batch and a failover, unless the retry window is short.
const SHORTEST_LIFE_OF_IDS: Duration = Duration::from_secs(3);

/// The pause between two rounds of attempts doubles from the first of these to the second. Only then is it worth a warning.
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);

/// How a request ended.
#[derive(Debug)]
pub(crate) struct Settled {
    pub decision: Decision,
    /// Whether an earlier attempt may have landed.
    pub was_in_doubt: bool,
}

/// A row's request, through all its attempts.
struct Request<'a, T> {
    row: &'a T,
    /// To the latest attempt.
    reply: Reply,
    was_in_doubt: bool,
}

impl<T> Request<'_, T> {
    fn finish_attempt(&mut self, pending: Pending) {
        self.reply = pending.wait();
        self.was_in_doubt |= self.reply == Reply::Unknown;
    }
}

/// A tool's way to the cluster. Its clones share one pace.
#[derive(Clone, Debug)]
pub struct Sender {
    client: Client,
    between_requests: Duration,
    next_due: Arc<Mutex<Instant>>,
    /// How far its IDs are dated back.
    age_of_ids: Duration,
    retry_window: Duration,
    clock: LedgerClock,
    most_in_flight: usize,
    /// A ledger whose memory for IDs is full takes more only once it may forget some.
    time_to_make_room: Duration,
}

impl Sender {
    /// How long a tool goes on without an answer.
    pub const TIMEOUT: Duration = Duration::from_secs(60);

    /// Sends at most `rate` requests a second to a ledger with these `settings`.
    pub fn new(client: Client, rate: NonZero<u32>, settings: &Settings) -> Self {
        let (between_requests, retry_window) = (Duration::from_secs(1) / rate.get(), settings.retry_window());
        Self {
            client,
            between_requests,
            next_due: Arc::new(Mutex::new(Instant::now())),
            age_of_ids: retry_window * 7 / 8,
            retry_window,
            clock: LedgerClock::new(settings.slot()),
            most_in_flight: MOST_IN_FLIGHT,
            time_to_make_room: Self::TIMEOUT + 2 * retry_window,
        }
    }

    /// Its gateway, for requests that are not paced.
    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    /// One of `count` that send side by side, and together press the cluster no harder than this one.
    pub(crate) fn one_of(&self, count: usize) -> Self {
        Self { most_in_flight: self.most_in_flight / count, ..self.clone() }
    }

    /// Shortens the life of its IDs and then slows it down, as far as need be, so that they take no more than these `bytes` of `id_memory`.
    pub(crate) fn keep_ids_within(&mut self, bytes: u64) {
        let ids = (bytes / IdRoom::BYTES_FOR_AN_ID).max(1);
        let life = self.between_requests.mul_f64(ids as f64).max(self.retry_window / 32);
        let life = life.max(SHORTEST_LIFE_OF_IDS).min(self.retry_window - self.age_of_ids);
        self.age_of_ids = self.retry_window - life;
        self.between_requests = self.between_requests.max(life.div_f64(ids as f64));
    }

    /// Learns the ledger's time from the answer to [`types::Lineage::request_with_time`], which was sent after this machine's clock said `sent_millis`.
    pub(super) fn set_clock(&mut self, sent_millis: u64, read: &Decision) {
        self.clock.set(sent_millis, read.position.slot, read.balance);
    }

    /// The time for an ID that need not be remembered for long. See [`Self::settle`].
    pub(crate) fn dated_back_millis(&self) -> u64 {
        self.clock.dated_back(self.client.new_id(), self.age_of_ids).millis()
    }

    /// Settles the request that `send` makes for each row. Every attempt has an ID of its own, so the request must
    /// be one that can be repeated.
    ///
    /// Such IDs need not be remembered, and would take the space of payments' IDs for a whole retry window. So they
    /// are dated back, and can be forgotten in seconds. A later attempt's is not, in case this clock is slow.
    pub(crate) fn settle<'a, T: 'a>(
        &mut self,
        rows: impl IntoIterator<Item = &'a T>,
        profile_bytes: impl Fn(&T) -> usize,
        send: impl Fn(&Client, RequestId, &T) -> Pending,
    ) -> anyhow::Result<Vec<Settled>> {
        let (client, clock, age) = (self.client.clone(), self.clock, self.age_of_ids);
        self.settle_from(rows, |_| clock.dated_back(client.new_id(), age), profile_bytes, send)
    }

    /// The same, with each row's `first_id` for its first attempt.
    pub(crate) fn settle_from<'a, T: 'a>(
        &mut self,
        rows: impl IntoIterator<Item = &'a T>,
        first_id: impl Fn(&T) -> RequestId,
        profile_bytes: impl Fn(&T) -> usize,
        send: impl Fn(&Client, RequestId, &T) -> Pending,
    ) -> anyhow::Result<Vec<Settled>> {
        let send = |client: &Client, row: &T, is_first: bool| {
            send(client, if is_first { first_id(row) } else { client.new_id() }, row)
        };
        let requests = self.send_until(rows, profile_bytes, send, |_| false)?;
        let settled = requests.into_iter().filter_map(|Request { reply, was_in_doubt, .. }| match reply {
            Reply::Decided(decision) => Some(Settled { decision, was_in_doubt }),
            _ => None,
        });
        Ok(settled.collect())
    }

    /// Settles requests that must be applied at most once, and so keep their IDs. Each is decided, or has a refusal that is about
    /// the request itself. One that is `too_old` can no longer be applied as it is, but may have been.
    pub(crate) fn settle_once<'a, T: 'a>(
        &mut self,
        rows: impl IntoIterator<Item = &'a T>,
        send: impl Fn(&Client, &T) -> Pending,
    ) -> anyhow::Result<Vec<Reply>> {
        let is_final = |it| {
            ![Outcome::UNKNOWN, Outcome::UNAVAILABLE, Outcome::OVERLOADED, Outcome::FORBIDDEN].contains(&it)
        };
        let requests = self.send_until(rows, |_| 0, |client, row, _| send(client, row), is_final)?;
        Ok(requests.into_iter().map(|request| request.reply).collect())
    }

    /// Repeats each request until it is decided, or has a refusal that `is_final`. `send` is told of first attempts.
    fn send_until<'a, T>(
        &mut self,
        rows: impl IntoIterator<Item = &'a T>,
        profile_bytes: impl Fn(&T) -> usize,
        send: impl Fn(&Client, &T, bool) -> Pending,
        is_final: impl Fn(Outcome) -> bool,
    ) -> anyhow::Result<Vec<Request<'a, T>>> {
        let unsent = |row| Request { row, reply: Reply::Unknown, was_in_doubt: false };
        let mut requests: Vec<_> = rows.into_iter().map(unsent).collect();
        let is_open = |request: &Request<T>| {
            !matches!(request.reply, Reply::Decided(_)) && !is_final(request.reply.outcome())
        };
        let (mut is_first, mut fewest_left, mut gained_at) = (true, usize::MAX, Instant::now());
        let (mut pause, mut warned_at) = (SHORTEST_PAUSE, None);
        loop {
            let open = requests.iter_mut().filter(|request| is_open(request));
            self.attempt(open, &profile_bytes, |client, row| send(client, row, is_first));
            let left: Vec<_> = requests.iter().filter(|request| is_open(request)).collect();
            let Some(outcome) = left.first().map(|request| request.reply.outcome()) else {
                return Ok(requests);
            };
            if left.len() < fewest_left {
                (fewest_left, gained_at) = (left.len(), Instant::now());
            }
            let patience =
                if outcome == Outcome::OVERLOADED { self.time_to_make_room } else { Self::TIMEOUT };
            check_for_hope(outcome, gained_at.elapsed(), patience)?;
            if pause == LONGEST_PAUSE && warned_at.is_none_or(|it: Instant| it.elapsed() >= BETWEEN_WARNINGS)
            {
                warned_at = Some(Instant::now());
                tracing::warn!("trying {} requests again after `{outcome}`", left.len());
            }
            thread::sleep(pause);
            (is_first, pause) = (false, LONGEST_PAUSE.min(2 * pause));
        }
    }

    /// Makes one attempt at each request, and waits for them all.
    fn attempt<'a, 'row: 'a, T: 'row>(
        &mut self,
        requests: impl Iterator<Item = &'a mut Request<'row, T>>,
        profile_bytes: impl Fn(&T) -> usize,
        send: impl Fn(&Client, &T) -> Pending,
    ) {
        let mut in_flight = VecDeque::<(Instant, Pending, &mut Request<T>)>::new();
        for request in requests {
            let now = self.await_pace(profile_bytes(request.row));
            while let is_full = in_flight.len() >= self.most_in_flight
                && let Some((_, pending, oldest)) =
                    in_flight.pop_front_if(|(sent, ..)| is_full || now - *sent > LONGEST_LEAD)
            {
                oldest.finish_attempt(pending);
            }
            in_flight.push_back((now, send(&self.client, request.row), request));
        }
        in_flight.into_iter().for_each(|(_, pending, request)| request.finish_attempt(pending));
    }

    /// How many requests one with such a profile counts as.
    pub(super) fn weight_of(profile_bytes: usize) -> usize {
        1 + profile_bytes / BYTES_FOR_A_REQUEST
    }

    /// How many requests may go in this `time`, but at least one.
    pub(super) fn weight_within(&self, time: Duration) -> usize {
        (time.as_nanos() / self.between_requests.as_nanos().max(1)).max(1) as usize
    }

    /// Takes the next stretch of time for so many requests.
    pub(super) fn reserve(&self, weight: usize) -> Range<Instant> {
        let mut next_due = self.next_due.lock().expect("nothing panics with it");
        let due = (Instant::now() - LONGEST_BURST).max(*next_due);
        *next_due = due + self.between_requests * weight as u32;
        due..*next_due
    }

    /// Sleeps until the next request may go, and returns the time.
    fn await_pace(&mut self, profile_bytes: usize) -> Instant {
        let (due, now) = (self.reserve(Self::weight_of(profile_bytes)).start, Instant::now());
        // A sleep for each request would cost more than the request.
        if due > now + LONGEST_BURST {
            thread::sleep(due - now);
        }
        due.max(now)
    }
}

fn check_for_hope(outcome: Outcome, waited: Duration, patience: Duration) -> anyhow::Result<()> {
    match outcome {
        Outcome::FORBIDDEN => bail!("only an issuer may do this; give its certificate with --identity"),
        Outcome::INVALID => bail!("the cluster finds the requests' IDs too new; set this machine's clock"),
        _ => ensure!(
            waited < patience,
            "requests have ended as `{outcome}` for {patience:?}; see `clockwork status`, and run this again"
        ),
    }
    Ok(())
}
