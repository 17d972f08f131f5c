//! Running out of descriptors. It changes a limit of the whole process, so it has a process to itself.

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use clockwork_door::{DoorConfig, open};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use wire::{ClusterId, Grid, NodeId};

#[test]
fn a_gateway_that_called_while_descriptors_were_short_is_taken_in_afterwards() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (grid, slot) = (Grid { replicas: 1, shards: 1 }, Duration::from_millis(1));
    let config = DoorConfig { cluster: ClusterId(1), grid, me: NodeId(0), threads: 1, room: 10, slot };
    let doors = open(listener, config, Arc::new(|| {})).unwrap();
    // The door's first try at accepting borrows a descriptor, which the hoard must not miss.
    thread::sleep(Duration::from_millis(200));

    let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    hoard.pop();
    let _gateway = TcpStream::connect(address).unwrap();
    thread::sleep(Duration::from_millis(200));
    assert_eq!(doors.stats().connections, 0);

    drop(hoard);
    let start = Instant::now();
    while doors.stats().connections == 0 {
        assert!(start.elapsed() < Duration::from_secs(60), "the door has given up accepting");
        thread::sleep(slot);
    }
}
