//! An archive that is written, interrupted and repaired, against a plain list of what it should have.

use std::fs;
use std::path::Path;
use std::time::Duration;

use client::feed::{FeedPosition, Progress};
use client::{Decision, Reply};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use types::{
    AccountId, Annotations, Branch, Currency, Digest, EncodedAnnotations, Kind, Late, Lineage, NodeId,
    Origin, Outcome, Point, Position, ReplicaId, Request, RequestId, ShardId,
};

use super::*;

use crate::manifest::Loss;
use crate::{Archive, Query, Settlement};

const ACCOUNTS: [u64; 6] = [0, 1, 7, 1 << 63, u64::MAX - 1, u64::MAX];
/// Ten seconds before a midnight, in slots of a millisecond.
const FIRST_SLOT: u64 = 1_830_297_590_000;
const SOME_STRAGGLERS: &[u64] = &[86_400_000, 0, 60_001, 60_000];
const ANNOTATIONS: [fn() -> Annotations<'static>; 3] = [
    Annotations::default,
    || Annotations { author: "edge-1", on_behalf_of: "back-office", ..Annotations::default() },
    || Annotations {
        currency: Currency::new(978),
        category: Some(0),
        is_repeat: true,
        retrieval_number: "700512000017",
        merchant: "CAFE ON THE WAY",
        ..Annotations::default()
    },
];

struct Rig {
    folder: TempDir,
    limits: Limits,
    writer: Option<(Writer, Batcher)>,
    random: StdRng,
    slot: u64,
    /// How old the IDs are, in turn and in milliseconds.
    ages: &'static [u64],
    expected: Vec<Change>,
}

