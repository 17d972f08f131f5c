//! The configuration that the arbiter keeps for each shard, and how a node asks for it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Buckets, ClusterId, Digest, Epoch, Grid, HashKey, Incarnation, MachineTime, Place, Point, ReplicaId,
    ReplicaSet, Schedule, Scope, Settings, ShardId, ShardMap, Slot, SlotMark, Split, Version, tagged,
};

/// Who one shard's members are, and where each of its earlier epochs ended. An epoch has exactly one configuration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// The shard that it is of.
    pub shard: ShardId,
    /// The current epoch.
    pub epoch: Epoch,
    /// What all nodes must share.
    pub settings: Settings,
    /// The version of the shard's formats, and of the rules that decide every entry from the epoch's first slot on (Rule U3).
    ///
    /// A program takes up no configuration whose version it does not speak. So it never writes a successor that lacks a field.
    pub version: Version,
    /// The cluster's secret. It is here because gateways read the cluster file, and cannot read the configuration.
    pub hash_key: HashKey,
    /// The members, replicas and witnesses alike, each in one incarnation.
    pub members: BTreeMap<ReplicaId, Incarnation>,
    /// Former members whose disks still count as copies, each with the last entry that it is known to have (Rule 18).
    pub retired: BTreeMap<ReplicaId, Point>,
    /// For each former member, retired or not, how the last epoch ended in which it was one. It may have answers up to that cut,
    /// however old, or entries that the feed needs. An accepted loss clears this.
    pub retired_from: BTreeMap<ReplicaId, Ended>,
    /// For a node that was retired, and had fetched entries past any such cut, the last with which it was counted as a copy.
    pub fetched: BTreeMap<ReplicaId, Point>,
    /// For each witness among the members and the retired, the slot after which its stretch of the log begins.
    pub bases: BTreeMap<ReplicaId, Slot>,
    /// Since version 16, earlier stretches that still count as copies, but that their witnesses may move from their logs to files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub closed_stretches: Vec<ClosedStretch>,
    /// The replica sets whose home node has been replaced in this shard, and by whom.
    pub replacements: BTreeMap<u8, ReplicaId>,
    /// The replica sets whose replica is away or shares a machine, and the spare that copies the shard to take its place.
    pub recruits: BTreeMap<u8, ReplicaId>,
    /// Where each member, retired node, holder of a place and recruit was last heard. A retired node stays where its
    /// counted disk is, even if a new host has taken its name.
    pub places: BTreeMap<ReplicaId, Place>,
    /// The replicas besides the members whose folders an accepted loss may go on from (Rule 20): those that have a place or
    /// are recruited for one and, until the shard is whole again, those that have lost one.
    pub outside_replicas: ReplicaSet,
    /// Every process that has had a place or been recruited for one, and so may have kept some of the feed.
    pub feed_holders: ReplicaSet,
    /// The epoch uses no slot before this one, which comes after every cut.
    pub first_slot: Slot,
    /// The number of the slot that begins in 1970. It is the same for all shards, and zero unless the cluster was restored.
    pub slot_offset: u64,
    /// The latest epochs that ended, oldest first, with no gaps.
    pub ended: Vec<Ended>,
    /// The first of the epochs before those that ended in a loss.
    pub first_old_loss: Option<Ended>,
    /// Since version 16, each later one of them that did. A folder that it gave up may turn up at any time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_old_losses: Vec<Ended>,
    /// The fingerprints of the configurations that it comes from, oldest first, up to that of the last epoch.
    pub lineage: Vec<Fingerprint>,
    /// The fingerprint that an earlier release gave this configuration, if it was converted from that release's format.
    pub inherited_fingerprint: Option<Fingerprint>,
    /// Whether the shard was restored, and has never had `min_copies` replicas. No witness may then stand in: it has no accounts,
    /// so a single lost disk would take the shard along.
    pub awaits_replicas: bool,
    /// Whether this release has taken the shard over from a version before 16, in which no shard heeded a person's choice.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_unheeded_choices: bool,
    /// Why the epoch began, in its proposer's words. It is for people: nothing is decided by it.
    pub reason: String,
    /// Only in the arbiter's copy: an operator gave it back without the word of a process that may have seen a later epoch.
    pub is_rebuilt_at_risk: bool,
    /// Every split in the history of the shard's log, oldest first: its ancestors', the one that made it, and its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<Split>,
    /// The split that is being prepared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub splitting: Option<Splitting>,
    /// The first configuration of each shard that was split from this one (Rule 23).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<Configuration>,
    /// Only in a [reservation](Self::reservation): the shard from which this one may be split.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserved_for: Option<ShardId>,
}

