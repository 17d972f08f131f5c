//! The two passes over the file.

use std::collections::{HashSet, VecDeque};
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::{iter, panic, thread};

use types::{Outcome, Position, UnixTime};

use super::doubts::Doubts;
use super::report::{Entry, Report, Verdict};
use super::{Poster, Rows, Summary};
use crate::bulk::{Assurances, Branches, History, LongAccounts, Observer, Pass, Sender, Source, wall_clock};
use crate::exceptions::explain;

const BATCH_ROWS: usize = 8_192;
/// While some wait for the ledger, others look in the archive.
pub const BATCHES_IN_FLIGHT: usize = 16;

/// A file whose rows have been checked, each by itself.
pub struct Clearing<'a, O> {
    source: Source<'a>,
    observer: O,
    now: UnixTime,
    /// Whether the rows have the numbers of cards, and not of accounts.
    pub names_cards: bool,
    /// They must be no cards.
    pub long_accounts: LongAccounts,
    /// How many rows are.
    pub malformed: u64,
    /// The sum of the other rows' amounts.
    pub total: u128,
}

impl<'a, O: Observer> Clearing<'a, O> {
    /// Makes the first pass, and tells `observer` of each malformed row.
    pub fn read(
        file: &'a Path,
        given_total: Option<u128>,
        given: &Assurances,
        mut observer: O,
    ) -> anyhow::Result<Self> {
        let (source, now) = (Source::at(file)?, wall_clock());
        let (mut rows, mut malformed, mut total) = (Rows::new(source.open()?, now)?, 0, 0);
        let mut doubts = Doubts::new(&rows, given_total, given)?;
        while let Some((line, row)) = rows.read()? {
            total += row.as_ref().map_or(0, |row| u128::from(row.event.amount.unsigned_abs()));
            doubts.add(&rows, line, row.as_ref().ok(), total)?;
            if let Err(flaw) = row {
                malformed += 1;
                observer.found(line, &flaw);
            }
            if line.0.is_multiple_of(BATCH_ROWS as u64) {
                observer.advanced(Pass::Reading, source.share(&rows.records));
            }
        }
        let (names_cards, long_accounts) = (rows.names_cards(), doubts.finish(&mut observer)?);
        Ok(Self { source, observer, now, names_cards, long_accounts, malformed, total })
    }

    /// Makes the second pass. Without a `report` it is a dry run.
    pub fn post(mut self, poster: &Poster, report: Option<&Path>) -> anyhow::Result<Summary> {
        let is_dry_run = report.is_none();
        let mut books = Books::new(poster.sender.clone(), report.map(Report::create).transpose()?);
        let mut rows = Rows::new(self.source.open()?, self.now)?;
        let Self { source, observer, .. } = &mut self;
        thread::scope(|scope| {
            // One more batch waits at each end.
            let (begun, in_flight) = sync_channel(BATCHES_IN_FLIGHT - 2);
            let reader = scope.spawn(move || {
                loop {
                    let batch = iter::from_fn(|| rows.read().transpose()).take(BATCH_ROWS);
                    let batch = batch.map(|row| row.map(|(line, row)| Entry::new(line, row)));
                    let mut entries = batch.collect::<anyhow::Result<Vec<_>>>()?;
                    source.check_unchanged()?;
                    let is_last = entries.len() < BATCH_ROWS;
                    let batch = scope.spawn(move || poster.post(&mut entries, is_dry_run).map(|()| entries));
                    if begun.send((batch, source.share(&rows.records))).is_err() || is_last {
                        return Ok(());
                    }
                }
            });
            for (batch, share) in in_flight {
                books.add(join(batch)?, observer)?;
                observer.advanced(if is_dry_run { Pass::Checking } else { Pass::Posting }, share);
            }
            join(reader)
        })?;
        books.report.map(Report::finish).transpose()?;
        Ok(books.summary)
    }
}

fn join<T>(thread: thread::ScopedJoinHandle<anyhow::Result<T>>) -> anyhow::Result<T> {
    thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
}

/// Takes the batches that have ended, in the file's order.
struct Books {
    sender: Sender,
    report: Option<Report>,
    summary: Summary,
    history: History,
    branches: Branches,
    /// The answers to the batches that were in flight together with the next. A row that the file has twice may be in two of them.
    recent: VecDeque<Vec<Position>>,
    answered: HashSet<Position>,
}

impl Books {
    fn new(sender: Sender, report: Option<Report>) -> Self {
        let (summary, history, branches, recent, answered) = Default::default();
        Self { sender, report, summary, history, branches, recent, answered }
    }

    fn add(&mut self, mut entries: Vec<Entry>, observer: &mut impl Observer) -> anyhow::Result<()> {
        let mut answers = Vec::new();
        for entry in entries.iter_mut().filter(|entry| entry.verdict != Verdict::DoneBefore) {
            match entry.account.zip(entry.answer) {
                Some((account, it)) if self.answered.insert(it.position) => {
                    answers.push((account, it.position))
                }
                Some(_) => entry.verdict = Verdict::DoneBefore,
                None => {}
            }
        }
        self.history.follow(&answers, &mut self.branches, &mut self.sender)?;
        self.recent.push_back(answers.into_iter().map(|(_, position)| position).collect());
        if self.recent.len() > BATCHES_IN_FLIGHT {
            self.recent.pop_front().iter().flatten().for_each(|it| _ = self.answered.remove(it));
        }

        for entry in &entries {
            self.summary.add(entry);
            if let Verdict::Exception(reason) = entry.verdict {
                let what =
                    entry.exception.map_or("would be an exception".into(), |key| format!("exception {key}"));
                observer.found(
                    entry.line,
                    &format_args!("{what}, `{}`: {}", Outcome(reason), explain(Outcome(reason))),
                );
            }
        }
        self.report.as_mut().map_or(Ok(()), |report| report.add(&entries))
    }
}
