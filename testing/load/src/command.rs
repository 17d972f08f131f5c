//! `clockwork load`.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use config::{Address, Cluster};
use indicatif::{ProgressBar, ProgressStyle};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::traffic::{Mix, Pattern};
use crate::{Accounts, Counts, Generated, Load, Part, Plan, Progress, Report, Sharing, Source, Stage};

const AFTER_HELP: &str = "\
The fields of --json:
  offered_per_s, decided_per_s, approved_per_s
      Rates over the planned time, or the real one if that is longer
  refused, unknown, offered, decided, outcomes
      Counts
  p50_ms, p99_ms, p999_ms, max_ms, worst_10s_p99_ms
      Latencies. max_decided_ms leaves out misses, and late_p99_ms and late_max_ms are the tool's
      own part
  seconds, steps, each_100ms
      The same for the requests due in each second, rate or 100 ms. answered_per_s counts by arrival
  seed, started_ns, audit, failures
      How to repeat the run, when it began, and what was wrong";

/// Opens accounts, then sends a trace or generated traffic, open loop, and reports the latency
#[derive(Debug, clap::Args)]
#[command(allow_negative_numbers = true, group = clap::ArgGroup::new("source").required(true))]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = config::FILE_VARIABLE, default_value = config::FILE_NAME)]
    cluster: PathBuf,
    /// A file with an issuer's certificate and key [default: the one in the cluster's folder]
    #[arg(long, value_name = "FILE", env = config::IDENTITY_VARIABLE)]
    identity: Option<PathBuf>,
    /// Use accounts 1 to N, and open those that are missing
    #[arg(long, value_name = "N")]
    accounts: u32,
    /// The balance of a new account, in minor units
    #[arg(long, value_name = "B")]
    opening_balance: i64,
    /// The lowest balance of a new account; negative for a credit line
    #[arg(long, value_name = "L")]
    limit: i64,
    /// Give each new account a profile of K incompressible bytes
    #[arg(long, value_name = "K", default_value_t = 0)]
    profile_bytes: u16,
    /// How many gateways send, each on connections of its own
    #[arg(long, value_name = "G")]
    gateways: u32,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,

    /// Send this trace; `-` reads standard input
    #[arg(long, value_name = "FILE", group = "source", help_heading = "What to send")]
    #[arg(conflicts_with_all = ["seconds", "seed", "hot_share", "mix", "pattern"])]
    trace: Option<PathBuf>,
    /// Generate R requests a second, on average; several, with commas, make a staircase
    #[arg(long, value_name = "R", group = "source", requires = "seconds", help_heading = "What to send")]
    #[arg(value_delimiter = ',')]
    rate: Vec<f64>,
    /// For this long, at each rate
    #[arg(long, value_name = "S", value_parser = seconds, help_heading = "What to send")]
    seconds: Option<Duration>,
    /// Repeat the traffic of an earlier run [default: a fresh seed]
    #[arg(long, value_name = "X", help_heading = "What to send")]
    seed: Option<u64>,
    /// Send this share of the requests to one account
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, help_heading = "What to send")]
    hot_share: f64,
    /// Which kinds of request to generate
    #[arg(long, value_enum, default_value_t, help_heading = "What to send")]
    mix: Mix,
    /// How to spread them
    #[arg(long, value_enum, default_value_t, help_heading = "What to send")]
    pattern: Pattern,

    /// Write every request and its answer here, for `clockwork check`
    #[arg(long, value_name = "FILE", help_heading = "Checking")]
    history: Option<PathBuf>,
    /// Record only this share of the accounts, and the hottest
    #[arg(
        long,
        value_name = "SHARE",
        default_value_t = 1.0,
        requires = "history",
        help_heading = "Checking"
    )]
    history_share: f64,
    /// Hold every account's final balance against the sum of its answers
    #[arg(long, help_heading = "Checking")]
    audit: bool,
    /// Read back this many profiles at the end, or `all`
    #[arg(long, value_name = "N", default_value = "0", value_parser = count_or_all, help_heading = "Checking")]
    verify_profiles: u32,

    /// Send part I of N, from 0, of the load that the other options describe
    #[arg(long, value_name = "I/N", requires = "meet", help_heading = "From several machines")]
    part: Option<Part>,
    /// Where part 0 listens for the others
    #[arg(long, value_name = "HOST:PORT", requires = "part", help_heading = "From several machines")]
    meet: Option<Address>,
    /// Write this part's histograms and findings here, for `clockwork merge`
    #[arg(long, value_name = "FILE", requires = "part", help_heading = "From several machines")]
    report: Option<PathBuf>,

    /// A request with no answer after this long is `unknown`
    #[arg(long, value_name = "MS", default_value_t = Plan::DEADLINE_MILLIS, help_heading = "Timing")]
    deadline_ms: u64,
    /// How long to wait for a cluster that is still starting
    #[arg(long, value_name = "S", default_value_t = Plan::WAIT_SECONDS, help_heading = "Timing")]
    wait_seconds: u64,
    /// How long after the load to keep settling unknowns
    #[arg(long, value_name = "S", default_value_t = Plan::SETTLE_SECONDS, help_heading = "Timing")]
    settle_seconds: u64,
    /// How many threads the gateways share [default: from the cores and the rate]
    #[arg(long, value_name = "N", help_heading = "Timing")]
    threads: Option<NonZero<usize>>,
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn count_or_all(text: &str) -> anyhow::Result<u32> {
    Ok(if text == "all" { u32::MAX } else { text.parse()? })
}

