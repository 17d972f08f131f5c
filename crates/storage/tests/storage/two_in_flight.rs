//! Rule 11 when a batch has begun before the last was synced.

use storage::{Access, Batch, Disk, DiskFile, Done, Job, MemoryDisk};
use types::{Epoch, Point};

use crate::damage::{about_to_wrap, assert_damaged};
use crate::first_lap::replace_log;
use crate::rig::{PAGE, Rig, SECTOR, intact, recover};

/// Begins a batch of one page.
fn begin(rig: &mut Rig) -> (Point, Batch) {
    (rig.append(1, 1).point, rig.state.log.poll_batch().unwrap())
}

fn finish(rig: &mut Rig, batch: Batch) {
    let Ok(Done::Synced(synced)) = rig.store.run(Job::Append(batch)) else { panic!("the disk works") };
    rig.state.log.handle_synced(synced);
}

/// So many synced batches, each but the first begun while the one before was in flight.
fn overlapping(count: usize) -> (MemoryDisk, Rig) {
    let (disk, mut rig) = Rig::new();
    let mut oldest = begin(&mut rig).1;
    for _ in 1..count {
        let next = begin(&mut rig).1;
        finish(&mut rig, std::mem::replace(&mut oldest, next));
    }
    finish(&mut rig, oldest);
    (disk, rig)
}

/// Gives these sectors of the first lap back what they had before their batches.
fn take_back(disk: &MemoryDisk, sectors: std::ops::Range<usize>) {
    let (log, mut blank) = (disk.open("log", Access::Buffered).unwrap(), [0; SECTOR]);
    log.read_at(5 * PAGE as u64, &mut blank).unwrap();
    assert_eq!(blank[SECTOR - 1], u8::MAX);
    sectors.for_each(|sector| log.write_at((sector * SECTOR) as u64, &blank).unwrap());
}

#[test]
fn a_batch_counts_only_once_the_one_before_does_and_a_third_waits() {
    let (_, mut rig) = Rig::new();
    let [(_, first), (end, second)] = [begin(&mut rig), begin(&mut rig)];
    assert_ne!(first.lane(), second.lane());
    rig.append(1, 1);
    finish(&mut rig, second);
    assert_eq!(rig.state.log.synced(), Point::default());
    assert!(rig.state.log.poll_batch().is_none());
    finish(&mut rig, first);
    assert_eq!(rig.state.log.synced(), end);
}

/// Whatever the order of the two writes and syncs, a power cut leaves one of these subsets.
#[test]
fn two_batches_torn_at_any_subset_of_their_sectors_count_as_far_as_they_are_whole() {
    let (disk, _) = about_to_wrap();
    let before = disk.snapshot();
    for kept in 0..=u16::MAX {
        disk.restore(&before);
        let mut rig = Rig::restart(disk.clone());
        let synced = rig.state.log.end();
        disk.fail_syncs(true);
        let [first, second] = [begin(&mut rig), begin(&mut rig)].map(|(end, batch)| {
            rig.store.run(Job::Append(batch)).unwrap_err();
            end
        });
        disk.fail_syncs(false);
        let mut bits = (0..).map(|sector| kept.checked_shr(sector).unwrap_or(0) & 1 == 1);
        disk.crash_keeping(|| bits.next().unwrap());
        // The ring wraps between the two, so the second lies first in the file.
        let expected = match kept.to_be_bytes() {
            [0xff, 0xff] => second,
            [0xff, _] => first,
            _ => synced,
        };
        let mut rig = Rig::restart(disk.clone());
        assert_eq!(rig.state.log.end(), expected, "sectors {kept:#b}");
        // A whole second batch that was dropped must not come back behind a new first one.
        if kept & 0xff == 0xff {
            let next = rig.write(1).point;
            assert_eq!(intact(recover(&disk)).log.end(), next, "sectors {kept:#b}");
        }
    }
}

#[test]
fn zeros_or_garbage_in_either_of_the_last_two_batches_are_damage() {
    let (disk, _) = overlapping(2);
    let (sound, sectors) = (disk.snapshot(), 2 * PAGE / SECTOR);
    for (start, end) in (0..sectors).flat_map(|start| (start + 1..=sectors).map(move |end| (start, end))) {
        for byte in [0, 0x55] {
            disk.corrupt("log", start * SECTOR..end * SECTOR, |_| byte);
            assert_damaged(&disk, &format!("sectors {start}..{end} of {byte}"));
            disk.restore(&sound);
        }
    }
}

#[test]
fn a_lost_write_is_damage_if_any_sector_is_left_that_was_begun_after_its_sync() {
    let sectors = PAGE / SECTOR;
    for has_end_mark in [false, true] {
        let (disk, mut rig) = overlapping(4);
        if has_end_mark {
            let mark = rig.state.log.poll_end_mark().unwrap();
            finish(&mut rig, mark);
        }
        let (vouched, all) =
            if has_end_mark { (4 * sectors, 5 * sectors) } else { (2 * sectors, 4 * sectors) };
        let sound = disk.snapshot();
        for lost in (0..vouched).flat_map(|start| (start + 1..all).map(move |end| start..end)) {
            take_back(&disk, lost.clone());
            assert_damaged(&disk, &format!("sectors {lost:?}"));
            disk.restore(&sound);
        }
    }
}

#[test]
fn a_seal_waits_for_the_batch_in_flight() {
    let (_, mut rig) = Rig::new();
    let (_, batch) = begin(&mut rig);
    rig.state.log.append_seal(Epoch(1));
    assert!(rig.state.log.poll_batch().is_none());
    finish(&mut rig, batch);
    assert!(rig.state.log.poll_batch().is_some());
}

#[test]
fn a_batch_that_has_overtaken_another_outlasts_a_replacement_of_the_file() {
    for (disk, mut rig) in [Rig::new(), about_to_wrap()] {
        let [(_, first), (end, second)] = [begin(&mut rig), begin(&mut rig)];
        finish(&mut rig, second);
        replace_log(&disk, &mut rig);
        finish(&mut rig, first);
        disk.crash();
        assert_eq!(intact(recover(&disk)).log.end(), end);
    }
}
