//! Reads a data folder of format 13, and changes nothing in it.
//!
//! A folder gives *starts*, which are checkpoints, and *runs* of entries. Besides its own checkpoint and log it may have more of
//! both, which it kept so that a gap in the feed could be filled: a witness's saved entries, and a replica's earlier states.

mod dense;
mod log;

use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use self::log::{Batch, Log, Ring};
use crate::Damage;
use crate::checkpoint::{Checkpoint, PartId};
use crate::ledger::{Ledger, Rules};
use crate::types::{Configuration, Entry, Epoch, HashKey, Point, Reader, Slot};

/// The format of the data folders that can be read.
pub const FORMAT: u32 = 13;
const MAGIC: [u8; 8] = *b"CLKWMNFT";
/// The error numbers of a bad medium: EIO, EBADMSG and EUCLEAN.
const BAD_MEDIUM: [i32; 3] = [5, 74, 117];

/// Why something could not be read.
#[derive(Debug)]
pub enum Unreadable {
    /// It is gone or wrong. Another folder may have it.
    Damage(Damage),
    /// Anything else, such as a lack of permission, which must not pass for damage.
    Failure(PathBuf, io::Error),
}

impl Unreadable {
    fn damaged(path: &Path, what: &str) -> Self {
        Self::Damage(Damage(format!("{} {what}", path.display())))
    }

    fn of(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::NotFound => Self::damaged(path, "is missing"),
            io::ErrorKind::UnexpectedEof => Self::damaged(path, "is cut short"),
            _ if cause.raw_os_error().is_some_and(|number| BAD_MEDIUM.contains(&number)) => {
                Self::damaged(path, &format!("is unreadable ({cause})"))
            }
            _ => Self::Failure(path.into(), cause),
        }
    }
}

impl From<Damage> for Unreadable {
    fn from(damage: Damage) -> Self {
        Self::Damage(damage)
    }
}

/// Whose folder it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Identity {
    pub cluster: u64,
    pub node: u16,
    pub shard: u16,
    pub is_witness: bool,
}

/// What a manifest says of a folder that is not blank.
#[derive(Clone, Debug, Deserialize)]
pub struct Published {
    checkpoint: Checkpoint,
    replay_from: u64,
    pub configuration: Configuration,
    /// The epoch in which the folder was filled.
    pub born_in: Epoch,
    ring: Ring,
}

/// What a folder's manifest turns out to be.
pub enum Manifest {
    /// There is none, and no log either.
    Absent,
    OtherFormat(u32),
    Found(Identity, Option<Published>),
}

impl Manifest {
    /// The file is `checksum u64 | magic | format u32 | contents (postcard) | zeros`.
    pub fn read(folder: &Path) -> Result<Self, Unreadable> {
        let (path, log) = (folder.join("manifest"), folder.join("log"));
        if !fs::exists(&path).map_err(Unreadable::of(&path))? && !log.exists() {
            return Ok(Self::Absent);
        }
        let file = fs::read(&path).map_err(Unreadable::of(&path))?;
        let (mut reader, garbled) = (Reader::new(&file), || Unreadable::damaged(&path, "is garbled"));
        let is_intact = reader.u64() == Ok(xxh3_64(reader.rest())) && reader.array() == Ok(MAGIC);
        let format = reader.u32().ok().filter(|_| is_intact).ok_or_else(garbled)?;
        if format != FORMAT {
            return Ok(Self::OtherFormat(format));
        }
        let (identity, published): (_, Option<Published>) =
            postcard::from_bytes(reader.rest()).map_err(|_| garbled())?;
        let is_consistent = |it: &Published| it.checkpoint.is_consistent() && it.ring.admits(it.replay_from);
        published
            .as_ref()
            .is_none_or(is_consistent)
            .then_some(Self::Found(identity, published))
            .ok_or_else(garbled)
    }
}

/// A checkpoint that replay can start from.
#[derive(Clone, Debug)]
pub struct Start {
    pub checkpoint: Checkpoint,
    pub folder: PathBuf,
    /// If it was kept only for a gap in the feed, the last slot of that gap.
    pub kept_through: Option<Slot>,
}

impl Start {
    pub fn own(folder: &Path, published: &Published) -> Self {
        Self { checkpoint: published.checkpoint.clone(), folder: folder.into(), kept_through: None }
    }

    pub fn point(&self) -> Point {
        self.checkpoint.image.applied
    }

    pub fn load(&self, configuration: &Configuration) -> Result<Ledger, Unreadable> {
        let terms = (configuration.shard, &configuration.settings, configuration.hash_key, Rules::Sixth);
        Ledger::load(
            terms,
            &self.checkpoint.image,
            self.checkpoint.parts.iter().map(|&id| self.read_part(id)),
        )
    }

