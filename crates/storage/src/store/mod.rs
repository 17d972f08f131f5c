//! Runs jobs on one data folder.
//!
//! A crash at any step leaves the old state, a blank folder or the new state, because of two habits. What a
//! manifest names is durable before that manifest is. Nothing is removed until a manifest that does not name
//! it is durable.

pub mod conversion;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock};

use bytes::Bytes;
use ledger::Memory;
use types::feed::{Call, Frontier, Ranges, Reply};
use types::planted::Bug;
use types::{Configuration, Digest, Epoch, Requests, Settings, Slot, Tuning};

use crate::buffer::Buffer;
use crate::early_load::EarlyLoad;
use crate::error::{ReadError, survive};
use crate::feed::Feed;
use crate::folder::{FEED, Folder, GIVEN_UP, IDENTITY, LOG, MANIFEST, PARTS, ROOT};
use crate::log::{LogFile, Ring};
use crate::manifest::{Manifest, Published};
use crate::parts::Parts;
use crate::recovery::{self, LedgerTerms, Loading, Replayed};
use crate::{
    Access, Allowance, BacklogFile, Checkpoint, CopyAttempt, Disk, Done, Identity, Job, LogPosition,
    LogScrub, PartId, Recovered, Recovery, Saved, StoreError, Stretch,
};

/// Recovery adds to the feed whenever the trails of what it has replayed take this much.
const REPLAYED_TRAIL_BYTES: usize = 8 << 20;

/// The most that the files of removed parts take, however long the log is.
const MOST_SPARE_BYTES: u64 = 8 << 30;

/// One node's data folder. Its methods block, and may be called from several threads at once.
pub struct Store<D: Disk> {
    folder: Folder<D>,
    identity: Identity,
    terms: LedgerTerms,
    /// For the next log to be made.
    log_bytes: u64,
    trust_replay_through: Option<Slot>,
    parts: Parts,
    /// There from the first part of a copy until the next recovery or clearing.
    early_load: Mutex<Option<EarlyLoad>>,
    /// There from a recovery that finds the folder intact, until it is cleared.
    log: Mutex<Option<Arc<LogFile<D::File>>>>,
    /// Shared by all who write to the log's file, and held alone by whoever replaces it.
    log_writes: RwLock<()>,
    feed: Option<Feed<D>>,
    replayed_commands: AtomicU64,
}

impl<D: Disk> Store<D> {
    /// Checks that the folder is this node's and in a known format, or claims it if it is nobody's.
    pub fn open(
        disk: D,
        identity: Identity,
        settings: Settings,
        tuning: Tuning,
        memory: Memory,
    ) -> Result<Self, StoreError> {
        let folder = Folder::new(disk);
        let written = Identity::read(&folder)?;
        let manifest = survive(Manifest::read(&folder))?.ok().flatten();
        let mut owners = written.into_iter().chain(manifest.as_ref().map(|manifest| manifest.identity));
        if let Some(found) = owners.find(|owner| *owner != identity) {
            return Err(StoreError::Foreign { folder: folder.describe(ROOT), found, expected: identity });
        }
        // Under other settings a sound checkpoint might not load, and would then be thrown away as damaged.
        let published = manifest.and_then(|manifest| manifest.published);
        if let Some(found) =
            published.map(|it| it.configuration.settings).filter(|it| !it.agree_with(&settings))
        {
            return Err(StoreError::OtherSettings {
                folder: folder.describe(ROOT),
                found: found.advice_for(&settings),
            });
        }
        if written.is_none() {
            identity.write(&folder)?;
        }
        Self::of(folder, identity, settings, tuning, memory)
    }

    /// Has its ledgers decide by other `settings` than the folder's, as a faulty replica would.
    #[cfg(feature = "simulated")]
    #[must_use]
    pub fn deciding_by(mut self, settings: Settings) -> Self {
        self.terms.settings = settings;
        self
    }

