//! From one epoch to the next: suspect, reach the arbiter, seal, propose, and take up whichever record won.

use std::time::Duration;

use wire::planted::Bug;
use wire::{ArbiterReply, ArbiterRequest, Epoch, Grid, Moment, NodeSet, Record, ShardId, ShardSet};

use super::{Holding, Node, Role};
use crate::context::Context;
use crate::datagram::Standing;
use crate::join::CatchUp;
use crate::open::OpenEpoch;
use crate::peers::Heard;
use crate::plan::{Plan, View, plan};
use crate::watch::{Scene, Watch};
use crate::{Cause, Drain, Event, Fatal, Now, Reason, Stuck};

/// The head start that a majority gets. It has to cover a slow seal, which takes no longer if slots are long, and
/// every request waits for it when the majority is really gone.
const HEAD_START: Duration = Duration::from_millis(25);

/// How far the next epoch has come.
#[derive(Default)]
pub struct Succession {
    /// What made this node seal.
    pub cause: Option<Cause>,
    /// Since when this node could have proposed it.
    possible_since: Option<Moment>,
    /// What stands in the way, and since when.
    stuck: Option<(Stuck, Moment)>,
    has_told: bool,
    loss_accepted: Vec<ShardId>,
}

impl Succession {
    pub fn stuck(&self) -> Option<Stuck> {
        self.stuck.map(|(stuck, _)| stuck)
    }
}

impl Node {
    /// The operator's word that `shard` may leave `epoch` without its missing copies (Rule 10).
    pub fn accept_loss(&mut self, epoch: Epoch, shard: ShardId) {
        if epoch == self.epoch() && !self.succession.loss_accepted.contains(&shard) {
            self.succession.loss_accepted.push(shard);
            self.cx.tell(Event::LossAccepted { shard });
        }
    }

    /// Takes the reply to an [`Action::Arbiter`](crate::Action::Arbiter).
    pub fn handle_arbiter(&mut self, now: Now, reply: ArbiterReply) {
        self.observe(now);
        if let ArbiterReply::Current { record, .. } = &reply
            && let Err(why) = self.check_record(record)
        {
            return self.cx.stop(why);
        }
        match self.liaison.handle_reply(&mut self.cx, now, self.record.as_ref(), reply) {
            Some(record) if self.record.as_ref().is_none_or(|known| record.epoch > known.epoch) => {
                self.adopt(now, record)
            }
            // A seal cannot be undone, so a node starts one only now that it knows the arbiter to be there.
            Some(_) => {
                self.refresh_report();
                if let Some(reason) = self.reason_to_seal(now) {
                    self.seal(reason);
                }
            }
            None => self.succession.possible_since = None,
        }
    }

    fn check_record(&self, record: &Record) -> Result<(), Fatal> {
        let config = &self.cx.config;
        let shards = usize::from(config.grid.shards);
        // Only a member must know all the others. A replica may have been added or removed while it was away.
        let is_named = record.names(config.me, self.cx.incarnation);
        let nodes = if is_named { config.grid.size() } else { Grid::MAX_NODES };
        let what = if record.cluster != config.cluster {
            format!("another cluster ID ({})", record.cluster)
        } else if record.settings != config.settings {
            format!("other settings ({:?})", record.settings)
        } else if record.members.keys().any(|node| node.index() >= nodes)
            || record.ended.iter().any(|ended| ended.cuts.len() != shards)
        {
            "other nodes".to_owned()
        } else if !record.is_plausible() {
            return Err(Fatal::ImplausibleRecord { epoch: record.epoch });
        } else {
            return Ok(());
        };
        Err(Fatal::ForeignRecord { epoch: record.epoch, what })
    }

    /// After recovery: goes on under the newer of the disk's record and the arbiter's.
    pub(super) fn resume(&mut self, now: Now, on_disk: Option<Record>) {
        if let Some(Err(why)) = on_disk.as_ref().map(|record| self.check_record(record)) {
            return self.cx.stop(why);
        }
        let Some(record) = on_disk.into_iter().chain(self.record.clone()).max_by_key(|record| record.epoch)
        else {
            return;
        };
        if let Some(&old) =
            record.members.get(&self.cx.me()).filter(|_| Bug::RestartKeepsMembership.is_planted())
        {
            self.cx.incarnation = old;
        }
        self.adopt(now, record);
    }

