//! What the caller is told.

use std::collections::BTreeSet;

use clockwork_client::Options;
use types::{Grid, NodeId, Outcome, UnixTime};

use crate::world::{World, millis};

const PAIR: Grid = Grid::new(2, 1);

#[test]
fn answers_in_any_order_find_their_requests_and_name_their_node() {
    let mut world = World::new(2, 1);
    (1..=2).for_each(|id| world.submit(id, millis(100)));
    world.answer(0, 2, Outcome::INSUFFICIENT_FUNDS);
    world.answer(0, 1, Outcome::OK);
    assert!(world.completions.iter().all(|(_, completion)| completion.node == Some(NodeId(0))));
    assert_eq!(world.outcomes(), [(2, Outcome::INSUFFICIENT_FUNDS), (1, Outcome::OK)]);
}

#[test]
fn a_refusal_of_the_only_attempt_is_reported_at_once() {
    let mut world = World::new(2, 1);
    for refusal in [Outcome::OVERLOADED, Outcome::TOO_OLD, Outcome::ID_CONFLICT, Outcome(127)] {
        world.submit(1, millis(100));
        world.answer(0, 1, refusal);
        assert_eq!(world.outcomes(), [(1, refusal)]);
    }
}

#[test]
fn unavailable_and_unknown_are_retried_until_decided() {
    let mut world = World::new(2, 1);
    world.submit(1, millis(1_000));
    for outcome in [Outcome::UNAVAILABLE, Outcome::UNKNOWN, Outcome::OVERLOADED] {
        world.answer(0, 1, outcome);
        assert_eq!(world.nodes[0].ids(), [], "a retry waits a little");
        world.run(millis(20));
    }
    world.answer(0, 1, Outcome::OK);
    assert_eq!(world.outcomes(), [(1, Outcome::OK)]);
}

#[test]
fn a_transfer_in_transit_rests_longer_than_a_request_that_failed() {
    let mut world = World::new(2, 1);
    (1..=2).for_each(|id| world.submit(id, millis(1_000)));
    world.answer(0, 1, Outcome::IN_TRANSIT);
    world.answer(0, 2, Outcome::UNKNOWN);
    world.run(millis(5));
    assert_eq!(world.nodes[0].ids(), [2]);
    world.run(millis(2));
    world.answer(0, 1, Outcome::OK);
    assert_eq!(world.outcomes(), [(1, Outcome::OK)]);
}

#[test]
fn at_its_deadline_a_request_is_refused_only_if_no_attempt_can_have_landed() {
    let mut world = World::new(2, 1);
    (1..=3).for_each(|id| world.submit(id, millis(2)));
    world.answer(0, 1, Outcome::UNAVAILABLE);
    world.answer(0, 2, Outcome::UNKNOWN);
    world.run(millis(2));
    assert_eq!(world.outcomes(), [(1, Outcome::UNAVAILABLE), (2, Outcome::UNKNOWN), (3, Outcome::UNKNOWN)]);
}

#[test]
fn a_request_that_was_never_sent_is_refused() {
    let mut world = World::new(1, 1);
    world.crash(0);
    world.submit(1, millis(500));
    world.run(millis(500));
    assert_eq!(world.outcomes(), [(1, Outcome::UNAVAILABLE)]);
}

#[test]
fn a_refusal_after_a_broken_connection_is_unknown() {
    let mut world = World::new(2, 1);
    world.submit(1, millis(100));
    world.crash(0);
    world.answer(1, 1, Outcome::TOO_OLD);
    assert_eq!(world.outcomes(), [(1, Outcome::UNKNOWN)]);
}

#[test]
fn a_refusal_is_unknown_while_another_node_has_the_request_and_stands_once_both_have_refused() {
    let mut world = World::new(2, 1);
    (1..=2).for_each(|id| world.submit(id, millis(100)));
    world.set_serving(0, false);
    world.answer(1, 1, Outcome::INVALID);
    world.answer(0, 2, Outcome::UNAVAILABLE);
    world.answer(1, 2, Outcome::OVERLOADED);
    world.run(millis(60));
    assert_eq!(world.outcomes(), [(2, Outcome::OVERLOADED), (1, Outcome::UNKNOWN)]);
}

