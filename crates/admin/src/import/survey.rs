//! The first pass over the file.

use std::collections::HashMap;
use std::io::Empty;

use rayon::slice::ParallelSliceMut;
use types::{AccountId, Digest};

use crate::bulk::{Line, Observer, Pass, Source, read_ahead};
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
}

/// The digest of the rows, and the numbers that repeat. Sorting takes 8 bytes a row, a third of what a set would.
pub fn survey(source: &Source, observer: &mut impl Observer) -> anyhow::Result<(Digest, Repeats)> {
    let (rows, mut accounts) = (Rows::new(source.open()?)?, Vec::new());
    observer.passed_over(rows.0.remarks());
    let mut digest = rows.0.fields().fold(Digest::default(), Digest::then);
    for chunk in read_ahead(rows.0, |records| survey_chunk(Rows(records)))? {
        let (chunk, bytes_read) = chunk?;
        let mut rest = &chunk.pieces[..];
        let pieces = chunk.lengths.iter().filter_map(|&length| rest.split_off(..length as usize));
        digest = pieces.fold(digest, Digest::then);
        accounts.extend(chunk.accounts);
        observer.advanced(Pass::Reading, source.share_of(bytes_read));
    }
    accounts.par_sort_unstable();
    let repeated = accounts.chunk_by(AccountId::eq).filter(|same| same.len() > 1);
    Ok((digest, Repeats(repeated.map(|same| (same[0], None)).collect())))
}

fn survey_chunk(mut rows: Rows<Empty>) -> anyhow::Result<Surveyed> {
    let mut chunk = Surveyed::default();
    while let Some(line) = rows.advance()? {
        for piece in [&line.0.to_le_bytes()[..]].into_iter().chain(rows.0.fields()) {
            chunk.pieces.extend_from_slice(piece);
            chunk.lengths.push(piece.len() as u32);
        }
        chunk.accounts.extend(rows.account());
    }
    Ok(chunk)
}
