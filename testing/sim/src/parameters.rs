//! Everything that a seed decides before its run begins.
//!
//! Sizes are drawn far below production's, so that logs wrap, memory fills and checkpoints come round within
//! a second or two. Each run enables only some of the faults: a few faults that strike often reach states that
//! all of them together would always interrupt.

use std::time::Duration;

use rand::Rng;
use strum::VariantArray;
use types::{Entry, Grid, Request, Settings, Tuning};

use crate::fault::Fault;
use crate::probe::Probe;
use crate::random_source::RandomSource;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The scenario that a run tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// Any faults that leave each shard a good disk; then all are healed.
    Storm,
    /// Only faults within the bounds, which must cause no refusal and no eviction.
    Calm,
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
    /// A storm on 64 nodes with 2,000 gateways. It runs only when it is named.
    Large,
    /// A rolled-back disk meets a stale peer before the arbiter. It runs only when it is named.
    StalePeer,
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
}

/// One run's cluster, traffic and faults.
#[derive(Clone, Debug)]
pub struct Parameters {
    pub profile: Profile,
    pub grid: Grid,
    pub settings: Settings,
    pub tuning: Tuning,
    pub machines: Machines,
    pub traffic: Traffic,
    pub fault_schedule: FaultSchedule,
}

/// The hardware, when nothing is wrong with it.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    pub datagram_bytes: usize,
    pub receive_buffer_bytes: usize,
    /// The longest way from one machine to another.
    pub latency: Duration,
    /// The longest that a turn of a node's loop takes. What arrives meanwhile waits for the next.
    pub iteration: Duration,
    /// What each new request that the ledger decides adds to a turn.
    pub command: Duration,
    /// A turn runs out of time after anything from no steps of work to so many. With `None` it never does.
    pub most_steps: Option<u64>,
    /// The longest that a disk job usually takes.
    pub disk_job: Duration,
    pub arbiter_timeout: Duration,
    /// The arbiter rounds its clock down to a multiple of this. etcd tells only whole seconds.
    pub arbiter_clock_step: Duration,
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
    /// Draws a set of parameters, of the given profile if there is one.
    pub fn draw(rng: &mut RandomSource, profile: Option<Profile>) -> Self {
        let drawn = rng.weighted(&[
            (62, Profile::Storm),
            (8, Profile::Calm),
            (10, Profile::Failover),
            (8, Profile::Disaster),
            (6, Profile::AcceptLoss),
            (2, Profile::Divergence),
            (4, Profile::Changes),
        ]);
        let profile = profile.unwrap_or(drawn);
        let grid = grid(rng, profile);
        let slot = Duration::from_micros(rng.weighted(&[(1, 500), (5, 1_000), (3, 2_000), (1, 5_000)]));
        let traffic = traffic(rng, profile, grid, slot);
        let tuning = tuning(rng, profile, grid, slot);
        let settings = settings(rng, profile, grid, slot, &traffic, &tuning);
        let machines = machines(rng, profile, slot);
        let fault_schedule = fault_schedule(rng, grid, slot, &tuning);
        let mut parameters = Self { profile, grid, settings, tuning, machines, traffic, fault_schedule };
        parameters.make_room_for_race();
        parameters
    }

    /// Gives odd seeds holds and controls, and every third seed a feed. The seed's number decides and the dice do
    /// not, so that a test can tell which seeds have them.
    pub fn add_cards_and_feed(&mut self, seed: u64, rng: &mut RandomSource) {
        self.traffic.has_cards = seed % 2 == 1;
        if seed.is_multiple_of(3) {
            self.tuning.feed_bytes = rng.spread(128 * KIB..=4 * MIB);
        }
    }

    /// Fixes what the profile's race depends on, so that every seed runs into it.
    fn make_room_for_race(&mut self) {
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
    fn needs_room(self) -> bool {
        matches!(
            self,
            Self::Calm
                | Self::Changes
                | Self::Divergence
                | Self::Large
                | Self::StalePeer
                | Self::LaterCheckpoint
                | Self::LongOutage
                | Self::Starvation
                | Self::BadClock
                | Self::SecondClock
        )
    }
}

/// A run costs as the square of its nodes, and most bugs need only a few.
fn grid(rng: &mut RandomSource, profile: Profile) -> Grid {
    match profile {
        Profile::Large => return Grid { replicas: 2, shards: 32 },
        Profile::StalePeer | Profile::Starvation => return Grid { replicas: 2, shards: 1 },
        Profile::LaterCheckpoint | Profile::LongOutage => return Grid { replicas: 3, shards: 1 },
        Profile::BadClock | Profile::SecondClock => return Grid { replicas: rng.pick(&[2, 3]), shards: 1 },
        _ => {}
    }
    let needs_replicas =
        matches!(profile, Profile::Failover | Profile::AcceptLoss | Profile::Divergence | Profile::Changes);
    let replicas = rng.weighted(&[(u32::from(!needs_replicas), 1), (11, 2), (8, 3)]);
    let shards = match rng.weighted(&[(110, 1), (66, 2), (14, 3), (7, 4), (3, 8)]) {
        8 => rng.pick(&[5, 6, 7, 8, 8]),
        few => few,
    };
    Grid { replicas, shards }
}

