//! A hash table that has the accounts' rows inside it, so that finding one is usually a single cache miss.
//!
//! It is made of *segments* of one size. Each has a range of [hashes](AccountHash), and so of buckets. A range of
//! buckets is therefore a run of whole segments, once the two at its ends have been [cut](Table::cut).
//!
//! Within its segment, a hash's low bits give an account its *home*: a group of three rows, in two cache lines that the
//! memory delivers as fast as one. If its home is full, it takes any vacant row of the segment, and joins a list that
//! begins at its home. That stays fast until the segment is full.
//!
//! A full segment is cut unevenly. Halves would all fill up together, and the table would swing between full and half
//! empty. This way cuts come at a steady rate, and the table is about 64% full at any size, or 67 bytes for an account.
//!
//! Where a row lies differs between replicas, and no answer or budget depends on it.

use std::hint::select_unpredictable;
use std::ops::{Index, IndexMut, Range};

use types::cache::Address;
use types::{AccountHash, AccountId};
use zerocopy::FromZeros;

use super::Account;
use super::directory::Directory;
use crate::region::{BATCH, Picked, Region};
use crate::undo::Store;
use crate::{Memory, OutOfMemory};

pub const GROUP_ROWS: usize = 3;
const FULL_PERCENT: usize = 95;
/// How many of a full segment's accounts go to the new one.
const CUT_PERCENT: usize = 40;
/// 256 KiB. Larger segments take longer to cut, and smaller ones need a larger directory.
const MOST_SEGMENT_GROUPS: usize = 2048;
const LEAST_SEGMENT_GROUPS: usize = 4;
/// A segment has one group for so many of the accounts that are expected, so that a small ledger stays small.
const ACCOUNTS_PER_SEGMENT_GROUP: usize = 256;
/// Cuts outlast the openings that are undone. Address space is free, so there is twice the need, and this many more.
const SPARE_SEGMENTS: usize = 256;

/// The search for a vacant row seldom goes further.
const VACANCY_GROUPS_FETCHED: usize = 3;

/// A place in the table: four times a group's number, plus 1, 2 or 3. Opening an account may move any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row(usize);

impl Row {
    /// As a guess, this is as good as none.
    pub const ANY: Self = Self(1);

    #[inline(always)]
    fn new(group: usize, place: usize) -> Self {
        Self(group << 2 | place)
    }

    #[inline(always)]
    pub(super) fn group(self) -> usize {
        self.0 >> 2
    }

    /// Place 0 has no account. It is where the group's list begins.
    #[inline(always)]
    fn place(self) -> usize {
        self.0 & 3
    }
}

#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(128))]
struct Group {
    /// For each place, the next row of the list that it is in, counted from the start of the segment. Zero ends the list.
    links: [u16; 1 + GROUP_ROWS],
    rows: [Account; GROUP_ROWS],
}

const _: () = assert!(size_of::<Group>() == 128);

impl Group {
    /// The first place whose row `is_wanted`, or 0. No branch depends on which it is.
    #[inline(always)]
    fn place_where(&self, is_wanted: impl Fn(&Account) -> bool) -> usize {
        let [first, second, third] = &self.rows;
        let later = select_unpredictable(is_wanted(second), 2, select_unpredictable(is_wanted(third), 3, 0));
        select_unpredictable(is_wanted(first), 1, later)
    }
}

#[derive(Clone, Copy, Default)]
struct Segment {
    accounts: u16,
    /// Its group in which the last search for a vacant row ended.
    vacancy: u16,
}

pub struct Table {
    groups: Region<Group>,
    /// A segment has two to the power of this many groups.
    group_bits: u32,
    segments: Vec<Segment>,
    directory: Directory,
}

impl Table {
    /// A table that suits `expected` accounts, and can take `most`.
    pub fn new(expected: usize, most: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        let segment_groups = expected / ACCOUNTS_PER_SEGMENT_GROUP;
        let group_bits = segment_groups.clamp(LEAST_SEGMENT_GROUPS, MOST_SEGMENT_GROUPS).ilog2();
        let needed = most / Self::share_to_cut(full_at(group_bits));
        let mut groups = Region::new((2 * needed + SPARE_SEGMENTS) << group_bits, memory)?;
        groups.grow_to(1 << group_bits);
        Ok(Self { groups, group_bits, segments: vec![Segment::default()], directory: Directory::new() })
    }

    /// Has memory warmed for this many accounts.
    pub fn expect(&mut self, accounts: usize) {
        self.groups.expect(accounts / 2);
    }

    pub fn all_groups(&self) -> Range<usize> {
        0..self.groups.len()
    }

    /// Those of the segment that has `hash`.
    pub fn groups_around(&self, hash: AccountHash) -> Range<usize> {
        let segment = self.directory.segment_of(hash);
        segment << self.group_bits..(segment + 1) << self.group_bits
    }

