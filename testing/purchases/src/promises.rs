//! What must be true of every answer and every state, by the network's books.

use std::collections::BTreeSet;

use cards::Record;
use types::feed::Change;
use types::{Applied, Class, EventClass, Facts, Kind, Outcome};

use crate::bank::{Bank, Reply};
use crate::search::{State, purchase_id};
use crate::story::{Ask, EUROS, Message, Story};

/// A broken promise.
pub struct Breach(pub &'static str);

fn demand(holds: bool, otherwise: &'static str) -> Result<(), Breach> {
    if holds { Ok(()) } else { Err(Breach(otherwise)) }
}

/// What an event's answer has approved.
pub fn approved_by(reply: &Reply) -> u64 {
    Applied::decode(&reply.payload).map_or(0, |applied| applied.approved)
}

pub struct Promises<'a> {
    story: &'a Story,
    /// What may be posted: one amount that somebody has named for each payment.
    sums: BTreeSet<i64>,
}

impl<'a> Promises<'a> {
    pub fn of(story: &'a Story) -> Self {
        let add = |sums: BTreeSet<i64>, amounts: &Vec<i64>| {
            sums.iter().flat_map(|sum| amounts.iter().map(move |it| sum + it)).collect()
        };
        Self { story, sums: story.payments.iter().fold(BTreeSet::from([0]), add) }
    }

    pub fn opening_balance(&self) -> u64 {
        if self.story.is_poor { 35 } else { 500 }
    }

    /// `changes` are what the delivery has added to the feed. Returns what was approved.
    pub fn check_reply(
        &self,
        state: &State,
        number: usize,
        reply: &Reply,
        changes: &[Change],
    ) -> Result<u64, Breach> {
        let (message, outcome) = (&self.story.messages[number], reply.outcome);
        let is_exception = message.event().is_some_and(|event| event.is_exception(outcome));
        let exceptions = changes.iter().filter(|change| change.kind == Kind::EXCEPTION).count();
        demand(
            exceptions == usize::from(is_exception),
            "an exception is missing from the feed, or is there for no reason",
        )?;
        let is_still = changes.iter().all(|it| {
            it.is_expiry() || (it.posted_change, it.available_change, it.arrears_change) == (0, 0, 0)
        });
        let is_decided = outcome.class() == Class::Decided;
        demand(is_decided || is_still, "a refusal has moved money")?;
        if message.currency != EUROS {
            return demand(!is_decided, "a copy in another currency was decided").map(|()| 0);
        }
        let is_passing = matches!(outcome, Outcome::TOO_OLD | Outcome::ARCHIVE_BEHIND | Outcome::AFTER_ROW);
        demand(is_decided || is_passing || self.story.is_ambiguous, "a person is needed for no reason")?;
        if let Some((first, _)) = &state.answers[number] {
            demand(is_still && (first == reply || is_passing), "a repeat did not get the first answer")?;
        }
        let approved = match message.ask {
            Ask::Event(_) => approved_by(reply),
            _ => message.asked().filter(|_| outcome == Outcome::OK).unwrap_or(0),
        };
        if let (Some(event), None, false) = (message.event(), &state.answers[number], self.story.is_id_reused)
        {
            let reverses_it = |it: &Message| {
                it.purchase == message.purchase
                    && it.event().is_some_and(|it| it.step == event.step && it.is_full_reversal())
            };
            demand(
                approved == 0 || !self.any_answered(state, reverses_it),
                "a request was approved after its reversal",
            )?;
            let has_grown = Applied::decode(&reply.payload).is_some_and(|applied| applied.held_change > 0);
            demand(!(state.is_expired && has_grown), "a hold has grown after its expiry")?;
        }
        Ok(approved)
    }

    fn any_answered(&self, state: &State, is_wanted: impl Fn(&Message) -> bool) -> bool {
        self.story
            .messages
            .iter()
            .enumerate()
            .any(|(number, it)| state.answered >> number & 1 == 1 && is_wanted(it))
    }

