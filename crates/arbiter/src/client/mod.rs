//! Asking the voters: what nodes and an operator's commands can call.

mod beginning;
mod folders;
mod proposers;
mod survey;

use std::io;

pub use beginning::{initialize, initialize_with};
use config::Cluster;
use proposers::Proposers;
use register::{Call, Chain, Found, Outcome, Record, VoterId};
pub use survey::{VoterState, VoterStatus};
use tls::Credentials;
use types::{ArbiterReply, ArbiterRequest, Configuration, Grid, MachineTime, ShardId, tagged};

use crate::links::Links;
use crate::timing::{OPERATOR_TIMEOUT, TIMEOUT_PER_CHAIN};
use crate::{ArbiterError, CALL_TIMEOUT, ClusterRecord};

/// A cluster's voters, as one caller sees them. It follows the cluster file, and reconnects by itself. After an error a change
/// may still have been made, or may be made later. Every call is safe to repeat.
pub struct Arbiter {
    proposers: Proposers,
    credentials: Credentials,
}

/// The voters that the cluster file names. Nothing is sent until the first call.
pub fn connect(cluster: &Cluster, credentials: Credentials) -> Arbiter {
    Arbiter {
        proposers: Proposers::new(cluster, Box::new(Links::new(cluster, credentials.clone()))),
        credentials,
    }
}

impl Arbiter {
    /// Reads or swaps, within [`CALL_TIMEOUT`].
    pub fn ask(&mut self, request: &ArbiterRequest) -> Result<Report, ArbiterError> {
        let call = match request {
            ArbiterRequest::Swap(next) => Call::swap(next),
            ArbiterRequest::Read(_) => Call::Read,
        };
        Report::of(self.proposers.call(Chain::Shard(request.shard()), call, CALL_TIMEOUT)?)
    }

    /// Connects now, and between calls keeps the connections open and hears every voter's clock. This may take as long as a call.
    pub fn keep_warm(&mut self) -> io::Result<()> {
        self.proposers.keep_warm()
    }

    /// Reads one shard's configuration.
    pub fn report(&mut self, shard: ShardId) -> Result<Report, ArbiterError> {
        self.ask(&ArbiterRequest::Read(shard))
    }

    /// Reads these shards' configurations, all at once.
    pub fn report_each(
        &mut self,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Vec<Result<Report, ArbiterError>> {
        self.proposers.report_each(shards)
    }

    /// Reads every shard's configuration, all at once.
    pub fn report_all(&mut self, grid: Grid) -> Result<Vec<Report>, ArbiterError> {
        self.report_each(grid.shard_ids()).into_iter().collect()
    }

    /// The latest configuration of `shard` that any voter has shown in earlier calls. It was stored once, but may not be current.
    pub fn last_shown(&self, shard: ShardId) -> Option<Configuration> {
        self.proposers.latest(Chain::Shard(shard))?.configuration().ok()
    }

    /// Reads the cluster's record. There is none until the cluster has begun.
    pub fn cluster_record(&mut self) -> Result<Option<ClusterRecord>, ArbiterError> {
        let outcome = self.proposers.call(Chain::Cluster, Call::Read, CALL_TIMEOUT)?;
        let decode = |it: &Record| tagged::decode(&it.value).map_err(|_| ArbiterError::Unreadable(it.chain));
        record_of(&outcome).map(decode).transpose()
    }

    /// Drops a voter from every record. It must have stopped, or else it adds itself again.
    pub fn remove_voter(&mut self, number: u8) -> Result<(), ArbiterError> {
        let (voter, grid) = (VoterId(number), self.proposers.cluster().grid);
        let chains = grid.shard_ids().map(Chain::Shard).chain([Chain::Cluster]);
        let calls = chains.map(|chain| (chain, Call::Remove(voter))).collect();
        for outcome in self.proposers.call_all(calls, OPERATOR_TIMEOUT) {
            if let Some(record) = record_of(&outcome?).filter(|it| it.seat(voter).is_some()) {
                return Err(ArbiterError::TooFewVoters(voter, record.chain));
            }
        }
        Ok(())
    }
}

impl Proposers {
    fn report_each(
        &mut self,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Vec<Result<Report, ArbiterError>> {
        let calls: Vec<_> = shards.into_iter().map(|shard| (Chain::Shard(shard), Call::Read)).collect();
        let timeout = CALL_TIMEOUT + TIMEOUT_PER_CHAIN * calls.len() as u32;
        self.call_all(calls, timeout).into_iter().map(|outcome| Report::of(outcome?)).collect()
    }
}

fn record_of(outcome: &Outcome) -> Option<&Record> {
    match &outcome.found {
        Found::Current(record) => Some(record),
        Found::Missing | Found::NoQuorum => None,
    }
}

/// What a quorum of voters had at some instant during a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The shard's configuration. With none, the cluster has not begun, or every voter that replied has lost its disk.
    pub configuration: Option<Configuration>,
    /// The voters' wall clocks, one for each machine. Of a voter that was not in the quorum it is the last recent reading.
    pub clocks: Vec<MachineTime>,
}

impl Report {
    fn of(outcome: Outcome) -> Result<Self, ArbiterError> {
        let decode = |it: &Record| it.configuration().map_err(|_| ArbiterError::Unreadable(it.chain));
        Ok(Self { configuration: record_of(&outcome).map(decode).transpose()?, clocks: outcome.clocks })
    }
}

impl From<Report> for ArbiterReply {
    fn from(Report { configuration, clocks }: Report) -> Self {
        configuration.map_or(Self::NotBegun, |configuration| Self::Current { configuration, clocks })
    }
}
