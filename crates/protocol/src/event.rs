//! What a node tells its operator.

use std::fmt;

use serde::{Deserialize, Serialize};
use types::{Digest, Epoch, ReplicaId, ReplicaSet, ShardId, Slot, WrongRelease};

use crate::SplitOrder;

/// Some of one shard's replicas and witnesses, for people to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Names {
    shard: ShardId,
    /// The replicas.
    pub replicas: ReplicaSet,
}

impl Names {
    /// These replicas of `shard`.
    pub fn all(shard: ShardId, replicas: ReplicaSet) -> Self {
        Self { shard, replicas }
    }

    pub(crate) fn one(shard: ShardId, replica: ReplicaId) -> Self {
        Self::all(shard, ReplicaSet::only(replica))
    }
}

impl fmt::Display for Names {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name =
            |it: ReplicaId| it.process_name(self.shard) + if it.is_witness() { " (witness)" } else { "" };
        let names: Vec<_> = self.replicas.iter().map(name).collect();
        f.write_str(if names.is_empty() { "nobody" } else { "" })?;
        f.write_str(&names.join(", "))
    }
}

/// Why a node that is alive should be left out, if its shard can do without it. Each node decides that for itself.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::IntoStaticStr, thiserror::Error,
)]
#[strum(serialize_all = "snake_case")]
pub enum Unhealthy {
    /// Its log has stopped growing, or another job does not end. A loan of its ledger counts as one.
    #[error("its disk is hung")]
    Disk,
    /// Its slot clock stays outside the skew bound.
    #[error("its clock is outside the skew bound")]
    Clock,
    /// Its full-sized datagrams do not reach most others.
    #[error("its long datagrams are lost; lower `mtu`")]
    Path,
    /// It would not learn of the next epoch, or its lease is running out.
    #[error("it cannot reach the arbiter")]
    Arbiter,
    /// It is a witness whose ring is nearly full of entries that a retired replica lacks.
    #[error("its log is full; raise witness_bytes or lower replace_after_millis")]
    Full,
    /// It is a witness that cannot reuse its log, as it has no room to save the entries that the feed may need.
    #[error(
        "it has no room to save entries whose changes are in fewer than min_copies feeds; bring the shard's replicas back, or \
         free some of its disk, or raise witness_bytes"
    )]
    Unsaved,
}

/// Why an epoch is sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Reason {
    /// Members missed `crash_after` frames.
    #[error("no frames from {0}")]
    Silent(Names),
    /// Members came back as other incarnations.
    #[error("{0} restarted")]
    Restarted(Names),
    /// Members have sealed it already.
    #[error("{0} sealed it")]
    Heard(Names),
    /// Members do not hear every other member.
    #[error("{0} cannot hear every member")]
    OneWayPartition(Names),
    /// Members never took up the epoch.
    #[error("{0} did not begin it")]
    Absent(Names),
    /// A member is unhealthy, and its shard has a better replica.
    #[error("{0} is unhealthy: {1}")]
    Unhealthy(Names, Unhealthy),
    /// Members have been asked to leave, and have sent their gateways elsewhere.
    #[error("{0} drained")]
    Drained(Names),
    /// Joiners have caught up.
    #[error("{0} caught up")]
    Joiner(Names),
    /// A member's slot clock was ahead. Only a new epoch can use the slots again that it closed meanwhile.
    #[error("a slot clock was set back")]
    ClockSetBack,
    /// Members keep holding up the slots, and a witness is ready to stand in.
    #[error("{0} held up too many slots")]
    Slow(Names),
    /// Nodes that are no members have been away for `replace_after`, or for as long as the witness can wait.
    #[error("{0} stayed away too long")]
    Overdue(Names),
    /// The disks of these nodes are to count no longer.
    #[error("{0} was given up")]
    GivenUp(Names),
    /// The lists of retired nodes, of recruits or of outside replicas are out of date.
    #[error("the list of retired nodes, of recruits or of outside replicas had changed")]
    Upkeep,
    /// The only member replica cannot talk with another, which has the routers or is in the site that wins a tie.
    #[error("{0} was cut off from a replica that is better placed to serve")]
    CutOff(Names),
    /// Every member has learned of a newer version in use (Rule U3).
    #[error("an upgrade was finalized")]
    Upgrade,
    /// An operator wants a split to begin or to end.
    #[error(transparent)]
    Split(SplitOrder),
}

