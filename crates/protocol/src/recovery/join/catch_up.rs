//! Following a source's log until an epoch names this node.
//!
//! The joiner takes the source's uncommitted entries too, because the next cut may include them and it must
//! have those on its own disk first (Rule 9). That is as safe as receiving the frames: an epoch's entries are
//! the same everywhere, and the joiner applies only what the source says is committed.

use std::collections::VecDeque;
use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Decided, Entry, Moment, Point, ReplicaId, ReplicaSet, Slot, UnixTime};

use super::choice::SourceChoice;
use super::pipeline::{Arrival, Pipeline};
use super::{Sources, time_left};
use crate::context::Context;
use crate::membership::trim::{Mark, still_counts};
use crate::ordering::replica::MAX_THROTTLE;
use crate::ordering::shard_log::ShardLog;
use crate::{CallId, CopyReply, Event, Fatal, LogRange, Progress, Stage};

/// How often the joiner checks that it is gaining on its source.
const REVIEW: Duration = Duration::from_millis(250);
/// Every answer waits for a new member's results, so a joiner is ready only with no more than this to apply. That takes it about
/// as long as the members take to change the epoch.
const LITTLE_BYTES: usize = 256 << 10;

/// Why following the log cannot work.
pub enum CatchUpFailure {
    /// The source's log does not reach back far enough.
    TooFarBehind(ReplicaId),
    Fatal(Fatal),
}

/// The last range that came, less what has gone into the log since.
#[derive(Default)]
struct Fetched {
    entries: VecDeque<Entry>,
    pledges: Vec<Decided>,
    committed: Slot,
    source_durable: Slot,
    lag_bytes: u64,
}

impl Fetched {
    /// Keeps only committed entries, and only if they follow a log that has been trimmed to `end`.
    fn keep_committed(&mut self, end: Point) {
        let follows = self.entries.front().is_some_and(|first| first.follows(end));
        self.entries.retain(|entry| follows && entry.point.slot <= self.committed);
        self.committed = self.entries.back().map_or(Slot(0), |last| last.point.slot);
    }
}

pub struct CatchUp {
    source: SourceChoice,
    /// The sources that have said that they lack the next entry.
    lacking: ReplicaSet,
    pipeline: Pipeline,
    /// When the source was last in this node's epoch.
    source_seen: Moment,
    /// Whether it has left a source since it was last asked.
    has_left_source: bool,
    next_call: Moment,
    fetched: Fetched,
    /// In bytes of the source's log, like the lag.
    fetched_bytes: u64,
    /// When a range last brought everything that was durable on the source.
    level_at: Option<Moment>,
    /// When one first did.
    first_level_at: Moment,
    /// Where that range ended.
    caught_up_to: Option<Slot>,
    /// The latest such moment whose range has nearly all been applied.
    applied_level_at: Option<Moment>,
    /// When the lag was last reviewed, what it was then, and how much had been fetched.
    review: (Moment, u64, u64),
    time_left: Option<Duration>,
    throttle: u8,
    /// How many copies of a checkpoint will have been in vain if the log behind the last turns out to be gone.
    pub copies_at_stake: u8,
}

impl CatchUp {
    pub fn new(cx: &Context, source: Option<ReplicaId>) -> Self {
        Self {
            source: SourceChoice::new(cx, source),
            lacking: ReplicaSet::EMPTY,
            pipeline: Pipeline::default(),
            source_seen: cx.awake,
            has_left_source: false,
            next_call: cx.awake,
            fetched: Fetched::default(),
            fetched_bytes: 0,
            level_at: None,
            first_level_at: cx.awake,
            caught_up_to: None,
            applied_level_at: None,
            review: (cx.awake, u64::MAX, 0),
            time_left: None,
            throttle: 0,
            copies_at_stake: 0,
        }
    }

    pub fn source(&self) -> Option<ReplicaId> {
        self.source.current()
    }

    pub fn lacking(&self) -> ReplicaSet {
        self.lacking
    }

    /// Whether it has left a source since the last call, and given up what it had asked for. The source sends that all the same.
    pub fn take_has_left_source(&mut self) -> bool {
        std::mem::take(&mut self.has_left_source)
    }

    pub fn throttle(&self) -> u8 {
        self.throttle
    }

    /// Whether the members would wait only a moment for this node if they sealed now.
    ///
    /// Under load each range briefly leaves much to apply. That does not count, as members seal only for a joiner that
    /// says yes, and wait for no other once it says no.
    pub fn is_ready(&self, cx: &Context) -> bool {
        self.applied_level_at.is_some_and(|at| cx.since(at) < cx.timing.settle)
    }

    /// What it has fetched to catch up is never little, as only the replay of that shows whether it is fit to be a member (Rule 4).
    fn has_little_to_apply(&self, cx: &Context, log: &ShardLog) -> bool {
        let Some(next) = log.next_to_settle() else { return true };
        let has_replayed = self.caught_up_to.is_some_and(|it| it < next.point.slot)
            || cx.is_witness()
            || Bug::ReadyBeforeReplay.is_planted();
        has_replayed && log.tail_bytes() <= LITTLE_BYTES.min(cx.log_range_bytes() / 2)
    }

