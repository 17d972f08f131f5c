//! The rows of purchases that were under way at the upgrade, which have no record to be part of.
//!
//! Two cases are plain enough to settle by rule: the hold is open and nothing has been posted, or just the row's amount has been.
//! Both go by the names of the last release, which two purchases could share. So a name with more than one row is left to a person.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::ensure;
use serde::Serialize;
use types::feed::Change;
use types::{
    AccountId, Choice, Event, EventClass, Exception, ExceptionKey, Kind, Outcome, RequestId, ResolvingMode,
    Statement, UnixTime,
};

use super::by_key::digests_by_key;
use super::cases::{Name, records};
use super::catch_up::catch_up;
use super::command::send_choices;
use super::{Case, Resolver, obstacle};
use crate::bulk::patiently;
use crate::clear::Quote;

/// What has become of the open exceptions that are rows from before the upgrade.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct EarlierTally {
    /// Those that were posted against their holds.
    pub posted: u64,
    /// Those whose amount had been posted.
    pub dismissed: u64,
    /// Those that a person must look at.
    pub left: u64,
}

impl Resolver<'_> {
    /// Settles all such rows, or `only` one.
    pub fn resolve_earlier(&mut self, only: Option<ExceptionKey>) -> anyhow::Result<EarlierTally> {
        if let Some(key) = only {
            ensure!(self.case(key)?.is_earlier_row(), "that exception is no row from before the upgrade");
            let case = self.with_choice_by_key(self.case(key)?.clone(), Choice::Dismiss)?;
            self.cases.0.insert(key, case);
        }
        let mut rows_of = HashMap::<_, u32>::new();
        let rows = self.cases.0.values().filter(|case| case.is_earlier_row());
        rows.clone().for_each(|case| *rows_of.entry((case.account, case.sent.purchase)).or_default() += 1);
        let open: Vec<_> =
            rows.filter(|it| it.is_open && only.is_none_or(|key| key == it.key)).cloned().collect();

        // Such a message had no purchase to go to, so a person may have posted a row's payment under any ID.
        let advised: HashSet<_> =
            self.cases.0.values().filter(|it| is_posted_advice(it)).map(|it| it.account).collect();
        let is_plain = |case: &&Case| {
            case.resolution.is_none()
                && rows_of[&(case.account, case.sent.purchase)] == 1
                && !advised.contains(&case.account)
        };
        let plain = open.iter().filter(is_plain).filter_map(|case| Some((case.account?, case)));
        let mut choices = self.judge(&Vec::from_iter(plain))?;
        // A choice that only the ledger still has is left to a person.
        let digests =
            digests_by_key(&mut self.sender, &Vec::from_iter(choices.iter().map(|(it, _)| it.key)))?;
        choices = choices
            .into_iter()
            .zip(digests)
            .filter_map(|(it, digest)| digest.is_none().then_some(it))
            .collect();
        // An interrupted run has made its choices already.
        let begun = open.iter().filter_map(|case| Some((case.clone(), case.resolution?)));
        let begun = begun.filter(|(_, choice)| matches!(choice, Choice::Earlier(_)));
        let mut endings = send_choices(&mut self.sender, self.archive, ResolvingMode::Apply, &choices)?;
        for (case, choice) in begun {
            endings.push(self.carry_out(&case, choice)?);
        }
        let count = |is_it: fn(&&Choice) -> bool| endings.iter().flatten().filter(is_it).count() as u64;
        let (posted, dismissed) =
            (count(|it| matches!(it, Choice::Earlier(_))), count(|it| **it == Choice::Dismiss));
        Ok(EarlierTally { posted, dismissed, left: open.len() as u64 - posted - dismissed })
    }

    fn judge(&mut self, rows: &[(AccountId, &Case)]) -> anyhow::Result<Vec<(Case, Choice)>> {
        let reads =
            self.sender.settle(rows, |_| 0, |client, _, &(account, _)| client.read_statement(account))?;
        catch_up(&mut self.sender, self.archive)?;
        let judged =
            rows.iter().zip(reads).zip(self.histories(rows)?).filter_map(|((&(_, case), read), history)| {
                let statement = read.decision.statement()?;
                let choice = judge(case, &statement, &history?, self.sender.client().new_id())?;
                let may_post = obstacle(&read.decision, case.sent.currency()).is_none();
                (choice == Choice::Dismiss || may_post).then(|| (case.clone(), choice))
            });
        Ok(judged.collect())
    }

    /// For each row, the changes that have one of its names, those that name one as their hold, and whatever has or names the ID of those.
    /// `None` if the archive may lack some.
    ///
    /// The files of the last release have no index by hold, so this reads all changes since the oldest of the purchases.
    fn histories(&self, rows: &[(AccountId, &Case)]) -> anyhow::Result<Vec<Option<Vec<Change>>>> {
        let mut row_of = HashMap::new();
        for (index, &(account, case)) in rows.iter().enumerate() {
            let (id, quote) = (case.sent.purchase, Quote::in_note(&case.sent.exception.note));
            let ids = quote.iter().flat_map(|quote| quote.other_ids(id)).chain([id]);
            row_of.extend(ids.map(|id| ((account, id), index)));
        }
        let Some(oldest) = row_of.keys().map(|(_, id)| id.millis()).min() else { return Ok(Vec::new()) };
        let since = UnixTime(oldest.saturating_sub(RequestId::MOST_MILLIS_AHEAD).saturating_mul(1_000_000));
        let gather = |view: &archive::View| {
            let mut linked = BTreeSet::<(Name, usize)>::new();
            view.for_each_change(since..UnixTime(u64::MAX), |change| {
                let rows = change
                    .hold
                    .into_iter()
                    .chain([change.id])
                    .filter_map(|id| row_of.get(&(change.account, id)));
                linked.extend(rows.map(|&row| ((change.account, change.id), row)));
            })?;
            let records = records(self.archive, linked.iter().map(|&(name, _)| name))?;
            let coverage = view.coverage()?;
            let is_covered = |case: &Case| !coverage.begins_too_late_for(case.sent.purchase);
            let mut histories = Vec::from_iter(rows.iter().map(|(_, it)| is_covered(it).then(BTreeMap::new)));
            for &(name, row) in &linked {
                match (records.get(&name), &mut histories[row]) {
                    (Some(record), Some(history)) => {
                        history.extend(record.iter().map(|it| (it.position, it.clone())))
                    }
                    (_, history) => *history = None,
                }
            }
            view.for_each_change(since..UnixTime(u64::MAX), |change| {
                let Some(name) = change.hold.map(|hold| (change.account, hold)) else { return };
                for &(_, row) in linked.range((name, 0)..=(name, usize::MAX)) {
                    histories[row].iter_mut().for_each(|it| _ = it.insert(change.position, change.clone()));
                }
            })?;
            Ok(histories.into_iter().map(|history| Some(history?.into_values().collect())).collect())
        };
        Ok(patiently(|| self.archive.read(gather))?)
    }
}

