//! Following the feed: a thread for each shard fetches a little ahead, and the caller's thread merges.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded, select_biased, unbounded};
use types::feed::{Call, Change, FeedPosition, Reply};
use types::{Branch, Point, ShardId, Slot, Split};

use super::replicas::Replicas;
use super::{Bookmark, Bookmarks, Cursor, FeedError, FeedRange, Followed, Merge, Sources, UNFITTING};

/// Pages of each shard that are fetched before they are wanted.
const PAGES_AHEAD: usize = 4;
/// A page shorter than this was the end of the feed, so the next call waits a little.
pub(super) const SHORT_PAGE_BYTES: usize = 256 << 10;
const BETWEEN_SHORT_PAGES: Duration = Duration::from_millis(8);
/// With many shards that pause grows, so that a reader that keeps up makes no more calls than this in all.
const MOST_SHORT_PAGES_PER_S: u32 = 8_000;
/// One read takes no further slot beyond this many changes.
const BATCH_CHANGES: usize = 8_192;

/// Follows the feed through failovers. It has a thread and a connection for each shard.
#[derive(Debug)]
pub struct FeedReader {
    merge: Merge,
    /// Those that are not yet among the next. A child's comes before any page that names it.
    fetchers: Receiver<Started>,
    fetched: BTreeMap<ShardId, Receiver<FeedRange>>,
    /// They come apart from the pages, because the merge may wait for an idle shard for ever and look at no other.
    failures: Receiver<FeedError>,
    followed: Followed,
    batch: Vec<Change>,
    has_failed: bool,
}

type Started = (ShardId, Receiver<FeedRange>);

/// What one reader's fetchers have in common.
struct Shared {
    sources: Sources,
    from: FeedPosition,
    /// The branches in which an earlier reader stopped.
    read: BTreeMap<ShardId, Branch>,
    followed: Followed,
    /// Every shard is asked for an entry in this slot or a later one (Rule 15). Each change that is fetched raises it.
    needed: AtomicU64,
    started: Sender<Started>,
    failed: Sender<FeedError>,
}

impl FeedReader {
    /// A new reader, which begins with the slot of `from`. That must not lie in the future. A position within a slot is an earlier
    /// reader's, and is refused: only a bookmark says which history that one had read.
    pub fn start(sources: &Sources, from: FeedPosition) -> Result<Self, FeedError> {
        if from != FeedPosition::start_of(from.slot) {
            return Err(FeedError::NoBookmark(from));
        }
        sources.expect_reached(from)?;
        Self::resume(sources, from, BTreeMap::new())
    }

    /// One that goes on from a [bookmark](Self::bookmarks), which is refused unless every shard still has what was read up to it.
    pub fn start_at(sources: &Sources, from: Bookmark) -> Result<Self, FeedError> {
        let explain = |error| {
            let FeedError::Behind { shard, oldest } = error else { return error };
            let origin = sources.lineage(ShardId(shard)).ok().and_then(|lineage| lineage.origin);
            origin.filter(|it| it.slot.next() == oldest).map_or(error, |it| FeedError::BeforeRestore(it.slot))
        };
        Self::resume(sources, from.position, sources.branches_at(from).map_err(explain)?)
    }

    /// The same for one that takes over from an earlier reader, which had `read` these branches up to the position before `from`.
    /// If any shard has another history by now, reading fails with [`FeedError::LostInRecovery`] or
    /// [`FeedError::OtherHistory`] before it returns anything.
    fn resume(
        sources: &Sources,
        from: FeedPosition,
        read: BTreeMap<ShardId, Branch>,
    ) -> Result<Self, FeedError> {
        // Each has at most one message for a shard.
        let ((failed, failures), (started, fetchers)) = (unbounded(), unbounded());
        let (followed, needed) = (Followed::default(), AtomicU64::default());
        let reader = Self::new(Merge::new(sources.grid.shards, from), fetchers, failures, followed.clone());
        let shared =
            Arc::new(Shared { sources: sources.clone(), from, read, followed, needed, started, failed });
        sources.first_shards().try_for_each(|shard| shared.follow(shard, None))?;
        Ok(reader)
    }

