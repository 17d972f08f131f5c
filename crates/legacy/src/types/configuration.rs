//! The configuration of one epoch of a shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::{ClusterId, Digest, Epoch, HashKey, Point, ReplicaId, Settings, ShardId, Slot};

/// Who one shard's members are, and where each of its earlier epochs ended. Its private fields count only for its fingerprint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Configuration {
    cluster: ClusterId,
    pub(crate) shard: ShardId,
    /// Its epoch.
    pub epoch: Epoch,
    /// What all nodes must share.
    pub settings: Settings,
    /// The cluster's secret.
    pub hash_key: HashKey,
    /// Replicas and witnesses alike, each in one incarnation.
    pub(crate) members: BTreeMap<ReplicaId, u64>,
    retired: BTreeMap<ReplicaId, Point>,
    retired_from: BTreeMap<ReplicaId, Ended>,
    fetched: BTreeMap<ReplicaId, Point>,
    bases: BTreeMap<ReplicaId, Slot>,
    /// The replica sets whose home node has been replaced in this shard, and by whom.
    replacements: BTreeMap<u8, ReplicaId>,
    recruits: BTreeMap<u8, ReplicaId>,
    places: BTreeMap<ReplicaId, (u32, u32, u16, bool)>,
    /// The announced, the eligible, the standbys and the former replicas.
    sets: [[u64; 4]; 4],
    /// The epoch uses no slot before this one, which comes after every cut.
    pub first_slot: Slot,
    /// The number of the slot that begins in 1970. It is zero unless the cluster was restored.
    pub slot_offset: u64,
    /// The latest epochs that ended, oldest first, with no gaps.
    pub ended: Vec<Ended>,
    /// The first of the epochs before those that ended in a loss.
    pub first_old_loss: Option<Ended>,
    /// The fingerprints of the configurations that it comes from, oldest first, up to that of the last epoch.
    lineage: Vec<[u8; 4]>,
    /// Whether the shard was restored, and has never had `min_copies` replicas.
    pub(crate) awaits_replicas: bool,
    reason: String,
    is_rebuilt_at_risk: bool,
}

/// How an epoch ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// The epoch.
    pub epoch: Epoch,
    /// Its last entry that counts.
    pub cut: Point,
    /// Whether it ended by the operator's leave, so that its members may have gone on past the cut.
    pub loss: Option<Loss>,
}

/// What is known of the members of an epoch after which answers may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// One of them has sealed or restarted, so the others can commit nothing more.
    MembersStopped,
    /// All of them may still be answering.
    MembersMayRun,
    /// The epoch ended as any other, but had been rebuilt at a risk. So it may have had another successor, which answered.
    Risked,
}

impl Configuration {
    fn fingerprint(&self) -> [u8; 4] {
        let bytes = postcard::to_stdvec(&Self { is_rebuilt_at_risk: false, ..self.clone() })
            .expect("it can be encoded");
        (Digest::default().then(&bytes).0 as u32).to_le_bytes()
    }

    /// Whether its history is known to have another configuration for the epoch of `earlier`.
    pub(crate) fn contradicts(&self, earlier: &Self) -> bool {
        let mut newest_first = std::iter::once(self.fingerprint()).chain(self.lineage.iter().rev().copied());
        newest_first
            .nth((self.epoch.0 - earlier.epoch.0) as usize)
            .is_some_and(|own| own != earlier.fingerprint())
    }

    /// Who has the place of replica set `set`.
    pub(crate) fn holder_of(&self, set: u8) -> ReplicaId {
        self.replacements.get(&set).copied().unwrap_or(ReplicaId(set))
    }

    /// Where the shard's log stood when this epoch began.
    pub(crate) fn last_cut(&self) -> Point {
        self.ended.last().map_or_else(Point::default, |ended| ended.cut)
    }

    /// The latest epoch that is known to have ended in an accepted loss.
    pub(crate) fn last_loss(&self) -> Option<Epoch> {
        let is_accepted = |it: &&Ended| it.loss.is_some_and(|loss| loss != Loss::Risked);
        self.first_old_loss.iter().chain(&self.ended).rfind(is_accepted).map(|it| it.epoch)
    }

    /// Rule 9: whether an entry of this `slot` and `epoch` counts. If its epoch's cut is forgotten, only a committed one does.
    pub(crate) fn keeps(&self, slot: Slot, epoch: Epoch, is_committed: bool) -> bool {
        match self.ended.iter().find(|ended| ended.epoch >= epoch) {
            Some(ended) => slot <= ended.cut.slot && (ended.epoch == epoch || is_committed),
            None => epoch == self.epoch,
        }
    }
}
