//! Taking checkpoints while slots flow, clearing up behind them, and searching the files for corruption.
//!
//! The ledger cuts its snapshot into parts a little at a time. Each is written to a file of its own, and the
//! list of all parts is published last. Only then may the log behind the checkpoint be overwritten, and the
//! parts that it no longer lists be removed.
//!
//! Corruption is repaired from memory: a node that is running has its whole state there, so a new checkpoint that
//! does not rely on the bad file is all it takes. Only the log's file outlasts a checkpoint, and so is replaced by a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledger::{Image, Ledger, Part, PartKey, SnapshotStep};
use storage::{Checkpoint, Done, Job, Log, LogPosition, LogScrub, PartId};
use types::planted::Bug;
use types::{Configuration, Epoch, Moment, Point, Slot};

use super::resting::RestingParts;
use crate::context::{Context, Pace};
use crate::{CheckpointStatus, Event, Fatal};

/// Steps of a snapshot in one slot. Each takes about a tenth of a millisecond.
const STEPS_PER_SLOT: u32 = 4;
/// Opening accounts fills the log faster than those steps can empty it, and a full log refuses requests.
const HURRIED_STEPS_PER_SLOT: u32 = 16;
const PARTS_IN_FLIGHT: usize = 3;
/// Payments do not notice a checkpoint at this pace. At three times as much it takes half a core and much of the disk.
const GENTLE_BYTES_PER_S: u64 = 128 << 20;
/// A checkpoint has about one and a half bytes for each that was logged since the last. So at this many times the log's pace
/// it ends well before the next is due (journal/decisions/checkpoint-pace.md).
const TIMES_THE_LOG: u64 = 4;
/// A log this full gets a checkpoint even if none is due, as when many small batches each took a whole block.
const CHECKPOINT_FROM: f64 = 0.5;
/// Tells the scrub's reads from those that are made for joiners.
pub const SCRUB_READER: u64 = u64::MAX;

/// A checkpoint whose parts are being written.
struct Draft {
    slot: Slot,
    began: Moment,
    replay_from: LogPosition,
    written: BTreeMap<PartKey, PartId>,
    in_flight: usize,
    /// There once the ledger has given out every part.
    image: Option<Image>,
}

impl Draft {
    /// Whether it has no file yet, so that none of its own can be taken for garbage.
    fn is_blank(&self) -> bool {
        self.written.is_empty() && self.in_flight == 0
    }
}

/// The pace of a checkpoint that nothing waits for, if the log has grown by `logged_bytes` in its time so far.
fn unhurried_bytes_per_s(logged_bytes: u64, so_far: Duration) -> u64 {
    let logged_per_s = logged_bytes as f64 / so_far.as_secs_f64();
    (logged_per_s as u64).saturating_mul(TIMES_THE_LOG).max(GENTLE_BYTES_PER_S)
}

enum Stage {
    Idle,
    Writing(Draft),
    Publishing {
        checkpoint: Arc<Checkpoint>,
        replaced: Vec<PartId>,
        replay_from: LogPosition,
        written: u64,
    },
    /// The manifest is being written with the same checkpoint, and the configuration of this epoch.
    Republishing(Epoch),
}

pub struct Checkpoints {
    published: Arc<Checkpoint>,
    replay_from: LogPosition,
    born_in: Epoch,
    stage: Stage,
    /// Corruption was found, so the next checkpoint must not wait until it is due.
    is_wanted: bool,
    /// The parts that it must write again.
    rotten: BTreeSet<PartKey>,
    /// Whether the latest one began for that reason.
    is_repairing: bool,
    /// One was to begin while the ledger was within an entry or checkpoints were suspended, and begins at the end of an entry.
    is_put_off: bool,
    /// Only corruption or a log that is half full may begin one.
    is_suspended: bool,
    /// Parts on disk that the published checkpoint may no longer list.
    garbage: BTreeSet<PartId>,
    /// Garbage that a joiner was still copying when last looked at.
    spared: BTreeSet<PartId>,
    /// When the last checkpoint was published: the bytes that it had written, and those of all the garbage.
    written_bytes: u64,
    garbage_bytes: u64,
    is_removing: bool,
    resting: RestingParts,
    /// Whether the log is so full that the checkpoint must go on even while entries wait.
    is_hurried: bool,
    steps_left: u32,
    pace: Pace,
    scrub: Scrub,
}

