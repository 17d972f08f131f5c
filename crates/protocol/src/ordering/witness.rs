//! A witness of one shard: a stretch of the log, and no ledger.
//!
//! The stretch begins after an entry called its *base*, which the manifest names as a replica's names its checkpoint.
//! A witness always has a stretch, if only an empty or an outdated one. It gives something up only when the base moves, and
//! [`keep`] says how far that may be (Rule 18). A stretch that turns out to be corrupt is no copy any more. The base then
//! moves past the damage whatever the configuration says, so that the witness's report is true. The [`Saver`] keeps what the feed may
//! still need.

use std::sync::Arc;

use storage::{Checkpoint, Done, Job, LogPosition, Saved, Saving, Stretch};
use types::planted::Bug;
use types::{Configuration, Epoch, Point, Slot};

use crate::context::Context;
use crate::feed::{Coverage, Saver};
use crate::membership::keep;
use crate::membership::trim::Mark;
use crate::ordering::shard_log::ShardLog;
use crate::ordering::witness_scrub::{Finding, WitnessScrub};
use crate::{Event, Fatal};

/// From this share of the ring on, a witness wants its base moved.
const HALF_FULL: f64 = 0.5;
/// From this share on, it asks to be replaced. The rest is for the entries that come before it has been.
pub const FULL: f64 = 0.85;

/// Where a stretch begins.
#[derive(Clone, Copy, PartialEq)]
struct Start {
    base: Point,
    /// Where the ring contains every live entry after the base.
    position: LogPosition,
}

/// A new start on its way to the manifest.
struct Move {
    to: Start,
    /// The base's epoch and the configuration's, if the whole log is given up for the new start.
    skips: Option<(Epoch, Epoch)>,
}

pub struct Witness {
    pub log: ShardLog,
    saver: Saver,
    start: Start,
    born_in: Epoch,
    on_every_replica: Option<Point>,
    moving: Option<Move>,
    is_corrupt: bool,
    is_manifest_corrupt: bool,
    scrub: WitnessScrub,
    /// It stays so until the base can move, although a seal stops the entries that found no space.
    is_full: bool,
    /// The same for entries that it cannot save.
    is_full_of_unsaved: bool,
}

impl Witness {
    pub fn new(cx: &Context, stretch: Stretch) -> Self {
        let Stretch {
            base,
            committed: (point, epoch),
            tail,
            log,
            replay_from,
            configuration,
            born_in,
            saved,
            on_every_replica,
        } = stretch;
        Self {
            log: ShardLog::new(cx, log, Mark { epoch, point }, tail, configuration.epoch),
            saver: Saver::new(base, saved),
            start: Start { base, position: replay_from },
            born_in,
            on_every_replica,
            moving: None,
            is_corrupt: false,
            is_manifest_corrupt: false,
            scrub: WitnessScrub::default(),
            is_full: false,
            is_full_of_unsaved: false,
        }
    }

    /// The entry after which it has the log.
    pub fn base(&self) -> Point {
        self.start.base
    }

    /// The epoch in which this disk was last filled from nothing.
    pub fn born_in(&self) -> Epoch {
        self.born_in
    }

    /// The entry that it last skipped to while it was retired. It is in the manifest with the new base, which alone would look like
    /// a break in the chain from a retired replica.
    pub fn on_every_replica(&self) -> Option<Point> {
        self.on_every_replica
    }

    pub fn is_half_full(&self) -> bool {
        self.log.file.fullness() > HALF_FULL || self.log.is_out_of_space()
    }

    /// Whether its ring is nearly full of entries that it must keep for a retired replica.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether its log has entries that the feed may need, and that it has found no room to save.
    pub fn cannot_save(&self) -> bool {
        self.saver.lacks_room()
    }

    /// Whether its ring is nearly full as well.
    pub fn is_full_of_unsaved(&self) -> bool {
        self.is_full_of_unsaved || Bug::UnsavedAtHalf.is_planted() && self.is_half_full()
    }

    /// Whether its log is about to be given up, and so may take no entry.
    pub fn is_skipping(&self) -> bool {
        self.moving.as_ref().is_some_and(|it| it.skips.is_some())
    }

    /// The file that has the entry after the slot `after`, if it has saved that.
    pub fn saved_after(&self, after: Slot) -> Option<Saved> {
        self.saver.file_after(after)
    }

    /// Forgets the entries that no replica can need for its feed.
    pub fn release(&mut self, cx: &mut Context, coverage: &Coverage) {
        self.saver.release(cx, coverage, self.log.committed().min(self.log.durable()));
    }

