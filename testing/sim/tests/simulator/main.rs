//! The slice of the simulator that every change must pass.

mod planted;
mod release;

use std::num::NonZero;
use std::ops::Range;

use clockwork_sim::{Campaign, Profile, Run, Summary, Trace};

fn demand_passes(run: Run) {
    if let Some(failure) = run.run(Trace::Off).failure {
        panic!("{failure}\n  replay: {run}");
    }
}

fn demand_scenario_passes(profile: Profile, seeds: Range<u64>) {
    seeds.for_each(|seed| demand_passes(Run::plain(seed, profile)));
}

/// The same seeds run on every host. Only their order depends on its threads.
fn demand_campaign_passes(seeds: Range<u64>, has_spares: bool) -> Summary {
    let threads = std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
    let summary =
        Campaign { seeds, profile: None, has_spares: Some(has_spares), has_transfers: false, threads }
            .run(|_| true);
    assert!(summary.has_passed(), "{summary}");
    summary
}

#[test]
fn a_campaign_keeps_every_promise_and_strikes_with_every_fault() {
    // Only the even seeds hold every balance to its bounds after an unsettled request.
    let summary = demand_campaign_passes(0..1_000, false);
    assert_eq!(summary.tally.unreached(), [""; 0], "{summary}");
}

#[test]
fn a_campaign_with_spares_keeps_every_promise() {
    let summary = demand_campaign_passes(0..400, true);
    assert_eq!(summary.tally.unreached_with_spares(), [""; 0], "{summary}");
}

#[test]
fn transfers_neither_make_nor_lose_money() {
    let threads = std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
    let summary = Campaign { seeds: 0..150, profile: None, has_spares: None, has_transfers: true, threads }
        .run(|_| true);
    assert!(summary.has_passed(), "{summary}");
}

#[test]
fn every_shard_decides_while_f_faults_last() {
    demand_scenario_passes(Profile::LastingFaults, 0..20);
}

#[test]
fn every_shard_decides_beside_cut_links_hung_files_and_slow_voters() {
    demand_scenario_passes(Profile::PartialFaults, 0..20);
}

#[test]
fn a_cold_start_loses_nothing_to_a_disk_from_earlier_in_its_epoch() {
    demand_scenario_passes(Profile::OldDisk, 0..20);
}

#[test]
fn the_other_sites_serve_without_one_that_is_lost() {
    demand_scenario_passes(Profile::Sites, 0..12);
}

#[test]
fn nodes_that_share_processes_weather_storms_and_splits() {
    (0..60).for_each(|seed| demand_passes(Run::new(seed, Some(Profile::Neighbours)).with_spares(None)));
}

#[test]
fn voters_that_go_back_behind_a_partition_forget_no_answer() {
    demand_scenario_passes(Profile::OldArbiter, 0..20);
}

#[test]
fn sixty_four_nodes_with_two_thousand_gateways_weather_a_storm() {
    demand_passes(Run::plain(0, Profile::Large));
}

#[test]
fn a_rolled_back_disk_does_not_pass_for_good_by_fetching_from_a_stale_peer() {
    demand_scenario_passes(Profile::StalePeer, 0..20);
}

#[test]
fn a_joiner_installs_no_checkpoint_of_an_epoch_that_it_does_not_know() {
    demand_scenario_passes(Profile::LaterCheckpoint, 0..20);
}

#[test]
fn no_request_is_decided_at_the_time_before_an_outage() {
    demand_scenario_passes(Profile::LongOutage, 0..200);
}

#[test]
fn a_monotonic_clock_that_jumps_or_drifts_neither_moves_ledger_time_nor_stops_the_cluster() {
    demand_scenario_passes(Profile::BadClock, 0..100);
}

#[test]
fn a_lone_survivor_serves_only_while_it_hears_a_second_clock() {
    demand_scenario_passes(Profile::SecondClock, 0..12);
}

#[test]
fn no_step_or_leap_of_wall_clocks_stops_a_shard() {
    demand_scenario_passes(Profile::Leaps, 0..24);
}

#[test]
fn a_starved_node_does_not_make_its_peer_look_skewed() {
    // About one run in twenty shows it.
    demand_scenario_passes(Profile::Starvation, 0..60);
}

#[test]
#[expect(clippy::disallowed_methods, reason = "each run stays on one thread")]
fn the_same_seed_gives_the_same_run_and_another_does_not() {
    let report = |seed| Run::new(seed, None).run(Trace::Off);
    let reports: Vec<_> = (0..12).map(report).collect();
    // Another thread has other addresses and other hash keys, which nothing may depend on.
    let again = std::thread::scope(|scope| scope.spawn(|| (0..12).map(report).collect::<Vec<_>>()).join());
    assert_eq!(reports, again.unwrap());
    assert!(reports.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}
