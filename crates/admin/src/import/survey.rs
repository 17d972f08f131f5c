//! The first pass over the file.

use std::collections::HashMap;
use std::io::Empty;

use rayon::slice::ParallelSliceMut;
use types::{AccountId, Digest};

use crate::bulk::{
    Assurances, Line, LongAccounts, Observer, Pass, Screening, Source, Unended, is_longest_number,
    is_whole_currency, read_ahead,
};
use crate::import::Rows;

/// The numbers that are on several lines, each with the first of those once it has been passed.
pub struct Repeats(HashMap<AccountId, Option<Line>>);

impl Repeats {
    /// The earlier line that has the `account` of this one, if any. Every line must be shown, in order.
    pub fn earlier_than(&mut self, line: Line, account: AccountId) -> Option<Line> {
        Some(*self.0.get_mut(&account)?.get_or_insert(line)).filter(|&first| first != line)
    }
}

/// What the survey needs of one chunk.
#[derive(Default)]
struct Surveyed {
    accounts: Vec<AccountId>,
    /// Each row's line and fields, one after the other, and their lengths.
    pieces: Vec<u8>,
    lengths: Vec<u32>,
    long_accounts: LongAccounts,
    /// How many digits the first profile has that no cut can have shortened.
    profile_digits: Option<usize>,
    unended: Option<Unended>,
}

/// The digest of the rows, and the numbers that repeat. Sorting takes 8 bytes a row, a third of what a set would.
pub fn survey(
    source: &Source,
    given: &Assurances,
    observer: &mut impl Observer,
) -> anyhow::Result<(Digest, Repeats, LongAccounts)> {
    let (rows, mut accounts) = (Rows::new(source.open()?)?, Vec::new());
    let blank = Screening::new(&rows.0, &["number"], given)?;
    let mut screening = blank.clone();
    let mut digest = rows.0.fields().fold(Digest::default(), Digest::then);
    let (mut long_accounts, mut profile_digits) = (LongAccounts::default(), None);
    for chunk in read_ahead(rows.0, move |records| survey_chunk(Rows(records), blank.clone()))? {
        let ((chunk, screened), bytes_read) = chunk?;
        screening.append(screened);
        let mut rest = &chunk.pieces[..];
        let pieces = chunk.lengths.iter().filter_map(|&length| rest.split_off(..length as usize));
        digest = pieces.fold(digest, Digest::then);
        accounts.extend(chunk.accounts);
        long_accounts.append(chunk.long_accounts);
        profile_digits = profile_digits.or(chunk.profile_digits);
        let is_whole = |column: &str, value: &[u8]| match column {
            "number" => is_longest_number(value),
            "currency" => is_whole_currency(value),
            "profile" => Some(value.len()) == profile_digits,
            _ => false,
        };
        chunk.unended.map(|row| row.ensure_whole(is_whole)).transpose()?;
        observer.advanced(Pass::Reading, source.share_of(bytes_read));
    }
    screening.finish(observer)?;
    accounts.par_sort_unstable();
    let repeated = accounts.chunk_by(AccountId::eq).filter(|same| same.len() > 1);
    Ok((digest, Repeats(repeated.map(|same| (same[0], None)).collect()), long_accounts))
}

fn survey_chunk(mut rows: Rows<Empty>, mut screening: Screening) -> anyhow::Result<(Surveyed, Screening)> {
    let mut chunk = Surveyed::default();
    while let Some(line) = rows.advance()? {
        for piece in [&line.0.to_le_bytes()[..]].into_iter().chain(rows.0.fields()) {
            chunk.pieces.extend_from_slice(piece);
            chunk.lengths.push(piece.len() as u32);
        }
        if let Some(account) = rows.account() {
            chunk.accounts.push(account);
            chunk.long_accounts.add(line, account);
        }
        screening.add(&rows.0);
        chunk.unended = rows.0.unended();
        if chunk.profile_digits.is_none() && chunk.unended.is_none() {
            chunk.profile_digits = Some(rows.0.field("profile").len()).filter(|&digits| digits > 0);
        }
    }
    Ok((chunk, screening))
}
