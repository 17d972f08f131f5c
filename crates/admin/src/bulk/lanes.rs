//! Sends millions of requests a second, through several gateways that each have a thread, and yields to other traffic.
//!
//! A request that waits in a queue makes a payment wait there too. So each lane watches how long its answers take, and has only
//! so many requests in flight that they take little longer than they ever did (as LEDBAT does, in RFC 6817). A lane makes first
//! attempts only, and leaves whatever they do not decide to the [`Sender`].

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use client::{Completion, Driver, Endpoints, GatewayIndex, Options};
use types::{Class, Moment, Outcome, Position, Request, RequestId};

use super::Sender;

const LANES: u32 = 4;
/// How much longer than their best the answers may take, before a lane has fewer in flight.
const TOLERATED_DELAY: Duration = Duration::from_millis(2);
/// The bounds of what a lane has in flight, by [weight](Sender::weight_of).
const LEAST_WINDOW: usize = 256;
const MOST_WINDOW: usize = 16_384;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// A lane asks the common pace for about this much at a time.
const SLICE: Duration = Duration::from_micros(25);

/// An answer without its balance and payload.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Verdict {
    pub outcome: Outcome,
    pub position: Position,
    /// Whether an earlier attempt may have landed.
    pub was_in_doubt: bool,
    is_sent: bool,
}

/// A tool's way to the cluster for requests that come by the million.
#[derive(Debug)]
pub struct Lanes(Vec<Lane>);

impl Lanes {
    /// Waits until each lane has a node that serves it.
    pub fn connect(endpoints: impl Fn() -> anyhow::Result<Endpoints>) -> anyhow::Result<Self> {
        let connect = |number| {
            let mut driver = Driver::new(endpoints()?)?;
            let gateway = driver.add_gateway(Options { number, ..Options::default() });
            driver.wait_until_serving(Sender::TIMEOUT)?;
            Ok(Lane { driver, gateway, window: Window::default() })
        };
        (0..LANES).map(connect).collect::<anyhow::Result<_>>().map(Self)
    }

    /// As [`Sender::settle_from`], for rows that come in chunks. `request` may keep its payload in the buffer.
    pub(crate) fn settle<T: Sync>(
        &mut self,
        sender: &mut Sender,
        chunks: &[Vec<T>],
        first_id: impl Fn(&T) -> RequestId + Sync,
        request: impl for<'a> Fn(&T, RequestId, &'a mut Vec<u8>) -> Request<'a> + Sync,
    ) -> anyhow::Result<Vec<Vec<Verdict>>> {
        let unsent = Verdict {
            outcome: Outcome::UNKNOWN,
            position: Position::default(),
            was_in_doubt: false,
            is_sent: false,
        };
        let mut verdicts = vec![Vec::new(); chunks.len()];
        let mut open = Vec::from_iter(chunks.iter().zip(&mut verdicts).map(|(rows, verdicts)| Chunk {
            rows,
            verdicts,
            decided: 0,
        }));
        while !open.is_empty() {
            let waiting = Mutex::new(open.iter_mut());
            let take = || {
                let chunk = waiting.lock().expect("nothing panics with it").next()?;
                chunk.verdicts.resize(chunk.rows.len(), unsent);
                Some(chunk)
            };
            let run = |lane: &mut Lane| {
                lane.attempt(sender, take, |row, buffer| request(row, first_id(row), buffer))
            };
            thread::scope(|scope| {
                let threads = Vec::from_iter(self.0.iter_mut().map(|lane| scope.spawn(|| run(lane))));
                threads.into_iter().try_for_each(|thread| thread.join().expect("a lane has panicked"))
            })?;

            open.retain(|chunk| chunk.decided < chunk.rows.len());
            let all = open.iter_mut().flat_map(|chunk| chunk.rows.iter().zip(chunk.verdicts.iter_mut()));
            let undecided =
                Vec::from_iter(all.filter(|(_, it)| it.is_sent && it.outcome.class() != Class::Decided));
            let settled = sender.settle_from(
                undecided.iter().map(|&(row, _)| row),
                &first_id,
                |row| request(row, RequestId::default(), &mut Vec::new()).payload.len(),
                |client, id, row| client.send(request(row, id, &mut Vec::new())),
            )?;
            for ((_, verdict), settled) in undecided.into_iter().zip(settled) {
                verdict.was_in_doubt = settled.was_in_doubt || verdict.outcome.class() == Class::Unknown;
                (verdict.outcome, verdict.position) = (settled.decision.outcome, settled.decision.position);
            }
            open.retain_mut(|chunk| {
                chunk.decided = chunk.verdicts.partition_point(|verdict| verdict.is_sent);
                chunk.decided < chunk.rows.len()
            });
        }
        Ok(verdicts)
    }
}

/// Rows that one lane sends, in order.
struct Chunk<'a, T> {
    rows: &'a [T],
    verdicts: &'a mut Vec<Verdict>,
    /// Between two attempts, these are the first rows, and no other has been sent.
    decided: usize,
}

