//! What must be so before old changes leave the archive, which is the only list of exceptions.

use anyhow::{bail, ensure};
use archive::{Archive, ArchiveError, format_time};
use types::UnixTime;

use super::Cases;
use super::binding::bind_choices_by_key;
use crate::bulk::Sender;

/// Fails if an open exception is from `before` this time, or a resolution that the shard of its account does not keep.
pub fn prepare_expiry(
    archive: &Archive,
    before: UnixTime,
    connect: impl Fn() -> anyhow::Result<Sender>,
) -> anyhow::Result<()> {
    // Whatever is archived after this look is from later, and so stays.
    let end = archive.read(|view| view.coverage())?.through.time;
    ensure!(before <= end, ArchiveError::BeyondTheEnd(format_time(end)));
    let cases = Cases::read(archive, &connect)?;
    let open = Vec::from_iter(cases.0.values().filter(|case| case.is_open && case.first_seen < before));
    if let Some(oldest) = open.iter().min_by_key(|case| case.first_seen) {
        bail!(
            "nothing was removed, since {} of the open exceptions would go too; resolve those that `clockwork exceptions` lists, \
             or give a --before of at most {}",
            open.len(),
            format_time(oldest.first_seen)
        );
    }
    ensure!(
        bind_choices_by_key(archive, connect)?.iter().all(|case| case.first_seen >= before),
        "nothing was removed, since the ledger has no memory left for the resolutions of that time; raise `account_memory`"
    );
    Ok(())
}
