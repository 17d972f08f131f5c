//! One moment of a continuous backup, made to look like an ordinary backup.
//!
//! Which base a shard is rebuilt from makes no difference to the result. So a damaged base is passed over for an older one, and machines
//! that restore one slot at different times still make one cluster.

use std::sync::Mutex;

use ledger::Calendar;
use rayon::prelude::*;
use serde::Serialize;
use storage::PartId;
use types::{Decided, Digest, Entry, Malformed, Settings, ShardId, ShardMap, Slot, UnixTime};
use volumes::entries::{decode_segment, encode_segment, wall_time};
use volumes::names::{Base, Name, Segment};
use volumes::survey::Route;

use super::reader::Reader;
use super::records::{BaseRecord, Header, Progress};
use super::times;
use crate::backup::files::{Shelf, Whereabouts, Writer};
use crate::backup::{BackupError, Manifest, Place, ShardFiles, Summary};

/// Which moment of a backup is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    /// The latest that it has got to.
    Latest,
    /// The end of this slot.
    Slot(Slot),
    /// The last before the cluster's wall clocks passed this time.
    Time(UnixTime),
}

/// Moments that can be restored, with no gap between them.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Kept {
    /// The first of them.
    pub first: Slot,
    /// The last.
    pub last: Slot,
    /// About what the wall clocks said in those two, unless a file is damaged.
    #[serde(skip)]
    pub times: [Option<UnixTime>; 2],
}

#[derive(Debug)]
pub struct Moment {
    header: Header,
    slot: Slot,
    /// Where the cluster's archive was last seen to end.
    archived: Option<Slot>,
    reader: Mutex<Reader>,
}

/// One shard's part of a moment.
pub struct Plan {
    pub files: ShardFiles,
    pub shelf: Shelf,
    /// What the wall clocks said in its first entry from the moment on.
    time: UnixTime,
    settings: Settings,
    has_archive: bool,
}

impl Plan {
    /// Returns the ledger time at the end of its log, unless its slots tell that.
    fn copy(&self, mut writer: Writer) -> Result<Option<UnixTime>, BackupError> {
        let ShardFiles { checkpoint, segments, .. } = &self.files;
        self.shelf.read_all(&checkpoint.parts).try_for_each(|file| writer.write(file?).map(drop))?;
        let mut calendar = checkpoint.image.calendar();
        for file in self.shelf.read_all(segments) {
            let file = file?;
            let entries =
                decode_segment(&file).map_err(|Malformed(what)| BackupError::Damaged(what.into()))?;
            calendar = entries.iter().fold(calendar, Calendar::after);
            writer.write(file)?;
        }
        writer.finish(&self.files.ids().collect())?;
        Ok(calendar.map(|it| it.time).filter(|&time| time > UnixTime(0)))
    }
}

impl Moment {
    /// `None` if `place` is no continuous backup.
    pub fn find(place: &Place, when: When) -> Result<Option<Self>, BackupError> {
        let Some(header) = Header::read_from(place)? else { return Ok(None) };
        // In this order, the listing has all that the follower has claimed.
        let progress = Progress::read_unless_damaged(place)?;
        let mut reader = Reader::open(place.clone(), header.first_shards)?;
        let latest = reader.survey().latest_by(Slot::NEVER).max(progress.map(|it| it.slot));
        let latest = latest.ok_or_else(|| BackupError::NoMoment(place.to_string()))?;
        let slot = match when {
            When::Latest => latest,
            When::Slot(slot) => slot.min(Slot::NEVER),
            When::Time(time) => times::slot_at(&mut reader, time)?,
        };
        if slot > latest || slot == Slot(0) {
            return Err(reader.refusal(slot, "it does not reach so far"));
        }
        let archived = progress.and_then(|it| it.archived);
        Ok(Some(Self { header, slot, archived, reader: Mutex::new(reader) }))
    }

    /// Its manifest, and a summary that is the same whichever bases that has.
    pub fn describe(&self) -> Result<(Manifest, Summary), BackupError> {
        let manifest = self.manifest(Slot::NEVER, |_, _| Ok(()))?;
        let ends = manifest.shards.iter().map(|files| files.end.digest.0);
        let words = Vec::from_iter(
            [self.header.cluster.0, self.slot.0].into_iter().chain(ends).map(u64::to_le_bytes),
        );
        let summary = Summary { digest: Digest::default().then(words.as_flattened()), ..manifest.summary() };
        Ok((manifest, summary))
    }

