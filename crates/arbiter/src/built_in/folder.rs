//! The configuration on disk.
//!
//! The file `record` is replaced by renaming a synced file over it, so a crash leaves the old one or the new one,
//! and a wrong checksum always means damage. There is no older copy to fall back on, on purpose: falling back
//! would forget a swap.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use types::{ClusterId, Configuration};

use crate::ArbiterError;
use crate::stored::{self, Unreadable};

const CONFIGURATION: &str = "record";
const NEXT: &str = "record.next";
const DAMAGED: &str = "record.damaged";

/// A locked folder, and the configuration that is durably in it.
pub(crate) struct Folder {
    path: PathBuf,
    /// Holds the lock, and syncs the names of the files.
    handle: File,
    configuration: Option<Configuration>,
}

impl Folder {
    pub(crate) fn open(path: &Path, cluster: ClusterId) -> Result<Self, ArbiterError> {
        let disk = |error| ArbiterError::Disk(path.into(), error);
        fs::create_dir_all(path).map_err(disk)?;
        let handle = File::open(path).map_err(disk)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ArbiterError::InUse(path.into()),
            TryLockError::Error(error) => disk(error),
        })?;
        // The folder may be new, or the last process may have died between its rename and its sync.
        handle.sync_all().and_then(|()| File::open(path.join(".."))?.sync_all()).map_err(disk)?;
        let configuration = match fs::read(path.join(CONFIGURATION)) {
            Ok(bytes) => decode_or_set_aside(path, &bytes)?,
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => return Err(disk(error)),
        };
        match configuration {
            Some(other) if other.cluster != cluster => {
                Err(ArbiterError::OtherCluster(path.into(), other.cluster))
            }
            configuration => Ok(Self { path: path.into(), handle, configuration }),
        }
    }

    pub(crate) fn configuration(&self) -> Option<&Configuration> {
        self.configuration.as_ref()
    }

    /// After an error nobody knows which configuration the disk holds, so the folder must not be used again.
    pub(crate) fn store(&mut self, configuration: Configuration) -> Result<(), ArbiterError> {
        self.replace_file(&stored::encode(&configuration))
            .map_err(|error| ArbiterError::Disk(self.path.clone(), error))?;
        self.configuration = Some(configuration);
        Ok(())
    }

    fn replace_file(&self, text: &str) -> io::Result<()> {
        let next = self.path.join(NEXT);
        // The configuration has the cluster's hash key.
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&next)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(next, self.path.join(CONFIGURATION))?;
        self.handle.sync_all()
    }
}

impl Drop for Folder {
    /// Closing is not enough: a child that another thread has just forked shares the lock until it runs its program.
    fn drop(&mut self) {
        _ = self.handle.unlock();
    }
}

fn decode_or_set_aside(folder: &Path, bytes: &[u8]) -> Result<Option<Configuration>, ArbiterError> {
    let (file, aside) = (folder.join(CONFIGURATION), folder.join(DAMAGED));
    match stored::decode(bytes) {
        Ok(configuration) => Ok(Some(configuration)),
        Err(Unreadable::OtherFormat(format)) => {
            Err(ArbiterError::OtherFormat(file.display().to_string(), format))
        }
        Err(Unreadable::Damaged) => {
            tracing::error!("{} is damaged, and is kept as {DAMAGED}", file.display());
            fs::rename(file, aside).map_err(|error| ArbiterError::Disk(folder.into(), error))?;
            Ok(None)
        }
    }
}

#[cfg(test)]
mod tests {
    use types::{Incarnation, NodeId, Settings};

    use super::*;

    const CLUSTER: ClusterId = ClusterId(u64::MAX);

    fn stored_in(path: &Path) -> Configuration {
        let mut configuration =
            Configuration::genesis(CLUSTER, Settings::default(), types::HashKey::new([1; 16]));
        configuration.members.insert(NodeId(1), Incarnation(u64::MAX - 1));
        Folder::open(path, CLUSTER).unwrap().store(configuration.clone()).unwrap();
        configuration
    }

    #[test]
    fn a_configuration_outlives_its_process_and_a_half_written_successor() {
        let path = tempfile::tempdir().unwrap();
        let configuration = stored_in(path.path());
        fs::write(path.path().join(NEXT), "clockwork rec").unwrap();
        assert_eq!(Folder::open(path.path(), CLUSTER).unwrap().configuration(), Some(&configuration));
    }

    #[test]
    fn a_damaged_configuration_is_missing_and_is_kept_for_the_operator() {
        let path = tempfile::tempdir().unwrap();
        fs::write(path.path().join(CONFIGURATION), "corruption").unwrap();
        assert_eq!(Folder::open(path.path(), CLUSTER).unwrap().configuration(), None);
        assert_eq!(fs::read(path.path().join(DAMAGED)).unwrap(), b"corruption");
    }

    #[test]
    fn a_copy_of_its_descriptor_does_not_keep_a_closed_folder_locked() {
        let path = tempfile::tempdir().unwrap();
        let _as_after_a_fork = Folder::open(path.path(), CLUSTER).unwrap().handle.try_clone().unwrap();
        Folder::open(path.path(), CLUSTER).unwrap();
    }

    #[test]
    fn a_folder_serves_one_cluster_and_one_process() {
        let path = tempfile::tempdir().unwrap();
        stored_in(path.path());
        assert!(matches!(Folder::open(path.path(), ClusterId(1)), Err(ArbiterError::OtherCluster(..))));
        let _first = Folder::open(path.path(), CLUSTER).unwrap();
        assert!(matches!(Folder::open(path.path(), CLUSTER), Err(ArbiterError::InUse(_))));
    }
}
