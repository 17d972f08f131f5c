//! The tool's one clock.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use types::UnixTime;

/// The time by which this process's histories are dated. Whatever is compared with a history must go by it too, as the
/// wall clock may have stepped.
pub fn history_time() -> UnixTime {
    Clock::new().now()
}

/// The monotonic clock, anchored to Unix time once in a process, so that it never steps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Instant,
    origin_time: UnixTime,
}

impl Clock {
    pub fn new() -> Self {
        static ANCHORED: LazyLock<Clock> = LazyLock::new(|| {
            let since_1970 = SystemTime::UNIX_EPOCH.elapsed().expect("the host's clock is past 1970");
            Clock { origin: Instant::now(), origin_time: UnixTime(0) + since_1970 }
        });
        *ANCHORED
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

/// How long this machine's cores have waited for their host's since it started. Latencies follow that more than anything else.
pub fn stolen_seconds() -> f64 {
    use procfs::CurrentSI;
    procfs::KernelStats::current().ok().and_then(|it| it.total.steal_ms()).unwrap_or(0) as f64 / 1e3
}
