//! Everything that one process decides: a router's forwarder and, in a node or a spare, the replica and witnesses beside it.
//!
//! The real process and the simulator drive this same value, so that they cannot differ in how the two halves are joined.

mod input;
mod iteration;
mod orders;

use protocol::transport::datagram::Header;
use protocol::{Action, Config, Node, Now};
use types::{
    AccountId, BucketId, Buckets, Grid, Kind, Malformed, MemberId, Moment, NodeId, Request, RequestId,
    ShardId, ShardMap, Ticket, Version,
};

pub use self::input::Input;
pub use self::iteration::Driver;
use crate::courier::Courier;
use crate::members::{Aftermath, Members};
use crate::neighbours::Readiness;
use crate::{Controller, Forwarder, ForwarderConfig, Neighbours, Parcel, Verdict};

/// The core of a node, of a spare, or of a router that runs on its own. It does no I/O.
///
/// A [`Driver`] hands over what has happened, calls [`advance`](Self::advance), and then drains the `poll_*` methods.
pub struct Process {
    forwarder: Forwarder,
    courier: Courier,
    /// A router on its own has none.
    members: Option<Members>,
    neighbours: Neighbours,
    config: ForwarderConfig,
    /// When it was asked to leave.
    draining_since: Option<Moment>,
    has_drained: bool,
}

impl Process {
    /// A node, a spare or a router on its own, as `config.me` says. `folders` are the members whose folders its disk has.
    pub fn new(config: Config, folders: &[MemberId], now: Now) -> Self {
        let router = Self::router(ForwarderConfig::from(&config), now);
        Self { members: (!config.me.is_router()).then(|| Members::new(config, folders, now)), ..router }
    }

    /// A router with no disk.
    pub fn router(config: ForwarderConfig, now: Now) -> Self {
        let forwarder = Forwarder::new(config.clone(), now);
        let (settings, tuning) = (&config.settings, &config.tuning);
        let courier = Courier::new(
            protocol::Timing::new(settings, tuning),
            protocol::sequencer_limit(settings, tuning),
        );
        Self {
            forwarder,
            courier,
            members: None,
            neighbours: Neighbours::none(),
            config,
            draining_since: None,
            has_drained: false,
        }
    }

    /// The same node, in a process that runs others too.
    #[must_use]
    pub fn among(self, neighbours: Neighbours) -> Self {
        Self { neighbours, ..self }
    }

    /// Its replica, if it has one just now.
    pub fn replica(&self) -> Option<&Node> {
        self.members.as_ref()?.replica.as_deref()
    }

    /// The same, to change. No driver needs it, but the fuzzer goes past [`Input`].
    pub fn replica_mut(&mut self) -> Option<&mut Node> {
        self.members.as_mut()?.replica.as_deref_mut()
    }

    /// In how many files the members that it no longer has had found corruption.
    pub fn earlier_corruption(&self) -> u64 {
        self.members.as_ref().map_or(0, |it| it.earlier_corruption)
    }

    /// Its replica, and then its witnesses.
    pub fn members(&self) -> impl Iterator<Item = &Node> {
        self.members.iter().flat_map(Members::iter)
    }

    /// One of them, for handing it what its disk, its calls and the arbiter have returned.
    pub fn member_mut(&mut self, member: MemberId) -> Option<&mut Node> {
        self.members.as_mut()?.get_mut(member)
    }

    /// Says that a member cannot go on, for a fault of its folder or its shard. Unless the process must end, the driver
    /// hands it nothing more that was meant for this life of the member.
    pub fn fail_member(&mut self, member: MemberId, is_disk_full: bool) -> Aftermath {
        self.members.as_mut().map_or(Aftermath::ProcessEnds, |members| members.fail(member, is_disk_full))
    }

    /// Whether it could become a replica.
    pub fn has_room(&self) -> bool {
        self.members.as_ref().is_some_and(Members::has_room)
    }

