//! Damage that must not pass for a torn write, and repairs that must outlast a power cut.

use storage::{Done, FileKind, Job, MemoryDisk, Recovery};
use types::Slot;

use crate::rig::{LOG_BYTES, PAGE, Rig, intact, recover};

const PAGES: usize = LOG_BYTES as usize / PAGE;

/// A log that has had so many batches before its checkpoint, and has two after it.
fn log_after(batches: usize, seed: u64) -> (MemoryDisk, Rig) {
    let disk = MemoryDisk::new(seed);
    let mut rig = Rig::install(disk.clone(), LOG_BYTES);
    for _ in 0..batches {
        rig.write(1);
        rig.checkpoint().unwrap();
    }
    (0..2).for_each(|_| drop(rig.write(1)));
    (disk, rig)
}

fn mend(rig: &mut Rig) -> bool {
    let scrub = rig.state.log.plan_scrub_of_file(LOG_BYTES as usize);
    matches!(rig.store.run(Job::MendLog(scrub)), Ok(Done::LogMended { intact: true }))
}

#[test]
fn zeros_in_the_last_batch_are_damage_once_the_ring_has_come_round() {
    let (disk, _) = log_after(PAGES, 0);
    assert!(disk.zero_sector_of_last_entries());
    assert!(matches!(recover(&disk), Recovery::Damaged { .. }));
}

#[test]
fn zeros_in_the_last_batch_are_damage_in_the_first_lap_too() {
    let (disk, _) = log_after(3, 0);
    assert!(disk.zero_sector_of_last_entries());
    assert!(matches!(recover(&disk), Recovery::Damaged { .. }), "an answered batch is dropped");
}

#[test]
fn a_log_that_has_lost_its_name_or_its_label_is_replaced_with_all_its_entries() {
    for (batches, loses_name) in [0, 3, PAGES + 3].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut rig) = log_after(batches, 0);
        if loses_name {
            disk.remove_file(FileKind::Log);
        } else {
            disk.corrupt("log", LOG_BYTES as usize..LOG_BYTES as usize + PAGE, |byte| !byte);
        }
        assert!(!rig.scrub_log() && mend(&mut rig) && rig.scrub_log());
        let end = rig.write(1).point;
        disk.crash();
        assert_eq!(intact(recover(&disk)).log.end(), end);
    }
}

#[test]
fn a_log_that_is_all_garbage_is_replaced_only_behind_a_checkpoint() {
    for (batches, byte) in [(3, 0), (3, 0x55), (PAGES + 3, 0), (PAGES + 3, 0x55)] {
        let (disk, mut rig) = log_after(batches, 0);
        let (end, before_end) = (rig.state.log.end(), Slot(rig.state.log.end().slot.0 - 2));
        disk.corrupt("log", 0..LOG_BYTES as usize + PAGE, |_| byte);
        assert!(!mend(&mut rig), "a copy would look like a shorter log");
        rig.checkpoint().unwrap();
        assert!(mend(&mut rig));
        assert_eq!(rig.read(before_end, 1), None, "what was lost is not taken for an empty batch");
        assert_eq!(intact(recover(&disk)).log.end(), end);
    }
}

#[test]
fn a_power_cut_while_the_log_is_replaced_never_shortens_it() {
    for seed in 0..40 {
        let (disk, mut rig) = log_after(PAGES + 3, seed);
        disk.remove_file(FileKind::Log);
        disk.fail_after(Some(seed % 10));
        let is_mended = mend(&mut rig);
        disk.crash();
        match recover(&disk) {
            Recovery::Damaged { .. } => assert!(!is_mended, "seed {seed}"),
            found => assert_eq!(intact(found).log.end(), rig.state.log.end(), "seed {seed}"),
        }
    }
}

#[test]
fn a_part_that_was_repaired_just_before_a_restart_stays_so_through_a_power_cut() {
    let (disk, rig) = log_after(1, 0);
    let id = rig.state.checkpoint.parts[0];
    let Ok(Done::PartRead { bytes: Some(bytes), .. }) = rig.store.run(Job::ReadPart { reader: 0, id }) else {
        panic!("the part is there")
    };
    disk.corrupt(&format!("parts/{id}"), 0..1, |byte| !byte);
    rig.store.run(Job::StorePart { id, bytes, attempt: None }).unwrap();
    intact(recover(&disk));
    disk.crash_keeping(|| false);
    intact(recover(&disk));
}

/// Zeroes the page that the batch with this number takes, if each before it took one.
fn zero_page(disk: &MemoryDisk, batch: usize) {
    let offset = batch % PAGES * PAGE;
    disk.corrupt("log", offset..offset + PAGE, |_| 0);
}

#[test]
fn damage_ahead_of_the_head_is_found_and_restored_before_the_log_ends_there() {
    for (batches, ahead) in [3, PAGES - 2, PAGES + 3].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (disk, mut rig) = log_after(batches, 0);
        zero_page(&disk, batches + 2 + ahead);
        assert!(!rig.scrub_log(), "{ahead} pages after {batches} batches");
        assert!(mend(&mut rig) && rig.scrub_log());
        (0..ahead).for_each(|_| drop(rig.write(1)));
        disk.crash_keeping(|| false);
        assert_eq!(intact(recover(&disk)).log.end(), rig.state.log.end());
    }
}

#[test]
fn a_zeroed_ring_stays_damaged_until_a_checkpoint_completes_its_repair() {
    for batches in [3, PAGES + 3] {
        let (disk, mut rig) = log_after(batches, 0);
        disk.corrupt("log", 0..LOG_BYTES as usize, |_| 0);
        assert!(!mend(&mut rig));
        assert!(matches!(recover(&disk), Recovery::Damaged { .. }), "it looks like a shorter log");
        rig.checkpoint().unwrap();
        disk.crash_keeping(|| false);
        assert_eq!(intact(recover(&disk)).log.end(), rig.state.log.end());
    }
}

#[test]
fn a_repair_ahead_of_the_head_spares_a_batch_that_has_overtaken_another() {
    for (batches, is_hit) in [3, PAGES + 3].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut rig) = log_after(batches, 0);
        let [first, second] = [(); 2].map(|()| {
            rig.append(1, 1);
            Job::Append(rig.state.log.poll_batch().unwrap())
        });
        rig.store.run(second).unwrap();
        zero_page(&disk, batches + 2);
        if is_hit {
            zero_page(&disk, batches + 3);
        }
        assert!(!rig.scrub_log() && mend(&mut rig));
        rig.store.run(first).unwrap();
        disk.crash_keeping(|| false);
        match recover(&disk) {
            found if is_hit => assert!(matches!(found, Recovery::Damaged { .. }), "a batch is dropped"),
            found => assert_eq!(intact(found).log.end(), rig.state.log.end()),
        }
    }
}
