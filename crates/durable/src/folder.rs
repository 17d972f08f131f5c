//! Making folders.
//!
//! A folder that exists need not be durable, as whoever made it may have been killed before the sync, or seen that fail. So its name
//! is synced whether it is new or not.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::fs::{Mode, mkdirat};
use rustix::io::Errno;

/// Sees to it that there is a folder at `path`, durably. It and any that are missing above it get this `mode`.
///
/// Each is synced before the next is made, so only the innermost of those that exist can have been left unsynced.
pub fn create_folder(path: &Path, mode: u32) -> io::Result<()> {
    let (above, existed) = (crate::folder_of(path), path.is_dir());
    if !existed && above != path {
        create_folder(above, mode)?;
    }
    let Some(name) = path.file_name() else { return Ok(()) };
    match File::open(above).and_then(|above| create_folder_in(&above, name.as_ref(), mode)) {
        Err(error) if existed && is_closed_to_us(&error) => return Ok(()),
        created => created?,
    }
    tracing::debug!("synced the name of {}", path.display());
    if path.is_dir() { Ok(()) } else { Err(Errno::EXIST.into()) }
}

/// Makes the folder `name` in the open folder `above`, unless something has that name, and syncs the name.
pub fn create_folder_in(above: &File, name: &Path, mode: u32) -> io::Result<()> {
    match mkdirat(above, name, Mode::from_raw_mode(mode)) {
        Ok(()) | Err(Errno::EXIST) => above.sync_all(),
        Err(error) => Err(error.into()),
    }
}

/// Whether `error` tells of a folder in which we cannot have made anything, such as the one above a mount point.
fn is_closed_to_us(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput
    )
}
