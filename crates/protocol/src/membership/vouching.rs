//! Rule 21: when an arbiter that may have forgotten a swap can be believed again.
//!
//! An arbiter cannot tell an old disk from a sound one. So after every start it is *in doubt*: it grants no swap, and nobody
//! adopts what it shows. Each node that learns of the doubt *vouches* for the newest configuration that it has. It can come by no
//! other from then on, as only an arbiter that is sure gives one.
//!
//! A later epoch than the newest of those can have answered only if all its members adopted it: `min_copies` machines, with a
//! replica among them. So the doubt ends when the processes that have not vouched are too few for that. A process that has
//! restarted speaks only for its disk, which may have gone back like the arbiter's. As many of those count as silent as could have
//! failed beside the arbiter.
//!
//! This is a pure function of the reports, however stale or few.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{Configuration, Doubt, Grid, ReplicaId, ReplicaSet};

use crate::membership::eligibility::in_any_file;
use crate::membership::peers::{Heard, is_heard_in_full};
use crate::transport::datagram::Standing;

/// A node's word that it knows of the arbiter's doubt, and has no later configuration than the one in its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vouch {
    /// The doubt.
    pub doubt: Doubt,
    /// Whether it has been running since an arbiter that was sure showed it a configuration. If not, it goes by its disk.
    pub remembers: bool,
    /// Whether it is a replica that has heard a standby, and has not heard it vouch.
    pub misses_standby: bool,
    /// Whether it has stood still for long since it last read an arbiter that was sure.
    pub has_slept: bool,
}

/// What a node knows when it asks whether a doubt may end.
#[derive(Clone, Copy, Debug)]
pub struct Inquiry<'a> {
    /// The newer of its own configuration and the one that the arbiter has.
    pub newest: &'a Configuration,
    /// The doubt.
    pub doubt: Doubt,
    /// The shape of the cluster.
    pub grid: Grid,
    /// The latest word of each replica and witness that is alive, its own included.
    pub heard: &'a BTreeMap<ReplicaId, Heard>,
    /// The machines of the arbiter.
    pub arbiters: &'a [u32],
    /// Whether the arbiter has no configuration, and so is known to have forgotten.
    pub is_arbiter_empty: bool,
}

