//! Following the feed into an archive, through failovers and losses.
//!
//! The caller's thread reads the feed and divides it into batches. Each batch is staged on a thread of its own, and one
//! more thread commits them in order. If those fall behind, the reading waits.

use std::cell::Cell;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use client::feed::{FeedError, FeedPosition, FeedReader, Sources};
use crossbeam_channel::{Receiver, bounded, unbounded};
use place::Place;
use types::{ClusterId, Origin, ShardId, Slot};

use super::batcher::Batch;
use super::history::{Noticed, skipped_by_losses};
use super::{Batcher, Limits, Staged, Writer, join, spawn, stage};
use crate::{ArchiveError, Result};

/// How often lookups are given the newest changes. A late request waits for about this long.
const BETWEEN_FLUSHES: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);
/// Batches that wait to be committed. One more is being waited for, and one more waits to get in.
const QUEUED_BATCHES: usize = 2;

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

/// Follows the feed of `cluster` until `is_stopped`. Whatever has come by then is published.
pub fn follow(
    mut writer: Writer,
    cluster: ClusterId,
    sources: &Sources,
    options: Options,
    is_stopped: impl Fn() -> bool,
) -> Result<()> {
    loop {
        let mended = match writer.follow_once(cluster, sources, options, &is_stopped) {
            Ok(()) => {
                if options.until_now
                    && let Some(noticed) = writer.find_notices(sources)?
                {
                    writer.clear_notices(noticed, sources)?;
                }
                return writer.close();
            }
            Err(ArchiveError::Feed(error)) => writer.mend(error, sources, options.accept_gap),
            Err(error) => return Err(error),
        };
        match mended {
            Ok(()) => {}
            Err(ArchiveError::Feed(
                error @ (FeedError::NoReplicaServes { .. } | FeedError::ClocksApart { .. }),
            )) if !options.until_now => {
                if is_stopped() {
                    writer.write(writer.batcher()?.publish())?;
                    return writer.close();
                }
                tracing::warn!("still trying: {error}");
            }
            Err(error) => return Err(error),
        }
    }
}

impl Writer {
    /// As [`open`](Self::open), but the archive may be that of the cluster from whose backup `cluster` was restored.
    pub fn open_after_restore(
        place: Place,
        cluster: ClusterId,
        limits: Limits,
        sources: &Sources,
    ) -> Result<Self> {
        Self::open_if(place, cluster, limits, |manifest| {
            let descends = manifest.is_blank() || manifest.reach_in(origin_of(sources)?.cluster).is_some();
            if descends { Ok(()) } else { Err(ArchiveError::NotRestored) }
        })
    }

    /// Does what lets a new reader get past `error`, if anything does.
    fn mend(&mut self, error: FeedError, sources: &Sources, accept_gap: bool) -> Result<()> {
        match error {
            FeedError::LostInRecovery { .. } | FeedError::OtherHistory(_) => self.rejoin(sources, accept_gap),
            FeedError::Behind { oldest, .. } if accept_gap => {
                // A loss may have been accepted meanwhile, and beyond the gap nothing would show it.
                let complete = self.manifest.complete_slot;
                self.rejoin(sources, accept_gap)?;
                if self.manifest.complete_slot == complete { self.skip_to(oldest) } else { Ok(()) }
            }
            FeedError::Behind { oldest, .. } => {
                Err(ArchiveError::Behind { complete: self.manifest.complete_slot, oldest })
            }
            _ => Err(error.into()),
        }
    }

    /// Has a blank archive begin where the feed does.
    ///
    /// Nodes that wait for the archiver drop only what it has confirmed. If they lack the start, this place may be an empty mount
    /// point, and confirming more would leave a gap in the real archive.
    fn begin(&mut self, cluster: ClusterId, sources: &Sources, options: Options) -> Result<()> {
        let oldest = sources.oldest()?.slot;
        if options.confirms && !options.accept_gap {
            let before_start = sources.lineage(ShardId(0))?.origin.map_or(Slot(0), |origin| origin.slot);
            if oldest > before_start.next() {
                return Err(ArchiveError::StartIsGone(oldest));
            }
        }
        self.manifest.cluster = cluster;
        self.skip_to(oldest)
    }

    /// Clears the notices once the archive has passed their barrier. Until then, changes that were read before a loss may still
    /// be on their way into it.
    fn see_to_notices(&self, noticed: &mut Option<Noticed>, sources: &Sources) -> Result<()> {
        if noticed.is_none() {
            *noticed = self.find_notices(sources)?;
        }
        let passed = noticed.take_if(|it| it.barrier <= self.manifest.complete_slot);
        passed.map_or(Ok(()), |passed| self.clear_notices(passed, sources))
    }

