//! A connection's datagram transport, as the router sees it: the reliable channel, its keys, and where its datagrams go.
//!
//! Datagrams are taken only from the host at the other end of the stream, and are sent only to the port from
//! which the newest authentic one came. So nobody, with or without a certificate, can aim a router at a third host.

use std::net::SocketAddr;

use datagram::{Heard, ReliableChannel, Way};
use types::Malformed;
use types::gateway::Outbox;

use crate::io::{Cipher, DatagramSocket};

/// The number of a connection's keys. Its first byte steers a datagram to the I/O thread's socket.
pub fn number_of(io_thread: u8, connection_index: usize) -> u64 {
    (connection_index as u64) << u8::BITS | u64::from(io_thread)
}

/// The connection that a datagram claims to be for.
#[inline]
pub fn connection_index_of(datagram: &[u8]) -> Option<usize> {
    datagram.first_chunk().map(|&number| (u64::from_le_bytes(number) >> u8::BITS) as usize)
}

/// The way by which one connection's datagrams travel.
#[derive(Debug)]
pub struct Path<C> {
    channel: ReliableChannel,
    keys: C,
    /// Its port is 0 until a datagram has come.
    gateway: SocketAddr,
}

impl<C: Cipher> Path<C> {
    /// A path to `gateway`, the address at the other end of the stream.
    pub fn new(keys: C, mut gateway: SocketAddr) -> Self {
        gateway.set_port(0);
        Self { channel: ReliableChannel::default(), keys, gateway }
    }

    pub(crate) fn capacity(&self) -> usize {
        self.channel.capacity()
    }

    pub(crate) fn shrink(&mut self) {
        self.channel.shrink();
    }

    pub(crate) fn offer(&self, stream: &mut Outbox) {
        datagram::offer(self.keys.number(), stream);
    }

    /// The note in a datagram, if it is the gateway's and has not come before.
    #[inline]
    pub(crate) fn decrypt<'a>(&mut self, from: SocketAddr, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        if from.ip() != self.gateway.ip() {
            return None;
        }
        let (note, is_newest) = self.keys.decrypt(datagram)?;
        if is_newest {
            self.gateway = from;
        }
        Some(note)
    }

    #[inline]
    pub(crate) fn handle_note<'a>(&mut self, way: Way, note: &'a [u8]) -> Result<Heard<'a>, Malformed> {
        self.channel.handle_note(way, note)
    }

    #[inline]
    pub(crate) fn has_output(&self) -> bool {
        self.channel.has_output()
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        self.channel.prefetch();
        self.keys.prefetch_to_encrypt();
    }

    #[inline]
    pub(crate) fn prefetch_input(&self) {
        self.keys.prefetch_to_decrypt();
    }

    /// Sends `answers`, and whatever the reliable channel has to say.
    #[inline]
    pub(crate) fn send(&mut self, answers: &[u8], stream: &mut Outbox, socket: &mut impl DatagramSocket) {
        let Self { channel, keys, gateway } = self;
        channel.send(answers, stream, |pieces| {
            socket.push(*gateway, |out| gateway.port() != 0 && keys.encrypt(pieces, out));
        });
    }
}
