//! Sharing the lane's room among connections.
//!
//! Each shard has a room of its own, and all that follows is by shard. In a common one, the requests that wait for a
//! slow shard would use up each connection's share, and get its requests for the healthy ones refused.
//!
//! A connection may hold at most three times the room that is still free. A lone gateway can thus use three
//! quarters of the room, and some is always left for the next. Threads need to share only one counter for that.
//! (Switches share packet buffers this way: Choudhury and Hahne's dynamic thresholds.)
//!
//! The room is sized for the backlog of a failover at the peak. A lane that has more than it can do would keep
//! every request waiting for all of it. Nor is that rule fair among hundreds of connections: it bites only when
//! less is free than one slot's answers give back, and then whoever comes next gets it.
//!
//! So when a long queue stands although answers flow, there is also a *ration*: the most that any connection may
//! hold. All who want more hold the same, and all who want less are never refused, which is a max-min fair share.
//! The queue is proportional to the ration, so scaling it a few times a second keeps the queue at the length wanted.

use std::mem;
use std::ops::{Index, IndexMut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use wire::{Grid, Moment, ShardId};

const TIMES_FREE: usize = 3;
/// How long the lane is watched before the ration is set again, and the wait that a ration allows at first.
const WINDOW: Duration = Duration::from_millis(250);
/// A lane that is asked too much keeps a queue of only this fraction of a window, so that it is soon normal again.
const OVERLOAD_DIVISOR: usize = 4;
/// A ration is lifted after this many windows with no refusal. An overload has lulls, and is slow to detect again.
const CALM_WINDOWS: usize = 4;
/// A ration never aims at a shorter queue than this, as a slow disk makes long waits without any queue.
const LEAST_QUEUE: usize = 8_192;

/// A count of requests for each shard.
#[derive(Debug)]
pub struct ByShard([u32; Grid::MAX_NODES]);

impl ByShard {
    /// The counts that are not zero.
    #[inline]
    pub fn among(&self, grid: Grid) -> impl Iterator<Item = (ShardId, usize)> {
        grid.shard_ids().map(|shard| (shard, self[shard] as usize)).filter(|&(_, count)| count > 0)
    }

    pub fn total(&self) -> usize {
        self.0.iter().map(|&count| count as usize).sum()
    }
}

impl Default for ByShard {
    fn default() -> Self {
        Self([0; Grid::MAX_NODES])
    }
}

impl Index<ShardId> for ByShard {
    type Output = u32;

    fn index(&self, shard: ShardId) -> &u32 {
        &self.0[shard.index()]
    }
}

impl IndexMut<ShardId> for ByShard {
    fn index_mut(&mut self, shard: ShardId) -> &mut u32 {
        &mut self.0[shard.index()]
    }
}

/// Counts the requests that wait for one shard's answers. It shares no cache line with the next.
#[derive(Debug)]
#[repr(align(64))]
pub struct Room {
    size: usize,
    taken: AtomicUsize,
    ration: AtomicUsize,
    /// The most that a connection has held in this window.
    most_held: AtomicUsize,
    /// The requests refused in this window.
    refused: AtomicUsize,
}

impl Room {
    pub fn new(size: usize) -> Self {
        let (taken, most_held, refused) = Default::default();
        Self { size, taken, ration: AtomicUsize::new(usize::MAX), most_held, refused }
    }

    /// Takes room for as many of `wanted` requests as are fair to a connection that has `held` already.
    pub fn take(&self, held: usize, wanted: usize) -> usize {
        let (allowed, mut granted) = (self.ration.load(Relaxed).saturating_sub(held).min(wanted), 0);
        self.taken.update(Relaxed, Relaxed, |taken| {
            // The most that keeps `held + granted <= TIMES_FREE * (free - granted)`, rounded up so that the
            // last place can be used too.
            let limit = (self.size - taken).saturating_mul(TIMES_FREE);
            granted = limit.saturating_sub(held).div_ceil(TIMES_FREE + 1).min(allowed);
            taken + granted
        });
        if held + granted > self.most_held.load(Relaxed) {
            self.most_held.fetch_max(held + granted, Relaxed);
        }
        if granted < wanted {
            self.refused.fetch_add(wanted - granted, Relaxed);
        }
        granted
    }

    pub fn give_back(&self, count: usize) {
        self.taken.fetch_sub(count, Relaxed);
    }

    pub fn taken(&self) -> usize {
        self.taken.load(Relaxed)
    }
}

/// Sets a room's ration by how fast its lane answers.
#[derive(Debug, Default)]
pub struct Rationer {
    since: Moment,
    answered: usize,
    least_taken: usize,
    taken_before: usize,
    /// Whether the last window's queue was long throughout.
    was_standing: bool,
    /// Whether the last window had a queue throughout, and clearly more requests than answers.
    was_swamped: bool,
    /// How many windows in a row have had no refusal.
    calm: usize,
    /// The most answers in a window since the ration began. Zero if there is none.
    best: usize,
}

impl Rationer {
    #[inline]
    pub fn count_answer(&mut self) {
        self.answered += 1;
    }

    /// Call it at least once a slot.
    pub fn review(&mut self, now: Moment, room: &Room) {
        self.least_taken = self.least_taken.min(room.taken());
        if now - self.since >= WINDOW {
            room.ration.store(self.next_ration(room).unwrap_or(usize::MAX), Relaxed);
            (self.since, self.answered, self.least_taken) = (now, 0, usize::MAX);
        }
    }

    fn next_ration(&mut self, room: &Room) -> Option<usize> {
        let (most_held, refused) = (room.most_held.swap(0, Relaxed), room.refused.swap(0, Relaxed));
        let (answered, taken) = (self.answered, room.taken());
        let excess = (taken + refused).saturating_sub(mem::replace(&mut self.taken_before, taken));
        // A long stall can fill one window, but its backlog drains in the next. If no answer came, the lane is
        // waiting for a failover, and has shown nothing about its speed.
        let is_standing = answered > 0 && self.least_taken > answered / 2;
        let is_swamped = answered > 0 && self.least_taken > answered / 8 && excess > answered / 16;
        let has_stood = mem::replace(&mut self.was_standing, is_standing) && is_standing;
        let is_overloaded = mem::replace(&mut self.was_swamped, is_swamped) && is_swamped;
        self.calm = if refused == 0 { self.calm + 1 } else { 0 };
        if self.best > 0 && (1..CALM_WINDOWS).contains(&self.calm) {
            return Some(room.ration.load(Relaxed));
        }
        let best = mem::take(&mut self.best);
        // If far fewer are answered, the ration may itself be the cause, and tightening it would never end.
        if answered < best / 2 || !(has_stood || is_overloaded || (best > 0 && refused > 0)) {
            return None;
        }
        self.best = best.max(answered);
        let divisor = if is_overloaded || !is_standing { OVERLOAD_DIVISOR } else { 1 };
        let wanted = (self.best / divisor).max(LEAST_QUEUE);
        let ration = most_held.min(room.ration.load(Relaxed)).max(1);
        Some((ration * wanted).div_ceil(taken.max(wanted / 2)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::iter;

    use super::*;

    #[test]
    fn a_lone_gateway_may_use_most_of_the_room_but_leaves_some_for_the_next() {
        let room = Room::new(1_000);
        assert_eq!(room.take(0, 5_000), 750);
        assert_eq!(room.take(750, 1), 0);
        assert_eq!(room.take(0, 100), 100);
    }

    #[test]
    fn the_room_is_used_to_the_last_place_and_never_beyond() {
        let room = Room::new(100);
        assert_eq!((0..500).map(|_| room.take(0, 7)).sum::<usize>(), 100);
        room.give_back(1);
        assert_eq!(room.take(0, 7), 1);
    }

    #[test]
    fn under_overload_the_modest_get_all_they_ask_and_the_greedy_get_the_same() {
        const STEPS_TO_ANSWER: usize = 20;
        let asked_each_step = [5_000, 2, 400, 10, 150];
        let room = Room::new(6_000);
        let mut granted = [[0; STEPS_TO_ANSWER]; 5];
        for step in 0..50 * STEPS_TO_ANSWER {
            for (recent, asked) in granted.iter_mut().zip(asked_each_step) {
                room.give_back(std::mem::take(&mut recent[step % STEPS_TO_ANSWER]));
                recent[step % STEPS_TO_ANSWER] = room.take(recent.iter().sum(), asked);
            }
        }
        let held = granted.map(|recent| recent.iter().sum::<usize>());
        assert_eq!([held[1], held[3]], [2 * STEPS_TO_ANSWER, 10 * STEPS_TO_ANSWER]);
        for greedy in [held[0], held[2], held[4]] {
            assert!(greedy.abs_diff(held[0]) < held[0] / 20, "{held:?}");
        }
        assert!(room.taken() > 5_400, "{held:?}");
    }

    /// Runs a lane for as many milliseconds as `speeds` lists. Returns the requests refused, and left waiting.
    fn run_lane(offered: usize, speeds: impl IntoIterator<Item = usize>) -> (usize, usize) {
        let (room, mut rationer, mut refused) = (Room::new(500_000), Rationer::default(), 0);
        for (millis, speed) in (0..).zip(speeds) {
            refused += offered - room.take(room.taken(), offered);
            let answered = speed.min(room.taken());
            (0..answered).for_each(|_| rationer.count_answer());
            room.give_back(answered);
            rationer.review(Moment(millis * 1_000_000), &room);
        }
        (refused, room.taken())
    }

    #[test]
    fn a_lane_that_cannot_keep_up_soon_queues_only_a_quarter_of_a_second() {
        let (refused, waiting) = run_lane(400, [200; 2_000]);
        assert!(refused > 0 && waiting <= 200 * 250, "{refused} refused, {waiting} waiting");
    }

    #[test]
    fn hundreds_of_gateways_share_an_overloaded_lane_fairly_behind_a_short_queue() {
        const SPEED: usize = 1_500;
        let asked = |gateway: usize| 1 + gateway % 12;
        let (room, mut rationer) = (Room::new(1 << 19), Rationer::default());
        let (mut queue, mut held, mut decided) = (VecDeque::new(), [0; 480], [0_usize; 480]);
        for millis in 0..5_000 {
            for (gateway, held) in held.iter_mut().enumerate() {
                let granted = room.take(*held, asked(gateway));
                *held += granted;
                queue.extend(iter::repeat_n(gateway, granted));
            }
            for gateway in queue.drain(..SPEED) {
                held[gateway] -= 1;
                decided[gateway] += usize::from(millis >= 2_000);
                rationer.count_answer();
            }
            room.give_back(SPEED);
            rationer.review(Moment(millis * 1_000_000), &room);
        }
        // Each twelve gateways have 37.5 in a millisecond: 1, 2, 3, and 3.5 for each of the other nine.
        for (gateway, decided) in decided.into_iter().enumerate() {
            let fair = (3_000 * asked(gateway)).min(10_500);
            assert!(decided.abs_diff(fair) < fair / 20, "gateway {gateway} got {decided}, not {fair}");
        }
        assert!(queue.len() < 80 * SPEED, "{} are waiting", queue.len());
    }

    #[test]
    fn the_backlog_of_a_failover_is_never_refused_wherever_it_falls_in_a_window() {
        for (before, stall) in (500..750).flat_map(|before| [(before, 150), (before, 330)]) {
            let speeds = [vec![2_000; before], vec![0; stall], vec![2_000; 600]].concat();
            assert_eq!(run_lane(1_000, speeds), (0, 0));
        }
    }
}
