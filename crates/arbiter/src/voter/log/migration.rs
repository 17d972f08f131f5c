//! Raising the version in the log of a stopped voter, for a cluster that no longer has a program to finalize with.
//!
//! Every value of the cluster's record is changed alike, and keeps its rank and ballot. This program runs only the voters that are
//! migrated, and earlier ones only the others. So the voters can be migrated in any order, and one that has yet to be is merely down.

use std::path::Path;

use config::{Cluster, VoterConfig};
use register::{Chain, Record, VoterId};
use types::{Version, VersionState, Versions, tagged};

use super::reading::read_from_disk;
use super::{Contents, FILES, Log, decode, version_in};
use crate::{ArbiterError, ClusterRecord};

/// The version in use by the log in `folder`, if that has the cluster's record.
pub fn stored_version(folder: &Path) -> Result<Option<Version>, ArbiterError> {
    let read =
        |name| read_from_disk(&folder.join(name)).map_err(|error| ArbiterError::Disk(folder.into(), error));
    Ok(match decode([&read(FILES[0])?, &read(FILES[1])?]) {
        Contents::Intact { snapshot, .. } => version_in(&snapshot.states),
        _ => None,
    })
}

/// Gives the log of `voter` its [migrated](Version::once_migrated) version, in one write.
pub fn migrate(cluster: &Cluster, voter: &VoterConfig) -> Result<(), ArbiterError> {
    let (folder, shards) = (&voter.data_dir, cluster.grid.shards.into());
    let any = Versions { oldest: Version::FIRST, ..Versions::CURRENT };
    let mut log = Log::open_any_of(any, folder, cluster.id, VoterId(voter.number), shards)?;
    let Some(mut state) = log.states.get(&Chain::Cluster).cloned() else { return Ok(()) };
    state.record.iter_mut().chain(state.accepted.as_mut().map(|(_, next)| next)).for_each(raise);
    log.append(vec![state]).map_err(|error| ArbiterError::Disk(folder.into(), error))
}

fn raise(record: &mut Record) {
    let Ok(old) = tagged::decode::<ClusterRecord>(&record.value) else { return };
    let version_in_use = old.versions.version_in_use.once_migrated();
    if version_in_use != old.versions.version_in_use {
        let versions = VersionState { version_in_use, raising_to: None, ..old.versions };
        record.value = tagged::encode(&ClusterRecord { versions, ..old }).into();
    }
}
