//! Recognising an earlier file of which a column has been dropped, added or respelled, or whose cards have become accounts.
//!
//! That changes every row, and so leaves none of its `fingerprints`. But the *outline* stays: what money moves on which
//! accounts. Files of standing charges have one outline too, so a column tells two files apart if both have it and it differs.
//!
//! A file cannot know which columns a copy will keep. So it claims a fingerprint for each subset of its own, which also says
//! which it has. A later file asks, for each set that an earlier one may have had, about the columns that they would share.
//! Every version must agree on the hashes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use types::AccountId;

use super::Row;
use super::fingerprints::{GROUP_COUNTS, LEAST_IN_A_GROUP, Sample, WAY_OUT, hash_of};
use super::marker::{Marker, Markers};
use super::names;

/// One account often pays one price twice, so a single row shows nothing.
pub const LEAST_ROWS: u64 = 2;
const COLUMNS: usize = 4;
/// Stands for the whole file among the groups.
const WHOLE: (u128, u128) = (1, 0);

/// The hashes of a row's authorization, retrieval number, merchant and note, of those that it has.
pub type Marks = [Option<u64>; COLUMNS];

/// A bit for each of the [`Marks`].
type Columns = u8;
const NOTE: Columns = 1 << 3;

/// Some rows of a file, whole and in groups, so that an edit leaves most of it as it was.
#[derive(Default)]
pub struct Outline(BTreeMap<(u128, u128), Group>);

#[derive(Default)]
struct Group {
    rows: u64,
    /// The hashes of its rows' money, until there are enough.
    different: BTreeSet<u128>,
    money: u128,
    /// Those that any of its rows has.
    columns: Columns,
    sums: [u128; COLUMNS],
}

impl Outline {
    pub fn add(&mut self, account: AccountId, row: &Row) {
        let money = hash_of(row.row_type.name(), &[account.0.into(), row.amount.into()]);
        let marks = row.marks.map(|mark| mark.map(|mark| hash_of("mark", &[money, mark.into()])));
        for name in GROUP_COUNTS.into_iter().map(|count| (count, money % count)).chain([WHOLE]) {
            self.0.entry(name).or_default().add(money, marks);
        }
    }

    /// Fails if an earlier file may have had these rows. `file` stands for their own.
    pub fn check(&self, file: u64, ledger: &mut impl Markers) -> anyhow::Result<()> {
        for rival in self.rivals(file, ledger)? {
            if !may_go_before(file, rival, ledger)?
                || ledger.read(turn_of(rival))?.is_some_and(|turn| turn.value != file)
            {
                return refuse_for(rival, ledger);
            }
        }
        Ok(())
    }

    /// Checks again once it is claimed, so that of two copies that begin at once, one at least sees the other. The lower
    /// `file` then takes the other's turn if that is still free, and a file goes on only if it gets its own.
    pub fn take_turn(&self, file: u64, ledger: &mut impl Markers) -> anyhow::Result<()> {
        for rival in self.rivals(file, ledger)? {
            if !may_go_before(file, rival, ledger)? || ledger.claim(turn_of(rival), file)?.value != file {
                return refuse_for(rival, ledger);
            }
        }
        let owner =
            if self.groups().next().is_some() { ledger.claim(turn_of(file), file)?.value } else { file };
        if owner == file { Ok(()) } else { refuse_for(owner, ledger) }
    }

    fn rivals(&self, file: u64, ledger: &mut impl Markers) -> anyhow::Result<BTreeSet<u64>> {
        Sample::of_hashes(file, self.groups().flat_map(Group::sought)).other_owners(ledger)
    }

    /// Lets later files find them. Those of an earlier file with other marks stand for this one too.
    pub fn claim(&self, file: u64, ledger: &mut impl Markers) -> anyhow::Result<()> {
        self.sample(file).claim_the_free(ledger)
    }

    /// If these are the declined rows of the `file`, its groups that have no others can then come again.
    pub fn give_up(&self, file: u64, ledger: &mut impl Markers) -> anyhow::Result<()> {
        self.sample(file).give_up_file(ledger)
    }

    fn sample(&self, file: u64) -> Sample {
        Sample::of_hashes(file, self.groups().flat_map(Group::claimed))
    }

    fn groups(&self) -> impl Iterator<Item = &Group> {
        let counts = |(name, group): &(&_, &Group)| match **name {
            WHOLE => group.rows >= LEAST_ROWS,
            _ => group.different.len() == LEAST_IN_A_GROUP,
        };
        self.0.iter().filter(counts).map(|(_, group)| group)
    }
}

impl Group {
    fn add(&mut self, money: u128, marks: [Option<u128>; COLUMNS]) {
        (self.rows, self.money) = (self.rows + 1, self.money.wrapping_add(money));
        self.different.extend((self.different.len() < LEAST_IN_A_GROUP).then_some(money));
        for (column, mark) in marks.into_iter().enumerate() {
            self.columns |= Columns::from(mark.is_some()) << column;
            self.sums[column] = self.sums[column].wrapping_add(mark.unwrap_or_default());
        }
    }

    fn claimed(&self) -> impl Iterator<Item = u128> {
        all_sets().filter(|kept| kept & !self.columns == 0).map(|kept| self.hash(self.columns, kept))
    }

    /// To add a note is the operator's word that these are other purchases.
    fn sought(&self) -> impl Iterator<Item = u128> {
        let earlier = all_sets().filter(|had| self.columns & !had & NOTE == 0);
        earlier.map(|had| self.hash(had, had & self.columns))
    }

    /// That of its money and the `shared` columns, in a file that `had` these.
    fn hash(&self, had: Columns, shared: Columns) -> u128 {
        let sums = (0..COLUMNS).filter(|column| shared >> column & 1 == 1).map(|column| self.sums[column]);
        let words: Vec<_> = [had.into(), shared.into(), self.money].into_iter().chain(sums).collect();
        hash_of("outline", &words)
    }
}