/// The scrub reads one thing at a time: a part, then a range of the log, and the manifest once a round.
#[derive(Default)]
struct Scrub {
    turn: usize,
    is_reading: bool,
    /// The range of the log that is being read.
    of_log: Option<LogScrub>,
    pace: Pace,
}

impl Checkpoints {
    pub fn new(
        published: Arc<Checkpoint>,
        replay_from: LogPosition,
        born_in: Epoch,
        resting: Vec<(LogPosition, PartId)>,
    ) -> Self {
        Self {
            published,
            replay_from,
            born_in,
            stage: Stage::Idle,
            is_wanted: false,
            rotten: BTreeSet::new(),
            is_repairing: false,
            is_put_off: false,
            is_suspended: false,
            garbage: BTreeSet::new(),
            spared: BTreeSet::new(),
            written_bytes: 0,
            garbage_bytes: 0,
            is_removing: false,
            resting: RestingParts::new(resting),
            is_hurried: false,
            steps_left: 0,
            pace: Pace::default(),
            scrub: Scrub::default(),
        }
    }

    pub fn published(&self) -> &Arc<Checkpoint> {
        &self.published
    }

    pub fn replay_from(&self) -> LogPosition {
        self.replay_from
    }

    pub fn resting(&self) -> &RestingParts {
        &self.resting
    }

    /// The epoch in which this disk was last filled from nothing.
    pub fn born_in(&self) -> Epoch {
        self.born_in
    }

    /// The published checkpoint's slot, and the digest of the whole state there.
    pub fn fingerprint(&self) -> Point {
        Point { slot: self.published.image.applied.slot, digest: self.published.image.digest }
    }

    pub fn status(&self) -> CheckpointStatus {
        let Point { slot, digest } = self.fingerprint();
        let next = match &self.stage {
            Stage::Writing(draft) => Some(draft.slot),
            Stage::Publishing { checkpoint, .. } => Some(checkpoint.image.applied.slot),
            Stage::Idle | Stage::Republishing(_) => None,
        };
        CheckpointStatus { slot, digest, bytes: self.published.bytes(), next }
    }

    /// What the next checkpoint may be expected to write, if it follows a log of `log_bytes`.
    pub fn next_bytes(&self, log_bytes: u64) -> u64 {
        self.published.bytes().min(log_bytes).max(self.written_bytes)
    }

