//! One node: what it is given, and the order in which it works.

mod alarms;
mod drain;
mod frames;
mod membership;
mod reconfiguration;
mod replicas;
mod report;
#[cfg(test)]
mod tests;
mod time;
mod transfers;

use ledger::Ledger;
use storage::{Done, Job, Recovery};
use types::planted::Bug;
use types::{
    Answer, Configuration, Entry, Epoch, Kind, Moment, NodeId, Outcome, Request, RequestId, ShardId,
    ShardMap, ShardSet, Ticket,
};

use crate::clock::{SlotClock, WallClocks};
use crate::context::Context;
use crate::membership::arbiter_client::ArbiterClient;
use crate::membership::failure_detector::FailureDetector;
use crate::membership::peers::Peers;
use crate::ordering::open::{Divergence, OpenEpoch};
use crate::ordering::replica::Replica;
use crate::ordering::sequencer::Sequencer;
use crate::recovery::backup_source::BackupSource;
use crate::recovery::checkpoints::SCRUB_READER;
use crate::recovery::join::{CatchUp, CatchUpFailure, Rebuild, Source};
use crate::transport::datagram::{Report, Standing};
use crate::transport::paths::Paths;
use crate::{Action, CallId, Config, Drain, Event, Now};
use reconfiguration::Reconfiguration;
use time::Machine;

/// What a node has of its shard.
enum ShardState {
    /// It is reading its disk for the first time.
    Recovering,
    /// Nothing that can be used.
    Empty(Rebuild),
    /// A replica, trimmed by the newest configuration, and the node's part in that configuration's epoch.
    Replica(Box<Replica>, Role),
}

enum Role {
    /// Where every process starts, whatever its disk says (Rule 8).
    Joiner(CatchUp),
    Open(OpenEpoch),
    /// There is no way from here back to `Open` in the same epoch.
    Sealed,
}

/// One node of the grid, with no I/O.
///
/// The driver hands over what has happened with the `handle_*` methods, calls [`advance`](Self::advance), and
/// then drains the three `poll_*` methods.
pub struct Node {
    cx: Context,
    /// The newest configuration that it has seen.
    configuration: Option<Configuration>,
    shard_state: ShardState,
    sequencer: Sequencer,
    peers: Peers,
    paths: Paths,
    clock: SlotClock,
    wall_clocks: WallClocks<Machine>,
    /// Since when its own wall clock has said that ledger time is far behind.
    time_doubted_at: Option<Moment>,
    failure_detector: FailureDetector,
    arbiter_client: ArbiterClient,
    reconfiguration: Reconfiguration,
    source: Source,
    backup_source: BackupSource,
    /// What it tells the others, as of the last `advance`.
    report: Report,
    /// The shards whose requests the sequencer takes.
    served_shards: ShardSet,
    /// The shards whose replicas disagree. Only a restart clears it.
    diverged: ShardSet,
    /// When it was last a member of an open epoch that missed nobody, with a slot clock within the limit.
    whole_at: Moment,
    /// When an epoch last brought a new member.
    last_admission: Moment,
    /// How far it has come in leaving, and since when.
    drain: Option<(Drain, Moment)>,
    /// What its grid is to have. Fewer than now may have to wait.
    wanted_replicas: u8,
    next_tick: Moment,
    /// Whether the last `advance` let its output leave instead of working.
    has_put_off_work: bool,
}

impl Node {
    /// A new incarnation. It begins by reading its disk.
    pub fn new(config: Config, now: Now) -> Self {
        let nodes = config.grid.size();
        let is_usable = |&bytes: &usize| bytes >= Config::MIN_DATAGRAM_BYTES;
        assert_eq!(config.datagram_bytes.len(), nodes, "every node has a datagram size");
        assert!(config.datagram_bytes.iter().all(is_usable), "a heartbeat must fit a datagram");
        let mut cx = Context::new(config, now);
        cx.run(Job::Recover);
        Self {
            configuration: None,
            shard_state: ShardState::Recovering,
            sequencer: Sequencer::new(&cx),
            peers: Peers::new(),
            paths: Paths::new(),
            clock: SlotClock::default(),
            wall_clocks: WallClocks::new(),
            time_doubted_at: None,
            failure_detector: FailureDetector::new(),
            arbiter_client: ArbiterClient::default(),
            reconfiguration: Reconfiguration::default(),
            source: Source::default(),
            backup_source: BackupSource::default(),
            report: Report::default(),
            served_shards: ShardSet::EMPTY,
            diverged: ShardSet::EMPTY,
            whole_at: cx.awake,
            last_admission: cx.awake,
            drain: None,
            wanted_replicas: cx.grid().replicas,
            next_tick: now.monotonic,
            has_put_off_work: false,
            cx,
        }
    }

