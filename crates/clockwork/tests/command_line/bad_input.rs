//! Bad input gets one clear sentence, stops no running node and loses nothing.

use std::fs;
use std::net::{TcpListener, UdpSocket};

use harness::rig::Harness;
use harness::{Layout, Process};

use crate::support::{CommandLine, PAIR, R0S0, R1S0, clockwork};

#[test]
fn a_missing_or_malformed_cluster_file_is_explained_by_every_command() {
    let folder = tempfile::tempdir().unwrap();
    let lines = [
        "node --name r0s0",
        "arbiter",
        "status",
        "balance --account 1",
        "fault clear",
        "recover rebuild-configuration",
    ];
    for line in lines {
        clockwork(folder.path(), line).fails_with("`clockwork init` or `clockwork dev` writes one");
    }
    fs::write(folder.path().join("cluster.toml"), "replicas = 2\ncrash_afer = 4\n").unwrap();
    for line in lines.into_iter().chain(["dev --dir ."]) {
        clockwork(folder.path(), line).fails_with("line 2 (`crash_afer = 4`)");
    }
}

#[test]
fn an_unknown_name_is_answered_with_the_real_ones() {
    let harness = Harness::laid_out(&Layout::small(PAIR));
    harness.run("node --name r2s0").fails_with("from r0s0 to r1s0");
}

#[test]
fn a_taken_port_is_named() {
    let harness = Harness::laid_out(&Layout::small(PAIR));
    let cluster = harness.cluster();
    let (gateways, frames) = (&cluster.node(R0S0).gateways, &cluster.node(R1S0).frames);
    let _squatters = (
        TcpListener::bind(gateways).unwrap(),
        UdpSocket::bind(frames).unwrap(),
        TcpListener::bind(&cluster.voters[0].address).unwrap(),
    );
    harness.run("node --name r0s0").fails_with(&format!("cannot listen on {gateways}"));
    harness.run("node --name r1s0").fails_with(&format!("cannot listen on {frames}"));
    harness
        .run("arbiter --name arbiter0")
        .fails_with(&format!("cannot listen on {}", cluster.voters[0].address));
}

#[test]
fn a_node_that_could_outgrow_its_machine_does_not_start() {
    let too_much = net::host::usable_memory().next_multiple_of(1 << 20);
    let harness = Harness::laid_out(&Layout::small(PAIR).set("account_memory", too_much));
    harness.run("node --name r0s0").fails_with("account_memory and id_memory come to");
}

#[test]
fn a_second_process_on_a_folder_is_turned_away_and_the_first_carries_on() {
    let harness = Harness::serving();
    harness.run("node --name r0s0").fails_with("another process is using");
    harness.run("arbiter --name arbiter0").fails_with("another process is using");
    harness.run("dev --dir .").fails_with("another process is running the cluster");
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn the_folder_of_another_cluster_is_refused_and_left_as_it_was() {
    let mut owner = Harness::serving();
    owner.kill_everything();
    let folder_of = |process: Process| owner.local().data_dir(process).display();
    let layout = Layout::small(PAIR).set("nodes.r0s0.data_dir", folder_of(R0S0.into()));
    let layout = layout.set("voters.arbiter0.data_dir", folder_of(Process::Voter(0))).without_configuration();
    let stranger = Harness::laid_out(&layout);

    let owners_id = owner.cluster().id.to_string();
    stranger.run("node --name r0s0").fails_with(&owners_id);
    stranger.run("arbiter --name arbiter0").fails_with(&owners_id);
    owner.start_all().unwrap();
    assert_eq!(owner.balance(), 1000);
}

#[test]
fn a_malformed_trace_is_refused_and_harms_nothing() {
    let mut harness = Harness::serving();
    for (bytes, words) in [(vec![0xff; 96], "trace record"), (vec![0; 20], "every record has 48 bytes")] {
        fs::write(harness.path().join("trace"), bytes).unwrap();
        let load = "load --cluster cluster.toml --accounts 1 --opening-balance 1000 --limit 0 --gateways 1";
        harness.run(&format!("{load} --trace trace")).fails_with(words);
    }
    assert_eq!(harness.balance(), 1000);
    harness.look_for_deaths().unwrap();
}

#[test]
fn inspect_says_when_a_folder_is_not_a_nodes() {
    let folder = tempfile::tempdir().unwrap();
    clockwork(folder.path(), "inspect .").fails_with("is no node's data folder");
    clockwork(folder.path(), "inspect nowhere").fails_with("nowhere");
}
