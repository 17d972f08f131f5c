//! A voter's log: two files that take turns.
//!
//! Changes are appended to one file until it is full. Then a snapshot begins a new turn in the other, and so does every start.
//! Both files are filled with zeros beforehand. So a sync writes no metadata, and a disk that fills up later does not matter.

mod frames;
mod migration;
mod reading;
mod receipt;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

pub use frames::{Contents, FORMAT, Snapshot, decode, encode};
pub use migration::{migrate, stored_version};
use receipt::Receipts;
pub(crate) use receipt::{boot_id, decode_half, encode_half};
use register::{Chain, ChainState, DiskId, Life, VoterId, forebears};
use types::{ClusterId, Digest, Incarnation, Version, Versions, tagged};

use crate::ArbiterError;

const FILES: [&str; 2] = ["log-0", "log-1"];

/// Each file has this much, and some more for each shard.
const LEAST_BYTES: u64 = 512 << 10;
const BYTES_PER_SHARD: u64 = 32 << 10;
/// A file grows if it cannot hold so many snapshots, so that most writes are appends.
const SNAPSHOTS_PER_FILE: u64 = 3;

/// A locked folder, and what is durably in it.
pub(crate) struct Log {
    _lock: Lock,
    files: [File; 2],
    cluster: ClusterId,
    voter: VoterId,
    disk: DiskId,
    states: BTreeMap<Chain, ChainState>,
    /// Of the disk's ID and the states, in any order.
    digest: Digest,
    receipts: Receipts,
    /// This life's forebears, and then itself.
    lives: Vec<Incarnation>,
    turn: u64,
    /// Where the next frame goes, and where that file ends.
    file: usize,
    offset: u64,
    capacity: u64,
}

impl Log {
    /// Begins a new life. A log that is missing or damaged begins empty, as another disk.
    pub fn open(
        folder: &Path,
        cluster: ClusterId,
        voter: VoterId,
        shards: u64,
    ) -> Result<Self, ArbiterError> {
        Self::open_any_of(Versions::CURRENT, folder, cluster, voter, shards)
    }

    fn open_any_of(
        versions: Versions,
        folder: &Path,
        cluster: ClusterId,
        voter: VoterId,
        shards: u64,
    ) -> Result<Self, ArbiterError> {
        let failed = |error| ArbiterError::Disk(folder.into(), error);
        let (lock, paths) = (Lock::take(folder)?, FILES.map(|name| folder.join(name)));
        let files = reading::read_both(&paths, reading::read_from_disk).map_err(failed)?;
        let (has_bad_sector, bytes) = (files.contains(&None), files.map(Option::unwrap_or_default));
        let (file, turn, disk, states) = match decode([&bytes[0], &bytes[1]]) {
            Contents::Intact { snapshot, .. } if snapshot.cluster != cluster => {
                return Err(ArbiterError::OtherCluster(folder.into(), snapshot.cluster));
            }
            Contents::Intact { snapshot, .. } if snapshot.voter != voter => {
                return Err(ArbiterError::OtherVoter(folder.into(), snapshot.voter));
            }
            Contents::OtherFormat(format) => return Err(ArbiterError::OtherFormat(folder.into(), format)),
            // Without its other file, nothing shows whether that had a later turn.
            Contents::Intact { file, turn, snapshot } if bytes.iter().all(|it| !it.is_empty()) => {
                (file, turn, snapshot.disk, snapshot.states)
            }
            _ => {
                if has_bad_sector || bytes.iter().flatten().any(|&byte| byte != 0) {
                    set_aside(folder, &paths).map_err(failed)?;
                }
                (1, 0, DiskId(rand::random()), Vec::new())
            }
        };
        version_in(&states).map_or(Ok(()), |it| versions.expect(it))?;
        let capacity = LEAST_BYTES + shards * BYTES_PER_SHARD;
        let files =
            [create(&paths[0], capacity).map_err(failed)?, create(&paths[1], capacity).map_err(failed)?];
        // The last turn must be durable before the other file is overwritten. If its sync failed, the kernel takes those pages for
        // clean, and only writing them again gets them to the disk.
        if turn > 0 {
            files[file].write_all_at(&bytes[file], 0).map_err(failed)?;
        }
        let synced = files.iter().try_for_each(File::sync_all).and_then(|()| durable::sync_name(&paths[0]));
        let states: BTreeMap<_, _> = states.into_iter().map(|state| (state.chain, state)).collect();
        let digest = states.values().fold(Digest(disk.0), toggled);
        let mut receipts = Receipts::of(&lock.0).map_err(failed)?;
        let mut lives = forebears(&receipts.redeem(digest), states.values());
        lives.push(Incarnation(rand::random()));
        receipts.leave(&[digest], &lives).map_err(failed)?;
        let mut log = Self {
            _lock: lock,
            files,
            cluster,
            voter,
            disk,
            states,
            digest,
            receipts,
            lives,
            turn,
            file,
            offset: 0,
            capacity,
        };
        synced.and_then(|()| log.begin_turn()).map_err(failed)?;
        Ok(log)
    }

