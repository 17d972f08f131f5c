//! What has happened on some accounts, from an archive or from the feed that the nodes keep.
//!
//! Either may be far larger than memory, and grows while it is read. So every search ends where history ended when it
//! began, and keeps only the changes that matter to it.

use std::collections::{BTreeMap, HashSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, ArchiveError, Purchase};
use client::feed::{Change, FeedError, FeedPosition, FeedReader, Sources};
use types::{AccountId, FollowUp, RequestId, RowId, Slot, UnixTime};
use xxhash_rust::xxh3::xxh3_64;

use super::completions::{Completions, Suspect};
use super::matches::Matches;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// An archive writes a file every minute or so.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(180);
/// About more accounts than these it is quicker to read all of an archive than to ask about each.
const MOST_ACCOUNTS_ASKED_ABOUT: usize = 4_096;
/// A completion may quote the advice of an increment of a hold, and be reversed or have a receipt. Each pass follows one more such step.
const MOST_PASSES: usize = 6;
/// How many changes of one account are kept in memory. A forged archive may have any number.
const MOST_KEPT: usize = 1 << 22;

/// From when on a search has seen every change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Since(pub UnixTime);

impl Since {
    pub const EVER: Self = Self(UnixTime(0));
    pub const NEVER: Self = Self(UnixTime(u64::MAX));

    /// Whether it has seen all that was decided under IDs from this time on.
    pub fn covers(self, millis: u64) -> bool {
        self == Self::EVER || self.0 < earliest(millis)
    }

    /// Whether it has seen all that was decided from this ledger time on.
    pub fn includes(self, time: UnixTime) -> bool {
        self.0 <= time
    }
}

/// The ledger decides nothing long before the time in its ID.
fn earliest(millis: u64) -> UnixTime {
    UnixTime(millis.saturating_sub(RequestId::MOST_MILLIS_AHEAD).saturating_mul(1_000_000))
}

/// Judges each of the `suspects`, once the archive has all that was decided up to `slot`.
pub fn ask_archive(
    archive: &Archive,
    slot: Slot,
    suspects: &[Suspect],
    matches: &mut Matches,
) -> anyhow::Result<Completions> {
    tracing::info!(
        "asking the archive about {} rows whose holds have ended, once it is up to date",
        suspects.len()
    );
    await_archive(archive, slot)?;
    let mut by_account = BTreeMap::<_, Vec<_>>::new();
    suspects.iter().for_each(|suspect| by_account.entry(suspect.account).or_default().push(suspect.clone()));
    let mut completions = Completions::new();
    for (account, suspects) in by_account {
        let first = suspects.iter().map(|it| it.names[0].millis()).min().unwrap_or_default();
        // A row may quote a repeat, whose original was decided under an earlier time.
        let from = earliest(first.saturating_sub(FollowUp::FAR_REPEAT_MILLIS));
        completions.extend(judge(&suspects, matches, |take| read_account(archive, account, from, take))?);
    }
    Ok(completions)
}

/// Judges each of the `suspects`, by reading all of the feed that the nodes still have.
pub fn ask_feed(
    sources: &Sources,
    suspects: &[Suspect],
    matches: &mut Matches,
) -> anyhow::Result<Completions> {
    tracing::info!("reading the feed for {} rows whose holds have ended", suspects.len());
    judge(suspects, matches, |take| Ok(search_feed(sources, take)?.1))
}

/// Whether the feed has nothing about the `suspects` from this slot on.
pub fn has_no_news(sources: &Sources, from: Slot, suspects: &[Suspect]) -> bool {
    let mut sieve = Sieve::new(suspects);
    let read = sources.answered().and_then(|end| read_feed(sources, from, end, |change| sieve.see(change)));
    read.is_ok() && sieve.kept.is_empty()
}

/// `search` shows history to its argument, in any order.
fn judge(
    suspects: &[Suspect],
    matches: &mut Matches,
    mut search: impl FnMut(&mut dyn FnMut(&Change)) -> anyhow::Result<Since>,
) -> anyhow::Result<Completions> {
    let (mut sieve, mut since) = (Sieve::new(suspects), Since::EVER);
    for _ in 0..MOST_PASSES {
        let known = sieve.known();
        since = since.max(search(&mut |change| sieve.see(change))?);
        ensure!(sieve.kept.values().all(|it| it.len() < MOST_KEPT), ArchiveError::TooMany);
        if sieve.known() == known {
            break;
        }
    }
    let changes: BTreeMap<_, Vec<_>> =
        sieve.kept.into_iter().map(|(account, kept)| (account, kept.into_values().collect())).collect();
    let changes_of = |suspect: &Suspect| changes.get(&suspect.account).map_or(&[][..], Vec::as_slice);
    suspects.iter().for_each(|suspect| matches.note_open_row(suspect));
    suspects.iter().for_each(|suspect| suspect.take_quoted(changes_of(suspect), matches));
    let judge =
        |suspect: &Suspect| Some((suspect.index, suspect.judge(changes_of(suspect), since, matches)?));
    Ok(suspects.iter().filter_map(judge).collect())
}

