//! `clockwork reconcile`.

use std::process::ExitCode;

use admin::backup::{Backup, When};
use admin::reconcile::{Difference, Findings, Money, OneSided, TrialBalance, check_books, check_transfers};
use archive::{Archive, Place, format_time, parse_time};
use edge::http::Id;
use serde::Serialize;
use serde_json::{Serializer, Value, json};
use types::{Currency, Outcome, UnixTime};

use super::backup::Moment;
use super::feed::lines::Exact;
use super::lookup::ask_cluster_about;
use crate::cluster_file::ClusterFile;
use crate::output::{count, say, table};

/// The wrong archive may differ in every account.
const MOST_ACCOUNTS_LISTED: usize = 10_000;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It needs no cluster, and exits with 1 if it lists anything. Without --backup it checks only the transfers. \
                  Amounts are in minor units.",
    mut_group("Moment", |moment| moment.requires("backup"))
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The folder or s3://BUCKET/PREFIX that `clockwork archive` writes [default: `archive` in the cluster file]
    #[arg(long, value_name = "DIR", env = "CLOCKWORK_ARCHIVE")]
    archive: Option<String>,
    /// Leave out transfers from well before this time, in UTC, such as 2027-01-05T09:30:00Z or 2027-01-05
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "backup")]
    from: Option<UnixTime>,
    /// Compare every account of this backup with the sum of its changes, and print a trial balance for each currency
    #[arg(long, value_name = "PLACE")]
    backup: Option<String>,
    #[command(flatten)]
    moment: Moment,
    /// Take the opening balances from this earlier backup, and read only the changes after it
    #[arg(long, value_name = "PLACE", requires = "backup")]
    opening: Option<String>,
    /// Which moment of the opening backup, if that is continuous [default: latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "opening")]
    opening_at: Option<UnixTime>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let archive = Archive::at(args.cluster.archive(args.archive.as_ref(), "--archive")?);
    let (findings, time) = if let Some(place) = &args.backup {
        let (backup, when) = (args.moment.open(place)?, args.opening_at.map_or(When::Latest, When::Time));
        let open = |place: &String| anyhow::Ok(Backup::open_at(Place::at(place)?, when)?);
        let opening = args.opening.as_ref().map(open).transpose()?;
        (check_books(&archive, &backup, opening.as_ref())?, backup.summary().time)
    } else {
        ask_cluster_about(&archive, &args.cluster)?;
        let (findings, coverage) = check_transfers(&archive, args.from)?;
        if let Some(since) = coverage.since {
            tracing::warn!("the archive is complete only from {}", format_time(since));
        }
        (findings, coverage.through.time)
    };
    if args.json {
        say_json(&findings, time)?;
    } else {
        say_tables(&findings, time, args.backup.is_some());
    }
    Ok(if findings.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn say_tables(findings: &Findings, time: UnixTime, has_backup: bool) {
    let Findings { slot, changes, in_transit, one_sided, accounts, differences, trial_balances } = findings;
    say!("Read {} changes, up to slot {slot} at {}.", count(*changes), format_time(time));
    if has_backup {
        say_list(TRIAL_BALANCE, trial_balances.iter().map(|(&currency, it)| trial_balance(currency, it)));
        say!(
            "Of {} accounts, {} differ from their changes.",
            count(*accounts),
            count(differences.len() as u64)
        );
    }
    say_list(DIFFERENCE, differences.iter().take(MOST_ACCOUNTS_LISTED).map(difference));
    say!(
        "Transfers in transit: {}. With only one side: {}.",
        count(*in_transit),
        count(one_sided.len() as u64)
    );
    say_list(TRANSFER, one_sided.iter().map(transfer));
    if !one_sided.is_empty() {
        say!(
            "MADE is what the two accounts together have too much. No later correction takes a transfer off this list."
        );
    }
    if one_sided.iter().any(|it| it.may_be_cut_off) {
        say!("One that is CUT OFF may only lack a step in the archive. A later --from leaves those out.");
    }
}

fn say_list<const N: usize>(names: [&str; N], rows: impl ExactSizeIterator<Item = [Value; N]>) {
    if rows.len() > 0 {
        let header = names.map(|name| name.to_uppercase().replace('_', " "));
        say!("\n{}\n", table(header.each_ref().map(String::as_str), rows.map(|row| row.map(cell))));
    }
}

fn cell(value: Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::String(text) => text,
        Value::Bool(is_so) => if is_so { "yes" } else { "no" }.into(),
        other => other.to_string(),
    }
}

