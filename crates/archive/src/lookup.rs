//! An archive to look things up in.

use std::sync::Arc;
use std::time::Duration;

use client::feed::{Change, FeedError, Progress, Sources};
use place::Place;
use rayon::prelude::*;
use types::{
    AccountId, Branch, ClusterId, EventClass, Fact, Kind, Lineage, Outcome, RequestId, ShardId, UnixTime,
};

use crate::cache::Cache;
use crate::commits::Commits;
use crate::deadline::Deadline;
use crate::entry::Entry;
use crate::index::IndexFile;
use crate::manifest::{IdRanges, Manifest, Track};
use crate::table::Table;
use crate::timing::{OVERTIME, TIME_TO_CATCH_UP};
use crate::{ArchiveError, Query, Result, Transactions, View, notice};

/// How many files are read at once. The threads mostly wait for the disk or the bucket.
pub(crate) const THREADS: usize = 16;
/// How often a lookup begins again because a writer has removed a file that it was about to read.
const ATTEMPTS: usize = 3;
/// The memory for the runs' footers, at about 100 KB each.
const TABLE_BYTES: usize = 64 << 20;
/// That for the directories of the index. It has those of about 300 million events.
const INDEX_BYTES: usize = 256 << 20;
const PAGE_BYTES: usize = 32 << 20;

/// An archive that writers may be adding to. Its methods block, and may be called from several threads at once.
#[derive(Debug)]
pub struct Archive {
    pub(crate) place: Place,
    pub(crate) commits: Commits,
    cluster: Option<ClusterId>,
    heeds_notices: bool,
    pub(crate) patience: Duration,
    pub(crate) tables: Cache<Table>,
    pub(crate) index_files: Cache<IndexFile>,
    pub(crate) pages: Cache<Vec<Entry>>,
    /// A process that cannot start them reads one file after another.
    threads: Option<rayon::ThreadPool>,
}

/// All that the archive has under one account and ID.
#[derive(Clone, Debug)]
pub struct History {
    /// In order: the request's first decision, its reversals, and the end of a transfer.
    pub changes: Vec<Change>,
    /// When anything else under this ID cannot have been decided.
    pub coverage: Coverage,
    /// Whether any money stays posted or held, with all captures and rows counted.
    has_money_standing: bool,
}

impl History {
    /// The part of a [record](View::records) that has this very `id`.
    pub fn of(id: RequestId, mut record: Vec<Change>, coverage: Coverage) -> Self {
        // An increase's reversal names no hold, so it is not in that one's record. Whatever is left of an increase ends with its hold.
        record.retain(|change| change.id == id || change.kind != Kind::INCREASE_HOLD);
        let sum = |of: fn(&Change) -> i64| record.iter().map(|change| i128::from(of(change))).sum::<i128>();
        let posted = sum(|it| it.posted_change);
        let held = posted - sum(|it| it.available_change) + sum(|it| it.arrears_change);
        record.retain(|change| change.id == id && (change.is_decision() || change.kind.is_errand()));
        Self { changes: record, coverage, has_money_standing: posted != 0 || held > 0 }
    }

    /// The request's own first decision, or a purchase's first event. In an earlier release, a card network's advice may have overruled it.
    pub fn original(&self) -> Option<&Change> {
        let overrules = |it: &&Change| {
            matches!(it.kind, Kind::OVERRULE_DEBIT | Kind::OVERRULE_HOLD) && it.outcome == Outcome::OK
        };
        let is_own = |it: &&Change| !is_reversal(it) && !it.kind.is_follow_up() && it.is_decision();
        self.changes.iter().rfind(overrules).or_else(|| self.changes.iter().find(is_own))
    }

    /// The `original` as a lookup shows it. A transfer that was debited has the outcome of its end, or else `in_transit`.
    pub fn as_it_stands(&self, original: &Change) -> Change {
        let outcome = original.end_among(&self.changes).map_or(Outcome::IN_TRANSIT, |it| it.outcome);
        Change { outcome, ..original.clone() }
    }

    /// Its reversals, in part or in full, with those that were declined.
    pub fn reversals(&self) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(|change| is_reversal(change))
    }

    /// Whether a reversal has given the request back in full, so that none of its money stands. That of a purchase's later step has not.
    pub fn is_reversed(&self) -> bool {
        let step = self.original().and_then(Change::fact).map(|first| first.event.step);
        let is_full = |reversal: &Change| match reversal.fact() {
            Some(Fact { event, .. }) => {
                event.is_full_reversal() && step.is_none_or(|step| step == event.step)
            }
            None => reversal.kind != Kind::REVERSE_PART,
        };
        !(self.has_money_standing && self.original().is_some())
            && self.reversals().any(|change| is_full(change) && change.outcome == Outcome::OK)
    }
}

fn is_reversal(change: &Change) -> bool {
    change.kind.is_reversal()
        || change.kind == Kind::REVERSE_REFUND
        || change.fact().is_some_and(|fact| fact.event.class == EventClass::Reversal)
}

/// The time of which the archive had every change: of one shard's accounts, or of all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// It may lack changes from before this ledger time. `None` unless it began late, has a gap, or has let changes expire.
    pub since: Option<UnixTime>,
    /// Those may have any ID up to this Unix millisecond. It is a minute later, unless the archive never read a time in which the wall clocks were ahead.
    pub newest_missed_id_millis: Option<u64>,
    /// And these later ones.
    pub missed_early_ids: IdRanges,
    /// Where it ended.
    pub through: Progress,
    /// What the wall clocks said then.
    pub through_wall: UnixTime,
}

