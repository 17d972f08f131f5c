//! Lookups: a request by its account and ID, and an account's changes by time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use client::feed::{Change, FeedError, FeedPosition, Progress, Sources};
use place::Place;
use rayon::prelude::*;
use types::{AccountId, Branch, ClusterId, Kind, Lineage, Outcome, RequestId, ShardId, Slot, UnixTime};

use crate::deadline::Deadline;
use crate::manifest::{self, Entry, Extent, Manifest};
use crate::table::{Filter, MOST_NAMESAKES, Table};
use crate::{ArchiveError, Result, notice};

/// How many runs are read at once. The threads mostly wait for the disk or the bucket.
pub(crate) const THREADS: usize = 16;
/// How many runs' footers are kept, at about 100 KB each, and how much they may take if they are larger.
const OPEN_TABLES: usize = 512;
const OPEN_TABLE_BYTES: usize = 64 << 20;
/// A page of transactions ends after this many runs, however few it has found, so that every call is bounded.
const RUNS_FOR_A_PAGE: usize = 256;
/// How often a lookup begins again because the writer has replaced a file that it was about to read.
const ATTEMPTS: usize = 3;
/// How long a shard that answers may take to get as far as the archive.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(2);
/// How long a step may go on when the patience is over. The next try of a long search gains only by the steps that have ended.
const GRACE: Duration = Duration::from_secs(60);

/// An archive to look things up in, which a writer may be adding to. Its methods block, and may be called from several
/// threads at once.
#[derive(Debug)]
pub struct Archive {
    pub(crate) place: Place,
    cluster: Option<ClusterId>,
    heeds_notices: bool,
    pub(crate) patience: Duration,
    pub(crate) grace: Duration,
    /// A page of transactions ends after this long, well before its deadline, at which all that it had read would be lost.
    pub(crate) time_for_a_page: Duration,
    /// A published name recurs if the archive is written anew or repaired, so each is kept with what its file had then.
    tables: Mutex<HashMap<String, (Extent, Arc<Table>)>>,
    /// A process that cannot start them reads one run after another.
    threads: Option<rayon::ThreadPool>,
}

/// All that the archive has under one account and ID.
#[derive(Clone, Debug)]
pub struct History {
    /// In order: the request's first decision, and its reversals.
    pub changes: Vec<Change>,
    /// When anything else under this ID cannot have been decided.
    pub coverage: Coverage,
}

impl History {
    /// The request's own first decision, or that of the card network's advice that overruled it.
    pub fn original(&self) -> Option<&Change> {
        self.changes.iter().rfind(|change| match change.kind {
            Kind::OVERRULE_DEBIT | Kind::OVERRULE_HOLD => change.outcome == Outcome::OK,
            kind => !kind.is_reversal() && !kind.is_follow_up(),
        })
    }

    /// Its reversals, in part or in full, with those that were declined.
    pub fn reversals(&self) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(|change| change.kind.is_reversal() || change.kind == Kind::REVERSE_REFUND)
    }

    /// Whether a reversal has given the request back in full.
    pub fn is_reversed(&self) -> bool {
        self.reversals().any(|change| change.kind != Kind::REVERSE_PART && change.outcome == Outcome::OK)
    }
}

/// The time of which the archive had every change of every shard.
#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    /// It may lack changes from before this ledger time. `None` unless it began late or has a gap.
    pub since: Option<UnixTime>,
    /// Where it ended.
    pub through: Progress,
}

impl Coverage {
    pub(crate) fn of(manifest: &Manifest) -> Result<Self> {
        let since = manifest.gapless_since.filter(|_| manifest.complete_time > UnixTime(0));
        let since = Some(since.ok_or(ArchiveError::Starting)?).filter(|&since| since > UnixTime(0));
        Ok(Self { since, through: manifest.progress() })
    }

    /// Whether something under `id` may have been decided before [`since`](Self::since). The ledger decides nothing long
    /// before the time in its ID.
    pub fn begins_too_late_for(&self, id: RequestId) -> bool {
        self.since.is_some_and(|since| id.millis() <= since.millis() + RequestId::MOST_MILLIS_AHEAD)
    }
}

/// Which of an account's changes are wanted.
#[derive(Clone, Debug)]
pub struct Query {
    times: Range<UnixTime>,
    before: FeedPosition,
    limit: usize,
}

