//! Carrying a shard's transfers to their payees and back, with the [errands](Errand) that the ledgers decide.
//!
//! Nothing here is needed for safety, as any errand may be run any number of times, at any time. So a courier keeps nothing
//! durable: in each epoch it starts afresh from the debts and receipts in its replica's ledger. It takes only debts whose slot is
//! checked (Rule 4), since the ledger also has entries that may yet be undone.
//!
//! The shard's first replica takes each debt at once. The others take those that linger, in case only the first one's path is broken.

use std::collections::{BTreeMap, VecDeque};

use protocol::{Node, Timing};
use types::planted::Bug;
use types::{
    AccountId, Answer, BucketId, Class, Debt, Epoch, Errand, Moment, Outcome, Reader, Settled, ShardId,
    ShardMap, Slot, Ticket,
};

use crate::{Forwarder, Parcel, Verdict};

/// So many of the errands that have failed are tried again at a time. Each success lets two more go, so a shard that is down costs
/// little, and one that is back gets all within a few round trips.
const PROBES: usize = 64;
/// One command forgets only some thousands of receipts, and delays the payments behind it. So a shard that has several times this many
/// from each payers' shard asks as many times as often, up to a limit.
const RECEIPTS_FOR_A_QUESTION: u64 = 1_024;
const MOST_HASTE: u64 = 5;

/// The errands for one shard. A shard that is slow or down delays only its own.
#[derive(Default)]
struct Lane {
    ready: VecDeque<Errand>,
    failed: VecDeque<Errand>,
    unanswered: usize,
    /// Whether it has a question about debts, of which one at a time is enough.
    is_asking: bool,
}

/// All that a courier knows in one epoch. The ledger's budget of debts bounds it.
#[derive(Default)]
struct Round {
    epoch: Epoch,
    /// It has taken the debts up to this slot.
    taken: Slot,
    /// The slot that was checked when a replica other than the first last looked, and when it looks again.
    noted: (Slot, Moment),
    next_retry: Moment,
    next_ask: Moment,
    lanes: BTreeMap<ShardId, Lane>,
    /// By ticket, each with its lane.
    sent: BTreeMap<u64, (ShardId, Errand)>,
    /// What the answers so far have led to.
    next: Vec<Errand>,
    /// An account of its own shard, by which the answer to a question finds its way back.
    payee: AccountId,
}

pub(crate) struct Courier {
    timing: Timing,
    /// The most errands that one shard may have unanswered. They share the route's limit with payments.
    window: usize,
    round: Option<Round>,
    next_ticket: Ticket,
    /// How many transfers it has seen end without a verdict.
    pub(crate) lost_verdicts: u64,
}

impl Courier {
    pub(crate) fn new(timing: Timing, route_limit: usize) -> Self {
        let window = (route_limit / 8 / types::Request::TRANSFER_COST).clamp(1, 16_384) * types::trial!("WINDOW", 1) as usize;
        Self { timing, window, round: None, next_ticket: Ticket::FIRST_COURIERS, lost_verdicts: 0 }
    }

    /// Looks at what the `replica` of this process has, and hands the errands that are due to the `forwarder`.
    pub(crate) fn advance(&mut self, now: Moment, replica: &Node, forwarder: &mut Forwarder) {
        self.round.take_if(|round| round.epoch != replica.epoch() || !replica.is_member());
        if self.round.is_none() && replica.ledger().is_none_or(|it| it.transfers().is_idle()) {
            return;
        }
        let Some(map) = forwarder.shard_map().filter(|_| replica.is_serving()) else { return };
        let round = self.round.get_or_insert_with(|| Round { epoch: replica.epoch(), ..Round::default() });
        round.look_at(now, replica, &map, &self.timing);
        for errand in round.next.drain(..) {
            round.lanes.entry(map.shard_for(errand.account())).or_default().ready.push_back(errand);
        }
        if now >= round.next_retry {
            round.next_retry = now + self.timing.errand_again;
            round.lanes.values_mut().for_each(|lane| lane.try_again(PROBES));
        }
        self.send(forwarder);
    }

    fn send(&mut self, forwarder: &mut Forwarder) {
        let Some(Round { lanes, sent, .. }) = &mut self.round else { return };
        let (mut commands, mut buffer) = (Vec::new(), Vec::new());
        lanes.retain(|&shard, lane| {
            let count = lane.ready.len().min(self.window - lane.unanswered);
            let mut parcel =
                Parcel { shard, ticket: self.next_ticket, count: count as u32, cost: 0, refused: 0 };
            for errand in lane.ready.drain(..count) {
                let request = errand.request(&mut buffer);
                request.encode(&mut commands);
                parcel.cost += request.cost() as u32;
                sent.insert(self.next_ticket.0, (shard, errand));
                self.next_ticket = self.next_ticket.after(1);
            }
            if count > 0 {
                forwarder.handle_parcel(parcel, &commands);
                commands.clear();
            }
            lane.unanswered += count;
            lane.unanswered > 0 || !lane.failed.is_empty()
        });
    }

