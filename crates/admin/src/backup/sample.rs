//! A small backup of each format in `samples/`, made by the release that introduced it, which must go on restoring.
//!
//! Its checkpoints have every kind of part, its logs every kind of command, and its manifest the digest of the state
//! that they led to then. So the test fails if a file's layout, what a command does or the choice of an account's
//! shard changes. Then either undo that change, or raise [`FORMAT`], go on reading the old ones, and run
//! `cargo test -p clockwork-admin -- --ignored`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use config::{Address, Cluster, Draft, Override};
use ledger::{Ledger, Memory};
use storage::Checkpoint;
use types::{
    AccountId, Annotations, CardId, CardRequest, ClusterId, Currency, Entry, Epoch, Event, EventClass, Grid,
    HashKey, Instruction, Kind, Point, Position, ReplicaId, Request, RequestId, Results, Settings, ShardId,
    ShardMap, Slot, Step, UnixTime,
};

use crate::backup::files::Writer;
use crate::backup::manifest::FORMAT;
use crate::backup::{Backup, Manifest, Place, ShardFiles};

const GRID: Grid = Grid::new(1, 2);
/// The first half are opened before the checkpoint, and the rest after it.
const ACCOUNTS: u64 = 12;
const START: UnixTime = UnixTime(1_800_000_000_000_000_000);
pub(super) const HASH_KEY: HashKey = HashKey::new(*b"a sample's key..");

fn formats() -> impl Iterator<Item = u32> {
    legacy::Backup::FORMATS.into_iter().chain([FORMAT])
}

