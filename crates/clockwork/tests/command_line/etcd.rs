//! What only etcd does: its members fail one by one, it has an authority of its own, and clusters share it.

use std::fs;
use std::path::Path;
use std::process::{Child, Command};

use config::{Backend, Cluster, Etcd};
use harness::rig::Harness;
use harness::{ArbiterKind, Process};
use serde_json::Value;
use types::{ArbiterRequest, ClusterId, ShardId};

use crate::arbiters::{ask, configuration, connect, read, start, swap};
use crate::support::{Background, CommandLine, clockwork, decide, eventually, status_when};

const SIZES: &str = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=16MiB";

fn changed(cluster: &Cluster, change: impl FnOnce(&mut Etcd)) -> Cluster {
    let mut cluster = cluster.clone();
    let Backend::Etcd(etcd) = &mut cluster.arbiter.backend else { panic!("the cluster has no etcd") };
    change(etcd);
    cluster
}

fn urls(harness: &Harness) -> String {
    let members = &harness.cluster().arbiter.etcd().unwrap().members;
    members.iter().map(|member| member.url.to_string()).collect::<Vec<_>>().join(",")
}

/// What opens etcd itself, past the guard.
fn member_files(cluster: &Cluster) -> tls::EtcdFiles {
    cluster.certificates.folder.etcd_member(cluster.arbiter.addresses()[0].host())
}

fn through(cluster: &Cluster, member: usize) -> Cluster {
    changed(cluster, |etcd| etcd.members = vec![etcd.members[member].clone()])
}

#[test]
fn a_node_changes_only_its_own_shard_and_nothing_once_it_is_revoked() {
    let harness = start(ArbiterKind::OwnEtcd);
    let cluster = harness.cluster();
    let next = |epoch| ArbiterRequest::Swap(configuration(cluster, epoch, 0));
    for name in ["r1s1", "operator"] {
        assert!(ask(&mut *connect(cluster, name), &ArbiterRequest::Read(ShardId(0))).is_some());
        assert!(connect(cluster, name).ask(&next(1)).ok().is_none_or(|it| it.doubt.is_some()), "{name}");
    }
    assert_eq!(read(cluster), Some(configuration(cluster, 0, 0)));

    // Its streams stay open.
    let mut thieves = [0, 1, 2].map(|member| connect(&through(cluster, member), "r1s0"));
    thieves.iter_mut().for_each(|thief| assert!(ask(&mut **thief, &next(1)).is_some()));
    harness.run("certificate revoke r1s0").exits(0);
    for thief in &mut thieves {
        eventually("a refusal", || thief.report(ShardId(0)).err());
        assert!(thief.ask(&next(2)).is_err());
    }
    assert_eq!(read(cluster), Some(configuration(cluster, 1, 0)));
}

#[test]
fn a_member_that_has_become_an_etcd_of_its_own_is_not_believed() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    let mut caller = connect(cluster, "r0s0");
    ask(&mut *caller, &ArbiterRequest::Swap(configuration(cluster, 1, 0)));
    harness.wipe(Process::Etcd(0)).unwrap();
    let address = cluster.arbiter.addresses()[0];
    let alone = format!("--initial-cluster=etcd0=https://{}:{}", address.host(), address.port() + 1);
    let _apart = Background::start(harness.path(), &format!("arbiter --member 0 -- {alone}"));
    assert_eq!(read(&through(cluster, 0)), None);
    assert_eq!(read(cluster), Some(configuration(cluster, 1, 0)));
    status_when(harness.path(), "a note", |status| status["notes"].to_string().contains("not of one etcd"));

    eventually("a copy", || {
        connect(&through(cluster, 0), "operator").create(&configuration(cluster, 1, 0)).ok()
    });
    harness.kill_together([Process::Etcd(1), Process::Etcd(2)]);
    assert!(caller.ask(&ArbiterRequest::Swap(configuration(cluster, 2, 0))).is_err());
}

