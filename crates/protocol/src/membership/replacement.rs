//! Who takes the place of a replica that is lost.
//!
//! Each replica set has one place in a shard. When its holder is lost, the configuration names a spare as the *recruit*
//! for that place. The recruit copies the shard like any joiner. The place goes to whichever of the two is admitted
//! first, and the other becomes a spare. No answer depends on any of this.

use std::collections::BTreeMap;

use types::planted::Bug;
use types::{ReplicaId, ReplicaSet};

use crate::membership::plan::View;

/// The lists of the same names in a configuration.
pub struct Replacement {
    pub replacements: BTreeMap<u8, ReplicaId>,
    pub recruits: BTreeMap<u8, ReplicaId>,
}

impl View<'_> {
    /// The lists for an epoch with these `members`.
    pub(super) fn replacement(&self, members: ReplicaSet) -> Replacement {
        let old = self.configuration;
        let (mut replacements, mut recruits) = (old.replacements.clone(), BTreeMap::new());
        for (&set, &recruit) in &old.recruits {
            // Two shards may have recruited the same spare, which then serves only the first that it heard of.
            let is_taken = self.report(recruit.as_witness()).is_some_and(|report| !report.can_replace);
            let is_needed = set < self.sets && !members.contains(old.holder_of(set));
            let is_apart = self.adds_a_copy(self.other_holders(set, members), recruit.as_witness());
            if members.contains(recruit) {
                replacements.insert(set, recruit);
            } else if is_needed && is_apart && !is_taken && !self.lost.contains(recruit) {
                recruits.insert(set, recruit);
            }
        }
        // After an accepted loss, the only member may be one that had lost its place.
        for member in (members.replicas() - old.member_set() - old.roster(self.sets)).iter() {
            let set = if member.0 < self.sets { member.0 } else { 0 };
            replacements.insert(set, member);
            recruits.remove(&set);
        }
        replacements.retain(|&set, holder| holder.0 != set);
        for set in 0..self.sets {
            let is_vacant =
                !recruits.contains_key(&set) && replacements.get(&set) == old.replacements.get(&set);
            // Only a replica's own word says which machine it is on.
            let others = self.other_holders(set, members);
            let knows_machines = others.iter().all(|it| self.heard.contains_key(&it));
            if is_vacant && knows_machines && (self.lost - members).contains(old.holder_of(set)) {
                let taken = members.replicas() | others | recruits.values().copied().collect();
                recruits.extend(self.best_recruit(taken).map(|recruit| (set, recruit)));
            }
        }
        Replacement { replacements, recruits }
    }

    /// Who has the other places than `set`, and is among the `members` or may come back.
    fn other_holders(&self, set: u8, members: ReplicaSet) -> ReplicaSet {
        let others =
            (0..self.sets).filter(|&other| other != set && !Bug::RecruitBesideAbsentReplica.is_planted());
        others.map(|other| self.configuration.holder_of(other)).collect::<ReplicaSet>()
            - (self.lost - members)
    }

    /// A spare with room, on another machine than the replicas in `taken`, and if possible in another zone.
    fn best_recruit(&self, taken: ReplicaSet) -> Option<ReplicaId> {
        let spares = self.such_that(|report| report.can_replace && report.unhealthy.is_none()).witnesses();
        let is_free = |it: ReplicaId| {
            let replica = it.as_replica();
            self.configuration.set_of(replica).is_none() && !taken.contains(replica)
        };
        // A recruit that was named just now is heard only as a witness so far.
        let neighbours = taken | taken.iter().map(ReplicaId::as_witness).collect();
        let spares = spares.filter(|it| is_free(it) && self.adds_a_copy(neighbours, it));
        let best = self.in_turn(spares).min_by_key(|&it| self.shares_zone(neighbours, it));
        best.map(ReplicaId::as_replica)
    }

    /// `members`, less any recruit whose place is held by another of them.
    pub(super) fn one_for_each_place(&self, members: ReplicaSet) -> ReplicaSet {
        let outrun =
            |(&set, &recruit)| members.contains(self.configuration.holder_of(set)).then_some(recruit);
        members - self.configuration.recruits.iter().filter_map(outrun).collect()
    }
}
