//! Everything that a seed decides before its run begins.
//!
//! Sizes are drawn far below production's, so that logs wrap, memory fills and checkpoints come round within
//! a second or two. Each run enables only some of the faults: a few faults that strike often reach states that
//! all of them together would always interrupt.
//!
//! A seed draws a grid from 1x1 to 3x8, with or without routers, the hardware's speeds, the events at which further faults lie in
//! wait, and a profile. Faults strike nodes, spares, routers, voters and gateways' links. At most f voters have old or empty disks
//! at once.
//!
//! The seed's number decides the rest. Odd seeds have holds and controls, and half of those clearing. Those and every third seed
//! have a feed, two in seven a backup, and four in five spares. In one storm in three, an operator upgrades processes, takes some
//! back, and keeps trying to finalize.
//!
//! The storm, the traffic, each link and each disk draw from streams of their own, so a change to the code leaves a seed's cluster
//! and faults alone.

use std::time::Duration;

use rand::Rng;
use router::SendWindows;
use strum::VariantArray;
use types::{Entry, Grid, NodeId, Request, Settings, ShardId, Tuning};

use crate::fault::Fault;
use crate::probe::Probe;
use crate::random_source::RandomSource;
use crate::spares::Spares;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The scenario of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// Any faults that leave each shard a good disk; then all are healed.
    Storm,
    /// Only faults within the bounds, which must cause no refusal and no eviction.
    Calm,
    /// A storm within one shard, which the others must not notice.
    OneShard,
    /// Up to f replicas of a shard fail and stay failed, and the rest must serve.
    Failover,
    /// Every replica of a shard's last epoch is damaged, and the cluster must refuse rather than guess.
    Disaster,
    /// A replica is gone for good, and the operator lets its shard go on.
    AcceptLoss,
    /// One replica computes other answers, and the alarm must be raised.
    Divergence,
    /// An operator restarts every node in turn, removes a replica and adds it again.
    Changes,
    /// After any number of false evictions, f machines are destroyed, and the shard must resume by itself. It has spares.
    Destruction,
    /// A replica stays away until a spare has its place, and then returns as a spare.
    Replacement,
    /// A witness is lost, wiped, slow or out of space while it stands in, and another must take over.
    BadSpare,
    /// An operator splits shards and their halves during a storm, and cancels some of the splits.
    Splits,
    /// Up to f machines fail in any way and stay so, amid false alarms, and the rest must serve. It runs only when it is named.
    LastingFaults,
    /// The same for faults of only a part of a machine, such as one link or one file. It runs only when it is named.
    PartialFaults,
    /// Sites are 2 to 70 ms apart. After false alarms and sickness one is lost, and the rest must serve. It runs only when it is named.
    Sites,
    /// Partitions come and go, and f voters come back with old or empty disks behind one. It runs only when it is named.
    OldArbiter,
    /// Amid false alarms and power cuts, f machines lose their feeds again and again. It runs only when it is named.
    LostFeed,
    /// A storm on 64 nodes with 2,000 gateways. It runs only when it is named.
    Large,
    /// The same on 512 nodes in 256 shards, mostly behind routers of their own. It runs only when it is named.
    Huge,
    /// A rolled-back disk meets a stale peer before the arbiter. It runs only when it is named.
    StalePeer,
    /// A shard loses power, and one replica comes back with a disk from earlier in the epoch. It runs only when it is named.
    OldDisk,
    /// A joiner is offered a checkpoint of an epoch that it does not know. It runs only when it is named.
    LaterCheckpoint,
    /// Nodes stand still for over a minute, at some step of a change of epoch. It runs only when it is named.
    LongOutage,
    /// One of two nodes seldom gets to run, but never misses `crash_after` frames. It runs only when it is named.
    Starvation,
    /// One machine's monotonic clock jumps or drifts, for good. It runs only when it is named.
    BadClock,
    /// A lone survivor loses the only other clock that agrees with its own. It runs only when it is named.
    SecondClock,
    /// Wall clocks step and leap for about as long as the ledger waits. It runs only when it is named.
    Leaps,
    /// A storm, with or without splits, in which each replica set is one process. It runs only when it is named.
    Neighbours,
}

