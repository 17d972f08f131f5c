//! Giving each row that has no step its identity.
//!
//! That comes from the file alone, so no link of a card and no other run can change it. A row with a reference is [named](RowName)
//! after that, and a hold's only row after its own content if it says that no other follows. Any other row is named after its file,
//! since only being in one file shows two such rows to be two. It then has a place among its hold's rows, and the name covers all that
//! decides the places. So an edit never makes one row into another: it leaves a hold's rows as they were, or renames them all.

use std::collections::HashMap;

use client::CardKey;
use types::{Event, RowName, Step};

use super::{Row, RowType};

/// The names of one file's rows. It is shown every row twice: to [add](Self::add), and to [name](Self::name).
#[derive(Debug, Default)]
pub struct Names {
    /// Stands for all the file's rows, in any order and spelling. Mending an account or a currency does not change it, and nor
    /// does mending the amount of a row that can come only once.
    file: u64,
    /// The rows without a reference. Once all are here, they are sorted.
    rows: Vec<Traits>,
    /// Likewise the `partial` rows with a reference.
    parts: Vec<Traits>,
    /// What stands for the rows without a reference of each hold that has several.
    holds: HashMap<u64, u64>,
    /// How many of each set of identical rows have been named.
    copies: HashMap<Traits, u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Traits {
    hold: u64,
    content: u64,
    holder: u64,
}

impl Traits {
    fn of(row: &Row, content: u64) -> Self {
        let hold = Event::digest_of(&[&row.purchase.0.to_le_bytes()]);
        Self { hold, content: row.digest_as(Event { digest: content, ..row.event }), holder: row.holder }
    }
}

impl Names {
    pub fn add(&mut self, row: &Row) {
        let comes_once =
            row.content.is_none() || (row.event.step != Step::UNNUMBERED && !row.event.is_refund);
        let amount = if comes_once { 0 } else { row.event.amount };
        let digest = row.content.unwrap_or(row.event.digest);
        self.file = self.file.wrapping_add(row.digest_as(Event { amount, digest, ..row.event }));
        match row.content.filter(|_| row.needs_a_name()).map(|content| Traits::of(row, content)) {
            Some(traits) if row.reference == RowName::None => self.rows.push(traits),
            Some(traits) if !row.event.is_final => self.parts.push(traits),
            _ => {}
        }
    }

    /// Every row has been added. `card_key` is for a file that names cards, whose numbers no digest may give away.
    pub fn finish(&mut self, card_key: Option<&CardKey>) {
        let hidden =
            |holder| card_key.and_then(|key| key.card_ids(holder).next()).map_or(holder.into(), |it| it.0);
        self.rows.sort_unstable();
        self.parts.sort_unstable();
        for rows in self.rows.chunk_by(|one, next| one.hold == next.hold).filter(|rows| rows.len() > 1) {
            let sum = self.holds.entry(rows[0].hold).or_default();
            for equal in rows.chunk_by(|one, next| one.content == next.content) {
                // A card or an account counts only where nothing else tells two rows apart.
                let holders_differ = equal.first() != equal.last();
                for row in equal {
                    let holder: u128 = if holders_differ { hidden(row.holder) } else { 0 };
                    *sum = sum
                        .wrapping_add(Event::digest_of(&[&row.content.to_le_bytes(), &holder.to_le_bytes()]));
                }
            }
        }
    }

    /// The row has its digest under [the earlier rules](super::parts), which becomes its former one.
    pub fn name(&mut self, row: &mut Row) {
        let content = row.content.expect("it has no step");
        let own = Traits::of(row, content);
        row.former_digest = row.event.digest;
        row.event.digest = match row.reference {
            RowName::None => self.digest_without_reference(row, own),
            name if row.event.is_final => name.digest(own.content as u32),
            // Copies share their name, so whichever numbers they have, the ledger posts only one.
            name => {
                let before = |holder| self.parts.partition_point(|&it| it < Traits { holder, ..own });
                let copy = (before(own.holder) - before(0)) as u32 + self.count(own);
                name.digest((own.content as u32).wrapping_add(copy))
            }
        };
    }