fn traffic(rng: &mut RandomSource, profile: Profile, grid: Grid, slot: Duration) -> Traffic {
    let is_large = profile == Profile::Large;
    Traffic {
        gateways: if is_large { 2_000 } else { rng.random_range(2..=2 * grid.size() as u32 + 2) },
        gap: if is_large { slot / 100 } else { rng.span(slot / 4, slot * 4) },
        most_unfinished: if is_large { 20_000 } else { 500 },
        deadline: rng.span(slot * 20, slot * 1_000).max(slot * 500 * u32::from(profile.needs_room())),
        patience: slot * if profile.needs_room() { 100 } else { rng.pick(&[8, 60]) },
        accounts: if is_large { 5_000 } else { rng.spread(2..=400) },
        opening_balance: rng.pick(&[0, 500, 100_000]),
        limit: rng.pick(&[0, -300]),
        profile_bytes: rng.spread(8..=700) as usize,
        has_cards: false,
        is_memory_tight: !profile.needs_room() && rng.one_in(3),
    }
}

fn tuning(rng: &mut RandomSource, profile: Profile, grid: Grid, slot: Duration) -> Tuning {
    let is_roomy = profile.needs_room();
    let loss_bound = rng.pick(&[1, 3, 3, 3, 5]);
    let crash_after = rng.pick(&[loss_bound + 1, 10, 20, 50]);
    // An entry may take an eighth of the log, and holds at least one command of each sequencer.
    let least_log = (8 * KIB * grid.size() as u64).max(if is_roomy { 4 * MIB } else { 64 * KIB });
    let part_bytes = rng.spread(4 * KIB..=64 * KIB);
    let rate = |rng: &mut RandomSource| rng.spread(if is_roomy { 32 * MIB } else { MIB / 2 }..=512 * MIB);
    Tuning {
        loss_bound,
        speculation_bytes_per_s: rng.pick(&[0, 100_000, u64::MAX, u64::MAX]),
        crash_after,
        hung_after: if is_roomy { 1_000 } else { rng.spread(u64::from(crash_after) + 10..=400) as u32 },
        redial_millis: slot.as_micros() as u32 / 50,
        skew_bound_micros: slot.as_micros() as u32 * rng.pick(&[1, 2, 2, 5]),
        sequencer_bytes: if is_roomy { 64 * MIB } else { rng.spread(64 * KIB..=MIB) },
        log_bytes: rng.spread(least_log..=least_log.max(2 * MIB)).next_multiple_of(4 * KIB),
        part_bytes: part_bytes as u32,
        checkpoint_bytes_per_s: rate(rng),
        copy_bytes_per_s: rate(rng),
        copy_streams: rng.random_range(1..=4),
        scrub_bytes_per_s: part_bytes * rng.spread(30..=500),
        feed_bytes: 0,
        enforce_retry_window: false,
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
    let most_frame = tuning.log_bytes / 8 / grid.size() as u64 - Entry::FRAME_OVERHEAD as u64;
    assert!(most_frame as usize >= Request::HEAD_BYTES + 8 + traffic.profile_bytes);
    let least_frame = if profile.needs_room() { most_frame.min(8 * KIB) } else { 64 };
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
    let is_roomy = profile.needs_room();
    Machines {
        datagram_bytes: rng.pick(&[protocol::Config::MIN_DATAGRAM_BYTES, 1_472, 1_472, 60_000]),
        receive_buffer_bytes: if is_roomy { 8 * MIB } else { rng.spread(32 * KIB..=4 * MIB) } as usize,
        latency: rng.span(slot / 20, if is_roomy { slot / 4 } else { slot }),
        iteration: rng.span(slot / 16, slot / 4),
        command: Duration::ZERO,
        most_steps: Some(255),
        disk_job: rng.span(slot / 8, slot * 3),
        arbiter_timeout: rng.pick(&[slot * 20, slot * 60, arbiter::CALL_TIMEOUT]),
        arbiter_clock_step: if rng.one_in(4) { Duration::from_secs(1) } else { Duration::from_nanos(1) },
    }
}

fn fault_schedule(rng: &mut RandomSource, grid: Grid, slot: Duration, tuning: &Tuning) -> FaultSchedule {
    let length = slot * rng.random_range(400..=if grid.size() <= 6 { 2_500 } else { 800 });
    let rarity = rng.random_range(2..=8);
    let mut faults: Vec<_> = Fault::VARIANTS.iter().copied().filter(|_| rng.one_in(rarity)).collect();
    faults.push(rng.pick(&[Fault::Kill, Fault::PowerCut, Fault::Pause, Fault::Isolation, Fault::OneWay]));
    FaultSchedule {
        length,
        gap: length / rng.spread(4..=48) as u32,
        longest: rng.span(slot * tuning.crash_after * 3, length),
        faults: faults.into_iter().map(|fault| (fault.weight(), fault)).collect(),
        cues: Probe::CUES.iter().copied().filter(|_| rng.one_in(4)).collect(),
    }
}
