//! The archive's part in a completion that the ledger has refused as `history_needed`, since it has forgotten a clearing
//! row that may have posted the same purchase.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use client::Reply;
use client::feed::Change;
use types::{
    Annotations, Checked, FollowUp, Kind, Outcome, Request, RequestId, RowId, SECONDS_IN_A_DAY, UnixTime,
    Unwrapped,
};

use crate::long_search::Sought;
use crate::{Archive, Result};

/// A completion may quote the last message of a hold, and its row the first.
const HOLD_MILLIS: u64 = 7 * SECONDS_IN_A_DAY as u64 * 1_000;

thread_local! {
    static COMPARISONS: Cell<u64> = const { Cell::new(0) };
}

/// Money that has moved for a purchase, less what was reversed.
#[derive(Clone, Copy, Debug)]
pub struct Posted {
    /// The request that moved it.
    pub id: RequestId,
    /// How much still stands.
    pub amount: i128,
    /// Whether no more was to follow.
    pub is_final: bool,
    /// What it named.
    pub hold: Option<RequestId>,
}

/// How far apart the times of a message's copies are taken to be.
#[derive(Clone, Copy, Debug)]
pub enum Span {
    /// So near that a terminal has hardly used its trace number again.
    Near,
    /// An original is up to a day before its repeat. But if it was lost, a repeat of any later time is carried out.
    Far,
}

impl Span {
    fn joins(self, name: RequestId, other: RequestId) -> bool {
        match self {
            Self::Near => other.millis().abs_diff(name.millis()) <= FollowUp::REPEAT_SECONDS * 1_000,
            Self::Far => other.millis() + FollowUp::FAR_REPEAT_MILLIS >= name.millis(),
        }
    }
}

/// The names of one purchase: those of its authorization, its increments, their advices and its postings.
#[derive(Debug)]
pub struct Purchase(BTreeSet<RequestId>);

impl Purchase {
    /// The one with any of these `names`, by the `changes` of its account. It has the repeats of those messages within
    /// `span`, unless another `retrieval_number` tells them apart, and the completions that have ended its holds.
    pub fn named(names: &[RequestId], retrieval_number: &str, span: Span, changes: &[Change]) -> Self {
        let repeats = names.iter().flat_map(|&name| namesakes(name, span, changes));
        let is_alike = |&repeat: &RequestId| {
            Self::quoting([repeat], changes).has_number(retrieval_number, changes) != Some(false)
        };
        let mut purchase = Self::quoting(repeats.filter(is_alike).chain(names.iter().copied()), changes);
        loop {
            let holds: Vec<_> =
                changes.iter().filter(|it| it.kind.opens_hold() && purchase.has(it)).collect();
            let completion = |it| Self::completion_behind(it, &holds).or(Self::overtaker(it, &holds));
            let unquoting: Vec<_> = changes.iter().filter_map(completion).collect();
            if unquoting.iter().all(|completion| purchase.0.contains(completion)) {
                return purchase;
            }
            purchase = Self::quoting(purchase.0.into_iter().chain(unquoting), changes);
        }
    }

    /// Only the messages with these very `names`, and those that quote them or that they quote.
    pub fn quoting(names: impl IntoIterator<Item = RequestId>, changes: &[Change]) -> Self {
        let mut purchase = Self(names.into_iter().collect());
        loop {
            let known = purchase.0.len();
            for change in changes {
                if purchase.has(change) {
                    purchase.0.extend(change.hold.into_iter().chain([change.id]));
                }
            }
            if purchase.0.len() == known {
                return purchase;
            }
        }
    }

    /// Whether one of its messages has this `retrieval_number`. `None` if that or all of theirs are empty or zeros.
    pub fn has_number(&self, retrieval_number: &str, changes: &[Change]) -> Option<bool> {
        let sought = Self::significant(retrieval_number)?;
        Some(self.numbers(changes)).filter(|own| !own.is_empty()).map(|own| own.contains(sought))
    }

