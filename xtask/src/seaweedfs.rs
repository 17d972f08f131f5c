//! SeaweedFS, the real S3 server of the tests. Debian does not have it, so it comes from conda-forge.

use std::env;
use std::ffi::OsString;
use std::process::Command;

use crate::{finish, root};

const VARIABLE: &str = "CLOCKWORK_WEED";

/// The variable to set for the tests, and its value. On a machine with neither `weed` nor `micromamba` there is none, and the tests that need it say
/// that they were skipped.
pub fn obtain() -> anyhow::Result<Option<(&'static str, OsString)>> {
    let runs = |program: &OsString, word| {
        Command::new(program).arg(word).output().is_ok_and(|it| it.status.success())
    };
    let folder = root().join("target/seaweedfs");
    let own = OsString::from(folder.join("bin/weed"));
    let mut known = env::var_os(VARIABLE).into_iter().chain(["weed".into(), own.clone()]);
    if let Some(program) = known.find(|program| runs(program, "version")) {
        return Ok(Some((VARIABLE, program)));
    }
    if !runs(&"micromamba".into(), "--version") {
        return Ok(None);
    }
    let mut create = Command::new("micromamba");
    finish(
        create
            .args(["create", "--yes", "--quiet", "--channel", "conda-forge", "seaweedfs", "--prefix"])
            .arg(folder),
    )?;
    Ok(Some((VARIABLE, own)))
}
