//! Giving the shards the choices that the ledger keeps only [under their keys](super::by_key): Rule 12 of purchases.
//!
//! Only the archive has such a choice's event. So each is *bound*, which is to say kept by its account's shard too. Binding ends by
//! telling every shard where that archive begins, since it may have let earlier choices expire.

use anyhow::{bail, ensure};
use archive::Archive;
use client::Decision;
use types::{Annotations, Choice, Outcome, Resolving, ResolvingMode};

use super::catch_up::catch_up;
use super::command::{is_finalized, send_choices, send_to_every_shard};
use super::dismissals::tell_every_shard;
use super::{Case, Cases};
use crate::bulk::{Sender, patiently};

pub(super) const FINALIZE: &str = "run `clockwork upgrade --finalize` first";

/// Fails unless every shard then heeds all earlier choices by itself. Whatever posts rows or makes choices begins with this.
pub fn complete_binding(sender: &mut Sender, archive: &Archive) -> anyhow::Result<()> {
    ensure!(
        is_finalized(sender)?,
        "nothing was done, since the cluster uses an earlier release's rules; {FINALIZE}"
    );
    let has_ended = has_binding_ended(sender)?;
    if !has_ended {
        catch_up(sender, archive)?;
    }
    let waiting = bind_choices_by_key(archive, || Ok(sender.clone()))?.len();
    ensure!(
        waiting == 0,
        "a shard has no memory left for {waiting} earlier resolutions, and so might post their events; raise `account_memory`, and run this again"
    );
    if !has_ended {
        // It is read last, so that it covers an expiry during the binding.
        let since = patiently(|| archive.read(|view| view.coverage()))?.since;
        tell_shards(sender, ResolvingMode::EndBinding, since.map_or(0, |it| it.millis()))?;
    }
    Ok(())
}

/// Ends the binding of a cluster that has never had an archive, and so has had no choice.
pub fn forgo_binding(sender: &mut Sender) -> anyhow::Result<()> {
    tell_shards(sender, ResolvingMode::EndBinding, 0).map(drop)
}

fn has_binding_ended(sender: &mut Sender) -> anyhow::Result<bool> {
    Ok(tell_shards(sender, ResolvingMode::AskIfBound, 0)?.iter().all(|it| Resolving::is_bound(&it.payload)))
}

fn tell_shards(sender: &mut Sender, mode: ResolvingMode, millis: u64) -> anyhow::Result<Vec<Decision>> {
    send_to_every_shard(sender, &[(Resolving::without_exception(mode, millis), Annotations::default())])
}

/// Binds the archive's choices that have been carried out. Returns those that must wait for memory, or for the upgrade to be finalized.
/// It asks for a way to the cluster only if some choice is not bound.
pub(super) fn bind_choices_by_key(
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
        anyhow::Ok(Vec::from_iter(cases.0.values().filter(|it| is_wanted(it) && is_done(it)).cloned()))
    };
    let done = closed_among(cases, sender)?;
    if !is_finalized(sender)? {
        return Ok(done);
    }
    // An earlier release may have told no shard of these, and a loss may have taken one from a shard.
    let on_cards =
        done.iter().filter(|it| it.resolution == Some(Choice::Dismiss) && it.sent.exception.card.is_some());
    if !tell_every_shard(sender, &Vec::from_iter(on_cards.map(|it| &it.sent)))? {
        return Ok(done);
    } else if done.iter().all(|it| it.account.is_none()) {
        return Ok(Vec::new());
    }
    // The archive may show a posting that a loss has taken.
    catch_up(sender, archive)?;
    let mut due = closed_among(Cases::gather(archive)?, sender)?;
    due.retain(|it| it.account.is_some());
    let choices =
        Vec::from_iter(due.iter().map(|case| (case.clone(), case.resolution.unwrap_or(case.own_choice()))));
    let mut waiting = Vec::new();
    for (case, ending) in due.into_iter().zip(send_choices(sender, archive, ResolvingMode::Keep, &choices)?) {
        match ending {
            Ok(_) => {}
            Err(Outcome::LEDGER_FULL) => waiting.push(case),
            Err(outcome) => {
                bail!("the ledger cannot keep the earlier resolutions, as it answers `{outcome}`")
            }
        }
    }
    Ok(waiting)
}