    /// The last entry that its log must keep for the feed or as a closed stretch, unless that is saved. What it logs as a mere standby is no copy.
    fn owed(&self, cx: &Context, configuration: &Configuration) -> Option<Point> {
        let end = self.log.committed().min(self.log.durable());
        let is_listed = configuration.listed().contains(cx.me());
        let end = if is_listed { end } else { end.min(configuration.last_cut()) };
        let has_feed = cx.config.tuning.feed_bytes > 0 && !Bug::WitnessDropsWhatTheFeedNeeds.is_planted();
        let closed =
            configuration.closed_through(cx.me()).filter(|_| !Bug::ClosedStretchIsDropped.is_planted());
        let owed = has_feed.then_some(end).max(closed.map(|last| last.min(self.log.durable())));
        owed.filter(|owed| !self.is_corrupt && owed.slot > self.saver.safe().slot)
    }

    /// Returns whether the shard can do without its whole log, and otherwise works toward that.
    pub fn save_all(&mut self, cx: &mut Context, configuration: &Configuration, is_called: bool) -> bool {
        if let Some(owed) = self.owed(cx, configuration) {
            self.saver.save(cx, &self.log.file, owed, is_called);
        }
        self.owed(cx, configuration).is_none()
    }

    /// How far toward `latest` the feed lets the base move. Entries are saved only once the ring needs the space.
    fn base_for_feed(&mut self, cx: &mut Context, configuration: &Configuration, latest: Point) -> Point {
        let Some(owed) = self.owed(cx, configuration) else { return latest };
        if self.is_half_full() {
            self.saver.save(cx, &self.log.file, owed.min(latest), true);
        }
        latest.min(self.saver.safe())
    }

    pub fn trim(&mut self, cx: &mut Context, configuration: &Configuration) -> Result<(), Fatal> {
        let entries = self.log.trim(cx, configuration)?;
        if entries > 0 {
            cx.tell(Event::Trimmed { keep: self.log.end().slot, entries, undone: 0 });
        }
        Ok(())
    }

    /// Lets go of what it need not keep in memory or on disk, and starts the next write.
    pub fn write(&mut self, cx: &mut Context, configuration: &Configuration, is_open: bool) {
        while self.log.next_to_settle().is_some() {
            self.log.settle();
        }
        let floor = keep::floor(configuration, cx.me());
        let latest = keep::latest_base(configuration, cx.me(), self.log.settled().point, is_open);
        // Each move costs a few syncs. The floor moves once in an epoch, but the last committed entry in every slot.
        let latest = latest.filter(|_| floor.is_some() || self.is_half_full());
        let latest = latest.map(|latest| self.base_for_feed(cx, configuration, latest));
        if self.moving.is_none()
            && let Some(to) =
                self.start_after(if self.is_corrupt { Some(self.log.settled().point) } else { latest })
        {
            self.publish(cx, configuration, Move { to, skips: None });
        }
        if self.cannot_save() {
            self.save_all(cx, configuration, false);
        }
        self.scrub(cx, configuration);
        let is_short_of_space = self.log.file.fullness() > FULL || self.log.is_out_of_space();
        let is_making_space = self.moving.is_some() || self.saver.is_busy();
        self.is_full = floor.is_some() && !is_making_space && (self.is_full || is_short_of_space);
        self.is_full_of_unsaved = self.cannot_save() && (self.is_full_of_unsaved || is_short_of_space);
        if !self.is_skipping() {
            self.log.write(cx, self.start.position, self.moving.is_some());
        }
    }

    fn scrub(&mut self, cx: &mut Context, configuration: &Configuration) {
        if self.moving.is_some() || Bug::WitnessNotScrubbed.is_planted() {
            return;
        }
        if self.is_manifest_corrupt {
            self.publish(cx, configuration, Move { to: self.start, skips: None });
        } else if configuration.listed().contains(cx.me()) {
            self.scrub.advance(cx, &mut self.log.file);
        }
    }

    fn handle_scrubbed(&mut self, cx: &mut Context, done: Done) {
        let what = match self.scrub.handle_disk(cx, done) {
            None => return,
            Some(Finding::Entries) => return self.handle_corruption(cx),
            Some(Finding::MendedFile) => "the log's file",
            Some(Finding::Manifest) => {
                self.is_manifest_corrupt = true;
                "the manifest"
            }
        };
        cx.counters.corruption_found += 1;
        cx.tell(Event::Rewritten { what });
    }