#[test]
fn a_member_with_an_empty_folder_waits_for_the_others_and_then_joins_them_as_a_new_one() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    let newest = swap(cluster, configuration(cluster, 1, 0));
    harness.kill_everything();
    harness.wipe(Process::Etcd(1)).unwrap();
    harness.start(Process::Etcd(1)).unwrap();
    harness.expect_log("etcd1", "so this member waits").unwrap();
    assert!(!cluster.arbiter.etcd().unwrap().members[1].data_dir.exists());
    [0, 2].into_iter().for_each(|member| harness.start(Process::Etcd(member)).unwrap());
    assert_eq!(read(&through(cluster, 1)), newest);
    harness.kill(Process::Etcd(0));
    assert_eq!(swap(cluster, configuration(cluster, 2, 0)), Some(configuration(cluster, 2, 0)));
}

#[test]
fn a_member_with_an_old_folder_keeps_that_aside_and_joins_the_others_as_a_new_one() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    (0..3).for_each(|member| _ = read(&through(cluster, member)));
    let leader = eventually("a leader", || harness.local().etcd_leader());
    let member = usize::from(leader == Process::Etcd(0));
    let (process, folder) =
        (Process::Etcd(member), &cluster.arbiter.etcd().unwrap().members[member].data_dir);
    let old = &harness.path().join("old");
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success())
    };
    harness.kill(process);
    copy(folder, old);
    harness.start(process).unwrap();
    // The first time, the leader knows that it has had more. The second time, that folder's ID has been removed.
    for epoch in 1..=2 {
        let newest = swap(cluster, configuration(cluster, epoch, 0));
        assert_eq!(read(&through(cluster, member)), newest);
        harness.wipe(process).unwrap();
        copy(old, folder);
        harness.start(process).unwrap();
        assert_eq!(read(&through(cluster, member)), newest);
        // If the others happen to hold an election, the new leader brings the old folder up to date.
        let has_rejoined = fs::read_dir(folder).unwrap().count() > 1;
        let kept =
            fs::read_dir(folder).unwrap().filter(|it| it.as_ref().unwrap().path().join("wal").exists());
        assert_eq!(kept.count(), 1 + usize::from(has_rejoined));
    }
    harness.kill(Process::Etcd(2));
    assert_eq!(swap(cluster, configuration(cluster, 3, 0)), Some(configuration(cluster, 3, 0)));
}

#[test]
fn a_read_says_that_etcd_is_full() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    let report = || eventually("a reply", || connect(cluster, "r0s0").report(ShardId(0)).ok());
    assert!(!report().is_full);
    harness.kill_everything();
    let start_small = |member| {
        Background::start(harness.path(), &format!("arbiter --member {member} -- --quota-backend-bytes=1"))
    };
    let _members = [0, 1, 2].map(start_small);
    assert!(report().is_full && report().configuration.is_some());
    status_when(harness.path(), "a full arbiter", |status| status["arbiter_state"] == "full");
}

#[test]
fn any_one_member_may_be_dead_or_silent() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    let (mut caller, mut epochs) = (connect(cluster, "r0s0"), 1..);
    caller.keep_warm().unwrap();
    let mut expect_a_swap = || {
        let next = configuration(cluster, epochs.next().unwrap(), 0);
        assert_eq!(ask(&mut *caller, &ArbiterRequest::Swap(next.clone())).as_ref(), Some(&next));
        assert_eq!(read(cluster), Some(next));
    };
    let leader = eventually("a leader", || harness.local().etcd_leader());
    for member in [leader].into_iter().chain(harness.local().arbiters()) {
        harness.freeze(member);
        expect_a_swap();
        harness.kill(member);
        expect_a_swap();
        harness.start(member).unwrap();
    }
}

