//! The feed's files, through power cuts and corruption, and within their budget.

use std::sync::Arc;

use bytes::Bytes;
use ledger::Memory;
use storage::{Allowance, Checkpoint, Disk, Done, FeedRepair, Job, MemoryDisk, Store, StoreError};
use types::feed::{Block, Call, Frontier, Reach, Reply};
use types::{Decided, Slot, Tuning};

use crate::rig::{IDENTITY, PAGE, Rig, configuration, intact, recovery, settings};

/// A file is a sixteenth of it, and holds about a dozen small blocks.
const FEED_BYTES: u64 = 19 << 10;

pub fn open(disk: &MemoryDisk) -> Store<MemoryDisk> {
    open_with(disk, FEED_BYTES)
}

fn open_with(disk: &MemoryDisk, feed_bytes: u64) -> Store<MemoryDisk> {
    let tuning = Tuning { log_bytes: 1 << 20, feed_bytes, ..Tuning::default() };
    Store::open(disk.clone(), IDENTITY, settings(), tuning, Memory::default()).unwrap()
}

pub fn start(disk: &MemoryDisk, job: Job) -> Rig {
    let store = open(disk);
    Rig { state: intact(recovery(store.run(job).unwrap())), store }
}

fn log_entries(rig: &mut Rig, count: usize) {
    (0..count).for_each(|_| drop(rig.write(10)));
}

pub fn feed_and_checkpoint(rig: &mut Rig) -> Result<(), StoreError> {
    rig.store.run(Job::AppendFeed(rig.state.ledger.take_trails(usize::MAX)))?;
    rig.checkpoint()
}

pub fn ask(rig: &Rig, call: Call) -> Reply {
    let frontier = Frontier { applied: rig.state.ledger.applied().slot };
    rig.store.answer_reader(call, Some(frontier)).unwrap()
}

fn reach(rig: &Rig) -> Reach {
    let Reply::Reach(reach) = ask(rig, Call::Reach) else { panic!("it serves") };
    reach
}

/// Reads from as far back as the feed reaches to its end, which must be the ledger's. Returns where it began.
fn read_whole(rig: &Rig) -> Slot {
    let applied = rig.state.ledger.applied().slot;
    let reach = reach(rig);
    let mut after = Slot(reach.oldest.0 - 1);
    while after < applied {
        let Reply::Page(mut page) = ask(rig, Call::Read { after, needed: after }) else {
            panic!("nothing follows slot {after}")
        };
        let block = Block::take(&mut page.blocks).unwrap();
        assert_eq!(block.head.after.slot, after);
        after = block.head.point.slot;
    }
    reach.oldest
}

#[test]
fn a_power_cut_at_any_step_leaves_the_feed_whole_and_its_budget_in_force() {
    for seed in 0..240 {
        let disk = MemoryDisk::new(seed);
        let mut rig = start(
            &disk,
            Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) },
        );
        log_entries(&mut rig, 4);
        feed_and_checkpoint(&mut rig).unwrap();
        log_entries(&mut rig, 12);
        disk.fail_after(Some(seed % 48));
        _ = feed_and_checkpoint(&mut rig);
        drop(rig);
        disk.crash();

        let mut rig = start(&disk, Job::Recover);
        assert_eq!(read_whole(&rig), Slot(1), "seed {seed}");
        log_entries(&mut rig, 100);
        feed_and_checkpoint(&mut rig).unwrap();
        assert!(read_whole(&rig) > Slot(1) && disk.list("feed").unwrap().len() <= 16, "seed {seed}");
    }
}

#[test]
fn a_recovery_feeds_every_recorded_result_and_none_that_is_unchecked_or_differs() {
    for seed in 0..144 {
        let disk = MemoryDisk::new(seed);
        let mut rig = start(
            &disk,
            Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) },
        );
        let recorded = (0..12).map(|_| rig.write_recording(10, |it| it)).max().unwrap();
        let differs = seed >= 96;
        let forged = |it: Decided| Decided { digest: it.digest.then(b"other"), ..it };
        rig.write_recording(10, if differs { forged } else { |it| it });
        disk.fail_after(Some(seed % 48));
        _ = rig
            .store
            .run(Job::AppendFeed(rig.state.ledger.take_trails_through(Slot(recorded.0 - 1), usize::MAX)));
        drop(rig);
        disk.crash();

        let (rig, mut after) = (start(&disk, Job::Recover), Slot(0));
        while let Reply::Page(mut page) = ask(&rig, Call::Read { after, needed: after })
            && let Ok(block) = Block::take(&mut page.blocks)
        {
            assert_eq!(block.head.after.slot, after);
            after = block.head.point.slot;
        }
        assert!(if differs { after < recorded } else { after == recorded }, "seed {seed}: {after}");
    }
}

