//! The arbiter: its shipped rule, at the end of a path that may lose or delay anything.

use std::time::Duration;

use protocol::Now;
use types::{ArbiterReply, ArbiterRequest, Configuration, UnixTime};

use super::host::{Input, Pid};
use super::{CLUSTER, HASH_KEY, Observation, World, WorldEvent};
use crate::Trace;
use crate::clock::Clock;
use crate::failure::Step;
use crate::fault::Fault;
use crate::parameters::Parameters;
use crate::probe::Probe;
use crate::random_source::RandomSource;

pub struct Arbiter {
    /// One for each shard.
    pub configurations: Vec<Configuration>,
    pub clock: Clock,
    pub fault: Option<Fault>,
}

impl Arbiter {
    pub fn new(parameters: &Parameters, rng: &mut RandomSource) -> Self {
        let genesis = |shard| Configuration::genesis(CLUSTER, shard, parameters.settings, HASH_KEY);
        Self {
            configurations: parameters.grid.shard_ids().map(genesis).collect(),
            clock: Clock::draw(rng),
            fault: None,
        }
    }
}

impl World {
    pub(super) fn ask_arbiter(&mut self, pid: Pid, clocks: Now, request: ArbiterRequest) {
        let timeout = self.parameters.machines.arbiter_timeout;
        let is_reached = self.hosts[pid.node].reaches_arbiter
            && self.running(pid).network_layer.reaches_arbiter(clocks.monotonic);
        let is_swap = matches!(request, ArbiterRequest::Swap(_));
        let way = match self.arbiter.fault {
            _ if !is_reached => None,
            Some(Fault::ArbiterDown) => None,
            Some(Fault::ArbiterLossy) if self.rng.one_in(3) => None,
            Some(Fault::ArbiterLate) if is_swap => Some(timeout + self.rng.span(timeout / 64, timeout * 2)),
            _ => Some(self.way_to_arbiter()),
        };
        let is_in_time = way.is_some_and(|way| way < timeout);
        if let Some(way) = way {
            let asker = is_in_time.then_some((pid, self.now + timeout));
            self.after(way, WorldEvent::AtArbiter(asker, Box::new(request)));
        }
        if !is_in_time {
            let wait = if self.rng.one_in(2) { self.latency() } else { timeout };
            self.deliver(pid, wait, Input::Arbiter(Box::new(ArbiterReply::Unreachable)));
        }
    }

    pub(super) fn arbitrate(&mut self, asker: Option<(Pid, Duration)>, request: &ArbiterRequest) -> Step {
        let swapped = arbiter::decide(self.configuration(request.shard()), request);
        match swapped {
            Some(new) => self.store_configuration(new.clone())?,
            None if matches!(request, ArbiterRequest::Swap(_)) => self.tally.reach(Probe::SwapLost),
            None => {}
        }
        let way = self.way_to_arbiter();
        let is_lost = self.arbiter.fault == Some(Fault::ArbiterLossy) && self.rng.one_in(2);
        let is_heard = !is_lost && asker.is_some_and(|(_, deadline)| self.now + way <= deadline);
        if swapped.is_some() && !is_heard {
            self.tally.reach(Probe::SwapUnacknowledged);
        }
        let Some((pid, deadline)) = asker else { return Ok(()) };
        let step = self.parameters.machines.arbiter_clock_step.as_nanos() as u64;
        let clock = UnixTime(self.arbiter.clock.wall(self.now).0 / step * step);
        let (wait, reply) = match is_heard {
            true => (
                way,
                ArbiterReply::Current { configuration: self.configuration(request.shard()).clone(), clock },
            ),
            false => (deadline - self.now, ArbiterReply::Unreachable),
        };
        self.deliver(pid, wait, Input::Arbiter(Box::new(reply)));
        Ok(())
    }

    fn way_to_arbiter(&mut self) -> Duration {
        match self.arbiter.fault {
            Some(Fault::ArbiterSlow) => {
                self.rng.span(self.parameters.slots(1), self.parameters.machines.arbiter_timeout)
            }
            _ => self.latency(),
        }
    }

    fn store_configuration(&mut self, new: Configuration) -> Step {
        let (shard, grid) = (new.shard, self.grid());
        let old = std::mem::replace(&mut self.arbiter.configurations[shard.index()], new);
        let (new, members) = (&self.arbiter.configurations[shard.index()], self.members_of(shard));
        let (epoch, names, cut) =
            (new.epoch, protocol::Names::all(shard, new.member_set()), new.last_cut().slot);
        self.say(Trace::Events, format_args!("ARBITER: epoch {epoch} has {names}, after slot {cut}"));

        self.observations.push(Observation::Epoch(shard, members));
        if new.members == old.members {
            self.tally.reach(Probe::SameMembersAgain);
        }
        if grid.replicas > 1 && members.len() == 1 {
            self.tally.reach(Probe::LoneSurvivor);
        }
        // The assumption held until now, so this configuration has no excuse, even if it is the one that ends it.
        self.checker.note_configuration(self.now, &old, new)?;
        self.check_assumption()
    }
}
