//! When a node that is away is replaced, and when its disk is given up (Rule 18).
//!
//! An eviction may be false, so the shard goes on counting on the evicted node's disk. Time may start a replacement, but may not
//! end a copy. A node that has been of no use for `replace_after` is *overdue*, and a spare is recruited for its place. A replica
//! is overdue sooner if the [witness's log](super::witness_room) would not last. A node is *lost* only by an operator's word.
//!
//! A node is judged by its progress. One that is heard may be of as little use as one that is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Epoch, Incarnation, Moment, ReplicaId, ReplicaSet, Slot};

use crate::Unhealthy;
use crate::context::Context;
use crate::membership::failure_detector::Evidence;
use crate::membership::peers::Heard;
use crate::membership::witness_room::WitnessRoom;
use crate::transport::datagram::{Report, Standing};

/// A node that has started so often without becoming of use gets no more credit for reading or filling its disk.
const CRASH_LOOP: u32 = 4;
/// A file of the feed is seldom larger.
const USUAL_FEED_FILE_BYTES: u64 = 16 << 20;

/// What is known of a node since it was last of use.
#[derive(Default)]
struct Absence {
    /// For how long it has made no progress. A short visit does not start this count afresh.
    idle: Duration,
    lives: (u32, Incarnation),
    /// When its lag was last reviewed, how many slots that was, and whether it had grown.
    review: Option<(Moment, u64, bool)>,
    /// Where the newest gap in its feed ends, and when that was first seen or last moved back.
    feed_gap: Option<(Slot, Moment)>,
}

#[derive(Default)]
pub struct Absences {
    away: BTreeMap<ReplicaId, Absence>,
    counted_at: Moment,
    epoch: Epoch,
    overdue: ReplicaSet,
    given_up: ReplicaSet,
    stranded: ReplicaSet,
    /// Since when the shard has been stopped for want of a copy that is there, and that only a vacant place lets it count.
    blocked_at: Option<Moment>,
    /// The same for witnesses that only their stretches keep out, and who those are once that has lasted.
    stranded_witnesses: (Option<Moment>, ReplicaSet),
    witness_room: WitnessRoom,
}

impl Absence {
    /// Whether a node that is heard is on its way back to being a member.
    fn is_gaining(&mut self, cx: &Context, evidence: Evidence<'_>, heard: &Heard) -> bool {
        let (lives, last) = &mut self.lives;
        *lives += u32::from(std::mem::replace(last, heard.incarnation) != heard.incarnation);
        match heard.report.standing {
            _ if Bug::HeardIsPresent.is_planted() => true,
            Standing::Recovering | Standing::Empty | Standing::Damaged if *lives >= CRASH_LOOP => false,
            Standing::Recovering => true,
            _ if heard.epoch < evidence.configuration.epoch || heard.report.unhealthy.is_some() => false,
            Standing::Joining { durable, .. } => {
                let lag = evidence.own.committed.slot.0.saturating_sub(durable.slot.0);
                let (at, before, has_grown) = self.review.get_or_insert((cx.awake, lag, false));
                if cx.since(*at) >= cx.timing.hung {
                    (*at, *has_grown, *before) = (cx.awake, lag > 0 && lag >= *before, lag);
                }
                !*has_grown | self.is_filling_feed(cx, evidence.own, &heard.report)
            }
            _ => true,
        }
    }

    /// Whether a joiner has lately fetched some of the older feed. That comes a file at a time, each followed by a rest.
    fn is_filling_feed(&mut self, cx: &Context, own: &Report, theirs: &Report) -> bool {
        let Some(end) = theirs.feed_whole_after else { return false };
        let (before, moved_at) = self.feed_gap.get_or_insert((end, cx.awake));
        if std::mem::replace(before, end) > end && !Bug::FeedIsNoProgress.is_planted() {
            // Only now is it known that the wait for this file was no idling.
            self.idle = self.idle.saturating_sub(cx.since(*moved_at));
            *moved_at = cx.awake;
        }
        let tuning = &cx.config.tuning;
        let rest = tuning.feed_bytes.min(USUAL_FEED_FILE_BYTES).div_ceil(tuning.copy_bytes_per_s);
        end > own.feed_whole_after.unwrap_or_default()
            && cx.since(*moved_at) < Duration::from_secs(2 * rest) + cx.timing.hung
            && !Bug::FeedIsNoProgress.is_planted()
    }
}

