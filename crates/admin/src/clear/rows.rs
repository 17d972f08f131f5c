//! Reading the file. It may have card numbers, so no message repeats a field.

use std::io::Read;
use std::str::FromStr;

use anyhow::{bail, ensure};
use edge::Order;
use edge::http::Id;
use serde::Serialize;
use types::{
    AccountId, Annotations, CardId, Currency, EncodedAnnotations, Event, EventClass, RequestId, Step,
    UnixTime,
};

use super::Quote;
use crate::bulk::{Columns, Line, PLAIN, ROUNDED, Records, is_longest_number, is_whole_currency};

const COLUMNS: Columns = Columns {
    required: &[&["account", "card"], &["amount"]],
    weighty: &["life_cycle", "step", "reference", "currency", "type", "hold"],
    optional: &[
        "sent_at",
        "trace",
        "acquirer",
        "terminal",
        "retrieval_number",
        "merchant",
        "merchant_name",
        "category",
    ],
};

/// The columns that may have more digits than a spreadsheet shows.
const LONG_NUMBERS: [&str; 9] = [
    "account",
    "card",
    "amount",
    "life_cycle",
    "hold",
    "reference",
    "acquirer",
    "retrieval_number",
    "merchant",
];
const TERMINAL_BYTES: usize = 8;
pub(super) const MOST_REFERENCE_BYTES: usize = 64;

/// What a row does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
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
    /// That of the row which has this event.
    pub fn of(event: &Event) -> Self {
        match (event.is_refund, event.is_final) {
            (true, _) => Self::Refund,
            (false, true) => Self::Purchase,
            (false, false) => Self::Partial,
        }
    }

    /// As the file spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Purchase => "purchase",
            Self::Partial => "partial",
            Self::Refund => "refund",
        }
    }
}

/// Money that the network has moved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The account's number, or the card's if the file names cards.
    pub(super) holder: u64,
    pub(super) purchase: RequestId,
    pub(super) event: Event,
    /// Whether the file calls its purchase a hold, which its account must then have had.
    names_hold: bool,
    pub(super) annotations: EncodedAnnotations,
    /// If it has no ID. `purchase` is then the one that the last release would have made of this.
    pub(super) quote: Option<Box<Quote>>,
}

impl Row {
    /// The request that posts it, with its [tag](Event::tag_in).
    pub fn order(&self, account: AccountId, card: Option<CardId>, tag: u32) -> Order {
        let buffer = &mut [0; _];
        let request = self.event.request(account, self.purchase, buffer);
        let payload = &[request.payload, &tag.to_le_bytes()].concat();
        let annotations = Annotations { card, is_row: self.names_hold, ..self.annotations.get() };
        Order::copy_of(types::Request { payload, ..request }.annotate(&annotations, &mut Vec::new()))
    }

    pub(super) fn currency(&self) -> Option<Currency> {
        self.annotations.get().currency
    }
}

/// What is wrong with a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Flaw {
    #[error("the {0} must be a whole number, {PLAIN}")]
    Number(&'static str),
    #[error(
        "the amount must be in whole minor units, such as 1250 for 12.50, and only a row with a life_cycle may have 0; \
         for a credit, the type is refund"
    )]
    Amount,
    #[error("the type must be purchase, partial or refund")]
    Type,
    #[error("the currency must be its number in ISO 4217, such as 978 for the euro")]
    Currency,
    #[error("it has no life_cycle, so nothing says which purchase it belongs to; ask the network for the ID")]
    NoId,
    #[error("a row with a life_cycle needs a currency too")]
    NoCurrency,
    #[error("it has no step; give P01, or P02 and so on for its purchase's further shipments")]
    NoStep,
    #[error("it has no reference, or only zeros; give the acquirer reference number of its presentment")]
    NoReference,
    #[error("the {0} must be 32 hexadecimal digits, with any leading zeros, or a UUID or a ULID")]
    Id(&'static str),
    #[error("the step must be P01 to P99")]
    Step,
    #[error(
        "the reference must be up to {MOST_REFERENCE_BYTES} printable ASCII characters, with no `,`, `;` or `|`"
    )]
    Reference,
    #[error(
        "sent_at must be MMDDhhmmss, trace up to 6 digits and acquirer up to 11, as in fields 7, 11 and 32"
    )]
    Quote,
    #[error(
        "the terminal must be field 41, of up to 8 characters; one of digits has all 8, unless it has lost its zeros"
    )]
    Terminal,
    #[error("it names two purchases; give only one of life_cycle, hold, and sent_at with trace")]
    NamedTwice,
    #[error("{}", client::REFERENCE_RULE)]
    Merchant,
    #[error("in the column {0}, {ROUNDED}")]
    Rounded(&'static str),
    #[error(
        "a spreadsheet has saved the {0} with a decimal point; use the original file, or open its columns as text"
    )]
    Decimal(&'static str),
    #[error(
        "the {0} begins with ' or =, which marks a number as text for a spreadsheet; export the file without such marks"
    )]
    TextMark(&'static str),
}