impl Inquiry<'_> {
    /// Succeeds if no other epoch after or beside `newest` can ever answer. Otherwise names the processes that may know of one.
    pub fn judge(&self) -> Result<(), ReplicaSet> {
        let candidates = self.candidates();
        let vouching = candidates.filter(|process| self.has_vouched(process));
        let silent = candidates - vouching;
        // A new or restored cluster looks just like an old one whose arbiter has gone back to the start, and whose replicas are
        // blank. So it needs the word of the spares too, which may have the places by now.
        let unheard =
            if Bug::NewClusterAwaitsNoSpare.is_planted() { silent & self.replicas() } else { silent };
        let is_new = self.newest.lineage.is_empty() && unheard.is_empty();
        let may_be_later = self.could_have_answered(silent, vouching)
            || self.could_have_forgotten(silent, vouching)
            || self.could_have_left_no_trace(self.blank(vouching))
            || self.could_have_found_newcomer(silent, vouching)
            || self.could_have_been_given_up(silent, vouching);
        let is_settled = is_new || self.is_still_open() || !may_be_later;
        let awaited = if silent.is_empty() { self.blank(vouching) } else { silent };
        if is_settled || Bug::BelieveRestartedArbiter.is_planted() { Ok(()) } else { Err(awaited) }
    }

    /// Whether a new cluster may begin without its last spares, once it has waited for them.
    ///
    /// It needs every replica, and its spares in order up to the f-th that is not on the arbiter's machine. Had it begun before, it would
    /// have needed the same ones, and at most f-1 of them can have lost their disks beside the arbiter.
    pub fn have_first_spares_vouched(&self) -> bool {
        let is_apart = |it: &ReplicaId| !self.is_beside_arbiter(*it);
        let first = self.spares().iter().take_while(|&it| self.has_vouched(it)).filter(is_apart);
        self.newest.lineage.is_empty()
            && self.replicas().iter().all(|it| self.has_vouched(it))
            && self.machines_heard(first.collect()) + 1 >= self.min_copies()
    }

    fn is_beside_arbiter(&self, process: ReplicaId) -> bool {
        let mut places = self.parts_of(process).map(|heard| heard.report.place);
        places.any(|place| place.is_with_arbiter || self.arbiters.contains(&place.machine))
    }

    /// How many machines `processes` say that they are on.
    fn machines_heard(&self, processes: ReplicaSet) -> usize {
        let machines = processes.iter().flat_map(|it| self.parts_of(it)).map(|it| it.report.place.machine);
        machines.collect::<BTreeSet<_>>().len()
    }

    fn replicas(&self) -> ReplicaSet {
        let sets = self
            .grid
            .replicas
            .max(in_any_file(self.newest, self.heard).filter(ReplicaId::is_home).len() as u8);
        // One that these files have lost may still be in its own, and can be a member for as long as it is eligible.
        let removed = self.newest.roster(Grid::MAX_REPLICAS as u8) & self.newest.eligible;
        self.newest.roster(sets)
            | self.newest.member_set().replicas()
            | removed.filter(|_| !Bug::RemovedReplicaCannotAnswer.is_planted())
    }

    fn spares(&self) -> ReplicaSet {
        self.in_files().filter(|it| !it.is_home())
    }

    fn in_files(&self) -> ReplicaSet {
        self.grid.home_nodes_and_spares(self.newest.shard) | in_any_file(self.newest, self.heard)
    }

    /// The processes that a later epoch may have had. No other is [eligible](crate::eligibility) unless one of them knows of it.
    fn candidates(&self) -> ReplicaSet {
        let announced = self.newest.announced.filter(|_| !Bug::OverlookFormerSpare.is_planted());
        let heard: ReplicaSet = self.heard.keys().copied().collect();
        self.in_files() | self.replicas() | announced | (self.newest.listed() | heard).processes()
    }

    fn parts_of(&self, process: ReplicaId) -> impl Iterator<Item = &Heard> {
        [process, process.as_witness()].into_iter().filter_map(|part| self.heard.get(&part))
    }

    fn vouches(&self, Heard { epoch, report, .. }: &Heard) -> bool {
        report.vouch.is_some_and(|it| it.doubt == self.doubt)
            && *epoch <= self.newest.epoch
            && report.configuration.is_none_or(|theirs| !self.newest.contradicts(*epoch, theirs))
    }

    /// A process may be a replica and a witness of one shard, and each has a configuration of its own.
    fn has_vouched(&self, process: ReplicaId) -> bool {
        let [replica, witness] = [process, process.as_witness()].map(|part| self.heard.get(&part));
        let is_all_there = match (replica, witness) {
            (None, None) => false,
            (Some(_), Some(_)) => true,
            (None, Some(witness)) => !(self.replicas().contains(process) && witness.report.has_place),
            (Some(replica), None) => {
                let is_blank = replica.report.standing == Standing::Empty;
                let is_alone = !replica.report.has_witness && !Bug::DisplacedReplicaCannotVouch.is_planted();
                !self.spares().contains(process)
                    && (self.replicas().contains(process) || is_blank || is_alone)
            }
        };
        let is_whole = is_heard_in_full(self.heard, process) || Bug::HalfAProcessVouches.is_planted();
        is_all_there && is_whole && self.parts_of(process).all(|heard| self.vouches(heard))
    }

    /// An epoch has a successor only once a member has sealed or restarted, or was taken for dead while it was frozen (Rule 20).
    fn is_still_open(&self) -> bool {
        let has_slept = |it: &Heard| {
            it.report.vouch.is_some_and(|it| it.has_slept) && !Bug::FrozenMembersAreStillOpen.is_planted()
        };
        let is_open = |(member, &incarnation): (&ReplicaId, _)| {
            self.heard.get(member).is_some_and(|it| {
                (it.incarnation, it.epoch, it.report.standing)
                    == (incarnation, self.newest.epoch, Standing::Open)
                    && self.vouches(it)
                    && (member.is_witness() || !has_slept(it))
            })
        };
        // An interim epoch needs neither, and it is one by its own `min_copies`, whatever the files say by now.
        let needed = match Bug::InterimEpochIsStillOpen.is_planted() {
            true => self.min_copies(),
            false => self.newest.settings.min_copies.into(),
        };
        self.newest.members.len() >= needed && self.newest.members.iter().all(is_open)
    }

    /// The fewest machines that a later epoch can have answered with.
    fn min_copies(&self) -> usize {
        let wanted = self.heard.values().map(|it| it.report.min_copies).filter(|&copies| copies > 0);
        wanted.fold(self.newest.settings.min_copies, u8::min).into()
    }

    fn could_have_answered(&self, silent: ReplicaSet, vouching: ReplicaSet) -> bool {
        let (may_be_old, failures) = self.may_have_gone_back(silent, vouching);
        let suspects = silent | may_be_old.filter(|_| failures > 0);
        !(suspects & self.replicas()).is_empty()
            && self.machines(silent) + failures.min(may_be_old.len()) >= self.min_copies()
    }

    /// Those that vouch but whose disks may be old, and how many of them can be so at once.
    fn may_have_gone_back(&self, silent: ReplicaSet, vouching: ReplicaSet) -> (ReplicaSet, usize) {
        let (replicas, needed) = (self.replicas(), self.min_copies());
        let remembers = |heard: &Heard| heard.report.vouch.is_some_and(|it| it.remembers);
        let restarted = vouching
            .filter(|it| !self.parts_of(it).all(remembers) && !Bug::BelieveRestartedSpare.is_planted());
        let beside_arbiter = restarted.filter(|it| self.is_beside_arbiter(it));
        // The arbiter's machine is one of the f that may fail. A spare often shares it, and no cluster file need say so.
        let (other_failures, is_replica_silent) = (needed.saturating_sub(2), !(silent & replicas).is_empty());
        // A blank replica says as little as a silent one of an epoch that it had with a silent process.
        let may_have_forgotten = other_failures > 0
            && !silent.is_empty()
            && !(self.blank(vouching) & replicas).is_empty()
            && !Bug::BlankReplicaClearsSpares.is_planted();
        let is_replica_silent = is_replica_silent || may_have_forgotten;
        // A replaced node that is gone for good is silent too, so a spare with a place is doubted only beside a standby that was there.
        let fails_with_arbiter = beside_arbiter
            | (restarted - replicas).filter(|_| is_replica_silent)
            | (restarted & self.spares() & replicas).filter(|_| {
                (self.misses_standby(silent) || is_replica_silent) && !Bug::BelievePlacedSpare.is_planted()
            });
        let failures = (other_failures + usize::from(!fails_with_arbiter.is_empty())).min(needed - 1);
        (if other_failures > 0 { restarted } else { fails_with_arbiter }, failures)
    }

    /// Whether a standby that was there is silent. The configuration knows of those that a replica heard before it restarted.
    fn misses_standby(&self, silent: ReplicaSet) -> bool {
        let listed = self.newest.standbys.processes().filter(|_| !Bug::StandbysOnlyInMemory.is_planted());
        !(listed & silent).is_empty()
            || self.heard.values().any(|it| it.report.vouch.is_some_and(|it| it.misses_standby))
    }

    /// Those that are seen to have lost their disks.
    fn blank(&self, vouching: ReplicaSet) -> ReplicaSet {
        let is_blank = |Heard { report, .. }: &Heard| {
            report.configuration.is_none()
                && report.vouch.is_some_and(|it| !it.remembers)
                && !Bug::BelieveRestartedSpare.is_planted()
        };
        vouching.filter(|it| self.parts_of(it).all(is_blank))
    }

    /// Whether a silent process may have answered together with those that are blank.
    fn could_have_forgotten(&self, silent: ReplicaSet, vouching: ReplicaSet) -> bool {
        let blank = self.blank(vouching);
        let has_place_or_is_spare = |it| (self.replicas() | self.spares()).contains(it);
        let silent =
            silent.filter(|it| has_place_or_is_spare(it) || !Bug::ReplacedNodeCannotKnow.is_planted());
        !silent.is_empty()
            && !((silent | blank) & self.replicas()).is_empty()
            && self.machines(silent | blank) >= self.min_copies()
            && !Bug::BelieveBlankProcess.is_planted()
    }

    /// Whether the `blank` processes may have answered alone, in an epoch that an empty arbiter has lost too. Only an operator may
    /// take that risk. Another shard's node that has only just begun to stand by has no configuration either, but has lost none.
    fn could_have_left_no_trace(&self, blank: ReplicaSet) -> bool {
        let known = self.in_files() | self.replicas() | self.newest.announced;
        let blank = if Bug::NewStandbyLooksWiped.is_planted() { blank } else { blank & known };
        self.is_arbiter_empty
            && !(blank & self.replicas()).is_empty()
            && self.machines_heard(blank) >= self.min_copies()
            && !Bug::EmptyArbiterBelievesTheRest.is_planted()
    }

    /// Whether a silent replica may have gone on with a process, or a lower `min_copies`, that nobody here knows of. That is
    /// [allowed](crate::eligibility) if the eligible processes that do not know of it are too few for an epoch, or have no listed
    /// replica. One that knew may have forgotten, as a machine's cluster file can go back with its disk.
    fn could_have_found_newcomer(&self, silent: ReplicaSet, vouching: ReplicaSet) -> bool {
        let eligible = self.newest.eligible.filter(|_| !Bug::NewcomerEndsADoubt.is_planted());
        let counted = if eligible.is_empty() { vouching } else { vouching & eligible };
        let sound = counted - self.blank(vouching);
        let (may_be_old, failures) = self.may_have_gone_back(silent, vouching);
        let may_be_old = (may_be_old & sound).filter(|_| !Bug::ClusterFileNeverGoesBack.is_planted());
        let listed = self.newest.listed().replicas();
        let lacks_replica = !listed.is_empty()
            && ((listed & sound) - may_be_old).is_empty()
            && (listed & sound).len() <= failures;
        // A blank machine is left out already, and if it has forgotten anything it is one of the failures.
        let blank_machines = self.machines(counted) - self.machines(sound);
        let further =
            failures.saturating_sub(blank_machines * usize::from(!Bug::BlankDiskIsNoFailure.is_planted()));
        // A blank replica may have answered with one silent process, if `min_copies` has fallen to two.
        let absent = silent | self.blank(vouching).filter(|_| !silent.is_empty() && self.min_copies() > 2);
        !(absent & self.replicas()).is_empty()
            && (lacks_replica || self.machines(sound) < self.min_copies() + further.min(may_be_old.len()))
            && !Bug::TooFewEndADoubt.is_planted()
    }

    /// Whether all that vouch have been frozen or off, so that an operator may have taken them for dead. A silent replica can then
    /// have gone on with processes that none of them knows of.
    fn could_have_been_given_up(&self, silent: ReplicaSet, vouching: ReplicaSet) -> bool {
        let vouches = || vouching.iter().flat_map(|it| self.parts_of(it)).filter_map(|it| it.report.vouch);
        !(silent & self.replicas()).is_empty()
            && vouches().all(|it| it.has_slept || !it.remembers)
            // Those that have only restarted are counted among the failures already.
            && vouches().any(|it| it.has_slept)
            && !Bug::SleepersEndADoubt.is_planted()
    }

    fn machines(&self, processes: ReplicaSet) -> usize {
        let place = |it: ReplicaId| self.newest.places.get(&it).or(self.newest.places.get(&it.as_witness()));
        processes
            .iter()
            .map(|it| place(it).map(|place| place.machine).ok_or(it))
            .collect::<BTreeSet<_>>()
            .len()
    }
}

#[cfg(test)]
mod tests;
