//! How large a local cluster is.

use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use config::{Override, Size};
use types::{Grid, HashKey, NodeId};

use crate::LocalError;
use crate::sizes::{Load, Sizes};

const MIB: u64 = 1 << 20;

/// The shape and the settings of a new local cluster. Faults are allowed in it. With no spares, a lone survivor serves.
#[derive(Clone, Debug)]
pub struct Layout {
    pub(crate) grid: Grid,
    pub(crate) voters: u8,
    pub(crate) has_configuration: bool,
    pub(crate) has_neighbours: bool,
    /// Only for a cluster that another release's `dev` makes. It then keeps its feed for an archiver, and stops when that is full.
    #[cfg(feature = "rigs")]
    pub(crate) may_archive: bool,
    pub(crate) hash_key: Option<HashKey>,
    pub(crate) overrides: Vec<Override>,
}

impl Layout {
    /// For tests: each shard has space for about 3 million idempotency table entries and 800,000 accounts without profiles.
    pub fn small(grid: Grid) -> Self {
        Self::sized(grid, 64 * MIB, 128 * MIB, 32 * MIB)
    }

    /// As large as `memory` and the disk under the existing `folder` allow. Memory is touched only as it fills.
    pub fn filling(grid: Grid, memory: u64, folder: &Path) -> Result<Self, LocalError> {
        Self::fitting(grid, memory, folder, None, None)
    }

    /// The same for a known `load`, if any. Checkpoints and witnesses are sized to suit the log, unless the user's `overrides` are yet to come or
    /// change that.
    pub(crate) fn fitting(
        grid: Grid,
        memory: u64,
        folder: &Path,
        load: Option<Load>,
        overrides: Option<&[Override]>,
    ) -> Result<Self, LocalError> {
        let disk = net::host::free_disk(folder).map_err(|error| LocalError::File(folder.into(), error))?;
        let leaves = |key| overrides.is_some_and(|all| !all.iter().any(|it| it.sets(key)));
        let may_double = load.is_some_and(|it| it.may_copy) && usize::from(grid.spares) >= grid.size();
        let growth = 1 + u64::from(may_double);
        let sizes = Sizes::of(
            grid,
            memory / growth,
            disk / growth,
            load.filter(|_| leaves("id_memory") && leaves("retry_window_millis")),
        );
        let layout =
            Self::sharing(grid, sizes).sharing_cores(net::host::usable_cores()).set("reserve_disk", true);
        Ok(if leaves("log_bytes") {
            layout
                .set("checkpoint_every", Size(sizes.checkpoint_every))
                .set("witness_bytes", Size(sizes.witness_bytes))
        } else {
            layout
        })
    }

    /// For `dev`, with the user's `overrides`: it has the limits of [`filling`](Self::filling) this machine, and a
    /// feed, but takes disk space only as it is written.
    ///
    /// Light traffic never fills so large an idempotency table, and would never meet `too_old`. So the retry window is
    /// enforced, unless the user has sized the table and can watch it fill as a deployed one does.
    pub fn for_development(grid: Grid, folder: &Path, overrides: &[Override]) -> Result<Self, LocalError> {
        let is_table_sized = overrides.iter().any(|it| it.sets("id_memory"));
        Ok(Self::fitting(grid, net::host::usable_memory(), folder, None, Some(overrides))?
            .with_slot_for(net::host::usable_cores())
            .with_feed()
            .set("reserve_disk", false)
            .set("enforce_retry_window", !is_table_sized)
            .with(overrides))
    }

    /// Every process wakes several times in a slot, even when idle. So a large grid on few `cores` gets longer slots.
    pub(crate) fn with_slot_for(self, cores: usize) -> Self {
        const MOST_WITH_THE_USUAL_SLOT: usize = 32;
        const MICROS_FOR_A_PROCESS: usize = 2_000;
        let processes = self.grid.processes().len();
        if processes <= MOST_WITH_THE_USUAL_SLOT {
            return self;
        }
        self.set(
            "slot_micros",
            (processes * MICROS_FOR_A_PROCESS / cores).next_multiple_of(1_000).min(100_000),
        )
    }

    /// The shards that suit a machine of so many `cores`. One shard's thread cannot keep up with the bursts of
    /// what 32 cores can offer, and each further one costs more threads and the disk more syncs.
    pub fn shards_for(cores: usize) -> u16 {
        (cores / 16).clamp(1, 4) as u16
    }

    /// Gives the cluster this key in place of a random one, so that a test knows which shard has an account.
    #[must_use]
    pub fn hashed_with(self, hash_key: HashKey) -> Self {
        Self { hash_key: Some(hash_key), ..self }
    }

    /// Gives it so many voters, in place of the fewest that its replicas need. A lone one is trusted.
    #[must_use]
    pub fn with_voters(self, voters: u8) -> Self {
        Self { voters, ..self }
    }

