//! One node: what it is given, and the order in which it works.

mod alarms;
mod applying;
mod arbiter;
mod calls;
mod copies;
mod drain;
mod feed;
mod frames;
mod holdups;
mod membership;
mod replicas;
mod report;
mod request_path;
mod routers;
mod senders;
mod sites;
mod split;
mod stages;
mod standby;
#[cfg(test)]
mod tests;
mod time;

use std::collections::BTreeMap;

use ledger::Ledger;
use storage::{Done, Job, Recovery};
use types::planted::Bug;
use types::{
    Clocks, Configuration, Epoch, Fingerprint, MemberId, Moment, NodeId, Point, ReplicaId, ReplicaSet,
    ShardId, Slot, Version,
};

use crate::clock::{TOLERANCE, Timekeeper};
use crate::context::Context;
use crate::feed::Handover;
use crate::membership::arbiter_client::ArbiterClient;
use crate::membership::duty::Duty;
use crate::membership::failure_detector::Evidence;
use crate::membership::peers::Peers;
use crate::membership::reconfiguration::Reconfiguration;
use crate::membership::witness_room;
use crate::ordering::interim;
use crate::ordering::local_copy::LocalCopy;
use crate::ordering::open::OpenEpoch;
use crate::ordering::replica::Replica;
use crate::ordering::witness::Witness;
use crate::recovery::backup_source::BackupSource;
use crate::recovery::checkpoints::SCRUB_READER;
use crate::recovery::join::{CatchUp, CatchUpFailure, Rebuild, Shortage, Source};
use crate::transport::MIN_DATAGRAM_BYTES;
use crate::transport::datagram::{Report, Standing};
use crate::transport::paths::Paths;
use crate::{Action, AwakeClock, CallId, Config, Drain, Event, Now, Timing};
pub use calls::Workload;
pub use feed::FeedService;
use holdups::Holdups;
use request_path::RequestPath;
use standby::Leaving;

/// What a node has of its shard.
enum ShardState {
    /// It is reading its disk for the first time.
    Recovering,
    /// Nothing that can be used, though a retired replica may have its files to go back to.
    Empty(Rebuild),
    /// A log, trimmed by the newest configuration, and the node's part in that configuration's epoch.
    Loaded(LocalCopy, Role),
    /// Nothing any more, since another replica has its place.
    Leaving(Leaving),
}

enum Role {
    /// Where every process starts, whatever its disk says (Rule 8).
    Joiner(CatchUp),
    Open(OpenEpoch),
    /// There is no way from here back to `Open` in the same epoch.
    Sealed,
}

/// One replica or one witness of one shard, with no I/O.
///
/// The driver hands over what has happened with the `handle_*` methods, calls [`advance`](Self::advance), and
/// then drains the `poll_*` methods.
pub struct Node {
    cx: Context,
    /// The newest configuration that it has seen.
    configuration: Option<Configuration>,
    /// That configuration's.
    fingerprint: Option<Fingerprint>,
    /// The last entry that a peer has called committed in its epoch.
    heard_committed: Point,
    shard_state: ShardState,
    requests: RequestPath,
    /// As of the last tick, for what it tells routers of its shard.
    commit_millis: u8,
    /// As of the last tick.
    id_room: Option<types::IdRoom>,
    sick_replica: Option<ReplicaId>,
    senders: senders::Senders,
    peers: Peers,
    /// The largest UDP payload that reaches each peer's process, where that is known.
    datagram_bytes: BTreeMap<NodeId, usize>,
    awake_clock: AwakeClock,
    paths: Paths,
    timekeeper: Timekeeper,
    arbiter_client: ArbiterClient,
    reconfiguration: Reconfiguration,
    source: Source,
    backup_source: BackupSource,
    /// How far a displaced replica is from giving up its feed.
    handover: Handover,
    /// What it tells the others, as of the last `advance`.
    report: Report,
    /// Whether the shard's replicas disagree. Only a restart clears it.
    has_diverged: bool,
    /// Each peer's checkpoint of the slot whose own this replica is still writing.
    awaited_checkpoints: BTreeMap<ReplicaId, Point>,
    /// Whether it sends its shard nothing more, as only its own replay differs.
    is_mute: bool,
    /// When it was last a member of an open epoch that missed nobody, with a slot clock within the limit.
    whole_at: Moment,
    /// Whether its epoch waits for the old members' lease to run out.
    is_early: bool,
    holdups: Holdups,
    /// When an epoch last brought a new member.
    last_admission: Moment,
    /// How far it has come in leaving, and since when.
    drain: Option<(Drain, Moment)>,
    /// When an operator last asked it to find a successor.
    successor_asked_at: Option<Moment>,
    /// When it last sent a frame to the standbys that it does not hear.
    greeted_at: Option<Moment>,
    /// What its grid is to have. Fewer than now may have to wait.
    wanted_replicas: u8,
    /// Where a retired replica's log ends, and since when no source has reached back to there.
    stranded: Option<(Slot, Moment)>,
    /// What it found no room for, when it last began a copy beside its own files.
    shortage: Option<Shortage>,
    duty: Duty,
    calls: calls::Calls,
    /// Whether a witness's process could be a replica of the shard.
    can_replace: bool,
    /// Whether that has a replica in the shard's pool.
    has_place: bool,
    next_tick: Moment,
    /// Whether the last `advance` let its output leave instead of working.
    has_put_off_work: bool,
    /// Whether a tick has passed since the duties that need the ledger were done.
    is_tending_due: bool,
}

