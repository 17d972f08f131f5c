//! Proposing the next epoch. [`plan`] says what is safe to propose, and this file only chooses the moment.

use std::time::Duration;

use types::planted::Bug;
use types::{ArbiterRequest, Configuration, Epoch, Moment, NodeSet};

use super::Node;
use crate::context::Context;
use crate::membership::failure_detector::FailureDetector;
use crate::membership::peers::Heard;
use crate::membership::plan::{Plan, View, plan};
use crate::recover::{Consent, Testimony};
use crate::transport::datagram::Standing;
use crate::{Cause, Event, Now, Stuck};

/// The head start that a majority gets. It has to cover a slow seal, which takes no longer if slots are long, and
/// every request waits for it when the majority is really gone.
const HEAD_START: Duration = Duration::from_millis(25);

/// How far the next epoch has come.
#[derive(Default)]
pub struct Reconfiguration {
    /// What made this node seal.
    pub cause: Option<Cause>,
    /// Since when this node could have proposed it.
    possible_since: Option<Moment>,
    /// What stands in the way, and since when.
    stuck: Option<(Stuck, Moment)>,
    has_told: bool,
    loss_accepted: Vec<Consent>,
}

impl Reconfiguration {
    pub fn stuck(&self) -> Option<Stuck> {
        self.stuck.map(|(stuck, _)| stuck)
    }

    /// The next plan has to wait its turn from the start.
    pub fn wait_afresh(&mut self) {
        self.possible_since = None;
    }

    /// For a node that leaves the proposing to others.
    pub fn stand_by(&mut self) {
        (self.stuck, self.possible_since) = (None, None);
    }
}

impl Node {
    /// What the node knows, for an operator who is about to [`recover`](crate::recover) from a disaster.
    ///
    /// The node discards the arbiter's reply to the request that is in flight. That could otherwise bring it a
    /// configuration which the arbiter has since lost, after the operator has been told that no node has it.
    pub fn testify(&mut self) -> Testimony {
        self.arbiter_client.discard_next_reply();
        self.refresh_report();
        Testimony {
            configuration: self.configuration.clone(),
            has_read_arbiter: self.arbiter_client.has_seen_configuration(),
            standing: self.report.standing,
            stuck: self.reconfiguration.stuck(),
        }
    }

    /// Takes the operator's leave for a shard to go on without its missing replicas, in place of any earlier one.
    pub fn accept_loss(&mut self, consent: Consent) {
        let accepted = &mut self.reconfiguration.loss_accepted;
        if self.configuration.as_ref().is_some_and(|it| it.epoch == consent.epoch)
            && !accepted.contains(&consent)
        {
            accepted.retain(|earlier| earlier.shard != consent.shard);
            accepted.push(consent);
            self.cx.tell(Event::LossAccepted { shard: consent.shard });
        }
    }

    /// Works out the next epoch, or notes what stands in its way.
    pub(super) fn plan_next(&mut self, now: Now) -> Option<Plan> {
        let configuration = self.configuration.as_ref()?;
        let own = Heard { incarnation: self.cx.incarnation, epoch: configuration.epoch, report: self.report };
        let word_of = |node| if node == self.cx.me() { Some(own) } else { self.peers.heard(node).copied() };
        let heard: Vec<_> = self.cx.grid().nodes().iter().map(word_of).collect();
        let view = View {
            grid: self.cx.grid(),
            configuration,
            heard: &heard,
            loss_accepted: &self.reconfiguration.loss_accepted,
            time: self.proposed_time(now),
        };

        let planned = self.plan_with_back_off(view).and_then(|plan| {
            let is_allowed =
                self.is_within_limit(plan.configuration.first_time) || Bug::TrustOneClock.is_planted();
            if is_allowed { Ok(plan) } else { Err(Stuck::TimeAhead) }
        });
        let (cx, reconfiguration) = (&mut self.cx, &mut self.reconfiguration);
        let since = reconfiguration.stuck.map_or(cx.awake, |(_, since)| since);
        reconfiguration.stuck = planned.as_ref().err().map(|&stuck| (stuck, since));
        if let Err(stuck) = planned {
            reconfiguration.possible_since = None;
            if cx.since(since) > cx.limits.hung && !std::mem::replace(&mut reconfiguration.has_told, true) {
                cx.tell(Event::Stuck(stuck));
            }
        }
        planned.ok()
    }

