//! Asking whichever replica of a shard will answer, at a set rate.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::{Address, Cluster};
use net::Link;
use protocol::{BackupReadRequest, TransferReply};
use server::{PEER_TERMS, PeerCall, PeerReply};
use storage::{Checkpoint, PartId};
use tls::Credentials;
use types::{Entry, HashKey, Scope, Settings, ShardId, Slot, Split};

use super::Limits;
use super::outage::Outage;
use crate::backup::BackupError;

/// Committed entries, and whether they are all that there were.
pub(super) struct LogRange {
    pub entries: Vec<Entry>,
    pub is_level: bool,
}

/// The replicas of one shard. Only the first is asked, until it fails.
pub(super) struct BackupSources {
    shard: ShardId,
    replicas: VecDeque<(String, Link<Address>)>,
    /// The spares and nodes that may have replaced one of them.
    others: VecDeque<(String, Link<Address>)>,
    limits: Limits,
    next_call: Instant,
    splits: BTreeSet<Split>,
}

impl BackupSources {
    pub fn of(cluster: &Cluster, shard: ShardId, credentials: &Credentials, limits: Limits) -> Self {
        let link = |id| {
            let node = cluster.node(id);
            let link =
                Link::new(node.transfer.clone(), cluster.identity_of(id), PEER_TERMS, credentials.clone());
            (node.name.clone(), link)
        };
        let mut replicas: VecDeque<_> = cluster.grid.search_order(shard).into_iter().map(link).collect();
        let others = replicas.split_off(replicas.len().min(cluster.grid.replicas.into()));
        Self { shard, replicas, others, limits, next_call: Instant::now(), splits: BTreeSet::new() }
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Every split that comes before some checkpoint or entry that it has fetched.
    pub fn splits(&self) -> impl Iterator<Item = Split> {
        self.splits.iter().copied()
    }

    fn learn(&mut self, scope: Option<&Scope>) {
        self.splits.extend(scope.iter().flat_map(|scope| &scope.splits));
    }

    pub fn outage_from_now(&self) -> Outage {
        Outage::from_now(self.shard, self.limits.longest_outage)
    }

    /// The replica that was last asked.
    pub fn name(&self) -> &str {
        &self.replicas[0].0
    }

    pub fn turn_to_next(&mut self) {
        self.replicas.rotate_left(1);
    }

    pub fn hash_key(&mut self) -> Result<HashKey, BackupError> {
        self.ask(BackupReadRequest::HashKey, |reply| match reply {
            TransferReply::HashKey(key) => Some(key),
            _ => None,
        })
    }

    pub fn settings(&mut self) -> Result<Settings, BackupError> {
        self.ask(BackupReadRequest::Settings, |reply| match reply {
            TransferReply::Settings(settings) => Some(settings),
            _ => None,
        })
    }

    pub fn checkpoint(&mut self) -> Result<Arc<Checkpoint>, BackupError> {
        let checkpoint = self.ask(BackupReadRequest::Checkpoint, |reply| match reply {
            TransferReply::Checkpoint(checkpoint) if checkpoint.is_consistent() => Some(checkpoint),
            _ => None,
        })?;
        self.learn(checkpoint.image.scope.as_deref());
        Ok(checkpoint)
    }

    /// `None` if the replica does not have it, or no longer.
    pub fn part(&mut self, id: PartId) -> Result<Option<Bytes>, BackupError> {
        let part = self.ask(BackupReadRequest::Part(id), |reply| match reply {
            TransferReply::Part(bytes) if PartId::of(&bytes) == id => Some(Some(bytes)),
            TransferReply::Gone => Some(None),
            _ => None,
        })?;
        self.spend(part.as_ref().map_or(0, Bytes::len));
        Ok(part)
    }

    /// `None` if the replica's log does not reach back to there. An idle shard commits an entry to get as far as `needed`.
    pub fn entries_after(&mut self, after: Slot, needed: Slot) -> Result<Option<LogRange>, BackupError> {
        let log_range = self.ask(BackupReadRequest::Committed { after, needed }, |reply| match reply {
            TransferReply::Committed { entries, is_level } => Some(Some(LogRange { entries, is_level })),
            TransferReply::Gone => Some(None),
            _ => None,
        })?;
        let entries = log_range.iter().flat_map(|log_range| &log_range.entries);
        self.learn(entries.clone().next_back().and_then(Entry::scope).as_ref());
        self.spend(entries.map(|entry| entry.body.len()).sum());
        Ok(log_range)
    }

    /// The first is down, or has hung up because it is no replica. Another process may have its place by now.
    fn exchange_first(&mut self) {
        if let Some(other) = self.others.pop_front() {
            self.others.push_back(std::mem::replace(&mut self.replicas[0], other));
        }
    }

    fn spend(&mut self, bytes: usize) {
        self.next_call += Duration::from_secs_f64(bytes as f64 / self.limits.bytes_per_s as f64);
    }

    /// `open` gives `None` for a reply that is of no use.
    fn ask<T>(
        &mut self,
        request: BackupReadRequest,
        open: impl Fn(TransferReply) -> Option<T>,
    ) -> Result<T, BackupError> {
        thread::sleep(self.next_call.saturating_duration_since(Instant::now()));
        self.next_call = Instant::now();
        let mut outage = self.outage_from_now();
        loop {
            let (name, link) = &mut self.replicas[0];
            let trouble = match link.call(&PeerCall::BackupRead(self.shard, request)) {
                Ok(PeerReply::Transfer(reply)) => match open(reply) {
                    Some(opened) => return Ok(opened),
                    None => format!("{name} is not a member"),
                },
                Ok(_) => format!("{name} does not serve backups"),
                Err(error) => {
                    error.wrong_release().map_or(Ok(()), Err)?;
                    let trouble = format!("{name}: {error}");
                    self.exchange_first();
                    trouble
                }
            };
            tracing::debug!("turning to another replica, because {trouble}");
            self.turn_to_next();
            outage.wait(&trouble)?;
        }
    }
}
