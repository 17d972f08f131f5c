//! Profiles: nine tenths of the state, and almost never changed.
//!
//! On disk they form a log. A snapshot writes only the profiles that have no *home*, that is no stored part
//! with their present bytes, and keeps the older parts. Changing a profile takes its home away and leaves a
//! dead record there. When the dead take too much space, the emptiest parts are given up, which makes their
//! remaining profiles homeless too. A part that rotted on disk is given up in the same way.
//! The records of accounts that a split has taken away are dead too.
//!
//! As with accounts, a snapshot is a [`Scan`] of the rows. A part is a run of records: `account u64 | profile`.

use std::collections::BTreeMap;
use std::num::Wrapping;

use types::{AccountHash, AccountId, BucketId, Buckets, Budgets, HashKey, Malformed, Request, Scope};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::{FromBytes, IntoBytes};

use crate::accounts::ACCOUNT_BYTES;
use crate::image::{STEP_BYTES, Sum};
use crate::region::{Region, WITH_FOREIGN_ROWS};
use crate::scan::Scan;
use crate::self_check::Checked;
use crate::tally::Tally;
use crate::undo::{Saved, Store, UndoStep, Value};
use crate::{Damage, Memory, OutOfMemory, Part, PartKey};

/// What a profile is charged of `account_memory`, besides its own bytes.
pub const LABEL_BYTES: u64 = size_of::<Label>() as u64;
/// Dead records on disk may come to this share of the live ones.
const DEAD_PERCENT: u64 = 15;
/// A split kills half of every part at once, and the disk has no space to rewrite them all beside the old ones. So each snapshot then
/// rewrites at most about this part of `account_memory`.
const REWRITTEN_PART: u64 = 10;
/// Once there are more parts than this that are under half full, they are merged.
const SMALL_PARTS: usize = 8;
const STEP_ROWS: usize = 8192;
/// Parts are numbered from 1, and stay below this.
const HOMELESS: u32 = 1 << 31;

/// A profile's place in the array. It differs between replicas.
#[derive(Clone, Copy, Debug)]
pub struct ProfileRow(pub u32);

#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
struct Label {
    account: u64,
    /// A part's number, or else [`HOMELESS`] with the last snapshot that had begun when it was changed.
    home: u32,
    /// Part of its digest, as it was written. See [`crate::self_check`].
    check: u32,
}

/// How many records a stored part has, and how many of them are still right.
#[derive(Clone, Copy, Default)]
struct Home {
    records: u64,
    live: u64,
}

pub struct Profiles {
    hash_key: HashKey,
    buckets: Buckets,
    own: Tally,
    first_budget: u64,
    has_been_split: bool,
    /// Zero until the first profile is written. Both halves of a split keep it, even one that gets no profile.
    size: Value<Checked<usize>>,
    labels: Region<Label>,
    bytes: Region<u8>,
    homes: BTreeMap<u32, Home>,
    last_part: u32,
    sum: Checked<Sum>,
    /// Whether a profile has been found that does not fit its check.
    is_damaged: bool,
    scan: Scan,
    /// The digest when the last snapshot began.
    snapshot_sum: Sum,
    /// Each row that was written, and the profile that it had if it was not new.
    overwritten: Saved<(ProfileRow, Option<Vec<u8>>)>,
}

/// In two steps, because a seed makes the hash of a long input derive a new secret each time.
fn digest(account: u64, profile: &[u8]) -> Sum {
    Wrapping(xxh3_64_with_seed(&xxh3_64(profile).to_le_bytes(), account))
}

impl Profiles {
    pub fn new(budget: u64, hash_key: HashKey, memory: &Memory) -> Result<Self, OutOfMemory> {
        let most = budget * Budgets::MOST_GROWTH * WITH_FOREIGN_ROWS;
        Ok(Self {
            hash_key,
            buckets: Buckets::ALL,
            own: Tally::new(),
            first_budget: budget,
            has_been_split: false,
            size: Value::default(),
            labels: Region::new((most / ACCOUNT_BYTES) as usize, memory)?,
            bytes: Region::new(most as usize, memory)?,
            homes: BTreeMap::new(),
            last_part: 0,
            sum: Checked::default(),
            is_damaged: false,
            scan: Scan::default(),
            snapshot_sum: Sum::default(),
            overwritten: Saved::default(),
        })
    }

