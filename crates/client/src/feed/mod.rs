//! Reading every decided change, in the one total order. `docs/feed.md` says what is promised.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use clockwork_client::feed::{FeedReader, Sources};
//! use clockwork_client::{Credentials, Folder, Grid};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let folder = Folder("/etc/clockwork/certificates".into());
//! let credentials = Credentials::load(&folder, &folder.holder("settlement"))?.watch__()?;
//! let grid = Grid { replicas: 2, shards: 1 };
//! let sources = Sources::new(credentials, grid, ["ledger-a:7403", "ledger-b:7403"])?;
//!
//! let mut from = sources.oldest()?;
//! let mut reader = FeedReader::start(&sources, from)?;
//! loop {
//!     for change in reader.read(Duration::from_secs(1))? {
//!         println!("{} moves account {} by {}", change.position, change.account.0, change.posted_change);
//!         // Store this together with what the change did, and start there the next time.
//!         from = change.position.next();
//!     }
//! }
//! # }
//! ```

mod merge;
mod replicas;

use std::fmt::{self, Display};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use tls::Credentials;
use types::feed::{Call, Reply};
pub use types::feed::{Change, FeedPosition, Reach, Stamp};
use types::{ClusterId, Grid, Malformed, NodeId, ShardId, Slot};

pub use self::merge::{Cursor, Merge, Stretch};
pub use self::replicas::Refusal;
use self::replicas::Replicas;
use crate::Error;

/// Pages of each shard that are fetched before they are wanted.
const PAGES_AHEAD: usize = 4;
/// A page shorter than this was the end of the feed, so the next call waits a little.
const SHORT_PAGE_BYTES: usize = 256 << 10;
const BETWEEN_SHORT_PAGES: Duration = Duration::from_millis(8);
/// One read takes no further slot beyond this many changes.
const BATCH_CHANGES: usize = 8_192;

const UNFITTING: Malformed = Malformed("the reply does not fit the call");

/// Why the feed cannot be read on.
#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// The reader has fallen behind, or asks for changes from before the feed was turned on.
    #[error(
        "the feed no longer reaches back that far: shard {shard} has it only from slot {oldest} on; \
         the changes in between are gone: start again from the oldest position at once, work out their net for each \
         account from the balances, and raise feed_bytes (\"A reader has fallen behind the feed\" in docs/runbook.md)"
    )]
    Behind {
        /// The first shard of which this was found.
        shard: u8,
        /// The first slot from which one of its replicas has everything.
        oldest: Slot,
    },
    /// The position is from after the backup, and comes from the old cluster or from another that was restored.
    #[error(
        "that position is not this cluster's, which was restored from a backup at slot {0}; \
         undo what you took from the old feed after that slot, and start again from the oldest position"
    )]
    LostInRestore(Slot),
    /// The position lies beyond the end of this cluster's log, which is at this slot.
    #[error(
        "that position is not this cluster's, whose log ends at slot {0}; if this one was restored from a backup, \
         undo what you took from any other feed after the backup's slot, and start again from the oldest position"
    )]
    BeyondTheEnd(Slot),
    /// The cluster keeps no feed.
    #[error("the feed is off; set feed_bytes in the cluster file, and restart the nodes in turn")]
    Off,
    /// The certificate is not for this.
    #[error(
        "the feed is only for the role `settlement`; use such a certificate, at the nodes' admin addresses"
    )]
    WrongRole,
    /// No replica of a shard has served for as long as the reader's patience.
    #[error(
        "no replica of shard {shard} serves the feed ({reasons}see `clockwork status`); start again where it stopped"
    )]
    NoReplicaServes {
        /// The shard.
        shard: u8,
        /// What was wrong with each replica.
        reasons: String,
    },
    /// A block that passed its checksum cannot be read.
    #[error("{0}; run the same release as the nodes")]
    Malformed(#[from] Malformed),
    /// The operating system has no thread to spare.
    #[error("cannot start the reader: {0}")]
    System(#[from] std::io::Error),
    /// An earlier read failed.
    #[error("this reader has failed; start another where it stopped")]
    Ended,
}

/// Where a cluster serves its feed, and what to show there.
#[derive(Clone)]
pub struct Sources {
    credentials: Credentials,
    /// As they were at first.
    grid: Grid,
    addresses: Vec<String>,
    /// Says what they are now.
    directory: Arc<Mutex<Directory>>,
    patience: Duration,
}

type Directory = dyn FnMut() -> (Grid, Vec<String>) + Send;

impl fmt::Debug for Sources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sources").field("addresses", &self.addresses).finish_non_exhaustive()
    }
}

