//! Adding up costs by shard, in time that does not depend on how many shards there are.

use types::{Grid, ShardId};

/// A [cost](types::Request::cost) for each shard. One is reused for every message, and lists the shards that are in use
/// so that the others are never visited.
#[derive(Debug)]
pub struct ShardCosts {
    costs: Box<[u32]>,
    in_use: Vec<ShardId>,
}

impl ShardCosts {
    pub fn new(grid: Grid) -> Self {
        Self { costs: grid.shard_ids().map(|_| 0).collect(), in_use: Vec::new() }
    }

    /// All additions must come before any other change.
    #[inline]
    pub fn add(&mut self, shard: ShardId, cost: u32) {
        let total = &mut self.costs[shard.index()];
        if *total == 0 {
            self.in_use.push(shard);
        }
        *total += cost;
    }

    /// Replaces the cost of each shard that is in use.
    #[inline]
    pub fn replace_each(&mut self, mut replace: impl FnMut(ShardId, usize) -> usize) {
        for &shard in &self.in_use {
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
        for shard in self.in_use.drain(..) {
            let cost = std::mem::take(&mut self.costs[shard.index()]);
            if cost > 0 {
                take(shard, cost as usize);
            }
        }
    }
}
