//! What is said on a voter's port. Each message is [`types::tagged`], and the stream's greeting has the version.

use std::collections::BTreeSet;

use config::{Cluster, VoterConfig};
use net::{Link, NetError, Service, Terms};
use register::{Misses, Peer, Reply, Request, Seat, Summary, VoterId};
use serde::{Deserialize, Serialize};
use types::{Grid, MachineTime, VersionState, Versions};

use crate::CALL_TIMEOUT;

/// A configuration takes a few KiB.
pub(crate) const MOST_VALUE_BYTES: usize = 64 << 10;

/// The most requests in one message: one for each chain, and a survey. They share a round trip and a sync.
pub(crate) const MOST_REQUESTS: usize = Grid::MAX_SHARDS + 2;

/// A request has two records at most, so a full message has room for configurations of over 60 KiB.
pub(crate) const TERMS: Terms = Terms {
    service: Service::Arbiter,
    message_bytes: 2 * MOST_VALUE_BYTES * MOST_REQUESTS,
    timeout: CALL_TIMEOUT,
};

/// A message to a voter. Each is safe to repeat.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToVoter {
    /// Requests of the register.
    Requests(Vec<Request>),
    /// What is the time on its machine?
    Time,
    /// Who is it, and what does it have?
    Status,
    /// It should end.
    Stop(Ending),
}

/// A voter's message in reply.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromVoter {
    /// One for each request that the caller's certificate allows.
    Replies(Vec<Reply>),
    /// Its wall clock.
    Time(MachineTime),
    /// Its status.
    Status(Status),
    /// It answers nothing more.
    Stopping,
    /// It does not restart, for this reason.
    Refused(String),
}

/// What a voter says of itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    /// Who it is.
    pub seat: Seat,
    /// Its process.
    pub pid: u32,
    /// What it has.
    pub chains: Vec<Summary>,
    /// The release that it runs.
    pub release: String,
    /// The versions that this speaks.
    pub speaks: Versions,
    /// What its latest record of the cluster says of versions.
    pub versions: Option<VersionState>,
    /// Whom its steward misses.
    #[serde(default)]
    pub misses: Misses,
    /// Whether it cannot use its `revoked.pem`.
    #[serde(default)]
    pub lacks_revocation_list: bool,
    /// Which voters it knows of.
    #[serde(default)]
    pub roll: Roll,
}

/// The voters that one voter knows of. Releases before 0.4 tell of none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// Those with a seat in any of its records.
    pub seated: BTreeSet<u8>,
    /// Those of them that its steward reaches.
    pub heard: BTreeSet<u8>,
    /// Those of its cluster file.
    pub in_file: BTreeSet<u8>,
}

/// How an operator wants a voter's process to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// For good.
    Exit,
    /// By starting its program again.
    Restart,
}

pub(crate) fn call(link: &mut Link<String>, message: &ToVoter) -> Result<FromVoter, NetError> {
    link.call(message)
}

pub(crate) fn peer_of(voter: &VoterConfig) -> Peer {
    Peer { id: VoterId(voter.number), address: voter.address.to_string() }
}

pub(crate) fn directory_of(cluster: &Cluster) -> Vec<Peer> {
    cluster.voters.iter().map(peer_of).collect()
}