#[test]
fn a_refused_request_waits_for_a_silent_node_only_until_that_has_had_all_the_patience() {
    let mut world = World::new(2, 1);
    world.nodes[0].is_frozen = true;
    world.submit(1, millis(1_000));
    world.run(millis(12));
    world.answer(1, 1, Outcome::INVALID);
    world.run(millis(47));
    assert_eq!(world.outcomes(), []);
    world.run(millis(1));
    assert_eq!(world.outcomes(), [(1, Outcome::UNKNOWN)]);
}

#[test]
fn a_late_answer_is_not_taken_for_a_later_requests() {
    let mut world = World::new(2, 1);
    world.submit(1, millis(5));
    world.run(millis(5));
    world.submit(2, millis(5));
    world.answer(0, 1, Outcome::OK);
    world.answer(0, 2, Outcome::INSUFFICIENT_FUNDS);
    assert_eq!(world.outcomes(), [(1, Outcome::UNKNOWN), (2, Outcome::INSUFFICIENT_FUNDS)]);
}

#[test]
fn a_full_gateway_refuses_until_a_request_ends() {
    let mut world = World::with(PAIR, Options { max_outstanding: 2, ..Options::default() });
    (1..=3).for_each(|id| world.submit(id, millis(100)));
    world.answer(0, 1, Outcome::OK);
    world.submit(4, millis(100));
    assert_eq!(world.outcomes(), [(3, Outcome::OVERLOADED), (1, Outcome::OK)]);
    assert_eq!(world.nodes[0].ids(), [2, 4]);
}

#[test]
fn a_node_that_answers_only_pings_cannot_make_the_gateway_grow_for_ever() {
    let mut world = World::with(PAIR, Options { max_outstanding: 5, ..Options::default() });
    for id in 0..1_000 {
        world.submit(id, millis(1));
        world.run(millis(1));
        assert!(world.nodes.iter().flat_map(|node| &node.attempts).all(|attempt| attempt.tag.0 < 15));
    }
}

#[test]
fn requests_behind_a_full_socket_wait_in_the_gateway_and_then_leave() {
    let mut world = World::new(1, 1);
    world.is_blocked = true;
    (0..10_000).for_each(|id| world.submit(id, millis(100)));
    world.submit(10_000, millis(10));
    world.run(millis(10));
    assert_eq!(world.outcomes(), [(10_000, Outcome::UNAVAILABLE)]);
    world.is_blocked = false;
    world.run(millis(0));
    assert!(world.nodes[0].ids().into_iter().eq(0..10_000));
}

#[test]
fn ids_carry_their_time_and_differ() {
    let mut gateway = World::new(1, 1).gateway;
    let ids: BTreeSet<_> = (0..1_000).map(|_| gateway.new_id(UnixTime(1_700_000_000_123_456_789))).collect();
    assert_eq!(ids.len(), 1_000);
    assert!(ids.iter().all(|id| id.millis() == 1_700_000_000_123));
}

#[test]
fn a_refusal_by_the_standby_stands_if_the_paused_node_soon_refuses_too() {
    for (pause, outcome) in [(40, Outcome::INVALID), (100, Outcome::UNKNOWN)] {
        let mut world = World::new(2, 1);
        world.nodes[0].is_frozen = true;
        world.submit(1, millis(1_000));
        world.run(millis(12));
        world.answer(1, 1, Outcome::INVALID);
        world.run(millis(pause - 12));
        world.nodes[0].is_frozen = false;
        world.run(millis(1));
        world.answer(0, 1, Outcome::INVALID);
        assert_eq!(world.outcomes(), [(1, outcome)]);
    }
}
