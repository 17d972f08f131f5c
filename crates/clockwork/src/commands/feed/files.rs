//! A folder of Parquet files that a writer can be killed over, and resume.
//!
//! A file ends with a whole slot, and is named after it. Once it is durable it gets a hidden form of that name,
//! then the bookmark moves past it, and only then is it revealed. So settlement may take a file away as soon
//! as it sees it, and the next writer finishes whatever steps a killed one left.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use client::feed::{Change, FeedPosition};
use types::{ClusterId, Slot};

use super::table::Table;

const UNFINISHED: &str = ".unfinished";
const BOOKMARK: &str = ".bookmark";
const LOCK: &str = ".lock";

/// When a file is closed.
pub struct Limits {
    pub records: usize,
    pub age: Duration,
}

struct Unfinished {
    table: Table,
    opened: Instant,
    records: usize,
    last_slot: Slot,
}

pub struct Files {
    folder: PathBuf,
    cluster: ClusterId,
    limits: Limits,
    /// What follows the finished files.
    next: FeedPosition,
    unfinished: Option<Unfinished>,
    _lock: File,
}

impl Files {
    /// Resumes `folder`, or else begins it at `start`.
    pub fn open(
        folder: &Path,
        cluster: ClusterId,
        limits: Limits,
        start: impl FnOnce() -> anyhow::Result<FeedPosition>,
    ) -> anyhow::Result<Self> {
        let shown = folder.display();
        let lock = fs::create_dir_all(folder).and_then(|()| File::create(folder.join(LOCK)));
        let lock = lock.with_context(|| format!("cannot write to {shown}"))?;
        lock.try_lock()
            .ok()
            .with_context(|| format!("another `clockwork feed` writes to {shown}; stop it first"))?;
        let names = fs::read_dir(folder)?.flatten().filter_map(|entry| entry.file_name().into_string().ok());
        let hidden = names.filter_map(|name| slot_of(name.strip_prefix('.')?.strip_suffix(".hidden")?)).max();
        let next = read_bookmark(folder, cluster)?.map_or_else(start, Ok)?;
        let mut files = Self { folder: folder.into(), cluster, limits, next, unfinished: None, _lock: lock };
        match hidden {
            Some(last_slot) => files.reveal(last_slot),
            None => files.write_bookmark(),
        }
        .with_context(|| files.complaint())?;
        Ok(files)
    }

    /// Where the feed must be read from.
    pub fn next(&self) -> FeedPosition {
        self.next
    }

    /// Adds changes that end with a whole slot, and closes the file if it is due.
    pub fn write(&mut self, changes: &[Change]) -> anyhow::Result<()> {
        if let Some(last) = changes.last() {
            // A file that could not be written is not put back, and so is never finished.
            let mut file = self.unfinished.take().map_or_else(|| self.begin_file(), Ok)?;
            file.table.write(changes).with_context(|| self.complaint())?;
            (file.records, file.last_slot) = (file.records + changes.len(), last.position.slot);
            self.unfinished = Some(file);
        }
        let is_due = |file: &Unfinished| {
            file.records >= self.limits.records || file.opened.elapsed() >= self.limits.age
        };
        if self.unfinished.as_ref().is_some_and(is_due) { self.close() } else { Ok(()) }
    }

    fn begin_file(&self) -> anyhow::Result<Unfinished> {
        let table = Table::create(&self.folder.join(UNFINISHED)).with_context(|| self.complaint())?;
        Ok(Unfinished { table, opened: Instant::now(), records: 0, last_slot: Slot(0) })
    }

    /// Finishes the file that is being written, if there is one.
    pub fn close(&mut self) -> anyhow::Result<()> {
        let Some(Unfinished { table, last_slot, .. }) = self.unfinished.take() else { return Ok(()) };
        let file = table.finish().with_context(|| self.complaint())?;
        let hidden = self.publish(&file, &hidden_name_of(last_slot));
        hidden.and_then(|()| self.reveal(last_slot)).with_context(|| self.complaint())
    }

    fn reveal(&mut self, last_slot: Slot) -> io::Result<()> {
        self.next = FeedPosition::start_of(last_slot.next());
        self.write_bookmark()?;
        self.rename(&hidden_name_of(last_slot), &name_of(last_slot))
    }

    fn write_bookmark(&self) -> io::Result<()> {
        let mut file = File::create(self.folder.join(UNFINISHED))?;
        writeln!(file, "{} {}", self.cluster, self.next)?;
        self.publish(&file, BOOKMARK)
    }

    /// Makes the unfinished file durable under `name`.
    fn publish(&self, unfinished: &File, name: &str) -> io::Result<()> {
        unfinished.sync_all()?;
        self.rename(UNFINISHED, name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.folder.join(from), self.folder.join(to))?;
        File::open(&self.folder)?.sync_all()
    }

    fn complaint(&self) -> String {
        format!("cannot write to {} (the same command resumes it)", self.folder.display())
    }
}

fn name_of(last_slot: Slot) -> String {
    format!("through-{:020}.parquet", last_slot.0)
}

fn hidden_name_of(last_slot: Slot) -> String {
    format!(".{}.hidden", name_of(last_slot))
}

fn slot_of(name: &str) -> Option<Slot> {
    name.strip_prefix("through-")?
        .strip_suffix(".parquet")?
        .parse()
        .ok()
        .map(Slot)
        .filter(|&slot| slot < Slot::NEVER)
}

fn read_bookmark(folder: &Path, cluster: ClusterId) -> anyhow::Result<Option<FeedPosition>> {
    let path = folder.join(BOOKMARK);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let parsed = text.trim().split_once(' ').and_then(|(owner, next)| Some((owner, next.parse().ok()?)));
    let (owner, next) = parsed.with_context(|| {
        format!("{} is garbled; remove it, and give --from the slot after the newest file's", path.display())
    })?;
    ensure!(
        owner == cluster.to_string(),
        "{} has the feed of cluster {owner}; use another folder",
        folder.display()
    );
    Ok(Some(next))
}
