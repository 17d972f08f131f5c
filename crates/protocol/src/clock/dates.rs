//! What a node's frames say of the date, and when it knows too little to make any (Rule 5).
//!
//! A suspended machine wakes with old readings of the other wall clocks, by which new IDs would look like the future's. So a member
//! whose own wall clock is far ahead of those is in *doubt*, and closes no slot until a fresh reading has borne them out.
//! Old readings cannot vouch for a [`Pause`] either.

use std::time::Duration;

use types::planted::Bug;
use types::{Clocks, Moment, Steadiness, UnixTime};

use super::hearing::{Hearing, RECENT_FOR};
use super::pause::Pause;
use super::slots::Run;
use super::wall_time::{WallTime, Word};
use super::{Reading, TOLERANCE};
use crate::context::Context;
use crate::{Event, Now, Timing};

/// A node whose own wall clock is further than this ahead of the time that it would log is in doubt.
pub(super) const MAX_LAG: Duration = Duration::from_secs(5);
/// How often a node that needs the arbiter's clock asks, so that it has the next reading before the last runs out.
const ASK_EVERY: Duration = Duration::from_millis(500);
pub struct Dates {
    steadiness: Steadiness,
    /// Since when it has run with no stall that could be a jump of its clocks, by the monotonic clock.
    running_since: Moment,
    /// As of the last tick.
    wall: Option<WallTime>,
    /// What its frames say instead, while an earlier time takes the ledger further.
    earlier_wall: Option<WallTime>,
    pause: Option<Pause>,
    /// Since when it has been in doubt.
    doubted_at: Option<Moment>,
    /// When an operator said that the wall clocks are right, until a frame has carried that.
    accepted_at: Option<Moment>,
    /// Whether the log had a gap at the last tick.
    has_gap: bool,
}

impl Dates {
    pub(super) fn new(now: Now) -> Self {
        Self {
            steadiness: Steadiness::new(now.monotonic, now.slept, now.wall),
            running_since: now.monotonic,
            wall: None,
            earlier_wall: None,
            pause: None,
            doubted_at: None,
            accepted_at: None,
            has_gap: false,
        }
    }

    /// For how long its wall clock has been steady, up to the reading that goes with it.
    pub fn steady_for(&self, now: Now) -> Duration {
        let mut steadiness = self.steadiness;
        steadiness.observe(now.monotonic, now.slept, now.wall);
        steadiness.steady_for()
    }

    /// What most machines' clocks showed at the last tick, if it heard two.
    pub(super) fn heard(&self) -> Option<UnixTime> {
        self.wall.map(|it| it.time)
    }

    /// The same by all that has been heard since.
    pub(super) fn heard_now(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        WallTime::by_machine(&self.words(hearing)).map(|it| it.time)
    }

    fn words(&self, hearing: Hearing<'_>) -> Vec<Word> {
        Word::all(hearing, self.steadiness.steady_for(), hearing.now.monotonic - self.running_since)
    }

    /// The date as far as it knows.
    pub(super) fn date(&self, now: Now) -> UnixTime {
        self.heard().unwrap_or(now.wall)
    }

    pub(super) fn note_pause(&mut self, hearing: Hearing<'_>, before: Now) {
        let now = hearing.now;
        if now.since(before) > TOLERANCE {
            self.running_since = now.monotonic;
        }
        self.pause = self.heard().and_then(|began| Pause::between(before, hearing, began)).or(self.pause);
    }

    /// Takes stock of what it hears. Returns news of a gap for the operator.
    pub(super) fn watch(&mut self, hearing: Hearing<'_>, run: Run) -> Option<Event> {
        let Hearing { now, cx, calendar, .. } = hearing;
        self.steadiness.observe(now.monotonic, now.slept, now.wall);
        self.accepted_at.take_if(|at| cx.since(*at) > cx.timing.hung);
        let words = self.words(hearing);
        self.wall = WallTime::by_machine(&words);

        let is_accepted = self.is_accepted();
        let time_after = |wall| Some(calendar?.advanced(run.time, clocks(wall, run, is_accepted)).time);
        // A steady clock that is a little slow vouches up to the time that it shows.
        let is_disputed = |it: &WallTime| !it.is_unanimous && !Bug::SlowClockVouchesForNothing.is_planted();
        self.earlier_wall = self.wall.filter(is_disputed).and_then(|wall| {
            let best = wall.earlier(&words).max_by_key(|&it| time_after(it))?;
            (time_after(best)? - time_after(wall)? > TOLERANCE).then_some(best)
        });
        self.pause.take_if(|pause| {
            let covers_it = |wall| time_after(wall).is_none_or(|it| pause.is_covered_by(it));
            self.wall.is_some_and(covers_it) || pause.is_given_up(hearing)
        });

        let gap = calendar.and_then(|it| it.gap());
        let had_gap = std::mem::replace(&mut self.has_gap, gap.is_some() && hearing.is_member);
        gap.filter(|_| self.has_gap && !had_gap).map(|it| Event::TimeGap {
            wall_ahead_seconds: it.wall_ahead_nanos / 1_000_000_000,
            closes_in: it.closes_in,
        })
    }

