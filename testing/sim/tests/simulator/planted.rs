//! Each numbered rule is broken on purpose, to show that the simulator would notice.
//!
//! The seeds run until one fails a check that the rule stands behind. The same seed must pass without the bug.

use clockwork_sim::{Check, Profile, Run, Trace};
use types::planted::{Bug, plant};

/// Several times what any bug has needed, so that a change in the draws does not lose it.
const MOST_SEEDS: u64 = 600;

fn demand_caught(bug: Bug, profile: Profile, checks: &[Check]) {
    let runs = (0..MOST_SEEDS).map(|seed| Run::plain(seed, profile));
    demand_caught_among(runs, bug, checks);
}

fn runs_with_a_feed() -> impl Iterator<Item = Run> {
    (0..MOST_SEEDS).map(|index| Run::new(3 * index, Some(Profile::Storm)))
}

fn demand_caught_in_feed(bug: Bug) {
    demand_caught_among(runs_with_a_feed(), bug, &[Check::Feed]);
}

fn demand_caught_in_clearing(bug: Bug) {
    let runs = (0..MOST_SEEDS).map(|index| Run::new(4 * index + 3, Some(Profile::Storm)));
    demand_caught_among(runs, bug, &[Check::History, Check::Feed]);
}

fn demand_caught_among(mut runs: impl Iterator<Item = Run>, bug: Bug, checks: &[Check]) {
    plant(Some(bug));
    let caught = runs.find_map(|run| {
        Some((run, run.run(Trace::Off).failure.filter(|failure| checks.contains(&failure.check))?))
    });
    plant(None);
    let (run, failure) = caught.unwrap_or_else(|| panic!("{bug:?} got past {checks:?} in every seed"));
    println!("{bug:?} was caught by seed {}: {failure}", run.seed);
    assert_eq!(run.run(Trace::Off).failure, None, "it fails without the bug too; replay: {run}");
}

/// Lost or forked entries show in the replicas first, or else in the answers.
const LOSS: &[Check] = &[Check::Replicas, Check::History];

#[test]
fn rule_1_taking_silence_for_an_empty_slot_is_caught() {
    demand_caught(Bug::SilenceIsEmpty, Profile::Storm, &[Check::Alarms]);
}

#[test]
fn rule_2_reopening_a_slot_is_caught() {
    demand_caught(Bug::ReopenSlot, Profile::Storm, &[Check::Alarms]);
}

#[test]
fn rule_3_answering_before_the_commit_is_caught() {
    demand_caught(Bug::AnswerBeforeCommit, Profile::Storm, LOSS);
}

#[test]
fn rule_4_ignoring_digests_is_caught() {
    demand_caught(Bug::IgnoreDigests, Profile::Divergence, &[Check::History]);
}

#[test]
fn rule_5_trusting_one_clock_is_caught() {
    demand_caught(Bug::TrustOneClock, Profile::Storm, &[Check::LedgerTime]);
}

#[test]
fn rule_5_carrying_readings_forward_by_the_local_clock_is_caught() {
    demand_caught(Bug::CarryReadingsForward, Profile::BadClock, &[Check::LedgerTime]);
}

#[test]
fn rule_6_an_epoch_of_joiners_alone_is_caught() {
    demand_caught(Bug::JoinersAlone, Profile::Storm, LOSS);
}

#[test]
fn rule_7_assuming_that_a_swap_won_is_caught() {
    demand_caught(Bug::AssumeSwapWon, Profile::Storm, &[Check::Membership]);
}

#[test]
fn rule_8_keeping_membership_through_a_restart_is_caught() {
    demand_caught(Bug::RestartKeepsMembership, Profile::Storm, &[Check::Membership]);
}

#[test]
fn rule_9_joining_without_trimming_is_caught() {
    demand_caught(Bug::NoTrimming, Profile::Storm, &[Check::Replicas, Check::Alarms]);
}

#[test]
fn rule_9_trimming_without_undoing_is_caught() {
    demand_caught(Bug::NoUndo, Profile::Storm, &[Check::Alarms, Check::Replicas, Check::History]);
}

#[test]
fn rule_10_a_cold_start_from_any_disk_is_caught() {
    demand_caught(Bug::ColdStartFromAnyDisk, Profile::OldDisk, LOSS);
}

#[test]
fn rule_11_truncating_corruption_is_caught() {
    demand_caught(Bug::TruncateCorruption, Profile::Disaster, LOSS);
}

#[test]
fn rule_25_each_way_to_break_a_transfer_is_caught() {
    for bug in [
        Bug::DeliverUnchecked,
        Bug::ErrandBeforeCause,
        Bug::IgnoreReceipts,
        Bug::ReturnAfterTimeout,
        Bug::ForgetReturn,
    ] {
        let runs = (0..MOST_SEEDS)
            .map(|index| Run { has_transfers: true, ..Run::new(3 * index, Some(Profile::Storm)) });
        demand_caught_among(runs, bug, &[Check::Conservation]);
    }
}

#[test]
fn rule_v1_trusting_a_voter_that_has_restarted_is_caught() {
    demand_caught(Bug::TrustRestartedVoters, Profile::OldArbiter, &[Check::Membership]);
}

#[test]
fn rule_12_forgetting_without_a_horizon_is_caught() {
    demand_caught(Bug::ForgetWithoutHorizon, Profile::Storm, &[Check::History]);
}

#[test]
fn rule_12_leaving_no_mark_for_a_late_request_is_caught() {
    demand_caught_in_clearing(Bug::NoMarkForOldId);
}