    /// The start for a new `base`, if that is on the disk and frees anything.
    fn start_after(&self, base: Option<Point>) -> Option<Start> {
        let base = base.filter(|it| (self.start.base.slot..=self.log.durable().slot).contains(&it.slot))?;
        let position = self.log.file.position_after(base.slot)?.max(self.start.position);
        let is_worth_it = base != self.start.base || (position != self.start.position && self.is_half_full());
        is_worth_it.then_some(Start { base, position })
    }

    /// Gives up the whole log, to go on after `committed`. Returns false if that has to wait.
    pub fn skip_to(&mut self, cx: &mut Context, configuration: &Configuration, committed: Point) -> bool {
        assert!(
            keep::may_skip(configuration, cx.me(), self.log.end().slot, committed),
            "Rule 18 allows the skip"
        );
        self.begin_skip(cx, configuration, committed)
    }

    /// The same for a retired witness, to an entry that [`keep::furthest_skip_of_retired`] allows.
    pub fn skip_as_retired(&mut self, cx: &mut Context, configuration: &Configuration, held: Point) {
        assert!(held.slot > self.log.end().slot, "a witness keeps what it may have offered");
        if self.can_begin_skip() {
            self.on_every_replica = Some(held);
            self.begin_skip(cx, configuration, held);
        }
    }

    fn can_begin_skip(&self) -> bool {
        self.moving.is_none() && !self.log.file.is_writing()
    }

    fn begin_skip(&mut self, cx: &mut Context, configuration: &Configuration, committed: Point) -> bool {
        let is_free = self.can_begin_skip();
        if is_free {
            let to = Start { base: committed, position: self.log.file.head() };
            let skips = Some((configuration.epoch_of(committed.slot), configuration.epoch));
            self.publish(cx, configuration, Move { to, skips });
        }
        is_free
    }

    fn publish(&mut self, cx: &mut Context, configuration: &Configuration, moving: Move) {
        let Start { base, position } = moving.to;
        self.saver.pass(base);
        cx.run(Job::Publish {
            checkpoint: Arc::new(Checkpoint::of_stretch(base, configuration.epoch_of(base.slot))),
            replay_from: position,
            configuration: configuration.clone(),
            born_in: self.born_in,
            on_every_replica: self.on_every_replica,
        });
        (self.moving, self.is_corrupt) = (Some(moving), false);
        self.is_manifest_corrupt = false;
        self.scrub.disregard_entries();
    }

    /// Returns whether the log was given up. What takes its place has not been trimmed by any later configuration.
    pub fn handle_disk(&mut self, cx: &mut Context, done: Done) -> bool {
        match done {
            Done::LogStamped => self.log.file.handle_stamped(),
            Done::Synced(synced) => self.log.handle_synced(cx, synced),
            Done::Published => {
                let Move { to, skips } = self.moving.take().expect("only a new start is published");
                self.start = to;
                if let Some((epoch, logged_epoch)) = skips {
                    self.log.restart(Mark { epoch, point: to.base }, logged_epoch);
                    return true;
                }
                // At once, or the next look at the ring would find it as full as before.
                if !Bug::FullAfterBaseMoved.is_planted() {
                    self.log.free_up_to(to.position);
                }
            }
            Done::EntriesSaved(saving) => {
                self.saver.handle_saved(cx, saving);
                if matches!(saving, Saving::Unreadable(after) if after >= self.saver.safe().slot) {
                    self.handle_corruption(cx);
                }
            }
            Done::SavedRemoved => self.saver.handle_removed(),
            done => self.handle_scrubbed(cx, done),
        }
        false
    }

    /// Some entries after its base could not be read. It has nothing to repair them from.
    pub fn handle_corruption(&mut self, cx: &mut Context) {
        cx.counters.corruption_found += 1;
        if !std::mem::replace(&mut self.is_corrupt, true) {
            cx.tell(Event::StretchCorrupt);
        }
    }
}

#[cfg(test)]
mod tests {
    use storage::{Identity, MemoryDisk, Recovery, Store};
    use types::{ClusterId, Entry, HashKey, ReplicaId, Settings, ShardId, Slot, Tuning, UnixTime};

    use super::*;
    use crate::Action;

    fn finish_jobs(cx: &mut Context, store: &Store<MemoryDisk>, witness: &mut Witness) {
        while let Some(action) = cx.actions.pop_front() {
            if let Action::Disk(job) = action {
                witness.handle_disk(cx, store.run(job).unwrap());
            }
        }
    }

