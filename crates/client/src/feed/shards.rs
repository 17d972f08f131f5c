//! Which shards a cluster has, and where. The cluster file names only the first, and each page of a shard names its children.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread;

use types::{NodeId, NodeSet, ShardId, Slot, Split};

use super::Sources;

/// How many shards are asked a question at once. It bounds the threads and connections of a cluster with hundreds.
const SHARDS_AT_ONCE: usize = 32;

/// The splits that any replica has told of, by their children. Its clones share them.
#[derive(Clone, Default)]
pub(super) struct Splits(Arc<Mutex<BTreeMap<ShardId, Split>>>);

impl Splits {
    pub fn learn(&self, splits: &[Split]) {
        splits.iter().for_each(|&split| _ = self.0.lock().unwrap().insert(split.child, split));
    }

    pub fn count(&self) -> usize {
        self.0.lock().unwrap().len()
    }

    fn such_that(&self, keep: impl Fn(&Split) -> bool) -> Vec<Split> {
        self.0.lock().unwrap().values().copied().filter(keep).collect()
    }
}

/// The processes that had a replica of each shard when they were last asked. Its clones share them.
///
/// A child may be on any spare. Without this, each question to it would first dial half of them.
#[derive(Clone, Default)]
pub(super) struct Sightings(Arc<Mutex<BTreeMap<ShardId, NodeSet>>>);

impl Sightings {
    pub fn note(&self, shard: ShardId, process: NodeId, has_replica: bool) {
        let mut shards = self.0.lock().unwrap();
        let seen = shards.entry(shard).or_default();
        *seen = if has_replica { seen.with(process) } else { seen.without(process) };
    }

    pub fn of(&self, shard: ShardId) -> NodeSet {
        self.0.lock().unwrap().get(&shard).copied().unwrap_or_default()
    }
}

impl Sources {
    /// The shards that the cluster began with.
    pub fn first_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.grid.first_shards()
    }

    /// The splits that it has heard of so far. After [`oldest`](Self::oldest) or [`answered`](Self::answered) it has asked every shard.
    pub fn splits(&self) -> Vec<Split> {
        self.splits.such_that(|_| true)
    }

    /// Those among them that divided `parent`.
    pub fn children_of(&self, parent: ShardId) -> Vec<Split> {
        self.splits.such_that(|split| split.parent == parent)
    }

    /// The shards that it has heard of so far, in order. Their numbers may have gaps.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.shards_in(Slot::NEVER)
    }

    /// Those among them that can have an entry in `slot`.
    pub(super) fn shards_in(&self, slot: Slot) -> impl Iterator<Item = ShardId> + use<> {
        let born = self.splits.such_that(|split| split.cut < slot);
        self.first_shards().chain(born.into_iter().map(|split| split.child))
    }

    /// What `ask` gives for each shard, or the first error. That includes the children that come to light by asking.
    pub(super) fn of_each_shard<T: Send, E: Send>(
        &self,
        ask: impl Fn(ShardId) -> Result<T, E> + Sync,
    ) -> Result<BTreeMap<ShardId, T>, E> {
        self.of_each_shard_in(Slot::NEVER, ask)
    }

    /// The same for the shards that can have an entry in `slot`.
    pub(super) fn of_each_shard_in<T: Send, E: Send>(
        &self,
        slot: Slot,
        ask: impl Fn(ShardId) -> Result<T, E> + Sync,
    ) -> Result<BTreeMap<ShardId, T>, E> {
        let mut all = BTreeMap::new();
        loop {
            let unasked = self.shards_in(slot).filter(|shard| !all.contains_key(shard));
            let group = Vec::from_iter(unasked.take(SHARDS_AT_ONCE));
            if group.is_empty() {
                return Ok(all);
            }
            thread::scope(|scope| {
                let threads: Vec<_> = group.iter().map(|shard| scope.spawn(|| ask(*shard))).collect();
                for (&shard, thread) in group.iter().zip(threads) {
                    all.insert(shard, thread.join().expect("asking a shard does not panic")?);
                }
                Ok(())
            })?;
        }
    }
}
