//! Exclusive locks on files that may be on NFS, which grants one only if the file is open for writing (see flock(2)).

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Waits for the lock on an existing file or folder. It lasts until the result is dropped.
pub fn lock(path: &Path) -> io::Result<File> {
    lock_with(path, File::lock, |error| error)
}

/// The same without waiting.
pub fn try_lock(path: &Path) -> Result<File, TryLockError> {
    lock_with(path, File::try_lock, TryLockError::Error)
}

fn lock_with<E>(
    path: &Path,
    take: fn(&File) -> Result<(), E>,
    failed: fn(io::Error) -> E,
) -> Result<File, E> {
    loop {
        let file = open(path).map_err(failed)?;
        take(&file)?;
        // Whoever had the lock before may have put another file in its place.
        if file.metadata().map_err(failed)?.ino() == fs::metadata(path).map_err(failed)?.ino() {
            return Ok(file);
        }
    }
}

/// A file that may only be read can still be [replaced](crate::replace), and a local disk locks it.
fn open(path: &Path) -> io::Result<File> {
    let only_for_reading =
        [ErrorKind::PermissionDenied, ErrorKind::IsADirectory, ErrorKind::ReadOnlyFilesystem];
    match File::options().read(true).write(true).open(path) {
        Err(error) if only_for_reading.contains(&error.kind()) => File::open(path),
        opened => opened,
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{OFlags, fcntl_getfl};

    use super::*;

    #[test]
    fn a_locked_file_is_open_for_writing_and_unchanged() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("file");
        fs::write(path, "text").unwrap();
        let held = lock(path).unwrap();
        assert!(fcntl_getfl(&held).unwrap().contains(OFlags::RDWR));
        assert!(matches!(try_lock(path), Err(TryLockError::WouldBlock)));
        assert_eq!(fs::read(path).unwrap(), b"text");
        assert!(try_lock(folder.path()).is_ok());
    }
}
