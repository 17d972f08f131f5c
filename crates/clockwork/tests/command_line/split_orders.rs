//! `shard split` only follows the order that the voters keep: cancelling it, and repeating it.

use std::fs::{self, File};

use harness::rig::Harness;
use server::admin;
use storage::{FileDisk, Identity, Store};
use types::{Grid, NodeSet, ReplicaSet, ShardId};

use crate::splits::calm;
use crate::support::{Background, CommandLine, PAIR, R0S0, command, eventually};

fn cluster() -> Harness {
    Harness::started(&calm(Grid { spares: 3, ..PAIR }))
}

/// The split cannot end, as its recruits do not hear each other.
fn begin_stuck_split(harness: &Harness) -> Background {
    harness.run("fault partition spare0 spare1").exits(0);
    let command = Background::start(harness.path(), "shard split --all");
    eventually("the split to begin", || harness.configuration()?.splitting);
    command
}

#[test]
fn a_command_stops_when_its_split_is_cancelled() {
    let harness = cluster();
    let mut first = begin_stuck_split(&harness);
    harness.run("shard split --cancel").exits(0).says("is cancelled");
    first.wait_for("a repeat would split those again): another command has cancelled it");
    let parent = eventually("the configuration", || harness.configuration());
    assert!(parent.splits.is_empty() && parent.splitting.is_none());
}

#[test]
fn a_cancellation_ends_an_order_that_is_in_no_configuration_yet() {
    let harness = cluster();
    drop(begin_stuck_split(&harness));
    harness.run("shard split --cancel").exits(0);
    harness.run("wait --seconds 90").exits(0);

    let before = eventually("the configuration", || harness.configuration());
    harness.run("shard split --cancel").exits(0);
    assert!(eventually("the configuration", || harness.configuration()).epoch > before.epoch);
    harness.run("wait --seconds 90").exits(0);
    let late = admin::split(harness.cluster(), R0S0, &before, ShardId(1), NodeSet::EMPTY);
    assert!(late.unwrap_err().to_string().contains("does not serve the shard just now"));
}

#[test]
fn a_split_that_was_never_reported_is_not_made_a_second_time() {
    let harness = cluster();
    let mut unheard = command(harness.path(), "shard split --shard 0", &[]);
    assert!(!unheard.stdout(File::create("/dev/full").unwrap()).output().unwrap().status.success());
    let report = harness.run("shard split --shard 0 --json").exits(0).json();
    assert!(report["shards"] == 2 && report["splits"][0]["resumed"] == true, "{report}");
}

#[test]
fn a_split_waits_for_a_router_that_is_down() {
    let mut harness = Harness::started(&calm(Grid { spares: 3, routers: 1, ..PAIR }));
    harness.kill("router0");
    harness.run("shard split --all --seconds 5").fails_with("router0 does not answer");
    assert_eq!(harness.configuration_of(ShardId(1)), None);
}

#[test]
fn a_cluster_that_has_been_split_takes_no_restored_configuration() {
    let (old, harness) = (Harness::serving(), cluster());
    old.run(&format!("backup --to {}", harness.path().join("saved").display())).exits(0);
    harness.run("shard split --all").exits(0);
    harness.run("restore --from saved --configuration").fails_with("one of its shards has been split");
}

#[test]
fn a_childs_only_witness_is_not_taken_for_a_further_replica() {
    let harness = Harness::started(&calm(Grid { spares: 3, ..PAIR }).with_voters(5));
    harness.run("shard split --all").exits(0);
    harness.run("replica add --hosts 127.0.1.1").fails_with("must keep its witnesses; add 1");
}

/// Kills everything, leaves `recruits` as they are before their first copy has ended, and starts it all with empty voters.
fn lose_voters_beside(harness: &mut Harness, recruits: ReplicaSet) {
    harness.kill_everything();
    harness.wipe("arbiter").unwrap();
    let (cluster, shard) = (harness.cluster(), ShardId(1));
    for replica in recruits.iter() {
        let folder = harness.path().join(replica.process_name(shard)).join("members/s1-replica");
        _ = fs::remove_dir_all(&folder);
        let (disk, identity) =
            (FileDisk::open(folder).unwrap(), Identity { cluster: cluster.id, shard, replica });
        Store::open(disk, identity, cluster.settings, cluster.tuning, ledger::Memory::default()).unwrap();
    }
    harness.start_all().unwrap();
    eventually("the rebuild", || harness.run("recover rebuild-configuration").code.filter(|&code| code == 0));
}

/// The recruits of a split that cannot end, once every standby has a folder.
fn recruits_of_stuck_split(harness: &Harness) -> ReplicaSet {
    harness.decide("open --account 1 --balance 1000").exits(0);
    for spare in harness.cluster().grid.spare_ids().iter() {
        let standbys = || Some(admin::process_status(harness.cluster(), spare).ok()?.witnesses);
        eventually("a standby's folder", || standbys()?.into_iter().find(|it| it.durable.slot.0 > 0));
    }
    drop(begin_stuck_split(harness));
    let splitting = eventually("the split", || harness.configuration()?.splitting);
    splitting.recruits.values().copied().collect()
}

#[test]
fn a_rebuild_takes_no_risk_for_recruits_that_have_yet_to_copy() {
    let mut harness = cluster();
    let recruits = recruits_of_stuck_split(&harness);
    lose_voters_beside(&mut harness, recruits);
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_rebuild_frees_the_blank_recruit_of_a_cancelled_split() {
    let mut harness = cluster();
    let recruits = recruits_of_stuck_split(&harness);
    harness.run("shard split --cancel").exits(0);
    harness.run("wait --seconds 90").exits(0);
    lose_voters_beside(&mut harness, recruits);
    harness.run("wait --seconds 90").exits(0);
    assert_eq!(harness.run("shard split --all --json").exits(0).json()["shards"], 2);
}
