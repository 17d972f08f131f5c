//! Finding an etcd for the tests.

use std::ffi::OsString;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::Context;

use crate::{finish, root};

/// Tells `clockwork arbiter --member` which program to run.
pub const VARIABLE: &str = "CLOCKWORK_ETCD";

const PACKAGE: &str = "etcd-server";

/// The etcd that this machine has, or else Debian's, unpacked under `target`.
pub fn obtain() -> anyhow::Result<OsString> {
    let folder = root().join("target/etcd");
    let unpacked = folder.join("usr/bin/etcd");
    let known = env::var_os(VARIABLE).into_iter().chain(["etcd".into(), unpacked.clone().into()]);
    let runs = |program: &OsString| {
        Command::new(program).arg("--version").output().is_ok_and(|it| it.status.success())
    };
    if let Some(program) = known.into_iter().find(runs) {
        return Ok(program);
    }
    unpack(&folder)
        .with_context(|| format!("cannot fetch {PACKAGE}; install etcd, or name it in {VARIABLE}"))?;
    Ok(unpacked.into())
}

/// It needs no root, and leaves the system as it is: apt keeps its lists in `folder` too.
fn unpack(folder: &Path) -> anyhow::Result<()> {
    let scratch = folder.join("apt");
    _ = fs::remove_dir_all(folder);
    fs::create_dir_all(scratch.join("lists/partial"))?;
    let apt = |words: &[&str]| {
        let mut apt = Command::new("apt-get");
        apt.arg(format!("-oDir::State::Lists={}", scratch.join("lists").display()));
        apt.arg(format!("-oDir::Cache={}", scratch.display()));
        finish(apt.args(["-qq", "-oAcquire::Retries=3"]).args(words).current_dir(&scratch))
    };
    apt(&["update"])?;
    apt(&["download", PACKAGE])?;
    let mut files = fs::read_dir(&scratch)?.flatten().map(|file| file.path());
    let package =
        files.find(|path| path.extension().is_some_and(|it| it == "deb")).context("no package came")?;
    finish(Command::new("dpkg").arg("-x").arg(package).arg(folder))?;
    Ok(fs::remove_dir_all(scratch)?)
}
