//! Makes files and folders that outlive a power cut.
//!
//! Syncing a file saves its contents, but not its name, which belongs to the folder above it. So whoever creates or
//! renames something must also sync that folder before reporting success.

mod folder;

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub use folder::{create_folder, create_folder_in};

/// Writes a file with this `mode` in one step, so that a reader or a crash finds the old contents or the new.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let permissions = Permissions::from_mode(mode);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(folder_of(path))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_name(path)
}

/// Saves the name of a file or folder that has just been created or renamed.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()?;
    tracing::debug!("synced the name of {}", path.display());
    Ok(())
}

/// The folder that has `path`, which may be a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
