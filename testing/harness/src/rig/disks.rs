//! What a scenario can do to data folders, and find in them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use storage::inspect::{self, LogReport, Standing, Verify};
use storage::{FileDisk, LogPosition};

use super::Harness;

const SECTOR: usize = 512;

/// The kinds of file in a data folder.
#[derive(Clone, Copy, Debug)]
pub enum DataFile {
    /// Says whose folder it is.
    Identity,
    /// Lists the parts of the checkpoint.
    Manifest,
    /// The write-ahead log.
    Log,
    /// The oldest part of the checkpoint, which holds what never changes, so no later checkpoint replaces it.
    Part,
}

impl Harness {
    /// Copies the process's data folder aside, as a snapshot of its disk would. It is frozen meanwhile.
    pub fn save_disk(&mut self, name: &str) -> Result<()> {
        self.note(format_args!("save the disk of {name}"));
        self.processes(name).into_iter().try_for_each(|process| {
            let saved = self.saved_disk(self.local.name(process));
            let was_frozen = self.life(process).is_frozen;
            self.set_frozen(process, true);
            // A thread finishes the call that it is in before it stops, so a file can still vanish under the first try.
            let copy = || replace_folder(self.local.data_dir(process), &saved);
            let copied = copy().or_else(|_| copy());
            self.set_frozen(process, was_frozen);
            copied
        })
    }

    /// Kills the process, and puts back the disk that was saved.
    pub fn roll_back(&mut self, name: &str) -> Result<()> {
        self.note_fault_of("roll back the disk of", name).into_iter().try_for_each(|process| {
            self.local.kill(process);
            replace_folder(&self.saved_disk(self.local.name(process)), self.local.data_dir(process))
        })
    }

    /// Makes the last write to a dead node's log look as if the power had gone halfway through it. Once the log has come round,
    /// nobody knows what its last sector had before, so that becomes zeros, which are damage.
    pub fn tear_log(&mut self, name: &str) -> Result<()> {
        self.note_fault(format_args!("tear the tail of the log of {name}"));
        let log = self.inspect(name)?.log;
        if !log.has_torn_tail && log.bytes > 0 {
            let file = File::options().read(true).write(true).open(self.path_of(name, DataFile::Log)?)?;
            let (end, mut before) = (log.replay_from - LogPosition::default() + log.bytes, [0; SECTOR]);
            if end < log.capacity {
                // It was blank, like the one after it.
                file.read_exact_at(&mut before, end)?;
            }
            file.write_all_at(&before, offset_in(&log, log.bytes - SECTOR as u64))?;
        }
        Ok(())
    }

    /// Flips one bit that the node would need for a restart.
    pub fn flip_bit(&mut self, name: &str, kind: DataFile) -> Result<()> {
        self.note_fault(format_args!("flip a bit on the disk of {name}: {kind:?}"));
        let file = File::options().read(true).write(true).open(self.path_of(name, kind)?)?;
        let offset = match kind {
            DataFile::Log => offset_in(&self.inspect(name)?.log, SECTOR as u64 / 2),
            _ => file.metadata()?.len() / 2,
        };
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 0x10], offset)?;
        Ok(file.sync_data()?)
    }

    /// Removes one file from a dead node's data folder.
    pub fn remove_file(&mut self, name: &str, kind: DataFile) -> Result<()> {
        self.note_fault(format_args!("remove a file from the disk of {name}: {kind:?}"));
        Ok(fs::remove_file(self.path_of(name, kind)?)?)
    }

    /// Reads a dead node's data folder.
    pub fn inspect(&self, name: &str) -> Result<inspect::Report> {
        Ok(inspect::folder(self.data_dir(name), Verify::Everything, |_, _| {})?)
    }

    /// What `clockwork inspect` prints for the node's data folder.
    pub fn run_inspect(&self, name: &str, options: &[&str]) -> Result<String> {
        self.output_of(Command::new(&self.binary).arg("inspect").arg(self.data_dir(name)).args(options))
    }

    /// The size of the node's files.
    pub fn disk_bytes(&self, name: &str) -> u64 {
        files_in(self.data_dir(name)).iter().map(|(_, metadata)| metadata.len()).sum()
    }

    /// No folder is damaged, and wherever two replicas or witnesses have the same committed slot they have the same digest,
    /// which covers the whole order before it.
    pub(super) fn expect_disks_agree(&self) -> Result<()> {
        let (grid, mut digests) = (self.cluster().grid, BTreeMap::new());
        let members = grid
            .with_disks()
            .iter()
            .flat_map(|it| self.cluster().possible_members(it).map(move |member| (it, member)));
        let mut replicas: BTreeMap<_, _> = grid.first_shards().map(|shard| (shard, 0)).collect();
        for (node, member) in members {
            let (name, folder, mut points) =
                (self.local.name(node), self.cluster().folder_of(node, member), Vec::new());
            let must_exist = grid.spares == 0 && grid.home_member(node) == Some(member);
            if !must_exist && !FileDisk::is_claimed(&folder) {
                continue;
            }
            let report = inspect::folder(&folder, Verify::Everything, |entry, standing| {
                points.extend((standing == Standing::Committed).then_some(entry.point));
            })?;
            ensure!(report.damage.is_empty(), "the disk of {name} is damaged: {:?}", report.damage);
            *replicas.entry(member.shard).or_default() += u8::from(!member.replica.is_witness());
            for point in points {
                let digest = *digests.entry((member.shard, point.slot)).or_insert(point.digest);
                ensure!(
                    digest == point.digest,
                    "the log of {name} differs from another at slot {}",
                    point.slot
                );
            }
        }
        ensure!(
            replicas.values().all(|&found| found >= grid.replicas),
            "the shards have only {replicas:?} replicas' folders"
        );
        Ok(())
    }

    fn data_dir(&self, name: &str) -> &Path {
        self.local.data_dir(self.process(name))
    }

    fn saved_disk(&self, name: &str) -> PathBuf {
        self.folder.join(format!("{name}.saved"))
    }

    fn path_of(&self, name: &str, kind: DataFile) -> Result<PathBuf> {
        let folder = self.data_dir(name);
        Ok(match kind {
            DataFile::Identity => folder.join("identity"),
            DataFile::Manifest => folder.join("manifest"),
            DataFile::Log => folder.join("log"),
            DataFile::Part => {
                let parts = files_in(&folder.join("parts")).into_iter();
                parts
                    .min_by_key(|(_, metadata)| metadata.modified().ok())
                    .context("there is no checkpoint")?
                    .0
            }
        })
    }
}

/// Where in the ring's file the byte is that lies `bytes` into the live log.
fn offset_in(log: &LogReport, bytes: u64) -> u64 {
    (log.replay_from - LogPosition::default() + bytes) % log.capacity
}

/// Every file under `folder`, but for those that vanish while it is read.
fn files_in(folder: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => files.extend(files_in(&entry.path())),
            Ok(metadata) => files.push((entry.path(), metadata)),
            Err(_) => {}
        }
    }
    files
}

fn replace_folder(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            replace_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
