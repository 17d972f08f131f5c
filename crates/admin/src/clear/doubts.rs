//! What stops a whole file although each of its rows is well formed: a cut in its last line, a column that may mark credits, or cards
//! under the heading of accounts. `journal/decisions/doubtful-files.md` has the reasons.

use std::io::Read;

use anyhow::ensure;
use types::AccountId;

use super::{Flaw, Row, Rows};
use crate::bulk::{Line, LongAccounts, Observer, UnusedColumns};

/// What the operator has said about a file.
#[derive(Clone, Copy, Debug, Default)]
pub struct Assurances<'a> {
    /// The sum of its amounts.
    pub total: Option<u128>,
    /// Columns that do not bear on money.
    pub ignored_columns: &'a [String],
}

/// Watches the first pass.
pub(super) struct Doubts {
    total: Option<u128>,
    unused: UnusedColumns,
    long_accounts: LongAccounts,
    /// The first line whose merchant is left out, and how many there are.
    without_merchant: Option<(Line, u64)>,
}

impl Doubts {
    /// `rows` must still be on the header.
    pub fn new(rows: &Rows<impl Read>, given: Assurances) -> anyhow::Result<Self> {
        let unused = rows.records.unused_but(given.ignored_columns)?;
        let doubts = Self {
            total: given.total,
            unused,
            long_accounts: LongAccounts::default(),
            without_merchant: None,
        };
        doubts.ensure_all_is_used(rows).map(|()| doubts)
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
        let Some(row) = row else { return Ok(()) };
        if !rows.names_cards() {
            self.long_accounts.add(line, AccountId(row.holder));
        }
        if rows.merchant() == Err(Flaw::Merchant) {
            self.without_merchant.get_or_insert((line, 0)).1 += 1;
        }
        self.ensure_all_is_used(rows)
    }

    /// Returns the accounts that must yet be compared with the ledger's cards.
    pub fn finish(self, observer: &mut impl Observer) -> LongAccounts {
        if let Some((line, count)) = self.without_merchant {
            let remark = format!(
                "the feed takes a merchant's ID of up to 15 ASCII characters, so this row is posted without its merchant \
                 ({count} such in all)"
            );
            observer.passed_over(&[(line, remark)]);
        }
        self.long_accounts
    }

    /// The present line may be the header.
    fn ensure_all_is_used(&self, rows: &Rows<impl Read>) -> anyhow::Result<()> {
        if !rows.records.field("type").is_empty() {
            return Ok(());
        }
        let unused = rows.records.filled(&self.unused);
        ensure!(
            unused.is_empty(),
            "nothing was posted, since a row without a `type` would be a debit whatever these columns \
             say: {}. If one marks credits or reversals, make it a `type` of purchase, partial or refund. Name each that does \
             not with --ignore-column",
            unused.join(", ")
        );
        Ok(())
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

    fn read(text: &str, given: Assurances) -> anyhow::Result<Vec<Result<Row, Flaw>>> {
        let (mut rows, mut all, mut total) = (Rows::new(text.as_bytes(), UnixTime(0))?, Vec::new(), 0);
        let mut doubts = Doubts::new(&rows, given)?;
        while let Some((line, row)) = rows.read()? {
            total += row.as_ref().map_or(0, |row| u128::from(row.event.amount.unsigned_abs()));
            doubts.add(&rows, line, row.as_ref().ok(), total)?;
            all.push(row);
        }
        Ok(all)
    }

    #[test]
    fn no_cut_of_the_last_row_changes_what_it_posts_whichever_column_is_last() {
        let money = |row: &Row| (row.holder, row.purchase, row.event, row.currency());
        for (last, total) in (0..FIELDS.len()).flat_map(|last| [(last, None), (last, Some(2_500))]) {
            let (mut fields, given) = (FIELDS, Assurances { total, ..Assurances::default() });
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
    fn a_file_without_types_must_have_each_unused_column_named() {
        let refusal = |columns: &str, fields: &str, ignored: &[&str]| {
            let text = format!(
                "{columns},account,amount,currency,life_cycle,step,reference\n{fields},1,8,978,{ID},P01,7\n"
            );
            let ignored_columns = &Vec::from_iter(ignored.iter().map(ToString::to_string));
            read(&text, Assurances { total: None, ignored_columns }).err().map(|error| error.to_string())
        };
        assert!(refusal("debit_credit,town", "C,", &[]).unwrap().contains("say: `debit_credit`, `town`."));
        assert!(refusal("debit_credit,town", "C,", &["Town"]).unwrap().contains("say: `debit_credit`."));
        assert!(refusal("type,debit_credit", ",C", &[]).unwrap().contains("say: `debit_credit`."));
        assert!(refusal("#,+/-", "1,-", &["#"]).unwrap().contains("say: `+/-`."));
        assert!(refusal("note", "REFUND", &[]).unwrap().contains("say: `note`."));
        assert!(refusal("merchant,", "SHOES,C", &[]).unwrap().contains("say: 2."));
        assert!(refusal("type", "refund", &["type"]).unwrap().contains("cannot be ignored"));
        assert_eq!(refusal("Post Code,", "75001,0", &["post_code", "2"]), None);
        assert_eq!(refusal("merchant,", "SHOES,", &[]), None);
        assert_eq!(refusal("type,town", "refund,Paris", &[]), None);
    }

    #[test]
    fn a_merchant_that_the_feed_cannot_carry_is_left_out() {
        for (merchant, kept) in [("CAFE", "CAFE"), ("CAFÉ", ""), ("THE CORNER COFFEE SHOP", "")] {
            let text = format!(
                "account,amount,currency,life_cycle,step,reference,merchant\n1,8,978,{ID},P01,7,{merchant}\n"
            );
            let row = read(&text, Assurances::default()).unwrap().remove(0).unwrap();
            assert_eq!((row.event.amount, row.annotations.get().merchant), (8, kept));
        }
    }
}
