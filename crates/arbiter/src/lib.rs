//! The arbiter keeps one configuration for each shard, and lets exactly one successor replace it.
//!
//! Two replicas cannot tell a dead peer from a cut cable. Each may propose to go on alone, and the arbiter's
//! compare-and-swap lets one of them win. It keeps no balances, and is on no request's path.
//!
//! It is a few voters, each a process that [`serve`]s. Whoever asks them, through an [`Arbiter`], is the proposer. All that
//! either decides is in the crate `register`. Here are their disks, threads and sockets.

mod client;
mod cluster_record;
mod error;
mod links;
pub mod message;
mod timing;
mod voter;

pub use client::{
    Arbiter, Report, VoterState, VoterStatus, check_release, connect, initialize, initialize_with,
    unlisted_voters,
};
pub use cluster_record::{ClusterRecord, NewChains, Reservation};
pub use error::ArbiterError;
pub use message::Ending;
pub use timing::{CALL_TIMEOUT, SLOW_WRITE};
pub use voter::{log, serve};
