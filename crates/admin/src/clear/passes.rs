//! Checking the file, and taking it through the ledger a batch at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{bail, ensure};
use client::{CardKey, RequestId};
use types::CheckedRow;
use xxhash_rust::xxh3::Xxh3Default;

use super::batch::{Batch, Claim, Stage};
use super::completions::{Completion, Completions};
use super::fingerprints::{Place, SHORT_FILE_ROWS, Sample, Sampler, refuse_repeat};
use super::marker::{Marked, Marker, Markers};
use super::outline::{self, Outline};
use super::repeats::Repeats;
use super::report::{DONE_BEFORE, Entry, Report};
use super::row_set::RowSet;
use super::rows::add_to_digest;
use super::{BATCH_ROWS, Poster, RowType, Rows, Summary, names, now};
use crate::bulk::{Observer, Pass, Source};

/// While the shards' clocks are apart, up to so many batches share each wait for the slowest.
const MOST_BATCHES_TOGETHER: u32 = 16;
/// A wait that is shorter than this is not worth leaving more than one batch in doubt for.
const SHORT_WAIT: Duration = Duration::from_millis(50);

/// Another file counts as stopped once it has posted nothing for at least this long. Safety does not rest on it.
const QUIET: Duration = Duration::from_secs(2);

/// A file that has been read once.
pub struct Clearing<'a, O> {
    source: Source<'a>,
    card_key: Option<&'a CardKey>,
    note: &'a str,
    observer: O,
    digest: u128,
    /// The digest under which earlier versions cleared it.
    text_digest: u128,
    sample: Sample,
    /// That of all its rows, if it is new, and that of those which have been declined.
    outline: Outline,
    declined: Outline,
    row_count: u64,
    malformed: u64,
    total: u128,
    names_holds: bool,
    /// The holds that partial rows take from, and may use up.
    parted_holds: BTreeSet<RequestId>,
    /// How far the latest check has searched, and what it has found.
    checked: CheckedRow,
    completions: Completions,
    /// The batches that were not done then, by their first rows, and whether each had been claimed.
    open_batches: BTreeMap<u64, bool>,
    /// See [`Batch::without_holds`].
    without_holds: BTreeSet<u64>,
    summary: Summary,
}

/// A batch that has no row in doubt, and is yet to be finished.
struct Answered<'a> {
    batch: &'a Batch,
    declined: RowSet,
    markers: Vec<Marker>,
}

impl<'a, O: Observer> Clearing<'a, O> {
    /// Makes the first pass, which needs no cluster. See [`Rows::with_note`] for the `note`.
    pub fn read(
        file: &'a Path,
        card_key: Option<&'a CardKey>,
        note: &'a str,
        mut observer: O,
    ) -> anyhow::Result<Self> {
        let source = Source::at(file)?;
        let mut rows = Rows::new(source.open()?, card_key, now())?.with_note(note);
        let (mut digest, mut text_digest) = (Xxh3Default::new(), Xxh3Default::new());
        let (mut sampler, mut index, mut malformed, mut total) = (Sampler::new(rows.card_key), 0, 0, 0);
        let (mut names_holds, mut parted_holds) = (false, BTreeSet::new());
        while let Some(line) = rows.advance()? {
            let row = rows.row();
            add_to_digest(&row, &mut digest);
            rows.add_to_text_digest(&row, &mut text_digest);
            match row {
                Ok(row) => {
                    total += u128::from(row.amount);
                    names_holds |= row.hold.is_some();
                    parted_holds.extend(row.hold.filter(|_| row.row_type == RowType::Partial));
                    sampler.add(Place { index, line }, &row);
                }
                Err(flaw) => {
                    malformed += 1;
                    observer.found(line, &flaw);
                }
            }
            index += 1;
            if index.is_multiple_of(BATCH_ROWS as u64) {
                observer.advanced(Pass::Reading, source.share(&rows.records));
            }
        }
        source.check_unchanged()?;
        let (digest, text_digest) = (digest.digest128(), text_digest.digest128());
        let (sample, completions, summary) = (sampler.finish(digest), Completions::new(), Summary::default());
        Ok(Self {
            source,
            card_key,
            note,
            observer,
            digest,
            text_digest,
            sample,
            outline: Outline::default(),
            declined: Outline::default(),
            row_count: index,
            checked: CheckedRow::default(),
            open_batches: BTreeMap::new(),
            malformed,
            total,
            names_holds,
            parted_holds,
            completions,
            without_holds: BTreeSet::new(),
            summary,
        })
    }

