//! The choices that the ledger keeps under their exceptions' keys. It has only a digest of each, and no account's shard heeds them.
//!
//! They are those from before the upgrade from release 0.3 was finalized, and the dismissals of unknown cards, which have no account.
//! Each is *bound*, which is to say kept by its account's shard too, as soon as that can be done.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, anyhow, ensure};
use archive::Archive;
use client::wait_for;
use types::{
    AccountId, CardId, Choice, ExceptionKey, Outcome, RequestId, Resolution, Resolving, ResolvingMode,
};

use super::catch_up::catch_up;
use super::command::{is_finalized, send_choices};
use super::reasons::is_lasting;
use super::unknown_cards::{accounts_of, newer_id};
use super::{Case, Cases, Sent};
use crate::bulk::Sender;
use crate::clear::account_of_each_shard;
use crate::link::until_answered;

/// The [digest](Resolution::digest) of the choice that is kept under each key, if any is.
pub(crate) fn digests_by_key(sender: &mut Sender, keys: &[ExceptionKey]) -> anyhow::Result<Vec<Option<u64>>> {
    let reads = sender.settle(keys, |_| 0, |client, _, key| client.read_card(key.card()))?;
    Ok(reads.iter().map(|read| read.decision.card().map(|card| card.account.0)).collect())
}

/// Has the ledger keep each choice, unless another came first.
pub(super) fn keep_by_key(sender: &mut Sender, resolutions: &[Resolution]) -> anyhow::Result<()> {
    let answers = sender.settle(resolutions, |_| 0, |client, id, &it| client.resolve(id, it))?;
    for outcome in answers.iter().map(|answer| answer.decision.outcome) {
        let stands = [Outcome::OK, Outcome::ALREADY_RESOLVED].contains(&outcome);
        ensure!(stands, "the ledger cannot keep the choice, as it answers `{outcome}`");
    }
    Ok(())
}

/// Keeps the dismissal where `clear` and the edges look once they have found the card. Returns the card's account if it has been linked
/// meanwhile, in which case one of them may have looked too early.
pub(super) fn dismiss_unknown_card(sender: &mut Sender, sent: &Sent) -> anyhow::Result<Option<AccountId>> {
    let card = sent.exception.card.context("an exception has neither an account nor a card")?;
    ensure!(
        tell_every_shard(sender, &[sent])? && mark_card(sender, card, sent)?,
        "it is still open, since a shard has no memory left for the choice, and the others may now list its event as `id_conflict`; raise `account_memory`, and run this again"
    );
    dismiss_under_keys(sender, card, sent)?;
    Ok(accounts_of(sender, &[card])?[0])
}

/// Gives the card a dismissal that its account has taken, since that alone would make an exception of each repeat by the card.
pub(super) fn dismiss_linked_card(sender: &mut Sender, card: CardId, sent: &Sent) -> anyhow::Result<()> {
    mark_card(sender, card, sent)?;
    dismiss_under_keys(sender, card, sent)?;
    let newer = newer_id(sender, card)?;
    finish_links(sender, newer.map(|linked| (card, linked)))
}

fn dismiss_under_keys(sender: &mut Sender, card: CardId, sent: &Sent) -> anyhow::Result<()> {
    let keys = [AccountId(0), card.key()].map(|account| Sent { account, ..sent.clone() }.key());
    let keys = BTreeSet::from_iter(keys.into_iter().chain([sent.key()]));
    keep_by_key(
        sender,
        &Vec::from_iter(keys.into_iter().map(|key| Resolution { key, choice: Choice::Dismiss })),
    )
}

/// Has the card's own shard tell the edges that it [has dismissals](CardId::ask_for_dismissals). Returns whether there was room.
fn mark_card(sender: &mut Sender, card: CardId, sent: &Sent) -> anyhow::Result<bool> {
    // It has no key, since the feed must not call the exception bound.
    Ok(!needs_a_mark(sent) || keep_dismissals(sender, &[(card.key(), ExceptionKey(0), sent.clone())])?)
}

