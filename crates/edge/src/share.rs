//! Divides an edge among the holders of certificates, so that none can shut the others out or use up its memory.
//!
//! A holder may have only so many times what is still free, as a router's connections may. So a lone holder gets most of
//! the edge, and some is always left for the next, however many are greedy.
//!
//! That is not enough for requests. The cluster sees the whole edge as one gateway, and under overload refuses whichever
//! of its requests come next. The edge cannot know that quota, which may be any size. So a modest holder's request that is refused
//! gets a second try through another gateway, the *reserve*. That has a quota of its own, which the greedy cannot use.
//!
//! Once a modest holder's is refused, or waits long behind the others', the greedy are also held to a short queue.
//! Waiting for a shard that is down is neither a sign of that nor a cause.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use client::Reply;
use tls::Identity;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use types::Outcome;

use crate::archived::MAX_LOOKUPS;

/// What the client takes.
const MAX_REQUESTS: usize = 65_536;
/// The [cost](types::Request::cost) in flight after a modest holder has suffered. A router's quotas aim at a longer queue.
const CROWDED_COST: usize = 4_096;
/// That limit lasts for this long,
const CROWDED_FOR: Duration = Duration::from_secs(10);
/// and then until nobody has met it for this long.
const CALM_FOR: Duration = Duration::from_secs(1);
/// Longer than a failover takes.
const LONG_LATENCY: Duration = Duration::from_millis(250);
const TIMES_FREE: usize = 3;
/// A holder with less than this cost in flight is never refused for being in a crowd. Nor is one with under half an equal part of the crowd's.
const ASSURED_COST: usize = 64;
/// For what callers have sent, and for the responses that they have yet to take.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const LOOK_FOR_SPACE_EVERY: Duration = Duration::from_millis(50);
const LONGEST_WAIT_FOR_SPACE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Usage {
    requests: AtomicUsize,
    cost: AtomicUsize,
    bytes: AtomicUsize,
    /// About how much of `cost` waits for a shard that is down. The edge does not know a request's shard, but as much is waiting as
    /// has been refused as `unavailable` within one such wait.
    stranded: AtomicUsize,
}

impl Usage {
    /// The cost in flight that others may have to wait behind.
    fn load(&self) -> usize {
        self.cost.load(Relaxed).saturating_sub(self.stranded.load(Relaxed))
    }
}

/// What all holders have together.
#[derive(Debug)]
pub(crate) struct Shares {
    usage: Usage,
    holders: Mutex<BTreeMap<String, Weak<Share>>>,
    /// How many there were when the last one came.
    holder_count: AtomicUsize,
    started: Instant,
    /// In milliseconds since then.
    crowded_until: AtomicU64,
}

/// What one holder has, over all its connections. Without TLS all callers are one holder.
#[derive(Debug)]
pub(crate) struct Share {
    all: Arc<Shares>,
    usage: Usage,
    /// Taken before a place among all of the archive's lookups.
    pub lookups: Arc<Semaphore>,
}

/// A request in flight, or memory in use. It counts until this is dropped.
#[derive(Debug)]
pub(crate) struct Charge {
    share: Arc<Share>,
    requests: usize,
    cost: usize,
    bytes: usize,
    stranded: usize,
}

impl Shares {
    pub(crate) fn new() -> Arc<Self> {
        let (usage, holders, holder_count, crowded_until) = Default::default();
        Arc::new(Self { usage, holders, holder_count, started: Instant::now(), crowded_until })
    }

    pub(crate) fn of(self: &Arc<Self>, holder: &Identity) -> Arc<Share> {
        let mut holders = self.holders.lock().expect("nothing panics while it holds the shares");
        holders.get(&holder.dns_name()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lookups = Arc::new(Semaphore::new(MAX_LOOKUPS - MAX_LOOKUPS / 4));
            let share = Arc::new(Share { all: Arc::clone(self), usage: Usage::default(), lookups });
            holders.retain(|_, share| share.strong_count() > 0);
            holders.insert(holder.dns_name(), Arc::downgrade(&share));
            self.holder_count.store(holders.len(), Relaxed);
            share
        })
    }

    fn is_crowded(&self) -> bool {
        (self.started.elapsed().as_millis() as u64) < self.crowded_until.load(Relaxed)
    }

    fn stay_crowded(&self, span: Duration) {
        self.crowded_until.fetch_max((self.started.elapsed() + span).as_millis() as u64, Relaxed);
    }
}

