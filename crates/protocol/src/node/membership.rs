//! Carrying out what [`reconfiguration`](crate::membership::reconfiguration) decides, and taking up whichever
//! configuration has won.

use types::planted::Bug;
use types::{ArbiterReply, Configuration, Epoch, Point, ReplicaId, ReplicaSet, Versions};

use super::{LocalCopy, Node, Role, ShardState};
use crate::clock::Timekeeper;
use crate::context::Context;
use crate::membership::failure_detector::Evidence;
use crate::membership::reconfiguration::{Situation, Step};
use crate::membership::recover::{Consent, Testimony};
use crate::ordering::open::OpenEpoch;
use crate::recovery::join::CatchUp;
use crate::transport::datagram::{Report, Standing};
use crate::{Drain, Event, Fatal, Now, Reason, Stuck, Unhealthy};

impl Node {
    /// Takes the reply to an [`Action::Arbiter`](crate::Action::Arbiter).
    pub fn handle_arbiter(&mut self, now: Now, reply: ArbiterReply) {
        self.observe(now);
        if let ArbiterReply::Current { mark, .. } = reply {
            self.with_timekeeper(now, |timekeeper, hearing| timekeeper.slots.hear_mark(hearing, mark));
        }
        let Some(reply) = self.look_through_parent(now, reply) else { return };
        if let ArbiterReply::Current { configuration, .. } = &reply
            && let Err(why) = self.check_configuration(configuration)
        {
            return self.cx.stop(why);
        }
        if let (ArbiterReply::Current { configuration, .. }, Some(own)) = (&reply, &self.configuration)
            && own.is_at_odds_with(configuration)
        {
            self.leave_history(own.epoch, configuration.epoch);
            if self.cx.stopped {
                return;
            }
        }
        if let ArbiterReply::Current { version_in_use, .. } = reply {
            self.report.version = self.report.version.max(version_in_use.min(Versions::CURRENT.newest));
        }
        let configuration =
            self.arbiter_client.handle_reply(&mut self.cx, now, self.configuration.as_ref(), reply);
        self.with_timekeeper(now, Timekeeper::hear_wall_clocks);
        match configuration {
            Some(configuration)
                if self.configuration.as_ref().is_none_or(|known| configuration.epoch > known.epoch) =>
            {
                self.adopt(now, configuration)
            }
            known => {
                self.reconfiguration.handle_no_change(known.is_some() && self.arbiter_client.is_in_touch())
            }
        }
    }

    pub(super) fn check_configuration(&self, configuration: &Configuration) -> Result<(), Fatal> {
        let config = &self.cx.config;
        // Only a member must know all the others. A replica set may have been added or removed while it was away.
        let is_named = configuration.names(self.cx.me(), self.cx.incarnation);
        let names_a_stranger = is_named && !(configuration.member_set() - self.cx.known()).is_empty();
        let may_be_parents = self.cx.grid().is_child(self.shard()) && !self.cx.is_witness();
        let what = if configuration.cluster != config.cluster {
            format!("another cluster ID ({})", configuration.cluster)
        } else if !configuration.settings.agree_with(&config.settings) {
            format!("other settings ({:?})", configuration.settings)
        } else if names_a_stranger || (configuration.shard != self.shard() && !may_be_parents) {
            "other nodes".to_owned()
        } else if let Err(why) = Versions::CURRENT.expect(configuration.version.once_migrated()) {
            return Err(Fatal::WrongRelease(why));
        } else if !configuration.is_plausible() {
            return Err(Fatal::ImplausibleConfiguration { epoch: configuration.epoch });
        } else {
            return Ok(());
        };
        Err(Fatal::ForeignConfiguration { epoch: configuration.epoch, what })
    }

    /// After recovery: goes on under the newer of the disk's configuration and the arbiter's.
    pub(super) fn resume(&mut self, now: Now, on_disk: Option<Configuration>) {
        if let Some(Err(why)) = on_disk.as_ref().map(|configuration| self.check_configuration(configuration))
        {
            return self.cx.stop(why);
        }
        let shown = self.configuration.clone();
        if let (Some(own), Some(shown)) = (&on_disk, &shown)
            && own.is_at_odds_with(shown)
        {
            return self.leave_history(own.epoch, shown.epoch);
        }
        let Some(configuration) =
            on_disk.into_iter().chain(shown).max_by_key(|configuration| configuration.epoch)
        else {
            return;
        };
        if let Some(&old) =
            configuration.members.get(&self.cx.me()).filter(|_| Bug::RestartKeepsMembership.is_planted())
        {
            self.cx.incarnation = old;
        }
        self.adopt(now, configuration);
    }