    /// Changes [`Config::datagram_bytes`] for one peer, whose route has been found or has changed.
    pub fn set_datagram_bytes(&mut self, peer: NodeId, bytes: usize) {
        assert!(bytes >= Config::MIN_DATAGRAM_BYTES, "a heartbeat must fit a datagram");
        self.cx.config.datagram_bytes[peer.index()] = bytes;
    }

    /// Takes a gateway's request. Its ticket comes back exactly once, from [`poll_answers`](Self::poll_answers).
    #[inline]
    pub fn handle_request(&mut self, ticket: Ticket, request: Request<'_>) {
        if self.cx.config.tuning.enforce_retry_window && self.is_past_retry_window(request) {
            return self.sequencer.refuse(ticket, Outcome::TOO_OLD);
        }
        match self.shard_map().map(|map| map.shard_for(request.account)) {
            Some(shard) if self.served_shards.contains(shard) => {
                self.sequencer.accept(shard, ticket, request)
            }
            _ => self.sequencer.refuse(ticket, Outcome::UNAVAILABLE),
        }
    }

    /// Whether the horizon could have passed the request's ID by the earliest slot that it can get (Rule 12). Ledger time
    /// decides, because no one machine's clock can carry that far ahead (Rule 5).
    fn is_past_retry_window(&self, request: Request<'_>) -> bool {
        let (Some(configuration), ShardState::Replica(_, Role::Open(open))) =
            (&self.configuration, &self.shard_state)
        else {
            return false;
        };
        let age_millis = configuration.time_of(open.next_slot()).millis().saturating_sub(request.id.millis());
        !request.kind.is_read() && age_millis > self.cx.config.settings.retry_window_millis
    }

    /// Which shard has each account, once the node has a configuration.
    #[inline]
    pub fn shard_map(&self) -> Option<ShardMap> {
        self.configuration.as_ref().map(Configuration::shard_map)
    }

    /// Puts a read through the log of this node's own shard, as a barrier for a reader of the feed.
    ///
    /// Reads are linearizable, so a decided one lies after all that the shard has answered. A replica that has been
    /// evicted cannot get one decided, whatever it believes and however its clock runs.
    pub fn handle_barrier(&mut self, ticket: Ticket) {
        // The account need not exist: `unknown_account` has a position too.
        let Some(account) = self.shard_map().and_then(|map| map.accounts_of(self.cx.shard(), 0).next())
        else {
            return self.sequencer.refuse(ticket, Outcome::UNAVAILABLE);
        };
        let read = Request { kind: Kind::READ, id: RequestId::default(), account, amount: 0, payload: &[] };
        self.handle_request(ticket, read);
    }

    /// Takes the result of an [`Action::Disk`].
    pub fn handle_disk(&mut self, now: Now, done: Done) {
        self.observe(now);
        let cx = &mut self.cx;
        cx.jobs_in_flight -= 1;
        match (done, &mut self.shard_state) {
            (Done::Recovered(recovery), _) => self.handle_recovery(now, recovery),
            (Done::LogRead { reader, entries }, _) if self.backup_source.awaits(CallId(reader)) => {
                self.backup_source.handle_log_read(cx, CallId(reader), entries);
            }
            (Done::LogRead { reader, entries }, shard_state) => {
                self.source.handle_log_read(cx, shard_state.replica_mut(), CallId(reader), entries);
            }
            (Done::PartRead { reader, id, bytes }, shard_state) if reader != SCRUB_READER => {
                if let Some(replica) = shard_state.replica_mut().filter(|_| bytes.is_none()) {
                    replica.checkpoints.handle_corrupt_part(cx, &mut replica.ledger, id);
                }
                Source::handle_part_read(cx, CallId(reader), bytes);
            }
            (Done::FeedRead { reader, blocks }, _) => Source::handle_part_read(cx, CallId(reader), blocks),
            (done, ShardState::Replica(replica, _)) => replica.handle_disk(cx, done),
            (done, ShardState::Empty(rebuild)) => rebuild.handle_disk(cx, done),
            (done, ShardState::Recovering) => unreachable!("recovery runs alone, but {done:?} came"),
        }
    }

