//! Works out from a log's batches which entries are live, and which of those are committed (Rule 9).

use std::collections::VecDeque;
use std::ops::Range;

use types::{Entry, Point, Slot};

use super::index::Index;
use super::pledges::Pledges;
use super::{Log, LogPosition, Ring, Stored};
use crate::error::ReadError;

pub(crate) struct Replay {
    checkpoint: Slot,
    /// The last entry known to be committed.
    committed: Point,
    /// Entries that a later trim may still void. A voided one need not follow the checkpoint, so their
    /// digests are checked only as they leave.
    queued: VecDeque<Entry>,
    index: Index,
    pledges: Pledges,
}

fn check_follows(entry: &Entry, previous: Point) -> Result<Point, ReadError> {
    if entry.follows(previous) {
        return Ok(entry.point);
    }
    let (slot, previous) = (entry.point.slot, previous.slot);
    Err(ReadError::Damage(format!("the log's entry for slot {slot} does not follow slot {previous}")))
}

impl Replay {
    pub fn new(checkpoint: Point) -> Self {
        let index = Index::new(checkpoint.slot);
        let (queued, pledges) = Default::default();
        Self { checkpoint: checkpoint.slot, committed: checkpoint, queued, index, pledges }
    }

    /// Takes the next batch, and hands over the entries that it shows to be committed.
    pub fn add(&mut self, batch: Stored, mut committed: impl FnMut(Entry)) -> Result<(), ReadError> {
        let Stored { place, contents } = batch;
        if let Some(keep) = contents.notes.trim {
            if keep.slot.max(self.checkpoint) < self.committed.slot {
                return Err(ReadError::Damage(format!(
                    "the log trims committed entries after slot {}",
                    keep.slot
                )));
            }
            self.queued.retain(|entry| entry.point.slot <= keep.slot);
            self.index.trim(keep.slot);
            self.pledges.trim(keep.slot);
        }
        self.pledges.add(contents.pledges.into_iter().filter(|it| it.slot > self.checkpoint));
        if contents.entries.last().is_some_and(|last| last.point.slot > self.checkpoint) {
            self.index.push(place, &contents.entries);
        }
        self.queued.extend(contents.entries.into_iter().filter(|entry| entry.point.slot > self.checkpoint));
        while let Some(entry) = self.queued.pop_front_if(|entry| entry.point.slot <= contents.committed) {
            self.committed = check_follows(&entry, self.committed)?;
            self.pledges.forget_recorded_by(&entry);
            committed(entry);
        }
        Ok(())
    }

    /// The log whose batches filled `live`, and its entries that are not known to be committed.
    pub fn finish(
        mut self,
        ring: Ring,
        live: Range<LogPosition>,
    ) -> Result<(Log, VecDeque<Entry>), ReadError> {
        let end =
            self.queued.iter().try_fold(self.committed, |previous, entry| check_follows(entry, previous))?;
        if self.pledges.last() > end.slot {
            return Err(ReadError::Damage(format!(
                "the log has a pledge beyond its end at slot {}",
                end.slot
            )));
        }
        self.pledges.write();
        let log = Log::resume(ring, self.index, live, end, self.committed.slot);
        Ok((Log { pledges: self.pledges, ..log }, self.queued))
    }
}
