//! Migrates folders that the old program wrote, and reads the result without starting a process, so that no hold expires meanwhile.
//!
//! `samples/folders/make.py` says how each sample came about.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use bytes::Bytes;
use config::{Address, Cluster, Draft, Override};
use serde_json::{Value, json};
use storage::inspect::{self, Verify};
use storage::{Access, Disk, DiskFile, FileDisk, Identity, Store};
use tempfile::TempDir;
use types::feed::{Block, Change};
use types::{
    AccountId, CardRequest, Entry, Kind, MemberId, Position, ReplicaId, Request, RequestId, Results, ShardId,
    Statement,
};

use super::{MigrateError, Migrated, migrate, migrate_on};

const PAYER: u64 = 101;

struct Sample {
    folder: TempDir,
    cluster: Cluster,
    expected: Value,
}

impl Sample {
    fn new(name: &str) -> Self {
        Self::with(name, &[])
    }

    fn with(name: &str, overrides: &[Override]) -> Self {
        let (folder, archive) = (
            TempDir::new().unwrap(),
            format!("{}/samples/folders/{name}.tar.xz", env!("CARGO_MANIFEST_DIR")),
        );
        assert!(
            Command::new("tar").args(["-xJf", &archive]).current_dir(&folder).status().unwrap().success()
        );
        let file = folder.path().join(config::FILE_NAME);
        let voter = [1, 2].map(|port| Address::new("127.0.0.1", port).unwrap());
        let cluster = Draft::read(&file)
            .unwrap()
            .without("arbiter")
            .with_voter(0, &voter)
            .with(overrides)
            .check(&file)
            .unwrap();
        let expected =
            serde_json::from_slice(&fs::read(folder.path().join("expected.json")).unwrap()).unwrap();
        Self { folder, cluster, expected }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        files_in(self.folder.path())
    }

    fn put_back(&self, files: &BTreeMap<PathBuf, Vec<u8>>) {
        fs::remove_dir_all(&self.folder).unwrap();
        for (path, contents) in files {
            if path.ends_with(FOLDER_MARK) {
                fs::create_dir_all(path.parent().unwrap())
            } else {
                fs::write(path, contents)
            }
            .unwrap();
        }
    }

    #[track_caller]
    fn is_refused_with(&self, words: &str) {
        let before = self.files();
        let refusal = migrate(&self.cluster, None).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        assert!(self.files() == before, "a refusal changes nothing");
    }

    fn replicas_of(&self, migrated: &Migrated) -> Vec<PathBuf> {
        let folder = |name: &String| {
            let (process, shard) = (self.cluster.grid.find(name).unwrap(), migrated.shard);
            self.cluster.folder_of(
                process,
                MemberId { shard, replica: self.cluster.grid.replica_id(process, shard).unwrap() },
            )
        };
        migrated.replicas.iter().map(folder).collect()
    }

    /// What the old program had in the shard's feed after a cold start, but for the holds that expired only then.
    fn changes_of(&self, migrated: &Migrated, state: &State) -> Vec<Value> {
        let is_its_own = |it: &&Value| state.has(it["account"].as_u64().unwrap());
        let is_later = |it: &&Value| {
            it["slot"].as_u64() > Some(migrated.cut.0) && it["kind"].as_str().unwrap().contains("expir")
        };
        self.expected["feed"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| !is_later(it))
            .filter(is_its_own)
            .cloned()
            .collect()
    }

