//! Sharing the lane's room among connections.
//!
//! One rule does it: a connection may hold at most three times the room that is still free. A lone gateway
//! can thus use three quarters of the room. As more press in, the free room shrinks and the limit with it,
//! until all who want more hold the same amount, and all who want less are never refused. That is a max-min
//! fair share, found without listing the connections, so threads need to share only one counter.
//! (Switches share packet buffers this way: Choudhury and Hahne's dynamic thresholds.)
//!
//! The room is sized for the backlog of a failover at the peak. A lane that is slower than that, and has more
//! than it can do, would keep every request waiting until its gateway had given up. So when a long queue stands
//! although answers flow, the room shrinks to what the lane gets through in a quarter of a second.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use wire::Moment;

const TIMES_FREE: usize = 3;
/// How long the lane is watched before its room is sized again, and the wait that a shrunken room allows.
const WINDOW: Duration = Duration::from_millis(250);
/// A room never shrinks below this, as a slow disk makes long waits without any queue.
const LEAST_SIZE: usize = 8_192;

/// Counts the requests that wait for their answers.
#[derive(Debug)]
pub struct Room {
    size: AtomicUsize,
    taken: AtomicUsize,
}

impl Room {
    pub fn new(size: usize) -> Self {
        Self { size: AtomicUsize::new(size), taken: AtomicUsize::new(0) }
    }

    /// Takes room for as many of `wanted` requests as are fair to a connection that has `held` already.
    pub fn take(&self, held: usize, wanted: usize) -> usize {
        let (size, mut granted) = (self.size.load(Relaxed), 0);
        self.taken.update(Relaxed, Relaxed, |taken| {
            // The most that keeps `held + granted <= TIMES_FREE * (free - granted)`, rounded up so that the
            // last place can be used too.
            let limit = size.saturating_sub(taken).saturating_mul(TIMES_FREE);
            granted = limit.saturating_sub(held).div_ceil(TIMES_FREE + 1).min(wanted);
            taken + granted
        });
        granted
    }

    pub fn give_back(&self, count: usize) {
        self.taken.fetch_sub(count, Relaxed);
    }

    pub fn taken(&self) -> usize {
        self.taken.load(Relaxed)
    }
}

/// Sizes a room by how fast its lane answers.
#[derive(Debug)]
pub struct Sizer {
    full_size: usize,
    since: Moment,
    answered: usize,
    least_taken: usize,
    was_standing: bool,
}

impl Sizer {
    pub fn new(full_size: usize) -> Self {
        Self { full_size, since: Moment::default(), answered: 0, least_taken: 0, was_standing: false }
    }

    #[inline]
    pub fn count_answer(&mut self) {
        self.answered += 1;
    }

    /// Call it at least once a slot.
    pub fn review(&mut self, now: Moment, room: &Room) {
        self.least_taken = self.least_taken.min(room.taken());
        if now - self.since < WINDOW {
            return;
        }
        // A long stall can fill one window, but its backlog drains in the next. If no answer came, the lane is
        // waiting for a failover, and has shown nothing about its speed.
        let is_standing = self.answered > 0 && self.least_taken > self.answered / 2;
        let size = if is_standing && self.was_standing { self.answered.max(LEAST_SIZE) } else { usize::MAX };
        room.size.store(size.min(self.full_size), Relaxed);
        *self = Self { since: now, answered: 0, least_taken: usize::MAX, was_standing: is_standing, ..*self };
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

    /// Runs a lane for as many milliseconds as `speeds` lists. Returns the requests refused, and left waiting.
    fn run_lane(offered: usize, speeds: impl IntoIterator<Item = usize>) -> (usize, usize) {
        let (room, mut sizer, mut refused) = (Room::new(500_000), Sizer::new(500_000), 0);
        for (millis, speed) in (0..).zip(speeds) {
            refused += offered - room.take(0, offered);
            let answered = speed.min(room.taken());
            (0..answered).for_each(|_| sizer.count_answer());
            room.give_back(answered);
            sizer.review(Moment(millis * 1_000_000), &room);
        }
        (refused, room.taken())
    }

    #[test]
    fn a_lane_that_cannot_keep_up_soon_queues_only_a_quarter_of_a_second() {
        let (refused, waiting) = run_lane(400, [200; 2_000]);
        assert!(refused > 0 && waiting <= 200 * 250, "{refused} refused, {waiting} waiting");
    }

    #[test]
    fn the_backlog_of_a_failover_is_never_refused_wherever_it_falls_in_a_window() {
        for (before, stall) in (500..750).flat_map(|before| [(before, 150), (before, 330)]) {
            let speeds = [vec![2_000; before], vec![0; stall], vec![2_000; 600]].concat();
            assert_eq!(run_lane(1_000, speeds), (0, 0));
        }
    }
}