    /// Sets `rows` to those that are taken in `groups`. No branch depends on which they are.
    #[inline]
    pub fn list(&self, groups: Range<usize>, rows: &mut Vec<Row>) {
        rows.resize(groups.len() * GROUP_ROWS, Row::ANY);
        let mut count = 0;
        for (number, group) in groups.clone().zip(&self.groups[groups]) {
            for (place, account) in (1..).zip(&group.rows) {
                rows[count] = Row::new(number, place);
                count += usize::from(!account.is_vacant());
            }
        }
        rows.truncate(count);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.groups.iter().flat_map(|group| &group.rows).filter(|account| !account.is_vacant())
    }

    /// The group of this segment that the low bits of `number` name.
    #[inline(always)]
    fn group_in(&self, segment: usize, number: usize) -> usize {
        segment << self.group_bits | number & !(usize::MAX << self.group_bits)
    }

    #[inline(always)]
    fn home_of(&self, hash: AccountHash) -> usize {
        self.group_in(self.directory.segment_of(hash), hash.0 as usize)
    }

    /// The bits of a row that a link has.
    #[inline(always)]
    fn link_mask(&self) -> usize {
        !(usize::MAX << 2 << self.group_bits)
    }

    /// The next of its list. At the end, that has place 0.
    #[inline(always)]
    fn after(&self, row: Row) -> Row {
        Row(row.0 & !self.link_mask() | usize::from(self.groups[row.group()].links[row.place()]))
    }

    #[inline(always)]
    fn link(&mut self, row: Row) -> &mut u16 {
        &mut self.groups[row.group()].links[row.place()]
    }

    #[inline]
    pub fn find(&self, hash: AccountHash, number: AccountId) -> Option<Row> {
        let home = self.home_of(hash);
        let mut row = Row::new(home, self.groups[home].place_where(|account| account.is(number)));
        while row.place() == 0 || !self[row].is(number) {
            row = Some(self.after(row)).filter(|next| next.place() != 0)?;
        }
        Some(row)
    }

    #[inline(always)]
    pub fn prefetch(&self, group: usize) {
        let address = Address::of(&*self.groups).lines_on(group << 1);
        address.prefetch();
        address.lines_on(1).prefetch();
    }

    /// Sets the first `count` `rows` to where each account almost certainly is, if it exists, and brings into the cache what finding
    /// or inserting it takes. The searches take each step together, so that their cache misses overlap. Those that `are_absent` certainly are.
    #[inline(never)]
    pub fn guess_all(
        &self,
        (numbers, hashes): (&[u64; BATCH], &[AccountHash; BATCH]),
        count: usize,
        rows: &mut [Row; BATCH],
        are_absent: &mut [bool; BATCH],
    ) {
        let (mut homes, count) = ([0; BATCH], count.min(BATCH));
        let mode = types::trial::get(9, 0);
        if mode & 8 != 0 {
            hashes[..count].iter().for_each(|&hash| self.directory.prefetch(hash));
        }
        for index in 0..count {
            homes[index] = self.home_of(hashes[index]);
        }
        let (groups, all) = (&*self.groups, &homes[..count]);
        let line = |home: usize, half: usize| Address::of(groups).lines_on(home << 1 | half);
        match mode & 7 {
            0 => all.iter().for_each(|&home| self.prefetch(home)),
            1 => {
                all.iter().for_each(|&home| line(home, 0).prefetch());
                all.iter().for_each(|&home| line(home, 1).prefetch());
            }
            2 => {
                std::hint::black_box(all.iter().fold(0, |sum, &home| sum ^ groups[home].links[0]));
                all.iter().for_each(|&home| line(home, 1).prefetch());
            }
            3 => all.iter().for_each(|&home| line(home, 0).prefetch()),
            4 => {
                all.iter().for_each(|&home| line(home, 0).prefetch_as::<2>());
                all.iter().for_each(|&home| line(home, 1).prefetch_as::<2>());
            }
            5 => {
                std::hint::black_box(all.iter().fold(0, |sum, &home| sum ^ u64::from(groups[home].links[0]) ^ groups[home].rows[2].number().0));
            }
            6 => {
                for some in all.chunks(16) {
                    some.iter().for_each(|&home| line(home, 0).prefetch());
                    some.iter().for_each(|&home| line(home, 1).prefetch());
                }
            }
            _ => {}
        }
        let (mut searching, mut absent) = (Picked::default(), Picked::default());
        for index in 0..count {
            let place = self.groups[homes[index]].place_where(|account| account.number().0 == numbers[index]);
            rows[index] = Row::new(homes[index], place);
            searching.push_if(place == 0, index);
        }
        while searching.count > 0 {
            searching.retain(|index| {
                rows[index] = self.after(rows[index]);
                absent.push_if(rows[index].place() == 0, index);
                rows[index].place() != 0
            });
            if mode & 16 == 0 {
                searching.iter().for_each(|index| self.prefetch(rows[index].group()));
            } else {
                searching.iter().for_each(|index| line(rows[index].group(), 0).prefetch());
                searching.iter().for_each(|index| line(rows[index].group(), 1).prefetch());
            }
            searching.retain(|index| self[rows[index]].number().0 != numbers[index]);
        }
        are_absent.fill(false);
        absent.retain(|index| {
            (are_absent[index], rows[index]) = (true, Row::ANY);
            self.vacancy_in(homes[index]).place() == 0
        });
        absent.iter().for_each(|index| homes[index] = self.next_vacancy(homes[index] >> self.group_bits));
        for further in 0..VACANCY_GROUPS_FETCHED {
            absent.iter().for_each(|index| self.prefetch(homes[index] + further));
        }
    }

