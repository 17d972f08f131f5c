//! Rule 20 while the cluster changes: files that differ from process to process, replacement, and the operator's commands.
//!
//! The decisions are the shipped code: [`plan`] and [`Configuration::needs_lease`]. The steps are coarse, as the other models have
//! the fine ones. Any nodes may gather, and then they read the arbiter, seal, fetch and plan in one step. An entry is logged by all
//! members at once. The operator accepts a loss or gives up a disk at any time, and turns nothing off first.
//!
//! There is no clock. A lease runs from the read that renews it until members have waited out a fence, and has no other end.

pub mod bounds;
mod course;
pub mod process;
pub mod suite;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use protocol::plan::{View, plan};
use protocol::recover::Consent;
use protocol::{Heard, Unhealthy};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{ClusterId, Configuration, Ended, Epoch, HashKey, Point, ReplicaId, ReplicaSet, Settings, Slot};

use self::bounds::{Bounds, name, names};
use self::process::{Known, Node, Process, Role};
use crate::model::SHARD;

pub const TWO_SITES: &str = "no epoch answers from one site alone (Rule 22)";
pub const ANSWERS_STAND: &str = "no epoch begins short of an answer, unless its loss was accepted";
pub const WHOLE_NEEDS_NO_LEASE: &str = "a whole shard lists no folder that has lost its place";
pub const NO_FORK: &str = "no epoch answers after a later one has";

#[derive(Clone, Copy, Debug)]
pub struct Changes {
    pub bounds: Bounds,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests plant bugs"))]
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    processes: Vec<Process>,
    stored: Known,
    /// The replicas whose leases may still run.
    leased: ReplicaSet,
    /// What the disks that may go back have had.
    saved_processes: Vec<Process>,
    /// A swap that is still on its way.
    delayed: Option<Known>,
    /// The last answer, and its epoch.
    answered: Option<(Point, Known)>,
    has_forked: bool,
    given_up: ReplicaSet,
    restarts: u8,
    /// The processes whose disks have been lost, and those whose disks have gone back.
    lost: ReplicaSet,
    old: ReplicaSet,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Intact,
    Saved,
    Empty,
}

/// The nodes that have `gathered` hear each other, if their files allow it, and the replica `by` plans the next epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Proposal {
    by: ReplicaId,
    gathered: ReplicaSet,
    /// Those that should be left out, for whatever reason.
    unfit: ReplicaSet,
    overdue: ReplicaSet,
    accepts_loss: bool,
    is_delayed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The process takes up this version of the cluster file, and starts if it is new.
    Edit(ReplicaId, u8),
    Read(ReplicaId),
    Propose(Proposal),
    Arrive,
    /// The members of this replica's epoch log an entry, and answer.
    Answer(ReplicaId),
    Erase(ReplicaId),
    Save(ReplicaId),
    Restart(ReplicaId, Disk),
    GiveUp(ReplicaId),
}

impl World {
    fn process(&self, node: ReplicaId) -> &Process {
        self.processes.iter().find(|it| it.id == node.as_replica()).expect("every process is listed")
    }

    fn process_mut(&mut self, node: ReplicaId) -> &mut Process {
        self.processes.iter_mut().find(|it| it.id == node.as_replica()).expect("every process is listed")
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.processes.iter().filter(|it| it.is_running).flat_map(|it| &it.nodes)
    }

    fn nodes_mut(&mut self, among: ReplicaSet) -> impl Iterator<Item = &mut Node> {
        let running = self.processes.iter_mut().filter(|it| it.is_running);
        running.flat_map(|it| &mut it.nodes).filter(move |it| among.contains(it.id))
    }

    fn node(&self, id: ReplicaId) -> Option<&Node> {
        self.nodes().find(|it| it.id == id)
    }

