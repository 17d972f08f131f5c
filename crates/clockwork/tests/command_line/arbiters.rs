//! What the arbiter must do, asked of its real processes.

use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use arbiter::{Arbiter, ArbiterError, Ending};
use config::Cluster;
use harness::rig::Harness;
use harness::{Layout, Process};
use types::{ArbiterRequest, ClusterId, Configuration, Ended, Epoch, Grid, Point, ShardId, Slot, UnixTime};

use crate::support::{CommandLine, eventually, wait_until_stopped};

/// A running arbiter with a new cluster's configuration, and no nodes.
fn start() -> Harness {
    let mut harness = Harness::laid_out(
        &Layout::small(Grid::new(2, 3)).with_voters(3).hashed_with(types::HashKey::new([1; 16])),
    );
    start_again(&mut harness);
    harness
}

fn start_again(harness: &mut Harness) {
    harness.local().voters().for_each(|process| harness.start(process).unwrap());
}

fn connect(cluster: &Cluster, name: &str) -> Arbiter {
    let folder = &cluster.certificates.folder;
    arbiter::connect(cluster, tls::Credentials::load(folder, &folder.holder(name)).unwrap())
}

/// `mark` tells rival configurations of one epoch apart.
fn configuration(cluster: &Cluster, epoch: u64, mark: u64) -> Configuration {
    Configuration {
        epoch: Epoch(epoch),
        first_slot: Slot(mark),
        ..Configuration::genesis(cluster.id, ShardId(0), cluster.settings, types::HashKey::new([1; 16]))
    }
}

/// Repeats the request until it is answered, as a node does, since a busy machine may miss the timeout.
fn ask(arbiter: &mut Arbiter, request: &ArbiterRequest) -> Option<Configuration> {
    eventually("the arbiter's reply", || arbiter.ask(request).ok()).configuration
}

fn read(cluster: &Cluster) -> Option<Configuration> {
    ask(&mut connect(cluster, "r0s0"), &ArbiterRequest::Read(ShardId(0)))
}

fn swap(cluster: &Cluster, next: Configuration) -> Option<Configuration> {
    ask(&mut connect(cluster, "r0s0"), &ArbiterRequest::Swap(next))
}

fn stored(cluster: &Cluster) -> Vec<Configuration> {
    let reports = eventually("the arbiter's reply", || connect(cluster, "operator").report_all().ok());
    reports.into_iter().map(|report| report.configuration.unwrap()).collect()
}

fn create(cluster: &Cluster, configuration: &Configuration) -> Result<(), ArbiterError> {
    eventually("the arbiter's reply", || {
        match connect(cluster, "operator").begin(std::slice::from_ref(configuration)) {
            Err(ArbiterError::NoQuorum(_) | ArbiterError::NotEveryVoter(_)) => None,
            outcome => Some(outcome),
        }
    })
}

/// One right clock must be able to stop a leap of ledger time, even if it is never among the first to reply.
#[test]
fn a_nodes_first_report_has_the_clock_of_a_voter_that_is_not_in_its_quorum() {
    let harness = &mut start();
    let cluster = harness.cluster().clone();
    let far = cluster.voter_machine(&cluster.voters[2]);
    connect(&cluster, "operator").wait_until_named(&[0, 1, 2], Duration::from_secs(60)).unwrap();

    // A busy machine may take longer than a reading lasts.
    eventually("the far voter's clock", || {
        let mut caller = connect(&cluster, "r0s0");
        caller.keep_warm().unwrap();
        harness.freeze("arbiter2");
        wait_until_stopped(harness.local().pid(Process::Voter(2)).unwrap());
        let report = caller.report(ShardId(0));
        harness.thaw("arbiter2");
        report.ok()?.clocks.into_iter().find(|it| it.machine == far && it.age > Duration::ZERO)
    });
}

/// Gives each test a running arbiter and its cluster file.
macro_rules! with_an_arbiter {
    ($(fn $name:ident($harness:pat, $cluster:ident) $body:block)+) => {$(
        #[test]
        fn $name() {
            let harness = &mut start();
            let ($cluster, $harness) = (&harness.cluster().clone(), harness);
            $body
        }
    )+};
}

