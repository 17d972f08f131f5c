//! Whether a swap could be written just now.
//!
//! A seal cannot be undone, so a member first makes sure of the arbiter, by reading. A disk that is full or read-only would
//! still allow that, and then no swap. So a read also tries a write.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::PROBE_LASTS;

/// More than the file of any configuration.
const PROBE_BYTES: usize = 64 << 10;
/// A probe that has not ended by then has failed.
const HUNG_AFTER: Duration = Duration::from_secs(2);

pub(super) struct WriteProbe {
    file: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    has_failed: bool,
    ended_at: Option<Instant>,
    running_since: Option<Instant>,
}

impl WriteProbe {
    pub fn new(folder: &Path) -> Self {
        Self { file: folder.join("probe"), state: Mutex::default() }
    }

    /// Only one caller waits for the disk, so that one which hangs leaves the others their reads.
    pub fn is_full(&self) -> bool {
        let mut state = self.state();
        if let Some(since) = state.running_since {
            return state.has_failed || since.elapsed() > HUNG_AFTER;
        }
        if state.ended_at.is_some_and(|at| at.elapsed() < PROBE_LASTS) {
            return state.has_failed;
        }
        state.running_since = Some(Instant::now());
        drop(state);
        let (outcome, mut state) = (self.write(), self.state());
        if let (Err(error), false) = (&outcome, state.has_failed) {
            tracing::warn!(
                "cannot write {}: {error}; no shard can change its members until that is repaired",
                self.file.display()
            );
        }
        *state = State { has_failed: outcome.is_err(), ended_at: Some(Instant::now()), running_since: None };
        state.has_failed
    }

    fn write(&self) -> io::Result<()> {
        let mut file = File::create(&self.file)?;
        let written = file.write_all(&vec![1; PROBE_BYTES]).and_then(|()| file.sync_data());
        written.and(fs::remove_file(&self.file))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it has the probe's lock")
    }
}
