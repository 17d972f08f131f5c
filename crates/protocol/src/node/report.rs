//! What a node says of itself: to the other nodes, to gateways and to its operator.

use types::feed::Frontier;
use types::planted::Bug;
use types::{Configuration, Epoch, Point, ReplicaSet, Slot};

use super::{CatchUp, LocalCopy, Node, Role, ShardState};
use crate::membership::failure_detector::Evidence;
use crate::membership::{keep, witness_room};
use crate::ordering::replica::Replica;
use crate::ordering::witness::Witness;
use crate::transport::datagram::{Report, SomeMembers, Standing, Verdict};
use crate::{Event, Now, Progress, Stage, State, Status, Unhealthy};

impl Node {
    pub(super) fn joiner_standing(&self, copy: &LocalCopy, catch_up: &CatchUp) -> Standing {
        // A disk that was filled during this epoch was not there to confirm the epoch's slots.
        let trusted = copy.born_in() < self.epoch().max(Epoch(1))
            || (self.cx.is_witness() && Bug::TrustWipedWitness.is_planted());
        let is_skipping = copy.witness().is_some_and(Witness::is_skipping);
        let ready = catch_up.is_ready(&self.cx)
            && self.drain.is_none()
            && !is_skipping
            && !self.lacks_feed_to_join()
            && !self.is_unreached_recruit();
        Standing::Joining { durable: copy.log().durable(), ready, trusted }
    }

    pub(super) fn refresh_report(&mut self) {
        let (cx, old) = (&self.cx, self.report);
        // Plans go by who hears whom now, and a resting witness may have been silent for long.
        let counts_resting = self.peers.is_resting || Bug::ClaimToHearResting.is_planted();
        let hears = if counts_resting { self.peers.alive() } else { self.peers.awake() }.with(cx.me());
        let (unhealthy, cause, is_draining) =
            (self.unhealthiness(), self.reconfiguration.cause(), self.drain.is_some());
        let members = self.configuration.as_ref().map_or(ReplicaSet::EMPTY, Configuration::member_set);
        let mut report = Report {
            hears,
            misses: SomeMembers::of(
                members,
                members - self.peers.heard_within(cx, cx.timing.missed).with(cx.me()),
            ),
            unhealthy,
            cause,
            is_draining,
            has_diverged: self.has_diverged,
            place: cx.config.place,
            configuration: self.fingerprint,
            heard_committed: self.heard_committed.slot,
            has_place: self.has_place,
            version: self.configuration.iter().map(|it| it.version).fold(old.version, Ord::max),
            min_copies: cx.config.settings.min_copies,
            replica_sets: self.wanted_replicas,
            is_resting: self.peers.is_resting,
            wants_successor: self.wants_successor(),
            can_replace: self.can_replace && (!is_draining || self.is_kept_as_witness()),
            ..Report::default()
        };
        match &self.shard_state {
            ShardState::Recovering | ShardState::Leaving(_) => {}
            ShardState::Empty(rebuild) => {
                (report.standing, report.source, report.throttle) =
                    (rebuild.standing(), rebuild.source(), rebuild.throttle())
            }
            ShardState::Loaded(copy, role) => {
                let (log, replica) = (copy.log(), copy.replica());
                report.checkpoint = replica.map(|replica| replica.checkpoints.fingerprint());
                (report.committed, report.log_from) = (log.committed(), self.source.log_from(copy));
                report.is_half_full = copy.witness().is_some_and(Witness::is_half_full);
                report.on_every_replica = copy.witness().and_then(Witness::on_every_replica);
                report.feed_whole_after = replica.and_then(Replica::feed_whole_after);
                report.awaits_commit_for_space = replica.is_some_and(|it| it.awaits_commit_for_space(cx));
                match role {
                    // No epoch can name a node that says nothing of its log.
                    Role::Joiner(catch_up) if self.is_setting_clock() => report.source = catch_up.source(),
                    Role::Joiner(catch_up) => {
                        report.standing = self.joiner_standing(copy, catch_up);
                        (report.source, report.throttle) = (catch_up.source(), catch_up.throttle());
                    }
                    Role::Open(_) => {
                        (report.standing, report.throttle) =
                            (Standing::Open, replica.map_or(0, |it| it.throttle().for_members))
                    }
                    Role::Sealed if log.file.is_synced() => {
                        report.standing = Standing::Sealed { durable: log.durable() }
                    }
                    Role::Sealed => report.standing = Standing::Sealing,
                }
                if cx.is_witness() {
                    let floor = self.configuration.as_ref().and_then(|it| keep::floor(it, cx.me()));
                    report.set_share_of_log_used(floor.map_or(0.0, |_| log.file.fullness()));
                }
            }
        }
        self.report = report;
        self.report.may_be_unreachable = self.may_be_unreachable();
        self.report.is_cut_off = self.is_cut_off();
        self.report.needs_copies = self.configuration.as_ref().is_some_and(|configuration| {
            self.reconfiguration
                .needs_copies(cx, Evidence { configuration, peers: &self.peers, own: &self.report })
        });
        self.review_call_list();
        self.assert_report_follows(old);

        // A change of epoch stalls all the shard's requests, so a report about it does not wait for the next slot.
        let is_sealed = |report: &Report| report.standing.is_member() && report.standing != Standing::Open;
        let is_ready = |report: &Report| matches!(report.standing, Standing::Joining { ready: true, .. });
        let has_synced =
            (self.cx.is_witness() || is_ready(&report)) && old.standing.durable() < report.standing.durable();
        let has_news = is_sealed(&report) || has_synced || (is_ready(&report) && !is_ready(&old));
        let has_begun_call = self.report.needs_copies && !old.needs_copies;
        if (report.standing != old.standing && has_news) || has_begun_call {
            self.paths.due = self.paths.due | self.contacts();
        }
        if report.unhealthy != old.unhealthy
            && ![report.unhealthy, old.unhealthy].contains(&Some(Unhealthy::Arbiter))
        {
            self.cx.tell(match report.unhealthy {
                Some(Unhealthy::Disk) if self.cx.ledger_is_hung() => Event::LedgerHung,
                other => other.map_or(Event::Healthy, Event::Unhealthy),
            });
        }
        if (report.checkpoint != old.checkpoint || !old.standing.is_member()) && report.standing.is_member() {
            self.member_sources().replicas().iter().for_each(|node| self.compare_checkpoint_with(node));
        }
    }

