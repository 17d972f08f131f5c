//! Recognising the rows of an earlier file in one that has been edited, sorted, cut short or read with another card key.
//!
//! A marker for every row would fill the ledger, so a file claims the fingerprints of a sample. The sample goes by their
//! hashes, and so two files that share many rows, or most of a few, choose some of the same.
//!
//! A row with a reference has a fingerprint by itself. Two equal rows without one may well be two purchases, so there it
//! takes a run or a [group](Groups) of equal rows, or a file too short for that. A declined row gives up its fingerprints, so
//! that it can be posted from another file. Every version must agree on the hashes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use client::CardKey;
use xxhash_rust::xxh3::xxh3_128;

use super::marker::{Marked, Marker, Markers};
use super::row_set::RowSet;
use super::{BATCH_ROWS, Row, names};
use crate::bulk::Line;

/// So many rows in a row have one fingerprint.
pub const RUN_ROWS: usize = 4;
/// In a file with no more rows than this, each has a fingerprint by itself.
pub const SHORT_FILE_ROWS: u64 = 16;
/// The sample has at least so many of the lowest hashes.
const LEAST_SAMPLED: usize = 64;
/// It has every hash below this, which finds a long stretch of a far longer file.
const ALWAYS_SAMPLED_BELOW: u128 = u128::MAX / 256;
/// The rows are dealt into so many groups, once for each number. Few suit a small file, and many outlast more edits.
pub const GROUP_COUNTS: [u128; 2] = [4, 16];
/// A group with fewer different rows than this may recur by chance.
pub const LEAST_IN_A_GROUP: usize = 8;
/// What to do about a file that is refused for being like an earlier one, beside finishing that.
pub const WAY_OUT: &str = "put only corrected or missing lines in a file of their own. If these are other purchases, as \
    standing charges are, tell them apart by a note, such as --note with the file's date";

/// Where in its file a row is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// How many rows come before it.
    pub index: u64,
    pub line: Line,
}

#[derive(Clone, Copy, Debug)]
struct Fingerprint {
    hash: u128,
    /// That of its last row, unless it is of the whole file.
    place: Option<Place>,
    /// Cards' IDs change with the key, so this kind leaves them out. It belongs to a key, and not to a file.
    key: Option<u64>,
}

/// Rows that are dealt out by their hashes. Sorting a file breaks its runs but no group, and an edit leaves most groups whole.
#[derive(Default)]
struct Groups(BTreeMap<(u128, u128), Group>);

#[derive(Default)]
struct Group {
    sum: u128,
    /// The hashes of its rows, until there are enough.
    different: BTreeSet<u128>,
    last: Option<Place>,
}

impl Groups {
    fn add(&mut self, hash: u128, place: Option<Place>) {
        for count in GROUP_COUNTS {
            let group = self.0.entry((count, hash % count)).or_default();
            (group.sum, group.last) = (group.sum.wrapping_add(hash), place);
            group.different.extend((group.different.len() < LEAST_IN_A_GROUP).then_some(hash));
        }
    }

    fn fingerprints(self, key: Option<u64>) -> impl Iterator<Item = Fingerprint> {
        let groups = self.0.into_values().filter(|it| it.different.len() == LEAST_IN_A_GROUP);
        groups.map(move |it| Fingerprint { hash: hash_of("group", &[it.sum]), place: it.last, key })
    }
}

/// Chooses a file's fingerprints as it is read.
#[derive(Default)]
pub struct Sampler {
    /// Stands for the card key, if the file names cards.
    key: Option<u64>,
    rows: u64,
    run: [u128; RUN_ROWS],
    /// The sums of the rows' hashes, with their holders and without, which no order of the rows changes.
    sums: (u128, u128),
    /// The rows that have no reference, likewise with their holders and without.
    groups: (Groups, Groups),
    lowest: BTreeMap<u128, Fingerprint>,
    /// The first rows are in every copy that was cut short.
    head: Vec<Fingerprint>,
    if_short: Vec<Fingerprint>,
}

impl Sampler {
    pub fn new(card_key: Option<&CardKey>) -> Self {
        // No card has this number.
        Self {
            key: card_key.map(|key| key.card_ids(0).next().expect("a file has a key").check()),
            ..Self::default()
        }
    }