    /// A new witness, whose ring holds 64 KiB.
    fn installed() -> (Context, Store<MemoryDisk>, Configuration, Witness) {
        let (cx, cluster, shard) = (Context::example(), ClusterId(7), ShardId(0));
        let configuration =
            Configuration::genesis(cluster, shard, Settings::default(), HashKey::new([1; 16]));
        let identity = Identity { cluster, shard, replica: ReplicaId(64).as_witness() };
        let tuning = Tuning { witness_bytes: 64 << 10, ..Tuning::default() };
        let store =
            Store::open(MemoryDisk::new(0), identity, Settings::default(), tuning, Default::default())
                .unwrap();
        let install =
            Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration.clone() };
        let Ok(Done::Recovered(Recovery::Stretch(stretch))) = store.run(install) else {
            panic!("it is a witness")
        };
        let witness = Witness::new(&cx, *stretch);
        (cx, store, configuration, witness)
    }

    #[test]
    fn a_restart_does_not_forget_why_a_retired_witness_has_skipped() {
        let (mut cx, store, configuration, mut witness) = installed();
        let held = Point { slot: Slot(9), ..Point::default() };
        witness.skip_as_retired(&mut cx, &configuration, held);
        finish_jobs(&mut cx, &store, &mut witness);
        let Ok(Done::Recovered(Recovery::Stretch(stretch))) = store.run(Job::Recover) else {
            panic!("it is a witness")
        };
        let restarted = Witness::new(&cx, *stretch);
        assert_eq!((restarted.base(), restarted.on_every_replica()), (held, Some(held)));
    }

    #[test]
    fn a_log_whose_next_batch_is_full_is_not_out_of_space() {
        let (mut cx, _, _, mut witness) = installed();
        while witness.log.admits(0) {
            let end = witness.log.end();
            let entry = Entry::new(end.digest, Epoch(0), end.slot.next(), UnixTime(0), Default::default());
            witness.log.append(&mut cx, entry);
        }
        assert!(!witness.log.is_out_of_space());
    }

    #[test]
    fn a_log_whose_base_has_moved_is_no_longer_out_of_space() {
        let (mut cx, store, configuration, mut witness) = installed();
        while witness.log.admits(0) {
            let end = witness.log.end();
            let entry = Entry::new(end.digest, Epoch(0), end.slot.next(), UnixTime(0), Default::default());
            witness.log.append(&mut cx, entry);
            witness.log.write(&mut cx, LogPosition::default(), false);
            finish_jobs(&mut cx, &store, &mut witness);
        }
        assert!(witness.log.is_out_of_space());
        witness.log.commit(witness.log.end().slot);
        witness.write(&mut cx, &configuration, true);
        finish_jobs(&mut cx, &store, &mut witness);
        assert!(witness.base().slot > Slot(0) && !witness.log.is_out_of_space());
    }

    #[test]
    fn a_full_log_that_waits_for_its_own_disk_stays_hung_through_a_seal() {
        let (mut cx, store, _, mut witness) = installed();
        let write = |cx: &mut Context, witness: &mut Witness, is_making_space| {
            witness.log.write(cx, LogPosition::default(), is_making_space);
            finish_jobs(cx, &store, witness);
            witness.log.disk_is_hung(cx)
        };
        while witness.log.admits(0) {
            let end = witness.log.end();
            let entry = Entry::new(end.digest, Epoch(0), end.slot.next(), UnixTime(0), Default::default());
            witness.log.append(&mut cx, entry);
            write(&mut cx, &mut witness, true);
        }
        assert!(!write(&mut cx, &mut witness, true));
        cx.awake = cx.awake + cx.timing.hung * 2;
        witness.log.seal(Epoch(0));
        assert!(write(&mut cx, &mut witness, true));
        assert!(!write(&mut cx, &mut witness, false));
    }

    #[test]
    fn a_log_that_has_skipped_is_no_longer_out_of_space() {
        let (mut cx, store, mut configuration, mut witness) = installed();
        // Notes of epochs take even the space that entries must leave free.
        while !witness.log.is_out_of_space() {
            configuration.epoch = configuration.epoch.next();
            witness.trim(&mut cx, &configuration).unwrap();
            witness.log.write(&mut cx, LogPosition::default(), false);
            finish_jobs(&mut cx, &store, &mut witness);
        }
        witness.skip_as_retired(&mut cx, &configuration, Point { slot: Slot(9), ..Point::default() });
        finish_jobs(&mut cx, &store, &mut witness);
        assert!(witness.base().slot == Slot(9) && !witness.log.is_out_of_space());
    }
}
