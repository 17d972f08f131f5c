//! `clockwork clear`.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use admin::bulk::{Sender, again_if_outrun};
use admin::clear::{BATCH_ROWS, Clearing, Poster, RowType, Summary};
use anyhow::ensure;
use archive::{Archive, Place};
use client::Role;
use client::feed::Sources;
use config::Cluster;

use super::request::cards::load_key;
use super::request::connect_for_a_file;
use crate::cluster_file::ClusterFile;
use crate::output::{count, say, table};
use crate::progress::Progress;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The first line names the columns: account or card, amount, and any of type, currency, hold, \
    sent_at, trace, acquirer, terminal, retrieval_number, merchant, category and note. If it is interrupted, run the \
    same command again: no row is posted twice. Put corrected lines in a file of their own."
)]
pub struct Args {
    /// The purchases and refunds that the network has cleared
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterFile,
    /// The edges' card key, for a file with a card column
    #[arg(long, value_name = "FILE")]
    card_key: Option<PathBuf>,
    /// Post nothing unless all the amounts add up to this, refunds included
    #[arg(long, value_name = "AMOUNT")]
    total: Option<u128>,
    /// The ledger takes only one file under each name [default: the file's name, without its folder]
    #[arg(long)]
    name: Option<String>,
    // This lets a file of standing charges be posted although it has the rows of the day before. Nothing was measured. It is
    // off because a copy of a file, under another note, is then posted again. Turn it on for such files, with their date.
    // See journal/bugs/clear-refuses-standing-charges.md.
    /// A note for the rows, such as the file's date, which says that they are other purchases than equal rows of
    /// earlier files. It does not change a row that has a hold or a retrieval number
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
    /// Where to write each row's result [default: FILE.csv.report]
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The folder or s3://BUCKET/PREFIX that `clockwork archive` writes, to resume after the retry window, and to
    /// see what became of holds that have ended
    #[arg(long, value_name = "DIR")]
    archive: Option<String>,
    /// Only check the file, against the ledger too
    #[arg(long)]
    dry_run: bool,
    // This keeps a few bad rows from holding up a whole file. Nothing was measured. It is off because the file is then
    // posted only in part, and a short file is taken on the operator's word that its rows are new. Turn it on after
    // reading the errors of a run without it. See journal/clearing.md and
    // journal/bugs/rows-copied-out-of-a-large-file.md.
    /// Post the lines that are right even if others are malformed or in doubt
    #[arg(long)]
    skip_errors: bool,
    /// Requests a second. A row takes one, or two if it names a card, and twice as many if it names a hold
    #[arg(long, value_name = "R", default_value = "20000")]
    rate: NonZero<u32>,
    /// Print the totals as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    again_if_outrun(|| run_once(args))
}

fn run_once(args: &Args) -> anyhow::Result<ExitCode> {
    let poster = poster(args)?;
    let card_key = load_key(&args.cluster.load()?, args.card_key.as_deref())?;
    let note = args.note.as_deref().unwrap_or_default();
    let clearing = Clearing::read(&args.file, card_key.as_ref(), note, Progress::new(&args.file))?;
    let malformed = clearing.malformed();
    let may_go_on = malformed == 0 || args.skip_errors || args.dry_run;
    ensure!(may_go_on, "nothing was posted; correct those lines, or add --skip-errors");
    ensure!(
        args.total.is_none_or(|total| total == clearing.total()),
        "nothing was posted, since the amounts add up to {} and not to --total; is the file complete?",
        clearing.total()
    );

    let name =
        args.name.clone().unwrap_or_else(|| args.file.file_name().unwrap_or_default().display().to_string());
    let report = args.report.clone().unwrap_or_else(|| args.file.with_added_extension("report"));
    let summary = if args.dry_run {
        clearing.rehearse(&name, args.skip_errors, poster)?
    } else {
        clearing.post(&name, &report, args.skip_errors, poster)?
    };
    if args.json {
        say!("{}", serde_json::to_string(&summary)?);
    } else {
        say_summary(&summary, args.dry_run);
    }
    ensure!(summary.in_doubt == 0, "to settle the lines in doubt, run this again with --archive");
    ensure!(
        !summary.may_hide_declines,
        "an earlier version cleared these rows, and only its report says which it declined; give that --report"
    );
    // `--skip-errors` gives up only the lines that were known to be wrong beforehand.
    let is_acceptable = summary.errors == if args.skip_errors { malformed } else { 0 };
    ensure!(is_acceptable || !args.dry_run, "those lines would not be posted");
    ensure!(is_acceptable, "all but those lines were posted; put them, corrected, in a file of their own");
    Ok(ExitCode::SUCCESS)
}

fn poster(args: &Args) -> anyhow::Result<Poster> {
    let cluster = args.cluster.load()?;
    let window = cluster.settings.retry_window();
    // A batch, with two requests for each row, must end well before its IDs are forgotten.
    let least_rate = (4.0 * BATCH_ROWS as f64 / window.as_secs_f64()).ceil() as u32;
    ensure!(
        args.rate.get() >= least_rate,
        "--rate must be at least {least_rate} with this cluster's retry window"
    );
    let place = args.archive.as_deref().map(Place::at).transpose()?;
    let archive = place.map(|place| Archive::at(place).of_cluster(cluster.id));
    let client = connect_for_a_file(&cluster)?;
    Ok(Poster::new(Sender::new(client, args.rate, window), &cluster, archive, feed(&cluster)))
}

/// The nodes' feed, if they keep one and this machine has settlement's certificate too.
fn feed(cluster: &Cluster) -> Option<Sources> {
    let credentials =
        cluster.credentials_for(Role::Settlement).ok().filter(|_| cluster.tuning.feed_bytes > 0)?;
    let credentials = Some(credentials).filter(|it| it.identity().role() == Role::Settlement)?;
    Sources::follow(credentials.watch().ok()?, cluster.follow_feed()).ok()
}

fn say_summary(summary: &Summary, is_dry_run: bool) {
    let lines = summary.totals().map(|total| {
        [
            total.currency.map_or("-".into(), |code| format!("{code:03}")),
            total.row_type.map_or("-", RowType::name).into(),
            total.result.clone(),
            total.rows.to_string(),
            total.amount.to_string(),
            total.to_arrears.to_string(),
        ]
    });
    say!("{}", table(["currency", "type", "result", "rows", "amount", "to arrears"], lines));
    let &Summary { rows, posted, done_before, errors, in_doubt, ready, resumed_after, .. } = summary;
    let first =
        if is_dry_run { format!("{} ready", count(ready)) } else { format!("{} posted", count(posted)) };
    let [rows, done_before, errors, in_doubt] = [rows, done_before, errors, in_doubt].map(count);
    say!("{rows} rows: {first}, {done_before} done before, {errors} wrong, {in_doubt} in doubt.");
    if resumed_after > 0 {
        say!("The report already had {} of them, and those were not sent again.", count(resumed_after));
    }
}