/// What a retired witness had when no log continued it any more (Rule 18).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosedStretch {
    /// Who has it.
    pub witness: ReplicaId,
    /// The slot after which it begins.
    pub base: Slot,
    /// Its last entry.
    pub last: Point,
}

impl ClosedStretch {
    /// Whether it has the entry after that of the slot `end`.
    pub fn continues(&self, end: Slot) -> bool {
        (self.base..self.last.slot).contains(&end)
    }
}

/// A split that has yet to be decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Splitting {
    /// The shard that it would make.
    pub child: ShardId,
    /// For each replica set, the spare that copies the parent to take that place in the child, as the parent numbers it.
    pub recruits: BTreeMap<u8, ReplicaId>,
}

/// Tells apart two configurations of one epoch, which only faults beyond those that the voters tolerate can bring about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 4]);

/// How an epoch ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ended {
    /// The epoch.
    pub epoch: Epoch,
    /// Its last entry that counts.
    pub cut: Point,
    /// Whether it ended by the operator's leave, so that its members may have gone on past the cut.
    pub loss: Option<Loss>,
}

impl Ended {
    /// Whether the shard went on without some of its members, by `recover accept-loss`.
    pub fn is_accepted_loss(&self) -> bool {
        self.loss.is_some_and(|loss| loss != Loss::Risked)
    }
}

/// What is known of the members of an epoch after which answers may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Loss {
    /// One of them has sealed or restarted, so the others can commit nothing more.
    MembersStopped,
    /// All of them may still be answering.
    MembersMayRun,
    /// The epoch ended as any other, but an operator took a risk. It was rebuilt, and may have had another successor that answered.
    /// Or a member's folder was given up, which may have had more than the others.
    Risked,
}

impl Configuration {
    /// How many ended epochs a configuration lists. A node that was away for longer cannot check the last few
    /// entries of its log, and fetches them again.
    pub const ENDED_KEPT: usize = 32;

    /// The configuration that `init` creates: epoch 0, which has no members.
    pub fn genesis(cluster: ClusterId, shard: ShardId, settings: Settings, hash_key: HashKey) -> Self {
        Self {
            cluster,
            shard,
            epoch: Epoch(0),
            settings,
            version: Version::CURRENT,
            hash_key,
            members: BTreeMap::new(),
            retired: BTreeMap::new(),
            retired_from: BTreeMap::new(),
            fetched: BTreeMap::new(),
            bases: BTreeMap::new(),
            closed_stretches: Vec::new(),
            replacements: BTreeMap::new(),
            recruits: BTreeMap::new(),
            places: BTreeMap::new(),
            outside_replicas: ReplicaSet::EMPTY,
            feed_holders: ReplicaSet::EMPTY,
            first_slot: Slot(0),
            slot_offset: 0,
            ended: Vec::new(),
            first_old_loss: None,
            later_old_losses: Vec::new(),
            lineage: Vec::new(),
            inherited_fingerprint: None,
            reason: String::new(),
            awaits_replicas: false,
            had_unheeded_choices: false,
            is_rebuilt_at_risk: false,
            splits: Vec::new(),
            splitting: None,
            children: Vec::new(),
            reserved_for: None,
        }
    }

    /// What begins the chain of a `child` that may be split from this shard. Only the child's first configuration succeeds it.
    pub fn reservation(&self, child: ShardId) -> Self {
        let genesis = Self::genesis(self.cluster, child, self.settings, self.hash_key);
        Self {
            version: self.version,
            slot_offset: self.slot_offset,
            reserved_for: Some(self.shard),
            ..genesis
        }
    }

    /// Whether it is a [reservation](Self::reservation), and so of no shard yet.
    pub fn is_reservation(&self) -> bool {
        self.reserved_for.is_some()
    }

    /// Whether its slots come after its cuts, its lists fit together, its counters are far from overflowing, and it has a key.
    pub fn is_plausible(&self) -> bool {
        self.ended.iter().all(|ended| ended.cut.slot < self.first_slot)
            && (self.members.is_empty() || !self.member_set().replicas().is_empty())
            && self.listed().witnesses() == self.bases.keys().copied().collect()
            && self.with_closed_stretch().replicas().is_empty()
            && (self.replacements.iter().chain(&self.recruits))
                .all(|(&set, replica)| usize::from(set) < Grid::MAX_REPLICAS && !replica.is_witness())
            && (self.members.is_empty() || self.first_slot > Slot(0))
            && self.hash_key != HashKey::NONE
            && self.shard_map().splits().len() == self.splits.len()
            && self.split_recruits().witnesses().is_empty()
            && self.children.iter().all(|child| child.origin().is_some() && child.is_plausible())
            && self.epoch.0.max(self.first_slot.0).max(self.slot_offset) < Slot::NEVER.0
    }

