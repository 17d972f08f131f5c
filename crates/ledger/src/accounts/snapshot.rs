//! Writing the accounts into a snapshot's parts, and loading them.
//!
//! A snapshot is a [`Scan`] of the table's groups. Writing an account out early costs some ten bytes, once, however hot
//! the account is.
//!
//! A part is a run of records: `head u8 | number | net balance | [widths u8 | limit | traits | [annex]]`. The numbers are
//! [packed](types::packed). A record that ends early has the limit and the traits of the one before it, and no annex.
//!
//! The first records are the table's cuts instead: `head u8 | hash u64`. They are no part of the state. With them a loader
//! fills one segment after another, in the cache, and moves no row twice.

use std::num::Wrapping;

use types::packed::{pack, unpack, unzigzag, zigzag};
use types::{AccountHash, Malformed, Reader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::table::GROUP_ROWS;
use super::{Account, Accounts, Lookups, Row};
use crate::annex::Annexes;
use crate::image::Sum;
use crate::region::BATCH;
use crate::scan::Scan;
use crate::{Damage, Part, PartKey};

/// About how many plain accounts one step writes.
const STEP_ACCOUNTS: usize = 2048;
/// An annex, and each of its holds, takes about as long as this many of them.
const ANNEX_ACCOUNTS: usize = 4;
/// A record up to its annex.
const LONGEST_RECORD: usize = 2 * PAIR_BYTES;
const PAIR_BYTES: usize = 1 + 2 * 8;
/// Set in a record's head, or in its widths, if more follows their two numbers.
const GOES_ON: u8 = 1 << 6;
/// The head of a cut.
const CUT: u8 = 1 << 7;

/// The accounts' side of the running snapshot, or of the last one.
#[derive(Default)]
pub struct Snapshot {
    scan: Scan,
    /// The limit and the traits of the last record in the part that is being filled.
    previous: [u64; 2],
    parts: u32,
    /// The digest of what has been written.
    sum: Sum,
    /// What is left of the [running sums](crate::self_check) as it began, after taking out what has been written.
    unaccounted: Sum,
    /// Likewise of the count of rows.
    uncounted: Sum,
}

impl Snapshot {
    #[inline(always)]
    pub fn is_ahead(&self, row: Row) -> bool {
        self.scan.unvisited.contains(&row.group())
    }

    /// Whether it has yet to write the account in `row`.
    #[inline(always)]
    pub fn is_owed(&self, row: Row, account: &Account) -> bool {
        self.is_ahead(row) && !account.is_skipped()
    }

    #[inline(never)]
    pub fn write_early(&mut self, account: &Account, annexes: &Annexes) {
        self.write(account, annexes);
    }

    #[inline(always)]
    fn write(&mut self, account: &Account, annexes: &Annexes) {
        let (part, [number, net, limit, traits]) = (self.scan.filling(), account.to_words());
        let goes_on = [limit, traits] != self.previous || account.annex.is_some();
        append_pair([number, zigzag(net.cast_signed())], goes_on, part);
        self.sum += account.digest();
        self.unaccounted -= account.check();
        self.uncounted -= 1;
        if goes_on {
            self.unaccounted -= annexes.check_of(account);
            append_pair([zigzag(limit.cast_signed()), traits], account.annex.is_some(), part);
            self.previous = [limit, traits];
            self.sum += append_annex(account, annexes, part);
        }
        self.finish_part_if_full();
    }

    #[inline(always)]
    fn finish_part_if_full(&mut self) {
        if !self.scan.has_space_for(LONGEST_RECORD) {
            self.finish_part();
        }
    }

    /// False if there was nothing in it.
    fn finish_part(&mut self) -> bool {
        let has_records = self.scan.finish_part(PartKey::Accounts(self.parts));
        self.parts += u32::from(has_records);
        self.previous = [0; 2];
        has_records
    }
}

#[inline(always)]
fn append_pair(pair: [u64; 2], goes_on: bool, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; PAIR_BYTES]);
    let [head, fields @ ..] = out.last_chunk_mut::<PAIR_BYTES>().expect("it has just been added");
    let (widths, length) = pack(pair, fields);
    *head = widths as u8 | (GOES_ON * u8::from(goes_on));
    out.truncate(start + 1 + length);
}

/// Returns the annex's digest.
#[inline(always)]
fn append_annex(account: &Account, annexes: &Annexes, out: &mut Vec<u8>) -> Sum {
    if account.annex.is_none() {
        return Sum::default();
    }
    let start = out.len();
    annexes.encode(account, out);
    annex_digest(account, &out[start..])
}

fn annex_digest(account: &Account, annex: &[u8]) -> Sum {
    Wrapping(xxh3_64_with_seed(annex, account.number().0))
}