impl Absences {
    pub fn overdue(&self) -> ReplicaSet {
        self.overdue
    }

    pub fn stranded_witnesses(&self) -> ReplicaSet {
        self.stranded_witnesses.1
    }

    pub fn lost(&self) -> ReplicaSet {
        self.given_up | self.overdue.filter(|_| Bug::TimeEndsACopy.is_planted())
    }

    /// Takes the operator's word that the disk of `node` is gone. It holds until the node is released or is of use again.
    pub fn give_up(&mut self, node: ReplicaId) {
        self.given_up = self.given_up.with(node);
    }

    /// The overdue replicas besides the `members` that no spare `has_room` to replace, if that was not so at the last call.
    pub fn take_newly_stranded(&mut self, members: ReplicaSet, has_room: bool) -> ReplicaSet {
        let stranded = if has_room { ReplicaSet::EMPTY } else { self.overdue.replicas() - members };
        stranded - std::mem::replace(&mut self.stranded, stranded)
    }

    /// Once a slot. A recruit would have to copy `state_bytes`.
    pub fn tick(&mut self, cx: &Context, evidence: Evidence<'_>, state_bytes: u64) {
        let Evidence { configuration, peers, .. } = evidence;
        let elapsed = cx.awake - std::mem::replace(&mut self.counted_at, cx.awake);
        self.forget_who_has_served(configuration);
        let unseen = seen_to_be_away(cx, evidence);
        let expected = (configuration.listed() | cx.replicas()).without(cx.me());
        self.away.retain(|&node, _| expected.contains(node));
        let counted = match Bug::ClosedStretchIsNeverGivenUp.is_planted() {
            true => configuration.listed(),
            false => configuration.relied_on(),
        };
        self.given_up = self.given_up & counted;
        let stranded = stranded_without_room(evidence);
        let since = (!stranded.is_empty()).then(|| self.stranded_witnesses.0.unwrap_or(cx.awake));
        let has_lasted = since.is_some_and(|at| cx.since(at) >= cx.timing.hung);
        self.stranded_witnesses = (since, stranded.filter(|_| has_lasted));
        let retired = configuration.listed() - configuration.member_set();
        let in_the_way = match is_blocked_by_place(cx, evidence) {
            true => configuration.listed(),
            false if is_blocked_by_stretch(evidence) => retired,
            false => ReplicaSet::EMPTY,
        };
        self.blocked_at = (!in_the_way.is_empty()).then(|| self.blocked_at.unwrap_or(cx.awake));
        let is_urgent = self.blocked_at.is_some_and(|at| cx.since(at) >= cx.timing.hung);
        let cannot_be_awaited = self.outlasting_the_witness(cx, evidence, state_bytes);
        self.overdue = expected.filter(|node| {
            let heard = peers.heard(node).filter(|heard| is_present(cx, heard));
            let in_touch = heard.filter(|heard| !misses_another_recruit(evidence, node, heard));
            if in_touch.is_some_and(|heard| is_of_use(configuration, node, heard)) {
                self.away.remove(&node);
                return false;
            }
            let absence = self.away.entry(node).or_default();
            let is_gaining = in_touch.is_some_and(|heard| absence.is_gaining(cx, evidence, heard));
            // One that says itself that its disk is hung is away, however well the members hear it.
            let is_hung = peers.heard(node).is_some_and(|it| it.report.unhealthy == Some(Unhealthy::Disk))
                && !Bug::HungReplicaIsHeard.is_planted();
            let counts =
                if heard.is_some() || is_hung { is_current(cx, evidence) } else { unseen.contains(node) };
            let elapsed = if counts && !is_gaining { elapsed } else { Duration::ZERO };
            absence.idle += elapsed;
            let is_in_the_way = is_urgent && in_the_way.replicas().contains(node);
            let limit = if is_in_the_way {
                cx.timing.hung
            } else if cannot_be_awaited.contains(node) {
                cx.timing.least_absence
            } else if heard.is_none() && is_dispensable_recruit(cx, evidence, node) {
                cx.timing.silent_recruit
            } else {
                Duration::MAX
            };
            !is_gaining && absence.idle >= limit.min(cx.timing.replace_after)
        });
        let is_back = |node: ReplicaId| !node.is_witness() && !self.away.contains_key(&node);
        self.given_up = self.given_up - self.given_up.filter(is_back);
    }

