//! How the nodes of a local cluster divide one machine's memory and disk.

use types::{Grid, Settings};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// For a replica set: eight million requests a second, for the two minutes of a retry window.
const MOST_IDS: u64 = 33 * GIB;
/// IDs may have what accounts leave beyond this.
const AMPLE_FOR_ACCOUNTS: u64 = 16 * GIB;
const USUAL_LOG: u64 = 8 * GIB;
/// For a node.
const LEAST_LOG: u64 = 16 * MIB;
const SLACK_FOR_IDS: u64 = 128 * MIB;

/// What the load tool's payments and openings take of `id_memory`.
const PAYMENT_BYTES: f64 = 30.0;
const OPENING_BYTES: f64 = 40.0;
/// Its busiest account has at least about this share of the payments, all in one shard.
const HOTTEST_ACCOUNT: f64 = 0.05;

/// For each byte of `id_memory`: what the disk has in whole pages, or else in the log and in the pages that rest on it.
const WHOLE_PAGES: f64 = 0.75;
const LOGGED: f64 = 0.65;
const RESTING_PAGES: f64 = 0.1;
/// What a shard's log takes in a retry window besides its commands.
const PADDING: u64 = GIB / 2;
/// The witnesses' logs together get at most this part of the disk.
const WITNESSES_PART: u64 = 8;
/// A witness needs room for some slots of the largest frames.
const LEAST_WITNESS_LOG: u64 = 64 * MIB;
/// What the disk has for an account beside the log: its record in two checkpoints, and its opening's ID in a whole page.
const ACCOUNT_DISK_BYTES: u64 = 2 * 9 + 26;
/// The feed, and half as much to spare.
const FEED_AND_SLACK: u64 = 384 * MIB;
/// Pages may rest on this share of the log, which must also have this much for each byte of commands between two checkpoints.
const USABLE_LOG: f64 = 0.93;
const LOGGED_UNTIL_CHECKPOINT: f64 = 0.9;

/// What a cluster is known to get.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub rate: u32,
    pub accounts: u32,
    /// Whether each gets a hold or a control, which takes about as much again as its opening.
    pub has_extras: bool,
    pub hot_share: f64,
    /// Whether a replica may copy its shard, and so have whole pages beside its log.
    pub may_copy: bool,
}

/// What each node gets.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizes {
    pub account_memory: u64,
    pub id_memory: u64,
    pub log_bytes: u64,
    pub witness_bytes: u64,
    pub checkpoint_every: u64,
}

fn times(bytes: u64, factor: f64) -> u64 {
    (bytes as f64 * factor) as u64
}

impl Load {
    fn openings(self) -> u64 {
        u64::from(self.accounts) << u8::from(self.has_extras)
    }

    fn disk_for_accounts(self) -> u64 {
        self.openings() * ACCOUNT_DISK_BYTES
    }

    /// For the busiest of so many `shards`.
    fn id_memory(self, shards: f64) -> u64 {
        let hot = self.hot_share + (1.0 - self.hot_share) * HOTTEST_ACCOUNT;
        let payments = f64::from(self.rate) * Settings::default().retry_window().as_secs_f64();
        let bytes = payments * PAYMENT_BYTES * (hot + (1.0 - hot) / shards)
            + self.openings() as f64 * OPENING_BYTES / shards;
        // Routers begin to hold senders back before the memory is full.
        times(bytes as u64, 1.1) + SLACK_FOR_IDS
    }
}

