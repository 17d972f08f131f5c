//! A folder that only its owner can write.
//!
//! Only the owner can read what is made in it, unless the operator has given the folder readers: by a mode such as 750, which opens it
//! to its group and to nobody else, or by a default access list. The usual 755 shows no such wish.
//!
//! Somebody else may be able to write it, and so to choose the names in a manifest, or to plant links. Neither may lead to another file
//! of this host. So a name is followed one folder at a time, never upward and never through a link.

use std::collections::HashSet;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{
    Advice, AtFlags, CWD, Mode, OFlags, RenameFlags, fadvise, getxattr, linkat, openat, renameat,
    renameat_with, unlinkat,
};
use rustix::io::Errno;
use tempfile::{Builder, NamedTempFile};

use crate::calls::{SMALL_STEP, begin_step};
use crate::{Creation, Tail, TooLong, Version};

/// How the name of a file begins until it is whole.
const UNFINISHED: &str = ".unfinished-";
/// An unfinished file that has not grown for this long was left by a writer that was killed.
const ABANDONED_AFTER: Duration = Duration::from_secs(3_600);
/// One sync of a whole large file would delay the log of a node that shares the disk.
const SYNC_EVERY_BYTES: usize = 4 << 20;
/// A long read goes in steps of this size, so that it can be told from one that hangs.
const READ_BYTES: usize = 1 << 20;
/// So many files of each folder are tried, to tell a bad sector from a disk that has failed.
const WITNESSES: usize = 4;
/// The mode of a folder.
const PRIVATE: u32 = 0o700;
/// The parts of a mode that let the group read a file, and list and enter a folder. With an access list they bound all that it names.
const GROUP_READS: u32 = 0o040;
const GROUP_ENTERS: u32 = 0o050;
const OTHERS: u32 = 0o007;
const DEFAULT_ACCESS_LIST: &str = "system.posix_acl_default";
/// Opens for reading. It follows no link, and waits for no named pipe.
const WITHIN: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

#[derive(Clone, Debug)]
pub struct Folder {
    pub path: PathBuf,
    /// The device and inode of the folder that a writer began in.
    pinned: Arc<Mutex<Option<(u64, u64)>>>,
    /// The same of each folder within it whose name this process has synced.
    synced: Arc<Mutex<HashSet<(u64, u64)>>>,
}

