//! What a shard tells routers of splits.
//!
//! It travels in the session's stream, ahead of any reply that depends on it. So a router that reads `moved` already knows where to.

use serde::{Deserialize, Serialize};
use types::{Configuration, Epoch, ReplicaSet, ShardId, Split};

/// As of one configuration. A shard that has had no part in a split sends none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitNews {
    /// That configuration's epoch.
    pub epoch: Epoch,
    /// Every split in the history of the shard's log.
    pub splits: Vec<Split>,
    /// The shard's own children, each with the replicas that it began with. One that has yet to be born has its recruits.
    pub children: Vec<(ShardId, ReplicaSet)>,
}

impl SplitNews {
    /// That of this configuration, if there is any.
    pub fn of(configuration: &Configuration) -> Option<Self> {
        let Configuration { epoch, splits, children, splitting, .. } = configuration;
        let born = children.iter().map(|child| (child.shard, &child.replacements));
        let all = born.chain(splitting.iter().map(|it| (it.child, &it.recruits)));
        let children = all.map(|(child, places)| (child, places.values().copied().collect())).collect();
        (!splits.is_empty() || splitting.is_some()).then(|| Self {
            epoch: *epoch,
            splits: splits.clone(),
            children,
        })
    }
}
