//! How a shard's memory for request IDs is divided among holders.
//!
//! An ID must be kept for the retry window, so holding a flood back once the memory is full would free nothing. Instead each holder
//! must leave some of it free, and the more it has there, the more. The one who sends most is thus stopped first, and what is freed
//! goes to the others for as long as they send less. A holder that is alone gets over nine tenths. A large ID counts for more than a
//! payment's, and one from the future for longer, or a few of them would fill the memory while a busy gateway seemed to send most.
//!
//! A router sees only what is sent through it, and a flood could move on to the next. So the replicas add up who sends most through all
//! routers, and a sender is judged by that sum. It comes late, and a flood may have several keys. So the last part is a *reserve*, of which a holder
//! gets so little at each router that it cannot use it up through all of them. Nor can it displace a modest sender
//! that *keeps its pace*, and so needs only what its own old IDs free. Such a sender may draw on half of the reserve.
//!
//! An edge is one holder, and names the *caller* from whom it has each request. A caller must leave more free than its edge, by the same rule. Nothing
//! proves those names, so they get a holder no more than one more share of the reserve.
//!
//! Only the ledger can tell a new request from a retry, which must get its first answer. So the router refuses nothing, but marks
//! the request as [for a retry only](types::Annotations::is_retry_only).

mod counts;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, RwLock};

use types::{IdRoom, SenderKey, ShardId, TopSenders};

use self::counts::{Counts, Sent};
pub use self::counts::{Footprint, Period};
use crate::RouterConfig;
use crate::by_shard::ByShard;

/// The reserve is this part of the memory.
const RESERVE_PART: u64 = 32;
/// No holder must leave more than this part free besides.
const GRADED_PART: u64 = 8;
/// It must leave half of that if it has sent enough to fill the memory this many times.
const FILLS_FOR_HALF: u64 = 2;
/// A sender that keeps its pace must leave only this part of what is graded.
const PART_AT_PACE: u64 = 4;
/// A hostile sender can make its IDs take this many times as much as a payment's.
const WORST_SIZE: u64 = 4;

/// What any holder has sent in a caller's name counts for this part. A flood that borrows the name is thus still stopped first.
const PART_BY_NAME: u64 = 2;
/// One of a holder's callers gets this part of the holder's share of the reserve. So do all together, if the holder has sent much.
const CALLERS_PART: u64 = 4;
/// A holder may make up its callers' names. Beyond so many, by shard, a caller is taken to have sent all that the holder has.
const MOST_CALLERS: usize = 16_384;

/// One request's claim to a place for its ID.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub shard: ShardId,
    pub period: Period,
    /// Whom the holder says that it has the request from, or nothing.
    pub caller: &'a str,
    pub footprint: Footprint,
}

/// Where such a place would come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    Own,
    AtPace,
    Reserve,
    Beyond,
}

/// How many requests a holder has sent, whose IDs the shards may still have to keep. It outlasts the holder's connections.
#[derive(Debug)]
pub struct SentIds {
    holder: SenderKey,
    /// By I/O thread, and then by shard.
    counts: Box<[ByShard<Sent>]>,
    callers: Mutex<Callers>,
}

#[derive(Debug, Default)]
struct Callers {
    each: BTreeMap<(ShardId, SenderKey), Sent>,
    /// What they have had of the reserve together.
    in_reserve: BTreeMap<ShardId, Counts>,
    /// What the holder has had for keeping its pace, with or without a caller's name.
    at_pace: BTreeMap<ShardId, Counts>,
    /// The number of a period.
    tidied_in: u32,
}

impl Claim<'_> {
    fn key(&self) -> (ShardId, SenderKey) {
        (self.shard, SenderKey::of_caller(self.caller))
    }
}

impl SentIds {
    #[inline]
    pub fn holder(&self) -> SenderKey {
        self.holder
    }

    pub fn new(holder: SenderKey, config: &RouterConfig) -> Self {
        let by_shard = |_| ByShard::new(config.grid.shards);
        Self { holder, counts: (0..config.threads).map(by_shard).collect(), callers: Mutex::default() }
    }

