//! Rule 11: a torn tail is dropped, and corruption never is.

use storage::inspect::{self, Verify};
use storage::{Access, Disk, DiskFile, Done, FileKind, Job, MemoryDisk, PartId, Recovery};
use types::planted::{Bug, plant};
use types::{Point, Slot};

use crate::rig::{LOG_BYTES, PAGE, Rig, SECTOR, configuration, entry_after, intact, recover};

/// So many commands make a batch of two pages.
const TWO_PAGES: u64 = 120;

pub fn assert_damaged(disk: &MemoryDisk, what: &str) {
    let found = recover(disk);
    assert!(matches!(found, Recovery::Damaged { .. }), "{what}: {found:?}");
}

/// A log that has been round the ring, and whose next batch goes in its last page.
pub fn about_to_wrap() -> (MemoryDisk, Rig) {
    let (disk, mut rig) = Rig::new();
    for _ in 0..2 * LOG_BYTES as usize / PAGE - 1 {
        rig.write(1);
        rig.checkpoint().unwrap();
    }
    (disk, rig)
}

/// Writes the pending batch but for its sync, and cuts the power. Bit `i` of `kept` saves sector `i`.
fn tear(disk: &MemoryDisk, rig: &mut Rig, kept: u32) {
    disk.fail_syncs(true);
    rig.sync().unwrap_err();
    disk.fail_syncs(false);
    let mut bits = (0..).map(|sector| kept.checked_shr(sector).unwrap_or(0) & 1 == 1);
    disk.crash_keeping(|| bits.next().unwrap());
}

#[test]
fn a_batch_torn_at_any_subset_of_its_sectors_is_dropped() {
    for (commands, all) in [(1, 0xff), (TWO_PAGES, 0xffff)] {
        let (disk, _) = about_to_wrap();
        let before = disk.snapshot();
        for kept in 0..=all {
            disk.restore(&before);
            let mut rig = Rig::restart(disk.clone());
            let synced = rig.state.log.end();
            let entry = rig.append(1, commands);
            tear(&disk, &mut rig, kept);
            let expected = if kept == all { entry.point } else { synced };
            assert_eq!(intact(recover(&disk)).log.end(), expected, "sectors {kept:#b}");
        }
    }
}

#[test]
fn two_torn_batches_in_one_place_do_not_make_a_whole_one() {
    let (disk, mut rig) = Rig::new();
    rig.append(1, TWO_PAGES);
    tear(&disk, &mut rig, 0xff00);
    let mut rig = Rig::restart(disk.clone());
    rig.append(2, TWO_PAGES);
    tear(&disk, &mut rig, 0x00ff);
    assert_eq!(intact(recover(&disk)).log.end(), Point::default());
}

#[test]
fn a_flipped_bit_anywhere_in_the_live_log_is_damage_and_in_dead_space_is_not() {
    let (disk, mut rig) = about_to_wrap();
    rig.write(TWO_PAGES);
    let end = rig.write(1).point;
    let live = |offset| offset < 2 * PAGE || offset / PAGE == LOG_BYTES as usize / PAGE - 1;
    for offset in (0..LOG_BYTES as usize + PAGE).filter(|offset| live(*offset) || offset % 61 == 0) {
        let flip = || disk.corrupt("log", offset..offset + 1, |byte| byte ^ (1 << (offset / 3 % 8)));
        flip();
        if live(offset) {
            assert_damaged(&disk, &format!("byte {offset}"));
        } else {
            assert_eq!(intact(recover(&disk)).log.end(), end, "byte {offset}");
        }
        // The scrub finds it anywhere in the ring, as a batch may yet be torn over it.
        assert_eq!(rig.scrub_log(), offset >= LOG_BYTES as usize, "byte {offset}");
        flip();
    }
}

#[test]
fn a_flipped_bit_in_a_free_page_becomes_damage_under_a_torn_batch_unless_it_is_mended() {
    for is_mended in [false, true] {
        let (disk, mut rig) = Rig::new();
        disk.corrupt("log", 0..1, |byte| byte ^ 1);
        if is_mended {
            rig.store.run(Job::MendLog(rig.state.log.plan_scrub_of_file(PAGE))).unwrap();
        }
        rig.append(1, TWO_PAGES);
        tear(&disk, &mut rig, 0x0ff0);
        assert_eq!(matches!(recover(&disk), Recovery::Intact(_)), is_mended);
    }
}

