//! The numbered manifests. The one with the highest number counts.
//!
//! A writer commits by creating the next number, which only one can. Old commits are removed, so a writer that was frozen may find its number free
//! again. It therefore lists the commits afterward. Nobody removes a number until [`KEPT`] later ones exist, so with fewer, its own is the first
//! of that number. With more it cannot tell, and goes by the latest. Its file is not the highest, and so means nothing to anybody.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use place::{Creation, Place};

use crate::error::damaged;
use crate::manifest::{MOST_BYTES, Manifest, read_earlier, to_json};
use crate::{ArchiveError, Result};

pub const FOLDER: &str = "_commits";
/// So few that one reply of a file server or a bucket lists them all, at one moment.
pub const KEPT: u64 = 32;
/// How often the commits are listed again because the highest was gone by the time that it was read.
const ATTEMPTS: usize = 3;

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
            let Some(number) = self.numbers()?.pop() else {
                match read_earlier(&self.place) {
                    // The first commit may have come meanwhile.
                    Err(ArchiveError::NoManifest(_)) => continue,
                    earlier => return Ok(earlier?.map(Arc::new)),
                }
            };
            match self.place.read_tail(&name_of(number), Some(MOST_BYTES))? {
                Some(file) => return self.decode(number, file.bytes).map(Some),
                None => failure = ArchiveError::Missing(name_of(number)),
            }
        }
        Err(failure)
    }

    /// The same where there must be one.
    pub fn expect_latest(&self) -> Result<Arc<Manifest>> {
        self.latest()?.ok_or_else(|| ArchiveError::Absent(self.place.to_string()))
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

    /// Tries to commit `manifest`, which must follow from the one with the number before. Returns whether that is known to have succeeded.
    ///
    /// Otherwise it has failed, unless there are [`KEPT`] later ones by now: its own file may then have been removed before it was read back.
    pub fn create(&self, manifest: &Manifest) -> Result<bool> {
        if self.place.create(&name_of(manifest.number), &to_json(manifest))? == Creation::Taken {
            return Ok(false);
        }
        let numbers = self.numbers()?;
        if numbers.last().is_none_or(|&highest| highest >= manifest.number + KEPT) {
            return Ok(false);
        }
        for &old in numbers.iter().filter(|&&old| old + KEPT <= manifest.number) {
            self.place.remove(&name_of(old))?;
        }
        Ok(true)
    }

    /// In order.
    fn numbers(&self) -> Result<Vec<u64>> {
        let number = |name: &String| {
            let digits = name.strip_prefix(FOLDER)?.strip_prefix('/')?.strip_suffix(".jsonl")?;
            digits.parse().ok().filter(|&number| number < u64::MAX / 2 && name_of(number) == *name)
        };
        Ok(self.place.list(FOLDER)?.iter().filter_map(number).collect())
    }
}

pub fn name_of(number: u64) -> String {
    format!("{FOLDER}/{number:020}.jsonl")
}
