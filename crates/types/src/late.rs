//! A request whose ID the ledger has forgotten, settled with the help of an archive of the feed.
//!
//! The archive knows all that was decided before some time, and the ledger all that was decided since some time.
//! The sender looks in the archive first. If the request is not there, it sends it wrapped in a [`Late`], which says what
//! the archive has under that ID and how far it reaches. The ledger decides it only if the two spans meet, and belong
//! to [one history](crate::Lineage).

use crate::feed::Change;
use crate::{
    Annotations, Applied, Branch, Currency, Event, Fact, Facts, FirstAttempt, Kind, Outcome, Posting, Reader,
    Request, RequestId, Slot, UnixTime,
};

/// What an archive has under a request's account and ID. It is the start of the payload, after any annotations, of a
/// request that has [`Kind::LATE`] added to its kind. `docs/reference/wire.md` has its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Late {
    /// The archive has every change from before this Unix millisecond of ledger time.
    pub complete_before_millis: u64,
    /// The branch of the account's shard that the archive has read, and how far.
    pub branch: Branch,
    /// Whether it has a reversal in full, with whatever outcome, or a new debit meets a [lost part](Kind::is_lost_part).
    pub is_reversed: bool,
    /// The plain request that a reversal would undo, if that was approved or is an `authorize` beside events.
    pub approval: Option<Approval>,
    /// The approval's [`Change::cap_day`].
    pub cap_day: u64,
    /// The least that is left by the partial reversals which have overtaken this debit, or 0 if there are none.
    pub leaving: u64,
    /// For a transfer, the slot through which the archive has every shard and shows that the payee has not been paid. It is 0 if the
    /// archive shows no such thing.
    pub unpaid_through: Slot,
    /// The purchase that the request is about, and all that the archive has of it.
    pub record: Option<(RequestId, Facts)>,
}

/// A request that was carried out, as its reversal needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Approval {
    /// The request's kind.
    pub kind: Kind,
    /// What reversals have left of a debit, or what an increase added.
    pub amount: u64,
    /// The hold that it names, or 0.
    pub hold: RequestId,
}

/// Set in the first number.
const NAMES_BRANCH: u64 = 1 << 63;
const IS_REVERSED: u8 = 1;
const HAS_RECORD: u8 = 1 << 3;
const HAS_LEAVING: u8 = 1 << 7;
/// The bytes around [`Late::unpaid_through`], [`Late::leaving`] and [`Facts::given_back`], which the first version of the gateway protocol has and nothing uses.
/// Rules that do not know the first or the last of those pass over them too, so a sender need not know which rules are in use.
const AROUND_LEAVING: (usize, usize) = (18, 24);

impl Late {
    /// The length of its encoding, without the last three fields. A request that has those is short.
    pub const BYTES: usize = 42 + Branch::BYTES;

    /// The same request, to be decided although its ID is too old. Its payload is kept in `buffer`.
    pub fn wrap<'a>(&self, request: Request<'_>, buffer: &'a mut Vec<u8>) -> Request<'a> {
        let inner = request.split().map_or(request.payload, |(plain, _)| plain.payload);
        buffer.clear();
        buffer.extend(&request.payload[..request.payload.len() - inner.len()]);
        self.encode(buffer);
        buffer.extend(inner);
        let Request { id, account, amount, .. } = request;
        Request { kind: Kind(request.kind.0 | Kind::LATE), id, account, amount, payload: buffer }
    }

