//! What a message asks for.

use types::{Advice, Annotations, EncodedAnnotations, Instruction, Pricing, RequestId, UnixTime};

use super::action::{Action, Part};
use super::allowed::{PARTIAL, PREAUTHORIZATION, Purpose, Stage, Transaction, VERIFICATION};
use super::field::Field;
use super::message::{Flaw, Message, MessageType, number};
use super::origin::Origin;
use super::price::{Price, Replacement, billing_currency, refuse_fees};
use crate::order::HOLD_MILLIS;

/// A reversal this soon after its hold is the ledger's `reverse`. A later one may find the hold's ID forgotten, and
/// closes the hold instead. Both times are in the message, so a repeat goes the same way.
const RECENT_MILLIS: u64 = 60_000;

/// What an advice says that the network decided.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Approved,
    ApprovedInPart,
    Declined,
}

pub(super) enum Meaning {
    Task(Task),
    /// A sign-on, a sign-off, an echo test, or the advice of a verification. None of them changes anything.
    Notice,
}

/// What a message wants of the ledger.
#[derive(Debug)]
pub struct Task {
    /// The card's number.
    pub card: u64,
    /// What to do on the card's account.
    pub action: Action,
    /// Whether the action's ID is that of a repeat, whose time may not be its original's.
    pub is_repeat: bool,
    /// Whether that ID is the message's own, and not one that it quotes.
    pub has_own_id: bool,
    /// The ID that a posting with that name may have in a ledger that was restored from an earlier release's backup.
    pub former_id: Option<RequestId>,
    /// The hold that a clearing row names if it has this posting's fields 7, 11, 32 and 41.
    pub id_in_rows: Option<RequestId>,
    /// If it is a reversal or the advice of a decline, the amount that it gives for what it undoes, or 0.
    pub undone: Option<u64>,
    /// Whether it is an advice, which may have another amount than its request.
    pub is_advice: bool,
    /// Whether it is a final completion with a retrieval number, which may name holds that it does not quote.
    pub ends_purchase: bool,
    /// Its field 38, as [`types::Paid`] has that.
    pub approval_code: Option<u32>,
    /// Whether its field 25 says that it completes a hold.
    pub is_marked: bool,
    /// Whether the edge has an archive, in which to look for the original of a repeat, or the row of a completion.
    pub has_archive: bool,
    /// The currency and the reference, for each request that the action makes.
    pub annotations: EncodedAnnotations,
}