with_an_arbiter! {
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
        let swap_last = |epoch| ask(&mut connect(cluster, "r1s2"), &ArbiterRequest::Swap(of_last(epoch)));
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
            harness.local().voters().for_each(|process| harness.wipe(process).unwrap());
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
        harness.local().voters().for_each(|process| harness.wipe(process).unwrap());
        start_again(harness);
        assert_eq!((read(cluster), swap(cluster, configuration(cluster, 1, 0))), (None, None));
        create(cluster, &configuration(cluster, 7, 0)).unwrap();
        create(cluster, &configuration(cluster, 7, 0)).unwrap();
        assert!(matches!(create(cluster, &configuration(cluster, 9, 0)), Err(ArbiterError::Exists(Epoch(7)))));
        assert_eq!(read(cluster), Some(configuration(cluster, 7, 0)));
    }

    fn the_largest_configuration_outlives_a_crash_and_a_caller_reconnects(harness, cluster) {
        let cut = Point { slot: Slot(u64::MAX), digest: types::Digest::default().then(b"") };
        let ended = vec![Ended { epoch: Epoch(u64::MAX), cut, loss: Some(types::Loss::MembersMayRun) }; Configuration::ENDED_KEPT];
        let (largest, mut caller) = (Configuration { ended, ..configuration(cluster, 1, 0) }, connect(cluster, "r0s0"));
        ask(&mut caller, &ArbiterRequest::Swap(largest.clone()));
        harness.kill_everything();
        assert!(caller.report(ShardId(0)).is_err());
        start_again(harness);
        assert_eq!(ask(&mut caller, &ArbiterRequest::Read(ShardId(0))), Some(largest));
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
        ask(&mut caller, &ArbiterRequest::Read(ShardId(0)));
        harness.local().voters().for_each(|process| harness.freeze(process));
        harness.wait_until_paused();
        assert!(caller.ask(&ArbiterRequest::Swap(configuration(cluster, 1, 1))).is_err());
        harness.local().voters().for_each(|process| harness.thaw(process));
        let winner = swap(cluster, configuration(cluster, 1, 2));
        assert!([1, 2].map(|mark| Some(configuration(cluster, 1, mark))).contains(&winner));
        assert_eq!(ask(&mut caller, &ArbiterRequest::Read(ShardId(0))), winner);
    }

    fn only_an_operator_begins_or_stops_and_only_a_replica_of_that_very_shard_swaps(_, cluster) {
        let next = configuration(cluster, 1, 0);
        assert!(connect(cluster, "r0s0").stop_voter(0, Ending::Exit).is_err());
        for name in ["operator", "r0s1", "gateway"] {
            assert!(connect(cluster, name).ask(&ArbiterRequest::Swap(next.clone())).is_err());
        }
        assert!(connect(cluster, "gateway").report(ShardId(0)).is_err(), "a configuration has the hash key");
        assert!(connect(&Cluster { id: ClusterId(!cluster.id.0), ..cluster.clone() }, "r0s0").report(ShardId(0)).is_err());
        assert_eq!(read(cluster), Some(configuration(cluster, 0, 0)));
        assert_eq!(swap(cluster, next.clone()), Some(next));
    }

    fn any_one_voter_may_be_frozen_dead_or_damaged(harness, cluster) {
        let mut operator = connect(cluster, "operator");
        for (epoch, name) in (1..).zip(["arbiter0", "arbiter1", "arbiter2"]) {
            operator.wait_until_named(&[0, 1, 2], Duration::from_secs(60)).unwrap();
            if epoch == 1 { harness.freeze(name) } else { harness.kill(name) }
            assert_eq!(swap(cluster, configuration(cluster, epoch, 0)), Some(configuration(cluster, epoch, 0)));
            harness.kill(name);
            std::fs::write(cluster.find_voter(Some(name)).unwrap().data_dir.join("log-0"), "").unwrap();
            harness.start(name).unwrap();
            harness.expect_log(name, "is damaged").unwrap();
        }
        assert_eq!(read(cluster), Some(configuration(cluster, 3, 0)));
    }

    fn two_wiped_voters_need_a_rebuild_which_keeps_the_clusters_record(harness, cluster) {
        let mut operator = connect(cluster, "operator");
        let record = eventually("the cluster's record", || operator.cluster_record().ok()).unwrap();
        assert_eq!((record.first_shards, record.shards.len()), (3, 3));
        harness.kill_everything();
        ["arbiter0", "arbiter1"].into_iter().for_each(|name| harness.wipe(name).unwrap());
        start_again(harness);
        let says_why = |error: ArbiterError| (error.to_string().matches("it has lost its disk").count() == 2).then_some(());
        eventually("the reason", || says_why(operator.report(ShardId(0)).unwrap_err()));
        eventually("the rebuild", || operator.rebuild(&[configuration(cluster, 5, 0)]).ok());
        assert_eq!(read(cluster), Some(configuration(cluster, 5, 0)));
        assert!(matches!(operator.rebuild(&[configuration(cluster, 2, 0)]), Err(ArbiterError::Exists(Epoch(5)))));
        assert_eq!(eventually("the cluster's record", || operator.cluster_record().ok()), Some(record));
    }

    fn its_clock_is_never_ahead_and_at_most_a_second_behind(_, cluster) {
        let now = || UnixTime(0) + UNIX_EPOCH.elapsed().unwrap();
        let (before, report) = eventually("a reply", || Some((now(), connect(cluster, "r0s0").report(ShardId(0)).ok()?)));
        assert!(before <= report.clocks[0].time + Duration::from_secs(1) && report.clocks[0].time <= now());
    }
}
