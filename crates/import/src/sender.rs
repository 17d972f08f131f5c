//! Sends a batch of requests at an even pace, each until it is decided.

use std::collections::VecDeque;
use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use client::{Client, Decision, Outcome, Pending, Reply, RequestId};

use crate::Row;

/// Replies that are this late hold back new requests, so a cluster that slows down is not pressed further.
const LONGEST_LEAD: Duration = Duration::from_millis(20);
const MOST_IN_FLIGHT: usize = 16_384;
/// Time that was lost is made up only this far, since making it up is a burst.
const LONGEST_BURST: Duration = Duration::from_millis(1);
/// This much of a profile counts as one more request.
const BYTES_FOR_A_REQUEST: usize = 128;

const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(60);

/// How a request ended.
#[derive(Debug)]
pub(crate) struct Settled {
    pub decision: Decision,
    /// Whether an earlier attempt may have landed.
    pub was_in_doubt: bool,
}

/// An import's way to the cluster.
#[derive(Debug)]
pub struct Sender {
    client: Client,
    between_requests: Duration,
    next_due: Instant,
    age_of_ids: Duration,
}

impl Sender {
    /// Sends at most `rate` requests a second to a ledger with this `retry_window`.
    pub fn new(client: Client, rate: NonZero<u32>, retry_window: Duration) -> Self {
        let between_requests = Duration::from_secs(1) / rate.get();
        Self { client, between_requests, next_due: Instant::now(), age_of_ids: retry_window * 7 / 8 }
    }

    /// Settles the request that `send` makes for each row. Every attempt has an ID of its own, so the request must
    /// be one that can be repeated.
    ///
    /// Such IDs need not be remembered, and would take the room of payments' IDs for a whole retry window. So they
    /// are dated back, and can be forgotten in seconds. A later attempt's is not, in case this clock is slow.
    pub(crate) fn settle<'a>(
        &mut self,
        rows: impl IntoIterator<Item = &'a Row>,
        carries_profile: bool,
        send: impl Fn(&Client, RequestId, &Row) -> Pending,
    ) -> anyhow::Result<Vec<Settled>> {
        let mut attempts: Vec<_> = rows.into_iter().map(|row| (row, Reply::Unknown, false)).collect();
        let (mut age, mut fewest_left, mut gained_at) = (self.age_of_ids, usize::MAX, Instant::now());
        loop {
            let mut in_flight = VecDeque::<(Instant, Pending, &mut Reply, &mut bool)>::new();
            let finish = |(_, pending, reply, was_in_doubt): (Instant, Pending, &mut Reply, &mut bool)| {
                *reply = pending.wait();
                *was_in_doubt |= *reply == Reply::Unknown;
            };
            for (row, reply, was_in_doubt) in attempts.iter_mut().filter(|(_, reply, _)| !is_decided(reply)) {
                let now = self.await_turn(if carries_profile { row.profile.len() } else { 0 });
                while in_flight.len() >= MOST_IN_FLIGHT
                    || in_flight.front().is_some_and(|(sent, ..)| now - *sent > LONGEST_LEAD)
                {
                    in_flight.pop_front().into_iter().for_each(finish);
                }
                let id = self.client.new_id();
                let id = RequestId::new(id.millis().saturating_sub(age.as_millis() as u64), id.0);
                in_flight.push_back((now, send(&self.client, id, row), reply, was_in_doubt));
            }
            in_flight.into_iter().for_each(finish);

            let left: Vec<_> =
                attempts.iter().map(|(_, reply, _)| reply).filter(|it| !is_decided(it)).collect();
            let Some(outcome) = left.first().map(|reply| reply.outcome()) else { break };
            if left.len() < fewest_left {
                (fewest_left, gained_at) = (left.len(), Instant::now());
            }
            check_for_hope(outcome, gained_at.elapsed())?;
            tracing::warn!("trying {} requests again after `{outcome}`", left.len());
            thread::sleep(BETWEEN_ROUNDS);
            age = Duration::ZERO;
        }
        let settled = attempts.into_iter().filter_map(|(_, reply, was_in_doubt)| match reply {
            Reply::Decided(decision) => Some(Settled { decision, was_in_doubt }),
            _ => None,
        });
        Ok(settled.collect())
    }

    /// Returns the time.
    fn await_turn(&mut self, profile_bytes: usize) -> Instant {
        let now = Instant::now();
        let due = self.next_due.max(now - LONGEST_BURST);
        self.next_due = due + self.between_requests * (1 + profile_bytes / BYTES_FOR_A_REQUEST) as u32;
        thread::sleep(due.saturating_duration_since(now));
        due.max(now)
    }
}

fn is_decided(reply: &Reply) -> bool {
    matches!(reply, Reply::Decided(_))
}

fn check_for_hope(outcome: Outcome, waited: Duration) -> anyhow::Result<()> {
    match outcome {
        Outcome::FORBIDDEN => bail!("only an issuer may open accounts; give its certificate with --identity"),
        Outcome::INVALID => bail!("the cluster finds the requests' IDs too new; set this machine's clock"),
        _ => ensure!(
            waited < PATIENCE,
            "requests have ended as `{outcome}` for {PATIENCE:?}; see `clockwork status`, and run this again"
        ),
    }
    Ok(())
}
