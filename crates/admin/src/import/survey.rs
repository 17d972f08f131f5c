//! The first pass over the file.

use std::collections::HashMap;

use types::{AccountId, Digest};

use crate::bulk::{Line, Observer, Pass, Source};
use crate::import::Rows;

const LINES_BETWEEN_REPORTS: u64 = 16_384;

/// The numbers that are on several lines, each with the first of those once it has been passed.
pub struct Repeats(HashMap<AccountId, Option<Line>>);

impl Repeats {
    /// The earlier line that has the `account` of this one, if any. Every line must be shown, in order.
    pub fn earlier_than(&mut self, line: Line, account: AccountId) -> Option<Line> {
        Some(*self.0.get_mut(&account)?.get_or_insert(line)).filter(|&first| first != line)
    }
}

/// The digest of the rows, and the numbers that repeat. Sorting takes 8 bytes a row, a third of what a set would.
pub fn survey(source: &Source, observer: &mut impl Observer) -> anyhow::Result<(Digest, Repeats)> {
    let (mut rows, mut accounts) = (Rows::new(source.open()?)?, Vec::new());
    observer.passed_over(rows.0.remarks());
    let mut digest = rows.0.digest(Digest::default());
    while let Some(line) = rows.advance()? {
        digest = rows.0.digest(digest.then(&line.0.to_le_bytes()));
        accounts.extend(rows.account());
        if line.0.is_multiple_of(LINES_BETWEEN_REPORTS) {
            observer.advanced(Pass::Reading, source.share(&rows.0));
        }
    }
    accounts.sort_unstable();
    let repeated = accounts.chunk_by(AccountId::eq).filter(|same| same.len() > 1);
    Ok((digest, Repeats(repeated.map(|same| (same[0], None)).collect())))
}