/// Whether it is an advice that may be from before the upgrade, and that a person has had posted.
fn is_posted_advice(case: &Case) -> bool {
    let Exception { event, reason, .. } = case.sent.exception;
    let is_posted = matches!(case.resolution, Some(Choice::Purchase(_, step)) if step.is_presentment());
    is_posted
        && event.class == EventClass::Advice
        && [Outcome::BEFORE_UPGRADE, Outcome::NO_PURCHASE_ID].contains(&reason)
}

fn judge(case: &Case, statement: &Statement, history: &[Change], posting: RequestId) -> Option<Choice> {
    let (hold, row) = (case.sent.purchase, &case.sent.exception.event);
    // The last release left such a receipt for a row that it had matched with a posting. So this row may be a second one.
    if history.iter().any(|it| it.kind == Kind::CLOSE_HOLD && it.outcome != Outcome::OK) {
        return None;
    }
    let credited: i128 = history.iter().map(|change| i128::from(change.posted_change)).sum();
    if credited != 0 {
        let has_its_amount = credited == i128::from(if row.is_refund { row.amount } else { -row.amount });
        // Two purchases have one name if their terminal has used a trace number twice in a second.
        let own = case.sent.reference().retrieval_number;
        let mut numbers =
            history.iter().map(|it| it.annotations().retrieval_number).filter(|it| !it.is_empty()).peekable();
        let may_be_its_own = own.is_empty() || numbers.peek().is_none() || numbers.any(|it| it == own);
        return (has_its_amount && may_be_its_own && is_one_payment(hold, row, statement, history))
            .then_some(Choice::Dismiss);
    }
    // A statement does not list the pending refunds.
    let is_open = match history {
        _ if !row.is_refund => statement.holds.iter().any(|open| open.id == hold && open.captured == 0),
        [only] => {
            (only.id, only.kind, only.outcome) == (hold, Kind::AUTHORIZE_REFUND, Outcome::OK)
                && row.amount <= only.amount
        }
        _ => false,
    };
    (is_open && row.amount > 0).then_some(Choice::Earlier(posting))
}

/// Whether the purchase can have no second payment. Shipments may well be equal, and so may the refunds that name one purchase.
fn is_one_payment(hold: RequestId, row: &Event, statement: &Statement, history: &[Change]) -> bool {
    let has = |is_wanted: fn(Kind) -> bool| {
        history.iter().any(|it| it.outcome == Outcome::OK && is_wanted(it.kind))
    };
    if row.is_refund {
        return !has(|kind| kind.opens_hold() && kind != Kind::AUTHORIZE_REFUND);
    }
    row.is_final && !has(|kind| kind == Kind::POST_PART) && statement.holds.iter().all(|open| open.id != hold)
}