    /// Its fingerprint, which is the same for the arbiter's copy as for the nodes'.
    ///
    /// Every release must work out the same one. So it covers only these numbers, and never a field that is added later.
    pub fn fingerprint(&self) -> Fingerprint {
        if let Some(inherited) = self.inherited_fingerprint {
            return inherited;
        }
        let mut digest = Digest::default().then(&tagged::encode(&self.hash_key));
        let mut add = |numbers: &mut dyn Iterator<Item = u64>| {
            digest = digest.then(&numbers.flat_map(u64::to_le_bytes).collect::<Vec<_>>());
        };
        let (cut, min_copies) = (self.last_cut(), self.settings.min_copies.into());
        add(&mut [self.cluster.0, self.shard.0.into(), self.epoch.0, self.version.0.into(), min_copies]
            .into_iter());
        add(&mut [self.first_slot.0, self.slot_offset, cut.slot.0, cut.digest.0].into_iter());
        add(&mut self.members.iter().flat_map(|(it, life)| [it.0.into(), life.0]));
        add(&mut self.retired.iter().flat_map(|(it, last)| [it.0.into(), last.slot.0]));
        add(&mut self.bases.iter().flat_map(|(it, base)| [it.0.into(), base.0]));
        for holders in [&self.replacements, &self.recruits] {
            add(&mut holders.iter().flat_map(|(&set, it)| [set.into(), it.0.into()]));
        }
        add(&mut self.outside_replicas.iter().map(|it| it.0.into()));
        add(&mut self.ended.last().map(|ended| ended.is_accepted_loss().into()).into_iter());
        add(&mut self.lineage.last().map(|parent| u32::from_le_bytes(parent.0).into()).into_iter());
        // Neither exists before version 15.
        for Split { parent, child, first_bucket, cut } in &self.splits {
            add(&mut [parent.0.into(), child.0.into(), first_bucket.0.into(), cut.0].into_iter());
        }
        if let Some(Splitting { child, recruits }) = &self.splitting {
            add(&mut recruits.values().map(|it| it.0.into()).chain([child.0.into()]));
        }
        if Scope::of(self).is_some_and(|scope| scope.had_unheeded_choices) {
            add(&mut [1].into_iter());
        }
        Fingerprint((digest.0 as u32).to_le_bytes())
    }

    /// The lineage of its successor.
    pub fn next_lineage(&self) -> Vec<Fingerprint> {
        let kept = &self.lineage[self.lineage.len().saturating_sub(Self::ENDED_KEPT - 1)..];
        [kept, &[self.fingerprint()]].concat()
    }

    /// The fingerprint of the configuration that `epoch` had in this one's history, if that is known.
    fn fingerprint_of(&self, epoch: Epoch) -> Option<Fingerprint> {
        match usize::try_from(self.epoch.0.checked_sub(epoch.0)?).ok()? {
            0 => Some(self.fingerprint()),
            back => self.lineage.get(self.lineage.len().checked_sub(back)?).copied(),
        }
    }

    /// Whether its history is known to have another configuration for `epoch` than the one with this `fingerprint`.
    pub fn contradicts(&self, epoch: Epoch, fingerprint: Fingerprint) -> bool {
        self.fingerprint_of(epoch).is_some_and(|own| own != fingerprint)
    }

    /// Whether the two are known to be of different histories.
    pub fn is_at_odds_with(&self, other: &Self) -> bool {
        let (earlier, later) = if self.epoch <= other.epoch { (self, other) } else { (other, self) };
        later.contradicts(earlier.epoch, earlier.fingerprint())
    }

