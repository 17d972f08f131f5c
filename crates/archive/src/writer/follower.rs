//! Following the feed into an archive, one term after another.
//!
//! Each of this archiver's shards has a thread that reads its feed, so one that is down holds up no other. The caller's thread gathers what they
//! read into batches. Each batch is staged on a thread of its own, and one more thread commits them in order. If those fall behind, the reading
//! waits. When the term ends, whatever has not been committed is dropped, and read again by whoever has its shard then.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use client::feed::{FeedError, Sources};
use crossbeam_channel::{Receiver, bounded};
use types::{ClusterId, ShardId, Slot};

use super::batch::{Batch, Staged, Step};
use super::findings::{Finding, Findings};
use super::members::{Contact, Watch};
use super::shard::ShardFollower;
use super::work::Work;
use super::{Writer, joined, spawn};
use crate::manifest::PRIVATE;
use crate::timing::{BETWEEN_CONFIRMS_FOR_OTHERS, BETWEEN_FLUSHES, BETWEEN_LOOKS};
use crate::{ArchiveError, Result, notice};

/// Batches that wait to be committed. One more is being waited for, and one more waits to get in.
const QUEUED_BATCHES: usize = 1;
const QUEUED_STEPS: usize = 16;
/// With so many entries in the manifest the keeper is far behind, and the reading waits for it.
const MOST_ENTRIES: usize = 4_096;
/// Fewer confirmations in a row may fail in a change of epoch, and each split has two of those.
const FAILURES_TO_WARN: u64 = 3;

/// What the operator has asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// End once every change that had been answered at the start is published.
    pub until_now: bool,
    /// Go on if the feed no longer reaches back to where the archive ends.
    pub accept_gap: bool,
    /// Tell the nodes how far the archive has got, as they keep the feed until then.
    pub confirms: bool,
}

/// Sets its flag when it is dropped. The threads that wait for a shard look at that, since nothing waits for them.
#[derive(Default)]
struct Ending(Arc<AtomicBool>);

impl Drop for Ending {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

struct Follower<'a, F> {
    writer: Arc<Writer>,
    sources: &'a Sources,
    options: Options,
    is_stopped: F,
    /// The slot that every shard must reach, if it is not to follow for ever.
    end: Option<Slot>,
    contact: Arc<Contact>,
}

/// Follows the feed of `cluster`, together with any other archivers, until `is_stopped`. Whatever has come by then is published.
pub fn follow(
    writer: impl Into<Arc<Writer>>,
    cluster: ClusterId,
    sources: &Sources,
    options: Options,
    is_stopped: impl Fn() -> bool,
) -> Result<()> {
    let writer: Arc<Writer> = writer.into();
    while let Err(error) = writer.insist(|work| work.take_up(cluster, sources, options)) {
        wait_out(error, options)?;
        if is_stopped() {
            return writer.close();
        }
    }
    // They come before the end, which is then a barrier for them.
    let notices = notice::posted_for(&writer.place, cluster)?;
    let end = options.until_now.then(|| sources.answered()).transpose()?;
    let (contact, ending) = (Arc::new(Contact::new()), Ending::default());
    for task in [Contact::keep, Contact::find_unreached] {
        let (contact, writer, sources, has_ended) =
            (contact.clone(), writer.clone(), sources.clone(), ending.0.clone());
        spawn(move || task(&contact, &writer, &sources, &has_ended));
    }
    let follower = Follower { writer, sources, options, is_stopped, end, contact };
    let followed = thread::scope(|scope| {
        let (ending, Follower { writer, contact, .. }) = (Ending::default(), &follower);
        let has_ended = ending.0.clone();
        scope.spawn(move || writer.keep_beating(contact, &has_ended));
        follower.follow(cluster)
    });
    let followed = followed.and_then(|()| follower.finish(&notices));
    if followed.is_err() {
        _ = follower.writer.close();
    }
    followed
}

/// Fails unless it is worth waiting for the shard that `error` tells of.
pub(super) fn wait_out(error: ArchiveError, options: Options) -> Result<()> {
    match error {
        ArchiveError::Feed(FeedError::NoReplicaServes { .. } | FeedError::ClocksApart { .. })
            if !options.until_now =>
        {
            tracing::warn!("still trying: {error}");
            Ok(())
        }
        error => Err(error),
    }
}

