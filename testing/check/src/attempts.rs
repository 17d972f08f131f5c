//! From attempts to requests.
//!
//! The attempts with one account and ID make an original (any kind of change), its reversal, and a partial reversal
//! for each amount. If the original is a hold that was declined, a forced hold may follow it, and is then what they reverse.
//! All that they can know of each other is found here, so the replay remembers few IDs.
//!
//! A request is *unsettled* if an attempt ended `unknown` and none was decided. It may have landed anywhere,
//! or nowhere, so all that it gives is a bound on how far the balance can move between two answers.

use crate::order::Placed;
use crate::partition::Filed;
use crate::{Class, Kind, Outcome, Promise, Record, Report, Terms};

const FUTURE_MILLIS: i128 = 60_000;
const MOST_PARTIAL_REVERSALS: usize = 4;

/// What the history says of one account.
#[derive(Default)]
pub(crate) struct Account<'a> {
    pub number: u64,
    /// The decided requests, each once.
    pub steps: Vec<Step<'a>>,
    /// One attempt of each payment that was only ever refused.
    pub refused: Vec<&'a Record>,
    pub unsettled: Unsettled,
    /// Whether it uses holds, partial approvals or controls.
    pub uses_cards: bool,
    /// Every limit that it may have been given.
    pub limits: Vec<i64>,
}

/// The unsettled requests of an account, and the most that they can move its balance.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unsettled {
    pub requests: u64,
    pub first_sent_ns: Option<u64>,
    pub debits: i128,
    pub credits: i128,
}

/// A decided request.
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub placed: Placed<'a>,
    /// For an original its reversal in full, and for any reversal its original.
    pub partner: Fate<'a>,
    /// Whether a reversal with its ID, in full or in part, has a later position.
    pub is_reversed_later: bool,
    /// The least that is left by a partial reversal with its ID that found nothing to reverse, and has an earlier position.
    pub left_by_earlier_part: Option<u64>,
}

impl<'a> Step<'a> {
    /// A request that was sent once, and whose ID no other has.
    pub fn alone(record: &'a Record) -> Self {
        let placed = Placed::new(record, [].into_iter());
        Self { placed, partner: Fate::NeverSent, is_reversed_later: false, left_by_earlier_part: None }
    }
}

/// What became of a request, with an attempt that shows it.
#[derive(Clone, Copy)]
pub(crate) enum Fate<'a> {
    NeverSent,
    Refused(&'a Record),
    Unsettled(&'a Record),
    Decided(&'a Record),
}

impl<'a> Fate<'a> {
    pub fn record(self) -> Option<&'a Record> {
        match self {
            Self::NeverSent => None,
            Self::Refused(record) | Self::Unsettled(record) | Self::Decided(record) => Some(record),
        }
    }
}

/// Checks the attempts of one account, which come sorted by ID, and returns its requests.
pub(crate) fn gather<'a>(
    number: u64,
    records: &[Filed<'a>],
    terms: &Terms,
    report: &mut Report,
) -> Account<'a> {
    let mut account = Account { number, ..Account::default() };
    for same_id in records.chunk_by(|a, b| a.id.is_some() && a.id == b.id) {
        let attempts = same_id.iter().map(|filed| filed.record);
        for attempt in attempts.clone() {
            report.count(attempt);
            account.uses_cards |= attempt.uses_cards();
            if attempt.kind == Kind::SET_LIMIT && attempt.may_have_landed() {
                account.limits.push(attempt.amount.cast_signed());
            }
            check_validity(attempt, terms, report);
        }
        account.add_requests(attempts, terms, report);
    }
    account
}

