//! The client, with a slow link to its home.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use client::{Client, Endpoints, Options, Pending, Reply};
use types::{AccountId, NodeId};

use crate::harness::{GRID, LONG, Node, eventually, holder};

const DELAY: Duration = Duration::from_millis(150);

/// An address that leads to `node`, whose words come back late once `delay` is set. Datagrams to it are lost.
fn detour_to(node: SocketAddr, delay: Arc<OnceLock<Duration>>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for gateway in listener.incoming().map(Result::unwrap) {
            let node = TcpStream::connect(node).unwrap();
            let (mut from, mut to) = (gateway.try_clone().unwrap(), node.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            copy_late(node, gateway, delay.clone());
        }
    });
    address
}

fn copy_late(mut from: TcpStream, mut to: TcpStream, delay: Arc<OnceLock<Duration>>) {
    let (send, on_the_way) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            _ = send
                .send((Instant::now() + delay.get().copied().unwrap_or_default(), buffer[..count].to_vec()));
        }
    });
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        on_the_way.iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        })
    });
}

#[test]
fn a_gateway_leaves_a_home_whose_answers_keep_coming_late() {
    let (nodes, delay) = ([Node::start(0), Node::start(1)], Arc::<OnceLock<_>>::default());
    let addresses = [detour_to(nodes[0].address, delay.clone()), nodes[1].address];
    let endpoints = Endpoints::resolve(holder("issuer"), GRID, addresses).unwrap();
    let client = Client::connect(endpoints, Options::default()).unwrap().with_timeout(LONG);

    // A home that is slow from the start may rightly be shunned before it has had any request.
    wait_for_answers_in_a_row(&client, NodeId(0), 10);
    delay.set(DELAY).unwrap();
    wait_for_answers_in_a_row(&client, NodeId(1), 1_000);
}

/// Sends a request each millisecond, whether or not the last has been answered.
#[track_caller]
fn wait_for_answers_in_a_row(client: &Client, node: NodeId, wanted: usize) {
    let (mut pending, mut in_a_row) = (VecDeque::<Pending>::new(), 0);
    eventually(|| {
        pending.push_back(client.balance(AccountId(1)));
        while let Some(reply) = pending.pop_front_if(|reply| reply.is_ready()) {
            let Reply::Decided(decision) = reply.wait() else { panic!("both nodes serve") };
            in_a_row = if decision.node == node { in_a_row + 1 } else { 0 };
        }
        in_a_row >= wanted
    });
}
