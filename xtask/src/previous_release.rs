//! `cargo xtask previous-release`: the program that this one must be able to serve beside.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};

use crate::{cargo, finish, root};

/// Has the release's commit. Without it, no release can serve beside this one.
const FILE: &str = "testing/previous-release";

/// Names that program to the tests.
pub const VARIABLE: &str = "CLOCKWORK_PREVIOUS";

pub fn run() -> anyhow::Result<()> {
    let program =
        obtain()?.with_context(|| format!("there is no {FILE}, so no release can serve beside this one"))?;
    println!("{}", program.display());
    Ok(())
}

/// Builds it under `target`, unless that has been done.
pub fn obtain() -> anyhow::Result<Option<PathBuf>> {
    let text = match fs::read_to_string(root().join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {FILE}"))?,
    };
    let commit = text.trim();
    ensure!(
        !commit.is_empty() && commit.bytes().all(|it| it.is_ascii_hexdigit()),
        "{FILE} must have one commit's hash"
    );
    let home = root().join("target/previous-release");
    let (program, source) = (home.join(format!("clockwork-{commit}")), home.join("source"));
    if !program.exists() {
        _ = fs::remove_dir_all(&home);
        fs::create_dir_all(&source)?;
        let packed = source.join("source.tar");
        finish(Command::new("git").current_dir(root()).args(["archive", commit, "--output"]).arg(&packed))
            .context("the previous release is not in this checkout; fetch the whole history")?;
        finish(Command::new("tar").current_dir(&source).arg("-xf").arg(&packed))?;
        finish(cargo().current_dir(&source).args([
            "build",
            "--locked",
            "--package",
            "clockwork",
            "--target-dir",
            "target",
        ]))?;
        fs::rename(source.join("target/debug/clockwork"), &program)?;
        fs::remove_dir_all(&source)?;
    }
    Ok(Some(program))
}