    fn new(
        merge: Merge,
        fetchers: Receiver<Started>,
        failures: Receiver<FeedError>,
        followed: Followed,
    ) -> Self {
        Self {
            merge,
            fetchers,
            fetched: BTreeMap::new(),
            failures,
            followed,
            batch: Vec::new(),
            has_failed: false,
        }
    }

    /// The next changes, which end with a whole slot. There are none if none came within `wait`, which may be zero.
    pub fn read(&mut self, wait: Duration) -> Result<&[Change], FeedError> {
        if self.has_failed {
            return Err(FeedError::Ended);
        }
        // What a failed read had gathered is lost, so a later one would leave a gap.
        self.gather(wait).inspect_err(|_| self.has_failed = true)?;
        Ok(&self.batch)
    }

    fn gather(&mut self, wait: Duration) -> Result<(), FeedError> {
        let began = Instant::now();
        self.batch.clear();
        loop {
            while self.merge.poll_slot(&mut self.batch)? {
                if self.batch.len() >= BATCH_CHANGES {
                    return Ok(());
                }
            }
            if !self.batch.is_empty() {
                return Ok(());
            }
            // Once the time is up this takes only what has been fetched. An idle shard's pages are paced, so that ends.
            let shard = self.merge.awaited();
            self.fetched.extend(self.fetchers.try_iter());
            select_biased! {
                recv(self.fetched[&shard]) -> range => match range {
                    Ok(range) => self.merge.handle(shard, range),
                    Err(_) => return Err(self.failures.try_recv().unwrap_or(FeedError::Ended)),
                },
                recv(self.failures) -> failure => return Err(failure.unwrap_or(FeedError::Ended)),
                default(wait.saturating_sub(began.elapsed())) => return Ok(()),
            }
        }
    }

    /// What makes a bookmark for each change that it returns. A later reader can [start at](Self::start_at) one.
    pub fn bookmarks(&self) -> Bookmarks {
        Bookmarks::new(self.followed.clone())
    }

    /// Whether it has returned every change up to `slot`, which is one that [`Sources::answered`] gave.
    pub fn has_passed(&self, slot: Slot) -> bool {
        !self.has_failed && self.merge.passed() >= slot
    }
}

pub(super) fn pause_after_a_short_page(sources: &Sources) -> Duration {
    let shards = u64::from(sources.grid.shards) + sources.splits.count() as u64;
    BETWEEN_SHORT_PAGES.max(Duration::from_secs(shards) / MOST_SHORT_PAGES_PER_S)
}

impl Shared {
    /// Starts the thread of `shard`, unless it has one. A child's is started by its parent's, and not by the merge: that may be waiting
    /// for an idle shard, which nothing but the child's changes would wake.
    fn follow(self: &Arc<Self>, shard: ShardId, origin: Option<Split>) -> Result<(), FeedError> {
        let earlier = self.read.get(&shard).copied();
        if !self.followed.add(shard, origin.map_or(Slot(0), |split| split.cut), earlier) {
            return Ok(());
        }
        let (sender, receiver) = bounded(PAGES_AHEAD);
        _ = self.started.send((shard, receiver));
        let cursor = origin.map_or(Cursor::new(self.from), |split| Cursor::of_child(split, self.from));
        let mut fetcher =
            Fetcher { replicas: Replicas::new(&self.sources, shard), shared: self.clone(), sender };
        thread::Builder::new().name("feed".into()).spawn(move || {
            if let Err(error) = fetcher.run(shard, cursor, earlier.map(|branch| branch.first)) {
                _ = fetcher.shared.failed.send(error);
            }
        })?;
        Ok(())
    }
}

/// One shard's thread.
struct Fetcher {
    replicas: Replicas,
    shared: Arc<Shared>,
    sender: Sender<FeedRange>,
}

