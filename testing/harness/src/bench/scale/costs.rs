//! What each kind of process does in a second, and what it keeps. Counts suffer little from a busy machine.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use serde::Serialize;
use server::admin::ProcessReport;

/// One look at one process.
pub(super) struct Look {
    at: Instant,
    /// Since it started.
    totals: [(&'static str, f64); 4],
    levels: [(&'static str, f64); 3],
    /// For each thread, how long it has run in nanoseconds, and how often.
    runs: BTreeMap<i32, [u64; 2]>,
}

impl Look {
    /// A voter has no `report`.
    pub fn at(pid: u32, report: Option<&ProcessReport>) -> Option<Self> {
        let (at, process) = (Instant::now(), procfs::process::Process::new(pid as i32).ok()?);
        let runs_of = |task: procfs::process::Task| {
            task.schedstat().ok().map(|it| (task.tid, [it.sum_exec_runtime, it.pcount]))
        };
        let runs: BTreeMap<_, _> = process.tasks().ok()?.flatten().filter_map(runs_of).collect();
        let datagrams = report.map(|it| it.datagrams).unwrap_or_default();
        let totals = [
            ("sent", datagrams.sent as f64),
            ("received", datagrams.received as f64),
            ("handshakes", datagrams.keys as f64),
            ("read_kb", process.io().map_or(0, |io| io.rchar) as f64 / 1e3),
        ];
        let levels = [
            ("threads", runs.len() as f64),
            ("files", process.fd_count().ok()? as f64),
            ("memory_mib", process.status().ok()?.rssanon? as f64 / 1024.0),
        ];
        Some(Self { at, totals, levels, runs })
    }

    fn since(&self, earlier: &Self) -> impl Iterator<Item = (&'static str, f64)> {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let [nanos, wakes] = [0, 1].map(|index| {
            let before = |thread| earlier.runs.get(thread).map_or(0, |it| it[index]);
            self.runs.iter().map(|(thread, it)| it[index].saturating_sub(before(thread))).sum::<u64>() as f64
        });
        let totals =
            self.totals.into_iter().zip(earlier.totals).map(|((name, now), (_, then))| (name, now - then));
        let totals = totals.chain([("cpu_ms", nanos / 1e6), ("wakes", wakes)]);
        totals.map(move |(name, total)| (name, total / seconds)).chain(self.levels)
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Spread {
    median: f64,
    most: f64,
}

/// By the kind of process, and then by what is counted.
#[derive(Debug, Default, Serialize)]
pub(super) struct Costs(BTreeMap<&'static str, BTreeMap<&'static str, Spread>>);

impl Costs {
    /// From each process's kind, and two looks at it.
    pub fn of(looks: impl Iterator<Item = (&'static str, Look, Look)>) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (kind, first, last) in looks {
            last.since(&first).for_each(|(name, value)| all.entry((kind, name)).or_default().push(value));
        }
        let mut costs = Self::default();
        for ((kind, name), mut values) in all {
            values.sort_by(f64::total_cmp);
            let spread = Spread { median: values[values.len() / 2], most: values[values.len() - 1] };
            costs.0.entry(kind).or_default().insert(name, spread);
        }
        costs
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(kind, counts)| {
            let counts = counts.iter().map(|(name, it)| format!("{name} {:.0}/{:.0}", it.median, it.most));
            writeln!(f, "  {kind:<8}{}", Vec::from_iter(counts).join(", "))
        })
    }
}
