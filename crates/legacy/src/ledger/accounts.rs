//! Balances and limits: the hot part of every account.
//!
//! A part of a checkpoint is a run of records:
//! `widths u16 | number less the previous record's | balance | limit | [status, currency] | [arrears] | [postings] | [annex]`.

use std::num::Wrapping;

use crate::types::packed::{unpack, unzigzag};
use crate::types::{AccountId, Budgets, Currency, HashKey, Malformed, Reader, Slot};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ledger::annex::Annexes;
use crate::ledger::array::Array;
use crate::ledger::idempotency::ForgottenNames;
use crate::ledger::image::Sum;
use crate::ledger::index::{Index, KeyHash, Table, power_of_two_within};
use crate::ledger::profiles::ProfileRow;

/// What an account is charged of `account_memory`: its cache line and its share of the index.
pub const ACCOUNT_BYTES: u64 = 80;
/// Set in the widths of a record that an annex follows.
const HAS_ANNEX: u16 = 1 << 15;
/// Set in the widths of a record that goes on with `status u8 | currency u16`.
const HAS_STATUS: u16 = 1 << 14;
/// Set in the widths of a record that goes on with `arrears u64`.
const HAS_ARREARS: u16 = 1 << 13;
/// Set in the widths of a record that goes on with `forgotten row's second u32 | completion's slot u32`.
const HAS_POSTINGS: u16 = 1 << 12;

/// What a row is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status(u8);

impl Status {
    pub const CLOSED: Self = Self(1);
    /// No account at all: see [`crate::ledger::cards`].
    pub const CARD: Self = Self(2);
    pub const BLOCKED_CARD: Self = Self(3);
}

#[derive(Clone, Copy, Default)]
pub struct Account {
    number: u64,
    /// The available balance.
    pub balance: i64,
    pub limit: i64,
    /// Its profile's row plus one, or zero.
    profile: u32,
    /// What is left of all its open holds.
    pub held: u64,
    /// The Unix second after the latest clearing row that its cleared holds do not tell of, or zero.
    forgotten_row_second: u32,
    /// The low bits of the slot of its latest completion, or zero if it has had none.
    completion_slot: u32,
    /// With its pending refunds and cleared holds.
    pub open_holds: u8,
    pub status: Status,
    /// Its number in ISO 4217, or zero.
    currency: u16,
    /// Its controls' row plus one, or zero.
    pub controls: u32,
    /// What it owes beyond its limit. While there are any, the balance is at the limit.
    pub arrears: u64,
}

impl Account {
    pub fn new(number: AccountId, balance: i64, limit: i64) -> Self {
        Self { number: number.0, balance, limit, ..Self::default() }
    }

    pub fn number(&self) -> AccountId {
        AccountId(self.number)
    }

    /// Whether its balance and limit alone decide an authorization that names no currency.
    pub fn is_plain(&self) -> bool {
        u64::from(self.open_holds | self.status.0) | u64::from(self.controls) | self.arrears == 0
    }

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

    pub fn note_forgotten_row(&mut self, posted_millis: u64) {
        let second = u32::try_from(posted_millis / 1_000 + 1).unwrap_or(u32::MAX);
        self.forgotten_row_second = self.forgotten_row_second.max(second);
    }

    pub fn last_forgotten_row_millis(&self) -> Option<u64> {
        Some(u64::from(self.forgotten_row_second) * 1_000).filter(|&millis| millis > 0)
    }

    pub fn has_forgotten_row_since(&self, millis: u64) -> bool {
        u64::from(self.forgotten_row_second) * 1_000 > millis
    }

    pub fn note_completion(&mut self, slot: Slot) {
        self.completion_slot = (slot.0 as u32).max(1);
    }

    /// Whether it may have had one from slot `first` until `now`. The low bits can make one seem later than it was, but
    /// never earlier, once the slot that [`Self::note_completion`] may add is allowed for.
    pub fn has_completion_since(&self, first: Slot, now: Slot) -> bool {
        let age = (now.0 as u32).wrapping_add(1).wrapping_sub(self.completion_slot);
        self.completion_slot != 0 && u64::from(age) <= now.0.saturating_add(1).saturating_sub(first.0)
    }

    fn postings(&self) -> u64 {
        u64::from(self.completion_slot) << 32 | u64::from(self.forgotten_row_second)
    }

