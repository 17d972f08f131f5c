//! A repeated test of an idle path.
//!
//! Heartbeats are short, and pass where batches or calls would not. So a path is tried now and then with what service would send
//! over it. The outcome is for the operator's commands and alerts, and ranks witnesses and sources. It rules out none, as a bad path may be
//! the only one left.

use types::Moment;

use crate::Timing;

/// Chance does not explain so many lost attempts in a row.
pub const MOST_LOSSES: u32 = 8;

/// The attempts on one path.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trial {
    last_attempt: Option<Moment>,
    /// Whether the last attempt has yet to pass.
    is_open: bool,
    losses: u32,
    has_ever_passed: bool,
}

impl Trial {
    /// Begins an attempt if one is due, and says so. One that has not passed is repeated sooner.
    pub fn begin(&mut self, now: Moment, timing: &Timing) -> bool {
        let gap = if self.is_open { timing.rest / 2 } else { timing.between_trials };
        let is_due = self.last_attempt.is_none_or(|at| now - at >= gap);
        if is_due {
            (self.last_attempt, self.is_open) = (Some(now), true);
        }
        is_due
    }

    /// Whether the last attempt has yet to pass.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Notes that an attempt got through.
    pub fn pass(&mut self) {
        (self.is_open, self.losses, self.has_ever_passed) = (false, 0, true);
    }

    /// Notes that one did not, which counts as so many `losses`.
    pub fn lose(&mut self, losses: u32) {
        self.losses = self.losses.saturating_add(losses);
    }

    /// Whether the path is known not to work.
    pub fn has_failed(&self) -> bool {
        self.losses >= MOST_LOSSES
    }

    /// Whether it has been shown to work, and has not failed since.
    pub fn has_passed(&self) -> bool {
        self.has_ever_passed && !self.has_failed()
    }
}
