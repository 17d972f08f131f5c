//! Keeping the files that a lookup opens few, and the manifest short.
//!
//! A quiet feed publishes a small file every minute. Those stay as they are for queries, and lookups get a *merged* copy. Small timely files of
//! the index are merged in the same way, and old entries of both lists move into pages. The sequences of late changes all overlap, so they are merged
//! until each is larger than all smaller ones together. Their number then grows with the logarithm of the changes.

use std::cmp::Reverse;
use std::collections::HashSet;

use super::work::Work;
use crate::entry::{Entry, PAGE_ENTRIES, Role};
use crate::index::{self, Store};
use crate::manifest::List;
use crate::{ArchiveError, Result};

/// Small neighbours are merged once there are this many of about one size.
const FEWEST_TO_MERGE: usize = 8;
/// Each has a few megabytes in memory.
const MOST_SEQUENCES: usize = 16;

/// Some entries of one list, which are to become fewer.
pub(super) struct Merge {
    list: List,
    entries: Vec<Entry>,
    makes_page: bool,
}

/// The names of the entries that no new merge may have.
#[derive(Default)]
pub(super) struct Taken {
    busy: HashSet<String>,
    /// A page may still list these, or the manifest would grow for ever.
    unreadable: HashSet<String>,
}

impl Taken {
    pub fn begin(&mut self, merge: &Merge) {
        self.busy.extend(merge.entries.iter().map(|entry| entry.name.clone()));
    }

    /// Passes over a file that cannot be read. Somebody may take published files away, and have no use for lookups. New changes matter more.
    pub fn end(&mut self, merge: Merge, ending: Result<()>) -> Result<()> {
        for entry in &merge.entries {
            self.busy.remove(&entry.name);
            self.unreadable.remove(&entry.name);
        }
        match ending {
            Err(error)
                if !merge.makes_page && (error.is_lasting() || matches!(error, ArchiveError::TooLong(_))) =>
            {
                tracing::warn!("some files are left unmerged: {error}");
                self.unreadable.extend(merge.entries.into_iter().map(|entry| entry.name));
                Ok(())
            }
            ending => ending,
        }
    }
}

impl Work<'_> {
    /// The most urgent merge that needs none of the entries that are taken.
    pub fn next_merge(&self, Taken { busy, unreadable }: &Taken) -> Option<Merge> {
        let is_idle = |entry: &Entry| entry.is_settled() && !busy.contains(&entry.name);
        let is_free = |entry: &Entry| is_idle(entry) && !unreadable.contains(&entry.name);
        let of_sequences = |list| {
            let free = self.manifest.list(list).iter().filter(|it| is_free(it)).cloned().collect();
            Some(Merge { list, entries: choose_sequences(free, self.file_rows() / 128)?, makes_page: false })
        };
        let of_neighbours = |list, full| {
            let (entries, is_free_file) =
                (self.manifest.list(list), |it: &Entry| is_free(it) && it.level() == 0);
            let mut stretches = entries.split(|it| !is_free_file(it));
            let page = choose_page(entries).map(|some| (some, true));
            let (some, makes_page) = (page.filter(|(some, _)| some.iter().all(is_idle)))
                .or_else(|| Some((stretches.find_map(|it| choose_neighbours(it, full))?, false)))?;
            Some(Merge { list, entries: some.into(), makes_page })
        };
        of_sequences(List::Late)
            .or_else(|| of_neighbours(List::Timely, self.file_rows()))
            .or_else(|| of_neighbours(List::Runs, self.writer.limits.records as u64))
            .or_else(|| of_sequences(List::Exceptions))
    }

    pub fn merge(&self, merge: &Merge) -> Result<()> {
        let names = merge.entries.iter().map(|entry| &entry.name);
        self.try_merge(merge).inspect_err(|error| self.writer.suspect(names.filter(|_| error.is_lasting())))
    }

    fn try_merge(&self, Merge { list, entries, makes_page }: &Merge) -> Result<()> {
        let merged = match list {
            _ if *makes_page => Vec::from_iter(self.write_page(entries)?),
            List::Runs | List::Stragglers => Vec::from_iter(self.merge_runs(Role::Merged, entries)?),
            _ => self.entries_for(*list, index::merge(&self.writer.place, &self.manifest, entries, self)?)?,
        };
        self.replace(*list, entries, &merged).map(drop)
    }
}

