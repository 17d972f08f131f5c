//! Taking a backup while the cluster serves.
//!
//! Each shard's checkpoint is copied, and its log is followed meanwhile, so the ring never has to wait. Once every
//! checkpoint is here, a slot is chosen, and each log is followed to exactly there.
//!
//! The backup sends each shard a read, and takes the latest of their slots. Whatever a shard had answered lies before
//! its own read, whatever the clocks do, and so before that slot. A shard's silence does not show that its log is whole
//! up to there, so each is followed until it has a committed entry in that slot or a later one. An idle shard is asked
//! for an empty one (Rule 15).
//!
//! That entry names every split of the shard before the slot. If one is news, the child is copied too, and a later slot is chosen.

mod backup_sources;
mod copier;
mod outage;
mod parts;

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use client::{Client, Endpoints, Options, Reply};
use config::Cluster;
use tls::{Credentials, Role};
use types::{HashKey, Settings, ShardId, ShardMap, Slot};

pub(super) use self::backup_sources::BackupSources;
use self::copier::Copier;
use self::outage::Outage;
pub(super) use self::parts::{Countdown, parts_in_order};
use crate::backup::files::Writer;
use crate::backup::{BackupError, Manifest, Place};

/// The pause before asking again for what was not there.
const PAUSE: Duration = Duration::from_millis(20);
const TRY_TO_CONNECT: Duration = Duration::from_secs(10);

/// What a backup allows for each shard.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most that it reads in a second.
    pub bytes_per_s: u64,
    /// How long the shard may be down before the backup is given up.
    pub longest_outage: Duration,
}

/// Backs `cluster` up into an empty `place`.
pub fn take(cluster: &Cluster, place: &Place, limits: Limits) -> Result<Manifest, BackupError> {
    let credentials = credentials_for(cluster)?;
    if !place.is_empty()? {
        return Err(BackupError::NotEmpty(place.to_string()));
    }
    let client = connect(&Endpoints::follow(credentials.clone(), cluster.follow_gateways())?, limits)?;
    let follower = RefCell::new(cluster.follow());
    // A child may be on spares that were added since the backup began.
    let copier = |shard| {
        Copier::new(
            BackupSources::of(follower.borrow_mut().look(), shard, &credentials, limits),
            Writer::new(place.clone(), shard),
        )
    };
    let (hash_key, settings) = ask_for_settings(cluster, &credentials, limits)?;
    place.claim()?;
    let mut copiers: Vec<Copier> = cluster.grid.first_shards().map(copier).collect();
    let mut map = ShardMap::new(hash_key, settings.shards);

    let slot = loop {
        // A first step shows most children, so that they are copied beside their parents.
        in_parallel(&mut copiers, Copier::step)?;
        if add_children(&mut map, &mut copiers, copier) {
            continue;
        }
        copy_checkpoints(&mut copiers)?;
        let slot = mark_slot(&client, &map, limits)?;
        let have_ended = in_parallel(&mut copiers, |copier| copier.end_at(slot))?;
        if !add_children(&mut map, &mut copiers, copier) && !have_ended.contains(&false) {
            break slot;
        }
    };
    copiers.sort_by_key(|copier| copier.sources().shard());
    let time = copiers.iter().filter_map(Copier::time).max().expect("some shard has an entry in that slot");
    let shards = copiers.into_iter().map(Copier::finish).collect::<Result<_, _>>()?;
    let manifest = Manifest {
        cluster: cluster.id,
        settings,
        slot,
        time,
        shards,
        splits: map.splits().to_vec(),
        hash_key,
        has_archive: cluster.archive.is_some() || cluster.archiver.is_some(),
    };
    manifest.write_to(place)?;
    Ok(manifest)
}

pub(super) fn credentials_for(cluster: &Cluster) -> Result<Credentials, BackupError> {
    let credentials = cluster.credentials_for(Role::Backup)?.watch()?;
    if credentials.identity().role() != Role::Backup {
        return Err(BackupError::WrongRole(credentials.identity().clone()));
    }
    Ok(credentials)
}

