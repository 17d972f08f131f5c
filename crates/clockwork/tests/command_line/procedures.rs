//! An operator's procedures must end, must not stop payments, and must not report health that is not there.

use std::{fs, thread};

use harness::Layout;
use harness::rig::Harness;
use serde_json::{Value, json};
use types::Grid;

use crate::support::{CommandLine, PAIR, clockwork, eventually, status_when};

const WITH_ROUTERS: Grid = Grid { routers: 2, ..PAIR };

fn has_note(status: &Value, words: &str) -> bool {
    status["notes"].as_array().unwrap().iter().any(|note| note.as_str().unwrap().contains(words))
}

fn succeeds(harness: &Harness, line: &str) {
    eventually(line, || harness.run(line).code.filter(|&code| code == 0));
}

#[test]
fn a_dead_machine_is_moved_while_its_shard_waits_for_it() {
    let mut harness = Harness::started(&Layout::small(PAIR));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.kill_together(["r0s0", "r1s0"]);
    harness.start("r0s0").unwrap();
    status_when(harness.path(), "the cold start to wait", |status| has_note(status, "waits for r1s0"));

    let port = harness.cluster().nodes[1].frames.port();
    harness
        .run(&format!("move r1s0 --host 127.0.1.1 --port {port}"))
        .exits(0)
        .says("put its folder on the new host");
    harness.start("r1s0").unwrap();
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn routers_that_reach_only_one_replica_hold_up_wait_and_drain() {
    let harness = Harness::started(&Layout::small(WITH_ROUTERS));
    harness.run("fault partition router0,router1 r1s0").exits(0);
    status_when(harness.path(), "a note", |status| has_note(status, "router0: it does not reach r1s0"));
    harness.run("wait --seconds 1").exits(1);
    harness.run("drain r0s0").exits(1);
    harness.decide("open --account 1 --balance 1000").exits(0);
}

#[test]
fn of_two_drains_at_once_one_leaves_its_router() {
    let harness = Harness::started(&Layout::small(WITH_ROUTERS));
    succeeds(&harness, "wait");
    let folder = harness.path();
    let ran = thread::scope(|scope| {
        let start = |router| scope.spawn(move || clockwork(folder, &format!("drain {router}")));
        ["router0", "router1"].map(start).map(|draining| draining.join().unwrap())
    });
    assert!(ran.iter().any(|ran| ran.code != Some(0)), "{ran:#?}");
    harness.decide("open --account 1 --balance 1000").exits(0);
}

#[test]
fn a_spare_that_only_one_replica_hears_is_no_standby() {
    let mut harness = Harness::started(&Layout::small(Grid { spares: 1, ..PAIR }));
    harness.wait_until_all_serve().unwrap();
    harness.run("fault partition r0s0 spare0").exits(0);
    let status =
        status_when(harness.path(), "a note", |status| has_note(status, "r0s0 does not hear every spare"));
    assert_eq!(status["shards"][0]["standbys"], json!([]));
}

#[test]
fn routers_follow_a_rebuilt_configuration_back_to_an_earlier_epoch() {
    let mut harness = Harness::started(&Layout::small(WITH_ROUTERS));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.wait_until_replicas_agree().unwrap();
    harness.kill_and_fail_over(&["r1s0"]).unwrap();
    for _ in 0..4 {
        assert_eq!(harness.balance(), 1000);
        harness.restart("r0s0").unwrap();
    }
    assert_eq!(harness.balance(), 1000);
    harness.wipe("r0s0").unwrap();
    harness.wipe("arbiter").unwrap();
    harness.start("arbiter").unwrap();
    harness.start("r1s0").unwrap();
    succeeds(&harness, "recover rebuild-configuration --risk-lost-answers-without r0s0");
    succeeds(&harness, "recover accept-loss --shard 0 --lose-acknowledged-answers");
    assert_eq!(harness.balance(), 1000);
}

fn shard(harness: &Harness) -> Value {
    harness.run("status --json").json()["shards"][0].clone()
}

#[test]
fn a_move_has_a_spare_copy_first_and_the_place_can_be_handed_back() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout);
    harness.decide("open --account 1 --balance 1000").exits(0);
    let port = harness.cluster().nodes[1].frames.port();
    succeeds(&harness, "wait");
    succeeds(&harness, &format!("move r1s0 --host 127.0.1.1 --port {port}"));
    assert_eq!(shard(&harness)["replacements"], json!(["spare0"]));

    harness.wipe("r1s0").unwrap();
    harness.start("r1s0").unwrap();
    succeeds(&harness, "wait");
    succeeds(&harness, "drain spare0 --hand-over");
    assert_eq!(shard(&harness)["replacements"], json!([]));
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_replica_set_whose_node_was_replaced_is_removed_by_the_steps_that_the_refusal_names() {
    let grid = Grid { spares: 1, ..Grid::new(3, 1) };
    let mut harness =
        Harness::started(&Layout::small(grid).set("min_copies", 2).set("replace_after_millis", 600_000));
    harness.decide("open --account 1 --balance 1000").exits(0);
    let hand_over = |harness: &mut Harness, name: &str| {
        succeeds(harness, "wait");
        succeeds(harness, &format!("drain {name} --hand-over"));
        harness.restart(name).unwrap();
        succeeds(harness, "wait");
    };
    hand_over(&mut harness, "r2s0");
    harness.run("replica remove").fails_with("run `clockwork drain spare0 --hand-over`");

    hand_over(&mut harness, "spare0");
    succeeds(&harness, "replica remove");
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_move_that_no_spare_can_copy_for_is_refused() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("spares.spare0.witness_only", true);
    let harness = Harness::started(&layout);
    let moving = "move r1s0 --host 127.0.1.1";
    eventually("a refusal", || {
        harness.run(moving).stderr.contains("no spare that stands by has the room").then_some(())
    });
    let moved = || Some(harness.run(&format!("{moving} --drain-first"))).filter(|ran| ran.code == Some(0));
    eventually("the move", moved);
}

