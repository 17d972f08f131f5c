//! Keeping the files that a lookup opens few.
//!
//! A quiet feed publishes a small file every minute. Those stay as they are for queries, and lookups get a *merged* copy.
//! So only a quiet feed is stored twice. Old entries move into pages, which keeps the manifest short.

use std::ops::Range;

use place::Place;

use super::{Writer, join, read_runs, spawn, write_run};
use crate::error::damaged;
use crate::manifest::{Entry, Role};
use crate::{ArchiveError, Result};

/// Small runs are merged once there are this many of about one size.
const FEWEST_TO_MERGE: usize = 8;
/// The entries of a page. The manifest has up to twice as many of each level.
const PAGE_ENTRIES: usize = 64;

impl Writer {
    /// Takes up a merge that has ended, and begins the next. Returns the names of the private runs that it superseded.
    pub(super) fn compact(&mut self) -> Result<Vec<String>> {
        if self.compaction.as_ref().is_some_and(|merge| !merge.is_finished()) {
            return Ok(Vec::new());
        }
        let superseded = self.finish_compaction();
        // A busy feed adds a run of stragglers with every commit, so those go first.
        for role in [Role::Stragglers, Role::Merged] {
            let entries = self.manifest.list_for(role);
            fill_page(&self.place, entries)?;
            let start = entries.partition_point(|it| it.level() > 0 || it.extent.slots.0 <= self.unmergeable);
            let settled = entries[start..].iter().take_while(|it| is_settled(it));
            let sizes: Vec<u64> = settled.map(|it| it.extent.records).collect();
            if let Some(chosen) =
                choose(&sizes, self.limits.records as u64).filter(|_| self.compaction.is_none())
            {
                let (place, limits, runs) =
                    (self.place.clone(), self.limits, entries[start..][chosen].to_vec());
                self.compaction = Some(spawn(move || {
                    if let Some(run) = runs.iter().find(|run| !run.losses.is_empty()) {
                        return Err(ArchiveError::Missing(run.name.clone()));
                    }
                    let parts = read_runs(&place, &runs, limits)?;
                    write_run(&place, role, parts.iter().flatten())?
                        .ok_or_else(|| damaged(&runs[0].name)("it is empty"))
                }));
            }
        }
        Ok(superseded)
    }

    pub(super) fn finish_compaction(&mut self) -> Vec<String> {
        match self.compaction.take().map(|merge| self.insert(join(merge)?)) {
            Some(Ok(superseded)) => return superseded,
            // Somebody may take published files away, and have no use for lookups. New changes matter more.
            Some(Err(error)) => {
                tracing::warn!("older files are left unmerged: {error}");
                self.unmergeable = self.manifest.complete_slot;
            }
            None => {}
        }
        Vec::new()
    }
}

/// Moves the oldest entries of a level that has too many into a page. None of them may be part of a merge that is under way.
fn fill_page(place: &Place, entries: &mut Vec<Entry>) -> Result<()> {
    let mut start = 0;
    let mut levels = entries.chunk_by(|one, next| one.level() == next.level());
    let crowded = levels.find(|level| {
        let is_crowded = level.get(2 * PAGE_ENTRIES - 1).is_some_and(is_settled);
        start += if is_crowded { 0 } else { level.len() };
        is_crowded
    });
    if let Some(level) = crowded {
        let page = Entry::of_page(place, level[0].level() + 1, &level[..PAGE_ENTRIES])?;
        entries.splice(start..start + PAGE_ENTRIES, [page]);
    }
    Ok(())
}

/// Whether its changes are published, and it has its final name.
fn is_settled(entry: &Entry) -> bool {
    entry.role != Role::Recent && entry.staged_as.is_none()
}

/// Which neighbours to merge, among runs of these sizes. A run of half of `full` is large enough.
///
/// A merge either makes a run that is large enough, or at least doubles the largest of its runs. So a change is copied
/// only a few times.
fn choose(sizes: &[u64], full: u64) -> Option<Range<usize>> {
    let enough = full / 2;
    (0..sizes.len()).find_map(|start| {
        let (mut total, mut largest, mut count) = (0, 0, 0);
        for &size in sizes[start..].iter().take_while(|&&size| size < enough) {
            (total, largest, count) = (total + size, size.max(largest), count + 1);
            if total >= enough {
                return Some(start..start + count);
            }
        }
        (count >= FEWEST_TO_MERGE && total >= 2 * largest).then_some(start..start + count)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_any_rate_lookups_have_few_runs_and_a_change_is_copied_a_few_times() {
        const FULL: u64 = 2_000_000;
        for size in [1, 300, 20_000, 600_000, FULL] {
            let (mut sizes, mut copied, files) = (Vec::new(), 0, 2_000);
            for _ in 0..files {
                sizes.push(size);
                if let Some(chosen) = choose(&sizes, FULL) {
                    let merged = sizes[chosen.clone()].iter().sum();
                    assert!(chosen.len() > 1 && merged <= FULL);
                    sizes.splice(chosen, [merged]);
                    copied += merged;
                }
                let total: u64 = sizes.iter().sum();
                assert!(sizes.len() as u64 <= total / (FULL / 2) + 32, "{sizes:?}");
            }
            assert!(copied <= 8 * size * files, "{size}: {copied}");
        }
    }
}
