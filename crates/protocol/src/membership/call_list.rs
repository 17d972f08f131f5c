//! Which standbys a member calls.
//!
//! Each standby that answers costs the members a copy of the log and a frame in every slot. A crowd of them would fill the members'
//! links, so that each found the other late and the call never ended. So a member calls only a few, however many there are.
//!
//! It cannot know beforehand which will be of use. So it spreads its call over the zones, and a standby that does not answer takes no
//! place on the list. Nor does one that its disk holds up. While the call goes on, one place after another changes hands, so that
//! every standby gets its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Moment, Place, Point, ReplicaId, ReplicaSet};

use crate::context::Context;
use crate::membership::failure_detector::Evidence;
use crate::membership::path_health::Verdict;
use crate::membership::plan::in_turn;
use crate::transport::datagram::{Report, Standing};

/// So many more are called than the shard could need, which is all of its copies but one.
const EXTRA_PLACES: usize = 3;

#[derive(Default)]
pub struct CallList {
    called: BTreeMap<ReplicaId, Call>,
    /// The standbys that it hears and does not call.
    left_off: ReplicaSet,
    /// When each last gave up its place.
    gave_way_at: BTreeMap<ReplicaId, Moment>,
    trouble: Option<Trouble>,
}

/// The call to one standby.
#[derive(Clone, Copy)]
struct Call {
    since: Moment,
    /// The last entry on the standby's disk.
    durable: Option<Point>,
    /// When that last changed, or was all that it needed.
    progressed_at: Moment,
    /// Whether it has had a source.
    has_fetched: bool,
}

impl Call {
    fn new(now: Moment, report: &Report) -> Self {
        Self { since: now, durable: report.standing.durable(), progressed_at: now, has_fetched: false }
    }

    /// Takes the standby's `report`, and the caller's `own`.
    fn note(&mut self, now: Moment, report: &Report, own: &Report) {
        let (durable, needed) = (report.standing.durable(), own.standing.durable().unwrap_or(own.committed));
        if durable != self.durable || durable.is_some_and(|it| it.slot >= needed.slot) {
            (self.durable, self.progressed_at) = (durable, now);
        }
        self.has_fetched |= report.source.is_some() && !report.is_resting;
    }

    /// Whether the standby may yet answer, or has answered and is not held up by its disk.
    ///
    /// One that waits for the log keeps its place, as the links may be full, and to call more would make that worse.
    fn takes_a_place(&self, cx: &Context, report: &Report, round_trip: Duration) -> bool {
        let time_to_answer = cx.timing.suspect + round_trip;
        if report.is_resting {
            return cx.since(self.since) < time_to_answer || Bug::DeadStandbyKeepsItsPlace.is_planted();
        }
        let time_to_write = if is_ready(report) {
            // It has had the source's last entry within this time.
            cx.timing.settle
        } else if !self.has_fetched {
            // It first writes down a skip to the last commit.
            cx.timing.joiner
        } else {
            return true;
        };
        cx.since(self.progressed_at) < time_to_answer + time_to_write
            || Bug::HungStandbyKeepsItsPlace.is_planted()
    }
}

/// Calls with only short breaks between them.
struct Trouble {
    began_at: Moment,
    /// When a place last changed hands.
    passed_on_at: Moment,
    called_at: Moment,
}

impl CallList {
    /// The standbys that must not learn of the call.
    pub fn left_off(&self) -> ReplicaSet {
        self.left_off
    }

