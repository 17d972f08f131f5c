//! Writing a missing or damaged file again from the feed.
//!
//! The runs have each change once, and so has the index. So what some broken files had is what the feed has in their slots, less what the other files
//! of their kind have there. An unpublished run names its slots of each shard, as the files before it may be taken away.
//! No track moves, and lookups never see less than before. The replacement takes the broken files' place in one commit,
//! and those stay until a later term's sweep.
//!
//! Whoever cannot read a file only makes it a *suspect*, and goes on with other work, since reading the feed may mean waiting for a shard.

use std::collections::{BTreeSet, HashMap};
use std::slice;

use client::feed::{Change, FeedPosition};
use types::{ShardId, Slot, UnixTime};

use super::Writer;
use super::batch::day_of;
use super::work::Work;
use crate::entry::{Entry, Extent, Role, Span, walk};
use crate::index::{self, IndexFile, Key};
use crate::manifest::{List, Manifest};
use crate::table::Table;
use crate::{ArchiveError, Result, published};

const INDEX: &[List] = &[List::Timely, List::Late, List::Exceptions];
/// How many broken files an archiver names in the manifest.
const MOST_NAMED: usize = 8;

/// Where changes can be read a second time.
pub(super) trait Reread {
    /// Gives `take` the changes of `shard` in these `slots`, in order. Returns false if it no longer has them all, in the history that `manifest` follows.
    fn reread(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        slots: Span<Slot>,
        take: &mut dyn FnMut(Vec<Change>) -> Result<()>,
    ) -> Result<bool>;
}

/// Entries that are written again together, each with its list.
type Group = Vec<(List, Entry)>;

/// A change in a run, or one of its rows in the index.
type Item<'a> = (Option<Key>, &'a Change);

/// What tells one from all others.
type ItemId = (FeedPosition, Option<Key>);

impl Writer {
    /// Has the entries with these `names` looked at.
    pub(super) fn suspect<'a>(&self, names: impl IntoIterator<Item = &'a String>) {
        self.suspects.lock().unwrap().extend(names.into_iter().cloned());
    }

    pub(super) fn suspects(&self, entry: &Entry) -> bool {
        self.suspects.lock().unwrap().iter().any(|name| entry.is_called(name))
    }

    /// Whether an unpublished run is a suspect, so that nothing can be published.
    pub(super) fn is_held_up(&self, manifest: &Manifest) -> bool {
        manifest.runs.iter().any(|run| !run.is_settled() && self.suspects(run))
    }

    /// Whether `error` is only that some file stays broken which archiving and publishing can do without.
    pub(super) fn can_go_on_after(&self, error: &ArchiveError) -> bool {
        error.file().is_some() && !self.is_held_up(&self.head())
    }

    /// Has the file written again that a reader's `error` calls missing or damaged, if it does.
    pub fn look_into(&self, error: &ArchiveError) {
        let Some(name) = error.file() else { return };
        let has_it = |entry: &&Entry| {
            walk(&self.place, slice::from_ref(entry))
                .any(|it| it.map_or_else(|error| error.file() == Some(name), |it| it.is_called(name)))
        };
        self.suspect(self.glance().unwrap_or_else(|_| self.head()).entries().find(has_it).map(|it| &it.name));
    }

    /// Its next commit tells operators of these.
    fn note_broken(&self, broken: &[(Entry, ArchiveError)]) {
        let names = broken.iter().filter_map(|(_, error)| error.file());
        *self.broken.lock().unwrap() = names.take(MOST_NAMED).cloned().collect();
    }

    /// Mends each suspect that is broken, as far as the `feed` allows, and logs the rest. It fails if queries need one of those.
    ///
    /// With `accepts_gap`, an unpublished run that the feed no longer has is given up.
    pub(super) fn mend(&self, feed: &impl Reread, accepts_gap: bool) -> Result<()> {
        let mut examined = BTreeSet::new();
        loop {
            examined.extend(self.suspects.lock().unwrap().clone());
            let left = self.insist(|work| work.mend_suspects(feed))?;
            // Reading their neighbours may have shown more.
            if !self.suspects.lock().unwrap().is_subset(&examined) {
                continue;
            }
            let mut ending = Ok(());
            for (entry, error) in left {
                if accepts_gap && !entry.is_settled() {
                    self.insist(|work| work.give_up(&entry, feed))?;
                } else if matches!(entry.role, Role::Recent | Role::Published) {
                    ending = ending.and(Err(error));
                } else {
                    tracing::error!("the feed cannot replace a file, and lookups that need it fail: {error}");
                }
            }
            return ending;
        }
    }
}

