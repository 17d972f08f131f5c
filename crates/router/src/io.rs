//! What [`Sessions`](crate::Sessions) needs from whoever runs it. No call here may block.
//!
//! The server implements these traits with sockets, TLS and queues between threads. A simulator can do so with plain
//! buffers, and a cipher that only copies.

use std::net::SocketAddr;

use types::{Outcome, Request, Ticket};

use crate::{Goodbye, Parcel, Verdict};

/// Why a connection ends.
#[derive(Debug)]
pub enum End {
    /// The stream failed, or the gateway closed it.
    Broken,
    /// The router closes it, and tells the gateway why.
    TurnedAway(Goodbye),
}

/// An authenticated byte stream to one gateway. Dropping it closes it.
pub trait Stream {
    /// What protects the datagrams that travel beside this stream.
    type Cipher: Cipher;

    /// Whether a read may bring something.
    fn is_readable(&self) -> bool;

    /// Whether a write may take something.
    fn is_writable(&self) -> bool;

    /// Whether the gateway's certificate has stopped being trusted.
    fn is_distrusted(&self) -> bool;

    /// Reads once, at most as much as `buffer` holds, and shows `handle` the plain bytes.
    fn read(
        &mut self,
        buffer: &mut [u8],
        handle: impl FnMut(&[u8]) -> Result<(), Goodbye>,
    ) -> Result<(), End>;

    /// Writes as much as the stream takes, and says how much that was. The rest must be offered again.
    fn write(&mut self, bytes: &[u8]) -> Result<usize, End>;
}

/// The keys of one connection's datagrams. Every datagram begins with their number, as a little-endian `u64`.
pub trait Cipher {
    /// That number.
    fn number(&self) -> u64;

    /// Starts to fetch the memory that `encrypt` will use.
    fn prefetch_to_encrypt(&self) {}

    /// Starts to fetch the memory that `decrypt` will use.
    fn prefetch_to_decrypt(&self) {}

    /// Appends one datagram that holds the `pieces` to `out`. Returns false, and appends nothing, if the keys are used up.
    fn encrypt(&mut self, pieces: &[&[u8]], out: &mut Vec<u8>) -> bool;

    /// The contents of an authentic datagram, and whether it was sent after all others that have arrived.
    fn decrypt<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(&'a [u8], bool)>;
}

/// The socket for the datagrams of all of one I/O thread's connections.
pub trait DatagramSocket {
    /// Takes the next batch of the datagrams that have arrived, in place of the last. Returns whether more may be waiting.
    fn receive(&mut self) -> bool;

    /// The datagrams of that batch, each with its sender.
    fn received(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])>;

    /// Queues the datagram that `write` appends, if it returns true.
    fn push(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>) -> bool);

    /// Whether enough is queued that waiting for more would save nothing.
    fn is_full(&self) -> bool;

    /// Sends what is queued, and returns how many datagrams left. The others count as lost on the way.
    fn flush(&mut self) -> usize;
}

/// The queues between one I/O thread and the core, which runs the protocol.
pub trait CoreQueues {
    /// Queues a parcel of admitted requests. Each of their tickets must come back in exactly one verdict.
    fn push_parcel(&mut self, parcel: Parcel, commands: &[u8]);

    /// Learns that the request which is being read will have this ticket. Only a checker needs to know.
    fn note_admission(&mut self, _ticket: Ticket) {}

    /// Learns that it was refused instead, and so will not reach the core.
    fn note_refusal(&mut self, _request: &Request<'_>, _outcome: Outcome) {}

    /// Hands the queued parcels to the core.
    fn flush_parcels(&mut self);

    /// Shows `handle` the verdicts that are waiting, each with its results.
    fn take_verdicts(&mut self, handle: impl FnMut(Verdict, &[u8]));
}