impl<'a> Account<'a> {
    /// Takes all attempts with one ID.
    fn add_requests(
        &mut self,
        attempts: impl Iterator<Item = &'a Record> + Clone,
        terms: &Terms,
        report: &mut Report,
    ) {
        let known = self.steps.len();
        let declined = attempts.clone().find(|attempt| attempt.is_declined_hold());
        let overrules = move |attempt: &&Record| declined.is_some() && attempt.kind == Kind::FORCE_HOLD;
        let originals =
            attempts.clone().filter(move |attempt| !attempt.kind.is_reversal() && !overrules(attempt));
        let reversals = attempts.clone().filter(|attempt| attempt.kind == Kind::REVERSE);
        let (mut original, reversal) =
            (evaluate(originals.clone(), terms, report), evaluate(reversals.clone(), terms, report));
        self.add(original, reversal, originals.clone());
        if let Some(declined) = declined {
            let forced = evaluate(attempts.clone().filter(overrules), terms, report);
            self.add(forced, reversal, attempts.clone().filter(overrules));
            match forced {
                Fate::Decided(forced) if forced.position() < declined.position() => {
                    report.breach(
                        Promise::AtMostOnce,
                        "one ID was decided for two requests",
                        [forced, declined],
                    );
                }
                Fate::Decided(_) => original = forced,
                _ => {}
            }
        }
        self.add(reversal, original, reversals);
        self.unsettled.allow_for(original, reversal, originals);

        let mut parts: Vec<_> = attempts.filter(|attempt| attempt.kind == Kind::REVERSE_PART).collect();
        parts.sort_by_key(|attempt| attempt.amount);
        for same in parts.chunk_by(|a, b| a.amount == b.amount) {
            self.add(evaluate(same.iter().copied(), terms, report), original, same.iter().copied());
        }
        check_conflicts_of_parts(&parts, report);

        let steps = &mut self.steps[known..];
        let last =
            steps.iter().filter(|it| it.placed.record.kind.is_reversal()).map(|it| it.placed.position).max();
        parts.retain(|part| part.outcome == Outcome::NOTHING_TO_REVERSE);
        for step in steps {
            step.is_reversed_later = last > Some(step.placed.position);
            let earlier = parts.iter().find(|part| part.position() < step.placed.record.position());
            step.left_by_earlier_part = earlier.map(|part| part.amount);
        }
    }

    fn add(&mut self, fate: Fate<'a>, partner: Fate<'a>, attempts: impl Iterator<Item = &'a Record> + Clone) {
        match fate {
            Fate::Decided(first) => {
                let placed = Placed::new(first, attempts);
                self.steps.push(Step {
                    placed,
                    partner,
                    is_reversed_later: false,
                    left_by_earlier_part: None,
                });
            }
            Fate::Refused(attempt) if matches!(attempt.kind, Kind::AUTHORIZE | Kind::CREDIT) => {
                self.refused.push(attempt);
            }
            Fate::Unsettled(attempt) if !attempt.kind.is_read() => {
                let sent =
                    attempts.filter(|attempt| attempt.may_have_landed()).map(|attempt| attempt.sent_ns);
                self.unsettled.first_sent_ns = sent.chain(self.unsettled.first_sent_ns).min();
                self.unsettled.requests += 1;
            }
            _ => {}
        }
    }
}

impl Unsettled {
    fn allow_for<'a>(
        &mut self,
        original: Fate,
        reversal: Fate,
        originals: impl Iterator<Item = &'a Record> + Clone,
    ) {
        let largest = |kind| {
            let candidates =
                originals.clone().filter(|attempt| attempt.kind == kind && attempt.may_have_landed());
            candidates.map(|attempt| i128::from(attempt.amount)).max().unwrap_or(0)
        };
        if let Fate::Unsettled(_) = original {
            self.debits += largest(Kind::AUTHORIZE);
            self.credits += largest(Kind::CREDIT);
        }
        self.credits += match (original, reversal) {
            (Fate::Decided(original), Fate::Unsettled(_))
                if original.kind == Kind::AUTHORIZE && original.outcome == Outcome::OK =>
            {
                original.amount.into()
            }
            (Fate::Unsettled(_), Fate::Unsettled(_)) => largest(Kind::AUTHORIZE),
            (Fate::Unsettled(_), Fate::Decided(reversal)) if reversal.outcome == Outcome::OK => {
                largest(Kind::AUTHORIZE)
            }
            _ => 0,
        };
    }
}

