//! Who takes the place of a replica that stays away, or that shares a machine with another.
//!
//! Each replica set has one place in a shard. When its holder is overdue, the configuration names a spare as the *recruit*
//! for that place. The recruit copies the shard like any joiner. The place goes to whichever of the two is admitted
//! first. The other becomes a spare, unless it is a recruit that another place can use. A holder that shares a machine always
//! yields to its recruit. One that is to be moved asks for a recruit itself, and keeps the place until it drains.
//! A vacant place comes before that wish.

use std::collections::BTreeMap;

use types::planted::Bug;
use types::{Grid, ReplicaId, ReplicaSet};

use crate::Unhealthy;
use crate::membership::plan::View;
use crate::transport::datagram::{Report, Standing};

/// The lists of the same names in a configuration.
pub struct Replacement {
    pub replacements: BTreeMap<u8, ReplicaId>,
    pub recruits: BTreeMap<u8, ReplicaId>,
}

impl View<'_> {
    /// The lists for an epoch with these `members`.
    pub(super) fn replacement(&self, members: ReplicaSet) -> Replacement {
        let (old, away) = (self.configuration, self.away() - members);
        let (mut replacements, mut recruits) = (old.replacements.clone(), BTreeMap::new());
        let mut surplus = ReplicaSet::EMPTY;
        for (&set, &recruit) in &old.recruits {
            // Two shards may have recruited the same spare, which then serves only the first that it heard of.
            let is_taken = self.report(recruit.as_witness()).is_some_and(|report| !report.can_replace);
            let is_needed =
                set < self.sets && (!members.contains(old.holder_of(set)) || self.is_to_move(set));
            let is_apart = self.adds_a_copy(self.other_holders(set), recruit);
            if members.contains(recruit) {
                replacements.insert(set, recruit);
            } else if is_taken || away.contains(recruit) {
                continue;
            } else if is_needed && is_apart {
                recruits.insert(set, recruit);
            } else {
                surplus = surplus.with(recruit);
            }
        }
        // After an accepted loss, the only member may be one that had lost its place.
        for member in (members.replicas() - old.member_set() - old.roster(self.sets)).iter() {
            let set = if member.0 < self.sets { member.0 } else { 0 };
            replacements.insert(set, member);
            recruits.remove(&set);
        }
        // The place in a replica set that has been removed would keep its holder from ever having another.
        let is_stranded = |set, holder: ReplicaId| {
            let is_back = |it| self.report(it).is_some_and(|report| !report.is_draining);
            (set >= self.sets && !members.contains(holder))
                && (is_back(holder) || is_back(holder.as_witness()))
                && !Bug::RemovedPlaceKeepsSpare.is_planted()
        };
        replacements.retain(|&set, holder| holder.0 != set && !is_stranded(set, *holder));
        for set in 0..self.sets {
            let is_vacant =
                !recruits.contains_key(&set) && replacements.get(&set) == old.replacements.get(&set);
            let others = self.other_holders(set);
            let knows_machines = (others - away).iter().all(|it| self.place_of(it).is_some());
            if is_vacant && knows_machines && (away.contains(old.holder_of(set)) || self.is_to_move(set)) {
                let peers = members.replicas().without(old.holder_of(set));
                let taken = peers | others | recruits.values().copied().collect();
                recruits.extend(self.best_recruit(set, taken, surplus).map(|recruit| (set, recruit)));
            }
        }
        let mut lists = Replacement { replacements, recruits };
        self.divert_successors(members, &mut lists);
        lists
    }

    /// A replica cannot drain for its successor while another is away. So a place that finds no other recruit gets that successor.
    fn divert_successors(&self, members: ReplicaSet, lists: &mut Replacement) {
        let (old, Replacement { replacements, recruits }) = (self.configuration, lists);
        let away = (self.away() - members).filter(|_| !Bug::SuccessorIgnoresVacancy.is_planted());
        let is_vacant =
            |set| away.contains(old.holder_of(set)) && replacements.get(&set) == old.replacements.get(&set);
        for vacant in (0..self.sets).filter(|&set| is_vacant(set)) {
            let can_be_spared = |(&set, &recruit): (&u8, &ReplicaId)| {
                let only_moves = members.contains(old.holder_of(set)) && !self.is_crowded(set);
                (only_moves && self.adds_a_copy(self.other_holders(vacant), recruit))
                    .then_some((set, recruit))
            };
            if !recruits.contains_key(&vacant)
                && let Some((set, successor)) = recruits.iter().find_map(can_be_spared)
            {
                recruits.remove(&set);
                recruits.insert(vacant, successor);
            }
        }
    }

    /// Whether an epoch with these `members` would name a recruit that the present one lacks, and that could copy from them.
    /// A replica that nobody hears would otherwise make itself the only member, which the others could never do without.
    pub(super) fn finds_new_recruit(&self, members: ReplicaSet) -> bool {
        let hears_members = |recruit: ReplicaId| {
            let mut reports = [recruit, recruit.as_witness()].into_iter().filter_map(|it| self.report(it));
            reports.any(|it| (members.replicas() - it.hears).is_empty())
                || Bug::MuteReplicaRecruits.is_planted()
        };
        let is_new = |(set, recruit): (&u8, &ReplicaId)| {
            self.configuration.recruits.get(set) != Some(recruit) && hears_members(*recruit)
        };
        self.replacement(members).recruits.iter().any(is_new) && !Bug::NoRecruitWhileShort.is_planted()
    }

    pub(super) fn away(&self) -> ReplicaSet {
        self.overdue | self.lost | self.missing_homes()
    }

    /// A shard that comes from a split has no home nodes. So the place of a replica set that is added later begins vacant.
    pub(super) fn missing_homes(&self) -> ReplicaSet {
        let is_child = self.configuration.origin().is_some();
        (0..Grid::MAX_REPLICAS as u8).filter(|_| is_child).map(ReplicaId).collect()
    }

    fn holders(&self, sets: impl Iterator<Item = u8>) -> ReplicaSet {
        sets.map(|set| self.configuration.holder_of(set)).collect()
    }

    /// Who has the other places than `set`. Any of them may come back, however long it has been away.
    fn other_holders(&self, set: u8) -> ReplicaSet {
        self.holders((0..self.sets).filter(|&it| it != set && !Bug::RecruitBesideAbsentReplica.is_planted()))
    }

    /// Whether the place needs a recruit although its holder is there.
    fn is_to_move(&self, set: u8) -> bool {
        self.is_crowded(set)
            || self.report(self.configuration.holder_of(set)).is_some_and(|it| it.wants_successor)
    }

    /// Whether the holder of `set` is on the machine of an earlier set's, and the shard has too few machines for that reason.
    fn is_crowded(&self, set: u8) -> bool {
        !self.adds_a_copy(self.holders(0..set) - self.away(), self.configuration.holder_of(set))
            && self.copies(self.holders(0..self.sets)) < self.copies_wanted()
            && !Bug::CrowdedForEver.is_planted()
    }

    /// The files may ask for more than the configuration, whose number rises only once that many machines have a replica.
    fn copies_wanted(&self) -> usize {
        let holders = self.holders(0..self.sets).filter(|_| !Bug::AddedReplicaStaysCrowded.is_planted());
        let in_files = holders.iter().filter_map(|it| Some(self.report(it)?.min_copies)).min();
        self.min_copies().max(in_files.unwrap_or_default().into())
    }

    /// A `surplus` recruit, a spare with room or a replica that has lost its place, on another machine than the replicas in `taken`.
    /// Best is one that has begun to copy, then the home node of `set`, and then one in another zone.
    fn best_recruit(&self, set: u8, taken: ReplicaSet, surplus: ReplicaSet) -> Option<ReplicaId> {
        let is_fit =
            |report: &Report| matches!(report.unhealthy, None | Some(Unhealthy::Full | Unhealthy::Unsaved));
        let spares = self.such_that(|report| report.can_replace && is_fit(report)).witnesses();
        let has_log = |report: &Report| matches!(report.standing, Standing::Joining { .. });
        let former = self.such_that(|it| has_log(it) && is_fit(it) && !it.is_draining).replicas();
        let is_free = |it: ReplicaId| {
            let replica = it.as_replica();
            self.configuration.set_of(replica).is_none()
                && !(taken | self.configuration.split_recruits()).contains(replica)
        };
        let surplus = (surplus - taken) & self.such_that(|it| is_fit(it) && !it.is_draining);
        let free = surplus | (spares | (former & self.configuration.listed())).filter(is_free);
        self.in_turn(free.filter(|it| self.adds_a_copy(taken, it)))
            .min_by_key(|&it| (!surplus.contains(it), it.as_replica().0 != set, self.shares_zone(taken, it)))
            .map(ReplicaId::as_replica)
    }

    /// `members`, less one of the two wherever they have both a place's holder and its recruit.
    pub(super) fn one_for_each_place(&self, members: ReplicaSet) -> ReplicaSet {
        let outrun = |(&set, &recruit)| {
            let holder = self.configuration.holder_of(set);
            let loser = if self.is_crowded(set) { holder } else { recruit };
            (members.contains(holder) && members.contains(recruit)).then_some(loser)
        };
        members - self.configuration.recruits.iter().filter_map(outrun).collect()
    }
}
