//! Files that are missing or damaged, while the feed has their changes and when it no longer does.

use std::os::unix::fs::FileExt;

use super::*;
use crate::entry::{Entry, ShardSlots, Span, walk};
use crate::writer::mending::Reread;

/// Has these changes, but says that it lacks those before the slot.
pub(super) struct Feed(pub Vec<Change>, pub Slot);

impl Reread for Feed {
    fn reread(
        &self,
        _: &Manifest,
        shard: ShardId,
        slots: Span<Slot>,
        take: &mut dyn FnMut(Vec<Change>) -> Result<()>,
    ) -> Result<bool> {
        let has_all = self.1 <= slots.0;
        let is_wanted =
            |it: &&Change| has_all && it.position.shard() == shard && slots.contains(it.position.slot);
        let wanted = sorted(self.0.iter().filter(is_wanted).cloned());
        wanted
            .chunk_by(|one, next| one.position.slot == next.position.slot)
            .try_for_each(|slot| take(slot.into()))?;
        Ok(has_all)
    }
}

pub(super) fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[10] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// It has runs of every role, and pages of the index. The shards take turns, so neighbours overlap.
fn rig_with_every_kind_of_file() -> Rig {
    let mut rig = Rig { ages: SOME_LATE, ..Rig::new(200, 0) };
    (0..18).for_each(|_| rig.feed(4));
    rig.add(&SHARDS, 4);
    rig.work().publish_next().unwrap();
    (0..4).for_each(|round| rig.add(&SHARDS[round % 2..], 4));
    rig
}

fn mend(rig: &Rig, oldest: Slot, accepts_gap: bool) -> Result<()> {
    rig.writer.mend(&Feed(rig.expected.clone(), oldest), accepts_gap)
}

#[test]
fn any_one_file_is_written_again_from_the_feed_also_after_a_loss() {
    for loses in [false, true] {
        let mut rig = rig_with_every_kind_of_file();
        if loses {
            rig.give_up(Some(ShardId(1)), rig.expected[100].position.slot);
        }
        let entries = Vec::from_iter(rig.writer.head().entries().cloned());
        for role in [Role::Recent, Role::Published, Role::Merged, Role::Index] {
            assert!(entries.iter().any(|it| it.role == role), "{role:?}");
        }
        for (turn, entry) in entries.iter().enumerate() {
            let file: Entry = walk(&rig.place(), std::slice::from_ref(entry)).last().unwrap().unwrap();
            match file.private_file().filter(|_| (turn % 2 == 0) == loses) {
                Some(name) => rig.place().remove(name).unwrap(),
                None => flip_a_bit(&rig.path().join(file.staged_as.as_ref().unwrap_or(&file.name))),
            }
            rig.writer.suspect([&entry.name]);
            mend(&rig, Slot(0), false).unwrap();
            assert_eq!(rig.writer.suspects.lock().unwrap().len(), 0, "{entry:?}");
        }
        rig.restart();
        rig.check_closed();
    }
}

#[test]
fn a_damaged_run_is_not_published() {
    for runs in [1, 3] {
        let mut rig = Rig::new(1_000, 0);
        (0..runs).for_each(|_| rig.add(&SHARDS, 3));
        flip_a_bit(&rig.path().join(&rig.writer.head().runs[runs / 2].name));
        assert!(matches!(rig.writer.close(), Err(ArchiveError::Damaged(..))));
        assert_eq!(rig.place().list(published::FOLDER).unwrap(), [""; 0]);
        mend(&rig, Slot(0), false).unwrap();
        rig.check_closed();
    }
}