    /// Takes up a record: as a member if it names this very incarnation, and otherwise as a joiner.
    fn adopt(&mut self, now: Now, record: Record) {
        let is_named = record.names(self.cx.me(), self.cx.incarnation);
        // The record may have been on its way for a whole outage, and the slots since its first are then past.
        self.clock.set(
            now,
            if is_named { self.agreed_time(now).max(record.first_time) } else { record.first_time },
        );
        let (cx, members) = (&mut self.cx, record.member_set());
        if let Some(old) = self.record.as_ref().filter(|old| old.epoch < record.epoch) {
            let scene = Scene { record: old, peers: &self.peers, own: &self.report, time_is_behind: false };
            self.watch.handle_new_epoch(cx, scene, self.succession.cause.map(|cause| cause.reason), members);
            self.succession = Succession::default();
            if record.members.iter().any(|(&node, &incarnation)| !old.names(node, incarnation)) {
                self.last_admission = cx.awake;
            }
        }
        if record.epoch > self.record.as_ref().map_or(Epoch(0), |old| old.epoch) {
            let reason = record.reason.clone();
            cx.tell(Event::Adopted { epoch: record.epoch, members: cx.names(members), reason });
        }
        self.served_shards = ShardSet::EMPTY;
        if let Holding::Copy(copy, role) = &mut self.holding {
            let trimmed =
                if !is_named && Bug::NoTrimming.is_planted() { Ok(()) } else { copy.trim(cx, &record) };
            let (epoch, names) = (record.epoch, cx.names(members));
            match (trimmed, &mut *role) {
                (Err(why), _) => cx.stop(why),
                _ if is_named && copy.held() != record.last_cut(cx.shard()) => {
                    cx.stop(Fatal::Forked { slot: copy.held().slot });
                }
                _ if is_named => {
                    cx.tell(Event::Began { epoch, members: names });
                    *role = Role::Open(OpenEpoch::new(cx, &record));
                    self.lane.take_back_frames(cx);
                    self.lane.share_frames_among(cx, members);
                    let has_copies = |shard| {
                        (members & cx.grid().copies_of(shard)).len() >= record.settings.min_copies.into()
                    };
                    self.served_shards = cx.grid().shards_where(has_copies) - self.diverged;
                    (self.whole_at, self.next_tick) = (cx.awake, now.monotonic);
                    self.drain.iter_mut().for_each(|(_, since)| *since = cx.awake);
                }
                (_, Role::Joiner(catch_up)) => catch_up.handle_new_epoch(copy),
                _ => {
                    if let Some((Drain::Leaving, _)) = self.drain {
                        cx.tell(Event::Drained { epoch, members: names });
                    } else {
                        cx.counters.evictions += 1;
                        cx.tell(Event::Evicted { epoch, members: names });
                    }
                    *role = Role::Joiner(CatchUp::new(cx, None));
                }
            }
        }
        for shard in cx.grid().shard_ids().filter(|&shard| !self.served_shards.contains(shard)) {
            self.lane.give_up(shard);
        }
        self.record = Some(record);
        self.refresh_report();
    }

    fn seal(&mut self, reason: Reason) {
        let (epoch, heard) = (self.epoch(), self.cause_heard());
        let Holding::Copy(copy, role @ Role::Open(_)) = &mut self.holding else { return };
        *role = Role::Sealed;
        copy.seal(epoch);
        self.succession.cause = heard.or(Some(Cause { seen_by: self.cx.me(), reason }));
        self.cx.counters.seals += 1;
        self.cx.tell(Event::Sealed { epoch, reason });
        self.refresh_report();
    }

    fn cause_heard(&self) -> Option<Cause> {
        self.cx.others().iter().find_map(|node| self.peers.report(node, self.epoch())?.cause)
    }

