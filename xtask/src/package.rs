//! `cargo xtask package`: a Debian package and a portable wheel, each tried as a user would install it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

use crate::python::Python;
use crate::{cargo, finish, root};

/// The wheel loads on any Linux with glibc 2.17 or later.
const PLATFORM: &str = "manylinux2014";

#[derive(clap::Args)]
pub struct Args {
    /// Build no packages, but install the last commit from a git URL with cargo and pip, and try that.
    #[arg(long)]
    from_git: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let folder = root().join("target/package");
    let python = Python::with_requirements(folder.join("python"), "deploy/wheel-requirements.txt")?;
    let mut check = python.command()?;
    check.arg(root().join("testing/installed/check"));
    if args.from_git {
        // Pip asks for a partial clone, and git 2.47 then starts fetches from a shallow repository without end.
        let is_shallow =
            output(Command::new("git").current_dir(root()).args(["rev-parse", "--is-shallow-repository"]))?;
        ensure!(
            is_shallow == "false",
            "pip cannot install from a shallow clone; run `git fetch --unshallow` first"
        );
        return finish(check.arg("--git").arg(format!("file://{}", root().display())));
    }
    let production = build_program(&folder.join("production"), &["--no-default-features"])?;
    let debian = debian_package(&folder, &production, &build_program(&folder.join("rigs"), &[])?)?;
    let wheel = wheel(&folder, &python)?;
    finish(check.arg("--packages").args([&debian, &wheel]))?;
    println!("{}\n{}", debian.display(), wheel.display());
    Ok(())
}

/// Each build has a `folder` of its own, so that none can be taken for another.
fn build_program(folder: &Path, features: &[&str]) -> anyhow::Result<PathBuf> {
    finish(cargo().args(["build", "--release", "--locked"]).args(features).arg("--target-dir").arg(folder))?;
    Ok(folder.join("release/clockwork"))
}

fn wheel(folder: &Path, python: &Python) -> anyhow::Result<PathBuf> {
    let wheels = emptied(folder.join("wheels"))?;
    let mut maturin = python.command()?;
    maturin.current_dir(root().join("clients/python")).env("CARGO_TARGET_DIR", folder.join("wheel"));
    maturin.args(["-m", "maturin", "build", "--release", "--zig", "--compatibility", PLATFORM]);
    finish(maturin.arg("--out").arg(&wheels))?;
    Ok(fs::read_dir(wheels)?.next().context("maturin made no wheel")??.path())
}

fn debian_package(folder: &Path, production: &Path, rigs: &Path) -> anyhow::Result<PathBuf> {
    let (tree, deploy) = (Tree(emptied(folder.join("tree"))?), root().join("deploy"));
    for (name, program) in [("usr/bin/clockwork", production), ("usr/bin/clockwork-rigs", rigs)] {
        finish(Command::new("strip").arg("--strip-debug").arg(tree.add(name, fs::read(program)?, 0o755)?))?;
    }
    for file in fs::read_dir(&deploy)? {
        let file = file?;
        if file.path().extension().is_some_and(|it| it == "service" || it == "timer") {
            let unit = fs::read_to_string(file.path())?.replace("/usr/local/bin/", "/usr/bin/");
            tree.add(&format!("usr/lib/systemd/system/{}", file.file_name().display()), unit, 0o644)?;
        }
    }
    for (source, name, mode) in [
        ("sysusers.conf", "usr/lib/sysusers.d/clockwork.conf", 0o644),
        ("sysctl.conf", "usr/lib/sysctl.d/60-clockwork.conf", 0o644),
        ("alerts.yml", "usr/share/clockwork/alerts.yml", 0o644),
        ("prometheus.yml", "usr/share/clockwork/prometheus.yml", 0o644),
        ("../LICENSE", "usr/share/doc/clockwork/copyright", 0o644),
        ("debian/postinst", "DEBIAN/postinst", 0o755),
        ("debian/postrm", "DEBIAN/postrm", 0o755),
    ] {
        tree.add(name, fs::read(deploy.join(source))?, mode)?;
    }
    let completions = output(Command::new(production).args(["completions", "bash"]))?;
    tree.add("usr/share/bash-completion/completions/clockwork", completions + "\n", 0o644)?;

    let (version, architecture) =
        (env!("CARGO_PKG_VERSION"), output(Command::new("dpkg").arg("--print-architecture"))?);
    let control = fs::read_to_string(deploy.join("debian/control"))?
        .replace("@VERSION@", version)
        .replace("@ARCHITECTURE@", &architecture)
        .replace("@LIBRARIES@", &libraries_of(folder, [production, rigs])?);
    tree.add("DEBIAN/control", control, 0o644)?;
    let package = folder.join(format!("clockwork_{version}_{architecture}.deb"));
    finish(Command::new("dpkg-deb").args(["--root-owner-group", "--build"]).args([&tree.0, &package]))?;
    Ok(package)
}

