//! Processes die, and keep their disks.

use anyhow::Result;

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

scenarios! {
    /// Each node of two replicas is killed in turn, and the other serves without it.
    kill_each_node_of_2x1(harness: grid(2, 1)) {
        kill_each_node(harness)
    }

    /// The same with two shards.
    kill_each_node_of_2x2(harness: grid(2, 2)) {
        kill_each_node(harness)
    }

    /// Two replicas of three are killed at once, and the third serves alone.
    kill_two_of_three_together(harness: grid(3, 1)) {
        harness.kill_and_fail_over(&["r0s0", "r2s0"])?;
        harness.expect_service()
    }

    /// Two replicas of three are killed one after the other.
    kill_two_of_three_in_turn(harness: grid(3, 1)) {
        harness.kill_and_fail_over(&["r0s0"])?;
        harness.expect_service()?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()
    }

    /// Nobody misses the arbiter, and once it is back it can break a tie again.
    kill_the_arbiter(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        harness.kill("arbiter");
        harness.let_run(1_500)?;
        harness.expect_undisturbed(before)?;
        harness.start("arbiter")?;
        harness.kill("r0s0");
        harness.expect_service()
    }

    /// With the arbiter down too, the survivor of a crash waits rather than guess.
    kill_the_arbiter_and_a_node(harness: grid(2, 1)) {
        harness.kill_arbiter_while_all_serve()?;
        harness.kill("r1s0");
        harness.expect_no_service("r0s0")?;
        harness.start("arbiter")?;
        harness.expect_service()
    }

    /// Everything dies at once and stays down until gateways give up; their retries settle what became of each.
    kill_everything(harness: grid(2, 2).deadline(300)) {
        harness.kill_everything();
        harness.wait("gateways give up", |harness| Ok(harness.counts().unknown + harness.counts().refused > 0))
    }

    /// A node is back before anyone has missed it, and is still no member until an epoch names it.
    restart_at_once(harness: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        for node in ["r0s0", "r1s0", "r0s0"] {
            harness.kill(node);
            harness.start(node)?;
            harness.wait_until_all_serve()?;
        }
        harness.prove_alone("r0s0")
    }

    /// A cluster of one node loses nothing by a crash.
    one_replica(harness: grid(1, 1)) {
        harness.kill("r0s0");
        harness.start("r0s0")?;
        harness.prove_alone("r0s0")
    }

    /// One shard of a lone replica crashes, and the other shard serves without it.
    one_replica_of_two_shards(harness: grid(1, 2)) {
        let bystanders = harness.bystanders_of(1)?;
        harness.kill("r0s1");
        harness.expect_bystanders_to_serve(&bystanders)?;
        harness.expect_no_service("r0s1")
    }

    /// Sixteen nodes lose one, and then a whole replica set.
    eight_shards(harness: grid(2, 8).relaxed(Because::TooManyNodes).set("log_bytes", "8 MiB").set("slot_micros", 4_000).set("crash_after", 250)) {
        harness.kill("r0s3");
        harness.expect_service()?;
        harness.heal()?;
        harness.wait_until_all_serve()?;
        harness.kill_together(&harness.nodes()[8..]);
        harness.expect_service()
    }
}

pub(super) fn kill_each_node(harness: &mut Harness) -> Result<()> {
    for node in &harness.nodes() {
        harness.kill_and_fail_over(&[node])?;
        harness.expect_service()?;
        harness.start(node)?;
        harness.wait_until_all_serve()?;
    }
    Ok(())
}
