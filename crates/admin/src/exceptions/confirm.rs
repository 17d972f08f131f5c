//! Whether the rows that `clear` has left out have really been dealt with.
//!
//! A resolution is kept on the shard of its key, and its exception and its posting on that of their account. A loss can take either.

use std::collections::BTreeMap;

use anyhow::ensure;
use archive::Archive;
use types::Choice;

use super::cases::resolutions;
use super::{Cases, Sent, await_archive, record};
use crate::bulk::Sender;

/// Fails unless each row has a resolution that has been carried out. Any that has not is then an open exception.
pub fn confirm_resolved(sender: &mut Sender, archive: &Archive, rows: Vec<Sent>) -> anyhow::Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    catch_up(archive)?;
    let standing = resolutions(archive)?;
    let mut rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.key(), row)));
    ensure!(
        rows.keys().all(|key| standing.contains_key(key)),
        "some rows were left out for resolutions that the ledger has given up; run this again"
    );
    rows.retain(|key, _| standing[key] != Choice::Dismiss);

    let mut cases = Cases::read(archive, || Ok(sender.clone()))?;
    let lost = rows.iter().filter(|(key, _)| !cases.0.contains_key(key));
    let lost = Vec::from_iter(lost.map(|(_, row)| row.clone()));
    if !lost.is_empty() {
        record(sender, &lost)?;
        catch_up(archive)?;
        cases = Cases::read(archive, || Ok(sender.clone()))?;
    }
    let unfinished = rows.keys().filter(|key| cases.0.get(key).is_none_or(|case| case.is_open)).count();
    ensure!(
        unfinished == 0,
        "{unfinished} of the resolved rows are not posted yet; `clockwork exceptions` says which `resolve` to run again"
    );
    Ok(())
}

/// An archive that has reached the present has been repaired after any loss.
pub(super) fn catch_up(archive: &Archive) -> anyhow::Result<()> {
    ensure!(
        await_archive(archive, Sender::TIMEOUT)?.is_ok(),
        "the archive is behind the ledger; see that `clockwork archive` runs, and run this again"
    );
    Ok(())
}
