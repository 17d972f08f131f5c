//! A replica of one shard: a ledger, and the [log](ShardLog) that it follows.
//!
//! Only what is known to be committed is applied for good, and then leaves the log's tail.
//!
//! A member with time to spare also applies the first entries of the tail *speculatively*. The ledger keeps each
//! when it is committed, and undoes those that a cut drops. Until then they count as applied for nothing else.

use std::time::Duration;

use ledger::Ledger;
use storage::{Allowance, Done, LogPosition, Recovered};
use types::planted::Bug;
use types::{Configuration, Moment, Slot};

use crate::context::Context;
use crate::feed::Feed;
use crate::membership::trim::Mark;
use crate::ordering::interim;
use crate::ordering::loan::{LedgerSeat, Run};
use crate::ordering::sequencer::Throttle;
use crate::ordering::shard_log::ShardLog;
use crate::recovery::checkpoints::Checkpoints;
use crate::{Action, Event, Fatal};

/// Small entries are applied about this many bytes at a time, so that their results leave promptly.
const APPLY_BYTES: usize = 96 * 1024;
/// Nobody waits for a joiner's results. This much keeps its ledger at work while the core thread puts a fetched range into the log.
const REPLAY_BYTES: usize = 8 * APPLY_BYTES;
/// How far speculative execution may go, which bounds the undo records. Beyond it, entries wait for the commit.
/// That takes a round trip more, so the bound should outlast the queue of a slow link.
const SPECULATIVE_ENTRIES: usize = 128;
/// A replica that keeps up has no more committed entries than this to apply.
const BACKLOG_ENTRIES: usize = 4;
/// After a split, the ledger takes one step of tidying in this time. That leaves most of the core to other threads.
const TIDYING_STEP: Duration = Duration::from_micros(250);
/// A log that is fuller than this asks the sequencers to slow down.
pub const THROTTLE_FROM: f64 = 0.7;
/// The most times that a replica asks the sequencers to halve their frames.
pub const MAX_THROTTLE: u8 = 13;

/// What a replica applies entries for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// For the answers of an open epoch, so it may speculate.
    Serving,
    /// For those that are left of a sealed one.
    Finishing,
    /// To catch up.
    Replaying,
}

pub struct Replica {
    pub ledger: LedgerSeat,
    pub log: ShardLog,
    pub checkpoints: Checkpoints,
    pub feed: Option<Feed>,
    /// Whether commands have proved too slow for the core thread, and the ledger has yet to catch up.
    pub is_ledger_slow: bool,
    /// The results up to this slot are committed and [checked](crate::ordering::agreement), so readers may have them.
    checked: Slot,
    /// When that last moved, or had nothing to wait for.
    checked_at: Moment,
    /// The feed's files and a published checkpoint may go this far.
    storable: Slot,
    /// Whether those should go further, but its log contradicts its results.
    is_held_back: bool,
    next_tidying: Moment,
    /// After which slot cuts have dropped how many entries, unless the ledger has undone those.
    dropped: Option<(Slot, usize)>,
}

impl Replica {
    pub fn new(cx: &Context, recovered: Recovered) -> Self {
        let Recovered { ledger, tail, log, checkpoint, replay_from, configuration, born_in, remake, resting } =
            recovered;
        let applied = Mark { epoch: ledger.applied_epoch(), point: ledger.applied() };
        Self {
            log: ShardLog::new(cx, log, applied, tail, configuration.epoch),
            checkpoints: Checkpoints::new(checkpoint, replay_from, born_in, resting),
            feed: Feed::new(cx, &ledger, remake),
            is_ledger_slow: false,
            is_held_back: false,
            next_tidying: cx.awake,
            checked: ledger.recorded_through(),
            checked_at: cx.awake,
            storable: ledger.recorded_through(),
            ledger: LedgerSeat::Here(Box::new(ledger)),
            dropped: None,
        }
    }

    /// The slot after which its feed has no gap that it has space for, once it has looked.
    pub fn feed_whole_after(&self) -> Option<Slot> {
        self.feed.as_ref().map_or(Some(Slot(0)), |feed| feed.gaps.whole_after())
    }

    /// What the old states take that it keeps for gaps in its feed.
    pub fn old_states_bytes(&self) -> u64 {
        let feed = self.feed.as_ref().filter(|_| !Bug::OldStatesTakeNoRoom.is_planted());
        feed.map_or(0, |feed| feed.remaking.bytes())
    }

