//! `clockwork open`, `authorize`, `credit`, `reverse`, `balance`, `profile` and the rest: one request each.

mod card_import;
pub mod cards;
mod event;
mod holds;
mod receipt;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, ensure};
use client::{Client, Endpoints, Options, Reply, Role};
use config::Cluster;
use edge::Order;
use edge::http::Id;
use receipt::Receipt;
use types::{AccountId, Annotations, Currency, Instruction, Kind, Outcome, Request, RequestId};

use crate::cluster_file::ClusterFile;
use crate::output::say;

const EXIT_CODES: &str = "Exits with 0 if the outcome is `ok`, 3 if declined, 4 if refused and 5 if unknown.";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Open an account
    #[command(after_help = EXIT_CODES, allow_negative_numbers = true)]
    Open {
        #[command(flatten)]
        target: Target,
        /// Its first balance, in minor units
        #[arg(long, alias = "opening-balance", default_value_t = 0)]
        balance: i64,
        /// The balance never goes below this. Negative for a credit line
        #[arg(long, default_value_t = 0)]
        limit: i64,
        /// Its currency's number in ISO 4217, such as 978 for the euro [default: none, which takes no request that names one]
        #[arg(long, value_parser = parse_currency)]
        currency: Option<Currency>,
        /// A file with its profile
        #[arg(long, value_name = "FILE")]
        profile: Option<PathBuf>,
        #[command(flatten)]
        retry: Retry,
    },
    /// Debit an account, if its balance stays at or above its limit
    #[command(after_help = EXIT_CODES)]
    Authorize {
        #[command(flatten)]
        payment: Payment,
        /// Debit less, if that is all that the funds and the caps allow
        #[arg(long)]
        up_to: bool,
    },
    /// Add to an account
    #[command(after_help = EXIT_CODES)]
    Credit(Payment),
    /// Move money to another account of the same currency: both sides or neither
    #[command(after_help = EXIT_CODES)]
    Transfer {
        #[command(flatten)]
        payment: Payment,
        /// The number of the account that gets the money. `--account` pays
        #[arg(long, value_name = "ACCOUNT")]
        to: u64,
    },
    /// Ask whether a payment would be declined whatever its amount
    #[command(after_help = EXIT_CODES)]
    Verify(Described),
    /// Debit money that the network has already moved. What the funds do not cover becomes arrears
    #[command(after_help = EXIT_CODES)]
    Post {
        #[command(flatten)]
        payment: Payment,
        /// The hold that was placed for it. It need not be open any more
        #[arg(long, value_parser = parse_id)]
        hold: Option<RequestId>,
        /// Leave the rest of the hold held, for further postings
        #[arg(long, requires = "hold")]
        keep_hold: bool,
    },
    /// Add a message or a clearing row to a purchase that has a life-cycle ID. It counts once, however often it is sent
    #[command(after_help = EXIT_CODES, allow_negative_numbers = true)]
    Event(event::Args),
    /// Note a refund that cannot be spent yet, or credit one that has cleared
    #[command(subcommand)]
    Refund(holds::Refund),
    /// Give back an authorization, hold, increase, capture or posting, or decline it if it has yet to arrive
    #[command(after_help = EXIT_CODES)]
    Reverse {
        #[command(flatten)]
        target: Target,
        /// The ID of what is to be given back
        #[arg(long, value_parser = parse_id)]
        id: RequestId,
        /// Let this much of a debit stand [default: nothing]
        #[arg(long, value_name = "AMOUNT")]
        leaving: Option<u64>,
    },
    /// Read an account's available balance
    #[command(after_help = EXIT_CODES)]
    Balance(Target),
    /// Place, increase, capture or release a hold
    #[command(subcommand)]
    Hold(holds::Hold),
    /// Freeze or close an account, cap its payments, or set its limit or currency
    #[command(subcommand)]
    Control(holds::Control),
    /// Read an account's posted balance, controls and open holds
    #[command(after_help = EXIT_CODES)]
    Statement(Target),
    /// Read or replace an account's profile
    #[command(after_help = EXIT_CODES)]
    Profile {
        #[command(flatten)]
        target: Target,
        /// Replace it with the bytes of this file
        #[arg(long, value_name = "FILE")]
        write: Option<PathBuf>,
        #[command(flatten)]
        retry: Retry,
    },
}

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The account's number
    #[arg(long)]
    account: u64,
    #[command(flatten)]
    asking: Asking,
}

/// Whom to ask, and how to show the answer.
#[derive(Debug, clap::Args)]
pub struct Asking {
    #[command(flatten)]
    cluster: ClusterFile,
    /// With no answer after this long, the outcome is `unknown`, or `unavailable` if it has not even connected
    #[arg(long, value_name = "MS", default_value_t = 2_000)]
    deadline_ms: u32,
    /// Print the answer as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Call {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    retry: Retry,
}

