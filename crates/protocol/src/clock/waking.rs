//! What a replica must learn after a long pause, before it closes a slot (Rule 14).
//!
//! Another shard may have made a cold start meanwhile, answered far beyond this clock, and stopped. So the replica knows no more than a new
//! process. It must meet a member or see the voters' mark, and a guess that it then makes is on their disks before it is used.
//!
//! Until then it shows its clock to nobody. Others may have woken with it, each with a clock or a guess of its own. So it then shows its
//! clock and goes on listening, and all have come together before any of them answers.
//!
//! A whole shard serves without the voters. So a member that hears neither goes on by its own clock in the end.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, SlotMark, UnixTime};

use super::guess::after_pause;
use super::hearing::Hearing;
use super::slot_clock::FAR;
use super::{Reading, Vote};

/// What a member that has woken needs of the voters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    ReadMark,
    KeepGuess,
}

/// How far a replica has come since its last long pause.
#[derive(Clone, Copy)]
pub(super) enum Wakefulness {
    /// It does not know how far the slots have come.
    Waking(Waking),
    /// It knows, and closes none before this moment.
    Listening {
        until: Moment,
    },
    Awake,
}

impl Wakefulness {
    pub fn waking(self) -> Option<Waking> {
        if let Self::Waking(waking) = self { Some(waking) } else { None }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Waking {
    /// What the slot clock showed when the pause began, until it has guessed.
    paused_at: Option<UnixTime>,
    woke_at: Moment,
    /// Since when it has been a member with this errand.
    waiting_since: Moment,
    errand: Errand,
    /// Only the reply to a call from this moment on counts, by the monotonic clock.
    asked_from: Moment,
    /// The mark in the last such reply.
    shown: Option<Option<SlotMark>>,
}

pub(super) enum Verdict {
    Wait,
    Jump(UnixTime),
    GoOn,
}

impl Waking {
    /// A pause that interrupts an `earlier` waking does not prolong the wait, so a starved process gets to its end.
    pub fn new(Hearing { now, cx, .. }: Hearing<'_>, paused_at: UnixTime, earlier: Option<Self>) -> Self {
        let (woke_at, errand, asked_from) = (cx.awake, Errand::ReadMark, now.monotonic);
        let paused_at = earlier.and_then(|it| it.paused_at).or(Some(paused_at));
        let new = Self { paused_at, woke_at, waiting_since: woke_at, errand, asked_from, shown: None };
        earlier.map_or(new, |it| Self { paused_at, asked_from, shown: None, ..it })
    }

    pub fn errand(&self) -> Option<Errand> {
        self.shown.is_none().then_some(self.errand)
    }

    /// Takes the mark in the reply to the call that is in flight.
    pub fn hear_mark(&mut self, hearing: Hearing<'_>, mark: Option<SlotMark>) {
        if hearing.arbiter.asked_at().is_some_and(|at| at >= self.asked_from) {
            self.shown = Some(mark.filter(|_| !Bug::WakerIgnoresMark.is_planted()));
        }
    }

    /// Whether a member's clock shows about `own` now, among those that are `heard` and the one that a follower has just `told`. What came
    /// at first may have waited in the socket. So may any reading in a sender that was paused too, which its round trip shows.
    pub fn meets_member(&self, hearing: Hearing<'_>, own: UnixTime, heard: &[Vote], told: UnixTime) -> bool {
        let Hearing { now, cx, .. } = hearing;
        let is_fresh = |it: &Reading| {
            now.monotonic - it.heard_at < cx.timing.settle / 4
                && (it.uncertainty < cx.timing.settle || Bug::OldHeartbeatEndsWaking.is_planted())
        };
        let readings = heard.iter().filter(|vote| vote.is_member).map(|vote| vote.reading).filter(is_fresh);
        let mut times = readings.map(|it| it.estimate(now.monotonic).latest).chain([told]);
        cx.since(self.woke_at) >= cx.timing.settle / 2 && times.any(|time| own - time <= FAR)
    }

    /// Once a slot, while it meets none. A guess waits until there has been time to hear whoever left the mark.
    pub fn review(
        &mut self,
        Hearing { now, cx, is_member, .. }: Hearing<'_>,
        wall: Option<UnixTime>,
        short_of: impl Fn(UnixTime) -> Duration,
    ) -> Verdict {
        if !is_member {
            self.waiting_since = cx.awake;
        }
        let waited = cx.since(self.waiting_since);
        let Some(shown) = self.shown else {
            return if waited < cx.timing.mark_overdue { Verdict::Wait } else { Verdict::GoOn };
        };
        match shown
            .zip(self.paused_at)
            .and_then(|(mark, paused_at)| after_pause(mark, paused_at, wall, short_of))
        {
            None => Verdict::GoOn,
            Some(_) if waited < cx.timing.settle => Verdict::Wait,
            Some(guess) => {
                (self.errand, self.waiting_since, self.asked_from) =
                    (Errand::KeepGuess, cx.awake, now.monotonic);
                self.shown = Bug::WakerKeepsGuessToItself.is_planted().then_some(None);
                self.paused_at = None;
                Verdict::Jump(guess)
            }
        }
    }
}