#[test]
fn a_disk_is_given_up_only_by_name_and_with_consent() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("spares.spare0.witness_only", true);
    let mut harness = Harness::started(&layout);
    harness.wait_until_all_serve().unwrap();
    harness.run("recover give-up r0s0 --risk-acknowledged-answers").fails_with("runs with its data");
    harness.wipe("r1s0").unwrap();
    harness.decide("open --account 1 --balance 1000").exits(0);

    harness.run("recover give-up r1s0").says("MAY LOSE").fails_with("nothing was changed");
    assert!(shard(&harness)["retired"].as_array().unwrap().contains(&json!("r1s0")));
    harness.run("recover give-up r1s0 --risk-acknowledged-answers").exits(0);
    assert!(!shard(&harness)["retired"].as_array().unwrap().contains(&json!("r1s0")));
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_move_of_a_retired_replica_does_not_lose_its_disk_in_silence() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout);
    harness.wait_until_all_serve().unwrap();
    harness.run("fault partition r1s0 r0s0,spare0,arbiter").exits(0);
    status_when(harness.path(), "r1s0 to be retired", |status| {
        status["shards"][0]["retired"].as_array().is_some_and(|it| it.contains(&json!("r1s0")))
    });
    let moving = "move r1s0 --host 127.0.1.1";
    harness.run(moving).fails_with("its shard counts on its disk");

    harness.kill("r1s0");
    harness.run(moving).exits(0).says("KEEP the old disk of r1s0");
}

#[test]
fn the_removal_of_a_dead_replica_asks_for_the_file_to_be_copied_instead_of_waiting_for_it() {
    let mut harness = Harness::started(&Layout::small(Grid::new(3, 1)).set("min_copies", 3));
    harness.decide("open --account 1 --balance 1000").exits(0);
    let [hosts, operators] = ["cluster.toml", "operator.toml"].map(|name| harness.path().join(name));
    fs::copy(&hosts, &operators).unwrap();
    harness.kill("r2s0");

    harness.run("replica remove --cluster operator.toml --seconds 20").exits(0).says("Copy the cluster file");
    fs::rename(operators, hosts).unwrap();
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn giving_up_a_member_that_a_cold_start_waits_for_points_to_the_loss() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("crash_after", 700).set("hung_after", 10_000);
    let mut harness = Harness::started(&layout.set("skew_bound_micros", 100_000));
    harness.run("wait --seconds 90").exits(0);
    harness.kill("spare0");
    harness.kill_everything();
    ["arbiter", "r0s0", "spare0"].into_iter().for_each(|name| harness.start(name).unwrap());
    status_when(harness.path(), "the cold start to wait", |it| it.to_string().contains("waits for r1s0"));
    let advice = || harness.run("recover give-up r1s0").exits(1).stderr;
    eventually("the advice", || advice().contains("recover accept-loss").then_some(()));
}

#[test]
fn a_silent_spare_is_not_called_drained_while_no_replica_answers() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR });
    let mut harness = Harness::laid_out(&layout);
    harness.start("arbiter").unwrap();
    let refusal = || harness.run("drain spare0").exits(1).stderr;
    eventually("the refusal", || refusal().contains("nor a replica that would hear it").then_some(()));
}
