//! When an open epoch should end.
//!
//! Sealing is always safe and always costs a stall, so this is a matter of judgement alone. A node acts at
//! once on what it sees itself, and on what others tell it only when that has lasted.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Grid, Moment, NodeId, NodeSet};

use crate::Reason;
use crate::context::{Context, Limits};
use crate::membership::peers::Peers;
use crate::transport::datagram::{Report, Standing};

/// A node that has stayed out of trouble for this many slots starts afresh.
const FORGIVEN_AFTER: u32 = 10_000;
/// The wait before a node is readmitted doubles at most this many times.
const MAX_DOUBLINGS: u32 = 6;
/// This many short epochs in a row can be bad luck, or a replica's nodes being admitted one by one.
const SHORT_EPOCHS_EXCUSED: u32 = 3;
/// How many slots sealed members wait for a joiner's last entries, the first time.
const JOINER_SLOTS: u32 = 20;

/// What a member can see.
#[derive(Clone, Copy)]
pub struct MemberView<'a> {
    pub configuration: &'a Configuration,
    pub peers: &'a Peers,
    /// Its own report.
    pub own: &'a Report,
    /// Whether its slot clock has been set back far behind the slots that it has closed.
    pub has_closed_ahead: bool,
}

/// How often a node was left out lately, and when last.
#[derive(Clone, Copy)]
struct EvictionHistory {
    doublings: u32,
    /// How many of those times in a row it was ready to join, and was not waited for.
    admissions_missed: u32,
    last: Moment,
}

pub struct FailureDetector {
    /// Since when there has been trouble that counts only if it lasts.
    uneasy_since: Option<Moment>,
    strikes: Vec<Option<EvictionHistory>>,
    epoch_began: Moment,
    /// How many epochs in a row ended almost as soon as they began.
    short_epochs: u32,
    /// Until when joiners must gather, because this epoch began for the sake of others.
    gathering_until: Moment,
}

impl FailureDetector {
    pub fn new() -> Self {
        Self {
            uneasy_since: None,
            strikes: vec![None; Grid::MAX_NODES],
            epoch_began: Moment(0),
            short_epochs: 0,
            gathering_until: Moment(0),
        }
    }

    /// How long a silence marks a node as crashed just now.
    ///
    /// A change of epoch leaves a backlog. If working through it makes nodes miss `crash_after` frames, each
    /// change causes the next and nothing is ever answered. So while epochs keep being short, the limit doubles.
    pub fn silence_limit(&self, cx: &Context) -> Duration {
        let Limits { crash, settle, .. } = cx.limits;
        if cx.since(self.epoch_began) > settle * 10 || Bug::FixedSilenceLimit.is_planted() {
            return crash;
        }
        let doublings = self.short_epochs.saturating_sub(SHORT_EPOCHS_EXCUSED).min(MAX_DOUBLINGS);
        (crash * (1 << doublings)).min(settle * 2).max(crash)
    }

    /// Why the epoch should be sealed now, if it should.
    pub fn reason_to_seal(&mut self, cx: &Context, scene: MemberView<'_>) -> Option<Reason> {
        let unease = scene.unease(cx);
        self.uneasy_since = unease.map(|_| self.uneasy_since.unwrap_or(cx.awake));
        let has_lasted = self.uneasy_since.is_some_and(|since| cx.since(since) >= cx.limits.settle);
        let may_admit = cx.awake >= self.gathering_until || Bug::EpochForEachJoiner.is_planted();
        let joiners = || {
            some(self.due_joiners(cx, scene))
                .filter(|_| may_admit)
                .map(|nodes| Reason::Joiner(cx.names(nodes)))
        };
        scene.failure(cx).or(unease.filter(|_| has_lasted)).or_else(joiners)
    }

    /// The joiners that are ready, hear and are heard by every member, and have waited out their back-off.
    fn due_joiners(&self, cx: &Context, scene: MemberView<'_>) -> NodeSet {
        let members = scene.configuration.member_set();
        let is_ready = |report: &Report| {
            let is_healthy = report.unhealthy.is_none() && (members - report.hears).is_empty();
            is_healthy && matches!(report.standing, Standing::Joining { ready: true, .. })
        };
        scene.peers.such_that(cx.others() - members, scene.configuration.epoch, is_ready).filter(|joiner| {
            scene.members(cx, |report| report.hears.contains(joiner)) == members
                && self.has_waited(cx, joiner)
        })
    }

    /// Whether `node` has waited out its back-off.
    pub fn has_waited(&self, cx: &Context, node: NodeId) -> bool {
        self.strikes[node.index()]
            .is_none_or(|strikes| cx.since(strikes.last) >= cx.limits.slot * (50 << strikes.doublings))
    }

