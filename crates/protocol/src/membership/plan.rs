//! The arithmetic of a change of epoch: from what a shard's nodes have reported to its next configuration.
//!
//! It is a pure function, and safe for any reports that were ever made in the epoch, however stale or few.
//! An answered slot was confirmed by every member, so it is on the disk of any member that has sealed, and lies
//! within the shortest of their logs. And once one member has sealed, nothing more can be committed. So one
//! sealed member is enough (Rule 6), even a witness (Rule 17). A restarted one is not, because its disk may be old and
//! the others may still be running: then it takes the word of them all, each about the folder that it had (Rule 10).
//!
//! An interim epoch logs nothing, so it needs neither: its cut is the one that it began with (Rule 16).
//!
//! The next epoch has a replica and `min_copies` members on different machines, with witnesses to make up the number
//! (Rule 16). Everything else here, such as who hears whom, only makes it a good one.

use std::collections::BTreeMap;

use types::planted::Bug;
use types::{Configuration, Ended, Epoch, Loss, Place, Point, ReplicaId, ReplicaSet, ShardId, Slot, Version};

use crate::membership::peers::Heard;
use crate::membership::recover::Consent;
use crate::membership::replacement::Replacement;
use crate::membership::retirement::Retirement;
use crate::transport::datagram::{Report, Standing};
use crate::{Names, Reason, SplitOrder, Stuck, Unhealthy};

/// What a proposer knows.
#[derive(Clone, Copy, Debug)]
pub struct View<'a> {
    /// The epoch that is to end.
    pub configuration: &'a Configuration,
    /// How many replica sets the proposer's cluster file has.
    pub sets: u8,
    /// Whether that file has sites, none of which may have all the members (Rule 22).
    pub spans_sites: bool,
    /// The latest word of each replica and witness that is alive, the proposer's own included.
    pub heard: &'a BTreeMap<ReplicaId, Heard>,
    /// Nodes to leave out if the shard can do without them, whatever they say of themselves.
    pub shunned: ReplicaSet,
    /// Nodes that have been away for so long that they should be replaced. Their disks still count.
    pub overdue: ReplicaSet,
    /// Nodes that an operator has given up, and that count as failures (Rule 18).
    pub lost: ReplicaSet,
    /// Retired witnesses whose stretches no log continues, while the shard has stopped for want of them.
    pub stranded: ReplicaSet,
    /// The operator's leave for the shard to go on without its missing replicas.
    pub loss_accepted: Option<Consent>,
    /// The operator's wish for a split, or for its end.
    pub split_order: Option<SplitOrder>,
}

/// A configuration that is safe to propose, and whom it leaves out that might yet make it.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The next configuration.
    pub configuration: Configuration,
    /// Whether no member had sealed, so that this is a cold start.
    pub cold: bool,
    /// Healthy members that have not finished sealing.
    pub sealing: ReplicaSet,
    /// Joiners that lack only the last few entries or, in a cold start, have not been heard by all yet.
    pub fetching: ReplicaSet,
    /// Members that are left out for no fault: those that drain, and witnesses that are no longer needed.
    pub let_go: ReplicaSet,
}

/// The nodes whose logs the cut can be taken from.
#[derive(Clone, Copy)]
struct Anchors {
    nodes: ReplicaSet,
    cold: bool,
    /// What the configuration must record, if they are so only by the operator's leave.
    loss: Option<Loss>,
}

/// Works out the next epoch.
pub fn plan(view: View<'_>) -> Result<Plan, Stuck> {
    plan_for_one_shard(view).map(|plan| view.decide_split(plan))
}

