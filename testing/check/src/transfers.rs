//! Checks accounts whose money moves only by transfers among them.
//!
//! An answer names the position of a debit or of a return, but not that of the credit, which is on another shard. So each balance is
//! held between two bounds. A credit must be in it if the transfer was answered before the request was sent, and cannot be unless
//! the debit has an earlier slot. Once every transfer has its answer the bounds meet, and money that was made or lost shows.

use std::collections::BTreeMap;

use crate::attempts::{self, Account};
use crate::partition::{self, Filed};
use crate::{Class, Kind, Outcome, Promise, Record, Report, Terms, order};

/// Amounts that count once some moment has passed, in any order of moments.
struct Tally<M>(Vec<(M, i128)>);

impl<M: Ord + Copy> Tally<M> {
    fn of(amounts: impl Iterator<Item = (M, u64)>) -> Self {
        let mut all = Vec::from_iter(amounts.map(|(moment, amount)| (moment, i128::from(amount))));
        all.sort_unstable();
        (1..all.len()).for_each(|index| all[index].1 += all[index - 1].1);
        Self(all)
    }

    fn before(&self, moment: M) -> i128 {
        self.0[..self.0.partition_point(|(it, _)| *it < moment)].last().map_or(0, |(_, sum)| *sum)
    }
}

/// A transfer that may have been debited: its first decided attempt, or else any that may have landed.
#[derive(Clone, Copy)]
struct Transfer<'a> {
    record: &'a Record,
    sent_ns: u64,
}

impl Transfer<'_> {
    fn is_ok(&self) -> bool {
        self.record.outcome == Outcome::OK
    }

    fn is_returned(&self) -> bool {
        self.record.outcome == Outcome::UNKNOWN_PAYEE
    }

    fn is_unsettled(&self) -> bool {
        self.record.class() == Class::Unknown
    }
}

/// Checks a history of transfers and plain reads. A transfer's [detail](Record::detail) is its payee.
///
/// It leaves the order between shards to the caller unless that is `in_order`.
pub fn check_transfers(history: &[Record], terms: &Terms, in_order: bool) -> Report {
    let mut report = Report::default();
    let buckets =
        Vec::from_iter(partition::by_account(&[history], |_| true).into_iter().map(|it| it.sorted()));
    let (mut accounts, mut incoming) = (Vec::new(), BTreeMap::<u64, Vec<Transfer>>::new());
    for filed in buckets.iter().flat_map(|it| it.chunk_by(|a, b| a.account == b.account)) {
        let outgoing = Vec::from_iter(filed.chunk_by(|a, b| a.id == b.id).flat_map(transfers_of));
        outgoing.iter().for_each(|it| incoming.entry(it.record.detail().into()).or_default().push(*it));
        accounts.push((attempts::gather(filed[0].account, filed, terms, &mut report), outgoing));
    }
    for (account, outgoing) in &accounts {
        report.accounts += 1;
        report.unsettled_requests += account.unsettled.requests;
        let incoming = incoming.get(&account.number).map_or(&[][..], Vec::as_slice);
        check_account(account, [outgoing, incoming], terms, &mut report);
    }
    if in_order {
        let mut placed = Vec::from_iter(accounts.iter().flat_map(|(it, _)| &it.steps).map(|it| it.placed));
        placed.sort_unstable_by_key(|it| it.position);
        order::check(placed.iter(), terms, &[], &mut report);
    }
    report
}

/// `attempts` have one account and ID. If none is decided, each set of terms may be the one that has landed.
fn transfers_of<'a>(attempts: &[Filed<'a>]) -> Vec<Transfer<'a>> {
    let landed =
        || attempts.iter().map(|it| it.record).filter(|it| it.kind == Kind::TRANSFER && it.may_have_landed());
    let Some(sent_ns) = landed().map(|it| it.sent_ns).min() else { return Vec::new() };
    let decided = landed().filter(|it| it.class() == Class::Decided).min_by_key(|it| it.answered_ns);
    let mut records = decided.map_or_else(|| landed().collect(), |it| vec![it]);
    records.dedup_by(|a, b| a.asks_the_same_as(b));
    records.into_iter().map(|record| Transfer { record, sent_ns }).collect()
}

