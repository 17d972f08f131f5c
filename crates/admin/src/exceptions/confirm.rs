//! Whether the rows that `clear` has left out have really been dealt with.
//!
//! Their resolutions are kept under their keys. Such a one is on the shard of its key, and its exception and its posting on that of their account. A loss can take either.

use std::collections::{BTreeMap, HashSet};

use anyhow::{bail, ensure};
use archive::Archive;
use types::ExceptionKey;

use super::catch_up::catch_up;
use super::{Cases, Sent, record};
use crate::bulk::{Sender, patiently};

/// Fails if one of these exceptions is open. Each is of a row that was listed under several keys, and has been resolved under one. That may
/// have been dismissed as the other's copy.
pub fn confirm_closed(sender: &mut Sender, archive: &Archive, keys: &[ExceptionKey]) -> anyhow::Result<()> {
    if keys.is_empty() {
        return Ok(());
    }
    catch_up(sender, archive)?;
    let cases = Cases::read(archive, || Ok(sender.clone()))?;
    match keys.iter().find(|key| cases.0.get(key).is_some_and(|case| case.is_open)) {
        Some(key) => {
            bail!("a resolved row is also listed as exception {key}, which is open; resolve that too")
        }
        None => Ok(()),
    }
}

/// The key of each exception that the archive has.
pub fn listed_keys(archive: &Archive) -> anyhow::Result<HashSet<ExceptionKey>> {
    let gather = |view: &archive::View| {
        let mut keys = HashSet::new();
        view.for_each_exception(|change| keys.extend(change.exception_key()))?;
        Ok(keys)
    };
    Ok(patiently(|| archive.read(gather))?)
}

/// Fails unless each row's resolution has been carried out. Any that has not is then an open exception.
pub fn confirm_resolved(sender: &mut Sender, archive: &Archive, rows: Vec<Sent>) -> anyhow::Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    catch_up(sender, archive)?;
    let rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.key(), row)));
    let cases = Cases::read(archive, || Ok(sender.clone()))?;
    let lost = rows.iter().filter(|(key, _)| !cases.0.contains_key(key));
    let is_bound = record(sender, &Vec::from_iter(lost.map(|(_, row)| row.clone())))?;
    let finished = rows.keys().map(|&key| cases.is_finished(key)).chain(is_bound).filter(|&it| it).count();
    let unfinished = rows.len() - finished;
    ensure!(
        unfinished == 0,
        "{unfinished} of the resolved rows are not known to be posted; `clockwork exceptions` lists what needs a person"
    );
    Ok(())
}