    /// How many rows are malformed.
    pub fn malformed(&self) -> u64 {
        self.malformed
    }

    /// The sum of the other rows' amounts, whatever their types and currencies.
    pub fn total(&self) -> u128 {
        self.total
    }

    /// Finds what the ledger would decline, and changes nothing.
    pub fn rehearse(
        mut self,
        name: &str,
        may_leave_doubts: bool,
        mut poster: Poster,
    ) -> anyhow::Result<Summary> {
        let is_begun = self.recognise(name, &mut poster)?;
        self.check(is_begun, may_leave_doubts, &mut poster)?;
        let mut rows = self.rows()?;
        while let Some(batch) = self.next_batch(&mut rows, self.summary.rows)? {
            self.count(batch.rehearse(&mut poster)?);
            self.observer.advanced(Pass::Checking, self.source.share(&rows.records));
        }
        Ok(self.summary)
    }

    /// Posts the rows that no run has posted. It stops at a batch with rows in doubt, unless it `may_leave_doubts`.
    pub fn post(
        mut self,
        name: &str,
        report: &Path,
        may_leave_doubts: bool,
        mut poster: Poster,
    ) -> anyhow::Result<Summary> {
        let is_begun = self.recognise(name, &mut poster)?;
        let first = self.next_batch(&mut self.rows()?, 0)?;
        let belongs =
            |entry: &Entry| first.as_ref().is_some_and(|it| entry.id() == it.id(entry.id().millis(), 0));
        let mut report = Report::open(report, belongs)?;
        poster.resumed_file = is_begun.then_some(self.digest as u64);
        self.check(is_begun, may_leave_doubts, &mut poster)?;
        self.refuse_unchecked(may_leave_doubts)?;
        self.claim_file(name, is_begun, &mut poster)?;

        let (mut rows, mut together) = (self.rows()?, 1);
        let batch_time = poster.sender.time_for(BATCH_ROWS as u32).max(SHORT_WAIT);
        while self.summary.rows < self.row_count
            && let () = self.await_turn(&mut poster)?
            && let batches = self.next_batches(&mut rows, together)?
            && !batches.is_empty()
        {
            let waited = self.post_batches(&batches, &mut report, may_leave_doubts, &mut poster)?;
            together = (waited.div_duration_f64(batch_time) as u32).clamp(1, MOST_BATCHES_TOGETHER);
            self.observer.advanced(Pass::Posting, self.source.share(&rows.records));
        }
        if self.summary.errors == self.summary.rows {
            self.sample.give_up_file(&mut poster.sender)?;
        }
        self.declined.give_up(self.sample.file(), &mut poster.sender)?;
        Ok(self.summary)
    }

    /// Whether some run has begun these rows. It fails if `name` is that of other rows.
    fn recognise(&mut self, name: &str, poster: &mut Poster) -> anyhow::Result<bool> {
        let [text, parsed] = [self.text_digest, self.digest].map(|digest| Marker::of_batch(digest, 0));
        let found = poster.sender.read_all(&[text, parsed, Marker::of_name(name)])?;
        if found[0].is_some() || found[2].is_some_and(|name| name.value == self.text_digest as u64) {
            self.digest = self.text_digest;
        }
        self.check_name(name, found[2])?;
        poster.layouts.read(Marker::of_batch(self.digest, 0), &mut poster.sender)?;
        Ok(found[0].or(found[1]).is_some())
    }

    /// Compares the rows that may still be posted with the ledger's history as it is now.
    fn check(&mut self, is_begun: bool, may_leave_doubts: bool, poster: &mut Poster) -> anyhow::Result<()> {
        if !is_begun {
            self.sample.check(&mut poster.sender)?;
        }
        let slot = poster.present_slot()?;
        poster.watch_answers()?;
        self.checked = CheckedRow {
            file: self.digest as u64,
            files_before: slot,
            completions_before: slot,
            ..CheckedRow::default()
        };
        self.find_open_batches(is_begun, poster)?;
        if self.open_batches.is_empty() {
            return Ok(());
        }
        self.find_completions(poster)?;
        // The postings that rows are left out for must outlast the run too.
        poster.watch_answers()?;
        self.find_repeats(is_begun, may_leave_doubts, poster)
    }

