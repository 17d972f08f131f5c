//! The client against two real routers.

use std::collections::BTreeSet;
use std::net::{TcpListener, UdpSocket};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use client::{Client, Decision, Driver, Endpoints, Options, Pending, Reply};
use clockwork_server::gateways::Limits;
use tls::fixture::Fixture;
use types::{AccountId, Kind, NodeId, Outcome, Request, Requests};

use crate::harness::{GRID, LONG, Node, endpoints, eventually, holder, request};

const ACCOUNT: AccountId = AccountId(1);

fn decision(pending: Pending) -> Decision {
    match pending.wait() {
        Reply::Decided(decision) => decision,
        other => panic!("{other:?}"),
    }
}

/// Two nodes, and a client that uses the first and that only a real fault moves from there.
fn patient_client() -> ([Node; 2], Client) {
    client_with(Options { patience: LONG, ..Options::default() })
}

fn client_with(options: Options) -> ([Node; 2], Client) {
    let nodes = [Node::start(0), Node::start(1)];
    let client = Client::connect(endpoints(&nodes), options).unwrap().with_timeout(LONG);
    eventually(|| decision(client.balance(ACCOUNT)).node == NodeId(0));
    (nodes, client)
}

#[test]
fn each_call_sends_the_request_that_it_names() {
    let (nodes, client) = patient_client();
    nodes[0].core().seen.clear();
    let id = client.new_id();
    decision(client.open(ACCOUNT, id, -2, -3, b"new"));
    decision(client.authorize(ACCOUNT, id, 4));
    decision(client.credit(ACCOUNT, id, 5));
    decision(client.reverse(ACCOUNT, id));
    decision(client.write_profile(ACCOUNT, id, b"card"));
    decision(client.read_profile(ACCOUNT));

    let sent = |kind, amount, payload| Request { kind, id, account: ACCOUNT, amount, payload };
    let expected = [
        sent(Kind::OPEN, u64::MAX - 1, b"\xfd\xff\xff\xff\xff\xff\xff\xffnew"),
        sent(Kind::AUTHORIZE, 4, b""),
        sent(Kind::CREDIT, 5, b""),
        sent(Kind::REVERSE, 0, b""),
        sent(Kind::WRITE_PROFILE, 0, b"card"),
        request(Kind::READ_PROFILE, 0),
    ];
    let seen = nodes[0].core().seen.clone();
    let (requests, authors): (Vec<_>, Vec<_>) = Requests::new(&seen)
        .map(|request| request.split().unwrap())
        .map(|(plain, notes)| (plain, notes.author))
        .unzip();
    assert_eq!(requests, expected);
    assert_eq!(authors, ["issuer", "", "issuer", "", "issuer", ""]);
    assert_eq!(decision(client.send(request(Kind::READ_PROFILE, 750))).payload.len(), 750);
}

#[test]
fn threads_that_share_a_client_each_get_their_own_answers() {
    let (_nodes, client) = patient_client();
    thread::scope(|scope| {
        for first in [1, 10_001, 20_001, 30_001] {
            let client = client.clone();
            scope.spawn(move || {
                let amounts = first..first + 10_000;
                let sent: Vec<_> =
                    amounts.clone().map(|it| client.credit(ACCOUNT, client.new_id(), it)).collect();
                assert!(sent.into_iter().map(|pending| decision(pending).balance as u64).eq(amounts));
            });
        }
    });
}

#[test]
fn requests_and_answers_go_by_datagram_once_a_probe_has_come_back() {
    let (nodes, client) = patient_client();
    eventually(|| {
        let before = nodes[0].stats();
        (0..20).for_each(|_| _ = decision(client.balance(ACCOUNT)));
        let after = nodes[0].stats();
        after.writes == before.writes && after.datagrams_received >= before.datagrams_received + 19
    });
}

#[test]
fn a_node_whose_port_is_taken_for_datagrams_serves_on_streams() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // If this fails, somebody else has taken it.
    let _squatter = UdpSocket::bind(listener.local_addr().unwrap());
    let nodes = [Node::start_at(listener, 0, 100, Limits::default()), Node::start(1)];
    let client = Client::connect(endpoints(&nodes), Options::default()).unwrap().with_timeout(LONG);
    eventually(|| decision(client.balance(ACCOUNT)).node == NodeId(0));
    assert_eq!(nodes[0].stats().datagrams_received, 0);
}

#[test]
fn a_crashed_nodes_requests_are_repeated_on_the_standby_with_the_same_id() {
    let ([home, standby], client) = patient_client();
    home.core().is_answering = false;
    let id = client.new_id();
    let pending = client.authorize(ACCOUNT, id, 9);
    eventually(|| Requests::new(&home.core().seen).any(|request| request.id == id));
    drop(home);
    assert_eq!(decision(pending).node, NodeId(1));
    assert!(Requests::new(&standby.core().seen).any(|request| request.id == id));
}

