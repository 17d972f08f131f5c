//! A node's report, written for Prometheus. The metrics keep no state of their own.

use std::fmt;
use std::time::SystemTime;

use door::DoorStats;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use protocol::{State, Status};

use crate::admin::{Histogram, NodeReport};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const STATES: [State; 5] = [State::Joining, State::Serving, State::Sealed, State::Stalled, State::Diverged];

pub(crate) fn render(report: NodeReport, certificate_expires: SystemTime) -> String {
    let mut registry = Registry::with_prefix("clockwork");
    registry.register_collector(Box::new(report));
    let left = certificate_expires.duration_since(SystemTime::now()).unwrap_or_default().as_secs() as i64;
    registry.register(
        "certificate_seconds_left",
        "Until the node's certificate expires",
        ConstGauge::new(left),
    );
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a String takes any text");
    page
}

impl Collector for NodeReport {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        membership(&mut page, &self.status)?;
        schedule(&mut page, self)?;
        lane(&mut page, &self.status)?;
        doors(&mut page, &self.door)?;
        links(&mut page, self)?;
        memory(&mut page, &self.status)?;
        disk(&mut page, self)?;
        catching_up(&mut page, &self.status)
    }
}

fn membership(page: &mut Page, status: &Status) -> fmt::Result {
    let states = STATES.map(|state| (state.name(), ConstGauge::new(i64::from(state == status.state))));
    page.family("state", "1 for what the node is doing", "state", states)?;
    page.gauge("epoch", "The newest epoch known", status.epoch.0)?;
    page.gauge("members", "Members of that epoch", status.members.len() as u64)?;
    page.gauge("nodes_heard", "Nodes whose frames arrive", status.hears.len() as u64)?;
    page.gauge("unfit", "1 if the others should do without this node", status.unfit.is_some().into())?;
    page.gauge("stuck", "1 if no next epoch can be proposed", status.stuck.is_some().into())?;
    page.counter("seals", "Epochs sealed", status.counters.seals)?;
    page.counter("evictions", "Times left out of the next epoch", status.counters.evictions)
}

fn schedule(page: &mut Page, NodeReport { status, timings, uptime, faults, .. }: &NodeReport) -> fmt::Result {
    page.real("uptime_seconds", "How long the process has run", uptime.as_secs_f64())?;
    page.gauge("applied_slot", "The slot of the last entry applied", status.applied.slot.0)?;
    page.gauge("held_slot", "The slot of the last entry on disk", status.held.slot.0)?;
    page.counter("slots_closed", "Slots that the lane closed", status.counters.slots_closed)?;
    page.counter("slots_late", "Slots closed only after the next had ended too", status.counters.slots_late)?;
    page.real("ledger_time_seconds", "The slot clock, as Unix time", status.ledger_time.0 as f64 / 1e9)?;
    page.real(
        "skew_seconds",
        "How far the farthest member's clock is ahead",
        status.skew_nanos as f64 / 1e9,
    )?;
    page.gauge(
        "faults_injected",
        "1 if the clock or network layer injects faults",
        (!faults.is_none()).into(),
    )?;
    page.histogram("lateness_seconds", "How long after a deadline the core thread woke", &timings.lateness)?;
    page.histogram("turn_seconds", "One turn of the core thread", &timings.turn)
}

fn lane(page: &mut Page, status: &Status) -> fmt::Result {
    let counters = &status.counters;
    let answers =
        [("decided", counters.decided), ("refused", counters.refused), ("unknown", counters.unknown)];
    let answers = answers.map(|(class, count)| (class, ConstCounter::new(count)));
    page.family("answers", "Answers that the lane gave", "class", answers)?;
    page.counter("commands_resent", "Commands framed again in a new epoch", counters.resent)?;
    page.gauge("throttle", "How many times the lanes are asked to halve their frames", status.throttle.into())
}

fn doors(page: &mut Page, door: &DoorStats) -> fmt::Result {
    page.gauge("gateway_connections", "Open connections of gateways", door.connections)?;
    page.counter("gateways_turned_away", "Connections closed for a fault, or as too many", door.turned_away)?;
    page.counter("gateway_strangers", "Callers that failed their handshake", door.strangers)?;
    page.real("gateway_turn_seconds", "The time between a gateway's turns", door.period_micros as f64 / 1e6)?;
    page.counter("gateway_messages", "Batches of requests received", door.messages)?;
    page.counter("gateway_writes", "Writes to gateways' streams", door.writes)?;
    let datagrams = [
        ("received", door.datagrams_received),
        ("sent", door.datagrams_sent),
        ("dropped", door.datagrams_dropped),
    ];
    let datagrams = datagrams.map(|(fate, count)| (fate, ConstCounter::new(count)));
    page.family("gateway_datagrams", "Datagrams from and to gateways", "fate", datagrams)?;
    page.counter("gateway_repairs", "Those of them that were repeated on the stream", door.repairs)?;
    page.counter("gateway_fallbacks", "Times that a gateway gave up on datagrams", door.fallbacks)?;
    page.counter("requests", "Requests received, the refused included", door.requests)?;
    page.gauge("requests_in_flight", "Requests that wait for their answers", door.in_flight)?;
    let refusals =
        [("overloaded", door.overloaded), ("unavailable", door.unavailable), ("forbidden", door.forbidden)];
    let refusals = refusals.map(|(outcome, count)| (outcome, ConstCounter::new(count)));
    page.family("door_refusals", "Requests refused before they reached the lane", "outcome", refusals)
}