/// One run's cluster, traffic and faults.
#[derive(Clone, Debug)]
pub struct Parameters {
    pub profile: Profile,
    pub grid: Grid,
    pub spares: Spares,
    /// The parent of each shard that a split may add, in the order of their numbers.
    pub parents: Vec<ShardId>,
    /// For each of the arbiter's voters, the process whose machine it shares, if any.
    pub voters: Vec<Option<NodeId>>,
    pub settings: Settings,
    pub tuning: Tuning,
    pub machines: Machines,
    pub traffic: Traffic,
    pub request_path: RequestPath,
    pub fault_schedule: FaultSchedule,
}

/// The hardware, when nothing is wrong with it.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    pub datagram_bytes: usize,
    pub receive_buffer_bytes: usize,
    /// The longest way from one machine to another.
    pub latency: Duration,
    /// What a round trip takes besides, if they are in different zones.
    pub site_round_trip: Duration,
    /// The longest that an iteration of a node's loop takes. What arrives meanwhile waits for the next.
    pub iteration: Duration,
    /// What each new request that the ledger decides adds to an iteration.
    pub command: Duration,
    /// The same for each datagram between processes, at either end.
    pub datagram: Duration,
    /// An iteration runs out of time after anything from no steps of work to so many. With `None` it never does.
    pub most_steps: Option<u64>,
    /// Entries of this size together are applied by a loan, which takes about as long as a disk job.
    pub least_loan_bytes: usize,
    /// The longest that a disk job usually takes.
    pub disk_job: Duration,
    pub arbiter_timeout: Duration,
}

/// What gateways send.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub gateways: u32,
    /// The mean time between two requests, over all gateways.
    pub gap: Duration,
    /// No new request is made while this many are unfinished.
    pub most_unfinished: usize,
    /// How long a gateway tries a request, and how long it bears a node's silence.
    pub deadline: Duration,
    pub patience: Duration,
    /// Payments go to the accounts from 1 to this.
    pub accounts: u64,
    pub opening_balance: i64,
    pub limit: i64,
    pub profile_bytes: usize,
    /// Whether `id_memory` is small enough to fill.
    pub is_memory_tight: bool,
    /// Whether there are holds, partial approvals and controls.
    pub has_cards: bool,
    /// Whether there are also postings, refunds, currencies, linked cards and late requests.
    pub has_clearing: bool,
    /// Whether a third of the requests are about transfers.
    pub has_transfers: bool,
}

/// The routers' settings, and the network between them and the gateways.
#[derive(Clone, Copy, Debug)]
pub struct RequestPath {
    pub io_threads: usize,
    pub in_flight_limit: usize,
    pub send_windows: SendWindows,
    /// How long an admitted request takes to reach the core, which may have stopped serving by then.
    pub handoff: Duration,
    /// How much a router can write to a stream before it must wait for that to arrive.
    pub stream_buffer_bytes: usize,
    /// Whether routers offer datagrams beside the stream.
    pub has_datagrams: bool,
    /// The chance that such a datagram is lost, that it is duplicated, and that it is late.
    pub datagram_trouble: [f64; 3],
}

impl Default for RequestPath {
    /// A sound network, and routers that admit everything at once, so that only the core's own limits apply.
    fn default() -> Self {
        Self {
            io_threads: 1,
            in_flight_limit: 1 << 30,
            send_windows: SendWindows { longest: Duration::ZERO, ..SendWindows::default() },
            handoff: Duration::ZERO,
            stream_buffer_bytes: usize::MAX,
            has_datagrams: true,
            datagram_trouble: [0.0; 3],
        }
    }
}

