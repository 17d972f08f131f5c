//! A node's account of itself, for `status` and the metrics.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use types::{Digest, Epoch, NodeId, NodeSet, Point, ShardId, Slot, UnixTime, tagged};

use crate::{Drain, Stuck, Unhealthy};

/// Everything that an operator may want to know about one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The shard that it serves.
    pub shard: ShardId,
    /// Whether it does so as a witness.
    pub is_witness: bool,
    /// What the node is doing.
    pub state: State,
    /// The newest epoch that it knows.
    pub epoch: Epoch,
    /// That epoch's members, each of which has a synced copy of every answer that the epoch gives.
    #[serde(with = "types::node_list")]
    pub members: NodeSet,
    /// Those of them that are witnesses.
    #[serde(with = "types::node_list")]
    pub witnesses: NodeSet,
    /// Former members whose disks the shard still counts on.
    #[serde(with = "types::node_list")]
    pub retired: NodeSet,
    /// Who has a place in the shard as a replica or is recruited for one, member or not.
    #[serde(with = "types::node_list")]
    pub roster: NodeSet,
    /// Spares that copy the shard to take the places of lost replicas.
    #[serde(with = "types::node_list")]
    pub recruits: NodeSet,
    /// The replicas that have been of no use for `replace_after`, as far as it has seen.
    #[serde(with = "types::node_list")]
    pub overdue: NodeSet,
    /// On how many machines that epoch's answers must be.
    pub min_copies: u8,
    /// Whether as many machines have a replica that is a member.
    pub is_whole: bool,
    /// The spares that it hears, and that could stand in as witnesses.
    #[serde(with = "types::node_list")]
    pub standbys: NodeSet,
    /// The spares that it hears, and that could take a replica's place.
    #[serde(with = "types::node_list")]
    pub spares_with_room: NodeSet,
    /// Why that epoch began.
    pub reason: String,
    /// The nodes whose frames arrive.
    #[serde(with = "types::node_list")]
    pub hears: NodeSet,
    /// The routers on their own that it has heard lately.
    #[serde(default, with = "types::node_list")]
    pub hears_routers: NodeSet,
    /// How many replicas it knows of.
    pub replicas: u8,
    /// How far it has come in leaving, if it has been asked to.
    pub drain: Option<Drain>,
    /// The last entry applied. Replicas at the same slot have the same digest.
    pub applied: Point,
    /// The last entry on its disk.
    pub durable: Point,
    /// About ledger time. A node that is no member gives what most wall clocks say.
    pub ledger_time: UnixTime,
    /// How far ledger time is ahead of its own wall clock (or behind, if negative).
    pub lead_nanos: i64,
    /// The clock that forbids a leap of ledger time. Only release 0.5 names one, in a shard that has no calendar yet.
    #[serde(default, deserialize_with = "tagged::or_default")]
    pub contradictor: Option<crate::Contradictor>,
    /// How far the farthest slot clock, of a peer or a voter of another shard, is ahead of its own (or behind, if negative).
    pub skew_nanos: i64,
    /// The round trip that its timeouts allow for: to its farthest peer, or to a quorum of the voters.
    pub round_trip: std::time::Duration,
    /// The peers to which its paths are poor.
    #[serde(with = "types::node_list")]
    pub poor_paths: NodeSet,
    /// Why the others should do without it, if they can.
    #[serde(default, deserialize_with = "tagged::or_default")]
    pub unhealthy: Option<Unhealthy>,
    /// What keeps the next epoch from being proposed.
    #[serde(default, deserialize_with = "tagged::or_default")]
    pub stuck: Option<Stuck>,
    /// Why it is stalled, if it misses neither a member nor a clock.
    #[serde(default, deserialize_with = "tagged::or_default")]
    pub holdup: Option<Holdup>,
    /// How far a joiner has come.
    #[serde(default, deserialize_with = "tagged::or_default")]
    pub progress: Option<Progress>,
    /// The part of the log's ring that is still needed, from 0 to 1.
    pub log_fullness: f64,
    /// How many times it asks the sequencers to halve its shard's frames.
    pub throttle: u8,
    /// Its latest checkpoint.
    pub checkpoint: Option<CheckpointStatus>,
    /// Whether its feed lacks changes that it has space for, with older ones before them.
    pub feed_has_gap: bool,
    /// Whether it is a member that lacks changes which another replica has, or may have. Its shard is then short of a copy.
    pub feed_is_short: bool,
    /// Whether it is short because a replica that it has heard has more, or has yet to answer.
    pub feed_is_fetching: bool,
    /// Whether it is a member that has yet to fetch from another member some changes that no archive has.
    #[serde(default)]
    pub is_completing_feed: bool,
    /// The processes that make it short only because it has not heard them since it started. They may have nothing more.
    #[serde(with = "types::node_list")]
    pub feed_not_compared_with: NodeSet,
    /// How much of the feed it keeps for the archiver. From 1 on it refuses all but reads.
    pub feed_unarchived: f64,
    /// Whether it has what it takes to make changes again that its feed lacks. A restart does that, if nothing else has.
    pub can_remake_feed: bool,
    /// Whether it has lost its place, and keeps its folder because the members lack some of its feed.
    pub keeps_feed_for_members: bool,
    /// Its accounts and idempotency table.
    pub ledger: Option<ledger::Stats>,
    /// Totals since the process started.
    pub counters: Counters,
}