impl Folder {
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), pinned: Arc::default(), synced: Arc::default() }
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        // A new volume has the first, and a writer that is killed in its very first file leaves the second.
        let is_nothing = |name: &str| name == "lost+found" || name.starts_with(UNFINISHED);
        let is_nothing = |entry: io::Result<fs::DirEntry>| {
            entry.is_ok_and(|it| is_nothing(&it.file_name().to_string_lossy()))
        };
        Ok(if_found(fs::read_dir(&self.path))?.is_none_or(|mut entries| entries.all(is_nothing)))
    }

    pub fn begin_writing(&self) -> io::Result<()> {
        durable::create_folder(&self.path, PRIVATE)?;
        self.pinned.lock().unwrap().get_or_insert(identity(&self.path.metadata()?));
        for entry in fs::read_dir(&self.path)? {
            begin_step(SMALL_STEP);
            let entry = entry?;
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if entry.file_name().to_string_lossy().starts_with(UNFINISHED) && age() > Some(ABANDONED_AFTER) {
                if_found(fs::remove_file(entry.path()))?;
            }
        }
        Ok(())
    }

    pub fn has_moved(&self) -> io::Result<bool> {
        let Some(pinned) = *self.pinned.lock().unwrap() else { return Ok(false) };
        Ok(if_found(self.path.metadata())?.as_ref().map(identity) != Some(pinned))
    }

    pub fn settle(&self) -> io::Result<()> {
        self.synced.lock().unwrap().clear();
        *self.pinned.lock().unwrap() = Some(identity(&self.path.metadata()?));
        Ok(())
    }

    /// Whether the disk gives the beginning of some other file, in the folder of `name` or above it. It asks past the page cache.
    pub fn reads_other_than(&self, name: &str) -> bool {
        let folders = Path::new(name).ancestors().skip(1);
        let others = folders.flat_map(|folder| {
            let entries = fs::read_dir(self.path.join(folder)).into_iter().flatten().flatten();
            let files = entries.filter(|it| it.file_type().is_ok_and(|it| it.is_file()));
            files.take(WITNESSES).map(move |it| folder.join(it.file_name()))
        });
        others.filter(|other| other != Path::new(name)).any(|other| {
            self.open(&other.to_string_lossy()).is_ok_and(|file| {
                _ = fadvise(&file, 0, None, Advice::DontNeed);
                file.read_exact_at(&mut [0], 0).is_ok()
            })
        })
    }

    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (folder, leaf) = self.make_way_to(name)?;
        let mut file = self.write_unfinished(bytes)?;
        renameat(CWD, file.path(), &folder, leaf)?;
        file.disable_cleanup(true);
        folder.sync_all()
    }

    /// The file server makes a link, or refuses it, for all hosts at once. A lock on a folder would bind only this host.
    pub fn create(&self, name: &str, bytes: &[u8]) -> io::Result<Creation> {
        let (folder, leaf) = self.make_way_to(name)?;
        let file = self.write_unfinished(bytes)?;
        let named = match linkat(CWD, file.path(), &folder, leaf, AtFlags::empty()) {
            // The file system has no links, as on many removable disks.
            Err(Errno::PERM | Errno::NOTSUP | Errno::NOSYS) => {
                renameat_with(CWD, file.path(), &folder, leaf, RenameFlags::NOREPLACE)
            }
            linked => linked,
        };
        if named != Err(Errno::EXIST) {
            named?;
        }
        folder.sync_all()?;
        Ok(match self.read_within(name, bytes.len() as u64)? {
            Some(Ok(found)) if found == bytes => Creation::Made,
            _ => Creation::Taken,
        })
    }

    fn write_unfinished(&self, bytes: &[u8]) -> io::Result<NamedTempFile> {
        let mut file = Builder::new().prefix(UNFINISHED).tempfile_in(&self.path)?;
        self.hand_to_owner(file.as_file())?;
        for piece in bytes.chunks(SYNC_EVERY_BYTES) {
            begin_step(piece.len() as u64);
            file.write_all(piece)?;
            file.as_file().sync_data()?;
        }
        Ok(file)
    }

    /// Opens a folder that will outlive a power cut, after making it if need be.
    fn enter_durably(&self, above: &File, name: &str) -> io::Result<File> {
        if let Some(found) = if_found(open_in(above, name))?
            && self.synced.lock().unwrap().contains(&identity(&found.metadata()?))
        {
            return Ok(found);
        }
        durable::create_folder_in(above, name.as_ref(), PRIVATE)?;
        let folder = File::from(openat(above, name, WITHIN | OFlags::DIRECTORY, Mode::empty())?);
        self.hand_to_owner(&folder)?;
        self.synced.lock().unwrap().insert(identity(&folder.metadata()?));
        Ok(folder)
    }

    /// Gives it the owner and the readers of the whole folder. What root had made for itself would lock that owner's writer out.
    fn hand_to_owner(&self, created: &File) -> io::Result<()> {
        let owner = self.path.metadata()?;
        // Only root may, and only root gets into another's private folder.
        _ = fchown(created, Some(owner.uid()), Some(owner.gid()));
        let own = created.metadata()?;
        let is_for_group = owner.mode() & (GROUP_ENTERS | OTHERS) == GROUP_ENTERS && own.gid() == owner.gid();
        if is_for_group || getxattr(&self.path, DEFAULT_ACCESS_LIST, &mut [0_u8; 0][..]).is_ok() {
            let readers = if own.is_dir() { GROUP_ENTERS } else { GROUP_READS };
            // Some file systems have no modes.
            _ = created.set_permissions(Permissions::from_mode(own.mode() | readers));
        }
        Ok(())
    }

    pub fn read_within(&self, name: &str, most: u64) -> io::Result<Option<Result<Bytes, TooLong>>> {
        let Some(file) = if_found(self.open(name))? else { return Ok(None) };
        let length = file.metadata()?.len();
        Ok(Some(if length > most { Err(TooLong) } else { Ok(read(&file, 0..length)?) }))
    }

    pub fn read_tail(&self, name: &str, length: Option<u64>) -> io::Result<Option<Tail>> {
        let Some(file) = if_found(self.open(name))? else { return Ok(None) };
        let metadata = file.metadata()?;
        let start = length.map_or(0, |length| metadata.len().saturating_sub(length));
        Ok(Some(Tail { bytes: read(&file, start..metadata.len())?, version: version(&metadata) }))
    }

    pub fn read_ranges(
        &self,
        name: &str,
        expected: &Version,
        ranges: &[Range<u64>],
    ) -> io::Result<Option<Vec<Bytes>>> {
        let Some(file) = if_found(self.open(name))? else { return Ok(None) };
        let metadata = file.metadata()?;
        if version(&metadata) != *expected {
            return Ok(None);
        }
        if ranges.iter().any(|range| range.start > range.end || range.end > metadata.len()) {
            return Err(io::Error::other(format!("{name} points beyond its own end")));
        }
        ranges.iter().map(|range| read(&file, range.clone()).map(Some)).collect()
    }

    pub fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        if_found(self.open(prefix))?;
        for entry in if_found(fs::read_dir(self.path.join(prefix)))?.into_iter().flatten() {
            begin_step(SMALL_STEP);
            let entry = entry?;
            let name = format!("{prefix}/{}", entry.file_name().to_string_lossy());
            if entry.file_type()?.is_dir() { names.extend(self.list(&name)?) } else { names.push(name) }
        }
        Ok(names)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        let remove = |(folder, leaf): (File, &str)| {
            unlinkat(&folder, leaf, AtFlags::empty())?;
            folder.sync_all()
        };
        if_found(self.locate(name).and_then(remove)).map(drop)
    }

    pub fn remove_empty_folder(&self, name: &str) -> io::Result<()> {
        let remove = |(above, leaf): (File, &str)| {
            let known_as = identity(&open_in(&above, leaf)?.metadata()?);
            match unlinkat(&above, leaf, AtFlags::REMOVEDIR) {
                Err(Errno::NOTEMPTY | Errno::EXIST) => return Ok(()),
                removed => removed?,
            }
            self.synced.lock().unwrap().remove(&known_as);
            Ok(())
        };
        if_found(self.locate(name).and_then(remove)).map(drop)
    }

    fn open(&self, name: &str) -> io::Result<File> {
        self.locate(name).and_then(|(folder, leaf)| open_in(&folder, leaf))
    }

    /// The folder that has `name`, and the last part of that.
    fn locate<'a>(&self, name: &'a str) -> io::Result<(File, &'a str)> {
        self.descend(name, open_in)
    }

    /// The same, after making the folders that are missing.
    fn make_way_to<'a>(&self, name: &'a str) -> io::Result<(File, &'a str)> {
        if self.pinned.lock().unwrap().is_none() {
            durable::create_folder(&self.path, PRIVATE)?;
        }
        // What it wrote before is elsewhere by now, so neither part would be whole.
        if self.has_moved()? {
            return Err(io::Error::other("it was moved, removed or unmounted while it was being written"));
        }
        self.descend(name, |folder, part| self.enter_durably(folder, part))
    }

    fn descend<'a>(
        &self,
        name: &'a str,
        enter: impl Fn(&File, &str) -> io::Result<File>,
    ) -> io::Result<(File, &'a str)> {
        if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
            return Err(io::Error::other(format!("{name:?} is no name of a file within it")));
        }
        let mut parts = name.split('/');
        let leaf = parts.next_back().expect("a text has a last part");
        Ok((parts.try_fold(File::open(&self.path)?, |folder, part| enter(&folder, part))?, leaf))
    }
}

