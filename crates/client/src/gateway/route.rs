//! Which nodes a gateway wants to be connected to.
//!
//! Each gateway ranks all nodes in an order of its own. The best usable one is active, and the best usable
//! one of another replica is the standby. While it lacks either it scouts the others, but one at a time:
//! thousands of gateways must not each dial a whole grid.
//!
//! It always keeps trying the first of each replica in its order, so that it need not search when all others fail
//! at once, and so that homes and standbys even out again after a failure. A replica comes back a node at a time. If
//! gateways kept the first standby that they found, most would have the same few, and swamp those at the next failure.

use std::time::Duration;

use rand::Rng;
use types::{Grid, Moment, NodeId, NodeSet, ShardId};

use super::NEVER;
use super::backoff::Backoff;

/// How long the scout waits for a greeting before it tries the next node as well.
const GREETING_WAIT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Route {
    grid: Grid,
    order: Vec<NodeId>,
    active: Option<NodeId>,
    standby: Option<NodeId>,
    scout: Option<Scout>,
    backoff: Backoff,
}

#[derive(Clone, Copy, Debug)]
struct Scout {
    rank: usize,
    since: Moment,
    until: Moment,
}

impl Route {
    pub fn new(grid: Grid, number: u32) -> Self {
        let order = ranking(grid, number);
        Self { grid, order, active: None, standby: None, scout: None, backoff: Backoff::default() }
    }

    pub fn active(&self) -> Option<NodeId> {
        self.active
    }

    pub fn standby(&self) -> Option<NodeId> {
        self.standby
    }

    pub fn wanted(&self) -> NodeSet {
        let scouted = self.scout.map(|scout| self.order[scout.rank]);
        let preferred = self.order.iter().copied().take(self.grid.replicas.max(2).into());
        preferred.chain([self.active, self.standby, scouted].into_iter().flatten()).collect()
    }

    pub fn next_deadline(&self) -> Moment {
        self.scout.map_or(NEVER, |scout| scout.until)
    }

    pub fn choose(&mut self, now: Moment, usable: NodeSet, greeting: NodeSet, random: &mut impl Rng) {
        let last_standby = self.standby;
        let mut ranked = self.order.iter().copied().filter(|&node| usable.contains(node));
        self.active = ranked.next();
        self.standby = ranked.find(|&node| self.would_help(node));
        if self.standby.is_some() {
            self.scout = None;
            self.backoff = Backoff::default();
        } else {
            self.scout = self.next_scout(now, last_standby, greeting, random);
        }
    }

    fn next_scout(
        &mut self,
        now: Moment,
        last_standby: Option<NodeId>,
        greeting: NodeSet,
        random: &mut impl Rng,
    ) -> Option<Scout> {
        if let Some(scout) = self.scout.filter(|scout| self.would_help(self.order[scout.rank])) {
            if now < scout.until {
                return Some(scout);
            }
            let until = scout.since + GREETING_WAIT;
            if now < until && greeting.contains(self.order[scout.rank]) {
                return Some(Scout { until, ..scout });
            }
        }
        // A standby that has just failed is the worst guess, so a new search starts behind it.
        let lost = self.order.iter().position(|&node| Some(node) == last_standby);
        let last = self.scout.map(|scout| scout.rank).or(lost).unwrap_or(0);
        let rank =
            (last + 1..self.order.len()).chain(1..=last).find(|&rank| self.would_help(self.order[rank]))?;
        Some(Scout { rank, since: now, until: now + self.backoff.next_wait(random) })
    }

    /// Whether `node` could take over from the active node, or be the first.
    fn would_help(&self, node: NodeId) -> bool {
        self.active.is_none_or(|active| match self.grid.replicas {
            1 => node != active,
            _ => self.grid.replica_set_of(node) != self.grid.replica_set_of(active),
        })
    }
}

/// Every node, in the order in which gateway `number` prefers them.
///
/// Neighbours in the order are of different replicas, as a replica may fail as a whole. Gateways that share a home
/// move to one node of each other replica. Scattered over all, they would give a survivor no less to do when a
/// replica is lost, and many more machines to talk to. That node is not their home's peer, which will be busy
/// with bringing it back.
fn ranking(grid: Grid, number: u32) -> Vec<NodeId> {
    let (replicas, shards) = (u32::from(grid.replicas), u32::from(grid.shards));
    let (home_replica, home_shard) = (number % replicas, number / replicas % shards);
    let round = number / (replicas * shards);
    let others = replicas - 1;
    let node = |replica_set: u32, shard: u32| {
        grid.node((replica_set % replicas) as u8, ShardId((shard % shards) as u8))
    };

    let mut order = Vec::with_capacity(grid.size());
    for step in 0..shards {
        order.push(node(home_replica, home_shard + step));
        order.extend(
            (0..others).map(|other| node(home_replica + 1 + (round + other) % others, home_shard + step + 1)),
        );
    }
    order
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_gateway_ranks_every_node_once() {
        for (replicas, shards) in [(1, 1), (1, 5), (2, 1), (3, 8), (2, 32)] {
            let grid = Grid { replicas, shards };
            for number in (0..200).chain([u32::MAX]) {
                let mut order = ranking(grid, number);
                order.sort();
                assert_eq!(order, grid.nodes().iter().collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn gateways_of_one_home_spread_evenly_over_one_node_of_each_other_replica() {
        let grid = Grid { replicas: 3, shards: 4 };
        let mut pairs = BTreeMap::new();
        for number in 0..12 * 8 * 5 {
            let order = ranking(grid, number);
            assert_ne!(grid.replica_set_of(order[0]), grid.replica_set_of(order[1]));
            assert_ne!(grid.shard_of(order[0]), grid.shard_of(order[1]));
            *pairs.entry((order[0], order[1])).or_insert(0) += 1;
        }
        assert_eq!(pairs.into_values().collect::<Vec<_>>(), [20; 12 * 2]);
    }
}
