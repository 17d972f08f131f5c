//! The choices that the ledger keeps under their exceptions' keys. It has only a digest of each, and no account's shard heeds them.
//!
//! They are those from before the upgrade from release 0.3 was finalized, and the dismissals of unknown cards, which have no account.
//! Each is *bound*, which is to say kept by its account's shard too, as soon as that can be done.

use anyhow::{Context, ensure};
use archive::Archive;
use types::{AccountId, Choice, ExceptionKey, Outcome, Resolution, ResolvingMode};

use super::catch_up::catch_up;
use super::command::{is_finalized, send_choices};
use super::unknown_cards::accounts_of;
use super::{Case, Cases, Sent};
use crate::bulk::Sender;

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
    let keys = [AccountId(0), card.key()].map(|account| Sent { account, ..sent.clone() }.key());
    let keys = std::collections::BTreeSet::from_iter(keys.into_iter().chain([sent.key()]));
    keep_by_key(
        sender,
        &Vec::from_iter(keys.into_iter().map(|key| Resolution { key, choice: Choice::Dismiss })),
    )?;
    Ok(accounts_of(sender, &[card])?[0])
}

/// Binds the archive's choices that have been carried out. Returns those that must wait for the upgrade to be finalized.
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
        cases.close(is_wanted, archive)?;
        anyhow::Ok(Vec::from_iter(
            cases.0.into_values().filter(|it| is_wanted(it) && !it.is_open && it.account.is_some()),
        ))
    };
    let due = closed_among(cases, sender)?;
    if due.is_empty() || !is_finalized(sender)? {
        return Ok(due);
    }
    // The archive may show a posting that a loss has taken.
    catch_up(sender, archive)?;
    let due = closed_among(Cases::gather(archive)?, sender)?;
    let choices =
        Vec::from_iter(due.iter().map(|case| (case.clone(), case.resolution.unwrap_or(case.own_choice()))));
    if let Some(outcome) =
        send_choices(sender, archive, ResolvingMode::Keep, &choices)?.into_iter().find_map(Result::err)
    {
        anyhow::bail!("the ledger cannot keep the earlier resolutions, as it answers `{outcome}`");
    }
    Ok(Vec::new())
}