impl Node {
    /// A new incarnation of `member`. It begins by reading its disk.
    pub fn new(config: Config, member: MemberId, now: Now) -> Self {
        let mut cx = Context::new(config, member, now);
        cx.run(Job::Recover);
        Self {
            configuration: None,
            fingerprint: None,
            heard_committed: Point::default(),
            shard_state: ShardState::Recovering,
            requests: RequestPath::new(&cx),
            commit_millis: 0,
            id_room: None,
            sick_replica: None,
            senders: Default::default(),
            peers: Peers::default(),
            datagram_bytes: BTreeMap::new(),
            awake_clock: AwakeClock::new(now.monotonic),
            paths: Paths::default(),
            timekeeper: Timekeeper::new(now),
            arbiter_client: ArbiterClient::default(),
            reconfiguration: Reconfiguration::default(),
            source: Source::default(),
            backup_source: BackupSource::default(),
            handover: Handover::default(),
            report: Report::default(),
            has_diverged: false,
            awaited_checkpoints: BTreeMap::new(),
            is_mute: false,
            whole_at: cx.awake,
            is_early: false,
            holdups: Holdups::default(),
            last_admission: cx.awake,
            drain: None,
            successor_asked_at: None,
            greeted_at: None,
            wanted_replicas: cx.grid().replicas,
            stranded: None,
            shortage: None,
            duty: Duty::default(),
            calls: Default::default(),
            can_replace: false,
            has_place: false,
            next_tick: now.monotonic,
            has_put_off_work: false,
            is_tending_due: false,
            cx,
        }
    }

    /// Its shard.
    pub fn shard(&self) -> ShardId {
        self.cx.own_shard()
    }

    /// Which of the shard's replicas or witnesses it is.
    pub fn id(&self) -> ReplicaId {
        self.cx.me()
    }

    /// Both of those.
    pub fn member(&self) -> MemberId {
        MemberId { shard: self.shard(), replica: self.id() }
    }

    /// Changes the size of the largest datagram for another process, whose network path has been found or has changed.
    pub fn set_datagram_bytes(&mut self, process: NodeId, bytes: usize) {
        assert!(bytes >= MIN_DATAGRAM_BYTES, "a heartbeat must fit a datagram");
        self.requests.routers.set_datagram_bytes(process, bytes);
        self.datagram_bytes.insert(process, bytes);
    }

    /// Whether `process` is one of this shard's replicas.
    fn is_peer(&self, process: NodeId) -> bool {
        self.cx.grid().replica_id(process, self.cx.shard()).is_some_and(|it| self.cx.replicas().contains(it))
    }