    /// What the disk's budget leaves for checkpoints and a backlog.
    pub fn checkpoint_room(&self, cx: &Context) -> u64 {
        cx.config.tuning.checkpoint_room.saturating_sub(self.old_states_bytes())
    }

    /// What its old states may grow by, while it keeps `kept_bytes` for joiners.
    pub fn allowance(&self, cx: &Context, kept_bytes: u64) -> Allowance {
        let log_bytes = cx.config.tuning.log_bytes;
        let next = self.checkpoints.next_bytes(log_bytes);
        let taken = self.checkpoints.published().bytes() + next + kept_bytes;
        Allowance { room: self.checkpoint_room(cx).saturating_sub(taken), spare_bytes: next + log_bytes }
    }

    pub fn checked(&self) -> Slot {
        self.checked
    }

    pub fn storable(&self) -> Slot {
        self.storable
    }

    /// Takes note that its results are checked up to `slot`.
    ///
    /// A restart mends what bad memory has done, unless that is in the feed's files or a checkpoint. So those wait for the check
    /// too, but not if it may never come: if the log needs their space first, stands still, or `is_given_up`. They wait all the same
    /// while the log says otherwise, since nothing would be held to that once a checkpoint had passed it. An open epoch
    /// `has_judged` the pledges, so one that still differs is wrong itself.
    pub fn note_checked(&mut self, cx: &Context, slot: Slot, is_given_up: bool, has_judged: bool) {
        let applied = self.ledger.applied().slot;
        if slot.min(applied) > self.checked || self.checked == applied {
            (self.checked, self.checked_at) = (self.checked.max(slot.min(applied)), cx.awake);
        }
        let cannot_wait = is_given_up
            || self.log.is_out_of_space()
            || (self.checkpoints.is_under_way() && cx.since(self.checked_at) > cx.timing.hung);
        self.is_held_back = cannot_wait && self.is_contradicted(cx, has_judged);
        let may_store = cannot_wait && !self.is_held_back;
        self.storable = self.storable.max(if may_store { applied } else { self.checked });
    }

    /// Whether a record that it has yet to come to, or else a pledge that no epoch `has_judged`, differs from its results.
    fn is_contradicted(&self, cx: &Context, has_judged: bool) -> bool {
        let records = self.log.tail().iter().flat_map(|entry| entry.recorded());
        let pledges_count = !has_judged || Bug::ExcusedPledgeHoldsBack.is_planted();
        let words = records.chain(self.log.file.pledges_after(Slot(0)).filter(|_| pledges_count));
        self.ledger.here().is_none_or(|it| it.differs_with(words) > cx.config.tuning.trust_replay_through)
    }

    pub fn has_more_to_apply(&self) -> bool {
        self.log.next_to_settle().is_some()
    }

    /// The slot of the next committed entry, if its ledger can never apply that.
    pub fn forged_slot(&self) -> Option<Slot> {
        let ledger = self.ledger.here()?;
        self.log.next_to_settle().filter(|entry| ledger.lacks_buckets_of(entry)).map(|entry| entry.point.slot)
    }

    /// Whether it is more than a few slots behind with applying what is committed.
    pub fn has_backlog(&self) -> bool {
        self.log
            .tail()
            .get(BACKLOG_ENTRIES)
            .is_some_and(|entry| entry.point.slot <= self.log.committed().slot)
    }

    /// Whether its ledger will soon come to the last entry of its log, without waiting for a commit.
    fn is_about_to_decide(&self, cx: &Context) -> bool {
        !self.has_backlog()
            && self.log.tail().len() <= SPECULATIVE_ENTRIES
            && self.log.tail_bytes() as u64 <= cx.config.tuning.speculation_bytes
    }

    /// Lets the committed entries that the ledger has applied leave the tail, and begins a checkpoint where one is due.
    pub fn settle(&mut self, cx: &Context) {
        let Some(ledger) = self.ledger.here_mut() else { return };
        while let Some(point) = self.log.next_to_settle().map(|entry| entry.point) {
            if ledger.applied().slot < point.slot {
                if ledger.speculative() == 0 {
                    return;
                }
                ledger.keep();
            }
            self.log.settle();
            if ledger.applied().slot <= point.slot {
                assert_eq!(ledger.applied(), point, "the ledger commits entries in the order of the log");
                if ledger.checkpoint_is_due() || self.checkpoints.is_put_off() {
                    self.checkpoints.begin(cx, ledger, &self.log.file);
                }
            }
        }
    }

