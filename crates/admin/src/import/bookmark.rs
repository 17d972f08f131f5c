//! How far an import has come, kept in a small file.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use types::{ClusterId, Digest, RequestId};
use xxhash_rust::xxh3::xxh3_128;

use crate::bulk::{Branches, Line};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bookmark {
    cluster: String,
    rows: String,
    /// Up to here, the accounts that exist are this import's, but for the lines that are listed below.
    pub reached: Line,
    /// The lines whose accounts are somebody else's, or will be if they appear.
    pub conflicts: BTreeSet<Line>,
    /// The lines that were being sent when it was saved, or whose fate an earlier run could not tell.
    pub unsure: BTreeSet<Line>,
    /// The time in the IDs of the latest batch.
    pub sent_millis: u64,
    /// The history in which all this is true.
    pub branches: Branches,
}

/// Whose an account is, if it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opener {
    ThisImport,
    SomebodyElse,
    Unsure,
}

impl Bookmark {
    /// The bookmark at `path`, or one at the start if there is none.
    pub fn load(path: &Path, cluster: ClusterId, rows: Digest) -> anyhow::Result<Self> {
        let start = Self { cluster: cluster.to_string(), rows: rows.to_string(), ..Self::default() };
        let name = path.display();
        let text = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(start),
            read => read.with_context(|| format!("cannot read {name}"))?,
        };
        let found: Self = serde_json::from_slice(&text).with_context(|| {
            format!("{name} is no bookmark of this version's import; choose another --bookmark")
        })?;
        ensure!(found.cluster == start.cluster, "{name} is of another cluster; choose another --bookmark");
        ensure!(
            found.rows == start.rows,
            "the file has changed since its import began; finish with the old file and put new lines in one of \
             their own, or remove {name}, after which accounts that have been used count as conflicts"
        );
        Ok(found)
    }

    /// `has_kept_all` is whether the account's shard still has the bookmark's history.
    pub fn opener_of(&self, line: Line, has_kept_all: bool) -> Opener {
        if self.unsure.contains(&line) {
            Opener::Unsure
        } else if line > self.reached || self.conflicts.contains(&line) {
            Opener::SomebodyElse
        } else if has_kept_all {
            Opener::ThisImport
        } else {
            Opener::Unsure
        }
    }

    /// The ID with which the latest batch opens the account of `line`.
    pub fn id_of(&self, line: Line) -> RequestId {
        RequestId::new(self.sent_millis, xxh3_128(format!("import {} {}", self.rows, line.0).as_bytes()))
    }

    /// Replaces the file whole, so that a crash leaves the old bookmark or the new.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        durable::replace(path, &serde_json::to_vec(self)?, 0o600)
            .with_context(|| format!("cannot write {}; choose another --bookmark", path.display()))
    }
}
