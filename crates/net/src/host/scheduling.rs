//! Giving back what a thread has asked of the scheduler.

use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity, set_current_timer_slack};

use crate::host::time_slice;

/// A thread's priority and cores. A program that the thread executes inherits them, with all its threads.
#[derive(Debug)]
pub struct Scheduling {
    niceness: Option<i32>,
    cores: Option<CpuSet>,
}

impl Scheduling {
    /// Those of the calling thread.
    pub fn current() -> Self {
        Self { niceness: getpriority_process(None).ok(), cores: sched_getaffinity(None).ok() }
    }

    /// Gives them to the calling thread, with the kernel's usual timers and time slice.
    pub fn restore(&self) {
        _ = set_current_timer_slack(None);
        if let Some(niceness) = self.niceness {
            _ = setpriority_process(None, niceness);
            time_slice::reset(niceness);
        }
        if let Some(cores) = &self.cores {
            _ = sched_setaffinity(None, cores);
        }
    }
}
