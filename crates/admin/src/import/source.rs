//! The file, and the first pass over it.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use types::{AccountId, Digest};

use crate::import::{Line, Observer, Pass, Rows};

const LINES_BETWEEN_REPORTS: u64 = 16_384;

/// The numbers that are on several lines, each with the first of those once it has been passed.
pub struct Repeats(HashMap<AccountId, Option<Line>>);

impl Repeats {
    /// The earlier line that has the `account` of this one, if any. Every line must be shown, in order.
    pub fn earlier_than(&mut self, line: Line, account: AccountId) -> Option<Line> {
        Some(*self.0.get_mut(&account)?.get_or_insert(line)).filter(|&first| first != line)
    }
}

/// A file that must stay as it is from one pass to the next.
pub struct Source<'a> {
    path: &'a Path,
    bytes: u64,
    modified: SystemTime,
}

impl<'a> Source<'a> {
    pub fn at(path: &'a Path) -> anyhow::Result<Self> {
        let found = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(found.is_file(), "{} is read three times, so it must be a plain file", path.display());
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

    pub fn rows(&self) -> anyhow::Result<Rows<File>> {
        Rows::new(File::open(self.path).with_context(|| format!("cannot read {}", self.path.display()))?)
    }

    /// How far through the file `rows` are, from 0 to 1.
    pub fn share(&self, rows: &Rows<File>) -> f64 {
        rows.bytes_read() as f64 / self.bytes as f64
    }

    /// The digest of the rows, and the numbers that repeat. Sorting takes 8 bytes a row, a third of what a set would.
    pub fn survey(&self, observer: &mut impl Observer) -> anyhow::Result<(Digest, Repeats)> {
        let (mut rows, mut accounts) = (self.rows()?, Vec::new());
        let mut digest = rows.digest(Digest::default());
        while let Some(line) = rows.advance()? {
            digest = rows.digest(digest.then(&line.0.to_le_bytes()));
            accounts.extend(rows.account());
            if line.0.is_multiple_of(LINES_BETWEEN_REPORTS) {
                observer.advanced(Pass::Reading, self.share(&rows));
            }
        }
        accounts.sort_unstable();
        let repeated = accounts.chunk_by(AccountId::eq).filter(|same| same.len() > 1);
        Ok((digest, Repeats(repeated.map(|same| (same[0], None)).collect())))
    }
}
