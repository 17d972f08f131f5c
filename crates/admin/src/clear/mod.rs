//! Posts a clearing file: `docs/operating/clearing.md`.
//!
//! Each row is one event in its purchase's record, and the ledger counts an event once. So nothing is kept between runs, and the rows
//! may go in any order. The file is read twice: the first pass checks every row, and the second sends them, several batches at a time.

mod batch;
mod doubts;
mod passes;
mod present;
mod quote;
mod references;
mod report;
mod rows;
mod summary;

pub use batch::Poster;
pub use passes::Clearing;
pub(crate) use present::find_accounts as account_of_each_shard;
pub(crate) use quote::Quote;
pub use rows::{Flaw, Row, RowType, Rows};
pub use summary::{Summary, Total};