/// Checks that the attempts of one request agree, and tells what became of it.
fn evaluate<'a>(
    attempts: impl Iterator<Item = &'a Record> + Clone,
    terms: &Terms,
    report: &mut Report,
) -> Fate<'a> {
    let landed = attempts.clone().filter(|attempt| attempt.may_have_landed());
    let decided = landed.clone().filter(|attempt| attempt.class() == Class::Decided);
    let first = decided.clone().min_by_key(|attempt| attempt.answered_ns);

    if let Some(first) = first {
        let answer = |attempt: &Record| (attempt.outcome, attempt.position(), attempt.balance, attempt.moved);
        for retry in decided {
            if !retry.asks_the_same_as(first) {
                report.breach(Promise::AtMostOnce, "one ID was decided for two requests", [first, retry]);
            } else if answer(retry) != answer(first) {
                report.breach(Promise::AtMostOnce, "a retry did not get the first answer", [first, retry]);
            }
        }
    }
    for refused in
        attempts.clone().filter(|it| it.outcome == Outcome::ID_CONFLICT && it.kind != Kind::REVERSE_PART)
    {
        let is_rival = |other: &Record| {
            !other.asks_the_same_as(refused)
                && first.is_none_or(|first| first.asks_the_same_as(other))
                && !terms.surely_before(refused.answered_ns, other.sent_ns)
        };
        if !landed.clone().any(is_rival) {
            let what = "id_conflict, though no other kind or amount can have used the ID";
            report.breach(Promise::HonestRefusals, what, first.into_iter().chain([refused]));
        }
    }
    (first.map(Fate::Decided))
        .or_else(|| landed.clone().next().map(Fate::Unsettled))
        .or_else(|| attempts.clone().next().map(Fate::Refused))
        .unwrap_or(Fate::NeverSent)
}

/// `parts` are the attempts at partial reversals with one ID, sorted by amount.
fn check_conflicts_of_parts(parts: &[&Record], report: &mut Report) {
    for &refused in parts.iter().filter(|attempt| attempt.outcome == Outcome::ID_CONFLICT) {
        let is_rival = |other: &&Record| other.may_have_landed() && other.amount != refused.amount;
        let rivals = parts.chunk_by(|a, b| a.amount == b.amount).filter(|same| same.iter().any(is_rival));
        if rivals.count() < MOST_PARTIAL_REVERSALS {
            let what = "id_conflict, though the ID cannot have had all its partial reversals";
            report.breach(Promise::HonestRefusals, what, [refused]);
        }
    }
}

/// Checks what an attempt shows by itself: that it was, or was not, fit to be decided.
fn check_validity(attempt: &Record, terms: &Terms, report: &mut Report) {
    let error = (terms.ledger_time_error + terms.clock_error).as_millis() as i128;
    let earliest = i128::from(attempt.sent_ns / 1_000_000) - error;
    let latest = i128::from(attempt.answered_ns.div_ceil(1_000_000)) + error;
    let wall_beyond_error = terms.wall_lead.saturating_sub(terms.ledger_time_error).as_millis() as i128;
    let made = (!attempt.kind.is_read()).then(|| i128::from(attempt.id_millis()));
    let is_future_at = |now| made.is_some_and(|made| made > now + FUTURE_MILLIS);
    let may_be_old = made.is_some_and(|made| made + terms.retry_window.as_millis() as i128 <= latest);

    let what = match attempt.outcome {
        Outcome::INVALID if attempt.makes_sense() && !is_future_at(earliest) => "a valid request was invalid",
        Outcome::TOO_OLD if !may_be_old => "too_old within the retry window",
        Outcome::ARCHIVE_BEHIND if !attempt.has(Record::LATE) => {
            "archive_behind to a request that is not late"
        }
        _ if attempt.class() != Class::Decided => return,
        _ if !attempt.makes_sense() => "a request with a bad kind or amount was decided",
        _ if is_future_at(latest + wall_beyond_error) => "an ID over 60 s in the future was decided",
        _ => return,
    };
    report.breach(Promise::HonestRefusals, what, [attempt]);
}
