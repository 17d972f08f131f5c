//! A machine, and the lives of the process on it.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{CallId, Config, Node, Now, TransferReply, TransferRequest};
use rand::Rng;
use storage::{Done, Identity, MemoryDisk, Store, StoreError};
use types::fault_injection::{ClockLayer, Faults, NetworkLayer};
use types::{ArbiterReply, Grid, NodeId, Point, Settings, ShardId, Slot};

use super::controls::LinkFaults;
use super::damage::Wear;
use super::disk::DiskTrouble;
use super::nemesis::FaultTrigger;
use super::router::{Line, Router};
use super::{CLUSTER, World, WorldEvent};
use crate::Trace;
use crate::checker::HeardClocks;
use crate::clock::Clock;
use crate::event_queue::EventQueue;
use crate::failure::Step;
use crate::parameters::Parameters;
use crate::random_source::RandomSource;

/// One life of a node. What was meant for an earlier life never reaches a later one, except for datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pid {
    pub node: NodeId,
    life: u32,
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// The kernel closes its connections, and keeps its unsynced writes.
    Killed,
    /// Nobody is told, and some unsynced writes are lost.
    PowerCut,
}

/// What outlives a process.
pub struct Host {
    pub clock: Clock,
    pub disk: MemoryDisk,
    pub trouble: DiskTrouble,
    pub wear: Wear,
    pub faults: Faults,
    pub sends_stragglers: bool,
    /// Its datagrams are lost from this size on.
    pub black_hole: Option<usize>,
    /// Its process loses the core for up to this long, after one turn in two.
    pub starvation: Option<Duration>,
    /// Its process stands still for this long whenever it begins an epoch.
    pub stall_at_epochs: Option<Duration>,
    /// Its links to the other nodes, by node.
    pub links: Vec<LinkFaults>,
    pub reaches_arbiter: bool,
    pub has_power: bool,
    /// How many replicas its cluster file has.
    pub replicas: u8,
    /// What its ledger is built with. A sound machine has the cluster's.
    pub ledger_settings: Settings,
    pub process: Option<Process>,
    lives: u32,
}

/// Something that waits for a process's next turn.
pub enum Input {
    Datagram(NodeId, Vec<u8>),
    Disk(Box<Done>),
    Arbiter(Box<ArbiterReply>),
    Call(Pid, CallId, TransferRequest),
    Reply(CallId, Option<Box<TransferReply>>),
    FromGateway(Line, Vec<u8>),
    HungUp(Line),
    /// A read that the scenario puts to this very node.
    Examination,
}

/// A node's core, with what its driver keeps.
pub struct Process {
    pub pid: Pid,
    pub started: Duration,
    pub core: Node,
    pub store: Store<MemoryDisk>,
    pub clock_layer: ClockLayer,
    pub network_layer: NetworkLayer,
    pub router: Router,
    pub inbox: EventQueue<Input>,
    /// For each call that has come in: who made it, and what they call it.
    pub callers: BTreeMap<CallId, (Pid, CallId)>,
    pub calls_taken: u64,
    /// The one entry of the world's agenda that counts as its next turn.
    pub next_iteration: Duration,
    /// It is in its last turn, or paused, until then.
    pub busy_until: Duration,
    /// The clock readings of a turn that a pause has cut in two.
    pub interrupted: Option<Now>,
    pub fault_trigger: Option<FaultTrigger>,
    /// Whether it has begun an epoch and has not been told of its eviction since.
    pub is_member: bool,
    pub applied: Point,
    /// The last slots that it was seen to have closed and confirmed.
    pub closed: Option<Slot>,
    pub confirmed: Option<Slot>,
    pub heard: HeardClocks,
}

impl Host {
    pub fn new(parameters: &Parameters, rng: &mut RandomSource) -> Self {
        Self {
            clock: Clock::draw(rng),
            disk: MemoryDisk::new(rng.random()),
            trouble: DiskTrouble::default(),
            wear: Wear::default(),
            faults: Faults::default(),
            sends_stragglers: false,
            black_hole: None,
            starvation: None,
            stall_at_epochs: None,
            links: vec![LinkFaults::default(); parameters.grid.size()],
            reaches_arbiter: true,
            has_power: true,
            replicas: parameters.grid.replicas,
            ledger_settings: parameters.settings,
            process: None,
            lives: 0,
        }
    }

    /// Its clocks, without the clock layer's error.
    pub fn steady_now(&self, now: Duration) -> Now {
        Now { monotonic: self.clock.monotonic(now), wall: self.clock.wall(now), slot_clock_error: 0 }
    }
}

impl World {
    /// Starts the node's process, unless it runs.
    pub fn start(&mut self, node: NodeId) -> Step {
        if self.pid_of(node).is_some() {
            return Ok(());
        }
        self.say_of(Trace::Events, node, format_args!("STARTS"));
        let store = match self.open_store(node, self.hosts[node.index()].disk.clone()) {
            Ok(store) => store,
            Err(error) => return self.stop_for_disk(node, &error),
        };
        let config = self.config(node);
        let host = &mut self.hosts[node.index()];
        (host.lives, host.has_power) = (host.lives + 1, true);
        let pid = Pid { node, life: host.lives };
        host.process = Some(Process {
            pid,
            started: self.now,
            core: Node::new(config, host.steady_now(self.now)),
            store,
            clock_layer: ClockLayer::new(self.rng.random()),
            network_layer: NetworkLayer::new(self.rng.random()),
            router: Router::default(),
            inbox: EventQueue::new(),
            callers: BTreeMap::new(),
            calls_taken: 0,
            next_iteration: Duration::MAX,
            busy_until: self.now,
            interrupted: None,
            fault_trigger: None,
            is_member: false,
            applied: Point::default(),
            closed: None,
            confirmed: None,
            heard: HeardClocks::default(),
        });
        self.set_layers(node, |_| ());
        self.wake(pid, self.now);
        Ok(())
    }

