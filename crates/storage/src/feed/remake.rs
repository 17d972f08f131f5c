//! Making the feed's blocks again, for a gap that no other replica can fill.
//!
//! A retired replica that copies a checkpoint takes the feed in between from its source. If the source has lost some of that,
//! only the replica's old state and the witnesses' logs can still yield it. But a witness may stay away for ever, and the shard
//! cannot wait. So the replica changes over all the same, and keeps its old checkpoint and entries here. It adds the witnesses'
//! entries whenever they turn up, and applies them all to a second ledger.
//! It may have to copy again before that gap is filled, and then keeps a state for each gap. None gives way to another: where
//! there is no room, the copy or the entries wait.
//!
//! A second ledger takes memory. A small one is made at once, and a large one by the next recovery, before it loads its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledger::{Ledger, Loader, Memory};
use serde::{Deserialize, Serialize};
use types::feed::Run;
use types::planted::Bug;
use types::{Digest, Entry, HashKey, Point, Slot};

use super::Feed;
use crate::buffer::Buffer;
use crate::error::{ReadError, survive};
use crate::folder::{FEED, Folder, SCRATCH};
use crate::log::LogFile;
use crate::manifest::Published;
use crate::parts::file_name;
use crate::recovery::{self, LedgerTerms};
use crate::{Access, Checkpoint, Disk, PartId, StoreError, checked};

/// With a checkpoint's slot, the name of the file that lists it. Those of its parts and of its entries begin with that name.
pub(super) const BASE: &str = "remake-";
const ENTRIES: &str = "-entries-";
const FILE_BYTES: usize = 8 << 20;
/// The most that the files may take, for a second ledger to be made beside a running one.
const MOST_BYTES_WHILE_RUNNING: u64 = 64 << 20;

/// How far a replica is from making a gap's blocks again.
#[derive(Clone, Copy, Debug)]
pub struct Remake {
    /// The last entry that it has kept or fetched.
    pub has: Point,
    /// The last entry that the feed lacks.
    pub needs: Slot,
    /// Whether it could fill some of the gap with the entries that it has.
    pub can_fill: bool,
    /// What its checkpoint and entries take on the disk.
    pub bytes: u64,
}

/// How much of the disk more files for an old state may take.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// The most in all.
    pub room: u64,
    /// How much must stay free.
    pub spare_bytes: u64,
}

impl Allowance {
    /// Writes a file, if there is room for it.
    fn write<D: Disk>(
        &mut self,
        folder: &Folder<D>,
        name: &str,
        contents: Vec<u8>,
    ) -> Result<bool, StoreError> {
        let (bytes, is_careless) = (contents.len() as u64, Bug::OldStatesTakeNoRoom.is_planted());
        if bytes > self.room.min(folder.free_bytes().saturating_sub(self.spare_bytes)) && !is_careless {
            return Ok(false);
        }
        self.room = self.room.saturating_sub(bytes);
        match put(folder, name, &contents) {
            Err(StoreError::Full { .. }) if !is_careless => folder.remove(&temporary_name()).map(|()| false),
            written => written.and_then(|()| folder.sync_directory(FEED)).map(|()| true),
        }
    }

    /// The files of entries are named for their last.
    fn write_entries<D: Disk>(
        &mut self,
        folder: &Folder<D>,
        base: &Base,
        entries: &[Entry],
    ) -> Result<bool, StoreError> {
        let Some(Point { slot, digest }) = entries.last().map(|last| last.point) else { return Ok(true) };
        self.write(
            folder,
            &format!("{}{:020}-{}", base.entries_prefix(), slot.0, digest.0),
            checked::encode_entries(entries),
        )
    }
}

#[derive(Serialize, Deserialize)]
struct Base {
    checkpoint: Arc<Checkpoint>,
    hash_key: HashKey,
    /// The last entry of the checkpoint that took its place.
    through: Slot,
}

impl Base {
    fn name(&self) -> String {
        format!("{BASE}{:020}", self.checkpoint.image.applied.slot.0)
    }

    fn entries_prefix(&self) -> String {
        self.name() + ENTRIES
    }

    fn part_name(&self, id: PartId) -> String {
        format!("{}-part-{id}", self.name())
    }
}