    /// Homes cannot be put back, as a snapshot may have changed them since. So an undo is one more write.
    pub fn undo_step(&mut self, undo_step: UndoStep) {
        for (row, before) in self.overwritten.undo_step(undo_step).into_iter().rev() {
            let account = AccountId(self.labels[row.0 as usize].account);
            match before {
                Some(profile) => _ = self.store(Some(row), account, &profile),
                // It is the last row.
                None => _ = self.drop_row(row),
            }
        }
        self.own.undo_step(undo_step);
        self.size.undo_step(undo_step);
    }

    /// Takes out a row, and moves the last one to its place. Returns the account of that one.
    pub fn drop_row(&mut self, row: ProfileRow) -> Option<AccountId> {
        let (row, last) = (row.0 as usize, self.labels.len() - 1);
        let (span, last_span) = (self.span(row), self.span(last));
        let before = self.checked_digest(row);
        self.sum.change(|sum| *sum -= before);
        self.homes.entry(self.labels[row].home).and_modify(|home| home.live -= 1);
        self.labels[row] = self.labels[last];
        self.bytes.copy_within(last_span.clone(), span.start);
        self.labels.set_length(last);
        self.bytes.set_length(last_span.start);
        self.labels.get(row).map(|label| AccountId(label.account))
    }

    /// How many of them are the shard's own.
    pub fn count(&self) -> u64 {
        self.own.own()
    }

    pub fn narrow(&mut self, scope: &Scope) {
        (self.buckets, self.has_been_split) = (scope.buckets, !scope.splits.is_empty());
        self.own.narrow(scope.buckets);
    }

    pub fn has_foreign_rows(&self) -> bool {
        self.labels.len() as u64 > self.count()
    }

    /// See [`Region::give_back`].
    pub fn give_back(&mut self) -> bool {
        self.labels.give_back() || self.bytes.give_back()
    }

    fn bucket_of(&self, account: AccountId) -> BucketId {
        AccountHash::of(&self.hash_key, account).bucket()
    }

    pub fn size(&self) -> usize {
        **self.size
    }

    #[inline]
    pub fn charged_bytes(&self) -> u64 {
        self.own.own().wrapping_mul(LABEL_BYTES.wrapping_add(**self.size as u64))
    }

    /// Whether `profile` has the right size, or is the first.
    pub fn accepts(&self, profile: &[u8]) -> bool {
        **self.size == 0 || **self.size == profile.len()
    }

    /// An account that has no profile reads zeros.
    pub fn read(&self, row: Option<ProfileRow>) -> &[u8] {
        static ZEROS: [u8; Request::MAX_PROFILE_BYTES] = [0; _];
        row.map_or(&ZEROS[..**self.size], |row| &self.bytes[self.span(row.0 as usize)])
    }

    /// Replaces the profile in `row`, or adds one, and returns where it is.
    pub fn write(&mut self, row: Option<ProfileRow>, account: AccountId, profile: &[u8]) -> ProfileRow {
        let (new_row, span) =
            (ProfileRow(self.labels.len() as u32), row.map(|row| self.span(row.0 as usize)));
        self.overwritten.save(|| (row.unwrap_or(new_row), span.map(|span| self.bytes[span].to_vec())));
        if row.is_none() {
            self.size.set(profile.len());
            self.own.add(self.bucket_of(account), 1);
        }
        self.store(row, account, profile)
    }

