//! `init`, `status`, `fault`, `inspect` and `recover`.

use std::fs;

use config::Cluster;
use harness::Layout;
use harness::rig::Harness;
use serde_json::{Value, json};
use types::{Grid, NodeId, NodeSet, ShardId};

use crate::support::{
    CommandLine, PAIR, R0S0, R1S0, clockwork, eventually, states, status_when, voters_run_without_quorum,
};

fn has_note(status: &Value, words: &str) -> bool {
    status["notes"].to_string().contains(words)
}

#[test]
fn init_spreads_the_grid_over_its_hosts_and_never_overwrites_a_file() {
    let folder = tempfile::tempdir().unwrap();
    let init = "init --spares 192.0.2.5 --hosts 192.0.2.1,192.0.2.1,192.0.2.2,192.0.2.3 --no-archive --set disk_budget=20GiB";
    clockwork(folder.path(), init).exits(0).says("clockwork init --configuration").says("node --name r1s1");
    let cluster = Cluster::load(&folder.path().join("cluster.toml")).unwrap();
    let frames: Vec<_> = cluster.nodes.iter().map(|node| node.frames.to_string()).collect();
    assert_eq!(frames, ["192.0.2.1:7400", "192.0.2.1:7410", "192.0.2.2:7400", "192.0.2.3:7400"]);
    assert!(!cluster.voters[0].data_dir.exists() && !cluster.allow_faults);
    clockwork(folder.path(), "fault clear").fails_with("allow_faults");
    clockwork(folder.path(), init).fails_with("exists");
}

#[test]
fn init_sizes_the_grid_and_the_budgets_from_the_ledger_and_the_machines() {
    let folder = tempfile::tempdir().unwrap();
    let init = |more: &str| {
        let demand =
            "--accounts 20000000 --profile-bytes 750 --rate 700000 --cores 8 --memory 32GiB --disk 32GiB";
        clockwork(folder.path(), &format!("init --set min_copies=1 --set allow_faults=true {demand} {more}"))
    };
    init("").exits(0).says("2 replicas of 2 shards");
    init("--hosts 192.0.2.1,192.0.2.2 --arbiter 192.0.2.9").fails_with("give each replica set 2 hosts");
    init("--hosts 192.0.2.1,192.0.2.2,192.0.2.3,192.0.2.4 --arbiter 192.0.2.9 --set id_memory=3GiB").exits(0);
    let Cluster { settings, tuning, .. } = Cluster::load(&folder.path().join("cluster.toml")).unwrap();
    assert!((8_460_000_000..10_000_000_000).contains(&settings.account_memory));
    assert_eq!(settings.id_memory, 3 << 30);
    assert!(tuning.log_bytes > 2 << 30);
}

#[test]
fn init_leaves_the_feed_its_part_of_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let init = |more: &str| {
        let demand =
            "--accounts 10000000 --profile-bytes 750 --rate 100000 --cores 8 --memory 32GiB --disk 20GiB";
        clockwork(folder.path(), &format!("init --set min_copies=1 --set allow_faults=true {demand} {more}"))
    };
    let hosts = "--hosts 192.0.2.1,192.0.2.2 --arbiter 192.0.2.9";
    init("").exits(0).says("of one shard");
    init("--set feed_bytes=8GiB").exits(0).says("of 2 shards");
    init(&format!("{hosts} --set feed_bytes=8GiB")).fails_with("of disk");
    init(&format!("{hosts} --set feed_bytes=1GiB")).exits(0);
    assert!(
        fs::read_to_string(folder.path().join("cluster.toml")).unwrap().contains("disk_budget = \"15 GiB\"")
    );
}

#[test]
fn init_turns_the_feed_on_unless_told_not_to() {
    let demand = "--accounts 1000000 --rate 100000 --cores 8 --memory 32GiB --disk 20GiB";
    let feed_bytes = |more: &str| {
        let folder = tempfile::tempdir().unwrap();
        clockwork(
            folder.path(),
            &format!("init --hosts 192.0.2.1,192.0.2.2 --arbiter 192.0.2.9 --set min_copies=1 --set allow_faults=true {more}"),
        )
        .exits(0);
        Cluster::load(&folder.path().join("cluster.toml")).unwrap().tuning.feed_bytes
    };
    assert_eq!(feed_bytes(""), 1 << 30);
    assert!((7 << 30..8 << 30).contains(&feed_bytes(demand)), "half of what the disk has to spare");
    assert_eq!(["", demand].map(|more| feed_bytes(&format!("{more} --set feed_bytes=0"))), [0, 0]);
}

