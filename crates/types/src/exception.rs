//! An event that could not be applied, and what a person has chosen to do with it.
//!
//! An exception moves no money and takes no memory: it is only a record in the feed, and each copy of the event leaves another.
//! A resolution is kept for good, so that two people cannot choose differently.

use std::fmt;
use std::str::FromStr;

use xxhash_rust::xxh3::xxh3_64;

use crate::{AccountId, CardId, Currency, Event, Kind, Malformed, Outcome, Reader, Request, RequestId, Step};

/// `event | reason u8 | card u128, or 0 | note's length u8 | note`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exception {
    /// As much of the message or row as could be read.
    pub event: Event,
    /// Why it was not applied.
    pub reason: Outcome,
    /// Its card, if that has led to no account.
    pub card: Option<CardId>,
    /// What else a person needs to know, in printable ASCII. It must never have a card's number.
    pub note: String,
}

impl Exception {
    /// The longest note.
    pub const MAX_NOTE_BYTES: usize = 120;

    /// One with no card and no note.
    pub fn new(event: Event, reason: Outcome) -> Self {
        Self { event, reason, card: None, note: String::new() }
    }

    /// The request with which a sender records it, whose payload is kept in `buffer`. An unknown account or purchase is 0.
    pub fn request<'a>(
        &self,
        account: AccountId,
        purchase: RequestId,
        buffer: &'a mut Vec<u8>,
    ) -> Request<'a> {
        buffer.clear();
        self.encode(buffer);
        Request { kind: Kind::EXCEPTION, id: purchase, account, amount: 0, payload: buffer }
    }

    /// The exception that a request without annotations carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        // The archive keeps the reason by its name.
        whole_payload(request, Kind::EXCEPTION, Self::decode).filter(|it| it.reason.name().is_some())
    }

    /// Whether only an issuer may record it. An operator may apply what an exception says, so it takes the permission of its event,
    /// unless all that it claims is that its sender lacked that permission.
    pub fn needs_an_issuer(&self) -> bool {
        self.event.needs_an_issuer() && self.reason != Outcome::FORBIDDEN
    }

    /// Stands for its note. It is 0 if there is none.
    pub fn note_digest(&self) -> u64 {
        if self.note.is_empty() { 0 } else { xxh3_64(self.note.as_bytes()) | 1 }
    }

    /// Stands for its card. It is 0 if there is none.
    pub fn card_digest(&self) -> u64 {
        self.card.map_or(0, |card| card.check() | 1)
    }

    /// What all its copies have in common, whatever their reasons.
    pub fn key(&self, account: AccountId, purchase: RequestId, currency: Option<Currency>) -> ExceptionKey {
        let mut bytes = Vec::from(account.0.to_le_bytes());
        bytes.extend(purchase.0.to_le_bytes());
        bytes.extend(currency.map_or(0, Currency::code).to_le_bytes());
        Self { reason: Outcome::UNKNOWN, ..self.clone() }.encode(&mut bytes);
        ExceptionKey(xxh3_64(&bytes))
    }

    /// Appends it to `out`. A note that is too long is written so that it does not decode.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let note = &self.note.as_bytes()[..self.note.len().min(Self::MAX_NOTE_BYTES + 1)];
        self.event.encode(out);
        out.push(self.reason.0);
        out.extend(self.card.map_or(0, |card| card.0).to_le_bytes());
        out.push(note.len() as u8);
        out.extend(note);
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let (event, reason, card) = (Event::decode(reader)?, Outcome(reader.u8()?), reader.u128()?);
        let length = reader.u8()?;
        let note = reader.bytes(length.into())?;
        if note.len() > Self::MAX_NOTE_BYTES || !note.iter().all(|byte| (b' '..=b'~').contains(byte)) {
            return Err(Malformed("an exception's note is too long, or not printable ASCII"));
        }
        let note = note.iter().copied().map(char::from).collect();
        Ok(Self { event, reason, card: (card != 0).then_some(CardId(card)), note })
    }
}

/// Names an exception by its content. It is written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExceptionKey(pub u64);

impl ExceptionKey {
    /// The made-up card whose link is the [digest](Resolution::digest) of the choice that is kept under this key.
    pub fn card(self) -> CardId {
        CardId(u128::from(u64::from_le_bytes(*b"resolved")) << 64 | u128::from(self.0))
    }
}

