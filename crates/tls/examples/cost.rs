//! What handshakes, records and frames cost in CPU time, with no sockets.
//!
//! ```text
//! cargo run --release -p clockwork-tls --example cost
//! ```

use std::hint::black_box;
use std::time::{Duration, Instant};

use clockwork_tls::Keyring;
use clockwork_tls::fixture::{Fixture, pair};
use types::NodeId;

/// As many as a node has gateways, so that each session's state has left the nearest caches by its next iteration.
const SESSIONS: usize = 2_000;
const RUNS: usize = 9;

fn main() {
    let fixture = Fixture::default();
    let (gateway, node) = (fixture.credentials("gateway"), fixture.credentials("r0s0"));
    report("a handshake, both ends", 100, |_| drop(pair(&gateway, &node)));

    let mut sessions: Vec<_> = (0..SESSIONS).map(|_| pair(&gateway, &node).unwrap()).collect();
    let mut line = Vec::new();
    for (bytes, count) in [(240, 1), (240, SESSIONS), (1 << 20, 1)] {
        let message = vec![1; bytes];
        report(
            &format!("{bytes} bytes sent and received, on {count} sessions"),
            (8 << 20) / bytes,
            |iteration| {
                let [sender, receiver] = &mut sessions[iteration % count];
                line.clear();
                sender.send(&message, &mut line).unwrap();
                receiver.receive(&line, |plain| _ = black_box(plain)).unwrap();
            },
        );
    }

    let ([mut sender, receiver], mut keyring) = (fixture.frame_keys(), Keyring::default());
    keyring.add(NodeId(0), receiver.decryptor);
    for bytes in [100, 1_440, 60_000] {
        let datagram = vec![1; bytes];
        report(&format!("a datagram of {bytes} bytes encrypted and decrypted"), (8 << 20) / bytes, |_| {
            line.clear();
            assert!(sender.encryptor.encrypt(&datagram, &mut line) && keyring.decrypt(&mut line).is_ok());
        });
    }
}

fn report(what: &str, iterations: usize, mut work: impl FnMut(usize)) {
    let mut times: [Duration; RUNS] = std::array::from_fn(|_| {
        let start = Instant::now();
        (0..iterations).for_each(&mut work);
        start.elapsed() / iterations as u32
    });
    times.sort();
    println!("{what}: best {:?}, median {:?}, worst {:?}", times[0], times[RUNS / 2], times[RUNS - 1]);
}
