//! An edge through changes, and releases that cannot talk with each other. The chaos scenarios have the rest.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use config::{Address, Cluster};
use harness::rig::Harness;
use harness::{Layout, LocalEdge, Process};
use serde_json::{Value, json};
use tls::{Identity, Role, Session};
use types::gateway::{self, Outbox, ToNode};
use types::{Digest, Grid};

use crate::support::{CommandLine, PAIR, R0S0, R1S0, clockwork, eventually, states};

const LATER: u16 = types::Version::CURRENT.0 + 1;

/// Takes the place of `process` at `address`, and greets every caller as a later release would.
fn be_a_later_release(cluster: &Cluster, process: &Identity, address: &Address, service: net::Service) {
    let credentials = cluster.credentials_of(process).unwrap();
    let listener = TcpListener::bind(address).unwrap();
    let greeting =
        [&b"CWNT"[..], &LATER.to_le_bytes(), &[service as u8, 1], &LATER.to_le_bytes(), &[0, 0]].concat();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut session = Session::accept(&credentials).unwrap();
            if session.shake_hands(&mut stream).is_ok() && session.send(&greeting, &mut stream).is_ok() {
                _ = stream.read_to_end(&mut Vec::new());
            }
        }
    });
}

/// The own version is named as the cluster's, once the program has learned that.
fn names_both_versions(text: &str) -> bool {
    let theirs = format!("the other end speaks only version {LATER}");
    let own = [format!("version {}", types::Version::CURRENT), types::Versions::CURRENT.to_string()];
    text.lines().any(|line| line.contains(&theirs) && own.iter().any(|it| line.contains(it)))
}

#[test]
fn nodes_and_tools_name_both_versions_when_a_node_is_of_another_release() {
    let mut harness = Harness::serving();
    harness.kill_and_fail_over(&["r1s0"]).unwrap();
    let cluster = harness.cluster();
    let (node, identity) = (cluster.node(R1S0), cluster.identity_of(R1S0));
    be_a_later_release(cluster, &identity, &node.transfer, net::Service::Transfer);
    be_a_later_release(cluster, &identity, &node.admin, net::Service::Admin);

    eventually("a complaint", || names_both_versions(&harness.local().log(R0S0)).then_some(()));
    assert_eq!(harness.balance(), 1000);
    let status = harness.run("status --json").exits(0).json();
    assert_eq!(states(&status), ["serving", "incompatible"]);
    assert_eq!(status["nodes"][0]["version"], env!("CARGO_PKG_VERSION"));
    assert!(names_both_versions(&harness.run("status").says(&format!("protocol {LATER}")).stdout));
    assert!(names_both_versions(&harness.run("restart").fails_with("speaks only").stderr));
}

#[test]
fn nodes_and_tools_name_both_versions_when_the_arbiter_is_of_another_release() {
    let mut harness = Harness::serving();
    harness.kill("arbiter");
    let cluster = harness.cluster();
    let identity = cluster.voter_identity();
    be_a_later_release(cluster, &identity, &cluster.voters[0].address, net::Service::Arbiter);

    assert!(names_both_versions(&harness.run("status").stdout));
    assert_eq!(harness.run("status --json").json()["arbiter_state"], "incompatible");
    harness.restart(R1S0).unwrap();
    eventually("a complaint", || names_both_versions(&harness.local().log(R1S0)).then_some(()));
}

#[test]
fn a_node_names_both_versions_to_a_gateway_of_another_release() {
    let harness = Harness::serving();
    let (cluster, later) = (harness.cluster(), gateway::VERSION + 1);
    let credentials = cluster.credentials_for(Role::Gateway).unwrap();
    let mut session = Session::connect(&credentials, &cluster.identity_of(R0S0)).unwrap();
    let mut stream = TcpStream::connect(&cluster.node(R0S0).gateways).unwrap();
    assert!(session.shake_hands(&mut stream).unwrap());
    let (mut hello, mut encrypted, mut reply) = (Outbox::default(), Vec::new(), Vec::new());
    ToNode::Hello { version: later, cluster: cluster.id }.encode(&mut hello);
    session.send(hello.unsent(), &mut stream).unwrap();
    _ = stream.read_to_end(&mut encrypted);
    _ = session.receive(&encrypted, |bytes| reply.extend_from_slice(bytes));
    let both = format!("to {} and the gateway {later}; upgrade the older one", gateway::VERSION);
    assert!(String::from_utf8_lossy(&reply).contains(&both), "{reply:?}");
}