    /// The next epoch is planned from what nodes report, so a report that is untrue could lose an answer.
    fn assert_report_follows(&self, old: Report) {
        // A node that has refused a configuration keeps its old role, but sends nothing more.
        if self.cx.stopped || !self.report.standing.is_member() {
            return;
        }
        let is_named =
            self.configuration.as_ref().is_some_and(|it| it.names(self.cx.me(), self.cx.incarnation));
        assert!(is_named, "only a named incarnation speaks as a member (Rule 8)");
        if let (Standing::Sealed { durable: then }, Standing::Sealed { durable: now }) =
            (old.standing, self.report.standing)
        {
            assert_eq!(then, now, "a sealed log does not change (Rule 7)");
        }
    }

    fn unhealthiness(&self) -> Option<Unhealthy> {
        let (cx, is_open) = (&self.cx, matches!(self.shard_state, ShardState::Loaded(_, Role::Open(_))));
        let disk_is_hung =
            cx.disk_is_stuck() || self.shard_state.copy().is_some_and(|copy| copy.log().disk_is_hung(cx));
        if disk_is_hung || cx.ledger_is_hung() {
            Some(Unhealthy::Disk)
        } else if self.is_held_by_unsaved_entries() {
            Some(Unhealthy::Unsaved)
        } else if self.shard_state.copy().and_then(LocalCopy::witness).is_some_and(Witness::is_full) {
            Some(Unhealthy::Full)
        } else if self.is_bad_end_of_paths() {
            Some(Unhealthy::Path)
        } else if self.peers.own_clock_is_skewed() {
            Some(Unhealthy::Clock)
        } else {
            // An open epoch needs the arbiter only for its lease, and the others can do without this member before that ends.
            ((!is_open || self.is_lease_low(cx.now)) && !self.arbiter_client.is_in_touch())
                .then_some(Unhealthy::Arbiter)
        }
    }

