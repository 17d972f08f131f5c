//! Faults injected into a real disk, for tests on real processes.
//!
//! An operator's `clockwork fault` sets a [`DiskFault`] for a whole disk. A test aims at single calls through the pause points `disk-read`,
//! `disk-write` and so on. Both lie above the system call, so they work whichever way that is made.

use std::fmt;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::Activity;

/// How a [`FileDisk`](crate::FileDisk) misbehaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// It works.
    #[default]
    None,
    /// Every sync fails.
    FailSync,
    /// Every sync waits until the fault is changed.
    HangSync,
    /// Every write finds no space.
    Full,
    /// Every sync takes longer.
    Slow {
        /// By how much.
        micros: u32,
    },
}

/// Shows the path that a file has now, which a rename may have changed.
pub(super) struct PathOf<'a>(pub &'a File);

impl fmt::Display for PathOf<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fs::read_link(format!("/proc/self/fd/{}", self.0.as_raw_fd())).unwrap_or_default().display().fmt(f)
    }
}

/// Makes a call that a test may delay or fail. It counts as waiting meanwhile, as on a disk that hangs.
pub(super) fn call<T>(
    activity: &Activity,
    point: &str,
    details: impl fmt::Display,
    real: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    activity.count(|| pause::at(point, details).and_then(|()| real()))
}

/// Changes the fault of a running disk, from any thread.
#[derive(Clone, Debug, Default)]
pub struct DiskFaults(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    fault: Mutex<DiskFault>,
    changed: Condvar,
}

impl DiskFaults {
    /// Replaces the fault.
    pub fn set(&self, fault: DiskFault) {
        *self.0.fault.lock().unwrap() = fault;
        self.0.changed.notify_all();
    }

    /// The fault in force.
    pub fn get(&self) -> DiskFault {
        *self.0.fault.lock().unwrap()
    }

    pub(super) fn before_write(&self) -> io::Result<()> {
        if self.get() == DiskFault::Full { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    #[allow(clippy::disallowed_methods, reason = "the simulator never uses a real disk")]
    pub(super) fn before_sync(&self) -> io::Result<()> {
        let is_hung = |fault: &mut DiskFault| *fault == DiskFault::HangSync;
        let fault = *self.0.changed.wait_while(self.0.fault.lock().unwrap(), is_hung).unwrap();
        match fault {
            DiskFault::FailSync => return Err(Errno::IO.into()),
            DiskFault::Slow { micros } => std::thread::sleep(Duration::from_micros(micros.into())),
            DiskFault::None | DiskFault::HangSync | DiskFault::Full => {}
        }
        Ok(())
    }
}