impl Status {
    /// How far the wall clocks in its last entry were from ledger time, if it is a member. Any other ledger may be an old one.
    pub fn time_gap(&self) -> Option<ledger::Gap> {
        self.ledger.as_ref().filter(|_| self.state != State::Joining)?.calendar?.gap()
    }

    /// Whether it answers only reads, as its feed is full of changes that the archiver has yet to confirm.
    pub fn refuses_payments(&self) -> bool {
        self.feed_unarchived >= 1.0
    }
}

/// Why an open member does not serve, although it hears the other members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Holdup {
    /// Rule 20, for the new members.
    #[error("a loss was accepted, so it waits a few seconds until the old members must have stopped")]
    Fence,
    /// Rule 20, for members that may be the old ones.
    #[error(
        "a replica is away, and it cannot reach the arbiter to learn that no other has taken over; bring back the voters"
    )]
    Lease,
    /// It has heard of a later epoch, and has yet to read it.
    #[error("its epoch has ended, and it needs the arbiter to learn of the next")]
    Outdated,
    /// Its log has no space for the next entry.
    #[error("its log is full until a checkpoint ends; raise checkpoint_bytes_per_s if the disk can take it")]
    FullLog,
    /// Some member has long failed to confirm an entry.
    #[error("its shard commits nothing; look at each member's disk and clock")]
    NoCommit,
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Not a member. It answers nothing but "not ready".
    Joining,
    /// A witness that is not a member, and waits to be needed.
    Standby,
    /// A member of an open epoch.
    Serving,
    /// A member that has sealed its epoch, and waits for the next.
    Sealed,
    /// A member that has long missed another, or a second wall clock, and cannot reach the arbiter to do anything about it.
    /// Or one that has a [`Holdup`].
    Stalled,
    /// It knows of replicas that disagree (Rule 4).
    Diverged,
    /// A spare's replica that decides otherwise than the log records, and has fallen silent. Its shard goes on. Records need version 16.
    ReplayDiffers,
}

impl State {
    /// The word that `status` shows.
    pub fn name(self) -> &'static str {
        match self {
            Self::Joining => "joining",
            Self::Standby => "standby",
            Self::Serving => "serving",
            Self::Sealed => "sealed",
            Self::Stalled => "stalled",
            Self::Diverged => "diverged",
            Self::ReplayDiffers => "replay_differs",
        }
    }
}

/// How far a joiner has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The step that it is at.
    pub stage: Stage,
    /// The node that it fetches from.
    pub source: Option<NodeId>,
    /// Bytes that this stage has fetched.
    pub bytes_done: u64,
    /// Bytes that this stage still has to fetch.
    pub bytes_left: u64,
    /// How many slots its log is behind the source's.
    pub lag_slots: u64,
    /// When this stage should end, at its pace so far.
    pub time_left: Option<Duration>,
}

/// The steps of coming back, in order. A node skips those that it does not need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Reading its own checkpoint and log.
    #[default]
    Recovering,
    /// Looking for a replica to fetch from.
    Waiting,
    /// Fetching a checkpoint.
    Copying,
    /// Reading the fetched checkpoint into memory.
    Loading,
    /// Fetching and applying the slots that it missed.
    CatchingUp,
    /// Keeping up, and waiting for an epoch that names it.
    Ready,
}

impl Stage {
    /// The words that `status` shows.
    pub fn name(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Waiting => "waiting",
            Self::Copying => "copying",
            Self::Loading => "loading",
            Self::CatchingUp => "catching up",
            Self::Ready => "ready",
        }
    }
}

/// A checkpoint in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointStatus {
    /// The slot at which it is exact.
    pub slot: Slot,
    /// The digest of the whole state there.
    pub digest: Digest,
    /// The size of its parts.
    pub bytes: u64,
    /// The slot of the one that is being written.
    #[serde(default)]
    pub next: Option<Slot>,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Commands that its sequencer took and answered.
    pub applied: u64,
    /// Commands that the sequencer framed again in a new epoch.
    pub resent: u64,
    /// Slots that the sequencer closed.
    pub slots_closed: u64,
    /// Slots that it closed only after the next had ended too.
    pub slots_late: u64,
    /// Datagrams that it sent.
    pub datagrams_sent: u64,
    /// Their size.
    pub datagram_bytes_sent: u64,
    /// Datagrams from others that were lost, or overtaken.
    pub datagrams_lost: u64,
    /// Runs of more than `loss_bound` of those in a row on one link.
    pub losses_beyond_bound: u64,
    /// Datagrams that it sent again because a member asked.
    pub retransmissions_sent: u64,
    /// Bytes of commands that the replica appended to its log.
    pub logged_bytes: u64,
    /// Requests that its ledger refused because `id_memory` was full.
    pub id_refusals: u64,
    /// Epochs that it sealed.
    pub seals: u64,
    /// Times that it was a member and was left out of the next epoch.
    pub evictions: u64,
    /// Checkpoints that it finished.
    pub checkpoints: u64,
    /// Bytes of parts that it wrote for them.
    pub checkpoint_bytes: u64,
    /// Times that its checkpoint was found equal to another replica's.
    pub checkpoints_compared: u64,
    /// Files in which it found corruption.
    pub corruption_found: u64,
    /// Bytes of other nodes' checkpoints that it copied.
    pub copied_bytes: u64,
    /// Bytes of other nodes' logs that it fetched.
    pub fetched_bytes: u64,
}
