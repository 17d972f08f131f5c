//! The Python in which our package, and clients that we did not write, are run against a cluster.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::Context;

use crate::{debian, finish, root};

const REQUIREMENTS: &str = "testing/end_to_end/requirements.txt";

/// A virtual environment under `target`.
pub struct Python(PathBuf);

impl Python {
    /// That of the tests.
    pub fn obtain() -> anyhow::Result<Self> {
        debian::CURL.obtain()?;
        Self::with_requirements(root().join("target/python"), REQUIREMENTS)
    }

    /// It is made again when the file of `requirements` changes.
    pub fn with_requirements(folder: PathBuf, requirements: &str) -> anyhow::Result<Self> {
        let python = Self(folder);
        let installed = python.0.join("requirements.txt");
        let wanted = fs::read(root().join(requirements))?;
        if !python.program("python").exists() || fs::read(&installed).ok().as_ref() != Some(&wanted) {
            python.create()?;
            python
                .install(&root().join(requirements))
                .context("this needs Python 3.11 or later; name one in CLOCKWORK_PYTHON")?;
            fs::write(installed, wanted)?;
        }
        Ok(python)
    }

    fn create(&self) -> anyhow::Result<()> {
        let (_, base) = debian::PYTHON.obtain()?;
        finish(Command::new(base).args(["-m", "venv", "--clear", "--without-pip"]).arg(&self.0))?;
        if self.command()?.args(["-m", "ensurepip"]).output()?.status.success() {
            return Ok(());
        }
        let wheel = debian::pip_wheel()?;
        finish(self.command()?.arg(wheel.join("pip")).args(["install", "--quiet", "--no-index"]).arg(&wheel))
    }

    /// Where one of the environment's programs is.
    pub fn program(&self, name: &str) -> PathBuf {
        self.0.join("bin").join(name)
    }

    /// The interpreter.
    pub fn command(&self) -> anyhow::Result<Command> {
        self.surround(Command::new(self.program("python")))
    }

    /// Lets `command` find the environment's programs, and a curl and libraries that had to be unpacked.
    fn surround(&self, mut command: Command) -> anyhow::Result<Command> {
        let unpacked = ["lib", "usr/lib"].map(|folder| {
            debian::PYTHON.folder().join(folder).join(format!("{}-linux-gnu", env::consts::ARCH))
        });
        for (variable, folders) in
            [("PATH", [self.0.join("bin"), debian::CURL.folder()]), ("LD_LIBRARY_PATH", unpacked)]
        {
            let usual = env::var_os(variable);
            let usual = usual.as_deref().into_iter().flat_map(env::split_paths::<OsStr>);
            command.env(variable, env::join_paths(folders.into_iter().chain(usual))?);
        }
        Ok(command)
    }

    /// Installs the packages that a file lists.
    pub fn install(&self, requirements: &Path) -> anyhow::Result<()> {
        finish(self.pip_install()?.arg("--requirement").arg(requirements))
    }

    /// Installs `clients/python` as a user would, but in the tests' profile. Cargo locks its folder, so this build has its own.
    pub fn install_package(&self) -> anyhow::Result<()> {
        let mut pip = self.pip_install()?;
        pip.env("CARGO_TARGET_DIR", root().join("target/python-package"));
        pip.args(["--force-reinstall", "--no-build-isolation", "--config-settings=build-args=--profile dev"]);
        finish(pip.arg(root().join("clients/python")))
    }

    fn pip_install(&self) -> anyhow::Result<Command> {
        let mut command = self.command()?;
        command.args(["-m", "pip", "install", "--quiet", "--disable-pip-version-check"]);
        Ok(command)
    }
}
