//! The one command that resolves an exception: Rule 8 of purchases.
//!
//! It goes to the shard of the exception's account, which checks it, moves the money and keeps the choice together, or does nothing.
//! From then on that shard answers the event `resolved`, whoever sends it. An archive only brings records, as for a [late](Late) request.
//!
//! On the wire the modes are numbered from 0, in the order of [`ResolvingMode`]. `AskIfBound` and `EndBinding` need version 17, and `LiftFloor` 18. The event is `amount
//! i64 | the event's payload`. The note's digest is its XXH3-64 with the lowest bit set, and the card's is the high half of the
//! unknown card's ID with that bit set. Each is 0 if there is none.
//!
//! A command that moves money has the answer of that event or posting. Any other answer has the choice that stands as its payload,
//! if one does. Its outcome is then `ok`, or `already_resolved` if that is another choice. `already_posted` declines a choice whose
//! step has that very event, and `posted_otherwise` one for an event whose conflict is not known.
//!
//! After [`ResolvingMode::KeepForAll`] the event is an `id_conflict` on every account of the shard. That mode leaves nothing in the
//! feed. The modes about the fence are answered with a [`FenceState`].

use crate::{
    AccountId, Choice, Currency, Event, EventClass, Exception, ExceptionKey, Instruction, Kind, Late,
    Malformed, Outcome, Reader, Request, RequestId, Resolution, RulesVersion, Step,
};

/// How much a [`Resolving`] asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResolvingMode {
    /// Do as chosen, unless the event has been applied or resolved.
    Apply,
    /// The same. If its purchase's record cannot be had, a person's word stands for that.
    Vouch,
    /// Only keep a choice that has been carried out under earlier rules.
    Keep,
    /// Only tell which choice stands, if any. From rules 10 on, the event's dismissal on any card counts.
    Read,
    /// Only tell one of the account's choices. The key is its number, from 0 on. See [`Resolving::in_listing`].
    List,
    /// Only keep the dismissal of an unknown card's event, for every account of the shard. Any of them may have that card.
    KeepForAll,
    /// Only tell whether the shard has been given the choices of release 0.3. See [`FenceState`].
    AskIfBound,
    /// Only tell the shard that it has been. The key is the Unix millisecond from which the archive had them, or 0 if it had all.
    EndBinding,
    /// Only tell a shard that has been given them that the archive has turned out to have all.
    LiftFloor,
}

/// What a shard says of its fence: `is bound u8 | has a floor u8 | choices by key u64`. Under rules 10 it gives only the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FenceState {
    /// Whether it has been given the choices of release 0.3.
    pub is_bound: bool,
    /// Whether it refuses the events of purchases from before the archive's beginning.
    pub has_floor: bool,
    /// How many choices it keeps only as digests, under their exceptions' keys.
    pub choices_by_key: u64,
}

impl FenceState {
    /// Appends what a shard answers under these `rules`.
    pub fn encode(&self, rules: RulesVersion, out: &mut Vec<u8>) {
        out.push(self.is_bound.into());
        if rules >= RulesVersion::RELEASE_0_6 {
            out.push(self.has_floor.into());
            out.extend(self.choices_by_key.to_le_bytes());
        }
    }

    /// `None` if the shard still decides by rules 10.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let reader = &mut Reader::new(payload);
        let (is_bound, has_floor) = (reader.u8().ok()? == 1, reader.u8().ok()? == 1);
        Some(Self { is_bound, has_floor, choices_by_key: reader.u64().ok()? })
    }
}

impl ResolvingMode {
    /// Whether it is about the whole shard, and about no exception.
    pub fn is_about_the_fence(self) -> bool {
        matches!(self, Self::AskIfBound | Self::EndBinding | Self::LiftFloor)
    }

    /// The first rules that know it, if not all that know the command do.
    pub(crate) fn since(self) -> Option<RulesVersion> {
        match self {
            Self::AskIfBound | Self::EndBinding => Some(RulesVersion::RELEASE_0_5),
            Self::LiftFloor => Some(RulesVersion::RELEASE_0_6),
            _ => None,
        }
    }
}

/// `mode u8 | knows of a conflict u8 | resolution | purchase u128 | event | note's digest u64 | card's digest u64 | own record | remedy's record`. A record is 0, or 1 and a [`Late`].
///
/// The exception's currency and reference are among the request's annotations. The command can be repeated under any ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resolving {
    /// How much it asks for.
    pub mode: ResolvingMode,
    /// Whether whoever chose has been told that the event is an `id_conflict`, and so may be a payment that has been dealt with.
    pub knows_conflict: bool,
    /// The choice. The key only names it in the feed.
    pub resolution: Resolution,
    /// The ID under which the event was sent, or 0.
    pub purchase: RequestId,
    /// The event, as it was sent.
    pub event: Event,
    /// The exception's [note](Exception::note_digest). One that has a note was never sent as an event.
    pub note: u64,
    /// The exception's [unknown card](Exception::card_digest). A dismissal is about the event on that card alone.
    pub card: u64,
    /// What an archive has of `purchase`.
    pub own_record: Option<Late>,
    /// What it has under the ID that the choice names.
    pub remedys_record: Option<Late>,
}

