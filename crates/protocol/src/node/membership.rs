//! From one epoch to the next: suspect, reach the arbiter, seal, and take up whichever configuration won.
//!
//! Between the seal and the new configuration, `reconfiguration` proposes one.

use types::planted::Bug;
use types::{ArbiterReply, Configuration, Grid, ShardSet};

use super::reconfiguration::Reconfiguration;
use super::{Node, Role, ShardState};
use crate::membership::failure_detector::MemberView;
use crate::ordering::open::OpenEpoch;
use crate::recovery::join::CatchUp;
use crate::transport::datagram::Standing;
use crate::{Cause, Drain, Event, Fatal, Now, Reason};

impl Node {
    /// Takes the reply to an [`Action::Arbiter`](crate::Action::Arbiter).
    pub fn handle_arbiter(&mut self, now: Now, reply: ArbiterReply) {
        self.observe(now);
        if let ArbiterReply::Current { configuration, .. } = &reply
            && let Err(why) = self.check_configuration(configuration)
        {
            return self.cx.stop(why);
        }
        let configuration =
            self.arbiter_client.handle_reply(&mut self.cx, now, self.configuration.as_ref(), reply);
        self.hear_wall_clocks(now);
        match configuration {
            Some(configuration)
                if self.configuration.as_ref().is_none_or(|known| configuration.epoch > known.epoch) =>
            {
                self.adopt(now, configuration)
            }
            // A seal cannot be undone, so a node starts one only now that it knows the arbiter to be there.
            Some(_) => {
                self.refresh_report();
                if let Some(reason) = self.reason_to_seal(now) {
                    self.seal(reason);
                }
            }
            None => self.reconfiguration.wait_afresh(),
        }
    }

    fn check_configuration(&self, configuration: &Configuration) -> Result<(), Fatal> {
        let config = &self.cx.config;
        let shards = usize::from(config.grid.shards);
        // Only a member must know all the others. A replica may have been added or removed while it was away.
        let is_named = configuration.names(config.me, self.cx.incarnation);
        let nodes = if is_named { config.grid.size() } else { Grid::MAX_NODES };
        let what = if configuration.cluster != config.cluster {
            format!("another cluster ID ({})", configuration.cluster)
        } else if configuration.settings != config.settings {
            format!("other settings ({:?})", configuration.settings)
        } else if configuration.members.keys().any(|node| node.index() >= nodes)
            || configuration.ended.iter().any(|ended| ended.cuts.len() != shards)
        {
            "other nodes".to_owned()
        } else if !configuration.is_plausible() {
            return Err(Fatal::ImplausibleConfiguration { epoch: configuration.epoch });
        } else {
            return Ok(());
        };
        Err(Fatal::ForeignConfiguration { epoch: configuration.epoch, what })
    }

