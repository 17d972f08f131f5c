//! The process that keeps a continuous backup.
//!
//! Each shard has a thread that fetches its log, one that writes it, and one that copies its bases, so that none waits for another. One
//! more checks, packs and expires files. All reach the place through one [`Keeper`].
//!
//! A follower keeps nothing but what is in the place, so it may be killed at any time.

mod bases;
mod log;
mod news;
mod source;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use config::Cluster;
use server::Restorable;
use tls::Credentials;
use types::{Slot, UnixTime};
use volumes::survey::Survey;

use super::keeper::Keeper;
use super::records::Header;
use crate::backup::take::{ask_for_settings, credentials_for};
use crate::backup::{BackupError, Limits, Place};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);

/// How long a continuous backup keeps its moments.
#[derive(Clone, Copy, Debug)]
pub struct Retention(pub Duration);

impl Retention {
    /// Moments expire a volume at a time, and so outstay their time by up to this.
    fn volume_age(self) -> Duration {
        (self.0 / 4).max(Duration::from_secs(1))
    }
}

/// Whether a follower may read its bases faster than it was told to.
#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// It may not.
    Fixed,
    /// It doubles the rate whenever a checkpoint goes before it has been copied. Without new bases a restore takes ever longer.
    Rising,
}

/// One run of a follower.
#[derive(Debug)]
pub struct Follower(Arc<Run>);

/// What a follower can say of itself while it runs.
#[derive(Clone, Debug)]
pub struct Watch(Arc<Run>);

impl Watch {
    /// The latest moment that can be restored. Its slot is 0 if there is none, or until the files have been looked for.
    pub fn latest(&self) -> Restorable {
        self.0.keeper.reported().unwrap_or(Restorable { slot: Slot(0), time: UnixTime(0), last_gap: None })
    }

    /// Those that it asks the cluster with.
    pub fn credentials(&self) -> &Credentials {
        &self.0.credentials
    }
}

#[derive(Debug)]
struct Run {
    cluster: Cluster,
    credentials: Credentials,
    keeper: Keeper,
    retention: Retention,
    /// For bases. The log is fetched as fast as it comes.
    bytes_per_s: u64,
    pace: Pace,
    /// That of the catalog a moment ago.
    survey: Mutex<Arc<Survey>>,
    is_over: AtomicBool,
    failure: Mutex<Option<BackupError>>,
}

impl Follower {
    /// Begins a continuous backup of `cluster` in an empty `place`, or takes over the one that is there.
    pub fn start(
        cluster: &Cluster,
        place: Place,
        retention: Retention,
        limits: Limits,
        pace: Pace,
    ) -> Result<Self, BackupError> {
        let (credentials, place) = (credentials_for(cluster)?, place.with_second_tries());
        let header = match Header::read_from(&place)? {
            Some(header) if header.cluster == cluster.id => header,
            Some(other) => return Err(BackupError::OtherCluster(place.to_string(), other.cluster)),
            None if !place.is_empty()? => return Err(BackupError::NotEmpty(place.to_string())),
            None => {
                let (hash_key, settings) = ask_for_settings(cluster, &credentials, limits)?;
                let header = Header { cluster: cluster.id, hash_key, first_shards: settings.shards };
                header.create_in(&place).map(|()| header)?
            }
        };
        place.begin_writing()?;
        let keeper = Keeper::begin(place, header, cluster.settings.slot())?;
        Ok(Self(Arc::new(Run {
            cluster: cluster.clone(),
            credentials,
            retention,
            bytes_per_s: limits.bytes_per_s,
            pace,
            survey: Mutex::new(Arc::new(keeper.survey())),
            keeper,
            is_over: AtomicBool::new(false),
            failure: Mutex::new(None),
        })))
    }

    /// A view of it for another thread.
    pub fn watch(&self) -> Watch {
        Watch(self.0.clone())
    }

    /// Follows the cluster until it `is_stopped`, and writes what it has fetched by then. It outwaits any outage of a shard or of the place.
    pub fn follow(self, is_stopped: impl Fn() -> bool) -> Result<(), BackupError> {
        let (run, mut writers) = (&self.0, BTreeMap::new());
        run.spawn("upkeep".into(), upkeep::keep_up);
        news::start(run);
        let mut trouble = Trouble::default();
        while !is_stopped() && !run.is_over() {
            let survey = run.survey_afresh();
            for (shard, _) in survey.shards() {
                writers.entry(shard).or_insert_with(|| {
                    run.spawn(format!("bases-{}", shard.0), move |run| bases::keep_copying(run, shard));
                    log::start(run, shard)
                });
            }
            run.keeper.publish().unwrap_or_else(|error| trouble.warn(&error));
            thread::sleep(BETWEEN_LOOKS);
        }
        run.is_over.store(true, Relaxed);
        if let Some(failure) = run.failure.lock().unwrap().take() {
            return Err(failure);
        }
        writers.into_values().for_each(|writer| writer.join().expect("writing the log does not panic"));
        run.keeper.publish()
    }
}

impl Run {
    /// The first error of any thread ends the run.
    fn spawn(
        self: &Arc<Self>,
        name: String,
        work: impl FnOnce(&Self) -> Result<(), BackupError> + Send + 'static,
    ) -> JoinHandle<()> {
        let run = self.clone();
        let work = move || {
            if let Err(error) = work(&run) {
                let mut failure = run.failure.lock().unwrap();
                if !run.is_over.swap(true, Relaxed) {
                    *failure = Some(error);
                }
            }
        };
        thread::Builder::new().name(name).spawn(work).expect("a thread can be started")
    }

    fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    fn survey(&self) -> Arc<Survey> {
        self.survey.lock().unwrap().clone()
    }

    fn survey_afresh(&self) -> Arc<Survey> {
        let mut survey = self.survey.lock().unwrap();
        *survey = Arc::new(self.keeper.survey());
        survey.clone()
    }

    /// Does `work` until the place lets it, or the run is over.
    fn insist<T>(&self, mut work: impl FnMut() -> Result<T, BackupError>) -> Result<T, BackupError> {
        let mut trouble = Trouble::default();
        loop {
            match work() {
                Err(error) if error.may_pass() && !self.is_over() => trouble.warn(&error),
                done => return done,
            }
            thread::sleep(BETWEEN_LOOKS);
        }
    }
}

/// Keeps an error that lasts from flooding the log.
#[derive(Default)]
struct Trouble(Option<Instant>);

impl Trouble {
    fn warn(&mut self, error: &dyn std::fmt::Display) {
        if self.0.is_none_or(|warned| warned.elapsed() >= BETWEEN_WARNINGS) {
            self.0 = Some(Instant::now());
            tracing::warn!("still trying: {error}");
        }
    }
}
