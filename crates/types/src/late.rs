//! A request whose ID the ledger has forgotten, settled with the help of an archive of the feed.
//!
//! The archive knows all that was decided before some time, and the ledger all that was decided since some time.
//! The sender looks in the archive first. If the request is not there, it sends it wrapped in a [`Late`], which says what
//! the archive has under that ID and how far it reaches. The ledger decides it only if the two spans meet, and belong
//! to [one history](crate::Lineage).

use crate::feed::Change;
use crate::namesakes::original_of;
use crate::{
    Annotations, Branch, Checked, FollowUp, FollowUps, Kind, Outcome, Posting, Reader, Request, RequestId,
    Reversal, UnixTime,
};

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

    /// The same request, to be decided although its ID is too old. Its payload is kept in `buffer`.
    pub fn wrap<'a>(&self, request: Request<'_>, buffer: &'a mut Vec<u8>) -> Request<'a> {
        let inner = request.split().map_or(request.payload, |(plain, _)| plain.payload);
        let none = Approval { kind: Kind(0), amount: 0, hold: RequestId(0) };
        let Approval { kind, amount, hold } = self.approval.unwrap_or(none);
        buffer.clear();
        buffer.extend(&request.payload[..request.payload.len() - inner.len()]);
        buffer.extend((self.complete_before_millis | NAMES_BRANCH).to_le_bytes());
        let has_follow_ups = self.follow_ups != FollowUps::default();
        let flags = (HAS_FOLLOW_UPS * u8::from(has_follow_ups))
            | (IS_AMBIGUOUS * u8::from(self.is_ambiguous))
            | (IS_YOUNG * u8::from(self.is_young))
            | (IS_VACATED * u8::from(self.is_vacated));
        buffer.extend([u8::from(self.is_reversed) | flags, kind.0]);
        buffer.extend(amount.to_le_bytes());
        buffer.extend(hold.0.to_le_bytes());
        buffer.extend(self.cap_day.to_le_bytes());
        self.branch.unwrap_or_default().encode(buffer);
        if has_follow_ups {
            self.follow_ups.encode(buffer);
        }
        buffer.extend(inner);
        let Request { id, account, amount, .. } = request;
        Request { kind: Kind(request.kind.0 | Kind::LATE), id, account, amount, payload: buffer }
    }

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
    #[inline]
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

/// What to do with a request that was refused as `too_old`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LateStep<'a> {
    /// It is a retry. Give it its first answer.
    Answered {
        /// Has that answer's outcome, position and balance.
        change: &'a Change,
        /// That answer's payload.
        payload: Vec<u8>,
    },
    /// Refuse it as `id_conflict`.
    Conflict,
    /// The archive does not have it. Only the ledger can tell whether it has been decided since, so [wrap](Late::wrap) it and
    /// send it.
    Send(Late),
}

impl<'a> LateStep<'a> {
    /// The hold whose changes must be looked up too, given the `changes` under the request's own ID.
    pub fn also_needs(request: &Request, changes: &[Change]) -> Option<RequestId> {
        let request = request.unwrapped()?.request;
        let hold = match request.kind {
            kind if kind.captures() => request.hold(),
            kind if kind.is_reversal() => {
                changes.iter().find(|it| it.id == request.id && it.kind.captures())?.hold
            }
            _ => None,
        };
        hold.filter(|&hold| hold != request.id)
    }

    /// `changes` are those that an archive has under the request's account and ID. They include all whose ledger time is
    /// before `complete_before`, and were read as far as `branch`.
    ///
    /// If the request has a profile, they must have been [revealed](crate::ProfileKey::reveal).
    ///
    /// Believe no step but [`Send`](Self::Send) unless the shard's lineage [has](crate::Lineage::has) that branch.
    pub fn of(request: &Request, changes: &'a [Change], complete_before: UnixTime, branch: Branch) -> Self {
        let request = request.unwrapped().map_or(*request, |unwrapped| unwrapped.request);
        let is_original = |it: &&Change| !(it.is_expiry() || it.kind.is_reversal() || it.kind.is_follow_up());
        let mut originals = changes.iter().filter(is_original);
        let original = originals.clone().max_by_key(|change| change.kind == Kind::FORCE_HOLD);
        let reversal = changes.iter().find(|change| change.kind == Kind::REVERSE);
        let first = match request.kind {
            Kind::REVERSE => reversal,
            kind if kind == Kind::REVERSE_PART || kind.is_follow_up() => {
                changes.iter().find(|change| asks_the_same(change, &request))
            }
            kind => (originals.find(|change| asks_the_same(change, &request)))
                .or(original.filter(|change| !kind.overrules(change.kind, change.outcome))),
        };
        let follow_ups = follow_ups(&request, original, changes);
        match first {
            Some(change) if !asks_the_same(change, &request) => Self::Conflict,
            Some(change) => Self::Answered { change, payload: payload_of(change, original) },
            None => Self::Send(Late {
                complete_before_millis: complete_before.millis(),
                branch: Some(branch),
                cap_day: original.map_or(0, |it| it.cap_day),
                is_reversed: reversal.is_some(),
                is_ambiguous: false,
                is_young: false,
                is_vacated: false,
                approval: approval(original, &follow_ups, changes),
                follow_ups: if follow_ups.is_empty()
                    && follow_ups.stands_for().is_none()
                    && !request.kind.is_follow_up()
                {
                    FollowUps::default()
                } else {
                    follow_ups
                },
            }),
        }
    }
}

