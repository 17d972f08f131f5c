//! What a message asks for.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use types::{Annotations, EncodedAnnotations, Event, EventClass, Exception, Outcome, RequestId, Step};

use super::allowed::{Purpose, Stage, Transaction, VERIFICATION, is_partial};
use super::field::Field;
use super::message::{Flaw, Message, MessageType, number};
use super::price::{Price, Replacement, any_amount, billing_currency, refuse_fees};
use super::task::{Deed, Task};

/// Why a message is not applied.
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

/// A sign-on, a sign-off, an echo test, the advice of a verification and a reversal of nothing have none.
pub(super) fn task_of(message: &Message) -> Result<Option<Task>, Objection> {
    if message.message_type.without_repeat() == MessageType(800) {
        return match message.get(Field::NETWORK_CODE) {
            None | Some(b"001" | b"002" | b"301") => Ok(None),
            Some(_) => Err(Objection::Field(Field::NETWORK_CODE, "unsupported")),
        };
    }
    let (purpose, card) = (Purpose::of(message)?, card(message)?);
    let is_full_reversal = purpose.stage == Stage::Reversal && matches!(Replacement::of(message), Ok(None));
    // A full reversal often leaves the billing fields out or unfilled, and must not be refused for that.
    let named = billing_currency(message);
    let currency = if is_full_reversal { None } else { named? };
    let (purchase, deed) = if purpose.transaction == Transaction::Inquiry {
        refuse_fees(message)?;
        (RequestId::default(), Deed::Inquire)
    } else if is_verification(message, purpose)? {
        refuse_fees(message)?;
        if purpose.is_advice {
            return Ok(None);
        }
        // It is no step of the purchase, and so must not take the purchase's own ID.
        let id = |(id, _): (RequestId, _)| RequestId::new(id.millis(), !id.0 ^ u128::from(digest(message)));
        (RequestId::default(), Deed::Verify(life_cycle(message).ok().map(id)))
    } else {
        let (purchase, step) = life_cycle(message)?;
        named.transpose().map(drop).ok_or(Flaw::Missing(Field::CURRENCY))?;
        let event = event(message, purpose, step)?;
        // It lowers a hold by less than the account's minor unit. As an advice of 0, it would take its whole step back.
        if (purpose.stage, event.class, event.amount) == (Stage::Reversal, EventClass::Advice, 0) {
            return Ok(None);
        }
        (purchase, Deed::Apply(event))
    };
    let may_be_less = matches!(deed, Deed::Apply(Event { up_to: true, .. }));
    let least_part = if may_be_less { Price::of(message)?.least_part() } else { 0 };
    let annotations = with_reference(message, Annotations { currency, least_part, ..Annotations::default() });
    Ok(Some(Task { card: Some(card), purchase, deed, annotations }))
}