impl Work<'_> {
    /// Returns the entries that stay broken, and how they are.
    fn mend_suspects(&self, feed: &impl Reread) -> Result<Vec<(Entry, ArchiveError)>> {
        let (mut cleared, mut broken) = (self.writer.suspects.lock().unwrap().clone(), Vec::new());
        for entry in self.manifest.entries().filter(|it| self.writer.suspects(it)) {
            match self.examine(entry) {
                // Published files may be taken away.
                Err(ArchiveError::Missing(_)) if entry.private_file().is_none() => {}
                Err(error) if error.is_lasting() => {
                    cleared.retain(|name| !entry.is_called(name));
                    broken.push((entry.clone(), error));
                }
                examined => examined?,
            }
        }
        // The manifest has no entry for a published file that has a merged copy, or is in a page.
        for file in cleared.clone().into_iter().filter_map(published::parse) {
            let read = Table::open(&self.writer.place, &file.name)
                .and_then(|table| table.map_or(Ok(()), |it| it.for_each(drop)));
            match read {
                Err(ArchiveError::Missing(_)) => {}
                Err(error) if error.is_lasting() => {
                    cleared.remove(&file.name);
                    let extent = Extent::at(file.first, UnixTime(0));
                    broken.push((Entry::new(file.name, Role::Published, extent, file.generation), error));
                }
                read => read?,
            }
        }
        self.writer.suspects.lock().unwrap().retain(|name| !cleared.contains(name));
        self.writer.note_broken(&broken);
        for group in self.groups(|entry| broken.iter().any(|it| it.0 == *entry)) {
            let work = self.next()?;
            let is_listed =
                |manifest: &Manifest| group.iter().all(|(list, it)| manifest.list(*list).contains(it));
            if is_listed(&work.manifest) && work.rewrite(&group, feed)? {
                for (entry, error) in
                    broken.extract_if(.., |it| group.iter().any(|(_, entry)| *entry == it.0))
                {
                    tracing::warn!(
                        "{} is written again from the feed, as it was missing or damaged",
                        error.file().unwrap_or(&entry.name)
                    );
                    self.writer.suspects.lock().unwrap().retain(|name| !entry.is_called(name));
                }
            } else if !is_listed(&*self.writer.refresh()?) {
                return Err(ArchiveError::Overtaken);
            }
        }
        self.writer.note_broken(&broken);
        Ok(broken)
    }

    fn examine(&self, entry: &Entry) -> Result<()> {
        let place = &self.writer.place;
        if self.manifest.runs.contains(entry) && entry.level() > 0 {
            // It may list days of published files, which need not be there.
            return walk(place, slice::from_ref(entry)).try_for_each(|listed| listed.map(drop));
        }
        if entry.staged_as.is_some()
            && let Some(published) = Table::open(place, &entry.name)?
        {
            published.for_each(drop)?;
        }
        self.for_each_item(entry, entry.extent.slots, |_| {})
    }

    /// Shows `take` all that still counts of the files of `entry` that reach into `slots`.
    fn for_each_item(&self, entry: &Entry, slots: Span<Slot>, mut take: impl FnMut(ItemId)) -> Result<()> {
        let place = &self.writer.place;
        let is_wanted = |it: &Entry| {
            it.extent.slots.overlaps(slots) && !(it.is_settled() && self.manifest.has_expired(it))
        };
        for file in walk(place, if is_wanted(entry) { slice::from_ref(entry) } else { &[] }) {
            let file = file?;
            let sieve = self.manifest.sieve(&file);
            let mut sift =
                |key, change: Change| _ = sieve.keeps(&change).then(|| take((change.position, key)));
            match file.role {
                _ if !is_wanted(&file) => {}
                Role::Page(_) => {}
                Role::Index => IndexFile::open(place, &file)?.for_each_row(|key, it| sift(Some(key), it))?,
                _ => Table::of(place, &file, &sieve)?.for_each(|it| sift(None, it))?,
            }
        }
        Ok(())
    }

    /// A published file keeps its name, so it is written alone. Each shard's recent changes must stay in order, so sound runs between broken ones go with them.
    fn groups(&self, is_broken: impl Fn(&Entry) -> bool) -> Vec<Group> {
        let (runs, recent) = (&self.manifest.runs, self.manifest.recent());
        let of_runs = |run: &Entry| (List::Runs, run.clone());
        let older = runs[..runs.len() - recent.len()].iter().filter(|it| is_broken(it)).map(of_runs);
        let (published, copies): (Group, Group) = older.partition(|(_, run)| run.role == Role::Published);
        let ends = recent.iter().position(&is_broken).zip(recent.iter().rposition(&is_broken));
        let recent = ends.iter().flat_map(|&(first, last)| &recent[first..=last]).map(of_runs).collect();
        let index = self
            .entries_of(INDEX)
            .filter(|(_, it)| is_broken(it))
            .map(|(list, it)| (list, it.clone()))
            .collect();
        published
            .into_iter()
            .map(|it| vec![it])
            .chain([copies, recent, index])
            .filter(|it| !it.is_empty())
            .collect()
    }

    fn entries_of(&self, lists: &'static [List]) -> impl Iterator<Item = (List, &Entry)> {
        lists.iter().flat_map(|&list| self.manifest.list(list).iter().map(move |entry| (list, entry)))
    }

    /// Returns whether it could.
    fn rewrite(&self, group: &Group, feed: &impl Reread) -> Result<bool> {
        let ((list, first), mut new, mut whole) = (&group[0], Group::new(), Vec::new());
        let mut described = group.clone();
        for (_, run) in described.iter_mut().filter(|(_, it)| !it.is_settled() && it.shard_slots.is_none()) {
            run.shard_slots = match self.salvage_slots(run, feed) {
                // The silent shard may have had nothing in it.
                Err(ArchiveError::Feed(_)) => None,
                slots => slots?,
            };
        }
        let is_found = self.find_contents(&described, feed, extent_of(group).records, |items| {
            let changes = items.iter().map(|&(_, change)| change);
            if *list != List::Runs {
                let newest = changes.map(|change| change.wall).max().unwrap_or_default();
                let rows = items.iter().filter_map(|&(key, change)| Some((key?, change)));
                for (list, files) in index::write_rows(self, rows, newest)? {
                    new.extend(self.entries_for(list, files)?.into_iter().map(|entry| (list, entry)));
                }
            } else if first.role == Role::Published {
                whole.extend(changes.cloned());
            } else {
                let role = if first.role == Role::Recent { Role::Recent } else { Role::Merged };
                let id_millis = extent_of(group).id_millis;
                for day in items.chunk_by(|one, next| day_of(one.1) == day_of(next.1)) {
                    let run = self.write_run(role, day.iter().map(|&(_, change)| change))?;
                    new.extend(run.map(|run| {
                        (List::Runs, Entry { extent: Extent { id_millis, ..run.extent }, ..run })
                    }));
                }
            }
            Ok(())
        })?;
        match first.role {
            _ if !is_found => Ok(false),
            Role::Published => self.write_in_place(first, &whole).map(|()| true),
            _ => self.commit(|manifest| Ok(exchange(manifest, group, &new))),
        }
    }

    /// Gives `take` what `group` had, a part at a time, but no more than `most` in all. Returns whether that was surely all of it, and nothing else.
    fn find_contents(
        &self,
        group: &Group,
        feed: &impl Reread,
        most: u64,
        mut take: impl FnMut(&[Item]) -> Result<()>,
    ) -> Result<bool> {
        let (manifest, Extent { records, slots, .. }) = (&*self.manifest, extent_of(group));
        let (mut window, mut found, mut may_exceed, mut may_lack, mut silent) =
            (Vec::new(), 0, false, false, None);
        let mut flush = |window: &mut Vec<Change>| {
            let (items, is_exact) = self.not_in_others(group, window)?;
            (found, may_exceed) = (found + items.len() as u64, may_exceed || !is_exact);
            if found <= most {
                take(&items)?;
            }
            window.clear();
            Ok(())
        };
        for (shard, slots) in self.archived_within(slots) {
            let mut gather = |changes: Vec<Change>| {
                window.extend(changes.into_iter().filter(|change| change.time >= manifest.horizon));
                if window.len() >= self.writer.limits.records / 2 { flush(&mut window) } else { Ok(()) }
            };
            match feed.reread(manifest, shard, slots, &mut gather) {
                Err(error @ ArchiveError::Feed(_)) => (may_lack, silent) = (true, Some(error)),
                has_all => may_lack |= !has_all?,
            }
        }
        flush(&mut window)?;
        may_lack |= manifest.origins.last().is_some_and(|origin| slots.0 <= origin.slot);
        // The manifest says how many there were. That settles a doubt in one direction, unless a loss or expiry has taken some since.
        let is_found = match group.iter().all(|(_, entry)| manifest.keeps_all_of(entry)) {
            true => found == records && !(may_exceed && may_lack),
            false => found <= records && !may_exceed && !may_lack,
        };
        silent.filter(|_| !is_found).map_or(Ok(is_found), Err)
    }

    /// Each shard of which the archive has some of these `slots`, and which those are.
    pub(super) fn archived_within(&self, slots: Span<Slot>) -> impl Iterator<Item = (ShardId, Span<Slot>)> {
        let spans = self.manifest.shards_and_tracks().map(move |(shard, track)| {
            (shard, Span(slots.0.max(self.manifest.born_after(shard).next()), slots.1.min(track.slot)))
        });
        spans.filter(|(_, Span(first, last))| first <= last)
    }

    /// What no file outside `group` has of `changes`, and whether all of those could be read.
    fn not_in_others<'c>(&self, group: &Group, changes: &'c [Change]) -> Result<(Vec<Item<'c>>, bool)> {
        let Some(Extent { slots, .. }) = Extent::of(changes) else { return Ok((Vec::new(), true)) };
        let own = group.iter().map(|(_, run)| Some((run.shard_slots.as_ref()?, self.manifest.sieve(run))));
        if let Some(own) = own.collect::<Option<Vec<_>>>() {
            let is_own =
                |it: &&Change| own.iter().any(|(slots, sieve)| slots.contains(it) && sieve.keeps(it));
            return Ok((changes.iter().filter(is_own).map(|it| (None, it)).collect(), true));
        }
        let (lists, mut items): (&[List], Vec<_>) = match group[0].0 {
            List::Runs => (&[List::Runs], changes.iter().map(|it| (None, it)).collect()),
            _ => (INDEX, changes.iter().flat_map(index::rows_of).map(|(key, it)| (Some(key), it)).collect()),
        };
        let mut is_elsewhere: HashMap<ItemId, bool> =
            items.iter().map(|&(key, it)| ((it.position, key), false)).collect();
        let mut is_exact = true;
        for (_, other) in self.entries_of(lists).filter(|(_, it)| group.iter().all(|(_, own)| own != *it)) {
            match self
                .for_each_item(other, slots, |item| _ = is_elsewhere.entry(item).and_modify(|it| *it = true))
            {
                Err(error) if error.is_lasting() => {
                    tracing::warn!("writing {} again may need another file: {error}", group[0].1.name);
                    self.writer.suspect([&other.name]);
                    is_exact = false;
                }
                read => read?,
            }
        }
        items.retain(|&(key, change)| !is_elsewhere[&(change.position, key)]);
        Ok((items, is_exact))
    }

    /// A frozen writer may still publish `run` under its name, so a new one could publish its `changes` twice.
    fn write_in_place(&self, run: &Entry, changes: &[Change]) -> Result<()> {
        let (place, bytes) = (&self.writer.place, self.encode(changes));
        run.staged_as.iter().try_for_each(|staged| place.write(staged, &bytes))?;
        if place.read_within(&run.name, 0)?.is_some() {
            place.write(&run.name, &bytes)?;
            // If this writer was frozen, it may have put back what a loss or expiry had taken out.
            if self.writer.refresh()?.has_expired(run) {
                place.remove(&run.name)?;
            }
            self.writer.insist(|work| work.sift_named(&run.name))?;
        }
        Ok(())
    }

    /// The feed may still have its changes, mixed with those of a file that was taken away. They are kept for whoever has that file.
    fn give_up(&self, run: &Entry, feed: &impl Reread) -> Result<()> {
        let group = vec![(List::Runs, run.clone())];
        self.find_contents(&group, feed, u64::MAX, |items| {
            if let Some(name) = self.keep_apart(items.iter().map(|&(_, change)| change), "unpublished")? {
                tracing::warn!("{name} has {} changes that may have been in {}", items.len(), run.name);
            }
            Ok(())
        })?;
        let after = UnixTime(run.extent.times.1.0.saturating_add(1));
        let is_done = self.commit(|manifest| {
            manifest
                .tracks
                .iter_mut()
                .for_each(|it| it.gapless_since = it.gapless_since.map(|it| it.max(after)));
            manifest.term += 1;
            Ok(exchange(manifest, &group, &Group::new()))
        })?;
        if is_done {
            let Extent { records, slots: Span(first, last), .. } = run.extent;
            tracing::warn!(
                "the archive lacks the {records} changes of {}, from slot {first} to {last}",
                run.name
            );
        }
        Ok(())
    }
}

fn extent_of(group: &Group) -> Extent {
    group.iter().map(|(_, entry)| entry.extent).reduce(Extent::join).expect("no group is empty")
}

/// Puts `new` in the place of `old`. Returns whether all of those were there.
fn exchange(manifest: &mut Manifest, old: &Group, new: &Group) -> bool {
    let has_all = old.iter().all(|(list, entry)| manifest.list(*list).contains(entry));
    for list in List::ALL {
        let (entries, is_old) =
            (manifest.list_mut(list), |entry: &Entry| old.iter().any(|it| it.1 == *entry));
        let at = entries.iter().position(is_old).unwrap_or(entries.len());
        entries.retain(|entry| !is_old(entry));
        entries.splice(at..at, new.iter().filter(|it| it.0 == list).map(|it| it.1.clone()));
    }
    has_all
}
