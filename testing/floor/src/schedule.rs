//! The clock of a run, and what a thread spends in its measured part.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

pub const SECOND_NS: u64 = 1_000_000_000;
pub const SLOT_NS: u64 = 1_000_000;
/// A thread with nothing to do looks again this soon. Waking it for each packet would cost more.
pub const NAP_NS: u64 = 100_000;

#[derive(Debug)]
pub struct Schedule {
    start: Instant,
    pub measured: Range<u64>,
    is_over: AtomicBool,
}

impl Schedule {
    /// It begins now, with a second of warming.
    pub fn new(seconds: u64) -> Self {
        Self { start: Instant::now(), measured: SECOND_NS..(1 + seconds) * SECOND_NS, is_over: false.into() }
    }

    pub fn now_ns(&self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }

    pub fn end(&self) {
        self.is_over.store(true, Ordering::Relaxed);
    }

    /// Calls `step` with the time, and sleeps until the time that it returns, until that is `None` or the run is over.
    /// Returns how many cores this took in the measured part.
    pub fn repeat(&self, mut step: impl FnMut(u64) -> Option<u64>) -> f64 {
        _ = rustix::thread::set_current_timer_slack(1_000.try_into().ok());
        let (mut first, mut last) = (None, None);
        while !self.is_over.load(Ordering::Relaxed) {
            let now_ns = self.now_ns();
            for (spent, at_ns) in [(&mut first, self.measured.start), (&mut last, self.measured.end)] {
                if now_ns >= at_ns {
                    spent.get_or_insert_with(spent_ns);
                }
            }
            let Some(wake_ns) = step(now_ns) else { break };
            thread::sleep(Duration::from_nanos(wake_ns.saturating_sub(self.now_ns())));
        }
        last.zip(first).map_or(0.0, |(last, first)| last - first)
            / (self.measured.end - self.measured.start) as f64
    }
}

fn spent_ns() -> f64 {
    let spent = clock_gettime(ClockId::ThreadCPUTime);
    spent.tv_sec as f64 * 1e9 + spent.tv_nsec as f64
}