    pub(super) fn stamp(&self, run: Run) -> Option<Clocks> {
        Some(clocks(self.earlier_wall.or(self.wall)?, run, self.is_accepted()))
    }

    /// Takes an operator's word that the wall clocks are right.
    pub fn accept(&mut self, cx: &Context) {
        self.accepted_at = Some(cx.awake);
    }

    pub(super) fn is_accepted(&self) -> bool {
        self.accepted_at.is_some()
    }

    /// A frame has carried that. An operator's word is for the gap that was seen, and for no later one.
    pub fn note_frame(&mut self) {
        self.accepted_at = None;
    }

    /// Whether it knows the date well enough to close slots. A witness makes no frames.
    pub fn allow_closing(&self, hearing: Hearing<'_>) -> bool {
        let is_doubted = self.doubted_at.is_some_and(|since| !self.is_overruled(hearing, since));
        hearing.cx.is_witness() || (self.wall.is_some() && self.pause.is_none() && !is_doubted)
    }

    /// Once a slot, for an open replica: notes whether its own wall clock is far ahead of the date that it would log.
    pub fn note_doubt(&mut self, Hearing { now, cx, .. }: Hearing<'_>) {
        let is_doubted = self.is_far_behind(now, now.wall) && !Bug::CloseSlotsInDoubt.is_planted();
        self.doubted_at = is_doubted.then(|| self.doubted_at.unwrap_or(cx.awake));
    }

    fn is_far_behind(&self, now: Now, wall: UnixTime) -> bool {
        wall - self.date(now) > MAX_LAG
    }

    /// Whether another clock has spoken against a doubt that arose at `since`. A recent reading of the arbiter's can do so at once.
    /// A peer's counts once each peer has either spoken again or been given up, and the arbiter has replied or failed to. Silence
    /// dismisses nothing.
    fn is_overruled(&self, hearing: Hearing<'_>, since: Moment) -> bool {
        let Hearing { now, cx, peers, arbiter, .. } = hearing;
        let agrees = |wall: Reading| !self.is_far_behind(now, wall.estimate(now.monotonic).earliest);
        if hearing.fresh_voters(RECENT_FOR).any(|(wall, _)| agrees(wall)) {
            return true;
        }
        let has_told_time =
            !arbiter.walls_within(cx, RECENT_FOR).is_empty() && arbiter.has_told_time_within(now, RECENT_FOR);
        let (waited, Timing { crash, stale_after_waking, .. }) = (cx.since(since), cx.timing);
        if waited <= stale_after_waking + crash || (!has_told_time && arbiter.is_in_touch()) {
            return false;
        }
        // What came at first may have waited in the socket since before the machine was suspended.
        let peers = peers.heard_within(cx, waited - stale_after_waking);
        hearing.walls_of(peers).any(|(_, wall)| agrees(wall)) || Bug::SilenceEndsDoubt.is_planted()
    }

    /// Whether an open replica should ask the arbiter for the time now, as the members' clocks are not enough.
    pub fn need_voters(&self, hearing: Hearing<'_>) -> bool {
        let Hearing { now, cx, arbiter, .. } = hearing;
        if self.pause.is_some() || self.doubted_at.is_some_and(|at| cx.since(at) < cx.timing.rest) {
            // Requests wait. A call ends with its quorum, so the other voters' readings come only with the next.
            return !arbiter.has_told_time_within(now, cx.timing.arbiter_retry);
        }
        let is_alone =
            hearing.walls_of(hearing.timekeepers()).all(|(machine, _)| machine == cx.config.place.machine);
        let all_agree = self.wall.is_some_and(|it| it.is_unanimous) && !self.has_gap;
        (self.doubted_at.is_some() || is_alone || !all_agree) && !arbiter.has_told_time_within(now, ASK_EVERY)
    }
}

fn clocks(wall: WallTime, run: Run, is_accepted: bool) -> Clocks {
    Clocks { ran: run.unbroken_for, vouched: wall.vouched, is_accepted, ..Clocks::accepted(wall.time) }
}