impl Reason {
    /// The members whose fault it is.
    pub(crate) fn blamed(self) -> ReplicaSet {
        match self {
            Self::Silent(names)
            | Self::OneWayPartition(names)
            | Self::Absent(names)
            | Self::Slow(names)
            | Self::CutOff(names)
            | Self::Unhealthy(names, _) => names.replicas,
            _ => ReplicaSet::EMPTY,
        }
    }

    /// Whether the next epoch is expected to keep every member that it needs.
    pub(crate) fn is_routine(self) -> bool {
        matches!(
            self,
            Self::Joiner(_)
                | Self::ClockSetBack
                | Self::Overdue(_)
                | Self::GivenUp(_)
                | Self::Upkeep
                | Self::Upgrade
                | Self::Split(_)
        )
    }
}

/// What set off a change of epoch. A member that seals because another has takes over that one's cause, so whoever
/// proposes the next configuration can put the first cause in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cause {
    /// The member that sealed of its own accord.
    pub seen_by: ReplicaId,
    /// Why it did.
    pub reason: Reason,
}

/// How far a node has come that was asked to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Drain {
    /// It has yet to look whether it can go.
    #[error("it has been asked to leave")]
    Asked,
    /// It goes on as a member for now.
    #[error("it stays for now, because {0}")]
    Staying(DrainBlocker),
    /// It is about to seal its epoch, or has.
    #[error("it sends its gateways elsewhere")]
    Leaving,
    /// It is no member.
    #[error("it is no member, and may stop")]
    Out,
}

/// Why a member does not leave yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainBlocker {
    /// No other replica is healthy and means to stay.
    #[error("it is the last replica of shard {}", .shard.0)]
    LastReplica {
        /// Its shard.
        shard: ShardId,
    },
    /// Too few are.
    #[error("shard {} would have fewer than min_copies without it", .shard.0)]
    MinCopies {
        /// Its shard.
        shard: ShardId,
    },
    /// Rule 4.
    #[error("no epoch changes while replicas disagree")]
    Diverged,
    /// No epoch can change.
    #[error("it cannot reach the arbiter")]
    Arbiter,
    /// Its epoch is sealed, and the next is long in coming.
    #[error("it is needed for the next epoch")]
    Sealed,
    /// Its gateways might have nowhere to go.
    #[error("gateways are still connecting to a new member")]
    Gateways,
}

/// Why no next epoch can be proposed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Stuck {
    /// No replica of the shard has sealed, and not all of them have come back (Rule 10).
    #[error("shard {} waits for {missing}, which may have slots that no other replica has; an empty or older folder does not count", .shard.0)]
    Missing {
        /// The shard.
        shard: ShardId,
        /// Its replicas in the last epoch that have not reported, or not on the folders that they had.
        missing: Names,
    },
    /// Every replica has come back, but with a disk that is empty, damaged or too old (Rule 10).
    #[error("every replica of shard {} came back with an empty, damaged or old disk", .shard.0)]
    NoGoodDisk {
        /// The shard.
        shard: ShardId,
    },
    /// A witness has the end of the log, but no replica has caught up with it (Rule 17).
    #[error("shard {} waits for a replica to catch up with its witness", .shard.0)]
    NoReplica {
        /// The shard.
        shard: ShardId,
    },
    /// The next epoch would have fewer than `min_copies` members on different machines (Rule 16).
    #[error("shard {} waits for a replica or a spare, as it has fewer than min_copies", .shard.0)]
    TooFewCopies {
        /// The shard.
        shard: ShardId,
    },
    /// Replicas of the shard disagree, and nobody guesses which is right (Rule 4).
    #[error("the replicas of shard {} disagree", .shard.0)]
    Diverged {
        /// The shard.
        shard: ShardId,
    },
}

