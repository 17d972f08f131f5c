//! `clockwork import`.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use admin::bulk::{Lanes, Sender, again_if_outrun};
use admin::import::{Import, Tally};
use anyhow::ensure;

use super::request::cards::LongAccountNumbers;
use super::request::{connect_for_a_file, endpoints_for_a_file};
use crate::assurances::FileAssurances;
use crate::cluster_file::ClusterFile;
use crate::output::{count, say, size};
use crate::progress::Progress;

#[derive(Debug, clap::Args)]
#[command(after_help = "The first line is `number,balance,limit`, and may add `currency` (its number) and \
    `profile` (in hexadecimal). Amounts are in minor units. The whole file is checked before any account is opened, and an account that \
    exists is never changed. If it is interrupted, run the same command again.")]
pub struct Args {
    /// The accounts
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterFile,
    /// Only check the file, against the ledger too
    #[arg(long)]
    dry_run: bool,
    // This keeps a few bad lines from holding up a whole file. Nothing was measured. It is off because their accounts
    // are then missing. Turn it on after reading the errors of a run without it, and import the corrected lines apart.
    // See journal/decisions/import.md.
    /// Import the lines that are right even if others are wrong
    #[arg(long)]
    skip_errors: bool,
    #[command(flatten)]
    assurances: FileAssurances,
    #[command(flatten)]
    long_numbers: LongAccountNumbers,
    /// The most requests a second. It sends fewer when answers slow down. Each account takes two, and one more for each 128 bytes of its profile
    #[arg(long, value_name = "R", default_value = "20000000")]
    rate: NonZero<u32>,
    /// Where to note how far it has come [default: FILE.csv.bookmark]
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
    /// Print the counts as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    again_if_outrun(|| run_once(args))
}

/// Only an operator can ask how many shards there are. For anybody else, every spare may have gone to a split.
fn most_shards(cluster: &config::Cluster) -> u64 {
    let (first, children) = (cluster.grid.shards, cluster.grid.spares / u16::from(cluster.grid.replicas));
    let known = (children > 0).then(|| server::admin::Shards::learn(cluster).ok()?.recorded.ok()).flatten();
    known.map_or((first + children).into(), |shards| shards.len() as u64)
}

fn run_once(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let client = connect_for_a_file(&cluster)?;
    let sender = Sender::new(client, args.rate, &cluster.settings);
    let bookmark = args.bookmark.clone().unwrap_or_else(|| args.file.with_added_extension("bookmark"));
    let lanes = Lanes::connect(|| endpoints_for_a_file(&cluster))?;
    let check = args.long_numbers.check(&cluster, None);
    let import = Import::check(
        &args.file,
        &bookmark,
        cluster.id,
        sender,
        lanes,
        (&args.assurances.given(), &check),
        Progress::new(&args.file),
    )?;
    let space = cluster.budgets.account_memory.saturating_mul(most_shards(&cluster));
    ensure!(
        import.needed_memory() <= space,
        "nothing was opened, as these accounts need {} of account_memory and all shards together have {}; size a \
         cluster for them with `clockwork init --accounts`",
        size(import.needed_memory()),
        size(space)
    );

    let checked = import.tally();
    let is_acceptable = |tally: Tally| tally.errors + tally.in_doubt == 0 || args.skip_errors;
    let tally = if is_acceptable(checked) && !args.dry_run {
        import.open(cluster.budgets.id_memory.saturating_mul(cluster.grid.shards.into()))?
    } else {
        drop(import);
        checked
    };
    let Tally { rows, opened, done_before, errors, in_doubt, to_open } = tally;
    if args.json {
        say!("{}", serde_json::to_string(&tally)?);
    } else {
        let [rows, opened, done_before, errors, to_open] =
            [rows, opened, done_before, errors, to_open].map(count);
        say!(
            "{rows} rows: {opened} opened, {done_before} done before, {errors} wrong, {to_open} still to open."
        );
        if in_doubt > 0 {
            say!("{} more are in doubt.", count(in_doubt));
        }
    }
    ensure!(is_acceptable(checked), "nothing was opened; correct those lines, or add --skip-errors");
    ensure!(is_acceptable(tally), "those accounts were left as they are, and all others were opened");
    Ok(ExitCode::SUCCESS)
}
