//! Following the feed: a thread for each shard fetches a little ahead, and the caller's thread merges.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded, select_biased};
use types::feed::{Call, Change, FeedPosition, Reply};
use types::{Lineage, Point, ShardId, Slot};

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
    /// By shard.
    fetched: Vec<Receiver<FeedRange>>,
    /// They come apart from the pages, because the merge may wait for an idle shard for ever and look at no other.
    failures: Receiver<FeedError>,
    followed: Followed,
    batch: Vec<Change>,
    has_failed: bool,
}

/// The slots from which the fetchers learn how far every shard must get (Rule 15).
#[derive(Debug, Default)]
struct Demand {
    /// Every shard is asked for an entry in this slot or a later one. Each change that is fetched raises it.
    needed: AtomicU64,
}

impl FeedReader {
    /// A new reader, which begins with the slot of `from`. That must not lie in the future. A position within a slot is an earlier
    /// reader's, and is refused: only a bookmark says which history that one had read.
    pub fn start(sources: &Sources, from: FeedPosition) -> Result<Self, FeedError> {
        if from != FeedPosition::start_of(from.slot) {
            return Err(FeedError::NoBookmark(from));
        }
        Self::resume(sources, from, &[])
    }

    /// One that goes on from a [bookmark](Self::bookmarks), which is refused unless every shard still has what was read up to it.
    pub fn start_at(sources: &Sources, from: Bookmark) -> Result<Self, FeedError> {
        sources.expect_reached(from.position)?;
        let branches = sources.branches_at(from)?.into_iter();
        let read: Vec<_> = branches.map(|branch| Lineage::from_iter([branch])).collect();
        Self::resume(sources, from.position, &read)
    }

    /// The same for one that takes over from an earlier reader. `read` is what that one had followed up to
    /// the position before `from`. If any shard has another history by now, reading fails with [`FeedError::LostInRecovery`] or
    /// [`FeedError::OtherHistory`] before it returns anything.
    fn resume(sources: &Sources, from: FeedPosition, read: &[Lineage]) -> Result<Self, FeedError> {
        sources.expect_reached(from)?;
        let (shards, demand) = (sources.grid.shards, Arc::<Demand>::default());
        let ((failed, failures), mut fetched) = (bounded(shards.into()), Vec::new());
        let followed = Followed::new(shards, read);
        for shard in sources.grid.first_shards() {
            let ((sender, receiver), failed) = (bounded(PAGES_AHEAD), failed.clone());
            let expected = read.get(shard.index()).and_then(Lineage::newest).map(|branch| branch.first);
            let mut fetcher = Fetcher {
                replicas: Replicas::new(sources, shard),
                sources: sources.clone(),
                followed: followed.clone(),
                pause: pause_after_a_short_page(shards),
                demand: demand.clone(),
                sender,
            };
            thread::Builder::new().name("feed".into()).spawn(move || {
                if let Err(error) = fetcher.run(shard, from, expected) {
                    _ = failed.send(error);
                }
            })?;
            fetched.push(receiver);
        }
        Ok(Self {
            merge: Merge::new(shards, from),
            fetched,
            failures,
            followed,
            batch: Vec::new(),
            has_failed: false,
        })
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
            select_biased! {
                recv(self.fetched[shard.index()]) -> range => match range {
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

pub(super) fn pause_after_a_short_page(shards: u16) -> Duration {
    BETWEEN_SHORT_PAGES.max(Duration::from_secs(shards.into()) / MOST_SHORT_PAGES_PER_S)
}

/// One shard's thread.
struct Fetcher {
    replicas: Replicas,
    sources: Sources,
    followed: Followed,
    pause: Duration,
    demand: Arc<Demand>,
    sender: Sender<FeedRange>,
}

impl Fetcher {
    /// Fetches until that fails or the reader is dropped. `expected` begins the branch in which an earlier reader stopped.
    fn run(
        &mut self,
        shard: ShardId,
        from: FeedPosition,
        mut expected: Option<Point>,
    ) -> Result<(), FeedError> {
        // The first entry from the earlier reader's last slot on is the one that vouches for all that it has.
        let is_slot_before = expected.is_some() && !from.is_within_slot();
        let first = Slot(from.slot.0.saturating_sub(is_slot_before.into()));
        let mut cursor = Cursor::new(FeedPosition::start_of(first));
        loop {
            let (needed, mut bytes) = (Slot(self.demand.needed.load(Ordering::Relaxed)), 0);
            let range = self.replicas.ask(Call::Read { after: cursor.after(), needed }, |reply| {
                let Reply::Page(page) = reply else { return Err(UNFITTING) };
                bytes = page.blocks.len();
                cursor.accept(page)
            });
            let range = range.map_err(|error| self.explain(shard, error))?;
            if let Some(backup) = range.restore_around(from, self.sources.credentials.identity().cluster()) {
                return Err(FeedError::LostInRestore(backup));
            }
            if range
                .branches()
                .first()
                .is_some_and(|it| expected.take().is_some_and(|first| first != it.first))
            {
                return Err(self.sources.explain_parting(shard, &self.followed.all_of(shard))?);
            }
            self.followed.extend(shard, range.branches());
            if !self.hand_over(range) {
                return Ok(());
            }
            if bytes < SHORT_PAGE_BYTES {
                thread::sleep(self.pause);
            }
        }
    }

    /// After an accepted loss no replica goes on from what was read, which looks as if none served.
    fn explain(&self, shard: ShardId, error: FeedError) -> FeedError {
        let (read, sources) =
            (self.followed.all_of(shard), self.sources.clone().with_patience(Duration::ZERO));
        let Some(newest) = read.newest().filter(|_| matches!(error, FeedError::NoReplicaServes { .. }))
        else {
            return error;
        };
        match sources.lineage(shard) {
            Ok(theirs)
                if theirs.newest().is_some_and(|it| it.through > newest.through) && !theirs.has(newest) =>
            {
                sources.explain_parting(shard, &read).unwrap_or(error)
            }
            _ => error,
        }
    }

    /// Returns whether the reader is still there.
    fn hand_over(&self, range: FeedRange) -> bool {
        if let Some(slot) = range.last_change() {
            self.demand.needed.fetch_max(slot.0, Ordering::Relaxed);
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
        let (merge, fetched) = (Merge::new(2, START), vec![a, b]);
        (
            FeedReader {
                merge,
                fetched,
                failures,
                followed: Followed::new(2, &[]),
                batch: Vec::new(),
                has_failed: false,
            },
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