impl<F: Fn() -> bool> Follower<'_, F> {
    fn follow(&self, cluster: ClusterId) -> Result<()> {
        let mut watch = Watch::default();
        loop {
            if self.contact.is_cut_off()
                && self.end.is_none()
                && self.writer.rank_in(&self.writer.head()).is_none()
            {
                if (self.is_stopped)() {
                    return Ok(());
                }
                thread::sleep(BETWEEN_LOOKS);
                continue;
            }
            self.writer.is_cut_off.store(false, Ordering::Relaxed);
            self.writer.join(cluster)?;
            let term = self.writer.head().term;
            match self.serve_term(&mut watch) {
                Err(error) if self.writer.is_overtaken(term, &error) => {}
                ended => return ended,
            }
        }
    }

    fn finish(&self, notices: &[String]) -> Result<()> {
        let Self { writer, sources, options, .. } = self;
        if let Some(end) = self.end {
            let publish = || {
                writer.insist(|work| work.repair_returned_files().and_then(|()| work.next()?.publish_all()))
            };
            let mend = || match writer.mend(*sources, options.accept_gap) {
                Err(error) if writer.can_go_on_after(&error) => Ok(()),
                mended => mended,
            };
            let mut failed_at = BTreeSet::new();
            while let Err(error) = mend().and_then(|()| publish()) {
                if !error.file().is_some_and(|name| failed_at.insert(name.clone())) {
                    return Err(error);
                }
            }
            // An archiver that is only ever run like this has no other time for its merges.
            if writer.head().archivers.len() == 1 {
                writer.tidy()?;
            }
            writer.insist(|work| work.record_missing_digests())?;
            notice::spread(&writer.place, [])?;
            for name in notices {
                writer.clear_notice(name, |_| Ok(end), sources)?;
            }
            for (shard, track) in writer.head().shards_and_tracks().filter(|_| self.options.confirms) {
                confirm(sources, shard, track.slot);
            }
            writer.mend(*sources, options.accept_gap)?;
        }
        writer.close()
    }

    /// Returns `Ok` when it is time to stop.
    fn serve_term(&self, watch: &mut Watch) -> Result<()> {
        let (ending, manifest, began) = (Ending::default(), self.writer.head(), Instant::now());
        let rank = self.writer.rank_in(&manifest).ok_or(ArchiveError::Overtaken)?;
        let work = &Work { writer: &self.writer, manifest, is_cancelled: &ending.0.clone() };
        let shards: Vec<_> = work.manifest.shards_of(rank).collect();
        let numbers: Vec<_> = shards.iter().map(|shard| shard.0).collect();
        tracing::info!("archiving the feed of shards {numbers:?} to {}", self.writer.place);
        let ((steps, stepped), (failures, failed)) = (bounded(QUEUED_STEPS), bounded(1));
        // The first failure counts, and is what the others follow from.
        let fail = move |error| _ = failures.try_send(error);
        let findings = Arc::new(Findings::new(work.manifest.shards()));
        for shard in work.manifest.shards() {
            let (writer, findings) = (self.writer.clone(), findings.clone());
            let follower =
                ShardFollower::new(writer, &work.manifest, shard, self.sources, self.options, findings);
            let (end, steps, fail, is_over) = (self.end, steps.clone(), fail.clone(), ending.0.clone());
            if shards.contains(&shard) {
                spawn(move || follower.follow(end, &steps, &is_over).map_err(fail));
            } else {
                spawn(move || follower.look_after(end, &is_over).map_err(fail));
            }
        }
        for shard in work.manifest.shards().filter(|_| self.options.confirms) {
            let (writer, sources, is_over) = (self.writer.clone(), self.sources.clone(), ending.0.clone());
            let pause = if shards.contains(&shard) { BETWEEN_LOOKS } else { BETWEEN_CONFIRMS_FOR_OTHERS };
            spawn(move || keep_confirming(&writer, &sources, shard, pause, &is_over));
        }
        let (writer, is_over) = (self.writer.clone(), ending.0.clone());
        spawn(move || keep_probing(&writer, &is_over));
        if rank == 0 && self.end.is_none() {
            let (writer, sources, fail, is_over) =
                (self.writer.clone(), self.sources.clone(), fail.clone(), ending.0.clone());
            spawn(move || writer.watch_notices(&sources, &is_over).map_err(fail));
        }
        let (writer, sources, options, failing, is_over) =
            (self.writer.clone(), self.sources.clone(), self.options, fail.clone(), ending.0.clone());
        spawn(move || writer.keep_mending(&sources, options, &is_over).map_err(failing));
        let (contact, fail, keeper_ending) = (&*self.contact, &fail, Ending::default());
        let keeper = &Work { is_cancelled: &keeper_ending.0.clone(), ..work.clone() };
        let uncommitted = &AtomicUsize::new(0);
        thread::scope(|scope| {
            let _endings = (ending, keeper_ending);
            scope.spawn(move || fail(work.watch(watch, contact, began)));
            if rank == 0 {
                scope.spawn(move || fail(keeper.keep()));
                scope.spawn(move || work.writer.keep_coverage(keeper.is_cancelled).map_err(fail));
            }
            let (queue, queued) = bounded(QUEUED_BATCHES);
            let committer = scope.spawn(move || {
                let commit = |staged: ScopedJoinHandle<Result<Staged>>| {
                    work.add(joined(staged.join())?).map(|()| _ = uncommitted.fetch_sub(1, Ordering::Relaxed))
                };
                queued.into_iter().try_for_each(commit).map_err(fail)
            });
            // It fails only if the committer has, and that tells why.
            let submit = move |batch| {
                uncommitted.fetch_add(1, Ordering::Relaxed);
                _ = queue.send(scope.spawn(move || work.next()?.stage(batch)));
            };
            self.gather(&stepped, &failed, &findings, uncommitted, submit)?;
            joined(committer.join()).map_err(|()| failed.recv().unwrap_or(ArchiveError::Overtaken))
        })
    }

    /// Gives `submit` a batch each second, or sooner if it fills a file. While earlier ones are `uncommitted` it lets the next grow, as each costs a commit.
    fn gather(
        &self,
        steps: &Receiver<Step>,
        failures: &Receiver<ArchiveError>,
        findings: &Findings,
        uncommitted: &AtomicUsize,
        submit: impl Fn(Batch),
    ) -> Result<()> {
        let (mut batch, mut flushed_at) = (Batch::default(), Instant::now());
        loop {
            // A slot alone proves nothing, as the archive may have got there in a history that the shard has given up.
            let (is_confirmed, head) = (findings.are_all(Finding::Confirmed), self.writer.head());
            if is_confirmed && self.end.is_some_and(|end| head.progress().slot >= end) {
                return Ok(());
            }
            let is_stopped = (self.is_stopped)();
            let is_behind = head.entries().count() > MOST_ENTRIES;
            let step = if is_behind { None } else { steps.recv_timeout(BETWEEN_LOOKS).ok() };
            let is_idle = step.is_none();
            step.into_iter().for_each(|step| batch.add(step));
            if is_stopped {
                steps.try_iter().take(QUEUED_STEPS).for_each(|step| batch.add(step));
            }
            let failure = failures.try_recv().ok();
            let is_ripe = flushed_at.elapsed() >= BETWEEN_FLUSHES || (is_idle && self.end.is_some());
            let is_due = batch.records >= self.writer.limits.records
                || (is_ripe && uncommitted.load(Ordering::Relaxed) == 0)
                || batch.is_awaited()
                || is_stopped;
            if is_due && !batch.is_empty() && failure.is_none() {
                flushed_at = Instant::now();
                submit(mem::take(&mut batch));
            }
            match failure {
                Some(error) => return Err(error),
                None if is_stopped => return self.end.map_or(Ok(()), |_| Err(ArchiveError::Stopped)),
                None if is_behind => thread::sleep(BETWEEN_LOOKS),
                None => {}
            }
        }
    }
}

