//! Whatever must keep up with the log does more for each sync when it has fallen behind.

use std::sync::Arc;

use ledger::Memory;
use storage::{Checkpoint, Disk, FileDisk, Job, MemoryDisk, Store};
use types::feed::{Block, Call, Frontier, Reply};
use types::{Slot, Tuning};

use crate::rig::{IDENTITY, Rig, configuration, intact, recovery, settings};

const ENTRIES: u64 = 130;

fn start<D: Disk>(disk: D, job: Job) -> Rig<D> {
    let tuning = Tuning { log_bytes: 16 << 20, feed_bytes: 128 << 20, ..Tuning::default() };
    let store = Store::open(disk, IDENTITY, settings(), tuning, Memory::default()).unwrap();
    Rig { state: intact(recovery(store.run(job).unwrap())), store }
}

/// A replica whose feed is some megabytes behind, the job that catches up, and the blocks that it should write.
fn with_backlog<D: Disk>(disk: D) -> (Rig<D>, Job, Vec<u8>) {
    let install = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let mut rig = start(disk, install);
    (0..ENTRIES).for_each(|_| drop(rig.write(1_000)));
    let (trails, mut blocks) = (rig.state.ledger.take_trails(usize::MAX), Vec::new());
    trails.iter().for_each(|trail| trail.encode(&mut blocks));
    (rig, Job::AppendFeed(trails), blocks)
}

fn blocks_in<D: Disk>(rig: &Rig<D>) -> Vec<u8> {
    let (applied, mut after, mut blocks) = (rig.state.ledger.applied().slot, Slot(0), Vec::new());
    while after < applied {
        let reply = rig.store.answer_reader(Call::Read { after, needed: after }, Some(Frontier { applied }));
        let Ok(Reply::Page(mut page)) = reply else { panic!("nothing follows slot {after}") };
        blocks.extend_from_slice(&page.blocks);
        while !page.blocks.is_empty() {
            after = Block::take(&mut page.blocks).unwrap().head.point.slot;
        }
    }
    blocks
}

#[test]
fn the_feed_takes_a_backlog_without_a_sync_and_the_log_makes_up_for_a_power_cut() {
    let disk = MemoryDisk::new(0);
    let (rig, job, blocks) = with_backlog(disk.clone());
    disk.fail_syncs(true);
    rig.store.run(job).unwrap();
    disk.fail_syncs(false);
    drop(rig);
    disk.crash();
    assert!(blocks_in(&start(disk, Job::Recover)) == blocks);
}

#[test]
fn blocks_that_several_threads_encode_are_written_in_order() {
    let folder = tempfile::tempdir().unwrap();
    let (rig, job, blocks) = with_backlog(FileDisk::open(folder.path()).unwrap());
    rig.store.run(job).unwrap();
    assert!(blocks_in(&rig) == blocks);
}

#[test]
fn stamping_keeps_its_lead_while_each_job_takes_as_long_as_many_batches() {
    let mut rig = Rig::install(MemoryDisk::new(0), 1 << 20);
    for _ in 0..3 {
        (0..4).for_each(|_| drop(rig.write(900)));
        let end = rig.state.log.poll_stamp().unwrap();
        assert!(end - rig.state.log.head() >= 128 << 10, "it stamps up to {end}");
        rig.state.log.handle_stamped();
    }
}