    /// Whether routers should send their requests here. A member keeps them through a change of epoch,
    /// but not if that drags on: it may be cut off from a shard that has gone on without it.
    pub fn is_serving(&self) -> bool {
        self.requests.takes_requests() && !self.is_stalled() && !self.is_leaving()
    }

    /// Whether it is a member of the newest epoch that it knows.
    pub fn is_member(&self) -> bool {
        matches!(self.shard_state, ShardState::Loaded(_, Role::Open(_) | Role::Sealed))
    }

    /// Whether its replay has differed, so that it is of no use until its process restarts.
    pub fn is_mute(&self) -> bool {
        self.is_mute
    }

    /// Totals since the process started.
    pub fn counters(&self) -> &crate::Counters {
        &self.cx.counters
    }

    fn throttle_for_witness(&self) -> u8 {
        self.configuration.as_ref().map_or(0, |configuration| {
            witness_room::throttle(Evidence { configuration, peers: &self.peers, own: &self.report })
        })
    }

    pub(super) fn is_stalled(&self) -> bool {
        !self.has_diverged && (self.is_early || self.cx.since(self.whole_at) > self.cx.timing.stall)
    }

    /// Where the replica stands, for a reader of the feed. Only a member in good standing serves one (Rules 4 and 8).
    pub fn frontier(&self) -> Option<Frontier> {
        let ShardState::Loaded(LocalCopy::Replica(replica), Role::Open(_)) = &self.shard_state else {
            return None;
        };
        let frontier = Frontier { applied: replica.checked() };
        (!self.is_stalled() && !self.has_diverged).then_some(frontier)
    }

    /// Which history its committed log has, if it may serve a reader.
    pub fn lineage(&self) -> Option<types::Lineage> {
        let ShardState::Loaded(LocalCopy::Replica(replica), _) = &self.shard_state else { return None };
        self.frontier().map(|_| replica.ledger.lineage())
    }

    /// Says that a reader of the feed, or a backup, waits to learn that the shard has got as far as `slot`.
    ///
    /// Only a committed entry can say so (Rule 15), so an idle shard makes an empty one, at most ten times a second.
    pub fn want_entry(&mut self, slot: Slot) {
        let is_interim = self.configuration.as_ref().is_some_and(Configuration::is_interim);
        if let Some(open) =
            self.shard_state.open_mut().filter(|_| !is_interim || Bug::InterimEpochLogs.is_planted())
        {
            open.want_entry(slot);
        }
    }

