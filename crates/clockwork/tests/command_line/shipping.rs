//! The systemd units in `deploy/`, and the shell completions.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;

use crate::support::{
    BINARY, Background, CommandLine, PAIR, clockwork, decide, eventually, states, status_when,
};

const NODE: &str = "clockwork-node@.service";
const NODES: &str = "clockwork-nodes@.service";
const SPARE: &str = "clockwork-spare@.service";
const ROUTER: &str = "clockwork-router@.service";
const ARBITER: &str = "clockwork-arbiter@.service";
const EDGE: &str = "clockwork-edge.service";
const ARCHIVE: &str = "clockwork-archive.service";
const BACKUP: &str = "clockwork-backup.service";
const DRILL: &str = "clockwork-backup-drill.service";

/// The unit, with this build for its program and `etc` for its configuration.
fn unit(name: &str, etc: &Path) -> String {
    let text =
        fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)).unwrap();
    text.replace("/usr/local/bin/clockwork", BINARY).replace("/etc/clockwork", etc.to_str().unwrap())
}

/// Runs the unit's `ExecStart` as systemd would: from the root folder, with the unit's environment alone.
fn start(name: &str, instance: &str, etc: &Path) -> Background {
    // Tests listen on loopback alone, at any free port.
    let text = unit(name, etc).replace("%i", instance);
    let text = text.replace("/var/lib/clockwork", etc.to_str().unwrap());
    let text = ["8443", "8583", "7405", "7406", "7407"]
        .iter()
        .fold(text, |text, port| text.replace(&format!("0.0.0.0:{port}"), "127.0.0.1:0"));
    let values = |key: &'static str| text.lines().filter_map(move |line| line.strip_prefix(key));
    let environment: BTreeMap<_, _> =
        values("Environment=").map(|pair| pair.trim_matches('"').split_once('=').unwrap()).collect();
    let words = values("ExecStart=").flat_map(str::split_whitespace);
    let mut words =
        words.flat_map(|word| word.strip_prefix('$').map_or(word, |name| environment[name]).split(' '));
    let mut command = Command::new(words.next().unwrap());
    command.args(words).env_clear().envs(&environment).current_dir("/");
    Background::spawn(etc, &mut command, None)
}

#[test]
fn systemd_finds_nothing_to_remark_on_in_the_units_and_rates_them_as_hardened() {
    let folder = tempfile::tempdir().unwrap();
    for name in [NODE, NODES, SPARE, ROUTER, ARBITER, EDGE, ARCHIVE, BACKUP, DRILL] {
        let file = folder.path().join(name.replace('@', "@r0s0"));
        fs::write(&file, unit(name, folder.path())).unwrap();
        let analyze = |words: &[&str]| {
            let program = std::env::var_os("CLOCKWORK_SYSTEMD_ANALYZE").unwrap_or("systemd-analyze".into());
            let ran = Command::new(program).args(words).arg(&file).output();
            ran.expect("`cargo xtask test` obtains systemd-analyze")
        };
        let Output { status, stderr, .. } = analyze(&["verify"]);
        let remarks = String::from_utf8(stderr).unwrap();
        assert!(status.success() && !remarks.contains("clockwork"), "{name}: {remarks}");
        let rating = analyze(&["security", "--offline=true", "--threshold=20"]);
        assert!(rating.status.success(), "{}", String::from_utf8_lossy(&rating.stdout));
    }
}