    /// Judges a claim at one of so many `routers`. The `room` has yet to show what the holder has `in_flight`.
    pub fn share(
        &self,
        claim: Claim,
        Crowd { room, senders }: &Crowd,
        in_flight: u64,
        routers: u64,
        config: &RouterConfig,
    ) -> Share {
        let bytes = |ids: u64| ids.saturating_mul(IdRoom::BYTES_FOR_AN_ID);
        let graded = |ids: u64| graded(bytes(ids), room.budget_bytes);
        let here = self.to(claim.shard, claim.period);
        let of_holder = here.max(senders.ids_of(self.holder));
        let is_light = |ids: u64| bytes(ids).saturating_mul(WORST_SIZE) <= room.free_bytes();
        let (for_caller, in_reserve) = match self.of_caller(claim, here) {
            Some((own, together)) => {
                let by_name = senders.ids_of(claim.key().1);
                let together = if is_light(of_holder) { together } else { together * CALLERS_PART };
                (graded(own).max(graded(by_name) / PART_BY_NAME), together.max(own * CALLERS_PART) * routers)
            }
            None => (0, of_holder.max(here * routers)),
        };
        let (reserve, besides) = (room.budget_bytes / RESERVE_PART, graded(of_holder) + for_caller);
        let is_free = |wanted: u64| wanted + bytes(in_flight) <= room.free_bytes();
        if is_free(reserve + besides) {
            Share::Own
        } else if is_free(reserve / 2 + besides / PART_AT_PACE)
            && bytes(of_holder) <= room.budget_bytes / 2
            && self.keeps_pace(claim, most_at_pace(room.budget_bytes, routers, config))
        {
            Share::AtPace
        } else if is_light(in_reserve) {
            Share::Reserve
        } else {
            Share::Beyond
        }
    }

    /// The holder itself, and those of its callers who have sent `shard` most.
    pub fn top_senders(&self, shard: ShardId, now: Period) -> TopSenders {
        let callers = self.callers(now);
        let of_shard =
            callers.each.range((shard, SenderKey::default())..).take_while(|(key, _)| key.0 == shard);
        let each = of_shard.map(|(&(_, caller), counts)| (caller, counts.kept(now)));
        [(self.holder, self.to(shard, now))].into_iter().chain(each).collect()
    }

    /// Notes that a request was admitted with this `share`.
    #[inline(always)]
    pub fn count(&self, io_thread: u8, claim: Claim, share: Share) {
        if share != Share::Beyond {
            self.counts[usize::from(io_thread)].entry(claim.shard).add(claim.period, claim.footprint);
            if !claim.caller.is_empty() {
                self.count_for_caller(claim, share);
            }
            if share == Share::AtPace {
                self.count_at_pace(claim);
            }
        }
    }

    #[cold]
    fn count_at_pace(&self, claim: Claim) {
        self.callers(claim.period)
            .at_pace
            .entry(claim.shard)
            .or_default()
            .add(claim.period, claim.footprint.weight);
    }

    /// The child of a split begins with all of its parent's IDs, and so with their counts. Nothing may have been sent to it yet.
    pub fn inherit(&self, parent: ShardId, child: ShardId) {
        for by_shard in &self.counts {
            by_shard.get(parent).into_iter().for_each(|sent| by_shard.entry(child).copy_from(sent));
        }
        let each = &mut self.callers.lock().expect("nothing panics while it holds the callers").each;
        let mut copies = BTreeMap::<_, Sent>::new();
        let space = MOST_CALLERS.saturating_sub(each.len());
        for (&(_, caller), sent) in each.iter().filter(|(key, _)| key.0 == parent).take(space) {
            copies.entry((child, caller)).or_default().copy_from(sent);
        }
        each.append(&mut copies);
    }

    pub fn is_empty(&self, now: Period) -> bool {
        self.counts.iter().flat_map(ByShard::iter).all(|counts| counts.is_empty(now))
    }

    fn to(&self, shard: ShardId, now: Period) -> u64 {
        self.counts.iter().filter_map(|by_shard| by_shard.get(shard)).map(|sent| sent.kept(now)).sum()
    }

