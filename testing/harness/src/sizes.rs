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
/// Pages may rest on this share of the log, which must also have this much for each byte of commands between two checkpoints.
const USABLE_LOG: f64 = 0.93;
const LOGGED_UNTIL_CHECKPOINT: f64 = 0.9;

/// What a cluster is known to get.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub rate: u32,
    pub accounts: u32,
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
    pub checkpoint_every: u64,
}

fn times(bytes: u64, factor: f64) -> u64 {
    (bytes as f64 * factor) as u64
}

impl Load {
    /// For the busiest of so many `shards`.
    fn id_memory(self, shards: f64) -> u64 {
        let hot = self.hot_share + (1.0 - self.hot_share) * HOTTEST_ACCOUNT;
        let payments = f64::from(self.rate) * Settings::default().retry_window().as_secs_f64();
        let bytes = payments * PAYMENT_BYTES * (hot + (1.0 - hot) / shards)
            + f64::from(self.accounts) * OPENING_BYTES / shards;
        // Routers begin to hold senders back before the memory is full.
        times(bytes as u64, 1.1) + SLACK_FOR_IDS
    }
}

impl Sizes {
    pub fn of(grid: Grid, memory: u64, free_disk: u64, load: Option<Load>) -> Self {
        let (replicas, shards) = (u64::from(grid.replicas), u64::from(grid.shards));
        let whole = |bytes: u64| (bytes / MIB).max(1) * MIB;
        // A node refuses budgets that leave it less than a quarter of them.
        let memory = (memory / 100 * 85 / replicas).min(memory / 5 * 4);
        let most_ids =
            (memory / 100 * 45).max(memory.saturating_sub(AMPLE_FOR_ACCOUNTS)).min(MOST_IDS) / shards;
        let id_memory = whole(load.map_or(most_ids, |load| load.id_memory(shards as f64).min(most_ids)));

        // The rest of a node's share is for its accounts and its feed.
        let share = free_disk / replicas / shards;
        let beside = |pages| times(share, 0.9).saturating_sub(times(id_memory, pages));
        let room = match load {
            Some(load) => beside(if load.may_copy { WHOLE_PAGES } else { RESTING_PAGES }),
            None => beside(WHOLE_PAGES).min(share / 4),
        };
        let (long_log, rested_on) = (room.min(times(id_memory, 1.5)), times(id_memory, LOGGED) + PADDING);
        let between =
            times(times(long_log, USABLE_LOG).saturating_sub(rested_on), 1.0 / LOGGED_UNTIL_CHECKPOINT);
        let short_log = times(beside(WHOLE_PAGES), 0.75).clamp(share / 8, share / 4).min(USUAL_LOG / shards);
        let is_long = long_log > short_log && between > long_log / 32;
        let log_bytes = whole(if is_long { long_log } else { short_log }).max(LEAST_LOG);
        // A long log gives the pages what they need, and the rest to the time between checkpoints.
        let checkpoint_every = if is_long { whole(between).min(log_bytes / 2) } else { log_bytes / 2 };
        Self { account_memory: whole(memory / shards - id_memory), id_memory, log_bytes, checkpoint_every }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eight_million_a_second_fit_in_125_gb_of_memory_and_70_of_disk() {
        let peak = Load { rate: 8_000_000, accounts: 80_000_000, hot_share: 0.0, may_copy: false };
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
