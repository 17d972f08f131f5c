//! A new log's file is all zeros. Zeros where a batch was synced must be damage, and no power cut may look like that.

use std::ops::Range;

use proptest::prelude::*;
use storage::{Done, FileKind, Job, LogPosition, MemoryDisk, Recovery};

use crate::rig::{PAGE, Rig, SECTOR, intact, recover};

const RING_BYTES: u64 = 1 << 20;
/// The commands of some batches in a row: small ones, and ones that reach beyond all that is stamped.
const BATCHES: [u64; 9] = [1, 900, 1, 3_000, 1, 120, 3_000, 900, 1];

fn log_after(batches: &[u64], seed: u64) -> (MemoryDisk, Rig) {
    let disk = MemoryDisk::new(seed);
    let mut rig = Rig::install(disk.clone(), RING_BYTES);
    batches.iter().for_each(|&commands| drop(rig.write(commands)));
    (disk, rig)
}

/// Writes one more batch, and demands that zeros in any part of it are found.
fn assert_zeros_are_damage(disk: &MemoryDisk, rig: &mut Rig, commands: u64) {
    let position = |rig: &Rig| (rig.state.log.head() - LogPosition::default()) as usize;
    let start = position(rig);
    rig.write(commands);
    let (end, sound) = (position(rig), disk.snapshot());
    let holes: [Range<usize>; 4] = [start..start + SECTOR, end - SECTOR..end, end - PAGE..end, start..end];
    for hole in holes.into_iter().chain(Some(start..end + 16 * PAGE)) {
        for offset in hole.clone().step_by(SECTOR).map(|position| position % RING_BYTES as usize) {
            disk.corrupt("log", offset..offset + SECTOR, |_| 0);
        }
        assert!(matches!(recover(disk), Recovery::Damaged { .. }), "zeros at {hole:?}");
        disk.restore(&sound);
    }
}

/// Publishes a checkpoint behind a batch, and cuts the power before that batch is written.
fn skip_batch(disk: &MemoryDisk, rig: &mut Rig, commands: u64) {
    let end = rig.append(1, commands).point;
    rig.commit(end.slot);
    drop(rig.state.log.poll_batch());
    rig.checkpoint().unwrap();
    disk.crash_keeping(|| false);
}

pub fn replace_log(disk: &MemoryDisk, rig: &mut Rig) {
    disk.remove_file(FileKind::Log);
    let mend = Job::MendLog(rig.state.log.plan_scrub_of_file(PAGE));
    assert!(matches!(rig.store.run(mend), Ok(Done::LogMended { intact: true })));
}

#[test]
fn a_power_cut_at_any_step_of_any_batch_is_no_damage_and_zeros_in_the_next_batch_are() {
    for (index, &commands) in BATCHES.iter().enumerate() {
        for (steps, seed) in (0..7).flat_map(|steps| (0..6).map(move |seed| (steps, seed))) {
            let (disk, mut rig) = log_after(&BATCHES[..index], seed);
            let (before, after) = (rig.state.log.end(), rig.append(1, commands).point);
            disk.fail_after(Some(steps));
            let is_synced = rig.sync().is_ok();
            disk.crash();
            let mut rig = Rig::restart(disk.clone());
            let end = rig.state.log.end();
            assert!(end == after || end == before && !is_synced, "batch {index}, {steps} steps, seed {seed}");
            assert_zeros_are_damage(&disk, &mut rig, commands);
        }
    }
}

#[test]
fn a_killed_process_and_a_power_cut_in_the_next_batch_leave_no_damage() {
    for (first, second, seed) in (0..6 * 6 * 4).map(|it| (it % 6, it / 6 % 6, it / 36)) {
        let (disk, _) = log_after(&[], seed);
        for (steps, commands) in [(first, 1_500), (second, 3_000)] {
            disk.fail_after(None);
            let mut rig = Rig::restart(disk.clone());
            rig.append(1, commands);
            disk.fail_after(Some(steps));
            drop(rig.sync());
        }
        disk.crash();
        intact(recover(&disk));
    }
}