impl Accounts {
    /// That of an account with its annex.
    pub fn digest_of(&self, account: &Account) -> Sum {
        account.digest() + append_annex(account, &self.annexes, &mut Vec::new())
    }

    /// A full pass.
    pub fn sum(&self) -> Sum {
        self.iter().map(|account| self.digest_of(account)).sum()
    }

    pub fn begin_snapshot(&mut self, part_bytes: usize) {
        self.finish_edit();
        self.snapshot = Snapshot {
            unaccounted: self.checks + self.annexes.checks(),
            uncounted: Wrapping(self.count()),
            ..Snapshot::default()
        };
        self.snapshot.scan.begin(self.table.all_groups(), part_bytes);
        for cut in self.table.cuts() {
            self.snapshot.scan.filling().push(CUT);
            self.snapshot.scan.filling().extend(cut.0.to_le_bytes());
            self.snapshot.finish_part_if_full();
        }
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.snapshot.scan.take_part()
    }

    /// Moves the cursor on. False if there was nothing left to do.
    pub fn step_snapshot(&mut self) -> bool {
        if self.snapshot.scan.unvisited.is_empty() {
            return self.snapshot.finish_part();
        }
        let Self { table, annexes, snapshot, listed, .. } = self;
        let mut work = 0;
        types::trial::phase(1);
        while work < STEP_ACCOUNTS && !snapshot.scan.unvisited.is_empty() && !snapshot.scan.has_part_ready() {
            let unvisited = &mut snapshot.scan.unvisited;
            let groups = unvisited.start..unvisited.end.min(unvisited.start + BATCH / GROUP_ROWS);
            unvisited.start = groups.end;
            table.list(groups.clone(), listed);
            if !annexes.is_empty() {
                annexes.fetch(listed.iter().map(|&row| &table[row]), true);
                let items =
                    |&row| table[row].annex.map_or(0, |_| 1 + usize::from(annexes.open_holds(&table[row])));
                work += ANNEX_ACCOUNTS * listed.iter().map(items).sum::<usize>();
            }
            work += listed.len().max(groups.len());
            for &row in &*listed {
                table.prefetch(row.group() + BATCH / GROUP_ROWS);
                match &mut table[row] {
                    account if account.is_skipped() => account.set_skipped(false),
                    account => snapshot.write(account, annexes),
                }
            }
        }
        true
    }

    /// Lists the finished snapshot's parts, and returns its digest.
    pub fn finish_snapshot(&self, parts: &mut Vec<PartKey>) -> Result<Sum, Damage> {
        Damage::unless(self.snapshot.unaccounted.0 == 0 && self.snapshot.uncounted.0 == 0, "accounts")?;
        parts.extend((0..self.snapshot.parts).map(PartKey::Accounts));
        Ok(self.snapshot.sum)
    }

    /// Adds the accounts of a part, and returns their digest.
    pub fn load(&mut self, bytes: &[u8]) -> Result<Sum, Malformed> {
        let (mut reader, mut sum, [mut limit, mut traits]) = (Reader::new(bytes), Sum::default(), [0; 2]);
        let (mut batch, mut lookups) = (Vec::with_capacity(BATCH), Lookups::new());
        while let Ok(head) = reader.u8() {
            if head == CUT {
                self.cut_ahead(AccountHash(reader.u64()?));
                continue;
            }
            let ([number, net], mut widths) = (unpack(head.into(), &mut reader)?, 0);
            if head & GOES_ON != 0 {
                widths = reader.u8()?;
                [limit, traits] = unpack(widths.into(), &mut reader)?;
            }
            let mut account =
                Account::from_words([number, unzigzag(net) as u64, unzigzag(limit) as u64, traits])?;
            sum += account.digest();
            if widths & GOES_ON != 0 {
                let annex = reader.rest();
                self.annexes.load(&mut account, &mut reader)?;
                sum += annex_digest(&account, &annex[..annex.len() - reader.rest().len()]);
            }
            lookups.numbers[batch.len()] = number;
            batch.push(account);
            if batch.len() == BATCH {
                self.load_batch(&mut batch, &mut lookups)?;
            }
        }
        self.load_batch(&mut batch, &mut lookups).map(|()| sum)
    }

    fn load_batch(&mut self, batch: &mut Vec<Account>, lookups: &mut Lookups) -> Result<(), Malformed> {
        self.look_up(lookups, batch.len());
        for (index, account) in batch.drain(..).enumerate() {
            if !self.is_own(lookups.key(index)) {
                return Err(Malformed("the checkpoint has an account of another shard"));
            }
            let row = self.open(lookups.key(index), account);
            row.ok_or(Malformed("the checkpoint's accounts do not fit in account_memory"))?;
        }
        Ok(())
    }
}
