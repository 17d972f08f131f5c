//! Programs that the tests need: this machine's own, or else Debian's, unpacked under `target`.
//!
//! It needs no root, and leaves the system as it is.

use std::ffi::OsString;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::Context;

use crate::{finish, root};

pub struct Program {
    name: &'static str,
    /// Names the program to the tests, and lets a person name another.
    variable: &'static str,
    /// What `apt-get` is told, to fetch it.
    fetch: &'static [&'static str],
    /// Where it is in its package.
    path: &'static str,
}

pub const ETCD: Program = Program {
    name: "etcd",
    variable: "CLOCKWORK_ETCD",
    fetch: &["download", "etcd-server"],
    path: "usr/bin/etcd",
};

pub const PROMTOOL: Program = Program {
    name: "promtool",
    variable: "CLOCKWORK_PROMTOOL",
    fetch: &["download", "prometheus"],
    path: "usr/bin/promtool",
};

/// It comes with a font, and with whichever of its libraries this machine lacks.
pub const CHROMIUM: Program = Program {
    name: "chromium",
    variable: "CLOCKWORK_CHROMIUM",
    fetch: &[
        "install",
        "--download-only",
        "--no-install-recommends",
        "chromium-headless-shell",
        "fonts-dejavu-core",
    ],
    path: "usr/lib/chromium/chromium-headless-shell",
};

/// Starts a program with the libraries and fonts that were unpacked beside it.
const LAUNCHER: &str = r#"#!/bin/sh
here=$(dirname "$0")
export LD_LIBRARY_PATH="$(printf '%s:' "$here"/lib/*-linux-gnu "$here"/usr/lib/*-linux-gnu "$here"/usr/lib/*-linux-gnu/pulseaudio)$here/usr/lib"
export XDG_DATA_HOME="$here/usr/share"
[ -e /etc/fonts/fonts.conf ] || export FONTCONFIG_PATH="$here/etc/fonts"
"#;

impl Program {
    /// Returns the variable to set for the tests, and its value.
    pub fn obtain(&self) -> anyhow::Result<(&'static str, OsString)> {
        let Self { name, variable, .. } = *self;
        let folder = root().join("target").join(name);
        let launcher = folder.join("launch");
        let known = env::var_os(variable).into_iter().chain([name.into(), launcher.clone().into()]);
        let runs = |program: &OsString| {
            Command::new(program).arg("--version").output().is_ok_and(|it| it.status.success())
        };
        if let Some(program) = known.into_iter().find(runs) {
            return Ok((variable, program));
        }
        self.unpack(&folder)
            .with_context(|| format!("cannot fetch {name}; install it, or name it in {variable}"))?;
        fs::write(&launcher, format!("{LAUNCHER}exec \"$here/{}\" \"$@\"\n", self.path))?;
        fs::set_permissions(&launcher, fs::Permissions::from_mode(0o755))?;
        Ok((variable, launcher.into()))
    }

    fn unpack(&self, folder: &Path) -> anyhow::Result<()> {
        let scratch = folder.join("apt");
        _ = fs::remove_dir_all(folder);
        fs::create_dir_all(scratch.join("lists/partial"))?;
        fs::create_dir_all(scratch.join("partial"))?;
        let apt = |words: &[&str]| {
            let mut apt = Command::new("apt-get");
            apt.arg(format!("-oDir::State::Lists={}", scratch.join("lists").display()));
            apt.args(["Cache", "Cache::Archives"].map(|key| format!("-oDir::{key}={}", scratch.display())));
            apt.args(["-qq", "-oAcquire::Retries=3", "-oDebug::NoLocking=true"]);
            finish(apt.args(words).current_dir(&scratch))
        };
        apt(&["update"])?;
        apt(self.fetch)?;
        let files = fs::read_dir(&scratch)?.flatten().map(|file| file.path());
        for package in files.filter(|path| path.extension().is_some_and(|it| it == "deb")) {
            finish(Command::new("dpkg").arg("-x").arg(package).arg(folder))?;
        }
        Ok(fs::remove_dir_all(scratch)?)
    }
}
