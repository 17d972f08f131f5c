//! All that a follower does to its place. It has no thread, clock or connection of its own, so it also runs in the simulation.
//!
//! Nothing is taken on trust. A file joins the catalog once it has been read back, `checks` go on comparing the place with the catalog, and
//! what is reported is what a restore's survey of that would find. Only `removal` deletes a part or a segment.
//!
//! Each start is a *run* with a greater number, and a follower stops when it sees a later one.

mod checks;
mod draft;
mod mending;
mod removal;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use place::Creation;
use server::Restorable;
use types::{ShardId, Slot, UnixTime};
use volumes::catalog::Catalog;
use volumes::names::{Id, Name};
use volumes::survey::Survey;
use volumes::tail::Tail;

pub use self::checks::Checks;
pub use self::draft::Draft;
pub use self::mending::{Mending, Refetched};
pub use self::removal::{Expiry, Now};
use super::reader::Reader;
use super::records::{Header, Progress};
use crate::backup::files::read_sound;
use crate::backup::{BackupError, Place};

const RUNS: &str = "runs";

/// One run's hold on a place.
#[derive(Debug)]
pub struct Keeper {
    place: Place,
    header: Header,
    slot_length: Duration,
    pub run: u32,
    /// The contents of the run's file.
    token: Bytes,
    ids: AtomicU32,
    catalog: Mutex<Catalog>,
    /// The volumes in which a read has failed, until they are checked.
    suspects: Mutex<BTreeSet<Id>>,
    /// What the place says.
    progress: Mutex<Option<Progress>>,
    /// Where the cluster's archive was last seen to end.
    pub archived: Mutex<Option<Slot>>,
    /// `None` until the files of the latest moment have been looked for.
    findings: Mutex<Option<Findings>>,
    reported: Mutex<Option<Restorable>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Findings {
    /// When damage last cost some moments, if they are still lost.
    loss: Option<UnixTime>,
}

impl Keeper {
    /// Takes the next number. The earlier run may go on writing for a moment, which does no harm: all that it writes is true.
    pub fn begin(place: Place, header: Header, slot_length: Duration) -> Result<Self, BackupError> {
        let progress = Progress::read_unless_damaged(&place)?;
        let token = Bytes::from(format!("{:032x}\n", rand::random::<u128>()));
        let mut earlier = runs(&place)?;
        let mut run = earlier.iter().copied().max().unwrap_or(0);
        let catalog = loop {
            run = run.checked_add(1).ok_or_else(|| BackupError::altered(RUNS))?;
            let create = || place.create(&run_file(run), &token);
            let creation = match create() {
                // Only a run can make room on a full disk, so the new file takes the room of the old.
                Err(error) if error.is_full() => {
                    earlier.iter().try_for_each(|&it| place.remove(&run_file(it))).and_then(|()| create())
                }
                creation => creation,
            };
            if creation? == Creation::Taken {
                continue;
            }
            // An operator may have removed the folder of runs, and a number must never be used twice.
            let catalog = Reader::open(place.clone(), header.first_shards)?.catalog;
            let ids = catalog.volumes.keys().chain(&catalog.attempts).chain(catalog.bases.keys());
            let Some(used) = ids.map(|id| id.run).max().filter(|&used| used >= run) else { break catalog };
            earlier.push(std::mem::replace(&mut run, used));
        };
        // Keys that may not delete are reported by the expiry.
        earlier.into_iter().for_each(|it| _ = place.remove(&run_file(it)));
        Ok(Self {
            place,
            header,
            slot_length,
            run,
            token,
            ids: AtomicU32::new(1),
            catalog: Mutex::new(catalog),
            suspects: Mutex::default(),
            archived: Mutex::new(progress.and_then(|it| it.archived)),
            progress: Mutex::new(progress),
            findings: Mutex::default(),
            reported: Mutex::default(),
        })
    }

    pub fn expect_no_successor(&self) -> Result<(), BackupError> {
        match runs(&self.place)?.into_iter().any(|number| number > self.run) {
            true => Err(BackupError::Replaced(self.place.to_string())),
            false => Ok(()),
        }
    }

    /// Whether its folder is at its path. One that was mounted again is known by this run's file. Any other backup there, such as the true one
    /// over a mount point that this run began in, needs a run of its own.
    pub fn is_at_home(&self) -> Result<bool, BackupError> {
        if !self.place.has_moved()? {
            return self.expect_no_other_backup().map(|()| true);
        }
        if Header::read_from(&self.place)?.is_none() {
            return Ok(false);
        }
        if self.place.read(&run_file(self.run))?.as_ref() != Some(&self.token) {
            return Err(BackupError::Exchanged(self.place.to_string()));
        }
        tracing::info!("{} is back", self.place);
        Ok(self.place.settle_again().map(|()| true)?)
    }

    /// Another disk that is mounted in place of this one often gets its device number and inode, so only the files of the runs tell them apart.
    /// A folder with no such file has been tidied or emptied, which the checks mend.
    fn expect_no_other_backup(&self) -> Result<(), BackupError> {
        let is_foreign = self.place.is_folder()
            && match self.place.read(&run_file(self.run)) {
                Ok(Some(token)) => token != self.token,
                Ok(None) => !runs(&self.place)?.is_empty(),
                Err(error) if error.unreadable_file().is_some() => false,
                Err(error) => return Err(error.into()),
            };
        if is_foreign {
            self.expect_no_successor()?;
            return Err(BackupError::Exchanged(self.place.to_string()));
        }
        Ok(())
    }

