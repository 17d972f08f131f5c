//! The files that queries read: publishing them, and taking out of them what the cluster has given up.
//!
//! A commit first gives a private run its published name. The run is then copied there and read back, a second commit says so, and only then does
//! the private one go. Any writer may do the copying, any number of times: the name is fixed, and so are the bytes.
//!
//! A repair replaces a file under its own name, and leaves it there even if nothing is left of it. So a frozen writer's copy, when it comes at last,
//! finds the name taken.

use client::feed::Change;
use place::Creation;
use types::UnixTime;

use super::Limits;
use super::merges::choose_neighbours;
use super::work::Work;
use crate::entry::{Entry, Role};
use crate::error::damaged;
use crate::manifest::{List, Manifest, Sieve};
use crate::published::{self, Published, day_of, folder_of};
use crate::table::{self, Table};
use crate::{ArchiveError, Result, digests, notice};

/// No writer makes a larger file.
const MOST_FILE_BYTES: u64 = 1 << 30;

/// What takes the place of a damaged file that may have lost changes. No query gets past it.
const PLACEHOLDER: &str = "This file was damaged, so the changes that the cluster has given up could not be taken out. It is now in lost/.\n\
                           Put a sound copy here, and run `clockwork archive --until-now`. Without one, remove this file.\n";

