//! Packing closed volumes, and removing what no kept moment needs.

use std::collections::BTreeSet;
use std::error::Error;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rayon::prelude::*;
use types::{Slot, UnixTime};
use volumes::catalog::Catalog;
use volumes::names::{Base, Id, Name, Segment, Span};
use volumes::tail::{marker, segment};

use super::{Run, Trouble};
use crate::backup::continuous::reader::Reader;
use crate::backup::continuous::records::BaseRecord;
use crate::backup::{BackupError, Place};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS_AT_THE_ARCHIVE: Duration = Duration::from_secs(5);
/// Segments under this size take longer to ask for than to send. A quiet shard has millions of them after a week.
const SMALL_BYTES: u64 = 64 << 10;
const PACK_BYTES: u64 = 1 << 20;

pub(super) fn keep_up(run: &Run) -> Result<(), BackupError> {
    let (mut trouble, mut next_look) = (Trouble::default(), Instant::now());
    let wall_clock = || UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
    let (mut unread_archive, began, began_at) = (Trouble::default(), Instant::now(), wall_clock());
    while !run.is_over() {
        if next_look <= Instant::now() {
            next_look = Instant::now() + BETWEEN_LOOKS_AT_THE_ARCHIVE;
            // An archive that is out of reach is likely to be falling behind, so the end that was last seen stands.
            match end_of_archive(run) {
                Ok(end) => *run.archived.lock().unwrap() = end,
                Err(why) => unread_archive
                    .warn(&format_args!("cannot see how much of the log the archive may need: {why}")),
            }
        }
        // A leap of its own clock counts only from the next start.
        match round(run, wall_clock().min(began_at + began.elapsed())) {
            Err(error @ BackupError::Place(_)) => trouble.warn(&error),
            done => done?,
        }
        thread::sleep(BETWEEN_ROUNDS);
    }
    Ok(())
}

fn end_of_archive(run: &Run) -> Result<Option<Slot>, Box<dyn Error>> {
    let Some(name) = &run.cluster.archive else { return Ok(None) };
    let end = archive::end_of(&Place::at(name)?, run.cluster.id)?;
    if end.is_none() && run.archived.lock().unwrap().is_some() {
        return Err(format!("{name} no longer has this cluster's archive").into());
    }
    Ok(end)
}

fn round(run: &Run, now: UnixTime) -> Result<(), BackupError> {
    run.expect_no_successor()?;
    // All is decided on one view of the catalog. So a base is never expired while its attempt is still to be swept.
    let mut reader = run.reader();
    for volume in reader.catalog.closed().into_iter().filter(|it| !reader.catalog.summaries.contains_key(it))
    {
        close(run, &reader, volume)?;
    }
    for id in reader.catalog.ended_attempts() {
        if !reader.catalog.bases.contains_key(&id) {
            remove_all(run, run.place.list(&id.parts_folder())?)?;
        }
        run.remove(Name::Attempt(id))?;
    }
    let survey = reader.survey();
    let Some(horizon) = survey.horizon(run.retention.0, run.cluster.settings.slot(), now) else {
        return Ok(());
    };
    // A restore fills the archive from the log, so that must reach back to where the archive ends.
    let archived = run.archived.lock().unwrap().unwrap_or(Slot::NEVER);
    let expired = survey.expired(&reader.catalog, horizon.min(archived.next()));
    for base in expired.bases {
        remove_all(run, own_files(run, &reader.catalog, base)?)?;
        run.remove(Name::Base(base))?;
        reader.catalog.remove(Name::Base(base));
    }
    for volume in expired.volumes {
        let summary = run.catalog.lock().unwrap().summaries.get(&volume).copied();
        summary.map_or(Ok(()), |span| run.remove(Name::Summary(volume, span)))?;
        remove_all(run, run.place.list(&volume.log_folder())?)?;
        run.remove(Name::Volume(reader.catalog.volumes[&volume]))?;
    }
    Ok(())
}

/// Packs a volume's small segments, and sums it up. One with a hole gets no summary, so that every reader lists it.
fn close(run: &Run, reader: &Reader, volume: Id) -> Result<(), BackupError> {
    if reader.catalog.spans(volume).len() != 1 {
        return Ok(());
    }
    for pack in packs(&reader.catalog.segments(volume)) {
        let entries = match reader.read(pack.iter().copied()).collect::<Result<Vec<_>, _>>() {
            Ok(entries) => entries.concat(),
            Err(error) => {
                let Some(name) = error.file().and_then(Name::parse) else { return Err(error) };
                tracing::warn!("the backup has a gap, until a new base is copied: {error}");
                return run.remove(name);
            }
        };
        let span = pack.iter().map(|it| it.span).reduce(Span::join).expect("a pack has segments");
        let (name, bytes) = segment(volume, span, &entries);
        run.add(name, &bytes)?;
    }
    let catalog = run.catalog.lock().unwrap().clone();
    let packed = &catalog.listed[&volume] - &BTreeSet::from_iter(catalog.segments(volume));
    packed.into_par_iter().try_for_each(|segment| run.remove(Name::Segment(segment)))?;
    if let [span] = catalog.spans(volume)[..] {
        run.add(Name::Summary(volume, span), &marker())?;
        run.catalog.lock().unwrap().listed.remove(&volume);
    }
    Ok(())
}

/// The rows of small segments that should each become one.
fn packs(segments: &[Segment]) -> impl Iterator<Item = &[Segment]> {
    let mut bytes = 0;
    let rows = segments.chunk_by(move |one, next| {
        let is_small = one.span.bytes.max(next.span.bytes) < SMALL_BYTES;
        let goes_on = is_small && bytes + one.span.bytes < PACK_BYTES;
        bytes = if goes_on { bytes + one.span.bytes } else { 0 };
        goes_on
    });
    rows.filter(|row| row.len() > 1)
}

/// The parts that only `base` has. If some list cannot be read, none is known to be one.
fn own_files(run: &Run, catalog: &Catalog, base: Base) -> Result<BTreeSet<String>, BackupError> {
    let files = |base| Ok(BTreeSet::from_iter(BaseRecord::read_from(&run.place, base)?.files()));
    let own = files(base).and_then(|all| {
        catalog.neighbours_of(base).into_iter().try_fold(all, |own, other| Ok(&own - &files(other)?))
    });
    own.or_else(|error| match error {
        BackupError::BadFile(..) => {
            tracing::warn!("the parts of base {} are left behind: {error}", base.id);
            Ok(BTreeSet::new())
        }
        other => Err(other),
    })
}

/// Their folders go too, once they are empty. Nothing more is written to any of those.
fn remove_all(run: &Run, names: impl IntoIterator<Item = String>) -> Result<(), BackupError> {
    let names = Vec::from_iter(names);
    names.par_iter().try_for_each(|name| run.place.remove(name))?;
    let folders = BTreeSet::from_iter(names.iter().filter_map(|name| Some(name.rsplit_once('/')?.0)));
    Ok(folders.into_iter().try_for_each(|folder| run.place.remove_empty_folder(folder))?)
}
