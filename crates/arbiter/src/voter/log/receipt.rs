//! Rule V9: how a voter that restarts without a reboot proves that its log has not gone back.
//!
//! Each life keeps a digest of its log in a file of the kernel's memory, which outlives the process but not the machine. The next
//! life on that folder is its *heir* if it reads a log with that digest. It first voids the receipt, so a life has one heir at most.
//!
//! Whatever can be copied can be put back beside an old log. So each receipt states the boot and the inode of a new file, its *stamp*,
//! and a copy has others. A machine that is resumed with its memory has the same, so a receipt also expires.
//!
//! Other programs may fill that memory. So a stamp has a length but no pages, and the receipts' *text* is one file that keeps its pages from life to life.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{Digest, Incarnation, UnixTime, tagged};

use crate::timing::{RECEIPT_LIFETIME, wall_clock};

const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "clockwork-voter-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
/// That of a stamp which has not been voided.
const VALID_LENGTH: u64 = 1;
/// Enough for a receipt with 1,800 lives.
pub(super) const HALF_BYTES: usize = 16 << 10;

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
    pub stamp_path: PathBuf,
    pub text_path: PathBuf,
    /// The stamp of the last one that this life has left.
    standing: Option<File>,
    /// Which half of the text has that one. The next goes in the other, so that a kill in between leaves it whole.
    half: u64,
    has_warned: bool,
}

impl Receipts {
    /// The `folder` must be locked. That shows that whoever left a receipt for it has ended.
    pub fn of(folder: &File) -> io::Result<Self> {
        let (device, inode) = inode_of(folder)?;
        // A user cannot remove what another has left, as when the voter was once started by hand as root.
        let user = rustix::process::geteuid().as_raw();
        let stamp_path = Path::new(MEMORY).join(format!("{PREFIX}{device:x}-{inode:x}-{user}"));
        Ok(Self {
            text_path: stamp_path.with_extension("text"),
            stamp_path,
            standing: None,
            half: 0,
            has_warned: false,
        })
    }

    /// A file beside the receipts, for what the voter knows of its clock. Like them it is removed once nobody writes it.
    pub fn clock_note(&self) -> io::Result<File> {
        open_own(&self.stamp_path.with_extension("clock"), OFlags::CREATE)
    }

    /// Uses up the last receipt. Returns the lives of which a log with this `digest` has forgotten nothing.
    pub fn redeem(&self, digest: Digest) -> Vec<Incarnation> {
        let receipt = self.take().ok().flatten();
        _ = remove_expired(&self.text_path);
        receipt.filter(|it| it.digests.contains(&digest)).map_or_else(Vec::new, |it| it.lives)
    }

    fn take(&self) -> io::Result<Option<Receipt>> {
        let stamp = open_own(&self.stamp_path, OFlags::empty())?;
        let is_valid = stamp.metadata()?.len() == VALID_LENGTH;
        stamp.set_len(0)?;
        fs::remove_file(&self.stamp_path)?;
        let mut text = Vec::new();
        open_own(&self.text_path, OFlags::empty())?.read_to_end(&mut text)?;
        let (boot, inode, now) = (boot_id()?, inode_of(&stamp)?, wall_clock());
        let is_in_memory = rustix::fs::fstatfs(&stamp)?.f_type == TMPFS_MAGIC;
        Ok(text.chunks(HALF_BYTES).filter_map(decode_half::<Receipt>).find(|it| {
            let is_fresh = now.0.abs_diff(it.made_at.0) < RECEIPT_LIFETIME.as_nanos() as u64;
            is_valid && is_in_memory && is_fresh && it.boot == boot && it.inode == inode
        }))
    }

    /// Replaces the receipt. A voter can do without a new one, so this fails only if the old one may still be redeemed.
    pub fn leave(&mut self, digests: &[Digest], lives: &[Incarnation]) -> io::Result<()> {
        self.half = 1 - self.half;
        let new = self.make(digests, lives).inspect_err(|error| {
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!(
                    "no receipt was left in {MEMORY}, so a restart of this voter counts as a reboot: {error}"
                );
            }
            // A copy that was written over the old stamp would make it valid again.
            _ = fs::remove_file(&self.stamp_path);
        });
        std::mem::replace(&mut self.standing, new.ok()).map_or(Ok(()), |old| old.set_len(0))
    }

    fn make(&self, digests: &[Digest], lives: &[Incarnation]) -> io::Result<File> {
        let stamp = tempfile::Builder::new().prefix(PREFIX).tempfile_in(MEMORY)?;
        stamp.as_file().set_len(VALID_LENGTH)?;
        let receipt = Receipt {
            boot: boot_id()?,
            inode: inode_of(stamp.as_file())?,
            made_at: wall_clock(),
            digests: digests.into(),
            lives: lives.into(),
        };
        let text = open_own(&self.text_path, OFlags::CREATE)?;
        if text.metadata()?.len() < 2 * HALF_BYTES as u64 {
            text.write_all_at(&vec![0; 2 * HALF_BYTES], 0)?;
        }
        text.write_all_at(&encode_half(&receipt)?, self.half * HALF_BYTES as u64)?;
        Ok(stamp.persist(&self.stamp_path)?)
    }
}

pub(crate) fn encode_half(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let bytes = tagged::encode(value);
    let half = [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat();
    if half.len() <= HALF_BYTES { Ok(half) } else { Err(io::Error::other("it names too many lives")) }
}

pub(crate) fn decode_half<T: DeserializeOwned>(half: &[u8]) -> Option<T> {
    let (length, rest) = half.split_first_chunk()?;
    tagged::decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()
}

pub(crate) fn boot_id() -> io::Result<String> {
    fs::read_to_string(BOOT_ID)
}

/// Any user may make files there.
fn open_own(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let metadata = file.metadata()?;
    let is_own = metadata.is_file() && metadata.uid() == rustix::process::geteuid().as_raw();
    if is_own { Ok(file) } else { Err(io::Error::other("its file is another user's")) }
}

fn inode_of(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|it| (it.dev(), it.ino()))
}

/// A voter that never starts again leaves its last receipt behind. Ages go by the kernel's clock, which all voters here share.
fn remove_expired(kept: &Path) -> io::Result<()> {
    let now = tempfile::tempfile_in(MEMORY)?.metadata()?.modified()?;
    for entry in fs::read_dir(MEMORY)?.flatten() {
        let age = || now.duration_since(entry.metadata().ok()?.modified().ok()?).ok();
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && entry.path() != kept
            && age() > Some(RECEIPT_LIFETIME)
        {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}
