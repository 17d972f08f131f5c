//! The order in which a gateway prefers a cluster's entry points.

use types::{Grid, NodeId, NodeSet, ReplicaId, ShardId};

use super::links::MAX_CANDIDATES;

/// The entry points that gateway `number` uses, best first. Neighbours in the order are of different replica sets, or
/// are routers that are near different ones, as a whole zone may fail. Spares come last.
///
/// A gateway whose site has the `near` ones makes its home there, and takes the others in turn from elsewhere and from there.
pub fn ranking(grid: Grid, near: NodeSet, number: u32) -> Vec<NodeId> {
    let homes = grid.entry_points() - grid.spare_ids();
    let near = near & homes;
    let Some(home) = near.iter().nth(number as usize % near.len().max(1)) else {
        return by_number(grid, number).take(MAX_CANDIDATES).collect();
    };
    // It takes a number that has this home, so that the gateways of one home still scatter as they should.
    let rank = home.router_number().map_or_else(|| grid.rank_of(home), usize::from);
    let number = (number as usize / near.len() % homes.len() * homes.len() + rank) as u32;
    let (here, elsewhere): (Vec<_>, Vec<_>) =
        by_number(grid, number).take(homes.len()).partition(|&it| near.contains(it));
    let others = if grid.routers == 0 { usize::from(grid.replicas - 1).max(1) } else { 1 };
    let turns = (0..homes.len())
        .flat_map(|turn| here.get(turn).into_iter().chain(elsewhere.iter().skip(turn * others).take(others)));
    turns.copied().chain(by_number(grid, number).skip(homes.len())).take(MAX_CANDIDATES).collect()
}

/// The same for a grid whose routers have yet to be started. The nodes go on taking gateways until then.
pub fn ranking_with_nodes(grid: Grid, near: NodeSet, number: u32) -> Vec<NodeId> {
    let routers = ranking(grid, near, number).into_iter().take(kept_connections(grid));
    routers.chain(ranking(Grid { routers: 0, ..grid }, near, number)).take(MAX_CANDIDATES).collect()
}

fn by_number(grid: Grid, number: u32) -> Box<dyn Iterator<Item = NodeId>> {
    if grid.routers == 0 {
        Box::new(nodes(grid, number).chain(spares(grid, number)))
    } else {
        Box::new(routers(grid, number))
    }
}

/// How many connections a gateway keeps while nothing fails: to the first so many entry points in its order.
///
/// Among nodes, that is its home and every replica of one shard. Shards drain independently, so a home and a standby of
/// different shards may leave together, but a shard's last replica never does. So no drain makes a gateway wait for a
/// handshake, which a busy node puts behind its requests.
pub fn kept_connections(grid: Grid) -> usize {
    let wanted = if grid.routers == 0 { usize::from(grid.replicas) + 1 } else { 2 };
    wanted.min((grid.entry_points() - grid.spare_ids()).len())
}

/// Gateways that share a home move to one node of each other replica set. Scattered over all, they would give a
/// survivor no less to do when a replica set is lost, and many more machines to talk to. That node is not their
/// home's peer, which will be busy with bringing it back.
fn nodes(grid: Grid, number: u32) -> impl Iterator<Item = NodeId> {
    let (replicas, shards) = (u32::from(grid.replicas), u32::from(grid.shards));
    let (home_replica, home_shard) = (number % replicas, number / replicas % shards);
    let (round, others) = (number / (replicas * shards), replicas - 1);
    let node = move |replica: u32, shard: u32| {
        grid.node(ReplicaId((replica % replicas) as u8), ShardId((shard % shards) as u16))
    };
    (home_shard..home_shard + shards).flat_map(move |shard| {
        let other = move |other| node(home_replica + 1 + (round + other) % others, shard + 1);
        [node(home_replica, shard)].into_iter().chain((0..others).map(other))
    })
}

fn spares(grid: Grid, number: u32) -> impl Iterator<Item = NodeId> {
    let count = u32::from(grid.spares);
    (0..count).map(move |step| NodeId::spare(((number % count + step) % count) as u16))
}