    /// Takes up a configuration: as a member if it names this very incarnation, and otherwise as a joiner.
    pub(super) fn adopt(&mut self, now: Now, configuration: Configuration) {
        assert!(configuration.epoch >= self.epoch(), "a node never goes back to an earlier epoch (Rule 7)");
        let was_member = matches!(self.shard_state, ShardState::Loaded(_, Role::Open(_) | Role::Sealed));
        assert!(
            configuration.epoch > self.epoch() || !was_member,
            "a member never begins its epoch again (Rule 7)"
        );
        if self
            .shard_state
            .replica_mut()
            .is_some_and(|replica| replica.ledger.hash_key() != configuration.hash_key)
        {
            return self.cx.stop(Fatal::OtherHashKey { epoch: configuration.epoch });
        }
        self.follow_shard_of(&configuration);
        let is_named = configuration.names(self.cx.me(), self.cx.incarnation);
        if configuration.epoch > self.epoch() {
            self.note_new_epoch(&configuration);
            self.heard_committed = Point::default();
        }
        self.is_early = is_named && configuration.needs_fence();
        self.cx.count_replicas(Some(&configuration));
        let mut has_begun = false;
        if let ShardState::Loaded(copy, _) = &mut self.shard_state {
            let skips_trim = !is_named && Bug::NoTrimming.is_planted();
            match if skips_trim { Ok(()) } else { copy.trim(&mut self.cx, &configuration) } {
                Err(why) => self.handle_fork(why),
                Ok(()) if is_named => has_begun = self.begin_epoch(now, &configuration),
                Ok(()) => self.stay_out_of(&configuration),
            }
        }
        if !has_begun {
            self.requests.close();
        }
        (self.fingerprint, self.configuration) = (Some(configuration.fingerprint()), Some(configuration));
        self.refresh_report();
    }

    /// Closes the books on the epoch that `configuration` has ended.
    fn note_new_epoch(&mut self, configuration: &Configuration) {
        let (cx, members) = (&mut self.cx, configuration.member_set());
        // A member that learns of a new epoch before it has sealed was the silent one itself.
        let was_silent = self.report.standing == Standing::Open
            || self.report.cause.is_some_and(|it| matches!(it.reason, Reason::Silent(_) | Reason::Absent(_)));
        self.peers.handle_new_epoch(cx, members, was_silent);
        if let Some(old) = &self.configuration {
            let evidence = Evidence { configuration: old, peers: &self.peers, own: &self.report };
            self.reconfiguration.handle_new_epoch(cx, evidence, members);
            if configuration.members.iter().any(|(&node, &incarnation)| !old.names(node, incarnation)) {
                self.last_admission = cx.awake;
            }
            if configuration.names(cx.me(), cx.incarnation) && !cx.is_witness() {
                tell_changes_of_lists(cx, old, configuration);
            }
        }
        let reason = configuration.reason.clone();
        cx.tell(Event::Adopted { epoch: configuration.epoch, members: cx.names(members), reason });
    }

    /// Opens the epoch of `configuration`, by which the replica has been trimmed. Returns whether it could.
    fn begin_epoch(&mut self, now: Now, configuration: &Configuration) -> bool {
        let (cx, ShardState::Loaded(copy, role)) = (&mut self.cx, &mut self.shard_state) else {
            return false;
        };
        let (durable, end) = (copy.log().durable(), copy.log().end());
        if [durable, end] != [configuration.last_cut(); 2] {
            self.handle_fork(Fatal::Forked { slot: durable.slot });
            return false;
        }
        let members = configuration.member_set();
        cx.tell(Event::Began { epoch: configuration.epoch, members: cx.names(members) });
        let mut open = OpenEpoch::new(cx, configuration, copy.log());
        let has_copies = members.len() >= configuration.settings.min_copies.into();
        let may_answer = has_copies && !self.has_diverged && !cx.is_witness();
        self.requests.begin_epoch(cx, configuration, &mut open, may_answer);
        *role = Role::Open(open);
        (self.whole_at, self.next_tick) = (cx.awake, now.monotonic);
        self.holdups.begin_epoch(cx.awake, configuration);
        self.drain.iter_mut().for_each(|(_, since)| *since = cx.awake);
        true
    }

