//! What each step does. Each method names the code in `crates/protocol` that it stands for.

use protocol::datagram::Standing;
use protocol::trim::{Mark, trim};
use types::planted::Bug;
use types::{Epoch, Incarnation, ReplicaId, ReplicaSet, Slot};

use crate::model::{Flaw, Protocol};
use crate::operator::OperatorStep;
use crate::tree::{Entry, Log};
use crate::world::{Contents, Node, Reader, Role, Shared, Word, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A proposal reaches the arbiter, whether or not its proposer still lives.
    Swap(Shared),
    By(ReplicaId, NodeStep),
    Operator(OperatorStep),
}

/// What one node does, or suffers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeStep {
    /// It is the first to merge a slot that has a command. It syncs and confirms the entry.
    Merge(Slot),
    /// It syncs and confirms an entry that another replica merged first.
    MakeDurable(Log),
    Commit,
    Seal,
    /// It tells a reader how far the shard has got.
    Tell(Reader),
    /// A reply from the arbiter arrives, perhaps late.
    Learn(Shared),
    /// It takes the source's next entry, if there is one, and the source's commit mark.
    Fetch(ReplicaId),
    /// It takes a committed entry from a reply that was made in an earlier epoch.
    FetchLate(Log),
    /// It fills its disk from a checkpoint.
    Install(Log),
    /// It clears its disk, because its source's log does not reach back or is corrupted.
    GiveUp,
    Restart {
        has_written: bool,
    },
    /// It restarts with a disk that is empty or damaged.
    Wipe,
    /// It restarts with an old image of its disk.
    RollBack(Log),
}

impl Protocol {
    pub fn take(&self, world: &World, step: Step) -> Option<World> {
        match step {
            Step::Swap(configuration) => {
                configuration.succeeds(&world.configuration()).then_some(())?;
                let records = [&world.records[..], &[configuration]].concat();
                let (words, damaged, rolled_back) = (Vec::new(), ReplicaSet::EMPTY, ReplicaSet::EMPTY);
                let mut next = World { records, words, damaged, rolled_back, ..world.clone() };
                for (log, entry) in next.tree.iter_mut() {
                    entry.is_given_up &= !world.tree.begins_with(Log::at(configuration.last_cut()), log);
                }
                Some(next)
            }
            Step::Operator(step) => Some(self.operate(world, step)),
            Step::By(me, node_step) => {
                let mut next = world.clone();
                let mut transition =
                    Transition { protocol: self, me, node: world.nodes[me.index()], world: &mut next };
                transition.act(node_step);
                next.nodes[me.index()] = transition.node;
                self.speak(&mut next, me);
                Some(next)
            }
        }
    }

    pub fn can_end_epoch(&self, world: &World) -> bool {
        world.configuration().epoch.0 < self.bounds.epochs.into()
    }

    /// `Node::refresh_report`. An open member's word changes no plan, so it is left out.
    pub fn word_of(&self, world: &World, from: ReplicaId) -> Option<Word> {
        if world.forked.contains(from) {
            return None;
        }
        let Node { incarnation, role, memory, born_in, .. } = world.nodes[from.index()];
        let (epoch, durable) = (memory.configuration.epoch, world.tree.point(memory.log));
        let trusted = born_in < epoch || self.has(Flaw::NewDiskIsTrusted);
        let standing = match role {
            // A cold start goes on beside a damaged folder, so that allows all that a blank one does.
            Role::Empty => Standing::Damaged,
            Role::Joiner => Standing::Joining { durable, ready: true, trusted },
            Role::Open => return None,
            Role::Sealed => Standing::Sealed { durable },
        };
        Some(Word { from, incarnation, epoch, standing })
    }

    pub fn speak(&self, world: &mut World, me: ReplicaId) {
        let matters = |word: &Word| word.epoch == world.configuration().epoch && !world.words.contains(word);
        if let Some(word) = self.word_of(world, me).filter(matters).filter(|_| self.can_end_epoch(world)) {
            world.words.insert(world.words.partition_point(|earlier| earlier.from <= me), word);
        }
    }
}

/// One node in the middle of a step.
struct Transition<'a> {
    protocol: &'a Protocol,
    world: &'a mut World,
    me: ReplicaId,
    node: Node,
}