/// A cursor over the rows of a file.
#[derive(Debug)]
pub struct Rows<R> {
    pub(super) records: Records<R>,
    now: UnixTime,
}

impl<R: Read> Rows<R> {
    /// Reads the header. A `sent_at` is taken to be from the year before `now`.
    pub fn new(input: R, now: UnixTime) -> anyhow::Result<Self> {
        let records = Records::new(input, &COLUMNS)?;
        ensure!(
            ["life_cycle", "hold", "sent_at"].iter().any(|column| records.has_column(column)),
            "the header has no column `life_cycle`, so no row has an ID and nothing was posted; a file needs life_cycle, \
             step, reference and currency"
        );
        if let Some(column) = ["step", "reference"].iter().find(|column| !records.has_column(column)) {
            bail!(
                "the header has no column `{column}`, so nothing was posted; give every row a `step`, which is P01 or for a purchase's \
                 further shipments P02 and so on, and a `reference`, which is its acquirer reference number"
            );
        }
        Ok(Self { records, now })
    }

    /// Whether the rows have the numbers of cards, and not of accounts.
    pub fn names_cards(&self) -> bool {
        self.records.has_column("card")
    }

    /// The next row, with its line.
    pub fn read(&mut self) -> anyhow::Result<Option<(Line, Result<Row, Flaw>)>> {
        let Some(line) = self.records.advance()? else { return Ok(None) };
        Ok(Some((line, self.row())))
    }

    /// Fails if a cut may have changed the present row. Only a total can vouch for an amount.
    pub(super) fn ensure_whole(&self, is_total_right: bool) -> anyhow::Result<()> {
        let Some(row) = self.records.unended() else { return Ok(()) };
        let is_one_of =
            |names: &[&str], value: &[u8]| names.iter().any(|it| value.eq_ignore_ascii_case(it.as_bytes()));
        row.ensure_whole(|column, value| match column {
            "amount" => is_total_right,
            "account" | "card" => is_longest_number(value),
            "currency" => is_whole_currency(value),
            "type" => is_one_of(&["purchase", "partial", "refund"], value),
            "step" => value.len() == "P01".len(),
            "reference" => value.len() == MOST_REFERENCE_BYTES,
            "hold" | "life_cycle" => is_whole_id(value),
            "merchant" | "merchant_name" | "category" | "retrieval_number" => true,
            // These quote a message, which only a row without an ID does.
            _ => !self.records.field("life_cycle").is_empty(),
        })
    }

    /// The present row's merchant, unless the feed could not carry it. It moves no money, so the row is posted without it.
    pub(super) fn merchant(&self) -> Result<&str, Flaw> {
        self.text("merchant", Annotations::MAX_MERCHANT_BYTES, Flaw::Merchant)
    }

    fn row(&self) -> Result<Row, Flaw> {
        if let Some(column) = self.records.rounded_among(&LONG_NUMBERS) {
            return Err(Flaw::Rounded(column));
        }
        let column = if self.names_cards() { "card" } else { "account" };
        let holder = self.records.holder(column).ok_or(Flaw::Number(column))?;
        let id = |column| Ok(self.optional(column, Flaw::Id(column))?.and_then(|Id(id)| id.if_given()));
        let (life_cycle, hold) = (id("life_cycle")?, id("hold")?);
        if life_cycle.is_some() && self.records.field("currency").is_empty() {
            return Err(Flaw::NoCurrency);
        }
        // A file with IDs may still have the columns that quote a message.
        let quote = if life_cycle.is_some() { None } else { self.quote()? };
        let purchase = match (life_cycle.or(hold), &quote) {
            (Some(id), None) if hold.is_none_or(|hold| hold == id) => id,
            (Some(_), _) => return Err(Flaw::NamedTwice),
            (None, Some(quote)) => quote.id(self.now).ok_or(Flaw::Quote)?,
            (None, None) => return Err(Flaw::NoId),
        };
        let event = self.event(i64::from(life_cycle.is_none()))?;
        Ok(Row {
            holder,
            purchase,
            event,
            names_hold: hold.is_some(),
            annotations: self.annotations()?,
            quote,
        })
    }