#[test]
fn rule_12_trusting_an_archive_that_is_too_far_behind_is_caught() {
    demand_caught_in_clearing(Bug::TrustAnyArchive);
}

#[test]
fn a_credit_that_skips_the_arrears_is_caught() {
    demand_caught_in_clearing(Bug::SkipArrears);
}

#[test]
fn spending_a_refund_that_has_not_cleared_is_caught() {
    demand_caught_in_clearing(Bug::SpendPendingRefund);
}

#[test]
fn giving_a_partial_reversal_back_again_is_caught() {
    demand_caught_in_clearing(Bug::ForgetPartialReversal);
}

#[test]
fn delivering_a_gateways_datagram_twice_is_caught() {
    demand_caught(Bug::DeliverPayloadTwice, Profile::Calm, &[Check::Messages]);
}

#[test]
fn never_retransmitting_a_gateways_datagram_is_caught() {
    demand_caught(Bug::NeverRetransmitPayload, Profile::Calm, &[Check::Calm]);
}

#[test]
fn reusing_a_connections_index_too_soon_is_caught_by_the_routers_own_assertions() {
    // About one seed in a hundred shows it.
    let runs = (0..3 * MOST_SEEDS).map(|seed| Run::plain(seed, Profile::Storm));
    demand_caught_among(runs, Bug::ReuseConnectionIndex, &[Check::Panic]);
}

#[test]
fn leaking_the_in_flight_cost_of_a_closed_connection_is_caught() {
    demand_caught(Bug::LeakCostOfClosedConnection, Profile::Storm, &[Check::Admission]);
}

#[test]
fn rule_13_refusing_after_an_unanswered_attempt_is_caught() {
    demand_caught(Bug::RefuseAfterLostAttempt, Profile::Storm, &[Check::History]);
}

#[test]
fn rule_13_taking_an_attempt_twice_is_caught() {
    demand_caught(Bug::TakeAnySession, Profile::Storm, &[Check::TakenOnce]);
}

#[test]
fn rule_14_placing_a_command_before_its_arrival_is_caught() {
    demand_caught(Bug::PlaceBeforeArrival, Profile::Calm, &[Check::History]);
}

#[test]
fn rule_14_answering_before_the_skew_bound_has_passed_is_caught() {
    demand_caught(Bug::ReleaseEarly, Profile::Calm, &[Check::History]);
}

#[test]
fn rule_15_taking_an_idle_shard_to_be_level_is_caught() {
    demand_caught_in_feed(Bug::IdleShardIsLevel);
}

#[test]
fn publishing_a_checkpoint_before_its_feed_is_durable_is_caught() {
    demand_caught_in_feed(Bug::FeedNotSynced);
}

#[test]
fn never_scrubbing_the_feed_is_caught() {
    let runs = (0..MOST_SEEDS).map(|index| Run::new(3 * index, Some(Profile::Calm)));
    demand_caught_among(runs, Bug::FeedNotScrubbed, &[Check::Progress]);
}

fn demand_caught_with_spares(bug: Bug, profile: Profile, checks: &[Check]) {
    let runs = (0..MOST_SEEDS).map(|seed| Run::plain(seed, profile).with_spares(Some(true)));
    demand_caught_among(runs, bug, checks);
}

#[test]
fn rule_16_evicting_without_a_witness_is_caught() {
    demand_caught_with_spares(Bug::EvictWithoutWitness, Profile::Destruction, &[Check::Progress]);
}

#[test]
fn rule_16_counting_one_machine_twice_is_caught() {
    demand_caught_with_spares(Bug::CountOneMachineTwice, Profile::Storm, &[Check::Copies]);
}

#[test]
fn rule_16_answering_without_the_witness_is_caught() {
    demand_caught_with_spares(Bug::AnswerWithoutWitness, Profile::Destruction, &[Check::Copies]);
}

#[test]
fn rule_16_naming_a_witness_that_is_short_of_the_cut_is_caught() {
    demand_caught_with_spares(Bug::NameWitnessShortOfCut, Profile::Storm, &[Check::Copies]);
}

#[test]
fn rule_17_a_cold_start_without_the_witness_is_caught() {
    demand_caught_with_spares(
        Bug::ColdStartWithoutWitness,
        Profile::Storm,
        &[Check::Replicas, Check::Progress],
    );
}

#[test]
fn rule_u3_new_rules_in_an_old_epoch_are_caught() {
    let upgrades = (0..MOST_SEEDS).map(|index| Run::new(3 * index + 1, Some(Profile::Storm)));
    demand_caught_among(upgrades, Bug::NewestRulesInEveryEpoch, &[Check::Membership]);
}

#[test]
fn rule_18_retiring_nobody_is_caught() {
    demand_caught_with_spares(Bug::RetireNobody, Profile::Destruction, &[Check::Copies]);
}

#[test]
fn rule_18_retiring_no_witness_is_caught() {
    demand_caught_with_spares(Bug::RetireNoWitness, Profile::BadSpare, &[Check::Copies]);
}

#[test]
fn rule_18_a_witness_that_overwrites_its_stretch_is_caught() {
    demand_caught_with_spares(Bug::WitnessDropsStretch, Profile::Storm, &[Check::Copies]);
}

#[test]
fn rule_18_a_retired_replica_that_clears_its_disk_is_caught() {
    demand_caught_with_spares(Bug::RetiredGivesUpDisk, Profile::Destruction, &[Check::Copies]);
}