    fn store(&mut self, row: Option<ProfileRow>, account: AccountId, profile: &[u8]) -> ProfileRow {
        let after = digest(account.0, profile);
        let label = Label { account: account.0, home: self.changed_lately(), check: after.0 as u32 };
        let row = row.map_or(self.labels.len(), |row| row.0 as usize);
        let span = self.span(row);
        if row == self.labels.len() {
            self.labels.push(label);
            self.bytes.grow_to(span.end);
        } else {
            if self.scan.unvisited.contains(&row) && self.is_owed(self.labels[row]) {
                self.write_to_part(row);
            }
            let before = self.checked_digest(row);
            let old = std::mem::replace(&mut self.labels[row], label);
            self.homes.entry(old.home).and_modify(|home| home.live -= 1);
            self.sum.change(|sum| *sum -= before);
        }
        self.bytes[span].copy_from_slice(profile);
        self.sum.change(|sum| *sum += after);
        ProfileRow(row as u32)
    }

    /// What a profile has for a home if it has changed since the last snapshot began.
    fn changed_lately(&self) -> u32 {
        HOMELESS | self.scan.stamp
    }

    fn checked_digest(&mut self, row: usize) -> Sum {
        let Label { account, check, .. } = self.labels[row];
        let digest = digest(account, &self.bytes[self.span(row)]);
        self.is_damaged |= digest.0 as u32 != check;
        digest
    }

    fn span(&self, row: usize) -> std::ops::Range<usize> {
        row * **self.size..(row + 1) * **self.size
    }

    fn record_bytes(&self) -> usize {
        size_of::<u64>() + **self.size
    }

    /// Shows each profile to `visit`, and gives their memory back on the way.
    pub fn try_drain<E>(mut self, mut visit: impl FnMut(AccountId, &[u8]) -> Result<(), E>) -> Result<(), E> {
        for (row, label) in self.labels.iter().enumerate() {
            let span = self.span(row);
            visit(AccountId(label.account), &self.bytes[span.clone()])?;
            if row.is_multiple_of(STEP_ROWS) {
                self.bytes.discard_before(span.end);
            }
        }
        Ok(())
    }

    /// The running digest. It takes a pass while there are foreign rows.
    pub fn sum(&self) -> Sum {
        let rows = self.labels.iter().enumerate().take_while(|_| self.has_foreign_rows());
        let foreign =
            rows.filter(|(_, label)| !self.buckets.contains(self.bucket_of(AccountId(label.account))));
        *self.sum
            - foreign.map(|(row, label)| digest(label.account, &self.bytes[self.span(row)])).sum::<Sum>()
    }

    /// For a ledger that is tidy.
    pub fn has_sound_totals(&self) -> bool {
        self.size.is_sound() && self.sum.is_sound() && self.count() == self.labels.len() as u64
    }

    /// Makes the snapshot that is about to begin do without a stored part.
    pub fn give_up_part(&mut self, part: u32) {
        self.homes.remove(&part);
    }

    pub fn begin_snapshot(&mut self, part_bytes: usize) {
        self.give_up_wasteful_parts((part_bytes / self.record_bytes()) as u64);
        let all_have_homes = self.homes.values().map(|home| home.live).sum::<u64>() == self.count();
        let unvisited = if all_have_homes { 0..0 } else { 0..self.labels.len() };
        self.scan.begin(unvisited, part_bytes);
        self.snapshot_sum = *self.sum;
    }

    fn give_up_wasteful_parts(&mut self, full_records: u64) {
        let is_small = |home: &Home| home.records < full_records / 2;
        let merge = self.homes.values().filter(|home| is_small(home)).count() > SMALL_PARTS;
        self.homes.retain(|_, home| home.live > 0 && !(merge && is_small(home)));

        let allowed = self.count() * DEAD_PERCENT / 100;
        let mut dead: u64 = self.homes.values().map(|home| home.records - home.live).sum();
        if dead <= allowed {
            return;
        }
        let mut emptiest_last: Vec<(u32, Home)> =
            self.homes.iter().map(|(&part, &home)| (part, home)).collect();
        emptiest_last.sort_by_cached_key(|(_, home)| (home.records - home.live) * 1024 / home.records);
        let mut bytes_left = if self.has_been_split { self.first_budget / REWRITTEN_PART } else { u64::MAX };
        while dead > allowed
            && bytes_left > 0
            && let Some((part, home)) = emptiest_last.pop()
        {
            dead -= home.records - home.live;
            bytes_left = bytes_left.saturating_sub(home.live * self.record_bytes() as u64);
            self.homes.remove(&part);
        }
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.scan.take_part()
    }

