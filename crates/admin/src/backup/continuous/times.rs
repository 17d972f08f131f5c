//! Which slot a time means. A slot's number tells no date, so this goes by what the wall clocks said in each entry.

use archive::format_time;
use types::{Entry, ShardId, Slot, UnixTime};
use volumes::entries::wall_time;
use volumes::names::Span;
use volumes::survey::Leg;

use super::reader::Reader;
use crate::backup::BackupError;

/// Entries that are this few slots apart may have their times in either order, though no clock went back.
const JITTER_SLOTS: u64 = 100;

/// The last slot before some shard's wall clocks passed `time`.
pub fn slot_at(reader: &mut Reader, time: UnixTime) -> Result<Slot, BackupError> {
    let mut shards = Vec::from_iter(reader.survey().shards());
    shards.sort_by_key(|&(_, born_after)| born_after);
    let (mut last_before, mut first_after) = (None, Slot::NEVER);
    for (shard, born_after) in shards {
        let passes = |span: &Span| span.latest > time;
        let found = (born_after < first_after).then(|| reader.find(shard, passes, |it| wall_time(it) > time));
        let Some((before, passed)) = found.transpose()?.flatten() else { continue };
        let later = Slot(passed.0 + JITTER_SLOTS);
        let returns = |span: &Span| span.earliest <= time && span.last > later;
        if let Some((_, again)) =
            reader.find(shard, returns, |it| it.point.slot > later && wall_time(it) <= time)?
        {
            return Err(BackupError::AmbiguousTime(format_time(time), Slot(passed.0 - 1), again));
        }
        (last_before, first_after) = (last_before.max(before), first_after.min(passed));
    }
    let short_of_it = Slot(first_after.0 - 1);
    let cause = || format!("it has no log of {}", format_time(time));
    last_before.map(|slot| slot.min(short_of_it)).ok_or_else(|| reader.refusal(short_of_it, &cause()))
}

impl Reader {
    /// The slot of the shard's first entry that `is_it`, after that of the entry before it, if the backup has that one too. Only spans that
    /// `may_have` it are read.
    fn find(
        &mut self,
        shard: ShardId,
        may_have: impl Fn(&Span) -> bool,
        is_it: impl Fn(&Entry) -> bool,
    ) -> Result<Option<(Option<Slot>, Slot)>, BackupError> {
        'again: loop {
            for stretch in
                self.survey().stretches.iter().filter(|it| it.volume.shard == shard && may_have(&it.span))
            {
                if self.list([stretch.volume])? {
                    continue 'again;
                }
                let leg =
                    Leg { volume: stretch.volume, after: stretch.span.after, through: stretch.span.last };
                for segment in self.catalog.segments_of(leg).filter(|it| may_have(&it.span)) {
                    let entries = match self.entries(segment, leg.after, leg.through) {
                        Err(BackupError::BadFile(..)) => {
                            self.do_without(segment)?;
                            continue 'again;
                        }
                        read => read?,
                    };
                    let Some(index) = entries.iter().position(&is_it) else { continue };
                    let before = entries[..index].last().map_or(segment.span.after, |it| it.point.slot);
                    let is_known = before > leg.after || stretch.previous.is_some();
                    return Ok(Some((is_known.then_some(before), entries[index].point.slot)));
                }
            }
            return Ok(None);
        }
    }
}
