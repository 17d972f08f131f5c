//! A spare's life: resting as a standby, being called as a witness, and gaining or losing a place as a replica.
//!
//! A witness that is not needed *rests*: it sends the replicas a heartbeat now and then, which they return, and fetches
//! nothing. A replica that may soon need a witness *calls* a few standbys, with a frame in every slot. They then skip to its
//! last committed entry and follow its log like any joiner, until one has been named and the call ends.

use storage::Job;
use types::planted::Bug;
use types::{Configuration, Epoch, Point, ReplicaSet, ShardId};

use super::{CatchUp, LocalCopy, Node, Rebuild, Role, ShardState};
use crate::membership::{keep, retirement};
use crate::ordering::interim;
use crate::transport::datagram::Report;
use crate::{Action, Event, Now, Unhealthy};

impl Node {
    /// Says whether this witness's process could take a place as a replica of its shard.
    pub fn set_can_replace(&mut self, can_replace: bool) {
        self.can_replace = can_replace;
    }

    /// Says whether this witness's process has a replica of its shard.
    pub fn set_has_place(&mut self, has_place: bool) {
        self.has_place = has_place;
    }

    /// The shard in which the arbiter's configuration gives this witness's process a place as a replica, or recruits it for one.
    pub fn recruited_for(&self) -> Option<ShardId> {
        let me = self.cx.me().as_replica();
        let is_wanted = self.arbiter_client.has_seen_configuration() && self.cx.replicas().contains(me);
        let configuration = self.configuration.as_ref().filter(|_| is_wanted)?;
        let splitting =
            configuration.splitting.as_ref().filter(|_| configuration.split_recruits().contains(me));
        Some(splitting.map_or(configuration.shard, |it| it.child))
    }

    /// Whether this replica is recruited for a place that it has yet to get.
    pub fn is_recruit(&self) -> bool {
        let is_listed = |it: &Configuration| it.recruits.values().any(|&recruit| recruit == self.cx.me());
        self.configuration.as_ref().is_some_and(is_listed) || self.is_split_recruit()
    }

    /// Whether its shard counts on it, as a member, as a retired one or for a closed stretch.
    pub fn is_listed(&self) -> bool {
        self.configuration.as_ref().is_some_and(|it| it.relied_on().contains(self.cx.me()))
    }

    /// Whether the arbiter's configuration has given this replica's place to another.
    pub fn has_lost_place(&self) -> bool {
        let me = self.cx.me();
        let current = self.configuration.as_ref().filter(|_| self.arbiter_client.has_seen_configuration());
        !me.is_witness() && current.is_some_and(|it| it.set_of(me).is_none()) && !self.is_split_recruit()
    }

    /// Whether it no longer counts on its disk either.
    pub fn is_displaced(&self) -> bool {
        self.has_lost_place()
            && self.configuration.as_ref().is_some_and(|it| !it.listed().contains(self.cx.me()))
    }

    /// Wakes a witness that is called or listed, and lets it rest when it has been neither for a while.
    pub(super) fn manage_rest(&mut self, now: Now) {
        let is_member = self.configuration.as_ref().is_some_and(|it| it.members.contains_key(&self.cx.me()));
        let is_needed = self.answer_call() || is_member || self.follows_while_retired();
        let is_resting = self.duty.may_rest(&self.cx, is_needed);
        if std::mem::replace(&mut self.peers.is_resting, is_resting) == is_resting {
            return;
        }
        self.next_tick = now.monotonic;
        if let ShardState::Loaded(_, Role::Joiner(catch_up)) = &mut self.shard_state {
            *catch_up = CatchUp::new(&self.cx, None);
        }
    }

    /// A retired witness may not skip what a silent replica needs. It can stand in again only if its stretch keeps up.
    fn follows_while_retired(&self) -> bool {
        self.configuration.as_ref().is_some_and(|it| it.retired.contains_key(&self.cx.me()))
            && !matches!(self.report.unhealthy, Some(Unhealthy::Full | Unhealthy::Unsaved))
            && !Bug::RetiredWitnessRests.is_planted()
    }

    /// The nodes that call the standbys. One that is an epoch ahead counts, so that a standby hurries to learn of it.
    pub(super) fn callers(&self) -> ReplicaSet {
        let calls = |node| {
            self.peers.heard(node).is_some_and(|it| it.report.needs_copies && it.epoch >= self.epoch())
        };
        // A resting witness gives nobody up for long, but a call is repeated in every slot.
        self.peers.heard_within(&self.cx, self.cx.timing.call).filter(calls)
    }

