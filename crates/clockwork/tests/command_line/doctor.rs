//! `doctor`, before a cluster runs and beside one.

use std::time::Duration;
use std::{fs, thread};

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Background, CommandLine, PAIR, R1S0, clockwork, eventually, status_when};

#[test]
fn without_a_cluster_it_measures_the_host_and_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    clockwork(folder.path(), "doctor --seconds 1 --dir not/made/yet")
        .exits(0)
        .says("Recommended: slot_micros = ");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn doctors_beside_running_nodes_measure_their_link_and_a_lone_one_says_what_to_do() {
    let harness = Harness::serving();
    let folder = harness.path();
    harness
        .run("doctor --name r0s0 --seconds 1 --wait 0")
        .exits(0)
        .says("Run `clockwork doctor --name r1s0`");
    let reports = thread::scope(|scope| {
        let examine = |name| {
            scope.spawn(move || clockwork(folder, &format!("doctor --name {name} --seconds 3 --json")))
        };
        ["r0s0", "r1s0"].map(examine).map(|doctor| doctor.join().unwrap().exits(0).json())
    });
    for report in reports {
        let link = &report["findings"]["links"][0];
        assert_eq!(link["traffic"]["mtu"], link["route_mtu"], "{report}");
        assert!(link["traffic"]["round_trip"]["max_micros"].as_u64() > Some(0), "{report}");
    }
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn its_advice_keeps_a_node_that_stalls_from_being_evicted() {
    const STALL: Duration = Duration::from_millis(400);
    let plan = Harness::laid_out(&Layout::small(PAIR));
    let [mut healthy, mut stalling] = ["r0s0", "r1s0"]
        .map(|name| Background::start(plan.path(), &format!("doctor --name {name} --seconds 5 --json")));
    healthy.wait_for("measuring");
    stalling.wait_for("measuring");
    for _ in 0..3 {
        thread::sleep(2 * STALL);
        stalling.signal(Signal::STOP);
        thread::sleep(STALL);
        stalling.signal(Signal::CONT);
    }
    let report = healthy.wait_for("}\n").lines().next_back().unwrap().parse::<Value>().unwrap();
    let advised = report["advice"]["crash_after_for_present_slot"].as_u64().unwrap();

    for (crash_after, is_evicted) in [(50, true), (advised, false)] {
        let mut harness =
            Harness::started(&Layout::small(PAIR).set("crash_after", crash_after).set("hung_after", 30_000));
        harness.freeze(R1S0);
        thread::sleep(STALL);
        if is_evicted {
            eventually("r0s0 to go on alone", || {
                harness.run("balance --account 1").code.filter(|&code| code == 3)
            });
        }
        harness.thaw(R1S0);
        harness.decide("open --account 1").exits(0);
        let evictions =
            |status: &Value| status["nodes"][1]["report"]["status"]["counters"]["evictions"].clone();
        let status = status_when(harness.path(), "r1s0", |status| {
            evictions(status).as_u64() >= Some(is_evicted.into())
        });
        assert_eq!(evictions(&status) != 0, is_evicted, "with crash_after = {crash_after}");
    }
}
