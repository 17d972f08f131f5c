//! The numbered manifests. The one with the highest number counts.
//!
//! A writer commits by creating the next number, which only one can. Old commits are removed, so a writer that was frozen may find its number free
//! again. It therefore lists the commits afterward. They are removed in order, and none until [`KEPT`] later ones exist. So if the one before its own
//! is still there, and it sees fewer later ones, its own is the first of that number. Otherwise it cannot tell, and goes by the latest. A file that is
//! not the highest means nothing to anybody.
//!
//! A store's listing may leave files out, so nothing follows from an absence alone.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use place::{Creation, Place};

use crate::error::damaged;
use crate::manifest::{MOST_BYTES, Manifest, read_earlier, to_json};
use crate::{ArchiveError, Result};

pub const FOLDER: &str = "_commits";
/// So few that one reply of a file server or a bucket lists them all, at one moment.
pub const KEPT: u64 = 32;
/// How often the commits are listed again because some seem to be left out, or the highest was gone by the time that it was read.
const ATTEMPTS: usize = 3;

/// What came of [`Commits::create`].
#[derive(Debug, PartialEq, Eq)]
pub enum Attempt {
    /// The commits with the `outdated` numbers may now be removed.
    Made {
        outdated: Vec<u64>,
    },
    /// It has failed, unless there are [`KEPT`] later ones by now: its own file may then have been removed before it was read back.
    Taken,
    Unknown,
}

#[derive(Debug)]
pub struct Commits {
    place: Place,
    /// The last one that was read, which need not be parsed again.
    last: Mutex<(Bytes, Arc<Manifest>)>,
}

impl Commits {
    pub fn at(place: Place) -> Self {
        Self { place, last: Mutex::default() }
    }

    /// `None` if the place has no archive.
    pub fn latest(&self) -> Result<Option<Arc<Manifest>>> {
        let mut failure = ArchiveError::NoManifest(self.place.to_string());
        for _ in 0..ATTEMPTS {
            let Some(number) = self.numbers()?.pop_last() else {
                match read_earlier(&self.place) {
                    // The first commit may have come meanwhile.
                    Err(ArchiveError::NoManifest(_)) => continue,
                    earlier => return Ok(earlier?.map(Arc::new)),
                }
            };
            match self.read(number)? {
                Some(manifest) => return Ok(Some(manifest)),
                None => failure = ArchiveError::Missing(name_of(number)),
            }
        }
        Err(failure)
    }

    /// The same where there must be one.
    pub fn expect_latest(&self) -> Result<Arc<Manifest>> {
        self.latest()?.ok_or_else(|| ArchiveError::Absent(self.place.to_string()))
    }

    /// The latest that is listed, for a writer that has seen the `known` one. It fails if older ones have been put back.
    pub fn listed_from(&self, known: Arc<Manifest>) -> Result<Arc<Manifest>> {
        for _ in 0..ATTEMPTS {
            let highest = self.numbers()?.pop_last().unwrap_or_default();
            if highest == known.number {
                return Ok(known);
            }
            if let Some(found) = self.read(highest.max(known.number))? {
                return Ok(found);
            }
        }
        Err(ArchiveError::Missing(name_of(known.number)))
    }

    /// The last of the commits that follow `manifest`, or else that itself. A listing may have left them out.
    pub fn last_from(&self, mut manifest: Arc<Manifest>) -> Result<Arc<Manifest>> {
        for _ in 0..KEPT {
            let Some(next) = self.read(manifest.number + 1)? else { return Ok(manifest) };
            manifest = next;
        }
        // A slow reader might never catch up with busy writers.
        self.listed_from(manifest)
    }

    fn read(&self, number: u64) -> Result<Option<Arc<Manifest>>> {
        let file = self.place.read_tail(&name_of(number), Some(MOST_BYTES))?;
        file.map(|file| self.decode(number, file.bytes)).transpose()
    }

    fn decode(&self, number: u64, bytes: Bytes) -> Result<Arc<Manifest>> {
        let (known, mut manifest) = self.last.lock().unwrap().clone();
        if known != bytes || bytes.is_empty() {
            manifest = Arc::new(Manifest::decode(&name_of(number), &bytes)?);
            *self.last.lock().unwrap() = (bytes, manifest.clone());
        }
        if manifest.number == number {
            Ok(manifest)
        } else {
            Err(damaged(&name_of(number))("it has another number"))
        }
    }

    /// Tries to commit `manifest`, which must follow from the one with the number before.
    pub fn create(&self, manifest: &Manifest) -> Result<Attempt> {
        let own = manifest.number;
        if self.place.create(&name_of(own), &to_json(manifest))? == Creation::Taken {
            return Ok(Attempt::Taken);
        }
        let numbers = self.numbers()?;
        let is_first = (own == 1 || numbers.contains(&(own - 1)))
            && numbers.last().is_some_and(|&highest| highest < own + KEPT);
        let outdated = numbers.into_iter().filter(|&old| old + KEPT <= own).collect();
        Ok(if is_first { Attempt::Made { outdated } } else { Attempt::Unknown })
    }

    /// Removes `outdated` commits, each only once the one before it is gone.
    pub fn remove(&self, outdated: &[u64]) -> Result<()> {
        for adjacent in outdated.chunk_by(|one, next| one + 1 == *next) {
            if self.place.read_tail(&name_of(adjacent[0].saturating_sub(1)), Some(1))?.is_none() {
                adjacent.iter().try_for_each(|&old| self.place.remove(&name_of(old)))?;
            }
        }
        Ok(())
    }

    /// A whole listing ends with many numbers in a row. One that does not is made again.
    fn numbers(&self) -> Result<BTreeSet<u64>> {
        let number = |name: &String| {
            let digits = name.strip_prefix(FOLDER)?.strip_prefix('/')?.strip_suffix(".jsonl")?;
            digits.parse().ok().filter(|&number| number < u64::MAX / 2 && name_of(number) == *name)
        };
        let mut numbers = BTreeSet::new();
        for _ in 0..ATTEMPTS {
            numbers.extend(self.place.list(FOLDER)?.iter().filter_map(number));
            let is_whole =
                |&highest: &u64| (1..highest).rev().take(KEPT as usize / 2).all(|it| numbers.contains(&it));
            if numbers.last().is_some_and(is_whole) {
                break;
            }
        }
        Ok(numbers)
    }
}

pub fn name_of(number: u64) -> String {
    format!("{FOLDER}/{number:020}.jsonl")
}
