//! What has happened on some accounts, from an archive or from the feed that the nodes keep.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, Coverage, Query};
use client::feed::{Change, FeedError, FeedReader, Sources};
use types::{AccountId, RequestId, Slot, UnixTime};

use super::completions::{Completions, Suspect};

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// An archive writes a file every minute or so.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(180);
const MOST_SEARCHES: usize = 8;
const PAGE_CHANGES: usize = 1_000;

/// Judges each of the `suspects`, once the archive has all that was decided up to `slot`.
pub fn ask_archive(archive: &Archive, slot: Slot, suspects: &[Suspect]) -> anyhow::Result<Completions> {
    tracing::info!(
        "asking the archive about {} rows whose holds have ended, once it is up to date",
        suspects.len()
    );
    await_archive(archive, slot)?;
    let mut completions = Completions::new();
    for suspect in suspects {
        let (changes, coverage) = read_archive(archive, suspect.account, earliest(suspect))?;
        let is_covered = !coverage.begins_too_late_for(suspect.names[0]);
        completions.extend(suspect.judge(&changes, is_covered).map(|found| (suspect.index, found)));
    }
    Ok(completions)
}

/// Waits until it has all that was decided up to `slot`.
pub fn await_archive(archive: &Archive, slot: Slot) -> anyhow::Result<()> {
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

/// The changes of an account `from` some time on, in the feed's order.
pub fn read_archive(
    archive: &Archive,
    account: AccountId,
    from: UnixTime,
) -> anyhow::Result<(Vec<Change>, Coverage)> {
    let (mut changes, mut before) = (Vec::new(), None);
    loop {
        let query = Query::new(Some(from), None, before, Some(PAGE_CHANGES)).map_err(anyhow::Error::msg)?;
        let page = archive.transactions(account, &query).context("cannot read the archive")?;
        changes.extend(page.changes);
        before = page.next;
        if before.is_none() {
            changes.reverse();
            return Ok((changes, page.coverage));
        }
    }
}

/// Judges each of the `suspects`, by reading all of the feed that the nodes still have.
pub fn ask_feed(sources: &Sources, suspects: &[Suspect]) -> anyhow::Result<Completions> {
    tracing::info!("reading the feed for {} rows whose holds have ended", suspects.len());
    let mut changes: BTreeMap<AccountId, Vec<Change>> =
        suspects.iter().map(|it| (it.account, Vec::new())).collect();
    let mut first_time = None;
    let oldest = read_feed(sources, |change| {
        first_time.get_or_insert(change.time);
        changes.entry(change.account).and_modify(|changes| changes.push(change.clone()));
    })?;
    let judge = |suspect: &Suspect| {
        let is_covered = oldest <= Slot(1) || first_time.is_some_and(|time| time < earliest(suspect));
        Some((suspect.index, suspect.judge(&changes[&suspect.account], is_covered)?))
    };
    Ok(suspects.iter().filter_map(judge).collect())
}

/// Shows the feed to `take`, perhaps more than once, and says whether the nodes keep one.
pub fn search_feed(sources: &Sources, mut take: impl FnMut(&Change)) -> Result<bool, FeedError> {
    for _ in 1..MOST_SEARCHES {
        match read_feed(sources, &mut take) {
            // A full feed drops its oldest changes while they are being read.
            Err(FeedError::Behind { .. }) => {}
            Err(FeedError::Off) => return Ok(false),
            read => return read.map(|_| true),
        }
    }
    read_feed(sources, take).map(|_| true)
}

/// Shows all of the feed that the nodes still have to `take`, and returns the slot at which that begins.
fn read_feed(sources: &Sources, mut take: impl FnMut(&Change)) -> Result<Slot, FeedError> {
    let (oldest, end) = (sources.oldest()?, sources.answered()?);
    let mut reader = FeedReader::start(sources, oldest)?;
    while !reader.has_passed(end) {
        reader.read(BETWEEN_LOOKS)?.iter().for_each(&mut take);
    }
    Ok(oldest.slot)
}

/// The ledger decides nothing long before the time in its ID.
fn earliest(suspect: &Suspect) -> UnixTime {
    let millis = suspect.names[0].millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD);
    UnixTime(millis.saturating_mul(1_000_000))
}