    /// Those of `gathered` whose words reach `listener`. It does not hear a node of another history.
    fn heard_by(&self, listener: &Node, gathered: ReplicaSet) -> ReplicaSet {
        let is_at_odds = |node: &Node| {
            let both = listener.configuration.as_ref().zip(node.configuration.as_ref());
            both.is_some_and(|(own, theirs)| theirs.epoch <= own.epoch && !own.comes_from(theirs))
        };
        let talks = |it: &Node| self.process(listener.id).talks_with(self.process(it.id));
        let heard = self.nodes().filter(|it| gathered.contains(it.id) && talks(it) && !is_at_odds(it));
        heard.map(|it| it.id).collect::<ReplicaSet>().with(listener.id)
    }

    fn swap(&mut self, next: Known) -> Option<()> {
        next.succeeds(&self.stored).then_some(())?;
        self.given_up = self.given_up - next.member_set();
        self.stored = next;
        Some(())
    }

    /// `Node::handle_arbiter`. It renews the lease of a replica that is an open member afterwards.
    fn read(&mut self, bounds: &Bounds, process: ReplicaId) -> Option<()> {
        let shown = self.stored.clone();
        self.process_mut(process).read(bounds, &shown)?;
        let is_leased = shown.needs_lease() && self.node(process).is_some_and(|it| it.role == Role::Open);
        self.leased = if is_leased { self.leased.with(process) } else { self.leased.without(process) };
        Some(())
    }

    /// The members among `nodes` seal, and the others fetch the longest log that they may.
    fn seal_and_fetch(&mut self, nodes: ReplicaSet, configuration: &Known) {
        let is_current = |node: &Node| node.configuration.as_ref() == Some(configuration);
        let longest = |among: ReplicaSet| {
            self.nodes().filter(|it| among.contains(it.id) && is_current(it)).filter_map(Node::end).max()
        };
        let (longest, has_checkpoint) = (longest(nodes), longest(nodes.replicas()).is_some());
        for node in self.nodes_mut(nodes).filter(|it| is_current(it)) {
            // `Node::may_be_too_old`.
            let is_too_old = configuration.members.contains_key(&node.id)
                && node.log.is_some_and(|(end, born_in)| {
                    end.slot < configuration.last_cut().slot && born_in < configuration.epoch
                });
            let may_fetch = !is_too_old && (node.log.is_some() || has_checkpoint);
            if node.role == Role::Open {
                node.role = Role::Sealed;
                node.sync();
            } else if let Some(end) = longest.filter(|_| node.role == Role::Outside && may_fetch)
                && node.end() < longest
            {
                node.log_up_to(end);
            }
        }
    }
}

impl Changes {
    pub const fn new(bounds: Bounds) -> Self {
        Self { bounds, bug: None }
    }

    fn view_of(&self, world: &World, listener: &Node, gathered: ReplicaSet) -> BTreeMap<ReplicaId, Heard> {
        let heard = world.heard_by(listener, gathered);
        let word = |node: &Node| {
            let mut word = world.process(node.id).word_of(&self.bounds, node);
            word.report.hears = world.heard_by(node, gathered);
            (node.id, word)
        };
        world.nodes().filter(|it| heard.contains(it.id)).map(word).collect()
    }

    fn propose(&self, world: &mut World, proposal: Proposal) -> Option<()> {
        let Proposal { by, gathered, unfit, overdue, accepts_loss, is_delayed } = proposal;
        let configuration = Some(world.stored.clone()).filter(|it| it.epoch.0 < self.bounds.epochs.into())?;
        gathered.processes().iter().try_for_each(|it| world.read(&self.bounds, it))?;
        let proposer = world.node(by).filter(|it| it.configuration.as_ref() == Some(&configuration))?;
        world.seal_and_fetch(world.heard_by(proposer, gathered), &configuration);

        let proposer = world.node(by)?;
        let mut heard = self.view_of(world, proposer, gathered);
        for (_, word) in heard.iter_mut().filter(|(node, _)| unfit.contains(**node)) {
            word.report.unhealthy = Some(Unhealthy::Clock);
        }
        let of_use: ReplicaSet = heard.keys().copied().collect::<ReplicaSet>().replicas() - unfit;
        let consent = Consent {
            shard: SHARD,
            epoch: configuration.epoch,
            keep_through: proposer.end()?.slot,
            awaits_members: false,
        };
        let view = View {
            spans_sites: !self.bounds.site.is_empty(),
            overdue: overdue - of_use,
            lost: (world.given_up & configuration.listed()).without(by) - of_use,
            loss_accepted: accepts_loss.then_some(consent),
            ..View::calm(&configuration, world.process(by).knows.replicas, &heard)
        };
        let next = Known::new(plan(view).ok()?.configuration);
        if is_delayed {
            world.delayed = Some(next);
            return Some(());
        }
        world.swap(next)
    }

