//! Who strikes, whom and when.
//!
//! Faults at random times seldom land inside a change of epoch, which lasts a few slots. So in a storm others
//! lie in wait for a cue, such as a seal or the start of a copy, and strike the node that gave it or a peer.

use std::time::Duration;

use rand::Rng;
use register::VoterId;
use types::fault_injection::{ClockFaults, Faults};
use types::{NodeId, NodeSet};

use super::disk::DiskTrouble;
use super::streams::Stream;
use super::{Death, LinkFaults, World, WorldEvent};
use crate::Trace;
use crate::failure::Step;
use crate::fault::Fault;
use crate::probe::Probe;

/// Each ambush gives cues for more. Without a limit a storm would leave no time to reach anything.
const AMBUSHES: u32 = 12;

#[derive(Default)]
pub struct Nemesis {
    /// How often the world has been healed.
    storm: u32,
    ambushes_left: u32,
    pub is_raging: bool,
    /// Whether a node that crashes stays down until the world is healed.
    restarts_none: bool,
    /// The only processes that faults may strike, if they may not strike all.
    confined_to: Option<NodeSet>,
}

/// Something that the nemesis has planned.
#[derive(Clone, Copy, Debug)]
pub enum Move {
    /// Strike anyone with any of the run's faults, and plan the next such move.
    Rage,
    Strike(Fault, NodeId),
    /// Strike without waiting for the victim's next outputs.
    Inject(Fault, NodeId),
    InjectForGood(Fault, NodeId),
    EndFault(Fault, NodeId),
    Restart(NodeId),
    MendVoter(VoterId),
    /// Take one step of an upgrade, and plan the next.
    Upgrade,
    /// Order a split or cancel one, and plan the next such move.
    Split,
    /// Start the node if it is down, strike it again, and do the same after the period.
    Relapse {
        fault: Fault,
        node: NodeId,
        period: Duration,
    },
    /// Start the node if it is down, and look again soon.
    Supervise(NodeId),
    /// Cut or restore the node's links, and do the opposite after the period.
    Flap {
        node: NodeId,
        period: Duration,
        until: Duration,
    },
}

/// A fault that strikes a process once it has given so many more outputs.
#[derive(Clone, Copy, Debug)]
pub struct FaultTrigger {
    outputs: u32,
    pub fault: Fault,
}

impl FaultTrigger {
    /// Counts one output, and tells whether the fault is due.
    pub fn burn(&mut self) -> bool {
        self.outputs -= 1;
        self.outputs == 0
    }
}

impl World {
    /// Lets the run's faults loose, until the world is healed.
    pub fn begin_storm(&mut self) {
        (self.nemesis.is_raging, self.nemesis.ambushes_left) = (true, AMBUSHES);
        self.plan(self.parameters.fault_schedule.gap / 2, Move::Rage);
    }

    /// Has one fault lie in wait for one cue, as in a storm, until the world is healed.
    pub fn lie_in_wait(&mut self, cue: Probe, fault: Fault) {
        let schedule = &mut self.parameters.fault_schedule;
        (schedule.cues, schedule.faults, self.nemesis.ambushes_left) =
            (vec![cue], vec![(1, fault)], AMBUSHES);
    }

    /// Until the world is healed, faults strike only these processes.
    pub fn confine_faults_to(&mut self, processes: NodeSet) {
        self.nemesis.confined_to = Some(processes);
    }

    /// The processes that faults may strike.
    pub(super) fn targets(&self) -> NodeSet {
        self.nemesis.confined_to.unwrap_or(self.grid().processes())
    }

    /// Strikes with a fault that lasts until the world is healed.
    pub fn strike_for_good(&mut self, fault: Fault, node: NodeId) -> Step {
        self.keep_crashed_nodes_down();
        self.inflict(fault, node, Duration::from_secs(3_600))
    }

    /// Has a fault end the process again and again, however often it is started, until the world is healed.
    pub fn begin_crash_loop(&mut self, fault: Fault, node: NodeId) {
        self.keep_crashed_nodes_down();
        let period = self.rng.span(self.parameters.slots(10), self.parameters.slots(1_000));
        self.plan(Duration::ZERO, Move::Relapse { fault, node, period });
    }

    /// Until the world is healed, this process is started again whenever it ends, even if no other is.
    pub fn supervise(&mut self, node: NodeId) {
        self.plan(Duration::ZERO, Move::Supervise(node));
    }

    /// Until the world is healed, a process that ends is not started again.
    pub fn keep_crashed_nodes_down(&mut self) {
        self.nemesis.restarts_none = true;
    }

