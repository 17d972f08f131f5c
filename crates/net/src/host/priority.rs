//! Which thread runs first when cores are short.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::host::time_slice;

/// How far behind a timer may fire. The kernel's default is 50 µs, a twentieth of a slot.
const TIMER_SLACK_NANOS: NonZeroU64 = NonZeroU64::new(1_000).unwrap();

static IS_URGENCY_GIVEN_UP: AtomicBool = AtomicBool::new(false);

/// A thread's priority, as a change to that of the thread that started it.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    /// Requests wait for this thread. It is not a real-time priority, because a node that is catching up
    /// keeps its core thread busy for seconds, and would shut the others out of a small machine.
    Urgent = -10,
    /// The same as the thread that started it.
    Normal = 0,
    /// Work in bulk that gives way to requests.
    Background = 5,
}

impl Priority {
    /// From now on, this process's urgent threads get no larger share than the others. They still go first when they wake.
    pub fn give_up_urgency() {
        IS_URGENCY_GIVEN_UP.store(true, Ordering::Relaxed);
    }

    /// Gives the calling thread this priority. Without the privilege to raise it, it stays as it was.
    pub fn adopt(self) {
        if !(matches!(self, Self::Urgent) && IS_URGENCY_GIVEN_UP.load(Ordering::Relaxed)) {
            _ = rustix::process::nice(self as i32);
        }
        if let Self::Urgent = self {
            _ = rustix::thread::set_current_timer_slack(Some(TIMER_SLACK_NANOS));
            _ = rustix::process::getpriority_process(None).map(time_slice::shorten);
        }
    }
}
