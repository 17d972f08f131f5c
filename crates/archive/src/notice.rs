//! Telling those who read only the files that the cluster may have given up some of their changes.
//!
//! The files are the same before a loss and after it, until the writer has repaired them, and the writer may be down. So the command
//! that accepts a loss, or makes a restore, first leaves a *notice*. It lies among the published files and is named like one, but is
//! only text, so a query over them all fails. The writer removes it once it has seen that the cluster has all that the archive has.
//!
//! Each notice has a name of its own, so a writer never removes one that came after it had looked.

use place::Place;
use types::{ClusterId, ShardId, Slot};

use crate::manifest::{Loss, Manifest, PUBLISHED};
use crate::{ArchiveError, Result};

/// It is no `date=DAY`, so no query passes it over as being of another day.
const FOLDER: &str = "unconfirmed";

const LOSS: &str = "loss-in-shard-";

const TEXT: &str = "The cluster may have given up changes that this archive has, so do not query it.\n\
                    Run `clockwork archive`, with --after-restore after a restore. It takes those changes out, and removes this file.\n\
                    If a restore was called off, and the old cluster goes on, remove its file by hand.\n";

/// What is about to happen to the cluster.
#[derive(Clone, Copy, Debug)]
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
    RestoreAs(ClusterId),
}

impl Notice {
    /// Leaves it in the archive at `place`, durably. It needs no lock, and disturbs no writer.
    pub fn post(self, place: &Place) -> Result<()> {
        let (manifest, _) = Manifest::read(place)?.ok_or_else(|| ArchiveError::Absent(place.to_string()))?;
        let subject = match self {
            Self::Loss { shard, kept } => format!("{LOSS}{}-{kept}", shard.0),
            Self::Risk => "risk".into(),
            Self::RestoreAs(cluster) if cluster == manifest.cluster => return Ok(()),
            Self::RestoreAs(_) => leaving(manifest.cluster),
        };
        let name = format!(
            "{PUBLISHED}/{FOLDER}/run-the-archiver-after-{subject}-{:016x}.parquet",
            rand::random::<u64>()
        );
        Ok(place.write(&name, &TEXT.into())?)
    }
}

fn leaving(cluster: ClusterId) -> String {
    format!("restore-of-{cluster}")
}

fn posted(place: &Place) -> Result<Vec<String>> {
    Ok(place.list(&format!("{PUBLISHED}/{FOLDER}"))?)
}

pub(crate) fn expect_none(place: &Place) -> Result<()> {
    posted(place)?.pop().map_or(Ok(()), |name| Err(ArchiveError::Noticed(name)))
}

/// The most that each posted [`Notice::Loss`] can have given up.
pub(crate) fn losses(place: &Place) -> Result<Vec<Loss>> {
    let parse = |name: &String| {
        let mut numbers = name.split_once(LOSS)?.1.split('-');
        let (shard, kept) = (numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?);
        Some(Loss { shard: Some(ShardId(shard)), kept: Slot(kept), is_read_again: false })
    };
    Ok(posted(place)?.iter().filter_map(parse).collect())
}

/// Those that a writer of `cluster` can see to. A cluster that has been restored elsewhere still has all that it gave the archive.
pub(crate) fn posted_for(place: &Place, cluster: ClusterId) -> Result<Vec<String>> {
    Ok(posted(place)?.into_iter().filter(|name| !name.contains(&leaving(cluster))).collect())
}