    /// Every replica has one state, the whole feed, and the first answer to each payment in it.
    #[track_caller]
    fn is_whole(&self, shards: &[Migrated]) {
        assert_eq!(shards.len(), usize::from(self.cluster.grid.shards));
        let mut changes = 0;
        for migrated in shards {
            let folders = self.replicas_of(migrated);
            let states: Vec<_> = folders.iter().map(|it| State::of(it)).collect();
            assert_eq!(folders.len(), usize::from(self.cluster.grid.replicas));
            assert!(states.iter().all(|it| it.ledger.state_digest() == states[0].ledger.state_digest()));
            let mut state = states.into_iter().next().unwrap();
            let expected = self.changes_of(migrated, &state);
            for folder in &folders {
                assert!(
                    feed_in(folder).iter().map(as_json).eq(expected.iter().cloned()),
                    "the feed of {folder:?} differs"
                );
            }
            for first in
                feed_in(&folders[0]).iter().filter(|it| matches!(it.kind, Kind::AUTHORIZE | Kind::CREDIT))
            {
                let (outcome, position, balance, _) =
                    state.ask(first.kind, first.account, first.id, first.amount as u64);
                assert_eq!(
                    (outcome, position.into(), balance),
                    (first.outcome, first.position, first.balance)
                );
            }
            let mark = client::CardKey::DEMAND_FOR_PROOF;
            if state.has(mark.key().0) {
                let (.., link) = state.send(CardRequest::Read.request(mark, RequestId(0), &mut [0; 8]));
                assert_eq!(link.last(), Some(&1), "the sample has cards, so the mark is there and blocked");
            }
            if state.has(PAYER) {
                self.has_the_payers_holds(&mut state);
            }
            changes += expected.len();
        }
        assert!(changes > 300, "the sample has been loaded");
    }

    fn has_the_payers_holds(&self, state: &mut State) {
        let (.., payload) = state.ask(Kind::READ_FULL_STATEMENT, AccountId(PAYER), RequestId(0), 0);
        let (statement, expected) =
            (Statement::decode(&payload).unwrap(), &self.expected["statements"][PAYER.to_string()]);
        let holds = statement.holds.iter().map(|it| {
            json!({"id": format!("{:032x}", it.id.0), "remaining": it.remaining, "captured": it.captured, "expires_millis": it.expires_millis})
        });
        assert_eq!(
            (json!(holds.collect::<Vec<_>>()), json!(statement.spent_today)),
            (expected["holds"].clone(), expected["spent_today"].clone())
        );
        assert_eq!(statement.holds.len(), 2, "a plain hold, and a purchase's");
    }
}

/// Stands for a folder in a list of files, and sorts before its files.
const FOLDER_MARK: &str = "!";

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::from([(folder.join(FOLDER_MARK), Vec::new())]);
    for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        if path.is_dir() {
            files.extend(files_in(&path))
        } else {
            _ = files.insert(path.clone(), fs::read(path).unwrap())
        }
    }
    files
}

/// Its files may overlap.
fn feed_in(folder: &Path) -> Vec<Change> {
    let mut changes = Vec::new();
    let mut files = files_in(&folder.join("feed"));
    files.retain(|path, _| !path.to_string_lossy().contains("given-up"));
    for mut contents in files.into_values().map(Bytes::from) {
        while let Ok(block) = Block::take(&mut contents) {
            block.decode(&mut changes).unwrap();
        }
    }
    changes.sort_by_key(|it| it.position);
    changes.dedup_by_key(|it| it.position);
    changes
}

fn as_json(change: &Change) -> Value {
    let Change { position, account, id, outcome, amount, posted_change, balance, .. } = change;
    json!({
        "slot": position.slot, "place": position.place, "account": account.0, "id": format!("{:032x}", id.0),
        "kind": change.kind_name(), "outcome": outcome.to_string(), "amount": amount, "posted_change": posted_change, "balance": balance,
    })
}

/// A converted folder's ledger, whose time stands still at the cut.
struct State {
    ledger: ledger::Ledger,
    configuration: types::Configuration,
}

impl State {
    fn of(folder: &Path) -> Self {
        let report =
            inspect::folder(folder, Verify::Everything, |_, _| panic!("no old entry comes over")).unwrap();
        assert_eq!(report.damage, [""; 0]);
        Self {
            ledger: inspect::ledger(folder).unwrap().unwrap(),
            configuration: report.checkpoint.unwrap().configuration,
        }
    }

