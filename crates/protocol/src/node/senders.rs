//! Adding up who sends a shard its request IDs, while the memory for them is nearly full.
//!
//! A router tells the replica that it uses, the replicas tell each other, and each tells its routers the sum. Routers decide by it whom
//! to hold back, so a flood cannot begin afresh at each of them. No answer depends on it.

use std::time::Duration;

use types::{IdRoom, Moment, TopSenders};

use super::Node;

const BETWEEN_SUMS: Duration = Duration::from_millis(5);
/// Routers are not told of a sender that has less than this part of the memory.
const LEAST_PART: u64 = 64;

#[derive(Default)]
pub(super) struct Senders {
    /// What the router in this process has said.
    local: TopSenders,
    /// Through all routers, as of `summed_at`.
    pub total: TopSenders,
    summed_at: Moment,
}

impl Node {
    /// Takes the word of the router in this process.
    pub fn set_local_senders(&mut self, senders: TopSenders) {
        self.senders.local = senders;
    }

    pub(super) fn sum_senders(&mut self) {
        if self.cx.since(self.senders.summed_at) < BETWEEN_SUMS {
            return;
        }
        let lists = self.requests.routers.top_senders(&self.cx).chain([self.senders.local]);
        let own = if self.id_room.is_some() { TopSenders::sum(lists) } else { TopSenders::default() };
        let all = self.shard_state.open_mut().map_or(own, |open| open.exchange_senders(own));
        let told = |room: IdRoom| all.rounded(room.budget_bytes / IdRoom::BYTES_FOR_AN_ID / LEAST_PART);
        self.senders.total = self.id_room.map(told).unwrap_or_default();
        self.senders.summed_at = self.cx.awake;
    }
}
