//! Several writers, of which any may be frozen between any two of its steps.

use std::sync::atomic::AtomicBool;

use super::*;
use crate::entry::{Entry, Extent};
use crate::manifest::List;

#[test]
fn of_two_writers_that_have_read_the_same_changes_only_one_commits_them() {
    let mut rig = Rig::new(10, 60_000);
    let (other, step) = (rig.another_writer(), rig.step(ShardId(0), 5));
    rig.expected.clone_from(&step.changes);
    let again =
        Step { changes: step.changes.clone(), shard: step.shard, tracks: step.tracks, ..Step::default() };
    let (ours, theirs) = (rig.work(), Work::new(&other, other.head()));
    let staged = stage(&ours, [again]);
    theirs.add(stage(&theirs, [step])).unwrap();
    assert!(matches!(ours.add(staged), Err(ArchiveError::Overtaken)));
    rig.feed(1);
    rig.check_closed();
}

#[test]
fn a_frozen_writer_whose_number_is_free_again_does_not_take_its_commit_for_made() {
    let mut rig = Rig::new(10, 60_000);
    let (frozen, step) = (rig.another_writer(), rig.step(ShardId(0), 5));
    let work = Work::new(&frozen, frozen.head());
    let staged = stage(&work, [step]);
    (0..commits::KEPT).for_each(|_| rig.feed(2));
    assert!(rig.place().read(&commits::name_of(frozen.head().number + 1)).unwrap().is_none());
    assert!(matches!(work.add(staged), Err(ArchiveError::Overtaken)));
    frozen.close().unwrap();
    rig.check_closed();
}

#[test]
fn a_frozen_keeper_publishes_nothing_twice_and_brings_nothing_lost_back() {
    for steps_before in 0..2 {
        let mut rig = Rig::new(1_000, 0);
        (0..3).for_each(|_| rig.add(&SHARDS, 3));
        let frozen = rig.another_writer();
        (0..steps_before).for_each(|_| assert!(Work::new(&frozen, frozen.head()).publish_next().unwrap()));
        let work = Work::new(&frozen, frozen.head());
        rig.feed(3);
        rig.give_up(None, Slot(FIRST_SLOT));
        rig.work().repair().unwrap();
        rig.feed(3);
        work.publish_next().unwrap();
        rig.check_closed();
    }
}

#[test]
fn files_of_a_term_that_has_ended_are_removed_and_can_no_longer_be_committed() {
    let mut rig = Rig::new(10, 60_000);
    let (slow, step) = (rig.another_writer(), rig.step(ShardId(0), 5));
    let work = Work::new(&slow, slow.head());
    let staged = stage(&work, [step]);
    rig.work().sweep().unwrap();
    assert!(!rig.place().list(PRIVATE).unwrap().is_empty());
    rig.restart();
    assert!(rig.place().list(PRIVATE).unwrap().is_empty());
    assert!(matches!(work.add(staged), Err(ArchiveError::Overtaken)));
}

#[test]
fn archivers_divide_the_shards_and_one_that_leaves_hands_its_own_over() {
    let rig = Rig::new(10, 60_000);
    let shards = || Vec::from_iter(rig.archive().status().unwrap().archivers.into_iter().map(|it| it.shards));
    let [first, second, third] = [(); 3].map(|()| rig.another_writer());
    assert_eq!(shards(), [&SHARDS[..1], &SHARDS[1..], &[]]);
    [first, third].iter().for_each(|writer| writer.close().unwrap());
    assert_eq!((shards(), second.rank_in(&second.refresh().unwrap())), (vec![SHARDS.to_vec()], Some(0)));
}