fn plan_for_one_shard(view: View<'_>) -> Result<Plan, Stuck> {
    let shard = view.configuration.shard;
    if view.heard.values().any(|heard| heard.report.has_diverged) {
        return Err(Stuck::Diverged { shard });
    }
    let Anchors { nodes: anchors, cold, loss } =
        view.anchors().or_else(|why| view.anchors_past_interim().ok_or(why))?;
    let is_loss = loss.is_some_and(|it| it != Loss::Risked);
    let joiners = view.such_that(|report| match report.standing {
        Standing::Joining { ready, trusted, durable } => {
            // In a cold start, a joiner that has caught up has nobody left to follow, and so does not stay ready.
            let reaches_cut = (report.committed.slot..=durable.slot)
                .contains(&view.shortest_log(anchors).slot)
                && !Bug::ColdStartIgnoresNewDisks.is_planted();
            report.unhealthy.is_none() && !report.is_resting && (ready || (cold && (trusted || reaches_cut)))
        }
        _ => false,
    });
    let replica_joiners = joiners & view.configuration.roster(view.sets);
    let healthy = view.largest_healthy_set(anchors, replica_joiners);
    let drained = view.let_go(healthy, anchors);
    let chosen = healthy - drained;
    let cut = view.shortest_log(chosen & anchors);
    // A joiner never lowers a cut (Rule 9). One that has more checks its digest at the cut as it trims.
    let replicas = view.one_for_each_place(chosen.replicas().filter(|it| view.has(it, cut)));
    if replicas.is_empty() {
        let is_forked = !(chosen & anchors).replicas().is_empty();
        return Err(if is_forked { Stuck::Diverged { shard } } else { Stuck::NoReplica { shard } });
    }
    let (lineage, configuration) = (view.configuration.next_lineage(), &view.with_min_copies_for(replicas));
    let view = View { configuration, ..view };
    let witnesses = (anchors | joiners.filter(|it| view.has(it, cut))).witnesses();
    let witnesses = witnesses.filter(|_| !is_loss && !configuration.awaits_replicas);
    let (wanted, members) = view.make_up_copies(replicas, witnesses, anchors, cut);
    let mut members = view.one_on_each_machine_if_short(members, anchors);
    if !is_loss && view.copies(members) < view.copies_required(members, anchors) {
        // Only an epoch can name a recruit or close a stretch, and nothing else may end the shortage. A full witness stays.
        members = view.one_on_each_machine_if_short(view.fill(members, anchors, anchors), anchors);
        if !view.finds_new_recruit(members) && !view.closes_stretch(members) {
            return Err(Stuck::TooFewCopies { shard });
        }
    }
    let anchors_kept = (chosen | members) & anchors;
    let cut = view.shortest_log(anchors_kept);
    if !anchors_kept.iter().all(|it| view.has(it, cut)) {
        return Err(Stuck::Diverged { shard });
    }

    let old = view.configuration.member_set();
    let needs_old_witnesses =
        !(members.witnesses() - old).is_empty() || view.copies(wanted) < view.min_copies();
    let is_sealing = |report: &Report| {
        matches!(report.standing, Standing::Open | Standing::Sealing)
            && (members.replicas() - report.hears).is_empty()
            && matches!(report.unhealthy, None | Some(Unhealthy::Arbiter))
    };
    let sealing =
        (view.such_that(is_sealing) - view.shunned).filter(|it| needs_old_witnesses || !it.is_witness());
    let mut fetching =
        (if cold { anchors | replica_joiners } else { chosen }).replicas() - replicas - drained;
    if !cold && view.copies(wanted) < view.min_copies() {
        fetching = fetching | (view.such_that(|report| report.unhealthy.is_none()).witnesses() - old);
    }
    let spared = old.witnesses().filter(|it| !needs_old_witnesses || chosen.contains(it));
    let next = view.next_configuration(members, Ended { epoch: configuration.epoch, cut, loss });
    Ok(Plan {
        configuration: Configuration { lineage, inherited_fingerprint: None, ..next },
        cold,
        sealing,
        fetching: fetching - members,
        let_go: (drained | spared) - members,
    })
}

/// Why an open epoch should end although nothing is wrong with its members, if its lists or its version are out of date.
pub fn upkeep(view: View<'_>) -> Option<Reason> {
    let (old, members) = (view.configuration, view.configuration.member_set());
    if view.version_for(members) > old.version {
        return Some(Reason::Upgrade);
    }
    let (lists, places) = (view.retirement(members, view.committed()), view.replacement(members));
    let dropped = old.listed() - members - lists.retired.keys().copied().collect();
    let needs_space = !(view.such_that(|report| report.is_half_full) & members).is_empty();
    let is_due = !(dropped.replicas() | (dropped & view.lost)).is_empty()
        || !(old.with_closed_stretch() & view.lost).is_empty()
        || (needs_space && lists.floor() != old.floor())
        || (&places.recruits, &places.replacements) != (&old.recruits, &old.replacements)
        || view.closes_stretch(members)
        || view.splitting(members, &places.recruits) != old.splitting
        || view.with_min_copies_for(members.replicas()).settings != old.settings
        || !(old.outside_replicas - view.outside_replicas(old)).is_empty();
    let names = |nodes: ReplicaSet| {
        Some(nodes - members).filter(|it| !it.is_empty()).map(|it| Names::all(old.shard, it))
    };
    let reason = names(view.lost & old.relied_on()).map(Reason::GivenUp);
    is_due.then(|| reason.or(names(view.overdue | view.lost).map(Reason::Overdue)).unwrap_or(Reason::Upkeep))
}

