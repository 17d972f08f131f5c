//! A router's dealings with one shard: which replica gets the next batch, and when an attempt is given up.
//!
//! A router prefers its own site, or else one replica set, so that the shards' replicas share the routers evenly. It learns the members from
//! the replicas themselves, which tell it of a new epoch at once.
//!
//! Every replica that it knows of may have been replaced. So while none serves, it also *probes* the spares that could
//! have taken their places, one at a time. Any of those that stands by for the shard can say who the members are.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::clock::Vote;
use protocol::transport::session::{LONG_DATAGRAMS_LOST, SessionHeader, ShardView};
use protocol::{Now, Reply};
use types::planted::Bug;
use types::{
    Epoch, Malformed, Moment, NodeId, NodeSet, Outcome, ReplicaId, ReplicaSet, ShardId, ShardMap, TopSenders,
};

use super::Context;
use super::batch::{Filling, Pending};
use super::target::{SessionEnd, Target};
use super::turns::Share;
use crate::Parcel;
use crate::id_share::Crowd;

/// A node that wakes to find itself evicted has a backlog, nearly all of which the shards have answered already. A retry costs a
/// ledger several times as much as a new request, so that node sends each shard only this many batches in a slot.
const BATCHES_WHILE_DESERTED: usize = 2;

pub struct Route {
    shard: ShardId,
    exists: bool,
    /// The shard's replicas, and any process that is being probed or still owes answers, in the order of their numbers.
    targets: Vec<Target>,
    /// The newest epoch that any of them has named, and its members.
    epoch: Epoch,
    members: ReplicaSet,
    /// As in [`ShardView`].
    replacements: (ReplicaSet, ReplicaSet),
    /// The latest word of a serving replica.
    crowd: Option<Crowd>,
    least_latency: Duration,
    /// Who has sent most through this router, while the memory for IDs is nearly full.
    own_senders: Option<TopSenders>,
    /// The process that is being probed, how many have been, and when the next is due.
    probe: (Option<ReplicaId>, usize, Moment),
    filling: Filling,
    /// Batches that wait for their next attempt, oldest first.
    queue: VecDeque<Pending>,
    /// Whether some of those have had an attempt already, and so do not wait for the next tick.
    has_resends: bool,
    share: Share,
    /// Of all requests that have not ended.
    cost: usize,
    /// When some replica could last be given requests, or else when the router started.
    served_at: Moment,
    activity: Activity,
    /// The replicas that are asked for their clocks.
    clock_sources: ReplicaSet,
    /// Whether the next tick asks the other replicas for a sign of life too, unless they were heard just now.
    is_check_due: bool,
}

/// How much attention a route needs. Only active ones cost time in each slot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    /// Nothing has ever been sent to the shard.
    Closed,
    /// It has a serving replica, and waits for nothing.
    Resting,
    Active,
}

impl Route {
    pub fn new(cx: &mut Context, shard: ShardId) -> Self {
        let mut route = Self {
            shard,
            exists: !cx.config.grid.is_child(shard),
            targets: Vec::new(),
            epoch: Epoch(0),
            members: ReplicaSet::EMPTY,
            replacements: Default::default(),
            crowd: None,
            least_latency: Duration::ZERO,
            own_senders: None,
            probe: (None, cx.config.grid.homes(shard).len(), cx.awake),
            filling: Filling::default(),
            queue: VecDeque::new(),
            has_resends: false,
            share: Share::default(),
            cost: 0,
            served_at: cx.awake,
            activity: Activity::Closed,
            clock_sources: ReplicaSet::EMPTY,
            is_check_due: false,
        };
        route.update_targets(cx);
        route
    }

    /// Who has a place in the shard or is still a member without one, as far as this router's cluster file has them.
    fn holders(&self, cx: &Context) -> ReplicaSet {
        let (grid, (replaced, replacements)) = (cx.config.grid, self.replacements);
        let homes = grid.homes(self.shard) - replaced;
        let others = || (replacements | self.members) & grid.candidates(self.shard);
        if replacements.is_empty() { homes } else { homes | others() }
    }

