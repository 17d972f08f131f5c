//! A disk in memory that fails in every way that a real one may, from a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::io::Errno;

use super::memory_file::Contents;
use super::{Access, Disk, DiskFile, SECTOR};
use crate::PartId;
use crate::buffer::PAGE;
use crate::folder::{FEED, Folder, IDENTITY, LOG, MANIFEST, SCRATCH};
use crate::log::{Batches, LogFile};
use crate::manifest::Manifest;
use crate::parts::file_name;

/// A simulated disk. Clones are handles to the same contents.
#[derive(Clone, Debug)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// Everything that was on a [`MemoryDisk`] at one moment, unsynced writes included.
#[derive(Clone, Debug, Default)]
pub struct DiskSnapshot {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// The changes of name that are not durable yet, oldest first.
    changes: Vec<Change>,
    files: BTreeMap<Inode, Contents>,
}

/// A kind of file to harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// The log, where recovery would read it.
    Log,
    /// A part of the published checkpoint.
    Part,
    /// The manifest.
    Manifest,
    /// The identity file, which is harmless to lose.
    Identity,
    /// A file of the feed.
    Feed,
}

type Inode = u64;

/// An atomic creation, removal or renaming.
#[derive(Clone, Debug)]
struct Change {
    from: Option<String>,
    to: Option<(String, Inode)>,
}

impl Change {
    /// Nobody syncs the scratch directory, so its changes go with any sync. They would pile up otherwise.
    fn is_synced_with(&self, directory: &str) -> bool {
        let names = self.from.iter().chain(self.to.iter().map(|(name, _)| name));
        let mut directories = names.map(|name| split(name).0);
        directories.clone().any(|found| found == directory) || directories.all(|found| found == SCRATCH)
    }

    fn apply(self, names: &mut BTreeMap<String, Inode>) {
        if let Some(from) = self.from {
            names.remove(&from);
        }
        names.extend(self.to);
    }
}

/// The directory, and the name within it.
fn split(name: &str) -> (&str, &str) {
    name.rsplit_once('/').unwrap_or(("", name))
}

#[derive(Debug)]
struct State {
    stored: DiskSnapshot,
    /// One element for each open file.
    open: Vec<Inode>,
    next_inode: Inode,
    random: Xoshiro256PlusPlus,
    steps_left: Option<u64>,
    fails_syncs: bool,
    capacity: u64,
}

