//! What an operator changes while the cluster serves.

use anyhow::{Result, ensure};
use protocol::{Drain, DrainBlocker, Status};

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

scenarios! {
    /// SIGTERM hands a node over without waiting for `crash_after`, and no request is refused or left unknown.
    drain(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).set("crash_after", 100_000).set("hung_after", 100_000)) {
        let before = harness.counts();
        harness.terminate("r0s1");
        harness.expect_drained("r0s1")?;
        harness.expect_log("r1s1", "r0s1 drained")?;
        harness.expect_service()?;
        harness.start("r0s1")?;
        harness.operate(&["wait"])?;
        harness.operate(&["drain", "r1"])?;
        harness.expect_no_miss_since(before)
    }

    /// Both replicas get SIGTERM at once. One stays until the other is back, and a second signal ends a last replica.
    drain_the_last_replica(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        ensure!(harness.operate(&["drain", "all"]).is_err(), "every replica was told to leave");
        harness.terminate("r0s0");
        harness.terminate("r1s0");
        harness.expect_drained("r1s0")?;
        expect_last_replica(harness, "r0s0")?;
        harness.start("r1s0")?;
        harness.expect_drained("r0s0")?;
        ensure!(harness.operate(&["drain", "r1s0"]).is_err(), "the last replica was told to leave");
        harness.terminate("r1s0");
        expect_last_replica(harness, "r1s0")?;
        harness.expect_no_miss_since(before)?;
        harness.terminate("r1s0");
        harness.wait_until_ended("r1s0").map(drop)
    }

    /// With `min_copies = 2`, only one of three replicas that get SIGTERM at once leaves.
    drain_keeps_min_copies(harness: grid(3, 1).relaxed(Because::NothingMayBeDisturbed).set("min_copies", 2)) {
        let before = harness.counts();
        harness.nodes().iter().for_each(|node| harness.terminate(node));
        harness.expect_drained("r2s0")?;
        harness.expect_log("r1s0", "fewer than min_copies")?;
        harness.let_run(2_000)?;
        ensure!(harness.members().is_some_and(|members| members.len() == 2), "a second replica has left");
        harness.expect_no_miss_since(before)
    }

    /// A node that cannot reach the arbiter goes on serving after SIGTERM, and leaves once it can.
    drain_without_the_arbiter(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        harness.kill("arbiter");
        ensure!(harness.operate(&["drain", "r0s0"]).is_err(), "a drain began without the arbiter");
        harness.terminate("r0s0");
        harness.expect_log("r0s0", "because it cannot reach the arbiter")?;
        harness.expect_service()?;
        harness.start("arbiter")?;
        harness.expect_drained("r0s0")?;
        harness.expect_no_miss_since(before)
    }

    /// One command restarts every node in turn, and no request is refused or left unknown.
    rolling_restart(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        harness.operate(&["restart"])?;
        for node in harness.nodes() {
            ensure!(harness.count_in_log(&node, "is starting") == 2, "{node} did not restart once");
        }
        harness.expect_no_miss_since(before)
    }

    /// Both nodes move to other addresses and empty disks. Nothing else restarts, and running gateways follow.
    move_every_node(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let (before, port) = (harness.counts(), harness.first_port());
        for (node, host) in [("r0s0", "127.0.1.1"), ("r1s0", "127.0.1.2")] {
            harness.operate(&["move", node, "--host", host, "--port", &port])?;
            harness.expect_drained(node)?;
            harness.wipe(node)?;
            harness.reread_cluster_file()?;
            harness.start(node)?;
            harness.wait_until_all_serve()?;
        }
        harness.expect_no_miss_since(before)?;
        harness.prove_alone("r1s0")
    }

    /// A shard that refuses requests for lack of memory gets more. Checkpoints, copies, restarts and backups all keep that.
    raise_memory(harness: grid(2, 1).at_rate(8_000).set("id_memory", "1 MiB").set("retry_window_millis", 6_000)) {
        harness.wait_until("r0s0", "refuses for lack of memory", |status| status.counters.id_refusals > 0)?;
        ensure!(harness.operate(&["raise-memory", "--id-memory", "5MiB"]).is_err(), "more was given than is reserved");
        harness.operate(&["raise-memory", "--id-memory", "4MiB"])?;
        let has_outgrown = |status: &Status| status.ledger.as_ref().is_some_and(|it| it.id_bytes > 3 << 19);
        harness.wait_until("r1s0", "outgrows its first budget", has_outgrown)?;
        harness.wait_for_checkpoint("r0s0")?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.wipe("r1s0")?;
        harness.start("r1s0")?;
        harness.wait_until_all_serve()?;
        let backup = harness.path().join("backup").display().to_string();
        harness.operate(&["backup", "--to", &backup])?;
        harness.operate(&["backup", "--verify", &backup])?;
        harness.kill_everything();
        harness.heal()?;
        harness.wait_until_all_serve()?;
        harness.wait_until("r1s0", "has the raised budget", has_outgrown)
    }

    /// A third replica is added, serves alone, and is removed. A cold start does without it, and it can come back.
    three_replicas_and_back(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed)) {
        three_and_back(harness)
    }

    /// Two replicas that must both be there gain a third and lose it again, and never refuse a request.
    a_third_replica_with_min_copies(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).set("min_copies", 2)) {
        let before = harness.counts();
        ensure!(harness.operate(&["replica", "remove"]).is_err(), "fewer replicas than min_copies are left");
        add_replica(harness)?;
        remove_replica(harness)?;
        harness.expect_no_miss_since(before)
    }
}

fn expect_last_replica(harness: &mut Harness, node: &str) -> Result<()> {
    harness.wait_until(node, "stays as the last replica", |status| {
        status.members.len() == 1
            && matches!(status.drain, Some(Drain::Staying(DrainBlocker::LastReplica { .. })))
    })?;
    harness.expect_log(node, "it is the last replica of shard 0")?;
    harness.expect_service()
}

pub(super) fn three_and_back(harness: &mut Harness) -> Result<()> {
    let before = harness.counts();
    add_replica(harness)?;
    harness.expect_no_miss_since(before)?;
    harness.kill_together(["r0s1", "r1s1"]);
    harness.prove_alone("r2s0")?;
    harness.heal()?;
    harness.wait_until_all_serve()?;
    remove_replica(harness)?;

    harness.kill_everything();
    harness.heal()?;
    harness.wait_until_all_serve()?;
    harness.expect_service()?;
    add_replica(harness)
}

fn add_replica(harness: &mut Harness) -> Result<()> {
    harness.operate(&[
        "replica",
        "add",
        "--hosts",
        "127.0.1.1,127.0.1.2",
        "--port",
        &harness.first_port(),
    ])?;
    harness.reread_cluster_file()?;
    harness.start("r2s0")?;
    harness.start("r2s1")?;
    harness.wait_until_all_serve()
}

fn remove_replica(harness: &mut Harness) -> Result<()> {
    harness.operate(&["replica", "remove"])?;
    harness.expect_drained("r2s0")?;
    harness.expect_drained("r2s1")?;
    harness.reread_cluster_file()?;
    harness.operate(&["wait"])
}
