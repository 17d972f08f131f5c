//! How a walk through the model of witnesses chooses its steps.

use rand::Rng;
use rand::seq::IndexedRandom;
use stateright::Model;
use types::{ReplicaId, ReplicaSet};

use super::{Act, Bounds, Node, Step, Witnesses, World};
use crate::walk::{Random, Walk, some_of};
use crate::world::Shared;

impl Bounds {
    /// Replacement together with failures has too many states to search.
    pub const DEEP: Self = Self {
        entries: 6,
        epochs: 10,
        restarts: 2,
        failures: 1,
        replaces: true,
        allows_displaced_member: true,
        ..Self::ONE_SPARE
    };

    pub const HOLDING_BACK: Self = Self { has_feed: true, forgets_cuts: true, restarts: 4, ..Self::DEEP };

    pub const WALKED: [Self; 12] = [
        Self::CLOSING,
        Self { spares: 2, epochs: 12, closes_stretches: true, ..Self::HOLDING_BACK },
        Self { replicas: 3, failures: 2, restarts: 2, ..Self::CLOSING },
        Self::HOLDING_BACK,
        Self { spares: 2, ring: Some(2), has_feed: true, ..Self::DEEP },
        Self { replicas: 3, spares: 2, failures: 2, ..Self::HOLDING_BACK },
        Self::DEEP,
        Self { ring: Some(2), ..Self::DEEP },
        Self { spares: 2, ring: Some(2), ..Self::DEEP },
        Self { spares: 2, shares_machine: true, ..Self::DEEP },
        Self { failures: 2, ..Self::DEEP },
        Self { replicas: 3, spares: 2, failures: 2, ring: Some(3), ..Self::DEEP },
    ];
}

/// The nodes that stand still for now, so that the others go on without them.
pub struct Course {
    paused: ReplicaSet,
}

/// Most steps must be ordinary ones, or a walk would spend its failures before it has an answer.
fn weight(act: &Act) -> u32 {
    match act {
        Act::Restart | Act::Wipe | Act::RollBack | Act::Lose => 1,
        Act::Seal => 10,
        Act::Confirm | Act::Learn => 60,
        _ => 25,
    }
}

/// What one proposer has heard. Unlike its plan, this keeps its meaning when a run is shortened.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hearing {
    heard: ReplicaSet,
    ill: ReplicaSet,
    /// Those of whom it has an earlier word, and which one.
    stale: (ReplicaSet, u8),
    /// Which of the [absences](Witnesses::absences) it goes by.
    absence: u8,
}

impl Witnesses {
    /// Leaves out the last replica, and has each witness in turn log one entry. Few walks get so far by chance.
    pub(super) fn after_witnesses_in_turn(&self, mut world: World) -> World {
        let ids = self.bounds.ids();
        let replicas = ids.replicas().without(ReplicaId(self.bounds.replicas - 1));
        for witness in ids.witnesses().iter() {
            let (heard, (ill, stale)) = (replicas.with(witness), Default::default());
            let absence = self.absences(world.configuration, world.lost).len() as u8 - 1;
            let by_all = |nodes: ReplicaSet, act| nodes.iter().map(move |it| Step::By(it, act));
            let steps = ([Act::Learn, Act::SkipTo(ReplicaId(0))]
                .map(|act| Step::By(witness, act))
                .into_iter())
            .chain(by_all(replicas, Act::Seal))
            .chain([Step::Plan(Hearing { heard, ill, stale, absence })])
            .chain([Act::Learn, Act::Confirm, Act::Commit].into_iter().flat_map(|act| by_all(heard, act)));
            world = steps.fold(world, |world, step| self.next_state(&world, step).unwrap_or(world));
        }
        assert!(world.configuration.retired.keys().any(|it| it.is_witness()));
        world
    }

    pub(super) fn plan_after(
        &self,
        world: &World,
        Hearing { heard, ill, stale, absence }: Hearing,
    ) -> Option<Shared> {
        let word_of = |node: &Node| {
            let earlier = world.words.iter().filter(|it| it.from == node.id && stale.0.contains(node.id));
            let latest = || world.word_of(self, node).filter(|_| heard.contains(node.id));
            let word = earlier.copied().cycle().nth(stale.1.into()).or_else(latest)?;
            Some((node.id, self.heard(world.configuration, &word, ill.contains(node.id))))
        };
        let heard = world.nodes.iter().filter_map(word_of).collect();
        let absences = self.absences(world.configuration, world.lost);
        let (overdue, lost) = absences[usize::from(absence) % absences.len()];
        self.proposal(world.configuration, &heard, overdue, lost)
    }
}

impl Walk for Witnesses {
    type Course = Course;

    const LENGTH: usize = 600;

    fn set_out(&self, _: &mut Random) -> Course {
        Course { paused: ReplicaSet::EMPTY }
    }

    fn pick(&self, world: &World, course: &mut Course, random: &mut Random) -> Option<Step> {
        if random.random_bool(0.02) {
            course.paused = some_of(self.bounds.all_ids(), 0.25, random);
        }
        let is_awake = |it: &&Node| !(world.lost | course.paused).contains(it.id) && self.exists(world, it);
        let awake: Vec<_> = world.nodes.iter().filter(is_awake).collect();
        if random.random_bool(0.1) {
            let (all, awake) = (self.bounds.all_ids(), awake.iter().map(|it| it.id).collect());
            let (heard, ill) = (some_of(awake, 0.9, random), some_of(all, 0.1, random));
            let (stale, absence) = ((some_of(all, 0.2, random), random.random()), random.random());
            return Some(Step::Plan(Hearing { heard, ill, stale, absence }));
        }
        let (node, mut acts) = (awake.choose(random)?, Vec::new());
        self.acts(world, node, &mut |act| acts.push(act));
        acts.choose_weighted(random, weight).ok().map(|&act| Step::By(node.id, act))
    }

    fn allows(&self, world: &World, step: &Step) -> bool {
        let &Step::By(id, act) = step else { return world.configuration.epoch.0 < self.bounds.epochs.into() };
        let (node, mut is_offered) = (world.node(id), false);
        self.acts(world, node, &mut |offer| is_offered |= offer == act);
        is_offered && !world.lost.contains(id) && self.exists(world, node)
    }

    fn remark(&self, world: &World, next: &World) -> Option<String> {
        (next.configuration != world.configuration)
            .then(|| self.format_action(&Step::Swap(next.configuration)))
    }
}
