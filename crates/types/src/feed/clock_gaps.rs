//! What a reader that keeps the feed must remember of the times in which ledger time was not the wall clocks'.
//!
//! Two things that are otherwise safe to assume fail then. A record's ledger time may not be when it happened, and its ID may be from long after
//! that time. Neither shows in the records that are left once some have expired or were missed.
//!
//! Nothing here belongs to one shard: what any has shown counts for all. That is enough to say which times and IDs are in doubt. Records are
//! dated by [`ShardGaps`](super::ShardGaps), and by these only where release 0.5 has archived them, or reads them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::BlockHeader;
use crate::{Clocks, RequestId, SECONDS_IN_A_DAY, Slot, UnixTime};

/// Beyond so many gaps, the shortest of the older ones are forgotten, if they change no record's day.
const MOST_GAPS: usize = 1_024;

/// A gap keeps no more outages than this.
pub(super) const MOST_OUTAGES: usize = 16;
/// Clocks that come back by no more than this were corrected, and had not leapt.
pub(super) const CORRECTION: Duration = Duration::from_secs(60);

/// The ledger times in which some shard's differed from the wall clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockGap {
    /// When it opened.
    pub first: UnixTime,
    /// When it closed, or else was last seen.
    pub last: UnixTime,
    /// How far ledger time jumped to close it.
    pub jump: Duration,
}

impl ClockGap {
    /// Whether it includes this ledger time.
    pub fn has(&self, time: UnixTime) -> bool {
        (self.first..=self.last).contains(&time)
    }

    pub(super) fn is_within_a_day(&self) -> bool {
        let day = |time: UnixTime| time.millis() / 1_000 / u64::from(SECONDS_IN_A_DAY);
        day(self.first) == day(self.last)
    }
}

/// A change of epoch within a gap, across which the wall clocks moved against ledger time. The true time can run away from ledger time
/// only while a shard stands still, so some of the gap's jump may be owed only to the records after this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outage {
    /// The ledger time before it, and the first slot after it.
    pub time: UnixTime,
    pub slot: Slot,
    /// How far the wall clocks were ahead as the gap opened, before the outage, and after it.
    pub at_first: Duration,
    pub before: Duration,
    pub after: Duration,
}

impl Outage {
    pub fn if_clocks_moved(self) -> Option<Self> {
        (self.after > self.before + Clocks::LONGEST_STEP || self.after + CORRECTION < self.before)
            .then_some(self)
    }

    /// How much of the gap's `jump` the records before it are owed.
    pub fn share_of(&self, jump: Duration) -> Duration {
        let is_borne_out = |lead: Duration| lead <= jump + CORRECTION;
        match self.after.checked_sub(self.before) {
            // It lasted as long as the clocks say, unless they leapt during it.
            Some(length) if is_borne_out(length) => jump.saturating_sub(length),
            Some(_) => jump,
            // They came back during it, so they had been wrong. If the gap opened with that error, ledger time was right.
            None if is_borne_out(self.at_first) => self.at_first,
            None => Duration::ZERO,
        }
    }

    fn is_same_as(&self, other: &Self) -> bool {
        let is_near = |one: Duration, other| one.abs_diff(other) <= 2 * Clocks::LONGEST_STEP;
        is_near(self.before, other.before) && is_near(self.after, other.after)
    }
}

/// They are in order, and no two overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stretches(Vec<ClockGap>);

impl Stretches {
    fn add(&mut self, new: ClockGap) {
        let met = self.0.extract_if(.., |it| it.first <= new.last && new.first <= it.last);
        let joined = met.fold(new, |all, it| ClockGap {
            first: all.first.min(it.first),
            last: all.last.max(it.last),
            jump: all.jump.max(it.jump),
        });
        self.0.insert(self.0.partition_point(|it| it.first < joined.first), joined);
    }

    fn around(&self, time: UnixTime) -> Option<ClockGap> {
        self.0.iter().copied().find(|it| it.has(time))
    }
}

/// The gaps that some blocks have shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockGaps {
    gaps: Stretches,
    /// From a ledger time to the time in the newest ID that may have been decided by then.
    early_ids: Stretches,
    #[serde(default)]
    outages: Vec<Outage>,
}

/// A gap that was open in the last block of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OpenGap {
    /// The ledger time at which it opened.
    pub first: UnixTime,
    /// That block's ledger time.
    pub time: UnixTime,
    /// What the wall clocks said then.
    pub wall: UnixTime,
    /// The first slot of that block's epoch.
    #[serde(default)]
    branch: Slot,
    /// How far they were ahead as it opened.
    #[serde(default)]
    at_first: Duration,
}

/// What one block shows of its shard's gap.
pub(super) struct Sighting {
    pub gap: ClockGap,
    pub outage: Option<Outage>,
    pub at_first: Duration,
    /// `None` if this block closes it.
    pub open: Option<OpenGap>,
}

