//! Reading the file. Account numbers are card numbers, so no message repeats a field.

use std::io::{self, Chain, Read, Take};
use std::str::FromStr;

use anyhow::{Context, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};
use types::{AccountId, Digest, Request};

const COLUMNS: [&str; 4] = ["number", "balance", "limit", "profile"];
/// A quote that is never closed would otherwise make one row of the whole file.
const MOST_ROW_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// A line of the file, counted from 1 as an editor does.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Line(pub u64);

/// An account to be opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Its number.
    pub account: AccountId,
    /// Its first balance, which is not below the limit.
    pub balance: i64,
    /// Negative for a credit line.
    pub limit: i64,
    /// Empty if it has none.
    pub profile: Vec<u8>,
}

impl Row {
    /// What it takes of `account_memory`.
    pub(crate) fn memory(&self) -> u64 {
        let label = if self.profile.is_empty() { 0 } else { ledger::LABEL_BYTES };
        ledger::ACCOUNT_BYTES + label + self.profile.len() as u64
    }
}

/// What is wrong with a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Flaw {
    #[error("it has {found} fields, and the header has {expected}")]
    Fields { found: usize, expected: usize },
    #[error("the number must be a whole number from 0 to {}", u64::MAX)]
    Number,
    #[error("the {0} must be a whole number of minor units, such as 1250 for 12.50, that fits in 64 bits")]
    Amount(&'static str),
    #[error("the balance is below the limit; a credit line is a negative limit")]
    BelowLimit,
    #[error(
        "the profile must be pairs of hexadecimal digits, for at most {} bytes",
        Request::MAX_PROFILE_BYTES
    )]
    Profile,
    #[error("the profile has {found} bytes, and the file's first has {expected}; a ledger has one size")]
    ProfileSize { found: usize, expected: usize },
    #[error("its number is on line {} too", .0.0)]
    Duplicate(Line),
    #[error("the account exists already, with another {0}")]
    Conflict(&'static str),
    #[error("somebody else opened the account after the file was checked")]
    Overtaken,
}

/// A cursor over the rows of a file.
#[derive(Debug)]
pub struct Rows<R> {
    reader: Reader<Take<Chain<R, &'static [u8]>>>,
    record: ByteRecord,
    /// Where each of `COLUMNS` is in a row.
    places: Vec<usize>,
}

impl<R: Read> Rows<R> {
    /// Reads the header, which names the columns in any order.
    pub fn new(input: R) -> anyhow::Result<Self> {
        // With one kind of ending, and one after the last row too, a row's line follows from where it ends.
        let mut builder = ReaderBuilder::new();
        builder.terminator(Terminator::Any(b'\n')).has_headers(false).flexible(true);
        let reader = builder.buffer_capacity(BUFFER_BYTES).from_reader(input.chain(&b"\n"[..]).take(0));
        let mut rows = Self { reader, record: ByteRecord::new(), places: Vec::new() };
        rows.advance()?;
        let place = |column: &&str| {
            rows.record.iter().position(|name| name.trim_ascii().eq_ignore_ascii_case(column.as_bytes()))
        };
        rows.places = COLUMNS.iter().map_while(place).collect();
        ensure!(
            rows.places.len() == rows.record.len().max(COLUMNS.len() - 1),
            "the first line must be `number,balance,limit` or `number,balance,limit,profile`, in any order"
        );
        Ok(rows)
    }

    /// Moves to the next row that is not blank, and returns the line on which it starts.
    pub fn advance(&mut self) -> anyhow::Result<Option<Line>> {
        loop {
            let from = self.reader.position().line();
            self.reader.get_mut().set_limit(MOST_ROW_BYTES);
            let has_row = self.reader.read_byte_record(&mut self.record).map_err(io::Error::from);
            let has_row = has_row.with_context(|| format!("cannot read line {from}"))?;
            ensure!(self.reader.get_ref().limit() > 0, "line {from} does not end; look for a missing quote");
            if !has_row {
                return Ok(None);
            }
            if self.record.len() > 1 || !self.record[0].trim_ascii().is_empty() {
                let quoted_breaks =
                    self.record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
                return Ok(Some(Line((self.reader.position().line() - quoted_breaks - 1).max(from))));
            }
        }
    }

