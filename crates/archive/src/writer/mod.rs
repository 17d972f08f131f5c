//! Writing the archive, together with other writers, any of which may be killed or frozen at any moment.
//!
//! All work has one shape. It reads a manifest, writes files under new private names, and commits a change of the manifest, which fails unless
//! what it relied on is still there. So nothing depends on which archiver does what: dividing the work only keeps it from being done twice.

mod batch;
mod committing;
mod coverage;
mod expiry;
mod filling;
mod findings;
mod follower;
#[cfg(test)]
mod forgeries;
mod keeper;
mod members;
mod mending;
mod merges;
mod publish;
mod restore;
mod rewinding;
mod salvage;
mod shard;
#[cfg(test)]
mod tests;
mod work;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use place::Place;
use types::{ClusterId, Slot};

use self::committing::Rounds;
use self::coverage::Counts;
pub use self::expiry::{Expiry, expire, preview_expiry};
pub use self::filling::Filling;
pub use self::follower::{Options, follow};
use self::work::Work;
use crate::commits::{self, Attempt, Commits};
use crate::entry::Role;
use crate::manifest::{self, Manifest};
use crate::published::{self, Published};
use crate::{ArchiveError, Result};

/// When a file is published.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// With at most about this many changes, and with at least a quarter of that unless it is old. A file ends with a whole slot.
    pub records: usize,
    /// When its first change is this old.
    pub age: Duration,
}

impl Limits {
    /// How many changes a writer reads back into its memory at once. A forged file may claim any number.
    fn most_to_read(self) -> usize {
        self.records.max(Self::default().records).saturating_mul(2)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { records: 2_000_000, age: Duration::from_secs(60) }
    }
}

/// One of the processes that change an archive. Its threads share it.
#[derive(Debug)]
pub struct Writer {
    place: Place,
    limits: Limits,
    id: u64,
    commits: Commits,
    /// The latest manifest that it knows of.
    head: Mutex<Arc<Manifest>>,
    rounds: Rounds,
    /// Whether it is an archiver that no shard answers, or whose call to the place hangs.
    is_cut_off: AtomicBool,
    /// Private files that a commit of its own has ceased to list, and since when.
    superseded: Mutex<VecDeque<(Instant, String)>>,
    /// The names of the entries whose files may be missing or damaged.
    suspects: Mutex<BTreeSet<String>>,
    /// The names of some files that it has found to be so.
    broken: Mutex<BTreeSet<String>>,
    counts: Mutex<Counts>,
    /// Held by the one thread that lifts the horizon.
    lifting: Mutex<()>,
    exceptions: AtomicU64,
}

impl Writer {
    /// Resumes the archive at `place`, or else begins one for `cluster`.
    pub fn open(place: Place, cluster: ClusterId, limits: Limits) -> Result<Self> {
        Self::open_if(place, cluster, limits, |other| Err(ArchiveError::OtherCluster(other.cluster)))
    }

    /// The same, but `may_cross` says whether another cluster's archive will do. Every check comes before the first write.
    fn open_if(
        place: Place,
        cluster: ClusterId,
        limits: Limits,
        may_cross: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        place.begin_writing()?;
        let (commits, id) = (Commits::at(place.clone()), rand::random());
        let mut seemed_old = None;
        let (is_marked, head) = loop {
            // In this order, whatever a running writer publishes meanwhile is in the manifest.
            let files = published::list(&place)?;
            let head = match commits.latest()? {
                None if files.is_empty() => Arc::new(Manifest::new(cluster)),
                head => {
                    commits.last_from(head.ok_or_else(|| ArchiveError::NoManifest(place.to_string()))?)?
                }
            };
            if head.cluster != cluster {
                may_cross(&head)?;
            }
            if let Some(file) = files.iter().find(|file| is_later_than(file, &head)) {
                // A listing may have left the later ones out.
                if seemed_old.replace(head.number) != Some(head.number) {
                    continue;
                }
                return Err(ArchiveError::OldManifest(file.name.clone()));
            }
            let is_marked = manifest::expect_mark(&place)?;
            place.expect_conditional_writes(commits::FOLDER)?;
            if head.number > 0 {
                break (is_marked, head);
            }
            let mut first = Manifest::clone(&head);
            (first.number, first.writer) = (1, id);
            if let Attempt::Made { .. } = commits.create(&first)? {
                break (is_marked, Arc::new(first));
            }
        };
        if !is_marked {
            manifest::mark(&place)?;
        }
        let (rounds, is_cut_off, superseded, suspects, broken, counts, lifting, exceptions) =
            Default::default();
        Ok(Self {
            place,
            limits,
            id,
            commits,
            head: Mutex::new(head),
            rounds,
            is_cut_off,
            superseded,
            suspects,
            broken,
            counts,
            lifting,
            exceptions,
        })
    }

