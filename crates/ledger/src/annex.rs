//! What only some accounts have: open holds, pending refunds, and an issuer's controls.
//!
//! An annex is part of its account. It changes only while the account's row is being edited, and a snapshot writes
//! it right after the row. So it needs no cursor, part or digest of its own.

use types::packed::{pack, unpack};
use types::{AccountId, Alias, Budgets, Malformed, NO_CAP, Reader, RequestId, Statement};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::{FromBytes, IntoBytes};

use crate::accounts::Account;
use crate::idempotency::{ForgottenNames, Name};
use crate::region::Region;
use crate::undo::{Array, Map, UndoStep};
use crate::{Memory, OutOfMemory};

/// What an open hold is charged of `account_memory`. Its place in two trees whose nodes are half empty is about 420 bytes.
pub const HOLD_BYTES: u64 = 240;
const _: () = assert!(size_of::<Hold>() <= 128, "Budgets::most_bytes allows for no more");
/// What an account is charged, for good, when it first gets a control.
pub const CONTROLS_BYTES: u64 = size_of::<Controls>() as u64;
/// Gateways place holds. They get only this part of `account_memory`, and cannot crowd out the issuer's accounts.
pub const HOLDS_PART_OF_MEMORY: u64 = 4;
/// Beyond that part, there is a reserve of one hold for so many, so that one gateway cannot shut the others out for weeks.
const HOLDS_FOR_ONE_IN_RESERVE: u64 = 4;

/// Tells one period of counting against an account's daily cap from the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes)]
pub struct Day(pub u64);

impl Day {
    /// The day of what was approved while there was no daily cap.
    pub const UNCOUNTED: Self = Self(0);
}

/// What an issuer has set, and the count that a daily cap needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes)]
#[repr(C)]
pub struct Controls {
    pub payment_cap: u64,
    pub daily_cap: u64,
    pub today: Day,
    pub spent_today: u64,
    pub day_ends_millis: u64,
    /// Seconds after midnight UTC.
    pub day_starts: u32,
    /// Zero, or one.
    pub frozen: u32,
}

impl Controls {
    pub const NONE: Self = Self {
        payment_cap: NO_CAP,
        daily_cap: NO_CAP,
        today: Day(1),
        spent_today: 0,
        day_ends_millis: u64::MAX,
        day_starts: 0,
        frozen: 0,
    };
}

/// Set in the widths of a hold that is a pending refund.
const IS_REFUND: u16 = 1 << 15;
/// The flags with which an annex begins.
const HAS_CONTROLS: u8 = 1;
const HAS_PROVENANCE: u8 = 1 << 1;
const HAS_AUTHORS: u8 = 1 << 7;
/// Set in the last field of the provenance of a hold that is cleared.
const IS_CLEARED: u64 = 1 << 8;
/// Likewise, for [`Provenance::is_increased`].
const IS_INCREASED: u64 = 1 << 7;
/// Likewise, for [`Provenance::may_be_completed`].
const MAY_BE_COMPLETED: u64 = 1 << 6;
/// Likewise, for [`Provenance::has_no_forgotten_row`].
const HAS_NO_FORGOTTEN_ROW: u64 = 1 << 5;
/// Likewise, for [`Provenance::has_row`].
const HAS_ROW: u64 = 1 << 4;

/// Set there if the provenance goes on with what came with the fourth rules.
const HAS_MORE: u64 = 1 << 2;
/// Set there if an advice has placed the hold.
const IS_FORCED: u64 = 1 << 1;
/// The reference is there from this bit on.
const REFERENCE_SHIFT: u32 = 16;
/// Likewise, the approval code.
const APPROVAL_CODE_SHIFT: u32 = 48;

/// An open hold, or a pending refund.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hold {
    pub remaining: u64,
    pub captured: u64,
    pub expires_millis: u64,
    /// The day on which it last grew, and how much of it counts against that day.
    pub day: Day,
    pub counted: u64,
    /// A pending refund is named, reversed and expired as a hold is, but is in neither balance.
    pub is_refund: bool,
    /// It only remembers that a clearing row has posted `remaining`. It holds nothing, and is not open.
    pub is_cleared: bool,
    /// The low bits of the code with which it was approved, if it has a reference. It is stored with the provenance.
    /// It is 0 if its terminal may have another: after its advice, or if it is from before the fifth rules.
    pub approval_code: u16,
    pub provenance: Provenance,
    pub author: Author,
}