impl Args {
    fn plan(&self) -> Plan {
        let Self { accounts: count, opening_balance, limit, profile_bytes, .. } = *self;
        Plan {
            extra: None,
            records_hottest: true,
            accounts: Accounts { count, opening_balance, limit, profile_bytes },
            gateways: self.gateways,
            threads: self.threads,
            deadline: Duration::from_millis(self.deadline_ms),
            wait: Duration::from_secs(self.wait_seconds),
            settle: Duration::from_secs(self.settle_seconds),
            history: self.history.clone(),
            history_share: self.history_share,
            history_reserve: 0,
            // A part has its machine's disk to itself. Any other load may share it, and the memory, with the nodes.
            history_memory: if self.part.is_some() { 0 } else { net::host::usable_memory() / 6 },
            packs_hot_account: false,
            audit: self.audit,
            verify_profiles: self.verify_profiles,
            sharing: self.part.zip(self.meet.clone()).map(|(part, meet)| Sharing {
                part,
                meet,
                report: self.report.clone(),
            }),
        }
    }

    fn source(&self) -> anyhow::Result<Source> {
        if let Some(path) = &self.trace {
            return open_trace(path).map(Source::Trace);
        }
        let duration = self.seconds.context("give --trace, or --rate and --seconds")?;
        // Short enough to survive a JSON reader that keeps numbers as doubles.
        let seed = self.seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
        let Self { hot_share, mix, pattern, .. } = *self;
        let step = |(&rate, step)| Generated {
            rate,
            duration,
            seed: seed.wrapping_add(step),
            hot_share,
            mix,
            pattern,
        };
        Ok(Source::Steps(self.rate.iter().zip(0..).map(step).collect()))
    }
}

fn open_trace(path: &Path) -> anyhow::Result<Box<dyn Read + Send>> {
    if path != Path::new("-") {
        return Ok(Box::new(
            File::open(path).with_context(|| format!("cannot open the trace {}", path.display()))?,
        ));
    }
    // A larger pipe wakes both its ends less often. Standard input need not be one, so this may fail.
    let _ = rustix::pipe::fcntl_setpipe_size(io::stdin(), 1 << 20);
    Ok(Box::new(io::stdin()))
}

/// Runs the command. It fails if anything is in the report's `failures`.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let cluster = Cluster::load(&args.cluster)?.speaking_as(args.identity.clone());
    let source = args.source()?;
    let signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // The first signal ends the load. A second ends the process.
        signal_hook::flag::register_conditional_default(signal, signalled.clone())?;
        signal_hook::flag::register(signal, signalled.clone())?;
    }
    let load = Load::start(&cluster, args.plan(), source)?;
    watch(&load, &signalled);
    print(&load.wait()?, args.json)
}

/// Prints the report, and fails if it has failures.
pub(crate) fn print(report: &Report, as_json: bool) -> anyhow::Result<ExitCode> {
    for failure in &report.failures {
        tell(&format!("error: {failure}"));
    }
    let text = if as_json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    io::stdout().write_all(text.as_bytes())?;
    Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// A caller may close standard error once it has read `load started`, and the run must survive that.
fn tell(line: &str) {
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Shows progress until the run ends: a bar on a terminal, and otherwise a line now and then.
fn watch(load: &Load, signalled: &AtomicBool) {
    const BETWEEN_LINES: Duration = Duration::from_secs(5);
    let style = ProgressStyle::with_template("{bar:24} {wide_msg}").expect("the template is valid");
    let bar = ProgressBar::no_length().with_style(style);
    let (mut started, mut told_at) = (false, Instant::now());
    loop {
        let (finished, progress) = (load.is_finished(), load.progress());
        if !started && progress.stage >= Stage::Loading {
            started = true;
            bar.suspend(|| tell("load started"));
        }
        if finished {
            return bar.finish_and_clear();
        }
        if signalled.load(Ordering::Relaxed) {
            load.stop();
        }
        if io::stderr().is_terminal() {
            bar.set_length(progress.total.unwrap_or(u64::MAX));
            bar.set_position(progress.done);
            bar.set_message(describe(progress));
        } else if told_at.elapsed() >= BETWEEN_LINES {
            told_at = Instant::now();
            tell(&describe(progress));
        }
        thread::sleep(Duration::from_millis(if started { 50 } else { 5 }));
    }
}

fn describe(Progress { stage, done, total, counts }: Progress) -> String {
    let label = stage.label();
    let Counts { decided, refused, unknown, .. } = counts;
    match (stage, total) {
        (Stage::Loading, _) => format!("{label}: {decided} decided, {refused} refused, {unknown} unknown"),
        (_, Some(total)) => format!("{label}: {done} of {total}"),
        (_, None) => label.to_owned(),
    }
}