/// Whose wall clock forbids a leap of ledger time (Rule 5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Contradictor {
    /// A node's or a spare's.
    #[error("the clock of {0}")]
    Process(Names),
    /// That of one of the arbiter's voters.
    #[error("the clock of one of the arbiter's voters")]
    Arbiter,
    /// No wall clock, but no monotonic clock has seen that time pass.
    #[error("every monotonic clock")]
    Monotonic,
}

/// What two replicas disagreed about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disagreement {
    /// Their logs.
    #[error("their logs differ at slot {0}")]
    Log(Slot),
    /// Their answers.
    #[error("their answers differ in slot {0}")]
    Results(Slot),
    /// Their whole states.
    #[error("their checkpoints differ at slot {0}")]
    Checkpoint(Slot),
    /// A member sent what the protocol does not allow.
    #[error("a member broke the protocol: {0}")]
    Protocol(&'static str),
    /// Their configurations of one epoch.
    #[error("{0} has another configuration of the same epoch, so too many voters have forgotten a swap")]
    Configuration(Names),
    /// Another node saw it.
    #[error("{0} raised the alarm")]
    Reported(Names),
}

/// Something worth a line in the log.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Event {
    #[error("recovered from disk: applied up to slot {applied}, with {undecided} later entries in the log")]
    Recovered { applied: Slot, undecided: usize },
    #[error("the data folder is damaged and will be copied afresh from another replica: {reason}")]
    Damaged { reason: String },
    #[error("sealed epoch {epoch}: {reason}")]
    Sealed { epoch: Epoch, reason: Reason },
    #[error("proposing epoch {epoch} with {members}{}", if *.cold { ", after a cold start" } else { "" })]
    Proposed { epoch: Epoch, members: Names, cold: bool },
    #[error("cannot change epoch yet: {0}")]
    Stuck(Stuck),
    #[error(
        "most wall clocks are {wall_ahead_seconds:+} s from ledger time, which meets them in {} s unless they are set right",
        closes_in.as_secs()
    )]
    TimeGap { wall_ahead_seconds: i64, closes_in: std::time::Duration },
    #[error("adopted epoch {epoch}")]
    Adopted { epoch: Epoch, members: Names, reason: String },
    #[error("serving in epoch {epoch} with {members}")]
    Began { epoch: Epoch, members: Names },
    #[error("left out of epoch {epoch}, whose members are {members}; rejoining")]
    Evicted { epoch: Epoch, members: Names },
    #[error("drained: epoch {epoch} goes on with {members}")]
    Drained { epoch: Epoch, members: Names },
    #[error("draining: {0}")]
    Draining(Drain),
    #[error("the cluster has {0} replicas from now on")]
    Replicas(u8),
    #[error("dropped {entries} uncommitted entries after slot {keep}, and undid {undone} of them")]
    Trimmed { keep: Slot, entries: usize, undone: usize },
    #[error(
        "copying the checkpoint at slot {slot} from {from}: {bytes} bytes, {reused} of them here already"
    )]
    Copying { from: Names, slot: Slot, bytes: u64, reused: u64 },
    #[error("{from} no longer has the slots after {after}, so a whole copy is needed")]
    TooFarBehind { from: Names, after: Slot },
    #[error(
        "a copy beside this retired replica's own checkpoint needs {needed} bytes, and disk_budget leaves {room}; waiting \
         for a witness to return instead"
    )]
    NoRoomToCopy { needed: u64, room: u64 },
    #[error(
        "the disk or disk_budget has no room for the old state and the entries from which a lost part of the feed can be made \
         again; free some disk or raise disk_budget, and restart this node"
    )]
    NoRoomForOldState,
    #[error("making the witness's log afresh, as witness_bytes has changed")]
    WitnessResized,
    #[error("caught up with {from} at slot {slot}")]
    CaughtUp { from: Names, slot: Slot },
    #[error("standing by as a witness, with the log after slot {after}")]
    StretchBegan { after: Slot },
    #[error("this witness's log is corrupt, so retired replicas cannot catch up from it")]
    StretchCorrupt,
    #[error(
        "this witness's log is not the shard's any more, and may have answers that were given up; it is kept as \
         log.given-up-{end}, which `clockwork inspect` reads, until you remove it"
    )]
    StretchForked { end: Slot },
    #[error(
        "{0} no longer counts as a copy, so the older state has one copy fewer until a replica is rebuilt"
    )]
    Released(Names),
    #[error("{recruit} copies the shard to take the place of {lost}")]
    Recruited { recruit: Names, lost: Names },
    #[error("{recruits} copy the shard, to become shard {}", .child.0)]
    Splitting { child: ShardId, recruits: Names },
    #[error("shard {} has taken half of this shard's accounts", .child.0)]
    Split { child: ShardId },
    #[error("shard {} is not split off after all, and its recruits become spares again", .child.0)]
    SplitGivenUp { child: ShardId },
    #[error("{0} stays away, and no spare has room to take its place")]
    NoRecruit(Names),
    #[error("this replica has no place in epoch {epoch}; erasing its folder, to go on as a spare")]
    Displaced { epoch: Epoch },
    #[error("the log is full, so it is no longer kept for {0}")]
    Unpinned(Names),
    #[error(
        "the disk or disk_budget has no room for the older checkpoint that {0} is copying, so that copy will begin again, \
         faster; free some disk, or raise disk_budget"
    )]
    NoRoomForCheckpoint(Names),
    #[error("checkpoint at slot {slot}: digest {digest}, {written} of its {bytes} bytes newly written")]
    Checkpointed { slot: Slot, digest: Digest, bytes: u64, written: u64 },
    #[error("found corruption in {what}; a new checkpoint from memory will replace it")]
    Corruption { what: String },
    #[error("found corruption in {what}, which is written again without loss")]
    Rewritten { what: &'static str },
    #[error(
        "{reason}; its sound blocks are kept, and the rest of that part of the feed will come from another replica"
    )]
    FeedDamaged { reason: String },
    #[error(
        "retransmissions to {to} keep being lost, so heartbeats are padded to test each path; if this lasts, lower `mtu`"
    )]
    RetransmissionsLost { to: Names },
    #[error("gave up the session with {router}: {why}")]
    SessionBroken { router: String, why: &'static str },
    #[error("this node is unhealthy: {0}")]
    Unhealthy(Unhealthy),
    #[error("this node's ledger thread is hung, which it reports as a hung disk; restart the node")]
    LedgerHung,
    #[error("this node is healthy again")]
    Healthy,
    #[error(
        "cannot reach the arbiter, as no quorum of its voters replies; no epoch can change until they are back, and a shard with a \
         replica away stops within seconds"
    )]
    ArbiterLost,
    #[error("reached the arbiter again")]
    ArbiterBack,
    #[error(
        "the arbiter has no configuration of epoch {seen} or later; start its voters with their own folders, or else run `clockwork recover rebuild-configuration`"
    )]
    ConfigurationLost { seen: Epoch },
    #[error("the shard has gone on without this node's configuration of epoch {epoch}, so that is given up")]
    OtherHistory { epoch: Epoch },
    #[error(
        "the arbiter has no configuration; begin a new cluster with `clockwork init --configuration`, or for one that has run, use `clockwork recover rebuild-configuration`"
    )]
    NoConfiguration,
    #[error("the operator gives up the disk of {0}")]
    GivenUp(Names),
    #[error("the operator lets shard {} go on without its missing replicas", .shard.0)]
    LossAccepted { shard: ShardId },
    #[error("the replicas of shard {} disagree, so it answers nothing more: {about}", .shard.0)]
    Diverged { shard: ShardId, about: Disagreement },
    #[error("{}; this replica has fallen silent, and the spare's witnesses go on", Fatal::ReplayDiffers { slot: *.slot })]
    ReplayDiffers { slot: Slot },
}

