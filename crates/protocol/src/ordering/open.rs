//! A member's life in an open epoch: the path of every request.
//!
//! The sequencer closes a slot and sends its commands down the links. Each replica merges the frames into an entry,
//! and confirms it once it is on disk. When all replicas have confirmed the same digest the entry is committed:
//! they apply it and return the results, which the sequencer compares before it answers.
//!
//! A replica with time to spare applies the entry while its disk syncs it, and returns the results together
//! with its confirmation. The sequencer's comparison is then the commit, one hop sooner than the replicas learn of it.
//!
//! A node's messages to itself take a link too, so there is one path and not two. Sealing drops this whole
//! value, and with it every means to hold, confirm or answer anything more in the epoch.

use std::collections::VecDeque;

use types::planted::Bug;
use types::{Configuration, Entry, NodeId, NodeSet, Point, ShardId, Slot};

use crate::Disagreement;
use crate::context::Context;
use crate::ordering::merge::Merge;
use crate::ordering::pending_results::{PendingResults, PendingResultsQueue};
use crate::ordering::replica::Replica;
use crate::ordering::sequencer::Sequencer;
use crate::transport::link::{Link, Message};

/// A sequencer that fell behind fills at most this many of the slots that it closes at once.
const MAX_SLOTS_FILLED: u64 = 8;

/// Replicas of a shard that disagree, and about what.
pub type Divergence = (ShardId, Disagreement);

pub struct OpenEpoch {
    members: NodeSet,
    /// By node. Every member has one.
    links: Vec<Option<Link>>,
    /// The members whose links have something new to deliver.
    arrived: NodeSet,
    /// The last slot that this node's sequencer has closed.
    closed: Slot,
    merge: Merge,
    /// Entries on their way to this node's disk.
    unconfirmed: VecDeque<Point>,
    /// The last entry that this node has confirmed in this epoch.
    last_confirmed: Option<Slot>,
    /// For each replica of this node's shard, what it has confirmed and is not yet committed.
    confirmed: Vec<(NodeId, VecDeque<Point>)>,
    pending_results: PendingResults,
}

impl OpenEpoch {
    pub fn new(cx: &Context, configuration: &Configuration) -> Self {
        assert!(
            configuration.names(cx.me(), cx.incarnation),
            "only a named incarnation opens an epoch (Rule 8)"
        );
        let (members, closed) = (configuration.member_set(), Slot(configuration.first_slot.0 - 1));
        let window = Link::window(cx.config.receive_buffer_bytes, members.len() - 1);
        let link = |node| members.contains(node).then(|| Link::new(window, cx.config.tuning.loss_bound));
        let replicas = members & cx.grid().replicas_of(cx.shard());
        Self {
            members,
            links: cx.grid().nodes().iter().map(link).collect(),
            arrived: NodeSet::EMPTY,
            closed,
            merge: Merge::new(members, closed),
            unconfirmed: VecDeque::new(),
            last_confirmed: None,
            confirmed: replicas.iter().map(|replica| (replica, VecDeque::new())).collect(),
            pending_results: PendingResults::default(),
        }
    }

    /// The first slot that this node's sequencer has not closed.
    pub fn next_slot(&self) -> Slot {
        Slot(self.closed.0 + 1)
    }

    /// The link to `node`, if that is a member.
    pub fn link(&mut self, node: NodeId) -> Option<&mut Link> {
        self.links.get_mut(node.index())?.as_mut()
    }

    /// The same, for handing it what has arrived.
    pub fn receiving_link(&mut self, node: NodeId) -> Option<&mut Link> {
        self.arrived = self.arrived.with(node) & self.members;
        self.link(node)
    }

    /// The members whose links have news.
    pub fn urgent_messages_for(&self) -> NodeSet {
        self.members.filter(|node| self.links[node.index()].as_ref().is_some_and(Link::has_urgent_messages))
    }

    fn send(&mut self, to: NodeSet, message: Message<'_>) {
        for node in to.iter() {
            self.link(node).expect("messages go only to members").send(message);
        }
    }

    fn replicas_of(&self, cx: &Context, shard: ShardId) -> NodeSet {
        self.members & cx.grid().replicas_of(shard)
    }

    /// Closes every slot before `open`, for all shards together.
    pub fn close_slots(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        open: Slot,
        throttle: impl Fn(ShardId) -> u8,
    ) {
        let count = open.0.saturating_sub(self.closed.0 + 1);
        if count == 0 {
            return;
        }
        cx.counters.slots_closed += count;
        cx.counters.slots_late += count - 1;
        let first = open.0 - count.min(MAX_SLOTS_FILLED) - u64::from(Bug::ReopenSlot.is_planted());
        for shard in cx.grid().shard_ids() {
            let (replicas, throttle) = (self.replicas_of(cx, shard), throttle(shard));
            for slot in (first..open.0).map(Slot) {
                if let Some(commands) = sequencer.frame(shard, slot, replicas, throttle) {
                    self.send(replicas, Message::Commands(slot, commands));
                }
            }
        }
        self.closed = Slot(open.0 - 1);
        self.links.iter_mut().flatten().for_each(|link| link.close(self.closed));
    }

    pub fn closed(&self) -> Slot {
        self.closed
    }

    pub fn last_confirmed(&self) -> Option<Slot> {
        self.last_confirmed
    }

