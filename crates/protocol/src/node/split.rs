//! A node's part in a [split](crate::membership::split): taking the order, or being a recruit.
//!
//! A recruit is a replica of the child from its start, with the child's folder, so nothing is renamed when the child is born. Until
//! then it *follows* the parent: it takes up the parent's configurations, and speaks as one of the parent's joiners. It never takes
//! up one that has the split, but the child's first configuration from within it. So it can get no entry of the parent's past the cut.

use types::{ArbiterReply, ArbiterRequest, Configuration, MemberId, Moment, NodeSet, ReplicaSet, ShardId};

use super::{CatchUp, Node, Reconfiguration, Role, ShardState};
use crate::membership::failure_detector::Evidence;
use crate::recovery::join::Sources;
use crate::transport::datagram::Standing;
use crate::{Now, SplitOrder, SplitRefusal};

impl Node {
    /// Begins to split off `child`, whose chain has a [reservation](Configuration::reservation), onto spares `among` these or, if
    /// they are none, onto any. Until a configuration shows the split, the order is lost with this process. It holds only in
    /// `epoch`.
    pub fn split(&mut self, epoch: types::Epoch, child: ShardId, among: NodeSet) -> Result<(), SplitRefusal> {
        let is_open = self.is_serving() && self.report.standing == Standing::Open;
        let configuration = self
            .configuration
            .as_ref()
            .filter(|it| is_open && epoch == it.epoch)
            .ok_or(SplitRefusal::NotServing)?;
        let is_prepared = configuration.splitting.as_ref().is_some_and(|it| it.child == child);
        if is_prepared || configuration.child(child).is_some() {
            return Ok(());
        }
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        self.reconfiguration.begin_split(&self.cx, evidence, child, among)
    }

    /// Ends the epoch, and gives up the split that is being prepared, unless that is decided first.
    pub fn cancel_split(&mut self) {
        self.reconfiguration.take_order(SplitOrder::Cancel);
    }

    /// Who it is in frames and calls. Only for a recruit of a split is that not its [`member`](Self::member).
    pub fn speaks_as(&self) -> MemberId {
        MemberId { shard: self.cx.shard(), replica: self.id() }
    }

    /// Whether its configuration lists it as a recruit for its own shard, which has yet to be born.
    pub(super) fn is_split_recruit(&self) -> bool {
        self.configuration.as_ref().is_some_and(|it| self.is_split_recruit_in(it))
    }

    /// Whether it is a recruit that no router has reached lately. Its child would take half of the accounts out of service for good.
    pub(super) fn is_unreached_recruit(&self) -> bool {
        let (cx, reached_at) = (&self.cx, self.requests.routers.reached_at(false));
        cx.follows_parent()
            && cx.grid().routers > 0
            && reached_at.is_none_or(|at| cx.since(at) >= self.longest_silence_of_router())
    }

    fn is_split_recruit_in(&self, configuration: &Configuration) -> bool {
        configuration.splitting.as_ref().is_some_and(|it| it.child == self.shard())
            && configuration.split_recruits().contains(self.id())
    }

    /// A reservation only says which shard to ask, and the parent's configuration stands for the child's first. Whoever finds that
    /// there gives it to the voters. Returns the reply unless it has led to such a further request.
    pub(super) fn look_through_parent(&mut self, now: Now, reply: ArbiterReply) -> Option<ArbiterReply> {
        let ArbiterReply::Current { configuration, .. } = &reply else { return Some(reply) };
        let is_born = self.configuration.as_ref().is_some_and(|known| known.shard == self.shard());
        if let Some(parent) = configuration.reserved_for {
            self.arbiter_client.go_on_with(&mut self.cx, &reply, ArbiterRequest::Read(parent));
        } else if let Some(first) = configuration.child(self.shard()) {
            if let Err(why) = self.check_configuration(first) {
                self.cx.stop(why);
            } else if self.arbiter_client.go_on_with(
                &mut self.cx,
                &reply,
                ArbiterRequest::Swap(first.clone()),
            ) && !is_born
            {
                // The child may have gone on since.
                self.arbiter_client.doubt_configuration();
                self.adopt(now, first.clone());
            }
        } else if configuration.shard != self.shard() && (is_born || self.cx.is_witness()) {
            return Some(ArbiterReply::NotBegun);
        } else {
            return Some(reply);
        }
        None
    }

    /// Turns to the shard of a `configuration` that it is about to take up. A recruit that has been dropped goes at once: it is no
    /// copy, and the parent must never name a folder of the child's.
    pub(super) fn follow_shard_of(&mut self, configuration: &Configuration) {
        if configuration.shard != self.cx.shard() {
            self.cx.follow(configuration.shard);
            (self.configuration, self.reconfiguration) = (None, Reconfiguration::default());
            self.peers.keep_only(configuration.member_set());
            self.paths.due = ReplicaSet::EMPTY;
            match &mut self.shard_state {
                ShardState::Empty(rebuild) => rebuild.leave_source(&self.cx),
                ShardState::Loaded(_, role) => *role = Role::Joiner(CatchUp::new(&self.cx, None)),
                ShardState::Recovering | ShardState::Leaving(_) => {}
            }
        }
        if self.cx.follows_parent() && !self.is_split_recruit_in(configuration) {
            self.begin_leaving(configuration.epoch);
        }
    }

    /// A recruit first tries the parent's replica of its own set. That is the nearest, and no source then serves two.
    pub(super) fn with_own_set_first(&self, sources: Sources) -> Sources {
        let is_new = self.cx.follows_parent() && self.cx.since(Moment(0)) < self.cx.timing.hung;
        let own = self.configuration.as_ref().filter(|_| is_new).and_then(|it| {
            let (&set, _) = it.splitting.as_ref()?.recruits.iter().find(|(_, it)| **it == self.id())?;
            Some(it.holder_of(set)).filter(|holder| it.members.contains_key(holder))
        });
        own.map_or(sources, |own| Sources { nodes: sources.nodes & ReplicaSet::only(own), ..sources })
    }

    /// Once a slot. No cluster file tells a spare of a child. So the child's replicas now and then send a frame to each standby
    /// that they do not hear, for which its process starts one.
    pub(super) fn greet_standbys(&mut self) {
        let (cx, shard) = (&self.cx, self.shard());
        let is_child = cx.grid().is_child(shard) && !cx.follows_parent() && !cx.is_witness();
        let is_due = is_child && self.greeted_at.is_none_or(|at| cx.since(at) >= cx.timing.greeting);
        if is_due && self.configuration.is_some() {
            let spares = cx.grid().home_nodes_and_spares(shard) | cx.replicas();
            let standbys: ReplicaSet = spares.iter().map(|it| it.as_witness()).collect();
            self.paths.due = self.paths.due | (standbys - self.peers.alive());
            self.greeted_at = Some(cx.awake);
        }
    }
}
