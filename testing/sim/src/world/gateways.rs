//! The shipped client's core, with an application that keeps it busy.

use std::collections::BTreeMap;
use std::time::Duration;

use client::{Completion, ConnectionId, Gateway, Options};
use rand::Rng;
use types::{Answer, Class, Kind, Outcome, UnixTime};

use super::gateway_links::Link;
use super::router_io::Line;
use super::streams::{Stream, Streams};
use super::{CLUSTER, World, WorldEvent};
use crate::checker::{Checker, Expect};
use crate::clock::{Clock, true_time};
use crate::failure::Step;
use crate::parameters::Parameters;
use crate::probe::Probe;
use crate::workload::Ask;

/// The deadline of each attempt at a request that must be decided. With short deadlines, retries alone
/// could keep a small cluster overloaded for ever.
const LONG_DEADLINE: Duration = Duration::from_secs(5);

/// Why a request is sent, which says how hard it is tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Once. If that leaves it in doubt, it is settled.
    Traffic,
    /// Until it is decided, or is refused for good.
    Settlement,
    /// Until it is decided, under a new ID if need be.
    Proof,
}

/// Something that a gateway learns.
pub enum GatewayEvent {
    Request(Box<Ask>, Purpose),
    Bytes(ConnectionId, Vec<u8>),
    Datagram(ConnectionId, Vec<u8>),
    Closed(ConnectionId),
    Timer,
}

/// One gateway's machine.
pub struct GatewayHost {
    /// A request's token is its number in the history, and its purpose.
    pub(super) core: Gateway<(usize, Purpose)>,
    clock: Clock,
    pub(super) links: BTreeMap<ConnectionId, Link>,
    latency: Duration,
    /// Its streams carry nothing until then. As that only grows, they stay in order.
    pub(super) stalled_until: Duration,
    next_timer: Duration,
}

pub struct Gateways {
    pub(super) stations: Vec<GatewayHost>,
    is_sending: bool,
    /// When traffic was turned off, while it is.
    pub(super) stopped_at: Option<Duration>,
    /// The requests that are on their way, or wait to be tried again, by purpose.
    unfinished: [usize; 3],
    /// Whether a gateway that is not connected leaves its turn to the next one that is.
    prefers_connected: bool,
}

impl Gateways {
    pub fn new(parameters: &Parameters, streams: &mut Streams) -> Self {
        let station = |number| {
            let rng = &mut streams.apart(Stream::Gateway(number));
            let options = Options { number, patience: parameters.traffic.patience, ..Options::default() };
            let mut core = Gateway::new(CLUSTER, parameters.grid, options, rng.random());
            core.set_layout(parameters.grid, parameters.near_gateway(number));
            GatewayHost {
                core,
                clock: Clock::draw(rng),
                links: BTreeMap::new(),
                latency: rng.about(parameters.machines.latency),
                stalled_until: Duration::ZERO,
                next_timer: Duration::MAX,
            }
        };
        Self {
            stations: (0..parameters.traffic.gateways).map(station).collect(),
            is_sending: false,
            stopped_at: None,
            unfinished: [0; 3],
            prefers_connected: false,
        }
    }
}

impl World {
    /// Turns the stream of new requests on or off.
    pub fn set_traffic(&mut self, is_sending: bool) {
        self.gateways.stopped_at = (!is_sending).then_some(self.now);
        self.gateways.is_sending = is_sending;
    }

    /// Where each gateway with unfinished requests sends them, for a failure's message.
    pub(super) fn describe_gateways(&self) -> String {
        let busy =
            self.gateways.stations.iter().enumerate().filter(|(_, it)| it.core.outstanding() > 0).take(8);
        busy.map(|(number, it)| {
            format!("\n  gateway {number}: {} requests for {:?}", it.core.outstanding(), it.core.active())
        })
        .collect()
    }

    /// How many requests of any purpose have not come to their end.
    pub fn unfinished_errands(&self) -> usize {
        self.gateways.unfinished.iter().sum()
    }

    /// How many requests of this purpose have not come to their end.
    pub fn unfinished(&self, purpose: Purpose) -> usize {
        self.gateways.unfinished[purpose as usize]
    }

