//! Waiting for the archive to have all that the ledger has answered.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use archive::{Archive, ArchiveError, View};
use client::Decision;
use types::{Lineage, UnixTime};

use crate::bulk::{Sender, patiently, wall_clock};
use crate::clear::account_of_each_shard;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// Fails unless the archive comes to where each shard is now, in that shard's own history. No clock has a part in this.
pub fn catch_up(sender: &mut Sender, archive: &Archive) -> anyhow::Result<()> {
    let (began, mut lineages) = (Instant::now(), read_lineages(sender)?);
    loop {
        match patiently(|| archive.read(|view| has_reached(view, &lineages)))? {
            Some(true) => return Ok(()),
            Some(false) => {}
            // The archive may be in an epoch that has begun since.
            None => lineages = read_lineages(sender)?,
        }
        ensure!(
            began.elapsed() < Sender::TIMEOUT,
            "the archive is behind the ledger; see that `clockwork archive` runs, and run this again"
        );
        thread::sleep(BETWEEN_LOOKS);
    }
}

fn read_lineages(sender: &mut Sender) -> anyhow::Result<Vec<Decision>> {
    let accounts = account_of_each_shard(sender)?;
    let reads =
        sender.settle(accounts.values(), |_| 0, |client, _, &it| client.send(Lineage::request(it)))?;
    Ok(reads.into_iter().map(|read| read.decision).collect())
}

/// `None` unless the archive is known to have these histories.
fn has_reached(view: &View, lineages: &[Decision]) -> Result<Option<bool>, ArchiveError> {
    let mut has_all = true;
    for lineage in lineages {
        match view.confirm(lineage) {
            Err(ArchiveError::Unconfirmed(_) | ArchiveError::Starting) => return Ok(None),
            shard => has_all &= shard?.coverage.through.slot >= lineage.position.slot,
        }
    }
    Ok(Some(has_all))
}

/// Waits for the archive to reach this machine's time, which is enough for a list that says where it ends, and needs no cluster.
/// Returns how far the archive has come, as an error if `patience` ran out first.
pub fn await_archive(archive: &Archive, patience: Duration) -> anyhow::Result<Result<UnixTime, UnixTime>> {
    let (began, now) = (Instant::now(), wall_clock());
    loop {
        match patiently(|| archive.reached_wall())? {
            through if through >= now => return Ok(Ok(through)),
            through if began.elapsed() >= patience => return Ok(Err(through)),
            _ => thread::sleep(BETWEEN_LOOKS),
        }
    }
}
