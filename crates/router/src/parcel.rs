//! What passes between an I/O thread and the core.
//!
//! A *parcel* is a run of requests for one shard, already encoded as the log will have them. Their tickets are consecutive,
//! so the core can cut a parcel anywhere and answer each part by itself, without keeping anything for a single request.
//! A *verdict* comes back for each part, with the bytes of the ledger's results.

use std::iter;

use types::gateway::{Outbox, Tag};
use types::{Answer, Class, Outcome, Position, Request, Requests, Results, ShardId, Ticket};

use crate::packer::Origin;
use crate::shared::Outcomes;

/// The label on a run of encoded requests. The bytes travel beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// Whose accounts they name.
    pub shard: ShardId,
    /// That of the first request.
    pub ticket: Ticket,
    /// How many they are.
    pub count: u32,
    /// What they [cost](Request::cost) together.
    pub cost: u32,
    /// The cost of the requests for this shard that its thread has refused as overloaded since its last parcel.
    pub refused: u32,
}

impl Parcel {
    /// For one request alone.
    pub fn of(shard: ShardId, ticket: Ticket, request: &Request<'_>) -> Self {
        Self { shard, ticket, count: 1, cost: request.cost() as u32, refused: 0 }
    }

    /// Each of its requests, as a parcel of its own with its own bytes.
    pub fn unpack(self, commands: &[u8]) -> impl Iterator<Item = (Self, Request<'_>, &[u8])> {
        let mut requests = Requests::new(commands);
        (0..self.count).map(move |index| {
            let (bytes, request) = (requests.rest(), requests.next().expect("a parcel has all its requests"));
            (
                Self::of(self.shard, self.ticket.after(index), &request),
                request,
                &bytes[..request.encoded_len()],
            )
        })
    }

    /// Cuts off as many of the first requests as cost no more than `most`, but at `least` so many.
    pub(crate) fn split_off<'a>(
        &mut self,
        commands: &mut &'a [u8],
        least: u32,
        most: u32,
    ) -> (Self, &'a [u8]) {
        let (mut count, mut cost, mut bytes) = (0, 0, 0);
        if self.cost <= most {
            (count, cost, bytes) = (self.count, self.cost, commands.len());
        } else if self.cost == self.count {
            // A request with a payload costs more than one.
            count = most.max(least);
            (cost, bytes) = (count, count as usize * Request::HEAD_BYTES);
        } else {
            for (one, _, encoded) in self.unpack(commands) {
                if count >= least && cost + one.cost > most {
                    break;
                }
                (count, cost, bytes) = (count + 1, cost + one.cost, bytes + encoded.len());
            }
        }
        let first =
            Self { count, cost, refused: if count == self.count { self.refused } else { 0 }, ..*self };
        (self.ticket, self.count, self.cost) =
            (self.ticket.after(count), self.count - count, self.cost - cost);
        (first, commands.split_off(..bytes).expect("a parcel has all its requests"))
    }
}

/// What an earlier attempt may have done. A refusal stands only if no other attempt can have been applied (Rule 13).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    None,
    /// The sequencer had framed it in an earlier epoch. That frame came before this one or never, so the ledger would have
    /// recognized the retry, unless the horizon has passed it since. For a late request, that is the horizon passing the archive's end.
    /// Nor does it recognize an event whose record it is too busy to read.
    IfForgotten,
    /// It may have been applied, or may yet be.
    MayHaveLanded,
}

impl Doubt {
    #[inline]
    fn voids(self, outcome: Outcome) -> bool {
        match self {
            Self::None => false,
            Self::IfForgotten => {
                matches!(outcome, Outcome::TOO_OLD | Outcome::ARCHIVE_BEHIND | Outcome::OVERLOADED)
            }
            Self::MayHaveLanded => outcome.class() == Class::Refused,
        }
    }
}

/// How a parcel, or a part of one, has ended. The ledger's results, if there are any, travel beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// That of the first request.
    pub ticket: Ticket,
    /// How many requests it is for.
    pub count: u32,
    /// Where the first was framed.
    pub(crate) first: Position,
    /// The answer to each request that has no result.
    pub(crate) otherwise: Outcome,
    pub(crate) doubt: Doubt,
}

impl Verdict {
    /// For requests that were applied, from `first` on.
    pub fn applied(ticket: Ticket, count: u32, first: Position) -> Self {
        Self { first, ..Self::undecided(ticket, count, Outcome::UNKNOWN) }
    }

    /// For requests that were refused, or whose fate is unknown.
    pub fn undecided(ticket: Ticket, count: u32, outcome: Outcome) -> Self {
        Self { ticket, count, first: Position::default(), otherwise: outcome, doubt: Doubt::None }
    }