/// Why a message does not go to the ledger.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Objection {
    #[error(transparent)]
    Flaw(#[from] Flaw),
    #[error("{0}: out of range")]
    Amount(Field),
    #[error("{0}: {1}")]
    Field(Field, &'static str),
    #[error("{0}")]
    Unsupported(&'static str),
}

impl Meaning {
    pub(super) fn of(message: &Message, now: UnixTime) -> Result<Self, Objection> {
        if message.message_type.without_repeat() == MessageType(800) {
            return match message.get(Field::NETWORK_CODE) {
                None | Some(b"001" | b"002" | b"301") => Ok(Self::Notice),
                Some(_) => Err(Objection::Field(Field::NETWORK_CODE, "unsupported")),
            };
        }
        let (purpose, card) = (Purpose::of(message)?, card(message)?);
        let reading = Reading { message, purpose, now };
        let Some(action) = reading.action()? else { return Ok(Self::Notice) };
        // A full reversal often leaves the billing fields out, and must not be declined for that.
        let currency = if action.names_an_amount() { billing_currency(message)? } else { None };
        let pricing = pricing(message, action)?;
        let reference = reference(message);
        let names_holds = matches!(action, Action::Post { .. }) && reference.names_a_purchase();
        let approval_code =
            message.get(Field::APPROVAL_CODE).map(|code| number(code).map_or(u32::MAX, |it| it as u32));
        let is_marked = message.get(Field::CONDITION) == Some(PREAUTHORIZATION);
        let is_preauthorized = names_holds && (approval_code.is_some() || is_marked);
        let annotations =
            EncodedAnnotations::new(&Annotations { currency, pricing, is_preauthorized, ..reference });
        let has_own_id = purpose.stage != Stage::Reversal
            || !matches!(action, Action::Reverse { .. } | Action::ReverseRefund { .. });
        let named = || if has_own_id { Origin::own(message, now) } else { Origin::quoted(message, now) };
        let is_repeat = action != Action::Inquiry && named()?.is_repeat();
        let former_id = match action {
            Action::Post { .. } | Action::Reverse { .. } => named()?.former_id(),
            _ => None,
        };
        let id_in_rows = if action.may_have_a_row() { Some(named()?.id_in_rows()) } else { None };
        let ends_purchase = names_holds && message.get(Field::OPTIONS) != Some(PARTIAL);
        Ok(Self::Task(Task {
            card,
            action,
            is_repeat,
            has_own_id,
            former_id,
            id_in_rows,
            undone: reading.undone(),
            is_advice: purpose.is_advice,
            ends_purchase,
            approval_code,
            is_marked,
            has_archive: false,
            annotations,
        }))
    }
}

/// A message whose fields are all allowed.
struct Reading<'a> {
    message: &'a Message,
    purpose: Purpose,
    now: UnixTime,
}

impl Reading<'_> {
    fn action(&self) -> Result<Option<Action>, Objection> {
        let Purpose { stage, transaction, is_advice } = self.purpose;
        Ok(Some(match (stage, transaction) {
            (_, Transaction::Inquiry) => refuse_fees(self.message).map(|()| Action::Inquiry)?,
            (Stage::Reversal, _) => self.reversal()?,
            // Some networks send a decline with an amount of 0.
            _ if self.verdict()? == Verdict::Declined => self.undoing_of_request()?,
            _ if self.is_verification()? => {
                refuse_fees(self.message)?;
                if is_advice {
                    return Ok(None);
                }
                Action::Instruct(self.own()?.id(), Instruction::Verify)
            }
            (Stage::Authorization, Transaction::Debit) => self.authorization()?,
            (Stage::Financial, Transaction::Debit) => self.financial()?,
            (_, Transaction::Refund) => self.refund()?,
        }))
    }

    /// See [`Task::undone`].
    fn undone(&self) -> Option<u64> {
        let Purpose { stage, transaction, .. } = self.purpose;
        let moved = if transaction == Transaction::Refund { Price::credit } else { Price::debit };
        let is_undoing = stage == Stage::Reversal || matches!(self.verdict(), Ok(Verdict::Declined));
        is_undoing.then(|| Price::of(self.message).and_then(moved).unwrap_or(0))
    }

    fn own(&self) -> Result<Origin<'_>, Flaw> {
        Origin::own(self.message, self.now)
    }

    fn quoted(&self) -> Result<Option<Origin<'_>>, Flaw> {
        self.message.get(Field::ORIGINAL).map(|_| Origin::quoted(self.message, self.now)).transpose()
    }

    /// The hold that field 90 names, if there is such a field.
    fn quoted_hold(&self) -> Result<Option<RequestId>, Objection> {
        match self.quoted()? {
            Some(quoted) if !quoted.is_authorization() => {
                Err(Objection::Field(Field::ORIGINAL, "not an 0100"))
            }
            quoted => Ok(quoted.map(|quoted| quoted.id())),
        }
    }

    fn is_verification(&self) -> Result<bool, Objection> {
        let Purpose { stage, transaction, .. } = self.purpose;
        let amount = self.message.get(Field::AMOUNT).map(number);
        if self.message.get(Field::CONDITION) == Some(VERIFICATION) {
            return if matches!(amount, None | Some(Some(0))) {
                Ok(true)
            } else {
                Err(Objection::Amount(Field::AMOUNT))
            };
        }
        Ok(amount == Some(Some(0)) && (stage, transaction) == (Stage::Authorization, Transaction::Debit))
    }

    /// What the network decided. A request has no field 39, and an advice without one tells of an approval.
    fn verdict(&self) -> Result<Verdict, Objection> {
        match self.message.get(Field::RESPONSE_CODE) {
            // In full, with identification, for a VIP, and by the card's chip.
            None | Some(b"00" | b"08" | b"11" | b"Y1" | b"Y3") => Ok(Verdict::Approved),
            Some(b"10") => Ok(Verdict::ApprovedInPart),
            Some(b"85") if self.is_verification()? => Ok(Verdict::Approved),
            // These are neither a plain approval nor a decline.
            Some(b"09" | b"16" | b"32" | b"85" | b"87") => {
                Err(Objection::Field(Field::RESPONSE_CODE, "unsupported"))
            }
            Some([b'0'..=b'9', b'0'..=b'9'] | b"Z1" | b"Z3") => Ok(Verdict::Declined),
            Some(_) => Err(Objection::Field(Field::RESPONSE_CODE, "unsupported")),
        }
    }

    fn is_partial(&self) -> bool {
        self.message.get(Field::OPTIONS) == Some(PARTIAL)
    }

    /// The network declined a request for want of our answer, which may have been an approval.
    fn undoing_of_request(&self) -> Result<Action, Objection> {
        let (id, price) = (self.own()?.id(), || Price::of(self.message));
        let quoted = match self.purpose.transaction {
            Transaction::Refund => self.quoted_refund()?,
            _ if self.message.get(Field::CONDITION) == Some(VERIFICATION) => None,
            _ if self.purpose.stage == Stage::Authorization => self.quoted_hold()?,
            _ => None,
        };
        Ok(match (self.purpose.stage, self.purpose.transaction, quoted.filter(|&quoted| quoted != id)) {
            (Stage::Financial, Transaction::Refund, pending) => Action::ReverseRefund { id, pending },
            (_, _, None) => Action::Reverse { id, part: None },
            (_, Transaction::Refund, Some(quoted)) => {
                Action::AdviseRefund { id, amount: price()?.credit()?, quoted, is_declined: true }
            }
            (_, _, Some(quoted)) => Action::DeclineHold { id, amount: price()?.debit()?, quoted },
        })
    }

    fn authorization(&self) -> Result<Action, Objection> {
        let (id, price) = (self.own()?.id(), Price::of(self.message)?);
        let amount = price.debit()?;
        let quoted = self.quoted_hold()?;
        if self.purpose.is_advice {
            let advice =
                if self.verdict()? == Verdict::ApprovedInPart { Advice::Part } else { Advice::Whole };
            return Ok(Action::StandIn { id, amount, quoted: quoted.filter(|&quoted| quoted != id), advice });
        }
        let instruction = match quoted {
            Some(hold) => Instruction::IncreaseHold(hold, amount),
            None => Instruction::PlaceHold {
                amount,
                lifetime_millis: HOLD_MILLIS,
                up_to: self.may_be_less(price),
            },
        };
        Ok(Action::Instruct(id, instruction))
    }

    fn financial(&self) -> Result<Action, Objection> {
        let (own, price, hold) = (self.own()?, Price::of(self.message)?, self.quoted_hold()?);
        let (id, amount) = (own.id(), price.debit()?);
        Ok(match hold {
            _ if self.purpose.is_advice => {
                Action::Post { id, amount, hold, is_final: hold.is_none() || !self.is_partial() }
            }
            Some(hold) => Action::Instruct(id, Instruction::Capture(hold, amount)),
            None => Action::Debit { id, amount, up_to: self.may_be_less(price) },
        })
    }

    /// A part of a payment with a fee might not even cover the fee, so that is approved in full or not at all.
    fn may_be_less(&self, price: Price) -> bool {
        self.is_partial() && !price.has_fees()
    }

    /// The pending refund that field 90 may name. It may as well name the purchase that is refunded, which changes nothing.
    fn quoted_refund(&self) -> Result<Option<RequestId>, Objection> {
        Ok(self.quoted()?.filter(Origin::is_authorization).map(|quoted| quoted.id()))
    }

    fn refund(&self) -> Result<Action, Objection> {
        let (id, amount) = (self.own()?.id(), Price::of(self.message)?.credit()?);
        Ok(match (self.purpose.stage, self.quoted_refund()?) {
            (Stage::Authorization, Some(quoted)) if self.purpose.is_advice && quoted != id => {
                Action::AdviseRefund { id, amount, quoted, is_declined: false }
            }
            (Stage::Authorization, _) => {
                Action::Instruct(id, Instruction::AuthorizeRefund { amount, lifetime_millis: HOLD_MILLIS })
            }
            (_, Some(pending)) => Action::PostRefund { id, amount, pending },
            (_, None) => Action::Credit { id, amount },
        })
    }

    fn reversal(&self) -> Result<Action, Objection> {
        let (original, replacement) =
            (Origin::quoted(self.message, self.now)?, Replacement::of(self.message)?);
        let (id, is_refund) = (original.id(), self.purpose.transaction == Transaction::Refund);
        if is_refund && replacement.is_some() {
            return Err(Objection::Field(Field::REPLACEMENT, "only for debits"));
        }
        let part = replacement.map(|it| Price::of(self.message)?.replaced_by(it)).transpose()?;
        if !original.is_authorization() {
            return Ok(if is_refund {
                Action::ReverseRefund { id, pending: None }
            } else {
                Action::Reverse { id, part }
            });
        }
        let own_id = self.own()?.id();
        Ok(match part {
            Some(Part { leaving, .. }) => Action::ReduceHold { id: own_id, hold: id, total: leaving },
            None if own_id.millis() > id.millis() + RECENT_MILLIS => {
                Action::CloseHold { id: own_id, hold: id }
            }
            None => Action::Reverse { id, part: None },
        })
    }
}

