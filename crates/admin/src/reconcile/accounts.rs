//! A backup's accounts, and beside each the sum of its changes. Together they take 48 bytes for an account.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use rayon::prelude::*;
use types::{AccountId, Currency, Outcome, Slot, Transfer};

use super::transfers::{Pairing, Steps};
use crate::backup::{Backup, BackupError};

/// An account's balances, or what is added to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Money {
    /// What is settled.
    pub posted: i64,
    /// What may be spent.
    pub available: i64,
}

/// An account whose changes do not sum to its balances.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Difference {
    /// Its number.
    pub account: AccountId,
    /// `None` if the backup has no such account.
    pub in_backup: Option<Money>,
    /// With its opening balances.
    pub in_archive: Money,
}

pub(super) struct Row {
    pub account: AccountId,
    pub currency: Option<Currency>,
    pub money: Money,
}

/// All the money that a backup has.
#[derive(Default)]
pub(super) struct Holdings {
    /// By their numbers.
    pub accounts: Vec<Row>,
    /// The debts, each with its credit if it has had that.
    pub transfers: Pairing,
}

impl Holdings {
    pub fn of(backup: &Backup) -> Result<Self, BackupError> {
        let shards = backup.map_shards(|shard, ledger| {
            // A ledger that has just split may still have the other half's accounts.
            let is_own = |account| backup.summary().shard_map.shard_for(account) == shard;
            let rows = ledger.balances().filter(|it| is_own(it.0)).map(|(account, currency, it)| Row {
                account,
                currency,
                money: Money { posted: it.posted, available: it.available },
            });
            let debts = ledger.transfers().debts(Slot(0), Slot::NEVER).map(|debt| debt.transfer);
            let credits = ledger.transfers().receipts().filter(|&(_, verdict)| verdict == Outcome::OK);
            (
                Vec::from_iter(rows),
                Vec::from_iter(debts.filter(|it| is_own(it.payer))),
                Vec::from_iter(credits.map(|(it, _)| it).filter(|it| is_own(it.payee))),
            )
        })?;
        let credits = BTreeSet::from_iter(shards.iter().flat_map(|it| it.2.iter().copied()));
        let mut holdings = Self::default();
        for (rows, debts, _) in shards {
            holdings.accounts.extend(rows);
            for debt in debts {
                let delivery = credits.contains(&debt).then_some(Outcome::OK);
                let posted = if delivery.is_some() { 0 } else { -i128::from(debt.amount) };
                holdings.transfers.add(debt, Steps { has_debit: true, delivery, end: None, posted });
            }
        }
        holdings.accounts.par_sort_unstable_by_key(|row| row.account);
        Ok(holdings)
    }

    fn find(&self, account: AccountId) -> Option<usize> {
        self.accounts.binary_search_by_key(&account, |row| row.account).ok()
    }

    /// The currency in which a transfer is booked: its payer's, or else its payee's. Either may have been given one since.
    pub fn currency_of(&self, transfer: Transfer) -> Option<Currency> {
        self.accounts[self.find(transfer.payer).or_else(|| self.find(transfer.payee))?].currency
    }
}

/// Any thread may add to them. Changes come in no order, so a sum may wrap on its way.
pub(super) struct Sums<'a> {
    pub holdings: &'a Holdings,
    sums: Vec<[AtomicI64; 2]>,
    /// Of the accounts that the backup lacks.
    strangers: Mutex<BTreeMap<AccountId, Money>>,
}

impl<'a> Sums<'a> {
    pub fn beside(holdings: &'a Holdings) -> Self {
        let sums = holdings.accounts.iter().map(|_| Default::default()).collect();
        Self { holdings, sums, strangers: Mutex::default() }
    }

    /// Returns the account's currency, as the backup has it.
    pub fn add(&self, account: AccountId, more: Money) -> Option<Currency> {
        let Some(index) = self.holdings.find(account) else {
            let mut strangers = self.strangers.lock().unwrap();
            let Money { posted, available } = strangers.entry(account).or_default();
            (*posted, *available) =
                (posted.wrapping_add(more.posted), available.wrapping_add(more.available));
            return None;
        };
        let [posted, available] = &self.sums[index];
        posted.fetch_add(more.posted, Relaxed);
        available.fetch_add(more.available, Relaxed);
        self.holdings.accounts[index].currency
    }

    pub fn differences(self) -> Vec<Difference> {
        let known = self.holdings.accounts.iter().zip(self.sums).map(|(row, sums)| {
            let [posted, available] = sums.map(AtomicI64::into_inner);
            (row.account, Some(row.money), Money { posted, available })
        });
        let strangers = self.strangers.into_inner().unwrap().into_iter().map(|(it, sum)| (it, None, sum));
        let differing = known.chain(strangers).filter(|&(_, in_backup, sum)| in_backup != Some(sum));
        let mut differences = Vec::from_iter(differing.map(|(account, in_backup, in_archive)| Difference {
            account,
            in_backup,
            in_archive,
        }));
        differences.sort_by_key(|it| it.account);
        differences
    }
}