    /// What it has of this purchase, if that is the one that its sender has looked up.
    pub fn facts_of(&self, purchase: RequestId) -> Option<&Facts> {
        self.record.as_ref().filter(|(id, _)| *id == purchase).map(|(_, facts)| facts)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let none = Approval { kind: Kind(0), amount: 0, hold: RequestId(0) };
        let Approval { kind, amount, hold } = self.approval.unwrap_or(none);
        let given_back = self.record.as_ref().map_or(0, |(_, facts)| facts.given_back);
        let has_leaving = self.leaving > 0 || given_back > 0 || self.unpaid_through > Slot(0);
        let flags = (IS_REVERSED * u8::from(self.is_reversed))
            | (HAS_RECORD * u8::from(self.record.is_some()))
            | (HAS_LEAVING * u8::from(has_leaving));
        out.extend((self.complete_before_millis | NAMES_BRANCH).to_le_bytes());
        out.extend([flags, kind.0]);
        out.extend(amount.to_le_bytes());
        out.extend(hold.0.to_le_bytes());
        out.extend(self.cap_day.to_le_bytes());
        self.branch.encode(out);
        if has_leaving {
            let amounts = [self.unpaid_through.0, self.leaving, given_back].map(u64::to_le_bytes);
            out.extend([&[0; AROUND_LEAVING.0][..], amounts.as_flattened(), &[0; AROUND_LEAVING.1]].concat());
        }
        if let Some((purchase, facts)) = &self.record {
            out.extend(purchase.0.to_le_bytes());
            facts.encode(out);
        }
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, crate::Malformed> {
        let (first, [flags, kind]) = (reader.u64()?, reader.array()?);
        let (amount, hold) = (reader.u64()?, RequestId(reader.u128()?));
        let is_known = flags & !(IS_REVERSED | HAS_RECORD | HAS_LEAVING) == 0;
        if first & NAMES_BRANCH == 0 || !is_known || amount.cast_signed() < 0 {
            return Err(crate::Malformed("what an archive has of a late request makes no sense"));
        }
        let mut late = Self {
            complete_before_millis: first & !NAMES_BRANCH,
            is_reversed: flags & IS_REVERSED != 0,
            approval: (kind != 0).then_some(Approval { kind: Kind(kind), amount, hold }),
            cap_day: reader.u64()?,
            branch: Branch::decode(reader)?,
            ..Self::default()
        };
        let mut given_back = 0;
        if flags & HAS_LEAVING != 0 {
            (_, late.unpaid_through, late.leaving, given_back, _) = (
                reader.bytes(AROUND_LEAVING.0)?,
                Slot(reader.u64()?),
                reader.u64()?,
                reader.u64()?,
                reader.bytes(AROUND_LEAVING.1)?,
            );
        }
        if flags & HAS_RECORD != 0 {
            late.record = Some((RequestId(reader.u128()?), Facts::decode(reader)?));
            late.record.iter_mut().for_each(|(_, facts)| facts.given_back = given_back);
        }
        Ok(late)
    }
}

/// A request taken apart.
#[derive(Clone, Debug, PartialEq, Eq)]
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
        let (request, annotations) = self.split().filter(|_| !kind.is_read())?;
        let mut reader = Reader::new(request.payload);
        let late = if self.kind.is_late() { Some(Late::decode(&mut reader).ok()?) } else { None };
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
    /// Refuse it as `id_conflict`. An event is sent instead, so that the ledger writes its exception.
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

    /// `changes` are those of the request's account that an archive has with its ID as their `id` or `hold`, and likewise with the
    /// one that it [also needs](Self::also_needs). They include all whose ledger time is before `complete_before`, and were read as
    /// far as `branch`. They may be in any order, and have copies.
    ///
    /// If the request has a profile, they must have been [revealed](crate::ProfileKey::reveal).
    ///
    /// Believe no step but [`Send`](Self::Send) unless the shard's lineage [has](crate::Lineage::has) that branch.
    pub fn of(request: &Request, changes: &'a [Change], complete_before: UnixTime, branch: Branch) -> Self {
        Self::on_account_in(None, request, changes, complete_before, branch)
    }

    /// The same with the account's `currency`, as [its lineage's answer](crate::Lineage::currency_in) tells that. Without it, a retry
    /// may name any currency if its first attempt named none.
    pub fn on_account_in(
        currency: Option<Option<Currency>>,
        request: &Request,
        changes: &'a [Change],
        complete_before: UnixTime,
        branch: Branch,
    ) -> Self {
        let hold = Self::also_needs(request, changes);
        let plain = Unwrapped { request: *request, annotations: Annotations::default(), late: None };
        let Unwrapped { request, annotations, .. } = request.unwrapped().unwrap_or(plain);
        let own = Own::among(request.id, changes);
        let event = Fact::sent_in(&request);
        let first = match event {
            Some(sent) => {
                let first_of = |sent: Fact| {
                    own.0.iter().copied().find(|it| it.fact().is_some_and(|it| it.is_same_event(&sent)))
                };
                first_of(sent).or_else(|| first_of(Fact::of(Event::padded_in(&request)?)))
            }
            None => match own.repeated_by(&request) {
                Ok(first) => first,
                Err(_) => return Self::Conflict,
            },
        };
        let named = annotations.currency;
        let of_account = currency.unwrap_or(named.filter(|_| request.kind != Kind::OPEN));
        match first {
            Some(change) if first_attempt(change).allows_currency(named, of_account) => {
                let original = own.originals().find(|it| it.position < change.position);
                if let Some(change) = answer_to(change, changes) {
                    return Self::Answered {
                        change,
                        payload: payload_of(change, original.map(|it| it.kind)),
                    };
                }
            }
            Some(_) if event.is_none() => return Self::Conflict,
            _ => {}
        }
        let has_events = own.0.iter().any(|change| change.kind == Kind::EVENT);
        if has_events && event.is_none() && Event::of_plain(request.kind, 0).is_none() {
            return Self::Conflict;
        }
        let purchase = hold.or((has_events || event.is_some()).then_some(request.id));
        Self::Send(Late {
            complete_before_millis: complete_before.millis(),
            branch,
            is_reversed: own.reversal().is_some() || (request.kind.is_debit() && own.has_lost_part()),
            approval: own.approval(),
            cap_day: own.original().map_or(0, |it| it.cap_day),
            leaving: own.leaving().filter(|_| request.kind.is_debit()).unwrap_or(0),
            unpaid_through: Slot(0),
            record: purchase.map(|purchase| (purchase, Facts::of(purchase, changes))),
        })
    }
}

/// The decisions under one ID, in order.
struct Own<'a>(Vec<&'a Change>);