#[test]
fn init_chooses_other_timing_for_a_network_unless_told() {
    let timing = |hosts: &str, more: &str| {
        let folder = tempfile::tempdir().unwrap();
        clockwork(
            folder.path(),
            &format!(
                "init --set min_copies=1 --set allow_faults=true --hosts {hosts} --arbiter 192.0.2.9 {more}"
            ),
        )
        .exits(0);
        let Cluster { settings, tuning, send_window_budget_per_s, .. } =
            Cluster::load(&folder.path().join("cluster.toml")).unwrap();
        (settings.slot_micros, tuning.crash_after, tuning.skew_bound_micros, send_window_budget_per_s)
    };
    let [eight, sixteen] = [4, 8].map(|shards| vec!["192.0.2.1,192.0.2.2"; shards].join(","));
    assert_eq!(timing("localhost,127.0.0.2", ""), (1_000, 50, 500, 50_000));
    assert_eq!(timing("192.0.2.1,192.0.2.2", ""), (1_000, 70, 1_500, 35_000));
    assert_eq!(timing(&sixteen, ""), (2_000, 35, 1_500, 35_000));
    assert_eq!(timing(&sixteen, "--set slot_micros=500"), (500, 140, 1_500, 35_000));
    assert_eq!(timing(&eight, &format!("--routers {sixteen}")), (1_000, 70, 1_500, 65_000));
}

#[test]
fn init_warns_of_processes_that_would_fail_together() {
    let warnings = |hosts: &str, arbiter: &str| {
        let folder = tempfile::tempdir().unwrap();
        clockwork(
            folder.path(),
            &format!("init --set min_copies=1 --set allow_faults=true --hosts {hosts} --arbiter {arbiter}"),
        )
        .exits(0)
        .stderr
    };
    assert_eq!(warnings("192.0.2.1,192.0.2.1,192.0.2.2,192.0.2.2", "192.0.2.9"), "");
    assert!(warnings("localhost,127.0.0.1", "192.0.2.9").contains("r0s0 and r1s0 are replicas of one shard"));
    assert!(warnings("192.0.2.1,192.0.2.2", "192.0.2.2").contains("the arbiter shares a machine with r1s0"));
}

#[test]
fn init_wants_spares_or_a_choice_and_says_what_the_placement_survives() {
    let init = |more: &str| {
        let folder = tempfile::tempdir().unwrap();
        clockwork(
            folder.path(),
            &format!(
                "init --no-archive --hosts 192.0.2.1,192.0.2.2 --arbiter 192.0.2.7,192.0.2.8,192.0.2.9 {more}"
            ),
        )
    };
    init("").fails_with("this cluster has no spare");
    init("--set min_copies=1 --set allow_faults=true")
        .exits(0)
        .says("may be on one disk only")
        .says("go on without any one machine");
    init("--set min_copies=2 --accept-weaker stops-without-spares")
        .exits(0)
        .says("synced on 2 machines")
        .says("one machine can stop payments");

    let apart = init("--spares 192.0.2.3").exits(0).says("clockwork spare --name spare0");
    let apart = apart.says("synced on 2 machines").says("any one machine. They go on without any one zone");
    assert_eq!(apart.stderr, "");
    init("--spares 192.0.2.3 --zone east=192.0.2.1,192.0.2.3").exits(0).says("if zone east is lost");
    init("--spares 192.0.2.3 --zone east=192.0.2.4").fails_with("where nothing runs");
    assert!(
        init("--spares 192.0.2.2 --accept-weaker stops-without-spares")
            .exits(0)
            .stderr
            .contains("shard 0 is on too few machines")
    );
}

