//! How much space a shard has left for request IDs.

use serde::{Deserialize, Serialize};

/// What a replica tells routers once over half of its `id_memory` is taken by IDs that it may not forget yet.
///
/// Replicas measure it at different moments, so no answer depends on it. Routers decide by it whom to hold back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRoom {
    /// The budget in force.
    pub budget_bytes: u64,
    /// How many of its [parts](Self::PARTS) new IDs could have.
    pub free_parts: u8,
}

impl IdRoom {
    /// A budget has this many.
    pub const PARTS: u64 = 512;
    /// What a plain payment takes.
    pub const BYTES_FOR_AN_ID: u64 = 44;

    /// `None` if half of the budget is free. Routers hear of every change, so only the first few bits of the number are kept.
    pub fn new(budget_bytes: u64, free_parts: u64) -> Option<Self> {
        let free_parts = u8::try_from(free_parts).ok()?;
        let dropped_bits = 3u32.saturating_sub(free_parts.leading_zeros());
        Some(Self { budget_bytes, free_parts: free_parts >> dropped_bits << dropped_bits })
    }

    /// How much new IDs could have.
    pub fn free_bytes(self) -> u64 {
        self.budget_bytes / Self::PARTS * u64::from(self.free_parts)
    }
}