    /// Takes the end of some of its errands. Those of an earlier epoch are dropped.
    pub(crate) fn handle_verdict(&mut self, verdict: Verdict, results: &[u8]) {
        let Some(round) = &mut self.round else { return };
        for (ticket, answer) in (verdict.ticket.0..).zip(verdict.answers(results)) {
            let Some((shard, errand)) = round.sent.remove(&ticket) else { continue };
            let lane = round.lanes.get_mut(&shard).expect("a lane stays while it waits for answers");
            lane.unanswered -= 1;
            lane.is_asking &= !matches!(errand, Errand::Ask { .. });
            if answer.outcome.class() == Class::Decided {
                lane.try_again(2);
                let is_lost =
                    matches!(errand, Errand::Settle { .. }) && answer.outcome == Outcome::VERDICT_LOST;
                self.lost_verdicts += u64::from(is_lost);
                round.next.extend(errand_after(errand, &answer, round.payee));
            } else if let Errand::Deliver(transfer, _) = errand
                && Bug::ReturnAfterTimeout.is_planted()
            {
                round.next.push(Errand::Settle {
                    transfer,
                    verdict: Outcome::UNKNOWN_PAYEE,
                    after: transfer.debited,
                });
            } else if matches!(errand, Errand::Deliver(..) | Errand::Settle { .. }) {
                // The others are repeated by the next question.
                lane.failed.push_back(errand);
            }
        }
    }
}

impl Round {
    /// Takes the debts that are new, and asks about the receipts if that is due. It does neither while the ledger is lent.
    fn look_at(&mut self, now: Moment, replica: &Node, map: &ShardMap, timing: &Timing) {
        let (Some(ledger), Some(frontier)) = (replica.ledger(), replica.frontier()) else { return };
        let checked =
            if Bug::DeliverUnchecked.is_planted() { Slot(Slot::NEVER.0 - 1) } else { frontier.applied };
        let is_first = replica.view().members.iter().next() == Some(replica.id());
        let through = match is_first {
            true => checked,
            false if now < self.noted.1 => return,
            false => std::mem::replace(&mut self.noted, (checked, now + timing.lingering_debt * types::trial!("LINGER", 1) as u32)).0,
        };
        let transfers = ledger.transfers();
        for Debt { transfer, currency, verdict } in transfers.debts(self.taken, through) {
            self.taken = transfer.debited;
            self.next.push(match verdict {
                None => Errand::Deliver(transfer, currency),
                Some(verdict) => Errand::Settle { transfer, verdict, after: transfer.debited },
            });
        }
        let Some(payees) = ledger.scope().map(|it| it.buckets).filter(|_| now >= self.next_ask) else {
            return;
        };
        let (mut bucket, mut asked) = (BucketId(0), 0);
        while let Some(transfer) = transfers.first_receipt_from(bucket) {
            let shard = map.shard_for(transfer.payer);
            let lane = self.lanes.entry(shard).or_default();
            if !std::mem::replace(&mut lane.is_asking, true) {
                lane.ready.push_front(Errand::Ask { payer: transfer.payer, payees });
            }
            self.payee = transfer.payee;
            (bucket, asked) = (map.buckets_of(shard).expect("the map has named it").end, asked + 1);
        }
        let haste = transfers.stats().receipts / (RECEIPTS_FOR_A_QUESTION * asked.max(1));
        self.next_ask = now + timing.ask_for_debts / haste.clamp(1, types::trial!("HASTE", MOST_HASTE)) as u32;
    }
}

impl Lane {
    fn try_again(&mut self, most: usize) {
        self.ready.extend(self.failed.drain(..most.min(self.failed.len())));
    }
}

/// What follows from the decided `answer` to `errand`. `payee` is any account of the courier's own shard.
fn errand_after(errand: Errand, answer: &Answer, payee: AccountId) -> Option<Errand> {
    let after = answer.position.slot;
    match errand {
        Errand::Deliver(transfer, _) => Some(Errand::Settle { transfer, verdict: answer.outcome, after }),
        Errand::Ask { .. } => Settled::decode(&mut Reader::new(answer.payload))
            .map(|settled| Errand::Forget { payee, settled, after }),
        Errand::Settle { .. } | Errand::Forget { .. } => None,
    }
}
