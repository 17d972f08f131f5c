//! When an in-flight limit has a quota, and how large it is.
//!
//! The limit is sized for the backlog of a failover at the peak. A shard that has more than it can do would keep every
//! request waiting for all of it. So a quota begins when a long queue stands although answers flow, which takes two
//! windows to tell from a failover. Until then the greediest gateways get all that they ask for, so a *surge* is told sooner: the
//! shard answers without a pause and no slower than it used to, and still falls further and further behind. Neither a failover nor a
//! slow disk looks like that.
//!
//! The latency is then proportional to what each connection has in flight. One request after another is timed, and the quota
//! becomes what the greediest had in flight *when that request came*, scaled by the latency wanted over the latency that it had.
//! (Scaling the present quota would cut it again and again while an old queue drains.)
//!
//! All routers feed the same queue and see the same latency. If all wanted the same latency too, any quotas that added
//! up to it would last, however unequal. So a router with a smaller quota accepts a longer latency. It then grows
//! while the others shrink, until all have the same, and no router need hear of another. (FAST TCP shares a link
//! in much this way.)
//!
//! A timed request tells of a queue only after it has waited in it, and a shard whose speed keeps changing makes quotas come and go.
//! Meanwhile its queue would outlast the deadlines, and it would work for nobody. So while a queue stands, the limit itself has a
//! *ceiling*: what the shard answers in a second.
//!
//! Between distant sites most of a latency is no queue, and no quota could shorten it. So all of this goes by what is left
//! beyond the shard's *least latency*, which follows from the measured round trips. The quickest answer so far would not do: a
//! failover can move a shard further away, and a queue that stands would pass for distance.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, Request};

use crate::in_flight_limit::InFlightLimit;

/// How long the shard is watched before it is evaluated again, and the latency that is allowed unless it is swamped.
const WINDOW: Duration = Duration::from_millis(250);
/// The latency that is allowed if it is, so that it is soon normal again.
const SHORT_LATENCY: Duration = Duration::from_millis(30);
/// This is allowed on top, divided by the root of the quota: 30 ms more for the usual few hundred.
const LATENCY_OF_THE_SMALLEST: Duration = Duration::from_millis(500);
/// In this time every busy gateway has had a send window, and so has shown how much it keeps in flight.
const SAMPLE_EVERY: Duration = Duration::from_millis(16);
/// A surge must show in this many samples in a row. The bursts of ordinary traffic last for two.
const SURGE_SAMPLES: usize = 6;
/// A quota is lifted after this many windows with no refusal and no queue. An overload has lulls, and is slow to
/// detect again.
const CALM_WINDOWS: usize = 4;
/// It is also lifted after this many with under half the answers that there were. The latency may then be a slow disk's,
/// which no quota shortens. Fewer can be another router's backlog going through.
const LEAN_WINDOWS: usize = 4;
/// A quota never aims at a queue of fewer requests than this, as a slow disk makes long latencies without any queue. It
/// counts requests and not their cost, which is only an upper bound: a trickle of reads can cost this much.
const LEAST_QUEUE: usize = 8_192;
/// Costly requests raise that floor to at most one part in this many of the in-flight limit. So many of the costliest
/// would not even fit, and a flood of them would never get a quota.
const PARTS_OF_THE_LIMIT: usize = 4;
/// Every router may add that many to the shard's queue, and among hundreds they would outlast the gateways' deadlines. No answer would
/// then be of use, and the retries would keep the queue full for ever. So beyond this latency the routers divide the floor.
const LONGEST_LATENCY: Duration = Duration::from_millis(750);
/// The ceiling is what the shard answers in so many windows. That is more than [`LONGEST_LATENCY`], so that a quota still comes to share it out.
const WINDOWS_UNDER_THE_CEILING: usize = 4;
const MOST_GROWTH: f64 = 2.0;