    pub fn life(&self) -> Life {
        Life { incarnation: self.lives[self.lives.len() - 1], disk: self.disk }
    }

    /// The earlier lives of which it has forgotten nothing (Rule V9).
    pub fn forebears(&self) -> &[Incarnation] {
        &self.lives[..self.lives.len() - 1]
    }

    pub fn clock_note(&self) -> io::Result<File> {
        self.receipts.clock_note()
    }

    pub fn states(&self) -> impl Iterator<Item = &ChainState> {
        self.states.values()
    }

    /// Makes `changes` durable. After an error the log must not be used again.
    pub fn append(&mut self, changes: Vec<ChainState>) -> io::Result<()> {
        let frame = encode(self.turn, &changes);
        let before = self.digest;
        for state in changes {
            let with_new = toggled(self.digest, &state);
            self.digest = self.states.insert(state.chain, state).iter().fold(with_new, toggled);
        }
        self.receipts.leave(&[before, self.digest], &self.lives)?;
        if self.offset + frame.len() as u64 > self.capacity {
            self.begin_turn()
        } else {
            self.write(&frame)
        }?;
        self.receipts.leave(&[self.digest], &self.lives)
    }

    fn begin_turn(&mut self) -> io::Result<()> {
        (self.turn, self.file, self.offset) = (self.turn + 1, 1 - self.file, 0);
        let (Self { cluster, voter, disk, .. }, states) = (&*self, self.states().cloned().collect());
        let snapshot = Snapshot { format: FORMAT, cluster: *cluster, voter: *voter, disk: *disk, states };
        let frame = encode(self.turn, &snapshot);
        // On a full disk the turns are merely shorter.
        _ = grow(&self.files[self.file], SNAPSHOTS_PER_FILE * frame.len() as u64);
        self.capacity = self.files[self.file].metadata()?.len();
        self.write(&frame)
    }

    fn write(&mut self, frame: &[u8]) -> io::Result<()> {
        self.files[self.file].write_all_at(frame, self.offset)?;
        self.offset += frame.len() as u64;
        self.files[self.file].sync_data()
    }
}

fn version_in(states: &[ChainState]) -> Option<Version> {
    let of_cluster = states.iter().rfind(|it| it.chain == Chain::Cluster)?;
    Some(of_cluster.record.as_ref()?.versions()?.version_in_use)
}

/// Adds `state` to a digest that lacks it, or takes it out of one that has it.
fn toggled(digest: Digest, state: &ChainState) -> Digest {
    Digest(digest.0 ^ Digest::default().then(&tagged::encode(state)).0)
}

fn set_aside(folder: &Path, paths: &[PathBuf]) -> io::Result<()> {
    tracing::error!(
        "the log in {} is damaged, and is kept as *.damaged; this voter begins empty",
        folder.display()
    );
    paths
        .iter()
        .filter(|it| it.exists())
        .try_for_each(|path| fs::rename(path, path.with_extension("damaged")))
}

/// The configurations have the cluster's hash key, so nobody else may read the file.
fn create(path: &Path, length: u64) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    grow(&file, length).map(|()| file)
}

fn grow(file: &File, length: u64) -> io::Result<()> {
    let present = file.metadata()?.len();
    file.write_all_at(&vec![0; length.saturating_sub(present) as usize], present)
}

struct Lock(File);

impl Lock {
    fn take(folder: &Path) -> Result<Self, ArbiterError> {
        let failed = |error| ArbiterError::Disk(folder.into(), error);
        let handle =
            durable::create_folder(folder, 0o777).and_then(|()| File::open(folder)).map_err(failed)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self(handle)),
            Err(TryLockError::WouldBlock) => Err(ArbiterError::InUse(folder.into())),
            Err(TryLockError::Error(error)) => Err(failed(error)),
        }
    }
}

impl Drop for Lock {
    /// Closing is not enough: a child that another thread has just forked shares the lock until it runs its program.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}
