//! What an operator may do after a disaster: give the arbiter its configuration again, or let a shard go on without
//! replicas that are gone.
//!
//! Either step forks a shard if it is taken at the wrong moment. So both are pure functions of what the nodes
//! testify, which the model checks, and the command line only asks and reports. Neither depends on how long
//! anything takes.
//!
//! Both decide for one shard.
//!
//! An accepted loss is refused while a replica that answers could still bring the shard back. The consent names the epoch and the
//! end of the longest log that the operator was shown, and no node goes on from a shorter one. So only answers after that slot can
//! be lost. A witness whose longer log no replica can reach sets that log aside.
//!
//! For a rebuilt configuration, every node must testify that it has acted on no later one, and discards any reply of the old voters
//! that it awaits. If a process is excused, the configuration records a risk for readers of the feed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{Configuration, Epoch, ReplicaId, ReplicaSet, ShardId, Slot};

use crate::Stuck;
use crate::membership::{lease, split};
use crate::transport::datagram::Standing;

/// What one node tells the operator, all as of one instant. See [`Node::testify`](crate::Node::testify).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The newest configuration that it has.
    pub configuration: Option<Configuration>,
    /// Whether the arbiter has shown this process a configuration. If not, `configuration` is from its disk.
    pub has_read_arbiter: bool,
    /// Its part in that configuration's epoch.
    pub standing: Standing,
    /// What keeps it from proposing the next epoch.
    pub stuck: Option<Stuck>,
    /// Whether it is a replica that can fetch entries which it lacks from a witness.
    pub is_behind_witness: bool,
    /// The [host](types::Place::host) that it runs on.
    #[serde(default)]
    pub host: Option<u32>,
    /// The slot after which it can give others every entry.
    #[serde(default)]
    pub log_from: Option<Slot>,
    /// Those that have told it that they lack the entry after its last. Nothing else shows that a closed stretch is gone.
    #[serde(default)]
    pub asked_in_vain: ReplicaSet,
}

/// The testimony of each node that answered.
pub type Testimonies = BTreeMap<ReplicaId, Testimony>;

/// Why a node cannot vouch that it has acted on no later configuration than the one that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsure {
    /// It does not know yet.
    #[error("it is still reading its disk")]
    Reading,
    /// A later configuration may have been in the part of its disk that is lost.
    #[error("its folder is empty or damaged")]
    LostDisk,
}

impl Testimony {
    /// The newest epoch that the node knows.
    pub fn epoch(&self) -> Epoch {
        self.configuration.as_ref().map_or(Epoch(0), |configuration| configuration.epoch)
    }

    /// Whether it runs on another folder than it had when that epoch began.
    fn has_other_folder(&self) -> bool {
        let begun = self.configuration.as_ref().filter(|it| !it.members.is_empty());
        begun.is_some_and(|it| self.standing.has_other_folder(it.last_cut()))
    }

    /// Whether it is of a `replica` whose log one of the listed witnesses among `all` continues.
    fn could_fetch_as(&self, replica: ReplicaId, all: &Testimonies) -> bool {
        let (Some(configuration), Some(end)) = (&self.configuration, self.standing.durable()) else {
            return false;
        };
        let may_fetch = match configuration.members.contains_key(&replica) {
            true => !self.has_other_folder(),
            false => configuration.retired.contains_key(&replica) || self.log_from.is_some(),
        };
        let witnesses = configuration.listed().witnesses().iter().filter_map(|it| all.get(&it));
        let mut stretches = witnesses.filter_map(|it| Some(it.log_from?..it.standing.durable()?.slot));
        let gone = self.asked_in_vain.filter(|_| !Bug::LossAwaitsWipedStretch.is_planted());
        let mut closed = configuration
            .closed_stretches
            .iter()
            .filter(|it| it.continues(end.slot) && !gone.contains(it.witness));
        let is_saved =
            closed.any(|it| all.get(&it.witness).and_then(|it| it.standing.durable()) >= Some(it.last));
        may_fetch && (is_saved || stretches.any(|stretch| stretch.contains(&end.slot)))
    }

