//! Sharing the lane's room among connections.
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
    /// The most that a connection has held since the rationer last asked.
    most_held: AtomicUsize,
    /// The requests refused since it last asked.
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
}