impl Fetcher {
    /// Fetches until that fails or the reader is dropped. `expected` begins the branch in which an earlier reader stopped. The first
    /// entry from that one's last slot on vouches for all that it has.
    fn run(
        &mut self,
        shard: ShardId,
        mut cursor: Cursor,
        mut expected: Option<Point>,
    ) -> Result<(), FeedError> {
        let Shared { sources, from, followed, .. } = &*self.shared;
        loop {
            let (needed, mut bytes) = (Slot(self.shared.needed.load(Ordering::Relaxed)), 0);
            let range = self.replicas.ask(Call::Read { after: cursor.after(), needed }, |reply| {
                let Reply::Page(page) = reply else { return Err(UNFITTING) };
                bytes = page.blocks.len();
                cursor.accept(page)
            });
            let range = range.map_err(|error| self.explain(shard, error))?;
            if let Some(backup) = range.restore_around(*from, sources.credentials.identity().cluster()) {
                return Err(FeedError::of_skipped(from.slot, backup));
            }
            if range
                .branches()
                .first()
                .is_some_and(|it| expected.take().is_some_and(|first| first != it.first))
            {
                return Err(sources.explain_parting(shard, followed)?);
            }
            range.splits().iter().try_for_each(|&split| self.shared.follow(split.child, Some(split)))?;
            followed.extend(shard, range.branches());
            if !self.hand_over(range) {
                return Ok(());
            }
            if bytes < SHORT_PAGE_BYTES {
                thread::sleep(pause_after_a_short_page(sources));
            }
        }
    }

    /// After an accepted loss no replica goes on from what was read, which looks as if none served.
    fn explain(&self, shard: ShardId, error: FeedError) -> FeedError {
        let (read, sources) =
            (self.shared.followed.all_of(shard), self.shared.sources.clone().with_patience(Duration::ZERO));
        let Some(newest) = read.newest().filter(|_| matches!(error, FeedError::NoReplicaServes { .. }))
        else {
            return error;
        };
        match sources.lineage(shard) {
            Ok(theirs)
                if theirs.newest().is_some_and(|it| it.through > newest.through) && !theirs.has(newest) =>
            {
                self.shared.sources.explain_parting(shard, &self.shared.followed).unwrap_or(error)
            }
            _ => error,
        }
    }

    /// Returns whether the reader is still there.
    fn hand_over(&self, range: FeedRange) -> bool {
        if let Some(slot) = range.last_change() {
            self.shared.needed.fetch_max(slot.0, Ordering::Relaxed);
            return self.sender.send(range).is_ok();
        }
        // Nothing is asked of the other shards for this, so the merge may never come for it. Waiting for that would
        // hide this shard's next change.
        !self.sender.try_send(range).is_err_and(|error| error.is_disconnected())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feed::merge::tests::{START, range, request};

    /// A reader of two shards, and its fetchers' ends.
    fn reader() -> (FeedReader, [Sender<FeedRange>; 2], Sender<FeedError>) {
        let ([(first, a), (second, b)], (failed, failures)) = ([bounded(4), bounded(4)], bounded(1));
        let (started, fetchers) = unbounded();
        [(ShardId(0), a), (ShardId(1), b)].into_iter().for_each(|fetcher| started.send(fetcher).unwrap());
        (
            FeedReader::new(Merge::new(2, START), fetchers, failures, Followed::default()),
            [first, second],
            failed,
        )
    }

    #[test]
    fn a_read_that_does_not_wait_still_takes_what_has_been_fetched() {
        let (mut reader, fetchers, _failed) = reader();
        fetchers.iter().for_each(|fetcher| fetcher.send(range(9, &[])).unwrap());
        assert!(reader.read(Duration::ZERO).unwrap().is_empty());
        assert!(reader.has_passed(Slot(9)));
    }

    #[test]
    fn a_shard_without_an_entry_at_the_end_does_not_end_the_reading() {
        let (mut reader, fetchers, _failed) = reader();
        fetchers[0].send(range(9, &[request(9, 0, 0)])).unwrap();
        fetchers[1].send(range(8, &[])).unwrap();
        assert!(reader.read(Duration::ZERO).unwrap().is_empty());
        assert!(!reader.has_passed(Slot(9)), "a later epoch may fill that slot");
    }

    #[test]
    fn any_shards_failure_ends_a_reader_that_waits_for_an_idle_one_and_it_does_not_go_on() {
        let (mut reader, fetchers, failed) = reader();
        failed.send(UNFITTING.into()).unwrap();
        assert!(matches!(reader.read(Duration::MAX), Err(FeedError::Malformed(_))));
        fetchers.iter().for_each(|fetcher| fetcher.send(range(9, &[])).unwrap());
        assert!(matches!(reader.read(Duration::ZERO), Err(FeedError::Ended)));
    }
}
