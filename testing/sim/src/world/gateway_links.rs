//! A gateway's end of its connections: the shipped datagram transport, over a network that loses, repeats and delays.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use client::{Action, ConnectionId, Trouble};
use datagram::GatewayEnd;
use rand::Rng;
use router::io::Cipher;
use types::gateway::Reason;
use types::{Malformed, Moment, NodeId};

use super::gateways::{GatewayEvent, GatewayHost};
use super::host::{Input, Pid};
use super::router_io::{Line, NoCipher};
use super::sessions::LineEvent;
use super::streams::Stream;
use super::{World, WorldEvent};
use crate::failure::{Step, demand, fail};

/// One open connection of a gateway.
pub struct Link {
    /// The process that took it, if any did.
    peer: Option<Pid>,
    end: GatewayEnd,
    /// From when the router has offered datagrams.
    cipher: Option<NoCipher>,
}

impl GatewayHost {
    pub(super) fn receive_bytes(&mut self, now: Moment, line: Line, bytes: &[u8]) -> Step {
        let Some(link) = self.links.get_mut(&line.connection) else { return Ok(()) };
        let received = &mut |message: &[u8]| self.core.handle_bytes(now, line.connection, message);
        if let Some(number) = readable(line, link.end.handle_bytes(bytes, received))? {
            link.cipher = Some(NoCipher::new(number, line));
            link.end.accept_offer(now);
        }
        Ok(())
    }

    pub(super) fn receive_datagram(&mut self, now: Moment, line: Line, datagram: &mut [u8]) -> Step {
        let Some(Link { end, cipher: Some(cipher), .. }) = self.links.get_mut(&line.connection) else {
            return Ok(());
        };
        let Some((note, _)) = cipher.decrypt(datagram) else {
            fail!(Messages, "{line:?} got another's datagram")
        };
        readable(
            line,
            end.handle_datagram(note, &mut |message| self.core.handle_bytes(now, line.connection, message)),
        )
    }

    /// Passes the gateway's output through each connection's transport. Returns what leaves, and when to come back.
    pub(super) fn send(&mut self, now: Moment) -> (Vec<(ConnectionId, LineEvent)>, Moment) {
        let mut sent = Vec::new();
        self.core.poll_questions(|it| self.links.get_mut(&it).expect("it is open").end.ask_by_datagram());
        self.core.poll_output(|connection, messages| {
            let Link { end, cipher, .. } = self.links.get_mut(&connection).expect("it is open");
            end.send(messages, |note| sent.push((connection, datagram_of(*cipher, note))));
            messages.len()
        });
        let mut deadline = self.core.next_deadline();
        for (&connection, Link { end, cipher, .. }) in &mut self.links {
            let (awaits, period) = (self.core.awaits(connection.node), self.core.period(connection.node));
            let due =
                end.advance(now, awaits, period, |note| sent.push((connection, datagram_of(*cipher, note))));
            deadline = due.map_or(deadline, |due| due.min(deadline));
            let bytes = end.outbox().unsent().to_vec();
            if !bytes.is_empty() {
                end.outbox().mark_sent(bytes.len());
                sent.push((connection, LineEvent::Bytes(bytes)));
            }
        }
        (sent, deadline)
    }
}

fn datagram_of(cipher: Option<NoCipher>, note: &[&[u8]]) -> LineEvent {
    let mut datagram = Vec::new();
    cipher.expect("datagrams follow an offer").encrypt(note, &mut datagram);
    LineEvent::Datagram(datagram)
}

fn readable<T>(line: Line, result: Result<T, Malformed>) -> Step<T> {
    result.or_else(|malformed| fail!(Messages, "the gateway of {line:?}: {malformed}"))
}

