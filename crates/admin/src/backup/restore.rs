//! Making a new cluster out of a backup.
//!
//! The protocol knows almost nothing of restores. The new cluster is made to look like one whose machines all lost power
//! as epoch 2 began: each shard's configuration names all its replicas and has a cut, and each folder's log ends at
//! that cut. Rule 10 then does the checking. A shard starts only from a folder that has exactly its cut, so never
//! empty, and never from another backup. A node whose folder is empty copies from its peer, and the shard answers
//! nothing until it has.
//!
//! The folders have the configuration of epoch 1. That is newer than an empty cluster's, so they refuse voters that
//! have that. And it is older than the real one, so they take the voters' word for the cuts, and not their own.
//!
//! The configurations and the folders are functions of the backup and the cluster file alone. So each machine can
//! restore its own node, in any order, and a run that was killed can be repeated.

use std::sync::{Arc, mpsc};
use std::thread;

use config::Cluster;
use ledger::{Ledger, Resharder};
use storage::{Checkpoint, Done, FileDisk, Identity, Job, Recovery, Store};
use types::{
    Configuration, Currency, Digest, Ended, Epoch, Incarnation, NodeId, NodeSet, Point, Schedule, ShardId,
};

use crate::backup::{Backup, BackupError, Rebuilt, Summary, side_by_side};

const FOLDERS_EPOCH: Epoch = Epoch(1);
const QUEUED_PARTS: usize = 8;

/// A data folder that a restore can go on with.
enum Folder {
    Blank(Store<FileDisk>),
    /// An earlier run has given it the state with this digest, and its node has never served.
    Filled(Digest),
}

impl Summary {
    /// The first configuration of each shard of `cluster`, if that is restored from this backup.
    pub fn configurations_for(&self, cluster: &Cluster) -> Result<Vec<Configuration>, BackupError> {
        cluster
            .grid
            .first_shards()
            .map(|shard| self.configuration_of(FOLDERS_EPOCH.next(), cluster, shard))
            .collect()
    }

    fn configuration_of(
        &self,
        epoch: Epoch,
        cluster: &Cluster,
        shard: ShardId,
    ) -> Result<Configuration, BackupError> {
        if cluster.id == self.cluster {
            return Err(BackupError::SameCluster(cluster.id));
        }
        let origin = self.digest.then(&cluster.id.0.to_le_bytes());
        let cut = Point { slot: self.slot, digest: origin.then(&shard.0.to_le_bytes()) };
        let ended = |epoch| Ended { epoch: Epoch(epoch), cut, loss: None };
        // Every shard gets the same mapping, in which the first slot is the first to begin after the backup's time.
        let first_slot = self.slot.first_after_restore(cluster.id);
        let without_offset = Schedule::new(cluster.settings.slot(), 0).slot_at(self.time).next();
        Ok(Configuration {
            epoch,
            members: cluster
                .grid
                .replica_ids()
                .iter()
                .map(|replica| (replica, Incarnation::default()))
                .collect(),
            first_slot,
            slot_offset: first_slot.0 - without_offset.0,
            ended: (0..epoch.0).map(ended).collect(),
            awaits_replicas: true,
            reason: format!("restored from cluster {} at slot {}", self.cluster, self.slot),
            ..Configuration::genesis(cluster.id, shard, cluster.settings, self.next_hash_key)
        })
    }
}

impl Backup {
    /// Fills the data folders of `nodes`, which are on this machine. As many shards as fit are in memory at once. Accounts that have no
    /// currency get the one that is given. If the cluster `keeps_archive`, a shard waits for the choices that only that has.
    pub fn restore(
        &self,
        cluster: &Cluster,
        nodes: NodeSet,
        currency: Option<Currency>,
        keeps_archive: bool,
    ) -> Result<Vec<Rebuilt>, BackupError> {
        let replicas_of = |shard| nodes & cluster.grid.home_nodes(shard);
        let shards = Vec::from_iter(cluster.grid.first_shards().filter(|&it| !replicas_of(it).is_empty()));
        // A new shard is as large as so many old ones, and is made beside one of those.
        let size = self.summary().shards().count().div_ceil(cluster.grid.first_shards().count()) as u64;
        let at_once = self.room_for(size + 1).min(shards.len()).max(1);
        let loads_in_a_shard = (self.room_for(size) / at_once).max(1);
        side_by_side::for_shards(at_once, shards, |shard| {
            let configuration = self.summary().configuration_of(FOLDERS_EPOCH, cluster, shard)?;
            let (mut blank, mut folders, mut filled) = (Vec::new(), Vec::new(), Vec::new());
            for node in replicas_of(shard).iter() {
                match self.open_folder(cluster, node, &configuration)? {
                    Folder::Blank(folder) => {
                        blank.push(node);
                        folders.push(folder);
                    }
                    Folder::Filled(digest) => filled.push((node, digest)),
                }
            }
            let ledger = self.reshard(&configuration, currency, keeps_archive)?;
            // The earlier run may have had another currency.
            if let Some(&(node, _)) = filled.iter().find(|(_, digest)| *digest != ledger.state_digest()) {
                return Err(BackupError::Occupied(cluster.node(node).data_dir.clone()));
            }
            let rebuilt = Rebuilt { shard, stats: ledger.stats() };
            let checkpoint = Arc::new(write_parts(ledger, cluster.tuning.part_bytes as usize, &folders)?);
            tracing::info!("loading the new shard {} again, as its nodes will", shard.0);
            side_by_side::map(loads_in_a_shard, blank.into_iter().zip(folders), |(node, folder)| {
                let install =
                    Job::Install { checkpoint: checkpoint.clone(), configuration: configuration.clone() };
                match folder.run(install)? {
                    Done::Recovered(Recovery::Intact(_)) => Ok(()),
                    _ => Err(BackupError::NotReadBack(cluster.node(node).data_dir.clone())),
                }
            })?;
            Ok(rebuilt)
        })
    }

