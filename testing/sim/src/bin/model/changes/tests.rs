//! A slice of the checks of [`Changes`], and proof that they notice mistakes. Every walk has a fixed seed.

use types::planted::Bug;

use super::bounds::{Bounds, File, GiveUp, REPLICA_1, SPARE_0};
use super::suite::*;
use super::{ANSWERS_STAND, Changes, NO_ANSWER_IS_FORGOTTEN, NO_FORK};
use crate::search::search;
use crate::tests::{MOST_WALKS, assert_kept, broken_promise};
use crate::walk::walk;

const GIVE_UP: Bounds = Bounds { losses: 1, gives_up: Some(GiveUp::TurnedOff), ..short(SPARE_ADDED) };
const LOSS: Bounds = Bounds { accepts_loss: true, starts: 0, ..Bounds::deep(TWO_SPARES) };
const FROZEN_LOSS: Bounds = Bounds { gives_up: Some(GiveUp::Frozen), starts: 8, replaces: false, ..LOSS };
const BESIDE_SPARE: Bounds = Bounds { beside_arbiter: Some(SPARE_0), ..Bounds::deep(ONE_SPARE) };

/// A walk that has no restarts spends its steps on the rest.
const fn short(files: &'static [File]) -> Bounds {
    Bounds { restarts: 0, replaces: false, ..Bounds::deep(files) }
}

#[test]
fn no_run_forgets_an_answer_while_a_replica_is_removed() {
    let bounds = Bounds::least(REPLICA_REMOVED);
    assert_kept(&bounds.to_string(), search(Changes::new(bounds), 1), &["other min_copies", "caught up"]);
}

#[test]
fn no_walk_forgets_an_answer_or_forks() {
    let added = ["an added process answers", "replaced", "given up", "caught up"];
    for (bounds, seen) in [
        (Bounds { losses: 1, gives_up: Some(GiveUp::TurnedOff), ..Bounds::deep(SPARE_ADDED) }, &added[..]),
        (Bounds::deep(REPLICA_OF_FIVE_REMOVED), &["other min_copies", "replaced", "caught up"]),
        (LOSS, &["replaced", "accepted loss"]),
    ] {
        assert_kept(&bounds.to_string(), walk(&Changes::new(bounds), 0..500), seen);
    }
}

/// Each of these is in the README's known issues. A test here fails once its bug is fixed.
#[test]
fn the_known_issues_with_processes_that_run_on_are_found() {
    let cut_off = Bounds { gives_up: Some(GiveUp::CutOff), ..GIVE_UP };
    assert_eq!(broken_promise(walk(&Changes::new(cut_off), 0..MOST_WALKS)), NO_ANSWER_IS_FORGOTTEN);
    for (bounds, promise) in [
        (Bounds { starts: 8, ..LOSS }, NO_ANSWER_IS_FORGOTTEN),
        (Bounds { replaces: true, ..FROZEN_LOSS }, NO_ANSWER_IS_FORGOTTEN),
        (Bounds { files: SPARE_ADDED, ..LOSS }, NO_FORK),
    ] {
        assert_eq!(broken_promise(walk(&Changes::new(bounds), 0..MOST_WALKS)), promise, "{bounds}");
    }
}

macro_rules! caught {
    ($($name:ident: $bug:ident, $check:ident, $bounds:expr, $promise:expr;)+) => {$(
        #[test]
        fn $name() {
            assert_eq!($check(Changes { bounds: $bounds, bug: Some(Bug::$bug) }), $promise);
        }
    )+};
}

fn searched(model: Changes) -> &'static str {
    broken_promise(search(model, 1))
}

fn walked(model: Changes) -> &'static str {
    broken_promise(walk(&model, 0..MOST_WALKS))
}

caught! {
    an_unknown_spare_is_caught: AnyoneIsEligible, searched, Bounds::least(SPARE_ADDED), NO_ANSWER_IS_FORGOTTEN;
    an_unknown_replica_is_caught: AnyoneIsEligible, searched, Bounds::least(REPLICA_ADDED), NO_ANSWER_IS_FORGOTTEN;
    an_unknown_min_copies_is_caught:
        AnyoneIsEligible, walked, Bounds::deep(REPLICA_OF_FIVE_REMOVED), NO_ANSWER_IS_FORGOTTEN;
    overlooking_a_removed_replica_is_caught:
        RemovedReplicaCannotAnswer, walked, Bounds::deep(REPLICA_OF_FIVE_REMOVED), NO_ANSWER_IS_FORGOTTEN;
    too_few_ending_a_doubt_is_caught: TooFewEndADoubt, walked, short(FIRST_SPARES), NO_ANSWER_IS_FORGOTTEN;
    a_newcomer_ending_a_doubt_is_caught:
        NewcomerEndsADoubt, walked, short(FIRST_SPARES), NO_ANSWER_IS_FORGOTTEN;
    an_interim_epoch_that_passes_for_open_is_caught:
        InterimEpochIsStillOpen, walked, Bounds::deep(REPLICA_REMOVED), NO_ANSWER_IS_FORGOTTEN;
    trusting_a_file_that_may_be_old_is_caught: ClusterFileNeverGoesBack, walked,
        Bounds { old_disks: 1, ..Bounds::deep(REPLICA_REMOVED) }, NO_ANSWER_IS_FORGOTTEN;
    trusting_a_replica_beside_the_arbiter_is_caught: LoneKnowerNeverGoesBack, walked,
        Bounds { beside_arbiter: Some(REPLICA_1), ..Bounds::deep(FIRST_SPARES) }, NO_ANSWER_IS_FORGOTTEN;
    believing_a_spare_with_a_place_is_caught:
        BelievePlacedSpare, walked, Bounds { hides_it: true, ..BESIDE_SPARE }, NO_ANSWER_IS_FORGOTTEN;
    forgetting_the_standbys_is_caught:
        StandbysOnlyInMemory, walked, Bounds { hides_it: true, ..BESIDE_SPARE }, NO_ANSWER_IS_FORGOTTEN;
    a_frozen_replica_that_was_given_up_is_caught:
        SleepersEndADoubt, walked, Bounds { gives_up: Some(GiveUp::Frozen), ..GIVE_UP }, NO_ANSWER_IS_FORGOTTEN;
    a_cold_start_from_an_old_disk_is_caught: ColdStartFromAnyDisk, walked, BESIDE_SPARE, ANSWERS_STAND;
    answering_without_a_lease_is_caught: AnswerWithoutLease, walked, LOSS, NO_FORK;
    a_restarted_node_renewing_a_lease_is_caught: RestartedNodeIsLoyal, walked, LOSS, NO_FORK;
    overlooking_a_former_replica_is_caught: FormerReplicaIsNoRival, walked, LOSS, NO_FORK;
    frozen_members_ending_a_doubt_is_caught: FrozenMembersAreStillOpen, walked, FROZEN_LOSS, NO_ANSWER_IS_FORGOTTEN;
}
