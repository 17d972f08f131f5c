//! Restarting a process whose files have changed.

use std::fs;

use config::{Cluster, Draft, Override, Size};
use harness::rig::Harness;

use crate::splits::calm;
use crate::support::{CommandLine, PAIR, clockwork, eventually};

#[test]
fn a_voter_that_would_not_start_again_refuses_to_restart() {
    let harness = Harness::started(&calm(PAIR).with_voters(3));
    let file = harness.path().join("cluster.toml");
    let sound = fs::read_to_string(&file).unwrap();
    fs::write(harness.path().join("operators.toml"), &sound).unwrap();
    let restart = || harness.run("restart arbiter0 --seconds 60 --cluster operators.toml");

    let moved = [Override::new("voters.arbiter0.data_dir", "elsewhere")];
    Draft::read(&file).unwrap().with(&moved).write(&file).unwrap();
    restart().fails_with("would leave its data behind");
    fs::write(&file, format!("no_such_key = 1\n{sound}")).unwrap();
    restart().fails_with("it would not start again");
    fs::write(&file, sound).unwrap();
    restart().exits(0);
}

#[test]
fn raising_the_disk_budget_of_a_new_cluster_changes_no_fixed_setting() {
    let folder = tempfile::tempdir().unwrap();
    let sizes = "--set id_memory=512MiB --set account_memory=16MiB --set disk_budget=1GiB";
    let hosts = "--hosts 127.0.1.1,127.0.2.1 --spares 127.0.3.1 --accounts 1000 --rate 100 --cores 4 --memory 8GiB --disk 100GiB";
    clockwork(folder.path(), &format!("init --no-configuration --no-archive {hosts} {sizes}")).exits(0);
    let file = folder.path().join("cluster.toml");
    let before = Cluster::load(&file).unwrap();
    let raised = Draft::read(&file).unwrap().with(&[Override::new("disk_budget", Size(2 << 30))]);
    raised.write(&file).unwrap();
    let after = before.read_again().unwrap();
    assert_eq!(after.tuning.checkpoint_room - before.tuning.checkpoint_room, 1 << 30);

    // So release 0.3 wrote it.
    raised.without("log_bytes").write(&file).unwrap();
    let refusal = before.read_again().unwrap_err().to_string();
    assert!(refusal.contains(&format!("set log_bytes = {}", before.tuning.log_bytes)), "{refusal}");
}

#[test]
fn a_damaged_version_file_is_written_again() {
    let mut harness = Harness::serving();
    let path = harness.path().join("r0s0/version");
    let sound = fs::read(&path).unwrap();
    // The first leaves no number, and the second one that is too high.
    for bit in [64, 2] {
        harness.kill("r0s0");
        fs::write(&path, [&[sound[0] ^ bit], &sound[1..]].concat()).unwrap();
        harness.start("r0s0").unwrap();
        eventually("the repair", || (fs::read(&path).unwrap() == sound).then_some(()));
        harness.wait_until_in_service(PAIR.nodes()).unwrap();
    }
}

#[test]
fn an_idle_spare_restarts_while_another_stands_in_for_a_replica() {
    let mut harness =
        Harness::started(&calm(types::Grid { spares: 2, ..PAIR }).set("replace_after_millis", 600_000));
    harness.kill("r1s0");
    harness.decide("open --account 1 --balance 1").exits(0);
    let witness = eventually("a witness", || {
        Some(harness.run("status --json").json()["shards"][0]["witnesses"][0].as_str()?.to_owned())
    });
    let idle = if witness == "spare0" { "spare1" } else { "spare0" };
    harness.run(&format!("restart {witness} --seconds 1")).fails_with("no node was restarted");
    harness.run(&format!("restart {idle} --seconds 60")).exits(0);
}