    /// A configuration that is no older than any in whose epoch the node has confirmed an entry.
    ///
    /// An intact disk has it, because a configuration is logged no later than the first entry of its epoch. A node
    /// without one can still vouch for a configuration that the arbiter has shown it since.
    pub fn vouched_configuration(&self) -> Result<&Configuration, Unsure> {
        match self.standing {
            Standing::Recovering => Err(Unsure::Reading),
            Standing::Empty | Standing::Damaged
                if !self.has_read_arbiter && !Bug::RebuildFromDamagedDisk.is_planted() =>
            {
                Err(Unsure::LostDisk)
            }
            _ => self.configuration.as_ref().ok_or(Unsure::LostDisk),
        }
    }
}

/// Those of the `recruits` that have yet to finish a copy, and so have confirmed nothing.
///
/// Their own folders are blank, as after the loss of a disk. What tells the two apart is the folder that the same process has as a
/// standby of the shard which recruited it. That vouches only if the disk has lasted, or has been shown a configuration since.
fn still_copying(recruits: ReplicaSet, own: &Testimonies, of_standbys: &Testimonies) -> ReplicaSet {
    let is_blank = |it: &Testimony| it.standing == Standing::Empty && it.configuration.is_none();
    let has_lasted = |it: &Testimony| it.vouched_configuration().is_ok();
    recruits.filter(|it| {
        own.get(&it).is_none_or(is_blank) && of_standbys.get(&it.as_witness()).is_some_and(has_lasted)
    })
}

/// Those whose `testimonies` show that they have acted on no later configuration than the newest among them.
pub fn vouching(testimonies: &Testimonies) -> ReplicaSet {
    let vouched =
        || testimonies.iter().filter_map(|(&node, it)| Some((node, it.vouched_configuration().ok()?)));
    let newest = vouched().map(|(_, it)| it).max_by_key(|it| it.epoch);
    let recruits = newest
        .iter()
        .flat_map(|it| it.recruits.values().copied().filter(|&node| !it.relied_on().contains(node)));
    still_copying(recruits.collect(), testimonies, testimonies) | vouched().map(|(node, _)| node).collect()
}

/// Why a lost configuration cannot be rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RebuildRefusal {
    /// No node vouches for any configuration.
    NoConfiguration,
    /// Nodes have different configurations of this epoch, the newest.
    Forked(Epoch),
    /// Some nodes vouch for nothing, and may have answered requests in a later epoch.
    Unheard {
        /// Those nodes.
        nodes: ReplicaSet,
        /// The newest epoch that the others have seen.
        newest: Epoch,
    },
}

/// The configuration with which to begin a new chain at the voters. `nodes` are all that share the configuration, and the operator
/// takes the risk of going on without those that are `excused`.
///
/// An epoch has one configuration. If the arbiter were given an older one than some node has acted on, a second one
/// could be stored for that node's epoch, and two sets of members could each answer. So every node must vouch. A
/// configuration that the old arbiter stored but no node has is safely forgotten, as it can reach none any more: the
/// testimonies must be taken after the voters were seen to have no quorum, and a node that testifies discards
/// the reply that it is waiting for.
pub fn rebuild_configuration(
    nodes: ReplicaSet,
    excused: ReplicaSet,
    testimonies: &Testimonies,
) -> Result<&Configuration, RebuildRefusal> {
    let vouched_by = |node| testimonies.get(&node)?.vouched_configuration().ok();
    let records: Vec<&Configuration> = nodes.iter().filter_map(vouched_by).collect();
    let newest = *records
        .iter()
        .max_by_key(|configuration| configuration.epoch)
        .ok_or(RebuildRefusal::NoConfiguration)?;
    if records
        .iter()
        .any(|&configuration| configuration.epoch == newest.epoch && configuration.is_at_odds_with(newest))
    {
        return Err(RebuildRefusal::Forked(newest.epoch));
    }
    // The operator's cluster file may lack a replica that has since become a member.
    let unheard = (nodes | newest.member_set()) - vouching(testimonies) - excused;
    if !unheard.is_empty() && !Bug::RebuildWithoutEveryNode.is_planted() {
        return Err(RebuildRefusal::Unheard { nodes: unheard, newest: newest.epoch });
    }
    Ok(newest)
}