fn turn_of(file: u64) -> Marker {
    Marker::of_fingerprint(hash_of("turn", &[file.into()]), 0)
}

/// Whether the `file` may take the turn of its `rival`. It has its own already if an earlier run has stopped just after taking that.
fn may_go_before(file: u64, rival: u64, ledger: &mut impl Markers) -> anyhow::Result<bool> {
    Ok(file < rival || ledger.read(turn_of(file))?.is_some_and(|turn| turn.value == file))
}

fn refuse_for(earlier: u64, ledger: &mut impl Markers) -> anyhow::Result<()> {
    bail!(
        "nothing was posted, since many of its amounts came before in {}, for the same accounts, and no hold, \
         retrieval number, merchant or note that both have tells them apart; finish that run as it was, and {WAY_OUT}",
        names::describe(earlier, ledger)?
    )
}

fn all_sets() -> impl Iterator<Item = Columns> {
    0..1 << COLUMNS
}

#[cfg(test)]
mod tests {
    use types::UnixTime;

    use super::*;
    use crate::clear::Rows;
    use crate::clear::fingerprints::tests::Ledger;

    const HEADER: &str = "account,amount,sent_at,trace,retrieval_number,merchant,note";

    /// In the `fields`, `#` stands for the row's number. Each row has an amount of its own.
    fn outline(rows: impl Iterator<Item = u64>, fields: &str) -> Outline {
        let line = |row: u64| format!("\n1,{},{}", 100 + row, fields.replace('#', &row.to_string()));
        let text = HEADER.to_owned() + &rows.map(line).collect::<String>();
        let (mut rows, mut outline) =
            (Rows::new(text.as_bytes(), None, UnixTime(1 << 60)).unwrap(), Outline::default());
        while rows.advance().unwrap().is_some() {
            outline.add(AccountId(1), &rows.row().unwrap());
        }
        outline
    }

    fn is_refused(earlier: &Outline, later: &Outline) -> bool {
        let mut ledger = Ledger::new();
        earlier.claim(1, &mut ledger).unwrap();
        earlier.check(1, &mut ledger).unwrap();
        later.check(2, &mut ledger).is_err()
    }

    #[test]
    fn a_file_is_refused_whichever_columns_it_has_lost_and_although_it_is_sorted_and_corrected() {
        let fields = ["0102030405,#", "7#", "CAFE", "2027-01-05"];
        for kept in all_sets() {
            let field = |it: usize| if kept >> it & 1 == 1 { fields[it] } else { [",", "", "", ""][it] };
            let (whole, copy) = (fields.join(","), [0, 1, 2, 3].map(field).join(","));
            assert!(is_refused(&outline(0..2, &whole), &outline(0..2, &copy)), "{copy}");
            assert!(is_refused(&outline(0..300, &whole), &outline((3..303).rev(), &copy)), "{copy}");
        }
    }

    #[test]
    fn a_column_tells_files_apart_if_both_have_it_or_it_is_a_new_note() {
        for (earlier, later, is_a_copy) in [
            (",,,CAFE,2027-01-05", ",,,Cafe,1/5/2027", true),
            (",,,,", ",,7#,CAFE,", true),
            (",,7#,,", ",,,CAFE,", true),
            (",,,CAFE,", ",,,TAXI,", false),
            (",,7#,CAFE,", ",,8#,,", false),
            ("0102030405,#,,CAFE,", "0103030405,#,,CAFE,", false),
            (",,,CAFE,2027-01-02", ",,,CAFE,2027-02-01", false),
            (",,,CAFE,", ",,,CAFE,again", false),
        ] {
            assert_eq!(is_refused(&outline(0..300, earlier), &outline(0..300, later)), is_a_copy, "{later}");
        }
    }

    #[test]
    fn of_two_copies_that_begin_at_once_exactly_one_goes_on() {
        for copy in [",,,CAFE,", ",,,,"] {
            for (order, has_seen_the_other) in
                [([1, 2], true), ([2, 1], true), ([1, 2], false), ([2, 1], false)]
            {
                let (ledger, outlines) =
                    (&mut Ledger::new(), [",,,CAFE,", copy].map(|it| outline(0..300, it)));
                let outline_of = |file: u64| &outlines[file as usize - 1];
                let [first, second] = order;
                outline_of(first).claim(first, ledger).unwrap();
                if !has_seen_the_other {
                    outline_of(first).take_turn(first, ledger).unwrap();
                }
                outline_of(second).claim(second, ledger).unwrap();
                let winner = if has_seen_the_other { 1 } else { first };
                for file in [second, first, second, first] {
                    let outline = outline_of(file);
                    let run = outline.check(file, ledger).and_then(|()| outline.take_turn(file, ledger));
                    assert_eq!(run.is_ok(), file == winner, "{copy} {order:?} {has_seen_the_other} {file}");
                }
            }
        }
    }

    #[test]
    fn files_that_share_only_some_charges_are_not_refused() {
        let every = |step| outline((0..1_000).filter(|row| row % step > 0), ",,,,");
        assert!(!is_refused(&every(3), &every(5)));
    }

    #[test]
    fn declined_rows_can_come_again_and_no_others() {
        let (mut ledger, declined) = (Ledger::new(), outline(1..500, ",,,,"));
        outline(0..500, ",,,,").claim(1, &mut ledger).unwrap();
        declined.give_up(1, &mut ledger).unwrap();
        declined.check(2, &mut ledger).unwrap();
        assert!(outline(0..500, ",,,CAFE,").check(2, &mut ledger).is_err());
    }
}