    /// What was fetched or asked for in the last epoch may lie past its cut, unless it was committed by then.
    /// That much is kept, or a joiner would get nowhere while epochs change faster than its calls return.
    pub fn handle_new_epoch(&mut self, log: &ShardLog) {
        self.fetched.keep_committed(log.end());
        if Bug::DiscardFetchedAtNewEpoch.is_planted() {
            self.fetched.entries.clear();
            self.pipeline.clear();
        }
    }

    /// Moves fetched entries into the log, and asks one of the `sources` for more.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        log: &mut ShardLog,
        configuration: &Configuration,
        Sources { nodes: sources, partial }: Sources,
    ) -> Result<(), CatchUpFailure> {
        let epoch = configuration.epoch;
        self.append_fetched(cx, log, configuration);
        // One range is applied while the next goes into the log. The others wait in the pipeline.
        let is_behind = log.next_to_settle().is_some() && log.tail_bytes() > 2 * cx.log_range_bytes();
        if let Some(source) = self.source().filter(|_| self.fetched.entries.is_empty() && !is_behind)
            && let Some(arrival) = self.pipeline.take(cx, epoch, log.end().slot)
        {
            self.handle_arrival(cx, log, source, arrival)?;
            self.weigh_source(cx, sources);
            self.append_fetched(cx, log, configuration);
        }
        self.level_at = self.level_at.filter(|_| self.source().is_none_or(|it| !partial.contains(it)));
        if self.fetched.entries.is_empty() && self.has_little_to_apply(cx, log) {
            self.applied_level_at = self.level_at;
        } else if Bug::BusyJoinerNotReady.is_planted() {
            self.applied_level_at = None;
        }

        // Source and joiner never learn of an epoch at the same instant, so a short absence is no reason to part.
        let is_overdue = |call| self.source.is_overdue(cx, sources, call, cx.timing.range_overdue);
        if self.pipeline.awaited().any(is_overdue) || cx.since(self.source_seen) > cx.timing.settle {
            self.leave_source(cx);
        }
        // But if it has nothing more to give and another has, a change of epoch may be waiting.
        let is_passed_over = self.source().is_some_and(|it| !sources.contains(it)) && !sources.is_empty();
        // A standby's sources come and go behind a full link, and a reply that it drops is sent all the same.
        let awaits_reply = cx.is_witness() && self.pipeline.awaited().next().is_some();
        if is_passed_over
            && !awaits_reply
            && (Slot(1)..=log.end().slot).contains(&self.fetched.source_durable)
        {
            self.source.release();
            self.pipeline.clear();
        }
        if self.source().is_none() {
            self.source.choose(sources);
        }
        if let Some(source) = self.source().filter(|&source| sources.contains(source)) {
            self.source_seen = cx.awake;
            if self.fetched.entries.is_empty() && self.next_call <= cx.awake {
                self.pipeline.ask_next(cx, source, epoch, log.end().slot);
            }
            self.pipeline.ask_ahead(cx, source, epoch, log.end().slot);
        }
        self.review(cx);
        Ok(())
    }

    fn append_fetched(&mut self, cx: &mut Context, log: &mut ShardLog, configuration: &Configuration) {
        let counts = |entry: &Entry| still_counts(configuration, Mark::of(entry));
        // While they waited for room, a replay for the feed may have put the same entries into the log.
        let is_overtaken = self.fetched.entries.front().is_some_and(|it| it.point.slot <= log.end().slot);
        if is_overtaken || !self.fetched.entries.iter().all(counts) {
            self.fetched = Fetched::default();
        }
        while let Some(entry) = self.fetched.entries.pop_front_if(|entry| log.admits(entry.body.len())) {
            let pledge = self.fetched.pledges.iter().find(|it| it.slot == entry.point.slot).copied();
            log.append(cx, entry);
            log.file.append_pledges(pledge);
        }
        log.commit(self.fetched.committed);
    }

    /// Turns to a better source, if the one that has just brought a range is slower than its log.
    fn weigh_source(&mut self, cx: &Context, sources: ReplicaSet) {
        let Some(last) = self.fetched.entries.back() else { return };
        if last.point.slot >= self.fetched.source_durable {
            self.source.note_level();
        } else if self.source.note_behind(cx, sources, last.slot_time - UnixTime(0)) {
            self.pipeline.clear();
        }
    }

    fn leave_source(&mut self, cx: &Context) {
        if self.source.leave() {
            (self.next_call, self.has_left_source) = (cx.awake + cx.timing.slot * 5, true);
        }
        self.pipeline.clear();
    }

    /// Catching up must converge, so a joiner that works and still gains too little slows the sequencers down.
    fn review(&mut self, cx: &Context) {
        let (at, lag_before, fetched_before) = self.review;
        if cx.since(at) < REVIEW {
            return;
        }
        let (fetched, gained) =
            (self.fetched_bytes - fetched_before, lag_before.saturating_sub(self.fetched.lag_bytes));
        let was_level = self.level_at.is_some_and(|level_at| level_at >= at);
        // It eases off only if it would still gain on twice the traffic. Otherwise it could win and lose the same
        // ground for ever.
        let enough = fetched / 8 * if Bug::EaseThrottleOnAnyGain.is_planted() { 1 } else { 5 };
        if fetched == 0 || was_level || gained > enough {
            self.throttle = self.throttle.saturating_sub(1);
        } else if gained < fetched / 8 {
            self.throttle = (self.throttle + 1).min(MAX_THROTTLE);
        }
        self.time_left = time_left(gained.min(fetched), cx.since(at), self.fetched.lag_bytes);
        self.review = (cx.awake, self.fetched.lag_bytes, self.fetched_bytes);
    }

    pub fn handle_reply(&mut self, cx: &Context, call: CallId, reply: Option<CopyReply>) {
        self.pipeline.handle_reply(cx, call, reply);
    }

    fn handle_arrival(
        &mut self,
        cx: &mut Context,
        log: &ShardLog,
        source: ReplicaId,
        Arrival { reply, at, is_stale }: Arrival,
    ) -> Result<(), CatchUpFailure> {
        match reply {
            Some(CopyReply::Entries(log_range)) => {
                self.handle_log_range(cx, log, source, log_range, (at, is_stale))
            }
            // They are of a closed stretch, so the log goes on after them.
            Some(CopyReply::Committed { entries, .. })
                if entries.first().is_some_and(|it| it.follows(log.end())) =>
            {
                let committed = entries.last().map_or(Slot(0), |it| it.point.slot);
                let durable = Point { slot: committed.next(), ..Point::default() };
                let (lag_bytes, covered_bytes, next_starts, pledges) = Default::default();
                let log_range =
                    LogRange { entries, committed, durable, lag_bytes, covered_bytes, next_starts, pledges };
                self.handle_log_range(cx, log, source, log_range, (at, is_stale))
            }
            _ if is_stale => Ok(()),
            Some(CopyReply::Gone) => {
                self.lacking = self.lacking.with(source);
                self.leave_source(cx);
                Err(CatchUpFailure::TooFarBehind(source))
            }
            _ => {
                self.leave_source(cx);
                Ok(())
            }
        }
    }

    fn handle_log_range(
        &mut self,
        cx: &mut Context,
        log: &ShardLog,
        source: ReplicaId,
        LogRange { entries, committed, durable, lag_bytes, covered_bytes, pledges, .. }: LogRange,
        (arrived, is_stale): (Moment, bool),
    ) -> Result<(), CatchUpFailure> {
        let mut fetched =
            Fetched { entries: entries.into(), pledges, committed, source_durable: durable.slot, lag_bytes };
        if is_stale {
            fetched.keep_committed(log.end());
        }
        let mut entries = fetched.entries.iter();
        let chain = entries.try_fold(log.end(), |end, entry| entry.follows(end).then_some(entry.point));
        let forked = CatchUpFailure::Fatal(Fatal::Forked { slot: log.end().slot });
        let Some(end) = chain.filter(|end| end.slot != durable.slot || *end == durable) else {
            return Err(forked);
        };

        let bytes: u64 = fetched.entries.iter().map(|entry| entry.body.len() as u64).sum();
        let covered_bytes = if Bug::EaseThrottleOnAnyGain.is_planted() { bytes } else { covered_bytes };
        self.fetched_bytes = self.fetched_bytes.saturating_add(covered_bytes);
        cx.counters.fetched_bytes += bytes;
        if end.slot >= durable.slot {
            if self.level_at.replace(arrived).is_none() {
                self.first_level_at = arrived;
            }
            if self.caught_up_to.is_none() {
                self.caught_up_to = Some(end.slot);
                cx.tell(Event::CaughtUp { from: cx.name(source), slot: end.slot });
            }
            // One that is not admitted soon has to wait out a back-off, and its calls only burden the source.
            let is_kept_waiting =
                !cx.is_witness() && !cx.follows_parent() && arrived - self.first_level_at > cx.timing.hung;
            self.next_call = arrived + if is_kept_waiting { cx.timing.slot * 5 } else { cx.timing.slot / 2 };
        }
        (self.fetched, self.lacking) = (fetched, self.lacking.filter(|_| end == log.end()));
        Ok(())
    }

    pub fn progress(&self, cx: &Context, log: &ShardLog) -> Progress {
        let stage = match self.source() {
            None => Stage::Waiting,
            Some(_) if self.is_ready(cx) => Stage::Ready,
            Some(_) => Stage::CatchingUp,
        };
        Progress {
            stage,
            source: self.source().map(|source| cx.node(source)),
            bytes_done: self.fetched_bytes,
            bytes_left: self.fetched.lag_bytes,
            lag_slots: self.fetched.source_durable.0.saturating_sub(log.settled().point.slot.0),
            time_left: self.time_left,
        }
    }
}