    fn load_options(&mut self, flags: u16, reader: &mut Reader) -> Result<(), Malformed> {
        if flags & HAS_STATUS != 0 {
            (self.status, self.currency) = (Status(reader.u8()?), reader.u16()?);
        }
        if flags & HAS_ARREARS != 0 {
            self.arrears = reader.u64()?;
        }
        if flags & HAS_POSTINGS != 0 {
            (self.forgotten_row_second, self.completion_slot) = (reader.u32()?, reader.u32()?);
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
    fn write_annex(&self, annexes: &Annexes, out: &mut Vec<u8>) -> Sum {
        let start = out.len();
        annexes.encode(self, out);
        Wrapping(xxh3_64_with_seed(&out[start..], self.number))
    }

    pub fn digest_with_annex(&self, annexes: &Annexes) -> Sum {
        self.digest()
            + if self.has_annex() { self.write_annex(annexes, &mut Vec::new()) } else { Sum::default() }
    }

    pub fn profile(&self) -> Option<ProfileRow> {
        self.profile.checked_sub(1).map(ProfileRow)
    }

    /// One that has none of the options has the digest that it had in release 0.1, which backups record.
    fn digest(&self) -> Sum {
        let status = u64::from(self.status.0) << 16 | u64::from(self.currency);
        let words =
            [self.number, self.balance as u64, self.limit as u64, status, self.arrears, self.postings()];
        let bytes = words.map(u64::to_le_bytes);
        Wrapping(match (status | self.arrears, self.postings()) {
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
    pub fn new(hash_key: &HashKey, number: AccountId) -> Self {
        Self { number, hash: KeyHash::of(hash_key, [number.0]) }
    }
}

pub struct Accounts {
    rows: Array<Account>,
    /// How many of the rows are cards.
    cards: u64,
    annexes: Annexes,
    index: Index,
    table: Table,
}

impl Accounts {
    pub fn new(budget: u64) -> Self {
        let most = budget * Budgets::MOST_GROWTH;
        let capacity = (most / ACCOUNT_BYTES).min(u64::from(u32::MAX - 1)) as usize;
        let segment_cells = power_of_two_within((budget / ACCOUNT_BYTES) as usize / 16, 64, 4096);
        // Over twice what it needs, as address space is free.
        let mut index = Index::new(capacity * 4 / segment_cells + 8, segment_cells, capacity);
        let (rows, table) = (Array::new(capacity), index.new_table());
        let annexes = Annexes::new(budget);
        Self { rows, cards: 0, annexes, index, table }
    }

    pub fn set_budget(&mut self, budget: u64) {
        self.annexes.set_budget(budget);
    }

    /// How many rows there are, cards included.
    pub fn count(&self) -> u64 {
        self.rows.len() as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.rows.iter()
    }

    pub fn annexes(&self) -> &Annexes {
        &self.annexes
    }

    pub fn forgotten_rows_mut(&mut self) -> &mut ForgottenNames {
        &mut self.annexes.forgotten_rows
    }

    pub fn find(&self, key: AccountKey) -> Option<Row> {
        let is_right = |row: usize| self.rows[row].number == key.number.0;
        self.index.search(&self.table, key.hash, is_right).ok().map(Row)
    }

    pub fn get(&self, row: Row) -> &Account {
        &self.rows[row.0]
    }

    /// The one way to change an account or its annex.
    pub fn edit(&mut self, row: Row) -> (&mut Account, &mut Annexes) {
        (self.rows.edit(row.0), &mut self.annexes)
    }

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
                self.cards += 1;
            }
            Row(row)
        })
    }

    /// A full pass.
    pub fn sum(&self) -> Sum {
        self.rows.iter().map(|account| account.digest_with_annex(&self.annexes)).sum()
    }

    /// Adds the accounts of a part.
    pub fn load(&mut self, hash_key: &HashKey, bytes: &[u8]) -> Result<(), Malformed> {
        let (mut reader, mut number) = (Reader::new(bytes), AccountId(0));
        while !reader.is_empty() {
            let widths = reader.u16()?;
            let [step, balance, limit] = unpack(widths.into(), &mut reader)?.map(unzigzag);
            number.0 = number.0.wrapping_add_signed(step);
            let mut account = Account::new(number, balance, limit);
            if widths & (HAS_STATUS | HAS_ARREARS | HAS_POSTINGS) != 0 {
                account.load_options(widths, &mut reader)?;
            }
            if widths & HAS_ANNEX != 0 {
                self.annexes.load(&mut account, &mut reader)?;
            }
            let key = AccountKey::new(hash_key, number);
            let growth = self.index.growth(&self.table, key.hash);
            let row = growth.and_then(|growth| self.push(key, account, growth.segments));
            row.ok_or(Malformed("the checkpoint's accounts do not fit in account_memory"))?;
        }
        Ok(())
    }
}