    fn open_folder(
        &self,
        cluster: &Cluster,
        node: NodeId,
        first: &Configuration,
    ) -> Result<Folder, BackupError> {
        let path = &cluster.node(node).data_dir;
        let identity = Identity {
            cluster: cluster.id,
            shard: cluster.grid.shard_of(node),
            replica: cluster.grid.replica_of(node),
        };
        let memory = self.memory.clone();
        let disk = FileDisk::open(path)?.reserving_space(cluster.reserve_disk);
        let folder = Store::open(disk, identity, cluster.settings, cluster.tuning, memory)?;
        match folder.run(Job::Recover)? {
            Done::Recovered(Recovery::Blank) => Ok(Folder::Blank(folder)),
            Done::Recovered(Recovery::Intact(found))
                if found.configuration == *first && found.tail.is_empty() =>
            {
                Ok(Folder::Filled(found.ledger.state_digest()))
            }
            _ => Err(BackupError::Occupied(path.clone())),
        }
    }

    pub(crate) fn reshard(
        &self,
        configuration: &Configuration,
        currency: Option<Currency>,
        keeps_archive: bool,
    ) -> Result<Ledger, BackupError> {
        let shard = configuration.shard;
        let (map, cut, summary) = (configuration.shard_map(), configuration.last_cut(), self.summary());
        let mut resharder = Resharder::new(
            shard,
            &configuration.settings,
            configuration.hash_key,
            &self.memory,
            cut,
            summary.time,
        )?;
        if let Some(currency) = currency {
            resharder = resharder.with_currency(currency);
        }
        let has_splits = !summary.shard_map.splits().is_empty();
        for old in map.overlap(shard, &summary.shard_map).iter() {
            // Just after a split, both halves may still have all the accounts.
            let was_its_own = |account| !has_splits || summary.shard_map.shard_for(account) == old;
            let ledger = self.replay(old)?;
            tracing::info!(
                "moving the accounts and requests of shard {} into the new shard {}",
                old.0,
                shard.0
            );
            resharder
                .take_from(ledger, |account| map.shard_for(account) == shard && was_its_own(account))
                .map_err(|misfit| BackupError::Misfit(shard, misfit))?;
        }
        if keeps_archive {
            resharder = resharder.awaiting_archive();
        }
        Ok(resharder.with_origin(summary.cluster).finish())
    }
}

/// Writes a checkpoint's parts to all `folders`, each on a thread of its own, while the next parts are made.
fn write_parts(
    mut ledger: Ledger,
    part_bytes: usize,
    folders: &[Store<FileDisk>],
) -> Result<Checkpoint, BackupError> {
    tracing::info!("writing the new shard {}", ledger.shard().0);
    thread::scope(|scope| {
        let start = |folder| {
            let (queue, parts) = mpsc::sync_channel(QUEUED_PARTS);
            let write = move |part| Store::run(folder, Job::WritePart(part)).map(drop);
            (queue, scope.spawn(move || parts.into_iter().try_for_each(write)))
        };
        let (queues, writers): (Vec<_>, Vec<_>) = folders.iter().map(start).unzip();
        let made = Checkpoint::first_of(&mut ledger, part_bytes, |_, part| {
            queues.iter().try_for_each(|queue| queue.send(part.clone()))
        });
        drop(queues);
        writers.into_iter().try_for_each(|writer| writer.join().expect("writing a part does not panic"))?;
        Ok(made.expect("a writer stops early only if it has failed"))
    })
}
