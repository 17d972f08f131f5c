//! A data folder on a real file system.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::Errno;

use super::fault::{PathOf, call};
use super::io_priority::IoPriority;
use super::{Access, Activity, Disk, DiskFaults, DiskFile};
use crate::StoreError;
use crate::folder::{FEED, GIVEN_UP, IDENTITY, LOG, MANIFEST, PARTS, SCRATCH};

/// A data folder on a real file system.
#[derive(Debug)]
pub struct FileDisk {
    root: PathBuf,
    /// Held for as long as the disk is. A read-only disk has none.
    lock: Option<File>,
    /// Whether a new file takes all its space at once.
    reserves_space: bool,
    device: Device,
    activity: Activity,
    /// What a read-only view adds to the names of the log and the manifest.
    suffix: String,
}

/// What the folders of one process share, because they are on one disk: a copy into one gives way to the logs of all.
#[derive(Clone, Debug, Default)]
pub struct Device {
    faults: DiskFaults,
    io_priority: Arc<IoPriority>,
}

impl Device {
    /// The handle by which a test makes this disk misbehave.
    pub fn faults(&self) -> DiskFaults {
        self.faults.clone()
    }
}

impl FileDisk {
    /// Whether a store has claimed the folder, and has not been erased since.
    pub fn is_claimed(root: &Path) -> bool {
        [IDENTITY, MANIFEST].iter().any(|name| root.join(name).exists())
    }

    /// Creates the folder if need be, and locks it against other processes.
    pub fn open(root: impl AsRef<Path>) -> Result<Self, StoreError> {
        let root = root.as_ref();
        let folder = root.display().to_string();
        let failed = |action, cause| StoreError::of(action, folder.clone(), cause);
        for directory in [FEED, PARTS, SCRATCH] {
            durable::create_folder(&root.join(directory), 0o700).map_err(|cause| failed("create", cause))?;
        }
        let lock =
            private_file().create(true).open(root.join("lock")).map_err(|cause| failed("lock", cause))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { lock: Some(lock), ..Self::read_only(root) }),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked { folder }),
            Err(TryLockError::Error(cause)) => Err(failed("lock", cause)),
        }
    }

    /// A view of the folder that takes no lock and opens files only for reading. Given the path of a log that was set aside, it
    /// shows the folder as it was then.
    pub(crate) fn read_only(root: &Path) -> Self {
        let suffix = root.file_name().and_then(|name| name.to_str()?.strip_prefix(LOG));
        let (root, suffix) = match suffix.filter(|it| it.starts_with(GIVEN_UP) && root.is_file()) {
            Some(suffix) => (root.with_file_name("."), suffix.to_owned()),
            None => (root.to_owned(), String::new()),
        };
        Self {
            root,
            lock: None,
            reserves_space: true,
            device: Device::default(),
            activity: Activity::default(),
            suffix,
        }
    }

    /// With `false`, new files are sparse. They take space only as they are written, so a full disk is found late.
    #[must_use]
    pub fn reserving_space(self, reserves_space: bool) -> Self {
        Self { reserves_space, ..self }
    }

    /// Says that the folder shares `device` with others.
    #[must_use]
    pub fn on(self, device: Device) -> Self {
        Self { device, ..self }
    }

    /// The handle by which a test makes this disk misbehave.
    pub fn faults(&self) -> DiskFaults {
        self.device.faults()
    }

    /// The handle that shows whether this folder's calls end.
    pub fn activity(&self) -> Activity {
        self.activity.clone()
    }

    fn wrap(&self, name: &str, file: File, access: Access) -> io::Result<OpenFile> {
        if access != Access::Buffered {
            match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
                // This file system has no direct I/O. After a failed sync its cache may show pages that the
                // disk never got, so at least those are dropped.
                Err(Errno::INVAL) => rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?,
                other => other?,
            }
        }
        Ok(OpenFile {
            file,
            is_log: name == LOG && access != Access::Unpaced,
            paces_reads: false.into(),
            is_paced: access != Access::Unpaced,
            faults: self.faults(),
            activity: self.activity(),
            io_priority: Arc::clone(&self.device.io_priority),
        })
    }
}

/// The files hold balances and the hash key, and a folder that the operator has made may be open to everybody.
fn private_file() -> fs::OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options
}

impl Disk for FileDisk {
    type File = OpenFile;

    fn describe(&self, name: &str) -> String {
        self.root.join(name).display().to_string()
    }

    fn allows_threads(&self) -> bool {
        true
    }