    /// The next thing for the driver to do, and for whom.
    pub fn poll_action(&mut self) -> Option<(MemberId, Action)> {
        self.members.as_mut()?.poll_action()
    }

    /// The half of the router that faces the shards.
    pub fn forwarder(&self) -> &Forwarder {
        &self.forwarder
    }

    /// Tells the half of the router that faces the gateways what has been heard of the shards' memory for IDs, and
    /// hears from it whether gateways call, and who sends most. `in_use` is the cluster's version, if the driver has learned that.
    pub fn inform(&mut self, controller: &mut Controller, in_use: Option<Version>) {
        let of_shard = self.replica().and_then(Node::configuration).map(|it| it.version);
        if let Some(version) = in_use.max(of_shard) {
            controller.learn_version(version);
        }
        // Every process has a router, whether or not gateways are meant to use it.
        let Grid { routers, spares, .. } = self.config.grid;
        let routers = self.config.grid.size() + usize::from(routers) + usize::from(spares);
        self.forwarder
            .take_crowds()
            .into_iter()
            .for_each(|(shard, crowd)| controller.set_crowd(shard, crowd, routers));
        for (shard, latency) in self.forwarder.take_least_latencies() {
            controller.set_least_latency(shard, latency);
        }
        if let Some(replica) = self.replica_mut() {
            replica.note_signs_of_gateways(controller.signs_of_gateways());
        }
        controller.set_ledger_millis(self.forwarder.ledger_millis());
        if let Some((shard, senders)) = controller.poll_top_senders() {
            self.forwarder.set_own_senders(shard, senders);
        }
    }

    /// Which shard has each account, once that is known.
    pub fn shard_map(&self) -> Option<ShardMap> {
        self.forwarder.shard_map()
    }

    /// The latest grid.
    pub fn grid(&self) -> Grid {
        self.config.grid
    }

    /// Whether the latest grid has this process.
    pub fn is_in_grid(&self) -> bool {
        self.config.grid.processes().contains(self.config.me)
    }

    /// Takes gateways' requests. Each of their tickets comes back exactly once, from [`poll_verdicts`](Self::poll_verdicts).
    pub fn handle_parcel(&mut self, parcel: Parcel, commands: &[u8]) {
        self.forwarder.handle_parcel(parcel, commands);
    }

    /// Takes a request of the process's own, as a parcel by itself.
    pub fn handle_request(&mut self, shard: ShardId, ticket: Ticket, request: Request<'_>) {
        self.forwarder.handle_request(shard, ticket, request);
    }

    /// Puts a read through the log of a node's own shard, as a barrier for a reader of the feed.
    ///
    /// Reads are linearizable, so a decided one lies after all that the shard has answered, whatever this node believes
    /// and however its clock runs. Returns false, and keeps no ticket, if the node has no configuration yet.
    pub fn handle_barrier(&mut self, ticket: Ticket) -> bool {
        let Some((map, shard)) = self.shard_map().zip(self.replica().map(Node::shard)) else { return false };
        // The account need not exist: `unknown_account` has a position too.
        let Some(first) = map.buckets_of(shard).map(|buckets| buckets.first) else { return false };
        let never_moved = Buckets { first, end: BucketId(first.0 + Buckets::FEWEST as u16) };
        let account = (0..)
            .map(AccountId)
            .find(|&it| never_moved.contains(map.bucket_for(it)))
            .expect("every bucket has accounts");
        let read = Request { kind: Kind::READ, id: RequestId::default(), account, amount: 0, payload: &[] };
        self.handle_request(shard, ticket, read);
        true
    }

    /// Takes a datagram that `from` is known to have sent. `now` must have been read after it arrived.
    pub fn handle_datagram(&mut self, now: Now, from: NodeId, bytes: &[u8]) -> Result<(), Malformed> {
        if from == self.config.me {
            return Err(Malformed("a datagram came from this process itself"));
        }
        self.deliver(now, from, bytes)
    }

