//! What several reversals leave of one debit. The ledger and an archive must come to the same amount.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::types::Kind;

/// A reversal of a debit, in full or in part.
#[derive(Clone, Copy, Debug)]
pub struct Reversal {
    /// What is to stand.
    pub leaving: u64,
    /// The amount that `leaving` replaces, which is greater.
    pub replaced: u64,
}

impl Reversal {
    /// One that replaces whatever the debit came to.
    pub fn leaving(leaving: u64) -> Self {
        Self { leaving, replaced: u64::MAX }
    }

    /// One as the feed has it, where `replaced` is 0 if it has stated none.
    pub fn archived(leaving: u64, replaced: u64) -> Self {
        if replaced > leaving { Self { leaving, replaced } } else { Self::leaving(leaving) }
    }

    /// What the `reversals` leave of a debit of this kind and amount, in whichever order they came.
    ///
    /// Each gives back no more than it says. It replaces the debit's amount, or what another has left.
    pub fn left_of(reversals: &[Self], kind: Kind, amount: u64) -> u64 {
        let (mut reversals, mut left_by, mut least) = (reversals.to_vec(), BTreeMap::new(), amount);
        reversals.sort_by_key(|it| Reverse(it.leaving));
        for Self { leaving, replaced } in reversals {
            let before = left_by.get(&replaced).copied().unwrap_or(amount);
            // A payment that may be approved in part has no fee.
            let fee = if kind == Kind::AUTHORIZE_UP_TO { 0 } else { before.saturating_sub(replaced) };
            let left = leaving.saturating_add(fee).min(amount);
            left_by.entry(leaving).or_insert(left);
            least = least.min(left);
        }
        least
    }
}
