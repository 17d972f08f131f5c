//! `clockwork exceptions`.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use admin::bulk::Sender;
use admin::exceptions::{Case, Cases, Unconfirmed, explain, option, tell_of_linked_cards, unconfirmed};
use anyhow::{Context, ensure};
use archive::{Archive, Place, format_time, parse_time};
use client::{Client, Options, Reply};
use config::Cluster;
use serde::Serialize;
use serde_json::{Serializer, json};
use types::{AccountId, Annotations, Currency, Exception, Lineage, Outcome, RequestId, UnixTime};

use super::feed::lines::Exact;
use super::request::{connect_for_a_file, endpoints_for_a_file};
use crate::cluster_file::ClusterFile;
use crate::output::{count, say, table};

/// How long a person waits for the archive to have what has just happened.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(10);
const BETWEEN_READS: Duration = Duration::from_millis(100);
/// Requests a second, for the commands about exceptions.
pub const RATE: NonZero<u32> = NonZero::new(100_000).unwrap();

/// The cluster and its archive.
#[derive(Debug, clap::Args)]
pub struct Books {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The folder or s3://BUCKET/PREFIX that `clockwork archive` writes [default: the cluster file's]
    #[arg(long, value_name = "DIR")]
    archive: Option<String>,
}

impl Books {
    pub fn open(&self) -> anyhow::Result<(Cluster, Archive)> {
        let cluster = self.cluster.load()?;
        let place = self.archive.as_ref().or(cluster.archive.as_ref());
        let place = place.context(
            "this needs the cluster's archive; name it as `archive` in the cluster file, or give --archive",
        )?;
        let archive = Archive::at(Place::at(place)?).of_cluster(cluster.id);
        Ok((cluster, archive))
    }

    pub fn sender(cluster: &Cluster, rate: NonZero<u32>) -> anyhow::Result<Sender> {
        Ok(Sender::new(connect_for_a_file(cluster)?, rate, &cluster.settings))
    }
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "An exception is a message or a row that could not be applied, and has moved no money. \
    `clockwork resolve` closes it. So does sending it again once its cause is mended."
)]
pub struct Args {
    #[command(flatten)]
    books: Books,
    /// List instead what messages have posted at least this many days ago, and no row has confirmed
    #[arg(long, value_name = "DAYS")]
    unconfirmed: Option<u16>,
    /// With --unconfirmed, read only the postings from this time on, in UTC, such as 2027-01-05
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "unconfirmed")]
    from: Option<UnixTime>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// An open exception, or a posting without a row.
#[derive(Serialize)]
struct Item<'a> {
    key: Option<String>,
    reason: String,
    time: String,
    account: Option<u64>,
    card: Option<String>,
    life_cycle: Option<String>,
    step: String,
    class: Option<&'static str>,
    refund: bool,
    amount: i64,
    currency: Option<u16>,
    merchant: &'a str,
    retrieval_number: &'a str,
    note: &'a str,
    /// The name in the certificate of whoever sent it, and of the caller that it says it speaks for.
    author: String,
    copies: u64,
    /// The options of a `resolve` that was interrupted.
    unfinished: Option<String>,
    /// Whether a person has dismissed just this event, on another card or account or under another card key.
    dismissed_before: bool,
}

#[derive(Serialize)]
struct Total<'a> {
    currency: Option<u16>,
    reason: &'a str,
    count: u64,
    #[serde(serialize_with = "any_sum")]
    purchases: i128,
    #[serde(serialize_with = "any_sum")]
    refunds: i128,
}

/// A sum beyond 64 bits is a string, as is any number that a JSON parser would round.
fn any_sum<S: serde::Serializer>(sum: &i128, serializer: S) -> Result<S::Ok, S::Error> {
    match i64::try_from(*sum) {
        Ok(sum) => serializer.serialize_i64(sum),
        Err(_) => serializer.collect_str(sum),
    }
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let (cluster, archive) = args.books.open()?;
    match await_every_answer(&cluster, &archive) {
        Ok(()) => list(args, &cluster, &archive, true).map(|()| ExitCode::SUCCESS),
        Err(error) => {
            // A person still gets what is known, which a program might take for all.
            if !args.json {
                list(args, &cluster, &archive, false)?;
            }
            Err(error.context(
                "the list may lack the newest, as the archive is not known to have all that was answered",
            ))
        }
    }
}