    fn all_answered(&self, state: &State, is_wanted: impl Fn(&Message) -> bool) -> bool {
        let is_missing = |(number, it): (usize, &Message)| {
            state.answered >> number & 1 == 0 && it.currency == EUROS && is_wanted(it)
        };
        !self.story.messages.iter().enumerate().any(is_missing)
    }

    /// Returns whether every message has been answered.
    pub fn check_state(&self, state: &State, bank: &Bank) -> Result<bool, Breach> {
        let (story, statement) = (self.story, &bank.statement);
        let paid = self.opening_balance().cast_signed() - statement.posted;
        let held = statement.holds.iter().map(|hold| hold.remaining).sum::<u64>().cast_signed();
        self.check_account(state, bank, held)?;
        // A row that has become an exception is not answered. So even a reused ID leaves no wrong money unseen.
        if self.all_answered(state, |it| it.is(EventClass::Row)) {
            demand(
                i128::from(paid) - unconfirmed(bank) == story.paid.into() || self.is_without_rows(),
                "every row has come, and the difference is not listed",
            )?;
        }
        if !story.is_id_reused {
            demand(
                self.sums.contains(&paid),
                "a payment is posted twice, or for an amount that nobody named",
            )?;
            demand(
                paid == story.paid || !self.all_answered(state, |it| it.is_last_word),
                "each payment's last word has come, and the books differ",
            )?;
            self.check_hold(state, held + statement.pending_refunds.cast_signed())?;
        }
        Ok(self.all_answered(state, |_| true))
    }

    /// Whether it pays something that no row confirms.
    fn is_without_rows(&self) -> bool {
        self.story.paid != 0 && !self.story.messages.iter().any(|it| it.is(EventClass::Row))
    }

    fn check_hold(&self, state: &State, held: i64) -> Result<(), Breach> {
        let has_all = self.all_answered(state, |it| it.asked().is_none() || it.heard.is_some());
        demand(
            held == self.story.held || !has_all || state.is_expired,
            "every advice has come, and the hold differs",
        )?;
        demand(held == 0 || state.answered & self.story.closers == 0, "a hold stands after its end")?;
        demand(held == 0 || !state.is_expired, "a hold stands after its expiry")
    }

    /// The limit, the arrears, the daily cap and the feed.
    fn check_account(&self, state: &State, bank: &Bank, held: i64) -> Result<(), Breach> {
        let (statement, arrears) = (&bank.statement, bank.statement.arrears.cast_signed());
        let is_balanced = bank.available - arrears + held == statement.posted && bank.available >= 0;
        demand(
            is_balanced && (arrears == 0 || bank.available == 0),
            "the balances and the arrears disagree",
        )?;
        let sum = |part: fn(&Change) -> i64| bank.feed.iter().map(part).sum::<i64>();
        let sums = [sum(|it| it.posted_change), sum(|it| it.available_change), sum(|it| it.arrears_change)];
        demand(sums == [statement.posted, bank.available, arrears], "the feed does not sum to the account")?;
        let has_only = |is_wanted: fn(&Message) -> bool| {
            !self.any_answered(state, |it| it.currency == EUROS && !is_wanted(it))
        };
        if !has_only(|it| it.event().is_some_and(|event| !event.is_refund)) || state.is_expired {
            return Ok(());
        }
        let (spent, cost) = (
            statement.spent_today.cast_signed(),
            self.opening_balance().cast_signed() - statement.posted + held,
        );
        demand(spent <= cost, "more counts against the daily cap than the purchases cost")?;
        demand(
            spent == cost || !has_only(|it| it.is(EventClass::Request)),
            "an approval does not count against the daily cap",
        )
    }
}

/// What `clockwork exceptions --unconfirmed` would list.
fn unconfirmed(bank: &Bank) -> i128 {
    let of_purchase = |purchase| {
        let record = Record::new(Facts::of(purchase_id(purchase), &bank.feed));
        record.unconfirmed().map(|(_, amount)| amount).sum::<i128>()
            * if record.is_refund() == Some(true) { -1 } else { 1 }
    };
    of_purchase(0) + of_purchase(1)
}
