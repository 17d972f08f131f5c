//! Gateways in front of routers that run on their own, and of large grids.

use clockwork_client::Options;
use types::{Grid, NodeId, Outcome};

use crate::world::{World, millis};

fn with_routers(routers: u16) -> Grid {
    Grid { replicas: 2, shards: 4, routers, spares: 0 }
}

fn router(number: u16) -> usize {
    NodeId::router(number).index()
}

#[test]
fn only_routers_are_dialled_and_any_other_takes_over_from_one_that_dies_or_freezes() {
    let mut world = World::with(with_routers(4), Options::default());
    world.submit(1, millis(5_000));
    assert_eq!(world.connected(), [router(0), router(1)]);
    world.crash(router(0));
    assert_eq!(world.nodes[router(1)].ids(), [1]);

    world.crash(router(2));
    world.run(millis(2_000));
    world.nodes[router(1)].is_frozen = true;
    world.run(millis(100));
    assert_eq!(world.nodes[router(3)].ids(), [1], "the standby may be of the same zone");
    assert!(world.nodes[..router(0)].iter().all(|node| node.dials == 0));
}

#[test]
fn a_shard_that_one_router_cannot_reach_is_tried_through_the_standby_and_nothing_else_moves() {
    for outcome in [Outcome::UNAVAILABLE, Outcome::UNKNOWN] {
        let mut world = World::with(with_routers(2), Options::default());
        let route = world.route();
        world.submit(0, millis(2_000));
        let mut tried = Vec::new();
        for id in 1..=8 {
            let holder = (0..2).find(|&number| world.nodes[router(number)].ids() == [0]).unwrap();
            tried.push(holder);
            world.answer(router(holder), 0, if id < 8 || holder == 0 { outcome } else { Outcome::OK });
            world.submit(id, millis(100));
            world.answer(router(0), id, Outcome::OK);
            world.run(millis(64));
            assert_eq!(world.route(), route);
        }
        assert_eq!(tried, [0, 0, 0, 0, 1, 0, 1, 0]);
        world.answer(router(1), 0, Outcome::OK);
        assert!(world.outcomes().into_iter().eq((1..=8).chain([0]).map(|id| (id, Outcome::OK))));
    }
}

#[test]
fn a_gateway_follows_any_number_of_changes_of_a_large_grid_and_loses_no_request() {
    let options = Options { number: 70_001, ..Options::default() };
    let mut world = World::with(with_routers(512), options);
    for routers in (0..512).step_by(7) {
        let (id, before) = (routers.into(), world.gateway.active().unwrap());
        world.submit(id, millis(10_000));
        world.gateway.set_grid(with_routers(routers));
        world.run(millis(1_000));
        let after = world.gateway.active().unwrap();
        assert_eq!(Some(after), world.gateway.candidates().next());
        assert!(with_routers(routers).entry_points().contains(after));
        world.answer(before.index(), id, Outcome::OK);
        assert_eq!(world.outcomes(), [(id, Outcome::OK)]);
        assert!(world.gateway.candidates().count() <= 32 && world.connected().len() <= 3);
    }
}

#[test]
fn nodes_take_a_gateway_until_the_first_router_has_served_it_and_never_afterward() {
    for routers in [1, 2, 5] {
        let mut world = World::with(with_routers(routers), Options::default());
        let set_routers = |world: &mut World, are_down| {
            (0..routers).for_each(|number| world.nodes[router(number)].is_down = are_down);
            world.crash(0);
            world.run(millis(3_000));
        };
        set_routers(&mut world, true);
        world.gateway.allow_nodes_before_routers();
        world.run(millis(3_000));
        for _ in 0..2 {
            let node = world.gateway.active().unwrap();
            assert!(!node.is_router());
            world.crash(node.index());
            world.run(millis(3_000));
        }
        set_routers(&mut world, false);
        assert!(!world.connected().is_empty() && world.connected().iter().all(|&it| it >= router(0)));
        set_routers(&mut world, true);
        assert_eq!(world.gateway.active(), None);
    }
}
