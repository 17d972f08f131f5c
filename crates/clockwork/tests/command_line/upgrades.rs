//! Finalizing and cancelling, on clusters that the previous release made and this one runs. The fault scenarios do the rolling itself.

use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::{env, fs};

use config::{Draft, Override};
use harness::Layout;
use harness::rig::{Harness, Release};
use rustix::process::Signal;

use crate::support::{BINARY, Background, CommandLine, PAIR, Ran, eventually};

struct Upgraded {
    voters: Vec<Background>,
    nodes: Vec<Background>,
    /// It runs nothing.
    harness: Harness,
}

impl Upgraded {
    fn new() -> Self {
        let layout = Layout::small(PAIR).with_voters(3).set("crash_after", 700).set("hung_after", 10_000);
        let previous = env::var_os("CLOCKWORK_0_5").expect("`cargo xtask test` builds the previous release");
        let mut harness =
            Harness::made_by(previous.as_ref(), BINARY.as_ref(), &env::temp_dir(), &layout).unwrap();
        harness.heal().and_then(|()| harness.wait_until_all_serve()).unwrap();
        harness.kill_everything();
        let mut cluster = Self { voters: Vec::new(), nodes: Vec::new(), harness };
        cluster.start_voters();
        cluster.nodes = (0..2).map(|it| cluster.start(&format!("node --name r{it}s0"))).collect();
        cluster.run("wait --seconds 90").exits(0);
        cluster
    }

    fn start_voters(&mut self) {
        self.voters = (0..3).map(|it| self.start(&format!("arbiter --name arbiter{it}"))).collect();
        self.voters.iter_mut().for_each(|it| _ = it.wait_for("listens on"));
    }

    fn start(&self, line: &str) -> Background {
        Background::start(self.harness.path(), line)
    }

    fn start_old(&self, line: &str) -> Background {
        self.start_program(self.harness.program(Release::Old), line)
    }

    fn start_program(&self, program: &Path, line: &str) -> Background {
        let mut command = std::process::Command::new(program);
        command.args(line.split(' ')).arg("--cluster").arg(self.harness.local().file());
        Background::spawn(self.harness.path(), &mut command, None)
    }

    fn run(&self, line: &str) -> Ran {
        self.harness.run(line)
    }

    /// A busy machine may keep a voter from replying in time.
    fn succeeds(&self, line: &str) -> Ran {
        eventually(line, || Some(self.run(line)).filter(|it| it.code == Some(0)))
    }

    /// A `--finalize` that is paused between its two swaps. Each of its surveys waits for an edge that this test plays.
    fn finalize_halfway(&self) -> Background {
        let edge = TcpListener::bind("127.0.0.1:0").unwrap();
        edge.set_nonblocking(true).unwrap();
        let listed = [Override::new("edges.slow.metrics", edge.local_addr().unwrap())];
        let draft = Draft::read(&self.harness.path().join("cluster.toml")).unwrap().with(&listed);
        draft.write(&self.harness.path().join("slow.toml")).unwrap();
        let start = || self.start("upgrade --finalize --cluster slow.toml");
        let mut finalizing = start();
        eventually("the first swap", || {
            // A pause in its first survey may make it take a process for down.
            if finalizing.output().contains("error: ") {
                finalizing = start();
            }
            let _asked = edge.accept().ok()?;
            finalizing.signal(Signal::STOP);
            if self.succeeds("upgrade --check --json").json()["raising_to"].is_null() {
                finalizing.signal(Signal::CONT);
                return None;
            }
            Some(())
        });
        finalizing
    }
}

#[test]
fn a_cancel_makes_a_finalizing_that_still_runs_fail() {
    let cluster = Upgraded::new();
    let mut finalizing = cluster.finalize_halfway();
    cluster.succeeds("upgrade --cancel").says("Any process can go back");
    finalizing.signal(Signal::CONT);
    finalizing.wait_for("error: ");
    cluster.succeeds("upgrade --check").says("--finalize` raises the version");
}

#[test]
fn the_old_release_starts_as_soon_as_a_cancel_has_said_that_it_can() {
    let mut cluster = Upgraded::new();
    drop(cluster.finalize_halfway());
    let check = cluster.succeeds("upgrade --check");
    cluster.voters.pop();
    cluster.succeeds("upgrade --cancel");
    cluster.start_old("arbiter --name arbiter2").wait_for("listens on");
    check.says("is being raised");
}

#[test]
fn an_old_edge_that_the_cluster_file_does_not_list_holds_up_the_finalizing() {
    let cluster = Upgraded::new();
    let mut edge = cluster.start_old("edge --http 127.0.0.1:0");
    edge.wait_for("Serving");
    eventually("the edge", || {
        cluster.run("upgrade --check --seconds 1").stderr.contains("an edge of issuer").then_some(())
    });
    cluster.run("upgrade --finalize --seconds 1").exits(1);
    drop(edge);
    cluster.succeeds("upgrade --finalize");
}

#[test]
fn a_rebuild_from_a_voter_that_missed_the_finalizing_keeps_the_version() {
    let mut cluster = Upgraded::new();
    let voters = cluster.harness.cluster().voters.clone();
    let logs =
        ["log-0", "log-1"].map(|it| voters[2].data_dir.join(it)).map(|it| (fs::read(&it).unwrap(), it));
    let version = cluster.succeeds("upgrade --finalize --json").json()["version_in_use"].clone();
    cluster.voters.clear();
    voters[..2].iter().for_each(|it| fs::remove_dir_all(&it.data_dir).unwrap());
    logs.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    cluster.start_voters();
    cluster.succeeds("recover rebuild-configuration");
    assert_eq!(cluster.succeeds("upgrade --check --json").json()["version_in_use"], version);
}

#[test]
fn a_restart_takes_up_a_release_that_was_installed_by_changing_a_link() {
    let mut cluster = Upgraded::new();
    let link = cluster.harness.path().join("current");
    let old = cluster.harness.program(Release::Old).to_owned();
    symlink(BINARY, &link).unwrap();
    cluster.voters.pop();
    let mut voter = cluster.start_program(&link, "arbiter --name arbiter2");
    voter.wait_for("listens on");
    fs::remove_file(&link).and_then(|()| symlink(old, &link)).unwrap();
    let said = cluster.succeeds("restart arbiter2").says("with version ").stdout;
    assert!(!said.contains(env!("CARGO_PKG_VERSION")), "{said}");
}
