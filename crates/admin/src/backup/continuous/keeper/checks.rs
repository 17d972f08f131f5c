//! Comparing the place with the catalog, so that damage is known before a restore meets it.
//!
//! A *look* lists the files of the latest moment. A *scrub* reads every kept file. What fails either is marked as damaged, and is tried again
//! at later looks. A file whose name says all is written again at once. The other threads then fetch what the cluster still has.
//!
//! This runs on the thread that removes files, so none goes while it is checked.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use types::{Slot, UnixTime};
use volumes::catalog::Catalog;
use volumes::names::{Base, INDEX, Id, Name, Segment};
use volumes::survey::Survey;
use volumes::tail::marker;

use super::{Findings, Keeper, unless_damaged};
use crate::backup::BackupError;
use crate::backup::continuous::reader::names_in;
use crate::backup::continuous::records::{BaseRecord, Header};
use crate::backup::files::read_checked;

/// A look reads damaged segments and bases again, until so many have failed.
const SECOND_CHANCES: usize = 8;

/// Where the checks have got to.
#[derive(Default)]
pub struct Checks {
    /// The bases and volumes that this scrub has yet to read, newest last.
    unread: Vec<Id>,
    last_second_chance: Option<Name>,
    /// How many moments damage had cost at the last look.
    lost: u64,
}

impl Checks {
    /// Looks for the files that every moment needs, and for those of the latest. The wall clock says `now`.
    pub fn look(&mut self, keeper: &Keeper, now: UnixTime) -> Result<(), BackupError> {
        keeper.mend_header()?;
        keeper.mend_index()?;
        while let Some(volume) = { keeper.suspects.lock().unwrap().pop_first() } {
            keeper.read_volume(volume)?;
        }
        self.give_second_chances(keeper)?;
        // Damage changes the way to the latest moment, or which that is.
        let mut seen = BTreeSet::new();
        loop {
            let (survey, catalog) = (keeper.survey(), keeper.catalog().clone());
            let latest = survey.latest_by(Slot::NEVER).unwrap_or_default();
            let routes = survey.shards().filter_map(|(shard, _)| survey.route(shard, latest, Slot::NEVER));
            let needed = routes.flat_map(|it| it.legs.into_iter().map(|leg| leg.volume).chain([it.base.id]));
            let unseen = needed.chain(catalog.listed.keys().copied()).filter(|&id| seen.insert(id));
            let (bases, volumes): (Vec<_>, Vec<_>) = unseen.partition(|id| catalog.bases.contains_key(id));
            if bases.is_empty() && volumes.is_empty() {
                break;
            }
            keeper.list_volumes(&volumes)?;
            bases.iter().try_for_each(|id| keeper.list_base(catalog.bases[id]))?;
        }
        self.note_loss(keeper, now);
        Ok(())
    }

    fn give_second_chances(&mut self, keeper: &Keeper) -> Result<(), BackupError> {
        let (after, mut failures) = (self.last_second_chance.take().map_or(Unbounded, Excluded), 0);
        let names = Vec::from_iter(keeper.catalog().damaged.range((after, Unbounded)).copied());
        for name in names {
            let is_sound = match name {
                Name::Base(base) => keeper.read_base(base)?,
                Name::Segment(segment) => keeper.read_segments(&[segment])?,
                _ => true,
            };
            failures += usize::from(!is_sound);
            if failures == SECOND_CHANCES {
                self.last_second_chance = Some(name);
                break;
            }
        }
        Ok(())
    }

    fn note_loss(&mut self, keeper: &Keeper, now: UnixTime) {
        let count = |catalog: &Catalog| {
            let moments = Survey::of(catalog, keeper.header.first_shards).moments();
            moments.iter().map(|it| it.end().0 - it.start().0 + 1).sum::<u64>()
        };
        let catalog = keeper.catalog().clone();
        let named = catalog.as_named();
        let lost = count(&named).saturating_sub(count(&catalog));
        let mut findings = keeper.findings.lock().unwrap();
        let before = findings.unwrap_or_default().loss.filter(|_| lost > 0);
        *findings = Some(Findings { loss: if lost > self.lost { Some(now) } else { before } });
        self.lost = lost;
    }

    pub fn is_scrubbing(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn begin_scrub(&mut self, keeper: &Keeper) {
        let catalog = keeper.catalog();
        self.unread = Vec::from_iter(catalog.bases.keys().chain(catalog.volumes.keys()).copied());
        self.unread.sort_unstable();
    }

    /// Reads the scrub's next base or volume.
    pub fn scrub(&mut self, keeper: &Keeper) -> Result<(), BackupError> {
        let Some(id) = self.unread.pop() else { return Ok(()) };
        let base = keeper.catalog().bases.get(&id).copied();
        base.map_or_else(|| keeper.read_volume(id), |base| keeper.read_base(base).map(drop))
    }
}

impl Keeper {
    fn mend_header(&self) -> Result<(), BackupError> {
        match unless_damaged(Header::read_from(&self.place))? {
            Ok(Some(header)) if header == self.header => Ok(()),
            Ok(Some(other)) => Err(BackupError::OtherCluster(self.place.to_string(), other.cluster)),
            Ok(None) | Err(_) => {
                tracing::warn!("writing the backup's header again, as it is missing or damaged");
                self.header.write_again(&self.place)
            }
        }
    }

