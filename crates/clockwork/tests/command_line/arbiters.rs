//! What every backend of the arbiter must do, asked of its real processes.

use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use arbiter::{Arbiter, ArbiterError, Report};
use config::Cluster;
use harness::rig::Harness;
use harness::{ArbiterKind, Layout};
use types::{ArbiterRequest, ClusterId, Configuration, Ended, Epoch, Grid, Point, ShardId, Slot, UnixTime};

use crate::support::{CommandLine, eventually};

/// A running arbiter with a new cluster's configuration, and no nodes.
pub fn start(arbiter_kind: ArbiterKind) -> Harness {
    start_with(Grid::new(2, 3), arbiter_kind)
}

fn start_with(grid: Grid, arbiter_kind: ArbiterKind) -> Harness {
    let mut harness = Harness::laid_out(
        &Layout::small(grid).hashed_with(types::HashKey::new([1; 16])).with_arbiter(arbiter_kind),
    );
    start_again(&mut harness);
    harness
}

fn start_again(harness: &mut Harness) {
    harness.local().arbiters().for_each(|process| harness.start(process).unwrap());
}

pub fn connect(cluster: &Cluster, name: &str) -> Box<dyn Arbiter> {
    let folder = &cluster.certificates.folder;
    arbiter::connect(cluster, tls::Credentials::load(folder, &folder.holder(name)).unwrap())
}

/// `mark` tells rival configurations of one epoch apart.
pub fn configuration(cluster: &Cluster, epoch: u64, mark: u64) -> Configuration {
    Configuration {
        epoch: Epoch(epoch),
        first_slot: Slot(mark),
        ..Configuration::genesis(cluster.id, ShardId(0), cluster.settings, types::HashKey::new([1; 16]))
    }
}

/// Repeats the request until it is answered, as a node does, since a busy machine may miss the timeout. Like a node, it ends a
/// doubt that is in the way of a swap.
pub fn ask(arbiter: &mut dyn Arbiter, request: &ArbiterRequest) -> Option<Configuration> {
    eventually("the arbiter's reply", || match (arbiter.ask(request).ok()?, request) {
        (Report { configuration: Some(stored), doubt: Some(doubt), .. }, ArbiterRequest::Swap(_)) => {
            _ = arbiter.ask(&ArbiterRequest::CatchUp(doubt, stored));
            None
        }
        (report, _) => Some(report.configuration),
    })
}

pub fn read(cluster: &Cluster) -> Option<Configuration> {
    ask(&mut *connect(cluster, "r0s0"), &ArbiterRequest::Read(ShardId(0)))
}

pub fn swap(cluster: &Cluster, next: Configuration) -> Option<Configuration> {
    ask(&mut *connect(cluster, "r0s0"), &ArbiterRequest::Swap(next))
}

fn stored(cluster: &Cluster) -> Vec<Configuration> {
    let reports =
        eventually("the arbiter's reply", || connect(cluster, "operator").report_all(cluster.grid).ok());
    reports.into_iter().map(|report| report.configuration.unwrap()).collect()
}

fn create(cluster: &Cluster, configuration: &Configuration) -> Result<(), ArbiterError> {
    eventually("the arbiter's reply", || match connect(cluster, "operator").create(configuration) {
        Err(ArbiterError::Unreachable(..) | ArbiterError::EtcdUnreachable(_)) => None,
        outcome => Some(outcome),
    })
}

/// With a spare, any node of the pool may come to serve any of its shards.
fn a_doubt_gives_no_part_to_another_shards_node(arbiter_kind: ArbiterKind) {
    let mut harness = start_with(Grid { spares: 1, ..Grid::new(2, 3) }, arbiter_kind);
    let cluster = &harness.cluster().clone();
    let stored = swap(cluster, configuration(cluster, 1, 0));
    harness.kill_everything();
    start_again(&mut harness);
    let (mut intruder, mut forged) = (connect(cluster, "r1s1"), configuration(cluster, 2, 0));
    let itself = cluster.grid.replica_id(cluster.grid.find("r1s1").unwrap(), ShardId(0));
    forged.recruits.insert(0, itself.unwrap());
    let doubt = eventually("a reply", || intruder.report(ShardId(0)).ok()).doubt.expect("it is in doubt");
    assert!(intruder.ask(&ArbiterRequest::CatchUp(doubt, forged)).is_err());
    assert_eq!(read(cluster), stored);
}