/// Positions follow real time across shards too, so a read of any account comes after every answer.
fn await_every_answer(cluster: &Cluster, archive: &Archive) -> anyhow::Result<()> {
    let client =
        Client::connect_within(endpoints_for_a_file(cluster)?, Options::default(), TIME_TO_CATCH_UP)?;
    let began = Instant::now();
    loop {
        match client.send(Lineage::request(AccountId(0))).wait() {
            Reply::Decided(read) => return Ok(archive.wait_for(read.position.slot, TIME_TO_CATCH_UP)?),
            reply => ensure!(
                began.elapsed() < TIME_TO_CATCH_UP,
                "a read is {}; see `clockwork status`",
                reply.outcome()
            ),
        }
        std::thread::sleep(BETWEEN_READS);
    }
}

fn list(args: &Args, cluster: &Cluster, archive: &Archive, is_current: bool) -> anyhow::Result<()> {
    let through = archive.reached_wall()?;
    let since = archive.read(|view| view.coverage()).ok().and_then(|coverage| coverage.since);
    if let Some(days) = args.unconfirmed {
        let until = UnixTime((through.0 + 1).saturating_sub(u64::from(days) * 86_400_000_000_000));
        let postings = unconfirmed(archive, args.from.unwrap_or_default()..until)?;
        args.show("unconfirmed", &Vec::from_iter(postings.iter().map(Item::of_posting)), since, through);
        return Ok(());
    }
    let cases = Cases::read(archive, || Books::sender(cluster, RATE))?;
    let open = cases.open();
    let dismissed = cases.dismissed_before(archive, || Books::sender(cluster, RATE))?;
    let items = open.iter().map(|case| Item::of_case(case, dismissed.contains(&case.key)));
    args.show("exceptions", &Vec::from_iter(items), since, through);
    if !args.json {
        let reasons =
            std::collections::BTreeSet::from_iter(open.iter().map(|case| case.sent.exception.reason.0));
        reasons.into_iter().map(Outcome).for_each(|reason| say!("{reason}: {}.", explain(reason)));
    }
    // An archiver cannot read cards, so only this ends its alert for a card that has been linked.
    if is_current
        && cases.has_closed_unseen()
        && let Err(error) = tell_of_linked_cards(archive, || Books::sender(cluster, RATE))
    {
        tracing::warn!("the archivers still count some closed exceptions: {error:#}");
    }
    Ok(())
}

impl Args {
    fn show(&self, subject: &str, items: &[Item], since: Option<UnixTime>, through: UnixTime) {
        let (totals, since, through) = (totals(items), since.map(format_time), format_time(through));
        if self.json {
            let archive = json!({ "gapless_since": since, "through_time": through });
            let all = json!({ subject: items, "open": items.len(), "totals": totals, "archive": archive });
            let mut text = Vec::new();
            all.serialize(&mut Serializer::with_formatter(&mut text, Exact))
                .expect("a vector takes any JSON");
            return say!("{}", String::from_utf8_lossy(&text));
        }
        if !items.is_empty() {
            let header = [
                "KEY",
                "TIME",
                "REASON",
                "ACCOUNT",
                "LIFE CYCLE",
                "EVENT",
                "AMOUNT",
                "CURRENCY",
                "COPIES",
                "NOTE",
            ];
            say!("{}\n", table(header, items.iter().map(Item::cells)));
            let cells = |it: &Total| {
                let [count, purchases, refunds] =
                    [it.count.into(), it.purchases, it.refunds].map(|it| it.to_string());
                [currency(it.currency), it.reason.into(), count, purchases, refunds]
            };
            say!(
                "{}\n",
                table(["currency", "reason", "count", "purchases", "refunds"], totals.iter().map(cells))
            );
        }
        let what = if self.unconfirmed.is_some() { "without a row" } else { "open" };
        let since = since.map(|it| format!(" from {it}")).unwrap_or_default();
        say!("{} {what}. The archive is complete{since} up to {through}.", count(items.len() as u64));
    }
}