    /// Ends every fault, and starts every process. Data that was destroyed stays so.
    pub fn heal(&mut self) {
        self.heal_all_but(NodeSet::EMPTY);
    }

    /// The same, except that these processes are not started.
    pub fn heal_all_but(&mut self, gone: NodeSet) {
        self.say(Trace::Events, format_args!("== HEALED"));
        self.nemesis = Nemesis { storm: self.nemesis.storm + 1, ..Nemesis::default() };
        (self.arbiter.fault, self.lossy_site) = (None, None);
        self.set_wall_clocks_right();
        self.parameters.voter_ids().for_each(|voter| self.mend_voter(voter));
        for node in self.grid().processes().iter() {
            self.set_layers(node, |faults| *faults = Faults::default());
            self.set_grid(node, self.grid());
            self.clear_disk_traps(node);
            self.pause(node, Duration::ZERO);
            let host = &mut self.hosts[node];
            (host.trouble, host.sends_stragglers, host.black_hole) = (DiskTrouble::default(), false, None);
            (host.starvation, host.stall_at_epochs, host.is_cut_from_gateways) = (None, None, false);
            (host.slow_command, host.uplink) = (None, None);
            host.links.iter_mut().for_each(|link| *link = LinkFaults::default());
            host.process.iter_mut().for_each(|process| process.fault_trigger = None);
            if !gone.contains(node) {
                self.start(node);
            }
        }
    }

    /// Counts a probe that `node` has reached, and springs an ambush if that is a cue.
    pub(super) fn reach(&mut self, probe: Probe, node: NodeId) {
        self.tally.reach(probe);
        if self.nemesis.ambushes_left == 0
            || !self.targets().contains(node)
            || !self.parameters.fault_schedule.cues.contains(&probe)
            || self.streams.of(Stream::Ambushes).one_in(2)
        {
            return;
        }
        self.nemesis.ambushes_left -= 1;
        self.tally.reach(Probe::Ambushed);
        let victims = [(3, NodeSet::only(node)), (2, self.peers_of(node).without(node)), (1, self.targets())];
        let rng = self.streams.of(Stream::Ambushes);
        let (fault, victims) = (rng.weighted(&self.parameters.fault_schedule.faults), rng.weighted(&victims));
        let victim = rng.node(victims).unwrap_or(node);
        if rng.one_in(2) {
            return self.strike(fault, victim);
        }
        let delay = rng.span(self.parameters.slots(1) / 8, self.parameters.slots(8));
        self.plan(delay, Move::Strike(fault, victim));
    }

    pub(super) fn make_move(&mut self, storm: u32, next: Move) -> Step {
        match next {
            _ if storm != self.nemesis.storm => {}
            Move::Rage => {
                let (targets, rng) = (self.targets(), self.streams.of(Stream::Storm));
                let gap = self.parameters.fault_schedule.gap.mul_f64(rng.random_range(0.0..2.0));
                let victim = rng.node(targets).expect("faults have someone to strike");
                let fault = rng.weighted(&self.parameters.fault_schedule.faults);
                self.plan(gap, Move::Rage);
                self.strike(fault, victim);
            }
            Move::Strike(fault, node) => self.strike(fault, node),
            Move::Inject(fault, node) => self.inject(node, fault)?,
            Move::EndFault(fault, node) => self.end_fault(fault, node),
            Move::Restart(node) => self.start(node),
            Move::Upgrade => self.take_step_of_upgrade()?,
            Move::Split => self.take_step_of_splits(),
            Move::MendVoter(voter) => self.mend_voter(voter),
            Move::Relapse { fault, node, period } => {
                self.start(node);
                let life =
                    if matches!(fault, Fault::Kill | Fault::PowerCut) { period / 2 } else { Duration::ZERO };
                let life = self.rng.about(life);
                self.plan(life, Move::InjectForGood(fault, node));
                self.plan(period, next);
            }
            Move::Supervise(node) => {
                self.start(node);
                self.plan(self.parameters.slots(100), next);
            }
            Move::InjectForGood(fault, node) => self.strike_for_good(fault, node)?,
            Move::Flap { node, period, until } => self.flap(node, period, until),
        }
        Ok(())
    }

    /// A process that has a replica's place.
    pub fn any_node(&mut self) -> NodeId {
        self.rng.node(self.holders()).expect("a grid has nodes")
    }

    /// The same, or a spare.
    pub fn any_machine(&mut self) -> NodeId {
        self.rng.node(self.machines()).expect("a grid has nodes")
    }

