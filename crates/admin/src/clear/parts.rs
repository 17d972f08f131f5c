//! The digests that rows without a step have before rules 9, by which the rows that were posted or resolved then are still known.
//!
//! Each says which group of equal rows its file has, in a way that sorting does not change. They must stay exactly as they are.

use std::collections::HashMap;

use anyhow::ensure;
use types::{AccountId, Event, Part, RowName, Step};

use super::Row;
use crate::bulk::Line;

/// Each takes about 30 bytes.
const MOST_ROWS: u32 = 16_000_000;
const _: () = assert!(MOST_ROWS < Part::MOST);

/// The groups of one file. It is shown every row three times: to [add](Self::add), to [note](Self::note_final), and to
/// [number](Self::number).
#[derive(Debug, Default)]
pub struct Parts {
    /// The next row of each group.
    next: HashMap<u64, Part>,
    rows: u32,
    /// For each event of an account, how many rows have made it, and a part of the first one's content.
    makers: HashMap<u64, (u32, u32)>,
}

impl Parts {
    pub fn add(&mut self, line: Line, row: &Row) -> anyhow::Result<()> {
        if row.event.step == Step::UNNUMBERED {
            ensure!(
                self.rows < MOST_ROWS,
                "a file may have {MOST_ROWS} rows without a step; split it before line {}",
                line.0
            );
            self.rows += 1;
            let amount = Event::digest_of(&[&row.event.amount.to_le_bytes()]);
            let none = Part { group: amount, has_final: false, ordinal: 0 };
            let part = self.next.entry(place(row, row.event.is_final)).or_insert(none);
            part.group = part.group.wrapping_add(row.event.digest);
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn note_final(&mut self, row: &Row) {
        if row.event.is_final && row.event.step != Step::UNNUMBERED {
            self.next.entry(place(row, false)).and_modify(|part| part.has_final = true);
        }
    }

    /// The row has no group only if the file is being changed, and it is then not sent.
    pub fn number(&mut self, row: &mut Row) {
        if row.event.step == Step::UNNUMBERED
            && let Some(part) = self.next.get_mut(&place(row, row.event.is_final))
        {
            row.event.digest = part.digest();
            part.ordinal += 1;
        }
    }

    /// Changes the digest of a numbered row that would be taken for a repeat of another in its file, unless it is an exact copy of a
    /// row with a reference.
    pub fn keep_apart(&mut self, row: &mut Row, account: Option<AccountId>) {
        let (content, holder) =
            (row.content.expect("it has no step") as u32, account.map_or(row.holder, |it| it.0));
        let event = Event::digest_of(&[&holder.to_le_bytes(), &row.digest_as(row.event).to_le_bytes()]);
        let (makers, first) = self.makers.entry(event).or_insert((0, content));
        let earlier = std::mem::replace(makers, *makers + 1);
        if earlier > 0 && (row.reference == RowName::None || *first != content) {
            let other = 1 + Event::digest_of(&[&earlier.to_le_bytes()]) % u64::from(Part::MOST - 1);
            // It may have been posted as the first, before a card was linked. So a part gets another group, which is left to a person.
            row.event.digest = match Part::of(&row.event) {
                Some(part) => Part { group: part.group ^ other, ..part }.digest(),
                None => row.event.digest ^ other,
            };
        }
    }
}

fn place(row: &Row, is_final: bool) -> u64 {
    Event::digest_of(&[
        &row.holder.to_le_bytes(),
        &row.purchase.0.to_le_bytes(),
        &row.event.amount.to_le_bytes(),
        &[row.event.is_refund.into(), is_final.into()],
    ])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use types::UnixTime;

    use super::super::Rows;
    use super::*;

    fn events(lines: &[&str]) -> BTreeSet<Event> {
        let lines = lines.iter().map(|line| format!("7,01a2e47f3c5b7c1e9f0a6b1d2c3e4f50,partial,{line}\n"));
        let text = format!("account,hold,type,amount,note\n{}", String::from_iter(lines));
        let (mut rows, mut parts) = (Rows::new(text.as_bytes(), UnixTime(0)).unwrap(), Parts::default());
        let mut rows = Vec::from_iter(std::iter::from_fn(|| rows.read().unwrap()?.1.ok()));
        rows.iter().for_each(|row| parts.add(Line(0), row).unwrap());
        rows.iter_mut().for_each(|row| parts.number(row));
        rows.iter().map(|row| row.event).collect()
    }

    #[test]
    fn equal_parts_of_a_plain_hold_are_different_events_in_any_order() {
        let digests =
            BTreeSet::from_iter(events(&["5,a", "9,", "7,", "5,a", "5,b"]).iter().map(|it| it.digest));
        assert_eq!(digests.len(), 5);
        assert_eq!(events(&["5,a", "9,", "5,a", "5,b"]), events(&["5,b", "9,", "5,a", "5,a"]));
    }

    /// A file that is run again after an upgrade must make the same events.
    #[test]
    fn a_parts_digest_is_the_same_in_every_version() {
        assert_eq!(
            Vec::from_iter(events(&["5,a", "5,b"]).iter().map(|it| it.digest)),
            [17088324287883902976, 17088324287883902977]
        );
    }
}