    /// The most that the parts of earlier checkpoints take, beside those that the published one has too.
    pub fn garbage_bytes(&self) -> u64 {
        self.garbage_bytes
    }

    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Idle)
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    pub fn is_put_off(&self) -> bool {
        self.is_put_off
    }

    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
    }

    /// Begins a checkpoint at the ledger's last committed entry, unless one is still under way.
    pub fn begin(&mut self, cx: &Context, ledger: &mut Ledger, log: &Log) {
        let is_urgent = self.is_wanted || self.is_hurried;
        self.is_put_off = !ledger.can_begin_snapshot() || (self.is_suspended && !is_urgent);
        if matches!(self.stage, Stage::Idle) && !self.is_put_off {
            self.is_repairing = std::mem::take(&mut self.is_wanted);
            if self.is_repairing {
                // Damage to the log may lie under any number of pages, and the scrub would find them only one at a time.
                self.rewrite(&self.resting.all());
            }
            std::mem::take(&mut self.rotten).into_iter().for_each(|key| ledger.rewrite_part(key));
            ledger.begin_snapshot(cx.config.tuning.part_bytes as usize);
            let replay_from = self.next_replay_from(ledger, log);
            self.stage = Stage::Writing(Draft {
                slot: ledger.applied().slot,
                began: cx.awake,
                replay_from,
                written: BTreeMap::new(),
                in_flight: 0,
                image: None,
            });
            // It waits for a tick, which clears up behind the last one even if they follow without a gap.
            self.steps_left = 0;
        }
    }

    fn next_replay_from(&self, ledger: &Ledger, log: &Log) -> LogPosition {
        log.position_after(ledger.applied().slot).unwrap_or(self.replay_from).max(self.replay_from)
    }

    /// Once a slot. `pinned` are the checkpoints that joiners and backups are copying.
    pub fn tick<'a>(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        log: &mut Log,
        pinned: impl Iterator<Item = &'a Arc<Checkpoint>>,
    ) {
        let fullness = log.share_after(self.replay_from);
        self.is_hurried = fullness > CHECKPOINT_FROM;
        self.steps_left = if self.is_hurried { HURRIED_STEPS_PER_SLOT } else { types::trial::get(0, STEPS_PER_SLOT.into()) as u32 };
        self.scrub(cx, log);
        self.resting.make_way(cx, log);
        match &self.stage {
            Stage::Idle => self.remove_garbage(cx, pinned),
            Stage::Writing(draft) if draft.is_blank() && !Bug::NoCleanupBetweenCheckpoints.is_planted() => {
                return self.remove_garbage(cx, pinned);
            }
            _ => return,
        }
        if self.is_wanted || (self.is_hurried && self.next_replay_from(ledger, log) > self.replay_from) {
            self.begin(cx, ledger, log);
        }
    }

    fn remove_garbage<'a>(&mut self, cx: &mut Context, pinned: impl Iterator<Item = &'a Arc<Checkpoint>>) {
        let mut older = pinned.filter(|pin| !Arc::ptr_eq(pin, &self.published)).peekable();
        if older.peek().is_none() {
            self.garbage.append(&mut self.spared);
        } else if Bug::JoinerKeepsAllGarbage.is_planted() {
            return;
        }
        if self.is_removing || self.garbage.is_empty() {
            return;
        }
        self.spared.extend(older.flat_map(|pin| &pin.parts).filter(|id| self.garbage.remove(id)));
        let is_needed = self.published.parts.iter().any(|id| self.garbage.contains(id));
        assert!(!is_needed, "no part of the published checkpoint is ever removed");
        self.is_removing = true;
        types::trial::phase(4);
        let busy = self.resting.being_made_whole().filter(|id| self.garbage.remove(id)).collect();
        self.resting.forget(&self.garbage);
        cx.run(Job::Remove(std::mem::replace(&mut self.garbage, busy).into_iter().collect()));
    }

    /// Takes one step of the checkpoint under way. Returns whether another could follow at once.
    ///
    /// It is published only once the feed's files are `fed` as far as it goes.
    pub fn work(
        &mut self,
        cx: &mut Context,
        (ledger, log): (&mut Ledger, &Log),
        configuration: &Configuration,
        fed: Slot,
    ) -> bool {
        let Stage::Writing(draft) = &mut self.stage else { return false };
        if self.is_removing || self.steps_left == 0 {
            return false;
        }
        if let Some(image) = draft.image.take_if(|image| draft.in_flight == 0 && image.applied.slot <= fed) {
            let slots = self.published.image.applied.slot..=ledger.applied().slot;
            assert!(
                slots.contains(&image.applied.slot),
                "a checkpoint is committed, and no older than the last"
            );
            assert!(draft.replay_from >= self.replay_from, "a checkpoint needs no log that the last gave up");
            let (checkpoint, replaced) = self.published.followed_by(image, &draft.written);
            let checkpoint = Arc::new(checkpoint);
            let replay_from = draft.replay_from;
            let written = draft.written.values().map(|id| id.bytes()).sum();
            self.publish(cx, checkpoint.clone(), replay_from, configuration);
            self.stage = Stage::Publishing { checkpoint, replaced, replay_from, written };
            return false;
        }
        if draft.image.is_some() || draft.in_flight >= PARTS_IN_FLIGHT || !self.pace.allows(cx.awake) {
            return false;
        }
        self.steps_left -= 1;
        match ledger.poll_snapshot() {
            SnapshotStep::Working => {}
            SnapshotStep::Done(image) => draft.image = Some(image),
            SnapshotStep::Damaged(damage) => {
                self.stage = Stage::Idle;
                cx.stop(Fatal::FaultyMemory(damage));
            }
            SnapshotStep::Part(part) => {
                let mut bytes_per_s = cx.config.tuning.checkpoint_bytes_per_s;
                if !(self.is_hurried || self.is_wanted || self.is_repairing || types::trial::get(12, 0) > 0) {
                    let logged_bytes = log.bytes_after(draft.replay_from);
                    bytes_per_s =
                        bytes_per_s.min(unhurried_bytes_per_s(logged_bytes, cx.awake - draft.began));
                }
                self.pace.spend(cx.awake, part.bytes.len() as u64, bytes_per_s);
                draft.in_flight += 1;
                let slot = draft.slot;
                cx.run(self.job_to_write(cx, (ledger, log), slot, part));
            }
        }
        true
    }

    /// A page may rest on the log only if it is newer than the published checkpoint. This replica has then applied all its requests
    /// from this log, and it replaces no file that has rotted. A checkpoint that is to leave corruption behind rests on nothing.
    fn job_to_write(&self, cx: &Context, (ledger, log): (&Ledger, &Log), slot: Slot, part: Part) -> Job {
        let is_new = self.published.image.parts.binary_search(&part.key).is_err();
        let page = ledger.span_of(part.key).filter(|_| is_new && !self.is_wanted && !self.is_repairing);
        match page.and_then(|page| RestingParts::plan(cx, log, page, slot, log.bytes_after(self.replay_from)))
        {
            Some(read) => Job::WritePage { part, read },
            None => Job::WritePart(part),
        }
    }

    /// Writes the manifest again, to put `configuration` on the disk, unless a checkpoint is under way.
    pub fn publish_again(&mut self, cx: &mut Context, configuration: &Configuration) {
        if !self.is_under_way() {
            self.stage = Stage::Republishing(configuration.epoch);
            self.publish(cx, self.published.clone(), self.replay_from, configuration);
        }
    }

    /// Once a manifest is written: the epoch that it was written for, if its checkpoint is no new one.
    pub fn take_republished(&mut self) -> Option<Epoch> {
        let Stage::Republishing(epoch) = self.stage else { return None };
        self.stage = Stage::Idle;
        Some(epoch)
    }

    fn publish(
        &self,
        cx: &mut Context,
        checkpoint: Arc<Checkpoint>,
        replay_from: LogPosition,
        configuration: &Configuration,
    ) {
        let (configuration, born_in) = (configuration.clone(), self.born_in);
        cx.run(Job::Publish { checkpoint, replay_from, configuration, born_in, on_every_replica: None });
    }

    fn scrub(&mut self, cx: &mut Context, log: &mut Log) {
        let (scrub, tuning) = (&mut self.scrub, cx.config.tuning);
        if scrub.is_reading || !scrub.pace.allows(cx.awake) {
            return;
        }
        scrub.turn = (scrub.turn + 1) % (2 * self.published.parts.len() + 2);
        let job = match self.published.parts.get(scrub.turn / 2) {
            _ if scrub.turn % 2 == 1 => {
                Job::ScrubLog(scrub.of_log.insert(log.plan_scrub_of_file(tuning.part_bytes as usize)).clone())
            }
            Some(&id) => Job::ReadPart { reader: SCRUB_READER, id },
            None => Job::ScrubManifest,
        };
        scrub.pace.spend(cx.awake, tuning.part_bytes.into(), tuning.scrub_bytes_per_s);
        scrub.is_reading = true;
        cx.run(job);
    }

    pub fn handle_disk(&mut self, cx: &mut Context, done: Done) {
        match (done, &mut self.stage) {
            (Done::PartWritten { key, id }, _) => self.handle_written(cx, key, id, id.bytes()),
            (Done::PageRests { key, id, from, bytes }, _) => {
                self.resting.add(from, id);
                self.handle_written(cx, key, id, bytes);
            }
            (Done::MadeWhole { id, intact }, _) => {
                self.resting.handle_made_whole(id);
                if intact {
                    cx.counters.checkpoint_bytes += id.bytes();
                } else {
                    self.handle_corrupt_part(cx, id);
                }
            }
            (Done::Published, Stage::Publishing { .. }) => self.handle_published(cx),
            (Done::Removed, _) => self.is_removing = false,
            (Done::PartRead { id, bytes, .. }, _) => {
                self.scrub.is_reading = false;
                if bytes.is_none() {
                    self.handle_corrupt_part(cx, id);
                }
            }
            (Done::LogScrubbed { intact: true }, _) => self.scrub.is_reading = false,
            (Done::LogScrubbed { intact: false }, _) if !Bug::LogFileNotMended.is_planted() => {
                cx.run(Job::MendLog(self.scrub.of_log.take().expect("a range was being read")));
            }
            (Done::LogScrubbed { .. } | Done::LogMended { .. }, _) => {
                self.handle_scrubbed(cx, false, "the log")
            }
            (Done::ManifestScrubbed { intact }, _) => self.handle_scrubbed(cx, intact, "the manifest"),
            (done, _) => unreachable!("no job of a replica ends in {done:?} at this stage"),
        }
    }

    fn handle_written(&mut self, cx: &mut Context, key: PartKey, id: PartId, bytes: u64) {
        let Stage::Writing(draft) = &mut self.stage else { unreachable!("only a draft's parts are written") };
        draft.in_flight -= 1;
        draft.written.insert(key, id);
        self.garbage.insert(id);
        cx.counters.checkpoint_bytes += bytes;
    }

    fn handle_published(&mut self, cx: &mut Context) {
        let Stage::Publishing { checkpoint, replaced, replay_from, written } =
            std::mem::replace(&mut self.stage, Stage::Idle)
        else {
            unreachable!("the caller matched the stage");
        };
        self.garbage.append(&mut self.spared);
        self.garbage.extend(replaced);
        self.published = checkpoint;
        // Equal parts share a file, so one that was replaced may still be listed.
        self.published.parts.iter().for_each(|id| _ = self.garbage.remove(id));
        if self.is_repairing {
            self.resting.forget(&self.published.parts.iter().copied().collect());
        }
        self.replay_from = replay_from;
        (self.written_bytes, self.garbage_bytes) = (written, self.garbage.iter().map(|id| id.bytes()).sum());
        let CheckpointStatus { slot, digest, bytes, .. } = self.status();
        cx.counters.checkpoints += 1;
        cx.tell(Event::Checkpointed { slot, digest, bytes, written });
    }

    fn handle_scrubbed(&mut self, cx: &mut Context, intact: bool, what: &str) {
        self.scrub.is_reading = false;
        if !intact {
            self.handle_corruption(cx, what.to_owned());
        }
    }

    /// A part could not be read. That does not matter if it has been replaced since.
    pub fn handle_corrupt_part(&mut self, cx: &mut Context, id: PartId) {
        if self.rewrite(&BTreeSet::from([id])) {
            self.handle_corruption(cx, format!("part {id}"));
        }
    }

    /// Has the next checkpoint replace these `files`. Returns whether the published one has any of them.
    fn rewrite(&mut self, files: &BTreeSet<PartId>) -> bool {
        let parts = self.published.image.parts.iter().zip(&self.published.parts);
        let keys: Vec<PartKey> = parts.filter(|(_, id)| files.contains(id)).map(|(key, _)| *key).collect();
        self.rotten.extend(&keys);
        !keys.is_empty()
    }

    pub fn handle_corruption(&mut self, cx: &mut Context, what: String) {
        cx.counters.corruption_found += 1;
        if !std::mem::replace(&mut self.is_wanted, true) {
            cx.tell(Event::Corruption { what });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unhurried_checkpoint_is_gentle_but_outruns_the_log() {
        let after = |mebibytes: u64, seconds| {
            unhurried_bytes_per_s(mebibytes << 20, Duration::from_secs(seconds)) >> 20
        };
        assert_eq!([after(0, 0), after(0, 10), after(300, 10)], [128; 3]);
        assert_eq!(after(600, 10), 240);
        assert!(after(1, 0) > 1 << 20, "a log that has grown in no time leaves only the configured limit");
    }
}