#[test]
fn a_doubt_of_the_built_in_arbiter_gives_no_part_to_another_shards_node() {
    a_doubt_gives_no_part_to_another_shards_node(ArbiterKind::BuiltIn);
}

#[test]
fn a_doubt_of_etcd_gives_no_part_to_another_shards_node() {
    a_doubt_gives_no_part_to_another_shards_node(ArbiterKind::OwnEtcd);
}

fn an_empty_arbiter_is_caught_up_by_a_spare_and_not_by_another_shards_node(arbiter_kind: ArbiterKind) {
    let mut harness = start_with(Grid { spares: 1, ..Grid::new(2, 3) }, arbiter_kind);
    let cluster = &harness.cluster().clone();
    harness.local().arbiters().for_each(|process| harness.wipe(process).unwrap());
    start_again(&mut harness);
    let mut newest = configuration(cluster, 2, 0);
    let stranger = cluster.grid.replica_id(cluster.grid.find("r1s1").unwrap(), ShardId(0));
    newest.recruits.insert(0, stranger.unwrap());
    let catch_up = |name| {
        let mut caller = connect(cluster, name);
        let doubt = eventually("a reply", || caller.report(ShardId(0)).ok()).doubt;
        doubt.map(|doubt| caller.ask(&ArbiterRequest::CatchUp(doubt, newest.clone())))
    };
    assert!(catch_up("r1s1").expect("it is in doubt").is_err());
    assert_eq!(read(cluster), None);
    eventually("the end of the doubt", || catch_up("spare0").is_none().then_some(()));
    assert_eq!(read(cluster), Some(newest));
}

#[test]
fn an_empty_built_in_arbiter_gives_no_part_to_another_shards_node() {
    an_empty_arbiter_is_caught_up_by_a_spare_and_not_by_another_shards_node(ArbiterKind::BuiltIn);
}

#[test]
fn an_empty_etcd_gives_no_part_to_another_shards_node() {
    an_empty_arbiter_is_caught_up_by_a_spare_and_not_by_another_shards_node(ArbiterKind::OwnEtcd);
}

/// A restore of all members from a snapshot leaves no trace in etcd's replies.
#[test]
fn a_swap_in_etcd_is_in_doubt_if_its_caller_has_not_seen_the_last_one_written() {
    let harness = start(ArbiterKind::OwnEtcd);
    let cluster = harness.cluster();
    swap(cluster, configuration(cluster, 1, 0));
    let (mut newcomer, next) = (connect(cluster, "r1s0"), configuration(cluster, 2, 0));
    let report = eventually("a reply", || newcomer.ask(&ArbiterRequest::Swap(next.clone())).ok());
    assert!(report.doubt.is_some());
    assert_eq!(ask(&mut *newcomer, &ArbiterRequest::Swap(next.clone())), Some(next));
}

/// Declares each test once, and runs it on both backends.
macro_rules! on_both_backends {
    ($(fn $name:ident($harness:pat, $cluster:ident) $body:block)+) => {$(
        mod $name {
            use super::*;

            fn test(harness: &mut Harness) {
                let ($cluster, $harness) = (&harness.cluster().clone(), harness);
                $body
            }

            #[test]
            fn built_in() {
                test(&mut start(ArbiterKind::BuiltIn));
            }

            #[test]
            fn etcd() {
                test(&mut start(ArbiterKind::OwnEtcd));
            }
        }
    )+};
}

