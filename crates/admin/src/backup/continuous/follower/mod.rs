//! The process that keeps a continuous backup.
//!
//! Each shard has a thread that fetches its log, one that writes it, and one that copies its bases, so that none waits for another. One
//! more packs and expires files. They share a catalog, to which a file is added once it is durable.
//!
//! A follower keeps nothing but what is in the place, so it may be killed at any time. Each start is a *run* with a greater number, and a
//! follower stops when it sees a later one.

mod bases;
mod log;
mod news;
mod source;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::Cluster;
use place::Creation;
use server::Restorable;
use tls::Credentials;
use types::{ShardId, Slot};
use volumes::catalog::Catalog;
use volumes::names::{Id, Name};
use volumes::survey::Survey;

use super::reader::Reader;
use super::records::{Header, Progress};
use crate::backup::take::{ask_for_settings, credentials_for};
use crate::backup::{BackupError, Limits, Place};

const RUNS: &str = "runs";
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
    /// What the place says.
    pub fn latest(&self) -> Restorable {
        self.0.latest()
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
    place: Place,
    header: Header,
    retention: Retention,
    /// For bases. The log is fetched as fast as it comes.
    bytes_per_s: u64,
    pace: Pace,
    number: u32,
    ids: AtomicU32,
    catalog: Mutex<Catalog>,
    /// That of the catalog a moment ago.
    survey: Mutex<Arc<Survey>>,
    progress: Mutex<Option<Progress>>,
    archived: Mutex<Option<Slot>>,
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
        let credentials = credentials_for(cluster)?;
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
        let progress = Progress::read_unless_damaged(&place)?;
        let (number, reader) = begin_run(&place, header)?;
        Ok(Self(Arc::new(Run {
            cluster: cluster.clone(),
            credentials,
            place,
            header,
            retention,
            bytes_per_s: limits.bytes_per_s,
            pace,
            number,
            ids: AtomicU32::new(1),
            survey: Mutex::new(Arc::new(reader.survey())),
            catalog: Mutex::new(reader.catalog),
            archived: Mutex::new(progress.and_then(|it| it.archived)),
            progress: Mutex::new(progress),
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
            run.publish(&survey).unwrap_or_else(|error| trouble.warn(&error));
            thread::sleep(BETWEEN_LOOKS);
        }
        run.is_over.store(true, Relaxed);
        if let Some(failure) = run.failure.lock().unwrap().take() {
            return Err(failure);
        }
        writers.into_values().for_each(|writer| writer.join().expect("writing the log does not panic"));
        run.publish(&run.survey_afresh())
    }
}

/// Takes the next number. The earlier run may go on writing for a moment, which does no harm: all that it writes is true.
fn begin_run(place: &Place, header: Header) -> Result<(u32, Reader), BackupError> {
    let token = Bytes::from(format!("{:032x}\n", rand::random::<u128>()));
    let earlier = runs(place)?;
    let mut number = earlier.iter().copied().max().unwrap_or(0);
    // An operator may have removed the folder of runs, and a number must never be used twice.
    let reader = Reader::open(place.clone(), header.first_shards)?;
    let Catalog { volumes, attempts, bases, .. } = &reader.catalog;
    number = volumes.keys().chain(attempts).chain(bases.keys()).fold(number, |most, id| most.max(id.run));
    loop {
        number = number.checked_add(1).ok_or_else(|| BackupError::altered(RUNS))?;
        if place.create(&format!("{RUNS}/{number}"), &token)? == Creation::Made {
            break;
        }
    }
    // Keys that may not delete are reported by the expiry.
    earlier.into_iter().for_each(|it| _ = place.remove(&format!("{RUNS}/{it}")));
    Ok((number, Reader::open(place.clone(), header.first_shards)?))
}

fn runs(place: &Place) -> Result<Vec<u32>, BackupError> {
    Ok(place.list(RUNS)?.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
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

    fn latest(&self) -> Restorable {
        let progress = self.progress.lock().unwrap().map(|it| (it.slot, it.time, it.last_gap));
        let (slot, time, last_gap) = progress.unwrap_or_default();
        Restorable { slot, time, last_gap }
    }

    fn expect_no_successor(&self) -> Result<(), BackupError> {
        match runs(&self.place)?.into_iter().any(|number| number > self.number) {
            true => Err(BackupError::Replaced(self.place.to_string())),
            false => Ok(()),
        }
    }

    fn new_id(&self, shard: ShardId) -> Id {
        Id { run: self.number, number: self.ids.fetch_add(1, Relaxed), shard }
    }

    fn reader(&self) -> Reader {
        Reader::knowing(self.place.clone(), self.header.first_shards, self.catalog.lock().unwrap().clone())
    }

    fn survey_afresh(&self) -> Arc<Survey> {
        let catalog = self.catalog.lock().unwrap();
        let survey = Arc::new(Survey::of(&catalog, self.header.first_shards));
        *self.survey.lock().unwrap() = survey.clone();
        survey
    }

    /// Does `work` until the place lets it, or the run is over.
    fn insist<T>(&self, mut work: impl FnMut() -> Result<T, BackupError>) -> Result<T, BackupError> {
        let mut trouble = Trouble::default();
        loop {
            match work() {
                Err(error @ BackupError::Place(_)) if !self.is_over() => trouble.warn(&error),
                done => return done,
            }
            thread::sleep(BETWEEN_LOOKS);
        }
    }

    fn write(&self, name: Name, bytes: &Bytes) -> Result<(), BackupError> {
        self.insist(|| Ok(self.place.write(&name.to_string(), bytes)?))
    }

    fn add(&self, name: Name, bytes: &Bytes) -> Result<(), BackupError> {
        self.write(name, bytes).map(|()| self.catalog.lock().unwrap().add(name))
    }

    fn remove(&self, name: Name) -> Result<(), BackupError> {
        self.place.remove(&name.to_string())?;
        self.catalog.lock().unwrap().remove(name);
        Ok(())
    }

    /// What has been claimed is never taken back, so that a restore notices if the files fall short of it.
    fn publish(&self, survey: &Survey) -> Result<(), BackupError> {
        let (moments, before) = (survey.moments(), *self.progress.lock().unwrap());
        let latest =
            moments.last().map(|range| *range.end()).filter(|&it| Some(it) > before.map(|it| it.slot));
        let Some((slot, time)) = latest.and_then(|slot| Some((slot, survey.time_at_end(slot)?))) else {
            return Ok(());
        };
        let last_gap = moments.iter().nth_back(1).and_then(|earlier| survey.time_at_end(*earlier.end()));
        let progress = Progress { slot, time, last_gap, archived: *self.archived.lock().unwrap() };
        progress.write_to(&self.place)?;
        if before.is_none_or(|before| before.slot < *moments[moments.len() - 1].start()) {
            tracing::info!("the backup can be restored from slot {} on", moments[moments.len() - 1].start());
        }
        *self.progress.lock().unwrap() = Some(progress);
        Ok(())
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
