//! Small files that are written whole, while other processes, and other users, read them.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, CWD, StatxAttributes, StatxFlags, XattrFlags, fremovexattr, fsetxattr, getxattr, rmdir, statx,
    syncfs,
};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use crate::{folder_of, sync_name};

/// Where `setfacl` keeps the readers that a mode cannot name.
const ACCESS_LIST: &str = "system.posix_acl_access";
const LONGEST_ATTRIBUTE: usize = 64 << 10;
const READABLE_BY_ALL: u32 = 0o444;

/// Writes a file in one step, so that a reader or a crash finds the old contents or the new.
///
/// Only the contents change. The file keeps its owner, mode and access list, and a symbolic link goes on leading to it, so whoever
/// read it before can read it afterwards. `mode` is for a file that does not exist yet.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = &behind_links(path)?;
    fill(successor_of(path, mode)?, contents)?.persist(path)?;
    sync_name(path)
}

/// Fails if this user could not [`replace`] the file, which need not exist. It changes nothing.
pub fn expect_replaceable(path: &Path) -> io::Result<()> {
    let path = &behind_links(path)?;
    let contents = if path.try_exists()? { fs::read(path)? } else { Vec::new() };
    fill(successor_of(path, 0o600)?, &contents)?;
    // The kernel judges the right to take a name away, as a rename does, before it sees that this is no folder.
    if let Err(error @ Errno::PERM) = rmdir(path) {
        return Err(error.into());
    }
    let attributes = statx(CWD, path, AtFlags::empty(), StatxFlags::empty()).map(|it| it.stx_attributes);
    if attributes.is_ok_and(|it| it.contains(StatxAttributes::MOUNT_ROOT)) {
        return Err(io::Error::new(ErrorKind::ResourceBusy, "it is mounted by itself; mount its folder"));
    }
    Ok(())
}

fn successor_of(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    match fs::metadata(path) {
        Ok(old) => {
            let file = temporary_beside(path, 0o600)?;
            copy_access(path, &old, file.as_file())?;
            Ok(file)
        }
        Err(error) if error.kind() == ErrorKind::NotFound => temporary_beside(path, mode),
        Err(error) => Err(error),
    }
}

/// Writes a new file with this `mode` in one step, so that a crash leaves all of it or nothing. It never replaces one.
pub fn create(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    fill(temporary_beside(path, mode)?, contents)?.persist_noclobber(path)?;
    sync_name(path)
}

/// Reads a file, and returns only once no power cut can take back what was read.
///
/// A file shows before it is saved, and its writer may die in between, or be a `cp`, which saves nothing. So a reader that will do
/// something lasting because of the contents must save them itself.
pub fn read(path: &Path) -> io::Result<String> {
    let (mut file, mut text) = (File::open(path)?, String::new());
    file.read_to_string(&mut text)?;
    let save = || {
        file.sync_all()?;
        match sync_name(&behind_links(path)?) {
            // A user may be allowed into a folder, and not to open it.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(syncfs(&file)?),
            synced => synced,
        }
    };
    // A pipe, a read-only medium or a secret store has nothing that waits to be written.
    let has_no_syncs = [ErrorKind::InvalidInput, ErrorKind::ReadOnlyFilesystem, ErrorKind::Unsupported];
    match save() {
        Err(error) if !has_no_syncs.contains(&error.kind()) => Err(error),
        _ => Ok(text),
    }
}

/// The file that `path` leads to, which need not exist.
fn behind_links(path: &Path) -> io::Result<PathBuf> {
    let Ok(target) = fs::read_link(path) else { return Ok(path.into()) };
    // This fails if the links form a loop.
    path.try_exists()?;
    behind_links(&folder_of(path).join(target))
}

fn temporary_beside(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder_of(path))
}

fn fill(mut file: NamedTempFile, contents: &[u8]) -> io::Result<NamedTempFile> {
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Only root can give a file away. Another user may take over one that everybody can read, as that shuts nobody out.
fn copy_access(path: &Path, old: &Metadata, new: &File) -> io::Result<()> {
    let made = new.metadata()?;
    let group = (made.gid() != old.gid()).then(|| fchown(new, None, Some(old.gid())));
    let owner = (made.uid() != old.uid()).then(|| fchown(new, Some(old.uid()), None));
    if let Some(error) = group.into_iter().chain(owner).find_map(Result::err)
        && old.mode() & READABLE_BY_ALL != READABLE_BY_ALL
    {
        let why = format!("it would lose its owner or its group ({error}); run this as root");
        return Err(io::Error::new(error.kind(), why));
    }
    let mut list = vec![0; LONGEST_ATTRIBUTE];
    match getxattr(path, ACCESS_LIST, &mut list[..]) {
        Ok(length) => fsetxattr(new, ACCESS_LIST, &list[..length], XattrFlags::empty())?,
        // The folder may have given the new file one.
        Err(Errno::NODATA | Errno::NOTSUP) => _ = fremovexattr(new, ACCESS_LIST),
        Err(error) => return Err(error.into()),
    }
    if new.metadata()?.mode() == old.mode() { Ok(()) } else { new.set_permissions(old.permissions()) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{chown, symlink};

    use super::*;

    #[test]
    fn a_replaced_file_keeps_its_owner_and_its_mode() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("file");
        let access = || fs::metadata(path).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        for mode in [0o664, 0o400] {
            replace(path, b"old", 0o600).unwrap();
            fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
            // For any user but root, the owner stays the same throughout.
            _ = chown(path, Some(65_534), Some(65_533));
            let before = access();
            replace(path, b"new", 0o600).unwrap();
            assert_eq!((access(), read(path).unwrap()), (before, "new".into()));
        }
    }

    #[test]
    fn a_link_goes_on_leading_to_the_replaced_file() {
        let folder = tempfile::tempdir().unwrap();
        let [link, file, circle] = ["link", "file", "circle"].map(|name| folder.path().join(name));
        symlink("file", &link).unwrap();
        for text in ["first", "second"] {
            replace(&link, text.as_bytes(), 0o600).unwrap();
            assert!(link.is_symlink() && read(&file).unwrap() == text);
        }
        symlink("circle", &circle).unwrap();
        assert!(replace(&circle, b"", 0o600).is_err());
    }

    #[test]
    fn creating_never_replaces() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("file");
        create(path, b"first", 0o600).unwrap();
        assert_eq!(create(path, b"second", 0o600).unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!((read(path).unwrap(), fs::read_dir(&folder).unwrap().count()), ("first".into(), 1));
    }

    #[test]
    fn a_pipe_can_be_read() {
        use std::os::fd::AsRawFd;
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"secret").unwrap();
        drop(writer);
        assert_eq!(read(Path::new(&format!("/dev/fd/{}", reader.as_raw_fd()))).unwrap(), "secret");
    }
}