/// These nodes, starting with another for each `shard`, so that shards which fail together choose different spares.
pub fn in_turn(shard: ShardId, nodes: ReplicaSet) -> impl Iterator<Item = ReplicaId> {
    let first = shard.index() % nodes.len().max(1);
    nodes.iter().skip(first).chain(nodes.iter().take(first))
}

impl<'a> View<'a> {
    /// The view of a proposer that holds nothing against anyone.
    pub fn calm(configuration: &'a Configuration, sets: u8, heard: &'a BTreeMap<ReplicaId, Heard>) -> Self {
        let (shunned, overdue, lost, stranded) = Default::default();
        Self {
            configuration,
            sets,
            spans_sites: false,
            heard,
            shunned,
            overdue,
            lost,
            stranded,
            loss_accepted: None,
            split_order: None,
        }
    }

    /// A report counts only in the epoch in which it was made.
    pub(super) fn report(&self, node: ReplicaId) -> Option<&Report> {
        let heard = self.heard.get(&node);
        heard.filter(|heard| heard.epoch == self.configuration.epoch).map(|heard| &heard.report)
    }

    pub(super) fn such_that(&self, test: impl Fn(&Report) -> bool) -> ReplicaSet {
        self.heard.keys().copied().filter(|&node| self.report(node).is_some_and(&test)).collect()
    }

    fn durable(&self, node: ReplicaId) -> Point {
        self.report(node)
            .and_then(|report| report.standing.durable())
            .expect("a candidate has said where its log ends")
    }

    pub(super) fn has(&self, node: ReplicaId, cut: Point) -> bool {
        let is_excused = node.is_witness() && Bug::NameWitnessShortOfCut.is_planted();
        self.durable(node) == cut || self.durable(node).slot > cut.slot || is_excused
    }

    fn shortest_log(&self, anchors: ReplicaSet) -> Point {
        anchors.iter().map(|it| self.durable(it)).min().expect("an anchor is always kept")
    }

    /// The last entry that is known to be committed, and so to have been on every member's disk.
    pub(super) fn committed(&self) -> Point {
        let reported = self.heard.keys().filter_map(|&node| Some(self.report(node)?.committed));
        reported.fold(self.configuration.last_cut(), Point::max)
    }

    /// Evidence from outside the members' disks. It lags, so it can only refuse a cold start (Rule 10).
    fn last_commit_heard_of(&self) -> Slot {
        let reports = self.heard.keys().filter_map(|&node| self.report(node));
        let slots = reports.map(|report| report.heard_committed.max(report.committed.slot));
        slots.max().filter(|_| !Bug::IgnoreStandbysEvidence.is_planted()).unwrap_or_default()
    }

    fn hears(&self, listener: ReplicaId, speaker: ReplicaId) -> bool {
        self.report(listener).is_some_and(|report| report.hears.contains(speaker))
    }

    pub(super) fn min_copies(&self) -> usize {
        self.configuration.settings.min_copies.into()
    }

    /// The configuration, with the `min_copies` that the files of all these `replicas` give, once as many of them as that
    /// are there to stay. So it rises when an added replica is admitted, and falls before a removed one leaves.
    fn with_min_copies_for(&self, replicas: ReplicaSet) -> Configuration {
        let mut configuration = self.configuration.clone();
        let staying = replicas & self.such_that(|report| !report.is_draining);
        let wanted = |it| self.report(it).map(|report| report.min_copies);
        if let Some(copies) = staying.iter().next().and_then(wanted)
            && staying.iter().all(|it| wanted(it) == Some(copies))
            && (1..=self.copies(staying | self.kept_from_draining(copies))).contains(&copies.into())
            && !Bug::FixedMinCopies.is_planted()
        {
            configuration.settings.min_copies = copies;
        }
        configuration
    }

    /// Rule U3: the version of an epoch with these `members`. It rises once each of them has taken up a newer one. A migrated
    /// shard leaves its old version with its first epoch.
    fn version_for(&self, members: ReplicaSet) -> Version {
        let old = self.configuration.version.max(Version::OLDEST);
        let taken_up = members.iter().map(|it| self.report(it).map_or(old, |report| report.version));
        taken_up.min().map_or(old, |common| common.max(old))
    }

