//! Filling an empty, damaged or outdated disk from a member's checkpoint.
//!
//! The old files are given up only once a member has offered its checkpoint, so damage is never answered by
//! throwing away what might be the last replica (Rule 11). Parts are named by their contents. Those that are
//! here already are kept, whether they come from this disk's past or from a source that died halfway.
//!
//! A retired replica gives up nothing (Rule 18). It fetches [the feed](FeedCopy) that it would skip, and stores the parts beside
//! its own. Then one write of the manifest takes it from its old checkpoint and log to the new checkpoint. If its source goes
//! away first, it goes back to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use storage::{Allowance, Checkpoint, CopyAttempt, Done, Job, LogPosition, PartId};
use types::planted::Bug;
use types::{Configuration, Epoch, Moment, ReplicaId, ReplicaSet, Slot};

use super::choice::SourceChoice;
use super::feed_copy::{FeedCopy, FeedEnds};
use super::{CatchUp, hurried, time_left};
use crate::context::{Context, Pace};
use crate::membership::keep;
use crate::ordering::replica::{MAX_THROTTLE, Replica};
use crate::transport::datagram::Standing;
use crate::{CallId, CopyReply, CopyRequest, Event, Progress, Stage};

enum Step {
    /// Waiting until the disk has finished all else, to set aside a log that ends at this slot.
    SettingAside(Slot),
    /// Asking for a checkpoint: the call in flight, and when it was made.
    Asking(Option<(CallId, Moment)>),
    /// Waiting until the disk has finished all else, to clear it for this checkpoint.
    Offered(Arc<Checkpoint>),
    /// Fetching the feed up to this checkpoint, before its parts.
    Feeding(Arc<Checkpoint>, FeedCopy),
    /// Keeping its own state, from which it can make what the source's feed lacks.
    Keeping(Arc<Checkpoint>),
    Clearing(Arc<Checkpoint>),
    Copying(Copying),
    Loading,
}

struct Copying {
    attempt: Arc<CopyAttempt>,
    /// The next one is last. They are fetched in the order in which they can be loaded.
    wanted: Vec<PartId>,
    calls: BTreeMap<CallId, (PartId, Moment)>,
    /// The parts that are not on the disk yet.
    missing: BTreeSet<PartId>,
    began: Moment,
    /// When its source was last among those that it may copy from.
    source_seen: Moment,
    bytes_done: u64,
}

impl Copying {
    /// Whether its source has been away for longer than the copy is worth.
    ///
    /// Another replica's checkpoint has few of the same parts, so a change costs nearly all the time spent so far. A source is often
    /// away for a moment: it learns of an epoch late, is evicted and comes back, or has a poor path for a while.
    fn has_waited_enough(&self, cx: &Context) -> bool {
        let patience = (self.source_seen - self.began).min(cx.timing.call_overdue);
        cx.since(self.source_seen) >= patience || Bug::CopierLeavesSourceAtOnce.is_planted()
    }
}

/// What a retired replica has on its disk while it copies.
struct Kept {
    checkpoint: Arc<Checkpoint>,
    /// Where its log ends, in slots and in the ring.
    end: (Slot, LogPosition),
    /// Its last entry that is known to be committed.
    committed: Slot,
    /// Only if it keeps a feed.
    feed_ends: Option<FeedEnds>,
    /// The parts that it has stored beside its own.
    copied: BTreeSet<PartId>,
    /// When it last heard a member that it could copy from.
    had_source_at: Option<Moment>,
    /// What the disk's budget leaves for checkpoints.
    room: u64,
    /// Whether it goes back to its own files rather than exceed that.
    heeds_budget: bool,
    /// Whether it will clear its disk if there is no room. It then fetches the feed before it looks.
    may_clear: bool,
    shortage: Option<Shortage>,
}

/// Why a replica has gone back to its own files.
#[derive(Clone, Copy)]
pub struct Shortage {
    /// Where its log ends.
    pub end: Slot,
    /// Whether it had to keep its state for a gap in the feed, and not only until the copy was done.
    pub is_for_gap: bool,
}