#[test]
fn a_frozen_node_is_left_and_used_again_once_it_runs() {
    let (nodes, client) = client_with(Options::default());
    nodes[0].core().is_frozen = true;
    assert_eq!(decision(client.balance(ACCOUNT)).node, NodeId(1));
    nodes[0].core().is_frozen = false;
    eventually(|| decision(client.balance(ACCOUNT)).node == NodeId(0));
}

#[test]
fn a_request_is_unknown_if_a_node_keeps_it_and_refused_if_none_would_take_it() {
    let (nodes, client) = patient_client();
    nodes.iter().for_each(|node| node.core().is_answering = false);
    let hasty = client.with_timeout(Duration::from_millis(100));
    eventually(|| hasty.balance(ACCOUNT).wait() == Reply::Unknown);
    nodes.iter().for_each(|node| node.core().is_serving = false);
    eventually(|| hasty.balance(ACCOUNT).wait() == Reply::Refused(Outcome::UNAVAILABLE));
}

#[test]
fn a_dropped_client_finishes_its_requests_and_then_hangs_up() {
    let (nodes, client) = patient_client();
    nodes[0].core().is_answering = false;
    let (done, reply) = mpsc::channel();
    client.submit(request(Kind::CREDIT, 3), move |reply| done.send(reply).unwrap());
    drop(client);
    nodes[0].core().is_answering = true;
    assert!(matches!(reply.recv(), Ok(Reply::Decided(_))));
    eventually(|| nodes.iter().all(|node| node.stats().connections == 0));
}

#[test]
fn a_wrong_certificate_or_address_is_an_error_that_says_so() {
    let nodes = [Node::start(0), Node::start(1)];
    let (first, second) = (nodes[0].address.to_string(), nodes[1].address.to_string());
    let error = |credentials, addresses: &[&str]| {
        let endpoints = Endpoints::resolve(credentials, GRID, addresses);
        endpoints.and_then(|it| Client::connect(it, Options::default())).unwrap_err().to_string()
    };
    for (error, expected) in [
        (error(Fixture::default().credentials("gateway"), &[&first, &second]), "unknown authority"),
        (error(holder("operator"), &[&first, &second]), "may not send requests"),
        (error(holder("gateway"), &[&second, &first]), "only valid for"),
        (error(holder("gateway"), &[&first, "no-port"]), "cannot resolve \"no-port\", the address of r1s0"),
        (error(holder("gateway"), &[&first]), "the grid needs 2"),
    ] {
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_client_starts_although_one_name_does_not_resolve() {
    let node = Node::start(1);
    // No name server is asked about an empty label.
    let addresses = ["lost..invalid:7000".into(), node.address.to_string()];
    let endpoints = Endpoints::resolve(holder("gateway"), GRID, addresses).unwrap();
    let mut driver = Driver::<()>::new(endpoints).unwrap();
    driver.add_gateway(Options::default());
    driver.wait_until_serving(LONG).unwrap();
}

#[test]
fn a_client_waits_for_a_sound_node_although_two_others_are_not_trusted() {
    let grid = types::Grid::new(3, 1);
    let sound =
        Node::start_in(grid, TcpListener::bind("127.0.0.1:0").unwrap(), 0, 100_000, Limits::default());
    sound.core().is_serving = false;
    // It has the wrong certificate for the two other places.
    let endpoints = Endpoints::resolve(holder("gateway"), grid, [sound.address; 3]).unwrap();
    let mut driver = Driver::<()>::new(endpoints).unwrap();
    let index = driver.add_gateway(Options::default());
    let is_staged = |it: &client::Gateway<()>| {
        it.active().is_none()
            && [1, 2].iter().all(|&node| it.trouble(NodeId(node)).is_some_and(|it| it.is_lasting()))
    };
    while !is_staged(driver.gateway(index)) {
        driver.poll(driver.now() + Duration::from_millis(10), |_, _| ()).unwrap();
    }
    sound.core().is_serving = true;
    driver.wait_until_serving(LONG).unwrap();
}

#[test]
fn one_driver_carries_a_hundred_gateways_through_a_crash() {
    let nodes = [Node::start(0), Node::start(1)];
    let mut driver = Driver::new(endpoints(&nodes)).unwrap();
    let gateways: Vec<_> =
        (0..100).map(|number| driver.add_gateway(Options { number, ..Options::default() })).collect();
    driver.wait_until_serving(LONG).unwrap();

    let [doomed, _survivor] = nodes;
    let mut doomed = Some(doomed);
    let deadline = driver.now() + LONG;
    let mut waiting = BTreeSet::new();
    for amount in 1.. {
        if amount <= 20_000 {
            let gateway = gateways[amount as usize % gateways.len()];
            driver.submit(gateway, request(Kind::AUTHORIZE, amount), deadline, amount).unwrap();
            waiting.insert((gateway, amount));
        } else if waiting.is_empty() {
            break;
        }
        doomed.take_if(|_| amount == 10_001);
        let poll = driver.poll(deadline, |gateway, done| {
            assert_eq!((done.outcome, done.balance as u64), (Outcome::OK, done.token));
            assert!(waiting.remove(&(gateway, done.token)));
        });
        poll.unwrap();
    }
}
