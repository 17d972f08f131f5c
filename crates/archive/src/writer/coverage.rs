//! `_coverage.json`: the time of which the published files have every change. Nothing in those files shows a query what they lack.
//!
//! It is written after the files that it speaks of, so a query that reads it first has at least those. A frozen writer may replace it with an older
//! one. That promises less, except about expiry and gaps, so every writer looks at the manifest again afterward.
//!
//! Files may be taken away, and an earlier release may change them without a word here. So it also says how many records they have.
//!
//! A record's day is not known while a gap between ledger time and the wall clocks is open. So that time never ends or begins within one.

use std::collections::HashMap;

use serde::Serialize;
use types::{ShardId, Slot, UnixTime};

use super::Writer;
use crate::entry::{Entry, Span, Visited};
use crate::manifest::{Manifest, Track};
use crate::table::Table;
use crate::timing::MOST_LAG;
use crate::{Result, published};

pub const NAME: &str = "_coverage.json";

#[derive(Serialize)]
struct PublishedCoverage {
    gapless_since_micros: u64,
    complete_before_micros: u64,
    lagging_shards: Vec<ShardId>,
    /// So many records, from `expired_before_micros` on, are in the files that were named up to `last_commit`.
    records: u64,
    expired_before_micros: u64,
    last_commit: u64,
    clock_gaps: Vec<PublishedGap>,
    shard_gaps: Vec<PublishedDating>,
    /// The ranges of the times in the IDs that may have been decided before `gapless_since_micros`, and the end of the last.
    missed_id_millis: Vec<Span<u64>>,
    newest_missed_id_millis: u64,
}

/// See [`ClockGaps::datings`](types::feed::ClockGaps::datings).
#[derive(Serialize)]
struct PublishedGap {
    first_micros: u64,
    last_micros: u64,
    jump_micros: u64,
    before_slot: u64,
}

/// See [`Dating`](types::feed::Dating).
#[derive(Serialize)]
struct PublishedDating {
    shard: ShardId,
    first_slot: Slot,
    last_slot: Slot,
    last_micros: u64,
    jump_micros: u64,
}

/// How many changes are left in the runs and pages that a loss or an expiry may have taken some from.
#[derive(Debug, Default)]
pub(super) struct Counts {
    /// The generation and the horizon for which they hold.
    as_of: (u32, UnixTime),
    by_name: HashMap<String, u64>,
    /// How often a file could not be read. It may have been replaced just then, or be put back, so no count that needs it is kept.
    misses: u64,
}

impl PublishedCoverage {
    fn of(manifest: &Manifest, records: u64) -> Self {
        let micros = |time: UnixTime| time.0 / 1_000;
        let coverage = manifest.coverage(&manifest.tracks).ok();
        let unpublished = manifest.runs.iter().filter(|run| !run.is_settled()).map(|run| run.extent.times.0);
        // Ledger time may stand still, so the next entry may have the time of the last.
        let end = unpublished.fold(coverage.map_or(UnixTime(0), |it| it.through.time), UnixTime::min);
        let end = manifest.shard_gaps.pending_since().map_or(end, |since| since.min(end));
        let usual = coverage.and_then(|it| it.newest_missed_id_millis).map(|newest| Span(1, newest));
        let missed =
            Vec::from_iter(usual.into_iter().chain(coverage.unwrap_or_default().missed_early_ids.iter()));
        let (since, gaps) = (coverage.and_then(|it| it.since).unwrap_or_default(), &manifest.clock_gaps);
        let newest = manifest.tracks.iter().map(Track::wall).max().unwrap_or_default();
        let lagging = manifest.shards_and_tracks().filter(|(_, track)| newest - track.wall() > MOST_LAG);
        let staged = manifest.runs.iter().find(|run| !run.is_settled());
        let staged = staged.and_then(|run| published::parse(run.name.clone()));
        Self {
            gapless_since_micros: micros(gaps.gap_at(since).map_or(since, |gap| gap.last)),
            complete_before_micros: micros(gaps.gap_at(end).map_or(end, |gap| gap.first)),
            clock_gaps: Vec::from_iter(gaps.datings().map(|(gap, slot)| PublishedGap {
                before_slot: slot.0,
                first_micros: micros(gap.first),
                last_micros: micros(gap.last),
                jump_micros: gap.jump.as_micros() as u64,
            })),
            shard_gaps: Vec::from_iter(manifest.shard_gaps.datings().map(|it| PublishedDating {
                shard: it.shard,
                first_slot: *it.slots.start(),
                last_slot: *it.slots.end(),
                last_micros: micros(it.last),
                jump_micros: it.jump.as_micros() as u64,
            })),
            newest_missed_id_millis: missed.iter().map(|range| range.1).fold(0, u64::max),
            missed_id_millis: missed,
            lagging_shards: lagging.map(|(shard, _)| shard).collect(),
            records,
            expired_before_micros: manifest.horizon.0.div_ceil(1_000),
            last_commit: staged.map_or(manifest.number, |file| file.commit.saturating_sub(1)),
        }
    }
}

