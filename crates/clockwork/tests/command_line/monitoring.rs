//! What a monitoring system sees of a node, and what unauthenticated callers can do to one.

use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;

use harness::Layout;
use harness::rig::Harness;
use rand::{RngCore, SeedableRng};
use types::{Grid, NodeId, NodeSet};

use crate::support::{Background, CommandLine, PAIR, R0S0, R1S0, eventually};

/// The status code and the body, if the node answers.
fn get(harness: &Harness, node: NodeId, path: &str) -> Option<(u16, String)> {
    get_at(&harness.cluster().node(node).metrics, path)
}

fn get_at(address: &config::Address, path: &str) -> Option<(u16, String)> {
    let mut stream = TcpStream::connect(address).ok()?;
    write!(stream, "GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
}

#[track_caller]
pub fn wait_for_page(harness: &Harness, path: &str, code: u16, body: &str) {
    eventually(&format!("{path} to be {code} {body}"), || {
        get(harness, R0S0, path).filter(|page| page.0 == code && page.1.trim() == body)
    });
}

fn metric(harness: &Harness, node: NodeId, name: &str) -> f64 {
    let (_, page) = eventually("the metrics", || get(harness, node, "/metrics").filter(|page| page.0 == 200));
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("clockwork_{name} ")));
    value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
}

