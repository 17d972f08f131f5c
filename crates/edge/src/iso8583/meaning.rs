//! What a message asks for.

use wire::{AccountId, Instruction, Kind, UnixTime};

use super::field::Field;
use super::message::{Flaw, Message, number};
use super::origin::{Origin, request_id};
use crate::order::{HOLD_SECONDS, Order};

/// The condition code of every message about a hold.
const PRE_AUTHORIZATION: &[u8] = b"06";
const PARTIAL_APPROVAL: &[u8] = b"PARTIAL";

/// A reversal this soon after its hold is the ledger's `reverse`. A later one may find the hold's ID forgotten, and
/// closes the hold instead. Both times are in the message, so a repeat goes the same way.
const RECENT_MILLIS: u64 = 60_000;

pub(super) enum Meaning {
    Order(Order),
    /// An echo test, a sign-on or the like. The edge keeps no state that one could change.
    NetworkManagement,
}

/// Why a message does not go to the ledger.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Objection {
    #[error(transparent)]
    Flaw(#[from] Flaw),
    #[error("{0}: out of range")]
    Amount(Field),
    #[error("{0}")]
    Unsupported(&'static str),
}

impl Meaning {
    pub(super) fn of(message: &Message, now: UnixTime) -> Result<Self, Objection> {
        match message.message_type.without_repeat().0 {
            100 => payment(message, now).map(Self::Order),
            200 | 220 if is_about_hold(message) => completion(message, now).map(Self::Order),
            200 => payment(message, now).map(Self::Order),
            400 | 420 => reversal(message, now).map(Self::Order),
            800 => Ok(Self::NetworkManagement),
            _ => Err(Objection::Unsupported("unsupported message type")),
        }
    }
}

fn payment(message: &Message, now: UnixTime) -> Result<Order, Objection> {
    let account = account(message)?;
    let code =
        message.get(Field::PROCESSING_CODE).map_or(Ok(0), |_| message.number(Field::PROCESSING_CODE))?;
    let up_to = message.get(Field::OPTIONS) == Some(PARTIAL_APPROVAL);
    Ok(match code / 10_000 {
        0..=19 if is_about_hold(message) => {
            let hold = Instruction::PlaceHold {
                amount: amount(message)?,
                lifetime_millis: HOLD_SECONDS * 1_000,
                up_to,
            };
            Order::instruct(account, request_id(message, now)?, hold)
        }
        0..=19 => Order::authorize(account, request_id(message, now)?, amount(message)?, up_to),
        20..=29 => Order::new(Kind::CREDIT, account, request_id(message, now)?, amount(message)?),
        30 | 31 => Order::read(Kind::READ_SUMMARY, account),
        _ => return Err(Objection::Unsupported("field 3: unsupported")),
    })
}

fn completion(message: &Message, now: UnixTime) -> Result<Order, Objection> {
    let capture = Instruction::Capture(Origin::quoted(message, now)?.id(), amount(message)?);
    Ok(Order::instruct(account(message)?, request_id(message, now)?, capture))
}

fn reversal(message: &Message, now: UnixTime) -> Result<Order, Objection> {
    let (account, original) = (account(message)?, Origin::quoted(message, now)?);
    let (id, standing) = (original.id(), standing_amount(message)?);
    let reverse = Order::new(Kind::REVERSE, account, id, 0);
    if !(is_about_hold(message) && original.is_authorization()) {
        return if standing == 0 {
            Ok(reverse)
        } else {
            Err(Objection::Unsupported("field 95: only for holds"))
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

fn is_about_hold(message: &Message) -> bool {
    message.get(Field::CONDITION) == Some(PRE_AUTHORIZATION)
}

fn account(message: &Message) -> Result<AccountId, Flaw> {
    match (message.get(Field::CARD), message.get(Field::TRACK_2)) {
        (None, Some(track)) => {
            let card = track.split(|byte| matches!(byte, b'=' | b'D')).next();
            card.and_then(number).ok_or(Flaw::NotDigits(Field::TRACK_2))
        }
        _ => message.number(Field::CARD),
    }
    .map(AccountId)
}

fn amount(message: &Message) -> Result<u64, Objection> {
    Some(message.number(Field::AMOUNT)?).filter(|&amount| amount > 0).ok_or(Objection::Amount(Field::AMOUNT))
}

/// What a reversal leaves of its original.
fn standing_amount(message: &Message) -> Result<u64, Flaw> {
    let Some(amounts) = message.get(Field::REPLACEMENT) else { return Ok(0) };
    number(&amounts[..12]).ok_or(Flaw::NotDigits(Field::REPLACEMENT))
}
