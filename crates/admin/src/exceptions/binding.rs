//! Giving the shards the choices that the ledger keeps only [under their keys](super::by_key): Rule 12 of purchases.
//!
//! Only the archive has such a choice's event. So each is *bound*, which is to say kept by its account's shard too. The shards count
//! these choices. If the archive names fewer, it has lost some, and binding ends by telling every shard where that archive begins.

use anyhow::{Context, bail, ensure};
use archive::Archive;
use types::{Annotations, Choice, FenceState, Outcome, Resolution, Resolving, ResolvingMode};

use super::by_key::digests_by_key;
use super::catch_up::catch_up;
use super::command::{send_choices, send_to_every_shard};
use super::dismissals::tell_every_shard;
use super::{Case, Cases};
use crate::bulk::{Sender, patiently};

/// Fails unless every shard then heeds all earlier choices by itself. Whatever posts rows or makes choices begins with this.
pub fn complete_binding(sender: &mut Sender, archive: &Archive) -> anyhow::Result<()> {
    let fence = tell_shards(sender, ResolvingMode::AskIfBound, 0)?;
    if !fence.is_bound {
        catch_up(sender, archive)?;
    }
    // Whatever is counted here is bound below, or has expired, which takes that too.
    let is_in_doubt = !fence.is_bound || fence.has_floor;
    let named = if is_in_doubt { count_named(sender, archive)? } else { 0 };
    let waiting = bind_choices_by_key(archive, || Ok(sender.clone()))?.len();
    ensure!(
        waiting == 0,
        "a shard has no memory left for {waiting} earlier resolutions, and so might post their events; raise `account_memory`, and run this again"
    );
    if is_in_doubt && !end_binding_if_all_are(named, sender)? && !fence.is_bound {
        // It is read last, so that it covers an expiry during the binding.
        let since = patiently(|| archive.read(|view| view.coverage()))?.since;
        tell_shards(sender, ResolvingMode::EndBinding, since.map_or(0, |it| it.millis()))?;
    }
    Ok(())
}

/// The same without an archive, which will do only if the ledger has no such choice. That a shard is bound proves nothing, since
/// release 0.5 ended the binding without an archive.
pub fn complete_binding_without_archive(sender: &mut Sender) -> anyhow::Result<()> {
    ensure!(
        end_binding_if_all_are(0, sender)?,
        "the ledger has resolutions of an earlier release, whose events only the archive has; give --archive"
    );
    Ok(())
}

/// How many of the ledger's choices by key the archive has, with their events.
fn count_named(sender: &mut Sender, archive: &Archive) -> anyhow::Result<u64> {
    let resolved = |case: Case| Some(Resolution { key: case.key, choice: case.resolution? });
    let named = Vec::from_iter(Cases::gather(archive)?.0.into_values().filter_map(resolved));
    let kept = digests_by_key(sender, &Vec::from_iter(named.iter().map(|it| it.key)))?;
    Ok(named.iter().zip(kept).filter(|(it, kept)| *kept == Some(it.digest())).count() as u64)
}

/// Takes the fence away if the ledger has no more choices than were `named`. It counts last, so that a new one can hide no old one.
fn end_binding_if_all_are(named: u64, sender: &mut Sender) -> anyhow::Result<bool> {
    let has_all = tell_shards(sender, ResolvingMode::AskIfBound, 0)?.choices_by_key <= named;
    if has_all && tell_shards(sender, ResolvingMode::EndBinding, 0)?.has_floor {
        tell_shards(sender, ResolvingMode::LiftFloor, 0)?;
    }
    Ok(has_all)
}

/// Returns the state of all shards together.
fn tell_shards(sender: &mut Sender, mode: ResolvingMode, millis: u64) -> anyhow::Result<FenceState> {
    let command = (Resolving::without_exception(mode, millis), Annotations::default());
    let answers = send_to_every_shard(sender, &[command])?;
    let states: Vec<_> = answers.iter().map(|it| FenceState::parse(&it.payload)).collect::<Option<_>>().context(
        "nothing was done, since the cluster uses an earlier release's rules; run `clockwork upgrade --finalize` first",
    )?;
    Ok(FenceState {
        is_bound: states.iter().all(|it| it.is_bound),
        has_floor: states.iter().any(|it| it.has_floor),
        choices_by_key: states.iter().map(|it| it.choices_by_key).sum(),
    })
}

/// Binds the archive's choices that have been carried out. Returns those that must wait for memory.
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