impl Writer {
    /// Returns the number of the manifest that it went by.
    pub(super) fn publish_coverage(&self) -> Result<u64> {
        let mut counts = self.counts.lock().unwrap();
        loop {
            let manifest = self.head();
            let as_of = |it: &Manifest| (it.generation, it.horizon);
            if counts.as_of != as_of(&manifest) {
                *counts = Counts { as_of: as_of(&manifest), ..Counts::default() };
            }
            let settled = &manifest.runs[..manifest.runs.iter().take_while(|it| it.is_settled()).count()];
            let records = self.count(&manifest, settled, &mut counts, &mut Visited::default())?;
            let coverage = PublishedCoverage::of(&manifest, records);
            let line = serde_json::to_string(&coverage).expect("it has only numbers") + "\n";
            self.place.write(NAME, &line.into())?;
            let latest = self.refresh()?;
            let start = |it: &Manifest| it.coverage(&it.tracks).ok().and_then(|it| it.since);
            if start(&latest) == start(&manifest)
                && latest.term == manifest.term
                && as_of(&latest) == counts.as_of
            {
                return Ok(manifest.number);
            }
        }
    }

    /// How many changes of `runs` still count. One that cannot be read is taken to have lost none, so a query never expects too few.
    fn count(
        &self,
        manifest: &Manifest,
        runs: &[Entry],
        counts: &mut Counts,
        visited: &mut Visited,
    ) -> Result<u64> {
        runs.iter().try_fold(0, |sum: u64, run| {
            let sieve = manifest.sieve(run);
            let is_all_lost = run.level() == 0
                && sieve.losses.iter().any(|loss| loss.shard.is_none() && loss.kept < run.extent.slots.0);
            let count = if is_all_lost || manifest.has_expired(run) {
                0
            } else if manifest.keeps_all_of(run) {
                run.extent.records
            } else if let Some(&count) = counts.by_name.get(&run.name) {
                count
            } else {
                let (mut count, misses) = (0, counts.misses);
                let read = if run.level() == 0 {
                    let table = Table::of(&self.place, run, &sieve);
                    table.and_then(|table| table.for_each(|it| count += u64::from(sieve.keeps(&it))))
                } else {
                    let listed = visited.enter(run).and_then(|()| run.read_page(&self.place));
                    listed.and_then(|it| self.count(manifest, &it, counts, visited)).map(|it| count = it)
                };
                match read {
                    Err(error) if error.is_lasting() => {
                        self.suspect(run.private_file());
                        (count, counts.misses) = (run.extent.records, misses + 1);
                    }
                    read => read?,
                }
                if counts.misses == misses {
                    counts.by_name.insert(run.name.clone(), count);
                }
                count
            };
            Ok(sum.saturating_add(count))
        })
    }
}
