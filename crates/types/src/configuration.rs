//! The one configuration that the arbiter keeps, and how a node asks for it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Epoch, HashKey, Incarnation, NodeId, NodeSet, Point, Settings, ShardId, ShardMap, Slot,
    UnixTime,
};

/// Who the members are, and where each earlier epoch ended. An epoch has exactly one configuration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// The current epoch.
    pub epoch: Epoch,
    /// What all nodes must share.
    pub settings: Settings,
    /// The cluster's secret. It is here because gateways read the cluster file, and cannot read the configuration.
    pub hash_key: HashKey,
    /// The members, each in one incarnation.
    pub members: BTreeMap<NodeId, Incarnation>,
    /// The epoch's first slot.
    pub first_slot: Slot,
    /// The ledger time of that slot.
    pub first_time: UnixTime,
    /// The latest epochs that ended, oldest first, with no gaps.
    pub ended: Vec<Ended>,
    /// Why the epoch began, in its proposer's words. It is for people: nothing is decided by it.
    pub reason: String,
}

/// How an epoch ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ended {
    /// The epoch.
    pub epoch: Epoch,
    /// For each shard, the last entry that counts.
    pub cuts: Vec<Point>,
}

impl Configuration {
    /// How many ended epochs a configuration lists. A node that was away for longer cannot judge the last few
    /// entries of its log, and fetches them again.
    pub const ENDED_KEPT: usize = 32;

    /// The configuration that `init` creates: epoch 0, which has no members.
    pub fn genesis(cluster: ClusterId, settings: Settings, hash_key: HashKey) -> Self {
        Self {
            cluster,
            epoch: Epoch(0),
            settings,
            hash_key,
            members: BTreeMap::new(),
            first_slot: Slot(0),
            first_time: UnixTime(0),
            ended: Vec::new(),
            reason: String::new(),
        }
    }

    /// Whether its slots come after its cuts, its counters have room to go on, and it has a key.
    pub fn is_plausible(&self) -> bool {
        let mut cuts = self.ended.iter().flat_map(|ended| &ended.cuts);
        cuts.all(|cut| cut.slot < self.first_slot)
            && (self.members.is_empty() || self.first_slot > Slot(0))
            && self.hash_key != HashKey::NONE
            && self.epoch.0.max(self.first_slot.0) < Slot::NEVER.0
    }

    /// Which shard has each account.
    #[inline]
    pub fn shard_map(&self) -> ShardMap {
        ShardMap::new(self.hash_key, self.settings.shards)
    }

    /// The members.
    pub fn member_set(&self) -> NodeSet {
        self.members.keys().copied().collect()
    }

    /// Whether this very incarnation of `node` is a member.
    pub fn names(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.members.get(&node) == Some(&incarnation)
    }

    /// Where `shard`'s log stood when this epoch began.
    pub fn last_cut(&self, shard: ShardId) -> Point {
        self.ended.last().map_or_else(Point::default, |ended| ended.cuts[shard.index()])
    }

    /// The ledger time at which `slot` of this epoch begins.
    pub fn time_of(&self, slot: Slot) -> UnixTime {
        let slots = slot.0.saturating_sub(self.first_slot.0);
        self.first_time + Duration::from_micros(slots.saturating_mul(self.settings.slot_micros.into()))
    }

    /// The slot of this epoch that is open at `time`.
    pub fn slot_at(&self, time: UnixTime) -> Slot {
        let micros = (time - self.first_time).as_micros() as u64;
        Slot(self.first_slot.0 + micros / u64::from(self.settings.slot_micros))
    }
}

/// All that a node ever asks of the arbiter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArbiterRequest {
    /// Return the configuration.
    Read,
    /// Store this configuration if the stored one is of the epoch just before it. Either way, return what is stored.
    Swap(Configuration),
}

/// How a request to the arbiter ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArbiterReply {
    /// What the arbiter durably held at some instant during the call.
    Current {
        /// The configuration.
        configuration: Configuration,
        /// A time that the wall clock of the arbiter's machine had reached. It may be rounded down to a whole second.
        clock: UnixTime,
    },
    /// The arbiter has no configuration: `init` was never run, or the configuration was lost.
    Missing {
        /// As above. A lone survivor needs it to go on (Rule 5).
        clock: UnixTime,
    },
    /// No reply came. A swap may still have happened, or may happen later.
    Unreachable,
}
