//! The UDP socket that carries frames. Every datagram that a node sends or receives passes through here,
//! and is sealed or opened here. That is below the network layer, so a duplicate that the layer injects is sealed
//! twice and reaches the protocol, while a replay does not.
//!
//! At an MTU of 1,500 a busy frame is dozens of datagrams, and a system call for each would take most of a
//! slot. So a run of equal datagrams for one peer goes to the kernel in one piece, which it cuts up as late
//! as it can (GSO), and one call receives many datagrams (`recvmmsg` and GRO).

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use serde::{Deserialize, Serialize};
use tls::{Decryptor, ENVELOPE_BYTES, Encryptor, Keyring, Rejection};
use types::{Grid, Malformed, NodeId, NodeSet};

use crate::keys::KeySignals;

/// The most that one UDP datagram, or one run of them, can hold.
const MAX_PAYLOAD: usize = 65_507;

/// The most that the protocol can put in one.
pub(crate) const MAX_DATAGRAM: usize = MAX_PAYLOAD - ENVELOPE_BYTES;

/// The kernel joins datagrams into pieces of at most this size.
const MAX_RECEIVED: usize = 1 << 16;

/// The kernel charges the buffer for a packet's whole allocation: up to a page and a bit for 1,500 bytes.
const KERNEL_BYTES_PER_PAYLOAD_BYTE: usize = 3;

/// What has passed through a node's UDP socket since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatagramStats {
    /// Datagrams that the kernel took.
    pub sent: u64,
    /// Their bytes.
    pub sent_bytes: u64,
    /// Datagrams that the kernel refused, or whose peer had no address or no key.
    pub unsent: u64,
    /// Datagrams from peers.
    pub received: u64,
    /// Their bytes.
    pub received_bytes: u64,
    /// Those of them that were malformed.
    pub malformed: u64,
    /// Datagrams under no key that this node holds.
    pub from_strangers: u64,
    /// Datagrams that name a key, but were altered or not sealed with it.
    pub forged: u64,
    /// Datagrams that had been delivered before.
    pub replayed: u64,
    /// Keys that this node has taken up for sending.
    pub keys: u64,
}

#[derive(Default)]
struct Peer {
    address: Option<SocketAddr>,
    encryptor: Option<Encryptor>,
    signs: Arc<KeySignals>,
    /// Sealed datagrams that wait for a flush, back to back. All but the last are `stride` bytes long.
    run: Vec<u8>,
    stride: usize,
}

impl Peer {
    fn run_can_take(&self, length: usize, max_datagrams: usize) -> bool {
        length <= self.stride
            && self.run.len().is_multiple_of(self.stride)
            && self.run.len() + length <= MAX_PAYLOAD.min(self.stride * max_datagrams)
    }
}

/// One node's end of all its links. No call blocks.
pub(crate) struct Datagrams {
    socket: UdpSocket,
    offload: UdpSocketState,
    peers: Vec<Peer>,
    /// The peers whose runs may not be empty.
    unflushed: NodeSet,
    keyring: Keyring,
    /// A key that has sealed this much is worn.
    key_bytes: u64,
    arrivals: Vec<u8>,
    arrival_notes: [RecvMeta; BATCH_SIZE],
    arrived: usize,
    stats: DatagramStats,
}