    /// A node that keeps being evicted, or keeps missing its admission, must wait longer each time.
    ///
    /// The joiners that the epoch was `sealed_for` count even if they no longer seem due: one that has faltered
    /// does not, and none does once any member has moved on to the new epoch.
    pub fn handle_new_epoch(
        &mut self,
        cx: &Context,
        old: MemberView<'_>,
        sealed_for: Option<Reason>,
        members: NodeSet,
    ) {
        let invited = match sealed_for {
            Some(Reason::Joiner(joiners)) => joiners.nodes & cx.grid().nodes(),
            _ => NodeSet::EMPTY,
        };
        if !(invited | (members - old.configuration.member_set())).is_empty() {
            // A replica's nodes catch up moments apart. With an epoch for each, none would last until its first answer.
            self.gathering_until = cx.awake + cx.limits.settle * 4;
        }
        let was_short = cx.since(self.epoch_began) < cx.limits.settle * 4;
        self.short_epochs = if was_short { self.short_epochs.saturating_add(1) } else { 0 };
        (self.uneasy_since, self.epoch_began) = (None, cx.awake);
        for node in ((old.configuration.member_set() | invited | self.due_joiners(cx, old)) - members).iter()
        {
            let recent = self.strikes[node.index()]
                .filter(|strikes| cx.since(strikes.last) < cx.limits.slot * FORGIVEN_AFTER);
            let doublings = recent.map_or(0, |strikes| (strikes.doublings + 1).min(MAX_DOUBLINGS));
            let missed_before = recent.map_or(0, |strikes| strikes.admissions_missed);
            let was_member = old.configuration.members.contains_key(&node);
            let admissions_missed = if was_member { 0 } else { (missed_before + 1).min(MAX_DOUBLINGS) };
            self.strikes[node.index()] =
                Some(EvictionHistory { doublings, admissions_missed, last: cx.awake });
        }
    }

    /// How long sealed members wait for these joiners. Each miss doubles it, or a node whose disk takes longer
    /// than the first wait to sync could never be admitted under load.
    pub fn patience_for(&self, cx: &Context, joiners: NodeSet) -> Duration {
        let strikes = joiners.iter().filter_map(|joiner| self.strikes[joiner.index()]);
        let missed = strikes
            .map(|strikes| strikes.admissions_missed)
            .max()
            .filter(|_| !Bug::FixedWaitForJoiner.is_planted())
            .unwrap_or(0);
        (cx.limits.slot * (JOINER_SLOTS << missed)).min(cx.limits.hung)
    }
}

impl MemberView<'_> {
    fn report(&self, cx: &Context, node: NodeId) -> Option<&Report> {
        if node == cx.me() { Some(self.own) } else { self.peers.report(node, self.configuration.epoch) }
    }

    /// The members whose report in this epoch passes `test`.
    fn members(&self, cx: &Context, test: impl Fn(&Report) -> bool) -> NodeSet {
        self.configuration.member_set().filter(|node| self.report(cx, node).is_some_and(&test))
    }

    /// Members that have sealed the epoch.
    pub fn sealers(&self, cx: &Context) -> Option<NodeSet> {
        some(
            self.members(cx, |report| matches!(report.standing, Standing::Sealing | Standing::Sealed { .. })),
        )
    }

    /// A member that is gone, by this node's own evidence.
    pub fn failure(&self, cx: &Context) -> Option<Reason> {
        let members = self.configuration.member_set();
        let is_another =
            |node| self.peers.heard(node).is_some_and(|h| !self.configuration.names(node, h.incarnation));
        let silent = some(members - self.own.hears).map(|nodes| Reason::Silent(cx.names(nodes)));
        silent.or_else(|| some(members.filter(is_another)).map(|nodes| Reason::Restarted(cx.names(nodes))))
    }

    fn unease(&self, cx: &Context) -> Option<Reason> {
        let members = self.configuration.member_set();
        if let Some(nodes) = some(members - self.members(cx, |_| true)) {
            return Some(Reason::Absent(cx.names(nodes)));
        }
        if let Some(nodes) = some(self.members(cx, |report| !(members - report.hears).is_empty())) {
            return Some(Reason::OneWayPartition(cx.names(nodes)));
        }
        let healthy = self.members(cx, |report| report.unhealthy.is_none());
        let can_be_spared = |node| !(healthy & cx.grid().replicas_of(cx.grid().shard_of(node))).is_empty();
        let unhealthy = (members - healthy).filter(can_be_spared).iter().find_map(|node| {
            self.report(cx, node)?.unhealthy.map(|unhealthy| Reason::Unhealthy(cx.name(node), unhealthy))
        });
        unhealthy.or(self.has_closed_ahead.then_some(Reason::ClockSetBack))
    }
}

fn some(nodes: NodeSet) -> Option<NodeSet> {
    (!nodes.is_empty()).then_some(nodes)
}
