//! A record, and how it names its voters.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{Configuration, Incarnation, Malformed, ShardId, VersionState, tagged};

/// The N of `arbiterN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VoterId(pub u8);

impl fmt::Display for VoterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "arbiter{}", self.0)
    }
}

/// A voter, and where to look for it. Its reply says who it is, so a wrong address only costs time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// Who it is.
    pub id: VoterId,
    /// Where it listens. Only the driver reads this.
    pub address: String,
}

/// Drawn at random when a voter's disk begins empty, and kept on that disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// One run of a voter's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Life {
    /// While this is the same, the voter has forgotten nothing.
    pub incarnation: Incarnation,
    /// While this is the same, the voter has forgotten nothing unless its disk went back.
    pub disk: DiskId,
}

/// A voter in one life.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    /// The voter, at the address that it gives for itself.
    pub peer: Peer,
    /// Its life.
    pub life: Life,
}

/// What a chain of records is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Chain {
    /// The cluster as a whole.
    Cluster,
    /// One shard's configuration.
    Shard(ShardId),
}

impl fmt::Display for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => f.write_str("the cluster"),
            Self::Shard(shard) => write!(f, "shard {}", shard.0),
        }
    }
}

/// Names a chosen record, and orders it among those of its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank {
    /// Zero in a new cluster. A rebuilt chain takes the time, as the voters may have lost every earlier number.
    pub generation: u64,
    /// How many records of that generation came before.
    pub version: u64,
    /// Random. If more than f voters forget and a version gets two records, they are still told apart.
    pub name: u64,
}

/// One link of a chain: a value, and the voters that choose the next link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// The chain.
    pub chain: Chain,
    /// Its place there.
    pub rank: Rank,
    /// What the chain is for. The register never looks inside.
    pub value: Bytes,
    /// How many of the voters may have forgotten something at once.
    pub f: u8,
    /// The voters, in the order of their IDs.
    pub seats: Vec<Seat>,
}

impl Record {
    /// The first record of a chain that only ever has one beginning, as in a simulation.
    pub fn first(chain: Chain, value: Bytes, f: u8, seats: Vec<Seat>) -> Self {
        Self { chain, rank: Rank::default(), value, f, seats }
    }

    /// The seat of this voter, if it is listed.
    pub fn seat(&self, voter: VoterId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.peer.id == voter)
    }

    /// The seats of all other voters.
    pub(crate) fn others(&self, voter: VoterId) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(move |seat| seat.peer.id != voter)
    }

    /// Whether it lists that voter in that very life.
    pub fn names(&self, seat: &Seat) -> bool {
        self.seats.contains(seat)
    }

    /// Whether it lists that voter at that address, in any life.
    pub(crate) fn lists(&self, peer: &Peer) -> bool {
        self.seats.iter().any(|seat| seat.peer == *peer)
    }

    /// Whether it lists each voter once, and enough of them for a quorum, and can have a successor.
    pub fn is_plausible(&self) -> bool {
        self.seats.is_sorted_by(|a, b| a.peer.id < b.peer.id)
            && self.seats.len() >= self.fewest_seats()
            && self.rank.version < u64::MAX
    }

    /// With fewer voters there would be no quorum once f of them have restarted.
    pub fn fewest_seats(&self) -> usize {
        (2 * usize::from(self.f)).max(1)
    }

    /// The value of a shard's record.
    pub fn configuration(&self) -> Result<Configuration, Malformed> {
        configuration_in(&self.value)
    }

    /// What the cluster's record says of versions.
    pub fn versions(&self) -> Option<VersionState> {
        versions_in(&self.value)
    }

    /// Drops a voter, unless that would leave too few.
    pub(crate) fn drop_seat(&mut self, voter: VoterId) {
        if self.seats.len() > self.fewest_seats() {
            self.seats.retain(|seat| seat.peer.id != voter);
        }
    }

    /// Lists `seat`, in place of any other life of its voter.
    pub(crate) fn put(&mut self, seat: Seat) {
        match self.seats.binary_search_by_key(&seat.peer.id, |it| it.peer.id) {
            Ok(index) => self.seats[index] = seat,
            Err(index) => self.seats.insert(index, seat),
        }
    }
}

/// Whom to ask: the `listed` voters, and those of the cluster file, who may know of a record with other voters. The file's
/// addresses win, since voters can be moved while all are stopped.
pub(crate) fn everybody<'a>(directory: &'a [Peer], listed: impl Iterator<Item = &'a Seat>) -> BTreeSet<Peer> {
    let by_id: BTreeMap<_, _> =
        listed.map(|seat| &seat.peer).chain(directory).map(|peer| (peer.id, peer)).collect();
    by_id.into_values().cloned().collect()
}

/// The value of a shard's record. What the voters keep of a shard besides its configuration goes here.
#[derive(Serialize, Deserialize)]
struct ShardRecord<C> {
    configuration: C,
}

pub(crate) fn configuration_in(value: &[u8]) -> Result<Configuration, Malformed> {
    tagged::decode(value).map(|ShardRecord { configuration }| configuration)
}

pub(crate) fn versions_in(value: &[u8]) -> Option<VersionState> {
    /// What the cluster's record has in every version.
    #[derive(Deserialize)]
    struct AnyClusterRecord {
        versions: VersionState,
    }
    tagged::decode(value).ok().map(|AnyClusterRecord { versions }| versions)
}

/// A configuration as the value of its shard's record.
pub fn value_of(configuration: &Configuration) -> Bytes {
    tagged::encode(&ShardRecord { configuration }).into()
}
