//! The report, added up.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use super::RowType;
use super::report::{Entry, Verdict};

type Group = (Option<u16>, Option<RowType>, Verdict);

/// What became of a file's rows. The four counts after `rows` add up to it.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// All but the header and empty lines.
    pub rows: u64,
    /// Those with which this run has moved money.
    pub posted: u64,
    /// Those that an earlier run, a message or a capture has posted, or that a person has resolved.
    pub done_before: u64,
    /// Those that are malformed, or are exceptions.
    pub errors: u64,
    /// Those in which a dry run found nothing wrong.
    pub ready: u64,
    /// How many of the errors are exceptions.
    pub exceptions: u64,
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
    pub result: &'static str,
    /// How many there are.
    pub rows: u64,
    /// The sum of their amounts.
    pub amount: u128,
    /// How much of that neither a hold nor the funds covered.
    pub to_arrears: u128,
}

impl Summary {
    pub(super) fn add(&mut self, entry: &Entry) {
        use Verdict::*;
        self.rows += 1;
        self.exceptions += u64::from(matches!(entry.verdict, Exception(_)));
        *match entry.verdict {
            Matched | OverHold | NoHold | Credited | Corrected => &mut self.posted,
            PostedBefore | DoneBefore | Resolved => &mut self.done_before,
            Malformed | Exception(_) => &mut self.errors,
            Ready => &mut self.ready,
        } += 1;
        let (currency, row_type, result) = (entry.currency(), entry.row_type(), entry.verdict.name());
        let none = Total { currency, row_type, result, rows: 0, amount: 0, to_arrears: 0 };
        let total = self.totals.entry((currency, row_type, entry.verdict)).or_insert(none);
        total.rows += 1;
        total.amount += u128::from(entry.amount().unwrap_or_default());
        total.to_arrears += u128::from(entry.arrears().unwrap_or_default());
    }

    /// By currency, type and result.
    pub fn totals(&self) -> impl Iterator<Item = &Total> {
        self.totals.values()
    }
}

fn values<S: Serializer>(totals: &BTreeMap<Group, Total>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(totals.values())
}