    /// The reason that goes in the record, from which even a node that slept through the change learns it.
    fn explain(&self, plan: &Plan) -> String {
        if self.epoch() == Epoch(0) {
            return "the cluster started".to_owned();
        }
        let cause = self.succession.cause.or_else(|| self.cause_heard());
        let sealed = |Cause { seen_by, reason }| format!("{reason} (seen by {})", self.cx.name(seen_by));
        let parts = [
            cause.map(sealed),
            plan.cold.then(|| "a cold start, as a shard had no copy that kept running".to_owned()),
            (!self.succession.loss_accepted.is_empty()).then(|| "the operator accepted a loss".to_owned()),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
    }

    fn reason_to_seal(&mut self, now: Now) -> Option<Reason> {
        if self.report.standing != Standing::Open || !self.diverged.is_empty() {
            return None;
        }
        let time_is_behind = self.time_is_behind(now);
        let scene =
            Scene { record: self.record.as_ref()?, peers: &self.peers, own: &self.report, time_is_behind };
        if scene.failure(&self.cx).is_none() {
            self.whole_at = self.cx.awake;
        }
        let drained = self.has_handed_over().then(|| Reason::Drained(self.cx.name(self.cx.me())));
        self.watch.reason_to_seal(&self.cx, scene).or(drained)
    }

    /// Decides whether to read the record, seal, or propose.
    pub(super) fn mind_membership(&mut self, now: Now, is_tick: bool) {
        let limits = self.cx.limits;
        let Some(record) = &self.record else { return self.liaison.read(&mut self.cx, limits.settle) };
        let is_ahead = |node| self.peers.heard(node).is_some_and(|heard| heard.epoch > record.epoch);
        if self.peers.alive().iter().any(is_ahead) {
            return self.liaison.read(&mut self.cx, limits.slot / 2);
        }
        let scene = Scene { record, peers: &self.peers, own: &self.report, time_is_behind: false };
        match self.report.standing {
            Standing::Open => {
                if let Some(sealers) = scene.sealers(&self.cx).filter(|_| self.diverged.is_empty()) {
                    self.seal(Reason::Heard(self.cx.names(sealers)));
                } else if is_tick && self.reason_to_seal(now).is_some() {
                    self.liaison.read(&mut self.cx, limits.slot);
                }
            }
            Standing::Sealed { .. } => self.propose(now),
            Standing::Joining { .. } if self.member_sources().is_empty() => self.propose(now),
            // It proposes nothing, but may be the only one left to tell the operator why nobody does.
            Standing::Bare if self.member_sources().is_empty() => {
                self.plan_next(now);
                self.liaison.read(&mut self.cx, limits.settle * 2);
            }
            // It may be the last to know. Also, only a node that is in touch with the arbiter is admitted.
            _ => {
                (self.succession.stuck, self.succession.possible_since) = (None, None);
                self.liaison.read(&mut self.cx, limits.settle * 2);
            }
        }
    }

    /// Works out the next epoch, or notes what stands in its way.
    fn plan_next(&mut self, now: Now) -> Option<Plan> {
        let record = self.record.as_ref()?;
        let own = Heard { incarnation: self.cx.incarnation, epoch: record.epoch, report: self.report };
        let word_of = |node| if node == self.cx.me() { Some(own) } else { self.peers.heard(node).copied() };
        let heard: Vec<_> = self.cx.grid().nodes().iter().map(word_of).collect();
        let view = View {
            grid: self.cx.grid(),
            record,
            heard: &heard,
            loss_accepted: &self.succession.loss_accepted,
            time: self.agreed_time(now),
        };

        let planned = self.plan_with_back_off(view);
        let (cx, succession) = (&mut self.cx, &mut self.succession);
        let since = succession.stuck.map_or(cx.awake, |(_, since)| since);
        succession.stuck = planned.as_ref().err().map(|&stuck| (stuck, since));
        if let Err(stuck) = planned {
            succession.possible_since = None;
            if cx.since(since) > cx.limits.hung && !std::mem::replace(&mut succession.has_told, true) {
                cx.tell(Event::Stuck(stuck));
            }
        }
        planned.ok()
    }

    fn propose(&mut self, now: Now) {
        let planned = self.plan_next(now);
        let (cx, succession) = (&mut self.cx, &mut self.succession);
        match planned.zip(self.record.as_ref()) {
            Some((plan, record)) if self.liaison.is_in_touch() => {
                let waited = cx.since(*succession.possible_since.get_or_insert(cx.awake));
                if waited >= Self::patience(cx, &self.watch, self.peers.alive(), record, &plan)
                    && self.liaison.is_free()
                {
                    let (epoch, members) = (plan.record.epoch, cx.names(plan.record.member_set()));
                    cx.tell(Event::Proposed { epoch, members, cold: plan.cold });
                    let proposal = Record { reason: self.explain(&plan), ..plan.record };
                    return self.liaison.ask(&mut self.cx, ArbiterRequest::Swap(proposal));
                }
            }
            Some(_) => return self.liaison.read(cx, Duration::ZERO),
            None => {}
        }
        self.liaison.read(cx, cx.limits.settle);
    }

    /// An epoch that evicts a member admits no joiner that has yet to wait out its back-off. Otherwise two bad
    /// nodes would take turns for ever. Any other epoch was sealed by a member that thinks the wait is over.
    fn plan_with_back_off(&self, view: View<'_>) -> Result<Plan, Stuck> {
        let planned = plan(view)?;
        if (view.record.member_set() - planned.record.member_set()).is_empty() {
            return Ok(planned);
        }
        let mut heard = view.heard.to_vec();
        for node in view.grid.nodes().filter(|node| !self.watch.has_waited(&self.cx, node)).iter() {
            if let Some(Standing::Joining { ready, .. }) =
                heard[node.index()].as_mut().map(|it| &mut it.report.standing)
            {
                *ready = false;
            }
        }
        plan(View { heard: &heard, ..view })
    }

    /// How long to hope for a better plan than this one.
    fn patience(cx: &Context, watch: &Watch, alive: NodeSet, old: &Record, plan: &Plan) -> Duration {
        let (limits, members) = (cx.limits, plan.record.member_set());
        let is_minority = 2 * (members & old.member_set()).len() < old.members.len();
        let head_start = HEAD_START.clamp(limits.slot * 10, limits.settle / 2);
        let unless_empty = |nodes: NodeSet, wait| if nodes.is_empty() { Duration::ZERO } else { wait };
        [
            unless_empty(plan.sealing, limits.hung),
            unless_empty(
                plan.fetching,
                if plan.cold { limits.hung } else { watch.patience_for(cx, plan.fetching) },
            ),
            unless_empty(plan.asking, limits.settle),
            // A node that goes deaf misses the others one by one. Its first report would blame a healthy one.
            unless_empty(
                (alive & old.member_set()) - members - plan.drained,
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
}
