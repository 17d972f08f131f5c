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
//! | A request | `lane`, `open`, `link`, `merge`, `copy` |
//! | A failover | `peers`, `watch`, `node/membership`, `node/succession`, [`plan`], [`trim`] |
//! | A node that comes back | `node/transfers`, `join`, `checkpoints` |
//! | A node or a replica that leaves | `node/drain`, `node/replicas` |
//! | A backup | `lender` |
//! | The feed | `feed` |
//! | Time | `clock`, `peer_clock`, `node/time` |
//! | Copies that disagree | `node/alarms` |
//! | An operator's steps after a disaster | [`recover`] |

mod checkpoints;
mod clock;
mod context;
mod copy;
pub mod datagram;
mod event;
mod feed;
mod in_flight;
mod io;
mod join;
mod lane;
mod lender;
mod liaison;
mod link;
mod merge;
mod node;
mod open;
mod paths;
mod peer_clock;
mod peers;
pub mod plan;
pub mod recover;
mod status;
pub mod trim;
mod watch;
mod withheld;

pub use event::{Cause, Disagreement, Drain, Event, Fatal, Hindrance, Names, Reason, Stuck, Unfit};
pub use in_flight::admission_limit;
pub use io::{Action, CallId, Config, LoanRequest, Now, Stretch, TransferReply, TransferRequest};
pub use node::Node;
pub use peers::Heard;
pub use status::{CheckpointStatus, Counters, Progress, Stage, State, Status};
