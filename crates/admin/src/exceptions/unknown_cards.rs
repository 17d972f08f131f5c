//! Finding the account of an exception whose card was unknown.
//!
//! The exception has the card's ID under the key that was newest then. If the key is changed before the card is linked, the link has
//! another ID, and only the card's number leads from one to the other. So a command that has the number leaves a *forwarding link*.
//!
//! That is under an ID of its own. Under the old ID itself, an edge with an outdated key would find the card without its block.
//!
//! An edge or a program that links a card has no list of exceptions, and leaves none. Only the event itself then leads to the account.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use anyhow::ensure;
use archive::{Archive, Query, View};
use client::CardKey;
use types::{AccountId, CardId, Fact, Outcome, UnixTime};
use xxhash_rust::xxh3::xxh3_128;

use super::{Case, Sent, await_archive};
use crate::bulk::{Sender, patiently};
use crate::link::find_cards;

const TIME_TO_CATCH_UP: Duration = Duration::from_secs(5);
/// How long after a change of key a sender that had compared its file before may still record an older ID.
const MOST_LAG: Duration = Duration::from_secs(3_600);

/// The cards of the archive's exceptions.
#[derive(Debug, Default)]
pub struct UnknownCards(HashSet<CardId>);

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
            Ok(Self(cards))
        };
        Ok(patiently(|| archive.read(gather))?)
    }

    /// Whether there is nothing to forward.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Leaves a forwarding link for each of them that is among these cards' numbers, and has been linked.
    pub fn forward(
        &self,
        sender: &mut Sender,
        key: &CardKey,
        numbers: impl IntoIterator<Item = u64>,
    ) -> anyhow::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let unknown_ids = |number| key.card_ids(number).filter(|card| self.0.contains(card));
        let numbers = BTreeSet::from_iter(numbers.into_iter().filter(|&it| unknown_ids(it).next().is_some()));
        let (numbers, mut wanted) = (Vec::from_iter(numbers), Vec::new());
        for (&number, found) in numbers.iter().zip(find_cards(sender, key, &numbers)?) {
            let Some(link) = found.link else { continue };
            let former = unknown_ids(number).filter(|&card| card != found.id);
            wanted.extend(former.map(|card| (forwarding_id(card), link.account)));
        }
        let answers = sender.settle(
            &wanted,
            |_| 0,
            |client, id, &(card, account)| client.link_card(card, id, account),
        )?;
        for outcome in answers.iter().map(|answer| answer.decision.outcome) {
            let is_linked = [Outcome::OK, Outcome::CARD_EXISTS].contains(&outcome);
            ensure!(
                is_linked,
                "the ledger cannot give an exception its card's account, as it answers `{outcome}`"
            );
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

/// An account that has had this very event, if the card key has changed since its card was unknown. It then reads all changes since.
pub(super) fn applied_after_change_of_key(
    archive: &Archive,
    case: &Case,
) -> anyhow::Result<Option<AccountId>> {
    let sent = Fact::of(case.sent.exception.event);
    let search = |view: &View| {
        let (mut found, first_seen) = (None, view.earliest_beside(case.first_seen));
        let since = UnixTime(first_seen.0.saturating_sub(MOST_LAG.as_nanos() as u64));
        if has_key_changed(view, view.earliest_beside(since))? {
            view.for_each_change(first_seen..UnixTime(u64::MAX), |change| {
                if change.id == case.sent.purchase && change.fact().is_some_and(|it| it.is_same_event(&sent))
                {
                    found = Some(change.account);
                }
            })?;
        }
        Ok(found)
    };
    Ok(patiently(|| archive.read(search))?)
}

fn has_key_changed(view: &View, since: UnixTime) -> Result<bool, archive::ArchiveError> {
    let query = Query::new(Some(since), None, None, None).expect("it has no limit to be wrong");
    for card in CardKey::cards_of_changes() {
        let page = view.transactions(card.key(), &query, view.coverage()?)?;
        if !page.changes.is_empty() || page.next.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn forwarding_id(card: CardId) -> CardId {
    CardId(xxh3_128(&card.0.to_le_bytes()))
}
