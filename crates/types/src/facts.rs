//! All that has been decided about one purchase, as data. The `cards` crate says what money follows from it.
//!
//! The ledger gathers it from its own memory, and the sender of a [late](crate::Late) request from an archive. Both must come to
//! the same, so both take in plain requests through [`Facts::add_plain`].
//!
//! A late request carries it as:
//!
//! ```text
//! record:   purchase u128 | the plain request with that ID: none 0, hold 1, pending refund 2 or other 3 u8
//!           | 1 if a plain request has ended the hold, + 2 if there are over 64 entries u8 | events u8 | captures u8
//!           | each event | each capture
//! event:    step u8 | flags u8 | digest u64 | widths u16 | amount | fee | approved, or a row's former digest | cap day
//!           | what it added to that day's count
//! capture:  what is left of it u64 | refund u8
//! ```
//!
//! Each of an event's last five numbers takes 1 to 8 bytes. `widths` has that count less one, in three bits each, from the lowest. The
//! amount, the fee and the count are zigzag-encoded. A plain authorization or reversal is given as an event of `P01` with the digest
//! 2^64-1, and the authorization with the amount 0.

use std::collections::BTreeMap;

use crate::feed::Change;
use crate::packed::{append, take, unzigzag, zigzag};
use crate::{Event, EventClass, Kind, Malformed, Outcome, Reader, RequestId, Step};

/// An event, and what the ledger decided about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fact {
    /// The event.
    pub event: Event,
    /// What was approved of a request. Any other event has 0.
    pub approved: u64,
    /// The digest that a [named](crate::RowName) row has under the rules before 9. A row that
    /// [only looks named](Self::only_looks_named) has its own. Any other event has 0.
    pub former_digest: u64,
    /// The account's own number for the day whose count against the daily cap it has changed, or 0.
    pub cap_day: u64,
    /// What it added to that count.
    pub counted: i64,
}

/// What a plain request that names the purchase as its hold has posted, and its reversals have left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Capture {
    /// How much.
    pub amount: u64,
    /// Whether it credited.
    pub is_refund: bool,
}

/// The plain request that has a purchase's ID as its own, if that counts as no event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Plain {
    /// It asked for a hold.
    Hold,
    /// It asked for a pending refund.
    PendingRefund,
    /// It has nothing to do with a purchase.
    Other,
}

/// The events under one account and ID, and the plain requests that bear on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Facts {
    /// Sorted, so that equal sets are equal.
    events: Vec<Fact>,
    /// Likewise.
    captures: Vec<Capture>,
    /// The plain request with this ID.
    pub plain: Option<Plain>,
    /// Whether a plain request has ended the hold.
    pub is_closed: bool,
    /// Whether there are more than [`Self::MOST`], so that some are missing here.
    pub has_overflowed: bool,
    /// What reversals have taken back of its captures. It is no part of the [encoding](Self::encode), as an open hold shows that by
    /// itself. A [late request](crate::Late) has it in a field of its own.
    pub given_back: u64,
}

impl Fact {
    /// The digest of the event that a plain request counts as. No sender's event is a repeat of that.
    pub const PLAIN_DIGEST: u64 = u64::MAX;

    /// One that has had nothing approved and nothing counted.
    pub fn of(event: Event) -> Self {
        Self { event, approved: 0, former_digest: 0, cap_day: 0, counted: 0 }
    }

    /// Appends `step u8 | flags u8 | digest u64 | widths u16 | amount, fee, approved, cap day, counted`. Those five are packed.
    /// A row has its former digest in place of what was approved.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let &Self { event, approved, former_digest, cap_day, counted } = self;
        let approved = if event.class == EventClass::Row { former_digest } else { approved };
        out.extend(&event.payload()[..2]);
        out.extend(event.digest.to_le_bytes());
        append([zigzag(event.amount), zigzag(event.fee), approved, cap_day, zigzag(counted)], 0, out);
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut payload = [0; Event::BYTES];
        payload[..2].copy_from_slice(reader.bytes(2)?);
        let (digest, [amount, fee, approved, cap_day, counted]) = (reader.u64()?, take(reader)?);
        let event = Event { fee: unzigzag(fee), digest, ..Event::from_payload(unzigzag(amount), payload)? };
        let (approved, former_digest) =
            if event.class == EventClass::Row { (0, approved) } else { (approved, 0) };
        Ok(Self { event, approved, former_digest, cap_day, counted: unzigzag(counted) })
    }
}

