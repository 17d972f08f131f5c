//! Slots, epochs and recovery, with no I/O.
//!
//! **The clock decides the order and the pace; only evidence decides what is acknowledged.** Bad timing can
//! then cost time, never a right answer. `docs/protocol.md` states the protocol and its numbered rules.
//!
//! A [`Node`] has no sockets, disks, threads, clocks or randomness of its own. The real process and the
//! simulator drive the same code.
//!
//! | To follow | Read |
//! | --- | --- |
//! | A request | `ordering/lane`, `ordering/open`, `transport/link`, `ordering/merge`, `ordering/copy` |
//! | A failover | `membership/peers`, `membership/watch`, `node/membership`, `node/succession`, [`plan`], [`trim`] |
//! | A node that comes back | `node/transfers`, `recovery/join`, `recovery/checkpoints` |
//! | A node or a replica that leaves | `node/drain`, `node/replicas` |
//! | A backup | `recovery/lender` |
//! | The feed | `feed` |
//! | Time | `clock`, `clock/peer_clock`, `node/time` |
//! | Copies that disagree | `node/alarms` |
//! | An operator's steps after a disaster | [`recover`] |

mod clock;
mod context;
mod event;
mod feed;
mod io;
mod membership;
mod node;
mod ordering;
pub mod recover;
mod recovery;
mod status;
mod transport;

pub use event::{Cause, Disagreement, Drain, Event, Fatal, Hindrance, Names, Reason, Stuck, Unfit};
pub use io::{Action, CallId, Config, LoanRequest, Now, Stretch, TransferReply, TransferRequest};
pub use membership::peers::Heard;
pub use membership::plan;
pub use membership::trim;
pub use node::Node;
pub use ordering::in_flight::admission_limit;
pub use status::{CheckpointStatus, Counters, Progress, Stage, State, Status};
pub use transport::datagram;
