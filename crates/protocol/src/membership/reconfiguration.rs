//! From one epoch to the next, as a state machine. [`plan`] says what is safe to propose; this only chooses the moments.
//!
//! ```text
//!            trouble              it lasts, or a member
//!   Steady ----------> Watching   fails, drains or joins
//!     ^ \                 |       |
//!     |  `----------------+-------+--> Confirming --the arbiter replies, and it is still so--> (seal)
//!     |                                                                                          |
//!     |      a peer has sealed, or no member is left (a cold start)                              v
//!     |   ------------------------------------------------------------------> Stuck <-----> Waiting
//!     |                                                                     no safe plan   for a better plan
//!     |                                                                                          |
//!     `--------------- any replica's swap wins, and its configuration is adopted <---------- Swapping
//! ```
//!
//! A seal cannot be undone, so a member confirms first that the arbiter is there. A witness seals like a replica, but
//! proposes nothing: every epoch needs a replica, which can do that itself.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Epoch, Moment, NodeSet, ReplicaId, ReplicaSet, ShardId};

use crate::clock::WINDOW;
use crate::context::Context;
use crate::membership::absence::Absences;
use crate::membership::arbiter_client::ArbiterClient;
use crate::membership::back_off::BackOff;
use crate::membership::failure_detector::Evidence;
use crate::membership::path_health::Verdict;
use crate::membership::peers::Heard;
use crate::membership::plan::{Plan, View, plan, upkeep};
use crate::membership::recover::Consent;
use crate::membership::slowness::Slowness;
use crate::transport::datagram::{Report, Standing};
use crate::{Cause, Event, Reason, SplitOrder, SplitRefusal, Stuck};

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    /// Nothing is wrong, or it is for others to put right.
    #[default]
    Steady,
    /// An open member has heard of trouble, which counts only if it lasts.
    Watching { since: Moment },
    /// An open member has a reason to seal, and is asking the arbiter.
    Confirming { has_replied: bool },
    /// The epoch is over, and no next one is safe to propose.
    Stuck { why: Stuck, since: Moment, is_reported: bool },
    /// One is, but a better one may be in sight.
    Waiting { since: Moment },
    /// It has been proposed.
    Swapping,
}

/// What the replica must do next.
pub enum Step {
    /// Read the configuration, unless it did so less than this long ago.
    Read(Duration),
    /// The same, and get the voters' promises for the swap that will follow the seal.
    Prepare(Duration),
    Seal(Reason),
    Swap(Configuration),
}

/// What the state machine is told beyond the [`Evidence`].
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub evidence: Evidence<'a>,
    pub arbiter: &'a ArbiterClient,
    /// Whether some replica that it can talk with is a member, and could propose the next epoch.
    pub has_member_peer: bool,
    /// Whether it is draining, and its routers have moved.
    pub has_handed_over: bool,
    /// Whether its slot clock has been set back behind slots that it has closed.
    pub has_closed_ahead: bool,
    /// Whether its ledger is more than a few slots behind the commits.
    pub has_backlog: bool,
}

#[derive(Default)]
pub struct Reconfiguration {
    phase: Phase,
    /// What made this member seal.
    cause: Option<Cause>,
    /// The members that it blamed for that, and for the end of the epoch before too.
    repeat_offenders: ReplicaSet,
    /// The standbys to name only if no other will do.
    passed_over: ReplicaSet,
    loss_accepted: Option<Consent>,
    /// What an operator has asked of this member. It lasts for one epoch.
    split_order: Option<SplitOrder>,
    /// Whether it has proposed an epoch since the loss was accepted. That swap may take effect at any later time.
    has_proposed_loss: bool,
    /// Whether its log has entries that are not yet on its disk, and so not in its report.
    is_syncing: bool,
    /// Whether something has waited for a commit for as long as marks a disk as hung.
    has_stopped: bool,
    /// Whether a plan for this epoch has failed for want of copies.
    lacked_copies: bool,
    slowness: Slowness,
    /// Since when the path to a member has been failing, while enough others were good.
    sick_since: Option<Moment>,
    /// When an open member next looks whether the configuration's lists are out of date, and what it last found.
    upkeep: (Option<Moment>, Option<Reason>),
    /// Since when a seal that is in no hurry has been due.
    seal_due_at: Option<Moment>,
    /// Since when some joiner has been due to be admitted.
    joiner_due_at: Option<Moment>,
    back_off: BackOff,
    absences: Absences,
}

