//! Links the cards of a CSV file to their accounts: `docs/cards.md`.
//!
//! A link is made once and never changes, so the file can be sent again at any time, and needs no bookmark.

use std::path::Path;

use anyhow::bail;
use client::{AccountId, CardId, CardKey, Outcome};
use serde::Serialize;

use crate::bulk::{Columns, Line, Observer, Pass, ROUNDED, Records, Sender, Source};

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
    card: CardId,
    account: AccountId,
}

struct Linker<O> {
    sender: Sender,
    observer: O,
    tally: Tally,
}

/// Links every row that is right, and tells `observer` of the others.
pub fn link_cards(
    file: &Path,
    key: &CardKey,
    sender: Sender,
    mut observer: impl Observer,
) -> anyhow::Result<Tally> {
    let source = Source::at(file)?;
    let mut records = Records::new(source.open()?, &COLUMNS)?;
    observer.passed_over(records.remarks());
    let (mut linker, mut batch) = (Linker { sender, observer, tally: Tally::default() }, Vec::new());
    while let Some(line) = records.advance()? {
        linker.tally.rows += 1;
        match records.parse("card").zip(records.parse("account")).filter(|_| records.miscount().is_none()) {
            None if records.is_rounded("card") || records.is_rounded("account") => {
                linker.report(line, ROUNDED)
            }
            None => linker.report(
                line,
                "it must have the header's fields, with the card and the account in digits alone",
            ),
            Some((card, account)) if card == account => {
                linker.report(line, "an account that has its card's number would disclose it");
            }
            Some((card, account)) => {
                batch.push(Link { line, card: key.card_id(card), account: AccountId(account) })
            }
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

impl<O: Observer> Linker<O> {
    fn link(&mut self, batch: &[Link]) -> anyhow::Result<()> {
        // A link cannot be undone, and the card's shard cannot tell whether the account exists.
        let reads = self.sender.settle(batch, |_| 0, |client, _, link| client.balance(link.account))?;
        let (sound, stray): (Vec<_>, Vec<_>) =
            batch.iter().zip(reads).partition(|(_, read)| read.decision.is_ok());
        stray.iter().for_each(|(link, _)| self.report(link.line, "there is no such account"));

        let sound = || sound.iter().map(|&(link, _)| link);
        let answers = self.sender.settle(
            sound(),
            |_| 0,
            |client, id, link| client.link_card(link.card, id, link.account),
        )?;
        let mut existing = Vec::new();
        for (link, answer) in sound().zip(answers) {
            match answer.decision.outcome {
                Outcome::OK => self.tally.linked += 1,
                Outcome::CARD_EXISTS => existing.push((link, answer.was_in_doubt)),
                outcome => bail!("line {}: the ledger declined it as `{outcome}`", link.line.0),
            }
        }

        let reads =
            self.sender.settle(&existing, |_| 0, |client, _, (link, _)| client.read_card(link.card))?;
        for (&(link, was_in_doubt), read) in existing.iter().zip(reads) {
            match read.decision.card().filter(|card| card.account == link.account) {
                None => self.report(link.line, "the card leads to another account"),
                Some(_) if was_in_doubt => self.tally.linked += 1,
                Some(_) => self.tally.done_before += 1,
            }
        }
        Ok(())
    }

    fn report(&mut self, line: Line, why: &str) {
        self.tally.errors += 1;
        self.observer.found(line, &why);
    }
}
