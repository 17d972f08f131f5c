//! Three replicas, with the configuration in three members of etcd: any two machines may fail.

use anyhow::Result;

use super::operators::outlive_a_lost_configuration;
use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

const MEMBERS: [&str; 3] = ["etcd0", "etcd1", "etcd2"];

scenarios! {
    /// Two replicas of three are killed at once, and the third serves alone.
    etcd_and_two_of_three_killed(harness: grid(3, 2).with_etcd()) {
        harness.kill_and_fail_over(&["r0s0", "r0s1", "r2s0", "r2s1"])?;
        harness.expect_service()
    }

    /// A replica and etcd's leader are killed together, and then a second replica.
    etcd_leader_and_a_replica_killed(harness: grid(3, 1).with_etcd()) {
        harness.fail_over(&["r1s0"], |harness| {
            let leader = harness.etcd_leader()?;
            harness.kill_together([&leader, "r1s0"]);
            Ok(())
        })?;
        expect_a_second_failover(harness)
    }

    /// The same, but both go silent, as lost machines do.
    etcd_leader_and_a_replica_frozen(harness: grid(3, 1).with_etcd()) {
        harness.fail_over(&["r1s0"], |harness| {
            let leader = harness.etcd_leader()?;
            harness.freeze(&leader);
            harness.freeze("r1s0");
            Ok(())
        })?;
        expect_a_second_failover(harness)
    }

    /// Nobody misses etcd, and once most of it is back it can break a tie again.
    etcd_all_down(harness: grid(3, 1).relaxed(Because::NothingMayBeDisturbed).with_etcd()) {
        let before = harness.calm()?;
        harness.kill_together(MEMBERS);
        harness.let_run(1_500)?;
        harness.expect_undisturbed(before)?;
        harness.start("etcd1")?;
        harness.kill("r0s0");
        harness.expect_no_service("r1s0")?;
        harness.start("etcd2")?;
        harness.expect_service()
    }

    /// etcd loses every disk. Service goes on until a tie needs breaking, and again once both replicas are there.
    etcd_loses_the_configuration(harness: grid(2, 1).with_etcd()) {
        harness.allow_alarm("has no configuration");
        harness.kill_arbiter_while_all_serve()?;
        MEMBERS.iter().try_for_each(|member| harness.wipe(member))?;
        outlive_a_lost_configuration(harness, &MEMBERS)
    }

    /// All of etcd is put back to an older state. A node that saw a newer configuration raises the alarm, and waits for its peer.
    etcd_rolled_back(harness: grid(2, 1).with_etcd()) {
        harness.allow_alarm("has no configuration");
        harness.kill_together(MEMBERS);
        MEMBERS.iter().try_for_each(|member| harness.save_disk(member))?;
        MEMBERS.iter().try_for_each(|member| harness.start(member))?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.start("r1s0")?;
        harness.kill_arbiter_while_all_serve()?;
        MEMBERS.iter().try_for_each(|member| harness.roll_back(member))?;
        harness.kill("r1s0");
        MEMBERS.iter().try_for_each(|member| harness.start(member))?;
        harness.expect_log("r0s0", "the arbiter has no configuration of epoch")?;
        harness.expect_no_service("r0s0")?;

        harness.start("r1s0")?;
        harness.prove_alone("r1s0")
    }
}

fn expect_a_second_failover(harness: &mut Harness) -> Result<()> {
    harness.expect_service()?;
    harness.kill_and_fail_over(&["r0s0"])?;
    harness.expect_service()
}