    /// The entries to apply next, once it has [settled](Self::settle) the others.
    ///
    /// It speculates only while no committed entry waits. So a replica with a backlog spends nothing on undo records.
    pub fn next_run(&self, cx: &Context, purpose: Purpose) -> Option<Run> {
        let most_bytes = if purpose == Purpose::Replaying { REPLAY_BYTES } else { APPLY_BYTES };
        let (ledger, is_committed) = (self.ledger.here()?, self.has_more_to_apply());
        let (mut run, mut bytes) = (Run { entries: Vec::new(), is_committed, own: cx.me() }, 0);
        let mut run_bytes = 0;
        for (index, entry) in self.log.tail().iter().enumerate() {
            bytes += entry.body.len();
            let is_within_bounds = match is_committed {
                true => entry.point.slot <= self.log.committed().slot && !ledger.lacks_buckets_of(entry),
                false => {
                    purpose == Purpose::Serving
                        && ledger.can_speculate(entry)
                        && index < SPECULATIVE_ENTRIES
                        && bytes as u64 <= cx.config.tuning.speculation_bytes
                }
            };
            if !is_within_bounds || run_bytes >= most_bytes {
                break;
            }
            if index >= ledger.speculative() {
                run_bytes += entry.body.len();
                run.entries.push(entry.clone());
            }
        }
        Some(run).filter(|run| !run.entries.is_empty())
    }

    /// Takes the ledger back from a loan.
    pub fn take_back(&mut self, cx: &mut Context, ledger: Box<Ledger>) {
        assert!(self.ledger.here().is_none(), "no replica is loaded while the last one's ledger is lent");
        self.ledger = LedgerSeat::Here(ledger);
        self.undo_dropped(cx);
        self.settle(cx);
    }

    /// Whether its ledger is lent, and there is something to do as soon as that is back.
    pub fn awaits_ledger(&self) -> bool {
        let LedgerSeat::Lent(receipt) = &self.ledger else { return false };
        receipt.first <= self.log.durable().slot
            || receipt.last != self.log.end().slot
            || self.checkpoints.is_under_way()
    }

    /// Has the ledger's memory freed. If it is lent, that waits for its return.
    pub fn discard(self, cx: &mut Context) {
        if let LedgerSeat::Here(ledger) = self.ledger {
            cx.act(Action::Discard(ledger));
        }
    }

    /// Has the ledger give back some of the memory that a split has freed, and in the end replaces the checkpoint from before the split.
    fn tidy(&mut self, cx: &Context) -> bool {
        let Some(ledger) = self.ledger.here_mut() else { return false };
        let splits_in = |scope: Option<&types::Scope>| scope.map_or(0, |it| it.splits.len());
        if splits_in(self.checkpoints.published().image.scope.as_deref()) == splits_in(ledger.scope()) {
            return false;
        }
        let has_stepped = (self.next_tidying <= cx.awake || self.checkpoints.is_hurried()) && ledger.tidy();
        if has_stepped {
            // An idle replica is woken seldom, and makes up for that.
            self.next_tidying =
                self.next_tidying + cx.since(self.next_tidying).saturating_sub(cx.timing.rest) + TIDYING_STEP;
        } else if ledger.can_begin_snapshot() {
            self.checkpoints.begin(cx, ledger, &self.log.file);
        }
        has_stepped
    }

    /// Takes one step towards the next checkpoint. Returns whether another could follow at once.
    pub fn step_checkpoint(&mut self, cx: &mut Context, configuration: &Configuration) -> bool {
        if self.tidy(cx) {
            return true;
        }
        let fed = self.feed.as_ref().map_or(self.storable, Feed::written);
        let Some(ledger) = self.ledger.here_mut() else { return false };
        self.checkpoints.work(cx, (ledger, &self.log.file), configuration, fed)
    }

    /// Rule 9: drops and undoes what lies past the configuration's cuts, and commits what lies within them.
    pub fn trim(&mut self, cx: &mut Context, configuration: &Configuration) -> Result<(), Fatal> {
        // A joiner may have had to apply entries that others hold back.
        self.checkpoints.set_suspended(interim::held_back_after(cx, configuration).is_some());
        let entries = self.log.trim(cx, configuration)?;
        if entries > 0 {
            let (keep, earlier) = self.dropped.unwrap_or((Slot::NEVER, 0));
            self.dropped = Some((keep.min(self.log.end().slot), earlier + entries));
            self.undo_dropped(cx);
        }
        Ok(())
    }