    fn has(&self, account: u64) -> bool {
        self.configuration.shard_map().shard_for(AccountId(account)) == self.configuration.shard
    }

    fn ask(
        &mut self,
        kind: Kind,
        account: AccountId,
        id: RequestId,
        amount: u64,
    ) -> (types::Outcome, Position, i64, Vec<u8>) {
        self.send(Request { kind, id, account, amount, payload: &[] })
    }

    fn send(&mut self, request: Request) -> (types::Outcome, Position, i64, Vec<u8>) {
        let (mut command, mut body, mut answer) = (Vec::new(), Vec::new(), None);
        request.encode(&mut command);
        Entry::push_frame(&mut body, ReplicaId(0), &command);
        let (last, time) =
            (self.ledger.applied(), self.configuration.schedule().time_of(self.configuration.first_slot));
        let entry = Entry::new(last.digest, self.configuration.epoch, last.slot.next(), time, body.into());
        self.ledger.apply(&entry, |_, results| {
            let first = Results::new(Position::default(), results).take().unwrap();
            answer = Some((first.outcome, first.position, first.balance, first.payload.to_vec()));
        });
        answer.unwrap()
    }
}

#[test]
fn every_replica_gets_what_the_old_program_would_have_had_after_a_cold_start() {
    for (name, holders) in [
        ("killed", "r0s0 r1s0"),
        ("witness", "r0s0 r1s0"),
        ("replaced", "r0s0 spare0"),
        ("etcd", "r0s0 r1s0 r2s0"),
    ] {
        let sample = Sample::new(name);
        let shards = migrate(&sample.cluster, None).unwrap();
        assert_eq!(shards[0].replicas.join(" "), holders);
        sample.is_whole(&shards);
        assert!(!sample.path("spare0/members/s0-witness/log").exists());

        let before = sample.files();
        assert!(
            migrate(&sample.cluster, None).unwrap().is_empty() && sample.files() == before,
            "a second run changes nothing"
        );
    }
}

#[test]
fn it_refuses_without_a_member_of_the_last_epoch() {
    for (name, folder) in
        [("killed", "r1s1"), ("witness", "spare0"), ("witness", "r0s0"), ("replaced", "spare0")]
    {
        let sample = Sample::new(name);
        fs::remove_dir_all(sample.path(folder)).unwrap();
        sample.is_refused_with(&format!("{folder} may have the last answers"));
    }
}

#[test]
fn it_does_without_a_standby_and_makes_the_folder_of_a_retired_replica_anew() {
    for (name, folder) in [("killed", "spare0"), ("witness", "r1s0")] {
        let sample = Sample::new(name);
        fs::remove_dir_all(sample.path(folder)).unwrap();
        sample.is_whole(&migrate(&sample.cluster, None).unwrap());
    }
}

#[test]
fn but_not_if_that_folder_may_be_on_another_machine() {
    let sample = Sample::with("witness", &[Override::new("nodes.r1s0.frames", "elsewhere.invalid:7400")]);
    fs::remove_dir_all(sample.path("r1s0")).unwrap();
    sample.is_refused_with("make an empty folder");
    fs::create_dir(sample.path("r1s0")).unwrap();
    sample.is_whole(&migrate(&sample.cluster, None).unwrap());
}

#[test]
fn a_retired_replica_and_the_witness_make_up_for_the_only_member_replica() {
    let sample = Sample::new("witness");
    fs::remove_dir_all(sample.path("r0s0")).unwrap();
    fs::create_dir(sample.path("r0s0")).unwrap();
    sample.is_whole(&migrate(&sample.cluster, None).unwrap());
}

