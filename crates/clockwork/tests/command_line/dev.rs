//! `clockwork dev`.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Background, clockwork, decide, eventually, exists, signal, states, status_when};

const DEV: &str = "dev --dir . --set log_bytes=16MiB --set account_memory=16MiB --set id_memory=16MiB";

/// Starts `dev`, and gives the pids of its nodes and then of its voters.
fn start(folder: &Path, options: &str) -> (Background, Vec<u64>) {
    let mut dev = Background::start(folder, &format!("{DEV} {options}"));
    dev.wait_for("Every node is serving");
    let is_whole = |status: &Value| {
        status["voters"].as_array().unwrap().iter().all(|it| it["pid"].is_u64())
            && !states(status).contains(&"down")
    };
    let status = status_when(folder, "every process", is_whole);
    let processes = ["nodes", "voters"].iter().flat_map(|list| status[list].as_array().unwrap());
    (dev, processes.map(|it| it["pid"].as_u64().unwrap()).collect())
}

#[test]
fn sigterm_stops_every_process_and_the_same_command_resumes_the_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut dev, pids) = start(folder, "--shards 2");
    assert_eq!((pids.len(), BTreeSet::from_iter(&pids).len()), (7, 5), "each replica set has one process");
    decide(folder, "open --account 7 --balance 70").exits(0);
    assert!(dev.end_with(Signal::TERM).success());
    assert!(!pids.into_iter().any(exists));

    clockwork(folder, &format!("{DEV} --shards 3")).fails_with("has --replicas 2 --shards 2");
    let (_resumed, pids) = start(folder, "--crash-after 60 --process-per-node");
    assert_eq!(BTreeSet::from_iter(&pids).len(), 7);
    assert_eq!(decide(folder, "balance --account 7").json()["balance"], 70);
    assert!(fs::read_to_string(folder.join("cluster.toml")).unwrap().contains("\ncrash_after = 60\n"));
}

#[test]
fn with_no_sizes_given_it_reserves_no_disk_and_refuses_an_id_older_than_the_retry_window() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut dev = Background::start(folder, "dev --dir . --shards 1");
    dev.wait_for("Every node is serving");
    decide(folder, "open --account 7 --balance 70").exits(0);
    let log = fs::metadata(folder.join("r0s0/log")).unwrap();
    assert!(log.blocks() * 512 < log.len() / 2, "{log:?}");

    let authorize = |seconds_old: u64| {
        let millis = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - seconds_old * 1_000;
        format!("authorize --account 7 --amount 1 --id {:032x}", types::RequestId::new(millis, 1).0)
    };
    decide(folder, &authorize(30)).exits(0);
    let answer = eventually("an answer from a serving node", || {
        let answer = clockwork(folder, &format!("{} --json", authorize(125))).json();
        (!["unavailable", "unknown"].contains(&answer["outcome"].as_str().unwrap())).then_some(answer)
    });
    assert_eq!(answer["outcome"], "too_old");
    assert_eq!(decide(folder, "balance --account 7").json()["balance"], 69);
}

#[test]
fn a_dead_node_is_reaped_but_not_restarted_and_can_be_started_by_hand() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut dev, pids) = start(folder, "--shards 1");
    signal(pids[0], Signal::KILL);
    dev.wait_for("r0s0 has ended");
    assert!(!exists(pids[0]) && exists(pids[1]) && exists(pids[2]));
    let down = &status_when(folder, "r0s0 to be down", |status| states(status)[0] == "down")["nodes"][0];
    assert_eq!((&down["name"], &down["pid"]), (&"r0s0".into(), &Value::Null));
    assert!(Path::new(down["data_dir"].as_str().unwrap()).is_dir());

    let _by_hand = Background::start(folder, "node --cluster cluster.toml --name r0s0");
    status_when(folder, "both to serve", |status| states(status) == ["serving", "serving"]);
}

#[test]
fn no_process_outlives_a_dev_that_is_killed_outright() {
    let folder = tempfile::tempdir().unwrap();
    let (mut dev, pids) = start(folder.path(), "--shards 1");
    dev.end_with(Signal::KILL);
    // Whoever inherits them may be slow to reap, but a zombie has no command line.
    let runs = |pid: &u64| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty());
    eventually("its children to die", || (!pids.iter().any(runs)).then_some(()));
}

#[test]
fn a_new_cluster_that_cannot_start_ends_dev_with_the_reason() {
    let folder = tempfile::tempdir().unwrap();
    let too_much = net::host::usable_memory().next_multiple_of(1 << 20);
    clockwork(folder.path(), &format!("{DEV} --set id_memory={too_much}")).fails_with("id_memory come to");
}

#[test]
fn it_has_a_card_key_an_archiver_and_an_edge_that_status_watches() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut dev, _) = start(folder, "--shards 1");
    assert!(folder.join("card.key").is_file());
    decide(folder, "open --account 7 --balance 70").exits(0);
    eventually("the archive", || {
        clockwork(folder, "lookup --archive archive --account 7").stdout.contains("open").then_some(())
    });
    status_when(folder, "the edge", |status| status["edges"][0]["state"] == "serving");
    status_when(folder, "the archiver", |status| status["archivers"][0]["state"] == "serving");

    let table = dev.wait_for("PROCESS");
    for name in ["edge ", "archiver "] {
        let pid = table.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
        signal(pid.unwrap().parse().unwrap(), Signal::KILL);
    }
    status_when(folder, "the archiver's end", |status| status["archivers"][0]["state"] == "down");
    clockwork(folder, "status")
        .says("edge: cannot reach it")
        .says("no archiver runs, or none reaches a shard");
}
