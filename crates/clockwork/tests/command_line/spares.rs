//! The operator's commands in a cluster where a spare has replaced a node.

use std::fs;
use std::path::PathBuf;

use config::{Address, Draft};
use harness::Layout;
use harness::rig::Harness;
use serde_json::{Value, json};
use types::{Grid, NodeId};

use crate::support::{Background, CommandLine, PAIR, eventually, status_when, voters_run_without_quorum};

/// Two replicas and a spare, with one account. A replica that is silent for this long is replaced.
fn cluster(replace_after_millis: u32) -> Harness {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).with_feed();
    let mut harness = Harness::started(&layout.set("replace_after_millis", replace_after_millis));
    harness.wait_until_all_serve().unwrap();
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness
}

fn names(list: &Value) -> Vec<&str> {
    list.as_array().unwrap().iter().map(|process| process["name"].as_str().unwrap()).collect()
}

/// Destroys `lost`, waits until `by` has its place, and starts it again as a spare.
fn replace(harness: &mut Harness, lost: &str, by: &str) {
    harness.wipe(lost).unwrap();
    harness.wait_until_serving(by).unwrap();
    harness.start(lost).unwrap();
    harness.wait_until_all_serve().unwrap();
}

#[test]
fn a_new_cluster_begins_without_its_spare() {
    let mut harness = Harness::laid_out(&Layout::small(Grid { spares: 1, ..PAIR }).with_feed());
    harness.start("arbiter").unwrap();
    ["r0s0", "r1s0"].into_iter().for_each(|node| harness.start(node).unwrap());
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.start("spare0").unwrap();
    harness.wait_until_standing_by("spare0").unwrap();
}

#[test]
fn status_tells_who_has_a_copy_and_drain_counts_on_the_spare() {
    let harness = cluster(600_000);
    let shard = |status: &Value| status["shards"][0].clone();
    status_when(harness.path(), "a standby", |status| shard(status)["standbys"] == json!(["spare0"]));
    harness.run("drain r1s0,spare0").fails_with("would have 1 replicas or witnesses and needs 2");
    eventually("the drain", || harness.run("drain r1s0").code.filter(|&code| code == 0));

    let status = status_when(harness.path(), "a witness", |status| status["spares"][0]["state"] == "witness");
    assert_eq!(shard(&status)["members"], json!(["r0s0", "spare0"]));
    assert_eq!(shard(&status)["retired"], json!(["r1s0"]));
    harness.run("status").says("spare0 stands in as a witness").says("no spare is left");
    harness.run("drain spare0").fails_with("needs 2");
    harness.decide("authorize --account 1 --amount 1").exits(0);
}

#[test]
fn every_tool_finds_a_shard_that_has_left_all_its_own_nodes() {
    let layout = Layout::small(Grid { spares: 2, ..PAIR }).with_feed().set("replace_after_millis", 1_000);
    let mut harness = Harness::started(&layout);
    harness.decide("open --account 1 --balance 1000").exits(0);
    for (lost, replicas) in [("r1s0", 1), ("r0s0", 2)] {
        harness.wipe(lost).unwrap();
        let spares = harness.cluster().grid.spare_ids();
        harness
            .wait_for_lineup(0, "a spare is a replica", |_, it| (it.replicas() & spares).len() == replicas)
            .unwrap();
        harness.decide("authorize --account 1 --amount 1").exits(0);
    }
    harness.start_all().unwrap();
    harness.run("wait").exits(0);

    let status = harness.run("status --json").exits(0).json();
    assert_eq!([names(&status["nodes"]), names(&status["spares"])], [["spare0", "spare1"], ["r0s0", "r1s0"]]);
    assert_eq!(harness.run("feed --from start --until-now").exits(0).stdout.lines().count(), 3);
    assert_eq!(names(&harness.run("feed --reach --json").exits(0).json()["nodes"]), ["spare0", "spare1"]);
    harness.run("backup --to copy").exits(0);
    harness.run("backup --verify copy").exits(0);
    harness.run("restart").exits(0);
    assert_eq!(harness.balance(), 998);
}

