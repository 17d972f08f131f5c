//! Which nodes a gateway uses, and when it sends.

use clockwork_client::{Options, Trouble};
use types::gateway::{Tag, ToGateway};
use types::{Answer, Grid, Moment, NodeId, Outcome};

use crate::world::{World, millis};

#[test]
fn the_standby_is_of_another_replica_if_there_is_one() {
    for (replicas, shards, mut kept) in
        [(3, 4, vec![0, 5, 9, 1]), (2, 1, vec![0, 1]), (1, 3, vec![0, 1]), (1, 1, vec![0])]
    {
        let mut world = World::new(replicas, shards);
        world.run(millis(5_000));
        assert_eq!(world.route(), [Some(0), kept.get(1).map(|&node| node as u16)]);
        assert_eq!(world.nodes.iter().map(|node| node.dials).sum::<usize>(), kept.len());
        kept.sort_unstable();
        assert_eq!(world.connected(), kept);
    }
}

#[test]
fn drains_that_leave_one_replica_of_each_shard_cost_no_gateway_a_handshake() {
    for (replicas, shards) in [(2, 2), (2, 3), (3, 2), (3, 3)] {
        let grid = Grid::new(replicas, shards);
        let (replicas, shards) = (usize::from(replicas), usize::from(shards));
        for number in 0..2 * (replicas * shards) as u32 {
            // Each digit of `choice`, in base `replicas`, names the replica of one shard that stays.
            for choice in 0..replicas.pow(shards as u32) {
                let stays = |node| node / shards == choice / replicas.pow((node % shards) as u32) % replicas;
                let mut world = World::with(grid, Options { number, ..Options::default() });
                world.run(millis(5_000));
                // A busy node serves the connections that it has, but may be slow to take up new ones.
                world.nodes.iter_mut().for_each(|node| node.is_frozen = node.connection.is_none());
                (0..replicas * shards).filter(|&node| !stays(node)).for_each(|node| world.crash(node));

                world.submit(1, millis(2_000));
                let has_it = world.nodes.iter().any(|node| node.ids() == [1]);
                assert!(has_it, "gateway {number} of {grid:?} is stranded by choice {choice}");
            }
        }
    }
}

#[test]
fn a_silent_node_loses_its_requests_to_the_standby_after_twelve_milliseconds() {
    let mut world = World::new(2, 1);
    world.nodes[0].is_frozen = true;
    world.submit(1, millis(1_000));
    world.run(millis(11));
    assert_eq!(world.nodes[1].ids(), []);
    world.run(millis(1));
    assert_eq!(world.nodes[1].ids(), [1]);
}

#[test]
fn with_send_windows_a_silent_node_is_pinged_later_but_has_no_more_time_in_all() {
    for (has_standby, left_after) in [(true, 17), (false, 60)] {
        let mut world = World::new(2, 1);
        if !has_standby {
            world.crash(1);
        }
        world.say(0, &ToGateway::SendWindow { period: millis(4), first_in: millis(0) });
        world.nodes[0].is_frozen = true;
        world.submit(1, millis(1_000));
        world.run(millis(left_after - 1));
        assert_eq!(world.route()[0], Some(0));
        world.run(millis(1));
        assert_eq!(world.route()[0], has_standby.then_some(1));
    }
}

#[test]
fn a_busy_gateway_keeps_one_send_window_for_requests_that_have_yet_to_come() {
    let mut world = World::new(2, 1);
    world.say(0, &ToGateway::SendWindow { period: millis(4), first_in: millis(3) });
    (1..=2).for_each(|id| world.submit(id, millis(100)));
    world.run(millis(6));
    assert!(world.gateway.awaits_send_window());
    world.run(millis(2));
    assert!(!world.gateway.awaits_send_window());
    world.submit(3, millis(100));
    world.run(millis(4));
    let arrivals: Vec<_> = world.nodes[0].attempts.iter().map(|attempt| attempt.at - Moment(0)).collect();
    assert_eq!(arrivals, [3, 3, 11].map(millis));
}

#[test]
fn the_pong_to_a_ping_from_before_a_request_does_not_put_that_off() {
    let mut world = World::new(2, 1);
    world.nodes[0].is_frozen = true;
    world.run(millis(1_000));
    world.submit(1, millis(1_000));
    world.nodes[0].is_frozen = false;
    world.run(millis(0));
    assert_eq!((world.nodes[0].pings, world.nodes[0].ids()), (1, vec![1]));
    world.nodes[0].is_frozen = true;
    world.run(millis(12));
    assert_eq!(world.nodes[1].ids(), [1]);
}

