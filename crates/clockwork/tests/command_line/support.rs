//! Running the binary, and small clusters to run it against.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use config::{FILE_VARIABLE, IDENTITY_VARIABLE};
use harness::rig::Harness;
use harness::{HASH_KEY_VARIABLE, Layout, next_cluster_number};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use types::{Grid, NodeId};

pub const BINARY: &str = env!("CARGO_BIN_EXE_clockwork");
pub const PAIR: Grid = Grid::new(2, 1);
pub const R0S0: NodeId = NodeId(0);
pub const R1S0: NodeId = NodeId(1);
/// Only a test that fails waits this long.
const TIMEOUT: Duration = Duration::from_secs(90);

/// What a finished command left.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{self:#?}");
        self
    }

    #[track_caller]
    pub fn says(self, words: &str) -> Self {
        assert!(self.stdout.contains(words), "expected `{words}` in {self:#?}");
        self
    }

    /// Asserts that it ended with an error on one line, which has these words.
    #[track_caller]
    pub fn fails_with(self, words: &str) -> Self {
        let last = self.stderr.lines().next_back().unwrap_or_default();
        assert!(last.starts_with("error: ") && last.contains(words), "expected `{words}` in {self:#?}");
        self.exits(1)
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        let last = self.stdout.lines().next_back().unwrap_or_default();
        serde_json::from_str(last).unwrap_or_else(|error| panic!("{error} in {self:#?}"))
    }
}

/// `clockwork` in `folder`, ready to be run.
pub fn command(folder: &Path, line: &str, variables: &[(&str, &str)]) -> Command {
    assert!(!line.contains("s3://") || keeps_s3_on_loopback(variables), "`{line}` could leave this machine");
    let mut command = Command::new(BINARY);
    command.args(line.split_whitespace()).current_dir(folder).stdin(Stdio::null()).env("TMPDIR", folder);
    // Whoever runs the tests may have a real cluster and a real bucket.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy().to_uppercase();
        if text.starts_with("AWS_")
            || text.ends_with("_PROXY")
            || [FILE_VARIABLE, IDENTITY_VARIABLE].contains(&&*text)
        {
            command.env_remove(name);
        }
    }
    if matches!(line.split_whitespace().next(), Some("init" | "dev" | "demo")) {
        command.env(HASH_KEY_VARIABLE, format!("cluster {}", next_cluster_number()));
    }
    command.envs(variables.iter().copied());
    command
}

/// Without an endpoint the S3 library calls Amazon, and without keys it asks a cloud's metadata service for some.
fn keeps_s3_on_loopback(variables: &[(&str, &str)]) -> bool {
    let has =
        |wanted, start| variables.iter().any(|&(name, value)| name == wanted && value.starts_with(start));
    has("AWS_ENDPOINT", "http://127.0.0.1:")
        && has("AWS_ACCESS_KEY_ID", "")
        && has("AWS_SECRET_ACCESS_KEY", "")
}

/// Runs `clockwork` in `folder`, where it finds `cluster.toml`.
pub fn clockwork(folder: &Path, line: &str) -> Ran {
    clockwork_with(folder, line, &[])
}

