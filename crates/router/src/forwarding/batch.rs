//! Parcels that travel to a replica together, and what may be reported of them in the end.

use std::collections::BTreeMap;

use protocol::Reply;
use smallvec::SmallVec;
use types::planted::Bug;
use types::{Outcome, Request, Results};

use crate::parcel::{Bundle, Doubt, Parcel, Verdict};

/// Enough for the batches of a busy router, which need then no memory of their own for the labels.
type Parcels = SmallVec<[Parcel; 4]>;

/// The requests for one shard that have come since the last batch was cut.
#[derive(Default)]
pub struct Filling {
    commands: Vec<u8>,
    parcels: Parcels,
    count: u32,
    cost: u32,
}

impl Filling {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Takes as much of a parcel as keeps its cost within `most`, and leaves the rest. A first request always fits.
    pub fn take_from(&mut self, parcel: &mut Parcel, commands: &mut &[u8], most: usize) {
        let space = (most as u32).saturating_sub(self.cost);
        let (part, bytes) = parcel.split_off(commands, self.is_empty().into(), space);
        if part.count > 0 {
            self.push(part, bytes);
        }
    }

    fn push(&mut self, parcel: Parcel, commands: &[u8]) {
        self.commands.extend_from_slice(commands);
        self.parcels.push(parcel);
        self.count += parcel.count;
        self.cost += parcel.cost;
    }

    /// Makes a batch of them, unless there are none.
    pub fn cut(&mut self) -> Option<Pending> {
        if self.is_empty() {
            return None;
        }
        let next = Self { commands: Vec::with_capacity(self.commands.len()), ..Self::default() };
        let Self { commands, parcels, count, cost } = std::mem::replace(self, next);
        let refused = parcels.iter().map(|parcel| parcel.refused).fold(0, u32::saturating_add);
        let batch =
            protocol::Batch { attempt: 0, commands: commands.into(), count, cost: cost as usize, refused };
        Some(Pending { batch, parcels, may_have_landed: false })
    }
}

/// A batch that has not ended yet.
pub struct Pending {
    /// Its `attempt` is that of the latest one.
    pub batch: protocol::Batch,
    parcels: Parcels,
    /// Whether an earlier attempt ended in anything but a refusal. That one may have been applied, or may yet be.
    pub may_have_landed: bool,
}

impl Pending {
    /// Each request, as a parcel of its own with its own bytes.
    fn requests(&self) -> impl Iterator<Item = (Parcel, Request<'_>, &[u8])> {
        let tickets = self.parcels.iter().flat_map(|it| (0..it.count).map(|index| it.ticket.after(index)));
        let all = Parcel { count: self.batch.count, ..self.parcels[0] }.unpack(&self.batch.commands);
        all.zip(tickets).map(|((one, request, bytes), ticket)| (Parcel { ticket, ..one }, request, bytes))
    }

    /// A batch for each key that some of its requests have.
    pub fn sort_by<K: Ord>(&self, key_of: impl Fn(&Request<'_>) -> K) -> BTreeMap<K, Self> {
        let mut parts = BTreeMap::<K, Filling>::new();
        self.requests()
            .for_each(|(one, request, bytes)| parts.entry(key_of(&request)).or_default().push(one, bytes));
        let cut = |(key, mut part): (K, Filling)| {
            Some((key, Self { may_have_landed: self.may_have_landed, ..part.cut()? }))
        };
        parts.into_iter().filter_map(cut).collect()
    }

    /// The requests that are chosen and the others, as batches of their own, if it has both.
    pub fn part(&self, is_chosen: impl Fn(&Request<'_>) -> bool) -> Option<(Self, Self)> {
        let mut parts = self.sort_by(is_chosen);
        parts.remove(&true).zip(parts.remove(&false))
    }

    fn has(&self, mut results: Results, outcome: Outcome) -> bool {
        let answers = std::iter::from_fn(|| results.take_plain().or_else(|| results.take().ok()));
        answers.take(self.batch.count as usize).any(|answer| answer.outcome == outcome)
    }

    /// If the `reply` says that some requests have moved, gives the others their verdicts and returns those.
    ///
    /// `moved` is no refusal. If they had been framed in an earlier epoch too, they may have been committed before the split.
    pub fn end_unless_moved(&self, reply: &Reply, verdicts: &mut Bundle<Verdict>) -> Option<Self> {
        let (mut results, otherwise, doubt) = self.read(reply);
        self.has(results.clone(), Outcome::MOVED).then_some(())?;
        let mut moved = Filling::default();
        for (one @ Parcel { ticket, count, .. }, _, bytes) in self.requests() {
            match results.split_off(count) {
                (_, [outcome, ..]) if Outcome(*outcome) == Outcome::MOVED => moved.push(one, bytes),
                (first, result) => verdicts.push(Verdict { ticket, count, first, otherwise, doubt }, result),
            }
        }
        moved.cut().map(|moved| Self { may_have_landed: doubt != Doubt::None, ..moved })
    }

    /// Gives each parcel its verdict. A refusal stands only if no other attempt can have been applied (Rule 13).
    pub fn end(self, reply: &Reply, verdicts: &mut Bundle<Verdict>) {
        let (mut results, otherwise, doubt) = self.read(reply);
        for Parcel { ticket, count, .. } in self.parcels {
            let (first, results) = results.split_off(count);
            verdicts.push(Verdict { ticket, count, first, otherwise, doubt }, results);
        }
    }

    /// The results, the answer to each request that has none, and what earlier attempts may have done.
    fn read<'a>(&self, reply: &'a Reply) -> (Results<'a>, Outcome, Doubt) {
        let (results, otherwise, doubt) = match *reply {
            Reply::Undecided(outcome) => (Results::new(Default::default(), &[]), outcome, Doubt::None),
            Reply::Applied { first, ref results, was_framed_before } => {
                let doubt = if was_framed_before { Doubt::IfForgotten } else { Doubt::None };
                (Results::new(first, results), Outcome::UNKNOWN, doubt)
            }
        };
        let may_have_landed = self.may_have_landed && !Bug::RefuseAfterLostAttempt.is_planted();
        (results, otherwise, if may_have_landed { Doubt::MayHaveLanded } else { doubt })
    }
}

#[cfg(test)]
mod tests {
    use types::{AccountId, Answer, Kind, Position, RequestId, ShardId, Ticket};

    use super::*;

    fn reported(outcome: Outcome, was_framed_before: bool) -> Outcome {
        let (mut filling, mut results, first) = (Filling::default(), Vec::new(), Position::default());
        let request =
            Request { kind: Kind::REVERSE, id: RequestId(1), account: AccountId(1), amount: 0, payload: &[] };
        filling.push(Parcel::of(ShardId(0), Ticket(0), &request), &[]);
        Answer::undecided(outcome).encode_result(first, &mut results);
        let (mut verdicts, mut reported) = (Bundle::default(), Vec::new());
        let reply = Reply::Applied { first, results: results.into(), was_framed_before };
        filling.cut().unwrap().end(&reply, &mut verdicts);
        verdicts.drain(|verdict, results| reported.extend(verdict.answers(results).map(|it| it.outcome)));
        reported[0]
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