/// When faults strike, and which.
#[derive(Clone, Debug)]
pub struct FaultSchedule {
    /// How long the storm lasts.
    pub length: Duration,
    /// The mean time between two faults.
    pub gap: Duration,
    /// The longest that one fault lasts.
    pub longest: Duration,
    /// Each with its weight.
    pub faults: Vec<(u32, Fault)>,
    /// The moments at which further faults lie in wait.
    pub cues: Vec<Probe>,
}

impl Parameters {
    /// Draws a set of parameters, of the given profile if there is one. It has spares if they are wanted and the
    /// profile allows it, or if the profile needs them.
    pub fn draw(rng: &mut RandomSource, profile: Option<Profile>, wants_spares: bool) -> Self {
        let drawn = rng.weighted(&[
            (62, Profile::Storm),
            (8, Profile::Calm),
            (8, Profile::OneShard),
            (10, Profile::Failover),
            (8, Profile::Disaster),
            (6, Profile::AcceptLoss),
            (2, Profile::Divergence),
            (4, Profile::Changes),
        ]);
        let profile =
            profile.unwrap_or_else(|| if wants_spares { Profile::draw_with_spares(rng) } else { drawn });
        let has_neighbours = profile == Profile::Neighbours;
        let profile = if has_neighbours { rng.pick(&[Profile::Storm, Profile::Splits]) } else { profile };
        let has_spares = profile.needs_spares() || (wants_spares && profile.allows_spares());
        let mut grid = grid(rng, profile, has_spares);
        if has_neighbours {
            grid =
                Grid { shards: grid.shards.max(2), routers: grid.routers * u16::from(rng.one_in(4)), ..grid };
        }
        let slot = Duration::from_micros(rng.weighted(&[(1, 500), (5, 1_000), (3, 2_000), (1, 5_000)]));
        let traffic = traffic(rng, profile, grid, slot);
        let tuning = tuning(rng, profile, grid, slot);
        let settings = settings(rng, profile, grid, slot, &traffic, &tuning);
        let machines = machines(rng, profile, slot);
        let fault_schedule = fault_schedule(rng, grid, slot, &tuning);
        let request_path = request_path(rng, profile, &settings, &tuning, &machines);
        let mut parameters = Self {
            profile,
            grid,
            spares: Spares { neighbours: has_neighbours.then_some(grid.shards), ..Spares::default() },
            parents: Vec::new(),
            voters: Vec::new(),
            settings,
            tuning,
            machines,
            traffic,
            request_path,
            fault_schedule,
        };
        parameters.make_space_for_race();
        if has_spares {
            parameters.add_spares(rng);
        }
        parameters.add_voters(rng);
        if profile == Profile::Sites {
            parameters.add_sites(rng);
        }
        parameters
    }

    /// Gives odd seeds holds and controls, and half of those clearing. These and every third seed get a feed. The seed's
    /// number decides and the random source does not, so that a test can tell which seeds have them.
    pub fn add_cards_and_feed(&mut self, seed: u64, rng: &mut RandomSource) {
        self.traffic.has_cards = seed % 2 == 1;
        self.traffic.has_clearing = seed % 4 == 3;
        if seed.is_multiple_of(3) || self.traffic.has_clearing {
            self.tuning.feed_bytes = rng.spread(128 * KIB..=4 * MIB);
        }
        if self.profile == Profile::LostFeed {
            self.tuning.feed_bytes = 16 * MIB;
        }
        // No request is late until the idempotency table is full.
        if seed % 8 == 7 && !self.profile.needs_space() {
            self.traffic.is_memory_tight = true;
            self.settings.retry_window_millis = rng.spread(40..=400);
            self.settings.id_memory = rng.spread(8 * KIB..=32 * KIB);
        }
    }