    /// Brings the list up to date. The standbys that it `doubts` come last. The witnesses that the shard counts on are always called.
    pub fn review(&mut self, cx: &Context, evidence: Evidence<'_>, doubts: impl Fn(ReplicaId) -> bool) {
        let Evidence { configuration, peers, own } = evidence;
        let standbys = peers.alive().witnesses() - configuration.listed();
        let mut places = usize::from(configuration.settings.min_copies) - 1 + EXTRA_PLACES;
        if !own.needs_copies || standbys.len() <= places || Bug::CallEveryStandby.is_planted() {
            self.called.clear();
            self.left_off = ReplicaSet::EMPTY;
            return;
        }
        self.pass_a_place_on(cx, evidence);
        let unfit = standbys.filter(|it| doubts(it) || is_unfit(cx, evidence, it));
        let mut waiting: Vec<_> = in_turn(configuration.shard, standbys).collect();
        let (mut called, mut zones) = (BTreeMap::new(), Vec::new());
        while places > 0 {
            let drawbacks = |&it: &ReplicaId| {
                let report = report_of(evidence, it);
                let in_its_zone = zones.iter().filter(|&&zone| zone == report.place.zone).count();
                // Plans prefer a spare with no replica. But a busy spare answers at once only if it is the first in turn.
                let has_replica = !report.can_replace && !zones.is_empty();
                (unfit.contains(it), self.gave_way_at.get(&it), report.is_resting, in_its_zone, has_replica)
            };
            let Some(best) = waiting.iter().copied().min_by_key(drawbacks) else { break };
            waiting.retain(|&it| it != best);
            let report = report_of(evidence, best);
            let call =
                called.entry(best).or_insert(*self.called.get(&best).unwrap_or(&Call::new(cx.awake, report)));
            call.note(cx.awake, report, own);
            if call.takes_a_place(cx, report, peers.round_trip(best).unwrap_or_default().0) {
                places -= 1;
                zones.push(report.place.zone);
            }
        }
        (self.called, self.left_off) = (called, waiting.into_iter().collect());
    }

    /// Now and then, sends one of those that have answered to the back: one that is not ready, or else the one that has had longest.
    ///
    /// If none is ready early in the trouble, requests may be waiting. One place then changes hands quickly, and the rest stay.
    fn pass_a_place_on(&mut self, cx: &Context, evidence: Evidence<'_>) {
        let now = cx.awake;
        if self.trouble.take_if(|it| cx.since(it.called_at) >= cx.timing.hung).is_some() {
            self.gave_way_at.clear();
        }
        let trouble =
            self.trouble.get_or_insert(Trouble { began_at: now, passed_on_at: now, called_at: now });
        trouble.called_at = now;
        if cx.since(trouble.passed_on_at) < cx.timing.stall || Bug::UselessStandbyKeepsItsPlace.is_planted() {
            return;
        }
        let is_ready = |it| is_ready(report_of(evidence, it));
        let awake = evidence.peers.awake();
        let answered =
            self.called.iter().map(|(&it, call)| (it, call.since)).filter(|&(it, _)| awake.contains(it));
        let leaver = if cx.since(trouble.passed_on_at) >= cx.timing.hung {
            answered.min_by_key(|&(it, since)| (is_ready(it), since))
        } else {
            let is_urgent =
                cx.since(trouble.began_at) < cx.timing.hung && !answered.clone().any(|(it, _)| is_ready(it));
            answered.max_by_key(|&(_, since)| since).filter(|_| is_urgent)
        };
        if let Some((leaver, _)) = leaver {
            self.gave_way_at.insert(leaver, now);
            trouble.passed_on_at = now;
        }
    }
}

fn is_ready(report: &Report) -> bool {
    matches!(report.standing, Standing::Joining { ready: true, .. })
}

fn report_of(evidence: Evidence<'_>, standby: ReplicaId) -> &Report {
    &evidence.peers.heard(standby).expect("only those that are heard are listed").report
}

/// Whether a plan is unlikely to name `standby` beside this node.
fn is_unfit(cx: &Context, evidence: Evidence<'_>, standby: ReplicaId) -> bool {
    let (Evidence { configuration, peers, own }, report) = (evidence, report_of(evidence, standby));
    let (copies, spans_sites) = (configuration.settings.min_copies.into(), cx.config.tuning.spans_sites());
    let members = configuration.member_set();
    let mut members_places = members.iter().filter_map(|it| configuration.places.get(&it));
    report.unhealthy.is_some()
        || report.is_draining
        || peers.verdict_on(standby) <= Verdict::Poor
        || Place::copies([own.place, report.place].into_iter(), copies, spans_sites) < 2
        || members_places.any(|it| it.machine == report.place.machine)
}