    /// The members that drain, but were not removed and ask for a lower `min_copies`. They may be unable to leave until it falls.
    fn kept_from_draining(&self, copies: u8) -> ReplicaSet {
        let old = self.configuration;
        let is_lower = copies < old.settings.min_copies && !Bug::DrainHoldsUpMinCopies.is_planted();
        let asking = self.such_that(|report| is_lower && report.is_draining && report.min_copies == copies);
        asking & old.member_set() & old.roster(self.sets.min(self.sets_in_files()))
    }

    /// The most replica sets that a member replica's cluster file has. Members agree on this while their files differ.
    pub(super) fn sets_in_files(&self) -> u8 {
        let replicas = self.configuration.member_set().replicas();
        let in_files = replicas.iter().filter_map(|it| Some(self.report(it)?.replica_sets));
        in_files.filter(|&sets| sets > 0).max().unwrap_or(self.sets)
    }

    /// Where the process of `node` last said that it runs.
    pub(super) fn place_of(&self, node: ReplicaId) -> Option<Place> {
        let heard =
            [node, node.as_replica(), node.as_witness()].into_iter().find_map(|it| self.heard.get(&it));
        heard.map(|heard| heard.report.place).or_else(|| self.configuration.places.get(&node).copied())
    }

    /// How many copies these nodes make.
    pub(super) fn copies(&self, nodes: ReplicaSet) -> usize {
        self.one_on_each_machine(nodes.iter()).len()
    }

    /// Members know how many they are, but not where. So an epoch that is short of machines must be short of members too, or
    /// it would answer (Rule 16). Of several on one machine, this keeps an anchor if there is one.
    fn one_on_each_machine_if_short(&self, members: ReplicaSet, anchors: ReplicaSet) -> ReplicaSet {
        if self.copies(members) >= self.min_copies() || Bug::NameTwoOnOneMachine.is_planted() {
            return members;
        }
        self.one_on_each_machine((members & anchors).iter().chain((members - anchors).iter()))
    }

    fn one_on_each_machine(&self, nodes: impl Iterator<Item = ReplicaId>) -> ReplicaSet {
        nodes
            .fold(ReplicaSet::EMPTY, |kept, it| if self.adds_a_copy(kept, it) { kept.with(it) } else { kept })
    }

    /// Whether `node` is on another machine than each of `others`, and would not make up all the copies in one site (Rule 22).
    pub(super) fn adds_a_copy(&self, others: ReplicaSet, node: ReplicaId) -> bool {
        let copies_with = |added: Option<Place>| {
            let places = others.iter().filter_map(|it| self.place_of(it)).chain(added);
            Place::copies(places, self.min_copies(), self.spans_sites && !Bug::CopiesShareSite.is_planted())
        };
        self.place_of(node).is_none_or(|place| copies_with(Some(place)) > copies_with(None))
            || Bug::CountOneMachineTwice.is_planted()
    }

    pub(super) fn shares_zone(&self, others: ReplicaSet, node: ReplicaId) -> bool {
        let zone = |it| self.place_of(it).map(|place| place.zone);
        others.iter().any(|it| zone(it) == zone(node))
    }

    pub(super) fn in_turn(&self, nodes: ReplicaSet) -> impl Iterator<Item = ReplicaId> + use<> {
        in_turn(self.configuration.shard, nodes)
    }

    /// Rule 16 allows an epoch one copy fewer for each member that has really failed. Such an epoch answers nothing. But it
    /// ends the wait for that member, which may need to give up its disk before it can catch up.
    fn copies_required(&self, members: ReplicaSet, anchors: ReplicaSet) -> usize {
        let (old, committed) = (self.configuration.member_set(), self.committed().slot);
        let has_failed = self.such_that(|report| match report.standing {
            Standing::Joining { trusted: false, .. } if !Bug::RefilledDiskIsAwaited.is_planted() => true,
            // A member that has restarted, and has no space for the rest up to the cut, gets it only from a new epoch.
            Standing::Joining { durable, .. } => {
                durable.slot < committed
                    || (report.awaits_commit_for_space && !Bug::FullJoinerIsAwaited.is_planted())
            }
            standing => standing.has_nothing(),
        });
        let excused = if Bug::EvictWithoutWitness.is_planted() { old } else { has_failed | self.lost };
        // A witness gives one reason, so one that cannot save its entries may be full as well.
        let may_be_full = |report: &Report| match report.unhealthy {
            Some(Unhealthy::Unsaved) => !Bug::UnsavedWitnessIsIndispensable.is_planted(),
            other => other == Some(Unhealthy::Full),
        };
        let full = self.such_that(may_be_full) & (old - members - excused);
        let full = full.filter(|_| self.has_retired_node_failed());
        let missing = ((old - members) & excused).len() + full.len();
        // Two sides of a partition would otherwise take an interim epoch from each other for ever.
        let passes_over =
            self.configuration.is_interim() && (anchors & old).is_empty() && !(old - excused).is_empty();
        if passes_over { self.min_copies() } else { self.min_copies().min(old.len()).saturating_sub(missing) }
    }

