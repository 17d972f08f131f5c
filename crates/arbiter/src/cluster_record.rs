//! What the voters keep about the cluster as a whole, in a chain of its own.

use register::{Chain, Record, Seat, value_of};
use serde::{Deserialize, Serialize};
use types::{Configuration, Grid, ShardId, ShardSet, Version, VersionState};

/// The value of the cluster's record. It is written last when a cluster begins, so it also shows that every shard has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The version in use. A program reads the rest only if it speaks that, so it never writes a successor that lacks a field.
    pub versions: VersionState,
    /// How many shards the cluster began with. That fixes the processes' numbers for life.
    pub first_shards: u16,
    /// Those shards. Their configurations name the later ones.
    pub shards: Vec<ShardId>,
    /// Every number that has been set aside for a child, whether or not its split has come about.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reservations: Vec<Reservation>,
    /// The first records of the latest reservations' chains, until a quorum is known to have stored them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_chains: Option<NewChains>,
}

/// A shard's number that only a split of `parent` can ever use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The shard to be split.
    pub parent: ShardId,
    /// The number.
    pub child: ShardId,
    /// Whether a command has asked for the split, and none has seen it end. The next command then goes on with this split.
    pub is_ordered: bool,
}

/// What the first records of some children's chains are made of (Rule V7).
///
/// The cluster's chain has chosen them, so each of these chains has only one beginning, although some voter may be down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChains {
    children: Vec<ShardId>,
    /// The value of each, but for the numbers of the child and its parent.
    pattern: Configuration,
    f: u8,
    seats: Vec<Seat>,
}

impl ClusterRecord {
    /// That of a cluster which begins with this `version`.
    pub fn first(grid: Grid, version: Version) -> Self {
        Self {
            versions: VersionState::first(version),
            first_shards: grid.shards,
            shards: grid.first_shards().collect(),
            reservations: Vec::new(),
            new_chains: None,
        }
    }

    /// The splits that are [ordered](Reservation::is_ordered).
    pub fn orders(&self) -> impl Iterator<Item = Reservation> {
        self.reservations.iter().copied().filter(|it| it.is_ordered)
    }

    /// The record in which each of `parents` has an order, in a cluster whose shards are `existing`. New chains get the voters of
    /// `voted_by`, and the settings of `any_shard`. `None` if the numbers have run out.
    pub(crate) fn with_orders(
        mut self,
        parents: ShardSet,
        existing: ShardSet,
        any_shard: &Configuration,
        voted_by: &Record,
    ) -> Option<Self> {
        assert!(self.new_chains.is_none(), "the last reservations' chains are begun first");
        let mut children = Vec::new();
        for parent in (parents - self.orders().map(|it| it.parent).collect()).iter() {
            // A rebuild may leave a parent several unused numbers. Its children's still rise.
            let own = self.reservations.iter().filter(|it| it.parent == parent).map(|it| it.child);
            let youngest = own.filter(|&it| existing.contains(it)).max();
            let is_unused = |it: &&mut Reservation| it.parent == parent && Some(it.child) > youngest;
            if let Some(unused) = self.reservations.iter_mut().find(is_unused) {
                unused.is_ordered = true;
                continue;
            }
            let highest = self.reservations.iter().map(|it| it.child).chain(existing.iter()).max()?;
            let child = Some(ShardId(highest.0 + 1)).filter(|it| it.index() < Grid::MAX_SHARDS)?;
            self.reservations.push(Reservation { parent, child, is_ordered: true });
            children.push(child);
        }
        let (pattern, seats) = (any_shard.reservation(any_shard.shard), voted_by.seats.clone());
        self.new_chains =
            (!children.is_empty()).then_some(NewChains { children, pattern, f: voted_by.f, seats });
        Some(self)
    }

    /// The first records of the [new chains](Self::new_chains).
    pub(crate) fn first_records(&self) -> Vec<Record> {
        let Some(NewChains { children, pattern, f, seats }) = &self.new_chains else { return Vec::new() };
        let first = |&Reservation { parent, child, .. }: &Reservation| {
            let value = Configuration { shard: child, reserved_for: Some(parent), ..pattern.clone() };
            Record::first(Chain::Shard(child), value_of(&value), *f, seats.clone())
        };
        self.reservations.iter().filter(|it| children.contains(&it.child)).map(first).collect()
    }
}

#[cfg(test)]
mod tests {
    use types::{ClusterId, HashKey, Settings};

    use super::*;

    fn ordered(record: ClusterRecord, parents: &[u16], existing: &[u16]) -> Option<ClusterRecord> {
        let [parents, existing] = [parents, existing].map(|it| it.iter().copied().map(ShardId).collect());
        let any =
            Configuration::genesis(ClusterId(7), ShardId(0), Settings::default(), HashKey::new([1; 16]));
        let voted_by = Record::first(Chain::Cluster, value_of(&any), 0, Vec::new());
        ClusterRecord { new_chains: None, ..record }.with_orders(parents, existing, &any, &voted_by)
    }

    fn orders(record: &ClusterRecord) -> Vec<(u16, u16)> {
        record.orders().map(|it| (it.parent.0, it.child.0)).collect()
    }

    #[test]
    fn a_parent_gets_a_new_number_only_once_it_has_used_the_last_and_that_order_is_closed() {
        let first = ClusterRecord::first(Grid::new(2, 2), Version::CURRENT);
        let mut record = ordered(ordered(first, &[1], &[0, 1]).unwrap(), &[0, 1], &[0, 1, 2]).unwrap();
        assert_eq!(orders(&record), [(1, 2), (0, 3)]);
        let begun: Vec<_> = record.first_records().iter().map(|it| it.configuration().unwrap()).collect();
        assert!(matches!(
            begun[..],
            [Configuration { shard: ShardId(3), reserved_for: Some(ShardId(0)), .. }]
        ));

        record.reservations.iter_mut().for_each(|it| it.is_ordered = false);
        assert_eq!(orders(&ordered(record.clone(), &[0, 1], &[0, 1, 2]).unwrap()), [(0, 3), (1, 4)]);
        assert_eq!(ordered(record, &[1], &[0, 1, 2, 511]), None);
    }
}
