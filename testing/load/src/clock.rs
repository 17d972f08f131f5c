//! The tool's one clock.

use std::time::{Instant, SystemTime};

use types::UnixTime;

/// The monotonic clock, anchored once to Unix time, so that it never steps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Instant,
    origin_time: UnixTime,
}

impl Clock {
    pub fn new() -> Self {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().expect("the host's clock is past 1970");
        Self { origin: Instant::now(), origin_time: UnixTime(0) + since_1970 }
    }

    pub fn advanced_by(self, nanoseconds: i64) -> Self {
        Self { origin_time: UnixTime(self.origin_time.0.wrapping_add_signed(nanoseconds)), ..self }
    }

    #[inline]
    pub fn now(self) -> UnixTime {
        self.time_of(Instant::now())
    }

    #[inline]
    pub fn time_of(self, instant: Instant) -> UnixTime {
        self.origin_time + (instant - self.origin)
    }
}
