//! The archive as one manifest lists it, and lookups by ID in that.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use client::Decision;
use client::feed::{Change, FeedPosition};
use types::{AccountId, Branch, ClusterId, Lineage, RequestId, ShardId, Slot, UnixTime};

use crate::cache::Cache;
use crate::deadline::Deadline;
use crate::entry::{Entry, Extent, Role, Span, Visited, walk};
use crate::index::{self, IndexFile, Key};
use crate::lookup::THREADS;
use crate::manifest::{IdRanges, List, Manifest};
use crate::table::{Filter, MOST_NAMESAKES, Table};
use crate::transactions::NewestFirst;
use crate::{Archive, ArchiveError, Coverage, History, Result};

/// How many keys one thread looks for in one file.
const KEYS_FOR_A_THREAD: usize = 1_024;

/// The archive at one moment.
#[derive(Debug)]
pub struct View<'a> {
    pub(crate) archive: &'a Archive,
    pub(crate) manifest: &'a Manifest,
    pub(crate) deadline: Deadline,
}

/// What the archive has of a shard whose history it is known to have read.
#[derive(Clone, Copy, Debug)]
pub struct Confirmed {
    /// The time of which it has every change of that shard's accounts.
    pub coverage: Coverage,
    /// The branch that vouches for them.
    pub branch: Branch,
    /// Nobody could tell whether the shard still has the changes up to this slot, so no request may be settled with them.
    pub unconfirmed_through: Slot,
}