#[test]
fn a_node_without_a_standby_keeps_its_requests_for_sixty_milliseconds() {
    let mut world = World::new(2, 1);
    world.crash(1);
    world.nodes[0].is_frozen = true;
    world.submit(1, millis(1_000));
    world.run(millis(59));
    assert_eq!(world.route()[0], Some(0));
    world.run(millis(1));
    assert_eq!(world.route()[0], None);
}

#[test]
fn two_replicas_that_fall_silent_together_cost_no_more_time_than_one() {
    for (also_frozen, survivor) in [(1, 2), (2, 1)] {
        let mut world = World::new(3, 1);
        (world.nodes[0].is_frozen, world.nodes[also_frozen].is_frozen) = (true, true);
        world.submit(1, millis(1_000));
        world.run(millis(12));
        assert_eq!(world.nodes[survivor].ids(), [1]);
    }
}

#[test]
fn a_node_that_wakes_up_is_used_again_on_the_same_connection_and_may_answer_first() {
    let mut world = World::new(2, 1);
    world.nodes[0].is_frozen = true;
    world.submit(1, millis(1_000));
    world.run(millis(500));
    world.nodes[0].is_frozen = false;
    world.run(millis(1));
    world.answer(0, 1, Outcome::OK);
    world.answer(1, 1, Outcome::OK);
    assert_eq!(world.outcomes(), [(1, Outcome::OK)]);
    world.run(millis(250));
    assert_eq!((world.route(), world.nodes[0].dials), ([Some(0), Some(1)], 1));
}

#[test]
fn a_slow_node_that_answers_pings_keeps_its_requests() {
    let mut world = World::new(2, 1);
    world.submit(1, millis(1_000));
    world.run(millis(900));
    assert_eq!((world.nodes[0].ids(), world.nodes[1].ids()), (vec![1], vec![]));
}

#[test]
fn slow_answers_put_off_the_ping_but_do_not_lengthen_the_wait_for_its_pong() {
    let mut world = World::new(2, 1);
    world.submit(1, millis(10_000));
    world.run(millis(4_000));
    world.answer(0, 1, Outcome::OK);
    world.nodes[0].is_frozen = true;
    world.submit(2, millis(1_000));
    world.run(millis(15 + 6));
    assert_eq!(world.nodes[1].ids(), [2]);
}

#[test]
fn a_pause_of_the_gateway_itself_is_not_held_against_the_node() {
    let mut world = World::new(2, 1);
    world.nodes[0].is_frozen = true;
    world.submit(1, millis(10_000));
    world.run(millis(7));
    world.now = world.now + millis(800);
    world.run(millis(2));
    assert_eq!(world.route(), [Some(0), Some(1)]);
}

#[test]
fn an_idle_gateway_wakes_once_a_second_and_still_replaces_a_frozen_standby() {
    let mut world = World::new(3, 1);
    world.run(millis(60_000));
    assert_eq!((world.wake_ups, world.nodes[0].pings, world.nodes[1].pings), (60, 60, 60));
    world.nodes[1].is_frozen = true;
    world.run(millis(1_060));
    assert_eq!(world.route(), [Some(0), Some(2)]);
}

#[test]
fn a_busy_gateway_dials_at_leisure_while_it_is_served_and_at_once_when_it_is_not() {
    let dials = |world: &World| world.nodes.iter().map(|node| node.dials).sum::<usize>();
    for (second_crash, within) in [(false, 2_000), (true, 40)] {
        let mut world = World::new(3, 1);
        world.submit(1, millis(10_000));
        world.run(millis(1));
        let before = dials(&world);
        world.crash(0);
        world.run(millis(100));
        assert_eq!((dials(&world), world.nodes[1].ids()), (before, vec![1]));
        if second_crash {
            world.crash(1);
        }
        world.run(millis(within));
        assert!(world.route().contains(&Some(2)));
    }
}

#[test]
fn a_gateway_returns_home_soon_after_that_serves_and_stays_in_touch_with_every_replica() {
    let mut world = World::new(3, 1);
    world.crash(0);
    world.run(millis(3_000));
    assert_eq!(world.route(), [Some(1), Some(2)]);

    (world.nodes[0].is_down, world.nodes[0].is_joining) = (false, true);
    world.run(millis(1_000));
    world.submit(1, millis(1_000));
    world.set_serving(0, true);
    world.run(millis(49));
    world.submit(2, millis(1_000));
    world.run(millis(201));
    world.submit(3, millis(1_000));
    assert_eq!((world.nodes[0].ids(), world.nodes[1].ids()), (vec![3], vec![1, 2]));
    assert_eq!(world.connected(), [0, 1, 2]);
}

