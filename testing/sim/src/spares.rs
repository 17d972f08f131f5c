//! Where a run's processes are, and what a seed with spares draws besides.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use types::{Grid, NodeId, NodeSet, Place, Settings, ShardId};

use crate::parameters::{Parameters, Profile};
use crate::probe::Probe;
use crate::random_source::RandomSource;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// Each process has a machine of its own, each replica set a zone, and the spares one more, unless this says otherwise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spares {
    /// A process, as a rule a spare, and the one whose machine it shares.
    pub lodger: Option<(NodeId, NodeId)>,
    /// Whether the spares are dealt out among all zones.
    pub are_in_every_zone: bool,
    /// A spare that can be a witness, but is too small to become a replica.
    pub without_room: Option<NodeId>,
    /// How many nodes a replica set has, if those share a process.
    pub neighbours: Option<u16>,
}

impl Spares {
    /// A machine is named after its first process.
    pub fn machine_of(self, process: NodeId) -> NodeId {
        self.first_beside(
            self.lodger.filter(|&(spare, _)| spare == process).map_or(process, |(_, host)| host),
        )
    }

    fn first_beside(self, node: NodeId) -> NodeId {
        self.neighbours.filter(|_| node.is_node()).map_or(node, |count| NodeId(node.0 / count * count))
    }

    /// The node and its neighbours.
    pub fn in_process_of(self, node: NodeId) -> NodeSet {
        let count = self.neighbours.filter(|_| node.is_node()).unwrap_or(1);
        (self.first_beside(node).0..).take(count.into()).map(NodeId).collect()
    }

    /// All that run on the same machine as `process`.
    pub fn on_machine_of(self, grid: Grid, process: NodeId) -> NodeSet {
        grid.processes().filter(|other| self.machine_of(other) == self.machine_of(process))
    }

    pub fn place_of(self, grid: Grid, process: NodeId) -> Place {
        let (machine, last_zone) = (self.machine_of(process), u16::from(grid.replicas));
        let zone = match machine.spare_number() {
            Some(number) if self.are_in_every_zone => (last_zone + number) % (last_zone + 1),
            Some(_) => last_zone,
            None => grid.home_of(machine).0.into(),
        };
        Place { machine: machine.0.into(), host: machine.0.into(), zone }
    }
}

impl Profile {
    /// The profile of a seed with spares.
    pub(crate) fn draw_with_spares(rng: &mut RandomSource) -> Self {
        rng.weighted(&[
            (48, Self::Storm),
            (18, Self::Destruction),
            (10, Self::Replacement),
            (8, Self::Splits),
            (6, Self::BadSpare),
            (5, Self::Failover),
            (3, Self::Calm),
            (4, Self::OneShard),
            (3, Self::Disaster),
            (3, Self::Changes),
            (3, Self::AcceptLoss),
            (1, Self::Divergence),
        ])
    }

    /// Whether its scenario is about spares, and so always has them.
    pub(crate) fn needs_spares(self) -> bool {
        matches!(
            self,
            Self::Destruction
                | Self::Replacement
                | Self::BadSpare
                | Self::Splits
                | Self::Sites
                | Self::LastingFaults
                | Self::PartialFaults
                | Self::OldArbiter
                | Self::LostFeed
        )
    }

    /// Whether its scenario makes sense with them. The others are about a race that needs a lone survivor.
    pub(crate) fn allows_spares(self) -> bool {
        use Profile::*;
        !matches!(
            self,
            StalePeer | OldDisk | LaterCheckpoint | LongOutage | Starvation | BadClock | SecondClock
        )
    }
}

