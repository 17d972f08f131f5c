//! What dates a record that was decided while ledger time was behind the wall clocks.
//!
//! Each shard has a ledger time of its own, with its own outages and its own jump, so only that shard's gap says how far behind it truly was.
//! A gap names its records by their slots. Times would not do, since a restore or an accepted loss lives through the same times again.
//!
//! After either, the shard's next block does not follow from the gap's last. That break counts as an outage, which ends with the first
//! block in which any shard's ledger time is the wall clocks'.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock_gaps::{CORRECTION, MOST_OUTAGES, Outage, Sighting};
use super::{BlockHeader, ClockGap, ClockGaps, OpenGap};
use crate::{ShardId, Slot, UnixTime};

/// Beyond so many, the oldest are forgotten, if they change no record's day.
const MOST_GAPS: usize = 1_024;

/// One shard's gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ShardGap {
    shard: ShardId,
    /// The slots of its first record, and of the last that still counts.
    first_slot: Slot,
    last_slot: Slot,
    /// The last slot in which it was seen, perhaps in a history that has been given up.
    seen: Slot,
    times: ClockGap,
    /// What its last block showed, unless that closed it.
    open: Option<OpenGap>,
    /// How far the wall clocks were ahead as it opened.
    at_first: Duration,
    outages: Vec<Outage>,
}

impl ShardGap {
    /// Whether later blocks may still change its records' dates.
    fn is_pending(&self) -> bool {
        self.open.is_some() || self.last_slot < self.seen
    }

    /// Ends it after a break, by a later time at which the clocks `agreed`.
    ///
    /// If it had closed in a history that was given up, its days may have been settled. So that end stands, unless its time has yet to come.
    fn end_by(&mut self, agreed: UnixTime) {
        let ClockGap { first, last, jump } = self.times;
        if self.open.is_some() || agreed + CORRECTION < last {
            let time = UnixTime(last.0.saturating_sub(jump.as_nanos() as u64));
            let (before, after) = (self.open.map_or(jump, |it| it.wall - it.time), agreed - time);
            let outage = Outage { time, slot: self.last_slot.next(), at_first: self.at_first, before, after };
            self.outages.extend(outage.if_clocks_moved());
            self.times = ClockGap { first, last: agreed.max(time), jump: after };
        }
        (self.open, self.seen) = (None, self.last_slot);
    }

    fn datings(&self) -> impl Iterator<Item = Dating> {
        let (shard, ClockGap { last, jump, .. }) = (self.shard, self.times);
        let dating = move |through, jump| Dating { shard, slots: self.first_slot..=through, last, jump };
        let shortened = self.outages.iter().map(move |outage| {
            dating(self.last_slot.min(Slot(outage.slot.0.saturating_sub(1))), outage.share_of(jump))
        });
        [dating(self.last_slot, jump)].into_iter().chain(shortened)
    }
}

/// A record whose `wall` is later than its `time` is settled by the earliest of `wall`, `time + jump` and `last`, over all of these that
/// include it. That is its `wall` after a true outage, and its `time` after a false leap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dating {
    /// Whose records it includes.
    pub shard: ShardId,
    /// And which.
    pub slots: RangeInclusive<Slot>,
    /// When the gap closed.
    pub last: UnixTime,
    /// How much of the jump that closed it these records are owed.
    pub jump: Duration,
}

/// The gaps that some blocks have shown, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ShardGaps {
    gaps: Vec<ShardGap>,
    /// Some blocks in which ledger time was the wall clocks', until [`end_broken`](Self::end_broken) has used them.
    #[serde(skip)]
    agreements: Vec<(Slot, UnixTime)>,
}

