//! Checking the rows against the ledger, and opening their accounts.

use std::io::Empty;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::bail;
use client::{Client, ClusterId, Outcome, RequestId, Statement};
use serde::Serialize;
use types::{AccountId, Kind, Position, Request};

use crate::bulk::{
    Assurances, CHUNKS_AHEAD, CardCheck, History, Lanes, Line, Observer, Pass, Sender, Source, read_ahead,
};
use crate::import::bookmark::{Bookmark, Opener};
use crate::import::survey::{Repeats, survey};
use crate::import::{Flaw, Row, Rows};

/// A batch is what lies between two bookmarks. It has at least this many chunks, which are 16,384 short rows, and as many
/// more as can be sent in about this time.
const LEAST_BATCH_CHUNKS: usize = 8;
const BATCH_TIME: Duration = Duration::from_millis(250);
/// Accounts that exist are compared with their rows so many at a time, by a sender with this part of its usual requests in flight.
const COMPARED_ROWS: usize = 16_384;
const PART_IN_FLIGHT: usize = 8;
/// The openings take no more than this part of the memory for IDs. Payments are refused when all of it is taken.
const PART_OF_ID_MEMORY: u64 = 4;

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
    lanes: Lanes,
    observer: O,
    bookmark: Bookmark,
    bookmark_path: &'a Path,
    history: History,
    /// Whether each line's account is still to be opened.
    is_missing: Vec<bool>,
    last_line: Line,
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
        mut sender: Sender,
        lanes: Lanes,
        (given, card_check): (&Assurances, &CardCheck),
        mut observer: O,
    ) -> anyhow::Result<Self> {
        let source = Source::at(file)?;
        let (digest, repeats, long_accounts) = survey(&source, given, &mut observer)?;
        long_accounts.ensure_no_cards(card_check, &mut sender)?;
        let bookmark = Bookmark::load(bookmark_path, cluster, digest)?;
        let mut import = Self {
            source,
            sender: sender.one_of(PART_IN_FLIGHT),
            lanes,
            observer,
            bookmark,
            bookmark_path,
            history: History::default(),
            is_missing: Vec::new(),
            last_line: Line(0),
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

    /// Makes one `pass` over the file: `handle` gets batch after batch of what `read` makes of the rows.
    fn in_batches<T: Send + 'static>(
        &mut self,
        pass: Pass,
        read: impl Fn(Line, &Rows<Empty>) -> Option<T> + Send + Sync + 'static,
        mut handle: impl FnMut(&mut Self, &mut [Vec<T>]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut chunks = read_ahead(Rows::new(self.source.open()?)?.0, move |records| {
            let (mut rows, mut chunk) = (Rows(records), Vec::new());
            while let Some(line) = rows.advance()? {
                chunk.extend(read(line, &rows));
            }
            Ok(chunk)
        })?;
        let mut count = LEAST_BATCH_CHUNKS;
        loop {
            let began = Instant::now();
            let (mut batch, ends): (Vec<_>, Vec<_>) =
                chunks.by_ref().take(count).collect::<anyhow::Result<_>>()?;
            let Some(&bytes_read) = ends.last() else { return Ok(()) };
            handle(self, &mut batch)?;
            self.observer.advanced(pass, self.source.share_of(bytes_read));
            let wanted = if began.elapsed() < BATCH_TIME { 2 * count } else { count / 2 };
            count = wanted.clamp(LEAST_BATCH_CHUNKS, CHUNKS_AHEAD);
        }
    }

    fn check_rows(&mut self, mut repeats: Repeats) -> anyhow::Result<()> {
        let read = |line, rows: &Rows<_>| {
            let row = rows.row();
            let account = row.as_ref().map_or_else(|_| rows.account(), |row| Some(row.account));
            Some(Unchecked { line, account, row })
        };
        self.in_batches(Pass::Checking, read, |import, batch| import.check_batch(batch, &mut repeats))
    }

    /// Finds what is wrong with a row, given the rows before it.
    fn check_within_file(&mut self, Unchecked { line, account, row }: &mut Unchecked, repeats: &mut Repeats) {
        (self.tally.rows, self.last_line) = (self.tally.rows + 1, *line);
        let earlier = account.and_then(|account| repeats.earlier_than(*line, account));
        let Ok(sound) = row else { return };
        let found = sound.profile.len();
        let expected = if found == 0 { 0 } else { *self.profile_bytes.get_or_insert(found) };
        match earlier {
            _ if found != expected => *row = Err(Flaw::ProfileSize { found, expected }),
            Some(earlier) => *row = Err(Flaw::Duplicate(earlier)),
            None => self.needed_memory += sound.memory(),
        }
    }

    /// The cheapest read shows that an account is missing, as most are. Only the others are looked at in full.
    fn check_batch(&mut self, batch: &mut [Vec<Unchecked>], repeats: &mut Repeats) -> anyhow::Result<()> {
        let reads = self.lanes.settle(&mut self.sender, batch, |_| RequestId::default(), Unchecked::read)?;
        let reads = || reads.iter().flatten();
        let accounts = batch.iter().flatten().map(|it| it.account.unwrap_or_default());
        self.follow_history(accounts.zip(reads().map(|read| read.position)))?;
        let mut others = Vec::new();
        for (unchecked, read) in batch.iter_mut().flatten().zip(reads()) {
            self.check_within_file(unchecked, repeats);
            let Unchecked { line, row, .. } = &*unchecked;
            match row {
                Ok(_) if read.outcome == Outcome::UNKNOWN_ACCOUNT => self.note(*line, Found::Missing),
                Ok(_) if self.opener_of(*line, read.position) == Opener::ThisImport => {
                    self.note(*line, Found::Done)
                }
                _ => others.push((*line, row)),
            }
        }
        others.chunks(COMPARED_ROWS).try_for_each(|rows| self.check_in_full(rows))
    }

    fn check_in_full(&mut self, rows: &[(Line, &Result<Row, Flaw>)]) -> anyhow::Result<()> {
        let sound: Vec<_> = rows.iter().filter_map(|(line, row)| Some((*line, row.as_ref().ok()?))).collect();
        let mut findings = self.look_up(&sound)?.into_iter();
        for (line, row) in rows {
            let found = row.as_ref().map_or_else(
                |&flaw| Found::Wrong(flaw),
                |_| findings.next().expect("each row was looked up"),
            );
            self.note(*line, found);
        }
        Ok(())
    }

    /// Whose the account of `line` is, which was found at this position.
    fn opener_of(&self, line: Line, found_at: Position) -> Opener {
        self.bookmark.opener_of(line, self.history.has_kept_all(found_at.shard()))
    }

    /// Compares each row with its account, unless the bookmark says that this import opened that.
    fn look_up(&mut self, rows: &[(Line, &Row)]) -> anyhow::Result<Vec<Found>> {
        let summaries =
            self.sender.settle(rows, |_| 0, |client, _, (_, row)| client.read_summary(row.account))?;
        self.follow_history(
            rows.iter().zip(&summaries).map(|((_, row), it)| (row.account, it.decision.position)),
        )?;
        let (mut findings, mut others) = (Vec::new(), Vec::new());
        for (index, (&(line, row), summary)) in rows.iter().zip(summaries).enumerate() {
            let statement = summary.decision.statement();
            findings.push(if statement.is_some() { Found::Done } else { Found::Missing });
            let opener = self.opener_of(line, summary.decision.position);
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
        let replies = self
            .sender
            .settle_once(&unsure, |client, &(.., id, row)| client.send(row.opening(id, &mut Vec::new())))?;
        for (&(index, field, ..), reply) in unsure.iter().zip(replies) {
            if reply.outcome() != Outcome::OK {
                findings[index] = Found::Wrong(Flaw::InDoubt(field));
            }
        }
        Ok(findings)
    }

    fn follow_history(&mut self, answers: impl Iterator<Item = (AccountId, Position)>) -> anyhow::Result<()> {
        // One answer speaks for all of its shard and slot.
        let mut latest = Vec::new();
        let answers = Vec::from_iter(answers.filter(|(_, position)| {
            let shard = position.shard().index();
            latest.resize(latest.len().max(shard + 1), None);
            latest[shard].replace(position.slot) != Some(position.slot)
        }));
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

    /// Makes the last pass, which opens every account whose line is right. All shards together have this `id_memory`.
    pub fn open(mut self, id_memory: u64) -> anyhow::Result<Tally> {
        self.sender.keep_ids_within(id_memory / PART_OF_ID_MEMORY);
        let is_missing = std::mem::take(&mut self.is_missing);
        let read = move |line: Line, rows: &Rows<_>| {
            Some((line, is_missing.get(line.0 as usize)?.then(|| rows.row())?.ok()?))
        };
        self.in_batches(Pass::Opening, read, |import, batch| import.open_batch(batch))?;
        self.source.check_unchanged()?;
        (self.bookmark.reached, self.bookmark.sending) = (self.last_line, Vec::new());
        self.bookmark.save(self.bookmark_path)?;
        Ok(self.tally)
    }

    fn open_batch(&mut self, batch: &[Vec<(Line, Row)>]) -> anyhow::Result<()> {
        let rows = || batch.iter().flatten();
        if rows().next().is_none() {
            return Ok(());
        }
        self.source.check_unchanged()?;
        self.bookmark.begin_batch(rows().map(|&(line, _)| line), self.sender.dated_back_millis());
        self.bookmark.save(self.bookmark_path)?;

        let answers = self.lanes.settle(
            &mut self.sender,
            batch,
            |(line, _)| self.bookmark.id_of(*line),
            |(_, row), id, buffer| row.opening(id, buffer),
        )?;
        let answered = || rows().zip(answers.iter().flatten());
        self.follow_history(answered().map(|((_, row), answer)| (row.account, answer.position)))?;
        let mut existing = Vec::new();
        for ((line, row), answer) in answered() {
            self.tally.to_open -= 1;
            match answer.outcome {
                Outcome::OK => self.note(*line, Found::Opened),
                Outcome::ACCOUNT_EXISTS => existing.push(((*line, row), answer.was_in_doubt)),
                outcome => bail!("line {}: {}", line.0, why_declined(outcome)),
            }
        }
        self.compare(existing)
    }

    /// For accounts that have appeared since the file was checked. Each says whether an earlier attempt may have opened it.
    fn compare(&mut self, existing: Vec<((Line, &Row), bool)>) -> anyhow::Result<()> {
        let rows: Vec<_> = existing.iter().map(|&(row, _)| row).collect();
        self.bookmark.unsure.extend(rows.iter().map(|&(line, _)| line));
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

/// A line that has only been read.
struct Unchecked {
    line: Line,
    /// Its number, whatever else is wrong with it.
    account: Option<AccountId>,
    row: Result<Row, Flaw>,
}

impl Unchecked {
    fn read<'a>(&self, id: RequestId, _: &'a mut Vec<u8>) -> Request<'a> {
        Request { kind: Kind::READ, id, account: self.account.unwrap_or_default(), amount: 0, payload: &[] }
    }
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