#[test]
fn older_commits_that_are_put_back_get_all_the_files_that_they_list() {
    let mut rig = rig_with_every_kind_of_file();
    let (place, old, slots) = (rig.place(), rig.writer.head(), rig.slots);
    let copy = place.read(&commits::name_of(old.number)).unwrap().unwrap();
    let expected = rig.expected.clone();
    (0..30).for_each(|_| rig.feed(4));
    fs::remove_dir_all(rig.path().join(commits::FOLDER)).unwrap();
    place.write(&commits::name_of(old.number), &copy).unwrap();
    for later in published::list(&place).unwrap().iter().filter(|file| file.commit > old.number) {
        place.remove(&later.name).unwrap();
    }
    (rig.expected, rig.slots) = (expected, slots);
    let files = place.list(PRIVATE).unwrap();
    rig.restart();
    assert_eq!(place.list(PRIVATE).unwrap(), files, "nothing is removed before the replacements are there");
    mend(&rig, Slot(0), false).unwrap();
    rig.feed(4);
    rig.check_closed();
}

#[test]
fn a_run_that_the_feed_no_longer_has_holds_up_only_publishing_until_its_gap_is_accepted() {
    let mut rig = Rig::new(1_000, 0);
    (0..2).for_each(|_| rig.add(&SHARDS, 3));
    let run = rig.writer.head().runs[1].clone();
    flip_a_bit(&rig.path().join(&run.name));
    (0..30).for_each(|_| rig.feed(1));
    assert!(rig.writer.head().runs.len() < 16, "later runs are still merged");
    assert!(mend(&rig, Slot::NEVER, false).is_err_and(|error| error.file() == Some(&run.name)));
    assert_eq!(rig.files_of(published::FOLDER), []);

    mend(&rig, Slot::NEVER, true).unwrap();
    rig.writer.close().unwrap();
    rig.expected.drain(6..12);
    assert!(rig.files_of(published::FOLDER) == sorted(rig.expected.clone()));
    assert!(rig.archive().read(|view| view.coverage()).unwrap().since > Some(run.extent.times.1));
}

#[test]
fn an_unpublished_run_is_written_again_although_the_file_before_it_has_been_taken_away() {
    for is_named in [false, true] {
        let mut rig = Rig::new(1_000, 0);
        rig.slots[1] += 500;
        rig.feed(3);
        rig.add(&SHARDS, 3);
        let run = rig.writer.head().runs[1].name.clone();
        assert!(!is_named || rig.work().publish_next().unwrap());
        fs::remove_dir_all(rig.path().join(published::FOLDER)).unwrap();
        flip_a_bit(&rig.path().join(run));
        assert!(rig.writer.close().is_err());
        mend(&rig, Slot(0), true).unwrap();
        rig.writer.close().unwrap();
        assert!(rig.files_of(published::FOLDER) == sorted(rig.expected.split_off(6)));
    }
}

#[test]
fn a_repair_gets_past_a_damaged_published_file_which_stops_queries_until_a_sound_copy_is_back() {
    // The first has a merged copy.
    for which in [3, 9] {
        let mut rig = Rig::new(1_000, 0);
        (0..10).for_each(|_| rig.feed(2));
        let name = published::list(&rig.place()).unwrap().remove(which).name;
        let file = rig.path().join(&name);
        let sound = fs::read(&file).unwrap();
        flip_a_bit(&file);
        let damaged = fs::read(&file).unwrap();
        rig.give_up(Some(ShardId(1)), Slot(FIRST_SLOT));
        (0..2).for_each(|_| rig.restart());
        assert_eq!(rig.writer.head().repaired, 1);
        assert!(!fs::read(&file).unwrap().ends_with(b"PAR1"));
        let kept = rig.place().list("lost").unwrap().into_iter().filter(|it| it.ends_with(".damaged"));
        assert!(kept.map(|it| fs::read(rig.path().join(it)).unwrap()).eq([damaged]));
        assert!(mend(&rig, Slot::NEVER, true).is_err_and(|error| rig.writer.can_go_on_after(&error)));
        rig.feed(2);
        let status = rig.archive().status().unwrap();
        assert_eq!((status.broken_files, status.is_held_up), ([name].into(), false));
        fs::write(file, sound).unwrap();
        rig.restart();
        rig.check_closed();
    }
}