    /// Whether a retired node is lost, or no longer has what it is listed with. A witness that is full of the log for a retired
    /// replica may then be unable to reach the cut, until an epoch has released that replica.
    fn has_retired_node_failed(&self) -> bool {
        let has_failed =
            |(&it, last): (&ReplicaId, &Point)| match self.disk_report(it).map(|report| report.standing) {
                Some(Standing::Joining { durable, .. }) if durable.slot < last.slot => true,
                standing => standing.is_some_and(Standing::has_nothing) || self.lost.contains(it),
            };
        self.configuration.retired.iter().any(has_failed) && !Bug::FullWitnessIsIndispensable.is_planted()
    }

    /// Adds to `replicas` until they are `min_copies`: first good `witnesses`, and failing those shunned ones or any of the `anchors`.
    /// Returns the members after each of the two steps.
    fn make_up_copies(
        &self,
        replicas: ReplicaSet,
        witnesses: ReplicaSet,
        anchors: ReplicaSet,
        cut: Point,
    ) -> (ReplicaSet, ReplicaSet) {
        // A full witness has space again as soon as the new epoch lets its base move.
        let full = self.such_that(|report| report.unhealthy == Some(Unhealthy::Full)) & anchors;
        let stays_full = full.filter(|it| {
            let floor = self.retirement(replicas.with(it), cut).floor();
            floor.is_some_and(|floor| floor.slot <= self.heard[&it].report.log_from)
        });
        // No epoch makes space in one that cannot save its entries.
        let unsaved = self.such_that(|report| report.unhealthy == Some(Unhealthy::Unsaved));
        let stays_full = stays_full | unsaved.filter(|_| !Bug::UnsavedWitnessIsNamedAgain.is_planted());
        let unwilling = self.such_that(|report| report.is_draining || report.unhealthy.is_some()) - full;
        let gap = self.gap(replicas, cut);
        let closes_gap = |it| gap.is_none_or(|gap| self.heard[&it].report.log_from <= gap.slot);
        let is_counted = |it| self.disk_report(it).is_some();
        let willing = (witnesses - unwilling - stays_full).filter(|it| closes_gap(it) && is_counted(it));
        let wanted = self.fill(replicas, willing - self.shunned, anchors);
        let shunned = willing.filter(|_| !Bug::ShunRestartedWitness.is_planted());
        (wanted, self.fill(wanted, (anchors - stays_full) | shunned, anchors))
    }

    fn fill(&self, mut members: ReplicaSet, candidates: ReplicaSet, anchors: ReplicaSet) -> ReplicaSet {
        while self.copies(members) < self.min_copies() {
            let is_in_touch =
                |it| members.iter().all(|member| self.hears(member, it) && self.hears(it, member));
            let fits =
                |&it: &ReplicaId| !members.contains(it) && self.adds_a_copy(members, it) && is_in_touch(it);
            // Best is the one that is there already, then one that reaches back to every retired replica, and then one that can fail only on its own.
            let drawbacks = |&it: &ReplicaId| {
                let report = self.report(it).expect("a candidate has reported");
                let is_on_retired = self.configuration.listed().contains(it.as_replica());
                let is_busy = !report.can_replace;
                (
                    !anchors.contains(it),
                    self.configuration.floor().is_some_and(|floor| report.log_from > floor.slot),
                    self.shares_zone(members, it),
                    is_on_retired,
                    is_busy,
                )
            };
            let in_order = candidates.replicas().iter().chain(self.in_turn(candidates.witnesses()));
            let Some(best) = in_order.filter(fits).min_by_key(drawbacks) else { break };
            members = members.with(best);
        }
        members
    }

