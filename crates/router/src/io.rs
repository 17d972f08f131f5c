//! What [`Sessions`](crate::Sessions) needs from whoever runs it. No call here may block.
//!
//! The server implements these traits with sockets, TLS and queues between threads. A simulator can do so with plain
//! buffers, and a cipher that only copies.

use std::net::SocketAddr;

use types::{Answer, Outcome, Request, Ticket};

use crate::Goodbye;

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

    /// Appends one datagram that holds the `pieces` to `out`. Returns false, and appends nothing, if the keys are used up.
    fn encrypt(&mut self, pieces: &[&[u8]], out: &mut Vec<u8>) -> bool;

    /// The contents of an authentic datagram, and whether it was sent after all others that have arrived.
    fn decrypt<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(&'a [u8], bool)>;
}

/// The socket for the datagrams of all of one I/O thread's connections.
pub trait DatagramSocket {
    /// Shows `handle` a batch of the datagrams that have arrived, each with its sender. Returns whether more may be waiting.
    fn receive(&mut self, handle: impl FnMut(SocketAddr, &mut [u8])) -> bool;

    /// Queues the datagram that `write` appends, if it returns true.
    fn push(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>) -> bool);

    /// Whether enough is queued that waiting for more would save nothing.
    fn is_full(&self) -> bool;

    /// Sends what is queued, and returns how many datagrams left. The others count as lost on the way.
    fn flush(&mut self) -> usize;
}

/// The queues between one I/O thread and the core, which runs the protocol.
pub trait CoreQueues {
    /// Queues an admitted request. Its ticket must come back from `take_answers` exactly once.
    fn push_request(&mut self, ticket: Ticket, request: &Request<'_>);

    /// Learns that a request was refused, and so will not reach the core. Only a checker needs to know.
    fn note_refusal(&mut self, _request: &Request<'_>, _outcome: Outcome) {}

    /// Whether the core is so far behind that no more requests should be admitted.
    fn is_full(&self) -> bool;

    /// Hands the queued requests to the core.
    fn flush_requests(&mut self);

    /// Shows `handle` the answers that are waiting.
    fn take_answers(&mut self, handle: impl FnMut(Ticket, Answer<'_>));
}
