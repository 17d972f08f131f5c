//! `clockwork card`. A card's number is read from standard input, since arguments show in `ps` and in a shell's history.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use client::CardKey;
use edge::Order;
use edge::http::Card;
use types::{AccountId, CardId, CardRequest, Kind, Outcome};

use super::{Asking, EXIT_CODES, Retry, card_import};
use crate::output::say;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a new card key, for `edge --card-key`
    NewKey {
        /// It must not exist
        file: PathBuf,
    },
    /// Give a new card to an account, for good. To replace a card, link the new one and block the old
    #[command(after_help = EXIT_CODES)]
    Link {
        /// The account's number
        #[arg(long)]
        account: u64,
        #[command(flatten)]
        change: Change,
    },
    /// Link the cards of a CSV file
    Import(card_import::Args),
    /// Have new payments with a card declined
    #[command(after_help = EXIT_CODES)]
    Block(Change),
    /// End a block
    #[command(after_help = EXIT_CODES)]
    Unblock(Change),
    /// Show a card's ID and account, and whether it is blocked
    #[command(after_help = EXIT_CODES)]
    Show(Named),
}

#[derive(Debug, clap::Args)]
pub struct Named {
    /// The card key. The card's number is then read from standard input
    #[arg(long, value_name = "FILE", required_unless_present = "card")]
    card_key: Option<PathBuf>,
    /// The card's ID, in place of its number
    #[arg(long, value_name = "ID", conflicts_with = "card_key")]
    card: Option<Card>,
    #[command(flatten)]
    asking: Asking,
}

#[derive(Debug, clap::Args)]
pub struct Change {
    #[command(flatten)]
    named: Named,
    #[command(flatten)]
    retry: Retry,
}

pub fn run(command: &Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::NewKey { file } => {
            CardKey::create(file).with_context(|| format!("cannot create {}", file.display()))?;
            say!(
                "Wrote {}. Keep a copy apart from the backups: without it no card leads to its account.",
                file.display()
            );
            Ok(ExitCode::SUCCESS)
        }
        Command::Link { account, change } => {
            change.named.send(&change.retry, CardRequest::Link(AccountId(*account)))
        }
        Command::Import(args) => card_import::run(args),
        Command::Block(change) => change.named.send(&change.retry, CardRequest::Block),
        Command::Unblock(change) => change.named.send(&change.retry, CardRequest::Unblock),
        Command::Show(named) => named.send(&Retry { id: None }, CardRequest::Read),
    }
}

pub fn load_key(path: &Path) -> anyhow::Result<CardKey> {
    CardKey::load(path).with_context(|| format!("cannot read the card key in {}", path.display()))
}

impl Named {
    fn card_id(&self, asked: CardRequest) -> anyhow::Result<CardId> {
        let Some(key) = &self.card_key else { return Ok(self.card.expect("one of the two is required").0) };
        let (key, mut line) = (load_key(key)?, String::new());
        if io::stdin().is_terminal() {
            eprint!("The card's number: ");
        }
        io::stdin().read_line(&mut line)?;
        let number =
            line.trim().parse().ok().context("give the card's number on standard input, in digits alone")?;
        ensure!(
            asked != CardRequest::Link(AccountId(number)),
            "an account that has its card's number would disclose it"
        );
        Ok(key.card_id(number))
    }

    fn send(&self, retry: &Retry, asked: CardRequest) -> anyhow::Result<ExitCode> {
        let order = Order::about_card(self.card_id(asked)?, retry.id(), asked);
        let connection = self.asking.connect(order.request().kind)?;
        // A link cannot be undone, and the card's shard cannot tell whether the account exists.
        if let CardRequest::Link(account) = asked {
            let read = connection.ask(Order::read(Kind::READ, account));
            if read.reply.outcome() != Outcome::OK {
                return Ok(self.asking.print(read));
            }
        }
        Ok(self.asking.print(connection.ask(order)))
    }
}