    /// It takes the folder for this identity's, whatever its files say.
    fn of(
        folder: Folder<D>,
        identity: Identity,
        settings: Settings,
        tuning: Tuning,
        memory: Memory,
    ) -> Result<Self, StoreError> {
        // What one checkpoint makes obsolete grows with the log between two, so the log's size suits the spares.
        let parts = Parts::with_spares(tuning.log_bytes.min(MOST_SPARE_BYTES));
        parts.clear_scratch(&folder)?;
        let has_feed = tuning.feed_bytes > 0 && !identity.replica.is_witness();
        Ok(Self {
            feed: has_feed.then(|| Feed::open(&folder, &tuning)).transpose()?,
            folder,
            identity,
            terms: LedgerTerms { shard: identity.shard, settings, memory },
            log_bytes: if identity.replica.is_witness() { tuning.witness_bytes } else { tuning.log_bytes },
            parts,
            early_load: Mutex::default(),
            log: Mutex::default(),
            log_writes: RwLock::default(),
            trust_replay_through: tuning.trust_replay_through,
            replayed_commands: AtomicU64::new(0),
        })
    }

    /// How many commands of its own log it has replayed so far. Until the first, a recovery is still loading the
    /// checkpoint.
    pub fn replayed_commands(&self) -> u64 {
        self.replayed_commands.load(Ordering::Relaxed)
    }

    /// Whether it keeps a feed.
    pub fn has_feed(&self) -> bool {
        self.feed.is_some()
    }

    /// Answers a reader of the feed. `frontier` is where the replica stood just before, if it is serving.
    pub fn answer_reader(&self, call: Call, frontier: Option<Frontier>) -> Result<Reply, StoreError> {
        match (&self.feed, frontier) {
            (None, _) => Ok(Reply::Off),
            (_, None) => Ok(Reply::NotServing),
            (Some(feed), Some(frontier)) => feed.answer(&self.folder, call, frontier),
        }
    }