/// Gateways that share a router scatter when it fails, so that no other router needs capacity for twice its own.
fn routers(grid: Grid, number: u32) -> impl Iterator<Item = NodeId> {
    let count = u32::from(grid.routers);
    let router = |step: u32| NodeId::router(((number % count + step) % count) as u16);
    let home = router(0);
    let (mut near, mut far): (Vec<_>, Vec<_>) =
        (1..count).map(router).partition(|&other| grid.home_of(other) == grid.home_of(home));
    for others in [&mut near, &mut far] {
        let first = (number / count) as usize % others.len().max(1);
        others.rotate_left(first);
    }
    let alternating =
        (0..count as usize).flat_map(move |rank| [far.get(rank).copied(), near.get(rank).copied()]);
    [home].into_iter().chain(alternating.flatten())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_gateway_ranks_a_few_dozen_entry_points_or_all_and_none_twice() {
        let shapes =
            [(1, 1, 0), (1, 5, 0), (2, 1, 0), (3, 8, 0), (2, 512, 0), (2, 2, 1), (1, 2, 5), (3, 9, 512)];
        for grid in shapes.map(|(replicas, shards, routers)| Grid { replicas, shards, routers, spares: 3 }) {
            for number in (0..200).chain([u32::MAX]) {
                let (order, all) = (ranking(grid, NodeSet::EMPTY, number), grid.entry_points());
                assert_eq!(order.len(), all.len().min(MAX_CANDIDATES));
                assert_eq!(all.filter(|node| order.contains(&node)).len(), order.len());
            }
        }
    }

    #[test]
    fn gateways_of_a_site_spread_evenly_over_it_and_stand_by_elsewhere() {
        let nodes = Grid { replicas: 3, shards: 4, routers: 0, spares: 2 };
        let sites = [
            (nodes, (4..8).map(NodeId).chain([NodeId::spare(0)]).collect::<NodeSet>()),
            (Grid { routers: 9, ..nodes }, (0..4).map(NodeId::router).collect()),
        ];
        for (grid, near) in sites {
            let mut homes = BTreeMap::new();
            for order in (0..39).chain([u32::MAX]).map(|number| ranking(grid, near, number)) {
                assert!(near.contains(order[0]) && !near.contains(order[1]), "{order:?}");
                assert_eq!(order.iter().copied().collect::<NodeSet>(), grid.entry_points());
                assert_eq!(order.len(), grid.entry_points().len());
                *homes.entry(order[0]).or_insert(0) += 1;
            }
            assert_eq!(homes.into_values().collect::<Vec<_>>(), [10; 4]);
        }
    }

    #[test]
    fn gateways_of_one_router_spread_evenly_over_the_routers_of_the_other_zone() {
        let grid = Grid { replicas: 2, shards: 3, routers: 8, spares: 0 };
        let mut pairs = BTreeMap::new();
        for order in (0..8 * 4 * 5).map(|number| ranking(grid, NodeSet::EMPTY, number)) {
            assert_ne!(grid.home_of(order[0]), grid.home_of(order[1]));
            *pairs.entry((order[0], order[1])).or_insert(0) += 1;
        }
        assert_eq!(pairs.into_values().collect::<Vec<_>>(), [5; 8 * 4]);
    }

    #[test]
    fn gateways_of_one_home_spread_evenly_over_one_node_of_each_other_replica() {
        let grid = Grid::new(3, 4);
        let mut pairs = BTreeMap::new();
        for number in 0..12 * 8 * 5 {
            let order = ranking(grid, NodeSet::EMPTY, number);
            assert_ne!(grid.replica_of(order[0]), grid.replica_of(order[1]));
            assert_ne!(grid.shard_of(order[0]), grid.shard_of(order[1]));
            *pairs.entry((order[0], order[1])).or_insert(0) += 1;
        }
        assert_eq!(pairs.into_values().collect::<Vec<_>>(), [20; 12 * 2]);
    }
}