/// Stands for the name in the certificate that has placed a hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Author(pub u32);

impl Author {
    /// That of a hold from before the third rules.
    pub const UNKNOWN: Self = Self(0);

    /// The authority chooses names, and no caller does, so the hash needs no key.
    pub fn named(name: &str) -> Self {
        if name.is_empty() { Self::UNKNOWN } else { Self(xxh3_64(name.as_bytes()) as u32 | 1) }
    }
}

/// What matches a card network's messages to a hold, long after the idempotency table has forgotten its request.
/// A hold from before the third rules has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// What its first authorization asked for, and what that adds to it. The latter is zero while it has only increments.
    pub asked: u64,
    pub granted: u64,
    /// The total that a partial reversal left, if that was more than the hold had. It has overtaken an advice.
    /// A cleared hold has its [file](Hold::file) here instead.
    pub ceiling: u64,
    /// The name of its advice, if that has one of its own.
    pub alias: Alias,
    /// Whether its request may have come with more than one time.
    pub is_repeated: bool,
    /// The name of its latest increment, which a completion may quote. A cleared hold has one that came after its row.
    pub increment: Alias,
    /// Whether an increment has been asked for. A completion may quote one that was declined too.
    pub is_increased: bool,
    /// The part of `granted` that is a fee.
    pub fee: u64,
    pub overtaken: Overtaken,
    pub reference: Reference,
    /// Whether an advice has placed it, if it has a reference.
    pub is_forced: bool,
    /// Whether a later posting with its reference has left it open. Only history can tell its row whether that was this purchase.
    /// It is set too if it was placed late, after some completion, and once a `partial` row has taken from it.
    pub may_be_completed: bool,
    /// Whether no row that was posted since its time, and is forgotten, can have named a later message of its purchase.
    pub has_no_forgotten_row: bool,
    /// Whether a final row has named a message that then quoted it, and was declined. It is paid for, although it is open.
    pub has_row: bool,
}

/// Stands for the retrieval number and the merchant by which a card network knows a purchase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reference(u32);

impl Reference {
    pub const NONE: Self = Self(0);

    /// Some terminals fill the retrieval number with zeros. A collision can only end a hold early, as any gateway may.
    pub fn of(retrieval_number: &str, merchant: &str) -> Self {
        if retrieval_number.bytes().all(|digit| digit == b'0') {
            return Self::NONE;
        }
        Self((xxh3_64_with_seed(retrieval_number.as_bytes(), xxh3_64(merchant.as_bytes())) as u32).max(1))
    }

    /// Stands for those of its holds that have this amount.
    pub fn with_amount(self, amount: u64) -> Self {
        let hash = xxh3_64_with_seed(&amount.to_le_bytes(), self.0.into());
        if self == Self::NONE { self } else { Self((hash as u32).max(1)) }
    }

    /// Stands for those of its holds that a completion may or may not have been for. No hold has an amount of 0.
    pub fn in_doubt(self) -> Self {
        self.with_amount(0)
    }

    /// The name that is kept of a forgotten row which has posted one of its holds.
    pub fn name(self) -> Option<Name> {
        (self != Self::NONE).then_some(self.0)
    }

    /// The ID under which a completion of this time is noted for its holds, which may be yet to come.
    pub fn id_at(self, millis: u64) -> Option<RequestId> {
        (self != Self::NONE).then(|| RequestId::new(millis, self.0.into()))
    }
}

/// The increments that a partial reversal has counted, and that have not arrived.
/// It is packed to keep a [`Hold`] within its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct Overtaken {
    pub amount: u64,
    /// How much the reversal has given back of that, and of those that have come since and are held in full.
    pub given_back: u64,
    /// The Unix time in the reversal's ID.
    pub second: u32,
}

impl Hold {
    /// Notes a partial reversal that leaves `total`, unless that is zero. It moves no money.
    pub fn reduced_to(mut self, total: u64) -> Self {
        let is_early = total > self.remaining + self.captured && self.provenance.asked > 0;
        if total > 0 {
            self.provenance.ceiling = if is_early { total } else { 0 };
        }
        self
    }

    /// The clearing file of this cleared hold's row, or of all the refunds in its sum, if that is known.
    pub fn file(&self) -> Option<u64> {
        Some(self.provenance.ceiling).filter(|&file| file != 0)
    }

