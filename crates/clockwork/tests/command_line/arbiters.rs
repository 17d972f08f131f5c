//! What every backend of the arbiter must do, asked of its real processes.

use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use arbiter::{Arbiter, ArbiterError};
use config::Cluster;
use harness::rig::Harness;
use harness::{ArbiterKind, Layout};
use types::{ArbiterRequest, ClusterId, Configuration, Ended, Epoch, Grid, HashKey, Point, Slot, UnixTime};

use crate::support::{CommandLine, PAIR, eventually};

const HASH_KEY: HashKey = HashKey::new([1; 16]);

/// A running arbiter with a new cluster's configuration, and no nodes.
pub fn start(arbiter_kind: ArbiterKind) -> Harness {
    let mut harness =
        Harness::laid_out(&Layout::small(PAIR).with_arbiter(arbiter_kind).hashed_with(HASH_KEY));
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
        ..Configuration::genesis(cluster.id, cluster.settings, HASH_KEY)
    }
}

/// Repeats the request until it is answered, as a node does, since a busy machine may miss the timeout.
pub fn ask(arbiter: &mut dyn Arbiter, request: &ArbiterRequest) -> Option<Configuration> {
    eventually("the arbiter's reply", || arbiter.ask(request).ok()).configuration
}

pub fn read(cluster: &Cluster) -> Option<Configuration> {
    ask(&mut *connect(cluster, "r0s0"), &ArbiterRequest::Read)
}

pub fn swap(cluster: &Cluster, next: Configuration) -> Option<Configuration> {
    ask(&mut *connect(cluster, "r0s0"), &ArbiterRequest::Swap(next))
}

fn create(cluster: &Cluster, configuration: &Configuration) -> Result<(), ArbiterError> {
    eventually("the arbiter's reply", || match connect(cluster, "operator").create(configuration) {
        Err(ArbiterError::Unreachable(..) | ArbiterError::EtcdUnreachable(_)) => None,
        outcome => Some(outcome),
    })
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
        let cuts = vec![Point { slot: Slot(u64::MAX), digest: types::Digest::default().then(b"") }; Grid::MAX_NODES];
        let ended = vec![Ended { epoch: Epoch(u64::MAX), cuts }; Configuration::ENDED_KEPT];
        let (largest, mut caller) = (Configuration { ended, ..configuration(cluster, 1, 0) }, connect(cluster, "r0s0"));
        ask(&mut *caller, &ArbiterRequest::Swap(largest.clone()));
        harness.kill_everything();
        assert!(caller.report().is_err());
        start_again(harness);
        assert_eq!(ask(&mut *caller, &ArbiterRequest::Read), Some(largest));
    }

    fn a_swap_that_got_no_reply_is_settled_by_the_next(harness, cluster) {
        let mut caller = connect(cluster, "r0s0");
        ask(&mut *caller, &ArbiterRequest::Read);
        harness.local().arbiters().for_each(|process| harness.freeze(process));
        harness.wait_until_paused();
        assert!(caller.ask(&ArbiterRequest::Swap(configuration(cluster, 1, 1))).is_err());
        harness.local().arbiters().for_each(|process| harness.thaw(process));
        let winner = swap(cluster, configuration(cluster, 1, 2));
        assert!([1, 2].map(|mark| Some(configuration(cluster, 1, mark))).contains(&winner));
        assert_eq!(ask(&mut *caller, &ArbiterRequest::Read), winner);
    }

    fn its_clock_is_never_ahead_and_at_most_a_second_behind(_, cluster) {
        let now = || UnixTime(0) + UNIX_EPOCH.elapsed().unwrap();
        let (before, report) = eventually("a reply", || Some((now(), connect(cluster, "r0s0").report().ok()?)));
        assert!(before <= report.clock + Duration::from_secs(1) && report.clock <= now());
    }
}
