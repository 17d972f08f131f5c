//! Asking a shard for as long as it takes, wherever its replicas have moved to meanwhile.

use std::thread;
use std::time::{Duration, Instant};

use server::PEER_TERMS;
use types::{Point, ShardId, Slot};

use super::{BETWEEN_LOOKS, Run, Trouble};
use crate::backup::continuous::keeper::Refetched;
use crate::backup::take::BackupSources;
use crate::backup::{BackupError, Limits};

/// A replica that is frozen must not hold the backup up for long.
const SHORT_SILENCE: Duration = Duration::from_secs(1);
/// After so long without an answer, every replica gets the usual time, and the cluster file is read again.
const OUTAGE: Duration = Duration::from_millis(1_500);
/// That lasts for this long, in case all of them are far away.
const PATIENT_FOR: Duration = Duration::from_secs(30);
/// A replica that is away gets this long to say whether it has the log that all others lack.
const TIME_TO_RETURN: Duration = Duration::from_secs(5);
/// A checkpoint also goes when its replica fails, so the rate must not double for ever.
const FASTEST: u64 = 512 << 20;

pub(super) struct Source<'a> {
    run: &'a Run,
    file: config::Follower,
    limits: Limits,
    patient_since: Option<Instant>,
    pub replicas: BackupSources,
}

impl<'a> Source<'a> {
    pub fn of(run: &'a Run, shard: ShardId, bytes_per_s: u64) -> Self {
        let (mut file, limits) = (run.cluster.follow(), Limits { bytes_per_s, longest_outage: OUTAGE });
        let replicas = BackupSources::waiting(SHORT_SILENCE, file.look(), shard, &run.credentials, limits);
        Self { run, file, limits, patient_since: None, replicas }
    }

    pub fn ask<T>(
        &mut self,
        mut call: impl FnMut(&mut BackupSources) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        if self.patient_since.take_if(|since| since.elapsed() > PATIENT_FOR).is_some() {
            self.link_again(SHORT_SILENCE);
        }
        let mut trouble = Trouble::default();
        loop {
            match call(&mut self.replicas) {
                Err(BackupError::ShardDown(shard, why)) if !self.run.is_over() => {
                    trouble.warn(&format_args!("shard {} does not answer ({why})", shard.0));
                    if self.patient_since.replace(Instant::now()).is_none()
                        || self.file.look_for_change().is_some()
                    {
                        self.link_again(PEER_TERMS.timeout);
                    }
                }
                done => return done,
            }
        }
    }

    /// Turns to a replica whose log goes on from `end`, if any has one. One that has just joined has a short log, and another may reach further back.
    pub fn find_log_after(&mut self, end: Point) -> bool {
        let began = Instant::now();
        loop {
            if self.file.look_for_change().is_some() {
                self.link_again(SHORT_SILENCE);
            }
            match self.replicas.turn_to_log_after(end) {
                Ok(()) => return true,
                Err(refusals) if refusals >= self.replicas.count() || began.elapsed() > TIME_TO_RETURN => {
                    return false;
                }
                Err(_) => thread::sleep(BETWEEN_LOOKS),
            }
        }
    }

    /// The entries `after` one slot, at least up to the `last`, from any replica that has them. It does not outwait an outage.
    pub fn refetch(&mut self, mut after: Slot, last: Slot) -> Refetched {
        let (mut entries, mut refusals) = (Vec::new(), 0);
        while after < last {
            let Ok(range) = self.replicas.entries_after(after, Slot(0)) else { return Refetched::NoAnswer };
            let Some(range) = range else {
                refusals += 1;
                if refusals >= self.replicas.count() {
                    return Refetched::Gone;
                }
                self.replicas.turn_to_next();
                continue;
            };
            let Some(end) = range.entries.last() else { return Refetched::NoAnswer };
            after = end.point.slot;
            entries.extend(range.entries);
        }
        Refetched::Entries(entries)
    }

    /// Reads twice as fast from now on, and returns that rate.
    pub fn double_rate(&mut self) -> u64 {
        self.limits.bytes_per_s = self.limits.bytes_per_s.saturating_mul(2).min(FASTEST);
        self.link_again(if self.patient_since.is_some() { PEER_TERMS.timeout } else { SHORT_SILENCE });
        self.limits.bytes_per_s
    }

    fn link_again(&mut self, timeout: Duration) {
        let (shard, last) = (self.replicas.shard(), self.replicas.name().to_owned());
        self.replicas =
            BackupSources::waiting(timeout, self.file.look(), shard, &self.run.credentials, self.limits);
        self.replicas.turn_to(&last);
    }

    /// Whether the cluster file now names an archive or an archiver.
    pub fn has_archive(&self) -> bool {
        let cluster = self.run.cluster.read_again().unwrap_or_else(|_| self.run.cluster.clone());
        cluster.archive.is_some() || cluster.archiver.is_some()
    }
}
