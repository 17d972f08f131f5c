//! What every part of a node needs: who it is, what time it is, and somewhere to put its actions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use storage::Job;
use types::planted::Bug;
use types::{
    Configuration, Digest, Grid, Incarnation, MemberId, Moment, NodeId, ReplicaId, ReplicaSet, ShardId,
};

use crate::{Action, CallId, Config, CopyRequest, Counters, Event, Fatal, Names, Now, PeerRequest, Timing};

pub struct Context {
    pub config: Config,
    member: MemberId,
    /// See [`Self::shard`].
    followed: ShardId,
    /// Whether the cluster began with several shards, or this one has been part of a split.
    pub has_other_shards: bool,
    /// See [`Self::replicas`].
    replicas: ReplicaSet,
    /// Every replica and witness that a process of the cluster file could be.
    known: ReplicaSet,
    pub timing: Timing,
    slots_in_round_trip: u32,
    pub incarnation: Incarnation,
    /// Time that passed while this process was running. Every timeout counts in it, so a node that was
    /// paused does not blame others for what it missed itself.
    pub awake: Moment,
    /// The host's clocks, as last seen.
    pub now: Now,
    pub counters: Counters,
    /// Jobs that the disk has not finished.
    pub jobs_in_flight: usize,
    /// When the disk was last known to get on with them.
    disk_moved: Moment,
    /// Since when its ledger has been lent.
    lent_at: Option<Moment>,
    pub stopped: bool,
    pub actions: VecDeque<Action>,
    calls_made: u64,
    /// When some bytes of each long reply last came.
    replies_moved: BTreeMap<CallId, Moment>,
}

impl Context {
    pub fn new(config: Config, member: MemberId, now: Now) -> Self {
        let mut context = Self {
            timing: Timing::new(&config.settings, &config.tuning),
            slots_in_round_trip: 0,
            incarnation: Incarnation(config.seed),
            // A process may close a node and start another under the same name, while a reply to the first is on its way.
            calls_made: config.seed >> 2,
            config,
            member,
            followed: member.shard,
            has_other_shards: false,
            replicas: ReplicaSet::EMPTY,
            known: ReplicaSet::EMPTY,
            awake: Moment(0),
            now,
            counters: Counters::default(),
            jobs_in_flight: 0,
            disk_moved: Moment(0),
            lent_at: None,
            replies_moved: BTreeMap::new(),
            stopped: false,
            actions: VecDeque::new(),
        };
        context.count_replicas(None);
        context.reincarnate();
        context
    }

    /// Lets the timeouts follow the longest round trip that the node depends on, and its shard's pace.
    pub fn set_timing(&mut self, round_trip: Duration, pace: u8) {
        self.timing = Timing::new(&self.config.settings, &self.config.tuning).paced(pace).at(round_trip);
        self.slots_in_round_trip = self.timing.slots_in(round_trip);
    }

    /// Disowns whatever this node has said about its disk.
    pub fn reincarnate(&mut self) {
        self.incarnation = Incarnation(Digest(self.incarnation.0).then(&[self.me().0]).0);
    }

    /// How much of a log a joiner fetches in one round trip. Small parts must not keep it below a sequencer's pace,
    /// and the smallest entry takes a whole block of the log. Between sites it grows with the round trip, as the log does.
    pub fn log_range_bytes(&self) -> usize {
        const SIXTEEN_BLOCKS: u32 = 64 * 1024;
        const SLOTS_FOR_A_RANGE: u32 = 4;
        const MOST_AT_A_DISTANCE: u32 = 8 << 20;
        let frame = if Bug::FetchLessThanAFrame.is_planted() { 0 } else { self.config.settings.frame_bytes };
        let blocks = if Bug::FetchFewBlocks.is_planted() { 0 } else { SIXTEEN_BLOCKS };
        let near = self.config.tuning.part_bytes.max(frame).max(blocks);
        near.max(near.saturating_mul(self.slots_in_round_trip / SLOTS_FOR_A_RANGE).min(MOST_AT_A_DISTANCE))
            as usize
    }

    pub fn me(&self) -> ReplicaId {
        self.member.replica
    }

    pub fn is_witness(&self) -> bool {
        self.me().is_witness()
    }

    pub fn grid(&self) -> Grid {
        self.config.grid
    }

    /// The shard whose configurations it takes up, and whose nodes it talks with. For a recruit of a split that is the parent.
    pub fn shard(&self) -> ShardId {
        self.followed
    }

    /// The shard whose folder it has, and for which routers know it.
    pub fn own_shard(&self) -> ShardId {
        self.member.shard
    }

    pub fn follows_parent(&self) -> bool {
        self.followed != self.member.shard
    }

    pub fn follow(&mut self, shard: ShardId) {
        self.followed = shard;
    }

    /// Works out who is who, after a change of the cluster file or of the configuration.
    pub fn count_replicas(&mut self, configuration: Option<&Configuration>) {
        let (grid, candidates) = (self.grid(), self.grid().candidates(self.shard()));
        self.known = candidates | candidates.iter().map(ReplicaId::as_witness).collect();
        let current = configuration
            .map(|it| it.roster(grid.replicas) | it.member_set().replicas() | it.split_recruits());
        self.has_other_shards = grid.shards > 1 || configuration.is_some_and(|it| !it.splits.is_empty());
        self.replicas = current.unwrap_or(grid.replica_ids()) & candidates;
    }

