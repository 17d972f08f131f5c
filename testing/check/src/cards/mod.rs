//! Replays an account that uses holds, partial approvals, controls or clearing.
//!
//! Its answers depend on more than the balance that the last one left, so a whole [`Book`] is carried along. They
//! depend on ledger time too, which a history tells only roughly. But time never runs backward, and matters only
//! where it passes an expiry or a midnight. So each answer is tried at each such moment that it may have come after,
//! and every book that gives it is kept. There is hardly ever more than one, as an expiry shows in the balance
//! unless it only repays arrears or ends a pending refund.
//!
//! The replay ends at the first breach, and where an unsettled request may have landed. After that, balances are
//! held only to the lowest limit that the account can have had.

mod book;
mod contents;

use self::book::{Book, Expected};
use crate::attempts::{Account, Step};
use crate::{Kind, Outcome, Promise, Record, Report, Terms};

pub(crate) struct Cards<'a> {
    terms: &'a Terms,
    /// Empty once the replay has ended.
    books: Vec<Book>,
    /// When the account's first unsettled request was sent.
    doubt_begins_ns: Option<u64>,
    floor: i64,
    previous: Option<Record>,
}

impl<'a> Cards<'a> {
    pub fn new(account: &Account, terms: &'a Terms) -> Self {
        let books = vec![Book::new(terms.opening_balance, terms)];
        let floor = account.limits.iter().copied().fold(terms.limit.min(terms.opening_balance), i64::min);
        Self { terms, books, doubt_begins_ns: account.unsettled.first_sent_ns, floor, previous: None }
    }

    /// Checks the account's next request.
    pub fn take(&mut self, step: &Step, report: &mut Report) {
        let record = step.placed.record;
        if self.doubt_begins_ns.is_some_and(|doubt| !self.terms.surely_before(step.placed.answered_ns, doubt))
        {
            self.books.clear();
        } else if self.previous.is_none() && (record.kind, record.phase) == (Kind::READ, Record::FIRST_READ) {
            self.books = vec![Book::new(record.balance, self.terms)];
        }
        if self.books.is_empty() {
            if record.balance < self.floor {
                report.breach(Promise::Limit, format_args!("no limit was below {}", self.floor), [record]);
            }
            return;
        }
        report.card_answers += 1;
        let misses = self.keep_books_that_give(step);
        if self.books.is_empty() {
            let nearest = misses.iter().find(|miss| miss.outcome == record.outcome).unwrap_or(&misses[0]);
            let promise = match record.kind {
                _ if nearest.outcome != record.outcome => Promise::RightOutcome,
                kind if kind.is_read() => Promise::FreshReads,
                _ => Promise::EffectsSurvive,
            };
            let Expected { outcome, balance, moved } = nearest;
            let what =
                format_args!("the rules give {outcome}, with a balance of {balance} and {moved} moved");
            report.breach(
                promise,
                what,
                [self.previous.as_ref(), step.partner.record(), Some(record)].into_iter().flatten(),
            );
        }
        self.previous = Some(*record);
    }

    /// Returns the other answers that the rules allow.
    fn keep_books_that_give(&mut self, step: &Step) -> Vec<Expected> {
        let (record, error) = (step.placed.record, self.terms.ledger_time_error + self.terms.clock_error);
        let behind = error
            + self.terms.ledger_time_lag
            + self.terms.outages.lag(step.placed.sent_ns, step.placed.answered_ns);
        let earliest = (step.placed.sent_ns / 1_000_000).saturating_sub(behind.as_millis() as u64 + 1);
        let latest = step.placed.answered_ns / 1_000_000 + error.as_millis() as u64 + 1;
        let got = Expected { outcome: record.outcome, balance: record.balance.into(), moved: record.moved };
        let mut misses = Vec::new();
        for mut book in std::mem::take(&mut self.books) {
            for moment in book.moments(record, earliest, latest) {
                book.pass_time(moment);
                let mut after = book.clone();
                let expected = after.answer(step);
                if expected == got {
                    self.keep(after);
                } else if expected.outcome == Outcome::OK && book.may_lack_memory(record) {
                    self.keep(book.clone());
                } else {
                    misses.push(expected);
                }
                if book.has_too_much_for(record) {
                    break;
                }
            }
        }
        misses
    }

    /// Of two books that differ only in their time, the earlier can do all that the later can.
    fn keep(&mut self, book: Book) {
        match self.books.iter_mut().find(|kept| kept.contents == book.contents) {
            Some(kept) => kept.now_millis = kept.now_millis.min(book.now_millis),
            None => self.books.push(book),
        }
    }
}
