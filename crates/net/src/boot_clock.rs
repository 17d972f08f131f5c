//! The host's monotonic clocks that the standard library lacks.

#![allow(unsafe_code)]

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use types::Moment;

/// The time since the host booted. It lacks only a pause that a hypervisor hides from the kernel.
pub fn since_boot() -> Moment {
    Moment(0) + Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}

/// For how long the host knows that it has been suspended since then. A pause between the two readings makes it less, and never more.
pub fn time_asleep() -> Duration {
    since_boot() - (Moment(0) + Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default())
}

/// The oscillator's own count. A time daemon that corrects the date changes the pace of every other clock, by up to a twelfth.
///
/// It is read through the C library, as the standard library's clocks are, so that a test can stand in for the kernel.
pub fn unslewed() -> Moment {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, which outlives it.
    let result = unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC_RAW, &raw mut time) };
    assert_eq!(result, 0, "Linux has a raw monotonic clock");
    Moment(0) + Duration::new(time.tv_sec.unsigned_abs(), time.tv_nsec as u32)
}