/// Whether a read has failed in the disk, or at a checksum of its file system.
pub fn is_of_the_medium(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

fn open_in(folder: &File, name: &str) -> io::Result<File> {
    match openat(folder, name, WITHIN, Mode::empty()) {
        Err(Errno::LOOP) => {
            Err(io::Error::other(format!("{name} is a symbolic link; put what it stands for in its place")))
        }
        opened => Ok(opened?.into()),
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    for (piece, offset) in bytes.chunks_mut(READ_BYTES).zip(range.step_by(READ_BYTES)) {
        begin_step(SMALL_STEP.max(piece.len() as u64));
        file.read_exact_at(piece, offset)?;
    }
    Ok(bytes.into())
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

fn version(file: &Metadata) -> Version {
    Version(format!("{}-{}-{}.{}", file.ino(), file.len(), file.mtime(), file.mtime_nsec()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::lchown;

    use super::*;

    #[test]
    fn the_folders_that_root_makes_in_anothers_place_are_that_owners() {
        let place = tempfile::tempdir().unwrap();
        // Without root it stays ours.
        _ = lchown(place.path(), Some(4_321), None);
        Folder::at(place.path()).write("one/two/file", b"text").unwrap();
        let owner_of = |name| place.path().join(name).metadata().unwrap().uid();
        assert_eq!(["one", "one/two", "one/two/file"].map(owner_of), [owner_of(""); 3]);
    }

    #[test]
    fn the_group_can_read_and_not_write_only_if_the_folder_was_opened_to_it_alone() {
        for (mode, expected) in [(0o750, [0o750, 0o640]), (0o770, [0o750, 0o640]), (0o755, [0o700, 0o600])] {
            let place = tempfile::tempdir().unwrap();
            fs::set_permissions(&place, Permissions::from_mode(mode)).unwrap();
            Folder::at(place.path()).write("one/file", b"text").unwrap();
            let mode_of = |name| place.path().join(name).metadata().unwrap().mode() & 0o777;
            assert_eq!(["one", "one/file"].map(mode_of), expected, "{mode:o}");
        }
    }

    #[test]
    fn a_writer_does_not_go_on_in_another_folder_than_the_one_that_it_began_in() {
        let above = tempfile::tempdir().unwrap();
        let folder = Folder::at(above.path().join("mounted"));
        folder.begin_writing().unwrap();
        folder.write("first", b"text").unwrap();
        fs::rename(&folder.path, above.path().join("away")).unwrap();
        assert!(folder.write("second", b"text").is_err() && !folder.path.exists());
        fs::create_dir(&folder.path).unwrap();
        assert!(folder.write("second", b"text").is_err() && folder.is_empty().unwrap());
    }

    #[test]
    fn of_many_writers_that_create_one_name_exactly_one_makes_it_and_may_say_so_again() {
        let place = tempfile::tempdir().unwrap();
        let create = |writer: u8| Folder::at(place.path()).create("one/file", &[writer]).unwrap();
        let first: Vec<_> = std::thread::scope(|scope| {
            let writers: Vec<_> = (0..8).map(|writer| scope.spawn(move || create(writer))).collect();
            writers.into_iter().map(|writer| writer.join().unwrap()).collect()
        });
        let winner = fs::read(place.path().join("one/file")).unwrap()[0];
        let expected = (0..8).map(|writer| if writer == winner { Creation::Made } else { Creation::Taken });
        assert_eq!(first, Vec::from_iter(expected));
        assert_eq!(Vec::from_iter((0..8).map(create)), first);
        assert_eq!(fs::read_dir(place.path()).unwrap().count(), 1, "no unfinished file stays");
    }

    #[test]
    fn a_new_writer_removes_what_a_killed_one_left_but_not_what_another_is_writing() {
        let place = tempfile::tempdir().unwrap();
        let folder = Folder::at(place.path());
        let [left, growing] = [(); 2].map(|()| folder.write_unfinished(b"text").unwrap());
        left.as_file().set_modified(std::time::SystemTime::now() - 2 * ABANDONED_AFTER).unwrap();
        folder.begin_writing().unwrap();
        assert_eq!([left.path().exists(), growing.path().exists()], [false, true]);
    }

    #[test]
    fn a_folder_that_a_killed_writer_has_made_is_synced_before_it_is_used() {
        let place = tempfile::tempdir().unwrap();
        fs::create_dir_all(place.path().join("one/two")).unwrap();
        let folder = Folder::at(place.path());
        folder.write("one/two/file", b"text").unwrap();
        let made = ["one", "one/two"].map(|name| identity(&place.path().join(name).metadata().unwrap()));
        assert_eq!(*folder.synced.lock().unwrap(), made.into());
    }

    #[test]
    fn a_new_volume_is_empty() {
        let place = tempfile::tempdir().unwrap();
        fs::create_dir(place.path().join("lost+found")).unwrap();
        assert!(Folder::at(place.path()).is_empty().unwrap());
    }
}
