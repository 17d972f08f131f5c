//! Telling those who read only the files that the cluster may have given up some of their changes.
//!
//! The files are the same before a loss and after it, until the writer has repaired them, and the writer may be down. So the command
//! that accepts a loss, or makes a restore, first leaves a *notice*. It lies among the published files and is named like one, but is
//! only text, so a query over them all fails. Each day's folder gets a copy, for a query of one day. The writer removes it once it has seen that the cluster has all that the archive has.
//!
//! Each notice has a name of its own, so a writer never removes one that came after it had looked.
//!
//! The cluster that a backup was taken of is gone when the writer crosses the restore. So that notice also says which history the backup has,
//! and whether anything changed between the archive's end and the backup.

mod register;

use std::collections::BTreeSet;

use place::Place;
use serde::{Deserialize, Serialize};
use types::{ClusterId, Lineage, Origin, ShardId, Slot};

use crate::commits::Commits;
use crate::manifest::{self, Loss};
use crate::published::{self, folder_of};
use crate::{ArchiveError, Result};

/// The notices themselves. Each day's folder has only copies.
const FOLDER: &str = "changes/unconfirmed";
const PREFIX: &str = "run-the-archiver-after-";

const LOSS: &str = "loss-in-shard-";
const RISK: &str = "risk";
const RESTORE: &str = "restore-of-";

const TEXT: &str = "The cluster may have given up changes that this archive has, so do not query it.\n\
                    Run `clockwork archive`, with --after-restore after a restore. It takes those changes out, and removes this file.\n\
                    If a restore was called off, and the old cluster goes on, remove its files by hand: this one has the same name in each folder of changes/.\n";

/// What is about to happen to the cluster.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A shard goes on without some of its answers.
    Loss {
        /// Which one.
        shard: ShardId,
        /// It keeps those up to this slot.
        kept: Slot,
    },
    /// A shard may go on without some of its answers, and nobody knows from which slot on.
    Risk,
    /// This cluster is made from a backup, and is to go on with the archive.
    RestoreAs(ClusterId, BackupHistory),
}

/// Which history a backup has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupHistory {
    /// The cluster that it was taken of.
    pub cluster: ClusterId,
    /// Its slot.
    pub slot: Slot,
    /// Those of the first shards, by number, and then those of the `children`. Backups of the earliest formats have none.
    pub lineages: Vec<Lineage>,
    /// The shards that splits had made by then.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<ShardId>,
    /// It is known to have no change after this slot.
    #[serde(default)]
    pub unchanged_after: Option<Slot>,
    /// Where the restore found it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<String>,
}

impl BackupHistory {
    pub(crate) fn lineage_of(&self, shard: ShardId) -> Option<&Lineage> {
        let first = (0..self.lineages.len().checked_sub(self.children.len())? as u16).map(ShardId);
        self.lineages.get(first.chain(self.children.iter().copied()).position(|it| it == shard)?)
    }
}

/// The slot at which the archive at `place` ends, if it is that of `cluster` and has begun.
pub fn end_of(place: &Place, cluster: ClusterId) -> Result<Option<Slot>> {
    let manifest = Commits::at(place.clone()).latest()?;
    Ok(manifest.filter(|it| it.cluster == cluster && !it.is_blank()).map(|it| it.progress().slot))
}

impl Notice {
    /// Leaves it in the archive at `place`, durably. It needs no lock, and disturbs no writer.
    pub fn post(self, place: &Place) -> Result<()> {
        let manifest = Commits::at(place.clone()).expect_latest()?;
        let subject = match &self {
            Self::Loss { shard, kept } => format!("{LOSS}{}-{kept}", shard.0),
            Self::Risk => RISK.into(),
            Self::RestoreAs(cluster, _) if *cluster == manifest.cluster => return Ok(()),
            Self::RestoreAs(..) => leaving(manifest.cluster),
        };
        let name = format!("{FOLDER}/{PREFIX}{subject}-{:016x}.parquet", rand::random::<u64>());
        let mut text = Vec::from(TEXT);
        if let Self::RestoreAs(_, history) = &self {
            text.extend(manifest::to_json(history));
        }
        place.write(&name, &text.into())?;
        register::update(place, Some(&name))?;
        // A writer may have looked for notices just before, and be about to publish the first file of a day.
        let runs = Commits::at(place.clone()).expect_latest()?.runs.clone();
        let unpublished = runs.iter().filter(|run| !run.is_settled());
        spread(place, unpublished.map(|run| published::day_of(run.extent.times.0)))
    }
}