/// The same, with more variables in its environment.
pub fn clockwork_with(folder: &Path, line: &str, variables: &[(&str, &str)]) -> Ran {
    let output = command(folder, line, variables).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Ran { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

/// Sends a request that changes the ledger, or reads it, until it is decided. Every attempt has the same ID.
pub fn decide(folder: &Path, request: &str) -> Ran {
    let is_read = request.starts_with("balance")
        || request.starts_with("statement")
        || request.starts_with("profile") && !request.contains("--write");
    let id = if is_read || request.contains("--id") { String::new() } else { format!("--id {}", new_id()) };
    eventually(request, || {
        Some(clockwork(folder, &format!("{request} {id} --json")))
            .filter(|ran| !matches!(ran.code, Some(4 | 5)))
    })
}

pub fn new_id() -> String {
    let millis = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    format!("{:032x}", types::RequestId::new(millis, rand::random()).0)
}

#[track_caller]
pub fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for: {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// The first `status --json` for which `holds` is true.
#[track_caller]
pub fn status_when(folder: &Path, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(what, || {
        let run = clockwork(folder, "status --json");
        let code = i32::from(run.json()["serving"] != true || run.json()["quorum"] != true);
        Some(run.exits(code).json()).filter(&holds)
    })
}

/// Voters that have lost their disks stay empty only until a running node shows them its record, and count in neither case.
pub fn voters_run_without_quorum(status: &Value) -> bool {
    status["quorum"] == false
        && status["voters"].as_array().unwrap().iter().all(|voter| voter["pid"].is_u64())
}

pub fn states(status: &Value) -> Vec<&str> {
    status["nodes"].as_array().unwrap().iter().map(|node| node["state"].as_str().unwrap()).collect()
}

pub fn signal(pid: u64, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

pub fn wait_until_stopped(pid: u32) {
    let is_stopped = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status")).is_ok_and(|status| status.contains("(stopped)"))
    };
    let tasks = || fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    eventually("a pause", || tasks().all(is_stopped).then_some(()));
}

/// Whether the process exists, even if only as a zombie that nobody has reaped.
pub fn exists(pid: u64) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

/// A command that keeps running. It is killed when dropped.
pub struct Background {
    child: Child,
    output: PathBuf,
}

impl Background {
    pub fn start(folder: &Path, line: &str) -> Self {
        Self::start_logging_to(folder, line, None)
    }

    /// Standard error goes to `log`, or else joins the output.
    pub fn start_logging_to(folder: &Path, line: &str, log: Option<OwnedFd>) -> Self {
        Self::spawn(folder, &mut command(folder, line, &[]), log)
    }

    pub fn start_with_variable(folder: &Path, line: &str, variable: (&str, &str)) -> Self {
        Self::spawn(folder, &mut command(folder, line, &[variable]), None)
    }

    /// Any command, with its output kept in `folder`.
    pub fn spawn(folder: &Path, command: &mut Command, log: Option<OwnedFd>) -> Self {
        let output = folder.join(format!("output-{:x}", rand::random::<u32>()));
        let file = File::create(&output).unwrap();
        let log = log.unwrap_or_else(|| file.try_clone().unwrap().into());
        let child = command.stdout(file).stderr(log).spawn().unwrap();
        Self { child, output }
    }

    pub fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    /// Returns all of the output so far.
    #[track_caller]
    pub fn wait_for(&mut self, words: &str) -> String {
        eventually(words, || {
            let has_ended = self.child.try_wait().unwrap().is_some();
            let output = self.output();
            assert!(output.contains(words) || !has_ended, "it ended without `{words}`:\n{output}");
            output.contains(words).then_some(output)
        })
    }

    pub fn signal(&self, how: Signal) {
        signal(self.child.id().into(), how);
    }

    pub fn end_with(&mut self, how: Signal) -> ExitStatus {
        self.signal(how);
        self.wait_for_end()
    }

    pub fn wait_for_end(&mut self) -> ExitStatus {
        self.child.wait().unwrap()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// Traffic on accounts 1 to 2,000 whose every answer is checked.
pub struct CheckedLoad {
    load: Background,
    folder: PathBuf,
}

impl CheckedLoad {
    const LEDGER: &str = "--accounts 2000 --opening-balance 100000 --limit 0";

    #[track_caller]
    pub fn passes(mut self) {
        let exit = eventually("the load to end", || self.load.child.try_wait().unwrap());
        assert!(exit.success(), "{}", self.load.output());
        clockwork(&self.folder, &format!("check history {}", Self::LEDGER)).exits(0);
    }
}

/// What the tests of commands add to the harness: small clusters, and commands run in a cluster's folder.
pub trait CommandLine {
    fn laid_out(layout: &Layout) -> Self;
    /// A cluster whose nodes all serve, and that has no accounts.
    fn started(layout: &Layout) -> Self;
    /// Two shards of two replicas, of which shard 0's slot clocks are 0.9 s ahead of shard 1's.
    fn with_clocks_apart(layout: Layout) -> Self;
    /// Opens accounts from 1 on, until one is given an earlier slot than the one before it. Returns how many that took.
    fn open_until_positions_run_backward(&self) -> usize;
    /// Two serving replicas, on which account 1 has 1,000.
    fn serving() -> Self;
    /// The cluster that a restore has made in `folder`, once all its nodes serve.
    fn restored(folder: &Path) -> Self;
    /// A signal takes a moment to reach every thread of the processes that are running.
    /// Has shard 0 of two replicas give up, by `recover accept-loss`, all that it decides during `work`.
    fn lose_what(&mut self, work: impl FnOnce(&Self));
    fn wait_until_paused(&self);
    fn run(&self, line: &str) -> Ran;
    fn decide(&self, request: &str) -> Ran;
    /// Returns once the traffic has begun. Its accounts must not exist yet.
    fn checked_load(&self, seconds: u32) -> CheckedLoad;
    fn balance(&self) -> Value;
}

impl CommandLine for Harness {
    fn laid_out(layout: &Layout) -> Self {
        Self::create(Path::new(BINARY), &env::temp_dir(), "test", layout).unwrap().with_timeout(TIMEOUT)
    }

    fn started(layout: &Layout) -> Self {
        in_service(Self::laid_out(layout))
    }

    fn with_clocks_apart(layout: Layout) -> Self {
        let harness = Self::started(&layout.set("allow_faults", true));
        harness.run("fault clock r0s0,r1s0 --skew-micros 900000").exits(0);
        harness
    }

    fn open_until_positions_run_backward(&self) -> usize {
        let (mut opened, mut last) = (0, 0);
        eventually("a later request to get an earlier position", || {
            opened += 1;
            let answer = self.decide(&format!("open --account {opened} --balance 0")).exits(0).json();
            let slot = answer["slot"].as_u64().unwrap();
            (slot < std::mem::replace(&mut last, slot)).then_some(opened)
        })
    }

    fn serving() -> Self {
        let harness = Self::started(&Layout::small(PAIR));
        harness.decide("open --account 1 --balance 1000").exits(0);
        harness
    }

    fn restored(folder: &Path) -> Self {
        in_service(Self::resume(Path::new(BINARY), folder).unwrap().with_timeout(TIMEOUT))
    }

    fn lose_what(&mut self, work: impl FnOnce(&Self)) {
        self.kill_and_fail_over(&["r0s0"]).unwrap();
        work(self);
        self.kill("r1s0");
        self.start("r0s0").unwrap();
        status_when(self.path(), "the cold start to wait", |it| it.to_string().contains("waits for r1s0"));
        self.run("recover accept-loss --shard 0 --lose-acknowledged-answers").exits(0);
        self.wait_until_in_service(self.named(&["r0s0"])).unwrap();
    }

    fn wait_until_paused(&self) {
        self.local().processes().filter_map(|process| self.local().pid(process)).for_each(wait_until_stopped);
    }

    fn run(&self, line: &str) -> Ran {
        clockwork(self.path(), line)
    }

    fn decide(&self, request: &str) -> Ran {
        decide(self.path(), request)
    }

    fn checked_load(&self, seconds: u32) -> CheckedLoad {
        let line = format!(
            "load {} --gateways 4 --rate 5000 --seconds {seconds} --history history",
            CheckedLoad::LEDGER
        );
        let mut load = Background::start(self.path(), &line);
        load.wait_for("load started");
        CheckedLoad { load, folder: self.path().into() }
    }

    fn balance(&self) -> Value {
        self.decide("balance --account 1").exits(0).json()["balance"].clone()
    }
}

fn in_service(mut harness: Harness) -> Harness {
    harness.start_all().unwrap();
    harness.wait_until_in_service(harness.cluster().grid.processes()).unwrap();
    eventually("the voters", || (!harness.local().has_joining_voter()).then_some(()));
    harness
}
