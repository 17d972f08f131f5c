//! One writer, and what lookups make of its files.

use super::*;
use crate::entry::Entry;
use crate::index::Key;
use crate::writer::merges::Taken;

#[test]
fn queries_and_lookups_find_each_change_once_through_merges_restarts_and_a_midnight() {
    let mut rig = Rig::new(400, 150);
    let archive = rig.archive();
    for round in 1..=300 {
        let count = rig.random.random_range(0..if round % 50 == 0 { 450 } else { 4 });
        rig.feed(count);
        if round % 37 == 0 {
            rig.restart();
        }
        if round % 60 == 0 {
            rig.check_published();
            rig.check_lookups(&archive, 17);
        }
    }
    assert!(rig.writer.head().runs.iter().any(|entry| entry.role == Role::Merged));
    assert_eq!(fs::read_dir(rig.path().join(published::FOLDER)).unwrap().count(), 2, "days");
    assert!(rig.place().list(commits::FOLDER).unwrap().len() as u64 <= commits::KEPT);
    rig.check_closed();
}

#[test]
fn an_account_may_fill_many_pages_and_row_groups() {
    let mut rig = Rig::new(1_000_000, 60_000);
    [20_000, 55_000, 5].into_iter().for_each(|count| rig.feed(count));
    rig.check_closed();
}

#[test]
fn a_long_archive_keeps_a_short_manifest_and_a_page_of_transactions_reads_only_some_runs() {
    let mut rig = Rig::new(1, 0);
    // One shard comes back after a long time, so that the runs are not in the order of their slots.
    for shard in SHARDS {
        for _ in 0..150 {
            rig.add(&[shard], 9);
            rig.writer.tidy().unwrap();
        }
    }
    assert!(rig.writer.head().runs.len().max(rig.writer.head().timely.len()) <= 132);
    let page = rig.archive().transactions(AccountId(2), &Query::new(None, None, None, None).unwrap());
    assert!(page.is_ok_and(|page| page.changes.is_empty() && page.next.is_some()));
    rig.check_closed();
}

#[test]
fn the_manifest_stays_short_although_every_published_file_is_taken_away() {
    let (mut rig, mut taken) = (Rig::new(1_000, 0), Taken::default());
    for _ in 0..140 {
        rig.add(&SHARDS, 1);
        rig.work().publish_all().unwrap();
        fs::remove_dir_all(rig.path().join(published::FOLDER)).unwrap();
        while let Some(merge) = rig.work().next_merge(&taken) {
            let ending = rig.work().merge(&merge);
            taken.end(merge, ending).unwrap();
        }
    }
    assert!(rig.writer.head().runs.len() < 128);
}

#[test]
fn a_lookup_reads_few_files_however_many_changes_came_late() {
    let mut rig = Rig::new(64, 60_000);
    // Each batch has IDs from all over one day, as a clearing file has.
    rig.ages = Vec::leak(Vec::from_iter((0..16).map(|step| 5_000_000 + step * 5_000_000)));
    (0..150).for_each(|_| rig.feed(16));
    let files = rig.work().private_files(&rig.writer.head().late).unwrap().len();
    let archive = rig.archive();
    let read_for =
        |it: &Change| archive.read(|view| view.files_for(&[Key::of(it.account, it.id)])).unwrap().len();
    let most = rig.expected.iter().step_by(10).map(read_for).max().unwrap();
    assert!(files > 100 && most <= 12, "{most} of {files}");
    rig.check_closed();
}

#[test]
fn a_lookup_by_id_and_a_list_of_exceptions_read_no_published_file() {
    let mut rig = Rig { ages: SOME_LATE, ..Rig::new(20, 60_000) };
    (0..10).for_each(|_| rig.feed(10));
    fs::remove_dir_all(rig.path().join(published::FOLDER)).unwrap();
    let (archive, mut exceptions) = (rig.archive(), 0);
    for change in rig.expected.iter().filter(|it| it.is_decision()) {
        assert!(archive.history(change.account, change.id).unwrap().changes.contains(change));
    }
    archive.read(|view| view.for_each_exception(|_| exceptions += 1)).unwrap();
    assert!(exceptions > 0 && exceptions == rig.writer.exceptions());
    let failure =
        archive.transactions(AccountId(0), &Query::new(None, None, None, None).unwrap()).unwrap_err();
    assert!(matches!(failure, ArchiveError::Missing(_)) && failure.is_lasting());
}

