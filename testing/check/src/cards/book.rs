//! One account at one time, and the answer that a record must have had from it.

use super::contents::{Contents, expiry, next_midnight};
use crate::attempts::{Fate, Step};
use crate::{Kind, Outcome, Record, Terms};

/// An answer, as a record has it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Expected {
    pub outcome: Outcome,
    pub balance: i128,
    pub moved: u32,
}

/// An account, and a time that the ledger's is known to have reached.
#[derive(Clone)]
pub struct Book {
    pub now_millis: u64,
    pub contents: Contents,
}

impl Book {
    pub fn new(balance: i64, terms: &Terms) -> Self {
        Self { now_millis: 0, contents: Contents::new(balance, terms) }
    }

    /// The start of each span of time, up to `latest`, in which `record` would find the book otherwise.
    pub fn moments(&self, record: &Record, earliest: u64, latest: u64) -> Vec<u64> {
        let first = earliest.max(self.now_millis);
        let own = match record.kind {
            kind if kind.opens_hold() => Some(expiry(record)),
            Kind::SET_DAILY_CAP => Some(next_midnight(first, u64::from(record.detail()) * 1_000)),
            _ => None,
        };
        let later =
            self.contents.deadlines(first).chain(own).filter(|&moment| first < moment && moment <= latest);
        let mut moments: Vec<_> = later.chain([first]).collect();
        moments.sort_unstable();
        moments
    }

    pub fn pass_time(&mut self, now_millis: u64) {
        self.now_millis = now_millis;
        self.contents.pass_time(now_millis);
    }

    /// Whether more is available than `record` can have found. Expiry only adds to that.
    pub fn has_too_much_for(&self, record: &Record) -> bool {
        let most_taken = match record.kind {
            // A lower limit turns arrears into a lower balance.
            Kind::SET_LIMIT => self.contents.arrears(),
            kind if kind.is_reversible() => record.amount.into(),
            _ => 0,
        };
        self.contents.available() > i128::from(record.balance) + most_taken
    }

    /// Whether `record` is a decline for want of memory, which a history cannot tell to be wrong.
    pub fn may_lack_memory(&self, record: &Record) -> bool {
        let takes_memory = record.kind.opens_hold()
            || matches!(record.kind, Kind::FREEZE | Kind::SET_PAYMENT_CAP | Kind::SET_DAILY_CAP);
        takes_memory
            && (record.outcome, record.balance.into()) == (Outcome::LEDGER_FULL, self.contents.available())
    }

    /// Carries out a request.
    pub fn answer(&mut self, step: &Step) -> Expected {
        let (contents, record) = (&mut self.contents, step.placed.record);
        let earlier = match step.partner {
            Fate::Decided(partner) if partner.position() < record.position() => Some(partner),
            _ => None,
        };
        let arrears = contents.arrears();
        let mut decided = match (record.kind, earlier) {
            _ if contents.lacks_currency_for(record) => Err(Outcome::NO_CURRENCY),
            (kind, Some(_)) if kind.is_reversible() => Err(Outcome::ALREADY_REVERSED),
            (kind, _) if kind != Kind::REVERSE && contents.has_other_currency(record.currency()) => {
                Err(Outcome::WRONG_CURRENCY)
            }
            (Kind::REVERSE, Some(original)) => contents.reverse(original, 0),
            (Kind::REVERSE_PART, Some(original)) => contents.reverse(original, record.amount.into()),
            (kind, None) if kind.is_reversal() => Err(Outcome::NOTHING_TO_REVERSE),
            _ => contents.decide(record, self.now_millis),
        };
        match decided {
            Ok(moved) if step.is_reversed_later && record.kind.is_reversible() => {
                contents.keep_for_reversal(record, moved)
            }
            _ if !step.is_reversed_later && record.kind.is_reversal() => contents.forget(record.id()),
            _ => {}
        }
        if let (Ok(moved), Some(leaving)) =
            (&mut decided, step.left_by_earlier_part.filter(|_| record.kind.is_debit()))
        {
            *moved = contents.reduce_at_once(record, *moved, leaving.into(), arrears);
        }
        let is_plain =
            earlier.filter(|_| record.kind == Kind::REVERSE).unwrap_or(record).kind == Kind::AUTHORIZE;
        Expected {
            outcome: decided.err().unwrap_or(Outcome::OK),
            balance: contents.available(),
            moved: decided.ok().filter(|_| !is_plain).map_or(0, |moved| moved.try_into().unwrap_or(u32::MAX)),
        }
    }
}
