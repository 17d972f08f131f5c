//! `clockwork shard split` and `clockwork spares add`, and the other commands on a cluster that has been split.

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use serde_json::{Value, json};
use types::Grid;

use crate::support::{Background, CommandLine, PAIR, clockwork, decide, eventually, status_when};

/// A cluster that a busy machine does not make change its epoch.
pub fn calm(grid: Grid) -> Layout {
    Layout::small(grid).set("crash_after", 700).set("hung_after", 10_000).set("skew_bound_micros", 100_000)
}

/// The names of the replicas of `shard`, and their states.
fn replicas(status: &Value, shard: u16) -> Value {
    let nodes = status["nodes"].as_array().unwrap().iter().filter(|it| it["shard"] == shard);
    nodes.map(|it| (it["name"].as_str().unwrap(), it["state"].clone())).collect()
}

#[test]
fn a_refused_split_changes_nothing_and_says_how_to_add_the_spares_with_which_it_succeeds() {
    let mut harness = Harness::started(&calm(Grid { spares: 1, ..PAIR }));
    let load = harness.checked_load(8);
    let before = harness.configuration();
    harness.run("shard split --shard 1").fails_with("there is no shard 1");
    harness.run("shard split --shard 60000").fails_with("there is no shard 60000");
    harness.run("shard split --shard 0").fails_with("Add 2 with `clockwork spares add");
    let add = |harness: &mut Harness, host| {
        harness.run(&format!("spares add --hosts {host} --port {}", harness.first_port())).exits(0);
        harness.reread_cluster_file().unwrap();
    };
    add(&mut harness, "127.0.1.1");
    harness.start("spare1").unwrap();
    harness.run("shard split --all").fails_with("to stand in as a witness");
    add(&mut harness, "127.0.1.2");
    harness.run("shard split --all --seconds 1").fails_with("nothing was changed");
    assert_eq!((harness.configuration(), harness.configuration_of(types::ShardId(1))), (before, None));

    harness.start("spare2").unwrap();
    let report = harness.run("shard split --shard 0 --json").exits(0).json();
    assert_eq!(
        (&report["shards"], &report["splits"][0]["replicas"]),
        (&json!(2), &json!(["spare0", "spare1"]))
    );
    load.passes();
}

#[test]
fn a_split_is_refused_until_every_router_has_the_spares_in_its_cluster_file() {
    let mut harness = Harness::started(&calm(Grid { spares: 2, routers: 1, ..PAIR }));
    let copy_file = |harness: &Harness| {
        let [file, partial, own] = ["cluster.toml", "partial", "own.toml"].map(|it| harness.path().join(it));
        std::fs::copy(file, &partial).and_then(|_| std::fs::rename(&partial, own)).unwrap();
    };
    copy_file(&harness);
    harness.kill("router0");
    let _router = Background::start(harness.path(), "router --name router0 --cluster own.toml");
    harness.run(&format!("spares add --hosts 127.0.1.1 --port {}", harness.first_port())).exits(0);
    harness.reread_cluster_file().unwrap();
    harness.start("spare2").unwrap();
    harness.run("wait --seconds 90").exits(0);
    harness.run("shard split --all --seconds 5").fails_with("lacks some of the spares").fails_with("router0");
    assert_eq!(harness.configuration_of(types::ShardId(1)), None);
    copy_file(&harness);
    harness.run("shard split --all").exits(0);
}

#[test]
fn the_command_ends_if_its_recruits_only_follow_the_parents_log() {
    let harness = Harness::started(&calm(Grid { spares: 3, ..PAIR }));
    let load = harness.checked_load(1);
    harness.run("fault partition spare0 spare1").exits(0);
    harness.run("shard split --all --seconds 8").fails_with("no progress");
    load.passes();
}

#[test]
fn the_other_commands_go_by_todays_shards_with_and_without_the_voters() {
    let mut harness = Harness::started(&calm(Grid { spares: 3, ..PAIR }).with_feed());
    let load = harness.checked_load(8);
    harness.run("shard split --all").exits(0).says("to shard 1, on spare0,spare1");
    harness.run("wait --seconds 90").exits(0).says("All 4 nodes");
    let status = harness.run("status --json").exits(0).json();
    assert_eq!(replicas(&status, 1), json!({ "spare0": "serving", "spare1": "serving" }));
    assert_eq!((&status["shards"][1]["parent"], &status["notes"]), (&json!(0), &json!([])));
    harness.run("status").says("2 of 2 shards").says("spare0 (s1)").says("Fullest");
    harness.run("drain s1").fails_with("shard 1 would have 0 replicas");
    harness.run("restart s1 --seconds 90").exits(0).says("spare1 serves again");
    load.passes();

    harness.run("raise-memory --id-memory 200MiB --seconds 90").exits(0);
    assert_eq!(harness.status("spare0").unwrap().ledger.unwrap().budgets.id_memory, 200 << 20);
    assert_eq!(harness.run("upgrade --check --json").exits(0).json()["shards"][1]["shard"], 1);
    harness.run("recover accept-loss --shard 1").fails_with("shard 1 is not waiting");

    harness.kill_together(["arbiter", "spare0", "spare1", "spare2"]);
    let status = harness.run("status --json").exits(1).json();
    assert_eq!(replicas(&status, 1), json!({ "spare0": "down", "spare1": "down" }));
    assert_eq!(status["serving"], false);
}

