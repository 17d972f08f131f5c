//! The files of checkpoints. Each is named for its contents, and appears under that name only once synced.

use std::collections::BTreeSet;
use std::sync::Mutex;

use crate::buffer::{Buffer, PAGE};
use crate::error::{ReadError, survive};
use crate::folder::{Folder, NamedFile, PARTS, SCRATCH};
use crate::log::LogFile;
use crate::read_ahead::read_ahead;
use crate::spares::Spares;
use crate::{Access, Disk, LogPosition, LogRead, PartId, StoreError, resting};

/// How many threads read a whole checkpoint.
const READERS: usize = 6;
/// How many buffers wait for reuse, at most.
const IDLE_BUFFERS: usize = 12;

pub(crate) fn file_name(id: PartId) -> String {
    format!("{PARTS}/{id}")
}

/// A part's file is padded to whole pages.
fn file_bytes(id: PartId) -> u64 {
    id.bytes().div_ceil(PAGE as u64).saturating_mul(PAGE as u64)
}

#[derive(Default)]
pub(crate) struct Parts {
    idle: Mutex<Vec<Buffer>>,
    spares: Mutex<Spares>,
    /// Held while a part of the folder's own checkpoint is written, so that a sync of its log finds at most one request ahead of it.
    /// Reads and copies take no turn. A source paces those by its own commits, and a joiner has no log to sync.
    turn: Mutex<()>,
}

/// A part's checked contents, in a buffer that is reused afterwards.
pub(crate) struct Loaded<'a> {
    parts: &'a Parts,
    buffer: Buffer,
    id: PartId,
    /// If its file rests on the log: from where, and the part that the two make.
    rebuilt: Option<(LogPosition, Vec<u8>)>,
}

