//! Rule V9: how a voter that restarts without a reboot proves that its log has not gone back.
//!
//! Each life keeps a digest of its log in a file of the kernel's memory, which outlives the process but not the machine. The next
//! life on that folder is its *heir* if it reads a log with that digest. It first empties the receipt, so a life has one heir at most.
//!
//! Whatever can be copied can be put back beside an old log. So each receipt is a new file that states its own inode and the boot,
//! and a copy has others. A machine that is resumed with its memory has the same, so a receipt also expires.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use types::{Digest, Incarnation, UnixTime, tagged};

use crate::timing::{RECEIPT_LIFETIME, wall_clock};

const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "clockwork-voter-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub boot: String,
    pub inode: (u64, u64),
    pub made_at: UnixTime,
    /// The log has one of these. There are two during a write, for which nothing has been replied yet.
    pub digests: Vec<Digest>,
    /// The life that made it, after its own forebears.
    pub lives: Vec<Incarnation>,
}

/// The place of one folder's receipts.
pub(super) struct Receipts {
    pub path: PathBuf,
    /// The last one that this life has left.
    standing: Option<File>,
}

impl Receipts {
    /// The `folder` must be locked. That shows that whoever left a receipt for it has ended.
    pub fn of(folder: &File) -> io::Result<Self> {
        let (device, inode) = inode_of(folder)?;
        Ok(Self { path: Path::new(MEMORY).join(format!("{PREFIX}{device:x}-{inode:x}")), standing: None })
    }

    /// Uses up the last receipt. Returns the lives of which a log with this `digest` has forgotten nothing.
    pub fn redeem(&self, digest: Digest) -> Vec<Incarnation> {
        let receipt = self.take().ok().flatten();
        _ = remove_expired();
        receipt.filter(|it| it.digests.contains(&digest)).map_or_else(Vec::new, |it| it.lives)
    }

    fn take(&self) -> io::Result<Option<Receipt>> {
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(&self.path, flags, Mode::empty())?);
        // Any user may make files there.
        let metadata = file.metadata()?;
        if !metadata.is_file() || metadata.uid() != rustix::process::geteuid().as_raw() {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        file.set_len(0)?;
        let (boot, inode, now) = (fs::read_to_string(BOOT_ID)?, inode_of(&file)?, wall_clock());
        let is_in_memory = rustix::fs::fstatfs(&file)?.f_type == TMPFS_MAGIC;
        Ok(tagged::decode(&bytes).ok().filter(|it: &Receipt| {
            let is_fresh = now.0.abs_diff(it.made_at.0) < RECEIPT_LIFETIME.as_nanos() as u64;
            is_in_memory && is_fresh && it.boot == boot && it.inode == inode
        }))
    }

    /// Replaces the receipt. A voter can do without a new one, so this fails only if the old one may still be redeemed.
    pub fn leave(&mut self, digests: &[Digest], lives: &[Incarnation]) -> io::Result<()> {
        let new =
            self.make(digests, lives).inspect_err(|error| tracing::debug!("no receipt was left: {error}"));
        std::mem::replace(&mut self.standing, new.ok()).map_or(Ok(()), |old| old.set_len(0))
    }

    fn make(&self, digests: &[Digest], lives: &[Incarnation]) -> io::Result<File> {
        let mut file = tempfile::Builder::new().prefix(PREFIX).tempfile_in(MEMORY)?;
        let receipt = Receipt {
            boot: fs::read_to_string(BOOT_ID)?,
            inode: inode_of(file.as_file())?,
            made_at: wall_clock(),
            digests: digests.into(),
            lives: lives.into(),
        };
        file.write_all(&tagged::encode(&receipt))?;
        Ok(file.persist(&self.path)?)
    }
}

fn inode_of(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|it| (it.dev(), it.ino()))
}

/// A voter that never starts again leaves its last receipt behind. Ages go by the kernel's clock, which all voters here share.
fn remove_expired() -> io::Result<()> {
    let now = tempfile::tempfile_in(MEMORY)?.metadata()?.modified()?;
    for entry in fs::read_dir(MEMORY)?.flatten() {
        let age = || now.duration_since(entry.metadata().ok()?.modified().ok()?).ok();
        if entry.file_name().to_string_lossy().starts_with(PREFIX) && age() > Some(RECEIPT_LIFETIME) {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}