/// Which request an answer is to.
#[derive(Debug)]
struct Token {
    chunk: u32,
    row: u32,
    weight: usize,
    sent: Moment,
}

#[derive(Debug)]
struct Lane {
    driver: Driver<Token>,
    gateway: GatewayIndex,
    window: Window,
}

impl Lane {
    /// Sends the rows of the chunks that it can `take`, until one ends undecided, and waits for all their answers.
    fn attempt<'a, 'rows: 'a, T: 'rows>(
        &mut self,
        sender: &Sender,
        take: impl Fn() -> Option<&'a mut Chunk<'rows, T>>,
        request: impl for<'b> Fn(&T, &'b mut Vec<u8>) -> Request<'b>,
    ) -> anyhow::Result<()> {
        let Self { driver, gateway, window } = self;
        let (mut chunks, mut unsent, mut buffer) = (Vec::<&mut Chunk<T>>::new(), 0..0, Vec::new());
        let (mut is_sending, mut due, slice) = (true, driver.now(), sender.weight_within(SLICE));
        while is_sending || window.in_flight > 0 {
            let now = driver.now();
            while is_sending && window.has_room() && due <= now {
                let before = window.in_flight;
                while is_sending && window.in_flight < before + slice {
                    let Some(row) = unsent.next() else {
                        let next = take().inspect(|chunk| unsent = chunk.decided..chunk.rows.len());
                        is_sending = next.is_some();
                        chunks.extend(next);
                        continue;
                    };
                    let chunk = chunks.len() - 1;
                    let request = request(&chunks[chunk].rows[row], &mut buffer);
                    let weight = Sender::weight_of(request.payload.len());
                    let token = Token { chunk: chunk as u32, row: row as u32, weight, sent: now };
                    let submitted = driver.submit(*gateway, request, now + ATTEMPT_TIMEOUT, token);
                    submitted.expect("a row fits in a request, and the window in a gateway");
                    window.in_flight += weight;
                }
                due = driver.moment_of(sender.reserve(window.in_flight - before).end);
            }
            if !is_sending && window.in_flight == 0 {
                break;
            }
            let (until, mut sent) =
                (if is_sending && window.has_room() { due } else { Moment(u64::MAX) }, Vec::new());
            driver.poll(until, |_, Completion { token, outcome, position, .. }| {
                let (chunk, is_decided) =
                    (&mut chunks[token.chunk as usize], outcome.class() == Class::Decided);
                chunk.verdicts[token.row as usize] =
                    Verdict { outcome, position, was_in_doubt: false, is_sent: true };
                chunk.decided += usize::from(is_decided);
                is_sending &= is_decided;
                match sent.last_mut() {
                    Some((moment, weight)) if *moment == token.sent => *weight += token.weight,
                    _ => sent.push((token.sent, token.weight)),
                }
            })?;
            // A busy router has a gateway wait for its send window, which holds up nobody else.
            let (now, gateway) = (driver.now(), driver.gateway(*gateway));
            let own_wait = gateway.active().map_or(Duration::ZERO, |node| gateway.period(node) / 2);
            for (moment, weight) in sent {
                window.handle_answers(weight, (now - moment).saturating_sub(own_wait));
            }
        }
        Ok(())
    }
}

/// How much a lane may have in flight. It is judged in rounds, each of one window's answers.
#[derive(Debug)]
struct Window {
    size: usize,
    in_flight: usize,
    /// The answers of this round, and their times together.
    answered: usize,
    waited: Duration,
    /// The least mean time of any round.
    best: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: LEAST_WINDOW, in_flight: 0, answered: 0, waited: Duration::ZERO, best: Duration::MAX }
    }
}

impl Window {
    fn has_room(&self) -> bool {
        self.in_flight < self.size
    }

    fn handle_answers(&mut self, weight: usize, took: Duration) {
        self.in_flight -= weight;
        self.answered += weight;
        self.waited += took * weight as u32;
        if self.answered >= self.size {
            let mean = std::mem::take(&mut self.waited) / std::mem::take(&mut self.answered) as u32;
            self.best = self.best.min(mean);
            let slack = 1.0 - (mean - self.best).div_duration_f64(TOLERATED_DELAY);
            let size = self.size as f64 * (1.0 + slack.max(-1.0) / 4.0);
            self.size = (size as usize).clamp(LEAST_WINDOW, MOST_WINDOW);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_settles_where_its_queue_adds_the_tolerated_delay_and_follows_the_capacity() {
        let (mut window, round_trip_millis) = (Window::default(), 3);
        for in_a_milli in [2_000, 200, 1_000] {
            for _ in 0..100 {
                window.in_flight = window.size;
                let micros = (1_000 * window.size / in_a_milli).max(1_000 * round_trip_millis);
                window.handle_answers(window.size, Duration::from_micros(micros as u64));
            }
            let expected = in_a_milli * (round_trip_millis + TOLERATED_DELAY.as_millis() as usize);
            assert!(window.size.abs_diff(expected) < expected / 20, "{} for {in_a_milli}", window.size);
        }
    }
}
