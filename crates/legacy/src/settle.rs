//! Settles where the log of a stopped shard ends, and replays it to there.
//!
//! After a kill the logs end differently, and an entry must be decided by one set of rules on every replica. So this does on paper
//! what the old program did in a cold start, with the folders as its only evidence:
//!
//! - An epoch answers only once every member has its configuration on disk. So the newest in any folder is the last that can have
//!   answered, whatever the arbiter had, as long as fewer than `min_copies` disks are gone.
//! - Entries past the cut of their epoch do not count (Rule 9).
//! - Every answer is on the disk of each member of that last epoch, witnesses too. The longest of their logs is the cut, unless it is
//!   short of a commit that any folder knows of. A disk that was filled during the epoch is never the truth (Rules 10 and 17).
//! - The way from a checkpoint to the cut may lead through the logs of several retired replicas and witnesses (Rule 18). Each
//!   entry's digest shows that it follows the last.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use crate::Damage;
use crate::folder::{Identity, Kept, Manifest, Run, Start, Unreadable};
use crate::ledger::Ledger;
use crate::types::{Configuration, Digest, Epoch, Point, ReplicaId, ShardId, Slot};

/// The first configuration of a restored cluster's folders, which are filled in that very epoch.
const RESTORED_EPOCH: Epoch = Epoch(1);
/// Blocks of the feed are handed over whenever they come to this much.
const FEED_BYTES: usize = 8 << 20;

/// Why a shard cannot be converted.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its fields are")]
pub enum Refusal {
    #[error("cannot read {} ({cause}); check the disk and the folder's permissions", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{} has format {format}, and only format 13 can be migrated; take a backup with the program that wrote it, and restore that", path.display())]
    OtherFormat { path: PathBuf, format: u32 },
    #[error("{} belongs to another process or cluster; correct data_dir in the cluster file, or move that folder away", .0.display())]
    Foreign(PathBuf),
    #[error(
        "no folder has anything of shard {0}; if the cluster never ran, make a new one with `clockwork init`"
    )]
    NoFolder(u16),
    #[error("{name} may have the last answers of shard {shard}, and {lack}; put that back")]
    Missing { shard: u16, name: String, lack: String },
    #[error("{} and {} have different histories; move away the folder that was given up, or whose state is wrong", .0.display(), .1.display())]
    Forked(PathBuf, PathBuf),
    #[error(
        "the folders of shard {shard} may lack some of its answers: {why}; put back the disks that have them, or restore a backup"
    )]
    Lacking { shard: u16, why: String },
}

/// A stopped cluster.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// Its ID.
    pub id: u64,
    /// How many replicas each shard has.
    pub replicas: u8,
    /// How many shards it has.
    pub shards: u16,
    /// The data folder of each node and spare, by its name.
    pub data_dirs: BTreeMap<String, PathBuf>,
}

/// One member's folder that is not blank.
struct Folder {
    path: PathBuf,
    replica: ReplicaId,
    born_in: Epoch,
    /// The newest in its manifest or its log.
    configuration: Configuration,
    /// A witness's has no state.
    start: Start,
    log: Result<Scanned, Damage>,
}

/// A run, of which it is known which entries it has.
struct Scanned {
    run: Run,
    after: Slot,
    /// Each with its epoch, and whether it is known to be committed.
    entries: Vec<(Point, Epoch, bool)>,
}

impl Scanned {
    fn new(run: Run, after: Slot, newest: &mut Configuration) -> Result<Result<Self, Damage>, Refusal> {
        let mut entries = Vec::new();
        let read = run.read(newest, |entry, is_committed| {
            entries.push((entry.point, entry.epoch, is_committed));
            Ok(())
        });
        survive(read.map(|()| Self { run, after, entries }))
    }

    /// The last of its entries that belongs to the history of `newest`.
    fn end(&self, newest: &Configuration) -> Option<Point> {
        let counting = self
            .entries
            .iter()
            .take_while(|&&(point, epoch, is_committed)| newest.keeps(point.slot, epoch, is_committed));
        counting.last().map(|entry| entry.0)
    }
}

impl Folder {
    /// Where its log ends in the history of `newest`, or why it has no say.
    fn end(&self, newest: &Configuration) -> Result<Point, Damage> {
        let (log, image) = (self.log.as_ref().map_err(Clone::clone)?, &self.start.checkpoint.image);
        let is_given_up = newest.last_loss().is_some_and(|loss| self.configuration.epoch <= loss)
            && !newest.members.contains_key(&self.replica);
        // The first checkpoint of a new or a restored shard belongs to no epoch's entries.
        let is_cut_off =
            image.applied_epoch > Epoch(0) && !newest.keeps(image.applied.slot, image.applied_epoch, true);
        if is_given_up || is_cut_off {
            return Err(Damage(format!("{} has a history that was given up", self.path.display())));
        }
        Ok(log.end(newest).unwrap_or(image.applied))
    }

