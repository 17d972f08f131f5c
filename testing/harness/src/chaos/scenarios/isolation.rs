//! A shard in trouble causes no eviction, refusal or unknown on another.

use anyhow::Result;
use types::{Kind, Outcome};

use crate::chaos::setup::{Because, Setup, grid};
use crate::rig::Harness;

scenarios! {
    /// A whole shard is killed, with the routers in its nodes and the clocks that the others follow first.
    killed_shard_disturbs_no_other(harness: three_shards()) {
        stop_first_shard(harness, |harness| harness.kill_together(FIRST_SHARD))
    }

    /// The same behind routers that run on their own.
    killed_shard_behind_routers_disturbs_no_other(harness: three_shards().with_routers(2)) {
        stop_first_shard(harness, |harness| harness.kill_together(FIRST_SHARD))
    }

    /// A whole shard is frozen, and keeps its gateways' connections open.
    frozen_shard_disturbs_no_other(harness: three_shards()) {
        stop_first_shard(harness, |harness| FIRST_SHARD.iter().for_each(|node| harness.freeze(node)))
    }

    /// A shard fails over and takes its replica back, and no other changes epoch.
    failover_disturbs_no_other_shard(harness: three_shards()) {
        let bystanders = harness.bystanders_of(0)?;
        harness.kill_and_fail_over(&["r0s0"])?;
        harness.expect_service()?;
        harness.expect_bystanders_undisturbed(&bystanders)
    }

    /// One replica, and then both, are stopped for 30 ms of every 40.
    stuttering_shard_disturbs_no_other(harness: three_shards()) {
        let bystanders = harness.bystanders_of(0)?;
        harness.stutter(&FIRST_SHARD[..1], 50);
        harness.stutter(&FIRST_SHARD, 50);
        harness.expect_bystanders_undisturbed(&bystanders)
    }

    /// One shard is offered far more than its frames carry, and refuses it.
    overloaded_shard_disturbs_no_other(harness: three_shards().with_routers(2).set("frame_bytes", "1 KiB")) {
        let bystanders = harness.bystanders_of(harness.shard_for(1))?;
        harness.flood(500_000, Kind::READ, &[], Outcome::OVERLOADED)?;
        harness.expect_bystanders_undisturbed(&bystanders)
    }

    /// A retry storm on one shard evicts nobody, not even there, and is refused nowhere else.
    retry_storm_disturbs_no_other_shard(harness: three_shards().set("frame_bytes", "1 KiB").set("checkpoint_every", "4 MiB")) {
        let (before, bystanders) = (harness.calm()?, harness.bystanders_of(0)?);
        let mut storm = harness.connect_storm()?;
        harness.send_retries_until(&mut storm, 400_000)?;
        harness.expect_storm_to_end(storm)?;
        anyhow::ensure!(harness.calm()?.seals == before.seals, "the storm ended an epoch");
        harness.expect_bystanders_undisturbed(&bystanders)
    }

    /// One account gets half of all requests, and nothing is refused on any shard.
    hot_account(harness: three_shards().with_hot_account().at_rate(30_000)) {
        let before = harness.calm()?;
        harness.let_run(3_000)?;
        harness.expect_undisturbed(before)
    }

    /// Sixty-six nodes, more than one word has bits, lose the last of them and then a whole shard.
    sixty_six_nodes(harness: grid(2, 33).with_routers(2).relaxed(Because::TooManyNodes).deadline(20_000)
        .set("log_bytes", "8 MiB").set("frame_bytes", "16 KiB").set("slot_micros", 20_000).set("crash_after", 150).set("hung_after", 1_000))
    {
        let bystanders = harness.bystanders_of(32)?;
        harness.kill_and_fail_over(&["r1s32"])?;
        harness.expect_service()?;
        harness.kill("r0s32");
        harness.expect_bystanders_to_serve(&bystanders)?;
        harness.expect_bystanders_undisturbed(&bystanders)?;
        harness.operate(&["status"])
    }
}

const FIRST_SHARD: [&str; 2] = ["r0s0", "r1s0"];

fn three_shards() -> Setup {
    grid(2, 3).relaxed(Because::NothingMayBeDisturbed)
}

/// The shard stays down until the load has given up on some of its requests, and the others serve before and after that.
fn stop_first_shard(harness: &mut Harness, stop: fn(&mut Harness)) -> Result<()> {
    let bystanders = harness.bystanders_of(0)?;
    stop(harness);
    harness.expect_bystanders_to_serve(&bystanders)?;
    harness
        .wait("gateways give up", |harness| Ok(harness.counts().unknown + harness.counts().refused > 0))?;
    harness.expect_bystanders_to_serve(&bystanders)?;
    harness.expect_bystanders_undisturbed(&bystanders)
}
