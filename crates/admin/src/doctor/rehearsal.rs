//! The thread that stands in for a node's core.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Context;
use net::host::Priority;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use rustix::process::getpriority_process;

use crate::doctor::findings::Samples;
use crate::doctor::{Examination, Findings, Link, LinkFindings};

const BEAT: Duration = Duration::from_millis(1);
/// A scheduler favours a thread that only sleeps, and a quota never stops one. So each beat has a busy node's work.
const WORK: Duration = Duration::from_micros(300);
const BEATS_BETWEEN_PADDED_PROBES: u64 = 4;
const LARGEST_PACKET: usize = u16::MAX as usize;

pub struct Rehearsal<'a> {
    examination: &'a Examination<'a>,
    socket: UdpSocket,
    peers: Vec<Peer>,
    buffer: Vec<u8>,
    start: Instant,
}

struct Peer {
    address: SocketAddr,
    /// Where its probes come from. Its host chooses that, and may have other addresses than its name does.
    source: SocketAddr,
    signature: String,
    longest_datagram: usize,
    link: Link,
}

impl<'a> Rehearsal<'a> {
    pub fn new(examination: &'a Examination<'a>) -> anyhow::Result<Self> {
        let address = examination.address;
        let socket = UdpSocket::bind(address).with_context(|| {
            format!("cannot listen on {address} (UDP); run this on the node's own host, and only once")
        })?;
        socket.set_nonblocking(true)?;
        net::host::enlarge_buffers(&socket)?;
        // A packet that is too long must be lost, and not cut up on the way. An IPv6 socket may send by IPv4 too.
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
        if address.is_ipv6() {
            sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO)?;
        }
        let peers = examination.peers.iter().map(|&(ref name, address)| {
            let longest_datagram =
                route_mtu(address).unwrap_or(0).saturating_sub(net::host::header_bytes(address));
            Peer {
                address,
                source: address,
                signature: signature(name),
                longest_datagram,
                link: Link::default(),
            }
        });
        let buffer = vec![0; LARGEST_PACKET];
        Ok(Self { examination, socket, peers: peers.collect(), buffer, start: Instant::now() })
    }

    /// Everything but the syncs.
    pub fn run(mut self) -> anyhow::Result<Findings> {
        let usual_niceness = getpriority_process(None)?;
        Priority::Urgent.adopt();
        let Examination { timeout, length, .. } = *self.examination;
        let (mut lateness, mut due, mut end) = (Samples::new(), self.start.elapsed(), timeout + length);
        for beat in 0u64.. {
            let woke = self.listen_until(due, true);
            lateness.add(woke - due);
            // A doctor on the same host is woken on this core, so work after sending would count as a round trip.
            self.listen_until(woke + WORK, false);
            self.send_probes(beat.is_multiple_of(BEATS_BETWEEN_PADDED_PROBES));
            if self.peers.iter().all(|peer| peer.link.is_heard()) {
                end = end.min(woke + length);
            }
            if woke >= end {
                break;
            }
            // A node closes the slots that it slept through with one frame, but each of them was late.
            due += BEAT;
            while due < woke {
                lateness.add(woke - due);
                due += BEAT;
            }
        }
        let buffers = [
            sockopt::socket_recv_buffer_size(&self.socket)?,
            sockopt::socket_send_buffer_size(&self.socket)?,
        ];
        Ok(Findings {
            wake_up: lateness.spread().expect("there was at least one beat"),
            may_raise_priority: getpriority_process(None)? < usual_niceness,
            // The kernel reports twice what it granted.
            socket_buffer_bytes: buffers[0].min(buffers[1]) / 2,
            links: self.links(),
            ..Findings::default()
        })
    }

    /// Takes probes as they arrive, asleep or spinning, and returns the time.
    fn listen_until(&mut self, until: Duration, may_sleep: bool) -> Duration {
        loop {
            let arrival = self.socket.recv_from(&mut self.buffer);
            let now = self.start.elapsed();
            if let Ok((bytes, from)) = arrival {
                // A socket for both kinds of address shows an IPv4 sender as an IPv6 one.
                let from = SocketAddr::new(from.ip().to_canonical(), from.port());
                let probe = &self.buffer[..bytes];
                let is_sender =
                    |it: &&mut Peer| it.source == from || probe.ends_with(it.signature.as_bytes());
                if let Some(peer) = self.peers.iter_mut().find(is_sender) {
                    peer.source = from;
                    peer.link.receive(now, probe);
                }
            }
            let Some(left) = until.checked_sub(now) else { return now };
            if may_sleep && arrival.is_err() {
                _ = poll(
                    &mut [PollFd::new(&self.socket, PollFlags::IN)],
                    Timespec::try_from(left).ok().as_ref(),
                );
            }
        }
    }

    /// A probe that cannot be sent is one more that is lost.
    fn send_probes(&mut self, pads: bool) {
        let signature = signature(self.examination.name);
        for Peer { address, longest_datagram, link, .. } in &mut self.peers {
            let now = self.start.elapsed();
            _ = self.socket.send_to(&[&link.probe(now), signature.as_bytes()].concat(), *address);
            if let Some(probe) = pads.then(|| link.padded_probe(now, *longest_datagram)).flatten() {
                _ = self.socket.send_to(&probe, *address);
            }
        }
    }

    fn links(&self) -> Vec<LinkFindings> {
        let links = self.examination.peers.iter().zip(&self.peers).map(|((name, _), peer)| LinkFindings {
            name: name.clone(),
            // It is asked again, because the probes may have taught it.
            route_mtu: route_mtu(peer.address),
            traffic: peer.link.traffic(net::host::header_bytes(peer.address)),
            is_heard: peer.link.is_heard(),
        });
        links.collect()
    }
}

/// What follows each probe that keeps the beat, from the doctor of the process with this name.
fn signature(name: &str) -> String {
    format!(" {name}")
}

fn route_mtu(peer: SocketAddr) -> Option<usize> {
    Some(net::host::route_mtu(peer).ok()?.min(LARGEST_PACKET))
}
