//! A connection's shortcut, as the node sees it: the courier, its keys, and where its datagrams go.
//!
//! Datagrams are taken only from the host at the other end of the stream, and are sent only to the port from
//! which the newest authentic one came. So nobody, with or without a certificate, can aim a node at a third host.

use std::net::SocketAddr;

use datagram::{Courier, Heard, Way};
use net::udp::Departures;
use tls::{ENVELOPE_BYTES, GatewayKeys};
use types::Malformed;
use types::gateway::Outbox;

const _: () = assert!(datagram::MAX_NOTE_BYTES + ENVELOPE_BYTES == datagram::MAX_DATAGRAM_BYTES);

/// The number of a connection's keys. Its first byte steers a datagram to the keeper's socket.
pub fn number_of(keeper: u8, seat: usize) -> u64 {
    (seat as u64) << u8::BITS | u64::from(keeper)
}

/// The seat that a datagram claims to be for.
#[inline]
pub fn seat_of(datagram: &[u8]) -> Option<usize> {
    GatewayKeys::number_in(datagram).map(|number| (number >> u8::BITS) as usize)
}

#[derive(Debug)]
pub struct Path {
    courier: Courier,
    keys: GatewayKeys,
    /// Its port is 0 until a datagram has come.
    gateway: SocketAddr,
}

impl Path {
    pub fn new(keys: GatewayKeys, mut gateway: SocketAddr) -> Self {
        gateway.set_port(0);
        Self { courier: Courier::default(), keys, gateway }
    }

    pub fn offer(&self, stream: &mut Outbox) {
        datagram::offer(self.keys.number(), stream);
    }

    /// The note in a datagram, if it is the gateway's and has not come before.
    #[inline]
    pub fn open<'a>(&mut self, from: SocketAddr, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        if from.ip() != self.gateway.ip() {
            return None;
        }
        let opened = self.keys.open(datagram).ok()?;
        if opened.is_newest {
            self.gateway = from;
        }
        Some(opened.note)
    }

    #[inline]
    pub fn handle_note<'a>(&mut self, way: Way, note: &'a [u8]) -> Result<Heard<'a>, Malformed> {
        self.courier.handle_note(way, note)
    }

    #[inline]
    pub fn has_output(&self) -> bool {
        self.courier.has_output()
    }

    /// Sends `answers`, and whatever the courier has to say.
    #[inline]
    pub fn send(&mut self, answers: &[u8], stream: &mut Outbox, departures: &mut Departures) {
        let Self { courier, keys, gateway } = self;
        courier.send(answers, stream, |pieces| {
            departures.push(*gateway, |out| gateway.port() != 0 && keys.seal(pieces, out));
        });
    }
}
