//! Whether a real disk gets on with what it is asked, which the length of a job does not show.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Counts the system calls on one data folder.
#[derive(Clone, Debug, Default)]
pub struct Activity(Arc<Counts>);

#[derive(Debug, Default)]
struct Counts {
    begun: AtomicU64,
    ended: AtomicU64,
    /// How many had ended at the last look.
    seen: AtomicU64,
}

impl Activity {
    pub(super) fn count<T>(&self, call: impl FnOnce() -> T) -> T {
        self.0.begun.fetch_add(1, Ordering::Relaxed);
        let result = call();
        self.0.ended.fetch_add(1, Ordering::Relaxed);
        result
    }

    /// Whether a call has ended since the last look, or none is waiting.
    pub fn has_moved(&self) -> bool {
        let ended = self.0.ended.load(Ordering::Relaxed);
        self.0.seen.swap(ended, Ordering::Relaxed) != ended || self.0.begun.load(Ordering::Relaxed) == ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_that_waits_while_no_other_ends_is_no_progress() {
        let activity = Activity::default();
        assert!(activity.has_moved());
        activity.count(|| {
            assert!(!activity.has_moved());
            activity.count(|| ());
            assert!(activity.has_moved());
            assert!(!activity.has_moved());
        });
        assert!(activity.has_moved() && activity.has_moved());
    }
}
