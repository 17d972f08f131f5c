//! What only the built-in arbiter does. What both backends must do is tested with the command line.

use std::convert::Infallible;
use std::net::TcpListener;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use clockwork_arbiter::{Arbiter, ArbiterError, connect, initialize, serve};
use config::{Address, Cluster, Draft};
use tempfile::TempDir;
use types::{ArbiterRequest, ClusterId, Configuration, Epoch, Grid, ShardId};

fn lay_out() -> (TempDir, Cluster) {
    let folder = tempfile::tempdir().unwrap();
    let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let grid = Grid { replicas: 1, shards: 2, routers: 1, spares: 0 };
    let at = |port| Address::new("127.0.0.1", port).unwrap();
    let draft = Draft::new(grid, &[[at(free), at(9)]], |node| {
        [1, 2, 3, 4, 5].map(|port| at(node.0 % 100 * 10 + port))
    })
    .with(&[config::Override::new("min_copies", 1)]);
    let cluster = draft.check(&folder.path().join("cluster.toml")).unwrap();
    tls::Authority::create(&cluster.certificates.folder, cluster.id, cluster.grid).unwrap();
    (folder, cluster)
}

fn connect_as(name: &str, cluster: &Cluster) -> Box<dyn Arbiter> {
    let folder = &cluster.certificates.folder;
    connect(cluster, tls::Credentials::load(folder, &folder.holder(name)).unwrap())
}

fn start(cluster: &Cluster) -> JoinHandle<Result<Infallible, ArbiterError>> {
    let served = cluster.clone();
    let server = thread::spawn(move || serve(&served, &served.voters[0]));
    while connect_as("operator", cluster).report(ShardId(0)).is_err() {
        assert!(!server.is_finished(), "{:?}", server.join());
        thread::sleep(Duration::from_millis(5));
    }
    server
}

fn configuration(cluster: &Cluster, epoch: u64) -> Configuration {
    Configuration {
        epoch: Epoch(epoch),
        ..Configuration::genesis(cluster.id, ShardId(0), cluster.settings, types::HashKey::new([1; 16]))
    }
}

/// A call can also fail by its timeout, so only the configuration shows that it was refused.
fn stored(cluster: &Cluster) -> Option<Configuration> {
    loop {
        if let Ok(report) = connect_as("r0s0", cluster).report(ShardId(0)) {
            return report.configuration;
        }
    }
}

/// Does what the shards' nodes do after each start of the arbiter.
fn catch_up(cluster: &Cluster) {
    for shard in cluster.grid.shard_ids() {
        let mut operator = connect_as("operator", cluster);
        loop {
            match operator.report(shard).map(|report| report.doubt.zip(report.configuration)) {
                Ok(None) => break,
                Ok(Some((doubt, stored))) => _ = operator.ask(&ArbiterRequest::CatchUp(doubt, stored)),
                Err(_) => {}
            }
        }
    }
}

#[test]
fn only_an_operator_creates_and_only_a_replica_of_that_very_shard_swaps() {
    let (_folder, cluster) = lay_out();
    start(&cluster);
    assert!(connect_as("r0s0", &cluster).create(&configuration(&cluster, 6)).is_err());
    assert_eq!(stored(&cluster), None);

    let create = || connect_as("operator", &cluster).create(&configuration(&cluster, 0));
    while matches!(create(), Err(ArbiterError::Unreachable(..))) {}
    for name in ["operator", "r0s1", "router0"] {
        assert!(connect_as(name, &cluster).ask(&ArbiterRequest::Swap(configuration(&cluster, 1))).is_err());
    }
    assert!(connect_as("router0", &cluster).report(ShardId(0)).is_err(), "a configuration has the hash key");
    assert_eq!(stored(&cluster), Some(configuration(&cluster, 0)));

    let stranger = Cluster { id: ClusterId(!cluster.id.0), ..cluster };
    assert!(connect_as("r0s0", &stranger).report(ShardId(0)).is_err());
}

#[test]
fn after_a_failed_write_the_arbiter_stops_and_shows_nothing_more() {
    let (_folder, cluster) = lay_out();
    initialize(&cluster, types::HashKey::new([1; 16])).unwrap();
    let server = start(&cluster);
    catch_up(&cluster);
    std::os::unix::fs::symlink("/dev/full", cluster.voters[0].data_dir.join("record-0.next")).unwrap();
    while !server.is_finished() {
        assert!(connect_as("r0s0", &cluster).ask(&ArbiterRequest::Swap(configuration(&cluster, 1))).is_err());
    }
    assert!(matches!(server.join().unwrap(), Err(ArbiterError::Disk(..))));
    assert!(connect_as("r0s0", &cluster).report(ShardId(0)).is_err());
}

#[test]
fn a_swap_that_hangs_on_its_disk_holds_up_no_other_shards() {
    let (_folder, cluster) = lay_out();
    initialize(&cluster, types::HashKey::new([1; 16])).unwrap();
    start(&cluster);
    catch_up(&cluster);
    // Opening a pipe that nobody reads blocks for ever.
    let pipe = cluster.voters[0].data_dir.join("record-0.next");
    assert!(std::process::Command::new("mkfifo").arg(pipe).status().unwrap().success());
    while connect_as("r0s0", &cluster).report(ShardId(0)).is_ok() {
        assert!(connect_as("r0s0", &cluster).ask(&ArbiterRequest::Swap(configuration(&cluster, 1))).is_err());
    }
    let next = Configuration { shard: ShardId(1), ..configuration(&cluster, 1) };
    let swap = || connect_as("r0s1", &cluster).ask(&ArbiterRequest::Swap(next.clone())).ok();
    assert_eq!((0..100).find_map(|_| swap()).unwrap().configuration, Some(next));
}

#[test]
fn a_read_says_whether_a_swap_could_be_written() {
    let (_folder, cluster) = lay_out();
    initialize(&cluster, types::HashKey::new([1; 16])).unwrap();
    start(&cluster);
    let await_full = |is_full| {
        let report = || connect_as("r0s0", &cluster).report(ShardId(0));
        while !report().is_ok_and(|report| report.is_full == is_full && report.configuration.is_some()) {}
    };
    // No file can be made in the place of a folder.
    let probe = cluster.voters[0].data_dir.join("probe");
    while std::fs::create_dir(&probe).is_err() {}
    await_full(true);
    std::fs::remove_dir(probe).unwrap();
    await_full(false);
}