    /// Whether this cleared hold has taken the place of an open one. Only the sixth rules note that.
    pub fn has_found_its_hold(&self) -> bool {
        self.provenance.asked > 0
    }

    pub fn with_file(mut self, file: Option<u64>) -> Self {
        self.provenance.ceiling = file.unwrap_or_default();
        self
    }

    /// What it keeps from the available balance.
    pub fn held(&self) -> u64 {
        if self.is_refund || self.is_cleared { 0 } else { self.remaining }
    }
}

/// The annexes of all accounts.
pub struct Annexes {
    controls: Array<Region<Controls>>,
    holds: Map<(AccountId, RequestId), Hold>,
    expiries: Map<(u64, AccountId, RequestId), ()>,
    /// Those of the cleared holds, which give way to open ones in this order.
    cleared: Map<(u64, AccountId, RequestId), ()>,
    /// How many open holds each author has, if any.
    authors: Map<Author, u64>,
    most_holds: u64,
    /// What is left of the latest cleared holds to be forgotten. It is no part of any account.
    pub forgotten_rows: ForgottenNames,
}

impl Annexes {
    pub fn new(budget: u64, memory: &Memory) -> Result<Self, OutOfMemory> {
        Ok(Self {
            controls: Array::new(Region::new(
                (budget * Budgets::MOST_GROWTH / CONTROLS_BYTES) as usize,
                memory,
            )?),
            holds: Map::new(),
            expiries: Map::new(),
            cleared: Map::new(),
            authors: Map::new(),
            most_holds: 0,
            forgotten_rows: ForgottenNames::new(),
        })
    }

    pub fn set_budget(&mut self, budget: u64) {
        self.most_holds = budget / HOLDS_PART_OF_MEMORY / HOLD_BYTES;
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { controls, holds, expiries, cleared, authors, most_holds: _, forgotten_rows } = self;
        forgotten_rows.undo_step(undo_step);
        controls.undo_step(undo_step);
        holds.undo_step(undo_step);
        expiries.undo_step(undo_step);
        cleared.undo_step(undo_step);
        authors.undo_step(undo_step);
    }

    /// With those that are cleared.
    pub fn hold_count(&self) -> u64 {
        self.holds.len() as u64
    }

    pub fn open_hold_count(&self) -> u64 {
        self.expiries.len() as u64
    }

    /// An author may use the reserve while it has fewer holds than there are places left.
    pub fn has_space_for_hold(&self, author: Author) -> bool {
        self.hold_count() < self.most_holds
            || (author != Author::UNKNOWN && self.holds_of(author) < self.places_left())
    }

    /// With the reserve.
    fn places_left(&self) -> u64 {
        (self.most_holds + self.most_holds / HOLDS_FOR_ONE_IN_RESERVE).saturating_sub(self.hold_count())
    }

    fn holds_of(&self, author: Author) -> u64 {
        self.authors.get(&author).copied().unwrap_or(0)
    }

    fn count_holds(&mut self, author: Author, change: i64) {
        match self.holds_of(author).checked_add_signed(change).expect("a hold is closed once") {
            0 => self.authors.remove(author),
            count => self.authors.insert(author, count),
        }
    }

    pub fn charged_bytes(&self) -> u64 {
        self.hold_count() * HOLD_BYTES + self.controls.len() as u64 * CONTROLS_BYTES
    }

    pub fn controls(&self, account: &Account) -> Controls {
        account.controls.checked_sub(1).map_or(Controls::NONE, |row| self.controls[row as usize])
    }

    /// The caller has checked that there is space.
    pub fn set_controls(&mut self, account: &mut Account, controls: Controls) {
        match account.controls.checked_sub(1) {
            Some(row) => *self.controls.edit(row as usize) = controls,
            None => {
                self.controls.push(controls);
                account.controls = self.controls.len() as u32;
            }
        }
    }

    /// The open hold with this ID.
    pub fn hold(&self, account: &Account, id: RequestId) -> Option<Hold> {
        self.any_hold(account, id).filter(|hold| !hold.is_cleared)
    }

    /// The same, or the cleared one.
    pub fn any_hold(&self, account: &Account, id: RequestId) -> Option<Hold> {
        self.holds.get(&(account.number(), id)).copied()
    }

    /// The open ones, by ID.
    pub fn holds(&self, account: &Account) -> impl Iterator<Item = (RequestId, Hold)> {
        self.all_holds(account).filter(|(_, hold)| !hold.is_cleared)
    }

