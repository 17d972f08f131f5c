//! Makes files and folders that outlive a power cut.
//!
//! Syncing a file saves its contents, but not its name, which belongs to the folder above it. So whoever creates or
//! renames something must also sync that folder before reporting success.

mod files;
mod folder;
mod lock;

use std::fs::File;
use std::io;
use std::path::Path;

pub use files::{create, expect_replaceable, read, replace};
pub use folder::{create_folder, create_folder_in};
pub use lock::{lock, try_lock};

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
