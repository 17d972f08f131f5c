//! Reading the file. It may have card numbers, so no message repeats a field.

use std::borrow::Cow;
use std::io::Read;
use std::str::FromStr;

use anyhow::ensure;
use client::CardKey;
use edge::Order;
use edge::http::Id;
use serde::{Deserialize, Serialize};
use types::{
    AccountId, Alias, Annotations, CardId, ClearedRow, Currency, EncodedAnnotations, FollowUp, Instruction,
    RequestId, UnixTime,
};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::outline::Marks;
use super::spelling::words_of;
use crate::bulk::{Line, Records};

/// The columns beside `account` or `card`, and `amount`. A file's digest goes by this order, so add only at the end.
const OPTIONAL: [&str; 11] = [
    "type",
    "currency",
    "hold",
    "sent_at",
    "trace",
    "acquirer",
    "terminal",
    "retrieval_number",
    "merchant",
    "category",
    "note",
];

/// Field 7 has no year, and gets the one that makes it nearest to this age. So it may be 360 days old, but only two ahead.
const USUAL_AGE_NANOS: u64 = 180 * 86_400 * 1_000_000_000;

/// What a row does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowType {
    /// Debits the amount, and ends the hold.
    Purchase,
    /// Debits the amount, and leaves the rest of the hold for further rows.
    Partial,
    /// Credits the amount, and ends the pending refund.
    Refund,
}

impl RowType {
    /// As the file spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Purchase => "purchase",
            Self::Partial => "partial",
            Self::Refund => "refund",
        }
    }
}

/// Whom a row is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Holder {
    Account(AccountId),
    Card(CardId),
}

impl Holder {
    pub fn number(self) -> u128 {
        match self {
            Self::Account(account) => account.0.into(),
            Self::Card(card) => card.0,
        }
    }
}

/// Money that the network has moved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub(super) holder: Holder,
    pub(super) row_type: RowType,
    pub(super) amount: u64,
    pub(super) hold: Option<RequestId>,
    /// The ID that it would have had as a 0200.
    pub(super) financial_id: Option<RequestId>,
    /// The ID that an earlier release may have given it as a 0220.
    pub(super) former_id: Option<RequestId>,
    pub(super) annotations: EncodedAnnotations,
    pub(super) hashes: Hashes,
    pub(super) marks: Marks,
    /// Whether the file itself gives it a note.
    pub(super) has_own_note: bool,
}

/// What a row says apart from its holder, however the file spells it. Every version must agree on these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hashes {
    /// Of every field.
    pub exact: u128,
    /// Of the fields that tell it from other purchases, without the zeros that a spreadsheet drops.
    pub loose: u128,
    /// Whether it has a reference that makes an equal row in another file the same purchase.
    pub is_unique: bool,
}

/// What the request of a row says about the hold that it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    /// Nothing, as in earlier versions.
    Plain,
    /// That no completion may follow.
    Final,
    /// That too, and that it must still be open.
    FinalIfOpen,
}

impl Row {
    /// The request that posts it, without its annotations.
    pub fn order(&self, account: AccountId, id: RequestId, terms: Terms) -> Order {
        let &Self { row_type, amount, hold, .. } = self;
        if let Some(hold) = hold.filter(|_| terms != Terms::Plain && row_type != RowType::Partial) {
            let alias = self.financial_id.map_or(Alias::NONE, Alias::of);
            let (is_refund, needs_hold) = (row_type == RowType::Refund, terms == Terms::FinalIfOpen);
            let row = ClearedRow { amount, hold, alias, is_refund, needs_hold };
            return Order::follow_up(account, id, FollowUp::Clear(row));
        }
        let instruction = match row_type {
            RowType::Refund => Instruction::PostRefund { amount, pending: hold },
            _ => Instruction::Post { amount, hold, is_final: row_type == RowType::Purchase },
        };
        Order::instruct(account, id, instruction)
    }

