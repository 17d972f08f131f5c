//! The configurations on disk.
//!
//! A shard's file, such as `record-3`, is replaced by renaming a synced file over it, so a crash leaves the old one
//! or the new one, and a wrong checksum always means damage. There is no older copy to fall back on, on purpose:
//! falling back would forget a swap.
//!
//! Each shard has its own file and its own lock. When many swap at once their syncs overlap, and the file system
//! commits them together.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use types::{ArbiterRequest, ClusterId, Configuration, Doubt, Grid, ShardId, UnixTime};

use super::message::Call;
use crate::stored::{self, Unreadable};
use crate::{Arbiter, ArbiterError, Report, decide};

/// Where releases before format 4 kept the one configuration of the whole cluster.
const OLDER_FILE: &str = "record";

/// A locked folder, and the configurations that are durably in it.
pub(crate) struct Folder {
    path: PathBuf,
    cluster: ClusterId,
    /// Has the lock.
    handle: File,
    /// Each is locked across its sync, so that no reader sees a configuration before it is durable.
    shards: Vec<Mutex<Stored>>,
    /// The one that every shard is in when the folder is opened.
    doubt: Doubt,
}

enum Stored {
    Known(Option<Configuration>, Option<Doubt>),
    /// A write failed, and nobody knows which configuration the disk has.
    Unknown,
}

/// What a call came to.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Handled {
    pub configuration: Option<Configuration>,
    pub doubt: Option<Doubt>,
    pub is_new: bool,
}

impl Folder {
    pub(crate) fn open(path: &Path, cluster: ClusterId, grid: Grid) -> Result<Self, ArbiterError> {
        let disk = |error| ArbiterError::Disk(path.into(), error);
        durable::create_folder(path, 0o777).map_err(disk)?;
        let handle = File::open(path).map_err(disk)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ArbiterError::InUse(path.into()),
            TryLockError::Error(error) => disk(error),
        })?;
        // The folder may be new, or the last process may have died between its rename and its sync.
        handle.sync_all().and_then(|()| File::open(path.join(".."))?.sync_all()).map_err(disk)?;
        let doubt = Doubt(RandomState::new().hash_one(SystemTime::now()).to_le_bytes());
        let mut folder = Self { path: path.into(), cluster, handle, shards: Vec::new(), doubt };
        folder.load(&path.join(OLDER_FILE), ShardId(0))?;
        for shard in grid.shard_ids() {
            let configuration = folder.load(&folder.file(shard), shard)?;
            folder.shards.push(Stored::Known(configuration, Some(doubt)).into());
        }
        Ok(folder)
    }

    /// Makes the call's change, if any, durable. A shard that the cluster lacks never has a configuration.
    pub(crate) fn handle(&self, call: &Call) -> Result<Handled, ArbiterError> {
        let disk = |error| ArbiterError::Disk(self.path.clone(), error);
        let Some(stored) = self.shards.get(call.shard().index()) else {
            return Ok(Handled { configuration: None, doubt: Some(self.doubt), is_new: false });
        };
        let mut stored = stored.lock().expect("nothing panics while it has a shard's lock");
        let Stored::Known(current, doubt) = &*stored else {
            return Err(disk(io::Error::other("an earlier write failed")));
        };
        let next = match call {
            Call::Ask(request) => decide(current.as_ref(), *doubt, request),
            Call::Create(first) => Some(first).filter(|_| current.is_none()),
        };
        let Some(next) = next.filter(|next| next.cluster == self.cluster) else {
            return Ok(Handled { configuration: current.clone(), doubt: *doubt, is_new: false });
        };
        let is_new = current.as_ref() != Some(next);
        if is_new {
            *stored = Stored::Unknown;
            self.replace_file(next).map_err(disk)?;
        }
        *stored = Stored::Known(Some(next.clone()), None);
        Ok(Handled { configuration: Some(next.clone()), doubt: None, is_new })
    }

    pub(crate) fn configuration(&self, shard: ShardId) -> Result<Option<Configuration>, ArbiterError> {
        Ok(self.handle(&Call::Ask(ArbiterRequest::Read(shard)))?.configuration)
    }

    fn file(&self, shard: ShardId) -> PathBuf {
        self.path.join(format!("record-{}", shard.0))
    }

    fn replace_file(&self, configuration: &Configuration) -> io::Result<()> {
        // A failed sync is reported once to each descriptor, so shards that sync at once cannot share one.
        let folder = File::open(&self.path)?;
        let path = self.file(configuration.shard);
        let next = path.with_extension("next");
        // The configuration has the cluster's hash key.
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&next)?;
        file.write_all(stored::encode(configuration).as_bytes())?;
        file.sync_all()?;
        fs::rename(next, path)?;
        folder.sync_all()
    }

    /// A damaged file is set aside, and its configuration is then missing.
    fn load(&self, file: &Path, shard: ShardId) -> Result<Option<Configuration>, ArbiterError> {
        let disk = |error| ArbiterError::Disk(self.path.clone(), error);
        let bytes = match fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(disk)?,
        };
        match stored::decode(&bytes) {
            Ok(other) if other.cluster != self.cluster => {
                Err(ArbiterError::OtherCluster(self.path.clone(), other.cluster))
            }
            Ok(configuration) if configuration.shard == shard => Ok(Some(configuration)),
            Err(Unreadable::OtherFormat(format)) => {
                Err(ArbiterError::OtherFormat(file.display().to_string(), format))
            }
            Ok(_) | Err(Unreadable::Damaged) => {
                let aside = file.with_extension("damaged");
                tracing::error!("{} is damaged, and is kept as {}", file.display(), aside.display());
                fs::rename(file, aside).map(|()| None).map_err(disk)
            }
        }
    }

    fn report_on(&self, call: &Call) -> Result<Report, ArbiterError> {
        let Handled { configuration, doubt, .. } = self.handle(call)?;
        Ok(Report { configuration, doubt, clocks: Vec::new(), is_full: false, pid: None })
    }
}