    fn answer(&self, world: &mut World, by: ReplicaId) -> Option<()> {
        let configuration = world.node(by)?.configuration.clone()?;
        let members = configuration.member_set();
        let is_open =
            |node: &Node| node.role == Role::Open && node.configuration.as_ref() == Some(&configuration);
        let is_repeat = world.answered.as_ref().is_some_and(|(_, last)| *last == configuration);
        (members.contains(by) && members.len() >= configuration.settings.min_copies.into()).then_some(())?;
        (!is_repeat && members.iter().all(|it| world.node(it).is_some_and(is_open))).then_some(())?;
        let needs_lease = configuration.needs_lease() && !Bug::AnswerWithoutLease.is_planted();
        (!needs_lease || (members.replicas() - world.leased).is_empty()).then_some(())?;
        if configuration.needs_fence() && !Bug::AnswerBeforeFence.is_planted() {
            // Every lease of an earlier epoch began before the swap that ended it, and so before the fence.
            let is_current = |it| world.node(it).is_some_and(|it| it.epoch() >= configuration.epoch);
            world.leased = world.leased.filter(is_current);
        }

        let before = world.node(by)?.end()?;
        let slot = configuration.first_slot.max(before.slot.next());
        let end = Point { slot, digest: before.digest.then(&configuration.epoch.0.to_le_bytes()) };
        world.nodes_mut(members).for_each(|it| it.log_up_to(end));
        world.has_forked |= world.answered.as_ref().is_some_and(|(_, last)| !configuration.comes_from(last));
        world.answered = Some((end, configuration));
        Some(())
    }

    fn edit(&self, world: &mut World, id: ReplicaId, version: u8) -> Option<()> {
        let process = Some(world.process_mut(id)).filter(|it| it.version < version)?;
        let is_new = !process.is_running && !process.file(&self.bounds).has(id);
        process.take_up_file(&self.bounds, version);
        if is_new {
            process.start(&self.bounds);
        }
        Some(())
    }

    fn may_go_back(&self, world: &World, id: ReplicaId) -> bool {
        world.old.with(id).len() <= self.bounds.old_disks.into()
    }

    fn restart(&self, world: &mut World, id: ReplicaId, disk: Disk) -> Option<()> {
        let process = world.process(id).clone();
        process.is_running.then_some(())?;
        let mut process = match disk {
            Disk::Intact => process,
            Disk::Saved => {
                world.old = Some(world.old.with(id)).filter(|_| self.may_go_back(world, id))?;
                let saved = world.saved_processes.iter().find(|it| it.id == id)?;
                Process { incarnation: process.incarnation, ..saved.clone() }
            }
            Disk::Empty => {
                self.lose(world, id)?;
                Process { nodes: Vec::new(), ..process }
            }
        };
        process.start(&self.bounds);
        *world.process_mut(id) = process;
        (world.restarts, world.leased) = (world.restarts + 1, world.leased.without(id));
        (world.restarts <= self.bounds.restarts).then_some(())
    }

    fn lose(&self, world: &mut World, id: ReplicaId) -> Option<()> {
        world.lost = world.lost.with(id);
        (world.lost.len() <= self.bounds.losses.into()).then_some(())
    }

