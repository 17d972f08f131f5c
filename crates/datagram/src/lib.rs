//! The datagram transport: datagrams beside a gateway's stream. `docs/reference/wire.md` spells out the bytes.
//!
//! A small message costs the kernel twice as much by TCP as by UDP, and brings an acknowledgment of its own.
//! So batches of requests and answers go by datagram when they can. All else stays on the stream: greetings,
//! signs of life, large batches, and whatever a datagram has failed to deliver. The code above sees only whole
//! messages, each exactly once.
//!
//! ```text
//! client::Gateway                                                      router's Connection
//!   Path monitor: when to ask, when to give up                              |
//!   Reliable channel: numbers, acknowledgments, retransmission  <---->  Reliable channel
//! ```
//!
//! [`GatewayEnd`] joins the left-hand side together. Nothing here does I/O or knows a cipher. `net::udp` has the system calls.

mod gateway_end;
mod note;
mod path_monitor;
mod reliable_channel;

pub use gateway_end::GatewayEnd;
pub use note::{Streamed, offer};
pub use path_monitor::{FIRST_WAIT, PathMonitor};
pub use reliable_channel::{Heard, ReliableChannel, Way};

/// The most that a datagram holds, envelope and all. It fits an MTU of 1,500, through a tunnel too.
pub const MAX_DATAGRAM_BYTES: usize = 1_400;

/// The most that a reliable channel puts in one, which leaves space for the envelope.
pub const MAX_NOTE_BYTES: usize = MAX_DATAGRAM_BYTES - 32;