    fn find_open_batches(&mut self, is_begun: bool, poster: &mut Poster) -> anyhow::Result<()> {
        self.open_batches.clear();
        for first_row in (0..self.row_count).step_by(BATCH_ROWS) {
            let marked =
                if is_begun { poster.standing_of(&self.batch_from(first_row))?.marked } else { None };
            if marked.is_none_or(|marked| !marked.is_done) {
                self.open_batches.insert(first_row, marked.is_some());
            }
        }
        Ok(())
    }

    /// Fails if another file has had some of these rows. A file that `is_begun` must be finished, so there they are declined.
    fn find_repeats(
        &mut self,
        is_begun: bool,
        may_leave_doubts: bool,
        poster: &mut Poster,
    ) -> anyhow::Result<()> {
        let is_new_and_short = !is_begun && self.row_count <= SHORT_FILE_ROWS;
        let mut repeats = self.find_accounts(!is_begun, poster.has_history() || is_new_and_short, poster)?;
        if !is_begun {
            self.outline.check(self.sample.file(), &mut poster.sender)?;
        }
        if repeats.is_empty() {
            return Ok(());
        }
        repeats.restored_from = poster.restored_from()?;
        let has_seen_long_files = search_long_files(&mut repeats, is_begun || may_leave_doubts, poster)?;
        let repeated = repeats.repeated();
        self.completions.extend(repeated.keys().map(|&index| (index, Completion::Disputed)));
        if let Some(line) = repeated.into_values().next().filter(|_| !is_begun) {
            return refuse_repeat(Some(line), Some("another file"));
        }
        // Rows are copied by hand into short files, and a sample all but surely misses so few.
        ensure!(
            !is_new_and_short || may_leave_doubts || has_seen_long_files,
            "nothing was posted, since these few rows may have been posted from a longer file, and neither the feed nor \
             an archive reaches back to the first of those; give an --archive or settlement's certificate. If the \
             earlier reports show that they were declined or are new, add --skip-errors"
        );
        Ok(())
    }

    /// Takes the outline of a file that `is_new`. Returns its rows if they are `to_be_sought` in history.
    fn find_accounts(
        &mut self,
        is_new: bool,
        to_be_sought: bool,
        poster: &mut Poster,
    ) -> anyhow::Result<Repeats> {
        let (mut rows, mut first_row, mut repeats) = (self.rows()?, 0, Repeats::new(self.digest));
        while (is_new || to_be_sought)
            && let Some(batch) = self.next_batch(&mut rows, first_row)?
        {
            for ((line, row), account) in batch.rows.iter().zip(poster.accounts_of(&batch)?) {
                let row = row.as_ref().ok().zip(account);
                if let Some((row, account)) = row.filter(|_| is_new) {
                    self.outline.add(account, row);
                }
                if to_be_sought {
                    repeats.add(*line, row);
                    row.filter(|_| is_new)
                        .into_iter()
                        .for_each(|(row, account)| repeats.add_untagged(row, account));
                }
            }
            first_row += BATCH_ROWS as u64;
            self.observer.advanced(Pass::Checking, self.source.share(&rows.records));
        }
        Ok(repeats)
    }

    /// Looks up the rows that name holds.
    fn find_completions(&mut self, poster: &mut Poster) -> anyhow::Result<()> {
        let (mut rows, mut first_row, mut suspects) = (self.rows()?, 0, Vec::new());
        while self.names_holds
            && let Some(batch) = self.next_batch(&mut rows, first_row)?
        {
            if self.open_batches.contains_key(&first_row) {
                suspects.extend(poster.suspects_in(&batch)?);
            } else {
                poster.matches.note_done_rows(batch.rows_with_holds());
            }
            for (index, (_, row)) in (first_row..).zip(&batch.rows) {
                let hold = row.as_ref().ok().and_then(|row| row.hold);
                self.without_holds
                    .extend(hold.filter(|hold| self.parted_holds.contains(hold)).map(|_| index));
            }
            first_row += BATCH_ROWS as u64;
            self.observer.advanced(Pass::Checking, self.source.share(&rows.records));
        }
        self.completions.extend(poster.completions_among(&suspects)?);
        self.without_holds.extend(suspects.iter().map(|suspect| suspect.index));
        Ok(())
    }

