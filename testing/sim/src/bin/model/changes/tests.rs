//! A slice of the checks of [`Changes`], and proof that they notice mistakes. Every walk has a fixed seed.

use types::planted::Bug;

use super::bounds::Bounds;
use super::suite::*;
use super::{ANSWERS_STAND, Changes, NO_FORK, TWO_SITES};
use crate::search::search;
use crate::tests::{MOST_WALKS, assert_kept, broken_promise};
use crate::walk::walk;

#[test]
fn no_run_forks_when_a_loss_is_accepted_and_a_spare_is_added() {
    let bounds = Bounds { epochs: 4, ..Bounds::least(SPARE_ADDED) };
    let seen = ["an added process answers", "accepted loss"];
    assert_kept(&bounds.to_string(), search(Changes::new(bounds), 1), &seen);
}

#[test]
fn no_walk_loses_an_answer_or_forks() {
    let giving_up = Bounds { losses: 1, gives_up: true, accepts_loss: false, ..Bounds::deep(SPARE_ADDED) };
    for (bounds, seen) in [
        (giving_up, &["an added process answers", "replaced", "given up"][..]),
        (Bounds::deep(REPLICA_OF_FIVE_REMOVED), &["other min_copies", "replaced", "accepted loss"]),
        (Bounds::deep(SPARE_ADDED), &["an added process answers", "replaced", "accepted loss"]),
    ] {
        assert_kept(&bounds.to_string(), walk(&Changes::new(bounds), 0..500), seen);
    }
}

#[test]
fn mistakes_with_leases_and_cold_starts_are_caught() {
    let loss = Bounds::deep(TWO_SPARES);
    for (bug, bounds, promise) in [
        (Bug::AnswerWithoutLease, loss, NO_FORK),
        (Bug::AnswerBeforeFence, loss, NO_FORK),
        (Bug::CopiesShareSite, SITE_IS_LOST, TWO_SITES),
        (Bug::LossFromAnyFolder, loss, NO_FORK),
        (Bug::ColdStartFromAnyDisk, Bounds { old_disks: 1, accepts_loss: false, ..loss }, ANSWERS_STAND),
    ] {
        let findings = walk(&Changes { bounds, bug: Some(bug) }, 0..MOST_WALKS);
        assert_eq!(broken_promise(findings), promise, "{bug:?}");
    }
}
