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
    synced_at: Option<Instant>,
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
        // A lack of space shows without a sync, so only some of the probes take one.
        let syncs = state.synced_at.is_none_or(|at| at.elapsed() >= PROBE_LASTS);
        if state.has_failed && !syncs {
            return true;
        }
        state.running_since = Some(Instant::now());
        drop(state);
        let (outcome, mut state) = (self.write(syncs), self.state());
        if let (Err(error), false) = (&outcome, state.has_failed) {
            tracing::warn!(
                "cannot write {}: {error}; no shard can change its members until that is repaired",
                self.file.display()
            );
        }
        let synced_at = if syncs { Some(Instant::now()) } else { state.synced_at };
        *state = State { has_failed: outcome.is_err(), synced_at, running_since: None };
        state.has_failed
    }

    fn write(&self, syncs: bool) -> io::Result<()> {
        let mut file = File::create(&self.file)?;
        let written = file
            .write_all(&vec![1; PROBE_BYTES])
            .and_then(|()| if syncs { file.sync_data() } else { Ok(()) });
        written.and(fs::remove_file(&self.file))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it has the probe's lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_that_succeeded_says_nothing_of_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let probe = WriteProbe::new(folder.path());
        assert!(!probe.is_full());
        fs::create_dir(&probe.file).unwrap();
        assert!(probe.is_full());
    }
}
