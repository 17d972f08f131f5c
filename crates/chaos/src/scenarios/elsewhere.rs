//! Bugs that other replicated systems have shipped, each told as it would happen here.

use protocol::Stage;
use storage::DiskFault;

use crate::setup::{Because, grid};

stories! {
    /// Kafka, 2013: the members shrank to one, which died, and a stale replica took over.
    kafka_stale_replica_takes_over(trial: grid(2, 1)) {
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.expect_service()?;
        trial.kill("r0s0");
        trial.start("r1s0")?;
        trial.expect_no_service("r1s0")?;
        trial.start("r0s0")?;
        trial.prove_alone("r1s0")
    }

    /// Kafka, KIP-966: the first replica back had lost the end of its log, and the others truncated to match.
    kafka_short_log_wins(trial: grid(2, 1).relaxed(Because::NodeMustNotBeMissed)) {
        trial.save_disk("r0s0")?;
        trial.wait_until_all_serve()?;
        trial.expect_service()?;
        trial.kill_everything();
        trial.roll_back("r0s0")?;
        trial.start("arbiter")?;
        trial.start("r0s0")?;
        trial.expect_no_service("r0s0")?;
        trial.start("r1s0")?;
        trial.prove_alone("r0s0")
    }

    /// Kafka, KIP-101 and KIP-279: a replica kept slots that were never committed, through two quick failovers.
    kafka_forked_logs(trial: grid(3, 1)) {
        // Only r2s0 now gets every lane's frames, so it logs slots that the others never hold.
        trial.kill_arbiter_while_all_serve()?;
        trial.cut("r2s0", "r0s0")?;
        trial.cut("r2s0", "r1s0")?;
        trial.let_run(100)?;
        let shared = trial.status("r0s0")?.held.slot;
        trial.wait_until("r2s0", "holds more than r0s0", |status| status.held.slot > shared)?;
        trial.kill("r2s0");
        trial.start("arbiter")?;
        trial.expect_service()?;
        trial.kill_and_fail_over(&["r0s0"])?;
        trial.expect_service()?;
        trial.start("r2s0")?;
        trial.expect_log("r2s0", "uncommitted entries")?;
        trial.prove_alone("r2s0")
    }

    /// Kafka, KIP-903: a node was admitted on its word that it had caught up, given before it lost its disk.
    kafka_caught_up_before_the_reboot(trial: grid(2, 1)) {
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.expect_service()?;
        trial.cut_from_arbiter("r0s0")?;
        trial.start("r1s0")?;
        trial.wait_until("r1s0", "is ready", |status| status.progress.is_some_and(|it| it.stage == Stage::Ready))?;
        trial.wipe("r1s0")?;
        trial.heal()?;
        trial.prove_alone("r1s0")
    }

    /// Aerospike, 2018: long pauses with skewed clocks lost commits, and writes that had failed took effect.
    aerospike_long_pauses_and_skew(trial: grid(2, 1)) {
        for (node, millis) in [("r0s0", 3_000), ("r1s0", -3_000)] {
            trial.skew(node, millis)?;
            trial.freeze(node);
            trial.let_run(2_200)?;
            trial.thaw(node);
            trial.let_run(300)?;
            trial.heal()?;
            trial.wait_until_all_serve()?;
        }
        Ok(())
    }

    /// TigerBeetle: a reformatted replica forgot its promises, and stood in for the one that it had been.
    tigerbeetle_reformatted_replica(trial: grid(2, 1)) {
        trial.kill_arbiter_while_all_serve()?;
        trial.freeze("r0s0");
        trial.wipe("r1s0")?;
        trial.start("arbiter")?;
        trial.start("r1s0")?;
        trial.expect_no_service("r1s0")?;
        trial.thaw("r0s0");
        trial.prove_alone("r1s0")
    }

    /// TigerBeetle: a lagging replica never caught up under load. This one has a slow disk and a short log too.
    tigerbeetle_lagging_replica(trial: grid(2, 1).slow_copy().at_rate(20_000).set("log_bytes", "4 MiB")) {
        trial.wait_for_checkpoint("r0s0")?;
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.wipe("r1s0")?;
        trial.start("r1s0")?;
        trial.break_disk("r1s0", DiskFault::Slow { micros: 10_000 })?;
        trial.prove_alone("r1s0")
    }

    /// PostgreSQL, 2018: a failed sync was tried again and reported success. Here even a lone survivor stops.
    postgresql_retried_sync(trial: grid(2, 1)) {
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.expect_service()?;
        trial.break_disk("r0s0", DiskFault::FailSync)?;
        trial.expect_exit("r0s0", "failed to sync")?;
        trial.start("r0s0")?;
        trial.prove_alone("r0s0")
    }
}
