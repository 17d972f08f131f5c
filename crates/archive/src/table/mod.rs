//! One run as a Parquet file.
//!
//! Rows are sorted by account and then by position, and pages are short. So the footer and the page index, which are
//! part of Parquet, lead to the one page of each column that has an account's rows, and nothing else is read.
//!
//! The Parquet library writes the files, but does not read them. It trusts what a file says, and whoever can write the archive could
//! have it panic or take all the memory. Our reader knows only the few encodings that the writer uses, and checks every size.

mod checksums;
mod columns;
#[cfg(test)]
mod forgeries;
mod metadata;
mod page;
mod read;
mod thrift;
mod write;

pub use checksums::check_file;
#[cfg(test)]
pub use columns::blank;
pub use columns::{KEYS, Key};
pub use read::{Filter, MOST_NAMESAKES, Table};
pub use thrift::{signed_varint, varint};
pub use write::encode;

/// A query engine reads a group at a time, and a lookup parses a footer with an entry for each.
const GROUP_ROWS: usize = 1 << 17;
/// The least that a lookup reads of a column.
const PAGE_ROWS: usize = 1 << 10;