    /// Adds a target for each process that it should talk to. Drops the others, once they are no members and owe nothing.
    pub fn update_targets(&mut self, cx: &mut Context) {
        let wanted = self.holders(cx) | self.probe.0.into_iter().collect();
        let is_needed = |it: &Target| self.members.contains(it.id) || it.has_unanswered() || it.is_local();
        self.targets.retain(|target| wanted.contains(target.id) || is_needed(target));
        wanted.iter().for_each(|replica| self.add_target(cx, replica));
    }

    fn add_target(&mut self, cx: &mut Context, replica: ReplicaId) {
        if let Err(index) = self.targets.binary_search_by_key(&replica, |target| target.id) {
            self.targets.insert(index, Target::new(cx, self.shard, replica));
        }
    }

    fn target(&mut self, replica: ReplicaId) -> Option<&mut Target> {
        self.targets.iter_mut().find(|target| target.id == replica)
    }

    /// Once a slot: while no replica has served for long, asks the next process that could be one.
    fn manage_probe(&mut self, cx: &mut Context) {
        let (grid, (current, count, due)) = (cx.config.grid, self.probe);
        if cx.awake < due {
            return;
        }
        let is_lost =
            grid.spares > 0 && self.exists && (self.is_unavailable(cx) || self.holders(cx).is_empty());
        let others = if is_lost { grid.search_order(self.shard) } else { Vec::new() };
        let next = others.get(count % others.len().max(1)).and_then(|&it| grid.replica_id(it, self.shard));
        self.probe = (
            next,
            if is_lost { count + 1 } else { grid.homes(self.shard).len() },
            cx.awake + cx.between_probes(),
        );
        if current.or(next).is_some() || self.targets.len() > grid.replicas.into() {
            self.update_targets(cx);
        }
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn shard_map(&self) -> Option<ShardMap> {
        self.targets.iter().find_map(|target| target.view.shard_map).map(ShardMap::from)
    }

    pub fn is_idle(&self) -> bool {
        self.cost == 0
    }

    pub fn is_closed(&self) -> bool {
        self.activity == Activity::Closed
    }

    /// Whether it is in use, and has no serving replica just now.
    pub fn is_unreachable(&self, cx: &Context) -> bool {
        self.exists && self.activity == Activity::Active && self.choice(cx).is_none()
    }

    /// How many of its replicas the router has to keep asking.
    pub fn open_questions(&self, cx: &Context) -> usize {
        let is_unserved = self.exists && cx.since(self.served_at) > cx.timing.insist;
        self.targets.iter().filter(|target| is_unserved || target.is_late(cx)).count()
    }

    /// How many of them served when they were last heard, and are late but not yet given up.
    pub fn newly_late(&self, cx: &Context) -> usize {
        self.targets.iter().filter(|target| target.is_late(cx) && target.is_serving(cx)).count()
    }

    /// The members that have long failed to reply or to return long datagrams, or that its cluster file lacks. A node's own replica speaks for its peers.
    pub fn unheard_members(&self, cx: &Context) -> NodeSet {
        if self.choice(cx).is_some_and(|index| self.targets[index].is_local()) {
            return NodeSet::EMPTY;
        }
        let has_failed = |it: &Target| it.trial.has_failed() && !Bug::UntriedPathCounts.is_planted();
        let heard = self
            .targets
            .iter()
            .filter(|it| !it.is_long_silent(cx) && !has_failed(it))
            .map(|it| it.id)
            .collect();
        cx.config.grid.nodes_of(self.shard, self.members.replicas() - heard)
    }

    /// Whether it has had none for longer than a failover takes.
    #[inline]
    pub fn is_unavailable(&self, cx: &Context) -> bool {
        self.activity == Activity::Active && cx.since(self.served_at) > cx.timing.give_up
    }

    /// Whether the paths to all its members lose long datagrams. Pings then still pass, but batches do not.
    pub fn is_behind_black_hole(&self, cx: &Context) -> bool {
        let mut members = self.targets.iter().filter(|target| self.members.contains(target.id)).peekable();
        members.peek().is_some()
            && members.all(|it| cx.awake < it.broken_until)
            && !Bug::ServeBehindBlackHole.is_planted()
    }

    /// Makes it active, and dials the replicas if that is the first time.
    #[inline]
    pub fn activate(&mut self, cx: &mut Context) {
        if self.activity == Activity::Active {
            return;
        }
        if std::mem::replace(&mut self.activity, Activity::Active) == Activity::Closed {
            self.targets.iter_mut().for_each(|target| target.open(cx));
        }
        // A replica has served for as long as the route rested.
        self.served_at = cx.awake;
        cx.active.push(self.shard);
    }

    /// Lets it rest if no tick would have work for it. Returns whether it rests.
    pub fn try_to_rest(&mut self, cx: &Context) -> bool {
        let is_needed = !self.clock_sources.is_empty() || self.targets.iter().any(Target::is_local);
        let is_quiet = self.is_idle() && !is_needed && self.targets.iter().all(Target::is_quiet);
        if is_quiet && (self.choice(cx).is_some() || !self.exists) {
            self.activity = Activity::Resting;
        }
        self.activity == Activity::Resting
    }

    /// Has the next tick make sure that the replicas are still there, if the route has ever been used.
    pub fn check(&mut self, cx: &mut Context) {
        if !self.is_closed() {
            self.is_check_due = true;
            self.activate(cx);
        }
    }

    pub fn set_own_senders(&mut self, cx: &mut Context, senders: Option<TopSenders>) {
        if std::mem::replace(&mut self.own_senders, senders) != senders && !self.is_closed() {
            self.activate(cx);
        }
    }

    /// What the replica in this process is to be told of them.
    pub fn senders_for_local(&self) -> TopSenders {
        self.targets.iter().find(|it| it.is_local()).and_then(Target::top_senders).unwrap_or_default()
    }

    /// Takes clock sources from its first replicas, while `candidates` and `pacers` are still wanted, and counts those down.
    ///
    /// Shards part if they count different pacers. So no other target, such as one that was once probed, takes a holder's turn.
    pub fn choose_clock_sources(&mut self, cx: &mut Context, candidates: &mut usize, pacers: &mut usize) {
        let holders = match Bug::ProbeCrowdsOutAClock.is_planted() {
            true => self.targets.iter().take(cx.config.grid.replicas.into()).map(|it| it.id).collect(),
            false => self.holders(cx),
        };
        self.clock_sources = ReplicaSet::EMPTY;
        for index in 0..self.targets.len() {
            let id = self.targets[index].id;
            if holders.contains(id) && (*candidates).min(*pacers) > 0 {
                self.activate(cx);
                *candidates -= 1;
                *pacers -= usize::from(self.targets[index].may_vote(cx, self.members.contains(id)));
                self.clock_sources = self.clock_sources.with(id);
            }
        }
    }

    pub fn accept(&mut self, cx: &mut Context, mut parcel: Parcel, mut commands: &[u8]) {
        self.activate(cx);
        if self.is_unavailable(cx) {
            return cx.refuse(parcel, Outcome::UNAVAILABLE);
        }
        if self.cost >= cx.route_limit {
            return cx.refuse(parcel, Outcome::OVERLOADED);
        }
        self.cost += parcel.cost as usize;
        self.filling.take_from(&mut parcel, &mut commands, cx.batch_cost);
        while parcel.count > 0 {
            self.queue.extend(self.filling.cut());
            self.filling.take_from(&mut parcel, &mut commands, cx.batch_cost);
        }
    }

    /// Whether the router's map has the shard. Until then it gets no requests, and is not missed.
    pub fn exists(&self) -> bool {
        self.exists
    }

    pub fn begin_to_exist(&mut self, cx: &mut Context, dials: bool) {
        (self.exists, self.served_at, self.probe.2) = (true, cx.awake, cx.awake);
        if dials {
            self.activate(cx);
        }
    }

    /// Takes the parent's word on where a child begins, unless the child has spoken for itself.
    pub fn expect_on(&mut self, cx: &mut Context, places: ReplicaSet, dials: bool) {
        if self.epoch == Epoch(0) {
            self.replacements.1 = places;
            self.update_targets(cx);
            if dials {
                self.activate(cx);
            }
        }
    }

    /// After a split: gives up all that waits for an attempt, so that the half which has moved need not go through the parent's log.
    pub fn hand_back_queue(&mut self, cx: &mut Context) {
        for pending in self.queue.drain(..).chain(self.filling.cut()) {
            self.cost -= pending.batch.cost;
            cx.strays.push((self.shard, pending));
        }
    }

    /// Takes requests that another route has accepted. They were within its limit, so this one refuses none.
    pub fn take_over(&mut self, cx: &mut Context, pending: Pending) {
        self.activate(cx);
        self.cost += pending.batch.cost;
        self.queue.push_back(pending);
        self.has_resends = true;
    }

    fn is_usable(&self, cx: &Context, target: &Target) -> bool {
        self.members.contains(target.id) && target.is_serving(cx)
    }

    /// Which of the targets new batches go to, if any serves.
    fn choice(&self, cx: &Context) -> Option<usize> {
        let (count, home) = (self.targets.len(), cx.config.grid.home_of(cx.config.me).index());
        (0..count).filter(|&index| self.is_usable(cx, &self.targets[index])).min_by_key(|&index| {
            let target = &self.targets[index];
            (
                cx.awake < target.avoided_until,
                !target.is_local(),
                !cx.config.own_site.contains(target.node),
                (index + count - home % count) % count,
            )
        })
    }

    /// How long a datagram takes to the replicas that are in use.
    pub fn delay(&self) -> Option<Duration> {
        self.targets.iter().filter(|target| target.has_unanswered()).find_map(Target::delay)
    }

    /// Whether the shard has left this router's site for being sick.
    pub fn has_left_own_site(&self, cx: &Context) -> bool {
        let sick = self.choice(cx).and_then(|index| self.targets[index].view.sick);
        self.targets.iter().any(|it| Some(it.id) == sick && cx.config.own_site.contains(it.node))
    }

    /// Whether the shard serves with no member replica in this router's site.
    pub fn is_served_from_elsewhere(&self, cx: &Context) -> bool {
        self.choice(cx).is_some_and(|index| {
            let members = cx.config.grid.nodes_of(self.shard, self.targets[index].view.members);
            (members & cx.config.own_site).is_empty()
        })
    }

    pub fn longest_round_trip(&self) -> Duration {
        self.targets.iter().filter_map(Target::delay).max().unwrap_or_default() * 2
    }

    pub fn slot_clocks(&self, cx: &Context) -> impl Iterator<Item = Vote> {
        let sources = self.targets.iter().filter(|target| self.clock_sources.contains(target.id));
        sources.filter_map(|target| target.slot_clock(cx))
    }

    /// The earliest ledger time that those replicas tell.
    pub fn ledger_time(&self, cx: &Context) -> Option<types::UnixTime> {
        let sources =
            self.targets.iter().filter(|it| self.clock_sources.contains(it.id) && !it.is_silent(cx));
        sources.filter_map(|target| target.ledger_time).min()
    }

    pub fn handle_datagram(
        &mut self,
        cx: &mut Context,
        now: Now,
        from: ReplicaId,
        datagram: (&SessionHeader, &[u8]),
    ) -> Result<(), Malformed> {
        if self.is_closed() {
            // It is for this process's former self.
            return Ok(());
        }
        self.activate(cx);
        // The router may not have heard yet that the sender's replica set was added.
        let Some(target) = self.target(from) else { return Ok(()) };
        let mut replies = Vec::new();
        let (verdict, view) = (target.receive(cx, now, datagram, &mut replies), target.view);
        if matches!(verdict, Err(SessionEnd::Broken(LONG_DATAGRAMS_LOST))) {
            target.broken_until = cx.awake + cx.timing.avoid;
        }
        replies.into_iter().for_each(|(attempt, reply)| self.handle_reply(cx, from, attempt, reply));
        self.handle_view(cx, view);
        let Err(end) = verdict else { return Ok(()) };
        self.abandon(cx, from);
        match end {
            SessionEnd::Reset => Ok(()),
            SessionEnd::Broken(malformed) => Err(malformed),
        }
    }

    /// Takes the view of the replica in this process.
    pub fn handle_local_view(&mut self, cx: &mut Context, me: ReplicaId, view: ShardView) {
        self.activate(cx);
        self.add_target(cx, me);
        self.target(me).into_iter().for_each(|target| target.view = view);
        self.handle_view(cx, view);
    }

    fn handle_view(&mut self, cx: &mut Context, view: ShardView) {
        let crowd = view.id_room.map(|room| Crowd { room, senders: view.top_senders.unwrap_or_default() });
        if view.is_serving && std::mem::replace(&mut self.crowd, crowd) != crowd {
            cx.new_crowds.insert(self.shard, crowd);
        }
        // A configuration that was rebuilt after a disaster may have taken the epochs back.
        let is_all_there_is = view.is_serving && self.is_unavailable(cx) && self.choice(cx).is_none();
        // A recruit knows only its parent's epochs.
        let is_unborn = cx.config.grid.is_child(self.shard) && view.replacements.1.is_empty();
        if (view.epoch > self.epoch && !is_unborn) || is_all_there_is {
            (self.epoch, self.members, self.replacements) = (view.epoch, view.members, view.replacements);
            self.update_targets(cx);
        }
    }

    pub fn handle_reply(&mut self, cx: &mut Context, from: ReplicaId, attempt: u64, reply: Reply) {
        let Some(mut pending) = self.target(from).and_then(|target| target.take(attempt)) else { return };
        match reply {
            // This replica has left the shard or cannot serve it, but another may. Its heartbeats say whether it is
            // still so, as a reply may be older than they are.
            Reply::Undecided(outcome @ (Outcome::UNKNOWN | Outcome::UNAVAILABLE)) => {
                pending.may_have_landed |= outcome == Outcome::UNKNOWN;
                self.resend(cx, pending);
            }
            // A replica whose feed is full takes reads, but refuses a whole batch for one payment in it.
            Reply::Undecided(Outcome::OVERLOADED)
                if let Some((reads, others)) = pending.part(|it| it.kind.is_read()) =>
            {
                self.resend(cx, reads);
                self.end(cx, others, reply);
            }
            Reply::Applied { .. }
                if cx.knows_of_splits
                    && let Some(moved) = pending.end_unless_moved(&reply, &mut cx.verdicts) =>
            {
                self.cost -= pending.batch.cost;
                cx.counters.resent += u64::from(moved.batch.count);
                cx.strays.push((self.shard, moved));
            }
            reply => self.end(cx, pending, reply),
        }
    }

    fn resend(&mut self, cx: &mut Context, pending: Pending) {
        cx.counters.resent += u64::from(pending.batch.count);
        let has_had_attempt = |queued: &Pending| (1..pending.batch.attempt).contains(&queued.batch.attempt);
        self.queue.insert(self.queue.partition_point(has_had_attempt), pending);
        self.has_resends = true;
    }

    fn end(&mut self, cx: &mut Context, pending: Pending, reply: Reply) {
        self.cost -= pending.batch.cost;
        pending.end(&reply, &mut cx.verdicts);
    }

    /// An unanswered attempt is not a refused one (Rule 13): the replica may have taken it, or may yet.
    fn abandon(&mut self, cx: &mut Context, replica: ReplicaId) {
        let Some(target) = self.target(replica) else { return };
        if target.has_unanswered() && !target.is_local() {
            target.avoided_until = cx.awake + cx.timing.avoid;
        }
        for mut pending in target.abandon(cx) {
            pending.may_have_landed = true;
            self.resend(cx, pending);
        }
    }

    /// Gives up the attempts that will not be answered, and sends what is due.
    pub fn advance(&mut self, cx: &mut Context, is_tick: bool) {
        if !is_tick && self.is_idle() {
            return;
        }
        if is_tick {
            self.manage_probe(cx);
        }
        let choice = self.choice(cx);
        if let Some(latency) = choice.filter(|_| is_tick).map(|index| self.targets[index].least_latency())
            && std::mem::replace(&mut self.least_latency, latency) != latency
        {
            cx.new_least_latencies.insert(self.shard, latency);
        }
        for index in 0..self.targets.len() {
            if self.is_usable(cx, &self.targets[index]) {
                (self.served_at, self.targets[index].usable_at) = (cx.awake, cx.awake);
            } else if self.will_not_answer(cx, &self.targets[index], choice.is_some()) {
                self.abandon(cx, self.targets[index].id);
            }
        }
        match choice {
            Some(index) if self.targets[index].is_local() => {}
            Some(index) if cx.is_deserted && self.queue.len() > BATCHES_WHILE_DESERTED => {
                for pending in self.queue.drain(..if is_tick { BATCHES_WHILE_DESERTED } else { 0 }) {
                    self.targets[index].attempt(cx, pending);
                }
            }
            Some(index) if (self.has_resends || is_tick) && self.takes_turn(cx) => {
                self.send_all(cx, index, |_| {})
            }
            None if self.is_unavailable(cx) => {
                self.queue.extend(self.filling.cut());
                while let Some(pending) = self.queue.pop_front() {
                    self.end(cx, pending, Reply::Undecided(Outcome::UNAVAILABLE));
                }
            }
            _ => {}
        }
        if is_tick {
            self.tick_targets(cx, choice);
        }
    }

    /// Whether it sends now. A new, full batch is worth its datagrams, and needs no turn.
    fn takes_turn(&mut self, cx: &mut Context) -> bool {
        if self.queue.back().is_some_and(|it| it.batch.attempt == 0) {
            return true;
        }
        let spacing = cx.round_of_routers / self.members.len().max(1) as u32;
        let spacing = if spacing > cx.timing.slot { spacing } else { Duration::ZERO };
        let sends = self.share.allows(cx.awake, spacing)
            && (self.has_resends || (!self.filling.is_empty() && cx.turns.take(self.shard)));
        if sends {
            self.share.spend(cx.awake, spacing);
        }
        sends
    }

    /// A member that drains or is changing epoch still answers what it has taken, so it gets time to do so. A silent one
    /// is left at once if there is another to ask.
    fn will_not_answer(&self, cx: &Context, target: &Target, has_other: bool) -> bool {
        let is_hopeless = !self.members.contains(target.id) || (has_other && target.is_silent(cx));
        target.has_unanswered() && (is_hopeless || cx.since(target.usable_at) > cx.timing.give_up)
    }

    fn tick_targets(&mut self, cx: &Context, choice: Option<usize>) {
        let (holders, timing) = (self.holders(cx), &cx.timing);
        let is_local = choice.is_some_and(|index| self.targets[index].is_local());
        let is_check_due = std::mem::take(&mut self.is_check_due);
        for (index, target) in self.targets.iter_mut().enumerate() {
            let is_pacer = self.clock_sources.contains(target.id);
            let ping_every = if is_local && !Bug::PingPeers.is_planted() {
                // The path to a peer is left to the frames. Among other datagrams, K losses in a row could take them all.
                Duration::MAX
            } else if !holders.contains(target.id) {
                // A replica whose set has been removed is only waited for, and a probe is asked only once.
                Duration::MAX
            } else if is_pacer && cx.is_setting_clock {
                timing.ping_for_clock
            } else if choice.is_none() && !Bug::WaitForNews.is_planted() {
                // A replica tells of a change only once, and that datagram may be lost.
                cx.ping_again()
            } else if is_pacer && !cx.config.me.is_router() {
                timing.ping
            } else if is_pacer || is_check_due {
                // No answer depends on a router's clock.
                cx.idle_ping()
            } else {
                Duration::MAX
            };
            // Only one replica is told, as they add up what they hear.
            target.tell_senders(self.own_senders.filter(|_| choice == Some(index)));
            target.tick(cx, ping_every);
        }
    }

    fn send_all(&mut self, cx: &mut Context, to: usize, mut hand_over: impl FnMut(&protocol::Batch)) {
        self.queue.extend(self.filling.cut());
        self.queue.drain(..).for_each(|pending| hand_over(self.targets[to].attempt(cx, pending)));
        self.has_resends = false;
    }

    /// Hands everything that waits to the replica in this process, if that is the one to use.
    pub fn submit_locally(
        &mut self,
        cx: &mut Context,
        me: ReplicaId,
        mut submit: impl FnMut(protocol::Batch),
    ) {
        if let Some(index) = self.choice(cx).filter(|&index| self.targets[index].id == me) {
            self.send_all(cx, index, |batch| submit(batch.clone()));
        }
    }

    pub fn listen_afresh(&mut self, cx: &Context) {
        self.targets.iter_mut().for_each(|target| target.listen_afresh(cx));
    }

    pub fn poll_datagram(&mut self, cx: &Context, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        self.targets.iter_mut().find_map(|target| target.poll_datagram(cx, now, out).then_some(target.node))
    }
}
