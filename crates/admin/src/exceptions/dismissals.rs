//! The dismissal of an event whose card is unknown: Rule 11 of purchases.
//!
//! Any account may get that card, and nobody need be able to say which has. So every shard keeps the dismissal, for that exact event.
//! Cards, links and edges keep nothing. The exception is closed only once every shard has it. Until then it stays listed, and the
//! shards that have it can do no worse than leave its event to a person.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use archive::Archive;
use types::{AccountId, CardId, Choice, ExceptionKey, Outcome, Resolution, Resolving, ResolvingMode};

use super::by_key::{digests_by_key, keep_by_key};
use super::command::{send_as_is, send_to_every_shard};
use super::unknown_cards::accounts_of;
use super::{Case, Cases, Sent};
use crate::bulk::{Sender, patiently};

/// Returns the card's account if it has been linked meanwhile, in which case the event may have been applied there.
pub(super) fn dismiss_unknown_card(sender: &mut Sender, sent: &Sent) -> anyhow::Result<Option<AccountId>> {
    let card = sent.exception.card.context("an exception has neither an account nor a card")?;
    ensure!(
        tell_every_shard(sender, &[sent])?,
        "it is still open, since a shard has no memory left for the choice, and the others may now list its event as `id_conflict`; raise `account_memory`, and run this again"
    );
    close_on_its_card(sender, card, sent)?;
    Ok(accounts_of(sender, &[card])?[0])
}

/// Takes a dismissed event off the list, whoever has recorded it on this `card`. `clear` does so under account 0, and an edge under the card's key.
pub(super) fn close_on_its_card(sender: &mut Sender, card: CardId, sent: &Sent) -> anyhow::Result<()> {
    let keys = [AccountId(0), card.key(), sent.account].map(|account| Sent { account, ..sent.clone() }.key());
    keep_by_key(sender, &Vec::from_iter(BTreeSet::from(keys).into_iter().map(dismissal)))
}

/// Has every shard keep the dismissals of these events. Returns whether all had room.
pub(super) fn tell_every_shard(sender: &mut Sender, dismissed: &[&Sent]) -> anyhow::Result<bool> {
    let command = |sent: &Sent| {
        Resolving::new(ResolvingMode::KeepForAll, dismissal(ExceptionKey(0)), sent.purchase, &sent.exception)
    };
    let commands = Vec::from_iter(dismissed.iter().map(|sent| (command(sent), sent.reference())));
    Ok(send_to_every_shard(sender, &commands)?.iter().all(|it| it.outcome != Outcome::LEDGER_FULL))
}

fn dismissal(key: ExceptionKey) -> Resolution {
    Resolution { key, choice: Choice::Dismiss }
}

impl Cases {
    /// The open exceptions whose events have been dismissed before, as on another card or under another card key. It asks for a way to
    /// the cluster only if the archive does not reach back to one of them.
    pub fn dismissed_before(
        &self,
        archive: &Archive,
        connect: impl FnOnce() -> anyhow::Result<Sender>,
    ) -> anyhow::Result<BTreeSet<ExceptionKey>> {
        let mut dismissed = BTreeMap::<_, Vec<&Case>>::new();
        for case in self.0.values().filter(|it| it.resolution == Some(Choice::Dismiss)) {
            dismissed.entry((case.sent.purchase, case.sent.exception.event)).or_default().push(case);
        }
        let is_listed = |case: &&Case| {
            let alike = dismissed.get(&(case.sent.purchase, case.sent.exception.event));
            alike.is_some_and(|alike| alike.iter().any(|it| it.may_be(case)))
        };
        let (listed, mut others): (Vec<_>, Vec<_>) = self.open().into_iter().partition(is_listed);
        let mut found = BTreeSet::from_iter(listed.iter().map(|it| it.key));
        let coverage = patiently(|| archive.read(|view| view.coverage()))?;
        others.retain(|it| coverage.begins_too_late_for(it.sent.purchase));
        if !others.is_empty() {
            found.extend(dismissed_in_the_ledger(&mut connect()?, &others)?);
        }
        Ok(found)
    }
}

fn dismissed_in_the_ledger(sender: &mut Sender, cases: &[&Case]) -> anyhow::Result<Vec<ExceptionKey>> {
    // A row that named no currency is the row in its account's, but has another key.
    let keys_of =
        |&&Case { key, ref sent, .. }: &&Case| [key, sent.exception.key(sent.account, sent.purchase, None)];
    let keys = Vec::from_iter(cases.iter().flat_map(keys_of));
    let digests = keys.iter().zip(digests_by_key(sender, &keys)?);
    let by_key =
        BTreeSet::from_iter(digests.filter(|&(&key, it)| it == Some(dismissal(key).digest())).map(|it| it.0));
    let reads = cases.iter().map(|it| {
        let account = it.account.unwrap_or(it.sent.account);
        (account, it.command(ResolvingMode::Read, Choice::Dismiss), it.sent.reference())
    });
    let answers = send_as_is(sender, &Vec::from_iter(reads))?;
    let found = cases.iter().zip(answers).filter(|(case, answer)| {
        keys_of(case).iter().any(|key| by_key.contains(key))
            || Resolution::in_answer(&answer.payload) == Some(dismissal(case.key))
    });
    Ok(found.map(|(case, _)| case.key).collect())
}
