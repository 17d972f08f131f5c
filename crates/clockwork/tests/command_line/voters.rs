//! Seeing, restarting, adding, replacing and removing the voters of a running cluster.

use std::time::Duration;

use arbiter::log::{self, Contents};
use config::{Cluster, Draft, Override};
use harness::Layout;
use harness::rig::Harness;
use protocol::Holdup;
use serde_json::{Value, json};
use tls::Role;
use types::Grid;

use crate::support::{Background, CommandLine, PAIR, R1S0, eventually, status_when};

fn column(status: &Value, key: &str) -> Value {
    status["voters"].as_array().unwrap().iter().map(|voter| voter[key].clone()).collect()
}

/// A cluster that a busy machine does not make change its epoch.
fn calm(voters: u8) -> Harness {
    let layout = Layout::small(PAIR).with_voters(voters).set("crash_after", 700).set("hung_after", 10_000);
    let harness = Harness::started(&layout.set("skew_bound_micros", 100_000));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.run("wait --seconds 90").exits(0);
    harness
}

#[test]
fn status_lists_the_voters_and_fails_once_their_quorum_is_gone_although_the_shard_serves() {
    let mut harness = calm(3);
    let status = status_when(harness.path(), "a quorum", |status| status["quorum"] == true);
    assert_eq!(column(&status, "name"), json!(["arbiter0", "arbiter1", "arbiter2"]));
    assert_eq!(status["voters"][1]["pid"], harness.local().pid(harness::Process::Voter(1)).unwrap());
    assert_eq!(status["voters"][1]["data_dir"], harness.path().join("arbiter1").to_str().unwrap());

    harness.kill("arbiter0");
    let status = status_when(harness.path(), "a quorum of two", |status| status["quorum"] == true);
    assert_eq!(column(&status, "state"), json!(["down", "serving", "serving"]));
    harness.run("wait --seconds 1").fails_with("arbiter0 is down");

    harness.kill("arbiter2");
    harness.run("status").exits(1).says("no shard can fail over");
    let status = status_when(harness.path(), "service", |status| status["serving"] == true);
    assert_eq!(status["arbiter_state"], "no quorum");
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn restart_takes_one_voter_at_a_time_and_none_while_another_is_down() {
    let mut harness = calm(3);
    let before = status_when(harness.path(), "a quorum", |status| status["quorum"] == true);
    let starts = |harness: &Harness| {
        ["arbiter0", "arbiter1", "arbiter2"].map(|it| harness.count_in_log(it, "listens on"))
    };
    harness.run("restart voters").exits(0).says("arbiter2 serves again");
    eventually("the logs", || (starts(&harness) == [2; 3]).then_some(()));
    let after = status_when(harness.path(), "a quorum", |status| status["quorum"] == true);
    assert_eq!((column(&after, "pid"), &after["epoch"]), (column(&before, "pid"), &before["epoch"]));

    harness.kill("arbiter2");
    harness.run("restart arbiter0 --seconds 1").fails_with("arbiter2 is down");
    harness.run("voter replace arbiter0 --host 127.0.1.1").fails_with("only 1 of 3 voters would serve");
    assert_eq!(starts(&harness), [2; 3]);
}

#[test]
fn a_shard_fails_over_with_voters_none_of_which_it_began_with() {
    let mut harness = calm(3);
    // The blocks of ports are this cluster's own on every loopback address.
    let ports: Vec<_> = harness.cluster().voters.iter().map(|voter| voter.address.port()).collect();
    let start = |harness: &Harness, change: &str, name: &str| {
        harness.run(change).exits(0).says(&format!("clockwork arbiter --name {name}"));
        _ = std::fs::remove_dir_all(harness.path().join(name));
        let voter = Background::start(harness.path(), &format!("arbiter --name {name}"));
        harness.run("wait --seconds 90").exits(0);
        voter
    };
    harness.run("voter remove arbiter0").fails_with("needs 3 voters");
    let added = start(&harness, &format!("voter add --host 127.0.1.1 --port {}", ports[0]), "arbiter3");
    harness.run("voter remove arbiter0").exits(0).says("Stopped arbiter0");
    harness.kill("arbiter1");
    let _replaced = [1, 2].map(|number| {
        let change = format!("voter replace arbiter{number} --host 127.0.1.1 --port {}", ports[number]);
        start(&harness, &change, &format!("arbiter{number}"))
    });
    let status = status_when(harness.path(), "a quorum", |status| status["quorum"] == true);
    assert_eq!(column(&status, "name"), json!(["arbiter1", "arbiter2", "arbiter3"]));

    drop(added);
    harness.kill(R1S0);
    assert_eq!(harness.decide("authorize --account 1 --amount 1").exits(0).json()["balance"], 999);
}

/// Its host was out of reach, so it still has the old cluster file.
#[test]
fn a_replaced_voter_that_starts_again_takes_no_seat_from_its_successor() {
    let mut harness = calm(3);
    let (folder, port) = (harness.path().to_owned(), harness.cluster().voters[2].address.port());
    harness.kill("arbiter2");
    std::fs::rename(folder.join("arbiter2"), folder.join("former")).unwrap();
    let moved = Draft::read(&folder.join("cluster.toml"))
        .unwrap()
        .with(&[Override::new("voters.arbiter2.data_dir", "former")]);
    moved.write(&folder.join("former.toml")).unwrap();
    harness.run(&format!("voter replace arbiter2 --host 127.0.1.1 --port {port}")).exits(0);
    let _successor = Background::start(&folder, "arbiter --name arbiter2");
    harness.run("wait --seconds 90").exits(0);

    let _former = Background::start(&folder, "arbiter --name arbiter2 --cluster former.toml");
    let former = Cluster::load(&folder.join("former.toml")).unwrap();
    let mut operator = arbiter::connect(&former, former.credentials_for(Role::Operator).unwrap());
    eventually("the former voter's start", || operator.survey()[2].pid);
    assert!(operator.wait_until_named(&[2], Duration::from_secs(3)).is_err());
    harness.run("wait --seconds 90").exits(0);
}

/// Starts a voter or a node again, with a cluster file by which it does not find these `others` among the voters.
fn cut_off_from(harness: &mut Harness, name: &str, others: &[usize]) -> Background {
    let mut changes = vec![Override::new("replace_after_millis", 3_000)];
    for other in others.iter().map(|&it| &harness.cluster().voters[it]) {
        let nowhere = format!("\"127.0.1.2:{}\"", other.address.port());
        changes.push(Override::new(&format!("voters.{}.address", other.name), nowhere));
    }
    let draft = Draft::read(&harness.path().join("cluster.toml")).unwrap().with(&changes);
    draft.write(&harness.path().join(format!("{name}.toml"))).unwrap();
    harness.kill(name);
    let command = if name.starts_with("arbiter") { "arbiter" } else { "node" };
    Background::start(harness.path(), &format!("{command} --name {name} --cluster {name}.toml"))
}

#[test]
fn a_voter_that_another_does_not_reach_keeps_its_seat_but_is_not_relied_on() {
    let mut harness = calm(3);
    let _cut = cut_off_from(&mut harness, "arbiter0", &[2]);
    let states = json!(["serving", "serving", "cut off"]);
    status_when(harness.path(), "the cut", |status| column(status, "state") == states);
    harness.run("wait --seconds 1").exits(1);
    harness.run("voter replace arbiter1 --host 127.0.1.1").fails_with("voters would serve");
    assert_eq!(harness.count_in_log("arbiter1", "no longer lists arbiter2"), 0);
}

/// Each of the two commands begins that chain last.
#[test]
fn a_command_that_was_interrupted_before_the_clusters_own_chain_is_finished_by_running_it_again() {
    let mut harness = calm(3);
    for command in ["init --configuration", "recover rebuild-configuration"] {
        let voters = harness.cluster().voters.clone();
        voters.iter().for_each(|voter| harness.kill(&*voter.name));
        for voter in &voters {
            let paths = ["log-0", "log-1"].map(|name| voter.data_dir.join(name));
            let files = paths.each_ref().map(|path| std::fs::read(path).unwrap());
            let Contents::Intact { turn, mut snapshot, .. } = log::decode([&files[0], &files[1]]) else {
                panic!("no log")
            };
            snapshot.states.retain(|state| state.chain.to_string() != "the cluster");
            std::fs::write(&paths[0], log::encode(turn + 1, &snapshot)).unwrap();
        }
        voters.iter().for_each(|voter| harness.start(&*voter.name).unwrap());
        let mut operator =
            arbiter::connect(harness.cluster(), harness.cluster().credentials_for(Role::Operator).unwrap());
        harness.run("wait --seconds 90").exits(0);
        assert_eq!(eventually("a reply", || operator.cluster_record().ok()), None);
        eventually(command, || (harness.run(command).code == Some(0)).then_some(()));
        assert!(eventually("a reply", || operator.cluster_record().ok()).is_some());
        harness.run("wait --seconds 90").exits(0);
    }
    assert_eq!(harness.balance(), 1000);
}

/// With every node off, `init` cannot know that the cluster is not new.
#[test]
fn nodes_say_how_to_keep_their_ledger_if_wiped_voters_are_begun_again_by_mistake() {
    let mut harness = calm(3);
    let wipe_voters = |harness: &mut Harness| {
        harness.kill_everything();
        for voter in ["arbiter0", "arbiter1", "arbiter2"] {
            harness.wipe(voter).unwrap();
            harness.start(voter).unwrap();
        }
    };
    wipe_voters(&mut harness);
    eventually("the mistake", || (harness.run("init --configuration").code == Some(0)).then_some(()));
    harness.run("node --name r0s0").fails_with("erase the voters' folders");

    wipe_voters(&mut harness);
    ["r0s0", "r1s0"].into_iter().for_each(|node| harness.start(node).unwrap());
    let rebuild = || harness.run("recover rebuild-configuration").code == Some(0);
    eventually("the rebuild", || rebuild().then_some(()));
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn without_voters_a_whole_shard_serves_on_and_one_with_a_replica_away_stops() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout.set("crash_after", 700).set("skew_bound_micros", 100_000));
    let (voters, pay) = (["arbiter0", "arbiter1", "arbiter2"], "authorize --account 1 --amount 1");
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.run("wait --seconds 90").exits(0);

    harness.kill_together(voters);
    std::thread::sleep(Duration::from_secs(6));
    harness.decide(pay).exits(0);

    harness.start_all().unwrap();
    harness.kill("r1s0");
    harness.decide(pay).exits(0);
    harness.kill_together(voters);
    harness.wait_until("r0s0", "its lease to end", |it| it.holdup == Some(Holdup::Lease)).unwrap();
    assert!(matches!(harness.run(pay).code, Some(4 | 5)));

    voters.into_iter().for_each(|voter| harness.start(voter).unwrap());
    harness.decide(pay).exits(0);
}

