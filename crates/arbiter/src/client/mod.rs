//! Asking the voters: what nodes and an operator's commands can call.

mod beginning;
mod folders;
mod proposers;
mod reservations;
mod survey;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

pub use beginning::{initialize, initialize_with};
use config::Cluster;
use proposers::Proposers;
use register::{Call, Chain, Found, Outcome, Record, VoterId};
pub use survey::{VoterState, VoterStatus, check_release, unlisted_voters};
use tls::Credentials;
use types::{
    ArbiterReply, ArbiterRequest, Configuration, MachineTime, ShardId, SlotMark, Version, VersionState,
    tagged,
};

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
        self.ask_with(request, None)
    }

    /// The same, and tells the voters how far the slots have come.
    pub fn ask_with(
        &mut self,
        request: &ArbiterRequest,
        mark: Option<SlotMark>,
    ) -> Result<Report, ArbiterError> {
        let chain = Chain::Shard(request.shard());
        self.proposers.set_mark(chain, mark);
        let call = match request {
            ArbiterRequest::Swap(next) => Call::swap(next),
            ArbiterRequest::Read(_) => Call::Read,
            ArbiterRequest::Prepare(_) => Call::Prepare,
        };
        let outcome = self.proposers.call(chain, call, CALL_TIMEOUT)?;
        self.proposers.report(outcome)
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

    /// Reads the configurations of the first shards, of their children, and so on.
    ///
    /// A child whose chain still has its reservation gets the first configuration that its parent gave it.
    pub fn report_every_shard(&mut self) -> BTreeMap<ShardId, Result<Report, ArbiterError>> {
        self.proposers.report_every_shard()
    }

    /// The same, in the order of the shards, if every read succeeds.
    pub fn report_all(&mut self) -> Result<Vec<Report>, ArbiterError> {
        self.report_every_shard().into_values().collect()
    }

    /// The latest configuration of `shard` that any voter has shown in earlier calls. It was stored once, but may not be current.
    pub fn last_shown(&self, shard: ShardId) -> Option<Configuration> {
        self.proposers.latest(Chain::Shard(shard))?.configuration().ok()
    }

    /// Reads the cluster's record. There is none until the cluster has begun.
    pub fn cluster_record(&mut self) -> Result<Option<ClusterRecord>, ArbiterError> {
        self.call_cluster(Call::Read, CALL_TIMEOUT)
    }

    /// Stores `next`, if the cluster's record has the revision before it. Either way, returns what is stored.
    pub fn swap_cluster_record(
        &mut self,
        next: &ClusterRecord,
    ) -> Result<Option<ClusterRecord>, ArbiterError> {
        self.call_cluster(Call::swap_cluster(tagged::encode(next).into()), OPERATOR_TIMEOUT)
    }

    fn call_cluster(&mut self, call: Call, timeout: Duration) -> Result<Option<ClusterRecord>, ArbiterError> {
        let outcome = self.proposers.call(Chain::Cluster, call, timeout)?;
        let decode = |it: &Record| tagged::decode(&it.value).map_err(|_| ArbiterError::Unreadable(it.chain));
        record_of(&outcome).map(decode).transpose()
    }

    /// Drops a voter from every record. It must have stopped, or else it adds itself again.
    pub fn remove_voter(&mut self, number: u8) -> Result<(), ArbiterError> {
        let (voter, grid) = (VoterId(number), self.proposers.cluster().grid);
        let reserved = match self.begin_new_chains() {
            Err(ArbiterError::NotBegun) => Vec::new(),
            record => record?.reservations,
        };
        let shards = grid.first_shards().chain(reserved.iter().map(|it| it.child));
        let chains = shards.map(Chain::Shard).chain([Chain::Cluster]);
        let calls = chains.map(|chain| (chain, Call::Remove { voter, f: self.proposers.f() })).collect();
        for outcome in self.proposers.call_all(calls, OPERATOR_TIMEOUT) {
            if let Some(record) = record_of(&outcome?).filter(|it| it.seat(voter).is_some()) {
                return Err(ArbiterError::TooFewVoters(voter, record.chain));
            }
        }
        Ok(())
    }
}

impl Proposers {
    fn report_every_shard(&mut self) -> BTreeMap<ShardId, Result<Report, ArbiterError>> {
        let mut reports = BTreeMap::new();
        let mut unread: BTreeMap<_, _> = self.cluster().grid.first_shards().map(|it| (it, None)).collect();
        while !unread.is_empty() {
            let found = self.report_each(unread.keys().copied());
            for ((shard, first), mut report) in std::mem::take(&mut unread).into_iter().zip(found) {
                // A split is never taken back, so a record need not be current to show one.
                let shown = self.latest(Chain::Shard(shard)).and_then(|it| it.configuration().ok());
                unread.extend(shown.into_iter().flat_map(|it| it.children).map(|it| (it.shard, Some(it))));
                if let Ok(Report { configuration, .. }) = &mut report
                    && configuration.as_ref().is_some_and(Configuration::is_reservation)
                {
                    *configuration = first;
                }
                reports.insert(shard, report);
            }
            unread.retain(|shard, _| !reports.contains_key(shard));
        }
        reports
    }

    fn report_each(
        &mut self,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Vec<Result<Report, ArbiterError>> {
        let calls: Vec<_> = shards.into_iter().map(|shard| (Chain::Shard(shard), Call::Read)).collect();
        let timeout = CALL_TIMEOUT + TIMEOUT_PER_CHAIN * calls.len() as u32;
        self.call_all(calls, timeout).into_iter().map(|outcome| self.report(outcome?)).collect()
    }

    fn report(&self, outcome: Outcome) -> Result<Report, ArbiterError> {
        Ok(Report {
            configuration: configuration_of(&outcome)?,
            clocks: outcome.clocks,
            mark: outcome.mark,
            versions: self.versions(),
        })
    }
}

fn configuration_of(outcome: &Outcome) -> Result<Option<Configuration>, ArbiterError> {
    let decode = |it: &Record| it.configuration().map_err(|_| ArbiterError::Unreadable(it.chain));
    record_of(outcome).map(decode).transpose()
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
    /// The furthest of their marks.
    pub mark: Option<SlotMark>,
    /// The latest that any voter has said of versions, in this call or an earlier one.
    pub versions: Option<VersionState>,
}

impl Report {
    /// The version in use, as far as the voters and the configuration show it. One from before a migration shows nothing.
    pub fn version_in_use(&self) -> Option<Version> {
        let of_shard = self.configuration.as_ref().map(|it| it.version).filter(|&it| it >= Version::OLDEST);
        self.versions.map(|it| it.version_in_use).max(of_shard)
    }
}

impl From<Report> for ArbiterReply {
    fn from(report: Report) -> Self {
        let (version_in_use, Report { configuration, clocks, mark, .. }) =
            (report.version_in_use().unwrap_or_default(), report);
        configuration.map_or(Self::NotBegun, |configuration| Self::Current {
            version_in_use,
            configuration,
            clocks,
            mark,
        })
    }
}
