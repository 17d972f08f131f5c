//! The timing that suits a cluster whose frames cross a network.
//!
//! The defaults are for one machine, where a hop is nearly free and no link stalls. Between machines a hop takes
//! longer than a sync, packets are what runs out first, and a healthy link is now and then silent for 50 ms.

use std::time::Duration;

use config::Override;
use types::{Grid, Settings, Tuning};

/// A node sends each peer a frame in every slot. Beyond this many nodes, sending half as many frames saves
/// as much latency as a slot of twice the length adds.
const MOST_NODES_FOR_SHORT_SLOTS: usize = 8;

/// It outlasts most silences of a healthy link. At the peak a failover takes nearly three times as long, because what
/// has piled up must cross the network too.
pub const CRASHED_AFTER: Duration = Duration::from_millis(70);

/// A survivor that takes over the gateways of a lost replica set doubles the time between their send windows,
/// and so gets no more packets.
const SEND_WINDOW_BUDGET_PER_S: u64 = 35_000;
const LONGEST_SEND_WINDOW: Duration = Duration::from_millis(8);

pub fn slot(grid: Grid) -> Duration {
    let usual = Settings::default().slot();
    if grid.size() > MOST_NODES_FOR_SHORT_SLOTS { 2 * usual } else { usual }
}

pub fn tuning_for(slot: Duration) -> [Override; 3] {
    let slots = (CRASHED_AFTER.as_micros() / slot.as_micros()) as u32;
    [
        Override::new("crash_after", slots.max(Tuning::default().loss_bound + 1)),
        Override::new("send_window_budget_per_s", SEND_WINDOW_BUDGET_PER_S),
        Override::new("longest_send_window_micros", LONGEST_SEND_WINDOW.as_micros()),
    ]
}
