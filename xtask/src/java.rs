//! The Java client's jar, for the tests.

use std::ffi::OsString;
use std::process::Command;

use crate::{conda, finish, root};

/// Builds it as a user would, but in the tests' profile, and returns the variables to set. Without a JDK there are none.
pub fn build() -> anyhow::Result<Vec<(&'static str, OsString)>> {
    let Some((variable, javac)) = conda::JAVAC.obtain()? else { return Ok(Vec::new()) };
    let mut build = Command::new(root().join("clients/java/build"));
    // It shares most of its crates with the Python package.
    finish(
        build.arg("dev").env(variable, &javac).env("CARGO_TARGET_DIR", root().join("target/python-package")),
    )?;
    Ok(vec![(variable, javac), ("CLOCKWORK_JAR", root().join("target/java/clockwork.jar").into())])
}
