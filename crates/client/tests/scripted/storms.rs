//! Many gateways in front of busy routers, whose load the gateways' own repeats add to.

use std::time::Duration;

use clockwork_client::Options;
use types::{Grid, Outcome};

use crate::world::{World, millis};

const GATEWAYS: usize = 48;
const DEADLINE: Duration = Duration::from_secs(5);

/// A router's thread. It goes round its connections, and takes from each all that has come.
#[derive(Default)]
struct Router {
    next: usize,
    /// How many requests it has taken beyond what it has had time for.
    debt: usize,
    taken: usize,
}

impl Router {
    /// Each gateway sends one request in a millisecond, so two routers are three quarters busy.
    const REQUESTS_IN_A_MILLISECOND: usize = GATEWAYS * 2 / 3;

    fn run_a_millisecond(&mut self, node: usize, gateways: &mut [World]) {
        for _ in 0..GATEWAYS {
            if self.debt >= Self::REQUESTS_IN_A_MILLISECOND {
                break;
            }
            let count = serve(&mut gateways[self.next], node);
            (self.next, self.debt, self.taken) =
                ((self.next + 1) % GATEWAYS, self.debt + count, self.taken + count);
        }
        self.debt = self.debt.saturating_sub(Self::REQUESTS_IN_A_MILLISECOND);
    }
}

/// Lets a frozen node answer all that it has been sent. Returns how many requests those were.
fn serve(world: &mut World, node: usize) -> usize {
    world.nodes[node].is_frozen = false;
    world.run(Duration::ZERO);
    let ids = world.nodes[node].ids();
    ids.iter().for_each(|&id| world.answer(node, id, Outcome::OK));
    world.nodes[node].is_frozen = true;
    ids.len()
}

/// How many attempts the routers take in the third second after a stall, for each new request.
fn load_after_a_stall(stall: u64, patience: Duration) -> f64 {
    let options = |number| Options { number, patience, ..Options::default() };
    let mut gateways: Vec<_> =
        (0..GATEWAYS as u32).map(|it| World::with(Grid::new(2, 1), options(it))).collect();
    gateways.iter_mut().flat_map(|world| &mut world.nodes).for_each(|node| node.is_frozen = true);
    let mut routers = [Router::default(), Router::default()];
    for id in 0..stall + 3_000 {
        for world in &mut gateways {
            world.submit(id, DEADLINE);
            world.run(millis(1));
        }
        for (node, router) in routers.iter_mut().enumerate().filter(|_| id >= stall) {
            router.taken *= usize::from(id != stall + 2_000);
            router.run_a_millisecond(node, &mut gateways);
        }
    }
    routers.iter().map(|router| router.taken).sum::<usize>() as f64 / (GATEWAYS * 1_000) as f64
}

#[test]
fn repeats_do_not_keep_routers_overloaded_after_a_stall() {
    for (stall, patience) in [(40, 30), (100, 60), (260, 60)] {
        let load = load_after_a_stall(stall, millis(patience));
        assert!(
            load < 1.05,
            "{load} attempts for each request, after {stall} ms with a patience of {patience}"
        );
    }
}

/// How long after it is sent a request goes to the standby, if the home node is frozen. The home node then wakes, and the
/// gateway returns to it.
fn time_to_repeat(world: &mut World, id: u64) -> Duration {
    let sent = world.now;
    world.nodes[0].is_frozen = true;
    world.submit(id, DEADLINE);
    world.run(millis(600));
    let repeated = world.nodes[1].attempts[0].at;
    world.answer(1, id, Outcome::OK);
    serve(world, 0);
    world.run(millis(250));
    repeated - sent
}

#[test]
fn each_false_alarm_puts_off_the_next_repeats_until_there_has_been_none_for_a_while() {
    let mut world = World::new(2, 1);
    let times: Vec<_> = (0..9).map(|id| time_to_repeat(&mut world, id)).collect();
    assert_eq!(times, [12, 57, 69, 93, 141, 237, 429, 525, 525].map(millis));
    world.nodes[0].is_frozen = false;
    world.run(millis(2_000));
    // The node's silences are remembered for longer than the false alarms.
    assert_eq!(time_to_repeat(&mut world, 9), millis(45));
}

#[test]
fn after_a_false_alarm_new_requests_still_move_at_once_and_so_do_those_of_a_broken_connection() {
    let mut world = World::new(2, 1);
    time_to_repeat(&mut world, 1);
    world.submit(2, DEADLINE);
    world.run(millis(45));
    world.submit(3, DEADLINE);
    assert_eq!(world.nodes[1].ids(), [3]);
    world.crash(0);
    assert_eq!(world.nodes[1].ids(), [3, 2]);
}

#[test]
fn requests_that_were_left_with_a_silent_node_move_when_it_wakes_and_does_not_serve() {
    let mut world = World::new(2, 1);
    time_to_repeat(&mut world, 1);
    world.submit(2, DEADLINE);
    world.run(millis(45));
    assert!(world.nodes[1].ids().is_empty());
    world.nodes[0].is_frozen = false;
    world.set_serving(0, false);
    world.run(millis(600));
    assert_eq!(world.nodes[1].ids(), [2]);
}
