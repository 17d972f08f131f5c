//! An I/O thread's UDP socket, and the cipher of the datagrams on it.

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use net::udp::{Arrivals, Departures};
use router::io::{Cipher, DatagramSocket};
use tls::{ENVELOPE_BYTES, GatewayKeys};

const _: () = assert!(datagram::MAX_NOTE_BYTES + ENVELOPE_BYTES == datagram::MAX_DATAGRAM_BYTES);

pub struct Socket {
    /// `None` if the port could not be had. No connection is then offered datagrams.
    udp: Option<UdpSocket>,
    /// Set whenever a datagram has come.
    pub has_received: bool,
    arrivals: Arrivals,
    departures: Departures,
}

impl Socket {
    pub fn new(udp: Option<UdpSocket>) -> Self {
        Self { udp, has_received: false, arrivals: Arrivals::default(), departures: Departures::default() }
    }

    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.udp.as_ref().map(AsFd::as_fd)
    }
}

impl DatagramSocket for Socket {
    #[inline]
    fn receive(&mut self) -> bool {
        self.udp.as_ref().is_some_and(|udp| self.arrivals.receive(udp))
    }

    #[inline]
    fn received(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        self.has_received |= !self.arrivals.is_empty();
        self.arrivals.iter_mut()
    }

    #[inline]
    fn push(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>) -> bool) {
        self.departures.push(to, write);
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.departures.is_full()
    }

    fn flush(&mut self) -> usize {
        self.udp.as_ref().map_or(0, |udp| self.departures.send(udp).datagrams)
    }
}

pub struct Keys(pub GatewayKeys);

impl Cipher for Keys {
    fn number(&self) -> u64 {
        self.0.number()
    }

    #[inline]
    fn prefetch_to_encrypt(&self) {
        self.0.prefetch_to_encrypt();
    }

    #[inline]
    fn prefetch_to_decrypt(&self) {
        self.0.prefetch_to_decrypt();
    }

    #[inline]
    fn encrypt(&mut self, pieces: &[&[u8]], out: &mut Vec<u8>) -> bool {
        net::trace::add(13, 1);
self.0.encrypt(pieces, out)
    }

    #[inline]
    fn decrypt<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(&'a [u8], bool)> {
        net::trace::add(12, 1);
self.0.decrypt(datagram).ok().map(|decrypted| (decrypted.note, decrypted.is_newest))
    }
}