#[test]
fn an_old_state_that_does_not_fit_is_not_kept_and_stops_nothing() {
    let (disk, mut rig) = copy_with_feed(0);
    log_entries(&mut rig, 4);
    let committed = rig.state.ledger.applied().slot;
    let is_kept = |room, spare_bytes| {
        let allowance = Allowance { room, spare_bytes };
        let done = rig.store.run(Job::KeepForRemake { committed, through: Slot::NEVER, allowance });
        let Ok(Done::KeptForRemake { had_room }) = done else { panic!("it ended in {done:?}") };
        assert_eq!(disk.bytes_used_by("feed/remake") > 0, had_room);
        had_room
    };
    assert!(!is_kept(100, 0));
    disk.set_capacity(Some(disk.bytes_used() + 100));
    assert!(!is_kept(u64::MAX, 0));
    disk.set_capacity(Some(disk.bytes_used() + (1 << 20)));
    assert!(!is_kept(u64::MAX, 1 << 20));
    assert!(is_kept(1 << 19, 1 << 19));
}

#[test]
fn the_newest_blocks_outlast_a_power_cut_once_the_log_has_been_cleared() {
    for seed in 0..20 {
        let (disk, mut rig) = copy_with_feed(seed);
        log_entries(&mut rig, 1);
        rig.store.run(Job::AppendFeed(rig.state.ledger.take_trails(usize::MAX))).unwrap();
        rig.store.run(Job::Clear { keep: Vec::new() }).unwrap();
        disk.crash();
        let listed = open(&disk).run(Job::ListFeed { reader: 0, ended: Vec::new() });
        let Ok(Done::FeedListed { ranges, .. }) = listed else { panic!("it ended in {listed:?}") };
        assert_eq!(ranges.runs.last().unwrap().through, rig.state.ledger.applied().slot, "seed {seed}");
    }
}

/// A replica whose feed has two closed files and an open one, each of several blocks, all behind its checkpoint.
fn copy_with_feed(seed: u64) -> (MemoryDisk, Rig) {
    let disk = MemoryDisk::new(seed);
    let mut rig = start(
        &disk,
        Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) },
    );
    (0..30).for_each(|_| drop(rig.write(1)));
    feed_and_checkpoint(&mut rig).unwrap();
    assert_eq!(disk.list("feed").unwrap().len(), 3);
    (disk, rig)
}

fn flip(disk: &MemoryDisk, file: usize, offset: usize) {
    let name = format!("feed/{}", disk.list("feed").unwrap()[file]);
    disk.corrupt(&name, offset..offset + 1, |byte| byte ^ 1);
}

fn scrub(rig: &Rig) {
    let mut next = Some(Slot::NEVER);
    while let Some(slot) = next {
        let Ok(Done::FeedScrubbed(scrubbed)) = rig.store.run(Job::ScrubFeed(slot)) else {
            panic!("it scrubs")
        };
        next = scrubbed.next;
    }
}

fn repair(rig: &Rig, gap: Slot, blocks: Bytes) -> Result<FeedRepair, StoreError> {
    let Done::FeedRepaired(repair) = rig.store.run(Job::RepairFeed { gap, blocks })? else {
        panic!("it repairs")
    };
    Ok(repair)
}

/// One round of repair, as a node does it. Returns how many damaged files it replaced.
pub fn repair_from(rig: &Rig, peer: &Rig) -> Result<usize, StoreError> {
    let FeedRepair { mut ranges, damage, .. } = repair(rig, Slot::NEVER, Bytes::new())?;
    let mut asked_for = Slot::NEVER;
    while let Some(gap) = ranges.gaps().map(|gap| gap.through).filter(|&end| end < asked_for).last() {
        let Done::FeedRead { blocks, .. } = peer.store.run(Job::ReadFeed { reader: 0, gap })? else {
            panic!("it reads")
        };
        (ranges, asked_for) = (repair(rig, gap, blocks.unwrap_or_default())?.ranges, gap);
    }
    Ok(damage.len())
}

