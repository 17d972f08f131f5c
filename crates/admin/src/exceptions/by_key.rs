//! The choices that the ledger keeps under their exceptions' keys. It has only a digest of each, and no account's shard heeds them.
//!
//! Release 0.3 kept all choices so, and [binding](super::binding) gives those to their accounts. Today such a choice only closes the
//! exception of an [unknown card](super::dismissals), which has no account.

use anyhow::ensure;
use types::{ExceptionKey, Outcome, Resolution};

use crate::bulk::Sender;

/// The [digest](Resolution::digest) of the choice that is kept under each key, if any is.
pub(super) fn digests_by_key(sender: &mut Sender, keys: &[ExceptionKey]) -> anyhow::Result<Vec<Option<u64>>> {
    let reads = sender.settle(keys, |_| 0, |client, _, key| client.read_card(key.card()))?;
    Ok(reads.iter().map(|read| read.decision.card().map(|card| card.account.0)).collect())
}

/// Has the ledger keep each choice, unless another came first.
pub(super) fn keep_by_key(sender: &mut Sender, resolutions: &[Resolution]) -> anyhow::Result<()> {
    let answers = sender.settle(resolutions, |_| 0, |client, id, &it| client.resolve(id, it))?;
    for outcome in answers.iter().map(|answer| answer.decision.outcome) {
        let stands = [Outcome::OK, Outcome::ALREADY_RESOLVED].contains(&outcome);
        ensure!(stands, "the ledger cannot keep the choice, as it answers `{outcome}`");
    }
    Ok(())
}
