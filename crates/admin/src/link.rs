//! Links the cards of a CSV file to their accounts: `docs/gateways/cards.md`.
//!
//! A link is made once and never changes, so the file can be sent again at any time, and needs no bookmark. For the same reason
//! the whole file is checked before any card is linked: first by itself, and then against the ledger.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use client::{AccountId, CardId, CardKey, Client, FoundCard, Outcome, wait_for};
use serde::Serialize;

use crate::bulk::{
    Assurances, CardCheck, Columns, Line, LongAccounts, Observer, Pass, ROUNDED, Records, Screening, Sender,
    Settled, Source, is_longest_number,
};
use crate::exceptions::UnknownCards;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);
const BATCH_ROWS: usize = 16_384;
const ELSEWHERE: &str = "the card leads to another account";
const COLUMNS: Columns = Columns { required: &[&["card"], &["account"]], weighty: &[], optional: &[] };

/// What became of the rows. The last four add up to the first.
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
    /// Those that are right, and still to be linked.
    pub to_link: u64,
}

struct Link {
    line: Line,
    number: u64,
    account: AccountId,
}

/// A file of cards that has been checked against the ledger.
pub struct CardFile<'a, O> {
    source: Source<'a>,
    key: &'a CardKey,
    sender: Sender,
    observer: O,
    wrong: HashSet<Line>,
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

impl<'a, O: Observer> CardFile<'a, O> {
    /// Makes the first two passes, which change nothing, and tells `observer` of each wrong line.
    pub fn check(
        file: &'a Path,
        key: &'a CardKey,
        (given, card_check): (&Assurances, &CardCheck),
        mut sender: Sender,
        mut observer: O,
    ) -> anyhow::Result<Self> {
        let source = Source::at(file)?;
        let (disputed, long_accounts) = survey(&source, given, &mut observer)?;
        long_accounts.ensure_no_cards(card_check, &mut sender)?;
        let mut cards =
            Self { source, key, sender, observer, wrong: HashSet::new(), tally: Tally::default() };
        cards.in_batches(Pass::Checking, |cards, batch| cards.check_batch(batch, &disputed))?;
        Ok(cards)
    }

    /// How things stand.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Makes the last pass, which links every card whose line is right.
    pub fn link(mut self, unknown_cards: &UnknownCards) -> anyhow::Result<Tally> {
        register_key(self.sender.client(), self.key)?;
        // A card that is linked already is linked again, since an interrupted run may have left that unfinished.
        (self.tally.done_before, self.tally.to_link) = (0, 0);
        self.in_batches(Pass::Linking, |cards, batch| {
            let sound = batch.into_iter().filter(|(line, _)| !cards.wrong.contains(line));
            cards.link_batch(&Vec::from_iter(sound.filter_map(|(_, link)| link.ok())), unknown_cards)
        })?;
        Ok(self.tally)
    }

