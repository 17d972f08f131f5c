//! A node's dealings with the arbiter: one request at a time, and never in a tight loop.

use std::time::Duration;

use wire::planted::Bug;
use wire::{ArbiterReply, ArbiterRequest, Epoch, Moment, Record, UnixTime};

use crate::clock::{difference, shifted};
use crate::context::Context;
use crate::{Action, Event, Now};

/// The arbiter's clock counts as a witness for this long after it was read.
const CLOCK_COUNTS_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Health {
    #[default]
    Good,
    Unreachable,
    /// It has no record, or one that is older than this node has seen.
    Amnesic,
}

/// The arbiter's wall clock.
#[derive(Clone, Copy)]
struct Reading {
    /// What it showed, minus this node's monotonic clock.
    offset: i64,
    came_at: Moment,
    /// This node's wall clock when it asked. Unlike the other clocks, that one shows every kind of pause.
    asked_at: UnixTime,
}

#[derive(Default)]
pub struct Liaison {
    /// With this node's wall clock when it was made.
    in_flight: Option<(ArbiterRequest, UnixTime)>,
    replied_at: Option<Moment>,
    health: Health,
    has_seen_record: bool,
    clock: Option<Reading>,
}

impl Liaison {
    /// Whether the last request ended in a record that can be believed.
    pub fn is_in_touch(&self) -> bool {
        self.health == Health::Good
    }

    /// Whether the arbiter has shown this process a record that can be believed.
    pub fn has_seen_record(&self) -> bool {
        self.has_seen_record
    }

    pub fn wall(&self, cx: &Context, now: Now) -> Option<UnixTime> {
        let reading = self.clock.filter(|reading| cx.since(reading.came_at) < CLOCK_COUNTS_FOR)?;
        Some(shifted(UnixTime(now.monotonic.0), reading.offset))
    }

    /// Whether [`wall`](Self::wall) was asked for within `span`, with no longer pause or step of the clock since.
    pub fn has_told_time_within(&self, now: Now, span: Duration) -> bool {
        self.clock.is_some_and(|reading| (reading.asked_at..reading.asked_at + span).contains(&now.wall))
    }

    /// Reads the record, unless a request is in flight or the last one ended less than `gap` ago.
    pub fn read(&mut self, cx: &mut Context, gap: Duration) {
        let gap = if self.is_in_touch() { gap } else { gap.max(cx.limits.slot * 10) };
        if self.is_free() && self.replied_at.is_none_or(|at| cx.since(at) >= gap) {
            self.ask(cx, ArbiterRequest::Read);
        }
    }

    pub fn is_free(&self) -> bool {
        self.in_flight.is_none()
    }

    pub fn ask(&mut self, cx: &mut Context, request: ArbiterRequest) {
        assert!(self.in_flight.replace((request.clone(), cx.wall)).is_none(), "one request at a time");
        cx.act(Action::Arbiter(request));
    }

    /// Returns the arbiter's record if it can be believed by a node that has seen `known`.
    ///
    /// A swap that got no reply may have won or lost. The next reply shows which (Rule 7).
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        now: Now,
        known: Option<&Record>,
        reply: ArbiterReply,
    ) -> Option<Record> {
        let (request, asked_at) = self.in_flight.take().expect("a reply follows a request");
        self.replied_at = Some(cx.awake);
        let seen = known.map_or(Epoch(0), |known| known.epoch);
        let (health, record) = match (reply, request) {
            (ArbiterReply::Current { record, clock }, _) => {
                self.clock = Some(Reading {
                    offset: difference(clock.0, now.monotonic.0),
                    came_at: cx.awake,
                    asked_at,
                });
                let is_believable = known.is_none_or(|known| record.epoch > known.epoch || record == *known);
                if is_believable { (Health::Good, Some(record)) } else { (Health::Amnesic, None) }
            }
            (_, ArbiterRequest::Swap(proposal)) if Bug::AssumeSwapWon.is_planted() => {
                (Health::Good, Some(proposal))
            }
            (ArbiterReply::Missing, _) => (Health::Amnesic, None),
            (ArbiterReply::Unreachable, _) => (Health::Unreachable, None),
        };
        self.has_seen_record |= record.is_some();
        if std::mem::replace(&mut self.health, health) != health {
            cx.tell(match health {
                Health::Good => Event::ArbiterBack,
                Health::Unreachable => Event::ArbiterLost,
                Health::Amnesic if seen == Epoch(0) => Event::NoRecord,
                Health::Amnesic => Event::RecordLost { seen },
            });
        }
        record
    }
}
