//! Reading every decided change, in the one total order. `docs/gateways/feed.md` says what is promised.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use clockwork_client::feed::{FeedReader, Sources};
//! use clockwork_client::{Credentials, Folder, Grid};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let folder = Folder("/etc/clockwork/certificates".into());
//! let credentials = Credentials::load(&folder, &folder.holder("settlement"))?.watch()?;
//! let grid = Grid::new(2, 1);
//! let sources = Sources::new(credentials, grid, ["ledger-a:7403", "ledger-b:7403"])?;
//!
//! let mut reader = FeedReader::start(&sources, sources.oldest()?)?;
//! let mut bookmarks = reader.bookmarks();
//! loop {
//!     for change in reader.read(Duration::from_secs(1))? {
//!         println!("{} moves account {} by {}", change.position, change.account.0, change.posted_change);
//!         // Store this together with what the change did, and give it to `FeedReader::start_at` the next time.
//!         let from = bookmarks.of(change.position).next();
//!     }
//! }
//! # }
//! ```

mod bookmark;
mod history;
mod merge;
mod reader;
mod replicas;
mod shard;
mod shards;

use std::convert::Infallible;
use std::fmt::{self, Display};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use tls::Credentials;
use types::feed::{Call, Reply};
pub use types::feed::{Change, FeedPosition, Ranges, Reach};
use types::{Grid, Malformed, NodeId, ShardId, Slot};

pub use self::bookmark::{Bookmark, Bookmarks, HistoryId};
use self::history::Followed;
pub use self::history::ShardLoss;
pub use self::merge::{Cursor, FeedRange, Merge, Progress};
pub use self::reader::FeedReader;
pub use self::replicas::Refusal;
use self::replicas::Replicas;
pub use self::shard::ShardReader;
use self::shards::{Sightings, Splits};
use crate::Error;

/// The pause before a shard whose clock is behind another's is asked again how far it has got.
const BETWEEN_BARRIERS: Duration = Duration::from_millis(100);

const UNFITTING: Malformed = Malformed("the reply does not fit the call");

/// Why the feed cannot be read on.
#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// The reader has fallen behind, or asks for changes from before the feed was turned on.
    #[error(
        "the feed no longer reaches back that far: shard {shard} has it only from slot {oldest} on; \
         the changes in between are gone: start again from the oldest position at once, work out their net for each \
         account from the balances, and raise feed_bytes (\"A reader has fallen behind the feed\" in docs/operating/runbook.md)"
    )]
    Behind {
        /// The first shard of which this was found.
        shard: u16,
        /// The first slot from which one of its replicas has everything.
        oldest: Slot,
    },
    /// The bookmark is from before the backup that this cluster was restored from.
    #[error(
        "that position is not this cluster's, which was restored from a backup at the later slot {0}; this feed lacks any \
         changes in between: take them from the archive, or work out their net for each account from the balances, and \
         then go on from slot {next}",
        next = .0.next()
    )]
    BeforeRestore(Slot),
    /// The position is from after the backup, and comes from the cluster of which that was taken.
    #[error(
        "that position is not this cluster's, which was restored from a backup at slot {0}; \
         undo what you took from the old feed after that slot, and start again from the oldest position"
    )]
    LostInRestore(Slot),
    /// These shards no longer have changes that the reader got from them.
    #[error(
        "{}, as `recover accept-loss` allowed; undo what you took from them",
        ShardLoss::list(.0, "has lost its")
    )]
    LostInRecovery(Vec<ShardLoss>),
    /// The same, but too many epochs have passed to tell how far back the loss goes.
    #[error(
        "shard {} no longer has what was read from it, as after `recover accept-loss`, and cannot tell since when; \
         read again from the oldest position, and compare",
        .0.0
    )]
    OtherHistory(ShardId),
    /// The reader may have got to its position in a history that shards have given up.
    #[error(
        "{} by `clockwork recover`, and that position may have been read before; if so, undo what you took from those \
         changes; go on from slot {slot} with no place, and skip the records that you have",
        ShardLoss::list(losses, "may have given up")
    )]
    MayBeLost {
        /// Every such shard.
        losses: Vec<ShardLoss>,
        /// The position's slot.
        slot: Slot,
    },
    /// The position does not say which history it is of.
    #[error(
        "{0} does not say which history it was read in, and a cluster may have had several; give the record's bookmark, or \
         begin at slot {slot} with no place, and compare the records that you have",
        slot = .0.slot
    )]
    NoBookmark(FeedPosition),
    /// Some shard does not have what was read up to the bookmark, and no record says where the two histories part. Their slots
    /// may overlap in any way, so neither the entries near the bookmark nor the end of the log can tell.
    #[error(
        "that position is not this cluster's, or is of a history that `recover accept-loss` has given up; \
         read again from the oldest position, and compare; if this cluster was restored from a backup, also undo what you \
         took from any other feed after the backup's slot, and take what you lack up to it from the archive or the balances"
    )]
    OtherBookmark,
    /// A new reader's slot lies beyond the end of this cluster's log, which is at this slot.
    #[error(
        "that position is not this cluster's, whose log ends at slot {0}; if this one was restored from a backup, \
         undo what you took from any other feed after the backup's slot, take what you lack up to it from the archive or \
         the balances, and start again from the oldest position"
    )]
    BeyondTheEnd(Slot),
    /// The cluster keeps no feed.
    #[error("the feed is off; set feed_bytes in the cluster file, and run `clockwork restart`")]
    Off,
    /// The certificate is not for this.
    #[error(
        "the feed is only for the role `settlement`; use such a certificate, at the nodes' admin addresses"
    )]
    WrongRole,
    /// This program does not speak the cluster's version.
    #[error(transparent)]
    WrongRelease(types::WrongRelease),
    /// No replica of a shard has served for as long as the reader's timeout.
    #[error(
        "no replica of shard {shard} serves the feed ({reasons}see `clockwork status`); start again where it stopped"
    )]
    NoReplicaServes {
        /// The shard.
        shard: u16,
        /// What was wrong with each replica.
        reasons: String,
    },
    /// A shard has not reached a slot that another had used, for as long as the reader's timeout.
    #[error(
        "shard {shard} has not reached slot {slot}, which another shard has used, so their clocks are far apart; \
         see `clockwork status`, and try again"
    )]
    ClocksApart {
        /// The shard that is behind.
        shard: u16,
        /// The slot.
        slot: Slot,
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
    splits: Splits,
    sightings: Sightings,
    patience: Duration,
}

