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
/// A refusal names no more passings than this.
const MOST_PASSINGS: usize = 8;

/// The last slot before some shard's wall clocks passed `time`.
pub fn slot_at(reader: &mut Reader, time: UnixTime) -> Result<Slot, BackupError> {
    let first = passing(reader, time, Slot(0))?;
    let Some(mut back) = first.back else {
        let cause = format!("it has no log of {}", format_time(time));
        return first.slot().ok_or_else(|| reader.refusal(first.short_of_it(), &cause));
    };
    let mut slots = vec![first.slot().unwrap_or(first.short_of_it())];
    while slots.len() < MOST_PASSINGS {
        let next = passing(reader, time, back)?;
        slots.extend((next.first_after < Slot::NEVER).then(|| next.slot().unwrap_or(next.short_of_it())));
        let Some(again) = next.back else { break };
        back = again;
    }
    Err(BackupError::AmbiguousTime(format_time(time), slots))
}

/// Where the wall clocks passed a time.
struct Passing {
    /// The latest of the shards' last entries before it, as far as the backup has those.
    last_before: Option<Slot>,
    first_after: Slot,
    /// Where they were all before it again.
    back: Option<Slot>,
}

impl Passing {
    fn short_of_it(&self) -> Slot {
        Slot(self.first_after.0 - 1)
    }

    fn slot(&self) -> Option<Slot> {
        self.last_before.map(|slot| slot.min(self.short_of_it()))
    }
}

/// The first that comes `after` a slot.
fn passing(reader: &mut Reader, time: UnixTime, after: Slot) -> Result<Passing, BackupError> {
    let mut shards = Vec::from_iter(reader.survey().shards());
    shards.sort_by_key(|&(_, born_after)| born_after);
    let (mut last_before, mut first_after, mut returns) = (None, Slot::NEVER, Vec::new());
    for (shard, born_after) in shards {
        let passes = |span: &Span| span.latest > time && span.last > after;
        let is_past = |it: &Entry| it.point.slot > after && wall_time(it) > time;
        let found = (born_after < first_after).then(|| reader.find(shard, passes, is_past));
        let Some((before, passed)) = found.transpose()?.flatten() else { continue };
        let later = Slot(passed.0 + JITTER_SLOTS);
        let goes_back = |span: &Span| span.earliest <= time && span.last > later;
        let back = reader.find(shard, goes_back, |it| it.point.slot > later && wall_time(it) <= time)?;
        returns.extend(back.map(|(_, back)| (passed, back)));
        (last_before, first_after) = (last_before.max(before), first_after.min(passed));
    }
    // A shard that missed this passing has found a later one, and that one's return.
    let first_return = returns.iter().map(|&(_, back)| back).min();
    let back =
        returns.iter().filter(|&&(passed, _)| Some(passed) < first_return).map(|&(_, back)| back).max();
    Ok(Passing { last_before, first_after, back })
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use place::Place;
    use types::{Epoch, Point};
    use volumes::names::Id;
    use volumes::tail::Tail;

    use super::*;

    /// One shard, whose entries are ten slots apart and have these `times` in milliseconds.
    fn slot_of_time(times: impl IntoIterator<Item = u64>, millis: u64) -> Result<u64, BackupError> {
        let (place, time_of) = (Place::in_memory(), |millis| UnixTime(0) + Duration::from_millis(millis));
        let mut tail = Tail::at(Duration::from_millis(40), Point::default());
        let mut ids = (1..).map(|number| Id { run: 1, number, shard: ShardId(0) });
        for (time, index) in times.into_iter().zip(1..) {
            let entry =
                Entry::new(tail.end().digest, Epoch(1), Slot(10 * index), time_of(time), Bytes::new());
            let mut files = tail.take(entry, &mut || ids.next().unwrap());
            files.extend(
                (index % 4 == 0).then(|| tail.flush(&mut || ids.next().unwrap())).into_iter().flatten(),
            );
            files.iter().for_each(|(name, bytes)| place.write(&name.to_string(), bytes).unwrap());
        }
        slot_at(&mut Reader::open(place, 1)?, time_of(millis)).map(|slot| slot.0)
    }

    fn passings(times: impl IntoIterator<Item = u64>, millis: u64) -> Vec<u64> {
        match slot_of_time(times, millis) {
            Err(BackupError::AmbiguousTime(_, slots)) => slots.iter().map(|it| it.0).collect(),
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_time_means_the_last_slot_before_the_clocks_passed_it_unless_they_did_so_twice() {
        let stepped_back = || (1..=40).chain(21..=60).map(|step| 1_000 + 10 * step);
        assert_eq!(
            [1_045, 1_050, 1_195, 1_505].map(|time| slot_of_time(stepped_back(), time).unwrap()),
            [40, 50, 190, 700]
        );
        assert_eq!(passings(stepped_back(), 1_255), [250, 450]);
        for outside in [1_005, 1_600] {
            assert!(matches!(slot_of_time(stepped_back(), outside), Err(BackupError::Unrestorable { .. })));
        }
        assert_eq!(slot_of_time([10, 22, 19, 40], 20).unwrap(), 10, "jitter is no step");
    }

    #[test]
    fn a_refusal_names_each_leap_and_the_slot_in_which_the_time_really_came() {
        let has_leapt = |step: u64| (11..=30).contains(&step) || (51..=70).contains(&step);
        let times = || (1..=100).map(|step| 10 * step + if has_leapt(step) { 86_400_000 } else { 0 });
        assert_eq!(passings(times(), 905), [100, 500, 900]);
        assert_eq!(passings(times(), 5_000), [100, 500]);
    }
}
