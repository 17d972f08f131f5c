//! A slice of the search, and proof that it notices mistakes.

use types::planted::Bug;

use crate::attempts::{self, Attempts};
use crate::model::{Flaw, Protocol};
use crate::search::{Findings, search};
use crate::skew::{self, Skew};
use crate::walk::walk;
use crate::witnesses::replacement::{self, FULL_WITNESS_FREED, SHORT_FOR_RECRUIT};
use crate::witnesses::{self, Witnesses};

/// Walks stop at the first broken promise, which comes long before this.
pub const MOST_WALKS: u64 = 100_000;

const PAIR: &str = "replicas=2,entries=2,epochs=3,restarts=2,bad_disks=2";
const TRIO: &str = "replicas=3,entries=2,epochs=2,restarts=1,bad_disks=1";
const READER: &str = "replicas=2,entries=2,epochs=3,restarts=2,bad_disks=1,reads=1";
const LOSS: &str = "replicas=2,entries=2,epochs=3,restarts=2,bad_disks=1,recover=accept-loss";
const LOST_CONFIGURATION: &str =
    "replicas=2,entries=1,epochs=3,restarts=2,bad_disks=1,recover=rebuild-configuration";

fn protocol(bounds: &str) -> Protocol {
    Protocol::new(bounds.parse().unwrap())
}

fn assert_holds(bounds: &str, expected: &[&str]) {
    assert_kept(bounds, search(protocol(bounds), 1), expected);
}

pub fn assert_kept(name: &str, findings: Findings, expected: &[&str]) {
    if let Some((promise, trace)) = findings.broken {
        panic!("it is not true that {promise} (`cargo xtask model`, {name}):\n{trace}");
    }
    assert_eq!(findings.witnessed, expected);
}

/// With `--nocapture`, this shows the shortest run that fails.
pub fn broken_promise(findings: Findings) -> &'static str {
    println!("{} states", findings.states);
    let (promise, trace) = findings.broken.expect("the mistake goes unnoticed");
    println!("It is not true that {promise}:\n{trace}");
    promise
}

#[test]
fn two_replicas_keep_their_promises() {
    let expected = ["failover", "rejoin", "cold start", "rebuild", "trim", "reused slot"];
    assert_holds("replicas=2,entries=2,epochs=3,restarts=1,bad_disks=1", &expected);
}

#[test]
fn two_lost_disks_cost_no_promise() {
    assert_holds(
        "replicas=2,entries=2,epochs=2,restarts=2,bad_disks=2",
        &["failover", "cold start", "rebuild", "trim", "reused slot"],
    );
}

#[test]
fn three_replicas_keep_their_promises() {
    assert_holds("replicas=3,entries=1,epochs=2,restarts=1,bad_disks=1", &["rebuild", "trim"]);
}

#[test]
fn a_reader_that_trusts_only_committed_entries_misses_none() {
    assert_holds(
        "replicas=2,entries=2,epochs=2,restarts=2,reads=1",
        &["failover", "cold start", "trim", "reused slot", "reader"],
    );
}

#[test]
fn a_reader_that_trusts_less_than_a_committed_entry_is_caught() {
    for flaw in [Flaw::TrustClosedSlot, Flaw::TrustDurableEntry] {
        let findings = search(Protocol { flaw: Some(flaw), ..protocol(READER) }, 1);
        assert_eq!(broken_promise(findings), "a reader of the feed misses no entry");
    }
}

#[test]
fn an_attempt_is_taken_once_and_a_reported_refusal_never_lands() {
    let [model, ..] = Attempts::SUITE;
    assert_kept(
        "Rule 13",
        search(model, 1),
        &["refusal after two attempts", "unknown", "answer after a lost session"],
    );
}

#[test]
fn mistakes_in_sessions_are_caught() {
    let [model, ..] = Attempts::SUITE;
    for (model, promise) in [
        (Attempts { bug: Some(Bug::TakeAnySession), ..model }, attempts::AT_MOST_ONCE),
        (Attempts { flaw: Some(attempts::Flaw::ReuseSessionIds), ..model }, attempts::AT_MOST_ONCE),
        (Attempts { flaw: Some(attempts::Flaw::RefuseAfterLostAttempt), ..model }, attempts::REFUSALS_STAND),
        (Attempts { flaw: Some(attempts::Flaw::RefuseAfterUnknown), ..model }, attempts::REFUSALS_STAND),
    ] {
        assert_eq!(broken_promise(search(model, 1)), promise);
    }
}

#[test]
fn positions_follow_real_time_across_shards_within_the_skew_bound_and_within_a_shard_beyond_it() {
    let [within, _, beyond] = Skew::SUITE;
    assert_kept("Rule 14", search(within, 1), &["later request elsewhere"]);
    assert_kept("Rule 14", search(beyond, 1), &["later request elsewhere", "overtaking"]);
}