    /// Who is due a frame in each slot, or from a resting witness at each of its heartbeats.
    pub(super) fn contacts(&self) -> ReplicaSet {
        let mut contacts = self.cx.replicas();
        if !self.peers.is_resting {
            let members = self.configuration.as_ref().map_or(ReplicaSet::EMPTY, |it| it.member_set());
            let called =
                (self.peers.alive() - self.calls.list.left_off()).filter(|_| self.report.needs_copies);
            contacts = contacts | members | self.peers.awake() | called | self.witnesses_of_last_resort();
        } else if self.is_listed() {
            // A replica that has lost its place may need its stretch.
            contacts = contacts | self.peers.alive().replicas();
        }
        if self.cx.is_witness() {
            // Witnesses that were called together may be named together, and so must hear each other.
            let hears =
                self.callers().iter().filter_map(|caller| Some(self.peers.heard(caller)?.report.hears));
            contacts = hears.fold(contacts, |contacts, hears| contacts | hears.witnesses());
        }
        (contacts & self.cx.known()).without(self.cx.me())
    }

    /// The standbys that it hears, of those whose reports pass `test`.
    pub(super) fn standbys(&self, test: impl Fn(&Report) -> bool) -> ReplicaSet {
        let is_fit = |report: &Report| report.unhealthy.is_none() && !report.is_draining && test(report);
        self.peers
            .alive()
            .witnesses()
            .filter(|node| self.peers.heard(node).is_some_and(|it| is_fit(&it.report)))
    }

    /// Lets a witness that the shard does not count on leave out what is committed already, rather than fetch it: when it
    /// has just been called, when no source reaches back to its end, and when its ring needs the space.
    ///
    /// It also does so when it has left a source. A source whose link is full seems to come and go, and to ask for the same large
    /// range each time would keep that link full for ever.
    pub(super) fn skip_ahead(&mut self, sources: ReplicaSet) {
        let reports = || sources.iter().filter_map(|node| self.peers.report(node, self.epoch()));
        let Some(committed): Option<Point> = reports().map(|report| report.committed).max() else { return };
        let reach = reports().map(|report| report.log_from).min().unwrap_or_default();
        let (ShardState::Loaded(LocalCopy::Witness(witness), Role::Joiner(catch_up)), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return;
        };
        let would_ask_again = catch_up.take_has_left_source() && !Bug::StandbyAsksAgain.is_planted();
        let end = witness.log.end().slot;
        // It saves only committed entries for the feed, and may be unable to fetch the word that these are.
        if committed.slot > end && interim::held_back_after(&self.cx, configuration).is_some() {
            witness.log.commit(end);
        }
        let held_by = |replica| {
            let report = self.peers.report(replica, configuration.epoch)?;
            Some(report.standing.durable()?.min(report.committed))
        };
        let held = keep::furthest_skip_of_retired(configuration, self.cx.me(), held_by);
        if let Some(held) = held.filter(|held| end < reach && reach <= held.slot) {
            if witness.save_all(&mut self.cx, configuration, true) {
                witness.skip_as_retired(&mut self.cx, configuration, held);
            }
            return;
        }
        let committed = retirement::gap(configuration).filter(|gap| reach <= gap.slot).unwrap_or(committed);
        let has_reason = self.duty.owes_skip() || would_ask_again || reach > end || witness.is_half_full();
        let is_due = has_reason
            && !witness.is_skipping()
            && keep::may_skip(configuration, self.cx.me(), end, committed);
        let has_skipped = is_due
            && witness.save_all(&mut self.cx, configuration, true)
            && witness.skip_to(&mut self.cx, configuration, committed);
        self.duty.set_owes_skip(is_due && !has_skipped);
    }

    /// Once a slot. A resting standby now and then skips to the last commit that it has heard of, so that this outlasts a
    /// power cut. A cold start from disks that have lost that commit is then refused (Rule 10).
    pub(super) fn keep_evidence(&mut self) {
        if !self.peers.is_resting {
            return;
        }
        let (ShardState::Loaded(LocalCopy::Witness(witness), Role::Joiner(_)), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return;
        };
        let is_due = self.duty.is_evidence_due(&self.cx)
            && retirement::gap(configuration).is_none()
            && keep::may_skip(configuration, self.cx.me(), witness.log.end().slot, self.heard_committed)
            && !Bug::EvidenceOnlyInMemory.is_planted();
        if is_due
            && witness.save_all(&mut self.cx, configuration, false)
            && witness.skip_to(&mut self.cx, configuration, self.heard_committed)
        {
            self.duty.note_evidence(&self.cx);
        }
    }