#[test]
fn a_node_that_is_no_member_is_healthy_but_not_ready() {
    let mut harness = Harness::laid_out(&Layout::small(PAIR));
    harness.start(R0S0).unwrap();
    wait_for_page(&harness, "/healthz", 200, "joining");
    wait_for_page(&harness, "/readyz", 503, "joining");
    assert_eq!(metric(&harness, R0S0, r#"state{state="joining"}"#), 1.0);

    harness.start("arbiter").unwrap();
    harness.start(R1S0).unwrap();
    wait_for_page(&harness, "/readyz", 200, "serving");
    wait_for_page(&harness, "/health", 404, "try /, /metrics, /healthz or /readyz");
}

#[test]
fn the_metrics_follow_payments_and_a_failover() {
    let mut harness = Harness::serving();
    harness.decide("authorize --account 1 --amount 5").exits(0);
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    let epoch = metric(&harness, R1S0, "epoch");
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    eventually("a new epoch", || (metric(&harness, R1S0, "epoch") > epoch).then_some(()));
    harness.wait_until_in_service(NodeSet::only(R1S0)).unwrap();
    assert_eq!(harness.balance(), 995);

    assert_eq!(metric(&harness, R1S0, "members"), 1.0);
    assert_eq!(metric(&harness, R1S0, r#"shard_replicas{shard="0"}"#), 1.0);
    assert_eq!(metric(&harness, R1S0, r#"peer_heard{peer="r0s0"}"#), 0.0);
    assert_eq!(metric(&harness, R1S0, "accounts"), 1.0);
    harness.decide("authorize --account 1 --amount 5000").exits(3);
    for name in [
        r#"answers_total{class="decided",outcome="ok"}"#,
        r#"answers_total{class="decided",outcome="insufficient_funds"}"#,
        "answer_seconds_count",
        "idempotency_entries",
        "seals_total",
        "sync_seconds_count",
        r#"stage_seconds_count{stage="slot"}"#,
        r#"stage_seconds_count{stage="agreement"}"#,
        r#"stage_seconds_count{stage="reply"}"#,
    ] {
        eventually(name, || (metric(&harness, R1S0, name) >= 1.0).then_some(()));
    }
}

#[test]
fn the_metrics_and_status_name_the_sites_that_cannot_be_lost() {
    let layout =
        Layout::small(Grid { spares: 1, ..PAIR }).with_sites(Some(std::time::Duration::from_millis(2)));
    let mut harness = Harness::started(&layout);
    let wait_for_vital = |harness: &Harness, expected: &[&str]| {
        crate::support::status_when(harness.path(), "those sites to be vital", |status| {
            let vital =
                status["sites"].as_array().unwrap().iter().filter(|it| it["loss_stops_payments"] == true);
            status["serving"] == true && vital.map(|it| &it["name"]).eq(expected)
        })
    };
    wait_for_vital(&harness, &[]);
    eventually("the round trip", || (metric(&harness, R0S0, "round_trip_seconds") >= 0.002).then_some(()));
    let line = r#"clockwork_site_info{site="site0",role="node"} 1"#;
    eventually(line, || get(&harness, R0S0, "/metrics").filter(|page| page.1.contains(line)));
    harness.kill("spare0");
    wait_for_vital(&harness, &["site0", "site1"]);
    let line = r#"clockwork_site_vital{site="site1",shard="0",harm="stop payments"} 1"#;
    eventually(line, || get(&harness, R0S0, "/metrics").filter(|page| page.1.contains(line)));
    harness.run("fault network r1s0 --loss-percent 20").exits(0);
    let line = r#"clockwork_path_poor{peer="r1s0"} 1"#;
    eventually(line, || {
        // An idle shard sends too little to judge by.
        harness.run("authorize --account 1 --amount 1");
        get(&harness, R0S0, "/metrics").filter(|page| page.1.contains(line))
    });
}

#[test]
fn the_metrics_show_a_fault_of_the_disk_until_it_is_cleared() {
    let harness = Harness::serving();
    harness.run("fault disk r0s0 slow --micros 1").exits(0);
    assert_eq!(metric(&harness, R0S0, "faults_injected"), 1.0);
    harness.run("fault clear").exits(0);
    assert_eq!(metric(&harness, R0S0, "faults_injected"), 0.0);
}

#[test]
fn the_metrics_and_status_show_a_witness_that_cannot_save_its_entries() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).with_feed().set("log_bytes", "1MiB");
    let mut harness = Harness::started(&layout.set("replace_after_millis", 600_000));
    harness.wait_until_all_serve().unwrap();
    harness.kill("r1s0");
    for account in 10_001..=10_003 {
        harness.decide(&format!("open --account {account} --balance 1000")).exits(0);
    }
    harness.kill("spare0");
    // A witness goes by the names of such files, so this one takes all its room.
    let taken = format!("members/s0-witness/saved-{0:020}-{0:020}-{1}", u64::MAX, 1u64 << 50);
    std::fs::write(harness.local().data_dir(NodeId::spare(0)).join(taken), "").unwrap();

    // The logs go round while it is down, so it cannot stand in without giving up its entries.
    harness.start("r1s0").unwrap();
    harness.wait_until_serving("r1s0").unwrap();
    let accounts = "--accounts 6000 --profile-bytes 500 --opening-balance 1000 --limit 0";
    harness.run(&format!("load {accounts} --gateways 1 --rate 100 --seconds 1 --settle-seconds 90")).exits(0);
    harness.kill("r1s0");
    harness.start("spare0").unwrap();
    let shows = |harness: &Harness, line: &str| {
        eventually(line, || get(harness, NodeId::spare(0), "/metrics").filter(|page| page.1.contains(line)));
    };
    shows(&harness, "clockwork_unhealthy{reason=\"unsaved\"} 1");
    assert!(harness.run("status").stdout.contains("as a witness of shard 0, it has no room to save entries"));

    harness.start("r1s0").unwrap();
    shows(&harness, "clockwork_unhealthy{reason=\"\"} 0");
}

#[test]
fn the_metrics_show_a_skew_against_other_shards_and_a_shard_out_of_reach() {
    let mut harness =
        Harness::started(&Layout::small(Grid { replicas: 1, shards: 2, routers: 1, spares: 0 }));
    let (lone, router) = (NodeId(1), NodeId::router(0));
    let wait_for_skew = |harness: &Harness, range: std::ops::Range<f64>| {
        eventually("the skew", || range.contains(&metric(harness, lone, "skew_seconds")).then_some(()));
    };
    harness.run("fault clock r0s1 --skew-micros 50000").exits(0);
    wait_for_skew(&harness, -0.06..-0.04);
    harness.run("fault clear").exits(0);
    wait_for_skew(&harness, -0.0005..0.0005);

    assert_eq!([lone, router].map(|process| metric(&harness, process, "entry_point")), [0.0, 1.0]);
    harness.kill(lone);
    let line = "\nclockwork_router_shard_unreachable{shard=\"1\"} 1";
    eventually(line, || get(&harness, router, "/metrics").filter(|(_, page)| page.contains(line)));
}

#[test]
fn the_metrics_show_a_lost_arbiter_before_it_is_needed() {
    let mut harness = Harness::serving();
    let wait_for = |harness: &Harness, line: &str| {
        eventually(line, || get(harness, R0S0, "/metrics").filter(|(_, page)| page.contains(line)));
    };
    wait_for(&harness, "\nclockwork_arbiter_up 1");
    harness.kill("arbiter");
    wait_for(&harness, "\nclockwork_arbiter_up 0");
    harness.start("arbiter").unwrap();
    wait_for(&harness, "\nclockwork_arbiter_up 1");
    // Voters that have all lost their disks are of no use until an operator rebuilds the records, which takes both replicas.
    harness.kill("arbiter");
    harness.kill(R1S0);
    harness.wipe("arbiter").unwrap();
    harness.start("arbiter").unwrap();
    wait_for(&harness, "\nclockwork_arbiter_up 0");
    // The node reads it once a second.
    for _ in 0..30 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert!(get(&harness, R0S0, "/metrics").unwrap().1.contains("\nclockwork_arbiter_up 0"));
    }
    harness.start(R1S0).unwrap();
    harness.rebuild_configuration().unwrap();
    wait_for(&harness, "\nclockwork_arbiter_up 1");
}

#[test]
fn random_bytes_at_every_port_change_nothing() {
    let mut harness = Harness::serving();
    let node = harness.cluster().node(R0S0).clone();
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let lengths: Vec<usize> = (0..40).chain([1_472, 9_000, 60_000]).collect();
    for &length in &lengths {
        let mut noise = vec![0; length];
        random.fill_bytes(&mut noise);
        socket.send_to(&noise, &node.frames).unwrap();
        for address in [&node.gateways, &node.transfer, &node.admin, &node.metrics] {
            // The node may hang up before it has read everything.
            _ = TcpStream::connect(address).unwrap().write_all(&noise);
        }
    }
    let strangers = || metric(&harness, R0S0, r#"datagrams_dropped_total{reason="stranger"}"#);
    eventually("the datagrams to be counted", || (strangers() >= lengths.len() as f64).then_some(()));
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    assert_eq!(harness.balance(), 1_000);
}

#[test]
fn a_log_that_nobody_reads_holds_up_neither_a_node_nor_the_arbiter() {
    let mut harness = Harness::laid_out(&Layout::small(PAIR).with_voters(1));
    // A socket stands in for the pipe, because it can be filled without blocking.
    let (mut full, _unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let _processes = ["arbiter", "node --name r0s0"].map(|line| {
        Background::start_logging_to(harness.path(), line, Some(full.try_clone().unwrap().into()))
    });
    harness.start(R1S0).unwrap();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness.kill(R1S0);
    harness.decide("open --account 1 --balance 1000").exits(0);
}

#[test]
fn a_voter_is_ready_only_once_every_record_names_it() {
    let mut harness = Harness::laid_out(&harness::Layout::small(types::Grid::new(2, 2)));
    let address = &harness.cluster().voters[0].metrics.clone();
    harness.start("arbiter0").unwrap();
    assert_eq!(eventually("its port", || get_at(address, "/healthz")).0, 200);
    assert_eq!(get_at(address, "/readyz").unwrap().0, 503);
    assert!(get_at(address, "/metrics").unwrap().1.contains("\nclockwork_voter_chains_named 0\n"));

    harness.start("arbiter").unwrap();
    eventually("it is ready", || get_at(address, "/readyz").filter(|page| page.0 == 200));
    let page = get_at(address, "/metrics").unwrap().1;
    assert!(
        page.contains("\nclockwork_voter_chains 3\n") && page.contains("\nclockwork_voter_chains_named 3\n")
    );
}