impl View<'_> {
    /// For each account and ID, the changes that have that ID or name it as their hold, in the feed's order. Exceptions are not among them.
    /// What was archived before there was an index is found only by its own ID.
    pub fn records(&self, wanted: &[(AccountId, RequestId)]) -> Result<Vec<Vec<Change>>> {
        let mut records = self.records_with_deliveries(wanted)?;
        // A transfer's ID is its payer's, and the payee may use the same for a request of its own.
        records.iter_mut().for_each(|record| record.retain(|change| change.kind != types::Kind::DELIVER));
        Ok(records)
    }

    /// The same with the transfers that each account has received under that ID.
    pub(crate) fn records_with_deliveries(
        &self,
        wanted: &[(AccountId, RequestId)],
    ) -> Result<Vec<Vec<Change>>> {
        let mut order: Vec<(Key, usize)> =
            wanted.iter().map(|&(account, id)| Key::of(account, id)).zip(0..).collect();
        order.sort_unstable();
        let (keys, indexes): (Vec<Key>, Vec<usize>) = order.into_iter().unzip();
        let find = |(file, range): &(Entry, Range<usize>)| {
            self.find(file, &keys[range.clone()], &indexes[range.clone()], wanted)
        };
        let mut records = vec![Vec::new(); wanted.len()];
        for (index, change) in self.archive.in_parallel(&self.files_for(&keys)?, find)?.into_iter().flatten()
        {
            records[index].push(change);
        }
        for record in &mut records {
            // The index and a run with an earlier format's changes may both have it. Only the index has a reversal's hold.
            record.sort_by_key(|change: &Change| (change.position, change.hold.is_none()));
            record.dedup_by_key(|change| change.position);
        }
        Ok(records)
    }

    /// What became of a request, in an answer that says that it has this `coverage`.
    pub fn history(&self, account: AccountId, id: RequestId, coverage: Coverage) -> Result<History> {
        Ok(History::of(id, self.records(&[(account, id)])?.concat(), coverage))
    }

    /// The time of which the archive has every change of every shard.
    pub fn coverage(&self) -> Result<Coverage> {
        self.manifest.coverage(&self.manifest.tracks)
    }

    /// The earliest ledger time that any shard had while another's was `time`. They differ while a gap in time is open on only some.
    pub fn earliest_beside(&self, time: UnixTime) -> UnixTime {
        let open = self.manifest.tracks.iter().filter_map(|track| Some(track.clock_gap?.first));
        open.chain(self.manifest.clock_gaps.gap_at(time).map(|gap| gap.first)).fold(time, UnixTime::min)
    }

    /// When `change` was truly decided, which is what it is settled by. That is no earlier than its ledger time.
    pub fn date_of(&self, change: &Change) -> UnixTime {
        self.manifest.date_of(change)
    }

    /// Which IDs from over a minute after this time were decided `before` it. Only the files of the index that may have some are read.
    pub(crate) fn early_ids(&self, before: UnixTime) -> Result<IdRanges> {
        let (mut found, mut visited) = (IdRanges::default(), Visited::default());
        let Some(possible) = self.manifest.possible_early_ids(before) else { return Ok(found) };
        let mut left = [&self.manifest.timely[..], &self.manifest.late].concat();
        while let Some(entry) = left.pop() {
            let Extent { times, id_millis, .. } = entry.extent;
            if times.0 >= before || id_millis.is_none_or(|it| !it.overlaps(possible)) {
                continue;
            }
            if entry.level() > 0 {
                left.extend_from_slice(&self.read_page(&entry, &mut visited)?);
                continue;
            }
            IndexFile::open(&self.archive.place, &entry)?.for_each(|change| {
                let millis = change.id.millis();
                if change.time < before && possible.contains(millis) && !found.contains(millis) {
                    found.add(Span(millis, millis));
                }
            })?;
        }
        Ok(found)
    }

    /// Nobody could tell whether every shard still has the changes up to this slot.
    pub fn unconfirmed_through(&self) -> Slot {
        self.manifest.tracks.iter().map(|track| track.unconfirmed_through).max().unwrap_or_default()
    }

    /// Fails unless the archive has the history of the shard that gave this answer to [`Lineage::request`].
    pub fn confirm(&self, lineage: &Decision) -> Result<Confirmed> {
        let shard = FeedPosition::from(lineage.position).shard();
        self.confirm_shard(
            shard,
            &Lineage::decode(&lineage.payload).or(Err(ArchiveError::Unconfirmed(shard)))?,
        )
    }

    /// The same for a shard that has said which lineage is `theirs`.
    pub fn confirm_shard(&self, shard: ShardId, theirs: &Lineage) -> Result<Confirmed> {
        let track = *self.manifest.track(shard).ok_or(ArchiveError::Unconfirmed(shard))?;
        let branch = track.lineage.at(track.slot).filter(|&it| theirs.has(it));
        Ok(Confirmed {
            branch: branch.ok_or(ArchiveError::Unconfirmed(shard))?,
            coverage: self.manifest.coverage(&[track])?,
            unconfirmed_through: track.unconfirmed_through,
        })
    }

    /// Shows `take` each exception and each resolution once, in no order. It reads nothing else.
    pub fn for_each_exception(&self, mut take: impl FnMut(&Change)) -> Result<()> {
        for file in walk(&self.archive.place, &self.manifest.exceptions) {
            let file = file?;
            if file.role == Role::Index && !self.manifest.has_expired(&file) {
                let sieve = self.manifest.sieve(&file);
                IndexFile::open(&self.archive.place, &file)?.for_each(|change| {
                    if sieve.keeps(&change) {
                        take(&change);
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Shows `take` each change of these `times` once, in no order.
    pub fn for_each_change(&self, times: Range<UnixTime>, mut take: impl FnMut(&Change)) -> Result<()> {
        // The newest runs are those that a writer will soon replace.
        for run in NewestFirst::new(self, |it: &Extent| it.times.0 < times.end && times.start <= it.times.1) {
            self.for_each_in(&run?, |change| times.contains(&change.time), &mut take)?;
        }
        Ok(())
    }

    /// Has `note` sum up the changes of these `slots`, each once. It reads several files at once, each into a sum of its own, and gives
    /// those to `take`, newest first, with about how many changes are left.
    pub fn fold_changes<T: Default + Send>(
        &self,
        slots: RangeInclusive<Slot>,
        note: impl Fn(&mut T, &Change) + Sync,
        mut take: impl FnMut(T, u64),
    ) -> Result<()> {
        let is_wanted = |it: &Extent| it.slots.overlaps(Span(*slots.start(), *slots.end()));
        let runs: Vec<_> = NewestFirst::new(self, is_wanted).collect::<Result<_>>()?;
        let fold = |run: &Entry| {
            let (mut sum, is_kept) = (T::default(), |it: &Change| slots.contains(&it.position.slot));
            self.for_each_in(run, is_kept, |change| note(&mut sum, change)).map(|()| sum)
        };
        let mut left = runs.iter().map(|run| run.extent.records).fold(0, u64::saturating_add);
        for wave in runs.chunks(THREADS) {
            for (run, sum) in wave.iter().zip(self.archive.in_parallel(wave, fold)?) {
                left = left.saturating_sub(run.extent.records);
                take(sum, left);
            }
        }
        Ok(())
    }

    pub(crate) fn for_each_in(
        &self,
        run: &Entry,
        is_wanted: impl Fn(&Change) -> bool,
        mut take: impl FnMut(&Change),
    ) -> Result<()> {
        let sieve = self.manifest.sieve(run);
        Table::of(&self.archive.place, run, &sieve)?.for_each(|change| {
            if is_wanted(&change) && sieve.keeps(&change) {
                take(&change);
            }
        })
    }

    /// No change from this `time` on has an earlier slot.
    pub fn first_slot_from(&self, time: UnixTime) -> Result<Slot> {
        let mut runs = NewestFirst::new(self, |it: &Extent| time <= it.times.1);
        runs.try_fold(Slot::NEVER, |first, run| Ok(run?.extent.slots.0.min(first)))
    }

    /// The slot up to which it follows the history of `cluster`, if that is its own or one that this was restored from.
    pub fn reach_in(&self, cluster: ClusterId) -> Option<Slot> {
        self.manifest.reach_in(cluster)
    }

    /// Each file that may have some of `keys`, which are sorted, and which of them.
    pub(crate) fn files_for(&self, keys: &[Key]) -> Result<Vec<(Entry, Range<usize>)>> {
        let (mut files, mut pages, mut visited) = (Vec::new(), Vec::new(), Visited::default());
        let mut sort = |entries: &[Entry], pages: &mut Vec<Entry>| {
            for entry in entries.iter().filter(|entry| !self.manifest.has_expired(entry)) {
                let Some(span) = entry.extent.id_millis else { continue };
                let start = keys.partition_point(|key| key.millis() < span.0);
                let end = keys.partition_point(|key| key.millis() <= span.1);
                if entry.level() == 0 {
                    let starts = (start..end).step_by(KEYS_FOR_A_THREAD);
                    files.extend(
                        starts.map(|start| (entry.clone(), start..end.min(start + KEYS_FOR_A_THREAD))),
                    );
                } else if start < end {
                    pages.push(entry.clone());
                }
            }
        };
        for list in [List::Timely, List::Late, List::Runs, List::Stragglers] {
            sort(self.manifest.list(list), &mut pages);
        }
        while let Some(page) = pages.pop() {
            sort(&self.read_page(&page, &mut visited)?, &mut pages);
        }
        Ok(files)
    }

    /// What `file` has of those among `wanted` that have these `indexes` and `keys`, each with its index.
    fn find(
        &self,
        file: &Entry,
        keys: &[Key],
        indexes: &[usize],
        wanted: &[(AccountId, RequestId)],
    ) -> Result<Vec<(usize, Change)>> {
        let (sieve, mut found) = (self.manifest.sieve(file), Vec::new());
        if file.role != Role::Index {
            for &index in indexes {
                let (account, id) = wanted[index];
                let changes = self.find_in_run(file, account, &Filter::Id(id))?.into_iter();
                found.extend(
                    changes.filter(|it| sieve.keeps(it) && index::is_recorded(it)).map(|it| (index, it)),
                );
            }
            return Ok(found);
        }
        self.read_index(file, |opened| {
            found.clear();
            let mut read = 0;
            opened.find(keys, &sieve, self.deadline, |first, change| {
                let same_key =
                    indexes[first..].iter().zip(&keys[first..]).take_while(|it| *it.1 == keys[first]);
                let takers = same_key.map(|it| *it.0).filter(|&index| {
                    wanted[index].0 == change.account
                        && index::ids_of(&change).any(|id| id == wanted[index].1)
                });
                found.extend(takers.map(|index| (index, change.clone())));
                read += 1;
                if read > MOST_NAMESAKES + 64 * keys.len() { Err(ArchiveError::TooMany) } else { Ok(()) }
            })
        })?;
        Ok(found)
    }

    pub(crate) fn read_index<T>(&self, file: &Entry, read: impl FnMut(&IndexFile) -> Result<T>) -> Result<T> {
        let open = || IndexFile::open(&self.archive.place, file).map(|it| (it.memory_bytes(), it));
        with_open(&self.archive.index_files, file, open, read)
    }

    pub(crate) fn find_in_run(
        &self,
        run: &Entry,
        account: AccountId,
        filter: &Filter,
    ) -> Result<Vec<Change>> {
        let open =
            || Table::of(&self.archive.place, run, &self.manifest.sieve(run)).map(|it| (it.tail_bytes(), it));
        with_open(&self.archive.tables, run, open, |table| table.find(account, filter, self.deadline))
    }

    pub(crate) fn read_page(&self, page: &Entry, visited: &mut Visited) -> Result<Arc<Vec<Entry>>> {
        self.deadline.check().and_then(|()| visited.enter(page))?;
        let read = || page.read_page(&self.archive.place).map(|it| (it.len() * 2 * size_of::<Entry>(), it));
        self.archive.pages.get(page, read)
    }
}

/// Has `read` read the file of `entry`. That is opened again if it has been replaced since it was last, as by a repair or by a copy that was put back.
fn with_open<F, T>(
    cache: &Cache<F>,
    entry: &Entry,
    open: impl Fn() -> Result<(usize, F)>,
    mut read: impl FnMut(&F) -> Result<T>,
) -> Result<T> {
    match read(&*cache.get(entry, &open)?) {
        Err(ArchiveError::Missing(_)) => {
            cache.forget(&entry.name);
            read(&*cache.get(entry, &open)?)
        }
        found => found,
    }
}
