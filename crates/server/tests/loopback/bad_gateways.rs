//! A gateway that misbehaves hurts only itself.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use clockwork_server::gateways::Limits;
use net::HandshakeQueueLimits;
use router::ConnectionLimits;
use types::gateway::{Outbox, Reason, Tag, ToNode, VERSION};
use types::{
    AccountId, Annotations, ClusterId, Event, EventClass, Kind, Late, Outcome, Request, RequestId,
    RulesVersion, Step,
};

use crate::harness::{CLUSTER, LONG, Node, Raw, eventually, request};

fn assert_is_served(gateway: &mut Raw) {
    gateway.send(1, request(Kind::AUTHORIZE, 77)).unwrap();
    assert_eq!(gateway.answers(1), [(Outcome::OK, 77)]);
}

fn limits(change: impl FnOnce(&mut ConnectionLimits)) -> Limits {
    let mut limits = Limits::default();
    change(&mut limits.connected);
    limits
}

#[test]
fn another_version_or_cluster_is_told_why_it_is_turned_away() {
    let node = Node::start(0);
    for (version, cluster, reason) in
        [(VERSION + 1, CLUSTER, Reason::WRONG_VERSION), (VERSION, ClusterId(8), Reason::WRONG_CLUSTER)]
    {
        let mut stranger = Raw::connect(&node);
        stranger.say(&ToNode::Hello { version, cluster });
        assert_eq!(stranger.goodbye(), reason);
    }
}

#[test]
fn garbage_ends_its_own_connection_and_reaches_no_core() {
    let node = Node::start(0);
    let mut bystander = Raw::greet(&node);

    let mut one_request = Outbox::default();
    one_request.push(Tag(0), &request(Kind::CREDIT, 5));
    let mut with_a_torn_second = [one_request.unsent(), &[1, 2, 3]].concat();
    with_a_torn_second[0] += 3;
    for (mut gateway, bytes) in [
        (Raw::connect(&node), &b"GET / HTTP/1.1\r\n\r\n"[..]),
        (Raw::connect(&node), one_request.unsent()),
        (Raw::greet(&node), &[0, 0, 0, 0]),
        (Raw::greet(&node), &[1, 0, 0, 0, 99]),
        (Raw::greet(&node), &with_a_torn_second),
    ] {
        gateway.0.write_all(bytes).unwrap();
        assert_eq!(gateway.goodbye(), Reason::MALFORMED);
    }
    assert_eq!(node.stats().requests, 0);
    assert_is_served(&mut bystander);
}

#[test]
fn a_role_gets_only_its_own_requests_to_the_core() {
    let node = Node::start(0);
    assert_eq!(Raw::connect_as("operator", &node).goodbye(), Reason::WRONG_ROLE);
    let mut gateway = Raw::greet_as("gateway", &node);
    // As docs/reference/wire.md lists them.
    let is_allowed = |kind: Kind| matches!(kind.0, 1 | 3..=15 | 40..=45 | 56 | 57);
    let late = Late::default();
    let mut allowed = Vec::new();
    for kind in (0..Kind::ANNOTATED).map(Kind) {
        let shapes = [(0, 0), (1, 0), (1, 4), (1, 16), (0, 16), (0, 8), (1, 1), (1, 8)];
        let shapes =
            shapes.map(|(amount, bytes)| Request { payload: &[1; 16][..bytes], ..request(kind, amount) });
        let (reversal, fixed, own) = (
            types::Event::new(types::Step::A01, types::EventClass::Reversal, 0),
            &mut [0; _],
            &mut Vec::new(),
        );
        let (account, id) = (request(kind, 0).account, types::RequestId::new(1, 0));
        let events = [
            reversal.request(account, id, fixed),
            types::Exception::new(reversal, Outcome::TOO_OLD).request(account, id, own),
        ];
        let plain = shapes
            .into_iter()
            .chain(events)
            .find(|it| it.kind == kind && it.is_valid_under(RulesVersion::CURRENT))
            .unwrap_or(request(kind, 0));
        let [first, second, third] = &mut [const { Vec::new() }; 3];
        let annotated = plain.annotate(&Annotations { merchant: "CAFE", ..Annotations::default() }, first);
        for sent in [plain, annotated, late.wrap(plain, second), late.wrap(annotated, third)] {
            gateway.send(1, sent).unwrap();
            if is_allowed(kind) && !sent.kind.is_late() {
                assert_eq!(gateway.answers(1), [(Outcome::OK, sent.amount as i64)], "{sent:?}");
                allowed.push(kind);
            } else {
                assert_eq!(gateway.answers(1), [(Outcome::FORBIDDEN, 0)], "{sent:?}");
            }
        }
    }
    assert!(types::Requests::new(&node.core().seen).map(|request| request.kind.base()).eq(allowed));
    assert_eq!(node.stats().in_flight, 0);
}