    /// What may be reported of each request, in order.
    pub fn answers(self, results: &[u8]) -> impl Iterator<Item = Answer<'_>> {
        let mut results = Results::new(self.first, results);
        iter::repeat_with(move || self.next_answer(&mut results)).take(self.count as usize)
    }

    fn next_answer<'a>(&self, results: &mut Results<'a>) -> Answer<'a> {
        let answer = results.take().unwrap_or(Answer::undecided(self.otherwise));
        // A replica tells of a split before it says `moved`, so only a faulty one can get that this far.
        if self.doubt.voids(answer.outcome) || answer.outcome == Outcome::MOVED {
            Answer::undecided(Outcome::UNKNOWN)
        } else {
            answer
        }
    }
}

/// Turns a verdict's results into the answers of the gateway protocol, and counts their outcomes.
pub(crate) struct AnswerWriter<'a> {
    verdict: Verdict,
    results: Results<'a>,
    outcomes: &'a Outcomes,
}

impl<'a> AnswerWriter<'a> {
    pub fn new(verdict: Verdict, results: &'a [u8], outcomes: &'a Outcomes) -> Self {
        Self { verdict, results: Results::new(verdict.first, results), outcomes }
    }

    /// Adds the next answers to `out`, one for each of the `origins`.
    pub fn write(&mut self, origins: &[Origin], out: &mut Outbox) {
        for origin in origins {
            // If both kinds met in one variable, a plain answer would be copied through memory, which stalls the processor.
            match self.results.take_plain() {
                Some(answer) => self.push(origin.tag, &answer, out),
                None => self.write_in_general(origin.tag, out),
            }
        }
    }

    #[inline(never)]
    fn write_in_general(&mut self, tag: Tag, out: &mut Outbox) {
        let answer = self.verdict.next_answer(&mut self.results);
        self.push(tag, &answer, out);
    }

    #[inline(always)]
    fn push(&self, tag: Tag, answer: &Answer<'_>, out: &mut Outbox) {
        self.outcomes.count(answer.outcome);
        out.push(tag, answer);
    }
}

/// Parcels or verdicts, each with its bytes, in memory that can be used again.
#[derive(Debug)]
pub struct Bundle<L> {
    /// Each with the number of its bytes.
    labels: Vec<(L, usize)>,
    bytes: Vec<u8>,
}

impl<L> Default for Bundle<L> {
    fn default() -> Self {
        Self { labels: Vec::new(), bytes: Vec::new() }
    }
}

impl<L: Copy> Bundle<L> {
    /// Adds one at the end.
    #[inline]
    pub fn push(&mut self, label: L, bytes: &[u8]) {
        self.labels.push((label, bytes.len()));
        self.bytes.extend_from_slice(bytes);
    }

    /// Shows `take` each in order, and is then empty.
    #[inline]
    pub fn drain(&mut self, mut take: impl FnMut(L, &[u8])) {
        let mut rest = &self.bytes[..];
        for (label, length) in self.labels.drain(..) {
            take(label, rest.split_off(..length).expect("each label came with its bytes"));
        }
        self.bytes.clear();
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.labels.is_empty()
    }

    /// The memory that it takes, whether or not that is in use.
    pub fn capacity(&self) -> usize {
        self.labels.capacity() * size_of::<(L, usize)>() + self.bytes.capacity()
    }
}

#[cfg(test)]
mod tests {
    use types::{AccountId, Kind, RequestId};

    use super::*;

    #[test]
    fn a_parcel_is_cut_between_requests_and_each_keeps_its_ticket() {
        let plain = [Kind::AUTHORIZE; 7];
        let mixed = [Kind::AUTHORIZE, Kind::READ_PROFILE, Kind::REVERSE, Kind::AUTHORIZE, Kind::REVERSE];
        for (kinds, counts) in [(&plain[..], &[3, 3, 1][..]), (&mixed, &[1, 1, 2, 1])] {
            let (mut parcel, mut bytes) =
                (Parcel { shard: ShardId(0), ticket: Ticket(40), count: 0, cost: 0, refused: 0 }, vec![]);
            for (&kind, account) in kinds.iter().zip((40..).map(AccountId)) {
                let request = Request { kind, id: RequestId(1), account, amount: 1, payload: &[] };
                request.encode(&mut bytes);
                (parcel.count, parcel.cost) = (parcel.count + 1, parcel.cost + request.cost() as u32);
            }
            let mut commands = &bytes[..];
            for &count in counts {
                let (part, bytes) = parcel.split_off(&mut commands, 1, 3);
                assert_eq!((part.count, bytes.len()), (count, count as usize * Request::HEAD_BYTES));
                assert!(part.unpack(bytes).all(|(one, request, _)| one.ticket.0 == request.account.0));
            }
            assert_eq!((parcel.count, parcel.cost), (0, 0));
        }
    }
}