/// The packages that the `programs` need, as a control file lists them.
fn libraries_of(folder: &Path, programs: [&Path; 2]) -> anyhow::Result<String> {
    // The tool works only in the folder of a source package.
    let source = Tree(emptied(folder.join("source"))?);
    source.add("debian/control", "", 0o644)?;
    let found = output(Command::new("dpkg-shlibdeps").current_dir(source.0).arg("-O").args(programs))
        .context("the package needs Debian's dpkg-dev")?;
    Ok(found.trim_start_matches("shlibs:Depends=").into())
}

/// The files of a package. Their modes do not depend on the umask.
struct Tree(PathBuf);

impl Tree {
    fn add(&self, name: &str, contents: impl AsRef<[u8]>, mode: u32) -> anyhow::Result<PathBuf> {
        let file = self.0.join(name);
        fs::create_dir_all(file.parent().expect("it is in the tree"))?;
        for folder in file.ancestors().skip(1).take_while(|it| it.starts_with(&self.0)) {
            fs::set_permissions(folder, Permissions::from_mode(0o755))?;
        }
        fs::write(&file, contents)?;
        fs::set_permissions(&file, Permissions::from_mode(mode))?;
        Ok(file)
    }
}

fn emptied(folder: PathBuf) -> anyhow::Result<PathBuf> {
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(&folder)?;
    Ok(folder)
}

fn output(command: &mut Command) -> anyhow::Result<String> {
    let ran =
        command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(ran.status.success(), "{command:?} ended with {}", ran.status);
    Ok(String::from_utf8(ran.stdout)?.trim_end().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_debian_package_has_every_unit_and_the_program_that_each_starts() {
        let (folder, stand_in) =
            (emptied(root().join("target/package-test")).unwrap(), Path::new("/bin/true"));
        let (package, unpacked) =
            (debian_package(&folder, stand_in, stand_in).unwrap(), folder.join("unpacked"));
        finish(Command::new("dpkg-deb").arg("--extract").args([&package, &unpacked])).unwrap();
        let depends = output(Command::new("dpkg-deb").arg("--field").arg(&package).arg("Depends")).unwrap();
        assert!(depends.starts_with("libc6 (>= "), "{depends}");
        let names = fs::read_dir(root().join("deploy")).unwrap().map(|it| it.unwrap().file_name());
        let units = Vec::from_iter(names.filter(|it| it.to_string_lossy().starts_with("clockwork-")));
        let text = |name| fs::read_to_string(unpacked.join("usr/lib/systemd/system").join(name)).unwrap();
        let texts = Vec::from_iter(units.iter().map(text)).concat();
        let programs = texts.lines().filter_map(|line| line.strip_prefix("ExecStart=/")?.split(' ').next());
        let installed = programs.filter(|program| unpacked.join(program).exists());
        assert_eq!(installed.count(), units.len() - 1, "only the timer starts none");
    }
}
