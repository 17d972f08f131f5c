//! Sharing the lane's room among connections.
//!
//! One rule does it: a connection may hold at most three times the room that is still free. A lone gateway
//! can thus use three quarters of the room. As more press in, the free room shrinks and the limit with it,
//! until all who want more hold the same amount, and all who want less are never refused. That is a max-min
//! fair share, found without listing the connections, so threads need to share only one counter.
//! (Switches share packet buffers this way: Choudhury and Hahne's dynamic thresholds.)

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const TIMES_FREE: usize = 3;

/// Counts the requests that wait for their answers.
#[derive(Debug)]
pub struct Room {
    size: usize,
    free: AtomicUsize,
}

impl Room {
    pub fn new(size: usize) -> Self {
        Self { size, free: AtomicUsize::new(size) }
    }

    /// Takes room for as many of `wanted` requests as are fair to a connection that has `held` already.
    pub fn take(&self, held: usize, wanted: usize) -> usize {
        let mut granted = 0;
        self.free.update(Relaxed, Relaxed, |free| {
            // The most that keeps `held + granted <= TIMES_FREE * (free - granted)`, rounded up so that the
            // last place can be used too.
            granted =
                free.saturating_mul(TIMES_FREE).saturating_sub(held).div_ceil(TIMES_FREE + 1).min(wanted);
            free - granted
        });
        granted
    }

    pub fn give_back(&self, count: usize) {
        self.free.fetch_add(count, Relaxed);
    }

    pub fn taken(&self) -> usize {
        self.size - self.free.load(Relaxed)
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