    /// Fixes what the profile's race depends on, so that every seed runs into it.
    fn make_space_for_race(&mut self) {
        let Self { settings, tuning, .. } = self;
        match self.profile {
            // The stale peer's log must reach back to the rolled-back disk.
            Profile::StalePeer => {
                (settings.min_copies, settings.checkpoint_every) = (1, tuning.log_bytes / 4)
            }
            // Checkpoints must come soon, and the joiner must trust a silent source for a whole copy.
            Profile::LaterCheckpoint => {
                (settings.min_copies, settings.checkpoint_every, tuning.crash_after) = (1, KIB, 400)
            }
            Profile::LongOutage | Profile::BadClock | Profile::SecondClock => settings.min_copies = 1,
            Profile::OneShard => self.fault_schedule.faults.retain(|(_, fault)| !fault.is_cluster_wide()),
            Profile::Starvation => tuning.crash_after = 500_000 / settings.slot_micros,
            _ => {}
        }
    }

    pub fn slots(&self, count: u32) -> Duration {
        self.settings.slot() * count
    }
}

impl FaultSchedule {
    pub fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|&(_, enabled)| enabled == fault)
    }
}

impl Profile {
    /// Whether the cluster must be sized for its traffic, because a refusal would spoil the scenario.
    fn needs_space(self) -> bool {
        matches!(
            self,
            Self::Calm
                | Self::OneShard
                | Self::Changes
                | Self::Divergence
                | Self::Sites
                | Self::Large
                | Self::Huge
                | Self::StalePeer
                | Self::OldDisk
                | Self::LaterCheckpoint
                | Self::LongOutage
                | Self::Starvation
                | Self::BadClock
                | Self::SecondClock
                | Self::Leaps
        )
    }
}

/// Most bugs need only a few nodes.
fn grid(rng: &mut RandomSource, profile: Profile, has_spares: bool) -> Grid {
    match profile {
        Profile::Large => return Grid::new(2, 32),
        Profile::Huge => return Grid { routers: rng.pick(&[0, 4, 16, 64]), ..Grid::new(2, 256) },
        Profile::Splits => {
            return Grid {
                routers: rng.pick(&[0, 0, 2]),
                ..Grid::new(rng.pick(&[2, 2, 3]), rng.pick(&[1, 1, 2]))
            };
        }
        Profile::Leaps => {
            return Grid {
                routers: rng.pick(&[0, 0, 1]),
                ..Grid::new(rng.pick(&[2, 2, 3]), rng.pick(&[1, 1, 2]))
            };
        }
        Profile::OldDisk => return Grid::new(rng.pick(&[2, 3]), 1),
        Profile::StalePeer | Profile::Starvation => return Grid::new(2, 1),
        Profile::LaterCheckpoint | Profile::LongOutage => return Grid::new(3, 1),
        Profile::BadClock | Profile::SecondClock => return Grid::new(rng.pick(&[2, 3]), 1),
        _ => {}
    }
    let needs_replicas = has_spares
        || matches!(
            profile,
            Profile::Failover | Profile::AcceptLoss | Profile::Divergence | Profile::Changes
        );
    let replicas = rng.weighted(&[(u32::from(!needs_replicas), 1), (11, 2), (8, 3)]);
    let shards = match rng.weighted(&[
        (if profile == Profile::OneShard { 0 } else { 110 }, 1),
        (66, 2),
        (14, 3),
        (7, 4),
        (3, 8),
    ]) {
        8 => rng.pick(&[5, 6, 7, 8, 8]),
        few => few,
    };
    Grid { replicas, shards, routers: rng.weighted(&[(5, 0), (1, 1), (3, 2), (1, 4)]), spares: 0 }
}