/// A call with the currency and the reference that a payment may have.
#[derive(Debug, clap::Args)]
pub struct Described {
    #[command(flatten)]
    call: Call,
    /// Its number in ISO 4217. If the account has another, the request is declined
    #[arg(long, value_parser = parse_currency)]
    currency: Option<Currency>,
    #[command(flatten)]
    reference: Reference,
}

#[derive(Debug, clap::Args)]
pub struct Reference {
    /// The acquirer's number for the purchase, of up to 12 characters, for the feed
    #[arg(long, value_name = "TEXT")]
    retrieval_number: Option<String>,
    /// The merchant's ID, of up to 15 characters, for the feed
    #[arg(long, value_name = "TEXT")]
    merchant: Option<String>,
    /// The merchant's name as the cardholder should see it, for the feed
    #[arg(long, value_name = "TEXT", value_parser = |name: &str| anyhow::Ok(Annotations::fitted_name(name)))]
    merchant_name: Option<String>,
    /// The merchant category code, for the feed
    #[arg(long, value_name = "CODE", value_parser = clap::value_parser!(u16).range(..=9_999))]
    category: Option<u16>,
}

#[derive(Debug, clap::Args)]
pub struct Payment {
    /// In minor units
    #[arg(long)]
    amount: u64,
    #[command(flatten)]
    described: Described,
}

#[derive(Debug, clap::Args)]
pub struct Retry {
    /// Retry an earlier request with its ID. It is applied at most once [default: a new ID]
    #[arg(long, value_parser = parse_id)]
    id: Option<RequestId>,
}

/// A command's request, and where it is to go.
type Ready<'a> = (&'a Asking, Order);

impl Retry {
    fn id(&self) -> RequestId {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        self.id.unwrap_or_else(|| RequestId::new(now.as_millis() as u64, rand::random()))
    }
}

impl Target {
    fn ready(&self, order: impl FnOnce(AccountId) -> Order) -> Ready<'_> {
        (&self.asking, order(AccountId(self.account)))
    }

    fn read(&self, kind: Kind) -> Ready<'_> {
        self.ready(|account| Order::read(kind, account))
    }
}

impl Call {
    fn instruct(&self, instruction: Instruction) -> Ready<'_> {
        self.target.ready(|account| Order::instruct(account, self.retry.id(), instruction))
    }
}

impl Reference {
    fn annotations(&self, currency: Option<Currency>) -> Annotations<'_> {
        Annotations {
            currency,
            retrieval_number: self.retrieval_number.as_deref().unwrap_or_default(),
            merchant: self.merchant.as_deref().unwrap_or_default(),
            merchant_name: self.merchant_name.as_deref().unwrap_or_default(),
            category: self.category,
            ..Annotations::default()
        }
    }
}

impl Described {
    fn ready(&self, order: impl FnOnce(AccountId, RequestId) -> Order) -> Ready<'_> {
        let annotations = self.reference.annotations(self.currency);
        self.call.target.ready(|account| order(account, self.call.retry.id()).annotated(&annotations))
    }

    fn instruct(&self, instruction: Instruction) -> Ready<'_> {
        self.ready(|account, id| Order::instruct(account, id, instruction))
    }
}

pub fn parse_currency(text: &str) -> Result<Currency, &'static str> {
    text.parse().ok().and_then(Currency::new).ok_or("give its number in ISO 4217, such as 978 for the euro")
}

pub fn parse_id(text: &str) -> Result<RequestId, &'static str> {
    text.parse().map(|Id(id)| id)
}

pub fn id_text(id: RequestId) -> String {
    Id(id).to_string()
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    let (asking, order) = prepare(command)?;
    let connection = asking.connect(order.request().kind_to_permit())?;
    Ok(asking.print(connection.ask(order)))
}

impl Asking {
    /// Connects with the least role that `kind` needs.
    fn connect(&self, kind: Kind) -> anyhow::Result<Connection> {
        let limit = Duration::from_millis(self.deadline_ms.into());
        let (deadline, cluster) = (Instant::now() + limit, self.cluster.load()?);
        let role = if kind.is_for_gateways() { Role::Gateway } else { Role::Issuer };
        let endpoints = Endpoints::follow(cluster.credentials_for(role)?, cluster.follow_gateways())?;
        let left = deadline.saturating_duration_since(Instant::now());
        let client = match Client::connect_within(endpoints, Options::default(), left) {
            Err(error @ client::Error::NoNodeServes(_)) => {
                eprintln!("{error}");
                None
            }
            connected => Some(connected?),
        };
        Ok(Connection { client, deadline })
    }

