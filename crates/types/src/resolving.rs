//! The one command that resolves an exception: Rule 8 of purchases.
//!
//! It goes to the shard of the exception's account, which checks it, moves the money and keeps the choice together, or does nothing.
//! From then on that shard answers the event `resolved`, whoever sends it. An archive only brings records, as for a [late](Late) request.

use crate::{
    AccountId, Choice, Event, Exception, Instruction, Kind, Late, Malformed, Reader, Request, RequestId,
    Resolution, Step,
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
    /// Only tell which choice stands, if any.
    Read,
}

/// `mode u8 | resolution | purchase u128 | event | note's digest u64 | own record | remedy's record`. A record is 0, or 1 and a [`Late`].
///
/// The exception's currency and reference are among the request's annotations. The command can be repeated under any ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resolving {
    /// How much it asks for.
    pub mode: ResolvingMode,
    /// The choice. The key only names it in the feed.
    pub resolution: Resolution,
    /// The ID under which the event was sent, or 0.
    pub purchase: RequestId,
    /// The event, as it was sent.
    pub event: Event,
    /// The exception's [note](Exception::note_digest). One that has a note was never sent as an event.
    pub note: u64,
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
        let (event, note) = (exception.event, exception.note_digest());
        Self { mode, resolution, purchase, event, note, own_record: None, remedys_record: None }
    }

    /// The choice to apply the event just as it was sent.
    pub fn own_choice(&self) -> Choice {
        Choice::Purchase(self.purchase, self.event.step)
    }

    /// The request that carries it, whose payload is kept in `buffer`.
    pub fn request<'a>(&self, account: AccountId, id: RequestId, buffer: &'a mut Vec<u8>) -> Request<'a> {
        buffer.clear();
        buffer.push(self.mode as u8);
        self.resolution.encode(buffer);
        buffer.extend(self.purchase.0.to_le_bytes());
        self.event.encode(buffer);
        buffer.extend(self.note.to_le_bytes());
        for record in [&self.own_record, &self.remedys_record] {
            buffer.push(record.is_some().into());
            record.iter().for_each(|late| late.encode(buffer));
        }
        Request { kind: Kind::RESOLVE_EVENT, id, account, amount: 0, payload: buffer }
    }

    /// The command that a request without annotations carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        crate::exception::whole_payload(request, Kind::RESOLVE_EVENT, Self::decode)
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        use ResolvingMode::{Apply, Keep, Read, Vouch};
        const WRONG: Malformed = Malformed("a resolution's command makes no sense");
        let record = |reader: &mut Reader| match reader.u8()? {
            0 => Ok(None),
            1 => Late::decode(reader).map(Some),
            _ => Err(WRONG),
        };
        Ok(Self {
            mode: *[Apply, Vouch, Keep, Read].get(usize::from(reader.u8()?)).ok_or(WRONG)?,
            resolution: Resolution::decode(reader)?,
            purchase: RequestId(reader.u128()?),
            event: Event::decode(reader)?,
            note: reader.u64()?,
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
        // The digest of a row without a step only stands in for that.
        let digest = if event.step == Step::UNNUMBERED && step != event.step { 0 } else { event.digest };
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
