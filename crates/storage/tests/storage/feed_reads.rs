//! Reading the feed's files from a disk that fails or lies, and blocks that are too long for one message.

use std::sync::{Arc, Mutex};

use ledger::Memory;
use storage::{Access, Checkpoint, Disk, DiskFile, Done, Job, MemoryDisk, Store, StoreError};
use types::feed::{Block, Call, Frontier, Reply};
use types::{Slot, Tuning};
use xxhash_rust::xxh3::xxh3_64;

use crate::rig::{IDENTITY, PAGE, Rig, configuration, intact, recovery, settings};
use crate::troubled::{Trouble, Troubled};

const OPEN_FILE: &str = "feed/00000000000000000000-open";

fn start<D: Disk>(disk: D, job: Job) -> Rig<D> {
    let tuning = Tuning { log_bytes: 1 << 20, feed_bytes: 256 << 20, ..Tuning::default() };
    let store = Store::open(disk, IDENTITY, settings(), tuning, Memory::default()).unwrap();
    Rig { state: intact(recovery(store.run(job).unwrap())), store }
}

/// A replica with so many entries in its log and in its feed's one file.
fn replica(entries: usize) -> (MemoryDisk, Rig) {
    let disk = MemoryDisk::new(0);
    let empty = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let mut rig = start(disk.clone(), empty);
    (0..entries).for_each(|_| drop(rig.write(10)));
    rig.store.run(Job::AppendFeed(rig.state.ledger.take_trails(usize::MAX))).unwrap();
    (disk, rig)
}

fn ask<D: Disk>(rig: &Rig<D>, call: Call) -> Reply {
    rig.store.answer_reader(call, Some(Frontier { applied: rig.state.ledger.applied().slot })).unwrap()
}

/// How many entries the files have, once they have been read from the disk.
fn entries_on_disk<D: Disk>(rig: &Rig<D>) -> u64 {
    let mut next = Some(Slot::NEVER);
    while let Some(Reply::Scrubbed(scrubbed)) = next.map(|slot| ask(rig, Call::Scrub(slot))) {
        next = scrubbed.next;
    }
    let Ok(Done::FeedListed { ranges, .. }) = rig.store.run(Job::ListFeed { reader: 0, ended: Vec::new() })
    else {
        panic!("it lists")
    };
    ranges.runs.iter().map(|run| (run.through.0 - run.after.0) / 2).sum()
}

#[test]
fn blocks_that_only_the_page_cache_has_after_a_failed_sync_are_made_again() {
    let (disk, _) = replica(40);
    let file = disk.open(OPEN_FILE, Access::Buffered).unwrap();
    let mut cached = vec![0; file.bytes().unwrap() as usize];
    file.read_at(0, &mut cached).unwrap();
    disk.corrupt(OPEN_FILE, PAGE..2 * PAGE, |_| 0);
    let trouble = Trouble { cached: Some(cached), ..Trouble::of(OPEN_FILE) };
    assert_eq!(entries_on_disk(&start(Troubled(disk, Arc::new(Mutex::new(trouble))), Job::Recover)), 40);
}

#[test]
fn after_a_failed_sync_the_feed_takes_nothing_more() {
    for is_in_a_repair in [false, true] {
        let (disk, _) = replica(40);
        let trouble = Arc::new(Mutex::new(Trouble::of(OPEN_FILE)));
        let mut rig = start(Troubled(disk.clone(), Arc::clone(&trouble)), Job::Recover);
        trouble.lock().unwrap().fails_next_sync = true;
        let first = if is_in_a_repair {
            disk.corrupt(OPEN_FILE, PAGE..2 * PAGE, |_| 0);
            ask(&rig, Call::Scrub(Slot::NEVER));
            rig.store.run(Job::RepairFeed { gap: Slot(0), blocks: Vec::new().into() }).map(drop)
        } else {
            rig.checkpoint()
        };
        assert!(first.is_err_and(|error| !matches!(error, StoreError::FailedBefore)));
        rig.write(10);
        let next = rig.store.run(Job::AppendFeed(rig.state.ledger.take_trails(usize::MAX)));
        assert!(matches!(next, Err(StoreError::FailedBefore)));
    }
}

#[test]
fn an_unreadable_sector_costs_only_the_blocks_in_its_page() {
    for (sector, least) in [(1 << 20, 80), (2 * PAGE as u64, 65)] {
        let (disk, mut rig) = replica(80);
        rig.checkpoint().unwrap();
        let trouble = Trouble { unreadable: sector..sector + 512, ..Trouble::of(OPEN_FILE) };
        let left = entries_on_disk(&start(Troubled(disk, Arc::new(Mutex::new(trouble))), Job::Recover));
        assert!(left >= least, "{left} entries are left");
    }
}

#[test]
fn a_block_that_is_too_long_for_a_message_is_served_in_pieces() {
    let (_, mut source) = replica(0);
    let slot = source.write(1).point.slot;
    let (trails, mut block) = (source.state.ledger.take_trails(usize::MAX), Vec::new());
    trails[0].encode(&mut block);
    block.resize(2 * Block::PIECE_BYTES + 100, 7);
    let (length, checksum) = (block.len() as u32 - 12, xxh3_64(&block[12..]));
    block[..4].copy_from_slice(&length.to_le_bytes());
    block[4..12].copy_from_slice(&checksum.to_le_bytes());
    source.store.run(Job::ExtendFeed { blocks: block.clone().into(), through: slot }).unwrap();
    source.store.run(Job::AppendFeed(trails)).unwrap();

    let for_reader = |offset| {
        let first = Call::Read { after: Slot(0), needed: slot };
        let call = if offset == 0 { first } else { Call::ReadOn { after: Slot(0), offset } };
        let Reply::Page(page) = ask(&source, call) else { panic!("it serves") };
        page.blocks
    };
    let for_replica = |offset| {
        let (reader, after) = (0, Slot(0));
        let job = if offset == 0 {
            Job::ReadFeed { reader, gap: slot }
        } else {
            Job::ReadFeedOn { reader, after, offset }
        };
        let Ok(Done::FeedRead { blocks, .. }) = source.store.run(job) else { panic!("it reads") };
        blocks.unwrap()
    };
    for (piece, offset) in block.chunks(Block::PIECE_BYTES).zip((0..).step_by(Block::PIECE_BYTES)) {
        assert!(for_reader(offset) == piece && for_replica(offset) == piece);
    }
}