/// The log must be replayed as it was decided, whatever the cluster file on this machine says.
pub(super) fn ask_for_settings(
    cluster: &Cluster,
    credentials: &Credentials,
    limits: Limits,
) -> Result<(HashKey, Settings), BackupError> {
    let mut first_shard = BackupSources::of(cluster, ShardId(0), credentials, limits);
    let (hash_key, settings) = (first_shard.hash_key()?, first_shard.settings()?);
    if settings.shards != cluster.grid.shards {
        return Err(BackupError::OtherShards(settings.shards));
    }
    Ok((hash_key, settings))
}

/// Adds a `copier` for each child that the others have come across. Returns whether there was any.
fn add_children(map: &mut ShardMap, copiers: &mut Vec<Copier>, copier: impl Fn(ShardId) -> Copier) -> bool {
    let splits = copiers.iter().flat_map(|copier| copier.sources().splits());
    let news = Vec::from_iter(splits.filter(|&split| map.learn(split)));
    copiers.extend(news.iter().map(|split| copier(split.child)));
    !news.is_empty()
}

/// An outage that has begun before the backup is waited for like a later one.
fn connect(endpoints: &Endpoints, limits: Limits) -> Result<Client, client::Error> {
    let began = Instant::now();
    loop {
        let tried = Instant::now();
        match Client::connect_within(endpoints.clone(), Options::default(), TRY_TO_CONNECT) {
            // A try ends early if waiting cannot help, as when the certificate is refused.
            Err(client::Error::NoNodeServes(troubles))
                if tried.elapsed() >= TRY_TO_CONNECT && began.elapsed() < limits.longest_outage =>
            {
                let (lasted, longest) = (began.elapsed().as_secs(), limits.longest_outage.as_secs());
                tracing::warn!(
                    "waiting for every shard, as no node serves: {lasted} s of {longest} s{troubles}"
                );
            }
            connected => return connected,
        }
    }
}

/// Those that are done go on following their logs until the last one is.
fn copy_checkpoints(copiers: &mut [Copier]) -> Result<(), BackupError> {
    let (unfinished, has_failed) = (AtomicUsize::new(copiers.len()), AtomicBool::new(false));
    in_parallel(copiers, |copier| {
        let mut has_finished = false;
        while unfinished.load(Ordering::Relaxed) > 0 && !has_failed.load(Ordering::Relaxed) {
            copier.step().inspect_err(|_| has_failed.store(true, Ordering::Relaxed))?;
            if copier.has_checkpoint() && !std::mem::replace(&mut has_finished, true) {
                unfinished.fetch_sub(1, Ordering::Relaxed);
            }
        }
        Ok(())
    })
    .map(drop)
}

/// Gives every shard a committed entry, and returns the latest of their slots.
fn mark_slot(client: &Client, map: &ShardMap, limits: Limits) -> Result<Slot, BackupError> {
    let slots = in_parallel(&mut Vec::from_iter(map.shard_ids().iter()), |shard| {
        read_from(client, map, *shard, limits)
    })?;
    Ok(slots.into_iter().max().expect("a cluster has a shard"))
}

fn read_from(client: &Client, map: &ShardMap, shard: ShardId, limits: Limits) -> Result<Slot, BackupError> {
    // No split takes a shard's first bucket. The account need not exist: `unknown_account` has a position too.
    let first = map.buckets_of(shard).expect("the map has the shard").first;
    let account =
        map.accounts_of(shard, 0).find(|&it| map.bucket_for(it) == first).expect("every bucket has accounts");
    let mut outage = Outage::from_now(shard, limits.longest_outage);
    loop {
        match client.balance(account).wait() {
            Reply::Decided(decision) => return Ok(decision.position.slot),
            _ => outage.wait("it decides no requests")?,
        }
    }
}

fn in_parallel<S: Send, T: Send>(
    shards: &mut [S],
    work: impl Fn(&mut S) -> Result<T, BackupError> + Sync,
) -> Result<Vec<T>, BackupError> {
    thread::scope(|scope| {
        let threads: Vec<_> = shards.iter_mut().map(|shard| scope.spawn(|| work(shard))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a shard's work does not panic")).collect()
    })
}
