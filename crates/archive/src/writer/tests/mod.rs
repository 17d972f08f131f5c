//! An archive that is written, interrupted and repaired, against a plain list of what it should have.

mod clock_gaps;
mod earlier_formats;
mod faulty_store;
mod hidden_files;
mod losses;
mod mending;
mod several;
mod splits;
mod writing;

use std::fs;
use std::path::Path;
use std::time::Duration;

use client::feed::{Change, FeedPosition, Progress};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use types::feed::Detail;
use types::{
    AccountId, Annotations, Currency, EncodedAnnotations, Event, EventClass, Exception, Kind, Outcome,
    Position, ReplicaId, RequestId, ShardId, Step as EventStep, UnixTime,
};

use super::batch::{Batch, Staged, Step};
use super::*;
use crate::manifest::{Loss, PRIVATE, Track};
use crate::table::Table;
use crate::{Archive, Query, index};

const CLUSTER: ClusterId = ClusterId(1);
const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];
const ACCOUNTS: [u64; 6] = [0, 1, 7, 1 << 63, u64::MAX - 1, u64::MAX];
/// Ten seconds before a midnight, in slots of a millisecond.
const FIRST_SLOT: u64 = 1_830_297_590_000;
const SOME_LATE: &[u64] = &[86_400_000, 0, 3_001, 3_000];
const ANNOTATIONS: [fn() -> Annotations<'static>; 3] = [
    Annotations::default,
    || Annotations { author: "edge-1", on_behalf_of: "back-office", ..Annotations::default() },
    || Annotations {
        currency: Currency::new(978),
        category: Some(0),
        retrieval_number: "700512000017",
        merchant: "CAFE ON THE WAY",
        ..Annotations::default()
    },
];

struct Rig {
    folder: TempDir,
    limits: Limits,
    writer: Writer,
    random: StdRng,
    /// By shard, the last slot that the cluster has used.
    slots: [u64; 2],
    /// How old the IDs are, in turn and in milliseconds.
    ages: &'static [u64],
    /// Each shard's are in order.
    expected: Vec<Change>,
}

fn place_at(path: &Path) -> Place {
    Place::at(path.to_str().unwrap()).unwrap()
}

fn shard_of(account: AccountId) -> ShardId {
    ShardId(account.0 as u16 % 2)
}

impl Rig {
    fn new(records: usize, age_millis: u64) -> Self {
        let rig = Self::in_folder(TempDir::new().unwrap(), CLUSTER, records, age_millis);
        rig.edit(|manifest| manifest.tracks = vec![Track::starting_at(Slot(1)); 2]);
        rig
    }

    fn in_folder(folder: TempDir, cluster: ClusterId, records: usize, age_millis: u64) -> Self {
        let limits = Limits { records, age: Duration::from_millis(age_millis) };
        let writer = Writer::open(place_at(folder.path()), cluster, limits).unwrap();
        let random = StdRng::seed_from_u64(1);
        Self { folder, limits, writer, random, slots: [FIRST_SLOT; 2], ages: &[0], expected: Vec::new() }
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn place(&self) -> Place {
        place_at(self.path())
    }

    fn archive(&self) -> Archive {
        Archive::at(self.place())
    }

    fn work(&self) -> Work<'_> {
        Work::new(&self.writer, self.writer.refresh().unwrap())
    }

    fn edit(&self, edit: impl Fn(&mut Manifest)) {
        let always = |manifest: &mut Manifest| {
            edit(manifest);
            Ok(true)
        };
        self.work().commit(always).unwrap();
    }

    fn another_writer(&self) -> Writer {
        let (cluster, writer) = (self.writer.head().cluster, Writer::open);
        let writer = writer(self.place(), cluster, self.limits).unwrap();
        writer.join(cluster).map(|()| writer).unwrap()
    }

    /// Drops the writer as a kill would, and has the next do what a keeper does first.
    fn restart(&mut self) {
        self.writer = self.another_writer();
        self.work().sweep().unwrap();
        self.work().repair_returned_files().unwrap();
    }

