//! Whose slot clocks a process follows.
//!
//! If every process asked the same pacers, their work would grow with the cluster. So the shards form a tree. A *group* is as many
//! neighbouring shards as have enough nodes to be pacers. The first group keeps the time, and each group is followed by five
//! others. The largest cluster is three steps deep.
//!
//! Where nodes of that group are down, a follower turns to the group beside it, and last of all to the first. All of those come
//! before it in the tree, so no clock follows itself by way of others.

use std::ops::Range;

use types::{Grid, ShardId};

use super::PACERS;

const FOLLOWERS_OF_A_GROUP: u16 = 5;

/// The shards in which a replica of `shard` looks for its pacers, in order. They are all among those that the cluster began with.
pub fn pacer_shards(grid: Grid, shard: ShardId) -> Vec<ShardId> {
    let parent = |group: u16| group.saturating_sub(1) / FOLLOWERS_OF_A_GROUP;
    let mut group = parent(shard.0 / group_size(grid));
    while group >= whole_groups(grid) {
        group = parent(group);
    }
    shards_from(grid, group)
}

/// The same for the router with this `number`. Nobody follows a router, so the routers spread over all groups.
pub fn pacer_shards_of_router(grid: Grid, number: u16) -> Vec<ShardId> {
    shards_from(grid, number % whole_groups(grid))
}

fn group_size(grid: Grid) -> u16 {
    // With many replicas, smaller groups would make the tree deeper.
    (PACERS as u16).div_ceil(grid.replicas.min(3).into())
}

fn whole_groups(grid: Grid) -> u16 {
    (grid.shards / group_size(grid)).max(1)
}

fn shards_from(grid: Grid, group: u16) -> Vec<ShardId> {
    let level = level_of(group);
    let beside = if group + 1 < level.end.min(whole_groups(grid)) { group + 1 } else { level.start };
    let size = group_size(grid);
    let mut groups = vec![group, beside, 0];
    groups.dedup();
    match group {
        0 => grid.first_shards().take(super::CANDIDATES).collect(),
        _ => groups.into_iter().flat_map(|it| it * size..(it + 1) * size).map(ShardId).collect(),
    }
}

/// The groups that are as far from the first as `group` is.
fn level_of(group: u16) -> Range<u16> {
    let mut level = 0..1;
    while level.end <= group {
        level = level.end..level.end * FOLLOWERS_OF_A_GROUP + 1;
    }
    level
}

#[cfg(test)]
mod skew_tests;

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn the_largest_clusters_are_three_steps_deep_and_no_shard_is_followed_by_many() {
        for replicas in 1..=Grid::MAX_REPLICAS {
            let grid = Grid::new(replicas as u8, (Grid::MAX_NODES / replicas).min(Grid::MAX_SHARDS) as u16);
            let first_of = |shard| pacer_shards(grid, shard)[0];
            for shard in grid.first_shards() {
                let way = iter::successors(Some(shard), |&it| (it.0 > 0).then(|| first_of(it)));
                assert!(way.skip(1).count() <= 3, "{shard:?} of {grid:?}");
                let followers = grid.first_shards().filter(|&it| first_of(it) == shard).count();
                assert!(followers <= 6 * usize::from(group_size(grid)));
            }
        }
    }

    #[test]
    fn beyond_the_first_step_every_candidate_comes_before_its_follower() {
        let grid = Grid::new(2, 30);
        let numbers = |shard| Vec::from_iter(pacer_shards(grid, ShardId(shard)).into_iter().map(|it| it.0));
        assert_eq!(numbers(23), Vec::from_iter(0..21));
        assert_eq!(numbers(24), Vec::from_iter((4..12).chain(0..4)));
        // The shards past the grid's own come from splits.
        assert!((24..512).all(|shard| numbers(shard).iter().all(|&it| it < shard.min(30))));
    }
}
