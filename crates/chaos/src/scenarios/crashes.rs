//! Processes die, and keep their disks.

use anyhow::Result;

use crate::setup::{Because, grid};
use crate::trial::Trial;

stories! {
    /// Each node of two replicas is killed in turn, and the other serves without it.
    kill_each_node_of_2x1(trial: grid(2, 1)) {
        kill_each_node(trial)
    }

    /// The same with two shards.
    kill_each_node_of_2x2(trial: grid(2, 2)) {
        kill_each_node(trial)
    }

    /// Two replicas of three are killed at once, and the third serves alone.
    kill_two_of_three_together(trial: grid(3, 1)) {
        trial.kill_and_fail_over(&["r0s0", "r2s0"])?;
        trial.expect_service()
    }

    /// Two replicas of three are killed one after the other.
    kill_two_of_three_in_turn(trial: grid(3, 1)) {
        trial.kill_and_fail_over(&["r0s0"])?;
        trial.expect_service()?;
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.expect_service()
    }

    /// Nobody misses the arbiter, and once it is back it can break a tie again.
    kill_the_arbiter(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = trial.calm()?;
        trial.kill("arbiter");
        trial.let_run(1_500)?;
        trial.expect_undisturbed(before)?;
        trial.start("arbiter")?;
        trial.kill("r0s0");
        trial.expect_service()
    }

    /// With the arbiter down too, the survivor of a crash waits rather than guess.
    kill_the_arbiter_and_a_node(trial: grid(2, 1)) {
        trial.kill_arbiter_while_all_serve()?;
        trial.kill("r1s0");
        trial.expect_no_service("r0s0")?;
        trial.start("arbiter")?;
        trial.expect_service()
    }

    /// Everything dies at once and stays down until gateways give up; their retries settle what became of each.
    kill_everything(trial: grid(2, 2).deadline(300)) {
        trial.kill_everything();
        trial.wait("gateways give up", |trial| Ok(trial.counts().unknown + trial.counts().refused > 0))
    }

    /// A node is back before anyone has missed it, and is still no member until an epoch names it.
    restart_at_once(trial: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        for node in ["r0s0", "r1s0", "r0s0"] {
            trial.kill(node);
            trial.start(node)?;
            trial.wait_until_all_serve()?;
        }
        trial.prove_alone("r0s0")
    }

    /// A cluster of one node loses nothing by a crash.
    one_replica(trial: grid(1, 1)) {
        trial.kill("r0s0");
        trial.start("r0s0")?;
        trial.prove_alone("r0s0")
    }

    /// One shard of a lone replica crashes, and the other shard's node waits for it.
    one_replica_of_two_shards(trial: grid(1, 2)) {
        trial.kill("r0s1");
        trial.expect_no_service("r0s1")
    }

    /// Sixteen nodes lose one, and then a whole replica.
    eight_shards(trial: grid(2, 8).relaxed(Because::TooManyNodes).set("log_bytes", "8 MiB").set("slot_micros", 4_000).set("crash_after", 250)) {
        trial.kill("r0s3");
        trial.expect_service()?;
        trial.heal()?;
        trial.wait_until_all_serve()?;
        trial.kill_together(&trial.nodes()[8..]);
        trial.expect_service()
    }
}

fn kill_each_node(trial: &mut Trial) -> Result<()> {
    for node in &trial.nodes() {
        trial.kill_and_fail_over(&[node])?;
        trial.expect_service()?;
        trial.start(node)?;
        trial.wait_until_all_serve()?;
    }
    Ok(())
}
