//! `clockwork clear`.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use admin::bulk::again_if_outrun;
use admin::clear::{Clearing, Poster, RowType, Summary};
use admin::exceptions::complete_binding;
use anyhow::{Context, ensure};

use super::exceptions::{Books, currency};
use super::request::cards::{LongAccountNumbers, load_key};
use crate::assurances::FileAssurances;
use crate::output::{count, say, table};
use crate::progress::Progress;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The header names the columns: account or card, amount, currency, life_cycle, step and reference, and \
    any of type, retrieval_number, merchant, merchant_name and category. A row for a plain hold has `hold` instead of life_cycle. \
    After an interruption or a correction, run the whole file again: no row is posted twice. It exits with 1 \
    if any row has become an exception."
)]
pub struct Args {
    /// The purchases and refunds that the network has cleared
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    books: Books,
    /// The edges' card key, for a file with a card column [default: the cluster file's]
    #[arg(long, value_name = "FILE")]
    card_key: Option<PathBuf>,
    /// Post nothing unless all the amounts add up to this, refunds included
    #[arg(long, value_name = "AMOUNT")]
    total: Option<u128>,
    #[command(flatten)]
    assurances: FileAssurances,
    #[command(flatten)]
    long_numbers: LongAccountNumbers,
    /// Where to write each row's result [default: FILE.csv.report]
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Only check the file, and its cards, accounts and currencies
    #[arg(long)]
    dry_run: bool,
    // This keeps a few bad rows from holding up a whole file. Nothing was measured. It is off because the file is then
    // posted only in part. Turn it on after reading the errors of a run without it. See journal/decisions/clearing-by-events.md.
    /// Post the lines that are right even if others are malformed
    #[arg(long)]
    skip_errors: bool,
    /// Requests a second. A row takes one, two more if it needs the archive, and one more for each card key if it names a card
    #[arg(long, value_name = "R", default_value = "750000")]
    rate: NonZero<u32>,
    /// Print the totals as one JSON object
    #[arg(long)]
    json: bool,
    #[arg(long, hide = true)]
    name: Option<String>,
    #[arg(long, hide = true)]
    note: Option<String>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    if args.name.is_some() || args.note.is_some() {
        tracing::warn!("--name and --note have no effect, since each row is known by its ID");
    }
    again_if_outrun(|| run_once(args))
}

fn run_once(args: &Args) -> anyhow::Result<ExitCode> {
    let (cluster, archive) = args.books.open()?;
    let clearing =
        Clearing::read(&args.file, args.total, &args.assurances.given(), Progress::new(&args.file))?;
    let malformed = clearing.malformed;
    ensure!(
        malformed == 0 || args.skip_errors || args.dry_run,
        "nothing was posted; correct those lines, or add --skip-errors"
    );
    ensure!(
        args.total.is_none_or(|total| total == clearing.total),
        "nothing was posted, since the amounts add up to {} and not to --total; is the file complete?",
        clearing.total
    );
    // Taking the numbers for accounts would write them into the ledger.
    let needed = "the file has a card column, so give --card-key, or name a card_key in the cluster file";
    let card_key =
        clearing.names_cards.then(|| load_key(&cluster, args.card_key.as_deref())?.context(needed));
    let card_key = card_key.transpose()?;

    let mut sender = Books::sender(&cluster, args.rate)?;
    let check = args.long_numbers.check(&cluster, args.card_key.as_deref());
    clearing.long_accounts.ensure_no_cards(&check, &mut sender)?;
    if !args.dry_run {
        complete_binding(&mut sender, &archive)?;
    }
    let poster = Poster::new(sender, &archive, card_key.as_ref())?;
    let report = args.report.clone().unwrap_or_else(|| args.file.with_added_extension("report"));
    let summary = clearing.post(&poster, Some(&*report).filter(|_| !args.dry_run))?;
    if args.json {
        say!("{}", serde_json::to_string(&summary)?);
    } else {
        say_summary(&summary, args.dry_run);
    }
    if !args.dry_run {
        poster.finish()?;
    }
    let is_acceptable = summary.exceptions == 0 && (malformed == 0 || args.skip_errors);
    ensure!(is_acceptable || !args.dry_run, "those lines would not be posted");
    ensure!(
        is_acceptable,
        "all but those lines were posted; `clockwork exceptions` lists what needs a person"
    );
    Ok(ExitCode::SUCCESS)
}

fn say_summary(summary: &Summary, is_dry_run: bool) {
    let lines = summary.totals().map(|total| {
        [
            currency(total.currency),
            total.row_type.map_or("-", RowType::name).into(),
            total.result.into(),
            total.rows.to_string(),
            total.amount.to_string(),
            total.to_arrears.to_string(),
        ]
    });
    say!("{}", table(["currency", "type", "result", "rows", "amount", "to arrears"], lines));
    let &Summary { rows, posted, done_before, errors, ready, .. } = summary;
    let first =
        if is_dry_run { format!("{} ready", count(ready)) } else { format!("{} posted", count(posted)) };
    let [rows, done_before, errors] = [rows, done_before, errors].map(count);
    say!("{rows} rows: {first}, {done_before} done before, {errors} wrong.");
}