    fn anchors(&self) -> Result<Anchors, Stuck> {
        let Configuration { shard, epoch, .. } = *self.configuration;
        // Only the very incarnation that the configuration names can have sealed.
        let is_named = |it: ReplicaId| self.configuration.names(it, self.heard[&it].incarnation);
        let sealed =
            self.such_that(|report| matches!(report.standing, Standing::Sealed { .. })).filter(is_named);
        let with_log = self.such_that(|report| matches!(report.standing, Standing::Joining { .. }));
        let survivors = self.survivors(self.usable(with_log.replicas()));
        // A replica cannot go back behind a committed entry, so one that has fetched more than it has synced must wait.
        let is_syncing =
            |it| self.report(it).is_some_and(|report| report.committed.slot > self.durable(it).slot);
        let survivors = survivors.filter(|it| !is_syncing(it) || Bug::ProposeLossWhileFetching.is_planted());
        let is_allowed = |it| {
            self.loss_accepted.is_some_and(|consent| consent.allows(shard, epoch, self.durable(it).slot))
        };
        let allowed = survivors.filter(|it| sealed.replicas().is_empty() && is_allowed(it));
        if !sealed.is_empty() && allowed.is_empty() {
            return Ok(Anchors { nodes: sealed, cold: false, loss: None });
        }
        let (longest, elsewhere) = (self.longest_in_cold_start(with_log), self.members_on_other_folders());
        if allowed.is_empty() {
            let missing = Stuck::Missing { shard, missing: Names::all(shard, elsewhere) };
            return elsewhere
                .is_empty()
                .then_some(Anchors { nodes: longest?, cold: true, loss: None })
                .ok_or(missing);
        }
        // A member that falls silent, if only for a restart, must not turn the loss of a folder into that of every other copy.
        let unheard =
            self.configuration.member_set() - self.such_that(|it| it.standing != Standing::Recovering);
        if !unheard.is_empty()
            && self.loss_accepted.is_some_and(|it| it.awaits_members)
            && !Bug::LossDropsUnheardMember.is_planted()
        {
            return Err(Stuck::Missing { shard, missing: Names::all(shard, unheard) });
        }
        // Where the operator gives up only folders, and a member's own is left, the retired copies go on counting.
        let is_kept = |nodes: &ReplicaSet| {
            let placed = allowed & self.configuration.roster(self.sets);
            let has_all = |it| !elsewhere.is_empty() && self.durable(it) == self.shortest_log(*nodes);
            placed.iter().any(|it| nodes.contains(it) || has_all(it))
        };
        Ok(match longest.ok().filter(is_kept) {
            Some(nodes) => Anchors { nodes, cold: true, loss: Some(Loss::Risked) },
            None => Anchors { nodes: self.with_longest_log(survivors), cold: true, loss: Some(self.loss()) },
        })
    }

    fn with_longest_log(&self, nodes: ReplicaSet) -> ReplicaSet {
        let longest = nodes.iter().map(|it| self.durable(it).slot).max();
        nodes.filter(|it| Some(self.durable(it).slot) == longest)
    }

    /// Rule 10: the members with the longest log, once all have reported, unless somebody knows of a later commit.
    fn longest_in_cold_start(&self, with_log: ReplicaSet) -> Result<ReplicaSet, Stuck> {
        let longest = self.with_longest_log(self.trusted_in_cold_start(with_log)?);
        let is_good = longest.iter().any(|it| self.durable(it).slot >= self.last_commit_heard_of());
        is_good.then_some(longest).ok_or(Stuck::NoGoodDisk { shard: self.configuration.shard })
    }

    /// Rule 10: the members whose own folders may yet turn up, with more than any other has. Only an operator gives those up.
    /// A restored shard has answered nothing yet, so any one folder that reaches its cut will do.
    fn members_on_other_folders(&self) -> ReplicaSet {
        let cut = self.configuration.last_cut();
        let will_any_do = self.configuration.awaits_replicas || Bug::ColdStartFromAnyDisk.is_planted();
        let members = self.configuration.member_set().filter(|_| !will_any_do);
        members & self.such_that(|report| report.standing.has_other_folder(cut))
    }