#[test]
fn a_lost_configuration_is_rebuilt_with_its_replacements() {
    let mut harness = cluster(1_000);
    replace(&mut harness, "r1s0", "spare0");
    harness.wipe("arbiter").unwrap();
    harness.start("arbiter").unwrap();
    harness.rebuild_configuration().unwrap();
    assert_eq!(eventually("the configuration", || harness.configuration()).replacements.len(), 1);

    harness.wait_until_all_serve().unwrap();
    harness.wipe("r0s0").unwrap();
    assert_eq!(harness.decide("authorize --account 1 --amount 1").exits(0).json()["balance"], 999);
}

#[test]
fn a_node_that_has_become_a_spare_still_shows_that_the_cluster_is_not_new() {
    let mut harness = cluster(1_000);
    replace(&mut harness, "r1s0", "spare0");
    status_when(harness.path(), "a standby", |status| status["shards"][0]["standbys"] == json!(["r1s0"]));
    harness.kill_together(["r0s0", "spare0"]);
    harness.wipe("arbiter").unwrap();
    harness.start("arbiter").unwrap();
    status_when(harness.path(), "the voters", voters_run_without_quorum);
    harness.run("init --configuration").fails_with("this cluster is not new");
}

#[test]
fn a_configuration_is_not_rebuilt_behind_the_back_of_a_witness_that_is_down() {
    let mut harness = cluster(600_000);
    harness.kill("r1s0");
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.wipe("arbiter").unwrap();
    harness.kill_everything();
    harness.start("arbiter").unwrap();
    harness.start("r1s0").unwrap();
    status_when(harness.path(), "r1s0", |status| {
        status["arbiter_state"] == "no configuration" && status["nodes"][1]["progress"]["stage"] == "waiting"
    });

    // Only the spare can tell that r1s0 has missed an epoch, and it has every answer of that epoch.
    let rebuild = "recover rebuild-configuration --risk-lost-answers-without r0s0";
    harness.run(rebuild).fails_with("--risk-lost-answers-without spare0");
    harness.start("spare0").unwrap();
    let rebuilt = || Some(harness.run(rebuild)).filter(|ran| ran.code == Some(0));
    eventually("the configuration", rebuilt).says("spare0 has seen epoch");
    let accept = || {
        harness
            .run("recover accept-loss --shard 0 --lose-acknowledged-answers")
            .code
            .filter(|&code| code == 0)
    };
    eventually("the consent", accept);
    assert_eq!(harness.balance(), 999);
}

#[test]
fn the_option_that_a_refused_rebuild_names_is_enough_after_a_replacement() {
    let mut harness = cluster(1_000);
    replace(&mut harness, "r1s0", "spare0");
    harness.kill_everything();
    harness.wipe("spare0").unwrap();
    harness.wipe("arbiter").unwrap();
    harness.start("arbiter").unwrap();
    harness.start("r0s0").unwrap();
    harness.start("r1s0").unwrap();

    let rebuild = "recover rebuild-configuration";
    let refused = || Some(harness.run(rebuild)).filter(|ran| ran.stdout.contains("r0s0 has seen epoch"));
    let refused = eventually("the word of r0s0", refused).exits(1);
    let (_, option) = refused.stderr.trim().rsplit_once(" add ").unwrap();
    harness.run(&format!("{rebuild} {option}")).exits(0);
}

#[test]
fn a_witness_can_be_drained_if_another_spare_stands_by() {
    let layout = Layout::small(Grid { spares: 2, ..PAIR }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout);
    harness.wait_until_all_serve().unwrap();
    harness.kill("r1s0");
    let shard = |status: &Value| status["shards"][0].clone();
    let status = status_when(harness.path(), "a witness and a standby", |status| {
        shard(status)["retired"] == json!(["r1s0"])
            && shard(status)["standbys"].as_array().unwrap().len() == 1
    });
    // Until the standby rests again, the witness hears it too.
    std::thread::sleep(std::time::Duration::from_secs(1));
    harness.run(&format!("drain {}", shard(&status)["members"][1].as_str().unwrap())).exits(0);
    harness.decide("open --account 1 --balance 1000").exits(0);
}

#[test]
fn after_more_than_f_machines_are_destroyed_the_loss_can_be_accepted() {
    let mut harness = cluster(600_000);
    harness.wait_until_replicas_agree().unwrap();
    harness.kill("r1s0");
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.kill_together(["r0s0", "spare0"]);
    for name in ["r0s0", "spare0"] {
        harness.wipe(name).unwrap();
    }
    for name in ["r1s0", "spare0"] {
        harness.start(name).unwrap();
    }
    let accept = || {
        harness
            .run("recover accept-loss --shard 0 --lose-acknowledged-answers")
            .code
            .filter(|&code| code == 0)
    };
    eventually("the consent", accept);
    assert_eq!(harness.balance(), 1_000);
}

