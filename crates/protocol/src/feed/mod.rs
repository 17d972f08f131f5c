//! A replica's part in the feed: handing committed entries' trails to the disk, scrubbing the files, and filling gaps
//! from other replicas.
//!
//! Readers appear nowhere here. They read the files, and so they cannot delay a slot.

mod fetch;
mod gaps;
mod handover;
mod past_entries;
mod race;
mod remake;
mod replay;
mod retention;
mod saver;
mod survey;

use std::time::Duration;

use ledger::{Ledger, Trail};
use storage::{Job, Remake};
use types::feed::{Run, Scrubbed};
use types::planted::Bug;
use types::{Moment, Slot};

pub use self::fetch::{Fetch, Fetched};
use self::gaps::Gaps;
pub use self::gaps::Holders;
pub use self::handover::{HANDOVER_READER, Handover};
pub use self::past_entries::Witnesses;
use self::remake::Remaking;
use self::replay::Replay;
use self::retention::Retention;
pub use self::saver::{Coverage, Saver};
pub use self::survey::Survey;
use crate::context::{Context, Pace};
use crate::ordering::loan::LedgerSeat;

/// Trails are batched for this many slots, which makes for fewer and larger writes.
const SLOTS_BETWEEN_WRITES: u32 = 8;
/// The most trails in one job, so that readers see a backlog go by in steps.
const JOB_BYTES: usize = 8 << 20;
/// With this much waiting for the disk the replica takes no further entry, as with a full log. Nothing is dropped.
const MOST_WAITING_BYTES: usize = 256 << 20;
/// Gaps that an archive covers are filled at this part of the rate at which a joiner copies, as the replica is serving meanwhile.
const REPAIR_PART_OF_COPY_RATE: u64 = 8;
const BETWEEN_SEARCHES: Duration = Duration::from_secs(1);

/// The scrub reads one file at a time, from the newest to the oldest, round and round.
struct Scrub {
    /// The entries up to this slot are left in this round. `None` while a file is being read.
    next: Option<Slot>,
    /// Recovery reads only the newest file, so as not to delay the node's return. The first round makes up for that.
    is_first_round: bool,
    pace: Pace,
}

pub struct Feed {
    /// The files have no entry of the shard's parent up to its start, and their last entry is at its end.
    written: Run,
    /// The same once the job in flight is done.
    writing: Option<Run>,
    next_write: Moment,
    scrub: Scrub,
    pub gaps: Gaps,
    pub retention: Retention,
    pub remaking: Remaking,
    pub replay: Replay,
}

impl Feed {
    /// For a ledger that recovery has just left, if the node keeps a feed.
    pub fn new(cx: &Context, ledger: &Ledger, remake: Vec<Remake>) -> Option<Self> {
        (cx.config.tuning.feed_bytes > 0).then(|| Self {
            written: Run { after: Slot(0), through: ledger.recorded_through() },
            writing: None,
            next_write: cx.awake,
            scrub: Scrub { next: Some(Slot::NEVER), is_first_round: true, pace: Pace::default() },
            gaps: Gaps::new(ledger.lineage().origin.map_or(Slot(0), |origin| origin.slot)),
            retention: Retention::default(),
            remaking: Remaking::new(remake),
            replay: Replay::default(),
        })
    }

    /// A checkpoint may not be published beyond this: only the log behind it could make the missing blocks again.
    pub fn written(&self) -> Slot {
        self.written.through
    }

    /// Whether the files may still have the parent's changes, in a shard that was split from it at the slot `cut`.
    pub fn has_inherited(&self, cut: Slot) -> bool {
        self.written.after < cut
    }

    pub fn is_backed_up(ledger: &LedgerSeat) -> bool {
        ledger.trail_bytes() > MOST_WAITING_BYTES
    }

    /// Once a slot. The shard's own entries come after the slot `born_after`, and it has none until that is known.
    pub fn write(&mut self, cx: &mut Context, ledger: &mut Ledger, through: Slot, born_after: Option<Slot>) {
        let Some(born_after) = born_after else {
            self.written.through = ledger
                .take_trails_through(through, JOB_BYTES)
                .last()
                .map_or(self.written.through, Trail::slot);
            return;
        };
        if self.writing.is_none() && self.has_inherited(born_after) {
            self.writing = Some(Run { after: born_after, ..self.written });
            cx.run(Job::BeginFeedAfter(born_after));
        }
        if self.writing.is_some() || (cx.awake < self.next_write && ledger.trail_bytes() < JOB_BYTES) {
            return;
        }
        let trails = ledger.take_trails_through(through, JOB_BYTES);
        if let Some(last) = trails.last() {
            self.writing = Some(Run { through: last.slot(), ..self.written });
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
}

fn repair_bytes_per_s(cx: &Context) -> u64 {
    cx.config.tuning.copy_bytes_per_s / REPAIR_PART_OF_COPY_RATE
}