#[test]
fn init_creates_the_configuration_itself_when_the_arbiter_is_on_this_machine() {
    let folder = tempfile::tempdir().unwrap();
    clockwork(
        folder.path(),
        "init --set min_copies=1 --set allow_faults=true --hosts localhost,localhost --arbiter localhost",
    )
    .exits(0);
    assert!(fs::read_dir(folder.path().join("arbiter")).unwrap().next().is_some());
}

#[test]
fn a_new_cluster_waits_for_its_configuration() {
    let mut harness = Harness::laid_out(&Layout::small(PAIR));
    harness.wipe("arbiter").unwrap();
    harness.start_all().unwrap();
    let waits =
        |status: &Value| states(status) == ["joining", "joining"] && has_note(status, "init --configuration");
    status_when(harness.path(), "the nodes to wait", waits);
    eventually("the configuration", || harness.run("init --configuration").code.filter(|&code| code == 0));
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
}

#[test]
fn faults_add_up_until_they_are_cleared() {
    let mut harness = Harness::serving();
    harness.run("fault clock r1 --skew-micros -300").exits(0);
    harness.run("fault partition r0s0,arbiter r1s0").exits(0);
    harness.run("fault network all --loss-percent 1").exits(0);
    harness.run("fault network all --loss-percent 101").fails_with("from 0 to 100");
    let status = status_when(harness.path(), "r0s0 to go on alone", |status| {
        states(status)[0] == "serving" && !["serving", "down"].contains(&states(status)[1])
    });
    let Value::Object(faults) = &status["nodes"][1]["report"]["faults"] else { panic!("{status}") };
    assert_eq!(faults["clock"]["skew_micros"], -300);
    let network =
        ["cut_to", "cut_from", "cut_arbiter", "loss_percent"].map(|key| faults["network"][key].clone());
    assert_eq!(network, [json!([0]), json!([0]), json!(true), json!(1.0)]);

    harness.run("fault clear").exits(0);
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.run("status").exits(0).says("r1s0      serving");
}

#[test]
fn inspect_lists_the_same_commands_at_the_same_positions_for_both_replicas() {
    let mut harness = Harness::serving();
    let paid = harness.decide("authorize --account 1 --amount 42").exits(0).json();
    let (slot, place, id) = (&paid["slot"], &paid["place"], paid["id"].as_str().unwrap());
    harness.balance();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.kill_everything();

    for name in ["r0s0", "r1s0"] {
        harness
            .run(&format!("inspect {name} --verify"))
            .exits(0)
            .says("all intact")
            .says("with [r0s0, r1s0]");
        let listed = harness.run(&format!("inspect {name} --commands --from {slot} --to {slot}")).exits(0);
        let listed = listed.says(&format!("\n{slot} {place} ")).says(&format!(" authorize 1 {id} 42\n"));
        assert!(!listed.stdout.contains(" open ") && !listed.stdout.contains(" read "), "{listed:?}");
    }
    fs::write(harness.local().data_dir(R0S0).join("log"), "corruption").unwrap();
    harness.run("inspect r0s0").exits(1).says("DAMAGED");
}

#[test]
fn inspect_names_the_kind_of_a_command_that_records_its_author() {
    let mut harness = Harness::serving();
    let credited = harness.decide("credit --account 1 --amount 42").exits(0).json();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.kill_everything();
    let id = credited["id"].as_str().unwrap();
    harness.run("inspect r0s0 --commands").exits(0).says(&format!(" credit 1 {id} 42 "));
}

