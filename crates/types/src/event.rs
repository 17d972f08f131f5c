//! One message or clearing row of a purchase. The request that carries it has the purchase's ID.
//!
//! The request's amount is the event's, as an `i64`, and its payload is `step u8 | flags u8 | fee i64 | digest u64`. The flags have
//! the class in their two lowest bits, and then one bit each for a refund, a final event and a request that may be approved in part.
//! The [former digest](crate::Fact::former_digest) of a row without a step may follow, or else a `u64` of 0 and a row's
//! [padded digest](Event::padded_in). Any row's [tag](Event::tag_in) comes last.

use std::fmt;
use std::str::FromStr;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{AccountId, Kind, Malformed, Outcome, Reader, Request, RequestId, RulesVersion};

/// One authorization or one presentment of a purchase, written `A01` to `A99` or `P01` to `P99`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Step(u8);

/// What is added to a presentment's number.
const PRESENTMENTS: u8 = 100;

impl Step {
    /// The first authorization.
    pub const A01: Self = Self(1);
    /// The first presentment.
    pub const P01: Self = Self(PRESENTMENTS + 1);
    /// That of a row which an earlier release has taken without a step, so that only its [digest](Part) tells it from its hold's other
    /// rows. It is written `P00`, but is not parsed.
    pub const UNNUMBERED: Self = Self(PRESENTMENTS);

    /// `None` unless the number is from 1 to 99.
    pub fn authorization(number: u8) -> Option<Self> {
        (1..PRESENTMENTS).contains(&number).then_some(Self(number))
    }

    /// `None` unless the number is from 1 to 99.
    pub fn presentment(number: u8) -> Option<Self> {
        Self::authorization(number).map(|step| Self(step.0 + PRESENTMENTS))
    }

    /// Whether it posts money. An authorization only holds it.
    pub fn is_presentment(self) -> bool {
        self.0 >= PRESENTMENTS
    }

    /// An authorization's number, or a presentment's plus 100.
    pub fn code(self) -> u8 {
        self.0
    }

    /// The step with this [code](Self::code).
    pub fn from_code(code: u8) -> Option<Self> {
        (1..2 * PRESENTMENTS).contains(&code).then_some(Self(code))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:02}", if self.is_presentment() { 'P' } else { 'A' }, self.0 % PRESENTMENTS)
    }
}

impl fmt::Debug for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Step {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        const WRONG: Malformed = Malformed("a step is A01 to A99, or P01 to P99");
        let &[letter, tens @ b'0'..=b'9', ones @ b'0'..=b'9'] = text.as_bytes() else { return Err(WRONG) };
        let number = (tens - b'0') * 10 + (ones - b'0');
        match letter {
            b'A' => Self::authorization(number).ok_or(WRONG),
            b'P' => Self::presentment(number).ok_or(WRONG),
            _ => Err(WRONG),
        }
    }
}

/// What an event says about its step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum EventClass {
    /// It asks for an amount, and may be declined.
    Request,
    /// It tells what the network has decided.
    Advice,
    /// It takes the step back, in full or in part.
    Reversal,
    /// It tells what the network has paid.
    Row,
}

impl EventClass {
    /// In the order of their numbers.
    pub const ALL: [Self; 4] = [Self::Request, Self::Advice, Self::Reversal, Self::Row];

    /// The documented name.
    pub fn name(self) -> &'static str {
        ["request", "advice", "reversal", "row"][self as usize]
    }
}

impl FromStr for EventClass {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let class = Self::ALL.into_iter().find(|class| class.name() == text);
        class.ok_or(Malformed("a class is request, advice, reversal or row"))
    }
}

