//! Where the cluster has an archiver, a replica keeps the feed that it has not confirmed, and in the end refuses payments.
//!
//! The operator turns that on, in the cluster file. A caller can only raise the confirmed slot, so none can stop a payment.

use storage::Job;
use types::Slot;

use crate::context::{Context, Pace};

/// Payments are refused from this share of `feed_bytes` on. The rest is for what is under way, and for the newest file.
const FULL: f64 = 0.875;

#[derive(Default)]
pub struct Retention {
    archived: Slot,
    is_noting: bool,
    pace: Pace,
    fullness: f64,
}

impl Retention {
    /// The archiver says so, or another replica that it has told.
    pub fn confirm(&mut self, slot: Slot) {
        self.archived = self.archived.max(slot);
    }

    /// Once a slot.
    pub fn advance(&mut self, cx: &mut Context) {
        if cx.config.tuning.feed_awaits_archiver && !self.is_noting && self.pace.allows(cx.awake) {
            self.is_noting = true;
            self.pace.rest_until(cx.awake + cx.timing.rest);
            cx.run(Job::NoteArchived(self.archived));
        }
    }

    pub fn handle_noted(&mut self, cx: &Context, unconfirmed_bytes: u64) {
        self.is_noting = false;
        self.fullness = unconfirmed_bytes as f64 / (cx.config.tuning.feed_bytes as f64 * FULL);
    }

    /// How much is unconfirmed, as a share of what stops payments.
    pub fn fullness(&self) -> f64 {
        self.fullness
    }
}
