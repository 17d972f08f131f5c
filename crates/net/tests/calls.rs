//! Calls over real loopback sockets.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use clockwork_net::{Caller, Connection, Link, NetError, Service, Terms, serve};
use wire::{ClusterId, NodeId};

const TERMS: Terms = Terms {
    cluster: ClusterId(7),
    service: Service::Admin,
    message_bytes: 1024,
    timeout: Duration::from_secs(30),
};
const CALLER: Caller = Caller::Node(NodeId(3));

fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn start_echo(seats: usize) -> SocketAddr {
    let (listener, address) = listen();
    let echo = |caller, text: String| (caller == CALLER).then_some(text);
    thread::spawn(move || serve(listener, TERMS, seats, echo));
    address
}

fn echo(connection: &mut Connection) -> Result<String, NetError> {
    connection.call(&"hello")
}

#[test]
fn the_handler_learns_who_calls_and_may_hang_up() {
    let address = start_echo(4);
    assert_eq!(echo(&mut Connection::dial(address, TERMS, CALLER).unwrap()).unwrap(), "hello");
    let mut other = Connection::dial(address, TERMS, Caller::Other).unwrap();
    assert!(matches!(echo(&mut other), Err(NetError::Closed)));
}

#[test]
fn a_caller_is_told_that_it_has_reached_another_cluster_or_service() {
    let address = start_echo(4);
    let dialled = Connection::dial(address, Terms { cluster: ClusterId(8), ..TERMS }, CALLER);
    assert!(matches!(dialled, Err(NetError::OtherCluster(ClusterId(7)))));
    let dialled = Connection::dial(address, Terms { service: Service::Arbiter, ..TERMS }, CALLER);
    assert!(matches!(dialled, Err(NetError::OtherService(Service::Admin))));
}

#[test]
fn a_long_or_malformed_message_ends_only_its_own_stream() {
    let address = start_echo(4);
    let mut bystander = Connection::dial(address, TERMS, CALLER).unwrap();
    let generous = Terms { message_bytes: 1 << 20, ..TERMS };
    for message in [vec![b'a'; 2000], vec![0xff; 10]] {
        let mut offender = Connection::dial(address, generous, CALLER).unwrap();
        assert!(matches!(offender.call::<String>(&message), Err(NetError::Closed)));
    }
    assert_eq!(echo(&mut bystander).unwrap(), "hello");
}

#[test]
fn idle_sockets_neither_lock_out_a_caller_nor_displace_one() {
    let address = start_echo(4);
    let mut early = Connection::dial(address, TERMS, CALLER).unwrap();
    echo(&mut early).unwrap();
    let mut idle: Vec<_> = (0..20).map(|_| TcpStream::connect(address).unwrap()).collect();
    echo(&mut Connection::dial(address, TERMS, CALLER).unwrap()).unwrap();
    echo(&mut early).unwrap();
    idle[0].read_to_end(&mut Vec::new()).expect("the oldest idle socket was hung up on");
}

#[test]
fn a_link_whose_connection_went_stale_dials_again_within_the_call() {
    let address = start_echo(1);
    let mut link = Link::new(address, TERMS, CALLER);
    assert_eq!(link.call::<String>(&"first").unwrap(), "first");
    let _takes_the_only_seat = Connection::dial(address, TERMS, CALLER).unwrap();
    assert_eq!(link.call::<String>(&"second").unwrap(), "second");
}

#[test]
fn a_drip_of_bytes_does_not_stretch_the_deadline() {
    let (listener, address) = listen();
    thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        while socket.write_all(b"x").is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });
    let dialled = Connection::dial(address, Terms { timeout: Duration::from_millis(250), ..TERMS }, CALLER);
    assert!(matches!(dialled, Err(NetError::TimedOut)));
}