/// What the ledger needs beside the amount, to leave a hold's fee and its increments as a partial reversal means them.
fn pricing(message: &Message, action: Action) -> Result<Option<Pricing>, Objection> {
    Ok(match action {
        Action::ReduceHold { .. } => {
            let price = Price::of(message)?;
            Some(Pricing { fee: price.fees(), replaced: price.debit()? })
        }
        Action::StandIn { .. } | Action::Instruct(_, Instruction::PlaceHold { .. }) => {
            Some(Pricing { fee: Price::of(message)?.fees(), replaced: 0 }).filter(|it| it.fee > 0)
        }
        _ => None,
    })
}

fn card(message: &Message) -> Result<u64, Objection> {
    let Some(track) = message.get(Field::TRACK_2) else { return Ok(message.number(Field::CARD)?) };
    let card = track.split(|byte| matches!(byte, b'=' | b'D')).next();
    let card = card.and_then(number).ok_or(Flaw::NotDigits(Field::TRACK_2))?;
    if message.get(Field::CARD).is_some() && message.number(Field::CARD)? != card {
        return Err(Objection::Field(Field::TRACK_2, "not field 2"));
    }
    Ok(card)
}

/// A reference only describes a payment, so a part that the ledger would not take is left out, and declines nothing.
fn reference(message: &Message) -> Annotations<'_> {
    let text = |field| {
        let text = message.get(field).filter(|text| text.iter().all(|byte| (b' '..=b'~').contains(byte)));
        text.and_then(|text| str::from_utf8(text.trim_ascii()).ok()).unwrap_or_default()
    };
    Annotations {
        retrieval_number: text(Field::RETRIEVAL_NUMBER),
        merchant: text(Field::MERCHANT),
        category: message.number(Field::CATEGORY).ok().map(|category| category as u16),
        ..Annotations::default()
    }
}