impl Sources {
    /// Takes each node's `admin` address, in the order `r0s0`, `r0s1`, ..., `r1s0`, ...
    pub fn new(
        credentials: Credentials,
        grid: Grid,
        addresses: impl IntoIterator<Item = impl Display>,
    ) -> Result<Self, Error> {
        let addresses: Vec<String> = addresses.into_iter().map(|address| address.to_string()).collect();
        Self::follow(credentials, move || (grid, addresses.clone()))
    }

    /// The same, but asks `directory` for the grid and the addresses now, and again whenever no replica of a shard
    /// serves. So a running reader finds nodes that have moved, and replicas that were added.
    pub fn follow(
        credentials: Credentials,
        mut directory: impl FnMut() -> (Grid, Vec<String>) + Send + 'static,
    ) -> Result<Self, Error> {
        let (grid, addresses) = directory();
        Error::check_address_count(grid, addresses.len())?;
        let directory = Arc::new(Mutex::new(directory));
        Ok(Self { credentials, grid, addresses, directory, patience: Duration::from_secs(60) })
    }

    /// The sources as they are now, if they have changed in a way that a cluster can.
    fn successor(&self) -> Option<Self> {
        let (grid, addresses) = self.directory.lock().unwrap()();
        let fits =
            grid.shards == self.grid.shards && Error::check_address_count(grid, addresses.len()).is_ok();
        (fits && addresses != self.addresses).then(|| Self { grid, addresses, ..self.clone() })
    }

    /// Says how long a shard may have no replica that serves before that is an error. It is a minute unless told.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// How much of the feed each node has.
    pub fn reaches(&self) -> Vec<(NodeId, Result<Reach, Refusal>)> {
        let of_shard = |shard| {
            self.grid
                .replicas_of(shard)
                .iter()
                .zip(Replicas::new(self, shard).ask_each(Call::Reach, open_reach))
        };
        self.grid.shard_ids().flat_map(of_shard).collect()
    }

    /// Has `node` read every file of its feed from its disk, at about `bytes_per_s`. Whatever is damaged then shows in
    /// [`reaches`](Self::reaches), until it is repaired.
    pub fn scrub(&self, node: NodeId, bytes_per_s: u64) -> Result<(), Refusal> {
        let open = |reply| if let Reply::Scrubbed(scrubbed) = reply { Ok(scrubbed) } else { Err(UNFITTING) };
        let (mut replicas, mut next) = (Replicas::new(self, self.grid.shard_of(node)), Some(Slot::NEVER));
        while let Some(slot) = next {
            let began = Instant::now();
            let scrubbed = replicas.ask_replica(self.grid.replica_set_of(node), Call::Scrub(slot), open)?;
            let due = Duration::from_secs_f64(scrubbed.bytes as f64 / bytes_per_s.max(1) as f64);
            thread::sleep(due.saturating_sub(began.elapsed()));
            next = scrubbed.next;
        }
        Ok(())
    }

    /// The earliest position from which the feed is whole.
    pub fn oldest(&self) -> Result<FeedPosition, FeedError> {
        let of_shard = |shard| {
            let mut replicas = Replicas::new(self, shard);
            let first = replicas.ask(Call::Reach, open_reach)?.oldest;
            let all = replicas.ask_each(Call::Reach, open_reach).into_iter().flatten();
            Ok(all.map(|reach| reach.oldest).fold(first, Slot::min))
        };
        self.latest(of_shard).map(FeedPosition::start_of)
    }

