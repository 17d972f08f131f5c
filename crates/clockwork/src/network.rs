//! The timing that suits a cluster whose frames cross a network.
//!
//! The defaults are for one machine, where a hop is nearly free and no link stalls. Between machines a hop takes
//! longer than a sync, packets are what runs out first, and a healthy link is now and then silent for 50 ms.

use std::time::Duration;

use config::Override;
use types::{Grid, Settings, Tuning};

/// If a busy process sends more datagrams than this in every slot, halving them gains what the longer slot loses.
/// With 9, short slots were 2 ms faster, and with 15 they were no faster.
const MOST_DATAGRAMS_FOR_SHORT_SLOTS: usize = 12;

/// It outlasts most silences of a healthy link. At the peak a failover takes nearly three times as long, because what
/// has piled up must cross the network too.
pub const CRASHED_AFTER: Duration = Duration::from_millis(70);

/// With a spare that is ready, a quiet link gets only this long. Its jitter raises that, up to the time above.
const SUSPECTED_AFTER: Duration = Duration::from_millis(16);

/// A survivor that takes over the gateways of a lost replica set doubles the time between their send windows,
/// and so gets no more packets.
const NODE_MESSAGES_PER_S: u64 = 35_000;
/// A router on its own has no frames to delay, so it takes more messages, and requests wait less for their window.
pub const ROUTER_MESSAGES_PER_S: u64 = 65_000;
const LONGEST_SEND_WINDOW: Duration = Duration::from_millis(8);

/// Slot clocks were seen up to 0.7 ms apart, and half a round trip can hide as much again. Two hops and a sync take
/// longer than this, so answers do not wait for it.
const SKEW_BOUND: Duration = Duration::from_micros(1_500);

pub fn slot(grid: Grid) -> Duration {
    let usual = Settings::default().slot();
    let (peers, shards) = (usize::from(grid.replicas) - 1, usize::from(grid.shards));
    // A router sends to every shard, and a replica to its peers and its routers. A node may be both.
    let datagrams = if grid.routers == 0 {
        peers + 2 * (shards - 1)
    } else {
        shards.max(peers + grid.routers_of_a_replica())
    };
    if datagrams > MOST_DATAGRAMS_FOR_SHORT_SLOTS { 2 * usual } else { usual }
}

pub fn tuning_for(grid: Grid, slot: Duration) -> [Override; 5] {
    let slots =
        |span: Duration| ((span.as_micros() / slot.as_micros()) as u32).max(Tuning::default().loss_bound + 1);
    let messages = if grid.routers == 0 { NODE_MESSAGES_PER_S } else { ROUTER_MESSAGES_PER_S };
    [
        Override::new("crash_after", slots(CRASHED_AFTER)),
        Override::new("suspect_after", slots(SUSPECTED_AFTER)),
        Override::new("skew_bound_micros", SKEW_BOUND.as_micros()),
        Override::new("send_window_budget_per_s", messages),
        Override::new("longest_send_window_micros", LONGEST_SEND_WINDOW.as_micros()),
    ]
}