type Directory = dyn FnMut() -> (Grid, Vec<String>) + Send;

impl fmt::Debug for Sources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sources").field("addresses", &self.addresses).finish_non_exhaustive()
    }
}

impl Sources {
    /// Takes each node's `admin` address, in the order `r0s0`, `r0s1`, ..., `r1s0`, ..., and then each spare's.
    pub fn new(
        credentials: Credentials,
        grid: Grid,
        addresses: impl IntoIterator<Item = impl Display>,
    ) -> Result<Self, Error> {
        let addresses: Vec<String> = addresses.into_iter().map(|address| address.to_string()).collect();
        Self::follow(credentials, move || (grid, addresses.clone()))
    }

    /// The same, but asks `directory` for the grid and the addresses now, before each new search for a shard, and whenever no replica of
    /// one serves. So a running reader finds nodes that have moved, and replicas and spares that were added.
    pub fn follow(
        credentials: Credentials,
        mut directory: impl FnMut() -> (Grid, Vec<String>) + Send + 'static,
    ) -> Result<Self, Error> {
        let (grid, addresses) = directory();
        Error::check_address_count(grid, grid.with_disks().len(), addresses.len())?;
        let directory = Arc::new(Mutex::new(directory));
        Ok(Self {
            credentials,
            grid,
            addresses,
            directory,
            splits: Splits::default(),
            sightings: Sightings::default(),
            patience: Duration::from_secs(60),
        })
    }

    /// The sources as they are now, if they have changed in a way that a cluster can.
    fn successor(&self) -> Option<Self> {
        let (grid, addresses) = self.directory.lock().unwrap()();
        let fits = grid.shards == self.grid.shards
            && Error::check_address_count(grid, grid.with_disks().len(), addresses.len()).is_ok();
        (fits && addresses != self.addresses).then(|| Self { grid, addresses, ..self.clone() })
    }

    /// Says how long a shard may have no replica that serves before that is an error. It is a minute unless told.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// How much of the feed each replica of each shard has.
    pub fn reaches(&self) -> Vec<(ShardId, NodeId, Result<Reach, Refusal>)> {
        let of_shard = |shard| {
            let reaches = Replicas::new(self, shard).ask_each(Call::Reach, open_reach);
            Ok::<Vec<_>, Infallible>(reaches.into_iter().map(|(node, reach)| (shard, node, reach)).collect())
        };
        let Ok(reaches) = self.of_each_shard(of_shard);
        reaches.into_values().flatten().collect()
    }

    /// Lets every replica drop the changes up to `slot`. Returns whether each shard has taken that.
    pub fn confirm_archived(&self, slot: Slot) -> bool {
        let Ok(taken) = self.of_each_shard(|shard| {
            let asked = Replicas::new(self, shard).ask_each(Call::CHILDREN, Ok);
            let has_children_named = asked.iter().any(|(_, reply)| reply.is_ok());
            Ok::<_, Infallible>(has_children_named && self.confirm_archived_of(shard, slot))
        });
        taken.into_values().all(|is_taken| is_taken)
    }

    /// The same for one shard. A replica takes that only from the `archiver` of its cluster file, and passes it on to the others.
    pub fn confirm_archived_of(&self, shard: ShardId, slot: Slot) -> bool {
        let open = |reply| if let Reply::Archived(is_taken) = reply { Ok(is_taken) } else { Err(UNFITTING) };
        let replies = Replicas::new(self, shard).ask_each(Call::Archived(slot), open);
        replies.iter().any(|(_, reply)| matches!(reply, Ok(true)))
    }