    fn give_up(&self, world: &mut World, node: ReplicaId) -> Option<()> {
        (self.bounds.gives_up && world.stored.listed().contains(node)).then_some(())?;
        self.lose(world, node.as_replica())?;
        world.given_up = world.given_up.with(node);
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Edit(id, version) => self.edit(world, id, version)?,
            Step::Read(id) => world.read(&self.bounds, id)?,
            Step::Propose(proposal) => self.propose(world, proposal)?,
            Step::Arrive => world.delayed.take().and_then(|next| world.swap(next))?,
            Step::Answer(by) => self.answer(world, by)?,
            Step::Erase(id) => world.process_mut(id).erase()?,
            Step::Save(id) => {
                let has_use = world.restarts < self.bounds.restarts && self.may_go_back(world, id);
                let process = Some(world.process(id).clone()).filter(|_| has_use)?;
                *world.saved_processes.iter_mut().find(|it| it.id == id)? = process;
            }
            Step::Restart(id, disk) => self.restart(world, id, disk)?,
            Step::GiveUp(node) => self.give_up(world, node)?,
        }
        Some(())
    }

    /// An exhaustive search gathers whole processes, takes one node at most for overdue and none for unfit, and delays no swap.
    fn gatherings(&self, world: &World, steps: &mut Vec<Step>) {
        let running = world.processes.iter().filter(|it| it.is_running);
        let gatherings = running.fold(vec![ReplicaSet::EMPTY], |sets, process| {
            sets.iter().flat_map(|&set| [set, set | both_nodes(process.id)]).collect()
        });
        let holders = world.stored.roster(world.stored.settings.min_copies);
        for gathered in gatherings {
            let absent = (holders - gathered).filter(|_| self.bounds.replaces);
            for by in world.nodes().map(|it| it.id).filter(|&it| gathered.contains(it)) {
                let choices = absent.iter().map(ReplicaSet::only).chain([ReplicaSet::EMPTY]);
                for overdue in choices.filter(|_| !by.is_witness()) {
                    let proposal = Proposal { by, gathered, overdue, ..Proposal::default() };
                    let with_loss =
                        self.bounds.accepts_loss.then_some(Proposal { accepts_loss: true, ..proposal });
                    steps.extend(with_loss.into_iter().chain([proposal]).map(Step::Propose));
                }
            }
        }
    }

    /// Beyond f failed disks, or those of one site, a cold start may take an old one for the truth.
    fn answers_stand(&self, world: &World) -> bool {
        let failed = world.lost | world.old;
        let failures = if failed.iter().all(|it| self.bounds.site.contains(&it)) { 0 } else { failed.len() };
        let is_beyond = self.bounds.files.iter().any(|it| failures >= it.replicas.into());
        let (stored, Some((end, last))) = (&world.stored, &world.answered) else { return true };
        let is_excused = stored.ended.iter().any(|it| it.epoch >= last.epoch && it.loss.is_some());
        is_beyond || is_excused || stored.epoch <= last.epoch || stored.last_cut() == *end
    }
}

fn both_nodes(process: ReplicaId) -> ReplicaSet {
    ReplicaSet::only(process.as_replica()).with(process.as_witness())
}