    fn handle_recovery(&mut self, now: Now, recovery: Recovery) {
        let source = self.report.source;
        let on_disk = match recovery {
            Recovery::Blank => {
                self.shard_state = ShardState::Empty(Rebuild::new(&self.cx, source));
                None
            }
            Recovery::Damaged { reason, configuration } => {
                self.cx.tell(Event::Damaged { reason });
                self.shard_state = ShardState::Empty(Rebuild::new(&self.cx, source));
                configuration
            }
            Recovery::Intact(recovered) => {
                let (applied, configuration) =
                    (recovered.ledger.applied().slot, recovered.configuration.clone());
                self.cx.tell(Event::Recovered { applied, undecided: recovered.tail.len() });
                let replica = Box::new(Replica::new(&self.cx, *recovered));
                self.shard_state = ShardState::Replica(replica, Role::Joiner(CatchUp::new(&self.cx, source)));
                Some(configuration)
            }
        };
        self.resume(now, on_disk);
    }

    /// Does what is due and what has become possible. Returns when to be called again at the latest.
    ///
    /// No frame leaves during the call, and no count of bytes says how long commands will take. So it asks `has_time`
    /// between short steps of work, and once that says no it leaves the rest for the next call. Each kind of work still
    /// gets one step, and the replies of `has_time` change no answer.
    pub fn advance(&mut self, now: Now, mut has_time: impl FnMut() -> bool) -> Moment {
        self.observe(now);
        self.hear_wall_clocks(now);
        let has_more_to_log = self.move_entries(&mut has_time);
        let is_tick = now.monotonic >= self.next_tick;
        if is_tick {
            self.tick(now);
        }
        self.refresh_report();
        if is_tick {
            self.manage_drain();
            self.manage_replicas();
        }
        self.manage_membership(now, is_tick);
        self.refresh_report();
        let Some(replica) = self.shard_state.replica_mut() else { return self.next_tick };
        replica.write(&mut self.cx, self.source.pinned_position());
        self.send_urgent();

        // Frames and writes start other nodes and the disk on their work, so they leave before this node does its
        // own. That is put off for one call only, or a steady stream of news would starve it.
        let has_output = !self.paths.due.is_empty() || !self.cx.actions.is_empty();
        self.has_put_off_work = has_output && !self.has_put_off_work;
        let is_busy = self.has_put_off_work || self.work(has_time);
        if is_busy || is_tick || has_more_to_log { now.monotonic } else { self.next_tick }
    }

    /// Does one short stretch of applying, or else of a checkpoint. Returns whether more may be waiting.
    fn work(&mut self, mut has_time: impl FnMut() -> bool) -> bool {
        let (ShardState::Replica(replica, role), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return false;
        };
        let (cx, has_entries) = (&mut self.cx, replica.has_more_to_apply());
        let mut has_time = || has_time() || Bug::ApplyWholeEntries.is_planted();
        let is_open = matches!(role, Role::Open(_));
        // The sequencers of an earlier epoch have sent their commands again, and want no results for them.
        let mut return_results = |entry: &Entry, sequencer, results: &[u8]| match role {
            Role::Open(open) if entry.epoch == configuration.epoch => {
                open.return_results(sequencer, entry.point, results)
            }
            _ => {}
        };
        replica.apply(cx, &mut has_time, &mut return_results);
        let did_speculate = is_open
            && !replica.has_more_to_apply()
            && replica.apply_speculatively(cx, has_time, return_results);
        // A checkpoint gets only spare time, so that a burst has the whole thread, until the log needs the room.
        let has_applied = has_entries || did_speculate;
        let may_checkpoint = !has_applied || replica.checkpoints.is_hurried();
        let has_stepped = may_checkpoint && replica.step_checkpoint(cx, configuration);
        has_applied || has_stepped
    }

    /// Counts the time since the last call, leaving out what the process slept through.
    fn observe(&mut self, now: Now) {
        let (gap, limits) = (now.monotonic - self.cx.now.monotonic, self.cx.limits);
        self.cx.now = now;
        self.cx.awake = self.cx.awake + gap.min(limits.slot * 2);
        if gap > (limits.crash / 2).max(limits.slot * 4) {
            self.peers.listen_afresh(self.cx.awake);
        }
    }