on_both_backends! {
    fn of_many_proposals_for_one_epoch_all_learn_the_same_winner(_, cluster) {
        for epoch in 1..=20 {
            let propose = |mark| swap(cluster, configuration(cluster, epoch, mark)).unwrap();
            let winners = thread::scope(|scope| {
                [1, 2, 3, 4].map(|mark| scope.spawn(move || propose(mark))).map(|rival| rival.join().unwrap())
            });
            assert!(winners.iter().all(|winner| winner.epoch == Epoch(epoch) && *winner == winners[0]));
            assert_eq!(read(cluster).as_ref(), Some(&winners[0]));
        }
    }

    fn only_the_very_next_epoch_of_the_same_cluster_is_stored(_, cluster) {
        let [first, second] = [1, 2].map(|epoch| swap(cluster, configuration(cluster, epoch, 0)));
        assert_eq!((first, &second), (Some(configuration(cluster, 1, 0)), &Some(configuration(cluster, 2, 0))));
        let foreign = Configuration { cluster: ClusterId(!cluster.id.0), ..configuration(cluster, 3, 0) };
        for wrong in [0, 1, 2, 4, 20, 30].map(|epoch| configuration(cluster, epoch, 9)).into_iter().chain([foreign]) {
            assert_eq!(swap(cluster, wrong), second);
        }
    }

    fn each_shard_has_its_own_epochs(_, cluster) {
        let of_last = |epoch| Configuration { shard: ShardId(2), ..configuration(cluster, epoch, 0) };
        let swap_last = |epoch| ask(&mut *connect(cluster, "r1s2"), &ArbiterRequest::Swap(of_last(epoch)));
        swap(cluster, configuration(cluster, 1, 0));
        assert_eq!(swap_last(2).unwrap().epoch, Epoch(0));
        assert_eq!([1, 2].map(swap_last), [1, 2].map(|epoch| Some(of_last(epoch))));
        let epochs = stored(cluster).into_iter().map(|it| (it.shard.0, it.epoch.0));
        assert_eq!(epochs.collect::<Vec<_>>(), [(0, 1), (1, 0), (2, 2)]);
    }

    fn rival_creations_finish_an_interrupted_one_and_all_shards_get_one_key(harness, cluster) {
        let key = |byte| types::HashKey::new([byte; 16]);
        let create_missing = |byte| {
            eventually("the arbiter's reply", || connect(cluster, "operator").create_missing(cluster, key(byte)).ok());
        };
        for begun in [None, Some(Configuration { shard: ShardId(1), ..configuration(cluster, 4, 0) })] {
            harness.kill_everything();
            harness.local().arbiters().for_each(|process| harness.wipe(process).unwrap());
            start_again(harness);
            begun.iter().for_each(|begun| create(cluster, begun).unwrap());
            thread::scope(|scope| (2..6).for_each(|byte| _ = scope.spawn(move || create_missing(byte))));
            let stored = stored(cluster);
            assert!(stored.iter().all(|it| it.hash_key == stored[0].hash_key));
            assert!(begun.is_none_or(|begun| begun == stored[1]));
        }
    }

    fn a_lost_configuration_comes_back_only_by_a_create_which_never_overwrites(harness, cluster) {
        harness.kill_everything();
        harness.local().arbiters().for_each(|process| harness.wipe(process).unwrap());
        start_again(harness);
        assert_eq!((read(cluster), swap(cluster, configuration(cluster, 1, 0))), (None, None));
        create(cluster, &configuration(cluster, 7, 0)).unwrap();
        create(cluster, &configuration(cluster, 7, 0)).unwrap();
        assert!(matches!(create(cluster, &configuration(cluster, 8, 0)), Err(ArbiterError::Exists(Epoch(7)))));
        assert_eq!(read(cluster), Some(configuration(cluster, 7, 0)));
    }

    fn the_largest_configuration_outlives_a_crash_and_a_caller_reconnects(harness, cluster) {
        let cut = Point { slot: Slot(u64::MAX), digest: types::Digest::default().then(b"") };
        let ended = vec![Ended { epoch: Epoch(u64::MAX), cut, loss: Some(types::Loss::MembersMayRun) }; Configuration::ENDED_KEPT];
        let (largest, mut caller) = (Configuration { ended, ..configuration(cluster, 1, 0) }, connect(cluster, "r0s0"));
        ask(&mut *caller, &ArbiterRequest::Swap(largest.clone()));
        harness.kill_everything();
        assert!(caller.report(ShardId(0)).is_err());
        start_again(harness);
        assert_eq!(ask(&mut *caller, &ArbiterRequest::Read(ShardId(0))), Some(largest));
    }

    fn after_a_restart_it_grants_no_swap_until_it_is_caught_up_in_that_very_doubt(harness, cluster) {
        let report = |request: ArbiterRequest| eventually("a reply", || connect(cluster, "r0s0").ask(&request).ok());
        let doubt_after_restart = |harness: &mut Harness| {
            harness.kill_everything();
            start_again(harness);
            report(ArbiterRequest::Read(ShardId(0))).doubt.expect("it is in doubt")
        };
        let [first, second, third] = [1, 2, 3].map(|epoch| configuration(cluster, epoch, 0));
        swap(cluster, first.clone());
        let (earlier, doubt) = (doubt_after_restart(harness), doubt_after_restart(harness));
        let older = ArbiterRequest::CatchUp(doubt, configuration(cluster, 0, 0));
        for refused in [ArbiterRequest::Swap(second.clone()), ArbiterRequest::CatchUp(earlier, second.clone()), older] {
            let Report { configuration, doubt, .. } = report(refused);
            assert!(configuration.as_ref() == Some(&first) && doubt.is_some());
        }
        // Another election would begin another doubt.
        while let Some(doubt) = report(ArbiterRequest::Read(ShardId(0))).doubt {
            report(ArbiterRequest::CatchUp(doubt, second.clone()));
        }
        assert_eq!(read(cluster), Some(second));
        assert_eq!(swap(cluster, third.clone()), Some(third));
    }

    fn a_swap_is_refused_if_it_comes_from_another_configuration_of_the_stored_epoch(_, cluster) {
        let [stored, rival] = [1, 2].map(|mark| configuration(cluster, 1, mark));
        let after = |it: &Configuration| Configuration { lineage: it.next_lineage(), ..configuration(cluster, 2, 0) };
        swap(cluster, stored.clone());
        assert_eq!(swap(cluster, after(&rival)).as_ref(), Some(&stored));
        assert_eq!(swap(cluster, after(&stored)), Some(after(&stored)));
    }

    fn a_swap_that_got_no_reply_is_settled_by_the_next(harness, cluster) {
        let mut caller = connect(cluster, "r0s0");
        ask(&mut *caller, &ArbiterRequest::Read(ShardId(0)));
        harness.local().arbiters().for_each(|process| harness.freeze(process));
        harness.wait_until_paused();
        assert!(caller.ask(&ArbiterRequest::Swap(configuration(cluster, 1, 1))).is_err());
        harness.local().arbiters().for_each(|process| harness.thaw(process));
        let winner = swap(cluster, configuration(cluster, 1, 2));
        assert!([1, 2].map(|mark| Some(configuration(cluster, 1, mark))).contains(&winner));
        assert_eq!(ask(&mut *caller, &ArbiterRequest::Read(ShardId(0))), winner);
    }

    fn its_clock_is_never_ahead_and_at_most_a_second_behind(_, cluster) {
        let now = || UnixTime(0) + UNIX_EPOCH.elapsed().unwrap();
        let (before, report) = eventually("a reply", || Some((now(), connect(cluster, "r0s0").report(ShardId(0)).ok()?)));
        assert!(before <= report.clocks[0].time + Duration::from_secs(1) && report.clocks[0].time <= now());
    }
}

/// A node that was frozen in the first doubt would otherwise end the second with the vouches that it had heard.
#[test]
fn an_etcd_that_goes_back_does_not_repeat_a_doubt() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    let mut doubts = Vec::new();
    // An emptied etcd elects its first leader in one of a few terms.
    for _ in 0..6 {
        harness.kill_everything();
        harness.local().arbiters().for_each(|process| harness.wipe(process).unwrap());
        start_again(&mut harness);
        let doubt_of = |name| connect(cluster, name).report(ShardId(0)).ok()?.doubt;
        let doubt = eventually("one doubt for two callers", || {
            doubt_of("r0s0").filter(|&it| doubt_of("r1s0") == Some(it))
        });
        assert!(!doubts.contains(&doubt));
        doubts.push(doubt);
    }
}