    /// Moves the cursor on. False if there was nothing left to do.
    pub fn step_snapshot(&mut self) -> bool {
        if self.scan.unvisited.is_empty() {
            return self.finish_part();
        }
        let enough = self.scan.filled_bytes() + STEP_BYTES;
        // Neighbours mostly share a home, so remembering the last one saves the look-up.
        let mut standing_home = None;
        for row in self.scan.unvisited.clone().take(STEP_ROWS) {
            self.scan.unvisited.start += 1;
            let label = self.labels[row];
            if standing_home == Some(label.home) {
                continue;
            }
            if self.is_owed(label) {
                self.write_to_part(row);
            } else if label.home < HOMELESS {
                standing_home = Some(label.home);
            }
            if self.scan.filled_bytes() >= enough || self.scan.has_part_ready() {
                break;
            }
        }
        true
    }

    /// Whether the snapshot still has to write a profile that is ahead of the cursor.
    fn is_owed(&self, label: Label) -> bool {
        label.home != self.changed_lately() && !self.homes.contains_key(&label.home)
    }

    fn write_to_part(&mut self, row: usize) {
        if self.scan.filled_bytes() == 0 {
            self.last_part += 1;
            assert!(self.last_part < HOMELESS, "no shard writes so many parts of profiles");
        }
        self.checked_digest(row);
        let (span, part) = (self.span(row), self.scan.filling());
        part.extend_from_slice(&self.labels[row].account.to_le_bytes());
        part.extend_from_slice(&self.bytes[span]);
        self.move_into_last_part(ProfileRow(row as u32));
        if !self.scan.has_space_for(self.record_bytes()) {
            self.finish_part();
        }
    }

    /// Makes the part that is being written, or loaded, the home of a homeless profile.
    pub fn move_into_last_part(&mut self, row: ProfileRow) {
        self.labels[row.0 as usize].home = self.last_part;
        let home = self.homes.entry(self.last_part).or_default();
        home.records += 1;
        home.live += 1;
    }

    /// Counts a foreign record of the part that is being loaded.
    pub fn note_dead_record(&mut self) {
        self.homes.entry(self.last_part).or_default().records += 1;
    }

    /// False if there was nothing in it.
    fn finish_part(&mut self) -> bool {
        self.scan.finish_part(PartKey::Profiles(self.last_part))
    }

    /// Lists the finished snapshot's parts, old and new, and returns its digest.
    pub fn finish_snapshot(&self, parts: &mut Vec<PartKey>) -> Result<Sum, Damage> {
        Damage::unless(!self.is_damaged, "profiles")?;
        parts.extend(self.homes.keys().copied().map(PartKey::Profiles));
        Ok(self.snapshot_sum)
    }

    /// Prepares to load this many profiles of this size.
    pub fn expect(&mut self, profiles: usize, size: usize) -> Result<(), Malformed> {
        if size > Request::MAX_PROFILE_BYTES || (size == 0 && profiles > 0) {
            return Err(Malformed("the checkpoint's profiles have an impossible size"));
        }
        self.size.set(size);
        self.labels.expect(profiles);
        self.bytes.expect(profiles.saturating_mul(size));
        Ok(())
    }

    /// Says which part is loaded next.
    pub fn begin_loading_part(&mut self, part: u32) -> Result<(), Malformed> {
        if **self.size == 0 || part <= self.last_part || part >= HOMELESS / 2 {
            return Err(Malformed("a part of profiles is out of place"));
        }
        self.last_part = part;
        Ok(())
    }
}
