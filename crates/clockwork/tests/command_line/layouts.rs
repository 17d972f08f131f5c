//! Layouts and settings that would not keep the promises.

use std::fs;

use config::Cluster;

use crate::support::{Ran, clockwork};

fn init(options: &str) -> Ran {
    let folder = tempfile::tempdir().unwrap();
    let ran = clockwork(folder.path(), &format!("init {}", options.replace('@', "192.0.2.")));
    assert_eq!(ran.code == Some(0), fs::read_dir(folder.path()).unwrap().next().is_some(), "{ran:#?}");
    ran
}

#[test]
fn only_a_test_cluster_may_answer_from_fewer_disks_than_it_has_replicas() {
    let lone = "--hosts @1,@2 --arbiter @9 --spares @3 --set min_copies=1";
    init(lone).fails_with("take a backup");
    init(&format!("{lone} --set allow_faults=true")).exits(0);
}

#[test]
fn init_refuses_a_layout_that_f_failures_can_stop_unless_that_is_accepted_by_name() {
    let three = "--replicas 3 --hosts @1,@2,@3 --spares @4,@5";
    let etcd = |hosts: &[u8]| {
        let urls: Vec<_> = hosts.iter().map(|host| format!("https://@{host}:2379")).collect();
        format!("--etcd {}", urls.join(","))
    };
    for (layout, weakness) in [
        (format!("{three} --arbiter @9"), "stops-with-arbiter"),
        (format!("{three} {}", etcd(&[1, 8, 9])), "stops-with-arbiter"),
        ("--hosts @1,@2 --spares @3 --arbiter @2".into(), "stops-with-arbiter"),
        ("--hosts @1,@2 --spares @2 --arbiter @9".into(), "stops-without-spares"),
        ("--hosts @1,@2 --set min_copies=2 --arbiter @9".into(), "stops-without-spares"),
        ("--hosts @1,@1 --spares @3 --arbiter @9".into(), "replicas-share-machine"),
        ("--hosts @1,@2 --spares @3 --arbiter @9 --routers @5,@5".into(), "stops-without-routers"),
    ] {
        init(&layout).fails_with(&format!("add --accept-weaker {weakness}"));
        init(&format!("{layout} --accept-weaker {weakness}")).exits(0);
        init(&format!("{layout} --set allow_faults=true")).exits(0);
    }
    init(&format!("{three} --arbiter @9 --accept-weaker stops-without-spares"))
        .fails_with("stops-with-arbiter");
    init(&format!("{three} {}", etcd(&[7, 8, 9]))).exits(0);
    init(&format!("{three} {}", etcd(&[1, 2, 3, 8, 9]))).exits(0);
    init("--hosts @1,@2 --spares @9 --arbiter @9").exits(0);
}

#[test]
fn init_says_so_if_no_spare_can_hold_a_replica() {
    let layout = "--hosts @1,@2 --spares @3 --arbiter @9";
    init(&format!("{layout} --witness-only")).exits(0).says("No spare can hold a replica");
    assert!(!init(layout).exits(0).stdout.contains("No spare"));
}

#[test]
fn processes_on_one_host_are_on_one_machine_whatever_the_file_says() {
    let folder = tempfile::tempdir().unwrap();
    let layout = "init --hosts 192.0.2.1,192.0.2.2 --spares 192.0.2.2 --arbiter 192.0.2.9 --set allow_faults=true \
                  --set nodes.r1s0.machine=b";
    clockwork(folder.path(), &format!("{layout} --set spares.spare0.machine=c"))
        .fails_with("the same `machine`");
    clockwork(folder.path(), layout).exits(0);
    let cluster = Cluster::load(&folder.path().join("cluster.toml")).unwrap();
    let [node, spare] = ["r1s0", "spare0"].map(|name| cluster.place_of(cluster.find(name).unwrap()).machine);
    assert_eq!(node, spare);
}
