//! The cluster and the load that a scenario begins with.

use std::fmt;
use std::time::Duration;

use config::{Override, Size};
use load::traffic::Mix;
use types::{Grid, Settings, Tuning};

use crate::Layout;
use crate::rig::{Workload, hash_key};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Setup {
    pub grid: Grid,
    pub workload: Workload,
    /// Why it does not have production timing, if so.
    pub relaxed: Option<Because>,
    /// Whether it begins on an older release, and has a newer one at hand.
    pub has_two_releases: bool,
    has_neighbours: bool,
    voters: u8,
    sites_apart: Option<Duration>,
    overrides: Vec<Override>,
}

/// Why a scenario cannot run with production timing, under which a busy host gets healthy nodes evicted.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Because {
    NothingMayBeDisturbed,
    EvictionIsTheEvidence,
    NodeMustNotBeMissed,
    TooManyNodes,
}

impl Because {
    pub fn reason(self) -> &'static str {
        match self {
            Self::NothingMayBeDisturbed => "it fails on any change of epoch or refusal that it did not cause",
            Self::EvictionIsTheEvidence => "a false eviction would pass for the one that it demands",
            Self::NodeMustNotBeMissed => {
                "a node must be back from a restart or a replica before it is evicted"
            }
            Self::TooManyNodes => "its nodes cannot keep a schedule of 1 ms on two cores",
        }
    }
}

/// A small cluster that takes checkpoints often, with the timeouts and the skew bound of a production cluster.
pub(crate) fn grid(replicas: u8, shards: u16) -> Setup {
    Setup {
        grid: Grid::new(replicas, shards),
        workload: Workload::default(),
        relaxed: None,
        has_two_releases: false,
        has_neighbours: false,
        voters: config::fewest_voters(replicas),
        sites_apart: None,
        overrides: Vec::new(),
    }
}

impl Setup {
    /// Sets one key of the cluster file.
    pub fn set(mut self, key: &str, value: impl fmt::Display) -> Self {
        self.overrides.push(Override::new(key, value));
        self
    }

    /// With so many voters, in place of the fewest that its replicas need.
    pub fn with_voters(self, voters: u8) -> Self {
        Self { voters, ..self }
    }

    /// In three sites, with a round trip of so many milliseconds between them, and with the spares that this takes.
    pub fn sites_apart(self, millis: u64) -> Self {
        let spares = u16::from(self.grid.replicas) - 1;
        Self { sites_apart: Some(Duration::from_millis(millis)), ..self }.with_spares(spares)
    }

    /// With routers that run on their own, to which gateways connect.
    pub fn with_routers(self, routers: u16) -> Self {
        Self { grid: Grid { routers, ..self.grid }, ..self }
    }

    /// With spares, and so with every answer on as many disks as there are replicas.
    pub fn with_spares(self, spares: u16) -> Self {
        Self { grid: Grid { spares, ..self.grid }, ..self }
    }

    /// With one process for each replica set.
    pub fn with_neighbours(self) -> Self {
        Self { has_neighbours: true, ..self }
    }

    pub fn on_two_releases(self) -> Self {
        Self { has_two_releases: true, ..self }
    }

    /// With half of the load on one account.
    pub fn with_hot_account(self) -> Self {
        Self { workload: Workload { hot_share: 0.5, ..self.workload }, ..self }
    }

    pub fn at_rate(self, rate: u32) -> Self {
        Self { workload: Workload { rate, ..self.workload }, ..self }
    }

    /// With holds, partial approvals and controls in the load.
    pub fn with_cards(self) -> Self {
        Self { workload: Workload { mix: Mix::Cards, ..self.workload }, ..self }
    }

    /// The load has postings, arrears, refunds and partial reversals too.
    pub fn with_clearing(self) -> Self {
        Self { workload: Workload { mix: Mix::Clearing, ..self.workload }, ..self }
    }

    pub fn deadline(self, millis: u64) -> Self {
        Self { workload: Workload { deadline: Duration::from_millis(millis), ..self.workload }, ..self }
    }

    /// With limits on time so long that even a busy host causes no eviction.
    pub fn relaxed(self, because: Because) -> Self {
        Self { relaxed: Some(because), ..self }
            .set("crash_after", 700)
            .set("hung_after", 10_000)
            .set("skew_bound_micros", 100_000)
    }

    /// With the strict rule: one frame more than the loss bound marks a node as crashed.
    pub fn strict_timing(self) -> Self {
        self.set("crash_after", Tuning::default().loss_bound + 1)
    }

    /// With a log that outlasts any short absence.
    pub fn long_log(self) -> Self {
        self.set("log_bytes", "128 MiB")
    }

    /// With the longest profiles that there can be.
    pub fn long_profiles(mut self) -> Self {
        self.workload.accounts.profile_bytes = types::Request::MAX_PROFILE_BYTES as u16;
        self
    }

    /// With 4 MB of accounts in each shard, which take two seconds to copy.
    pub fn slow_copy(mut self) -> Self {
        self.workload.accounts.count = 4_000 * u32::from(self.grid.shards);
        self.workload.accounts.profile_bytes = 1_000;
        self.set("part_bytes", "64 KiB").set("copy_bytes_per_s", "2 MiB")
    }

    pub(crate) fn layout(&self, seed: u64) -> Layout {
        const COMMAND_BYTES: u64 = types::Request::HEAD_BYTES as u64;
        const ID_BYTES: u64 = 48;
        let rate = u64::from(self.workload.rate) / u64::from(self.grid.shards);
        let window_seconds = Settings::default().retry_window_millis / 1_000;
        Layout::small(self.grid)
            .with_neighbours(self.has_neighbours)
            .with_voters(self.voters)
            .with_sites(self.sites_apart)
            .hashed_with(hash_key(seed))
            .set("fault_seed", seed >> 1) // The file's integers are signed.
            .set("id_memory", Size((rate * window_seconds * ID_BYTES).max(64 * MIB)))
            .set("log_bytes", Size((16 * rate * COMMAND_BYTES).next_multiple_of(MIB).max(32 * MIB)))
            .set("checkpoint_every", Size((rate * COMMAND_BYTES / 2).max(16 * KIB)))
            .with(&self.overrides)
    }
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}x{} at {}/s", self.grid.replicas, self.grid.shards, self.workload.rate)?;
        if self.grid.routers > 0 {
            write!(f, ", {} routers", self.grid.routers)?;
        }
        if self.grid.spares > 0 {
            write!(f, ", {} spares", self.grid.spares)?;
        }
        self.relaxed.map_or(Ok(()), |_| f.write_str(", relaxed timing"))
    }
}
