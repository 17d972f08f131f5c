//! A crash at every step of every job.

use std::collections::BTreeSet;

use storage::{Checkpoint, Done, FileKind, Job, MemoryDisk, PartId, Recovery, StoreError};
use types::Point;

use crate::rig::{
    LOG_BYTES, PAGE, Rig, configuration, entry_after, intact, open, recover, recovery, snapshot,
};

/// What recovery finds: a log's end, or `None` for a blank folder.
type Outcome = Option<Point>;

fn outcome(disk: &MemoryDisk) -> Result<Outcome, String> {
    match recover(disk) {
        Recovery::Blank => Ok(None),
        Recovery::Intact(found) => Ok(Some(found.log.end())),
        Recovery::Stretch(found) => Ok(Some(found.log.end())),
        Recovery::Damaged { reason, .. } => Err(reason),
    }
}

/// Stops `work` at each of its steps. Either the power fails then, or only the process does and the power
/// fails after the next recovery, which must change nothing. Returns what was found after the stops, and
/// after the runs that finished.
pub fn stop_at_every_step(
    start: &MemoryDisk,
    work: impl Fn(&MemoryDisk) -> Result<(), StoreError>,
) -> (BTreeSet<Outcome>, BTreeSet<Outcome>) {
    let (mut stopped, mut finished) = (BTreeSet::new(), BTreeSet::new());
    for steps in 0.. {
        for seed in 0..40 {
            let disk = MemoryDisk::new(seed);
            disk.restore(&start.snapshot());
            disk.fail_after(Some(steps));
            let outcomes = if work(&disk).is_ok() { &mut finished } else { &mut stopped };
            if seed % 4 == 0 {
                disk.fail_after(None)
            } else {
                disk.crash()
            }
            let found = outcome(&disk);
            disk.crash();
            assert_eq!(outcome(&disk), found, "after {steps} steps with seed {seed}");
            outcomes.insert(
                found.unwrap_or_else(|reason| panic!("after {steps} steps with seed {seed}: {reason}")),
            );
        }
        if !finished.is_empty() {
            break;
        }
    }
    (stopped, finished)
}

/// Clears the folder, and gives it a checkpoint with several parts.
fn copy_in(disk: &MemoryDisk, clears: bool) -> Result<Point, StoreError> {
    let (_, mut source) = Rig::new();
    (0..3).for_each(|_| drop(source.write(100)));
    let (checkpoint, parts) = snapshot(&mut source.state.ledger, &Checkpoint::empty());
    let store = open(disk.clone(), LOG_BYTES)?;
    if clears {
        store.run(Job::Clear { keep: checkpoint.parts.clone() })?;
    }
    for part in parts {
        store.run(Job::StorePart { id: PartId::of(&part.bytes), bytes: part.bytes.into(), attempt: None })?;
    }
    store.run(Job::Install { checkpoint, configuration: configuration(3) })?;
    Ok(source.state.log.end())
}

/// A restart whose steps may fail.
pub fn restart(disk: &MemoryDisk) -> Result<Rig, StoreError> {
    let store = open(disk.clone(), LOG_BYTES)?;
    Ok(Rig { state: intact(crate::rig::recovery(store.run(Job::Recover)?)), store })
}

#[test]
fn a_new_folder_is_blank_until_it_is_installed() {
    let copied = Some(copy_in(&MemoryDisk::new(0), false).unwrap());
    let (stopped, finished) = stop_at_every_step(&MemoryDisk::new(0), |disk| copy_in(disk, false).map(drop));
    assert_eq!((stopped, finished), ([None, copied].into(), [copied].into()));
}

#[test]
fn a_copy_over_an_old_state_leaves_the_old_one_or_none_or_the_new_one() {
    let copied = Some(copy_in(&MemoryDisk::new(0), false).unwrap());
    let (disk, mut rig) = Rig::new();
    rig.write(100);
    rig.checkpoint().unwrap();
    let old = Some(rig.write(1).point);
    let (stopped, finished) = stop_at_every_step(&disk, |disk| copy_in(disk, true).map(drop));
    assert_eq!((stopped, finished), ([old, None, copied].into(), [copied].into()));
}