#[test]
fn a_caller_that_never_shakes_hands_is_closed_and_never_had_a_connection() {
    let handshake_queue = HandshakeQueueLimits { places: 8, timeout: Duration::from_millis(50) };
    let node = Node::start_with(0, 100, Limits { handshake_queue, ..Limits::default() });
    let mut idle = TcpStream::connect(node.address).unwrap();
    idle.set_read_timeout(Some(LONG)).unwrap();
    assert_eq!(idle.read(&mut [0]).unwrap(), 0);
    eventually(|| node.stats().strangers == 1);
    assert_eq!((node.stats().connections, node.stats().turned_away), (0, 0));
}

#[test]
fn a_connection_that_never_says_hello_is_closed() {
    let node = Node::start_with(0, 100, limits(|it| it.hello = Duration::from_millis(50)));
    assert_eq!(Raw::connect(&node).goodbye(), Reason::TOO_SLOW);
}

#[test]
fn connections_beyond_the_limit_are_turned_away_until_one_leaves() {
    // Two roles fill the node, so that neither reaches its own quota and only the limit can refuse.
    let node = Node::start_with(0, 100, limits(|it| it.connections = 4));
    let first = Raw::greet(&node);
    let _others = (Raw::greet(&node), [(); 2].map(|()| Raw::greet_as("gateway", &node)));
    assert_eq!(Raw::connect(&node).goodbye(), Reason::TOO_MANY_CONNECTIONS);
    drop(first);
    eventually(|| node.stats().connections == 3);
    assert_is_served(&mut Raw::greet(&node));
}

#[test]
fn one_holder_cannot_take_every_connection() {
    let node = Node::start_with(0, 100, limits(|it| it.connections = 4));
    let _hoard = [(); 3].map(|()| Raw::greet(&node));
    assert_eq!(Raw::connect(&node).goodbye(), Reason::TOO_MANY_CONNECTIONS);
    assert_is_served(&mut Raw::greet_as("gateway", &node));
}

#[test]
fn other_roles_together_cannot_take_every_connection() {
    let node = Node::start_with(0, 100, limits(|it| it.connections = 16));
    let _hoard = (Raw::greet_as("backup", &node), [(); 12].map(|()| Raw::greet(&node)));
    assert_eq!(Raw::connect_as("backup", &node).goodbye(), Reason::TOO_MANY_CONNECTIONS);
    assert_is_served(&mut Raw::greet_as("gateway", &node));
}

#[test]
fn a_gateway_that_never_reads_is_closed_while_others_are_served() {
    let node = Node::start_with(0, 1_000, limits(|it| it.reading = Duration::from_millis(200)));
    let mut bystanders = [Raw::greet(&node), Raw::greet(&node)];
    let mut non_reader = Raw::greet(&node);
    let flood =
        std::thread::spawn(
            move || while non_reader.send(1_000, request(Kind::READ_PROFILE, 4096)).is_ok() {},
        );
    eventually(|| {
        bystanders.iter_mut().for_each(assert_is_served);
        flood.is_finished()
    });
    eventually(|| node.stats().in_flight == 0);
    assert_eq!((node.stats().turned_away, node.stats().connections), (1, 2));
}

#[test]
fn a_gateway_that_reads_late_loses_nothing() {
    let node = Node::start_with(0, 100_000 * Request::MAX_COST, Limits::default());
    let mut late = Raw::greet(&node);
    let (mut socket, requests) =
        (late.0.sock.try_clone().unwrap(), late.encrypt(10_000, request(Kind::READ_PROFILE, 4096)));
    let writing = std::thread::spawn(move || socket.write_all(&requests));
    eventually(|| node.stats().requests > 0 && node.stats().in_flight == 0);
    assert_eq!(late.answers(10_000), [(Outcome::OK, 4096); 10_000]);
    writing.join().unwrap().unwrap();
}

