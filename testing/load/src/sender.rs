//! One thread of the open loop: it sends each request when it is due, whatever became of the earlier ones,
//! and settles those whose outcome is unknown.

use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::TryRecvError;
use types::{Outcome, UnixTime};

use crate::batch_queue::{Loader, Unloader};
use crate::clock::Clock;
use crate::gateways::Gateways;
use crate::history::{Attempt, Exchange, Phase};
use crate::progress::Control;
use crate::settling::Settling;
use crate::trace::Arrival;

/// A sender that has fallen behind still reads its answers after this many requests.
const SENDS_PER_ITERATION: usize = 8192;
/// Beyond this many unanswered or unsettled requests, further ones wait, and are counted as late.
const MOST_PENDING: usize = 4 << 20;
const BATCH: usize = 1024;
/// The gateways of so many arrivals are fetched into the cache together.
const PREFETCHED: usize = 16;
/// The longest that a sender sleeps, or keeps answers from the recorder.
const NAP: Duration = Duration::from_millis(10);
/// How soon it looks again for arrivals when the dispatcher has none at hand.
const HUNGRY_NAP: Duration = Duration::from_millis(1);
/// A busy sender starts a round this often, and rests between. If it woke for each request and each answer
/// instead, waking it would cost the nodes more than their writes do. The rest counts in every latency.
const RHYTHM: Duration = Duration::from_micros(200);
/// An attempt to settle waits this much longer than the first: giving up only puts it in the queue again.
const SETTLING_GRACE: Duration = Duration::from_secs(2);

/// The arrivals of one sender's gateways.
struct Arrivals {
    /// `None` once the load is over.
    queue: Option<Unloader<Arrival>>,
    batch: Vec<Arrival>,
    taken: usize,
}

impl Arrivals {
    #[inline]
    fn peek(&mut self) -> Option<&Arrival> {
        if self.taken == self.batch.len() {
            match self.queue.as_ref()?.try_receive(&mut self.batch) {
                Ok(()) => self.taken = 0,
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => self.queue = None,
            }
        }
        self.batch.get(self.taken)
    }

    #[inline]
    fn take_due(&mut self, now: UnixTime) -> Option<Arrival> {
        let arrival = *self.peek().filter(|arrival| arrival.at_ns <= now.0)?;
        self.taken += 1;
        Some(arrival)
    }

    fn abandon(&mut self) {
        (self.queue, self.taken) = (None, self.batch.len());
    }
}

pub(crate) struct Sender {
    gateways: Gateways<Attempt>,
    senders: u32,
    clock: Clock,
    arrivals: Arrivals,
    unsettled: Settling,
    ended: Vec<Exchange>,
    recorder: Loader<Exchange>,
}

impl Sender {
    /// One of `senders`. Its `gateways` are every `senders`-th of the run's.
    pub fn new(
        gateways: Gateways<Attempt>,
        senders: u32,
        clock: Clock,
        queue: Unloader<Arrival>,
        recorder: Loader<Exchange>,
    ) -> Self {
        let arrivals = Arrivals { queue: Some(queue), batch: Vec::new(), taken: 0 };
        let (unsettled, ended) = Default::default();
        Self { gateways, senders, clock, arrivals, unsettled, ended, recorder }
    }

    /// Returns how many unknowns were still unsettled `settle` after the load's end.
    pub fn run(mut self, control: &Control, settle: Duration) -> io::Result<u64> {
        let (mut give_up_at, mut recorded_at) = (None, self.clock.now());
        loop {
            let now = self.clock.now();
            if control.is_stopped() {
                self.arrivals.abandon();
            }
            self.send_due(now);
            let load_is_over = self.arrivals.peek().is_none() && self.arrivals.queue.is_none();
            let gave_up =
                load_is_over && (control.is_abandoned() || now >= *give_up_at.get_or_insert(now + settle));
            if !gave_up {
                self.settle_due(now);
            }
            let finished =
                load_is_over && self.gateways.in_flight() == 0 && (gave_up || self.unsettled.waiting() == 0);
            if finished || self.ended.len() >= BATCH || now - recorded_at >= NAP {
                self.recorder.send(&mut self.ended).expect("the recorder outlasts the senders");
                recorded_at = now;
            }
            if finished {
                return Ok(self.unsettled.waiting() as u64);
            }
            let next_settling = self.unsettled.next_due().filter(|_| !gave_up);
            let wake_at =
                [self.next_send(now), next_settling].into_iter().flatten().fold(now + NAP, Ord::min);
            let before = self.ended.len();
if wake_at < now + RHYTHM {
                self.receive(now)?;
                let busy = (self.clock.now() - now).as_micros() as u64;
            net::trace::add(4, busy); net::trace::max(5, busy); net::trace::add(2, (self.ended.len() - before) as u64);
            net::trace::max(3, self.ended[before..].iter().map(|it| it.answered.0.saturating_sub(it.arrival.at_ns) / 1_000_000).max().unwrap_or(0));
thread::sleep(now + RHYTHM - self.clock.now());
            } else {
                self.receive(wake_at)?;
            }
        }
    }

    fn space(&self) -> usize {
        MOST_PENDING - self.gateways.in_flight() - self.unsettled.waiting()
    }

    fn next_send(&mut self, now: UnixTime) -> Option<UnixTime> {
        let next = self.arrivals.peek().map(|arrival| UnixTime(arrival.at_ns));
        next.or(self.arrivals.queue.as_ref().map(|_| now + HUNGRY_NAP)).filter(|_| self.space() > 0)
    }

    fn send_due(&mut self, now: UnixTime) {
        for place in 0..SENDS_PER_ITERATION.min(self.space()) {
            if place % PREFETCHED == 0 {
                self.prefetch_due(now);
            }
            let Some(arrival) = self.arrivals.take_due(now) else { return };
            let attempt = Attempt { arrival, sent: now, phase: Phase::Load };
            if arrival.must_not_be_sent() {
                self.ended.push(attempt.undecided(now, Outcome::INVALID));
            } else {
                self.send(attempt);
            }
        }
    }

    fn prefetch_due(&self, now: UnixTime) {
        let due = self.arrivals.batch[self.arrivals.taken..].iter().take_while(|it| it.at_ns <= now.0);
        let (mut gateways, mut count) = ([0; PREFETCHED], 0);
        for (gateway, arrival) in gateways.iter_mut().zip(due) {
            (*gateway, count) = ((arrival.gateway / self.senders) as usize, count + 1);
        }
        self.gateways.prefetch(&gateways[..count]);
    }

    fn settle_due(&mut self, now: UnixTime) {
        while let Some(arrival) = self.unsettled.poll_due(now) {
            self.send(Attempt { arrival, sent: now, phase: Phase::Settling });
        }
    }

    #[inline]
    fn send(&mut self, attempt: Attempt) {
        let gateway = (attempt.arrival.gateway / self.senders) as usize;
        let extended = if attempt.phase == Phase::Settling { SETTLING_GRACE } else { Duration::ZERO };
        self.gateways.submit(
            attempt.sent + extended,
            gateway,
            attempt.arrival.request(&mut [0; 16]),
            attempt,
        );
    }

    fn receive(&mut self, wake_at: UnixTime) -> io::Result<()> {
        self.gateways.run_iteration(wake_at, |now, completion| {
            let exchange = completion.token.completed(now, &completion);
            self.unsettled.handle_end(&exchange);
            self.ended.push(exchange);
        })
    }
}