impl fmt::Display for ExceptionKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ExceptionKey {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let is_whole = text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let key = u64::from_str_radix(text, 16).ok().filter(|_| is_whole);
        key.map(Self).ok_or(Malformed("an exception's key is 16 hexadecimal digits"))
    }
}

/// What is to become of an exception.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// Nothing is to move.
    Dismiss,
    /// It is an event of this purchase and step.
    Purchase(RequestId, Step),
    /// It is a purchase of its own, with this ID.
    New(RequestId),
    /// It is from before the upgrade, and is to be posted against its hold, under this ID.
    Earlier(RequestId),
}

/// `key u64 | choice u8 | purchase u128, or 0 | step u8, or 0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resolution {
    /// The exception.
    pub key: ExceptionKey,
    /// What is to become of it.
    pub choice: Choice,
}

impl Resolution {
    /// The request that carries it, whose payload is kept in `buffer`.
    ///
    /// With no `account`, the ledger keeps it for good, under its key. With one, it is only a copy in the feed of that account's shard,
    /// which the rules before 9 take.
    pub fn request<'a>(
        &self,
        account: Option<AccountId>,
        id: RequestId,
        buffer: &'a mut Vec<u8>,
    ) -> Request<'a> {
        buffer.clear();
        self.encode(buffer);
        let account = account.unwrap_or(AccountId(self.key.0));
        Request { kind: Kind::RESOLVE, id, account, amount: 0, payload: buffer }
    }

    /// What the ledger keeps of it under its key.
    pub fn digest(&self) -> u64 {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        xxh3_64(&bytes)
    }

    /// The resolution that a request without annotations carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        whole_payload(request, Kind::RESOLVE, Self::decode)
    }

    /// The one that stands, if that is the whole payload of the answer to a [`Resolving`](crate::Resolving).
    pub fn in_answer(payload: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(payload);
        Self::decode(&mut reader).ok().filter(|_| reader.is_empty())
    }

    /// Appends it to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.key.0.to_le_bytes());
        self.choice.encode(out);
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { key: ExceptionKey(reader.u64()?), choice: Choice::decode(reader)? })
    }
}

impl Choice {
    /// Appends `choice u8 | purchase u128, or 0 | step u8, or 0`.
    pub fn encode(self, out: &mut Vec<u8>) {
        let (choice, purchase, step) = match self {
            Self::Dismiss => (0, 0, 0),
            Self::Purchase(purchase, step) => (1, purchase.0, step.code()),
            Self::New(purchase) => (2, purchase.0, 0),
            Self::Earlier(posting) => (3, posting.0, 0),
        };
        out.push(choice);
        out.extend(purchase.to_le_bytes());
        out.push(step);
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let choice = match (reader.u8()?, reader.u128()?, reader.u8()?) {
            (0, 0, 0) => Some(Self::Dismiss),
            (1, purchase, step) => {
                Step::from_code(step).map(|step| Self::Purchase(RequestId(purchase), step))
            }
            (2, purchase, 0) => Some(Self::New(RequestId(purchase))),
            (3, posting, 0) => Some(Self::Earlier(RequestId(posting))),
            _ => None,
        };
        choice.ok_or(Malformed("a resolution's choice is unknown"))
    }
}

/// What a request of this kind has as its payload, if it has nothing else and no amount.
pub(crate) fn whole_payload<T>(
    request: &Request,
    kind: Kind,
    decode: fn(&mut Reader) -> Result<T, Malformed>,
) -> Option<T> {
    let mut reader = (request.kind == kind && request.amount == 0).then(|| Reader::new(request.payload))?;
    decode(&mut reader).ok().filter(|_| reader.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EventClass;

    #[test]
    fn a_gateway_may_record_only_what_it_may_send_or_that_it_was_forbidden() {
        let is_for_gateways = |class, reason| {
            let exception = Exception::new(Event::new(Step::P01, class, 5), reason);
            exception.request(AccountId(1), RequestId(2), &mut Vec::new()).kind_to_permit().is_for_gateways()
        };
        assert!(!is_for_gateways(EventClass::Row, Outcome::BEFORE_UPGRADE));
        assert!(is_for_gateways(EventClass::Row, Outcome::FORBIDDEN));
        assert!(is_for_gateways(EventClass::Advice, Outcome::TOO_OLD));
    }
}