pub struct Rebuild {
    step: Step,
    kept: Option<Kept>,
    source: SourceChoice,
    next_call: Moment,
    pace: Pace,
    /// How often a source let go of its checkpoint before all of it was here.
    replicas_lost: u8,
    /// Whether the node found its own folder, and that was damaged.
    was_damaged: bool,
}

impl Kept {
    /// What its own checkpoint and `offered` take together.
    fn bytes_with(&self, offered: &Checkpoint) -> u64 {
        let parts: BTreeSet<_> = self.checkpoint.parts.iter().chain(&offered.parts).collect();
        parts.iter().map(|id| id.bytes()).sum()
    }

    /// Notes whether the disk's budget has room for that.
    fn look_for_room(&mut self, cx: &mut Context, offered: &Checkpoint) {
        let (needed, room) = (self.bytes_with(offered), self.room);
        if needed > room && self.heeds_budget && self.shortage.is_none() {
            self.shortage = Some(Shortage { end: self.end.0, is_for_gap: false });
            cx.tell(Event::NoRoomToCopy { needed, room });
        }
    }

    /// The job that keeps its state for a gap. That state will share no file with `offered`, and outlast the next checkpoint.
    fn keep_for_remake(&self, cx: &Context, offered: &Checkpoint) -> Job {
        let (own, new) = (self.checkpoint.bytes(), offered.bytes());
        let next = new.min(cx.config.tuning.log_bytes);
        let room = if self.heeds_budget { self.room.saturating_sub(own + new + next) } else { u64::MAX };
        // Should it go back to its own files, it makes a second copy of their parts instead.
        let allowance = Allowance { room, spare_bytes: new + next.max(own) };
        Job::KeepForRemake { committed: self.committed, through: offered.image.applied.slot, allowance }
    }

    /// The job that removes what earlier attempts have copied, unless `checkpoint` or its own has it too.
    fn remove_all_but(&mut self, checkpoint: &Checkpoint) -> Job {
        let (wanted, own): (BTreeSet<_>, BTreeSet<_>) =
            (checkpoint.parts.iter().collect(), self.checkpoint.parts.iter().collect());
        let unwanted = self.copied.extract_if(.., |id| !wanted.contains(id));
        Job::Remove(unwanted.filter(|id| !own.contains(id)).collect())
    }
}

impl Rebuild {
    pub fn new(cx: &Context, source: Option<ReplicaId>) -> Self {
        let (step, pace) = (Step::Asking(None), Pace::default());
        Self {
            step,
            kept: None,
            source: SourceChoice::new(cx, source),
            next_call: cx.awake,
            pace,
            replicas_lost: 0,
            was_damaged: false,
        }
    }

    pub fn of_damaged_folder(cx: &Context, source: Option<ReplicaId>) -> Self {
        Self { was_damaged: true, ..Self::new(cx, source) }
    }

    /// For a witness whose log, which ends at `end`, may be the only record of answers that were given up.
    pub fn after_setting_aside(cx: &Context, end: Slot) -> Self {
        Self { step: Step::SettingAside(end), ..Self::new(cx, None) }
    }

    /// How the node goes on once its folder is loaded.
    pub fn catch_up(&self, cx: &Context) -> CatchUp {
        let mut catch_up = CatchUp::new(cx, self.source());
        catch_up.copies_at_stake = self.replicas_lost.saturating_add(1);
        catch_up
    }

    /// Counts the copies that came before `failed` as lost, so that the throttle goes on from where it was.
    pub fn follow(&mut self, failed: &CatchUp) {
        self.replicas_lost = failed.copies_at_stake;
    }

