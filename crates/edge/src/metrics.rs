//! What an edge counts, for Prometheus. No label comes from a caller.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use client::Outcome;
use net::metrics::{Exposition, Resolution, SharedHistogram};

use crate::Door;

/// A number that any thread may change.
#[derive(Debug, Default)]
pub struct Count(AtomicU64);

impl Count {
    pub fn increment(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    pub fn decrement(&self) {
        self.0.fetch_sub(1, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// The counts of one door.
#[derive(Debug)]
pub struct DoorMetrics {
    /// By the outcome's number.
    answers: [Count; 256],
    in_flight: Count,
    pub malformed: Count,
    pub connections: Count,
    pub turned_away_as_full: Count,
    pub turned_away_for_share: Count,
}

impl Default for DoorMetrics {
    fn default() -> Self {
        let [in_flight, malformed, connections, turned_away_as_full, turned_away_for_share] =
            Default::default();
        let answers = std::array::from_fn(|_| Count::default());
        Self { answers, in_flight, malformed, connections, turned_away_as_full, turned_away_for_share }
    }
}

/// The counts of an edge.
#[derive(Debug, Default)]
pub struct Metrics {
    doors: [DoorMetrics; 2],
    waits: SharedHistogram,
}

impl Metrics {
    pub fn of(&self, door: Door) -> &DoorMetrics {
        &self.doors[door as usize]
    }

    pub fn request_began(&self, door: Door) {
        self.of(door).in_flight.increment();
    }

    pub fn request_ended(&self, door: Door, outcome: Outcome, wait: Duration) {
        self.of(door).in_flight.decrement();
        self.of(door).answers[usize::from(outcome.0)].increment();
        self.waits.record(wait, 1);
    }

    pub fn render(&self, is_ready: bool, certificate_expires: SystemTime) -> String {
        let doors = [("http", self.of(Door::Http)), ("iso8583", self.of(Door::Iso8583))];
        let by_door = |page: &mut Exposition, count: fn(&DoorMetrics) -> &Count| {
            doors.iter().for_each(|(door, metrics)| _ = page.sample(&[("door", door)], count(metrics).get()));
        };
        let mut page = Exposition::default();
        let expires = certificate_expires.duration_since(UNIX_EPOCH).unwrap_or_default();
        page.flag("edge_ready", "1 if it takes callers and a node serves it", is_ready);
        page.gauge(
            "edge_certificate_expiry_timestamp_seconds",
            "When its certificate expires",
            expires.as_secs(),
        );
        by_door(page.gauges("edge_connections", "Open connections of callers"), |it| &it.connections);
        by_door(page.gauges("edge_requests_in_flight", "Requests that wait for the ledger"), |it| {
            &it.in_flight
        });
        by_door(page.counters("edge_malformed", "Calls and messages that could not be used"), |it| {
            &it.malformed
        });

        page.counters(
            "edge_turned_away",
            "Connections closed for a full door, or a certificate's full share",
        );
        for (door, metrics) in doors {
            page.sample(&[("door", door), ("reason", "full")], metrics.turned_away_as_full.get());
            page.sample(&[("door", door), ("reason", "share")], metrics.turned_away_for_share.get());
        }
        page.counters("edge_answers", "Requests that have ended");
        for (door, metrics) in doors {
            let named = (0..=u8::MAX)
                .zip(&metrics.answers)
                .filter_map(|(code, it)| Some((Outcome(code).name()?, it)));
            named.for_each(|(outcome, count)| {
                _ = page.sample(&[("door", door), ("outcome", outcome)], count.get())
            });
        }
        let waits = self.waits.snapshot();
        page.histogram("edge_wait_seconds", "From reading a request to its end", &waits, Resolution::Fine);
        page.finish()
    }
}