#[test]
fn one_id_may_have_changes_in_many_blocks_and_be_asked_for_twice() {
    let mut rig = Rig::new(400, 60_000);
    let mut step = rig.step(ShardId(0), 900);
    let key = (AccountId(0), step.changes[0].id);
    step.changes
        .iter_mut()
        .step_by(2)
        .for_each(|it| (it.account, it.id, it.kind) = (key.0, key.1, Kind::REVERSE));
    rig.expected.clone_from(&step.changes);
    rig.work().add(stage(&rig.work(), [step])).unwrap();
    let records = rig.archive().read(|view| view.records(&[key, key])).unwrap();
    assert_eq!([records[0].len(), records[1].len()], [450; 2]);
    rig.feed(1);
    rig.check_closed();
}

#[test]
fn a_file_that_could_not_be_published_is_left_to_the_next_writer_and_lookups_find_it_meanwhile() {
    let mut rig = Rig::new(10, 60_000);
    let (archive, day) =
        (rig.archive(), rig.path().join(published::day_of(UnixTime(FIRST_SLOT * 1_000_000))));
    rig.add(&SHARDS, 5);
    fs::create_dir(day.parent().unwrap()).unwrap();
    fs::write(&day, "in the way").unwrap();
    assert!(rig.writer.tidy().is_err());
    fs::remove_file(&day).unwrap();
    rig.restart();
    rig.check_lookups(&archive, 3);
    rig.writer.tidy().unwrap();
    assert_eq!(rig.files_of(published::FOLDER).len(), 10);
    rig.check_lookups(&archive, 3);
    rig.check_closed();
}

#[test]
fn the_private_copy_stays_while_the_published_name_has_other_bytes() {
    let mut rig = Rig::new(10, 60_000);
    rig.add(&SHARDS, 5);
    rig.work().publish_next().unwrap();
    let name = rig.writer.head().runs[0].name.clone();
    rig.place().write(&name, &"cut short".into()).unwrap();
    assert!(matches!(rig.writer.close(), Err(ArchiveError::Replaced(_))));
    rig.restart();
    rig.place().remove(&name).unwrap();
    rig.check_closed();
}

#[test]
fn a_lookup_notices_damage_to_any_byte_and_a_file_that_is_cut_short_anywhere() {
    let mut rig = Rig::new(40, 60_000);
    rig.feed(5);
    let (wanted, head) = (rig.expected.iter().find(|it| it.is_decision()).unwrap(), rig.writer.head());
    let (archive, query) = (rig.archive(), Query::new(None, None, None, None).unwrap());
    for name in [&head.runs[0].name, &head.timely[0].name, &commits::name_of(head.number)] {
        let file = rig.path().join(name);
        let sound = fs::read(&file).unwrap();
        let look_in = |contents: &[u8]| {
            // A new file, which no cache can mistake for the last.
            fs::write(file.with_extension("new"), contents).unwrap();
            fs::rename(file.with_extension("new"), &file).unwrap();
            archive.transactions(wanted.account, &query)?;
            archive.history(wanted.account, wanted.id).map(|history| history.changes)
        };
        for index in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[index] ^= 1 << (index % 8);
            for damaged in [&flipped, &sound[..index]] {
                assert!(matches!(look_in(damaged), Err(ArchiveError::Damaged(..))), "byte {index} of {name}");
            }
        }
        assert_eq!(look_in(&sound).unwrap(), std::slice::from_ref(wanted));
    }
}

#[test]
fn a_sound_file_of_the_index_in_the_place_of_another_hides_nothing() {
    let mut rig = Rig::new(40, 60_000);
    (0..2).for_each(|_| rig.feed(10));
    let [first, second] = [0, 1].map(|index| rig.path().join(&rig.writer.head().timely[index].name));
    fs::copy(second, first).unwrap();
    let wanted = &rig.expected[0];
    assert!(rig.archive().history(wanted.account, wanted.id).is_err_and(|error| error.is_lasting()));
}

