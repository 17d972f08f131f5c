//! A node's report, written for Prometheus. The metrics keep no state of their own.
//!
//! Anybody may read them, so none may depend on which account a request was for, or on its amount.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use config::Cluster;
use net::metrics::{Exposition, Resolution};
use protocol::{State, Status, Unhealthy};
use router::ForwarderStatus;
use storage::DiskFault;
use types::{Class, Grid, NodeId, Outcome};

use crate::admin::{Lineup, ProcessReport};

const STATES: [State; 7] = [
    State::Joining,
    State::Serving,
    State::Sealed,
    State::Stalled,
    State::Diverged,
    State::ReplayDiffers,
    State::Standby,
];

/// All that the metrics are made from.
pub(super) struct Subject<'a> {
    pub(super) cluster: &'a Cluster,
    /// As its file is now, since processes may have been added or moved while this one ran.
    pub(super) latest: &'a Cluster,
    pub(super) me: NodeId,
    pub(super) report: &'a ProcessReport,
    pub(super) disk_fault: DiskFault,
    pub(super) certificate_expires: SystemTime,
    pub(super) arbiter_is_up: Option<bool>,
}

impl Subject<'_> {
    pub(super) fn render(&self) -> String {
        let mut page = Exposition::default();
        self.process(&mut page);
        self.answers(&mut page);
        self.forwarding(&mut page);
        self.core_thread(&mut page);
        self.router(&mut page);
        self.datagrams(&mut page);
        super::sites::render(self.latest, self.me, self.report.status.as_ref(), &mut page);
        if let Some(status) = &self.report.status {
            self.membership(status, &mut page);
            self.copies(status, &mut page);
            self.schedule(status, &mut page);
            Self::links(status, &mut page);
            self.memory(status, &mut page);
            Self::disk(status, &mut page);
            self.catching_up(status, &mut page);
        }
        if !self.report.witnesses.is_empty() {
            self.witnesses(&mut page);
        }
        if !self.me.is_router() {
            self.health(&mut page);
            self.device(&mut page);
        }
        self.report.backup.iter().for_each(|backup| backup.render(&mut page));
        page.finish()
    }

    fn process(&self, page: &mut Exposition) {
        let (cluster, name) = (self.cluster.id.to_string(), self.cluster.grid.name(self.me));
        let shard = self.report.status.as_ref().map(|status| status.shard.0.to_string()).unwrap_or_default();
        let labels =
            [("cluster", &*cluster), ("node", &name), ("shard", &shard), ("version", &self.report.version)];
        page.gauges("node_info", "Which process this is; a spare or a router on its own has no shard")
            .sample(&labels, 1);
        page.versions();
        page.flag("entry_point", "1 if gateways connect to this process", self.is_entry_point());
        page.gauge("uptime_seconds", "How long the process has run", self.report.uptime.as_secs_f64());
        page.gauges("state", "1 for what the node is doing");
        let own_states: &[_] =
            if self.me.is_router() { &["draining"] } else { &["witness", ProcessReport::FETCHING] };
        for state in STATES.map(State::name).into_iter().chain(own_states.iter().copied()) {
            page.sample(&[("state", state)], u8::from(state == self.report.state_name()));
        }
        page.flag("ready", "1 if the process takes requests", self.report.is_serving);
        page.flag(
            "faults_injected",
            "1 if clock, network or disk faults are injected",
            !self.report.faults.is_none() || self.disk_fault != DiskFault::None,
        );
        let expires = self.certificate_expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        page.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires", expires);
    }

    /// A spare takes gateways only once it is a replica.
    fn is_entry_point(&self) -> bool {
        self.cluster.grid.is_entry_point(self.me) && (!self.me.is_spare() || self.report.status.is_some())
    }

    /// A full witness does not count, as it fills in the ordinary course of things once it is retired.
    fn health(&self, page: &mut Exposition) {
        let mut of_witnesses = self.report.witnesses.iter().filter_map(|it| it.unhealthy);
        let of_replica = self.report.status.as_ref().and_then(|it| it.unhealthy);
        let reason = of_replica.or(of_witnesses.find(|&it| it != Unhealthy::Full));
        page.gauges("unhealthy", "1 if the others should do without this node")
            .sample(&[("reason", reason.map_or("", Into::into))], u8::from(reason.is_some()));
    }

    fn membership(&self, status: &Status, page: &mut Exposition) {
        let grid = Grid { replicas: status.replicas, ..self.cluster.grid };
        page.gauge("epoch", "The newest epoch of its shard that the node knows", status.epoch);
        page.gauges("epoch_info", "Why that epoch began").sample(&[("reason", &status.reason)], 1);
        page.gauge("members", "Members of that epoch", status.members.len());
        page.gauge("replicas", "How many replicas each shard should have", grid.replicas);
        page.gauges("peer_heard", "1 if the peer's frames arrive");
        for peer in (status.roster | status.members | status.standbys).without(self.me).iter() {
            page.sample(&[("peer", &grid.name(peer))], u8::from(status.hears.contains(peer)));
        }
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

    /// Which disks the shard has. Only members tell, as the configuration that a joiner knows may be long out of date.
    fn copies(&self, status: &Status, page: &mut Exposition) {
        let (grid, lineup, shard) = (self.cluster.grid, Lineup::known_to(status), status.shard.0.to_string());
        page.gauge("min_copies", "On how many machines every answer is synced", lineup.min_copies);
        page.gauge("spares", "How many spares the cluster should have", self.latest.grid.spares);
        let lost = (lineup.lost()
            | (status.overdue - lineup.recruits).filter(|_| lineup.recruits.is_empty()))
        .filter(|_| !lineup.is_whole);
        let replacements = lineup.replacements(grid, status.shard);
        for (name, help, processes) in [
            (
                "shard_copies",
                "Members that this node hears, all of which sync every answer",
                lineup.members & status.hears,
            ),
            ("shard_replicas", "Those that are replicas", lineup.replicas() & status.hears),
            ("shard_witnesses", "Those that are witnesses", lineup.witnesses & status.hears),
            ("shard_retired", "Former members whose disks the shard still relies on", lineup.retired),
            ("shard_lost_replicas", "Replicas that are given up, and that only a witness makes up for", lost),
            ("shard_recruits", "Spares that copy the shard to replace a replica", lineup.recruits),
            ("shard_replacements", "Replicas that are not on the shard's own nodes", replacements),
            ("shard_standbys", "Spares that are ready to stand in for a replica", status.standbys),
            ("shard_spares_with_room", "Spares that could replace a replica", status.spares_with_room),
        ] {
            let count = if status.state == State::Joining { 0 } else { processes.len() };
            page.gauges(name, help).sample(&[("shard", &shard)], count);
        }
    }

    fn witnesses(&self, page: &mut Exposition) {
        let witnesses = &self.report.witnesses;
        page.gauges("witnesses", "For how many shards this process has a witness in each state");
        for state in STATES {
            page.sample(&[("state", state.name())], witnesses.iter().filter(|it| it.state == state).count());
        }
        let in_use = witnesses.iter().filter(|it| (it.witnesses | it.retired).contains(self.me));
        let fullest = in_use.map(|witness| witness.log_fullness).fold(0.0, f64::max);
        page.gauge(
            "witness_log_fullness_ratio",
            "The part that is still needed of the fullest witness's log",
            fullest,
        );
    }

    fn answers(&self, page: &mut Exposition) {
        let ProcessReport { router, outcomes, timings, .. } = self.report;
        page.counter("requests", "Requests received, the refused included", router.requests);
        page.gauge(
            "requests_in_flight",
            "Requests that wait for their answers, each weighed by its cost",
            router.in_flight,
        );
        page.counters("answers", "Answers given to gateways");
        for (outcome, from_shards) in (0..=u8::MAX).map(Outcome).zip(outcomes) {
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
                // It is no failure, so no sum of those may have it.
                Class::Unknown if outcome == Outcome::IN_TRANSIT => "pending",
                Class::Unknown => "unknown",
            };
            page.sample(&[("class", class), ("outcome", name)], from_shards + from_router);
        }
        let help = "From reading a request until its batch is answered";
        page.histogram("answer_seconds", help, &timings.answer, Resolution::Fine);
        page.histograms("stage_seconds", "Each stage of a request in this process, sampled");
        for (stage, histogram) in timings.stages.all() {
            page.distribution(&[("stage", stage)], histogram, Resolution::Coarse);
        }
    }

    fn forwarding(&self, page: &mut Exposition) {
        let ForwarderStatus { unreachable_shards, counters, .. } = &self.report.forwarder;
        // Only an entry point keeps in touch with every shard, and the alerts ask whether all that report miss the same one.
        if self.is_entry_point() {
            let help = "Shards for which this router has no serving replica";
            page.gauge("router_unreachable_shards", help, unreachable_shards.len());
            // A series for every shard in every process would be too many for a large cluster.
            page.gauges("router_shard_unreachable", "1 for each of those shards");
            for shard in unreachable_shards {
                page.sample(&[("shard", &shard.0.to_string())], 1);
            }
            if unreachable_shards.is_empty() {
                page.sample(&[("shard", "")], 0);
            }
        }
        page.counter(
            "router_requests_resent",
            "Requests sent again, to the same replica or another",
            counters.resent,
        );
        page.counter(
            "router_sessions_lost",
            "Sessions with replicas that were given up",
            counters.sessions_lost,
        );
    }

    fn core_thread(&self, page: &mut Exposition) {
        let timings = &self.report.timings;
        let help = "How long after a deadline the core thread woke";
        page.histogram("lateness_seconds", help, &timings.lateness, Resolution::Coarse);
        page.histogram(
            "iteration_seconds",
            "One iteration of the core thread",
            &timings.iteration,
            Resolution::Coarse,
        );
        let help = "Applying one run of entries on the ledger thread";
        page.histogram("apply_seconds", help, &timings.apply, Resolution::Coarse);
    }

    fn schedule(&self, status: &Status, page: &mut Exposition) {
        page.counter(
            "commands_applied",
            "Commands that the sequencer took and answered",
            status.counters.applied,
        );
        page.counter("commands_resent", "Commands framed again in a new epoch", status.counters.resent);
        page.gauge(
            "throttle",
            "How many times the sequencers are asked to halve their frames",
            status.throttle,
        );
        page.gauge("applied_slot", "The slot of the last entry applied", status.applied.slot);
        page.gauge("durable_slot", "The slot of the last entry on disk", status.durable.slot);
        page.counter("slots_closed", "Slots that the sequencer closed", status.counters.slots_closed);
        page.counter(
            "slots_late",
            "Slots closed only after the next had ended too",
            status.counters.slots_late,
        );
        page.gauge("ledger_time_seconds", "Ledger time, as Unix time", status.ledger_time.0 as f64 / 1e9);
        let help = "How far ledger time is ahead of this node's wall clock";
        page.gauge("ledger_time_lead_seconds", help, status.lead_nanos as f64 / 1e9);
        let help = "How far most wall clocks are ahead of ledger time, which has yet to believe them";
        page.gauge(
            "time_gap_seconds",
            help,
            status.time_gap().map_or(0.0, |it| it.wall_ahead_nanos as f64 / 1e9),
        );
        let (skew, bound) =
            (status.skew_nanos as f64 / 1e9, self.cluster.tuning.skew_bound_micros as f64 / 1e6);
        let help = "How far the farthest slot clock is ahead, of a peer or a voter of another shard";
        page.gauge("skew_seconds", help, skew);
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

    fn datagrams(&self, page: &mut Exposition) {
        let datagrams = &self.report.datagrams;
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
    }

    fn links(Status { counters, .. }: &Status, page: &mut Exposition) {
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

    fn memory(&self, status: &Status, page: &mut Exposition) {
        let settings = &self.cluster.settings;
        let budgets = status.ledger.as_ref().map_or(self.cluster.budgets, |ledger| ledger.budgets);
        page.gauge("account_memory_limit_bytes", "account_memory, as last raised", budgets.account_memory);
        page.gauge("id_memory_limit_bytes", "id_memory, as last raised", budgets.id_memory);
        page.counter(
            "id_memory_refusals",
            "Requests refused as id_memory was full",
            status.counters.id_refusals,
        );
        let window = Duration::from_millis(settings.retry_window_millis);
        page.gauge("retry_window_seconds", "How far back IDs must be remembered", window.as_secs_f64());
        let Some(ledger) = &status.ledger else { return };
        page.gauge("accounts", "Open accounts in this shard", ledger.accounts);
        page.gauge("holds", "Open holds in this shard", ledger.holds);
        page.gauge(
            "holds_limit",
            "How many holds fit in their part of account_memory",
            budgets.account_memory / ledger::HOLDS_PART_OF_MEMORY / ledger::HOLD_BYTES,
        );
        let ledger::TransferStats { debts, receipts, oldest_debt } = ledger.transfers;
        page.gauge("transfers_in_transit", "Transfers from this shard that have yet to end", debts);
        let slots = oldest_debt.map_or(0, |it| status.applied.slot.0.saturating_sub(it.0));
        page.gauge(
            "transfer_oldest_seconds",
            "The age of the oldest of those",
            settings.slot().as_secs_f64() * slots as f64,
        );
        page.gauge("transfer_receipts", "Verdicts that it keeps for transfers to this shard", receipts);
        page.counter(
            "transfer_verdicts_lost",
            "Transfers that an accepted loss has left to a person",
            self.report.lost_verdicts,
        );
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

    fn disk(status: &Status, page: &mut Exposition) {
        let counters = &status.counters;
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
        let has_gap = u8::from(status.feed_has_gap);
        page.gauge("feed_has_gap", "1 if changes are missing from the middle of this node's feed", has_gap);
        let help = "How much of the feed the archiver has yet to confirm. At 1 this node refuses payments";
        page.gauge("feed_unarchived_ratio", help, status.feed_unarchived);
        let is_short = u8::from(status.feed_is_short);
        page.gauge("feed_is_short", "1 if this member lacks changes that another replica has", is_short);
        if let Some(checkpoint) = status.checkpoint {
            page.gauge("checkpoint_slot", "The slot of the latest checkpoint", checkpoint.slot);
            page.gauge("checkpoint_size_bytes", "The size of the latest checkpoint", checkpoint.bytes);
        }
    }

    /// The disk that the replica and the witnesses share.
    fn device(&self, page: &mut Exposition) {
        let corrupt: u64 = self.report.statuses().map(|it| it.counters.corruption_found).sum();
        let corrupt = corrupt + self.report.earlier_corruption;
        page.counter("corruption_found", "Files in which corruption was found", corrupt);
        let help = "Writing and syncing one batch of a log";
        page.histogram("sync_seconds", help, &self.report.timings.sync, Resolution::Fine);
        if let Ok(disk) = rustix::fs::statvfs(&self.cluster.node(self.me).data_dir) {
            let (size, available) = (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize);
            page.gauge("disk_size_bytes", "The size of the data folder's file system", size);
            page.gauge("disk_available_bytes", "What is left of the data folder's file system", available);
        }
    }

    fn catching_up(&self, status: &Status, page: &mut Exposition) {
        let Status { counters, progress, .. } = status;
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