    /// A file is padded to whole pages. A state that was kept has its parts moved beside the feed at the next start.
    fn read_part(&self, id: PartId) -> Result<Vec<u8>, Unreadable> {
        let moved = self.folder.join(format!("feed/remake-{:020}-part-{id}", self.point().slot.0));
        let path = if moved.exists() { moved } else { self.folder.join(format!("parts/{id}")) };
        let mut bytes = fs::read(&path).map_err(Unreadable::of(&path))?;
        bytes.truncate(id.bytes as usize);
        if id.names(&bytes) { Ok(bytes) } else { Err(Unreadable::damaged(&path, "is corrupt")) }
    }
}

/// Where some entries in a row are.
#[derive(Clone, Debug)]
pub enum Run {
    /// The log of this folder.
    Log(PathBuf, Box<Published>),
    /// A file that a witness has saved from its log.
    Saved(PathBuf),
    /// A file that follows a state which was kept.
    Kept(PathBuf),
}

impl Run {
    /// Gives `take` each entry, with whether it is known to be committed. `newest` is replaced by any later configuration.
    pub fn read<E: From<Unreadable>>(
        &self,
        newest: &mut Configuration,
        mut take: impl FnMut(Entry, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let entries = match self {
            Self::Log(folder, published) => {
                let start = (published.replay_from, published.checkpoint.image.applied);
                return Log::open(&folder.join("log"), published.ring)?.replay(start, newest, take);
            }
            Self::Saved(path) => {
                let batch = Batch::decode(&Bytes::from(read_checked::<Vec<u8>>(path)?));
                batch.map_err(|_| Unreadable::damaged(path, "is corrupt"))?.entries
            }
            Self::Kept(path) => read_checked(path)?,
        };
        entries.into_iter().try_for_each(|entry| take(entry, true))
    }
}

/// What a folder has kept for the feed.
#[derive(Default)]
pub struct Kept {
    pub starts: Vec<Start>,
    /// Each with the slot that it follows.
    pub runs: Vec<(Slot, Run)>,
}

impl Kept {
    /// A state whose list is damaged is passed over, as the old program did.
    pub fn in_folder(folder: &Path) -> Result<Self, Unreadable> {
        let mut kept = Self::default();
        for name in names_in(folder)? {
            let after = name.strip_prefix("saved-").and_then(|rest| rest.split('-').next()?.parse().ok());
            kept.runs.extend(after.map(|after| (Slot(after), Run::Saved(folder.join(&name)))));
        }
        let (feed, mut after) = (folder.join("feed"), Slot(0));
        for name in names_in(&feed)? {
            match name.split('-').collect::<Vec<_>>()[..] {
                ["remake", slot] => {
                    after = Slot(slot.parse().unwrap_or_default());
                    match read_checked::<(Checkpoint, HashKey, Slot)>(&feed.join(&name)) {
                        Ok((checkpoint, _, through)) if checkpoint.is_consistent() => {
                            kept.starts.push(Start {
                                checkpoint,
                                folder: folder.into(),
                                kept_through: Some(through),
                            });
                        }
                        Ok(_) | Err(Unreadable::Damage(_)) => {}
                        Err(failure) => return Err(failure),
                    }
                }
                ["remake", _, "entries", last, _] => {
                    let after = std::mem::replace(&mut after, Slot(last.parse().unwrap_or_default()));
                    kept.runs.push((after, Run::Kept(feed.join(&name))));
                }
                _ => {}
            }
        }
        Ok(kept)
    }
}

/// In order. A directory that does not exist has none.
fn names_in(directory: &Path) -> Result<Vec<String>, Unreadable> {
    let listed = fs::read_dir(directory).and_then(|files| files.map(|file| Ok(file?.file_name())).collect());
    let mut names: Vec<_> = match listed {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
        other => other.map_err(Unreadable::of(directory))?,
    };
    names.sort();
    Ok(names.into_iter().filter_map(|name| name.into_string().ok()).collect())
}

/// Reads a file of the form `contents (postcard) | XXH3-64 of that u64`.
fn read_checked<T: DeserializeOwned>(path: &Path) -> Result<T, Unreadable> {
    let file = fs::read(path).map_err(Unreadable::of(path))?;
    let checked = file.split_last_chunk().filter(|(rest, sum)| xxh3_64(rest).to_le_bytes() == **sum);
    let contents = checked.and_then(|(contents, _)| postcard::from_bytes(contents).ok());
    contents.ok_or_else(|| Unreadable::damaged(path, "is corrupt"))
}