#[test]
fn a_node_names_both_formats_when_its_folder_is_of_another_release() {
    let mut harness = Harness::serving();
    harness.kill(R1S0);
    let (ours, later) = (storage::FORMAT, storage::FORMAT + 1);
    let lines = format!("Clockwork data folder\nformat {later}\n");
    let checksum = Digest::default().then(lines.as_bytes());
    fs::write(harness.local().data_dir(R1S0).join("identity"), format!("{lines}checksum {checksum}\n"))
        .unwrap();
    let both = format!("has format {later}, but this program knows only format {ours}; run the version");
    harness.run("node --name r1s0").fails_with(&both);
}

#[test]
fn a_restart_waits_for_the_nodes_own_shard_and_no_other() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)));
    harness.kill_and_fail_over(&["r1s1"]).unwrap();
    harness.run("restart s0 --seconds 60").exits(0).says("r1s0 serves again");
    harness.run("restart r0s1 --seconds 1").fails_with("no node was restarted");
}

#[test]
fn a_running_edge_finds_nodes_that_have_all_moved() {
    let mut harness = Harness::serving();
    let edge = LocalEdge::new().unwrap();
    let http = edge.http.clone();
    harness.add_edge(edge);
    harness.start(Process::Edge).unwrap();
    let reads_balance = || {
        let (mut stream, mut reply) = (TcpStream::connect(&http).ok()?, String::new());
        stream
            .write_all(b"GET /v1/accounts/1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            .ok()?;
        stream.read_to_string(&mut reply).ok()?;
        (reply.starts_with("HTTP/1.1 200") && reply.contains("\"1000\"")).then_some(())
    };
    eventually("the edge's first answer", reads_balance);

    for node in PAIR.nodes().iter() {
        let (name, port) = (PAIR.name(node), harness.cluster().node(node).frames.port());
        harness.run(&format!("move {name} --host 127.0.1.1 --port {port}")).exits(0).says("Revoked");
        harness.wipe(node).unwrap();
        harness.start(node).unwrap();
        harness.run("wait --seconds 90").exits(0);
    }
    eventually("the edge's answer from the new hosts", reads_balance);
}

#[test]
fn a_node_serves_on_and_refuses_a_restart_while_its_file_has_a_mistake() {
    let harness = Harness::serving();
    let good = fs::read_to_string(harness.local().file()).unwrap();
    fs::write(harness.path().join("good.toml"), &good).unwrap();
    fs::write(harness.local().file(), format!("retry_window_millis = 5\n{good}")).unwrap();
    eventually("a warning", || {
        harness.local().log(R0S0).contains("a fixed setting has changed").then_some(())
    });
    harness.run("restart r0s0 --cluster good.toml").fails_with("r0s0 refused: it would not start again");
    fs::write(harness.local().file(), good).unwrap();
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_node_serves_on_and_refuses_a_restart_while_its_certificate_is_damaged() {
    let harness = Harness::serving();
    fs::write(harness.cluster().certificates.folder.holder("r0s0"), "half a copy").unwrap();
    harness.run("restart").fails_with("r0s0 refused: it would not start again");
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_node_refuses_a_restart_that_would_leave_its_folder_behind() {
    let harness = Harness::serving();
    let file = fs::read_to_string(harness.local().file()).unwrap();
    let set_folder = |folder: &str| {
        let table = format!("[nodes.r0s0]\ndata_dir = \"{folder}\"");
        fs::write(harness.local().file(), file.replace("[nodes.r0s0]", &table)).unwrap();
    };
    set_folder("larger");
    harness.run("restart").fails_with("r0s0 refused: its `data_dir` has changed");
    std::os::unix::fs::symlink(harness.local().data_dir(R0S0), harness.path().join("same")).unwrap();
    set_folder("same");
    harness.run("restart r0s0").exits(0);
}

#[test]
fn a_new_replica_keeps_its_files_where_the_others_do() {
    let harness = Harness::laid_out(&Layout::small(PAIR).set("nodes.r0s0.data_dir", "/srv/ledger/r0s0"));
    harness.run("replica add --hosts a,b").fails_with("give --hosts one for each");
    harness.run("replica add --hosts 127.0.1.1").exits(0).says("clockwork node --name r2s0");
    let cluster = Cluster::load(&harness.local().file()).unwrap();
    assert_eq!(cluster.nodes[2].data_dir.to_str(), Some("/srv/ledger/r2s0"));
}

#[test]
fn every_change_can_speak_json_and_nothing_else() {
    let mut harness = Harness::serving();
    let run = |harness: &Harness, line: &str| -> Value {
        serde_json::from_str(&harness.run(&format!("{line} --json")).exits(0).stdout).unwrap()
    };
    assert_eq!(run(&harness, "restart r1s0")["restarted"], "r1s0");
    assert_eq!(run(&harness, "wait"), json!({ "serving": ["r0s0", "r1s0"] }));
    assert_eq!(run(&harness, "drain r1"), json!({ "drained": ["r1s0"] }));
    harness.kill(R1S0);
    let (one, start) = (["r1s0"], [json!({ "name": "r1s0", "host": "127.0.1.1" })]);
    let moved = json!({ "replicas": 2, "drained": one, "revoked": one, "issued": one, "start": start });
    assert_eq!(run(&harness, "move r1s0 --host 127.0.1.1"), moved);
    let removed = json!({ "replicas": 1, "drained": one, "revoked": one, "issued": [], "start": [] });
    assert_eq!(run(&harness, "replica remove"), removed);
    let added = json!({ "replicas": 2, "drained": [], "revoked": [], "issued": one, "start": start });
    assert_eq!(run(&harness, "replica add --hosts 127.0.1.1"), added);
}

#[test]
fn of_two_moves_at_once_each_is_in_the_file_or_is_refused() {
    let harness = Harness::started(&Layout::small(Grid::new(2, 2)));
    let folder = harness.path();
    let ran = thread::scope(|scope| {
        let start =
            |options| scope.spawn(move || clockwork(folder, &format!("move --host 127.0.1.1 {options}")));
        ["r1s0 --port 7400", "r1s1 --port 7410"].map(start).map(|moving| moving.join().unwrap())
    });
    let cluster = Cluster::load(&harness.local().file()).unwrap();
    assert!(ran.iter().any(|ran| ran.code == Some(0)), "{ran:#?}");
    for (node, ran) in cluster.nodes[2..].iter().zip(ran) {
        assert_eq!(node.frames.host() == "127.0.1.1", ran.code == Some(0), "{ran:#?}");
    }
}

#[test]
fn a_moved_node_leaves_its_machine_and_its_zone_behind() {
    let layout = Layout::small(PAIR).set("nodes.r1s0.machine", "old").set("nodes.r1s0.zone", "east");
    let harness = Harness::started(&layout);
    harness.run("move r1s0 --host 127.0.1.1").exits(0).says("on machine `127.0.1.1` in zone `r1`");
    harness.run("move r1s0 --host 127.0.1.2 --machine new --zone west").exits(0);
    let moved = Cluster::load(&harness.local().file()).unwrap().nodes.remove(1);
    assert_eq!((moved.machine.as_deref(), &*moved.zone), (Some("new"), "west"));
}

#[test]
fn a_replica_set_is_not_removed_while_a_witness_would_have_to_take_its_place() {
    let grid = Grid { spares: 1, ..Grid::new(3, 1) };
    let mut harness =
        Harness::started(&Layout::small(grid).set("min_copies", 2).set("replace_after_millis", 600_000));
    harness.kill(R1S0);
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.run("replica remove").fails_with("needs 2 other replicas and is without r1s0");
}

#[test]
fn a_change_speaks_as_the_chosen_operator_also_after_it_has_written_the_file() {
    let harness = Harness::serving();
    harness.run("certificate issue ada --role operator").exits(0);
    fs::remove_file(harness.cluster().certificates.folder.holder("operator")).unwrap();
    harness
        .run("raise-memory --id-memory 129MiB --seconds 20 --identity certificates/holders/ada.pem")
        .exits(0);
    let logs = || [R0S0, R1S0].map(|node| harness.local().log(node)).concat();
    eventually("the record", || logs().contains("the operator `ada` has raised").then_some(()));
}