    /// The next slot of `shard`, with so many changes.
    fn step(&mut self, shard: ShardId, count: u32) -> Step {
        self.slots[shard.index()] += self.random.random_range(1..100);
        let slot = self.slots[shard.index()];
        let progress = Progress { slot: Slot(slot), time: UnixTime(slot * 1_000_000) };
        let mut changes: Vec<_> = (0..count).map(|index| self.change(shard, progress, index)).collect();
        changes.sort_by_key(|change| change.position);
        let before = self.writer.refresh().unwrap().tracks[shard.index()];
        let tracks = [before, Track { slot: progress.slot, time: progress.time, ..before }];
        Step { shard, changes, tracks, ..Step::default() }
    }

    /// Commits a slot of each of `shards`, with so many changes in each.
    fn add(&mut self, shards: &[ShardId], count: u32) {
        let steps: Vec<_> = shards.iter().map(|&shard| self.step(shard, count)).collect();
        self.expected.extend(steps.iter().flat_map(|step| step.changes.clone()));
        self.work().add(stage(&self.work(), steps)).unwrap();
    }

    /// The same for both shards, with all the upkeep that follows.
    fn feed(&mut self, count: u32) {
        self.add(&SHARDS, count);
        self.writer.tidy().unwrap();
    }

    fn change(&mut self, shard: ShardId, Progress { slot, time }: Progress, index: u32) -> Change {
        let random = &mut self.random;
        let which = random.random_range(0..ACCOUNTS.len() + 2);
        let account = ACCOUNTS.get(which).copied().unwrap_or_else(|| random.random());
        let mut change = Change {
            position: Position::new(slot, shard, ReplicaId(random.random_range(0..2)), index).into(),
            time,
            wall: time,
            account: AccountId(account & !1 | u64::from(shard.0)),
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
            hold: None,
        };
        let event = Event { digest: random.random(), ..Event::new(EventStep::P01, EventClass::Row, 7) };
        let earlier = self.expected.get(random.random_range(0..=self.expected.len()));
        match (random.random_range(0..20), earlier.filter(|it| shard_of(it.account) == shard)) {
            (0 | 1, Some(earlier)) => {
                (change.account, change.id, change.kind) = (earlier.account, earlier.id, Kind::REVERSE)
            }
            (2 | 3, Some(earlier)) => {
                (change.account, change.hold, change.kind) = (earlier.account, Some(earlier.id), Kind::POST)
            }
            (4, Some(earlier)) => {
                (change.account, change.id, change.hold) = (earlier.account, earlier.id, Some(earlier.id));
                (change.kind, change.position) =
                    (Change::EXPIRY, FeedPosition::of_expiry(slot, shard, index as usize));
            }
            (5, _) => {
                (change.kind, change.detail) = (
                    Kind::EVENT,
                    Some(Detail::Event { event, approved: 0, former_digest: 0, counted: 7 }.into()),
                )
            }
            (6, _) => {
                let exception = Exception::new(event, Outcome::ID_CONFLICT);
                (change.kind, change.detail) = (Kind::EXCEPTION, Some(Detail::Exception(exception).into()));
            }
            (7..12, _) => {
                (change.outcome, change.amount, change.arrears_change) = (Outcome::OK, 5, 0);
                (change.available_change, change.posted_change) = (-5, -5);
            }
            _ => {}
        }
        change
    }

    /// Has the cluster give up some changes, and returns them. The repair is left to the caller.
    fn give_up(&mut self, shard: Option<ShardId>, kept: Slot) -> Vec<Change> {
        let is_concerned = |other: ShardId| shard.is_none_or(|it| it == other);
        self.edit(|manifest| {
            manifest.give_up(Loss { shard, kept });
            for shard in SHARDS.into_iter().filter(|&it| is_concerned(it)) {
                manifest.tracks[shard.index()].slot = kept;
            }
        });
        // The new history uses the same slots.
        SHARDS.into_iter().filter(|&it| is_concerned(it)).for_each(|it| self.slots[it.index()] = kept.0);
        let is_lost = |it: &mut Change| it.position.slot > kept && is_concerned(it.position.shard());
        sorted(self.expected.extract_if(.., is_lost))
    }

    /// The changes of all files under `folder`, as a query engine would find them.
    fn files_of(&self, folder: &str) -> Vec<Change> {
        let read = |name: String| {
            let changes = Table::open(&self.place(), &name).unwrap().unwrap().read_all(usize::MAX).unwrap();
            assert!(changes.is_sorted_by_key(|change| (change.account, change.position)));
            let is_of_its_day = |change: &Change| name.starts_with(&published::day_of(change.time));
            assert!(folder != published::FOLDER || changes.iter().all(is_of_its_day), "{name}");
            changes
        };
        sorted(self.place().list(folder).unwrap().into_iter().flat_map(read))
    }