impl ShardGaps {
    /// Takes in the next block of `shard`, given what was `open` in the one before, and `since` which slot. Returns that slot for this block.
    ///
    /// A gap that release 0.5 has seen open has no such slot, and is left to [`ClockGaps`].
    pub fn note(
        &mut self,
        shard: ShardId,
        head: &BlockHeader,
        open: Option<OpenGap>,
        since: Option<Slot>,
    ) -> Option<Slot> {
        let slot = head.point.slot;
        if head.wall == head.time && self.agreements.is_empty() {
            self.agreements.push((slot, head.time));
        }
        let first_slot = if open.is_some() { since? } else { slot };
        let Sighting { gap: times, outage, at_first, open } = Sighting::of(head, open)?;
        let outages = Vec::from_iter(outage);
        self.add(ShardGap { shard, first_slot, last_slot: slot, seen: slot, times, open, at_first, outages });
        open.map(|_| first_slot)
    }

    fn add(&mut self, mut new: ShardGap) {
        match self.gaps.iter_mut().rfind(|it| (it.shard, it.first_slot) == (new.shard, new.first_slot)) {
            Some(known) => {
                new.outages.splice(..0, known.outages.drain(..));
                new.outages.truncate(MOST_OUTAGES);
                *known = new;
            }
            None => self.gaps.push(new),
        }
    }

    /// Adds those of later blocks.
    pub fn join(&mut self, later: &Self) {
        later.gaps.iter().for_each(|it| self.add(it.clone()));
        self.agreements.extend(&later.agreements);
    }

    /// Follows a loss of all that `shard`, or else every shard, has decided after the slot `kept`.
    pub fn give_up(&mut self, shard: Option<ShardId>, kept: Slot) {
        for gap in self.gaps.iter_mut().filter(|gap| shard.is_none_or(|it| it == gap.shard)) {
            gap.last_slot = gap.last_slot.min(kept);
        }
        self.gaps.retain(|gap| gap.first_slot <= gap.last_slot);
    }

    /// Ends the gaps that no block will close, if the clocks have agreed since. `goes_on` says whether a shard is still in its gap from a slot.
    pub fn end_broken(&mut self, goes_on: impl Fn(ShardId, Slot) -> bool) {
        let agreements = std::mem::take(&mut self.agreements);
        for gap in self.gaps.iter_mut().filter(|it| it.is_pending() && !goes_on(it.shard, it.first_slot)) {
            if let Some(&(_, agreed)) = agreements.iter().filter(|(slot, _)| *slot > gap.seen).min() {
                gap.end_by(agreed);
            }
        }
    }

    /// Forgets those that closed before the `horizon`, and any that are too many and that the `shared` gaps date on the same day.
    pub fn forget(&mut self, horizon: UnixTime, shared: &ClockGaps) {
        let mut excess = self.gaps.len().saturating_sub(MOST_GAPS);
        self.gaps.retain(|gap| {
            let is_spare = excess > 0
                && gap.times.is_within_a_day()
                && shared.gap_at(gap.times.first).is_none_or(|it| it.is_within_a_day());
            let goes = !gap.is_pending() && (gap.times.last < horizon || is_spare);
            excess = excess.saturating_sub(goes.into());
            !goes
        });
    }

    /// The ledger time from which some records have no date yet.
    pub fn pending_since(&self) -> Option<UnixTime> {
        self.gaps.iter().filter(|it| it.is_pending()).map(|it| it.times.first).min()
    }

    /// What dates the records. A gap comes once more for each outage within it, with a shorter jump.
    pub fn datings(&self) -> impl Iterator<Item = Dating> {
        self.gaps.iter().flat_map(ShardGap::datings)
    }

    /// When a record with this ledger `time` and `wall` was truly decided, unless it is in none of these gaps. Until its gap ends, that is `wall`.
    pub fn date(&self, shard: ShardId, slot: Slot, time: UnixTime, wall: UnixTime) -> Option<UnixTime> {
        let has_it = |gap: &&ShardGap| gap.shard == shard && (gap.first_slot..=gap.last_slot).contains(&slot);
        let date = |gap: &ShardGap| {
            let datings = gap.datings().filter(|it| gap.open.is_none() && it.slots.contains(&slot));
            datings.map(|it| it.last.min(time + it.jump)).fold(wall, UnixTime::min).max(time)
        };
        self.gaps.iter().filter(has_it).map(date).min()
    }
}

#[cfg(test)]
mod tests;
