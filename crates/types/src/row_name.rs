//! How a clearing row that has no step is told from the other rows of its hold.
//!
//! From rules 9 on, the upper half of its digest is its *name*, and the lower half stands for the rest of its content. It also brings
//! its *former digest*, which is the one that it has under the earlier rules. So a row that those have posted, or that a person has
//! resolved under them, is still known.

use crate::{AccountId, Event, EventClass, Fact, Request, RequestId, Step};

/// What shows a row to be another payment than its neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowName {
    /// It has this reference, and they have others.
    Reference(u32),
    /// It has no reference, but is in one file with them, which this stands for.
    File(u32),
    /// Nothing does.
    None,
}

/// Set in the digest of a row that has no reference.
const HAS_NO_REFERENCE: u64 = 1 << 31;

impl RowName {
    /// That of a row whose reference has this [digest](Event::digesting).
    pub fn of_reference(digest: u64) -> Self {
        if digest == Event::digest_of(&[b""]) { Self::None } else { Self::Reference(upper_half(digest)) }
    }

    /// The digest of a row with this name, whose `content` stands for all else.
    pub fn digest(self, content: u64) -> u64 {
        let (name, flag) = match self {
            Self::Reference(name) => (name, 0),
            Self::File(name) => (name, HAS_NO_REFERENCE),
            Self::None => (0, HAS_NO_REFERENCE),
        };
        u64::from(name) << 32 | flag | (content % HAS_NO_REFERENCE)
    }

    /// Whether the event's digest may have been made with this name.
    pub fn is_in(self, event: &Event) -> bool {
        matches!(self, Self::Reference(name) | Self::File(name) if name == upper_half(event.digest))
    }
}

fn upper_half(digest: u64) -> u32 {
    (digest >> 32) as u32
}

impl Fact {
    /// What a request without annotations sends: its event, with any former digest.
    pub fn sent_in(request: &Request) -> Option<Self> {
        let former_digest =
            request.payload.get(Event::BYTES..)?.first_chunk().map_or(0, |&it| u64::from_le_bytes(it));
        Some(Self { former_digest, ..Self::of(Event::parse(request)?) })
    }

    /// The request that sends those, whose payload is kept in `buffer`.
    pub fn request<'a>(
        &self,
        account: AccountId,
        purchase: RequestId,
        buffer: &'a mut Vec<u8>,
    ) -> Request<'a> {
        let Request { kind, amount, .. } = self.event.request(account, purchase, &mut [0; _]);
        *buffer = self.event.payload().into();
        buffer.extend(self.former_event().into_iter().flat_map(|former| former.digest.to_le_bytes()));
        Request { kind, id: purchase, account, amount, payload: buffer }
    }

    /// The event that its row is under the earlier rules, if it has brought a former digest.
    pub fn former_event(&self) -> Option<Event> {
        (self.former_digest != 0).then_some(Event { digest: self.former_digest, ..self.event })
    }

    /// Whether the two are one event. A former digest counts only beside an event that has brought none.
    pub fn is_same_event(&self, other: &Self) -> bool {
        self.event == other.event
            || match (self.former_event(), other.former_event()) {
                (Some(former), None) => former == other.event,
                (None, Some(former)) => former == self.event,
                _ => false,
            }
    }

    /// That of its row.
    pub fn row_name(&self) -> RowName {
        let digest = self.event.digest;
        match self.former_digest {
            0 if self.event.step == Step::UNNUMBERED => RowName::None,
            former if former == 0 || former == digest || digest & HAS_NO_REFERENCE == 0 => {
                RowName::of_reference(digest)
            }
            _ if upper_half(digest) == 0 => RowName::None,
            _ => RowName::File(upper_half(digest)),
        }
    }
}

impl Event {
    /// Whether it may be a row that had no step in its file. A plain hold's final row is then `P01`.
    pub fn may_lack_its_step(&self) -> bool {
        self.class == EventClass::Row
            && (self.step == Step::UNNUMBERED || (self.step == Step::P01 && self.is_final))
    }
}
