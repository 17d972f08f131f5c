//! Rule 21: which processes an epoch may have.
//!
//! Whoever catches an arbiter up must know of every process that a forgotten epoch may have had. So a process is **eligible**
//! only once so many others know of it that no doubt can end without the word of one of them.
//!
//! They know of a home node or a spare from their cluster files. Of another shard's node that has become a spare they know from a
//! configuration that has **announced** it. That takes one epoch, and the next one makes it eligible.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{Configuration, Grid, ReplicaId, ReplicaSet};

use crate::membership::peers::Heard;
use crate::membership::plan::View;
use crate::transport::datagram::{Report, Standing};

/// How many replica sets and spares a node's cluster file has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Headcount {
    replicas: u8,
    spares: u8,
}

impl Headcount {
    /// That of a file with this grid.
    pub fn of(grid: Grid) -> Self {
        Self { replicas: grid.replicas, spares: grid.spares as u8 }
    }

    /// A peer may say anything, and a grid must keep within its limits.
    fn grid(self, configuration: &Configuration) -> Grid {
        let (replicas, spares) =
            (self.replicas.min(Grid::MAX_REPLICAS as u8), self.spares.min(Grid::MAX_SPARES as u8));
        Grid { spares: spares.into(), ..Grid::new(replicas, configuration.settings.shards) }
    }

    /// The home nodes and the spares that such a file gives the shard of `configuration`.
    fn processes(self, configuration: &Configuration) -> ReplicaSet {
        self.grid(configuration).home_nodes_and_spares(configuration.shard)
    }
}

/// The home nodes and the spares of any cluster file that is `heard` of.
pub fn in_any_file(configuration: &Configuration, heard: &BTreeMap<ReplicaId, Heard>) -> ReplicaSet {
    let files: BTreeSet<_> = heard.values().map(|it| it.report.headcount).collect();
    files.into_iter().fold(ReplicaSet::EMPTY, |all, file| all | file.processes(configuration))
}

/// The lists of the same names in a configuration.
#[derive(Clone, Copy, Debug)]
pub struct Eligibility {
    /// Whom a doubt must reckon with.
    pub announced: ReplicaSet,
    /// Who may be a member.
    pub eligible: ReplicaSet,
}