impl<D: Disk> Feed<D> {
    /// Keeps the `published` checkpoint and the log behind it up to the entry of slot `committed`, as another checkpoint, whose
    /// last entry is in slot `through`, is about to take their place. Returns whether there was room.
    pub fn keep_for_remake(
        &self,
        folder: &Folder<D>,
        (published, log): (&Published, &LogFile<D::File>),
        (committed, through): (Slot, Slot),
        mut allowance: Allowance,
    ) -> Result<bool, ReadError> {
        let (checkpoint, hash_key) = (published.checkpoint.clone(), published.configuration.hash_key);
        let base = Base { checkpoint, hash_key, through };
        remove_all(folder, &base.name())?;
        if Bug::FifthCopyDropsOldState.is_planted() {
            states(folder)?.iter().rev().skip(3).try_for_each(|name| remove_all(folder, name))?;
        }
        if Bug::SecondCopyDropsOldState.is_planted() {
            remove_all(folder, BASE)?;
        }
        let (mut entries, mut bytes, mut written) = (Vec::new(), 0, Ok(true));
        let replayed = recovery::replay(
            log,
            published,
            folder,
            |_| {},
            |entry| {
                bytes += entry.body.len() + size_of::<Entry>();
                entries.push(entry);
                if bytes > FILE_BYTES {
                    if matches!(written, Ok(true)) {
                        written = allowance.write_entries(folder, &base, &entries);
                    }
                    (entries, bytes) = (Vec::new(), 0);
                }
            },
        )?;
        entries.extend(replayed.tail.into_iter().filter(|entry| entry.point.slot <= committed));
        let had_room = written?
            && allowance.write_entries(folder, &base, &entries)?
            && allowance.write(folder, &base.name(), checked::encode(&base))?;
        if !had_room {
            remove_all(folder, &base.name())?;
        }
        Ok(had_room)
    }

    /// At a recovery: takes over the old checkpoint's parts before the folder lets go of all but the `live` ones, and makes
    /// what blocks it can.
    pub fn resume_remake(
        &self,
        folder: &Folder<D>,
        terms: &LedgerTerms,
        live: &[PartId],
    ) -> Result<Vec<Remake>, StoreError> {
        self.with_each_base(folder, |base, _| {
            take_over_parts(folder, base, live)?;
            self.fill(folder, terms, base)
        })
    }

    /// Adds committed `entries` that follow those it has. Without any, it makes what blocks it can, unless that takes much memory.
    /// Returns what is left to do, and whether there was room.
    pub fn remake(
        &self,
        folder: &Folder<D>,
        terms: &LedgerTerms,
        entries: &[Entry],
        mut allowance: Allowance,
    ) -> Result<(Vec<Remake>, bool), StoreError> {
        let mut had_room = true;
        let left = self.with_each_base(folder, |base, left| match entries.first() {
            Some(first) if first.follows(left.has) => {
                had_room &= allowance.write_entries(folder, base, entries)?;
                Ok(())
            }
            None if left.bytes <= MOST_BYTES_WHILE_RUNNING => self.fill(folder, terms, base),
            _ => Ok(()),
        })?;
        Ok((left, had_room))
    }

    /// Takes one `step` with each state, and says what is left to do. A state's files go once its gap has, or if they turn
    /// out to be damaged.
    fn with_each_base(
        &self,
        folder: &Folder<D>,
        mut step: impl FnMut(&Base, Remake) -> Result<(), ReadError>,
    ) -> Result<Vec<Remake>, StoreError> {
        let mut all = Vec::new();
        for name in states(folder)? {
            let left = checked::read::<_, Base>(folder, &format!("{FEED}/{name}")).and_then(|base| {
                self.progress(folder, &base)?.map_or(Ok(()), |left| step(&base, left))?;
                self.progress(folder, &base)
            });
            match survive(left)?.ok().flatten() {
                Some(left) => all.push(left),
                None => remove_all(folder, &name)?,
            }
        }
        Ok(all)
    }

    fn gaps_after(&self, base: &Base) -> Vec<Run> {
        let skipped = Run { after: base.checkpoint.image.applied.slot, through: base.through };
        self.ranges().gaps().filter_map(|gap| gap.within(skipped)).collect()
    }

    fn progress(&self, folder: &Folder<D>, base: &Base) -> Result<Option<Remake>, ReadError> {
        let gaps = self.gaps_after(base);
        let Some((first, last)) = gaps.first().zip(gaps.last()) else { return Ok(None) };
        let files = names(folder, &base.entries_prefix())?;
        let has = files.last().and_then(|name| point_in(name)).unwrap_or(base.checkpoint.image.applied);
        let length = |name| folder.open(&format!("{FEED}/{name}"), Access::Buffered)?.bytes();
        let bytes = base.checkpoint.bytes() + files.iter().map(length).sum::<Result<u64, _>>()?;
        Ok(Some(Remake { has, needs: last.through, can_fill: first.after < has.slot, bytes }))
    }