    /// Takes the result of an [`Action::Disk`].
    pub fn handle_disk(&mut self, now: Now, done: Done) {
        self.observe(now);
        let cx = &mut self.cx;
        cx.jobs_in_flight -= 1;
        match (done, &mut self.shard_state) {
            (Done::Recovered(_), ShardState::Leaving(_)) | (Done::Probed, _) => {}
            (Done::Recovered(recovery), _) => self.handle_recovery(now, recovery),
            (Done::LogRead { reader, entries }, _) if self.backup_source.awaits(CallId(reader)) => {
                self.backup_source.handle_log_read(cx, CallId(reader), entries);
            }
            (Done::LogRead { reader, entries }, shard_state) => {
                self.source.handle_log_read(cx, shard_state.copy_mut(), CallId(reader), entries);
            }
            (Done::PartRead { reader, id, bytes }, shard_state) if reader != SCRUB_READER => {
                if let Some(replica) = shard_state.replica_mut().filter(|_| bytes.is_none()) {
                    replica.checkpoints.handle_corrupt_part(cx, id);
                }
                Source::handle_part_read(cx, CallId(reader), bytes);
            }
            (done @ (Done::BacklogWritten(_) | Done::BacklogRemoved | Done::SpaceMeasured { .. }), _) => {
                self.source.handle_disk(cx, done)
            }
            (Done::SavedRead { reader, entries }, _) => self.handle_saved_read(CallId(reader), entries),
            (Done::FeedListed { reader, ranges }, _) => self.handle_feed_listed(reader, ranges),
            (Done::FeedRead { reader, blocks }, _) => Source::handle_part_read(cx, CallId(reader), blocks),
            (done, ShardState::Loaded(LocalCopy::Replica(replica), _)) => replica.handle_disk(cx, done),
            (done, ShardState::Loaded(LocalCopy::Witness(witness), _)) => {
                if witness.handle_disk(cx, done) {
                    self.handle_skip();
                }
            }
            (_, ShardState::Leaving(_)) => {}
            (done, ShardState::Empty(rebuild)) => rebuild.handle_disk(cx, self.configuration.as_ref(), done),
            (done, ShardState::Recovering) => unreachable!("recovery runs alone, but {done:?} came"),
        }
    }

    /// Whether the disk has a job of this node's.
    pub fn waits_for_disk(&self) -> bool {
        self.cx.jobs_in_flight > 0
    }

    /// The most files of a backlog that it knows to be on its disk.
    pub fn backlog_files(&self) -> usize {
        self.source.backlog_files()
    }

    /// Takes the driver's word that the disk is getting on with *all* its jobs. Loading a large ledger is one job of minutes, and the
    /// end of one job says nothing of the others.
    pub fn note_disk_progress(&mut self) {
        self.cx.note_disk_progress();
    }

    fn handle_recovery(&mut self, now: Now, recovery: Recovery) {
        let source = self.report.source;
        let on_disk = match recovery {
            Recovery::Blank => {
                self.shard_state = ShardState::Empty(Rebuild::new(&self.cx, source));
                None
            }
            Recovery::Damaged { reason, configuration } => {
                self.cx.counters.corruption_found += 1;
                self.cx.tell(Event::Damaged { reason });
                self.shard_state = ShardState::Empty(Rebuild::of_damaged_folder(&self.cx, source));
                configuration
            }
            Recovery::Intact(recovered) => {
                let (applied, configuration) =
                    (recovered.ledger.applied().slot, recovered.configuration.clone());
                self.cx.tell(Event::Recovered { applied, undecided: recovered.tail.len() });
                let replica = LocalCopy::Replica(Box::new(Replica::new(&self.cx, *recovered)));
                let catch_up = match &self.shard_state {
                    ShardState::Empty(rebuild) => rebuild.catch_up(&self.cx),
                    _ => CatchUp::new(&self.cx, source),
                };
                self.shard_state = ShardState::Loaded(replica, Role::Joiner(catch_up));
                Some(configuration)
            }
            Recovery::Stretch(stretch) => {
                let configuration = stretch.configuration.clone();
                let witness = LocalCopy::Witness(Box::new(Witness::new(&self.cx, *stretch)));
                self.shard_state = ShardState::Loaded(witness, Role::Joiner(CatchUp::new(&self.cx, None)));
                Some(configuration)
            }
        };
        self.check_results();
        self.resume(now, on_disk);
    }

