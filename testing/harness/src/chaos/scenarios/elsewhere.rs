//! Bugs that other replicated systems have shipped, each told as it would happen here.

use protocol::Stage;
use storage::DiskFault;

use crate::chaos::setup::{Because, grid};

scenarios! {
    /// Kafka, 2013: the members shrank to one, which died, and a stale replica took over.
    kafka_stale_replica_takes_over(harness: grid(2, 1)) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.kill("r0s0");
        harness.start("r1s0")?;
        harness.expect_no_service("r1s0")?;
        harness.start("r0s0")?;
        harness.prove_alone("r1s0")
    }

    /// Kafka, KIP-966: the first replica back had lost the end of its log, and the others truncated to match.
    kafka_short_log_wins(harness: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        harness.save_disk("r0s0")?;
        harness.wait_until_all_serve()?;
        harness.expect_service()?;
        harness.kill_everything();
        harness.roll_back("r0s0")?;
        harness.start("arbiter")?;
        harness.start("r0s0")?;
        harness.expect_no_service("r0s0")?;
        harness.start("r1s0")?;
        harness.prove_alone("r0s0")
    }

    /// Kafka, KIP-101 and KIP-279: a replica kept slots that were never committed, through two quick failovers.
    kafka_forked_logs(harness: grid(3, 1)) {
        // Only r2s0 now gets every sequencer's frames, so it logs slots that the others never get.
        harness.kill_arbiter_while_all_serve()?;
        harness.cut("r2s0", "r0s0")?;
        harness.cut("r2s0", "r1s0")?;
        harness.let_run(100)?;
        let shared = harness.status("r0s0")?.durable.slot;
        harness.wait_until("r2s0", "holds more than r0s0", |status| status.durable.slot > shared)?;
        harness.kill("r2s0");
        harness.start("arbiter")?;
        harness.expect_service()?;
        harness.kill_and_fail_over(&["r0s0"])?;
        harness.expect_service()?;
        harness.start("r2s0")?;
        harness.expect_log("r2s0", "uncommitted entries")?;
        harness.prove_alone("r2s0")
    }

    /// Kafka, KIP-903: a node was admitted on its word that it had caught up, given before it lost its disk.
    kafka_caught_up_before_the_reboot(harness: grid(2, 1)) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.cut_from_arbiter("r0s0")?;
        harness.start("r1s0")?;
        harness.wait_until("r1s0", "is ready", |status| status.progress.is_some_and(|it| it.stage == Stage::Ready))?;
        harness.wipe("r1s0")?;
        harness.heal()?;
        harness.prove_alone("r1s0")
    }

    /// Aerospike, 2018: long pauses with skewed clocks lost commits, and writes that had failed took effect.
    aerospike_long_pauses_and_skew(harness: grid(2, 1)) {
        for (node, millis) in [("r0s0", 3_000), ("r1s0", -3_000)] {
            harness.skew(node, millis)?;
            harness.freeze(node);
            harness.let_run(2_200)?;
            harness.thaw(node);
            harness.let_run(300)?;
            harness.heal()?;
            harness.wait_until_all_serve()?;
        }
        Ok(())
    }

    /// TigerBeetle: a reformatted replica forgot its promises, and stood in for the one that it had been.
    tigerbeetle_reformatted_replica(harness: grid(2, 1)) {
        harness.kill_arbiter_while_all_serve()?;
        harness.freeze("r0s0");
        harness.wipe("r1s0")?;
        harness.start("arbiter")?;
        harness.start("r1s0")?;
        harness.expect_no_service("r1s0")?;
        harness.thaw("r0s0");
        harness.prove_alone("r1s0")
    }

    /// TigerBeetle: a lagging replica never caught up under load. This one has a slow disk and a short log too.
    tigerbeetle_lagging_replica(harness: grid(2, 1).slow_copy().at_rate(20_000).set("log_bytes", "4 MiB")) {
        harness.wait_for_checkpoint("r0s0")?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.wipe("r1s0")?;
        harness.start("r1s0")?;
        harness.break_disk("r1s0", DiskFault::Slow { micros: 10_000 })?;
        harness.prove_alone("r1s0")
    }

    /// PostgreSQL, 2018: a failed sync was tried again and reported success. Here even a lone survivor stops.
    postgresql_retried_sync(harness: grid(2, 1)) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.expect_service()?;
        harness.break_disk("r0s0", DiskFault::FailSync)?;
        harness.expect_exit("r0s0", "failed to sync")?;
        harness.start("r0s0")?;
        harness.prove_alone("r0s0")
    }
}