/// Rule 24: the configuration with which to begin a parent's new chain, given the one that [`rebuild_configuration`] found.
///
/// The lost voters may have decided a split that only its recruits have heard of, and those may be serving. So while `parent`
/// prepares one, they must testify too. They do so as replicas of the child, whichever shard they follow. `of_parent` has
/// only processes that have also been asked for the child.
///
/// If the result still prepares the split, the child's chain begins with a [reservation](Configuration::reservation). If it has the
/// child, it begins with the child's first configuration, unless a node has a later one.
pub fn settle_split(
    parent: &Configuration,
    excused: ReplicaSet,
    of_parent: &Testimonies,
    of_child: &Testimonies,
) -> Result<Configuration, RebuildRefusal> {
    let Some(splitting) = &parent.splitting else { return Ok(parent.clone()) };
    let known = of_child.values().filter_map(|it| it.configuration.as_ref());
    if let Some(child) = known.filter(|it| it.shard == splitting.child).min_by_key(|it| it.epoch) {
        return split::deduce_decision(parent, child).ok_or(RebuildRefusal::Forked(parent.epoch.next()));
    }
    let recruits = parent.split_recruits();
    match recruits - vouching(of_child) - still_copying(recruits, of_child, of_parent) - excused {
        ReplicaSet::EMPTY => Ok(parent.clone()),
        nodes => Err(RebuildRefusal::Unheard { nodes, newest: parent.epoch }),
    }
}

/// The operator's leave for one shard to go on without its missing replicas (Rule 10).
///
/// It names what the operator was shown, so that it allows nothing worse if things have changed since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Consent {
    /// The shard.
    pub shard: ShardId,
    /// The epoch that may end so.
    pub epoch: Epoch,
    /// The log that the shard goes on from must reach this slot. Only later answers may be lost.
    pub keep_through: Slot,
    /// Whether every member answered the operator, who then gave up only folders.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_members: bool,
}

impl Consent {
    /// Whether it lets `shard` leave `epoch` with a log that ends at `slot`.
    pub fn allows(self, shard: ShardId, epoch: Epoch, slot: Slot) -> bool {
        self.shard == shard
            && (self.epoch == epoch || Bug::ConsentOutlivesEpoch.is_planted())
            && (self.keep_through <= slot || Bug::LoseMoreThanAccepted.is_planted())
    }
}

/// Why a loss cannot be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossRefusal {
    /// No node testified.
    NoAnswer,
    /// Nothing keeps the next epoch from being proposed.
    NotWaiting,
    /// Something else does.
    WaitingForOther(Stuck),
    /// These replicas are reading their disks, or have yet to learn of the epoch. They may have everything.
    NotReady(ReplicaSet),
    /// These replicas are fetching from a witness, which may have everything.
    Fetching(ReplicaSet),
    /// These replicas run, and are only cut off. They may well be serving, so going on would fork the shard.
    NotLost(ReplicaSet),
    /// No replica has a log.
    NoLog,
    /// Only these replicas have one, and the configuration no longer lists them. Its members may run on, and need no lease.
    Unlisted(ReplicaSet),
    /// Every log ends before this cut of a split, whose other half has the entries up to it.
    BeforeSplit(Slot),
}

/// The newest epoch among `nodes`, and why `shard` cannot leave it, if that is for want of replicas.
///
/// A node that knows only an older epoch may be waiting for something long settled.
pub fn why_waiting(
    shard: ShardId,
    nodes: impl Iterator<Item = (Epoch, Option<Stuck>)> + Clone,
) -> Result<(Epoch, Stuck), LossRefusal> {
    let newest = nodes.clone().map(|(epoch, _)| epoch).max().ok_or(LossRefusal::NoAnswer)?;
    let mut reasons = nodes.filter_map(|(epoch, stuck)| stuck.filter(|_| epoch == newest));
    let is_this_shard = |stuck: &Stuck| match *stuck {
        Stuck::Missing { shard: theirs, .. }
        | Stuck::NoGoodDisk { shard: theirs }
        | Stuck::NoReplica { shard: theirs } => theirs == shard,
        _ => false,
    };
    match reasons.clone().find(is_this_shard) {
        Some(stuck) => Ok((newest, stuck)),
        None => Err(reasons.next().map_or(LossRefusal::NotWaiting, LossRefusal::WaitingForOther)),
    }
}