pub(super) fn place(format: u32) -> Place {
    Place::at(&format!("{}/samples/format-{format}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn backups_that_earlier_releases_took_still_restore() {
    formats().for_each(restores);
}

#[test]
fn a_backup_of_any_format_is_unchanged_only_after_its_last_change() {
    for backup in formats().map(|format| Backup::open(place(format)).unwrap()) {
        let slots = [0, ACCOUNTS / 2, ACCOUNTS - 1, ACCOUNTS];
        assert_eq!(
            slots.map(|slot| backup.is_unchanged_after(Slot(slot)).unwrap()),
            [false, false, false, true]
        );
    }
}

#[test]
fn reads_and_retries_leave_a_backup_unchanged_unless_a_hold_expires_or_a_checkpoint_hides_them() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::at(folder.path().to_str().unwrap()).unwrap();
    let sample = manifest_of(Vec::new());
    let (settings, account) = (Settings { shards: 1, ..sample.settings }, AccountId(1));
    let mut ledger = Ledger::new(ShardId(0), &settings, HASH_KEY, &Memory::default()).unwrap();
    let mut writer = Writer::new(place.clone(), ShardId(0));
    let (life, mut read) = (life_of(account, time_of(1), FORMAT), Vec::new());
    Request { kind: Kind::READ, id: RequestId(0), account, amount: 0, payload: &[] }.encode(&mut read);
    let apply = |ledger: &mut Ledger, slot, second, commands: &[u8]| {
        let mut body = Vec::new();
        Entry::push_frame(&mut body, ReplicaId(1), commands);
        let entry = Entry::new(ledger.applied().digest, Epoch(1), Slot(slot), time_of(second), body.into());
        ledger.apply(&entry, |_, _| {});
        entry
    };
    apply(&mut ledger, 1, 1, &life);
    let checkpoint = write_checkpoint(&mut ledger, &mut writer);
    // One hold lasts for 2.5 s.
    let entries = [(2, 9, &read), (3, 9, &life), (4, 9, &read)]
        .map(|(slot, second, commands)| apply(&mut ledger, slot, second, commands));
    let segments = vec![writer.write_segment(&entries).unwrap()];
    let files =
        ShardFiles { checkpoint, segments, end: ledger.applied(), witness: None, last_records: Vec::new() };
    writer.finish(&files.ids().collect()).unwrap();
    Manifest { settings, shards: vec![files], ..sample }.write_to(&place).unwrap();
    let backup = Backup::open(place).unwrap();
    assert_eq!([0, 1, 2].map(|slot| backup.is_unchanged_after(Slot(slot)).unwrap()), [false, false, true]);
}

pub(super) fn new_cluster(folder: &Path) -> Cluster {
    let address = |port| Address::new("127.0.0.1", port).unwrap();
    let draft = Draft::new(GRID, &[1, 3, 5].map(|port| [port, port + 1].map(address)), |node| {
        [1, 2, 3, 4, 5].map(|port| address(node.0 * 10 + 10 + port))
    })
    .with(&[config::Override::new("min_copies", 1), config::Override::new("allow_faults", true)]);
    let sizes = ["account_memory", "id_memory", "log_bytes"].map(|key| Override::new(key, "1MiB"));
    draft.with(&sizes).check(&folder.join(config::FILE_NAME)).unwrap()
}

fn restores(format: u32) {
    let backup = &Backup::open(place(format)).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let cluster = new_cluster(folder.path());
    let shards = backup.restore(&cluster, GRID.nodes(), None, false).unwrap();
    assert_eq!(shards.iter().map(|shard| shard.stats.accounts).sum::<u64>(), ACCOUNTS);
    assert!(shards.iter().all(|shard| shard.stats.holds > 0 && shard.stats.idempotency_entries > 0));

    let configurations = backup.summary().configurations_for(&cluster).unwrap();
    assert!(configurations.iter().all(|configuration| configuration.is_plausible()));
    for account in (1..=ACCOUNTS).map(AccountId) {
        let configuration = &configurations[configurations[0].shard_map().shard_for(account).index()];
        let mut ledger = backup.reshard(configuration, None, false).unwrap();
        let mut body = Vec::new();
        Entry::push_frame(&mut body, ReplicaId(0), &life_of(account, time_of(account.0), format));
        let retries = Entry::new(
            ledger.applied().digest,
            configuration.epoch,
            configuration.first_slot,
            configuration.schedule().time_of(configuration.first_slot),
            body.into(),
        );
        let first = first_position(backup, format, account);
        ledger.apply(&retries, |_, results| {
            let (mut results, mut place) = (Results::new(Position::default(), results), first.place);
            while !results.rest().is_empty() {
                let position = results.take().unwrap().position;
                assert_eq!(position, Position { place, ..first }, "a retry gets its first answer");
                place += 1;
            }
        });
    }
}

/// The position that the old cluster gave the account's first request, which sequencer 1 framed.
fn first_position(backup: &Backup, format: u32, account: AccountId) -> Position {
    let has_it = |&shard: &ShardId| backup.replay(shard).unwrap().list_accounts().any(|it| it.0 == account);
    let shard = u64::from(GRID.first_shards().find(has_it).unwrap().0);
    let place = if format == 1 { 1 << 32 | shard << 24 } else { shard << 32 | 1 << 24 };
    Position { slot: Slot(account.0), place }
}

#[test]
fn every_restore_has_one_schedule_that_goes_on_from_the_backup_in_slots_of_its_own() {
    let (folder, mut offsets) = (tempfile::tempdir().unwrap(), BTreeSet::new());
    let manifest = Backup::open(place(1)).unwrap().summary().clone();
    for (id, slot_micros) in (2..1_000).zip([100, 1_000, 20_000].into_iter().cycle()) {
        let mut cluster = new_cluster(folder.path());
        (cluster.id, cluster.settings.slot_micros) = (ClusterId(id), slot_micros);
        let configurations = manifest.configurations_for(&cluster).unwrap();
        let (schedule, first) = (configurations[0].schedule(), configurations[0].first_slot);
        assert!(configurations.iter().all(|it| (it.schedule(), it.first_slot) == (schedule, first)));
        assert!(first.0 >= manifest.slot.0 + (1 << 40), "the old cluster may have used that slot");
        assert_eq!(schedule.slot_at(manifest.time).next(), first, "ledger time goes on from the backup's");
        assert_eq!(configurations[0].last_slot_before(), schedule.slot_at(manifest.time));
        assert!(offsets.insert(configurations[0].slot_offset));
    }
}

#[test]
#[ignore = "it writes the sample of a new format, and never replaces one"]
fn write_the_sample() {
    let place = place(FORMAT);
    assert!(place.is_empty().unwrap());
    let settings = manifest_of(Vec::new()).settings;
    manifest_of(GRID.first_shards().map(|shard| write_shard(&place, shard, &settings)).collect())
        .write_to(&place)
        .unwrap();
}

pub(super) fn manifest_of(shards: Vec<ShardFiles>) -> Manifest {
    let settings =
        Settings { shards: GRID.shards, id_memory: 1 << 20, account_memory: 1 << 20, ..Settings::default() };
    Manifest {
        cluster: ClusterId(1),
        settings,
        slot: Slot(ACCOUNTS),
        time: time_of(ACCOUNTS),
        shards,
        splits: Vec::new(),
        has_archive: false,
        hash_key: HASH_KEY,
    }
}

/// Account N has its whole life in slot N. The slots are a second apart.
pub(super) fn time_of(account: u64) -> UnixTime {
    START + Duration::from_secs(account)
}

fn write_shard(place: &Place, shard: ShardId, settings: &Settings) -> ShardFiles {
    let mut ledger = Ledger::new(shard, settings, HASH_KEY, &Memory::default()).unwrap();
    let mut writer = Writer::new(place.clone(), shard);
    let accounts = (1..=ACCOUNTS)
        .filter(|&account| ShardMap::new(HASH_KEY, GRID.shards).shard_for(AccountId(account)) == shard);
    let (before, after): (Vec<_>, Vec<_>) = accounts.partition(|&account| account <= ACCOUNTS / 2);
    before.into_iter().for_each(|account| _ = apply_life_of(account, &mut ledger));
    let checkpoint = write_checkpoint(&mut ledger, &mut writer);
    let entries: Vec<_> = after.into_iter().map(|account| apply_life_of(account, &mut ledger)).collect();
    let (segments, end) = (vec![writer.write_segment(&entries).unwrap()], ledger.applied());
    let witness = Some(Point { slot: end.slot, digest: ledger.state_digest() });
    let files = ShardFiles { checkpoint, segments, end, witness, last_records: Vec::new() };
    writer.finish(&files.ids().collect()).unwrap();
    files
}

pub(super) fn write_checkpoint(ledger: &mut Ledger, writer: &mut Writer) -> Checkpoint {
    Checkpoint::first_of(ledger, 4 << 10, |_, part| writer.write(part.bytes.into()).map(drop)).unwrap()
}

fn apply_life_of(account: u64, ledger: &mut Ledger) -> Entry {
    let (time, mut body) = (time_of(account), Vec::new());
    Entry::push_frame(&mut body, ReplicaId(1), &life_of(AccountId(account), time, FORMAT));
    let entry = Entry::new(ledger.applied().digest, Epoch(1), Slot(account), time, body.into());
    ledger.apply(&entry, |_, _| {});
    entry
}

/// A command of every kind that changes something. Some are declined, and one hold expires during the log.
pub(super) fn life_of(account: AccountId, time: UnixTime, format: u32) -> Vec<u8> {
    let id = |number| RequestId::new(time.millis(), number);
    let hold = |lifetime_millis, up_to| Instruction::PlaceHold { amount: 100, lifetime_millis, up_to };
    let instructions = [
        hold(3_600_000, false),
        Instruction::SetPaymentCap(Some(400)),
        Instruction::SetDailyCap { cap: Some(900), day_starts: 60 },
        Instruction::SetLimit(-70),
        Instruction::AuthorizeUpTo(500),
        Instruction::IncreaseHold(id(10), 20),
        Instruction::Capture(id(10), 30),
        Instruction::Release(id(10), 5),
        hold(3_600_000, true),
        Instruction::CloseHold(id(18)),
        hold(2_500, false),
        Instruction::Freeze,
        Instruction::AuthorizeUpTo(1),
        Instruction::Unfreeze,
    ];
    let opening = [&(-50i64).to_le_bytes()[..], b"profile"].concat();
    let plain: [(Kind, u128, u64, &[u8]); 6] = [
        (Kind::OPEN, 1, 1_000, &opening),
        (Kind::AUTHORIZE, 2, 10, &[]),
        (Kind::AUTHORIZE, 3, 5_000, &[]),
        (Kind::REVERSE, 2, 0, &[]),
        (Kind::CREDIT, 4, 7, &[]),
        (Kind::WRITE_PROFILE, 5, 0, b"another"),
    ];
    let mut commands = Vec::new();
    for (kind, number, amount, payload) in plain {
        Request { kind, id: id(number), account, amount, payload }.encode(&mut commands);
    }
    for (instruction, number) in instructions.into_iter().zip(10..) {
        instruction.request(account, id(number), &mut [0; 16]).encode(&mut commands);
    }
    if format > 1 {
        add_clearing(account, time, &mut commands);
    }
    if format > 8 {
        add_events(account, time, &mut commands);
    }
    commands
}

/// The kinds that came after format 1. They leave the account closed and in arrears, with a refund pending.
fn add_clearing(account: AccountId, time: UnixTime, commands: &mut Vec<u8>) {
    let id = |number| RequestId::new(time.millis(), number);
    let (currency, lifetime_millis) = (Currency::new(978), 3_600_000);
    let instructions = [
        (id(40), Instruction::SetCurrency(currency.unwrap())),
        (id(41), Instruction::Verify),
        (id(42), Instruction::ForceHold { amount: 2_000, lifetime_millis }),
        (id(43), Instruction::ReduceHold(id(42), 1_900)),
        (id(44), Instruction::Post { amount: 100, hold: Some(id(42)), is_final: false }),
        (id(45), Instruction::Post { amount: 2_100, hold: Some(id(42)), is_final: true }),
        (id(45), Instruction::ReversePart(2_050)),
        (id(46), Instruction::AuthorizeRefund { amount: 30, lifetime_millis }),
        (id(47), Instruction::AuthorizeRefund { amount: 40, lifetime_millis }),
        (id(48), Instruction::PostRefund { amount: 30, pending: Some(id(46)) }),
        (RequestId::new(time.millis() - 121_000, 49), Instruction::AuthorizeUpTo(1)),
        (id(50), Instruction::CloseAccount),
    ];
    let annotations = Annotations { currency, merchant: "CAFE", author: "bank", ..Annotations::default() };
    for (id, instruction) in instructions {
        instruction
            .request(account, id, &mut [0; 16])
            .annotate(&annotations, &mut Vec::new())
            .encode(commands);
    }
    // The account has taken this card's key, which keeps the request on the account's shard.
    CardRequest::Link(account).request(CardId(account.0.into()), id(51), &mut [0; 8]).encode(commands);
}

/// What came with format 9: a purchase whose hold stays open with its record, and one that is posted and partly reversed.
fn add_events(account: AccountId, time: UnixTime, commands: &mut Vec<u8>) {
    let annotations = Annotations { currency: Currency::new(978), author: "bank", ..Annotations::default() };
    for (purchase, step, class, amount) in [
        (60, Step::A01, EventClass::Request, 80),
        (60, Step::A01, EventClass::Advice, 80),
        (60, Step::P01, EventClass::Row, 30),
        (61, Step::P01, EventClass::Advice, 50),
        (61, Step::P01, EventClass::Reversal, 20),
    ] {
        Event::new(step, class, amount)
            .request(account, RequestId::new(time.millis(), purchase), &mut [0; Event::BYTES])
            .annotate(&annotations, &mut Vec::new())
            .encode(commands);
    }
}
