//! The archive's part in a completion that the ledger has refused as `history_needed`, since it has forgotten a clearing
//! row that may have posted the same purchase.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use client::Reply;
use client::feed::Change;
use types::{
    Annotations, FollowUp, Kind, Outcome, Request, RequestId, RowId, SECONDS_IN_A_DAY, UnixTime, Unwrapped,
};

use crate::{Archive, Result};

/// A completion may quote the last message of a hold, and its row the first.
pub(crate) const HOLD_MILLIS: u64 = 7 * SECONDS_IN_A_DAY as u64 * 1_000;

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
        // A row's other names are those of a sale. One from before its hold was asked for is another purchase.
        let is_first_copy = |it: &&Change| {
            names.contains(&it.id)
                && it.kind.opens_hold()
                && it.outcome == Outcome::OK
                && !it.annotations().is_repeat
        };
        let hold = changes.iter().find(is_first_copy).map(|it| it.id);
        let repeats =
            repeats.filter(|it| hold.is_none_or(|hold| it.has_name_of(hold) || it.millis() >= hold.millis()));
        let mut purchase = Self::quoting(repeats.filter(is_alike).chain(names.iter().copied()), changes);
        loop {
            let holds: Vec<_> =
                changes.iter().filter(|it| it.kind.opens_hold() && purchase.has(it)).collect();
            let completion = |it| Self::completion_behind(it, &holds).or(Self::overtaker(it, &holds));
            // An advice may quote one copy of its 0100, and the completion another.
            let quoted = changes.iter().filter(|it| it.kind == Kind::OVERRULE_HOLD && purchase.has(it));
            let copies =
                quoted.filter_map(|it| it.hold).flat_map(|name| namesakes(name, Span::Near, changes));
            // So may a completion quote a lost copy of an increment or of an advice.
            let is_link = |it: &&Change| matches!(it.kind, Kind::INCREASE_HOLD | Kind::OVERRULE_HOLD);
            let links = changes.iter().filter(|it| is_link(it) && purchase.has(it));
            let lost = links.flat_map(|it| namesakes(it.id, Span::Near, changes)).filter(|&name| {
                !changes.iter().any(|it| it.id == name && (is_link(&it) || it.kind.opens_hold()))
            });
            let copies = copies.chain(lost);
            let more: Vec<_> = changes.iter().filter_map(completion).chain(copies.filter(is_alike)).collect();
            if more.iter().all(|name| purchase.0.contains(name)) {
                return purchase;
            }
            purchase = Self::quoting(purchase.0.into_iter().chain(more), changes);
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

/// An archive's word that it has no row for a completion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoRow {
    /// It has every row from before this ledger time, since it began.
    pub before_millis: u64,
    /// Whether it began within the half year before the completion, whose row may be older.
    pub is_young: bool,
}

impl Archive {
    /// The word with which to send `completion` again, or else its refusal. `lineage` is as for [`Self::settle`].
    ///
    /// The row of a message that quotes nothing names the 0100 that has its fields, which is `id_in_rows`. Without that, a row
    /// is told only by its time and its amount.
    pub fn check_completion(
        &self,
        completion: &Request,
        id_in_rows: Option<RequestId>,
        lineage: &Reply,
    ) -> Result<Result<NoRow, Outcome>> {
        let Reply::Decided(lineage) = lineage else { return Ok(Err(Outcome::ARCHIVE_BEHIND)) };
        let Some(Unwrapped { request, annotations, .. }) = completion.unwrapped() else {
            return Ok(Err(Outcome::INVALID));
        };
        self.expect_history(lineage)?;
        let posting = Posting { request, annotations, id_in_rows };
        let (name, from) = (posting.name(), UnixTime(posting.earliest_millis().saturating_mul(1_000_000)));
        let (may_matter, may_be_its) =
            (|it: &Change| posting.may_matter(it), |it: &Change| posting.may_be_its(it));
        let (changes, coverage) =
            self.changes_around((completion, id_in_rows), lineage, from, may_matter, may_be_its)?;
        Ok(match objection_to(&posting, &changes) {
            Some(decline) => Err(decline),
            None if posting.has_number() && has_row_by_number(&request, &annotations, &changes) => {
                Err(Outcome::POSTED_OTHERWISE)
            }
            None if annotations.is_repeat && may_repeat_a_row(&posting, &changes) => {
                Err(Outcome::POSTED_OTHERWISE)
            }
            None if coverage.begins_too_late_for(name) => Err(Outcome::HISTORY_NEEDED),
            None => Ok(NoRow {
                before_millis: coverage.through.time.millis(),
                is_young: coverage.begins_too_late_for(RequestId::new(posting.earliest_millis(), 0)),
            }),
        })
    }
}

/// A completion whose row is looked for.
struct Posting<'a> {
    request: Request<'a>,
    annotations: Annotations<'a>,
    id_in_rows: Option<RequestId>,
}

