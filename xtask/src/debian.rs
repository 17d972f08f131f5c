//! Programs that the tests need: this machine's own, or else Debian's, unpacked under `target`.
//!
//! It needs no root, and leaves the system as it is.

use std::ffi::OsString;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::Context;

use crate::{finish, root};

pub struct Program {
    name: &'static str,
    /// Names the program to the tests, and lets a person name another.
    variable: &'static str,
    fetch: Fetch,
    /// Where it is in its package.
    path: &'static str,
}

#[derive(Clone, Copy)]
enum Fetch {
    /// This package and no other.
    Alone(&'static str),
    /// These packages, and whatever they need that this machine lacks.
    WithNeeds(&'static [&'static str]),
}

pub const PROMTOOL: Program = Program {
    name: "promtool",
    variable: "CLOCKWORK_PROMTOOL",
    fetch: Fetch::Alone("prometheus"),
    path: "usr/bin/promtool",
};

pub const CHROMIUM: Program = Program {
    name: "chromium",
    variable: "CLOCKWORK_CHROMIUM",
    fetch: Fetch::WithNeeds(&["chromium-headless-shell", "fonts-dejavu-core"]),
    path: "usr/lib/chromium/chromium-headless-shell",
};

pub const CURL: Program = Program {
    name: "curl",
    variable: "CLOCKWORK_CURL",
    fetch: Fetch::WithNeeds(&["curl"]),
    path: "usr/bin/curl",
};

pub const PYTHON: Program = Program {
    name: "python3",
    variable: "CLOCKWORK_PYTHON",
    fetch: Fetch::WithNeeds(&["python3"]),
    path: "usr/bin/python3",
};

pub const SYSTEMD_ANALYZE: Program = Program {
    name: "systemd-analyze",
    variable: "CLOCKWORK_SYSTEMD_ANALYZE",
    fetch: Fetch::WithNeeds(&["systemd"]),
    path: "usr/bin/systemd-analyze",
};

/// What the regression scripts call by name. The rest is on any machine that can build the project.
pub const FOR_REGRESSIONS: [Program; 7] = [
    Program {
        name: "faketime",
        variable: "CLOCKWORK_FAKETIME",
        fetch: Fetch::WithNeeds(&["faketime"]),
        path: "usr/bin/faketime",
    },
    Program { name: "ip", variable: "CLOCKWORK_IP", fetch: Fetch::WithNeeds(&["iproute2"]), path: "bin/ip" },
    Program {
        name: "mkfs.ext4",
        variable: "CLOCKWORK_MKFS_EXT4",
        fetch: Fetch::WithNeeds(&["e2fsprogs"]),
        path: "sbin/mkfs.ext4",
    },
    Program {
        name: "nft",
        variable: "CLOCKWORK_NFT",
        fetch: Fetch::WithNeeds(&["nftables"]),
        path: "usr/sbin/nft",
    },
    Program {
        name: "strace",
        variable: "CLOCKWORK_STRACE",
        fetch: Fetch::WithNeeds(&["strace"]),
        path: "usr/bin/strace",
    },
    Program {
        name: "prometheus",
        variable: "CLOCKWORK_PROMETHEUS",
        fetch: Fetch::Alone("prometheus"),
        path: "usr/bin/prometheus",
    },
    Program { name: "tc", variable: "CLOCKWORK_TC", fetch: Fetch::WithNeeds(&["iproute2"]), path: "sbin/tc" },
];

/// Starts a program with the libraries, fonts and units that were unpacked beside it.
const LAUNCHER: &str = r#"#!/bin/sh
here=$(dirname "$0")
export LD_LIBRARY_PATH="$(printf '%s:' "$here"/lib/*-linux-gnu "$here"/usr/lib/*-linux-gnu "$here"/usr/lib/*-linux-gnu/pulseaudio "$here"/usr/lib/*-linux-gnu/systemd)$here/usr/lib"
export XDG_DATA_HOME="$here/usr/share"
[ -e /etc/fonts/fonts.conf ] || export FONTCONFIG_PATH="$here/etc/fonts"
export SYSTEMD_UNIT_PATH="$here/lib/systemd/system:$here/usr/lib/systemd/system:"
"#;

impl Program {
    /// Returns the variable to set for the tests, and its value.
    pub fn obtain(&self) -> anyhow::Result<(&'static str, OsString)> {
        let Self { name, variable, .. } = *self;
        let folder = self.folder();
        let launcher = folder.join(name);
        // A program in `sbin` may be installed and yet not on the path.
        let installed = Path::new("/").join(self.path);
        let known =
            env::var_os(variable).into_iter().chain([name.into(), installed.into(), launcher.clone().into()]);
        let runs = |program: &OsString| {
            let answers = |word| Command::new(program).arg(word).output().is_ok_and(|it| it.status.success());
            ["--version", "-V", "version"].into_iter().any(answers)
        };
        if let Some(program) = known.into_iter().find(runs) {
            return Ok((variable, program));
        }
        self.fetch
            .unpack(&folder)
            .with_context(|| format!("cannot fetch {name}; install it, or name it in {variable}"))?;
        // Newer releases have moved `bin` and `sbin` under `usr`.
        let prefix = if folder.join(self.path).exists() { "" } else { "usr/" };
        fs::write(&launcher, format!("{LAUNCHER}exec \"$here/{prefix}{}\" \"$@\"\n", self.path))?;
        fs::set_permissions(&launcher, fs::Permissions::from_mode(0o755))?;
        Ok((variable, launcher.into()))
    }

    /// Where it is unpacked if need be, with a launcher that has its name.
    pub fn folder(&self) -> PathBuf {
        root().join("target").join(self.name)
    }
}

/// Lets `command` find `programs` by their names.
pub fn add_to_path(command: &mut Command, programs: &[OsString]) -> anyhow::Result<()> {
    let own = command.get_envs().find(|(name, _)| *name == "PATH").and_then(|(_, path)| path);
    let usual = own.map(OsString::from).or_else(|| env::var_os("PATH")).unwrap_or_default();
    let mut folders: Vec<_> = env::split_paths(&usual).collect();
    for found in programs.iter().map(Path::new) {
        folders.extend(found.parent().filter(|_| found.is_absolute()).map(Path::to_owned));
    }
    command.env("PATH", env::join_paths(folders)?);
    Ok(())
}

/// The archive from which pip can run, for a Python that comes without it.
pub fn pip_wheel() -> anyhow::Result<PathBuf> {
    let folder = root().join("target/pip");
    Fetch::Alone("python3-pip-whl").unpack(&folder).context("cannot fetch pip; install python3-venv")?;
    let wheel = fs::read_dir(folder.join("usr/share/python-wheels"))?.next().context("no pip came")?;
    Ok(wheel?.path())
}

impl Fetch {
    fn unpack(self, folder: &Path) -> anyhow::Result<()> {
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
        match self {
            Self::Alone(package) => apt(&["download", package])?,
            Self::WithNeeds(packages) => {
                apt(&[&["install", "--download-only", "--no-install-recommends"], packages].concat())?;
            }
        }
        let files = fs::read_dir(&scratch)?.flatten().map(|file| file.path());
        for package in files.filter(|path| path.extension().is_some_and(|it| it == "deb")) {
            finish(Command::new("dpkg").arg("-x").arg(package).arg(folder))?;
        }
        Ok(fs::remove_dir_all(scratch)?)
    }
}