    /// Does one job. An error is fatal to the process (Rule 11). Damage is no error: the result tells of it.
    pub fn run(&self, job: Job) -> Result<Done, StoreError> {
        let Self { folder, parts, .. } = self;
        Ok(match job {
            Job::Append(batch) => {
                let _same_file = self.log_writes.read().unwrap();
                Done::Synced(self.log().append(batch)?)
            }
            Job::StampLog(end) => self.stamp_log(end).map(|()| Done::LogStamped)?,
            Job::Recover => Done::Recovered(self.recover()?),
            Job::Clear { keep } => Done::Cleared { present: self.clear(&keep)? },
            Job::Erase => self.erase().map(|()| Done::Erased)?,
            Job::SetAside { end } => self.set_aside(end).map(|()| Done::SetAside)?,
            Job::StorePart { id, bytes, attempt } => {
                let intact = PartId::of(&bytes) == id;
                if intact {
                    parts.write_copy(folder, id, &bytes)?;
                    attempt.map_or(Ok(()), |attempt| self.load_early(attempt, id, bytes))?;
                }
                Done::PartStored { id, intact }
            }
            Job::Install { checkpoint, configuration } => {
                let born_in = configuration.epoch;
                Done::Recovered(self.install(checkpoint, configuration, born_in)?)
            }
            Job::WritePart(part) => {
                let id = PartId::of(&part.bytes);
                parts.write(folder, id, &part.bytes)?;
                Done::PartWritten { key: part.key, id }
            }
            Job::WritePage { part, read } => {
                let (key, id) = (part.key, PartId::of(&part.bytes));
                match parts.write_page(folder, id, &part.bytes, &read)? {
                    Some(bytes) => Done::PageRests { key, id, from: read.start(), bytes },
                    None => Done::PartWritten { key, id },
                }
            }
            Job::MakeWhole(id) => {
                Done::MadeWhole { id, intact: survive(parts.make_whole(folder, &self.log(), &[id]))?.is_ok() }
            }
            Job::Publish { checkpoint, replay_from, configuration, born_in, on_every_replica } => {
                // The log may begin behind a batch that is still in flight, and that a power cut would leave unwritten.
                self.stamp_log(replay_from)?;
                self.publish(Published {
                    checkpoint,
                    replay_from,
                    configuration,
                    born_in,
                    ring: self.log().ring,
                    on_every_replica,
                })?;
                Done::Published
            }
            Job::Remove(ids) => {
                ids.into_iter().try_for_each(|id| parts.remove(folder, id))?;
                Done::Removed
            }
            Job::ReadPart { reader, id } => {
                let log = self.log.lock().unwrap().clone();
                let part = survive(parts.read(folder, log.as_deref(), id))?.ok();
                Done::PartRead { reader, id, bytes: part.map(|part| Bytes::from(part.into_bytes())) }
            }
            Job::ReadLog { reader, read } => {
                Done::LogRead { reader, entries: survive(self.log().read_entries(&read))?.ok() }
            }
            Job::WriteBacklog { read, spare_bytes } => {
                Done::BacklogWritten(BacklogFile::write(folder, &self.log(), &read, spare_bytes)?)
            }
            Job::ReadBacklog { reader, file, after } => {
                Done::LogRead { reader, entries: survive(file.read(folder, after))?.ok() }
            }
            Job::RemoveBacklog(files) => {
                files.into_iter().try_for_each(|file| file.remove(folder))?;
                Done::BacklogRemoved
            }
            Job::Probe => folder.probe().map(|()| Done::Probed)?,
            Job::MeasureSpace => Done::SpaceMeasured { free_bytes: folder.free_bytes() },
            Job::SaveEntries { read, room } => {
                Done::EntriesSaved(Saved::write(folder, &self.log(), &read, room)?)
            }
            Job::ReadSaved { reader, saved, after, max_bytes } => {
                Done::SavedRead { reader, entries: survive(saved.read(folder, after, max_bytes))?.ok() }
            }
            Job::RemoveSaved(files) => {
                files.into_iter().try_for_each(|saved| saved.remove(folder))?;
                Done::SavedRemoved
            }
            Job::ScrubLog(scrub) => {
                Done::LogScrubbed { intact: survive(self.scrub_log(&self.log(), &scrub))?.is_ok() }
            }
            Job::MendLog(scrub) => Done::LogMended { intact: survive(self.mend_log(&scrub))?.is_ok() },
            Job::AppendFeed(trails) => self.feed().append(folder, &trails).map(|()| Done::FeedAppended)?,
            Job::BeginFeedAfter(cut) => self.feed().begin_after(folder, cut).map(|()| Done::FeedAppended)?,
            Job::RepairFeed { gap, blocks } => Done::FeedRepaired(self.feed().repair(folder, gap, blocks)?),
            Job::ScrubFeed(slot) => Done::FeedScrubbed(self.feed().scrub(folder, slot)?),
            Job::ReadFeed { reader, gap } => {
                let blocks = self.feed.as_ref().map_or(Ok(None), |feed| feed.read_segment(folder, gap))?;
                Done::FeedRead { reader, blocks }
            }
            Job::ExtendFeed { blocks, through } => {
                let end = self.feed().extend(folder, &blocks, through)?;
                let newest_gap = self.feed().ranges().gaps().last();
                Done::FeedExtended { end, whole_after: newest_gap.map_or(Slot(0), |gap| gap.through) }
            }
            Job::ReadFeedAfter { reader, after } => {
                let read = self.feed.as_ref().map(|feed| feed.read_segment_after(folder, after));
                Done::FeedRead { reader, blocks: read.transpose()?.flatten() }
            }
            Job::ReadFeedOn { reader, after, offset } => {
                let read = self.feed.as_ref().map(|feed| feed.read_piece(folder, after, offset));
                Done::FeedRead { reader, blocks: read.transpose()?.flatten() }
            }
            Job::KeepForRemake { committed, through, allowance } => {
                // What is damaged cannot be kept.
                let had_room =
                    survive(self.keep_for_remake((committed, through), allowance))?.unwrap_or(true);
                Done::KeptForRemake { had_room }
            }
            Job::NoteArchived(slot) => {
                Done::ArchivedNoted { unconfirmed_bytes: self.feed().note_archived(folder, slot)? }
            }
            Job::Remake { entries, allowance } => {
                let (left, had_room) = self.feed().remake(folder, &self.terms, &entries, allowance)?;
                Done::Remade { left, had_room }
            }
            Job::ListFeed { reader, ended } => {
                let listed = self.feed.as_ref().map(|feed| feed.list(folder, &ended)).transpose()?;
                Done::FeedListed { reader, ranges: listed.unwrap_or_else(Ranges::without_space) }
            }
            Job::ScrubManifest => {
                Done::ManifestScrubbed { intact: matches!(survive(Manifest::read(folder))?, Ok(Some(_))) }
            }
        })
    }

