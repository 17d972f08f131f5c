//! What a witness keeps for the sake of the feed (Rule 18).
//!
//! The changes that a witness has logged are in fewer than `min_copies` feeds. Their other copy is a former replica's state
//! together with the witness's entries. That replica may be down when a feed is lost, and the shard may need the witness for
//! new entries meanwhile. So before the log lets go of an entry, either enough replicas have its changes, or the witness
//! saves it in a file. The file goes once they have. With no room for it the log stays as it is, even if that stops the shard.

use storage::{Job, Log, Saved, Saving};
use types::feed::Run;
use types::planted::Bug;
use types::{Point, Slot};

use super::BETWEEN_SEARCHES;
use crate::context::{Context, Pace};

/// About the most that goes in one file.
const FILE_BYTES: usize = 4 << 20;

/// What the replicas that a shard lists have said of their feeds.
pub struct Coverage {
    /// For each that is heard, on a machine of its own: the slot after which its feed has no gap, and its last entry.
    pub feeds: Vec<(Slot, Point)>,
    /// How many are enough.
    pub needed: usize,
}

impl Coverage {
    /// The entry up to which nobody can need the log after the slot `after`. A later gap counts too, as a state from before
    /// `after` gets there only through these entries.
    fn reach_after(&self, after: Slot) -> Option<Point> {
        let mut ends: Vec<_> = self.feeds.iter().filter(|it| it.0 <= after).map(|it| it.1).collect();
        ends.sort_unstable();
        ends.into_iter().rev().nth(self.needed.checked_sub(1)?)
    }
}

pub struct Saver {
    files: Vec<Saved>,
    /// The log is not needed up to this entry, which is its base or a later one.
    safe: Point,
    is_on_disk: bool,
    /// Whether the last attempt found no room, and nothing has been let go since.
    lacks_room: bool,
    pace: Pace,
}

impl Saver {
    pub fn new(base: Point, files: Vec<Saved>) -> Self {
        Self { files, safe: base, is_on_disk: false, lacks_room: false, pace: Pace::default() }
    }

    pub fn safe(&self) -> Point {
        self.safe
    }

    pub fn is_busy(&self) -> bool {
        self.is_on_disk
    }

    pub fn lacks_room(&self) -> bool {
        self.lacks_room
    }

    /// The log has given up everything up to `base`, or is about to.
    pub fn pass(&mut self, base: Point) {
        self.lacks_room &= base <= self.safe;
        self.safe = self.safe.max(base);
    }

    /// The file with the entry after the slot `after`.
    pub fn file_after(&self, after: Slot) -> Option<Saved> {
        self.files.iter().copied().rfind(|it| (it.run.after..it.run.through).contains(&after))
    }

    /// Lets go of what the replicas' feeds have, in the files and in a log that is committed up to `end`.
    pub fn release(&mut self, cx: &mut Context, coverage: &Coverage, end: Point) {
        self.pass(coverage.reach_after(self.safe.slot).unwrap_or_default().min(end));
        let is_covered = |it: &mut Saved| {
            coverage.reach_after(it.run.after).is_some_and(|reach| reach.slot >= it.run.through)
        };
        if !self.is_on_disk {
            let covered: Vec<_> = self.files.extract_if(.., is_covered).collect();
            self.is_on_disk = !covered.is_empty();
            if self.is_on_disk {
                cx.run(Job::RemoveSaved(covered));
            }
        }
    }

    /// Works toward letting `log` go up to the durable, committed entry `end`. It hurries if the shard `is_waiting`.
    pub fn save(&mut self, cx: &mut Context, log: &Log, end: Point, is_waiting: bool) {
        let run = Run { after: self.safe.slot, through: end.slot };
        if run.after >= run.through || self.is_on_disk {
            return;
        }
        let saves_nothing = Bug::WitnessSavesNothing.is_planted();
        let gives_up = saves_nothing || self.lacks_room && Bug::WitnessGivesUpWithoutRoom.is_planted();
        if is_waiting && gives_up {
            self.pass(end);
        } else if (is_waiting && !self.lacks_room || self.pace.allows(cx.awake)) && !saves_nothing {
            let read = log.plan_read(run.after, FILE_BYTES).and_then(|it| it.up_to(run.through));
            let read = read.expect("a log has its durable entries from its base on");
            let taken = self.files.iter().map(|it| it.bytes).sum();
            let room = cx.config.tuning.witness_bytes.saturating_sub(taken);
            cx.run(Job::SaveEntries { read, room });
            self.is_on_disk = true;
        }
    }

    pub fn handle_saved(&mut self, cx: &Context, saving: Saving) {
        self.is_on_disk = false;
        self.lacks_room = matches!(saving, Saving::NoRoom(after) if after == self.safe.slot);
        match saving {
            Saving::Done(file, last) => {
                self.files.retain(|it| *it != file);
                self.files.push(file);
                self.pass(last);
            }
            Saving::NoRoom(_) | Saving::Unreadable(_) => self.pace.rest_until(cx.awake + BETWEEN_SEARCHES),
        }
    }

    pub fn handle_removed(&mut self) {
        (self.is_on_disk, self.lacks_room) = (false, false);
    }
}
