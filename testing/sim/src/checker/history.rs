//! What was asked and what was answered, at one place on the way.

use std::fmt;
use std::time::Duration;

use types::{Answer, Class, Kind, NodeId, Outcome, Position, Statement};

use super::profiles;
use crate::clock::true_time;
use crate::failure::{Step, demand, fail};
use crate::workload::Ask;

/// One attempt at a request.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub ask: Ask,
    pub gateway: u32,
    pub sent: Duration,
    /// `None` for as long as there is no answer, and for good if the node died.
    pub answered: Option<Duration>,
    pub node: Option<NodeId>,
    pub outcome: Outcome,
    pub position: Position,
    pub balance: i64,
    pub payload: Vec<u8>,
}

/// Attempts, numbered in the order in which they were sent.
#[derive(Debug, Default)]
pub struct History(Vec<Attempt>);

impl History {
    /// Returns the attempt's number.
    pub fn begin(&mut self, now: Duration, gateway: u32, ask: Ask) -> usize {
        self.0.push(Attempt {
            ask,
            gateway,
            sent: now,
            answered: None,
            node: None,
            outcome: Outcome::UNKNOWN,
            position: Position::default(),
            balance: 0,
            payload: Vec::new(),
        });
        self.0.len() - 1
    }

    pub fn end(
        &mut self,
        now: Duration,
        number: usize,
        node: Option<NodeId>,
        answer: Answer,
    ) -> Step<&Attempt> {
        let attempt = &mut self.0[number];
        demand!(attempt.answered.is_none(), AnsweredOnce, "{answer:?} is a second answer to {attempt}");
        (attempt.answered, attempt.node) = (Some(now), node);
        (attempt.outcome, attempt.position) = (answer.outcome, answer.position);
        (attempt.balance, attempt.payload) = (answer.balance, answer.payload.to_vec());
        Ok(attempt)
    }

    pub fn attempts(&self) -> &[Attempt] {
        &self.0
    }

    /// Holds the history to every promise. `place` says where it was recorded.
    pub fn check(&self, place: &str, terms: &check::Terms) -> Step {
        if self.0.is_empty() {
            return Ok(());
        }
        let records: Vec<_> = self.0.iter().map(Attempt::record).collect();
        match check::check(&records, terms) {
            Ok(report) => demand!(report.is_clean(), History, "{place}:\n{report}"),
            Err(error) => fail!(History, "{place}: {error}"),
        }
        profiles::check(&self.0, terms.opening_balance)
    }
}

impl Attempt {
    pub fn is_decided(&self) -> bool {
        self.outcome.class() == Class::Decided
    }

    /// Whether it is one of the kinds that the history checker does not know.
    pub fn is_about_profiles(&self) -> bool {
        matches!(self.ask.kind, Kind::OPEN | Kind::WRITE_PROFILE | Kind::READ_PROFILE)
    }

    fn record(&self) -> check::Record {
        if self.is_about_profiles() { self.stand_in() } else { self.plain_configuration() }
    }

    fn plain_configuration(&self) -> check::Record {
        let sent_ns = true_time(self.sent).0;
        let record = check::Record {
            at_ns: sent_ns,
            id_low: self.ask.id.0 as u64,
            id_high: (self.ask.id.0 >> 64) as u64,
            account: self.ask.account.0,
            amount: self.ask.amount,
            gateway: self.gateway,
            kind: check::Kind(self.ask.kind.0),
            sent_ns,
            answered_ns: self.answered.map_or(sent_ns, |answered| true_time(answered).0),
            slot: self.position.slot.0,
            place: self.position.place,
            balance: self.balance,
            node: self.node.map_or(u16::MAX, |node| node.0.into()),
            outcome: check::Outcome(self.outcome.0),
            moved: self.moved().map_or(0, |moved| moved.try_into().unwrap_or(u32::MAX)),
            ..check::Record::default()
        };
        self.ask.detail().map_or(record, |detail| record.with_detail(detail))
    }

    /// The amount that the answer names, or what its statement shows to be held.
    fn moved(&self) -> Option<u64> {
        match self.ask.kind {
            Kind::READ_PROFILE => None,
            Kind::READ_SUMMARY => Some(Statement::decode(&self.payload).ok()?.posted.abs_diff(self.balance)),
            Kind::READ_STATEMENT => {
                Some(Statement::decode(&self.payload).ok()?.holds.iter().map(|hold| hold.remaining).sum())
            }
            _ => self.payload.first_chunk().copied().map(u64::from_le_bytes),
        }
    }

    /// Opens and profiles have positions in the one order too. So each is shown to the checker as a request to
    /// account 0, which does not exist. That leaves it to judge their positions, retries and refusals.
    fn stand_in(&self) -> check::Record {
        let record = self.plain_configuration();
        check::Record {
            account: 0,
            kind: if self.ask.is_read() { check::Kind::READ } else { check::Kind::CREDIT },
            amount: 1,
            balance: 0,
            outcome: if self.is_decided() { check::Outcome::UNKNOWN_ACCOUNT } else { record.outcome },
            ..record
        }
    }
}

impl fmt::Display for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.plain_configuration())
    }
}
