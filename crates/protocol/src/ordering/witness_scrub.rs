//! Searching a witness's files for corruption, while the shard counts on them.
//!
//! It reads a range of the log and the manifest in turn. A standby's stretch counts for nothing, and a spare may stand by for
//! hundreds of shards, so it reads nothing.

use storage::{Done, Job, Log, LogScrub};

use crate::context::{Context, Pace};

/// What a step of the scrub has found.
pub enum Finding {
    /// The log's file was damaged, and has been replaced without loss.
    MendedFile,
    Entries,
    Manifest,
}

#[derive(Default)]
pub struct WitnessScrub {
    is_reading: bool,
    /// The range of the log, if the latest step is for one.
    of_log: Option<LogScrub>,
    /// Whether that range may have been given up since.
    is_outdated: bool,
    pace: Pace,
}

impl WitnessScrub {
    /// Starts the next step, if that is due.
    pub fn advance(&mut self, cx: &mut Context, log: &mut Log) {
        if self.is_reading || !self.pace.allows(cx.awake) {
            return;
        }
        let tuning = cx.config.tuning;
        self.pace.spend(cx.awake, tuning.part_bytes.into(), tuning.scrub_bytes_per_s);
        self.of_log = self.of_log.is_none().then(|| log.plan_scrub_of_file(tuning.part_bytes as usize));
        (self.is_reading, self.is_outdated) = (true, false);
        cx.run(self.of_log.clone().map_or(Job::ScrubManifest, Job::ScrubLog));
    }

    /// The base is moving, so damage in the range that is being read may be no part of the stretch.
    pub fn disregard_entries(&mut self) {
        self.is_outdated = true;
    }

    pub fn handle_disk(&mut self, cx: &mut Context, done: Done) -> Option<Finding> {
        if let Done::LogScrubbed { intact: false } = done {
            cx.run(Job::MendLog(self.of_log.clone().expect("a range was being read")));
            return None;
        }
        self.is_reading = false;
        match done {
            Done::LogScrubbed { .. } | Done::ManifestScrubbed { intact: true } => None,
            Done::ManifestScrubbed { intact: false } => Some(Finding::Manifest),
            Done::LogMended { intact: true } => Some(Finding::MendedFile),
            Done::LogMended { intact: false } => (!self.is_outdated).then_some(Finding::Entries),
            done => unreachable!("no job of a witness ends in {done:?}"),
        }
    }
}
