//! The streams, datagrams and queues that the shipped [`router::Sessions`] runs on here: plain buffers, with no cipher.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use client::ConnectionId;
use router::io::{Cipher, CoreQueues, DatagramSocket, End, Stream};
use router::{Bundle, Goodbye, Parcel, Verdict};
use types::{Outcome, Request, Ticket};

use crate::workload::Ask;

/// One connection, as both of its ends can name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub gateway: u32,
    pub connection: ConnectionId,
}

impl Line {
    /// The host is the gateway, and the port tells its connections to one process apart.
    pub fn address(self) -> SocketAddr {
        (Ipv4Addr::from(self.gateway), 1 + (self.connection.serial % u64::from(u16::MAX)) as u16).into()
    }
}

/// Something that the sessions have done.
pub enum Output {
    Bytes(Line, Vec<u8>),
    /// The stream takes no more until what was written has arrived.
    Full(Line),
    Closed(Line),
    Datagram(SocketAddr, Vec<u8>),
    /// With the gateway that sent it.
    Admitted(u32, Ticket),
    Parcel(Parcel, Vec<u8>),
    Refused(u32, Ask, Outcome),
}

/// What one process's sessions have done, in order, until the world acts on it.
#[derive(Default)]
pub struct Outputs {
    pub all: Vec<Output>,
    /// The gateway whose bytes or datagram the sessions were last given.
    gateway: u32,
}

pub type SharedOutputs = Rc<RefCell<Outputs>>;

pub struct PlainStream {
    line: Line,
    outputs: SharedOutputs,
    pub received: Vec<u8>,
    /// Whether the gateway has closed it, after what was received.
    pub has_ended: bool,
    /// How many more bytes a write takes.
    pub space: usize,
}

impl PlainStream {
    pub fn new(line: Line, outputs: SharedOutputs, space: usize) -> Self {
        Self { line, outputs, received: Vec::new(), has_ended: false, space }
    }
}

impl Stream for PlainStream {
    type Cipher = NoCipher;

    fn is_readable(&self) -> bool {
        !self.received.is_empty() || self.has_ended
    }

    fn is_writable(&self) -> bool {
        self.space > 0
    }

    fn is_distrusted(&self) -> bool {
        false
    }

    fn read(
        &mut self,
        buffer: &mut [u8],
        mut handle: impl FnMut(&[u8]) -> Result<(), Goodbye>,
    ) -> Result<(), End> {
        if self.received.is_empty() {
            return Err(End::Broken);
        }
        self.outputs.borrow_mut().gateway = self.line.gateway;
        let count = self.received.len().min(buffer.len());
        handle(self.received.drain(..count).as_slice()).map_err(End::TurnedAway)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<usize, End> {
        let (count, outputs) = (bytes.len().min(self.space), &mut self.outputs.borrow_mut().all);
        self.space -= count;
        outputs.push(Output::Bytes(self.line, bytes[..count].to_vec()));
        outputs.extend((self.space == 0).then_some(Output::Full(self.line)));
        Ok(count)
    }
}

impl Drop for PlainStream {
    fn drop(&mut self) {
        self.outputs.borrow_mut().all.push(Output::Closed(self.line));
    }
}

/// Puts the keys' number and the connection's name before a note. As real keys would, that keeps one connection's datagrams
/// from the next that has its number. Unlike them it lets replays through, so the reliable channel must cope with those.
#[derive(Clone, Copy)]
pub struct NoCipher([u64; 4]);

impl NoCipher {
    pub fn new(number: u64, Line { gateway, connection }: Line) -> Self {
        Self([number, gateway.into(), connection.node.0.into(), connection.serial])
    }

    fn prefix(self) -> [[u8; 8]; 4] {
        self.0.map(u64::to_le_bytes)
    }
}

impl Cipher for NoCipher {
    fn number(&self) -> u64 {
        self.0[0]
    }

    fn encrypt(&mut self, pieces: &[&[u8]], out: &mut Vec<u8>) -> bool {
        out.extend_from_slice(self.prefix().as_flattened());
        pieces.iter().for_each(|piece| out.extend_from_slice(piece));
        true
    }

    fn decrypt<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(&'a [u8], bool)> {
        Some((datagram.strip_prefix(self.prefix().as_flattened())?, true))
    }
}

pub struct PlainSocket {
    outputs: SharedOutputs,
    pub arrived: VecDeque<(Line, Vec<u8>)>,
    received: Option<(Line, Vec<u8>)>,
    queued: Vec<Output>,
}

impl PlainSocket {
    pub fn new(outputs: SharedOutputs) -> Self {
        Self { outputs, arrived: VecDeque::new(), received: None, queued: Vec::new() }
    }
}

impl DatagramSocket for PlainSocket {
    fn receive(&mut self) -> bool {
        self.received = self.arrived.pop_front();
        if let Some((line, _)) = &self.received {
            self.outputs.borrow_mut().gateway = line.gateway;
        }
        !self.arrived.is_empty()
    }

    fn received(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        self.received.iter_mut().map(|(line, datagram)| (line.address(), &mut datagram[..]))
    }

    fn push(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>) -> bool) {
        let mut datagram = Vec::new();
        if write(&mut datagram) {
            self.queued.push(Output::Datagram(to, datagram));
        }
    }

    fn is_full(&self) -> bool {
        false
    }

    fn flush(&mut self) -> usize {
        let count = self.queued.len();
        self.outputs.borrow_mut().all.append(&mut self.queued);
        count
    }
}

pub struct PlainQueues {
    outputs: SharedOutputs,
    pub verdicts: Bundle<Verdict>,
}

impl PlainQueues {
    pub fn new(outputs: SharedOutputs) -> Self {
        Self { outputs, verdicts: Bundle::default() }
    }
}

impl CoreQueues for PlainQueues {
    fn push_parcel(&mut self, parcel: Parcel, commands: &[u8]) {
        self.outputs.borrow_mut().all.push(Output::Parcel(parcel, commands.to_vec()));
    }

    fn note_admission(&mut self, ticket: Ticket) {
        let Outputs { all, gateway } = &mut *self.outputs.borrow_mut();
        all.push(Output::Admitted(*gateway, ticket));
    }

    fn note_refusal(&mut self, request: &Request<'_>, outcome: Outcome) {
        let Outputs { all, gateway } = &mut *self.outputs.borrow_mut();
        all.push(Output::Refused(*gateway, (*request).into(), outcome));
    }

    fn flush_parcels(&mut self) {}

    fn take_verdicts(&mut self, handle: impl FnMut(Verdict, &[u8])) {
        self.verdicts.drain(handle);
    }
}
