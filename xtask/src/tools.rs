//! `cargo xtask tools`: the programs that the tests run beside ours.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::{fs, thread};

use crate::python::Python;
use crate::{conda, debian, java, joined, previous_release, regressions, root};

/// Names the S3 server for the tests of backups. It comes with the Python packages.
const RCLONE_VARIABLE: &str = "CLOCKWORK_RCLONE";

/// Sets the variables by which the tests find the programs.
fn environment_file() -> PathBuf {
    root().join("target/tools.env")
}

/// Words that run the rest of a command line with those variables.
pub fn surrounding() -> [OsString; 4] {
    ["sh".into(), "-c".into(), r#". "$0" && exec "$@""#.into(), environment_file().into()]
}

/// Fetches and builds what this machine lacks, several at a time.
pub fn obtain() -> anyhow::Result<()> {
    let runs_scripts = regressions::can_run();
    thread::scope(|scope| {
        let previous = scope.spawn(previous_release::obtain);
        let for_scripts = debian::FOR_REGRESSIONS.iter().filter(|_| runs_scripts);
        let for_scripts =
            scope.spawn(|| for_scripts.map(|it| Ok(it.obtain()?.1)).collect::<anyhow::Result<Vec<_>>>());
        let weed = scope.spawn(|| conda::SEAWEEDFS.obtain());
        let packaged = [debian::SYSTEMD_ANALYZE, debian::PROMTOOL, debian::CHROMIUM];
        let packaged = scope.spawn(|| packaged.map(|program| program.obtain()));
        let python = Python::obtain()?;
        if runs_scripts {
            python.install(&root().join(regressions::REQUIREMENTS))?;
        }
        python.install_package()?;

        let mut user = python.command()?;
        user.env(RCLONE_VARIABLE, python.program("rclone")).env("PYTHONDONTWRITEBYTECODE", "1");
        user.envs(joined(packaged).into_iter().collect::<anyhow::Result<Vec<_>>>()?);
        let (weed, mut called_by_name) = (joined(weed)?, joined(for_scripts)?);
        called_by_name.extend(weed.iter().map(|(_, program)| program.clone()));
        debian::add_to_path(&mut user, &called_by_name)?;
        user.envs(java::build()?).envs(weed).envs([joined(previous)?]);
        let lines: String = user.get_envs().filter_map(|(name, value)| Some(export(name, value?))).collect();
        Ok(fs::write(environment_file(), lines)?)
    })
}

fn export(name: &OsStr, value: &OsStr) -> String {
    format!("export {}='{}'\n", name.display(), value.to_string_lossy().replace('\'', r"'\''"))
}