impl Work<'_> {
    /// Takes one step toward publishing what is due. Returns whether there was one.
    ///
    /// Nothing is published past a run that may be broken, as a query would find a gap. The runs after it are still merged, so that archiving can go on.
    pub fn publish_next(&self) -> Result<bool> {
        let (recent, limits) = (self.manifest.recent(), self.writer.limits);
        let is_held_up = self.writer.is_held_up(&self.manifest);
        let step = || {
            let (count, is_due) = next_file(&self.manifest, limits);
            if !is_held_up && self.copy_staged()? {
                return Ok(true);
            }
            if !is_held_up && is_due {
                return self.name_file(&recent[..count]).map(|_| true);
            }
            // A page of transactions reads every recent run.
            let is_same_day =
                |one: &Entry, next: &Entry| day_of(one.extent.times.0) == day_of(next.extent.times.0);
            let sound = recent.rsplit(|run| self.writer.suspects(run)).next().unwrap_or_default();
            let small =
                sound.chunk_by(is_same_day).find_map(|day| choose_neighbours(day, limits.records as u64));
            let Some(small) = small else { return Ok(false) };
            self.merge_recent(small, |merged| self.replace(List::Runs, small, merged.as_slice()))
                .map(|_| true)
        };
        step().or_else(|error| if self.suspect_run(&error) { Ok(true) } else { Err(error) })
    }

    /// Returns whether `error` is about an unpublished run that was no suspect yet.
    fn suspect_run(&self, error: &ArchiveError) -> bool {
        let is_meant =
            |run: &&Entry| !run.is_settled() && error.file().is_some_and(|name| run.is_called(name));
        let run = self.manifest.runs.iter().find(is_meant).filter(|run| !self.writer.suspects(run));
        run.map(|run| self.writer.suspect([&run.name])).is_some()
    }

    /// Publishes all that had been committed when this work began.
    pub fn publish_all(&self) -> Result<()> {
        let mut left = self.manifest.recent().len();
        loop {
            let work = self.next()?;
            let suspect = |error: &ArchiveError| _ = work.suspect_run(error);
            if work.copy_staged().inspect_err(suspect)? {
                continue;
            }
            let (count, _) = next_file(&work.manifest, self.writer.limits);
            if count == 0 || left == 0 {
                return Ok(());
            }
            if work.name_file(&work.manifest.recent()[..count]).inspect_err(suspect)? {
                left = left.saturating_sub(count);
            }
        }
    }

    /// Has one published run take the place of the first `recent` ones. Returns false if another writer has seen to them.
    fn name_file(&self, recent: &[Entry]) -> Result<bool> {
        let stage = |run: Option<Entry>| {
            self.replace_with(List::Runs, recent, run.as_slice(), |run, commit| {
                let name = published::name_of(&run.extent, self.manifest.generation, commit);
                (run.role, run.staged_as) = (Role::Published, Some(std::mem::replace(&mut run.name, name)));
            })
        };
        match recent {
            [run] if self.manifest.sieve(run).keeps_all() => stage(Some(run.clone())),
            _ => self.merge_recent(recent, stage),
        }
    }

    fn merge_recent(
        &self,
        recent: &[Entry],
        commit: impl FnOnce(Option<Entry>) -> Result<bool>,
    ) -> Result<bool> {
        match self.merge_runs(Role::Recent, recent) {
            Ok(merged) => commit(merged),
            Err(ArchiveError::Missing(_)) if !self.still_lists(recent)? => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn still_lists(&self, runs: &[Entry]) -> Result<bool> {
        let latest = self.writer.refresh()?;
        Ok(runs.iter().all(|run| latest.runs.contains(run)))
    }

    /// Copies the run that has been given a name, if there is one. Files appear in the order of the list, so a query never finds a gap in a shard.
    fn copy_staged(&self) -> Result<bool> {
        let mut runs = self.manifest.runs.iter();
        let Some((run, staged)) = runs.find_map(|run| Some((run, run.staged_as.as_ref()?))) else {
            return Ok(false);
        };
        let (place, listed) = (&self.writer.place, std::slice::from_ref(run));
        if !notice::posted(place)?.is_empty() {
            notice::spread(place, [folder_of(&run.name).to_owned()])?;
        }
        // Query engines check no checksum.
        let bytes = place.read(staged)?;
        bytes.iter().try_for_each(table::check_file).map_err(damaged(staged))?;
        match bytes.as_ref().map(|bytes| place.create(&run.name, bytes)).transpose()? {
            Some(Creation::Made) => {}
            _ if !self.still_lists(listed)? => return Ok(true),
            Some(Creation::Taken) => return Err(ArchiveError::Replaced(run.name.clone())),
            // The earlier formats renamed it, and may have been killed just afterward.
            None if run.generation.is_none() => {}
            None => drop(Table::of(place, run, &Sieve::default())?),
        }
        match bytes {
            Some(bytes) => digests::record(place, &run.name, &bytes)?,
            None => self.record_digest(&run.name)?,
        }
        let settled = Entry { staged_as: None, shard_slots: None, ..run.clone() };
        let replaced = self.replace(List::Runs, listed, &[settled]);
        // Only expiry frees a name, which it may have done while this writer was frozen.
        if !matches!(replaced, Ok(true)) && self.writer.refresh()?.has_expired(run) {
            place.remove(&run.name)?;
        }
        replaced.map(|_| true)
    }

    /// Checks each published file that has no digest, as an earlier release wrote it, and gives it one.
    pub fn record_missing_digests(&self) -> Result<()> {
        let place = &self.writer.place;
        let (files, recorded) = (published::list(place)?, digests::files(place)?);
        for Published { name, .. } in files.iter().filter(|file| !recorded.contains(&file.name)) {
            match self.next()?.record_digest(name) {
                Err(error) if error.is_lasting() => self.writer.suspect([name]),
                recorded => recorded?,
            }
        }
        Ok(())
    }

    fn record_digest(&self, name: &str) -> Result<()> {
        let place = &self.writer.place;
        let Some(bytes) = place.read_within(name, MOST_FILE_BYTES)? else { return Ok(()) };
        digests::record(
            place,
            name,
            &bytes.map_err(|_| damaged(name)("it is larger than any writer makes it"))?,
        )
    }

    /// Takes every loss out of every published file, also of those that were away the last time. Each step can be repeated.
    pub fn repair(&self) -> Result<()> {
        self.publish_all()?;
        for file in published::ever(&self.writer.place)? {
            if self.manifest.losses_after(file.generation, file.last).next().is_some() {
                self.next()?;
                self.sift_or_withdraw(&file)?;
            }
        }
        let generation = self.manifest.generation;
        self.commit(|manifest| Ok(std::mem::replace(&mut manifest.repaired, generation) < generation))
            .map(drop)
    }

    /// Every shard waits for a repair, so that cannot wait for a sound copy of a damaged file. It moves the file to `lost/`.
    fn sift_or_withdraw(&self, file: &Published) -> Result<()> {
        let (place, name, mut seen) = (&self.writer.place, &file.name, None);
        loop {
            match self.sift(file) {
                Err(ArchiveError::Damaged(which, _)) if which == *name => {}
                sifted => return sifted,
            }
            let Some(bytes) = place.read_within(name, MOST_FILE_BYTES)? else { return Ok(()) };
            let bytes = bytes.map_err(|_| ArchiveError::TooLong(name.clone()))?;
            if bytes != PLACEHOLDER {
                // One read may have gone wrong, or the file may just have been replaced.
                if seen.replace(bytes.clone()).as_ref() != Some(&bytes) {
                    continue;
                }
                let hash = xxhash_rust::xxh3::xxh3_64(&bytes);
                let kept = format!("lost/from-{:020}-{hash:016x}.damaged", file.first.0);
                place.create_alone(&kept, &bytes)?;
                place.write(name, &PLACEHOLDER.into())?;
                tracing::error!("{name} is damaged and may have lost changes, so it is moved to {kept}");
            }
            self.writer.suspect([name]);
            return Ok(());
        }
    }

    /// Leaves in a published file only what still counts.
    pub fn sift(&self, file: &Published) -> Result<()> {
        let (place, mut manifest) = (&self.writer.place, self.manifest.clone());
        while let Some(table) = Table::open(place, &file.name)? {
            let losses = manifest.losses_after(file.generation, file.last).collect();
            let sieve = Sieve { losses, horizon: manifest.horizon };
            let changes = match table.read_all(self.writer.limits.most_to_read()) {
                // Another writer has just replaced it.
                Err(ArchiveError::Missing(_)) => continue,
                changes => changes?,
            };
            if changes.iter().all(|change| sieve.keeps(change)) {
                return self.record_digest(&file.name);
            }
            self.set_aside(&changes, &sieve)?;
            place.write(&file.name, &self.encode(changes.iter().filter(|change| sieve.keeps(change))))?;
            // That is read back. And if this writer was frozen, it may have put back what another had taken out for a later loss.
            manifest = self.writer.refresh()?;
        }
        Ok(())
    }

    /// The same for the one with this `name`.
    pub fn sift_named(&self, name: &str) -> Result<()> {
        published::parse(name.into()).map_or(Ok(()), |file| self.sift(&file))
    }

    /// Keeps those of `changes` that the cluster has given up in `lost/`, since cardholders were told of them.
    pub fn set_aside(&self, changes: &[Change], sieve: &Sieve) -> Result<()> {
        let lost = changes.iter().filter(|change| change.time >= sieve.horizon && !sieve.keeps(change));
        if let Some(name) = self.keep_apart(lost.clone(), "lost")? {
            tracing::warn!("the cluster has lost {} changes, which are moved to {name}", lost.count());
        }
        Ok(())
    }

    /// Writes a file in `lost/` with this `ending`, and returns its name, unless there are no `changes`.
    pub fn keep_apart<'c>(
        &self,
        changes: impl Iterator<Item = &'c Change> + Clone,
        ending: &str,
    ) -> Result<Option<String>> {
        let Some(first) = changes.clone().map(|change| change.position).min() else { return Ok(None) };
        let (slot, shard, bytes) = (first.slot.0, first.shard().0, self.encode(changes));
        let name =
            format!("lost/from-{slot:020}-s{shard}-{:016x}.{ending}", xxhash_rust::xxh3::xxh3_64(&bytes));
        self.writer.place.create_alone(&name, &bytes)?;
        Ok(Some(name))
    }
}

/// How many of the recent runs the next file has, and whether it is due. One that is large enough is copied as it is, which saves encoding it again.
fn next_file(manifest: &Manifest, limits: Limits) -> (usize, bool) {
    let (recent, most) = (manifest.recent(), limits.records as u64);
    let Some(first) = recent.first().map(|run| run.extent) else { return (0, false) };
    if first.records >= most / 4 {
        return (1, true);
    }
    let mut total = 0;
    let fits = |run: &&Entry| {
        total += run.extent.records;
        total <= most && day_of(run.extent.times.0) == day_of(first.times.0)
    };
    let count = recent.iter().take_while(fits).count();
    let now = manifest.tracks.iter().map(|track| track.time).fold(first.times.0, UnixTime::max);
    (count, count < recent.len() || total >= most / 2 || now - first.times.0 >= limits.age)
}
