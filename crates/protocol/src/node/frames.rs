//! Datagrams in and out.

use types::{Configuration, Malformed, NodeId, NodeSet, Slot};

use super::Node;
use crate::transport::datagram::{Clocks, HEARTBEAT_OVERHEAD, Header, Heartbeat, PIECE_OVERHEAD};
use crate::transport::link::Link;
use crate::{Event, Now};

/// In a wider grid, confirmations, results and repairs wait for the next slot's frame. Datagrams of their own to so
/// many peers would delay all the others by more than the wait that they save.
const MOST_NODES_TO_HURRY: usize = 8;

impl Node {
    /// Takes a datagram that came from the address of `from`. One that is malformed changes nothing.
    pub fn handle_datagram(&mut self, now: Now, from: NodeId, bytes: &[u8]) -> Result<(), Malformed> {
        let (header, piece) = Header::decode(bytes)?;
        if header.cluster != self.cx.config.cluster {
            return Err(Malformed("a datagram is from another cluster"));
        }
        if header.from != from || from == self.cx.me() {
            return Err(Malformed("a datagram came from another address than its sender's"));
        }
        // Its replica has been removed, or the news that it was added is still to come.
        if !self.cx.others().contains(from) {
            return Ok(());
        }
        let durable = header.heartbeat.as_ref().and_then(|heartbeat| heartbeat.report.standing.durable());
        if durable.is_some_and(|durable| durable.slot >= Slot::NEVER) {
            return Err(Malformed("a report names a slot that no cluster reaches"));
        }
        self.observe(now);
        let earlier = self.peers.heard(from).and_then(|heard| heard.report.checkpoint);
        let is_newest = self.peers.handle_header(&mut self.cx, &header);
        if let Some(heartbeat) = header.heartbeat.as_ref().filter(|_| is_newest) {
            self.paths.handle_receipt(from, heartbeat.newest_heartbeat);
            let (epoch, own) = (self.epoch(), self.clock_reading(now));
            self.peers.handle_clocks(&self.cx, now, own, epoch, (from, &heartbeat.clocks));
            if header.epoch == epoch {
                self.handle_alarms(from, &heartbeat.report, earlier);
            }
        }

        // A piece counts only from the very incarnation that this epoch names.
        let is_of_epoch = |configuration: &Configuration| {
            configuration.epoch == header.epoch && configuration.names(from, header.incarnation)
        };
        let open =
            self.shard_state.open_mut().filter(|_| self.configuration.as_ref().is_some_and(is_of_epoch));
        let Some(link) = open.and_then(|open| open.receiving_link(from)) else { return Ok(()) };
        if !header.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.is_padded) {
            link.handle_piece(header.offset, piece)?;
        }
        if let Some(state) = header.heartbeat.and_then(|heartbeat| heartbeat.link) {
            link.handle_state(header.number, &state)?;
        }
        if link.take_doubt() {
            self.paths.doubt_all();
            self.cx.tell(Event::RetransmissionsLost { to: self.cx.name(from) });
        }
        Ok(())
    }

    /// Makes a frame due at once on each link with news. A path in doubt carries nothing but padding anyway.
    pub(super) fn send_urgent(&mut self) {
        if self.cx.grid().size() > MOST_NODES_TO_HURRY {
            return;
        }
        let urgent_messages =
            self.shard_state.open_mut().map_or(NodeSet::EMPTY, |open| open.urgent_messages_for());
        let hurried = urgent_messages.filter(|node| !self.paths.is_doubted(node));
        self.paths.due = self.paths.due | (hurried & self.cx.others());
    }

    /// Replaces `out` with the next datagram to send, and says where to.
    pub fn poll_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        let to = self.paths.due.iter().next().filter(|_| !self.cx.stopped)?;
        if self.paths.is_doubted(to) && self.peers.alive().contains(to) {
            self.write_padding(now, to, out);
        } else {
            self.write_piece(now, to, out);
        }
        self.cx.counters.datagrams_sent += 1;
        self.cx.counters.datagram_bytes_sent += out.len() as u64;
        Some(to)
    }

    /// The next piece of the link to `to`, with a heartbeat if it is the frame's last and leaves room for one.
    fn write_piece(&mut self, now: Now, to: NodeId, out: &mut Vec<u8>) {
        let (mut header, size) = (self.next_header(to), self.cx.config.datagram_bytes[to.index()]);
        let next = |link: &mut Link| link.next_piece(header.number, size - PIECE_OVERHEAD);
        let piece = self.link(to).map(next).unwrap_or_default();
        let has_room_for_heartbeat =
            piece.range.end - piece.range.start <= (size - HEARTBEAT_OVERHEAD) as u64;
        let is_last = has_room_for_heartbeat && self.link(to).is_none_or(|link| !link.has_more_to_send());
        header.offset = piece.range.start;
        header.heartbeat = is_last.then(|| self.end_frame(now, to));
        header.encode(self.link(to).map_or([&[], &[]], |link| link.bytes_of(&piece)), out);
        self.cx.counters.retransmissions_sent += u64::from(piece.is_retransmission);
    }

    /// A whole frame that tests the path: a heartbeat, padded to the largest size that the receiver has room for.
    fn write_padding(&mut self, now: Now, to: NodeId, out: &mut Vec<u8>) {
        let heartbeat = Heartbeat { is_padded: true, ..self.end_frame(now, to) };
        let room = Link::window(self.cx.config.receive_buffer_bytes, self.cx.others().len());
        let size = self.cx.config.datagram_bytes[to.index()].min(room);
        Header { heartbeat: Some(heartbeat), ..self.next_header(to) }.encode_padded(size, out);
    }

    fn next_header(&mut self, to: NodeId) -> Header {
        Header {
            cluster: self.cx.config.cluster,
            from: self.cx.me(),
            incarnation: self.cx.incarnation,
            epoch: self.epoch(),
            number: self.paths.next_number(to),
            offset: 0,
            heartbeat: None,
        }
    }

    /// The heartbeat that ends the frame which `to` was due.
    fn end_frame(&mut self, now: Now, to: NodeId) -> Heartbeat {
        self.paths.due = self.paths.due.without(to);
        let clocks = Clocks {
            monotonic: now.monotonic,
            wall: now.wall,
            steered: self.clock.time(now.monotonic),
            reading: self.clock_reading(now),
            lag: self.peers.lag_of(to),
        };
        let (link, newest_heartbeat) = (self.link(to).map(Link::state), self.peers.newest_heartbeat_of(to));
        Heartbeat { report: self.report, clocks, link, newest_heartbeat, is_padded: false }
    }

    fn link(&mut self, to: NodeId) -> Option<&mut Link> {
        self.shard_state.open_mut()?.link(to)
    }
}
