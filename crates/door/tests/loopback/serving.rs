//! What the door says about its node.

use std::io::Read;
use std::thread;
use std::time::Duration;

use wire::gateway::{ToGateway, ToNode};
use wire::{Kind, Outcome};

use crate::harness::{LONG, Node, Raw, eventually, request};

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
    eventually(|| wire::Requests::new(&node.core().seen).count() == 100 && node.stats().writes == 1);
    node.core().is_answering = true;
    assert_eq!(gateway.answers(1).len(), 100);
    eventually(|| node.stats().writes == 2);
}
