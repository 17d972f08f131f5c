//! A pause of seconds, until other machines have vouched for it (Rule 5).
//!
//! Those that ran on can do so, but only by readings from after it. Slots that were closed sooner would have the ledger time of before the pause,
//! and holds that have run out would still count. So a member that wakes first gives those machines time to speak.
//!
//! A hypervisor may hide a pause from the monotonic clock. That looks like a leap of the wall clock, which must stop nothing. The member then
//! waits only for the voters' next reply, and longer only if they have seen that time pass.

use std::time::Duration;

use ledger::Calendar;
use types::planted::Bug;
use types::{Moment, UnixTime};

use super::TOLERANCE;
use super::dates::MAX_LAG;
use super::hearing::Hearing;
use crate::Now;

/// If nobody can vouch for a pause, waiting for that prolongs it by one part in this many at most.
const PAUSE_PER_WAIT: u32 = 10;
/// The planted bugs by which a waker goes by old readings. This wait would hide them.
const TRUSTING: [Bug; 5] = [
    Bug::WakerGoesByOldReadings,
    Bug::CarryReadingsForward,
    Bug::CloseSlotsInDoubt,
    Bug::EarlierReadingEndsDoubt,
    Bug::SilenceEndsDoubt,
];

#[derive(Clone, Copy)]
pub(super) struct Pause {
    woke_at: Moment,
    /// The date when it began.
    began: UnixTime,
    /// How long it lasted, by the node's own clocks.
    span: Duration,
    /// Whether only its wall clock says so.
    is_hidden: bool,
}

impl Pause {
    /// The pause since the node's clocks showed `before`, if there may have been one. The date was `began` then.
    pub fn between(before: Now, Hearing { now, cx, .. }: Hearing<'_>, began: UnixTime) -> Option<Self> {
        let by_wall = now.wall - before.wall;
        let by_both = now.since(before).min(by_wall);
        let is_hidden = by_wall - by_both > MAX_LAG && by_both <= Calendar::LEAST_GAP;
        let span = if is_hidden { by_wall } else { by_both };
        let trusts_readings = TRUSTING.into_iter().any(Bug::is_planted);
        (span > Calendar::LEAST_GAP && !trusts_readings).then_some(Self {
            woke_at: cx.awake,
            began,
            span,
            is_hidden,
        })
    }

    /// Whether this ledger `time` is at about its end, or later.
    pub fn is_covered_by(&self, time: UnixTime) -> bool {
        self.began + self.span - time <= 2 * TOLERANCE
    }

    /// Whether it has waited for long enough, or the voters show that only clocks have jumped.
    pub fn is_given_up(&self, hearing: Hearing<'_>) -> bool {
        let (cx, half) = (hearing.cx, self.span / 2);
        let has_seen_it =
            |time, steady_for| time >= self.began + half && (!self.is_hidden || steady_for >= half);
        // A call within this time was made after the pause.
        let voters = hearing.fresh_voters(Calendar::LEAST_GAP / 2);
        let said: Vec<_> = voters.map(|(wall, steady_for)| has_seen_it(wall.time, steady_for)).collect();
        let seen = said.iter().filter(|&&it| it).count();
        let longest = match self.is_hidden {
            false => (self.span / PAUSE_PER_WAIT).min(cx.timing.standbys_word),
            true if 2 * seen > said.len() => cx.timing.rest,
            true if hearing.arbiter.is_in_touch() => cx.timing.settle,
            true => Duration::ZERO,
        };
        (seen == 0 && !said.is_empty()) || cx.since(self.woke_at) >= longest
    }
}
