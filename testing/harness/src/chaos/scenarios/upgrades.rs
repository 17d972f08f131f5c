//! From one release to the next while the cluster serves.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use arbiter::{Arbiter, ClusterRecord};
use tls::Role;
use types::Version;

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;
use crate::rig::Release::{New, Old};

const FIRST_HALF: [&str; 6] = ["arbiter0", "arbiter1", "r0s0", "r0s1", "router0", "edge"];
const SECOND_HALF: [&str; 5] = ["arbiter2", "r1s0", "r1s1", "router1", "spare0"];

const TOO_OLD: &str = "a finalized upgrade cannot be taken back";
const BEING_RAISED: &str = "is being raised to version";

scenarios! {
    /// Half of the cluster is upgraded and taken back, and then all of it is upgraded and finalized. Nothing is refused.
    upgrade(harness: grid(2, 2).with_routers(2).with_spares(1).with_cards().on_two_releases().relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.counts();
        for release in [New, Old, New] {
            FIRST_HALF.iter().try_for_each(|name| harness.switch(name, release))?;
            // Whichever release comes next then starts from a checkpoint that this one wrote.
            harness.wait_for_checkpoint("r0s0")?;
        }
        expect_refusal(harness, "r1s0 speaks no later version")?;
        SECOND_HALF.iter().try_for_each(|name| harness.switch(name, New))?;
        expect_refusal(harness, "(reading from 127.")?;
        harness.switch("archiver", New)?;
        harness.operate(&["upgrade", "--check"])?;
        finalize(harness)?;
        harness.wait_for_checkpoint("r0s0")?;
        harness.expect_no_miss_since(before)
    }

    /// A finalizing that lacks a disk is refused, and one that is cut short by a blackout goes on. Old programs then touch nothing.
    upgrade_interrupted(harness: grid(2, 1).with_routers(2).with_spares(1).on_two_releases()) {
        harness.kill_everything();
        harness.local().processes().for_each(|process| harness.install(process, New));
        come_back(harness)?;
        if !has_version_to_raise(harness)? {
            return Ok(());
        }
        harness.kill_and_fail_over(&["r1s0"])?;
        expect_refusal(harness, "r1s0 does not answer, and its disk still counts")?;

        // It goes back just after it was found to run the new release.
        begin_raising(harness)?;
        harness.install("r1s0", Old);
        harness.expect_refusal_to_start("r1s0", BEING_RAISED)?;
        harness.operate(&["upgrade", "--cancel"])?;
        come_back(harness)?;
        // Or it has done so just before.
        begin_raising(harness)?;
        expect_refusal(harness, "r1s0 speaks no later version")?;
        ensure!(record(harness)?.1.versions.raising_to.is_none(), "a refused finalizing keeps old programs out");

        harness.switch("r1s0", New)?;
        begin_raising(harness)?;
        harness.kill_everything();
        come_back(harness)?;
        finalize(harness)?;
        expect_old_programs_to_refuse(harness)
    }
}

fn come_back(harness: &mut Harness) -> Result<()> {
    harness.heal()?;
    harness.wait_until_all_serve()?;
    harness.operate(&["wait", "--seconds", "60"])
}

fn record(harness: &mut Harness) -> Result<(Arbiter, ClusterRecord)> {
    let mut arbiter = arbiter::connect(harness.cluster(), harness.cluster().credentials_for(Role::Operator)?);
    let record =
        harness.wait_for("the cluster's record is read", |_| Ok(arbiter.cluster_record().ok().flatten()))?;
    Ok((arbiter, record))
}

/// Two releases may have the same version, and then either can always take the other's place.
fn has_version_to_raise(harness: &mut Harness) -> Result<bool> {
    Ok(record(harness)?.1.versions.version_in_use < Version::CURRENT)
}

/// Leaves what `upgrade --finalize` would, if it were killed after its first swap.
fn begin_raising(harness: &mut Harness) -> Result<()> {
    let (mut arbiter, record) = record(harness)?;
    let versions = record.versions.next(Version::CURRENT, true).context("the version has risen already")?;
    arbiter.swap_cluster_record(&ClusterRecord { versions, ..record })?;
    wait_for_every_voter(harness)
}

fn wait_for_every_voter(harness: &mut Harness) -> Result<()> {
    let (mut arbiter, ClusterRecord { versions, .. }) = record(harness)?;
    harness.wait("every voter has the record", |_| {
        Ok(arbiter.survey().iter().all(|it| it.versions == Some(versions)))
    })
}

fn expect_refusal(harness: &mut Harness, why: &str) -> Result<()> {
    if has_version_to_raise(harness)? {
        let refusal =
            harness.operate(&["upgrade", "--finalize"]).err().context("the upgrade was finalized")?;
        ensure!(refusal.to_string().contains(why), "it was not refused with {why:?}: {refusal}");
        ensure!(has_version_to_raise(harness)?, "the version has risen all the same");
    }
    Ok(())
}

fn finalize(harness: &mut Harness) -> Result<()> {
    harness.operate(&["upgrade", "--finalize", "--seconds", "60"])?;
    for shard in harness.cluster().grid.first_shards() {
        let configuration =
            harness.wait_for("the configuration is read", |it| Ok(it.configuration_of(shard)))?;
        let version = configuration.version;
        ensure!(version == Version::CURRENT, "shard {} uses version {version}", shard.0);
    }
    Ok(())
}

fn expect_old_programs_to_refuse(harness: &mut Harness) -> Result<()> {
    for name in ["r1s0", "spare0", "arbiter0", "router0", "edge", "archiver"] {
        harness.kill(name);
        let has_folder = !["router0", "edge"].contains(&name);
        let process =
            harness.local().processes().find(|&it| harness.local().name(it) == name).filter(|_| has_folder);
        let folder = process.map(|it| harness.local().data_dir(it).to_owned());
        let files = || folder.as_deref().map(times_of_change).transpose();
        let before = files()?;
        harness.install(name, Old);
        harness.expect_refusal_to_start(name, TOO_OLD)?;
        ensure!(files()? == before, "the old program has changed the folder of {name}");
        harness.install(name, New);
        come_back(harness)?;
    }
    let backup = harness.path().join("backup").display().to_string();
    for words in [
        &["status"][..],
        &["restart"],
        &["feed", "--from", "start", "--until-now"],
        &["backup", "--to", &backup],
    ] {
        let output = Command::new(harness.program(Old))
            .args(words)
            .arg("--cluster")
            .arg(harness.local().file())
            .output()?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        ensure!(!output.status.success() && said.contains(TOO_OLD), "the old `{}` said: {said}", words[0]);
    }
    Ok(())
}

/// When `path` and everything below it were last written.
fn times_of_change(path: &Path) -> Result<BTreeMap<PathBuf, SystemTime>> {
    let mut times = BTreeMap::from([(path.to_owned(), fs::metadata(path)?.modified()?)]);
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            times.extend(times_of_change(&entry?.path())?);
        }
    }
    Ok(times)
}