impl<'a> Own<'a> {
    fn among(id: RequestId, changes: &'a [Change]) -> Self {
        let mut own = Vec::from_iter(changes.iter().filter(|change| change.id == id && change.is_decision()));
        own.sort_by_key(|change| change.position);
        own.dedup_by_key(|change| change.position);
        Self(own)
    }

    fn plain(&self) -> impl Iterator<Item = &'a Change> {
        self.0.iter().copied().filter(|change| !change.kind.is_follow_up() && change.kind != Kind::EVENT)
    }

    fn originals(&self) -> impl Iterator<Item = &'a Change> {
        self.plain().filter(|change| !change.kind.is_reversal())
    }

    /// Of a declined hold and the forced one that overruled it, this is the latter.
    fn original(&self) -> Option<&'a Change> {
        self.originals().max_by_key(|change| change.kind == Kind::FORCE_HOLD)
    }

    fn reversal(&self) -> Option<&'a Change> {
        self.0.iter().copied().find(|change| change.kind == Kind::REVERSE)
    }

    /// The decision that a plain request repeats, in whatever currency.
    fn repeated_by(&self, request: &Request) -> Result<Option<&'a Change>, Outcome> {
        let decisions =
            Vec::from_iter(self.plain().map(|it| (first_attempt(it), has_same_terms(it, request))));
        Ok(FirstAttempt::find(request.kind, &decisions)?.and_then(|index| self.plain().nth(index)))
    }

    fn has_lost_part(&self) -> bool {
        self.0.iter().any(|it| it.kind.is_lost_part(it.outcome, it.cap_day))
    }

    fn leaving(&self) -> Option<u64> {
        let counts = |it: &&&Change| {
            it.kind == Kind::REVERSE_PART && it.kind.counts_as_reversal(it.outcome, it.cap_day)
        };
        self.0.iter().filter(counts).map(|part| part.amount.cast_unsigned()).min()
    }

    fn approval(&self) -> Option<Approval> {
        let posted: i128 = self.0.iter().map(|change| i128::from(change.posted_change)).sum();
        // An earlier release's advice may have posted a debit that was declined.
        let stands = |it: &&Change| it.outcome == Outcome::OK || (it.kind.is_debit() && posted < 0);
        // Beside events, even a declined `authorize` decides whether the reversal's answer names an amount.
        let has_events = self.0.iter().any(|change| change.kind == Kind::EVENT);
        let matters = |it: &&Change| stands(it) || (has_events && it.kind == Kind::AUTHORIZE);
        let &Change { kind, amount, hold, .. } = self.original().filter(matters)?;
        let amount = if kind.is_debit() { -posted } else { amount.into() };
        Some(Approval {
            kind,
            amount: amount.clamp(0, i64::MAX.into()) as u64,
            hold: hold.unwrap_or_default(),
        })
    }
}

/// The change that answers a retry of `first`. A transfer that was debited has none until `changes` tell how it has ended.
fn answer_to<'a>(first: &'a Change, changes: &'a [Change]) -> Option<&'a Change> {
    let end = first.end_among(changes).filter(|it| it.outcome != Outcome::VERDICT_LOST)?;
    Some(if end.outcome.returns_transfer() { end } else { first })
}

fn first_attempt(change: &Change) -> FirstAttempt {
    let (event, currency) = (change.fact().map(|fact| fact.event), change.annotations().currency);
    FirstAttempt { kind: change.kind, outcome: change.outcome, event, currency }
}

/// What an earlier release archived has no terms, and is compared without them.
fn has_same_terms(change: &Change, request: &Request) -> bool {
    (change.kind.names_no_amount() || change.amount == request.amount.cast_signed())
        && (change.terms == 0 || change.terms == request.terms())
        && (request.kind.is_reversal() || change.hold == request.hold())
}

fn payload_of(change: &Change, original: Option<Kind>) -> Vec<u8> {
    let &Change { posted_change, arrears_change, .. } = change;
    let net = change.available_change.wrapping_sub(arrears_change);
    let amount = match change.kind {
        _ if change.outcome != Outcome::OK => 0,
        Kind::EVENT => {
            let approved = change.fact().map_or(0, |fact| fact.approved);
            let held_change = posted_change.wrapping_sub(net);
            return Applied { approved, posted_change, held_change, arrears_change }.to_bytes().into();
        }
        kind if kind.is_forced() => {
            let [amount, to_arrears, from_hold] =
                [change.amount, arrears_change, net.wrapping_sub(posted_change)]
                    .map(|amount| amount.max(0).cast_unsigned());
            return Posting { amount, to_arrears, from_hold }.to_bytes().into();
        }
        kind if !kind.names_amount_given_back(original) => 0,
        Kind::AUTHORIZE_UP_TO | Kind::REVERSE_PART => posted_change,
        Kind::PLACE_HOLD_UP_TO | Kind::REDUCE_HOLD => net,
        kind if kind.returns_amount() => change.amount,
        _ => 0,
    };
    if amount == 0 { Vec::new() } else { amount.unsigned_abs().to_le_bytes().into() }
}
