//! A witness's folder, and erasing a folder.

use std::sync::Arc;

use ledger::Memory;
use storage::{
    Checkpoint, Disk, Done, Identity, Job, MemoryDisk, Recovery, Saving, Store, StoreError, Stretch,
};
use types::{Epoch, Point, Slot, Tuning};

use crate::rig::{IDENTITY, LOG_BYTES, Rig, configuration, entry_after, open, recover, recovery, settings};

fn open_as_witness(disk: &MemoryDisk) -> Result<Store<MemoryDisk>, StoreError> {
    let (identity, tuning) = (
        Identity { replica: IDENTITY.replica.as_witness(), ..IDENTITY },
        Tuning { witness_bytes: LOG_BYTES, ..Tuning::default() },
    );
    Store::open(disk.clone(), identity, settings(), tuning, Memory::default())
}

fn run(store: &Store<MemoryDisk>, job: Job) -> Stretch {
    let Recovery::Stretch(stretch) = recovery(store.run(job).unwrap()) else { panic!("expected a stretch") };
    *stretch
}

/// Writes one more entry, and marks the one before it as committed.
fn append(store: &Store<MemoryDisk>, stretch: &mut Stretch) -> Point {
    let entry = entry_after(stretch.log.end(), 1, 3);
    stretch.log.note_committed(stretch.log.end().slot);
    stretch.log.append_entry(&entry);
    let Ok(Done::Synced(synced)) = store.run(Job::Append(stretch.log.poll_batch().unwrap())) else {
        panic!("it syncs")
    };
    stretch.log.handle_synced(synced);
    entry.point
}

#[test]
fn a_stretch_that_has_skipped_ahead_survives_a_power_cut_without_what_it_left_behind() {
    let disk = MemoryDisk::new(0);
    let store = open_as_witness(&disk).unwrap();
    let install = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let mut stretch = run(&store, install);
    let offered = append(&store, &mut stretch);

    let base = entry_after(entry_after(offered, 1, 1).point, 1, 1).point;
    let (checkpoint, replay_from) = (Arc::new(Checkpoint::of_stretch(base, Epoch(1))), stretch.log.head());
    store
        .run(Job::Publish {
            checkpoint,
            replay_from,
            configuration: configuration(1),
            born_in: Epoch(1),
            on_every_replica: None,
        })
        .unwrap();
    stretch.log.restart(base);
    let [committed, end] = [(); 2].map(|()| append(&store, &mut stretch));
    disk.crash();

    let found = run(&open_as_witness(&disk).unwrap(), Job::Recover);
    assert_eq!((found.base, found.committed.0, found.log.end()), (base, committed, end));
    assert_eq!(found.log.plan_read(offered.slot, 1 << 20), None);
}

#[test]
fn saved_entries_are_whole_or_absent_after_a_power_cut() {
    for steps in 0.. {
        let disk = MemoryDisk::new(steps);
        let store = open_as_witness(&disk).unwrap();
        let install =
            Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
        let mut stretch = run(&store, install);
        let [first, second, _] = [(); 3].map(|()| append(&store, &mut stretch));
        let read = stretch.log.plan_read(Slot(0), 1 << 20).unwrap().up_to(second.slot).unwrap();
        let save = |room| store.run(Job::SaveEntries { read: read.clone(), room });
        assert!(matches!(save(8), Ok(Done::EntriesSaved(Saving::NoRoom(_)))));
        disk.fail_after(Some(steps));
        let is_done = matches!(save(LOG_BYTES), Ok(Done::EntriesSaved(Saving::Done(..))));
        disk.crash();

        let store = open_as_witness(&disk).unwrap();
        let files = run(&store, Job::Recover).saved;
        for &saved in &files {
            let read = store.run(Job::ReadSaved { reader: 0, saved, after: first.slot, max_bytes: 1 << 20 });
            let Ok(Done::SavedRead { entries: Some(entries), .. }) = read else { panic!("it is whole") };
            assert_eq!(entries.iter().map(|entry| entry.point).collect::<Vec<_>>(), [second]);
        }
        if is_done {
            return assert_eq!(files.len(), 1);
        }
    }
}

#[test]
fn entries_that_were_saved_before_a_restart_need_no_room_again() {
    let disk = MemoryDisk::new(0);
    let store = open_as_witness(&disk).unwrap();
    let install = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let mut stretch = run(&store, install);
    let [first, second, _] = [(); 3].map(|()| append(&store, &mut stretch));
    let read = stretch.log.plan_read(Slot(0), 1 << 20).unwrap().up_to(second.slot).unwrap();
    store.run(Job::SaveEntries { read, room: LOG_BYTES }).unwrap();
    disk.crash();

    let store = open_as_witness(&disk).unwrap();
    let log = run(&store, Job::Recover).log;
    let save = |after| store.run(Job::SaveEntries { read: log.plan_read(after, 1 << 20).unwrap(), room: 0 });
    assert!(matches!(save(first.slot), Ok(Done::EntriesSaved(Saving::Done(_, last))) if last == second));
    assert!(matches!(save(second.slot), Ok(Done::EntriesSaved(Saving::NoRoom(_)))));
}

#[test]
fn saved_entries_leave_room_for_the_next_manifest() {
    let disk = MemoryDisk::new(0);
    let store = open_as_witness(&disk).unwrap();
    let install = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let mut stretch = run(&store, install);
    let base = append(&store, &mut stretch);
    let (read, used) = (stretch.log.plan_read(Slot(0), 1 << 20).unwrap(), disk.bytes_used());
    for free in (0..).map(|steps| steps * 64) {
        disk.set_capacity(Some(used + free));
        let saving = store.run(Job::SaveEntries { read: read.clone(), room: LOG_BYTES }).unwrap();
        if matches!(saving, Done::EntriesSaved(Saving::Done(..))) {
            break;
        }
    }
    let publish = Job::Publish {
        checkpoint: Arc::new(Checkpoint::of_stretch(base, Epoch(1))),
        replay_from: stretch.log.head(),
        configuration: configuration(1),
        born_in: Epoch(1),
        on_every_replica: None,
    };
    store.run(publish).unwrap();
}

#[test]
fn a_witness_refuses_the_folder_of_a_replica() {
    let (disk, _) = Rig::new();
    assert!(matches!(open_as_witness(&disk), Err(StoreError::Foreign { .. })));
}

#[test]
fn an_erasure_that_is_cut_short_never_looks_like_damage_and_a_whole_one_leaves_no_owner() {
    for steps in 0.. {
        let (disk, mut rig) = Rig::new();
        rig.write(10);
        let store = open(disk.clone(), LOG_BYTES).unwrap();
        disk.fail_after(Some(steps));
        let is_done = store.run(Job::Erase).is_ok();
        disk.crash();
        if is_done {
            return assert!(!disk.list("").unwrap().iter().any(|name| name == "identity" || name == "log"));
        }
        assert!(!matches!(recover(&disk), Recovery::Damaged { .. }), "after {steps} steps");
    }
}