fn traffic(rng: &mut RandomSource, profile: Profile, grid: Grid, slot: Duration) -> Traffic {
    let is_large = matches!(profile, Profile::Large | Profile::Huge);
    Traffic {
        gateways: if is_large {
            2_000
        } else {
            rng.random_range(2..=2 * grid.size().max(grid.routers.into()) as u32 + 2)
        },
        gap: if is_large { slot / 100 } else { rng.span(slot / 4, slot * 4) },
        most_unfinished: if is_large { 20_000 } else { 500 },
        deadline: rng.span(slot * 20, slot * 1_000).max(slot * 500 * u32::from(profile.needs_space())),
        patience: slot * if profile.needs_space() { 100 } else { rng.pick(&[8, 60]) },
        accounts: if is_large { 5_000 } else { rng.spread(2..=400) },
        opening_balance: rng.pick(&[0, 500, 100_000]),
        limit: rng.pick(&[0, -300]),
        profile_bytes: rng.spread(8..=700) as usize,
        has_cards: false,
        has_clearing: false,
        has_transfers: false,
        is_memory_tight: !profile.needs_space() && rng.one_in(3),
    }
}

fn tuning(rng: &mut RandomSource, profile: Profile, grid: Grid, slot: Duration) -> Tuning {
    let is_spacious = profile.needs_space();
    let loss_bound = rng.pick(&[1, 3, 3, 3, 5]);
    let crash_after = rng.pick(&[loss_bound + 1, 10, 20, 50]);
    // An entry may take an eighth of the log, and holds at least one command of each sequencer.
    let least_log = (8 * KIB * u64::from(grid.replicas)).max(if is_spacious { 4 * MIB } else { 64 * KIB });
    let part_bytes = rng.spread(4 * KIB..=64 * KIB);
    let rate = |rng: &mut RandomSource| rng.spread(if is_spacious { 32 * MIB } else { MIB / 2 }..=512 * MIB);
    Tuning {
        loss_bound,
        speculation_bytes: rng.pick(&[0, 200, 2 << 20, 2 << 20]),
        crash_after,
        hung_after: if is_spacious { 1_000 } else { rng.spread(u64::from(crash_after) + 10..=400) as u32 },
        redial_millis: slot.as_micros() as u32 / 50,
        skew_bound_micros: slot.as_micros() as u32 * rng.pick(&[1, 2, 2, 5]),
        sequencer_bytes: if is_spacious { 64 * MIB } else { rng.spread(64 * KIB..=MIB) },
        shards_per_slot: Tuning::default().shards_per_slot,
        log_bytes: rng.spread(least_log..=least_log.max(2 * MIB)).next_multiple_of(4 * KIB),
        backlog_bytes: [0, 256 * KIB, u64::MAX, u64::MAX][part_bytes as usize % 4],
        resting_laps: [1, u32::MAX, u32::MAX][part_bytes as usize % 3],
        part_bytes: part_bytes as u32,
        checkpoint_bytes_per_s: rate(rng),
        copy_bytes_per_s: rate(rng),
        is_copy_rate_fixed: !part_bytes.is_multiple_of(5),
        copy_streams: rng.random_range(1..=4),
        scrub_bytes_per_s: part_bytes * rng.spread(30..=500),
        feed_bytes: 0,
        feed_awaits_archiver: false,
        enforce_retry_window: false,
        ..Tuning::default()
    }
}

fn settings(
    rng: &mut RandomSource,
    profile: Profile,
    grid: Grid,
    slot: Duration,
    traffic: &Traffic,
    tuning: &Tuning,
) -> Settings {
    let most_frame = tuning.log_bytes / 8 / u64::from(grid.replicas) - Entry::FRAME_OVERHEAD as u64;
    assert!(most_frame as usize >= Request::HEAD_BYTES + 8 + traffic.profile_bytes);
    let least_frame = if profile.needs_space() { most_frame.min(8 * KIB) } else { 64 };
    // These scenarios demand service with one replica gone.
    let lasting_replicas = grid.replicas
        - u8::from(matches!(profile, Profile::Failover | Profile::AcceptLoss | Profile::Changes));
    let is_tight = traffic.is_memory_tight;
    Settings {
        shards: grid.shards,
        slot_micros: slot.as_micros() as u32,
        min_copies: if lasting_replicas >= 2 && rng.one_in(5) { 2 } else { 1 },
        retry_window_millis: if is_tight { rng.spread(10..=400) } else { 120_000 },
        id_memory: if is_tight { rng.spread(4 * KIB..=32 * KIB) } else { 16 * MIB },
        account_memory: 16 * MIB,
        frame_bytes: rng.spread(least_frame..=most_frame) as u32,
        checkpoint_every: rng.spread(KIB..=tuning.log_bytes / 4),
    }
}

