//! `clockwork open`, `authorize`, `credit`, `reverse`, `balance` and `profile`: one request each.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, ensure};
use client::{Client, Credentials, Endpoints, Options, Pending, Reply, Role};
use config::Cluster;
use serde_json::json;
use wire::{AccountId, Outcome, Request, RequestId};

use crate::cluster_file::ClusterFile;
use crate::output::say;

const EXIT_CODES: &str = "Exits with 0 if the outcome is `ok`, 3 if declined, 4 if refused and 5 if unknown.";
const DECLINED: u8 = 3;
const REFUSED: u8 = 4;
const UNKNOWN: u8 = 5;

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
        /// A file with its profile
        #[arg(long, value_name = "FILE")]
        profile: Option<PathBuf>,
        #[command(flatten)]
        retry: Retry,
    },
    /// Debit an account, if its balance stays at or above its limit
    #[command(after_help = EXIT_CODES)]
    Authorize(Payment),
    /// Add to an account
    #[command(after_help = EXIT_CODES)]
    Credit(Payment),
    /// Give back an authorization, or have it declined if it has not arrived yet
    #[command(after_help = EXIT_CODES)]
    Reverse {
        #[command(flatten)]
        target: Target,
        /// The authorization's ID
        #[arg(long, value_parser = parse_id)]
        id: RequestId,
    },
    /// Read an account's balance
    #[command(after_help = EXIT_CODES)]
    Balance(Target),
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
    #[command(flatten)]
    cluster: ClusterFile,
    /// The account's number
    #[arg(long)]
    account: u64,
    /// With no answer after this long, the outcome is `unknown`
    #[arg(long, value_name = "MS", default_value_t = 2_000)]
    deadline_ms: u32,
    /// Print the answer as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Payment {
    #[command(flatten)]
    target: Target,
    /// In minor units
    #[arg(long)]
    amount: u64,
    #[command(flatten)]
    retry: Retry,
}

#[derive(Debug, clap::Args)]
pub struct Retry {
    /// Retry an earlier request with its ID. It is applied at most once [default: a new ID]
    #[arg(long, value_parser = parse_id)]
    id: Option<RequestId>,
}

impl Command {
    /// The least that its request needs.
    fn role(&self) -> Role {
        match self {
            Self::Authorize(_) | Self::Reverse { .. } | Self::Balance(_) => Role::Gateway,
            Self::Open { .. } | Self::Credit(_) | Self::Profile { .. } => Role::Issuer,
        }
    }
}

/// Dashes are allowed, so that a UUIDv7 can be pasted.
fn parse_id(text: &str) -> Result<RequestId, &'static str> {
    let digits = Some(text.replace('-', "")).filter(|digits| digits.len() == 32);
    let id = digits.and_then(|digits| u128::from_str_radix(&digits, 16).ok());
    id.map(RequestId).ok_or("an ID has 32 hexadecimal digits")
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    let (Command::Open { target, .. }
    | Command::Authorize(Payment { target, .. })
    | Command::Credit(Payment { target, .. })
    | Command::Reverse { target, .. }
    | Command::Balance(target)
    | Command::Profile { target, .. }) = command;
    let cluster = &target.cluster.load()?;
    let receipt = match connect(cluster, cluster.credentials_for(command.role())?) {
        Ok(client) => {
            let client = client.with_timeout(Duration::from_millis(target.deadline_ms.into()));
            let (id, pending) = send(command, &client, AccountId(target.account))?;
            Receipt { id, reply: pending.wait() }
        }
        Err(error @ client::Error::NoNodeServes(_)) => {
            eprintln!("{error}");
            Receipt { id: None, reply: Reply::Refused(Outcome::UNAVAILABLE) }
        }
        Err(error) => return Err(error.into()),
    };
    say!("{}", if target.json { receipt.to_json().to_string() } else { receipt.to_string() });
    Ok(receipt.exit_code())
}

