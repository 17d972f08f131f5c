//! Accepted losses, restores and their notices.

use client::{Decision, Reply};
use types::{Branch, Digest, Lineage, NodeId, Origin, Point, Request};

use super::*;
use crate::entry::Span;
use crate::writer::restore::cross_restore;
use crate::{Notice, Settlement, notice};

#[test]
fn lost_changes_leave_lookups_at_once_and_every_file_even_if_the_repair_is_interrupted() {
    for (shard, records, is_interrupted) in
        [(Some(ShardId(1)), 60, true), (None, 60, false), (Some(ShardId(0)), 1, false)]
    {
        let mut rig = Rig { ages: SOME_LATE, ..Rig::new(records, 150) };
        let archive = rig.archive();
        (0..140).for_each(|_| rig.feed(2));
        rig.check_lookups(&archive, 50);
        let lost = rig.give_up(shard, rig.expected[100].position.slot);
        rig.check_lookups(&archive, 50);
        if is_interrupted {
            fs::write(rig.path().join("lost"), "in the way").unwrap();
            assert!(rig.work().repair().is_err());
            fs::remove_file(rig.path().join("lost")).unwrap();
        }
        rig.restart();
        assert!(rig.files_of("lost") == lost);
        rig.check_lookups(&archive, 50);
        (0..20).for_each(|_| rig.feed(2));
        rig.restart();
        rig.check_closed();
    }
}

#[test]
fn files_that_were_away_during_a_repair_are_missed_and_lose_their_lost_changes_once_they_are_back() {
    // Small files are merged, and a small file may be lost as a whole.
    for (records, age_millis) in [(30, 60_000), (1, 0), (1_000, 0)] {
        for shard in [None, Some(ShardId(1))] {
            let mut rig = Rig::new(records, age_millis);
            (0..20).for_each(|round| rig.feed(1 + round % 3));
            let (away, names) = (rig.path().join("away"), rig.place().list(published::FOLDER).unwrap());
            fs::rename(rig.path().join(published::FOLDER), &away).unwrap();
            let lost = rig.give_up(shard, rig.expected[10].position.slot);
            rig.restart();
            let scan =
                rig.archive().read(|view| view.for_each_change(UnixTime(0)..UnixTime(u64::MAX), |_| {}));
            assert!(matches!(scan, Err(ArchiveError::Missing(_))));
            (0..10).for_each(|_| rig.feed(2));
            for name in &names {
                let file = rig.path().join(name);
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::rename(away.join(&name[published::FOLDER.len() + 1..]), file).unwrap();
            }
            rig.check_lookups(&rig.archive(), 2);
            rig.restart();
            assert!(rig.files_of("lost") == lost);
            rig.check_closed();
        }
    }
}

#[test]
fn a_copy_of_a_file_from_before_its_repair_brings_nothing_lost_back() {
    let mut rig = Rig::new(30, 60_000);
    (0..3).for_each(|_| rig.feed(3));
    let file = rig.path().join(&rig.place().list(published::FOLDER).unwrap()[0]);
    let copy = fs::read(&file).unwrap();
    rig.give_up(None, rig.expected[0].position.slot);
    rig.work().repair().unwrap();
    fs::write(file, copy).unwrap();
    rig.check_lookups(&rig.archive(), 2);
    rig.restart();
    rig.check_closed();
}

#[test]
fn a_notice_stops_a_query_of_any_one_day_also_of_a_day_that_begins_later() {
    let mut rig = Rig::new(1, 0);
    rig.feed(1);
    Notice::Risk.post(&rig.place()).unwrap();
    rig.slots = [FIRST_SLOT + 20_000; 2];
    rig.feed(1);
    let texts = |rig: &Rig| {
        let is_text = |name: &String| !rig.place().read(name).unwrap().unwrap().starts_with(b"PAR1");
        let names = rig.place().list(published::FOLDER).unwrap().into_iter().filter(is_text);
        Vec::from_iter(names.map(|name| published::folder_of(&name).to_owned()))
    };
    assert_eq!(texts(&rig), ["changes/date=2027-12-31", "changes/date=2028-01-01", "changes/unconfirmed"]);
    assert!(matches!(rig.archive().history(AccountId(0), RequestId(0)), Err(ArchiveError::Noticed(_))));
    notice::remove(&rig.place(), &notice::posted(&rig.place()).unwrap()[0]).unwrap();
    rig.check_closed();
}

