//! A node's dealings with the arbiter: one request at a time, and never in a tight loop.

use std::time::Duration;

use types::planted::Bug;
use types::{ArbiterReply, ArbiterRequest, Configuration, Epoch, MachineTime, Moment, SlotMark, UnixTime};

use crate::clock::Reading;
use crate::context::Context;
use crate::membership::lease::Stamp;
use crate::membership::risk::Risk;
use crate::{Action, Event, Now};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Health {
    #[default]
    Good,
    Unreachable,
    /// It has no configuration, or one that is older than this node has seen.
    Amnesic,
}

/// The voters' wall clocks.
struct ArbiterClock {
    /// With their machines, the likeliest first.
    readings: Vec<(u32, Reading)>,
    /// The same, as they came.
    told: Vec<MachineTime>,
    came_at: Moment,
    /// This node's wall clock when it asked. Unlike the other clocks, that one shows every kind of pause.
    asked_at: UnixTime,
}

#[derive(Default)]
pub struct ArbiterClient {
    /// With the instant at which it was made.
    in_flight: Option<(ArbiterRequest, Stamp)>,
    /// Whether the reply to that request counts for nothing.
    discards_reply: bool,
    replied_at: Option<Moment>,
    has_foreseen_swap: bool,
    health: Health,
    clock: Option<ArbiterClock>,
    /// When the last request was made that ended in a configuration which can be believed.
    believed_at: Option<Stamp>,
    risk: Risk,
    /// How long the last few reads took that a quorum answered.
    call_times: [Duration; 4],
    /// The node's slot clock as of the last tick, and whether it closed slots by that.
    mark: Option<(SlotMark, bool)>,
}

impl ArbiterClient {
    /// Whether the last request ended in a configuration that can be believed.
    pub fn is_in_touch(&self) -> bool {
        self.health == Health::Good
    }

    /// The round trip to a quorum of the voters. The quickest of a few calls had no handshake, sync or pause in it.
    pub fn round_trip(&self) -> Duration {
        self.call_times.into_iter().min().unwrap_or_default()
    }

    /// Whether the arbiter has shown this process a configuration that can be believed.
    pub fn has_seen_configuration(&self) -> bool {
        self.believed_at.is_some()
    }

    /// The voters' wall clocks with their machines, the likeliest first, and when they came.
    pub fn latest_walls(&self) -> Option<(Moment, &[(u32, Reading)])> {
        self.clock.as_ref().map(|clock| (clock.came_at, &clock.readings[..]))
    }

    /// The same, as the voters told them.
    pub fn latest_clocks(&self) -> &[MachineTime] {
        self.clock.as_ref().map_or(&[], |clock| &clock.told)
    }

    /// Those clocks, if this node has run for less than `span` since they were heard.
    pub fn walls_within(&self, cx: &Context, span: Duration) -> &[(u32, Reading)] {
        self.latest_walls().filter(|&(came_at, _)| cx.since(came_at) < span).map_or(&[], |(_, walls)| walls)
    }

    /// Whether the clock of this voter's `machine` was read during the last call that brought any. If not, this node may have been
    /// suspended since.
    pub fn has_read_in_call(&self, machine: u32) -> bool {
        self.clock
            .as_ref()
            .is_some_and(|clock| clock.told.iter().all(|it| it.machine != machine || it.age.is_zero()))
            || Bug::EarlierReadingEndsDoubt.is_planted()
    }

    /// Whether those clocks were asked for within `span`, with no longer pause or step of the clock since.
    pub fn has_told_time_within(&self, now: Now, span: Duration) -> bool {
        self.clock.as_ref().is_some_and(|clock| (clock.asked_at..clock.asked_at + span).contains(&now.wall))
    }

    /// Whether a quorum has found the node's newest configuration current, for a request that was made within `span`.
    pub fn has_shown_configuration_within(&self, now: Now, span: Duration) -> bool {
        self.believed_at.is_some_and(|at| at.is_within(now, span))
    }