#[test]
fn keepers_that_race_each_other_and_a_sweep_lose_nothing() {
    let mut rig = Rig { ages: SOME_LATE, ..Rig::new(64, 100) };
    let (keepers, is_done) = ([(); 2].map(|()| rig.another_writer()), AtomicBool::new(false));
    thread::scope(|scope| {
        for keeper in &keepers {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    keeper.tidy().unwrap();
                }
            });
        }
        for round in 1..=100 {
            rig.add(&SHARDS[round % 2..][..1], 6);
            if round % 20 == 0 {
                rig.writer = rig.another_writer();
                // It gives up if a page is merged away meanwhile.
                _ = rig.work().sweep();
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
    rig.check_closed();
}

/// It was frozen between making its commit and reading that back, and its number has been removed, or used by another frozen writer.
#[test]
fn a_writer_that_cannot_tell_whether_its_commit_was_made_removes_none_of_its_files() {
    let mut rig = Rig::new(1_000, 60_000);
    rig.add(&SHARDS, 3);
    let frozen = rig.another_writer();
    let (work, old) = (Work::new(&frozen, frozen.head()), frozen.head().timely.clone());
    let new = index::merge(&rig.place(), &work.manifest, &old, &work).unwrap();
    assert!(rig.work().replace(List::Timely, &old, &new).unwrap());
    (0..commits::KEPT).for_each(|_| rig.edit(|_| {}));
    rig.place().write(&commits::name_of(frozen.head().number + 1), &"another's".into()).unwrap();
    let replaced = work.replace(List::Timely, &old, &new);
    frozen.close().unwrap();
    rig.check_closed();
    assert!(matches!(replaced, Err(ArchiveError::Overtaken)));
}

/// `expire` may work on one sequence for minutes, and would otherwise never end beside an archiver.
#[test]
fn work_is_committed_although_it_has_outlasted_all_commits_that_are_kept() {
    let mut rig = Rig::new(1_000, 60_000);
    rig.add(&SHARDS, 3);
    let slow = rig.another_writer();
    let (work, old) = (Work::new(&slow, slow.head()), slow.head().timely.clone());
    let new = index::merge(&rig.place(), &work.manifest, &old, &work).unwrap();
    (0..=commits::KEPT).for_each(|_| rig.add(&SHARDS, 1));
    assert!(work.replace(List::Timely, &old, &new).unwrap());
    rig.check_closed();
}

#[test]
fn work_begins_again_if_its_files_are_swept_away_with_its_term() {
    let mut rig = Rig::new(1_000, 60_000);
    let (slow, mut terms) = (rig.another_writer(), 0);
    let read_back = |work: &Work| {
        let page =
            work.write_page(&[Entry::new("run".into(), Role::Merged, Extent::at(Slot(1), UnixTime(1)), 0)])?;
        terms += 1;
        if terms == 1 {
            rig.restart();
        }
        page.unwrap().read_page(&slow.place)
    };
    assert_eq!((slow.insist(read_back).unwrap().len(), terms), (1, 2));
}

#[test]
fn a_frozen_keeper_brings_back_no_file_that_has_expired() {
    let mut rig = Rig::new(1_000, 0);
    rig.add(&SHARDS, 3);
    rig.work().publish_next().unwrap();
    let frozen = rig.another_writer();
    let (work, staged) =
        (Work::new(&frozen, frozen.head()), frozen.head().runs[0].staged_as.clone().unwrap());
    let bytes = rig.place().read(&staged).unwrap().unwrap();
    (rig.slots, rig.expected) = ([FIRST_SLOT + 20_000; 2], Vec::new());
    rig.feed(3);
    expire(rig.place(), UnixTime((FIRST_SLOT + 10_000) * 1_000_000), rig.limits).unwrap();
    // It had read these before it was frozen.
    rig.place().write(&staged, &bytes).unwrap();
    assert!(matches!(work.publish_next(), Err(ArchiveError::Overtaken)));
    rig.check_closed();
}

#[test]
fn the_upkeep_of_an_archiver_that_is_cut_off_is_no_sign_of_life() {
    let mut rig = Rig::new(10, 0);
    rig.add(&SHARDS, 5);
    let keeper = rig.another_writer();
    let before = keeper.head();
    keeper.is_cut_off.store(true, Ordering::Relaxed);
    keeper.tidy().unwrap();
    assert!(keeper.head().number > before.number);
    assert_eq!(keeper.head().archivers[0].last_commit, before.archivers[0].last_commit);
}

/// Every call waits while it is locked.
#[derive(Debug, Default)]
struct Gate(Mutex<()>);

impl place::Faults for Gate {
    fn fails(&self) -> bool {
        self.0.lock().is_err()
    }

    fn omit(&self, _: &mut Vec<String>) {}
}

#[test]
fn all_changes_that_wait_for_a_slow_commit_share_the_next() {
    const THREADS: usize = 8;
    let (rig, gate) = (Rig::new(10, 0), Arc::new(Gate::default()));
    let writer = Writer::open(rig.place().with_faults(gate.clone()), CLUSTER, rig.limits).unwrap();
    let (before, closed) = (writer.head(), gate.0.lock().unwrap());
    let count = |manifest: &mut Manifest| {
        manifest.horizon.0 += 1;
        Ok(true)
    };
    thread::scope(|scope| {
        let mut threads = 0;
        // The first few may have joined the commit that is held up.
        while writer.rounds.waiting() < THREADS {
            scope.spawn(|| writer.commit(before.term, count).unwrap());
            threads += 1;
            thread::sleep(Duration::from_millis(2));
        }
        drop(closed);
        while writer.head().horizon.0 < threads {
            thread::sleep(Duration::from_millis(2));
        }
    });
    let second = commits::name_of(before.number + 2);
    let second = Manifest::decode(&second, &rig.place().read(&second).unwrap().unwrap()).unwrap();
    assert!(second.horizon.0 > THREADS as u64);
}
