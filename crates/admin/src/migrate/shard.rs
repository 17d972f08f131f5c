//! The steps of one shard's migration.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use client::CardKey;
use config::Cluster;
use ledger::Memory;
use storage::conversion::{self, Conversion, Record, Stage};
use storage::{Checkpoint, Disk, Identity, StoreError};
use types::{
    Configuration, Currency, Ended, Epoch, HashKey, Incarnation, MemberId, ReplicaId, ShardId, Slot, UnixTime,
};

use super::MigrateError;
use super::cards::Census;
use super::records::{self, Terms};

/// What is left to do for a shard.
enum Work {
    /// All, as no folder has been switched. The shard is to go on with this configuration.
    Convert(Box<legacy::Settled>, Configuration),
    /// To give its replicas the state of this record.
    Switch(Record),
    Nothing,
}

/// A shard whose folders have been read. Once it is opened, it has a lock on each of its `replicas`.
pub(super) struct Shard<'a, Replicas = ()> {
    cluster: &'a Cluster,
    id: ShardId,
    work: Work,
    /// The folders that are not of this release.
    old_folders: Vec<PathBuf>,
    /// If an earlier run has switched a folder: the currency that it gave, if any.
    pub chosen: Option<Option<Currency>>,
    replicas: Replicas,
}

/// The folders that get the new state.
type Replicas<D> = Vec<(PathBuf, Conversion<D>)>;

impl<'a> Shard<'a> {
    /// Finds out how far the shard has come, and settles its cut if that is still open. This changes nothing.
    pub fn examine(cluster: &'a Cluster, old: &legacy::Cluster, id: ShardId) -> Result<Self, MigrateError> {
        let (mut old_folders, mut chosen, mut has_fresh, mut record) = (Vec::new(), None, false, None);
        for folder in old.folders_of(id.0) {
            let found = conversion::examine(&folder)?;
            if found.identity.is_some_and(|it| (it.cluster, it.shard) != (cluster.id, id)) {
                return Err(legacy::Refusal::Foreign(folder).into());
            }
            match found.stage {
                Stage::Old => old_folders.push(folder),
                Stage::Switching | Stage::New => {
                    chosen = Some(chosen.flatten().or(found.currency));
                    record = record.or(found.record);
                }
                Stage::Fresh => has_fresh = true,
                Stage::Unclaimed => {}
            }
        }
        let work = match (chosen.is_some(), record) {
            (false, _) if has_fresh && old_folders.is_empty() => Work::Nothing,
            (false, _) => settle(cluster, old, id)?,
            (true, None) => old_folders
                .first()
                .map_or(Ok(Work::Nothing), |it| Err(MigrateError::LeftBehind(it.clone())))?,
            // The old program answers only in an epoch of its own making, which would have the number that the record has.
            (true, Some(record)) => match old.reaching(id.0, record.configuration.epoch.0, &old_folders)? {
                Some(folder) => return Err(MigrateError::LeftBehind(folder)),
                None => Work::Switch(record),
            },
        };
        let chosen = chosen.or(matches!(work, Work::Nothing).then_some(None));
        Ok(Self { cluster, id, work, old_folders, chosen, replicas: () })
    }

    pub fn open<D: Disk>(
        self,
        open: impl Fn(&Path) -> Result<D, StoreError>,
    ) -> Result<Shard<'a, Replicas<D>>, MigrateError> {
        let Self { cluster, id, work, old_folders, chosen, .. } = self;
        let members = match &work {
            Work::Convert(_, configuration) | Work::Switch(Record { configuration, .. }) => {
                configuration.member_set()
            }
            Work::Nothing => Default::default(),
        };
        let replicas = members.iter().map(|replica| {
            let (path, identity) =
                (folder_of(cluster, id, replica)?, Identity { cluster: cluster.id, shard: id, replica });
            let conversion = Conversion::open(open(&path)?, identity, cluster.settings, cluster.tuning)?;
            Ok((path, conversion))
        });
        Ok(Shard {
            cluster,
            id,
            work,
            old_folders,
            chosen,
            replicas: replicas.collect::<Result<_, MigrateError>>()?,
        })
    }
}

