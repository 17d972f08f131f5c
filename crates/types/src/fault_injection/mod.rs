//! The clock layer and the network layer: seeded faults on the path that is shipped.
//!
//! They stand in for a clock network and scheduled switches, and for the ways in which those fail. Both are
//! pure, so the node and the simulator run the same code, and both cost a few comparisons when no fault is
//! set.

mod clock;
mod faults;
mod host_clock;
mod network;

pub use clock::ClockLayer;
pub use faults::{ClockFaults, Faults, NetworkFaults, OutOfRange};
pub use host_clock::HostClock;
pub use network::NetworkLayer;
