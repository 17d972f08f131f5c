//! What only some accounts have: open holds, pending refunds, and an issuer's controls.
//!
//! An annex is part of its account. It changes only while the account's row is being edited, and a snapshot writes
//! it right after the row. So it needs no cursor, part or digest of its own.

use std::sync::Arc;

use types::packed::{append, take, unpack};
use types::{
    AccountHash, AccountId, BucketId, Buckets, Facts, HashKey, Malformed, NO_CAP, Plain, Reader, RequestId,
    Statement,
};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::accounts::Account;
use crate::image::Sum;
use crate::pool::{Handle, Item, Pool};
use crate::purchase::Purchase;
use crate::region::{WITH_FOREIGN_ROWS, fetch_batch};
use crate::self_check::check_of;
use crate::tally::Tally;
use crate::trail::Balances;
use crate::undo::{Map, UndoStep, Value};
use crate::{Memory, OutOfMemory};

/// What an open hold is charged of `account_memory`. With an annex of its own, and its place among the expiries, it is about that.
pub const HOLD_BYTES: u64 = 240;
/// What a hold's copy of its record is charged besides its bytes: its place in a tree, and its allocation.
const COPY_BYTES: u64 = 128;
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
const NO_SPACE: Malformed = Malformed("the checkpoint's holds and controls do not fit in account_memory");

/// An open hold, or a pending refund.
#[derive(Clone, Copy, Debug, Default, FromZeros)]
pub struct Hold {
    pub remaining: u64,
    pub captured: u64,
    pub expires_millis: u64,
    /// The day on which it last grew, and how much of it counts against that day.
    pub day: Day,
    pub counted: u64,
    /// A pending refund is named, reversed and expired as a hold is, but is in neither balance.
    pub is_refund: bool,
    pub history: History,
    pub author: Author,
}

/// What a hold's record can have, which says who needs that record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromZeros)]
#[repr(u8)]
pub enum History {
    /// A plain request has placed it, and that is all its record.
    #[default]
    Placed,
    /// It is plain, and may have had captures, but has had no row.
    Captured,
    /// It is plain, and has had a row.
    Cleared,
    /// Events have placed it, and its amount follows from its record.
    Events,
}

/// Stands for the name in the certificate that has placed a hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, FromZeros)]
pub struct Author(pub u32);

impl Author {
    /// That of a hold which names none.
    pub const UNKNOWN: Self = Self(0);

    /// The authority chooses names, and no caller does, so the hash needs no key.
    pub fn named(name: &str) -> Self {
        if name.is_empty() { Self::UNKNOWN } else { Self(xxh3_64(name.as_bytes()) as u32 | 1) }
    }
}

impl Hold {
    /// What it keeps from the available balance.
    pub fn held(&self) -> u64 {
        if self.is_refund { 0 } else { self.remaining }
    }
}

/// One cache line, which an account has once it has had a control, and while it has a hold.
#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(64))]
struct Annex {
    controls: Controls,
    /// What is left of all its open holds.
    held: u64,
    /// Those are a list, by ID. It has the pending refunds too.
    first_hold: Option<Handle>,
    open_holds: u8,
    is_taken: bool,
}

impl Annex {
    const EMPTY: Self =
        Self { controls: Controls::NONE, held: 0, first_hold: None, open_holds: 0, is_taken: true };

    /// Without its holds.
    #[inline]
    fn check(&self, account: &Account) -> Sum {
        let Controls { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, frozen } =
            self.controls;
        let flags = u64::from(self.open_holds) << 1 | u64::from(account.has_controls());
        check_of([
            [account.number().0, spent_today],
            [payment_cap, daily_cap],
            [today.0, day_ends_millis],
            [day_starts.into(), frozen.into()],
            [self.held, flags],
        ])
    }
}

impl Item for Annex {
    fn is_vacant(&self) -> bool {
        !self.is_taken
    }
}

#[derive(Clone, Copy, FromZeros)]
#[repr(C)]
struct ListedHold {
    id: u128,
    hold: Hold,
    next: Option<Handle>,
    /// That of its account.
    bucket: u16,
}

impl ListedHold {
    fn check(&self, account: &Account) -> Sum {
        let Hold { remaining, captured, expires_millis, day, counted, is_refund, history, author } =
            self.hold;
        let flags = u64::from(author.0) << 16 | (history as u64) << 8 | u64::from(is_refund);
        check_of([
            [account.number().0, remaining],
            [self.id as u64, (self.id >> 64) as u64],
            [captured, expires_millis],
            [day.0, counted],
            [flags, 0],
        ])
    }
}