impl Model for Changes {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (bounds, file) = (&self.bounds, self.bounds.files[0]);
        let replicas = file.grid().replica_ids();
        let settings = Settings { min_copies: file.replicas, shards: 2, ..Settings::default() };
        let genesis = Configuration::genesis(ClusterId(1), SHARD, settings, HashKey::new([1; 16]));
        let mut processes: Vec<_> = bounds.processes().iter().map(|id| Process::new(id, file)).collect();
        processes.iter_mut().filter(|it| file.has(it.id)).for_each(|it| it.start(bounds));
        let first = Known::new(Configuration {
            epoch: Epoch(1),
            members: replicas.iter().map(|id| (id, processes[0].incarnation)).collect(),
            places: replicas.iter().map(|id| (id, bounds.place(id))).collect(),
            first_slot: Slot(1),
            ended: vec![Ended { epoch: Epoch(0), cut: Point::default(), loss: None }],
            lineage: genesis.next_lineage(),
            ..genesis
        });
        for process in processes.iter_mut().filter(|it| it.is_running) {
            process.nodes[0].log = Some((Point::default(), Epoch(0)));
            process.read(bounds, &first);
            process.nodes[0].sync();
        }
        vec![World {
            saved_processes: processes.clone(),
            processes,
            stored: first,
            leased: ReplicaSet::EMPTY,
            delayed: None,
            answered: None,
            has_forked: false,
            given_up: ReplicaSet::EMPTY,
            restarts: 0,
            lost: ReplicaSet::EMPTY,
            old: ReplicaSet::EMPTY,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let disks = [Disk::Intact, Disk::Saved, Disk::Empty];
        for &Process { id, version, .. } in &world.processes {
            steps.extend((version + 1..self.bounds.files.len() as u8).map(|version| Step::Edit(id, version)));
            steps.extend([Step::Read(id), Step::Answer(id), Step::Erase(id), Step::Save(id)]);
            steps.extend(
                disks
                    .iter()
                    .filter(|_| world.restarts < self.bounds.restarts)
                    .map(|&disk| Step::Restart(id, disk)),
            );
            steps.extend(both_nodes(id).iter().filter(|_| self.bounds.gives_up).map(Step::GiveUp));
        }
        self.gatherings(world, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut next = world.clone();
        self.take(&mut next, step)?;
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_answered(world: &World, test: impl Fn(&Configuration) -> bool) -> bool {
            world.answered.as_ref().is_some_and(|(_, it)| test(it))
        }
        vec![
            Property::always(WHOLE_NEEDS_NO_LEASE, |model: &Self, World { stored, .. }: &World| {
                let most_sets = model.bounds.files.iter().map(|it| it.replicas).max().unwrap_or_default();
                !stored.is_whole() || (stored.outside_replicas - stored.roster(most_sets)).is_empty()
            }),
            Property::always(NO_FORK, |_, world: &World| !world.has_forked),
            Property::always(TWO_SITES, |model: &Self, world: &World| {
                !has_answered(world, |it| {
                    it.members.keys().all(|it| model.bounds.site.contains(&it.as_replica()))
                })
            }),
            Property::always(ANSWERS_STAND, Self::answers_stand),
            Property::sometimes("an added process answers", |model: &Self, world: &World| {
                has_answered(world, |it| it.members.keys().any(|&member| !model.bounds.files[0].has(member)))
            }),
            Property::sometimes("other min_copies", |model: &Self, world: &World| {
                has_answered(world, |it| it.settings.min_copies != model.bounds.files[0].replicas)
            }),
            Property::sometimes("replaced", |_, world: &World| {
                has_answered(world, |it| !it.replacements.is_empty())
            }),
            Property::sometimes("given up", |_, world: &World| {
                has_answered(world, |it| !it.is_whole() && !(world.given_up - it.listed()).is_empty())
            }),
            Property::sometimes("accepted loss", |_, world: &World| {
                has_answered(world, Configuration::needs_fence)
            }),
        ]
    }

    fn format_action(&self, step: &Step) -> String {
        match *step {
            Step::Edit(id, version) => {
                format!("{} takes up {:?}", name(id), self.bounds.files[usize::from(version)])
            }
            Step::Read(id) => format!("{} reads the arbiter", name(id)),
            Step::Propose(Proposal { by, gathered, unfit, overdue, accepts_loss, is_delayed }) => {
                let lists =
                    [("unfit", unfit), ("overdue", overdue)].into_iter().filter(|it| !it.1.is_empty());
                let lists: String =
                    lists.map(|(what, nodes)| format!(", {what}: {}", names(nodes))).collect();
                let loss = if accepts_loss { ", with a loss accepted" } else { "" };
                let delay = if is_delayed { ", and its swap is delayed" } else { "" };
                format!("{} plans among {}{lists}{loss}{delay}", name(by), names(gathered))
            }
            Step::Answer(by) => format!("{} answers", name(by)),
            Step::Erase(id) => format!("{} erases its replica", name(id)),
            Step::Save(id) => format!("the disk of {} is saved", name(id)),
            Step::Restart(id, disk) => format!("{} restarts: {disk:?}", name(id)),
            Step::GiveUp(node) => format!("{} is given up", name(node)),
            Step::Arrive => "the swap arrives".to_owned(),
        }
    }
}
