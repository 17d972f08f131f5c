//! Measures a host and its links, and recommends a cluster's timing: `docs/operating/deploy.md`.
//!
//! What gets a healthy node evicted is a silence, and it does not matter whether the scheduler or the network
//! caused it. So the doctor rehearses: one thread, with a node's priority, wakes every millisecond, works a little,
//! and sends a `probe` to the doctor on each other host. The longest silence of each `link` is then the very thing
//! that `crash_after` must outlast. Meanwhile another thread syncs the `disk` as the log would. The `advice` is a
//! pure function of the `findings`.

mod advice;
mod disk;
mod findings;
mod link;
mod rehearsal;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

pub use advice::{Advice, Baseline, millis};
pub use findings::{Findings, LinkFindings, Spread, Traffic};
pub use link::Link;

/// What to measure.
#[derive(Debug)]
pub struct Examination<'a> {
    /// The syncs are made here, or in its nearest ancestor that exists.
    pub folder: &'a Path,
    /// That by which the other doctors know this one.
    pub name: &'a str,
    /// Where the other doctors' probes arrive.
    pub address: SocketAddr,
    /// The other doctors, with the names of their nodes.
    pub peers: Vec<(String, SocketAddr)>,
    /// How long to wait for them.
    pub timeout: Duration,
    /// How long to measure once they have come.
    pub length: Duration,
}

impl Examination<'_> {
    /// It leaves nothing behind, and touches none of a running node's files or ports.
    pub fn run(&self) -> anyhow::Result<Findings> {
        let (log, rehearsal) = (disk::TrialLog::create(self.folder)?, rehearsal::Rehearsal::new(self)?);
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            let syncs = scope.spawn(|| log.sync_until(&is_over));
            let findings = scope.spawn(|| rehearsal.run()).join().expect("the rehearsal does not panic");
            is_over.store(true, Ordering::Relaxed);
            Ok(Findings { sync: syncs.join().expect("syncing does not panic")?, ..findings? })
        })
    }
}
