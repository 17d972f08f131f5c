//! Rule 20: what keeps the old members from answering once an operator has let a shard go on without them.
//!
//! Every other change of epoch takes a member's seal or the word of all members. An accepted loss has neither, and its old
//! members may only be frozen or cut off. No message is sure to reach them, so they must stop by themselves. They answer on a
//! *lease*, which only a quorum of the voters renews, and the new members wait until that has run out.
//!
//! A lease makes the shard depend on the voters. So the configuration lists the folders outside its members that a loss may go
//! on from, and both sides go by that list: with none, the members need no lease, and no loss may do without them all.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Loss, Moment, ReplicaId, ReplicaSet, UnixTime};

use crate::Now;
use crate::membership::plan::View;
use crate::transport::datagram::Standing;

/// An instant by both of this machine's clocks. The monotonic one stands still in a suspended machine, and the wall clock can
/// be set back, so an instant is recent only if both say so.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stamp {
    pub monotonic: Moment,
    pub wall: UnixTime,
}

impl Stamp {
    pub fn of(now: Now) -> Self {
        Self { monotonic: now.monotonic, wall: now.wall }
    }

    pub fn is_within(self, now: Now, span: Duration) -> bool {
        (now.monotonic - self.monotonic).max(now.wall - self.wall) < span
    }
}

/// What is known of the members of `configuration`, given the `standing` in its epoch of each node that is heard.
///
/// A blank disk says nothing of a member, as it may be in a new machine of the same name.
pub fn loss(configuration: &Configuration, standing: impl Fn(ReplicaId) -> Option<Standing>) -> Loss {
    let has_stopped =
        |it| matches!(standing(it), Some(Standing::Sealed { .. } | Standing::Joining { trusted: true, .. }));
    if configuration.member_set().iter().any(has_stopped) {
        Loss::MembersStopped
    } else {
        Loss::MembersMayRun
    }
}

/// Those of `folders` from which an accepted loss may go on, as the old members have stopped or will with their lease. `word` gives
/// the standing of each node that is heard, and its host if that is known.
///
/// Members reach each other at their hosts. So they have also stopped if each of those hosts runs another process in their stead.
pub fn usable(
    configuration: &Configuration,
    word: impl Fn(ReplicaId) -> Option<(Standing, Option<u32>)>,
    folders: ReplicaSet,
) -> ReplicaSet {
    let is_superseded = |it| {
        word(it).zip(configuration.places.get(&it)).is_some_and(|((standing, host), place)| {
            let has_restarted = standing.has_nothing() || standing.has_other_folder(configuration.last_cut());
            has_restarted && host == Some(place.host)
        })
    };
    let have_stopped = loss(configuration, |it| Some(word(it)?.0)) == Loss::MembersStopped
        || configuration.member_set().iter().all(is_superseded);
    // Those are the child's.
    let folders = folders - configuration.split_recruits();
    if have_stopped || Bug::LossFromAnyFolder.is_planted() {
        return folders;
    }
    let listed = configuration.outside_replicas | configuration.member_set();
    (folders & listed).filter(|_| configuration.needs_lease())
}

impl View<'_> {
    /// What is known of the members, should the epoch end by an accepted loss.
    pub(super) fn loss(&self) -> Loss {
        loss(self.configuration, |it| Some(self.report(it)?.standing))
    }

    /// Those of `folders` from which it could then go on.
    pub(super) fn usable(&self, folders: ReplicaSet) -> ReplicaSet {
        usable(self.configuration, |it| self.report(it).map(|it| (it.standing, Some(it.place.host))), folders)
    }

    /// The list of that name for `next`, which has its members, its places and their machines already.
    pub(super) fn outside_replicas(&self, next: &Configuration) -> ReplicaSet {
        let old = self.configuration;
        let former = old.outside_replicas | old.member_set() | next.listed();
        let former = former.replicas().filter(|_| !next.is_whole());
        (next.roster(self.sets_in_files()) | former) - next.member_set() - self.missing_homes()
    }
}