    /// See [`RowId::tag`](types::RowId::tag).
    pub(super) fn tag(&self) -> u32 {
        self.hashes.loose as u32
    }

    pub(super) fn currency(&self) -> Option<Currency> {
        self.annotations.get().currency
    }
}

/// What is wrong with a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Flaw {
    #[error("it has {found} fields, and the header has {expected}")]
    Fields { found: usize, expected: usize },
    #[error("the {0} must be a whole number")]
    Number(&'static str),
    #[error(
        "the amount must be 1 or more whole minor units, such as 1250 for 12.50; for a credit, the type is refund"
    )]
    Amount,
    #[error("the type must be purchase, partial or refund")]
    Type,
    #[error("the currency must be its number in ISO 4217, such as 978 for the euro")]
    Currency,
    #[error("the hold must be 32 hexadecimal digits, a UUID or a ULID")]
    Hold,
    #[error(
        "sent_at must be MMDDhhmmss and trace up to 6 digits, as in fields 7 and 11 of the authorization"
    )]
    Authorization,
    #[error("it names its authorization twice; give either hold, or sent_at and trace")]
    NamedTwice,
    #[error("a partial clearing must name its authorization")]
    PartOfNothing,
    #[error("{}", client::REFERENCE_RULE)]
    Reference,
    #[error("a spreadsheet has rounded the retrieval number; use the file as the network sent it")]
    Rounded,
}

/// A cursor over the rows of a file.
#[derive(Debug)]
pub struct Rows<'a, R> {
    pub(super) records: Records<R>,
    /// Only if the file names cards.
    pub(super) card_key: Option<&'a CardKey>,
    /// What the operator has said of the whole file.
    note: &'a str,
    now: UnixTime,
}

impl<'a, R: Read> Rows<'a, R> {
    /// Reads the header, which names the columns in any order. An authorization is taken to be from the year before `now`.
    pub fn new(input: R, card_key: Option<&'a CardKey>, now: UnixTime) -> anyhow::Result<Self> {
        let columns = crate::bulk::Columns {
            required: &[&["account", "card"], &["amount"]],
            weighty: &OPTIONAL,
            optional: &[],
        };
        let records = Records::new(input, &columns)?;
        let has_cards = records.has_column("card");
        // Taking the numbers for accounts would write them into the ledger.
        ensure!(
            !has_cards || card_key.is_some(),
            "the file has a card column, so give --card-key; if the edges have no key, name that column account"
        );
        Ok(Self { records, card_key: card_key.filter(|_| has_cards), note: "", now })
    }

    /// Adds this to the notes of the rows. One with a reference stays the same row, so that it is never posted twice.
    pub fn with_note(self, note: &'a str) -> Self {
        Self { note: note.trim_ascii(), ..self }
    }

    /// Moves to the next row that is not blank, and returns the line on which it starts.
    pub fn advance(&mut self) -> anyhow::Result<Option<Line>> {
        self.records.advance()
    }

    /// The present row.
    pub fn row(&self) -> Result<Row, Flaw> {
        if let Some((found, expected)) = self.records.miscount() {
            return Err(Flaw::Fields { found, expected });
        }
        let number = |column| self.records.parse(column).ok_or(Flaw::Number(column));
        let holder = match self.card_key {
            Some(key) => Holder::Card(key.card_ids(number("card")?).last().expect("a file has a key")),
            None => Holder::Account(AccountId(number("account")?)),
        };
        let amount = self.records.parse("amount").filter(|&amount: &i64| amount > 0).ok_or(Flaw::Amount)?;
        let (hold, financial_id, former_id) = (self.hold(100)?, self.hold(200)?, self.hold(220)?);
        let row_type = match &self.records.field("type").to_ascii_lowercase()[..] {
            b"" | b"purchase" => RowType::Purchase,
            b"partial" if hold.is_none() => return Err(Flaw::PartOfNothing),
            b"partial" => RowType::Partial,
            b"refund" => RowType::Refund,
            _ => return Err(Flaw::Type),
        };
        let (amount, annotations) = (amount.cast_unsigned(), self.annotations()?);
        let (hashes, marks) = (self.hashes(row_type, amount, hold), self.marks());
        let has_own_note = !self.records.field("note").is_empty();
        Ok(Row {
            holder,
            row_type,
            amount,
            hold,
            financial_id,
            former_id,
            annotations,
            hashes,
            marks,
            has_own_note,
        })
    }

