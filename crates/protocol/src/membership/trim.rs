//! Rule 9: how much of a log a configuration lets stand. It is a pure function, so that the model can check it.

use types::planted::Bug;
use types::{Configuration, Entry, Epoch, Point, ReplicaId, Slot};

use crate::Fatal;

/// All that trimming needs to know of an entry.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    /// The epoch in which its slot was closed.
    pub epoch: Epoch,
    /// Its slot and digest.
    pub point: Point,
}

impl Mark {
    /// That of `entry`.
    pub fn of(entry: &Entry) -> Self {
        Self { epoch: entry.epoch, point: entry.point }
    }
}

/// What is left of a log.
#[derive(Clone, Copy, Debug)]
pub struct Trimmed {
    /// Its last entry.
    pub keep: Point,
    /// Its entries are committed up to here.
    pub committed: Slot,
}

/// Whether an entry that a source once called committed still counts. Only an accepted loss makes that untrue.
pub fn still_counts(configuration: &Configuration, entry: Mark) -> bool {
    // The cut of an epoch that the configuration has forgotten is no later than the oldest that it lists.
    let ended = configuration.ended.iter().find(|it| it.epoch >= entry.epoch);
    ended.is_none_or(|it| entry.point.slot <= it.cut.slot) || Bug::FetchWhatWasGivenUp.is_planted()
}

/// Checks the `tail` of the log of `me`, which follows the last `applied` entry, and is known to be `committed` up to some slot.
pub fn trim(
    configuration: &Configuration,
    me: ReplicaId,
    applied: Mark,
    mut committed: Slot,
    tail: impl Iterator<Item = Mark> + Clone,
) -> Result<Trimmed, Fatal> {
    let own = configuration.retired_from.get(&me).filter(|_| !Bug::RetiredNodesCutIsForgotten.is_planted());
    let cut_of = |epoch| configuration.ended.iter().chain(own).find(|it| it.epoch == epoch).map(|it| it.cut);
    // A digest vouches for all that comes before it, even for entries whose own cuts the configuration has forgotten.
    // So a retired node keeps all that the configuration counts on (Rule 18).
    let fetched = configuration.fetched.get(&me).filter(|_| !Bug::FormerMembersCutIsForgotten.is_planted());
    let counted = configuration.retired.get(&me).or(fetched).copied();
    let vouched =
        [Some(configuration.last_cut()), counted, own.map(|it| it.cut), configuration.closed_through(me)];
    for point in vouched.into_iter().flatten().filter(|_| !Bug::TrimPastForgottenCut.is_planted()) {
        if tail.clone().any(|entry| entry.point == point) {
            committed = committed.max(point.slot);
        }
    }
    let mut last = applied;
    for entry in tail {
        if entry.point.slot > committed && entry.epoch != configuration.epoch {
            // If its epoch is too old for the configuration to list, the entry is simply fetched again.
            if cut_of(entry.epoch).is_none_or(|cut| entry.point.slot > cut.slot) {
                break;
            }
            committed = entry.point.slot;
        }
        last = entry;
    }
    // What is left must be a beginning of the cluster's log.
    let keep = last.point;
    let old_losses = configuration.first_old_loss.iter().chain(&configuration.later_old_losses);
    let mut losses = old_losses.chain(&configuration.ended).filter(|it| it.loss.is_some());
    let was_given_up = losses.any(|it| it.epoch >= last.epoch && it.cut.slot < keep.slot);
    if was_given_up || cut_of(last.epoch).is_some_and(|cut| keep != cut && keep.slot >= cut.slot) {
        return Err(Fatal::Forked { slot: keep.slot });
    }
    Ok(Trimmed { keep, committed })
}