/// Sees to it that each day's folder, and these `further` ones, have a copy of each notice and of nothing else.
pub(crate) fn spread(place: &Place, further: impl IntoIterator<Item = String>) -> Result<()> {
    // A copy is made after its notice, so in this order none is taken for a stray.
    let names = place.list_twice(published::FOLDER)?;
    let notices = posted(place)?;
    let is_copy = |name: &&String| folder_of(name) != FOLDER && leaf_of(name).starts_with(PREFIX);
    let mut strays: BTreeSet<_> = names.iter().filter(is_copy).cloned().collect();
    let folders = names.iter().map(|name| folder_of(name).to_owned()).chain(further);
    for day in folders.filter(|folder| folder != FOLDER).collect::<BTreeSet<_>>() {
        for copy in notices.iter().map(|notice| format!("{day}/{}", leaf_of(notice))) {
            if !strays.remove(&copy) {
                place.write(&copy, &TEXT.into())?;
            }
        }
    }
    strays.iter().try_for_each(|name| place.remove(name))?;
    // A notice may have been removed while it was being copied.
    if notices.is_empty() || posted(place)? == notices { Ok(()) } else { spread(place, []) }
}

/// Removes a notice. Lookups wait until queries can go on too.
pub(crate) fn remove(place: &Place, notice: &str) -> Result<()> {
    let names = place.list(published::FOLDER)?;
    let copies = names.iter().filter(|&name| name != notice && leaf_of(name) == leaf_of(notice));
    copies.map(String::as_str).chain([notice]).try_for_each(|name| place.remove(name))?;
    register::update(place, None)?;
    spread(place, [])
}

fn leaf_of(name: &str) -> &str {
    name.rsplit('/').next().unwrap_or(name)
}

fn leaving(cluster: ClusterId) -> String {
    format!("{RESTORE}{cluster}")
}

/// Other tools may leave files of their own in the folder.
fn is_name(name: &str) -> bool {
    folder_of(name) == FOLDER && leaf_of(name).starts_with(PREFIX) && !name.contains(char::is_control)
}

/// Earlier releases register none, so the folder is listed too.
pub(crate) fn posted(place: &Place) -> Result<Vec<String>> {
    let mut names = register::read(place)?;
    names.extend(place.list_twice(FOLDER)?.into_iter().filter(|name| is_name(name)));
    Ok(names.into_iter().collect())
}

pub(crate) fn expect_none(place: &Place) -> Result<()> {
    posted(place)?.pop().map_or(Ok(()), |name| Err(ArchiveError::Noticed(name)))
}

/// The most that the notice with this name can have given up, if it is a [`Notice::Loss`] or a [`Notice::Risk`].
pub(crate) fn loss_of(name: &str) -> Option<Loss> {
    if name.contains(RISK) {
        return Some(Loss { shard: None, kept: Slot(0) });
    }
    let mut numbers = name.split_once(LOSS)?.1.split('-');
    let (shard, kept) = (ShardId(numbers.next()?.parse().ok()?), Slot(numbers.next()?.parse().ok()?));
    (kept < Slot::NEVER).then_some(Loss { shard: Some(shard), kept })
}

/// The history of the backup at `origin`, if its restore has left that. Of several notices, the one that knows most counts.
pub(crate) fn history_of(place: &Place, origin: Origin) -> Result<Option<BackupHistory>> {
    let mut found = None;
    for name in posted(place)?.iter().filter(|name| name.contains(RESTORE)) {
        let text = place.read_tail(name, Some(manifest::MOST_BYTES))?.map(|it| it.bytes).unwrap_or_default();
        let Some(start) = text.iter().position(|&byte| byte == b'{') else { continue };
        let history: BackupHistory = manifest::parse(name, &text[start..])?;
        if (history.cluster, history.slot) == (origin.cluster, origin.slot) {
            found = found.into_iter().chain([history]).min_by_key(|it| it.unchanged_after.unwrap_or(it.slot));
        }
    }
    Ok(found)
}

/// Those that a writer of `cluster` can see to. A cluster that has been restored elsewhere still has all that it gave the archive.
pub(crate) fn posted_for(place: &Place, cluster: ClusterId) -> Result<Vec<String>> {
    Ok(posted(place)?.into_iter().filter(|name| !name.contains(&leaving(cluster))).collect())
}
