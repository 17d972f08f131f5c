//! Frames to and from the shard's other replicas and its witnesses.

use std::collections::BTreeSet;

use types::planted::Bug;
use types::{Configuration, Malformed, NodeId, Place, ReplicaId, ReplicaSet, Slot};

use super::Node;
use crate::transport::datagram::{
    FrameHeader, HEARTBEAT_OVERHEAD, Header, Heartbeat, PIECE_OVERHEAD, Verdict,
};
use crate::transport::link::Link;
use crate::transport::{MIN_DATAGRAM_BYTES, peer_window};
use crate::{Event, Heard, Now};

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
        let is_known = self.peers.heard(from).is_some_and(|it| it.incarnation == header.incarnation);
        let is_newest = self.peers.handle_header(&mut self.cx, from, &header);
        if let Some(heartbeat) = header.heartbeat.as_ref().filter(|_| is_newest) {
            if !is_known {
                self.paths.forget_trials(from);
            }
            if heartbeat.is_padded && from.is_witness() && !self.cx.is_witness() {
                let mut datagram = Vec::new();
                Header::Frame(header.clone()).encode([piece, &[]], &mut datagram);
                self.paths.handle_probe(from, datagram.len());
            }
            self.follow_path(from, heartbeat);
            let (epoch, own) = (self.epoch(), self.timekeeper.slots.reading(now));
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

    /// Takes what the newest heartbeat says of the path to its sender.
    fn follow_path(&mut self, from: ReplicaId, heartbeat: &Heartbeat) {
        let had_passed = self.paths.carries_long_datagrams(from);
        self.paths.handle_receipt(from, heartbeat.newest_heartbeat);
        let is_to_standby = from.is_witness() && !self.cx.is_witness() && self.link(from).is_none();
        let is_from_standby = self.peers.is_resting && !from.is_witness();
        if is_to_standby || is_from_standby {
            self.paths.try_call(&mut self.cx, from);
        }
        if is_from_standby {
            // A standby does not count until its first trials have passed, so those do not wait for its next heartbeat.
            let has_just_passed = self.paths.carries_long_datagrams(from) && !had_passed;
            if has_just_passed || (heartbeat.is_padded && self.paths.is_untried(from)) {
                self.paths.due = self.paths.due.with(from);
            }
        }
    }

    /// Whether the path between this replica and `standby` has been shown to carry all that a witness needs. Two witnesses
    /// send each other only short datagrams.
    pub(super) fn has_working_path_to(&self, standby: ReplicaId) -> bool {
        if self.cx.is_witness() || Bug::UntriedPathCounts.is_planted() {
            return true;
        }
        self.paths.has_passed(standby)
            && self.peers.has_tried_path(standby)
            && self.peers.heard(standby).is_some_and(|it| it.report.hears.contains(self.cx.me()))
    }

    /// Whether its long datagrams fail to reach most of the machines that it hears, or most of the sites if the cluster spans them.
    /// Each counts once, however many of the shard's replicas and witnesses it has, and a path within this node's own shows nothing.
    pub(super) fn is_bad_end_of_paths(&self) -> bool {
        let is_out_of_reach = |node| {
            // One that no router's long datagrams reach either is itself the bad end.
            let is_partitioned_one_way = |heard: &Heard| {
                !heard.report.hears.contains(self.cx.me()) && !heard.report.may_be_unreachable
            };
            self.paths.is_doubted(node) && self.peers.heard(node).is_some_and(is_partitioned_one_way)
        };
        let awake = self.peers.awake();
        let unreached = awake.filter(is_out_of_reach);
        if unreached.is_empty() || Bug::BlameCountsEveryPeer.is_planted() {
            return 2 * unreached.len() > awake.len();
        }
        let places =
            |nodes: ReplicaSet| nodes.iter().filter_map(|it| Some(self.peers.heard(it)?.report.place));
        let by_sites = self.cx.config.tuning.spans_sites() && !Bug::BlameCountsEveryMachine.is_planted();
        let unit = |place: Place| if by_sites { place.zone.into() } else { place.machine };
        let own = self.cx.config.place;
        let is_reached = |place: &Place| places(unreached).chain([own]).all(|it| it.machine != place.machine);
        let reached: BTreeSet<u32> = places(awake).filter(is_reached).map(unit).collect();
        let unreached: BTreeSet<u32> = places(unreached).map(unit).collect();
        unreached.difference(&reached).count() > reached.iter().filter(|&&it| it != unit(own)).count()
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
        // The process may have been paused since it advanced, and must then offer its slot clock to nobody (Rule 14).
        if now.monotonic > self.cx.now.monotonic && !Bug::SendBeforeNoticingPause.is_planted() {
            self.observe(now);
        }
        if self.is_mute {
            (self.paths.due, self.paths.probe_due) = (ReplicaSet::EMPTY, None);
        }
        let probed = self.paths.probe_due.take();
        let Some(to) = probed.or(self.paths.due.iter().next()).filter(|_| !self.cx.stopped) else {
            return self.poll_router_datagram(now, out);
        };
        if probed.is_some() || (self.paths.is_doubted(to) && self.peers.alive().contains(to)) {
            self.write_padding(now, to, out);
        } else {
            self.write_piece(now, to, out);
        }
        if to.is_witness() != self.cx.is_witness()
            && self.peers.alive().contains(to)
            && self.link(to).is_none()
        {
            self.paths.try_datagram(&self.cx, to);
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
        self.paths.fit(to, self.datagram_bytes.get(&self.cx.node(to)).copied().unwrap_or(MIN_DATAGRAM_BYTES))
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
        self.paths.end_frame(&self.cx, to);
        let clocks = self.timekeeper.slots.clocks_for(self.hearing(now), to);
        let (link, newest_heartbeat) = (self.link(to).map(Link::state), self.peers.newest_heartbeat_of(to));
        let is_untried = self.peers.is_resting && !self.paths.has_passed(to);
        let verdict = if is_untried { Verdict::UNTRIED } else { self.peers.verdict_on(to) };
        let steady_seconds = self.timekeeper.dates.steady_for(now).as_secs().try_into().unwrap_or(u32::MAX);
        Heartbeat {
            report: self.report_for(to),
            clocks,
            link,
            newest_heartbeat,
            is_padded: false,
            verdict,
            steady_seconds,
            pace: self.peers.own_pace,
        }
    }

    fn link(&mut self, to: ReplicaId) -> Option<&mut Link> {
        self.shard_state.open_mut()?.link(to)
    }
}
