//! The ledger as its users see it: entries go in, results and snapshots come out.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use types::feed::BlockHeader;
use types::planted::Bug;
use types::{
    AccountId, Budgets, Decided, Digest, Entry, Epoch, HashKey, Lineage, Point, ReplicaId, Request, Requests,
    Scope, Settings, ShardId, Slot, UnixTime,
};

use crate::batch::Batch;
use crate::decisions::{Decisions, Verdict};
use crate::idempotency::{Framed, IdempotencyTable};
use crate::image::{Sums, Totals, budgets_part, digest_with};
use crate::region::BATCH;
use crate::rules::State;
use crate::self_check::Checked;
use crate::trail::{Balances, Notes, Trail};
use crate::undo::UndoStep;
use crate::{Calendar, Damage, Image, Memory, OutOfMemory, PartKey, SnapshotStep, TransferStats, Transfers};

/// A snapshot takes about 9 bytes for an account. With this much in commands between two snapshots, that comes to 3 bytes for
/// each, and a restart replays under three for an account. An annex is charged about four times what it writes.
const INTERVAL_BYTES_PER_ACCOUNT: u64 = 96;
const SHORTEST_INTERVAL_BYTES: u64 = 32 << 20;

/// That of an answer with no payload and no position but its own, and a little for the few retries among them.
const USUAL_RESULT_BYTES: usize = 11;

/// How big a ledger is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// How many accounts are open.
    pub accounts: u64,
    /// How many of them have a profile.
    pub profiles: u64,
    /// How many holds and pending refunds are open, or have expired and are yet to be swept away.
    pub holds: u64,
    /// How much of `account_memory` is taken.
    pub account_bytes: u64,
    /// What it may take now.
    pub budgets: Budgets,
    /// How many entries the idempotency table has. Both halves of a split keep those from before it, until they are forgotten.
    pub idempotency_entries: u64,
    /// How much of `id_memory` is taken.
    pub id_bytes: u64,
    /// IDs made before this Unix millisecond are too old.
    pub horizon_millis: u64,
    /// See [`Ledger::calendar`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calendar: Option<Calendar>,
    /// See [`Ledger::holes`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holes: Vec<Range<u64>>,
    /// Its debts and receipts.
    #[serde(default, skip_serializing_if = "TransferStats::is_default")]
    pub transfers: TransferStats,
}

/// Where a ledger stands after an entry.
#[derive(Clone, Copy)]
struct Reached {
    end: Checked<End>,
    checkpoint_is_due: bool,
    verdict: Verdict,
}

/// What an image says of its last entry.
#[derive(Clone, Copy, Hash)]
struct End {
    point: Point,
    epoch: Epoch,
    lineage: Lineage,
    bytes_since_checkpoint: u64,
}

impl End {
    fn lineage_with(mut self, next: &Entry) -> Lineage {
        self.lineage.append(next.point, next.epoch != self.epoch);
        self.lineage
    }
}

/// How far the ledger has come within an entry.
struct Progress {
    slot: Slot,
    /// Whether the entry has an undo record open.
    is_speculative: bool,
    frames_done: usize,
    /// The commands done of the next frame, and their size.
    commands_done: u32,
    bytes_done: usize,
    /// Those of all the frames so far, and where the next frame's begin.
    results: Vec<u8>,
    results_given: usize,
}

/// What the running snapshot has taken as it began.
#[derive(Clone, Hash)]
struct Begun {
    /// As yet without its parts and digest.
    image: Image,
    /// If they had been raised.
    budgets: Option<Budgets>,
    is_sound: bool,
}