    /// Has it copy beside the files of `replica`, which is taking no checkpoint and will write nothing more.
    pub fn keep_files_of(&mut self, cx: &Context, replica: &Replica) {
        let feed = replica.feed.as_ref().filter(|_| !Bug::CopierSkipsFeed.is_planted());
        self.kept = Some(Kept {
            checkpoint: replica.checkpoints.published().clone(),
            end: (replica.log.end().slot, replica.log.file.head()),
            committed: replica.log.committed().slot,
            feed_ends: feed.map(|it| FeedEnds {
                made: it.written(),
                end: it.written(),
                whole_after: Slot(0),
            }),
            copied: BTreeSet::new(),
            had_source_at: None,
            room: replica.checkpoint_room(cx),
            heeds_budget: !Bug::CopyBeyondBudget.is_planted(),
            may_clear: false,
            shortage: None,
        });
    }

    pub fn has_own_files(&self) -> bool {
        self.kept.is_some()
    }

    /// Where the log in those files ends.
    pub fn own_end(&self) -> Option<Slot> {
        self.kept.as_ref().map(|kept| kept.end.0)
    }

    /// A node that has kept its files says nothing of its log, so the configuration goes on listing what it had.
    pub fn standing(&self) -> Standing {
        match self.kept {
            Some(_) => Standing::Recovering,
            None if self.was_damaged => Standing::Damaged,
            None => Standing::Empty,
        }
    }

    pub fn source(&self) -> Option<ReplicaId> {
        self.source.current()
    }

    /// Copying must converge, so a joiner that keeps outlasting its source's log slows the sequencers down.
    pub fn throttle(&self) -> u8 {
        if Bug::NoThrottleForLostReplicas.is_planted() {
            return 0;
        }
        // Each attempt takes a lap of that log, and frames are sized far above most loads, so single halvings take too long.
        self.replicas_lost.saturating_sub(1).saturating_mul(3).min(MAX_THROTTLE)
    }

    /// Whether the disk has a job that no other may overlap, or is about to get one.
    pub fn is_replacing_folder(&self) -> bool {
        matches!(self.step, Step::Clearing(_) | Step::Loading)
    }

    /// Has it copy beside its files even if the disk's budget has no room for that.
    pub fn disregard_budget(&mut self) {
        self.kept.iter_mut().for_each(|kept| kept.heeds_budget = false);
    }

    /// Says that its files are kept only for the sake of the feed.
    pub fn allow_clearing(&mut self) {
        self.kept.iter_mut().for_each(|kept| kept.may_clear = true);
    }

    /// What it lacks room for, if it goes back to its own files for that reason.
    pub fn shortage(&self) -> Option<Shortage> {
        self.kept.as_ref()?.shortage
    }

