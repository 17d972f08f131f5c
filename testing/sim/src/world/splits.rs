//! An operator who splits shards. Every child that a run may have is reserved from its start.

use std::time::Duration;

use types::{Configuration, NodeSet, ShardId, ShardSet};

use super::nemesis::Move;
use super::{Observation, Roles, World};
use crate::Trace;
use crate::failure::Step;
use crate::parameters::Parameters;
use crate::probe::Probe;

impl Parameters {
    /// Every child that the run may have, after its parent.
    pub fn splits(&self) -> impl Iterator<Item = (ShardId, ShardId)> + use<> {
        self.parents.clone().into_iter().zip((self.grid.shards..).map(ShardId))
    }

    /// How many shards it may come to have.
    pub fn most_shards(&self) -> usize {
        usize::from(self.grid.shards) + self.parents.len()
    }
}

impl World {
    /// The shards that exist.
    pub fn shards(&self) -> ShardSet {
        self.arbiter.configurations.iter().filter(|it| !it.is_reservation()).map(|it| it.shard).collect()
    }

    /// Whether the split that would make `child` is being prepared.
    pub fn is_being_split_off(&self, child: ShardId) -> bool {
        self.arbiter.configurations.iter().flat_map(|it| &it.splitting).any(|it| it.child == child)
    }

    /// Asks one of its parent's replicas to split off `child`, unless that exists. It may refuse.
    pub fn order_split(&mut self, child: ShardId) {
        // The operator has just asked that replica for its epoch.
        let split = |it: &mut router::Process| Some(it.split(it.replica()?.epoch(), child, NodeSet::EMPTY));
        if let Some(outcome) = self.any_replica_of_parent(child).and_then(split) {
            self.say(Trace::Events, format_args!("== the operator orders {child:?}: {outcome:?}"));
        }
    }

    pub fn cancel_split(&mut self, child: ShardId) {
        self.any_replica_of_parent(child).into_iter().for_each(router::Process::cancel_split);
    }

    fn any_replica_of_parent(&mut self, child: ShardId) -> Option<&mut router::Process> {
        let parent = self.configuration(child).reserved_for?;
        let holders = self.roles(parent).holders;
        let node = self.rng.node(holders)?;
        self.core(node).filter(|it| it.replica_of(parent).is_some())
    }

    /// The operator orders splits, and now and then cancels one, until the world is healed.
    pub fn begin_splits(&mut self) {
        self.plan(Duration::ZERO, Move::Split);
    }

    pub(super) fn take_step_of_splits(&mut self) {
        let gap = self.rng.about(self.parameters.slots(60));
        self.plan(gap, Move::Split);
        let (_, child) = self.rng.pick(&Vec::from_iter(self.parameters.splits()));
        if self.rng.one_in(12) { self.cancel_split(child) } else { self.order_split(child) }
    }

    /// A child exists from the moment at which its parent's configuration has it.
    pub(super) fn note_births(&mut self, parent: ShardId) -> Step {
        let is_new = |it: &&Configuration| self.configuration(it.shard).is_reservation();
        let Some(first) = self.configuration(parent).children.iter().find(is_new).cloned() else {
            return Ok(());
        };
        let (child, roles) = (first.shard, Roles::new(self.grid(), &first));
        self.say(Trace::Events, format_args!("ARBITER: {}", self.describe_configuration(&first)));
        self.observations.push(Observation::Epoch(Box::new(roles)));
        self.checker.note_birth(self.now, &first);
        self.workload.learn_splits(&first);
        (self.arbiter.roles[child.index()], self.arbiter.configurations[child.index()]) = (roles, first);
        (roles.replicas | self.roles(parent).replicas)
            .iter()
            .for_each(|it| self.reach(Probe::SplitDecided, it));
        self.note_losses(child);
        self.check_copies(child)
    }
}