impl World {
    pub(super) fn open_or_close(&mut self, gateway: u32, action: Action) -> Step {
        let (Action::Connect(connection) | Action::Close(connection)) = action;
        let (line, peer) = (Line { gateway, connection }, self.pid_of(connection.node));
        let station = self.gateway_host(gateway);
        if let Action::Connect(_) = action {
            station.links.insert(connection, Link { peer, end: GatewayEnd::default(), cipher: None });
            self.send_to_node(line, LineEvent::Connected);
            return Ok(());
        }
        // A gateway closes a connection that brings nonsense, such as a second answer, and carries on. So does a router.
        let trouble = station.core.trouble(connection.node);
        let is_nonsense = match &trouble {
            Some(Trouble::Goodbye { reason, .. }) => *reason != Reason::TOO_SLOW,
            other => other.as_ref().is_some_and(Trouble::is_lasting),
        };
        demand!(!is_nonsense, Messages, "{line:?} ends: {trouble:?}");
        if let Some(pid) = station.links.remove(&connection).and_then(|link| link.peer) {
            self.deliver(pid, self.stream_delay(line), Input::FromGateway(line, LineEvent::HungUp));
        }
        Ok(())
    }

    /// Whether the gateway has a connection to a running replica or router. It does not matter whether that serves.
    pub(super) fn is_connected(&self, gateway: u32) -> bool {
        let mut links = self.gateways.stations[gateway as usize].links.iter();
        links
            .any(|(it, link)| !it.node.is_spare() && link.peer.is_some() && link.peer == self.pid_of(it.node))
    }

    /// Has the node's machine turn away all that gateways send, until the world is healed.
    pub fn cut_from_gateways(&mut self, node: NodeId) {
        self.hosts[node].is_cut_from_gateways = true;
    }

    /// A machine that does not know the connection resets its stream. One without power says nothing.
    pub(super) fn send_to_node(&mut self, line: Line, event: LineEvent) {
        let node = line.connection.node;
        let peer = self.gateway_host(line.gateway).links[&line.connection].peer;
        let peer = peer.filter(|_| !self.hosts[node].is_cut_from_gateways);
        match (self.pid_of(node).filter(|&pid| Some(pid) == peer), event) {
            (Some(pid), LineEvent::Datagram(datagram)) => {
                for delay in self.datagram_delays(line) {
                    self.deliver(pid, delay, Input::FromGateway(line, LineEvent::Datagram(datagram.clone())));
                }
            }
            (Some(pid), event) => self.deliver(pid, self.stream_delay(line), Input::FromGateway(line, event)),
            (None, LineEvent::Bytes(_)) if self.hosts[node].has_power => self.reset_line(line),
            (None, _) => {}
        }
    }

    pub(super) fn send_datagram_to_gateway(&mut self, from: NodeId, to: SocketAddr, datagram: Vec<u8>) {
        let IpAddr::V4(host) = to.ip() else { unreachable!("every line has an IPv4 address") };
        let gateway = u32::from(host);
        let is_addressed = |&connection: &ConnectionId| {
            connection.node == from && Line { gateway, connection }.address() == to
        };
        let Some(connection) = self.gateway_host(gateway).links.keys().copied().find(is_addressed) else {
            return;
        };
        for delay in self.datagram_delays(Line { gateway, connection }) {
            self.after(
                delay,
                WorldEvent::AtGateway(gateway, GatewayEvent::Datagram(connection, datagram.clone())),
            );
        }
    }

    /// When each copy of a datagram arrives. While a gateway's streams stall, half of its datagrams are lost and the rest wait.
    fn datagram_delays(&mut self, line: Line) -> Vec<Duration> {
        let [loss, duplication, lateness] = self.parameters.request_path.datagram_trouble;
        let (now, delay) = (self.now, self.stream_delay(line));
        let is_stalled = self.gateway_host(line.gateway).stalled_until > now;
        let rng = self.streams.of(Stream::Line(line.gateway, line.connection.node));
        if rng.random_bool(if is_stalled { 0.5 } else { loss }) {
            return Vec::new();
        }
        let copies = 1 + u32::from(rng.random_bool(duplication));
        let delay_of_copy = |_| match rng.random_bool(lateness) {
            true => delay + rng.span(delay / 4, self.parameters.slots(50).max(delay)),
            false => delay,
        };
        (0..copies).map(delay_of_copy).collect()
    }
}