impl Event {
    /// The event that an `authorize`, an `authorize_up_to`, a `reverse` or a `reverse_part` counts as.
    pub fn of_plain(kind: Kind, amount: u64) -> Option<Self> {
        let (class, amount) = match kind {
            Kind::AUTHORIZE | Kind::AUTHORIZE_UP_TO => (EventClass::Request, amount),
            Kind::REVERSE => (EventClass::Reversal, 0),
            Kind::REVERSE_PART => (EventClass::Reversal, amount),
            _ => return None,
        };
        Some(Self { digest: Fact::PLAIN_DIGEST, ..Self::new(Step::P01, class, amount.cast_signed()) })
    }

    /// Whether it stands for a `reverse` or a `reverse_part`.
    pub fn is_plain_reversal(&self) -> bool {
        (self.class, self.digest) == (EventClass::Reversal, Fact::PLAIN_DIGEST)
    }
}

impl Facts {
    /// How many events and captures a purchase may have.
    pub const MOST: usize = 64;

    /// Those of `purchase` among an account's `changes`, which may be in any order and have copies.
    pub fn of(purchase: RequestId, changes: &[Change]) -> Self {
        let by_position = changes.iter().map(|change| (change.position, change)).collect::<BTreeMap<_, _>>();
        let (mut facts, mut posted_by) = (Self::default(), BTreeMap::<RequestId, i128>::new());
        let (mut kinds, mut captured) = (Vec::new(), 0);
        for change in by_position.into_values().filter(|change| change.is_decision()) {
            if change.id != purchase {
                if change.hold == Some(purchase) && change.outcome == Outcome::OK {
                    *posted_by.entry(change.id).or_default() += i128::from(change.posted_change);
                    kinds.push(change.kind);
                    captured += if change.kind.captures() { i128::from(change.amount) } else { 0 };
                }
            } else if let Some(fact) = change.fact() {
                facts.add(fact);
            } else {
                let is_partial = (change.kind, change.outcome) == (Kind::AUTHORIZE_UP_TO, Outcome::OK);
                let amount = if is_partial { change.posted_change } else { change.amount };
                facts.add_plain(change.kind, change.outcome, amount.unsigned_abs(), change.cap_day);
            }
        }
        facts.is_closed |= kinds.into_iter().any(|kind| kind.ends_hold_of(facts.is_refund()));
        let left: i128 = posted_by.values().map(|posted| posted.abs()).sum();
        facts.given_back = (captured - left).clamp(0, u64::MAX.into()) as u64;
        for posted in posted_by.into_values() {
            facts.add_capture(Capture { amount: posted.unsigned_abs() as u64, is_refund: posted > 0 });
        }
        facts
    }

    /// Its events, by step and class.
    pub fn events(&self) -> &[Fact] {
        &self.events
    }

    /// Its captures.
    pub fn captures(&self) -> &[Capture] {
        &self.captures
    }

    /// Whether the cardholder gets the money, if anything has said so yet. A plain reversal says nothing of that.
    pub fn is_refund(&self) -> Option<bool> {
        let of_plain = self.plain.map(|plain| plain == Plain::PendingRefund);
        of_plain.or_else(|| {
            self.events.iter().find(|it| !it.event.is_plain_reversal()).map(|it| it.event.is_refund)
        })
    }

    /// Whether it has an event that no plain request stands for.
    pub fn has_sent_events(&self) -> bool {
        self.events.iter().any(|fact| fact.event.digest != Fact::PLAIN_DIGEST)
    }

    /// Whether there is no room for another event.
    pub fn is_full(&self) -> bool {
        self.has_overflowed || self.events.len() + self.captures.len() >= Self::MOST
    }