impl<Replicas> Shard<'_, Replicas> {
    pub fn is_unconverted(&self) -> bool {
        matches!(self.work, Work::Convert(..))
    }

    /// The ledger time at which the old rules end on it, or zero if it was finished before.
    pub fn cut_time(&self) -> UnixTime {
        match &self.work {
            Work::Convert(_, it) | Work::Switch(Record { configuration: it, .. }) => {
                it.schedule().time_of(it.last_slot_before())
            }
            Work::Nothing => UnixTime(0),
        }
    }

    /// Whether it has the place of [`CardKey::DEMAND_FOR_PROOF`], unless it was finished before.
    pub fn may_demand_proof(&self) -> bool {
        match &self.work {
            Work::Convert(_, it) | Work::Switch(Record { configuration: it, .. }) => {
                it.shard_map().shard_for(CardKey::DEMAND_FOR_PROOF.key()) == self.id
            }
            Work::Nothing => false,
        }
    }

    /// Shows its old state to the `census`, if that still needs it.
    pub fn count_cards(&self, census: &Mutex<Census>) -> Result<(), MigrateError> {
        if let Work::Convert(settled, _) = &self.work
            && !census.lock().unwrap().is_settled()
        {
            tracing::info!("looking for cards in shard {}", self.id.0);
            let old = settled.replay(|_| Ok::<_, MigrateError>(()))?;
            census.lock().unwrap().count(&old);
        }
        Ok(())
    }
}

impl<D: Disk> Shard<'_, Replicas<D>> {
    /// Gives every replica the feed up to the cut, the new checkpoint's parts, and the record of both.
    pub fn prepare(
        self,
        currency: Option<Currency>,
        upgraded: UnixTime,
        has_cards: bool,
    ) -> Result<Self, MigrateError> {
        let Work::Convert(settled, configuration) = &self.work else { return Ok(self) };
        let each = |step: &dyn Fn(&Conversion<D>) -> Result<(), StoreError>| {
            self.replicas.iter().try_for_each(|(_, it)| step(it))
        };
        tracing::info!("replaying shard {} to slot {}", self.id.0, settled.cut.slot);
        for (path, replica) in &self.replicas {
            // The listed cuts cannot show what an older loss gave up. So a folder that is not known to be of this history keeps its
            // feed only up to that loss.
            let old_loss = configuration.first_old_loss.clone().filter(|_| !settled.feeds.contains(path));
            let limit = old_loss.map(|it| Ended { epoch: Epoch(u64::MAX), ..it });
            replica.begin(if limit.is_some() { limit.as_slice() } else { &configuration.ended }, currency)?;
        }
        let old = settled.replay(|blocks| {
            let blocks = Bytes::from(blocks);
            each(&|it| it.add_blocks(&blocks)).map_err(MigrateError::from)
        })?;
        for (path, replica) in &self.replicas {
            settled
                .feeds
                .iter()
                .filter(|&other| other != path)
                .try_for_each(|other| replica.add_feed_of(other))?;
        }

        let (settings, hash_key) = (&configuration.settings, configuration.hash_key);
        let (memory, demands_proof) = (&Memory::default(), self.may_demand_proof().then_some(has_cards));
        let terms = Terms { shard: self.id, settings, hash_key, memory, currency, upgraded, demands_proof };
        let time = self.cut_time();
        let mut ledger =
            records::ledger(&old, &terms, time)?.map_err(|misfit| MigrateError::Misfit(self.id.0, misfit))?;
        let without_currency =
            old.accounts().filter(|it| it.currency.is_none() && currency.is_none()).count();
        if without_currency > 0 {
            tracing::warn!(
                "{without_currency} accounts of shard {} have no currency, and refuse any request that names one until they are given one",
                self.id.0
            );
        }
        drop(old);
        let part_bytes = self.cluster.tuning.part_bytes as usize;
        let checkpoint = Checkpoint::first_of(&mut ledger, part_bytes, |id, part| {
            each(&|it| it.write_part(id, &part.bytes))
        })?;
        drop(ledger);
        let record = Record { checkpoint: Arc::new(checkpoint), configuration: configuration.clone() };
        // The old state is given up for this one, so it must be known to load.
        for (_, replica) in &self.replicas {
            replica.check(&record)?.map_err(MigrateError::NotReadBack)?;
        }
        each(&|it| it.prepare(&record))?;
        Ok(Self { work: Work::Switch(record), ..self })
    }

    /// Returns its configuration and its replicas, unless it was finished before.
    pub fn switch(
        self,
        open: impl Fn(&Path) -> Result<D, StoreError>,
    ) -> Result<Option<(Configuration, Replicas<D>)>, MigrateError> {
        let Work::Switch(record) = self.work else { return Ok(None) };
        tracing::info!("switching the folders of shard {}", self.id.0);
        for (path, replica) in &self.replicas {
            if conversion::examine(path)?.stage != Stage::New {
                // The old program removes the new parts if it is started on a prepared folder.
                let others = self.replicas.iter().filter(|(other, _)| other != path);
                replica
                    .mend(&record, others.map(|(other, _)| other.as_path()))?
                    .map_err(MigrateError::NotReadBack)?;
                replica.switch(&record)?.map_err(MigrateError::NotReadBack)?;
            }
        }
        for folder in self.old_folders.iter().filter(|&it| self.replicas.iter().all(|(path, _)| path != it)) {
            conversion::discard(open(folder)?)?;
        }
        Ok(Some((record.configuration, self.replicas)))
    }
}