    /// Follows with one reader, until that fails.
    fn follow_once(
        &mut self,
        cluster: ClusterId,
        sources: &Sources,
        options: Options,
        is_stopped: &impl Fn() -> bool,
    ) -> Result<()> {
        if self.manifest.is_blank() {
            self.begin(cluster, sources, options)?;
        } else if self.manifest.cluster != cluster {
            let origin = origin_of(sources)?;
            if !options.accept_gap {
                self.expect_losses_known(origin)?;
            }
            self.cross_restore(cluster, origin)?;
        }
        let end = options.until_now.then(|| sources.answered()).transpose()?;
        let from = FeedPosition::start_of(self.manifest.complete_slot.next());
        let reader = FeedReader::resume(sources, from, &self.manifest.lineages)?;
        tracing::info!("archiving the feed from slot {from} to {}", self.place);
        let (mut batcher, place) = (self.batcher()?, self.place.clone());
        let (followed, rewinds) = (reader.followed(), self.manifest.rewinds);
        let passed = Cell::new(self.manifest.complete_slot);
        let (queue, queued) = bounded::<JoinHandle<Result<Staged>>>(QUEUED_BATCHES);
        thread::scope(|scope| {
            let (report, reported) = unbounded();
            scope.spawn(move || confirm(sources, &reported));
            let committer = scope.spawn(move || {
                let mut noticed = None;
                queued.into_iter().try_for_each(|staged| {
                    self.add(join(staged)?)?;
                    if options.confirms {
                        _ = report.send(self.manifest.complete_slot);
                    }
                    match self.see_to_notices(&mut noticed, sources) {
                        // The reader meets the same trouble, and the next batch tries again.
                        Err(ArchiveError::Feed(_)) => Ok(()),
                        cleared => cleared,
                    }
                })
            });
            // It fails only if the committer has, and that tells why.
            let submit = move |mut batch: Batch| {
                batch.lineages = Some(followed.through(batch.progress.slot));
                let slots = passed.replace(batch.progress.slot)..batch.progress.slot;
                batch.given_up = skipped_by_losses(sources, &followed, &slots);
                let place = place.clone();
                queue.send(spawn(move || stage(&place, rewinds, batch))).map_err(|_| ArchiveError::Stopped)
            };
            let is_done = |reader: &FeedReader| match end {
                Some(end) if reader.has_passed(end) => Ok(true),
                Some(_) if is_stopped() => Err(ArchiveError::Stopped),
                _ => Ok(end.is_none() && is_stopped()),
            };
            let read = read_feed(reader, &mut batcher, &submit, is_done);
            // What has come is good, whatever ended the reading.
            let submitted = submit(batcher.publish());
            drop(submit);
            committer.join().expect("the committer does not panic").and(read).and(submitted)
        })
    }
}

/// Passes on each slot up to which the archive is `complete`, or only the latest of those that have come meanwhile.
fn confirm(sources: &Sources, complete: &Receiver<Slot>) {
    let mut is_failing = false;
    while let Ok(slot) = complete.recv() {
        let is_taken = sources.confirm_archived(complete.try_iter().last().unwrap_or(slot));
        if !is_taken && !is_failing {
            tracing::warn!(
                "a shard is not told how far the archive has got; is this the `archiver` of the cluster file?"
            );
        }
        is_failing = !is_taken;
    }
}

fn origin_of(sources: &Sources) -> Result<Origin> {
    let origins = sources.lineages()?.into_iter().filter_map(|lineage| lineage.origin);
    origins.max_by_key(|origin| origin.settled).ok_or(ArchiveError::NotRestored)
}

fn read_feed(
    mut reader: FeedReader,
    batcher: &mut Batcher,
    submit: impl Fn(Batch) -> Result<()>,
    is_done: impl Fn(&FeedReader) -> Result<bool>,
) -> Result<()> {
    let (mut asked_at, mut awaited) = (Instant::now(), Some(reader.ask_for_progress()));
    while !is_done(&reader)? {
        let (changes, progress) = reader.read_with_progress(BETWEEN_LOOKS)?;
        for batch in batcher.add(changes, progress) {
            submit(batch)?;
            // A full file has done what a flush would.
            (asked_at, awaited) = (Instant::now(), None);
        }
        // Only an entry says how far a shard has got, so an idle one is asked for one before each flush (Rule 15).
        if awaited.take_if(|slot| progress.slot >= *slot).is_some() {
            submit(batcher.flush())?;
        } else if awaited.is_none() && asked_at.elapsed() >= BETWEEN_FLUSHES {
            (asked_at, awaited) = (Instant::now(), Some(reader.ask_for_progress()));
        }
    }
    Ok(())
}