    fn event(&self, least_amount: i64) -> Result<Event, Flaw> {
        let amount =
            self.records.parse("amount").filter(|&amount| amount >= least_amount).ok_or(Flaw::Amount)?;
        let is_type = |name: &str| self.records.field("type").eq_ignore_ascii_case(name.as_bytes());
        let (is_refund, is_final) = (is_type("refund"), !is_type("partial"));
        if !is_refund && is_final && !is_type("purchase") && !is_type("") {
            return Err(Flaw::Type);
        }
        let step = match self.records.field("step") {
            [] => return Err(Flaw::NoStep),
            &[b'P' | b'p', tens @ b'0'..=b'9', ones @ b'0'..=b'9'] => {
                Step::presentment((tens - b'0') * 10 + (ones - b'0'))
            }
            _ => None,
        };
        let reference = self.text("reference", MOST_REFERENCE_BYTES, Flaw::Reference)?;
        // The header of a joined file has run into it, if the line ending is missing.
        if reference.bytes().any(|byte| crate::bulk::SEPARATORS.contains(&byte)) {
            return Err(Flaw::Reference);
        }
        let event = Event::new(step.ok_or(Flaw::Step)?, EventClass::Row, amount).digesting(reference);
        if event.lacks_step_or_reference() {
            return Err(Flaw::NoReference);
        }
        Ok(Event { is_refund, is_final, ..event })
    }

    fn quote(&self) -> Result<Option<Box<Quote>>, Flaw> {
        let number = |column| self.optional::<u64>(column, Flaw::Quote);
        let (sent_at, trace, acquirer) = match (number("sent_at")?, number("trace")?) {
            (None, None) => return Ok(None),
            (Some(sent_at @ ..10_000_000_000), Some(trace @ ..1_000_000)) => {
                (sent_at, trace, number("acquirer")?.unwrap_or_default())
            }
            _ => return Err(Flaw::Quote),
        };
        let terminal = self.text("terminal", TERMINAL_BYTES, Flaw::Terminal)?;
        if is_digits(terminal) && terminal.len() < TERMINAL_BYTES {
            return Err(Flaw::Terminal);
        }
        Ok(Some(Box::new(Quote { sent_at, trace, acquirer, terminal: terminal.into() })))
    }

    fn annotations(&self) -> Result<EncodedAnnotations, Flaw> {
        let currency = self.optional("currency", Flaw::Currency)?;
        Ok(EncodedAnnotations::new(&Annotations {
            currency: currency.map(|code| Currency::new(code).ok_or(Flaw::Currency)).transpose()?,
            category: self.optional("category", Flaw::Number("category"))?,
            retrieval_number: self.text(
                "retrieval_number",
                Annotations::MAX_RETRIEVAL_NUMBER_BYTES,
                Flaw::Merchant,
            )?,
            merchant: self
                .merchant()
                .or_else(|flaw| if flaw == Flaw::Merchant { Ok("") } else { Err(flaw) })?,
            merchant_name: &Annotations::fitted_name(&String::from_utf8_lossy(
                self.records.field("merchant_name"),
            )),
            ..Annotations::default()
        }))
    }

    /// A field that may be empty.
    fn optional<T: FromStr>(&self, column: &str, flaw: Flaw) -> Result<Option<T>, Flaw> {
        let field = Some(self.records.field(column)).filter(|field| !field.is_empty());
        field.map(|field| str::from_utf8(field).ok().and_then(|it| it.parse().ok()).ok_or(flaw)).transpose()
    }

    /// A field of up to `most` printable characters.
    fn text(&self, column: &'static str, most: usize, flaw: Flaw) -> Result<&str, Flaw> {
        let text = str::from_utf8(self.records.field(column)).or(Err(flaw))?;
        if text.strip_suffix(".0").is_some_and(is_digits) {
            return Err(Flaw::Decimal(column));
        } else if text.starts_with(['\'', '=']) && is_digits(text.trim_matches(['\'', '=', '"'])) {
            return Err(Flaw::TextMark(column));
        }
        let is_printable = text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        if is_printable && text.len() <= most { Ok(text) } else { Err(flaw) }
    }
}