/// Sets an in-flight limit's quota by how fast its shard answers. Requests and answers count by their cost, as in the limit.
#[derive(Debug, Default)]
pub struct QuotaController {
    /// How many more routers feed the same shard.
    other_routers: usize,
    /// How long an answer takes without any queue.
    pub least_latency: Duration,
    answered: usize,
    /// The mean cost of the requests of the last window that had answers.
    usual_cost: usize,
    /// How many requests had been answered when this window began.
    answers_before: usize,
    sampled_at: Moment,
    /// The most that some connection is known to have in flight.
    peak_in_flight: usize,
    timed: Option<Timed>,
    window: Window,
    surge: Surge,
    quota_state: Option<QuotaState>,
    ceiling: Ceiling,
}

#[derive(Debug, Default)]
struct Ceiling {
    cost: Option<usize>,
    /// What was answered in the last window that showed the shard's speed, if a queue stood in it.
    speed_before: Option<usize>,
}

/// The request that was last in the queue at some moment. A shard answers in order.
#[derive(Clone, Copy, Debug)]
struct Timed {
    came: Moment,
    /// The count of answers that includes its own.
    number: usize,
    queue: usize,
    peak_in_flight: usize,
}

#[derive(Debug, Default)]
struct Window {
    since: Moment,
    answered_before: usize,
    taken_before: usize,
    refused: usize,
    /// What the last window answered.
    usual_answered: usize,
    least_taken: usize,
    /// The same of the last window.
    least_taken_before: usize,
    /// Whether the last window's queue was long throughout.
    was_standing: bool,
    /// Whether the last window had a queue throughout, and clearly more requests than answers.
    was_swamped: bool,
}

#[derive(Debug, Default)]
struct Surge {
    /// The totals at the last sample.
    answered_before: usize,
    taken_before: usize,
    samples_in_a_row: usize,
}

#[derive(Debug, Default)]
struct QuotaState {
    /// `None` until a latency has been too long.
    quota: Option<usize>,
    latency: Duration,
    windows: usize,
    /// The most answers in one window. The first few do not count, as they answer what was admitted without a quota.
    best: usize,
    calm_windows: usize,
    lean_windows: usize,
}

impl QuotaController {
    /// For one of so many routers that serve gateways.
    pub fn among(routers: usize) -> Self {
        Self { other_routers: routers.saturating_sub(1), ..Self::default() }
    }

    /// Call it every few milliseconds.
    pub fn review(&mut self, now: Moment, in_flight_limit: &InFlightLimit) {
        let taken = in_flight_limit.taken();
        let answered_before = std::mem::replace(&mut self.answered, in_flight_limit.answered());
        // A connection that has not sent again still has what it had, less at most all that was answered.
        self.peak_in_flight = self.peak_in_flight.saturating_sub(self.answered - answered_before);
        self.window.least_taken = self.window.least_taken.min(taken);
        if now - self.window.since >= WINDOW {
            let total = in_flight_limit.answers();
            let answers = total - std::mem::replace(&mut self.answers_before, total);
            if answers > 0 {
                self.usual_cost = (self.answered - self.window.answered_before).div_ceil(answers);
            }
            self.evaluate_window(now, taken, in_flight_limit.take_has_undecided());
            let least =
                (self.least_queue(in_flight_limit) / (self.other_routers + 1)).max(2 * Request::MAX_COST);
            in_flight_limit.set_ceiling(self.ceiling.cost.map(|it| it.max(least)));
            in_flight_limit.set_quota(self.quota_state.as_ref().and_then(|quota_state| quota_state.quota));
        }
        if let Some(timed) = self.timed {
            let is_answered = self.answered >= timed.number || taken == 0;
            let least_queue = self.least_queue(in_flight_limit);
            if let Some(quota_state) = &mut self.quota_state {
                let (waited, routers) = (now - timed.came, self.other_routers + 1);
                quota_state.adjust(timed, waited, self.least_latency, is_answered, least_queue, routers);
                in_flight_limit.set_quota(quota_state.quota);
            }
            self.timed.take_if(|_| is_answered);
        }
        if now - self.sampled_at >= SAMPLE_EVERY {
            self.watch_for_surge(now - self.sampled_at, taken, in_flight_limit.take_refused());
            self.sampled_at = now;
            let peak_in_flight = in_flight_limit.take_peak_in_flight().max(self.peak_in_flight);
            self.peak_in_flight = peak_in_flight;
            if self.timed.is_none() && peak_in_flight > 0 && taken > 0 {
                self.timed =
                    Some(Timed { came: now, number: self.answered + taken, queue: taken, peak_in_flight });
            }
        }
    }