    /// Whether it comes from `earlier`, by one change of epoch or by several.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        let is_next = || earlier.epoch.0.checked_add(1) == Some(self.epoch.0);
        (self.cluster, self.shard) == (earlier.cluster, earlier.shard)
            && self.epoch > earlier.epoch
            && match earlier.reserved_for {
                Some(parent) => self.origin().is_some_and(|split| split.parent == parent),
                None => {
                    self.fingerprint_of(earlier.epoch).map_or_else(is_next, |it| it == earlier.fingerprint())
                }
            }
    }

    /// Which shard has each account, as far as this one knows. It is right about its own.
    pub fn shard_map(&self) -> ShardMap {
        ShardMap::new(self.hash_key, self.settings.shards).with(self.splits.iter().copied())
    }

    /// The buckets that the shard has in this epoch. A reservation has none.
    pub fn buckets(&self) -> Buckets {
        self.shard_map().buckets_of(self.shard).unwrap_or(Buckets { end: Buckets::ALL.first, ..Buckets::ALL })
    }

    /// The split that made the shard, unless the cluster began with it.
    pub fn origin(&self) -> Option<Split> {
        self.splits.iter().copied().find(|split| split.child == self.shard)
    }

    /// The shard that began this one's log. It is one of those that the cluster began with.
    pub fn first_ancestor(&self) -> ShardId {
        self.splits.first().map_or(self.shard, |split| split.parent)
    }

    /// The first configuration of `shard`, if that was split from this one.
    pub fn child(&self, shard: ShardId) -> Option<&Self> {
        self.children.iter().find(|child| child.shard == shard)
    }

    /// The spares that copy the shard for the split that is being prepared.
    pub fn split_recruits(&self) -> ReplicaSet {
        self.splitting.iter().flat_map(|splitting| splitting.recruits.values().copied()).collect()
    }

    /// The members.
    pub fn member_set(&self) -> ReplicaSet {
        self.members.keys().copied().collect()
    }

    /// The witnesses that have a closed stretch.
    pub fn with_closed_stretch(&self) -> ReplicaSet {
        self.closed_stretches.iter().map(|it| it.witness).collect()
    }

    /// The last entry of the stretches that `witness` has closed.
    pub fn closed_through(&self, witness: ReplicaId) -> Option<Point> {
        self.closed_stretches.iter().filter(|it| it.witness == witness).map(|it| it.last).max()
    }

    /// All whose disks the shard relies on.
    pub fn relied_on(&self) -> ReplicaSet {
        self.listed() | self.with_closed_stretch()
    }

    /// The members and the retired: all whose logs the shard relies on.
    pub fn listed(&self) -> ReplicaSet {
        self.members.keys().chain(self.retired.keys()).copied().collect()
    }

    /// On how many machines these nodes are. One that has never been heard counts as on a machine of its own.
    pub fn machines(&self, nodes: ReplicaSet) -> usize {
        let machine = |node| self.places.get(&node).map(|place| place.machine).ok_or(node);
        nodes.iter().map(machine).collect::<BTreeSet<_>>().len()
    }

    /// Whether `min_copies` machines have a replica that is a member, so that the shard relies on no other disk.
    pub fn is_whole(&self) -> bool {
        self.machines(self.member_set().replicas()) >= self.settings.min_copies.into()
    }

    /// Whether the epoch answers nothing while a retired replica may return. It then logs nothing either, so that the shard can
    /// leave it without its members (Rule 16).
    pub fn is_interim(&self) -> bool {
        self.members.len() < self.settings.min_copies.into() && self.floor().is_some()
    }

    /// Who has the place of replica set `set` in this shard.
    pub fn holder_of(&self, set: u8) -> ReplicaId {
        self.replacements.get(&set).copied().unwrap_or(ReplicaId(set))
    }

    /// The replica set whose place `replica` has, or is recruited for.
    pub fn set_of(&self, replica: ReplicaId) -> Option<u8> {
        (0..Grid::MAX_REPLICAS as u8)
            .find(|set| self.holder_of(*set) == replica || self.recruits.get(set) == Some(&replica))
    }

    /// Who may be a replica in the next epoch, in a cluster with so many replica `sets`.
    pub fn roster(&self, sets: u8) -> ReplicaSet {
        let recruits = self.recruits.range(..sets).map(|(_, &recruit)| recruit);
        (0..sets).map(|set| self.holder_of(set)).chain(recruits).collect()
    }

    /// The entry after which witnesses must keep the log: the last one of the retired replica that is furthest behind.
    /// With no such replica a stretch could be joined to nothing, and need not be kept.
    pub fn floor(&self) -> Option<Point> {
        self.retired.iter().filter(|(replica, _)| !replica.is_witness()).map(|(_, &last)| last).min()
    }

    /// Whether this very incarnation of `replica` is a member.
    pub fn names(&self, replica: ReplicaId, incarnation: Incarnation) -> bool {
        self.members.get(&replica) == Some(&incarnation)
    }

    /// Where the shard's log stood when this epoch began.
    pub fn last_cut(&self) -> Point {
        self.ended.last().map_or_else(Point::default, |ended| ended.cut)
    }

    /// The slot that ledger time had reached by then. After a restore that is not the cut's, which is of the old schedule.
    pub fn last_slot_before(&self) -> Slot {
        Slot(self.first_slot.0.saturating_sub(1))
    }

    /// Whether an accepted loss could end the epoch behind its members' backs, so that they answer only on a lease (Rule 20).
    pub fn needs_lease(&self) -> bool {
        !self.outside_replicas.is_empty()
    }

    /// Whether members that may still run have been given up, and no epoch has added to the log since (Rule 20).
    pub fn needs_fence(&self) -> bool {
        self.ended.iter().any(|ended| ended.loss == Some(Loss::MembersMayRun) && ended.cut == self.last_cut())
    }

    /// The epoch in which the committed entry of `slot` was made, or the oldest that is listed if it was an earlier one.
    pub fn epoch_of(&self, slot: Slot) -> Epoch {
        self.ended.iter().find(|ended| slot <= ended.cut.slot).map_or(self.epoch, |ended| ended.epoch)
    }

    /// The cluster's mapping from slots to ledger time.
    pub fn schedule(&self) -> Schedule {
        Schedule::new(self.settings.slot(), self.slot_offset)
    }
}