fn machines(rng: &mut RandomSource, profile: Profile, slot: Duration) -> Machines {
    let is_spacious = profile.needs_space();
    let machines = Machines {
        datagram_bytes: rng.pick(&[protocol::transport::MIN_DATAGRAM_BYTES, 1_472, 1_472, 60_000]),
        receive_buffer_bytes: if is_spacious { 8 * MIB } else { rng.spread(32 * KIB..=4 * MIB) } as usize,
        latency: rng.span(slot / 20, if is_spacious { slot / 4 } else { slot }),
        site_round_trip: Duration::ZERO,
        iteration: rng.span(slot / 16, slot / 4),
        command: Duration::ZERO,
        datagram: Duration::ZERO,
        most_steps: Some(255),
        least_loan_bytes: protocol::Loan::WORTHWHILE_BYTES,
        disk_job: rng.span(slot / 8, slot * 3),
        arbiter_timeout: rng.pick(&[slot * 20, slot * 60, arbiter::CALL_TIMEOUT]),
    };
    // Few entries here are large enough for a real loan.
    let sizes = [0, 200, protocol::Loan::WORTHWHILE_BYTES];
    Machines {
        least_loan_bytes: RandomSource::new(machines.disk_job.as_nanos() as u64).pick(&sizes),
        ..machines
    }
}

fn request_path(
    rng: &mut RandomSource,
    profile: Profile,
    settings: &Settings,
    tuning: &Tuning,
    machines: &Machines,
) -> RequestPath {
    let (is_tight, lenient) = (u32::from(!profile.needs_space()), RequestPath::default());
    let shipped_limit = protocol::admission_limit(settings, tuning);
    RequestPath {
        io_threads: rng.pick(&[1, 1, 2]),
        in_flight_limit: rng.weighted(&[
            (3, shipped_limit),
            (2, lenient.in_flight_limit),
            (is_tight, 2 * Request::MAX_COST),
        ]),
        send_windows: SendWindows {
            budget_per_s: rng.pick(&[50, 500, lenient.send_windows.budget_per_s]),
            longest: SendWindows::default().longest.min(4 * settings.slot()),
        },
        handoff: rng.pick(&[Duration::ZERO, machines.latency]),
        stream_buffer_bytes: rng.weighted(&[(3, lenient.stream_buffer_bytes), (is_tight, KIB as usize)]),
        has_datagrams: !rng.one_in(5),
        datagram_trouble: [(); 3].map(|()| rng.pick(&[0.0, 0.0, 0.02, 0.3])),
    }
}

fn fault_schedule(rng: &mut RandomSource, grid: Grid, slot: Duration, tuning: &Tuning) -> FaultSchedule {
    let length = slot * rng.random_range(400..=if grid.size() <= 6 { 2_500 } else { 800 });
    let rarity = rng.random_range(2..=8);
    let mut faults = rng.some_of(Fault::VARIANTS, rarity);
    faults.push(rng.pick(&[Fault::Kill, Fault::PowerCut, Fault::Pause, Fault::Isolation, Fault::OneWay]));
    FaultSchedule {
        length,
        gap: length / rng.spread(4..=48) as u32,
        longest: rng.span(slot * tuning.crash_after * 3, length),
        faults: faults.into_iter().map(|fault| (fault.weight(), fault)).collect(),
        cues: rng.some_of(Probe::CUES, 4),
    }
}