    /// The cost of [`LEAST_QUEUE`] requests.
    fn least_queue(&self, in_flight_limit: &InFlightLimit) -> usize {
        (LEAST_QUEUE * self.usual_cost).min(in_flight_limit.size() / PARTS_OF_THE_LIMIT).max(LEAST_QUEUE)
    }

    /// Takes a sample that has lasted for `span`, and begins the quota if it completes a surge.
    fn watch_for_surge(&mut self, span: Duration, taken: usize, refused: usize) {
        let Surge { answered_before, taken_before, samples_in_a_row } = self.surge;
        let (answered, excess) =
            (self.answered - answered_before, (taken + refused).saturating_sub(taken_before));
        let usual = self.window.usual_answered as f64 * span.div_duration_f64(WINDOW);
        let is_surging = answered as f64 > 0.9 * usual && excess > answered / 8;
        let samples_in_a_row = if is_surging { samples_in_a_row + 1 } else { 0 };
        self.surge = Surge { answered_before: self.answered, taken_before: taken, samples_in_a_row };
        self.window.refused += refused;
        if samples_in_a_row >= SURGE_SAMPLES {
            self.quota_state.get_or_insert(QuotaState::new(SHORT_LATENCY, self.window.usual_answered));
        }
    }

    /// Begins, keeps or ends the quota and the ceiling.
    fn evaluate_window(&mut self, now: Moment, taken: usize, has_undecided: bool) {
        let Window { answered_before, taken_before, refused, least_taken, was_standing, was_swamped, .. } =
            self.window;
        let (answered, excess) =
            (self.answered - answered_before, (taken + refused).saturating_sub(taken_before));
        // A long stall can fill one window, but its backlog drains in the next. If no answer came, the shard is
        // waiting for a failover, and has shown nothing about its speed.
        let on_their_way = (answered as f64 * self.least_latency.div_duration_f64(WINDOW)) as usize;
        let queued = least_taken.saturating_sub(on_their_way);
        let is_standing = answered > 0 && queued > answered / 2;
        let has_queue = answered > 0 && queued > answered / 8;
        let is_swamped = has_queue && excess > answered / 16;
        // Behind a slow disk there is always a queue, and bursts alone can leave it longer at the ends of two windows.
        let has_grown = least_taken + refused > self.window.least_taken_before + answered / 16;
        if answered > 0 && !has_undecided {
            self.ceiling.adjust(is_standing.then_some(answered), on_their_way);
        }
        self.window = Window {
            since: now,
            answered_before: self.answered,
            taken_before: taken,
            refused: 0,
            usual_answered: answered,
            least_taken: usize::MAX,
            least_taken_before: least_taken,
            was_standing: is_standing,
            was_swamped: is_swamped,
        };

        let is_overloaded = was_swamped && is_swamped && has_grown;
        if is_overloaded || (was_standing && is_standing) {
            self.quota_state.get_or_insert(QuotaState::new(WINDOW, answered));
        }
        let Some(quota_state) = &mut self.quota_state else { return };
        if is_overloaded || refused > 0 {
            // A shard that has a queue and yet answers nearly all may only have a slow disk, which no quota helps.
            let nearly_keeps_up = has_queue && !was_swamped && refused <= answered / 16;
            let is_slight = (is_standing || nearly_keeps_up) && !is_overloaded;
            quota_state.latency = if is_slight { WINDOW } else { SHORT_LATENCY };
        }
        quota_state.windows += 1;
        if quota_state.windows > LEAN_WINDOWS {
            quota_state.best = quota_state.best.max(answered);
        }
        quota_state.calm_windows = if refused == 0 && !has_queue { quota_state.calm_windows + 1 } else { 0 };
        quota_state.lean_windows =
            if answered < quota_state.best / 2 { quota_state.lean_windows + 1 } else { 0 };
        self.quota_state.take_if(|it| it.calm_windows >= CALM_WINDOWS || it.lean_windows >= LEAN_WINDOWS);
    }
}

