//! Waiting for the archive to have all that the ledger has answered.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use archive::{Archive, ArchiveError, View};
use types::{Lineage, UnixTime};

use crate::bulk::{Sender, patiently, wall_clock};
use crate::clear::account_of_each_shard;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// Fails unless the archive comes to where each shard is now, in that shard's own history. No clock has a part in this.
pub fn catch_up(sender: &mut Sender, archive: &Archive) -> anyhow::Result<()> {
    let accounts = account_of_each_shard(sender)?;
    let reads =
        sender.settle(accounts.values(), |_| 0, |client, _, &it| client.send(Lineage::request(it)))?;
    let has_all = |view: &View| {
        reads.iter().try_fold(true, |has_others, read| match view.confirm(&read.decision) {
            Ok(shard) => Ok(has_others && shard.coverage.through.slot >= read.decision.position.slot),
            Err(ArchiveError::Unconfirmed(_) | ArchiveError::Starting) => Ok(false),
            Err(error) => Err(error),
        })
    };
    let began = Instant::now();
    while !patiently(|| archive.read(has_all))? {
        ensure!(
            began.elapsed() < Sender::TIMEOUT,
            "the archive is behind the ledger; see that `clockwork archive` runs, and run this again"
        );
        thread::sleep(BETWEEN_LOOKS);
    }
    Ok(())
}

/// Waits for the archive to reach this machine's time, which is enough for a list that says where it ends, and needs no cluster.
/// Returns how far the archive has come, as an error if `patience` ran out first.
pub fn await_archive(archive: &Archive, patience: Duration) -> anyhow::Result<Result<UnixTime, UnixTime>> {
    let (began, now) = (Instant::now(), wall_clock());
    loop {
        match patiently(|| archive.progress())?.time {
            through if through >= now => return Ok(Ok(through)),
            through if began.elapsed() >= patience => return Ok(Err(through)),
            _ => thread::sleep(BETWEEN_LOOKS),
        }
    }
}
