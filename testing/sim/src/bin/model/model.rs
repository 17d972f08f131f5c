//! The protocol as stateright sees it: where it begins, and which steps are possible when.

use protocol::datagram::Standing;
use protocol::trim::{Mark, still_counts};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{
    ClusterId, Configuration, Epoch, Incarnation, Point, ReplicaId, ReplicaSet, Settings, ShardId, Slot,
};

use crate::bounds::{Bounds, Recovery};
use crate::promises;
use crate::proposals::Proposals;
use crate::steps::{NodeStep, Step};
use crate::tree::{Log, Tree};
use crate::world::{Arbiter, Contents, Node, Reader, Role, Word, World};

/// Any shard would do.
pub const SHARD: ShardId = ShardId(0);

/// An entry goes in one of its epoch's first slots. Two are enough to have idle slots, and to use one twice.
const SLOTS: u64 = 2;

/// A mistake in the part that is modelled, beside those that [`Bug`] can plant. Each must break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A sealed replica goes on confirming.
    ConfirmAfterSeal,
    /// A replica returns the results that it worked out speculatively before the entry is on its disk.
    ResultsBeforeSync,
    /// A joiner that is short of the cut is admitted, and the cut made to fit it.
    JoinerLowersCut,
    /// An epoch uses again the slot of the cut, and not only those after it.
    StartAtTheCut,
    /// A reader takes a slot that every sequencer has closed empty to be empty for good.
    TrustClosedSlot,
    /// A reader takes an entry that is durable on one replica to be committed.
    TrustDurableEntry,
    /// A joiner applies whatever it fetches.
    JoinerAppliesAll,
    /// A restarted node fetches under its disk's configuration, before it has read the arbiter's.
    FetchBeforeReadingConfiguration,
    /// A member's disk that is short of the last cut catches up within the epoch.
    OldDiskCatchesUp,
    /// A disk that was filled during the epoch counts in a cold start.
    NewDiskIsTrusted,
    /// A joiner installs a checkpoint of a later epoch than it knows.
    CheckpointFromAnyEpoch,
    /// A node that gives up its disk keeps its incarnation.
    GivingUpKeepsIncarnation,
    /// Lifts the assumption: a disk may be rolled back although no member of the shard keeps a good one.
    NoGoodDisk,
}

pub struct Protocol {
    pub bounds: Bounds,
    pub proposals: Proposals,
    pub flaw: Option<Flaw>,
    #[cfg(test)]
    pub bug: Option<Bug>,
}

