//! The programs that the tests run beside ours.

use std::ffi::OsString;
use std::process::Command;
use std::thread;

use crate::python::Python;
use crate::{debian, joined, previous_release, regressions, root, seaweedfs};

/// Names the S3 server for the tests of backups. It comes with the Python packages.
const RCLONE_VARIABLE: &str = "CLOCKWORK_RCLONE";

pub struct Tools {
    python: Python,
    /// What names the other programs to the tests.
    variables: Vec<(String, OsString)>,
    /// The programs that the regression scripts call by name.
    for_scripts: Vec<OsString>,
}

impl Tools {
    /// Fetches and builds what this machine lacks, several at a time.
    pub fn obtain() -> anyhow::Result<Self> {
        let runs_scripts = regressions::can_run();
        thread::scope(|scope| {
            let previous = scope.spawn(|| previous_release::obtain(runs_scripts));
            let for_scripts = debian::FOR_REGRESSIONS.iter().filter(|_| runs_scripts);
            let for_scripts =
                scope.spawn(|| for_scripts.map(|it| Ok(it.obtain()?.1)).collect::<anyhow::Result<Vec<_>>>());
            let weed = scope.spawn(seaweedfs::obtain);
            let packaged = [debian::SYSTEMD_ANALYZE, debian::PROMTOOL, debian::CHROMIUM];
            let packaged = scope.spawn(|| packaged.map(|program| program.obtain()));
            let python = Python::obtain()?;
            if runs_scripts {
                python.install(&root().join(regressions::REQUIREMENTS))?;
            }
            python.install_package()?;

            let mut variables = joined(packaged).into_iter().collect::<anyhow::Result<Vec<_>>>()?;
            variables.push((RCLONE_VARIABLE, python.program("rclone").into()));
            let (weed, mut for_scripts) = (joined(weed)?, joined(for_scripts)?);
            for_scripts.extend(weed.iter().map(|(_, program)| program.clone()));
            variables.extend(weed);
            let variables = variables.into_iter().map(|(name, value)| (name.to_owned(), value));
            let releases = joined(previous)?.into_iter().map(|(name, program)| (name, program.into()));
            Ok(Self { python, variables: variables.chain(releases).collect(), for_scripts })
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

    /// The same, with the programs of the regression scripts on its path.
    pub fn python_for_scripts(&self) -> anyhow::Result<Command> {
        let mut python = self.python()?;
        debian::add_to_path(&mut python, &self.for_scripts)?;
        Ok(python)
    }
}