    /// Reads the configuration, unless a request is in flight or the last one ended less than `gap` ago.
    pub fn read(&mut self, cx: &mut Context, gap: Duration) {
        self.ask_after(cx, gap, ArbiterRequest::Read(cx.shard()));
    }

    /// The same, for a node that expects to propose soon.
    pub fn prepare(&mut self, cx: &mut Context, gap: Duration) {
        self.ask_after(cx, gap, ArbiterRequest::Prepare(cx.shard()));
    }

    /// Prepares once, each time that a swap comes into sight.
    pub fn foresee_swap(&mut self, cx: &mut Context, is_in_sight: bool) {
        if is_in_sight && !self.has_foreseen_swap && self.is_in_touch() {
            self.prepare(cx, Duration::ZERO);
        }
        self.has_foreseen_swap = is_in_sight;
    }

    fn ask_after(&mut self, cx: &mut Context, gap: Duration, request: ArbiterRequest) {
        let gap = if self.is_in_touch() { gap } else { gap.max(cx.timing.arbiter_retry) };
        // A node that has heard of a change, or has one to make, asks with a shorter gap. A shard may be waiting for its retry too.
        let gap = match (gap >= cx.timing.settle, self.is_in_touch()) {
            (true, _) => gap.max(cx.timing.arbiter_poll),
            (false, false) => gap.max(cx.timing.arbiter_poll / 4),
            (false, true) => gap,
        };
        if self.is_free() && self.replied_at.is_none_or(|at| cx.since(at) >= gap) {
            self.ask(cx, request);
        }
    }

    /// A member tells the voters its mark with every request. Any other node does so with a swap, as that may make it one (Rule 14).
    pub fn set_mark(&mut self, mark: Option<SlotMark>, is_member: bool) {
        self.mark = mark.map(|it| (it, is_member));
    }

    /// When the request in flight was made, by the monotonic clock.
    pub fn asked_at(&self) -> Option<Moment> {
        self.in_flight.as_ref().map(|(_, at)| at.monotonic)
    }

    pub fn is_free(&self) -> bool {
        self.in_flight.is_none()
    }

    /// Makes the reply to the request in flight, if there is one, count as lost.
    pub fn discard_next_reply(&mut self) {
        self.discards_reply = !self.is_free() && !Bug::HeedOldArbiter.is_planted();
    }

    /// Offers a configuration that the node has just planned.
    pub fn propose(&mut self, cx: &mut Context, mut proposal: Configuration) {
        self.risk.record_in(&mut proposal);
        self.ask(cx, ArbiterRequest::Swap(proposal));
    }

    /// Ends the request in flight, whose `reply` calls for this further one. Returns false if that reply counts for nothing.
    pub fn go_on_with(&mut self, cx: &mut Context, reply: &ArbiterReply, request: ArbiterRequest) -> bool {
        let (_, asked_at) = self.in_flight.take().expect("a reply follows a request");
        self.replied_at = Some(cx.awake);
        let counts = !std::mem::take(&mut self.discards_reply);
        if counts {
            self.take_clocks(cx, cx.now, asked_at, reply);
            self.ask(cx, request);
        }
        counts
    }

    /// Notes that the node's newest configuration has not been shown to be current.
    pub fn doubt_configuration(&mut self) {
        self.believed_at = None;
    }

    pub(super) fn ask(&mut self, cx: &mut Context, request: ArbiterRequest) {
        let earlier = self.in_flight.replace((request.clone(), Stamp::of(cx.now)));
        assert!(earlier.is_none(), "one request at a time");
        let tells = |&(_, is_member): &_| match request {
            ArbiterRequest::Swap(_) => !Bug::MarkOnlyInReads.is_planted(),
            _ => is_member && !Bug::MarkOnlyInSwaps.is_planted(),
        };
        let mark = self.mark.filter(tells).map(|(mark, _)| mark);
        cx.act(Action::Arbiter(request, mark));
    }