/// Has every account take these events of unknown cards for conflicts. Neither a bare link nor one under a newer key would tell the right one.
/// Returns whether all shards had room.
fn tell_every_shard(sender: &mut Sender, dismissed: &[&Sent]) -> anyhow::Result<bool> {
    let events =
        Vec::from_iter(dismissed.iter().filter(|it| needs_a_mark(it) && it.exception.note.is_empty()));
    let mut told = BTreeMap::new();
    // A split may come between the search and the command.
    while !events.is_empty()
        && let shards = account_of_each_shard(sender)?
        && shards != told
    {
        let all = Vec::from_iter(
            shards
                .values()
                .flat_map(|&it| events.iter().map(move |&&sent| (it, ExceptionKey(0), sent.clone()))),
        );
        if !send_dismissals(sender, ResolvingMode::KeepForAll, &all)? {
            return Ok(false);
        }
        told = shards;
    }
    Ok(true)
}

/// Whether the card's account might apply the event. A conflict may have been with another account's.
fn needs_a_mark(sent: &Sent) -> bool {
    !is_lasting(sent.exception.reason) || sent.exception.reason == Outcome::ID_CONFLICT
}

/// Has the shards keep those of these dismissals that they lack, since release 0.3 made them or a loss has taken them. Returns whether all had room.
fn mend_marks(sender: &mut Sender, cases: &[Case]) -> anyhow::Result<bool> {
    let cases = cases.iter().filter(|it| needs_a_mark(&it.sent));
    let cards = Vec::from_iter(cases.filter_map(|it| Some((it.sent.exception.card?, &it.sent))));
    let mut kept = HashSet::new();
    for card in marked_among(sender, cards.iter().map(|it| it.0))? {
        let found = until_answered(|| wait_for(sender.client().dismissals_of(card)));
        let found = found
            .map_err(|it| anyhow!("a card's dismissals cannot be read, as the ledger answers `{it}`"))?;
        kept.extend(found.into_iter().map(|(currency, it)| (card, it.card, it.purchase, it.event, currency)));
    }
    let mut had_room = tell_every_shard(sender, &Vec::from_iter(cards.iter().map(|it| it.1)))?;
    for (card, it) in cards {
        if !kept.contains(&(card, it.exception.card_digest(), it.purchase, it.exception.event, it.currency()))
        {
            had_room &= mark_card(sender, card, it)?;
        }
    }
    Ok(had_room)
}

/// Those of the cards that have dismissals.
fn marked_among(sender: &mut Sender, cards: impl Iterator<Item = CardId>) -> anyhow::Result<Vec<CardId>> {
    let cards = BTreeSet::from_iter(cards);
    let marks =
        sender.settle(&cards, |_| 0, |client, _, it| client.send(it.ask_for_dismissals(&mut [0; _])))?;
    Ok(cards.into_iter().zip(marks).filter(|(_, mark)| mark.decision.balance != 0).map(|it| it.0).collect())
}

/// Has the account of each of these cards keep what was dismissed while the card was unknown, for each purchase that `is_wanted`.
/// This needs no archive.
pub(crate) fn hand_over_dismissals(
    sender: &mut Sender,
    cards: impl IntoIterator<Item = (CardId, AccountId)>,
    is_wanted: impl Fn(RequestId) -> bool,
) -> anyhow::Result<()> {
    let accounts = BTreeMap::from_iter(cards);
    for card in marked_among(sender, accounts.keys().copied())? {
        let hand_over = || wait_for(sender.client().hand_over_dismissals(card, accounts[&card], &is_wanted));
        until_answered(hand_over).map_err(not_handed_over)?;
    }
    Ok(())
}

/// [Finishes the link](client::Client::finish_link) of many cards. Each pair is one of a card's IDs, and the one under which it is linked.
pub(crate) fn finish_links(
    sender: &mut Sender,
    cards: impl IntoIterator<Item = (CardId, CardId)>,
) -> anyhow::Result<()> {
    let linked = BTreeMap::from_iter(cards);
    for card in marked_among(sender, linked.keys().copied())? {
        until_answered(|| wait_for(sender.client().finish_link(linked[&card], vec![card])))
            .map_err(not_handed_over)?;
    }
    Ok(())
}