    /// What is for a member that does not exist is dropped. The sender may know of it earlier or later than this process.
    fn deliver(&mut self, now: Now, from: NodeId, bytes: &[u8]) -> Result<(), Malformed> {
        let (header, piece) = Header::decode(bytes)?;
        match (header, &mut self.members) {
            (Header::ToRouter(header), _) if !from.is_router() => {
                self.forwarder.handle_datagram(now, from, (&header, piece))
            }
            (Header::ToReplica(header), Some(members)) => {
                let node = members.for_routers(header.shard);
                node.map_or(Ok(()), |node| node.handle_router_datagram(now, from, (&header, piece)))
            }
            (Header::Frame(header), Some(members)) if !from.is_router() => {
                let member = MemberId { shard: header.shard, replica: header.to };
                members.recall_witness(member);
                let node = members.addressee(member);
                node.map_or(Ok(()), |node| node.handle_frame(now, from, header, piece))
            }
            _ => Err(Malformed("a datagram is of a kind that its sender may not send here")),
        }
    }

    /// Does what is due and what has become possible. Returns when to be called again at the latest.
    ///
    /// `now` must have been read after the last request was handed over (Rule 14). For `has_time`, see [`Node::advance`].
    pub fn advance(&mut self, now: Now, mut has_time: impl FnMut() -> bool) -> Moment {
        self.follow_departure(now);
        // A witness's work is short, and another shard's requests wait for it.
        let witnesses = self.members.as_mut().map(|members| members.advance_witnesses(now, &mut has_time));
        let deadline = self.advance_router_and_replica(now, has_time);
        self.tell_neighbours(now);
        deadline.min(witnesses.unwrap_or(Moment(u64::MAX)))
    }

    fn tell_neighbours(&mut self, now: Now) {
        let serves = self.replica().filter(|replica| replica.is_serving()).map(Node::shard);
        let timing = || protocol::Timing::new(&self.config.settings, &self.config.tuning);
        self.neighbours.exchange_notices(now.monotonic, serves, timing);
        if self.neighbours.departure.is_asked() {
            self.neighbours.departure.report(self.readiness());
        }
    }

    fn readiness(&self) -> Readiness {
        if (self.has_drained || self.replica().is_some()) && self.members().all(Node::has_drained) {
            Readiness::Out
        } else if self.members().any(Node::is_held_back) {
            Readiness::HeldBack
        } else if self.draining_since.is_none() && self.need_to_stay().is_some() {
            Readiness::Needed
        } else {
            Readiness::Free
        }
    }

    /// Drains for as long as the whole process does.
    fn follow_departure(&mut self, now: Now) {
        match (self.neighbours.departure.is_under_way(), self.draining_since) {
            (true, None) => {
                self.draining_since = Some(now.monotonic);
                self.members.iter_mut().for_each(Members::drain);
            }
            (false, Some(_)) => {
                self.draining_since = None;
                self.members.iter_mut().for_each(Members::stay);
            }
            _ => {}
        }
    }

    fn advance_router_and_replica(&mut self, now: Now, has_time: impl FnMut() -> bool) -> Moment {
        let Some(replica) = self.members.as_mut().and_then(|members| members.replica.as_deref_mut()) else {
            self.forwarder.forget_replica();
            self.has_drained = self.draining_since.is_some_and(|since| self.has_handed_over(now, since));
            return if self.is_router_dormant() {
                now.monotonic + self.timing().rest
            } else {
                self.forwarder.advance(now)
            };
        };
        self.courier.advance(now.monotonic, replica, &mut self.forwarder);
        self.forwarder.submit_to(now, replica);
        if replica.is_tick_due(now) {
            replica.set_other_clocks(self.forwarder.slot_clocks());
        }
        let replicas_deadline = replica.advance(now, has_time);
        self.forwarder.collect_from(replica);
        let forwarders_deadline = self.forwarder.advance(now);
        // A forwarder with nothing to forward needs no wake-up of its own.
        let is_all_local = self.sole_replica().is_some();
        // Nor does a router that gateways are not meant to use, as its pings can leave with the replica's frames.
        let is_unused = !self.config.grid.is_entry_point(self.config.me) && self.forwarder.is_idle();
        if is_all_local || is_unused { replicas_deadline } else { replicas_deadline.min(forwarders_deadline) }
    }

