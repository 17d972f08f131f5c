//! Tells the true end of the log from damage that looks like one (Rule 11).
//!
//! Reading stops at the first batch that is not whole. If its sync never finished, nobody relied on it and
//! it can be dropped. If it did, dropping it would lose answers. Writes that were cut off leave a narrow
//! pattern, and anything else is damage:
//!
//! - No sector anywhere says that the log was synced beyond the start of that batch. So the only later batch is one that
//!   was in flight with it. Whole or not, nobody relied on that either, as batches count as durable only in order.
//! - Every sector of the two is either current or stale, and at least one of the first is stale.
//!
//! A garbled sector outside them is corruption in dead space, and harms nobody. If no sector says that there
//! is such a batch, its first page decides, since every batch fills at least one. That page is never one of zeros by right,
//! as even in the first lap it is stamped before the log may end there.
//!
//! When a member's log has been idle for 10 slots, it writes an empty batch behind its last entries. A sector that those lose later
//! is then known to be damage, and no torn write.

use std::ops::Range;

use types::planted::Bug;

use super::file::Sectors;
use super::ring::{Found, Place, whole_pages};
use super::{LogFile, LogPosition};
use crate::DiskFile;
use crate::buffer::PAGE;
use crate::disk::SECTOR;
use crate::error::ReadError;

/// Every sector this close to the end is examined. It is about twice the most that is ever in flight.
pub(super) const NEAR_BYTES: u64 = 32 << 20;
/// How many pages are sampled from the rest of the ring.
const PROBES: u64 = 256;

/// Examines `free`, which runs from the end of the last whole batch to where the ring contains live data again.
/// Returns what the batches that were cut off have taken of it, if any did.
pub(crate) fn examine_end<F: DiskFile>(
    log: &LogFile<F>,
    free: Range<LogPosition>,
) -> Result<Option<Range<LogPosition>>, ReadError> {
    let near = free.start..free.end.min(free.start + NEAR_BYTES);
    if Bug::TruncateCorruption.is_planted() {
        return Ok(Some(near).filter(|near| !near.is_empty()));
    }
    let mut evidence =
        Evidence { free: free.clone(), torn: Vec::new(), first_stale: None, garbled: Vec::new() };
    evidence.gather(log, near.clone())?;
    let stride = whole_pages((free.end - near.end) / PROBES);
    for probe in (near.end.0..free.end.0).step_by(stride as usize).map(LogPosition) {
        evidence.gather(log, probe..probe + PAGE as u64)?;
    }
    evidence.evaluate().map_err(|(position, what)| log.damage(position, what))
}

struct Evidence {
    free: Range<LogPosition>,
    /// The batches that have a current sector, in order.
    torn: Vec<Place>,
    first_stale: Option<LogPosition>,
    /// The first few garbled sectors, in order.
    garbled: Vec<LogPosition>,
}

impl Evidence {
    const SECTORS_IN_PAGE: usize = PAGE / SECTOR;

    fn gather<F: DiskFile>(&mut self, log: &LogFile<F>, range: Range<LogPosition>) -> Result<(), ReadError> {
        let mut sectors = Sectors::new(log, range);
        while let Some((position, found, _)) = sectors.next()? {
            match found {
                Found::Stale => self.first_stale = self.first_stale.or(Some(position)),
                Found::Garbled if self.garbled.len() < Self::SECTORS_IN_PAGE => self.garbled.push(position),
                Found::Garbled => {}
                Found::Overwritten => {
                    return Err(log.damage(position, "a lap that the manifest is too old for"));
                }
                Found::Current(batch) if self.torn.last() == Some(&batch) => {}
                Found::Current(batch) if self.could_be_torn(batch) => self.torn.push(batch),
                Found::Current(_) => {
                    return Err(log.damage(self.free.start, "a broken batch before later ones"));
                }
            }
        }
        Ok(())
    }

    fn could_be_torn(&self, batch: Place) -> bool {
        batch.synced_to <= self.free.start
            && batch.end <= self.free.end
            && self.torn.last().map_or(batch.start >= self.free.start, |before| batch.start == before.end)
    }

    fn evaluate(self) -> Result<Option<Range<LogPosition>>, (LogPosition, &'static str)> {
        let end = self.free.start;
        let garbled_before = |limit| self.garbled.iter().filter(|position| **position < limit).count();
        let torn = self.torn.last().map(|last| end..last.end);
        let end_of_first = self.torn.first().map(|it| if it.start == end { it.end } else { it.start });
        match &torn {
            Some(torn) if garbled_before(torn.end) > 0 => Err((self.garbled[0], "a corrupt sector")),
            Some(_) if self.first_stale.is_none_or(|stale| Some(stale) >= end_of_first) => {
                Err((end, "a batch that reads differently each time"))
            }
            None if garbled_before(end + PAGE as u64) >= Self::SECTORS_IN_PAGE / 2 => {
                Err((end, "a corrupt page"))
            }
            _ => Ok(torn),
        }
    }
}