    /// A field of the present row, as the file would have it if the operator's note were written in.
    fn noted_field(&self, column: &str, has_reference: bool) -> Cow<'_, [u8]> {
        let field = self.records.field(column);
        if column != "note" || has_reference || self.note.is_empty() {
            return field.into();
        }
        [field, b" ", self.note.as_bytes()].concat().trim_ascii().to_vec().into()
    }

    /// A copy may have kept or dropped the acquirer and the terminal whatever became of the other fields, so they count for nothing.
    fn marks(&self) -> Marks {
        let mark = |columns: &[&str]| {
            let texts: Vec<_> = columns.iter().map(|column| self.noted_field(column, false)).collect();
            let words: Vec<_> = texts.iter().flat_map(|text| words_of(text)).collect();
            let is_filled = texts.iter().any(|text| !text.is_empty());
            is_filled.then(|| hash_of_fields(words.iter().map(Vec::as_slice)) as u64)
        };
        [&["hold", "sent_at", "trace"][..], &["retrieval_number"], &["merchant"], &["note"]].map(mark)
    }

    /// Those of the present row, which is well-formed.
    fn hashes(&self, row_type: RowType, amount: u64, hold: Option<RequestId>) -> Hashes {
        let text = |column| self.records.field(column);
        let number = |column| self.records.parse::<u64>(column).map_or([0xff; 8], u64::to_le_bytes);
        // The ID that `sent_at` leads to depends on the year in which the file is read.
        let id = hold.filter(|_| !text("hold").is_empty()).unwrap_or_default().0.to_le_bytes();
        let acquirer = self.records.parse("acquirer").unwrap_or(0_u64).to_le_bytes();
        let authorization = [&id[..], &number("sent_at"), &number("trace"), &acquirer].concat();
        let money = [row_type.name().as_bytes(), &amount.to_le_bytes()].concat();
        let codes = [number("currency"), number("category")].concat();
        let has_retrieval_number = !text("retrieval_number").is_empty();
        // Two parts of one hold may well be equal.
        let is_unique = has_retrieval_number || hold.is_some() && row_type != RowType::Partial;
        let note = self.noted_field("note", has_retrieval_number || hold.is_some());
        let texts = [text("terminal"), text("retrieval_number"), text("merchant"), &note];

        let [terminal, retrieval_number, merchant, note] = texts.map(without_leading_zeros);
        let reference = if is_unique { retrieval_number } else { merchant };
        Hashes {
            exact: hash_of_fields([&money[..], &authorization, &codes].into_iter().chain(texts)),
            loose: hash_of_fields([&money[..], &authorization, terminal, reference, note]),
            is_unique,
        }
    }

    /// A field that may be empty.
    fn optional<T: FromStr>(&self, column: &str, flaw: Flaw) -> Result<Option<T>, Flaw> {
        (!self.records.field(column).is_empty()).then(|| self.records.parse(column).ok_or(flaw)).transpose()
    }

    /// The ID in the `hold` column, or else that of the message of this type which the other columns quote.
    fn hold(&self, message_type: u16) -> Result<Option<RequestId>, Flaw> {
        let number = |column| self.optional::<u64>(column, Flaw::Authorization);
        match (self.optional("hold", Flaw::Hold)?, number("sent_at")?, number("trace")?) {
            (hold, None, None) => Ok(hold.map(|Id(id)| id)),
            (Some(_), ..) => Err(Flaw::NamedTwice),
            (None, Some(sent_at @ ..10_000_000_000), Some(trace @ ..1_000_000)) => {
                let acquirer = self.optional("acquirer", Flaw::Number("acquirer"))?.unwrap_or_default();
                let terminal = self.records.field("terminal");
                let about = UnixTime(self.now.0.saturating_sub(USUAL_AGE_NANOS));
                let id = edge::iso8583::message_id(message_type, sent_at, trace, acquirer, terminal, about);
                id.map(Some).ok_or(Flaw::Authorization)
            }
            _ => Err(Flaw::Authorization),
        }
    }

    fn annotations(&self) -> Result<EncodedAnnotations, Flaw> {
        let text = |column| str::from_utf8(self.records.field(column)).or(Err(Flaw::Reference));
        let currency = self.optional("currency", Flaw::Currency)?;
        let annotations = Annotations {
            currency: currency.map(|code| Currency::new(code).ok_or(Flaw::Currency)).transpose()?,
            category: self.optional("category", Flaw::Number("category"))?,
            retrieval_number: text("retrieval_number")?,
            merchant: text("merchant")?,
            ..Annotations::default()
        };
        if is_rounded(annotations.retrieval_number) {
            return Err(Flaw::Rounded);
        }
        if annotations.is_valid() { Ok(EncodedAnnotations::new(&annotations)) } else { Err(Flaw::Reference) }
    }

    /// Adds the present `row` to the digest that earlier versions made of a file, from its fields as they are spelled.
    pub(super) fn add_to_text_digest(&self, row: &Result<Row, Flaw>, digest: &mut Xxh3Default) {
        digest.update(&[row.is_ok().into()]);
        let Ok(row) = row else { return };
        digest.update([row.holder.number(), row.amount.into()].map(u128::to_le_bytes).as_flattened());
        let fields =
            OPTIONAL.iter().map(|name| self.noted_field(name, row.hashes.is_unique || row.hold.is_some()));
        for (field, column) in fields.zip(2_u64..) {
            if !field.is_empty() {
                digest.update([column, field.len() as u64].map(u64::to_le_bytes).as_flattened());
                digest.update(&field);
            }
        }
    }
}

