//! Three replicas, with the record in three members of etcd: any two machines may fail.

use anyhow::Result;

use super::operators::outlive_a_lost_record;
use crate::setup::{Because, grid};
use crate::trial::Trial;

const MEMBERS: [&str; 3] = ["etcd0", "etcd1", "etcd2"];

stories! {
    /// Two replicas of three are killed at once, and the third serves alone.
    etcd_and_two_of_three_killed(trial: grid(3, 2).with_etcd()) {
        trial.kill_and_fail_over(&["r0s0", "r0s1", "r2s0", "r2s1"])?;
        trial.expect_service()
    }

    /// A replica and etcd's leader are killed together, and then a second replica.
    etcd_leader_and_a_replica_killed(trial: grid(3, 1).with_etcd()) {
        trial.fail_over(&["r1s0"], |trial| {
            let leader = trial.etcd_leader()?;
            trial.kill_together(&[&leader, "r1s0"]);
            Ok(())
        })?;
        expect_a_second_failover(trial)
    }

    /// The same, but both go silent, as lost machines do.
    etcd_leader_and_a_replica_frozen(trial: grid(3, 1).with_etcd()) {
        trial.fail_over(&["r1s0"], |trial| {
            let leader = trial.etcd_leader()?;
            trial.freeze(&leader);
            trial.freeze("r1s0");
            Ok(())
        })?;
        expect_a_second_failover(trial)
    }

    /// Nobody misses etcd, and once most of it is back it can break a tie again.
    etcd_all_down(trial: grid(3, 1).relaxed(Because::NothingMayBeDisturbed).with_etcd()) {
        let before = trial.calm()?;
        trial.kill_together(&MEMBERS);
        trial.let_run(1_500)?;
        trial.expect_undisturbed(before)?;
        trial.start("etcd1")?;
        trial.kill("r0s0");
        trial.expect_no_service("r1s0")?;
        trial.start("etcd2")?;
        trial.expect_service()
    }

    /// etcd loses every disk. Service goes on until a tie needs breaking, and again once the record is rebuilt.
    etcd_loses_the_record(trial: grid(2, 1).with_etcd()) {
        trial.allow_alarm("has no record");
        trial.kill_arbiter_while_all_serve()?;
        MEMBERS.iter().try_for_each(|member| trial.wipe(member))?;
        MEMBERS.iter().try_for_each(|member| trial.start(member))?;
        outlive_a_lost_record(trial)
    }

    /// All of etcd is put back to an older state. A node that saw a newer record raises the alarm, and waits.
    etcd_rolled_back(trial: grid(2, 1).with_etcd()) {
        trial.allow_alarm("has no record");
        trial.kill_together(&MEMBERS);
        MEMBERS.iter().try_for_each(|member| trial.save_disk(member))?;
        MEMBERS.iter().try_for_each(|member| trial.start(member))?;
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.start("r1s0")?;
        trial.kill_arbiter_while_all_serve()?;
        MEMBERS.iter().try_for_each(|member| trial.roll_back(member))?;
        MEMBERS.iter().try_for_each(|member| trial.start(member))?;
        trial.kill("r1s0");
        trial.expect_log("r0s0", "the arbiter has no record of epoch")?;
        trial.expect_no_service("r0s0")?;

        trial.start("r1s0")?;
        trial.expect_log("r1s0", "the arbiter has no record of epoch")?;
        trial.kill_together(&MEMBERS);
        MEMBERS.iter().try_for_each(|member| trial.wipe(member))?;
        MEMBERS.iter().try_for_each(|member| trial.start(member))?;
        trial.etcd_leader()?;
        trial.operate(&["recover", "rebuild-record"])?;
        trial.prove_alone("r1s0")
    }
}

fn expect_a_second_failover(trial: &mut Trial) -> Result<()> {
    trial.expect_service()?;
    trial.kill_and_fail_over(&["r0s0"])?;
    trial.expect_service()
}
