//! Opens the accounts of a CSV file: `docs/operating/import.md`.
//!
//! Repeating an import can do no harm, at any time: opening an account that exists changes nothing, and no account is
//! ever removed. So safety needs neither the idempotency table nor a file of ours. What is hard is to *tell*, after a crash,
//! an account that this import opened and that has been spent from since, from somebody else's with the same number.
//!
//! So the file is read three times. The first pass finds the numbers that repeat. The second looks every account
//! up, and reports each line that is wrong; a dry run ends here. The third opens them, a batch at a time, and writes
//! a bookmark before each. An account that differs from its row counts as this import's only if the bookmark says that
//! it was opened, or if the ledger still remembers the request that opened it. The bookmark is never believed about an
//! account that does not exist, since the ledger may have lost it.

mod bookmark;
mod passes;
mod rows;
mod survey;

pub use passes::{Import, Tally};
pub use rows::{Flaw, Row, Rows};
