//! When a lookup is given up in the middle of a step.
//!
//! A forged file can have the same bytes decoded, or other files read, almost without end. An edge has only a few threads for lookups,
//! and they must come free again, or it would fail every lookup even after the archive had been put right.

use std::time::{Duration, Instant};

use crate::{ArchiveError, Result};

#[derive(Clone, Copy, Debug)]
pub struct Deadline(Option<Instant>);

impl Deadline {
    pub const NEVER: Self = Self(None);

    pub fn after(time: Duration) -> Self {
        Self(Instant::now().checked_add(time))
    }

    pub fn check(self) -> Result<()> {
        if self.0.is_some_and(|end| end <= Instant::now()) { Err(ArchiveError::TooSlow) } else { Ok(()) }
    }
}
