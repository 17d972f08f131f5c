//! What an operator can ask of a running node. Each function makes one call with the operator's certificate,
//! which blocks for at most [`CALL_TIMEOUT`].

mod lineup;
mod reach;
pub(crate) mod service;
mod shards;
pub mod survey;

use std::collections::BTreeSet;
use std::time::Duration;

use config::{Address, Cluster};
use net::metrics::Histogram;
use net::versions::OlderReader;
use net::{Link, Mismatch, NetError, Service, Terms};
use protocol::recover::{Consent, Testimonies};
use protocol::{State, Status};
use router::{ForwarderStatus, RouterStats};
use serde::{Deserialize, Serialize};
use storage::DiskFault;
use tls::{Role, TrustError};
use types::fault_injection::Faults;
use types::{Budgets, Configuration, Epoch, MemberId, NodeId, NodeSet, ShardId, Version, Versions};

pub use self::lineup::Lineup;
pub use self::reach::unreached_voters;
pub use self::shards::Shards;
pub use crate::datagrams::DatagramStats;
pub use crate::monitor::Stages;

/// A node answers within a slot or two, even while it recovers. One that takes this long is frozen or gone.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A command that is killed must not hold up the next for ever.
pub const LEAVING_FOR: Duration = Duration::from_secs(20);

/// A spare's report has about 2 KiB for each of its witnesses.
const TERMS: Terms = Terms { service: Service::Admin, message_bytes: 4 << 20, timeout: CALL_TIMEOUT };

/// A running node's account of itself.
pub type NodeReport = Report<Status>;
/// The same for any process. A spare, or a router that runs on its own, has no replica to give a status.
pub type ProcessReport = Report<Option<Status>>;

/// A running process's account of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report<S> {
    /// The release that it runs.
    pub version: String,
    /// Its process.
    pub pid: u32,
    /// The other nodes in that process.
    #[serde(default, with = "types::node_list")]
    pub neighbours: NodeSet,
    /// Whether it has such, and the process has been asked to leave. The drain may have been put off, or be over for this node.
    #[serde(default)]
    pub leaves_with_neighbours: bool,
    /// How long that has run.
    pub uptime: Duration,
    /// Whether gateways should use it.
    pub is_serving: bool,
    /// Whether it is a router on its own that has been asked to leave.
    pub is_draining_router: bool,
    /// What its replica says.
    pub status: S,
    /// What its witnesses say: one for each shard that it stands by for.
    pub witnesses: Vec<Status>,
    /// Whether it has the memory and the disk to be a replica.
    pub has_room: bool,
    /// How its router's requests fare with the shards.
    pub forwarder: ForwarderStatus,
    /// Commands that it has replayed from its own log since it started.
    pub replayed_commands: u64,
    /// How many answers its router has had from the shards, by the number of their outcome.
    pub outcomes: Vec<u64>,
    /// Its gateways' traffic.
    pub router: RouterStats,
    /// Its peers' traffic.
    pub datagrams: DatagramStats,
    /// How well it keeps time.
    pub timings: Timings,
    /// What its clock and network layers inject.
    #[serde(default, deserialize_with = "types::tagged::or_default")]
    pub faults: Faults,
    /// Whether it cannot use its `revoked.pem`.
    #[serde(default)]
    pub lacks_revocation_list: bool,
    /// In how many files the members that it no longer has had found corruption.
    #[serde(default)]
    pub earlier_corruption: u64,
    /// How many transfers it has seen end as `verdict_lost`.
    #[serde(default)]
    pub lost_verdicts: u64,
    /// What a continuous backup's follower has told it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<crate::Restorable>,
}

impl ProcessReport {
    /// The state of a replica that takes requests, but has yet to fetch the feed that no archive has.
    pub const FETCHING: &str = "fetching";