impl Reconfiguration {
    /// Whether it sees no trouble, and has no change under way.
    pub fn is_steady(&self) -> bool {
        matches!(self.phase, Phase::Steady)
    }

    pub fn cause(&self) -> Option<Cause> {
        self.cause
    }

    pub fn stuck(&self) -> Option<Stuck> {
        if let Phase::Stuck { why, .. } = self.phase { Some(why) } else { None }
    }

    /// Whether `replica` is being kept off the path of requests for being slow.
    pub fn is_sidelined(&self, cx: &Context, replica: ReplicaId) -> bool {
        self.back_off.is_sidelined(cx, replica)
    }

    /// Whether its plans name `standby` only if no other will do.
    pub fn is_unwelcome(&self, cx: &Context, standby: ReplicaId) -> bool {
        self.passed_over.contains(standby) || self.is_sidelined(cx, standby)
    }

    /// Whether the next epoch may need a witness. The standbys are called well before that is certain, so that one has
    /// the log by the time that a silent member is given up.
    pub fn needs_copies(&self, cx: &Context, evidence: Evidence<'_>) -> bool {
        let Evidence { configuration, peers, own } = evidence;
        let (members, min_copies) =
            (configuration.member_set(), usize::from(configuration.settings.min_copies));
        let is_relayed =
            || !peers.such_that(members.witnesses(), configuration.epoch, |it| it.needs_copies).is_empty();
        let is_needed = match own.standing {
            _ if min_copies <= 1 => return false,
            Standing::Open => {
                evidence.has_quiet_member(cx)
                    || members.len() < min_copies
                    || own.is_draining
                    || !self.slowness.slow().is_empty()
                    || evidence.has_poor_path()
                    || matches!(
                        evidence.trouble(cx),
                        Some(Reason::Unhealthy(..) | Reason::OneWayPartition(_))
                    )
            }
            standing if standing.is_member() => {
                (members.len() < min_copies && !Bug::CallEndsWithTheSeal.is_planted())
                    || self.cause.is_some_and(|cause| !cause.reason.is_routine())
            }
            _ => false,
        };
        // Standbys rest without hearing witnesses.
        is_needed || self.lacked_copies || (!cx.is_witness() && is_relayed())
    }

    /// For how long a member may be awaited before it is late.
    pub fn patience(&self, cx: &Context) -> Duration {
        self.slowness.patience(cx)
    }

    /// Once a slot, for a replica. `late` are the members that it has long been waiting for, and a recruit would copy `state_bytes`.
    pub fn tick(&mut self, cx: &mut Context, evidence: Evidence<'_>, late: ReplicaSet, state_bytes: u64) {
        self.absences.tick(cx, evidence, state_bytes);
        let throttling = self.slowness.throttling_alone(cx, evidence);
        self.slowness.tick(cx, late | throttling);
        let failing = evidence.peers.with_path(..=Verdict::Failing) & evidence.configuration.member_set();
        let has_sick_member = !(failing & evidence.sick(cx)).is_empty();
        self.sick_since = has_sick_member.then(|| self.sick_since.unwrap_or(cx.awake));
        self.back_off.forget_slowness_of_restarted(evidence.peers);
        self.back_off.note_members(cx, evidence.configuration.member_set());
        if evidence.own.standing != Standing::Open {
            return;
        }
        // An epoch lasts for a while first, so that members who disagree about the lists cannot stop the shard.
        let due = *self.upkeep.0.get_or_insert(cx.awake + cx.timing.hung);
        if cx.awake >= due {
            let heard = evidence.all_heard(cx);
            self.upkeep = (Some(cx.awake + cx.timing.stall), upkeep(self.view(cx, evidence, &heard)));
        }
        // One that is cut off, or has missed an epoch, knows neither who is away nor which spares there are.
        if evidence.is_in_touch(cx) || Bug::WarnOfSparesWhileCutOff.is_planted() {
            self.warn_of_stranded(cx, evidence);
        }
    }

    /// The last spare with room may go to another shard after a replica has been lost.
    fn warn_of_stranded(&mut self, cx: &mut Context, evidence: Evidence<'_>) {
        let has_room = evidence.peers.all_heard().any(|(_, it)| it.report.can_replace);
        let placed = evidence.configuration.member_set() | evidence.configuration.split_recruits();
        let stranded = self.absences.take_newly_stranded(placed, has_room);
        if !stranded.is_empty() {
            cx.tell(Event::NoRecruit(cx.names(stranded)));
        }
    }

