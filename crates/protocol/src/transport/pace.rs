//! How seldom a session speaks for its own sake, where an end has too many sessions to give each a datagram in every slot.
//!
//! A paced session keeps its receipts back, so that a reply or the next batch can carry them. A batch then costs one datagram each
//! way. No loss goes unnoticed for that, as a router goes on asking until it has its answers.

use types::{Grid, Tuning};

use crate::Timing;

/// How many small batches a replica should get in a slot. A router with many cores may send more, but cannot know that the replicas
/// have them too.
pub fn batches_for_a_replica(tuning: &Tuning) -> u16 {
    tuning.shards_per_slot.min(Tuning::default().shards_per_slot).max(tuning.shards_per_slot / 4)
}

/// All in slots. With the default, whatever is due leaves at the next tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionPace {
    /// After each heartbeat, an end sends no ordinary one for this long.
    pub rest: u32,
    /// A replica keeps the receipt for a batch this long, in which its reply is usually ready.
    pub receipt_of_batch: u32,
    /// A router keeps the receipt for a reply this long. The replica asks for it after twice that time.
    pub receipt_of_reply: u32,
}

impl SessionPace {
    /// That of a cluster of this shape.
    pub fn new(grid: Grid, tuning: &Tuning, timing: &Timing) -> Self {
        let round_of_replica =
            grid.routers_of_a_replica().div_ceil(batches_for_a_replica(tuning).into()) as u32;
        let rest =
            timing.slots_in_a_round.max(round_of_replica.min(Timing::most_slots_in_a_round(tuning))) - 1;
        let receipt_of_batch = if rest == 0 { 0 } else { round_of_replica.max(3 * rest) };
        // A replica closes a session that has owed it a receipt for `hung_after`.
        Self { rest, receipt_of_batch, receipt_of_reply: (8 * receipt_of_batch).min(tuning.hung_after / 4) }
    }
}