impl Posting<'_> {
    fn name(&self) -> RequestId {
        self.request.hold().unwrap_or(self.request.id)
    }

    fn has_number(&self) -> bool {
        self.request.kind == Kind::POST
            && self.request.id.has_whole_second()
            && self.annotations.names_a_purchase()
    }

    /// Whether its row may be much older than its name.
    fn reaches_far(&self) -> bool {
        (self.has_number() || self.annotations.is_repeat) && self.request.hold().is_none()
    }

    fn earliest_millis(&self) -> u64 {
        self.name().millis().saturating_sub(if self.reaches_far() {
            FollowUp::REACH_MILLIS
        } else {
            HOLD_MILLIS
        })
    }

    /// Whether a row that names this `hold` may be of a copy of this message, at any time.
    fn may_go_by(&self, hold: RequestId) -> bool {
        self.id_in_rows.is_none_or(|own| hold.has_name_of(own) || hold.has_name_of(self.request.id))
    }

    /// Whether `change` has its retrieval number. `None` if either has none.
    fn shares_number_with(&self, change: &Change) -> Option<bool> {
        Some(Purchase::significant(self.annotations.retrieval_number)? == Purchase::number_of(change)?)
    }

    /// Whether it quotes nothing, and `change` is a row with its name or its retrieval number.
    fn may_have_row(&self, change: &Change) -> bool {
        let is_alike = |hold| self.may_go_by(hold) || self.shares_number_with(change) == Some(true);
        self.request.hold().is_none() && self.is_row(change) && change.hold.is_some_and(is_alike)
    }

    /// Whether `change` is a row's. The first release that cleared files gave its rows IDs like any other, so for a card network's
    /// completion each posting counts that names a hold and is no card network's.
    fn is_row(&self, change: &Change) -> bool {
        let is_posting =
            matches!(change.kind, Kind::POST | Kind::POST_PART | Kind::POST_REFUND) && change.hold.is_some();
        RowId::of(change.id).is_some()
            || (is_posting && self.request.id.has_whole_second() && !change.id.has_whole_second())
    }

    /// The money of the rows among these `changes`.
    fn rows<'c>(&self, changes: impl Iterator<Item = &'c Change> + Clone, are_refunds: bool) -> Vec<Posted> {
        let ids: BTreeSet<_> = changes.clone().filter(|it| self.is_row(it)).map(|it| it.id).collect();
        postings(changes.filter(|it| ids.contains(&it.id)), are_refunds)
    }

    /// Whether it quotes an 0100, and `row` has named the completion itself, or has its number and may have named a lost increment.
    fn may_be_named_by(&self, row: &Change) -> bool {
        let Request { id, amount, kind, .. } = self.request;
        let Some((named, quoted)) = row.hold.zip(self.request.hold()) else { return false };
        let is_refund = kind == Kind::POST_REFUND;
        let posted = i128::from(row.posted_change) * if is_refund { 1 } else { -1 };
        let is_copy = self.id_in_rows.is_some_and(|own| named.has_name_of(own));
        let (ours, theirs) = (self.annotations, row.annotations());
        let has_its_number = ours.names_a_purchase()
            && (theirs.retrieval_number, theirs.merchant) == (ours.retrieval_number, ours.merchant);
        let is_like_it =
            posted == amount.into() && named.millis() <= id.millis() && (is_copy || has_its_number);
        self.is_row(row)
            && id.has_whole_second()
            && named != quoted
            && (is_like_it || (is_copy && named.millis() == id.millis() && posted > 0))
    }

    /// Most changes are plain payments, which no row can be.
    fn may_matter(&self, change: &Change) -> bool {
        change.hold.is_some()
            || change.id == self.name()
            || RowId::of(change.id).is_some()
            || (change.kind.opens_hold() && (self.reaches_far() || is_hold_of(&self.annotations, change)))
    }

    /// Whether one of the tests below begins at `change`, and does not come to it by a link.
    fn may_be_its(&self, change: &Change) -> bool {
        let name = self.name();
        let is_namesake = |other: RequestId| RequestId::new(name.millis(), other.0) == name;
        let is_near = change.hold.is_some_and(|hold| Span::Near.joins(name, hold));
        is_namesake(change.id)
            || change.hold.is_some_and(is_namesake)
            || (self.may_have_row(change) && (self.annotations.is_repeat || is_near))
            || (self.has_number() && is_hold_of(&self.annotations, change))
            || may_exceed_by(change, &self.request)
            || self.may_be_named_by(change)
    }
}