    /// What it is doing, in a word. A router on its own that is `stalled` reaches no shard.
    pub fn state_name(&self) -> &'static str {
        match &self.status {
            Some(status) if status.state == State::Serving && status.is_completing_feed => Self::FETCHING,
            Some(status) => status.state.name(),
            None if self.is_draining_router => "draining",
            None if let Some(witness) = self.busiest_witness() => match witness.state {
                State::Serving => "witness",
                state => state.name(),
            },
            None if self.is_serving => State::Serving.name(),
            None => State::Stalled.name(),
        }
    }

    /// Whether it takes requests, and has recovered so far that another replica of its shard may go.
    pub fn is_ready(&self) -> bool {
        self.is_serving && !self.status.as_ref().is_some_and(|it| it.is_completing_feed)
    }

    /// What its replica and its witnesses say.
    pub fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.status.iter().chain(&self.witnesses)
    }

    /// The witness that has most to do with its shard.
    pub fn busiest_witness(&self) -> Option<&Status> {
        self.witnesses.iter().max_by_key(|witness| match witness.state {
            State::Standby => 0,
            State::Joining => 1,
            State::Serving => 2,
            State::Sealed | State::Stalled | State::Diverged | State::ReplayDiffers => 3,
        })
    }

    /// Whether it has no replica, and is ready to stand in for one of each of its shards.
    pub fn is_standing_by(&self) -> bool {
        self.status.is_none() && self.busiest_witness().is_some_and(|it| it.state == State::Standby)
    }

    /// Whether it is [standing by](Self::is_standing_by), for `shard` among others, and means to stay.
    pub fn stands_by_for(&self, shard: ShardId) -> bool {
        self.is_standing_by() && !self.is_draining() && self.witnesses.iter().any(|it| it.shard == shard)
    }

    /// Whether it has been asked to leave.
    pub fn is_draining(&self) -> bool {
        self.is_draining_router
            || self.leaves_with_neighbours
            || self.statuses().any(|status| status.drain.is_some())
    }

    /// The report of a node, if that is what this is.
    pub fn of_node(self) -> Option<NodeReport> {
        let Self {
            version,
            pid,
            neighbours,
            leaves_with_neighbours,
            uptime,
            is_serving,
            is_draining_router,
            status,
            witnesses,
            has_room,
            forwarder,
            replayed_commands,
            outcomes,
            router,
            datagrams,
            timings,
            faults,
            lacks_revocation_list,
            earlier_corruption,
            lost_verdicts,
            backup,
        } = self;
        let status = status?;
        Some(Report {
            version,
            pid,
            neighbours,
            leaves_with_neighbours,
            uptime,
            is_serving,
            is_draining_router,
            status,
            witnesses,
            has_room,
            forwarder,
            replayed_commands,
            outcomes,
            router,
            datagrams,
            timings,
            faults,
            lacks_revocation_list,
            earlier_corruption,
            lost_verdicts,
            backup,
        })
    }
}

/// The times that decide whether a node keeps its schedule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    /// From reading a request until its batch is answered.
    pub answer: Histogram,
    /// Writing and syncing one batch of the log.
    pub sync: Histogram,
    /// How long after a deadline, such as the end of a slot, the core thread woke.
    pub lateness: Histogram,
    /// One iteration of the core thread.
    pub iteration: Histogram,
    /// Applying one run of entries on the ledger thread.
    #[serde(default)]
    pub apply: Histogram,
    /// Each stage of a request.
    #[serde(default)]
    pub stages: Stages,
}

/// What a replica has to grow into.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    /// All that its machine or container has.
    pub memory: u64,
    /// On its data folder's file system.
    pub free_disk: u64,
    /// What its ledger takes now of each budget.
    pub taken: Budgets,
}

/// What a process's host could give to one more replica.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Space {
    /// All the memory that it has.
    pub host_memory: u64,
    /// What nobody uses of that.
    pub free_memory: u64,
    /// On the file system of the process's data folder.
    pub free_disk: u64,
}

/// What a process runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.2.0`.
    pub name: String,
    /// The versions that it speaks.
    pub speaks: Versions,
    /// The version that it knows to be in use.
    pub in_use: Option<Version>,
    /// Readers of older releases that have called it lately.
    pub older_readers: Vec<OlderReader>,
}

/// What a process does once its node has drained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AfterDrain {
    /// It ends.
    Exit,
    /// It executes its program again.
    Restart,
}

/// Why a node did not do what it was asked.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// The operator's certificate cannot be used.
    #[error(transparent)]
    Certificate(#[from] TrustError),
    /// The call failed.
    #[error("cannot reach {name} at {address}: {cause}; see that it runs there")]
    Unreachable {
        /// The node.
        name: String,
        /// Where it should listen.
        address: Address,
        /// What went wrong.
        cause: NetError,
    },
    /// The node runs a release that this one cannot talk with.
    #[error("cannot talk with {name}: {mismatch}")]
    OtherVersion {
        /// The node.
        name: String,
        /// The versions.
        mismatch: Mismatch,
    },
    /// The node said no.
    #[error("{name} refused: {reason}")]
    Refused {
        /// The node.
        name: String,
        /// Why, and what to do.
        reason: String,
    },
}

