//! The built-in arbiter, called over loopback.

use std::convert::Infallible;
use std::net::TcpListener;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use clockwork_arbiter::{Arbiter, ArbiterError, connect, initialize, serve};
use config::{Address, Cluster, Draft};
use tempfile::TempDir;
use trust::Authority;
use wire::{ArbiterReply, ArbiterRequest, ClusterId, Epoch, Grid, Record, Slot};

fn lay_out() -> (TempDir, Cluster) {
    let folder = tempfile::tempdir().unwrap();
    let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let at = |port| Address::new("127.0.0.1", port).unwrap();
    let draft = Draft::new(Grid { replicas: 1, shards: 1 }, &at(free), |_| [1, 2, 3, 4, 5].map(at));
    let cluster = draft.check(&folder.path().join("cluster.toml")).unwrap();
    Authority::create(&cluster.certificates.folder, cluster.id, cluster.grid).unwrap();
    (folder, cluster)
}

fn connect_as(name: &str, cluster: &Cluster) -> Box<dyn Arbiter> {
    let folder = &cluster.certificates.folder;
    connect(cluster, trust::Credentials::load(folder, &folder.holder(name)).unwrap())
}

fn start(cluster: &Cluster) -> JoinHandle<Result<Infallible, ArbiterError>> {
    let served = cluster.clone();
    let server = thread::spawn(move || serve(&served));
    while connect_as("operator", cluster).report().is_err() {
        assert!(!server.is_finished(), "{:?}", server.join());
        thread::sleep(Duration::from_millis(5));
    }
    server
}

fn record(cluster: &Cluster, epoch: u64, mark: u64) -> Record {
    Record { epoch: Epoch(epoch), first_slot: Slot(mark), ..Record::genesis(cluster.id, cluster.settings) }
}

/// Repeats the request until it is answered, as a node does, since a busy machine may miss the timeout.
fn ask(cluster: &Cluster, request: &ArbiterRequest) -> Option<Record> {
    loop {
        match connect_as("r0s0", cluster).call(request) {
            ArbiterReply::Current { record, .. } => return Some(record),
            ArbiterReply::Missing => return None,
            ArbiterReply::Unreachable => {}
        }
    }
}

#[test]
fn of_many_proposals_for_one_epoch_all_learn_the_same_winner() {
    let (_folder, cluster) = lay_out();
    initialize(&cluster).unwrap();
    start(&cluster);
    for epoch in 1..=20 {
        let cluster = &cluster;
        let propose = |mark| ask(cluster, &ArbiterRequest::Swap(record(cluster, epoch, mark))).unwrap();
        let winners = thread::scope(|scope| {
            [1, 2, 3, 4].map(|mark| scope.spawn(move || propose(mark))).map(|rival| rival.join().unwrap())
        });
        assert!(winners.iter().all(|winner| winner.epoch == Epoch(epoch) && *winner == winners[0]));
    }
}

#[test]
fn only_the_very_next_epoch_of_the_same_cluster_is_stored() {
    let (_folder, cluster) = lay_out();
    initialize(&cluster).unwrap();
    start(&cluster);
    let foreign = Record { cluster: ClusterId(!cluster.id.0), ..record(&cluster, 1, 0) };
    for wrong in [record(&cluster, 0, 9), record(&cluster, 2, 0), foreign] {
        assert_eq!(ask(&cluster, &ArbiterRequest::Swap(wrong)), Some(record(&cluster, 0, 0)));
    }
    let stranger = Cluster { id: ClusterId(!cluster.id.0), ..cluster };
    assert_eq!(connect_as("r0s0", &stranger).call(&ArbiterRequest::Read), ArbiterReply::Unreachable);
}

#[test]
fn a_record_comes_only_from_an_explicit_create_which_never_overwrites() {
    let (_folder, cluster) = lay_out();
    start(&cluster);
    assert_eq!(ask(&cluster, &ArbiterRequest::Swap(record(&cluster, 1, 0))), None);
    assert!(connect_as("r0s0", &cluster).create(&record(&cluster, 6, 0)).is_err(), "only an operator may");
    let create = |record| loop {
        match connect_as("operator", &cluster).create(&record) {
            Err(ArbiterError::Unreachable(..)) => {}
            outcome => return outcome,
        }
    };
    create(record(&cluster, 7, 0)).unwrap();
    assert!(matches!(create(record(&cluster, 8, 0)), Err(ArbiterError::Exists(Epoch(7)))));
    assert_eq!(ask(&cluster, &ArbiterRequest::Read), Some(record(&cluster, 7, 0)));
}

#[test]
fn after_a_failed_write_the_arbiter_stops_and_shows_nothing_more() {
    let (_folder, cluster) = lay_out();
    initialize(&cluster).unwrap();
    let server = start(&cluster);
    std::os::unix::fs::symlink("/dev/full", cluster.arbiter.data_dir.join("record.next")).unwrap();
    while !server.is_finished() {
        let reply = connect_as("r0s0", &cluster).call(&ArbiterRequest::Swap(record(&cluster, 1, 0)));
        assert_eq!(reply, ArbiterReply::Unreachable);
    }
    assert!(matches!(server.join().unwrap(), Err(ArbiterError::Disk(..))));
    assert_eq!(connect_as("r0s0", &cluster).call(&ArbiterRequest::Read), ArbiterReply::Unreachable);
}
