//! What each step does. Each method names the code in `crates/protocol` that it stands for.

use protocol::datagram::Standing;
use protocol::trim::{Mark, trim};
use types::planted::Bug;
use types::{ArbiterRequest, Epoch, Incarnation, NodeId, NodeSet, Slot};

use crate::model::{Flaw, Protocol};
use crate::operator::OperatorStep;
use crate::tree::{Entry, Log};
use crate::world::{Contents, Node, Role, Shared, Word, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A proposal reaches the arbiter, whether or not its proposer still lives.
    Swap(Shared),
    By(NodeId, Deed),
    Operator(OperatorStep),
}

/// What one node does, or suffers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deed {
    /// It is the first to merge a slot that has a command. It holds and confirms the entry.
    Merge(Slot),
    /// It holds and confirms an entry that another copy merged first.
    Hold(Log),
    Commit,
    Seal,
    /// A reply from the arbiter arrives, perhaps late.
    Learn(Shared),
    /// It takes the source's next entry, if there is one, and the source's commit mark.
    Fetch(NodeId),
    /// It takes a committed entry from a reply that was made in an earlier epoch.
    FetchLate(Log),
    /// It fills its disk from a checkpoint.
    Install(Log),
    /// It clears its disk, because its source's log does not reach back or has rotted.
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
            Step::Swap(record) => {
                arbiter::decide(&world.record(), &ArbiterRequest::Swap(record.0.clone()))?;
                let records = [&world.records[..], &[record]].concat();
                let (words, damaged, rolled_back) = (Vec::new(), NodeSet::EMPTY, NodeSet::EMPTY);
                let mut next = World { records, words, damaged, rolled_back, ..world.clone() };
                for (log, entry) in next.tree.iter_mut() {
                    entry.is_given_up &= !world.tree.begins_with(Log::at(record.last_cut(entry.shard)), log);
                }
                Some(next)
            }
            Step::Operator(step) => Some(self.operate(world, step)),
            Step::By(me, deed) => {
                let mut next = world.clone();
                let mut turn = Turn { protocol: self, me, node: world.nodes[me.index()], world: &mut next };
                turn.act(deed);
                next.nodes[me.index()] = turn.node;
                self.speak(&mut next, me);
                Some(next)
            }
        }
    }

    pub fn can_end_epoch(&self, world: &World) -> bool {
        world.record().epoch.0 < self.bounds.epochs.into()
    }

    /// `Node::refresh_report`. An open member's word changes no plan, so it is left out.
    pub fn word_of(&self, world: &World, from: NodeId) -> Option<Word> {
        if world.forked.contains(from) {
            return None;
        }
        let Node { incarnation, role, memory, born_in, .. } = world.nodes[from.index()];
        let (epoch, held) = (memory.record.epoch, world.tree.point(memory.log));
        let believable = born_in < epoch || self.has(Flaw::NewDiskIsBelievable);
        let standing = match role {
            Role::Bare => Standing::Bare,
            Role::Joiner => Standing::Joining { held, ready: true, believable },
            Role::Open => return None,
            Role::Sealed => Standing::Sealed { held },
        };
        Some(Word { from, incarnation, epoch, standing })
    }

    pub fn speak(&self, world: &mut World, me: NodeId) {
        let matters = |word: &Word| word.epoch == world.record().epoch && !world.words.contains(word);
        if let Some(word) = self.word_of(world, me).filter(matters).filter(|_| self.can_end_epoch(world)) {
            world.words.insert(world.words.partition_point(|earlier| earlier.from <= me), word);
        }
    }
}

/// One node in the middle of a deed.
struct Turn<'a> {
    protocol: &'a Protocol,
    world: &'a mut World,
    me: NodeId,
    node: Node,
}