    /// Frees what an unfinished copy has taken. It writes nothing, so it works on a full disk, and it leaves alone any folder
    /// that is not blank.
    pub fn discard_copy(&self) -> Result<(), StoreError> {
        drop(self.take_early_load());
        if let Ok(Some(Manifest { published: None, .. })) = survive(Manifest::read(&self.folder))? {
            self.folder.remove(LOG)?;
            self.parts.keep_only(&self.folder, &[])?;
        }
        Ok(())
    }

    /// Other parts wait meanwhile, so a copy goes no faster than the loader.
    fn load_early(&self, attempt: Arc<CopyAttempt>, id: PartId, bytes: Bytes) -> Result<(), StoreError> {
        let mut current = self.early_load.lock().unwrap();
        // The ledger of an earlier attempt gives its memory back first.
        let kept = current.take().filter(|it| it.is_of(&attempt));
        let early_load = current.insert(kept.map_or_else(|| EarlyLoad::begin(&self.terms, attempt), Ok)?);
        early_load.add((&self.folder, &self.parts), id, bytes)
    }

    fn take_early_load(&self) -> Option<EarlyLoad> {
        self.early_load.lock().unwrap().take()
    }

    fn log(&self) -> Arc<LogFile<D::File>> {
        self.log.lock().unwrap().clone().expect("this job needs a folder that was recovered intact")
    }

    fn scrub_log(&self, log: &LogFile<D::File>, scrub: &LogScrub) -> Result<(), ReadError> {
        // Opened by name, as recovery would: the open file would still read well after its removal.
        LogFile::open(&self.folder, log.ring)?.scrub(scrub)?;
        log.scrub_ahead(scrub, &self.log_writes)
    }

    /// A new checkpoint leaves damaged entries behind, but it keeps the file. So that is replaced if it has lost its
    /// name, its length or its label, and otherwise its free pages are restored.
    fn mend_log(&self, scrub: &LogScrub) -> Result<(), ReadError> {
        let log = self.log();
        if let Ok(named) = survive(LogFile::open(&self.folder, log.ring))? {
            log.mend_ahead(scrub.kept_from, &self.log_writes)?;
            if survive(named.scrub(scrub))?.is_ok() {
                return Ok(());
            }
            // If the open file is sound, another one has taken its name.
            log.scrub(scrub)?;
        }
        let _no_writes = self.log_writes.write().unwrap();
        *self.log.lock().unwrap() = Some(Arc::new(log.replace(&self.folder, scrub.kept_from)?));
        Ok(())
    }

    fn stamp_log(&self, end: LogPosition) -> Result<(), StoreError> {
        let _same_file = self.log_writes.read().unwrap();
        self.log().prepare_to_end_at(end)
    }

    fn feed(&self) -> &Feed<D> {
        self.feed.as_ref().expect("this job needs a folder with a feed")
    }

    fn keep_for_remake(&self, slots: (Slot, Slot), allowance: Allowance) -> Result<bool, ReadError> {
        let Some(published) = Manifest::read(&self.folder)?.and_then(|it| it.published) else {
            return Ok(true);
        };
        // The old state outlasts the log.
        match self.parts.make_whole(&self.folder, &self.log(), &published.checkpoint.parts) {
            Err(ReadError::Fatal(StoreError::Full { .. })) => return Ok(false),
            made => made?,
        }
        self.feed().keep_for_remake(&self.folder, (&published, &self.log()), slots, allowance)
    }

    fn publish(&self, published: Published) -> Result<(), StoreError> {
        assert!(published.checkpoint.is_consistent(), "a checkpoint has a file for each of its parts");
        self.folder.sync_directory(PARTS)?;
        if let Some(feed) = self.feed.as_ref().filter(|_| !Bug::FeedNotSynced.is_planted()) {
            feed.sync(&self.folder)?;
        }
        Manifest { identity: self.identity, published: Some(published) }.write(&self.folder)
    }

    fn mark_blank(&self) -> Result<(), StoreError> {
        *self.log.lock().unwrap() = None;
        Manifest { identity: self.identity, published: None }.write(&self.folder)
    }

