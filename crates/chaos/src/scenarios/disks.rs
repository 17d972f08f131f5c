//! Disks fail. Each fault is repaired from another copy or stops its node, and none changes an answer.

use anyhow::{Result, ensure};
use storage::DiskFault;

use super::rejoining::expect_no_copy;
use crate::setup::{Because, Setup, grid};
use crate::trial::{DataFile, Trial};

const DISK_BUDGET: u64 = 8 << 20;

stories! {
    /// A torn tail is dropped, and is not taken for damage.
    torn_tail(trial: grid(2, 1).long_log()) {
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.tear_log("r1s0")?;
        trial.expect_service()?;
        trial.start("r1s0")?;
        expect_no_copy(trial, "r1s0")?;
        trial.prove_alone("r1s0")
    }

    /// A flipped bit in the log is damage, and is not truncated away (Rule 11).
    flipped_bit_in_the_log(trial: grid(2, 1)) {
        flip_a_bit(trial, DataFile::Log)
    }

    /// A flipped bit in a checkpoint is found before it is loaded.
    flipped_bit_in_a_checkpoint(trial: grid(2, 1)) {
        flip_a_bit(trial, DataFile::Part)
    }

    /// So is one in the manifest.
    flipped_bit_in_the_manifest(trial: grid(2, 1)) {
        flip_a_bit(trial, DataFile::Manifest)
    }

    /// Each kind of file goes missing in turn.
    missing_files(trial: grid(2, 1)) {
        for kind in [DataFile::Part, DataFile::Log, DataFile::Manifest, DataFile::Identity] {
            trial.wait_for_checkpoint("r1s0")?;
            trial.kill_and_fail_over(&["r1s0"])?;
            trial.remove_file("r1s0", kind)?;
            trial.start("r1s0")?;
            trial.wait_until_all_serve()?;
        }
        trial.prove_alone("r1s0")
    }

    /// A member is back with a damaged disk, and then with an empty one, before anybody has missed it.
    bad_disk_returns_at_once(trial: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        for kind in [DataFile::Log, DataFile::Part, DataFile::Manifest] {
            trial.wait_for_checkpoint("r1s0")?;
            trial.wait_for_checkpoint("r1s0")?;
            trial.kill("r1s0");
            trial.flip_bit("r1s0", kind)?;
            trial.start("r1s0")?;
            trial.wait_until_all_serve()?;
        }
        trial.expect_log("r1s0", "damaged")?;
        trial.wipe("r1s0")?;
        trial.start("r1s0")?;
        trial.prove_alone("r1s0")
    }

    /// A full disk stops its node with a clear message.
    full_disk(trial: grid(2, 1)) {
        stop_for(trial, DiskFault::Full, "the disk is full")
    }

    /// So does a failed sync.
    failed_sync(trial: grid(2, 1)) {
        stop_for(trial, DiskFault::FailSync, "failed to sync")
    }

    /// A node whose sync hangs still sends frames, and is left out all the same.
    hung_sync(trial: grid(2, 1).relaxed(Because::EvictionIsTheEvidence).set("hung_after", 2_000)) {
        // This node can still evict its peer, which `fail_over` would take for a false eviction and try again.
        trial.break_disk("r0s0", DiskFault::HangSync)?;
        trial.wait_until_left_out("r0s0")?;
        trial.expect_service()?;
        trial.heal()?;
        trial.wait_until_all_serve()?;
        trial.prove_alone("r0s0")
    }

    /// The scrub finds rot under a running node and repairs it, before a restart needs the file.
    scrub_finds_rot(trial: grid(2, 1)) {
        trial.wait_for_checkpoint("r1s0")?;
        trial.wait_for_checkpoint("r1s0")?;
        trial.flip_bit("r1s0", DataFile::Part)?;
        trial.wait_until("r1s0", "has found the rot", |status| status.counters.rot_found > 0)?;
        trial.wait_for_checkpoint("r1s0")?;
        trial.kill("r1s0");
        let damage = trial.inspect("r1s0")?.damage;
        ensure!(damage.is_empty(), "the rot is still there: {damage:?}");
        trial.start("r1s0")?;
        trial.prove_alone("r1s0")
    }

    /// Log and checkpoints each write more than the disk budget, old IDs are forgotten, and the budget holds.
    bounded_disk(trial: tight_budget()) {
        trial.wait("the budget has been written over, and IDs forgotten", |trial| {
            let used = trial.disk_bytes("r0s0").max(trial.disk_bytes("r1s0"));
            ensure!(used <= DISK_BUDGET, "a node uses {used} bytes of disk");
            let status = trial.status("r0s0")?;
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

fn flip_a_bit(trial: &mut Trial, kind: DataFile) -> Result<()> {
    trial.wait_for_checkpoint("r1s0")?;
    trial.wait_for_checkpoint("r1s0")?;
    trial.kill_and_fail_over(&["r1s0"])?;
    trial.flip_bit("r1s0", kind)?;
    trial.start("r1s0")?;
    trial.expect_log("r1s0", "damaged")?;
    trial.prove_alone("r1s0")
}

fn stop_for(trial: &mut Trial, fault: DiskFault, message: &str) -> Result<()> {
    trial.fail_over(&["r1s0"], |trial| {
        trial.break_disk("r1s0", fault)?;
        trial.expect_exit("r1s0", message)
    })?;
    trial.expect_service()?;
    trial.start("r1s0")?;
    trial.prove_alone("r1s0")
}
