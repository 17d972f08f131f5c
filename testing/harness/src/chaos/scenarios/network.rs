//! Links and clocks go wrong, within their bounds and beyond.

use anyhow::{Result, ensure};
use protocol::Counters;

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

scenarios! {
    /// Two replicas lose each other, while both still reach gateways and the arbiter. Just one goes on.
    partition_between_replicas(harness: grid(2, 1)) {
        harness.partition("r1s0")?;
        harness.wait("one is left out", |harness| Ok(harness.members().is_some_and(|members| members.len() == 1)))?;
        harness.expect_service()?;
        harness.let_run(500)
    }

    /// One link of three replicas fails one way.
    one_way_partition(harness: grid(3, 1)) {
        harness.cut("r0s0", "r2s0")?;
        harness.wait("one is left out", |harness| Ok(harness.members().is_some_and(|members| members.len() == 2)))?;
        harness.expect_service()
    }

    /// A node that reaches only its gateways answers none of them.
    isolated_node(harness: grid(2, 1)) {
        harness.fail_over(&["r0s0"], |harness| {
            harness.cut_from_arbiter("r0s0")?;
            harness.partition("r0s0")
        })?;
        harness.expect_service()
    }

    /// Three datagrams lost in a row are ordinary: retransmitted, with no suspicion and no refusal.
    three_losses_in_a_row(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let counters = lose_bursts(harness, 3)?;
        ensure!(counters.losses_beyond_bound == 0, "three losses were counted as a breach: {counters:?}");
        Ok(())
    }

    /// Four are counted as a breach of the bound, and retransmitted all the same.
    four_losses_in_a_row(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let counters = lose_bursts(harness, 4)?;
        ensure!(counters.losses_beyond_bound > 0, "four losses were not counted as a breach: {counters:?}");
        Ok(())
    }

    /// Skew, drift and jitter within the bound disturb nothing.
    skew_within_the_bound(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        harness.skew("r0s0", 20)?;
        harness.skew("r1s0", -20)?;
        harness.let_run(2_000)?;
        harness.expect_undisturbed(before)
    }

    /// A clock that is a second ahead, and then one as far behind, is left out until it is right again.
    skew_far_beyond_the_bound(harness: grid(3, 1).relaxed(Because::EvictionIsTheEvidence)) {
        for (node, millis) in [("r0s0", 1_000), ("r2s0", -1_000)] {
            harness.skew(node, millis)?;
            harness.wait_until_left_out(node)?;
            harness.expect_service()?;
            harness.heal()?;
            harness.wait_until_all_serve()?;
        }
        Ok(())
    }

    /// One shard's clocks are 20 ms ahead of the other's. Only the order between the two may suffer, and only meanwhile.
    skew_between_shards(harness: grid(2, 2)) {
        harness.skew("r0s1", 20)?;
        harness.skew("r1s1", 20)?;
        harness.let_run(1_000)?;
        harness.expect_service()?;
        harness.heal()?;
        harness.let_run(1_000)
    }

    /// Skew beyond its bound and bursts of four losses, at the strictest settings, cost time and reorder nothing.
    skew_and_four_lost_packets(harness: grid(2, 1).strict_timing()) {
        harness.lose_bursts("r0s0", 4)?;
        harness.skew("r1s0", 8)?;
        harness.let_run(1_500)?;
        harness.expect_service()
    }

    /// Frames are split to fit an MTU of 1,500, on links that lose, repeat and reorder the pieces.
    mtu_1500(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).set("mtu", 1_500).set("slot_micros", 10_000).set("crash_after", 100).at_rate(40_000)) {
        let before = harness.calm()?;
        harness.add_noise("r0s0", 3)?;
        harness.add_noise("r1s1", 3)?;
        harness.let_run(1_000)?;
        ensure!(harness.calm()?.epoch == before.epoch, "noise changed the epoch");
        harness.kill("r1s0");
        harness.expect_service()
    }

    /// Malformed datagrams and bytes at every port disturb nothing.
    garbage_at_every_port(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        harness.send_garbage_everywhere()?;
        harness.expect_undisturbed(before)?;
        harness.kill("r1s0");
        harness.send_garbage_as("r1s0", "r0s0")?;
        harness.expect_service()
    }
}

/// Returns what the receiver counted.
fn lose_bursts(harness: &mut Harness, length: u32) -> Result<Counters> {
    let before = harness.calm()?;
    harness.lose_bursts("r0s0", length)?;
    harness.wait_until("r1s0", "has missed 200 datagrams", |status| status.counters.datagrams_lost >= 200)?;
    harness.expect_undisturbed(before)?;
    ensure!(harness.status("r0s0")?.counters.retransmissions_sent > 0, "nothing needed repair");
    Ok(harness.status("r1s0")?.counters)
}
