//! What the router says about its node.

use std::io::Read;
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use clockwork_server::gateways::Limits;
use types::gateway::{ToGateway, ToNode};
use types::{Grid, Kind, Outcome, Request};

use crate::harness::{LONG, Node, Raw, eventually, request, shard_map};

#[test]
fn a_node_that_is_not_serving_says_so_and_refuses_without_troubling_its_core() {
    let node = Node::start(0);
    let mut gateway = Raw::greet(&node);
    node.core().is_serving = false;
    gateway.expect(&ToGateway::Serving(false));
    gateway.send(2, request(Kind::AUTHORIZE, 1)).unwrap();
    assert_eq!(gateway.answers(2), [(Outcome::UNAVAILABLE, 0); 2]);

    node.core().is_serving = true;
    gateway.expect(&ToGateway::Serving(true));
    assert!(node.core().seen.is_empty());
}

#[test]
fn a_node_that_is_only_waiting_answers_pings() {
    let node = Node::start(0);
    node.core().is_answering = false;
    let mut gateway = Raw::greet(&node);
    gateway.send(1, request(Kind::AUTHORIZE, 1)).unwrap();
    gateway.say(&ToNode::Ping);
    gateway.expect(&ToGateway::Pong);
}

#[test]
fn a_frozen_node_says_nothing_until_it_runs_again() {
    let node = Node::start(0);
    let mut gateway = Raw::greet(&node);
    node.core().is_frozen = true;
    thread::sleep(Duration::from_millis(50));
    gateway.say(&ToNode::Ping);
    gateway.0.sock.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert!(gateway.0.read(&mut [0]).is_err());

    gateway.0.sock.set_read_timeout(Some(LONG)).unwrap();
    node.core().is_frozen = false;
    gateway.expect(&ToGateway::Pong);
}

#[test]
fn answers_that_are_ready_together_leave_in_one_write() {
    let node = Node::start(0);
    node.core().is_answering = false;
    let mut gateway = Raw::greet(&node);
    for _ in 0..20 {
        gateway.send(5, request(Kind::AUTHORIZE, 1)).unwrap();
    }
    eventually(|| types::Requests::new(&node.core().seen).count() == 100 && node.stats().writes == 1);
    node.core().is_answering = true;
    assert_eq!(gateway.answers(1).len(), 100);
    eventually(|| node.stats().writes == 2);
}

#[test]
fn a_shard_that_does_not_answer_gets_no_request_for_another_refused() {
    let grid = Grid::new(2, 2);
    let [slow, healthy] = [0, 1].map(|shard| {
        let account = shard_map(grid).accounts_of(types::ShardId(shard), 1).next().unwrap();
        Request { account, ..request(Kind::AUTHORIZE, 1) }
    });
    let node = Node::start_in(grid, TcpListener::bind("127.0.0.1:0").unwrap(), 0, 1_000, Limits::default());
    node.core().stalled = Some(slow.account);
    let mut gateway = Raw::greet(&node);
    gateway.send(1_500, slow).unwrap();
    assert_eq!(gateway.answers(750), [(Outcome::OVERLOADED, 0); 750]);

    gateway.send(3, healthy).unwrap();
    assert_eq!(gateway.answers(3), [(Outcome::OK, 1); 3]);
}