    /// Those in a batch that has been claimed may be this file's own postings, which the ledger can tell by their IDs.
    fn refuse_unchecked(&self, may_leave_doubts: bool) -> anyhow::Result<()> {
        let is_unclaimed =
            |index: u64| self.open_batches.get(&(index - index % BATCH_ROWS as u64)) == Some(&false);
        let unchecked = self
            .completions
            .iter()
            .filter(|&(&index, &found)| found == Completion::Unchecked && is_unclaimed(index))
            .count();
        ensure!(
            unchecked == 0 || may_leave_doubts,
            "nothing was posted, since the holds of {unchecked} lines have ended, and a 0200 or 0220 may have posted \
             them; give an --archive that reaches back to a day before their authorizations, or add --skip-errors to \
             decline them. --dry-run lists them"
        );
        Ok(())
    }

    /// Waits until no other file is being posted, and has checked this one against all that they have.
    fn await_turn(&mut self, poster: &mut Poster) -> anyhow::Result<()> {
        while !self.open_batches.is_empty() && !poster.take_turn(self.checked)? {
            self.give_way(poster)?;
        }
        Ok(())
    }

    /// Checks the file again, and then waits, so that it gets no turn while the other file goes on. The time differs
    /// between runs, so that of two which wait for each other one goes first.
    fn give_way(&mut self, poster: &mut Poster) -> anyhow::Result<()> {
        tracing::info!("another file is being cleared, so this one is checked again until that stops");
        self.check(true, true, poster)?;
        thread::sleep(
            QUIET + Duration::from_nanos(RandomState::new().hash_one(()) % QUIET.as_nanos() as u64),
        );
        Ok(())
    }

    /// Posts the rows of a batch, by the latest check.
    fn post_batch(
        &mut self,
        batch: &Batch,
        claim: &Claim,
        poster: &mut Poster,
    ) -> anyhow::Result<Vec<Entry>> {
        loop {
            let batch = Batch { rows: batch.rows.clone(), ..self.batch_from(batch.first_row) };
            if let Some(entries) = batch.post(claim, poster)? {
                return Ok(entries);
            }
            // A shard refuses rows after a change of epoch too. If that has lost nothing and no other file has come, the check still holds.
            let slot = poster.present_slot()?;
            if poster.take_turn(self.checked)? {
                self.checked.files_before = slot;
            } else {
                self.give_way(poster)?;
                self.await_turn(poster)?;
            }
            poster.confirm_history()?;
            poster.watch_answers()?;
        }
    }

    fn claim_file(&self, name: &str, is_begun: bool, poster: &mut Poster) -> anyhow::Result<()> {
        self.check_name(name, Some(poster.sender.claim(Marker::of_name(name), self.digest as u64)?))?;
        if !is_begun {
            self.claim_rows(name, &mut poster.sender)?;
        }
        if self.row_count > SHORT_FILE_ROWS {
            poster.sender.claim(Marker::of_first_long_file(), now().millis())?;
        }
        poster.layouts.claim(Marker::of_batch(self.digest, 0), &mut poster.sender)?;
        poster.pass_barrier().map(drop)
    }

    fn claim_rows(&self, name: &str, ledger: &mut impl Markers) -> anyhow::Result<()> {
        let file = self.sample.file();
        if self.row_count >= outline::LEAST_ROWS {
            names::claim(file, name, ledger)?;
        }
        self.sample.claim(ledger)?;
        self.outline.claim(file, ledger)?;
        self.outline.take_turn(file, ledger)
    }