#[test]
fn a_last_batch_that_is_all_garbage_is_damage() {
    let (disk, mut rig) = Rig::new();
    rig.write(1);
    disk.corrupt("log", 0..PAGE, |_| 0x55);
    assert_damaged(&disk, "garbage");
    assert_eq!(rig.read(Slot(0), 1), None);
}

#[test]
fn a_log_that_is_all_zeros_is_damage() {
    let (disk, mut rig) = Rig::new();
    rig.write(1);
    disk.corrupt("log", 0..LOG_BYTES as usize + PAGE, |_| 0);
    assert_damaged(&disk, "zeros");
}

#[test]
fn a_hole_before_a_later_batch_is_damage() {
    for hole in [0..SECTOR, PAGE - SECTOR..PAGE, 0..PAGE, 0..3 * PAGE - SECTOR] {
        let (disk, mut rig) = Rig::new();
        (0..3).for_each(|_| drop(rig.write(1)));
        disk.corrupt("log", hole.clone(), |_| 0);
        assert_damaged(&disk, &format!("zeros at {hole:?}"));
    }
}

#[test]
fn a_hole_longer_than_any_batch_is_damage_too() {
    let disk = MemoryDisk::new(0);
    let mut rig = Rig::install(disk.clone(), 128 << 20);
    for _ in 0..40 {
        let end = rig.state.log.end();
        let slot = end.slot.next();
        let body = vec![1; 1 << 20].into();
        rig.state.log.append_entry(&types::Entry::new(
            end.digest,
            types::Epoch(1),
            slot,
            types::UnixTime(0),
            body,
        ));
        rig.sync().unwrap();
    }
    disk.corrupt("log", 0..38 << 20, |_| 0);
    assert_damaged(&disk, "a long hole");
}

#[test]
fn a_broken_chain_of_digests_is_damage() {
    let (disk, mut rig) = Rig::new();
    let first = rig.write(1);
    rig.state.log.append_entry(&entry_after(entry_after(first.point, 1, 1).point, 1, 1));
    rig.sync().unwrap();
    assert_damaged(&disk, "a missing entry");
}

fn copy_file(from: &MemoryDisk, to: &MemoryDisk, name: &str) {
    let source = from.open(name, Access::Buffered).unwrap();
    let mut bytes = vec![0; source.bytes().unwrap() as usize];
    source.read_at(0, &mut bytes).unwrap();
    to.remove(name).unwrap();
    to.create(name, bytes.len() as u64, Access::Buffered).unwrap().write_at(0, &bytes).unwrap();
}

#[test]
fn a_manifest_from_an_earlier_lap_is_damage() {
    let (disk, _) = about_to_wrap();
    copy_file(&Rig::new().0, &disk, "manifest");
    assert_damaged(&disk, "an old manifest");
}

#[test]
fn a_log_from_an_earlier_life_of_the_folder_is_damage() {
    let (earlier, mut rig) = Rig::new();
    rig.write(1);
    let (disk, rig) = Rig::new();
    rig.store.run(Job::Clear { keep: Vec::new() }).unwrap();
    rig.store
        .run(Job::Install { checkpoint: rig.state.checkpoint, configuration: configuration(5) })
        .unwrap();
    copy_file(&earlier, &disk, "log");
    assert_damaged(&disk, "an old log");
}

fn checkpointed(seed: u64) -> (MemoryDisk, Rig) {
    let disk = MemoryDisk::new(seed);
    let mut rig = Rig::install(disk.clone(), LOG_BYTES);
    rig.write(TWO_PAGES);
    rig.checkpoint().unwrap();
    rig.state.log.append_configuration(&configuration(4));
    rig.write(1);
    (disk, rig)
}