/// The task that shows a person an advice or a reversal which has met `objection`, with as much of it as can be read.
///
/// `garbled` has its bytes unless its fields were all whole. Any field may then hold a part of the card's number, so none is shown.
///
/// Exceptions that look alike are taken for copies, and are resolved as one for good. So two messages must never look alike.
pub(super) fn report_of(message: &Message, objection: Objection, garbled: Option<&[u8]>) -> Option<Task> {
    /// It is kept nowhere, so the hash of a message cannot be searched for the card's number.
    static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let message_type = message.message_type.without_repeat();
    // Whatever the version and the origin.
    let (class, usual_step) = match message_type.0 / 10 % 100 {
        12 => (EventClass::Advice, Step::A01),
        22 => (EventClass::Advice, Step::P01),
        40..50 => (EventClass::Reversal, Step::P01),
        _ => return None,
    };
    let nothing = Message::new(message_type);
    let shown = if garbled.is_some() { &nothing } else { message };
    let named = life_cycle(shown).ok();
    let (purchase, step) = named.unwrap_or((RequestId::default(), usual_step));
    let read = Purpose::of(shown).and_then(|purpose| event(shown, purpose, step)).ok();
    let (amount, currency) = match read {
        Some(_) => (shown.number(Field::AMOUNT).unwrap_or(0), billing_currency(shown).ok().flatten()),
        None => any_amount(shown),
    };
    let is_refund = shown.get(Field::PROCESSING_CODE).is_some_and(|code| code.starts_with(b"20"));
    let lacks_only_its_id = named.is_none() && read.is_some() && currency.is_some();
    let trace = shown.number(Field::TRACE).map(|trace| format!(" with trace number {trace:06}")).ok();
    let time = shown.number(Field::SENT_AT).ok().filter(|_| named.is_none());
    let details = details(shown).filter(|_| named.is_none() && time.unwrap_or(0) == 0);
    let time = time.map(|time| format!(", sent at {time:010}"));
    // A reversal's event has neither its amount nor a digest of its terminal, and its ID would have stood for those.
    let origin = read.filter(|it| it.class == EventClass::Reversal && named.is_none());
    let origin = origin.map(|_| format!(", of {amount}, from {:016x}", digest(shown)));
    let name = String::from_iter([trace, details.or(time), origin].into_iter().flatten());
    let digest = garbled.map_or_else(|| digest(shown), |bytes| SECRET.hash_one(bytes));
    let exception = Exception {
        event: read.unwrap_or(Event { is_refund, digest, ..Event::new(step, class, amount.cast_signed()) }),
        reason: if lacks_only_its_id { Outcome::NO_PURCHASE_ID } else { Outcome::UNREADABLE },
        card: None,
        note: format!("{:04}{name}: {objection}", message_type.0),
    };
    let annotations = with_reference(shown, Annotations { currency, ..Annotations::default() });
    Some(Task { card: card(message).ok(), purchase, deed: Deed::Report(exception), annotations })
}

/// What tells a message that has neither an ID nor a time of sending from another with its trace number: the local time and date,
/// the retrieval number, the approval code and the original's data.
fn details(message: &Message) -> Option<String> {
    let fields = [12, 13, 37, 38, 90].map(|field| message.get(Field(field)).unwrap_or_default().trim_ascii());
    fields
        .iter()
        .any(|it| !it.is_empty())
        .then(|| format!(", details {:012x}", Event::digest_of(&fields) >> 16))
}

/// Field 62: the purchase's ID in 32 hexadecimal digits, and the step.
fn life_cycle(message: &Message) -> Result<(RequestId, Step), Flaw> {
    let value = message.get(Field::LIFE_CYCLE).ok_or(Flaw::Missing(Field::LIFE_CYCLE))?;
    let read = || {
        let ((digits, step), mut id) = (value.split_at_checked(32)?, [0; 16]);
        hex::decode_to_slice(digits, &mut id).ok()?;
        let id = RequestId(u128::from_be_bytes(id)).if_given()?;
        Some((id, str::from_utf8(step).ok()?.parse().ok()?))
    };
    read().ok_or(Flaw::NoLifeCycle)
}

/// Whether field 62 has anything in the place of the ID, sound or not. A network that has none may fill it with zeros or blanks.
fn has_an_id(message: &Message) -> bool {
    message.get(Field::LIFE_CYCLE).unwrap_or_default().iter().take(32).any(|byte| !b"0 ".contains(byte))
}

fn event(message: &Message, purpose: Purpose, step: Step) -> Result<Event, Objection> {
    let is_refund = purpose.transaction == Transaction::Refund;
    let class = if purpose.is_advice { EventClass::Advice } else { EventClass::Request };
    let event = Event { is_refund, digest: digest(message), ..Event::new(step, class, 0) };
    match (purpose.stage, step.is_presentment()) {
        (Stage::Reversal, _) => return reversal(message, event),
        (Stage::Authorization, true) => return Err(Objection::Field(Field::LIFE_CYCLE, "not an A step")),
        (Stage::Financial, false) => return Err(Objection::Field(Field::LIFE_CYCLE, "not a P step")),
        // Whatever amount it names, and some networks name 0.
        _ if is_declined(message)? => return Ok(event),
        (Stage::Authorization, _) if purpose.is_advice && message.number(Field::AMOUNT) == Ok(0) => {
            return refuse_fees(message).map(|()| event);
        }
        _ => {}
    }
    let (amount, fee) = Price::of(message)?.with_fees(is_refund)?;
    // A part of a payment with a fee might not even cover the fee, so that is approved in full or not at all.
    let up_to = is_partial(message) && !purpose.is_advice && !is_refund && fee == 0;
    Ok(Event { amount, fee, up_to, ..event }.ending_hold_unless(is_partial(message)))
}

