//! Merging sequences of files into one, with a few blocks of each in memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::vec;

use place::Place;

use super::Key;
use super::file::{BLOCKS_AT_ONCE, Block, Builder, IndexFile, Store};
use super::row::Row;
use crate::Result;
use crate::entry::{Entry, Role, walk};
use crate::error::damaged;
use crate::manifest::{Manifest, Sieve};

/// The files that have all that still counts of `sequences`, each of which is a file or a page of files that do not overlap.
pub fn merge(
    place: &Place,
    manifest: &Manifest,
    sequences: &[Entry],
    store: &impl Store,
) -> Result<Vec<Entry>> {
    let (mut builder, mut cursors, mut heap) = (Builder::new(store), Vec::new(), BinaryHeap::new());
    for sequence in sequences {
        let files = walk(place, std::slice::from_ref(sequence));
        let mut cursor = Cursor { files, at: At::End };
        heap.extend(cursor.next_file()?.map(|key| Reverse((key, cursors.len()))));
        cursors.push(cursor);
    }
    while let Some(Reverse((mut key, index))) = heap.pop() {
        let (cursor, others) = (&mut cursors[index], heap.peek().map(|it| it.0.0));
        loop {
            let next = match &mut cursor.at {
                At::File(file) if manifest.has_expired(file) => cursor.next_file()?,
                // Old late changes seldom meet new ones, so most of a long sequence is not written again.
                At::File(file) if is_apart(file, others, store) && manifest.sieve(file).keeps_all() => {
                    builder.push_file(file.clone())?;
                    cursor.next_file()?
                }
                At::File(file) => {
                    cursor.at = At::Rows(Rows::of(IndexFile::open(place, file)?, manifest.sieve(file)));
                    cursor.next_row()?
                }
                At::Rows(rows) => {
                    rows.current().map(|row| builder.push(row)).transpose()?;
                    cursor.next_row()?
                }
                At::End => None,
            };
            let Some(next) = next else { break };
            if next < key && matches!(cursor.at, At::Rows(_)) {
                return Err(damaged(&sequences[index].name)("its rows are out of order"));
            }
            // A file may begin in the millisecond in which the one before it ends.
            key = key.max(next);
            if others.is_some_and(|others| others < key) {
                heap.push(Reverse((key, index)));
                break;
            }
        }
    }
    builder.finish()
}

/// Whether `file` is large enough to stay, and ends before the next key of the `others`.
fn is_apart(file: &Entry, others: Option<Key>, store: &impl Store) -> bool {
    let ends_before = |key: Key| file.extent.id_millis.is_some_and(|span| span.1 < key.millis());
    file.extent.records >= store.file_rows() / 2 && others.is_none_or(ends_before)
}

struct Cursor<F> {
    files: F,
    at: At,
}

enum At {
    /// Before a file that has not been opened.
    File(Entry),
    Rows(Rows),
    End,
}

impl<F: Iterator<Item = Result<Entry>>> Cursor<F> {
    /// Moves to the next file, and returns a key that none of its rows lies before.
    fn next_file(&mut self) -> Result<Option<Key>> {
        self.at = At::End;
        let file = self.files.find(|entry| !matches!(entry, Ok(Entry { role: Role::Page(_), .. })));
        let Some(file) = file.transpose()? else { return Ok(None) };
        let key = Key(file.extent.id_millis.map_or(0, |span| span.0) << 16);
        self.at = At::File(file);
        Ok(Some(key))
    }

    #[inline]
    fn next_row(&mut self) -> Result<Option<Key>> {
        let At::Rows(rows) = &mut self.at else { return Ok(None) };
        rows.advance()?.map_or_else(|| self.next_file(), |key| Ok(Some(key)))
    }
}

/// The rows of one file.
struct Rows {
    file: IndexFile,
    sieve: Sieve,
    fetched: vec::IntoIter<Block>,
    /// The first block that has yet to be fetched.
    next_block: usize,
    block: Block,
    body_bytes: usize,
}

impl Rows {
    fn of(file: IndexFile, sieve: Sieve) -> Self {
        Self {
            file,
            sieve,
            fetched: Vec::new().into_iter(),
            next_block: 0,
            block: Block::default(),
            body_bytes: 0,
        }
    }

    /// `None` if it no longer counts.
    #[inline]
    fn current(&self) -> Option<Row<'_>> {
        let row = self.block.last_row(self.body_bytes);
        self.sieve.keeps_at(row.head.slot, row.head.position().shard(), row.head.time).then_some(row)
    }

    #[inline]
    fn advance(&mut self) -> Result<Option<Key>> {
        loop {
            if let Some(row) = self.block.next_row().map_err(damaged(&self.file.name))? {
                self.body_bytes = row.body.len();
                return Ok(Some(row.head.key));
            }
            if self.fetched.len() == 0 {
                let numbers = self.next_block..self.file.blocks().min(self.next_block + 8 * BLOCKS_AT_ONCE);
                if numbers.is_empty() {
                    return Ok(None);
                }
                self.next_block = numbers.end;
                self.fetched = self.file.read(&Vec::from_iter(numbers))?.into_iter();
            }
            self.block = self.fetched.next().unwrap_or_default();
        }
    }
}
