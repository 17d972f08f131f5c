//! How a shard's memory for request IDs is divided among holders.
//!
//! An ID must be kept for the retry window, so holding a flood back once the memory is full would free nothing. Instead each holder
//! must leave some of it free, and the more it has sent of late, the more. The one who sends most is thus stopped first, and what is freed
//! goes to the others for as long as they send less. A holder that is alone gets over nine tenths.
//!
//! A router sees only what is sent through it, and a flood could move on to the next. So the last part is a *reserve*, of which a holder
//! gets so little at each router that it cannot use it up through all of them.
//!
//! Only the ledger can tell a new request from a retry, which must get its first answer. So the router refuses nothing, but marks
//! the request as [for a retry only](types::Annotations::is_retry_only).

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use types::{IdRoom, Moment, RequestId, ShardId};

use crate::RouterConfig;

/// The reserve is this part of the memory.
const RESERVE_PART: u64 = 32;
/// No holder must leave more than this part free besides.
const GRADED_PART: u64 = 8;
/// It must leave half of that if it has sent enough to fill the memory this many times.
const FILLS_FOR_HALF: u64 = 2;
/// A hostile sender can make its IDs take this many times as much as a payment's.
const WORST_SIZE: u64 = 4;

/// An ID is counted for so many whole periods after its own.
const PERIODS_IN_A_LIFE: u32 = 3;

/// How long a shard may have to keep an ID, even one from the future.
fn longest_life(config: &RouterConfig) -> Duration {
    config.retry_window + Duration::from_millis(RequestId::MOST_MILLIS_AHEAD)
}

/// The number of a span of time in which IDs are counted together.
#[derive(Clone, Copy, Debug)]
pub struct Period(u32);

impl Period {
    #[inline]
    pub fn at(now: Moment, config: &RouterConfig) -> Self {
        Self((u128::from(now.0) * u128::from(PERIODS_IN_A_LIFE) / longest_life(config).as_nanos()) as u32)
    }
}

/// How many requests a holder has sent, whose IDs the shards may still have to keep. It outlasts the holder's connections.
#[derive(Debug)]
pub struct SentIds {
    /// By I/O thread, each of which changes only its own, and then by shard.
    counts: Box<[Box<[Counts]>]>,
}

/// A period's number and its count, for each of the latest in turn.
type Counts = [(AtomicU32, AtomicU32); PERIODS_IN_A_LIFE as usize + 1];

impl SentIds {
    pub fn new(config: &RouterConfig) -> Self {
        let by_shard = |_| config.grid.shard_ids().map(|_| Counts::default()).collect();
        Self { counts: (0..config.threads).map(by_shard).collect() }
    }

    #[inline]
    pub fn count(&self, io_thread: u8, shard: ShardId, Period(now): Period) {
        let (period, count) =
            &self.counts[usize::from(io_thread)][shard.index()][(now % (PERIODS_IN_A_LIFE + 1)) as usize];
        let earlier = if period.load(Relaxed) == now { count.load(Relaxed) } else { 0 };
        count.store(earlier.saturating_add(1), Relaxed);
        period.store(now, Relaxed);
    }

    /// In this period and those that still count.
    pub fn to(&self, shard: ShardId, now: Period) -> u64 {
        self.counts.iter().map(|by_shard| recent(&by_shard[shard.index()], now)).sum()
    }

    pub fn is_empty(&self, now: Period) -> bool {
        self.counts.iter().flatten().all(|counts| recent(counts, now) == 0)
    }
}

fn recent(counts: &Counts, Period(now): Period) -> u64 {
    let recent =
        counts.iter().filter(|(period, _)| now.saturating_sub(period.load(Relaxed)) <= PERIODS_IN_A_LIFE);
    recent.map(|(_, count)| u64::from(count.load(Relaxed))).sum()
}

/// A shard's [`IdRoom`], while that is so small that some holder may be beyond its share.
#[derive(Debug, Default)]
pub struct Crowding(AtomicU64);

impl Crowding {
    pub fn set(&self, room: Option<IdRoom>, config: &RouterConfig) {
        let in_flight = (config.in_flight_limit as u64).saturating_mul(IdRoom::BYTES_FOR_AN_ID);
        let is_small = |room: &IdRoom| {
            room.free_bytes().saturating_sub(in_flight)
                <= room.budget_bytes / RESERVE_PART + room.budget_bytes / GRADED_PART
        };
        let packed =
            room.filter(is_small).map_or(0, |it| it.budget_bytes << u8::BITS | u64::from(it.free_parts));
        self.0.store(packed, Relaxed);
    }

