//! `cargo xtask previous-release`: the programs that this one must be able to serve beside.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

use crate::{cargo, finish, root};

/// Each line has the variable that names a release's program to the tests, and its commit. The newest comes last.
const FILE: &str = "testing/previous-releases";

/// The same for the release from which a cluster is migrated. Only regression scripts run it.
const MIGRATED: &str = "CLOCKWORK_C86CC828 c86cc8286b0d7708344d4372b109237a53d2661c";

pub fn run() -> anyhow::Result<()> {
    let (_, program) = obtain(false)?.pop().with_context(|| format!("{FILE} names no release"))?;
    println!("{}", program.display());
    Ok(())
}

/// Each release's variable and program.
pub fn obtain(with_migrated: bool) -> anyhow::Result<Vec<(String, PathBuf)>> {
    let text = fs::read_to_string(root().join(FILE)).with_context(|| format!("cannot read {FILE}"))?;
    let release = |line: &str| {
        let (variable, commit) = line.split_once(' ').with_context(|| format!("{FILE} lacks a commit"))?;
        Ok((variable.to_owned(), build(commit)?))
    };
    with_migrated.then_some(MIGRATED).into_iter().chain(text.lines()).map(release).collect()
}

/// Builds the program of `commit` under `target`, unless that has been done. The releases share their compiled libraries.
fn build(commit: &str) -> anyhow::Result<PathBuf> {
    let home = root().join("target/previous-release");
    let (program, source) = (home.join(format!("clockwork-{commit}")), home.join("source"));
    if !program.exists() {
        _ = fs::remove_dir_all(&source);
        fs::create_dir_all(&source)?;
        let packed = source.join("source.tar");
        finish(Command::new("git").current_dir(root()).args(["archive", commit, "--output"]).arg(&packed))
            .context("a previous release is not in this checkout; fetch the whole history")?;
        // With the commit's own times, Cargo would take another release's files for these.
        finish(Command::new("tar").current_dir(&source).args(["--touch", "-xf"]).arg(&packed))?;
        let build = ["build", "--locked", "--package", "clockwork", "--target-dir", "../target"];
        finish(cargo().current_dir(&source).env("CARGO_INCREMENTAL", "0").args(build))?;
        fs::rename(home.join("target/debug/clockwork"), &program)?;
        fs::remove_dir_all(&source)?;
    }
    Ok(program)
}
