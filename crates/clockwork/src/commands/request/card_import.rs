//! `clockwork card import`.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use admin::bulk::Sender;
use admin::link::{CardFile, Tally};
use anyhow::ensure;

use super::cards::{KeyFile, LongAccountNumbers, unknown_cards};
use super::connect_for_a_file;
use crate::assurances::FileAssurances;
use crate::cluster_file::ClusterFile;
use crate::output::{count, say};
use crate::progress::Progress;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The first line is `card,account`. The whole file is checked before any card is linked. If it is interrupted, run the same command again."
)]
pub struct Args {
    /// The cards' numbers, and their accounts'
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    key: KeyFile,
    /// Only check the file, against the ledger too
    #[arg(long)]
    dry_run: bool,
    // This keeps a few bad lines from holding up a whole file. It is off because a wrong line casts doubt on the others, and no link
    // can be undone. Turn it on after reading the errors of a run without it. See journal/decisions/doubtful-files.md.
    /// Link the lines that are right even if others are wrong
    #[arg(long)]
    skip_errors: bool,
    #[command(flatten)]
    assurances: FileAssurances,
    #[command(flatten)]
    long_numbers: LongAccountNumbers,
    /// Requests a second. Each card takes four, and two more for each change of the key
    #[arg(long, value_name = "R", default_value = "100000")]
    rate: NonZero<u32>,
    /// Print the counts as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let key = args.key.load(&cluster)?;
    let client = connect_for_a_file(&cluster)?;
    let sender = Sender::new(client, args.rate, &cluster.settings);
    let check = args.long_numbers.check(&cluster, Some(args.key.path(&cluster)?));
    let cards = CardFile::check(
        &args.file,
        &key,
        (&args.assurances.given(), &check),
        sender,
        Progress::new(&args.file),
    )?;
    let checked = cards.tally();
    let is_acceptable = |tally: Tally| tally.errors == 0 || args.skip_errors;
    let tally = if is_acceptable(checked) && !args.dry_run {
        cards.link(&unknown_cards(&cluster, &key))?
    } else {
        drop(cards);
        checked
    };
    if args.json {
        say!("{}", serde_json::to_string(&tally)?);
    } else {
        let Tally { rows, linked, done_before, errors, to_link } = tally;
        let rest = if to_link > 0 { format!(", {} still to link", count(to_link)) } else { String::new() };
        let [rows, linked, done_before, errors] = [rows, linked, done_before, errors].map(count);
        say!("{rows} rows: {linked} linked, {done_before} done before, {errors} wrong{rest}.");
    }
    ensure!(is_acceptable(checked), "nothing was linked; correct those lines, or add --skip-errors");
    ensure!(is_acceptable(tally), "all but those lines were linked; correct them, and run this again");
    Ok(ExitCode::SUCCESS)
}