impl Protocol {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            bounds,
            proposals: Proposals::default(),
            flaw: None,
            #[cfg(test)]
            bug: None,
        }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn member_node_steps(&self, world: &World, me: ReplicaId, offer: &mut impl FnMut(NodeStep)) {
        let Node { role, memory: Contents { configuration, log, committed }, .. } = world.nodes[me.index()];
        let tree = &world.tree;
        if role == Role::Open {
            offer(NodeStep::Seal);
            let next = tree.first_after(log, tree.slot(committed)).and_then(|next| tree.last_of(next));
            if next.is_some_and(|entry| entry.is_answered() || Bug::AnswerBeforeCommit.is_planted()) {
                offer(NodeStep::Commit);
            }
        } else if !self.has(Flaw::ConfirmAfterSeal) {
            return;
        }
        let replicas = configuration.member_set();
        let merged = tree
            .iter()
            .find(|(_, it)| (it.follows, it.epoch, it.replicas) == (log, configuration.epoch, replicas));
        if let Some((longer, _)) = merged {
            offer(NodeStep::MakeDurable(longer));
        } else if tree.len() < self.bounds.entries.into() {
            // Rule 2 holds within an epoch only: whatever an earlier one closed, this one begins at its first slot.
            let logged = (tree.epoch(log) == configuration.epoch).then(|| tree.slot(log));
            let read = world.reader.filter(|it| it.epoch == configuration.epoch).map(|it| it.through);
            let closed = logged.max(read).unwrap_or_default();
            let slots = configuration.first_slot.0.max(closed.0 + 1)..configuration.first_slot.0 + SLOTS;
            slots.for_each(|slot| offer(NodeStep::Merge(Slot(slot))));
        }
    }

    /// What a replica may tell a reader. An empty entry of Rule 15 is an entry like any other.
    fn reads(&self, world: &World, me: ReplicaId, offer: &mut impl FnMut(NodeStep)) {
        let Node { role, memory: Contents { configuration, log, committed }, .. } = world.nodes[me.index()];
        if self.bounds.reads == 0 || world.reader.is_some() {
            return;
        }
        let (tree, epoch) = (&world.tree, configuration.epoch);
        let told = if self.has(Flaw::TrustDurableEntry) { log } else { committed };
        if told != Log::EMPTY {
            offer(NodeStep::Tell(Reader { log: told, through: tree.slot(told), epoch }));
        }
        let is_idle = log == committed && !tree.iter().any(|(_, it)| (it.follows, it.epoch) == (log, epoch));
        if self.has(Flaw::TrustClosedSlot) && role == Role::Open && is_idle {
            offer(NodeStep::Tell(Reader {
                log,
                through: configuration.first_slot.max(tree.slot(log)),
                epoch,
            }));
        }
    }

    /// A source is chosen by a report that may be stale, and answers as whatever it has since become.
    /// So here any peer will do.
    fn joiner_node_steps(&self, world: &World, me: ReplicaId, offer: &mut impl FnMut(NodeStep)) {
        let node = &world.nodes[me.index()];
        for from in self.bounds.replicas().without(me).iter() {
            let source = &world.nodes[from.index()];
            if source.role == Role::Empty || world.forked.contains(from) || node.is_blind() {
                continue;
            }
            if node.role == Role::Empty {
                let is_known = |&log: &Log| {
                    world.tree.epoch(log) <= node.memory.configuration.epoch
                        || self.has(Flaw::CheckpointFromAnyEpoch)
                };
                // A checkpoint is published together with its configuration, which matters if the arbiter can forget
                // that.
                let may_forget = self.bounds.recover == Some(Recovery::RebuildConfiguration);
                let is_unsynced = may_forget && source.disk.configuration != source.memory.configuration;
                let newest = if is_unsynced { source.disk.committed } else { source.memory.committed };
                let checkpoints = world.tree.beginnings(newest).filter(is_known);
                checkpoints.for_each(|log| offer(NodeStep::Install(log)));
            } else if source.memory.configuration.epoch == node.memory.configuration.epoch
                && !self.may_be_too_old(world, me)
            {
                offer(NodeStep::Fetch(from));
            }
        }
    }

    /// `Fetched::keep_committed`. The call was made by this process, before the epoch that it now knows.
    fn late_replies(&self, world: &World, me: ReplicaId, offer: &mut impl FnMut(NodeStep)) {
        let node = &world.nodes[me.index()];
        if node.role == Role::Joiner && node.has_yet_to_see.is_none() && !world.damaged.contains(me) {
            let Contents { configuration, log, .. } = node.memory;
            let committed =
                world.tree.iter().filter(|(_, it)| it.was_applied && it.epoch < configuration.epoch);
            let next = committed.filter(|(_, it)| it.follows == log);
            let mark = |log| Mark { epoch: world.tree.epoch(log), point: world.tree.point(log) };
            let counting =
                next.map(|(longer, _)| longer).filter(|&it| still_counts(&configuration, mark(it)));
            counting.for_each(|longer| offer(NodeStep::FetchLate(longer)));
        }
    }

    /// `Node::may_be_too_old`.
    fn may_be_too_old(&self, world: &World, me: ReplicaId) -> bool {
        let Node { memory: Contents { configuration, log, .. }, born_in, has_yet_to_see, .. } =
            world.nodes[me.index()];
        let is_short = world.tree.slot(log) < configuration.last_cut().slot;
        let is_old = configuration.members.contains_key(&me) && born_in < configuration.epoch && is_short;
        (has_yet_to_see.is_some() && !self.has(Flaw::FetchBeforeReadingConfiguration))
            || (is_old && !self.has(Flaw::OldDiskCatchesUp))
    }

    fn faults(&self, world: &World, me: ReplicaId, offer: &mut impl FnMut(NodeStep)) {
        let node = &world.nodes[me.index()];
        if world.restarts() >= self.bounds.restarts.into() {
            return;
        }
        offer(NodeStep::Restart { has_written: false });
        if node.disk != node.memory {
            offer(NodeStep::Restart { has_written: true });
        }
        if world.bad_disks >= self.bounds.bad_disks || node.role == Role::Empty {
            return;
        }
        // The assumption: a shard may lose every disk, but if one hides its loss, some member's must be good.
        let members = world.configuration().member_set();
        let may_hide = !(members - world.damaged).without(me).is_empty() || self.has(Flaw::NoGoodDisk);
        if !may_hide && !(members & world.rolled_back).without(me).is_empty() {
            return;
        }
        offer(NodeStep::Wipe);
        if node.role == Role::Joiner && node.has_yet_to_see.is_none() {
            offer(NodeStep::GiveUp);
        }
        // The assumption: no disk hides its loss in a run in which the arbiter loses its configuration.
        if self.bounds.recover == Some(Recovery::RebuildConfiguration) {
            return;
        }
        let logs = world.tree.iter().map(|(log, _)| log);
        let logs = logs.chain([Log::EMPTY]).filter(|&log| may_hide || self.is_plainly_old(world, log));
        logs.for_each(|log| offer(NodeStep::RollBack(log)));
    }

    /// Whether a disk that is rolled back to `log` shows it, by being short of the last cut.
    pub fn is_plainly_old(&self, world: &World, log: Log) -> bool {
        !world.tree.begins_with(log, Log::at(world.configuration().last_cut()))
    }

    /// Stateright calls from threads of its own, and a bug is planted in one thread.
    fn plant(&self) {
        #[cfg(test)]
        types::planted::plant(self.bug);
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (replicas, incarnation) = (self.bounds.replicas(), Incarnation(0));
        let genesis = self.proposals.share(Configuration::genesis(
            ClusterId(1),
            SHARD,
            Settings::default(),
            types::HashKey::new([1; 16]),
        ));
        let standing = Standing::Joining { durable: Point::default(), ready: true, trusted: true };
        let words = replicas.iter().map(|from| Word { from, incarnation, epoch: Epoch(0), standing });
        let first =
            self.proposals(genesis, words.collect(), None).iter().find(|it| it.member_set() == replicas);
        let memory = Contents::empty(*first.expect("a new cluster can begin with all its nodes"));
        let node = Node {
            incarnation,
            role: Role::Open,
            memory,
            disk: memory,
            ledger: Log::EMPTY,
            born_in: Epoch(0),
            has_yet_to_see: None,
        };
        vec![World {
            records: vec![memory.configuration],
            nodes: vec![node; replicas.len()],
            tree: Tree::default(),
            words: Vec::new(),
            bad_disks: 0,
            damaged: ReplicaSet::EMPTY,
            rolled_back: ReplicaSet::EMPTY,
            forked: ReplicaSet::EMPTY,
            consent: None,
            reader: None,
            arbiter: Arbiter::Intact,
            awaiting_old_arbiter: ReplicaSet::EMPTY,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.plant();
        let mut proposals: &[_] = &[];
        if self.can_end_epoch(world) {
            let behind = self.bounds.replicas().iter().filter_map(|node| self.word_of(world, node));
            let words =
                behind.filter(|word| word.epoch != world.configuration().epoch).chain(world.words.clone());
            proposals = self.proposals(world.configuration(), words.collect(), world.consent);
        }
        // A swap of long ago may be delivered again, or only now.
        if !world.is_configuration_lost() {
            steps.extend(
                proposals.iter().chain(&world.records).map(|&configuration| Step::Swap(configuration)),
            );
        }
        self.operator_steps(world, &mut |step| steps.push(Step::Operator(step)));

        for (me, node) in self.bounds.replicas().iter().zip(&world.nodes) {
            if world.forked.contains(me) {
                continue;
            }
            let mut offer = |node_step| steps.push(Step::By(me, node_step));
            let lost_swaps = if Bug::AssumeSwapWon.is_planted() { proposals } else { &[] };
            let oldest = node.has_yet_to_see.unwrap_or(node.memory.configuration.epoch.next());
            let newer = world.records_on_their_way(me).chain(lost_swaps).filter(|it| it.epoch >= oldest);
            newer.for_each(|&configuration| offer(NodeStep::Learn(configuration)));
            match node.role {
                Role::Open | Role::Sealed => self.member_node_steps(world, me, &mut offer),
                Role::Empty | Role::Joiner => self.joiner_node_steps(world, me, &mut offer),
            }
            self.late_replies(world, me, &mut offer);
            self.reads(world, me, &mut offer);
            self.faults(world, me, &mut offer);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        self.plant();
        self.take(world, step).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }

    fn format_action(&self, step: &Step) -> String {
        promises::describe(*step)
    }
}
