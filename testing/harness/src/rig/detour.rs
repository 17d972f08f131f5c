//! Somebody on the path between the load's gateways and a node, who passes streams on and meddles with datagrams.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::Harness;
use super::wiretap::{COUNTER, altered, forged};

/// How soon a thread notices that the detour is gone.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// What becomes of datagrams, in both directions.
#[derive(Clone, Copy, Debug)]
pub enum Meddling {
    /// Each is lost with this probability.
    Lose(f64),
    /// Each is passed on, and also altered, forged, replayed, reflected, and sent from other addresses.
    Tamper,
}

/// It lasts as long as the harness.
pub struct Detour {
    socket: UdpSocket,
    node: SocketAddr,
    /// On another host than the gateways', and on another port of theirs.
    bystanders: [UdpSocket; 2],
    state: Mutex<State>,
}

struct State {
    meddling: Meddling,
    random: Xoshiro256PlusPlus,
    saw_plaintext: bool,
    lost: u64,
}

impl Harness {
    /// Starts the load afresh, with a detour on its way to the node.
    pub fn divert_load(&mut self, name: &str, meddling: Meddling) -> Result<Arc<Detour>> {
        let node = self.node(name);
        let bind = |_| {
            let listener = TcpListener::bind("127.0.0.1:0").ok()?;
            Some((UdpSocket::bind(listener.local_addr().ok()?).ok()?, listener))
        };
        let (socket, listener) = (0..100).find_map(bind).context("no port is free for both TCP and UDP")?;
        socket.set_read_timeout(Some(LOOK_EVERY))?;
        listener.set_nonblocking(true)?;
        let state = State {
            meddling,
            random: Xoshiro256PlusPlus::seed_from_u64(self.seed),
            saw_plaintext: false,
            lost: 0,
        };
        let detour = Arc::new(Detour {
            socket,
            node: self.cluster().node(node).gateways.resolve()?,
            bystanders: [UdpSocket::bind("127.0.0.2:0")?, UdpSocket::bind("127.0.0.1:0")?],
            state: Mutex::new(state),
        });
        let [for_streams, for_datagrams] = [(); 2].map(|()| Arc::downgrade(&detour));
        thread::spawn(move || pass_on_streams(&for_streams, &listener));
        thread::spawn(move || pass_on_requests(&for_datagrams));

        self.stop_load()?;
        self.traffic.detour = Some((node, Arc::clone(&detour)));
        self.start_load()?;
        self.meddle(&detour, meddling);
        Ok(detour)
    }

    /// Changes what the detour does to gateways' datagrams.
    pub fn meddle(&mut self, detour: &Detour, meddling: Meddling) {
        detour.state().meddling = meddling;
        self.note_fault(format_args!("gateways' datagrams meet with {meddling:?}"));
    }
}

impl Detour {
    pub(super) fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// How many datagrams it has lost.
    pub fn lost(&self) -> u64 {
        self.state().lost
    }

    /// Whether a datagram had a run of zeros in its body, as every note has before it is encrypted.
    pub fn saw_plaintext(&self) -> bool {
        self.state().saw_plaintext
    }

    /// Whether the node has been tricked into sending to somebody who is not the gateway.
    pub fn bystander_was_hit(&self) -> io::Result<bool> {
        self.bystanders.iter().try_for_each(|socket| socket.set_nonblocking(true))?;
        Ok(self.bystanders.iter().any(|socket| socket.recv(&mut [0]).is_ok()))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the state")
    }

    /// Each end is given with the socket from which it expects datagrams. A failure to send is one more loss.
    fn pass_on(
        &self,
        genuine: &[u8],
        sender: (&UdpSocket, SocketAddr),
        (socket, to): (&UdpSocket, SocketAddr),
    ) {
        let State { meddling, random, saw_plaintext, lost } = &mut *self.state();
        *saw_plaintext |= genuine[COUNTER.end..].windows(6).any(|window| window == [0; 6]);
        match *meddling {
            Meddling::Lose(share) if random.random_bool(share) => *lost += 1,
            Meddling::Lose(_) => _ = socket.send_to(genuine, to),
            Meddling::Tamper => {
                let [other_host, other_port] = &self.bystanders;
                // The false ones go first, so that they would take the genuine one's place if they were believed.
                _ = other_host.send_to(genuine, to);
                for datagram in [&altered(genuine, random), &forged(genuine, random), genuine, genuine] {
                    _ = socket.send_to(datagram, to);
                }
                _ = other_port.send_to(genuine, to);
                _ = sender.0.send_to(genuine, sender.1);
            }
        }
    }
}

fn pass_on_streams(running: &Weak<Detour>, listener: &TcpListener) -> io::Result<()> {
    while let Some(detour) = running.upgrade() {
        match listener.accept().and_then(|(gateway, _)| Ok((gateway, TcpStream::connect(detour.node)?))) {
            Ok((gateway, node)) => {
                for (mut from, mut to) in [(gateway.try_clone()?, node.try_clone()?), (node, gateway)] {
                    to.set_nodelay(true)?;
                    thread::spawn(move || {
                        _ = io::copy(&mut from, &mut to);
                        _ = to.shutdown(Shutdown::Both);
                    });
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(LOOK_EVERY),
            Err(_) => {}
        }
    }
    Ok(())
}

/// Each gateway gets a socket of its own towards the node, as it would behind an address translator.
fn pass_on_requests(running: &Weak<Detour>) -> io::Result<()> {
    let (mut buffer, mut outer_sockets) = ([0; 1 << 11], BTreeMap::new());
    while let Some(detour) = running.upgrade() {
        let Ok((length, gateway)) = detour.socket.recv_from(&mut buffer) else { continue };
        let outer = match outer_sockets.entry(gateway) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let outer = UdpSocket::bind("127.0.0.1:0")?;
                outer.set_read_timeout(Some(LOOK_EVERY))?;
                let (running, listening) = (running.clone(), outer.try_clone()?);
                thread::spawn(move || pass_on_answers(&running, &listening, gateway));
                entry.insert(outer)
            }
        };
        detour.pass_on(&buffer[..length], (&detour.socket, gateway), (outer, detour.node));
    }
    Ok(())
}

fn pass_on_answers(running: &Weak<Detour>, outer: &UdpSocket, gateway: SocketAddr) {
    let mut buffer = [0; 1 << 11];
    while let Some(detour) = running.upgrade() {
        if let Ok(length) = outer.recv(&mut buffer) {
            detour.pass_on(&buffer[..length], (outer, detour.node), (&detour.socket, gateway));
        }
    }
}