fn check_account(
    account: &Account,
    [outgoing, incoming]: [&[Transfer]; 2],
    terms: &Terms,
    report: &mut Report,
) {
    fn tally<'a, M: Ord + Copy>(
        all: &[Transfer<'a>],
        counts: impl Fn(&Transfer<'a>) -> bool,
        moment: impl Fn(&Transfer) -> M,
    ) -> Tally<M> {
        Tally::of(all.iter().filter(|it| counts(it)).map(|it| (moment(it), it.record.amount)))
    }
    let paid = tally(outgoing, Transfer::is_ok, |it| it.record.position());
    let may_be_out = tally(outgoing, |it| it.is_returned() || it.is_unsettled(), |it| it.sent_ns);
    let returned = tally(outgoing, Transfer::is_returned, |it| it.record.position());
    let surely_in = tally(incoming, Transfer::is_ok, |it| it.record.answered_ns);
    let debited = tally(incoming, Transfer::is_ok, |it| it.record.slot);
    let may_be_in = tally(incoming, Transfer::is_unsettled, |it| it.sent_ns);
    let clock_error = terms.clock_error.as_nanos() as u64;
    for step in &account.steps {
        let (record, placed) = (step.placed.record, step.placed);
        let (answered, just_after) = (
            placed.answered_ns + clock_error + 1,
            crate::Position { place: record.place + 1, ..placed.position },
        );
        let known = i128::from(terms.opening_balance) - paid.before(just_after);
        let least = known - may_be_out.before(answered)
            + returned.before(just_after)
            + surely_in.before(placed.sent_ns.saturating_sub(clock_error));
        let most = known + debited.before(record.slot) + may_be_in.before(answered);
        if !is_right_outcome(record, terms) {
            report.breach(Promise::RightOutcome, "no transfer or read ends so", [record]);
        } else if terms.has_account(account.number) && record.balance < terms.limit {
            report.breach(Promise::Limit, format_args!("the limit is {}", terms.limit), [record]);
        } else if terms.has_account(account.number) && !(least..=most).contains(&record.balance.into()) {
            report.breach(
                Promise::Conservation,
                format_args!("the transfers leave from {least} to {most}"),
                [record],
            );
        }
    }
}

fn is_right_outcome(record: &Record, terms: &Terms) -> bool {
    let has_payee = terms.has_account(record.detail().into());
    match (record.kind, record.outcome) {
        (_, outcome) if !terms.has_account(record.account) => outcome == Outcome::UNKNOWN_ACCOUNT,
        (Kind::READ, outcome) => outcome == Outcome::OK,
        (Kind::TRANSFER, Outcome::OK) => has_payee,
        (Kind::TRANSFER, Outcome::UNKNOWN_PAYEE) => !has_payee,
        (Kind::TRANSFER, Outcome::INSUFFICIENT_FUNDS) => {
            i128::from(record.balance) - i128::from(record.amount) < terms.limit.into()
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is sent at `time`, decided in that slot, and answered 5 ns later.
    fn record(time: u64, kind: Kind, account: u64, balance: i64) -> Record {
        let (sent_ns, answered_ns, outcome) = (time, time + 5, Outcome::OK);
        Record {
            kind,
            account,
            balance,
            sent_ns,
            answered_ns,
            slot: time,
            place: account,
            outcome,
            ..Record::default()
        }
    }

    fn broken(outcome: Outcome, reads: &[(u64, u64, i64)]) -> Vec<Promise> {
        let transfer = Record { amount: 30, outcome, ..record(10, Kind::TRANSFER, 1, 70) }.with_detail(2);
        let reads = reads.iter().map(|&(time, account, balance)| record(time, Kind::READ, account, balance));
        let history = Vec::from_iter(reads.chain([transfer]));
        check_transfers(&history, &Terms::new(2, 100, 0), true).broken.into_keys().collect()
    }

    #[test]
    fn a_credit_may_show_once_its_debit_is_past_and_must_once_it_is_answered() {
        assert_eq!(
            broken(Outcome::OK, &[(9, 2, 100), (11, 2, 100), (12, 2, 130), (20, 2, 130), (21, 1, 70)]),
            []
        );
        for wrong in [(10, 2, 130), (20, 2, 100), (20, 2, 160), (11, 1, 100), (20, 1, 40)] {
            assert_eq!(broken(Outcome::OK, &[wrong]), [Promise::Conservation], "{wrong:?}");
        }
    }

    #[test]
    fn a_refused_transfer_moves_nothing_and_an_unknown_one_may() {
        assert_eq!(broken(Outcome::UNKNOWN, &[(20, 1, 70), (21, 2, 130)]), []);
        assert_eq!(broken(Outcome::OVERLOADED, &[(20, 1, 70)]), [Promise::Conservation]);
        assert_eq!(broken(Outcome::UNKNOWN_PAYEE, &[]), [Promise::RightOutcome]);
    }
}