/// One message or row. Its currency is among the request's [annotations](crate::Annotations).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Event {
    /// The step that it is about.
    pub step: Step,
    /// What it says about that.
    pub class: EventClass,
    /// Whether the cardholder gets the money.
    pub is_refund: bool,
    /// What the cardholder pays or gets, with the fee. A declined advice has 0, and an advice that lowers a hold has less.
    ///
    /// A reversal has what is to stand without the fee. Unless that is 0, the step's fee stands too.
    pub amount: i64,
    /// The part of the amount that is a fee. It is negative if the amount is that much less.
    pub fee: i64,
    /// Whether no presentment follows this advice or row, so that the hold ends.
    pub is_final: bool,
    /// Whether less than this request's amount will do.
    pub up_to: bool,
    /// Stands for whatever else a repeat must repeat, which for a row is its reference. A reversal has 0.
    pub digest: u64,
}

const CLASS_BITS: u8 = 0b11;
const IS_REFUND: u8 = 1 << 2;
const IS_FINAL: u8 = 1 << 3;
const UP_TO: u8 = 1 << 4;

impl Event {
    /// The length of its request's payload.
    pub const BYTES: usize = 18;

    /// One of a purchase, with no fee and no digest.
    pub fn new(step: Step, class: EventClass, amount: i64) -> Self {
        Self { step, class, is_refund: false, amount, fee: 0, is_final: false, up_to: false, digest: 0 }
    }

    /// A digest of these fields of a message or row.
    pub fn digest_of(fields: &[&[u8]]) -> u64 {
        fields.iter().fold(0, |seed, field| xxh3_64_with_seed(field, seed))
    }

    /// The same with the digest of `text`, or with none if that is empty. Leading zeros do not count, as spreadsheets drop them.
    /// Nor does the padding of a row's reference, which a file's reader removes.
    pub fn digesting(self, text: &str) -> Self {
        self.digesting_with_padding(if self.class == EventClass::Row { text.trim() } else { text })
    }

    fn digesting_with_padding(self, text: &str) -> Self {
        Self {
            digest: if text.is_empty() {
                0
            } else {
                Self::digest_of(&[text.trim_start_matches('0').as_bytes()])
            },
            ..self
        }
    }

    /// The same, and final if it tells that a presentment has been paid, unless `more_follow`.
    pub fn ending_hold_unless(self, more_follow: bool) -> Self {
        let is_paid = self.class == EventClass::Row || (self.class == EventClass::Advice && self.amount > 0);
        Self { is_final: self.step.is_presentment() && is_paid && !more_follow, ..self }
    }

