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

/// Binds the archive's choices that have been carried out. The event of an unknown card that has been applied since counts as one.
/// Returns those that must wait for the upgrade to be finalized. It asks for a way to the cluster only if some choice is not bound.
pub fn bind_choices_by_key(
    archive: &Archive,
    connect: impl FnOnce() -> anyhow::Result<Sender>,
) -> anyhow::Result<Vec<Case>> {
    let mut cases = Cases::gather(archive)?;
    if !cases.0.values().any(Case::is_unbound) {
        return Ok(Vec::new());
    }
    let sender = &mut connect()?;
    let due = cases.due_for_binding(archive, sender)?;
    if due.is_empty() || !is_finalized(sender)? {
        return Ok(due);
    }
    // The archive may show a posting that a loss has taken.
    catch_up(sender, archive)?;
    let due = Cases::gather(archive)?.due_for_binding(archive, sender)?;
    let choices =
        Vec::from_iter(due.iter().map(|case| (case.clone(), case.resolution.unwrap_or(case.own_choice()))));
    if let Some(outcome) =
        send_choices(sender, archive, ResolvingMode::Keep, &choices)?.into_iter().find_map(Result::err)
    {
        anyhow::bail!("the ledger cannot keep the earlier resolutions, as it answers `{outcome}`");
    }
    Ok(Vec::new())
}

impl Cases {
    fn due_for_binding(&mut self, archive: &Archive, sender: &Sender) -> anyhow::Result<Vec<Case>> {
        self.find_accounts(Case::is_unbound, || Ok(sender.clone()))?;
        self.close(Case::is_unbound, archive)?;
        Ok(self
            .0
            .values()
            .filter(|it| it.is_unbound() && !it.is_open && it.account.is_some())
            .cloned()
            .collect())
    }
}