    /// The same, with the cleared ones.
    pub fn all_holds(&self, account: &Account) -> impl Iterator<Item = (RequestId, Hold)> {
        let number = account.number();
        let all = (account.open_holds > 0).then(|| self.holds.range((number, RequestId(0))..));
        all.into_iter().flatten().take(account.open_holds.into()).map(|(&(_, id), &hold)| (id, hold))
    }

    /// Opens, changes or closes a hold, and keeps the account's sums. A hold with nothing remaining is closed.
    pub fn set_hold(&mut self, account: &mut Account, id: RequestId, hold: Hold) {
        let before = self.any_hold(account, id);
        let (key, expiry) = ((account.number(), id), (hold.expires_millis, account.number(), id));
        account.held = account.held - before.map_or(0, |before| before.held()) + hold.held();
        // A hold stays its first author's, whoever changes it.
        let hold = Hold { author: before.map_or(hold.author, |before| before.author), ..hold };
        if hold.remaining == 0 {
            self.count_holds(hold.author, -1);
            self.holds.remove(key);
            self.expiries_like(&hold).remove(expiry);
            account.open_holds -= 1;
            return;
        }
        self.holds.insert(key, hold);
        if before.is_none() {
            self.count_holds(hold.author, 1);
            self.expiries_like(&hold).insert(expiry, ());
            account.open_holds += 1;
        }
    }

    fn expiries_like(&mut self, hold: &Hold) -> &mut Map<(u64, AccountId, RequestId), ()> {
        if hold.is_cleared { &mut self.cleared } else { &mut self.expiries }
    }

    /// The account of the hold that expired first, if any has. Cleared holds come after the others.
    pub fn first_expired(&self, now_millis: u64) -> Option<AccountId> {
        let firsts = [&self.expiries, &self.cleared].map(|expiries| expiries.keys().next());
        firsts.into_iter().flatten().find(|expiry| expiry.0 <= now_millis).map(|expiry| expiry.1)
    }

    /// The account of the oldest cleared hold.
    pub fn first_cleared(&self) -> Option<AccountId> {
        self.cleared.keys().next().map(|expiry| expiry.1)
    }

    /// `flags u8 | holds u8 | [controls] | holds`. Controls are packed fields. A hold is its ID and packed fields, and
    /// then those of its provenance if any hold has one, and likewise its author.
    pub fn encode(&self, account: &Account, out: &mut Vec<u8>) {
        let has_provenance = self
            .all_holds(account)
            .any(|(_, hold)| hold.is_cleared || hold.provenance != Provenance::default());
        let flags =
            (HAS_CONTROLS * u8::from(account.controls != 0)) | (HAS_PROVENANCE * u8::from(has_provenance));
        let has_authors = self.holds(account).any(|(_, hold)| hold.author != Author::UNKNOWN);
        out.extend([flags | (HAS_AUTHORS * u8::from(has_authors)), account.open_holds]);
        if account.controls != 0 {
            let Controls { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, frozen } =
                self.controls(account);
            // What is not set is the greatest number, which one more makes the shortest.
            append([payment_cap, daily_cap, day_ends_millis].map(|field| field.wrapping_add(1)), 0, out);
            append([today.0, spent_today, day_starts.into(), frozen.into()], 0, out);
        }
        for (id, hold) in self.all_holds(account) {
            let Hold {
                remaining,
                captured,
                expires_millis,
                day,
                counted,
                is_refund,
                is_cleared,
                approval_code,
                provenance,
                author,
            } = hold;
            out.extend(id.0.to_le_bytes());
            append(
                [remaining, captured, expires_millis, day.0, counted],
                IS_REFUND * u16::from(is_refund),
                out,
            );
            if has_provenance {
                let Provenance {
                    asked,
                    granted,
                    ceiling,
                    alias,
                    is_repeated,
                    increment,
                    is_increased,
                    fee,
                    overtaken,
                    reference,
                    is_forced,
                    may_be_completed,
                    has_no_forgotten_row,
                    has_row,
                } = provenance;
                let more =
                    Some([increment.0, fee, overtaken.amount, overtaken.given_back, overtaken.second.into()])
                        .filter(|more| *more != [0; 5]);
                let marks = u64::from(is_repeated)
                    | (IS_INCREASED * u64::from(is_increased))
                    | (MAY_BE_COMPLETED * u64::from(may_be_completed))
                    | (HAS_NO_FORGOTTEN_ROW * u64::from(has_no_forgotten_row))
                    | (HAS_ROW * u64::from(has_row))
                    | (IS_FORCED * u64::from(is_forced))
                    | (u64::from(reference.0) << REFERENCE_SHIFT)
                    | (u64::from(approval_code) << APPROVAL_CODE_SHIFT)
                    | (IS_CLEARED * u64::from(is_cleared));
                append([asked, granted, ceiling, alias.0, marks | more.map_or(0, |_| HAS_MORE)], 0, out);
                more.into_iter().for_each(|more| append(more, 0, out));
            }
            if has_authors {
                out.extend(author.0.to_le_bytes());
            }
        }
    }

