//! What stops a whole file although each of its rows is well formed: a part of it that no reader uses, or numbers that may have been
//! rounded. A column can mark a row as a credit or a card as blocked under any name, so only the operator can say that it is harmless.
//! `journal/decisions/doubtful-files.md` has the reasons.

use std::io::Read;

use anyhow::ensure;

use super::columns::UnusedColumn;
use super::rounding::{LongNumbers, TELLING_ZEROS};
use super::{Line, Observer, Records};

/// What the operator has said about a file.
#[derive(Clone, Debug, Default)]
pub struct Assurances {
    /// Columns that change nothing about a row.
    pub ignored_columns: Vec<String>,
    /// Lines above the header that are no rows.
    pub ignored_lines: Vec<Line>,
    /// Its long numbers really end in so many zeros.
    pub numbers_are_not_rounded: bool,
}

/// Watches the first pass over a file.
#[derive(Clone, Debug)]
pub(crate) struct Screening {
    /// The lines above the header that the operator has not named, and whether each is plainly a title.
    titles: Vec<(Line, bool)>,
    unused: Vec<UnusedColumn>,
    /// The name and the place of each column whose numbers must keep every digit.
    identifiers: Vec<(&'static str, usize, LongNumbers)>,
}

impl Screening {
    /// The `identifiers` are the columns in which a rounded number would name something else.
    pub fn new(
        records: &Records<impl Read>,
        identifiers: &[&'static str],
        given: &Assurances,
    ) -> anyhow::Result<Self> {
        let titles = records.titles().iter().filter(|(line, _)| !given.ignored_lines.contains(line));
        let watched = identifiers.iter().filter(|_| !given.numbers_are_not_rounded);
        let place = |&name| Some((name, records.header().place_of(name)?, LongNumbers::default()));
        Ok(Self {
            titles: titles.copied().collect(),
            unused: records.header().unused_but(&given.ignored_columns)?,
            identifiers: watched.filter_map(place).collect(),
        })
    }

    /// Doubts every unused column that has a name, even if no row fills it.
    pub fn doubt_empty_columns(&mut self) {
        self.unused.iter_mut().for_each(|column| column.is_doubtful |= column.has_name);
    }

    /// Takes the present row.
    pub fn add(&mut self, records: &Records<impl Read>) {
        for column in &mut self.unused {
            column.is_doubtful |= !records.field_at(column.place).is_empty();
        }
        self.identifiers.iter_mut().for_each(|(_, place, numbers)| numbers.add(records.field_at(*place)));
    }

    /// Adds what a clone that had seen no row has found in one [chunk](Records::take_chunk).
    pub fn append(&mut self, chunk: Self) {
        self.unused.iter_mut().zip(chunk.unused).for_each(|(all, it)| all.is_doubtful |= it.is_doubtful);
        self.identifiers.iter_mut().zip(chunk.identifiers).for_each(|(all, it)| all.2.append(it.2));
    }

    /// Fails with all that is in doubt, or tells `observer` which lines are taken for titles.
    pub fn finish(self, observer: &mut impl Observer) -> anyhow::Result<()> {
        self.ensure_no_doubt()?;
        let remark = "this line is above the header, and is taken for a title";
        observer.passed_over(&Vec::from_iter(self.titles.iter().map(|&(line, _)| (line, remark.into()))));
        Ok(())
    }

    pub(crate) fn ensure_no_doubt(&self) -> anyhow::Result<()> {
        let doubts = [self.about_lines(), self.about_columns(), self.about_numbers()];
        let doubts = String::from_iter(doubts.into_iter().flatten().map(|doubt| format!("\n- {doubt}")));
        ensure!(
            doubts.is_empty(),
            "nothing was changed, since the file may not mean what would be sent:{doubts}"
        );
        Ok(())
    }

    fn about_lines(&self) -> Option<String> {
        let lines =
            Vec::from_iter(self.titles.iter().filter(|(_, is_plain)| !is_plain).map(|(line, _)| line.0));
        let list = |each: fn(&u64) -> String, between| Vec::from_iter(lines.iter().map(each)).join(between);
        (!lines.is_empty()).then(|| {
            format!(
                "These lines are above the header and have digits, so they may be rows: {}. If files were joined, give each to a \
                 command of its own. If they are titles, add\n    {}",
                list(u64::to_string, ", "),
                list(|line| format!("--ignore-line={line}"), " ")
            )
        })
    }

    fn about_columns(&self) -> Option<String> {
        let doubtful = self.unused.iter().filter(|column| column.is_doubtful);
        let (names, options): (Vec<_>, Vec<_>) = doubtful.map(|it| (&*it.shown, &*it.option)).unzip();
        (!names.is_empty()).then(|| {
            format!(
                "These columns are not used: {}. If one marks credits, reversals, blocked cards or anything else that changes a row, \
                 deal with those rows first. If none does, add\n    {}",
                names.join(", "),
                options.join(" ")
            )
        })
    }

    fn about_numbers(&self) -> Option<String> {
        let rounded = self.identifiers.iter().filter(|(.., it)| it.unlikely_zeros() >= TELLING_ZEROS);
        let names = Vec::from_iter(rounded.map(|(name, ..)| format!("`{name}`")));
        (!names.is_empty()).then(|| {
            format!(
                "The long numbers in {} have only zeros after their 15th digit, as when a spreadsheet has rounded them. Use the \
                 original file, or open its columns as text. If the numbers really end so, add\n    --numbers-are-not-rounded",
                names.join(" and ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bulk::Columns;

    const COLUMNS: Columns = Columns { required: &[&["account"], &["amount"]], weighty: &[], optional: &[] };

    fn refusal(text: &str, given: &Assurances) -> Option<String> {
        let screen = || {
            let mut records = Records::new(text.as_bytes(), &COLUMNS)?;
            let blank = Screening::new(&records, &["account"], given)?;
            let mut all = blank.clone();
            while let Some(mut chunk) = records.take_chunk()? {
                let mut part = blank.clone();
                while chunk.advance()?.is_some() {
                    part.add(&chunk);
                }
                all.append(part);
            }
            all.ensure_no_doubt()
        };
        screen().err().map(|error| error.to_string())
    }

    /// What an operator says by pasting the options of a refusal into a shell.
    fn pasted(refusal: &str) -> Assurances {
        let words =
            refusal.lines().filter(|it| it.starts_with("    ")).flat_map(|it| shlex::split(it).unwrap());
        let words = Vec::from_iter(words);
        let values = |option| words.iter().filter_map(move |word| word.strip_prefix(option));
        Assurances {
            ignored_columns: values("--ignore-column=").map(String::from).collect(),
            ignored_lines: values("--ignore-line=").map(|it| Line(it.parse().unwrap())).collect(),
            numbers_are_not_rounded: values("--numbers-are-not-rounded").next().is_some(),
        }
    }

    #[test]
    fn one_refusal_has_every_doubt_and_the_options_that_remove_them() {
        let text = "Page 1 of 3\nMonday\n,account,amount,Post Code,empty,+/-,$(it's),address2,ref 20270110\n\
                    0,9001000000001000,1,75001,,-,a,,\n1,9001000000001010,1,,,,,b,c\n";
        let said = refusal(text, &Assurances::default()).unwrap();
        for part in [
            "may be rows: 1.",
            "not used: number 1, `Post Code`, `+/-`, `$(it\\'s)`, `address2`, `ref ########`.",
            "numbers in `account`",
        ] {
            assert!(said.contains(part), "{said}");
        }
        assert_eq!(refusal(text, &pasted(&said)), None);
    }

    #[test]
    fn a_column_counts_once_any_row_fills_it_unless_that_very_column_is_named() {
        let text = format!("account,amount,#,+/-,Post Code\n{}7,1,,-,\n", "7,1,1,,75001\n".repeat(5_000));
        let naming = |names: &[&str]| {
            let ignored_columns = names.iter().map(ToString::to_string).collect();
            refusal(&text, &Assurances { ignored_columns, ..Assurances::default() })
        };
        assert!(naming(&["#", "post_code", "4"]).unwrap().contains("not used: `+/-`."));
        assert!(naming(&["amount"]).unwrap().contains("cannot be ignored"));
        assert_eq!(naming(&["#", "post_code", "+/-"]), None);
        assert_eq!(refusal("Monday\naccount,amount,town,\n7,1, ,\n", &Assurances::default()), None);
    }

    #[test]
    fn a_row_that_has_run_into_the_header_is_refused_and_not_shown() {
        for text in [
            "amount,account\r4111111111111111,1001\n",
            "amount,account4111111111111111,1001\n",
            "account,amount,town4111111111111111,1001\n",
            "account,amount,4111 1111 1111 1111,1001\n",
        ] {
            let said = refusal(text, &Assurances::default()).unwrap();
            assert!(said.contains('#') && !said.contains("111") && !said.contains("1001"), "{said}");
        }
    }
}