fn check_of_copy(RequestId(id): RequestId, bytes: &[u8]) -> Sum {
    check_of([[id as u64, xxh3_64(bytes)]])
}

impl Item for ListedHold {
    fn is_vacant(&self) -> bool {
        self.hold.remaining == 0
    }
}

/// When a hold expires, its account, and its ID.
type Expiring = (u64, AccountId, RequestId);

/// The annexes of all accounts.
pub struct Annexes {
    hash_key: HashKey,
    buckets: Buckets,
    annexes: Pool<Annex>,
    /// How many of them have controls.
    controlled: Tally,
    holds: Pool<ListedHold>,
    own_holds: Tally,
    expiries: Map<Expiring, ()>,
    /// Those of the holds that are being loaded. They come in no order, and sorting is faster than inserting each.
    loaded_expiries: Vec<Expiring>,
    /// No hold expires before this. It is brought up to date as each entry begins.
    soonest_expiry_millis: u64,
    /// Some holds' copies of their records, which give way to anything else that needs the memory.
    copies: Map<(AccountId, RequestId), Arc<[u8]>>,
    /// What those are charged.
    copy_bytes: Tally,
    /// How many open holds each author has, if any, in these buckets. After a split they may still be the parent's.
    authors: Map<Author, u64>,
    buckets_of_authors: Value<Buckets>,
    most_holds: u64,
    /// The [running sum](crate::self_check) of the annexes, their holds and their copies.
    checks: Value<Sum>,
}

impl Annexes {
    /// For a budget that can be raised to `most_bytes`.
    pub fn new(
        most_bytes: u64,
        most_accounts: u64,
        hash_key: HashKey,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        let most_holds = most_bytes / HOLDS_PART_OF_MEMORY / HOLD_BYTES;
        Ok(Self {
            hash_key,
            buckets: Buckets::ALL,
            annexes: Pool::new(WITH_FOREIGN_ROWS * most_accounts, memory)?,
            controlled: Tally::new(),
            holds: Pool::new(WITH_FOREIGN_ROWS * with_reserve(most_holds), memory)?,
            own_holds: Tally::new(),
            loaded_expiries: Vec::new(),
            soonest_expiry_millis: 0,
            expiries: Map::new(),
            copies: Map::new(),
            copy_bytes: Tally::new(),
            authors: Map::new(),
            buckets_of_authors: Value::new(Buckets::ALL),
            most_holds: 0,
            checks: Value::default(),
        })
    }

    pub fn set_budget(&mut self, budget: u64) {
        self.most_holds = budget / HOLDS_PART_OF_MEMORY / HOLD_BYTES;
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self {
            annexes,
            controlled,
            holds,
            expiries,
            copies,
            copy_bytes,
            authors,
            buckets_of_authors,
            own_holds,
            hash_key: _,
            buckets: _,
            loaded_expiries: _,
            soonest_expiry_millis,
            most_holds: _,
            checks,
        } = self;
        if undo_step == UndoStep::Undo {
            *soonest_expiry_millis = 0;
        }
        annexes.undo_step(undo_step);
        controlled.undo_step(undo_step);
        holds.undo_step(undo_step);
        expiries.undo_step(undo_step);
        copies.undo_step(undo_step);
        copy_bytes.undo_step(undo_step);
        authors.undo_step(undo_step);
        buckets_of_authors.undo_step(undo_step);
        own_holds.undo_step(undo_step);
        checks.undo_step(undo_step);
    }

    pub fn checks(&self) -> Sum {
        *self.checks
    }

    /// The account's share of that, as it is in memory now.
    #[inline]
    pub fn check_of(&self, account: &Account) -> Sum {
        let of_hold = |(_, listed): (Handle, &ListedHold)| {
            let id = RequestId(listed.id);
            let copy = self.copies.get(&(account.number(), id));
            listed.check(account) + copy.map_or(Sum::default(), |bytes| check_of_copy(id, bytes))
        };
        self.check_of_annex(account) + self.list(account).map(of_hold).sum::<Sum>()
    }

