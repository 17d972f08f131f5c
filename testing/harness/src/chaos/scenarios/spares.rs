//! With spares, any f machines may be destroyed after any number of false evictions, and a spare in trouble costs no answer.
//!
//! A busy host may add false evictions of its own. No step here is repeated for that, as the promise covers them.

use anyhow::{Result, ensure};
use server::admin;
use storage::DiskFault;
use types::{MemberId, NodeId, ReplicaId, ShardId};

use crate::chaos::setup::{Because, Setup, grid};
use crate::rig::Harness;

/// The alarm that a replica's disk no longer counts.
const RELEASED: &str = "no longer counts as a copy";

scenarios! {
    /// A pause evicts a replica, and the survivor's machine is destroyed. The paused one takes over with every answer.
    survivor_destroyed_after_a_false_eviction(harness: grid(2, 1).with_spares(1)) {
        evict_by_a_pause(harness, &["r1s0"])?;
        destroy(harness, &["r0s0"])?;
        harness.thaw("r1s0");
        harness.expect_same_answers("r1s0 and the witness")
    }

    /// Two of three replicas are paused, and the third is destroyed together with one of the two witnesses.
    two_destroyed_after_two_false_evictions(harness: grid(3, 1).with_spares(2).with_voters(5)) {
        evict_by_a_pause(harness, &["r1s0", "r2s0"])?;
        destroy(harness, &["r0s0", "spare0"])?;
        harness.thaw("r1s0");
        harness.thaw("r2s0");
        harness.expect_same_answers("the paused replicas and one witness")
    }

    /// Each replica in turn is paused until it is evicted, and after the last of those evictions the survivor is destroyed.
    survivor_destroyed_after_many_false_evictions(harness: grid(2, 2).with_spares(1).strict_timing()) {
        for node in ["r0s0", "r1s0", "r1s1", "r0s0", "r0s1", "r1s0"] {
            harness.pause(node, 40);
            harness.let_run(100)?;
        }
        evict_by_a_pause(harness, &["r0s0"])?;
        destroy(harness, &["r1s0", "r1s1"])?;
        harness.thaw("r0s0");
        harness.expect_same_answers("replica set 0 and the witnesses")
    }

    /// A whole replica set is killed, one spare stands in for all four shards, and then everything restarts.
    one_spare_stands_in_for_a_replica_set(harness: grid(2, 4).with_spares(1).with_routers(2).relaxed(Because::TooManyNodes)) {
        harness.kill_together(["r1s0", "r1s1", "r1s2", "r1s3"]);
        harness.expect_service()?;
        let rest = ["spare0", "r0s0", "r0s1", "r0s2", "r0s3", "router0", "router1"];
        harness.kill_together(rest);
        rest.into_iter().try_for_each(|process| harness.start(process))?;
        harness.expect_same_answers("replica set 0 and the witnesses")?;
        harness.kill_everything();
        rest.into_iter().chain(["arbiter"]).try_for_each(|process| harness.start(process))?;
        harness.expect_same_answers("replica set 0 and the witnesses, after the voters have restarted too")
    }

    /// A replica stays away and a spare replaces it. The old machine returns as a spare, and replaces the other replica in turn.
    replaced_nodes_return_as_spares(harness: hasty(2, 1).with_spares(1)) {
        harness.kill("r1s0");
        wait_until_replicas_are(harness, 0, &["r0s0", "spare0"])?;
        harness.start("r1s0")?;
        harness.wait_until_standing_by("r1s0")?;
        destroy(harness, &["r0s0"])?;
        harness.expect_same_answers("spare0 and a witness")?;
        wait_until_replicas_are(harness, 0, &["r1s0", "spare0"])
    }

    /// A node that has been replaced in its own shard goes on to replace a replica of another.
    a_replaced_node_serves_another_shard(harness: hasty(2, 2).with_spares(1)) {
        destroy(harness, &["r1s0"])?;
        wait_until_replicas_are(harness, 0, &["r0s0", "spare0"])?;
        harness.start("r1s0")?;
        harness.wait_until_standing_by("r1s0")?;
        destroy(harness, &["r0s1"])?;
        wait_until_replicas_are(harness, 1, &["r1s1", "r1s0"])?;
        harness.restart("r1s0")?;
        wait_until_replicas_are(harness, 1, &["r1s1", "r1s0"])?;
        harness.expect_same_answers("the replacements")
    }

    /// The spare that is copying a shard is destroyed, and another takes over the work.
    recruit_destroyed_while_it_copies(harness: hasty(2, 1).with_spares(3).slow_copy()) {
        harness.wait_for_checkpoint("r0s0")?;
        destroy(harness, &["r1s0"])?;
        let recruits = harness.wait_for_lineup(0, "a spare is recruited", |_, it| !it.recruits.is_empty())?.recruits;
        let recruit = harness.cluster().grid.name(recruits.iter().next().expect("there is one"));
        harness.wait_until_copying(&recruit)?;
        destroy(harness, &[&recruit])?;
        harness.wait_for_lineup(0, "another spare is a replica", |_, it| {
            it.replicas().len() == 2 && (it.members & recruits).is_empty()
        })?;
        harness.expect_same_answers("r0s0 and the second recruit")
    }

    /// Once an operator has given a replica up, a spare that has no room stands in for good, and its log goes round and round.
    one_crash_never_stops_a_shard(harness: witness_only()) {
        harness.allow_alarm(RELEASED);
        harness.allow_alarm("no spare has room");
        harness.kill("r1s0");
        harness.expect_log("r0s0", "no spare has room")?;
        harness.wait_for_lineup(0, "the replica is released", |harness, it| {
            let lost = MemberId { shard: ShardId(0), replica: ReplicaId(1) };
            _ = admin::give_up(harness.cluster(), NodeId(0), lost, it.epoch);
            harness.count_in_log("r0s0", RELEASED) > 0
        })?;
        // Each sync takes at least a page.
        let (spare, syncs) = (NodeId::spare(0), 4 * harness.cluster().tuning.witness_bytes / 4_096);
        harness.wait("the witness's log has gone round four times", |harness| {
            Ok(admin::process_status(harness.cluster(), spare).is_ok_and(|it| it.timings.sync.count() > syncs))
        })?;
        harness.expect_service()
    }

    /// In any other cluster that replica's disk counts however long it is away, and has every answer when the other is destroyed.
    time_ends_no_copy(harness: witness_only()) {
        harness.allow_alarm(FULL);
        harness.allow_alarm("no spare has room");
        evict_by_a_pause(harness, &["r1s0"])?;
        harness.expect_log("r0s0", "no spare has room")?;
        harness.expect_log("spare0", FULL)?;
        destroy(harness, &["r0s0"])?;
        harness.thaw("r1s0");
        harness.start("r0s0")?;
        harness.expect_same_answers("r1s0, from the full witness,")
    }

    /// The only witness's log fills. The shard raises an alarm and refuses, until the replica is back.
    witness_fills(harness: small_witness()) {
        harness.allow_alarm(FULL);
        evict_by_a_pause(harness, &["r1s0"])?;
        harness.expect_log("spare0", FULL)?;
        harness.wait("the shard refuses", |harness| Ok(harness.counts().refused > 0))?;
        destroy(harness, &["r0s0"])?;
        harness.thaw("r1s0");
        harness.start("r0s0")?;
        harness.expect_same_answers("r1s0, from the full witness,")
    }

    /// A witness's disk runs out of space, the next one's hangs, and a third stands in.
    witnesses_disks_fail(harness: grid(2, 1).with_spares(3)) {
        harness.allow_alarm("No space left");
        evict_by_a_pause(harness, &["r1s0"])?;
        for fault in [DiskFault::Full, DiskFault::HangSync] {
            let witness = the_witness(harness)?;
            harness.break_disk(&witness, fault)?;
            harness.wait_until_left_out(&witness)?;
            harness.expect_service()?;
        }
        Ok(())
    }

    /// The only witness has a slow disk, which costs time and nothing else.
    witness_is_slow(harness: grid(2, 1).with_spares(1)) {
        harness.break_disk("spare0", DiskFault::Slow { micros: 20_000 })?;
        evict_by_a_pause(harness, &["r1s0"])?;
        destroy(harness, &["r0s0"])?;
        harness.thaw("r1s0");
        harness.expect_same_answers("r1s0 and the slow witness")
    }

    /// The only witness is destroyed. One disk answers nothing, and service resumes when an empty spare is back.
    witness_lost_and_wiped(harness: grid(2, 1).with_spares(1)) {
        evict_by_a_pause(harness, &["r1s0"])?;
        destroy(harness, &["spare0"])?;
        harness.expect_no_service("r0s0")?;
        harness.start("spare0")?;
        harness.expect_same_answers("r0s0 and the wiped witness")
    }

    /// A replica with a slow disk makes way for a witness, and is taken back once its disk is well.
    slow_replica_makes_way(harness: grid(2, 1).with_spares(1)) {
        harness.break_disk("r1s0", DiskFault::Slow { micros: 30_000 })?;
        harness.wait_until_left_out("r1s0")?;
        harness.expect_service()
    }

    /// The replicas lose each other, and then the one that went on loses the arbiter's zone too. The other takes over.
    partition_that_spreads_slowly(harness: grid(2, 1).with_spares(1)) {
        harness.cut("r0s0", "r1s0")?;
        harness.cut("r1s0", "r0s0")?;
        harness.wait_for_lineup(0, "a witness stands in", |_, it| !it.witnesses.is_empty())?;
        harness.expect_service()?;
        let first = harness.wait_for_lineup(0, "one replica goes on", |_, it| it.replicas().len() == 1)?.replicas();
        let [first, second] = if first == harness.named(&["r0s0"]) { ["r0s0", "r1s0"] } else { ["r1s0", "r0s0"] };
        harness.cut_from_arbiter(first)?;
        harness.partition(first)?;
        wait_until_replicas_are(harness, 0, &[second])?;
        harness.expect_same_answers(&format!("{second} and the witness"))
    }

    /// Every process is restarted in turn, and every answer stays on two disks meanwhile.
    rolling_restart_with_a_spare(harness: grid(2, 2).with_spares(1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        harness.operate(&["restart"])?;
        harness.expect_no_miss_since(before)
    }
}

/// What a witness logs when its log is full.
const FULL: &str = "its log is full";

/// A replica that is silent for two seconds is replaced.
fn hasty(replicas: u8, shards: u16) -> Setup {
    grid(replicas, shards).set("replace_after_millis", 2_000)
}

/// With a witness's log that lasts for about two seconds, on a spare that cannot forestall that by replacing the replica.
fn small_witness() -> Setup {
    let setup = grid(2, 1).with_spares(1).set("spares.spare0.witness_only", true);
    setup.set("frame_bytes", "32 KiB").set("witness_bytes", "8 MiB").at_rate(10_000)
}

fn witness_only() -> Setup {
    small_witness().set("replace_after_millis", 1_000)
}

/// Freezes these replicas of shard 0 until witnesses stand in, and has requests answered that they know nothing of.
fn evict_by_a_pause(harness: &mut Harness, names: &[&str]) -> Result<()> {
    let paused = harness.named(names);
    names.iter().for_each(|name| harness.freeze(name));
    let lineup =
        harness.wait_for_lineup(0, "witnesses stand in", |_, it| (it.members & paused).is_empty())?;
    ensure!(lineup.witnesses.len() == names.len(), "the shard goes on with too few copies: {lineup:?}");
    harness.expect_service()
}

/// Kills the processes at once, and removes their disks.
fn destroy(harness: &mut Harness, names: &[&str]) -> Result<()> {
    harness.allow_alarm(RELEASED);
    harness.kill_together(names);
    names.iter().try_for_each(|name| harness.wipe(name))
}

fn wait_until_replicas_are(harness: &mut Harness, shard: u16, names: &[&str]) -> Result<()> {
    harness.allow_alarm(RELEASED);
    let what = format!("the replicas of shard {shard} are {}", names.join(" and "));
    harness.wait_for_lineup(shard, &what, |harness, it| it.replicas() == harness.named(names))?;
    names.iter().try_for_each(|name| harness.wait_until_serving(name))
}

fn the_witness(harness: &mut Harness) -> Result<String> {
    let witnesses =
        harness.wait_for_lineup(0, "a witness stands in", |_, it| it.witnesses.len() == 1)?.witnesses;
    Ok(harness.cluster().grid.name(witnesses.iter().next().expect("there is one")))
}