#[test]
fn a_lookup_does_not_go_by_its_memory_of_an_archive_that_has_been_written_anew() {
    let [mut one, mut other] = [(); 2].map(|()| Rig::new(1, 0));
    one.add(&SHARDS[..1], 1);
    other.add(&SHARDS[..1], 3);
    let names = [&mut one, &mut other].map(|rig| {
        rig.writer.tidy().unwrap();
        let names = rig.place().list(published::FOLDER).unwrap();
        rig.add(&SHARDS[1..], 0);
        names
    });
    assert_eq!(names[0], names[1]);
    let archive = one.archive();
    one.check_lookups(&archive, 5);
    fs::remove_dir_all(one.path()).unwrap();
    fs::rename(other.path(), one.path()).unwrap();
    other.check_lookups(&archive, 5);
}

#[test]
fn old_commits_no_commits_and_another_clusters_writer_are_refused_before_anything_is_written() {
    let mut rig = Rig::new(2, 60_000);
    rig.feed(3);
    let (older, place) = (rig.place().list(commits::FOLDER).unwrap(), rig.place());
    rig.feed(1);
    let remove = |name: &String| place.remove(name).unwrap();
    place.list(commits::FOLDER).unwrap().iter().filter(|name| !older.contains(name)).for_each(remove);
    let open = |cluster| Writer::open(rig.place(), ClusterId(cluster), rig.limits).unwrap_err();
    assert!(matches!(open(1), ArchiveError::OldManifest(_)));
    assert!(matches!(open(2), ArchiveError::OtherCluster(_)));
    assert!(matches!(rig.writer.refresh(), Err(ArchiveError::Missing(_))));
    assert_eq!(place.list(commits::FOLDER).unwrap(), older);
    older.iter().for_each(remove);
    assert!(matches!(open(1), ArchiveError::NoManifest(_)));
    assert!(matches!(rig.archive().progress(), Err(ArchiveError::NoManifest(_))));
}

/// Each restore raises the slots by up to 2^50, and a backup may have any below half of `NEVER`.
#[test]
fn the_slots_of_a_cluster_that_was_restored_very_often_are_archived() {
    let mut rig = Rig::new(100, 1_000);
    let progress = Progress { slot: Slot(Slot::NEVER.0 / 2), time: UnixTime(FIRST_SLOT * 1_000_000) };
    rig.expected = vec![rig.change(ShardId(0), progress, 0)];
    rig.writer.append(rig.expected.clone(), progress).unwrap();
    rig.restart();
    rig.check_closed();
}

#[test]
fn what_has_expired_is_in_no_file_and_no_answer_and_the_coverage_says_so() {
    const MIDNIGHT: u64 = FIRST_SLOT + 10_000;
    for (records, horizon) in [(400, MIDNIGHT), (8, MIDNIGHT + 777), (100_000, MIDNIGHT - 777)] {
        let mut rig = Rig { ages: SOME_LATE, ..Rig::new(records, 150) };
        (0..250).for_each(|_| rig.feed(2));
        let (archive, horizon) = (rig.archive(), UnixTime(horizon * 1_000_000));
        rig.check_lookups(&archive, 50);
        let gone: Vec<_> = rig.expected.extract_if(.., |it| it.time < horizon).collect();
        // As if the command were killed after its first commit.
        rig.edit(|manifest| manifest.horizon = horizon);
        rig.check_lookups(&archive, 50);
        expire(rig.place(), horizon, rig.limits).unwrap();
        let history = archive.history(gone[0].account, gone[0].id).unwrap();
        assert!(!history.changes.contains(&gone[0]) && history.coverage.begins_too_late_for(gone[0].id));
        for file in crate::entry::walk(
            &rig.place(),
            &Vec::from_iter(rig.writer.refresh().unwrap().entries().cloned()),
        ) {
            let file = file.unwrap();
            assert!(file.extent.times.0 >= horizon);
            if file.role == Role::Index {
                index::IndexFile::open(&rig.place(), &file)
                    .unwrap()
                    .for_each(|it| assert!(it.time >= horizon))
                    .unwrap();
            }
        }
        assert_eq!(expire(rig.place(), UnixTime(1), rig.limits).unwrap(), 0, "the horizon never goes back");
        assert!(matches!(
            expire(rig.place(), UnixTime(u64::MAX), rig.limits),
            Err(ArchiveError::BeyondTheEnd(_))
        ));
        (0..10).for_each(|_| rig.feed(2));
        rig.check_closed();
    }
}

