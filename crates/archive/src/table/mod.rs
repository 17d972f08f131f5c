//! One run as a Parquet file.
//!
//! Rows are sorted by account and then by position, and pages are short. So the footer and the page index, which are
//! part of Parquet, lead to the one page of each column that has an account's rows, and nothing else is read.

mod checksums;
mod columns;
#[cfg(test)]
mod forgeries;
mod read;
mod write;

pub use read::{Filter, Table, decode};
pub use write::encode;