    /// Says why it makes no sense, if it does not.
    pub fn check(&self) -> Result<(), &'static str> {
        use EventClass::{Advice, Request, Reversal, Row};
        let &Self { step, class, amount, fee, is_final, up_to, digest, .. } = self;
        let may_be_final = step.is_presentment() && matches!(class, Advice | Row);
        let faults = [
            (class == Request && amount <= 0, "a request's amount must be above 0"),
            (amount < 0 && (class != Advice || step.is_presentment()), "only a hold's advice may be below 0"),
            (class == Row && !step.is_presentment(), "a row's step must be P01 to P99"),
            (class != Row && step == Step::UNNUMBERED, "only a row may have no step"),
            (class == Reversal && (fee, digest) != (0, 0), "a reversal has no fee and no digest"),
            (is_final && !may_be_final, "only a presentment's advice or row may be final"),
            (up_to && (class != Request || fee != 0), "only a request with no fee may be approved in part"),
        ];
        faults.into_iter().find(|&(applies, _)| applies).map_or(Ok(()), |(_, why)| Err(why))
    }

    /// Whether it leaves nothing of its step. It names no amount, and so needs no currency.
    pub fn is_full_reversal(&self) -> bool {
        self.class == EventClass::Reversal && self.amount == 0
    }

    /// Whether it is invalid without a currency. The row of a plain hold need name none, as the hold need not.
    pub fn needs_currency(&self) -> bool {
        self.class != EventClass::Row && !self.is_full_reversal()
    }

    /// Whether only an issuer may send it: a row, or anything about a refund's credit.
    pub fn needs_an_issuer(&self) -> bool {
        self.class == EventClass::Row || (self.is_refund && self.step.is_presentment())
    }

    /// The kind by which a role is asked about a request of `kind` with this event.
    pub fn kind_to_permit(&self, kind: Kind) -> Kind {
        if self.needs_an_issuer() { Kind(kind.0 | Kind::LATE) } else { kind }
    }

    /// Whether the ledger writes an [exception](crate::Exception) when it gives this event that outcome.
    pub fn is_exception(&self, outcome: Outcome) -> bool {
        let is_for_good = (Outcome::OTHER_CURRENCY..=Outcome::OUT_OF_RANGE).contains(&outcome);
        is_for_good
            || matches!(outcome, Outcome::ID_CONFLICT | Outcome::NO_SUCH_HOLD)
            || (outcome == Outcome::NO_CURRENCY && self.class != EventClass::Request)
    }

    /// The request that carries it, whose payload is kept in `buffer`.
    pub fn request<'a>(
        &self,
        account: AccountId,
        purchase: RequestId,
        buffer: &'a mut [u8; Self::BYTES],
    ) -> Request<'a> {
        *buffer = self.payload();
        Request {
            kind: Kind::EVENT,
            id: purchase,
            account,
            amount: self.amount.cast_unsigned(),
            payload: buffer,
        }
    }

    /// The request that carries it with [the digest](Self::digesting) of `text`, and with any [padded one](Self::padded_in).
    pub fn request_digesting<'a>(
        &self,
        text: &str,
        account: AccountId,
        purchase: RequestId,
        buffer: &'a mut Vec<u8>,
    ) -> Request<'a> {
        let (event, padded) = (self.digesting(text), self.digesting_with_padding(text));
        *buffer = event.payload().into();
        if padded != event {
            buffer.extend([0, padded.digest].map(u64::to_le_bytes).as_flattened());
        }
        Request {
            kind: Kind::EVENT,
            id: purchase,
            account,
            amount: self.amount.cast_unsigned(),
            payload: buffer,
        }
    }

    /// The row of a request without annotations as release 0.4 has stored it, if its reference is padded. That release's digest
    /// covered the padding, and only the sender has the text from which to make it.
    pub fn padded_in(request: &Request) -> Option<Self> {
        let digest = padded_digest(request.payload.get(Self::BYTES..)?)?;
        Some(Self { digest, ..Self::parse(request)? })
    }

    /// The event that a request without annotations carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        let (&payload, rest) = request.payload.split_first_chunk().filter(|_| request.kind == Kind::EVENT)?;
        let event = Self::from_payload(request.amount.cast_signed(), payload).ok()?;
        let (former_digests, tag) = rest.as_chunks::<{ size_of::<u64>() }>();
        let is_padded = event.class == EventClass::Row && padded_digest(rest).is_some();
        let is_whole = (is_padded || former_digests.len() <= usize::from(event.may_lack_its_step()))
            && (tag.is_empty() || (tag.len() == size_of::<u32>() && event.class == EventClass::Row));
        (is_whole && event.check().is_ok()).then_some(event)
    }

    /// The number with which the sender of a row has ended its payload, or 0. It is no part of the event. A repeat gets the first
    /// answer, so only [the tag in that](Applied::approved) tells one of several senders that its own request was the first.
    pub fn tag_in(request: &Request) -> u32 {
        let rest = request.payload.get(Self::BYTES..).unwrap_or_default();
        rest.as_chunks::<{ size_of::<u64>() }>().1.try_into().map_or(0, u32::from_le_bytes)
    }

    /// All of it but the amount.
    pub fn payload(&self) -> [u8; Self::BYTES] {
        let flags = self.class as u8
            | (IS_REFUND * u8::from(self.is_refund))
            | (IS_FINAL * u8::from(self.is_final))
            | (UP_TO * u8::from(self.up_to));
        let mut bytes = [0; Self::BYTES];
        bytes[..2].copy_from_slice(&[self.step.0, flags]);
        bytes[2..10].copy_from_slice(&self.fee.to_le_bytes());
        bytes[10..].copy_from_slice(&self.digest.to_le_bytes());
        bytes
    }

    /// Undoes [`Self::payload`]. The event may still fail its [check](Self::check).
    pub fn from_payload(amount: i64, payload: [u8; Self::BYTES]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(&payload);
        let [step, flags] = reader.array()?;
        let step = Step::from_code(step).filter(|_| flags < UP_TO << 1);
        Ok(Self {
            step: step.ok_or(Malformed("an event's step or flags are unknown"))?,
            class: EventClass::ALL[usize::from(flags & CLASS_BITS)],
            is_refund: flags & IS_REFUND != 0,
            amount,
            fee: reader.i64()?,
            is_final: flags & IS_FINAL != 0,
            up_to: flags & UP_TO != 0,
            digest: reader.u64()?,
        })
    }

    /// Appends `amount i64 | payload`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.amount.to_le_bytes());
        out.extend(self.payload());
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Self::from_payload(reader.i64()?, reader.array()?)
    }
}