    /// Copies it into an empty place, as an ordinary backup. That reaches back to where the archive ends, so it can fill that too.
    pub fn cut(&self, to: &Place) -> Result<Manifest, BackupError> {
        if !to.is_empty()? {
            return Err(BackupError::NotEmpty(to.to_string()));
        }
        to.claim()?;
        let times = Mutex::new(Vec::new());
        let mut manifest = self.manifest(self.archived.unwrap_or(Slot::NEVER), |shard, plan| {
            tracing::info!("copying shard {}", shard.0);
            plan.copy(Writer::new(to.clone(), shard)).map(|time| times.lock().unwrap().push(time))
        })?;
        // A restore begins at an ordinary backup's time, so that must be ledger time. The wall clocks may have leapt.
        let times = times.into_inner().unwrap().into_iter();
        manifest.time = times.map(|it| it.unwrap_or(manifest.time)).max().expect("a cluster has a shard");
        manifest.write_to(to).map(|()| manifest)
    }

    pub fn kept(&self) -> Vec<Kept> {
        let mut reader = self.reader.lock().unwrap().clone();
        let ranges = reader.survey().moments();
        let mut time_of = |slot| reader.with_plan(ShardId(0), slot, Slot::NEVER, |plan| Ok(plan.time)).ok();
        let ends = ranges.into_iter().map(|range| range.into_inner());
        ends.map(|(first, last)| Kept { first, last, times: [first, last].map(&mut time_of) }).collect()
    }

    fn manifest(
        &self,
        base_by: Slot,
        prepare: impl Fn(ShardId, &Plan) -> Result<(), BackupError> + Sync,
    ) -> Result<Manifest, BackupError> {
        let (Header { cluster, hash_key, first_shards }, slot) = (self.header, self.slot);
        let splits = self.reader.lock().unwrap().survey().splits;
        let map = ShardMap::new(hash_key, first_shards).with(splits).at(slot);
        let plan =
            |&shard: &ShardId| self.with_plan(shard, base_by, |plan| prepare(shard, &plan).map(|()| plan));
        let plans: Vec<_> = Vec::from_iter(map.shard_ids().iter()).par_iter().map(plan).collect();
        // Of several refusals, the one that goes back furthest tells what is possible.
        let (plans, refusals): (Vec<_>, Vec<_>) = plans.into_iter().partition(Result::is_ok);
        if let Some(refusal) = refusals.into_iter().filter_map(Result::err).min_by_key(BackupError::possible)
        {
            return Err(refusal);
        }
        let plans = Vec::from_iter(plans.into_iter().flatten());
        let newest = plans.iter().max_by_key(|plan| plan.files.checkpoint.image.applied.slot);
        let manifest = Manifest {
            cluster,
            settings: newest.expect("a cluster has a shard").settings,
            slot,
            time: plans.iter().map(|plan| plan.time).min().expect("a cluster has a shard"),
            splits: map.splits().to_vec(),
            hash_key,
            has_archive: self.archived.is_some() || plans.iter().any(|plan| plan.has_archive),
            shards: plans.into_iter().map(|plan| plan.files).collect(),
        };
        // A manifest that is made of forged files gets the checks of one that is forged itself.
        Manifest::decode(&manifest.encode())
    }

    /// Does `work` on the files of `shard`, with a base that is not after `base_by` if there is one.
    pub fn with_plan<T>(
        &self,
        shard: ShardId,
        base_by: Slot,
        work: impl FnMut(Plan) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        let mut reader = self.reader.lock().unwrap().clone();
        reader.with_plan(shard, self.slot, base_by, work)
    }
}

impl Reader {
    /// After a file that is missing or damaged, it begins again without that, for as long as there is a way.
    pub(super) fn with_plan<T>(
        &mut self,
        shard: ShardId,
        slot: Slot,
        base_by: Slot,
        mut work: impl FnMut(Plan) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        let mut cause = format!("it lacks the log or a base of shard {}", shard.0);
        loop {
            let survey = self.survey();
            let route = survey.route(shard, slot, base_by).or_else(|| survey.route(shard, slot, Slot::NEVER));
            let route = route.ok_or_else(|| self.refusal(slot, &cause))?;
            if self.list(route.legs.iter().map(|leg| leg.volume))? {
                continue;
            }
            let (name, what) = match self.plan(shard, slot, &route).and_then(&mut work) {
                Err(BackupError::BadFile(name, what)) => (name, what),
                done => return done,
            };
            cause = format!("{name} {what}");
            match Name::parse(&name) {
                Some(Name::Segment(segment)) => self.do_without(segment)?,
                _ => {
                    tracing::warn!("looking for another base of shard {}, as {cause}", shard.0);
                    self.catalog.remove(Name::Base(route.base));
                }
            }
        }
    }

