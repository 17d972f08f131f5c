//! The programs that the tests run beside ours.

use std::ffi::OsString;
use std::process::Command;
use std::thread;

use crate::python::Python;
use crate::{debian, joined, previous_release, seaweedfs};

/// Names the S3 server for the tests of backups. It comes with the Python packages.
const RCLONE_VARIABLE: &str = "CLOCKWORK_RCLONE";

pub struct Tools {
    python: Python,
    /// What names the other programs to the tests.
    variables: Vec<(String, OsString)>,
}

impl Tools {
    /// Fetches and builds what this machine lacks, several at a time.
    pub fn obtain() -> anyhow::Result<Self> {
        thread::scope(|scope| {
            let previous = scope.spawn(previous_release::obtain);
            let weed = scope.spawn(seaweedfs::obtain);
            let packaged = [debian::SYSTEMD_ANALYZE, debian::PROMTOOL, debian::CHROMIUM];
            let packaged = scope.spawn(|| packaged.map(|program| program.obtain()));
            let python = Python::obtain()?;
            python.install_package()?;

            let mut variables = joined(packaged).into_iter().collect::<anyhow::Result<Vec<_>>>()?;
            variables.push((RCLONE_VARIABLE, python.program("rclone").into()));
            variables.extend(joined(weed)?);
            let variables = variables.into_iter().map(|(name, value)| (name.to_owned(), value));
            let releases = joined(previous)?.into_iter().map(|(name, program)| (name, program.into()));
            Ok(Self { python, variables: variables.chain(releases).collect() })
        })
    }

    /// Lets `command` find all of them.
    pub fn surround(&self, command: Command) -> anyhow::Result<Command> {
        let mut command = self.python.surround(command)?;
        command.envs(self.variables.clone());
        Ok(command)
    }

    /// The interpreter, with our package installed.
    pub fn python(&self) -> anyhow::Result<Command> {
        self.surround(Command::new(self.python.program("python")))
    }
}
