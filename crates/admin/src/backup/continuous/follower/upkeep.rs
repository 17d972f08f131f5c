//! When the files are checked, expired and packed.

use std::error::Error;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use types::{Slot, UnixTime};

use super::source::Source;
use super::{BETWEEN_LOOKS, Run, Trouble};
use crate::backup::continuous::keeper::{Checks, Expiry, Mending, Now};
use crate::backup::{BackupError, Place};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
const BETWEEN_CHECKS: Duration = Duration::from_secs(5);
/// A check rests for this many times as long as it took. That bounds what a large backup costs.
const REST_AFTER_A_CHECK: u32 = 9;
/// So many scrubs begin within `--keep`, unless they take longer.
const SCRUBS: u32 = 7;
/// A scrub goes on to another base or volume for this long before it rests.
const SCRUB_AT_ONCE: Duration = Duration::from_millis(100);

/// Work that recurs. Its failure holds up no other, since expiry may be what mends it.
struct Chore {
    due: Instant,
    /// How long it rests after it has taken so long, and has succeeded or not.
    rest: fn(Duration, bool) -> Duration,
    trouble: Trouble,
}

impl Chore {
    fn resting(rest: fn(Duration, bool) -> Duration) -> Self {
        Self { due: Instant::now(), rest, trouble: Trouble::default() }
    }

    /// `None` if it was not due, or the place failed it.
    fn when_due<T>(
        &mut self,
        work: impl FnOnce() -> Result<T, BackupError>,
    ) -> Result<Option<T>, BackupError> {
        let began = Instant::now();
        if began < self.due {
            return Ok(None);
        }
        let done = work();
        self.due = Instant::now() + (self.rest)(began.elapsed(), done.is_ok());
        match done {
            Err(error) if error.may_pass() || error.file().is_some() => self.trouble.warn(&error),
            done => return done.map(Some),
        }
        Ok(None)
    }
}

pub(super) fn keep_up(run: &Run) -> Result<(), BackupError> {
    let wall_clock = || UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
    let (keeper, began, began_at) = (&run.keeper, Instant::now(), wall_clock());
    // A leap of its own clock counts only from the next start.
    let now = || Now { wall: wall_clock().min(began_at + began.elapsed()), running: began.elapsed() };
    let (mut checks, mut expiry, mut next_scrub) =
        (Checks::default(), Expiry::keeping(run.retention.0), began);
    let mut rounds = Chore::resting(|_, _| BETWEEN_ROUNDS);
    let mut looking =
        Chore::resting(|took, is_done| BETWEEN_CHECKS.max(took * REST_AFTER_A_CHECK) * u32::from(is_done));
    let (mut mending, mut refetching) =
        (Mending::default(), Chore::resting(|took, _| took * REST_AFTER_A_CHECK));
    let refetch = |shard, after, last| Source::of(run, shard, u64::MAX).refetch(after, last);
    let mut scrubbing = Chore::resting(|took, _| took * REST_AFTER_A_CHECK);
    // With keys that may not delete, these would otherwise read the same files without a pause.
    let removing = || Chore::resting(|took, is_done| took * if is_done { 0 } else { REST_AFTER_A_CHECK });
    let (mut expiring, mut packing) = (removing(), removing());
    let (mut archive, mut unread_archive) = (Chore::resting(|_, _| BETWEEN_CHECKS), Trouble::default());
    while !run.is_over() {
        let may_go_on = || Ok(keeper.is_at_home()? && keeper.expect_no_successor().map(|()| true)?);
        if rounds.when_due(may_go_on)? != Some(true) {
            thread::sleep(BETWEEN_LOOKS);
            continue;
        }
        looking.when_due(|| checks.look(keeper, wall_clock()))?;
        refetching.when_due(|| mending.run(keeper, refetch))?;
        // An archive that is out of reach is likely to be falling behind, so the end that was last seen stands.
        match archive.when_due(|| Ok(end_of_archive(run)))? {
            Some(Ok(end)) => *keeper.archived.lock().unwrap() = end,
            Some(Err(why)) => {
                unread_archive
                    .warn(&format_args!("cannot see how much of the log the archive may need: {why}"));
            }
            None => {}
        }
        expiring.when_due(|| expiry.run(keeper, now()))?;
        packing.when_due(|| keeper.close_volumes())?;
        if !checks.is_scrubbing() && next_scrub <= Instant::now() {
            next_scrub = Instant::now() + run.retention.0 / SCRUBS;
            checks.begin_scrub(keeper);
        }
        scrubbing.when_due(|| {
            let until = Instant::now() + SCRUB_AT_ONCE;
            while checks.is_scrubbing() && Instant::now() < until {
                checks.scrub(keeper)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn end_of_archive(run: &Run) -> Result<Option<Slot>, Box<dyn Error>> {
    let Some(name) = &run.cluster.archive else { return Ok(None) };
    let end = archive::end_of(&Place::at(name)?.with_second_tries(), run.cluster.id)?;
    if end.is_none() && run.keeper.archived.lock().unwrap().is_some() {
        return Err(format!("{name} no longer has this cluster's archive").into());
    }
    Ok(end)
}