    fn take_clocks(&mut self, cx: &Context, now: Now, asked_at: Stamp, reply: &ArbiterReply) {
        if let clocks @ [_, ..] = reply.clocks() {
            let reading = |it: MachineTime| {
                let uncertainty = (now.monotonic - asked_at.monotonic) + it.age.min(MachineTime::MAX_AGE);
                (it.machine, Reading { time: it.time, heard_at: now.monotonic, uncertainty })
            };
            let clocks = likeliest_first(clocks, now.wall);
            let readings = clocks.iter().copied().map(reading).collect();
            self.clock =
                Some(ArbiterClock { readings, told: clocks, came_at: cx.awake, asked_at: asked_at.wall });
        }
    }

    /// Returns the arbiter's configuration if it can be believed by a node that has seen `known`.
    ///
    /// A swap that got no reply may have won or lost. The next reply shows which (Rule 7).
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        now: Now,
        known: Option<&Configuration>,
        mut reply: ArbiterReply,
    ) -> Option<Configuration> {
        let (request, asked_at) = self.in_flight.take().expect("a reply follows a request");
        self.replied_at = Some(cx.awake);
        if std::mem::take(&mut self.discards_reply) {
            return None;
        }
        self.risk.take_from(&mut reply);
        self.take_clocks(cx, now, asked_at, &reply);
        let is_read = matches!(request, ArbiterRequest::Read(_));
        let seen = known.map_or(Epoch(0), |known| known.epoch);
        let (health, configuration) = match (reply, request) {
            (ArbiterReply::Current { configuration, .. }, _) if configuration.epoch >= seen => {
                (Health::Good, Some(configuration))
            }
            (ArbiterReply::Current { .. } | ArbiterReply::NotBegun, _) => (Health::Amnesic, None),
            (ArbiterReply::Unreachable, ArbiterRequest::Swap(proposal))
                if Bug::AssumeSwapWon.is_planted() =>
            {
                (Health::Good, Some(proposal))
            }
            (ArbiterReply::Unreachable, _) => (Health::Unreachable, None),
        };
        if configuration.is_some() {
            self.believed_at = Some(asked_at);
        }
        if configuration.is_some() && is_read {
            self.call_times.rotate_right(1);
            self.call_times[0] = now.monotonic - asked_at.monotonic;
        }
        if std::mem::replace(&mut self.health, health) != health {
            cx.tell(match health {
                Health::Good => Event::ArbiterBack,
                Health::Unreachable => Event::ArbiterLost,
                Health::Amnesic if seen == Epoch(0) => Event::NoConfiguration,
                Health::Amnesic => Event::ConfigurationLost { seen },
            });
        }
        configuration
    }
}

/// One reading for each machine, the nearest to their median first. This node's `own` clock decides between two in the middle.
///
/// Only one voter counts toward the majority of Rule 5. This keeps a single wrong clock from being that one.
fn likeliest_first(clocks: &[MachineTime], own: UnixTime) -> Vec<MachineTime> {
    let mut clocks = clocks.to_vec();
    let time = |it: &MachineTime| it.time + it.age.min(MachineTime::MAX_AGE);
    clocks.sort_by_key(|it| (it.machine, it.age, it.time));
    clocks.dedup_by_key(|it| it.machine);
    clocks.sort_by_key(time);
    let median = own.clamp(time(&clocks[(clocks.len() - 1) / 2]), time(&clocks[clocks.len() / 2]));
    clocks.sort_by_key(|it| time(it).0.abs_diff(median.0));
    clocks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_machine_never_comes_first_however_many_voters_it_has() {
        let machines = |clocks: &[(u32, u64)], own| {
            let clocks: Vec<_> =
                clocks.iter().map(|&(machine, time)| MachineTime::fresh(machine, UnixTime(time))).collect();
            likeliest_first(&clocks, UnixTime(own)).iter().map(|it| it.machine).collect::<Vec<_>>()
        };
        assert_eq!(machines(&[(1, 900), (2, 100)], 101), [2, 1]);
        assert_eq!(machines(&[(1, 5), (2, 100)], 99), [2, 1]);
        assert_eq!(machines(&[(1, 900), (1, 901), (1, 902), (2, 100), (3, 101)], 900), [3, 2, 1]);
    }
}
