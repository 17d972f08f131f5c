//! How a clearing row that has no step is told from the other rows of its hold.
//!
//! From rules 9 on, the upper half of its digest is its *name*. The lower half says which kind of name that is, and tells the row from
//! others of that name. So the event alone shows the name, in an exception and a resolution too.
//!
//! A row also brings its *former digest*, which is the one that it has under the earlier rules. So a row that those have posted, or that
//! a person has resolved under them, is still known.

use crate::{AccountId, Event, EventClass, Fact, Part, Request, RequestId, Step};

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

/// The lower half of the digest of a row that is named after its file, but for the row's place.
const FILE_MARK: u32 = !(RowName::PLACES - 1);
/// Set in the digest of every named `partial` row. A [`Part`] has it only after eight million equal rows.
const IS_NAMED: u32 = Part::MOST / 2;

impl RowName {
    /// How many rows of a hold can share a file's name. No record has room for so many.
    pub const PLACES: u32 = 256;

    /// That of a row whose reference has this [digest](Event::digesting).
    pub fn of_reference(digest: u64) -> Self {
        if digest == Event::digest_of(&[b""]) { Self::None } else { Self::Reference(upper_half(digest)) }
    }

    /// The digest of a row with this name. The `rest` is its place among its hold's rows in the file, or stands for the content of a
    /// `partial` row that has a reference.
    pub fn digest(self, rest: u32) -> u64 {
        match self {
            Self::Reference(name) => u64::from(name) << 32 | u64::from((rest & (u32::MAX >> 1)) | IS_NAMED),
            Self::File(name) => u64::from(name) << 32 | u64::from(rest | FILE_MARK),
            Self::None => Event::digest_of(&[b""]),
        }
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

    /// Every event that its row can have been under the earlier rules. Those noted whether a part's file had the final row too, but
    /// a row with a reference is the same in any file.
    pub fn former_events(&self) -> impl Iterator<Item = Event> + use<> {
        let in_another_file = self.former_event().and_then(|former| {
            let part =
                Part::of(&former).filter(|_| matches!(self.event.row_name(), RowName::Reference(_)))?;
            Some(Event { digest: Part { has_final: !part.has_final, ..part }.digest(), ..former })
        });
        self.former_event().into_iter().chain(in_another_file)
    }

    /// Whether the two are one event. A former digest counts only beside an event that has brought none.
    pub fn is_same_event(&self, other: &Self) -> bool {
        let was =
            |new: &Self, old: &Self| old.former_digest == 0 && new.former_events().any(|it| it == old.event);
        self.event == other.event || was(self, other) || was(other, self)
    }

    /// Whether it is known to be a row that had no step, and has been named as rules 9 have it.
    pub fn is_named_row(&self) -> bool {
        self.former_digest != 0
            || match self.event.may_lack_its_step().then(|| self.event.row_name()) {
                Some(RowName::File(_)) => true,
                Some(RowName::Reference(_)) => self.event.step == Step::UNNUMBERED,
                Some(RowName::None) | None => false,
            }
    }
}

impl Event {
    /// Its name, if it is a row.
    pub fn row_name(&self) -> RowName {
        match self.digest as u32 {
            FILE_MARK.. => RowName::File(upper_half(self.digest)),
            lower if self.step == Step::UNNUMBERED && lower & IS_NAMED == 0 => RowName::None,
            _ => RowName::of_reference(self.digest),
        }
    }

    /// Whether it may be a row that had no step in its file. A plain hold's final row is then `P01`.
    pub fn may_lack_its_step(&self) -> bool {
        self.class == EventClass::Row
            && (self.step == Step::UNNUMBERED || (self.step == Step::P01 && self.is_final))
    }
}
