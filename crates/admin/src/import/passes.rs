//! Checking the rows against the ledger, and opening their accounts.

use std::path::Path;

use anyhow::bail;
use client::{Annotations, Client, ClusterId, Outcome, Pending, RequestId, Statement};
use serde::Serialize;

use crate::bulk::{History, Line, Observer, Pass, Sender, Settled, Source};
use crate::import::bookmark::{Bookmark, Opener};
use crate::import::survey::{Repeats, survey};
use crate::import::{Flaw, Row, Rows};

/// The rows between two bookmarks.
const BATCH_ROWS: usize = 16_384;

/// What became of the rows. The last five add up to the first.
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
    /// Those whose account differs, and may or may not have been opened by this import.
    pub in_doubt: u64,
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
    history: History,
    /// Whether each line's account is still to be opened.
    is_missing: Vec<bool>,
    /// The size of the file's first profile.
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
        let (digest, repeats) = survey(&source, &mut observer)?;
        let bookmark = Bookmark::load(bookmark_path, cluster, digest)?;
        let mut import = Self {
            source,
            sender,
            observer,
            bookmark,
            bookmark_path,
            history: History::default(),
            is_missing: Vec::new(),
            profile_bytes: None,
            needed_memory: 0,
            tally: Tally::default(),
        };
        import.check_rows(repeats)?;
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

    fn check_rows(&mut self, mut repeats: Repeats) -> anyhow::Result<()> {
        let (mut rows, mut batch) = (Rows::new(self.source.open()?)?, Vec::new());
        while let Some(line) = rows.advance()? {
            self.tally.rows += 1;
            let earlier = rows.account().and_then(|account| repeats.earlier_than(line, account));
            let row = rows.row().and_then(|row| self.keep_profile_size(row));
            let row = row.and_then(|row| earlier.map_or(Ok(row), |earlier| Err(Flaw::Duplicate(earlier))));
            self.needed_memory += row.as_ref().map_or(0, Row::memory);
            batch.push((line, row));
            if self.tally.rows.is_multiple_of(BATCH_ROWS as u64) {
                self.check_batch(std::mem::take(&mut batch))?;
                self.observer.advanced(Pass::Checking, self.source.share(&rows.0));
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
        let sound: Vec<_> =
            batch.iter().filter_map(|(line, row)| Some((*line, row.as_ref().ok()?))).collect();
        let mut findings = self.look_up(&sound)?.into_iter();
        for (line, row) in &batch {
            let found = row.as_ref().map_or_else(
                |&flaw| Found::Wrong(flaw),
                |_| findings.next().expect("each row was looked up"),
            );
            self.note(*line, found);
        }
        Ok(())
    }

    /// Compares each row with its account, unless the bookmark says that this import opened that.
    fn look_up(&mut self, rows: &[(Line, &Row)]) -> anyhow::Result<Vec<Found>> {
        let summaries =
            self.sender.settle(rows, |_| 0, |client, _, (_, row)| client.read_summary(row.account))?;
        self.follow_history(rows.iter().map(|&(_, row)| row), &summaries)?;
        let (mut findings, mut others) = (Vec::new(), Vec::new());
        for (index, (&(line, row), summary)) in rows.iter().zip(summaries).enumerate() {
            let statement = summary.decision.statement();
            findings.push(if statement.is_some() { Found::Done } else { Found::Missing });
            let opener =
                self.bookmark.opener_of(line, self.history.has_kept_all(summary.decision.position.shard()));
            let statement = statement.filter(|_| opener != Opener::ThisImport);
            others.extend(statement.map(|statement| (index, row, statement, opener)));
        }
        let read = |client: &Client, _, (_, row, ..): &(_, &Row, _, _)| client.read_profile(row.account);
        let profiles = self.sender.settle(&others, |(_, row, ..)| row.profile.len(), read)?;

        let mut unsure = Vec::new();
        for ((index, row, statement, opener), profile) in others.into_iter().zip(profiles) {
            let Some(field) = difference(row, &statement, &profile.decision.payload) else { continue };
            let line = rows[index].0;
            if opener == Opener::Unsure {
                unsure.push((index, field, self.bookmark.id_of(line), row));
            } else {
                findings[index] = Found::Wrong(Flaw::Conflict(field));
            }
        }
        // The account exists, so this changes nothing. It is `ok` only as the first answer to the request that opened it.
        let replies = self.sender.settle_once(&unsure, |client, &(.., id, row)| open(client, id, row))?;
        for (&(index, field, ..), reply) in unsure.iter().zip(replies) {
            if reply.outcome() != Outcome::OK {
                findings[index] = Found::Wrong(Flaw::InDoubt(field));
            }
        }
        Ok(findings)
    }

    fn follow_history<'row>(
        &mut self,
        rows: impl Iterator<Item = &'row Row>,
        answers: &[Settled],
    ) -> anyhow::Result<()> {
        let answers: Vec<_> =
            rows.zip(answers).map(|(row, it)| (row.account, it.decision.position)).collect();
        self.history.follow(&answers, &mut self.bookmark.branches, &mut self.sender)
    }

    /// Counts a line, and has the next bookmark tell of it.
    fn note(&mut self, line: Line, found: Found) {
        self.bookmark.unsure.remove(&line);
        self.bookmark.conflicts.remove(&line);
        match found {
            Found::Missing => {
                self.tally.to_open += 1;
                // The ledger has lost it, and this run may stop before it has opened it again.
                self.bookmark.conflicts.extend((line <= self.bookmark.reached).then_some(line));
                self.is_missing.resize(line.0 as usize, false);
                self.is_missing.push(true);
            }
            Found::Opened => self.tally.opened += 1,
            Found::Done => self.tally.done_before += 1,
            Found::Wrong(flaw @ Flaw::InDoubt(_)) => {
                self.tally.in_doubt += 1;
                self.bookmark.unsure.insert(line);
                self.observer.found(line, &flaw);
            }
            Found::Wrong(flaw) => {
                self.tally.errors += 1;
                self.bookmark
                    .conflicts
                    .extend(matches!(flaw, Flaw::Conflict(_) | Flaw::Overtaken).then_some(line));
                self.observer.found(line, &flaw);
            }
        }
    }

    /// Makes the last pass, which opens every account whose line is right.
    pub fn open(mut self) -> anyhow::Result<Tally> {
        let (mut rows, mut batch, mut last) = (Rows::new(self.source.open()?)?, Vec::new(), Line(0));
        while let Some(line) = rows.advance()? {
            last = line;
            if self.is_missing.get(line.0 as usize) == Some(&true) {
                batch.extend(rows.row().map(|row| (line, row)));
            }
            if batch.len() == BATCH_ROWS {
                self.open_batch(&std::mem::take(&mut batch))?;
                self.observer.advanced(Pass::Opening, self.source.share(&rows.0));
            }
        }
        self.open_batch(&batch)?;
        self.source.check_unchanged()?;
        self.bookmark.reached = last;
        self.bookmark.save(self.bookmark_path)?;
        Ok(self.tally)
    }

    fn open_batch(&mut self, batch: &[(Line, Row)]) -> anyhow::Result<()> {
        let Some(&(last, _)) = batch.last() else { return Ok(()) };
        self.source.check_unchanged()?;
        self.bookmark.reached = self.bookmark.reached.max(last);
        self.bookmark.unsure.extend(batch.iter().map(|&(line, _)| line));
        self.bookmark.sent_millis = self.sender.dated_back_millis();
        self.bookmark.save(self.bookmark_path)?;

        let answers = self.sender.settle_from(
            batch,
            |(line, _)| self.bookmark.id_of(*line),
            |(_, row)| row.profile.len(),
            |client, id, (_, row)| open(client, id, row),
        )?;
        self.follow_history(batch.iter().map(|(_, row)| row), &answers)?;
        let mut existing = Vec::new();
        for ((line, row), Settled { decision, was_in_doubt }) in batch.iter().zip(answers) {
            self.tally.to_open -= 1;
            match decision.outcome {
                Outcome::OK => self.note(*line, Found::Opened),
                Outcome::ACCOUNT_EXISTS => existing.push(((*line, row), was_in_doubt)),
                outcome => bail!("line {}: {}", line.0, why_declined(outcome)),
            }
        }
        self.compare(existing)
    }

    /// For accounts that have appeared since the file was checked. Each says whether an earlier attempt may have opened it.
    fn compare(&mut self, existing: Vec<((Line, &Row), bool)>) -> anyhow::Result<()> {
        let rows: Vec<_> = existing.iter().map(|&(row, _)| row).collect();
        for (((line, _), was_in_doubt), found) in existing.into_iter().zip(self.look_up(&rows)?) {
            let found = match found {
                Found::Missing => bail!("line {}: the ledger has lost its account; run this again", line.0),
                Found::Done if was_in_doubt => Found::Opened,
                Found::Wrong(_) if !was_in_doubt => Found::Wrong(Flaw::Overtaken),
                found => found,
            };
            self.note(line, found);
        }
        Ok(())
    }
}