    pub fn add(&mut self, place: Place, row: &Row) {
        let (place, loose) = (Some(place), row.hashes.loose);
        let own = Fingerprint { hash: hash_of("row", &[row.holder.number(), loose]), place, key: None };
        self.run.rotate_left(1);
        self.run[RUN_ROWS - 1] = own.hash;
        self.sums = (self.sums.0.wrapping_add(own.hash), self.sums.1.wrapping_add(loose));
        self.rows += 1;

        let main =
            if row.hashes.is_unique { own } else { Fingerprint { hash: hash_of("run", &self.run), ..own } };
        self.offer(main);
        if row.hashes.is_unique && self.key.is_some() {
            self.offer(Fingerprint { hash: loose, place, key: self.key });
        }
        if !row.hashes.is_unique {
            self.groups.0.add(own.hash, place);
            if self.key.is_some() {
                self.groups.1.add(loose, place);
            }
        }
        self.head.extend((self.rows <= RUN_ROWS as u64).then_some(main));
        self.if_short.extend((self.rows <= SHORT_FILE_ROWS).then_some(own));
    }

    fn offer(&mut self, fingerprint: Fingerprint) {
        self.lowest.entry(fingerprint.hash).or_insert(fingerprint);
        while self.lowest.len() > LEAST_SAMPLED
            && let Some(highest) = self.lowest.last_entry().filter(|it| *it.key() >= ALWAYS_SAMPLED_BELOW)
        {
            highest.remove();
        }
    }

    /// The sample of the file with this `digest`.
    pub fn finish(self, digest: u128) -> Sample {
        let Self { key, rows, sums, groups, mut lowest, head, if_short, .. } = self;
        let whole = Fingerprint { hash: hash_of("file", &[sums.0]), place: None, key: None };
        let keyless = key.map(|_| Fingerprint { hash: hash_of("file", &[sums.1]), place: None, key });
        let of_file = [whole].into_iter().chain(keyless).filter(|_| rows > 0);
        let if_short = if_short.into_iter().filter(|_| rows <= SHORT_FILE_ROWS);
        let of_groups = groups.0.fingerprints(None).chain(groups.1.fingerprints(key));
        for fingerprint in head.into_iter().chain(if_short).chain(of_groups).chain(of_file) {
            lowest.entry(fingerprint.hash).or_insert(fingerprint);
        }
        let mut fingerprints: Vec<_> = lowest.into_values().collect();
        fingerprints.sort_by_key(|fingerprint| (fingerprint.place.is_none(), fingerprint.place));
        Sample { file: digest as u64, fingerprints }
    }
}

/// A file's fingerprints, in the order of its rows.
pub struct Sample {
    file: u64,
    fingerprints: Vec<Fingerprint>,
}

impl Sample {
    /// One with these fingerprints, which are all of the whole `file`.
    pub fn of_hashes(file: u64, hashes: impl Iterator<Item = u128>) -> Self {
        let hashes: BTreeSet<_> = hashes.collect();
        Self {
            file,
            fingerprints: hashes
                .into_iter()
                .map(|hash| Fingerprint { hash, place: None, key: None })
                .collect(),
        }
    }

    /// The low half of its file's digest.
    pub fn file(&self) -> u64 {
        self.file
    }

    /// The other files that have some of them.
    pub fn other_owners(&self, ledger: &mut impl Markers) -> anyhow::Result<BTreeSet<u64>> {
        let taken = self.walk(&self.fingerprints, |claims| read(claims, ledger))?.taken;
        Ok(taken.into_iter().map(|(_, owner)| owner).collect())
    }

    /// Fails if another file has one of them.
    pub fn check(&self, ledger: &mut impl Markers) -> anyhow::Result<()> {
        refuse_if_taken(self.walk(&self.fingerprints, |claims| read(claims, ledger))?, ledger)
    }

    /// Makes them this file's, and fails if another has just been quicker.
    pub fn claim(&self, ledger: &mut impl Markers) -> anyhow::Result<()> {
        refuse_if_taken(self.walk(&self.fingerprints, |claims| claim(claims, ledger))?, ledger)
    }

    /// Makes those this file's that no other has.
    pub fn claim_the_free(&self, ledger: &mut impl Markers) -> anyhow::Result<()> {
        self.walk(&self.fingerprints, |claims| claim(claims, ledger)).map(drop)
    }