impl Share {
    fn is_assured(&self) -> bool {
        let load = self.usage.load();
        load < ASSURED_COST || 2 * load * self.all.holder_count.load(Relaxed) < CROWDED_COST
    }

    /// Whether it has little in flight, and the others have far more. If the cluster refuses its next request, it is not to blame.
    pub(crate) fn is_modest(&self) -> bool {
        self.usage.load() <= self.all.usage.load() / 4 && self.is_assured()
    }

    /// `None` if the holder has its whole share in flight.
    pub(crate) fn admit(self: &Arc<Self>, cost: usize) -> Option<Charge> {
        let (own, all) = (&self.usage, &self.all.usage);
        let is_beyond = |own: usize, all: usize, limit: usize| own >= TIMES_FREE * limit.saturating_sub(all);
        if !self.is_assured() && is_beyond(own.load(), all.load(), CROWDED_COST) && self.all.is_crowded() {
            self.all.stay_crowded(CALM_FOR);
            return None;
        }
        let has_all = is_beyond(own.requests.load(Relaxed), all.requests.load(Relaxed), MAX_REQUESTS);
        (!has_all).then(|| self.charge(1, cost, 0))
    }

    /// Waits until the holder may have so many more bytes in memory. `None` if that takes so long that its caller may have left.
    pub(crate) async fn reserve(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let mut deadline = None;
        loop {
            if let Some(charge) = self.try_reserve(bytes) {
                return Some(charge);
            }
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + LONGEST_WAIT_FOR_SPACE);
            sleep(LOOK_FOR_SPACE_EVERY).await;
            if Instant::now() >= deadline {
                return None;
            }
        }
    }

    /// `None` if the holder may not have so many more bytes in memory now.
    pub(crate) fn try_reserve(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let free = MAX_BUFFERED_BYTES.saturating_sub(self.all.usage.bytes.load(Relaxed));
        // It must leave as much as it takes, or a few large calls would leave nothing.
        (bytes == 0 || self.usage.bytes.load(Relaxed).max(bytes) + bytes <= free)
            .then(|| self.charge(0, 0, bytes))
    }

    fn charge(self: &Arc<Self>, requests: usize, cost: usize, bytes: usize) -> Charge {
        Charge { share: Arc::clone(self), requests, cost, bytes, stranded: 0 }.applied()
    }
}

impl Charge {
    /// Learns how the request has ended.
    pub(crate) fn note_end(&self, reply: &Reply, latency: Duration) {
        let Share { all, usage, .. } = &*self.share;
        let has_suffered = match reply {
            Reply::Decided(_) => latency > LONG_LATENCY,
            _ => reply.outcome() == Outcome::OVERLOADED,
        };
        if has_suffered && usage.cost.load(Relaxed) <= all.usage.cost.load(Relaxed) / 4 {
            all.stay_crowded(CROWDED_FOR);
        } else if reply.outcome() == Outcome::UNAVAILABLE {
            let share = Arc::clone(&self.share);
            let stranded = Self { share, requests: 0, cost: 0, bytes: 0, stranded: self.cost }.applied();
            tokio::spawn(async move {
                sleep(latency).await;
                drop(stranded);
            });
        }
    }

    /// Gives back what was reserved beyond `bytes`.
    pub(crate) fn settle(self, bytes: usize) -> Self {
        self.share.charge(0, 0, bytes)
    }

    /// Takes over the memory of `other`, which is the same holder's.
    pub(crate) fn absorb(&mut self, mut other: Self) {
        self.bytes += std::mem::take(&mut other.bytes);
    }

    fn applied(self) -> Self {
        self.apply(AtomicUsize::fetch_add);
        self
    }

