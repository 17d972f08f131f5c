//! Every account of a shard: its [row](account) in a [table], and its annex.
//!
//! Rows move when the table grows. So an undo finds its accounts again by their numbers, and leaves the table's layout as it is.

mod account;
mod directory;
mod foreign;
mod snapshot;
mod table;

use types::{AccountHash, AccountId, Buckets, Budgets, ExceptionKey, HashKey, HashUse};

pub use account::{Account, Status};
use snapshot::Snapshot;
pub use table::Row;
use table::Table;

use crate::annex::Annexes;
use crate::image::Sum;
use crate::region::BATCH;
use crate::tally::Tally;
use crate::undo::{Saved, UndoStep};
use crate::{Memory, OutOfMemory};

/// What an account is charged of `account_memory`. Its share of the table is somewhat less.
pub const ACCOUNT_BYTES: u64 = 80;

const LATELY_OPENED_WORDS: usize = 32;

/// An account's number, with its hash and a guess at its row.
#[derive(Clone, Copy, Debug)]
pub struct AccountKey {
    number: AccountId,
    hash: AccountHash,
    guess: Row,
    /// Whether the latest look-up has shown that there was no such account then.
    was_absent: bool,
}

/// A batch of accounts that are [looked up](Accounts::look_up) together.
pub struct Lookups {
    pub numbers: [u64; BATCH],
    keyed: [u64; BATCH],
    hashes: [AccountHash; BATCH],
    guesses: [Row; BATCH],
    absent: [bool; BATCH],
}

impl Lookups {
    pub fn new() -> Self {
        Self {
            numbers: [0; _],
            keyed: [0; _],
            hashes: [AccountHash(0); _],
            guesses: [Row::ANY; _],
            absent: [false; _],
        }
    }

    #[inline(always)]
    pub fn key(&self, index: usize) -> AccountKey {
        AccountKey {
            number: AccountId(self.numbers[index]),
            hash: self.hashes[index],
            was_absent: self.absent[index],
            guess: self.guesses[index],
        }
    }
}

pub struct Accounts {
    hash_key: HashKey,
    table: Table,
    buckets: Buckets,
    /// Whether the table still has rows of other buckets.
    has_foreign_rows: bool,
    /// How many rows there are, how many of them are cards, how many of those stand for choices, and how many there may ever be.
    rows: Tally,
    cards: Tally,
    choices: Tally,
    most: u64,
    annexes: Annexes,
    /// Each row as it was before it changed.
    edited: Saved<Account>,
    opened: Saved<AccountId>,
    /// A bit is set for each account that has been opened since the latest look-up. Many hashes share one.
    lately_opened: [u64; LATELY_OPENED_WORDS],
    /// The [running sum](crate::self_check) of all rows but the one that is being edited, and what it was as each entry began.
    checks: Sum,
    earlier_checks: Saved<Sum>,
    being_edited: Option<Row>,
    snapshot: Snapshot,
    /// These only keep their memory from one use to the next.
    listed: Vec<Row>,
    moving: Moving,
}

/// The accounts of a segment that is being cut.
#[derive(Default)]
struct Moving {
    /// Those that the snapshot is not owed are marked as skipped.
    accounts: Vec<Account>,
    hashes: Vec<u64>,
    words: Vec<u64>,
}

impl Accounts {
    pub fn new(budget: u64, hash_key: HashKey, memory: &Memory) -> Result<Self, OutOfMemory> {
        let most = (budget * Budgets::MOST_GROWTH / ACCOUNT_BYTES).min(u64::from(u32::MAX - 1));
        Ok(Self {
            hash_key,
            table: Table::new((budget / ACCOUNT_BYTES) as usize, most as usize, memory)?,
            buckets: Buckets::ALL,
            has_foreign_rows: false,
            rows: Tally::new(),
            cards: Tally::new(),
            choices: Tally::new(),
            most,
            annexes: Annexes::new(budget * Budgets::MOST_GROWTH, most, hash_key, memory)?,
            edited: Saved::default(),
            opened: Saved::default(),
            lately_opened: [0; _],
            checks: Sum::default(),
            earlier_checks: Saved::default(),
            being_edited: None,
            snapshot: Snapshot::default(),
            listed: Vec::new(),
            moving: Moving::default(),
        })
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        self.finish_edit();
        self.checks = self.earlier_checks.undo_step(undo_step).pop().unwrap_or(self.checks);
        if undo_step == UndoStep::Begin {
            self.earlier_checks.save(|| self.checks);
        }
        self.annexes.undo_step(undo_step);
        self.rows.undo_step(undo_step);
        self.cards.undo_step(undo_step);
        self.choices.undo_step(undo_step);
        let (edited, opened) = (self.edited.undo_step(undo_step), self.opened.undo_step(undo_step));
        self.take_back(&edited, Account::number, |accounts, _, row, before| {
            let is_skipped = std::mem::replace(&mut accounts.table[row], *before).is_skipped();
            accounts.table[row].set_skipped(is_skipped);
        });
        self.take_back(&opened, Clone::clone, |accounts, hash, row, _| accounts.table.remove(hash, row));
    }