    /// Gives up those that end in a `declined` row of the batch that begins at `first_row`.
    pub fn give_up_rows(
        &self,
        first_row: u64,
        declined: &RowSet,
        ledger: &mut impl Markers,
    ) -> anyhow::Result<()> {
        let before =
            |row| self.fingerprints.partition_point(|it| it.place.is_some_and(|place| place.index < row));
        let mut chosen = self.fingerprints[before(first_row)..before(first_row + BATCH_ROWS as u64)].to_vec();
        chosen
            .retain(|it| it.place.is_some_and(|place| declined.contains((place.index - first_row) as usize)));
        self.give_up(&chosen, ledger)
    }

    /// Gives up those of the whole file, none of whose rows was posted.
    pub fn give_up_file(&self, ledger: &mut impl Markers) -> anyhow::Result<()> {
        self.give_up(&self.fingerprints[self.fingerprints.partition_point(|it| it.place.is_some())..], ledger)
    }

    fn give_up(&self, fingerprints: &[Fingerprint], ledger: &mut impl Markers) -> anyhow::Result<()> {
        let own = self.walk(fingerprints, |claims| read(claims, ledger))?.own;
        ledger.finish_all(&own)
    }

    /// Follows each fingerprint past the generations that have been given up. `ask` gets markers with this file's values.
    fn walk(
        &self,
        fingerprints: &[Fingerprint],
        mut ask: impl FnMut(&[(Marker, u64)]) -> anyhow::Result<Vec<Option<Marked>>>,
    ) -> anyhow::Result<Owners> {
        let (mut left, mut owners, mut generation) = (fingerprints.to_vec(), Owners::default(), 0);
        while !left.is_empty() {
            let claim =
                |it: &Fingerprint| (Marker::of_fingerprint(it.hash, generation), it.key.unwrap_or(self.file));
            let claims: Vec<_> = left.iter().map(claim).collect();
            let found = std::mem::take(&mut left).into_iter().zip(&claims).zip(ask(&claims)?);
            for ((fingerprint, &(marker, value)), marked) in found {
                match marked {
                    None => {}
                    Some(marked) if marked.is_done => left.push(fingerprint),
                    Some(marked) if marked.value == value => owners.own.push(marker),
                    Some(marked) => owners.taken.push((fingerprint, marked.value)),
                }
            }
            generation += 1;
        }
        Ok(owners)
    }
}

#[derive(Default)]
struct Owners {
    own: Vec<Marker>,
    /// With the file or the key that has each.
    taken: Vec<(Fingerprint, u64)>,
}

fn read(claims: &[(Marker, u64)], ledger: &mut impl Markers) -> anyhow::Result<Vec<Option<Marked>>> {
    ledger.read_all(&claims.iter().map(|&(marker, _)| marker).collect::<Vec<_>>())
}

fn claim(claims: &[(Marker, u64)], ledger: &mut impl Markers) -> anyhow::Result<Vec<Option<Marked>>> {
    Ok(ledger.claim_all(claims)?.into_iter().map(Some).collect())
}

fn refuse_if_taken(owners: Owners, ledger: &mut impl Markers) -> anyhow::Result<()> {
    let Some(&(first, owner)) = owners.taken.first() else { return Ok(()) };
    let earlier = if first.key.is_some() { None } else { Some(names::describe(owner, ledger)?) };
    refuse_repeat(first.place.map(|place| place.line), earlier.as_deref())
}

/// Fails, since this `line`, or else the whole file, came before in the `earlier` file, or else with another card key.
pub fn refuse_repeat(line: Option<Line>, earlier: Option<&str>) -> anyhow::Result<()> {
    let rows = line.map_or("its rows".into(), |line| format!("line {}, and perhaps others,", line.0));
    let (how, finish) = match earlier {
        None => ("with another --card-key".into(), "with that key"),
        Some(earlier) => (format!("in {earlier}"), "as it was"),
    };
    bail!(
        "nothing was posted, since {rows} came before {how}; finish that run {finish}, and {WAY_OUT}. A row with a hold \
         or a retrieval number needs it in the note column"
    )
}

pub fn hash_of(kind: &str, words: &[u128]) -> u128 {
    let words = words.iter().flat_map(|word| word.to_le_bytes());
    xxh3_128(&kind.bytes().chain(words).collect::<Vec<_>>())
}

#[cfg(test)]
pub(super) mod tests {
    use std::ops::Range;

    use types::{CardId, UnixTime};

    use super::*;
    use crate::clear::Rows;

    pub type Ledger = BTreeMap<CardId, Marked>;