fn settle(cluster: &Cluster, old: &legacy::Cluster, shard: ShardId) -> Result<Work, MigrateError> {
    let settled = old.settle(shard.0)?;
    // The ledger is built anew, so its budgets and the rest may change. These three give positions and IDs their meaning.
    let (was, is) = (settled.configuration.settings, cluster.settings);
    let fixed = [
        ("shards", was.shards.into(), is.shards.into()),
        ("slot_micros", was.slot_micros.into(), is.slot_micros.into()),
        ("retry_window_millis", was.retry_window_millis, is.retry_window_millis),
    ];
    if let Some((key, value, _)) = fixed.into_iter().find(|(_, was, is)| was != is) {
        return Err(MigrateError::OtherSetting { key, value });
    }
    let configuration = next_configuration(cluster, shard, &settled);
    for replica in configuration.member_set().iter() {
        folder_of(cluster, shard, replica)?;
    }
    Ok(Work::Convert(Box::new(settled), configuration))
}

/// The epoch after the last. Its members are the holders of the places, and it relies on no other disk.
fn next_configuration(cluster: &Cluster, shard: ShardId, settled: &legacy::Settled) -> Configuration {
    let (old, cut) = (&settled.configuration, records::point(settled.cut));
    let last = Ended { epoch: Epoch(old.epoch.0), cut, loss: None };
    let mut ended: Vec<_> = old.ended.iter().map(records::ended).chain([last]).collect();
    let dropped = ended.drain(..ended.len().saturating_sub(Configuration::ENDED_KEPT));
    let first_old_loss =
        old.first_old_loss.iter().map(records::ended).chain(dropped).find(|it| it.loss.is_some());
    let holders = || settled.holders.iter().copied().map(ReplicaId);
    Configuration {
        epoch: Epoch(old.epoch.0).next(),
        members: holders().map(|holder| (holder, Incarnation::default())).collect(),
        replacements: (0..).zip(holders()).filter(|&(set, holder)| holder != ReplicaId(set)).collect(),
        feed_holders: holders().collect(),
        first_slot: Slot(old.first_slot.0).max(cut.slot.next()),
        slot_offset: old.slot_offset,
        ended,
        first_old_loss,
        reason: format!("migrated at slot {}", cut.slot),
        ..Configuration::genesis(cluster.id, shard, cluster.settings, HashKey::new(old.hash_key.0))
    }
}

/// The folder of one who has a place. It is made anew only if it cannot be waiting on another machine.
fn folder_of(cluster: &Cluster, shard: ShardId, replica: ReplicaId) -> Result<PathBuf, MigrateError> {
    let name = replica.process_name(shard);
    let Some(process) = cluster.grid.find(&name) else {
        return Err(MigrateError::UnknownHolder { name, shard: shard.0 });
    };
    let holder = cluster.node(process);
    if !holder.data_dir.is_dir() && !holder.frames.is_loopback() {
        return Err(MigrateError::MissingHolder { name, shard: shard.0, folder: holder.data_dir.clone() });
    }
    Ok(cluster.folder_of(process, MemberId { shard, replica }))
}