/// A gateway of `cluster`.
pub fn connect(cluster: &Cluster, credentials: Credentials) -> Result<Client, client::Error> {
    let addresses = cluster.nodes.iter().map(|node| &node.gateways);
    Client::connect(Endpoints::resolve(credentials, cluster.grid, addresses)?, Options::default())
}

/// Sends the request, and gives its ID unless it is a read.
fn send(
    command: &Command,
    client: &Client,
    account: AccountId,
) -> anyhow::Result<(Option<RequestId>, Pending)> {
    let with_id = |retry: &Retry, send: &dyn Fn(RequestId) -> Pending| {
        let id = retry.id.unwrap_or_else(|| client.new_id());
        (Some(id), send(id))
    };
    Ok(match command {
        Command::Open { balance, limit, profile, retry, .. } => {
            let profile = profile.as_deref().map(read_profile).transpose()?.unwrap_or_default();
            with_id(retry, &|id| client.open(account, id, *balance, *limit, &profile))
        }
        Command::Authorize(payment) => {
            with_id(&payment.retry, &|id| client.authorize(account, id, payment.amount))
        }
        Command::Credit(payment) => with_id(&payment.retry, &|id| client.credit(account, id, payment.amount)),
        Command::Reverse { id, .. } => (Some(*id), client.reverse(account, *id)),
        Command::Balance(_) => (None, client.balance(account)),
        Command::Profile { write: None, .. } => (None, client.read_profile(account)),
        Command::Profile { write: Some(file), retry, .. } => {
            let profile = read_profile(file)?;
            with_id(retry, &|id| client.write_profile(account, id, &profile))
        }
    })
}

fn read_profile(file: &Path) -> anyhow::Result<Vec<u8>> {
    let profile = fs::read(file).with_context(|| format!("cannot read the profile in {}", file.display()))?;
    let most = Request::MAX_PROFILE_BYTES;
    ensure!(profile.len() <= most, "{} is too long for a profile; keep it to {most} bytes", file.display());
    Ok(profile)
}

/// How a request ended, and the ID by which it can be retried.
struct Receipt {
    id: Option<RequestId>,
    reply: Reply,
}

impl Receipt {
    fn id(&self) -> Option<String> {
        self.id.map(|id| format!("{:032x}", id.0))
    }

    fn exit_code(&self) -> ExitCode {
        match &self.reply {
            Reply::Decided(decision) if decision.is_ok() => ExitCode::SUCCESS,
            Reply::Decided(_) => DECLINED.into(),
            Reply::Refused(_) => REFUSED.into(),
            Reply::Unknown => UNKNOWN.into(),
        }
    }

    fn to_json(&self) -> serde_json::Value {
        let (class, outcome, decision) = match &self.reply {
            Reply::Decided(decision) => ("decided", decision.outcome, Some(decision)),
            Reply::Refused(outcome) => ("refused", *outcome, None),
            Reply::Unknown => ("unknown", Outcome::UNKNOWN, None),
        };
        json!({
            "outcome": outcome.to_string(),
            "class": class,
            "id": self.id(),
            "balance": decision.map(|decision| decision.balance),
            "slot": decision.map(|decision| decision.position.slot),
            "place": decision.map(|decision| decision.position.place),
            "profile": decision.filter(|it| !it.profile.is_empty()).map(|it| hex::encode(&it.profile)),
        })
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.reply {
            Reply::Decided(decision) => {
                let client::Decision { outcome, position, balance, profile, .. } = decision;
                writeln!(f, "outcome   {outcome}{}", if decision.is_ok() { "" } else { " (declined)" })?;
                write!(f, "balance   {balance}\nposition  slot {}, place {}", position.slot, position.place)?;
                if !profile.is_empty() {
                    write!(f, "\nprofile   {}", hex::encode(profile))?;
                }
            }
            Reply::Refused(outcome) => {
                write!(f, "outcome   {outcome} (refused: this attempt had no effect)")?
            }
            Reply::Unknown => {
                write!(f, "outcome   unknown (it may have been applied: retry with the same --id)")?
            }
        }
        self.id().map_or(Ok(()), |id| write!(f, "\nid        {id}"))
    }
}