    fn digest_without_reference(&mut self, row: &Row, own: Traits) -> u64 {
        let (file, of_hold, place) = match self.holds.get(&own.hold) {
            Some(&sum) => {
                let first = self.rows.partition_point(|it| it.hold < own.hold);
                let before = self.rows[first..].partition_point(|&it| it < own);
                (self.file, sum, before as u32 + self.count(own))
            }
            // A refund cannot say whether another follows.
            None if RowType::of(&row.event) != RowType::Purchase => (self.file, own.content, 0),
            None => (0, own.content, 0),
        };
        let beyond = place / RowName::PLACES;
        let name = Event::digest_of(&[&file.to_le_bytes(), &of_hold.to_le_bytes(), &beyond.to_le_bytes()]);
        RowName::File(name as u32).digest(place)
    }

    /// How many such rows have come before this one.
    fn count(&mut self, row: Traits) -> u32 {
        let copies = self.copies.entry(row).or_default();
        std::mem::replace(copies, *copies + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use types::{AccountId, UnixTime};

    use super::super::Rows;
    use super::super::parts::Parts;
    use super::*;
    use crate::bulk::Line;

    /// Each line has a card of account 1, a type, an amount, a reference and a note.
    fn digests(lines: &[&str], is_finalized: bool) -> Vec<u64> {
        let lines =
            String::from_iter(lines.iter().map(|line| format!("01a2e47f3c5b7c1e9f0a6b1d2c3e4f50,{line}\n")));
        let text = format!("hold,card,type,amount,reference,note\n{lines}");
        let mut rows = Rows::new(text.as_bytes(), UnixTime(0)).unwrap();
        let mut rows = Vec::from_iter(std::iter::from_fn(|| Some(rows.read().unwrap()?.1.unwrap())));
        let (mut parts, mut names) = (Parts::default(), Names::default());
        rows.iter().for_each(|row| parts.add(Line(0), row).map(|()| names.add(row)).unwrap());
        rows.iter().for_each(|row| parts.note_final(row));
        names.finish(None);
        for row in &mut rows {
            parts.number(row);
            parts.keep_apart(row, Some(AccountId(1)));
            if is_finalized {
                names.name(row);
            }
        }
        rows.iter().map(|row| row.event.digest).collect()
    }

    #[test]
    fn a_row_with_a_reference_is_the_same_beside_any_others_and_on_any_card() {
        let crowded = digests(&["5,partial,100,74,", "4,partial,100,75,", "4,purchase,100,76,"], true);
        assert_eq!(digests(&["4,partial,100,074,"], true), crowded[..1]);
    }

    #[test]
    fn no_two_rows_of_a_file_are_one_event_but_for_the_copy_of_a_final_row_with_a_reference() {
        for is_finalized in [false, true] {
            let count = |lines: &[&str]| BTreeSet::from_iter(digests(lines, is_finalized)).len();
            assert_eq!(
                count(&["4,partial,100,,", "5,partial,100,,", "4,partial,100,,", "5,partial,100,,"]),
                4
            );
            assert_eq!(count(&["4,refund,50,,left", "4,refund,50,,right", "4,refund,50,,left"]), 3);
            assert_eq!(count(&["4,,50,,", "4,,50,,", "4,,50,,night"]), 3);
            assert_eq!(count(&["4,,50,74,", "4,,50,74,", "4,,50,74,night"]), 2);
        }
    }

    #[test]
    fn the_event_of_every_row_without_a_step_shows_that_it_had_none() {
        let lines = ["4,,50,,", "4,,50,,a", "4,,50,74,", "4,,50,74,a", "4,refund,50,,", "4,partial,50,74,"];
        let all = BTreeSet::from_iter(lines.map(|line| digests(&[line], true)[0]));
        let row = Event::new(Step::P01, types::EventClass::Row, 50);
        assert_eq!(
            all.into_iter().filter(|&digest| Event { digest, ..row }.has_a_name()).count(),
            lines.len()
        );
    }

    #[test]
    fn the_copy_of_a_part_on_another_card_is_another_event() {
        assert_eq!(BTreeSet::from_iter(digests(&["4,partial,100,74,", "5,partial,100,74,"], true)).len(), 2);
    }

    /// A file that is run again after an upgrade must make the same events.
    #[test]
    fn a_rows_digest_is_the_same_in_every_version_and_in_any_order() {
        let mut lines = ["4,partial,100,74,", "4,partial,100,,a", "4,purchase,50,,", "4,purchase,50,,b"];
        assert_eq!(
            digests(&lines, true),
            [9871998899839827565, 7695723358750506753, 7695723358750506754, 7695723358750506752]
        );
        let forward = BTreeSet::from_iter(digests(&lines, true));
        lines.reverse();
        assert_eq!(BTreeSet::from_iter(digests(&lines, true)), forward);
    }
}