#[test]
fn one_damaged_folder_is_made_up_for_and_two_are_refused() {
    for lost in ["log", "manifest", "parts", "feed"] {
        let (sample, remove) = (Sample::new("killed"), |path: PathBuf| {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path))
        });
        remove(sample.path("r0s0").join(lost)).unwrap();
        sample.is_whole(&migrate(&sample.cluster, None).unwrap());
    }
    let sample = Sample::new("killed");
    fs::remove_file(sample.path("r0s0/log")).unwrap();
    // With the spare's disk gone too, the two may have gone on without r1s0.
    fs::remove_dir_all(sample.path("spare0")).unwrap();
    sample.is_refused_with("may lack some of its answers");
}

#[test]
fn it_refuses_a_running_cluster_a_foreign_folder_and_another_retry_window() {
    let sample = Sample::new("killed");
    let running = FileDisk::open(sample.path("spare0/members/s1-witness")).unwrap();
    sample.is_refused_with("the cluster is running");
    drop(running);
    fs::rename(sample.path("r0s1"), sample.path("kept")).unwrap();
    fs::rename(sample.path("r1s1"), sample.path("r0s1")).unwrap();
    sample.is_refused_with("belongs to another process");
    Sample::with("killed", &[Override::new("retry_window_millis", 60_000)])
        .is_refused_with("retry_window_millis = 120000");
}

#[test]
fn an_old_folder_that_turns_up_afterwards_is_named_and_left_alone() {
    let sample = Sample::new("killed");
    fs::rename(sample.path("spare0"), sample.path("away")).unwrap();
    migrate(&sample.cluster, None).unwrap();
    fs::rename(sample.path("away"), sample.path("spare0")).unwrap();
    sample.is_refused_with("s0-witness has the old format");
}

#[test]
fn a_process_that_was_started_too_early_does_not_make_its_shard_look_migrated() {
    let sample = Sample::new("witness");
    fs::remove_dir_all(sample.path("r1s0")).unwrap();
    let Cluster { id: cluster, settings, tuning, .. } = sample.cluster;
    let identity = Identity { cluster, shard: ShardId(0), replica: ReplicaId(1) };
    Store::open(FileDisk::open(sample.path("r1s0")).unwrap(), identity, settings, tuning, Default::default())
        .unwrap();
    fs::create_dir(sample.path("arbiter0")).unwrap();
    fs::write(sample.path("arbiter0/log"), "of an earlier attempt").unwrap();
    sample.is_refused_with("arbiter0 is not empty");
    fs::remove_dir_all(sample.path("arbiter0")).unwrap();
    sample.is_whole(&migrate(&sample.cluster, None).unwrap());
}

/// A disk whose process dies after so many changes, to this folder or any other. Its syncs do nothing, as the machine stays up.
struct Dying<T> {
    inner: T,
    changes_left: Arc<AtomicI64>,
}

impl<T> Dying<T> {
    fn change<R>(&self, work: impl FnOnce(&T) -> io::Result<R>) -> io::Result<R> {
        if self.changes_left.fetch_sub(1, Ordering::Relaxed) > 0 {
            work(&self.inner)
        } else {
            Err(io::Error::other("killed"))
        }
    }

    fn wrap<F>(&self, inner: F) -> Dying<F> {
        Dying { inner, changes_left: self.changes_left.clone() }
    }
}

impl Disk for Dying<FileDisk> {
    type File = Dying<<FileDisk as Disk>::File>;

    fn describe(&self, name: &str) -> String {
        self.inner.describe(name)
    }

    fn allows_threads(&self) -> bool {
        false
    }

    fn create(&self, name: &str, bytes: u64, _: Access) -> io::Result<Self::File> {
        self.change(|disk| disk.create(name, bytes, Access::Buffered)).map(|file| self.wrap(file))
    }

