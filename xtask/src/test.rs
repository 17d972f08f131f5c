//! `cargo xtask test`.

use std::num::NonZero;

use crate::{cargo, etcd, finish};

/// A test of real processes keeps a whole cluster and its load on a 1 ms schedule.
const CORES_PER_CLUSTER: usize = 4;

/// The package whose tests start real processes.
const BINARY: &str = "clockwork";

#[derive(clap::Args)]
pub struct Args {
    /// Run only the tests whose names contain this.
    filter: Option<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let etcd = etcd::obtain()?;
    let test = |packages: &[&str], threads: usize| {
        let mut command = cargo();
        command.args(["test", "--no-fail-fast"]).args(packages).args(&args.filter);
        finish(command.env(etcd::VARIABLE, &etcd).env("RUST_TEST_THREADS", threads.to_string()))
    };
    let libraries = test(&["--workspace", "--exclude", BINARY], cores);
    let processes = test(&["--package", BINARY], (cores / CORES_PER_CLUSTER).max(1));
    libraries.and(processes)
}
