//! What a message asks for.

use types::{AccountId, Instruction, Kind, UnixTime};

use super::allowed::{PARTIAL_APPROVAL, Purpose};
use super::field::Field;
use super::message::{Flaw, Message, MessageType, number};
use super::origin::{Origin, request_id};
use crate::order::{HOLD_SECONDS, Order};

/// A reversal this soon after its hold is the ledger's `reverse`. A later one may find the hold's ID forgotten, and
/// closes the hold instead. Both times are in the message, so a repeat goes the same way.
const RECENT_MILLIS: u64 = 60_000;

pub(super) enum Meaning {
    Order(Order),
    /// A sign-on, a sign-off or an echo test. The edge keeps no state that one could change.
    NetworkManagement,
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
        if message.message_type.without_repeat() != MessageType(800) {
            return order(message, now).map(Self::Order);
        }
        match message.get(Field::NETWORK_CODE) {
            None | Some(b"001" | b"002" | b"301") => Ok(Self::NetworkManagement),
            Some(_) => Err(Objection::Field(Field::NETWORK_CODE, "unsupported")),
        }
    }
}

fn order(message: &Message, now: UnixTime) -> Result<Order, Objection> {
    let (purpose, account) = (Purpose::of(message)?, account(message)?);
    let up_to = message.get(Field::OPTIONS) == Some(PARTIAL_APPROVAL);
    let instruct = |instruction| Ok(Order::instruct(account, request_id(message, now)?, instruction));
    match purpose {
        Purpose::Debit => Ok(Order::authorize(account, request_id(message, now)?, amount(message)?, up_to)),
        Purpose::Refund => Ok(Order::new(Kind::CREDIT, account, request_id(message, now)?, amount(message)?)),
        Purpose::Inquiry => Ok(Order::read(Kind::READ_SUMMARY, account)),
        Purpose::Hold => instruct(Instruction::PlaceHold {
            amount: amount(message)?,
            lifetime_millis: HOLD_SECONDS * 1_000,
            up_to,
        }),
        Purpose::Completion => {
            instruct(Instruction::Capture(Origin::quoted(message, now)?.id(), amount(message)?))
        }
        Purpose::Reversal { is_about_hold } => reversal(message, account, is_about_hold, now),
    }
}

fn reversal(
    message: &Message,
    account: AccountId,
    is_about_hold: bool,
    now: UnixTime,
) -> Result<Order, Objection> {
    let original = Origin::quoted(message, now)?;
    let (id, standing) = (original.id(), standing_amount(message)?);
    let reverse = Order::new(Kind::REVERSE, account, id, 0);
    if !(is_about_hold && original.is_authorization()) {
        return if standing == 0 {
            Ok(reverse)
        } else {
            Err(Objection::Field(Field::REPLACEMENT, "only for holds"))
        };
    }
    let own_id = request_id(message, now)?;
    Ok(if standing > 0 {
        let released = amount(message)?.checked_sub(standing).filter(|&released| released > 0);
        let release = Instruction::Release(id, released.ok_or(Objection::Amount(Field::REPLACEMENT))?);
        Order::instruct(account, own_id, release)
    } else if own_id.millis() > id.millis() + RECENT_MILLIS {
        Order::instruct(account, own_id, Instruction::CloseHold(id))
    } else {
        reverse
    })
}

fn account(message: &Message) -> Result<AccountId, Objection> {
    let Some(track) = message.get(Field::TRACK_2) else { return Ok(AccountId(message.number(Field::CARD)?)) };
    let card = track.split(|byte| matches!(byte, b'=' | b'D')).next();
    let card = card.and_then(number).ok_or(Flaw::NotDigits(Field::TRACK_2))?;
    if message.get(Field::CARD).is_some() && message.number(Field::CARD)? != card {
        return Err(Objection::Field(Field::TRACK_2, "not field 2"));
    }
    Ok(AccountId(card))
}

fn amount(message: &Message) -> Result<u64, Objection> {
    Some(message.number(Field::AMOUNT)?).filter(|&amount| amount > 0).ok_or(Objection::Amount(Field::AMOUNT))
}

/// What a reversal leaves of its original.
fn standing_amount(message: &Message) -> Result<u64, Flaw> {
    let Some(amounts) = message.get(Field::REPLACEMENT) else { return Ok(0) };
    number(&amounts[..12]).ok_or(Flaw::NotDigits(Field::REPLACEMENT))
}
