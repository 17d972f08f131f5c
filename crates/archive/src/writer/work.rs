//! One piece of work: the manifest that it began with, the private files that it writes, and its commit.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use client::feed::Change;

use super::Writer;
use crate::entry::{Entry, Extent, PAGE_ENTRIES, Role, ShardSlots, walk};
use crate::index::Store;
use crate::manifest::{List, Manifest, PRIVATE, to_json};
use crate::table::{self, Table};
use crate::{ArchiveError, Result};

/// How many spans of [`ShardSlots`] the manifest has room for, however long publishing is held up. Each takes about 40 bytes.
const MOST_SHARD_SPANS: usize = 25_000;

static NEVER: AtomicBool = AtomicBool::new(false);

#[derive(Clone)]
pub(super) struct Work<'a> {
    pub writer: &'a Writer,
    pub manifest: Arc<Manifest>,
    /// Once it is set, no more files are written.
    pub is_cancelled: &'a AtomicBool,
}

impl Store for Work<'_> {
    fn file_rows(&self) -> u64 {
        (self.writer.limits.records as u64 / 2).clamp(16, 1 << 20)
    }

    fn generation(&self) -> u32 {
        self.manifest.generation
    }

    /// No file has had it, so whatever is known of a file stays true. It names the only term in which it can be committed.
    fn new_name(&self, ending: &str) -> String {
        format!("{PRIVATE}/{}-{:032x}.{ending}", self.manifest.term, rand::random::<u128>())
    }

    fn store(&self, name: &str, bytes: Bytes) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(ArchiveError::Overtaken);
        }
        Ok(self.writer.place.create_alone(name, &bytes)?)
    }
}

impl<'a> Work<'a> {
    pub fn new(writer: &'a Writer, manifest: Arc<Manifest>) -> Self {
        Self { writer, manifest, is_cancelled: &NEVER }
    }

    /// The next piece of work in the same term.
    pub fn next(&self) -> Result<Self> {
        let manifest = self.writer.head();
        let is_over = manifest.term != self.manifest.term || self.is_cancelled.load(Ordering::Relaxed);
        if is_over { Err(ArchiveError::Overtaken) } else { Ok(Self { manifest, ..*self }) }
    }

    pub fn commit(&self, edit: impl FnMut(&mut Manifest) -> Result<bool>) -> Result<bool> {
        self.writer.commit(self.manifest.term, edit)
    }

    /// Puts `new` in the place of `old`, unless another writer has replaced any of those. The files that its commit leaves unlisted are removed in time.
    /// Without a commit nothing is: the next term's sweep sees whether the new ones are listed.
    pub fn replace(&self, list: List, old: &[Entry], new: &[Entry]) -> Result<bool> {
        self.replace_with(list, old, new, |_, _| {})
    }

    /// The same, but `finish` is first shown each new entry together with the number of the commit.
    pub fn replace_with(
        &self,
        list: List,
        old: &[Entry],
        new: &[Entry],
        finish: impl Fn(&mut Entry, u64),
    ) -> Result<bool> {
        let [before, after] = [self.private_files(old)?, self.private_files(new)?];
        let is_done = self.commit(|manifest| {
            let (number, entries) = (manifest.number, manifest.list_mut(list));
            let (Some(at), count) = (entries.iter().position(|it| old.contains(it)), entries.len()) else {
                return Ok(false);
            };
            entries.retain(|entry| !old.contains(entry));
            let has_all = entries.len() + old.len() == count;
            entries.splice(at..at, new.iter().cloned());
            entries[at..at + new.len()].iter_mut().for_each(|entry| finish(entry, number));
            Ok(has_all)
        })?;
        let unlisted = before.difference(&after).filter(|_| is_done);
        self.writer.superseded.lock().unwrap().extend(unlisted.map(|name| (Instant::now(), name.clone())));
        Ok(is_done)
    }

    /// Those of `entries`, and of all that they list.
    pub fn private_files(&self, entries: &[Entry]) -> Result<HashSet<String>> {
        let files = walk(&self.writer.place, entries).map(|entry| Ok(entry?.private_file().cloned()));
        files.filter_map(Result::transpose).collect()
    }

    /// The file of a run, with the columns that the archive's format has.
    pub fn encode<'c>(&self, changes: impl IntoIterator<Item = &'c Change>) -> bytes::Bytes {
        table::encode(changes, self.writer.head().has_wall())
    }

    /// Writes a run, unless it would be empty.
    pub fn write_run<'c>(
        &self,
        role: Role,
        changes: impl Iterator<Item = &'c Change> + Clone,
    ) -> Result<Option<Entry>> {
        let Some(extent) = Extent::of(changes.clone()) else { return Ok(None) };
        let name = self.new_name("run");
        self.store(&name, self.encode(changes.clone()))?;
        let has_room = self.manifest.recent().len() * self.manifest.tracks.len() < MOST_SHARD_SPANS;
        let shard_slots = (role == Role::Recent && has_room).then(|| ShardSlots::of(changes));
        Ok(Some(Entry { shard_slots, ..Entry::new(name, role, extent, self.generation()) }))
    }

    /// Writes one run with all that still counts of `runs`, which together are no more than one file has.
    pub fn merge_runs(&self, role: Role, runs: &[Entry]) -> Result<Option<Entry>> {
        let (mut left, mut parts) = (self.writer.limits.most_to_read(), Vec::new());
        for run in runs {
            let sieve = self.manifest.sieve(run);
            let mut changes = Table::of(&self.writer.place, run, &sieve)?.read_all(left)?;
            left -= changes.len();
            // Other runs are copies of published ones.
            if run.role == Role::Recent {
                self.set_aside(&changes, &sieve)?;
            }
            changes.retain(|change| sieve.keeps(change));
            parts.push(changes);
        }
        // Changes that are in no index are still looked for here.
        let id_millis = runs.iter().map(|run| run.extent).reduce(Extent::join).and_then(|it| it.id_millis);
        let merged = self.write_run(role, parts.iter().flatten())?;
        Ok(merged.map(|run| Entry { extent: Extent { id_millis, ..run.extent }, ..run }))
    }

    /// Writes a page that lists `entries`, unless there are none.
    pub fn write_page(&self, entries: &[Entry]) -> Result<Option<Entry>> {
        let Some(extent) = entries.iter().map(|entry| entry.extent).reduce(Extent::join) else {
            return Ok(None);
        };
        let (name, level) = (self.new_name("page"), entries.iter().map(Entry::level).fold(0, u8::max) + 1);
        self.store(&name, to_json(&entries))?;
        Ok(Some(Entry::new(name, Role::Page(level), extent, self.generation())))
    }

    /// What stands for new `files` of the index in `list`: themselves, or one entry for all.
    pub fn entries_for(&self, list: List, mut files: Vec<Entry>) -> Result<Vec<Entry>> {
        while list != List::Timely && files.len() > 1 {
            let pages = files.chunks(PAGE_ENTRIES).filter_map(|some| self.write_page(some).transpose());
            files = pages.collect::<Result<_>>()?;
        }
        Ok(files)
    }
}
