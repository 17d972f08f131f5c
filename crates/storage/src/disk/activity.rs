//! Whether a real disk gets on with what it is asked, which the length of a job does not show.
//!
//! One call may hang while all others go on, so only the oldest counts. Calls are counted in two alternating rounds, and the next
//! round begins once every call of the one before has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Counts the system calls on one data folder.
#[derive(Clone, Debug, Default)]
pub struct Activity(Arc<Counts>);

#[derive(Debug, Default)]
struct Counts {
    waiting: [AtomicUsize; 2],
    /// Which of those has the calls that begin now.
    round: AtomicUsize,
}

impl Activity {
    pub(super) fn count<T>(&self, call: impl FnOnce() -> T) -> T {
        let waiting = &self.0.waiting[self.0.round.load(Ordering::Relaxed)];
        waiting.fetch_add(1, Ordering::Relaxed);
        let result = call();
        waiting.fetch_sub(1, Ordering::Relaxed);
        result
    }

    /// Whether every call has ended that was waiting when this last said so.
    pub fn has_moved(&self) -> bool {
        let earlier = 1 - self.0.round.load(Ordering::Relaxed);
        let has_ended = self.0.waiting[earlier].load(Ordering::Relaxed) == 0;
        if has_ended {
            self.0.round.store(earlier, Ordering::Relaxed);
        }
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_call_that_waits_is_no_progress_however_many_others_end() {
        let activity = Activity::default();
        activity.count(|| {
            assert!(activity.has_moved());
            for _ in 0..3 {
                activity.count(|| ());
                assert!(!activity.has_moved());
            }
        });
        assert!(activity.has_moved() && activity.has_moved());
    }

    #[test]
    fn calls_that_follow_without_a_gap_are_progress() {
        let activity = Activity::default();
        assert!((0..3).all(|_| activity.count(|| activity.has_moved())));
    }
}
