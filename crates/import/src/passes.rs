//! The three passes over the file.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use client::{AccountId, ClusterId, Outcome};
use serde::Serialize;
use wire::Digest;

use crate::bookmark::Bookmark;
use crate::sender::Settled;
use crate::{Flaw, Line, Row, Rows, Sender};

/// The rows between two bookmarks.
const BATCH_ROWS: usize = 16_384;

/// What an import is busy with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// Finding the numbers that repeat.
    Reading,
    /// Looking the accounts up.
    Checking,
    /// Opening them.
    Opening,
}

/// Whoever wants to know how an import is going.
pub trait Observer {
    /// `pass` has come this far through the file, from 0 to 1.
    fn advanced(&mut self, pass: Pass, share: f64);

    /// This line will not be imported.
    fn found(&mut self, line: Line, flaw: Flaw);
}

/// What became of the rows. The last four add up to the first.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    /// All but the header and blank lines.
    pub rows: u64,
    /// Those that this run opened.
    pub opened: u64,
    /// Those that an earlier run dealt with, or whose account exists just as they describe it.
    pub done_before: u64,
    /// Those that this run found wrong.
    pub errors: u64,
    /// Those that are right, and still to be opened.
    pub to_open: u64,
}

/// A file that has been checked against the ledger.
pub struct Import<'a, O> {
    source: Source<'a>,
    sender: Sender,
    observer: O,
    bookmark: Bookmark,
    bookmark_path: &'a Path,
    /// The lines that are not to be sent.
    passed_over: Vec<Line>,
    profile_bytes: Option<usize>,
    needed_memory: u64,
    tally: Tally,
}

impl<'a, O: Observer> Import<'a, O> {
    /// Makes the first two passes, which change nothing.
    pub fn check(
        file: &'a Path,
        bookmark_path: &'a Path,
        cluster: ClusterId,
        sender: Sender,
        mut observer: O,
    ) -> anyhow::Result<Self> {
        let source = Source::at(file)?;
        let (digest, repeated) = source.survey(&mut observer)?;
        let bookmark = Bookmark::load(bookmark_path, cluster, digest)?;
        let (passed_over, profile_bytes, needed_memory, tally) = Default::default();
        let mut import = Self {
            source,
            sender,
            observer,
            bookmark,
            bookmark_path,
            passed_over,
            profile_bytes,
            needed_memory,
            tally,
        };
        import.check_rows(repeated)?;
        import.passed_over.sort_unstable();
        Ok(import)
    }

    /// How things stand.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// What the file's accounts take of `account_memory`, in all shards together.
    pub fn needed_memory(&self) -> u64 {
        self.needed_memory
    }

    fn check_rows(&mut self, mut first_lines: HashMap<AccountId, Option<Line>>) -> anyhow::Result<()> {
        let (mut rows, mut batch) = (self.source.rows()?, Vec::new());
        while let Some(line) = rows.advance()? {
            self.tally.rows += 1;
            let first = rows.account().and_then(|account| first_lines.get_mut(&account));
            let first = first.map_or(line, |first| *first.get_or_insert(line));
            let row = rows.row().and_then(|row| self.keep_profile_size(row));
            let row = row.and_then(|row| if first == line { Ok(row) } else { Err(Flaw::Duplicate(first)) });
            self.needed_memory += row.as_ref().map_or(0, Row::memory);
            match row {
                _ if line <= self.bookmark.done => self.tally.done_before += 1,
                // An earlier run has checked it, and may have opened it.
                Ok(_) if line <= self.bookmark.begun => self.tally.to_open += 1,
                row => batch.push((line, row)),
            }
            if self.tally.rows.is_multiple_of(BATCH_ROWS as u64) {
                self.check_batch(std::mem::take(&mut batch))?;
                self.observer.advanced(Pass::Checking, self.source.share(&rows));
            }
        }
        self.check_batch(batch)
    }

    fn keep_profile_size(&mut self, row: Row) -> Result<Row, Flaw> {
        let found = row.profile.len();
        let expected = if found == 0 { 0 } else { *self.profile_bytes.get_or_insert(found) };
        if found == expected { Ok(row) } else { Err(Flaw::ProfileSize { found, expected }) }
    }

    fn check_batch(&mut self, batch: Vec<(Line, Result<Row, Flaw>)>) -> anyhow::Result<()> {
        let rows = || batch.iter().filter_map(|(_, row)| row.as_ref().ok());
        let summaries =
            self.sender.settle(rows(), false, |client, _, row| client.read_summary(row.account))?;
        let existing =
            rows().zip(&summaries).filter(|(_, summary)| summary.decision.is_ok()).map(|(row, _)| row);
        let profiles =
            self.sender.settle(existing, true, |client, _, row| client.read_profile(row.account))?;
        let (mut summaries, mut profiles) = (summaries.into_iter(), profiles.into_iter());

        for (line, row) in batch {
            let exists = row.and_then(|row| {
                let summary = summaries.next().expect("each row was looked up").decision;
                let Some(statement) = summary.statement() else { return Ok(false) };
                let profile = profiles.next().expect("each account's profile was read").decision.payload;
                let likenesses = [
                    ("balance", statement.posted == row.balance),
                    ("limit", statement.limit == row.limit),
                    ("profile", profile == row.profile),
                ];
                likenesses
                    .iter()
                    .find(|(_, is_equal)| !is_equal)
                    .map_or(Ok(true), |it| Err(Flaw::Conflict(it.0)))
            });
            match exists {
                Ok(false) => self.tally.to_open += 1,
                Ok(true) => self.tally.done_before += 1,
                Err(flaw) => self.report(line, flaw),
            }
            self.passed_over.extend((exists != Ok(false)).then_some(line));
        }
        Ok(())
    }