#[test]
fn a_scrub_finds_a_flipped_bit_anywhere_and_a_peer_repairs_it() {
    let (_, peer) = copy_with_feed(0);
    for (file, offset) in (0..3).flat_map(|file| (0..400).map(move |offset| (file, offset))) {
        let (disk, rig) = copy_with_feed(0);
        flip(&disk, file, offset);
        scrub(&rig);
        assert!(reach(&rig).has_gap && reach(&rig).oldest > Slot(1), "file {file}, byte {offset}");
        assert_eq!(repair_from(&rig, &peer).unwrap(), 1, "file {file}, byte {offset}");
        scrub(&rig);
        assert_eq!((read_whole(&rig), reach(&rig).has_gap), (Slot(1), false), "file {file}, byte {offset}");
    }
}

#[test]
fn replicas_with_different_damage_in_the_same_file_repair_each_other_even_after_a_restart() {
    for (file, restarts) in (0..3).flat_map(|file| [(file, false), (file, true)]) {
        let replicas = [116, 348].map(|offset| {
            let (disk, rig) = copy_with_feed(0);
            flip(&disk, file, offset);
            let rig = if restarts { start(&disk, Job::Recover) } else { rig };
            scrub(&rig);
            assert!(repair(&rig, Slot::NEVER, Bytes::new()).unwrap().has_gap);
            rig
        });
        repair_from(&replicas[0], &replicas[1]).unwrap();
        repair_from(&replicas[1], &replicas[0]).unwrap();
        assert_eq!(replicas.each_ref().map(read_whole), [Slot(1); 2], "file {file}, restarts: {restarts}");
    }
}

#[test]
fn a_reader_that_meets_damage_is_not_told_that_the_sound_blocks_behind_it_are_gone() {
    let (disk, rig) = copy_with_feed(0);
    flip(&disk, 0, 116);
    assert_eq!(ask(&rig, Call::Read { after: Slot(10), needed: Slot(0) }), Reply::NotServing);
    assert!(reach(&rig).has_gap);
    repair(&rig, Slot::NEVER, Bytes::new()).unwrap();
    assert_eq!(read_whole(&rig), Slot(5), "only the second block is lost");
}

#[test]
fn a_power_cut_at_any_step_of_a_repair_loses_no_sound_block() {
    for seed in 0..240 {
        let [(disk, rig), (peer_disk, peer)] = [seed, 0].map(copy_with_feed);
        let file = seed as usize % 3;
        flip(&disk, file, 100);
        flip(&peer_disk, file, 300);
        scrub(&rig);
        disk.fail_after(Some(seed / 3 % 40));
        _ = repair_from(&rig, &peer);
        drop(rig);
        disk.crash();

        let rig = start(&disk, Job::Recover);
        scrub(&rig);
        repair_from(&rig, &peer).unwrap();
        assert_eq!(read_whole(&rig), Slot(1), "seed {seed}");
    }
}

/// Adds what `peer` has to the end of the feed, as a retired replica does before it copies. Returns the last entry.
fn extend_from(rig: &Rig, peer: &Rig, through: Slot) -> Result<Slot, StoreError> {
    let mut after = Slot(0);
    while after < through
        && let Done::FeedRead { blocks: Some(blocks), .. } =
            peer.store.run(Job::ReadFeedAfter { reader: 0, after })?
    {
        let Done::FeedExtended { end, .. } = rig.store.run(Job::ExtendFeed { blocks, through })? else {
            panic!("it extends")
        };
        assert!(end > after, "every file takes it further");
        after = end;
    }
    Ok(after)
}

#[test]
fn a_feed_that_was_extended_beyond_its_log_stays_whole_through_a_power_cut_at_any_step() {
    let (_, peer) = copy_with_feed(0);
    let through = peer.state.ledger.applied().slot;
    for seed in 0..60 {
        let disk = MemoryDisk::new(seed);
        let mut rig = start(
            &disk,
            Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) },
        );
        (0..3).for_each(|_| drop(rig.write(1)));
        feed_and_checkpoint(&mut rig).unwrap();
        disk.fail_after(Some(seed % 30));
        assert!(extend_from(&rig, &peer, through).ok().is_none_or(|end| end == through), "seed {seed}");
        drop(rig);
        disk.crash();

        let mut rig = start(&disk, Job::Recover);
        (3..40).for_each(|_| drop(rig.write(1)));
        feed_and_checkpoint(&mut rig).unwrap();
        assert_eq!(read_whole(&rig), Slot(1), "seed {seed}");
    }
}