    /// The last entry of that history that it knows to be committed.
    fn committed(&self, newest: &Configuration) -> Option<Slot> {
        let (end, log) = (self.end(newest).ok()?, self.log.as_ref().ok()?);
        let marked =
            log.entries.iter().rfind(|&&(point, _, is_committed)| is_committed && point.slot <= end.slot);
        Some(marked.map_or(log.after, |entry| entry.0.slot))
    }

    /// Where its log ends, if it may be the truth in a cold start.
    fn trusted_end(&self, newest: &Configuration) -> Result<Point, Damage> {
        let (end, path) = (self.end(newest)?, self.path.display());
        let is_first = newest.epoch == Epoch(0) || (newest.epoch == RESTORED_EPOCH && newest.awaits_replicas);
        if self.born_in >= newest.epoch && !is_first {
            Err(Damage(format!("{path} was filled during the last epoch")))
        } else if end.slot < newest.last_cut().slot {
            Err(Damage(format!("{path} ends before the last epoch began")))
        } else {
            Ok(end)
        }
    }
}

impl Cluster {
    /// Where each folder that a process may have for `shard` would be, and who the process is in it.
    fn candidates(&self, shard: u16) -> impl Iterator<Item = (ReplicaId, Option<PathBuf>)> {
        (0..=u8::MAX).map(ReplicaId).map(move |replica| {
            let data_dir = self.data_dirs.get(&replica.process_name(ShardId(shard)));
            let role = if replica.is_witness() { "witness" } else { "replica" };
            let within = |it: &PathBuf| {
                if replica.is_home() { it.clone() } else { it.join(format!("members/s{shard}-{role}")) }
            };
            (replica, data_dir.map(within))
        })
    }

    /// Every folder that exists for `shard`, in whatever format.
    pub fn folders_of(&self, shard: u16) -> Vec<PathBuf> {
        self.candidates(shard).filter_map(|(_, path)| path).filter(|path| path.is_dir()).collect()
    }

    /// The folder at `path`, or else what it has in place of a state.
    fn read(&self, shard: u16, replica: ReplicaId, path: &Path) -> Result<Result<Folder, Damage>, Refusal> {
        let blank = || Ok(Err(Damage(format!("{} is blank", path.display()))));
        let (identity, published) = match survive(Manifest::read(path))? {
            Err(damage) => return Ok(Err(damage)),
            Ok(Manifest::Absent) => return blank(),
            Ok(Manifest::OtherFormat(format)) => {
                return Err(Refusal::OtherFormat { path: path.into(), format });
            }
            Ok(Manifest::Found(identity, published)) => (identity, published),
        };
        let node = replica.node(ShardId(shard), self.shards);
        if identity != (Identity { cluster: self.id, node, shard, is_witness: replica.is_witness() }) {
            return Err(Refusal::Foreign(path.into()));
        }
        let Some(published) = published else { return blank() };
        let (start, born_in, mut configuration) =
            (Start::own(path, &published), published.born_in, published.configuration.clone());
        let log =
            Scanned::new(Run::Log(path.into(), Box::new(published)), start.point().slot, &mut configuration)?;
        Ok(Ok(Folder { path: path.into(), replica, born_in, configuration, start, log }))
    }

