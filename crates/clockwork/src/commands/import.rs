//! `clockwork import`.

use std::io::{self, IsTerminal};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use admin::import::{Flaw, Import, Line, Observer, Pass, Sender, Tally};
use anyhow::ensure;
use client::Role;
use indicatif::{ProgressBar, ProgressStyle};

use super::request::connect;
use crate::cluster_file::ClusterFile;
use crate::output::{count, say, size};

const STEPS: f64 = 10_000.0;
/// Where there is no terminal for a bar, the progress is a line this often.
const BETWEEN_LINES: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The first line is `number,balance,limit`, with `,profile` (in hexadecimal) if there are \
    any. Amounts are in minor units. The whole file is checked before any account is opened, and an account that \
    exists is never changed. If it is interrupted, run the same command again."
)]
pub struct Args {
    /// The accounts
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterFile,
    /// Only check the file, against the ledger too
    #[arg(long)]
    dry_run: bool,
    /// Import the lines that are right even if others are wrong
    #[arg(long)]
    skip_errors: bool,
    /// Requests a second. Each account takes two, and one more for each 128 bytes of its profile
    #[arg(long, value_name = "R", default_value = "200000")]
    rate: NonZero<u32>,
    /// Where to note how far it has come [default: FILE.csv.bookmark]
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
    /// Print the counts as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let client = connect(&cluster, cluster.credentials_for(Role::Issuer)?.watch()?)?;
    let sender = Sender::new(client, args.rate, cluster.settings.retry_window());
    let bookmark = args.bookmark.clone().unwrap_or_else(|| args.file.with_added_extension("bookmark"));
    let import = Import::check(&args.file, &bookmark, cluster.id, sender, Console::new(&args.file))?;
    let space = cluster.settings.account_memory.saturating_mul(cluster.grid.shards.into());
    ensure!(
        import.needed_memory() <= space,
        "nothing was opened, as these accounts need {} of account_memory and all shards together have {}; size a \
         cluster for them with `clockwork init --accounts`",
        size(import.needed_memory()),
        size(space)
    );

    let checked = import.tally();
    let is_acceptable = |tally: Tally| tally.errors == 0 || args.skip_errors;
    let tally = if is_acceptable(checked) && !args.dry_run {
        import.open()?
    } else {
        drop(import);
        checked
    };
    let Tally { rows, opened, done_before, errors, to_open } = tally;
    if args.json {
        say!("{}", serde_json::to_string(&tally)?);
    } else {
        let [rows, opened, done_before, errors, to_open] =
            [rows, opened, done_before, errors, to_open].map(count);
        say!(
            "{rows} rows: {opened} opened, {done_before} done before, {errors} wrong, {to_open} still to open."
        );
    }
    ensure!(is_acceptable(checked), "nothing was opened; correct those lines, or add --skip-errors");
    ensure!(is_acceptable(tally), "those accounts were left as they are, and all others were opened");
    Ok(ExitCode::SUCCESS)
}

/// Wrong lines go to standard output, and the progress to standard error.
struct Console<'a> {
    file: &'a Path,
    bar: ProgressBar,
    pass: Pass,
    last_line: Instant,
}

impl<'a> Console<'a> {
    fn new(file: &'a Path) -> Self {
        let style = ProgressStyle::with_template("{msg:9} {wide_bar} {percent}%, {eta} left");
        let bar = ProgressBar::new(STEPS as u64).with_style(style.expect("the template is valid"));
        Self { file, bar, pass: Pass::Reading, last_line: Instant::now() }
    }
}

impl Observer for Console<'_> {
    fn advanced(&mut self, pass: Pass, share: f64) {
        if std::mem::replace(&mut self.pass, pass) != pass {
            self.bar.reset();
        }
        self.bar.set_message(format!("{pass:?}"));
        self.bar.set_position((share * STEPS) as u64);
        if !io::stderr().is_terminal() && self.last_line.elapsed() >= BETWEEN_LINES {
            self.last_line = Instant::now();
            tracing::info!("{pass:?}: {:.0}%, about {} s left", share * 100.0, self.bar.eta().as_secs());
        }
    }

    fn found(&mut self, line: Line, flaw: Flaw) {
        self.bar.suspend(|| say!("{}:{}: {flaw}", self.file.display(), line.0));
    }
}