impl Rig {
    fn new(records: usize, age_millis: u64) -> Self {
        let (folder, random) = (TempDir::new().unwrap(), StdRng::seed_from_u64(1));
        let limits = Limits { records, age: Duration::from_millis(age_millis) };
        let mut rig =
            Self { folder, limits, writer: None, random, slot: FIRST_SLOT, ages: &[0], expected: Vec::new() };
        rig.restart();
        rig
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn place(&self) -> Place {
        Place::at(self.path().to_str().unwrap()).unwrap()
    }

    /// Drops the writer as a kill would, and forgets what that had not committed.
    fn restart(&mut self) {
        self.writer.take().and_then(|(mut writer, _)| writer.compaction.take()).map(join);
        let writer = Writer::open(self.place(), ClusterId(1), self.limits).unwrap();
        self.expected.retain(|change| change.position.slot <= writer.manifest.complete_slot);
        let batcher = writer.batcher().unwrap();
        self.writer = Some((writer, batcher));
    }

    fn writer(&mut self) -> &mut Writer {
        &mut self.writer.as_mut().unwrap().0
    }

    /// Adds a slot with so many changes, and flushes.
    fn feed(&mut self, count: u32) -> Result<()> {
        self.slot += self.random.random_range(1..100);
        let progress = Progress { slot: Slot(self.slot), time: UnixTime(self.slot * 1_000_000) };
        let mut changes: Vec<_> = (0..count).map(|index| self.change(progress, index)).collect();
        changes.sort_by_key(|change| change.position);
        self.expected.extend_from_slice(&changes);
        let (writer, batcher) = self.writer.as_mut().unwrap();
        batcher.add(&changes, progress).into_iter().try_for_each(|batch| writer.write(batch))?;
        writer.write(batcher.flush())
    }

    fn change(&mut self, Progress { slot, time }: Progress, index: u32) -> Change {
        let random = &mut self.random;
        let (which, shard) = (random.random_range(0..ACCOUNTS.len() + 2), ShardId(random.random_range(0..2)));
        let account = AccountId(ACCOUNTS.get(which).copied().unwrap_or_else(|| random.random()));
        let mut change = Change {
            position: Position::new(slot, shard, ReplicaId(0), index).into(),
            time,
            account,
            id: RequestId::new(time.millis() - self.ages[index as usize % self.ages.len()], random.random()),
            kind: Kind::AUTHORIZE,
            outcome: [Outcome::OK, Outcome::FROZEN][random.random_range(0..2)],
            amount: random.random(),
            available_change: random.random(),
            posted_change: i64::MIN,
            arrears_change: random.random_range(-1..2),
            balance: random.random(),
            annotations: EncodedAnnotations::new(&ANNOTATIONS[random.random_range(0..ANNOTATIONS.len())]()),
            terms: random.random(),
            cap_day: random.random_range(0..2),
            detail: None,
            hold: random.random_bool(0.3).then(|| RequestId(random.random())),
        };
        if !self.expected.is_empty() && random.random_bool(0.1) {
            let earlier = &self.expected[random.random_range(0..self.expected.len())];
            (change.account, change.id, change.kind) = (earlier.account, earlier.id, Kind::REVERSE);
            if random.random() {
                change.kind = Change::EXPIRY;
                change.position = FeedPosition::of_expiry(slot, shard, index as usize);
            }
        }
        change
    }

    /// The changes of all files under `folder`, as a query engine would find them.
    fn files_of(&self, folder: &str) -> Vec<Change> {
        let read = |name: String| {
            let mut changes =
                Table::open(&self.place(), &name).unwrap().unwrap().read_all(usize::MAX).unwrap();
            assert!(changes.is_sorted_by_key(|change| (change.account, change.position)));
            let day = |change: &Change| crate::format_time(change.time)[..10].to_owned();
            assert!(
                folder != PUBLISHED || changes.iter().all(|change| name.contains(&day(change))),
                "{name}"
            );
            changes.sort_by_key(|change| change.position);
            changes
        };
        self.place().list(folder).unwrap().into_iter().flat_map(read).collect()
    }

    fn check_lookups(&self, archive: &Archive, limit: usize) {
        let of_account = |account| self.expected.iter().filter(move |change| change.account == account);
        for change in self.expected.iter().step_by(self.expected.len() / 50 + 1) {
            let found = archive.history(change.account, change.id).unwrap().changes;
            assert!(
                found
                    .iter()
                    .eq(of_account(change.account).filter(|it| it.id == change.id && !it.is_expiry()))
            );
            assert!(archive.history(change.account, RequestId(change.id.0 ^ 1)).unwrap().changes.is_empty());
        }
        let [from, until] = [1, 2].map(|third| self.expected[self.expected.len() * third / 3].time);
        for account in ACCOUNTS.into_iter().chain([2, self.expected[0].account.0]).map(AccountId) {
            assert!(all_pages(archive, account, None, None, limit).iter().eq(of_account(account).rev()));
            let within = of_account(account).rev().filter(|change| (from..until).contains(&change.time));
            assert!(all_pages(archive, account, Some(from), Some(until), limit).iter().eq(within));
        }
    }

    fn check_closed(mut self) {
        let (mut writer, mut batcher) = self.writer.take().unwrap();
        writer.write(batcher.publish()).unwrap();
        writer.close().unwrap();
        assert!(self.files_of(PUBLISHED) == self.expected);
        self.check_lookups(&Archive::at(self.place()), 1_000);
        let before = self.place().list(PRIVATE).unwrap();
        self.restart();
        assert_eq!(self.place().list(PRIVATE).unwrap(), before, "nothing was left to clear away");
    }
}

fn all_pages(
    archive: &Archive,
    account: AccountId,
    from: Option<UnixTime>,
    until: Option<UnixTime>,
    limit: usize,
) -> Vec<Change> {
    let (mut all, mut before) = (Vec::new(), None);
    loop {
        let page =
            archive.transactions(account, &Query::new(from, until, before, Some(limit)).unwrap()).unwrap();
        assert!(page.changes.len() <= limit);
        all.extend(page.changes);
        before = page.next;
        if before.is_none() {
            return all;
        }
    }
}

#[test]
fn queries_and_lookups_find_each_change_once_through_merges_restarts_and_a_midnight() {
    let mut rig = Rig::new(400, 150);
    let archive = Archive::at(rig.place());
    for round in 1..=300 {
        let count = rig.random.random_range(0..if round % 50 == 0 { 900 } else { 8 });
        rig.feed(count).unwrap();
        if round % 37 == 0 {
            rig.restart();
        }
        if round % 60 == 0 {
            assert!(rig.expected.starts_with(&rig.files_of(PUBLISHED)));
            rig.check_lookups(&archive, 17);
        }
    }
    assert!(rig.writer().manifest.entries.iter().any(|entry| entry.role == Role::Merged));
    assert_eq!(fs::read_dir(rig.path().join(PUBLISHED)).unwrap().count(), 2, "days");
    rig.check_closed();
}

#[test]
fn an_account_may_fill_many_pages_and_row_groups() {
    let mut rig = Rig::new(1_000_000, 60_000);
    [40_000, 110_000, 5].into_iter().for_each(|count| rig.feed(count).unwrap());
    rig.check_closed();
}

#[test]
fn a_long_archive_keeps_a_short_manifest_and_a_page_of_transactions_reads_only_some_runs() {
    let mut rig = Rig::new(1, 0);
    (0..300).for_each(|_| rig.feed(2).unwrap());
    assert!(rig.writer().manifest.entries.len() <= 132);
    let page =
        Archive::at(rig.place()).transactions(AccountId(2), &Query::new(None, None, None, None).unwrap());
    assert!(page.is_ok_and(|page| page.changes.is_empty() && page.next.is_some()));
    rig.check_closed();
}

#[test]
fn stragglers_are_found_once_through_merges_pages_restarts_and_a_loss() {
    for (records, most_entries) in [(400, 30), (1, 132)] {
        let mut rig = Rig { ages: SOME_STRAGGLERS, ..Rig::new(records, 50) };
        for round in 1..=200 {
            rig.feed(4).unwrap();
            if round % 37 == 0 {
                rig.restart();
            }
        }
        assert!((1..most_entries).contains(&rig.writer().manifest.stragglers.len()));
        rig.check_lookups(&Archive::at(rig.place()), 50);
        let loss =
            Loss { shard: Some(ShardId(1)), kept: rig.expected[100].position.slot, is_read_again: false };
        rig.writer().give_up(loss).unwrap();
        rig.restart();
        let (archive, lost): (_, Vec<_>) =
            (Archive::at(rig.place()), rig.expected.extract_if(.., |it| loss.covers(it)).collect());
        assert!(lost.iter().all(|it| !archive.history(it.account, it.id).unwrap().changes.contains(it)));
        rig.check_closed();
    }
}

#[test]
fn a_lookup_of_an_old_id_reads_none_of_the_later_runs() {
    let mut rig = Rig { ages: SOME_STRAGGLERS, ..Rig::new(20, 60_000) };
    (0..10).for_each(|_| rig.feed(20).unwrap());
    rig.restart();
    fs::remove_dir_all(rig.path().join(PUBLISHED)).unwrap();
    let archive = Archive::at(rig.place());
    let old =
        rig.expected.iter().filter(|it| it.time.millis() - it.id.millis() > 1_000_000 && !it.is_expiry());
    let found =
        old.map(|change| archive.history(change.account, change.id).unwrap().changes.contains(change));
    assert!(found.inspect(|&is_found| assert!(is_found)).count() > 10);
}

#[test]
fn a_writer_that_fails_between_its_commit_and_its_rename_leaves_the_file_to_the_next() {
    let mut rig = Rig::new(10, 60_000);
    let archive = Archive::at(rig.place());
    rig.feed(5).unwrap();
    fs::write(rig.path().join(PUBLISHED), "in the way").unwrap();
    assert!(rig.feed(5).is_err());
    fs::remove_file(rig.path().join(PUBLISHED)).unwrap();
    rig.check_lookups(&archive, 3);
    rig.restart();
    assert_eq!(rig.files_of(PUBLISHED).len(), 10);
    rig.check_lookups(&archive, 3);
    rig.check_closed();
}

#[test]
fn a_run_that_was_written_and_never_committed_is_removed() {
    let mut rig = Rig::new(10, 60_000);
    rig.feed(3).unwrap();
    let batch = rig.writer.as_mut().unwrap().1.publish();
    let orphan = stage(&rig.place(), 0, batch).unwrap().entry.unwrap().staged_as.unwrap();
    rig.restart();
    assert!(!rig.path().join(orphan).exists());
    rig.check_closed();
}

#[test]
fn lost_changes_are_set_aside_from_every_kind_of_run_even_if_the_repair_is_interrupted() {
    for (shard, records, is_interrupted) in
        [(Some(ShardId(1)), 60, true), (None, 60, false), (Some(ShardId(0)), 1, false)]
    {
        let mut rig = Rig::new(records, 150);
        let archive = Archive::at(rig.place());
        (0..160).for_each(|_| rig.feed(3).unwrap());
        rig.check_lookups(&archive, 50);
        let loss = Loss { shard, kept: rig.expected[100].position.slot, is_read_again: false };
        if is_interrupted {
            fs::write(rig.path().join("lost"), "in the way").unwrap();
            assert!(rig.writer().give_up(loss).is_err());
            assert!(matches!(archive.progress(), Err(ArchiveError::UnderRepair)));
            fs::remove_file(rig.path().join("lost")).unwrap();
        } else {
            rig.writer().give_up(loss).unwrap();
        }
        rig.restart();
        let lost: Vec<_> = rig.expected.extract_if(.., |change| loss.covers(change)).collect();
        assert!(rig.files_of("lost") == lost);
        rig.check_lookups(&archive, 50);
        (0..20).for_each(|_| rig.feed(3).unwrap());
        rig.check_closed();
    }
}

#[test]
fn a_lookup_notices_damage_to_any_byte_and_a_file_that_is_cut_short_anywhere() {
    let mut rig = Rig::new(40, 60_000);
    rig.feed(40).unwrap();
    let (archive, wanted) = (Archive::at(rig.place()), &rig.expected[7]);
    for name in [&rig.place().list(PUBLISHED).unwrap()[0], "_manifest.jsonl"] {
        let file = rig.path().join(name);
        let sound = fs::read(&file).unwrap();
        let look_in = |contents: &[u8]| {
            // A new file, which no cache can mistake for the last.
            fs::write(file.with_extension("new"), contents).unwrap();
            fs::rename(file.with_extension("new"), &file).unwrap();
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
fn a_second_writer_and_files_without_a_manifest_are_refused() {
    let mut rig = Rig::new(1, 0);
    rig.feed(1).unwrap();
    let open = |rig: &Rig| Writer::open(rig.place(), ClusterId(1), rig.limits).unwrap_err().to_string();
    assert!(open(&rig).contains("another process writes"));
    rig.writer = None;
    fs::remove_file(rig.path().join("_manifest.jsonl")).unwrap();
    assert!(open(&rig).contains("no manifest"));
}

#[test]
fn a_file_that_is_away_while_a_loss_is_taken_out_is_still_missed_and_brings_nothing_lost_back() {
    for shard in [None, Some(ShardId(1))] {
        let mut rig = Rig::new(30, 60_000);
        (0..6).for_each(|_| rig.feed(10).unwrap());
        let (published, away) = (rig.path().join(PUBLISHED), rig.path().join("away"));
        fs::rename(&published, &away).unwrap();
        let loss = Loss { shard, kept: rig.expected[10].position.slot, is_read_again: false };
        rig.writer().give_up(loss).unwrap();
        let (archive, kept) = (Archive::at(rig.place()), &rig.expected[0]);
        assert!(matches!(archive.history(kept.account, kept.id), Err(ArchiveError::Missing(_))));

        fs::rename(&away, &published).unwrap();
        rig.expected.retain(|change| !loss.covers(change));
        rig.check_lookups(&archive, 2);
    }
}

#[test]
fn files_that_were_away_during_a_repair_lose_their_lost_changes_once_they_are_back() {
    // Small files are merged, and a file of one change may be lost as a whole.
    for (records, age_millis) in [(30, 60_000), (1, 0), (1_000, 0)] {
        for shard in [None, Some(ShardId(1))] {
            let mut rig = Rig::new(records, age_millis);
            (0..40).for_each(|round| rig.feed(1 + round % 3).unwrap());
            let (away, names) = (rig.path().join("away"), rig.place().list(PUBLISHED).unwrap());
            fs::rename(rig.path().join(PUBLISHED), &away).unwrap();
            let loss = Loss { shard, kept: rig.expected[10].position.slot, is_read_again: false };
            rig.writer().give_up(loss).unwrap();
            rig.restart();
            let lost: Vec<_> = rig.expected.extract_if(.., |change| loss.covers(change)).collect();
            (0..20).for_each(|_| rig.feed(3).unwrap());
            for name in &names {
                let file = rig.path().join(name);
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::rename(away.join(&name[PUBLISHED.len() + 1..]), file).unwrap();
            }
            rig.restart();
            assert!(rig.files_of("lost") == lost);
            rig.check_closed();
        }
    }
}

#[test]
fn a_copy_of_a_file_from_before_its_repair_is_refused() {
    let mut rig = Rig::new(30, 60_000);
    (0..3).for_each(|_| rig.feed(10).unwrap());
    let file = rig.path().join(&rig.place().list(PUBLISHED).unwrap()[0]);
    let (copy, kept) = (fs::read(&file).unwrap(), rig.expected[0].clone());
    rig.writer().give_up(Loss { shard: None, kept: kept.position.slot, is_read_again: false }).unwrap();
    fs::write(file, copy).unwrap();
    assert!(matches!(
        Archive::at(rig.place()).history(kept.account, kept.id),
        Err(ArchiveError::Replaced(_))
    ));
}

#[test]
fn a_lookup_does_not_go_by_its_memory_of_a_file_that_has_been_written_anew() {
    let mut rig = Rig::new(1, 0);
    rig.feed(1).unwrap();
    let archive = Archive::at(rig.place());
    rig.check_lookups(&archive, 5);
    let names = rig.place().list(PUBLISHED).unwrap();

    let progress = Progress { slot: Slot(rig.slot), time: rig.expected[0].time };
    let another = Change { account: AccountId(rig.expected[0].account.0 ^ 1), ..rig.change(progress, 1) };
    let both = [rig.expected[0].clone(), another];
    rig.writer = None;
    fs::remove_dir_all(rig.path()).unwrap();
    rig.restart();
    let (writer, batcher) = rig.writer.as_mut().unwrap();
    batcher.add(&both, progress).into_iter().for_each(|batch| writer.write(batch).unwrap());
    assert_eq!(rig.place().list(PUBLISHED).unwrap(), names);
    assert_eq!(archive.history(both[1].account, both[1].id).unwrap().changes, both[1..]);
}

#[test]
fn an_older_manifest_and_another_clusters_writer_are_refused_before_anything_is_written() {
    let mut rig = Rig::new(2, 60_000);
    rig.feed(3).unwrap();
    rig.feed(1).unwrap();
    let manifest = rig.path().join("_manifest.jsonl");
    let older = fs::read(&manifest).unwrap();
    rig.feed(1).unwrap();
    rig.writer = None;
    fs::write(&manifest, &older).unwrap();
    let open = |cluster| Writer::open(rig.place(), ClusterId(cluster), rig.limits).unwrap_err();
    assert!(matches!(open(1), ArchiveError::OldManifest(_)));
    assert!(matches!(open(2), ArchiveError::OtherCluster(_)));
    assert_eq!(fs::read(&manifest).unwrap(), older);
}

#[test]
fn a_backup_with_changes_that_the_archive_has_given_up_leaves_a_gap() {
    for (second_backup, has_gap) in [(5, false), (10, false), (20, true)] {
        let mut rig = Rig::new(10, 60_000);
        (0..30).for_each(|_| rig.feed(1).unwrap());
        let slots: Vec<_> = rig.expected.iter().map(|change| change.position.slot).collect();
        let writer = rig.writer();
        writer.manifest.gapless_since = Some(UnixTime(0));
        let backup =
            |index: usize| Origin { cluster: ClusterId(1), slot: slots[index], settled: slots[index - 1] };
        writer.cross_restore(ClusterId(2), backup(10)).unwrap();
        writer.manifest.complete_slot = slots[10].first_after_restore(ClusterId(2));
        let stranger = Origin { cluster: ClusterId(9), ..backup(5) };
        assert!(matches!(writer.cross_restore(ClusterId(3), stranger), Err(ArchiveError::NotRestored)));
        writer.cross_restore(ClusterId(3), backup(second_backup)).unwrap();
        assert_eq!(writer.manifest.gapless_since.is_none(), has_gap);
        assert_eq!(writer.manifest.unconfirmed_through, if has_gap { slots[10] } else { Slot(0) });
        assert_eq!(rig.files_of(PUBLISHED).len(), second_backup.min(10) + 1);
    }
}

/// The history that the archive followed may have committed entries that the backup's never had.
#[test]
fn no_request_is_settled_with_what_came_before_a_backup_of_a_history_that_was_given_up() {
    let mut rig = Rig::new(10, 60_000);
    (0..30).for_each(|_| rig.feed(1).unwrap());
    let [settled, slot, resumed] = [5, 10, 20].map(|index| rig.expected[index].position.slot);
    let writer = rig.writer();
    writer.manifest.given_up.push(manifest::Span(slot, resumed));
    writer.cross_restore(ClusterId(2), Origin { cluster: ClusterId(1), slot, settled }).unwrap();
    assert_eq!((writer.manifest.gapless_since, writer.manifest.unconfirmed_through), (None, slot));
}

#[test]
fn a_backup_is_of_another_history_if_it_lies_between_two_branches_or_in_one_that_was_never_read() {
    let branch = |first, through| Branch { first: Point { slot: Slot(first), digest: Digest(1) }, through };
    for (settled, slot, has_gap) in [(10, 20, false), (40, 50, false), (10, 30, true), (30, 50, true)] {
        let mut rig = Rig::new(10, 60_000);
        rig.feed(1).unwrap();
        let writer = rig.writer();
        writer.manifest.gapless_since = Some(UnixTime(0));
        let branches = [branch(10, Slot(20)), branch(40, writer.manifest.complete_slot)];
        writer.manifest.lineages = vec![branches.into_iter().collect()];
        let origin = Origin { cluster: ClusterId(1), slot: Slot(slot), settled: Slot(settled) };
        writer.cross_restore(ClusterId(2), origin).unwrap();
        assert_eq!(writer.manifest.unconfirmed_through > Slot(0), has_gap, "{origin:?}");
    }
}

#[test]
fn a_request_is_settled_only_by_an_archive_that_has_read_the_ledgers_history() {
    let mut rig = Rig::new(10, 60_000);
    rig.feed(1).unwrap();
    let (change, end) = (rig.expected[0].clone(), Slot(rig.slot));
    let branch = |digest, through| Branch { first: Point { slot: Slot(1), digest: Digest(digest) }, through };
    rig.writer().manifest.lineages = vec![[branch(1, end)].into_iter().collect(); 2];
    rig.writer().commit().unwrap();
    let (archive, later) = (Archive::at(rig.place()), branch(2, end.next()));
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
        assert_eq!(archive.expect_history(&read).is_err(), is_refused);
        is_refused
    };
    assert!(!is_refused([branch(1, end), later]), "an ordinary change of epoch");
    assert!(is_refused([branch(1, Slot(end.0 - 1)), later]), "a loss");
    assert!(is_refused([branch(3, end), later]), "another history in the same slots");
}

const DAY_MILLIS: u64 = 86_400_000;

/// An archive with one run for each of these `days`, in which a message has had the name 7. All but the first are a second early.
fn rig_with_namesakes(days: &[u64]) -> (Rig, Branch) {
    let mut rig = Rig::new(10, 60_000);
    let mut branch = Branch { first: Point { slot: Slot(1), digest: Digest(1) }, through: Slot(0) };
    for slot in days.iter().map(|day| FIRST_SLOT + day * DAY_MILLIS) {
        let progress = Progress { slot: Slot(slot), time: UnixTime(slot * 1_000_000) };
        let original = Change {
            id: RequestId::new(slot - 1_000 * u64::from(slot > FIRST_SLOT), 7),
            account: AccountId(1),
            ..rig.change(progress, 0)
        };
        let (writer, batcher) = rig.writer.as_mut().unwrap();
        let batches = batcher.add(std::slice::from_ref(&original), progress);
        batches.into_iter().chain([batcher.flush()]).for_each(|batch| writer.write(batch).unwrap());
        branch.through = progress.slot;
    }
    rig.writer().manifest.lineages = vec![Lineage::from_iter([branch]); 2];
    rig.writer().commit().unwrap();
    (rig, branch)
}

fn lineage_with(branch: Branch) -> Reply {
    let mut payload = Vec::new();
    Lineage::from_iter([branch]).encode(&mut payload);
    let (outcome, position) = (Outcome::OK, Position::default());
    Reply::Decided(Decision { outcome, position, balance: 0, payload, node: NodeId(0) })
}

/// The archive's word on a repeat with this `name`, on this `day`.
fn search(archive: &Archive, branch: Branch, day: u64, name: u128) -> Result<Late> {
    let read = lineage_with(branch);
    let id = RequestId::new(FIRST_SLOT + day * DAY_MILLIS, name);
    let search = Request { kind: Kind::FIND_ORIGINAL, id, account: AccountId(1), amount: 0, payload: &[] };
    let Settlement::Send(late) = archive.settle(&search, &read)? else {
        panic!("only the ledger answers a search")
    };
    Ok(late)
}

#[test]
fn a_repeat_is_compared_with_the_runs_of_half_a_year() {
    let (rig, branch) = rig_with_namesakes(&[0]);
    let is_doubtful = |day, name| search(&Archive::at(rig.place()), branch, day, name).unwrap().is_ambiguous;
    assert_eq!([is_doubtful(2, 7), is_doubtful(183, 7), is_doubtful(183, 8)], [true, true, false]);
}

#[test]
fn a_repeat_whose_original_is_of_the_last_day_reads_no_older_run() {
    let (rig, branch) = rig_with_namesakes(&[0, 30]);
    let oldest =
        manifest::runs(&rig.place(), &rig.writer.as_ref().unwrap().0.manifest.entries, |_: &_| true).last();
    fs::write(rig.path().join(oldest.unwrap().unwrap().name), "unreadable").unwrap();
    let archive = Archive::at(rig.place());
    assert!(search(&archive, branch, 30, 7).unwrap().approval.is_some());
    assert!(search(&archive, branch, 30, 8).is_err());
}

#[test]
fn a_search_that_nobody_waits_for_is_given_up() {
    let (rig, branch) = rig_with_namesakes(&[0]);
    let archive = Archive::at(rig.place()).with_patience(Duration::ZERO);
    assert!(matches!(search(&archive, branch, 30, 8), Err(ArchiveError::TooSlow)));
    assert!(matches!(
        archive.for_each_transaction(AccountId(1), UnixTime(0), |_| {}),
        Err(ArchiveError::TooSlow)
    ));
}

#[test]
fn an_archive_says_if_it_began_within_the_day_or_the_half_year_before_a_repeat() {
    let (mut rig, branch) = rig_with_namesakes(&[0]);
    rig.writer().manifest.gapless_since = Some(UnixTime((FIRST_SLOT - DAY_MILLIS / 2) * 1_000_000));
    rig.writer().commit().unwrap();
    let word =
        |day| search(&Archive::at(rig.place()), branch, day, 8).map(|it| (it.is_ambiguous, it.is_young));
    assert_eq!([0, 2, 183].map(|day| word(day).unwrap()), [(true, true), (false, true), (false, false)]);
}

/// The sample was written by the release of that format: two accounts were opened, and the first paid twice.
#[test]
fn an_archive_of_format_2_is_still_read() {
    let archive = Archive::at(Place::at(concat!(env!("CARGO_MANIFEST_DIR"), "/samples/format-2")).unwrap());
    let changes = all_pages(&archive, AccountId(1), None, None, 2);
    assert!(changes.iter().map(|change| change.balance).eq([8_700, 9_000, 10_000]));
    assert_eq!(archive.history(AccountId(1), changes[1].id).unwrap().changes, changes[1..2]);
}

/// Each restore raises the slots by up to 2^50, and a backup may have any below half of `NEVER`.
#[test]
fn the_slots_of_a_cluster_that_was_restored_very_often_are_archived() {
    let mut rig = Rig::new(100, 1_000);
    let progress = Progress { slot: Slot(Slot::NEVER.0 / 2), time: UnixTime(FIRST_SLOT * 1_000_000) };
    rig.expected = vec![rig.change(progress, 0)];
    let (writer, batcher) = rig.writer.as_mut().unwrap();
    assert!(batcher.add(&rig.expected, progress).is_empty());
    writer.write(batcher.flush()).unwrap();
    rig.restart();
    rig.check_closed();
}
