//! Reading a continuous backup, whose follower may be packing or expiring its files meanwhile, and some of which may be damaged.

use bytes::Bytes;
use rayon::prelude::*;
use types::{Entry, ShardId, Slot};
use volumes::catalog::Catalog;
use volumes::entries::decode_segment;
use volumes::names::{INDEX, Id, Name, Segment};
use volumes::survey::{Leg, Survey};

use crate::backup::files::read_checked;
use crate::backup::{BackupError, Place};

#[derive(Clone, Debug)]
pub struct Reader {
    pub place: Place,
    pub catalog: Catalog,
    first_shards: u16,
}

impl Reader {
    /// Lists the index, and the volumes that have no summary.
    pub fn open(place: Place, first_shards: u16) -> Result<Self, BackupError> {
        let mut reader = Self::knowing(place, first_shards, Catalog::default());
        names_in(&reader.place, INDEX)?.for_each(|name| reader.catalog.add(name));
        reader.list(Vec::from_iter(reader.catalog.unsummarized()))?;
        // A split is written before the segments that follow it, which may have come since the index was listed.
        let splits = names_in(&reader.place, INDEX)?.filter(|name| matches!(name, Name::Split(_)));
        splits.for_each(|name| reader.catalog.add(name));
        Ok(reader)
    }

    pub fn knowing(place: Place, first_shards: u16, catalog: Catalog) -> Self {
        Self { place, catalog, first_shards }
    }

    pub fn survey(&self) -> Survey {
        Survey::of(&self.catalog, self.first_shards)
    }

    /// Lists those of `volumes` that it has not listed yet, and says whether there were any.
    pub fn list(&mut self, volumes: impl IntoIterator<Item = Id>) -> Result<bool, BackupError> {
        let unlisted = Vec::from_iter(volumes.into_iter().filter(|it| !self.catalog.listed.contains_key(it)));
        let segments_of = |&volume: &Id| {
            let segments = names_in(&self.place, &volume.log_folder())?.filter_map(|name| match name {
                Name::Segment(segment) => Some(segment),
                _ => None,
            });
            Ok((volume, segments.collect()))
        };
        let found: Vec<_> = unlisted.par_iter().map(segments_of).collect::<Result<_, BackupError>>()?;
        self.catalog.listed.extend(found);
        Ok(!unlisted.is_empty())
    }

    /// Goes on as if a segment did not exist. Its volume is listed again, as it may have been packed into another.
    pub fn do_without(&mut self, segment: Segment) -> Result<(), BackupError> {
        self.catalog.damaged.insert(Name::Segment(segment));
        self.catalog.listed.remove(&segment.volume);
        self.list([segment.volume]).map(drop)
    }

    /// The entries of a segment that lie `after` one slot, and up to another.
    pub fn entries(&self, segment: Segment, after: Slot, through: Slot) -> Result<Vec<Entry>, BackupError> {
        let mut entries = self.read([segment]).next().expect("it reads what it is asked for")?;
        entries.retain(|entry| after < entry.point.slot && entry.point.slot <= through);
        Ok(entries)
    }

    /// The first entry of `volume` after `slot`.
    pub fn entry_after(&mut self, volume: Id, slot: Slot) -> Result<Option<Entry>, BackupError> {
        self.list([volume])?;
        let segment = self.catalog.segments_of(Leg { volume, after: slot, through: Slot::NEVER }).next();
        Ok(segment.map(|it| self.entries(it, slot, Slot::NEVER)).transpose()?.into_iter().flatten().next())
    }

    /// The volume that a follower of `shard` goes on from, and the last entries, back to those whose results have their records.
    pub fn last_entries(&mut self, shard: ShardId) -> Result<Option<(Id, Vec<Entry>)>, BackupError> {
        'again: loop {
            let (legs, mut entries, mut whole) = (self.survey().log_to_resume(shard), Vec::new(), None);
            'legs: for &leg in &legs {
                if self.list([leg.volume])? {
                    continue 'again;
                }
                for segment in self.catalog.segments_of(leg).rev() {
                    entries.splice(..0, self.entries(segment, leg.after, leg.through)?);
                    // A segment that the log leaves midway says nothing of the records up to there.
                    whole = whole.or((segment.span.last <= leg.through).then_some(segment.span.whole));
                    if Some(segment.span.after) <= whole {
                        break 'legs;
                    }
                }
            }
            return Ok(legs.first().filter(|_| !entries.is_empty()).map(|leg| (leg.volume, entries)));
        }
    }

    /// The entries of each segment. Several files are on their way at once.
    pub fn read(
        &self,
        segments: impl IntoIterator<Item = Segment>,
    ) -> impl Iterator<Item = Result<Vec<Entry>, BackupError>> {
        let segments = Vec::from_iter(segments);
        let files = segments.iter().map(|&it| (Name::Segment(it).to_string(), it.contents)).collect();
        read_checked(&self.place, files).zip(segments).map(|(file, segment)| decode(segment, &file?))
    }
}

fn decode(segment: Segment, file: &Bytes) -> Result<Vec<Entry>, BackupError> {
    let ends_as_named = |it: &Vec<Entry>| it.last().is_some_and(|last| last.point.slot == segment.span.last);
    let entries = decode_segment(file).ok().filter(ends_as_named);
    entries.ok_or_else(|| BackupError::altered(&Name::Segment(segment).to_string()))
}

/// One listing may miss both a file that is removed and the one that has just replaced it.
pub fn names_in(place: &Place, folder: &str) -> Result<impl Iterator<Item = Name> + use<>, BackupError> {
    Ok(place.list_twice(folder)?.into_iter().filter_map(|name| Name::parse(&name)))
}