    /// Gives an account that has no annex yet the one that `reader` is at.
    pub fn load(&mut self, account: &mut Account, reader: &mut Reader) -> Result<(), Malformed> {
        const NO_SPACE: Malformed =
            Malformed("the checkpoint's holds and controls do not fit in account_memory");
        let (flags, holds) = (reader.u8()?, reader.u8()?);
        if flags & HAS_CONTROLS != 0 {
            let [payment_cap, daily_cap, day_ends_millis] = take(reader)?.map(|field| field.wrapping_sub(1));
            let [today, spent_today, day_starts, frozen] = take(reader)?;
            if self.controls.len() == self.controls.capacity() {
                return Err(NO_SPACE);
            }
            let (today, day_starts, frozen) = (Day(today), day_starts as u32, frozen as u32);
            let controls =
                Controls { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, frozen };
            self.set_controls(account, controls);
        }
        for _ in 0..holds {
            let id = RequestId(reader.u128()?);
            let widths = reader.u16()?;
            let [remaining, captured, expires_millis, day, counted] = unpack(widths.into(), reader)?;
            let (day, is_refund) = (Day(day), widths & IS_REFUND != 0);
            let [asked, granted, ceiling, alias, marks] =
                if flags & HAS_PROVENANCE == 0 { [0; 5] } else { take(reader)? };
            let (is_repeated, is_cleared) = (marks & 1 != 0, marks & IS_CLEARED != 0);
            let [increment, fee, amount, given_back, second] =
                if marks & HAS_MORE == 0 { [0; 5] } else { take(reader)? };
            let (alias, increment) = (Alias(alias), Alias(increment));
            let provenance = Provenance {
                asked,
                granted,
                ceiling,
                alias,
                is_repeated,
                increment,
                is_increased: marks & IS_INCREASED != 0,
                fee,
                overtaken: Overtaken { amount, given_back, second: second as u32 },
                reference: Reference((marks >> REFERENCE_SHIFT) as u32),
                is_forced: marks & IS_FORCED != 0,
                may_be_completed: marks & MAY_BE_COMPLETED != 0,
                has_no_forgotten_row: marks & HAS_NO_FORGOTTEN_ROW != 0,
                has_row: marks & HAS_ROW != 0,
            };
            let approval_code = (marks >> APPROVAL_CODE_SHIFT) as u16;
            let author = if flags & HAS_AUTHORS == 0 { Author::UNKNOWN } else { Author(reader.u32()?) };
            let hold = Hold {
                remaining,
                captured,
                expires_millis,
                day,
                counted,
                is_refund,
                is_cleared,
                approval_code,
                provenance,
                author,
            };
            let is_possible = remaining > 0
                && holds <= Statement::MOST_HOLDS
                && account.posted().checked_add_unsigned(hold.held()).is_some();
            if !is_possible || self.any_hold(account, id).is_some() {
                return Err(Malformed("an account has a hold that it cannot have"));
            }
            if self.places_left() == 0 {
                return Err(NO_SPACE);
            }
            self.set_hold(account, id, hold);
        }
        Ok(())
    }
}

/// `widths u16 | fields`, for up to five, which leaves a bit of the widths for `flag`.
fn append<const N: usize>(fields: [u64; N], flag: u16, out: &mut Vec<u8>) {
    let mut packed = [[0; 8]; N];
    let (widths, length) = pack(fields, packed.as_flattened_mut());
    out.extend((widths as u16 | flag).to_le_bytes());
    out.extend(&packed.as_flattened()[..length]);
}

fn take<const N: usize>(reader: &mut Reader) -> Result<[u64; N], Malformed> {
    unpack(reader.u16()?.into(), reader)
}
