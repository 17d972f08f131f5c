//! The Python in which our package, and clients that we did not write, are run against a cluster.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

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
        finish(pip_install(&python).arg("--requirement").arg(root().join(REQUIREMENTS)))?;
        fs::write(installed, wanted)?;
    }
    Ok(python)
}

/// Installs `clients/python` as a user would, but in the tests' profile, whose dependencies are mostly built.
pub fn install_package(python: &Path) -> anyhow::Result<()> {
    // Without build isolation, pip looks for maturin on the path.
    let usual = env::var_os("PATH").unwrap_or_default();
    let path =
        env::join_paths(python.parent().map(PathBuf::from).into_iter().chain(env::split_paths(&usual)))?;
    let mut pip = pip_install(python);
    pip.args(["--force-reinstall", "--no-build-isolation", "--config-settings=build-args=--profile dev"]);
    finish(pip.arg(root().join("clients/python")).env("PATH", path))
}

fn pip_install(python: &Path) -> Command {
    let mut command = Command::new(python);
    command.args(["-m", "pip", "install", "--quiet", "--disable-pip-version-check"]);
    command
}