    /// The shard's replicas: who has a place in it or is recruited for one or for a child, as far as this node's cluster file has them.
    pub fn replicas(&self) -> ReplicaSet {
        self.replicas
    }

    pub fn known(&self) -> ReplicaSet {
        self.known
    }

    /// The process that is this replica of the shard.
    pub fn node(&self, replica: ReplicaId) -> NodeId {
        self.grid().node(replica, self.shard())
    }

    pub fn name(&self, node: ReplicaId) -> Names {
        Names::one(self.shard(), node)
    }

    pub fn names(&self, nodes: ReplicaSet) -> Names {
        Names::all(self.shard(), nodes)
    }

    pub fn since(&self, earlier: Moment) -> Duration {
        self.awake - earlier
    }

    pub fn act(&mut self, action: Action) {
        if !self.stopped {
            self.actions.push_back(action);
        }
    }

    pub fn tell(&mut self, event: Event) {
        self.act(Action::Tell(event));
    }

    pub fn run(&mut self, job: Job) {
        assert!(!job.runs_alone() || self.jobs_in_flight == 0, "a job that replaces the folder runs alone");
        self.begin_job(Action::Disk(job));
    }

    /// A loan counts as a job, so no folder is read anew or closed until the ledger is back.
    pub fn lend(&mut self, loan: crate::Loan) {
        self.lent_at = Some(self.awake);
        self.begin_job(Action::Apply(loan));
    }

    pub fn end_loan(&mut self) {
        self.lent_at = None;
        self.jobs_in_flight -= 1;
    }

    /// Whether a loan is long overdue. No other member can tell, as this one goes on closing slots and confirming entries.
    pub fn ledger_is_hung(&self) -> bool {
        self.lent_at.is_some_and(|at| self.since(at) > self.timing.hung)
    }

    fn begin_job(&mut self, action: Action) {
        if self.jobs_in_flight == 0 {
            self.note_disk_progress();
        }
        self.jobs_in_flight += 1;
        self.act(action);
    }

    pub fn note_reply_progress(&mut self, call: CallId) {
        self.replies_moved.retain(|_, at| self.awake - *at <= self.timing.stuck_job);
        self.replies_moved.insert(call, self.awake);
    }

    /// For how long nothing has come of a call that was `made` then. A limit on the whole call would let no long reply through a slow link.
    pub fn silence_of(&self, call: CallId, made: Moment) -> Duration {
        self.since(self.replies_moved.get(&call).copied().unwrap_or(made))
    }

    pub fn note_disk_progress(&mut self) {
        self.disk_moved = self.awake;
    }

    /// Whether the disk has jobs, of whatever kind, and has long got nowhere with them.
    pub fn disk_is_stuck(&self) -> bool {
        self.jobs_in_flight > 0
            && self.since(self.disk_moved) > self.timing.stuck_job
            && !Bug::OnlyLogsHang.is_planted()
    }

    pub fn call(&mut self, to: ReplicaId, request: CopyRequest) -> CallId {
        self.calls_made += 1;
        let call = CallId(self.calls_made);
        let request = PeerRequest { shard: self.shard(), from: self.me(), to, request };
        self.act(Action::Call { call, to: self.node(to), request });
        call
    }

    /// After this the node sends and does nothing more.
    pub fn stop(&mut self, why: Fatal) {
        self.act(Action::Stop(why));
        self.stopped = true;
    }
}

#[cfg(test)]
impl Context {
    /// That of `r0s0`, the first of two replicas, with the default settings.
    pub fn example() -> Self {
        let config = Config {
            cluster: types::ClusterId(7),
            grid: Grid::new(2, 1),
            me: NodeId(0),
            place: types::Place::default(),
            own_site: types::NodeSet::EMPTY,
            has_room: true,
            settings: types::Settings::default(),
            tuning: types::Tuning::default(),
            receive_buffer_bytes: 1 << 20,
            least_loan_bytes: crate::Loan::WORTHWHILE_BYTES,
            seed: 1,
        };
        Self::new(config, MemberId { shard: ShardId(0), replica: ReplicaId(0) }, Now::default())
    }
}

/// Spreads bulk work over time, so that it never crowds out a slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    free_at: Moment,
}

impl Pace {
    /// How much unused time can be made up for. Work is only started at slot boundaries and completions,
    /// so with none the rate would never be reached.
    const SLACK: Duration = Duration::from_millis(5);

    pub fn allows(&self, now: Moment) -> bool {
        self.free_at <= now + Self::SLACK
    }

    pub fn rest_until(&mut self, moment: Moment) {
        self.free_at = self.free_at.max(moment + Self::SLACK);
    }

    pub fn spend(&mut self, now: Moment, bytes: u64, bytes_per_s: u64) {
        let nanos = u128::from(bytes) * 1_000_000_000 / u128::from(bytes_per_s.max(1));
        self.free_at = self.free_at.max(now) + Duration::from_nanos(nanos as u64);
    }
}
