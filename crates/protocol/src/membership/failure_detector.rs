//! What is wrong with an open epoch, as one member sees it.
//!
//! Sealing is always safe and always costs a stall, so this is a matter of judgement alone. A member trusts its own
//! evidence of a *failure* at once. What others tell it is mere *trouble*, which counts only once it has lasted.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Place, Point, ReplicaId, ReplicaSet};

use crate::context::Context;
use crate::membership::path_health::Verdict;
use crate::membership::peers::{Heard, Peers};
use crate::transport::datagram::{Report, Standing};
use crate::{Reason, Unhealthy};

/// What a replica can see of its shard.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub configuration: &'a Configuration,
    pub peers: &'a Peers,
    /// Its own report.
    pub own: &'a Report,
}

impl Evidence<'_> {
    fn report(&self, cx: &Context, replica: ReplicaId) -> Option<&Report> {
        if replica == cx.me() { Some(self.own) } else { self.peers.report(replica, self.configuration.epoch) }
    }

    /// The members whose report in this epoch passes `test`.
    fn members(&self, cx: &Context, test: impl Fn(&Report) -> bool) -> ReplicaSet {
        self.configuration.member_set().filter(|member| self.report(cx, member).is_some_and(&test))
    }

    /// The latest word of each node that is alive, this one's included.
    pub fn all_heard(&self, cx: &Context) -> BTreeMap<ReplicaId, Heard> {
        let own = Heard { incarnation: cx.incarnation, epoch: self.configuration.epoch, report: *self.own };
        self.peers.all_heard().chain([(cx.me(), own)]).collect()
    }

    /// Whether a peer knows of a later epoch.
    pub fn is_outdated(&self) -> bool {
        let is_later =
            |peer| self.peers.heard(peer).is_some_and(|heard| heard.epoch > self.configuration.epoch);
        self.peers.alive().iter().any(is_later)
    }

    /// Whether this member would propose the next epoch, were the open one to end now.
    pub fn will_propose(&self, cx: &Context) -> bool {
        self.own.standing == Standing::Open && !cx.is_witness() && !self.own.is_draining
    }

    fn silent_for(&self, cx: &Context, span: Duration) -> ReplicaSet {
        self.configuration.member_set().without(cx.me()) - self.peers.heard_within(cx, span)
    }

    /// Whether another member has used up half of this one's patience.
    pub fn has_quiet_member(&self, cx: &Context) -> bool {
        !self.silent_for(cx, self.peers.patience(cx) / 2).is_empty()
    }

    /// The silent members that are not worth waiting for any longer, as the others and the standbys that are ready can go on at once.
    ///
    /// A standby counts only once it has synced up to the `end` of this log. So a stall of the host or of all disks evicts nobody early.
    /// All of those must miss them, or the fault may be in one link, or in this node's own ears. Nor is a guess
    /// this hasty ever allowed to leave the shard with one disk.
    pub fn dispensable(&self, cx: &Context, end: Point) -> ReplicaSet {
        let silent = self.silent_for(cx, self.peers.patience(cx)) - self.peers.keeping_pace(cx);
        if silent.is_empty() || !self.own.standing.is_member() {
            return ReplicaSet::EMPTY;
        }
        let rest = self.configuration.member_set() - silent;
        let agrees = |it| self.misses_all(cx, it, silent);
        let has_log = |it| self.report(cx, it).is_some_and(|report| report.standing.durable() >= Some(end));
        let next = rest | self.caught_up_with(cx, rest).witnesses().filter(|it| agrees(it) && has_log(it));
        silent.filter(|_| rest.iter().all(agrees) && self.are_enough(cx, next) && self.machines(cx, next) > 1)
    }

    /// Whether `node` says that it misses all of these `members`.
    pub fn misses_all(&self, cx: &Context, node: ReplicaId, members: ReplicaSet) -> bool {
        self.report(cx, node)
            .is_some_and(|report| (members - report.misses.among(self.configuration.member_set())).is_empty())
    }

    /// Whether it has just heard every member, none of which has restarted, and has no sign of a later epoch.
    pub fn is_in_touch(&self, cx: &Context) -> bool {
        self.silent_for(cx, cx.timing.in_touch).is_empty()
            && self.failure(cx).is_none()
            && !self.is_outdated()
    }

    /// Whether the shard has run before, and one of its spares has yet to say what it has.
    pub fn misses_standby(&self, cx: &Context) -> bool {
        let spares = cx.grid().spares_of(cx.shard());
        let spares = spares.iter().filter_map(|spare| cx.grid().replica_id(spare, cx.shard()));
        let replaced = (cx.grid().replica_ids() - cx.replicas())
            .filter(|_| !Bug::ColdStartAwaitsOnlySpares.is_planted());
        let has_spoken = |it: ReplicaId| {
            self.report(cx, it.as_witness()).is_some_and(|report| report.standing != Standing::Recovering)
        };
        !self.configuration.lineage.is_empty() && !spares.chain(replaced.iter()).all(has_spoken)
    }

    /// Whether the shard has run before, and a node that is heard is still reading a disk that has not hung.
    pub fn hears_a_reader(&self) -> bool {
        // One that copies a checkpoint or sets its clock has the same standing, but has read its disk.
        let is_reading = |report: Report| {
            (report.standing, report.committed, report.source)
                == (Standing::Recovering, Point::default(), None)
                && report.unhealthy != Some(Unhealthy::Disk)
        };
        !self.configuration.lineage.is_empty()
            && self.peers.all_heard().any(|(_, heard)| is_reading(heard.report))
            && !Bug::ColdStartOutrunsSlowDisk.is_planted()
    }

    /// Members that have sealed the epoch.
    pub fn sealers(&self, cx: &Context) -> Option<Reason> {
        let sealers =
            self.members(cx, |report| matches!(report.standing, Standing::Sealing | Standing::Sealed { .. }));
        some(sealers).map(|sealers| Reason::Heard(cx.names(sealers)))
    }

    /// A member that is gone, by this replica's own evidence.
    pub fn failure(&self, cx: &Context) -> Option<Reason> {
        let members = self.configuration.member_set();
        let is_another =
            |it| self.peers.heard(it).is_some_and(|heard| !self.configuration.names(it, heard.incarnation));
        let silent = some(members - self.own.hears).map(|silent| Reason::Silent(cx.names(silent)));
        silent.or_else(|| {
            some(members.filter(is_another)).map(|restarted| Reason::Restarted(cx.names(restarted)))
        })
    }

    /// What the members' reports say is wrong.
    pub fn trouble(&self, cx: &Context) -> Option<Reason> {
        let members = self.configuration.member_set();
        if let Some(absent) = some(members - self.members(cx, |_| true)) {
            return Some(Reason::Absent(cx.names(absent)));
        }
        if let Some(cut_off) = some(self.members(cx, |report| !(members - report.hears).is_empty())) {
            return Some(Reason::OneWayPartition(cx.names(cut_off)));
        }
        if let Some(cut_off) = some(members.replicas()).filter(|_| self.has_better_replica(cx)) {
            return Some(Reason::CutOff(cx.names(cut_off)));
        }
        // An unhealthy member is better than none.
        let healthy = some(self.members(cx, |report| report.unhealthy.is_none()))?;
        (members - healthy)
            .iter()
            .find_map(|it| Some(Reason::Unhealthy(cx.name(it), self.report(cx, it)?.unhealthy?)))
    }

    /// Whether the only member replica is cut off or [loses the tie](Self::wins_tie), and a replica that it cannot talk with could go
    /// on with the witnesses. Only they can see that.
    fn has_better_replica(&self, cx: &Context) -> bool {
        let (members, cut_off) =
            (self.configuration.member_set(), self.members(cx, |report| report.is_cut_off));
        if !cx.is_witness() || members.replicas().len() > 1 || Bug::CutOffReplicaStays.is_planted() {
            return false;
        }
        let witnesses = members.witnesses();
        let ready = self.caught_up_with(cx, witnesses).replicas() - self.ready_joiners(cx);
        let reached = self.peers.such_that(ready, self.configuration.epoch, |report| !report.is_cut_off);
        let sound = self.peers.with_path(Verdict::Unproven..);
        let is_better = |it| {
            let wins = |member| sound.contains(it) && self.wins_tie(cx, it, member);
            members.replicas().iter().all(|member| cut_off.contains(member) || wins(member))
        };
        reached.iter().any(|it| is_better(it) && self.are_enough(cx, witnesses.with(it)))
    }

    /// Whether the shard should go on with `one` if its site is cut off from that of the `other`, and both reach a third. Every shard
    /// chooses the same site, so that the gateways there reach all accounts.
    fn wins_tie(&self, cx: &Context, one: ReplicaId, other: ReplicaId) -> bool {
        let site = |it| {
            let reported = self.report(cx, it).map(|report| &report.place);
            reported.or(self.configuration.places.get(&it)).map(|place| place.zone)
        };
        cx.config.tuning.min_sites.is_some()
            && site(one).zip(site(other)).is_some_and(|(one, other)| one < other)
    }

    /// Whether a member replica that this one does not hear wins the tie, and one of these `witnesses` still hears it.
    pub fn loses_tie(&self, cx: &Context, witnesses: ReplicaSet) -> bool {
        let is_alive = |rival| witnesses.iter().any(|it| !self.misses_all(cx, it, ReplicaSet::only(rival)));
        let unheard = self.configuration.member_set().replicas() - self.own.hears;
        unheard.iter().any(|rival| self.wins_tie(cx, rival, cx.me()) && is_alive(rival))
    }

    /// Whether the shard would still have `min_copies` if these members left, with the witnesses that are ready.
    pub fn can_do_without(&self, cx: &Context, leavers: ReplicaSet) -> bool {
        self.are_enough(cx, (self.configuration.member_set() - leavers) | self.ready_joiners(cx).witnesses())
    }

    fn are_enough(&self, cx: &Context, nodes: ReplicaSet) -> bool {
        !nodes.replicas().is_empty()
            && self.machines(cx, nodes) >= self.configuration.settings.min_copies.into()
    }

    /// How many copies those of `nodes` make that have reported.
    pub fn machines(&self, cx: &Context, nodes: ReplicaSet) -> usize {
        let places = nodes.iter().filter_map(|node| Some(self.report(cx, node)?.place));
        Place::copies(places, self.configuration.settings.min_copies.into(), cx.config.tuning.spans_sites())
    }

    /// Whether the path to some member is poor.
    pub fn has_poor_path(&self) -> bool {
        !(self.peers.with_path(..=Verdict::Poor) & self.configuration.member_set()).is_empty()
    }

    /// Those whose [paths](crate::membership::path_health) are poor, if this replica has good ones to enough members and ready
    /// witnesses, and one of those leads out of its own site.
    pub fn sick(&self, cx: &Context) -> ReplicaSet {
        let poor = self.peers.with_path(..=Verdict::Poor);
        if poor.is_empty() || cx.is_witness() {
            return ReplicaSet::EMPTY;
        }
        let usable = self.configuration.member_set() | self.ready_joiners(cx).witnesses();
        let good = self.peers.with_path(Verdict::Good..) & usable;
        let is_elsewhere = |it| self.report(cx, it).is_some_and(|it| it.place.zone != self.own.place.zone);
        let is_healthy = good.iter().any(is_elsewhere) && self.are_enough(cx, good.with(cx.me()));
        if is_healthy { poor } else { ReplicaSet::EMPTY }
    }

    /// The joiners with a poor path, while the members are enough and have none.
    pub fn sick_joiners(&self, cx: &Context) -> ReplicaSet {
        let is_well = || !self.has_poor_path() && self.are_enough(cx, self.configuration.member_set());
        self.peers
            .with_path(..=Verdict::Poor)
            .filter(|_| is_well() && self.members(cx, |it| it.is_draining).is_empty())
    }

    /// Whether sealing for `trouble` would do any good. A member that still works would only be named again if the shard
    /// has nobody to put in its place. If the shard `has_stopped` committing anyway, the seal has it refuse requests.
    pub fn is_worth_a_seal(&self, cx: &Context, trouble: Reason, has_stopped: bool) -> bool {
        match trouble {
            Reason::Unhealthy(_, Unhealthy::Disk)
                if has_stopped || Bug::SealForIndispensableDisk.is_planted() =>
            {
                true
            }
            Reason::Unhealthy(names, Unhealthy::Clock | Unhealthy::Path) | Reason::Slow(names) => {
                self.can_do_without(cx, names.replicas)
            }
            // It may be unable to seal for a replica that is ready. Its successor need not hear it.
            Reason::Unhealthy(names, Unhealthy::Arbiter | Unhealthy::Disk) => {
                let rest = self.configuration.member_set() - names.replicas;
                self.are_enough(cx, rest | self.caught_up_with(cx, rest))
            }
            _ => true,
        }
    }

    /// The recruits that wait for a member to drain, as it has asked for them.
    pub fn successors(&self, cx: &Context) -> ReplicaSet {
        let leaving = self.members(cx, |report| report.wants_successor);
        let recruits = self.configuration.recruits.iter();
        recruits
            .filter(|(set, _)| leaving.contains(self.configuration.holder_of(**set)))
            .map(|(_, &it)| it)
            .collect()
    }

    /// The joiners that could be admitted: those that have caught up, and that hear and are heard by every member.
    pub fn ready_joiners(&self, cx: &Context) -> ReplicaSet {
        self.caught_up_with(cx, self.configuration.member_set())
    }

    fn caught_up_with(&self, cx: &Context, members: ReplicaSet) -> ReplicaSet {
        let is_ready = |report: &Report| {
            let is_healthy = report.unhealthy.is_none() && (members - report.hears).is_empty();
            is_healthy && matches!(report.standing, Standing::Joining { ready: true, .. })
        };
        let witnesses = self.peers.alive().witnesses().filter(|_| !self.configuration.awaits_replicas);
        let welcome = self.configuration.roster(cx.grid().replicas) | witnesses;
        let ready = self.peers.such_that(welcome - members, self.configuration.epoch, is_ready);
        ready.filter(|joiner| self.members(cx, |report| report.hears.contains(joiner)) & members == members)
    }
}

fn some(replicas: ReplicaSet) -> Option<ReplicaSet> {
    (!replicas.is_empty()).then_some(replicas)
}