    /// How many exceptions this writer has archived.
    pub fn exceptions(&self) -> u64 {
        self.exceptions.load(Ordering::Relaxed)
    }

    fn head(&self) -> Arc<Manifest> {
        self.head.lock().unwrap().clone()
    }

    fn adopt(&self, manifest: Arc<Manifest>) -> Arc<Manifest> {
        let mut head = self.head.lock().unwrap();
        if manifest.number > head.number {
            *head = manifest;
        }
        head.clone()
    }

    /// Reads what others have committed.
    fn refresh(&self) -> Result<Arc<Manifest>> {
        Ok(self.adopt(self.commits.last_from(self.glance()?)?))
    }

    /// The same with fewer calls, where it does no harm to miss the latest.
    fn glance(&self) -> Result<Arc<Manifest>> {
        Ok(self.adopt(self.commits.listed_from(self.head())?))
    }

    /// Does `work` on the latest manifest, and again for as long as other writers overtake it.
    fn insist<T>(&self, mut work: impl FnMut(&Work) -> Result<T>) -> Result<T> {
        loop {
            let manifest = self.refresh()?;
            match work(&Work::new(self, manifest.clone())) {
                Err(error) if self.is_overtaken(manifest.term, &error) => {}
                done => return done,
            }
        }
    }

    /// Whether work of this `term` should begin again after `error`. The next term's keeper removes its files, so it may fail in any way.
    fn is_overtaken(&self, term: u64, error: &ArchiveError) -> bool {
        matches!(error, ArchiveError::Overtaken) || self.refresh().is_ok_and(|latest| latest.term != term)
    }

    /// Removes the files that have been superseded for at least this long.
    fn remove_superseded(&self, grace: Duration) -> Result<()> {
        let next = || self.superseded.lock().unwrap().pop_front_if(|(since, _)| since.elapsed() >= grace);
        std::iter::from_fn(next).try_for_each(|(_, name)| Ok(self.place.remove(&name)?))
    }

    /// Publishes all that has been committed, and leaves the archive to other writers.
    pub fn close(&self) -> Result<()> {
        let published = self.insist(|work| work.publish_all());
        if published.as_ref().is_err_and(|error| !error.is_lasting()) {
            return published;
        }
        self.leave()?;
        self.publish_coverage()?;
        self.remove_superseded(Duration::ZERO).and(published)
    }
}

/// Whether `file` was published after `manifest`, which then is an old copy. Going on from that would publish changes twice.
fn is_later_than(file: &Published, manifest: &Manifest) -> bool {
    if manifest.number > 0 || file.commit > 0 {
        return file.commit > manifest.number;
    }
    let end = manifest.runs.iter().rfind(|run| run.role != Role::Recent).map(|run| run.extent.slots.1);
    // A repair of the earlier formats struck files from the manifest before it removed them.
    Some(file.first) > end && manifest.losses_after(file.generation, Slot::NEVER).next().is_none()
}

fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    thread::Builder::new().name("archive".into()).spawn(work).expect("a thread can be started")
}

fn joined<T>(ending: thread::Result<T>) -> T {
    ending.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