    /// Does what is due and what has become possible. Returns when to be called again at the latest.
    ///
    /// No frame leaves during the call, and no count of bytes says how long commands will take. So it asks `has_time`
    /// between short steps of work, and once that says no it leaves the rest for the next call. Each kind of work still
    /// gets one step, and the replies of `has_time` change no answer.
    pub fn advance(&mut self, now: Now, mut has_time: impl FnMut() -> bool) -> Moment {
        self.observe(now);
        let needs_review = self.is_tick_due(now) || !self.is_calm();
        self.with_timekeeper(now, Timekeeper::hear_wall_clocks);
        if self.cx.is_witness() {
            self.follow_restart_after_alarm();
            self.manage_rest(now);
            self.ask_for_pace();
        }
        let is_tick = self.is_tick_due(now);
        if is_tick {
            self.tick(now);
        }
        self.tend_ledger();
        let has_more_to_log = self.move_entries(&mut has_time);
        let next_release = self.release_answers(now);
        if needs_review {
            self.review(now, is_tick);
        }
        self.serve_routers(is_tick);
        if let ShardState::Loaded(copy, Role::Open(_)) = &mut self.shard_state {
            copy.log_mut().mark_end_if_idle(&mut self.cx);
        }
        if let (Some(copy), Some(configuration)) = (self.shard_state.copy_mut(), &self.configuration) {
            interim::commit_what_cannot_wait(&self.cx, copy, configuration);
        }
        match (&mut self.shard_state, &self.configuration) {
            (ShardState::Loaded(LocalCopy::Replica(replica), _), configuration) => {
                replica.write(&mut self.cx, self.source.pinned_position(&replica.log.file));
                configuration.iter().for_each(|it| replica.note_epoch_in_manifest(&mut self.cx, it));
            }
            (ShardState::Loaded(LocalCopy::Witness(witness), role), Some(configuration)) => {
                witness.write(&mut self.cx, configuration, matches!(role, Role::Open(_)));
                self.send_urgent();
                return if has_more_to_log { now.monotonic } else { self.next_tick };
            }
            _ => return self.next_tick,
        }
        self.send_urgent();
        let is_busy = self.work(has_time);
        if is_busy || has_more_to_log { now.monotonic } else { self.next_tick.min(next_release) }
    }

    /// Whether it and all whom it hears are open replicas of one epoch, with which the last review found nothing wrong.
    ///
    /// A busy replica advances about eight times in a slot, and a review takes longer than moving the entries does. So while
    /// it is calm, it reviews only at ticks. A peer's seal or new epoch ends the calm as soon as it is heard.
    fn is_calm(&self) -> bool {
        let is_open = |report: &Report| report.standing == Standing::Open && !report.needs_copies;
        let awake = self.peers.awake();
        matches!(self.shard_state, ShardState::Loaded(LocalCopy::Replica(_), Role::Open(_)))
            && !self.has_diverged
            && is_open(&self.report)
            && self.reconfiguration.is_steady()
            && self.peers.such_that(awake, self.epoch(), is_open) == awake
    }

    /// Brings its report up to date, and acts on what it knows of its shard's members.
    fn review(&mut self, now: Now, is_tick: bool) {
        self.refresh_report();
        if is_tick {
            self.watch_arbiter();
            self.keep_evidence();
            if self.peers.is_resting && self.shard_state.copy().is_some() {
                self.duty.probe_disk(&mut self.cx);
            }
            self.manage_drain();
            self.manage_replicas();
            self.manage_leaving();
            self.greet_standbys();
            self.resize_standby();
            self.judge_peers();
        }
        self.manage_membership(now);
        self.refresh_report();
    }

    /// Whether the next [`advance`](Self::advance) will close a slot.
    pub fn is_tick_due(&self, now: Now) -> bool {
        now.monotonic >= self.next_tick
    }

    /// Counts the time since the last call, leaving out what the process slept through.
    fn observe(&mut self, now: Now) {
        let timing = self.cx.timing;
        let timing = if self.peers.is_resting { Timing { slot: timing.rest, ..timing } } else { timing };
        let was_paused = self.awake_clock.observe(now.monotonic, &timing);
        let before = std::mem::replace(&mut self.cx.now, now);
        self.cx.awake = self.awake_clock.awake();
        if was_paused {
            self.peers.listen_afresh(self.cx.awake);
        }
        // However patient its peers are, the clocks care about any long stall, and about a suspension that only the wall clock shows.
        if was_paused || now.since(before).max(now.wall - before.wall) > TOLERANCE.max(timing.slot * 4) {
            self.with_timekeeper(now, |it, hearing| it.note_pause(hearing, before));
        }
    }

