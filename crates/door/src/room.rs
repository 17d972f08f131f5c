//! Sharing the lane's room among connections.
//!
//! Room is measured in [cost](wire::Request::cost), as the sequencer's queue and its frames are.
//!
//! Each shard has a room of its own, and all that follows is by shard. In a common one, the requests that wait for a
//! slow shard would use up each connection's share, and get its requests for the healthy ones refused.
//!
//! A connection may hold at most three times the room that is still free. A lone gateway can thus use three
//! quarters of the room, and some is always left for the next. Threads need to share only one counter for that.
//! (Switches share packet buffers this way: Choudhury and Hahne's dynamic thresholds.)
//!
//! That rule is not fair among hundreds of connections: it bites only when less is free than one slot's answers
//! give back, and then whoever comes next gets it. So under overload there is also a *ration*: the most that any
//! connection may hold. All who want more hold the same, and all who want less are never refused, which is a
//! max-min fair share. The `rationer` sets it.

use std::ops::{Index, IndexMut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use wire::{Grid, ShardId};

const TIMES_FREE: usize = 3;

/// A cost for each shard.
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

/// Adds up the cost of the requests that wait for one shard's answers. It shares no cache line with the next.
#[derive(Debug)]
#[repr(align(64))]
pub struct Room {
    size: usize,
    taken: AtomicUsize,
    /// All that answers have ever given back.
    answered: AtomicUsize,
    /// How many requests those were.
    answers: AtomicUsize,
    ration: AtomicUsize,
    /// The most that a connection has held since the rationer last asked.
    most_held: AtomicUsize,
    /// The cost refused since it last asked.
    refused: AtomicUsize,
}

impl Room {
    pub fn new(size: usize) -> Self {
        let (taken, answered, answers, most_held, refused) = Default::default();
        Self { size, taken, answered, answers, ration: AtomicUsize::new(usize::MAX), most_held, refused }
    }

    /// Takes as much of `wanted` as is fair to a connection that has `held` already.
    ///
    /// A connection that is below its ration may pass it by one request, which costs at most `dearest`. Otherwise a
    /// small ration would shut out costly requests altogether.
    pub fn take(&self, held: usize, wanted: usize, dearest: usize) -> usize {
        let rest = self.ration.load(Relaxed).saturating_sub(held);
        let (allowed, mut granted) = (if rest == 0 { 0 } else { rest.max(dearest).min(wanted) }, 0);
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

    /// Frees the room of requests that have been answered: `count` of them, of this `cost` together.
    pub fn give_back(&self, cost: usize, count: usize) {
        self.answers.fetch_add(count, Relaxed);
        self.answered.fetch_add(cost, Relaxed);
        self.taken.fetch_sub(cost, Relaxed);
    }

    /// Frees the rest of a grant, which was too small for any further request.
    pub fn give_back_unused(&self, cost: usize) {
        self.taken.fetch_sub(cost, Relaxed);
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn answers(&self) -> usize {
        self.answers.load(Relaxed)
    }

    pub fn answered(&self) -> usize {
        self.answered.load(Relaxed)
    }

    pub fn taken(&self) -> usize {
        self.taken.load(Relaxed)
    }

    pub fn set_ration(&self, ration: Option<usize>) {
        self.ration.store(ration.unwrap_or(usize::MAX), Relaxed);
    }

    pub fn take_most_held(&self) -> usize {
        self.most_held.swap(0, Relaxed)
    }

    pub fn take_refused(&self) -> usize {
        self.refused.swap(0, Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_gateway_may_use_most_of_the_room_but_leaves_some_for_the_next() {
        let room = Room::new(1_000);
        assert_eq!(room.take(0, 5_000, 1), 750);
        assert_eq!(room.take(750, 1, 1), 0);
        assert_eq!(room.take(0, 100, 1), 100);
    }

    #[test]
    fn the_room_is_used_to_the_last_place_and_never_beyond() {
        let room = Room::new(100);
        assert_eq!((0..500).map(|_| room.take(0, 7, 1)).sum::<usize>(), 100);
        room.give_back(1, 1);
        assert_eq!(room.take(0, 7, 1), 1);
    }

    #[test]
    fn a_ration_smaller_than_a_request_still_lets_one_in_at_a_time() {
        let room = Room::new(10_000);
        room.set_ration(Some(50));
        assert_eq!(room.take(0, 1_190, 119), 119);
        assert_eq!(room.take(119, 1_190, 119), 0);
    }

    #[test]
    fn under_overload_the_modest_get_all_they_ask_and_the_greedy_get_the_same() {
        const STEPS_TO_ANSWER: usize = 20;
        let asked_each_step = [5_000, 2, 400, 10, 150];
        let room = Room::new(6_000);
        let mut granted = [[0; STEPS_TO_ANSWER]; 5];
        for step in 0..50 * STEPS_TO_ANSWER {
            for (recent, asked) in granted.iter_mut().zip(asked_each_step) {
                let answered = std::mem::take(&mut recent[step % STEPS_TO_ANSWER]);
                room.give_back(answered, answered);
                recent[step % STEPS_TO_ANSWER] = room.take(recent.iter().sum(), asked, 1);
            }
        }
        let held = granted.map(|recent| recent.iter().sum::<usize>());
        assert_eq!([held[1], held[3]], [2 * STEPS_TO_ANSWER, 10 * STEPS_TO_ANSWER]);
        for greedy in [held[0], held[2], held[4]] {
            assert!(greedy.abs_diff(held[0]) < held[0] / 20, "{held:?}");
        }
        assert!(room.taken() > 5_400, "{held:?}");
    }
}
