//! Which entries a log takes for committed during an interim epoch (Rule 18).
//!
//! The cut before such an epoch may have entries that only its members have logged, as no witness was left to confirm them. A
//! replica that applied those could take a checkpoint after them. Whoever copied that would never apply them, so their changes
//! would be in one feed, with nothing left to make them from. So a shard with a feed *holds them back*: they stay in each log's
//! tail, as if their fate were open, until they are on enough machines. Checkpoints stop short of them, and joiners fetch them.

use types::planted::Bug;
use types::{Configuration, Slot};

use crate::context::Context;
use crate::membership::keep;
use crate::ordering::local_copy::LocalCopy;

/// The slot after which the cuts of `configuration` commit nothing yet, if there is one.
pub fn held_back_after(cx: &Context, configuration: &Configuration) -> Option<Slot> {
    (cx.config.tuning.feed_bytes > 0).then(|| keep::held_back_after(configuration)).flatten()
}

/// Before each write: commits what a log that is short of the cut has fetched and cannot hold back, although its source does.
///
/// That is safe, as the log has been trimmed by `configuration`, and an interim epoch adds nothing after its cut.
pub fn commit_what_cannot_wait(cx: &Context, copy: &mut LocalCopy, configuration: &Configuration) {
    let (log, cut) = (copy.log(), configuration.last_cut());
    if cx.config.tuning.feed_bytes == 0 || !configuration.is_interim() || log.end() == cut {
        return;
    }
    let could_drop =
        log.next_to_commit().is_some_and(|it| keep::must_commit(configuration, cx.me(), it.epoch, log.end()));
    let lacks_space = copy.replica().is_some_and(|it| it.awaits_commit_for_space(cx))
        && !Bug::JoinerHoldsBackWithoutSpace.is_planted();
    if could_drop || lacks_space {
        copy.log_mut().commit(cut.slot);
    }
}
