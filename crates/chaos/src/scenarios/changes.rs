//! What an operator changes while the cluster serves.

use anyhow::{Result, ensure};
use protocol::{Drain, Hindrance};

use crate::setup::{Because, grid};
use crate::trial::Trial;

stories! {
    /// SIGTERM hands a node over without waiting for `crash_after`, and no request is refused or left unknown.
    drain(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).set("crash_after", 100_000).set("hung_after", 100_000)) {
        let before = trial.counts();
        trial.terminate("r0s1");
        trial.expect_drained("r0s1")?;
        trial.expect_log("r1s0", "r0s1 drained")?;
        trial.expect_service()?;
        trial.start("r0s1")?;
        trial.operate(&["wait"])?;
        trial.operate(&["drain", "r1"])?;
        trial.expect_no_miss_since(before)
    }

    /// Both copies get SIGTERM at once. One stays until the other is back, and a second signal ends a last copy.
    drain_the_last_copy(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = trial.counts();
        ensure!(trial.operate(&["drain", "all"]).is_err(), "every copy was told to leave");
        trial.terminate("r0s0");
        trial.terminate("r1s0");
        trial.expect_drained("r1s0")?;
        expect_last_copy(trial, "r0s0")?;
        trial.start("r1s0")?;
        trial.expect_drained("r0s0")?;
        ensure!(trial.operate(&["drain", "r1s0"]).is_err(), "the last copy was told to leave");
        trial.terminate("r1s0");
        expect_last_copy(trial, "r1s0")?;
        trial.expect_no_miss_since(before)?;
        trial.terminate("r1s0");
        trial.wait_until_ended("r1s0").map(drop)
    }

    /// With `min_copies = 2`, only one of three copies that get SIGTERM at once leaves.
    drain_keeps_min_copies(trial: grid(3, 1).relaxed(Because::NothingMayBeDisturbed).set("min_copies", 2)) {
        let before = trial.counts();
        trial.nodes().iter().for_each(|node| trial.terminate(node));
        trial.expect_drained("r2s0")?;
        trial.expect_log("r1s0", "fewer than min_copies")?;
        trial.let_run(2_000)?;
        ensure!(trial.members().is_some_and(|members| members.len() == 2), "a second copy has left");
        trial.expect_no_miss_since(before)
    }

    /// A node that cannot reach the arbiter goes on serving after SIGTERM, and leaves once it can.
    drain_without_the_arbiter(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = trial.counts();
        trial.kill("arbiter");
        ensure!(trial.operate(&["drain", "r0s0"]).is_err(), "a drain began without the arbiter");
        trial.terminate("r0s0");
        trial.expect_log("r0s0", "because it cannot reach the arbiter")?;
        trial.expect_service()?;
        trial.start("arbiter")?;
        trial.expect_drained("r0s0")?;
        trial.expect_no_miss_since(before)
    }

    /// One command restarts every node in turn, and no request is refused or left unknown.
    rolling_restart(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed)) {
        let before = trial.counts();
        trial.operate(&["restart"])?;
        for node in trial.nodes() {
            ensure!(trial.count_in_log(&node, "is starting") == 2, "{node} did not restart once");
        }
        trial.expect_no_miss_since(before)
    }

    /// Both nodes move to other addresses and empty disks. Nothing else restarts, and running gateways follow.
    move_every_node(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let (before, port) = (trial.counts(), trial.first_port());
        for (node, host) in [("r0s0", "127.0.1.1"), ("r1s0", "127.0.1.2")] {
            trial.operate(&["move", node, "--host", host, "--port", &port])?;
            trial.expect_drained(node)?;
            trial.wipe(node)?;
            trial.reread_cluster_file()?;
            trial.start(node)?;
            trial.wait_until_all_serve()?;
        }
        trial.expect_no_miss_since(before)?;
        trial.prove_alone("r1s0")
    }

    /// A third replica is added, serves alone, and is removed. A cold start does without it, and it can come back.
    three_replicas_and_back(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed)) {
        three_and_back(trial)
    }

    /// The same with the record in etcd.
    three_replicas_and_back_with_etcd(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).with_etcd()) {
        three_and_back(trial)
    }

    /// Two replicas that must both be there gain a third and lose it again, and never refuse a request.
    a_third_replica_with_min_copies(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).set("min_copies", 2)) {
        let before = trial.counts();
        ensure!(trial.operate(&["replica", "remove"]).is_err(), "fewer replicas than min_copies are left");
        add_replica(trial)?;
        remove_replica(trial)?;
        trial.expect_no_miss_since(before)
    }
}

fn expect_last_copy(trial: &mut Trial, node: &str) -> Result<()> {
    trial.wait_until(node, "stays as the last copy", |status| {
        status.members.len() == 1 && matches!(status.drain, Some(Drain::Staying(Hindrance::LastCopy { .. })))
    })?;
    trial.expect_log(node, "it is the last copy of shard 0")?;
    trial.expect_service()
}

fn three_and_back(trial: &mut Trial) -> Result<()> {
    let before = trial.counts();
    add_replica(trial)?;
    trial.expect_no_miss_since(before)?;
    trial.kill_together(&["r0s1", "r1s1"]);
    trial.prove_alone("r2s0")?;
    trial.heal()?;
    trial.wait_until_all_serve()?;
    remove_replica(trial)?;

    trial.kill_everything();
    trial.heal()?;
    trial.wait_until_all_serve()?;
    trial.expect_service()?;
    add_replica(trial)
}

fn add_replica(trial: &mut Trial) -> Result<()> {
    trial.operate(&["replica", "add", "--hosts", "127.0.1.1,127.0.1.2", "--port", &trial.first_port()])?;
    trial.reread_cluster_file()?;
    trial.start("r2s0")?;
    trial.start("r2s1")?;
    trial.wait_until_all_serve()
}

fn remove_replica(trial: &mut Trial) -> Result<()> {
    trial.operate(&["replica", "remove"])?;
    trial.expect_drained("r2s0")?;
    trial.expect_drained("r2s1")?;
    trial.reread_cluster_file()?;
    trial.operate(&["wait"])
}