    /// A witness whose log has been replaced follows it afresh.
    pub(super) fn handle_skip(&mut self) {
        let (ShardState::Loaded(copy, role), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return;
        };
        assert!(matches!(role, Role::Joiner(_)), "no epoch names a log that is short of a committed entry");
        *role = Role::Joiner(CatchUp::new(&self.cx, None));
        if !self.peers.is_resting {
            self.cx.tell(Event::StretchBegan { after: copy.log_from() });
        }
        if let Err(why) = copy.trim(&mut self.cx, configuration) {
            self.handle_fork(why);
        }
    }

    /// After an accepted loss a log may have entries that the shard's has not. A replica's may be the only record of their
    /// answers, so it stops. A witness has other shards to serve, so it sets its log aside and starts afresh.
    pub(super) fn handle_fork(&mut self, why: crate::Fatal) {
        if !self.cx.is_witness() {
            return self.cx.stop(why);
        }
        let copy = self.shard_state.copy().expect("only a log can fork");
        let end = copy.log().end().slot;
        self.shard_state = ShardState::Empty(if copy.log_from() < end {
            self.cx.tell(Event::StretchForked { end });
            Rebuild::after_setting_aside(&self.cx, end)
        } else {
            Rebuild::new(&self.cx, None)
        });
        self.cx.reincarnate();
    }

    /// Has a witness whose log is of another size than `witness_bytes` make its folder afresh.
    ///
    /// It must not be listed, and all its entries must be committed. Every member then has them, so nothing is lost even if
    /// a proposer still believes an earlier offer.
    pub(super) fn resize_standby(&mut self) {
        let Some(witness) = self.shard_state.copy().and_then(LocalCopy::witness) else { return };
        if witness.log.file.has_size(self.cx.config.tuning.witness_bytes)
            || Bug::WitnessKeepsOldSize.is_planted()
        {
            return;
        }
        let mut reports = self.cx.replicas().iter().filter_map(|node| self.peers.report(node, self.epoch()));
        let is_committed = reports.any(|report| report.committed.slot >= witness.log.end().slot);
        let is_due = is_committed && !self.is_listed() && self.arbiter_client.has_seen_configuration();
        if let (Some(LocalCopy::Witness(witness)), Some(configuration)) =
            (self.shard_state.copy_mut(), &self.configuration)
            && is_due
            && witness.save_all(&mut self.cx, configuration, false)
        {
            self.cx.tell(Event::WitnessResized);
            self.shard_state = ShardState::Empty(Rebuild::new(&self.cx, None));
            self.cx.reincarnate();
        }
    }

    /// Gives up its state, as it has no place in `epoch`, unless it has yet to read its disk.
    pub(super) fn begin_leaving(&mut self, epoch: Epoch) {
        if let ShardState::Empty(_) | ShardState::Loaded(..) = self.shard_state {
            self.cx.tell(Event::Displaced { epoch });
            let old = std::mem::replace(&mut self.shard_state, ShardState::Leaving(Leaving::Waiting));
            if let ShardState::Loaded(LocalCopy::Replica(replica), _) = old {
                replica.discard(&mut self.cx);
            }
        }
    }

    /// Erases the folder of a replica that has lost its place, once the shard has all the replicas that it needs without
    /// it (Rule 18). No epoch can name it on an earlier offer, as it has read a later configuration.
    ///
    /// That configuration outlives its members' disks, so the replica also waits to hear one of them. An empty folder waits
    /// for nothing: it is no copy, and its process may have a place in another shard.
    pub(super) fn manage_leaving(&mut self) {
        let is_whole = self.configuration.as_ref().is_some_and(Configuration::is_whole);
        let hears_member =
            || !self.member_sources().replicas().is_empty() || Bug::EraseWithoutHearingMember.is_planted();
        let is_empty = self.report.standing.has_nothing() && !Bug::BlankReplicaKeepsProcess.is_planted();
        let may_erase = self.is_displaced() && (is_empty || (is_whole && hears_member()));
        let may_erase = may_erase && self.has_handed_over_feed();
        let is_quiet = self.cx.jobs_in_flight == 0;
        match self.shard_state {
            ShardState::Empty(_) | ShardState::Loaded(..) if may_erase => self.begin_leaving(self.epoch()),
            ShardState::Leaving(Leaving::Waiting) if is_quiet => {
                self.cx.run(Job::Erase);
                self.shard_state = ShardState::Leaving(Leaving::Erasing);
            }
            ShardState::Leaving(Leaving::Erasing) if is_quiet && self.arbiter_client.is_free() => {
                self.cx.act(Action::Close);
                self.cx.stopped = true;
            }
            _ => {}
        }
    }
}

/// How far a displaced replica has come.
#[derive(Clone, Copy)]
pub(super) enum Leaving {
    /// For the disk to finish all else.
    Waiting,
    Erasing,
}
