//! Recovery must not destroy, or hide, what some disk still has.

use std::fs;

use harness::Layout;
use harness::rig::Harness;
use types::Grid;

use crate::support::{CommandLine, PAIR, eventually, new_id, status_when};

#[test]
fn a_loss_names_the_silent_witness_and_its_log_is_kept() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout);
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.wait_until_all_serve().unwrap();
    harness.wait_until_replicas_agree().unwrap();
    harness.kill("r1s0");
    let id = new_id();
    harness.decide(&format!("authorize --account 1 --amount 7 --id {id}")).exits(0);
    harness.kill_together(["r0s0", "spare0"]);
    harness.start("r1s0").unwrap();

    let advice = || Some(harness.run("recover accept-loss")).filter(|ran| ran.stdout.contains("MAY LOSE"));
    eventually("the advice", advice).says("spare0 does not answer").says("r0s0 does not answer");
    let accept = || Some(harness.run("recover accept-loss --shard 0 --lose-acknowledged-answers").code? == 0);
    eventually("the consent", || accept().filter(|&is_given| is_given));
    harness.start("spare0").unwrap();
    assert_eq!(harness.balance(), 1_000);

    let files = fs::read_dir(harness.path().join("spare0/members/s0-witness")).unwrap();
    let mut names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    let kept = names.find(|name| name.starts_with("log.given-up-")).expect("the witness keeps its log");
    let listed = harness.run(&format!("inspect spare0/members/s0-witness/{kept} --commands"));
    listed.exits(0).says(&format!(" authorize 1 {id} 7\n"));
}

#[test]
fn a_replica_that_was_given_up_keeps_even_its_last_answer() {
    let mut harness = Harness::serving();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.wait_until_replicas_agree().unwrap();
    harness.kill_and_fail_over(&["r1s0"]).unwrap();
    let id = new_id();
    harness.decide(&format!("authorize --account 1 --amount 7 --id {id}")).exits(0);
    harness.kill("r0s0");
    harness.start("r1s0").unwrap();
    let accept = || Some(harness.run("recover accept-loss --shard 0 --lose-acknowledged-answers").code? == 0);
    eventually("the consent", || accept().filter(|&is_given| is_given));

    harness.start("r0s0").unwrap();
    eventually("r0s0 to stop", || harness.exit_status("r0s0"));
    harness.run("inspect r0s0 --commands").says(&format!(" authorize 1 {id} 7\n"));
}

#[test]
fn inspect_finds_a_replica_that_has_anothers_place() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 1_000);
    let mut harness = Harness::started(&layout);
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.wipe("r1s0").unwrap();
    harness.wait_until_serving("spare0").unwrap();
    let status = status_when(harness.path(), "the spare", |status| status["nodes"][1]["name"] == "spare0");
    assert!(status["nodes"][1]["replica_dir"].as_str().unwrap().ends_with("spare0/members/s0-replica"));
    harness.kill_everything();
    harness.run("inspect spare0 --accounts").exits(0).says("\n1 1000 ");
}

#[test]
fn a_loss_waits_for_voters_that_have_lost_their_disks_and_says_how_to_go_on() {
    let mut harness = Harness::started(&Layout::small(Grid { spares: 1, ..PAIR }));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.wait_until_all_serve().unwrap();
    // A spare that has yet to write a configuration down could show none.
    eventually("the spare's folder", || {
        let report = server::admin::process_status(harness.cluster(), types::NodeId::spare(0)).ok()?;
        report.witnesses.iter().any(|it| it.durable.slot > types::Slot(0)).then_some(())
    });
    harness.kill_everything();
    harness.wipe("arbiter").unwrap();
    harness.start("arbiter").unwrap();
    ["r0s0", "spare0"].into_iter().for_each(|name| harness.start(name).unwrap());

    let accept = "recover accept-loss --shard 0 --lose-acknowledged-answers";
    eventually("the advice", || harness.run(accept).stderr.contains("rebuild-configuration").then_some(()));
    for line in ["recover rebuild-configuration --risk-lost-answers-without r1s0", accept] {
        eventually(line, || harness.run(line).code.filter(|&code| code == 0));
    }
    assert_eq!(harness.balance(), 1_000);
}