    /// Shows `undo` each of the `changes`, newest first, with its account's hash and row.
    fn take_back<T>(
        &mut self,
        changes: &[T],
        account_of: impl Fn(&T) -> AccountId,
        undo: impl Fn(&mut Self, AccountHash, Row, &T),
    ) {
        for batch in changes.rchunks(BATCH) {
            let mut lookups = Lookups::new();
            lookups.numbers.iter_mut().zip(batch).for_each(|(number, change)| *number = account_of(change).0);
            self.look_up(&mut lookups, batch.len());
            for (index, change) in batch.iter().enumerate().rev() {
                let key = lookups.key(index);
                undo(self, key.hash, self.find(key).expect("an account outlasts its changes"), change);
            }
        }
    }

    /// How many rows there are, cards included.
    #[inline]
    pub fn count(&self) -> u64 {
        self.rows.own()
    }

    pub fn card_count(&self) -> u64 {
        self.cards.own()
    }

    /// How many choices are kept under their exceptions' keys.
    pub fn choice_count(&self) -> u64 {
        self.choices.own()
    }

    /// The shard's own, in an order that differs between replicas.
    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.table.iter().filter(|account| !self.has_foreign_rows || self.is_own(self.key(account.number())))
    }

    #[inline]
    pub fn annexes(&self) -> &Annexes {
        &self.annexes
    }

    /// For what concerns them all. An account's own annex changes by way of [`Self::edit`].
    pub fn annexes_mut(&mut self) -> &mut Annexes {
        &mut self.annexes
    }

    pub fn key(&self, number: AccountId) -> AccountKey {
        AccountKey {
            number,
            hash: AccountHash::of(&self.hash_key, number),
            guess: Row::ANY,
            was_absent: false,
        }
    }

    /// Makes the keys of the first `count` numbers, and brings their rows into the cache. The keys serve until the next look-up.
    pub fn look_up(
        &mut self,
        Lookups { numbers, keyed, hashes, guesses, absent }: &mut Lookups,
        count: usize,
    ) {
        self.hash_key.hash_columns(HashUse::Bucket, [numbers], &mut keyed[..count]);
        hashes
            .iter_mut()
            .zip(&keyed[..count])
            .for_each(|(hash, &keyed)| *hash = AccountHash::from_keyed(keyed));
        self.table.guess_all((numbers, hashes), count, guesses, absent);
        self.lately_opened.fill(0);
    }

    /// Brings their controls into the cache too, and their holds if those are needed.
    pub fn fetch_annexes(&self, lookups: &Lookups, count: usize, needs_holds: bool) {
        self.annexes.fetch(lookups.guesses[..count].iter().map(|&row| &self.table[row]), needs_holds);
    }

    #[inline(always)]
    pub fn find(&self, key: AccountKey) -> Option<Row> {
        if self.table[key.guess].is(key.number) {
            return Some(key.guess);
        }
        let (word, bit) = bit_of(key.hash);
        if key.was_absent && self.lately_opened[word] & bit == 0 {
            None
        } else {
            self.search(key.hash, key.number)
        }
    }

    #[inline(never)]
    fn search(&self, hash: AccountHash, number: AccountId) -> Option<Row> {
        self.table.find(hash, number)
    }

    #[inline(always)]
    pub fn get(&self, row: Row) -> &Account {
        &self.table[row]
    }

    /// The account, if it is where the look-up has guessed, and [plain](Account::is_plain).
    #[inline(always)]
    pub fn plain(&self, key: AccountKey) -> Option<(Row, &Account)> {
        let account = &self.table[key.guess];
        (account.number() == key.number && account.is_plain()).then_some((key.guess, account))
    }

    /// The way to change an account or its annex.
    #[inline(always)]
    pub fn edit(&mut self, row: Row) -> (&mut Account, &mut Annexes) {
        self.finish_edit();
        (self.being_edited, self.checks) = (Some(row), self.checks - self.table[row].check());
        self.preserve(row)
    }

    /// A cheaper way to change only that. The last edit must be [finished](Self::finish_edit).
    #[inline(always)]
    pub fn set_net(&mut self, row: Row, net: i64) {
        self.checks += self.table[row].change_of_check(net);
        self.preserve(row).0.net = net;
    }

    /// Keeps what an undo and the running snapshot need of a row that is about to change.
    #[inline(always)]
    fn preserve(&mut self, row: Row) -> (&mut Account, &mut Annexes) {
        let account = &mut self.table[row];
        self.edited.save_copy(account);
        if self.snapshot.is_owed(row, account) {
            self.snapshot.write_early(account, &self.annexes);
            account.set_skipped(true);
        }
        (account, &mut self.annexes)
    }

    /// Takes the row that was edited last back into the running sum. That is due before rows move, and before the ledger rests.
    #[inline(always)]
    pub fn finish_edit(&mut self) {
        if let Some(row) = self.being_edited.take() {
            self.checks += self.table[row].check();
        }
    }

    /// Loaded holds do not expire before this is called.
    pub fn finish_loading(&mut self) {
        self.finish_edit();
        self.annexes.finish_loading();
    }

    /// Adds an account that does not exist yet. `None` if no budget that the ledger can be given has space for it.
    #[inline]
    pub fn open(&mut self, key: AccountKey, mut account: Account) -> Option<Row> {
        if self.count() == self.most {
            return None;
        }
        let (word, bit) = bit_of(key.hash);
        self.lately_opened[word] |= bit;
        self.rows.add(key.hash.bucket(), 1);
        if account.is_card() {
            self.cards.add(key.hash.bucket(), 1);
            if account.limit.cast_unsigned() == ExceptionKey(key.number.0).card().check() {
                self.choices.add(key.hash.bucket(), 1);
            }
        }
        self.opened.save(|| key.number);
        self.checks += account.check();
        account.set_skipped(true);
        self.place(key.hash, &account).or_else(|| {
            self.cut(key.hash, |hashes| *hashes.select_nth_unstable(Table::share_to_cut(hashes.len())).1);
            Some(self.place(key.hash, &account).expect("a keyed hash has no value that many accounts share"))
        })
    }

    /// Inserts an account, which the snapshot is owed unless it is marked as skipped. `None` if its segment is full.
    #[inline(always)]
    fn place(&mut self, hash: AccountHash, account: &Account) -> Option<Row> {
        let row = self.table.insert(hash, account)?;
        if !self.snapshot.is_ahead(row) {
            self.table[row].set_skipped(false);
            if !account.is_skipped() {
                self.snapshot.write_early(account, &self.annexes);
            }
        }
        Some(row)
    }

    /// Cuts the segment of `hash` where `choose` says, which is shown the hashes of its accounts.
    #[inline(never)]
    fn cut(&mut self, hash: AccountHash, choose: impl FnOnce(&mut [u64]) -> u64) {
        self.finish_edit();
        let Moving { mut accounts, mut hashes, mut words } = std::mem::take(&mut self.moving);
        self.table.list(self.table.groups_around(hash), &mut self.listed);
        accounts.extend(self.listed.iter().map(|&row| self.table[row]));
        for (account, &row) in accounts.iter_mut().zip(&self.listed) {
            account.set_skipped(!self.snapshot.is_owed(row, account));
        }
        words.extend(accounts.iter().map(|account| account.number().0));
        hashes.resize(words.len(), 0);
        self.hash_key.hash_columns(HashUse::Bucket, [&words], &mut hashes);
        hashes.iter_mut().for_each(|hash| *hash = AccountHash::from_keyed(*hash).0);

        words.copy_from_slice(&hashes);
        self.table.cut(AccountHash(choose(&mut words)));
        for (account, &hash) in accounts.iter().zip(&hashes) {
            self.place(AccountHash(hash), account).expect("they all fitted in one segment");
        }
        accounts.clear();
        words.clear();
        self.moving = Moving { accounts, hashes, words };
    }

    /// Has memory warmed for loading this many accounts.
    pub fn expect(&mut self, accounts: usize) {
        self.table.expect(accounts);
    }

    /// Prepares for the accounts of `other` that are `wanted`. They come a segment at a time, which would leave segments that are
    /// cut as they fill half empty.
    pub fn expect_from(&mut self, other: &Self, wanted: impl Fn(AccountId) -> bool) {
        let cuts = if self.hash_key == other.hash_key { other.table.cuts() } else { &[] };
        for &cut in cuts {
            other.table.list(other.table.groups_around(cut), &mut self.listed);
            if self.listed.first().is_some_and(|&row| wanted(other.table[row].number())) {
                self.cut_ahead(cut);
            }
        }
    }

    /// Cuts a segment before its accounts come.
    fn cut_ahead(&mut self, cut: AccountHash) {
        match self.table.can_spare_segment() {
            true if self.table.is_empty_around(cut) => self.table.cut(cut),
            true => self.cut(cut, |_| cut.0),
            false => {}
        }
    }
}

#[inline(always)]
fn bit_of(hash: AccountHash) -> (usize, u64) {
    ((hash.0 >> 6) as usize % LATELY_OPENED_WORDS, 1 << (hash.0 % 64))
}

#[cfg(test)]
mod tests {
    use types::{ShardId, ShardMap};

    use super::*;

    #[test]
    fn the_table_takes_less_than_accounts_are_charged_at_any_size_and_share_of_the_buckets() {
        let hash_key = HashKey::derived_from(b"test");
        for shards in [1, 16] {
            let mut accounts = Accounts::new(4 << 20, hash_key, &Memory::default()).unwrap();
            for number in ShardMap::new(hash_key, shards).accounts_of(ShardId(shards / 2), 0).take(200_000) {
                accounts.open(accounts.key(number), Account::new(number, 0, 0)).unwrap();
                let bytes = 128 * accounts.table.all_groups().len() as u64;
                assert!(accounts.count() < 20_000 || bytes < accounts.count() * ACCOUNT_BYTES, "{bytes}");
            }
        }
    }
}