#[test]
fn a_spare_that_has_become_a_replica_is_no_standby_and_another_can_be_added_or_moved() {
    let mut harness = cluster(1_000);
    harness.wipe("r1s0").unwrap();
    harness.wait_until_serving("spare0").unwrap();
    let standbys = |status: &Value| status["shards"][0]["standbys"].clone();
    assert_eq!(standbys(&harness.run("status --json").json()), json!([]));

    // The lost node's ports are free, and so are the same ones at every other loopback address.
    let (file, port) = (harness.local().file(), harness.cluster().nodes[1].frames.port());
    let addresses = [0, 1, 2, 3, 4].map(|step| Address::new("127.0.0.2", port + step).unwrap());
    Draft::read(&file).unwrap().with_node("spare1", &addresses).write(&file).unwrap();
    harness.run("certificate issue spare1 --role spare").exits(0);
    let _added = Background::start(harness.path(), "spare --name spare1");
    status_when(harness.path(), "the new spare", |status| standbys(status) == json!(["spare1"]));

    harness.run(&format!("move r1s0 --host 127.0.0.3 --port {port}")).exits(0);
    let _moved = Background::start(harness.path(), "node --name r1s0");
    harness.run("wait").exits(0);
    harness.wipe("r0s0").unwrap();
    assert_eq!(harness.decide("authorize --account 1 --amount 1").exits(0).json()["balance"], 999);
}

/// Puts a file where the spare will want one of its members' folders.
fn block_folder(harness: &Harness, name: &str) -> PathBuf {
    let members = harness.local().data_dir(NodeId::spare(0)).join("members");
    fs::create_dir_all(&members).unwrap();
    fs::write(members.join(name), "").unwrap();
    members.join(name)
}

#[test]
fn a_fault_in_one_shards_folder_leaves_the_spare_to_the_others() {
    let layout = Layout::small(Grid { spares: 1, ..Grid::new(2, 2) }).set("replace_after_millis", 600_000);
    let mut harness = Harness::laid_out(&layout);
    let blocked = block_folder(&harness, "s0-witness");
    harness.start_all().unwrap();
    harness.expect_log("spare0", "the witness of shard 0 has stopped").unwrap();
    harness.wait_until_serving("r1s1").unwrap();
    harness.kill("r1s1");
    let is_witness =
        |shard: usize| move |status: &Value| status["shards"][shard]["witnesses"] == json!(["spare0"]);
    status_when(harness.path(), "a witness of shard 1", is_witness(1));

    fs::remove_file(blocked).unwrap();
    harness.wait_until_serving("r1s0").unwrap();
    harness.kill("r1s0");
    status_when(harness.path(), "a witness of shard 0", is_witness(0));
}

#[test]
fn a_recruit_that_fails_leaves_its_witness_serving() {
    let mut harness = cluster(2_000);
    let blocked = block_folder(&harness, "s0-replica");
    harness.wipe("r1s0").unwrap();
    harness.expect_log("spare0", "the replica of shard 0 has stopped").unwrap();
    harness.decide("authorize --account 1 --amount 1").exits(0);

    fs::remove_file(blocked).unwrap();
    harness.wait_until_serving("spare0").unwrap();
}

#[test]
fn a_recruit_with_a_full_disk_withdraws_and_its_spare_stays_a_witness() {
    let layout = Layout::small(Grid { spares: 1, ..Grid::new(2, 2) }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout);
    eventually("the spare", || harness.run("wait").code.filter(|&code| code == 0));
    // The recruit is held until it knows that it is one. Only a replica's lines name no shard.
    harness.run("fault disk spare0 hang-sync").exits(0);
    let _asking = Background::start(harness.path(), "drain r1s0 --hand-over");
    harness.expect_log("spare0", "event=\"adopted\" epoch=").unwrap();
    harness.run("fault disk spare0 full").exits(0);
    harness.expect_log("spare0", "only a witness until it is restarted").unwrap();
    harness.run("fault clear spare0").exits(0);

    harness.kill("r1s1");
    status_when(harness.path(), "a witness", |status| status["shards"][1]["witnesses"] == json!(["spare0"]));
}