    /// The retrieval numbers of its messages, as they are to be compared.
    pub fn numbers<'a>(&self, changes: &'a [Change]) -> BTreeSet<&'a str> {
        changes.iter().filter(|change| self.has(change)).filter_map(Self::number_of).collect()
    }

    /// The completion that `end` has followed, if that has ended one of the `holds` by its retrieval number.
    fn completion_behind(end: &Change, holds: &[&Change]) -> Option<RequestId> {
        let completion = Self::completion_that_ended_holds(end)?;
        let was_ended = |hold: &&Change| hold.position < end.position && have_one_reference(hold, end);
        holds.iter().any(was_ended).then_some(completion)
    }

    /// The ID of `posting`, if it is a completion whose retrieval number has kept one of the `holds` from being placed.
    fn overtaker(posting: &Change, holds: &[&Change]) -> Option<RequestId> {
        let was_overtaken = |hold: &&Change| {
            hold.outcome == Outcome::ALREADY_REVERSED
                && (posting.position < hold.position && posting.id.millis() >= hold.id.millis())
                && Self::number_of(hold).is_some()
                && have_one_reference(hold, posting)
        };
        let is_completion = posting.kind == Kind::POST && posting.id.has_whole_second();
        (is_completion && holds.iter().any(was_overtaken)).then_some(posting.id)
    }

    /// The retrieval number of a change, as it is to be compared.
    pub fn number_of(change: &Change) -> Option<&str> {
        Self::significant(change.annotations().retrieval_number)
    }

    /// A spreadsheet drops the zeros in front of a retrieval number, and some terminals send nothing else.
    pub fn significant(retrieval_number: &str) -> Option<&str> {
        Some(retrieval_number.trim().trim_start_matches('0')).filter(|rest| !rest.is_empty())
    }

    /// The completion that this change has followed, if it has ended holds which that did not quote.
    pub fn completion_that_ended_holds(change: &Change) -> Option<RequestId> {
        ((change.kind, change.outcome) == (Kind::END_PURCHASE, Outcome::OK))
            .then(|| FollowUp::paired_with(change.id))
    }

    /// Whether `change` is about it.
    pub fn has(&self, change: &Change) -> bool {
        COMPARISONS.set(COMPARISONS.get() + 1);
        self.0.contains(&change.id) || change.hold.is_some_and(|hold| self.0.contains(&hold))
    }

    /// How often this thread has asked [`Self::has`]. Every search spends its time there, so tests can bound that without a clock.
    pub fn comparisons() -> u64 {
        COMPARISONS.get()
    }

    /// Its debits, or else its refunds.
    pub fn postings(&self, changes: &[Change], are_refunds: bool) -> Vec<Posted> {
        postings(changes.iter().filter(|change| self.has(change)), are_refunds)
    }
}

fn postings<'a>(changes: impl Iterator<Item = &'a Change>, are_refunds: bool) -> Vec<Posted> {
    let (mut postings, sign) = (BTreeMap::new(), if are_refunds { 1 } else { -1 });
    for change in changes.filter(|it| it.outcome == Outcome::OK && it.posted_change != 0) {
        let &Change { id, hold, kind, .. } = change;
        let first = Posted { id, amount: 0, is_final: kind != Kind::POST_PART, hold };
        postings.entry(id).or_insert(first).amount += sign * i128::from(change.posted_change);
    }
    postings.into_values().filter(|posted| posted.amount > 0).collect()
}

fn have_one_reference(one: &Change, other: &Change) -> bool {
    let [ours, theirs] = [one, other].map(Change::annotations);
    (ours.retrieval_number, ours.merchant) == (theirs.retrieval_number, theirs.merchant)
}

