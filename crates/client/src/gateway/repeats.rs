//! When to repeat the requests of a node that has fallen silent.
//!
//! A router that is merely busy falls silent too. Repeats add to the other routers' work, which silences those, and so on: the
//! routers would stay overloaded long after the stall that began it. So each silence that ends without harm doubles the wait
//! before the next repeats. New requests add no work by moving, and move at once.

use std::time::Duration;

use types::Moment;

use super::NEVER;
use super::link::least_patience;
use super::links::LinkSet;

/// The longest wait, in multiples of the gateway's patience.
const LONGEST_WAIT: u32 = 8;
/// After this long with no false alarm, requests are repeated at once again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(2);
/// Or after this many times the wait, if that is sooner. One false alarm is no overload.
const WAITS_TO_FORGIVE: u32 = 32;

#[derive(Debug)]
pub struct Repeats {
    patience: Duration,
    /// The open links that fell silent while they owed answers.
    silent: LinkSet,
    wait: Duration,
    forgiven_at: Moment,
    due: Moment,
}

impl Repeats {
    pub fn new(patience: Duration) -> Self {
        Self { patience, silent: LinkSet::EMPTY, wait: Duration::ZERO, forgiven_at: Moment(0), due: NEVER }
    }

    /// Takes the links that are `open`, and those of them that are `silent` and owe answers.
    pub fn watch(&mut self, now: Moment, open: LinkSet, silent: LinkSet) {
        if now >= self.forgiven_at && self.silent.is_empty() {
            self.wait = Duration::ZERO;
        }
        if !((self.silent & open) - silent).is_empty() {
            self.wait = (self.wait * 2).clamp(least_patience(self.patience), self.patience * LONGEST_WAIT);
            self.forgiven_at = now + FORGIVEN_AFTER.min(self.wait * WAITS_TO_FORGIVE);
        }
        if silent.is_empty() {
            self.due = NEVER;
        } else if !(silent - self.silent).is_empty() {
            self.due = self.due.min(now + self.wait);
        }
        self.silent = silent;
    }

    /// Whether the wait has just ended.
    pub fn take_due(&mut self, now: Moment) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = NEVER;
        }
        is_due
    }

    /// The silent links whose requests stay with them for now.
    pub fn awaited(&self) -> LinkSet {
        if self.due == NEVER { LinkSet::EMPTY } else { self.silent }
    }

    pub fn next_deadline(&self) -> Moment {
        self.due
    }
}