fn links(page: &mut Page, NodeReport { status, datagrams, .. }: &NodeReport) -> fmt::Result {
    let counters = &status.counters;
    page.counter("frame_keys", "Keys taken up for sending frames", datagrams.keys)?;
    page.counter("datagrams_sent", "Datagrams sent", datagrams.sent)?;
    page.counter("datagram_sent_bytes", "Their size", datagrams.sent_bytes)?;
    page.counter("datagrams_received", "Datagrams from peers", datagrams.received)?;
    page.counter("datagram_received_bytes", "Their size", datagrams.received_bytes)?;
    let dropped = [
        ("unsent", datagrams.unsent),
        ("malformed", datagrams.malformed),
        ("stranger", datagrams.from_strangers),
        ("forged", datagrams.forged),
        ("replayed", datagrams.replayed),
    ];
    let dropped = dropped.map(|(reason, count)| (reason, ConstCounter::new(count)));
    page.family("datagrams_dropped", "Datagrams that this node dropped", "reason", dropped)?;
    page.counter("datagrams_lost", "Peers' datagrams that were lost or overtaken", counters.datagrams_lost)?;
    page.counter("losses_beyond_bound", "Runs of more than loss_bound losses", counters.losses_beyond_bound)?;
    page.counter("repairs_sent", "Datagrams sent again because a member asked", counters.repairs_sent)
}

fn memory(page: &mut Page, status: &Status) -> fmt::Result {
    let Some(ledger) = &status.ledger else { return Ok(()) };
    page.gauge("accounts", "Open accounts in this shard", ledger.accounts)?;
    page.gauge("holds", "Open holds in this shard", ledger.holds)?;
    page.gauge("account_memory_bytes", "How much of account_memory is taken", ledger.account_bytes)?;
    page.gauge("remembered_ids", "Requests whose first answer is remembered", ledger.remembered)?;
    page.gauge("id_memory_bytes", "How much of id_memory is taken", ledger.id_bytes)?;
    page.real(
        "horizon_seconds",
        "IDs made before this Unix time are too old",
        ledger.horizon_millis as f64 / 1e3,
    )
}

fn disk(page: &mut Page, NodeReport { status, timings, .. }: &NodeReport) -> fmt::Result {
    let counters = &status.counters;
    page.histogram("sync_seconds", "Writing and syncing one batch of the log", &timings.sync)?;
    page.counter("logged_bytes", "Commands appended to the log", counters.logged_bytes)?;
    page.real("log_fullness_ratio", "The part of the log's ring that is still needed", status.log_fullness)?;
    page.counter("checkpoints", "Checkpoints finished", counters.checkpoints)?;
    page.counter("checkpoint_written_bytes", "Parts written for them", counters.checkpoint_bytes)?;
    page.counter(
        "checkpoints_compared",
        "Checkpoints found equal to another copy's",
        counters.checkpoints_compared,
    )?;
    page.counter("rot_found", "Files in which rot was found", counters.rot_found)?;
    let Some(checkpoint) = status.checkpoint else { return Ok(()) };
    page.gauge("checkpoint_slot", "The slot of the latest checkpoint", checkpoint.slot.0)?;
    page.gauge("checkpoint_bytes", "Its size on disk", checkpoint.bytes)
}

fn catching_up(page: &mut Page, status: &Status) -> fmt::Result {
    page.counter("copied_bytes", "Checkpoints copied from other nodes", status.counters.copied_bytes)?;
    page.counter("fetched_bytes", "Log fetched from other nodes", status.counters.fetched_bytes)?;
    let Some(progress) = status.progress else { return Ok(()) };
    let stage = [(progress.stage.name(), ConstGauge::new(1i64))];
    page.family("join_stage", "1 for the step that a joiner is at", "stage", stage)?;
    page.gauge("join_left_bytes", "What this step still has to fetch", progress.bytes_left)?;
    page.gauge("join_lag_slots", "How far the log is behind the source's", progress.lag_slots)
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        ConstCounter::new(value).encode(self.0.encode_descriptor(name, help, None, MetricType::Counter)?)
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn real(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
        let (sum, count) = (histogram.total().as_secs_f64(), histogram.count());
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(sum, count, &histogram.doublings(), None)
    }

    /// One metric for each value of `label`.
    fn family<M: EncodeMetric, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        members: [(&str, M); N],
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, members[0].1.metric_type())?;
        members
            .iter()
            .try_for_each(|(value, metric)| metric.encode(encoder.encode_family(&[(label, *value)])?))
    }
}
