//! Giving each row that has no step its identity.
//!
//! That is its [name](RowName), its content, and its number among the identical rows of its file. Those are counted by card, so a
//! row is the same in any order, whichever cards are linked. A row without a reference is named after its file, since only being in one file
//! shows two such rows to be two.

use std::collections::{HashMap, HashSet};

use types::{AccountId, Event, Part, RequestId, RowName, Step};

use super::Row;

/// The names of one file's rows. It is shown every row twice: to [add](Self::add), and to [name](Self::name).
#[derive(Debug, Default)]
pub struct Names {
    /// Stands for all the file's rows, in any order and spelling. Mending an account or a currency does not change it.
    file: u64,
    /// The holds that have a `partial` row without a reference.
    unnamed_parts: HashSet<RequestId>,
    /// For each event of the earlier rules, how many rows have made it, and a part of the first one's content.
    makers: HashMap<u64, (u32, u32)>,
    /// How many of each set of identical rows have come.
    copies: HashMap<u64, u32>,
    /// For each `partial` row that names a card, what it shares with its identical rows, and that card.
    cards: Vec<(u64, u64)>,
}

impl Names {
    pub fn add(&mut self, row: &Row) {
        self.file = self.file.wrapping_add(digest_of(0, row, row.content.unwrap_or(row.event.digest)));
        if row.event.step == Step::UNNUMBERED && row.reference == RowName::None {
            self.unnamed_parts.insert(row.purchase);
        }
        if let Some(content) = row.content.filter(|_| !row.event.is_final) {
            self.cards.push((digest_of(0, row, content), row.holder));
        }
    }

    /// Every row has been added.
    pub fn finish(&mut self, names_cards: bool) {
        if names_cards { self.cards.sort_unstable() } else { self.cards = Vec::new() }
    }

    fn copies_on_lower_cards(&self, row: &Row, content: u64) -> u32 {
        let shared = digest_of(0, row, content);
        let before = |card| self.cards.partition_point(|&it| it < (shared, card));
        (before(row.holder) - before(0)) as u32
    }

    /// The row has been [numbered](super::parts) as the earlier rules need, which is all that it gets until the upgrade `is_finalized`.
    pub fn name(&mut self, row: &mut Row, account: Option<AccountId>, is_finalized: bool) {
        let content = row.content.expect("it has no step");
        let holder = account.map_or(row.holder, |it| it.0);
        let (makers, first) =
            self.makers.entry(digest_of(holder, row, row.event.digest)).or_insert((0, content as u32));
        let (earlier, is_like_the_first) = (std::mem::replace(makers, *makers + 1), *first == content as u32);
        let (is_final, has_reference) = (row.event.is_final, row.reference != RowName::None);
        // The earlier rules would take it for a repeat. That is right only for an exact copy of a row with a reference.
        if earlier > 0 && !(has_reference && is_like_the_first) {
            let other = 1 + Event::digest_of(&[&earlier.to_le_bytes()]) % u64::from(Part::MOST - 1);
            // It may have been posted as the first, before a card was linked. So a part gets another group, which is left to a person.
            row.event.digest = match Part::of(&row.event) {
                Some(part) => Part { group: part.group ^ other, ..part }.digest(),
                None => row.event.digest ^ other,
            };
        }
        if !is_finalized {
            return;
        }
        // Most holds have only a final row, which needs no second count.
        let copy = if !is_final {
            let copies = self.copies.entry(digest_of(row.holder, row, content)).or_default();
            std::mem::replace(copies, *copies + 1) + self.copies_on_lower_cards(row, content)
        } else if earlier == 0 {
            0
        } else {
            let copies = self.copies.entry(digest_of(holder, row, content));
            let copies = copies.or_insert(is_like_the_first.into());
            std::mem::replace(copies, *copies + 1)
        };
        // A refund cannot say that another follows, as a `partial` row does.
        let may_have_others = row.event.is_refund || self.unnamed_parts.contains(&row.purchase);
        let name = match row.reference {
            RowName::None if may_have_others => RowName::File((self.file as u32).max(1)),
            name => name,
        };
        let is_bare = name == RowName::None && content == Row::content_of([b""; 3]) && copy == 0;
        row.former_digest = row.event.digest;
        if !(is_final && (has_reference || (is_bare && earlier == 0))) {
            let fields = [&row.event.amount.to_le_bytes()[..], &content.to_le_bytes()];
            row.event.digest = name.digest(Event::digest_of(&fields).wrapping_add(copy.into()));
        }
    }
}

fn digest_of(holder: u64, row: &Row, digest: u64) -> u64 {
    let event = Event { digest, ..row.event };
    Event::digest_of(&[
        &holder.to_le_bytes(),
        &row.purchase.0.to_le_bytes(),
        &event.amount.to_le_bytes(),
        &event.payload(),
    ])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use types::UnixTime;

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
        names.finish(true);
        for row in &mut rows {
            parts.number(row);
            names.name(row, Some(AccountId(1)), is_finalized);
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

    /// A file that is run again after an upgrade must make the same events.
    #[test]
    fn a_rows_digest_is_the_same_in_every_version_and_in_any_order() {
        let mut lines = ["4,partial,100,74,", "4,partial,100,,a", "4,purchase,50,,", "4,purchase,50,,b"];
        assert_eq!(
            digests(&lines, true),
            [9871998398776427800, 11724919897551905311, 11724919897510439968, 11724919897570565315]
        );
        let forward = BTreeSet::from_iter(digests(&lines, true));
        lines.reverse();
        assert_eq!(BTreeSet::from_iter(digests(&lines, true)), forward);
    }
}