    /// Whether a joiner may add to its log. It could not go back to a cut that it has proposed under an accepted loss.
    pub fn may_fetch(&self) -> bool {
        !self.has_proposed_loss || Bug::ProposeLossWhileFetching.is_planted()
    }

    /// An accepted loss waits for what has been fetched. Those entries may be answers, even if no log marks them as committed.
    pub fn set_syncing(&mut self, is_syncing: bool) {
        self.is_syncing = is_syncing && !Bug::ProposeLossWhileFetching.is_planted();
    }

    /// Has its plans prefer any other witness to these `standbys`.
    pub fn pass_over(&mut self, standbys: ReplicaSet) {
        self.passed_over = standbys;
    }

    pub fn set_stopped(&mut self, has_stopped: bool) {
        self.has_stopped = has_stopped;
    }

    /// The nodes that have been of no use for `replace_after`, or for as long as the witness can wait.
    pub fn overdue(&self) -> ReplicaSet {
        self.absences.overdue()
    }

    pub fn give_up(&mut self, node: ReplicaId) {
        self.absences.give_up(node);
    }

    pub fn accept_loss(&mut self, consent: Consent) {
        self.loss_accepted = Some(consent);
    }

    pub fn begin_split(
        &mut self,
        cx: &Context,
        evidence: Evidence<'_>,
        child: ShardId,
        among: NodeSet,
    ) -> Result<(), SplitRefusal> {
        let order = self.view(cx, evidence, &evidence.all_heard(cx)).order_split(cx.grid(), child, among);
        order.map(|order| self.take_order(order))
    }

    pub fn take_order(&mut self, order: SplitOrder) {
        self.split_order = Some(order);
    }

    /// The arbiter has replied with the configuration that the replica already had, or else has failed.
    pub fn handle_no_change(&mut self, has_replied: bool) {
        self.phase = match self.phase {
            Phase::Confirming { .. } => {
                Phase::Confirming { has_replied: has_replied || Bug::SealWithoutArbiter.is_planted() }
            }
            // Others may have been unable to reach the arbiter too, so they get their time again.
            Phase::Waiting { .. } if !has_replied => Phase::Steady,
            Phase::Swapping => Phase::Steady,
            other => other,
        };
    }

    /// Starts afresh in an epoch with these `members`, which ends the one of `old`.
    ///
    /// The joiners that the epoch was sealed for count as left out even if they no longer seem ready: one that has faltered
    /// does not, and none does once any member has moved on to the new epoch.
    pub fn handle_new_epoch(&mut self, cx: &Context, old: Evidence<'_>, members: ReplicaSet) {
        let expected = old.configuration.member_set() | self.invited(cx) | self.due_joiners(cx, old);
        // A witness is left out whenever it is no longer needed.
        let left_out = (expected.replicas() | self.blamed()) - members;
        self.back_off.note_left_out(cx, left_out, self.slow());
        self.back_off.note_pardoned(cx, self.blamed() & members);
        let Self { back_off, absences, .. } = std::mem::take(self);
        *self = Self { back_off, absences, ..Self::default() };
    }

    /// The joiners that the epoch was sealed for.
    fn invited(&self, cx: &Context) -> ReplicaSet {
        match self.cause {
            Some(Cause { reason: Reason::Joiner(joiners), .. }) => joiners.replicas & cx.known(),
            _ => ReplicaSet::EMPTY,
        }
    }

    /// Those of them that no longer say that they are ready. One whose rounds of fetching are slow says so only now and then,
    /// but needs just one more round now that the log stands still.
    fn faltering(&self, cx: &Context, evidence: Evidence<'_>) -> ReplicaSet {
        let invited = self.invited(cx).replicas().filter(|_| !Bug::DropFalteringJoiner.is_planted());
        evidence.peers.such_that(invited, evidence.configuration.epoch, |report| {
            matches!(report.standing, Standing::Joining { ready: false, .. }) && report.unhealthy.is_none()
        })
    }