#[test]
fn a_voter_that_restarts_beside_a_dead_one_keeps_the_quorum_unless_its_folder_has_gone_back() {
    let mut harness =
        Harness::started(&Layout::small(PAIR).with_voters(3).set("replace_after_millis", 600_000));
    let mut operator =
        arbiter::connect(harness.cluster(), harness.cluster().credentials_for(Role::Operator).unwrap());
    let paths = ["log-0", "log-1"].map(|name| harness.path().join("arbiter2").join(name));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.run("wait --seconds 90").exits(0);

    harness.kill_together(["arbiter1", "arbiter2"]);
    let old = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    harness.start("arbiter2").unwrap();
    eventually("its new life to be named", || {
        let voter = operator.survey().remove(2);
        (voter.pid.is_some() && voter.named == voter.chains).then_some(())
    });
    eventually("a quorum", || operator.cluster_record().ok());

    harness.kill("arbiter2");
    paths.iter().zip(old).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    harness.start("arbiter2").unwrap();
    eventually("its start", || operator.survey()[2].pid);
    assert!(operator.cluster_record().is_err());
}

#[test]
fn no_loss_is_judged_by_an_epoch_that_the_voters_have_left() {
    let mut harness = calm(3);
    harness.kill(R1S0);
    harness.decide("authorize --account 1 --amount 1").exits(0);
    harness.kill("r0s0");
    let _unaware = cut_off_from(&mut harness, "r1s0", &[0, 1, 2]);
    eventually("it to wait", || server::admin::status(harness.cluster(), R1S0).ok()?.status.stuck);
    eventually("the refusal", || {
        let ran = harness.run("recover accept-loss --shard 0").exits(1);
        assert!(!ran.stdout.contains("MAY LOSE"), "{ran:?}");
        ran.stderr.contains("know only epoch").then_some(())
    });
}