#[test]
fn a_loss_is_never_accepted_back_past_a_split() {
    let mut harness = Harness::started(&calm(Grid { spares: 3, ..PAIR }));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.save_disk("r0s0").unwrap();
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.run("shard split --all").exits(0);
    harness.kill_together(["r0s0", "r1s0"]);
    harness.roll_back("r0s0").unwrap();
    harness.start("r0s0").unwrap();
    status_when(harness.path(), "the cold start to wait", |it| it.to_string().contains("no epoch can begin"));
    harness.run("recover accept-loss --shard 0 --lose-acknowledged-answers").fails_with("before its split");

    harness.wipe("arbiter").unwrap();
    ["spare0", "spare1", "spare2"].into_iter().for_each(|spare| {
        harness.kill(spare);
        std::fs::remove_dir_all(harness.path().join(spare).join("members/s0-witness")).unwrap();
    });
    harness.roll_back("r0s0").unwrap();
    ["arbiter", "r0s0", "spare0", "spare1", "spare2"].into_iter().for_each(|it| harness.start(it).unwrap());
    harness.status("spare0").unwrap();
    let rebuild = "recover rebuild-configuration --risk-lost-answers-without r1s0,spares";
    eventually("a verdict", || {
        let ran = harness.run(rebuild);
        (ran.stdout.contains("again, for shard 0") || ran.stderr.contains("before it gave half"))
            .then_some(())
    });
    assert!(
        harness.configuration().is_none_or(|it| it.splits.len() == 1),
        "shard 0 has its child's accounts again"
    );
}

#[test]
fn a_child_gains_and_loses_a_replica_with_the_others() {
    let harness = Harness::started(&calm(Grid { spares: 5, ..PAIR }).with_voters(5));
    harness.run("shard split --all").exits(0);
    harness.run(&format!("replica add --hosts 127.0.1.1 --port {}", harness.first_port())).exits(0);
    let _added = Background::start(harness.path(), "node --name r2s0");
    let members = |harness: &Harness| {
        harness.run("wait --seconds 90").exits(0);
        harness.configuration_of(types::ShardId(1)).unwrap().members.len()
    };
    assert_eq!(members(&harness), 3);
    harness.run("replica remove --seconds 90").exits(0);
    assert_eq!(members(&harness), 2);
}

#[test]
fn a_child_fails_over_with_two_of_the_five_voters_that_it_began_with() {
    let mut harness = Harness::started(&calm(Grid { spares: 3, ..PAIR }).with_voters(5));
    harness.run("shard split --all").exits(0);
    ["arbiter4", "arbiter3"]
        .into_iter()
        .for_each(|it| drop(harness.run(&format!("voter remove {it}")).exits(0)));
    harness.kill_together(["arbiter4", "arbiter3", "arbiter2", "spare0"]);
    harness.wait_until_left_out("spare0").unwrap();
}

#[test]
fn dev_starts_added_spares_and_resumes_a_split_cluster() {
    const DEV: &str = "dev --dir . --shards 1 --spares 2";
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut dev = Background::start(folder, DEV);
    dev.wait_for("Every node is serving");
    (1..=12).for_each(|it| drop(decide(folder, &format!("open --account {it} --balance {it}")).exits(0)));
    let port = config::Cluster::load(&folder.join("cluster.toml")).unwrap().nodes[0].frames.port();
    clockwork(folder, &format!("spares add --hosts 127.0.1.1 --port {port}")).exits(0);
    clockwork(folder, "shard split --shard 0").exits(0);
    assert!(dev.end_with(Signal::TERM).success());

    let mut dev = Background::start(folder, DEV);
    dev.wait_for("Every node is serving");
    assert_eq!(status_when(folder, "service", |it| it["serving"] == true)["shards"][1]["serving"], true);
    (1..=12)
        .for_each(|it| assert_eq!(decide(folder, &format!("balance --account {it}")).json()["balance"], it));
}