    fn mend_index(&self) -> Result<(), BackupError> {
        let catalog = self.catalog().clone();
        let found = BTreeSet::from_iter(names_in(&self.place, INDEX)?);
        for name in catalog.bases.values().copied().map(Name::Base).filter(|it| !found.contains(it)) {
            self.judge(name, Err(BackupError::missing(&name.to_string())))?;
        }
        catalog.markers().filter(|it| !found.contains(it)).try_for_each(|name| {
            tracing::warn!("writing {name} again, as it is missing");
            self.write(&name.to_string(), &marker())
        })
    }

    /// Notes what came of a `check` of a base or a segment, and says whether that is sound.
    pub(super) fn judge(&self, name: Name, check: Result<(), BackupError>) -> Result<bool, BackupError> {
        let check = unless_damaged(check)?;
        match &check {
            Ok(()) if self.catalog().damaged.remove(&name) => tracing::info!("{name} can be read again"),
            Err(damage) if self.catalog().damaged.insert(name) => {
                tracing::warn!("the backup is damaged: {}", damage.of_file());
            }
            _ => {}
        }
        Ok(check.is_ok())
    }

    /// Marks a base if one of its files is missing.
    fn list_base(&self, base: Base) -> Result<(), BackupError> {
        let check = BaseRecord::read_from(&self.place, base).and_then(|record| {
            let mut found = BTreeSet::new();
            for owner in BTreeSet::from_iter(&record.owners) {
                found.extend(self.place.list_twice(&owner.parts_folder())?);
            }
            record.files().find(|it| !found.contains(it)).map_or(Ok(()), |it| Err(BackupError::missing(&it)))
        });
        check.or_else(|error| self.judge(Name::Base(base), Err(error)).map(drop))
    }

    /// Reads all of a base, and says whether it is sound.
    pub(super) fn read_base(&self, base: Base) -> Result<bool, BackupError> {
        let check = BaseRecord::read_from(&self.place, base).and_then(|record| {
            let files = record.files().zip(record.checkpoint.parts.iter().copied()).collect();
            read_checked(&self.place, files).try_for_each(|part| part.map(drop))
        });
        self.judge(Name::Base(base), check)
    }

    /// Notes which segments of `volumes` are missing, and returns those that are to be read.
    fn list_volumes(&self, volumes: &[Id]) -> Result<Vec<Segment>, BackupError> {
        let mut found = self.reader();
        let known = std::mem::take(&mut found.catalog.listed);
        let volumes =
            Vec::from_iter(volumes.iter().copied().filter(|it| found.catalog.volumes.contains_key(it)));
        found.list(volumes.iter().copied())?;
        for &volume in &volumes {
            let (listing, spans) = (&found.catalog.listed[&volume], found.catalog.spans(volume));
            if let Some(summary) = found.catalog.summaries.get(&volume) {
                // A summary stands for the segments for as long as they bear it out.
                if matches!(spans[..], [span] if span.after == summary.after && span.last >= summary.last) {
                    self.catalog().listed.remove(&volume);
                } else if self.catalog().listed.insert(volume, listing.clone()).is_none() {
                    tracing::warn!("the backup is damaged: {} is not whole", volume.log_folder());
                }
                continue;
            }
            // An earlier run may have added or packed some since this one began.
            if volume.run < self.run {
                self.catalog().listed.entry(volume).or_default().extend(listing);
            }
            let is_covered = |it: &Segment| {
                spans.iter().any(|span| span.after <= it.span.after && it.span.last <= span.last)
            };
            for &segment in known.get(&volume).into_iter().flat_map(|known| known.difference(listing)) {
                let name = Name::Segment(segment);
                match is_covered(&segment) {
                    true => self.catalog().remove(name),
                    false => _ = self.judge(name, Err(BackupError::missing(&name.to_string())))?,
                }
            }
        }
        // Of a volume without a summary, the listing may have segments that are still being written.
        let has_summary = |volume| found.catalog.summaries.contains_key(volume);
        let of =
            |it| if has_summary(it) { found.catalog.segments(*it) } else { self.catalog().segments(*it) };
        Ok(volumes.iter().flat_map(of).collect())
    }

    fn read_volume(&self, volume: Id) -> Result<(), BackupError> {
        if !self.read_segments(&self.list_volumes(&[volume])?)? {
            // Its summary no longer stands.
            self.list_volumes(&[volume])?;
        }
        Ok(())
    }

    /// Says whether all are sound.
    pub(super) fn read_segments(&self, segments: &[Segment]) -> Result<bool, BackupError> {
        let files = segments.iter().map(|&it| (Name::Segment(it).to_string(), it.contents)).collect();
        read_checked(&self.place, files).zip(segments).try_fold(true, |are_sound, (read, &segment)| {
            Ok(self.judge(Name::Segment(segment), read.map(drop))? && are_sound)
        })
    }
}