/// The first 26 hexadecimal digits of an ID would pass for a ULID.
fn is_whole_id(value: &[u8]) -> bool {
    let is_id = str::from_utf8(value).is_ok_and(|text| text.parse::<Id>().is_ok());
    is_id && (value.len() >= 32 || !value.iter().all(u8::is_ascii_hexdigit))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: &str = "01a2e47f3c5b7c1e9f0a6b1d2c3e4f50";

    fn read(text: &str) -> Vec<Result<Row, Flaw>> {
        let text = text.replace("ID", ID);
        let mut rows = Rows::new(text.as_bytes(), UnixTime(1_830_297_600_000_000_000)).unwrap();
        std::iter::from_fn(|| Some(rows.read().unwrap()?.1)).collect()
    }

    fn events(text: &str) -> Vec<Event> {
        read(text).into_iter().map(|row| row.unwrap().event).collect()
    }

    /// A file that is run again after an upgrade must make the same events.
    #[test]
    fn a_rows_event_is_the_same_in_every_version_and_for_every_spelling() {
        let first =
            events("account,amount,currency,life_cycle,step,reference,merchant\n7,100,036,ID,P02,0074,CAFE");
        assert_eq!(
            events("Life Cycle;Step;Reference;Amount;Type;Currency;Account\nID;p02;74;100;Purchase;36;7"),
            first
        );
        assert_eq!(first[0].digest, 9871998399201941542);
    }

    #[test]
    fn each_bad_field_has_its_flaw() {
        const FULL: &str = "currency,life_cycle,step,reference";
        const QUOTE: &str = "sent_at,trace,terminal";
        for (columns, fields, flaw) in [
            ("hold", "4.11111E+15,2,ID", Flaw::Rounded("account")),
            ("hold", "1,12.50,ID", Flaw::Amount),
            ("hold", "1,-2,ID", Flaw::Amount),
            ("hold", "1,0,ID", Flaw::Amount),
            ("hold", "1,2,", Flaw::NoId),
            ("hold,type", "1,2,ID,credit", Flaw::Type),
            ("hold,retrieval_number", "1,2,ID,CAFÉ", Flaw::Merchant),
            ("hold,sent_at,trace", "1,2,ID,0228120000,7", Flaw::NamedTwice),
            (FULL, "1,2,978,,P01,74", Flaw::NoId),
            (FULL, &format!("1,2,978,{:032},P01,74", 0), Flaw::NoId),
            ("hold", &format!("1,2,{:032}", 0), Flaw::NoId),
            (FULL, "1,2,,ID,P01,74", Flaw::NoCurrency),
            (FULL, "1,2,978,ID,,74", Flaw::NoStep),
            (FULL, "1,2,978,ID,P01,", Flaw::NoReference),
            (FULL, "1,2,978,ID,P01,000", Flaw::NoReference),
            ("hold,step,reference", "1,2,ID,,74", Flaw::NoStep),
            ("hold,step,reference", "1,2,ID,P01,", Flaw::NoReference),
            (FULL, "1,2,EUR,ID,P01,74", Flaw::Currency),
            (FULL, &format!("1,2,978,{},P01,74", &ID[1..]), Flaw::Id("life_cycle")),
            (FULL, "1,2,978,ID,A01,74", Flaw::Step),
            (FULL, "1,2,978,ID,P00,74", Flaw::Step),
            (FULL, "1,2,978,ID,P01,7.4E+22", Flaw::Rounded("reference")),
            (FULL, "1,2,978,ID,P01,\"7,4E+22\"", Flaw::Rounded("reference")),
            (FULL, "1,2,978,ID,P01,74konto;betrag", Flaw::Reference),
            (FULL, "1,2,978,ID,P01,74.0", Flaw::Decimal("reference")),
            (FULL, "1,2,978,ID,P01,'74", Flaw::TextMark("reference")),
            (FULL, "1,2,978,ID,P01,=\"74\"", Flaw::TextMark("reference")),
            (QUOTE, "1,2,0230120000,7,", Flaw::Quote),
            (QUOTE, "1,2,0228120000,,", Flaw::Quote),
            (QUOTE, "1,2,0228120000,7,12345", Flaw::Terminal),
            (QUOTE, "1,2,0228120000,7,87654321.0", Flaw::Decimal("terminal")),
            (QUOTE, "1,2,0228120000,7,TERMINAL 1", Flaw::Terminal),
        ] {
            let (more_columns, more_fields) =
                if columns.contains("step") { ("", "") } else { (",step,reference", ",P01,74") };
            let text = format!("account,amount,{columns}{more_columns}\n{fields}{more_fields}\n");
            assert_eq!(read(&text), [Err(flaw)], "{fields}");
        }
    }

    #[test]
    fn a_header_without_a_step_or_a_reference_says_what_to_add() {
        for (header, missing) in
            [("account,amount,hold,reference", "step"), ("account,amount,hold,step", "reference")]
        {
            let error = Rows::new(format!("{header}\n").as_bytes(), UnixTime(0)).map(drop).unwrap_err();
            assert!(error.to_string().contains(&format!("no column `{missing}`")), "{error}");
        }
    }
}
