//! Each replica set is one process, whose routers hand parcels straight to their shard.

use anyhow::ensure;

use crate::chaos::setup::{Because, grid};

scenarios! {
    /// A process of two nodes is killed, and then the other one is frozen until its shards have gone on without it.
    neighbours_are_killed_and_frozen(harness: grid(2, 2).with_neighbours().with_spares(1).with_cards()) {
        harness.kill_and_fail_over(&["r1s0", "r1s1"])?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        harness.wait_until_all_serve()?;
        harness.pause("r1s1", 20);
        harness.fail_over(&["r0s0", "r0s1"], |harness| {
            harness.freeze("r0s1");
            Ok(())
        })?;
        harness.expect_service()?;
        harness.thaw("r0s1");
        harness.wait_until_all_serve()?;
        harness.expect_same_answers("both processes")
    }

    /// The processes are drained by a signal and by the command, and restarted, and no request is refused or left unknown.
    neighbours_drain_together(harness: grid(2, 2).with_neighbours().with_spares(1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        harness.terminate("r1s1");
        harness.wait_until_ended("r1s0")?;
        harness.start("r1s0")?;
        harness.wait_until_whole()?;
        harness.operate(&["drain", "r0"])?;
        harness.wait_until_ended("r0s1")?;
        harness.start("r0s0")?;
        harness.wait_until_whole()?;
        harness.operate(&["restart", "r1s1"])?;
        ensure!(harness.count_in_log("r1s0", "r1s0 of cluster") == 3, "r1s0 has not restarted with its neighbour");
        harness.expect_no_miss_since(before)?;
        harness.expect_same_answers("both processes")
    }

    /// One of a process's shards is split, which refuses nothing. The process is killed as soon as the other's split is decided.
    neighbours_are_split(harness: grid(2, 2).with_neighbours().with_spares(5).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        harness.split("--shard=1", 3)?;
        harness.expect_no_miss_since(before)?;
        let command = harness.begin_split("--shard=0")?;
        harness.wait_until_split_is_decided(0)?;
        harness.kill("r0s0");
        harness.expect_service()?;
        harness.start("r0s0")?;
        harness.expect_shards(command, 4)?;
        harness.expect_same_answers("four shards")
    }
}
