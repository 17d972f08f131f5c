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
//! | A request | `ordering/sequencer`, `ordering/open`, `transport/link`, `ordering/merge`, `ordering/replica` |
//! | A failover | `membership/peers`, `membership/failure_detector`, `node/membership`, `node/reconfiguration`, [`plan`], [`trim`] |
//! | A node that comes back | `node/transfers`, `recovery/join`, `recovery/checkpoints` |
//! | A node or a replica that leaves | `node/drain`, `node/replicas` |
//! | A backup | `recovery/backup_source` |
//! | The feed | `feed` |
//! | Time | `clock`, `clock/peer_clock`, `node/time` |
//! | Replicas that disagree | `node/alarms` |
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

pub use event::{Cause, Disagreement, Drain, DrainBlocker, Event, Fatal, Names, Reason, Stuck, Unhealthy};
pub use io::{Action, BackupReadRequest, CallId, Config, Now, Stretch, TransferReply, TransferRequest};
pub use membership::peers::Heard;
pub use membership::plan;
pub use membership::trim;
pub use node::Node;
pub use ordering::in_flight::admission_limit;
pub use status::{CheckpointStatus, Counters, Progress, Stage, State, Status};
pub use transport::datagram;
