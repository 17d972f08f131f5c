//! One shard: slots, epochs and recovery, with no I/O.
//!
//! **The clock decides the order and the pace; only evidence decides what is acknowledged.** Bad timing can
//! then cost time, never a right answer. `docs/internals/protocol.md` states the protocol and its numbered rules.
//!
//! A [`Node`] has no sockets, disks, threads, clocks or randomness of its own. The real process and the
//! simulator drive the same code.
//!
//! | To follow | Read |
//! | --- | --- |
//! | A request | `transport/session`, `node/routers`, `ordering/sequencer`, `ordering/open`, `transport/link`, `ordering/merge`, `ordering/replica` |
//! | A failover | `membership/peers`, `membership/failure_detector`, `membership/reconfiguration`, `node/membership`, [`plan`], [`trim`] |
//! | A node that comes back | `node/copies`, `recovery/join`, `recovery/checkpoints` |
//! | A witness | `node/standby`, `ordering/witness`, `membership/retirement`, [`keep`] |
//! | A replica that is slow, or lost | `membership/slowness`, `membership/absence`, `membership/replacement` |
//! | A node or a replica that leaves | `node/drain`, `node/replicas` |
//! | A split | `membership/split`, `node/split` |
//! | A backup | `recovery/backup_source` |
//! | The feed | `feed` |
//! | Time | [`clock`], `node/time` |
//! | Every timeout | [`Timing`] |
//! | Replicas that disagree | `node/alarms` |
//! | Whether an operator's change is harmless | [`change`] |
//! | An operator's steps after a disaster | [`recover`] |

pub mod clock;
mod context;
mod distance;
mod event;
mod feed;
mod io;
mod membership;
mod node;
mod ordering;
mod quiet_pace;
mod recovery;
mod status;
mod timing;
pub mod transport;
mod witness_pace;

pub use event::{
    Cause, Contradictor, Disagreement, Drain, DrainBlocker, Event, Fatal, Names, Reason, Stuck, Unhealthy,
};
pub use io::{Action, BackupReadRequest, CallId, Config, CopyReply, CopyRequest, LogRange, Now, PeerRequest};
pub use membership::peers::Heard;
pub use membership::split::{SplitOrder, SplitRefusal};
pub use membership::{change, keep, lease, plan, recover, trim};
pub use node::{FeedService, Node, Workload};
pub use ordering::agreement::Agreement;
pub use ordering::in_flight::{admission_limit, batch_cost, sequencer_limit};
pub use ordering::loan::{Applied, Loan};
pub use ordering::pledges::{Finding, Pledges};
pub use ordering::sequencer::{Batch, Reply};
pub use status::{CheckpointStatus, Counters, Holdup, Progress, Stage, State, Status};
pub use timing::{AwakeClock, Timing};
pub use transport::datagram;
pub use witness_pace::most_witnesses;
