//! `clockwork lookup`.

use std::process::ExitCode;
use std::time::Duration;

use archive::{Archive, Change, Coverage, FeedPosition, Query, format_time, parse_time};
use client::feed::Sources;
use edge::http::{Card, Id};
use serde_json::json;
use tls::Role;
use types::{AccountId, Annotations, ClusterId, Kind, RequestId, UnixTime};

use super::feed::lines;
use super::request::parse_id;
use crate::cluster_file::ClusterFile;
use crate::output::{say, table};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It needs no cluster. If it reaches one, it refuses an archive with changes that this has given up. \
                  With --id it exits with 1 if the archive has nothing under that ID."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The folder or s3://BUCKET/PREFIX that `clockwork archive` writes [default: `archive` in the cluster file]
    #[arg(long, value_name = "DIR", env = "CLOCKWORK_ARCHIVE")]
    archive: Option<String>,
    /// The account's number. With --id alone, every account is searched
    #[arg(long, required_unless_present = "id")]
    account: Option<u64>,
    /// Show the request with this ID and its reversals, instead of a page of transactions
    #[arg(long, value_parser = parse_id, conflicts_with_all = ["from", "until", "before", "limit"])]
    id: Option<RequestId>,
    /// Only transactions from this time on, in UTC, such as 2027-01-05T09:30:00Z or 2027-01-05
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<UnixTime>,
    /// Only transactions from before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<UnixTime>,
    /// Show the page that begins here, as the previous page says
    #[arg(long, value_name = "POSITION")]
    before: Option<FeedPosition>,
    /// Wait up to 3 s for the archive to have the answer with this slot
    #[arg(long, value_name = "SLOT")]
    through: Option<FeedPosition>,
    /// The most transactions on the page, newest first [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print one JSON object, with records as the feed has them
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let archive = Archive::at(args.cluster.archive(args.archive.as_ref(), "--archive")?);
    let account = args.account.map(AccountId);
    args.through.map(|through| archive.wait_for_answer(through.slot, account)).transpose()?;
    let is_confirmed = ask_cluster_about(&archive, &args.cluster)?;
    if let Some(id) = args.id {
        let (changes, coverage) = archive.read(|view| {
            let (coverage, mut changes) = (view.coverage()?, Vec::new());
            for account in account.map_or_else(|| view.accounts_with(id), |it| Ok(vec![it]))? {
                let history = view.history(account, id, coverage)?;
                // The end of a transfer has a row of its own.
                let shown = |it: &Change| {
                    it.end_among(&history.changes).map_or_else(|| history.as_it_stands(it), |_| it.clone())
                };
                changes.extend(history.changes.iter().map(shown));
            }
            Ok((changes, coverage))
        })?;
        args.show(&changes, None, coverage, is_confirmed);
        return Ok(if changes.is_empty() { ExitCode::FAILURE } else { ExitCode::SUCCESS });
    }
    let account = account.expect("it is required without an ID");
    let query = Query::new(args.from, args.until, args.before, args.limit);
    let page =
        archive.transactions(account, &query.map_err(|advice| anyhow::anyhow!("--limit: {advice}"))?)?;
    args.show(&page.changes, page.next, page.coverage, is_confirmed);
    Ok(ExitCode::SUCCESS)
}

/// Fails if the cluster has given up changes that `archive` has. Returns whether it has said that it has not.
pub(super) fn ask_cluster_about(archive: &Archive, file: &ClusterFile) -> anyhow::Result<bool> {
    let asked =
        find_cluster(file).map(|(cluster, sources)| archive.expect_nothing_given_up(cluster, &sources));
    Ok(asked.unwrap_or(Ok(false))?)
}

/// Whoever only reads the files may have neither a cluster file nor a certificate.
fn find_cluster(file: &ClusterFile) -> anyhow::Result<(ClusterId, Sources)> {
    let cluster = file.load()?;
    let credentials = cluster.credentials_for(Role::Settlement)?.watch()?;
    Ok((cluster.id, Sources::follow(credentials, cluster.follow_feed())?.with_patience(Duration::ZERO)))
}

impl Args {
    fn show(&self, changes: &[Change], next: Option<FeedPosition>, coverage: Coverage, is_confirmed: bool) {
        let since = coverage.since.map(format_time);
        let through = format_time(coverage.through.time);
        if self.json {
            let changes: Vec<_> = changes.iter().map(lines::to_value).collect();
            let archive = json!({ "through_slot": coverage.through.slot, "through_time": through, "gapless_since": since,
                "known_to_hold_until": (!is_confirmed).then_some(&through) });
            return say!(
                "{}",
                json!({ "changes": changes, "next": next.map(|it| it.to_string()), "archive": archive })
            );
        }
        if changes.is_empty() {
            say!("Found nothing.");
        }
        for changes in changes.chunk_by(|one, next| one.account == next.account) {
            if self.account.is_none() {
                say!("Account {}", changes[0].account.0);
            }
            say!(
                "{}",
                table(
                    ["TIME", "ID", "KIND", "OUTCOME", "AMOUNT", "BALANCE", "REFERENCE", "AUTHOR"],
                    changes.iter().map(row)
                )
            );
        }
        match since {
            Some(since) => say!("The archive is complete from {since} to {through}."),
            None => say!("The archive is complete up to {through}."),
        }
        if !is_confirmed {
            say!(
                "The cluster has not confirmed this, so it is known to hold only up to {through}. A loss or a restore since then \
                 may have taken some of these changes back."
            );
        }
        if let Some(next) = next {
            say!("For the next page, add --before {next}");
        }
    }
}

fn row(change: &Change) -> [String; 8] {
    let Annotations { retrieval_number, merchant, merchant_name, card, author, on_behalf_of, .. } =
        change.annotations();
    let direction = if change.kind == Kind::DELIVER { "from" } else { "to" };
    let other = change.counterparty().map(|it| format!("{direction} {}", it.0)).unwrap_or_default();
    let card = card.map(|it| format!("card {}", Card(it))).unwrap_or_default();
    let reference = [&other, retrieval_number, merchant, merchant_name, &card];
    [
        format_time(change.wall),
        Id(change.id).to_string(),
        change.kind_name().into(),
        change.outcome_name().into(),
        change.amount.to_string(),
        change.balance.to_string(),
        Vec::from_iter(reference.into_iter().filter(|it| !it.is_empty())).join(" "),
        if on_behalf_of.is_empty() { author.into() } else { format!("{author} for {on_behalf_of}") },
    ]
}
