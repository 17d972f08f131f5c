//! An operator's calls that set numbers aside for the children of splits, and begin their chains (Rule V7). Each may be
//! interrupted, repeated, or run twice at once.

use register::{Call, Chain};
use types::{Configuration, ShardId, ShardSet, VersionState};

use super::Arbiter;
use crate::timing::{OPERATOR_TIMEOUT, wall_clock};
use crate::{ArbiterError, ClusterRecord, Reservation};

impl Arbiter {
    /// Returns an order for each of `parents`, whose child has a chain. `shards` has the configuration of every shard.
    pub fn order_splits(
        &mut self,
        parents: ShardSet,
        shards: &[Configuration],
    ) -> Result<Vec<Reservation>, ArbiterError> {
        let existing = shards.iter().map(|it| it.shard).collect();
        loop {
            let record = self.begin_new_chains()?;
            let orders: Vec<_> = record.orders().filter(|it| parents.contains(it.parent)).collect();
            if orders.len() == parents.len() {
                return Ok(orders);
            }
            let voted_by = self.proposers.latest(Chain::Cluster).expect("it has just been read");
            let next = record.with_orders(parents, existing, &shards[0], voted_by);
            self.revise(next.ok_or(ArbiterError::NoShardNumber)?)?;
        }
    }

    /// Notes that the splits which make these `children` have ended, one way or the other.
    pub fn close_orders(&mut self, children: ShardSet) -> Result<(), ArbiterError> {
        let mut record = self.begin_new_chains()?;
        while record.orders().any(|it| children.contains(it.child)) {
            record.reservations.iter_mut().for_each(|it| it.is_ordered &= !children.contains(it.child));
            record = self.revise(record)?;
        }
        Ok(())
    }

    /// Once every shard has been [rebuilt](Self::rebuild), gives the cluster's record the reservations that it has lost, and a new
    /// chain to each unused one that has no quorum. So it does for the numbers of `awaited` shards, whose blank recruits can only
    /// learn from a reservation that their split is over.
    pub fn rebuild_reservations(&mut self, awaited: ShardSet) -> Result<(), ArbiterError> {
        let shards: Vec<_> = self.report_all()?.into_iter().filter_map(|it| it.configuration).collect();
        let made = shards.iter().filter_map(|it| Some((it.origin()?.parent, it.shard)));
        let prepared = shards.iter().filter_map(|it| Some((it.shard, it.splitting.as_ref()?.child)));
        let mut record = self.begun_cluster_record()?;
        let listed = record.reservations.iter().map(|it| (it.parent, it.child));
        let mut known: Vec<_> = made.chain(prepared).chain(listed).collect();
        // Numbers are given out in order, so any chain that nothing else names comes next.
        let highest = known.iter().map(|(_, child)| child.0).fold(record.first_shards - 1, u16::max);
        known.extend((highest + 1..).map(ShardId).map_while(|child| {
            _ = self.report(child);
            Some((self.last_shown(child)?.reserved_for?, child))
        }));
        // No shard prepares such a split, so any parent sends the recruit away.
        let forgotten =
            awaited.filter(|it| it.0 >= record.first_shards) - known.iter().map(|it| it.1).collect();
        known.extend(forgotten.iter().map(|child| (ShardId(0), child)));
        for (parent, child) in known {
            while record.reservations.iter().all(|it| it.child != child) {
                record.reservations.push(Reservation { parent, child, is_ordered: false });
                record = self.revise(record)?;
            }
            let is_lost = !self.report(child).is_ok_and(|it| it.configuration.is_some());
            let is_unused = |it: &&Configuration| it.shard == parent && it.child(child).is_none();
            if let Some(parent) = shards.iter().find(is_unused).filter(|_| is_lost) {
                let call = Call::rebuild(&parent.reservation(child), self.proposers.f(), wall_clock());
                self.proposers.found_all(vec![(Chain::Shard(child), call)])?;
            }
        }
        Ok(())
    }

    /// Shows a quorum the first records that the cluster's record has. Returns that record, once it has no more of them.
    pub(super) fn begin_new_chains(&mut self) -> Result<ClusterRecord, ArbiterError> {
        let mut record = self.begun_cluster_record()?;
        while record.new_chains.is_some() {
            let firsts = record.first_records();
            firsts.iter().for_each(|first| self.proposers.learn(first));
            let reads = firsts.iter().map(|first| (first.chain, Call::Read)).collect();
            self.proposers.call_all(reads, OPERATOR_TIMEOUT).into_iter().try_for_each(|it| it.map(drop))?;
            record = self.revise(ClusterRecord { new_chains: None, ..record })?;
        }
        Ok(record)
    }

    fn begun_cluster_record(&mut self) -> Result<ClusterRecord, ArbiterError> {
        self.cluster_record()?.ok_or(ArbiterError::NotBegun)
    }

    /// Stores a record that was read and then `changed`, unless another has come between. Either way, returns what is stored.
    fn revise(&mut self, changed: ClusterRecord) -> Result<ClusterRecord, ArbiterError> {
        let versions = VersionState { revision: changed.versions.revision + 1, ..changed.versions };
        self.swap_cluster_record(&ClusterRecord { versions, ..changed })?.ok_or(ArbiterError::NotBegun)
    }
}
