//! Requests that travel together, and what may be reported of them in the end.

use protocol::Reply;
use types::planted::Bug;
use types::{Answer, Class, Outcome, Request, Requests, Results, Ticket};

/// The requests for one shard that have come since the last batch was cut.
#[derive(Default)]
pub struct Filling {
    commands: Vec<u8>,
    tickets: Vec<Ticket>,
    cost: usize,
}

impl Filling {
    pub fn cost(&self) -> usize {
        self.cost
    }

    #[inline]
    pub fn push(&mut self, ticket: Ticket, request: Request<'_>, cost: usize) {
        request.encode(&mut self.commands);
        self.tickets.push(ticket);
        self.cost += cost;
    }

    /// Makes a batch of them, unless there are none.
    pub fn cut(&mut self) -> Option<Pending> {
        if self.tickets.is_empty() {
            return None;
        }
        let next = Self {
            commands: Vec::with_capacity(self.commands.capacity()),
            tickets: Vec::with_capacity(self.tickets.capacity()),
            cost: 0,
        };
        let Self { commands, tickets, cost } = std::mem::replace(self, next);
        let batch =
            protocol::Batch { attempt: 0, commands: commands.into(), count: tickets.len() as u32, cost };
        Some(Pending { batch, tickets, may_have_landed: false })
    }
}

/// A batch that has not ended yet.
pub struct Pending {
    /// Its `attempt` is that of the latest one.
    pub batch: protocol::Batch,
    tickets: Vec<Ticket>,
    /// Whether an earlier attempt ended in anything but a refusal. That one may have been applied, or may yet be.
    pub may_have_landed: bool,
}

impl Pending {
    /// Its reads and its other requests, as batches of their own, if it has both.
    pub fn part_reads(&self) -> Option<(Self, Self)> {
        let [mut reads, mut others] = [Filling::default(), Filling::default()];
        for (request, &ticket) in Requests::new(&self.batch.commands).zip(&self.tickets) {
            let part = if request.kind.is_read() { &mut reads } else { &mut others };
            part.push(ticket, request, request.cost());
        }
        let part =
            |filling: &mut Filling| Some(Self { may_have_landed: self.may_have_landed, ..filling.cut()? });
        part(&mut reads).zip(part(&mut others))
    }
}

/// A batch with the reply that ends it.
pub struct Ended(pub Pending, pub Reply);

impl Ended {
    /// Gives each request its answer. A refusal stands only if no other attempt can have been applied (Rule 13).
    pub fn answer(self, mut give: impl FnMut(Ticket, Answer<'_>)) {
        let Self(Pending { tickets, may_have_landed, .. }, reply) = self;
        let may_have_landed = may_have_landed && !Bug::RefuseAfterLostAttempt.is_planted();
        let unknown = Answer::undecided(Outcome::UNKNOWN);
        match reply {
            Reply::Undecided(outcome) => {
                let answer = if may_have_landed { unknown } else { Answer::undecided(outcome) };
                tickets.into_iter().for_each(|ticket| give(ticket, answer));
            }
            Reply::Applied { first, results, was_framed_before } => {
                // A sequencer's earlier frame came before this one or never, so the ledger would have recognized the
                // retry, unless the horizon has passed it since. For a late request, that is the horizon passing the archive's end.
                let is_in_doubt = |answer: &Answer| {
                    let is_forgotten = matches!(answer.outcome, Outcome::TOO_OLD | Outcome::ARCHIVE_BEHIND);
                    answer.outcome.class() == Class::Refused
                        && (may_have_landed || (was_framed_before && is_forgotten))
                };
                let mut results = Results::new(first, &results);
                for ticket in tickets {
                    give(
                        ticket,
                        results.take().ok().filter(|answer| !is_in_doubt(answer)).unwrap_or(unknown),
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use types::{AccountId, Kind, Position, RequestId};

    use super::*;

    fn reported(outcome: Outcome, was_framed_before: bool) -> Outcome {
        let (mut filling, mut results, first) = (Filling::default(), Vec::new(), Position::default());
        let request =
            Request { kind: Kind::REVERSE, id: RequestId(1), account: AccountId(1), amount: 0, payload: &[] };
        filling.push(Ticket(0), request, 1);
        Answer::undecided(outcome).encode_result(first, &mut results);
        let (reply, mut reported) =
            (Reply::Applied { first, results: results.into(), was_framed_before }, None);
        Ended(filling.cut().unwrap(), reply).answer(|_, answer| reported = Some(answer.outcome));
        reported.unwrap()
    }

    #[test]
    fn a_ledger_that_has_forgotten_cannot_refuse_a_request_that_was_framed_before() {
        for forgotten in [Outcome::TOO_OLD, Outcome::ARCHIVE_BEHIND] {
            assert_eq!(
                [false, true].map(|was_framed| reported(forgotten, was_framed)),
                [forgotten, Outcome::UNKNOWN]
            );
        }
        assert_eq!(reported(Outcome::ID_CONFLICT, true), Outcome::ID_CONFLICT);
    }
}
