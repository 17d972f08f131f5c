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
    let lone = "--hosts @1,@2 --spares @3 --set min_copies=1";
    init(lone).fails_with("take a backup");
    init(&format!("{lone} --set allow_faults=true")).exits(0);
}

#[test]
fn init_refuses_a_layout_that_f_failures_can_stop_unless_that_is_accepted_by_name() {
    let three = "--no-archive --replicas 3 --hosts @1,@2,@3 --spares @4,@5";
    let two = "--no-archive --arbiter @7,@8,@9";
    for (layout, weakness) in [
        (format!("{three} --arbiter @1,@8,@8,@9,@9"), "stops-with-arbiter"),
        ("--no-archive --hosts @1,@2 --spares @3 --arbiter @2,@2,@3".into(), "stops-with-arbiter"),
        (format!("{two} --hosts @1,@2 --spares @2"), "stops-without-spares"),
        (format!("{two} --hosts @1,@2 --set min_copies=2"), "stops-without-spares"),
        (format!("{two} --hosts @1,@1 --spares @3"), "replicas-share-machine"),
        (format!("{two} --hosts @1,@2 --spares @3 --routers @5,@5"), "stops-without-routers"),
    ] {
        init(&layout).fails_with(&format!("add --accept-weaker {weakness}"));
        init(&format!("{layout} --accept-weaker {weakness}")).exits(0);
        init(&format!("{layout} --set allow_faults=true")).exits(0);
    }
    init(&format!("{three} --arbiter @1,@8,@8,@9,@9 --accept-weaker stops-without-spares"))
        .fails_with("stops-with-arbiter");
    init(three).exits(0);
}

#[test]
fn init_places_voters_by_itself_and_takes_fewer_than_2f_plus_1_only_for_a_test() {
    let voters = |ran: Ran| ran.exits(0).stdout.matches("clockwork arbiter --name").count();
    assert_eq!(voters(init("--no-archive --hosts @1,@2 --spares @3")), 3);
    assert_eq!(voters(init("--no-archive --hosts @1,@2,@3,@4 --spares @5")), 5);
    assert_eq!(voters(init("--hosts @1,@2 --spares @3 --arbiter @9 --set allow_faults=true")), 1);
    init("--no-archive --hosts @1,@2 --spares @3 --arbiter @9").fails_with("only a test cluster");
    init("--no-archive --replicas 3 --hosts @1,@2,@3 --spares @4,@5 --arbiter @7,@8,@9 --accept-weaker stops-with-arbiter")
        .fails_with("need 5 voters");
}

#[test]
fn init_wants_an_archive_or_a_choice_and_sizes_the_feed_for_its_outage() {
    let layout = "--hosts @1,@2 --spares @3";
    init(layout).fails_with("or --no-archive");
    init(&format!("{layout} --no-archive")).exits(0).says("Older changes are lost");
    init(&format!("{layout} --archive here")).exits(0).says("may be away for 50m");

    let sized = format!("{layout} --archive here --accounts 1000 --rate 100000 --cores 8 --memory 32GiB");
    init(&format!("{sized} --disk 200GiB --archive-outage 10h")).exits(0).says("may be away for 10h");
    init(&format!("{sized} --disk 64GiB --archive-outage 10h")).fails_with("the disk is too small");
    init(&format!("{sized} --disk 200GiB --archive-outage 10h --set feed_bytes=1GiB"))
        .fails_with("feed_bytes is too small");
}

#[test]
fn init_makes_a_card_key_unless_the_cluster_is_for_tests() {
    let key_of = |more: &str| {
        let folder = tempfile::tempdir().unwrap();
        clockwork(folder.path(), &format!("init --hosts 192.0.2.1,192.0.2.2 --spares 192.0.2.3 {more}"))
            .exits(0);
        Cluster::load(&folder.path().join("cluster.toml")).unwrap().card_key.map(|path| path.is_file())
    };
    assert_eq!(["--no-archive", "--set allow_faults=true"].map(key_of), [Some(true), None]);
}

#[test]
fn init_says_so_if_no_spare_can_hold_a_replica() {
    let layout = "--no-archive --hosts @1,@2 --spares @3";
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