#[test]
fn going_on_without_a_lost_replica_takes_a_stuck_shard_and_explicit_consent() {
    let mut harness = Harness::serving();
    let consent = "recover accept-loss --shard 0 --lose-acknowledged-answers";
    harness.run(consent).fails_with("is not waiting");

    // r1s0 goes on alone, answers once more, and is then lost.
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.kill(R1S0);
    harness.start(R0S0).unwrap();
    status_when(harness.path(), "the cold start to wait", |status| has_note(status, "waits for r1s0"));

    harness.run("recover accept-loss --shard 0").says("MAY LOSE").fails_with("nothing was changed");
    harness.run(consent).exits(0);
    harness.wait_until_in_service(NodeSet::only(R0S0)).unwrap();
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_loss_is_accepted_for_the_shards_that_are_named_and_for_no_other() {
    let grid = Grid::new(2, 4);
    let mut harness = Harness::started(&Layout::small(grid));
    harness.run("recover accept-loss").fails_with("no shard that answers is waiting");
    harness.run("recover accept-loss --shard 0,4").fails_with("there is no shard 4");

    // Only shard 0 gets both its replicas back.
    harness.kill_everything();
    harness.start("arbiter").unwrap();
    let survivors: NodeSet = (0..5).map(NodeId).collect();
    survivors.iter().for_each(|node| harness.start(node).unwrap());
    harness.wait_until_in_service(grid.home_nodes(ShardId(0))).unwrap();
    let waits = |status: &Value, shard: u16| has_note(status, &format!("waits for r1s{shard}"));
    status_when(harness.path(), "three shards to wait", |status| (1..4).all(|shard| waits(status, shard)));
    harness.run("recover accept-loss").says("shard 3 waits for r1s3").fails_with("add --shard 1,2,3 --lose");

    let both = harness.run("recover accept-loss --shard 0,1 --lose-acknowledged-answers");
    both.says("Shard 1 waits no longer").fails_with("shard 0 is not waiting");
    harness.run("recover accept-loss").fails_with("add --shard 2,3 --lose");
    harness.run("recover accept-loss --lose-acknowledged-answers").exits(2);
    harness.run("recover accept-loss --shard 2,3 --lose-acknowledged-answers").exits(0);
    harness.wait_until_in_service(survivors).unwrap();
}

#[test]
fn a_replica_that_runs_is_not_given_up_because_another_cannot_hear_it() {
    let mut harness = Harness::serving();
    harness.run("fault partition r0s0,arbiter r1s0").exits(0);
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.restart(R1S0).unwrap();
    status_when(harness.path(), "r1s0 to wait", |status| has_note(status, "waits for r0s0"));

    harness.run("recover accept-loss --shard 0 --lose-acknowledged-answers").fails_with("r0s0 is not lost");
    harness.run("fault clear").exits(0);
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    assert_eq!(harness.balance(), 999);
}

#[test]
fn a_shard_with_no_disk_left_is_never_started_empty() {
    let mut harness = Harness::serving();
    harness.kill_everything();
    harness.wipe(R0S0).unwrap();
    harness.wipe(R1S0).unwrap();
    harness.start_all().unwrap();
    status_when(harness.path(), "the cold start to wait", |status| {
        has_note(status, "every replica of shard 0")
    });
    harness
        .run("recover accept-loss --shard 0 --lose-acknowledged-answers")
        .fails_with("nothing to go on from");
}

#[test]
fn a_lost_configuration_is_rebuilt_only_with_the_word_of_every_node() {
    let mut harness = Harness::serving();
    harness.run("recover rebuild-configuration").exits(0).says("nothing to rebuild");
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.wipe("arbiter").unwrap();
    harness.kill_everything();

    // The one node that is up has the older configuration.
    harness.start("arbiter").unwrap();
    harness.start(R0S0).unwrap();
    status_when(harness.path(), "r0s0", |status| {
        status["arbiter_state"] == "no configuration" && status["nodes"][0]["progress"]["stage"] == "waiting"
    });
    harness.run("init --configuration").fails_with("this cluster is not new");
    harness.run("recover rebuild-configuration").fails_with("--risk-lost-answers-without r1s0");

    assert_eq!(harness.configuration(), None);

    harness.start(R1S0).unwrap();
    harness.rebuild_configuration().unwrap();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    assert_eq!(harness.balance(), 999);
}

#[test]
fn status_does_not_call_empty_voters_unreachable() {
    let mut harness = Harness::serving();
    harness.kill_everything();
    harness.wipe("arbiter").unwrap();
    harness.start(R0S0).unwrap();
    let has_note = |harness: &Harness, note: &str| {
        eventually(note, || harness.run("status").stdout.contains(note).then_some(()));
    };
    has_note(&harness, "r0s0: it cannot reach the arbiter");

    harness.start("arbiter").unwrap();
    has_note(&harness, "r0s0: it waits for the arbiter to serve again");
}

#[test]
fn each_shards_configuration_is_rebuilt_alone_and_one_that_the_arbiter_has_is_left() {
    let grid = Grid::new(2, 2);
    let mut harness = Harness::started(&Layout::small(grid));
    harness.wipe("arbiter").unwrap();
    harness.kill(NodeId(2));
    harness.start("arbiter").unwrap();
    status_when(harness.path(), "the voters", voters_run_without_quorum);
    harness.run("recover rebuild-configuration").fails_with("--risk-lost-answers-without r1s0");
    eventually("shard 1's configuration", || harness.configuration_of(types::ShardId(1)));
    assert_eq!(harness.configuration(), None);

    // Shard 1 can fail over again, which takes it to an epoch that must not be replaced.
    harness.kill(NodeId(3));
    status_when(harness.path(), "r0s1 to go on alone", |status| {
        status["nodes"][1]["report"]["status"]["reason"] == "no frames from r1s1 (seen by r0s1)"
    });
    let rest = harness.run("recover rebuild-configuration --risk-lost-answers-without r1s0");
    let rest = rest.exits(0).says("again, for shard 0");
    assert!(!rest.stdout.contains("shard 1"), "{rest:?}");
    harness.start(NodeId(2)).unwrap();
    harness.start(NodeId(3)).unwrap();
    harness.wait_until_in_service(grid.nodes()).unwrap();
}

#[test]
fn status_fails_exactly_while_some_shard_does_not_serve() {
    for (min_copies, exit_with_one_down) in [(1, 0), (2, 1)] {
        let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)).set("min_copies", min_copies));
        let exits = |harness: &Harness, code: i32| {
            eventually("the exit code", || {
                let run = harness.run("status --json");
                (run.json()["serving"] == (code == 0)).then(|| run.exits(code).json())
            })
        };
        exits(&harness, 0);
        if min_copies == 1 {
            harness.kill_and_fail_over(&["r0s1"]).unwrap();
        } else {
            harness.kill("r0s1");
        }
        assert_eq!(states(&exits(&harness, exit_with_one_down))[1], "down");
        harness.kill(NodeId(3));
        harness.run("status").exits(1).says("shard 1 does not serve");
    }
}

