//! What needs an operator's decision, and the tools for it.

use anyhow::{Context, Result, ensure};
use protocol::Stuck;

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

scenarios! {
    /// A replica never comes back after everything has died. The rest wait until the operator lets them go on.
    accept_loss(harness: grid(2, 1)) {
        harness.kill_arbiter_while_all_serve()?;
        harness.kill_everything();
        harness.wipe("r1s0")?;
        harness.start("arbiter")?;
        harness.start("r0s0")?;
        harness.wait_until("r0s0", "waits for r1s0", |status| matches!(status.stuck, Some(Stuck::Missing { .. })))?;
        harness.expect_no_service("r0s0")?;
        harness.operate(&["recover", "accept-loss", "--shard", "0", "--lose-acknowledged-answers"])?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        harness.rebuild_configuration()?;
        harness.prove_alone("r1s0")
    }

    /// Every voter loses its disk, and a replica is killed. Only an operator, with that replica's word, ends the wait.
    rebuild_the_configuration(harness: grid(2, 1)) {
        harness.allow_alarm("has no configuration");
        harness.kill_arbiter_while_all_serve()?;
        harness.wipe("arbiter")?;
        harness.expect_service()?;
        harness.kill("r1s0");
        harness.expect_log("r0s0", "too few of its voters count")?;
        harness.start("arbiter")?;
        harness.expect_log("r0s0", "it has lost its disk")?;
        harness.expect_no_service("r0s0")?;
        ensure!(harness.operate(&["recover", "rebuild-configuration"]).is_err(), "a configuration was rebuilt without r1s0");
        harness.start("r1s0")?;
        harness.rebuild_configuration()?;
        harness.prove_alone("r1s0")
    }

    /// Every voter's disk is rolled back, far more than is allowed for. A node that saw a newer configuration raises the alarm.
    configuration_rolled_back(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        const ALARM: &str = "the arbiter has no configuration of epoch";
        harness.allow_alarm("has no configuration");
        let old = harness.configuration().context("the arbiter has no configuration to save")?;
        harness.save_disk("arbiter")?;
        harness.kill("r1s0");
        harness.wait_until_left_out("r1s0")?;
        harness.start("r1s0")?;
        harness.wait_until_all_serve()?;
        harness.roll_back("arbiter")?;
        harness.expect_service()?;
        let seen = harness.status("r0s0")?.epoch;
        ensure!(seen > old.epoch, "the saved configuration is still the newest");

        // A node that had kept running would hand the voters the record that it last saw.
        harness.kill_together(["r0s0", "r1s0"]);
        harness.start("arbiter")?;
        harness.start("r0s0")?;
        harness.expect_log("r0s0", ALARM)?;
        harness.expect_no_service("r0s0")?;
        ensure!(harness.status("r0s0")?.epoch == seen, "r0s0 has left epoch {seen}");
        ensure!(harness.configuration() == Some(old), "a node has replaced the old configuration");
        ensure!(harness.operate(&["recover", "rebuild-configuration"]).is_err(), "a configuration was rebuilt without r1s0");

        harness.start("r1s0")?;
        harness.rebuild_configuration()?;
        harness.prove_alone("r1s0")
    }

    /// With `min_copies = 2` a lone survivor refuses, so that even losing its disk loses no answer.
    min_copies(harness: grid(2, 1).set("min_copies", 2)) {
        harness.kill("r1s0");
        // Rule 16: with no spare to stand in, no epoch leaves the dead replica out.
        harness.wait_until("r0s0", "waits for a second copy", |status| {
            matches!(status.stuck, Some(Stuck::TooFewCopies { .. })) && status.members.len() == 2
        })?;
        let before = harness.counts().refused;
        harness.wait("requests are refused", |harness| Ok(harness.counts().refused > before))?;
        harness.expect_no_service("r0s0")?;
        harness.start("r1s0")?;
        harness.expect_service()
    }

    /// `inspect` lists the same commands at the same positions from the disks of a survivor and a rejoined node.
    inspect_agrees(harness: grid(2, 1).long_log().set("checkpoint_every", "32 MiB")) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        harness.wait_until_all_serve()?;
        harness.expect_service()?;
        harness.kill_everything();
        expect_the_same_commands(harness, ["r0s0", "r1s0"])
    }
}

fn expect_the_same_commands(harness: &mut Harness, nodes: [&str; 2]) -> Result<()> {
    let (mut from, mut to) = (0, u64::MAX);
    for node in nodes {
        let report = harness.inspect(node)?;
        from = from.max(report.checkpoint.context("a member has a checkpoint")?.applied.slot.0 + 1);
        to = to.min(report.log.committed.slot.0);
    }
    let options = ["--commands", "--from", &from.to_string(), "--to", &to.to_string()];
    let [first, second] = nodes.map(|node| harness.run_inspect(node, &options));
    let (first, second) = (first?, second?);
    ensure!(first == second, "the commands of slots {from} to {to} differ");
    ensure!(first.contains("authorize"), "slots {from} to {to} list no authorization");
    harness.note(format_args!("both list the same {} lines", first.lines().count()));
    Ok(())
}
