//! Which entries a log takes for committed during an interim epoch (Rule 18).
//!
//! The cut before such an epoch may have entries that only its members have logged, as no witness was left to confirm them. A
//! replica that applied those could take a checkpoint after them. Whoever copied that would never apply them, so their changes
//! would be in one feed, with nothing left to make them from. So a shard with a feed *holds them back*: they stay in each log's
//! tail, as if their fate were open, until they are on enough machines. Checkpoints stop short of them, and joiners fetch them.

use types::planted::Bug;
use types::{Configuration, Slot};

use crate::context::Context;
use crate::membership::retirement;
use crate::ordering::local_copy::LocalCopy;

/// The slot after which the cuts of `configuration` commit nothing yet, if there is one.
pub fn held_back_after(cx: &Context, configuration: &Configuration) -> Option<Slot> {
    let gap = may_hold_back(cx, configuration).then(|| retirement::gap(configuration));
    gap.flatten().map(|gap| gap.slot)
}

fn may_hold_back(cx: &Context, configuration: &Configuration) -> bool {
    configuration.is_interim()
        && cx.config.tuning.feed_bytes > 0
        && !Bug::InterimEpochCheckpoints.is_planted()
}

/// Before each write: commits what a log that is short of the cut has fetched and cannot hold back, although its source does.
pub fn commit_what_cannot_wait(cx: &Context, copy: &mut LocalCopy, configuration: &Configuration) {
    let cut = configuration.last_cut();
    if !may_hold_back(cx, configuration) || copy.log().end() == cut {
        return;
    }
    // After a restart only the cut of its epoch would show that an entry counts, and a proposer may rely on a retired node to have it.
    let is_forgotten = |epoch| configuration.ended.iter().all(|it| it.epoch != epoch);
    let could_drop = configuration.retired.contains_key(&cx.me())
        && copy.log().tail().back().is_some_and(|last| is_forgotten(last.epoch));
    let lacks_space = copy.replica().is_some_and(|it| it.awaits_commit_for_space(cx))
        && !Bug::JoinerHoldsBackWithoutSpace.is_planted();
    if could_drop || lacks_space {
        copy.log_mut().commit(cut.slot);
    }
}
