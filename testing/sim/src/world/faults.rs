//! What each fault does, and how hard.

use std::time::Duration;

use rand::Rng;
use types::fault_injection::{ClockFaults, Faults, NetworkFaults};
use types::{NodeId, NodeSet};

use super::nemesis::Move;
use super::{Death, World};
use crate::Trace;
use crate::failure::Step;
use crate::fault::Fault;

const HOUR_NANOS: u64 = 3_600_000_000_000;

fn micros(span: Duration) -> u64 {
    span.as_micros() as u64
}

impl World {
    /// Strikes `node` now, with a fault that lasts for `span` if it is of a kind that lasts.
    pub fn inflict(&mut self, fault: Fault, node: NodeId, span: Duration) -> Step {
        if node.is_router() && !fault.applies_to_routers() {
            return Ok(());
        }
        let folders = self.folders_struck_by(fault, node);
        if !folders.iter().all(|&folder| self.may_harm(folder)) {
            return Ok(());
        }
        self.say_of(Trace::Events, node, format_args!("FAULT: {fault:?} for {span:.2?}"));
        self.tally.strike(fault);
        match fault {
            Fault::Kill => self.crash_those_that_may(NodeSet::only(node), Death::Killed)?,
            Fault::PowerCut => self.crash_those_that_may(NodeSet::only(node), Death::PowerCut)?,
            Fault::Blackout => {
                let nodes = self.rng.pick(&[self.targets(), self.peers_of(node), self.replica_set_of(node)]);
                self.crash_those_that_may(nodes, Death::PowerCut)?;
            }
            Fault::Wipe | Fault::Rollback => {
                // A bad disk is most dangerous in a cold start, where no peer's memory can overrule it.
                let peers = self.members_with(node).without(node) & self.targets();
                if self.rng.one_in(2) {
                    self.crash_those_that_may(peers, Death::PowerCut)?;
                }
                self.crash(node, Death::PowerCut)?;
                self.harm(node, &folders, fault);
            }
            Fault::Corruption | Fault::LostFile => self.harm(node, &folders, fault),
            Fault::Pause => {
                let process = self.with_neighbours(node);
                let stopped =
                    if process.len() > 1 && self.rng.one_in(2) { process } else { NodeSet::only(node) };
                stopped.iter().for_each(|node| self.pause(node, span));
            }
            Fault::DelayedTraffic => {
                self.set_layers(node, |it| it.network.pause_millis = span.as_millis() as u32)
            }
            Fault::Flapping => {
                let period = self.rng.span(self.parameters.slots(2), self.parameters.slots(200));
                self.plan(Duration::ZERO, Move::Flap { node, period, until: self.now + span * 4 });
            }
            Fault::WallStep => self.step_wall_clock(node),
            Fault::CrashInJob | Fault::FailedSync => self.trap_disk(fault, node),
            Fault::Drain => {
                let replicas = self.peers_of(node);
                let nodes = self.rng.weighted(&[
                    (3, NodeSet::only(node)),
                    (1, replicas),
                    (1, self.replica_set_of(node)),
                ]);
                let drain = self.rng.pick(&[Self::drain, Self::drain, Self::ask_to_drain]);
                nodes.iter().for_each(|node| drain(self, node));
            }
            Fault::ArbiterDown => {
                let span = span * self.rng.pick(&[1, 4, 16]);
                self.parameters
                    .voter_ids()
                    .for_each(|voter| self.strike_voter(Fault::VoterCrash, voter, span));
            }
            _ if Fault::OF_ONE_VOTER.contains(&fault) => {
                let (voter, span) = (self.any_voter(), span * self.rng.pick(&[0, 1, 4, 16]));
                self.strike_voter(fault, voter, span);
            }
            Fault::GatewayStall => self.stall_gateway(span),
            Fault::Surge => {
                let count = self.rng.spread(20..=2_000);
                self.surge(count);
            }
            _ => self.begin_lasting(fault, node, span),
        }
        self.note_faults_that_part_clocks();
        Ok(())
    }

