//! Rule 18, as a node sees it: what it must keep for the configuration that it knows. These are pure functions, so that the
//! model can check them.

use types::planted::Bug;
use types::{Configuration, Epoch, Point, ReplicaId, Slot};

use crate::membership::retirement;

/// Whether the replica `me` may clear its disk, to copy a checkpoint.
///
/// While it is a member, its disk is one of those that the epoch's answers rest on. While it is retired, it is the start
/// of the only other copy of the whole state.
pub fn may_clear_disk(configuration: &Configuration, me: ReplicaId) -> bool {
    let counted = if Bug::RetiredGivesUpDisk.is_planted() {
        configuration.member_set()
    } else {
        configuration.listed()
    };
    !counted.contains(me)
}

/// The entry after which the witness `me` must keep the log, if there is one.
pub fn floor(configuration: &Configuration, me: ReplicaId) -> Option<Point> {
    let is_listed = configuration.listed().contains(me) && !Bug::WitnessDropsStretch.is_planted();
    configuration.floor().filter(|_| is_listed)
}

/// How far the witness `me`, whose last committed entry is `committed`, may move its base.
///
/// With no floor, every member has that entry. But a proposal may rest on an old report of a joiner's, and the base must not
/// pass what that proposer took for committed. So unless it `is_open`, it goes no further than the last cut.
///
/// For the same reason the floor binds a witness that is not listed. It may be named for how far it has said that it reaches back.
pub fn latest_base(
    configuration: &Configuration,
    me: ReplicaId,
    committed: Point,
    is_open: bool,
) -> Option<Point> {
    let may_be_named = !configuration.listed().contains(me) && !Bug::OfferedStretchShrinks.is_planted();
    match floor(configuration, me).or(configuration.floor().filter(|_| may_be_named)) {
        _ if Bug::BaseNeverMoves.is_planted() => None,
        Some(floor) => Some(floor).filter(|floor| floor.slot <= committed.slot),
        None => Some(committed).filter(|it| is_open || it.slot <= configuration.last_cut().slot),
    }
}

/// Whether the witness `me` may give up a log that ends at `end`, to go on after another node's `committed` entry.
///
/// It may have offered that log for the next epoch, and a proposer may still believe the offer. But a cut is never short
/// of a committed entry, so a log that is short of one cannot be named.
pub fn may_skip(configuration: &Configuration, me: ReplicaId, end: Slot, committed: Point) -> bool {
    let counted = if Bug::ListedWitnessSkips.is_planted() {
        configuration.member_set()
    } else {
        configuration.listed()
    };
    !counted.contains(me) && committed.slot > end
}

/// How far the witness `me` may skip although it is retired: to the entry that every retired replica is known to have, as
/// `held_by` says of each. That must be committed. Members have it too, so no replica can need the log before it again.
///
/// The configuration lists less for those replicas. So the witness must tell proposers of that entry along with its new base,
/// or they would take the chain from those replicas for broken.
pub fn furthest_skip_of_retired(
    configuration: &Configuration,
    me: ReplicaId,
    held_by: impl Fn(ReplicaId) -> Option<Point>,
) -> Option<Point> {
    let is_retired = configuration.retired.contains_key(&me) && !Bug::RetiredWitnessNeverSkips.is_planted();
    let replicas = configuration.retired.keys().filter(|it| is_retired && !it.is_witness());
    replicas.map(|&it| held_by(it)).min().flatten()
}

/// The slot after which the cuts of `configuration` commit nothing yet in a shard with a feed, if there is one.
pub fn held_back_after(configuration: &Configuration) -> Option<Slot> {
    let applies = configuration.is_interim() && !Bug::InterimEpochCheckpoints.is_planted();
    applies.then(|| retirement::gap(configuration)).flatten().map(|gap| gap.slot)
}

/// Whether `me` must commit the entries of a log that ends at `end`, although they are held back. The `oldest` is of that epoch.
///
/// A proposer may list it with what it has reported. But if it is short of the cut and restarts, only a commit mark shows that an
/// entry counts whose epoch the configuration has forgotten.
pub fn must_commit(configuration: &Configuration, me: ReplicaId, oldest: Epoch, end: Point) -> bool {
    configuration.listed().contains(me)
        && end != configuration.last_cut()
        && configuration.ended.iter().all(|it| it.epoch != oldest)
        && !Bug::HoldBackPastForgottenCut.is_planted()
}
