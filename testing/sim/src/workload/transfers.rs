//! Transfers in cycles among a few accounts of their own, and reads of those.

use std::ops::Range;

use rand::Rng;
use types::{AccountId, Instruction, Kind, UnixTime};

use super::{Ask, Workload};

/// The first is never opened. No other account has a number near these.
pub const TRANSFER_ACCOUNTS: Range<u64> = 3 << 60..(3 << 60) + 9;
/// Their limit, which lets money move whatever the opening balance.
pub const TRANSFER_LIMIT: i64 = -2_000;

impl Workload {
    /// Each account is opened before anything else names it.
    pub(super) fn transfer(&mut self, wall: UnixTime) -> Ask {
        let [payer, payee] = [1, 0].map(|first| {
            AccountId(self.rng.random_range(TRANSFER_ACCOUNTS.start + first..TRANSFER_ACCOUNTS.end))
        });
        let fresh = Ask { id: self.id(wall), ..Ask::read(payer) };
        let is_unopened =
            |it: &AccountId| it.0 != TRANSFER_ACCOUNTS.start && !self.open_for_transfers.contains(it);
        if let Some(account) = [payer, payee].into_iter().find(is_unopened) {
            let (amount, payload) =
                (self.traffic.opening_balance as u64, TRANSFER_LIMIT.to_le_bytes().into());
            return Ask { kind: Kind::OPEN, account, amount, payload, ..fresh };
        }
        let mut transfers = self.recent.iter().filter(|ask| ask.kind == Kind::TRANSFER);
        let earlier = transfers.nth(self.rng.spread(1..=128) as usize - 1).cloned();
        let new = Instruction::Transfer { to: payee, amount: self.rng.spread(1..=2_000) };
        match (self.rng.random_range(0..16), earlier) {
            _ if payer == payee => fresh,
            (0..3, _) => fresh,
            (3 | 4, Some(retry)) => retry,
            // That is a conflict for the same payer, and another transfer for any other.
            (5, Some(earlier)) => Ask { id: earlier.id, ..fresh }.instruct(new),
            _ => fresh.instruct(new),
        }
    }
}

impl Ask {
    /// Whether it is a transfer, or the read of an account that has them.
    pub fn is_about_transfers(&self) -> bool {
        TRANSFER_ACCOUNTS.contains(&self.account.0) && matches!(self.kind, Kind::TRANSFER | Kind::READ)
    }
}