    /// Begins a fault that has to be ended.
    fn begin_lasting(&mut self, fault: Fault, node: NodeId, span: Duration) {
        let slot = self.parameters.slots(1);
        let host = &mut self.hosts[node];
        let mut victims = NodeSet::only(node);
        match fault {
            Fault::Stragglers => {
                host.sends_stragglers = true;
                self.repeat_first_batches(span);
            }
            Fault::BlackHole => host.black_hole = Some(self.rng.random_range(250..=400)),
            Fault::SlowDisk => host.trouble.slowness = self.rng.span(slot, slot * 100),
            Fault::HungDisk => host.trouble.is_hung = true,
            Fault::FullDisk => self.trap_disk(fault, node),
            Fault::ArbiterSlow | Fault::ArbiterLossy | Fault::ArbiterLate => self.arbiter.fault = Some(fault),
            Fault::Skew | Fault::Drift | Fault::Jitter | Fault::MonotonicJump | Fault::MonotonicDrift => {
                let clock = self.draw_clock_fault(fault);
                self.change_layers(node, |faults| faults.clock = clock);
            }
            Fault::FewerReplicas => {
                let (grid, least) = (self.grid(), self.parameters.settings.min_copies);
                let odds = self.rng.pick(&[1, 2]);
                victims = self.targets().filter(|_| self.rng.one_in(odds));
                victims.iter().for_each(|node| self.set_replicas(node, (grid.replicas - 1).max(least)));
            }
            Fault::Split => {
                victims = self.replica_set_of(node);
                let others = self.grid().processes() - victims;
                for node in victims.iter() {
                    self.change_layers(node, |it| {
                        (it.network.cut_to, it.network.cut_from) = (others, others)
                    });
                }
            }
            _ => {
                let network = self.draw_network_fault(fault, self.hosts[node].faults.network);
                self.change_layers(node, |faults| faults.network = network);
            }
        }
        // What by itself stops nothing lasts longer, so that it is still there when something else does.
        let is_sharp = matches!(fault, Fault::Isolation | Fault::OneWay | Fault::PartialCut | Fault::Split);
        let span = if is_sharp { span } else { span * self.rng.pick(&[1, 4, 16]) };
        victims.iter().for_each(|node| self.plan(span, Move::EndFault(fault, node)));
    }

    /// Sets the node's layers, and says so in the trace.
    pub fn change_layers(&mut self, node: NodeId, change: impl FnOnce(&mut Faults)) {
        self.set_layers(node, change);
        self.say_of(Trace::Events, node, format_args!("{:?}", self.hosts[node].faults));
    }

    fn draw_network_fault(&mut self, fault: Fault, mut network: NetworkFaults) -> NetworkFaults {
        let (slot, bound) = (micros(self.parameters.slots(1)), self.parameters.tuning.loss_bound);
        let (everyone, rng) = (self.parameters.grid.processes(), &mut self.rng);
        let ways = rng.pick(&[(true, false), (false, true), (true, true)]);
        let is_stranded = rng.one_in(2);
        let mut cut = |nodes: NodeSet, (to, from): (bool, bool)| {
            network.cut_arbiter = is_stranded;
            (network.cut_to, network.cut_from) = (nodes.filter(|_| to), nodes.filter(|_| from));
        };
        match fault {
            Fault::Isolation => cut(everyone, (true, true)),
            Fault::OneWay => cut(everyone, (ways.0, !ways.0)),
            Fault::PartialCut => cut(everyone.filter(|_| rng.one_in(2)), ways),
            Fault::Loss => network.loss_percent = rng.spread(1..=60) as f64,
            Fault::Duplication => network.duplicate_percent = rng.spread(2..=100) as f64,
            Fault::Reordering => network.reorder_percent = rng.spread(2..=50) as f64,
            Fault::Bursts => {
                network.burst_length = rng.pick(&[bound, bound + 1, bound + 1, bound * 8]);
                network.burst_every_millis = rng.spread(1..=100) as u32;
            }
            Fault::Delay => {
                network.delay_micros = rng.spread(slot / 4..=slot * 30) as u32;
                network.jitter_micros = rng.spread(1..=slot * 10) as u32;
            }
            _ => network.cut_arbiter = true,
        }
        network
    }

