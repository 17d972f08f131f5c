//! What the holder of a certificate has at this router, over all its connections.
//!
//! A holder chooses how many connections it opens. Whatever is shared out by connection alone is therefore its own to take.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};

use smallvec::SmallVec;
use types::{Moment, SenderKey, ShardId, TopSenders};

use crate::RouterConfig;
use crate::by_shard::ByShard;
use crate::id_share::{Period, SentIds};

/// How much of one holder's streams an I/O thread reads before it answers everybody. Whatever the bytes are, that
/// takes a few milliseconds at most.
const READ_BYTES_IN_AN_ITERATION: usize = 512 << 10;
const INLINE_SHARDS: u16 = 8;

/// The holders that have connections, or requests in flight.
#[derive(Debug, Default)]
pub struct Holders {
    known: Mutex<Known>,
    /// Each of them has a clone.
    counter: Arc<()>,
}

/// Also those that have left, while the shards may still keep their IDs.
#[derive(Debug, Default)]
struct Known {
    by_identity: BTreeMap<String, (Weak<Holder>, Arc<SentIds>)>,
    /// When there are more than this, those that need not be known any more are dropped.
    tidy_at: usize,
}

#[derive(Debug)]
pub struct Holder {
    /// The name in its certificate.
    pub name: Box<str>,
    pub sent_ids: Arc<SentIds>,
    /// By I/O thread, so that they do not contend for each answer.
    parts: Box<[Part]>,
    _counted: Arc<()>,
}

/// Only one I/O thread changes it.
#[derive(Debug)]
#[repr(align(64))]
struct Part {
    /// The cost that the core has yet to answer, by shard. A few on the heap would share their cache line with another thread's.
    in_flight: ByShard<AtomicU32, SmallVec<[AtomicU32; INLINE_SHARDS as usize]>>,
    /// What has been read in the thread's iteration with the number `read_in`.
    read: AtomicUsize,
    read_in: AtomicU64,
}

impl Holders {
    pub fn enter(&self, identity: String, name: &str, now: Moment, config: &RouterConfig) -> Arc<Holder> {
        let Known { by_identity, tidy_at } =
            &mut *self.known.lock().expect("nothing panics while it holds the holders");
        if by_identity.len() > *tidy_at {
            let now = Period::at(now, config);
            by_identity.retain(|_, (holder, sent_ids)| holder.strong_count() > 0 || !sent_ids.is_empty(now));
            *tidy_at = 2 * by_identity.len();
        }
        let (known, sent_ids) = by_identity
            .entry(identity)
            .or_insert_with_key(|it| (Weak::new(), SentIds::new(SenderKey::of_holder(it), config).into()));
        known.upgrade().unwrap_or_else(|| {
            let part = |_| Part {
                in_flight: ByShard::new(config.grid.shards.max(INLINE_SHARDS)),
                read: AtomicUsize::new(0),
                read_in: AtomicU64::new(0),
            };
            let (parts, sent_ids) = ((0..config.threads).map(part).collect(), Arc::clone(sent_ids));
            let holder =
                Arc::new(Holder { name: name.into(), sent_ids, parts, _counted: Arc::clone(&self.counter) });
            *known = Arc::downgrade(&holder);
            holder
        })
    }

    pub fn inherit(&self, parent: ShardId, child: ShardId) {
        let known = self.known.lock().expect("nothing panics while it holds the holders");
        known.by_identity.values().for_each(|(_, sent_ids)| sent_ids.inherit(parent, child));
    }

    pub fn top_senders(&self, shard: ShardId, now: Period) -> TopSenders {
        let known = self.known.lock().expect("nothing panics while it holds the holders");
        TopSenders::sum(known.by_identity.values().map(|(_, sent_ids)| sent_ids.top_senders(shard, now)))
    }

    #[inline]
    pub fn count(&self) -> usize {
        Arc::strong_count(&self.counter) - 1
    }
}

impl Holder {
    /// Those that have ended count until their requests are answered.
    #[inline]
    pub fn connections(self: &Arc<Self>) -> usize {
        Arc::strong_count(self)
    }

    #[inline]
    pub fn in_flight(&self, shard: ShardId) -> usize {
        self.parts
            .iter()
            .filter_map(|part| part.in_flight.get(shard))
            .map(|it| it.load(Relaxed) as usize)
            .sum()
    }

    #[inline]
    pub fn count_request(&self, io_thread: u8, shard: ShardId, cost: u32) {
        let in_flight = self.part(io_thread).in_flight.entry(shard);
        in_flight.store(in_flight.load(Relaxed) + cost, Relaxed);
    }

    #[inline]
    pub fn count_answer(&self, io_thread: u8, shard: ShardId, cost: u32) {
        let in_flight = self.part(io_thread).in_flight.entry(shard);
        in_flight.store(in_flight.load(Relaxed) - cost, Relaxed);
    }

    #[inline]
    pub fn may_be_read(&self, io_thread: u8, iteration: u64) -> bool {
        self.part(io_thread).read_during(iteration) < READ_BYTES_IN_AN_ITERATION
    }

    #[inline]
    pub fn count_read(&self, io_thread: u8, iteration: u64, bytes: usize) {
        let part = self.part(io_thread);
        part.read.store(part.read_during(iteration) + bytes, Relaxed);
        part.read_in.store(iteration, Relaxed);
    }

    #[inline]
    fn part(&self, io_thread: u8) -> &Part {
        &self.parts[usize::from(io_thread)]
    }
}

impl Part {
    #[inline]
    fn read_during(&self, iteration: u64) -> usize {
        if self.read_in.load(Relaxed) == iteration { self.read.load(Relaxed) } else { 0 }
    }
}
