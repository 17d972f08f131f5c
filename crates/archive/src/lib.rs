//! The archive: the feed in Parquet files, and lookups in them. `docs/archive.md` is the guide.
//!
//! ```text
//!   the feed --> writer --> changes/date=DAY/from-SLOT.parquet  --> DuckDB, Spark
//!                      \--> _lookup/*, and _manifest.jsonl, which lists both  --> lookups --> late requests
//! ```
//!
//! Every file is a *run*: the changes of a range of slots, sorted by account. A run in `changes/` is *published*. Those
//! follow each other without gap or overlap, and are never merged, so a query needs nothing but their names.
//!
//! Lookups need more: changes that are too recent to fill a file, and few files to look in. So they go by the
//! manifest, which also lists runs of the writer's own. Replacing the manifest is the writer's only commit.

mod deadline;
mod error;
mod late;
mod lookup;
mod manifest;
mod notice;
mod table;
mod time;
mod view;
mod writer;

pub use client::feed::{Change, FeedPosition, Progress};
pub use error::ArchiveError;
pub use late::Settlement;
pub use lookup::{Archive, Coverage, History, Query, Transactions};
pub use notice::{BackupHistory, Notice, end_of};
pub use place::Place;
pub use time::{format_time, parse_time};
pub use view::{Confirmed, View};
pub use writer::{Batcher, Limits, Options, Writer, follow};

type Result<T, E = ArchiveError> = std::result::Result<T, E>;