    fn open(&self, name: &str, _: Access) -> io::Result<Self::File> {
        self.inner.open(name, Access::Buffered).map(|file| self.wrap(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|disk| disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.open(name, Access::Buffered)?;
        self.change(|disk| disk.remove(name))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.inner.list(directory)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }

    fn sync_directory(&self, _: &str) -> io::Result<()> {
        Ok(())
    }
}

impl<F: DiskFile> DiskFile for Dying<F> {
    fn bytes(&self) -> io::Result<u64> {
        self.inner.bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|file| file.write_at(offset, bytes))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        Ok(())
    }
}

fn migrate_for(sample: &Sample, changes: i64) -> Result<Vec<Migrated>, MigrateError> {
    let changes_left = Arc::new(AtomicI64::new(changes));
    migrate_on(&sample.cluster, None, |path| {
        Ok(Dying { inner: FileDisk::open(path)?.reserving_space(false), changes_left: changes_left.clone() })
    })
}

/// The witness has the end of the log, and is emptied on the way. So a cut that was settled a second time would be another.
#[test]
fn it_can_be_killed_after_any_change_and_run_again() {
    let sample = Sample::new("witness");
    let old = sample.files();
    let whole = migrate_for(&sample, i64::MAX).unwrap();
    let digest = State::of(&sample.path("r0s0")).ledger.state_digest();
    for changes in 0.. {
        sample.put_back(&old);
        if migrate_for(&sample, changes).is_ok() {
            return assert!(changes > 50);
        }
        assert_eq!(migrate_for(&sample, i64::MAX).unwrap(), whole, "after {changes} changes");
        sample.is_whole(&whole);
        assert_eq!(State::of(&sample.path("r1s0")).ledger.state_digest(), digest);
        assert!(
            !sample.files().keys().any(|it| it.ends_with("migration") || it.ends_with("s0-witness/identity"))
        );
    }
}

#[test]
fn a_repeated_run_keeps_to_the_currency_with_which_the_first_folder_was_switched() {
    let (euro, yen) = (types::Currency::new(978), types::Currency::new(392));
    for first in [None, yen] {
        let sample = Sample::new("etcd");
        // The voters are filled after the folders have been switched, and a file is in the way.
        fs::write(&sample.cluster.voters[0].data_dir, "").unwrap();
        assert!(matches!(migrate(&sample.cluster, first), Err(MigrateError::Voters(_))));
        fs::remove_file(&sample.cluster.voters[0].data_dir).unwrap();
        assert!(migrate(&sample.cluster, euro).unwrap_err().to_string().contains("without that --currency"));
        assert!(!migrate(&sample.cluster, first).unwrap().is_empty());
        // The command has yet to write the cluster file, and may be interrupted again.
        assert!(migrate(&sample.cluster, first).unwrap().is_empty());
        assert!(matches!(migrate(&sample.cluster, euro), Err(MigrateError::OtherCurrency)));
    }
}

/// The sample is the cluster of `testing/regressions/upgrading/migration_brings_a_lost_payment_back_into_the_feed.py`, before `migrate`.
#[test]
fn a_folder_that_was_given_up_many_epochs_ago_brings_no_lost_payment_into_the_feed() {
    let sample = Sample::new("old-loss");
    for folder in sample.replicas_of(&migrate(&sample.cluster, None).unwrap()[0]) {
        let balances = Value::from_iter(feed_in(&folder).iter().map(|it| as_json(it)["balance"].clone()));
        assert_eq!(balances, sample.expected["balances"]);
    }
}

#[test]
fn all_shards_take_the_latest_cut_for_the_time_of_the_upgrade() {
    let sample = Sample::new("killed");
    let shards = migrate(&sample.cluster, None).unwrap();
    assert_ne!(shards[0].cut, shards[1].cut);
    let times = Vec::from_iter(shards.iter().map(|shard| {
        let mut ledger = State::of(&sample.replicas_of(shard)[0]).ledger;
        ledger.begin_snapshot(1 << 20);
        loop {
            if let ledger::SnapshotStep::Done(image) = ledger.poll_snapshot() {
                return json!(image)["totals"]["upgraded_millis"].as_u64().unwrap();
            }
        }
    }));
    assert_eq!(times, [shards[0].cut.max(shards[1].cut).0; 2]);
}
