//! A transfer between two accounts, and the commands that carry it from the payer's shard to the payee's and back.
//!
//! A transfer debits its payer, and leaves a *debt* there. A *courier* then runs three errands, each as often as it takes:
//!
//! 1. It delivers the debt. The payee's shard credits or declines it once, and keeps its verdict as a *receipt*.
//! 2. It settles the debt with that verdict. After a decline the payer gets the money back.
//! 3. The payee's courier asks for the payer's oldest debt, and has its own shard forget the receipts from before that.
//!
//! Each errand names the slot of its cause, and is refused in that slot or an earlier one. So no slot has an effect without its
//! cause, whatever the clocks do (Rule 25).

use crate::{AccountId, BucketId, Buckets, Currency, Kind, Outcome, Reader, Request, RequestId, Slot};

/// A transfer whose payer has been debited. Transfers sort by that slot.
///
/// All its terms are in its name. After an accepted loss the same ID may be debited again, and that is another transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transfer {
    /// The slot of the debit.
    pub debited: Slot,
    /// The account that was debited.
    pub payer: AccountId,
    /// The request's ID, which is unique only among the payer's.
    pub id: RequestId,
    /// The account that is to be credited.
    pub payee: AccountId,
    /// Minor units.
    pub amount: u64,
}

/// Money that has left its payer, and is yet to be settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Debt {
    /// Whose it is.
    pub transfer: Transfer,
    /// The payer's, at the debit. The payee must have the same.
    pub currency: Option<Currency>,
    /// A verdict that has come, and could not be carried out. Such a debt is never delivered again, as its receipt may be gone.
    pub verdict: Option<Outcome>,
}

/// What a shard says of its debts to a range of buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settled {
    /// The buckets that it speaks for.
    pub payers: Buckets,
    /// Those that were asked about.
    pub payees: Buckets,
    /// No transfer between them that was debited before this slot needs its receipt any more.
    pub before: Slot,
}

/// A command that only a courier sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// To the payee. The answer's outcome is the [verdict](Outcome::is_verdict).
    Deliver(Transfer, Option<Currency>),
    /// To the payer. The answer's outcome is the verdict that was carried out, or `already_resolved` if there was no such debt.
    Settle {
        /// The debt.
        transfer: Transfer,
        /// The answer to its delivery.
        verdict: Outcome,
        /// That answer's slot.
        after: Slot,
    },
    /// To the shard of a payer. The answer's payload is a [`Settled`].
    Ask {
        /// It serves only to find the shard.
        payer: AccountId,
        /// The buckets of the shard that asks.
        payees: Buckets,
    },
    /// To the shard that has asked.
    Forget {
        /// It serves only to find the shard.
        payee: AccountId,
        /// The answer.
        settled: Settled,
        /// That answer's slot.
        after: Slot,
    },
}

impl Outcome {
    /// Whether a delivery can be decided so.
    pub fn is_verdict(self) -> bool {
        self == Self::OK || self.returns_transfer() || self == Self::VERDICT_LOST
    }

    /// Whether it is a payee's decline, which alone gives a payer its money back.
    pub fn returns_transfer(self) -> bool {
        matches!(self, Self::UNKNOWN_PAYEE | Self::PAYEE_CLOSED | Self::PAYEE_CURRENCY | Self::PAYEE_OVERFLOW)
    }
}

impl Settled {
    /// The length of its encoding.
    pub const BYTES: usize = 16;

    /// Appends `payers | payees | before u64`. A range of buckets is `first u16 | end u16`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_buckets(self.payers, out);
        put_buckets(self.payees, out);
        out.extend(self.before.0.to_le_bytes());
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Option<Self> {
        Some(Self {
            payers: take_buckets(reader)?,
            payees: take_buckets(reader)?,
            before: take_slot(reader)?,
        })
    }
}

