//! Gateways that settle a request which is too old as an edge does, with the reader of the feed for their archive.

use std::rc::Rc;
use std::time::Duration;

use types::feed::Change;
use types::{Answer, Kind, LateStep, Outcome, Position, ProfileKey, Slot};

use super::gateways::Purpose;
use super::streams::Stream;
use super::{HASH_KEY, World};
use crate::failure::Step;
use crate::probe::Probe;
use crate::workload::Ask;

impl World {
    /// `ask` has been refused as `too_old` or `archive_behind`. Gateways give up now and then, so that every run ends.
    pub(super) fn settle_late(&mut self, ask: Ask, purpose: Purpose) -> Step {
        let patience = if purpose == Purpose::Traffic { 4 } else { 16 };
        if !(self.parameters.traffic.has_clearing && self.has_feed())
            || self.streams.of(Stream::Retries).one_in(patience)
        {
            return Ok(());
        }
        if self.has_given_up_late_requests() {
            return Ok(());
        }
        let copies =
            if ask.late.is_none() { self.streams.of(Stream::Retries).pick(&[1, 1, 2, 3]) } else { 1 };
        (0..copies).try_for_each(|_| self.ask_archive(Ask { late: None, ..ask.clone() }, purpose))
    }

    /// Once traffic has ended the archive hardly moves, so most late requests are refused again and again. On a slow shard
    /// hundreds of them would keep each other waiting for minutes.
    fn has_given_up_late_requests(&self) -> bool {
        self.gateways.stopped_at.is_some_and(|at| self.now > at + self.parameters.slots(2_000))
    }

    /// The archive is often behind the reader, and what it says is often old by the time that it is sent.
    fn ask_archive(&mut self, ask: Ask, purpose: Purpose) -> Step {
        let rng = self.streams.of(Stream::Retries);
        let lag = if rng.one_in(2) { 0 } else { rng.spread(1..=1_000) as usize };
        let archive = &self.reader.changes[..self.reader.changes.len().saturating_sub(lag)];
        // Each shard has a ledger time of its own, so only the account's shard can say how far its changes are complete.
        let Some(slot) = archive.last().map(|change| change.position.slot) else { return Ok(()) };
        let shard = self.reader.shard_for(ask.account, slot);
        let Some(end) = archive.iter().rfind(|it| it.position.shard() == shard).map(|it| it.time) else {
            return Ok(());
        };
        let Some(branch) = self.reader.branch_for(ask.account, slot) else { return Ok(()) };
        let mut found: Vec<_> = archive.iter().filter(|it| it.account == ask.account).cloned().collect();
        ProfileKey::of(&HASH_KEY, ask.account).reveal(&ask.request(), &mut found);
        match ask.wrapped(|request| LateStep::of(&request, &found, end, branch)) {
            LateStep::Answered { change, payload } => {
                self.tally.reach(Probe::AnsweredFromArchive);
                let position =
                    Position { slot: change.position.slot, place: change.position.place.cast_unsigned() };
                self.answer_at_gateway(
                    ask,
                    Answer { outcome: change.outcome, position, balance: change.balance, payload: &payload },
                )
            }
            LateStep::Conflict => self.answer_at_gateway(ask, Answer::undecided(Outcome::ID_CONFLICT)),
            LateStep::Send(mut late) => {
                let pays_it = |it: &Change| {
                    (it.kind, it.outcome, it.id) == (Kind::DELIVER, Outcome::OK, ask.id)
                        && it.transfer().is_some_and(|it| it.payer == ask.account)
                };
                // The archive may end within its last slot.
                if ask.kind == Kind::TRANSFER && !archive.iter().any(pays_it) {
                    late.unpaid_through = Slot(slot.0 - 1);
                }
                let delay = self
                    .streams
                    .of(Stream::Retries)
                    .span(Duration::from_micros(10), self.parameters.slots(60));
                self.submit(delay, Ask { late: Some(Rc::new(late)), ..ask }, purpose);
                Ok(())
            }
        }
    }

    /// The history takes the archive's answer like any other.
    fn answer_at_gateway(&mut self, ask: Ask, answer: Answer) -> Step {
        let gateway = self.any_gateway();
        let number = self.checker.at_gateways.begin(self.now, gateway, ask);
        self.checker.at_gateways.end(self.now, number, None, answer).map(|_| ())
    }
}