    /// Whether the claim's sender has sent hardly more than it used to. Neither it nor its holder may have more than the `most` in a period.
    fn keeps_pace(&self, claim: Claim, most: u64) -> bool {
        let Callers { each, at_pace, .. } = &*self.callers(claim.period);
        let of = |counts: Option<&Counts>, ago| counts.map_or(0, |it| it.in_period(claim.period, ago));
        let sent = |ago| match claim.caller {
            "" => self
                .counts
                .iter()
                .map(|by_shard| of(by_shard.get(claim.shard).map(|it| &it.by_period), ago))
                .sum(),
            _ => of(each.get(&claim.key()).map(|it| &it.by_period), ago),
        };
        // One burst makes no pace.
        let (least, greatest): (u64, u64) = (sent(1).min(sent(2)), sent(1).max(sent(2)));
        sent(0) < least + least / 4 && greatest <= most && of(at_pace.get(&claim.shard), 0) < most
    }

    /// What the claim's caller has sent of `all` that the holder has, and what its callers have had of the reserve.
    fn of_caller(&self, claim: Claim, all: u64) -> Option<(u64, u64)> {
        let callers = (!claim.caller.is_empty()).then(|| self.callers(claim.period))?;
        let unknown = if callers.each.len() < MOST_CALLERS { 0 } else { all };
        Some((
            callers.each.get(&claim.key()).map_or(unknown, |it| it.kept(claim.period)),
            callers.in_reserve.get(&claim.shard).map_or(0, |it| it.recent(claim.period)),
        ))
    }

    fn count_for_caller(&self, claim: Claim, share: Share) {
        let Callers { each, in_reserve, .. } = &mut *self.callers(claim.period);
        if each.len() < MOST_CALLERS || each.contains_key(&claim.key()) {
            each.entry(claim.key()).or_default().add(claim.period, claim.footprint);
        }
        if share == Share::Reserve {
            in_reserve.entry(claim.shard).or_default().add(claim.period, claim.footprint.weight);
        }
    }

    fn callers(&self, now: Period) -> MutexGuard<'_, Callers> {
        let mut callers = self.callers.lock().expect("nothing panics while it holds the callers");
        if std::mem::replace(&mut callers.tidied_in, now.number) != now.number {
            callers.each.retain(|_, counts| !counts.is_empty(now));
        }
        callers
    }
}

/// How much of the `budget` a sender must leave free while the shard keeps so many bytes of its IDs.
fn graded(kept: u64, budget: u64) -> u64 {
    let kept = u128::from(kept);
    (u128::from(budget / GRADED_PART) * kept / (kept + u128::from(budget * FILLS_FOR_HALF))) as u64
}

/// How many IDs a holder may have in a period for keeping its pace. Through all routers, that comes to half of the `budget` in a
/// window, so a flood that keeps its pace must still give way to a newcomer.
fn most_at_pace(budget: u64, routers: u64, config: &RouterConfig) -> u64 {
    let in_a_window = u128::from(budget / IdRoom::BYTES_FOR_AN_ID / (2 * routers.max(1)));
    (in_a_window * Period::length(config).as_nanos() / config.retry_window.as_nanos().max(1)) as u64
}

/// What a shard says of its memory for IDs, once over half of that is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowd {
    pub room: IdRoom,
    /// Through all routers.
    pub senders: TopSenders,
}

/// A shard's [`Crowd`], while its room is so small that some holder may be beyond its share.
#[derive(Debug, Default)]
pub struct Crowding {
    /// Spares a request the lock while there is none.
    is_some: AtomicBool,
    crowd: RwLock<Option<Crowd>>,
}

impl Crowding {
    pub fn set(&self, crowd: Option<Crowd>, config: &RouterConfig) {
        let in_flight = (config.in_flight_limit as u64).saturating_mul(IdRoom::BYTES_FOR_AN_ID);
        let is_small = |Crowd { room, .. }: &Crowd| {
            room.free_bytes().saturating_sub(in_flight)
                <= room.budget_bytes / RESERVE_PART + 2 * room.budget_bytes / GRADED_PART
        };
        let crowd = crowd.filter(is_small);
        *self.crowd.write().expect("nothing panics while it holds the crowd") = crowd;
        self.is_some.store(crowd.is_some(), Relaxed);
    }

    #[inline]
    pub fn is_some(&self) -> bool {
        self.is_some.load(Relaxed)
    }

    pub fn get(&self) -> Option<Crowd> {
        self.is_some().then(|| *self.crowd.read().expect("nothing panics while it holds the crowd"))?
    }
}

#[cfg(test)]
mod tests;