#[test]
fn a_gateway_that_is_home_again_drops_what_it_no_longer_needs() {
    let (mut world, proper) = (World::new(3, 4), [0, 1, 5, 9]);
    proper.into_iter().for_each(|node| world.crash(node));
    world.run(millis(5_000));
    assert_eq!(world.route().map(|node| node.is_some()), [true; 2]);

    proper.into_iter().for_each(|node| world.nodes[node].is_down = false);
    world.run(millis(5_000));
    assert_eq!((world.route(), world.connected()), ([Some(0), Some(5)], vec![0, 1, 5, 9]));
}

#[test]
fn a_gateway_gives_up_a_makeshift_standby_once_its_proper_one_serves() {
    let mut world = World::new(2, 4);
    [5, 6, 7].into_iter().for_each(|node| world.crash(node));
    world.run(millis(5_000));
    assert_eq!(world.route(), [Some(0), Some(4)]);

    world.nodes[5].is_down = false;
    world.run(millis(5_000));
    assert_eq!((world.route(), world.connected()), ([Some(0), Some(5)], vec![0, 1, 5]));
}

#[test]
fn a_gateway_follows_a_replica_that_goes_and_comes_and_loses_no_request_on_it() {
    let grid = |replicas| Grid::new(replicas, 1);
    let mut world = World::with(grid(3), Options { number: 2, ..Options::default() });
    world.submit(1, millis(1_000));
    world.gateway.set_grid(grid(2));
    world.submit(2, millis(1_000));
    world.answer(2, 1, Outcome::OK);
    world.answer(0, 2, Outcome::OK);
    assert_eq!((world.outcomes(), world.connected()), (vec![(1, Outcome::OK), (2, Outcome::OK)], vec![0, 1]));
    world.gateway.set_grid(grid(3));
    world.run(millis(1_000));
    assert_eq!(world.route(), [Some(2), Some(0)]);
}

#[test]
fn in_an_outage_every_node_is_tried_in_turn_and_ever_more_slowly() {
    let mut world = World::new(2, 4);
    (0..8).for_each(|node| world.crash(node));
    world.run(millis(60_000));
    assert!(world.nodes.iter().all(|node| (5..250).contains(&node.dials)));

    world.nodes[7].is_down = false;
    world.submit(1, millis(10_000));
    world.run(millis(5_000));
    assert_eq!(world.nodes[7].ids(), [1]);
}

#[test]
fn a_grid_that_is_not_serving_yet_is_not_dialled_all_at_once() {
    let mut world = World::new(2, 16);
    (0..32).for_each(|node| world.set_serving(node, false));
    for _ in 0..1_000 {
        world.run(millis(10));
        // Its home, both replicas of the next shard, and one scout.
        let mut others = world.connected();
        others.retain(|node| ![0, 1, 17].contains(node));
        assert!(others.len() <= 1, "{others:?}");
    }
}

#[test]
fn a_busy_router_gets_requests_together_in_the_gateways_send_window() {
    let mut world = World::new(2, 1);
    world.say(0, &ToGateway::SendWindow { period: millis(4), first_in: millis(3) });
    for id in 0..6 {
        world.submit(id, millis(100));
        world.run(millis(2));
    }
    let arrivals: Vec<_> = world.nodes[0].attempts.iter().map(|attempt| attempt.at - Moment(0)).collect();
    assert_eq!((arrivals, world.nodes[0].messages), ([3, 3, 7, 7, 11, 11].map(millis).to_vec(), 3));

    world.say(0, &ToGateway::SendWindow { period: millis(0), first_in: millis(0) });
    world.submit(6, millis(100));
    assert_eq!(world.nodes[0].messages, 4);
}

#[test]
fn a_node_that_answers_what_was_not_asked_is_dropped() {
    let mut world = World::new(2, 1);
    world.submit(1, millis(100));
    world.nodes[0].outbox.push(Tag(5), &Answer::undecided(Outcome::OK));
    world.run(millis(0));
    assert!(matches!(world.gateway.trouble(NodeId(0)), Some(Trouble::Malformed(_))));
    assert_eq!((world.outcomes(), world.nodes[1].ids()), (vec![], vec![1]));
}

#[test]
fn events_of_an_earlier_connection_are_ignored() {
    let mut world = World::new(1, 1);
    let earlier = world.nodes[0].connection.unwrap();
    world.crash(0);
    world.nodes[0].is_down = false;
    world.run(millis(100));
    world.gateway.handle_bytes(world.now, earlier, b"garbage");
    world.gateway.handle_closed(world.now, earlier, "reset");
    world.run(millis(0));
    assert_eq!(world.route(), [Some(0), None]);
}