/// For `init` and `restore`, before the arbiter's process runs.
impl Arbiter for Folder {
    fn ask(&mut self, request: &ArbiterRequest) -> Result<Report, ArbiterError> {
        self.report_on(&Call::Ask(request.clone()))
    }

    fn offer(&mut self, configuration: &Configuration) -> Result<Report, ArbiterError> {
        self.report_on(&Call::Create(configuration.clone()))
    }
}

impl Drop for Folder {
    /// Closing is not enough: a child that another thread has just forked shares the lock until it runs its program.
    fn drop(&mut self) {
        _ = self.handle.unlock();
    }
}

pub(super) fn wall_clock() -> UnixTime {
    UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use types::{HashKey, Incarnation, ReplicaId, Settings};

    use super::*;

    const CLUSTER: ClusterId = ClusterId(u64::MAX);

    fn open(path: &Path) -> Result<Folder, ArbiterError> {
        Folder::open(path, CLUSTER, Grid::new(2, 2))
    }

    fn stored_in(path: &Path, shard: u16) -> Configuration {
        let mut configuration =
            Configuration::genesis(CLUSTER, ShardId(shard), Settings::default(), HashKey::new([1; 16]));
        configuration.members.insert(ReplicaId(1), Incarnation(u64::MAX - 1));
        open(path).unwrap().create(&configuration).unwrap();
        configuration
    }

    fn found_in(path: &Path) -> Vec<Option<Configuration>> {
        let reports = open(path).unwrap().report_all(Grid::new(2, 2)).unwrap();
        reports.into_iter().map(|report| report.configuration).collect()
    }

    #[test]
    fn a_configuration_outlives_its_process_and_a_half_written_successor() {
        let path = tempfile::tempdir().unwrap();
        let configuration = stored_in(path.path(), 1);
        fs::write(path.path().join("record-1.next"), "clockwork rec").unwrap();
        assert_eq!(found_in(path.path()), [None, Some(configuration)]);
    }

    #[test]
    fn a_damaged_configuration_alone_is_missing_and_is_kept_for_the_operator() {
        let path = tempfile::tempdir().unwrap();
        let intact = stored_in(path.path(), 1);
        let of_another_shard = fs::read(path.path().join("record-1")).unwrap();
        for damage in [b"corruption".to_vec(), of_another_shard] {
            fs::write(path.path().join("record-0"), &damage).unwrap();
            assert_eq!(found_in(path.path()), [None, Some(intact.clone())]);
            assert_eq!(fs::read(path.path().join("record-0.damaged")).unwrap(), damage);
        }
    }

    #[test]
    fn a_copy_of_its_descriptor_does_not_keep_a_closed_folder_locked() {
        let path = tempfile::tempdir().unwrap();
        let _as_after_a_fork = open(path.path()).unwrap().handle.try_clone().unwrap();
        open(path.path()).unwrap();
    }

    #[test]
    fn a_folder_serves_one_cluster_and_one_process() {
        let path = tempfile::tempdir().unwrap();
        stored_in(path.path(), 0);
        let stranger = Folder::open(path.path(), ClusterId(1), Grid::new(2, 2));
        assert!(matches!(stranger, Err(ArbiterError::OtherCluster(..))));
        let _first = open(path.path()).unwrap();
        assert!(matches!(open(path.path()), Err(ArbiterError::InUse(_))));
    }
}
