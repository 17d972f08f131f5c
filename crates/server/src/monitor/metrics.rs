//! A node's report, written for Prometheus. The metrics keep no state of their own.
//!
//! Anybody may read them, so none may depend on which account a request was for, or on its amount.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use config::Cluster;
use net::metrics::{Exposition, Resolution};
use protocol::{State, Status};
use storage::DiskFault;
use types::{Class, Grid, NodeId, NodeSet, Outcome};

use crate::admin::NodeReport;

const STATES: [State; 5] = [State::Joining, State::Serving, State::Sealed, State::Stalled, State::Diverged];

/// All that the metrics are made from.
pub(super) struct Subject<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) me: NodeId,
    pub(super) report: &'a NodeReport,
    pub(super) disk_fault: DiskFault,
    pub(super) certificate_expires: SystemTime,
    pub(super) arbiter_is_up: Option<bool>,
}

impl Subject<'_> {
    pub(super) fn render(&self) -> String {
        let mut page = Exposition::default();
        self.process(&mut page);
        self.membership(&mut page);
        self.answers(&mut page);
        self.schedule(&mut page);
        self.router(&mut page);
        self.links(&mut page);
        self.memory(&mut page);
        self.disk(&mut page);
        self.catching_up(&mut page);
        page.finish()
    }

    fn status(&self) -> &Status {
        &self.report.status
    }

    fn process(&self, page: &mut Exposition) {
        let (cluster, name) = (self.cluster.id.to_string(), self.cluster.grid.name(self.me));
        let labels = [("cluster", &*cluster), ("node", &name), ("version", &self.report.version)];
        page.gauges("node_info", "Which node this is").sample(&labels, 1);
        page.gauge("uptime_seconds", "How long the process has run", self.report.uptime.as_secs_f64());
        page.gauges("state", "1 for what the node is doing");
        for state in STATES {
            page.sample(&[("state", state.name())], u8::from(state == self.status().state));
        }
        page.flag("ready", "1 if gateways should use this node", self.report.is_serving);
        page.flag(
            "faults_injected",
            "1 if clock, network or disk faults are injected",
            !self.report.faults.is_none() || self.disk_fault != DiskFault::None,
        );
        let expires = self.certificate_expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        page.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires", expires);
    }

    fn membership(&self, page: &mut Exposition) {
        let status = self.status();
        let grid = Grid { replicas: status.replicas, ..self.cluster.grid };
        page.gauge("epoch", "The newest epoch known", status.epoch);
        page.gauges("epoch_info", "Why that epoch began").sample(&[("reason", &status.reason)], 1);
        page.gauge("members", "Members of that epoch", status.members.len());
        page.gauge("replicas", "How many copies each shard should have", grid.replicas);
        page.gauges("shard_replicas", "The shard's replicas that are members, and that this node hears");
        // The configuration that a joiner knows may still list the very processes that have since restarted.
        let members = if status.state == State::Joining { NodeSet::EMPTY } else { status.members };
        for shard in grid.shard_ids() {
            let replicas = grid.replicas_of(shard) & members & status.hears;
            page.sample(&[("shard", &shard.0.to_string())], replicas.len());
        }
        page.gauges("peer_heard", "1 if the peer's frames arrive");
        for peer in grid.nodes().without(self.me).iter() {
            page.sample(&[("peer", &grid.name(peer))], u8::from(status.hears.contains(peer)));
        }
        page.gauges("unhealthy", "1 if the others should do without this node").sample(
            &[("reason", status.unhealthy.map_or("", Into::into))],
            u8::from(status.unhealthy.is_some()),
        );
        page.flag("stuck", "1 if no next epoch can be proposed", status.stuck.is_some());
        page.counter("seals", "Epochs sealed", status.counters.seals);
        page.counter("evictions", "Times left out of the next epoch", status.counters.evictions);
        if let Some(is_up) = self.arbiter_is_up {
            page.flag(
                "arbiter_up",
                "1 if the arbiter had the configuration, just after the last scrape",
                is_up,
            );
        }
    }

    fn answers(&self, page: &mut Exposition) {
        let NodeReport { status, router, outcomes, timings, .. } = self.report;
        page.counter("requests", "Requests received, the refused included", router.requests);
        page.gauge(
            "requests_in_flight",
            "Requests that wait for their answers, each weighed by its cost",
            router.in_flight,
        );
        page.counters("answers", "Answers given to gateways");
        for (outcome, from_sequencer) in (0..=u8::MAX).map(Outcome).zip(outcomes) {
            let Some(name) = outcome.name() else { continue };
            let from_router = match outcome {
                Outcome::OVERLOADED => router.overloaded,
                Outcome::UNAVAILABLE => router.unavailable,
                Outcome::FORBIDDEN => router.forbidden,
                Outcome::INVALID => router.invalid,
                _ => 0,
            };
            let class = match outcome.class() {
                Class::Decided => "decided",
                Class::Refused => "refused",
                Class::Unknown => "unknown",
            };
            page.sample(&[("class", class), ("outcome", name)], from_sequencer + from_router);
        }
        let help = "From reading a request until its batch is answered";
        page.histogram("answer_seconds", help, &timings.answer, Resolution::Fine);
        page.counter("commands_resent", "Commands framed again in a new epoch", status.counters.resent);
        page.gauge(
            "throttle",
            "How many times the sequencers are asked to halve their frames",
            status.throttle,
        );
    }

    fn schedule(&self, page: &mut Exposition) {
        let NodeReport { status, timings, .. } = self.report;
        page.gauge("applied_slot", "The slot of the last entry applied", status.applied.slot);
        page.gauge("durable_slot", "The slot of the last entry on disk", status.durable.slot);
        page.counter("slots_closed", "Slots that the sequencer closed", status.counters.slots_closed);
        page.counter(
            "slots_late",
            "Slots closed only after the next had ended too",
            status.counters.slots_late,
        );
        let help = "How long after a deadline the core thread woke";
        page.histogram("lateness_seconds", help, &timings.lateness, Resolution::Coarse);
        page.histogram(
            "iteration_seconds",
            "One iteration of the core thread",
            &timings.iteration,
            Resolution::Coarse,
        );
        page.gauge("ledger_time_seconds", "The slot clock, as Unix time", status.ledger_time.0 as f64 / 1e9);
        let help = "How far ledger time is ahead of this node's wall clock";
        page.gauge("ledger_time_lead_seconds", help, status.lead_nanos as f64 / 1e9);
        let (skew, bound) =
            (status.skew_nanos as f64 / 1e9, self.cluster.tuning.skew_bound_micros as f64 / 1e6);
        page.gauge("skew_seconds", "How far the farthest member's slot clock is ahead", skew);
        page.gauge("skew_bound_seconds", "How far two slot clocks may differ", bound);
    }

    fn router(&self, page: &mut Exposition) {
        let router = &self.report.router;
        page.gauge("gateway_connections", "Open connections of gateways", router.connections);
        page.counter(
            "gateways_turned_away",
            "Connections closed for a fault, or as too many",
            router.turned_away,
        );
        page.counter("gateway_strangers", "Callers that failed their handshake", router.strangers);
        page.gauge(
            "gateway_send_window_seconds",
            "The time between a gateway's send windows",
            router.period_micros as f64 / 1e6,
        );
        page.counter("gateway_messages", "Batches of requests received", router.messages);
        page.counter("gateway_writes", "Writes to gateways' streams", router.writes);
        page.counters("gateway_datagrams", "Datagrams from and to gateways")
            .sample(&[("fate", "received")], router.datagrams_received)
            .sample(&[("fate", "sent")], router.datagrams_sent)
            .sample(&[("fate", "dropped")], router.datagrams_dropped);
        page.counter(
            "gateway_retransmissions",
            "Gateways' datagrams that were repeated on the stream",
            router.retransmissions,
        );
        page.counter("gateway_fallbacks", "Times that a gateway gave up on datagrams", router.fallbacks);
    }

    fn links(&self, page: &mut Exposition) {
        let (datagrams, counters) = (&self.report.datagrams, &self.status().counters);
        page.counter("frame_keys", "Keys taken up for sending frames", datagrams.keys);
        page.counter("datagrams_sent", "Datagrams to peers", datagrams.sent);
        page.counter("datagram_sent_bytes", "The size of datagrams to peers", datagrams.sent_bytes);
        page.counter("datagrams_received", "Datagrams from peers", datagrams.received);
        page.counter("datagram_received_bytes", "The size of datagrams from peers", datagrams.received_bytes);
        page.counters("datagrams_dropped", "Datagrams that this node dropped")
            .sample(&[("reason", "unsent")], datagrams.unsent)
            .sample(&[("reason", "malformed")], datagrams.malformed)
            .sample(&[("reason", "stranger")], datagrams.from_strangers)
            .sample(&[("reason", "forged")], datagrams.forged)
            .sample(&[("reason", "replayed")], datagrams.replayed);
        page.counter(
            "datagrams_lost",
            "Peers' datagrams that were lost or overtaken",
            counters.datagrams_lost,
        );
        page.counter(
            "losses_beyond_bound",
            "Runs of more than loss_bound losses",
            counters.losses_beyond_bound,
        );
        page.counter(
            "retransmissions_sent",
            "Datagrams sent again because a member asked",
            counters.retransmissions_sent,
        );
    }

    fn memory(&self, page: &mut Exposition) {
        let (status, settings) = (self.status(), &self.cluster.settings);
        page.gauge("account_memory_limit_bytes", "The setting account_memory", settings.account_memory);
        page.gauge("id_memory_limit_bytes", "The setting id_memory", settings.id_memory);
        let window = Duration::from_millis(settings.retry_window_millis);
        page.gauge("retry_window_seconds", "How far back IDs must be remembered", window.as_secs_f64());
        let Some(ledger) = &status.ledger else { return };
        page.gauge("accounts", "Open accounts in this shard", ledger.accounts);
        page.gauge("holds", "Open holds in this shard", ledger.holds);
        page.gauge("account_memory_bytes", "How much of account_memory is taken", ledger.account_bytes);
        page.gauge(
            "idempotency_entries",
            "Requests whose first answer is remembered",
            ledger.idempotency_entries,
        );
        page.gauge("id_memory_bytes", "How much of id_memory is taken", ledger.id_bytes);
        let retention = match ledger.horizon_millis {
            0 => "+Inf".to_owned(),
            horizon => (status.ledger_time.millis().saturating_sub(horizon) as f64 / 1e3).to_string(),
        };
        page.gauge(
            "id_retention_seconds",
            "How far back IDs are remembered; +Inf if none is forgotten",
            retention,
        );
    }

    fn disk(&self, page: &mut Exposition) {
        let NodeReport { status, timings, .. } = self.report;
        let counters = &status.counters;
        page.histogram(
            "sync_seconds",
            "Writing and syncing one batch of the log",
            &timings.sync,
            Resolution::Fine,
        );
        page.counter("logged_bytes", "Commands appended to the log", counters.logged_bytes);
        page.gauge(
            "log_fullness_ratio",
            "The part of the log's ring that is still needed",
            status.log_fullness,
        );
        page.counter("checkpoints", "Checkpoints finished", counters.checkpoints);
        page.counter("checkpoint_written_bytes", "Parts written for checkpoints", counters.checkpoint_bytes);
        let compared = counters.checkpoints_compared;
        page.counter("checkpoints_compared", "Checkpoints found equal to another replica's", compared);
        page.counter("corruption_found", "Files in which corruption was found", counters.corruption_found);
        let has_gap = u8::from(status.feed_has_gap);
        page.gauge("feed_has_gap", "1 if changes are missing from the middle of this node's feed", has_gap);
        if let Some(checkpoint) = status.checkpoint {
            page.gauge("checkpoint_slot", "The slot of the latest checkpoint", checkpoint.slot);
            page.gauge("checkpoint_size_bytes", "The size of the latest checkpoint", checkpoint.bytes);
        }
        if let Ok(disk) = rustix::fs::statvfs(&self.cluster.node(self.me).data_dir) {
            let (size, available) = (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize);
            page.gauge("disk_size_bytes", "The size of the data folder's file system", size);
            page.gauge("disk_available_bytes", "What is left of the data folder's file system", available);
        }
    }

    fn catching_up(&self, page: &mut Exposition) {
        let Status { counters, progress, .. } = self.status();
        page.counter("copied_bytes", "Checkpoints copied from other nodes", counters.copied_bytes);
        page.counter("fetched_bytes", "Log fetched from other nodes", counters.fetched_bytes);
        let Some(progress) = progress else { return };
        let source = progress.source.map(|node| self.cluster.grid.name(node)).unwrap_or_default();
        page.gauges("join_stage", "1 for the step that a joiner is at, and the node that it fetches from")
            .sample(&[("source", &source), ("stage", progress.stage.name())], 1);
        page.gauge("join_done_bytes", "What this step has fetched", progress.bytes_done);
        page.gauge("join_left_bytes", "What this step still has to fetch", progress.bytes_left);
        page.gauge("join_lag_slots", "How far the joiner is behind its source", progress.lag_slots);
        if let Some(left) = progress.time_left {
            page.gauge(
                "join_left_seconds",
                "When this step should end, at its pace so far",
                left.as_secs_f64(),
            );
        }
    }
}