    /// The time that goes into new IDs. If two clocks have carried ledger time ahead, the gateways' go along.
    pub fn gateways_time(&self) -> UnixTime {
        true_time(self.now) + self.checker.time.lead()
    }

    /// Has any one of the gateways send a request, after `delay`.
    pub fn submit(&mut self, delay: Duration, ask: Ask, purpose: Purpose) {
        let gateway = self.any_gateway();
        self.gateways.unfinished[purpose as usize] += 1;
        self.after(delay, WorldEvent::AtGateway(gateway, GatewayEvent::Request(Box::new(ask), purpose)));
    }

    pub(super) fn make_request(&mut self) {
        let gap =
            self.parameters.traffic.gap.mul_f64(self.streams.of(Stream::Arrivals).random_range(0.0..2.0));
        self.after(gap, WorldEvent::NewRequest);
        if self.gateways.is_sending && self.unfinished_errands() < self.parameters.traffic.most_unfinished {
            self.surge(1);
        }
    }

    /// Has `count` new requests sent at once.
    pub(super) fn surge(&mut self, count: u64) {
        for _ in 0..count {
            let ask = self.workload.next(self.gateways_time());
            self.submit(Duration::ZERO, ask, Purpose::Traffic);
        }
    }

    /// Holds up one gateway's streams, and resets some of them.
    pub(super) fn stall_gateway(&mut self, span: Duration) {
        let gateway = self.rng.random_range(0..self.parameters.traffic.gateways);
        let station = &mut self.gateways.stations[gateway as usize];
        station.stalled_until = station.stalled_until.max(self.now + span);
        let reset: Vec<_> = station.links.keys().copied().filter(|_| self.rng.one_in(3)).collect();
        reset.into_iter().for_each(|connection| self.reset_line(Line { gateway, connection }));
    }

    pub(super) fn reset_line(&mut self, line: Line) {
        self.send_to_gateway(line, GatewayEvent::Closed(line.connection));
    }

    pub(super) fn send_to_gateway(&mut self, line: Line, gateway_event: GatewayEvent) {
        self.after(self.stream_delay(line), WorldEvent::AtGateway(line.gateway, gateway_event));
    }

    pub(super) fn tell_gateway(&mut self, gateway: u32, gateway_event: GatewayEvent) -> Step {
        let station = &mut self.gateways.stations[gateway as usize];
        let now = station.clock.monotonic(self.now);
        match gateway_event {
            GatewayEvent::Timer if station.next_timer != self.now => return Ok(()),
            GatewayEvent::Timer => station.next_timer = Duration::MAX,
            GatewayEvent::Bytes(connection, bytes) => {
                station.receive_bytes(now, Line { gateway, connection }, &bytes)?
            }
            GatewayEvent::Datagram(connection, mut datagram) => {
                station.receive_datagram(now, Line { gateway, connection }, &mut datagram)?
            }
            GatewayEvent::Closed(connection) => station.core.handle_closed(now, connection, "reset"),
            GatewayEvent::Request(ask, purpose) => {
                let number = self.checker.at_gateways.begin(self.now, gateway, (*ask).clone());
                let deadline = match purpose {
                    Purpose::Traffic => now + self.parameters.traffic.deadline,
                    Purpose::Settlement | Purpose::Proof => now + LONG_DEADLINE,
                };
                if let Err(refusal) =
                    ask.wrapped(|request| station.core.submit(request, deadline, (number, purpose)))
                {
                    self.complete(refusal)?;
                }
            }
        }
        self.drive_gateway(gateway)
    }

    fn drive_gateway(&mut self, gateway: u32) -> Step {
        let index = gateway as usize;
        let station = &mut self.gateways.stations[index];
        station.core.advance(station.clock.monotonic(self.now));
        while let Some(action) = self.gateways.stations[index].core.poll_action() {
            self.open_or_close(gateway, action)?;
        }
        let station = &mut self.gateways.stations[index];
        if station.core.awaits_send_window()
            && station.core.active().is_some_and(|it| !station.core.period(it).is_zero())
        {
            self.tally.reach(Probe::WaitedForSendWindow);
        }
        let (sent, deadline) = station.send(station.clock.monotonic(self.now));
        sent.into_iter()
            .for_each(|(connection, event)| self.send_to_node(Line { gateway, connection }, event));
        while let Some(completion) = self.gateways.stations[index].core.poll_completion() {
            self.complete(completion)?;
        }

        let station = &mut self.gateways.stations[index];
        let next = station.clock.when(deadline).max(self.now + Duration::from_micros(1));
        if next < station.next_timer {
            station.next_timer = next;
            self.event_queue.add(next, WorldEvent::AtGateway(gateway, GatewayEvent::Timer));
        }
        Ok(())
    }

