//! `cargo xtask test`.

use std::env;
use std::num::NonZero;

use crate::python::Python;
use crate::{cargo, debian, finish, root};

/// A test of real processes keeps a whole cluster and its load on a 1 ms schedule.
const CORES_PER_CLUSTER: usize = 4;

/// The package whose tests start real processes.
const BINARY: &str = "clockwork";

/// Names the S3 server for the tests of backups. It comes with the Python packages.
const RCLONE_VARIABLE: &str = "CLOCKWORK_RCLONE";

#[derive(clap::Args)]
pub struct Args {
    /// Run only the tests whose names contain this.
    filter: Option<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let programs = [debian::ETCD.obtain()?, debian::SYSTEMD_ANALYZE.obtain()?];
    let python = Python::obtain()?;
    let test = |packages: &[&str], threads: usize| {
        let mut command = python.surround(cargo())?;
        command.args(["test", "--no-fail-fast"]).args(packages).args(&args.filter);
        command.env(RCLONE_VARIABLE, python.program("rclone"));
        finish(command.envs(programs.clone()).env("RUST_TEST_THREADS", threads.to_string()))
    };
    let libraries = test(&["--workspace", "--exclude", BINARY, "--exclude", "clockwork-python"], cores);
    let processes = test(&["--package", BINARY], (cores / CORES_PER_CLUSTER).max(1));
    let doors = test_doors(&python, args.filter.as_deref());
    libraries.and(processes).and(doors)
}

/// Drives the edge with curl, schemathesis and pyiso8583, the cluster with the Python package, and the nodes'
/// metrics with promtool and Chromium. The binary's own tests have just built it.
fn test_doors(python: &Python, filter: Option<&str>) -> anyhow::Result<()> {
    const NO_TEST_MATCHED: i32 = 5;
    python.install_package()?;
    let mut pytest = python.command()?;
    // A filter may be a Rust path, which is no expression to pytest.
    let keyword = filter.unwrap_or_default().replace("::", " and ");
    pytest
        .args(["-m", "pytest", "-k", keyword.trim_end_matches(" and ")])
        .current_dir(root().join("tests/doors"));
    pytest.env("CLOCKWORK_BINARY", env::current_exe()?.with_file_name(BINARY));
    pytest.envs([debian::PROMTOOL.obtain()?, debian::CHROMIUM.obtain()?]);
    let status = pytest.env("PYTHONDONTWRITEBYTECODE", "1").status()?;
    let is_excused = filter.is_some() && status.code() == Some(NO_TEST_MATCHED);
    anyhow::ensure!(status.success() || is_excused, "the tests of the doors ended with {status}");
    Ok(())
}