    fn create(&self, name: &str, bytes: u64, access: Access) -> io::Result<OpenFile> {
        self.device.faults.before_write()?;
        let path = self.root.join(name);
        let file = call(&self.activity, "disk-create", path.display(), || {
            private_file().create_new(true).open(&path)
        })?;
        let reserve = || rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes);
        match self.reserves_space.then(|| self.activity.count(reserve)) {
            // No space is wanted yet, the file system cannot set it aside, or there is none to set aside.
            None | Some(Err(Errno::OPNOTSUPP | Errno::INVAL)) => file.set_len(bytes)?,
            Some(other) => other?,
        }
        self.wrap(name, file, access)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<OpenFile> {
        let suffix = if [LOG, MANIFEST].contains(&name) { &*self.suffix } else { "" };
        let path = self.root.join(format!("{name}{suffix}"));
        let file =
            self.activity.count(|| File::options().read(true).write(self.lock.is_some()).open(path))?;
        self.wrap(name, file, access)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = self.root.join(to);
        call(&self.activity, "disk-rename", to.display(), || fs::rename(self.root.join(from), &to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.root.join(name);
        call(&self.activity, "disk-remove", path.display(), || fs::remove_file(&path))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in self.activity.count(|| fs::read_dir(self.root.join(directory)))? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = self.activity.count(|| rustix::fs::statvfs(&self.root))?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let path = self.root.join(directory);
        call(&self.activity, "disk-sync", path.display(), || {
            self.device.faults.before_sync()?;
            File::open(&path)?.sync_all()
        })
    }
}

/// An open file of a [`FileDisk`].
#[derive(Debug)]
pub struct OpenFile {
    file: File,
    is_log: bool,
    is_paced: bool,
    paces_reads: std::sync::atomic::AtomicBool,
    activity: Activity,
    faults: DiskFaults,
    io_priority: Arc<IoPriority>,
}

impl DiskFile for OpenFile {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.paces_reads.load(std::sync::atomic::Ordering::Relaxed) {
            self.io_priority.give_way(buffer.len());
        }
        let (path, length) = (PathOf(&self.file), buffer.len());
        let details = format_args!("{path} {offset} {length}");
        call(&self.activity, "disk-read", details, || self.file.read_exact_at(buffer, offset))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.faults.before_write()?;
        if self.is_log {
            self.io_priority.note_log_write(bytes.len());
        } else if self.is_paced {
            // This waits for as long as the sync of any log on the device hangs.
            self.activity.count(|| self.io_priority.give_way(bytes.len()));
        }
        let (path, length) = (PathOf(&self.file), bytes.len());
        let details = format_args!("{path} {offset} {length}");
        let outcome = call(&self.activity, "disk-write", details, || self.file.write_all_at(bytes, offset));
        if self.is_log && outcome.is_err() {
            // No sync follows, and the other folders of the device would wait for it for ever.
            self.io_priority.note_log_sync();
        }
        outcome
    }

    fn sync(&self) -> io::Result<()> {
        let sync = || self.faults.before_sync().and_then(|()| self.file.sync_data());
        let outcome = call(&self.activity, "disk-sync", PathOf(&self.file), sync);
        if self.is_log {
            self.io_priority.note_log_sync();
        }
        outcome
    }

    fn start_writeback(&self) -> io::Result<()> {
        match self.activity.count(|| super::writeback::start(&self.file)) {
            Err(cause) if cause.kind() == io::ErrorKind::Unsupported => self.sync(),
            other => other,
        }
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        if crate::knob!("SCRUB", 1) > 0 {
            rustix::fs::fadvise(&self.file, 0, None, Advice::Random)?;
        }
        self.paces_reads.store(crate::knob!("SCRUB", 1) == 2, std::sync::atomic::Ordering::Relaxed);
        Ok(rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "a real disk waits in real time")]
mod tests {
    use std::thread::{self, JoinHandle};
    use std::time::Duration;

    use super::*;

    /// Two folders on one device. The first has a log, and the second has used up its turn after that log's last sync.
    fn neighbours(root: &Path) -> (FileDisk, FileDisk) {
        let device = Device::default();
        let [witness, recruit] =
            ["a", "b"].map(|it| FileDisk::open(root.join(it)).unwrap().on(device.clone()));
        witness.create(LOG, 1, Access::Buffered).unwrap().sync().unwrap();
        recruit.create("first", 1, Access::Buffered).unwrap().write_at(0, &[0]).unwrap();
        (witness, recruit)
    }

    fn start_writing(disk: &FileDisk) -> JoinHandle<()> {
        let part = disk.create("second", 1, Access::Buffered).unwrap();
        thread::spawn(move || part.write_at(0, &[0]).unwrap())
    }

    fn comes_true(mut holds: impl FnMut() -> bool) -> bool {
        (0..3_000).any(|_| {
            thread::sleep(Duration::from_millis(10));
            holds()
        })
    }

    #[test]
    fn a_write_that_gives_way_to_another_folders_hung_log_is_no_progress() {
        let root = tempfile::tempdir().unwrap();
        let (witness, recruit) = neighbours(root.path());
        let log = witness.open(LOG, Access::Buffered).unwrap();
        log.write_at(0, &[0]).unwrap();
        let writing = start_writing(&recruit);
        assert!(comes_true(|| !recruit.activity().has_moved()));
        log.sync().unwrap();
        writing.join().unwrap();
    }

    #[test]
    fn a_failed_write_of_one_folders_log_holds_up_no_other_folder() {
        let root = tempfile::tempdir().unwrap();
        let (witness, recruit) = neighbours(root.path());
        let unwritable = FileDisk::read_only(&witness.root).on(witness.device.clone());
        unwritable.open(LOG, Access::Buffered).unwrap().write_at(0, &[0]).unwrap_err();
        let writing = start_writing(&recruit);
        assert!(comes_true(|| writing.is_finished()));
    }
}
