//! Nodes that share a process. The fault scenarios kill, pause and split them.

use std::env;

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use serde_json::Value;
use types::Grid;

use crate::support::{BINARY, Background, CommandLine, clockwork, eventually, exists, states, status_when};

/// Only what the test does takes a node out.
fn patient(grid: Grid) -> Layout {
    Layout::small(grid).set("crash_after", 700).set("hung_after", 10_000).set("skew_bound_micros", 100_000)
}

/// Starts every voter, and a process for each of the `names`.
fn start(harness: &Harness, names: &[&str]) -> Vec<Background> {
    let voters = harness.cluster().voters.iter().map(|it| format!("arbiter --name {}", it.name));
    let lines = names.iter().map(|name| format!("node --name={name}")).chain(voters);
    lines.map(|line| Background::start(harness.path(), &line)).collect()
}

fn await_states(harness: &Harness, wanted: &[&str]) -> Value {
    status_when(harness.path(), "the nodes' states", |status| states(status) == wanted)
}

#[test]
fn only_nodes_of_one_replica_set_and_one_machine_share_a_process() {
    let layout = Layout::small(Grid { spares: 2, ..Grid::new(2, 2) }).set("nodes.r1s1.machine", "other");
    let harness = Harness::laid_out(&layout);
    for line in
        ["node --name r0s0,r1s0", "node --name r0s0,r1s1", "node --name r1", "spare --name spare0,spare1"]
    {
        harness.run(line).fails_with("cannot share a process");
    }
    harness.run("node --name r0s0,spare0").fails_with("spare0 is a spare");
    harness.run("node --name r0s0,").exits(1);
}

#[test]
fn init_gives_a_hosts_nodes_of_one_replica_set_one_command() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = "192.0.2.1,192.0.2.1,192.0.2.2,192.0.2.3";
    let init = format!("init --set min_copies=1 --set allow_faults=true --hosts {hosts} --arbiter 192.0.2.9");
    clockwork(folder.path(), &init).exits(0).says("node --name r0s0,r0s1 ").says("node --name r1s1 ");
    clockwork(folder.path(), "node --name r0").fails_with("no node of r0 has an address of this machine");
}

#[test]
fn a_node_that_is_drained_alone_stays_away_and_its_neighbour_comes_back() {
    let harness = Harness::laid_out(&patient(Grid::new(2, 2)));
    let mut processes = start(&harness, &["r0", "r1s0", "r1s1"]);
    harness.run("wait --seconds 90").exits(0);
    let pid = await_states(&harness, &["serving"; 4])["nodes"][0]["pid"].clone();
    harness.run("drain r0s0").exits(0).says("Drained r0s0.").says("starts again with r0s1");
    let status = await_states(&harness, &["down", "serving", "serving", "serving"]);
    assert_eq!(status["nodes"][1]["pid"], pid);
    assert!(processes[0].output().contains("node{name=r0s1}"), "{}", processes[0].output());

    processes.push(Background::start(harness.path(), "node --name r0s0"));
    await_states(&harness, &["serving"; 4]);
}

#[test]
fn no_node_drains_while_its_neighbour_is_needed() {
    let harness = Harness::laid_out(&patient(Grid::new(2, 2)));
    let mut processes = start(&harness, &["r0", "r1s0", "r1s1"]);
    harness.run("wait --seconds 90").exits(0);
    harness.run("drain r1s1").exits(0);
    harness.run("drain r0s0").fails_with("shard 1 would have 0 replicas");
    let refusal = server::admin::drain(harness.cluster(), types::NodeId(0), server::admin::AfterDrain::Exit);
    assert!(refusal.unwrap_err().to_string().contains("r0s1 shares its process"));
    await_states(&harness, &["serving", "serving", "serving", "down"]);

    // A signal cannot be refused. The node that could go comes back, and nobody may take it for drained.
    processes[0].signal(Signal::TERM);
    let report = || server::admin::process_status(harness.cluster(), types::NodeId(0)).ok();
    eventually("the drain to be put off", || {
        report().filter(|it| it.is_draining() && it.is_serving && it.statuses().all(|it| it.drain.is_none()))
    });
    processes.push(Background::start(harness.path(), "node --name r1s1"));
    assert!(processes[0].wait_for_end().success());
    await_states(&harness, &["down", "down", "serving", "serving"]);
}

#[test]
fn the_process_of_a_removed_replica_set_ends() {
    let harness = Harness::laid_out(&patient(Grid::new(3, 2)));
    let mut processes = start(&harness, &["r0", "r1", "r2"]);
    harness.run("wait --seconds 90").exits(0);
    let pid = await_states(&harness, &["serving"; 6])["nodes"][5]["pid"].as_u64().unwrap();
    harness.run("replica remove").exits(0);
    assert!(processes[2].wait_for_end().success(), "{}", processes[2].output());
    assert!(!exists(pid));
    await_states(&harness, &["serving"; 4]);
}

#[test]
fn finalizing_marks_the_folder_of_every_node_that_shares_a_process() {
    let previous = env::var_os("CLOCKWORK_0_5").expect("`cargo xtask test` builds the previous release");
    let layout = patient(Grid::new(2, 2)).with_voters(3);
    let harness = Harness::made_by(previous.as_ref(), BINARY.as_ref(), &env::temp_dir(), &layout).unwrap();
    let mut processes = start(&harness, &["r1s0", "r1s1", "r0s0", "r0s1"]);
    harness.run("wait --seconds 90").exits(0);
    let drain_r1 = || harness.run("drain r1").exits(0);
    drain_r1();
    processes[..2].iter_mut().for_each(|it| assert!(it.wait_for_end().success()));
    let mut shared = Background::start(harness.path(), "node --name r1");
    harness.run("wait --seconds 90").exits(0);
    eventually("the finalizing", || (harness.run("upgrade --finalize").code == Some(0)).then_some(()));
    harness.run("wait --seconds 90").exits(0);
    drain_r1();
    assert!(shared.wait_for_end().success());
    // Each folder gets its own mark, even if its neighbour's has told the process the version.
    let mark = harness.cluster().nodes[3].data_dir.join("version");
    std::fs::remove_file(&mark).unwrap();
    let _together = Background::start(harness.path(), "node --name r1");
    harness.run("wait --seconds 90").exits(0);
    assert!(mark.exists());
}