impl<'a> Request<'a> {
    /// The same without a [padded digest](Event::padded_in) if these `rules` take none, so that the row is decided as their release
    /// decides it. Its payload is then kept in `buffer`.
    #[inline]
    pub fn without_padding_under(self, rules: RulesVersion, buffer: &'a mut Vec<u8>) -> Self {
        if rules >= RulesVersion::RELEASE_0_6 || self.kind.base() != Kind::EVENT {
            return self;
        }
        let Some(row) = self.unwrapped().map(|it| it.request).filter(|it| Event::padded_in(it).is_some())
        else {
            return self;
        };
        let (event, rest) = self.payload.split_at(self.payload.len() - row.payload.len() + Event::BYTES);
        *buffer = [event, &rest[2 * size_of::<u64>()..]].concat();
        Self { payload: buffer, ..self }
    }
}

/// `rest` is what follows the event in its payload.
fn padded_digest(rest: &[u8]) -> Option<u64> {
    let &[[0, 0, 0, 0, 0, 0, 0, 0], digest] = rest.as_chunks().0 else { return None };
    Some(u64::from_le_bytes(digest))
}

impl RequestId {
    /// The life-cycle ID of a message or a row, unless it has no time. A network that has no ID fills the field with zeros.
    pub fn if_given(self) -> Option<Self> {
        (self.millis() > 0).then_some(self)
    }
}

/// The digest that a row without a step has before rules 9. All that shows two equal shipments of a hold to be two is that one file has both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Stands for all its file's rows that have no step, and have its hold and amount. The digest keeps the lowest 39 bits.
    pub group: u64,
    /// Whether its file also has a final row with its hold and amount.
    pub has_final: bool,
    /// Which of its group it is, below [`Self::MOST`].
    pub ordinal: u32,
}

const ORDINAL_BITS: u32 = 24;

impl Part {
    /// How many a group can have.
    pub const MOST: u32 = 1 << ORDINAL_BITS;

    /// `None` if the event has a step.
    pub fn of(event: &Event) -> Option<Self> {
        (event.step == Step::UNNUMBERED).then_some(Self {
            group: event.digest >> (ORDINAL_BITS + 1),
            has_final: event.digest >> ORDINAL_BITS & 1 == 1,
            ordinal: event.digest as u32 % Self::MOST,
        })
    }

    /// Its fields, from the highest bits down.
    pub fn digest(self) -> u64 {
        (self.group << 1 | u64::from(self.has_final)) << ORDINAL_BITS | u64::from(self.ordinal % Self::MOST)
    }
}

/// The payload of an `ok` to an event: `approved u64`, and three `i64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// What was approved of a request. A row has its [tag](Event::tag_in) if it was applied with that. Any other event has 0.
    pub approved: u64,
    /// What it added to the posted balance.
    pub posted_change: i64,
    /// What it added to the money that is held. A pending refund holds none.
    pub held_change: i64,
    /// What it added to the arrears.
    pub arrears_change: i64,
}