/// Keeps the changes that may be about some purchases, and learns their other names from them.
struct Sieve {
    /// Without their times, which a repeat may change.
    names: HashSet<(AccountId, RequestId)>,
    /// The hashes of the retrieval numbers of their rows and holds.
    numbers: HashSet<(AccountId, u64)>,
    kept: BTreeMap<AccountId, BTreeMap<FeedPosition, Change>>,
}

impl Sieve {
    fn new(suspects: &[Suspect]) -> Self {
        let names =
            suspects.iter().flat_map(|it| it.names.map(|name| (it.account, RequestId::new(0, name.0))));
        let numbers =
            suspects.iter().filter_map(|it| Some((it.account, hash_of_number(&it.retrieval_number)?)));
        Self {
            names: names.collect(),
            numbers: numbers.collect(),
            kept: suspects.iter().map(|it| (it.account, BTreeMap::new())).collect(),
        }
    }

    /// It grows whenever another pass may find more.
    fn known(&self) -> usize {
        self.names.len() + self.numbers.len()
    }

    fn see(&mut self, change: &Change) {
        let Some(kept) = self.kept.get_mut(&change.account).filter(|kept| kept.len() < MOST_KEPT) else {
            return;
        };
        if let Some(completion) = Purchase::completion_that_ended_holds(change) {
            self.names.insert((change.account, RequestId::new(0, completion.0)));
            kept.insert(change.position, change.clone());
        }
        let names =
            [change.id, change.hold.unwrap_or(change.id)].map(|it| (change.account, RequestId::new(0, it.0)));
        let number = hash_of_number(change.annotations().retrieval_number).map(|hash| (change.account, hash));
        let is_posting = change.posted_change != 0 && RowId::of(change.id).is_none();
        if names.iter().any(|name| self.names.contains(name))
            || (is_posting && number.is_some_and(|number| self.numbers.contains(&number)))
        {
            self.names.extend(names);
            self.numbers.extend(number.filter(|_| change.kind.opens_hold()));
            kept.insert(change.position, change.clone());
        }
    }
}

fn hash_of_number(retrieval_number: &str) -> Option<u64> {
    Purchase::significant(retrieval_number).map(|number| xxh3_64(number.as_bytes()))
}

/// Shows `take` at least the changes of these `accounts`, once the archive has all that was decided up to `slot`.
pub fn search_archive(
    archive: &Archive,
    slot: Slot,
    accounts: &[AccountId],
    mut take: impl FnMut(&Change),
) -> anyhow::Result<Since> {
    await_archive(archive, slot)?;
    if accounts.len() > MOST_ACCOUNTS_ASKED_ABOUT {
        let coverage = archive.for_each_change(take).context("cannot read the archive")?;
        return Ok(coverage.since.map_or(Since::EVER, Since));
    }
    let read =
        |since: Since, &account| Ok(since.max(read_account(archive, account, UnixTime(0), &mut take)?));
    accounts.iter().try_fold(Since::EVER, read)
}

fn read_account(
    archive: &Archive,
    account: AccountId,
    from: UnixTime,
    take: impl FnMut(&Change),
) -> anyhow::Result<Since> {
    let coverage = archive.for_each_transaction(account, from, take).context("cannot read the archive")?;
    Ok(coverage.since.map_or(Since::EVER, Since))
}

/// Waits until it has all that was decided up to `slot`.
fn await_archive(archive: &Archive, slot: Slot) -> anyhow::Result<()> {
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    while archive.progress().context("cannot read the archive")?.slot < slot {
        ensure!(
            Instant::now() < deadline,
            "the archive is behind; start `clockwork archive`, and run this again"
        );
        thread::sleep(BETWEEN_LOOKS * 5);
    }
    Ok(())
}

/// Shows the feed that the nodes still have to `take`, and returns the slot and the time from which it has missed nothing.
pub fn search_feed(sources: &Sources, mut take: impl FnMut(&Change)) -> Result<(Slot, Since), FeedError> {
    let (mut from, end) = (sources.oldest()?.slot, sources.answered()?);
    let (mut since, mut lead) = (if from <= Slot(1) { Since::EVER } else { Since::NEVER }, 0);
    while from <= end {
        let read = read_feed(sources, from, end, |change| {
            since = since.min(Since(change.time));
            take(change);
        });
        match read {
            // A full feed drops its oldest changes while they are being read, so each try begins further ahead of that.
            Err(FeedError::Behind { .. }) => {
                (since, lead) = (Since::NEVER, 2 * lead + 1);
                from = Slot(sources.oldest()?.slot.max(from).0 + lead);
            }
            read => return read.map(|()| (from, since)),
        }
    }
    Ok((end, Since::NEVER))
}

fn read_feed(
    sources: &Sources,
    from: Slot,
    end: Slot,
    mut take: impl FnMut(&Change),
) -> Result<(), FeedError> {
    let mut reader = FeedReader::start(sources, FeedPosition::start_of(from))?;
    while !reader.has_passed(end) {
        reader.read(BETWEEN_LOOKS)?.iter().for_each(&mut take);
    }
    Ok(())
}