/// What has become of a row.
#[derive(Clone, Copy)]
enum Found {
    Missing,
    Opened,
    Done,
    Wrong(Flaw),
}

fn open(client: &Client, id: RequestId, row: &Row) -> Pending {
    let annotations = Annotations { currency: row.currency, ..Annotations::default() };
    client.with_annotations(&annotations).open(row.account, id, row.balance, row.limit, &row.profile)
}

fn why_declined(outcome: Outcome) -> String {
    match outcome {
        Outcome::LEDGER_FULL => {
            "its shard's account_memory is full; the lines before it are imported, and the \
                                 whole file needs a larger cluster"
                .into()
        }
        Outcome::WRONG_PROFILE_SIZE => {
            "this ledger's profiles have another size; `clockwork profile` shows one".into()
        }
        outcome => format!("the ledger declined it as `{outcome}`"),
    }
}

/// The field in which an account is not as its row describes it, if any.
fn difference(row: &Row, statement: &Statement, profile: &[u8]) -> Option<&'static str> {
    // An account without a profile reads zeros once another in its shard has one.
    let has_none = row.profile.is_empty() && profile.iter().all(|&byte| byte == 0);
    if statement.posted != row.balance {
        Some("balance")
    } else if statement.limit != row.limit {
        Some("limit")
    } else if row.currency.is_some() && statement.currency != row.currency {
        Some("currency")
    } else if profile != row.profile && !has_none {
        Some("profile")
    } else {
        None
    }
}