    pub(super) fn plan(&mut self, delay: Duration, next: Move) {
        self.after(delay, WorldEvent::Nemesis { storm: self.nemesis.storm, next });
    }

    /// Strikes between two of the victim's next outputs, or at once if it is down, paused or already marked.
    fn strike(&mut self, fault: Fault, node: NodeId) {
        let fault_trigger = FaultTrigger {
            outputs: self.rng.spread(1..=2 * self.parameters.grid.size() as u64) as u32,
            fault,
        };
        match &mut self.hosts[node].process {
            Some(process)
                if process.busy_until <= self.now + self.parameters.machines.iteration
                    && process.fault_trigger.is_none() =>
            {
                process.fault_trigger = Some(fault_trigger);
            }
            _ => self.plan(Duration::ZERO, Move::Inject(fault, node)),
        }
    }

    pub(super) fn inject(&mut self, node: NodeId, fault: Fault) -> Step {
        let span = self.draw_span();
        // Faults that are confined to one shard must spare the voters, which all shards have.
        if self.nemesis.confined_to.is_none() {
            self.strike_voters_beside(fault, node, span);
        }
        self.inflict(fault, node, span)
    }

    /// How long a fault lasts. Just around `crash_after` is where most can go wrong.
    fn draw_span(&mut self) -> Duration {
        let crash = self.parameters.slots(self.parameters.tuning.crash_after);
        match self.rng.random_range(0..4) {
            0 => self.rng.span(self.parameters.slots(1) / 4, crash),
            1 => crash.mul_f64(self.rng.random_range(0.8..1.5)),
            _ => self.rng.span(crash, self.parameters.fault_schedule.longest),
        }
    }

    /// Ends the process, and plans its restart.
    pub(super) fn crash(&mut self, node: NodeId, death: Death) -> Step {
        self.stop(node, death);
        if !self.nemesis.restarts_none {
            let span = self.draw_span();
            self.plan(span, Move::Restart(node));
        }
        self.check_assumption()
    }

    fn flap(&mut self, node: NodeId, period: Duration, until: Duration) {
        let is_cut = !self.hosts[node].faults.network.cut_to.is_empty();
        let is_over = self.now >= until;
        let cut = if is_cut || is_over { NodeSet::EMPTY } else { self.grid().processes() };
        self.set_layers(node, |faults| (faults.network.cut_to, faults.network.cut_from) = (cut, cut));
        if !is_over {
            let wait = self.rng.about(period);
            self.plan(wait, Move::Flap { node, period, until });
        }
    }

    fn set_wall_clocks_right(&mut self) {
        let of_voters = self.arbiter.voters.iter_mut().map(|voter| &mut voter.clock);
        let clocks = self.hosts.iter_mut().map(|host| &mut host.clock).chain(of_voters);
        clocks.for_each(|clock| clock.wall_step = 0);
    }

    fn end_fault(&mut self, fault: Fault, node: NodeId) {
        self.say_of(Trace::Events, node, format_args!("REPAIRED: {fault:?}"));
        let host = &mut self.hosts[node];
        match fault {
            Fault::Stragglers => host.sends_stragglers = false,
            Fault::BlackHole => host.black_hole = None,
            Fault::SlowDisk => host.trouble.slowness = Duration::ZERO,
            Fault::HungDisk => host.trouble.is_hung = false,
            Fault::FullDisk => host.disk.all().for_each(|folder| folder.set_capacity(None)),
            Fault::FewerReplicas => self.set_replicas(node, self.grid().replicas),
            Fault::ArbiterSlow | Fault::ArbiterLossy | Fault::ArbiterLate => {
                self.arbiter.fault.take_if(|current| *current == fault);
            }
            _ => self.set_layers(node, |Faults { clock, network }| match fault {
                Fault::Loss => network.loss_percent = 0.0,
                Fault::Bursts => network.burst_length = 0,
                Fault::Delay => (network.delay_micros, network.jitter_micros) = (0, 0),
                Fault::Duplication => network.duplicate_percent = 0.0,
                Fault::Reordering => network.reorder_percent = 0.0,
                Fault::Skew | Fault::Drift | Fault::Jitter | Fault::MonotonicJump | Fault::MonotonicDrift => {
                    *clock = ClockFaults::default()
                }
                _ => {
                    (network.cut_to, network.cut_from, network.cut_arbiter) =
                        (NodeSet::EMPTY, NodeSet::EMPTY, false)
                }
            }),
        }
    }
}