    impl Markers for Ledger {
        fn read_all(&mut self, markers: &[Marker]) -> anyhow::Result<Vec<Option<Marked>>> {
            Ok(markers.iter().map(|marker| self.get(&marker.0).copied()).collect())
        }

        fn claim_all(&mut self, claims: &[(Marker, u64)]) -> anyhow::Result<Vec<Marked>> {
            let claim = |&(marker, value): &(Marker, _)| {
                *self.entry(marker.0).or_insert(Marked { value, is_done: false })
            };
            Ok(claims.iter().map(claim).collect())
        }

        fn finish_all(&mut self, markers: &[Marker]) -> anyhow::Result<()> {
            markers.iter().for_each(|marker| self.get_mut(&marker.0).unwrap().is_done = true);
            Ok(())
        }
    }

    fn sample(lines: &[String]) -> Sample {
        let text = format!("account,amount,retrieval_number\n{}", lines.join("\n"));
        let (mut rows, mut sampler) =
            (Rows::new(text.as_bytes(), None, UnixTime(0)).unwrap(), Sampler::new(None));
        while let Some(line) = rows.advance().unwrap() {
            sampler.add(Place { index: line.0 - 2, line }, &rows.row().unwrap());
        }
        sampler.finish(xxh3_128(text.as_bytes()))
    }

    fn referenced(rows: Range<u64>) -> Vec<String> {
        rows.map(|row| format!("1,5,{row:012}")).collect()
    }

    /// Each of these rows recurs on every day.
    fn plain(rows: Range<u64>) -> Vec<String> {
        rows.map(|row| hash_of("", &[row.into()]))
            .map(|it| format!("{},{},", it % 10, 1 + it / 10 % 50))
            .collect()
    }

    fn is_refused(earlier: &[String], later: &[String]) -> bool {
        let mut ledger = Ledger::new();
        sample(earlier).claim(&mut ledger).unwrap();
        sample(later).check(&mut ledger).is_err()
    }

    #[test]
    fn a_file_that_is_edited_cut_or_sorted_is_refused_and_another_days_is_not() {
        for lines in [referenced, plain] {
            for rows in [3, 40, 20_000] {
                let whole = lines(0..rows);
                let edited = [&["9,999,".into()], &whole[1..]].concat();
                let sorted: Vec<_> = whole.iter().rev().cloned().collect();
                for other in [edited, sorted, lines(0..1), lines(rows / 2..rows)] {
                    assert!(is_refused(&whole, &other) && is_refused(&other, &whole), "{rows}: {}", other[0]);
                }
                assert!(!is_refused(&whole, &whole) && !is_refused(&whole, &lines(rows..2 * rows)));
            }
        }
    }

    #[test]
    fn a_file_without_references_is_refused_if_it_is_both_sorted_and_edited() {
        for rows in [60, 20_000] {
            let whole: Vec<_> = (0..rows).map(|row| format!("1,{},", 100 + row)).collect();
            let mut other: Vec<_> = whole.iter().rev().cloned().collect();
            other[7] = "9,999,".into();
            assert!(is_refused(&whole, &other), "{rows}");
        }
    }

    #[test]
    fn whole_groups_of_declined_rows_can_be_posted_from_another_file() {
        let lines: Vec<_> = (0..500).map(|row| format!("1,{},", 100 + row)).collect();
        let (mut ledger, monday) = (Ledger::new(), sample(&lines));
        monday.claim(&mut ledger).unwrap();
        monday.give_up_rows(0, &RowSet::of((0..500).map(|row| row > 0)), &mut ledger).unwrap();
        sample(&lines[1..]).check(&mut ledger).unwrap();
    }

    #[test]
    fn the_zeros_that_a_spreadsheet_drops_do_not_make_another_row() {
        assert!(is_refused(
            &referenced(0..100),
            &(0..100).map(|row| format!("1,5,{row}")).collect::<Vec<_>>()
        ));
    }

    #[test]
    fn a_declined_row_can_be_posted_from_one_other_file() {
        let (mut ledger, monday) = (Ledger::new(), sample(&referenced(0..3)));
        monday.claim(&mut ledger).unwrap();
        monday.give_up_rows(0, &RowSet::of([false, false, true]), &mut ledger).unwrap();
        assert!(sample(&referenced(1..3)).check(&mut ledger).is_err());
        sample(&referenced(2..3)).claim(&mut ledger).unwrap();
        assert!(sample(&referenced(2..4)).check(&mut ledger).is_err());
    }
}