    /// Moves on as far as the situation allows.
    pub fn advance(&mut self, cx: &mut Context, situation: Situation<'_>) -> Option<Step> {
        let Situation { evidence, has_member_peer, .. } = situation;
        if evidence.is_outdated() {
            return Some(Step::Read(cx.timing.slot / 2));
        }
        match evidence.own.standing {
            Standing::Open if evidence.own.has_diverged => None,
            Standing::Open => self.watch(cx, situation),
            _ if evidence.own.is_resting => {
                self.phase = Phase::Steady;
                let is_in_touch = situation.arbiter.is_in_touch();
                Some(Step::Read(if is_in_touch { cx.timing.rest_between_reads } else { cx.timing.hung }))
            }
            Standing::Sealed { .. } | Standing::Joining { .. } if cx.is_witness() && !has_member_peer => {
                self.plan_next(cx, evidence);
                Some(Step::Read(cx.timing.stall))
            }
            Standing::Sealed { .. } if !cx.is_witness() => self.propose(cx, situation),
            Standing::Joining { .. } if !has_member_peer && !cx.follows_parent() => {
                self.propose(cx, situation)
            }
            // It proposes nothing, but may be the only one left to tell the operator why nobody does.
            Standing::Empty | Standing::Damaged if !has_member_peer && !cx.follows_parent() => {
                self.plan_next(cx, evidence);
                Some(Step::Read(cx.timing.stall))
            }
            // It may be the last to know. Also, only a replica that is in touch with the arbiter is admitted.
            _ => {
                (self.phase, self.lacked_copies) = (Phase::Steady, false);
                Some(Step::Read(cx.timing.stall))
            }
        }
    }

    /// The phases of an open member.
    fn watch(&mut self, cx: &Context, situation: Situation<'_>) -> Option<Step> {
        let evidence = situation.evidence;
        if let Some(reason) = evidence.sealers(cx) {
            return Some(self.seal(cx, evidence, reason));
        }
        let trouble = (evidence.trouble(cx).filter(|&it| evidence.is_worth_a_seal(cx, it, self.has_stopped)))
            .or(situation.has_closed_ahead.then_some(Reason::ClockSetBack));
        let has_lasted = match self.phase {
            Phase::Watching { since } => cx.since(since) >= evidence.peers.patience_with_trouble(cx),
            phase => matches!(phase, Phase::Confirming { .. }),
        };
        let joiners = Some(self.joiners_worth_a_seal(cx, situation)).filter(|joiners| !joiners.is_empty());
        let split = self.split_order.filter(|it| it.is_open_in(evidence.configuration)).map(Reason::Split);
        let chore = split.or(self.upkeep.1).filter(|_| !self.is_working_off(cx, situation));
        let reason = (evidence.failure(cx).or(trouble.filter(|_| has_lasted)))
            .or(joiners.map(|joiners| Reason::Joiner(cx.names(joiners))))
            .or(situation.has_handed_over.then(|| Reason::Drained(cx.name(cx.me()))))
            .or_else(|| self.sick_members(cx, evidence))
            .or_else(|| self.slow_member(cx, evidence))
            .or(chore);
        self.phase = match (reason, self.phase) {
            (Some(reason), Phase::Confirming { has_replied: true }) => {
                return Some(self.seal(cx, evidence, reason));
            }
            (Some(_), _) => Phase::Confirming { has_replied: false },
            (None, Phase::Watching { .. }) if trouble.is_some() => self.phase,
            (None, _) if trouble.is_some() => Phase::Watching { since: cx.awake },
            (None, _) => Phase::Steady,
        };
        let step = if evidence.will_propose(cx) { Step::Prepare } else { Step::Read };
        reason.map(|_| step(Duration::ZERO))
    }

    /// Whether a seal that is due, but in no hurry, should wait for the ledger. Where there are other replicas, the next epoch frames
    /// its backlog again, and a retry takes several times as long as a new request.
    fn is_working_off(
        &mut self,
        cx: &Context,
        Situation { evidence, has_backlog, .. }: Situation<'_>,
    ) -> bool {
        cx.since(*self.seal_due_at.get_or_insert(cx.awake)) < cx.timing.working_off
            && has_backlog
            && !Bug::SealOverBacklog.is_planted()
            && evidence.configuration.member_set().replicas().len() > 1
    }

    /// Every request waits from the seal until the joiners have the rest of the log, so it picks a moment when that is little.
    fn joiners_worth_a_seal(&mut self, cx: &Context, situation: Situation<'_>) -> ReplicaSet {
        let evidence = situation.evidence;
        let due = self.due_joiners(cx, evidence);
        // A shard that is short of copies answers nothing meanwhile.
        if due.is_empty()
            || matches!(self.phase, Phase::Confirming { .. })
            || !evidence.can_do_without(cx, ReplicaSet::EMPTY)
        {
            return due;
        }
        let waited = cx.since(*self.joiner_due_at.get_or_insert(cx.awake));
        if self.is_working_off(cx, situation) {
            return ReplicaSet::EMPTY;
        }
        let lagging = evidence.peers.such_that(due.replicas(), evidence.configuration.epoch, |report| {
            lag_of(cx, evidence, report) > cx.timing.close_behind
        });
        // One that stutters, or whose datagrams come late, would miss its admission, or soon be evicted again. If members do
        // too, the host is to blame.
        let stuttering = evidence.peers.stuttering(cx) | evidence.peers.delayed_by(cx.timing.late);
        let is_to_blame = (stuttering & evidence.configuration.member_set()).is_empty();
        let due = due - stuttering.replicas().filter(|_| is_to_blame && waited < cx.timing.slow_readmission);
        due.filter(|_| (lagging & due).is_empty() || waited >= cx.timing.closing_in)
    }

