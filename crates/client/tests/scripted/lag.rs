//! When a gateway leaves a node that is slow but not silent, and when it stays.

use std::time::Duration;

use clockwork_client::Trouble;
use types::{NodeId, Outcome};

use crate::world::{World, millis};

/// A gateway that sends a request every `gap` milliseconds, to nodes that take `deciding` for each.
struct Traffic {
    world: World,
    gap: u64,
    deciding: Duration,
    /// How often the active node has changed.
    moves: usize,
}

impl Traffic {
    fn new(gap: u64) -> Self {
        Self { world: World::new(2, 1), gap, deciding: Duration::ZERO, moves: 0 }
    }

    /// Runs for `span` milliseconds, with `steer` before each. Returns the longest wait that ended meanwhile.
    fn run(&mut self, span: u64, mut steer: impl FnMut(&mut World)) -> Duration {
        let world = &mut self.world;
        for _ in 0..span {
            let (active, id) = (world.gateway.active(), world.now.0 / 1_000_000);
            steer(world);
            if id % self.gap == 0 {
                world.submit(id, millis(10_000));
            }
            for node in 0..world.nodes.len() {
                let is_due = |at| world.now - at >= self.deciding;
                let due: Vec<_> =
                    world.nodes[node].attempts.iter().filter(|it| is_due(it.at)).copied().collect();
                due.iter().for_each(|attempt| world.answer(node, attempt.id, Outcome::OK));
            }
            world.run(millis(1));
            self.moves += usize::from(world.gateway.active() != active);
        }
        let waits =
            world.completions.drain(..).map(|(at, done)| Duration::from_nanos(at.0) - millis(done.token));
        waits.max().unwrap_or_default()
    }
}

/// The node's queue grows by half a millisecond in each, so that its answers never stop.
fn congest(world: &mut World, node: usize) {
    world.nodes[node].delay = (world.nodes[node].delay + Duration::from_micros(500)).min(millis(1_000));
}

#[test]
fn a_home_behind_a_growing_queue_is_left_until_it_is_prompt_again() {
    let mut traffic = Traffic::new(2);
    let longest = traffic.run(400, |world| congest(world, 0));
    assert_eq!(traffic.world.gateway.trouble(NodeId(0)), Some(Trouble::Slow));
    let longest = longest.max(traffic.run(10_000, |world| congest(world, 0)));
    assert!(longest < millis(250), "{longest:?}");
    assert_eq!(traffic.moves, 1);

    traffic.run(3_000, |world| world.nodes[0].delay = Duration::ZERO);
    assert_eq!((traffic.moves, traffic.world.route()), (2, [Some(0), Some(1)]));
}

#[test]
fn a_home_with_a_steady_delay_is_left_by_busy_and_quiet_gateways_alike() {
    for (gap, delay) in [(1, 70), (1, 400), (500, 70), (500, 400)] {
        let mut traffic = Traffic::new(gap);
        traffic.run(1_000, |world| world.nodes[0].delay = millis(delay));
        assert_eq!(traffic.run(5_000, |_| {}), Duration::ZERO, "gap {gap}, delay {delay}");
    }
}

#[test]
fn a_cluster_that_is_slow_to_decide_is_not_left_and_seldom_pinged() {
    let mut traffic = Traffic::new(2);
    traffic.deciding = millis(300);
    traffic.run(1_000, |_| {});
    let before = traffic.world.nodes[0].pings;
    traffic.run(10_000, |_| {});
    assert_eq!(traffic.moves, 0);
    assert!(traffic.world.nodes[0].pings - before <= 40);
}

#[test]
fn nobody_moves_while_every_link_is_slow_nor_when_that_ends() {
    let mut traffic = Traffic::new(2);
    traffic.run(5_000, |world| (0..2).for_each(|node| congest(world, node)));
    let ease = |delay: &mut Duration| *delay = delay.saturating_sub(Duration::from_micros(500));
    traffic.run(5_000, |world| world.nodes.iter_mut().for_each(|node| ease(&mut node.delay)));
    assert_eq!(traffic.moves, 0);
}

#[test]
fn a_home_that_is_slow_only_while_it_is_used_is_tried_ever_more_seldom() {
    let mut traffic = Traffic::new(4);
    traffic.run(60_000, |world| match world.route() {
        [Some(0), _] => congest(world, 0),
        _ => world.nodes[0].delay = Duration::ZERO,
    });
    assert!((7..=13).contains(&traffic.moves), "{}", traffic.moves);
}

#[test]
fn a_slow_home_is_used_when_no_other_node_serves() {
    let mut traffic = Traffic::new(2);
    traffic.run(1_000, |world| congest(world, 0));
    assert_eq!(traffic.world.route(), [Some(1), None]);
    traffic.world.nodes[0].delay = millis(40);
    traffic.run(1_000, |_| {});
    traffic.world.crash(1);
    assert_eq!(traffic.world.route(), [Some(0), None]);
}
