//! The feed's files, through power cuts and within their budget.

use std::sync::Arc;

use ledger::Memory;
use storage::{Checkpoint, Disk, Job, MemoryDisk, Store, StoreError};
use wire::feed::{Block, Call, Frontier, Reply, Stamp};
use wire::{Slot, Tuning};

use crate::rig::{IDENTITY, Rig, intact, record, recovery, settings};

const FEED_BYTES: u64 = 16 << 10;

fn start(disk: &MemoryDisk, job: Job) -> Rig {
    let tuning = Tuning { log_bytes: 1 << 20, feed_bytes: FEED_BYTES, ..Tuning::default() };
    let store = Store::open(disk.clone(), IDENTITY, settings(), tuning, Memory::default()).unwrap();
    Rig { state: intact(recovery(store.run(job).unwrap())), store }
}

fn log_entries(rig: &mut Rig, count: usize) {
    (0..count).for_each(|_| drop(rig.write(10)));
}

fn feed_and_checkpoint(rig: &mut Rig) -> Result<(), StoreError> {
    rig.store.run(Job::AppendFeed(rig.state.ledger.take_trails(usize::MAX)))?;
    rig.checkpoint()
}

/// Reads from as far back as the feed reaches to its end, which must be the ledger's. Returns where it began.
fn read_whole(rig: &Rig) -> Slot {
    let applied = rig.state.ledger.applied().slot;
    let frontier = Frontier { applied, idle_through: Stamp::default() };
    let ask = |call| rig.store.answer_reader(call, Some(frontier)).unwrap();
    let Reply::Reach(reach) = ask(Call::Reach) else { panic!("it serves") };
    let mut after = Slot(reach.oldest.0 - 1);
    while after < applied {
        let Reply::Page(mut page) = ask(Call::Read(after)) else { panic!("nothing follows slot {after}") };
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
        let mut rig =
            start(&disk, Job::Install { checkpoint: Arc::new(Checkpoint::empty()), record: record(1) });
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
