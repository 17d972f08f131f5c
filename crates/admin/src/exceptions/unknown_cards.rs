//! Finding the account of an exception whose card was unknown.
//!
//! The exception has the card's ID under the key that was newest then. If the key is changed before the card is linked, the link has
//! another ID, and only the card's number leads from one to the other. So a command that has the number leaves a *forwarding link*.
//!
//! That link is under an ID of its own. Under the old ID itself, an edge with an outdated key would find the card without its block.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use anyhow::ensure;
use archive::{Archive, Place, View};
use client::CardKey;
use types::{AccountId, CardId, Outcome};
use xxhash_rust::xxh3::xxh3_128;

use super::{Sent, await_archive, bind_choices_by_key};
use crate::bulk::{Sender, patiently};
use crate::link::find_cards;

const TIME_TO_CATCH_UP: Duration = Duration::from_secs(5);

/// The cards of the archive's exceptions.
#[derive(Debug, Default)]
pub struct UnknownCards {
    cards: HashSet<CardId>,
    archive: Option<Place>,
}

impl UnknownCards {
    /// It reads nothing unless `key` has been changed.
    pub fn read(archive: &Archive, key: &CardKey) -> anyhow::Result<Self> {
        if key.card_ids(0).count() == 1 {
            return Ok(Self::default());
        }
        // The next command forwards whatever an archive that is away lacks.
        _ = await_archive(archive, TIME_TO_CATCH_UP)?;
        let gather = |view: &View| {
            let mut cards = HashSet::new();
            view.for_each_exception(|change| {
                cards.extend(Sent::of(change).and_then(|it| it.exception.card))
            })?;
            Ok(Self { cards, archive: Some(archive.place().clone()) })
        };
        Ok(patiently(|| archive.read(gather))?)
    }

    /// Whether there is nothing to forward.
    pub fn is_empty(&self) -> bool {
        self.cards.is_empty()
    }

    /// Leaves a forwarding link for each of them that is among these cards' numbers, and has been linked. Its account then gets its dismissals.
    pub fn forward(
        &self,
        sender: &mut Sender,
        key: &CardKey,
        numbers: impl IntoIterator<Item = u64>,
    ) -> anyhow::Result<()> {
        let Some(archive) = self.archive.as_ref().filter(|_| !self.is_empty()) else { return Ok(()) };
        let unknown_ids = |number| key.card_ids(number).filter(|card| self.cards.contains(card));
        let numbers = BTreeSet::from_iter(numbers.into_iter().filter(|&it| unknown_ids(it).next().is_some()));
        let (numbers, mut wanted) = (Vec::from_iter(numbers), Vec::new());
        for (&number, found) in numbers.iter().zip(find_cards(sender, key, &numbers)?) {
            let others = unknown_ids(number).filter(|&card| card != found.id);
            wanted.extend(others.filter_map(|card| Some((card, found.link?.account))));
        }
        let answers = sender.settle(
            &wanted,
            |_| 0,
            |client, id, &(card, account)| client.link_card(forwarding_id(card), id, account),
        )?;
        for outcome in answers.iter().map(|answer| answer.decision.outcome) {
            let is_linked = [Outcome::OK, Outcome::CARD_EXISTS].contains(&outcome);
            ensure!(
                is_linked,
                "the ledger cannot give an exception its card's account, as it answers `{outcome}`"
            );
        }
        if !wanted.is_empty() {
            bind_choices_by_key(&Archive::at(archive.clone()), || Ok(sender.clone()))?;
        }
        Ok(())
    }
}

/// The account that each card leads to now.
pub(super) fn accounts_of(sender: &mut Sender, cards: &[CardId]) -> anyhow::Result<Vec<Option<AccountId>>> {
    let ids = Vec::from_iter(cards.iter().flat_map(|&card| [card, forwarding_id(card)]));
    let reads = sender.settle(&ids, |_| 0, |client, _, &card| client.read_card(card))?;
    Ok(reads.chunks(2).map(|both| both.iter().find_map(|it| Some(it.decision.card()?.account))).collect())
}

fn forwarding_id(card: CardId) -> CardId {
    CardId(xxh3_128(&card.0.to_le_bytes()))
}
