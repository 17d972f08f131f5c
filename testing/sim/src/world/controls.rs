//! Faults with nothing left to chance, for scripts, and what a script may observe.

use std::time::Duration;

use protocol::Event;
use types::{MemberId, NodeId};

use super::disk::DiskTrouble;
use super::folders::Folders;
use super::links::RETRANSMISSION_TIMEOUT;
use super::{Party, Roles, World};
use crate::failure::Step;
use crate::probe::Probe;

/// Something that an operator could see.
#[derive(Debug)]
pub enum Observation {
    /// The arbiter has stored a configuration that names these processes.
    Epoch(Box<Roles>),
    Event(MemberId, Event),
}

impl Observation {
    pub fn epoch(&self) -> Option<&Roles> {
        if let Self::Epoch(roles) = self { Some(roles) } else { None }
    }
}

/// What is wrong with one direction of one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkFaults {
    /// Neither datagrams nor calls pass.
    pub is_cut: bool,
    pub delay: Duration,
    pub call_delay: Duration,
    /// Whether a copy of each datagram is kept, to arrive once more when the script says.
    pub is_recorded: bool,
    /// Datagrams of more bytes than this are lost, but no more than `drops_in_a_row` of them running.
    pub drops_over: usize,
    pub drops_in_a_row: u32,
    dropped: u32,
    pub bottleneck: Option<Bottleneck>,
}

/// A site that loses so many in a hundred of the packets that leave it, and of those that come to it.
#[derive(Clone, Copy, Debug)]
pub struct LossySite {
    pub site: u16,
    pub outward: u32,
    pub inward: u32,
}

/// A path that carries only so much, behind a queue. When that overflows, the path takes nothing for a while, like a tunnel
/// over TCP that waits to retransmit.
#[derive(Clone, Copy, Debug)]
pub struct Bottleneck {
    bytes_per_s: u64,
    queue_bytes: u64,
    /// When all that is queued will have left.
    idle_at: Duration,
    stalled_until: Duration,
}

impl Bottleneck {
    pub fn new(bytes_per_s: u64, queue_bytes: u64) -> Self {
        Self { bytes_per_s, queue_bytes, idle_at: Duration::ZERO, stalled_until: Duration::ZERO }
    }

    /// How long a datagram waits here, unless it is lost.
    pub(super) fn pass(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        let time_for = |bytes| Duration::from_nanos(bytes * 1_000_000_000 / self.bytes_per_s);
        let wait = self.idle_at.saturating_sub(now) + time_for(bytes as u64);
        if wait > time_for(self.queue_bytes) {
            self.stalled_until = now + RETRANSMISSION_TIMEOUT;
        }
        (now >= self.stalled_until).then(|| {
            self.idle_at = now + wait;
            wait
        })
    }
}

impl LinkFaults {
    /// Whether the next datagram, of this size, is lost.
    pub(super) fn drops(&mut self, bytes: usize) -> bool {
        let is_dropped = bytes > self.drops_over && self.dropped < self.drops_in_a_row;
        self.dropped = if is_dropped { self.dropped + 1 } else { 0 };
        is_dropped || self.is_cut
    }
}

impl World {
    /// These last until the world is healed.
    pub fn link_faults(&mut self, from: NodeId, to: NodeId) -> &mut LinkFaults {
        &mut self.hosts[from].links[to]
    }

    /// Unlike the network layer's cut, this leaves the node's other calls as quick as ever.
    pub fn set_reaches_arbiter(&mut self, node: NodeId, reaches: bool) {
        self.repair_voters_links(Party::Process(node));
        for voter in self.parameters.voter_ids().filter(|_| !reaches) {
            self.cut_voter(voter, Party::Process(node));
        }
    }

    /// Changes `min_copies` in the machine's cluster file, which a running process follows.
    pub fn set_min_copies(&mut self, node: NodeId, copies: u8) {
        self.hosts[node].min_copies = copies;
        self.hand_now(node, router::Input::MinCopies(copies));
    }

    /// Stops the process, and gives its name to a new host with an empty disk.
    pub fn move_to_new_host(&mut self, node: NodeId) -> Step {
        self.hosts[node].moves += 1;
        self.destroy(node)
    }

    /// The operator tells the shard's replicas that the disk of `node` is gone.
    pub fn give_up(&mut self, node: NodeId) {
        let MemberId { shard, replica } = self.as_replica(node);
        let epoch = self.configuration(shard).epoch;
        self.checker.copies[shard.index()].note_loss(node);
        for holder in self.roles(shard).holders.iter() {
            if let Some(holder) = self.core(holder) {
                holder.give_up(MemberId { shard, replica }, epoch);
                holder.give_up(MemberId { shard, replica: replica.as_witness() }, epoch);
            }
        }
    }

    /// Whether the probe would be in the tally if the run ended now.
    pub fn has_reached(&self, probe: Probe) -> bool {
        if probe == Probe::ExcusedBySkew {
            return matches!(self.checker.check_histories(), Ok(true));
        }
        let mut tally = self.tally.clone();
        self.hosts.iter().flat_map(|host| &host.process).for_each(|it| it.add_counters_to(&mut tally));
        tally.has_reached(probe)
    }

    pub fn serves_gateways(&self, process: NodeId) -> bool {
        self.hosts[process].process.as_ref().is_some_and(|it| it.core.is_serving())
    }

    pub fn disk_trouble(&mut self, node: NodeId) -> &mut DiskTrouble {
        &mut self.hosts[node].trouble
    }

    /// The node's disk, on which it may from now on find damage without failing a check.
    pub fn disk_to_damage(&mut self, node: NodeId) -> &Folders {
        self.hosts[node].wear.was_ever_harmed = true;
        self.disk(node)
    }

    /// Has the node stand still for `span` whenever it begins an epoch, until the world is healed.
    pub fn stall_at_epochs(&mut self, node: NodeId, span: Duration) {
        self.hosts[node].stall_at_epochs = Some(span);
    }

    /// Makes the node's ledger take `span` over each command.
    pub fn slow_ledger(&mut self, node: NodeId, span: Duration) {
        self.hosts[node].slow_command = Some(span);
    }

    /// Sets every process's and voter's wall clock to the true time.
    pub fn set_clocks_exactly(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.clock.set_exactly());
        self.arbiter.voters.iter_mut().for_each(|voter| voter.clock.set_exactly());
    }

    /// Steps the node's wall clock to `nanos` ahead of where it would be.
    pub fn set_wall_clock(&mut self, node: NodeId, nanos: i64) {
        self.hosts[node].clock.wall_step = nanos;
    }
}
