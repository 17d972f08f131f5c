//! The host's monotonic clock that goes on while the host is suspended.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use types::Moment;

/// The time since the host booted. It lacks only a pause that a hypervisor hides from the kernel.
pub fn since_boot() -> Moment {
    Moment(0) + Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}