#[test]
fn a_member_that_is_cut_off_from_the_others_shows_no_old_configuration() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let cluster = &harness.cluster().clone();
    let through_etcd0 = &changed(cluster, |etcd| etcd.members.truncate(1));
    assert_eq!(read(through_etcd0), Some(configuration(cluster, 0, 0)));

    // It now trusts none of the others, and its clients as before.
    harness.kill(Process::Etcd(0));
    let command = "arbiter --member 0 -- --peer-trusted-ca-file certificates/authorities.pem";
    let _cut_off = Background::start(harness.path(), command);
    assert_eq!(swap(cluster, configuration(cluster, 1, 0)), Some(configuration(cluster, 1, 0)));
    for _ in 0..3 {
        assert!(connect(through_etcd0, "r0s0").report(ShardId(0)).is_err());
        assert_eq!(read(cluster), Some(configuration(cluster, 1, 0)));
    }
}

#[test]
fn status_shows_each_member_and_a_lone_one_answers_nothing() {
    let mut harness = start(ArbiterKind::OwnEtcd);
    let members = |status: &Value| [0, 1, 2].map(|member| status["etcd"][member]["state"].clone());
    let is_whole = |status: &Value| members(status).iter().filter(|&state| state == "follower").count() == 2;
    status_when(harness.path(), "a whole etcd", |status| is_whole(status) && status["epoch"] == 0);
    harness.kill_together([Process::Etcd(1), Process::Etcd(2)]);
    let is_alone = |status: &Value| members(status) == ["no leader", "down", "down"];
    assert_eq!(status_when(harness.path(), "a lone member", is_alone)["arbiter_state"], "down");
    harness.run("status").exits(1).says("cannot reach etcd1 at https://");
}

#[test]
fn a_gateways_certificate_does_not_open_etcd_and_its_own_can_be_renewed() {
    let harness = start(ArbiterKind::OwnEtcd);
    let cluster = harness.cluster();
    harness.run("certificate etcd --days 30").exits(0);
    assert!(read(cluster).is_some());
    let gateway = cluster.certificates.folder.holder("gateway");
    let as_gateway =
        changed(cluster, |etcd| (etcd.files.certificate, etcd.files.key) = (gateway.clone(), gateway));
    assert!(connect(&as_gateway, "gateway").report(ShardId(0)).is_err());
    let other_authority =
        changed(cluster, |etcd| etcd.files.authorities = cluster.certificates.folder.authorities());
    assert!(connect(&other_authority, "r0s0").report(ShardId(0)).is_err());
}

#[test]
fn the_guard_refuses_a_gateway_before_it_reads_a_request() {
    use std::io::Read;
    let harness = start(ArbiterKind::OwnEtcd);
    let (folder, address) =
        (&harness.cluster().certificates.folder, &harness.cluster().arbiter.addresses()[0]);
    let credentials = tls::EtcdCredentials::load(&folder.etcd_holder(folder.holder("gateway"))).unwrap();
    let status = eventually("a response", || {
        let (socket, mut status) = (std::net::TcpStream::connect(address.to_string()).ok()?, [0; 12]);
        socket.set_read_timeout(Some(std::time::Duration::from_secs(5))).unwrap();
        credentials.secure(address.host(), socket).unwrap().read_exact(&mut status).ok().map(|()| status)
    });
    assert_eq!(&status, b"HTTP/1.1 403");
}

