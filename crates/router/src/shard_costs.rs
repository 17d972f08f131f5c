//! Adding up costs by shard, in time that does not depend on how many shards there are.

use types::{Grid, ShardId};

/// A [cost](types::Request::cost) for each shard. One is reused for every message, and lists the shards that are in use
/// so that the others are never visited.
#[derive(Debug)]
pub struct ShardCosts {
    costs: Box<[u32]>,
    /// The first `count` are in use. It has one more entry than there are shards, for `add` to write to.
    in_use: Box<[ShardId]>,
    count: usize,
}

impl ShardCosts {
    pub fn new(grid: Grid) -> Self {
        let shards = usize::from(grid.shards);
        Self { costs: vec![0; shards].into(), in_use: vec![ShardId(0); shards + 1].into(), count: 0 }
    }

    /// All additions must come before any other change, and no cost is zero.
    #[inline]
    pub fn add(&mut self, shard: ShardId, cost: u32) {
        let total = &mut self.costs[shard.index()];
        // Accounts hash to shards at random, so a branch here would often be mispredicted.
        self.in_use[self.count] = shard;
        self.count += usize::from(*total == 0);
        *total += cost;
    }

    /// Replaces the cost of each shard that is in use.
    #[inline]
    pub fn replace_each(&mut self, mut replace: impl FnMut(ShardId, usize) -> usize) {
        for &shard in &self.in_use[..self.count] {
            let cost = &mut self.costs[shard.index()];
            *cost = replace(shard, *cost as usize) as u32;
        }
    }

    /// Subtracts `cost` if the shard has that much left.
    #[inline]
    pub fn try_spend(&mut self, shard: ShardId, cost: u32) -> bool {
        let left = &mut self.costs[shard.index()];
        left.checked_sub(cost).map(|rest| *left = rest).is_some()
    }

    /// Shows `take` the costs that are not zero, and sets them to zero.
    #[inline]
    pub fn drain(&mut self, mut take: impl FnMut(ShardId, usize)) {
        for &shard in &self.in_use[..std::mem::take(&mut self.count)] {
            let cost = std::mem::take(&mut self.costs[shard.index()]);
            if cost > 0 {
                take(shard, cost as usize);
            }
        }
    }
}