    /// Takes entries as far along as they can go: from the links or a source, into the log, to their commit.
    /// Returns whether time ran out before all were in the log.
    fn move_entries(&mut self, has_time: impl FnMut() -> bool) -> bool {
        let Some(configuration) = &self.configuration else { return false };
        let (sources, allowed) = (self.sources(), self.last_allowed_slot(configuration));
        let cx = &mut self.cx;
        let mut found: Vec<Divergence> = Vec::new();
        let mut is_cut_short = false;
        match &mut self.shard_state {
            ShardState::Recovering | ShardState::Replica(_, Role::Sealed) => {}
            // A damaged disk's record may be old. A folder born under it would claim to have been there since.
            ShardState::Empty(_)
                if !self.arbiter_client.has_seen_configuration()
                    && !Bug::RebuildBeforeConfiguration.is_planted() => {}
            ShardState::Empty(rebuild) => rebuild.advance(cx, configuration, sources),
            ShardState::Replica(replica, Role::Joiner(catch_up)) => {
                match catch_up.advance(cx, replica, configuration, sources) {
                    Ok(()) => {}
                    Err(CatchUpFailure::Fatal(why)) => cx.stop(why),
                    Err(CatchUpFailure::TooFarBehind(source)) => self.give_up_replica(source),
                }
            }
            ShardState::Replica(replica, Role::Open(open)) => {
                found = open.deliver(cx, &mut self.sequencer);
                if found.is_empty() && !self.diverged.contains(cx.shard()) {
                    is_cut_short = open.confirm_durable(cx, configuration, replica, allowed, has_time);
                    found.extend(open.deliver(cx, &mut self.sequencer));
                    found.extend(open.commit(replica).err().map(|about| (cx.shard(), about)));
                }
            }
        }
        found.into_iter().for_each(|divergence| self.diverge(divergence));
        is_cut_short
    }

    /// A slot boundary.
    fn tick(&mut self, now: Now) {
        self.peers.tick(
            &self.cx,
            now,
            self.clock_reading(now),
            self.failure_detector.silence_limit(&self.cx),
        );
        self.paths.due = self.cx.others();
        let time = self.keep_time(now);
        self.maintain_feed();
        let may_close = self.report.standing == Standing::Open && self.may_close_by(now, time);

        let (ShardState::Replica(replica, role), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return;
        };
        if may_close && let Role::Open(open) = role {
            let (grid, own_shard) = (self.cx.grid(), self.cx.shard());
            let throttle = |shard: ShardId| {
                let theirs = grid
                    .replicas_of(shard)
                    .iter()
                    .filter_map(|node| self.peers.report(node, configuration.epoch));
                let own = (shard == own_shard).then_some(&self.report);
                theirs.chain(own).map(|report| report.throttle).max().unwrap_or(0)
            };
            open.close_slots(&mut self.cx, &mut self.sequencer, configuration.slot_at(time), throttle);
        }
        self.source.tick(&mut self.cx, replica, &self.peers);
        self.backup_source.tick(replica);
        replica.checkpoints.tick(
            &mut self.cx,
            &mut replica.ledger,
            &mut replica.log,
            self.source.pinned_checkpoints().chain(self.backup_source.served()),
        );
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.cx.actions.pop_front()
    }

    /// Hands over every answer that is ready.
    pub fn poll_answers(&mut self, sink: impl FnMut(Ticket, Answer<'_>)) {
        self.sequencer.poll_answers(&mut self.cx, sink);
    }

    /// The newest configuration that the node has seen, on its disk or at the arbiter.
    pub fn configuration(&self) -> Option<&Configuration> {
        self.configuration.as_ref()
    }

    /// Its shard's state, if it has any.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.shard_state.replica().map(|replica| &replica.ledger)
    }

    fn epoch(&self) -> Epoch {
        self.configuration.as_ref().map_or(Epoch(0), |configuration| configuration.epoch)
    }
}

impl ShardState {
    fn replica(&self) -> Option<&Replica> {
        if let Self::Replica(replica, _) = self { Some(replica) } else { None }
    }

    fn replica_mut(&mut self) -> Option<&mut Replica> {
        if let Self::Replica(replica, _) = self { Some(replica) } else { None }
    }

    fn open_mut(&mut self) -> Option<&mut OpenEpoch> {
        if let Self::Replica(_, Role::Open(open)) = self { Some(open) } else { None }
    }
}