impl Datagrams {
    pub(crate) fn new(socket: UdpSocket, key_bytes: u64) -> io::Result<Self> {
        let offload = UdpSocketState::new((&socket).into())?;
        // If the path's MTU turns out smaller than we were told, fragments are better than silence.
        _ = sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::WANT);
        net::host::enlarge_buffers(&socket)?;
        Ok(Self {
            socket,
            offload,
            peers: (0..Grid::MAX_NODES).map(|_| Peer::default()).collect(),
            unflushed: NodeSet::EMPTY,
            keyring: Keyring::default(),
            key_bytes,
            // Not zeros, so that the pages are touched now and not in the first busy slot.
            arrivals: vec![1; BATCH_SIZE * MAX_RECEIVED],
            arrival_notes: [RecvMeta::default(); BATCH_SIZE],
            arrived: 0,
            stats: DatagramStats::default(),
        })
    }

    /// How many bytes of frames can wait unread before the kernel drops some.
    pub(crate) fn receive_buffer_bytes(&self) -> io::Result<usize> {
        Ok(sockopt::socket_recv_buffer_size(&self.socket)? / KERNEL_BYTES_PER_PAYLOAD_BYTE)
    }

    pub(crate) fn stats(&self) -> DatagramStats {
        self.stats
    }

    pub(crate) fn set_address(&mut self, peer: NodeId, address: SocketAddr) {
        self.peers[peer.index()].address = Some(address);
    }

    pub(crate) fn signs(&self) -> Vec<Arc<KeySignals>> {
        self.peers.iter().map(|peer| Arc::clone(&peer.signs)).collect()
    }

    pub(crate) fn add_decryptor(&mut self, peer: NodeId, decryptor: Decryptor) {
        self.keyring.add(peer, decryptor);
    }

    pub(crate) fn set_encryptor(&mut self, peer: NodeId, encryptor: Encryptor) {
        self.peers[peer.index()].encryptor = Some(encryptor);
        self.peers[peer.index()].signs.is_worn.store(false, Relaxed);
        self.stats.keys += 1;
    }

    /// Queues a datagram, which leaves at the next flush or sooner.
    pub(crate) fn send(&mut self, to: NodeId, datagram: &[u8]) {
        let length = datagram.len() + ENVELOPE_BYTES;
        if !self.peers[to.index()].run_can_take(length, self.offload.max_gso_segments()) {
            self.flush_peer(to.index());
        }
        self.unflushed = self.unflushed.with(to);
        let peer = &mut self.peers[to.index()];
        if peer.run.is_empty() {
            peer.stride = length;
        }
        let is_sealed = peer.encryptor.as_mut().is_some_and(|encryptor| {
            if encryptor.encrypted_bytes() >= self.key_bytes {
                peer.signs.is_worn.store(true, Relaxed);
            }
            encryptor.encrypt(datagram, &mut peer.run)
        });
        self.stats.unsent += u64::from(!is_sealed);
    }

    pub(crate) fn flush(&mut self) {
        std::mem::take(&mut self.unflushed).iter().for_each(|peer| self.flush_peer(peer.index()));
    }

    /// A datagram that cannot be sent is one more loss for the protocol to repair.
    fn flush_peer(&mut self, index: usize) {
        let Peer { address, run, stride, .. } = &mut self.peers[index];
        if run.is_empty() {
            return;
        }
        let transmit = |contents: &[u8]| {
            let destination = address.ok_or(ErrorKind::AddrNotAvailable)?;
            let transmit =
                Transmit { destination, contents, segment_size: Some(*stride), ecn: None, src_ip: None };
            self.offload.try_send((&self.socket).into(), &transmit)
        };
        // Some devices refuse a run and take its datagrams one by one.
        let run_was_taken = run.len() > *stride && transmit(run).is_ok();
        for datagram in run.chunks(*stride) {
            if run_was_taken || transmit(datagram).is_ok() {
                self.stats.sent += 1;
                self.stats.sent_bytes += datagram.len() as u64;
            } else {
                self.stats.unsent += 1;
            }
        }
        run.clear();
    }

    /// Takes a batch from the kernel, for [`Self::deliver`]. False if nothing was waiting.
    pub(crate) fn receive(&mut self) -> bool {
        let mut rooms = self.arrivals.chunks_exact_mut(MAX_RECEIVED).map(IoSliceMut::new);
        let mut rooms: [_; BATCH_SIZE] = std::array::from_fn(|_| rooms.next().expect("a room for each"));
        self.arrived =
            self.offload.recv((&self.socket).into(), &mut rooms, &mut self.arrival_notes).unwrap_or(0);
        self.arrived > 0
    }

    /// Hands over each datagram of the batch that a peer sealed, unless it has come before.
    pub(crate) fn deliver(&mut self, mut handle: impl FnMut(NodeId, &[u8]) -> Result<(), Malformed>) {
        let notes = &self.arrival_notes[..std::mem::take(&mut self.arrived)];
        for (note, room) in notes.iter().zip(self.arrivals.chunks_exact_mut(MAX_RECEIVED)) {
            self.stats.from_strangers += u64::from(note.len == 0);
            for envelope in room[..note.len].chunks_mut(note.stride.max(1)) {
                match self.keyring.decrypt(envelope) {
                    Ok((from, datagram)) => {
                        self.peers[from.index()].signs.is_heard.store(true, Relaxed);
                        self.stats.received += 1;
                        self.stats.received_bytes += (datagram.len() + ENVELOPE_BYTES) as u64;
                        self.stats.malformed += u64::from(handle(from, datagram).is_err());
                    }
                    Err(Rejection::UnknownKey) => self.stats.from_strangers += 1,
                    Err(Rejection::Forged) => self.stats.forged += 1,
                    Err(Rejection::Replayed) => self.stats.replayed += 1,
                }
            }
        }
    }
}

