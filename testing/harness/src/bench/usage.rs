//! What the processes used over a span of samples.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Instant;

use net::metrics::Histogram;
use serde::Serialize;
use server::admin::{NodeReport, Stages};

use crate::bench::sample::{NodeSample, Sample, Spent, Threads};
use crate::bench::units::{Bytes, Count, ratio};

/// Cores kept busy, on average.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Cores {
    user: f64,
    system: f64,
}

impl Cores {
    pub fn total(self) -> f64 {
        self.user + self.system
    }

    fn add(&mut self, before: Spent, after: Spent, seconds: f64) {
        self.user += (after.user_s - before.user_s) / seconds;
        self.system += (after.system_s - before.system_s) / seconds;
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2} ({:.2} user, {:.2} system)", self.total(), self.user, self.system)
    }
}

/// How long something took. Each figure is a bucket's upper bound, and so up to an eighth too high.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Spread {
    count: u64,
    mean_ms: f64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(f, "p50 {p50_ms:.2}, p99 {p99_ms:.2}, p99.9 {p999_ms:.2}, max {max_ms:.2} ms")
    }
}

/// Cores, memory and disk are those of all nodes, spares, routers and voters. The other figures are over all replicas.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Usage {
    /// From the first sample in the span to the last.
    seconds: f64,
    pub node_cores: Cores,
    node_cores_by_thread: BTreeMap<String, Cores>,
    load_cores: Cores,
    load_cores_by_thread: BTreeMap<String, Cores>,
    /// How long the machine's cores waited for their host's.
    steal_s: f64,
    /// The most in each third of the span.
    memory_bytes: [u64; 3],
    disk_bytes: [u64; 3],
    /// What one replica takes for one entry of the idempotency table.
    bytes_per_idempotency_entry: f64,
    wire_bytes_per_s: f64,
    written_bytes_per_s: f64,
    epochs_begun: u64,
    last_epoch: u64,
    evictions: u64,
    checkpoints: u64,
    pub datagrams_sent: u64,
    pub datagrams_lost: u64,
    pub retransmissions_sent: u64,
    /// Gateways' batches of requests, and the packets that carried answers and everything else back.
    messages_per_s: f64,
    replies_per_s: f64,
    /// From when a router read a request until all of its batch was answered.
    inside: Spread,
    /// In the order in which a request passes them.
    stages: Vec<(&'static str, Spread)>,
    /// One loan of the ledger.
    loan: Spread,
    sync: Spread,
    core_iteration: Spread,
    /// How long after a deadline the core thread woke.
    core_lateness: Spread,
}

/// Samples in order of time.
#[derive(Clone, Copy)]
struct Series<'a>(&'a [Sample]);

impl<'a> Series<'a> {
    /// The first and the last that `pick` finds of each process. One that began within the span has no first.
    fn ends<T>(self, pick: impl Fn(&'a NodeSample) -> Option<&'a T>) -> Vec<(Option<&'a T>, &'a T)> {
        let mut ends = BTreeMap::new();
        for (pid, node) in self.0.iter().flat_map(|sample| &sample.nodes) {
            if let Some(found) = pick(node) {
                let first = self.0[0].nodes.contains_key(pid).then_some(found);
                ends.entry(pid).or_insert((first, found)).1 = found;
            }
        }
        ends.into_values().collect()
    }

    fn growth(self, counter: impl Fn(&NodeReport) -> u64) -> u64 {
        let ends = self.ends(|node| node.report.as_ref());
        ends.into_iter().map(|(first, last)| counter(last) - first.map_or(0, &counter)).sum()
    }

    fn spread(self, histogram: impl Fn(&NodeReport) -> &Histogram) -> Spread {
        let (mut all, empty) = (Histogram::default(), Histogram::default());
        for (first, last) in self.ends(|node| node.report.as_ref()) {
            all.add_growth(first.map_or(&empty, &histogram), histogram(last));
        }
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|share| all.quantile(share) * 1e3);
        let mean_ms = ratio(all.total().as_secs_f64() * 1e3, all.count() as f64);
        Spread { count: all.count(), mean_ms, p50_ms, p99_ms, p999_ms, max_ms }
    }

    fn most_by_third(self, level: impl Fn(&Sample) -> u64) -> [u64; 3] {
        let count = self.0.len();
        [0, 1, 2].map(|third| {
            let samples = &self.0[third * count / 3..((third + 1) * count).div_ceil(3)];
            samples.iter().map(&level).max().unwrap_or_default()
        })
    }
}

fn reports(sample: &Sample) -> impl Iterator<Item = &NodeReport> {
    sample.nodes.values().filter_map(|node| node.report.as_ref())
}

fn add_threads(cores: &mut BTreeMap<String, Cores>, before: Option<&Threads>, after: &Threads, seconds: f64) {
    for (thread, (name, spent)) in after {
        let before =
            before.and_then(|before| before.get(thread)).map_or_else(Spent::default, |(_, spent)| *spent);
        cores.entry(name.clone()).or_default().add(before, *spent, seconds);
    }
}

