//! A gateway whose driver can ask for signs of life by datagram.

use crate::world::{World, millis};

/// Both nodes have answered the ping of an idle connection.
fn with_datagrams() -> World {
    let mut world = World::new(2, 1);
    world.run(millis(1_001));
    for node in &mut world.nodes {
        assert_eq!(node.pings, 1);
        (node.has_datagrams, node.pings) = (true, 0);
    }
    world
}

#[test]
fn a_dead_home_is_left_as_soon_as_ever_and_nobody_is_pinged_for_that() {
    let mut world = with_datagrams();
    world.nodes[0].is_frozen = true;
    world.submit(1, millis(1_000));
    world.run(millis(12));
    assert_eq!(world.nodes[1].ids(), [1]);
    assert_eq!((world.nodes[0].pings, world.nodes[1].pings, world.nodes[1].questions), (0, 0, 1));
}

#[test]
fn a_home_that_keeps_falling_behind_gets_no_ping_for_its_silences() {
    let mut world = with_datagrams();
    world.crash(1);
    for id in 0..10 {
        world.nodes[0].is_frozen = true;
        world.submit(id, millis(1_000));
        world.run(millis(40));
        world.nodes[0].is_frozen = false;
        world.run(millis(0));
        world.answer(0, id, types::Outcome::OK);
    }
    assert_eq!((world.outcomes().len(), world.nodes[0].pings), (10, 0));
    assert!(world.nodes[0].questions >= 10);
}

#[test]
fn a_standby_whose_datagrams_are_lost_is_pinged_and_takes_over_within_the_patience() {
    let mut world = with_datagrams();
    (world.nodes[0].is_frozen, world.nodes[1].loses_datagrams) = (true, true);
    world.submit(1, millis(1_000));
    world.run(millis(60));
    assert_eq!(world.nodes[1].ids(), [1]);
}

#[test]
fn an_idle_connection_is_still_pinged_on_its_stream() {
    let mut world = with_datagrams();
    world.run(millis(5_000));
    assert_eq!((world.nodes[0].pings, world.nodes[0].questions), (5, 0));
}