impl Applied {
    /// The length of its encoding.
    pub const BYTES: usize = 32;

    /// The payload.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let words = [self.approved.cast_signed(), self.posted_change, self.held_change, self.arrears_change];
        words.map(i64::to_le_bytes).as_flattened().try_into().expect("four words")
    }

    /// Reads an answer's whole payload.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (&[approved, posted, held, arrears], []) = payload.as_chunks() else { return None };
        let [posted_change, held_change, arrears_change] = [posted, held, arrears].map(i64::from_le_bytes);
        Some(Self { approved: u64::from_le_bytes(approved), posted_change, held_change, arrears_change })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rows_reference_is_the_same_with_and_without_padding() {
        let digest = |text| Event::new(Step::P01, EventClass::Row, 7).digesting(text).digest;
        assert_eq!([digest(" 0741 "), digest("  ")], [digest("741"), 0]);
    }

    #[test]
    fn only_a_padded_row_brings_a_second_digest_and_only_rules_11_take_that() {
        let sent = |class, text| {
            let (event, buffer) = (Event::new(Step::P01, class, 7), &mut Vec::new());
            let request = event.request_digesting(text, AccountId(1), RequestId(2), buffer);
            assert_eq!(Event::parse(&request), Some(event.digesting(text)));
            let rules = [RulesVersion::RELEASE_0_5, RulesVersion::RELEASE_0_6];
            (Event::padded_in(&request).map(|it| it.digest), rules.map(|it| request.is_valid_under(it)))
        };
        assert_eq!(sent(EventClass::Row, "0741 "), (Some(Event::digest_of(&[b"741 "])), [false, true]));
        assert_eq!(sent(EventClass::Row, "0741"), (None, [true, true]));
        assert_eq!(sent(EventClass::Advice, "0741 ").0, None);
    }

    #[test]
    fn a_padded_row_is_passed_on_as_release_0_5_sends_it_until_rules_11_are_in_use() {
        let (row, names) = (Event::new(Step::P01, EventClass::Row, 7), (AccountId(1), RequestId::new(1, 2)));
        let annotations = crate::Annotations { merchant: "CAFE", ..crate::Annotations::default() };
        let [first, second, third, fourth, fifth] = &mut [const { Vec::new() }; 5];
        let padded = row.request_digesting("74 ", names.0, names.1, first).annotate(&annotations, second);
        let plain = row.request_digesting("74", names.0, names.1, third).annotate(&annotations, fourth);
        assert_eq!(padded.without_padding_under(RulesVersion::RELEASE_0_5, fifth), plain);
        assert_eq!(padded.without_padding_under(RulesVersion::RELEASE_0_6, fifth), padded);
    }

    #[test]
    fn a_step_is_a_letter_and_two_digits_from_01() {
        for text in ["A01", "A99", "P01", "P99"] {
            assert_eq!(text.parse::<Step>().unwrap().to_string(), text);
        }
        for text in ["", "A00", "P00", "A1", "A001", "a01", "B01", "P+1", "É1"] {
            assert!(text.parse::<Step>().is_err(), "{text}");
        }
    }

    #[test]
    fn an_event_survives_its_request_unless_it_makes_no_sense() {
        let parse = |event: Event| Event::parse(&event.request(AccountId(1), RequestId(2), &mut [0; _]));
        let advice =
            Event { is_refund: true, fee: -3, digest: 9, ..Event::new(Step::A01, EventClass::Advice, -4) };
        assert_eq!(parse(advice), Some(advice));
        let senseless = [
            Event { step: Step::P01, ..advice },
            Event { is_final: true, ..advice },
            Event { up_to: true, ..advice },
            Event { class: EventClass::Row, amount: 4, ..advice },
            Event { class: EventClass::Request, amount: 0, ..advice },
            Event { class: EventClass::Reversal, amount: 0, ..advice },
        ];
        assert_eq!(senseless.map(parse), [None; 6]);
    }
}