impl View<'_> {
    /// The lists for the next epoch, which already decide who may be in it.
    pub fn eligibility(&self) -> Eligibility {
        self.eligibility_if_synced(self.such_that(|it| matches!(it.standing, Standing::Sealed { .. })))
    }

    /// Whether the epoch should end so that the lists can grow.
    pub(super) fn has_newcomer(&self) -> bool {
        let (old, members) = (self.configuration, self.configuration.member_set());
        let Eligibility { announced, eligible } = self.eligibility_if_synced(members);
        // An added replica is listed by the epoch that admits it.
        let new = ((announced - old.announced) | (eligible - old.eligible)).filter(|it| !it.is_home());
        // Another shard's troubles must not disturb this one, so its nodes are listed only once they may be needed.
        let is_wanted = !(new & in_any_file(old, self.heard)).is_empty() || self.lacks_standby();
        !new.is_empty() && is_wanted && self.is_calm()
    }

    /// Whether the epoch answers, and its end would not let a member that drains go before its gateways have moved.
    fn is_calm(&self) -> bool {
        let members = self.configuration.member_set();
        let draining = members & self.such_that(|it| it.is_draining);
        self.copies(members) >= self.min_copies() && (draining.is_empty() || !self.can_stand_in_for(draining))
    }

    /// Whether the epoch should end because a removed replica is still eligible, which every doubt would miss. Other processes
    /// leave the lists in whichever epoch comes next.
    pub(super) fn keeps_removed_replica(&self) -> bool {
        let unlisted = self.removed() - self.configuration.listed().processes();
        !unlisted.is_empty() && self.is_calm() && !Bug::RemovedReplicaStaysEligible.is_planted()
    }

    /// The list of [standbys](Configuration::standbys) for an epoch with the members and the places of `next`.
    ///
    /// One is added only if it hears all member replicas, so that those agree on it. Another shard's nodes are left out, as their
    /// troubles must not disturb this one.
    pub(super) fn standbys(&self, next: &Configuration) -> ReplicaSet {
        let (roster, replicas) = (next.roster(self.sets), next.member_set().replicas());
        let in_touch = self.heard.iter().filter(|(_, word)| (replicas - word.report.hears).is_empty());
        let in_touch: ReplicaSet = in_touch.map(|(&it, _)| it).collect();
        let in_files = in_any_file(self.configuration, self.heard);
        let has_placed_spare =
            next.replacements.values().any(|&it| (roster & in_files).contains(it) && !it.is_home());
        let gone = self.overdue.filter(|_| !Bug::StandbyIsListedForEver.is_planted());
        ((self.configuration.standbys - gone) | in_touch.witnesses())
            .filter(|it| has_placed_spare && (in_files - roster).contains(it.as_replica()))
    }

    /// Whether the epoch should end to list other standbys. A spare that is not listed gets its list from the epoch that admits it.
    pub(super) fn have_standbys_changed(&self) -> bool {
        let old = self.configuration;
        old.replacements.values().any(|&it| old.listed().contains(it)) && self.standbys(old) != old.standbys
    }

    /// Whether the standbys that are eligible already would make up for these members.
    fn can_stand_in_for(&self, leavers: ReplicaSet) -> bool {
        let eligible = self.eligibility().eligible;
        let standbys = self.fit().witnesses().filter(|it| eligible.contains(it.as_replica()));
        self.copies((self.configuration.member_set() - leavers) | standbys) >= self.min_copies()
            || Bug::DrainKeepsNewcomerOut.is_planted()
    }

    /// Whether a standby is in use, or one that is eligible is silent or unfit.
    fn lacks_standby(&self) -> bool {
        let old = self.configuration;
        !old.is_whole() || !(old.eligible - self.fit().processes()).is_empty()
    }

    fn fit(&self) -> ReplicaSet {
        let fit = self.heard.iter().filter(|(_, it)| it.report.unhealthy.is_none() && !it.report.is_draining);
        fit.map(|(&node, _)| node).collect()
    }

    /// `synced` have the present configuration on their disks.
    fn eligibility_if_synced(&self, synced: ReplicaSet) -> Eligibility {
        let old = self.configuration;
        let standing_by = self.heard.keys().copied().collect::<ReplicaSet>().witnesses().processes();
        let heard_of = old.announced | in_any_file(old, self.heard) | standing_by;
        let announced = (heard_of & self.existing()) | (old.roster(self.sets) - self.removed());
        // The first epoch waits for every replica, and so does any rival of it.
        if old.eligible.is_empty() || Bug::AnyoneIsEligible.is_planted() {
            return Eligibility { announced, eligible: announced };
        }
        let has_committed = self.committed().slot > old.last_cut().slot;
        let synced = if has_committed { old.member_set() } else { synced };
        let is_widely_known = |process: ReplicaId| {
            let in_file = self.such_that(|it| it.headcount.processes(old).contains(process));
            let by_announcement = synced.filter(|_| old.announced.contains(process));
            self.is_in_every_inquiry(in_file | by_announcement)
                || !self.could_go_on_without(in_file & old.member_set())
        };
        let eligible = (old.eligible & announced) | (announced - old.eligible).filter(is_widely_known);
        Eligibility { announced, eligible }
    }

    /// Every process that the file of some replica has. The others have been removed, or are not yet added.
    fn existing(&self) -> ReplicaSet {
        let Configuration { shard, .. } = *self.configuration;
        let replicas = self.heard.iter().filter(|(it, _)| !it.is_witness());
        replicas.fold(ReplicaSet::EMPTY, |all, (_, it)| {
            all | it.report.headcount.grid(self.configuration).candidates(shard)
        })
    }

    /// The home nodes that no file has any more, although the proposer may have yet to forget them. A doubt would miss them for as
    /// long as they were eligible.
    pub(super) fn removed(&self) -> ReplicaSet {
        let in_files = in_any_file(self.configuration, self.heard);
        self.configuration.eligible.filter(|it| it.is_home() && !in_files.is_empty()) - in_files
    }

    /// Whether a doubt must hear one of `nodes`, because they could have answered among themselves.
    fn is_in_every_inquiry(&self, nodes: ReplicaSet) -> bool {
        let known = nodes.filter(|it| self.configuration.eligible.contains(it.as_replica()));
        !(known & self.configuration.roster(self.sets)).is_empty() && self.copies(known) >= self.min_copies()
    }

    /// Whether the eligible processes could make up an epoch without `nodes`, and without those that have been given up.
    /// If not, they cannot end a doubt either.
    fn could_go_on_without(&self, nodes: ReplicaSet) -> bool {
        // A replica on the arbiter's machine can go back with it, cluster file and all, and a doubt need not miss any other.
        let is_with_arbiter = |it| self.place_of(it).is_some_and(|place| place.is_with_arbiter);
        let forgetful =
            nodes.replicas().filter(|it| is_with_arbiter(it) && !Bug::LoneKnowerNeverGoesBack.is_planted());
        let nodes = nodes.processes() - forgetful;
        let rest = self.configuration.eligible - (nodes | self.lost).processes();
        let proposers = rest & self.configuration.listed();
        // Every doubt must hear a lone replica, and it knows of whomever it has named.
        let is_only_replica = (self.configuration.listed().replicas() - self.lost).len() <= 1;
        !proposers.is_empty() && self.copies(rest) >= self.min_copies() && !is_only_replica
    }

    /// Whether `min_copies` may fall to `copies`. A doubt goes by the lowest number in any file that it hears of.
    pub(super) fn is_lower_number_known(&self, copies: u8) -> bool {
        let aware = self.such_that(|it: &Report| (1..=copies).contains(&it.min_copies));
        self.is_in_every_inquiry(aware)
            || !self.could_go_on_without(aware)
            || Bug::AnyoneIsEligible.is_planted()
    }
}