    /// A position after every change that has been answered by now, and before every request that is sent from now on.
    pub fn now(&self) -> Result<FeedPosition, FeedError> {
        let earliest = |earliest: Slot, shard| Ok(earliest.min(self.barrier(shard)?));
        self.grid.shard_ids().try_fold(Slot::NEVER, earliest).map(|slot| FeedPosition::start_of(slot.next()))
    }

    /// A reader that [has passed](FeedReader::has_passed) this slot has every change that has been answered by now.
    pub fn answered(&self) -> Result<Slot, FeedError> {
        self.latest(|shard| self.barrier(shard))
    }

    /// The slot of a read that goes through the shard's log now. No single copy can say where the log ends, as it may
    /// have been evicted without knowing it.
    fn barrier(&self, shard: ShardId) -> Result<Slot, FeedError> {
        let open = |reply| if let Reply::Barrier(slot) = reply { Ok(slot) } else { Err(UNFITTING) };
        Replicas::new(self, shard).ask(Call::Barrier, open)
    }

    /// Refuses a position that lies beyond the end of the log, and so was never given by this cluster.
    fn expect_reached(&self, position: FeedPosition) -> Result<(), FeedError> {
        let lies_beyond = |end: Slot| position > FeedPosition::start_of(end.next());
        // What any replica has applied is committed, which spares most readers the barrier.
        if lies_beyond(self.latest(|shard| Ok(self.reach_of(shard)?.frontier.applied))?)
            && let end = self.answered()?
            && lies_beyond(end)
        {
            return Err(FeedError::BeyondTheEnd(end));
        }
        Ok(())
    }

    fn reach_of(&self, shard: ShardId) -> Result<Reach, FeedError> {
        Replicas::new(self, shard).ask(Call::Reach, open_reach)
    }

    fn latest<T: Ord + Default>(&self, of: impl Fn(ShardId) -> Result<T, FeedError>) -> Result<T, FeedError> {
        self.grid.shard_ids().try_fold(T::default(), |latest, shard| Ok(latest.max(of(shard)?)))
    }
}

fn open_reach(reply: Reply) -> Result<Reach, Malformed> {
    if let Reply::Reach(reach) = reply { Ok(reach) } else { Err(UNFITTING) }
}

/// Follows the feed through failovers. It has a thread for each shard, which fetches only a little ahead.
#[derive(Debug)]
pub struct FeedReader {
    merge: Merge,
    /// By shard.
    fetched: Vec<Receiver<Result<Stretch, FeedError>>>,
    batch: Vec<Change>,
    has_failed: bool,
}

impl FeedReader {
    /// A reader whose first change is the first at or after `from`, which must not lie in the future.
    pub fn start(sources: &Sources, from: FeedPosition) -> Result<Self, FeedError> {
        sources.expect_reached(from)?;
        let (cluster, mut fetched) = (sources.credentials.identity().cluster(), Vec::new());
        for shard in sources.grid.shard_ids() {
            let (replicas, (sender, receiver)) = (Replicas::new(sources, shard), bounded(PAGES_AHEAD));
            thread::Builder::new()
                .name("feed".into())
                .spawn(move || fetch(replicas, cluster, from, &sender))?;
            fetched.push(receiver);
        }
        Ok(Self::new(Merge::new(sources.grid.shards, from), fetched))
    }

