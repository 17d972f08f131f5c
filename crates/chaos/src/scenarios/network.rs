//! Links and clocks go wrong, within their bounds and beyond.

use anyhow::{Result, ensure};
use protocol::Counters;

use crate::setup::{Because, grid};
use crate::trial::Trial;

stories! {
    /// Two replicas lose each other, while both still reach gateways and the arbiter. Just one goes on.
    partition_between_replicas(trial: grid(2, 1)) {
        trial.partition("r1s0")?;
        trial.wait("one is left out", |trial| Ok(trial.members().is_some_and(|members| members.len() == 1)))?;
        trial.expect_service()?;
        trial.let_run(500)
    }

    /// One link of three replicas fails one way.
    one_way_partition(trial: grid(3, 1)) {
        trial.cut("r0s0", "r2s0")?;
        trial.wait("one is left out", |trial| Ok(trial.members().is_some_and(|members| members.len() == 2)))?;
        trial.expect_service()
    }

    /// A node that reaches only its gateways answers none of them.
    isolated_node(trial: grid(2, 1)) {
        trial.fail_over(&["r0s0"], |trial| {
            trial.cut_from_arbiter("r0s0")?;
            trial.partition("r0s0")
        })?;
        trial.expect_service()
    }

    /// Three datagrams lost in a row are ordinary: repaired, with no suspicion and no refusal.
    three_losses_in_a_row(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let counters = lose_bursts(trial, 3)?;
        ensure!(counters.losses_beyond_bound == 0, "three losses were counted as a breach: {counters:?}");
        Ok(())
    }

    /// Four are counted as a breach of the bound, and repaired all the same.
    four_losses_in_a_row(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let counters = lose_bursts(trial, 4)?;
        ensure!(counters.losses_beyond_bound > 0, "four losses were not counted as a breach: {counters:?}");
        Ok(())
    }

    /// Skew, drift and jitter within the bound disturb nothing.
    skew_within_the_bound(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = trial.calm()?;
        trial.skew("r0s0", 20)?;
        trial.skew("r1s0", -20)?;
        trial.let_run(2_000)?;
        trial.expect_undisturbed(before)
    }

    /// A clock that is a second ahead, and then one as far behind, is left out until it is right again.
    skew_far_beyond_the_bound(trial: grid(3, 1).relaxed(Because::EvictionIsTheEvidence)) {
        for (node, millis) in [("r0s0", 1_000), ("r2s0", -1_000)] {
            trial.skew(node, millis)?;
            trial.wait_until_left_out(node)?;
            trial.expect_service()?;
            trial.heal()?;
            trial.wait_until_all_serve()?;
        }
        Ok(())
    }

    /// Skew beyond its bound and bursts of four losses, at the strictest settings, cost time and reorder nothing.
    skew_and_four_lost_packets(trial: grid(2, 1).strict_timing()) {
        trial.lose_bursts("r0s0", 4)?;
        trial.skew("r1s0", 8)?;
        trial.let_run(1_500)?;
        trial.expect_service()
    }

    /// Frames are split to fit an MTU of 1,500, on links that lose, repeat and reorder the pieces.
    mtu_1500(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).set("mtu", 1_500).set("slot_micros", 10_000).set("crash_after", 100).at_rate(40_000)) {
        let before = trial.calm()?;
        trial.add_noise("r0s0", 3)?;
        trial.add_noise("r1s1", 3)?;
        trial.let_run(1_000)?;
        ensure!(trial.calm()?.epoch == before.epoch, "noise changed the epoch");
        trial.kill("r1s0");
        trial.expect_service()
    }

    /// Malformed datagrams and bytes at every port disturb nothing.
    garbage_at_every_port(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = trial.calm()?;
        trial.send_garbage_everywhere()?;
        trial.expect_undisturbed(before)?;
        trial.kill("r1s0");
        trial.send_garbage_as("r1s0", "r0s0")?;
        trial.expect_service()
    }
}

/// Returns what the receiver counted.
fn lose_bursts(trial: &mut Trial, length: u32) -> Result<Counters> {
    let before = trial.calm()?;
    trial.lose_bursts("r0s0", length)?;
    trial.wait_until("r1s0", "has missed 200 datagrams", |status| status.counters.datagrams_lost >= 200)?;
    trial.expect_undisturbed(before)?;
    ensure!(trial.status("r0s0")?.counters.repairs_sent > 0, "nothing needed repair");
    Ok(trial.status("r1s0")?.counters)
}