impl Parameters {
    /// Gives the cluster spares, and the settings that go with them. It must have two replicas or more.
    pub(crate) fn add_spares(&mut self, rng: &mut RandomSource) {
        // These scenarios demand no service until everything is healed, so they can do with too little of anything.
        let may_run_short =
            matches!(self.profile, Profile::Storm | Profile::Large | Profile::Disaster | Profile::OneShard);
        if self.profile != Profile::Changes {
            self.settings.min_copies =
                self.grid.replicas - u8::from(self.grid.replicas > 2 && may_run_short && rng.one_in(5));
        }
        if self.profile == Profile::Splits {
            self.add_splits(rng);
        }
        self.place_spares(rng, may_run_short);
        // The others demand answers under whatever load was drawn. A table of IDs that is far too small for it refuses
        // nearly every request, with or without a fault.
        if !may_run_short {
            self.traffic.is_memory_tight = false;
            self.settings.id_memory = 16 * MIB;
            self.settings.retry_window_millis = Settings::default().retry_window_millis;
        }

        let crash = self.slots(self.tuning.crash_after);
        let replace_after = match self.profile {
            Profile::Replacement => rng.span(crash * 4 + self.slots(100), self.slots(1_500)),
            Profile::LastingFaults
            | Profile::PartialFaults
            | Profile::OldArbiter
            | Profile::LostFeed
            | Profile::Splits
                if rng.one_in(2) =>
            {
                rng.span(crash * 4 + self.slots(100), self.slots(1_500))
            }
            Profile::Storm | Profile::Large | Profile::OneShard if !rng.one_in(3) => {
                rng.span(crash * 2 + self.slots(50), self.slots(1_000))
            }
            _ => Duration::from_secs(600),
        };
        self.tuning.replace_after_millis = replace_after.as_millis() as u32;
        // Each sync takes a page at least. A scenario that demands service must not outlast its witnesses.
        let lasting = (16 * self.tuning.log_bytes).max(64 * MIB);
        let may_fill = may_run_short || (self.profile == Profile::LastingFaults && self.is_replaced_soon());
        let least = if may_fill { self.tuning.log_bytes } else { lasting };
        self.tuning.witness_bytes = rng.spread(least..=lasting.min(8 * least)).next_multiple_of(4 * KIB);
        self.tuning.evict_slow_replicas = !rng.one_in(4);
        self.fault_schedule.cues.extend(rng.some_of(Probe::OF_SPARES, 3));
    }

    /// Any shard may be a parent, even one that is itself a child. Faults lie in wait at each step.
    fn add_splits(&mut self, rng: &mut RandomSource) {
        use Probe::*;
        for _ in 0..rng.pick(&[1, 1, 2, 2, 3]) {
            self.parents.push(ShardId(rng.random_range(0..self.most_shards() as u16)));
        }
        let steps = [SealedForSplitOrder, SplitPrepared, CaughtUp, SealedForJoiner, Proposed, SplitDecided];
        self.fault_schedule.cues.extend(steps.iter().filter(|_| rng.one_in(2)));
    }

    fn place_spares(&mut self, rng: &mut RandomSource, may_run_short: bool) {
        let (grid, f) = (&mut self.grid, u16::from(self.settings.min_copies) - 1);
        let needed = match self.profile {
            // Enough for two pools of shards to have spares of their own.
            Profile::Large => 8,
            Profile::Splits => self.parents.len() as u16 * u16::from(grid.replicas) + f,
            _ if may_run_short => 1,
            // A spare that becomes a replica is a witness no longer.
            Profile::Replacement | Profile::BadSpare => f + 1,
            _ => f.max(1),
        };
        grid.spares = needed + rng.weighted(&[(3, 0), (2, 1), (1, 2)]);
        self.spares.are_in_every_zone = rng.one_in(3);
        // Only a spare that the scenario can do without is in a poor place, or small.
        let extra = NodeId::spare(rng.random_range(0..grid.spares));
        if may_run_short || grid.spares > needed {
            let host = rng.node((grid.nodes() | grid.spare_ids()).without(extra)).expect("a grid has nodes");
            self.spares.lodger = rng.one_in(3).then_some((extra, host));
            self.spares.without_room = rng.one_in(4).then_some(extra);
        }
    }

    /// Gives the cluster one voter, whose disk is trusted, or 2f+1 or 4f+1. In half of the runs they share other processes' machines.
    pub(crate) fn add_voters(&mut self, rng: &mut RandomSource) {
        let f = usize::from(self.settings.min_copies - 1).max(1);
        let count = rng.weighted(&[
            (u32::from(self.profile != Profile::OldArbiter), 1),
            (6, 2 * f + 1),
            (3, 4 * f + 1),
        ]);
        // That scenario is about a clock which only the voters have.
        let shares = count > 1 && self.profile != Profile::SecondClock && rng.one_in(2);
        let machines = self.grid.with_disks().filter(|it| shares && self.spares.machine_of(it) == it);
        self.voters = machines.iter().choose_multiple(rng, count).into_iter().map(Some).collect();
        self.voters.resize(count, None);
    }

    /// Whether a run lasts long enough for a replica to be replaced.
    pub fn is_replaced_soon(&self) -> bool {
        self.replace_after() < self.slots(2_000)
    }

    /// For how long a replica may be silent before it counts as lost.
    pub fn replace_after(&self) -> Duration {
        Duration::from_millis(self.tuning.replace_after_millis.into())
    }
}