impl Query {
    /// At most `limit` changes, or 100, with times `from` one on and `until` just before another. `before` is the
    /// previous page's [`next`](Transactions::next).
    pub fn new(
        from: Option<UnixTime>,
        until: Option<UnixTime>,
        before: Option<FeedPosition>,
        limit: Option<usize>,
    ) -> Result<Self, &'static str> {
        Ok(Self {
            times: from.unwrap_or_default()..until.unwrap_or(UnixTime(u64::MAX)),
            before: before.unwrap_or(FeedPosition::start_of(Slot::NEVER)),
            limit: Some(limit.unwrap_or(100))
                .filter(|it| (1..=1_000).contains(it))
                .ok_or("it must be from 1 to 1000")?,
        })
    }
}

/// One page of an account's changes.
#[derive(Clone, Debug)]
pub struct Transactions {
    /// Newest first. There may be fewer than the limit, or none, although another page follows.
    pub changes: Vec<Change>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<FeedPosition>,
    /// What the archive had.
    pub coverage: Coverage,
}

impl Archive {
    /// It reads nothing yet, so the writer may start later.
    pub fn at(place: Place) -> Self {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "lookup".into());
        let threads = threads.build().ok();
        Self {
            place,
            cluster: None,
            heeds_notices: true,
            patience: Duration::MAX,
            grace: GRACE,
            time_for_a_page: Duration::MAX,
            tables: Mutex::default(),
            threads,
        }
    }

    /// Has every lookup fail while the archive is that of another cluster, such as the one before a restore.
    #[must_use]
    pub fn of_cluster(self, cluster: ClusterId) -> Self {
        Self { cluster: Some(cluster), ..self }
    }

    /// For a caller that [asks the shard](Self::expect_history) before each lookup. One shard's loss then stops no lookup of another.
    #[must_use]
    pub fn ignoring_notices(self) -> Self {
        Self { heeds_notices: false, ..self }
    }

    /// Has a search of many runs end after this long. One that nobody waits for would keep the threads from those that are short.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, time_for_a_page: patience.saturating_add(GRACE / 4), ..self }
    }

    pub(crate) fn check_patience(&self, began: Instant) -> Result<()> {
        if began.elapsed() < self.patience { Ok(()) } else { Err(ArchiveError::TooSlow) }
    }

    /// That of a search which begins now.
    pub(crate) fn deadline(&self) -> Deadline {
        Deadline::after(self.patience.saturating_add(self.grace))
    }

    /// How far it has every change of every shard.
    pub fn progress(&self) -> Result<Progress> {
        self.manifest().map(|manifest| manifest.progress())
    }

    /// Fails if `cluster` has given up changes that it has. A shard that does not answer, or a stranger's cluster, says nothing.
    pub fn expect_nothing_given_up(&self, cluster: ClusterId, sources: &Sources) -> Result<()> {
        let manifest = self.manifest()?;
        let end = manifest.complete_slot;
        for (read, shard) in manifest.lineages.iter().zip(sources.shards()) {
            let is_ours = cluster == manifest.cluster;
            // A restored cluster may have fewer shards, and each of them names the backup.
            let Ok(theirs) = sources.lineage(if is_ours { shard } else { ShardId(0) }) else { continue };
            if theirs
                .origin
                .is_some_and(|it| !is_ours && manifest.reach_in(it.cluster).is_some() && it.slot < end)
            {
                return Err(ArchiveError::OtherCluster(manifest.cluster));
            }
            if is_ours && read.at(end).is_some_and(|branch| lacks(sources, shard, &theirs, branch)) {
                return Err(ArchiveError::Unconfirmed(shard));
            }
        }
        Ok(())
    }

    /// What became of a request.
    pub fn history(&self, account: AccountId, id: RequestId) -> Result<History> {
        self.with_manifest(|manifest| self.history_in(manifest, account, id))
    }

    pub(crate) fn history_in(
        &self,
        manifest: &Manifest,
        account: AccountId,
        id: RequestId,
    ) -> Result<History> {
        let may_have = |extent: &Extent| extent.id_millis.is_some_and(|span| span.contains(id.millis()));
        let changes =
            self.find_by_id(&[&manifest.entries, &manifest.stragglers], account, &Filter::Id(id), may_have)?;
        Ok(History { changes, coverage: Coverage::of(manifest)? })
    }

    pub(crate) fn find_by_id(
        &self,
        lists: &[&[Entry]],
        account: AccountId,
        filter: &Filter,
        may_have: impl Fn(&Extent) -> bool + Copy,
    ) -> Result<Vec<Change>> {
        let deadline = self.deadline();
        let runs = lists.iter().flat_map(|list| manifest::runs_until(deadline, &self.place, list, may_have));
        let (mut runs, mut changes) = (runs.peekable(), Vec::new());
        let began = Instant::now();
        while runs.peek().is_some() {
            self.check_patience(began)?;
            let wave: Vec<_> = runs.by_ref().take(THREADS).collect::<Result<_>>()?;
            changes.extend(self.find(&wave, account, filter, deadline)?);
            if changes.len() > MOST_NAMESAKES {
                return Err(ArchiveError::TooMany);
            }
        }
        changes.retain(|change| !change.is_expiry());
        // A straggler may have been found in both lists.
        changes.sort_by_key(|change| change.position);
        changes.dedup();
        Ok(changes)
    }

    /// One page of an account's changes.
    pub fn transactions(&self, account: AccountId, query: &Query) -> Result<Transactions> {
        let &Query { ref times, before, limit } = query;
        let is_wanted = |extent: &Extent| {
            FeedPosition::start_of(extent.slots.0) < before
                && extent.times.0 < times.end
                && times.start <= extent.times.1
        };
        let (began, deadline) = (Instant::now(), self.deadline());
        self.with_manifest(|manifest| {
            let mut runs =
                manifest::runs_until(deadline, &self.place, &manifest.entries, is_wanted).peekable();
            let (mut changes, mut searched) = (Vec::new(), 0);
            let next = loop {
                let wave: Vec<_> = runs.by_ref().take(THREADS).collect::<Result<_>>()?;
                // One more than fits tells whether another page follows.
                let count = limit + 1 - changes.len();
                changes.extend(self.find(
                    &wave,
                    account,
                    &Filter::Latest { before, times: times.clone(), count, lost: Vec::new() },
                    deadline,
                )?);
                searched += wave.len();
                if changes.len() > limit {
                    changes.truncate(limit);
                    break changes.last().map(|last| last.position);
                } else if runs.peek().is_none() {
                    break None;
                } else if searched >= RUNS_FOR_A_PAGE || began.elapsed() >= self.time_for_a_page {
                    break wave.last().map(|run| FeedPosition::start_of(run.extent.slots.0));
                }
            };
            Ok(Transactions { changes, next, coverage: Coverage::of(manifest)? })
        })
    }

    /// Shows `take` all changes of an account `from` some time on, newest first.
    pub fn for_each_transaction(
        &self,
        account: AccountId,
        from: UnixTime,
        mut take: impl FnMut(&Change),
    ) -> Result<Coverage> {
        let began = Instant::now();
        let page_before = |before| {
            self.check_patience(began)?;
            self.transactions(
                account,
                &Query::new(Some(from), None, before, Some(1_000)).expect("that limit is allowed"),
            )
        };
        let mut page = page_before(None)?;
        let coverage = page.coverage;
        loop {
            page.changes.iter().for_each(&mut take);
            if page.next.is_none() {
                return Ok(coverage);
            }
            page = page_before(page.next)?;
        }
    }

    /// Shows `take` every change, in no order, and some perhaps more than once.
    pub fn for_each_change(&self, mut take: impl FnMut(&Change)) -> Result<Coverage> {
        let (coverage, mut before, mut attempts) = (self.with_manifest(Coverage::of)?, Slot::NEVER, 1);
        loop {
            let began_before = before;
            match self.read_runs_before(&mut before, &mut take) {
                // The writer merges runs all the while, so this goes on from where it was.
                Err(ArchiveError::Missing(_) | ArchiveError::Replaced(_))
                    if before < began_before || attempts < ATTEMPTS =>
                {
                    attempts = if before < began_before { 1 } else { attempts + 1 };
                }
                read => return read.map(|()| coverage),
            }
        }
    }

    /// Reads the runs that begin `before` a slot, newest first, and lowers that past each.
    fn read_runs_before(&self, before: &mut Slot, take: &mut impl FnMut(&Change)) -> Result<()> {
        let (manifest, end) = (self.manifest()?, *before);
        for run in manifest::runs(&self.place, &manifest.entries, |extent: &Extent| extent.slots.0 < end) {
            let run = run?;
            self.open(&run)?.for_each(|change| {
                if !run.losses.iter().any(|loss| loss.covers(&change)) {
                    take(&change);
                }
            })?;
            *before = run.extent.slots.0;
        }
        Ok(())
    }

    fn manifest(&self) -> Result<Manifest> {
        let (manifest, _) =
            Manifest::read(&self.place)?.ok_or_else(|| ArchiveError::Absent(self.place.to_string()))?;
        if self.cluster.is_some_and(|cluster| cluster != manifest.cluster) {
            return Err(ArchiveError::OtherCluster(manifest.cluster));
        }
        if manifest.loss.is_some() { Err(ArchiveError::UnderRepair) } else { Ok(manifest) }
    }

    /// Everything that `look` reads is listed by one manifest, so it sees each change once.
    pub(crate) fn with_manifest<T>(&self, look: impl Fn(&Manifest) -> Result<T>) -> Result<T> {
        // The writer removes a notice after its repair, so the manifest is read second.
        if self.heeds_notices {
            notice::expect_none(&self.place)?;
        }
        for _ in 1..ATTEMPTS {
            match look(&self.manifest()?) {
                Err(ArchiveError::Missing(_) | ArchiveError::Replaced(_)) => {}
                found => return found,
            }
        }
        look(&self.manifest()?)
    }

    /// What each of `runs` has, in their order.
    pub(crate) fn find(
        &self,
        runs: &[Entry],
        account: AccountId,
        filter: &Filter,
        deadline: Deadline,
    ) -> Result<Vec<Change>> {
        let find = |run| self.find_in(run, account, filter, deadline);
        let found: Result<Vec<_>> = match &self.threads {
            Some(threads) => threads.install(|| runs.par_iter().map(find).collect()),
            None => runs.iter().map(find).collect(),
        };
        Ok(found?.concat())
    }

    fn find_in(
        &self,
        run: &Entry,
        account: AccountId,
        filter: &Filter,
        deadline: Deadline,
    ) -> Result<Vec<Change>> {
        let filter = &filter.with_losses(&run.losses);
        let cached =
            self.tables.lock().unwrap().get(&run.name).cloned().filter(|(extent, _)| *extent == run.extent);
        let mut found = match cached.map(|(_, table)| table.find(account, filter, deadline)) {
            None | Some(Err(ArchiveError::Missing(_))) => self.open(run)?.find(account, filter, deadline)?,
            Some(found) => found?,
        };
        found.retain(|change| !run.losses.iter().any(|loss| loss.covers(change)));
        Ok(found)
    }

    pub(crate) fn open(&self, run: &Entry) -> Result<Arc<Table>> {
        // In this order, a rename cannot slip between the two names.
        let mut tables = run.staged_as.iter().chain([&run.name]).map(|name| Table::open(&self.place, name));
        let table =
            tables.find_map(Result::transpose).ok_or_else(|| ArchiveError::Missing(run.name.clone()))?;
        let table = Arc::new(table?);
        run.expect_records(table.records())?;
        let mut tables = self.tables.lock().unwrap();
        let bytes: usize = tables.values().map(|(_, table)| table.tail_bytes()).sum();
        if tables.len() >= OPEN_TABLES || bytes >= OPEN_TABLE_BYTES {
            // Most are of recent runs that are long gone, and a footer costs little to read again.
            tables.clear();
        }
        tables.insert(run.name.clone(), (run.extent, table.clone()));
        Ok(table)
    }
}

/// Whether `shard`, one of whose replicas has this `lineage`, is seen not to have all that was `read`.
fn lacks(sources: &Sources, shard: ShardId, lineage: &Lineage, read: Branch) -> bool {
    if lineage.newest().is_some_and(|newest| newest.through >= read.through) {
        return !lineage.has(read);
    }
    // That replica may lag behind the one that the writer reads, or the shard may have been idle since a loss. Its next entry tells.
    match sources.clone().with_patience(TIME_TO_CATCH_UP).entry_from(shard, read.through) {
        Ok(next) => next.branch_first != read.first,
        Err(error) => matches!(error, FeedError::ClocksApart { .. }),
    }
}