    fn clear(&self, keep: &[PartId]) -> Result<Vec<PartId>, StoreError> {
        drop(self.take_early_load());
        // Only the log could make the newest blocks again.
        self.feed.iter().try_for_each(|feed| feed.sync(&self.folder))?;
        self.mark_blank()?;
        self.folder.remove(LOG)?;
        let mut present = Vec::new();
        self.parts.read_all(&self.folder, None, keep, |loaded| {
            for (id, part) in keep.iter().zip(loaded) {
                present.extend(survive(part)?.is_ok().then_some(id));
            }
            Ok::<_, StoreError>(())
        })?;
        self.parts.keep_only(&self.folder, &present)?;
        Ok(present)
    }

    /// A crash on the way leaves the log under one of its names, and a manifest that goes with it.
    fn set_aside(&self, end: Slot) -> Result<(), StoreError> {
        let (folder, mut manifest) = (&self.folder, Buffer::default());
        if let Ok(bytes) = survive(folder.read(MANIFEST, Access::Buffered, u64::MAX, &mut manifest))? {
            folder.replace(&format!("{MANIFEST}{GIVEN_UP}{end}"), &manifest[..bytes], Access::Buffered)?;
        }
        folder.rename_if_present(LOG, &format!("{LOG}{GIVEN_UP}{end}"))?;
        folder.sync_directory(ROOT)?;
        self.mark_blank()
    }

    /// A crash on the way leaves a blank folder.
    fn erase(&self) -> Result<(), StoreError> {
        self.clear(&[])?;
        self.parts.clear_scratch(&self.folder)?;
        for name in self.folder.list(FEED)? {
            self.folder.remove(&format!("{FEED}/{name}"))?;
        }
        // A log that outlived its manifest would look like damage, and a feed like that of the next owner.
        [FEED, ROOT].into_iter().try_for_each(|directory| self.folder.sync_directory(directory))?;
        [MANIFEST, IDENTITY].into_iter().try_for_each(|name| self.folder.remove(name))?;
        self.folder.sync_directory(ROOT)
    }

    fn install(
        &self,
        checkpoint: Arc<Checkpoint>,
        configuration: Configuration,
        born_in: Epoch,
    ) -> Result<Recovery, StoreError> {
        assert!(self.log.lock().unwrap().is_none(), "only a blank folder takes a checkpoint");
        // A new folder has no manifest yet, and a log without one would look like damage.
        self.mark_blank()?;
        let Identity { cluster, shard, replica } = self.identity;
        let member = u64::from(shard.0) << 8 | u64::from(replica.0);
        let origin = [cluster.0, member, configuration.epoch.0, checkpoint.image.applied.digest.0];
        let salt = Digest::default().then(origin.map(u64::to_le_bytes).as_flattened());
        let ring = Ring::new(self.log_bytes, salt.0 as u32);
        LogFile::create(&self.folder, ring)?;
        self.folder.sync_directory(ROOT)?;
        self.publish(Published {
            checkpoint,
            replay_from: LogPosition::default(),
            configuration,
            born_in,
            ring,
            on_every_replica: None,
        })?;
        self.recover()
    }

    fn recover(&self) -> Result<Recovery, StoreError> {
        *self.log.lock().unwrap() = None;
        let early_load = self.take_early_load();
        // The last process may have died between replacing the manifest, or a corrupt part, and making that durable.
        [PARTS, ROOT].into_iter().try_for_each(|directory| self.folder.sync_directory(directory))?;
        let published = match survive(Manifest::read(&self.folder))? {
            Ok(manifest) => manifest.and_then(|manifest| manifest.published),
            Err(reason) => return Ok(Recovery::Damaged { reason, configuration: None }),
        };
        // A blank folder keeps its parts, so that a copy that was interrupted need not start over.
        let Some(published) = published else { return self.folder.remove(LOG).map(|()| Recovery::Blank) };
        let resumed = if self.identity.replica.is_witness() {
            self.resume_stretch(&published).map(|stretch| Recovery::Stretch(Box::new(stretch)))
        } else {
            let Published { configuration, checkpoint, .. } = &published;
            let head_start = early_load.and_then(|it| it.for_recovery_of(configuration, checkpoint));
            self.resume(&published, head_start).map(|recovered| Recovery::Intact(Box::new(recovered)))
        };
        Ok(match survive(resumed)? {
            Ok(recovery) => recovery,
            Err(reason) => Recovery::Damaged {
                reason,
                configuration: Some(recovery::salvage_configuration(&self.folder, &published)),
            },
        })
    }