impl Ceiling {
    /// Takes a window in which the shard has answered, with the `speed` that it showed if a queue stood throughout.
    fn adjust(&mut self, speed: Option<usize>, on_their_way: usize) {
        match (std::mem::replace(&mut self.speed_before, speed), speed) {
            _ if Bug::SlowShardHasNoCeiling.is_planted() => {}
            // A stall may have taken most of either window.
            (Some(before), Some(now)) => {
                self.cost = Some(before.max(now) * WINDOWS_UNDER_THE_CEILING + on_their_way)
            }
            (None, Some(_)) => {}
            (_, None) => self.cost = None,
        }
    }
}

impl QuotaState {
    fn new(latency: Duration, best: usize) -> Self {
        Self { latency, best, ..Self::default() }
    }

    /// Learns from a request that has `waited` so long. One that still waits can already show the quota too large.
    fn adjust(
        &mut self,
        timed: Timed,
        waited: Duration,
        least_latency: Duration,
        is_answered: bool,
        least_queue: usize,
        routers: usize,
    ) {
        let in_flight = timed.peak_in_flight as f64;
        let wanted = least_latency + self.latency + LATENCY_OF_THE_SMALLEST.div_f64(in_flight.sqrt());
        let floor = least_queue as f64 / timed.queue as f64;
        let floor = LONGEST_LATENCY.div_duration_f64(waited).clamp(floor / routers as f64, floor);
        let scale = wanted.div_duration_f64(waited).max(floor);
        let fitting = (in_flight * scale.min(MOST_GROWTH)).ceil() as usize;
        if scale < 1.0 {
            self.quota = Some(self.quota.map_or(fitting, |quota| quota.min(fitting)));
        } else if is_answered {
            self.quota = self.quota.map(|quota| quota.max(fitting));
        }
    }
}