#[test]
fn mistakes_in_placing_and_releasing_are_caught() {
    let [within, _, beyond] = Skew::SUITE;
    for (model, flaw, promise) in [
        (within, skew::Flaw::PlaceBeforeArrival, skew::ACROSS_SHARDS),
        (within, skew::Flaw::ReleaseAtSlotEnd, skew::ACROSS_SHARDS),
        (beyond, skew::Flaw::AnswerBeforeAllClose, skew::WITHIN_A_SHARD),
    ] {
        assert_eq!(broken_promise(search(Skew { flaw: Some(flaw), ..model }, 1)), promise);
    }
}

#[test]
fn a_configuration_that_forgets_cuts_costs_no_answer() {
    assert_holds(
        "replicas=2,entries=2,epochs=3,restarts=2,cuts_kept=1",
        &["failover", "rejoin", "cold start", "trim", "reused slot", "forgotten cut"],
    );
}

#[test]
fn an_accepted_loss_costs_only_what_the_operator_was_told() {
    assert_holds(
        "replicas=2,entries=2,epochs=2,restarts=2,bad_disks=1,recover=accept-loss",
        &["failover", "cold start", "rebuild", "trim", "reused slot", "accepted loss"],
    );
}

#[test]
fn a_rebuilt_configuration_costs_no_answer() {
    assert_holds(
        "replicas=2,entries=1,epochs=2,restarts=2,bad_disks=1,recover=rebuild-configuration",
        &["rebuild", "trim", "forgotten configuration"],
    );
}

#[test]
fn false_evictions_cost_no_copy() {
    let findings = search(Witnesses::new(witnesses::Bounds::ONE_SPARE), 1);
    assert_kept("Rules 16 to 19", findings, &["answer with a witness", "base moved"]);
}

#[test]
fn mistakes_with_witnesses_are_caught() {
    use witnesses::{ANSWERS_STAND, Bounds, SURVIVES};
    for (bug, bounds, promise) in [
        (Bug::EvictWithoutWitness, Bounds::ONE_SPARE, SURVIVES),
        (Bug::NameWitnessShortOfCut, Bounds::ONE_SPARE, SURVIVES),
        (Bug::CountOneMachineTwice, Bounds { shares_machine: true, ..Bounds::ONE_SPARE }, SURVIVES),
        (Bug::AnswerWithoutWitness, Bounds::ONE_SPARE, SURVIVES),
        (Bug::ColdStartWithoutWitness, Bounds::ONE_FAILURE, ANSWERS_STAND),
        (Bug::RetireNobody, Bounds::ONE_SPARE, SURVIVES),
        (Bug::RetireNoWitness, Bounds::TWO_SPARES, SURVIVES),
        (Bug::RetiredGivesUpDisk, Bounds::ONE_SPARE, SURVIVES),
        (Bug::WitnessDropsStretch, Bounds::ONE_SPARE, SURVIVES),
        (Bug::ListedWitnessSkips, Bounds::TWO_SPARES, SURVIVES),
        (Bug::TrustWipedWitness, Bounds { failures: 2, ..Bounds::ONE_FAILURE }, ANSWERS_STAND),
    ] {
        let mut model = Witnesses::new(bounds);
        model.bug = Some(bug);
        println!("{bug:?}");
        assert_eq!(broken_promise(search(model, 1)), promise, "{bug:?}");
    }
}

#[test]
fn a_replacement_costs_no_copy() {
    let findings = search(Witnesses::new(witnesses::Bounds::REPLACEMENT), 1);
    let seen =
        ["answer with a witness", "retired witness", "base moved", "replaced", "erased", SHORT_FOR_RECRUIT];
    assert_kept("replacement", findings, &seen);
}

#[test]
fn a_full_witness_costs_no_copy() {
    let findings = search(Witnesses::new(witnesses::Bounds::FULL_WITNESS), 1);
    assert_kept("a full witness", findings, &["answer with a witness", "base moved", "full witness"]);
}

#[test]
fn mistakes_in_replacement_and_with_full_witnesses_are_caught() {
    use replacement::{Flaw, PLACES_ARE_APART};
    use witnesses::{Bounds, SURVIVES};
    for (bug, flaw, bounds, promise) in [
        (None, Some(Flaw::OverdueIsLost), Bounds::REPLACEMENT, SURVIVES),
        (None, Some(Flaw::EraseOnceOverdue), Bounds::REPLACEMENT, SURVIVES),
        (None, Some(Flaw::FullWitnessOverwrites), Bounds::FULL_WITNESS, SURVIVES),
        (Some(Bug::CountOneMachineTwice), None, Bounds::REPLACEMENT, SURVIVES),
        (Some(Bug::ShortEpochEndsACopy), None, Bounds::REPLACEMENT, SURVIVES),
        (Some(Bug::ShortEpochDropsSilentWitness), None, Bounds::REPLACEMENT, SURVIVES),
        (Some(Bug::OfferedStretchShrinks), None, Bounds::REPLACEMENT, SURVIVES),
        (Some(Bug::RecruitBesideAbsentReplica), None, Bounds::CROWDED, PLACES_ARE_APART),
    ] {
        let mut model = Witnesses::new(bounds);
        (model.bug, model.flaw) = (bug, flaw);
        println!("{bug:?} {flaw:?}");
        assert_eq!(broken_promise(search(model, 1)), promise, "{bug:?} {flaw:?}");
    }
}