    /// Everything that an operator may want to know.
    pub fn status(&self, now: Now) -> Status {
        let (cx, replica) = (&self.cx, self.shard_state.replica());
        let (state, progress) = match &self.shard_state {
            _ if cx.is_witness() && !self.is_member() => (State::Standby, None),
            ShardState::Recovering | ShardState::Leaving(_) => (State::Joining, Some(Progress::default())),
            ShardState::Empty(rebuild) => (State::Joining, Some(rebuild.progress(cx))),
            ShardState::Loaded(copy, Role::Joiner(catch_up)) => {
                let mut progress = catch_up.progress(cx, copy.log());
                if progress.stage == Stage::Ready && self.lacks_feed_to_join() {
                    progress.stage = Stage::CatchingUp;
                }
                (State::Joining, Some(progress))
            }
            ShardState::Loaded(_, Role::Open(_)) if self.is_stalled() => (State::Stalled, None),
            ShardState::Loaded(_, Role::Open(_)) => (State::Serving, None),
            ShardState::Loaded(_, Role::Sealed) => (State::Sealed, None),
        };
        let log = self.shard_state.copy().map(LocalCopy::log);
        let processes = |nodes| cx.grid().nodes_of(cx.shard(), nodes & cx.known());
        let listed = |list: fn(&Configuration) -> ReplicaSet| {
            self.configuration.as_ref().map_or(ReplicaSet::EMPTY, list)
        };
        let (members, recruits) =
            (listed(Configuration::member_set), listed(|it| it.recruits.values().copied().collect()));
        Status {
            shard: cx.shard(),
            is_witness: cx.is_witness(),
            state: match state {
                _ if self.is_mute => State::ReplayDiffers,
                _ if self.has_diverged => State::Diverged,
                other => other,
            },
            epoch: self.epoch(),
            members: cx.grid().nodes_of(cx.shard(), members),
            witnesses: processes(members.witnesses()),
            retired: processes(listed(Configuration::relied_on) - members),
            roster: processes(cx.replicas() - listed(Configuration::split_recruits)),
            recruits: processes(recruits),
            overdue: processes(self.reconfiguration.overdue().replicas()),
            min_copies: self.configuration.as_ref().map_or(cx.config.settings, |it| it.settings).min_copies,
            is_whole: self.configuration.as_ref().is_some_and(Configuration::is_whole),
            standbys: processes(self.standbys(|_| true).filter(|it| self.has_working_path_to(it)))
                - processes(members),
            spares_with_room: processes(self.standbys(|it| it.can_replace)) - processes(cx.replicas()),
            reason: self
                .configuration
                .as_ref()
                .map(|configuration| configuration.reason.clone())
                .unwrap_or_default(),
            hears: processes(self.report.hears & (cx.replicas() | members)),
            hears_routers: self.requests.routers.heard_within(cx, 2 * cx.timing.hung),
            replicas: cx.grid().replicas,
            drain: self.drain.map(|(stage, _)| stage),
            applied: replica.map_or_else(Point::default, |replica| replica.ledger.applied()),
            durable: log.map_or_else(Point::default, |log| log.durable()),
            ledger_time: self.timekeeper.ledger_time(self.hearing(now)),
            lead_nanos: self.lead_over_wall_clock(now),
            contradictor: None,
            skew_nanos: self.worst_skew(now),
            round_trip: self.round_trip(),
            poor_paths: processes(self.peers.with_path(..=Verdict::Poor)),
            unhealthy: self.report.unhealthy,
            holdup: self.holdups.current,
            stuck: self.reconfiguration.stuck().filter(|_| !self.is_mute),
            progress,
            log_fullness: log.map_or(0.0, |log| log.file.fullness()),
            throttle: match replica.filter(|_| self.report.standing == Standing::Open) {
                Some(replica) => replica.throttle().for_joiners.max(self.throttle_for_witness()),
                None if cx.is_witness() => 0,
                None => self.report.throttle,
            },
            checkpoint: replica.map(|replica| replica.checkpoints.status()),
            feed_has_gap: self.feed().is_some_and(|feed| feed.gaps.has_gap()),
            feed_unarchived: self.unarchived_share(),
            feed_is_short: self.feed_as_member().is_some_and(|it| it.gaps.is_short()),
            is_completing_feed: self.is_still_fetching_from(members.without(cx.me())),
            feed_is_fetching: self.feed_as_member().is_some_and(|it| it.gaps.expects_more()),
            feed_not_compared_with: processes(
                self.feed_as_member().map_or(ReplicaSet::EMPTY, |it| it.gaps.not_compared_with()),
            ),
            can_remake_feed: self.feed().is_some_and(|it| it.remaking.can_fill()),
            keeps_feed_for_members: self.is_displaced()
                && (self.handover.is_needed() || self.may_make_lost_feed()),
            ledger: replica.map(|replica| replica.ledger.stats()),
            counters: crate::Counters {
                id_refusals: replica.map_or(0, |it| it.ledger.id_refusals()),
                ..cx.counters
            },
        }
    }
}