#[test]
fn the_units_commands_make_a_cluster_that_pays_and_stop_when_asked() {
    let harness =
        Harness::laid_out(&Layout::small(types::Grid { routers: 1, spares: 1, ..PAIR }).with_feed());
    let etc = harness.path();
    harness.run("certificate issue edge --role issuer --host 127.0.0.1").exits(0);
    let mut edge = start(EDGE, "", etc);
    let [_first, mut second] = ["r0s0", "r1s0"].map(|name| start(NODE, name, etc));
    let _spare = start(SPARE, "spare0", etc);
    let mut router = start(ROUTER, "router0", etc);
    let mut voters: Vec<_> =
        harness.cluster().voters.iter().map(|it| start(ARBITER, &it.name, etc)).collect();
    let mut archiver = start(ARCHIVE, "", etc);
    edge.wait_for("Serving HTTP at https://");
    decide(etc, "open --account 1 --balance 1000").exits(0);
    status_when(etc, "both nodes", |status| states(status) == ["serving", "serving"]);

    eventually("the archive", || {
        clockwork(etc, "lookup --archive archive --account 1").stdout.contains("open").then_some(())
    });
    let mut follower = start(BACKUP, "", etc);
    status_when(etc, "the backup", |status| status["backup"]["slot"].is_u64());
    start(DRILL, "", etc).wait_for("It is whole, and can be restored");
    assert!(follower.end_with(Signal::TERM).success());
    assert!(archiver.end_with(Signal::TERM).success());
    assert!(edge.end_with(Signal::TERM).success());
    second.end_with(Signal::TERM);
    assert_eq!(decide(etc, "authorize --account 1 --amount 1").exits(0).json()["balance"], 999);
    assert!(router.end_with(Signal::TERM).success());
    voters.iter_mut().for_each(|voter| _ = voter.end_with(Signal::TERM));
}

#[test]
fn the_unit_for_a_replica_set_runs_its_nodes_in_one_process_and_stops_when_asked() {
    let harness = Harness::laid_out(&Layout::small(types::Grid::new(2, 2)));
    let etc = harness.path();
    let _voters: Vec<_> = harness.cluster().voters.iter().map(|it| start(ARBITER, &it.name, etc)).collect();
    let [_first, mut second] = ["r0", "r1"].map(|name| start(NODES, name, etc));
    let status = status_when(etc, "every node", |status| states(status) == ["serving"; 4]);
    let pids = [0, 1, 2, 3].map(|node| &status["nodes"][node]["pid"]);
    assert!(pids[0] == pids[1] && pids[1] != pids[2] && pids[2] == pids[3], "{pids:?}");
    assert!(second.end_with(Signal::TERM).success());
    decide(etc, "open --account 1 --balance 1000").exits(0);
}

#[test]
fn init_puts_the_data_where_the_units_may_write() {
    let folder = tempfile::tempdir().unwrap();
    let init = "init --set min_copies=1 --set allow_faults=true --hosts 192.0.2.1,192.0.2.2 --arbiter 192.0.2.9 --data-dir /var/lib/clockwork";
    clockwork(folder.path(), init).exits(0);
    let cluster = config::Cluster::load(&folder.path().join("cluster.toml")).unwrap();
    for (name, instance, data_dir) in
        [(NODE, "r1s0", &cluster.nodes[1].data_dir), (ARBITER, "arbiter0", &cluster.voters[0].data_dir)]
    {
        let line = format!("\nStateDirectory={}\n", data_dir.strip_prefix("/var/lib").unwrap().display());
        assert!(unit(name, folder.path()).replace("%i", instance).contains(&line), "{name} lacks {line}");
    }
}

#[test]
fn bash_completes_commands_options_and_values() {
    let complete = |line: &str| {
        let script = r#"source <("$0" completions bash)
            COMP_WORDS=($1); COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
            $(complete -p clockwork | sed 's/.*-F \([^ ]*\).*/\1/') clockwork "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"
            echo -n "${COMPREPLY[*]}""#;
        let ran = Command::new("bash").args(["--norc", "-c", script, BINARY, line]).output().unwrap();
        String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap()
    };
    assert_eq!(complete("clockwork doc"), "doctor");
    assert_eq!(complete("clockwork import --dr"), "--dry-run");
    assert_eq!(complete("clockwork recover accept-loss --lose"), "--lose-acknowledged-answers");
    assert_eq!(complete("clockwork completions z"), "zsh");
    for shell in ["zsh", "fish"] {
        clockwork(Path::new("/"), &format!("completions {shell}")).exits(0).says("accept-loss");
    }
}

/// AWS-LC's would abort a process in which another thread was just beginning its first handshake.
#[test]
fn no_librarys_destructor_runs_at_exit() {
    // The C library's loader reports each one that it calls.
    let output =
        Command::new(BINARY).args(["completions", "bash"]).env("LD_DEBUG", "files").output().unwrap();
    assert!(output.status.success() && output.stdout.ends_with(b"\n"));
    assert!(!String::from_utf8_lossy(&output.stderr).contains("calling fini"));
}
