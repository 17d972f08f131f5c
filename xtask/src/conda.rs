//! Programs that the tests need and that cannot be unpacked from Debian's packages: this machine's own, or else conda-forge's.

use std::env;
use std::ffi::OsString;
use std::process::Command;

use crate::{finish, root};

pub struct Program {
    name: &'static str,
    /// Names the program to the tests, and lets a person name another.
    variable: &'static str,
    package: &'static str,
    asks_for_version: &'static str,
}

/// The real S3 server of the tests.
pub const SEAWEEDFS: Program =
    Program { name: "weed", variable: "CLOCKWORK_WEED", package: "seaweedfs", asks_for_version: "version" };

pub const JAVAC: Program = Program {
    name: "javac",
    variable: "CLOCKWORK_JAVAC",
    package: "openjdk=17",
    asks_for_version: "--version",
};

impl Program {
    /// The variable to set for the tests, and its value. On a machine with neither the program nor `micromamba` there is none, and the tests that
    /// need it say that they were skipped.
    pub fn obtain(&self) -> anyhow::Result<Option<(&'static str, OsString)>> {
        let Self { name, variable, package, asks_for_version } = *self;
        let runs = |program: &OsString, word| {
            Command::new(program).arg(word).output().is_ok_and(|it| it.status.success())
        };
        let folder = root().join("target").join(package.replace('=', "-"));
        let own = OsString::from(folder.join("bin").join(name));
        let mut known = env::var_os(variable).into_iter().chain([name.into(), own.clone()]);
        if let Some(program) = known.find(|program| runs(program, asks_for_version)) {
            return Ok(Some((variable, program)));
        }
        if !runs(&"micromamba".into(), "--version") {
            return Ok(None);
        }
        let mut create = Command::new("micromamba");
        finish(
            create
                .args(["create", "--yes", "--quiet", "--channel", "conda-forge", package, "--prefix"])
                .arg(folder),
        )?;
        Ok(Some((variable, own)))
    }
}