/// Adds a row to the digest of its file, which no other spelling of the same rows changes.
///
/// The digest reaches the ledger, and a card's number could be found from it by trying them all. So it has a card's ID
/// instead, and nothing of a flawed row, where the number could be in any field.
pub(super) fn add_to_digest(row: &Result<Row, Flaw>, digest: &mut Xxh3Default) {
    let words = row.as_ref().map_or([0; 2], |row| [row.holder.number(), row.hashes.exact]);
    digest.update(words.map(u128::to_le_bytes).as_flattened());
}

fn hash_of_fields<'a>(fields: impl IntoIterator<Item = &'a [u8]>) -> u128 {
    let mut bytes = Vec::new();
    for field in fields {
        bytes.extend((field.len() as u64).to_le_bytes());
        bytes.extend(field);
    }
    xxh3_128(&bytes)
}

/// A spreadsheet saves a number of 12 digits as `7.00512E+11`, and nothing then shows that its row has been posted.
fn is_rounded(field: &str) -> bool {
    field.contains(['E', 'e']) && field.contains('+') && field.replace(',', ".").parse::<f64>().is_ok()
}

pub(super) fn without_leading_zeros(field: &[u8]) -> &[u8] {
    &field[field.iter().take_while(|&&byte| byte == b'0').count()..]
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW_YEAR_2028: UnixTime = UnixTime(1_830_297_600_000_000_000);

    fn read(text: &str) -> anyhow::Result<(Vec<Result<Row, Flaw>>, u128)> {
        let (mut rows, mut all) = (Rows::new(text.as_bytes(), None, NEW_YEAR_2028)?, Vec::new());
        let mut digest = Xxh3Default::new();
        while rows.advance()?.is_some() {
            rows.add_to_text_digest(&rows.row(), &mut digest);
            all.push(rows.row());
        }
        Ok((all, digest.digest128()))
    }

    #[test]
    fn the_digest_is_the_same_in_every_version_and_after_a_spreadsheet_has_saved_the_file() {
        let digest = |text| read(text).unwrap().1;
        let first = digest("account,amount,merchant\n7,100,CAFE\n8,5,\n");
        assert_eq!(first, 0x9ca9_5a82_5579_3ff9_e85b_5bab_251c_aa4c);
        assert_eq!(digest("\u{feff}Merchant,note,amount,account\r\n\"CAFE\",,100, 7\r\n\r\n,,5,8"), first);
        assert_ne!(digest("account,amount,note\n7,100,CAFE\n8,5,\n"), first);
    }

    #[test]
    fn a_rows_hashes_are_the_same_in_every_version_and_for_every_spelling() {
        let hashes = |fields| {
            let text = format!("account,amount,type,sent_at,trace,acquirer,currency\n{fields}");
            read(&text).unwrap().0[0].as_ref().unwrap().hashes
        };
        let first = hashes("7,100,,0102030405,000001,,036");
        assert_eq!(
            first,
            Hashes {
                exact: 0x8025683a25ef9bba12c243cca102bdad,
                loose: 0xed1c9cda2e85cba2585f4ed5f0a7b0c4,
                is_unique: true
            }
        );
        assert_eq!(hashes("7,100,Purchase,102030405,1,0,36"), first);
        assert_ne!(hashes("7,100,,0102030405,10,,036").loose, first.loose);
    }

    #[test]
    fn an_authorization_of_over_half_a_year_ago_is_not_taken_for_one_that_is_yet_to_come() {
        for (sent_at, days) in [("0601000000", -214), ("0110000000", -356), ("0102000000", 1)] {
            let (rows, _) = read(&format!("account,amount,sent_at,trace\n7,100,{sent_at},1")).unwrap();
            let expected = NEW_YEAR_2028.millis().strict_add_signed(days * 86_400_000);
            assert_eq!(rows[0].as_ref().unwrap().hold.unwrap().millis(), expected);
        }
    }

    #[test]
    fn a_stray_quote_is_an_error_that_names_its_line() {
        for rest in ["", "\n", "\n2,5,b\n", "\r\n2,5,b\r\n3,5,12\"\r\n4,5,d\r\n"] {
            let error =
                read(&format!("account,amount,note\n1,5,\"a, b\"\n\n1,5,\"Chez Ada{rest}")).unwrap_err();
            assert!(error.to_string().starts_with("line 4 does not end"), "{rest:?}: {error}");
        }
    }

    #[test]
    fn each_bad_field_has_its_flaw() {
        for (columns, fields, flaw) in [
            ("type", "1,2,refund,", Flaw::Fields { found: 4, expected: 3 }),
            ("type", "4.11111E+15,2,", Flaw::Number("account")),
            ("type", "1,12.50,", Flaw::Amount),
            ("type", "1,-2,", Flaw::Amount),
            ("type", "1,2,credit", Flaw::Type),
            ("type", "1,2,partial", Flaw::PartOfNothing),
            ("currency", "1,2,EUR", Flaw::Currency),
            ("hold", "1,2,17", Flaw::Hold),
            ("sent_at,trace", "1,2,0230120000,7", Flaw::Authorization),
            ("sent_at,trace", "1,2,0228120000,", Flaw::Authorization),
            ("hold,trace", "1,2,01FWHE4YDGFK1SHH6W1G60EECF,7", Flaw::NamedTwice),
            ("merchant", "1,2,CAFÉ", Flaw::Reference),
        ] {
            assert_eq!(read(&format!("account,amount,{columns}\n{fields}\n")).unwrap().0, [Err(flaw)]);
        }
    }

    #[test]
    fn card_numbers_are_never_taken_for_accounts() {
        assert!(read("card,amount\n").unwrap_err().to_string().contains("--card-key"));
        assert!(read("card,account,amount\n").unwrap_err().to_string().contains("not both"));
    }
}