#[test]
fn any_file_that_is_corrupt_or_missing_is_damage_that_a_scrub_and_inspection_find() {
    for kind in [FileKind::Log, FileKind::Part, FileKind::Manifest] {
        for seed in 0..50 {
            let (disk, mut rig) = checkpointed(seed);
            assert!(if seed < 3 { disk.remove_file(kind) } else { disk.flip_bit(kind) });

            let run = |job| rig.store.run(job).unwrap();
            let is_lost =
                |id| matches!(run(Job::ReadPart { reader: 0, id }), Done::PartRead { bytes: None, .. });
            assert_eq!(rig.state.checkpoint.parts.iter().copied().any(is_lost), kind == FileKind::Part);
            let manifest_is_lost =
                matches!(run(Job::ScrubManifest), Done::ManifestScrubbed { intact: false });
            assert_eq!(manifest_is_lost, kind == FileKind::Manifest);
            assert_eq!(!rig.scrub_log(), kind == FileKind::Log);

            assert_eq!(inspect::disk(disk.clone(), Verify::Everything, |_, _| {}).unwrap().damage.len(), 1);
            let Recovery::Damaged { configuration: found, .. } = recover(&disk) else {
                panic!("{kind:?}, seed {seed}")
            };
            let newest = [(FileKind::Log, 1), (FileKind::Part, 4)].into_iter().find(|case| case.0 == kind);
            assert_eq!(found, newest.map(|(_, epoch)| configuration(epoch)));
        }
    }
}

#[test]
fn any_file_that_is_cut_short_is_damage() {
    for (file, bytes) in (0..3).flat_map(|file| [0, 100].map(|bytes| (file, bytes))) {
        let (disk, rig) = checkpointed(0);
        let part = format!("parts/{}", rig.state.checkpoint.parts[0]);
        let name = ["log", "manifest", &part][file];
        disk.truncate(name, bytes);
        assert_damaged(&disk, name);
    }
}

#[test]
fn a_checkpoint_that_the_ledger_refuses_is_damage() {
    let (disk, rig) = checkpointed(0);
    let mut checkpoint = (*rig.state.checkpoint).clone();
    checkpoint.image.digest.0 ^= 1;
    let (replay_from, born_in) = (rig.state.replay_from, rig.state.born_in);
    rig.store
        .run(Job::Publish {
            checkpoint: checkpoint.into(),
            replay_from,
            configuration: configuration(1),
            born_in,
            on_every_replica: None,
        })
        .unwrap();
    assert_damaged(&disk, "a wrong digest");
}

#[test]
fn storing_a_part_again_repairs_it_and_wrong_bytes_are_refused() {
    let (disk, rig) = checkpointed(0);
    let id = rig.state.checkpoint.parts[0];
    let Ok(Done::PartRead { bytes: Some(bytes), .. }) = rig.store.run(Job::ReadPart { reader: 0, id }) else {
        panic!("the part is there")
    };
    assert_eq!(PartId::of(&bytes), id);
    disk.corrupt(&format!("parts/{id}"), 0..1, |byte| !byte);
    let store = |bytes| rig.store.run(Job::StorePart { id, bytes, attempt: None }).unwrap();
    assert!(matches!(store(bytes.slice(1..)), Done::PartStored { intact: false, .. }));
    assert!(matches!(store(bytes), Done::PartStored { intact: true, .. }));
    intact(recover(&disk));
}

#[test]
fn removed_parts_that_were_damaged_do_no_harm_as_spares() {
    let (disk, mut rig) = checkpointed(0);
    let parts = rig.state.checkpoint.parts.clone();
    disk.truncate(&format!("parts/{}", parts[0]), 100);
    rig.store.run(Job::Remove(parts)).unwrap();
    rig.write(TWO_PAGES);
    rig.checkpoint().unwrap();
    intact(recover(&disk));
}

#[test]
fn the_planted_bug_takes_corruption_for_the_end_of_the_log() {
    let (disk, mut rig) = Rig::new();
    let first = rig.write(1);
    (0..2).for_each(|_| drop(rig.write(1)));
    disk.corrupt("log", PAGE..PAGE + 1, |byte| !byte);
    plant(Some(Bug::TruncateCorruption));
    let found = recover(&disk);
    plant(None);
    assert_eq!(intact(found).log.end(), first.point);
}