impl Sizes {
    pub fn of(grid: Grid, memory: u64, free_disk: u64, load: Option<Load>) -> Self {
        let (replicas, shards) = (u64::from(grid.replicas), u64::from(grid.shards));
        let whole = |bytes: u64| (bytes / MIB).max(1) * MIB;
        // A node needs up to a third more than its budgets.
        let memory = (memory / 100 * 85 / replicas).min(memory / 4 * 3);
        let most_ids =
            (memory / 100 * 45).max(memory.saturating_sub(AMPLE_FOR_ACCOUNTS)).min(MOST_IDS) / shards;
        let id_memory = whole(load.map_or(most_ids, |load| load.id_memory(shards as f64).min(most_ids)));

        // Any run may evict a replica, and each standby of its shard then makes a log.
        let witnesses: u64 = grid.first_shards().map(|shard| grid.spares_of(shard).len() as u64).sum();
        let most_witness_bytes =
            (free_disk / WITNESSES_PART / witnesses.max(1)).min(USUAL_LOG / shards + PADDING);
        let share = (free_disk - witnesses * most_witness_bytes) / replicas / shards;
        let accounts = load.map_or(0, |load| load.disk_for_accounts() / shards + FEED_AND_SLACK);
        let beside = |pages| share.saturating_sub(times(id_memory, pages) + accounts.max(share / 10));
        let room = match load {
            Some(load) => beside(if load.may_copy { WHOLE_PAGES } else { RESTING_PAGES }),
            None => beside(WHOLE_PAGES).min(share / 4),
        };
        let (long_log, rested_on) = (room.min(times(id_memory, 1.25)), times(id_memory, LOGGED) + PADDING);
        let between =
            times(times(long_log, USABLE_LOG).saturating_sub(rested_on), 1.0 / LOGGED_UNTIL_CHECKPOINT);
        let short_log = times(beside(WHOLE_PAGES), 0.75).clamp(share / 8, share / 4).min(USUAL_LOG / shards);
        let is_long = long_log > short_log && between > long_log / 32;
        let log_bytes = whole(if is_long { long_log } else { short_log }).max(LEAST_LOG);
        // A long log gives the pages what they need, and the rest to the time between checkpoints.
        let checkpoint_every = if is_long { whole(between).min(log_bytes / 2) } else { log_bytes / 2 };
        let witness_bytes = whole(most_witness_bytes.min(log_bytes + PADDING)).max(LEAST_WITNESS_LOG);
        let account_memory = whole(memory / shards - id_memory);
        Self { account_memory, id_memory, log_bytes, witness_bytes, checkpoint_every }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_fits_the_disk_while_witnesses_stand_in_for_all_shards() {
        for (replicas, may_copy) in [(2, false), (2, true), (3, false), (3, true)] {
            let peak =
                Load { rate: 3_000_000, accounts: 80_000_000, has_extras: false, hot_share: 0.0, may_copy };
            let (grid, nodes) =
                (Grid { spares: (replicas - 1).into(), ..Grid::new(replicas, 2) }, 2 * u64::from(replicas));
            for disk in [70 * GIB, 100 * GIB, 1_000 * GIB] {
                let sizes = Sizes::of(grid, 125 * GIB, disk, Some(peak));
                let rests = !may_copy && sizes.log_bytes > times(sizes.id_memory, LOGGED);
                let pages = times(sizes.id_memory, if rests { RESTING_PAGES } else { WHOLE_PAGES });
                let node = sizes.log_bytes + pages + 40_000_000 * ACCOUNT_DISK_BYTES + GIB / 4;
                assert!(nodes * node + (nodes - 2) * sizes.witness_bytes < disk, "{grid:?}: {sizes:?}");
            }
        }
    }

    #[test]
    fn eight_million_a_second_fit_in_125_gb_of_memory_and_70_of_disk() {
        let peak = Load {
            rate: 8_000_000,
            accounts: 80_000_000,
            has_extras: false,
            hot_share: 0.0,
            may_copy: false,
        };
        for (load, pages) in [(Some(peak), RESTING_PAGES), (None, WHOLE_PAGES)] {
            let sizes = Sizes::of(Grid::new(2, 4), 125 * GIB, 70 * GIB, load);
            let (accounts, ids) = (20_000_000, 120 * 8_000_000 / 100 * 28);
            assert!(sizes.id_memory > 30 * ids && sizes.account_memory > 80 * accounts, "{sizes:?}");
            let turnover = times(sizes.checkpoint_every, pages);
            let on_disk = sizes.log_bytes + times(sizes.id_memory, pages) + turnover + 2 * 9 * accounts;
            assert!(8 * on_disk < 68 * GIB, "{sizes:?}");
            assert_eq!(sizes.log_bytes > 20 * ids, load.is_some(), "{sizes:?}");
        }
    }
}