    /// Hands the messages that have arrived to the replica's merge and to the sequencer.
    pub fn deliver(&mut self, cx: &Context, sequencer: &mut Sequencer) -> Vec<Divergence> {
        let mut found = Vec::new();
        self.link(cx.me()).expect("a member has a link to itself").loop_back();
        for from in std::mem::take(&mut self.arrived).with(cx.me()).iter() {
            let (link, theirs) = (&mut self.links[from.index()], cx.grid().shard_of(from));
            let closed = link.as_mut().expect("only members' links receive").deliver(|message| {
                let (shard, verdict) = match message {
                    Message::Commands(slot, bytes) => {
                        (cx.shard(), self.merge.handle_commands(from, slot, bytes))
                    }
                    Message::Durable(point) => {
                        let replica = self.confirmed.iter_mut().find(|(replica, _)| *replica == from);
                        let replica =
                            replica.ok_or(Disagreement::Protocol("a node confirmed another shard's slot"));
                        (cx.shard(), replica.map(|(_, confirmed)| confirmed.push_back(point)))
                    }
                    Message::Results(Point { slot, digest }, bytes) => (
                        theirs,
                        sequencer.handle_results((from, theirs), slot, digest.then(bytes), Some(bytes)),
                    ),
                    Message::ResultsDigest(slot, digest) => {
                        (theirs, sequencer.handle_results((from, theirs), slot, digest, None))
                    }
                };
                found.extend(verdict.err().map(|about| (shard, about)));
            });
            match closed {
                Ok(slot) => self.merge.handle_closed(from, slot),
                Err(malformed) => found.push((cx.shard(), Disagreement::Protocol(malformed.0))),
            }
        }
        found
    }

    /// Appends each slot that all sequencers have closed to the log, and confirms those that have reached the disk.
    /// Slots after `allowed` wait for the wall clocks (Rule 5). Returns whether time ran out before the last of the
    /// others.
    pub fn confirm_durable(
        &mut self,
        cx: &mut Context,
        configuration: &Configuration,
        replica: &mut Replica,
        allowed: Slot,
        mut has_time: impl FnMut() -> bool,
    ) -> bool {
        let mut is_cut_short = false;
        while !is_cut_short
            && let Some(next @ (slot, _)) = self.merge.next().filter(|&(_, bytes)| replica.admits(bytes))
            && slot <= allowed
        {
            let body = self.merge.take(next);
            assert!(slot >= configuration.first_slot, "an epoch logs only its own slots");
            assert!(slot <= self.closed, "a slot is logged only once this node has closed it too (Rule 1)");
            let entry = Entry::new(
                replica.end().digest,
                configuration.epoch,
                slot,
                configuration.time_of(slot),
                body,
            );
            self.unconfirmed.push_back(entry.point);
            replica.append(cx, entry);
            is_cut_short = self.merge.next().is_some() && !has_time();
        }
        let confirmable = replica.durable().slot.min(allowed);
        while let Some(point) = self.unconfirmed.pop_front_if(|point| point.slot <= confirmable) {
            self.send(self.replicas_of(cx, cx.shard()), Message::Durable(point));
            self.last_confirmed = Some(point.slot);
        }
        while let Some(PendingResultsQueue { sequencer, point, results }) =
            self.pending_results.release(confirmable)
        {
            self.send_results(cx, sequencer, point, &results);
        }
        is_cut_short
    }

    /// Every entry of this epoch up to this slot is in the log.
    pub fn logged_through(&self) -> Slot {
        self.merge.taken_through()
    }

    /// Commits each entry that every replica has confirmed with the same digest.
    pub fn commit(&mut self, replica: &mut Replica) -> Result<(), Disagreement> {
        if Bug::AnswerBeforeCommit.is_planted() {
            replica.commit(replica.end().slot);
        }
        while self.confirmed.iter().all(|(_, points)| !points.is_empty()) {
            let point = self.confirmed[0].1[0];
            let agree = self.confirmed.iter().all(|(_, points)| points[0] == point);
            if !agree && !Bug::IgnoreDigests.is_planted() {
                return Err(Disagreement::Log(point.slot));
            }
            assert!(
                point.slot <= replica.durable().slot,
                "a member commits only what is durable on its own disk"
            );
            self.confirmed.iter_mut().for_each(|(_, points)| _ = points.pop_front());
            replica.commit(point.slot);
        }
        Ok(())
    }

    /// Takes what the ledger made of `sequencer`'s commands in an entry of this epoch. `confirm_durable` sends it.
    pub fn return_results(&mut self, sequencer: NodeId, point: Point, results: &[u8]) {
        self.pending_results.push(sequencer, point, results);
    }

    /// The replica in the sequencer's own replica, or else the first, sends the results, and the others send a digest.
    fn send_results(&mut self, cx: &Context, sequencer: NodeId, point: Point, results: &[u8]) {
        let replicas = self.replicas_of(cx, cx.shard());
        let nearest = cx.grid().node(cx.grid().replica_set_of(sequencer), cx.shard());
        let sender = if replicas.contains(nearest) { Some(nearest) } else { replicas.iter().next() };
        let message = match sender == Some(cx.me()) {
            true => Message::Results(point, results),
            false => Message::ResultsDigest(point.slot, point.digest.then(results)),
        };
        self.send(NodeSet::only(sequencer), message);
    }
}