/// The other names that a message may have had, if it was repeated with a new time. Two that were both decided are two messages.
fn namesakes(name: RequestId, span: Span, changes: &[Change]) -> BTreeSet<RequestId> {
    let was_decided =
        |name| changes.iter().any(|it| it.id == name && (it.kind.opens_hold() || it.posted_change != 0));
    let is_repeat = |&other: &RequestId| {
        other != name
            && RequestId::new(name.millis(), other.0) == name
            && span.joins(name, other)
            && !(was_decided(name) && was_decided(other))
    };
    changes.iter().flat_map(|it| [Some(it.id), it.hold]).flatten().filter(is_repeat).collect()
}

impl Archive {
    /// The word with which to send `completion` again, or else its refusal. `lineage` is as for [`Self::settle`].
    pub fn check_completion(
        &self,
        completion: &Request,
        lineage: &Reply,
    ) -> Result<Result<Checked, Outcome>> {
        let Reply::Decided(lineage) = lineage else { return Ok(Err(Outcome::ARCHIVE_BEHIND)) };
        let mut bytes = Vec::new();
        completion.encode(&mut bytes);
        let Some(Unwrapped { request: completion, annotations, .. }) = completion.unwrapped() else {
            return Ok(Err(Outcome::INVALID));
        };
        self.expect_history(lineage)?;
        let name = completion.hold().unwrap_or(completion.id);
        let has_number = completion.kind == Kind::POST
            && completion.id.has_whole_second()
            && annotations.names_a_purchase();
        let reach = if (has_number || annotations.is_repeat) && completion.hold().is_none() {
            FollowUp::REACH_MILLIS
        } else {
            HOLD_MILLIS
        };
        let from = UnixTime(name.millis().saturating_sub(reach).saturating_mul(1_000_000));
        let may_matter = |change: &Change| reach > HOLD_MILLIS || is_hold_of(&annotations, change);
        // Most are plain payments, which no row can be.
        let is_kept = |change: &Change| {
            change.hold.is_some()
                || change.id == name
                || RowId::of(change.id).is_some()
                || (change.kind.opens_hold() && may_matter(change))
        };
        let (changes, coverage) = self.wanted_transactions(
            &Sought::Completion(bytes),
            lineage,
            (completion.account, from),
            is_kept,
        )?;
        Ok(match objection_to(&completion, &changes) {
            Some(decline) => Err(decline),
            None if has_number && has_row_by_number(&completion, &annotations, &changes) => {
                Err(Outcome::POSTED_OTHERWISE)
            }
            None if annotations.is_repeat
                && may_repeat_a_row(&completion, annotations.retrieval_number, &changes) =>
            {
                Err(Outcome::POSTED_OTHERWISE)
            }
            None if coverage.begins_too_late_for(name) => Err(Outcome::HISTORY_NEEDED),
            None => Ok(Checked::Completion { before_millis: coverage.through.time.millis() }),
        })
    }
}

/// What the ledger would have answered, had it remembered the rows among the account's `changes`.
fn objection_to(completion: &Request, changes: &[Change]) -> Option<Outcome> {
    let (amount, is_refund) =
        (i128::from(completion.amount), matches!(completion.kind, Kind::POST_REFUND | Kind::CREDIT));
    let name = completion.hold().unwrap_or(completion.id);
    let purchase = Purchase::named(&[name], "", Span::Near, changes);
    let mut rows = purchase.postings(changes, is_refund);
    rows.retain(|it| RowId::of(it.id).is_some());
    // A refund that names a purchase may be one of several.
    let is_one_of_several = is_refund && completion.hold().is_some();
    if let Some(last) = rows.iter().find(|it| it.is_final && !is_one_of_several) {
        return Some(if last.amount == amount { Outcome::ALREADY_POSTED } else { Outcome::POSTED_OTHERWISE });
    }
    let parts: i128 = rows.iter().map(|it| it.amount).sum();
    let repeats_parts = if completion.kind == Kind::POST { amount == parts } else { amount <= parts };
    let may_be_lost = !is_refund && may_be_lost_increment(completion, changes);
    (repeats_parts || may_be_lost || may_be_quoted_by_a_row(completion, changes, is_refund))
        .then_some(Outcome::POSTED_OTHERWISE)
}