impl Loaded<'_> {
    pub fn bytes(&self) -> &[u8] {
        self.rebuilt.as_ref().map_or_else(|| &self.buffer[..self.id.bytes() as usize], |(_, bytes)| bytes)
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        self.rebuilt.take().map_or_else(|| self.bytes().to_vec(), |(_, bytes)| bytes)
    }

    /// From where its file needs the log, if at all.
    pub fn rests_from(&self) -> Option<LogPosition> {
        self.rebuilt.as_ref().map(|(position, _)| *position)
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
    pub fn with_spares(most_bytes: u64) -> Self {
        Self { spares: Mutex::new(Spares::new(most_bytes)), ..Self::default() }
    }

    fn lend(&self, id: PartId) -> Loaded<'_> {
        Loaded { parts: self, buffer: self.idle.lock().unwrap().pop().unwrap_or_default(), id, rebuilt: None }
    }

    /// Replaces any file of that name, which may have rotted. The name is durable only once the directory is
    /// synced.
    pub fn write<D: Disk>(&self, folder: &Folder<D>, id: PartId, bytes: &[u8]) -> Result<(), StoreError> {
        self.write_whole(folder, id, bytes, Some(&self.turn))
    }

    /// The same for a part that has come from another replica.
    pub fn write_copy<D: Disk>(
        &self,
        folder: &Folder<D>,
        id: PartId,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        self.write_whole(folder, id, bytes, None)
    }

    fn write_whole<D: Disk>(
        &self,
        folder: &Folder<D>,
        id: PartId,
        bytes: &[u8],
        turn: Option<&Mutex<()>>,
    ) -> Result<(), StoreError> {
        let buffer = &mut self.lend(id).buffer;
        buffer.fill_from(bytes);
        self.write_file(folder, id, (buffer, file_bytes(id)), turn)
    }

    /// The same for a `page` of the idempotency table whose requests `read` finds in the log. Returns how many bytes it wrote, if the
    /// file rests on those. It does not unless that halves it.
    pub fn write_page<D: Disk>(
        &self,
        folder: &Folder<D>,
        id: PartId,
        page: &[u8],
        read: &LogRead,
    ) -> Result<Option<u64>, StoreError> {
        let residue = ledger::residue_of(page);
        if residue.len() > (page.len() / 2).max(PAGE / 2) {
            return self.write(folder, id, page).map(|()| None);
        }
        let buffer = &mut self.lend(id).buffer;
        let length = resting::encode(id, read, &residue, buffer);
        self.write_file(folder, id, (buffer, length), Some(&self.turn)).map(|()| Some(residue.len() as u64))
    }

    /// Durably frees these parts from the log.
    pub fn make_whole<D: Disk>(
        &self,
        folder: &Folder<D>,
        log: &LogFile<D::File>,
        ids: &[PartId],
    ) -> Result<(), ReadError> {
        for &id in ids {
            let part = self.read(folder, Some(log), id)?;
            if part.rests_from().is_some() {
                self.write(folder, id, part.bytes())?;
            }
        }
        Ok(folder.sync_directory(PARTS)?)
    }

    fn write_file<D: Disk>(
        &self,
        folder: &Folder<D>,
        id: PartId,
        (buffer, length): (&Buffer, u64),
        turn: Option<&Mutex<()>>,
    ) -> Result<(), StoreError> {
        assert!(length <= file_bytes(id), "no file is longer than its whole part");
        let (name, file) = self.scratch_file(folder, length)?;
        let turn = turn.map(|it| it.lock().unwrap());
        file.write_whole(buffer)?;
        drop(turn);
        folder.rename(&name, &file_name(id))
    }

    fn scratch_file<D: Disk>(
        &self,
        folder: &Folder<D>,
        bytes: u64,
    ) -> Result<(String, NamedFile<D::File>), StoreError> {
        let taken = self.spares.lock().unwrap().take(bytes);
        let surplus = match taken {
            Ok(spare) => match survive(folder.open_sized(&spare.name(), bytes))? {
                Ok(file) => return Ok((spare.name(), file)),
                Err(_) => vec![spare],
            },
            Err(surplus) => surplus,
        };
        surplus.iter().try_for_each(|spare| folder.remove(&spare.name()))?;
        let name = self.spares.lock().unwrap().fresh(bytes).name();
        folder.create(&name, bytes, Access::Direct).map(|file| (name, file))
    }

    /// Without the `log`, a part that rests on it counts as damaged.
    pub fn read<D: Disk>(
        &self,
        folder: &Folder<D>,
        log: Option<&LogFile<D::File>>,
        id: PartId,
    ) -> Result<Loaded<'_>, ReadError> {
        let (mut loaded, name) = (self.lend(id), file_name(id));
        let length = folder.read(&name, Access::Direct, file_bytes(id), &mut loaded.buffer)?;
        if length as u64 == file_bytes(id) && PartId::of(loaded.bytes()) == id {
            return Ok(loaded);
        }
        let damage = |what| ReadError::Damage(format!("{} {what}", folder.describe(&name)));
        let (read, residue) = resting::decode(&loaded.buffer).ok_or_else(|| damage("is corrupt"))?;
        let entries = log.ok_or_else(|| damage("rests on a log that is gone"))?.read_entries(&read)?;
        let page = ledger::page_from(residue, &entries, id.bytes() as usize).ok();
        let page =
            page.filter(|page| PartId::of(page) == id).ok_or_else(|| damage("does not go with the log"))?;
        loaded.rebuilt = Some((read.start(), page));
        Ok(loaded)
    }

    /// Gives `consume` the parts in order, having read and checked them in parallel.
    pub fn read_all<'a, D: Disk, R>(
        &'a self,
        folder: &Folder<D>,
        log: Option<&LogFile<D::File>>,
        ids: &[PartId],
        consume: impl FnOnce(&mut dyn Iterator<Item = Result<Loaded<'a>, ReadError>>) -> R,
    ) -> R {
        let share = |first| ids.iter().skip(first).step_by(READERS).map(|id| self.read(folder, log, *id));
        read_ahead(folder.allows_threads(), (0..READERS.min(ids.len())).map(share).collect(), consume)
    }

    /// Removes a part, if it is there. Its file may stay as a spare.
    pub fn remove<D: Disk>(&self, folder: &Folder<D>, id: PartId) -> Result<(), StoreError> {
        let length = survive(folder.open(&file_name(id), Access::Direct).and_then(|file| file.bytes()))?;
        let mut spares = self.spares.lock().unwrap();
        let Some(length) = length.ok().filter(|&length| spares.has_space_for(length)) else {
            return folder.remove(&file_name(id));
        };
        let spare = spares.fresh(length);
        if folder.rename_if_present(&file_name(id), &spare.name())? {
            spares.add(spare);
        }
        Ok(())
    }

    /// Removes spares, and whatever a crash left half written.
    pub fn clear_scratch<D: Disk>(&self, folder: &Folder<D>) -> Result<(), StoreError> {
        self.spares.lock().unwrap().clear();
        folder.list(SCRATCH)?.iter().try_for_each(|name| folder.remove(&format!("{SCRATCH}/{name}")))
    }

    /// Removes every part but these. Files that this crate cannot have made are left alone.
    pub fn keep_only<D: Disk>(&self, folder: &Folder<D>, ids: &[PartId]) -> Result<(), StoreError> {
        let kept: BTreeSet<_> = ids.iter().collect();
        for name in folder.list(PARTS)? {
            if PartId::from_name(&name).is_some_and(|id| !kept.contains(&id)) {
                folder.remove(&format!("{PARTS}/{name}"))?;
            }
        }
        self.clear_scratch(folder)
    }
}