#[test]
fn a_second_cluster_shares_the_etcd_with_the_files_that_its_operator_names() {
    let first = start(ArbiterKind::OwnEtcd);
    let cluster = first.cluster();
    assert_eq!(swap(cluster, configuration(cluster, 1, 0)), Some(configuration(cluster, 1, 0)));
    let files = &member_files(cluster);
    let unguarded = changed(cluster, |etcd| etcd.files = files.clone());
    assert_eq!(read(&Cluster { id: ClusterId(!cluster.id.0), ..unguarded }), None);

    let folder = tempfile::tempdir().unwrap();
    let (authorities, own) = (files.authorities.display(), files.key.display());
    let files = format!(
        "--set arbiter.authorities={authorities} --set arbiter.certificate={own} --set arbiter.key={own}"
    );
    clockwork(
        folder.path(),
        &format!(
            "init --set min_copies=1 --set allow_faults=true --hosts a,b --etcd {} {files}",
            urls(&first)
        ),
    )
    .exits(0)
    .says("init --configuration");
    eventually("the configuration", || {
        (clockwork(folder.path(), "init --configuration").code == Some(0)).then_some(())
    });
    status_when(folder.path(), "its own configuration", |status| status["epoch"] == 0);
    assert_eq!(read(cluster), Some(configuration(cluster, 1, 0)));
}

#[test]
fn init_makes_what_members_need_and_refuses_plain_http_between_machines() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    clockwork(folder, "init --set min_copies=1 --set allow_faults=true --hosts a,b --etcd http://c:2379")
        .exits(2);
    clockwork(folder, "init --set min_copies=1 --set allow_faults=true --hosts a,b --etcd https://c:2379,https://10.0.0.1:2379")
        .exits(0)
        .says("arbiter --member 1");
    for file in ["authorities.pem", "member-c.pem", "member-10.0.0.1.pem"] {
        assert!(folder.join("certificates/etcd").join(file).exists(), "{file}");
    }
    clockwork(folder, "arbiter").fails_with("add --member");
    clockwork(folder, "arbiter --member 2").fails_with("no https URL number 2");
}

/// An etcd of one member with no TLS, such as a newcomer runs, on the ports of a member that is down.
struct PlainEtcd {
    child: Child,
    url: String,
}

impl PlainEtcd {
    fn start(backup_source: &Harness, member: usize) -> Self {
        let port = backup_source.cluster().arbiter.addresses()[member].port();
        let [url, peers] = [port, port + 1].map(|port| format!("http://127.0.0.1:{port}"));
        let mut etcd = Command::new(std::env::var_os(config::ETCD_VARIABLE).unwrap_or("etcd".into()));
        etcd.args([
            "--listen-client-urls",
            &url,
            "--advertise-client-urls",
            &url,
            "--listen-peer-urls",
            &peers,
        ]);
        let data = backup_source.path().join(format!("plain{member}"));
        etcd.args(["--initial-cluster-token", &url, "--data-dir"]).arg(&data);
        let child = etcd.stderr(fs::File::create(data.with_extension("log")).unwrap()).spawn().unwrap();
        let started = Self { child, url };
        let alone = changed(backup_source.cluster(), |etcd| {
            etcd.members.truncate(1);
            etcd.members[0].url = started.url.parse().unwrap();
        });
        assert_eq!(read(&alone), None);
        started
    }
}

impl Drop for PlainEtcd {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

#[test]
fn dev_uses_a_plain_etcd_on_loopback_but_not_two_separate_ones() {
    let mut backup_source = start(ArbiterKind::OwnEtcd);
    backup_source.kill_everything();
    let [first, second] = [0, 1].map(|member| PlainEtcd::start(&backup_source, member));
    let folder = tempfile::tempdir().unwrap();
    let (folder, dev) = (folder.path(), format!("dev --dir . --shards 1 {SIZES} --etcd {}", first.url));
    clockwork(folder, &format!("{dev},{}", second.url)).fails_with("separate etcds");

    let mut running = Background::start(folder, &dev);
    running.wait_for("Every node is serving");
    decide(folder, "open --account 7 --balance 70").exits(0);
    let status = status_when(folder, "etcd", |status| status["arbiter_state"] == "serving");
    assert!(status["arbiter_pid"].is_null());
    running.end_with(rustix::process::Signal::TERM);

    let mut resumed = Background::start(folder, &dev);
    resumed.wait_for("Every node is serving");
    assert_eq!(decide(folder, "balance --account 7").json()["balance"], 70);
}