impl Resolving {
    /// The command for this exception, without any records.
    pub fn new(
        mode: ResolvingMode,
        resolution: Resolution,
        purchase: RequestId,
        exception: &Exception,
    ) -> Self {
        let (event, note, card) = (exception.event, exception.note_digest(), exception.card_digest());
        let knows_conflict = exception.reason == Outcome::ID_CONFLICT;
        Self {
            mode,
            knows_conflict,
            resolution,
            purchase,
            event,
            note,
            card,
            own_record: None,
            remedys_record: None,
        }
    }

    /// The command that asks an account for the choice with this `number`.
    pub fn list(number: u64) -> Self {
        Self::without_exception(ResolvingMode::List, number)
    }

    /// A command in a `mode` that needs at most a `number`, which stands in the place of the key.
    pub fn without_exception(mode: ResolvingMode, number: u64) -> Self {
        let any = Exception::new(Event::new(Step::P01, EventClass::Row, 0), Outcome::UNKNOWN);
        let resolution = Resolution { key: ExceptionKey(number), choice: Choice::Dismiss };
        Self::new(mode, resolution, RequestId(0), &any)
    }

    /// Reads the answer to a [listing](Self::list): `currency u16, or 0 | command`, or nothing if there is no such choice. With that currency, the
    /// command has another account keep the same choice.
    pub fn in_listing(payload: &[u8]) -> Option<(Option<Currency>, Self)> {
        let reader = &mut Reader::new(payload);
        Some((Currency::new(reader.u16().ok()?), Self::decode(reader).ok()?))
    }

    /// The choice to apply the event just as it was sent.
    pub fn own_choice(&self) -> Choice {
        Choice::Purchase(self.purchase, self.event.step)
    }

    /// The request that carries it, whose payload is kept in `buffer`.
    pub fn request<'a>(&self, account: AccountId, id: RequestId, buffer: &'a mut Vec<u8>) -> Request<'a> {
        buffer.clear();
        self.encode(buffer);
        Request { kind: Kind::RESOLVE_EVENT, id, account, amount: 0, payload: buffer }
    }

    /// Appends it to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.mode as u8, self.knows_conflict.into()]);
        self.resolution.encode(out);
        out.extend(self.purchase.0.to_le_bytes());
        self.event.encode(out);
        out.extend(self.note.to_le_bytes());
        out.extend(self.card.to_le_bytes());
        for record in [&self.own_record, &self.remedys_record] {
            out.push(record.is_some().into());
            record.iter().for_each(|late| late.encode(out));
        }
    }

    /// The command that a request without annotations carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        crate::exception::whole_payload(request, Kind::RESOLVE_EVENT, Self::decode)
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        use ResolvingMode::{Apply, AskIfBound, EndBinding, Keep, KeepForAll, LiftFloor, List, Read, Vouch};
        const WRONG: Malformed = Malformed("a resolution's command makes no sense");
        let record = |reader: &mut Reader| match reader.u8()? {
            0 => Ok(None),
            1 => Late::decode(reader).map(Some),
            _ => Err(WRONG),
        };
        Ok(Self {
            mode: *[Apply, Vouch, Keep, Read, List, KeepForAll, AskIfBound, EndBinding, LiftFloor]
                .get(usize::from(reader.u8()?))
                .ok_or(WRONG)?,
            knows_conflict: *[false, true].get(usize::from(reader.u8()?)).ok_or(WRONG)?,
            resolution: Resolution::decode(reader)?,
            purchase: RequestId(reader.u128()?),
            event: Event::decode(reader)?,
            note: reader.u64()?,
            card: reader.u64()?,
            own_record: record(reader)?,
            remedys_record: record(reader)?,
        })
    }
}

impl Choice {
    /// The *remedy*: the ID under which this choice applies `event`, and as what. `None` if nothing is to move.
    pub fn remedy(self, event: Event) -> Option<(RequestId, Event)> {
        let (id, step) = match self {
            Self::Dismiss => return None,
            Self::Purchase(id, step) => (id, step),
            Self::New(id) | Self::Earlier(id) => (id, Step::P01),
        };
        // Before rules 9, the digest of a row without a step only stands in for that.
        let is_stand_in = event.step == Step::UNNUMBERED && !event.has_a_name();
        let digest = if is_stand_in && step != event.step { 0 } else { event.digest };
        Some((id, Event { step, digest, ..event }))
    }
}

impl Event {
    /// The plain posting that stands for this row, of a purchase from before the upgrade. Such a hold has no record to take the row.
    pub fn as_posting(&self, hold: Option<RequestId>) -> Instruction {
        match self.amount.unsigned_abs() {
            amount if self.is_refund => Instruction::PostRefund { amount, pending: hold },
            amount => Instruction::Post { amount, hold, is_final: self.is_final || hold.is_none() },
        }
    }
}