/// The oldest entries of a level that has too many.
fn choose_page(entries: &[Entry]) -> Option<&[Entry]> {
    let mut levels = entries.chunk_by(|one, next| one.level() == next.level());
    levels
        .find(|level| level.get(2 * PAGE_ENTRIES - 1).is_some_and(Entry::is_settled))
        .map(|it| &it[..PAGE_ENTRIES])
}

/// Which neighbours to merge. A file of half of `full` is large enough.
///
/// A merge either makes a file that is large enough, or at least doubles the largest of its files. So a change is copied only a few times.
pub fn choose_neighbours(files: &[Entry], full: u64) -> Option<&[Entry]> {
    let enough = full / 2;
    (0..files.len()).find_map(|start| {
        let (mut total, mut largest, mut count) = (0u64, 0, 0);
        for size in files[start..].iter().map(|it| it.extent.records).take_while(|&size| size < enough) {
            (total, largest, count) = (total.saturating_add(size), size.max(largest), count + 1);
            if total >= enough {
                return Some(&files[start..start + count]);
            }
        }
        (count >= FEWEST_TO_MERGE && total >= 2 * largest).then(|| &files[start..start + count])
    })
}

/// The most sequences of which the largest is at most half. One of fewer than `least` rows counts as that many.
fn choose_sequences(mut sequences: Vec<Entry>, least: u64) -> Option<Vec<Entry>> {
    sequences.sort_by_key(|it| Reverse(it.extent.records));
    let size = |it: &Entry| it.extent.records.max(least);
    let is_even = |some: &[Entry]| some.iter().map(size).sum::<u64>() >= 2 * size(&some[0]);
    let starts = sequences.len().saturating_sub(MOST_SEQUENCES)..sequences.len();
    starts.map(|start| &sequences[start..]).find(|some| is_even(some)).map(Vec::from)
}

#[cfg(test)]
mod tests {
    use types::{Slot, UnixTime};

    use super::*;
    use crate::entry::Extent;

    const FULL: u64 = 2_000_000;
    const FILES: u64 = 2_000;

    /// Adds files of one `size`, and merges what `choose` says. Returns how often a change was copied.
    fn grow(
        size: u64,
        choose: impl Fn(&[Entry]) -> Option<Vec<Entry>>,
        check: impl Fn(&[Entry], u64),
    ) -> u64 {
        let entry = |number: u64, records| {
            let extent = Extent { records, ..Extent::at(Slot(1), UnixTime(1)) };
            Entry::new(format!("{number}-{records}"), Role::Index, extent, 0)
        };
        let (mut entries, mut copied) = (Vec::new(), 0);
        for number in 1..=FILES {
            entries.push(entry(number, size));
            while let Some(chosen) = choose(&entries) {
                let (merged, at) = (
                    chosen.iter().map(|it| it.extent.records).sum(),
                    entries.iter().position(|it| chosen.contains(it)),
                );
                assert!(chosen.len() > 1);
                entries.retain(|it| !chosen.contains(it));
                entries.insert(at.unwrap(), entry(number, merged));
                copied += merged;
            }
            check(&entries, number * size);
        }
        copied.div_ceil(size * FILES)
    }

    #[test]
    fn at_any_rate_lookups_have_few_neighbours_and_a_change_is_copied_a_few_times() {
        for size in [1, 300, 20_000, 600_000, FULL] {
            let check = |entries: &[Entry], total| {
                assert!(entries.len() as u64 <= total / (FULL / 2) + 32, "{entries:?}");
                assert!(entries.iter().all(|it| it.extent.records <= FULL));
            };
            assert!(grow(size, |it| choose_neighbours(it, FULL).map(Vec::from), check) <= 8, "{size}");
        }
    }

    #[test]
    fn the_sequences_of_late_changes_and_their_copies_grow_with_the_logarithm() {
        const LEAST: u64 = 1 << 16;
        for size in [LEAST, 600_000, FULL] {
            let check = |entries: &[Entry], total: u64| {
                assert!(entries.len() as u32 <= (total / size).ilog2() + 1, "{entries:?}");
            };
            assert!(grow(size, |it| choose_sequences(it.into(), LEAST), check) <= 7, "{size}");
        }
    }
}
