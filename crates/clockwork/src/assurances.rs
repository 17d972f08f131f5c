//! The options by which an operator removes the doubts about a file of accounts, cards or clearing rows.

use admin::bulk::{Assurances, Line};

#[derive(Debug, clap::Args)]
pub struct FileAssurances {
    /// A column that is not used, and changes nothing about its rows. Each such column needs this once it has a value. One without a name goes by its number
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// A line above the header that is a title, although it has other digits than those of a date
    #[arg(long, value_name = "NUMBER")]
    ignore_line: Vec<u64>,
    // This lets an issuer whose long numbers are round use its files. It is off because numbers that a spreadsheet has rounded name other
    // people's accounts. See journal/decisions/doubtful-files.md.
    /// Take the file's long numbers although they have only zeros after their 15th digit, as those from a spreadsheet do
    #[arg(long)]
    numbers_are_not_rounded: bool,
}

impl FileAssurances {
    pub fn given(&self) -> Assurances {
        Assurances {
            ignored_columns: self.ignore_column.clone(),
            ignored_lines: self.ignore_line.iter().copied().map(Line).collect(),
            numbers_are_not_rounded: self.numbers_are_not_rounded,
        }
    }
}