impl Errand {
    /// The request that carries it, whose payload is kept in `buffer`.
    pub fn request(self, buffer: &mut Vec<u8>) -> Request<'_> {
        buffer.clear();
        let unnamed = |kind, account| (kind, account, RequestId::default(), 0);
        let (kind, account, id, amount) = match self {
            Self::Deliver(Transfer { debited, payer, id, payee, amount }, currency) => {
                buffer.extend([payer.0, debited.0].map(u64::to_le_bytes).as_flattened());
                buffer.extend(currency.map_or(0, Currency::code).to_le_bytes());
                (Kind::DELIVER, payee, id, amount)
            }
            Self::Settle { transfer: Transfer { debited, payer, id, payee, amount }, verdict, after } => {
                buffer.extend([payee.0, debited.0, after.0].map(u64::to_le_bytes).as_flattened());
                buffer.push(verdict.0);
                (Kind::SETTLE, payer, id, amount)
            }
            Self::Ask { payer, payees } => {
                put_buckets(payees, buffer);
                unnamed(Kind::ASK_DEBTS, payer)
            }
            Self::Forget { payee, settled, after } => {
                settled.encode(buffer);
                buffer.extend(after.0.to_le_bytes());
                unnamed(Kind::FORGET_RECEIPTS, payee)
            }
        };
        Request { kind, id, account, amount, payload: buffer }
    }

    /// The errand that `request` carries. `None` if it is of another kind, or invalid. An errand has no wrappings.
    pub fn parse(request: &Request) -> Option<Self> {
        let &Request { kind, id, account, amount, payload } = request;
        let reader = &mut Reader::new(payload);
        let errand = match kind {
            Kind::DELIVER if amount.cast_signed() > 0 => {
                let (payer, debited) = (AccountId(reader.u64().ok()?), take_slot(reader)?);
                let currency = Currency::new(reader.u16().ok()?);
                Self::Deliver(Transfer { debited, payer, id, payee: account, amount }, currency)
            }
            Kind::SETTLE if amount.cast_signed() > 0 => {
                let (payee, debited) = (AccountId(reader.u64().ok()?), take_slot(reader)?);
                let (after, verdict) = (take_slot(reader)?, Outcome(reader.u8().ok()?));
                let transfer = Transfer { debited, payer: account, id, payee, amount };
                verdict.is_verdict().then_some(Self::Settle { transfer, verdict, after })?
            }
            Kind::ASK_DEBTS => Self::Ask { payer: account, payees: take_buckets(reader)? },
            Kind::FORGET_RECEIPTS => {
                Self::Forget { payee: account, settled: Settled::decode(reader)?, after: take_slot(reader)? }
            }
            _ => return None,
        };
        reader.is_empty().then_some(errand)
    }

    /// The account whose shard it is for.
    pub fn account(&self) -> AccountId {
        match *self {
            Self::Deliver(Transfer { payee, .. }, _) | Self::Forget { payee, .. } => payee,
            Self::Settle { transfer: Transfer { payer, .. }, .. } | Self::Ask { payer, .. } => payer,
        }
    }

    /// The slot of its cause, which it must come after.
    pub fn cause(&self) -> Slot {
        match *self {
            Self::Deliver(transfer, _) => transfer.debited,
            Self::Settle { after, .. } | Self::Forget { after, .. } => after,
            Self::Ask { .. } => Slot(0),
        }
    }
}

fn put_buckets(buckets: Buckets, out: &mut Vec<u8>) {
    out.extend([buckets.first.0, buckets.end.0].map(u16::to_le_bytes).as_flattened());
}

fn take_buckets(reader: &mut Reader) -> Option<Buckets> {
    let buckets = Buckets { first: BucketId(reader.u16().ok()?), end: BucketId(reader.u16().ok()?) };
    (!buckets.is_empty() && buckets.end <= Buckets::ALL.end).then_some(buckets)
}

fn take_slot(reader: &mut Reader) -> Option<Slot> {
    reader.u64().ok().map(Slot).filter(|&slot| slot < Slot::NEVER)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Annotations, RulesVersion};

    #[test]
    fn an_errand_is_valid_only_as_it_was_written_and_no_router_admits_it() {
        let (payer, payee, after) = (AccountId(1), AccountId(2), Slot(9));
        let transfer = Transfer { debited: Slot(7), payer, id: RequestId(3), payee, amount: 5 };
        let settled = Settled { payers: Buckets::ALL, payees: Buckets::ALL, before: Slot(8) };
        for errand in [
            Errand::Deliver(transfer, Currency::new(978)),
            Errand::Settle { transfer, verdict: Outcome::PAYEE_CLOSED, after },
            Errand::Ask { payer, payees: Buckets::ALL },
            Errand::Forget { payee, settled, after },
        ] {
            let [buffer, wrapped] = &mut [Vec::new(), Vec::new()];
            let request = errand.request(buffer);
            assert_eq!(Errand::parse(&request), Some(errand));
            assert!(request.is_valid_under(RulesVersion::RELEASE_0_5));
            assert!(!request.is_valid_under(RulesVersion::CHECKED));
            assert!(!request.is_admissible_under(RulesVersion::CURRENT));
            let annotated = request.annotate(&Annotations { author: "a", ..Annotations::default() }, wrapped);
            assert!(!annotated.is_valid_under(RulesVersion::CURRENT));
            assert_eq!(Errand::parse(&Request { payload: &request.payload[1..], ..request }), None);
        }
    }
}
