//! When a room has a ration, and how large it is.
//!
//! The room is sized for the backlog of a failover at the peak. A shard that has more than it can do would keep every
//! request waiting for all of it. So a ration begins when a long queue stands although answers flow, which takes two
//! windows to tell from a failover.
//!
//! The wait is then proportional to what each connection holds. One request after another is timed, and the ration
//! becomes what the greediest held *when that request came*, scaled by the wait wanted over the wait that it had. (Scaling
//! the present ration would cut it again and again while an old queue drains.)
//!
//! All lanes feed the same queue and see the same wait. If all wanted the same wait too, any rations that added up to
//! it would last, however unequal. So a lane with a smaller ration accepts a longer wait. It then grows while the others
//! shrink, until all have the same, and no lane need hear of another. (FAST TCP shares a link in much this way.)

use std::time::Duration;

use wire::Moment;

use crate::room::Room;

/// How long the lane is watched before it is judged again, and the wait that is allowed unless it is swamped.
const WINDOW: Duration = Duration::from_millis(250);
/// The wait that is allowed if it is, so that it is soon normal again.
const SHORT_WAIT: Duration = Duration::from_millis(30);
/// This is allowed on top, divided by the root of the ration: 30 ms more for the usual few hundred.
const WAIT_OF_THE_SMALLEST: Duration = Duration::from_millis(500);
/// In this time every busy gateway has had a turn, and so has shown what it holds.
const GLANCE: Duration = Duration::from_millis(16);
/// A ration is lifted after this many windows with no refusal and no queue. An overload has lulls, and is slow to
/// detect again.
const CALM_WINDOWS: usize = 4;
/// It is also lifted after this many with under half the answers that there were. The wait may then be a slow disk's,
/// which no ration shortens. Fewer can be another lane's backlog going through.
const LEAN_WINDOWS: usize = 4;
/// A ration never aims at a queue of fewer requests than this, as a slow disk makes long waits without any queue. It
/// counts requests and not their cost, which is only an upper bound: a trickle of reads can cost this much.
const LEAST_QUEUE: usize = 8_192;
/// Costly requests raise that floor to at most one part in this many of the room. So many of the costliest would not
/// even fit, and a flood of them would never be rationed.
const PARTS_OF_THE_ROOM: usize = 4;
const MOST_GROWTH: f64 = 2.0;

/// Sets a room's ration by how fast its shard answers. Requests and answers count by their cost, as in the room.
#[derive(Debug, Default)]
pub struct Rationer {
    answered: usize,
    /// The mean cost of the requests of the last window that had answers.
    usual_cost: usize,
    /// How many requests had been answered when this window began.
    answers_before: usize,
    glanced_at: Moment,
    timed: Option<Timed>,
    window: Window,
    rationing: Option<Rationing>,
}

/// The request that was last in the queue at some moment. A shard answers in order.
#[derive(Clone, Copy, Debug)]
struct Timed {
    came: Moment,
    /// The count of answers that includes its own.
    number: usize,
    queue: usize,
    most_held: usize,
}

#[derive(Debug, Default)]
struct Window {
    since: Moment,
    answered_before: usize,
    taken_before: usize,
    least_taken: usize,
    /// Whether the last window's queue was long throughout.
    was_standing: bool,
    /// Whether the last window had a queue throughout, and clearly more requests than answers.
    was_swamped: bool,
}

#[derive(Debug, Default)]
struct Rationing {
    /// `None` until a wait has been too long.
    ration: Option<usize>,
    wait: Duration,
    /// The most answers in one window.
    best: usize,
    calm_windows: usize,
    lean_windows: usize,
}

impl Rationer {
    /// Call it at least once a slot.
    pub fn review(&mut self, now: Moment, room: &Room) {
        let taken = room.taken();
        self.answered = room.answered();
        self.window.least_taken = self.window.least_taken.min(taken);
        if now - self.window.since >= WINDOW {
            let total = room.answers();
            let answers = total - std::mem::replace(&mut self.answers_before, total);
            if answers > 0 {
                self.usual_cost = (self.answered - self.window.answered_before).div_ceil(answers);
            }
            self.judge_window(now, taken, room.take_refused());
            room.set_ration(self.rationing.as_ref().and_then(|rationing| rationing.ration));
        }
        if let Some(timed) = self.timed {
            let is_answered = self.answered >= timed.number || taken == 0;
            if let Some(rationing) = &mut self.rationing {
                let least_queue =
                    (LEAST_QUEUE * self.usual_cost).min(room.size() / PARTS_OF_THE_ROOM).max(LEAST_QUEUE);
                rationing.adjust(timed, now - timed.came, is_answered, least_queue);
                room.set_ration(rationing.ration);
            }
            self.timed.take_if(|_| is_answered);
        }
        if now - self.glanced_at >= GLANCE {
            self.glanced_at = now;
            let most_held = room.take_most_held();
            if self.timed.is_none() && most_held > 0 && taken > 0 {
                self.timed =
                    Some(Timed { came: now, number: self.answered + taken, queue: taken, most_held });
            }
        }
    }