/// Lets the place find out whether a large call hangs, until the term `is_over`.
fn keep_probing(writer: &Writer, is_over: &AtomicBool) {
    while !is_over.load(Ordering::Relaxed) {
        // The sweep removes a probe that is left behind, and the term's own calls report a store that fails.
        _ = writer.place.probe(PRIVATE);
        thread::sleep(BETWEEN_LOOKS);
    }
}

/// Tells the replicas of `shard` how far it has been committed, if that has changed after a `pause`, until the term `is_over`.
fn keep_confirming(
    writer: &Writer,
    sources: &Sources,
    shard: ShardId,
    pause: Duration,
    is_over: &AtomicBool,
) {
    // The shard may not serve yet, and its next commit is soon enough.
    let (mut told, mut failures) = (None, 0);
    loop {
        let (head, was_over) = (writer.head(), is_over.load(Ordering::Relaxed));
        // After a restore, the tracks are another cluster's.
        let track = head.track(shard).filter(|_| !was_over && writer.rank_in(&head).is_some());
        let Some(slot) = track.map(|track| track.slot) else { return };
        if told.replace(slot).is_some_and(|told| told != slot) {
            failures = if confirm(sources, shard, slot) { 0 } else { failures + 1 };
            if failures == FAILURES_TO_WARN {
                let shard = shard.0;
                tracing::warn!(
                    "shard {shard} is not told how far the archive has got; is this the `archiver` of the cluster file?"
                );
            }
        }
        thread::sleep(pause);
    }
}

/// The shard keeps the entry in the `last` slot, by which the next reader sees that it has the same history.
fn confirm(sources: &Sources, shard: ShardId, last: Slot) -> bool {
    sources.confirm_archived_of(shard, Slot(last.0.saturating_sub(1)))
}