#[cfg(test)]
mod distance;
#[cfg(test)]
mod whole_overload;

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::iter;

    use super::*;

    /// Runs a shard for as many milliseconds as `speeds` lists. Returns the requests refused, and left waiting.
    fn run_shard(offered: usize, speeds: impl IntoIterator<Item = usize>) -> (usize, usize) {
        let (in_flight_limit, mut quota_controller, mut refused) =
            (InFlightLimit::new(500_000), QuotaController::default(), 0);
        for (millis, speed) in (0..).zip(speeds) {
            refused += offered - in_flight_limit.take(in_flight_limit.taken(), offered, 1);
            let answered = speed.min(in_flight_limit.taken());
            in_flight_limit.give_back(answered);
            quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
        }
        (refused, in_flight_limit.taken())
    }

    #[test]
    fn a_shard_that_cannot_keep_up_soon_queues_only_a_quarter_of_a_second() {
        let (refused, waiting) = run_shard(400, [200; 2_000]);
        assert!(refused > 0 && waiting <= 200 * 250, "{refused} refused, {waiting} waiting");
    }

    #[test]
    fn bursts_behind_a_slow_disk_are_not_refused() {
        const DELAY_MILLIS: usize = 50;
        let (in_flight_limit, mut quota_controller, mut on_their_way) =
            (InFlightLimit::new(1 << 19), QuotaController::default(), VecDeque::new());
        for millis in 0..3_000 {
            let offered = if matches!(millis, 980..1_000 | 1_210..1_250) { 2_000 } else { 1_000 };
            assert_eq!(
                in_flight_limit.take(in_flight_limit.taken(), offered, 1),
                offered,
                "after {millis} ms"
            );
            on_their_way.push_back(offered);
            if on_their_way.len() > DELAY_MILLIS {
                in_flight_limit.give_back(on_their_way.pop_front().unwrap());
            }
            quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
        }
    }

    #[test]
    fn a_quota_from_an_earlier_surge_soon_stops_refusing_behind_a_slow_disk() {
        const DELAY_MILLIS: usize = 40;
        let (in_flight_limit, mut on_their_way, mut last_refusal) =
            (InFlightLimit::new(1 << 19), VecDeque::new(), 0);
        let mut quota_controller = QuotaController {
            quota_state: Some(QuotaState::new(SHORT_LATENCY, 0)),
            ..QuotaController::default()
        };
        for millis in 0..3_000 {
            // One gateway sends an eleventh, and many small ones the rest.
            let of_largest = in_flight_limit.take(on_their_way.iter().sum(), 100, 1);
            (0..1_000).for_each(|_| assert_eq!(in_flight_limit.take(0, 1, 1), 1));
            last_refusal = if of_largest < 100 { millis } else { last_refusal };
            on_their_way.push_back(of_largest);
            if on_their_way.len() > DELAY_MILLIS {
                in_flight_limit.give_back(1_000 + on_their_way.pop_front().unwrap());
            }
            quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
        }
        assert!((1..1_000).contains(&last_refusal), "the last refusal came after {last_refusal} ms");
    }

    #[test]
    fn light_traffic_with_costly_requests_is_not_refused_when_its_answers_are_merely_late() {
        const DELAY_MILLIS: usize = 600;
        let (in_flight_limit, mut quota_controller, mut on_their_way) =
            (InFlightLimit::new(1 << 19), QuotaController::default(), VecDeque::new());
        for millis in 0..5_000 {
            // Ten requests in each millisecond, of which one reads a statement.
            assert_eq!(in_flight_limit.take(in_flight_limit.taken(), 130, 1), 130, "after {millis} ms");
            on_their_way.push_back(130);
            if on_their_way.len() > DELAY_MILLIS {
                in_flight_limit.give_back(on_their_way.pop_front().unwrap());
                in_flight_limit.count_answers(10);
            }
            quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
        }
    }

    #[test]
    fn a_flood_of_costly_requests_gets_a_quota_on_a_slow_shard() {
        const FLOODERS: usize = 100;
        const COST: usize = 119;
        const SPEED: usize = 12;
        let (in_flight_limit, mut quota_controller) =
            (InFlightLimit::new(1 << 19), QuotaController::default());
        let (mut queue, mut held) = (VecDeque::new(), [0; FLOODERS]);
        for millis in 0..5_000 {
            for (flooder, held) in held.iter_mut().enumerate() {
                let granted = in_flight_limit.take(*held, 200 * COST, COST);
                *held += granted;
                queue.extend(iter::repeat_n(flooder, granted / COST));
            }
            let answers = SPEED.min(queue.len());
            queue.drain(..answers).for_each(|flooder| held[flooder] -= COST);
            in_flight_limit.give_back(answers * COST);
            in_flight_limit.count_answers(answers);
            quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
        }
        assert!(queue.len() < 125 * SPEED, "{} are waiting", queue.len());
    }

    #[test]
    fn hundreds_of_gateways_share_an_overloaded_shard_fairly_behind_a_short_queue() {
        const SPEED: usize = 1_500;
        let asked = |gateway: usize| 1 + gateway % 12;
        let (in_flight_limit, mut quota_controller) =
            (InFlightLimit::new(1 << 19), QuotaController::default());
        let (mut queue, mut in_flight, mut decided) = (VecDeque::new(), [0; 480], [0_usize; 480]);
        for millis in 0..5_000 {
            for (gateway, in_flight) in in_flight.iter_mut().enumerate() {
                let granted = in_flight_limit.take(*in_flight, asked(gateway), 1);
                *in_flight += granted;
                queue.extend(iter::repeat_n(gateway, granted));
            }
            for gateway in queue.drain(..SPEED) {
                in_flight[gateway] -= 1;
                decided[gateway] += usize::from(millis >= 2_000);
            }
            in_flight_limit.give_back(SPEED);
            quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
        }
        // Each twelve gateways have 37.5 in a millisecond: 1, 2, 3, and 3.5 for each of the other nine.
        for (gateway, decided) in decided.into_iter().enumerate() {
            let fair = (3_000 * asked(gateway)).min(10_500);
            assert!(decided.abs_diff(fair) < fair / 20, "gateway {gateway} got {decided}, not {fair}");
        }
        assert!(queue.len() < 80 * SPEED, "{} are waiting", queue.len());
    }

    /// Four routers, whose windows begin at different times, feed one shard for eight seconds. Gateway `n` uses
    /// router `n % 4`. Returns what each gateway had decided in the last three.
    fn share_a_shard(asked: impl Fn(u64, usize) -> usize) -> [usize; 480] {
        const SPEED: usize = 1_500;
        let mut routers = [(); 4].map(|()| (InFlightLimit::new(1 << 18), QuotaController::default()));
        let (mut queue, mut in_flight, mut decided) = (VecDeque::new(), [0; 480], [0; 480]);
        for millis in 0..8_000 {
            for (gateway, in_flight) in in_flight.iter_mut().enumerate() {
                let granted = routers[gateway % 4].0.take(*in_flight, asked(millis, gateway), 1);
                *in_flight += granted;
                queue.extend(iter::repeat_n(gateway, granted));
            }
            for gateway in queue.drain(..SPEED.min(queue.len())) {
                let (in_flight_limit, _) = &routers[gateway % 4];
                in_flight[gateway] -= 1;
                decided[gateway] += usize::from(millis >= 5_000);
                in_flight_limit.give_back(1);
            }
            for ((in_flight_limit, quota_controller), offset) in routers.iter_mut().zip(0..) {
                quota_controller.review(Moment((millis + offset * 70) * 1_000_000), in_flight_limit);
            }
        }
        assert!(queue.len() < 80 * SPEED, "{} are waiting", queue.len());
        decided
    }

    #[test]
    fn the_greedy_gateways_of_different_routers_get_the_same() {
        let size = |gateway: usize| 1 + gateway / 4 % 12;
        let even = share_a_shard(|_, gateway| size(gateway));
        let uneven = share_a_shard(|_, gateway| size(gateway) * (1 + gateway % 4));
        let one_router_late =
            share_a_shard(
                |millis, gateway| if gateway % 4 == 0 && millis < 3_000 { 1 } else { size(gateway) },
            );
        for decided in [even, uneven, one_router_late] {
            let greedy = &decided[44..48];
            assert!(greedy.iter().all(|it| it.abs_diff(greedy[0]) < greedy[0] / 20), "{greedy:?}");
            assert!(decided[0].abs_diff(3_000) < 30, "a modest gateway got {}", decided[0]);
        }
    }

    /// How many of 270,000 requests have had no answer in time after 20 s of retries, through 150 routers that believe that they are so many.
    fn unsettled_among(believed: usize) -> usize {
        const ROUTERS: usize = 150;
        const GATEWAYS: usize = 4 * ROUTERS;
        const SPEED: usize = 100;
        const DEADLINE_MILLIS: u64 = 2_000;
        let mut routers =
            [(); ROUTERS].map(|()| (InFlightLimit::new(4_878), QuotaController::among(believed)));
        let (mut unsent, mut in_flight, mut settled) = ([450; GATEWAYS], [0; GATEWAYS], 0);
        // Each router's attempts that are past their deadlines, and behind those the ones that are not.
        let mut queues = [(); ROUTERS].map(|()| (VecDeque::new(), VecDeque::<(usize, u64)>::new()));
        let mut turns = (0..ROUTERS).cycle();
        for millis in 0..20_000 {
            for (expired, awaited) in &mut queues {
                while let Some((gateway, _)) = awaited.pop_front_if(|(_, deadline)| *deadline <= millis) {
                    unsent[gateway] += 1;
                    expired.push_back(gateway);
                }
            }
            for gateway in (millis as usize % 100..GATEWAYS).step_by(100) {
                let granted = routers[gateway % ROUTERS].0.take(in_flight[gateway], unsent[gateway], 1);
                in_flight[gateway] += granted;
                unsent[gateway] -= granted;
                queues[gateway % ROUTERS]
                    .1
                    .extend(iter::repeat_n((gateway, millis + DEADLINE_MILLIS), granted));
            }
            // After a long failover, the shard takes its routers in turn.
            for router in turns.by_ref().take(if millis < 3_000 { 0 } else { SPEED }) {
                let (expired, awaited) = &mut queues[router];
                let in_time = || awaited.pop_front().map(|(gateway, _)| gateway).inspect(|_| settled += 1);
                if let Some(gateway) = expired.pop_front().or_else(in_time) {
                    in_flight[gateway] -= 1;
                    routers[router].0.give_back(1);
                }
            }
            for (in_flight_limit, quota_controller) in &mut routers {
                quota_controller.review(Moment(millis * 1_000_000), in_flight_limit);
            }
        }
        450 * GATEWAYS - settled
    }

    #[test]
    fn retries_through_many_routers_do_not_keep_a_shards_queue_beyond_their_deadlines() {
        assert_eq!(unsettled_among(150), 0);
        let unsettled = unsettled_among(1);
        assert!(unsettled > 200_000, "routers that each take the whole floor leave {unsettled}");
    }

    #[test]
    fn a_flooder_that_sends_in_bursts_does_not_get_a_modest_gateway_refused() {
        const SPEED: usize = 200;
        for burst_every in [20, 35, 50, 90] {
            let (in_flight_limit, mut quota_controller) =
                (InFlightLimit::new(60_000), QuotaController::default());
            let (mut queue, mut in_flight) = (VecDeque::new(), [0; 2]);
            for millis in 0..3_000 {
                let burst = (millis % burst_every == 0).then_some((1, 100_000));
                for (gateway, asked) in iter::once((0, 2)).chain(burst) {
                    let granted = in_flight_limit.take(in_flight[gateway], asked, 1);
                    assert!(
                        gateway == 1 || granted == asked,
                        "refused after {millis} ms, with bursts every {burst_every}"
                    );
                    in_flight[gateway] += granted;
                    queue.extend(iter::repeat_n(gateway, granted));
                }
                for gateway in queue.drain(..SPEED.min(queue.len())) {
                    in_flight[gateway] -= 1;
                    in_flight_limit.give_back(1);
                }
                quota_controller.review(Moment(millis * 1_000_000), &in_flight_limit);
            }
        }
    }

    #[test]
    fn a_stall_that_fills_one_window_is_not_taken_for_a_slow_shard_even_if_its_backlog_drains_slowly() {
        for before in 500..750 {
            let speeds = [vec![1_200; before], vec![0; 330], vec![1_200; 1_500]].concat();
            assert_eq!(run_shard(1_000, speeds).0, 0, "the stall began after {before} ms");
        }
    }

    #[test]
    fn a_shard_that_slows_down_for_a_fifth_of_a_second_is_not_taken_for_a_surge() {
        for before in 500..750 {
            let speeds = [vec![2_000; before], vec![600; 200], vec![2_000; 600]].concat();
            assert_eq!(run_shard(1_000, speeds), (0, 0), "it slowed down after {before} ms");
        }
    }

    #[test]
    fn the_backlog_of_a_failover_is_never_refused_wherever_it_falls_in_a_window() {
        for (before, stall) in (500..750).flat_map(|before| [(before, 150), (before, 330)]) {
            let speeds = [vec![2_000; before], vec![0; stall], vec![2_000; 600]].concat();
            assert_eq!(run_shard(1_000, speeds), (0, 0));
        }
    }
}