#[test]
fn a_removal_has_not_ended_until_the_voters_have_the_new_file() {
    let mut harness = calm(4);
    let [theirs, own] = ["cluster.toml", "own.toml"].map(|name| harness.path().join(name));
    std::fs::copy(&theirs, &own).unwrap();
    harness.run("voter remove arbiter3 --cluster own.toml").exits(0);
    let expect_told = |harness: &Harness| {
        let refusal = || harness.run("wait --seconds 0 --cluster own.toml").exits(1).stderr;
        eventually("the refusal", || refusal().contains("still count on arbiter3").then_some(()));
        let status = || harness.run("status --cluster own.toml").stdout;
        eventually("the note", || status().contains("arbiter3 is not in this cluster file").then_some(()));
    };
    expect_told(&harness);

    eventually("its end", || harness.exit_status("arbiter3"));
    harness.start("arbiter3").unwrap();
    harness.run("wait --seconds 90").exits(0);
    expect_told(&harness);

    std::fs::rename(own, theirs).unwrap();
    harness.run("wait --seconds 90").exits(0);
}

#[test]
fn the_voters_of_a_removed_replica_set_can_be_removed_without_a_restart() {
    let layout =
        Layout::small(Grid::new(3, 1)).with_voters(5).set("crash_after", 700).set("hung_after", 10_000);
    let harness = Harness::started(&layout.set("skew_bound_micros", 100_000));
    for change in ["replica remove", "voter remove arbiter4", "voter remove arbiter3"] {
        harness.run("wait --seconds 90").exits(0);
        harness.run(change).exits(0);
    }
    harness.run("wait --seconds 90").exits(0);
}

#[test]
fn a_replica_that_misses_a_voter_is_shown() {
    let mut harness = calm(3);
    let _cut = cut_off_from(&mut harness, "r1s0", &[0]);
    eventually("the note", || {
        harness.run("status").stdout.contains("r1s0: it cannot reach arbiter0").then_some(())
    });
    let wait = || harness.run("wait --seconds 0").stderr;
    eventually("the refusal", || wait().contains("r1s0 does not reach every voter").then_some(()));
}
