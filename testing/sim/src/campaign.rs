//! Many seeds, on many threads.

use std::fmt;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use crate::{Failure, Profile, Report, Run, Tally, Trace};

/// A range of seeds to run.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// The seeds.
    pub seeds: Range<u64>,
    /// Overrides the profile that each would draw.
    pub profile: Option<Profile>,
    /// Overrides whether each would have spares.
    pub has_spares: Option<bool>,
    /// Whether each has transfers.
    pub has_transfers: bool,
    /// How many run at once.
    pub threads: NonZero<usize>,
}

/// How a campaign went.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many seeds ran.
    pub runs: u64,
    /// Those that failed.
    pub failures: Vec<(Run, Failure)>,
    /// What they reached.
    pub tally: Tally,
    cut_short: u64,
    /// How many thousandths of a run the seeds so far may end early.
    allowance: u64,
    simulated: Duration,
    decided: u64,
}

impl Campaign {
    /// Runs the seeds. Before each it shows `goes_on` the summary so far, and stops if that says so.
    #[expect(clippy::disallowed_methods, reason = "each run stays on one thread")]
    pub fn run(&self, goes_on: impl Fn(&Summary) -> bool + Sync) -> Summary {
        let shared = Mutex::new((self.seeds.clone(), Summary::default()));
        let next_seed = || {
            let (seeds, summary) = &mut *shared.lock().unwrap();
            goes_on(summary).then(|| seeds.next()).flatten()
        };
        let work = || {
            for run in std::iter::from_fn(next_seed).map(|seed| Run {
                has_transfers: self.has_transfers,
                ..Run::new(seed, self.profile).with_spares(self.has_spares)
            }) {
                let report = run.run(Trace::Off);
                shared.lock().unwrap().1.add(run, report);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..self.threads.get() {
                scope.spawn(|| on_one_thread(work));
            }
        });
        let (_, mut summary) = shared.into_inner().unwrap();
        summary.failures.sort_by_key(|(run, _)| run.seed);
        summary
    }
}

/// Runs `work` in a pool of its own. The history checker spreads over the pool that it is called in, and the other cores are
/// busy with other runs.
pub fn on_one_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started").install(work)
}

impl Summary {
    /// Whether no seed has failed, and no more have ended early than is usual.
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty() && self.cut_short <= self.most_cut_short()
    }

    /// A run that ends early is spared most checks of recovery, so a loosened check shows only in how many do. About 5 in 1,000
    /// do without spares, and under 1 with them. The ceiling is twice that, and a few more for chance.
    fn most_cut_short(&self) -> u64 {
        4 + self.allowance / 1_000
    }

    fn add(&mut self, run: Run, report: Report) {
        self.runs += 1;
        self.failures.extend(report.failure.map(|failure| (run, failure)));
        self.tally.merge(&report.tally);
        self.cut_short += u64::from(report.was_cut_short);
        self.allowance += match run {
            Run { profile: Some(_), .. } => 20,
            Run { has_spares: false, .. } => 10,
            Run { has_spares: true, .. } => 2,
        };
        self.simulated += report.simulated;
        self.decided += report.decided;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.tally)?;
        for (run, failure) in &self.failures {
            writeln!(f, "FAILED {failure}\n  replay: {run}\n")?;
        }
        let Self { runs, cut_short, simulated, decided, .. } = self;
        write!(f, "{runs} seeds, {} simulated seconds, {decided} decided requests. ", simulated.as_secs())?;
        let (most, failed) = (self.most_cut_short(), self.failures.len());
        write!(f, "{cut_short} ended early with no good disk left, where {most} may. {failed} failed.")
    }
}
