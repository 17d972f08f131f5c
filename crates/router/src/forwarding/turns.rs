//! Bounding the datagrams that a router sends in a slot, and those that a replica gets.
//!
//! A router that sent every shard a batch in every slot would send as many datagrams as there are shards, each with a
//! request or two, and get as many back. So only so many shards get a small batch in one slot, and the others come first in
//! the next. Requests wait only when more shards than that have some, and never for longer than one round.
//!
//! A replica has the same budget, and its routers share that. So each keeps to a pace with each shard, beyond a short burst. More
//! load then makes the batches larger, and not more.

use std::time::Duration;

use types::{Moment, ShardId};

/// No request waits for more slots than this for its turn.
const LONGEST_ROUND: u32 = 64;
/// So many batches may go ahead of the pace, so that light traffic never waits for it.
const BURST: u32 = 1;

/// A router's share of one shard's datagrams.
#[derive(Default)]
pub struct Share {
    paid_at: Moment,
}

impl Share {
    /// Whether a batch may go `now`, if one may in each `spacing`.
    pub fn allows(&self, now: Moment, spacing: Duration) -> bool {
        self.paid_at <= now + spacing * BURST
    }

    pub fn spend(&mut self, now: Moment, spacing: Duration) {
        self.paid_at = self.paid_at.max(now) + spacing;
    }
}

pub struct Turns {
    in_a_slot: u32,
    taken: u32,
    /// The first shard that was denied a turn in this tick.
    first_denied: Option<ShardId>,
}

impl Turns {
    /// It gives more than `shards_per_slot` turns in a slot if a round would otherwise take too long.
    pub fn new(shards: u16, shards_per_slot: u16) -> Self {
        let in_a_slot = u32::from(shards).div_ceil(LONGEST_ROUND).max(shards_per_slot.into());
        Self { in_a_slot, taken: 0, first_denied: None }
    }

    /// Whether `shard` may be sent a batch in this tick.
    pub fn take(&mut self, shard: ShardId) -> bool {
        if self.taken == self.in_a_slot {
            self.first_denied.get_or_insert(shard);
            return false;
        }
        self.taken += 1;
        true
    }

    /// Moves those that were denied to the front of `order`, in which the shards ask.
    pub fn end_tick(&mut self, order: &mut [ShardId]) {
        self.taken = 0;
        if let Some(first) = self.first_denied.take() {
            order.rotate_left(order.iter().position(|&shard| shard == first).unwrap_or(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shards that get a turn in each of four ticks, if those below `busy` always want one.
    fn served(busy: u16) -> [Vec<u16>; 4] {
        let (mut turns, mut order) = (Turns::new(7, 3), Vec::from_iter((0..7).map(ShardId)));
        [(); 4].map(|()| {
            let served = order.iter().filter(|it| it.0 < busy && turns.take(**it)).map(|it| it.0).collect();
            turns.end_tick(&mut order);
            served
        })
    }

    #[test]
    fn no_shard_waits_for_longer_than_a_round_and_none_waits_while_few_are_busy() {
        assert_eq!(served(7), [[0, 1, 2], [3, 4, 5], [6, 0, 1], [2, 3, 4]]);
        assert_eq!(served(3), [[0, 1, 2]; 4]);
    }
}
