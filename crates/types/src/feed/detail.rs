//! What a change of a purchase or a transfer says besides its money.

use crate::{AccountId, Event, Exception, Malformed, Reader, Resolution, Slot};

/// `form u8`, counted from 1, and then its fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Detail {
    /// With the change's cap day, this is a [`Fact`](crate::Fact).
    Event {
        /// The event.
        event: Event,
        /// What was approved of a request.
        approved: u64,
        /// That of a row without a step, or 0.
        former_digest: u64,
        /// What it added to the day's count against the daily cap.
        counted: i64,
    },
    /// An event that was not applied.
    Exception(Exception),
    /// What a person has chosen for one of those. That need not have been done.
    Resolution(Resolution),
    /// The choice that the shard of its account has carried out, and holds to.
    Resolved(Resolution),
    /// A step of a transfer.
    Transfer {
        /// The payee, or on the payee's side the payer.
        counterparty: AccountId,
        /// The slot in which the payer's shard has decided it.
        debited: Slot,
    },
}

impl Detail {
    /// Appends it to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Event { event, approved, former_digest, counted } => {
                out.push(1);
                crate::Fact { event, approved, former_digest, cap_day: 0, counted }.encode(out);
            }
            Self::Exception(ref exception) => {
                out.push(2);
                exception.encode(out);
            }
            Self::Resolution(resolution) => {
                out.push(3);
                resolution.encode(out);
            }
            Self::Transfer { counterparty, debited } => {
                out.push(5);
                out.extend([counterparty.0, debited.0].map(u64::to_le_bytes).as_flattened());
            }
            Self::Resolved(resolution) => {
                out.push(4);
                resolution.encode(out);
            }
        }
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        match reader.u8()? {
            1 => crate::Fact::decode(reader).map(|fact| Self::Event {
                event: fact.event,
                approved: fact.approved,
                former_digest: fact.former_digest,
                counted: fact.counted,
            }),
            2 => Exception::decode(reader).map(Self::Exception),
            3 => Resolution::decode(reader).map(Self::Resolution),
            4 => Resolution::decode(reader).map(Self::Resolved),
            5 => Ok(Self::Transfer { counterparty: AccountId(reader.u64()?), debited: Slot(reader.u64()?) }),
            _ => Err(Malformed("a change's detail is unknown")),
        }
    }
}