    /// Becomes a joiner under `configuration`, or stays one.
    fn stay_out_of(&mut self, configuration: &Configuration) {
        let (cx, ShardState::Loaded(copy, role)) = (&mut self.cx, &mut self.shard_state) else { return };
        if let Role::Joiner(catch_up) = role {
            return catch_up.handle_new_epoch(copy.log());
        }
        let (epoch, members) = (configuration.epoch, cx.names(configuration.member_set()));
        if let Some((Drain::Leaving, _)) = self.drain {
            cx.tell(Event::Drained { epoch, members });
        } else if let LocalCopy::Replica(_) = copy {
            cx.counters.evictions += 1;
            cx.tell(Event::Evicted { epoch, members });
        }
        *role = Role::Joiner(CatchUp::new(cx, None));
    }

    fn seal(&mut self, reason: Reason) {
        assert!(!self.has_diverged, "no epoch ends while replicas disagree (Rule 4)");
        let epoch = self.epoch();
        let ShardState::Loaded(copy, role @ Role::Open(_)) = &mut self.shard_state else { return };
        *role = Role::Sealed;
        copy.log_mut().seal(epoch);
        self.cx.counters.seals += 1;
        self.cx.tell(Event::Sealed { epoch, reason });
    }

    /// Once a slot: stops waiting for silent members that the shard can do without.
    pub(super) fn give_up_dispensable(&mut self) {
        let (Some(configuration), Some(copy)) = (&self.configuration, self.shard_state.copy()) else {
            return;
        };
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        self.peers.keep_only(self.peers.alive() - evidence.dispensable(&self.cx, copy.log().end()));
    }

    /// Reads the configuration, seals or proposes, if it is time to.
    pub(super) fn manage_membership(&mut self, now: Now) {
        let settle = self.cx.timing.settle;
        if let ShardState::Leaving(_) = self.shard_state {
            return;
        }
        let Some(configuration) = &self.configuration else {
            return self.arbiter_client.read(&mut self.cx, settle);
        };
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        let is_whole = self.report.standing == Standing::Open && evidence.failure(&self.cx).is_none();
        if is_whole && self.holdups.current.is_none() && self.knows_date(now) {
            (self.whole_at, self.is_early) = (self.cx.awake, false);
        }
        // It may wait for a copy for long, and what it has not framed can still be refused.
        if self.requests.takes_requests()
            && self.is_stalled()
            && matches!(self.reconfiguration.stuck(), Some(Stuck::TooFewCopies { .. }))
        {
            self.requests.close();
        }
        let log = self.shard_state.copy().map(LocalCopy::log);
        self.reconfiguration.set_syncing(log.is_some_and(|log| log.end().slot > log.durable().slot));
        let situation = Situation {
            evidence,
            arbiter: &self.arbiter_client,
            has_member_peer: self.has_member_peer(),
            has_handed_over: self.has_handed_over(),
            has_closed_ahead: self.has_closed_ahead(now),
            has_backlog: self.shard_state.replica().is_some_and(|replica| replica.has_backlog()),
        };
        let is_swap_in_sight = evidence.will_propose(&self.cx) && self.is_losing_member();
        match self.reconfiguration.advance(&mut self.cx, situation) {
            None => self.arbiter_client.foresee_swap(&mut self.cx, is_swap_in_sight),
            Some(Step::Prepare(gap)) => self.arbiter_client.prepare(&mut self.cx, gap),
            Some(Step::Read(gap)) => self.arbiter_client.read(&mut self.cx, gap),
            Some(Step::Seal(reason)) => self.seal(reason),
            Some(Step::Swap(proposal)) => self.arbiter_client.propose(&mut self.cx, proposal),
        }
    }