impl Coverage {
    /// Whether something under `id` may have been decided before [`since`](Self::since).
    pub fn begins_too_late_for(&self, id: RequestId) -> bool {
        self.newest_missed_id_millis.is_some_and(|newest| id.millis() <= newest)
            || self.missed_early_ids.contains(id.millis())
    }
}

impl Archive {
    /// It reads nothing yet, so a writer may start later.
    pub fn at(place: Place) -> Self {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "lookup".into());
        Self {
            commits: Commits::at(place.clone()),
            place,
            cluster: None,
            heeds_notices: true,
            patience: Duration::MAX,
            tables: Cache::new(TABLE_BYTES),
            index_files: Cache::new(INDEX_BYTES),
            pages: Cache::new(PAGE_BYTES),
            threads: threads.build().ok(),
        }
    }

    /// Where it is.
    pub fn place(&self) -> &Place {
        &self.place
    }

    /// Has every lookup fail while the archive is that of another cluster, such as the one before a restore.
    #[must_use]
    pub fn of_cluster(self, cluster: ClusterId) -> Self {
        Self { cluster: Some(cluster), ..self }
    }

    /// For a caller that [asks the shard](View::confirm) before each lookup. One shard's loss then stops no lookup of another.
    #[must_use]
    pub fn ignoring_notices(self) -> Self {
        Self { heeds_notices: false, ..self }
    }

    /// Says how long the caller waits. A lookup that nobody waits for would keep the threads from others.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Shows `look` the archive as it is now. It is called again if a writer has removed a file that it was about to read.
    ///
    /// The index is merged all the time, and a file stays for only some seconds after that. So a lookup during a long scan takes a view of its own.
    pub fn read<T>(&self, mut look: impl FnMut(&View) -> Result<T>) -> Result<T> {
        // A writer removes a notice after it has committed the loss, so the manifest is read second.
        if self.heeds_notices {
            notice::expect_none(&self.place)?;
        }
        let deadline = Deadline::after(self.patience.saturating_add(OVERTIME));
        let mut attempts = 1..ATTEMPTS;
        loop {
            match look(&View { archive: self, manifest: &*self.manifest()?, deadline }) {
                Err(ArchiveError::Missing(_) | ArchiveError::Replaced(_)) if attempts.next().is_some() => {}
                found => return found,
            }
        }
    }

    /// How far it has every change of every shard.
    pub fn progress(&self) -> Result<Progress> {
        self.manifest().map(|manifest| manifest.progress())
    }

    /// The same by the wall clocks.
    pub fn reached_wall(&self) -> Result<UnixTime> {
        Ok(self.manifest()?.tracks.iter().map(Track::wall).min().unwrap_or_default())
    }

    /// What became of a request. The coverage is that of all shards.
    pub fn history(&self, account: AccountId, id: RequestId) -> Result<History> {
        self.read(|view| view.history(account, id, view.coverage()?))
    }

    /// One page of an account's changes. The coverage is that of all shards.
    pub fn transactions(&self, account: AccountId, query: &Query) -> Result<Transactions> {
        self.read(|view| view.transactions(account, query, view.coverage()?))
    }

    /// Fails if `cluster` has given up changes that the archive has. Returns whether every shard of that cluster has said that it has not.
    pub fn expect_nothing_given_up(&self, cluster: ClusterId, sources: &Sources) -> Result<bool> {
        let manifest = self.manifest()?;
        if cluster != manifest.cluster {
            // Each shard of a restored cluster names the backup.
            let origin = sources.lineage(ShardId(0)).ok().and_then(|theirs| theirs.origin);
            let is_beyond = |slot| manifest.tracks.iter().any(|track| slot < track.slot);
            return match origin
                .is_some_and(|it| manifest.reach_in(it.cluster).is_some() && is_beyond(it.slot))
            {
                true => Err(ArchiveError::OtherCluster(manifest.cluster)),
                false => Ok(false),
            };
        }
        let mut confirmed = 0;
        for (shard, track) in manifest.shards_and_tracks() {
            let Some((read, theirs)) = track.lineage.at(track.slot).zip(sources.lineage(shard).ok()) else {
                continue;
            };
            if lacks(sources, shard, &theirs, read) {
                return Err(ArchiveError::Unconfirmed(shard));
            }
            confirmed += 1;
        }
        Ok(confirmed == sources.first_shards().count() + manifest.splits.len())
    }

    fn manifest(&self) -> Result<Arc<Manifest>> {
        let manifest = self.commits.expect_latest()?;
        match self.cluster.is_some_and(|cluster| cluster != manifest.cluster) {
            true => Err(ArchiveError::OtherCluster(manifest.cluster)),
            false => Ok(manifest),
        }
    }

    /// What `work` gives for each of `items`, in their order.
    pub(crate) fn in_parallel<I: Sync, T: Send>(
        &self,
        items: &[I],
        work: impl Fn(&I) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        match &self.threads {
            Some(threads) if items.len() > 1 => threads.install(|| items.par_iter().map(&work).collect()),
            _ => items.iter().map(work).collect(),
        }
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
