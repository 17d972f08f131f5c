//! Routers that run on their own: planning them, running them, and what their certificates allow.

use client::{AccountId, Client, Endpoints, Options, Reply};
use config::Cluster;
use harness::Layout;
use harness::rig::Harness;
use tls::Role;
use types::{Grid, NodeId};

use crate::support::{CommandLine, clockwork, eventually, wait_until_stopped};

const PEAK: &str =
    "init --accounts 80000000 --rate 3000000 --gateways 2000 --cores 8 --memory 32GiB --disk 160GiB";

#[test]
fn init_advises_routers_for_a_large_load_and_gives_each_a_table_and_a_certificate() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    clockwork(folder, PEAK)
        .exits(0)
        .says("16 routers of 4 cores each (--routers) in front of 2 replicas of 4 shards");

    let hosts =
        "--hosts 192.0.2.1,192.0.2.2 --arbiter 192.0.2.9 --routers 192.0.2.5,192.0.2.5 --data-dir /srv";
    clockwork(folder, &format!("init --set min_copies=1 --set allow_faults=true {hosts}"))
        .exits(0)
        .says("clockwork router --name router1");
    let cluster = Cluster::load(&folder.join("cluster.toml")).unwrap();
    let addresses: Vec<_> = cluster.gateway_addresses().map(ToString::to_string).collect();
    assert_eq!(addresses, ["192.0.2.5:7401", "192.0.2.5:7411"]);
    cluster.credentials_of(&cluster.identity_of(NodeId::router(1))).unwrap();

    clockwork(folder, "node --name router0").fails_with("run `clockwork router --name router0`");
    clockwork(folder, "router --name r0s0").fails_with("run `clockwork node --name r0s0`");
}

#[test]
fn a_gateway_that_floods_the_memory_for_ids_gets_most_of_it_and_its_retries_while_others_still_pay() {
    let layout = Layout::small(Grid { routers: 2, ..Grid::new(2, 1) }).set("id_memory", "2MiB");
    let harness = Harness::started(&layout.set("retry_window_millis", 3_600_000));
    let (cluster, account) = (harness.cluster(), AccountId(1));
    let [flooder, other] = [Role::Gateway, Role::Issuer].map(|role| {
        let endpoints = Endpoints::follow(cluster.credentials_for(role).unwrap(), cluster.follow_gateways());
        Client::connect(endpoints.unwrap(), Options::default()).unwrap()
    });
    let decision = |reply| if let Reply::Decided(decision) = reply { Some(decision) } else { None };
    let pay =
        |client: &Client, id| eventually("a decision", || decision(client.authorize(account, id, 1).wait()));
    let (opening, first_id) = (other.new_id(), flooder.new_id());
    eventually("the account", || decision(other.open(account, opening, 1 << 40, 0, &[]).wait()));
    let (first, mut approved) = (pay(&flooder, first_id), 0);
    eventually("refusals once most of the memory is used", || {
        loop {
            let flood: Vec<_> = (0..1_000).map(|_| flooder.authorize(account, flooder.new_id(), 1)).collect();
            match flood.into_iter().filter_map(|pending| decision(pending.wait())).count() {
                0 => return (approved > 40_000).then_some(()),
                count => approved += count,
            }
        }
    });
    assert_eq!(pay(&flooder, first_id).position, first.position);
    (0..100).for_each(|_| assert!(pay(&other, other.new_id()).is_ok()));
}

#[test]
fn a_gateway_pays_on_every_shard_while_its_routers_pause_die_and_drain() {
    let mut harness =
        Harness::started(&Layout::small(Grid { replicas: 2, shards: 3, routers: 3, spares: 0 }));
    let cluster = harness.cluster().clone();
    let endpoints =
        Endpoints::follow(cluster.credentials_for(Role::Issuer).unwrap(), cluster.follow_gateways());
    let client = Client::connect(endpoints.unwrap(), Options::default()).unwrap();
    let decided = |send: &dyn Fn() -> client::Pending| {
        eventually("a decision", || {
            if let Reply::Decided(decision) = send().wait() { Some(decision) } else { None }
        })
    };
    let accounts = || (1..=30).map(|account| (AccountId(account), client.new_id()));
    accounts().for_each(|(account, id)| assert!(decided(&|| client.open(account, id, 10, 0, &[])).is_ok()));
    let expect_payments = |balance, not_through: &[NodeId]| {
        for (account, id) in accounts() {
            let decision = decided(&|| client.authorize(account, id, 1));
            assert_eq!(decision.balance, balance);
            assert!(decision.node.is_router() && !not_through.contains(&decision.node));
        }
    };

    let [first, second, third] = [0, 1, 2].map(NodeId::router);
    expect_payments(9, &[]);
    harness.freeze(first);
    wait_until_stopped(harness.local().pid(first).unwrap());
    expect_payments(8, &[first]);
    harness.kill(second);
    expect_payments(7, &[first, second]);
    harness.thaw(first);
    harness.terminate(third);
    assert!(eventually("the drain", || harness.exit_status(third)).success());
    expect_payments(6, &[second, third]);
}

#[test]
fn a_new_gateway_pays_while_the_first_routers_have_yet_to_be_started() {
    let harness = Harness::serving();
    harness.run(&format!("routers add --hosts 127.0.1.1,127.0.1.2 --port {}", harness.first_port())).exits(0);
    harness.decide("authorize --account 1 --amount 5").exits(0);
}

#[test]
fn an_addition_whose_certificates_cannot_be_written_leaves_the_cluster_file_alone() {
    let harness = Harness::laid_out(&Layout::small(Grid::new(2, 1)));
    for (kind, name) in [("routers", "router0"), ("spares", "spare0")] {
        let (line, obstacle) =
            (format!("{kind} add --hosts 127.0.1.1"), harness.cluster().certificates.folder.holder(name));
        std::fs::create_dir_all(obstacle.join("in-the-way")).unwrap();
        harness.run(&line).exits(1);
        std::fs::remove_dir_all(obstacle).unwrap();
        harness.run(&line).exits(0).says(&format!("--name {name}"));
    }
}

#[test]
fn a_process_that_only_the_operator_cannot_reach_is_not_called_drained() {
    let mut harness = Harness::started(&Layout::small(Grid { routers: 2, spares: 1, ..Grid::new(2, 1) }));
    harness.run("wait --seconds 90").exits(0);
    for name in ["router0", "spare0"] {
        let cluster = harness.cluster();
        let admin = cluster.node(cluster.find(name).unwrap()).admin.to_string();
        let file = std::fs::read_to_string(harness.path().join("cluster.toml")).unwrap();
        let elsewhere = file.replace(&format!("{admin}\""), "127.0.1.1:1\"");
        std::fs::write(harness.path().join("elsewhere.toml"), elsewhere).unwrap();
        let line = format!("drain {name} --cluster elsewhere.toml");
        harness.run(&format!("{line} --seconds 1")).fails_with("the replicas still hear");
        harness.kill(name);
        harness.run(&line).exits(0).says("Drained");
    }
}