    fn due_joiners(&self, cx: &Context, evidence: Evidence<'_>) -> ReplicaSet {
        let Evidence { configuration, .. } = evidence;
        let (members, ready) = (
            configuration.member_set(),
            evidence.ready_joiners(cx) - evidence.successors(cx) - evidence.sick_joiners(cx),
        );
        let is_short = members.len() < configuration.settings.min_copies.into();
        let is_wanted = |it: ReplicaId| {
            let adds_a_copy = || evidence.machines(cx, members.with(it)) > members.len();
            !it.is_witness() || (is_short && adds_a_copy() && self.closes_gap(cx, evidence, it))
        };
        ready.filter(|joiner| !cx.is_witness() && is_wanted(joiner) && self.back_off.has_waited(cx, joiner))
            | self.due_recruits(cx, evidence)
    }

    /// The recruits of a split are admitted into the child all together. The parent needs nothing of them, so it never seals for one that lags.
    fn due_recruits(&self, cx: &Context, evidence: Evidence<'_>) -> ReplicaSet {
        let Evidence { configuration, peers, .. } = evidence;
        let is_due = |it| {
            peers.report(it, configuration.epoch).is_some_and(|report| {
                matches!(report.standing, Standing::Joining { ready: true, .. })
                    && lag_of(cx, evidence, report) <= cx.timing.recruit_lag
            }) && self.back_off.has_waited(cx, it)
        };
        if configuration.splitting.is_none() || !configuration.split_recruits().iter().all(is_due) {
            return ReplicaSet::EMPTY;
        }
        self.view(cx, evidence, &evidence.all_heard(cx)).recruits_for_decision()
    }

    /// No plan names a witness that leaves a gap open (Rule 18), so a seal for it would only bring the same members again.
    fn closes_gap(&self, cx: &Context, evidence: Evidence<'_>, witness: ReplicaId) -> bool {
        let heard = evidence.all_heard(cx);
        let view = self.view(cx, evidence, &heard);
        let gap = view.gap(evidence.configuration.member_set().replicas(), view.committed());
        gap.is_none_or(|gap| heard[&witness].report.log_from <= gap.slot)
            || Bug::SealForUselessWitness.is_planted()
    }

    /// Trouble that strikes every site reaches some verdicts before others, so a failing path must stand out for two periods.
    fn sick_members(&self, cx: &Context, evidence: Evidence<'_>) -> Option<Reason> {
        self.sick_since.filter(|&since| cx.since(since) >= WINDOW * 2)?;
        let sick = evidence.sick(cx) & evidence.configuration.member_set();
        (!sick.is_empty()).then(|| Reason::Slow(cx.names(sick)))
    }

    /// One slow member that a witness can stand in for. A replica whose own link is slow finds the others so, and keeps quiet.
    /// So does one whose own disk is slow, or whose stand-in's is. No plan would name a stand-in that was itself found slow.
    fn slow_member(&self, cx: &Context, evidence: Evidence<'_>) -> Option<Reason> {
        let slow = Reason::Slow(cx.name(self.slowness.slow().iter().next()?));
        let is_prompt =
            |it| evidence.peers.round_trip(it).is_some_and(|(_, queue)| queue < cx.timing.late / 2);
        let stand_ins = evidence.ready_joiners(cx).witnesses() & evidence.peers.with_path(Verdict::Clean..);
        let is_welcome = |it| !self.is_sidelined(cx, it) || Bug::SealForSidelinedStandIn.is_planted();
        let has_stand_in = stand_ins.iter().any(|it| is_prompt(it) && is_welcome(it));
        (has_stand_in && evidence.is_worth_a_seal(cx, slow, self.has_stopped)).then_some(slow)
    }

    fn slow(&self) -> ReplicaSet {
        if let Some(Cause { reason: Reason::Slow(names), .. }) = self.cause {
            names.replicas
        } else {
            ReplicaSet::EMPTY
        }
    }

