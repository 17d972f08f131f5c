//! What the model of witnesses adds for a replica that stays away: a spare is recruited for its place, and a witness may fill first.
//!
//! There is no clock, so any plan may take any holder of a place for overdue. A recruit is a node of its own, on the machine of
//! the spare's witness. It exists only while some configuration has a place for it, or it has a folder.

use protocol::keep;
use stateright::Property;
use types::{ReplicaId, ReplicaSet};

use super::{Bounds, Node, Witnesses, World};
use crate::tree::Tree;
use crate::world::{Role, Shared};

pub const PLACES_ARE_APART: &str =
    "each member replica has a place of its own, and no recruit is beside another place";

pub const SHORT_FOR_RECRUIT: &str = "short epoch for a recruit";
pub const FULL_WITNESS_FREED: &str = "full witness freed";

/// A mistake in what surrounds the shipped decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Time ends a copy.
    OverdueIsLost,
    /// A replica erases its folder as soon as a recruit is named for its place.
    EraseOnceOverdue,
    /// A witness makes space by giving up what a retired replica lacks.
    FullWitnessOverwrites,
}

impl Bounds {
    pub const REPLACEMENT: Self = Self { replaces: true, entries: 1, ..Self::ONE_SPARE };
    pub const FULL_WITNESS: Self = Self { ring: Some(1), ..Self::ONE_SPARE };
    pub const FULL_WITNESS_FREED: Self = Self { entries: 1, failures: 1, ..Self::FULL_WITNESS };
    pub const CROWDED: Self =
        Self { replicas: 3, spares: 2, entries: 0, epochs: 2, shares_machine: true, ..Self::REPLACEMENT };

    /// A recruit is one more node, so the states grow quickly. The last of these takes minutes.
    pub const REPLACEMENT_SUITE: [Self; 6] = [
        Self::REPLACEMENT,
        Self::FULL_WITNESS,
        Self::FULL_WITNESS_FREED,
        Self::CROWDED,
        Self { entries: 2, ..Self::FULL_WITNESS_FREED },
        Self { ring: Some(1), entries: 2, ..Self::REPLACEMENT },
    ];

    pub(super) fn first_spare(self) -> ReplicaId {
        self.ids().witnesses().iter().next().expect("the model has a spare").as_replica()
    }

    pub(super) fn recruits(self) -> ReplicaSet {
        ReplicaSet::only(self.first_spare()).filter(|_| self.replaces)
    }

    pub(super) fn all_ids(self) -> ReplicaSet {
        self.ids() | self.recruits()
    }
}

impl Witnesses {
    /// Whom a proposer may take for overdue, and whom for lost.
    pub(super) fn absences(&self, configuration: Shared, lost: ReplicaSet) -> Vec<(ReplicaSet, ReplicaSet)> {
        let holders = configuration.roster(self.bounds.replicas).filter(|_| self.bounds.replaces);
        let choices = holders.iter().map(ReplicaSet::only).chain([ReplicaSet::EMPTY]);
        let timed_out = |overdue: ReplicaSet| overdue.filter(|_| self.flaw == Some(Flaw::OverdueIsLost));
        let mut absences: Vec<_> =
            choices.flat_map(|it| [(it, timed_out(it)), (it, timed_out(it) | lost)]).collect();
        absences.dedup();
        absences
    }

    pub(super) fn exists(&self, world: &World, node: &Node) -> bool {
        let has_place = |configuration: Shared| configuration.set_of(node.id).is_some();
        node.role != Role::Empty || has_place(node.configuration) || has_place(world.configuration)
    }

    pub(super) fn has_no_space(&self, tree: &Tree, node: &Node) -> bool {
        let held = || tree.beginnings(node.log).take_while(|&it| it != node.base).count();
        node.id.is_witness() && self.bounds.ring.is_some_and(|ring| held() >= ring.into())
    }

    /// `Node::manage_leaving`, less its waits for other nodes' reports.
    pub(super) fn may_erase(&self, &Node { id, role, configuration, .. }: &Node) -> bool {
        let is_displaced = configuration.set_of(id).is_none() && keep::may_clear_disk(&configuration, id);
        let is_overdue = configuration.recruits.keys().any(|&set| configuration.holder_of(set) == id);
        !id.is_witness()
            && role == Role::Joiner
            && ((is_displaced && configuration.is_whole())
                || (is_overdue && self.flaw == Some(Flaw::EraseOnceOverdue)))
    }

    fn are_places_apart(&self, World { configuration, .. }: &World) -> bool {
        let holders = |keep: &dyn Fn(u8) -> bool| -> ReplicaSet {
            (0..self.bounds.replicas)
                .filter(|&set| keep(set))
                .map(|set| configuration.holder_of(set))
                .collect()
        };
        let is_apart = |(&set, &recruit): (&u8, &ReplicaId)| {
            holders(&|it| it != set).iter().all(|it| self.bounds.machine(it) != self.bounds.machine(recruit))
        };
        let displaced = configuration.member_set().replicas() - holders(&|_| true);
        (displaced.is_empty() || self.bounds.allows_displaced_member)
            && configuration.recruits.iter().all(is_apart)
    }

    fn is_short(&self, world: &World) -> bool {
        world.configuration.members.len() < self.bounds.replicas.into()
    }
}

pub(super) fn properties() -> [Property<Witnesses>; 6] {
    [
        Property::always(PLACES_ARE_APART, Witnesses::are_places_apart),
        Property::sometimes("replaced", |_, world: &World| !world.configuration.replacements.is_empty()),
        Property::sometimes("erased", |model: &Witnesses, world: &World| {
            world.nodes.iter().any(|it| it.id.is_home() && !model.exists(world, it))
        }),
        Property::sometimes(SHORT_FOR_RECRUIT, |model: &Witnesses, world: &World| {
            model.is_short(world) && world.failed.is_empty() && !world.configuration.recruits.is_empty()
        }),
        Property::sometimes("full witness", |_, world: &World| world.words.iter().any(|it| it.is_full)),
        Property::sometimes(FULL_WITNESS_FREED, |model: &Witnesses, world: &World| {
            let is_freed = |it: &Node| {
                let was_member = it.configuration.members.contains_key(&it.id) && it.role == Role::Sealed;
                let was_last = it.configuration.epoch.next() == world.configuration.epoch;
                was_member
                    && was_last
                    && model.has_no_space(&world.tree, it)
                    && world.failed.iter().all(|failed| it.configuration.retired.contains_key(&failed))
                    && !world.configuration.members.contains_key(&it.id)
            };
            model.is_short(world)
                && world.configuration.recruits.is_empty()
                && world.nodes.iter().any(is_freed)
        }),
    ]
}
