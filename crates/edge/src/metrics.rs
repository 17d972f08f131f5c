//! What an edge counts, for Prometheus. No label comes from a caller.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use client::{Credentials, Outcome};
use net::metrics::{Exposition, Resolution, SharedHistogram};

use crate::ListenerKind;
use crate::complaint::Complaint;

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

/// The counts of one listener.
#[derive(Debug)]
pub struct ListenerMetrics {
    /// By the outcome's number.
    answers: [Count; 256],
    in_flight: Count,
    pub malformed: Count,
    pub connections: Count,
    pub turned_away_as_full: Count,
    pub turned_away_for_share: Count,
}

impl Default for ListenerMetrics {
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
    listeners: [ListenerMetrics; 2],
    latencies: SharedHistogram,
    pub exceptions: Count,
    pub unreadable_connections: Count,
    pub unreadable_complaint: Complaint,
}

impl Metrics {
    pub fn of(&self, listener_kind: ListenerKind) -> &ListenerMetrics {
        &self.listeners[listener_kind as usize]
    }

    pub fn request_began(&self, listener_kind: ListenerKind) {
        self.of(listener_kind).in_flight.increment();
    }

    pub fn request_ended(&self, listener_kind: ListenerKind, outcome: Outcome, latency: Duration) {
        self.of(listener_kind).in_flight.decrement();
        self.of(listener_kind).answers[usize::from(outcome.0)].increment();
        self.latencies.record(latency, 1);
    }

    pub fn render(&self, is_ready: bool, is_key_refused: bool, credentials: &Credentials) -> String {
        let listeners = [("http", self.of(ListenerKind::Http)), ("iso8583", self.of(ListenerKind::Iso8583))];
        let by_listener = |page: &mut Exposition, count: fn(&ListenerMetrics) -> &Count| {
            listeners.iter().for_each(|(listener_kind, metrics)| {
                _ = page.sample(&[("listener", listener_kind)], count(metrics).get())
            });
        };
        let mut page = Exposition::default();
        page.versions();
        page.flag(
            "edge_lacks_revocation_list",
            "1 if it cannot use its revoked.pem",
            credentials.lacks_revocation_list(),
        );
        let expires = credentials.certificate().expires.duration_since(UNIX_EPOCH).unwrap_or_default();
        page.flag("edge_ready", "1 if it takes callers and a node serves it", is_ready);
        page.flag(
            "edge_card_key_refused",
            "1 if its card key is not the cluster's, or is out of date",
            is_key_refused,
        );
        page.counter("edge_exceptions", "Events that were left to a person", self.exceptions.get());
        page.counter(
            "edge_unreadable_connections",
            "ISO 8583 connections closed for another framing or encoding",
            self.unreadable_connections.get(),
        );
        page.gauge(
            "edge_certificate_expiry_timestamp_seconds",
            "When its certificate expires",
            expires.as_secs(),
        );
        by_listener(page.gauges("edge_connections", "Open connections of callers"), |it| &it.connections);
        by_listener(page.gauges("edge_requests_in_flight", "Requests that wait for the ledger"), |it| {
            &it.in_flight
        });
        by_listener(page.counters("edge_malformed", "Calls and messages that could not be used"), |it| {
            &it.malformed
        });

        page.counters(
            "edge_turned_away",
            "Connections closed for a full listener, or a certificate's full share",
        );
        for (listener_kind, metrics) in listeners {
            page.sample(
                &[("listener", listener_kind), ("reason", "full")],
                metrics.turned_away_as_full.get(),
            );
            page.sample(
                &[("listener", listener_kind), ("reason", "share")],
                metrics.turned_away_for_share.get(),
            );
        }
        page.counters("edge_answers", "Requests that have ended");
        for (listener_kind, metrics) in listeners {
            let named = (0..=u8::MAX)
                .zip(&metrics.answers)
                .filter_map(|(code, it)| Some((Outcome(code).name()?, it)));
            named.for_each(|(outcome, count)| {
                _ = page.sample(&[("listener", listener_kind), ("outcome", outcome)], count.get())
            });
        }
        let latencies = self.latencies.snapshot();
        page.histogram(
            "edge_latency_seconds",
            "From reading a request to its end",
            &latencies,
            Resolution::Fine,
        );
        page.finish()
    }
}