impl Usage {
    /// All zeros if fewer than two samples fall in the span.
    pub fn of(samples: &[Sample], span: Range<Instant>) -> Self {
        let [from, to] = [span.start, span.end].map(|at| samples.partition_point(|sample| sample.at < at));
        let Some(series @ [first, .., last]) = samples.get(from..to) else { return Self::default() };
        let (series, seconds) = (Series(series), (last.at - first.at).as_secs_f64());
        let epoch = |sample| reports(sample).map(|report| report.status.epoch.0).max().unwrap_or_default();
        let ledgers = || reports(last).filter_map(|report| report.status.ledger.as_ref());
        let wire_bytes = series.growth(|NodeReport { datagrams, status, .. }| {
            datagrams.sent_bytes + status.counters.copied_bytes + status.counters.fetched_bytes
        });
        let mut usage = Self {
            seconds,
            steal_s: last.stolen_s - first.stolen_s,
            memory_bytes: series.most_by_third(Sample::memory_bytes),
            disk_bytes: series.most_by_third(|sample| sample.disk_bytes),
            bytes_per_idempotency_entry: ratio(
                ledgers().map(|ledger| ledger.id_bytes as f64).sum(),
                ledgers().map(|ledger| ledger.idempotency_entries as f64).sum(),
            ),
            wire_bytes_per_s: wire_bytes as f64 / seconds,
            epochs_begun: epoch(last).saturating_sub(epoch(first)),
            last_epoch: epoch(last),
            evictions: series.growth(|report| report.status.counters.evictions),
            checkpoints: series.growth(|report| report.status.counters.checkpoints),
            datagrams_sent: series.growth(|report| report.status.counters.datagrams_sent),
            datagrams_lost: series.growth(|report| report.status.counters.datagrams_lost),
            retransmissions_sent: series.growth(|report| report.status.counters.retransmissions_sent),
            messages_per_s: series.growth(|report| report.router.messages) as f64 / seconds,
            replies_per_s: series.growth(|report| report.router.datagrams_sent + report.router.writes) as f64
                / seconds,
            inside: series.spread(|report| &report.timings.answer),
            stages: (Stages::default().all().iter().enumerate())
                .map(|(place, &(name, _))| {
                    (name, series.spread(|report| report.timings.stages.all()[place].1))
                })
                .collect(),
            loan: series.spread(|report| &report.timings.apply),
            sync: series.spread(|report| &report.timings.sync),
            core_iteration: series.spread(|report| &report.timings.iteration),
            core_lateness: series.spread(|report| &report.timings.lateness),
            ..Self::default()
        };
        usage.add_processes(series);
        add_threads(&mut usage.load_cores_by_thread, Some(&first.load), &last.load, seconds);
        for cores in usage.load_cores_by_thread.values() {
            usage.load_cores.user += cores.user;
            usage.load_cores.system += cores.system;
        }
        usage
    }

    fn add_processes(&mut self, series: Series<'_>) {
        for (first, last) in series.ends(Some) {
            self.node_cores.add(
                first.map_or_else(Spent::default, |first| first.spent),
                last.spent,
                self.seconds,
            );
            add_threads(
                &mut self.node_cores_by_thread,
                first.map(|it| &it.threads),
                &last.threads,
                self.seconds,
            );
            let written = last.written_bytes.saturating_sub(first.map_or(0, |first| first.written_bytes));
            self.written_bytes_per_s += written as f64 / self.seconds;
        }
    }

    /// The lines of the summary, for a span that decided so many requests a second.
    pub fn describe(&self, f: &mut fmt::Formatter<'_>, decided_per_s: f64) -> fmt::Result {
        const THREADS_SHOWN: usize = 6;
        writeln!(
            f,
            "cores     nodes {}; load {}; steal {:.2} s",
            self.node_cores, self.load_cores, self.steal_s
        )?;
        for (title, threads) in
            [("threads", &self.node_cores_by_thread), ("of load", &self.load_cores_by_thread)]
        {
            let mut threads = Vec::from_iter(threads.iter().filter(|(_, it)| it.total() >= 0.005));
            threads.sort_by(|(_, a), (_, b)| b.total().total_cmp(&a.total()));
            let threads =
                threads.iter().map(|(name, cores)| format!("{name} {:.2}+{:.2}", cores.user, cores.system));
            writeln!(f, "{title:<9} {}", threads.take(THREADS_SHOWN).collect::<Vec<_>>().join(", "))?;
        }
        let [memory, disk] = [self.memory_bytes, self.disk_bytes]
            .map(|thirds| thirds.map(|bytes| Bytes(bytes as f64).to_string()).join(", "));
        writeln!(f, "by third  memory {memory}; disk {disk}")?;
        if decided_per_s > 0.0 {
            let [wire, written] =
                [self.wire_bytes_per_s, self.written_bytes_per_s].map(|it| Bytes(it / decided_per_s));
            let remembered = Bytes(self.bytes_per_idempotency_entry);
            writeln!(
                f,
                "each      {wire} between nodes, {written} to disk, {remembered} of each replica's memory"
            )?;
        }
        let Self { evictions, epochs_begun, last_epoch, .. } = self;
        write!(f, "nodes     {evictions} evictions, {epochs_begun} new epochs (now {last_epoch}), ")?;
        writeln!(f, "{} checkpoints", Count(self.checkpoints as f64))?;
        if self.messages_per_s > 0.0 {
            let [messages, replies] = [self.messages_per_s, self.replies_per_s].map(Count);
            writeln!(f, "routers   {messages} messages/s in, {replies} out; inside {}", self.inside)?;
            let brief = |(name, it): &(_, Spread)| format!("{name} {:.2}/{:.1}", it.mean_ms, it.p99_ms);
            let stages: Vec<_> = self.stages.iter().map(brief).collect();
            let wholes = [("inside", self.inside), ("a loan", self.loan)].each_ref().map(brief);
            writeln!(f, "stages    {}; {} (mean/p99 ms)", stages.join(", "), wholes.join(", "))?;
        }
        writeln!(f, "syncs     {}", self.sync)?;
        writeln!(f, "core      iterations {}; late {}", self.core_iteration, self.core_lateness)
    }
}
