//! One state of the search.

use std::hash::{Hash, Hasher};
use std::ops::Deref;

use protocol::Heard;
use protocol::datagram::{Report, Standing};
use protocol::recover::Consent;
use types::{Configuration, Epoch, Incarnation, ReplicaId, ReplicaSet, Slot};

use crate::tree::{Log, Tree};

/// The one copy of a configuration that all states share, so that its address stands for it.
#[derive(Clone, Copy, Debug)]
pub struct Shared(pub &'static Configuration);

impl Deref for Shared {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        self.0
    }
}

impl PartialEq for Shared {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Shared {}

impl Hash for Shared {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::ptr::hash(self.0, hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Empty,
    Joiner,
    Open,
    Sealed,
}

/// A node's state, in its memory or on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Contents {
    pub configuration: Shared,
    pub log: Log,
    /// The beginning of the log that is known to be committed. It is applied for good at once.
    pub committed: Log,
}

impl Contents {
    pub fn empty(configuration: Shared) -> Self {
        Self { configuration, log: Log::EMPTY, committed: Log::EMPTY }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub incarnation: Incarnation,
    pub role: Role,
    pub memory: Contents,
    /// An entry or a seal is synced at once. A configuration, a trim or a commit mark waits for the next write.
    pub disk: Contents,
    /// What its ledger has applied, ahead of the commit or not.
    pub ledger: Log,
    pub born_in: Epoch,
    /// The arbiter's epoch when this process began, for as long as it has only its disk's older configuration.
    pub has_yet_to_see: Option<Epoch>,
}

impl Node {
    /// Whether it has no usable disk, and has not read the arbiter's configuration since it started.
    pub fn is_blind(&self) -> bool {
        self.role == Role::Empty && self.has_yet_to_see.is_some()
    }
}

/// What a node has said of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Word {
    pub from: ReplicaId,
    pub incarnation: Incarnation,
    pub epoch: Epoch,
    pub standing: Standing,
}

impl Word {
    pub fn heard(self, report: Report) -> Heard {
        let report = Report { standing: self.standing, ..report };
        Heard { incarnation: self.incarnation, epoch: self.epoch, report }
    }
}

/// What a node has told the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Statement {
    pub configuration: Shared,
    pub is_empty: bool,
    pub has_read_arbiter: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Arbiter {
    Intact,
    /// It has no configuration, and the operator has so far been told this, by node.
    Lost(Vec<Option<Statement>>),
    /// It was given a configuration again, and these later ones were forgotten.
    Rebuilt(Vec<Shared>),
}

/// What a reader of the feed was told (Rule 15). It goes on to the other shards' later slots, and never looks back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reader {
    /// The entries that it has.
    pub log: Log,
    /// It believes that there are no others up to here.
    pub through: Slot,
    /// The epoch of the replica that told it.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// Every configuration that the arbiter has held, from epoch 1 on.
    pub records: Vec<Shared>,
    pub nodes: Vec<Node>,
    pub tree: Tree,
    /// Everything said in the arbiter's epoch, by node. Any of it may be the last that a proposer has heard.
    pub words: Vec<Word>,
    pub bad_disks: u8,
    /// The nodes that have lost or given up a disk during the arbiter's epoch.
    pub damaged: ReplicaSet,
    /// Those of them whose disks show no sign of it.
    pub rolled_back: ReplicaSet,
    /// The nodes that have stopped with `Fatal::Forked`.
    pub forked: ReplicaSet,
    /// The loss that the operator has accepted. It may reach any proposer at any later time.
    pub consent: Option<Consent>,
    pub arbiter: Arbiter,
    pub reader: Option<Reader>,
    /// The nodes that may be waiting for a reply from an arbiter that has since lost its configuration.
    pub awaiting_old_arbiter: ReplicaSet,
}

impl World {
    /// The arbiter's configuration, or the one that it has lost.
    pub fn configuration(&self) -> Shared {
        *self.records.last().expect("the search begins with a configuration")
    }

    pub fn is_configuration_lost(&self) -> bool {
        matches!(self.arbiter, Arbiter::Lost(_))
    }

    /// The configurations that a reply from the arbiter could still bring to `node`.
    pub fn records_on_their_way(&self, node: ReplicaId) -> impl Iterator<Item = &Shared> {
        let hears_old = self.awaiting_old_arbiter.contains(node);
        let (stored, forgotten): (&[_], &[_]) = match &self.arbiter {
            Arbiter::Lost(_) if !hears_old => (&[], &[]),
            Arbiter::Rebuilt(forgotten) if hears_old => (&self.records, forgotten),
            _ => (&self.records, &[]),
        };
        stored.iter().chain(forgotten)
    }

    pub fn restarts(&self) -> u64 {
        self.nodes.iter().map(|node| node.incarnation.0).sum()
    }
}