    /// A file that is corrected has other IDs, so all that the first version posted would be posted again.
    fn check_name(&self, name: &str, marked: Option<Marked>) -> anyhow::Result<()> {
        ensure!(
            marked.is_none_or(|marked| marked.value == self.digest as u64),
            "nothing was posted, since a file with other rows has been cleared as `{name}`, or these rows with another \
             --card-key or --note; finish that one as it was, and put corrected lines in a file of their own. Only a file of \
             other purchases should get a --name of its own"
        );
        Ok(())
    }

    /// Claims the batches, posts their rows and finishes them, with a barrier between each step and the next. Returns how
    /// long it waited at those.
    fn post_batches(
        &mut self,
        batches: &[Batch],
        report: &mut Report,
        may_leave_doubts: bool,
        poster: &mut Poster,
    ) -> anyhow::Result<Duration> {
        poster.confirm_history()?;
        poster.watch_answers()?;
        let begin = |batch: &Batch| batch.begin(report.read_batch(batch.rows.len())?, poster);
        let mut stages = batches.iter().map(begin).collect::<anyhow::Result<Vec<_>>>()?;
        let is_any_open = stages.iter().any(|stage| matches!(stage, Stage::Open { .. }));
        let mut waited = if is_any_open { poster.pass_barrier()? } else { Duration::ZERO };

        poster.watch_answers()?;
        let (results, answered) = self.post_stages(batches, &mut stages, poster)?;
        if let Err(loss) = poster.confirm_answers() {
            return claim_again(batches, &stages, poster).and(Err(loss));
        }
        batches
            .iter()
            .zip(&results)
            .try_for_each(|(batch, entries)| self.note_declined(batch, entries, poster))?;
        let reported = results.into_iter().try_for_each(|entries| {
            if !may_leave_doubts {
                check_for_doubts(&entries)?;
            }
            report.write_batch(&entries).map(|()| self.count(entries))
        });
        waited += self.finish(&answered, poster)?;
        reported.map(|()| waited)
    }

    /// The entries of a batch that an earlier run has finished may lack their accounts, so those are looked up.
    fn note_declined(&mut self, batch: &Batch, entries: &[Entry], poster: &mut Poster) -> anyhow::Result<()> {
        let rows = batch.rows.iter().zip(entries).filter(|(_, entry)| entry.is_declined());
        let batch =
            Batch { rows: rows.map(|(row, _)| row.clone()).collect(), ..self.batch_from(batch.first_row) };
        for ((_, row), account) in batch.rows.iter().zip(poster.accounts_of(&batch)?) {
            if let Some((row, account)) = row.as_ref().ok().zip(account) {
                self.declined.add(account, row);
            }
        }
        Ok(())
    }

