//! A replica's part in the feed: handing committed entries' trails to the disk, scrubbing the files, and filling gaps
//! from other replicas.
//!
//! Readers appear nowhere here. They read the files, and so they cannot delay a slot.

use std::time::Duration;

use bytes::Bytes;
use ledger::Ledger;
use storage::{FeedRepair, Job};
use types::feed::Scrubbed;
use types::planted::Bug;
use types::{Moment, ReplicaId, ReplicaSet, Slot};

use crate::context::{Context, Pace};
use crate::recovery::join::choose_source;
use crate::{CallId, Event, TransferReply, TransferRequest};

/// Trails are batched for this many slots, which makes for fewer and larger writes.
const SLOTS_BETWEEN_WRITES: u32 = 8;
/// The most trails in one job, so that readers see a backlog go by in steps.
const JOB_BYTES: usize = 8 << 20;
/// With this much waiting for the disk the replica takes no further entry, as with a full log. Nothing is dropped.
const MOST_WAITING_BYTES: usize = 256 << 20;
/// Gaps are filled at this part of the rate at which a joiner copies, as the replica is serving meanwhile.
const REPAIR_PART_OF_COPY_RATE: u64 = 8;
const BETWEEN_SEARCHES: Duration = Duration::from_secs(1);

/// Gaps are sought from the newest to the oldest, round and round. Each is named by the last entry that it lacks.
enum GapRepair {
    Resting,
    OnDisk,
    Found(Slot),
    Asking { gap: Slot, call: CallId, made: Moment },
}

/// The scrub reads one file at a time, from the newest to the oldest, round and round.
struct Scrub {
    /// The entries up to this slot are left in this round. `None` while a file is being read.
    next: Option<Slot>,
    /// Recovery reads only the newest file, so as not to delay the node's return. The first round makes up for that.
    is_first_round: bool,
    pace: Pace,
}

pub struct Feed {
    /// The last entry that the files have.
    written: Slot,
    /// The last entry of the job in flight.
    writing: Option<Slot>,
    next_write: Moment,
    gap_repair: GapRepair,
    source: ReplicaId,
    pace: Pace,
    scrub: Scrub,
    has_gap: bool,
}

impl Feed {
    /// For a ledger that recovery has just left, if the node keeps a feed.
    pub fn new(cx: &Context, ledger: &Ledger) -> Option<Self> {
        (cx.config.tuning.feed_bytes > 0).then(|| Self {
            written: ledger.applied().slot,
            writing: None,
            next_write: cx.awake,
            gap_repair: GapRepair::Resting,
            source: cx.me(),
            pace: Pace::default(),
            scrub: Scrub { next: Some(Slot::NEVER), is_first_round: true, pace: Pace::default() },
            has_gap: false,
        })
    }

    /// A checkpoint may not be published beyond this: only the log behind it could make the missing blocks again.
    pub fn written(&self) -> Slot {
        self.written
    }

    /// Whether the files lacked entries that they have space for, when last looked at.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    pub fn is_backed_up(ledger: &Ledger) -> bool {
        ledger.trail_bytes() > MOST_WAITING_BYTES
    }

    /// Once a slot.
    pub fn write(&mut self, cx: &mut Context, ledger: &mut Ledger) {
        if self.writing.is_some() || (cx.awake < self.next_write && ledger.trail_bytes() < JOB_BYTES) {
            return;
        }
        let trails = ledger.take_trails(JOB_BYTES);
        if let Some(last) = trails.last() {
            self.writing = Some(last.slot());
            self.next_write = cx.awake + cx.timing.slot * SLOTS_BETWEEN_WRITES;
            cx.run(Job::AppendFeed(trails));
        }
    }

    pub fn handle_appended(&mut self) {
        self.written = self.writing.take().expect("a write was in flight");
    }

    /// Once a slot.
    pub fn scrub(&mut self, cx: &mut Context) {
        let is_due = self.scrub.pace.allows(cx.awake) && !Bug::FeedNotScrubbed.is_planted();
        if let Some(slot) = self.scrub.next.take_if(|_| is_due) {
            cx.run(Job::ScrubFeed(slot));
        }
    }

    pub fn handle_scrubbed(&mut self, cx: &Context, Scrubbed { bytes, next }: Scrubbed) {
        let (scrub, usual) = (&mut self.scrub, cx.config.tuning.scrub_bytes_per_s);
        let rate = if scrub.is_first_round { usual.max(repair_bytes_per_s(cx)) } else { usual };
        scrub.pace.spend(cx.awake, bytes, rate);
        scrub.next = Some(next.unwrap_or(Slot::NEVER));
        if next.is_none() {
            scrub.is_first_round = false;
            scrub.pace.rest_until(cx.awake + BETWEEN_SEARCHES);
        }
    }

    /// Once a slot. `sources` are its shard's other members, if it is one. Without any it still replaces damaged files.
    pub fn repair(&mut self, cx: &mut Context, sources: ReplicaSet) {
        match self.gap_repair {
            GapRepair::Resting if self.pace.allows(cx.awake) => {
                // Each round asks another replica, as the last may have had the same gap.
                self.source = choose_source(None, self.source, sources).unwrap_or(self.source);
                self.store(cx, Slot::NEVER, Bytes::new());
            }
            GapRepair::Found(_) if !sources.contains(self.source) => self.rest(cx),
            GapRepair::Found(gap) if self.pace.allows(cx.awake) => {
                let call = cx.call(self.source, TransferRequest::Feed(gap));
                self.gap_repair = GapRepair::Asking { gap, call, made: cx.awake };
            }
            GapRepair::Asking { made, .. } if cx.since(made) > cx.timing.hung * 5 => self.rest(cx),
            _ => {}
        }
    }

    pub fn handle_reply(&mut self, cx: &mut Context, call: CallId, reply: Option<&TransferReply>) {
        let GapRepair::Asking { gap, call: awaited, .. } = self.gap_repair else { return };
        match reply {
            _ if call != awaited => {}
            Some(TransferReply::Part(blocks)) => {
                self.pace.spend(cx.awake, blocks.len() as u64, repair_bytes_per_s(cx));
                self.store(cx, gap, blocks.clone());
            }
            Some(TransferReply::Gone) => self.store(cx, gap, Bytes::new()),
            _ => self.rest(cx),
        }
    }

    pub fn handle_repaired(&mut self, cx: &mut Context, retransmit: FeedRepair) {
        for reason in retransmit.damage {
            cx.counters.corruption_found += 1;
            cx.tell(Event::FeedDamaged { reason });
        }
        self.has_gap = retransmit.has_gap;
        match retransmit.next_gap {
            Some(gap) => self.gap_repair = GapRepair::Found(gap),
            None => self.rest(cx),
        }
    }

    fn store(&mut self, cx: &mut Context, gap: Slot, blocks: Bytes) {
        self.gap_repair = GapRepair::OnDisk;
        cx.run(Job::RepairFeed { gap, blocks });
    }

    fn rest(&mut self, cx: &Context) {
        self.gap_repair = GapRepair::Resting;
        self.pace.rest_until(cx.awake + BETWEEN_SEARCHES);
    }
}

fn repair_bytes_per_s(cx: &Context) -> u64 {
    cx.config.tuning.copy_bytes_per_s / REPAIR_PART_OF_COPY_RATE
}
