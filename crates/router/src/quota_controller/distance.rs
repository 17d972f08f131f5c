//! A quota for a shard whose members are far apart.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use types::Moment;

use super::QuotaController;
use crate::in_flight_limit::InFlightLimit;

const GATEWAYS: usize = 20;
/// How many requests the shard decides in a millisecond.
const SPEED: usize = 400;
/// Two round trips of 56 ms.
const FAR: u64 = 112;

#[derive(Default)]
struct Second {
    refused: usize,
    answered: usize,
    longest_millis: u64,
}

/// Runs a shard for one second for each of `plan`, which says what a gateway sends in a millisecond, and the least latency.
/// Returns what came of each, and whether a quota is left.
fn run(plan: &[(usize, u64)]) -> (Vec<Second>, bool) {
    let (limit, mut controller) = (InFlightLimit::new(1 << 19), QuotaController::default());
    let (mut queue, mut on_their_way, mut in_flight) = (VecDeque::new(), VecDeque::new(), [0; GATEWAYS]);
    let seconds = plan.iter().zip(0..).map(|(&(asked, least), index)| {
        let mut second = Second::default();
        controller.least_latency = Duration::from_millis(least);
        for now in index * 1_000..(index + 1) * 1_000 {
            for (gateway, in_flight) in in_flight.iter_mut().enumerate() {
                let granted = limit.take(*in_flight, asked, 1);
                *in_flight += granted;
                second.refused += asked - granted;
                queue.extend(iter::repeat_n((gateway, now), granted));
            }
            on_their_way.extend(queue.drain(..SPEED.min(queue.len())).map(|it| (it, now + least)));
            while let Some(((gateway, sent), _)) = on_their_way.pop_front_if(|(_, due)| *due <= now) {
                in_flight[gateway] -= 1;
                limit.give_back(1);
                second.answered += 1;
                second.longest_millis = second.longest_millis.max(now - sent);
            }
            controller.review(Moment(now * 1_000_000), &limit);
        }
        second
    });
    (seconds.collect(), controller.quota_state.is_some())
}

fn refusals(seconds: &[Second]) -> Vec<usize> {
    seconds.iter().map(|it| it.refused).collect()
}

#[test]
fn a_load_that_doubles_and_still_fits_is_not_refused() {
    let (seconds, has_quota) = run(&[[(5, FAR); 3], [(10, FAR); 3]].concat());
    assert_eq!((refusals(&seconds), has_quota), (vec![0; 6], false));
}

#[test]
fn a_quota_ends_after_an_overload_in_which_the_shard_moved_further_away() {
    let (seconds, has_quota) = run(&[[(40, 2); 2], [(40, FAR); 2], [(15, FAR); 2], [(15, FAR); 2]].concat());
    assert!(seconds[1].refused > 0);
    assert_eq!((refusals(&seconds[5..]), has_quota), (vec![0; 3], false));
}

#[test]
fn an_overloaded_shard_works_at_full_speed_behind_a_short_queue_wherever_it_moves() {
    let plan = [[(40, FAR); 4], [(40, 2); 4], [(40, FAR); 4]].concat();
    let (seconds, _) = run(&plan);
    for index in [3, 7, 11] {
        let Second { answered, longest_millis, .. } = seconds[index];
        assert_eq!(answered, SPEED * 1_000, "in second {index}");
        assert!(longest_millis < plan[index].1 + 60, "{longest_millis} ms in second {index}");
    }
}
