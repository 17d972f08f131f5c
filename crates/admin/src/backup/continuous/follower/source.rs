//! Asking a shard for as long as it takes, wherever its replicas have moved to meanwhile.

use std::time::Duration;

use types::ShardId;

use super::{Run, Trouble};
use crate::backup::take::BackupSources;
use crate::backup::{BackupError, Limits};

/// After so long without an answer, the cluster file is read again.
const BETWEEN_LOOKS_AT_THE_FILE: Duration = Duration::from_millis(1_500);

pub(super) struct Source<'a> {
    run: &'a Run,
    file: config::Follower,
    limits: Limits,
    pub replicas: BackupSources,
}

impl<'a> Source<'a> {
    pub fn of(run: &'a Run, shard: ShardId, bytes_per_s: u64) -> Self {
        let (mut file, limits) =
            (run.cluster.follow(), Limits { bytes_per_s, longest_outage: BETWEEN_LOOKS_AT_THE_FILE });
        let replicas = BackupSources::of(file.look(), shard, &run.credentials, limits);
        Self { run, file, limits, replicas }
    }

    pub fn ask<T>(
        &mut self,
        mut call: impl FnMut(&mut BackupSources) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        let mut trouble = Trouble::default();
        loop {
            match call(&mut self.replicas) {
                Err(BackupError::ShardDown(shard, why)) if !self.run.is_over() => {
                    trouble.warn(&format_args!("shard {} does not answer ({why})", shard.0));
                    if let Some(cluster) = self.file.look_for_change() {
                        self.replicas = BackupSources::of(cluster, shard, &self.run.credentials, self.limits);
                    }
                }
                done => return done,
            }
        }
    }

    /// Whether the cluster file now names an archive or an archiver.
    pub fn has_archive(&self) -> bool {
        let cluster = self.run.cluster.read_again().unwrap_or_else(|_| self.run.cluster.clone());
        cluster.archive.is_some() || cluster.archiver.is_some()
    }
}