    /// The nodes that have all of the log, if the epoch is an interim one and so has added nothing to it.
    fn anchors_past_interim(&self) -> Option<Anchors> {
        let configuration = self.configuration;
        let is_at_cut = |report: &Report| matches!(report.standing, Standing::Joining { durable, .. } if durable == configuration.last_cut());
        let nodes = self.one_for_each_place(self.such_that(is_at_cut))
            & (configuration.roster(self.sets) | configuration.listed().witnesses());
        // With the second of these bugs, the model lets a short epoch answer.
        let is_undone =
            [Bug::InterimMemberIsIndispensable, Bug::EvictWithoutWitness].into_iter().any(Bug::is_planted);
        let applies = configuration.is_interim() && !is_undone;
        (applies && !nodes.is_empty()).then_some(Anchors { nodes, cold: true, loss: None })
    }

    /// The replicas that an accepted loss may go on from. One that has lost its place counts only if its log is longer than all
    /// others, as it then has the last copy.
    fn survivors(&self, with_log: ReplicaSet) -> ReplicaSet {
        let placed = with_log & (self.configuration.roster(self.sets) | self.configuration.member_set());
        let longest = with_log.iter().max_by_key(|&it| (self.durable(it).slot, placed.contains(it)));
        placed | longest.filter(|_| !Bug::DisplacedCopyIsUseless.is_planted()).into_iter().collect()
    }

    /// Rule 10: the nodes whose longest log is the truth when no member has sealed.
    fn trusted_in_cold_start(&self, with_log: ReplicaSet) -> Result<ReplicaSet, Stuck> {
        let (shard, known) = (self.configuration.shard, self.configuration.roster(self.sets));
        let is_new_cluster = self.configuration.epoch == Epoch(0);
        // The configuration may name replicas that the proposer does not know of, and it must wait for those too.
        let mut last = if is_new_cluster { known } else { self.configuration.member_set() };
        if Bug::OverlookRemovedReplicas.is_planted() {
            last = last & (known | last.witnesses());
        }
        if Bug::ColdStartWithoutWitness.is_planted() {
            last = last.replicas();
        }
        let ready = self.such_that(|report| matches!(report.standing, Standing::Joining { ready: true, .. }));
        // In a new cluster an empty replica is about to have a log, and is worth the wait.
        let awaits_empty = is_new_cluster && !Bug::StartWithoutAllLogs.is_planted();
        let missing =
            last - with_log - self.such_that(|report| report.standing.has_nothing() && !awaits_empty);
        if Bug::JoinersAlone.is_planted() && !ready.is_empty() {
            Ok(ready)
        } else if missing.is_empty() || Bug::ColdStartFromAnyDisk.is_planted() {
            let trusted =
                self.such_that(|report| matches!(report.standing, Standing::Joining { trusted: true, .. }));
            Ok((last & trusted).filter(|it| self.durable(it).slot >= self.configuration.last_cut().slot))
        } else {
            Err(Stuck::Missing { shard, missing: Names::all(shard, missing) })
        }
    }

    /// Leaves out the unhealthy, and then whoever is cut off from the most others, until all hear each other. The last
    /// anchor always stays, and so does the last replica.
    fn largest_healthy_set(&self, anchors: ReplicaSet, joiners: ReplicaSet) -> ReplicaSet {
        let unhealthy = self.such_that(|report| report.unhealthy.is_some()) | (self.shunned & anchors);
        let unreachable = self.such_that(|report| report.may_be_unreachable);
        let mut chosen = anchors | joiners;
        loop {
            let cut_off = |a: ReplicaId| chosen.without(a).filter(|b| !self.hears(a, b) || !self.hears(b, a));
            let troubled = chosen.filter(|it| unhealthy.contains(it) || !cut_off(it).is_empty());
            let blame = |&it: &ReplicaId| {
                // In a tie the one that routers cannot reach goes. Failing that the one that is not heard does, as it does
                // in the plan of the one that cannot hear it.
                let unheard_by = chosen.filter(|other| !self.hears(other, it)).len();
                let standing =
                    (unhealthy.contains(it), !anchors.contains(it), cut_off(it).len(), it.is_witness());
                (standing, unreachable.contains(it), unheard_by, it)
            };
            let can_go = |it: ReplicaId| {
                let rest = chosen.without(it);
                !(rest & anchors).is_empty() && (it.is_witness() || !rest.replicas().is_empty())
            };
            match troubled.filter(can_go).iter().max_by_key(blame) {
                Some(worst) => chosen = chosen.without(worst),
                None => return chosen,
            }
        }
    }

