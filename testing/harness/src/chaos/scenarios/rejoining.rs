//! A node comes back by the cheapest safe way, while slots keep filling.

use anyhow::{Result, ensure};
use protocol::Counters;
use types::{Class, Outcome};

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

scenarios! {
    /// A node that was evicted for a pause keeps its memory, and fetches only the slots that it missed.
    paused_node_keeps_its_memory(harness: grid(2, 1).long_log()) {
        harness.wait_for_checkpoint("r1s0")?;
        let recoveries = harness.count_in_log("r1s0", "recovered from disk");
        let evictions = harness.status("r1s0")?.counters.evictions;
        harness.freeze_and_fail_over("r1s0")?;
        harness.expect_service()?;
        harness.thaw("r1s0");
        harness.wait_until("r1s0", "knows of its eviction", |status| status.counters.evictions > evictions)?;
        expect_no_replica(harness, "r1s0")?;
        ensure!(harness.count_in_log("r1s0", "recovered from disk") == recoveries, "it read its disk again");
        harness.prove_alone("r1s0")
    }

    /// A restarted node loads its own checkpoint and log, and copies nothing.
    restart_from_own_checkpoint(harness: grid(2, 1).long_log()) {
        harness.wait_for_checkpoint("r1s0")?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        expect_no_replica(harness, "r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// A node with an empty disk copies its shard and replays what it missed, and serves nothing before that.
    rejoin_while_slots_keep_filling(harness: grid(2, 1).slow_copy().at_rate(20_000)) {
        begin_copy(harness, "r1s0")?;
        harness.expect_service()?;
        harness.wait("r1s0 serves", |harness| {
            let server::admin::NodeReport { status, outcomes, .. } = harness.report("r1s0")?;
            let decided: u64 = (0..=u8::MAX).zip(outcomes).filter(|&(code, _)| Outcome(code).class() == Class::Decided).map(|(_, count)| count).sum();
            // Only a member can be evicted, so after an eviction it has caught up once already.
            let is_joining = status.state == protocol::State::Joining && status.counters.evictions == 0;
            ensure!(!is_joining || decided + status.counters.applied == 0, "r1s0 answered before it had caught up");
            Ok(!is_joining)
        })?;
        harness.prove_alone("r1s0")
    }

    /// Holds, caps and freezes come back from a node's own checkpoint, and reach an empty disk, while holds expire.
    holds_survive_restart_and_copy(harness: grid(2, 1).long_log().with_cards()) {
        harness.wait_for_checkpoint("r1s0")?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        expect_no_replica(harness, "r1s0")?;
        harness.prove_alone("r1s0")?;
        harness.wipe("r0s0")?;
        harness.heal()?;
        harness.prove_alone("r0s0")
    }

    /// Postings, arrears, refunds and partial reversals go on through a failover each way, and reach an empty disk.
    arrears_survive_failovers_and_copy(harness: grid(2, 1).long_log().with_clearing()) {
        harness.wait_for_checkpoint("r1s0")?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        harness.prove_alone("r1s0")?;
        harness.wipe("r0s0")?;
        harness.heal()?;
        harness.prove_alone("r0s0")
    }

    /// A whole replica set is replaced by empty disks.
    empty_disks(harness: grid(2, 2)) {
        harness.wait_for_checkpoint("r1s0")?;
        harness.kill_and_fail_over(&["r0s0", "r0s1"])?;
        harness.wipe("r0s0")?;
        harness.wipe("r0s1")?;
        harness.heal()?;
        harness.wait_until_all_serve()?;
        harness.prove_alone("r0s0")?;
        harness.prove_alone("r0s1")
    }

    /// A node was away until the log had wrapped, so its disk is too old and it needs a copy.
    old_disk(harness: grid(2, 1).set("log_bytes", "1 MiB").at_rate(20_000).set("checkpoint_every", "128 KiB")) {
        harness.kill_and_fail_over(&["r1s0"])?;
        // The counter has a payment's 35 bytes, of which the log stores as few as the ten random ones.
        let wrapped = harness.status("r0s0")?.counters.logged_bytes + (4 << 20);
        harness.wait_until("r0s0", "has wrapped its log", |status| status.counters.logged_bytes > wrapped)?;
        harness.start("r1s0")?;
        harness.expect_log("r1s0", "a whole copy is needed")?;
        harness.prove_alone("r1s0")
    }

    /// A node comes back at once, with its disk as it was some epochs ago.
    rolled_back_disk(harness: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        harness.save_disk("r1s0")?;
        harness.wait_until_all_serve()?;
        harness.kill("r0s0");
        harness.expect_service()?;
        harness.start("r0s0")?;
        harness.wait_until_all_serve()?;
        harness.roll_back("r1s0")?;
        harness.start("r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// The source dies halfway through a copy, and the joiner goes on from another.
    source_dies_during_a_copy(harness: grid(3, 1).slow_copy()) {
        let source = begin_copy(harness, "r2s0")?;
        harness.kill_and_fail_over(&[source])?;
        harness.prove_alone("r2s0")
    }

    /// The only source dies halfway through a copy, and half a copy is not taken for a whole one.
    only_source_dies_during_a_copy(harness: grid(2, 1).slow_copy()) {
        begin_copy(harness, "r1s0")?;
        harness.kill("r0s0");
        harness.expect_no_service("r1s0")?;
        harness.start("r0s0")?;
        harness.prove_alone("r1s0")
    }

    /// The joiner dies halfway through its copy.
    joiner_dies_during_a_copy(harness: grid(2, 1).slow_copy()) {
        begin_copy(harness, "r1s0")?;
        harness.kill("r1s0");
        harness.start("r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// A member that is not the source dies halfway through a copy, so the epoch changes under the joiner.
    epoch_changes_during_a_copy(harness: grid(3, 1).slow_copy()) {
        let other = if begin_copy(harness, "r2s0")? == "r0s0" { "r1s0" } else { "r0s0" };
        harness.kill_and_fail_over(&[other])?;
        harness.prove_alone("r2s0")
    }

    /// A node of another shard dies halfway through a copy.
    bystander_dies_during_a_copy(harness: grid(2, 2).slow_copy()) {
        begin_copy(harness, "r1s0")?;
        harness.kill_and_fail_over(&["r0s1"])?;
        harness.prove_alone("r1s0")
    }

    /// After everything has died, nothing is served until every replica is back (Rule 10).
    cold_start(harness: grid(3, 1)) {
        harness.wait_for_checkpoint("r0s0")?;
        harness.kill_arbiter_while_all_serve()?;
        harness.kill_everything();
        for process in ["r2s0", "arbiter", "r0s0"] {
            harness.start(process)?;
        }
        harness.expect_no_service("r0s0")?;
        harness.start("r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// One disk is empty after everything has died, and is not taken for the truth. Nothing is lost when the operator gives it up.
    cold_start_with_an_empty_disk(harness: grid(2, 1)) {
        harness.kill_arbiter_while_all_serve()?;
        harness.kill_everything();
        harness.wipe("r0s0")?;
        harness.heal()?;
        harness.wait_until("r1s0", "waits for r0s0", |status| matches!(status.stuck, Some(protocol::Stuck::Missing { .. })))?;
        harness.expect_no_service("r1s0")?;
        harness.wait_until_all_serve_without_folders_of(harness.named(&["r0s0"]))?;
        harness.prove_alone("r0s0")
    }
}

/// Wipes the node, and starts it. Returns its source once it is halfway through copying.
fn begin_copy(harness: &mut Harness, node: &str) -> Result<String> {
    harness.nodes().iter().try_for_each(|source| harness.wait_for_checkpoint(source))?;
    harness.kill_and_fail_over(&[node])?;
    harness.wipe(node)?;
    harness.start(node)?;
    harness.wait_until_copying(node)
}

/// Waits until the node serves, and demands that the log was enough for that.
pub(super) fn expect_no_replica(harness: &mut Harness, node: &str) -> Result<()> {
    harness.wait_until_serving(node)?;
    let Counters { copied_bytes, fetched_bytes, .. } = harness.status(node)?.counters;
    ensure!(
        copied_bytes == 0 && fetched_bytes > 0,
        "{node} copied {copied_bytes} bytes, and fetched {fetched_bytes}"
    );
    Ok(())
}