    /// Ends the node's process, if it runs.
    pub fn stop(&mut self, node: NodeId, death: Death) {
        self.say_of(Trace::Events, node, format_args!("ENDS: {death:?}"));
        if let Some(status) = self.status(node) {
            self.tally.add_counters(&status.counters);
        }
        let host = &mut self.hosts[node.index()];
        let process = host.process.take();
        if death == Death::PowerCut {
            host.disk.crash();
            host.has_power = false;
        } else if let Some(process) = process {
            process.router.lines().for_each(|line| self.reset_line(line));
            process.callers.into_values().for_each(|(caller, call)| self.fail_call(caller, call));
        }
    }

    /// Makes the node's ledger run out of memory at once, so that it answers otherwise than its peers.
    pub fn break_ledger(&mut self, node: NodeId) {
        self.hosts[node.index()].ledger_settings.account_memory = 100;
    }

    /// The operator's command, to every node that runs. Returns whether the nodes' testimony allowed it.
    pub fn accept_loss(&mut self, shard: ShardId) -> bool {
        let grid = self.grid();
        let running = (0..)
            .map(NodeId)
            .zip(&mut self.hosts)
            .filter_map(|(node, host)| Some((node, host.process.as_mut()?)));
        let testimonies = running.map(|(node, process)| (node, process.core.testify())).collect();
        let decision = protocol::recover::accept_loss(shard, grid.replicas_of(shard), &testimonies);
        self.say(Trace::Events, format_args!("== the operator accepts the loss of {shard:?}: {decision:?}"));
        let Ok((consent, _)) = decision else { return false };
        for process in self.hosts.iter_mut().flat_map(|host| &mut host.process) {
            process.core.accept_loss(consent);
        }
        true
    }

    /// Asks the node to leave, if it runs.
    pub fn drain(&mut self, node: NodeId) {
        self.hosts[node.index()].process.iter_mut().for_each(|process| process.core.drain());
    }

    /// Changes the node's cluster file, which a running process follows.
    pub fn set_replicas(&mut self, node: NodeId, replicas: u8) {
        let host = &mut self.hosts[node.index()];
        host.replicas = replicas;
        host.process.iter_mut().for_each(|process| process.core.set_replicas(replicas));
    }

    /// Opens `disk` as the node's data folder.
    pub(super) fn open_store(&self, node: NodeId, disk: MemoryDisk) -> Result<Store<MemoryDisk>, StoreError> {
        let identity = Identity { cluster: CLUSTER, node, shard: self.grid().shard_of(node) };
        let settings = self.hosts[node.index()].ledger_settings;
        Store::open(disk, identity, settings, self.parameters.tuning, ledger::Memory::default())
    }

    fn config(&mut self, me: NodeId) -> Config {
        let Parameters { grid, settings, tuning, machines, .. } = self.parameters;
        // A node that has been removed can only start from an old file.
        let replicas = self.hosts[me.index()].replicas.max(grid.replica_set_of(me) + 1);
        let grid = Grid { replicas, ..grid };
        Config {
            cluster: CLUSTER,
            grid,
            me,
            settings,
            tuning,
            datagram_bytes: vec![machines.datagram_bytes; grid.size()],
            receive_buffer_bytes: machines.receive_buffer_bytes,
            seed: self.rng.random(),
        }
    }

    /// Changes what the node's clock layer and network layer do, in this life and in later ones.
    pub(super) fn set_layers(&mut self, node: NodeId, change: impl FnOnce(&mut Faults)) {
        let host = &mut self.hosts[node.index()];
        change(&mut host.faults);
        host.clock.set_faults(host.faults.clock, self.now);
        if let Some(process) = &mut host.process {
            let now = host.clock.monotonic(self.now);
            process.clock_layer.set(host.faults.clock, now);
            process.network_layer.set(host.faults.network, now);
        }
        self.checker.time.note_clock_faults(host.faults.clock);
        // A pause or a jump happens once, and must not be repeated with the next change.
        (host.faults.network.pause_millis, host.faults.clock.monotonic_jump_millis) = (0, 0);
    }

    /// Has `input` arrive after `delay`, if the process still lives.
    pub(super) fn deliver(&mut self, pid: Pid, delay: Duration, input: Input) {
        let at = self.now + delay;
        if let Some(process) = self.process(pid) {
            process.inbox.add(at, input);
            self.wake(pid, at);
        }
    }

    /// Makes sure that the process takes a turn at `at`, or as soon after as it can.
    pub(super) fn wake(&mut self, pid: Pid, at: Duration) {
        let at = at.max(self.now);
        let Some(process) = self.process(pid) else { return };
        let at = at.max(process.busy_until);
        if at < process.next_iteration {
            process.next_iteration = at;
            self.event_queue.add(at, WorldEvent::Iteration(pid));
        }
    }

    /// Stops the process for `span` from now, in place of any earlier pause.
    pub fn pause(&mut self, node: NodeId, span: Duration) {
        if let Some(process) = &mut self.hosts[node.index()].process {
            (process.busy_until, process.next_iteration) = (self.now + span, Duration::MAX);
            let pid = process.pid;
            self.wake(pid, self.now);
        }
    }

    /// Pauses the whole machine, whose monotonic clock stands still with it.
    pub fn suspend(&mut self, node: NodeId, span: Duration) {
        self.hosts[node.index()].clock.stand_still(self.now, span);
        self.pause(node, span);
    }

    /// Has the node lose its core for up to `longest` at a time, or ends that.
    pub fn starve(&mut self, node: NodeId, longest: Option<Duration>) {
        self.hosts[node.index()].starvation = longest;
    }
}
