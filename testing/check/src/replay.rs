//! Replays one account's decided requests in the order of their positions.
//!
//! An answer gives the balance after it, and so the balance that it must have found. Two things are asked of
//! it: that this is the balance which the answer before it left, and that the outcome is the right one for that
//! balance. Each answer is checked from its neighbour alone, so one fault makes one breach, not a cascade.

use crate::attempts::{Account, Fate, Step, Unsettled};
use crate::cards::Cards;
use crate::{Kind, Outcome, Promise, Record, Report, Terms};

pub(crate) fn check(account: &Account, terms: &Terms, report: &mut Report) {
    let mut replay = Replay::new(account, terms, report);
    account.steps.iter().for_each(|step| replay.take(step, report));
}

pub(crate) struct Replay<'a> {
    account: &'a Account<'a>,
    terms: &'a Terms,
    previous: Option<Record>,
    /// What the unsettled requests may still explain.
    unsettled: Unsettled,
    /// Takes over, if the account needs it.
    cards: Option<Cards<'a>>,
}

impl<'a> Replay<'a> {
    /// Counts the account in `report`.
    pub fn new(account: &'a Account<'a>, terms: &'a Terms, report: &mut Report) -> Self {
        report.accounts += 1;
        if terms.has_account(account.number) {
            report.unsettled_requests += account.unsettled.requests;
            report.accounts_partly_judged += u64::from(account.unsettled.requests > 0);
            let is_audited =
                account.steps.iter().rev().any(|step| step.placed.record.phase == Record::FINAL_READ);
            report.accounts_without_final_read += u64::from(!is_audited);
        }
        let cards = account.uses_cards.then(|| Cards::new(account, terms));
        Self { account, terms, previous: None, unsettled: account.unsettled, cards }
    }

    /// Checks the account's next request.
    pub fn take(&mut self, step: &Step, report: &mut Report) {
        let record = step.placed.record;
        if !self.terms.has_account(record.account) {
            if (record.outcome, record.balance) != (Outcome::UNKNOWN_ACCOUNT, 0) {
                report.breach(Promise::RightOutcome, "the account was never opened", [record]);
            }
            return;
        }
        if record.outcome == Outcome::UNKNOWN_ACCOUNT {
            return report.breach(Promise::EffectsSurvive, "an account that was opened is gone", [record]);
        }
        if let Some(cards) = &mut self.cards {
            return cards.take(step, report);
        }
        let found = i128::from(record.balance) - effect(step);
        let previous = self.previous;
        let evidence = [previous.as_ref(), step.partner.record(), Some(record)].into_iter().flatten();
        let is_debit = record.kind == Kind::AUTHORIZE && record.outcome == Outcome::OK;
        let floor =
            if is_debit { self.terms.limit } else { self.terms.limit.min(self.terms.opening_balance) };

        if record.balance < floor {
            report.breach(Promise::Limit, format_args!("the limit is {}", self.terms.limit), evidence);
        } else if is_right_outcome(step, found, self.terms.limit) {
            self.check_continuity(record, found, report);
        } else if let Fate::Refused(_) = step.partner
            && shows_partner_landed(record)
        {
            report.breach(
                Promise::RefusalsHaveNoEffect,
                "this answers a request that was only refused",
                evidence,
            );
        } else {
            let what = format_args!("{} is wrong here, with a limit of {}", record.outcome, self.terms.limit);
            report.breach(Promise::RightOutcome, what, evidence);
        }
        self.previous = Some(*record);
    }

    /// Demands that `record` found the balance that the answer before it left.
    fn check_continuity(&mut self, record: &Record, found: i128, report: &mut Report) {
        if self.previous.is_none() && (record.kind, record.phase) == (Kind::READ, Record::FIRST_READ) {
            return;
        }
        let left = self.previous.map_or(self.terms.opening_balance, |previous| previous.balance);
        let gap = found - i128::from(left);
        let allowance = if gap < 0 { &mut self.unsettled.debits } else { &mut self.unsettled.credits };
        if gap.abs() <= *allowance {
            *allowance -= gap.abs();
            return;
        }
        let culprit = self.refusal_that_explains(gap, record);
        let promise = match (culprit, record.kind) {
            (Some(_), _) => Promise::RefusalsHaveNoEffect,
            (None, Kind::READ) => Promise::FreshReads,
            (None, _) => Promise::EffectsSurvive,
        };
        let what = format_args!("the balance was left at {left}, but the next answer found {found}");
        report.breach(promise, what, [self.previous.as_ref(), culprit, Some(record)].into_iter().flatten());
    }

    /// A refused payment of just the missing amount. This only names the breach, so the search is short.
    fn refusal_that_explains(&self, gap: i128, record: &Record) -> Option<&'a Record> {
        const SEARCHED: usize = 1 << 12;
        let kind = if gap < 0 { Kind::AUTHORIZE } else { Kind::CREDIT };
        self.account.refused.iter().take(SEARCHED).copied().find(|refused| {
            (refused.kind, i128::from(refused.amount)) == (kind, gap.abs())
                && refused.sent_ns <= record.answered_ns
        })
    }
}

/// What the answer says it did to the balance. What the reversal of an unsettled authorization gave back is not
/// known, and is left to that authorization's allowance.
fn effect(step: &Step) -> i128 {
    let record = step.placed.record;
    match (record.outcome, record.kind, step.partner) {
        (Outcome::OK, Kind::AUTHORIZE, _) => -i128::from(record.amount),
        (Outcome::OK, Kind::CREDIT, _) => record.amount.into(),
        (Outcome::OK, Kind::REVERSE, Fate::Decided(original)) => original.amount.into(),
        _ => 0,
    }
}

fn shows_partner_landed(record: &Record) -> bool {
    matches!((record.kind, record.outcome), (Kind::REVERSE, Outcome::OK) | (_, Outcome::ALREADY_REVERSED))
}

fn is_right_outcome(step: &Step, found: i128, limit: i64) -> bool {
    let record = step.placed.record;
    let outcome = record.outcome;
    let earlier = match step.partner {
        Fate::Decided(partner) if partner.position() < record.position() => Some(partner),
        _ => None,
    };
    let is_partner_unsettled = matches!(step.partner, Fate::Unsettled(_));
    let fits = |balance| i64::try_from(balance).is_ok();
    let adding = |amount| if fits(found + i128::from(amount)) { Outcome::OK } else { Outcome::OVERFLOW };

    match record.kind {
        _ if record.moved > 0 => false,
        Kind::AUTHORIZE if earlier.is_some() => outcome == Outcome::ALREADY_REVERSED,
        Kind::AUTHORIZE => {
            let after = found - i128::from(record.amount);
            match outcome {
                Outcome::OK => after >= limit.into(),
                Outcome::INSUFFICIENT_FUNDS => after < limit.into(),
                // Below the range is also below the limit, and either decline is true.
                Outcome::OVERFLOW => !fits(after),
                Outcome::ALREADY_REVERSED => is_partner_unsettled,
                _ => false,
            }
        }
        Kind::CREDIT => outcome == adding(record.amount),
        Kind::REVERSE if is_partner_unsettled => {
            matches!(outcome, Outcome::OK | Outcome::NOTHING_TO_REVERSE | Outcome::OVERFLOW)
        }
        Kind::REVERSE => {
            let approved = earlier.filter(|it| (it.kind, it.outcome) == (Kind::AUTHORIZE, Outcome::OK));
            outcome == approved.map_or(Outcome::NOTHING_TO_REVERSE, |original| adding(original.amount))
        }
        _ => outcome == Outcome::OK,
    }
}
