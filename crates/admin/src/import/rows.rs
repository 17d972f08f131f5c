//! Reading the file. It may have card numbers, so no message repeats a field.

use std::io::Read;

use types::{AccountId, Annotations, Currency, Kind, Request, RequestId};

use crate::bulk::{Columns, Line, PLAIN, ROUNDED, Records};

const COLUMNS: Columns = Columns {
    required: &[&["number"], &["balance"], &["limit"]],
    weighty: &["currency", "profile"],
    optional: &[],
};

/// An account to be opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Its number.
    pub account: AccountId,
    /// Its first balance, which is not below the limit.
    pub balance: i64,
    /// Negative for a credit line.
    pub limit: i64,
    /// Without one, it takes no request that names a currency.
    pub currency: Option<Currency>,
    /// Empty if it has none.
    pub profile: Vec<u8>,
}

impl Row {
    /// The request that opens it, whose payload is kept in `buffer`.
    pub(crate) fn opening<'a>(&self, id: RequestId, buffer: &'a mut Vec<u8>) -> Request<'a> {
        buffer.clear();
        let mut kind = Kind::OPEN;
        if self.currency.is_some() {
            kind.0 |= Kind::ANNOTATED;
            Annotations { currency: self.currency, ..Annotations::default() }.encode(buffer);
        }
        buffer.extend(self.limit.to_le_bytes());
        buffer.extend(&self.profile);
        Request { kind, id, account: self.account, amount: self.balance.cast_unsigned(), payload: buffer }
    }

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
    #[error("the number must be a whole number from 0 to {}, {PLAIN}", u64::MAX)]
    Number,
    #[error("{ROUNDED}")]
    Rounded,
    #[error(
        "the {0} must be a whole number of minor units, such as 1250 for 12.50, that fits in 64 bits; write it {PLAIN}, \
         and with a plain `-` in front if it is negative"
    )]
    Amount(&'static str),
    #[error("the currency must be its number in ISO 4217, such as 978 for the euro")]
    Currency,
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
    #[error(
        "in doubt; the account has another {0}, so either somebody else opened it, or an interrupted attempt did and it \
         has been used since; the feed says which"
    )]
    InDoubt(&'static str),
    #[error("somebody else opened the account after the file was checked")]
    Overtaken,
}

/// A cursor over the rows of a file.
#[derive(Debug)]
pub struct Rows<R>(pub(super) Records<R>);

impl<R: Read> Rows<R> {
    /// Reads the header, which names the columns in any order.
    pub fn new(input: R) -> anyhow::Result<Self> {
        Records::new(input, &COLUMNS).map(Self)
    }

    /// Moves to the next row that is not blank, and returns the line on which it starts.
    pub fn advance(&mut self) -> anyhow::Result<Option<Line>> {
        self.0.advance()
    }

    /// The present row's number, whatever else is wrong with it.
    pub(crate) fn account(&self) -> Option<AccountId> {
        self.0.parse("number").map(AccountId)
    }

    /// The present row.
    pub fn row(&self) -> Result<Row, Flaw> {
        if self.0.rounded_among(&["number", "balance", "limit", "profile"]).is_some() {
            return Err(Flaw::Rounded);
        }
        let account = self.account().ok_or(Flaw::Number)?;
        let amount = |column| self.0.parse(column).ok_or(Flaw::Amount(column));
        let (balance, limit) = (amount("balance")?, amount("limit")?);
        let currency = self.0.parse("currency").and_then(Currency::new);
        if currency.is_none() && !self.0.field("currency").is_empty() {
            return Err(Flaw::Currency);
        }
        let profile = hex::decode(self.0.field("profile")).ok();
        let profile = profile.filter(|it| it.len() <= Request::MAX_PROFILE_BYTES).ok_or(Flaw::Profile)?;
        if balance < limit {
            Err(Flaw::BelowLimit)
        } else {
            Ok(Row { account, balance, limit, currency, profile })
        }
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
        let text = "\u{feff}Limit,\"Number\",profile, Balance\r\n-5,\"7\",0aFF, 12\r\n\r\n\n0,\" 8\",,\"1\"\r\n0,9,,1";
        let row = |account, balance, limit, profile: &[u8]| {
            Ok(Row { account: AccountId(account), balance, limit, currency: None, profile: profile.into() })
        };
        let expected = [(2, row(7, 12, -5, &[10, 255])), (5, row(8, 1, 0, &[])), (6, row(9, 1, 0, &[]))];
        assert_eq!(read(text).unwrap(), expected);
    }

    #[test]
    fn each_bad_field_has_its_flaw() {
        for (row, flaw) in [
            ("4.11111E+15,2,0,", Flaw::Rounded),
            ("4111 1111,2,0,", Flaw::Number),
            ("1,12.50,0,", Flaw::Amount("balance")),
            ("1,2,-9223372036854775809,", Flaw::Amount("limit")),
            ("1,2,3,", Flaw::BelowLimit),
            ("1,2,0,abc", Flaw::Profile),
            (&format!("1,2,0,{}", "00".repeat(4_097)), Flaw::Profile),
        ] {
            assert_eq!(read(&format!("number,balance,limit,profile\n{row}\n")).unwrap(), [(2, Err(flaw))]);
        }
    }
}
