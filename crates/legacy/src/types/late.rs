//! A request whose ID the ledger has forgotten, settled with the help of an archive of the feed.
//!
//! The archive knows all that was decided before some time, and the ledger all that was decided since some time.
//! The sender looks in the archive first. If the request is not there, it sends it wrapped in a [`Late`], which says what
//! the archive has under that ID and how far it reaches. The ledger decides it only if the two spans meet, and belong
//! to [one history](crate::types::Lineage).

use crate::types::{Annotations, Branch, Checked, FollowUps, Kind, Reader, Request, RequestId};

/// What an archive has under a request's account and ID. It is the start of the payload, after any annotations, of a
/// request that has [`Kind::LATE`] added to its kind:
/// `complete before u64 | reversed u8 | approval's kind u8, or 0 | approval's amount u64 | approval's hold u128
/// | approval's cap day u64 | branch`.
///
/// The first number has its top bit set. In the logs of earlier backups it has not, and the last two fields are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Late {
    /// The archive has every change from before this Unix millisecond of ledger time.
    pub complete_before_millis: u64,
    /// Whether it has a reversal in full, with whatever outcome.
    pub is_reversed: bool,
    /// Whether the request may be a copy of one that it has under another time, or may have had. It is bit 6 of `reversed`.
    pub is_ambiguous: bool,
    /// Whether a `find_original` has found nothing like its repeat, but the archive lacks a part of the half year before. It is bit 5.
    pub is_young: bool,
    /// Whether an advice with another name has placed this hold, and its own reversal has ended it. It is bit 4, and is looked
    /// for only if the request is an `overrule_hold` that quotes itself.
    pub is_vacated: bool,
    /// The request that a reversal would undo, if that was approved. For a `find_original` its hold is the ID that was found.
    /// If the hold [may yet be vacated](Self::is_vacated), it is the ID of the advice that has placed it.
    pub approval: Option<Approval>,
    /// The branch of the account's shard that the archive has read, and how far. Without one the ledger refuses.
    pub branch: Option<Branch>,
    /// The approval's [`Change::cap_day`].
    pub cap_day: u64,
    /// What a card network has said about it. They come last, and only if `reversed` has its top bit set.
    pub follow_ups: FollowUps,
}

/// A request that was carried out, as its reversal needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Approval {
    /// The request's kind.
    pub kind: Kind,
    /// What reversals have left of a debit, or what an increase added.
    pub amount: u64,
    /// The hold that an increase added to.
    pub hold: RequestId,
}

const NAMES_BRANCH: u64 = 1 << 63;
const HAS_FOLLOW_UPS: u8 = 1 << 7;
const IS_AMBIGUOUS: u8 = 1 << 6;
const IS_YOUNG: u8 = 1 << 5;
const IS_VACATED: u8 = 1 << 4;

impl Late {
    /// The length of its encoding.
    pub const BYTES: usize = 42 + Branch::BYTES;

    fn decode(reader: &mut Reader) -> Option<Self> {
        let (first, [reversed, kind]) = (reader.u64().ok()?, reader.array().ok()?);
        let (amount, hold) = (reader.u64().ok()?, RequestId(reader.u128().ok()?));
        let approval = (kind != 0).then_some(Approval { kind: Kind(kind), amount, hold });
        let (cap_day, branch) = match first & NAMES_BRANCH {
            0 => (0, None),
            _ => (reader.u64().ok()?, Some(Branch::decode(reader).ok()?)),
        };
        let has_follow_ups = branch.is_some() && reversed & HAS_FOLLOW_UPS != 0;
        let follow_ups = if has_follow_ups { FollowUps::decode(reader)? } else { FollowUps::default() };
        (amount.cast_signed() >= 0).then_some(Self {
            complete_before_millis: first & !NAMES_BRANCH,
            branch,
            cap_day,
            is_reversed: reversed & !(HAS_FOLLOW_UPS | IS_AMBIGUOUS | IS_YOUNG | IS_VACATED) != 0,
            is_ambiguous: reversed & IS_AMBIGUOUS != 0,
            is_young: reversed & IS_YOUNG != 0,
            is_vacated: reversed & IS_VACATED != 0,
            follow_ups,
            approval,
        })
    }
}

/// A request taken apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unwrapped<'a> {
    /// What it asks for, with one of the named kinds.
    pub request: Request<'a>,
    /// What it says besides.
    pub annotations: Annotations<'a>,
    /// The archive's word, if it is late.
    pub late: Option<Late>,
}

impl<'a> Request<'a> {
    /// Takes off the annotations and the archive's word. `None` if they are malformed, or if a read has any.
    pub fn unwrapped(self) -> Option<Unwrapped<'a>> {
        let kind = self.kind.base();
        if kind == self.kind {
            return Some(Unwrapped { request: self, annotations: Annotations::default(), late: None });
        }
        let may_be_checked = Checked::suits(kind) && self.payload.len() <= Self::MAX_PROFILE_BYTES;
        let (request, annotations) =
            self.split().filter(|(_, it)| !kind.is_read() && (it.checked.is_none() || may_be_checked))?;
        let mut reader = Reader::new(request.payload);
        let late = if self.kind.is_late() { Some(Late::decode(&mut reader)?) } else { None };
        Some(Unwrapped { request: Self { kind, payload: reader.rest(), ..request }, annotations, late })
    }
}
