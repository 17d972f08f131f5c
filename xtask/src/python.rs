//! The Python in which clients that we did not write are run against a cluster.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

use crate::{finish, root};

const REQUIREMENTS: &str = "tests/doors/requirements.txt";

/// The interpreter of a virtual environment under `target`, which is made again when the requirements change.
pub fn obtain() -> anyhow::Result<PathBuf> {
    let folder = root().join("target/python");
    let (python, installed) = (folder.join("bin/python"), folder.join("requirements.txt"));
    let wanted = fs::read(root().join(REQUIREMENTS))?;
    if !python.exists() || fs::read(&installed).ok().as_ref() != Some(&wanted) {
        finish(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&folder))
            .context("the tests need Python 3.11 or later, with venv (on Debian: python3-venv)")?;
        let install = ["-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--requirement"];
        finish(Command::new(&python).args(install).arg(root().join(REQUIREMENTS)))?;
        fs::write(installed, wanted)?;
    }
    Ok(python)
}
