//! Whether the rows that only the archive calls resolved have really been dealt with.
//!
//! A shard keeps no choice to apply a row as it was sent. Such a row is `too_old` once the archive has lost the start of its purchase.

use std::collections::BTreeMap;

use anyhow::ensure;
use archive::Archive;

use super::catch_up::catch_up;
use super::{Cases, Sent, record};
use crate::bulk::Sender;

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