    /// The replica that a witness has sealed the epoch to replace.
    fn cut_off(&self, cx: &Context, evidence: Evidence<'_>) -> ReplicaSet {
        match self.cause.or_else(|| cause_heard(cx, evidence)).map(|it| it.reason) {
            Some(Reason::CutOff(names)) => names.replicas,
            _ => ReplicaSet::EMPTY,
        }
    }

    fn seal(&mut self, cx: &Context, evidence: Evidence<'_>, reason: Reason) -> Step {
        self.cause = cause_heard(cx, evidence).or(Some(Cause { seen_by: cx.me(), reason }));
        self.repeat_offenders = self.back_off.repeat_offenders(cx, self.blamed());
        self.phase = Phase::Steady;
        Step::Seal(reason)
    }

    fn blamed(&self) -> ReplicaSet {
        self.cause.map_or(ReplicaSet::EMPTY, |cause| cause.reason.blamed())
    }

    /// The phases of a sealed member, and of a joiner in a cold start.
    fn propose(
        &mut self,
        cx: &mut Context,
        Situation { evidence, arbiter, .. }: Situation<'_>,
    ) -> Option<Step> {
        if matches!(self.phase, Phase::Swapping) {
            return None;
        }
        let Some(plan) = self.plan_next(cx, evidence) else { return Some(Step::Read(cx.timing.settle)) };
        if !arbiter.is_in_touch() {
            return Some(Step::Read(Duration::ZERO));
        }
        let since = if let Phase::Waiting { since } = self.phase { since } else { cx.awake };
        if cx.since(since) < self.time_to_wait(cx, evidence, &plan) || !arbiter.is_free() {
            self.phase = Phase::Waiting { since };
            return Some(Step::Read(cx.timing.settle));
        }
        self.phase = Phase::Swapping;
        self.has_proposed_loss |= self.loss_accepted.is_some() && plan.cold;
        let (epoch, members) = (plan.configuration.epoch, cx.names(plan.configuration.member_set()));
        cx.tell(Event::Proposed { epoch, members, cold: plan.cold });
        Some(Step::Swap(Configuration {
            reason: self.explain(cx, evidence, plan.cold),
            ..plan.configuration
        }))
    }

    /// Works out the next epoch, or notes what stands in its way.
    fn plan_next(&mut self, cx: &mut Context, evidence: Evidence<'_>) -> Option<Plan> {
        let planned = self.plan_with_back_off(cx, evidence);
        self.lacked_copies |= matches!(planned, Err(Stuck::TooFewCopies { .. }))
            && !cx.is_witness()
            && !self.only_awaits_seals(cx, evidence);
        self.phase = match (&planned, self.phase) {
            (&Err(why), Phase::Stuck { since, is_reported, .. }) => {
                let is_due = cx.since(since) > cx.timing.hung;
                if is_due && !is_reported {
                    cx.tell(Event::Stuck(why));
                }
                Phase::Stuck { why, since, is_reported: is_due }
            }
            (&Err(why), _) => Phase::Stuck { why, since: cx.awake, is_reported: false },
            (Ok(_), Phase::Stuck { .. }) => Phase::Steady,
            (Ok(_), other) => other,
        };
        planned.ok()
    }

    /// Whether the epoch ends with no failure, and a sound member has yet to seal. A call would only have every standby compete with
    /// the joiners for the last entries, while requests wait.
    fn only_awaits_seals(&self, cx: &Context, evidence: Evidence<'_>) -> bool {
        let Evidence { configuration, peers, .. } = evidence;
        let sealing = peers.such_that(configuration.member_set(), configuration.epoch, |report| {
            matches!(report.standing, Standing::Open | Standing::Sealing) && report.unhealthy.is_none()
        });
        self.cause.is_some_and(|it| it.reason.is_routine())
            && !sealing.is_empty()
            && !evidence.has_quiet_member(cx)
    }