/// All that a node ever asks of the arbiter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArbiterRequest {
    /// Return this shard's configuration.
    Read(ShardId),
    /// The same, and get ready for a swap, which then takes the voters one sync in place of two.
    Prepare(ShardId),
    /// Store this configuration if it [succeeds](Configuration::succeeds) its shard's stored one. Either way, return what is stored.
    Swap(Configuration),
}

impl ArbiterRequest {
    /// The shard whose configuration it is about.
    pub fn shard(&self) -> ShardId {
        match self {
            Self::Read(shard) | Self::Prepare(shard) => *shard,
            Self::Swap(configuration) => configuration.shard,
        }
    }
}

/// How a request to the arbiter ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArbiterReply {
    /// What a quorum of the voters had stored at some instant during the call.
    Current {
        /// The configuration.
        configuration: Configuration,
        /// The wall clocks of the voters that replied.
        clocks: Vec<MachineTime>,
        /// The newest version that any of them knows the cluster to use.
        version_in_use: Version,
        /// The furthest mark that any of them has.
        mark: Option<SlotMark>,
    },
    /// The voters have no record of the shard. Only an operator's command gives them one.
    NotBegun,
    /// No quorum replied. A swap may still have happened, or may happen later.
    Unreachable,
}

impl ArbiterReply {
    /// The wall clocks that came with it.
    pub fn clocks(&self) -> &[MachineTime] {
        match self {
            Self::Current { clocks, .. } => clocks,
            Self::NotBegun | Self::Unreachable => &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second() -> Configuration {
        let first =
            Configuration::genesis(ClusterId(7), ShardId(1), Settings::default(), HashKey::new([1; 16]));
        let first = Configuration { version: Version(14), ..first };
        let cut = Point { slot: Slot(9), digest: Digest(3) };
        Configuration {
            epoch: Epoch(1),
            members: [(ReplicaId(0), Incarnation(5))].into(),
            retired: [(ReplicaId(1), cut)].into(),
            outside_replicas: ReplicaSet::only(ReplicaId(1)),
            first_slot: Slot(10),
            ended: vec![Ended { epoch: Epoch(0), cut, loss: None }],
            lineage: first.next_lineage(),
            ..first
        }
    }

    /// Nodes of two releases take each other for another history if this number changes.
    #[test]
    fn a_fingerprint_is_the_same_in_every_release() {
        assert_eq!(second().fingerprint(), Fingerprint([186, 165, 235, 122]));
        let other_life = Configuration { members: [(ReplicaId(0), Incarnation(6))].into(), ..second() };
        assert!(other_life.is_at_odds_with(&second()));
    }

    #[test]
    fn a_converted_configuration_keeps_its_place_in_the_lineage() {
        let inherited = Fingerprint([1, 2, 3, 4]);
        let converted = Configuration { inherited_fingerprint: Some(inherited), ..second() };
        let next = Configuration { epoch: Epoch(2), lineage: vec![inherited], ..second() };
        assert!(next.succeeds(&converted) && !next.succeeds(&second()));
    }
}