#[test]
fn an_expiry_takes_no_change_that_comes_after_a_loss_has_taken_ledger_time_behind_it() {
    for (shard, is_interrupted) in [(None, false), (None, true), (Some(SHARDS[1]), true)] {
        let mut rig = Rig::new(8, 150);
        (0..40).for_each(|_| rig.feed(2));
        let (kept, horizon) = (rig.expected[20].position.slot, rig.expected[100].time);
        rig.edit(|manifest| manifest.horizon = horizon);
        if !is_interrupted {
            expire(rig.place(), horizon, rig.limits).unwrap();
        }
        rig.expected.retain(|change| change.time >= horizon);
        rig.give_up(shard, kept);
        rig.work().repair().unwrap();
        let time = UnixTime(kept.0 * 1_000_000);
        assert!(matches!(rig.writer.make_room_at(time), Err(ArchiveError::Overtaken)));
        rig.writer.make_room_at(time).unwrap();
        (0..10).for_each(|_| rig.feed(2));
        assert!(rig.expected.iter().any(|change| change.time < horizon));
        assert_eq!(rig.archive().read(|view| view.coverage()).unwrap().since, Some(horizon));
        rig.check_closed();
    }
}

#[test]
fn an_expiry_does_without_a_published_file_that_was_taken_away() {
    let mut rig = Rig::new(8, 150);
    (0..80).for_each(|_| rig.feed(2));
    rig.writer.tidy().unwrap();
    let (place, listed) = (rig.place(), Vec::from_iter(rig.writer.head().entries().cloned()));
    let files = crate::entry::walk(&place, &listed).map(Result::unwrap);
    let long = files.filter(|it| it.role == Role::Published && it.extent.times.0 < it.extent.times.1);
    let mut long = Vec::from_iter(long);
    let file = long.swap_remove(long.len() / 2);
    let (horizon, bytes) = (file.extent.times.1, place.read(&file.name).unwrap().unwrap());
    place.remove(&file.name).unwrap();
    expire(rig.place(), horizon, rig.limits).unwrap();

    place.write(&file.name, &bytes).unwrap();
    rig.expected.retain(|it| it.time >= horizon);
    rig.check_lookups(&rig.archive(), 50);
    expire(rig.place(), horizon, rig.limits).unwrap();
    rig.writer.refresh().unwrap();
    (0..10).for_each(|_| rig.feed(2));
    rig.check_closed();
}

#[test]
fn an_expiry_that_is_run_again_removes_what_a_killed_one_has_left_unlisted() {
    let mut rig = Rig::new(8, 0);
    rig.feed(5);
    let (old, horizon) = (rig.writer.head().timely.clone(), UnixTime((FIRST_SLOT + 10_000) * 1_000_000));
    rig.slots = [FIRST_SLOT + 20_000; 2];
    rig.feed(5);
    rig.edit(|manifest| {
        manifest.horizon = horizon;
        manifest.timely.retain(|file| !old.contains(file));
    });
    let is_left = |file: &Entry| rig.path().join(&file.name).exists();
    assert!(old.iter().any(is_left));
    expire(rig.place(), horizon, rig.limits).unwrap();
    assert!(!old.iter().any(is_left));
}

#[test]
fn queries_are_told_how_far_every_shard_is_published_and_which_lags() {
    let mut rig = Rig::new(1_000, 60_000);
    let coverage = |rig: &Rig| {
        rig.writer.publish_coverage().unwrap();
        let told: serde_json::Value =
            serde_json::from_slice(&rig.place().read(coverage::NAME).unwrap().unwrap()).unwrap();
        (told["complete_before_micros"].as_u64().unwrap(), told["lagging_shards"].to_string())
    };
    rig.add(&SHARDS, 1);
    let first = rig.slots[0].min(rig.slots[1]) * 1_000;
    rig.add(&SHARDS, 1);
    assert_eq!(coverage(&rig), (first, "[]".into()));
    rig.slots[0] += 11_000;
    rig.add(&SHARDS[..1], 1);
    rig.work().publish_all().unwrap();
    assert_eq!(coverage(&rig), (rig.slots[1] * 1_000, "[1]".into()));
}