#[test]
fn status_gives_each_shard_its_own_epoch_and_lists_the_routers() {
    let grid = Grid { replicas: 2, shards: 2, routers: 2, spares: 0 };
    let mut harness =
        Harness::started(&Layout::small(grid).set("crash_after", 700).set("hung_after", 10_000));
    harness.run("wait").exits(0).says("and every router");
    let before = harness.run("status --json").exits(0).json();
    let column = |status: &Value, list: &str, key: &str| {
        Value::from_iter(status[list].as_array().unwrap().iter().map(|row| row[key].clone()))
    };
    assert_eq!(column(&before, "nodes", "shard"), json!([0, 1, 0, 1]));
    assert_eq!(column(&before, "shards", "members"), json!([["r0s0", "r1s0"], ["r0s1", "r1s1"]]));
    assert_eq!(column(&before, "routers", "name"), json!(["router0", "router1"]));
    assert_eq!(before["routers"][1]["pid"], harness.local().pid(NodeId::router(1)).unwrap());
    assert_eq!(before["spares"], json!([]));

    harness.kill("r0s1");
    let after =
        status_when(harness.path(), "the failover", |it| it["shards"][1]["members"] == json!(["r1s1"]));
    assert!(after["epoch"].as_u64() > before["epoch"].as_u64());
    assert_eq!(after["shards"][0], before["shards"][0]);

    harness.run("fault disk router0 full").fails_with("a router has no disk");
    harness.run("fault partition router0 r0s0,r1s0").exits(0);
    status_when(harness.path(), "the cut", |it| has_note(it, "router0: it reaches no serving replica of s0"));
    harness.run("drain router1").fails_with("no router would reach every shard");
    harness.run("fault clear routers,s0").exits(0);
    harness.kill_together(["router0", "router1"]);
    harness.run("status").exits(1).says("no router serves");
}