#[test]
fn a_replacement_together_with_a_failure_costs_no_copy() {
    let Findings { broken, witnessed, .. } = walk(&Witnesses::new(witnesses::Bounds::DEEP), 0..500);
    assert_eq!((broken, witnessed.contains(&"replaced")), (None, true));
}

#[test]
fn walks_catch_mistakes_in_replacement() {
    use replacement::Flaw;
    for (bug, flaw) in [
        (None, Some(Flaw::OverdueIsLost)),
        (None, Some(Flaw::EraseOnceOverdue)),
        (Some(Bug::ShortEpochEndsACopy), None),
        (Some(Bug::RetiredGivesUpDisk), None),
    ] {
        let mut model = Witnesses::new(witnesses::Bounds::DEEP);
        (model.bug, model.flaw) = (bug, flaw);
        assert_eq!(broken_promise(walk(&model, 0..MOST_WALKS)), witnesses::SURVIVES, "{bug:?} {flaw:?}");
    }
}

#[test]
fn holding_entries_back_costs_no_copy() {
    let mut model = Witnesses::new(witnesses::Bounds::HOLDING_BACK);
    assert_kept("a feed", Findings { witnessed: vec![], ..walk(&model, 0..MOST_WALKS) }, &[]);
    model.bug = Some(Bug::HoldBackPastForgottenCut);
    assert_eq!(broken_promise(walk(&model, 0..MOST_WALKS)), witnesses::SURVIVES);
}

#[test]
fn closing_a_stretch_costs_no_copy() {
    let mut model = Witnesses::new(witnesses::Bounds { replicas: 3, ..witnesses::Bounds::CLOSING });
    let Findings { broken, witnessed, .. } = walk(&model, 0..2_000);
    assert_eq!((broken, witnessed.contains(&witnesses::STANDS_IN_AGAIN)), (None, true));
    model.bug = Some(Bug::ClosedStretchIsDropped);
    assert_eq!(broken_promise(walk(&model, 0..MOST_WALKS)), witnesses::SURVIVES);
}

#[test]
fn one_failure_in_a_short_epoch_does_not_release_two_replicas() {
    let bounds = witnesses::Bounds { replicas: 3, failures: 2, restarts: 2, ..witnesses::Bounds::CLOSING };
    assert_eq!(walk(&Witnesses::new(bounds), 0..3_000).broken, None);
}

#[test]
fn no_answer_is_trimmed_after_more_short_epochs_than_a_configuration_lists() {
    let mut model = Witnesses::new(witnesses::Bounds { forgets_cuts: true, ..witnesses::Bounds::DEEP });
    assert_kept("one cut kept", Findings { witnessed: vec![], ..walk(&model, 0..MOST_WALKS) }, &[]);
    model.bug = Some(Bug::RetiredNodesCutIsForgotten);
    assert_eq!(broken_promise(walk(&model, 0..MOST_WALKS)), witnesses::SURVIVES);
}

/// These cost no answer. They show as a way out that no run finds.
#[test]
fn a_shard_that_cannot_get_past_a_full_witness_is_caught() {
    for (bug, bounds, way_out) in [
        (Bug::NoRecruitWhileShort, witnesses::Bounds::CROWDED, SHORT_FOR_RECRUIT),
        (Bug::FullWitnessIsIndispensable, witnesses::Bounds::FULL_WITNESS_FREED, FULL_WITNESS_FREED),
    ] {
        for bug in [None, Some(bug)] {
            let mut model = Witnesses::new(bounds);
            model.bug = bug;
            let Findings { broken, witnessed, .. } = search(model, 1);
            assert_eq!((broken, witnessed.contains(&way_out)), (None, bug.is_none()), "{bug:?}");
        }
    }
}

/// The full suite shows that these bounds hold without the mistake.
macro_rules! caught {
    ($($name:ident: $field:ident = $mistake:expr, $bounds:expr;)+) => {$(
        #[test]
        fn $name() {
            broken_promise(search(Protocol { $field: Some($mistake), ..protocol($bounds) }, 1));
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
    using_the_slot_of_the_cut_again_is_caught: flaw = Flaw::StartAtTheCut, PAIR;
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
