//! What every part of a node needs: who it is, what time it is, and somewhere to put its actions.

use std::collections::VecDeque;
use std::time::Duration;

use storage::Job;
use types::planted::Bug;
use types::{Digest, Grid, Incarnation, Moment, NodeId, NodeSet, ShardId};

use crate::{Action, CallId, Config, Counters, Event, Fatal, Names, Now, TransferRequest};

/// The timeouts, worked out once from the settings.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The length of a slot.
    pub slot: Duration,
    /// A silence this long marks a node as crashed.
    pub crash: Duration,
    /// Long enough for news to reach every node, the arbiter's included. Second-hand trouble must last this
    /// long before a node acts on it, however short `crash_after` is.
    pub settle: Duration,
    /// A disk or a call that makes no progress for this long is hung.
    pub hung: Duration,
    /// How far two slot clocks may differ.
    pub skew: Duration,
}

impl Limits {
    pub fn new(config: &Config) -> Self {
        let (slot, tuning) = (config.settings.slot(), config.tuning);
        // After K losses the next frame is due K+1 slots after the last. The half slot lets it arrive.
        let crash = slot * tuning.crash_after + slot / 2;
        Self {
            slot,
            crash,
            settle: crash.clamp(slot * 50, slot * 200),
            hung: slot * tuning.hung_after,
            skew: Duration::from_micros(tuning.skew_bound_micros.into()),
        }
    }
}

pub struct Context {
    pub config: Config,
    pub limits: Limits,
    pub incarnation: Incarnation,
    /// Time that passed while this process was running. Every timeout counts in it, so a node that was
    /// paused does not blame others for what it missed itself.
    pub awake: Moment,
    /// The host's clocks, as last seen.
    pub now: Now,
    pub counters: Counters,
    /// Jobs that the disk has not finished.
    pub jobs_in_flight: usize,
    pub stopped: bool,
    pub actions: VecDeque<Action>,
    calls_made: u64,
}

impl Context {
    pub fn new(config: Config, now: Now) -> Self {
        let mut context = Self {
            limits: Limits::new(&config),
            incarnation: Incarnation(config.seed),
            config,
            awake: Moment(0),
            now,
            counters: Counters::default(),
            jobs_in_flight: 0,
            stopped: false,
            actions: VecDeque::new(),
            calls_made: 0,
        };
        context.reincarnate();
        context
    }

    /// Disowns whatever this node has said about its disk.
    pub fn reincarnate(&mut self) {
        self.incarnation = Incarnation(Digest(self.incarnation.0).then(&[self.me().0]).0);
    }

    /// How much of a log a joiner fetches in one round trip. Small parts must not hold it below a sequencer's pace,
    /// and the smallest entry takes a whole block of the log.
    pub fn stretch_bytes(&self) -> usize {
        const SIXTEEN_BLOCKS: u32 = 64 * 1024;
        let frame = if Bug::FetchLessThanAFrame.is_planted() { 0 } else { self.config.settings.frame_bytes };
        let blocks = if Bug::FetchFewBlocks.is_planted() { 0 } else { SIXTEEN_BLOCKS };
        self.config.tuning.part_bytes.max(frame).max(blocks) as usize
    }

    pub fn me(&self) -> NodeId {
        self.config.me
    }

    pub fn grid(&self) -> Grid {
        self.config.grid
    }

    /// Routes that have been found are kept, as their nodes may come back.
    pub fn set_grid(&mut self, grid: Grid) {
        let Config { datagram_bytes, .. } = &mut self.config;
        datagram_bytes.resize(datagram_bytes.len().max(grid.size()), Config::MIN_DATAGRAM_BYTES);
        self.config.grid = grid;
    }

    pub fn shard(&self) -> ShardId {
        self.grid().shard_of(self.me())
    }

    /// Every node of the grid but this one.
    pub fn others(&self) -> NodeSet {
        self.grid().nodes().without(self.me())
    }

    /// The other nodes that hold this node's shard.
    pub fn shard_peers(&self) -> NodeSet {
        self.grid().replicas_of(self.shard()).without(self.me())
    }

    pub fn name(&self, node: NodeId) -> Names {
        Names::one(self.grid(), node)
    }

    pub fn names(&self, nodes: NodeSet) -> Names {
        Names::all(self.grid(), nodes)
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
        let runs_alone = matches!(job, Job::Recover | Job::Clear { .. } | Job::Install { .. });
        assert!(!runs_alone || self.jobs_in_flight == 0, "a job that replaces the folder runs alone");
        self.jobs_in_flight += 1;
        self.act(Action::Disk(job));
    }

    pub fn call(&mut self, to: NodeId, request: TransferRequest) -> CallId {
        self.calls_made += 1;
        let call = CallId(self.calls_made);
        self.act(Action::Call { call, to, request });
        call
    }

    /// After this the node sends and does nothing more.
    pub fn stop(&mut self, why: Fatal) {
        self.act(Action::Stop(why));
        self.stopped = true;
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