    #[inline(always)]
    fn check_of_annex(&self, account: &Account) -> Sum {
        account.annex.map_or(Sum::default(), |handle| self.annexes[handle].check(account))
    }

    pub fn is_empty(&self) -> bool {
        self.annexes.count() == 0
    }

    pub fn hold_count(&self) -> u64 {
        self.own_holds.own()
    }

    fn bucket_of(&self, account: &Account) -> BucketId {
        AccountHash::of(&self.hash_key, account.number()).bucket()
    }

    /// An author may use the reserve while it has fewer holds than there are places left. See [`Self::count_own_authors`].
    pub fn has_space_for_hold(&self, author: Author) -> bool {
        self.has_space_for(HOLD_BYTES)
            || (author != Author::UNKNOWN && self.holds_of(author) < self.places_left())
    }

    /// Within the part of the memory that is for holds and their copies.
    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.hold_count() * HOLD_BYTES + self.copy_bytes.own() + bytes <= self.most_holds * HOLD_BYTES
    }

    /// With the reserve.
    fn places_left(&self) -> u64 {
        with_reserve(self.most_holds).saturating_sub(self.hold_count())
    }

    fn holds_of(&self, author: Author) -> u64 {
        self.authors.get(&author).copied().unwrap_or(0)
    }

    fn count_hold(&mut self, listed: &ListedHold, change: i32) {
        self.own_holds.add(BucketId(listed.bucket), change);
        if self.buckets_of_authors.contains(BucketId(listed.bucket)) {
            count_for(&mut self.authors, listed.hold.author, change);
        }
    }

    /// Takes the foreign holds out of their authors' counts, if the next hold would be decided by those. That takes a pass over
    /// all holds, but only a shard that has refilled its halved memory for holds before it is tidy ever needs one.
    pub fn count_own_authors(&mut self) {
        let (counted, own) = (*self.buckets_of_authors, self.buckets);
        if counted != own && self.holds.count() as u64 > self.hold_count() && !self.has_space_for(HOLD_BYTES)
        {
            for listed in self.holds.iter() {
                if counted.contains(BucketId(listed.bucket)) && !own.contains(BucketId(listed.bucket)) {
                    count_for(&mut self.authors, listed.hold.author, -1);
                }
            }
            *self.buckets_of_authors = own;
        }
    }

    pub fn charged_bytes(&self) -> u64 {
        self.hold_count() * HOLD_BYTES + self.copy_bytes.own() + self.controlled.own() * CONTROLS_BYTES
    }

    #[inline(always)]
    fn annex(&self, account: &Account) -> &Annex {
        account.annex.map_or(&Annex::EMPTY, |handle| &self.annexes[handle])
    }

    #[inline(always)]
    fn edit(&mut self, account: &mut Account) -> &mut Annex {
        let handle = *account.annex.get_or_insert_with(|| self.annexes.add(Annex::EMPTY));
        self.annexes.edit(handle)
    }

    /// Brings the annexes of a batch of `accounts` into the cache, if they may be needed, and the first hold of each.
    #[inline]
    pub fn fetch<'a>(&self, accounts: impl Iterator<Item = &'a Account> + Clone, needs_holds: bool) {
        let needs_holds = needs_holds && self.hold_count() > 0;
        if needs_holds || self.controlled.own() > 0 {
            fetch_batch(accounts.clone(), |account| &self.annex(account).held);
        }
        if needs_holds {
            let holds = accounts.filter_map(|account| self.annex(account).first_hold);
            fetch_batch(holds.clone(), |first| &self.holds[first].id);
            fetch_batch(holds, |first| &self.holds[first].next);
        }
    }

    #[inline]
    pub fn balances(&self, account: &Account) -> Balances {
        let posted = account.net.strict_add_unsigned(self.annex(account).held);
        Balances { available: account.balance(), posted, arrears: account.arrears().cast_signed() }
    }

    /// With its pending refunds.
    #[inline]
    pub fn open_holds(&self, account: &Account) -> u8 {
        self.annex(account).open_holds
    }

    /// Of an account that has only holds, this does not read the annex.
    #[inline(always)]
    pub fn controls(&self, account: &Account) -> &Controls {
        if account.has_controls() { &self.annex(account).controls } else { &Controls::NONE }
    }

    /// The caller has checked that there is space.
    #[inline]
    pub fn set_controls(&mut self, account: &mut Account, controls: Controls) {
        let before = self.check_of_annex(account);
        if !account.has_controls() {
            account.note_controls();
            self.controlled.add(self.bucket_of(account), 1);
        }
        self.edit(account).controls = controls;
        let change = self.check_of_annex(account) - before;
        *self.checks += change;
    }

    fn list(&self, account: &Account) -> impl Iterator<Item = (Handle, &ListedHold)> {
        let read = |handle: Option<Handle>| handle.map(|handle| (handle, &self.holds[handle]));
        std::iter::successors(read(self.annex(account).first_hold), move |(_, listed)| read(listed.next))
    }

    /// The open hold with this ID. It may have expired, unless the account is live.
    pub fn hold(&self, account: &Account, id: RequestId) -> Option<Hold> {
        self.list(account).find(|(_, listed)| listed.id == id.0).map(|(_, listed)| listed.hold)
    }

    /// The open ones, by ID.
    pub fn holds(&self, account: &Account) -> impl Iterator<Item = (RequestId, Hold)> {
        self.list(account).map(|(_, listed)| (RequestId(listed.id), listed.hold))
    }

    /// Opens, changes or closes a hold, and keeps the account's sums. A hold with nothing remaining is closed.
    pub fn set_hold(&mut self, account: &mut Account, id: RequestId, hold: Hold) {
        let (is_new, expiry) =
            (self.set_in_list(account, id, hold), (hold.expires_millis, account.number(), id));
        if hold.remaining == 0 {
            self.drop_copy(account, id);
            self.expiries.remove(expiry);
        } else if is_new {
            self.expiries.insert(expiry, ());
            self.soonest_expiry_millis = self.soonest_expiry_millis.min(hold.expires_millis);
        }
    }

    /// Returns whether the hold is new.
    fn set_in_list(&mut self, account: &mut Account, RequestId(id): RequestId, hold: Hold) -> bool {
        let mut annex = *self.annex(account);
        let previous = self.list(account).take_while(|(_, listed)| listed.id < id).last().map(|it| it.0);
        let link = previous.map_or(annex.first_hold, |previous| self.holds[previous].next);
        let before = link.map(|handle| (handle, self.holds[handle])).filter(|(_, listed)| listed.id == id);
        let mut change =
            -self.check_of_annex(account) - before.map_or(Sum::default(), |it| it.1.check(account));
        annex.held = annex.held - before.map_or(0, |(_, before)| before.hold.held()) + hold.held();
        let link = match before {
            Some((handle, before)) if hold.remaining == 0 => {
                self.count_hold(&before, -1);
                annex.open_holds -= 1;
                self.holds.remove(handle);
                before.next
            }
            Some((handle, before)) => {
                // A hold stays its first author's, whoever changes it.
                self.holds.edit(handle).hold = Hold { author: before.hold.author, ..hold };
                change += self.holds[handle].check(account);
                link
            }
            None => {
                assert!(hold.remaining > 0, "a hold is closed once");
                let listed = ListedHold { id, hold, next: link, bucket: self.bucket_of(account).0 };
                self.count_hold(&listed, 1);
                annex.open_holds += 1;
                change += listed.check(account);
                Some(self.holds.add(listed))
            }
        };
        *previous.map_or(&mut annex.first_hold, |previous| &mut self.holds.edit(previous).next) = link;
        match account.annex.filter(|_| annex.open_holds == 0 && !account.has_controls()) {
            Some(unused) => {
                self.annexes.remove(unused);
                account.annex = None;
            }
            None => *self.edit(account) = annex,
        }
        change += self.check_of_annex(account);
        *self.checks += change;
        before.is_none()
    }

    pub fn begin_entry(&mut self) {
        self.soonest_expiry_millis = self.expiries.keys().next().map_or(u64::MAX, |expiry| expiry.0);
    }

    /// If not, no account has a hold to give back.
    #[inline(always)]
    pub fn may_have_expired(&self, now_millis: u64) -> bool {
        self.soonest_expiry_millis <= now_millis
    }

    /// The account of the hold that expired first, if any has.
    pub fn first_expired(&self, now_millis: u64) -> Option<AccountId> {
        self.expiries.keys().next().filter(|expiry| expiry.0 <= now_millis).map(|expiry| expiry.1)
    }

    /// The whole record of the purchase with this hold, if the hold has it.
    pub fn copy(&self, account: &Account, id: RequestId) -> Option<Purchase> {
        let hold = self.hold(account, id)?;
        if hold.history == History::Placed {
            let mut facts = Facts::default();
            facts.plain = Some(if hold.is_refund { Plain::PendingRefund } else { Plain::Hold });
            return Some(Purchase::of(facts));
        }
        let bytes = self.copies.get(&(account.number(), id))?;
        Some(Purchase::from_bytes(id, bytes).expect("a copy is written here, or checked as it is loaded"))
    }

    /// About how many events and captures that copy has, if there is one.
    pub fn copy_length(&self, account: AccountId, id: RequestId) -> Option<usize> {
        self.copies.get(&(account, id)).map(|bytes| Purchase::length_of_copy(bytes))
    }

    /// Replaces an open hold's copy, or drops it if the new one does not fit. `free_bytes` are left of `account_memory`.
    pub fn keep_copy(&mut self, account: &mut Account, id: RequestId, bytes: &[u8], free_bytes: u64) {
        let (freed, needed) = (self.drop_copy(account, id), COPY_BYTES + bytes.len() as u64);
        if needed <= free_bytes + freed && self.has_space_for(needed) {
            self.insert_copy(account, id, bytes);
        }
    }

    fn insert_copy(&mut self, account: &Account, id: RequestId, bytes: &[u8]) {
        self.copy_bytes.add(self.bucket_of(account), COPY_BYTES as i32 + bytes.len() as i32);
        *self.checks += check_of_copy(id, bytes);
        self.copies.insert((account.number(), id), bytes.into());
    }

    /// Returns what it was charged. A copy is part of its account, which must be being edited.
    pub fn drop_copy(&mut self, account: &mut Account, id: RequestId) -> u64 {
        let Some(bytes) = self.copies.get(&(account.number(), id)) else { return 0 };
        let freed = COPY_BYTES + bytes.len() as u64;
        *self.checks -= check_of_copy(id, bytes);
        self.copy_bytes.add(self.bucket_of(account), -(freed as i32));
        self.copies.remove((account.number(), id));
        freed
    }

    /// The hold whose copy is the next to give way.
    pub fn first_copy(&self) -> Option<(AccountId, RequestId)> {
        self.copies.keys().next().copied()
    }

    /// `flags u8 | holds u8 | [controls] | holds`. Controls are packed fields. A hold is its ID, packed fields, and its copy.
    pub fn encode(&self, account: &Account, out: &mut Vec<u8>) {
        out.extend([HAS_CONTROLS * u8::from(account.has_controls()), self.open_holds(account)]);
        if account.has_controls() {
            let Controls { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, frozen } =
                *self.controls(account);
            // What is not set is the greatest number, which one more makes the shortest.
            append([payment_cap, daily_cap, day_ends_millis].map(|field| field.wrapping_add(1)), 0, out);
            append([today.0, spent_today, day_starts.into(), frozen.into()], 0, out);
        }
        for (id, hold) in self.holds(account) {
            let Hold { remaining, captured, expires_millis, day, counted, is_refund, history, author } = hold;
            let has_events = matches!(history, History::Cleared | History::Events);
            let copy = has_events.then(|| self.copies.get(&(account.number(), id))).flatten();
            let copy = copy.map_or(&[][..], |bytes| bytes);
            out.extend(id.0.to_le_bytes());
            append(
                [remaining, captured, expires_millis, day.0, counted],
                IS_REFUND * u16::from(is_refund),
                out,
            );
            append([history as u64, author.0.into(), copy.len() as u64], 0, out);
            out.extend(copy);
        }
    }

    /// Gives an account that has no annex yet the one that `reader` is at. The caller checks that the copies fit.
    pub fn load(&mut self, account: &mut Account, reader: &mut Reader) -> Result<(), Malformed> {
        let (flags, holds) = (reader.u8()?, reader.u8()?);
        if account.is_card() {
            return Err(Malformed("a card has holds or controls"));
        }
        if flags & HAS_CONTROLS != 0 {
            let [payment_cap, daily_cap, day_ends_millis] = take(reader)?.map(|field| field.wrapping_sub(1));
            let [today, spent_today, day_starts, frozen] = take(reader)?;
            let (today, day_starts, frozen) = (Day(today), day_starts as u32, frozen as u32);
            let controls =
                Controls { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, frozen };
            self.load_controls(account, controls)?;
        }
        for _ in 0..holds {
            let (id, widths) = (RequestId(reader.u128()?), reader.u16()?);
            let [remaining, captured, expires_millis, day, counted] = unpack(widths.into(), reader)?;
            let [history, author, copy_bytes] = take(reader)?;
            let history = match (history, copy_bytes) {
                (0, 0) => History::Placed,
                (1, 0) => History::Captured,
                (2, _) => History::Cleared,
                (3, _) => History::Events,
                _ => return Err(Malformed("a hold's history is unknown")),
            };
            let (day, is_refund, author) = (Day(day), widths & IS_REFUND != 0, Author(author as u32));
            let hold = Hold { remaining, captured, expires_millis, day, counted, is_refund, history, author };
            self.load_hold(account, id, hold)?;
            if copy_bytes > 0 {
                let copy = reader.bytes(copy_bytes as usize)?;
                Purchase::from_bytes(id, copy)?;
                self.insert_copy(account, id, copy);
            }
        }
        Ok(())
    }

    pub fn load_controls(&mut self, account: &mut Account, controls: Controls) -> Result<(), Malformed> {
        if self.annexes.is_full() {
            return Err(NO_SPACE);
        }
        self.set_controls(account, controls);
        Ok(())
    }

    pub fn load_hold(&mut self, account: &mut Account, id: RequestId, hold: Hold) -> Result<(), Malformed> {
        let is_possible = hold.remaining > 0
            && self.open_holds(account) < Statement::MOST_HOLDS
            && self.balances(account).posted.checked_add_unsigned(hold.held()).is_some();
        if !is_possible || self.hold(account, id).is_some() {
            return Err(Malformed("an account has a hold that it cannot have"));
        }
        if self.places_left() == 0 || (account.annex.is_none() && self.annexes.is_full()) {
            return Err(NO_SPACE);
        }
        self.set_in_list(account, id, hold);
        self.loaded_expiries.push((hold.expires_millis, account.number(), id));
        Ok(())
    }

    /// Loaded holds do not expire before this is called.
    pub fn finish_loading(&mut self) {
        let expiries = std::mem::take(&mut self.loaded_expiries).into_iter();
        self.expiries = expiries.map(|expiry| (expiry, ())).collect();
    }
}