    /// The latest slot that any replica knows the archiver to have confirmed. It is zero until the first confirmation.
    pub fn archived(&self) -> Result<Slot, FeedError> {
        self.latest(|shard| {
            let mut replicas = Replicas::new(self, shard);
            let first = replicas.ask(Call::Ranges, open_ranges)?.archived;
            let all = replicas.ask_each(Call::Ranges, open_ranges).into_iter().flat_map(|(_, ranges)| ranges);
            Ok(all.map(|ranges| ranges.archived).fold(first, Slot::max))
        })
    }

    /// Exactly which entries of `shard` the feed of `node` has.
    pub fn ranges(&self, shard: ShardId, node: NodeId) -> Result<Ranges, Refusal> {
        Replicas::new(self, shard).ask_replica(node, Call::Ranges, open_ranges)
    }

    /// Has `node` read every file of its feed of `shard` from its disk, at about `bytes_per_s`. Whatever is damaged then shows in
    /// [`reaches`](Self::reaches), until it is repaired.
    pub fn scrub(&self, shard: ShardId, node: NodeId, bytes_per_s: u64) -> Result<(), Refusal> {
        let open = |reply| if let Reply::Scrubbed(scrubbed) = reply { Ok(scrubbed) } else { Err(UNFITTING) };
        let (mut replicas, mut next) = (Replicas::new(self, shard), Some(Slot::NEVER));
        while let Some(slot) = next {
            let began = Instant::now();
            let scrubbed = replicas.ask_replica(node, Call::Scrub(slot), open)?;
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
            let all = replicas.ask_each(Call::Reach, open_reach).into_iter().flat_map(|(_, reach)| reach);
            Ok(all.map(|reach| reach.oldest).fold(first, Slot::min))
        };
        let mut oldest = self.of_each_shard::<_, FeedError>(of_shard)?;
        // A child that has all of its own lacks nothing.
        let splits = self.splits();
        oldest.retain(|&shard, slot| !splits.iter().any(|it| it.child == shard && *slot <= it.cut.next()));
        Ok(FeedPosition::start_of(oldest.into_values().max().expect("a cluster has shards")))
    }

    /// A position after every change that was answered before this call, and before every request that is sent after it.
    pub fn now(&self) -> Result<FeedPosition, FeedError> {
        self.answered().map(|slot| FeedPosition::start_of(slot.next()))
    }

    /// A reader that [has passed](FeedReader::has_passed) this slot has every change that was answered before this call.
    ///
    /// It is the latest of the shards' barriers, since each speaks only for its own shard. The others are then brought
    /// up to it, so no request that is sent afterward can land before it. Neither step relies on a clock.
    pub fn answered(&self) -> Result<Slot, FeedError> {
        let barriers = self.of_each_shard(|shard| self.barrier(shard))?;
        let slot = *barriers.values().max().expect("a cluster has shards");
        self.of_each_shard(|shard| {
            let began = Instant::now();
            while barriers.get(&shard) < Some(&slot) && self.barrier(shard)? < slot {
                if began.elapsed() > self.patience.max(BETWEEN_BARRIERS) {
                    return Err(FeedError::ClocksApart { shard: shard.0, slot });
                }
                thread::sleep(BETWEEN_BARRIERS);
            }
            Ok(())
        })?;
        Ok(slot)
    }

    /// The slot of a read that goes through the shard's log now. No single replica can say where the log ends, as it may
    /// have been evicted without knowing it.
    pub fn barrier(&self, shard: ShardId) -> Result<Slot, FeedError> {
        let open = |reply| if let Reply::Barrier(slot) = reply { Ok(slot) } else { Err(UNFITTING) };
        Replicas::new(self, shard).ask(Call::Barrier, open)
    }

    /// Refuses a position that lies beyond the end of the log, and so was never given by this cluster.
    fn expect_reached(&self, position: FeedPosition) -> Result<(), FeedError> {
        let lies_beyond = |end: Slot| position > FeedPosition::start_of(end.next());
        // What any replica has applied is committed, which spares most readers the barrier.
        if lies_beyond(self.latest(|shard| Ok(self.reach_of(shard)?.frontier.applied))?)
            && let end = self.latest(|shard| self.barrier(shard))?
            && lies_beyond(end)
        {
            return Err(FeedError::BeyondTheEnd(end));
        }
        Ok(())
    }

    fn reach_of(&self, shard: ShardId) -> Result<Reach, FeedError> {
        Replicas::new(self, shard).ask(Call::Reach, open_reach)
    }

    fn latest(&self, of: impl Fn(ShardId) -> Result<Slot, FeedError> + Sync) -> Result<Slot, FeedError> {
        Ok(self.of_each_shard(of)?.into_values().max().expect("a cluster has shards"))
    }
}

fn open_reach(reply: Reply) -> Result<Reach, Malformed> {
    if let Reply::Reach(reach) = reply { Ok(reach) } else { Err(UNFITTING) }
}

fn open_ranges(reply: Reply) -> Result<Ranges, Malformed> {
    if let Reply::Ranges(ranges) = reply { Ok(ranges) } else { Err(UNFITTING) }
}
