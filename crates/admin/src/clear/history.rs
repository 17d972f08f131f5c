//! What has happened on some accounts, from an archive or from the feed that the nodes keep.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, Query};
use client::feed::{Change, FeedReader, Sources};
use types::{AccountId, RequestId, Slot, UnixTime};

use super::completions::{Completions, Suspect};

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// An archive writes a file every minute or so.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(180);
const PAGE_CHANGES: usize = 1_000;

/// Judges each of the `suspects`, once the archive has all that was decided up to `slot`.
pub fn ask_archive(archive: &Archive, slot: Slot, suspects: &[Suspect]) -> anyhow::Result<Completions> {
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    tracing::info!(
        "asking the archive about {} rows whose holds have ended, once it is up to date",
        suspects.len()
    );
    while archive.progress().context("cannot read the archive")?.slot < slot {
        ensure!(
            Instant::now() < deadline,
            "the archive is behind; start `clockwork archive`, and run this again"
        );
        thread::sleep(BETWEEN_LOOKS * 5);
    }
    let mut completions = Completions::new();
    for suspect in suspects {
        let (mut changes, mut before) = (Vec::new(), None);
        let coverage = loop {
            let query = Query::new(Some(earliest(suspect)), None, before, Some(PAGE_CHANGES))
                .map_err(anyhow::Error::msg)?;
            let page = archive.transactions(suspect.account, &query).context("cannot read the archive")?;
            changes.extend(page.changes);
            before = page.next;
            if before.is_none() {
                break page.coverage;
            }
        };
        changes.reverse();
        let is_covered = !coverage.begins_too_late_for(suspect.names[0]);
        completions.extend(suspect.judge(&changes, is_covered).map(|found| (suspect.index, found)));
    }
    Ok(completions)
}

/// Judges each of the `suspects`, by reading all of the feed that the nodes still have.
pub fn ask_feed(sources: &Sources, suspects: &[Suspect]) -> anyhow::Result<Completions> {
    tracing::info!("reading the feed for {} rows whose holds have ended", suspects.len());
    let mut changes: BTreeMap<AccountId, Vec<Change>> =
        suspects.iter().map(|it| (it.account, Vec::new())).collect();
    let (oldest, end) = (sources.oldest()?, sources.answered()?);
    let (mut reader, mut first_time) = (FeedReader::start(sources, oldest)?, None);
    while !reader.has_passed(end) {
        for change in reader.read(BETWEEN_LOOKS)? {
            first_time.get_or_insert(change.time);
            changes.entry(change.account).and_modify(|changes| changes.push(change.clone()));
        }
    }
    let judge = |suspect: &Suspect| {
        let is_covered = oldest.slot <= Slot(1) || first_time.is_some_and(|time| time < earliest(suspect));
        Some((suspect.index, suspect.judge(&changes[&suspect.account], is_covered)?))
    };
    Ok(suspects.iter().filter_map(judge).collect())
}

/// The ledger decides nothing long before the time in its ID.
fn earliest(suspect: &Suspect) -> UnixTime {
    let millis = suspect.names[0].millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD);
    UnixTime(millis.saturating_mul(1_000_000))
}