    /// Applies the entries to the old checkpoint, and stores the blocks of those that the feed lacks.
    fn fill(&self, folder: &Folder<D>, terms: &LedgerTerms, base: &Base) -> Result<(), ReadError> {
        if !self.progress(folder, base)?.is_some_and(|it| it.can_fill) {
            return Ok(());
        }
        let (gaps, mut ledger, mut blocks) = (self.gaps_after(base), load(folder, terms, base)?, Vec::new());
        let mut gather = |trails: Vec<ledger::Trail>| {
            let _mending = self.mending.lock().unwrap();
            let is_lacking = |slot| gaps.iter().any(|gap| (gap.after.next()..=gap.through).contains(&slot));
            let mut lacking = trails.iter().filter(|trail| is_lacking(trail.slot()));
            lacking.try_for_each(|trail| self.gather(folder, trail, &mut blocks))
        };
        for name in names(folder, &base.entries_prefix())? {
            for entry in checked::read_entries(folder, &format!("{FEED}/{name}"))? {
                if !ledger.can_go_on_with(&entry) {
                    return Err(ReadError::Damage(format!("{name} does not follow the entries before it")));
                }
                ledger.apply(&entry, |_, _| {});
                if let Some(slot) = ledger.differs_at() {
                    return Err(ReadError::Damage(format!(
                        "slot {slot} replays with other results than it had"
                    )));
                }
                gather(ledger.take_trails_through(ledger.recorded_through(), usize::MAX))?;
            }
        }
        // The records of the last few entries lie beyond the gap.
        gather(ledger.take_trails(usize::MAX))?;
        let _mending = self.mending.lock().unwrap();
        Ok(self.store_blocks(folder, blocks)?)
    }
}

fn load<D: Disk>(folder: &Folder<D>, terms: &LedgerTerms, base: &Base) -> Result<Ledger, ReadError> {
    let Checkpoint { image, parts } = &*base.checkpoint;
    let mut loader = Loader::new(terms.shard, &terms.settings, base.hash_key, &Memory::default(), image)?;
    let mut buffer = Buffer::default();
    for (key, &id) in image.parts.iter().zip(parts) {
        let name = format!("{FEED}/{}", base.part_name(id));
        let length = folder.read(&name, Access::Buffered, u64::MAX, &mut buffer)?;
        let part = buffer[..length].get(..id.bytes() as usize).filter(|part| PartId::of(part) == id);
        loader.add(*key, part.ok_or_else(|| ReadError::Damage(format!("{name} is corrupt")))?)?;
    }
    let mut ledger = loader.finish()?;
    ledger.leave_trails();
    Ok(ledger)
}

fn take_over_parts<D: Disk>(folder: &Folder<D>, base: &Base, live: &[PartId]) -> Result<(), ReadError> {
    let (mut taken, mut buffer) = (BTreeSet::from_iter(names(folder, &base.name())?), Buffer::default());
    let live: BTreeSet<_> = live.iter().collect();
    for id in base.checkpoint.parts.iter().filter(|&&id| taken.insert(base.part_name(id))) {
        if live.contains(id) {
            let length = folder.read(&file_name(*id), Access::Buffered, u64::MAX, &mut buffer)?;
            put(folder, &base.part_name(*id), &buffer[..length])?;
        } else {
            folder.rename_if_present(&file_name(*id), &format!("{FEED}/{}", base.part_name(*id)))?;
        }
    }
    Ok(folder.sync_directory(FEED)?)
}

fn names<D: Disk>(folder: &Folder<D>, prefix: &str) -> Result<Vec<String>, StoreError> {
    Ok(folder.list(FEED)?.into_iter().filter(|name| name.starts_with(prefix)).collect())
}

/// The name of each state that has any file, oldest first.
fn states<D: Disk>(folder: &Folder<D>) -> Result<BTreeSet<String>, StoreError> {
    let state_of = |name: &String| name.splitn(3, '-').take(2).collect::<Vec<_>>().join("-");
    Ok(names(folder, BASE)?.iter().map(state_of).collect())
}

/// The file that lists the checkpoint sorts first, so a crash leaves nothing that counts.
pub(super) fn remove_all<D: Disk>(folder: &Folder<D>, state: &str) -> Result<(), StoreError> {
    let names = names(folder, state)?;
    names.iter().try_for_each(|name| folder.remove(&format!("{FEED}/{name}")))?;
    if names.is_empty() { Ok(()) } else { folder.sync_directory(FEED) }
}

fn point_in(name: &str) -> Option<Point> {
    let (slot, digest) = name.split_once(ENTRIES)?.1.split_once('-')?;
    Some(Point { slot: Slot(slot.parse().ok()?), digest: Digest(digest.parse().ok()?) })
}

fn temporary_name() -> String {
    format!("{SCRATCH}/{BASE}file")
}

fn put<D: Disk>(folder: &Folder<D>, name: &str, bytes: &[u8]) -> Result<(), StoreError> {
    let temporary = temporary_name();
    folder.remove(&temporary)?;
    folder.create(&temporary, bytes.len() as u64, Access::Buffered)?.write_whole(bytes)?;
    folder.rename(&temporary, &format!("{FEED}/{name}"))
}
