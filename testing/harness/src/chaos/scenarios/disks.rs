//! Disks fail. Each fault is repaired from another replica or stops its node, and none changes an answer.

use anyhow::{Result, ensure};
use storage::DiskFault;

use super::rejoining::expect_no_replica;
use crate::chaos::setup::{Because, Setup, grid};
use crate::rig::{DataFile, Harness};

const DISK_BUDGET: u64 = 8 << 20;

scenarios! {
    /// A torn tail is dropped, and is not taken for damage.
    torn_tail(harness: grid(2, 1).long_log()) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.tear_log("r1s0")?;
        harness.expect_service()?;
        harness.start("r1s0")?;
        expect_no_replica(harness, "r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// A flipped bit in the log is damage, and is not truncated away (Rule 11).
    flipped_bit_in_the_log(harness: grid(2, 1)) {
        flip_a_bit(harness, DataFile::Log)
    }

    /// A flipped bit in a checkpoint is found before it is loaded.
    flipped_bit_in_a_checkpoint(harness: grid(2, 1)) {
        flip_a_bit(harness, DataFile::Part)
    }

    /// So is one in the manifest.
    flipped_bit_in_the_manifest(harness: grid(2, 1)) {
        flip_a_bit(harness, DataFile::Manifest)
    }

    /// Each kind of file goes missing in turn.
    missing_files(harness: grid(2, 1)) {
        for kind in [DataFile::Part, DataFile::Log, DataFile::Manifest, DataFile::Identity] {
            harness.wait_for_checkpoint("r1s0")?;
            harness.kill_and_fail_over(&["r1s0"])?;
            harness.remove_file("r1s0", kind)?;
            harness.start("r1s0")?;
            harness.wait_until_all_serve()?;
        }
        harness.prove_alone("r1s0")
    }

    /// A member is back with a damaged disk, and then with an empty one, before anybody has missed it.
    bad_disk_returns_at_once(harness: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        for kind in [DataFile::Log, DataFile::Part, DataFile::Manifest] {
            harness.wait_for_checkpoint("r1s0")?;
            harness.wait_for_checkpoint("r1s0")?;
            harness.kill("r1s0");
            harness.flip_bit("r1s0", kind)?;
            harness.start("r1s0")?;
            harness.wait_until_all_serve()?;
        }
        harness.expect_log("r1s0", "damaged")?;
        harness.wipe("r1s0")?;
        harness.start("r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// A full disk stops its node with a clear message.
    full_disk(harness: grid(2, 1)) {
        stop_for(harness, DiskFault::Full, "the disk is full")
    }

    /// So does a failed sync.
    failed_sync(harness: grid(2, 1)) {
        stop_for(harness, DiskFault::FailSync, "failed to sync")
    }

    /// A node whose sync hangs still sends frames, and is left out all the same.
    hung_sync(harness: grid(2, 1).relaxed(Because::EvictionIsTheEvidence).set("hung_after", 2_000)) {
        // This node can still evict its peer, which `fail_over` would take for a false eviction and try again.
        harness.break_disk("r0s0", DiskFault::HangSync)?;
        harness.wait_until_left_out("r0s0")?;
        harness.expect_service()?;
        harness.heal()?;
        harness.wait_until_all_serve()?;
        harness.prove_alone("r0s0")
    }

    /// The scrub finds corruption under a running node and repairs it, before a restart needs the file.
    scrub_finds_corruption(harness: grid(2, 1)) {
        harness.wait_for_checkpoint("r1s0")?;
        harness.wait_for_checkpoint("r1s0")?;
        harness.flip_bit("r1s0", DataFile::Part)?;
        harness.wait_until("r1s0", "has found the corruption", |status| status.counters.corruption_found > 0)?;
        harness.wait_for_checkpoint("r1s0")?;
        harness.kill("r1s0");
        let damage = harness.inspect("r1s0")?.damage;
        ensure!(damage.is_empty(), "the corruption is still there: {damage:?}");
        harness.start("r1s0")?;
        harness.prove_alone("r1s0")
    }

    /// Log and checkpoints each write more than the disk budget, old IDs are forgotten, and the budget holds.
    bounded_disk(harness: tight_budget()) {
        harness.wait("the budget has been written over, and IDs forgotten", |harness| {
            let used = harness.disk_bytes("r0s0").max(harness.disk_bytes("r1s0"));
            ensure!(used <= DISK_BUDGET, "a node uses {used} bytes of disk");
            let status = harness.status("r0s0")?;
            let has_forgotten = status.ledger.is_some_and(|ledger| ledger.horizon_millis > 0);
            Ok(has_forgotten && status.counters.logged_bytes.min(status.counters.checkpoint_bytes) > DISK_BUDGET)
        })
    }
}

fn tight_budget() -> Setup {
    grid(2, 1)
        .at_rate(40_000)
        .set("disk_budget", DISK_BUDGET)
        .set("account_memory", "1 MiB")
        .set("id_memory", "3 MiB")
        .set("log_bytes", "1 MiB")
        .set("checkpoint_every", "256 KiB")
        .set("retry_window_millis", 1_000)
}

fn flip_a_bit(harness: &mut Harness, kind: DataFile) -> Result<()> {
    harness.wait_for_checkpoint("r1s0")?;
    harness.wait_for_checkpoint("r1s0")?;
    harness.kill_and_fail_over(&["r1s0"])?;
    harness.flip_bit("r1s0", kind)?;
    harness.start("r1s0")?;
    harness.expect_log("r1s0", "damaged")?;
    harness.prove_alone("r1s0")
}

fn stop_for(harness: &mut Harness, fault: DiskFault, message: &str) -> Result<()> {
    harness.fail_over(&["r1s0"], |harness| {
        harness.break_disk("r1s0", fault)?;
        harness.expect_exit("r1s0", message)
    })?;
    harness.expect_service()?;
    harness.start("r1s0")?;
    harness.prove_alone("r1s0")
}