fn not_handed_over(outcome: Outcome) -> anyhow::Error {
    anyhow!(
        "an account cannot take what was dismissed with its card, as the ledger answers `{outcome}`; run this again"
    )
}

/// Has the shard of each account keep the dismissal of its event. Returns whether all had room.
pub(crate) fn keep_dismissals(
    sender: &mut Sender,
    dismissals: &[(AccountId, ExceptionKey, Sent)],
) -> anyhow::Result<bool> {
    send_dismissals(sender, ResolvingMode::Keep, dismissals)
}

fn send_dismissals(
    sender: &mut Sender,
    mode: ResolvingMode,
    dismissals: &[(AccountId, ExceptionKey, Sent)],
) -> anyhow::Result<bool> {
    let answers = sender.settle(
        dismissals,
        |_| 0,
        |client, id, &(account, key, ref sent)| {
            let resolution = Resolution { key, choice: Choice::Dismiss };
            let command = Resolving::new(mode, resolution, sent.purchase, &sent.exception);
            client.with_annotations(&sent.reference()).send(command.request(account, id, &mut Vec::new()))
        },
    )?;
    Ok(answers.iter().all(|it| it.decision.outcome != Outcome::LEDGER_FULL))
}

/// Binds the archive's choices that have been carried out. Returns those that must wait for memory, or for the upgrade to be finalized.
/// It asks for a way to the cluster only if some choice is not bound.
pub fn bind_choices_by_key(
    archive: &Archive,
    connect: impl FnOnce() -> anyhow::Result<Sender>,
) -> anyhow::Result<Vec<Case>> {
    bind(|case| case.is_unbound() && case.resolution.is_some(), archive, connect)
}

/// Has the feed say which unknown cards' events have been applied since, as an archiver cannot read cards to see that.
pub fn tell_of_linked_cards(
    archive: &Archive,
    connect: impl FnOnce() -> anyhow::Result<Sender>,
) -> anyhow::Result<()> {
    bind(|case| case.is_unbound() && case.resolution.is_none(), archive, connect).map(drop)
}

fn bind(
    is_wanted: fn(&Case) -> bool,
    archive: &Archive,
    connect: impl FnOnce() -> anyhow::Result<Sender>,
) -> anyhow::Result<Vec<Case>> {
    let cases = Cases::gather(archive)?;
    if !cases.0.values().any(is_wanted) {
        return Ok(Vec::new());
    }
    let sender = &mut connect()?;
    let closed_among = |mut cases: Cases, sender: &Sender| {
        cases.find_accounts(is_wanted, || Ok(sender.clone()))?;
        // An event that has only become another exception has not been applied.
        let has_choices = cases.0.values().filter(|it| is_wanted(it)).all(|it| it.resolution.is_some());
        cases.close(if has_choices { is_wanted } else { |_| true }, archive)?;
        let is_done = |it: &Case| if has_choices { !it.is_open } else { cases.is_finished(it.key) };
        let done = cases.0.values().filter(|it| is_wanted(it) && is_done(it)).cloned();
        anyhow::Ok(done.partition::<Vec<_>, _>(|it| it.account.is_some()))
    };
    let (due, without_accounts) = closed_among(cases, sender)?;
    if !is_finalized(sender)? {
        return Ok(due);
    }
    let mut waiting = if mend_marks(sender, &without_accounts)? { Vec::new() } else { without_accounts };
    if due.is_empty() {
        return Ok(waiting);
    }
    // The archive may show a posting that a loss has taken.
    catch_up(sender, archive)?;
    let (due, _) = closed_among(Cases::gather(archive)?, sender)?;
    let choices =
        Vec::from_iter(due.iter().map(|case| (case.clone(), case.resolution.unwrap_or(case.own_choice()))));
    for (case, ending) in due.into_iter().zip(send_choices(sender, archive, ResolvingMode::Keep, &choices)?) {
        match ending {
            Ok(_) => {}
            Err(Outcome::LEDGER_FULL) => waiting.push(case),
            Err(outcome) => {
                anyhow::bail!("the ledger cannot keep the earlier resolutions, as it answers `{outcome}`")
            }
        }
    }
    Ok(waiting)
}