#[test]
fn checkpoints_lose_nothing() {
    let (disk, mut rig) = Rig::new();
    rig.write(100);
    rig.checkpoint().unwrap();
    rig.write(100);
    let middle = rig.append(1, 100).point;
    let end = rig.append(1, 1).point;
    rig.sync().unwrap();
    let (stopped, finished) = stop_at_every_step(&disk, |disk| {
        let mut rig = restart(disk)?;
        rig.checkpoint()?;
        rig.commit(middle.slot);
        rig.checkpoint()?;
        rig.commit(end.slot);
        rig.checkpoint()
    });
    assert_eq!((stopped, finished), ([Some(end)].into(), [Some(end)].into()));
}

#[test]
fn an_append_behind_a_torn_tail_counts_wholly_or_not_at_all() {
    let (disk, mut rig) = Rig::new();
    let old = rig.write(1).point;
    rig.append(1, 150);
    disk.fail_after(Some(1));
    rig.sync().unwrap_err();
    let mut keeps = false;
    disk.crash_keeping(|| {
        keeps = !keeps;
        keeps
    });
    let new = Some(crate::rig::entry_after(old, 2, 1).point);
    let (stopped, finished) = stop_at_every_step(&disk, |disk| {
        let mut rig = restart(disk)?;
        rig.append(2, 1);
        rig.sync()
    });
    assert_eq!((stopped, finished), ([Some(old), new].into(), [new].into()));
}

#[test]
fn files_kept_for_reuse_never_make_the_folder_larger_than_it_has_been() {
    let (disk, rig) = Rig::new();
    let store = |sizes: &[usize], fill: u8| -> Vec<PartId> {
        let parts = sizes.iter().zip(fill..).map(|(pages, fill)| vec![fill; pages * PAGE]);
        let jobs = parts.map(|bytes| (PartId::of(&bytes), bytes.into()));
        jobs.map(|(id, bytes)| {
            rig.store.run(Job::StorePart { id, bytes, attempt: None }).map(|_| id).unwrap()
        })
        .collect()
    };
    let empty = disk.bytes_used();
    let mut ids = store(&[3, 3, 1, 1], 0);
    let peak = disk.bytes_used();
    for (sizes, fill) in [(&[3, 1, 3, 1][..], 10), (&[2, 2, 4], 20), (&[8], 30)] {
        rig.store.run(Job::Remove(ids)).unwrap();
        ids = store(sizes, fill);
        assert_eq!(disk.bytes_used(), peak);
    }
    rig.store.run(Job::Remove(ids)).unwrap();
    rig.store.run(Job::Remove(store(&[40], 40))).unwrap();
    assert_eq!(disk.bytes_used(), empty, "no more than the log's size is kept");
}

#[test]
fn clearing_leaves_only_the_wanted_parts_that_are_intact() {
    let disk = MemoryDisk::new(0);
    copy_in(&disk, false).unwrap();
    let rig = Rig::restart(disk.clone());
    assert!(disk.flip_bit(FileKind::Part));
    let mut keep = rig.state.checkpoint.parts.clone();
    keep.push(PartId::of(b"absent"));
    let Ok(Done::Cleared { present }) = rig.store.run(Job::Clear { keep: keep.clone() }) else { panic!() };
    assert_eq!(present.len(), keep.len() - 2);
    assert_eq!(outcome(&disk), Ok(None));
    assert_eq!(storage::Disk::list(&disk, "parts").unwrap().len(), present.len());
}

#[test]
fn the_blanks_ahead_of_a_first_lap_never_cost_a_batch() {
    const RING_BYTES: u64 = 8 << 20;
    let disk = MemoryDisk::new(0);
    let mut rig = Rig::install(disk.clone(), RING_BYTES);
    let old = rig.write(3).point;
    let (stopped, finished) = stop_at_every_step(&disk, |disk| {
        let store = open(disk.clone(), RING_BYTES)?;
        let mut rig = Rig { state: intact(recovery(store.run(Job::Recover)?)), store };
        rig.append(1, 3);
        rig.sync()
    });
    let new = entry_after(old, 1, 3).point;
    assert!(stopped.is_subset(&[Some(old), Some(new)].into()) && finished == [Some(new)].into());

    // From the second lap on, what lies ahead may be live.
    while rig.state.log.fullness() < 0.5 {
        rig.write(3);
    }
    rig.checkpoint().unwrap();
    for _ in 0..RING_BYTES as usize / PAGE * 3 / 4 {
        rig.write(3);
    }
    assert!(rig.scrub_log());
    disk.crash();
    assert_eq!(outcome(&disk), Ok(Some(rig.state.log.end())));
}