fn restore(rig: &Rig, cluster: u64, origin: Origin) -> Track {
    rig.edit(|manifest| cross_restore(manifest, ClusterId(cluster), origin, None).unwrap());
    rig.work().repair().unwrap();
    rig.writer.head().tracks[0]
}

/// Each shard has as many changes, one in each of these slots.
fn rig_with_slots(count: usize) -> (Rig, Vec<Slot>) {
    let mut rig = Rig::new(10, 60_000);
    for _ in 0..count {
        rig.add(&SHARDS[..1], 1);
        rig.writer.tidy().unwrap();
    }
    rig.edit(|manifest| manifest.tracks[1] = manifest.tracks[0]);
    let slots = rig.expected.iter().map(|change| change.position.slot).collect();
    (rig, slots)
}

#[test]
fn a_backup_with_changes_that_the_archive_has_given_up_leaves_a_gap() {
    for (second_backup, has_gap) in [(5, false), (10, false), (20, true)] {
        let (rig, slots) = rig_with_slots(30);
        let backup =
            |index: usize| Origin { cluster: CLUSTER, slot: slots[index], settled: slots[index - 1] };
        restore(&rig, 2, backup(10));
        rig.edit(|manifest| manifest.tracks[0].slot = slots[10].first_after_restore(ClusterId(2)));
        let (mut manifest, stranger) =
            (Manifest::clone(&rig.writer.head()), Origin { cluster: ClusterId(9), ..backup(5) });
        assert!(matches!(
            cross_restore(&mut manifest, ClusterId(3), stranger, None),
            Err(ArchiveError::NotRestored)
        ));
        let track = restore(&rig, 3, backup(second_backup));
        assert_eq!(track.gapless_since.is_none(), has_gap);
        assert_eq!(track.unconfirmed_through, if has_gap { slots[10] } else { Slot(0) });
        assert_eq!(rig.files_of(published::FOLDER).len(), second_backup.min(10) + 1);
    }
}

#[test]
fn a_small_archive_can_return_to_its_first_cluster_after_many_restores() {
    let (rig, slots) = rig_with_slots(3);
    let mut manifest = Manifest::clone(&rig.writer.head());
    for cluster in 1..20 {
        let origin = Origin { cluster: ClusterId(cluster), slot: slots[1], settled: slots[0] };
        cross_restore(&mut manifest, ClusterId(cluster + 1), origin, None).unwrap();
    }
    let mut manifest = Manifest::decode("it", &manifest::to_json(&manifest)).unwrap();
    assert!(manifest.return_to(CLUSTER));
    assert_eq!(manifest.progress().slot, slots[1]);
}

#[test]
fn a_backup_beyond_the_end_of_one_shard_leaves_a_gap_and_the_other_shards_changes() {
    let (rig, slots) = rig_with_slots(30);
    rig.edit(|manifest| manifest.tracks[1].slot = slots[5]);
    let track = restore(&rig, 2, Origin { cluster: CLUSTER, slot: slots[20], settled: slots[0] });
    assert_eq!((track.gapless_since, track.unconfirmed_through), (None, Slot(0)));
    assert!(rig.files_of(published::FOLDER) == rig.expected[..=20]);
}

/// The history that the archive followed may have committed entries that the backup's never had.
#[test]
fn no_request_is_settled_with_what_came_before_a_backup_of_a_history_that_was_given_up() {
    let (rig, slots) = rig_with_slots(30);
    let [settled, slot, resumed] = [5, 10, 20].map(|index| slots[index]);
    rig.edit(|manifest| manifest.given_up.push(Span(slot, resumed)));
    let track = restore(&rig, 2, Origin { cluster: CLUSTER, slot, settled });
    assert_eq!((track.gapless_since, track.unconfirmed_through), (None, slot));
}

#[test]
fn a_backup_from_between_two_branches_leaves_a_gap_only_if_it_goes_further_in_the_first() {
    let branch = |first, through| Branch { first: Point { slot: Slot(first), digest: Digest(1) }, through };
    for (end, has_gap) in [(20, false), (25, true)] {
        let (rig, slots) = rig_with_slots(1);
        let mut manifest = Manifest::clone(&rig.writer.head());
        let lineage = Lineage::from_iter([branch(10, Slot(20)), branch(40, slots[0])]);
        manifest.tracks.iter_mut().for_each(|track| track.lineage = lineage);
        let origin @ Origin { cluster, slot, .. } =
            Origin { cluster: CLUSTER, slot: Slot(30), settled: Slot(10) };
        let lineages = vec![Lineage::from_iter([branch(10, Slot(end))]); manifest.tracks.len()];
        let backup = crate::BackupHistory {
            cluster,
            slot,
            lineages,
            children: Vec::new(),
            unchanged_after: None,
            place: None,
        };
        cross_restore(&mut manifest, ClusterId(2), origin, Some(&backup)).unwrap();
        assert_eq!(manifest.tracks[0].gapless_since.is_none(), has_gap, "{end}");
    }
}

