//! Frames to and from the shard's other replicas and its witnesses.

use types::{Configuration, Malformed, NodeId, ReplicaId, ReplicaSet, Slot};

use super::Node;
use crate::transport::datagram::{
    Clocks, FrameHeader, HEARTBEAT_OVERHEAD, Header, Heartbeat, PIECE_OVERHEAD,
};
use crate::transport::link::Link;
use crate::transport::{MIN_DATAGRAM_BYTES, peer_window};
use crate::{Event, Now};

impl Node {
    /// Takes a datagram of a frame, which `from` is known to have sent. One that is malformed changes nothing.
    pub fn handle_frame(
        &mut self,
        now: Now,
        from: NodeId,
        header: FrameHeader,
        piece: &[u8],
    ) -> Result<(), Malformed> {
        if header.cluster != self.cx.config.cluster {
            return Err(Malformed("a datagram is from another cluster"));
        }
        if header.shard == self.shard() && self.cx.follows_parent() {
            // Another recruit has learned that the child is born.
            let gap = self.cx.timing.slot / 2;
            self.arbiter_client.read(&mut self.cx, gap);
            return Ok(());
        }
        let is_its_name = self.cx.grid().replica_id(from, self.cx.shard()) == Some(header.from.as_replica());
        if !is_its_name
            || header.from == self.cx.me()
            || (header.shard, header.to) != (self.cx.shard(), self.cx.me())
        {
            return Err(Malformed("a frame names the wrong sender or receiver"));
        }
        let from = header.from;
        // It has been removed, or the cluster file that says that it was added is still to come.
        if !self.cx.known().contains(from) {
            return Ok(());
        }
        let report = header.heartbeat.as_ref().map(|heartbeat| &heartbeat.report);
        let points =
            report.into_iter().flat_map(|it| it.standing.durable().into_iter().chain([it.committed]));
        if points.map(|point| point.slot).max() >= Some(Slot::NEVER) {
            return Err(Malformed("a report names a slot that no cluster reaches"));
        }
        self.observe(now);
        if report.is_some_and(|report| self.is_of_another_history(from, header.epoch, report)) {
            return Ok(());
        }
        let as_member = self.peers.report(from, self.epoch()).filter(|it| it.standing.is_member());
        let earlier = as_member.and_then(|report| report.checkpoint);
        let is_newest = self.peers.handle_header(&mut self.cx, from, &header);
        if let Some(heartbeat) = header.heartbeat.as_ref().filter(|_| is_newest) {
            self.paths.handle_receipt(from, heartbeat.newest_heartbeat);
            let (epoch, own) = (self.epoch(), self.clock_reading(now));
            self.peers.handle_clocks(&self.cx, now, own, epoch, (from, &heartbeat.clocks));
            if heartbeat.report.is_resting && !self.peers.is_resting {
                self.paths.due = self.paths.due.with(from);
            }
            if header.epoch == epoch {
                self.heard_committed = self.heard_committed.max(heartbeat.report.committed);
                self.handle_alarms(from, &heartbeat.report, earlier);
            }
        }

        // A piece counts only from the very incarnation that this epoch names.
        let is_of_epoch = |configuration: &Configuration| {
            configuration.epoch == header.epoch && configuration.names(from, header.incarnation)
        };
        let open =
            self.shard_state.open_mut().filter(|_| self.configuration.as_ref().is_some_and(is_of_epoch));
        let Some(link) = open.and_then(|open| open.link(from)) else { return Ok(()) };
        if !header.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.is_padded) {
            link.handle_piece(header.offset, piece)?;
        }
        if let Some(state) = header.heartbeat.and_then(|heartbeat| heartbeat.link) {
            link.handle_state(now.monotonic, header.number, &state)?;
        }
        if link.take_doubt() {
            self.paths.doubt_all();
            self.cx.tell(Event::RetransmissionsLost { to: self.cx.name(from) });
        }
        Ok(())
    }

    /// Makes a frame due at once on each link with an urgent message. A path in doubt carries nothing but padding anyway.
    pub(super) fn send_urgent(&mut self) {
        let urgent_messages =
            self.shard_state.open_mut().map_or(ReplicaSet::EMPTY, |open| open.urgent_messages_for());
        let hurried = urgent_messages.filter(|node| !self.paths.is_doubted(node));
        self.paths.due = self.paths.due | (hurried & self.cx.known());
    }

    /// Replaces `out` with the next datagram to send, and says where to.
    pub fn poll_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        if self.is_mute {
            self.paths.due = ReplicaSet::EMPTY;
        }
        let Some(to) = self.paths.due.iter().next().filter(|_| !self.cx.stopped) else {
            return self.poll_router_datagram(now, out);
        };
        if self.paths.is_doubted(to) && self.peers.alive().contains(to) {
            self.write_padding(now, to, out);
        } else {
            self.write_piece(now, to, out);
        }
        self.cx.counters.datagrams_sent += 1;
        self.cx.counters.datagram_bytes_sent += out.len() as u64;
        Some(self.cx.node(to))
    }

    /// The next piece of the link to `to`, with a heartbeat if it is the frame's last and leaves space for one.
    fn write_piece(&mut self, now: Now, to: ReplicaId, out: &mut Vec<u8>) {
        let (mut header, size) = (self.next_header(to), self.datagram_bytes_for(to));
        let next = |link: &mut Link| link.next_piece(now.monotonic, header.number, size - PIECE_OVERHEAD);
        let piece = self.link(to).map(next).unwrap_or_default();
        let has_space_for_heartbeat =
            piece.range.end - piece.range.start <= (size - HEARTBEAT_OVERHEAD) as u64;
        let is_last = has_space_for_heartbeat && self.link(to).is_none_or(|link| !link.has_more_to_send());
        header.offset = piece.range.start;
        header.heartbeat = is_last.then(|| self.end_frame(now, to));
        Header::Frame(header).encode(self.link(to).map_or([&[], &[]], |link| link.bytes_of(&piece)), out);
        self.cx.counters.retransmissions_sent += u64::from(piece.is_retransmission);
    }

    /// A whole frame that tests the path: a heartbeat, padded to the largest size that the receiver has space for.
    fn write_padding(&mut self, now: Now, to: ReplicaId, out: &mut Vec<u8>) {
        let heartbeat = Heartbeat { is_padded: true, ..self.end_frame(now, to) };
        let space =
            peer_window(self.cx.config.receive_buffer_bytes, self.cx.replicas().without(self.cx.me()).len());
        let size = self.datagram_bytes_for(to).min(space);
        Header::Frame(FrameHeader { heartbeat: Some(heartbeat), ..self.next_header(to) })
            .encode_padded(size, out);
    }

    fn datagram_bytes_for(&self, to: ReplicaId) -> usize {
        self.datagram_bytes.get(&self.cx.node(to)).copied().unwrap_or(MIN_DATAGRAM_BYTES)
    }

    fn next_header(&mut self, to: ReplicaId) -> FrameHeader {
        FrameHeader {
            cluster: self.cx.config.cluster,
            shard: self.cx.shard(),
            from: self.cx.me(),
            to,
            incarnation: self.cx.incarnation,
            epoch: self.epoch(),
            number: self.paths.next_number(to),
            offset: 0,
            heartbeat: None,
        }
    }

    /// The heartbeat that ends the frame which `to` was due.
    fn end_frame(&mut self, now: Now, to: ReplicaId) -> Heartbeat {
        self.paths.due = self.paths.due.without(to);
        let clocks = Clocks {
            monotonic: now.monotonic,
            wall: now.wall,
            steered: self.time_for_others(now),
            reading: self.clock_reading(now),
            steady_lag: None,
            lag: self.peers.lag_of(to),
        }
        .with_steady_time(self.steady.time().filter(|_| self.is_member()))
        .with_time_seen(self.cx.incarnation, self.time_seen_for(to));
        let (link, newest_heartbeat) = (self.link(to).map(Link::state), self.peers.newest_heartbeat_of(to));
        let verdict = self.peers.verdict_on(to);
        Heartbeat { report: self.report, clocks, link, newest_heartbeat, is_padded: false, verdict }
    }

    fn link(&mut self, to: ReplicaId) -> Option<&mut Link> {
        self.shard_state.open_mut()?.link(to)
    }
}