    pub(super) fn propose(&mut self, now: Now) {
        let planned = self.plan_next(now);
        let (cx, reconfiguration) = (&mut self.cx, &mut self.reconfiguration);
        match planned.zip(self.configuration.as_ref()) {
            Some((plan, configuration)) if self.arbiter_client.is_in_touch() => {
                let waited = cx.since(*reconfiguration.possible_since.get_or_insert(cx.awake));
                if waited
                    >= Self::patience(cx, &self.failure_detector, self.peers.alive(), configuration, &plan)
                    && self.arbiter_client.is_free()
                {
                    let (epoch, members) =
                        (plan.configuration.epoch, cx.names(plan.configuration.member_set()));
                    cx.tell(Event::Proposed { epoch, members, cold: plan.cold });
                    let proposal = Configuration { reason: self.explain(&plan), ..plan.configuration };
                    return self.arbiter_client.ask(&mut self.cx, ArbiterRequest::Swap(proposal));
                }
            }
            Some(_) => return self.arbiter_client.read(cx, Duration::ZERO),
            None => {}
        }
        self.arbiter_client.read(cx, cx.limits.settle);
    }

    /// An epoch that evicts a member admits no joiner that has yet to wait out its back-off. Otherwise two bad
    /// nodes would take turns for ever. Any other epoch was sealed by a member that thinks the wait is over.
    fn plan_with_back_off(&self, view: View<'_>) -> Result<Plan, Stuck> {
        let planned = plan(view)?;
        let evicts = !(view.configuration.member_set() - planned.configuration.member_set()).is_empty();
        if (!evicts && !Bug::BackOffInEveryPlan.is_planted()) || Bug::AdmitWhileEvicting.is_planted() {
            return Ok(planned);
        }
        let mut heard = view.heard.to_vec();
        for node in view.grid.nodes().filter(|node| !self.failure_detector.has_waited(&self.cx, node)).iter()
        {
            if let Some(Standing::Joining { ready, .. }) =
                heard[node.index()].as_mut().map(|it| &mut it.report.standing)
            {
                *ready = false;
            }
        }
        plan(View { heard: &heard, ..view })
    }

    /// How long to hope for a better plan than this one.
    fn patience(
        cx: &Context,
        failure_detector: &FailureDetector,
        alive: NodeSet,
        old: &Configuration,
        plan: &Plan,
    ) -> Duration {
        let (limits, members) = (cx.limits, plan.configuration.member_set());
        let is_minority = 2 * (members & old.member_set()).len() < old.members.len();
        let head_start = HEAD_START.clamp(limits.slot * 10, limits.settle / 2);
        let unless_empty = |nodes: NodeSet, wait| if nodes.is_empty() { Duration::ZERO } else { wait };
        [
            unless_empty(plan.sealing, limits.hung),
            unless_empty(
                plan.fetching,
                if plan.cold { limits.hung } else { failure_detector.patience_for(cx, plan.fetching) },
            ),
            unless_empty(plan.asking, limits.settle),
            // A node that goes partitioned one way misses the others one by one. Its first report would blame a
            // healthy one.
            unless_empty(
                ((alive & old.member_set()) - members - plan.drained)
                    .filter(|_| !Bug::EvictOnFirstReport.is_planted()),
                limits.slot * (cx.config.tuning.loss_bound + 2),
            ),
            // If there is a larger side, it should win the swap.
            if is_minority { head_start } else { Duration::ZERO },
            // Those that are in it know best whether they can reach the arbiter.
            unless_empty(NodeSet::only(cx.me()) - members, limits.settle * 2),
        ]
        .into_iter()
        .max()
        .unwrap_or_default()
    }

    /// The reason that goes in the configuration, from which even a node that slept through the change learns it.
    fn explain(&self, plan: &Plan) -> String {
        if self.epoch() == Epoch(0) {
            return "the cluster started".to_owned();
        }
        let cause = self.reconfiguration.cause.or_else(|| self.cause_heard());
        let sealed = |Cause { seen_by, reason }| format!("{reason} (seen by {})", self.cx.name(seen_by));
        let parts = [
            cause.map(sealed),
            plan.cold.then(|| "a cold start, as a shard had no replica that kept running".to_owned()),
            (!self.reconfiguration.loss_accepted.is_empty())
                .then(|| "the operator accepted a loss".to_owned()),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
    }
}
