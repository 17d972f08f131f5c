//! The host's clocks, in the protocol's units.

use std::time::{Instant, SystemTime};

use protocol::Now;
use types::fault_injection::{ClockFaults, ClockLayer, HostClock};
use types::{Moment, UnixTime};

/// The host's clocks, with the clock layer on top.
pub(crate) struct Clock {
    origin: Instant,
    origin_since_boot: Moment,
    host: HostClock,
    layer: ClockLayer,
}

impl Clock {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            origin: Instant::now(),
            origin_since_boot: net::since_boot(),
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
        Moment(0) + self.origin.elapsed()
    }

    pub(crate) fn now(&mut self) -> Now {
        let sound = self.sound_monotonic();
        let wall = UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (monotonic, wall) = (self.host.monotonic(sound), self.host.wall(sound, wall));
        let slept = Moment(0) + (net::since_boot() - self.origin_since_boot) - monotonic;
        Now { monotonic, wall, slot_clock_error: self.layer.error(monotonic), slept }
    }
}