/// Whether it quotes something unknown, from between a hold and a final row of its amount which exceeded that hold.
fn may_be_lost_increment(completion: &Request, changes: &[Change]) -> bool {
    let is_unknown = |name: &RequestId| name.has_whole_second() && changes.iter().all(|it| it.id != *name);
    let Some(name) = completion.hold().filter(is_unknown) else { return false };
    let mut rows = changes.iter().filter(|it| RowId::of(it.id).is_some() && it.kind != Kind::POST_PART);
    rows.any(|row| {
        let posted = -i128::from(row.posted_change);
        let beyond_hold = i128::from(row.arrears_change) - i128::from(row.available_change);
        let latest_millis = row.time.millis() + RequestId::MOST_MILLIS_AHEAD;
        posted == completion.amount.into()
            && (1..posted).contains(&beyond_hold)
            && row.hold.is_some_and(|hold| (hold.millis()..=latest_millis).contains(&name.millis()))
    })
}

/// The row of a message that quotes nothing names the 0100 that has its fields. Of those, history has only the time.
fn may_be_quoted_by_a_row(completion: &Request, changes: &[Change], is_refund: bool) -> bool {
    let may_quote = |row: &Posted| match row.hold.map(|hold| hold.millis().abs_diff(completion.id.millis())) {
        None => false,
        Some(0) => true,
        Some(apart) => apart <= FollowUp::REPEAT_SECONDS * 1_000 && row.amount == completion.amount.into(),
    };
    let rows = changes.iter().filter(|it| RowId::of(it.id).is_some());
    completion.hold().is_none() && postings(rows, is_refund).iter().any(may_quote)
}

/// Whether `change` asks for a card network's hold with the retrieval number and the merchant of these `annotations`.
fn is_hold_of(annotations: &Annotations, change: &Change) -> bool {
    let theirs = change.annotations();
    change.kind.opens_hold()
        && change.id.has_whole_second()
        && (theirs.retrieval_number, theirs.merchant) == (annotations.retrieval_number, annotations.merchant)
}

/// Whether it names nothing that is known, and a final row has posted an earlier hold with its retrieval number.
fn has_row_by_number(completion: &Request, annotations: &Annotations, changes: &[Change]) -> bool {
    if completion
        .hold()
        .is_some_and(|name| changes.iter().any(|it| it.id == name && it.outcome == Outcome::OK))
    {
        return false;
    }
    let is_its_hold = |it: &&Change| is_hold_of(annotations, it) && it.id.millis() <= completion.id.millis();
    let holds = changes.iter().filter(is_its_hold).map(|hold| hold.id);
    Purchase::quoting(holds, changes).postings(changes, false).iter().any(|it| {
        let fits = annotations.is_preauthorized || it.amount == completion.amount.into();
        RowId::of(it.id).is_some() && it.is_final && fits
    })
}

/// Whether a row of its amount has named an earlier message that never came. History does not have that one's trace number,
/// so only another `retrieval_number` tells them apart.
fn may_repeat_a_row(repeat: &Request, retrieval_number: &str, changes: &[Change]) -> bool {
    let least = if repeat.kind == Kind::AUTHORIZE_UP_TO { 1 } else { repeat.amount };
    let is_lost = |name: RequestId| {
        name.has_whole_second()
            && name.millis() < repeat.id.millis()
            && changes.iter().all(|it| it.id != name)
    };
    let own = Purchase::significant(retrieval_number);
    let is_alike =
        |row: &&Change| own.zip(Purchase::number_of(row)).is_none_or(|(own, theirs)| own == theirs);
    let rows = changes
        .iter()
        .filter(|it| RowId::of(it.id).is_some() && it.hold.is_some_and(is_lost))
        .filter(is_alike);
    let has_its_amount = |row: &Posted| (least.into()..=repeat.amount.into()).contains(&row.amount);
    repeat.hold().is_none() && postings(rows, repeat.kind == Kind::CREDIT).iter().any(has_its_amount)
}