    /// Takes in an event, unless it has it.
    pub fn add(&mut self, fact: Fact) {
        if let Err(place) = self.events.binary_search_by_key(&fact.event, |it| it.event) {
            self.events.insert(place, fact);
            self.trim();
        }
    }

    /// Takes in a plain request with the purchase's own ID. For one that was approved in part, `amount` is that part.
    pub fn add_plain(&mut self, kind: Kind, outcome: Outcome, amount: u64, cap_day: u64) {
        match Event::of_plain(kind, amount) {
            Some(event) if event.class == EventClass::Request => {
                let approved = if outcome == Outcome::OK { amount } else { 0 };
                let counted = if cap_day == 0 { 0 } else { approved.cast_signed() };
                // A plain request's amount is compared elsewhere, and is not kept if less was approved.
                self.add(Fact { approved, cap_day, counted, ..Fact::of(Event { amount: 0, ..event }) });
            }
            Some(event) if kind.counts_as_reversal(outcome, cap_day) => {
                // Before rules 9 it left the hold alone, and had no day.
                self.is_closed |= kind == Kind::REVERSE && cap_day != 0;
                self.add(Fact::of(event));
            }
            Some(_) => {}
            None if kind == Kind::AUTHORIZE_REFUND => self.plain = Some(Plain::PendingRefund),
            None if kind.opens_hold() => self.plain = Some(Plain::Hold),
            None => self.plain = Some(Plain::Other),
        }
    }

    /// Takes in a capture, unless nothing is left of it.
    pub fn add_capture(&mut self, capture: Capture) {
        if capture.amount > 0 {
            self.captures.insert(self.captures.partition_point(|it| *it < capture), capture);
            self.trim();
        }
    }

    /// Takes out one capture like this, if it has any.
    pub fn remove_capture(&mut self, capture: Capture) {
        if let Ok(place) = self.captures.binary_search(&capture) {
            self.captures.remove(place);
        }
    }

    /// Captures give way first, since only an event can be repeated.
    fn trim(&mut self) {
        if self.events.len() + self.captures.len() > Self::MOST {
            self.has_overflowed = true;
            if self.captures.pop().is_none() {
                self.events.pop();
            }
        }
    }

    /// Appends `plain u8 | closed + 2 × overflowed u8 | events u8 | captures u8 | each event | each capture`.
    /// A capture is `amount u64 | refund u8`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let flags = u8::from(self.is_closed) | u8::from(self.has_overflowed) << 1;
        let plain = self.plain.map_or(0, |plain| plain as u8 + 1);
        out.extend([plain, flags, self.events.len() as u8, self.captures.len() as u8]);
        self.events.iter().for_each(|fact| fact.encode(out));
        for capture in &self.captures {
            out.extend(capture.amount.to_le_bytes());
            out.push(capture.is_refund.into());
        }
    }

    /// How many events and captures `encode` wrote at the start of `bytes`, without reading them.
    pub fn count_in(bytes: &[u8]) -> usize {
        usize::from(bytes[2]) + usize::from(bytes[3])
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        const WRONG: Malformed = Malformed("a purchase's record makes no sense");
        const PLAIN: [Option<Plain>; 4] =
            [None, Some(Plain::Hold), Some(Plain::PendingRefund), Some(Plain::Other)];
        let [plain, flags @ 0..4, events, captures] = reader.array()? else { return Err(WRONG) };
        if usize::from(events) + usize::from(captures) > Self::MOST {
            return Err(WRONG);
        }
        let plain = *PLAIN.get(usize::from(plain)).ok_or(WRONG)?;
        let mut facts =
            Self { plain, is_closed: flags & 1 != 0, has_overflowed: flags & 2 != 0, ..Self::default() };
        for _ in 0..events {
            facts.add(Fact::decode(reader)?);
        }
        for _ in 0..captures {
            facts.add_capture(Capture { amount: reader.u64()?, is_refund: reader.u8()? != 0 });
        }
        Ok(facts)
    }
}