    fn print(&self, receipt: Receipt) -> ExitCode {
        say!("{}", if self.json { receipt.to_json().to_string() } else { receipt.to_string() });
        if let Some(error) = crate::output::failure() {
            // A retry needs the ID.
            tracing::error!("cannot write the answer ({error}), which was {}", receipt.to_json());
        }
        receipt.exit_code()
    }
}

/// A command's way to the cluster. Connecting and all its requests share one deadline.
struct Connection {
    /// `None` if no node serves.
    client: Option<Client>,
    deadline: Instant,
}

impl Connection {
    /// A client whose requests end by the deadline.
    fn client(&self) -> Option<Client> {
        Some(self.client.as_ref()?.with_timeout(self.deadline.checked_duration_since(Instant::now())?))
    }

    fn ask(&self, order: Order) -> Receipt {
        let reply = self.client().map(|client| client.send(order.request()).wait());
        Receipt { order, reply: reply.unwrap_or(Reply::Refused(Outcome::UNAVAILABLE)) }
    }
}

/// A gateway of `cluster`.
#[cfg(feature = "rigs")]
pub fn connect(cluster: &Cluster, credentials: client::Credentials) -> Result<Client, client::Error> {
    Client::connect(Endpoints::follow(credentials, cluster.follow_gateways())?, Options::default())
}

/// An issuer's gateway for a tool that sends a file, which waits for a node as long as it does for an answer.
pub fn connect_for_a_file(cluster: &Cluster) -> anyhow::Result<Client> {
    Ok(Client::connect_within(
        endpoints_for_a_file(cluster)?,
        Options::default(),
        admin::bulk::Sender::TIMEOUT,
    )?)
}

/// Where such a gateway connects.
pub fn endpoints_for_a_file(cluster: &Cluster) -> anyhow::Result<Endpoints> {
    let credentials = cluster.credentials_for(Role::Issuer)?.watch()?;
    Ok(Endpoints::follow(credentials, cluster.follow_gateways())?)
}

fn prepare(command: &Command) -> anyhow::Result<Ready<'_>> {
    Ok(match command {
        Command::Open { target, balance, limit, currency, profile, retry } => {
            let profile = profile.as_deref().map(read_profile).transpose()?.unwrap_or_default();
            let annotations = Annotations { currency: *currency, ..Annotations::default() };
            target.ready(|account| {
                Order::open(account, retry.id(), *balance, *limit, &profile).annotated(&annotations)
            })
        }
        Command::Authorize { payment, up_to } => {
            payment.described.ready(|account, id| Order::authorize(account, id, payment.amount, *up_to))
        }
        Command::Credit(payment) => {
            payment.described.ready(|account, id| Order::new(Kind::CREDIT, account, id, payment.amount))
        }
        Command::Transfer { payment, to } => {
            payment.described.instruct(Instruction::Transfer { to: AccountId(*to), amount: payment.amount })
        }
        Command::Verify(described) => described.instruct(Instruction::Verify),
        &Command::Post { ref payment, hold, keep_hold } => payment.described.instruct(Instruction::Post {
            amount: payment.amount,
            hold,
            is_final: !keep_hold,
        }),
        Command::Event(event) => event.prepare(),
        Command::Refund(refund) => refund.prepare(),
        Command::Reverse { target, id, leaving } => {
            target.ready(|account| Order::reverse(account, *id, leaving.unwrap_or_default()))
        }
        Command::Balance(target) => target.read(Kind::READ),
        Command::Hold(hold) => hold.prepare(),
        Command::Control(control) => control.prepare(),
        Command::Statement(target) => target.read(Kind::READ_FULL_STATEMENT),
        Command::Profile { target, write: None, retry } => {
            ensure!(
                retry.id.is_none(),
                "--id retries a change; add --write, or leave it out to read the profile"
            );
            target.read(Kind::READ_PROFILE)
        }
        Command::Profile { target, write: Some(file), retry } => {
            let profile = read_profile(file)?;
            target.ready(|account| Order::new(Kind::WRITE_PROFILE, account, retry.id(), 0).carrying(profile))
        }
    })
}

fn read_profile(file: &Path) -> anyhow::Result<Vec<u8>> {
    let profile = fs::read(file).with_context(|| format!("cannot read the profile in {}", file.display()))?;
    let most = Request::MAX_PROFILE_BYTES;
    ensure!(profile.len() <= most, "{} is too long for a profile; keep it to {most} bytes", file.display());
    ensure!(!profile.is_empty(), "{} is empty, and a profile has at least one byte", file.display());
    Ok(profile)
}
