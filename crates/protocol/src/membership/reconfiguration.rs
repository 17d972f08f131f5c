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
//! A seal cannot be undone, so a member confirms first that the arbiter is there.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Epoch, Moment, ReplicaSet};

use crate::context::Context;
use crate::membership::arbiter_client::ArbiterClient;
use crate::membership::back_off::BackOff;
use crate::membership::failure_detector::Evidence;
use crate::membership::peers::Heard;
use crate::membership::plan::{Plan, View, plan};
use crate::membership::recover::Consent;
use crate::transport::datagram::Standing;
use crate::{Cause, Event, Reason, Stuck};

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
    Seal(Reason),
    Swap(Configuration),
}

/// What the state machine is told beyond the [`Evidence`].
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub evidence: Evidence<'a>,
    pub arbiter: &'a ArbiterClient,
    /// Whether some peer that it can talk with is a member.
    pub has_member_peer: bool,
    /// Whether it is draining, and its routers have moved.
    pub has_handed_over: bool,

    /// Whether its slot clock has been set back behind slots that it has closed.
    pub has_closed_ahead: bool,
}

#[derive(Default)]
pub struct Reconfiguration {
    phase: Phase,
    /// What made this member seal.
    cause: Option<Cause>,
    /// The members that it blamed for that, and for the end of the epoch before too.
    repeat_offenders: ReplicaSet,
    loss_accepted: Option<Consent>,
    back_off: BackOff,
}

impl Reconfiguration {
    pub fn cause(&self) -> Option<Cause> {
        self.cause
    }

    pub fn stuck(&self) -> Option<Stuck> {
        if let Phase::Stuck { why, .. } = self.phase { Some(why) } else { None }
    }

    pub fn accept_loss(&mut self, consent: Consent) {
        self.loss_accepted = Some(consent);
    }

