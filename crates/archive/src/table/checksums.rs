//! Checksums of a Parquet file's bytes, kept in the file where no other reader looks.
//!
//! Money is given back on a lookup's word, so damage must neither change a row nor hide one. The Parquet library writes no
//! checksums, so we add our own, and decode no byte unchecked.
//!
//! ```text
//! body: pages and page index | XXH3-64 of each 16 KiB of the body | body's length u64 | XXH3-64 of all that follows the body
//! | Parquet's footer | its length u32 | "PAR1"
//! ```
//!
//! Readers find the footer from the end, and the pages by the offsets in it, so what lies between does not disturb them.

use std::ops::Range;

use bytes::Bytes;
use types::{Malformed, Reader};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const BLOCK_BYTES: u64 = 16 << 10;
const WORD: usize = size_of::<u64>();
/// The footer's length and "PAR1".
const ENDING_BYTES: usize = 8;
const WRONG: Malformed = Malformed("a checksum is wrong");

/// Puts the checksums into a finished file.
pub fn insert(mut file: Vec<u8>) -> Bytes {
    let footer = file.split_off(file.len() - footer_bytes(&file).expect("it has a footer"));
    let sums = file.chunks(BLOCK_BYTES as usize).map(xxh3_64);
    let list: Vec<u8> = sums.chain([file.len() as u64]).flat_map(u64::to_le_bytes).collect();
    file.extend([&list[..], &sum_of_tail(&list, &footer).to_le_bytes(), &footer].concat());
    file.into()
}

/// Fails unless every byte of a whole `file` is as it was written.
pub fn check_file(file: &Bytes) -> Result<(), Malformed> {
    let Opened::Sound(checksums, footer) = Checksums::open(file)? else { return Err(WRONG) };
    let body = &file[..file.len() - footer.len() - (checksums.blocks.len() + 2) * WORD];
    if body.len() as u64 == checksums.body_bytes { checksums.check(0, body) } else { Err(WRONG) }
}

fn sum_of_tail(list: &[u8], footer: &[u8]) -> u64 {
    xxh3_64_with_seed(footer, xxh3_64(list))
}

/// With its ending.
fn footer_bytes(tail: &[u8]) -> Result<usize, Malformed> {
    let ending = tail.last_chunk::<ENDING_BYTES>().ok_or(Malformed("it is too short"))?;
    Ok(Reader::new(ending).u32()? as usize + ENDING_BYTES)
}

/// Those of a file's body.
#[derive(Debug)]
pub struct Checksums {
    blocks: Vec<u64>,
    body_bytes: u64,
}

/// What the last bytes of a file gave.
pub enum Opened {
    /// The checksums, and the footer with its ending.
    Sound(Checksums, Bytes),
    /// It takes this many of the last bytes.
    Short(usize),
}

impl Checksums {
    pub fn open(tail: &Bytes) -> Result<Opened, Malformed> {
        let footer_bytes = footer_bytes(tail)?;
        let Some(words) = tail.len().checked_sub(footer_bytes + 2 * WORD) else {
            return Ok(Opened::Short(footer_bytes + 2 * WORD));
        };
        let mut reader = Reader::new(&tail[words..]);
        let (body_bytes, sum, footer) = (reader.u64()?, reader.u64()?, tail.slice(words + 2 * WORD..));
        let list_bytes = body_bytes.div_ceil(BLOCK_BYTES) as usize * WORD;
        let Some(list) = words.checked_sub(list_bytes) else {
            return Ok(Opened::Short(list_bytes + tail.len() - words));
        };
        if sum_of_tail(&tail[list..words + WORD], &footer) != sum {
            return Err(WRONG);
        }
        let blocks = tail[list..words].as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect();
        Ok(Opened::Sound(Self { blocks, body_bytes }, footer))
    }

    /// The whole blocks that have `range` of the body.
    pub fn blocks_of(&self, range: &Range<u64>) -> Result<Range<u64>, Malformed> {
        if range.end > self.body_bytes {
            return Err(Malformed("it points beyond its own end"));
        }
        Ok(range.start / BLOCK_BYTES * BLOCK_BYTES
            ..range.end.next_multiple_of(BLOCK_BYTES).min(self.body_bytes))
    }

    #[cfg(test)]
    pub fn body_bytes(&self) -> usize {
        self.body_bytes as usize
    }

    /// Checks whole blocks, of which the first begins at `offset`.
    pub fn check(&self, offset: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let expected = self.blocks.iter().copied().skip((offset / BLOCK_BYTES) as usize);
        let found = bytes.chunks(BLOCK_BYTES as usize).map(xxh3_64);
        if expected.take(found.len()).eq(found) { Ok(()) } else { Err(WRONG) }
    }
}