impl Transition<'_> {
    fn act(&mut self, node_step: NodeStep) {
        let memory = self.node.memory;
        if matches!(node_step, NodeStep::Restart { .. } | NodeStep::Wipe | NodeStep::RollBack(_)) {
            // A process's calls end with it.
            self.world.awaiting_old_arbiter = self.world.awaiting_old_arbiter.without(self.me);
        }
        match node_step {
            NodeStep::Merge(slot) => self.merge(slot),
            NodeStep::MakeDurable(log) => self.make_durable(log),
            NodeStep::Commit => {
                let next = self.world.tree.first_after(memory.log, self.world.tree.slot(memory.committed));
                self.commit(self.world.tree.slot(next.expect("there is an entry to commit")));
            }
            NodeStep::Seal => (self.node.role, self.node.disk) = (Role::Sealed, memory),
            NodeStep::Tell(reader) => self.world.reader = Some(reader),
            NodeStep::Learn(configuration) => {
                self.node.has_yet_to_see = None;
                self.adopt(configuration);
            }
            NodeStep::Fetch(source) => self.fetch(self.world.nodes[source.index()].memory),
            NodeStep::FetchLate(log) => {
                self.append(log);
                self.commit(self.world.tree.slot(log));
            }
            NodeStep::Install(log) => {
                let contents = Contents { log, committed: log, ..memory };
                self.node.born_in = memory.configuration.epoch;
                self.resume(contents);
            }
            NodeStep::GiveUp => {
                if !self.protocol.has(Flaw::GivingUpKeepsIncarnation) {
                    self.reincarnate();
                }
                self.lose_disk(memory.configuration);
            }
            NodeStep::Restart { has_written } => {
                self.restart(if has_written { memory } else { self.node.disk })
            }
            NodeStep::Wipe => {
                self.reincarnate();
                self.lose_disk(self.world.configuration());
                self.start_empty();
            }
            NodeStep::RollBack(log) => {
                let then = self.world.records.iter().find(|it| it.epoch >= self.world.tree.epoch(log));
                let configuration = then.copied().unwrap_or(memory.configuration);
                if !self.protocol.is_plainly_old(self.world, log) {
                    self.world.rolled_back = self.world.rolled_back.with(self.me);
                }
                self.lose_disk(configuration);
                self.node.role = Role::Joiner;
                self.restart(Contents { configuration, log, committed: Log::EMPTY });
            }
        }
    }

    /// The command is taken to have been sent as late as it could be: after every answer so far, but for those
    /// of this epoch's later slots, which no sequencer gives before this one is closed.
    fn merge(&mut self, slot: Slot) {
        let Contents { configuration, log, .. } = self.node.memory;
        let is_later = |it: &Entry| {
            it.is_answered() && !it.is_given_up && it.epoch != configuration.epoch && it.slot >= slot
        };
        let entry = Entry {
            follows: log,
            epoch: configuration.epoch,
            slot,
            replicas: configuration.member_set(),
            confirmed: ReplicaSet::EMPTY,
            was_applied: false,
            is_out_of_order: self.world.tree.iter().any(|(_, entry)| is_later(entry)),
            is_given_up: false,
        };
        let longer = self.world.tree.push(entry);
        self.make_durable(longer);
    }

    /// `OpenEpoch::make_durable`, and `Replica::apply_speculatively`. Results count as a confirmation, and leave with
    /// it.
    fn make_durable(&mut self, log: Log) {
        if self.protocol.has(Flaw::ResultsBeforeSync) {
            self.node.memory.log = log;
        } else {
            self.append(log);
        }
        self.node.ledger = log;
        let entry = self.world.tree.last_of_mut(log);
        entry.confirmed = entry.confirmed.with(self.me);
    }

    fn append(&mut self, log: Log) {
        self.node.memory.log = log;
        self.node.disk = self.node.memory;
    }

    /// `Replica::commit`, and `Replica::apply`.
    fn commit(&mut self, slot: Slot) {
        let (tree, memory) = (&mut self.world.tree, &mut self.node.memory);
        while let Some(next) = tree.first_after(tree.up_to(memory.log, slot), tree.slot(memory.committed)) {
            tree.last_of_mut(next).was_applied = true;
            memory.committed = next;
        }
        if tree.begins_with(memory.committed, self.node.ledger) {
            self.node.ledger = memory.committed;
        }
    }

    /// `CatchUp::handle_log_range`, and `CatchUp::advance`.
    fn fetch(&mut self, source: Contents) {
        let (tree, own) = (&self.world.tree, self.node.memory.log);
        let committed =
            tree.slot(if self.protocol.has(Flaw::JoinerAppliesAll) { source.log } else { source.committed });
        match tree.first_after(source.log, tree.slot(own)) {
            Some(next) if tree.last_of(next).is_some_and(|entry| entry.follows == own) => self.append(next),
            None if tree.slot(source.log) < tree.slot(own) || source.log == own => {}
            _ => return self.stop_as_forked(),
        }
        self.commit(committed);
    }

    /// `Node::adopt`.
    fn adopt(&mut self, configuration: Shared) {
        self.node.memory.configuration = configuration;
        if self.node.role == Role::Empty {
            self.node.disk = self.node.memory;
            return;
        }
        let is_named = configuration.names(self.me, self.node.incarnation);
        if is_named || !Bug::NoTrimming.is_planted() {
            self.trim();
        }
        let cut = configuration.last_cut();
        if is_named && self.node.memory.log != Log::at(cut) {
            self.stop_as_forked();
        }
        self.node.role = if is_named { Role::Open } else { Role::Joiner };
    }

    /// `Replica::trim`, around the real decision.
    fn trim(&mut self) {
        let (tree, Contents { configuration, log, committed }) = (&self.world.tree, self.node.memory);
        let mark = |log| Mark { epoch: tree.epoch(log), point: tree.point(log) };
        let mut tail: Vec<Mark> = tree.beginnings(log).take_while(|&it| it != committed).map(mark).collect();
        tail.reverse();
        match trim(&configuration, self.me, mark(committed), tree.slot(committed), tail.into_iter()) {
            Ok(trimmed) => {
                self.node.memory.log = Log::at(trimmed.keep);
                if !Bug::NoUndo.is_planted() {
                    self.node.ledger = tree.up_to(self.node.ledger, trimmed.keep.slot);
                }
                self.commit(trimmed.committed);
            }
            Err(_) => self.stop_as_forked(),
        }
    }

    fn restart(&mut self, disk: Contents) {
        self.reincarnate();
        if self.node.role == Role::Empty {
            return self.start_empty();
        }
        if let Some(&old) =
            disk.configuration.members.get(&self.me).filter(|_| Bug::RestartKeepsMembership.is_planted())
        {
            self.node.incarnation = old;
        }
        self.node.has_yet_to_see =
            Some(self.world.configuration().epoch).filter(|&now| now > disk.configuration.epoch);
        self.resume(disk);
    }

    /// A process with no usable disk does nothing until it has read the arbiter's configuration. While there is none,
    /// it has at best an old one that it salvaged.
    fn start_empty(&mut self) {
        let is_lost = self.world.is_configuration_lost();
        self.node.has_yet_to_see = is_lost.then(|| self.world.configuration().epoch);
        self.adopt(if is_lost { self.world.records[0] } else { self.world.configuration() });
    }

    fn stop_as_forked(&mut self) {
        self.world.forked = self.world.forked.with(self.me);
    }

    /// `Node::resume`.
    fn resume(&mut self, disk: Contents) {
        (self.node.role, self.node.memory, self.node.disk) = (Role::Joiner, disk, disk);
        self.node.ledger = disk.committed;
        self.adopt(disk.configuration);
    }

    fn reincarnate(&mut self) {
        self.node.incarnation = Incarnation(self.node.incarnation.0 + 1);
    }

    fn lose_disk(&mut self, configuration: Shared) {
        let (role, memory, born_in) = (Role::Empty, Contents::empty(configuration), Epoch(0));
        self.node = Node {
            role,
            memory,
            disk: memory,
            ledger: Log::EMPTY,
            born_in,
            has_yet_to_see: None,
            ..self.node
        };
        self.world.bad_disks += 1;
        self.world.damaged = self.world.damaged.with(self.me);
    }
}
