//! One copy of a shard's log, a replica's or a witness's, with the entries at its end that are still in memory.
//!
//! ```text
//!          settled             committed                 durable               end
//!        -----|-- may be settled --|-- on disk, fate open --|-- being written --|
//!             `------------------------------ tail -----------------------------'
//! ```
//!
//! An entry is *settled* when it leaves the tail: a replica has then applied it for good. Only a committed entry is
//! settled, so a cut only ever shortens the tail. Members and joiners differ in where entries come from, not in what
//! happens to them.

use std::collections::VecDeque;
use std::time::Duration;

use storage::{Batch, Job, Log, LogPosition, Synced};
use types::planted::Bug;
use types::{Configuration, Entry, Epoch, Moment, Point, Slot};

use crate::Fatal;
use crate::context::Context;
use crate::membership::trim::{Mark, Trimmed, trim};
use crate::ordering::interim;

pub struct ShardLog {
    pub file: Log,
    /// Whether its owner can take no more entries for now, although the file has space.
    pub is_backed_up: bool,
    settled: Mark,
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    committed: Point,
    /// The newest epoch whose configuration is in the file.
    logged_epoch: Epoch,
    /// When the log was last seen to have nothing to do, or to finish something.
    log_moved: Moment,
    /// When it was last seen not to be waiting for a sync.
    disk_moved: Moment,
    /// Since when it has lacked space that this node's own disk is to make. No seal or epoch ends that.
    starved_since: Option<Moment>,
    /// When each batch in flight began.
    begun_at: VecDeque<Moment>,
    /// When the last batch was synced.
    synced_at: Moment,
    /// Until when the next batch waits for a pledge to go with it.
    held_until: Option<Moment>,
    /// Whether an entry is waiting for space.
    is_blocked: bool,
    /// Whether the last attempt to write left something behind. What has been appended since has yet to be tried.
    is_write_refused: bool,
}

impl ShardLog {
    pub fn new(cx: &Context, file: Log, settled: Mark, tail: VecDeque<Entry>, logged_epoch: Epoch) -> Self {
        Self {
            file,
            is_backed_up: false,
            settled,
            tail_bytes: tail.iter().map(|entry| entry.body.len()).sum(),
            tail,
            committed: settled.point,
            logged_epoch,
            log_moved: cx.awake,
            disk_moved: cx.awake,
            starved_since: None,
            begun_at: VecDeque::new(),
            synced_at: cx.awake,
            held_until: None,
            is_blocked: false,
            is_write_refused: false,
        }
    }

    /// Forgets every entry, to go on after `base`. The manifest says so already, and has the configuration of `epoch`.
    pub fn restart(&mut self, base: Mark, epoch: Epoch) {
        self.file.restart(base.point);
        self.tail.clear();
        (self.settled, self.committed, self.logged_epoch) = (base, base.point, epoch);
        (self.tail_bytes, self.is_blocked, self.is_write_refused) = (0, false, false);
        self.starved_since = None;
    }

    pub fn end(&self) -> Point {
        self.file.end()
    }

    pub fn durable(&self) -> Point {
        self.file.synced()
    }

    pub fn committed(&self) -> Point {
        self.committed
    }

    pub fn settled(&self) -> Mark {
        self.settled
    }

