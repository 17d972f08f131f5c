//! After an accepted loss, the feed has only the history that the ledger goes on with.

use std::sync::Arc;

use storage::{Checkpoint, Disk, Done, Job, MemoryDisk, Store};
use types::feed::{Block, Call, Reply};
use types::planted::{Bug, plant};
use types::{Configuration, Ended, Epoch, Point, Slot};

use crate::feed::{ask, feed_and_checkpoint, open, repair_from, start};
use crate::rig::{Rig, configuration, entry_after};

const KEPT: usize = 12;

/// A replica with [`KEPT`] entries of the first epoch, and then so many more of `epoch`. Returns the last of the former too.
fn replica(disk: &MemoryDisk, epoch: u64, more: usize) -> (Rig, Point) {
    let empty = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
    let mut rig = start(disk, empty);
    let cut = (0..KEPT).map(|_| rig.write(1).point).last().unwrap();
    (0..more).for_each(|_| write(&mut rig, epoch));
    feed_and_checkpoint(&mut rig).unwrap();
    (rig, cut)
}

fn write(rig: &mut Rig, epoch: u64) {
    let entry = rig.append(epoch, 1);
    rig.commit(entry.point.slot);
    rig.sync().unwrap();
}

/// Gives up the folder but for its feed, and stores the parts of `source`. Returns the job that installs them.
fn prepare_copy(store: &Store<MemoryDisk>, source: &Rig, ended: Vec<Ended>) -> Job {
    store.run(Job::Clear { keep: Vec::new() }).unwrap();
    let checkpoint = source.state.checkpoint.clone();
    for &id in &checkpoint.parts {
        let Ok(Done::PartRead { bytes, .. }) = source.store.run(Job::ReadPart { reader: 0, id }) else {
            panic!("it reads")
        };
        store.run(Job::StorePart { id, bytes: bytes.unwrap(), attempt: None }).unwrap();
    }
    Job::Install { checkpoint, configuration: Configuration { ended, ..configuration(2) } }
}

/// Every entry that a reader from the start gets, until it gets no more.
fn served(rig: &Rig) -> Vec<Point> {
    let mut points: Vec<Point> = Vec::new();
    while let Reply::Page(mut page) =
        ask(rig, Call::Read { after: points.last().map_or(Slot(0), |it| it.slot), needed: Slot(0) })
        && !page.blocks.is_empty()
    {
        points.extend(std::iter::from_fn(|| Some(Block::take(&mut page.blocks).ok()?.head.point)));
    }
    points
}

fn has_set_aside(disk: &MemoryDisk) -> bool {
    disk.list("feed").unwrap().iter().any(|name| name.starts_with("given-up"))
}

#[test]
fn blocks_past_a_cut_are_set_aside_when_a_checkpoint_is_copied_even_through_a_power_cut() {
    for seed in 0..120 {
        let disk = MemoryDisk::new(seed);
        let ((rig, cut), (survivor, _)) =
            (replica(&disk, 1, 15), replica(&MemoryDisk::new(0), 2, [0, 5, 30][seed as usize % 3]));
        let ended = vec![Ended { epoch: Epoch(1), cut, loss: None }];
        let install = prepare_copy(&rig.store, &survivor, ended.clone());
        let first = open(&disk);
        disk.fail_after(Some(seed / 3));
        _ = first.run(install);
        disk.crash();

        let store = open(&disk);
        let rig = start(&disk, prepare_copy(&store, &survivor, ended));
        assert_eq!(served(&rig), served(&survivor)[..KEPT], "seed {seed}");
        repair_from(&rig, &survivor).unwrap();
        assert_eq!(served(&rig), served(&survivor), "seed {seed}");
        assert!(has_set_aside(&disk));
    }
}

#[test]
fn the_planted_bug_serves_blocks_past_a_cut() {
    let has_only_what_was_kept = |bug| {
        let disk = MemoryDisk::new(0);
        let ((rig, cut), (survivor, _)) = (replica(&disk, 1, 15), replica(&MemoryDisk::new(0), 2, 30));
        let ended = vec![Ended { epoch: Epoch(1), cut, loss: None }];
        plant(bug);
        let rig = start(&disk, prepare_copy(&rig.store, &survivor, ended));
        plant(None);
        served(&rig) == served(&survivor)[..KEPT]
    };
    assert_eq!([None, Some(Bug::FeedKeepsWhatWasGivenUp)].map(has_only_what_was_kept), [true, false]);
}

#[test]
fn blocks_ahead_of_the_ledger_are_not_served_and_give_way_to_what_it_applies() {
    let disk = MemoryDisk::new(0);
    let ((rig, _), (mut survivor, _)) = (replica(&disk, 1, 15), replica(&MemoryDisk::new(0), 2, 0));
    let mut rig = start(&disk, prepare_copy(&rig.store, &survivor, Vec::new()));
    assert_eq!(served(&rig), served(&survivor));
    for rig in [&mut rig, &mut survivor] {
        (0..3).for_each(|_| write(rig, 2));
        feed_and_checkpoint(rig).unwrap();
    }
    assert_eq!(served(&rig), served(&survivor));
    assert_eq!(served(&start(&disk, Job::Recover)), served(&survivor));
    assert!(has_set_aside(&disk));
}

#[test]
fn blocks_that_another_replicas_pass_over_are_set_aside_although_their_cut_is_forgotten() {
    let disk = MemoryDisk::new(0);
    let ((rig, _), (mut survivor, cut)) = (replica(&disk, 1, 15), replica(&MemoryDisk::new(0), 2, 0));
    let later = entry_after(Point { slot: Slot(cut.slot.0 + 100), ..cut }, 2, 1);
    survivor.state.log.append_entry(&later);
    survivor.state.tail.push_back(later);
    write(&mut survivor, 2);
    feed_and_checkpoint(&mut survivor).unwrap();

    let rig = start(&disk, prepare_copy(&rig.store, &survivor, Vec::new()));
    repair_from(&rig, &survivor).unwrap();
    assert_eq!(served(&rig), served(&survivor));
}