#[test]
fn a_checkpoint_behind_a_batch_that_is_never_written_leaves_no_damage() {
    let (disk, mut rig) = log_after(&[], 0);
    skip_batch(&disk, &mut rig, 3_000);
    let end = rig.state.log.end();
    let mut rig = Rig::restart(disk.clone());
    assert_eq!(rig.state.log.end(), end);
    assert_zeros_are_damage(&disk, &mut rig, 1);
}

#[test]
fn a_log_that_was_replaced_is_stamped_like_the_old_one() {
    let (disk, mut rig) = log_after(&[1], 0);
    replace_log(&disk, &mut rig);
    let end = rig.state.log.end();
    rig.append(1, 120);
    disk.fail_syncs(true);
    rig.sync().unwrap_err();
    disk.fail_syncs(false);
    let mut is_kept = false;
    disk.crash_keeping(|| {
        is_kept = !is_kept;
        is_kept
    });
    let mut rig = Rig::restart(disk.clone());
    assert_eq!(rig.state.log.end(), end);
    assert_zeros_are_damage(&disk, &mut rig, 1);
}

#[test]
fn stamping_that_keeps_up_leaves_a_batch_one_write_and_one_sync() {
    let (disk, mut rig) = log_after(&[300; 16], 0);
    while rig.state.log.fullness() < 0.8 {
        while let Some(end) = rig.state.log.poll_stamp() {
            rig.store.run(Job::StampLog(end)).unwrap();
            rig.state.log.handle_stamped();
        }
        disk.fail_after(Some(2));
        rig.write(900);
        disk.fail_after(None);
    }
    assert_zeros_are_damage(&disk, &mut rig, 900);
}

#[test]
fn stamping_that_batches_have_overtaken_leaves_them_alone() {
    let (disk, mut rig) = log_after(&[900; 4], 0);
    let end = rig.state.log.poll_stamp().unwrap();
    let last = [3_000; 2].map(|commands| rig.write(commands).point)[1];
    rig.store.run(Job::StampLog(end)).unwrap();
    assert_eq!(intact(recover(&disk)).log.end(), last);
    let last = rig.write(3_000).point;
    assert_eq!(intact(recover(&disk)).log.end(), last);
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write,
    /// The process ends after so many steps of the write, with or without the power.
    Interrupt {
        steps: u64,
        cuts_power: bool,
    },
    /// A checkpoint passes a batch that is never written.
    Skip,
    Mend,
}

fn steps() -> impl Strategy<Value = Vec<(Step, u64)>> {
    let step = prop_oneof![
        Just(Step::Write),
        (0..7u64, any::<bool>()).prop_map(|(steps, cuts_power)| Step::Interrupt { steps, cuts_power }),
        Just(Step::Skip),
        Just(Step::Mend),
    ];
    prop::collection::vec((step, prop_oneof![1..5u64, 1..3_000u64]), 0..24)
}

fn take(disk: &MemoryDisk, mut rig: Rig, step: Step, commands: u64) -> Rig {
    rig.commit(rig.state.log.end().slot);
    rig.checkpoint().unwrap();
    match step {
        Step::Write => {
            assert_zeros_are_damage(disk, &mut rig, commands);
            return rig;
        }
        Step::Mend => {
            replace_log(disk, &mut rig);
            return rig;
        }
        Step::Skip => skip_batch(disk, &mut rig, commands),
        Step::Interrupt { steps, cuts_power } => {
            rig.append(1, commands);
            disk.fail_after(Some(steps));
            drop(rig.sync());
            disk.fail_after(None);
            if cuts_power {
                disk.crash();
            }
        }
    }
    Rig::restart(disk.clone())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn zeros_are_damage_and_torn_writes_are_not_whatever_came_before(seed: u64, steps in steps()) {
        let (disk, rig) = log_after(&[], seed);
        steps.into_iter().fold(rig, |rig, (step, commands)| take(&disk, rig, step, commands));
    }
}