    /// A query finds a beginning of each shard's feed.
    fn check_published(&self) {
        let published = self.files_of(published::FOLDER);
        for shard in SHARDS {
            let of_shard =
                |all: &[Change]| sorted(all.iter().filter(|it| it.position.shard() == shard).cloned());
            assert!(of_shard(&self.expected).starts_with(&of_shard(&published)));
        }
    }

    fn check_lookups(&self, archive: &Archive, limit: usize) {
        let all = sorted(self.expected.iter().cloned());
        let of_account = |account| all.iter().filter(move |change| change.account == account);
        let some = all.iter().step_by(all.len() / 200 + 1);
        let keys: Vec<_> =
            some.flat_map(|it| [it.id, RequestId(it.id.0 ^ 1)].map(|id| (it.account, id))).collect();
        for (&(account, id), record) in keys.iter().zip(archive.read(|view| view.records(&keys)).unwrap()) {
            let is_part = |it: &&Change| (it.id == id || it.hold == Some(id)) && it.kind != Kind::EXCEPTION;
            assert!(record.iter().eq(of_account(account).filter(is_part)), "{record:?}");
        }
        for &(_, id) in keys.iter().step_by(3) {
            let having = all.iter().filter(|it| it.id == id && it.kind != Kind::EXCEPTION);
            let accounts = std::collections::BTreeSet::from_iter(having.map(|it| it.account));
            assert_eq!(archive.read(|view| view.accounts_with(id)).unwrap(), Vec::from_iter(accounts));
        }
        let [from, until] = [1, 2].map(|third| all[all.len() * third / 3].time);
        for account in ACCOUNTS.into_iter().chain([2, all[0].account.0]).map(AccountId) {
            assert!(all_pages(archive, account, None, None, limit).iter().eq(of_account(account).rev()));
            let within = of_account(account).rev().filter(|change| (from..until).contains(&change.time));
            assert!(all_pages(archive, account, Some(from), Some(until), limit).iter().eq(within));
        }
        let (mut exceptions, mut within) = (Vec::new(), Vec::new());
        archive.read(|view| view.for_each_exception(|it| exceptions.push(it.clone()))).unwrap();
        assert!(sorted(exceptions).iter().eq(all.iter().filter(|it| it.kind == Kind::EXCEPTION)));
        archive.read(|view| view.for_each_change(from..until, |it| within.push(it.clone()))).unwrap();
        assert!(sorted(within).iter().eq(all.iter().filter(|it| (from..until).contains(&it.time))));
    }

    fn told_to_queries(&self) -> serde_json::Value {
        self.writer.publish_coverage().unwrap();
        serde_json::from_slice(&self.place().read(coverage::NAME).unwrap().unwrap()).unwrap()
    }

    /// Each file of this format has the digest of its present bytes.
    fn check_digests(&self) {
        let place = self.place();
        let count = crate::digests::list(&place).unwrap().count();
        for file in published::list(&place).unwrap().iter().filter(|file| file.commit > 0) {
            crate::digests::record(&place, &file.name, &place.read(&file.name).unwrap().unwrap()).unwrap();
        }
        assert_eq!(crate::digests::list(&place).unwrap().count(), count);
    }

    fn check_closed(mut self) {
        self.writer.close().unwrap();
        assert!(self.files_of(published::FOLDER) == sorted(self.expected.iter().cloned()));
        assert_eq!(self.told_to_queries()["records"], self.expected.len());
        self.check_lookups(&self.archive(), 1_000);
        self.check_digests();
        self.restart();
        let listed = self.work().private_files(&Vec::from_iter(self.writer.head().entries().cloned()));
        assert_eq!(listed.unwrap(), self.place().list(PRIVATE).unwrap().into_iter().collect());
    }
}

fn stage(work: &Work, steps: impl IntoIterator<Item = Step>) -> Staged {
    let mut batch = Batch::default();
    steps.into_iter().for_each(|step| batch.add(step));
    work.stage(batch).unwrap()
}

fn sorted(changes: impl IntoIterator<Item = Change>) -> Vec<Change> {
    let mut changes = Vec::from_iter(changes);
    changes.sort_by_key(|change| change.position);
    changes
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
