//! Links the cards of a CSV file to their accounts: `docs/gateways/cards.md`.
//!
//! A link is made once and never changes, so the file can be sent again at any time, and needs no bookmark.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use client::{AccountId, CardId, CardKey, Client, FoundCard, Outcome, wait_for};
use serde::Serialize;

use crate::bulk::{Columns, Line, Observer, Pass, ROUNDED, Records, Sender, Settled, Source};
use crate::exceptions::{UnknownCards, finish_links};

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);
const BATCH_ROWS: usize = 16_384;
const COLUMNS: Columns = Columns { required: &[&["card"], &["account"]], weighty: &[], optional: &[] };

/// What became of the rows. The last three add up to the first.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    /// All but the header and blank lines.
    pub rows: u64,
    /// Those that this run linked.
    pub linked: u64,
    /// Those whose card led to their account already.
    pub done_before: u64,
    /// Those that are wrong.
    pub errors: u64,
}

struct Link {
    line: Line,
    number: u64,
    account: AccountId,
}

struct Linker<'a, O> {
    key: &'a CardKey,
    unknown_cards: &'a UnknownCards,
    sender: Sender,
    observer: O,
    tally: Tally,
}

/// The card with each of these numbers. It fails rather than call a card unknown that another key may have linked.
pub fn find_cards(sender: &mut Sender, key: &CardKey, numbers: &[u64]) -> anyhow::Result<Vec<FoundCard>> {
    if numbers.is_empty() {
        return Ok(Vec::new());
    }
    let ids = Vec::from_iter(numbers.iter().flat_map(|&number| key.card_ids(number)));
    let reads = sender.settle(&ids, |_| 0, |client, _, &card| client.read_card(card))?;
    let found = |(&id, read): (&CardId, &Settled)| FoundCard { id, link: read.decision.card() };
    let keys = ids.len() / numbers.len();
    let of_each = ids.chunks(keys).zip(reads.chunks(keys));
    let cards = of_each.map(|(ids, reads)| FoundCard::among(ids.iter().zip(reads).map(found))).collect();
    let fit = until_answered(|| wait_for(key.fit(sender.client()))).map_err(key_error)?;
    if fit.finds_every_card() { Ok(cards) } else { Err(key_error(Outcome::WRONG_CARD_KEY)) }
}

/// Fails unless cards may be linked under `key`, and has the ledger refuse any file that lacks it from then on.
pub fn register_key(client: &Client, key: &CardKey) -> anyhow::Result<()> {
    until_answered(|| wait_for(key.register(client))).map_err(key_error)
}

/// Repeats an attempt while the cluster cannot answer.
pub(crate) fn until_answered<T>(attempt: impl Fn() -> Result<T, Outcome>) -> Result<T, Outcome> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(Outcome::UNAVAILABLE | Outcome::OVERLOADED) if began.elapsed() < Sender::TIMEOUT => {
                thread::sleep(BETWEEN_ATTEMPTS);
            }
            result => return result,
        }
    }
}

fn key_error(refusal: Outcome) -> anyhow::Error {
    match refusal {
        Outcome::WRONG_CARD_KEY => anyhow!("wrong card key: {}", CardKey::ADVICE),
        _ => anyhow!("cannot compare the card key with the cluster's: `{refusal}`; see `clockwork status`"),
    }
}

/// Links every row that is right, and tells `observer` of the others.
pub fn link_cards(
    file: &Path,
    key: &CardKey,
    unknown_cards: &UnknownCards,
    sender: Sender,
    mut observer: impl Observer,
) -> anyhow::Result<Tally> {
    let source = Source::at(file)?;
    let mut records = Records::new(source.open()?, &COLUMNS)?;
    observer.passed_over(records.remarks());
    register_key(sender.client(), key)?;
    let (mut linker, mut batch) =
        (Linker { key, unknown_cards, sender, observer, tally: Tally::default() }, Vec::new());
    while let Some(line) = records.advance()? {
        linker.tally.rows += 1;
        match records.parse("card").zip(records.parse("account")).filter(|_| records.miscount().is_none()) {
            None if records.rounded_among(&["card", "account"]).is_some() => linker.report(line, ROUNDED),
            None => linker.report(
                line,
                "it must have the header's fields, with the card and the account in digits alone",
            ),
            Some((card, account)) if card == account => {
                linker.report(line, "an account that has its card's number would disclose it");
            }
            Some((card, account)) => batch.push(Link { line, number: card, account: AccountId(account) }),
        }
        if batch.len() == BATCH_ROWS {
            linker.link(&std::mem::take(&mut batch))?;
            linker.observer.advanced(Pass::Linking, source.share(&records));
        }
    }
    linker.link(&batch)?;
    source.check_unchanged()?;
    Ok(linker.tally)
}

impl<O: Observer> Linker<'_, O> {
    fn link(&mut self, batch: &[Link]) -> anyhow::Result<()> {
        // A link cannot be undone, and the card's shard cannot tell whether the account exists.
        let reads = self.sender.settle(batch, |_| 0, |client, _, link| client.balance(link.account))?;
        let (sound, stray): (Vec<_>, Vec<_>) =
            batch.iter().zip(reads).partition(|(_, read)| read.decision.is_ok());
        stray.iter().for_each(|(link, _)| self.report(link.line, "there is no such account"));

        // A card that an earlier key has linked keeps that link, and its block.
        let numbers = Vec::from_iter(sound.iter().map(|(link, _)| link.number));
        let cards = find_cards(&mut self.sender, self.key, &numbers)?;
        let sound = Vec::from_iter(sound.iter().zip(cards).map(|(&(link, _), card)| (link, card.id)));
        let answers = self.sender.settle(
            &sound,
            |_| 0,
            |client, id, &(link, card)| {
                client.send(types::CardRequest::Link(link.account).request(card, id, &mut [0; _]))
            },
        )?;
        let (mut existing, mut linked) = (Vec::new(), Vec::new());
        for (&(link, card), answer) in sound.iter().zip(answers) {
            match answer.decision.outcome {
                Outcome::OK => linked.push((link, card, true)),
                Outcome::CARD_EXISTS => existing.push((link, card, answer.was_in_doubt)),
                outcome => bail!("line {}: the ledger declined it as `{outcome}`", link.line.0),
            }
        }

        let reads =
            self.sender.settle(&existing, |_| 0, |client, _, &(_, card, _)| client.read_card(card))?;
        for (&(link, card, was_in_doubt), read) in existing.iter().zip(reads) {
            match read.decision.card().filter(|card| card.account == link.account) {
                None => self.report(link.line, "the card leads to another account"),
                Some(_) => linked.push((link, card, was_in_doubt)),
            }
        }
        for &(.., is_new) in &linked {
            *if is_new { &mut self.tally.linked } else { &mut self.tally.done_before } += 1;
        }
        let cards =
            linked.iter().flat_map(|&(it, card, _)| self.key.card_ids(it.number).map(move |id| (id, card)));
        finish_links(&mut self.sender, cards)?;
        // Whoever has a newer key may have found these cards unknown, and linked them too.
        ensure!(
            until_answered(|| wait_for(self.key.fit(self.sender.client())))
                .map_err(key_error)?
                .finds_every_card(),
            "the card key was changed meanwhile; run this again with the current file. A card that was also linked to \
             another account in that time counts as blocked, and must be replaced"
        );
        self.unknown_cards.forward(&mut self.sender, self.key, numbers)
    }

    fn report(&mut self, line: Line, why: &str) {
        self.tally.errors += 1;
        self.observer.found(line, &why);
    }
}