    /// The retired replicas, if a spare could replace one and must begin now. A recruit keeps its time, as another would start afresh.
    fn outlasting_the_witness(
        &mut self,
        cx: &Context,
        evidence: Evidence<'_>,
        state_bytes: u64,
    ) -> ReplicaSet {
        let Evidence { configuration, peers, .. } = evidence;
        let is_due = self.witness_room.is_running_out(cx, evidence, state_bytes)
            && peers.all_heard().any(|(_, it)| it.report.can_replace);
        let retired = (configuration.listed() - configuration.member_set()).replicas();
        retired.filter(|node| is_due && !configuration.recruits.values().any(|&it| it == node))
    }

    /// An epoch's members were there when it began. If it has missed an epoch, that may have been anybody.
    fn forget_who_has_served(&mut self, configuration: &Configuration) {
        let last = std::mem::replace(&mut self.epoch, configuration.epoch);
        if configuration.epoch > last && !Bug::BlameOthersForOwnAbsence.is_planted() {
            let is_next = configuration.epoch == last.next();
            self.away.retain(|node, _| is_next && !configuration.members.contains_key(node));
            self.given_up = self.given_up.filter(|_| is_next) - configuration.member_set();
        }
    }
}

/// Whether its epoch is sealed, and it hears a retired witness that could replace a replica, but whose stretch no log continues.
///
/// That witness may not skip ahead while a retired replica is silent, so waiting for `replace_after` would only prolong the stop.
fn is_blocked_by_stretch(evidence: Evidence<'_>) -> bool {
    matches!(evidence.own.standing, Standing::Sealed { .. })
        && !stranded(evidence, |it| it.can_replace).is_empty()
        && !Bug::StrandedWitnessIsAwaited.is_planted()
}

/// The stranded witnesses that cannot be recruited, if the shard has stopped. Only closing their stretches lets them stand in.
fn stranded_without_room(evidence @ Evidence { configuration, own, .. }: Evidence<'_>) -> ReplicaSet {
    let has_stopped = own.standing != Standing::Open || configuration.is_interim();
    stranded(evidence, |it| {
        has_stopped && !it.can_replace && matches!(it.unhealthy, None | Some(Unhealthy::Full))
    })
}

/// The retired witnesses that it calls, whose stretches no log continues, and whose reports pass `test`.
fn stranded(
    Evidence { configuration, peers, own }: Evidence<'_>,
    test: impl Fn(&Report) -> bool,
) -> ReplicaSet {
    let listed = configuration.listed();
    let is_stranded = |report: &Report| {
        let Some(end) = report.standing.durable().map(|it| it.slot) else { return false };
        let continues = |it: &Report| it.log_from <= end && it.committed.slot > end;
        own.needs_copies
            && test(report)
            && end < own.log_from
            && peers.such_that(listed, configuration.epoch, continues).is_empty()
    };
    let retired = (listed - configuration.member_set()).witnesses();
    peers.such_that(retired, configuration.epoch, is_stranded)
}

