//! A small backup with children in `samples/`, which must go on restoring as those of `sample.rs` must.
//!
//! Shard 0 made shard 3, and that made shard 2. The checkpoint of shard 2 is from before both splits, and so has every account.

use std::collections::BTreeMap;

use ledger::{Ledger, Memory};
use types::{
    AccountId, BucketId, Configuration, Entry, Epoch, Position, ReplicaId, Results, Scope, Settings, ShardId,
    ShardMap, Slot, Split,
};

use super::files::Writer;
use super::manifest::{FORMAT, FORMAT_WITH_SPLITS};
use super::sample::{HASH_KEY, life_of, manifest_of, new_cluster, place, time_of, write_checkpoint};
use super::{Backup, Manifest, Place, ShardFiles};

/// Account N has its whole life in slot N.
const ACCOUNTS: u64 = 24;
const SPLITS: [Split; 2] = [
    Split { parent: ShardId(0), child: ShardId(3), first_bucket: BucketId(8_192), cut: Slot(8) },
    Split { parent: ShardId(3), child: ShardId(2), first_bucket: BucketId(12_288), cut: Slot(16) },
];

fn map() -> ShardMap {
    ShardMap::new(HASH_KEY, 1).with(SPLITS)
}

fn write_shard(place: &Place, settings: &Settings, (shard, checkpoint_at): (ShardId, u64)) -> ShardFiles {
    let mut ledger = Ledger::new(ShardId(0), settings, HASH_KEY, &Memory::default()).unwrap();
    let apply = |ledger: &mut Ledger, slot| {
        let (then, account, mut body) = (map().at(Slot(slot)), AccountId(slot), Vec::new());
        let shard = then.shard_of(map().buckets_of(shard).unwrap().first);
        if then.shard_for(account) == shard {
            Entry::push_frame(&mut body, ReplicaId(1), &life_of(account, time_of(slot), FORMAT));
        }
        let in_log = SPLITS.into_iter().take(if shard == ShardId(0) { 1 } else { 2 });
        let splits = Vec::from_iter(in_log.filter(|split| split.cut.0 < slot));
        let epoch = Epoch(1 + splits.len() as u64);
        Entry::push_scope(&mut body, &Scope::new(shard, then.buckets_of(shard).unwrap(), splits));
        let entry = Entry::new(ledger.applied().digest, epoch, Slot(slot), time_of(slot), body.into());
        ledger.apply(&entry, |_, _| {});
        entry
    };
    let mut writer = Writer::new(place.clone(), shard);
    (1..=checkpoint_at).for_each(|slot| _ = apply(&mut ledger, slot));
    let checkpoint = write_checkpoint(&mut ledger, &mut writer);
    let entries = Vec::from_iter((checkpoint_at + 1..=ACCOUNTS).map(|slot| apply(&mut ledger, slot)));
    let (segments, end) = (vec![writer.write_segment(&entries).unwrap()], ledger.applied());
    let witness = Some(types::Point { slot: end.slot, digest: ledger.state_digest() });
    let files = ShardFiles { checkpoint, segments, end, witness, last_records: Vec::new() };
    writer.finish(&files.ids().collect()).map(|()| files).unwrap()
}

/// Writes all but the manifest.
fn write_shards(place: &Place) -> Manifest {
    let unsplit = manifest_of(Vec::new());
    let settings = Settings { shards: 1, ..unsplit.settings };
    let shards =
        [(ShardId(0), 9), (ShardId(2), 7), (ShardId(3), 12)].map(|it| write_shard(place, &settings, it));
    let (slot, time, splits) = (Slot(ACCOUNTS), time_of(ACCOUNTS), map().splits().to_vec());
    Manifest { settings, slot, time, shards: shards.into(), splits, ..unsplit }
}

#[test]
#[ignore = "it writes the sample of a new format, and never replaces one"]
fn write_the_sample_with_splits() {
    let place = place(FORMAT_WITH_SPLITS);
    assert!(place.is_empty().unwrap());
    write_shards(&place).write_to(&place).unwrap();
}

#[test]
fn it_restores_to_any_number_of_shards_and_each_retry_gets_the_position_that_its_first_shard_gave() {
    let (backup, folder) = (Backup::open(place(FORMAT_WITH_SPLITS)).unwrap(), tempfile::tempdir().unwrap());
    assert_eq!(backup.verify().unwrap().iter().map(|shard| shard.stats.accounts).sum::<u64>(), ACCOUNTS);
    let first_position = |account: AccountId| {
        let slot = Slot(account.0);
        (account, Position::new(slot, map().at(slot).shard_for(account), ReplicaId(1), 0))
    };
    for shards in 1..=5 {
        let (mut cluster, mut retried) = (new_cluster(folder.path()), BTreeMap::new());
        (cluster.grid.shards, cluster.settings.shards) = (shards, shards);
        for configuration in backup.summary().configurations_for(&cluster).unwrap() {
            let mut ledger = backup.reshard(&configuration, None, false).unwrap();
            for account in Vec::from_iter(ledger.list_accounts().map(|it| it.0)) {
                assert_eq!(
                    retried.insert(account, retry_opening(account, &mut ledger, &configuration)),
                    None
                );
            }
        }
        assert_eq!(retried, (1..=ACCOUNTS).map(AccountId).map(first_position).collect());
    }
}

fn retry_opening(account: AccountId, ledger: &mut Ledger, configuration: &Configuration) -> Position {
    let (slot, mut body) = (configuration.first_slot.max(ledger.applied().slot.next()), Vec::new());
    Entry::push_frame(&mut body, ReplicaId(0), &life_of(account, time_of(account.0), FORMAT));
    let (time, mut position) = (configuration.schedule().time_of(slot), Position::default());
    let entry = Entry::new(ledger.applied().digest, configuration.epoch, slot, time, body.into());
    ledger.apply(&entry, |_, results| position = Results::new(position, results).take().unwrap().position);
    position
}

#[test]
fn a_backup_that_lacks_a_child_does_not_verify() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::at(folder.path().to_str().unwrap()).unwrap();
    let mut manifest = write_shards(&place);
    manifest.shards.remove(1);
    assert!(Manifest::decode(&manifest.encode()).is_err());
    manifest.splits.retain(|split| split.child != ShardId(2));
    manifest.write_to(&place).unwrap();
    let refusal = Backup::open(place).unwrap().verify().unwrap_err().to_string();
    assert!(refusal.contains("in shard 3, the log ends with other buckets"), "{refusal}");
}
