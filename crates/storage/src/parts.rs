//! The files of checkpoints. Each is named for its contents, and appears under that name only once synced.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::buffer::{Buffer, PAGE};
use crate::error::ReadError;
use crate::folder::{Folder, PARTS, TEMPORARY};
use crate::read_ahead::read_ahead;
use crate::{Access, Disk, PartId, StoreError};

/// How many threads read a whole checkpoint.
const READERS: usize = 6;
/// How many buffers wait for reuse, at most.
const IDLE_BUFFERS: usize = 12;

pub(crate) fn file_name(id: PartId) -> String {
    format!("{PARTS}/{id}")
}

#[derive(Default)]
pub(crate) struct Parts {
    idle: Mutex<Vec<Buffer>>,
    /// Keeps apart the temporary files of writes that run at once.
    writes: AtomicU64,
}

/// A part's checked contents, in a buffer that is reused afterwards.
pub(crate) struct Loaded<'a> {
    parts: &'a Parts,
    buffer: Buffer,
    id: PartId,
}

impl Loaded<'_> {
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.id.bytes() as usize]
    }
}

impl Drop for Loaded<'_> {
    fn drop(&mut self) {
        let mut idle = self.parts.idle.lock().unwrap();
        if idle.len() < IDLE_BUFFERS {
            idle.push(std::mem::take(&mut self.buffer));
        }
    }
}

impl Parts {
    fn lend(&self, id: PartId) -> Loaded<'_> {
        Loaded { parts: self, buffer: self.idle.lock().unwrap().pop().unwrap_or_default(), id }
    }

    /// Replaces any file of that name, which may have rotted. The name is durable only once the directory is
    /// synced.
    pub fn write<D: Disk>(&self, folder: &Folder<D>, id: PartId, bytes: &[u8]) -> Result<(), StoreError> {
        let buffer = &mut self.lend(id).buffer;
        buffer.fill_from(bytes);
        let temporary = format!("{PARTS}/{}{TEMPORARY}", self.writes.fetch_add(1, Ordering::Relaxed));
        folder.create(&temporary, buffer.len() as u64, Access::Direct)?.write_whole(buffer)?;
        folder.rename(&temporary, &file_name(id))
    }

    pub fn read<D: Disk>(&self, folder: &Folder<D>, id: PartId) -> Result<Loaded<'_>, ReadError> {
        let mut loaded = self.lend(id);
        let name = file_name(id);
        let most_bytes = id.bytes().saturating_add(PAGE as u64);
        folder.read(&name, Access::Direct, most_bytes, &mut loaded.buffer)?;
        if loaded.buffer.get(..id.bytes() as usize).map(PartId::of) != Some(id) {
            return Err(ReadError::Damage(format!("{} is rotten", folder.describe(&name))));
        }
        Ok(loaded)
    }

    /// Gives `consume` the parts in order, having read and checked them in parallel.
    pub fn read_all<'a, D: Disk, R>(
        &'a self,
        folder: &Folder<D>,
        ids: &[PartId],
        consume: impl FnOnce(&mut dyn Iterator<Item = Result<Loaded<'a>, ReadError>>) -> R,
    ) -> R {
        let share = |first| ids.iter().skip(first).step_by(READERS).map(|id| self.read(folder, *id));
        read_ahead(folder.allows_threads(), (0..READERS.min(ids.len())).map(share).collect(), consume)
    }

    pub fn remove<D: Disk>(&self, folder: &Folder<D>, ids: &[PartId]) -> Result<(), StoreError> {
        ids.iter().try_for_each(|id| folder.remove(&file_name(*id)))
    }

    /// Removes temporary files, and the parts that `keeps` does not want. Files that this crate cannot have
    /// made are left alone.
    pub fn sweep<D: Disk>(
        &self,
        folder: &Folder<D>,
        keeps: impl Fn(PartId) -> bool,
    ) -> Result<(), StoreError> {
        for name in folder.list(PARTS)? {
            if PartId::from_name(&name).map_or(name.ends_with(TEMPORARY), |id| !keeps(id)) {
                folder.remove(&format!("{PARTS}/{name}"))?;
            }
        }
        Ok(())
    }

    /// Removes every file but these parts.
    pub fn keep_only<D: Disk>(&self, folder: &Folder<D>, ids: &[PartId]) -> Result<(), StoreError> {
        let kept: BTreeSet<_> = ids.iter().collect();
        self.sweep(folder, |id| kept.contains(&id))
    }
}
