//! Entries that are kept for a joiner outside the ring.

use storage::{BacklogFile, Disk, Done, Job, MemoryDisk};
use types::{Entry, Slot};

use crate::rig::{LOG_BYTES, PAGE, Rig, intact, recover};

fn write(rig: &Rig, through: Slot, spare_bytes: u64) -> Option<BacklogFile> {
    let read = rig.state.log.plan_read(Slot(0), 1 << 20).unwrap().up_to(through).unwrap();
    let Ok(Done::BacklogWritten(file)) = rig.store.run(Job::WriteBacklog { read, spare_bytes }) else {
        panic!("a write that fails is not fatal")
    };
    file
}

fn read(rig: &Rig, file: BacklogFile, after: Slot) -> Option<Vec<Entry>> {
    let Ok(Done::LogRead { entries, .. }) = rig.store.run(Job::ReadBacklog { reader: 0, file, after }) else {
        panic!("a read is never fatal")
    };
    entries
}

fn names(disk: &MemoryDisk) -> Vec<String> {
    disk.list("scratch").unwrap().into_iter().filter(|name| name.starts_with("backlog")).collect()
}

#[test]
fn a_backlog_has_just_the_entries_that_were_asked_for_and_outlasts_the_ring() {
    let (disk, mut rig) = Rig::new();
    let entries = [(); 4].map(|()| rig.write(5));
    let file = write(&rig, entries[2].point.slot, 0).unwrap();
    for _ in 0..LOG_BYTES as usize / PAGE {
        rig.checkpoint().unwrap();
        rig.write(1);
    }
    assert_eq!(rig.read(Slot(0), 1), None);
    assert_eq!(read(&rig, file, entries[0].point.slot).unwrap(), entries[1..3]);
    rig.store.run(Job::RemoveBacklog(vec![file])).unwrap();
    assert!(names(&disk).is_empty());
}

#[test]
fn a_backlog_takes_no_space_that_must_stay_free() {
    let (disk, mut rig) = Rig::new();
    let end = rig.write(5).point.slot;
    disk.set_capacity(Some(disk.bytes_used() + 10_000));
    assert_eq!(write(&rig, end, 10_000), None);
    assert!(names(&disk).is_empty() && write(&rig, end, 5_000).is_some());
}

#[test]
fn a_backlog_that_cannot_be_synced_is_dropped_and_stops_nothing() {
    let (disk, mut rig) = Rig::new();
    let end = rig.write(5).point.slot;
    disk.fail_syncs(true);
    assert_eq!(write(&rig, end, 0), None);
    assert!(names(&disk).is_empty());
}

#[test]
fn a_corrupt_backlog_is_not_served_and_costs_the_folder_nothing() {
    let (disk, mut rig) = Rig::new();
    let end = rig.write(5).point;
    let file = write(&rig, end.slot, 0).unwrap();
    disk.corrupt(&format!("scratch/{}", names(&disk)[0]), 50..51, |byte| byte ^ 1);
    assert_eq!(read(&rig, file, Slot(0)), None);
    assert_eq!(intact(recover(&disk)).log.end(), end);
    assert!(names(&disk).is_empty());
}