    /// Spreads it over `site0`, `site1` and `site2`, if a `round_trip` between those is given. The voters must have been chosen.
    ///
    /// Replica sets and voters go round the sites, and routers go with the replica sets that they prefer. Spares go round them
    /// too, from the last.
    #[must_use]
    pub fn with_sites(self, round_trip: Option<Duration>) -> Self {
        const SITES: u16 = 3;
        let Some(round_trip) = round_trip else { return self };
        let grid = self.grid;
        let site_of = |process: NodeId| match process.spare_number() {
            None => grid.home_of(process).0.into(),
            Some(number) => SITES - 1 + number,
        };
        let processes = grid.processes().iter().map(|it| (grid.name(it), site_of(it)));
        let voters = (0..self.voters).map(|it| (config::voter_name(it), it.into()));
        processes.chain(voters).fold(
            self.set("site_round_trip_micros", round_trip.as_micros()),
            |layout, (name, site)| {
                layout.set(&format!("{}.site", config::table_of(&name)), format_args!("site{}", site % SITES))
            },
        )
    }

    /// Says whether each replica set runs in one process. Otherwise each node has its own.
    #[must_use]
    pub fn with_neighbours(self, has_neighbours: bool) -> Self {
        Self { has_neighbours, ..self }
    }

    /// Leaves its voters empty, for a restore or an operator to begin the cluster.
    #[must_use]
    pub fn without_configuration(self) -> Self {
        Self { has_configuration: false, ..self }
    }

    /// Turns the feed on, with space for about ten million changes of each shard.
    #[must_use]
    pub fn with_feed(self) -> Self {
        self.set("feed_bytes", Size(256 * MIB))
    }

    /// Sets one key of the cluster file.
    #[must_use]
    pub fn set(self, key: &str, value: impl Display) -> Self {
        self.with(&[Override::new(key, value)])
    }

    /// Sets several.
    #[must_use]
    pub fn with(mut self, overrides: &[Override]) -> Self {
        self.overrides.extend_from_slice(overrides);
        self
    }

    fn sharing(grid: Grid, sizes: Sizes) -> Self {
        Self::sized(grid, sizes.account_memory, sizes.id_memory, sizes.log_bytes)
    }

    /// A node by itself would size its router as if it had the machine to itself, and a network with few packets.
    fn sharing_cores(self, cores: usize) -> Self {
        /// One replica set's routers must be able to take all gateways. Until they must, half of their threads rest.
        const CORES_FOR_A_THREAD: usize = 4;
        /// The routers then take about a sixth of the machine. With a third more they are too busy to be prompt.
        const MESSAGES_PER_S_FOR_A_CORE: usize = 16_000;
        const MOST_CORES: usize = 64;
        let (grid, cores) = (self.grid, cores.min(MOST_CORES));
        let entry_points = (grid.entry_points() - grid.spare_ids()).len();
        let of_a_replica_set = entry_points.div_ceil(grid.replicas.into());
        self.set("router_threads", cores.div_ceil(CORES_FOR_A_THREAD * of_a_replica_set)).set(
            "send_window_budget_per_s",
            (cores * MESSAGES_PER_S_FOR_A_CORE / entry_points).max(MESSAGES_PER_S_FOR_A_CORE),
        )
    }

    fn sized(grid: Grid, accounts: u64, ids: u64, log: u64) -> Self {
        let layout = Self {
            grid,
            voters: config::fewest_voters(grid.replicas),
            has_configuration: true,
            has_neighbours: false,
            #[cfg(feature = "rigs")]
            may_archive: true,
            hash_key: None,
            overrides: Vec::new(),
        }
        .set("allow_faults", true)
        .set("touch_id_memory", false)
        .set("account_memory", Size(accounts))
        .set("id_memory", Size(ids))
        .set("log_bytes", Size(log));
        // A witness's log is sized for a long absence, and few runs have one.
        if grid.spares == 0 { layout.set("min_copies", 1) } else { layout.set("reserve_disk", false) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ports::Ports;

    const GIB: u64 = 1 << 30;

    #[test]
    fn every_grid_fits_small_and_large_machines() {
        for (replicas, shards) in [(1, 1), (2, 1), (3, 1), (2, 8), (2, 32)] {
            let grid = Grid::new(replicas, shards);
            let ports = Ports::reserve(grid, 1).unwrap();
            for (memory, disk) in [(GIB, 2 * GIB), (24 * GIB, 20 * GIB), (128 * GIB, 80 * GIB)] {
                let draft = ports.draft(grid).with(
                    &Layout::sharing(grid, Sizes::of(grid, memory, disk, None))
                        .sharing_cores((memory / GIB) as usize)
                        .overrides,
                );
                let config::Cluster { settings, tuning, .. } =
                    draft.check(Path::new("cluster.toml")).unwrap();
                let nodes = grid.size() as u64;
                let used = nodes * (settings.account_memory + settings.id_memory);
                assert!((memory / 4 * 3..memory / 10 * 9).contains(&used), "{grid:?} in {memory}");
                assert!(types::Budgets::at_first(&settings).most_bytes() <= memory, "{grid:?} in {memory}");
                assert!(nodes * tuning.log_bytes <= disk / 2, "{grid:?} on {disk}");
            }
        }
    }
}
