//! `clockwork card`. A card's number is read from standard input, since arguments show in `ps` and in a shell's history.

use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use admin::bulk::CardCheck;
use admin::exceptions::UnknownCards;
use admin::link::register_key;
use anyhow::{Context, anyhow, bail, ensure};
use archive::{Archive, Place};
use client::{CardKey, Client, FoundCard, Options, Reply, wait_for};
use config::Cluster;
use edge::Order;
use edge::http::Card;
use types::{AccountId, CardId, CardRequest, Kind, Outcome};

use super::receipt::Receipt;
use super::{Asking, Connection, EXIT_CODES, Retry, card_import, connect_for_a_file, endpoints_for_a_file};
use crate::cluster_file::ClusterFile;
use crate::commands::exceptions::{Books, RATE};
use crate::output::say;

const TIME_TO_SERVE_AGAIN: Duration = Duration::from_secs(10);
/// Far more than one number takes.
const MOST_INPUT_BYTES: u64 = 4_096;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a new card key, to be named as `card_key` in the cluster file
    NewKey {
        /// It must not exist
        file: PathBuf,
    },
    /// Add a new key to the cluster's key file. Cards keep their links and blocks, and new ones are linked under the new key
    ChangeKey {
        #[command(flatten)]
        cluster: ClusterFile,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Have a ledger that waits for a proof of its card key take this key without one. With a wrong key, blocked cards can be linked again
    TrustKey {
        #[command(flatten)]
        cluster: ClusterFile,
        #[command(flatten)]
        key: KeyFile,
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
pub struct KeyFile {
    /// The card key [default: the cluster file's]
    #[arg(long, value_name = "FILE")]
    card_key: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct LongAccountNumbers {
    // This lets an issuer whose accounts are numbered like cards use its files. It is off because a file with cards under the wrong
    // heading would then put them on every disk for good. See journal/decisions/doubtful-files.md.
    /// Take the file's accounts although they look like the numbers of cards. They reach the disks and the feed in the clear
    #[arg(long)]
    accounts_are_not_cards: bool,
}

impl LongAccountNumbers {
    /// A file of accounts needs no card key, so this host may lack it.
    pub fn check(&self, cluster: &Cluster, key: Option<&Path>) -> CardCheck {
        let takes_cards_for_accounts = cluster.allow_faults && cluster.card_key.is_none() && key.is_none();
        if self.accounts_are_not_cards || takes_cards_for_accounts {
            CardCheck::Skipped
        } else {
            CardCheck::With(load_key(cluster, key).ok().flatten())
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Named {
    #[command(flatten)]
    key: KeyFile,
    /// The card's ID [default: its number is read from standard input]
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
        Command::ChangeKey { cluster, key } => change_key(&cluster.load()?, key),
        Command::TrustKey { cluster, key } => trust_key(&cluster.load()?, key),
        Command::Link { account, change } => {
            change.named.send(&change.retry, CardRequest::Link(AccountId(*account)))
        }
        Command::Import(args) => card_import::run(args),
        Command::Block(change) => change.named.send(&change.retry, CardRequest::Block),
        Command::Unblock(change) => change.named.send(&change.retry, CardRequest::Unblock),
        Command::Show(named) => named.send(&Retry { id: None }, CardRequest::Read),
    }
}

/// The key in the file that `--card-key` gives, or else in the cluster file's, if there is one.
pub fn load_key(cluster: &Cluster, given: Option<&Path>) -> anyhow::Result<Option<CardKey>> {
    given.or(cluster.card_key.as_deref()).map(|path| read_key(path, CardKey::load)).transpose()
}

pub fn read_key<T>(path: &Path, read: fn(&Path) -> io::Result<T>) -> anyhow::Result<T> {
    read(path).with_context(|| format!("cannot use the card key in {}", path.display()))
}

impl KeyFile {
    pub fn path<'a>(&'a self, cluster: &'a Cluster) -> anyhow::Result<&'a Path> {
        self.card_key.as_deref().or(cluster.card_key.as_deref()).context(
            "there is no card key; make one with `clockwork card new-key`, and name it as `card_key` in the cluster file",
        )
    }

    pub fn load(&self, cluster: &Cluster) -> anyhow::Result<CardKey> {
        read_key(self.path(cluster)?, CardKey::load)
    }
}

fn change_key(cluster: &Cluster, file: &KeyFile) -> anyhow::Result<ExitCode> {
    let (path, client) = (file.path(cluster)?, connect_for_a_file(cluster)?);
    register_key(&client, &file.load(cluster)?)?;
    // The file comes first, so that the ledger never asks for a key that nobody has.
    register_key(&client, &read_key(path, CardKey::change)?)?;
    say!(
        "Added a key to {}. Copy the file to every host that has the card key, and to wherever you keep its spare.\n\
         Until a host has it, its edge serves the cards that were linked before, and refuses any other.",
        path.display()
    );
    Ok(ExitCode::SUCCESS)
}

fn trust_key(cluster: &Cluster, file: &KeyFile) -> anyhow::Result<ExitCode> {
    let path = file.path(cluster)?;
    let key = read_key(path, CardKey::load)?;
    match wait_for(key.register_proven(&connect_for_a_file(cluster)?)) {
        Ok(()) => say!("The ledger knows the key in {}, and refuses any other.", path.display()),
        Err(Outcome::WRONG_CARD_KEY) => {
            bail!("the ledger has another key already; use the cluster's current copy")
        }
        Err(refusal) => bail!("the cluster said `{refusal}`; run this again"),
    }
    Ok(ExitCode::SUCCESS)
}

/// A loss may have taken a key's fingerprint, and left that key's cards on other shards. An older file would then pass for current.
pub fn restore_fingerprints(cluster: &Cluster) {
    let restore = || {
        let Some(key) = load_key(cluster, None)? else { return anyhow::Ok(()) };
        let client = Client::connect(endpoints_for_a_file(cluster)?, Options::default())?;
        let client = client.with_timeout(TIME_TO_SERVE_AGAIN);
        let refused = |refusal| anyhow!("the cluster said `{refusal}`");
        // Without the first fingerprint, nothing shows that this is the cluster's key.
        if wait_for(CardKey::is_in_use(&client)).map_err(refused)? {
            wait_for(key.register(&client)).map_err(refused)?;
        }
        Ok(())
    };
    if let Err(error) = restore() {
        tracing::warn!(
            "the ledger may have lost a fingerprint of the card key, and this command cannot put it back: {error:#}; run \
             `clockwork card import` with the current key before any older copy is used"
        );
    }
}

fn read_number() -> anyhow::Result<u64> {
    let mut text = String::new();
    let read = if io::stdin().is_terminal() {
        eprint!("The card's number: ");
        io::stdin().read_line(&mut text)
    } else {
        io::stdin().take(MOST_INPUT_BYTES).read_to_string(&mut text)
    };
    let is_whole = (read.context("cannot read the card's number")? as u64) < MOST_INPUT_BYTES;
    let text = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        is_whole && !text.contains(['\n', '\r']),
        "this command takes one card's number, and its input has more, so nothing was done; run it once for each \
         card, or link many with `clockwork card import`"
    );
    text.parse().ok().context("give the card's number on standard input, in digits alone")
}

/// The card with this number, and what each key links it to.
fn find_card(
    connection: &Connection,
    key: &CardKey,
    number: u64,
    asked: CardRequest,
) -> Result<(FoundCard, Vec<FoundCard>), Outcome> {
    let client = || connection.client().ok_or(Outcome::UNAVAILABLE);
    if let CardRequest::Link(_) = asked {
        wait_for(key.register_for(number, &client()?))?;
    }
    let reader = client()?;
    let links = wait_for(key.read_links(number, |card| reader.read_card(card)))?;
    Ok((wait_for(key.fit(&client()?))?.vouch_for(FoundCard::among(links.clone()))?, links))
}

/// The cards that exceptions name. A card must be linked even while the archive is away.
pub(super) fn unknown_cards(cluster: &Cluster, key: &CardKey) -> UnknownCards {
    let read = |name: &String| UnknownCards::read(&Archive::at(Place::at(name)?), key);
    let found = cluster.archive.as_ref().map(read).transpose().inspect_err(|error| {
        tracing::warn!(
            "{error:#}; if a card has exceptions from before a change of key, link it again later"
        );
    });
    found.ok().flatten().unwrap_or_default()
}

impl Named {
    fn send(&self, retry: &Retry, asked: CardRequest) -> anyhow::Result<ExitCode> {
        let connect = || self.asking.connect(asked.request(CardId(0), retry.id(), &mut [0; 8]).kind);
        let (mut numbered, mut links) = (None, Vec::new());
        let (connection, card) = match self.card {
            Some(Card(card)) => (connect()?, Ok(FoundCard { id: card, link: None })),
            None => {
                let (key, number) = (self.key.load(&self.asking.cluster.load()?)?, read_number()?);
                ensure!(
                    asked != CardRequest::Link(AccountId(number)),
                    "an account that has its card's number would disclose it"
                );
                let connection = connect()?;
                let card = find_card(&connection, &key, number, asked).map(|(card, all)| {
                    links = all;
                    card
                });
                numbered = Some((key, number));
                (connection, card)
            }
        };
        let order = Order::about_card(card.map_or(CardId(0), |it| it.id), retry.id(), asked);
        if let Err(refusal) = card {
            return Ok(self.asking.print(Receipt { order, reply: Reply::Refused(refusal) }));
        }
        // A link cannot be undone, and the card's shard cannot tell whether the account exists.
        if let CardRequest::Link(account) = asked {
            let read = connection.ask(Order::read(Kind::READ, account));
            if read.reply.outcome() != Outcome::OK {
                return Ok(self.asking.print(read));
            }
        }
        // A gateway may have stored any of the number's IDs. A link to another account is never unblocked with it.
        let account = card.ok().and_then(|it| it.link).map(|it| it.account);
        let goes_along = |other: &&FoundCard| match (asked, other.link) {
            (CardRequest::Block, Some(_)) => true,
            (CardRequest::Unblock, Some(link)) => Some(link.account) == account,
            _ => false,
        };
        for other in links.iter().filter(goes_along).filter(|it| Ok(it.id) != card.map(|it| it.id)) {
            let receipt = connection.ask(Order::about_card(other.id, retry.id(), asked));
            if receipt.reply.outcome() != Outcome::OK {
                return Ok(self.asking.print(receipt));
            }
        }
        let mut receipt = connection.ask(order);
        // The number's links count together, and the read is of only one.
        if let (CardRequest::Read, Ok(FoundCard { link: Some(link), .. }), Reply::Decided(read)) =
            (asked, card, &mut receipt.reply)
            && link.is_blocked
        {
            read.payload.clear();
            link.encode(&mut read.payload);
        }
        let is_linked = [Outcome::OK, Outcome::CARD_EXISTS].contains(&receipt.reply.outcome());
        if let (CardRequest::Link(_), true, Some((key, number))) = (asked, is_linked, numbered) {
            let cluster = self.asking.cluster.load()?;
            let cards = unknown_cards(&cluster, &key);
            if !cards.is_empty() {
                cards.forward(&mut Books::sender(&cluster, RATE)?, &key, [number])?;
            }
        }
        Ok(self.asking.print(receipt))
    }
}