    fn undo_dropped(&mut self, cx: &mut Context) {
        if let Some(ledger) = self.ledger.here_mut()
            && let Some((keep, entries)) = self.dropped.take()
        {
            cx.tell(Event::Trimmed { keep, entries, undone: ledger.undo_after(keep) });
        }
    }

    /// Starts the next write, if there is one. `pinned` is the oldest position that a joiner still needs.
    pub fn write(&mut self, cx: &mut Context, pinned: Option<LogPosition>) {
        // A broken replica stops before its disk takes on the damage.
        let applied = self.ledger.applied();
        assert!(self.checkpoints.fingerprint().slot <= applied.slot, "a checkpoint has only applied entries");
        assert_eq!(applied, self.log.settled().point, "the ledger and the log's tail add up to the log");
        assert!(
            self.ledger.here().is_none_or(|ledger| ledger.speculative() <= self.log.tail().len()),
            "speculative entries are still in the log"
        );
        if !self.is_about_to_decide(cx) {
            self.log.hurry();
        }
        let own = self.checkpoints.replay_from();
        let resting = self.checkpoints.resting();
        self.log.file.rest_from(resting.oldest());
        let is_making_space = self.checkpoints.is_under_way()
            || resting.being_made_whole().len() > 0
            || Feed::is_backed_up(&self.ledger);
        self.log.write(cx, pinned.map_or(own, |pinned| pinned.min(own)), is_making_space);
    }

    /// Each change of epoch takes space in the log, and no checkpoint frees any behind entries that are [held back](interim). So once
    /// the log is full, the manifest takes an interim epoch's configuration instead.
    pub fn note_epoch_in_manifest(&mut self, cx: &mut Context, configuration: &Configuration) {
        let is_due = configuration.is_interim() && self.log.lacks_space_for_notes();
        if is_due && !Bug::InterimEpochsFillTheLog.is_planted() {
            self.checkpoints.publish_again(cx, configuration);
        }
    }

    pub fn handle_disk(&mut self, cx: &mut Context, done: Done) {
        match (done, &mut self.feed) {
            (Done::Published, _) if let Some(epoch) = self.checkpoints.take_republished() => {
                self.log.forget_notes(epoch)
            }
            (Done::FeedAppended, Some(feed)) => feed.handle_appended(),
            (Done::FeedRepaired(repair), Some(feed)) => feed.gaps.handle_repaired(cx, repair),
            (Done::Remade { left, had_room }, Some(feed)) => feed.remaking.handle_remade(cx, left, had_room),
            (Done::ArchivedNoted { unconfirmed_bytes }, Some(feed)) => {
                feed.retention.handle_noted(cx, unconfirmed_bytes)
            }
            (Done::FeedScrubbed(scrubbed), Some(feed)) => feed.handle_scrubbed(cx, scrubbed),
            (Done::LogStamped, _) => self.log.file.handle_stamped(),
            (Done::Synced(synced), _) => self.log.handle_synced(cx, synced),
            (other, _) => self.checkpoints.handle_disk(cx, other),
        }
    }

    /// Whether its log has long been out of space, with nothing left to apply or to checkpoint that would free any.
    pub fn awaits_commit_for_space(&self, cx: &Context) -> bool {
        self.log.is_out_of_space()
            && self.log.stalled_for(cx) > cx.timing.stall
            && !self.has_more_to_apply()
            && (!self.checkpoints.is_under_way() || self.is_held_back)
    }

    /// Whether it has no space for the record that would settle whether its replay or its pledge is wrong. Only a copy can help.
    pub fn is_stuck_in_doubt(&self, cx: &Context) -> bool {
        self.is_held_back && self.awaits_commit_for_space(cx) && !Bug::JoinerInDoubtNeverCopies.is_planted()
    }

    /// Pushes back harder the nearer the log is to full, so that checkpoints and joiners can catch up.
    pub fn throttle(&self) -> Throttle {
        let at = |fullness: f64| {
            let excess = (fullness - THROTTLE_FROM) / (0.9 - THROTTLE_FROM);
            (excess.clamp(0.0, 1.0) * f64::from(MAX_THROTTLE)) as u8
        };
        let own = self.log.file.share_after(self.checkpoints.replay_from());
        Throttle {
            for_members: at(own.max(self.checkpoints.resting().pressure(&self.log.file))),
            for_joiners: at(self.log.file.fullness()),
        }
    }
}