    pub fn tail(&self) -> &VecDeque<Entry> {
        &self.tail
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// Whether an entry of this size can be appended now. If not, the log counts as blocked until one is, unless the
    /// entry only waits for the next batch.
    pub fn admits(&mut self, body_bytes: usize) -> bool {
        let admits = self.file.has_space_for(body_bytes) && !self.is_backed_up;
        self.is_blocked = !admits && self.file.fits_batch(body_bytes);
        admits
    }

    /// Whether a replica's log could take the tail and one more entry, with no commit to make space.
    ///
    /// The end of a witness's log may become the cut, which a replica must reach before any epoch can commit it. Half of a
    /// replica's log is enough slack for its reserve and for the batch that its checkpoint falls in.
    pub fn tail_fits_replica_with(&self, cx: &Context, body_bytes: usize) -> bool {
        let most = Log::most_bytes_for(self.tail.len() + 1, self.tail_bytes + body_bytes);
        self.tail.is_empty()
            || most <= cx.config.tuning.log_bytes / 2
            || Bug::WitnessOutrunsReplicas.is_planted()
    }

    pub fn append(&mut self, cx: &mut Context, entry: Entry) {
        self.file.append_entry(&entry);
        self.starved_since = None;
        self.tail_bytes += entry.body.len();
        cx.counters.logged_bytes += entry.body.len() as u64;
        self.tail.push_back(entry);
    }

    /// Has the next batch wait a moment for a pledge, which would otherwise take a sync of its own. No promise rests on that.
    pub fn await_pledge(&mut self, cx: &Context) {
        self.held_until.get_or_insert(cx.awake + cx.timing.pledge);
    }

    /// Ends that wait.
    pub fn hurry(&mut self) {
        self.held_until = None;
    }

    /// Takes note that the entries it has up to `slot` are committed.
    pub fn commit(&mut self, slot: Slot) {
        let count = self.tail.partition_point(|entry| entry.point.slot <= slot);
        if let Some(last) = count.checked_sub(1) {
            self.committed = self.committed.max(self.tail[last].point);
        }
        self.file.note_committed(self.committed.slot);
    }

    /// The first entry that is not known to be committed.
    pub fn next_to_commit(&self) -> Option<&Entry> {
        self.tail.get(self.tail.partition_point(|entry| entry.point.slot <= self.committed.slot))
    }

    /// The first entry of the tail, if it is committed.
    pub fn next_to_settle(&self) -> Option<&Entry> {
        self.tail.front().filter(|entry| entry.point.slot <= self.committed.slot)
    }

    /// Lets that entry leave the tail.
    pub fn settle(&mut self) {
        let entry = self.tail.pop_front().expect("only an entry of the tail is settled");
        assert!(entry.point.slot <= self.committed.slot, "only a committed entry is settled");
        self.tail_bytes -= entry.body.len();
        self.settled = Mark::of(&entry);
        self.file.forget_pledges(&entry);
    }

    /// Once the file is synced, what it contains is final for `epoch`.
    pub fn seal(&mut self, epoch: Epoch) {
        self.file.append_seal(epoch);
        (self.is_blocked, self.held_until) = (false, None);
    }

    /// Rule 9: drops what lies past the configuration's cuts, and commits what lies within them, unless that is
    /// [held back](interim). Returns how many entries it dropped.
    pub fn trim(&mut self, cx: &Context, configuration: &Configuration) -> Result<usize, Fatal> {
        if configuration.epoch > self.logged_epoch {
            self.file.append_configuration(configuration);
            self.logged_epoch = configuration.epoch;
        }
        (self.is_blocked, self.held_until) = (false, None);
        let tail = self.tail.iter().map(Mark::of);
        let Trimmed { keep, committed } =
            trim(configuration, cx.me(), self.settled, self.committed.slot, tail)?;
        let kept = self.tail.partition_point(|entry| entry.point.slot <= keep.slot);
        let dropped = self.tail.len() - kept;
        if dropped > 0 {
            assert!(self.tail[kept].point.slot > self.committed.slot, "a cut never drops a committed entry");
            self.tail_bytes -= self.tail.drain(kept..).map(|entry| entry.body.len()).sum::<usize>();
            self.file.append_trim(keep);
        }
        self.commit(committed.min(interim::held_back_after(cx, configuration).unwrap_or(Slot::NEVER)));
        Ok(dropped)
    }

    /// Starts the next write, if there is one. It overwrites nothing from `keep` on. `is_making_space` says whether
    /// this node's own disk is at work on something that will free a part of the ring.
    pub fn write(&mut self, cx: &mut Context, keep: LogPosition, is_making_space: bool) {
        self.assert_invariants();
        self.file.keep_from(keep);
        if self.file.is_synced() && !self.is_blocked {
            self.log_moved = cx.awake;
        }
        // A log that is full of entries which a peer has yet to confirm waits for that peer's disk.
        let has_own_cause = is_making_space || Bug::FullLogIsHungDisk.is_planted();
        self.starved_since =
            self.starved_since.or(self.is_out_of_space().then_some(cx.awake)).filter(|_| has_own_cause);
        if !self.file.is_writing() {
            self.disk_moved = cx.awake;
        }
        self.held_until.take_if(|until| *until <= cx.awake || self.file.has_pending_pledges());
        let is_held = self.held_until.is_some();
        if !is_held && let Some(batch) = self.file.poll_batch().or_else(|| self.file.poll_pledges()) {
            self.begin(cx, batch);
        }
        if let Some(end) = self.file.poll_stamp() {
            cx.run(Job::StampLog(end));
        }
        self.is_write_refused = !is_held && !self.file.is_writing() && !self.file.is_synced();
    }

    fn begin(&mut self, cx: &mut Context, batch: Batch) {
        self.begun_at.push_back(cx.awake);
        cx.run(Job::Append(batch));
    }

    /// Follows the last entries with an empty batch once no others come, so that damage to them cannot pass for a torn write.
    pub fn mark_end_if_idle(&mut self, cx: &mut Context) {
        if cx.since(self.synced_at) >= cx.timing.end_mark
            && !Bug::NoEndMark.is_planted()
            && let Some(batch) = self.file.poll_end_mark()
        {
            (self.log_moved, self.disk_moved) = (cx.awake, cx.awake);
            self.begin(cx, batch);
        }
    }

    /// Gives the ring before `keep` free at once. What found no space earlier has yet to be tried again.
    pub fn free_up_to(&mut self, keep: LogPosition) {
        self.file.keep_from(keep);
        (self.is_blocked, self.is_write_refused, self.starved_since) = (false, false, None);
    }

    /// The picture at the top of this file. It is checked before every write, so that a broken node stops before its
    /// disk takes on the damage.
    fn assert_invariants(&self) {
        let settled = self.settled.point;
        assert!(settled.slot <= self.committed.slot, "only committed entries are settled");
        let first = self.tail.front().map(|entry| entry.point);
        assert!(first.is_none_or(|first| first.slot > settled.slot), "no entry waits to be settled twice");
        let last = self.tail.back().map_or(settled, |entry| entry.point);
        assert_eq!(last, self.end(), "the settled entries and the tail add up to the log");
        assert!(first.is_some() || self.tail_bytes == 0, "the tail's size counts only its entries");
    }

    pub fn handle_synced(&mut self, cx: &Context, synced: Synced) {
        self.file.handle_synced(synced);
        self.begun_at.drain(..self.begun_at.len() - self.file.batches_in_flight());
        (self.log_moved, self.disk_moved, self.synced_at) = (cx.awake, cx.awake, cx.awake);
    }

    /// For how long the log has had work and made no progress, be it for a sync or for lack of space.
    pub fn stalled_for(&self, cx: &Context) -> Duration {
        cx.since(self.log_moved)
    }

    /// Whether the log has long waited for this node's own disk, to sync or to make space.
    pub fn disk_is_hung(&self, cx: &Context) -> bool {
        // A resting witness looks at its log only now and then.
        let is_syncing = self.file.is_writing() || Bug::RestLooksHung.is_planted();
        let mut waits = is_syncing.then_some(self.disk_moved).into_iter().chain(self.starved_since);
        waits.any(|since| cx.since(since) > cx.timing.hung)
    }

    /// Whether a write has taken as long as makes a member late.
    pub fn disk_is_late(&self, cx: &Context) -> bool {
        self.begun_at.front().is_some_and(|&begun| cx.since(begun) > cx.timing.late)
    }

    /// Whether all that it has yet to write is a configuration or a seal, and that has found no space.
    pub fn lacks_space_for_notes(&self) -> bool {
        self.is_write_refused && !self.file.has_pending_change()
    }

    /// The manifest now has the configuration of `epoch`, an interim one, so the log need not.
    pub fn forget_notes(&mut self, epoch: Epoch) {
        self.file.forget_notes(epoch);
        self.is_write_refused = false;
    }

    /// Whether the log waits for space, and not for the disk.
    pub fn is_out_of_space(&self) -> bool {
        !self.file.is_writing() && (self.is_blocked || self.is_write_refused)
    }
}