/// What the ledger would have answered, had it remembered the rows among the account's `changes`.
fn objection_to(posting: &Posting, changes: &[Change]) -> Option<Outcome> {
    let completion = &posting.request;
    let (amount, is_refund) =
        (i128::from(completion.amount), matches!(completion.kind, Kind::POST_REFUND | Kind::CREDIT));
    let purchase = Purchase::named(&[posting.name()], "", Span::Near, changes);
    let rows = posting.rows(changes.iter().filter(|it| purchase.has(it)), is_refund);
    // A refund that names a purchase may be one of several.
    let is_one_of_several = is_refund && completion.hold().is_some();
    if let Some(last) = rows.iter().find(|it| it.is_final && !is_one_of_several) {
        return Some(if last.amount == amount { Outcome::ALREADY_POSTED } else { Outcome::POSTED_OTHERWISE });
    }
    let parts: i128 = rows.iter().map(|it| it.amount).sum();
    let repeats_parts = if completion.kind == Kind::POST { amount == parts } else { amount <= parts };
    let may_be_lost = !is_refund && may_be_lost_increment(completion, changes);
    // A row that has found its hold is another purchase's, unless a refund quotes an advice that never came.
    let is_unknown = |name| changes.iter().all(|it| it.id != name);
    let is_quote_unknown = is_unknown(posting.name());
    let may_be_its_name = |named: RequestId| {
        if is_quote_unknown {
            is_refund || is_unknown(named)
        } else {
            posting.name().millis() <= named.millis() && is_unknown(named)
        }
    };
    let quotes_a_refund =
        changes.iter().any(|it| (it.id, it.kind) == (posting.name(), Kind::AUTHORIZE_REFUND));
    // A purchase may have several equal refunds, which all quote it and have its number.
    let is_another_refund = |named: RequestId| {
        let is_soon = named.millis() <= posting.name().millis() + FollowUp::REPEAT_SECONDS * 1_000;
        let is_copy = posting.id_in_rows.is_some_and(|own| named.has_name_of(own));
        is_refund && !(is_copy || quotes_a_refund || (is_quote_unknown && is_soon))
    };
    let is_named = changes.iter().any(|it| {
        posting.may_be_named_by(it)
            && it.hold.is_some_and(|named| may_be_its_name(named) && !is_another_refund(named))
    });
    (repeats_parts || may_be_lost || is_named || may_be_quoted_by_a_row(posting, changes, is_refund))
        .then_some(Outcome::POSTED_OTHERWISE)
}

/// Whether it quotes something unknown, from between a hold and a final row of its amount which exceeded that hold.
fn may_be_lost_increment(completion: &Request, changes: &[Change]) -> bool {
    let is_unknown = |name: RequestId| name.has_whole_second() && changes.iter().all(|it| it.id != name);
    completion.hold().is_some_and(is_unknown) && changes.iter().any(|row| may_exceed_by(row, completion))
}

/// Whether `row` is such a row, for what the `completion` quotes.
fn may_exceed_by(row: &Change, completion: &Request) -> bool {
    let posted = -i128::from(row.posted_change);
    let beyond_hold = i128::from(row.arrears_change) - i128::from(row.available_change);
    let latest_millis = row.time.millis() + RequestId::MOST_MILLIS_AHEAD;
    let is_between =
        |(hold, name): (RequestId, RequestId)| (hold.millis()..=latest_millis).contains(&name.millis());
    RowId::of(row.id).is_some()
        && row.kind != Kind::POST_PART
        && posted == completion.amount.into()
        && (1..posted).contains(&beyond_hold)
        && row.hold.zip(completion.hold()).is_some_and(is_between)
}

/// Whether a row that is like it has named its second, or a near one and has its amount.
fn may_be_quoted_by_a_row(posting: &Posting, changes: &[Change], is_refund: bool) -> bool {
    let Request { id, amount, .. } = posting.request;
    let rows = BTreeSet::from_iter(changes.iter().filter(|it| posting.may_have_row(it)).map(|row| row.id));
    let may_quote = |row: &Posted| {
        row.hold.is_some_and(|hold| {
            hold.millis() == id.millis() || (Span::Near.joins(id, hold) && row.amount == amount.into())
        })
    };
    postings(changes.iter().filter(|it| rows.contains(&it.id)), is_refund).iter().any(may_quote)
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

/// Whether a row of its amount, and of no other retrieval number, has named an earlier message: one with its name, or one with its
/// retrieval number that never came.
fn may_repeat_a_row(posting: &Posting, changes: &[Change]) -> bool {
    let repeat = posting.request;
    let least = if repeat.kind == Kind::AUTHORIZE_UP_TO { 1 } else { repeat.amount };
    let arrived = BTreeSet::from_iter(changes.iter().map(|it| it.id));
    let may_be_its_original = |name: RequestId| {
        name.has_whole_second()
            && name.millis() < repeat.id.millis()
            && (posting.may_go_by(name) || !arrived.contains(&name))
    };
    let rows = changes
        .iter()
        .filter(|it| posting.may_have_row(it) && posting.shares_number_with(it) != Some(false))
        .filter(|it| it.hold.is_some_and(may_be_its_original));
    let has_its_amount = |row: &Posted| (least.into()..=repeat.amount.into()).contains(&row.amount);
    postings(rows, repeat.kind == Kind::CREDIT).iter().any(has_its_amount)
}