#[test]
fn a_file_that_a_reader_finds_damaged_is_shown_in_the_status_until_it_is_written_again() {
    let mut rig = rig_with_every_kind_of_file();
    rig.restart();
    let head = rig.writer.head();
    for (entry, holds_up) in [(&head.exceptions[0], false), (&head.late[0], false), (&head.recent()[0], true)]
    {
        let file = walk(&rig.place(), std::slice::from_ref(entry)).last().unwrap().unwrap().name;
        flip_a_bit(&rig.path().join(&file));
        rig.writer.look_into(&ArchiveError::Damaged(file.clone(), String::new()));
        let status_with_feed_from = |oldest| {
            _ = mend(&rig, oldest, false);
            rig.edit(|_| {});
            rig.archive().status().map(|it| (it.broken_files, it.is_held_up)).unwrap()
        };
        assert_eq!(status_with_feed_from(Slot::NEVER), ([file].into(), holds_up));
        assert_eq!(status_with_feed_from(Slot(0)), ([].into(), false));
    }
    rig.check_closed();
}

#[test]
fn queries_are_told_to_count_no_file_that_has_only_been_named() {
    let rig = rig_with_every_kind_of_file();
    let told = rig.told_to_queries();
    rig.writer.close().unwrap();
    let files = published::list(&rig.place()).unwrap();
    assert_eq!(files.iter().filter(|it| Some(it.commit) <= told["last_commit"].as_u64()).count(), 18);
    assert_eq!(told["records"], 18 * 8);
}

/// Its one unpublished run is listed as by release 0.3, and overlaps a file that was taken away. Returns that run's path too.
fn rig_with_a_run_of_0_3() -> (Rig, std::path::PathBuf) {
    let mut rig = Rig::new(1_000, 0);
    rig.slots[1] += 500;
    rig.feed(3);
    rig.add(&SHARDS, 3);
    rig.edit(|manifest| manifest.runs[1].shard_slots = None);
    fs::remove_dir_all(rig.path().join(published::FOLDER)).unwrap();
    let run = rig.path().join(&rig.writer.head().runs[1].name);
    (rig, run)
}

#[test]
fn a_damaged_run_of_0_3_is_written_again_without_its_neighbour() {
    let (mut rig, run) = rig_with_a_run_of_0_3();
    flip_a_bit(&run);
    assert!(rig.writer.close().is_err());
    mend(&rig, Slot(0), false).unwrap();
    rig.writer.close().unwrap();
    assert!(rig.files_of(published::FOLDER) == sorted(rig.expected.split_off(6)));
}

#[test]
fn no_flipped_bit_gives_a_run_other_slots_than_it_had() {
    let (rig, run) = rig_with_a_run_of_0_3();
    let (sound, work, feed) = (fs::read(&run).unwrap(), rig.work(), Feed(rig.expected.clone(), Slot(0)));
    let (slots, file) = (ShardSlots::of(rig.expected[6..].iter()), fs::File::options().write(true).open(run));
    let (file, mut found) = (file.unwrap(), 0);
    for (at, byte) in (0..).zip(sound) {
        file.write_all_at(&[byte ^ 1 << (at % 8)], at).unwrap();
        let salvaged = work.salvage_slots(&work.manifest.runs[1], &feed).unwrap();
        assert!(salvaged.as_ref().is_none_or(|it| *it == slots), "byte {at}");
        found += usize::from(salvaged.is_some());
        file.write_all_at(&[byte], at).unwrap();
    }
    assert!(found > 1_000, "{found}");
}

#[test]
fn nothing_is_published_twice_or_dropped_although_a_run_and_its_neighbour_are_both_gone() {
    let (rig, run) = rig_with_a_run_of_0_3();
    fs::write(run, "nothing is left of it").unwrap();
    assert!(
        rig.writer.close().is_err() && mend(&rig, Slot(0), false).is_err() && rig.writer.close().is_err()
    );
    assert_eq!(rig.files_of(published::FOLDER), []);
    mend(&rig, Slot(0), true).unwrap();
    rig.writer.close().unwrap();
    assert_eq!(rig.files_of(published::FOLDER), []);
    let kept = rig.files_of("lost");
    assert!(rig.expected[6..].iter().all(|change| kept.contains(change)));
}