    fn resume_stretch(&self, published: &Published) -> Result<Stretch, ReadError> {
        let Published { checkpoint, replay_from, mut configuration, born_in, ring, on_every_replica } =
            published.clone();
        let (file, base) = (LogFile::open(&self.folder, ring)?, checkpoint.image.applied);
        let mut committed = (base, checkpoint.image.applied_epoch);
        let Replayed { log, tail, torn } = recovery::replay(
            &file,
            published,
            &self.folder,
            |batch| recovery::note_configuration(&mut configuration, batch),
            |entry| committed = (entry.point, entry.epoch),
        )?;
        file.settle(log.head(), torn)?;
        *self.log.lock().unwrap() = Some(Arc::new(file));
        let saved = Saved::list(&self.folder)?;
        Ok(Stretch {
            base,
            committed,
            tail,
            log,
            replay_from,
            configuration,
            born_in,
            saved,
            on_every_replica,
        })
    }

    fn resume(&self, published: &Published, head_start: Option<Loading>) -> Result<Recovered, ReadError> {
        let Published { checkpoint, replay_from, mut configuration, born_in, ring, .. } = published.clone();
        let file = LogFile::open(&self.folder, ring)?;
        let mut remake = Vec::new();
        if let Some(feed) = &self.feed {
            feed.begin(&self.folder, checkpoint.image.applied.slot, &configuration.ended)?;
            configuration.origin().map_or(Ok(()), |split| feed.begin_after(&self.folder, split.cut))?;
            remake = feed.resume_remake(&self.folder, &self.terms, &checkpoint.parts)?;
        }
        let loading =
            head_start.map_or_else(|| Loading::new(&self.terms, &configuration, &checkpoint), Ok)?;
        let (mut ledger, resting) = loading.finish(&self.folder, (&self.parts, Some(&file)), &checkpoint)?;
        if self.feed.is_some() {
            ledger.leave_trails();
        }
        // Rule 4: a node stops for a replay that differs, and must leave none of it in the feed.
        let is_trusted = |ledger: &ledger::Ledger| ledger.differs_at() <= self.trust_replay_through;
        let (mut fed, mut forged) = (Ok(()), None);
        let replayed = recovery::replay(
            &file,
            published,
            &self.folder,
            |batch| recovery::note_configuration(&mut configuration, batch),
            |entry| {
                forged = forged.or(ledger.lacks_buckets_of(&entry).then_some(entry.point.slot));
                if forged.is_some() {
                    return;
                }
                ledger.apply(&entry, |_, _| {});
                let commands = entry.frames().flat_map(|(_, commands)| Requests::new(commands)).count();
                self.replayed_commands.fetch_add(commands as u64, Ordering::Relaxed);
                if ledger.trail_bytes() > REPLAYED_TRAIL_BYTES {
                    let trails = ledger.take_trails_through(ledger.recorded_through(), usize::MAX);
                    if fed.is_ok() && is_trusted(&ledger) {
                        fed = self.feed().append(&self.folder, &trails);
                    }
                }
            },
        );
        fed?;
        if let Some(slot) = forged {
            return Err(ReadError::Damage(format!(
                "slot {slot} of the log claims accounts of another shard"
            )));
        }
        let Replayed { mut log, tail, torn } = replayed?;
        log.rest_from(resting.iter().map(|(position, _)| *position).min());
        if let Some(feed) = self.feed.as_ref().filter(|_| is_trusted(&ledger)) {
            feed.append(&self.folder, &ledger.take_trails_through(ledger.recorded_through(), usize::MAX))?;
        }
        file.settle(log.head(), torn)?;
        self.parts.keep_only(&self.folder, &checkpoint.parts)?;
        *self.log.lock().unwrap() = Some(Arc::new(file));
        Ok(Recovered { ledger, tail, log, checkpoint, replay_from, configuration, born_in, remake, resting })
    }
}
