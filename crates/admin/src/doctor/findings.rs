//! What was measured.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

/// One host and its links.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    /// How late a thread woke for its slots.
    pub wake_up: Spread,
    /// Writing and syncing a batch.
    pub sync: Spread,
    /// Whether the host lets a thread raise its priority.
    pub may_raise_priority: bool,
    /// The smaller of a socket's two buffers.
    pub socket_buffer_bytes: usize,
    /// One for each other node.
    pub links: Vec<LinkFindings>,
}

/// The link to one other node's host.
#[derive(Clone, Debug, Serialize)]
pub struct LinkFindings {
    /// The node.
    pub name: String,
    /// The largest packet that this host's kernel would send there.
    pub route_mtu: Option<usize>,
    /// `None` unless probes passed both ways.
    pub traffic: Option<Traffic>,
    /// Whether any of its probes arrived.
    pub is_heard: bool,
}

impl LinkFindings {
    /// Whether it leads to a spare, for which no answer waits and whose slot clock nobody follows.
    pub(crate) fn is_to_spare(&self) -> bool {
        self.name.starts_with(tls::Role::Spare.name())
    }
}

/// What passed over a link.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    /// There and back.
    pub round_trip: Spread,
    /// Of the probes that were sent to this host.
    pub loss_percent: f64,
    /// The most of them that were lost in a row.
    pub longest_loss: u64,
    /// The longest time between two of them.
    pub longest_silence_micros: u64,
    /// The largest packet from this host that arrived.
    pub mtu: usize,
}

/// How long something took.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Spread {
    /// Half took no longer.
    pub p50_micros: u64,
    /// One in a hundred took longer.
    pub p99_micros: u64,
    /// The longest.
    pub max_micros: u64,
}

/// Durations on their way to a [`Spread`].
#[derive(Debug)]
pub(crate) struct Samples(Histogram<u64>);

impl Samples {
    pub fn new() -> Self {
        const HOUR_MICROS: u64 = 3_600_000_000;
        Self(Histogram::new_with_max(HOUR_MICROS, 2).expect("the bounds are valid"))
    }

    pub fn add(&mut self, span: Duration) {
        self.0.saturating_record(span.as_micros() as u64);
    }

    pub fn spread(&self) -> Option<Spread> {
        let [p50_micros, p99_micros, max_micros] =
            [0.5, 0.99, 1.0].map(|share| self.0.value_at_quantile(share));
        (!self.0.is_empty()).then_some(Spread { p50_micros, p99_micros, max_micros })
    }
}
