//! A slice of the search, and proof that each rule is needed.

use types::planted::Bug;

use super::suite::{BEGINNING, BLANK_DISKS, HEIRS, LEASE, OLD_DISKS, RECOVERY, RIVALS};
use super::{Bounds, Disk, FRESH, ONE_RECORD};
use crate::search::search;
use crate::tests::{assert_kept, broken_promise};

const TWO_RECORDS: &str = "two records chosen";
const BEHIND: &str = "all calls end with a voter behind";

fn assert_holds(bounds: Bounds, expected: &[&str]) {
    assert_kept(&bounds.to_string(), search(bounds, 1), expected);
}

fn broken_by(bug: Bug, bounds: Bounds) -> &'static str {
    broken_promise(search(Bounds { bug: Some(bug), ..bounds }, 1))
}

#[test]
fn rival_swaps_agree_although_a_disk_goes_back() {
    assert_holds(OLD_DISKS, &[TWO_RECORDS, BEHIND]);
}

#[test]
fn a_read_is_fresh_although_a_disk_goes_back() {
    assert_holds(LEASE, &[BEHIND]);
}

#[test]
fn rival_beginnings_agree_although_a_disk_goes_back() {
    assert_holds(BEGINNING, &[BEHIND]);
}

#[test]
fn any_number_of_blank_disks_confirm_nothing() {
    assert_holds(BLANK_DISKS, &[BEHIND]);
}

#[test]
fn plain_majorities_fork_the_chain() {
    assert_eq!(broken_by(Bug::TrustRestartedVoters, OLD_DISKS), ONE_RECORD);
}

#[test]
fn a_round_that_counts_later_lives_reads_a_stale_record() {
    assert_eq!(broken_by(Bug::RoundOutlivesRestart, RECOVERY), FRESH);
}

#[test]
fn a_quorum_of_blank_voters_reads_a_stale_record() {
    assert_eq!(broken_by(Bug::CountEveryBlankVoter, BLANK_DISKS), FRESH);
}

#[test]
fn a_voter_that_forgets_its_votes_for_the_same_record_forks_the_chain() {
    assert_eq!(broken_by(Bug::AnyRecordClearsVotes, Bounds { restarts: 0, ..RIVALS }), ONE_RECORD);
}

#[test]
fn a_read_that_overlooks_an_accepted_record_is_stale() {
    assert_eq!(broken_by(Bug::ReadOverlooksAccepted, LEASE), FRESH);
}

#[test]
fn a_majority_can_begin_a_chain_twice() {
    assert_eq!(broken_by(Bug::BeginWithMostVoters, Bounds { alone: 1, retries: 1, ..BEGINNING }), ONE_RECORD);
}

#[test]
fn more_than_f_old_disks_read_a_stale_record() {
    assert_eq!(broken_promise(search(Bounds { alone: 1, restarts: 2, behind: 2, ..LEASE }, 1)), FRESH);
}

#[test]
fn a_read_is_fresh_although_heirs_count_as_named() {
    assert_holds(HEIRS, &[BEHIND]);
}

#[test]
fn two_heirs_of_one_life_read_a_stale_record() {
    assert_eq!(broken_promise(search(Bounds { disks: &[Disk::Proven, Disk::Resumed], ..HEIRS }, 1)), FRESH);
}
