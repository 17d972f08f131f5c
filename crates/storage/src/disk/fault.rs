//! Faults injected into a real disk, for tests on real processes.

use std::io;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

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
