//! A small continuous backup in `samples/`, which every later release must go on restoring.
//!
//! It is of a cluster of release 0.4 with 20 accounts on two shards. Account 100 was opened, the follower was killed and started again, shard 0
//! was split, and account 101 was opened. The child has no base of its own.

use std::time::Duration;

use types::{Slot, UnixTime};

use crate::backup::sample::new_cluster;
use crate::backup::{Backup, Place, When};

const OPENED: [Slot; 2] = [Slot(1_799_551_187_752), Slot(1_799_551_189_409)];

fn open(when: When) -> Backup {
    Backup::open_at(Place::at(concat!(env!("CARGO_MANIFEST_DIR"), "/samples/continuous-101")).unwrap(), when)
        .unwrap()
}

/// Its shards and its accounts.
fn counts(when: When) -> (usize, u64) {
    let shards = open(when).verify().unwrap();
    (shards.len(), shards.iter().map(|shard| shard.stats.accounts).sum())
}

#[test]
fn each_moment_of_the_sample_has_just_its_shards_and_accounts() {
    let around = OPENED.map(|slot| [Slot(slot.0 - 1), slot].map(|it| counts(When::Slot(it))));
    assert_eq!(around, [[(2, 20), (2, 21)], [(3, 21), (3, 22)]]);
    assert_eq!(counts(When::Latest), (3, 22));
    // In that release a slot's number was its time.
    let time = UnixTime(0) + Duration::from_millis(OPENED[1].0);
    assert_eq!([UnixTime(time.0 - 1), time].map(|it| counts(When::Time(it))), around[1]);
}

#[test]
fn machines_that_restore_one_slot_make_one_cluster_and_another_slot_makes_another() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = new_cluster(folder.path());
    let configurations = |when| open(when).summary().configurations_for(&cluster).unwrap();
    let latest = open(When::Latest).summary().slot;
    assert_eq!(configurations(When::Latest), configurations(When::Slot(latest)));
    assert_ne!(configurations(When::Latest), configurations(When::Slot(Slot(latest.0 - 1))));
}