#[derive(Debug, Serialize, Deserialize)]
enum Request {
    Status,
    Configuration,
    SetFaults(Box<Faults>),
    SetDiskFault(DiskFault),
    AcceptLoss(Consent),
    AcceptTime,
    Drain(AfterDrain),
    Testify(ShardId),
    Room,
    RaiseBudgets(Budgets),
    SetLeaving(bool),
    IsLeaving,
    FindSuccessor,
    GiveUp(MemberId, Epoch),
    Release,
    Space,
    CancelSplit,
    KnownSpares,
    /// The order holds only in this epoch.
    SplitIn(Epoch, ShardId, #[serde(with = "types::node_list")] NodeSet),
    UnreachedVoters,
    /// These nodes of the process then stay away. Only a node that has neighbours is asked so.
    DrainTogether(#[serde(with = "types::node_list")] NodeSet),
}

#[derive(Debug, Serialize, Deserialize)]
enum Reply {
    Status(Box<ProcessReport>),
    Configuration(Option<Configuration>),
    Done,
    Refused(String),
    Testimonies(Testimonies),
    Room(Option<Room>),
    Raised(ShardId),
    IsLeaving(bool),
    Release(Release),
    Space(Space),
    KnownSpares(u16),
    UnreachedVoters(BTreeSet<u8>),
}

/// What the node is doing.
pub fn status(cluster: &Cluster, node: NodeId) -> Result<NodeReport, AdminError> {
    Line::to(cluster, node)?.status()
}

/// What a node or a router is doing.
pub fn process_status(cluster: &Cluster, process: NodeId) -> Result<ProcessReport, AdminError> {
    Line::to(cluster, process)?.process_status()
}

/// What the process runs.
pub fn release(cluster: &Cluster, process: NodeId, timeout: Duration) -> Result<Release, AdminError> {
    Line::with_timeout(cluster, process, timeout)?.call(&Request::Release, |reply| match reply {
        Reply::Release(release) => Some(release),
        _ => None,
    })
}

/// The newest configuration that the node's replica has seen.
pub fn configuration(cluster: &Cluster, node: NodeId) -> Result<Option<Configuration>, AdminError> {
    Line::to(cluster, node)?.call(&Request::Configuration, |reply| match reply {
        Reply::Configuration(configuration) => Some(configuration),
        _ => None,
    })
}

/// What the process's replica and witness of `shard`, if it has them, know that decides how to recover from a disaster. See
/// [`protocol::Node::testify`].
pub fn testify(cluster: &Cluster, node: NodeId, shard: ShardId) -> Result<Testimonies, AdminError> {
    Line::to(cluster, node)?.call(&Request::Testify(shard), |reply| match reply {
        Reply::Testimonies(testimonies) => Some(testimonies),
        _ => None,
    })
}

/// Replaces what the node's clock and network layers inject, if its cluster file allows faults.
pub fn set_faults(cluster: &Cluster, node: NodeId, faults: Faults) -> Result<(), AdminError> {
    order(cluster, node, &Request::SetFaults(Box::new(faults)))
}

/// Makes the node's disk misbehave, or behave again, if its cluster file allows faults.
pub fn set_disk_fault(cluster: &Cluster, node: NodeId, fault: DiskFault) -> Result<(), AdminError> {
    order(cluster, node, &Request::SetDiskFault(fault))
}

/// Lets an epoch end without the missing replicas of a shard (Rule 10). Tell every node that can be reached.
pub fn accept_loss(cluster: &Cluster, node: NodeId, consent: Consent) -> Result<(), AdminError> {
    order(cluster, node, &Request::AcceptLoss(consent))
}

/// Has the node begin to drain, unless its shard needs it. Any neighbours drain with it, and start again.
pub fn drain(cluster: &Cluster, node: NodeId, afterward: AfterDrain) -> Result<(), AdminError> {
    order(cluster, node, &Request::Drain(afterward))
}

/// The same for a node that has neighbours. Those of its process that are among `staying_away` do not start again.
pub fn drain_together(cluster: &Cluster, node: NodeId, staying_away: NodeSet) -> Result<(), AdminError> {
    order(cluster, node, &Request::DrainTogether(staying_away))
}

/// Has a spare copy the shard of the process's replica, to take its place when it drains. Repeat this every few seconds until then.
pub fn find_successor(cluster: &Cluster, process: NodeId) -> Result<(), AdminError> {
    order(cluster, process, &Request::FindSuccessor)
}

/// Has the process follow a leap of the wall clocks that the monotonic clocks deny (Rule 5).
pub fn accept_time(cluster: &Cluster, process: NodeId) -> Result<(), AdminError> {
    order(cluster, process, &Request::AcceptTime)
}

/// Tells a replica that the disk of `lost`, which `epoch` counts on, is gone for good (Rule 18).
pub fn give_up(cluster: &Cluster, replica: NodeId, lost: MemberId, epoch: Epoch) -> Result<(), AdminError> {
    order(cluster, replica, &Request::GiveUp(lost, epoch))
}

/// Notes on a router, for [`LEAVING_FOR`], that a command means to drain it. Or takes that note away.
pub fn set_leaving(cluster: &Cluster, router: NodeId, is_leaving: bool) -> Result<(), AdminError> {
    order(cluster, router, &Request::SetLeaving(is_leaving))
}

/// Whether the router has such a note.
pub fn is_leaving(cluster: &Cluster, router: NodeId) -> Result<bool, AdminError> {
    Line::to(cluster, router)?.call(&Request::IsLeaving, |reply| match reply {
        Reply::IsLeaving(is_leaving) => Some(is_leaving),
        _ => None,
    })
}

/// `None` if the process has no replica.
pub fn room(cluster: &Cluster, process: NodeId) -> Result<Option<Room>, AdminError> {
    Line::to(cluster, process)?.call(&Request::Room, |reply| match reply {
        Reply::Room(room) => Some(room),
        _ => None,
    })
}

/// Raises the budgets of the shard that the process has a replica of. Returns that shard once it has decided the command.
pub fn raise_budgets(cluster: &Cluster, process: NodeId, budgets: Budgets) -> Result<ShardId, AdminError> {
    Line::to(cluster, process)?.call(&Request::RaiseBudgets(budgets), |reply| match reply {
        Reply::Raised(shard) => Some(shard),
        _ => None,
    })
}

/// What the host of a node or a spare has left.
pub fn space(cluster: &Cluster, process: NodeId) -> Result<Space, AdminError> {
    Line::to(cluster, process)?.call(&Request::Space, |reply| match reply {
        Reply::Space(space) => Some(space),
        _ => None,
    })
}

/// How many spares the process's own cluster file has.
pub fn known_spares(cluster: &Cluster, process: NodeId) -> Result<u16, AdminError> {
    Line::to(cluster, process)?.call(&Request::KnownSpares, |reply| match reply {
        Reply::KnownSpares(spares) => Some(spares),
        _ => None,
    })
}

/// Has a member split its shard onto `spares`, as `child`, whose number must be reserved. Repeat this until the configuration shows it.
/// The member refuses if the shard has left the epoch of `parent`, as it does when the split is cancelled.
pub fn split(
    cluster: &Cluster,
    member: NodeId,
    parent: &Configuration,
    child: ShardId,
    spares: NodeSet,
) -> Result<(), AdminError> {
    order(cluster, member, &Request::SplitIn(parent.epoch, child, spares))
}

/// Has a member end its epoch, and with it any split that its shard prepares or has been asked for. Repeat this likewise.
pub fn cancel_split(cluster: &Cluster, member: NodeId) -> Result<(), AdminError> {
    order(cluster, member, &Request::CancelSplit)
}

fn order(cluster: &Cluster, node: NodeId, request: &Request) -> Result<(), AdminError> {
    Line::to(cluster, node)?.call(request, |reply| matches!(reply, Reply::Done).then_some(()))
}

/// A connection to one node that is kept between calls, for whoever asks too often to shake hands each time.
#[derive(Debug)]
pub struct Line {
    name: String,
    address: Address,
    link: Link<Address>,
}

impl Line {
    /// Nothing is sent until the first call.
    pub fn to(cluster: &Cluster, node: NodeId) -> Result<Self, AdminError> {
        Self::with_timeout(cluster, node, CALL_TIMEOUT)
    }

    /// The same, for calls that may take this long.
    pub fn with_timeout(cluster: &Cluster, node: NodeId, timeout: Duration) -> Result<Self, AdminError> {
        let terms = Terms { timeout, ..TERMS };
        let (name, address) = (cluster.node(node).name.clone(), cluster.node(node).admin.clone());
        let credentials = cluster.credentials_for(Role::Operator)?;
        Ok(Self {
            link: Link::new(address.clone(), cluster.identity_of(node), terms, credentials),
            name,
            address,
        })
    }

    /// What the node is doing.
    pub fn status(&mut self) -> Result<NodeReport, AdminError> {
        self.call(&Request::Status, |reply| match reply {
            Reply::Status(report) => report.of_node(),
            _ => None,
        })
    }

    /// What the process is doing, be it a node or a router.
    pub fn process_status(&mut self) -> Result<ProcessReport, AdminError> {
        self.call(&Request::Status, |reply| match reply {
            Reply::Status(report) => Some(*report),
            _ => None,
        })
    }

    /// `open` gives `None` for a reply that does not fit the request.
    fn call<T>(&mut self, request: &Request, open: impl FnOnce(Reply) -> Option<T>) -> Result<T, AdminError> {
        let (name, address) = (self.name.clone(), self.address.clone());
        match self.link.call(request) {
            Ok(Reply::Refused(reason)) => Err(AdminError::Refused { name, reason }),
            Ok(reply) => {
                open(reply).ok_or(AdminError::Unreachable { name, address, cause: NetError::Stranger })
            }
            Err(NetError::OtherVersion(mismatch)) => Err(AdminError::OtherVersion { name, mismatch }),
            Err(cause) => Err(AdminError::Unreachable { name, address, cause }),
        }
    }
}