    /// `sources` are the replicas among the members of this node's shard.
    pub fn advance(&mut self, cx: &mut Context, configuration: &Configuration, sources: ReplicaSet) {
        if let (Step::Offered(offered), Some(kept)) = (&self.step, &mut self.kept)
            && !kept.may_clear
        {
            kept.look_for_room(cx, offered);
        }
        if self.is_better_off_with_own_files(cx, sources) {
            if cx.jobs_in_flight == 0 {
                cx.run(Job::Recover);
                self.step = Step::Loading;
            }
            return;
        }
        let source = self.source().filter(|&source| sources.contains(source));
        let has_source = source.is_some();
        let is_overdue =
            |call, made| self.source.is_overdue(cx, sources, (call, made), cx.timing.call_overdue);
        match &mut self.step {
            Step::SettingAside(_) if cx.jobs_in_flight > 0 => {}
            Step::SettingAside(end) => {
                cx.run(Job::SetAside { end: *end });
                self.step = Step::Asking(None);
            }
            // A witness starts with an empty stretch. One that is listed keeps its damaged files until it hears a replica.
            Step::Asking(_) if cx.is_witness() => {
                if !configuration.listed().contains(cx.me()) || !sources.is_empty() {
                    self.step = Step::Offered(Arc::new(Checkpoint::empty()))
                }
            }
            // A new cluster has nothing to copy.
            Step::Asking(_) if configuration.epoch == Epoch(0) => {
                self.step = Step::Offered(Arc::new(Checkpoint::empty()))
            }
            Step::Asking(Some((call, made))) if !has_source || is_overdue(*call, *made) => {
                self.start_over(cx)
            }
            Step::Asking(call @ None) if self.next_call <= cx.awake => {
                *call = self
                    .source
                    .choose(sources)
                    .map(|source| (cx.call(source, CopyRequest::Checkpoint), cx.awake));
            }
            // The source has moved on. Behind its checkpoint, this epoch's members would seem to have forked.
            Step::Offered(checkpoint)
                if checkpoint.image.applied_epoch > configuration.epoch
                    && !Bug::InstallLaterCheckpoint.is_planted() =>
            {
                self.start_over(cx)
            }
            Step::Offered(checkpoint) if cx.jobs_in_flight == 0 => {
                let (checkpoint, through) = (checkpoint.clone(), checkpoint.image.applied.slot);
                match self.kept.as_ref().and_then(|kept| kept.feed_ends) {
                    Some(ends) => self.step = Step::Feeding(checkpoint, FeedCopy::new(ends, through)),
                    None => self.clear_for(cx, checkpoint),
                }
            }
            Step::Feeding(checkpoint, feed) if feed.leaves_gap() => {
                let kept = self.kept.as_ref().expect("only a retired replica fetches the feed first");
                cx.run(kept.keep_for_remake(cx, checkpoint));
                self.step = Step::Keeping(checkpoint.clone());
            }
            Step::Feeding(checkpoint, feed) if feed.is_done() => {
                let checkpoint = checkpoint.clone();
                self.go_on_with_whole_feed(cx, configuration, checkpoint)
            }
            Step::Feeding(_, feed) if feed.awaited().is_some_and(|(call, made)| is_overdue(call, made)) => {
                self.start_over(cx)
            }
            Step::Feeding(_, feed) if has_source => {
                feed.advance(cx, source.expect("it has a source"), configuration.epoch)
            }
            // It may be serving its feed, and what comes next runs alone.
            Step::Copying(copying) if copying.missing.is_empty() && cx.jobs_in_flight > 0 => {}
            Step::Copying(copying) if copying.missing.is_empty() => {
                let (checkpoint, configuration) = (copying.attempt.checkpoint.clone(), configuration.clone());
                cx.run(match self.kept {
                    Some(Kept { end: (_, replay_from), .. }) => Job::Publish {
                        checkpoint,
                        replay_from,
                        born_in: configuration.epoch,
                        configuration,
                        on_every_replica: None,
                    },
                    None => Job::Install { checkpoint, configuration },
                });
                self.step = Step::Loading;
            }
            Step::Copying(copying)
                if copying.calls.iter().any(|(call, (_, made))| is_overdue(*call, *made)) =>
            {
                self.start_over(cx)
            }
            // A source that falls silent is only left for another. If it was merely paused, the replica goes on.
            Step::Feeding(..) if !sources.is_empty() => self.start_over(cx),
            Step::Copying(copying) if !has_source && !sources.is_empty() && copying.has_waited_enough(cx) => {
                self.start_over(cx)
            }
            Step::Copying(copying) => {
                let Some(source) = source else { return };
                copying.source_seen = cx.awake;
                let tuning = cx.config.tuning;
                while (copying.calls.len() as u64) < types::x::sw("parts", tuning.copy_streams.into())
                    && (cx.jobs_in_flight as u64) < types::x::sw("parts", tuning.copy_streams.into())
                    && self.pace.allows(cx.awake)
                    && let Some(id) = copying.wanted.pop()
                {
                    if tuning.is_copy_rate_fixed {
                        let rate = hurried(tuning.copy_bytes_per_s, self.replicas_lost);
                        self.pace.spend(cx.awake, id.bytes(), rate);
                    }
                    copying.calls.insert(cx.call(source, CopyRequest::Part(id)), (id, cx.awake));
                }
            }
            Step::Asking(_)
            | Step::Offered(_)
            | Step::Feeding(..)
            | Step::Keeping(_)
            | Step::Clearing(_)
            | Step::Loading => {}
        }
    }

