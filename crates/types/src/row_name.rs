//! How a clearing row that has no step is told from the other rows of its hold. From rules 10 on, every new row has a step and a
//! reference, but stored rows keep their digests.
//!
//! Under rules 9, its digest has its *name*, a mark that says which kind of name that is, and what tells the row from others of that
//! name. So the event alone shows all this: in an exception, in a resolution, and under a step that a person has given it.
//!
//! Such a row also brings its *former digest*, which is the one that it has under the rules before those. So a row that those have
//! posted, or that a person has resolved under them, is still known.
//!
//! The digest of a row that is named by its file is `32 bits for its file | 24 ones | its place among its hold's rows, in 8 bits`.
//! A row with a reference has `the highest 24 bits of that one's digest | 8 bits for the rest | 23 ones and a zero | 8 more bits
//! for the rest`.
//!
//! One reference in eight million has a digest with such a mark. From rules 11 on, the ledger stores that digest as the row's former
//! one too, which says that it is no name.
//!
//! From version 16 on, the payload goes on with the former digest, a `u64`. If the row is not final, that is `39 bits for its
//! file's rows of that hold and amount | 1 if the file has a final one too | which of them it is, in 24 bits`.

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

/// The bits of a digest that have its mark. No [`Part`] has either mark, and one reference's digest in eight million has.
const MARK: u64 = 0xffff_ff00;
const FILE_MARK: u64 = MARK;
const REFERENCE_MARK: u64 = 0xffff_fe00;

impl RowName {
    /// How many rows of a hold can share a file's name. No record has room for so many.
    pub const PLACES: u32 = 256;

    /// That of a row whose reference has this [digest](Event::digesting).
    pub fn of_reference(digest: u64) -> Self {
        let is_empty = digest == 0 || digest == Event::digest_of(&[b""]);
        if is_empty { Self::None } else { Self::Reference((digest >> 40) as u32) }
    }

    /// The digest of a row with this name. The `rest` is its place among its hold's rows in the file, or stands for the content of a
    /// row that has a reference.
    pub fn digest(self, rest: u32) -> u64 {
        let [low, high, ..] = rest.to_le_bytes().map(u64::from);
        match self {
            Self::Reference(name) => u64::from(name) << 40 | high << 32 | REFERENCE_MARK | low,
            Self::File(name) => u64::from(name) << 32 | FILE_MARK | low,
            Self::None => Event::digest_of(&[b""]),
        }
    }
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
        (self.former_digest != 0 || self.event.has_a_name()) && !self.only_looks_named()
    }

    /// The same for a row that is known to have had its step, so that its digest is its reference's, whatever marks that has.
    #[must_use]
    pub fn with_its_own_step(self) -> Self {
        let looks_named = self.former_digest == 0 && self.event.has_a_name();
        if looks_named { Self { former_digest: self.event.digest, ..self } } else { self }
    }

    /// Whether its digest is known to have a mark by chance.
    pub fn only_looks_named(&self) -> bool {
        self.event.step != Step::UNNUMBERED
            && self.event.has_a_name()
            && self.former_digest == self.event.digest
    }
}

impl Event {
    /// Its name, if it is a row.
    pub fn row_name(&self) -> RowName {
        match self.digest & MARK {
            FILE_MARK => RowName::File((self.digest >> 32) as u32),
            _ if self.step == Step::UNNUMBERED && !self.has_a_name() => RowName::None,
            _ => RowName::of_reference(self.digest),
        }
    }

    /// Whether it is a row that has no step, or shows no reference.
    pub fn lacks_step_or_reference(&self) -> bool {
        self.class == EventClass::Row && (self.step == Step::UNNUMBERED || self.row_name() == RowName::None)
    }

    /// Whether it is a row that may have come without its step or its reference, as far as the event alone shows.
    pub fn may_be_vague(&self) -> bool {
        self.lacks_step_or_reference() || (self.has_a_name() && self.may_lack_its_step())
    }

    /// Whether it is a row whose digest has the mark of a name. [`Fact::is_named_row`] tells whether it is one.
    pub fn has_a_name(&self) -> bool {
        self.class == EventClass::Row && [FILE_MARK, REFERENCE_MARK].contains(&(self.digest & MARK))
    }

    /// Whether it may be a row that had no step in its file. A plain hold's final row is then `P01`.
    pub fn may_lack_its_step(&self) -> bool {
        self.class == EventClass::Row
            && (self.step == Step::UNNUMBERED || (self.step == Step::P01 && self.is_final))
    }
}
