//! What a reader asks of one replica of a shard, and what it gets back. The replica keeps nothing for the reader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Ranges;
use crate::{Configuration, Ended, Epoch, Lineage, ShardId, Slot, Split, UnixTime};

/// Where a serving replica stands. It may have been evicted and not know it, so this never says where the shard ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    /// The last committed entry that it has applied.
    pub applied: Slot,
}

/// How much of the feed a replica has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// From this slot on it has everything.
    pub oldest: Slot,
    /// The slot of its first entry from there, or `oldest` if it has none. Slots count from 1970, so that can be far later.
    pub first_entry: Slot,
    /// The ledger time of that entry.
    pub since: Option<UnixTime>,
    /// The space that its files take.
    pub bytes: u64,
    /// How much of that lies before `oldest`: files that are damaged, or that a gap cuts off from the present.
    pub stranded_bytes: u64,
    /// Whether changes are missing that it has space for, with older ones before them.
    pub has_gap: bool,
    /// Where it stands.
    pub frontier: Frontier,
}

/// One step of reading a replica's files from its disk, from the newest to the oldest, in search of corruption.
///
/// It does not say what was found. The replica's [`Reach`] shows that from then on, until the damage is repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrubbed {
    /// How much was read.
    pub bytes: u64,
    /// The slot for the next step, unless there was no file left to read.
    pub next: Option<Slot>,
}

/// A reader's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCall {
    /// The shard that it means, as a process may have become a replica of another.
    pub shard: ShardId,
    /// What it asks.
    pub call: Call,
}

/// A reader's question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// How much do you have?
    Reach,
    /// Which blocks come next?
    Read {
        /// The last slot that the reader has.
        after: Slot,
        /// The reader holds changes back until this shard has an entry in this slot or a later one, so an idle shard
        /// should commit an empty one (Rule 15). A slot up to `after` asks for nothing.
        needed: Slot,
    },
    /// Put a read through the shard's log, and say in which slot it was committed.
    Barrier,
    /// Read the newest file that has entries up to this slot from the disk. [`Slot::NEVER`] begins a round.
    Scrub(Slot),
    /// Which history does your log have?
    Lineage,
    /// The archive has every change up to this slot, or an operator gives them up. Only the cluster's archiver may say so.
    Archived(Slot),
    /// Exactly which entries do you have?
    Ranges,
    /// Send the next piece of a block that is too long for one page.
    ReadOn {
        /// The slot that the block follows.
        after: Slot,
        /// How much of it the reader has.
        offset: u64,
    },
    /// How did the epochs end that your configuration still lists, and the first that ended in a loss?
    Ended,
}

impl Call {
    /// The read that gets a page without blocks, for its [`Children`] alone.
    pub const CHILDREN: Self = Self::Read { after: Slot::NEVER, needed: Slot(0) };
}

/// The shards that have been split from one, as far as a replica knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Children {
    /// The replica's epoch. An entry of a later one may follow a split that it has not heard of.
    pub epoch: Epoch,
    /// Oldest first.
    pub splits: Vec<Split>,
}

impl Children {
    /// Those of the configuration's own shard.
    pub fn of(configuration: &Configuration) -> Self {
        let own = configuration.splits.iter().filter(|split| split.parent == configuration.shard);
        Self { epoch: configuration.epoch, splits: own.copied().collect() }
    }
}

/// The next blocks of one shard. Only a block says how far the shard has got, so a page without any says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Whole blocks, in order, or [a piece](super::Block::PIECE_BYTES) of one. There may be none.
    pub blocks: Bytes,
    /// Who has the buckets that the shard has given away. A release that cannot split does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub children: Option<Children>,
}

impl From<Bytes> for Page {
    fn from(blocks: Bytes) -> Self {
        Self { blocks, children: None }
    }
}

/// A replica's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// To [`Call::Reach`].
    Reach(Reach),
    /// To [`Call::Read`].
    Page(Page),
    /// It does not have what follows that slot, but has everything from this one on.
    Gone(Slot),
    /// It keeps no feed.
    Off,
    /// It is joining, is cut off, disagrees with another replica or cannot read its files just now.
    NotServing,
    /// To [`Call::Barrier`]. The shard has a committed entry in this slot, after all that it answered before the call.
    Barrier(Slot),
    /// To [`Call::Scrub`].
    Scrubbed(Scrubbed),
    /// This process has no replica of the shard.
    NoReplica,
    /// To [`Call::Lineage`].
    Lineage(Box<Lineage>),
    /// To [`Call::Archived`]: whether the caller is the cluster's archiver.
    Archived(bool),
    /// To [`Call::Ranges`].
    Ranges(Ranges),
    /// To [`Call::Ended`], oldest first.
    Ended(Vec<Ended>),
}

impl Reply {
    /// The same, but a page names these `children`.
    #[must_use]
    pub fn naming(self, children: Children) -> Self {
        match self {
            Self::Page(page) => Self::Page(Page { children: Some(children), ..page }),
            other => other,
        }
    }
}