/// One shard's accounts and idempotency table.
pub struct Ledger {
    pub(crate) state: State,
    /// The last committed entry that the state has.
    applied: Reached,
    /// The entries after it that the state has too, and that can still be undone. The caller bounds them.
    speculative: VecDeque<Reached>,
    /// The entry after those, if time ran out within it.
    unfinished: Option<Progress>,
    checkpoint_every: u64,
    snapshot: Option<Checked<Begun>>,
    /// Stored parts that the next snapshot must do without.
    corrupt: BTreeSet<PartKey>,
    batch: Box<Batch>,
    /// Oldest first. The last are those of the entries applied speculatively. The caller bounds them.
    trails: VecDeque<Trail>,
    trail_bytes: usize,
    decisions: Decisions,
}

impl Ledger {
    /// An empty ledger. It reserves address space for its budgets, and takes memory only as it grows.
    ///
    /// `shard` is the one that began the log, which for a child is its first ancestor. It counts until an entry has a [`Scope`].
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        Self::at(&Image::empty(), shard, settings, hash_key, memory)
    }

    /// A ledger at the image's slot, with nothing in it yet.
    pub(crate) fn at(
        image: &Image,
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        let mut state = State::new(shard, settings, hash_key, memory)?;
        state.upgraded_millis.set(image.totals.upgraded_millis);
        state.effort_spent.set(image.totals.effort_spent);
        state.upgrade_span_millis.set(image.totals.upgrade_span_millis);
        state.calendar.set(image.totals.calendar);
        image.holes.iter().for_each(|hole| state.idempotency_table.make_hole(hole.clone()));
        state.fence.set(image.totals.fence);
        image.scope.iter().for_each(|scope| state.narrow(Scope::clone(scope)));
        Ok(Self {
            state,
            applied: Reached {
                end: Checked::new(End {
                    point: image.applied,
                    epoch: image.applied_epoch,
                    lineage: *image.lineage,
                    bytes_since_checkpoint: image.totals.bytes_since_checkpoint,
                }),
                checkpoint_is_due: false,
                verdict: Verdict::default(),
            },
            speculative: VecDeque::new(),
            unfinished: None,
            checkpoint_every: settings.checkpoint_every,
            snapshot: None,
            corrupt: BTreeSet::new(),
            batch: Batch::new(),
            trails: VecDeque::new(),
            trail_bytes: 0,
            decisions: Decisions::default(),
        })
    }

    /// Applies a committed entry, and calls `results` for each of its frames, in order, with the encoded
    /// answers to the frame's commands.
    pub fn apply(&mut self, entry: &Entry, results: impl FnMut(ReplicaId, &[u8])) {
        self.apply_while(entry, || true, results);
    }

    /// The same, but it asks `has_time` after every few commands, and stops if not. It always gets a little further.
    ///
    /// Returns whether it finished. If not, the next call must be with the same entry. Where it stops changes no
    /// answer and no state.
    pub fn apply_while(
        &mut self,
        entry: &Entry,
        mut has_time: impl FnMut() -> bool,
        results: impl FnMut(ReplicaId, &[u8]),
    ) -> bool {
        assert!(self.speculative.is_empty(), "what follows an uncommitted entry is not committed");
        let progress = match self.unfinished.take() {
            Some(progress) => {
                assert_eq!(progress.slot, entry.point.slot, "an unfinished entry comes first");
                if progress.is_speculative {
                    self.state.undo_step(UndoStep::Keep);
                }
                Some(Progress { is_speculative: false, ..progress })
            }
            None => self.begin_entry(entry, false, &mut has_time),
        };
        let reached = progress.and_then(|progress| self.execute(entry, progress, has_time, results));
        self.applied = reached.unwrap_or(self.applied);
        self.decisions.settle(self.applied.verdict);
        reached.is_some()
    }

    /// Whether `entry` may be applied speculatively. A change of scope cannot be undone, and tidying waits while anything can be.
    pub fn can_speculate(&self, entry: &Entry) -> bool {
        self.new_scope_of(entry).is_none() && (self.is_tidy() || self.snapshot.is_some())
    }

    /// Whether an `entry` from outside can be the next of its log. It must follow the last, and claim no bucket that has gone.
    pub fn can_go_on_with(&self, entry: &Entry) -> bool {
        entry.follows(self.newest().end.point) && !self.lacks_buckets_of(entry)
    }

    /// Whether `entry` claims a bucket that is not the shard's. Only a forged one can, and it must not be applied.
    pub fn lacks_buckets_of(&self, entry: &Entry) -> bool {
        entry.scope().is_some_and(|it| !self.state.can_narrow_to(&it))
    }

    fn new_scope_of(&self, entry: &Entry) -> Option<Scope> {
        entry.scope().filter(|scope| Some(scope) != self.scope())
    }

    /// That of the last entry that had one.
    pub fn scope(&self) -> Option<&Scope> {
        self.state.scope.as_ref()
    }

    /// The shard that ordered the last entry.
    pub fn shard(&self) -> ShardId {
        self.state.shard()
    }

    /// Whether it has given back the memory of all that splits have taken from it.
    pub fn is_tidy(&self) -> bool {
        self.state.tidying.is_none()
    }

    /// Takes one short step of that, as each committed entry does too. False if there is nothing that it can do now.
    pub fn tidy(&mut self) -> bool {
        let may_be_undone =
            !self.speculative.is_empty() || self.unfinished.as_ref().is_some_and(|it| it.is_speculative);
        let can_step = !self.is_tidy() && self.snapshot.is_none() && !may_be_undone;
        if can_step {
            self.state.tidy();
        }
        can_step
    }

    /// As [`apply`](Self::apply), for an entry that may yet be cut off, [if it can](Self::can_speculate). Later it is either
    /// [kept](Self::keep) or undone.
    pub fn apply_speculatively(&mut self, entry: &Entry, results: impl FnMut(ReplicaId, &[u8])) {
        self.apply_speculatively_while(entry, || true, results);
    }

    /// The same, for as long as `has_time`. An entry that this leaves unfinished is undone, or else continued: by this
    /// method, or by [`apply_while`](Self::apply_while) once it is committed.
    pub fn apply_speculatively_while(
        &mut self,
        entry: &Entry,
        mut has_time: impl FnMut() -> bool,
        results: impl FnMut(ReplicaId, &[u8]),
    ) {
        let progress = match self.unfinished.take() {
            Some(progress) => {
                assert_eq!(progress.slot, entry.point.slot, "an unfinished entry comes first");
                assert!(progress.is_speculative, "what was begun for good has no undo record");
                Some(progress)
            }
            None => {
                self.state.undo_step(UndoStep::Begin);
                self.begin_entry(entry, true, &mut has_time)
            }
        };
        let reached = progress.and_then(|progress| self.execute(entry, progress, has_time, results));
        self.speculative.extend(reached);
    }

    /// Runs `apply` for a caller who cannot wait for a whole batch of slow commands. Its `has_time` is asked after one command,
    /// then after two more, and so on. Also returns whether the commands proved slow, in that time ran out before batches were whole.
    pub fn with_growing_batches<T>(&mut self, apply: impl FnOnce(&mut Self) -> T) -> (T, bool) {
        self.batch.size = 1;
        let result = apply(self);
        let reached = std::mem::replace(&mut self.batch.size, BATCH);
        (result, self.is_within_entry() && (2..BATCH).contains(&reached))
    }

    /// Whether time ran out within an entry, which is yet to be finished or undone.
    pub fn is_within_entry(&self) -> bool {
        self.unfinished.is_some()
    }

    /// The key that it hashes with. Under another, it would not answer as its peers do.
    pub fn hash_key(&self) -> HashKey {
        self.state.hash_key
    }

    /// As of the newest entry, committed or not. There is none while the log's slots tell the time, as they do before rules 10.
    pub fn calendar(&self) -> Option<Calendar> {
        **self.state.calendar
    }

    /// The Unix milliseconds past the horizon whose IDs are forgotten too, in order.
    pub fn holes(&self) -> Vec<Range<u64>> {
        self.state.idempotency_table.holes().to_vec()
    }

    fn time_of(&self, newest: &Entry) -> UnixTime {
        self.calendar().map_or(newest.slot_time, |it| it.time)
    }

    /// How many entries are applied speculatively.
    pub fn speculative(&self) -> usize {
        self.speculative.len()
    }

    /// Takes note that the oldest of them is committed.
    pub fn keep(&mut self) {
        self.applied = self.speculative.pop_front().expect("an entry is applied speculatively");
        self.decisions.settle(self.applied.verdict);
        self.state.undo_step(UndoStep::Keep);
    }

    /// Undoes those of them that lie past `slot`, and returns how many that was.
    pub fn undo_after(&mut self, slot: Slot) -> usize {
        let finished = self.speculative.iter().filter(|reached| reached.end.point.slot > slot).count();
        self.speculative.truncate(self.speculative.len() - finished);
        let undone = finished + usize::from(self.abandon_unfinished(slot));
        for _ in 0..undone {
            self.state.undo_step(if Bug::NoUndo.is_planted() { UndoStep::Keep } else { UndoStep::Undo });
        }
        self.drop_what_was_undone();
        undone
    }

    /// Forgets an unfinished entry that was applied speculatively and lies past `slot`. If so, the caller must undo it.
    fn abandon_unfinished(&mut self, slot: Slot) -> bool {
        let is_abandoned = self.unfinished.take_if(|it| it.is_speculative && it.slot > slot).is_some();
        if is_abandoned {
            self.state.notes.iter_mut().for_each(|notes| *notes = Notes::default());
        }
        is_abandoned
    }

    pub(crate) fn set_origin(&mut self, origin: types::Origin) {
        self.applied.end.change(|end| end.lineage.origin = Some(origin));
    }

    /// The digests of its results after `slot` that no committed entry records, and the last entry that it has applied at all.
    pub fn decided_after(&self, slot: Slot) -> (impl Iterator<Item = Decided>, Slot) {
        (self.decisions.after(slot), self.newest().end.point.slot)
    }

    /// Forgets those up to `slot`, for a shard that records none.
    pub fn forget_decided_through(&mut self, slot: Slot) {
        self.decisions.forget_through(slot);
    }

    /// Up to this slot its entries are committed, and none of their results waits for its record.
    pub fn recorded_through(&self) -> Slot {
        self.decisions.before_awaited().unwrap_or(Slot::NEVER).min(self.applied().slot)
    }

    /// The last entry since it was loaded whose results are not those that a committed entry records.
    pub fn differs_at(&self) -> Option<Slot> {
        self.applied.verdict.differs_at
    }

    /// The same, given also the `records` of entries that it is not going to apply.
    pub fn differs_with(&self, records: impl IntoIterator<Item = Decided>) -> Option<Slot> {
        self.decisions.judge(self.applied.verdict, records).differs_at
    }

    /// From now on each entry leaves a [`Trail`].
    pub fn leave_trails(&mut self) {
        self.state.notes = Some(Notes::default());
    }

    /// How much memory the trails take that nobody has taken.
    pub fn trail_bytes(&self) -> usize {
        self.trail_bytes
    }

    /// Takes the oldest trails of committed entries, up to about `most_bytes`.
    pub fn take_trails(&mut self, most_bytes: usize) -> Vec<Trail> {
        self.take_trails_through(Slot::NEVER, most_bytes)
    }

    /// The same, but none after `slot`.
    pub fn take_trails_through(&mut self, slot: Slot, most_bytes: usize) -> Vec<Trail> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        let committed = if Bug::FeedAhead.is_planted() { Slot::NEVER } else { self.applied().slot.min(slot) };
        while bytes < most_bytes
            && let Some(trail) = self.trails.pop_front_if(|trail| trail.slot() <= committed)
        {
            bytes += trail.bytes();
            taken.push(trail);
        }
        self.trail_bytes -= bytes;
        taken
    }

    fn drop_what_was_undone(&mut self) {
        let newest = self.newest().end.point.slot;
        self.decisions.undo_after(newest);
        while let Some(undone) = self.trails.pop_back_if(|trail| trail.slot() > newest) {
            self.trail_bytes -= undone.bytes();
        }
    }

    fn newest(&self) -> &Reached {
        self.speculative.back().unwrap_or(&self.applied)
    }

    /// Does what is due before an entry's commands. Returns where they begin, unless that took all the time.
    fn begin_entry(
        &mut self,
        entry: &Entry,
        is_speculative: bool,
        has_time: &mut impl FnMut() -> bool,
    ) -> Option<Progress> {
        let slot = entry.point.slot;
        assert!(slot > self.newest().end.point.slot, "entries are applied in order, and once");
        let mut must_wait = false;
        if let Some(scope) = self.new_scope_of(entry) {
            assert!(!is_speculative, "a change of scope cannot be undone");
            must_wait = scope.had_unheeded_choices;
            self.state.narrow(scope);
        } else if !is_speculative {
            self.tidy();
        }
        self.state.lineage = self.newest().end.lineage_with(entry);
        self.state.rules = entry.rules;
        let before = self.calendar().or((self.newest().end.point.slot == Slot(0)).then_some(Calendar::BLANK));
        self.state.calendar.set(Calendar::after(before, entry));
        let now = self.time_of(entry);
        self.state.latest_millis = self.calendar().map_or(now, |it| it.latest()).millis();
        self.state.oldest_millis = match entry.clocks().is_some_and(|it| it.enforces_window) {
            true => self.state.idempotency_table.start_of_window(now.millis()),
            false => 0,
        };
        if must_wait {
            self.state.fence.change(|it| *it = it.waiting_through(self.state.latest_millis));
        }
        self.state.idempotency_table.wall_millis = self.calendar().map(|it| it.wall.millis());
        self.state.begin_entry(now.millis());
        let results = Vec::with_capacity(Request::cost_within(entry.body.len()) * USUAL_RESULT_BYTES);
        self.unfinished = Some(Progress {
            slot,
            is_speculative,
            frames_done: 0,
            commands_done: 0,
            bytes_done: 0,
            results,
            results_given: 0,
        });
        self.unfinished.take_if(|_| has_time())
    }

    /// Applies one batch of the entry's commands, and further ones while `has_time`. Returns `None` if some are left.
    fn execute(
        &mut self,
        entry: &Entry,
        mut progress: Progress,
        mut has_time: impl FnMut() -> bool,
        mut results: impl FnMut(ReplicaId, &[u8]),
    ) -> Option<Reached> {
        let now_millis = self.time_of(entry).millis();
        let mut frames = entry.frames().skip(progress.frames_done).peekable();
        while let Some(&(sequencer, commands)) = frames.peek() {
            let mut requests = Requests::new(&commands[progress.bytes_done..]);
            let framed = Framed { slot: progress.slot, sequencer, index: progress.commands_done };
            progress.commands_done +=
                self.batch.apply(&mut self.state, &mut requests, framed, now_millis, &mut progress.results);
            progress.bytes_done = commands.len() - requests.rest().len();
            if requests.rest().is_empty() {
                results(sequencer, &progress.results[progress.results_given..]);
                progress = Progress {
                    results_given: progress.results.len(),
                    frames_done: progress.frames_done + 1,
                    commands_done: 0,
                    bytes_done: 0,
                    ..progress
                };
                frames.next();
            }
            if frames.peek().is_some() && !has_time() {
                self.unfinished = Some(progress);
                return None;
            }
        }
        Some(self.finish_entry(entry, progress.results))
    }

    fn finish_entry(&mut self, entry: &Entry, results: Vec<u8>) -> Reached {
        self.state.accounts.finish_edit();
        self.state.idempotency_table.pages.cover_appended();
        let Reached { end: mut last, verdict, .. } = *self.newest();
        let (verdict, lineage) = (self.decisions.judge(verdict, entry.recorded()), last.lineage_with(entry));
        self.decisions.note(last.point.slot, entry, &results);
        if let Some(notes) = self.state.notes.as_mut().map(std::mem::take) {
            let time = self.time_of(entry);
            let head = BlockHeader {
                after: last.point,
                point: entry.point,
                epoch: entry.epoch,
                time,
                wall: self.calendar().map_or(time, |it| it.recorded_wall()),
                newest_id_millis: self
                    .calendar()
                    .map(|_| self.state.idempotency_table.newest_id_millis(time.millis())),
                branch_first: lineage.newest().expect("it has this entry").first,
            };
            let (shard, hash_key) = (self.shard(), self.state.hash_key);
            let trail = Trail { shard, hash_key, head, entry: entry.clone(), results, notes };
            self.trail_bytes += trail.bytes();
            self.trails.push_back(trail);
        }

        let bytes = last.bytes_since_checkpoint + entry.counted_bytes();
        let checkpoint_is_due = bytes >= self.checkpoint_interval();
        let bytes_since_checkpoint = if checkpoint_is_due { 0 } else { bytes };
        last.set(End { point: entry.point, epoch: entry.epoch, lineage, bytes_since_checkpoint });
        Reached { end: last, checkpoint_is_due, verdict }
    }

    /// How many bytes of commands lie between two checkpoints.
    fn checkpoint_interval(&self) -> u64 {
        let accounts = &self.state.accounts;
        let interval = accounts.count() * INTERVAL_BYTES_PER_ACCOUNT + accounts.annexes().charged_bytes();
        interval.max(SHORTEST_INTERVAL_BYTES).min(self.checkpoint_every)
    }

    /// The last committed entry that was applied or kept, or that the loaded checkpoint had.
    pub fn applied(&self) -> Point {
        self.applied.end.point
    }

    /// The branches of the log up to that entry.
    pub fn lineage(&self) -> Lineage {
        self.applied.end.lineage
    }

    /// That entry's epoch.
    pub fn applied_epoch(&self) -> Epoch {
        self.applied.end.epoch
    }

    /// Whether that entry ended a checkpoint interval. Every replica says so at the same slots.
    pub fn checkpoint_is_due(&self) -> bool {
        self.applied.checkpoint_is_due
    }

    /// Whether it can get back to the state just after that entry, which it cannot from within the next committed one.
    fn is_between_entries(&self) -> bool {
        self.unfinished.as_ref().is_none_or(|progress| progress.is_speculative)
    }

    /// Whether a snapshot could begin now, and without delay.
    pub fn can_begin_snapshot(&self) -> bool {
        self.is_between_entries() && self.is_tidy()
    }

    /// Starts a snapshot at that entry, in parts of about `part_bytes`. None may be running, and no committed entry unfinished.
    /// If the ledger is not [tidy](Self::is_tidy), this takes until it is.
    ///
    /// Whatever is applied speculatively is undone first, and may then be applied again.
    pub fn begin_snapshot(&mut self, part_bytes: usize) {
        assert!(self.snapshot.is_none(), "one snapshot runs at a time");
        assert!(self.is_between_entries(), "a snapshot is of the state between two entries");
        let undone =
            self.speculative.drain(..).count() + usize::from(self.abandon_unfinished(self.applied().slot));
        (0..undone).for_each(|_| self.state.undo_step(UndoStep::Undo));
        self.drop_what_was_undone();
        while self.tidy() {}
        let State { accounts, profiles, idempotency_table, resolutions, transfers, .. } = &mut self.state;
        for key in std::mem::take(&mut self.corrupt) {
            match key {
                PartKey::Accounts(_) | PartKey::Budgets | PartKey::Resolutions(_) | PartKey::Transfers(_) => {
                }
                PartKey::Profiles(part) => profiles.give_up_part(part),
                PartKey::IdempotencyTable(page) => idempotency_table.pages.give_up_part(page),
            }
        }
        accounts.begin_snapshot(part_bytes);
        profiles.begin_snapshot(part_bytes);
        resolutions.begin_snapshot(part_bytes);
        transfers.begin_snapshot(part_bytes);
        idempotency_table.pages.begin_snapshot();
        let (applied, applied_epoch) = (self.applied(), self.applied_epoch());
        let (totals, lineage) = (self.totals(), Box::new(self.applied.end.lineage));
        let (scope, holes) = (self.scope().cloned().map(Box::new), self.holes());
        let image = Image { applied, applied_epoch, totals, lineage, scope, holes, ..Image::empty() };
        let is_sound = self.state.has_sound_totals() && self.applied.end.is_sound();
        self.snapshot = Some(Checked::new(Begun { image, budgets: self.state.raised_budgets(), is_sound }));
    }

    /// Does some tens of microseconds of the running snapshot's work.
    pub fn poll_snapshot(&mut self) -> SnapshotStep {
        let begun = self.snapshot.as_mut().expect("a snapshot is begun before it is polled");
        if let Some(budgets) = begun.budgets.filter(|_| !begun.image.parts.contains(&PartKey::Budgets)) {
            begun.change(|it| it.image.parts.push(PartKey::Budgets));
            return SnapshotStep::Part(budgets_part(budgets));
        }
        let State {
            accounts,
            profiles,
            transfers,
            resolutions,
            idempotency_table: IdempotencyTable { pages, .. },
            ..
        } = &mut self.state;
        if let Some(part) = accounts
            .take_part()
            .or_else(|| profiles.take_part())
            .or_else(|| pages.take_part())
            .or_else(|| resolutions.take_part())
            .or_else(|| transfers.take_part())
        {
            return SnapshotStep::Part(part);
        }
        // Accounts change the most, so they go first unless a page cannot wait.
        if (!pages.is_urgent() && (accounts.step_snapshot() || profiles.step_snapshot()))
            || pages.step_snapshot()
            || resolutions.step_snapshot()
            || transfers.step_snapshot()
        {
            return SnapshotStep::Working;
        }
        self.finish_snapshot().map_or_else(SnapshotStep::Damaged, SnapshotStep::Done)
    }

    fn finish_snapshot(&mut self) -> Result<Image, Damage> {
        let State { accounts, profiles, resolutions, transfers, idempotency_table, .. } = &mut self.state;
        let begun = self.snapshot.take().expect("a snapshot is begun before it is polled");
        let Begun { mut image, budgets, is_sound } = Begun::clone(&begun);
        let mut sums = Sums {
            accounts: accounts.finish_snapshot(&mut image.parts)?,
            profiles: profiles.finish_snapshot(&mut image.parts)?,
            pages: idempotency_table.pages.finish_snapshot(&mut image.parts)?,
        };
        sums.accounts += resolutions.finish_snapshot(&mut image.parts)?;
        sums.accounts += transfers.finish_snapshot(&mut image.parts)?;
        Damage::unless(is_sound && begun.is_sound(), "budgets or totals")?;
        image.digest = image.totals.digest(sums);
        image.digest = digest_with(image.digest, budgets, image.scope.as_deref(), &image.holes);
        Ok(image)
    }

    /// What the part covers, if it is a page of the idempotency table that is not forgotten.
    pub fn span_of(&self, key: PartKey) -> Option<crate::PageSpan> {
        let PartKey::IdempotencyTable(page) = key else { return None };
        self.state.idempotency_table.pages.span_of(page)
    }

    /// Says that a stored part has rotted. The next snapshot to begin will not rely on it.
    pub fn rewrite_part(&mut self, key: PartKey) {
        self.corrupt.insert(key);
    }

    /// How big it is, with whatever is applied speculatively.
    pub fn stats(&self) -> Stats {
        let State { accounts, profiles, idempotency_table, .. } = &self.state;
        Stats {
            accounts: accounts.count() - accounts.card_count(),
            profiles: profiles.count(),
            holds: accounts.annexes().hold_count(),
            account_bytes: self.state.account_bytes(),
            budgets: self.state.budgets(),
            idempotency_entries: idempotency_table.count(),
            id_bytes: idempotency_table.used_bytes(),
            horizon_millis: idempotency_table.horizon_millis(),
            calendar: self.calendar(),
            holes: self.holes(),
            transfers: self.state.transfers.stats(),
        }
    }

    /// Every account, in no order. After a split it may have some of the other half's too.
    pub fn balances(&self) -> impl Iterator<Item = (types::AccountId, Option<types::Currency>, Balances)> {
        let accounts = &self.state.accounts;
        let holders = accounts.iter().filter(|it| !it.is_card());
        holders.map(|it| (it.number(), it.currency(), accounts.annexes().balances(it)))
    }

    /// Its debts and receipts, with whatever is applied speculatively.
    pub fn transfers(&self) -> &Transfers {
        &self.state.transfers
    }

    /// How much space it has for new IDs at about the ledger time `now`, unless that is plenty. This changes no state.
    pub fn id_room(&mut self, now: UnixTime) -> Option<types::IdRoom> {
        self.state.idempotency_table.room(now.millis())
    }

    /// How many requests it has refused since it was loaded, because `id_memory` was full, or the sender's share of it.
    pub fn id_refusals(&self) -> u64 {
        self.state.idempotency_table.refusals
    }

    /// The digest of the state, with whatever is applied speculatively: that of a snapshot there. It takes a pass
    /// over the accounts and the stored responses.
    pub fn state_digest(&self) -> Digest {
        let State { accounts, profiles, idempotency_table, .. } = &self.state;
        let sums = Sums {
            accounts: accounts.sum() + self.state.resolutions.sum() + self.state.transfers.sum(),
            profiles: profiles.sum(),
            pages: idempotency_table.pages.sum(),
        };
        self.digest_of(sums)
    }

    /// That of the whole state, if its parts have these `sums`.
    pub(crate) fn digest_of(&self, sums: Sums) -> Digest {
        digest_with(self.totals().digest(sums), self.state.raised_budgets(), self.scope(), &self.holes())
    }

    /// Every account by number: its available balance, its limit, and a digest of all of it, holds and profile included.
    pub fn list_accounts(&self) -> impl Iterator<Item = (AccountId, i64, i64, Digest)> {
        let State { accounts, profiles, .. } = &self.state;
        let mut all: Vec<_> = accounts.iter().filter(|account| !account.is_card()).collect();
        all.sort_unstable_by_key(|account| account.number());
        all.into_iter().map(|account| {
            let digest = Digest(accounts.digest_of(account).0).then(profiles.read(account.profile()));
            (account.number(), account.balance(), account.limit, digest)
        })
    }

    pub(crate) fn totals(&self) -> Totals {
        Totals {
            accounts: self.state.accounts.count(),
            profiles: self.state.profiles.count(),
            profile_size: self.state.profiles.size() as u64,
            horizon_millis: self.state.idempotency_table.horizon_millis(),
            bytes_since_checkpoint: self.newest().end.bytes_since_checkpoint,
            upgraded_millis: *self.state.upgraded_millis,
            effort_spent: **self.state.effort_spent,
            upgrade_span_millis: *self.state.upgrade_span_millis,
            calendar: self.calendar(),
            fence: **self.state.fence,
        }
    }
}

/// What the model of purchases needs. A change is undone with the newest entry that is applied speculatively.
#[cfg(feature = "model")]
impl Ledger {
    /// Forgets the IDs from before `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        self.state.idempotency_table.forget_before(millis);
    }

    /// Drops every hold's copy of its record.
    pub fn drop_copies(&mut self) {
        self.state.make_room(self.state.budgets().account_memory, 0);
    }

    /// That of the newest entry, committed or not.
    pub fn newest_trail(&self) -> Option<&Trail> {
        self.trails.back()
    }
}

impl fmt::Debug for Ledger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ledger").field("applied", &self.applied()).field("stats", &self.stats()).finish()
    }
}
