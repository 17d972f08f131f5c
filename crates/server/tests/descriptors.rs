//! Running out of descriptors. It changes a limit of the whole process, so it has a process to itself.

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use clockwork_server::gateways::open;
use router::{RouterConfig, SendWindows};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tls::Session;
use tls::fixture::{CLUSTER, Fixture, GRID};
use types::NodeId;

#[test]
fn a_gateway_that_called_while_descriptors_were_short_is_taken_in_afterwards() {
    let fixture = Fixture::default();
    let (node, gateway) = (fixture.credentials("r0s0"), fixture.credentials("gateway"));
    let mut session = Session::connect(&gateway, node.identity()).unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let slot = Duration::from_millis(1);
    let config = RouterConfig {
        cluster: CLUSTER,
        grid: GRID,
        me: NodeId(0),
        threads: 1,
        in_flight_limit: 10,
        slot,
        retry_window: Duration::from_secs(120),
        send_windows: SendWindows::default(),
    };
    let router = open(listener, config, node, Arc::new(|| {})).unwrap();
    // The router's first try at accepting borrows a descriptor, which the hoard must not miss.
    thread::sleep(Duration::from_millis(200));

    let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    hoard.pop();
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert!(!session.shake_hands(&mut socket).unwrap());

    drop(hoard);
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert!(session.shake_hands(&mut socket).unwrap(), "the router has given up accepting");
    session.send(&[1], &mut socket).unwrap();
    let start = Instant::now();
    while router.stats().connections == 0 {
        assert!(start.elapsed() < Duration::from_secs(60), "the gateway has no connection");
        thread::sleep(slot);
    }
}
