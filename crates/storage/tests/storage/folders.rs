//! Whose a folder is, and real disks.

#![allow(clippy::disallowed_methods, reason = "a hung sync needs a second thread")]

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use ledger::Memory;
use storage::inspect::{self, Verify};
use storage::{
    Checkpoint, DiskFault, FileDisk, FileKind, Identity, Job, MemoryDisk, Recovery, Store, StoreError,
};
use types::{ClusterId, Entry, Epoch, ReplicaId, RulesVersion, Settings, Slot, Tuning, UnixTime};
use xxhash_rust::xxh3::xxh3_64;

use crate::rig::{IDENTITY, LOG_BYTES, Rig, configuration, intact, open, recover, settings};

fn open_as(disk: &MemoryDisk, identity: Identity, settings: Settings) -> Option<StoreError> {
    Store::open(disk.clone(), identity, settings, Tuning::default(), Memory::default()).err()
}

#[test]
fn a_folder_of_another_cluster_or_node_is_refused_even_without_its_identity_file() {
    for other in
        [Identity { cluster: ClusterId(8), ..IDENTITY }, Identity { replica: ReplicaId(0), ..IDENTITY }]
    {
        let claimed = MemoryDisk::new(0);
        assert!(matches!(recover(&claimed), Recovery::Blank));
        let (installed, _) = Rig::new();
        assert!(installed.remove_file(FileKind::Identity));
        for disk in [claimed, installed] {
            assert!(matches!(open_as(&disk, other, settings()), Some(StoreError::Foreign { .. })));
            assert!(open_as(&disk, IDENTITY, settings()).is_none());
        }
    }
}

#[test]
fn a_folder_written_under_other_settings_is_refused() {
    let error = open_as(&Rig::new().0, IDENTITY, Settings { id_memory: 1 << 20, ..settings() });
    assert!(matches!(error, Some(StoreError::OtherSettings { .. })));
}

#[test]
fn a_garbled_identity_file_is_written_again() {
    let (disk, _) = Rig::new();
    for _ in 0..500 {
        assert!(disk.flip_bit(FileKind::Identity));
        intact(recover(&disk));
    }
    assert!(disk.remove_file(FileKind::Log) && disk.remove_file(FileKind::Manifest));
    assert_eq!(inspect::disk(disk, Verify::LogOnly, |_, _| {}).unwrap().identity, Some(IDENTITY));
}

#[test]
fn a_newer_format_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let lines = "Clockwork data folder\nformat 99\n";
    let text = format!("{lines}checksum {:016x}\n", xxh3_64(lines.as_bytes()));
    std::fs::write(folder.path().join("identity"), text).unwrap();
    let opened = open(FileDisk::open(folder.path()).unwrap(), LOG_BYTES);
    assert!(matches!(opened.err(), Some(StoreError::UnknownFormat { found: 99, .. })));
}

#[test]
fn a_real_folder_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = FileDisk::open(folder.path()).unwrap();
    assert!(matches!(FileDisk::open(folder.path()), Err(StoreError::Locked { .. })));
    drop(first);
    FileDisk::open(folder.path()).unwrap();
}

#[test]
fn what_is_in_a_real_folder_is_for_its_owner_alone() {
    let folder = tempfile::tempdir().unwrap();
    let _rig = Rig::install(FileDisk::open(folder.path()).unwrap(), LOG_BYTES);
    for entry in std::fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
        assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0, "{entry:?}");
    }
}

#[test]
fn a_real_folder_gives_back_what_was_written() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("cluster/r1s0");
    assert!(inspect::folder(&path, Verify::LogOnly, |_, _| {}).is_err());
    let mut rig = Rig::install(FileDisk::open(&path).unwrap(), 2 * LOG_BYTES);
    for _ in 0..4 {
        (0..5).for_each(|_| drop(rig.write(150)));
        rig.checkpoint().unwrap();
    }
    let from = rig.state.log.end().slot;
    let entries = [rig.write(150), rig.write(1)];
    let digest = rig.state.ledger.state_digest();
    let report = inspect::folder(&path, Verify::Everything, |_, _| {}).unwrap();
    assert_eq!((report.log.entries, report.log.capacity, report.damage), (2, 2 * LOG_BYTES, Vec::new()));
    drop(rig);

    let strays = ["scratch/1", "parts/00000000000000000000000000000001-1", "scratch/manifest"];
    strays.iter().for_each(|stray| std::fs::write(path.join(stray), "x").unwrap());
    let mut rig = Rig::restart(FileDisk::open(&path).unwrap());
    assert!(strays.iter().all(|stray| !path.join(stray).exists()));
    assert_eq!(rig.state.ledger.state_digest(), digest);
    assert_eq!(rig.read(from, usize::MAX).unwrap(), entries);
    assert_eq!(rig.read(Slot(0), usize::MAX), None);
    assert!(rig.scrub_log());
}

fn faulty(folder: &tempfile::TempDir, fault: DiskFault) -> (storage::DiskFaults, Rig<FileDisk>) {
    let disk = FileDisk::open(folder.path()).unwrap();
    let faults = disk.faults();
    let mut rig = Rig::install(disk, LOG_BYTES);
    rig.append(1, 1);
    faults.set(fault);
    (faults, rig)
}

#[test]
fn a_failed_sync_and_a_full_disk_are_fatal_and_told_apart() {
    let folder = tempfile::tempdir().unwrap();
    assert!(matches!(faulty(&folder, DiskFault::FailSync).1.sync(), Err(StoreError::SyncFailed { .. })));
    let folder = tempfile::tempdir().unwrap();
    assert!(matches!(faulty(&folder, DiskFault::Full).1.sync(), Err(StoreError::Full { .. })));

    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(LOG_BYTES));
    let job = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    assert!(matches!(open(disk.clone(), LOG_BYTES).unwrap().run(job), Err(StoreError::Full { .. })));
    assert!(matches!(recover(&disk), Recovery::Blank));
}

#[test]
fn a_hung_sync_waits_until_the_fault_is_changed() {
    let folder = tempfile::tempdir().unwrap();
    let (faults, mut rig) = faulty(&folder, DiskFault::HangSync);
    let sync = std::thread::spawn(move || rig.sync());
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert!(!sync.is_finished());
    faults.set(DiskFault::Slow { micros: 100 });
    sync.join().unwrap().unwrap();
}

#[test]
fn an_entry_under_unknown_rules_stops_the_node_and_is_no_damage() {
    let (disk, mut rig) = Rig::new();
    let (last, later) = (rig.state.log.end(), RulesVersion(RulesVersion::CURRENT.0 + 1));
    let entry =
        |rules| Entry::under(rules, last.digest, Epoch(1), last.slot.next(), UnixTime(0), Default::default());
    assert_ne!(entry(later).point, entry(RulesVersion::CURRENT).point, "the digest covers the rules");
    rig.state.log.append_entry(&entry(later));
    rig.store.run(Job::Append(rig.state.log.poll_batch().unwrap())).unwrap();
    let recovered = open(disk, LOG_BYTES).unwrap().run(Job::Recover);
    assert!(matches!(recovered, Err(StoreError::UnknownRules { found, .. }) if found == later));
}
