//! The arbiter's register: chains of records that a few voters keep, although their disks may go back or be wiped.
//!
//! The voters of record k choose record k+1 by single-decree Paxos. Plain Paxos trusts every disk. Here a record also names
//! the life of each voter, so a proposer can tell who has restarted since, and then asks for more voters. `docs/operating/voters.md`
//! has the rules, V1 to V9.
//!
//! Nothing here does I/O. A [`Voter`] answers requests, a [`Proposer`] makes one read or swap out of them, and a [`Steward`]
//! beside each voter keeps the records' lists of voters up to date.

mod attendance;
mod message;
mod proposer;
mod quorum;
mod record;
mod steward;
pub mod timing;
mod voter;

pub use attendance::{Attendance, Report};
pub use message::{Answer, Ask, Ballot, Contacts, Misses, Reply, Request, Summary, Tag};
pub use proposer::{Call, Follows, Found, Outcome, Proposer, Upkeep};
pub use quorum::tolerance;
pub use record::{Chain, DiskId, Life, Peer, Rank, Record, Seat, VoterId, value_of};
pub use steward::Steward;
pub use voter::{ChainState, Voter, forebears};
