//! Who has a part in a shard, and so may change its configuration.

use tls::{Identity, Role};
use types::{Configuration, Grid, NodeId, ShardId};

/// Whether `caller` is one of the shard's own nodes. It may have been added since `grid` was read.
pub(crate) fn is_at_home(caller: &Identity, grid: Grid, shard: ShardId) -> bool {
    caller.role() == Role::Node && caller.may_serve(Grid { spares: 0, ..grid }, shard)
}

/// Whether it is at home there, is a spare that stands by for it, or has been given a part by the `stored` configuration.
///
/// Another shard's node may come to serve this one, but only once this shard's own replicas have named it. A voter whose
/// record is too old to name that node refuses it, until somebody else has shown it a later one.
pub(crate) fn has_part(
    caller: &Identity,
    grid: Grid,
    shard: ShardId,
    stored: Option<&Configuration>,
) -> bool {
    let largest = grid.at_its_largest();
    let Some(process) = caller.as_node(largest).filter(|_| caller.may_serve(grid, shard)) else {
        return false;
    };
    let is_named = |stored: &Configuration| {
        let mut named = (stored.listed() | stored.roster(largest.replicas) | stored.split_recruits()).iter();
        named.any(|node| largest.replica_id(process, shard) == Some(node.as_replica()))
    };
    is_at_home(caller, grid, shard) || stands_by(process, grid, shard) || stored.is_some_and(is_named)
}

fn stands_by(process: NodeId, grid: Grid, shard: ShardId) -> bool {
    let with_it = |number: u16| Grid { spares: grid.spares.max(number + 1), ..grid };
    process.spare_number().is_some_and(|number| with_it(number).stands_by_for(process, shard))
}

#[cfg(test)]
mod tests {
    use types::{ClusterId, HashKey, Settings};

    use super::*;

    #[test]
    fn a_node_has_a_part_in_another_shard_only_once_that_shard_has_named_it() {
        let (cluster, grid) = (ClusterId(7), Grid { spares: 1, ..Grid::new(2, 2) });
        let mut stored =
            Configuration::genesis(cluster, ShardId(0), Settings::default(), HashKey::new([1; 16]));
        let parts = |stored: &Configuration| {
            let holder = |name| Identity::node(cluster, grid, grid.find(name).unwrap());
            ["r1s0", "spare0", "r0s1", "r1s1"]
                .map(|name| has_part(&holder(name), grid, ShardId(0), Some(stored)))
        };
        assert_eq!(parts(&stored), [true, true, false, false]);
        stored.recruits.insert(0, grid.replica_id(grid.find("r1s1").unwrap(), ShardId(0)).unwrap());
        assert_eq!(parts(&stored), [true, true, false, true]);
    }

    #[test]
    fn a_node_of_another_shard_has_no_part_while_nothing_is_stored() {
        let grid = Grid { spares: 1, ..Grid::new(2, 2) };
        let holder = Identity::node(ClusterId(7), grid, grid.find("r1s1").unwrap());
        assert!(!has_part(&holder, grid, ShardId(0), None), "it has a part");
    }
}
