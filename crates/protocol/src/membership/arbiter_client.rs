//! A node's dealings with the arbiter: one request at a time, and never in a tight loop.

use std::time::Duration;

use types::planted::Bug;
use types::{ArbiterReply, ArbiterRequest, Configuration, Doubt, Epoch, MachineTime, Moment, UnixTime};

use crate::clock::Reading;
use crate::context::Context;
use crate::membership::lease::Stamp;
use crate::membership::risk::Risk;
use crate::{Action, Event, Names, Now};

/// etcd tells the time in whole seconds, rounded down.
pub const CLOCK_ROUNDING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Health {
    #[default]
    Good,
    Unreachable,
    /// It can be read, but could not write a swap.
    Full,
    /// It has no configuration, or one that is older than this node has seen.
    Amnesic,
    /// It may have forgotten a swap, although nothing shows that it has.
    InDoubt,
}

/// What an arbiter that is in doubt has said (Rule 21).
pub struct Doubting {
    pub doubt: Doubt,
    pub stored: Option<Configuration>,
    /// When this node learned of it.
    pub since: Moment,
    is_told: bool,
}

/// The arbiter's wall clocks.
struct ArbiterClock {
    /// With their machines. The first is of the one that replied.
    readings: Vec<(u32, Reading)>,
    came_at: Moment,
    /// This node's wall clock when it asked. Unlike the other clocks, that one shows every kind of pause.
    asked_at: UnixTime,
}

#[derive(Default)]
pub struct ArbiterClient {
    /// With this node's monotonic and wall clocks when it was made.
    in_flight: Option<(ArbiterRequest, Moment, UnixTime)>,
    /// Whether the reply to that request counts for nothing.
    discards_reply: bool,
    replied_at: Option<Moment>,
    health: Health,
    /// The last that the operator was told.
    told: Health,
    doubting: Option<Doubting>,
    /// Whether it is sure of a configuration that the node's own comes from.
    is_behind: bool,
    /// When the node last tried to catch it up.
    reminded_at: Option<Moment>,
    /// When the node's last long pause ended, and when it last asked an arbiter that was sure, by the monotonic clock.
    woke_at: Option<Moment>,
    sure_at: Option<Moment>,
    has_seen_configuration: bool,
    clock: Option<ArbiterClock>,
    /// When the last request was made that ended in a configuration which can be believed.
    believed_at: Option<Stamp>,
    risk: Risk,
}

impl ArbiterClient {
    /// Whether the last request ended in a configuration that can be believed, from an arbiter that could replace it.
    pub fn is_in_touch(&self) -> bool {
        self.health == Health::Good
    }

    /// Whether the arbiter has shown this process a configuration that can be believed.
    pub fn has_seen_configuration(&self) -> bool {
        self.has_seen_configuration
    }

    /// The doubt that the arbiter was last known to be in.
    pub fn doubting(&self) -> Option<&Doubting> {
        self.doubting.as_ref()
    }

    /// Whether the node has a later configuration than the arbiter, which a swap would give it.
    pub fn lacks_own_configuration(&self) -> bool {
        self.is_behind
    }

    pub fn note_long_pause(&mut self, now: Moment) {
        self.woke_at = Some(now);
    }

    /// Whether the node has stood still for long since it last read an arbiter that was sure.
    pub fn has_slept_since_sure(&self) -> bool {
        self.woke_at > self.sure_at
    }

    /// Says once whose word a doubt needs, if that lasts.
    pub fn tell_awaited(&mut self, cx: &mut Context, awaited: Names) {
        let is_due =
            |it: &&mut Doubting| !it.is_told && cx.since(it.since) > cx.timing.hung && !cx.is_witness();
        if let Some(doubting) = self.doubting.as_mut().filter(is_due) {
            doubting.is_told = true;
            cx.tell(Event::ArbiterAwaits(awaited));
        }
    }

    /// Sends a request that catches the arbiter up, unless one is in flight or the last such was sent just now.
    pub fn ask_now_and_then(&mut self, cx: &mut Context, request: ArbiterRequest) {
        if self.is_free() && self.reminded_at.is_none_or(|at| cx.since(at) >= cx.timing.settle) {
            self.reminded_at = Some(cx.awake);
            self.ask(cx, request);
        }
    }

    /// The arbiter's wall clocks with their machines, and when they came. The first is of the machine that replied.
    pub fn latest_walls(&self) -> Option<(Moment, &[(u32, Reading)])> {
        self.clock.as_ref().map(|clock| (clock.came_at, &clock.readings[..]))
    }

