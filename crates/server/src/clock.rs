//! The host's clocks, in the protocol's units.

use std::time::{Duration, SystemTime};

use protocol::Now;
use types::fault_injection::{ClockFaults, ClockLayer, HostClock};
use types::{Moment, UnixTime};

/// The host's clocks, with the clock layer on top.
pub(crate) struct Clock {
    origin: Moment,
    asleep_before: Duration,
    host: HostClock,
    layer: ClockLayer,
}

impl Clock {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            origin: net::unslewed(),
            asleep_before: net::time_asleep(),
            host: HostClock::default(),
            layer: ClockLayer::new(seed),
        }
    }

    pub(crate) fn set_faults(&mut self, faults: ClockFaults) {
        self.host.set(faults, self.sound_monotonic());
        self.layer.set(faults, self.monotonic());
    }

    pub(crate) fn monotonic(&self) -> Moment {
        self.host.monotonic(self.sound_monotonic())
    }

    fn sound_monotonic(&self) -> Moment {
        Moment(0) + (net::unslewed() - self.origin)
    }

    pub(crate) fn now(&mut self) -> Now {
        let sound = self.sound_monotonic();
        let wall = UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (monotonic, wall) = (self.host.monotonic(sound), self.host.wall(sound, wall));
        let slept = sound + net::time_asleep().saturating_sub(self.asleep_before) - monotonic;
        Now { monotonic, wall, slot_clock_error: self.layer.error(monotonic), slept }
    }
}
