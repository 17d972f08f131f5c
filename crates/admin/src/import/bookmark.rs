//! How far an import has come, kept in a small file.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Cursor, ErrorKind, Write};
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
    /// The lines that were being sent when it was saved, as the first and the last of each run. The next run is unsure of them.
    #[serde(default)]
    pub sending: Vec<(Line, Line)>,
    /// The lines whose fate an earlier run could not tell.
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
        let mut found: Self = serde_json::from_slice(&text).with_context(|| {
            format!("{name} is no bookmark of this version's import; choose another --bookmark")
        })?;
        ensure!(found.cluster == start.cluster, "{name} is of another cluster; choose another --bookmark");
        ensure!(
            found.rows == start.rows,
            "the file has changed since its import began; finish with the old file and put new lines in one of \
             their own, or remove {name}, after which accounts that have been used count as conflicts"
        );
        let sent = found.sending.drain(..).flat_map(|(first, last)| first.0..=last.0.min(found.reached.0));
        found.unsure.extend(sent.map(Line));
        Ok(found)
    }

    /// Takes note that these lines, which are in order, are about to be sent.
    pub fn begin_batch(&mut self, lines: impl Iterator<Item = Line>, sent_millis: u64) {
        self.sending.clear();
        self.sent_millis = sent_millis;
        for line in lines {
            self.reached = self.reached.max(line);
            match self.sending.last_mut() {
                Some((_, last)) if last.0 + 1 == line.0 => *last = line,
                _ => self.sending.push((line, line)),
            }
        }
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

    /// The ID with which the latest batch opens the account of `line`. A stored bookmark relies on how it is made.
    pub fn id_of(&self, line: Line) -> RequestId {
        let mut name = Cursor::new([0; 64]);
        write!(name, "import {} {}", self.rows, line.0).expect("a digest and a number are short");
        RequestId::new(self.sent_millis, xxh3_128(&name.get_ref()[..name.position() as usize]))
    }

    /// Replaces the file whole, so that a crash leaves the old bookmark or the new.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        durable::replace(path, &serde_json::to_vec(self)?, 0o600)
            .with_context(|| format!("cannot write {}; choose another --bookmark", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bookmark_of_the_last_release_gives_the_ids_that_its_import_sent() {
        let stored = r#"{"cluster": "1", "rows": "827e4daa4a063820", "reached": 17, "conflicts": [],
            "unsure": [17], "sent_millis": 5, "branches": {}}"#;
        let bookmark: Bookmark = serde_json::from_str(stored).unwrap();
        assert_eq!(bookmark.id_of(Line(17)), RequestId::new(5, xxh3_128(b"import 827e4daa4a063820 17")));
    }
}