    /// The arbiter has replied with the configuration that the replica already had, or else has failed.
    pub fn handle_no_change(&mut self, has_replied: bool) {
        self.phase = match self.phase {
            Phase::Confirming { .. } => Phase::Confirming { has_replied },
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
        let invited = match self.cause {
            Some(Cause { reason: Reason::Joiner(joiners), .. }) => joiners.replicas & cx.replicas(),
            _ => ReplicaSet::EMPTY,
        };
        let expected = old.configuration.member_set() | invited | self.due_joiners(cx, old);
        self.back_off.note_left_out(cx, expected - members);
        self.back_off.note_pardoned(cx, self.blamed() & members);
        *self = Self { back_off: std::mem::take(&mut self.back_off), ..Self::default() };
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
            Standing::Sealed { .. } => self.propose(cx, situation),
            Standing::Joining { .. } if !has_member_peer => self.propose(cx, situation),
            // It proposes nothing, but may be the only one left to tell the operator why nobody does.
            Standing::Empty if !has_member_peer => {
                self.plan_next(cx, evidence);
                Some(Step::Read(cx.timing.stall))
            }
            // It may be the last to know. Also, only a replica that is in touch with the arbiter is admitted.
            _ => {
                self.phase = Phase::Steady;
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
        let trouble = evidence.trouble(cx).or(situation.has_closed_ahead.then_some(Reason::ClockSetBack));
        let has_lasted = match self.phase {
            Phase::Watching { since } => cx.since(since) >= cx.timing.settle,
            phase => matches!(phase, Phase::Confirming { .. }),
        };
        let joiners = Some(self.due_joiners(cx, evidence)).filter(|joiners| !joiners.is_empty());
        let reason = (evidence.failure(cx).or(trouble.filter(|_| has_lasted)))
            .or(joiners.map(|joiners| Reason::Joiner(cx.names(joiners))))
            .or(situation.has_handed_over.then(|| Reason::Drained(cx.name(cx.me()))));
        self.phase = match (reason, self.phase) {
            (Some(reason), Phase::Confirming { has_replied: true }) => {
                return Some(self.seal(cx, evidence, reason));
            }
            (Some(_), _) => Phase::Confirming { has_replied: false },
            (None, Phase::Watching { .. }) if trouble.is_some() => self.phase,
            (None, _) if trouble.is_some() => Phase::Watching { since: cx.awake },
            (None, _) => Phase::Steady,
        };
        reason.map(|_| Step::Read(cx.timing.slot))
    }

    fn due_joiners(&self, cx: &Context, evidence: Evidence<'_>) -> ReplicaSet {
        evidence.ready_joiners(cx).filter(|joiner| self.back_off.has_waited(cx, joiner))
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

    /// An epoch that evicts a member admits no joiner that has yet to wait out its back-off. Otherwise two bad
    /// replicas would take turns for ever. Any other epoch was sealed by a member that thinks the wait is over.
    fn plan_with_back_off(
        &self,
        cx: &Context,
        Evidence { configuration, peers, own }: Evidence<'_>,
    ) -> Result<Plan, Stuck> {
        let own = Heard { incarnation: cx.incarnation, epoch: configuration.epoch, report: *own };
        let word_of = |replica| if replica == cx.me() { Some(own) } else { peers.heard(replica).copied() };
        let mut heard: Vec<_> = cx.replicas().iter().map(word_of).collect();
        let plan_from = |heard: &[_]| plan(View { configuration, heard, loss_accepted: self.loss_accepted });
        let mut planned = plan_from(&heard)?;
        if !self.repeat_offenders.is_empty() {
            // Any subset of the reports gives a safe plan, but the offender may be the only one that has sealed.
            let others: Vec<_> = cx
                .replicas()
                .iter()
                .map(|it| word_of(it).filter(|_| !self.repeat_offenders.contains(it)))
                .collect();
            if let Ok(without) = plan_from(&others)
                && !without.cold
            {
                (planned, heard) = (without, others);
            }
        }
        let evicts = !(configuration.member_set() - planned.configuration.member_set()).is_empty();
        if (!evicts && !Bug::BackOffInEveryPlan.is_planted()) || Bug::AdmitWhileEvicting.is_planted() {
            return Ok(planned);
        }
        for replica in cx.replicas().filter(|replica| !self.back_off.has_waited(cx, replica)).iter() {
            if let Some(Standing::Joining { ready, .. }) =
                heard[replica.index()].as_mut().map(|it| &mut it.report.standing)
            {
                *ready = false;
            }
        }
        plan_from(&heard)
    }

    /// How long to hope for a better plan than this one.
    fn time_to_wait(&self, cx: &Context, evidence: Evidence<'_>, plan: &Plan) -> Duration {
        let (old, members) = (evidence.configuration.member_set(), plan.configuration.member_set());
        let left_out = old - members - plan.drained;
        let is_heard =
            !(evidence.peers.alive() & left_out).is_empty() && !Bug::EvictOnFirstReport.is_planted();
        let is_unheard = !(left_out - evidence.own.hears).is_empty() && !plan.cold;
        [
            // Those that are busy with their disks will be members when they are done.
            (!plan.sealing.is_empty() || (plan.cold && !plan.fetching.is_empty()), cx.timing.hung),
            (!plan.fetching.is_empty(), self.back_off.wait_for(cx, plan.fetching)),
            // A replica that is left out although it is heard may only be a report behind.
            (is_heard, cx.timing.grace),
            // Of two sides of a partition the larger should win the swap, although it may wait for that reason too.
            (2 * (members & old).len() < old.len(), cx.timing.head_start),
            // And so should the side that has the routers, even if it waits for a hung disk.
            (is_unheard && evidence.own.may_be_unreachable, cx.timing.hung + cx.timing.stall),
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

fn cause_heard(cx: &Context, Evidence { configuration, peers, .. }: Evidence<'_>) -> Option<Cause> {
    let cause_of =
        |peer| peers.report(peer, configuration.epoch)?.cause.filter(|it| cx.replicas().contains(it.seen_by));
    cx.others().iter().find_map(cause_of)
}

#[cfg(test)]
mod tests;
