//! What needs an operator's decision, and the tools for it.

use anyhow::{Context, Result, ensure};
use protocol::Stuck;

use crate::setup::{Because, grid};
use crate::trial::Trial;

stories! {
    /// A copy never comes back after everything has died. The rest wait until the operator lets them go on.
    accept_loss(trial: grid(2, 1)) {
        trial.kill_arbiter_while_all_serve()?;
        trial.kill_everything();
        trial.wipe("r1s0")?;
        trial.start("arbiter")?;
        trial.start("r0s0")?;
        trial.wait_until("r0s0", "waits for r1s0", |status| matches!(status.stuck, Some(Stuck::Missing { .. })))?;
        trial.expect_no_service("r0s0")?;
        trial.operate(&["recover", "accept-loss", "--shard", "0", "--lose-acknowledged-answers"])?;
        trial.expect_service()?;
        trial.start("r1s0")?;
        trial.prove_alone("r1s0")
    }

    /// The arbiter loses its record. Service goes on until a tie needs breaking, and again once it is rebuilt.
    rebuild_the_record(trial: grid(2, 1)) {
        trial.allow_alarm("has no record");
        trial.kill_arbiter_while_all_serve()?;
        trial.wipe("arbiter")?;
        trial.start("arbiter")?;
        trial.expect_log("arbiter", "has no record")?;
        outlive_a_lost_record(trial)
    }

    /// The arbiter's record is rolled back. Nodes that saw a newer one raise the alarm, and wait for its rebuilding.
    record_rolled_back(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        const ALARM: &str = "the arbiter has no record of epoch";
        trial.allow_alarm("has no record");
        let old = trial.record().context("the arbiter has no record to save")?;
        trial.save_disk("arbiter")?;
        trial.kill("r1s0");
        trial.wait_until_left_out("r1s0")?;
        trial.start("r1s0")?;
        trial.wait_until_all_serve()?;
        trial.roll_back("arbiter")?;
        trial.start("arbiter")?;
        trial.expect_service()?;
        let seen = trial.calm()?.epoch;
        ensure!(seen > old.epoch, "the saved record is still the newest");

        trial.kill("r1s0");
        trial.expect_log("r0s0", ALARM)?;
        trial.expect_no_service("r0s0")?;
        trial.start("r1s0")?;
        trial.expect_log("r1s0", ALARM)?;
        trial.expect_no_service("r0s0")?;
        for node in trial.nodes() {
            ensure!(trial.status(&node)?.epoch == seen, "{node} has left epoch {seen}");
        }
        ensure!(trial.record() == Some(old), "a node has replaced the old record");
        ensure!(trial.operate(&["recover", "rebuild-record"]).is_err(), "a record was rebuilt over another");

        trial.wipe("arbiter")?;
        trial.start("arbiter")?;
        trial.expect_log("arbiter", "has no record")?;
        trial.operate(&["recover", "rebuild-record"])?;
        trial.prove_alone("r1s0")
    }

    /// With `min_copies = 2` a lone survivor refuses, so that even losing its disk loses no answer.
    min_copies(trial: grid(2, 1).set("min_copies", 2)) {
        trial.kill_and_fail_over(&["r1s0"])?;
        let before = trial.counts().refused;
        trial.wait("requests are refused", |trial| Ok(trial.counts().refused > before))?;
        trial.expect_no_service("r0s0")?;
        trial.start("r1s0")?;
        trial.expect_service()
    }

    /// `inspect` lists the same commands at the same positions from the disks of a survivor and a rejoined node.
    inspect_agrees(trial: grid(2, 1).long_log().set("checkpoint_every", "32 MiB")) {
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.expect_service()?;
        trial.start("r1s0")?;
        trial.wait_until_all_serve()?;
        trial.expect_service()?;
        trial.kill_everything();
        expect_the_same_commands(trial, ["r0s0", "r1s0"])
    }
}

fn expect_the_same_commands(trial: &mut Trial, nodes: [&str; 2]) -> Result<()> {
    let (mut from, mut to) = (0, u64::MAX);
    for node in nodes {
        let report = trial.inspect(node)?;
        from = from.max(report.checkpoint.context("a member has a checkpoint")?.applied.slot.0 + 1);
        to = to.min(report.log.committed.slot.0);
    }
    let options = ["--commands", "--from", &from.to_string(), "--to", &to.to_string()];
    let [first, second] = nodes.map(|node| trial.run_inspect(node, &options));
    let (first, second) = (first?, second?);
    ensure!(first == second, "the commands of slots {from} to {to} differ");
    ensure!(first.contains("authorize"), "slots {from} to {to} list no authorization");
    trial.note(format_args!("both list the same {} lines", first.lines().count()));
    Ok(())
}

/// For a 2x1 whose arbiter has no record: it serves until a tie needs breaking, and again once the record is rebuilt.
pub(super) fn outlive_a_lost_record(trial: &mut Trial) -> Result<()> {
    trial.expect_service()?;
    trial.kill("r1s0");
    trial.expect_log("r0s0", "the arbiter has no record")?;
    trial.expect_no_service("r0s0")?;
    trial.start("r1s0")?;
    trial.wait_until("r1s0", "has read its disk", |status| status.epoch.0 > 0)?;
    trial.operate(&["recover", "rebuild-record"])?;
    trial.prove_alone("r1s0")
}
