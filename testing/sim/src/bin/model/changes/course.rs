//! How a walk chooses its steps. Steps that are drawn one by one seldom add up to a partition, so a walk has **phases**. In each,
//! a few faults strike, and then some of the processes go on among themselves while the others stand still.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use types::{ReplicaId, ReplicaSet};

use super::bounds::names;
use super::{Changes, Disk, Proposal, Step, World, both_nodes};
use crate::walk::{Random, Walk, some_of};

pub struct Course {
    /// The processes that are in touch in this phase.
    side: ReplicaSet,
    /// The steps that are due, last first.
    due: Vec<Step>,
    /// How many changes of epoch the phase has still to try.
    rounds: u8,
    /// The latest version of the cluster file that the operator has written.
    version: u8,
    /// Each walk has its own likelihood for each kind of fault, so that some have hardly any of one kind and many of another.
    odds: Odds,
}

struct Odds {
    edit: f64,
    lag: f64,
    save: f64,
    restart: f64,
    give_up: f64,
    overdue: f64,
    oddity: f64,
}

fn any_disk(random: &mut Random) -> Disk {
    *[Disk::Intact, Disk::Saved, Disk::Saved, Disk::Empty].choose(random).expect("there are disks")
}

impl Course {
    fn begin_phase(&mut self, model: &Changes, random: &mut Random) -> Vec<Step> {
        let (all, odds) = (model.bounds.processes(), &self.odds);
        let has_turned = self.side != all && random.random_bool(0.6);
        self.side = match has_turned {
            true => (all - self.side) | some_of(all, random.random_range(0.0..0.4), random),
            false => some_of(all, random.random_range(0.4..0.9), random),
        };
        self.rounds = random.random_range(1..=3);
        if random.random_bool(odds.edit) {
            self.version = (self.version + 1).min(model.bounds.files.len() as u8 - 1);
        }
        // The operator may not get to those that were out of reach for a long time.
        let version =
            if random.random_bool(odds.lag) { random.random_range(0..=self.version) } else { self.version };
        let mut steps = Vec::new();
        if random.random_bool(odds.save) {
            steps.extend(some_of(all, 0.8, random).iter().map(Step::Save));
        }
        steps.extend(some_of(all, odds.restart, random).iter().map(|it| Step::Restart(it, any_disk(random))));
        let absent = (all - self.side).iter().flat_map(|it| both_nodes(it).iter()).collect();
        steps.extend(some_of(absent, odds.give_up, random).iter().map(Step::GiveUp));
        steps.extend(some_of(self.side, 1.0 - odds.oddity, random).iter().map(|it| Step::Edit(it, version)));
        steps
    }

    /// The side answers if it can, changes the epoch, and answers again.
    fn round(&mut self, model: &Changes, world: &World, random: &mut Random) -> Vec<Step> {
        self.rounds -= 1;
        let (side, oddity) = (self.side, self.odds.oddity);
        let gathered =
            some_of(side.iter().flat_map(|it| both_nodes(it).iter()).collect(), 1.0 - oddity / 3.0, random);
        let nodes: ReplicaSet = world.nodes().map(|it| it.id).filter(|&it| gathered.contains(it)).collect();
        let mut steps: Vec<_> = side.iter().map(Step::Answer).collect();
        let by: Option<ReplicaId> = nodes.replicas().iter().choose(random);
        steps.extend(by.map(|by| {
            let overdue = some_of(model.bounds.processes(), self.odds.overdue, random);
            Step::Propose(Proposal {
                by,
                gathered,
                unfit: some_of(nodes, oddity / 2.0, random),
                overdue: overdue.filter(|_| model.bounds.replaces),
                accepts_loss: model.bounds.accepts_loss && random.random(),
                is_delayed: random.random_bool(oddity / 2.0),
            })
        }));
        steps.extend(random.random_bool(0.3).then_some(Step::Arrive));
        steps.extend(some_of(side, 1.0 - oddity, random).iter().map(Step::Read));
        steps.extend(some_of(side, 0.5, random).iter().map(Step::Erase));
        steps.extend(some_of(side, 0.8, random).iter().map(Step::Answer));
        steps
    }
}

impl Walk for Changes {
    type Course = Course;

    const LENGTH: usize = 500;

    fn set_out(&self, random: &mut Random) -> Course {
        let mut up_to = |most: f64| most * random.random::<f64>();
        let odds = Odds {
            edit: up_to(0.8),
            lag: up_to(1.0),
            save: up_to(0.6),
            restart: up_to(0.5).powi(2),
            give_up: up_to(0.6),
            overdue: up_to(1.0),
            oddity: up_to(0.6).powi(2),
        };
        Course { side: self.bounds.processes(), due: Vec::new(), rounds: 0, version: 0, odds }
    }

    fn pick(&self, world: &World, course: &mut Course, random: &mut Random) -> Option<Step> {
        if course.due.is_empty() {
            course.due = match course.rounds {
                0 => course.begin_phase(self, random),
                _ => course.round(self, world, random),
            };
            course.due.reverse();
        }
        course.due.pop()
    }

    fn remark(&self, world: &World, next: &World) -> Option<String> {
        let it = Some(&next.stored).filter(|it| **it != world.stored)?;
        let [members, retired, roster, outside] = [
            it.member_set(),
            it.listed() - it.member_set(),
            it.roster(it.settings.min_copies),
            it.outside_replicas,
        ]
        .map(names);
        let (epoch, copies) = (it.epoch, it.settings.min_copies);
        Some(format!(
            "epoch {epoch} of {copies} copies: {members}; retired: {retired}; places: {roster}; outside: {outside}"
        ))
    }
}