    fn view<'a>(
        &self,
        cx: &Context,
        evidence: Evidence<'a>,
        heard: &'a BTreeMap<ReplicaId, Heard>,
    ) -> View<'a> {
        let reason = self.cause.or_else(|| cause_heard(cx, evidence)).map(|it| it.reason);
        let (overdue, lost) = match reason {
            Some(Reason::Overdue(names)) => (names.replicas, ReplicaSet::EMPTY),
            Some(Reason::GivenUp(names)) => (ReplicaSet::EMPTY, names.replicas),
            _ => (ReplicaSet::EMPTY, ReplicaSet::EMPTY),
        };
        View {
            configuration: evidence.configuration,
            sets: cx.grid().replicas,
            spans_sites: cx.config.tuning.spans_sites(),
            heard,
            shunned: self.repeat_offenders
                | self.slow()
                | self.cut_off(cx, evidence)
                | evidence.sick(cx)
                | self.passed_over,
            overdue: self.absences.overdue() | overdue,
            lost: self.absences.lost() | lost,
            stranded: self.absences.stranded_witnesses(),
            loss_accepted: self.loss_accepted.filter(|_| !self.is_syncing),
            split_order: if let Some(Reason::Split(order)) = reason { Some(order) } else { self.split_order },
        }
    }

    /// An epoch that evicts a replica admits no joiner that has yet to wait out its back-off, unless it cannot do without.
    /// Otherwise two bad replicas would take turns for ever. Nor is a slow one admitted early, just because the epoch ends.
    /// Any other epoch was sealed by a member that thinks the wait is over.
    fn plan_with_back_off(&self, cx: &Context, evidence: Evidence<'_>) -> Result<Plan, Stuck> {
        let mut heard = evidence.all_heard(cx);
        let planned = self.plan_with_enough_copies(cx, evidence, &mut heard)?;
        let evicted = evidence.configuration.member_set() - planned.configuration.member_set();
        let evicts = !evicted.replicas().is_empty() || Bug::BackOffInEveryPlan.is_planted();
        let is_invited = matches!(self.cause, Some(Cause { reason: Reason::Joiner(_), .. }));
        let must_wait = |it| {
            (evicts && !self.back_off.has_waited(cx, it))
                || (!is_invited && self.back_off.is_sidelined(cx, it))
        };
        let waiting: ReplicaSet = heard.keys().copied().filter(|&it| must_wait(it)).collect();
        // Each member forgives a path at a time of its own, so only fresh trouble overrules the one that has sealed for a joiner.
        let pardoned = self.invited(cx) - evidence.peers.with_path(..=Verdict::Failing);
        let waiting = waiting | (evidence.sick(cx) - pardoned);
        if waiting.is_empty() || Bug::AdmitWhileEvicting.is_planted() {
            return Ok(planned);
        }
        for (_, word) in heard.iter_mut().filter(|(node, _)| waiting.contains(**node)) {
            if let Standing::Joining { ready, .. } = &mut word.report.standing {
                *ready = false;
            }
        }
        plan(self.view(cx, evidence, &heard)).or(Ok(planned))
    }

    /// The plan prefers members to joiners, so a member that is heard but hears nobody can crowd out those that could serve.
    /// Any subset of the reports gives a safe plan. So while copies are too few, this forgets the reports of such members, the
    /// one that hears the fewest first. Failing that, it forgets a peer that others do not hear.
    fn plan_with_enough_copies(
        &self,
        cx: &Context,
        evidence: Evidence<'_>,
        heard: &mut BTreeMap<ReplicaId, Heard>,
    ) -> Result<Plan, Stuck> {
        let planned = plan(self.view(cx, evidence, heard));
        let Err(why @ Stuck::TooFewCopies { .. }) = planned else { return planned };
        let members = evidence.configuration.member_set().filter(|_| !Bug::NoSecondChoice.is_planted());
        let (plan, fewer) = (self.plan_without_the_deaf(cx, evidence, members, heard.clone()))
            .or_else(|| {
                members
                    .without(cx.me())
                    .iter()
                    .find_map(|it| self.plan_without(cx, evidence, it, heard.clone()))
            })
            .ok_or(why)?;
        *heard = fewer;
        Ok(plan)
    }

    /// Returns the plan, and the reports that it rests on.
    fn plan_without_the_deaf(
        &self,
        cx: &Context,
        evidence: Evidence<'_>,
        members: ReplicaSet,
        mut heard: BTreeMap<ReplicaId, Heard>,
    ) -> Option<(Plan, BTreeMap<ReplicaId, Heard>)> {
        let awake = evidence.peers.awake().with(cx.me());
        loop {
            let unheard = |(&it, word): (&ReplicaId, &Heard)| ((awake - word.report.hears).len(), it);
            let deaf = heard.iter().map(unheard).filter(|&(count, it)| count > 0 && members.contains(it));
            heard.remove(&deaf.max()?.1);
            if let Some(plan) = plan(self.view(cx, evidence, &heard)).ok().filter(|plan| !plan.cold) {
                return Some((plan, heard));
            }
        }
    }

    /// The same without one `member`, if some node that is awake does not hear it, and the rest can answer.
    fn plan_without(
        &self,
        cx: &Context,
        evidence: Evidence<'_>,
        member: ReplicaId,
        mut heard: BTreeMap<ReplicaId, Heard>,
    ) -> Option<(Plan, BTreeMap<ReplicaId, Heard>)> {
        heard.remove(&member).filter(|_| !Bug::MuteMemberCrowdsOut.is_planted())?;
        heard.values().find(|it| !it.report.is_resting && !it.report.hears.contains(member))?;
        let plan = plan(self.view(cx, evidence, &heard)).ok()?;
        let Configuration { members, settings, .. } = &plan.configuration;
        (!plan.cold && members.len() >= settings.min_copies.into()).then_some((plan, heard))
    }

    /// How long to hope for a better plan than this one.
    fn time_to_wait(&self, cx: &Context, evidence: Evidence<'_>, plan: &Plan) -> Duration {
        let (old, members) = (evidence.configuration.member_set(), plan.configuration.member_set());
        let left_out = old - members - plan.let_go;
        let is_heard =
            !(evidence.peers.alive() & left_out).is_empty() && !Bug::EvictOnFirstReport.is_planted();
        let is_unheard = !(left_out - evidence.own.hears).is_empty() && !plan.cold;
        // A standby that misses the same members is on this side.
        let seconders = (members - old).witnesses().filter(|it| evidence.misses_all(cx, it, left_out));
        let awaited = plan.fetching | self.faltering(cx, evidence);
        let fetching = awaited - evidence.configuration.split_recruits();
        [
            // A standby may know of a commit that the members' disks have lost (Rule 10).
            (plan.cold && evidence.misses_standby(cx), cx.timing.standbys_word),
            (plan.cold && evidence.hears_a_reader(), cx.timing.replace_after.max(cx.timing.stuck_job)),
            // Those that are busy with their disks will be members when they are done.
            (!plan.sealing.is_empty() || (plan.cold && !plan.fetching.is_empty()), cx.timing.hung),
            (!fetching.is_empty(), self.back_off.wait_for(cx, fetching)),
            (awaited != fetching, cx.timing.recruit_wait),
            // A replica that is left out although it is heard may only be a report behind.
            (is_heard, cx.timing.grace),
            // Of two sides of a partition the larger should win the swap, although it may wait for that reason too.
            ((old - left_out).len() + seconders.len() < left_out.len(), cx.timing.head_start),
            // And so should the side that has the routers, even if it waits for a hung disk.
            (is_unheard && evidence.own.may_be_unreachable, cx.timing.give_way),
            (!(members & self.cut_off(cx, evidence)).is_empty(), cx.timing.give_way),
            (evidence.loses_tie(cx, members.witnesses()), cx.timing.tie),
            // Those that are in the plan know best whether they can reach the arbiter.
            (!members.contains(cx.me()), cx.timing.stall),
        ]
        .into_iter()
        .filter_map(|(applies, wait)| applies.then_some(wait))
        .max()
        .unwrap_or_default()
    }

    /// The reason that goes in the configuration, from which even a replica that slept through the change learns it.
    fn explain(&self, cx: &Context, evidence: Evidence<'_>, is_cold: bool) -> String {
        if evidence.configuration.epoch == Epoch(0) {
            return "the cluster started".to_owned();
        }
        let sealed = |Cause { seen_by, reason }| format!("{reason} (seen by {})", cx.name(seen_by));
        let parts = [
            self.cause.or_else(|| cause_heard(cx, evidence)).map(sealed),
            is_cold.then(|| "a cold start, as the shard had no replica that kept running".to_owned()),
            self.loss_accepted.map(|_| "the operator accepted a loss".to_owned()),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
    }
}

/// How far the disk of a joiner with this `report` is behind the commits.
fn lag_of(cx: &Context, evidence: Evidence<'_>, report: &Report) -> Duration {
    let end = report.standing.durable().unwrap_or_default();
    cx.timing.slot
        * u32::try_from(evidence.own.committed.slot.0.saturating_sub(end.slot.0)).unwrap_or(u32::MAX)
}

fn cause_heard(cx: &Context, Evidence { configuration, peers, .. }: Evidence<'_>) -> Option<Cause> {
    let cause_of =
        |peer| peers.report(peer, configuration.epoch)?.cause.filter(|it| cx.known().contains(it.seen_by));
    peers.alive().iter().find_map(cause_of)
}

#[cfg(test)]
mod tests;