    fn report(&mut self, line: Line, flaw: Flaw) {
        self.tally.errors += 1;
        self.observer.found(line, flaw);
    }

    /// Makes the last pass, which opens every account whose line is right.
    pub fn open(mut self) -> anyhow::Result<Tally> {
        let (mut rows, mut batch) = (self.source.rows()?, Vec::new());
        let Bookmark { done, begun: begun_before, .. } = self.bookmark;
        while let Some(line) = rows.advance()? {
            if line > done && self.passed_over.binary_search(&line).is_err() {
                batch.extend(rows.row().map(|row| (line, row)));
            }
            if batch.len() == BATCH_ROWS {
                self.open_batch(&std::mem::take(&mut batch), begun_before)?;
                self.observer.advanced(Pass::Opening, self.source.share(&rows));
            }
        }
        self.open_batch(&batch, begun_before)?;
        self.source.check_unchanged()?;
        self.bookmark.save(self.bookmark_path)?;
        Ok(self.tally)
    }

    fn open_batch(&mut self, batch: &[(Line, Row)], begun_before: Line) -> anyhow::Result<()> {
        let Some(&(last, _)) = batch.last() else { return Ok(()) };
        self.source.check_unchanged()?;
        self.bookmark.begun = last.max(begun_before);
        self.bookmark.save(self.bookmark_path)?;
        let answers = self.sender.settle(batch.iter().map(|(_, row)| row), true, |client, id, row| {
            client.open(row.account, id, row.balance, row.limit, &row.profile)
        })?;
        for (&(line, _), Settled { decision, was_in_doubt }) in batch.iter().zip(answers) {
            self.tally.to_open -= 1;
            match decision.outcome {
                Outcome::OK => self.tally.opened += 1,
                Outcome::ACCOUNT_EXISTS if line <= begun_before => self.tally.done_before += 1,
                Outcome::ACCOUNT_EXISTS if was_in_doubt => self.tally.opened += 1,
                Outcome::ACCOUNT_EXISTS => self.report(line, Flaw::Overtaken),
                Outcome::LEDGER_FULL => bail!(
                    "line {}: its shard's account_memory is full; the lines before it are imported, and the \
                     whole file needs a larger cluster",
                    line.0
                ),
                Outcome::WRONG_PROFILE_SIZE => bail!(
                    "line {}: this ledger's profiles have another size; `clockwork profile` shows one",
                    line.0
                ),
                outcome => bail!("line {}: the ledger declined it as `{outcome}`", line.0),
            }
        }
        self.bookmark.done = last;
        Ok(())
    }
}

/// A file that must stay as it is from one pass to the next.
struct Source<'a> {
    path: &'a Path,
    bytes: u64,
    modified: SystemTime,
}

impl<'a> Source<'a> {
    fn at(path: &'a Path) -> anyhow::Result<Self> {
        let found = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(found.is_file(), "{} is read three times, so it must be a plain file", path.display());
        Ok(Self { path, bytes: found.len(), modified: found.modified()? })
    }

    fn check_unchanged(&self) -> anyhow::Result<()> {
        let now = Self::at(self.path)?;
        ensure!(
            (now.bytes, now.modified) == (self.bytes, self.modified),
            "{} is being changed; run this again once it is complete",
            self.path.display()
        );
        Ok(())
    }

    fn rows(&self) -> anyhow::Result<Rows<File>> {
        Rows::new(File::open(self.path).with_context(|| format!("cannot read {}", self.path.display()))?)
    }

    fn share(&self, rows: &Rows<File>) -> f64 {
        rows.bytes_read() as f64 / self.bytes as f64
    }

    /// The digest of the rows, and the numbers that repeat. Sorting takes 8 bytes a row, a third of what a set would.
    fn survey(
        &self,
        observer: &mut impl Observer,
    ) -> anyhow::Result<(Digest, HashMap<AccountId, Option<Line>>)> {
        let (mut rows, mut accounts) = (self.rows()?, Vec::new());
        let mut digest = rows.digest(Digest::default());
        while let Some(line) = rows.advance()? {
            digest = rows.digest(digest.then(&line.0.to_le_bytes()));
            accounts.extend(rows.account());
            if line.0.is_multiple_of(BATCH_ROWS as u64) {
                observer.advanced(Pass::Reading, self.share(&rows));
            }
        }
        accounts.sort_unstable();
        let repeated = accounts.chunk_by(AccountId::eq).filter(|same| same.len() > 1);
        Ok((digest, repeated.map(|same| (same[0], None)).collect()))
    }
}