impl AsFd for Datagrams {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::wakeup::Wakeup;

    const SENDER: NodeId = NodeId(0);
    const RECEIVER: NodeId = NodeId(1);

    fn pair() -> [Datagrams; 2] {
        let mut ends =
            [(); 2].map(|()| Datagrams::new(UdpSocket::bind("127.0.0.1:0").unwrap(), u64::MAX).unwrap());
        ends[0].set_address(RECEIVER, ends[1].socket.local_addr().unwrap());
        let [sender, receiver] = tls::fixture::Fixture::default().frame_keys();
        ends[0].set_encryptor(RECEIVER, sender.encryptor);
        ends[1].add_decryptor(SENDER, receiver.decryptor);
        ends
    }

    /// The next `count` datagrams from the sender. One that starts with a zero counts as malformed.
    fn receive(receiver: &mut Datagrams, count: usize) -> Vec<Vec<u8>> {
        let mut received = Vec::new();
        while received.len() < count {
            Wakeup::new().unwrap().wait(Some(receiver.as_fd()), Duration::from_secs(60));
            assert!(receiver.receive(), "only {} of {count} arrived", received.len());
            receiver.deliver(|from, datagram| {
                assert_eq!(from, SENDER);
                received.push(datagram.to_vec());
                if datagram[0] == 0 { Err(Malformed("a zero")) } else { Ok(()) }
            });
        }
        received
    }

    #[test]
    fn datagrams_keep_their_bounds_and_order_however_they_fall_into_runs() {
        let [mut sender, mut receiver] = pair();
        let lengths = [vec![1_472; 50], vec![9, 1_472, 1_472, 700, 700, 701, MAX_DATAGRAM], vec![20; 70]];
        let sent: Vec<_> =
            lengths.concat().into_iter().zip(1..).map(|(length, fill)| vec![fill; length]).collect();
        sent.iter().for_each(|datagram| sender.send(RECEIVER, datagram));
        sender.flush();
        assert_eq!(receive(&mut receiver, sent.len()), sent);
        assert_eq!(sender.stats().sent, sent.len() as u64);
    }

    #[test]
    fn strangers_malformed_datagrams_and_unknown_addresses_are_counted() {
        let [mut sender, mut receiver] = pair();
        let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
        for bytes in [&b""[..], b"hello"] {
            stranger.send_to(bytes, receiver.socket.local_addr().unwrap()).unwrap();
        }
        sender.send(NodeId(2), &[1]);
        sender.send(RECEIVER, &[0]);
        sender.flush();
        assert_eq!(receive(&mut receiver, 1), [[0]]);
        assert_eq!((receiver.stats().from_strangers, receiver.stats().malformed), (2, 1));
        assert_eq!((sender.stats().sent, sender.stats().unsent), (1, 1));
    }
}