    /// The group where the search for a vacant row of this segment begins.
    #[inline(always)]
    fn next_vacancy(&self, segment: usize) -> usize {
        self.group_in(segment, self.segments[segment].vacancy.into())
    }

    /// Adds an account that is not there yet. `None` if its segment must be cut first.
    #[inline]
    pub fn insert(&mut self, hash: AccountHash, account: &Account) -> Option<Row> {
        let home = self.home_of(hash);
        let segment = home >> self.group_bits;
        if usize::from(self.segments[segment].accounts) == full_at(self.group_bits) {
            return None;
        }
        self.segments[segment].accounts += 1;
        let mut row = self.vacancy_in(home);
        if row.place() == 0 {
            let head = row;
            row = self.vacancy_in(self.next_vacancy(segment));
            while row.place() == 0 {
                row = self.vacancy_in(self.group_in(segment, row.group() + 1));
            }
            let link = (row.0 & self.link_mask()) as u16;
            self.segments[segment].vacancy = row.group() as u16;
            *self.link(row) = std::mem::replace(self.link(head), link);
        }
        self[row] = *account;
        Some(row)
    }

    #[inline(always)]
    fn vacancy_in(&self, group: usize) -> Row {
        Row::new(group, self.groups[group].place_where(Account::is_vacant))
    }

    /// Takes out the account in `row`, which has this `hash`.
    pub fn remove(&mut self, hash: AccountHash, row: Row) {
        let mut before = Row::new(self.home_of(hash), 0);
        if before.group() != row.group() {
            while self.after(before) != row {
                before = self.after(before);
            }
            *self.link(before) = std::mem::take(self.link(row));
        }
        self.segments[row.group() >> self.group_bits].accounts -= 1;
        self[row].zero();
    }

    /// How many of a full segment's `accounts` should lie before its cut.
    pub fn share_to_cut(accounts: usize) -> usize {
        accounts * CUT_PERCENT / 100
    }

    /// See [`Directory::cuts`].
    pub fn cuts(&self) -> &[AccountHash] {
        self.directory.cuts()
    }

    /// Whether a cut that no account needs would still leave segments for all that the table can take.
    pub fn can_spare_segment(&self) -> bool {
        self.groups.len() < self.groups.capacity() / 2
    }

    pub fn is_empty_around(&self, hash: AccountHash) -> bool {
        self.segments[self.directory.segment_of(hash)].accounts == 0
    }

    /// Empties the segment of `cut`, and divides it just before that hash. The caller inserts its accounts again.
    pub fn cut(&mut self, cut: AccountHash) {
        let (new, is_empty) = (self.groups.len().., self.is_empty_around(cut));
        if self.directory.cut(cut) {
            self.segments.push(Segment::default());
            self.groups.grow_to(self.segments.len() << self.group_bits);
        }
        if !is_empty {
            self.empty_around(cut);
            // It is zeros already, but this brings it into the cache faster than its accounts would.
            self.groups[new].zero();
        }
    }

    /// The lowest hash of the segment that has `hash`, and that of the next one.
    pub fn hashes_around(&self, hash: AccountHash) -> (AccountHash, Option<AccountHash>) {
        self.directory.hashes_of(self.directory.segment_of(hash))
    }

    pub fn empty_around(&mut self, hash: AccountHash) {
        let groups = self.groups_around(hash);
        self.segments[groups.start >> self.group_bits] = Segment::default();
        self.groups[groups].zero();
    }

    /// Takes out the segment of `hash` with its rows, and moves the last one to its place. It must not have the highest hashes.
    pub fn drop_segment(&mut self, hash: AccountHash) {
        let segment = self.directory.segment_of(hash);
        self.directory.remove(segment);
        self.segments.swap_remove(segment);
        let length = self.segments.len() << self.group_bits;
        self.groups.copy_within(length.., segment << self.group_bits);
        self.groups[length..].zero();
        self.groups.set_length(length);
    }

    /// See [`Directory::fit`].
    pub fn fit_directory(&mut self) {
        self.directory.fit();
    }

    /// See [`Region::give_back`].
    pub fn give_back(&mut self) -> bool {
        self.groups.give_back()
    }
}

/// How many accounts a full segment has.
#[inline(always)]
fn full_at(group_bits: u32) -> usize {
    ((GROUP_ROWS * FULL_PERCENT) << group_bits) / 100
}

impl Index<Row> for Table {
    type Output = Account;

    #[inline(always)]
    fn index(&self, row: Row) -> &Account {
        &self.groups[row.group()].rows[row.place().wrapping_sub(1)]
    }
}

impl IndexMut<Row> for Table {
    #[inline(always)]
    fn index_mut(&mut self, row: Row) -> &mut Account {
        &mut self.groups[row.group()].rows[row.place().wrapping_sub(1)]
    }
}