    fn apply(&self, change: impl Fn(&AtomicUsize, usize, Ordering) -> usize) {
        for Usage { requests, cost, bytes, stranded } in [&self.share.usage, &self.share.all.usage] {
            let amounts = [
                (requests, self.requests),
                (cost, self.cost),
                (bytes, self.bytes),
                (stranded, self.stranded),
            ];
            for (counter, amount) in amounts.into_iter().filter(|&(_, amount)| amount > 0) {
                change(counter, amount, Relaxed);
            }
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.apply(AtomicUsize::fetch_sub);
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use tls::Role;
    use tokio::time::advance;
    use types::ClusterId;

    use super::*;

    fn share(shares: &Arc<Shares>, name: &str) -> Arc<Share> {
        shares.of(&Identity::new(ClusterId(1), Role::Gateway, name).unwrap())
    }

    fn flood(shares: &Arc<Shares>, name: &str) -> Vec<Charge> {
        iter::from_fn(|| share(shares, name).admit(1)).collect()
    }

    #[test]
    fn greedy_holders_leave_some_requests_for_the_next_and_give_theirs_back() {
        let shares = Shares::new();
        let floods = ["a", "b", "c"].map(|name| flood(&shares, name));
        assert_eq!(floods[0].len(), 49_152);
        assert!(flood(&shares, "honest").len() > 500);
        drop(floods);
        assert_eq!(flood(&shares, "a").len(), 49_152);
    }

    #[tokio::test(start_paused = true)]
    async fn once_the_cluster_refuses_a_modest_holder_the_greedy_are_held_back_until_they_stop() {
        let shares = Shares::new();
        let greedy = flood(&shares, "greedy");
        greedy[0].note_end(&Reply::Refused(Outcome::OVERLOADED), Duration::ZERO);
        assert!(!shares.is_crowded(), "it has only hurt itself");
        share(&shares, "honest")
            .admit(1)
            .unwrap()
            .note_end(&Reply::Refused(Outcome::OVERLOADED), Duration::ZERO);
        assert!(share(&shares, "honest").admit(1).is_some());
        drop(greedy);
        for _ in 0..30 {
            assert_eq!(flood(&shares, "greedy").len(), 3_072);
            advance(CALM_FOR * 2 / 3).await;
        }
        advance(CALM_FOR).await;
        assert_eq!(flood(&shares, "greedy").len(), 49_152);
    }

    #[test]
    fn a_modest_holder_is_not_refused_while_the_backlog_of_a_flood_drains() {
        let shares = Shares::new();
        let _backlog = flood(&shares, "greedy");
        shares.stay_crowded(Duration::from_secs(3_600));
        assert_eq!(flood(&shares, "honest").len(), 1_024);
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_takes_no_responses_is_refused_after_a_second_and_the_others_do_not_wait() {
        let (shares, mut unread, began) = (Shares::new(), Vec::new(), Instant::now());
        let (greedy, honest) = (share(&shares, "greedy"), share(&shares, "honest"));
        while let Some(charge) = greedy.reserve(1 << 20).await {
            unread.push(charge);
        }
        assert_eq!(unread.len(), 128);
        honest.reserve(1 << 20).await.unwrap();
        unread.clear();
        greedy.reserve(1 << 20).await.unwrap();
        assert_eq!(began.elapsed().as_secs(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_wait_for_a_shard_that_is_down_neither_show_nor_make_a_crowd() {
        let (shares, wait) = (Shares::new(), Duration::from_secs(2));
        let (busy, modest) = (share(&shares, "busy"), share(&shares, "modest"));
        let _waiting = busy.admit(10_000).unwrap();
        busy.admit(10_000).unwrap().note_end(&Reply::Refused(Outcome::UNAVAILABLE), wait);
        for reply in [Reply::Unknown, Reply::Refused(Outcome::UNAVAILABLE)] {
            modest.admit(1).unwrap().note_end(&reply, wait);
        }
        assert!(!shares.is_crowded());
        shares.stay_crowded(CROWDED_FOR);
        assert!(flood(&shares, "busy").len() > 3_000);
    }
}
