//! How far the slots may have come, for a replica that hears no member (Rule 14).
//!
//! A shard's own log shows that only if the shard ran until the end. So members tell the voters their slot clocks, and the voters keep
//! the furthest as a *mark*. A cold start needs the voters anyway, and no running shard waits for them.
//!
//! Either trace is at most 4 s behind whoever left it, which holds whatever the wall clocks do. If the slots have gone on without leaving
//! one, as while the voters were down, only the wall clocks can say for how long.

use std::time::Duration;

use ledger::Calendar;
use types::planted::Bug;
use types::{Moment, SlotMark, UnixTime};

use super::slot_clock::FAR;
use super::{TOLERANCE, difference, shifted};
use crate::context::Context;

/// No trace is further behind the slots than this.
const MOST_LAG: Duration = Calendar::LONGEST_STEP;

/// What some shard's slots have left behind.
#[derive(Clone, Copy)]
pub struct Trace {
    /// The last of them, unless there is no other shard that could have gone further.
    pub last: Option<UnixTime>,
    /// How many nanoseconds they were ahead of the wall clocks.
    pub lead: i64,
}

impl From<SlotMark> for Trace {
    fn from(SlotMark { time, wall }: SlotMark) -> Self {
        Self { last: Some(time), lead: difference(time.0, wall.0) }
    }
}

/// Where a clock must jump to, if it is `short_of` the slots that may have been used by this `wall` time. A guess that is too late only
/// wastes slots, so it goes far enough beyond that to satisfy the other shards' traces too.
pub fn beyond(
    traces: impl Iterator<Item = Trace> + Clone,
    wall: Option<UnixTime>,
    short_of: impl Fn(UnixTime) -> Duration,
) -> Option<UnixTime> {
    let by_walls = wall.zip(traces.clone().map(|it| it.lead).max()).map(|(wall, lead)| shifted(wall, lead));
    let last = traces.filter_map(|it| it.last).max().filter(|_| !Bug::GuessByWallClocksAlone.is_planted());
    let used = by_walls.max(last.map(|it| it + MOST_LAG))?;
    (short_of(used) > TOLERANCE / 2).then(|| last.map_or(used, |_| used + MOST_LAG))
}

/// The same for a replica that has woken, and whose clock showed `paused_at` before. Every cold start leaves a mark, so one that is no
/// further on than that shows that there has been none.
pub fn after_pause(
    mark: SlotMark,
    paused_at: UnixTime,
    wall: Option<UnixTime>,
    short_of: impl Fn(UnixTime) -> Duration,
) -> Option<UnixTime> {
    beyond([mark.into()].into_iter(), wall, short_of).filter(|_| mark.time - paused_at > FAR)
}

/// The mark that a node's clock must be well beyond.
#[derive(Default)]
pub(super) struct HeardMark {
    /// With the time since which the node has known of a mark that it is not that far beyond.
    mark: Option<(SlotMark, Moment)>,
    /// When the voters last replied.
    heard_at: Option<Moment>,
}

impl HeardMark {
    /// Takes what the voters have shown a node whose clock shows `own`.
    ///
    /// In a cold start the first swap raises the mark to what all clocks show. That is no reason for the others to guess again. It is told
    /// from another's guess by being no further on than this clock, so soon after the last reply.
    pub fn hear(&mut self, cx: &Context, own: UnixTime, mark: Option<SlotMark>) {
        let is_soon = self.heard_at.replace(cx.awake).is_some_and(|at| cx.since(at) < MOST_LAG / 5);
        let short_since = self.mark.filter(|(known, _)| known.time + MOST_LAG > own).map(|(_, since)| since);
        let is_news = |it: &SlotMark| short_since.is_some() || !is_soon || it.time - own > FAR;
        if let Some(mark) = mark.filter(is_news).filter(|&it| Some(it) > self.latest()) {
            self.mark = Some((mark, short_since.unwrap_or(cx.awake)));
        }
    }

    pub fn latest(&self) -> Option<SlotMark> {
        self.mark.map(|(mark, _)| mark)
    }

    /// The same, once there has been time to hear whoever left it. It may be a member that runs, whose clock needs no guess.
    pub fn unexplained(&self, cx: &Context) -> Option<SlotMark> {
        self.mark.filter(|&(_, since)| cx.since(since) >= cx.timing.settle).map(|(mark, _)| mark)
    }
}