/// The annexes' part in [tidying](crate::tidying).
impl Annexes {
    pub fn narrow(&mut self, buckets: Buckets) {
        self.buckets = buckets;
        for tally in [&mut self.controlled, &mut self.own_holds, &mut self.copy_bytes] {
            tally.narrow(buckets);
        }
    }

    /// For a foreign account, which is left in no fit state.
    pub fn drop_annex(&mut self, account: &mut Account) {
        while let Some(first) = self.annex(account).first_hold {
            let ListedHold { id, hold, .. } = self.holds[first];
            self.set_hold(account, RequestId(id), Hold { remaining: 0, ..hold });
        }
        let check = self.check_of_annex(account);
        *self.checks -= check;
        account.annex.take().into_iter().for_each(|annex| self.annexes.remove(annex));
    }

    pub fn begin_packing(&mut self) {
        self.annexes.begin_packing();
        self.holds.begin_packing();
    }

    pub fn pack(&mut self, account: &mut Account) {
        let Some(annex) = &mut account.annex else { return };
        *annex = self.annexes.pack(*annex);
        let mut last = self.annexes[*annex].first_hold.map(|first| self.holds.pack(first));
        self.annexes.edit(*annex).first_hold = last;
        while let Some(hold) = last {
            last = self.holds[hold].next.map(|next| self.holds.pack(next));
            self.holds.edit(hold).next = last;
        }
    }

    pub fn finish_packing(&mut self) {
        self.annexes.finish_packing();
        self.holds.finish_packing();
    }

    pub fn give_back(&mut self) -> bool {
        self.annexes.give_back() || self.holds.give_back()
    }
}

fn count_for(authors: &mut Map<Author, u64>, author: Author, change: i32) {
    let count = authors.get(&author).copied().unwrap_or(0);
    match count.checked_add_signed(change.into()).expect("a hold is closed once") {
        0 => authors.remove(author),
        count => authors.insert(author, count),
    }
}

fn with_reserve(most_holds: u64) -> u64 {
    most_holds + most_holds / HOLDS_FOR_ONE_IN_RESERVE
}