    /// Takes entries as far along as they can go: from the links or a source, into the log, to their commit.
    /// Returns whether time ran out before all were in the log.
    fn move_entries(&mut self, has_time: impl FnMut() -> bool) -> bool {
        if self.has_left_the_log() {
            // With no source it goes back to its own files, from which it may yet make a lost part of the feed.
            if let (ShardState::Empty(rebuild), Some(configuration)) =
                (&mut self.shard_state, &self.configuration)
                && rebuild.has_own_files()
            {
                rebuild.advance(&mut self.cx, configuration, ReplicaSet::EMPTY);
            }
            return false;
        }
        let sources = self.with_own_set_first(self.with_sound_paths(self.sources()));
        self.skip_ahead(sources.nodes);
        let Some(configuration) = &self.configuration else { return false };
        let cx = &mut self.cx;
        let mut moved = Ok(false);
        match &mut self.shard_state {
            ShardState::Recovering | ShardState::Leaving(_) | ShardState::Loaded(_, Role::Sealed) => {}
            // A damaged disk's configuration may be old. A folder born under it would claim to have been there since.
            ShardState::Empty(_)
                if !self.arbiter_client.has_seen_configuration()
                    && !Bug::RebuildBeforeConfiguration.is_planted() => {}
            ShardState::Empty(rebuild) => {
                rebuild.advance(cx, configuration, sources.nodes);
                self.shortage = rebuild.shortage();
            }
            ShardState::Loaded(LocalCopy::Witness(witness), _) if witness.is_skipping() => {}
            ShardState::Loaded(_, Role::Joiner(_)) if !self.reconfiguration.may_fetch() => {}
            ShardState::Loaded(copy, Role::Joiner(catch_up)) => {
                let is_stuck = copy.replica().is_some_and(|it| it.is_stuck_in_doubt(cx));
                match catch_up.advance(cx, copy.log_mut(), configuration, sources) {
                    Ok(()) if is_stuck => {
                        catch_up.source().into_iter().for_each(|it| self.give_up_replica(it))
                    }
                    Ok(()) => {}
                    Err(CatchUpFailure::Fatal(why)) => self.handle_fork(why),
                    Err(CatchUpFailure::TooFarBehind(source)) => self.give_up_replica(source),
                }
            }
            ShardState::Loaded(_, Role::Open(_)) if self.has_diverged => {}
            ShardState::Loaded(copy, Role::Open(open)) => {
                moved = self.requests.move_entries(cx, configuration, (open, copy.log_mut()), has_time);
            }
        }
        moved.unwrap_or_else(|about| {
            self.diverge(about);
            false
        })
    }