fn totals<'a>(items: &'a [Item]) -> Vec<Total<'a>> {
    let mut totals = BTreeMap::new();
    for &Item { currency, ref reason, refund, amount, .. } in items {
        let none = Total { currency, reason, count: 0, purchases: 0, refunds: 0 };
        let total = totals.entry((currency, reason)).or_insert(none);
        total.count += 1;
        *if refund { &mut total.refunds } else { &mut total.purchases } += i128::from(amount);
    }
    totals.into_values().collect()
}

impl<'a> Item<'a> {
    fn of_case(case: &'a Case, dismissed_before: bool) -> Self {
        let Exception { event, reason, card, note } = &case.sent.exception;
        let Annotations { currency, merchant, retrieval_number, .. } = case.sent.annotations.get();
        Self {
            key: Some(case.key.to_string()),
            reason: reason.to_string(),
            time: format_time(case.first_wall),
            account: case.account.map(|account| account.0),
            card: card.map(|card| format!("{:032x}", card.0)),
            life_cycle: life_cycle(case.sent.purchase),
            step: event.step.to_string(),
            class: Some(event.class.name()),
            refund: event.is_refund,
            amount: event.amount,
            currency: currency.map(Currency::code),
            merchant,
            retrieval_number,
            note,
            author: author_of(case.sent.annotations.get()),
            copies: case.copies,
            unfinished: case.resolution.map(option),
            dismissed_before,
        }
    }

    fn of_posting(posting: &'a Unconfirmed) -> Self {
        let Annotations { currency, merchant, retrieval_number, .. } = posting.annotations.get();
        Self {
            key: None,
            reason: "unconfirmed".into(),
            time: format_time(posting.time),
            account: Some(posting.account.0),
            card: None,
            life_cycle: life_cycle(posting.purchase),
            step: posting.step.to_string(),
            class: None,
            refund: posting.posted_change > 0,
            amount: posting.posted_change.saturating_abs(),
            currency: currency.map(Currency::code),
            merchant,
            retrieval_number,
            note: "",
            author: author_of(posting.annotations.get()),
            copies: 1,
            unfinished: None,
            dismissed_before: false,
        }
    }

    fn cells(&self) -> [String; 10] {
        let words =
            |words: &[&str]| Vec::from_iter(words.iter().copied().filter(|it| !it.is_empty())).join(" ");
        let unfinished = self.unfinished.as_ref().map(|it| format!("(run `resolve` with {it} again)"));
        let author =
            (self.reason == Outcome::FORBIDDEN.to_string()).then(|| format!("(from {})", self.author));
        let account =
            self.account.map(|it| it.to_string()).or(self.card.as_ref().map(|it| format!("card {it}")));
        [
            self.key.clone().unwrap_or("-".into()),
            self.time.clone(),
            self.reason.clone(),
            account.unwrap_or_default(),
            self.life_cycle.clone().unwrap_or("-".into()),
            words(&[&self.step, if self.refund { "refund" } else { "" }, self.class.unwrap_or_default()]),
            self.amount.to_string(),
            currency(self.currency),
            self.copies.to_string(),
            words(&[
                self.retrieval_number,
                self.merchant,
                self.note,
                &author.unwrap_or_default(),
                &unfinished.unwrap_or_default(),
                if self.dismissed_before { "(dismissed before)" } else { "" },
            ]),
        ]
    }
}

fn author_of(Annotations { on_behalf_of, author, .. }: Annotations) -> String {
    if on_behalf_of.is_empty() { author.into() } else { format!("{author} for {on_behalf_of}") }
}

fn life_cycle(purchase: RequestId) -> Option<String> {
    (purchase != RequestId(0)).then(|| format!("{:032x}", purchase.0))
}

pub fn currency(code: Option<u16>) -> String {
    code.map_or("-".into(), |code| format!("{code:03}"))
}
