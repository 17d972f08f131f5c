//! The archive: the feed in Parquet files, and lookups in them. `docs/operating/archive.md` is the guide.
//!
//! ```text
//!                             /--> changes/date=DAY/*.parquet  --> DuckDB, Spark, an account's transactions
//!   each shard's feed --> writers --> _lookup/*: the newest changes, and the index --> lookups by ID --> late requests
//!                             \--> _commits/NUMBER: the manifest, which lists both, and how far each shard has got
//! ```
//!
//! Any number of writers share an archive. A file means nothing until a manifest lists it, and a manifest counts only if its writer was the
//! first to create the next number. So no writer needs a lock, and one that was frozen can do no harm when it wakes.

mod by_id;
mod cache;
mod commits;
mod deadline;
mod digests;
mod entry;
mod error;
mod index;
mod late;
mod lookup;
mod manifest;
mod notice;
mod published;
mod status;
mod table;
mod time;
mod timing;
mod transactions;
mod view;
mod waiting;
mod writer;

pub use client::feed::{Change, FeedPosition, Progress};
pub use error::ArchiveError;
pub use late::Settlement;
pub use lookup::{Archive, Coverage, History};
pub use manifest::IdRanges;
pub use notice::{BackupHistory, Notice, end_of};
pub use place::Place;
pub use status::{Archiver, Status};
pub use time::{format_time, parse_time};
pub use timing::TIME_TO_ARCHIVE;
pub use transactions::{Query, Transactions};
pub use view::{Confirmed, View};
pub use writer::{Expiry, Filling, Limits, Options, Writer, expire, follow, preview_expiry};

type Result<T, E = ArchiveError> = std::result::Result<T, E>;
