//! A shard is split under load, whatever fails meanwhile, and every account keeps its balance, its holds and its first answers.

use anyhow::{Result, ensure};

use crate::chaos::setup::{Because, grid};
use crate::rig::{Harness, Splitting};

const FIRST: &str = "--shard=0";

scenarios! {
    /// A shard is split, and no request is refused or left unknown.
    split_refuses_nothing(harness: grid(2, 1).with_spares(3).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        harness.split(FIRST, 2)?;
        harness.expect_no_miss_since(before)?;
        harness.expect_same_answers("both halves")
    }

    /// A cluster with routers, holds and postings doubles twice, and then everything restarts.
    split_doubles_twice(harness: grid(2, 1).with_spares(7).with_routers(2).with_clearing().relaxed(Because::TooManyNodes)) {
        harness.split("--all", 2)?;
        harness.split("--all", 4)?;
        harness.expect_same_answers("four shards")?;
        harness.kill_everything();
        harness.start_all()?;
        harness.expect_same_answers("four shards that have restarted")
    }

    /// A split begins while a voter is down. The command is killed during the copy, and a second run ends the same split.
    split_without_a_voter_or_its_command(harness: grid(2, 1).with_spares(5).slow_copy()) {
        harness.kill("arbiter0");
        drop(begin_copy(harness)?);
        harness.wait_until_split_is_decided(0)?;
        harness.split(FIRST, 2)?;
        harness.expect_same_answers("both halves")
    }

    /// A spare is killed while it copies for a split, and stays away. Another takes its part.
    split_loses_a_recruit(harness: grid(2, 1).with_spares(4).slow_copy().set("replace_after_millis", 3_000)) {
        let (command, [recruit, _]) = begin_copy(harness)?;
        harness.kill(recruit);
        harness.expect_shards(command, 2)?;
        harness.expect_same_answers("both halves")
    }

    /// The replica from which a spare copies for a split is killed, and comes back.
    split_loses_its_source(harness: grid(2, 1).with_spares(3).slow_copy()) {
        let (command, [_, source]) = begin_copy(harness)?;
        harness.kill(&source);
        harness.expect_service()?;
        harness.start(source)?;
        harness.expect_shards(command, 2)?;
        harness.expect_same_answers("both halves")
    }

    /// One replica of each half is killed as soon as the split is decided.
    split_loses_a_replica_of_each_half(harness: grid(2, 1).with_spares(3)) {
        let command = harness.begin_split(FIRST)?;
        let members = harness.wait_until_split_is_decided(0)?;
        kill_one_member_of_the_parent(harness, &["r0s0", &members[1]])?;
        harness.expect_service()?;
        harness.expect_shards(command, 2)?;
        harness.expect_same_answers("one replica of each half")
    }

    /// A cluster in three sites is split, and loses a whole site as soon as that is decided.
    split_loses_a_site(harness: grid(2, 1).sites_apart(2).with_spares(3)) {
        let command = harness.begin_split(FIRST)?;
        harness.wait_until_split_is_decided(0)?;
        harness.kill_together(["r0s0", "spare1", "arbiter0"]);
        harness.expect_shards(command, 2)?;
        harness.expect_same_answers("the other two sites")
    }

    /// Every process is killed during the copy for a split, and again as soon as the split is decided.
    split_through_two_power_cuts(harness: grid(2, 1).with_spares(3).slow_copy()) {
        let (command, _) = begin_copy(harness)?;
        harness.kill_everything();
        harness.start_all()?;
        harness.wait_until_split_is_decided(0)?;
        harness.kill_everything();
        harness.start_all()?;
        harness.expect_shards(command, 2)?;
        harness.expect_same_answers("both halves")
    }

    /// A split is cancelled during its copy. The spares stand by again, and a later split uses them.
    split_is_cancelled(harness: grid(2, 1).with_spares(3).slow_copy().set("copy_bytes_per_s", "1 MiB")) {
        let (command, [recruit, _]) = begin_copy(harness)?;
        drop(command);
        harness.operate(&["shard", "split", "--cancel"])?;
        harness.wait_until_standing_by(&recruit)?;
        ensure!(harness.configuration().is_some_and(|it| it.splits.is_empty()), "the split has happened");
        harness.split(FIRST, 2)?;
        harness.expect_same_answers("both halves")
    }

    /// After a split every voter loses its disk. With rebuilt chains the child fails over, and is split in turn.
    split_and_every_voter_is_wiped(harness: grid(2, 1).with_spares(5)) {
        harness.split(FIRST, 2)?;
        let members = harness.wait_until_split_is_decided(0)?;
        harness.wait_until_all_serve()?;
        harness.wipe("arbiter")?;
        harness.start("arbiter")?;
        harness.rebuild_configuration()?;
        harness.kill(&members[0]);
        harness.expect_service()?;
        harness.start(&members[0])?;
        harness.split("--shard=1", 3)?;
        harness.expect_same_answers("three shards")
    }
}

/// Kills these processes, and waits until shard 0 goes on without them.
///
/// A child's replica still stands by for its parent, and a false eviction may just have made it the witness there. The parent has then
/// lost both its members, which is one failure too many, so they come back and are killed again.
fn kill_one_member_of_the_parent(harness: &mut Harness, names: &[&str]) -> Result<()> {
    let victims = harness.named(names);
    harness.despite_false_evictions(|harness| {
        harness.kill_together(names);
        let lineup =
            harness.wait_for_lineup(0, "the parent's members are all alive or all dead", |_, it| {
                (it.members & victims).is_empty() || (it.members - victims).is_empty()
            })?;
        let goes_on = (lineup.members & victims).is_empty();
        if !goes_on {
            harness.heal().and_then(|()| harness.wait_until_all_serve())?;
        }
        Ok(goes_on)
    })
}

/// Returns the command once a spare is in the middle of its copy, with the names of that spare and its source.
fn begin_copy(harness: &mut Harness) -> Result<(Splitting, [String; 2])> {
    let command = harness.begin_split(FIRST)?;
    let recruit = harness.wait_until_splitting(0)?.remove(0);
    let source = harness.wait_until_copying(&recruit)?;
    Ok((command, [recruit, source]))
}
