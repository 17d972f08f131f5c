//! A second opinion, which trusts no position: porcupine searches for any order of each account's attempts that
//! fits real time and a plain model of the ledger. The model is written apart from the replay on purpose.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};
use rayon::prelude::*;
use serde::Serialize;

use crate::partition::{self, Filed};
use crate::{Class, Kind, Outcome, Record, Terms};

/// The search takes exponential time at worst, so it leaves out the accounts that pass either limit.
const MOST_RECORDS: usize = 2_000;
const TIMEOUT: Duration = Duration::from_millis(100);

/// What the search found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SecondOpinion {
    /// How many accounts have an order that explains their answers.
    pub linearizable: u64,
    /// How many were too long or too tangled to search, or use holds, partial approvals or controls.
    pub skipped: u64,
    /// The accounts that have no such order.
    pub not_linearizable: Vec<u64>,
}

impl SecondOpinion {
    /// Whether the search found no account at fault.
    pub fn is_clean(&self) -> bool {
        self.not_linearizable.is_empty()
    }
}

impl fmt::Display for SecondOpinion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Second opinion: {} accounts linearizable, {} too big to search or with holds or controls",
            self.linearizable, self.skipped
        )?;
        match self.not_linearizable.as_slice() {
            [] => f.write_str("."),
            all => write!(f, ", {} NOT linearizable, such as {:?}.", all.len(), &all[..all.len().min(10)]),
        }
    }
}

/// Checks that each account's attempts are linearizable, whatever their positions say.
pub fn second_opinion(histories: &[&[Record]], terms: &Terms) -> SecondOpinion {
    let mut opinion = SecondOpinion::default();
    for bucket in partition::by_account(histories, |_| true) {
        let filed = bucket.sorted();
        let accounts = filed.par_chunk_by(|a, b| a.account == b.account);
        let results: Vec<_> = accounts.map(|records| (records[0].account, search(records, terms))).collect();
        for (account, result) in results {
            match result {
                CheckResult::Ok => opinion.linearizable += 1,
                CheckResult::Unknown => opinion.skipped += 1,
                CheckResult::Illegal => opinion.not_linearizable.push(account),
            }
        }
    }
    opinion
}

fn search(records: &[Filed], terms: &Terms) -> CheckResult {
    if records.len() > MOST_RECORDS || records.iter().any(|filed| filed.record.uses_cards()) {
        return CheckResult::Unknown;
    }
    let mut operations = Vec::<Operation<OneAccount>>::new();
    for same_id in records.chunk_by(|a, b| a.id.is_some() && a.id == b.id) {
        let attempts = same_id.iter().map(|filed| filed.record).filter(|attempt| attempt.may_have_landed());
        for attempt in attempts.clone() {
            let ended = match attempt.class() {
                Class::Decided => attempt.answered_ns,
                _ if attempt.kind == Kind::READ => continue,
                // An unknown attempt stays open until a retry is decided. After that it can change nothing.
                _ => (attempts.clone())
                    .filter(|retry| retry.class() == Class::Decided && retry.asks_the_same_as(attempt))
                    .map(|retry| retry.answered_ns.max(attempt.sent_ns))
                    .min()
                    .unwrap_or(u64::MAX),
            };
            let time = |ns: u64| i64::try_from(ns).unwrap_or(i64::MAX);
            operations.push(Operation {
                client_id: None,
                call_time: time(attempt.sent_ns),
                return_time: time(ended.saturating_add(terms.clock_error.as_nanos() as u64)),
                op: Attempt { record: *attempt, terms: *terms, is_id_shared: same_id.len() > 1 },
                metadata: None,
            });
        }
    }
    porcupine_rs::check_operations_timeout(&operations, TIMEOUT)
}

#[derive(Clone, Debug)]
struct Attempt {
    record: Record,
    terms: Terms,
    /// An ID that is used once need not be remembered, which keeps the states small.
    is_id_shared: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct FirstAnswer {
    kind: Kind,
    amount: u64,
    outcome: Outcome,
    balance: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct OneAccount {
    /// `None` while it is the opening balance.
    balance: Option<i64>,
    /// By ID, and whether it is the reversal.
    remembered: BTreeMap<(u128, bool), FirstAnswer>,
}

impl OneAccount {
    fn decide(&self, Attempt { record, terms, .. }: &Attempt) -> (Outcome, i64) {
        if !terms.has_account(record.account) {
            return (Outcome::UNKNOWN_ACCOUNT, 0);
        }
        let balance = self.balance.unwrap_or(terms.opening_balance);
        let partner = self.remembered.get(&(record.id(), record.kind != Kind::REVERSE));
        let add = |amount| balance.checked_add_unsigned(amount).ok_or(Outcome::OVERFLOW);
        let after = match (record.kind, partner) {
            (Kind::AUTHORIZE, Some(_)) => Err(Outcome::ALREADY_REVERSED),
            (Kind::AUTHORIZE, None) => match balance.checked_sub_unsigned(record.amount) {
                None if record.outcome == Outcome::OVERFLOW => Err(Outcome::OVERFLOW),
                after => after.filter(|&after| after >= terms.limit).ok_or(Outcome::INSUFFICIENT_FUNDS),
            },
            (Kind::CREDIT, _) => add(record.amount),
            (
                Kind::REVERSE,
                Some(&FirstAnswer { kind: Kind::AUTHORIZE, outcome: Outcome::OK, amount, .. }),
            ) => add(amount),
            (Kind::REVERSE, _) => Err(Outcome::NOTHING_TO_REVERSE),
            _ => Ok(balance),
        };
        after.map_or_else(|decline| (decline, balance), |after| (Outcome::OK, after))
    }
}

impl Model for OneAccount {
    type State = Self;
    type Op = Attempt;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, attempt: &Attempt) -> (bool, Self) {
        let record = &attempt.record;
        let key = (record.id(), record.kind == Kind::REVERSE);
        let amount = if record.kind == Kind::REVERSE { 0 } else { record.amount };
        let mut next = state.clone();
        let first = match state.remembered.get(&key) {
            Some(&first) if attempt.is_id_shared => first,
            _ => {
                let (outcome, balance) = state.decide(attempt);
                let first = FirstAnswer { kind: record.kind, amount, outcome, balance };
                next.balance = Some(balance);
                if attempt.is_id_shared {
                    next.remembered.insert(key, first);
                }
                first
            }
        };
        let got = FirstAnswer { kind: record.kind, amount, outcome: record.outcome, balance: record.balance };
        (record.class() == Class::Unknown || got == first, next)
    }
}