/// Those whose disks `configuration` counts on, or would, in a cluster with so many replica `sets`.
pub fn holders(configuration: &Configuration, sets: u8) -> ReplicaSet {
    configuration.roster(sets) | configuration.relied_on()
}

/// Those whose word counts for an accepted loss: the `holders`, and any replica that has lost its place but still has a log.
pub fn with_displaced(holders: ReplicaSet, testimonies: &Testimonies) -> ReplicaSet {
    let with_log = testimonies.iter().filter(|(_, it)| !it.standing.has_nothing());
    holders | with_log.map(|(&node, _)| node).collect::<ReplicaSet>().replicas()
}

/// The consent that lets `shard` go on from the longest log among its `replicas` that testified, and what the
/// shard is waiting for. Those which did not testify are fenced (Rule 20), and what only they have is lost.
pub fn accept_loss(
    shard: ShardId,
    replicas: ReplicaSet,
    testimonies: &Testimonies,
) -> Result<(Consent, Stuck), LossRefusal> {
    let (epoch, stuck) = why_waiting(shard, testimonies.values().map(|it| (it.epoch(), it.stuck)))?;
    let such_that =
        |test: &dyn Fn(&Testimony) -> bool| replicas.filter(|node| testimonies.get(&node).is_some_and(test));

    // A log that the newest configuration has not trimmed may seem longer than it is.
    let not_ready = such_that(&|it| it.standing == Standing::Recovering || it.epoch() < epoch);
    if !not_ready.is_empty() {
        return Err(LossRefusal::NotReady(not_ready));
    }
    let awaited =
        if let Stuck::Missing { missing, .. } = stuck { missing.replicas } else { ReplicaSet::EMPTY };
    // A witness answers nothing without a replica.
    let running = (awaited & such_that(&|it| !it.has_other_folder()))
        | such_that(&|it| it.standing.is_member()).replicas();
    if !running.is_empty() && !Bug::GiveUpRunningReplica.is_planted() {
        return Err(LossRefusal::NotLost(running));
    }
    // A replica may not hear the witness, or not yet.
    let is_behind = |node| testimonies[&node].could_fetch_as(node, testimonies);
    let fetching = such_that(&|it| it.is_behind_witness) | such_that(&|_| true).replicas().filter(is_behind);
    if !fetching.is_empty() && !Bug::AcceptLossWhileFetching.is_planted() {
        return Err(LossRefusal::Fetching(fetching));
    }
    let standing = |node| testimonies.get(&node).filter(|it| it.epoch() == epoch).map(|it| it.standing);
    let with_log = replicas.replicas().filter(|it| standing(it).and_then(Standing::durable).is_some());
    let mut configurations = testimonies.values().filter_map(|it| it.configuration.as_ref());
    let newest = configurations.find(|it| it.epoch == epoch).filter(|_| !with_log.is_empty());
    let newest = newest.ok_or(LossRefusal::NoLog)?;
    let usable = lease::usable(newest, |it| Some((standing(it)?, testimonies[&it].host)), with_log);
    let ends = usable.iter().filter_map(|it| standing(it)?.durable());
    let keep_through = ends.map(|end| end.slot).max().ok_or(LossRefusal::Unlisted(with_log))?;
    // Rule 24.
    if let Some(split) = newest.splits.last().filter(|split| keep_through < split.cut)
        && !Bug::LossUndoesSplit.is_planted()
    {
        return Err(LossRefusal::BeforeSplit(split.cut));
    }
    let awaits_members = newest.member_set().iter().all(|it| standing(it).is_some());
    Ok((Consent { shard, epoch, keep_through, awaits_members }, stuck))
}

#[cfg(test)]
mod tests;