impl State {
    fn step(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.steps_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the simulated machine stopped"))?;
        }
        Ok(())
    }

    fn sync_step(&mut self) -> io::Result<()> {
        self.step()?;
        if self.fails_syncs { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.stored.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// A file is gone from under its handle if the disk was wiped or rolled back.
    fn file(&mut self, inode: Inode) -> io::Result<&mut Contents> {
        self.stored.files.get_mut(&inode).ok_or_else(|| Errno::IO.into())
    }

    fn named(&mut self, name: &str) -> &mut Contents {
        self.inode(name).and_then(|inode| self.file(inode)).expect("only a file that exists can be harmed")
    }

    fn change(&mut self, change: Change) {
        change.clone().apply(&mut self.stored.names);
        self.stored.changes.push(change);
    }

    fn bytes_used(&self) -> u64 {
        self.stored.names.values().map(|inode| self.stored.files[inode].bytes() as u64).sum()
    }

    fn crash(&mut self, mut keeps: impl FnMut() -> bool) {
        let stored = &mut self.stored;
        stored.files.values_mut().for_each(|file| file.crash(&mut keeps));
        for change in stored.changes.drain(..).filter(|_| keeps()) {
            change.apply(&mut stored.durable_names);
        }
        stored.names = stored.durable_names.clone();
        self.steps_left = None;
        self.drop_unreachable_files();
    }

    fn drop_unreachable_files(&mut self) {
        let stored = &mut self.stored;
        let changed = stored.changes.iter().filter_map(|change| change.to.as_ref().map(|(_, inode)| inode));
        let reachable: BTreeSet<_> = stored.durable_names.values().chain(changed).chain(&self.open).collect();
        stored.files.retain(|inode, _| reachable.contains(inode));
    }
}

impl MemoryDisk {
    /// An empty disk of no limited size.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            stored: DiskSnapshot::default(),
            open: Vec::new(),
            next_inode: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            steps_left: None,
            fails_syncs: false,
            capacity: u64::MAX,
        })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// Cuts the power: none, some or all of the unsynced sectors and changes of name survive. Ends
    /// [`Self::fail_after`]. A process that dies with the power on needs no call.
    pub fn crash(&self) {
        let mut state = self.state();
        let mut random = Xoshiro256PlusPlus::from_rng(&mut state.random);
        let share = [0.0, 0.2, 0.5, 0.9, 1.0][random.random_range(0..5)];
        state.crash(|| random.random_bool(share));
    }

    /// Cuts the power, and asks `keeps` about each unsynced sector, then about each change of name.
    pub fn crash_keeping(&self, keeps: impl FnMut() -> bool) {
        self.state().crash(keeps);
    }

    /// Lets this many more writes, syncs and changes of name succeed, and fails all later ones, so that a job
    /// stops midway. `None` lifts the limit.
    pub fn fail_after(&self, steps: Option<u64>) {
        self.state().steps_left = steps;
    }

    /// Makes every sync fail, or work again.
    pub fn fail_syncs(&self, fail: bool) {
        self.state().fails_syncs = fail;
    }

    /// Makes the disk full once its files take this many bytes. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes.unwrap_or(u64::MAX);
    }

    /// The length of all files.
    pub fn bytes_used(&self) -> u64 {
        self.state().bytes_used()
    }

    /// The length of the files whose names begin with `prefix`.
    pub fn bytes_used_by(&self, prefix: &str) -> u64 {
        let stored = &self.state().stored;
        let named = stored.names.iter().filter(|(name, _)| name.starts_with(prefix));
        named.map(|(_, inode)| stored.files[inode].bytes() as u64).sum()
    }

    /// A copy of the contents, which later writes do not change.
    pub fn snapshot(&self) -> DiskSnapshot {
        self.state().stored.clone()
    }

    /// Rolls the disk back, or gives it another disk's contents.
    pub fn restore(&self, snapshot: &DiskSnapshot) {
        let mut state = self.state();
        state.stored = snapshot.clone();
        state.next_inode = state.next_inode.max(snapshot.files.keys().last().map_or(0, |last| last + 1));
    }

    /// Replaces the disk with an empty one.
    pub fn wipe(&self) {
        self.restore(&DiskSnapshot::default());
    }

    /// Flips one random bit that matters in a file of this kind. False if there is none.
    pub fn flip_bit(&self, kind: FileKind) -> bool {
        let Some((name, range)) = self.choose(kind).filter(|(_, range)| !range.is_empty()) else {
            return false;
        };
        let mut state = self.state();
        let (offset, bit) = (state.random.random_range(range), state.random.random_range(0..8));
        let file = state.named(&name);
        // The live range of the log may wrap around, short of the page that labels it.
        let lap = file.bytes() - if kind == FileKind::Log { PAGE } else { 0 };
        let offset = offset as usize % lap;
        file.corrupt(offset..offset + 1, |byte| byte ^ (1 << bit));
        true
    }

    /// Makes a file of this kind vanish. False if there is none.
    pub fn remove_file(&self, kind: FileKind) -> bool {
        let Some((name, _)) = self.choose(kind) else { return false };
        let mut state = self.state();
        let stored = &mut state.stored;
        stored.changes.retain(|change| change.to.as_ref().is_none_or(|(to, _)| *to != name));
        stored.durable_names.remove(&name);
        stored.names.remove(&name);
        true
    }

    /// Changes each of these bytes of a file.
    pub fn corrupt(&self, name: &str, range: Range<usize>, change: impl Fn(u8) -> u8) {
        self.state().named(name).corrupt(range, change);
    }

    /// Zeroes the first sector of the log's last batch that has entries. False if there is none.
    pub fn zero_sector_of_last_entries(&self) -> bool {
        let Some(offset) = offset_of_last_entries(&Folder::new(self.clone())) else { return false };
        self.corrupt(LOG, offset..offset + SECTOR, |_| 0);
        true
    }

    /// Gives that sector back what it had before that batch. False if there is none, or if the log has come round.
    pub fn take_back_sector_of_last_entries(&self) -> bool {
        let folder = Folder::new(self.clone());
        let (Some(offset), Some(live)) = (offset_of_last_entries(&folder), live_log(&folder)) else {
            return false;
        };
        let (mut state, mut blank) = (self.state(), [0; SECTOR]);
        let log = state.named(LOG);
        let is_in_first_lap = live.end as usize + PAGE < log.bytes();
        if is_in_first_lap {
            log.read(live.end as usize, &mut blank);
            log.write(offset, &blank);
            log.sync();
        }
        is_in_first_lap
    }

    /// Cuts a file short.
    pub fn truncate(&self, name: &str, bytes: usize) {
        self.state().named(name).truncate(bytes);
    }

    /// A file of this kind, and the bytes of it that matter.
    fn choose(&self, kind: FileKind) -> Option<(String, Range<u64>)> {
        let folder = Folder::new(self.clone());
        let name = match kind {
            FileKind::Log => LOG.to_owned(),
            FileKind::Manifest => MANIFEST.to_owned(),
            FileKind::Identity => IDENTITY.to_owned(),
            FileKind::Feed => format!("{FEED}/{}", self.list(FEED).ok()?.choose(&mut self.state().random)?),
            FileKind::Part => {
                let checkpoint = Manifest::read(&folder).ok()??.published?.checkpoint;
                file_name(*checkpoint.parts.choose(&mut self.state().random)?)
            }
        };
        let file = self.open(&name, Access::Buffered).ok()?;
        let bytes = file.bytes().ok()?;
        let range = match kind {
            FileKind::Log => live_log(&folder).unwrap_or(0..0),
            FileKind::Part => 0..PartId::from_name(split(&name).1)?.bytes().min(bytes),
            FileKind::Manifest | FileKind::Identity => 0..bytes,
            FileKind::Feed => {
                let mut contents = vec![0; bytes as usize];
                file.read_at(0, &mut contents).ok()?;
                0..contents.iter().rposition(|&byte| byte != 0).map_or(0, |last| last as u64 + 1)
            }
        };
        Some((name, range))
    }

    fn handle(&self, state: &mut State, inode: Inode, access: Access) -> MemoryFile {
        state.open.push(inode);
        MemoryFile { disk: self.clone(), inode, access }
    }
}