    fn plan(&self, shard: ShardId, slot: Slot, route: &Route) -> Result<Plan, BackupError> {
        let record = BaseRecord::read_from(&self.place, route.base)?;
        let mut shelf = Shelf::new(self.place.clone(), shard);
        shelf
            .elsewhere
            .extend(record.checkpoint.parts.iter().copied().zip(record.files().map(Whereabouts::File)));
        let (mut segments, mut end, mut later) = (Vec::new(), record.checkpoint.image.applied, Vec::new());
        let pieces = Vec::from_iter(self.catalog.pieces(route, slot));
        // The last one that ends before the moment may have the shard's last entry.
        let before_last =
            pieces.iter().take_while(|(segment, _)| segment.span.last < slot).count().saturating_sub(1);
        for (index, (segment @ Segment { span, contents, .. }, leg)) in pieces.into_iter().enumerate() {
            if index < before_last && leg.after <= span.after && span.last <= leg.through {
                shelf.elsewhere.insert(contents, Whereabouts::File(Name::Segment(segment).to_string()));
                segments.push(contents);
                continue;
            }
            let mut entries = self.entries(segment, leg.after, leg.through)?;
            later.extend(entries.iter().filter(|entry| entry.point.slot >= slot).cloned());
            entries.retain(|entry| entry.point.slot <= slot);
            if let Some(last) = entries.last() {
                let (file, last) = (encode_segment(&entries), last.point);
                segments.push(PartId::of(&file));
                shelf.elsewhere.insert(PartId::of(&file), Whereabouts::Memory(file));
                end = last;
            }
        }
        let (time, last_records) = proof_of(route.base, slot, end, &later)?;
        // The entry that shows the log to be whole also names every split of the shard so far.
        let mut splits = later[0].scope().into_iter().flat_map(|scope| scope.splits);
        if let Some(split) = splits.find(|it| it.cut < slot && !self.catalog.splits.contains(it)) {
            return Err(BackupError::Damaged(format!("{} is missing", Name::Split(split))));
        }
        let BaseRecord { checkpoint, settings, has_archive, .. } = record;
        let files = ShardFiles { checkpoint, segments, end, witness: None, last_records };
        Ok(Plan { files, shelf, time, settings, has_archive })
    }

    /// Says that `slot` cannot be restored, and what can.
    pub(super) fn refusal(&self, slot: Slot, cause: &str) -> BackupError {
        let survey = self.survey();
        let possible = survey.latest_by(Slot(slot.0.saturating_sub(1)));
        let earlier = possible.map_or("no earlier moment can be restored".into(), |it| {
            let time = survey.time_at_end(it).map(|time| format!(", about {}", archive::format_time(time)));
            format!("a restore is possible up to slot {it}{}, with --at-slot {it}", time.unwrap_or_default())
        });
        let next = survey.moments().into_iter().map(|range| *range.start()).find(|&first| first > slot);
        let later = next.map(|first| format!("; the next moment that it has is slot {first}"));
        BackupError::Unrestorable {
            why: format!("{cause}; {earlier}{}", later.unwrap_or_default()),
            possible,
        }
    }
}

/// The `later` entries, from `slot` on, show that nothing comes between `end` and that slot. Gives the time of the first, and their records
/// of the results up to there.
fn proof_of(
    base: Base,
    slot: Slot,
    mut end: types::Point,
    later: &[Entry],
) -> Result<(UnixTime, Vec<u8>), BackupError> {
    let beyond = || later.iter().filter(|entry| entry.point.slot > slot);
    let is_one_history = beyond().all(|entry| entry.follows(std::mem::replace(&mut end, entry.point)));
    let first = later.first().filter(|_| is_one_history);
    let first =
        first.ok_or_else(|| BackupError::Damaged(format!("the log of base {} has a gap", base.id)))?;
    Ok((wall_time(first), Decided::encode(beyond().flat_map(Entry::recorded).filter(|it| it.slot <= slot))))
}
