//! A file that is read more than once.

use std::fs::{self, File};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, ensure};

use super::Records;

/// A file that must stay as it is from one pass to the next.
pub struct Source<'a> {
    path: &'a Path,
    bytes: u64,
    modified: SystemTime,
}

impl<'a> Source<'a> {
    pub fn at(path: &'a Path) -> anyhow::Result<Self> {
        let found = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(found.is_file(), "{} is read more than once, so it must be a plain file", path.display());
        Ok(Self { path, bytes: found.len(), modified: found.modified()? })
    }

    pub fn check_unchanged(&self) -> anyhow::Result<()> {
        let now = Self::at(self.path)?;
        ensure!(
            (now.bytes, now.modified) == (self.bytes, self.modified),
            "{} is being changed; run this again once it is complete",
            self.path.display()
        );
        Ok(())
    }

    pub fn open(&self) -> anyhow::Result<File> {
        File::open(self.path).with_context(|| format!("cannot read {}", self.path.display()))
    }

    /// How far through the file `records` are, from 0 to 1.
    pub fn share(&self, records: &Records<File>) -> f64 {
        self.share_of(records.bytes_read())
    }

    /// The same after so many bytes.
    pub fn share_of(&self, bytes_read: u64) -> f64 {
        bytes_read as f64 / self.bytes as f64
    }
}
