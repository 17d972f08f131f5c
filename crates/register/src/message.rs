//! What proposers and voters say to each other. Any message may be lost, late or repeated.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use types::{Incarnation, MachineTime, SlotMark, VersionState};

use crate::attendance::FEWEST_MISSES;
use crate::{Chain, Rank, Record, Seat, VoterId};

/// Orders the rounds that try to follow one record. No two rounds have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Higher than any that the proposer has used or met.
    pub counter: u64,
    /// The proposer's life.
    pub proposer: Incarnation,
}

/// Ties a reply to the step that asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag {
    /// The asker's life.
    pub asker: Incarnation,
    /// The step's number in that life.
    pub step: u64,
}

/// A request to one voter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    /// The reply repeats it.
    pub tag: Tag,
    /// The chain that it is about.
    pub chain: Chain,
    /// The latest chosen record that the asker knows (V4).
    pub base: Option<Rank>,
    /// That very record, for a voter that may lack it.
    pub shown: Option<Record>,
    /// What is asked.
    pub ask: Ask,
    /// In a steward's survey, whom it misses. Its own voter passes that on.
    #[serde(default)]
    pub misses: Misses,
    /// Likewise, the voters of its cluster file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<BTreeSet<VoterId>>,
    /// Since version 17, how far the slots have come, which the voter should keep (Rule 14).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<SlotMark>,
}

impl Request {
    /// One that tells of no misses.
    pub fn new(tag: Tag, chain: Chain, base: Option<Rank>, shown: Option<Record>, ask: Ask) -> Self {
        Self { tag, chain, base, shown, ask, misses: Misses::default(), directory: None, mark: None }
    }
}

/// What a voter can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ask {
    /// Has it accepted a successor to the base?
    Read,
    /// It should accept no lower ballot from now on.
    Prepare(Ballot),
    /// It should accept this successor.
    Accept(Ballot, Record),
    /// What does it have of every chain?
    Survey,
}

/// A voter's reply. All that it rests on is on the voter's disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// The request's.
    pub tag: Tag,
    /// The request's.
    pub chain: Chain,
    /// Who replies.
    pub from: Seat,
    /// The earlier lives of which it has proven that it has forgotten nothing, until its record names this one (V9).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forebears: Vec<Incarnation>,
    /// Its machine's wall clock (Rule 5).
    pub clock: MachineTime,
    /// What its latest record of the cluster says of versions (Rule U2).
    pub versions: Option<VersionState>,
    /// What it says.
    pub answer: Answer,
    /// In reply to a survey. Releases before 0.4 send none, and so agree to no drop.
    #[serde(default)]
    pub contacts: Contacts,
    /// Since version 17, the mark that it keeps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<SlotMark>,
}

/// What a voter knows of who reaches whom (V8).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contacts {
    /// Whom its steward misses.
    pub misses: Misses,
    /// The lives that have surveyed it since its own steward last did.
    pub surveyors: BTreeSet<Incarnation>,
    /// The voters of its cluster file, once its steward has told it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<BTreeSet<VoterId>>,
}

impl Contacts {
    /// Whether its cluster file is known to lack `voter`.
    pub(crate) fn lacks(&self, voter: VoterId) -> bool {
        self.directory.as_ref().is_some_and(|it| !it.contains(&voter))
    }
}

/// How many of one steward's surveys in a row these lives have missed. Those that most voters missed are not counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Misses(pub(crate) BTreeMap<Incarnation, u32>);

impl Misses {
    /// Whether the voter in `seat` has missed too many for a lost message or a slow sync.
    pub fn has_lost(&self, seat: &Seat) -> bool {
        self.of(seat) >= FEWEST_MISSES
    }

    /// Whether it has missed the last, be that counted or not.
    pub fn lists(&self, seat: &Seat) -> bool {
        self.0.contains_key(&seat.life.incarnation)
    }

    pub(crate) fn of(&self, seat: &Seat) -> u32 {
        self.0.get(&seat.life.incarnation).copied().unwrap_or(0)
    }
}

/// What a voter can say.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// It must be shown the base.
    Lacks,
    /// It has this record, which is later than the base.
    Later(Record),
    /// It has accepted no successor to the base.
    Current,
    /// It has accepted one.
    Pending,
    /// It has promised, and this is the last that it accepted.
    Promised(Option<(Ballot, Record)>),
    /// It has accepted.
    Accepted,
    /// It has promised this higher ballot.
    Outbid(Ballot),
    /// The chains of which it has a record.
    Survey(Vec<Summary>),
}

/// What a voter has of one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    /// The chain.
    pub chain: Chain,
    /// Its latest record.
    pub rank: Rank,
    /// Whether that names the voter's running life.
    pub is_named: bool,
    /// Whether it has accepted a successor.
    pub is_pending: bool,
}