    /// From well inside the skew bound to far beyond it.
    fn draw_clock_fault(&mut self, fault: Fault) -> ClockFaults {
        let (bound, none) = (u64::from(self.parameters.tuning.skew_bound_micros), ClockFaults::default());
        match fault {
            Fault::Skew => ClockFaults { skew_micros: self.rng.signed(bound / 4..=bound * 100), ..none },
            Fault::Drift => ClockFaults { drift_ppm: self.rng.signed(500..=200_000) as i32, ..none },
            Fault::MonotonicJump => {
                let (monotonic_jump_millis, wall_follows) =
                    (self.rng.spread(1..=1 << 30), self.rng.one_in(2));
                ClockFaults { monotonic_jump_millis, wall_follows, ..none }
            }
            Fault::MonotonicDrift => {
                let (ppm, wall_follows) = (self.rng.signed(500..=200_000), self.rng.one_in(2));
                ClockFaults { monotonic_drift_ppm: ppm as i32, wall_follows, ..none }
            }
            _ => ClockFaults { jitter_micros: self.rng.spread(bound / 8..=bound * 8) as u32, ..none },
        }
    }

    /// Steps the node's wall clock, those of one voter or all, or those of all nodes, as a time server would.
    fn step_wall_clock(&mut self, node: NodeId) {
        let least = self.rng.pick(&[1_000_000, HOUR_NANOS / 1_000]);
        let step = self.rng.signed(least..=10 * HOUR_NANOS);
        let arbiters_odds = u32::from(self.targets() == self.grid().processes());
        let nodes = self.rng.weighted(&[
            (3, NodeSet::only(node)),
            (arbiters_odds, NodeSet::EMPTY),
            (2, self.targets()),
        ]);
        if nodes.is_empty() && self.rng.one_in(2) {
            let voter = self.any_voter();
            self.say(Trace::Events, format_args!("the wall clock of {voter} leads by {step} ns"));
            self.voter(voter).clock.wall_step = step;
        } else {
            self.step_wall_clocks(nodes, step);
        }
    }

    /// Makes the wall clocks of `nodes`, or if there are none those of all voters with machines of their own, lead by `step` nanoseconds.
    pub fn step_wall_clocks(&mut self, nodes: NodeSet, step: i64) {
        nodes.iter().for_each(|node| self.hosts[node].clock.wall_step = step);
        if nodes.is_empty() {
            self.arbiter.voters.iter_mut().for_each(|voter| voter.clock.wall_step = step);
        }
        self.say(
            Trace::Events,
            format_args!("the wall clocks of {nodes:?}, or else the voters', lead by {step} ns"),
        );
    }

    fn trap_disk(&mut self, fault: Fault, node: NodeId) {
        if !self.may_crash(node) {
            return;
        }
        let host = &mut self.hosts[node];
        host.trouble.is_trapped = true;
        host.disk.all().for_each(|folder| match fault {
            Fault::FailedSync => folder.fail_syncs(true),
            Fault::FullDisk => folder.set_capacity(Some(folder.bytes_used())),
            _ => folder.fail_after(Some(self.rng.random_range(0..40))),
        });
    }

    fn crash_those_that_may(&mut self, nodes: NodeSet, death: Death) -> Step {
        nodes.filter(|node| self.may_crash(node)).iter().try_for_each(|node| self.crash(node, death))
    }

    /// Those that faults may strike in `process`'s replica set, with the routers that prefer it.
    pub fn replica_set_of(&self, process: NodeId) -> NodeSet {
        let grid = self.grid();
        self.targets().filter(|other| grid.home_of(other) == grid.home_of(process))
    }

    /// Those that faults may strike among all who have a part in the same shard as `process`, or for a router among all routers.
    pub fn peers_of(&self, process: NodeId) -> NodeSet {
        let of_its_shards = self.in_any_shard(|roles| roles.all().filter(|_| roles.all().contains(process)));
        let peers = if process.is_router() { self.grid().router_ids() } else { of_its_shards.with(process) };
        peers & self.targets()
    }
}