    /// Its feed now goes up to `checkpoint`, so its own files may make way for that one. For a later one they may not, as only they
    /// could make the changes in between.
    fn go_on_with_whole_feed(
        &mut self,
        cx: &mut Context,
        configuration: &Configuration,
        checkpoint: Arc<Checkpoint>,
    ) {
        let lacks_room = |kept: &Kept| kept.may_clear && kept.bytes_with(&checkpoint) > kept.room;
        if !self.kept.as_ref().is_some_and(lacks_room) {
            self.clear_for(cx, checkpoint);
        } else if !keep::may_clear_disk(configuration, cx.me()) {
            // An epoch has named it after all, on the strength of an earlier report.
            self.kept.iter_mut().for_each(|kept| kept.may_clear = false);
            self.step = Step::Offered(checkpoint);
        } else if Bug::ClearsForLaterCheckpoint.is_planted() {
            (self.kept, self.step) = (None, Step::Asking(None));
        } else {
            (self.kept, self.step) = (None, Step::Offered(checkpoint));
        }
    }

    /// Makes space for the parts of `checkpoint`. No other job may be in flight.
    fn clear_for(&mut self, cx: &mut Context, checkpoint: Arc<Checkpoint>) {
        let clear = || Job::Clear { keep: checkpoint.parts.clone() };
        cx.run(self.kept.as_mut().map_or_else(clear, |kept| kept.remove_all_but(&checkpoint)));
        self.step = Step::Clearing(checkpoint);
    }

    /// Whether a retired replica has lost every source, or is offered no more than it has. It may then be the only replica left.
    /// With no room for a copy it goes back too, and waits for a witness.
    fn is_better_off_with_own_files(&mut self, cx: &Context, sources: ReplicaSet) -> bool {
        let Some(kept) = &mut self.kept else { return false };
        let had_source_at =
            *kept.had_source_at.insert(kept.had_source_at.filter(|_| sources.is_empty()).unwrap_or(cx.awake));
        match &self.step {
            Step::Loading => false,
            _ if kept.shortage.is_some() => true,
            Step::Offered(checkpoint) if checkpoint.image.applied.slot <= kept.end.0 => true,
            _ => cx.since(had_source_at) > cx.timing.stall,
        }
    }

    /// Takes nothing more from its source, not even what that has already sent.
    pub fn leave_source(&mut self, cx: &Context) {
        if self.is_replacing_folder() { self.source.release() } else { self.start_over(cx) }
    }

    fn start_over(&mut self, cx: &Context) {
        self.source.leave();
        self.next_call = cx.awake + cx.timing.slot * 10;
        self.step = Step::Asking(None);
    }

    pub fn handle_reply(&mut self, cx: &mut Context, call: CallId, reply: Option<CopyReply>) {
        match &mut self.step {
            Step::Asking(Some((awaited, _))) if *awaited == call => match reply {
                Some(CopyReply::Checkpoint(checkpoint)) if checkpoint.is_consistent() => {
                    self.step = Step::Offered(checkpoint)
                }
                _ => self.start_over(cx),
            },
            Step::Feeding(_, feed) => feed.handle_reply(cx, call, reply),
            Step::Copying(copying) => match (copying.calls.remove(&call), reply) {
                (Some((id, _)), Some(CopyReply::Part(bytes))) => {
                    cx.run(Job::StorePart { id, bytes, attempt: Some(copying.attempt.clone()) })
                }
                // Starting over reads every part again, which is too much for one broken connection.
                (Some((id, _)), None) => {
                    copying.wanted.push(id);
                    self.pace.rest_until(cx.awake + cx.timing.slot * 10);
                }
                (Some(_), Some(reply)) => {
                    self.replicas_lost =
                        self.replicas_lost.saturating_add(u8::from(reply == CopyReply::Gone));
                    self.start_over(cx);
                }
                (None, _) => {}
            },
            _ => {}
        }
    }

