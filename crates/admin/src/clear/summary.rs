//! The report, added up.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use super::RowType;
use super::report::{DONE_BEFORE, Entry, IN_DOUBT, POSTED, POSTED_BEFORE, READY};

type Group = (Option<u16>, Option<RowType>, String);

/// What became of a file's rows. The five counts after `rows` add up to it.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// All but the header and blank lines.
    pub rows: u64,
    /// Those that the report has as posted, by this run or an earlier one.
    pub posted: u64,
    /// Those that a run with another report has posted, or a 0200, a 0220 or a capture.
    pub done_before: u64,
    /// Those that are malformed, or that the ledger declined.
    pub errors: u64,
    /// Those that may have been posted.
    pub in_doubt: u64,
    /// Those in which a dry run found nothing wrong.
    pub ready: u64,
    /// How many rows the report had before this run.
    pub resumed_after: u64,
    /// Whether `done_before` has rows of an earlier version, which did not note those that it declined.
    #[serde(skip)]
    pub may_hide_declines: bool,
    #[serde(serialize_with = "values")]
    totals: BTreeMap<Group, Total>,
}

/// The rows that have one currency, type and result.
#[derive(Debug, Serialize)]
pub struct Total {
    /// Its number in ISO 4217, if the rows give one.
    pub currency: Option<u16>,
    /// Malformed rows have none.
    #[serde(rename = "type")]
    pub row_type: Option<RowType>,
    /// As in the report.
    pub result: String,
    /// How many there are.
    pub rows: u64,
    /// The sum of their amounts.
    pub amount: u128,
    /// How much of that neither a hold nor the funds covered.
    pub to_arrears: u128,
}

impl Summary {
    pub(super) fn add(&mut self, entry: Entry) {
        let Entry { currency, row_type, result, amount, to_arrears, .. } = entry;
        self.rows += 1;
        *match &result[..] {
            DONE_BEFORE | POSTED_BEFORE => &mut self.done_before,
            IN_DOUBT => &mut self.in_doubt,
            READY => &mut self.ready,
            result if POSTED.contains(&result) => &mut self.posted,
            _ => &mut self.errors,
        } += 1;
        let none = Total { currency, row_type, result: result.clone(), rows: 0, amount: 0, to_arrears: 0 };
        let total = self.totals.entry((currency, row_type, result)).or_insert(none);
        total.rows += 1;
        total.amount += u128::from(amount.unwrap_or_default());
        total.to_arrears += u128::from(to_arrears.unwrap_or_default());
    }

    /// By currency, type and result.
    pub fn totals(&self) -> impl Iterator<Item = &Total> {
        self.totals.values()
    }
}

fn values<S: Serializer>(totals: &BTreeMap<Group, Total>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(totals.values())
}
