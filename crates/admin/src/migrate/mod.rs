//! Takes a stopped cluster whose data folders have format 13 to this release, in place.
//!
//! An old log replays only under its own rules, so no entry of it comes over. Each shard's cut is settled from all its folders, the
//! old rules make the state there, and every replica gets that as the same new checkpoint. The shard then looks like one that lost
//! its power as a new epoch began, and resumes by an ordinary cold start.
//!
//! The work has four steps, and each is done for all shards before the next begins:
//!
//! 1. *Settle.* This only reads, so a refusal changes nothing.
//! 2. *Prepare.* This only adds files, so the old program could still run. If it does, the shard is settled anew.
//! 3. *Switch* each replica's folder, and empty all others. From a shard's first switch on there is no way back, and its cut is
//!    never settled again: the folders' records say what is left to do.
//! 4. Begin the voters' chains, and only then remove the records.

pub(crate) mod cards;
mod error;
pub(crate) mod records;
mod shard;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod under_way;

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Mutex;
use std::thread;

use config::Cluster;
pub use error::MigrateError;
use serde::Serialize;
use storage::{Disk, FileDisk, StoreError};
use types::{Configuration, Currency, Epoch, ShardId, Slot};

use self::cards::Census;
use self::shard::Shard;

/// A shard is in memory under the old rules and the new at once, and its tables grow by doubling.
const BUDGETS_FOR_A_SHARD: u64 = 4;

/// Where a shard goes on from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Migrated {
    /// The shard.
    pub shard: ShardId,
    /// The last slot that the old rules decided.
    pub cut: Slot,
    /// Its first epoch under the new ones.
    pub epoch: Epoch,
    /// The processes that have its replicas.
    pub replicas: Vec<String>,
}

impl Migrated {
    fn of(configuration: &Configuration) -> Self {
        let Configuration { shard, epoch, .. } = *configuration;
        let replicas = configuration.members.keys().map(|it| it.process_name(shard)).collect();
        Self { shard, cut: configuration.last_cut().slot, epoch, replicas }
    }
}

/// Converts the folders of `cluster`, which are all on this machine, and fills those of its voters. Accounts that have no currency
/// get the one that is given. Returns the shards that were not finished before.
pub fn migrate(cluster: &Cluster, currency: Option<Currency>) -> Result<Vec<Migrated>, MigrateError> {
    net::host::raise_descriptor_limit();
    migrate_on(cluster, currency, |path| Ok(FileDisk::open(path)?.reserving_space(cluster.reserve_disk)))
}

fn migrate_on<D: Disk>(
    cluster: &Cluster,
    currency: Option<Currency>,
    open: impl Fn(&Path) -> Result<D, StoreError> + Sync,
) -> Result<Vec<Migrated>, MigrateError> {
    let disks = cluster.grid.with_disks().iter().map(|it| cluster.node(it));
    let old = legacy::Cluster {
        id: cluster.id.0,
        replicas: cluster.grid.replicas,
        shards: cluster.grid.shards,
        data_dirs: disks.map(|it| (it.name.clone(), it.data_dir.clone())).collect(),
    };
    let folders = (0..old.shards).flat_map(|shard| old.folders_of(shard));
    let locks = folders.map(|it| lock(&it.join("lock"))).collect::<Result<Vec<_>, _>>()?;
    let shards = cluster.grid.first_shards().collect();
    let shards =
        in_parallel(net::host::usable_cores(), shards, |shard| Shard::examine(cluster, &old, shard))?;
    // The voters get their chains only once every shard is switched, so until then any that they have are of another history.
    let is_used = |folder: &Path| folder.read_dir().is_ok_and(|mut files| files.next().is_some());
    if let Some(voter) = cluster.voters.iter().find(|it| is_used(&it.data_dir))
        && shards.iter().any(Shard::is_unconverted)
    {
        return Err(MigrateError::UsedVoter(voter.data_dir.clone()));
    }
    // A switch cannot be taken back, so the run that made the first one has chosen for all.
    let chosen = shards.iter().find_map(|it| it.chosen).unwrap_or(currency);
    if currency.is_some() && currency != chosen {
        return Err(MigrateError::OtherCurrency);
    }

    drop(locks);
    let shards = shards.into_iter().map(|shard| shard.open(&open)).collect::<Result<Vec<_>, _>>()?;
    let fitting = net::host::usable_memory() / cluster.budgets.total().saturating_mul(BUDGETS_FOR_A_SHARD);
    let threads = net::host::usable_cores().min(fitting as usize);
    let upgraded = shards.iter().map(Shard::cut_time).max().expect("a cluster has a shard");
    let census = Mutex::new(Census::default());
    let shards = if shards.iter().any(|it| it.may_demand_proof() && it.is_unconverted()) {
        in_parallel(threads, shards, |shard| shard.count_cards(&census).map(|()| shard))?
    } else {
        shards
    };
    let has_cards = census.into_inner().unwrap().has_cards();
    let shards = in_parallel(threads, shards, |shard| shard.prepare(chosen, upgraded, has_cards))?;
    // The census needs the old state of every shard, so the one that keeps its result is switched before any other.
    let (first, others) = shards.into_iter().partition(Shard::may_demand_proof);
    let switch = |shards| in_parallel(threads, shards, |shard: Shard<_>| shard.switch(&open));
    let mut switched = Vec::from_iter(switch(first)?.into_iter().chain(switch(others)?).flatten());
    switched.sort_by_key(|(configuration, _)| configuration.shard);

    let (configurations, replicas): (Vec<_>, Vec<_>) = switched.into_iter().unzip();
    if !configurations.is_empty() {
        arbiter::initialize_with(cluster, &configurations)?;
    }
    replicas.iter().flatten().try_for_each(|(_, replica)| replica.finish())?;
    Ok(configurations.iter().map(Migrated::of).collect())
}

/// Takes the lock that a running process holds on this file or folder, unless there is none. This makes no file.
pub fn lock(path: &Path) -> Result<Option<File>, MigrateError> {
    match durable::try_lock(path) {
        Ok(file) => Ok(Some(file)),
        Err(TryLockError::Error(cause)) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(TryLockError::WouldBlock) => Err(MigrateError::Running(path.into())),
        Err(TryLockError::Error(cause)) => Err(MigrateError::Unreadable(path.into(), cause)),
    }
}

/// The results are in the order of the `items`. After an error no further item is begun.
fn in_parallel<T: Send, R: Send>(
    threads: usize,
    items: Vec<T>,
    work: impl Fn(T) -> Result<R, MigrateError> + Sync,
) -> Result<Vec<R>, MigrateError> {
    let (waiting, results) = (Mutex::new(items.into_iter().enumerate()), Mutex::new(Vec::new()));
    let next = || waiting.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..threads.max(1) {
            scope.spawn(|| {
                while let Some((index, item)) = next() {
                    let result = work(item)
                        .inspect_err(|_| *waiting.lock().unwrap() = Vec::new().into_iter().enumerate());
                    results.lock().unwrap().push((index, result));
                }
            });
        }
    });
    let mut results = results.into_inner().unwrap();
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
