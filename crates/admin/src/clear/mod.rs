//! Posts a clearing file: `docs/clearing.md`.
//!
//! Unlike opening an account, posting twice does harm. The ledger applies an ID once, so every run, on any machine and
//! however much later, must give a row the same ID. But an ID begins with a time, which must be recent when it is first
//! used. So the rows go in batches, and the first run to reach a batch chooses its time and leaves that *in the ledger*,
//! as a write-once `marker`. The rest of the ID comes from the file's contents and the row's number.
//!
//! Nothing that safety needs is thus on this machine. The `report` keeps each row's result, and is believed only as far as
//! the markers bear it out.
//!
//! A file with other rows has other IDs. So that it cannot repeat the rows of an earlier one, each file also claims its name,
//! the `fingerprints` of a sample of its rows, and its `outline`. Where the ledger's history can be read, it is searched for `repeats` too.
//!
//! The file is read up to four times. The first pass checks every row. The next two find the `repeats`, and the `completions` among
//! the rows that name holds. Only the last changes anything. Each row says up to which slot those checks hold, and the
//! ledger refuses it if another file or a completion has come since. They are then made again.

mod barrier;
mod batch;
mod completions;
mod fingerprints;
mod history;
mod layouts;
mod marker;
mod matches;
mod names;
mod outline;
mod passes;
mod poster;
mod repeats;
mod report;
mod row_set;
mod rows;
mod spelling;
mod standing;
mod summary;

use std::time::UNIX_EPOCH;

use types::UnixTime;

pub use passes::Clearing;
pub use poster::Poster;
pub use rows::{Flaw, Row, RowType, Rows, Terms};
pub use summary::{Summary, Total};

/// The rows that share a marker. A row's ID depends on it, so it can never change.
pub const BATCH_ROWS: usize = 1_024;

fn now() -> UnixTime {
    UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}