    /// Begins, keeps or ends the rationing.
    fn judge_window(&mut self, now: Moment, taken: usize, refused: usize) {
        let Window { answered_before, taken_before, least_taken, was_standing, was_swamped, .. } =
            self.window;
        let (answered, excess) =
            (self.answered - answered_before, (taken + refused).saturating_sub(taken_before));
        // A long stall can fill one window, but its backlog drains in the next. If no answer came, the lane is
        // waiting for a failover, and has shown nothing about its speed.
        let is_standing = answered > 0 && least_taken > answered / 2;
        let has_queue = answered > 0 && least_taken > answered / 8;
        let is_swamped = has_queue && excess > answered / 16;
        self.window = Window {
            since: now,
            answered_before: self.answered,
            taken_before: taken,
            least_taken: usize::MAX,
            was_standing: is_standing,
            was_swamped: is_swamped,
        };

        let is_overloaded = was_swamped && is_swamped;
        if is_overloaded || (was_standing && is_standing) {
            self.rationing.get_or_insert(Rationing { wait: WINDOW, ..Rationing::default() });
        }
        let Some(rationing) = &mut self.rationing else { return };
        if is_overloaded || refused > 0 {
            rationing.wait = if is_standing && !is_overloaded { WINDOW } else { SHORT_WAIT };
        }
        rationing.best = rationing.best.max(answered);
        rationing.calm_windows = if refused == 0 && !has_queue { rationing.calm_windows + 1 } else { 0 };
        rationing.lean_windows = if answered < rationing.best / 2 { rationing.lean_windows + 1 } else { 0 };
        self.rationing.take_if(|it| it.calm_windows >= CALM_WINDOWS || it.lean_windows >= LEAN_WINDOWS);
    }
}