    pub fn new_id(&self, shard: ShardId) -> Id {
        Id { run: self.run, number: self.ids.fetch_add(1, Relaxed), shard }
    }

    pub fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().unwrap()
    }

    pub fn survey(&self) -> Survey {
        Survey::of(&self.catalog(), self.header.first_shards)
    }

    fn reader(&self) -> Reader {
        Reader::knowing(self.place.clone(), self.header.first_shards, self.catalog().clone())
    }

    /// Writes a file and reads it back.
    pub fn write(&self, name: &str, bytes: &Bytes) -> Result<(), BackupError> {
        self.expect_no_other_backup()?;
        self.place.write(name, bytes)?;
        match read_sound(&self.place, name, bytes.len() as u64, |found| found == bytes) {
            Ok(None) | Err(BackupError::BadFile(..)) => Err(BackupError::NotKept(name.into())),
            read => read.map(drop),
        }
    }

    pub fn add(&self, name: Name, bytes: &Bytes) -> Result<(), BackupError> {
        self.write(&name.to_string(), bytes).map(|()| self.catalog().add(name))
    }

    /// Where the log of `shard` goes on, if it has any that can be restored. What cannot be read there is fetched again.
    pub fn resume(&self, shard: ShardId, volume_age: Duration) -> Result<Option<Tail>, BackupError> {
        let last = self.read_log(|reader| reader.last_entries(shard))?;
        Ok(last.map(|(volume, entries)| Tail::resuming(shard, volume_age, volume, &entries)))
    }

    /// Does `work` without the segments that it cannot read. They may only have been packed meanwhile, so the checks decide about them.
    fn read_log<T>(&self, work: impl Fn(&mut Reader) -> Result<T, BackupError>) -> Result<T, BackupError> {
        let mut reader = self.reader();
        loop {
            let done = work(&mut reader);
            let failed = done.as_ref().err().and_then(BackupError::file).and_then(Name::parse);
            let Some(Name::Segment(segment)) = failed else { return done };
            self.suspects.lock().unwrap().insert(segment.volume);
            reader.do_without(segment)?;
        }
    }

    /// The latest moment that can be restored, once that is known. Damage moves it back.
    pub fn reported(&self) -> Option<Restorable> {
        *self.reported.lock().unwrap()
    }

    /// Brings [`reported`](Self::reported) up to date. The claim in the place is never taken back, so that a restore notices if the files
    /// fall short of it.
    pub fn publish(&self) -> Result<(), BackupError> {
        let Some(Findings { loss }) = *self.findings.lock().unwrap() else { return Ok(()) };
        let survey = self.survey();
        let moments = survey.moments();
        let (first, slot) = moments.last().map_or((Slot(0), Slot(0)), |it| it.clone().into_inner());
        let time = survey.time_at_end(slot).unwrap_or_default();
        let gap_ended = (moments.len() > 1).then(|| survey.time_of(first, self.slot_length)).flatten();
        let last_gap = gap_ended.max(loss);
        let claimed = self.progress.lock().unwrap().map_or(Slot(0), |it| it.slot);
        if slot > claimed {
            let progress = Progress { slot, time, last_gap, archived: *self.archived.lock().unwrap() };
            self.expect_no_other_backup()?;
            progress.write_to(&self.place)?;
            *self.progress.lock().unwrap() = Some(progress);
            if claimed < first {
                tracing::info!("the backup can be restored from slot {first} on");
            }
        }
        *self.reported.lock().unwrap() = Some(Restorable { slot, time, last_gap });
        Ok(())
    }
}

fn run_file(number: u32) -> String {
    format!("{RUNS}/{number}")
}

fn runs(place: &Place) -> Result<Vec<u32>, BackupError> {
    Ok(place.list(RUNS)?.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
}

/// Parts the damage to a file, which the caller can go on from, from every other error.
fn unless_damaged<T>(read: Result<T, BackupError>) -> Result<Result<T, BackupError>, BackupError> {
    match read {
        Err(error) if error.file().is_none() => Err(error),
        read => Ok(read),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use volumes::tail::marker;

    use super::*;

    #[test]
    fn a_run_writes_nothing_into_another_backup_that_has_its_folders_device_and_inode() {
        let header = Header { cluster: types::ClusterId(7), hash_key: types::HashKey::NONE, first_shards: 1 };
        for other_run in [1, 2] {
            let folder = tempfile::tempdir().unwrap();
            let place = Place::at(folder.path().to_str().unwrap()).unwrap();
            place.begin_writing().unwrap();
            let begin = || Keeper::begin(place.clone(), header, Duration::from_millis(1)).unwrap();
            let (_, keeper) = (begin(), begin());
            fs::remove_file(folder.path().join(run_file(keeper.run))).unwrap();
            assert!(keeper.is_at_home().unwrap(), "an operator may remove the runs");

            fs::write(folder.path().join(run_file(other_run)), "another token").unwrap();
            assert!(matches!(keeper.is_at_home(), Err(BackupError::Exchanged(_))));
            assert!(keeper.write("file", &marker()).is_err() && !folder.path().join("file").exists());
        }
    }
}