    /// A slot boundary.
    fn tick(&mut self, now: Now) {
        self.peers.tick(
            &self.cx,
            now,
            self.timekeeper.slots.reading(now),
            self.timekeeper.lead_of_slots(now),
        );
        self.measure_paths();
        self.give_up_dispensable();
        self.paths.due = self.paths.due | self.contacts_due();
        self.watch_clocks(now);
        if self.cx.is_witness() {
            self.release_entries();
        }
        if self.peers.is_resting {
            self.next_tick = now.monotonic + self.cx.timing.rest;
            return;
        }
        let time = self.keep_time(now);
        self.find_holdup(now);
        if self.cx.is_witness() {
            return;
        }
        self.is_tending_due = true;
        let may_close = self.report.standing == Standing::Open
            && !self.has_diverged
            && self.may_close_slots(now)
            && self.holdups.allow_closing();

        let (ShardState::Loaded(LocalCopy::Replica(replica), role), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return;
        };
        self.requests.sequencer.note_ledger(&self.cx, replica.log.next_to_settle().is_some());
        if may_close && let Role::Open(open) = role {
            // A slow replica was moved off the path of requests so that it would not hold them up.
            let heeded = self.cx.replicas().filter(|peer| !self.reconfiguration.is_sidelined(&self.cx, peer));
            // No copy is missing while a shard splits, so the split waits for payments.
            let heeded = heeded - configuration.split_recruits();
            let mut throttle = replica.throttle();
            let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
            throttle.for_members = throttle.for_members.max(witness_room::throttle(evidence));
            for report in heeded.iter().filter_map(|peer| self.peers.report(peer, configuration.epoch)) {
                let is_member = report.standing.is_member();
                let asked = if is_member { &mut throttle.for_members } else { &mut throttle.for_joiners };
                *asked = report.throttle.max(*asked);
            }
            let first_open = configuration.schedule().slot_at(time);
            let enforces_window =
                self.cx.config.tuning.enforce_retry_window && configuration.version >= Version::RELEASE_0_6;
            let clocks = self.timekeeper.stamp(now).map(|it| Clocks { enforces_window, ..it });
            let logged = replica.log.end().slot;
            let beat = open.last_beat(&self.cx);
            if logged > Slot(0) && replica.ledger.calendar().is_none() {
                open.begin_calendar(self.cx.me(), first_open, clocks);
            }
            if open.close_slots(
                &mut self.cx,
                &mut self.requests.sequencer,
                first_open,
                throttle,
                logged,
                clocks,
            ) {
                self.timekeeper.dates.note_frame();
            }
            // A witness cannot log another sequencer's commands until it hears that this one has closed their slot.
            if open.last_beat(&self.cx) != beat {
                self.paths.due = self.paths.due | (configuration.member_set().witnesses() & self.cx.known());
            }
        }
        self.source.tick(&mut self.cx, replica, configuration, &self.peers);
        self.backup_source.tick(replica);
    }

    /// Once a slot, after all that has arrived has been taken in: a replica notes who is late, and who is away.
    fn judge_peers(&mut self) {
        let Some(configuration) = self.configuration.as_ref().filter(|_| !self.cx.is_witness()) else {
            return;
        };
        let may_evict = self.cx.config.tuning.evict_slow_replicas && configuration.settings.min_copies > 1;
        let late = match &self.shard_state {
            // One that has a backlog itself is overloaded, and a witness would be no cure.
            ShardState::Loaded(LocalCopy::Replica(replica), Role::Open(open)) if may_evict => {
                let patience = self.reconfiguration.patience(&self.cx);
                let late = open.late_members(
                    &self.cx,
                    &mut self.requests.sequencer,
                    &self.peers,
                    replica.log.committed().slot,
                    patience,
                );
                let is_overloaded = self.requests.sequencer.is_overloaded(&self.cx, late)
                    || replica.has_backlog()
                    || replica.throttle().for_joiners > 0;
                late.filter(|_| !is_overloaded)
            }
            _ => ReplicaSet::EMPTY,
        };
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        let state_bytes = self.shard_state.replica().map_or(0, |it| it.checkpoints.status().bytes);
        self.reconfiguration.tick(&mut self.cx, evidence, late, state_bytes);
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.cx.actions.pop_front()
    }

    /// Whether [`poll_action`](Self::poll_action) has anything to give.
    pub fn has_actions(&self) -> bool {
        !self.cx.actions.is_empty()
    }

    /// The newest configuration that the node has seen, on its disk or at the arbiter.
    pub fn configuration(&self) -> Option<&Configuration> {
        self.configuration.as_ref()
    }

    /// Its shard's state, if it has any and has not lent it.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.shard_state.replica()?.ledger.here()
    }

    /// The newest epoch that it knows.
    pub fn epoch(&self) -> Epoch {
        self.configuration.as_ref().map_or(Epoch(0), |configuration| configuration.epoch)
    }
}

impl ShardState {
    fn copy(&self) -> Option<&LocalCopy> {
        if let Self::Loaded(copy, _) = self { Some(copy) } else { None }
    }

    fn copy_mut(&mut self) -> Option<&mut LocalCopy> {
        if let Self::Loaded(copy, _) = self { Some(copy) } else { None }
    }

    fn replica(&self) -> Option<&Replica> {
        self.copy()?.replica()
    }

    fn replica_mut(&mut self) -> Option<&mut Replica> {
        self.copy_mut()?.replica_mut()
    }

    fn open_mut(&mut self) -> Option<&mut OpenEpoch> {
        if let Self::Loaded(_, Role::Open(open)) = self { Some(open) } else { None }
    }
}