    /// Those clocks, if this node has run for less than `span` since they were heard.
    pub fn walls_within(&self, cx: &Context, span: Duration) -> &[(u32, Reading)] {
        self.latest_walls().filter(|&(came_at, _)| cx.since(came_at) < span).map_or(&[], |(_, walls)| walls)
    }

    /// Whether that reading was asked for within `span`, with no longer pause or step of the clock since.
    pub fn has_told_time_within(&self, now: Now, span: Duration) -> bool {
        self.clock.as_ref().is_some_and(|clock| (clock.asked_at..clock.asked_at + span).contains(&now.wall))
    }

    /// Whether the arbiter has had the node's newest configuration within `span`.
    pub fn has_shown_configuration_within(&self, now: Now, span: Duration) -> bool {
        self.believed_at.is_some_and(|at| at.is_within(now, span))
    }

    /// Reads the configuration, unless a request is in flight or the last one ended less than `gap` ago.
    pub fn read(&mut self, cx: &mut Context, gap: Duration) {
        let gap = if self.is_in_touch() { gap } else { gap.max(cx.timing.arbiter_retry) };
        if self.is_free() && self.replied_at.is_none_or(|at| cx.since(at) >= gap) {
            self.ask(cx, ArbiterRequest::Read(cx.shard()));
        }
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

    pub fn ask(&mut self, cx: &mut Context, mut request: ArbiterRequest) {
        self.risk.put_back(&mut request);
        let earlier = self.in_flight.replace((request.clone(), cx.now.monotonic, cx.now.wall));
        assert!(earlier.is_none(), "one request at a time");
        cx.act(Action::Arbiter(request));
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
        let (request, began, asked_at) = self.in_flight.take().expect("a reply follows a request");
        self.replied_at = Some(cx.awake);
        if std::mem::take(&mut self.discards_reply) {
            return None;
        }
        self.risk.take_from(&mut reply);
        if let clocks @ [_, ..] = reply.clocks() {
            let reading = |&MachineTime { machine, time, age }| {
                let may_be_rounded = u128::from(time.0).is_multiple_of(CLOCK_ROUNDING.as_nanos());
                let rounding = CLOCK_ROUNDING * u32::from(may_be_rounded);
                let uncertainty = (now.monotonic - began) + age.min(MachineTime::MAX_AGE) + rounding;
                (machine, Reading { time, heard_at: now.monotonic, uncertainty })
            };
            let readings = clocks.iter().map(reading).collect();
            self.clock = Some(ArbiterClock { readings, came_at: cx.awake, asked_at });
        }
        let seen = known.map_or(Epoch(0), |known| known.epoch);
        self.is_behind = false;
        let (health, configuration) = match (reply, request) {
            (ArbiterReply::Current { configuration, is_full, .. }, _) => {
                (self.doubting, self.sure_at) = (None, Some(began));
                self.is_behind = known.is_some_and(|known| known.succeeds(&configuration));
                let is_trusted =
                    known.is_none_or(|known| configuration.epoch > known.epoch || configuration == *known);
                let health = if is_full && !Bug::SealForFullArbiter.is_planted() {
                    Health::Full
                } else {
                    Health::Good
                };
                if is_trusted { (health, Some(configuration)) } else { (Health::Amnesic, None) }
            }
            (_, ArbiterRequest::Swap(proposal)) if Bug::AssumeSwapWon.is_planted() => {
                (Health::Good, Some(proposal))
            }
            (ArbiterReply::InDoubt { doubt, stored, .. }, _) => {
                let has_all = stored.as_ref().is_some_and(|stored| stored.epoch >= seen);
                let same = self.doubting.take().filter(|it| it.doubt == doubt);
                let (since, is_told) = same.map_or((cx.awake, false), |it| (it.since, it.is_told));
                self.doubting = Some(Doubting { doubt, stored, since, is_told });
                (if has_all { Health::InDoubt } else { Health::Amnesic }, None)
            }
            (ArbiterReply::Unreachable, _) => (Health::Unreachable, None),
        };
        self.has_seen_configuration |= configuration.is_some();
        if configuration.is_some() {
            self.believed_at = Some(Stamp::new(began, asked_at, Duration::ZERO));
        }
        self.health = health;
        // A doubt follows every start of the arbiter, and is worth a word only if it lasts.
        if health != Health::InDoubt && std::mem::replace(&mut self.told, health) != health {
            cx.tell(match health {
                Health::Good | Health::InDoubt => Event::ArbiterBack,
                Health::Full => Event::ArbiterFull,
                Health::Unreachable => Event::ArbiterLost,
                Health::Amnesic if seen == Epoch(0) => Event::NoConfiguration,
                Health::Amnesic => Event::ConfigurationLost { seen },
            });
        }
        configuration
    }
}