impl Event {
    /// Whether a person must act.
    pub fn is_alarm(&self) -> bool {
        matches!(
            self,
            Self::Diverged { .. }
                | Self::ReplayDiffers { .. }
                | Self::ConfigurationLost { .. }
                | Self::Released(_)
                | Self::NoRecruit(_)
                | Self::StretchCorrupt
                | Self::NoRoomForCheckpoint(_)
                | Self::NoRoomForOldState
                | Self::Unhealthy(Unhealthy::Full | Unhealthy::Unsaved)
        )
    }
}

/// Why a node must not go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fatal {
    /// The configuration is not this cluster file's.
    #[error(
        "the configuration of epoch {epoch} has {what} than this cluster file; start with the cluster's own file"
    )]
    ForeignConfiguration {
        /// The configuration's epoch.
        epoch: Epoch,
        /// What differs.
        what: String,
    },
    /// The node's ledger was built under a configuration that has since been replaced by an unrelated one.
    #[error(
        "the configuration of epoch {epoch} has another hash key than this data folder, so one of them comes from a \
         second `clockwork init --configuration`; if the configuration is the right one, move the folder aside"
    )]
    OtherHashKey {
        /// The configuration's epoch.
        epoch: Epoch,
    },
    /// The shard has gone on without the node's configuration, which the arbiter had forgotten.
    #[error(
        "the shard has gone on without this data folder's configuration of epoch {epoch}; the folder may have the only \
         replica of some answers, so move it aside, keep it, and start the node again"
    )]
    OtherHistory {
        /// The epoch of the folder's configuration.
        epoch: Epoch,
    },
    /// Voters that had lost their disks were given a new cluster's configuration.
    #[error(
        "this data folder has epoch {epoch}, but a second `clockwork init --configuration` has begun an empty ledger at the \
         voters; to keep this one, stop every process, erase the voters' folders, start them all, and run \
         `clockwork recover rebuild-configuration`"
    )]
    BegunAgain {
        /// The epoch of the folder's configuration.
        epoch: Epoch,
    },
    /// The shard uses a version that this program does not speak.
    #[error(transparent)]
    WrongRelease(WrongRelease),
    /// No node can have proposed the configuration.
    #[error(
        "the configuration of epoch {epoch} has slot or epoch numbers that no cluster reaches; find out what wrote it, \
         and replace it with `clockwork recover rebuild-configuration`"
    )]
    ImplausibleConfiguration {
        /// The configuration's epoch.
        epoch: Epoch,
    },
    /// The node's results are not those that the log records (Rule 4).
    #[error(
        "the replay differs: this replica decides the requests of slot {slot} otherwise than they were answered; keep its data \
         folder, and follow \"A replay differs\" in the runbook"
    )]
    ReplayDiffers {
        /// The slot of those requests.
        slot: Slot,
    },
    /// The node's ledger has failed its own check (Rule 4). Its last checkpoint has passed it, so a restart repairs the damage.
    #[error(
        "the memory is faulty: {0}; nothing of that has reached a checkpoint, so start the node again, and test this \
         machine's memory"
    )]
    FaultyMemory(ledger::Damage),
    /// The node's log is not a beginning of the cluster's. That follows an operator's `accept-loss`.
    #[error(
        "this data folder holds slots up to {slot} that the cluster's log does not; it may have the only \
         replica of answers that were given up, so move it aside, keep it, and start the node again"
    )]
    Forked {
        /// The last slot in this folder that is known not to be the cluster's.
        slot: Slot,
    },
    /// An entry with a sound digest claims buckets that the shard does not have.
    #[error(
        "the entry of slot {slot} claims accounts of another shard, which no sound node writes; find out whether a node's \
         key has been stolen, then move this data folder aside and start the node again"
    )]
    ForgedEntry {
        /// The entry's slot.
        slot: Slot,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cold_start_names_the_missing_replica_even_if_its_replica_was_removed() {
        let missing = Names::one(ShardId(1), ReplicaId(2));
        assert!(Stuck::Missing { shard: ShardId(1), missing }.to_string().contains("waits for r2s1,"));
    }
}