    /// Returns each batch's entries, and the batches that can be finished.
    fn post_stages<'b>(
        &mut self,
        batches: &'b [Batch],
        stages: &mut [Stage],
        poster: &mut Poster,
    ) -> anyhow::Result<(Vec<Vec<Entry>>, Vec<Answered<'b>>)> {
        let (mut results, mut answered) = (Vec::new(), Vec::new());
        for (batch, stage) in batches.iter().zip(stages) {
            let entries = match stage {
                Stage::Done { entries, is_reported } => {
                    self.summary.resumed_after += if *is_reported { entries.len() as u64 } else { 0 };
                    std::mem::take(entries)
                }
                Stage::Open { claim, markers } => {
                    // The run has watched since the claim, so a later loss of that shows in the lineage.
                    batch.confirm_claim(claim, &mut poster.sender)?;
                    let entries = self.post_batch(batch, claim, poster)?;
                    if !entries.iter().any(Entry::is_in_doubt) {
                        let declined = RowSet::of(entries.iter().map(Entry::is_declined));
                        answered.push(Answered { batch, declined, markers: markers.clone() });
                    }
                    entries
                }
            };
            results.push(entries);
        }
        Ok((results, answered))
    }

    /// Notes each batch's declined rows, and then that it is done. Returns how long it waited at barriers.
    fn finish(&self, batches: &[Answered], poster: &mut Poster) -> anyhow::Result<Duration> {
        if batches.is_empty() {
            return Ok(Duration::ZERO);
        }
        let mut waited = poster.pass_barrier()?;
        let mut finished = Vec::new();
        for Answered { batch, declined, markers } in batches {
            if batch.note_declines(declined, &mut poster.sender)? {
                finished.extend(markers);
            }
            self.sample.give_up_rows(batch.first_row, declined, &mut poster.sender)?;
        }
        if batches.iter().any(|batch| batch.declined.mask() != 0) {
            waited += poster.pass_barrier()?;
        }
        poster.finish(&finished, self.checked).map(|()| waited)
    }

    fn count(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if let Some(complaint) = entry.complaint() {
                self.observer.found(entry.line, &complaint);
            }
            self.summary.may_hide_declines |= self.digest == self.text_digest && entry.result == DONE_BEFORE;
            self.summary.add(entry);
        }
    }

    fn rows(&self) -> anyhow::Result<Rows<'a, File>> {
        Ok(Rows::new(self.source.open()?, self.card_key, now())?.with_note(self.note))
    }

    fn batch_from(&self, first_row: u64) -> Batch {
        let indexes = first_row..first_row + BATCH_ROWS as u64;
        let completions = self.completions.range(indexes.clone());
        Batch {
            digest: self.digest,
            has_text_digest: self.digest == self.text_digest,
            first_row,
            rows: Vec::new(),
            checked: self.checked,
            completions: completions.map(|(&index, &found)| (index, found)).collect(),
            without_holds: self.without_holds.range(indexes).copied().collect(),
        }
    }

    /// At most so `many` of the batches that follow those in the summary.
    fn next_batches(&self, rows: &mut Rows<File>, many: u32) -> anyhow::Result<Vec<Batch>> {
        let first_rows = (self.summary.rows..).step_by(BATCH_ROWS).take(many as usize);
        first_rows.map_while(|first_row| self.next_batch(rows, first_row).transpose()).collect()
    }

    fn next_batch(&self, rows: &mut Rows<File>, first_row: u64) -> anyhow::Result<Option<Batch>> {
        let mut batch = self.batch_from(first_row);
        while batch.rows.len() < BATCH_ROWS
            && let Some(line) = rows.advance()?
        {
            batch.rows.push((line, rows.row()));
        }
        self.source.check_unchanged()?;
        Ok((!batch.rows.is_empty()).then_some(batch))
    }
}

/// Shows history to `repeats`, and says whether that had every file of which the ledger has only a sample. If not, and the
/// cluster has an archive that cannot be read, it fails unless it `may_do_without`.
fn search_long_files(
    repeats: &mut Repeats,
    may_do_without: bool,
    poster: &mut Poster,
) -> anyhow::Result<bool> {
    let (feed_begins, since) = poster.search_history(repeats)?;
    let Some(first) = poster.sender.read(Marker::of_first_long_file())? else { return Ok(true) };
    if since.covers(first.value) || repeats.first_long_file.is_some_and(|time| since.includes(time)) {
        return Ok(true);
    }
    match poster.search_named_archive(repeats, feed_begins) {
        Ok(since) => Ok(since.covers(first.value)),
        Err(error) if may_do_without => {
            tracing::warn!("going on without the cluster's archive: {error:#}");
            Ok(false)
        }
        Err(error) => Err(error.context(
            "nothing was posted, since only the cluster's archive has the rows of earlier files; give an --archive that can \
             be read here, or add --skip-errors if no row is a copy",
        )),
    }
}

fn claim_again(batches: &[Batch], stages: &[Stage], poster: &mut Poster) -> anyhow::Result<()> {
    batches.iter().zip(stages).try_for_each(|(batch, stage)| match stage {
        Stage::Open { claim, markers } => batch.claim_again(claim, markers, &mut poster.sender),
        Stage::Done { .. } => Ok(()),
    })
}

fn check_for_doubts(entries: &[Entry]) -> anyhow::Result<()> {
    let mut lines = entries.iter().filter(|entry| entry.is_in_doubt()).map(|entry| entry.line.0);
    let Some(first) = lines.next() else { return Ok(()) };
    bail!(
        "the ledger cannot tell which of lines {first} to {} are posted, since they were begun too long ago, or 0220s have come meanwhile; \
         give an --archive that reaches back to then and link any cards that the ledger has lost, or add --skip-errors to list them as in_doubt and go on",
        lines.next_back().unwrap_or(first)
    )
}