    fn complete(&mut self, completion: Completion<(usize, Purpose)>) -> Step {
        let Completion { token: (number, purpose), outcome, position, balance, payload, node } = completion;
        let answer = Answer { outcome, position, balance, payload: &payload };
        let expect = self.checker.expect;
        let attempt = self.checker.at_gateways.end(self.now, number, node, answer)?;
        Checker::note_outcome(expect, attempt)?;
        let (ask, shard, waited) = (attempt.ask.clone(), attempt.shard, self.now - attempt.sent);
        self.workload.note(&ask, outcome);
        self.gateways.unfinished[purpose as usize] -= 1;

        let rest = self.streams.of(Stream::Retries).about(self.parameters.slots(30));
        let is_passing = matches!(outcome, Outcome::UNKNOWN | Outcome::UNAVAILABLE | Outcome::OVERLOADED);
        match purpose {
            // An accepted loss may have taken a transfer's verdict for good.
            _ if ask.kind == Kind::TRANSFER && matches!(expect, Expect::LostAnswersIn(_)) => {}
            Purpose::Traffic if outcome == Outcome::UNKNOWN && !ask.is_read() => {
                self.submit(rest, ask, Purpose::Settlement);
            }
            Purpose::Settlement | Purpose::Proof if is_passing => self.submit(rest, ask, purpose),
            Purpose::Proof if outcome.class() == Class::Refused => {
                // A shard owes no decision to an ID that outlives the retry window in its queues (Rule 12).
                let has_aged =
                    outcome == Outcome::TOO_OLD && waited > self.parameters.settings.retry_window();
                let lead = if has_aged { LONG_DEADLINE } else { Duration::ZERO };
                let ask = self.workload.proof(shard, self.gateways_time() + lead);
                // A rest would make the new ID too old for a short retry window.
                self.submit(Duration::ZERO, ask, purpose);
            }
            _ if matches!(outcome, Outcome::TOO_OLD | Outcome::ARCHIVE_BEHIND) => {
                self.settle_late(ask, purpose)?
            }
            _ if ask.late.is_some() && (ask.kind, outcome) == (Kind::REVERSE, Outcome::OK) => {
                self.tally.reach(Probe::ReversedLate)
            }
            _ if ask.late.is_some() && (ask.kind, outcome) == (Kind::EVENT, Outcome::OK) => {
                self.tally.reach(Probe::EventWasLate)
            }
            _ if outcome == Outcome::AFTER_ROW => self.tally.reach(Probe::EventBecameException),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn any_gateway(&mut self) -> u32 {
        let count = self.parameters.traffic.gateways;
        let drawn = self.streams.of(Stream::Retries).random_range(0..count);
        let is_fit = |&gateway: &u32| !self.gateways.prefers_connected || self.is_connected(gateway);
        (drawn..count).chain(0..drawn).find(is_fit).unwrap_or(drawn)
    }

    /// Takes `step` with only the gateways that are connected, if any is. After a power cut an idle gateway may need three seconds
    /// to give up its dead connections, which a step that times the cluster must not count.
    pub fn through_connected_gateways(&mut self, step: impl FnOnce(&mut Self) -> Step) -> Step {
        self.gateways.prefers_connected = true;
        let result = step(self);
        self.gateways.prefers_connected = false;
        result
    }

    pub(super) fn gateway_host(&mut self, gateway: u32) -> &mut GatewayHost {
        &mut self.gateways.stations[gateway as usize]
    }

    pub(super) fn stream_delay(&self, Line { gateway, connection }: Line) -> Duration {
        let station = &self.gateways.stations[gateway as usize];
        station.stalled_until.saturating_sub(self.now)
            + station.latency
            + self.parameters.way_of_gateway(gateway, connection.node)
    }
}
