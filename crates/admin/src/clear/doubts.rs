//! What stops a whole clearing file although each of its rows is well formed: a cut in its last line, a trailer in a reference, cards
//! under the heading of accounts, or whatever [stops any file](Screening). `journal/decisions/doubtful-files.md` has the reasons.

use std::io::Read;

use types::AccountId;

use super::references::References;
use super::{Flaw, Row, Rows};
use crate::bulk::{Assurances, Line, LongAccounts, Observer, Screening};

/// The columns that say whose money a row moves, and whether it has been posted before.
const IDENTIFIERS: [&str; 5] = ["account", "card", "life_cycle", "hold", "reference"];

/// Watches the first pass.
pub(super) struct Doubts {
    /// The sum of the amounts, as the operator has given it.
    total: Option<u128>,
    screening: Screening,
    references: References,
    long_accounts: LongAccounts,
    /// The first line whose merchant is left out, and how many there are.
    without_merchant: Option<(Line, u64)>,
}

impl Doubts {
    /// A file without types makes a debit of every row, so the operator must have seen each of its other columns.
    pub fn new(rows: &Rows<impl Read>, total: Option<u128>, given: &Assurances) -> anyhow::Result<Self> {
        let mut screening = Screening::new(&rows.records, &IDENTIFIERS, given)?;
        if !rows.records.has_column("type") {
            screening.doubt_empty_columns();
        }
        Ok(Self {
            total,
            screening,
            references: References::new(),
            long_accounts: LongAccounts::default(),
            without_merchant: None,
        })
    }

    /// Takes the present row, with which the amounts add up to `total`.
    pub fn add(
        &mut self,
        rows: &Rows<impl Read>,
        line: Line,
        row: Option<&Row>,
        total: u128,
    ) -> anyhow::Result<()> {
        rows.ensure_whole(row.is_some() && self.total == Some(total))?;
        self.screening.add(&rows.records);
        let Some(row) = row else { return Ok(()) };
        self.references
            .add(line, rows.records.field("reference"), || rows.records.open_column() == Some("reference"));
        if !rows.names_cards() {
            self.long_accounts.add(line, AccountId(row.holder));
        }
        if rows.merchant() == Err(Flaw::Merchant) {
            self.without_merchant.get_or_insert((line, 0)).1 += 1;
        }
        Ok(())
    }

    /// Returns the accounts that must yet be compared with the ledger's cards.
    pub fn finish(self, observer: &mut impl Observer) -> anyhow::Result<LongAccounts> {
        self.screening.finish(observer)?;
        self.references.ensure_none_has_grown()?;
        if let Some((line, count)) = self.without_merchant {
            let remark = format!(
                "the feed takes a merchant's ID of up to 15 ASCII characters, so this row is posted without its merchant \
                 ({count} such in all)"
            );
            observer.passed_over(&[(line, remark)]);
        }
        Ok(self.long_accounts)
    }
}

#[cfg(test)]
mod tests {
    use types::UnixTime;

    use super::*;

    const ID: &str = "01a2e47f3c5b7c1e9f0a6b1d2c3e4f50";
    const FIELDS: [(&str, &str); 8] = [
        ("account", "10015"),
        ("amount", "2500"),
        ("currency", "978"),
        ("life_cycle", ID),
        ("step", "P12"),
        ("reference", "7401"),
        ("type", "refund"),
        ("merchant", "SHOES"),
    ];

    fn read(text: &str, given: Option<u128>) -> anyhow::Result<Vec<Result<Row, Flaw>>> {
        let (mut rows, mut all, mut total) = (Rows::new(text.as_bytes(), UnixTime(0))?, Vec::new(), 0);
        let mut doubts = Doubts::new(&rows, given, &Assurances::default())?;
        while let Some((line, row)) = rows.read()? {
            total += row.as_ref().map_or(0, |row| u128::from(row.event.amount.unsigned_abs()));
            doubts.add(&rows, line, row.as_ref().ok(), total)?;
            all.push(row);
        }
        doubts.references.ensure_none_has_grown()?;
        doubts.screening.ensure_no_doubt().map(|()| all)
    }

    #[test]
    fn no_cut_of_the_last_row_changes_what_it_posts_whichever_column_is_last() {
        let money = |row: &Row| (row.holder, row.purchase, row.event, row.currency());
        for (last, total) in (0..FIELDS.len()).flat_map(|last| [(last, None), (last, Some(2_500))]) {
            let (mut fields, given) = (FIELDS, total);
            fields.swap(last, FIELDS.len() - 1);
            let [header, row] = [fields.map(|it| it.0), fields.map(|it| it.1)].map(|it| it.join(","));
            let whole = read(&format!("{header}\n{row}\n"), given).unwrap().remove(0).unwrap();
            let kept = |bytes: usize| read(&format!("{header}\n{}", &row[..bytes]), given).ok();
            for rows in (1..=row.len()).filter_map(kept) {
                assert_eq!(rows[0].as_ref().map(money), Ok(money(&whole)), "{header}");
            }
            let column = FIELDS[last].0;
            let is_doubtful =
                ["account", "reference"].contains(&column) || column == "amount" && total.is_none();
            assert_eq!(kept(row.len()).is_none(), is_doubtful, "{column}");
        }
    }

    #[test]
    fn an_unused_column_stops_a_file_if_it_is_filled_or_the_file_has_no_types() {
        let refusal = |columns: &str, fields: &str| {
            let text = format!(
                "{columns},account,amount,currency,life_cycle,step,reference\n{fields},1,8,978,{ID},P01,7\n"
            );
            read(&text, None).err().map(|error| error.to_string())
        };
        assert!(refusal("debit_credit,town", "C,").unwrap().contains("used: `debit_credit`, `town`."));
        assert!(refusal("type,debit_credit", ",C").unwrap().contains("used: `debit_credit`."));
        assert!(refusal("type,debit_credit,town", "purchase,C,").unwrap().contains("used: `debit_credit`."));
        assert!(refusal("merchant,", "SHOES,C").unwrap().contains("used: number 2."));
        assert_eq!(refusal("merchant,", "SHOES,"), None);
        assert_eq!(refusal("type,town", "refund,"), None);
    }

    #[test]
    fn a_trailer_in_a_reference_shows_beside_references_that_are_numbers() {
        let is_taken = |references: &[&str]| {
            let rows = String::from_iter(references.iter().map(|it| format!("1,8,978,{ID},P01,{it}\n")));
            read(&format!("account,amount,currency,life_cycle,step,reference\n{rows}"), None).is_ok()
        };
        for last in ["7403END", "74033 rows", "\"7403\"END"] {
            assert!(!is_taken(&["7401", "7402", last]), "{last}");
        }
        for last in ["\"7403END\"", "10000", "R7403", "74A3"] {
            assert!(is_taken(&["7401", "7402", last]), "{last}");
        }
        assert!(is_taken(&["7401", "7402A", "7403B"]));
    }

    #[test]
    fn a_merchant_that_the_feed_cannot_carry_is_left_out() {
        for (merchant, kept) in [("CAFE", "CAFE"), ("CAFÉ", ""), ("THE CORNER COFFEE SHOP", "")] {
            let text = format!(
                "account,amount,currency,life_cycle,step,reference,merchant\n1,8,978,{ID},P01,7,{merchant}\n"
            );
            let row = read(&text, None).unwrap().remove(0).unwrap();
            assert_eq!((row.event.amount, row.annotations.get().merchant), (8, kept));
        }
    }
}