    /// Whatever else the disk finishes was begun for a replica or an attempt that is gone.
    pub fn handle_disk(&mut self, cx: &mut Context, configuration: Option<&Configuration>, done: Done) {
        let done = match (done, &mut self.kept) {
            (Done::Removed, Some(kept)) => Done::Cleared { present: kept.copied.iter().copied().collect() },
            (done @ Done::PartStored { id, intact: true }, Some(kept)) => {
                kept.copied.insert(id);
                done
            }
            (done @ Done::FeedExtended { end, whole_after }, Some(kept)) => {
                kept.feed_ends = kept.feed_ends.map(|ends| FeedEnds { end, whole_after, ..ends });
                done
            }
            (Done::KeptForRemake { had_room: false }, Some(kept)) => {
                kept.shortage = Some(Shortage { end: kept.end.0, is_for_gap: true });
                return cx.tell(Event::NoRoomForOldState);
            }
            (done, _) => done,
        };
        match (done, &mut self.step) {
            (Done::Published, Step::Loading) => cx.run(Job::Recover),
            (Done::FeedExtended { end, whole_after }, Step::Feeding(_, feed)) => {
                feed.handle_extended(end, whole_after)
            }
            (Done::KeptForRemake { .. }, Step::Keeping(checkpoint)) => {
                let checkpoint = checkpoint.clone();
                self.clear_for(cx, checkpoint)
            }
            (Done::Cleared { present }, Step::Clearing(checkpoint)) => {
                let mut missing: BTreeSet<PartId> = checkpoint.parts.iter().copied().collect();
                let reused = present.iter().filter(|id| missing.remove(id)).map(|id| id.bytes()).sum();
                if let Some(source) = self.source.current() {
                    let (slot, bytes) = (checkpoint.image.applied.slot, checkpoint.bytes());
                    cx.tell(Event::Copying { from: cx.name(source), slot, bytes, reused });
                }
                let mut unlisted = missing.clone();
                let mut wanted: Vec<_> =
                    checkpoint.parts.iter().copied().filter(|id| unlisted.remove(id)).collect();
                wanted.reverse();
                let configuration =
                    configuration.expect("a disk is cleared only under a configuration").clone();
                self.step = Step::Copying(Copying {
                    attempt: Arc::new(CopyAttempt { checkpoint: checkpoint.clone(), configuration, present }),
                    wanted,
                    calls: BTreeMap::new(),
                    missing,
                    began: cx.awake,
                    source_seen: cx.awake,
                    bytes_done: 0,
                });
            }
            (Done::PartStored { id, intact: true }, Step::Copying(copying)) => {
                copying.missing.remove(&id);
                copying.bytes_done += id.bytes();
                cx.counters.copied_bytes += id.bytes();
            }
            (Done::PartStored { id, intact: false }, Step::Copying(copying)) => copying.wanted.push(id),
            _ => {}
        }
    }

    pub fn progress(&self, cx: &Context) -> Progress {
        let at = |stage| Progress {
            stage,
            source: self.source().map(|source| cx.node(source)),
            ..Progress::default()
        };
        match &self.step {
            Step::SettingAside(_) | Step::Asking(_) => at(Stage::Waiting),
            Step::Offered(checkpoint)
            | Step::Feeding(checkpoint, _)
            | Step::Keeping(checkpoint)
            | Step::Clearing(checkpoint) => Progress { bytes_left: checkpoint.bytes(), ..at(Stage::Copying) },
            Step::Copying(Copying { missing, began, bytes_done, .. }) => {
                let bytes_left = missing.iter().map(|id| id.bytes()).sum();
                let time_left = time_left(*bytes_done, cx.since(*began), bytes_left);
                Progress { bytes_done: *bytes_done, bytes_left, time_left, ..at(Stage::Copying) }
            }
            Step::Loading => at(Stage::Loading),
        }
    }
}