#[test]
fn extending_passes_over_what_the_source_has_lost() {
    let (disk, peer) = copy_with_feed(0);
    flip(&disk, 1, 100);
    scrub(&peer);
    repair(&peer, Slot::NEVER, Bytes::new()).unwrap();
    let empty = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let rig = start(&MemoryDisk::new(1), empty);

    assert_eq!(extend_from(&rig, &peer, Slot::NEVER).unwrap(), peer.state.ledger.applied().slot);
    assert!(reach(&peer).oldest > Slot(1));
    assert_eq!(reach(&rig).oldest, reach(&peer).oldest);
}

#[test]
fn a_full_feed_writes_over_its_oldest_files_and_stays_whole_through_a_power_cut_at_any_step() {
    let (full, mut rig) = copy_with_feed(0);
    log_entries(&mut rig, 60);
    feed_and_checkpoint(&mut rig).unwrap();
    for seed in 0..240 {
        let disk = MemoryDisk::new(seed);
        disk.restore(&full.snapshot());
        let mut rig = start(&disk, Job::Recover);
        let first = rig.write(10).point.slot;
        log_entries(&mut rig, 8);
        disk.fail_after(Some(seed % 40));
        _ = feed_and_checkpoint(&mut rig);
        drop(rig);
        disk.crash();

        let mut rig = start(&disk, Job::Recover);
        log_entries(&mut rig, 8);
        // With no space at all, no file can be made.
        disk.set_capacity(Some(0));
        rig.store.run(Job::AppendFeed(rig.state.ledger.take_trails(usize::MAX))).unwrap();
        scrub(&rig);
        assert!(read_whole(&rig) < first && !reach(&rig).has_gap, "seed {seed}");
    }
}

/// A replica whose feed has long blocks in files that had short ones. After its restart, it knows no better than to hand out
/// those files to their ends.
fn restarted_with_reused_files() -> (MemoryDisk, Rig) {
    let (disk, feed_bytes) = (MemoryDisk::new(0), 16 * 2 * PAGE as u64);
    let start = |job| {
        let store = open_with(&disk, feed_bytes);
        Rig { state: intact(recovery(store.run(job).unwrap())), store }
    };
    let mut rig =
        start(Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) });
    for commands in [[1; 1_200].as_slice(), &[50, 300].repeat(6)].concat() {
        rig.write(commands);
        feed_and_checkpoint(&mut rig).unwrap();
    }
    drop(rig);
    let rig = start(Job::Recover);
    (disk, rig)
}

#[test]
fn a_peer_repairs_a_feed_from_files_that_end_in_blocks_of_their_earlier_use() {
    let ((_, peer), (disk, rig)) = (restarted_with_reused_files(), restarted_with_reused_files());
    (1..disk.list("feed").unwrap().len() - 1).for_each(|file| flip(&disk, file, 0));
    scrub(&rig);
    repair_from(&rig, &peer).unwrap();
    assert_eq!(read_whole(&rig), read_whole(&peer));
}

#[test]
fn a_child_keeps_all_of_its_own_feed_and_none_of_its_parents_through_a_power_cut_at_any_step() {
    for seed in 0..120 {
        let disk = MemoryDisk::new(seed);
        let mut rig = start(
            &disk,
            Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) },
        );
        log_entries(&mut rig, 30);
        feed_and_checkpoint(&mut rig).unwrap();
        log_entries(&mut rig, 2);
        let cut = rig.state.ledger.applied().slot;
        log_entries(&mut rig, 2);
        // The files end before the cut, or go on past it.
        if seed % 2 == 0 {
            feed_and_checkpoint(&mut rig).unwrap();
        }
        disk.fail_after(Some(seed / 2 % 30));
        _ = rig.store.run(Job::BeginFeedAfter(cut));
        drop(rig);
        disk.crash();

        let mut rig = start(&disk, Job::Recover);
        rig.store.run(Job::BeginFeedAfter(cut)).unwrap();
        log_entries(&mut rig, 2);
        feed_and_checkpoint(&mut rig).unwrap();
        assert_eq!((read_whole(&rig), reach(&rig).stranded_bytes), (cut.next(), 0), "seed {seed}");
        assert_eq!(ask(&rig, Call::Read { after: Slot(0), needed: cut }), Reply::Gone(cut.next()));
        let Reply::Ranges(ranges) = ask(&rig, Call::Ranges) else { panic!("it serves") };
        assert_eq!(ranges.gaps().next(), None, "seed {seed}");
    }
}
