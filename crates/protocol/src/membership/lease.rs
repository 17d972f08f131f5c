//! Rule 20: what keeps the old members from answering once an operator has let a shard go on without them.
//!
//! Every other change of epoch takes a member's seal or the word of all members. An accepted loss has neither, and its old
//! members may only be frozen or cut off. No message is sure to reach them, so they must stop by themselves. They answer on a
//! *lease*, and the new members wait until that has run out.
//!
//! The arbiter renews the lease by showing the members their own epoch. So that payments outlast the arbiter, the shard's
//! other processes renew it too, if those that are left over are too few to answer in an epoch of their own.
//! An operator may add to those, given the time. So a member that has stood still for a whole lease, and may have been taken
//! for dead, does not count on their being few.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Epoch, Grid, Moment, ReplicaId, ReplicaSet, UnixTime};

use crate::Now;
use crate::membership::peers::{Heard, is_heard_in_full};
use crate::transport::datagram::{Report, Standing};

/// An instant by both of this machine's clocks. The monotonic one stands still in a suspended machine, and the wall clock can
/// be set back, so an instant is recent only if both say so.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stamp {
    monotonic: Moment,
    wall: UnixTime,
    /// How much earlier than that it may have been.
    uncertainty: Duration,
}

impl Stamp {
    pub fn new(monotonic: Moment, wall: UnixTime, uncertainty: Duration) -> Self {
        Self { monotonic, wall, uncertainty }
    }

    pub fn is_within(self, now: Now, span: Duration) -> bool {
        (now.monotonic - self.monotonic).max(now.wall - self.wall).saturating_add(self.uncertainty) < span
    }
}

/// The processes whose `words` say that they know of no epoch after `epoch`. A node that is blank, or is still reading its disk,
/// may have answered in one before it restarted.
pub fn loyal(words: &BTreeMap<ReplicaId, Heard>, epoch: Epoch) -> ReplicaSet {
    let is_unchecked = Bug::RestartedNodeIsLoyal.is_planted();
    let knows = |it: &Report| it.configuration.is_some() && it.standing != Standing::Recovering;
    let is_loyal = |process: ReplicaId| {
        let mut own = [process, process.as_witness()].into_iter().filter_map(|node| words.get(&node));
        own.all(|it| it.epoch <= epoch && (knows(&it.report) || is_unchecked))
            && (is_heard_in_full(words, process) || is_unchecked)
    };
    words.keys().copied().collect::<ReplicaSet>().processes().filter(is_loyal)
}

/// Whether the processes that are neither members nor `loyal` could answer for the shard, after an accepted loss. A loyal one
/// has said, within the lease, that it knows of no later epoch. If this member `was_frozen`, one with a replica is enough.
pub fn may_have_rivals(
    configuration: &Configuration,
    grid: Grid,
    loyal: ReplicaSet,
    was_frozen: bool,
) -> bool {
    let roster = configuration.roster(grid.replicas);
    let named = roster | configuration.announced | configuration.listed().processes();
    let all = named | grid.home_nodes_and_spares(configuration.shard);
    let others = all - (configuration.member_set() | loyal).processes();
    // Once places have changed hands, any process may still have a replica's folder.
    let former = configuration.former_replicas.filter(|_| !Bug::FormerReplicaIsNoRival.is_planted());
    let has_replica = !(others & (roster | former)).is_empty() || !configuration.replacements.is_empty();
    let enough = if was_frozen { 1 } else { configuration.settings.min_copies };
    has_replica && others.len() >= enough.into()
}
