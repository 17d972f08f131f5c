//! Balances and limits: the hot part of every account.
//!
//! Accounts lie in one array, in the order of their arrival, and never move. So a snapshot is a [`Scan`] of the array.
//! Writing an account out early costs some ten bytes, once, however hot the account is.

use std::num::Wrapping;

use types::cache::Address;
use types::packed::{pack, unpack, unzigzag, zigzag};
use types::{AccountId, Budgets, Currency, HashKey, Malformed, Reader, RequestId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::{FromBytes, IntoBytes};

use crate::annex::Annexes;
use crate::image::Sum;
use crate::index::{Index, KeyHash, Table, power_of_two_within};
use crate::profiles::ProfileRow;
use crate::region::{BATCH, Region, prefetch_batch};
use crate::scan::Scan;
use crate::undo::{Array, UndoStep, Value};
use crate::{Memory, OutOfMemory, Part, PartKey};

/// What an account is charged of `account_memory`: its cache line and its share of the index.
pub const ACCOUNT_BYTES: u64 = 80;
const STEP_ACCOUNTS: u32 = 2048;
/// Finding an annex takes about as long as writing this many plain accounts.
const ANNEX_ACCOUNTS: u32 = 32;
/// Set in the widths of a record that an annex follows.
const HAS_ANNEX: u16 = 1 << 15;
/// Set in the widths of a record that goes on with `status u8 | currency u16`.
const HAS_STATUS: u16 = 1 << 14;
/// Set in the widths of a record that goes on with `arrears u64`.
const HAS_ARREARS: u16 = 1 << 13;
/// Set in the widths of a record that goes on with `rows before u64`.
const HAS_ROWS: u16 = 1 << 12;
/// Widths, and three fields of up to eight bytes.
const LONGEST_RECORD: usize = 2 + 3 * 8;

/// What a row is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes)]
pub struct Status(u8);

impl Status {
    pub const OPEN: Self = Self(0);
    pub const CLOSED: Self = Self(1);
    /// No account at all: see [`crate::linked_cards`].
    pub const CARD: Self = Self(2);
    pub const BLOCKED_CARD: Self = Self(3);
}

/// One cache line.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes)]
#[repr(C, align(64))]
pub struct Account {
    number: u64,
    /// The available balance.
    pub balance: i64,
    pub limit: i64,
    /// The last snapshot that wrote it out early.
    stamp: u32,
    /// Its profile's row plus one, or zero.
    profile: u32,
    /// What is left of all its open holds.
    pub held: u64,
    /// Every purchase that has had a row, or a message that posted money, has an ID from before this Unix millisecond.
    rows_before_millis: u64,
    /// With its pending refunds.
    pub open_holds: u8,
    pub status: Status,
    /// Its number in ISO 4217, or zero.
    currency: u16,
    /// Its controls' row plus one, or zero.
    pub controls: u32,
    /// What it owes beyond its limit. While there are any, the balance is at the limit.
    pub arrears: u64,
}

const _: () = assert!(size_of::<Account>() == 64);

impl Account {
    pub fn new(number: AccountId, balance: i64, limit: i64) -> Self {
        Self { number: number.0, balance, limit, ..Self::default() }
    }

    pub fn number(&self) -> AccountId {
        AccountId(self.number)
    }

    /// The same without its profile, holds and controls, which belong to one ledger's tables.
    pub fn bare(&self) -> Self {
        let &Self { status, currency, arrears, rows_before_millis, .. } = self;
        Self {
            status,
            currency,
            arrears,
            rows_before_millis,
            ..Self::new(self.number(), self.balance, self.limit)
        }
    }

    /// Whether its balance and limit alone decide an authorization that names no currency.
    #[inline]
    pub fn is_plain(&self) -> bool {
        u64::from(self.open_holds | self.status.0) | u64::from(self.controls) | self.arrears == 0
    }

    #[inline]
    fn has_annex(&self) -> bool {
        u32::from(self.open_holds) | self.controls != 0
    }

    pub fn is_closed(&self) -> bool {
        self.status == Status::CLOSED
    }

    pub fn is_card(&self) -> bool {
        matches!(self.status, Status::CARD | Status::BLOCKED_CARD)
    }

    pub fn currency(&self) -> Option<Currency> {
        Currency::new(self.currency)
    }

    pub fn set_currency(&mut self, currency: Option<Currency>) {
        self.currency = currency.map_or(0, Currency::code);
    }

    /// What the available balance would be if it could go below the limit.
    pub fn net(&self) -> i64 {
        self.balance.strict_sub_unsigned(self.arrears)
    }

    /// Divides `net` into the available balance and the arrears. So whatever adds to it repays the arrears first.
    pub fn set_net(&mut self, net: i64) {
        self.balance = net.max(self.limit);
        self.arrears = self.balance.abs_diff(net);
    }

    pub fn posted(&self) -> i64 {
        self.net().strict_add_unsigned(self.held)
    }

    pub fn note_row_of(&mut self, purchase: RequestId) {
        self.rows_before_millis = self.rows_before_millis.max(purchase.millis() + 1);
    }

    /// If not, a plain posting that names this purchase needs no record of it.
    pub fn may_have_row_of(&self, purchase: RequestId) -> bool {
        purchase.millis() < self.rows_before_millis
    }

    /// Appends what few accounts have, and returns the flags that say so.
    #[inline]
    fn write_options(&self, out: &mut Vec<u8>) -> u16 {
        let has_status = (self.status, self.currency) != (Status::OPEN, 0);
        if has_status {
            let [low, high] = self.currency.to_le_bytes();
            out.extend([self.status.0, low, high]);
        }
        if self.arrears > 0 {
            out.extend(self.arrears.to_le_bytes());
        }
        if self.rows_before_millis != 0 {
            out.extend(self.rows_before_millis.to_le_bytes());
        }
        (HAS_STATUS * u16::from(has_status))
            | (HAS_ARREARS * u16::from(self.arrears > 0))
            | (HAS_ROWS * u16::from(self.rows_before_millis != 0))
    }

    fn load_options(&mut self, flags: u16, reader: &mut Reader) -> Result<(), Malformed> {
        if flags & HAS_STATUS != 0 {
            (self.status, self.currency) = (Status(reader.u8()?), reader.u16()?);
        }
        if flags & HAS_ARREARS != 0 {
            self.arrears = reader.u64()?;
        }
        if flags & HAS_ROWS != 0 {
            self.rows_before_millis = reader.u64()?;
        }
        let can_owe = self.balance == self.limit
            && self.arrears.cast_signed() > 0
            && self.balance.checked_sub_unsigned(self.arrears).is_some();
        let is_possible = self.status.0 <= Status::BLOCKED_CARD.0
            && (self.arrears == 0 || can_owe)
            && !(self.is_card() && flags & HAS_ANNEX != 0);
        if is_possible { Ok(()) } else { Err(Malformed("an account is in a state that it cannot be in")) }
    }

    /// Appends its annex to `out`, and returns the annex's digest.
    #[cold]
    fn write_annex(&self, annexes: &Annexes, out: &mut Vec<u8>) -> Sum {
        let start = out.len();
        annexes.encode(self, out);
        Wrapping(xxh3_64_with_seed(&out[start..], self.number))
    }

    #[inline]
    pub fn digest_with_annex(&self, annexes: &Annexes) -> Sum {
        self.digest()
            + if self.has_annex() { self.write_annex(annexes, &mut Vec::new()) } else { Sum::default() }
    }

    pub fn profile(&self) -> Option<ProfileRow> {
        self.profile.checked_sub(1).map(ProfileRow)
    }

    /// Most accounts have none of the options, and hash only three words.
    #[inline]
    fn digest(&self) -> Sum {
        let status = u64::from(self.status.0) << 16 | u64::from(self.currency);
        let words = [
            self.number,
            self.balance as u64,
            self.limit as u64,
            status,
            self.arrears,
            self.rows_before_millis,
        ];
        let bytes = words.map(u64::to_le_bytes);
        Wrapping(match (status | self.arrears, self.rows_before_millis) {
            (0, 0) => xxh3_64(bytes[..3].as_flattened()),
            (_, 0) => xxh3_64(bytes[..5].as_flattened()),
            _ => xxh3_64(bytes.as_flattened()),
        })
    }
}

/// An account's place in the array. It differs between replicas.
#[derive(Clone, Copy, Debug)]
pub struct Row(usize);

/// An account's number, with its hash.
#[derive(Clone, Copy, Debug, Default)]
pub struct AccountKey {
    number: AccountId,
    hash: KeyHash,
}

impl AccountKey {
    #[inline]
    pub fn new(hash_key: &HashKey, number: AccountId) -> Self {
        Self { number, hash: KeyHash::of(hash_key, [number.0]) }
    }
}

pub struct Accounts {
    rows: Array<Region<Account>>,
    /// How many of the rows are cards.
    cards: Value<u64>,
    annexes: Annexes,
    index: Index,
    table: Value<Table>,
    segment_cells: usize,
    snapshot: Snapshot,
}

impl Accounts {
    pub fn new(budget: u64, memory: &Memory) -> Result<Self, OutOfMemory> {
        let most = budget * Budgets::MOST_GROWTH;
        let capacity = (most / ACCOUNT_BYTES).min(u64::from(u32::MAX - 1)) as usize;
        let segment_cells = power_of_two_within((budget / ACCOUNT_BYTES) as usize / 16, 64, 4096);
        // Over twice what it needs, as address space is free.
        let mut index = Index::new(capacity * 4 / segment_cells + 8, segment_cells, capacity, memory)?;
        let (rows, table) = (Array::new(Region::new(capacity, memory)?), Value::new(index.new_table()));
        let annexes = Annexes::new(budget, memory)?;
        Ok(Self {
            rows,
            cards: Value::new(0),
            annexes,
            index,
            table,
            segment_cells,
            snapshot: Snapshot::default(),
        })
    }

    pub fn set_budget(&mut self, budget: u64) {
        self.annexes.set_budget(budget);
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { rows, cards, annexes, index, table, segment_cells: _, snapshot: _ } = self;
        rows.undo_step(undo_step);
        cards.undo_step(undo_step);
        annexes.undo_step(undo_step);
        index.undo_step(undo_step);
        table.undo_step(undo_step);
    }

    /// How many rows there are, cards included.
    pub fn count(&self) -> u64 {
        self.rows.len() as u64
    }

    pub fn card_count(&self) -> u64 {
        *self.cards
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.rows.iter()
    }

    pub fn annexes(&self) -> &Annexes {
        &self.annexes
    }

    /// Where the search for an account starts.
    #[inline]
    pub fn address_in_index(&self, key: AccountKey) -> Address {
        self.index.address_of(&self.table, key.hash)
    }

    /// Where the account almost certainly is, going by the index alone.
    #[inline]
    pub fn guess(&self, key: AccountKey) -> Option<Row> {
        self.index.search(&self.table, key.hash, |_| true).ok().map(Row)
    }

    #[inline]
    pub fn address_of(&self, row: Option<Row>) -> Address {
        row.map_or_else(Address::default, |row| Address::of(self.get(row)))
    }

    #[inline]
    pub fn find(&self, key: AccountKey, guess: Option<Row>) -> Option<Row> {
        let is_right = |row: usize| self.rows[row].number == key.number.0;
        guess
            .filter(|row| is_right(row.0))
            .or_else(|| self.index.search(&self.table, key.hash, is_right).ok().map(Row))
    }

    #[inline]
    pub fn get(&self, row: Row) -> &Account {
        &self.rows[row.0]
    }

    /// The one way to change an account or its annex. The stamp comes first, so that an undo does not take it back.
    #[inline]
    pub fn edit(&mut self, row: Row) -> (&mut Account, &mut Annexes) {
        let scan = &self.snapshot.scan;
        if scan.unvisited.contains(&row.0) && self.rows[row.0].stamp != scan.stamp {
            self.rows.edit_for_good(row.0).stamp = scan.stamp;
            self.snapshot.write(&self.rows[row.0], &self.annexes);
        }
        (self.rows.edit(row.0), &mut self.annexes)
    }

    #[inline]
    pub fn set_balance(&mut self, row: Row, balance: i64) {
        self.edit(row).0.balance = balance;
    }

    pub fn set_profile(&mut self, row: Row, profile: ProfileRow) {
        self.edit(row).0.profile = profile.0 + 1;
    }

    /// Adds an account that does not exist yet. `None` if there is no space.
    pub fn open(&mut self, key: AccountKey, account: Account) -> Option<Row> {
        let growth = self.index.growth(&self.table, key.hash).filter(|growth| !growth.is_lopsided)?;
        self.push(key, account, growth.segments)
    }

    fn push(&mut self, key: AccountKey, account: Account, segments: usize) -> Option<Row> {
        let row = self.rows.len();
        (row < self.rows.capacity() && segments <= self.index.free_segments()).then(|| {
            self.index.insert(&mut self.table, key.hash, row);
            self.rows.push(account);
            if account.is_card() {
                *self.cards += 1;
            }
            Row(row)
        })
    }

    /// A full pass.
    pub fn sum(&self) -> Sum {
        self.rows.iter().map(|account| account.digest_with_annex(&self.annexes)).sum()
    }

    pub fn begin_snapshot(&mut self, part_bytes: usize) {
        self.snapshot.scan.begin(0..self.rows.len(), part_bytes);
        (self.snapshot.parts, self.snapshot.sum) = Default::default();
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.snapshot.scan.take_part()
    }

    /// Moves the cursor on. False if there was nothing left to do.
    pub fn step_snapshot(&mut self) -> bool {
        let snapshot = &mut self.snapshot;
        if snapshot.scan.unvisited.is_empty() {
            return snapshot.finish_part();
        }
        let mut work = 0;
        for account in &self.rows[snapshot.scan.unvisited.clone()] {
            snapshot.scan.unvisited.start += 1;
            if account.stamp != snapshot.scan.stamp {
                snapshot.write(account, &self.annexes);
            }
            work += 1 + u32::from(account.has_annex()) * ANNEX_ACCOUNTS + u32::from(account.open_holds);
            if work >= STEP_ACCOUNTS || snapshot.scan.has_part_ready() {
                break;
            }
        }
        true
    }

    /// Lists the finished snapshot's parts, and returns its digest.
    pub fn finish_snapshot(&self, parts: &mut Vec<PartKey>) -> Sum {
        parts.extend((0..self.snapshot.parts).map(PartKey::Accounts));
        self.snapshot.sum
    }

    /// Has memory warmed for loading this many accounts.
    pub fn expect(&mut self, accounts: usize) {
        self.index.expect(accounts / (self.segment_cells * 6 / 10));
        self.rows.expect(accounts);
    }

    /// Adds the accounts of a part, and returns their digest.
    pub fn load(&mut self, hash_key: &HashKey, bytes: &[u8]) -> Result<Sum, Malformed> {
        let (mut reader, mut number, mut sum) = (Reader::new(bytes), AccountId(0), Sum::default());
        let mut batch = Vec::with_capacity(BATCH);
        while !reader.is_empty() {
            while batch.len() < BATCH && !reader.is_empty() {
                let widths = reader.u16()?;
                let [step, balance, limit] = unpack(widths.into(), &mut reader)?.map(unzigzag);
                number.0 = number.0.wrapping_add_signed(step);
                let mut account = Account::new(number, balance, limit);
                if widths & (HAS_STATUS | HAS_ARREARS | HAS_ROWS) != 0 {
                    account.load_options(widths, &mut reader)?;
                }
                if widths & HAS_ANNEX != 0 {
                    self.annexes.load(&mut account, &mut reader)?;
                }
                sum += account.digest_with_annex(&self.annexes);
                batch.push((AccountKey::new(hash_key, number), account));
            }
            prefetch_batch(&batch, |&(key, _)| self.address_in_index(key));
            for (key, account) in batch.drain(..) {
                let growth = self.index.growth(&self.table, key.hash);
                let row = growth.and_then(|growth| self.push(key, account, growth.segments));
                row.ok_or(Malformed("the checkpoint's accounts do not fit in account_memory"))?;
            }
        }
        Ok(sum)
    }
}

/// The accounts' side of the running snapshot, or of the last one.
///
/// A part is a run of records:
/// `widths u16 | number less the previous record's | balance | limit | [status, currency] | [arrears] | [rows before] | [annex]`.
#[derive(Default)]
struct Snapshot {
    scan: Scan,
    /// Of the last record in the part that is being filled.
    previous_number: u64,
    parts: u32,
    /// The digest of what has been written.
    sum: Sum,
}

impl Snapshot {
    #[inline]
    fn write(&mut self, account: &Account, annexes: &Annexes) {
        let part = self.scan.filling();
        let start = part.len();
        part.extend_from_slice(&[0; LONGEST_RECORD]);
        let fields = &mut part[start + 2..];
        let step = account.number.wrapping_sub(self.previous_number) as i64;
        let (widths, length) = pack([step, account.balance, account.limit].map(zigzag), fields);
        part.truncate(start + 2 + length);
        let mut head = widths as u16 | account.write_options(part);
        self.previous_number = account.number;
        self.sum += account.digest();
        if account.has_annex() {
            head |= HAS_ANNEX;
            self.sum += account.write_annex(annexes, part);
        }
        part[start..start + 2].copy_from_slice(&head.to_le_bytes());
        if !self.scan.has_space_for(LONGEST_RECORD) {
            self.finish_part();
        }
    }

    /// False if there was nothing in it.
    fn finish_part(&mut self) -> bool {
        let has_records = self.scan.finish_part(PartKey::Accounts(self.parts));
        self.parts += u32::from(has_records);
        self.previous_number = 0;
        has_records
    }
}