#[test]
fn a_moment_within_the_slots_of_a_loss_leaves_no_gap_if_the_archive_has_all_its_entries() {
    let branch = |first, through| Branch { first: Point { slot: Slot(first), digest: Digest(1) }, through };
    for (end, has_gap) in [(20, false), (25, true)] {
        let (rig, slots) = rig_with_slots(1);
        let mut manifest = Manifest::clone(&rig.writer.head());
        let lineage = Lineage::from_iter([branch(10, Slot(20)), branch(40, slots[0])]);
        manifest.tracks.iter_mut().for_each(|track| track.lineage = lineage);
        manifest.given_up.push(Span(Slot(21), Slot(39)));
        let origin @ Origin { cluster, slot, .. } =
            Origin { cluster: CLUSTER, slot: Slot(30), settled: Slot(10) };
        let lineages = vec![Lineage::from_iter([branch(10, Slot(end))]); manifest.tracks.len()];
        let backup = crate::BackupHistory {
            cluster,
            slot,
            lineages,
            children: Vec::new(),
            unchanged_after: None,
            place: None,
        };
        // The second restore finds the archive of the first one's cluster.
        for restored in [2, 3] {
            cross_restore(&mut manifest, ClusterId(restored), origin, Some(&backup)).unwrap();
            assert_eq!(manifest.tracks[0].gapless_since.is_none(), has_gap, "{end}");
        }
    }
}

#[test]
fn a_backup_is_of_another_history_if_it_lies_between_two_branches_or_in_one_that_was_never_read() {
    let branch = |first, through| Branch { first: Point { slot: Slot(first), digest: Digest(1) }, through };
    for (settled, slot, has_gap) in [(10, 20, false), (40, 50, false), (10, 30, true), (30, 50, true)] {
        let (rig, slots) = rig_with_slots(1);
        let lineage = Lineage::from_iter([branch(10, Slot(20)), branch(40, slots[0])]);
        rig.edit(|manifest| manifest.tracks.iter_mut().for_each(|track| track.lineage = lineage));
        let origin = Origin { cluster: CLUSTER, slot: Slot(slot), settled: Slot(settled) };
        assert_eq!(restore(&rig, 2, origin).unconfirmed_through > Slot(0), has_gap, "{origin:?}");
    }
}

#[test]
fn a_request_is_settled_only_by_an_archive_that_has_read_its_shards_history_whatever_other_shards_do() {
    let mut rig = Rig::new(10, 60_000);
    rig.add(&SHARDS[..1], 1);
    let (change, end) = (rig.expected[0].clone(), Slot(rig.slots[0]));
    let branch = |digest, through| Branch { first: Point { slot: Slot(1), digest: Digest(digest) }, through };
    rig.edit(|manifest| manifest.tracks[0].lineage = Lineage::from_iter([branch(1, end)]));
    let (archive, later) = (rig.archive(), branch(2, end.next()));
    let is_refused = |branches: [Branch; 2]| {
        let mut payload = Vec::new();
        Lineage::from_iter(branches).encode(&mut payload);
        let read = Decision {
            outcome: Outcome::OK,
            position: Position::default(),
            balance: 0,
            payload,
            node: NodeId(0),
        };
        let request =
            Request { kind: Kind::REVERSE, id: change.id, account: change.account, amount: 0, payload: &[] };
        let settlement = archive.settle(&request, &Reply::Decided(read.clone())).unwrap();
        let is_refused = settlement == Settlement::Reply(Reply::Refused(Outcome::ARCHIVE_BEHIND));
        assert_eq!(archive.read(|view| view.confirm(&read)).is_err(), is_refused);
        is_refused
    };
    assert!(!is_refused([branch(1, end), later]), "an ordinary change of epoch");
    assert!(is_refused([branch(1, Slot(end.0 - 1)), later]), "a loss");
    assert!(is_refused([branch(3, end), later]), "another history in the same slots");
}
