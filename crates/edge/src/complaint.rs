//! Keeps a trouble that recurs from filling the log.

use std::sync::Mutex;
use std::time::{Duration, Instant};

const BETWEEN_COMPLAINTS: Duration = Duration::from_secs(10);

/// When one trouble was last logged.
#[derive(Debug, Default)]
pub struct Complaint(Mutex<Option<Instant>>);

impl Complaint {
    /// Whether to log it now.
    pub fn is_due(&self) -> bool {
        let Ok(mut last) = self.0.try_lock() else { return false };
        let is_due = last.is_none_or(|last| last.elapsed() >= BETWEEN_COMPLAINTS);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}