    /// One of these `folders` of `shard` that has the configuration of `epoch` or a later one, if any has.
    pub fn reaching(&self, shard: u16, epoch: u64, folders: &[PathBuf]) -> Result<Option<PathBuf>, Refusal> {
        for (replica, path) in self.candidates(shard) {
            if let Some(path) = path.filter(|path| folders.contains(path))
                && self.read(shard, replica, &path)?.is_ok_and(|it| it.configuration.epoch.0 >= epoch)
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// Reads all the folders of `shard`, and settles its cut.
    pub fn settle(&self, shard: u16) -> Result<Settled, Refusal> {
        let mut found = BTreeMap::new();
        for (replica, path) in self.candidates(shard) {
            if let Some(path) = path.filter(|path| path.is_dir()) {
                found.insert(replica, self.read(shard, replica, &path)?);
            }
        }
        let folders: Vec<&Folder> = found.values().flatten().collect();
        let newest =
            folders.iter().max_by_key(|it| it.configuration.epoch).ok_or(Refusal::NoFolder(shard))?;
        if let Some(other) = folders.iter().find(|it| newest.configuration.contradicts(&it.configuration)) {
            return Err(Refusal::Forked(newest.path.clone(), other.path.clone()));
        }
        let configuration = newest.configuration.clone();
        let cut = self.cut_of(&configuration, &found)?;
        let holders = (0..self.replicas).map(|set| configuration.holder_of(set).0).collect();
        let mut settled =
            Settled { configuration, cut, holders, feeds: Vec::new(), starts: Vec::new(), runs: Vec::new() };
        found.into_values().flatten().try_for_each(|folder| settled.add(folder))?;
        settled.starts.sort_by_key(|start| start.point().slot);
        if !settled.starts.iter().any(|start| settled.reaches_cut(start)) {
            return Err(settled.lacking(format!("no checkpoint and logs lead to slot {}", cut.slot)));
        }
        Ok(settled)
    }

    /// Rule 10.
    fn cut_of(
        &self,
        newest: &Configuration,
        found: &BTreeMap<ReplicaId, Result<Folder, Damage>>,
    ) -> Result<Point, Refusal> {
        let (shard, paths) = (newest.shard.0, self.candidates(newest.shard.0).collect::<BTreeMap<_, _>>());
        let lacking = |why| Refusal::Lacking { shard, why };
        let members: Vec<_> = match newest.members.len() {
            0 => (0..self.replicas).map(ReplicaId).collect(),
            _ => newest.members.keys().copied().collect(),
        };
        let (mut ends, mut failures) = (Vec::new(), Vec::new());
        for member in members {
            let Some(folder) = found.get(&member) else {
                let lack = match &paths[&member] {
                    Some(path) => format!("its folder {} is missing", path.display()),
                    None => "the cluster file does not have it".into(),
                };
                return Err(Refusal::Missing { shard, name: member.process_name(newest.shard), lack });
            };
            match folder.as_ref().map_err(Clone::clone).and_then(|it| Ok((it.trusted_end(newest)?, &it.path)))
            {
                Ok(end) => ends.push(end),
                Err(Damage(why)) => failures.push(why),
            }
        }
        if !failures.is_empty() {
            // A member that has lost its disk may have gone on in a later epoch, with others whose disks are gone too.
            failures.extend(self.others_without_word(newest, found));
            if ends.is_empty() || failures.len() >= newest.settings.min_copies.into() {
                return Err(lacking(failures.join(", ")));
            }
        }
        let &(cut, longest) = ends.iter().max().expect("a member is left");
        if let Some((_, other)) = ends.iter().find(|(end, _)| end.slot == cut.slot && *end != cut) {
            return Err(Refusal::Forked(longest.clone(), other.to_path_buf()));
        }
        match found.values().flatten().find(|it| it.committed(newest) > Some(cut.slot)) {
            Some(other) => Err(lacking(format!(
                "{} knows of a later commit than the members have",
                other.path.display()
            ))),
            None => Ok(cut),
        }
    }

    /// What is wrong with each process that is no member, could have become one, and cannot say that it did not.
    fn others_without_word(
        &self,
        newest: &Configuration,
        found: &BTreeMap<ReplicaId, Result<Folder, Damage>>,
    ) -> Vec<String> {
        let mut silent = Vec::new();
        for replica in (0..=u8::MAX).map(ReplicaId).filter(|it| !it.is_witness()) {
            let (name, roles) = (replica.process_name(newest.shard), [replica, replica.as_witness()]);
            let Some(data_dir) = self.data_dirs.get(&name) else { continue };
            let has_word = roles
                .iter()
                .any(|it| newest.members.contains_key(it) || matches!(found.get(it), Some(Ok(_))));
            let is_unused = !replica.is_home() && !roles.iter().any(|it| found.contains_key(it));
            let has_disk = ["manifest", "members"].iter().any(|it| data_dir.join(it).exists());
            if !(has_word || (is_unused && has_disk)) {
                silent.push(format!("{name} has nothing of this shard in {}", data_dir.display()));
            }
        }
        silent
    }
}

/// A shard whose cut is settled.
pub struct Settled {
    /// The newest that it had.
    pub configuration: Configuration,
    /// The last entry that counts.
    pub cut: Point,
    /// By replica set, who has its place.
    pub holders: Vec<u8>,
    /// The folders whose feeds have only blocks of this history.
    pub feeds: Vec<PathBuf>,
    /// The earliest first.
    starts: Vec<Start>,
    /// Each with the slot that it follows, and that of its last entry that counts.
    runs: Vec<(Slot, Slot, Run)>,
}

/// Why a replay has ended early.
enum Stop<E> {
    Unreadable(Unreadable),
    Caller(E),
}

impl<E> From<Unreadable> for Stop<E> {
    fn from(why: Unreadable) -> Self {
        Self::Unreadable(why)
    }
}

impl Settled {
    fn lacking(&self, why: String) -> Refusal {
        Refusal::Lacking { shard: self.configuration.shard.0, why }
    }

    fn add(&mut self, folder: Folder) -> Result<(), Refusal> {
        if folder.end(&self.configuration).is_err() {
            return Ok(());
        }
        let kept = survive(Kept::in_folder(&folder.path))?.unwrap_or_default();
        let mut scanned = vec![folder.log];
        for (after, run) in kept.runs {
            scanned.push(Scanned::new(run, after, &mut self.configuration)?);
        }
        for run in scanned.into_iter().flatten() {
            let end = run.end(&self.configuration).map(|end| end.slot.min(self.cut.slot));
            self.runs.extend(end.map(|end| (run.after, end, run.run)));
        }
        if !folder.replica.is_witness() {
            self.starts.extend(kept.starts.into_iter().chain([folder.start]));
            self.feeds.push(folder.path);
        }
        Ok(())
    }

    /// The runs with the entry after `slot`, the longest first.
    fn runs_after(&self, slot: Slot) -> Vec<(Slot, &Run)> {
        let following = self.runs.iter().filter(|(after, end, _)| (*after..*end).contains(&slot));
        let mut runs: Vec<_> = following.map(|(_, end, run)| (*end, run)).collect();
        runs.sort_by_key(|&(end, _)| std::cmp::Reverse(end));
        runs
    }

    fn reaches_cut(&self, start: &Start) -> bool {
        let slots =
            std::iter::successors(Some(start.point().slot), |&slot| Some(self.runs_after(slot).first()?.0));
        slots.last() == Some(self.cut.slot)
    }

    /// The shard as it is at the cut. `feed` gets whole blocks: those of every entry that is replayed, some perhaps twice.
    ///
    /// It starts from the earliest checkpoint that leads there, which makes the most of the feed again, and compares its state with
    /// each later checkpoint on the way.
    pub fn replay<E: From<Refusal>>(
        &self,
        mut feed: impl FnMut(Vec<u8>) -> Result<(), E>,
    ) -> Result<Ledger, E> {
        let mut failures = Vec::new();
        for start in &self.starts {
            let Some(through) = self.reaches_cut(start).then_some(self.cut.slot).or(start.kept_through)
            else {
                continue;
            };
            match self.replay_from(start, through, &mut feed) {
                Ok(ledger) if ledger.applied() == self.cut => return Ok(ledger),
                Ok(ledger) => {
                    failures.push(format!("the logs break off after slot {}", ledger.applied().slot))
                }
                Err(Stop::Unreadable(why)) => failures.extend(survive::<()>(Err(why))?.err().map(|it| it.0)),
                Err(Stop::Caller(error)) => return Err(error),
            }
        }
        Err(self.lacking(failures.join(", ")).into())
    }

    fn replay_from<E: From<Refusal>>(
        &self,
        start: &Start,
        through: Slot,
        feed: &mut impl FnMut(Vec<u8>) -> Result<(), E>,
    ) -> Result<Ledger, Stop<E>> {
        let (mut ledger, mut blocks) = (start.load(&self.configuration)?, Vec::new());
        self.compare(start.point(), || start.checkpoint.image.digest, start)
            .map_err(|it| Stop::Caller(it.into()))?;
        let mut runs = self.runs_after(ledger.applied().slot).into_iter();
        while let Some((end, run)) = runs.next().filter(|_| ledger.applied().slot < through) {
            let before = ledger.applied();
            run.read(&mut self.configuration.clone(), |entry, _| {
                if entry.point.slot > end.min(through) || !entry.follows(ledger.applied()) {
                    return Ok(());
                }
                ledger.apply(&entry, Some(&mut blocks));
                self.compare(ledger.applied(), || ledger.state_digest(), start)
                    .map_err(|fork| Stop::Caller(fork.into()))?;
                if blocks.len() >= FEED_BYTES {
                    feed(std::mem::take(&mut blocks)).map_err(Stop::Caller)
                } else {
                    Ok(())
                }
            })?;
            if ledger.applied() != before {
                runs = self.runs_after(ledger.applied().slot).into_iter();
            }
        }
        feed(blocks).map_err(Stop::Caller)?;
        Ok(ledger)
    }

    /// Rule 4: a checkpoint of the very entry that the replay from `start` has `reached` must have the same `state`.
    fn compare(&self, reached: Point, state: impl FnOnce() -> Digest, start: &Start) -> Result<(), Refusal> {
        let mut here = self.starts.iter().filter(|other| other.point() == reached).peekable();
        let digest = here.peek().map(|_| state());
        let other = here.find(|other| Some(other.checkpoint.image.digest) != digest);
        other.map_or(Ok(()), |other| Err(Refusal::Forked(start.folder.clone(), other.folder.clone())))
    }
}

/// Separates damage, which becomes the inner error, from any other failure.
fn survive<T>(result: Result<T, Unreadable>) -> Result<Result<T, Damage>, Refusal> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Unreadable::Damage(damage)) => Ok(Err(damage)),
        Err(Unreadable::Failure(path, cause)) => Err(Refusal::Unreadable { path, cause }),
    }
}
