//! Copying a shard's checkpoint whenever its log needs a base.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use config::Size;
use storage::{Checkpoint, PartId};
use types::{Point, ShardId, Slot};
use volumes::names::{Base, Id, Name};
use volumes::survey::Need;
use volumes::tail::marker;

use super::source::Source;
use super::{BETWEEN_LOOKS, Pace, Run, Trouble};
use crate::backup::BackupError;
use crate::backup::continuous::records::BaseRecord;
use crate::backup::files::Writer;
use crate::backup::take::{Countdown, parts_in_order};

/// While a base is due, the replicas are asked so often whether they have a newer checkpoint.
const BETWEEN_CHECKPOINTS: Duration = Duration::from_secs(2);

pub(super) fn keep_copying(run: &Run, shard: ShardId) -> Result<(), BackupError> {
    let mut source = Source::of(run, shard, run.bytes_per_s);
    while !run.is_over() {
        let survey = run.survey.lock().unwrap().clone();
        let need = survey.need_for_base(shard);
        if let Some(need) = need {
            run.insist(|| copy(run, &mut source, need))?;
            run.survey_afresh();
        }
        thread::sleep(if need.is_some_and(|it| !it.is_first) { BETWEEN_CHECKPOINTS } else { BETWEEN_LOOKS });
    }
    Ok(())
}

/// Adds a base, unless the shard has no checkpoint that would do.
fn copy(run: &Run, source: &mut Source, need: Need) -> Result<(), BackupError> {
    let shard = source.replicas.shard();
    source.replicas.turn_to_oldest_checkpoint(if need.is_first { need.not_before } else { Slot(0) });
    let mut checkpoint = source.ask(|it| it.checkpoint())?;
    if checkpoint.image.applied.slot < need.not_before {
        return Ok(());
    }
    let (id, shared) = (run.new_id(shard), parts_of_newest_base(run, shard)?);
    run.add(Name::Attempt(id), &marker())?;
    let (mut writer, mut trouble) =
        (Writer::within(run.place.clone(), id.parts_folder(), shard), Trouble::default());
    while !fetch_parts(source, &checkpoint, &shared, &mut writer)? {
        let advice = match run.pace {
            Pace::Fixed => "if this lasts, raise --rate".into(),
            Pace::Rising => {
                format!("its bases are now read at up to {} a second", Size(source.double_rate()))
            }
        };
        trouble.warn(&format_args!("a checkpoint of shard {} went while it was copied; {advice}", shard.0));
        checkpoint = source.ask(|it| it.checkpoint())?;
    }
    writer.finish(&BTreeSet::from_iter(checkpoint.parts.iter().copied()))?;
    let Some((volume, next)) = volume_after(run, shard, checkpoint.image.applied)? else { return Ok(()) };
    let base = Base { id, volume, slot: checkpoint.image.applied.slot, next, bytes: checkpoint.bytes() };
    let record = BaseRecord {
        owners: checkpoint.parts.iter().map(|part| shared.get(part).copied().unwrap_or(id)).collect(),
        checkpoint: Arc::unwrap_or_clone(checkpoint),
        settings: source.ask(|it| it.settings())?,
        has_archive: source.has_archive(),
    };
    // A successor may have swept this attempt's parts away.
    run.insist(|| run.expect_no_successor())?;
    run.add(Name::Base(base), &record.encode().into())?;
    tracing::info!(
        "shard {} has a base at slot {}, of {}",
        shard.0,
        base.slot,
        Size(base.bytes.next_multiple_of(1 << 20))
    );
    Ok(())
}

/// Each with the base in whose folder it lies. A part that has gone missing is left out, and so is copied again.
fn parts_of_newest_base(run: &Run, shard: ShardId) -> Result<BTreeMap<PartId, Id>, BackupError> {
    let Some(newest) = run.catalog.lock().unwrap().bases_of(shard).next_back() else {
        return Ok(BTreeMap::new());
    };
    let record = match BaseRecord::read_from(&run.place, newest) {
        Err(BackupError::BadFile(..)) => return Ok(BTreeMap::new()),
        read => read?,
    };
    let mut present = BTreeSet::new();
    for owner in BTreeSet::from_iter(&record.owners) {
        present.extend(run.place.list(&owner.parts_folder())?);
    }
    let parts = record.checkpoint.parts.iter().copied().zip(record.owners.iter().copied());
    Ok(parts.zip(record.files()).filter(|(_, file)| present.contains(file)).map(|(part, _)| part).collect())
}

/// False if the replica no longer has one of them.
fn fetch_parts(
    source: &mut Source,
    checkpoint: &Checkpoint,
    shared: &BTreeMap<PartId, Id>,
    writer: &mut Writer,
) -> Result<bool, BackupError> {
    let mut missing = parts_in_order(checkpoint);
    missing.retain(|id| !shared.contains_key(id) && !writer.has(*id));
    let mut countdown = Countdown::from_now();
    while let Some(id) = missing.pop() {
        let Some(part) = source.ask(|it| it.part(id))? else { return Ok(false) };
        writer.write(part)?;
        countdown.report(&missing, format_args!("to copy from {}", source.replicas.name()));
    }
    Ok(true)
}

/// Waits for the log to pass a checkpoint, and gives the volume and the slot of the next entry. `None` if the log has begun again meanwhile, or is
/// of another history.
fn volume_after(run: &Run, shard: ShardId, applied: Point) -> Result<Option<(Id, Slot)>, BackupError> {
    while !run.is_over() {
        let mut reader = run.reader();
        let legs = reader.survey().log_so_far(shard);
        if legs.first().is_some_and(|newest| newest.through > applied.slot) {
            let Some(leg) = legs.into_iter().find(|leg| leg.after <= applied.slot) else { return Ok(None) };
            match run.insist(|| reader.entry_after(leg.volume, applied.slot)) {
                Ok(next) => {
                    return Ok(next.filter(|it| it.follows(applied)).map(|it| (leg.volume, it.point.slot)));
                }
                Err(error) => match error.file().and_then(Name::parse) {
                    Some(name) => run.catalog.lock().unwrap().remove(name),
                    None => return Err(error),
                },
            }
        }
        thread::sleep(BETWEEN_LOOKS);
    }
    Ok(None)
}