/// Whether the shard has stopped for want of copies, while both the holder of a place and its recruit have a log to offer.
fn is_blocked_by_place(cx: &Context, Evidence { configuration, peers, own }: Evidence<'_>) -> bool {
    let has_log = |node| {
        let report = if node == cx.me() { Some(own) } else { peers.report(node, configuration.epoch) };
        report.is_some_and(|it| it.standing.durable().is_some())
    };
    let is_surplus = |(&set, &recruit)| has_log(configuration.holder_of(set)) && has_log(recruit);
    own.standing != Standing::Open && own.needs_copies && configuration.recruits.iter().any(is_surplus)
}

/// Whether `node` is a recruit of a split, and a free spare could take its place.
fn is_dispensable_recruit(
    cx: &Context,
    evidence @ Evidence { configuration, peers, .. }: Evidence<'_>,
    node: ReplicaId,
) -> bool {
    let recruits = configuration.split_recruits();
    let is_free = |it: &Report| it.can_replace && !it.has_place && it.unhealthy.is_none();
    let others = recruits.without(node);
    let fits = |it: ReplicaId| {
        it.is_spare() && evidence.machines(cx, others.with(it)) > evidence.machines(cx, others)
    };
    recruits.contains(node) && peers.such_that(peers.alive(), configuration.epoch, is_free).iter().any(fits)
}

/// Whether `node` is a recruit of a split, and does not hear another that is ready. The child cannot be born until it does.
fn misses_another_recruit(
    Evidence { configuration, peers, .. }: Evidence<'_>,
    node: ReplicaId,
    heard: &Heard,
) -> bool {
    let recruits = configuration.split_recruits();
    let is_ready = |it: &Report| matches!(it.standing, Standing::Joining { ready: true, .. });
    let missed = || (recruits.without(node) & peers.alive()) - heard.report.hears;
    recruits.contains(node) && !peers.such_that(missed(), configuration.epoch, is_ready).is_empty()
}

/// Whether this node has reason to think that its epoch is the latest.
fn is_current(cx: &Context, evidence @ Evidence { own, .. }: Evidence<'_>) -> bool {
    if own.standing == Standing::Open { evidence.failure(cx).is_none() } else { own.unhealthy.is_none() }
}

/// Whose silence says something about them. A node that is cut off hears no member, however many spares it hears, and the
/// shard may be serving without it. So it must know that its epoch is the latest, and be or hear one of its members.
fn seen_to_be_away(
    cx: &Context,
    evidence @ Evidence { configuration, peers, .. }: Evidence<'_>,
) -> ReplicaSet {
    let (members, is_current) = (configuration.member_set(), is_current(cx, evidence));
    let all = cx.known() | configuration.listed();
    let heard_by_members =
        members.iter().filter_map(|it| peers.heard(it)).map(|it| it.report.hears).reduce(|a, b| a | b);
    match heard_by_members {
        _ if peers.alive().is_empty() => ReplicaSet::EMPTY,
        _ if Bug::BlameOthersForOwnAbsence.is_planted() || (is_current && members.contains(cx.me())) => all,
        Some(heard) if is_current => all - heard,
        _ => ReplicaSet::EMPTY,
    }
}

fn is_present(cx: &Context, Heard { report, .. }: &Heard) -> bool {
    report.hears.contains(cx.me()) && !matches!(report.unhealthy, Some(Unhealthy::Disk | Unhealthy::Path))
}

/// Whether it is a member, or could be one at once. A witness need only be there.
fn is_of_use(configuration: &Configuration, node: ReplicaId, heard: &Heard) -> bool {
    let Report { standing, unhealthy, .. } = heard.report;
    let is_ready = matches!(standing, Standing::Joining { ready: true, .. }) && unhealthy.is_none();
    let is_in_epoch = heard.epoch >= configuration.epoch || Bug::HeardIsPresent.is_planted();
    node.is_witness() || (is_in_epoch && (is_ready || standing.is_member()))
}
