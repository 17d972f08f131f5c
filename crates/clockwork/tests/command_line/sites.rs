//! Layouts with sites, and processes that reach only a part of a cluster.

use std::time::Duration;

use config::{Cluster, Draft, Override};
use harness::Layout;
use harness::rig::Harness;
use types::{Grid, NodeId, NodeSet};

use crate::support::{Background, CommandLine, clockwork, eventually};

const NODES: &str = "init --no-archive --no-configuration --hosts 127.0.1.1,127.0.2.1";
const THREE_SITES: &str =
    "--spares 127.0.3.1 --site east=127.0.1.1 --site west=127.0.2.1 --site north=127.0.3.1";
const TWO_SITES: &str =
    "--spares 127.0.1.2,127.0.2.2 --site east=127.0.1.1,127.0.1.2 --site west=127.0.2.1,127.0.2.2";

#[test]
fn init_refuses_a_layout_that_the_loss_of_one_site_would_stop() {
    let init = |more: &str| clockwork(tempfile::tempdir().unwrap().path(), &format!("{NODES} {more}"));
    init(THREE_SITES).exits(0).says("without any one site").says("synced in two sites");
    init(&THREE_SITES.replace(" --site north=127.0.3.1", "")).fails_with("spare0 is in none");
    init(&format!("{THREE_SITES},127.0.1.1")).fails_with("127.0.1.1 twice");
    init(&format!("{THREE_SITES},127.0.3.2 --routers 127.0.3.1,127.0.3.2"))
        .fails_with("north would leave no router");
    init("--spares 127.0.3.1 --site east=127.0.1.1,127.0.2.1 --site north=127.0.3.1 --accept-weaker stops-with-site")
        .fails_with("losing site east would lose answers");

    init(&format!("{TWO_SITES} --site north=127.0.3.1")).fails_with("a spare in a third site");
    let weaker = format!("{TWO_SITES} --accept-weaker copies-share-site");
    init(&format!("{weaker} --site north=127.0.3.1")).exits(0).says("may be in one site only");
    init(&weaker).fails_with("east would leave no quorum");
    init(&format!("{weaker},stops-with-site")).exits(0).says("They stop if site east is lost");
}

#[test]
fn init_says_when_the_loss_of_a_site_would_overload_the_spares() {
    let init = |shards: u8, spares: u8| {
        let hosts =
            |site, count| Vec::from_iter((1..=count).map(|it| format!("127.0.{site}.{it}"))).join(",");
        let (east, west, north) = (hosts(1, shards), hosts(2, shards), hosts(3, spares));
        let sites = format!("--site east={east} --site west={west} --site north={north}");
        let line = format!(
            "init --no-archive --no-configuration --hosts {east},{west} --spares {north} {sites} --set slot_micros=1000"
        );
        let run = clockwork(tempfile::tempdir().unwrap().path(), &line).exits(0);
        let warnings =
            run.stdout.lines().chain(run.stderr.lines()).filter(|it| it.contains("it keeps up with"));
        warnings.collect::<Vec<_>>().join("\n")
    };
    assert_eq!((init(16, 1), init(32, 2)), (String::new(), String::new()));
    let warnings = init(17, 1);
    for site in ["east", "west"] {
        let warning =
            format!("losing {site} would make one spare the witness of 17 shards, and it keeps up with 16");
        assert!(warnings.contains(&warning), "{warnings}");
    }
    assert!(!warnings.contains("north"), "{warnings}");
}

#[test]
fn a_later_change_is_refused_in_the_same_way() {
    let folder = tempfile::tempdir().unwrap();
    let run = |line: &str| clockwork(folder.path(), line);
    run(&format!("{NODES} {THREE_SITES}")).exits(0);
    run("move spare0 --host 127.0.1.2 --site east").fails_with("east would stop shard 0");
    run("move spare0 --host 127.0.3.2").fails_with("give it a `site`");
    run("voter add --host 127.0.2.2 --site west").fails_with("west would leave no quorum");
    run("routers add --hosts 127.0.1.2,127.0.1.3 --site east").fails_with("east would leave no router");
    run("routers add --hosts 127.0.1.2,127.0.2.2 --site east,west").exits(0);

    let seen_from =
        |site: &str| Cluster::load(&folder.path().join("cluster.toml")).unwrap().seen_from(Some(site.into()));
    let near = seen_from("west").unwrap().follow_gateways()().near;
    assert_eq!(near, NodeSet::only(NodeId(1)).with(NodeId::router(1)));
    assert!(seen_from("south").unwrap_err().to_string().contains("has east, north, west"));
}