    /// The replica here, if it serves the only shard that no neighbour takes, and so gets every request of this node's.
    fn sole_replica(&self) -> Option<&Node> {
        let is_last = self.forwarder.known_shards() == self.neighbours.taken_shards() + 1;
        self.replica().filter(|replica| is_last && replica.is_serving())
    }

    /// A request that is handed over after this moment waits for one more slot.
    pub fn next_intake(&self) -> Moment {
        self.sole_replica().map_or(self.forwarder.next_tick(), Node::next_tick)
    }

    /// Replaces `out` with the next datagram to send, and says where to.
    pub fn poll_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        while let Some(to) = self.members.as_mut().and_then(|members| members.poll_datagram(now, out)) {
            if to != self.config.me {
                return Some(to);
            }
            // A process may be a replica and a witness of the same shard.
            self.deliver(now, to, out).expect("a member's own datagram is well formed");
        }
        if self.is_router_dormant() { None } else { self.forwarder.poll_datagram(now, out) }
    }

    /// Whether nobody has a use for its router. Gateways go on using a node that has lost its replica.
    fn is_router_dormant(&self) -> bool {
        let ForwarderConfig { grid, me, .. } = self.config;
        self.replica().is_none() && (me.is_spare() || !grid.is_entry_point(me)) && self.forwarder.is_idle()
    }

    fn timing(&self) -> protocol::Timing {
        protocol::Timing::new(&self.config.settings, &self.config.tuning)
    }

    /// Hands over every verdict that is ready, with its results.
    pub fn poll_verdicts(&mut self, mut sink: impl FnMut(Verdict, &[u8])) {
        let couriers = Ticket::FIRST_COURIERS.0..Ticket::FIRST_INTERNAL.0;
        self.forwarder.poll_verdicts(|verdict, results| match couriers.contains(&verdict.ticket.0) {
            true => self.courier.handle_verdict(verdict, results),
            false => sink(verdict, results),
        });
    }

    /// How many transfers it has seen end as `verdict_lost`.
    pub fn lost_verdicts(&self) -> u64 {
        self.courier.lost_verdicts
    }

    /// Whether gateways should send their requests here.
    ///
    /// A node's router could forward while its replica catches up. But that node is busy, and from outside it would look
    /// like a replica that answers too soon (Rule 8).
    pub fn is_serving(&self) -> bool {
        let can_serve = match self.replica() {
            Some(replica) => replica.is_serving(),
            None => {
                self.draining_since.is_none()
                    && !self.is_router_dormant()
                    && self.forwarder.reaches_a_shard()
                    && !self.forwarder.is_in_sick_site()
            }
        };
        can_serve && !self.forwarder.is_starting()
    }

    /// Begins to leave. A router sends its gateways elsewhere at once, and a member as soon as its shard can spare it.
    pub fn drain(&mut self, now: Now) {
        self.neighbours.departure.ask();
        self.follow_departure(now);
    }

    /// Whether this is a router on its own that has been asked to leave. A node's status says so for itself.
    pub fn is_draining_router(&self) -> bool {
        self.draining_since.is_some() && self.members.is_none()
    }

    /// Whether it shares a process that has been asked to leave.
    pub fn leaves_with_neighbours(&self) -> bool {
        self.neighbours.count() > 0 && self.neighbours.departure.is_asked()
    }

    /// Whether a router's gateways have had time to hear that it leaves, and have their answers or have waited enough.
    fn has_handed_over(&self, now: Now, since: Moment) -> bool {
        let timing = self.timing();
        now.monotonic - since >= if self.forwarder.is_idle() { timing.settle } else { timing.hung }
    }

    /// Whether the process may end.
    pub fn has_drained(&self) -> bool {
        self.neighbours.departure.has_ended()
    }
}