    /// Whether it can talk with a replica that is a member, and could propose the next epoch. One whose seal never reaches its
    /// disk cannot, and neither can one without the arbiter. That one does not even seal, unless it hears a member that has.
    fn has_member_peer(&self) -> bool {
        let is_sealed = |report: &Report| matches!(report.standing, Standing::Sealed { .. });
        let sealed = self.peers.such_that(self.peers.alive(), self.epoch(), is_sealed);
        let is_helpless = |report: &Report| match report.standing {
            Standing::Open => {
                !sealed.is_empty()
                    && (sealed & report.hears).is_empty()
                    && !Bug::AwaitMemberThatMissedSeal.is_planted()
            }
            _ => {
                matches!(report.unhealthy, Some(Unhealthy::Disk | Unhealthy::Arbiter))
                    && !Bug::AwaitHelplessMember.is_planted()
            }
        };
        let members = self.member_sources().replicas();
        !(members - self.peers.such_that(members, self.epoch(), is_helpless)).is_empty()
    }

    /// What the node knows, for an operator who is about to [`recover`](crate::recover) from a disaster.
    ///
    /// The node discards the arbiter's reply to the request that is in flight. That could otherwise bring it a
    /// configuration which the arbiter has since lost, after the operator has been told that no node has it.
    pub fn testify(&mut self) -> Testimony {
        self.arbiter_client.discard_next_reply();
        self.refresh_report();
        // A joiner keeps its log from its peers while it sets its clock, but it has read its disk, and can speak for it.
        let (standing, asked_in_vain) = match &self.shard_state {
            ShardState::Loaded(copy, Role::Joiner(catch_up)) => {
                (self.joiner_standing(copy, catch_up), catch_up.lacking())
            }
            _ => (self.report.standing, ReplicaSet::EMPTY),
        };
        Testimony {
            configuration: self.configuration.clone(),
            has_read_arbiter: self.arbiter_client.has_seen_configuration(),
            standing,
            stuck: self.reconfiguration.stuck(),
            // An operator would wait for ever for one that fetches nothing.
            is_behind_witness: self.is_behind_witness() && !self.has_left_the_log(),
            host: Some(self.cx.config.place.host),
            log_from: Some(self.report.log_from),
            asked_in_vain,
        }
    }

    /// Takes the operator's word that the disk of `node`, which is listed in `epoch`, is gone for good. The shard then has
    /// a copy fewer until it is whole again. Returns whether that is still the epoch.
    pub fn give_up(&mut self, node: ReplicaId, epoch: Epoch) -> bool {
        let is_listed = |it: &Configuration| it.epoch == epoch && it.relied_on().contains(node);
        let applies = self.configuration.as_ref().is_some_and(is_listed) && node != self.cx.me();
        if applies {
            self.reconfiguration.give_up(node);
            self.cx.tell(Event::GivenUp(self.cx.name(node)));
        }
        applies
    }

    /// Takes the operator's leave for its shard to go on without its missing replicas, in place of any earlier one.
    pub fn accept_loss(&mut self, consent: Consent) {
        if consent.shard == self.cx.shard() && consent.epoch == self.epoch() {
            self.reconfiguration.accept_loss(consent);
            self.cx.tell(Event::LossAccepted { shard: consent.shard });
        }
    }
}

/// Tells the operator which replicas' disks the shard has stopped counting on, who is to take their places, and how a split fares.
fn tell_changes_of_lists(cx: &mut Context, old: &Configuration, new: &Configuration) {
    let released = (old.listed() - new.listed()).replicas();
    if !new.is_whole() && !released.is_empty() {
        cx.tell(Event::Released(cx.names(released)));
    }
    for (set, &recruit) in new.recruits.iter().filter(|&(set, it)| old.recruits.get(set) != Some(it)) {
        cx.tell(Event::Recruited { recruit: cx.name(recruit), lost: cx.name(new.holder_of(*set)) });
    }
    match (&old.splitting, &new.splitting) {
        (before, Some(splitting)) if before.as_ref() != Some(splitting) => {
            cx.tell(Event::Splitting { child: splitting.child, recruits: cx.names(new.split_recruits()) })
        }
        (Some(before), None) if new.child(before.child).is_some() => {
            cx.tell(Event::Split { child: before.child })
        }
        (Some(before), None) => cx.tell(Event::SplitGivenUp { child: before.child }),
        _ => {}
    }
}