fn in_three_sites(replicas: u8) -> Layout {
    let grid = Grid { spares: u16::from(replicas) - 1, ..Grid::new(replicas, 1) };
    Layout::small(grid).with_sites(Some(Duration::ZERO)).set("spares.spare0.witness_only", true)
}

fn wait_until_all_accounts_are_in_site0(harness: &Harness) {
    eventually("status to say that site0 has the only copy", || {
        (harness.run("status --json").json()["sites"][0]["loss_loses_answers"] == true).then_some(())
    });
}

#[test]
fn a_site_with_the_only_copy_of_the_accounts_is_said_to_lose_answers() {
    let mut harness = Harness::started(&in_three_sites(2));
    harness.wait_until_all_serve().unwrap();
    harness.wipe("r1s0").unwrap();
    harness.decide("open --account 1 --balance 1000").exits(0);
    assert_eq!(harness.run("status --json").json()["sites"][0]["loss_loses_answers"], false);
    harness.run("recover give-up r1s0 --risk-acknowledged-answers").exits(0);
    wait_until_all_accounts_are_in_site0(&harness);
}

#[test]
fn the_last_replica_outside_a_site_is_not_removed_after_a_replacement() {
    let mut harness = Harness::started(&in_three_sites(3).set("replace_after_millis", 2_000));
    harness.wait_until_all_serve().unwrap();
    harness.kill("r1s0");
    let replicas = harness.named(&["r0s0", "spare1", "r2s0"]);
    harness.wait_for_lineup(0, "site0 has two replicas", |_, it| it.replicas() == replicas).unwrap();
    harness.start("r1s0").unwrap();
    harness.run("wait").exits(0);
    harness.run("replica remove").fails_with("losing site site0 would lose answers of shard 0");

    // An editor knows nothing of the replacement. No spare outside that site has the room to mend it.
    harness.kill("r1s0");
    let (file, frame_bytes) = (harness.local().file().to_owned(), harness.cluster().settings.frame_bytes);
    let keys = [("replicas", 2), ("min_copies", 2), ("frame_bytes", frame_bytes)];
    let draft = Draft::read(&file).unwrap().with(&keys.map(|(key, value)| Override::new(key, value)));
    draft.without_node("r2s0").write(&file).unwrap();
    wait_until_all_accounts_are_in_site0(&harness);
}

#[test]
fn archivers_swap_the_shards_that_they_cannot_reach() {
    let harness = Harness::started(&Layout::small(Grid::new(1, 2)).with_feed());
    harness.run("archive --to out --until-now").exits(0);
    // Each has a file that leads it to the wrong node for one shard. The newer archiver is dealt the first shard.
    let mut archivers = [("r0s1", NodeId(0)), ("r0s0", NodeId(1))].map(|(name, other)| {
        let file = harness.path().join(format!("without-{name}.toml"));
        std::fs::copy(harness.local().file(), &file).unwrap();
        let wrong = Override::new(
            &format!("nodes.{name}.admin"),
            harness.cluster().node(other).metrics.to_string().replace("127.0.0.1", "localhost"),
        );
        Draft::read(&file).unwrap().with(&[wrong]).write(&file).unwrap();
        let mut archiver =
            Background::start(harness.path(), &format!("archive --to out --cluster without-{name}.toml"));
        archiver.wait_for("archiving the feed of shards");
        archiver
    });
    for account in 1..=16 {
        harness.decide(&format!("open --account {account} --balance 1")).exits(0);
    }
    archivers[1].wait_for("archiving the feed of shards [1]");
    for account in 1..=16 {
        eventually("the archive to have every account", || {
            let ran = clockwork(harness.path(), &format!("lookup --archive out --account {account} --json"));
            (ran.code == Some(0) && ran.json()["changes"][0]["amount"] == 1).then_some(())
        });
    }
}