impl Late {
    /// Adds what the archive knows of other copies of `request`. `changes` are those under its ID, or if there are none, all
    /// that [have its name](RequestId::has_name_of) within [half a year](FollowUp::REACH_MILLIS) of it.
    /// Only a `find_original` needs those from over a day before it.
    #[must_use]
    pub fn with_namesakes(self, request: &Request, changes: &[Change]) -> Self {
        let Some(Unwrapped { request, annotations, .. }) = request.unwrapped() else { return self };
        let original = original_of(&request, &annotations, changes);
        let late = Self { is_ambiguous: original.is_none(), ..self };
        if request.kind != Kind::FIND_ORIGINAL {
            return late;
        }
        let is_redirected = FollowUp::sought_by(&request).is_some_and(|it| it.kind.goes_to_quoted_increase());
        let found = original.filter(|&id| changes.iter().any(|change| change.id == id));
        let found = self.follow_ups.stands_for().filter(|_| is_redirected).or(found);
        Self { approval: found.map(|hold| Approval { kind: request.kind, amount: 0, hold }), ..late }
    }
}

/// What an earlier release archived has no terms, and is compared without them.
fn asks_the_same(change: &Change, request: &Request) -> bool {
    let has_same_amount = change.kind.names_no_amount() || change.amount == request.amount.cast_signed();
    let has_same_terms = change.terms == 0 || change.terms == request.terms();
    change.kind == request.kind && has_same_amount && has_same_terms && change.hold == request.hold()
}

fn follow_ups(request: &Request, original: Option<&Change>, changes: &[Change]) -> FollowUps {
    let mut follow_ups = FollowUps::default();
    for change in changes.iter().filter(|change| !change.is_expiry()) {
        follow_ups.add(change.kind, change.outcome, change.amount.cast_unsigned(), change.hold);
    }
    let counts = |it: &&Change| {
        it.kind == Kind::REVERSE_PART && matches!(it.outcome, Outcome::OK | Outcome::NOTHING_TO_REVERSE)
    };
    let parts = changes.iter().filter(counts).map(|part| (part.amount.cast_unsigned(), part.terms));
    let Some(least) = parts.clone().min() else { return follow_ups };
    let Some(debited) = debited(request, original, &follow_ups) else {
        return FollowUps { leaving: least.0, replaced: least.1, ..follow_ups };
    };
    // What one leaves depends on the others, and a late request has no room for them all.
    let own = (request.kind == Kind::REVERSE_PART).then(|| (request.amount, request.terms()));
    let all =
        Vec::from_iter(parts.chain(own).map(|(leaving, replaced)| Reversal::archived(leaving, replaced)));
    let leaving = Reversal::left_of(&all, Kind::AUTHORIZE, debited);
    FollowUps { leaving, counts_this_reversal: own.is_some(), ..follow_ups }
}

/// What the debit that `request` is, or reverses in part, comes to before any reversal. `None` for anything else, and for one that
/// may be approved in part, of which the least that a reversal leaves stands.
fn debited(request: &Request, original: Option<&Change>, follow_ups: &FollowUps) -> Option<u64> {
    let kind = follow_ups.original.unwrap_or(request.kind);
    let approved = original.filter(|it| it.outcome == Outcome::OK).map(|it| it.amount.max(0).cast_unsigned());
    let amount = match request.kind {
        Kind::REVERSE_PART => follow_ups.overruling().map(|it| it.amount).or(approved),
        own => own.is_debit().then_some(request.amount),
    };
    amount.filter(|_| kind.is_debit() && kind != Kind::AUTHORIZE_UP_TO)
}

fn approval(original: Option<&Change>, follow_ups: &FollowUps, changes: &[Change]) -> Option<Approval> {
    let ours = original.filter(|it| it.outcome == Outcome::OK).map(|it| Approval {
        kind: it.kind,
        amount: it.amount.max(0).cast_unsigned(),
        hold: it.hold.unwrap_or_default(),
    });
    let approval = follow_ups.overruling().or(ours)?;
    let posted: i128 = changes.iter().map(|change| i128::from(change.posted_change)).sum();
    let standing = (-posted).clamp(0, i64::MAX.into()) as u64;
    Some(if approval.kind.is_debit() { Approval { amount: standing, ..approval } } else { approval })
}

fn payload_of(change: &Change, original: Option<&Change>) -> Vec<u8> {
    let net = change.available_change.wrapping_sub(change.arrears_change);
    let amount = match change.kind {
        _ if change.outcome != Outcome::OK => 0,
        Kind::OVERRULE_DEBIT if change.posted_change >= 0 => 0,
        kind if kind.is_forced() => {
            let amount = if kind == Kind::OVERRULE_DEBIT {
                change.posted_change.wrapping_neg()
            } else {
                change.amount
            };
            let [amount, to_arrears, from_hold] =
                [amount, change.arrears_change, net.wrapping_sub(change.posted_change)]
                    .map(|amount| amount.max(0).cast_unsigned());
            return Posting { amount, to_arrears, from_hold }.to_bytes().into();
        }
        Kind::REVERSE if original.is_some_and(|original| original.kind == Kind::AUTHORIZE) => 0,
        Kind::AUTHORIZE_UP_TO | Kind::PLACE_HOLD_UP_TO | Kind::REDUCE_HOLD | Kind::REVERSE_PART => net,
        kind if kind.returns_amount() => change.amount,
        _ => 0,
    };
    if amount == 0 { Vec::new() } else { amount.unsigned_abs().to_le_bytes().into() }
}