    /// How far into the file it has read.
    pub fn bytes_read(&self) -> u64 {
        self.reader.position().byte()
    }

    /// `before`, continued with the present row as it is written.
    pub(crate) fn digest(&self, before: Digest) -> Digest {
        self.record.iter().fold(before, Digest::then)
    }

    /// The present row's number, whatever else is wrong with it.
    pub(crate) fn account(&self) -> Option<AccountId> {
        self.integer(0).map(AccountId)
    }

    /// The present row.
    pub fn row(&self) -> Result<Row, Flaw> {
        if self.record.len() != self.places.len() {
            return Err(Flaw::Fields { found: self.record.len(), expected: self.places.len() });
        }
        let account = self.account().ok_or(Flaw::Number)?;
        let amount = |column| self.integer(column).ok_or(Flaw::Amount(COLUMNS[column]));
        let (balance, limit) = (amount(1)?, amount(2)?);
        let profile = hex::decode(self.field(3).unwrap_or_default()).ok();
        let profile = profile.filter(|it| it.len() <= Request::MAX_PROFILE_BYTES).ok_or(Flaw::Profile)?;
        if balance < limit { Err(Flaw::BelowLimit) } else { Ok(Row { account, balance, limit, profile }) }
    }

    fn field(&self, column: usize) -> Option<&[u8]> {
        Some(self.record.get(*self.places.get(column)?)?.trim_ascii())
    }

    fn integer<T: FromStr>(&self, column: usize) -> Option<T> {
        str::from_utf8(self.field(column)?).ok()?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> anyhow::Result<Vec<(u64, Result<Row, Flaw>)>> {
        let (mut rows, mut all) = (Rows::new(text.as_bytes())?, Vec::new());
        while let Some(line) = rows.advance()? {
            all.push((line.0, rows.row()));
        }
        Ok(all)
    }

    #[test]
    fn a_spreadsheets_export_is_read_with_the_lines_that_an_editor_shows() {
        let text = "\u{feff}Limit,\"Number\",profile, Balance\r\n-5,\"7\",0aFF, 12\r\n\r\n\n0,\"\n8\",,\"1\"\r\n0,9,,1";
        let row = |account, balance, limit, profile: &[u8]| {
            Ok(Row { account: AccountId(account), balance, limit, profile: profile.into() })
        };
        let expected = [(2, row(7, 12, -5, &[10, 255])), (5, row(8, 1, 0, &[])), (7, row(9, 1, 0, &[]))];
        assert_eq!(read(text).unwrap(), expected);
    }

    #[test]
    fn each_bad_field_has_its_flaw() {
        for (row, flaw) in [
            ("1,2,0", Flaw::Fields { found: 3, expected: 4 }),
            ("4.11111E+15,2,0,", Flaw::Number),
            ("1,12.50,0,", Flaw::Amount("balance")),
            ("1,2,-9223372036854775809,", Flaw::Amount("limit")),
            ("1,2,3,", Flaw::BelowLimit),
            ("1,2,0,abc", Flaw::Profile),
            (&format!("1,2,0,{}", "00".repeat(4_097)), Flaw::Profile),
        ] {
            assert_eq!(read(&format!("number,balance,limit,profile\n{row}\n")).unwrap(), [(2, Err(flaw))]);
        }
    }

    #[test]
    fn a_wrong_header_or_an_endless_row_stops_the_reading() {
        for header in
            ["", "1,2,0", "number,balance", "number,balance,limit,name", "number,balance,limit,limit"]
        {
            assert!(read(header).unwrap_err().to_string().contains("first line"), "{header}");
        }
        let endless = format!("number,balance,limit\n1,2,0\n\"{}", "2,2,0\n".repeat(400_000));
        assert!(read(&endless).unwrap_err().to_string().starts_with("line 3 does not end"));
    }
}