    #[inline]
    pub fn get(&self) -> Option<IdRoom> {
        let packed = self.0.load(Relaxed);
        (packed != 0).then_some(IdRoom { budget_bytes: packed >> u8::BITS, free_parts: packed as u8 })
    }
}

/// Whether a holder may add an ID, after it has `sent` so many through one of so many `routers`. The `room` has yet to show those `in_flight`.
pub fn is_within_share(room: IdRoom, sent: u64, in_flight: u64, routers: u64, config: &RouterConfig) -> bool {
    let bytes = |ids: u64| u128::from(ids) * u128::from(IdRoom::BYTES_FOR_AN_ID);
    let (budget, free) = (u128::from(room.budget_bytes), u128::from(room.free_bytes()));
    let in_a_window = bytes(sent) * config.retry_window.as_nanos() / longest_life(config).as_nanos();
    let graded =
        budget / u128::from(GRADED_PART) * in_a_window / (in_a_window + budget * u128::from(FILLS_FOR_HALF));
    let to_leave = budget / u128::from(RESERVE_PART) + graded + bytes(in_flight);
    to_leave.min(bytes(sent) * u128::from(routers * WORST_SIZE)) <= free
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use types::{ClusterId, Grid, NodeId};

    use super::*;
    use crate::SendWindows;
    use crate::holder::Holders;

    const CAPACITY: u64 = 100_000;
    const WINDOW_S: u64 = 120;
    const ROUTERS: u64 = 16;

    fn config() -> RouterConfig {
        RouterConfig {
            cluster: ClusterId(7),
            grid: Grid::new(2, 1),
            me: NodeId(0),
            threads: 1,
            in_flight_limit: 1_000,
            slot: Duration::from_millis(1),
            retry_window: Duration::from_secs(WINDOW_S),
            send_windows: SendWindows::default(),
        }
    }

    /// Each sender is one holder at one router, which from some second on offers so many IDs in each, in this order. Returns how many each got in.
    fn admitted(senders: &[(u64, u64)], seconds: u64) -> Vec<u64> {
        let (config, shard, mut kept) = (config(), ShardId(0), VecDeque::new());
        let mut totals: Vec<_> = senders.iter().map(|_| (SentIds::new(&config), 0)).collect();
        for second in 0..seconds {
            while kept.pop_front_if(|made| *made + WINDOW_S <= second).is_some() {}
            let period = Period::at(Moment(0) + Duration::from_secs(second), &config);
            for (&(from, offered), (sent, total)) in senders.iter().zip(&mut totals) {
                for _ in (0..offered).take_while(|_| second >= from) {
                    let free = CAPACITY - kept.len() as u64;
                    let room =
                        IdRoom::new(CAPACITY * IdRoom::BYTES_FOR_AN_ID, free * IdRoom::PARTS / CAPACITY);
                    if free == 0
                        || room.is_some_and(|it| {
                            !is_within_share(it, sent.to(shard, period), 0, ROUTERS, &config)
                        })
                    {
                        break;
                    }
                    sent.count(0, shard, period);
                    kept.push_back(second);
                    *total += 1;
                }
            }
        }
        totals.into_iter().map(|(_, total)| total).collect()
    }

    #[test]
    fn a_holder_that_is_alone_gets_nine_tenths() {
        let rate = CAPACITY * 9 / 10 / WINDOW_S;
        assert_eq!(admitted(&[(0, rate)], 1_000), [rate * 1_000]);
    }

    #[test]
    fn a_flood_takes_nothing_from_a_busy_holder_that_sends_less() {
        let rate = CAPACITY / 4 / WINDOW_S;
        assert_eq!(admitted(&[(200, CAPACITY), (0, rate)], 1_000)[1], rate * 1_000);
    }

    #[test]
    fn a_flood_through_every_router_leaves_the_reserve_to_a_newcomer() {
        let senders: Vec<_> = (0..ROUTERS).map(|from| (from, CAPACITY)).chain([(100, 1)]).collect();
        assert_eq!(admitted(&senders, 120).last(), Some(&20));
    }

    #[test]
    fn a_holder_that_connects_again_is_known_for_as_long_as_its_ids_may_be_kept() {
        let (holders, config) = (Holders::default(), config());
        let sent_by = |name: &str, seconds| {
            let now = Moment(0) + Duration::from_secs(seconds);
            let (holder, period) = (holders.enter(name.into(), name, now, &config), Period::at(now, &config));
            holder.sent_ids.count(0, ShardId(0), period);
            holder.sent_ids.to(ShardId(0), period)
        };
        assert_eq!(
            [("a", 179), ("b", 180), ("c", 180), ("a", 359), ("a", 720)].map(|(name, at)| sent_by(name, at)),
            [1, 1, 1, 2, 1]
        );
    }
}