#[test]
fn a_flood_is_refused_at_once_and_leaves_space_for_the_modest() {
    let node = Node::start_with(0, 1_000, Limits::default());
    node.core().is_answering = false;
    let (mut flood, mut modest) = (Raw::greet(&node), Raw::greet(&node));
    flood.send(1_500, request(Kind::AUTHORIZE, 1)).unwrap();
    assert_eq!(flood.answers(750), [(Outcome::OVERLOADED, 0); 750]);

    modest.send(50, request(Kind::AUTHORIZE, 2)).unwrap();
    eventually(|| node.stats().in_flight == 800);
    node.core().is_answering = true;
    assert_eq!(modest.answers(50), [(Outcome::OK, 2); 50]);
    assert_eq!(flood.answers(750), [(Outcome::OK, 1); 750]);
}

#[test]
fn a_flood_of_long_requests_or_long_answers_gets_no_more_than_its_share_of_the_cost() {
    let write = Request { payload: &[7; 4096], ..request(Kind::WRITE_PROFILE, 0) };
    for costly in [write, request(Kind::READ_PROFILE, 4096), request(Kind::READ_STATEMENT, 0)] {
        let node = Node::start_with(0, 1_000, Limits::default());
        node.core().is_answering = false;
        let (mut flood, mut modest) = (Raw::greet(&node), Raw::greet(&node));
        // Six of them fit in three quarters of the in-flight limit.
        flood.send(100, costly).unwrap();
        eventually(|| node.stats().requests == 100);
        assert_eq!(node.stats().overloaded, 94);
        assert_eq!(flood.answers(94), [(Outcome::OVERLOADED, 0); 94]);

        modest.send(200, request(Kind::AUTHORIZE, 2)).unwrap();
        eventually(|| node.stats().in_flight == 6 * costly.cost() as u64 + 200);
        drop(flood);
        node.core().is_answering = true;
        assert_eq!(modest.answers(200), [(Outcome::OK, 2); 200]);
        eventually(|| node.stats().in_flight == 0);
    }
}

#[test]
fn invalid_requests_are_refused_before_they_take_any_of_the_in_flight_limit() {
    let node = Node::start_with(0, 1_000, Limits::default());
    let mut gateway = Raw::greet(&node);
    let padded = |kind| Request { payload: &[0; Request::MAX_PAYLOAD_BYTES], ..request(kind, 1) };
    let zero = request(Kind::AUTHORIZE, 0);
    for invalid in
        [padded(Kind::AUTHORIZE), padded(Kind::READ), padded(Kind::PLACE_HOLD), zero, request(Kind(125), 1)]
    {
        gateway.send(20, invalid).unwrap();
        assert_eq!(gateway.answers(20), [(Outcome::INVALID, 0); 20]);
    }
    assert_eq!((node.stats().invalid, node.stats().in_flight), (100, 0));
    assert!(node.core().seen.is_empty());
}

#[test]
fn a_router_that_has_yet_to_learn_the_version_in_use_passes_on_only_what_every_version_has() {
    let (node, buffer) = (Node::start(0), &mut Vec::new());
    let mut gateway = Raw::greet(&node);
    // Only version 18 has a row with a padded reference.
    let row = Event::new(Step::P01, EventClass::Row, 5);
    let padded = row.request_digesting("74 ", AccountId(1), RequestId::new(1, 1), buffer);
    let euros = types::Annotations { currency: types::Currency::new(978), ..Default::default() };
    gateway.send(1, padded.annotate(&euros, &mut Vec::new())).unwrap();
    assert_eq!(gateway.answers(1), [(Outcome::UNAVAILABLE, 0)]);
    assert!(node.core().seen.is_empty());
}

#[test]
fn a_late_answer_for_a_closed_connection_reaches_nobody_else() {
    let node = Node::start(0);
    node.core().is_answering = false;
    for _ in 0..4 {
        Raw::greet(&node).send(3, request(Kind::AUTHORIZE, 666)).unwrap();
    }
    eventually(|| node.stats().in_flight == 12 && node.stats().connections == 0);

    let mut successors = [(); 4].map(|()| Raw::greet(&node));
    node.core().is_answering = true;
    eventually(|| node.stats().in_flight == 0);
    successors.iter_mut().for_each(assert_is_served);
}