    fn in_batches(
        &mut self,
        pass: Pass,
        mut handle: impl FnMut(&mut Self, Vec<(Line, Result<Link, &'static str>)>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut records = Records::new(self.source.open()?, &COLUMNS)?;
        loop {
            let mut batch = Vec::new();
            while batch.len() < BATCH_ROWS
                && let Some(line) = records.advance()?
            {
                batch.push((line, Link::of(line, &records)));
            }
            self.source.check_unchanged()?;
            let is_last = batch.len() < BATCH_ROWS;
            handle(self, batch)?;
            if is_last {
                return Ok(());
            }
            self.observer.advanced(pass, self.source.share(&records));
        }
    }

    fn check_batch(
        &mut self,
        batch: Vec<(Line, Result<Link, &str>)>,
        disputed: &HashSet<u64>,
    ) -> anyhow::Result<()> {
        let links = Vec::from_iter(batch.iter().filter_map(|(_, link)| link.as_ref().ok()));
        // A link cannot be undone, and the card's shard cannot tell whether the account exists.
        let accounts = self.sender.settle(&links, |_| 0, |client, _, link| client.balance(link.account))?;
        let cards =
            find_cards(&mut self.sender, self.key, &Vec::from_iter(links.iter().map(|it| it.number)))?;
        let mut reads = accounts.into_iter().zip(cards);
        for (line, link) in batch {
            self.tally.rows += 1;
            match link.map(|link| (link, reads.next().expect("each link was looked up"))) {
                Err(why) => self.report(line, why),
                Ok((_, (account, _))) if !account.decision.is_ok() => {
                    self.report(line, "there is no such account")
                }
                Ok((link, (_, card))) => match card.link {
                    Some(linked) if linked.account == link.account => self.tally.done_before += 1,
                    Some(_) => self.report(line, ELSEWHERE),
                    None if disputed.contains(&link.number) => {
                        self.report(line, "another line gives this card to another account");
                    }
                    None => self.tally.to_link += 1,
                },
            }
        }
        Ok(())
    }

    fn link_batch(&mut self, batch: &[Link], unknown_cards: &UnknownCards) -> anyhow::Result<()> {
        // A card that an earlier key has linked keeps that link, and its block.
        let numbers = Vec::from_iter(batch.iter().map(|link| link.number));
        let cards = find_cards(&mut self.sender, self.key, &numbers)?;
        let sound = Vec::from_iter(batch.iter().zip(cards).map(|(link, card)| (link, card.id)));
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
                None => self.report(link.line, ELSEWHERE),
                Some(_) => linked.push((link, card, was_in_doubt)),
            }
        }
        for &(.., is_new) in &linked {
            *if is_new { &mut self.tally.linked } else { &mut self.tally.done_before } += 1;
        }
        // Whoever has a newer key may have found these cards unknown, and linked them too.
        ensure!(
            until_answered(|| wait_for(self.key.fit(self.sender.client())))
                .map_err(key_error)?
                .finds_every_card(),
            "the card key was changed meanwhile; run this again with the current file. A card that was also linked to \
             another account in that time counts as blocked, and must be replaced"
        );
        unknown_cards.forward(&mut self.sender, self.key, numbers)
    }

    fn report(&mut self, line: Line, why: &str) {
        self.tally.errors += 1;
        self.wrong.insert(line);
        self.observer.found(line, &why);
    }
}

impl Link {
    fn of(line: Line, row: &Records<File>) -> Result<Self, &'static str> {
        match (row.holder("card"), row.holder("account")) {
            _ if row.rounded_among(&["card", "account"]).is_some() => Err(ROUNDED),
            (None, _) => Err(
                "the card must be its whole number, with nothing but spaces or hyphens between the digits",
            ),
            (_, None) => {
                Err("the account must be its number in digits alone, with no point or separator of thousands")
            }
            (Some(card), Some(account)) if card == account => {
                Err("an account that has its card's number would disclose it")
            }
            (Some(number), Some(account)) => Ok(Self { line, number, account: AccountId(account) }),
        }
    }
}

/// The first pass. It finds the cards that the file gives to several accounts, and takes 16 bytes a row.
fn survey(
    source: &Source,
    given: &Assurances,
    observer: &mut impl Observer,
) -> anyhow::Result<(HashSet<u64>, LongAccounts)> {
    let mut records = Records::new(source.open()?, &COLUMNS)?;
    let (mut links, mut long_accounts) = (Vec::new(), LongAccounts::default());
    let mut screening = Screening::new(&records, &["card", "account"], given)?;
    while let Some(line) = records.advance()? {
        records.unended().map(|row| row.ensure_whole(|_, value| is_longest_number(value))).transpose()?;
        screening.add(&records);
        if let Ok(link) = Link::of(line, &records) {
            links.push((link.number, link.account));
            long_accounts.add(line, link.account);
        }
        if line.0.is_multiple_of(BATCH_ROWS as u64) {
            observer.advanced(Pass::Reading, source.share(&records));
        }
    }
    screening.finish(observer)?;
    links.sort_unstable();
    let disputed = links.windows(2).filter(|two| two[0].0 == two[1].0 && two[0].1 != two[1].1);
    Ok((disputed.map(|two| two[0].0).collect(), long_accounts))
}