    fn new(merge: Merge, fetched: Vec<Receiver<Result<Stretch, FeedError>>>) -> Self {
        Self { merge, fetched, batch: Vec::new(), has_failed: false }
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
            match self.fetched[shard.index()].recv_timeout(wait.saturating_sub(began.elapsed())) {
                Ok(stretch) => self.merge.handle(shard, stretch?),
                Err(RecvTimeoutError::Timeout) => return Ok(()),
                Err(RecvTimeoutError::Disconnected) => return Err(FeedError::Ended),
            }
        }
    }

    /// Whether it has returned every change up to `slot`, which is one that [`Sources::answered`] gave.
    pub fn has_passed(&self, slot: Slot) -> bool {
        !self.has_failed && self.merge.passed() >= slot
    }
}

/// Fetches one shard, until that fails or the reader is dropped.
fn fetch(
    mut replicas: Replicas,
    cluster: ClusterId,
    from: FeedPosition,
    sender: &Sender<Result<Stretch, FeedError>>,
) {
    let mut cursor = Cursor::new(from);
    loop {
        let mut bytes = 0;
        let stretch = replicas.ask(Call::Read(cursor.after()), |reply| {
            let Reply::Page(page) = reply else { return Err(UNFITTING) };
            bytes = page.blocks.len();
            cursor.accept(page)
        });
        let stretch = stretch.and_then(|stretch| match stretch.restore_around(from, cluster) {
            Some(backup) => Err(FeedError::LostInRestore(backup)),
            None => Ok(stretch),
        });
        let has_failed = stretch.is_err();
        if sender.send(stretch).is_err() || has_failed {
            return;
        }
        if bytes < SHORT_PAGE_BYTES {
            thread::sleep(BETWEEN_SHORT_PAGES);
        }
    }
}

#[cfg(test)]
mod tests {
    use types::feed::{BlockHeader, BlockWriter, Page};
    use types::{Epoch, Point, UnixTime};

    use super::*;

    const STAMP: Stamp = Stamp { epoch: Epoch(1), slot: Slot(9) };

    /// A reader of one shard, whose fetcher has fetched these.
    fn reader_of<const N: usize>(fetched: [Result<Stretch, FeedError>; N]) -> (FeedReader, impl Sized) {
        let (fetcher, receiver) = bounded(N);
        fetched.into_iter().for_each(|stretch| fetcher.send(stretch).unwrap());
        (FeedReader::new(Merge::new(1, FeedPosition::start_of(Slot(0))), vec![receiver]), fetcher)
    }

    fn idle_stretch() -> Stretch {
        stretch_of(Vec::new())
    }

    fn barrier_stretch() -> Stretch {
        let (point, mut block) = (Point { slot: STAMP.slot, ..Point::default() }, Vec::new());
        let head = BlockHeader { after: Point::default(), point, epoch: STAMP.epoch, time: UnixTime(0) };
        BlockWriter::new(head, &mut block).finish();
        stretch_of(block)
    }

    fn stretch_of(blocks: Vec<u8>) -> Stretch {
        let page = Page { blocks: blocks.into(), idle_through: STAMP };
        Cursor::new(FeedPosition::start_of(Slot(0))).accept(page).unwrap()
    }

    #[test]
    fn a_read_that_does_not_wait_still_takes_what_has_been_fetched() {
        let (mut reader, _fetcher) = reader_of([Ok(barrier_stretch())]);
        assert!(reader.read(Duration::ZERO).unwrap().is_empty());
        assert!(reader.has_passed(STAMP.slot));
    }

    #[test]
    fn a_replica_that_was_idle_through_the_end_does_not_end_the_reading() {
        let (mut reader, _fetcher) = reader_of([Ok(idle_stretch())]);
        assert!(reader.read(Duration::ZERO).unwrap().is_empty());
        assert!(!reader.has_passed(STAMP.slot), "a later epoch may have filled those slots");
    }

    #[test]
    fn a_reader_that_has_failed_does_not_go_on() {
        let (mut reader, _fetcher) = reader_of([Err(UNFITTING.into()), Ok(idle_stretch())]);
        assert!(matches!(reader.read(Duration::MAX), Err(FeedError::Malformed(_))));
        assert!(matches!(reader.read(Duration::ZERO), Err(FeedError::Ended)));
    }
}
