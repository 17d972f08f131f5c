//! A slice of the search, and proof that it notices mistakes.

use types::planted::Bug;

use crate::model::{Flaw, Protocol};
use crate::promises;

const PAIR: &str = "2x1,entries=2,epochs=3,restarts=2,bad_disks=2";
const TRIO: &str = "3x1,entries=2,epochs=2,restarts=1,bad_disks=1";
const LOSS: &str = "2x1,entries=2,epochs=3,restarts=2,bad_disks=1,recover=accept-loss";
const LOST_CONFIGURATION: &str =
    "2x1,entries=1,epochs=3,restarts=2,bad_disks=1,recover=rebuild-configuration";

fn protocol(bounds: &str) -> Protocol {
    Protocol::new(bounds.parse().unwrap())
}

fn assert_holds(bounds: &str, expected: &[&str]) {
    let checker = protocol(bounds).check(1);
    if let Some((promise, trace)) = promises::broken(&checker) {
        panic!("it is not true that {promise} (`cargo xtask model {bounds}`):\n{trace}");
    }
    assert_eq!(promises::witnessed(&checker), expected);
}

#[test]
fn two_replicas_keep_their_promises() {
    let expected = ["failover", "rejoin", "cold start", "rebuild", "trim"];
    assert_holds("2x1,entries=2,epochs=3,restarts=1,bad_disks=1", &expected);
}

#[test]
fn two_lost_disks_cost_no_promise() {
    assert_holds(
        "2x1,entries=2,epochs=2,restarts=2,bad_disks=2",
        &["failover", "cold start", "rebuild", "trim"],
    );
}

#[test]
fn three_replicas_keep_their_promises() {
    assert_holds("3x1,entries=1,epochs=2,restarts=1,bad_disks=1", &["rebuild", "trim"]);
}

#[test]
fn two_shards_keep_their_promises() {
    assert_holds("2x2,entries=2,epochs=2", &["failover", "trim"]);
}

#[test]
fn a_configuration_that_forgets_cuts_costs_no_answer() {
    assert_holds(
        "2x1,entries=2,epochs=3,restarts=2,cuts_kept=1",
        &["failover", "rejoin", "cold start", "trim", "forgotten cut"],
    );
}

#[test]
fn an_accepted_loss_costs_only_what_the_operator_was_told() {
    assert_holds(
        "2x1,entries=2,epochs=2,restarts=2,bad_disks=1,recover=accept-loss",
        &["failover", "cold start", "rebuild", "trim", "accepted loss"],
    );
}

#[test]
fn a_rebuilt_configuration_costs_no_answer() {
    assert_holds(
        "2x1,entries=1,epochs=2,restarts=2,bad_disks=1,recover=rebuild-configuration",
        &["rebuild", "trim", "forgotten record"],
    );
}

/// The full suite shows that these bounds hold without the mistake.
/// With `--nocapture`, each test shows the shortest run that fails.
macro_rules! caught {
    ($($name:ident: $field:ident = $mistake:expr, $bounds:expr;)+) => {$(
        #[test]
        fn $name() {
            let checker = Protocol { $field: Some($mistake), ..protocol($bounds) }.check(1);
            let (promise, trace) = promises::broken(&checker).expect("the mistake goes unnoticed");
            println!("It is not true that {promise}:\n{trace}");
        }
    )+};
}

caught! {
    applying_before_the_commit_is_caught: bug = Bug::AnswerBeforeCommit, PAIR;
    joiners_alone_are_caught: bug = Bug::JoinersAlone, PAIR;
    assuming_that_a_swap_won_is_caught: bug = Bug::AssumeSwapWon, PAIR;
    keeping_membership_through_a_restart_is_caught: bug = Bug::RestartKeepsMembership, PAIR;
    not_trimming_is_caught: bug = Bug::NoTrimming, PAIR;
    not_undoing_is_caught: bug = Bug::NoUndo, PAIR;
    returning_results_before_the_sync_is_caught: flaw = Flaw::ResultsBeforeSync, PAIR;
    a_cold_start_from_any_disk_is_caught: bug = Bug::ColdStartFromAnyDisk, PAIR;
    overlooking_the_replicas_of_a_removed_replica_is_caught: bug = Bug::OverlookRemovedReplicas, PAIR;
    confirming_after_a_seal_is_caught: flaw = Flaw::ConfirmAfterSeal, PAIR;
    a_joiner_lowering_a_cut_is_caught: flaw = Flaw::JoinerLowersCut, PAIR;
    starting_after_the_lowest_cut_is_caught: flaw = Flaw::StartAfterLowestCut, "2x2,entries=2,epochs=2";
    a_joiner_applying_all_it_fetches_is_caught: flaw = Flaw::JoinerAppliesAll, PAIR;
    fetching_under_an_old_configuration_is_caught: flaw = Flaw::FetchBeforeReadingConfiguration, PAIR;
    believing_a_new_disk_is_caught: flaw = Flaw::NewDiskIsTrusted, PAIR;
    a_checkpoint_from_a_later_epoch_is_caught: flaw = Flaw::CheckpointFromAnyEpoch, TRIO;
    giving_up_a_disk_in_the_same_incarnation_is_caught: flaw = Flaw::GivingUpKeepsIncarnation, PAIR;
    answers_can_be_lost_if_no_member_keeps_a_good_disk: flaw = Flaw::NoGoodDisk, PAIR;
    an_old_disk_catching_up_is_caught: flaw = Flaw::OldDiskCatchesUp, PAIR;
    giving_up_a_replica_that_runs_is_caught: bug = Bug::GiveUpRunningReplica, LOSS;
    losing_more_than_was_accepted_is_caught: bug = Bug::LoseMoreThanAccepted, LOSS;
    a_consent_that_outlives_its_epoch_is_caught: bug = Bug::ConsentOutlivesEpoch, LOSS;
    fetching_what_was_given_up_is_caught: bug = Bug::FetchWhatWasGivenUp, LOSS;
    rebuilding_a_configuration_without_every_node_is_caught: bug = Bug::RebuildWithoutEveryNode, LOST_CONFIGURATION;
    rebuilding_a_configuration_from_a_damaged_disk_is_caught: bug = Bug::RebuildFromDamagedDisk, LOST_CONFIGURATION;
    heeding_the_old_arbiter_is_caught: bug = Bug::HeedOldArbiter, LOST_CONFIGURATION;
}