    /// After recovery: goes on under the newer of the disk's record and the arbiter's.
    pub(super) fn resume(&mut self, now: Now, on_disk: Option<Configuration>) {
        if let Some(Err(why)) = on_disk.as_ref().map(|configuration| self.check_configuration(configuration))
        {
            return self.cx.stop(why);
        }
        let Some(configuration) = on_disk
            .into_iter()
            .chain(self.configuration.clone())
            .max_by_key(|configuration| configuration.epoch)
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
    fn adopt(&mut self, now: Now, configuration: Configuration) {
        assert!(configuration.epoch >= self.epoch(), "a node never goes back to an earlier epoch (Rule 7)");
        let was_member = matches!(self.shard_state, ShardState::Replica(_, Role::Open(_) | Role::Sealed));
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
        let is_named = configuration.names(self.cx.me(), self.cx.incarnation);
        // The slots before the cuts may have been closed by a clock that was ahead, and requests need not wait for that.
        if is_named
            && (self.clock.time(now.monotonic) < configuration.first_time
                || Bug::BeginAtRecordsTime.is_planted())
        {
            self.clock.set(now.monotonic, configuration.first_time);
        }
        if configuration.epoch > self.epoch() {
            self.note_new_epoch(&configuration);
        }
        self.served_shards = ShardSet::EMPTY;
        if let ShardState::Replica(replica, _) = &mut self.shard_state {
            let skips_trim = !is_named && Bug::NoTrimming.is_planted();
            match if skips_trim { Ok(()) } else { replica.trim(&mut self.cx, &configuration) } {
                Err(why) => self.cx.stop(why),
                Ok(()) if is_named => self.begin_epoch(now, &configuration),
                Ok(()) => self.stay_out_of(&configuration),
            }
        }
        for shard in self.cx.grid().shard_ids().filter(|&shard| !self.served_shards.contains(shard)) {
            self.sequencer.give_up(shard);
        }
        self.configuration = Some(configuration);
        self.refresh_report();
    }

    /// Closes the books on the epoch that `configuration` has ended.
    fn note_new_epoch(&mut self, configuration: &Configuration) {
        let (cx, members) = (&mut self.cx, configuration.member_set());
        if let Some(old) = &self.configuration {
            let scene = MemberView {
                configuration: old,
                peers: &self.peers,
                own: &self.report,
                has_closed_ahead: false,
            };
            self.failure_detector.handle_new_epoch(
                cx,
                scene,
                self.reconfiguration.cause.map(|cause| cause.reason),
                members,
            );
            self.reconfiguration = Reconfiguration::default();
            if configuration.members.iter().any(|(&node, &incarnation)| !old.names(node, incarnation)) {
                self.last_admission = cx.awake;
            }
        }
        let reason = configuration.reason.clone();
        cx.tell(Event::Adopted { epoch: configuration.epoch, members: cx.names(members), reason });
    }

    /// Opens the epoch of `configuration`, by which the replica has been trimmed.
    fn begin_epoch(&mut self, now: Now, configuration: &Configuration) {
        let (cx, ShardState::Replica(replica, role)) = (&mut self.cx, &mut self.shard_state) else { return };
        if [replica.durable(), replica.end()] != [configuration.last_cut(cx.shard()); 2] {
            return cx.stop(Fatal::Forked { slot: replica.durable().slot });
        }
        let members = configuration.member_set();
        cx.tell(Event::Began { epoch: configuration.epoch, members: cx.names(members) });
        *role = Role::Open(OpenEpoch::new(cx, configuration));
        self.sequencer.take_back_frames(cx);
        self.sequencer.share_frames_among(cx, members);
        let has_replicas = |shard| {
            (members & cx.grid().replicas_of(shard)).len() >= configuration.settings.min_copies.into()
        };
        self.served_shards = cx.grid().shards_where(has_replicas) - self.diverged;
        (self.whole_at, self.next_tick) = (cx.awake, now.monotonic);
        self.drain.iter_mut().for_each(|(_, since)| *since = cx.awake);
    }

    /// Becomes a joiner under `configuration`, or stays one.
    fn stay_out_of(&mut self, configuration: &Configuration) {
        let (cx, ShardState::Replica(replica, role)) = (&mut self.cx, &mut self.shard_state) else { return };
        if let Role::Joiner(catch_up) = role {
            return catch_up.handle_new_epoch(replica);
        }
        let (epoch, members) = (configuration.epoch, cx.names(configuration.member_set()));
        if let Some((Drain::Leaving, _)) = self.drain {
            cx.tell(Event::Drained { epoch, members });
        } else {
            cx.counters.evictions += 1;
            cx.tell(Event::Evicted { epoch, members });
        }
        *role = Role::Joiner(CatchUp::new(cx, None));
    }

    fn seal(&mut self, reason: Reason) {
        assert!(self.diverged.is_empty(), "no epoch ends while replicas disagree (Rule 4)");
        let (epoch, heard) = (self.epoch(), self.cause_heard());
        let ShardState::Replica(replica, role @ Role::Open(_)) = &mut self.shard_state else { return };
        *role = Role::Sealed;
        replica.seal(epoch);
        self.reconfiguration.cause = heard.or(Some(Cause { seen_by: self.cx.me(), reason }));
        self.cx.counters.seals += 1;
        self.cx.tell(Event::Sealed { epoch, reason });
        self.refresh_report();
    }

    pub(super) fn cause_heard(&self) -> Option<Cause> {
        let is_of_a_node = |cause: &Cause| cause.seen_by.index() < self.cx.grid().size();
        let cause_of = |node| self.peers.report(node, self.epoch())?.cause.filter(is_of_a_node);
        self.cx.others().iter().find_map(cause_of)
    }

    fn reason_to_seal(&mut self, now: Now) -> Option<Reason> {
        if self.report.standing != Standing::Open || !self.diverged.is_empty() {
            return None;
        }
        let has_closed_ahead = self.has_closed_ahead(now);
        let scene = MemberView {
            configuration: self.configuration.as_ref()?,
            peers: &self.peers,
            own: &self.report,
            has_closed_ahead,
        };
        if scene.failure(&self.cx).is_none() && self.is_within_limit(self.schedule_time(now)) {
            self.whole_at = self.cx.awake;
        }
        let drained = self.has_handed_over().then(|| Reason::Drained(self.cx.name(self.cx.me())));
        self.failure_detector.reason_to_seal(&self.cx, scene).or(drained)
    }

    /// Decides whether to read the configuration, seal, or propose.
    pub(super) fn manage_membership(&mut self, now: Now, is_tick: bool) {
        let limits = self.cx.limits;
        let Some(configuration) = &self.configuration else {
            return self.arbiter_client.read(&mut self.cx, limits.settle);
        };
        let is_speculative =
            |node| self.peers.heard(node).is_some_and(|heard| heard.epoch > configuration.epoch);
        if self.peers.alive().iter().any(is_speculative) {
            return self.arbiter_client.read(&mut self.cx, limits.slot / 2);
        }
        let scene =
            MemberView { configuration, peers: &self.peers, own: &self.report, has_closed_ahead: false };
        match self.report.standing {
            Standing::Open => {
                if let Some(sealers) = scene.sealers(&self.cx).filter(|_| self.diverged.is_empty()) {
                    self.seal(Reason::Heard(self.cx.names(sealers)));
                } else if is_tick && self.reason_to_seal(now).is_some() {
                    self.arbiter_client.read(&mut self.cx, limits.slot);
                }
            }
            Standing::Sealed { .. } => self.propose(now),
            Standing::Joining { .. } if self.member_sources().is_empty() => self.propose(now),
            // It proposes nothing, but may be the only one left to tell the operator why nobody does.
            Standing::Empty if self.member_sources().is_empty() => {
                self.plan_next(now);
                self.arbiter_client.read(&mut self.cx, limits.settle * 2);
            }
            // It may be the last to know. Also, only a node that is in touch with the arbiter is admitted.
            _ => {
                self.reconfiguration.stand_by();
                self.arbiter_client.read(&mut self.cx, limits.settle * 2);
            }
        }
    }
}