fn say_json(findings: &Findings, time: UnixTime) -> anyhow::Result<()> {
    fn objects<const N: usize>(names: [&str; N], rows: impl Iterator<Item = [Value; N]>) -> Value {
        rows.map(|row| Value::from_iter(names.into_iter().zip(row))).collect()
    }
    let Findings { slot, changes, in_transit, one_sided, accounts, differences, trial_balances } = findings;
    let all = json!({
        "slot": slot, "time": format_time(time), "changes": changes, "accounts": accounts, "in_transit": in_transit,
        "trial_balances": objects(TRIAL_BALANCE, trial_balances.iter().map(|(&currency, it)| trial_balance(currency, it))),
        "differing_accounts": differences.len(),
        "differences": objects(DIFFERENCE, differences.iter().take(MOST_ACCOUNTS_LISTED).map(difference)),
        "one_sided": objects(TRANSFER, one_sided.iter().map(transfer)),
    });
    let mut text = Vec::new();
    all.serialize(&mut Serializer::with_formatter(&mut text, Exact))?;
    say!("{}", String::from_utf8_lossy(&text));
    Ok(())
}

/// A sum may be beyond any balance. It is then text, as every number from 2^53 on is.
fn amount(sum: i128) -> Value {
    i64::try_from(sum).map_or_else(|_| sum.to_string().into(), Value::from)
}

const TRIAL_BALANCE: [&str; 8] =
    ["currency", "opening", "issuer", "network", "one_sided", "accounts", "in_transit", "unexplained"];

fn trial_balance(currency: Option<Currency>, it: &TrialBalance) -> [Value; 8] {
    let [opening, issuer, network, one_sided, accounts, in_transit, unexplained] =
        [it.opening, it.issuer, it.network, it.one_sided, it.accounts, it.in_transit, it.unexplained()]
            .map(amount);
    [
        json!(currency.map(Currency::code)),
        opening,
        issuer,
        network,
        one_sided,
        accounts,
        in_transit,
        unexplained,
    ]
}

const DIFFERENCE: [&str; 5] = ["account", "posted", "posted_in_archive", "available", "available_in_archive"];

fn difference(&Difference { account, in_backup, in_archive }: &Difference) -> [Value; 5] {
    let Money { posted, available } = in_archive;
    let (own_posted, own_available) = in_backup.map(|it| (it.posted, it.available)).unzip();
    [json!(account.0), json!(own_posted), json!(posted), json!(own_available), json!(available)]
}

const TRANSFER: [&str; 10] = [
    "debited",
    "payer",
    "payee",
    "id",
    "amount",
    "has_debit",
    "transfer_in",
    "transfer_end",
    "made",
    "cut_off",
];

fn transfer(&OneSided { transfer, steps, may_be_cut_off }: &OneSided) -> [Value; 10] {
    let verdict = |it: Option<Outcome>| json!(it.map(|it| it.to_string()));
    [
        json!(transfer.debited.0),
        json!(transfer.payer.0),
        json!(transfer.payee.0),
        json!(Id(transfer.id).to_string()),
        json!(transfer.amount),
        json!(steps.has_debit),
        verdict(steps.delivery),
        verdict(steps.end),
        amount(steps.posted),
        json!(may_be_cut_off),
    ]
}