impl Rationing {
    /// Learns from a request that has `waited` so long. One that still waits can already show the ration too large.
    fn adjust(&mut self, timed: Timed, waited: Duration, is_answered: bool, least_queue: usize) {
        let held = timed.most_held as f64;
        let wanted = self.wait + WAIT_OF_THE_SMALLEST.div_f64(held.sqrt());
        let scale = wanted.div_duration_f64(waited).max(least_queue as f64 / timed.queue as f64);
        let fitting = (held * scale.min(MOST_GROWTH)).ceil() as usize;
        if scale < 1.0 {
            self.ration = Some(self.ration.map_or(fitting, |ration| ration.min(fitting)));
        } else if is_answered {
            self.ration = self.ration.map(|ration| ration.max(fitting));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::iter;

    use super::*;

    /// Runs a lane for as many milliseconds as `speeds` lists. Returns the requests refused, and left waiting.
    fn run_lane(offered: usize, speeds: impl IntoIterator<Item = usize>) -> (usize, usize) {
        let (room, mut rationer, mut refused) = (Room::new(500_000), Rationer::default(), 0);
        for (millis, speed) in (0..).zip(speeds) {
            refused += offered - room.take(room.taken(), offered, 1);
            let answered = speed.min(room.taken());
            room.give_back(answered, answered);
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
    fn light_traffic_with_costly_requests_is_not_refused_when_its_answers_are_merely_late() {
        const DELAY_MILLIS: usize = 600;
        let (room, mut rationer, mut on_their_way) =
            (Room::new(1 << 19), Rationer::default(), VecDeque::new());
        for millis in 0..5_000 {
            // Ten requests in each millisecond, of which one reads a statement.
            assert_eq!(room.take(room.taken(), 130, 1), 130, "after {millis} ms");
            on_their_way.push_back(130);
            if on_their_way.len() > DELAY_MILLIS {
                room.give_back(on_their_way.pop_front().unwrap(), 10);
            }
            rationer.review(Moment(millis * 1_000_000), &room);
        }
    }

    #[test]
    fn a_flood_of_costly_requests_is_rationed_on_a_slow_shard() {
        const FLOODERS: usize = 100;
        const COST: usize = 119;
        const SPEED: usize = 12;
        let (room, mut rationer) = (Room::new(1 << 19), Rationer::default());
        let (mut queue, mut held) = (VecDeque::new(), [0; FLOODERS]);
        for millis in 0..5_000 {
            for (flooder, held) in held.iter_mut().enumerate() {
                let granted = room.take(*held, 200 * COST, COST);
                room.give_back_unused(granted % COST);
                *held += granted - granted % COST;
                queue.extend(iter::repeat_n(flooder, granted / COST));
            }
            let answers = SPEED.min(queue.len());
            queue.drain(..answers).for_each(|flooder| held[flooder] -= COST);
            room.give_back(answers * COST, answers);
            rationer.review(Moment(millis * 1_000_000), &room);
        }
        assert!(queue.len() < 125 * SPEED, "{} are waiting", queue.len());
    }

    #[test]
    fn hundreds_of_gateways_share_an_overloaded_lane_fairly_behind_a_short_queue() {
        const SPEED: usize = 1_500;
        let asked = |gateway: usize| 1 + gateway % 12;
        let (room, mut rationer) = (Room::new(1 << 19), Rationer::default());
        let (mut queue, mut held, mut decided) = (VecDeque::new(), [0; 480], [0_usize; 480]);
        for millis in 0..5_000 {
            for (gateway, held) in held.iter_mut().enumerate() {
                let granted = room.take(*held, asked(gateway), 1);
                *held += granted;
                queue.extend(iter::repeat_n(gateway, granted));
            }
            for gateway in queue.drain(..SPEED) {
                held[gateway] -= 1;
                decided[gateway] += usize::from(millis >= 2_000);
            }
            room.give_back(SPEED, SPEED);
            rationer.review(Moment(millis * 1_000_000), &room);
        }
        // Each twelve gateways have 37.5 in a millisecond: 1, 2, 3, and 3.5 for each of the other nine.
        for (gateway, decided) in decided.into_iter().enumerate() {
            let fair = (3_000 * asked(gateway)).min(10_500);
            assert!(decided.abs_diff(fair) < fair / 20, "gateway {gateway} got {decided}, not {fair}");
        }
        assert!(queue.len() < 80 * SPEED, "{} are waiting", queue.len());
    }

    /// Four lanes, whose windows begin at different times, feed one shard for eight seconds. Gateway `n` uses lane
    /// `n % 4`. Returns what each gateway had decided in the last three.
    fn share_a_shard(asked: impl Fn(u64, usize) -> usize) -> [usize; 480] {
        const SPEED: usize = 1_500;
        let mut lanes = [(); 4].map(|()| (Room::new(1 << 18), Rationer::default()));
        let (mut queue, mut held, mut decided) = (VecDeque::new(), [0; 480], [0; 480]);
        for millis in 0..8_000 {
            for (gateway, held) in held.iter_mut().enumerate() {
                let granted = lanes[gateway % 4].0.take(*held, asked(millis, gateway), 1);
                *held += granted;
                queue.extend(iter::repeat_n(gateway, granted));
            }
            for gateway in queue.drain(..SPEED.min(queue.len())) {
                let (room, _) = &lanes[gateway % 4];
                held[gateway] -= 1;
                decided[gateway] += usize::from(millis >= 5_000);
                room.give_back(1, 1);
            }
            for ((room, rationer), lane) in lanes.iter_mut().zip(0..) {
                rationer.review(Moment((millis + lane * 70) * 1_000_000), room);
            }
        }
        assert!(queue.len() < 80 * SPEED, "{} are waiting", queue.len());
        decided
    }

    #[test]
    fn the_greedy_gateways_of_different_lanes_get_the_same() {
        let size = |gateway: usize| 1 + gateway / 4 % 12;
        let even = share_a_shard(|_, gateway| size(gateway));
        let uneven = share_a_shard(|_, gateway| size(gateway) * (1 + gateway % 4));
        let one_lane_late = share_a_shard(
            |millis, gateway| if gateway % 4 == 0 && millis < 3_000 { 1 } else { size(gateway) },
        );
        for decided in [even, uneven, one_lane_late] {
            let greedy = &decided[44..48];
            assert!(greedy.iter().all(|it| it.abs_diff(greedy[0]) < greedy[0] / 20), "{greedy:?}");
            assert!(decided[0].abs_diff(3_000) < 30, "a modest gateway got {}", decided[0]);
        }
    }

    #[test]
    fn a_stall_that_fills_one_window_is_not_taken_for_a_slow_shard_even_if_its_backlog_drains_slowly() {
        for before in 500..750 {
            let speeds = [vec![1_200; before], vec![0; 330], vec![1_200; 1_500]].concat();
            assert_eq!(run_lane(1_000, speeds).0, 0, "the stall began after {before} ms");
        }
    }

    #[test]
    fn the_backlog_of_a_failover_is_never_refused_wherever_it_falls_in_a_window() {
        for (before, stall) in (500..750).flat_map(|before| [(before, 150), (before, 330)]) {
            let speeds = [vec![2_000; before], vec![0; stall], vec![2_000; 600]].concat();
            assert_eq!(run_lane(1_000, speeds), (0, 0));
        }
    }
}