/// `advice` is an advice or a request of nothing, with the message's step, direction and digest.
fn reversal(message: &Message, advice: Event) -> Result<Event, Objection> {
    let reversal = Event { class: EventClass::Reversal, digest: 0, ..advice };
    let Some(replacement) = Replacement::of(message)? else { return Ok(reversal) };
    let (before, after) = Price::of(message)?.replaced_by(replacement)?;
    match advice.step {
        step if step.is_presentment() => Ok(Event { amount: after, ..reversal }),
        Step::A01 => Err(Objection::Field(Field::LIFE_CYCLE, "not a new step")),
        // As a step of its own, it leaves the same hold whether it comes before an increment or after it.
        _ => Ok(Event { class: EventClass::Advice, amount: after - before, ..advice }),
    }
}

/// Tells a repeat from another message that has been given the same purchase and step.
fn digest(message: &Message) -> u64 {
    let text = |field| message.get(field).unwrap_or_default().trim_ascii();
    let acquirer = message.number(Field::ACQUIRER).unwrap_or(0).to_le_bytes();
    Event::digest_of(&[text(Field::TRACE), &acquirer, text(Field::TERMINAL), text(Field::MERCHANT)])
}

fn is_verification(message: &Message, purpose: Purpose) -> Result<bool, Objection> {
    let amount = message.get(Field::AMOUNT).map(number);
    if message.get(Field::CONDITION) == Some(VERIFICATION) {
        return if matches!(amount, None | Some(Some(0))) {
            Ok(true)
        } else {
            Err(Objection::Amount(Field::AMOUNT))
        };
    }
    let is_for_a_hold = (purpose.stage, purpose.transaction) == (Stage::Authorization, Transaction::Debit);
    // The advice of a decline may have an amount of 0 too, and so may that of a pump which sold nothing. Each undoes its request.
    let is_of_a_verification = match message.get(Field::RESPONSE_CODE) {
        Some(b"85") => true,
        _ => !has_an_id(message) && matches!(is_declined(message), Ok(false)),
    };
    Ok(is_for_a_hold && amount == Some(Some(0)) && (!purpose.is_advice || is_of_a_verification))
}

/// What the network decided. A request has no field 39, and an advice without one tells of an approval.
fn is_declined(message: &Message) -> Result<bool, Objection> {
    let unsupported = Err(Objection::Field(Field::RESPONSE_CODE, "unsupported"));
    match message.get(Field::RESPONSE_CODE) {
        // In full, with identification, in part, for a VIP, and by the card's chip.
        None | Some(b"00" | b"08" | b"10" | b"11" | b"Y1" | b"Y3") => Ok(false),
        // These are neither a plain approval nor a decline.
        Some(b"09" | b"16" | b"32" | b"85" | b"87") => unsupported,
        Some([b'0'..=b'9', b'0'..=b'9'] | b"Z1" | b"Z3") => Ok(true),
        Some(_) => unsupported,
    }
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
fn with_reference(message: &Message, terms: Annotations) -> EncodedAnnotations {
    let text = |field| {
        let text = message.get(field).filter(|text| text.iter().all(|byte| (b' '..=b'~').contains(byte)));
        text.and_then(|text| str::from_utf8(text.trim_ascii()).ok()).unwrap_or_default()
    };
    let name = String::from_utf8_lossy(message.get(Field::MERCHANT_NAME).unwrap_or_default());
    EncodedAnnotations::new(&Annotations {
        retrieval_number: text(Field::RETRIEVAL_NUMBER),
        merchant: text(Field::MERCHANT),
        merchant_name: &Annotations::fitted_name(&name),
        category: message.number(Field::CATEGORY).ok().map(|category| category as u16),
        ..terms
    })
}
