//! `cargo xtask previous-release`: the program that this one must be able to serve beside.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

use crate::{cargo, finish, root};

/// It has the variable that names that program to the tests, and its commit.
const FILE: &str = "testing/previous-releases";

pub fn run() -> anyhow::Result<()> {
    println!("{}", obtain()?.1.display());
    Ok(())
}

/// The variable and the program.
pub fn obtain() -> anyhow::Result<(String, PathBuf)> {
    let text = fs::read_to_string(root().join(FILE)).with_context(|| format!("cannot read {FILE}"))?;
    let (variable, commit) = text.trim().split_once(' ').with_context(|| format!("{FILE} lacks a commit"))?;
    Ok((variable.to_owned(), build(commit)?))
}

/// Builds the program of `commit` under `target`, unless that has been done.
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
