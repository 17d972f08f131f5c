//! Checks a history, the record of what gateways sent and got back, against Clockwork's promises.
//!
//! Linearizability is hard to check in general because the order has to be guessed. Clockwork names its order:
//! every decided answer has a position. So the check takes that claim and tests it three ways:
//!
//! 1. `attempts`: all attempts with one account and ID agree with each other, and each refusal has a reason.
//! 2. `replay`: an account's answers, in the order of their positions, are what one ledger would say.
//!    `cards` does this for an account that uses holds, partial approvals or controls.
//! 3. `order`: positions are unique, and agree with real time across all accounts. Only a run that has put clocks
//!    out of bounds may ask for less, and only between shards: see [`ClockFault`].
//!
//! A history too large for one machine is checked a bucket of accounts at a time, with [`check_bucket`]. The buckets'
//! [`Outline`]s then stand in for them in the third test. A single account that is too large
//! is kept [`Packed`].
//!
//! [`check_transfers`] takes a history of transfers, whose accounts cannot be checked one at a time.
//!
//! [`second_opinion`] ignores positions and searches for an order, which only small histories allow.
//!
//! This crate depends on no other crate of the workspace, so that it cannot share a mistake with them.

mod attempts;
mod cards;
mod clock_fault;
pub mod command;
mod file;
mod order;
mod outages;
mod outline;
mod packed;
mod partition;
mod record;
mod replay;
mod report;
mod search;
mod transfers;

use std::time::Duration;

use rayon::prelude::*;

pub use clock_fault::ClockFault;
pub use file::{HistoryError, HistoryFile};
pub use outages::Outages;
pub use outline::Outline;
pub use packed::Packed;
pub use record::{Class, Kind, Outcome, Position, Record};
pub use report::{Breach, Promise, Report};
pub use search::{SecondOpinion, second_opinion};
pub use transfers::check_transfers;

use order::Placed;
use partition::Filed;

/// How the ledger was opened, and how far clocks may be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// Accounts 1 to this exist, and no others.
    pub accounts: u64,
    /// Each account's first balance.
    pub opening_balance: i64,
    /// Each account's limit.
    pub limit: i64,
    /// An ID is remembered at least this long from the time in it.
    pub retry_window: Duration,
    /// How far ledger time may be from the history's clock.
    pub ledger_time_error: Duration,
    /// How much further behind it may be for a moment, which delays expiries and midnights.
    pub ledger_time_lag: Duration,
    /// When it may be behind for longer.
    pub outages: Outages,
    /// How far ahead the wall clocks in the log may be, by which IDs are admitted too.
    pub wall_lead: Duration,
    /// How far the clocks of the machines that wrote the histories may be from each other.
    pub clock_error: Duration,
}

impl Terms {
    /// The terms of a cluster with default settings, whose histories come from one machine.
    pub fn new(accounts: u64, opening_balance: i64, limit: i64) -> Self {
        Self {
            accounts,
            opening_balance,
            limit,
            retry_window: Duration::from_secs(120),
            ledger_time_error: Duration::from_secs(5),
            ledger_time_lag: Duration::ZERO,
            outages: Outages::default(),
            wall_lead: Duration::ZERO,
            clock_error: Duration::ZERO,
        }
    }

    fn has_account(&self, account: u64) -> bool {
        (1..=self.accounts).contains(&account)
    }

    /// Whether the history's time `earlier` is before `later`, whatever the clocks' error.
    fn surely_before(&self, earlier: u64, later: u64) -> bool {
        u128::from(earlier) + self.clock_error.as_nanos() < u128::from(later)
    }
}

/// Checks one history. See [`check_all`].
pub fn check(history: &[Record], terms: &Terms) -> Result<Report, HistoryError> {
    check_all(&[history], terms)
}

/// Checks histories that together hold every request since the opening, for each account that they name.
pub fn check_all(histories: &[&[Record]], terms: &Terms) -> Result<Report, HistoryError> {
    check_despite(histories, terms, &[])
}

/// As [`check_all`], for a run that injected these faults.
pub fn check_despite(
    histories: &[&[Record]],
    terms: &Terms,
    faults: &[ClockFault],
) -> Result<Report, HistoryError> {
    Ok(evaluate(histories, |_| true, terms, faults)?.0)
}

/// Checks the records, from all histories, of some of the accounts, and adds them to `outline`. The check is
/// complete when the outlines of all buckets have been merged and checked too.
pub fn check_bucket(
    records: &[Record],
    terms: &Terms,
    outline: &mut Outline,
) -> Result<Report, HistoryError> {
    if records.is_empty() {
        return Ok(Report::default());
    }
    let (report, placed) = evaluate(&[records], |_| true, terms, &[])?;
    placed.iter().flatten().for_each(|placed| outline.note(placed));
    Ok(report)
}

/// Checks a history from which one account's plain requests were `packed` away.
pub fn check_with_packed(history: &[Record], packed: &Packed, terms: &Terms) -> Result<Report, HistoryError> {
    let mut outline = Outline::default();
    let (others, placed) = evaluate(&[history], |account| account != packed.account(), terms, &[])?;
    placed.into_iter().flatten().for_each(|placed| outline.note(&placed));
    Ok(others.merge(packed.check(history, terms, &mut outline)).merge(outline.check(terms)))
}

/// Checks the accounts that are `wanted`, and returns their decided requests too.
fn evaluate<'a>(
    histories: &[&'a [Record]],
    wanted: impl Fn(u64) -> bool + Sync,
    terms: &Terms,
    faults: &[ClockFault],
) -> Result<(Report, Vec<Option<Placed<'a>>>), HistoryError> {
    file::validate(histories)?;
    let buckets = partition::by_account(histories, wanted);
    let mut placed = Vec::new();
    placed.par_extend(rayon::iter::repeat_n(None, buckets.iter().map(partition::Bucket::len).sum()));

    let mut rest = placed.as_mut_slice();
    let outputs: Vec<_> =
        buckets.iter().map(|bucket| rest.split_off_mut(..bucket.len()).expect("counted above")).collect();
    let mut report = (buckets.into_par_iter().zip(outputs).with_max_len(1))
        .map(|(bucket, output)| check_accounts(&bucket.sorted(), output, terms))
        .reduce(Report::default, Report::merge);

    placed.par_sort_unstable_by_key(|placed| placed.map(|placed| placed.position));
    order::check(placed.iter().flatten(), terms, faults, &mut report);
    Ok((report, placed))
}

/// Checks each account of one bucket, and leaves its decided requests in `output` for the check of the order.
fn check_accounts<'a>(filed: &[Filed<'a>], output: &mut [Option<Placed<'a>>], terms: &Terms) -> Report {
    let mut report = Report::default();
    let mut output = output.iter_mut();
    for records in filed.chunk_by(|a, b| a.account == b.account) {
        let mut account = attempts::gather(records[0].account, records, terms, &mut report);
        account.steps.par_sort_unstable_by_key(|step| step.placed.position);
        replay::check(&account, terms, &mut report);
        for (step, place) in account.steps.iter().zip(&mut output) {
            *place = Some(step.placed);
        }
    }
    report
}