    /// Those of `chosen` that drain, the highest first, as long as a replica among the anchors stays. A member that has lost its
    /// place was kept only to make up the copies, so it goes in the same way.
    fn let_go(&self, chosen: ReplicaSet, anchors: ReplicaSet) -> ReplicaSet {
        let has_no_place =
            |it| self.configuration.set_of(it).is_none() && !Bug::MemberWithoutPlaceStays.is_planted();
        let displaced = (self.configuration.member_set().replicas()).filter(has_no_place);
        let mut draining = chosen & (self.such_that(|report| report.is_draining) | displaced);
        let mut kept = chosen;
        while let Some(last) = draining.iter().last() {
            draining = draining.without(last);
            if !(kept.without(last) & anchors).replicas().is_empty() {
                kept = kept.without(last);
            }
        }
        chosen - kept
    }

    fn next_configuration(&self, members: ReplicaSet, end: Ended) -> Configuration {
        let (old, cut, is_loss) = (self.configuration, end.cut, end.is_accepted_loss());
        let (dropped, kept) =
            old.ended.split_at(old.ended.len().saturating_sub(Configuration::ENDED_KEPT - 1));
        let mut first_old_loss =
            old.first_old_loss.iter().chain(dropped).find(|it| it.loss.is_some()).cloned();
        let is_later_loss = |it: &&Ended| it.loss.is_some() && first_old_loss.as_ref() != Some(it);
        let later = dropped.iter().filter(is_later_loss);
        let mut later_old_losses: Vec<_> = old.later_old_losses.iter().chain(later).cloned().collect();
        let mut ended = kept.to_vec();
        // Only an accepted loss can take a log back behind an earlier cut.
        let all = first_old_loss.iter_mut().chain(&mut later_old_losses).chain(&mut ended);
        all.for_each(|earlier| earlier.cut = cut.min(earlier.cut));
        ended.push(end);
        // The proposal names no time (Rule 5): slots have theirs from the schedule, and the members go on by their clocks.
        let first_slot = old.first_slot.max(cut.slot.next());
        assert!(ended.iter().all(|it| it.cut.slot < first_slot), "an epoch begins after every cut");
        // After a loss, what the others have is no longer known to be a beginning of the log.
        let Retirement { retired, bases, closed_stretches } =
            if is_loss { Retirement::default() } else { self.retirement(members, cut) };
        let left_in = |it| if old.members.contains_key(it) { ended.last() } else { old.retired_from.get(it) };
        // One that is no longer listed may still have entries that a lost feed must be made from.
        let is_noted = |it: &&ReplicaId| match Bug::FormerMembersCutIsForgotten.is_planted() {
            true => retired.contains_key(it),
            false => !is_loss && !members.contains(**it),
        };
        let former = old.members.keys().chain(old.retired_from.keys()).filter(is_noted);
        let retired_from: BTreeMap<_, _> =
            former.filter_map(|it| Some((*it, left_in(it)?.clone()))).collect();
        let is_past_own_cut = |(it, point): &(ReplicaId, Point)| {
            let is_listed = members.contains(*it) || retired.contains_key(it);
            !is_loss && !is_listed && retired_from.get(it).is_none_or(|left| point.slot > left.cut.slot)
        };
        let counted = old.fetched.iter().chain(&old.retired).map(|(it, point)| (*it, *point));
        let fetched = counted.filter(is_past_own_cut).filter(|it| it.1 != Point::default()).collect();
        let Replacement { replacements, recruits } = self.replacement(members);
        let next = Configuration {
            epoch: old.epoch.next(),
            version: self.version_for(members),
            had_unheeded_choices: old.had_unheeded_choices || old.version < Version::CHECKED,
            members: members.iter().map(|it| (it, self.heard[&it].incarnation)).collect(),
            retired,
            retired_from,
            fetched,
            bases,
            closed_stretches,
            replacements,
            splitting: self.splitting(members, &recruits).filter(|_| !is_loss),
            recruits,
            first_slot,
            ended,
            first_old_loss,
            later_old_losses,
            awaits_replicas: old.awaits_replicas && self.copies(members.replicas()) < self.min_copies(),
            reason: String::new(),
            ..old.clone()
        };
        let next = Configuration { places: self.places(&next), ..next };
        let feed_holders = old.feed_holders | next.roster(self.sets);
        Configuration { outside_replicas: self.outside_replicas(&next), feed_holders, ..next }
    }
}

#[cfg(test)]
mod tests;
