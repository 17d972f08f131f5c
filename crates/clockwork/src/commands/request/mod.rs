//! `clockwork open`, `authorize`, `credit`, `reverse`, `balance`, `profile` and the rest: one request each.

mod cards;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, ensure};
use client::{Client, Credentials, Endpoints, Options, Pending, Reply, Role};
use config::Cluster;
use serde_json::json;
use types::{AccountId, Outcome, Request, RequestId, Statement};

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
    /// Give back an authorization, hold, increase or capture, or decline it if it has yet to arrive
    #[command(after_help = EXIT_CODES)]
    Reverse {
        #[command(flatten)]
        target: Target,
        /// The ID of what is to be given back
        #[arg(long, value_parser = parse_id)]
        id: RequestId,
    },
    /// Read an account's available balance
    #[command(after_help = EXIT_CODES)]
    Balance(Target),
    /// Place, increase, capture or release a hold
    #[command(subcommand)]
    Hold(cards::Hold),
    /// Freeze or unfreeze an account, cap its payments, or change its limit
    #[command(subcommand)]
    Control(cards::Control),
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
            Self::Authorize { .. } | Self::Hold(_) | Self::Reverse { .. } | Self::Balance(_) => Role::Gateway,
            Self::Open { .. }
            | Self::Credit(_)
            | Self::Profile { .. }
            | Self::Control(_)
            | Self::Statement(_) => Role::Issuer,
        }
    }

    fn target(&self) -> &Target {
        match self {
            Self::Authorize { payment, .. } | Self::Credit(payment) => &payment.target,
            Self::Open { target, .. } | Self::Reverse { target, .. } | Self::Profile { target, .. } => target,
            Self::Balance(target) | Self::Statement(target) => target,
            Self::Hold(hold) => &hold.parts().0.target,
            Self::Control(control) => &control.parts().0.target,
        }
    }
}

/// Dashes are allowed, so that a UUIDv7 can be pasted.
fn parse_id(text: &str) -> Result<RequestId, &'static str> {
    let digits = Some(text.replace('-', "")).filter(|digits| digits.len() == 32);
    let id = digits.and_then(|digits| u128::from_str_radix(&digits, 16).ok());
    id.map(RequestId).ok_or("an ID has 32 hexadecimal digits")
}

fn id_text(id: RequestId) -> String {
    format!("{:032x}", id.0)
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    let target = command.target();
    let cluster = &target.cluster.load()?;
    let receipt = match connect(cluster, cluster.credentials_for(command.role())?) {
        Ok(client) => {
            let client = client.with_timeout(Duration::from_millis(target.deadline_ms.into()));
            let (id, pending) = send(command, &client, AccountId(target.account))?;
            Receipt { id, reply: pending.wait(), command }
        }
        Err(error @ client::Error::NoNodeServes(_)) => {
            eprintln!("{error}");
            Receipt { id: None, reply: Reply::Refused(Outcome::UNAVAILABLE), command }
        }
        Err(error) => return Err(error.into()),
    };
    say!("{}", if target.json { receipt.to_json().to_string() } else { receipt.to_string() });
    Ok(receipt.exit_code())
}

/// A gateway of `cluster`.
pub fn connect(cluster: &Cluster, credentials: Credentials) -> Result<Client, client::Error> {
    Client::connect(Endpoints::follow(credentials, cluster.follow_gateways())?, Options::default())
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
    let instruct = |(call, instruction): (&cards::Call, _)| {
        with_id(&call.retry, &|id| client.instruct(account, id, instruction))
    };
    Ok(match command {
        Command::Open { balance, limit, profile, retry, .. } => {
            let profile = profile.as_deref().map(read_profile).transpose()?.unwrap_or_default();
            with_id(retry, &|id| client.open(account, id, *balance, *limit, &profile))
        }
        Command::Authorize { payment, up_to: true } => {
            with_id(&payment.retry, &|id| client.authorize_up_to(account, id, payment.amount))
        }
        Command::Authorize { payment, up_to: false } => {
            with_id(&payment.retry, &|id| client.authorize(account, id, payment.amount))
        }
        Command::Credit(payment) => with_id(&payment.retry, &|id| client.credit(account, id, payment.amount)),
        Command::Reverse { id, .. } => (Some(*id), client.reverse(account, *id)),
        Command::Balance(_) => (None, client.balance(account)),
        Command::Hold(hold) => instruct(hold.parts()),
        Command::Control(control) => instruct(control.parts()),
        Command::Statement(_) => (None, client.read_statement(account)),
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
struct Receipt<'a> {
    command: &'a Command,
    id: Option<RequestId>,
    reply: Reply,
}

/// What an answer contains besides the balance. The request decides which of these that is.
#[derive(Default)]
struct Payload {
    /// In hexadecimal.
    profile: Option<String>,
    statement: Option<Statement>,
    amount: Option<u64>,
}

impl Receipt<'_> {
    fn payload(&self) -> Payload {
        match (&self.reply, self.command) {
            (Reply::Decided(decision), Command::Profile { .. }) => {
                let profile = (!decision.payload.is_empty()).then(|| hex::encode(&decision.payload));
                Payload { profile, ..Payload::default() }
            }
            (Reply::Decided(decision), _) => {
                Payload { profile: None, statement: decision.statement(), amount: decision.amount() }
            }
            _ => Payload::default(),
        }
    }

    fn id(&self) -> Option<String> {
        self.id.map(id_text)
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
        let (class, decision) = match &self.reply {
            Reply::Decided(decision) => ("decided", Some(decision)),
            Reply::Refused(_) => ("refused", None),
            Reply::Unknown => ("unknown", None),
        };
        let Payload { profile, statement, amount } = self.payload();
        json!({
            "outcome": self.reply.outcome().to_string(),
            "class": class,
            "id": self.id(),
            "balance": decision.map(|decision| decision.balance),
            "slot": decision.map(|decision| decision.position.slot),
            "place": decision.map(|decision| decision.position.place),
            "amount": amount,
            "profile": profile,
            "statement": statement.as_ref().map(cards::statement_json),
        })
    }
}

impl fmt::Display for Receipt<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.reply {
            Reply::Decided(decision) => {
                let client::Decision { outcome, position, balance, .. } = decision;
                writeln!(f, "outcome   {outcome}{}", if decision.is_ok() { "" } else { " (declined)" })?;
                write!(f, "balance   {balance}\nposition  slot {}, place {}", position.slot, position.place)?;
                let Payload { profile, statement, amount } = self.payload();
                let lines = amount
                    .map(|amount| format!("amount    {amount}"))
                    .into_iter()
                    .chain(profile.map(|profile| format!("profile   {profile}")));
                for line in lines.chain(statement.iter().flat_map(cards::statement_lines)) {
                    write!(f, "\n{line}")?;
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