/// The positions of the batches that recovery would read.
fn live_log(folder: &Folder<MemoryDisk>) -> Option<Range<u64>> {
    let published = Manifest::read(folder).ok()??.published?;
    let file = LogFile::open(folder, published.ring).ok()?;
    let last = Batches::new(&file, published.lap()).flatten().last()?;
    Some(published.replay_from.0..last.place.end.0)
}

fn offset_of_last_entries(folder: &Folder<MemoryDisk>) -> Option<usize> {
    let published = Manifest::read(folder).ok()??.published?;
    let file = LogFile::open(folder, published.ring).ok()?;
    let batches = Batches::new(&file, published.lap()).flatten();
    let last = batches.filter(|batch| !batch.contents.entries.is_empty()).last()?;
    Some((last.place.start.0 % published.ring.bytes()) as usize)
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn describe(&self, name: &str) -> String {
        format!("simulated/{name}")
    }

    fn allows_threads(&self) -> bool {
        false
    }

    fn create(&self, name: &str, bytes: u64, access: Access) -> io::Result<MemoryFile> {
        let mut state = self.state();
        state.step()?;
        if state.inode(name).is_ok() {
            return Err(Errno::EXIST.into());
        }
        if state.capacity != u64::MAX && state.bytes_used() + bytes > state.capacity {
            return Err(Errno::NOSPC.into());
        }
        let inode = state.next_inode;
        state.next_inode += 1;
        state.stored.files.insert(inode, Contents::zeros(bytes as usize));
        state.change(Change { from: None, to: Some((name.to_owned(), inode)) });
        Ok(self.handle(&mut state, inode, access))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<MemoryFile> {
        let mut state = self.state();
        let inode = state.inode(name)?;
        Ok(self.handle(&mut state, inode, access))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        let inode = state.inode(from)?;
        state.change(Change { from: Some(from.to_owned()), to: Some((to.to_owned(), inode)) });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.inode(name)?;
        state.change(Change { from: Some(name.to_owned()), to: None });
        Ok(())
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let state = self.state();
        let within = state.stored.names.keys().map(|name| split(name)).filter(|name| name.0 == directory);
        Ok(within.map(|name| name.1.to_owned()).collect())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.capacity.saturating_sub(state.bytes_used()))
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let mut state = self.state();
        state.sync_step()?;
        let stored = &mut state.stored;
        for change in stored.changes.extract_if(.., |change| change.is_synced_with(directory)) {
            change.apply(&mut stored.durable_names);
        }
        state.drop_unreachable_files();
        Ok(())
    }
}

/// An open file of a [`MemoryDisk`].
#[derive(Debug)]
pub struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
    access: Access,
}

impl MemoryFile {
    fn assert_aligned(&self, offset: u64, bytes: &[u8]) {
        let is_aligned = (offset as usize | bytes.len() | bytes.as_ptr().addr()).is_multiple_of(PAGE);
        assert!(is_aligned || self.access == Access::Buffered, "a real disk would refuse this");
    }
}

impl DiskFile for MemoryFile {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.disk.state().file(self.inode)?.bytes() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.assert_aligned(offset, buffer);
        let mut state = self.disk.state();
        let file = state.file(self.inode)?;
        if offset as usize + buffer.len() > file.bytes() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        file.read(offset as usize, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.assert_aligned(offset, bytes);
        let mut state = self.disk.state();
        state.step()?;
        state.file(self.inode)?.write(offset as usize, bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        state.sync_step()?;
        state.file(self.inode)?.sync();
        Ok(())
    }

    /// The simulated disk has no cache that could hide corruption.
    fn drop_cached_pages(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        let open = &mut self.disk.state().open;
        let index = open.iter().position(|inode| *inode == self.inode).expect("this file is open");
        open.swap_remove(index);
    }
}
