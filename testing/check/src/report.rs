//! The verdict on a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Class, Record};

/// How many breaches of each promise are shown. All are counted.
const SHOWN: usize = 5;

/// What Clockwork promises, as far as a history can show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// No two requests have one position.
    OneOrder,
    /// A request sent after another was answered has a later position.
    RealTime,
    /// Each answer finds the balance that the one before it left.
    EffectsSurvive,
    /// A read reflects everything before it.
    FreshReads,
    /// No balance goes below its limit.
    Limit,
    /// A retry gets the first answer.
    AtMostOnce,
    /// Approvals and declines follow the ledger's rules.
    RightOutcome,
    /// A refused attempt changes nothing.
    RefusalsHaveNoEffect,
    /// `invalid`, `too_old` and `id_conflict` are given only with reason, and what is invalid is refused.
    HonestRefusals,
    /// A transfer has both its sides or neither.
    Conservation,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OneOrder => "every request has its own position in one order",
            Self::RealTime => "the order agrees with real time",
            Self::EffectsSurvive => "an acknowledged request keeps its effect, and nothing else has one",
            Self::FreshReads => "a read reflects everything acknowledged before it",
            Self::Limit => "no balance goes below its limit",
            Self::AtMostOnce => "a retried ID is applied at most once",
            Self::RightOutcome => "every outcome follows the ledger's rules",
            Self::RefusalsHaveNoEffect => "a refusal has no effect",
            Self::HonestRefusals => "a request is refused as invalid exactly when it is",
            Self::Conservation => "transfers neither make nor lose money",
        })
    }
}

/// One broken promise, with the evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breach {
    /// The promise.
    pub promise: Promise,
    /// What is wrong.
    pub what: String,
    /// The records that show it.
    pub records: Vec<Record>,
}

/// What a history holds, and which promises it breaks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// All records.
    pub records: u64,
    /// Those with a decided answer.
    pub decided: u64,
    /// Those that were refused.
    pub refused: u64,
    /// Those that ended `unknown`, whether or not a retry settled them.
    pub unknown: u64,
    /// The accounts that the history names.
    pub accounts: u64,
    /// The answers that were held to the rules for holds, partial approvals and controls.
    pub card_answers: u64,
    /// Payments and reversals that may or may not have landed.
    pub unsettled_requests: u64,
    /// Accounts with such a request. Their balances are checked only to within its amount, or, if they use
    /// holds, partial approvals or controls, only until it was sent.
    pub accounts_partly_judged: u64,
    /// Accounts with no final read. What became of them after their last answer is not known.
    pub accounts_without_final_read: u64,
    /// Requests that one on another shard overtook, as a declared [`ClockFault`](crate::ClockFault) allows.
    pub excused: u64,
    /// How often each promise was broken.
    pub broken: BTreeMap<Promise, u64>,
    /// A few breaches of each.
    pub breaches: Vec<Breach>,
}

impl Report {
    /// Whether every promise was kept.
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    pub(crate) fn count(&mut self, record: &Record) {
        self.records += 1;
        match record.class() {
            Class::Decided => self.decided += 1,
            Class::Refused => self.refused += 1,
            Class::Unknown => self.unknown += 1,
        }
    }

    pub(crate) fn breach<'a>(
        &mut self,
        promise: Promise,
        what: impl fmt::Display,
        records: impl IntoIterator<Item = &'a Record>,
    ) {
        *self.broken.entry(promise).or_default() += 1;
        if self.has_space_for(promise) {
            let mut records: Vec<_> = records.into_iter().copied().collect();
            records.dedup();
            self.breaches.push(Breach { promise, what: what.to_string(), records });
        }
    }

    /// The verdict on the accounts of both.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        self.records += other.records;
        self.decided += other.decided;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.accounts += other.accounts;
        self.card_answers += other.card_answers;
        self.unsettled_requests += other.unsettled_requests;
        self.accounts_partly_judged += other.accounts_partly_judged;
        self.accounts_without_final_read += other.accounts_without_final_read;
        self.excused += other.excused;
        for (promise, count) in other.broken {
            *self.broken.entry(promise).or_default() += count;
        }
        for breach in other.breaches {
            if self.has_space_for(breach.promise) {
                self.breaches.push(breach);
            }
        }
        self
    }

    fn has_space_for(&self, promise: Promise) -> bool {
        self.breaches.iter().filter(|breach| breach.promise == promise).count() < SHOWN
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, count) in &self.broken {
            writeln!(f, "BROKEN ({count} found): {promise}")?;
            for breach in self.breaches.iter().filter(|breach| breach.promise == *promise) {
                writeln!(f, "  {}:", breach.what)?;
                breach.records.iter().try_for_each(|record| writeln!(f, "    {record}"))?;
            }
        }
        let Self { records, accounts, decided, refused, unknown, .. } = self;
        writeln!(
            f,
            "{records} records on {accounts} accounts: {decided} decided, {refused} refused, {unknown} unknown."
        )?;
        if self.card_answers > 0 {
            writeln!(f, "{} answers were held to the rules for holds and controls.", self.card_answers)?;
        }
        if self.accounts_partly_judged > 0 {
            let (accounts, requests) = (self.accounts_partly_judged, self.unsettled_requests);
            writeln!(
                f,
                "{accounts} accounts could not be fully judged: {requests} requests were never settled."
            )?;
        }
        if self.accounts_without_final_read > 0 {
            writeln!(f, "{} accounts have no final read.", self.accounts_without_final_read)?;
        }
        if self.excused > 0 {
            writeln!(
                f,
                "{} requests were overtaken on other shards while clocks were out of bounds.",
                self.excused
            )?;
        }
        f.write_str(match (self.is_clean(), decided) {
            (false, _) => "Promises were broken.",
            (true, 0) => "Nothing was decided, so little was put to the test.",
            (true, _) => "Every promise was kept.",
        })
    }
}
