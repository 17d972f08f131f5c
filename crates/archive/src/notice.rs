//! Telling those who read only the files that the cluster may have given up some of their changes.
//!
//! The files are the same before a loss and after it, until the writer has repaired them, and the writer may be down. So the command
//! that accepts a loss, or makes a restore, first leaves a *notice*. It lies among the published files and is named like one, but is
//! only text, so a query over them all fails. The writer removes it once it has seen that the cluster has all that the archive has.
//!
//! Each notice has a name of its own, so a writer never removes one that came after it had looked.
//!
//! The cluster that a backup was taken of is gone when the writer crosses the restore. So that notice also says which history the backup has,
//! and whether anything changed between the archive's end and the backup.

use place::Place;
use serde::{Deserialize, Serialize};
use types::{ClusterId, Lineage, Origin, ShardId, Slot};

use crate::manifest::{self, Loss, Manifest, PUBLISHED};
use crate::{ArchiveError, Result};

/// It is no `date=DAY`, so no query passes it over as being of another day.
const FOLDER: &str = "unconfirmed";

const LOSS: &str = "loss-in-shard-";
const RISK: &str = "risk";
const RESTORE: &str = "restore-of-";

const TEXT: &str = "The cluster may have given up changes that this archive has, so do not query it.\n\
                    Run `clockwork archive`, with --after-restore after a restore. It takes those changes out, and removes this file.\n\
                    If a restore was called off, and the old cluster goes on, remove its file by hand.\n";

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
    /// By shard. Backups of the earliest formats have none.
    pub lineages: Vec<Lineage>,
    /// It is known to have no change after this slot.
    #[serde(default)]
    pub unchanged_after: Option<Slot>,
}

/// The slot at which the archive at `place` ends, if it is that of `cluster` and has begun.
pub fn end_of(place: &Place, cluster: ClusterId) -> Result<Option<Slot>> {
    let manifest = Manifest::read(place)?.map(|(manifest, _)| manifest);
    Ok(manifest.filter(|it| it.cluster == cluster && !it.is_blank()).map(|it| it.complete_slot))
}

impl Notice {
    /// Leaves it in the archive at `place`, durably. It needs no lock, and disturbs no writer.
    pub fn post(self, place: &Place) -> Result<()> {
        let (manifest, _) = Manifest::read(place)?.ok_or_else(|| ArchiveError::Absent(place.to_string()))?;
        let subject = match &self {
            Self::Loss { shard, kept } => format!("{LOSS}{}-{kept}", shard.0),
            Self::Risk => RISK.into(),
            Self::RestoreAs(cluster, _) if *cluster == manifest.cluster => return Ok(()),
            Self::RestoreAs(..) => leaving(manifest.cluster),
        };
        let name = format!(
            "{PUBLISHED}/{FOLDER}/run-the-archiver-after-{subject}-{:016x}.parquet",
            rand::random::<u64>()
        );
        let mut text = Vec::from(TEXT);
        if let Self::RestoreAs(_, history) = &self {
            text.extend(manifest::to_json(history));
        }
        Ok(place.write(&name, &text.into())?)
    }
}

fn leaving(cluster: ClusterId) -> String {
    format!("{RESTORE}{cluster}")
}

fn posted(place: &Place) -> Result<Vec<String>> {
    Ok(place.list(&format!("{PUBLISHED}/{FOLDER}"))?)
}

pub(crate) fn expect_none(place: &Place) -> Result<()> {
    posted(place)?.pop().map_or(Ok(()), |name| Err(ArchiveError::Noticed(name)))
}

/// The most that each posted [`Notice::Loss`] or [`Notice::Risk`] can have given up.
pub(crate) fn losses(place: &Place) -> Result<Vec<Loss>> {
    let parse = |name: &String| {
        if name.contains(RISK) {
            return Some(Loss { shard: None, kept: Slot(0), is_read_again: false });
        }
        let mut numbers = name.split_once(LOSS)?.1.split('-');
        let (shard, kept) = (numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?);
        let loss = Loss { shard: Some(ShardId(shard)), kept: Slot(kept), is_read_again: false };
        (Slot(kept) < Slot::NEVER).then_some(loss)
    };
    Ok(posted(place)?.iter().filter_map(parse).collect())
}

/// The history of the backup at `origin`, if its restore has left that. Of several notices, the one that knows most counts.
pub(crate) fn history_of(place: &Place, origin: Origin) -> Result<Option<BackupHistory>> {
    let mut found = None;
    for name in posted(place)?.iter().filter(|name| name.contains(RESTORE)) {
        let text = place.read_tail(name, Some(manifest::MOST_BYTES))?.map(|it| it.bytes).unwrap_or_default();
        let Some(json) = text.strip_prefix(TEXT.as_bytes()).filter(|it| !it.is_empty()) else { continue };
        let history: BackupHistory = manifest::parse(name, json)?;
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
