//! The order in which a checkpoint's parts are copied, and saying how many are left.

use std::fmt::Arguments;
use std::time::{Duration, Instant};

use config::Size;
use ledger::PartKey;
use storage::{Checkpoint, PartId};

const BETWEEN_REPORTS: Duration = Duration::from_secs(10);

/// The last is to be fetched first. Profiles come after all else, as the next checkpoint will have most of them too.
pub fn parts_in_order(checkpoint: &Checkpoint) -> Vec<PartId> {
    let mut parts: Vec<_> = checkpoint.image.parts.iter().zip(checkpoint.parts.iter().copied()).collect();
    parts.sort_by_key(|(key, _)| matches!(key, PartKey::Profiles(_)));
    parts.into_iter().rev().map(|(_, id)| id).collect()
}

/// When the next report is due.
pub struct Countdown(Instant);

impl Countdown {
    pub fn from_now() -> Self {
        Self(Instant::now() + BETWEEN_REPORTS)
    }

    pub fn report(&mut self, missing: &[PartId], what: Arguments) {
        if !missing.is_empty() && self.0 <= Instant::now() {
            *self = Self::from_now();
            let left = missing.iter().fold(0_u64, |sum, id| sum.saturating_add(id.bytes()));
            tracing::info!("{} are left {what}", Size((left >> 20).saturating_add(1) << 20));
        }
    }
}