impl Sighting {
    /// `None` if no gap is open in this block, and none was `open` in the one before.
    pub fn of(head: &BlockHeader, open: Option<OpenGap>) -> Option<Self> {
        let &BlockHeader { time, wall, .. } = head;
        // An accepted loss may have taken the shard back to before the gap.
        let first = open.map(|it| it.first.min(time)).or((wall != time).then_some(time))?;
        let has_followed = |it: &OpenGap| time >= it.wall || time - it.time > Clocks::LONGEST_STEP;
        let jump =
            open.filter(|it| wall == time && has_followed(it)).map_or(Duration::ZERO, |it| time - it.time);
        let (branch, at_first) = (head.branch_first.slot, open.map_or(wall - time, |it| it.at_first));
        let outage = open.filter(|it| it.branch != branch).and_then(|open| {
            let (before, after) = (open.wall - open.time, wall - open.time);
            Outage { time: open.time.min(time), slot: head.point.slot, at_first, before, after }
                .if_clocks_moved()
        });
        let open = (wall != time).then_some(OpenGap { first, time, wall, branch, at_first });
        Some(Self { gap: ClockGap { first, last: time, jump }, outage, at_first, open })
    }
}

impl ClockGaps {
    /// Takes in a shard's next block, given what was `open` in the one before. Returns what is open now.
    pub fn note(&mut self, head: &BlockHeader, open: Option<OpenGap>) -> Option<OpenGap> {
        let &BlockHeader { time, newest_id_millis, .. } = head;
        if let Some(newest) = newest_id_millis.filter(|&it| it > time.millis() + RequestId::MOST_MILLIS_AHEAD)
        {
            let last = UnixTime(newest.saturating_mul(1_000_000));
            self.early_ids.add(ClockGap { first: time, last, jump: Duration::ZERO });
        }
        let Sighting { gap, outage, open, .. } = Sighting::of(head, open)?;
        self.gaps.add(gap);
        outage.into_iter().for_each(|it| self.add_outage(it));
        open
    }

    /// Every shard that was down tells of it.
    fn add_outage(&mut self, new: Outage) {
        let Some(gap) = self.gap_at(new.time) else { return };
        let mut within = Vec::from_iter(self.outages.iter_mut().filter(|it| gap.has(it.time)));
        let has_room = within.len() < MOST_OUTAGES;
        match within.iter_mut().find(|it| it.is_same_as(&new)) {
            Some(known) => known.slot = known.slot.min(new.slot),
            None => self.outages.extend(has_room.then_some(new)),
        }
    }

    /// Adds those of other blocks.
    pub fn join(&mut self, other: &Self) {
        other.early_ids.0.iter().for_each(|&it| self.early_ids.add(it));
        other.gaps.0.iter().for_each(|&it| self.gaps.add(it));
        other.outages.iter().for_each(|&it| self.add_outage(it));
        let gaps = &mut self.gaps.0;
        while gaps.len() > MOST_GAPS
            && let within_a_day = (0..gaps.len() / 2).filter(|&at| gaps[at].is_within_a_day())
            && let Some(shortest) = within_a_day.min_by_key(|&at| gaps[at].last - gaps[at].first)
        {
            let gone = gaps.remove(shortest);
            self.outages.retain(|it| !gone.has(it.time));
        }
    }

    /// Forgets what lies after the `latest` time of any shard. Only a history that has been given up can have shown that.
    pub fn end_at(&mut self, latest: UnixTime) {
        self.gaps.0.retain(|gap| gap.first <= latest);
        self.gaps.0.last_mut().into_iter().for_each(|gap| gap.last = gap.last.min(latest));
        self.outages.retain(|outage| outage.time <= latest);
    }

    /// No ID from after this Unix millisecond was decided before the ledger time `since`.
    pub fn newest_id_before(&self, since: UnixTime) -> u64 {
        let early = self.early_ids.around(since).map_or(0, |it| it.last.millis());
        early.max(since.millis() + RequestId::MOST_MILLIS_AHEAD)
    }

    /// What dates the records: gaps, each with the slot before which it counts. A gap comes once more for each outage within it, with a
    /// shorter jump.
    ///
    /// A record whose `wall` is later than its `time` is settled by the earliest of `wall`, `time + jump` and `last`, over all of these that
    /// include it. That is its `wall` after a true outage, and its `time` after a false leap. Any other record is settled by its `time`.
    /// So none is dated before its ledger time, and a day that is closed gains none.
    pub fn datings(&self) -> impl Iterator<Item = (ClockGap, Slot)> {
        let shortened = self.outages.iter().filter_map(|outage| {
            self.gap_at(outage.time)
                .map(|gap| (ClockGap { jump: outage.share_of(gap.jump), ..gap }, outage.slot))
        });
        self.gaps.0.iter().map(|&gap| (gap, Slot::NEVER)).chain(shortened)
    }

    /// When a record in `slot` with this ledger `time` and `wall` is settled.
    pub fn date(&self, slot: Slot, time: UnixTime, wall: UnixTime) -> UnixTime {
        let datings = self.datings().filter(|&(gap, end)| wall > time && gap.has(time) && slot < end);
        datings.map(|(gap, _)| wall.min(time + gap.jump).min(gap.last)).min().unwrap_or(time)
    }

    /// The gap that includes this ledger time. What is dated within it is known only once all of it is.
    pub fn gap_at(&self, time: UnixTime) -> Option<ClockGap> {
        self.gaps.around(time)
    }
}