impl Turn<'_> {
    fn act(&mut self, deed: Deed) {
        let memory = self.node.memory;
        if matches!(deed, Deed::Restart { .. } | Deed::Wipe | Deed::RollBack(_)) {
            // A process's calls end with it.
            self.world.awaiting_old_arbiter = self.world.awaiting_old_arbiter.without(self.me);
        }
        match deed {
            Deed::Merge(slot) => self.merge(slot),
            Deed::Hold(log) => self.hold(log),
            Deed::Commit => {
                let next = self.world.tree.first_after(memory.log, self.world.tree.slot(memory.committed));
                self.commit(self.world.tree.slot(next.expect("there is an entry to commit")));
            }
            Deed::Seal => (self.node.role, self.node.disk) = (Role::Sealed, memory),
            Deed::Learn(record) => {
                self.node.has_yet_to_see = None;
                self.adopt(record);
            }
            Deed::Fetch(source) => self.fetch(self.world.nodes[source.index()].memory),
            Deed::FetchLate(log) => {
                self.append(log);
                self.commit(self.world.tree.slot(log));
            }
            Deed::Install(log) => {
                let contents = Contents { log, committed: log, ..memory };
                self.node.born_in = memory.record.epoch;
                self.resume(contents);
            }
            Deed::GiveUp => {
                if !self.protocol.has(Flaw::GivingUpKeepsIncarnation) {
                    self.reincarnate();
                }
                self.lose_disk(memory.record);
            }
            Deed::Restart { has_written } => self.restart(if has_written { memory } else { self.node.disk }),
            Deed::Wipe => {
                self.reincarnate();
                self.lose_disk(self.world.record());
                self.start_bare();
            }
            Deed::RollBack(log) => {
                let then = self.world.records.iter().find(|it| it.epoch >= self.world.tree.epoch(log));
                let record = then.copied().unwrap_or(memory.record);
                if !self.protocol.is_plainly_old(self.world, self.me, log) {
                    self.world.rolled_back = self.world.rolled_back.with(self.me);
                }
                self.lose_disk(record);
                self.node.role = Role::Joiner;
                self.restart(Contents { record, log, committed: Log::EMPTY });
            }
        }
    }

    /// The command is taken to have been sent as late as it could be: after every answer so far, but for those
    /// of this epoch's later slots, which no lane gives before this one is closed.
    fn merge(&mut self, slot: Slot) {
        let (grid, Contents { record, log, .. }) = (self.protocol.bounds.grid, self.node.memory);
        let shard = grid.shard_of(self.me);
        let is_later =
            |it: &Entry| it.is_answered() && !it.is_given_up && it.epoch != record.epoch && it.slot >= slot;
        let entry = Entry {
            follows: log,
            shard,
            epoch: record.epoch,
            slot,
            copies: record.member_set() & grid.copies_of(shard),
            confirmed: NodeSet::EMPTY,
            was_applied: false,
            is_out_of_order: self.world.tree.iter().any(|(_, entry)| is_later(entry)),
            is_given_up: false,
        };
        let longer = self.world.tree.push(entry);
        self.hold(longer);
    }

    /// `OpenEpoch::hold`, and `ShardCopy::apply_ahead`. Results count as a confirmation, and leave with it.
    fn hold(&mut self, log: Log) {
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

    /// `ShardCopy::commit`, and `ShardCopy::apply`.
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

    /// `CatchUp::handle_stretch`, and `CatchUp::advance`.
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
    fn adopt(&mut self, record: Shared) {
        self.node.memory.record = record;
        if self.node.role == Role::Bare {
            self.node.disk = self.node.memory;
            return;
        }
        let is_named = record.names(self.me, self.node.incarnation);
        if is_named || !Bug::NoTrimming.is_planted() {
            self.trim();
        }
        let cut = record.last_cut(self.protocol.bounds.grid.shard_of(self.me));
        if is_named && self.node.memory.log != Log::at(cut) {
            self.stop_as_forked();
        }
        self.node.role = if is_named { Role::Open } else { Role::Joiner };
    }

    /// `ShardCopy::trim`, around the real decision.
    fn trim(&mut self) {
        let (tree, Contents { record, log, committed }) = (&self.world.tree, self.node.memory);
        let mark = |log| Mark { epoch: tree.epoch(log), point: tree.point(log) };
        let mut tail: Vec<Mark> = tree.beginnings(log).take_while(|&it| it != committed).map(mark).collect();
        tail.reverse();
        let shard = self.protocol.bounds.grid.shard_of(self.me);
        match trim(&record, shard, mark(committed), tree.slot(committed), tail.into_iter()) {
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
        if self.node.role == Role::Bare {
            return self.start_bare();
        }
        if let Some(&old) =
            disk.record.members.get(&self.me).filter(|_| Bug::RestartKeepsMembership.is_planted())
        {
            self.node.incarnation = old;
        }
        self.node.has_yet_to_see = Some(self.world.record().epoch).filter(|&now| now > disk.record.epoch);
        self.resume(disk);
    }

    /// A process with no usable disk does nothing until it has read the arbiter's record. While there is none, it
    /// has at best an old one that it salvaged.
    fn start_bare(&mut self) {
        let is_lost = self.world.is_record_lost();
        self.node.has_yet_to_see = is_lost.then(|| self.world.record().epoch);
        self.adopt(if is_lost { self.world.records[0] } else { self.world.record() });
    }

    fn stop_as_forked(&mut self) {
        self.world.forked = self.world.forked.with(self.me);
    }

    /// `Node::resume`.
    fn resume(&mut self, disk: Contents) {
        (self.node.role, self.node.memory, self.node.disk) = (Role::Joiner, disk, disk);
        self.node.ledger = disk.committed;
        self.adopt(disk.record);
    }

    fn reincarnate(&mut self) {
        self.node.incarnation = Incarnation(self.node.incarnation.0 + 1);
    }

    fn lose_disk(&mut self, record: Shared) {
        let (role, memory, born_in) = (Role::Bare, Contents::empty(record), Epoch(0));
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
