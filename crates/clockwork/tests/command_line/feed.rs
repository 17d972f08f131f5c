//! The feed, compared with what the load's gateways were told.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use check::{Class, HistoryFile};
use harness::Layout;
use harness::rig::Harness;
use serde::Deserialize;
use serde_json::json;
use types::{AccountId, Grid, NodeId, NodeSet};

use crate::support::{
    Background, CommandLine, PAIR, R0S0, R1S0, clockwork, command, eventually, new_id, states, status_when,
};

const GRID: Grid = Grid::new(2, 2);
const TERMS: &str = "--accounts 2000 --opening-balance 100000 --limit 0";

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Line {
    position: String,
    pub slot: u64,
    pub place: i64,
    account: u64,
    id: String,
    kind: String,
    outcome: String,
    amount: i64,
    available_change: i64,
    posted_change: i64,
    balance: i64,
}

/// A killed reader may have left half a line.
pub fn lines(text: &str) -> Vec<Line> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(&with_bare_numbers(line)).unwrap()).collect()
}

/// Takes the quotes off the numbers that are written as strings for their size, as releases up to 0.3 had none.
pub fn with_bare_numbers(feed: &str) -> String {
    ["account", "terms"].iter().fold(feed.to_owned(), |text, key| {
        let quoted = format!(r#""{key}":""#);
        let mut pieces = text.split(&quoted);
        let first = pieces.next().unwrap().to_owned();
        pieces.fold(first, |all, piece| all + &format!(r#""{key}":{}"#, piece.replacen('"', "", 1)))
    })
}

fn start(grid: Grid, feed_bytes: &str) -> Harness {
    // So short a log makes a node that was away copy a checkpoint, which leaves a gap in its feed.
    Harness::started(&Layout::small(grid).set("feed_bytes", feed_bytes).set("log_bytes", "1MiB"))
}

fn load(folder: &Path, options: &str) {
    clockwork(folder, &format!("load {TERMS} --gateways 8 --history history --settle-seconds 90 {options}"))
        .exits(0);
    clockwork(folder, &format!("check history {TERMS}")).exits(0);
}

pub fn read(harness: &Harness, start: &str) -> Vec<Line> {
    lines(&harness.run(&format!("feed {start} --until-now")).exits(0).stdout)
}

/// A `clockwork feed` that follows. It is killed when dropped.
struct Follower(Child);

impl Follower {
    fn start(folder: &Path, options: &str, output: impl Into<Stdio>) -> Self {
        Self(command(folder, &format!("feed {options}"), &[]).stdout(output).spawn().unwrap())
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

pub fn resumption(feed: &[Line]) -> String {
    feed.last().map_or("--from start".to_owned(), |last| format!("--after {}", last.position))
}

/// Follows the feed while `fault` happens, and kills the reader afterward.
pub fn follow_through(harness: &mut Harness, feed: &mut Vec<Line>, fault: impl FnOnce(&mut Harness)) {
    let output = harness.path().join("followed");
    let mut follower = Follower::start(harness.path(), &resumption(feed), File::create(&output).unwrap());
    thread::sleep(Duration::from_millis(400));
    fault(harness);
    thread::sleep(Duration::from_millis(400));
    assert_eq!(follower.0.try_wait().unwrap(), None, "the reader gave up");
    drop(follower);
    feed.extend(lines(&fs::read_to_string(output).unwrap()));
}

fn replica(number: u8) -> NodeSet {
    GRID.nodes().filter(|node| GRID.replica_of(node).0 == number)
}

/// Kills that replica set, at a moment when the other can take over.
fn lose_replica(harness: &mut Harness, number: u8) {
    harness.kill_and_fail_over(&Vec::from_iter(replica(number).iter().map(|node| GRID.name(node)))).unwrap();
}

fn bring_back(harness: &mut Harness, nodes: NodeSet) {
    nodes.iter().for_each(|node| harness.start(node).unwrap());
    harness.wait_until_in_service(GRID.nodes()).unwrap();
}

fn wait_until_every_node_has_all(harness: &Harness) {
    eventually("the gaps to be filled", || {
        let reach = harness.run("feed --reach --json").json();
        reach["nodes"].as_array().unwrap().iter().all(|node| node["oldest_slot"] == 1).then_some(())
    });
}

/// The feed has what was decided, once and in order, and nothing else but the openings and expiries.
pub fn assert_equals_history(folder: &Path, feed: &[Line]) {
    assert!(feed.is_sorted_by(|a, b| (a.slot, a.place) < (b.slot, b.place)));
    let mut sums = BTreeMap::<u64, i64>::new();
    for line in feed {
        let sum = sums.entry(line.account).or_default();
        *sum += line.available_change;
        assert_eq!(*sum, line.balance, "{line:?}");
    }

    let history = HistoryFile::open(&folder.join("history")).unwrap();
    let decided = history.records().iter().filter(|it| it.class() == Class::Decided && !it.kind.is_read());
    let answered: BTreeMap<_, _> = decided
        .map(|it| {
            let names =
                (types::Kind(it.kind.0).name().unwrap(), types::Outcome(it.outcome.0).name().unwrap());
            ((it.slot, it.place as i64), (it.account, format!("{:032x}", it.id()), names, it.balance))
        })
        .collect();
    let requests = feed.iter().filter(|line| !["open", "expire_hold"].contains(&&*line.kind));
    let fed: Vec<_> = requests
        .map(|it| ((it.slot, it.place), (it.account, it.id.clone(), (&*it.kind, &*it.outcome), it.balance)))
        .collect();
    assert!(answered.len() > 1_000);
    assert_eq!(answered.iter().zip(&fed).find(|(ours, theirs)| *ours != (&theirs.0, &theirs.1)), None);
    assert_eq!(answered.len(), fed.len());
}

#[test]
fn the_feed_equals_the_history_through_kills_freezes_blank_disks_and_restarts_of_its_reader() {
    let (mut harness, mut feed) = (start(GRID, "64MiB"), Vec::new());
    let folder = harness.path().to_owned();
    thread::scope(|scope| {
        scope.spawn(|| load(&folder, "--rate 5000 --seconds 10 --mix cards"));
        follow_through(&mut harness, &mut feed, |harness| {
            eventually("traffic", || (read(harness, "--from start").len() > 3_000).then_some(()));
        });
        for number in [0, 1] {
            follow_through(&mut harness, &mut feed, |it| it.kill_together(replica(number).iter()));
            follow_through(&mut harness, &mut feed, |it| bring_back(it, replica(number)));
        }
        follow_through(&mut harness, &mut feed, |harness| {
            harness.kill_together(GRID.nodes().iter());
            bring_back(harness, GRID.nodes());
        });
        follow_through(&mut harness, &mut feed, |harness| {
            harness.freeze_and_fail_over("r0s0").unwrap();
            harness.wait_until_in_service(GRID.nodes().without(R0S0)).unwrap();
            thread::sleep(net::Terms::FEED.timeout);
            harness.thaw(R0S0);
        });
    });
    feed.extend(read(&harness, &resumption(&feed)));
    assert_equals_history(&folder, &feed);

    // No machine that wrote the feed is left, and it is still whole.
    for number in [0, 1] {
        wait_until_every_node_has_all(&harness);
        lose_replica(&mut harness, number);
        replica(number).iter().for_each(|node| harness.wipe(node).unwrap());
        bring_back(&mut harness, replica(number));
    }
    assert!(read(&harness, "--from start").starts_with(&feed));
}

#[test]
fn the_end_of_the_feed_never_comes_from_a_replica_that_was_evicted_and_does_not_know_it() {
    // With slots this long, the evicted replica believes for seconds that it is a member.
    let layout =
        Layout::small(PAIR).set("feed_bytes", "4MiB").set("slot_micros", 20_000).set("crash_after", 200);
    let mut harness = Harness::started(&layout.set("allow_faults", true));
    harness.decide("open --account 1 --balance 100").exits(0);
    harness.run("fault partition r0s0 r1s0,arbiter").exits(0);
    harness.freeze(R0S0);
    harness.decide("credit --account 1 --amount 7").exits(0);
    harness.thaw(R0S0);

    let (everything, from_now) = thread::scope(|scope| {
        let folder = harness.path();
        let from_now = scope.spawn(move || clockwork(folder, "feed --from now --until-now").exits(0).stdout);
        (read(&harness, "--from start"), from_now.join().unwrap())
    });
    assert_eq!(everything.iter().map(|line| line.balance).collect::<Vec<_>>(), [100, 107]);
    assert_eq!(from_now, "");
}

/// The slot of each shard's last entry, once both its replicas have applied it.
fn last_entries(harness: &Harness) -> Vec<u64> {
    let cluster = harness.cluster();
    eventually("the replicas to be level", || {
        let reach = harness.run("feed --reach --no-scrub --json").json();
        let slots = reach["nodes"].as_array()?.iter().map(|node| node["newest_slot"].as_u64());
        let slots: Vec<u64> = slots.collect::<Option<_>>()?;
        let (first, second) = slots.split_at(cluster.grid.shards.into());
        (first == second).then(|| first.to_vec())
    })
}

#[test]
fn an_idle_shard_writes_only_for_its_calendar_or_while_a_reader_holds_back_a_change() {
    let harness = start(Grid::new(2, 3), "1MiB");
    let changed_since = |before: &[u64]| {
        thread::sleep(Duration::from_millis(500));
        last_entries(&harness).iter().zip(before).filter(|(now, before)| now != before).count()
    };
    let at_first = last_entries(&harness);
    harness.decide("open --account 1 --balance 41").exits(0);
    assert_eq!(changed_since(&at_first), 1, "nobody reads");

    let mut reader = Background::start(harness.path(), "feed --from start");
    reader.wait_for(r#""balance":41"#);
    assert_eq!(changed_since(&at_first), 3, "the change had to wait for every shard");

    // A shard that has an entry logs another for its calendar every 4,000 slots, or two if both sequencers do so at once.
    let writing_more_during = |step: &dyn Fn()| {
        let (mut last_for_calendar, mut writes_more) = (last_entries(&harness), [false; 3]);
        for _ in 0..20 {
            step();
            thread::sleep(Duration::from_millis(25));
            for (shard, slot) in last_entries(&harness).into_iter().enumerate() {
                match slot - last_for_calendar[shard] {
                    0..100 => {}
                    100..3_900 => writes_more[shard] = true,
                    _ => last_for_calendar[shard] = slot,
                }
            }
        }
        writes_more.into_iter().filter(|&it| it).count()
    };
    assert_eq!(writing_more_during(&|| {}), 0, "the reader needs nothing");

    // These are more pages than a reader fetches ahead, and the merge has no use for any of them.
    assert_eq!(writing_more_during(&|| assert_eq!(harness.balance(), 41)), 1, "reads are not in the feed");
    harness.decide("credit --account 1 --amount 1").exits(0);
    reader.wait_for(r#""balance":42"#);
}

#[test]
fn empty_entries_survive_a_restart_and_are_fetched_for_a_new_disk() {
    let mut harness = start(GRID, "1MiB");
    let mut reader = Background::start(harness.path(), "feed --from start");
    harness.decide("open --account 1 --balance 0").exits(0);
    for balance in 1..=5 {
        harness.decide("credit --account 1 --amount 1").exits(0);
        reader.wait_for(&format!(r#""balance":{balance}"#));
    }
    drop(reader);
    harness.run("backup --to saved").exits(0);
    harness.run("backup --verify saved").exits(0);
    harness.kill_together(GRID.nodes().iter());
    for node in GRID.nodes().iter() {
        let folder = harness.local().data_dir(node);
        harness.run(&format!("inspect {}", folder.display())).exits(0);
    }
    bring_back(&mut harness, GRID.nodes());
    lose_replica(&mut harness, 0);
    replica(0).iter().for_each(|node| harness.wipe(node).unwrap());
    bring_back(&mut harness, replica(0));
    wait_until_every_node_has_all(&harness);
    lose_replica(&mut harness, 1);
    assert!(read(&harness, "--from start").iter().map(|line| line.balance).eq(0..=5));
}

#[test]
fn now_is_after_every_answer_and_before_every_new_request_though_the_shards_clocks_are_far_apart() {
    let harness = Harness::with_clocks_apart(Layout::small(GRID).set("feed_bytes", "4MiB"));
    let opened = harness.open_until_positions_run_backward();
    assert_eq!(read(&harness, "--from start").len(), opened);

    let credit_all = || {
        (1..=opened).for_each(|account| {
            _ = harness.decide(&format!("credit --account {account} --amount 7")).exits(0)
        })
    };
    credit_all();
    let mut reader = Background::start(harness.path(), "feed --from now");
    let began = reader.wait_for("reading the feed from ");
    let from = began.split("reading the feed from ").nth(1).unwrap().split_whitespace().next().unwrap();
    credit_all();
    let balances: Vec<_> = read(&harness, &format!("--from {from}")).iter().map(|it| it.balance).collect();
    assert_eq!(balances, vec![14; opened]);
}

/// The options of `move` that put the node on another loopback address.
fn elsewhere(harness: &Harness, node: NodeId) -> String {
    format!("{} --host 127.0.1.1 --port {}", PAIR.name(node), harness.cluster().node(node).frames.port())
}

#[test]
fn a_running_reader_finds_nodes_that_have_all_moved() {
    let mut harness = start(PAIR, "4MiB");
    let mut reader = Background::start(harness.path(), "feed --from start");
    harness.decide("open --account 41 --balance 1").exits(0);
    reader.wait_for(r#""account":41,"#);
    for node in PAIR.nodes().iter() {
        harness.run(&format!("move {}", elsewhere(&harness, node))).exits(0);
        harness.wipe(node).unwrap();
        harness.start(node).unwrap();
        harness.run("wait --seconds 90").exits(0);
    }
    harness.decide("open --account 42 --balance 1").exits(0);
    assert_eq!(reader.wait_for(r#""account":42,"#).matches(r#""account":41,"#).count(), 1);
}

#[test]
fn the_last_disk_with_the_older_feed_is_given_up_only_on_demand() {
    let mut harness = start(PAIR, "16MiB");
    load(harness.path(), "--rate 20000 --seconds 3");
    // A new disk, and a feed too short for what the other replica has, as if it had yet to fetch that.
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    harness.wipe(R0S0).unwrap();
    let file = fs::read_to_string(harness.local().file()).unwrap();
    let short = file.replace("feed_bytes = \"16MiB\"", "feed_bytes = \"1MiB\"");
    fs::write(harness.path().join("short.toml"), short).unwrap();
    let _node = Background::start(harness.path(), "node --name r0s0 --cluster short.toml");
    status_when(harness.path(), "both to serve", |status| states(status) == ["serving"; 2]);

    eventually("wait to say what is missing", || {
        harness
            .run("wait --seconds 0")
            .exits(1)
            .stderr
            .contains("r0s0 has the feed only from slot")
            .then_some(())
    });
    for change in ["replica remove".to_owned(), format!("move {}", elsewhere(&harness, R1S0))] {
        harness.run(&change).fails_with("r1s0 has the feed from slot 1, and no other replica");
    }
    assert_eq!(fs::read_to_string(harness.local().file()).unwrap(), file);
    harness.run("replica remove --lose-older-feed").exits(0).says("Drained r1s0");
}

/// The feed of `with_a_long_feed` has so many files of 64 KiB.
const LONG_FEED_FILES: usize = 12;

/// The ledger takes only a few KiB, as reads add blocks to the feed and leave no IDs.
fn with_a_long_feed(layout: Layout) -> Harness {
    let harness = Harness::started(&layout.set("feed_bytes", "1MiB").set("log_bytes", "1MiB"));
    harness.decide("open --account 1 --balance 100").exits(0);
    let credentials = || harness.cluster().credentials_for(tls::Role::Issuer).unwrap();
    let client = eventually("a gateway", || harness.connect(credentials()).ok());
    let files = |node| fs::read_dir(harness.local().data_dir(node).join("feed")).map_or(0, Iterator::count);
    while PAIR.nodes().iter().any(|node| files(node) < LONG_FEED_FILES) {
        let reads = (0..100).map(|_| client.balance(AccountId(1)));
        let one_in_each_slot: Vec<_> = reads.inspect(|_| thread::sleep(Duration::from_millis(1))).collect();
        one_in_each_slot.into_iter().for_each(|read| _ = read.wait());
        _ = client.authorize(AccountId(1), client.new_id(), 1).wait();
    }
    harness
}

/// Such a process copies that ledger within seconds, and takes about ten minutes for that feed, which is all that a test may run.
fn start_with_slow_copies(harness: &Harness, process: &str) -> Background {
    let file = fs::read_to_string(harness.local().file()).unwrap();
    fs::write(harness.path().join("slow.toml"), format!("copy_bytes_per_s = \"1KiB\"\n{file}")).unwrap();
    Background::start(harness.path(), &format!("{process} --cluster slow.toml"))
}

#[test]
fn a_new_disk_is_reported_as_short_until_it_has_the_feed() {
    let mut harness = with_a_long_feed(Layout::small(PAIR));
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    harness.wipe(R0S0).unwrap();
    let _node = start_with_slow_copies(&harness, "node --name r0s0");
    status_when(harness.path(), "the admission", |status| states(status) == ["fetching", "serving"]);
    harness.run("status").exits(0).says("r0s0: it has yet to fetch the older feed");
    crate::monitoring::wait_for_page(&harness, "/readyz", 503, "fetching");
}

#[test]
fn a_wait_gives_up_while_the_nodes_read_a_long_feed() {
    let (harness, _node) = with_the_feed_on_one_disk(Layout::small(PAIR));
    harness.run("wait --seconds 60 --lose-older-feed").exits(0);
    let file = fs::read_to_string(harness.local().file()).unwrap();
    fs::write(harness.path().join("slower.toml"), format!("copy_bytes_per_s = \"4KiB\"\n{file}")).unwrap();
    let said = eventually("the wait to give up", || {
        let ran = harness.run("wait --cluster slower.toml --seconds 1").exits(1);
        ran.stderr.contains("still reading their feed").then_some(ran.stderr)
    });
    let seconds = said.split_once("gave up after ").unwrap().1.split(' ').next().unwrap();
    assert!(seconds.parse::<u32>().unwrap() >= 10, "{said}");
}

#[test]
fn a_replaced_node_is_not_moved_while_the_members_fetch_its_feed() {
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 5_000);
    let mut harness = with_a_long_feed(layout.set("archiver", "settlement"));
    // A recruit is admitted before it has what an archive has.
    harness.run("archive --to out --until-now").exits(0);
    harness.kill("spare0");
    let _spare = start_with_slow_copies(&harness, "spare --name spare0");
    harness.kill(R1S0);
    status_when(harness.path(), "the replacement", |status| {
        let shard = &status["shards"][0];
        status["serving"] == true
            && shard["members"] == json!(["r0s0", "spare0"])
            && shard["witnesses"] == json!([])
    });
    eventually("the recruit to lack the older feed", || {
        harness.run("status").stdout.contains("spare0: it has yet to fetch the older feed").then_some(())
    });
    harness.start(R1S0).unwrap();
    eventually("the old node", || {
        harness.run("status").stdout.contains("keeps its disk until the members have its feed").then_some(())
    });
    harness.run(&format!("move {}", elsewhere(&harness, R1S0))).fails_with("r1s0 has lost its place");
}

/// Gives r1s0 a new disk, which goes on lacking the feed that r0s0 has.
fn with_the_feed_on_one_disk(layout: Layout) -> (Harness, Background) {
    let mut harness = with_a_long_feed(layout);
    harness.kill_and_fail_over(&["r1s0"]).unwrap();
    harness.wipe(R1S0).unwrap();
    let node = start_with_slow_copies(&harness, "node --name r1s0");
    eventually("the new disk to serve", || {
        harness.run("status").stdout.contains("r1s0: it has yet to fetch the older feed").then_some(())
    });
    (harness, node)
}

#[test]
fn the_only_source_of_the_older_feed_is_not_drained_or_restarted() {
    let (harness, _node) = with_the_feed_on_one_disk(Layout::small(PAIR));
    for change in ["restart r0s0 --seconds 3", "drain r0s0"] {
        harness.run(change).fails_with("r0s0 may have the only copy of the older feed");
    }
    harness.run("drain r0s0 --lose-older-feed").exits(0);
}

#[test]
fn a_node_that_is_down_is_not_moved_while_the_members_lack_its_feed() {
    let (mut harness, _node) = with_the_feed_on_one_disk(Layout::small(PAIR));
    harness.kill(R0S0);
    status_when(harness.path(), "r0s0 to be left out", |it| it["shards"][0]["members"] == json!(["r1s0"]));
    let (moving, file) = (format!("move {}", elsewhere(&harness, R0S0)), harness.local().file());
    let before = fs::read_to_string(&file).unwrap();
    harness.run(&moving).fails_with("the disk of r0s0 may have changes that the members' feeds lack");
    assert_eq!(fs::read_to_string(&file).unwrap(), before);
    harness.run(&format!("{moving} --lose-older-feed")).exits(0);
}

/// No replica has the first changes, and each has space for them. So a member is short until it has heard every possible holder.
fn with_the_feed_turned_on_late(spares: u16) -> Harness {
    let layout = Layout::small(Grid { spares, ..PAIR }).set("replace_after_millis", 5_000);
    let harness = Harness::started(&layout.set("feed_bytes", "0MiB").set("log_bytes", "1MiB"));
    let has_checkpoints = |node| {
        let report = server::admin::status(harness.cluster(), node);
        report.is_ok_and(|it| it.status.counters.checkpoints > 1)
    };
    eventually("the first changes to leave the log", || {
        harness.run(&format!("load {TERMS} --gateways 2 --rate 20000 --seconds 1"));
        (has_checkpoints(R0S0) && has_checkpoints(R1S0)).then_some(())
    });
    let file = fs::read_to_string(harness.local().file()).unwrap();
    fs::write(harness.local().file(), file.replace("feed_bytes = \"0MiB\"", "feed_bytes = \"16MiB\""))
        .unwrap();
    harness.run("restart").exits(0);
    harness.run("wait --seconds 90").exits(0);
    harness
}

#[test]
fn a_dead_node_is_moved_once_any_member_knows_that_it_has_no_more_of_the_feed() {
    let mut harness = with_the_feed_turned_on_late(1);
    harness.kill(R0S0);
    eventually("the spare to have all that it can fetch", || {
        let spare = harness.cluster().find("spare0").unwrap();
        let status = server::admin::process_status(harness.cluster(), spare).ok()?.status?;
        (status.feed_is_short && !status.feed_is_fetching).then_some(())
    });
    harness.run(&format!("move {}", elsewhere(&harness, R0S0))).exits(0);
}

#[test]
fn a_spare_that_is_down_does_not_keep_a_sound_node_from_being_moved() {
    let mut harness = with_the_feed_turned_on_late(2);
    harness.kill("spare1");
    harness.run(&format!("move {}", elsewhere(&harness, R0S0))).exits(0);
}

#[test]
fn a_dead_node_is_not_moved_if_no_member_has_compared_feeds_with_it() {
    let mut harness = with_the_feed_turned_on_late(1);
    harness.kill("spare0");
    for node in [R0S0, R1S0] {
        harness.kill(node);
        harness.start(node).unwrap();
        status_when(harness.path(), "both to serve", |status| states(status) == ["serving"; 2]);
    }
    let moving = format!("move {}", elsewhere(&harness, harness.cluster().find("spare0").unwrap()));
    eventually("the refusal", || {
        let refusal = harness.run(&moving).exits(1).stderr;
        refusal.contains("no member has compared its feed with that of spare0").then_some(())
    });
    harness.run(&format!("{moving} --lose-older-feed")).exits(0);
}

#[test]
fn nodes_keep_the_feed_for_the_archiver_and_refuse_payments_until_it_catches_up() {
    let harness =
        Harness::started(&Layout::small(PAIR).set("feed_bytes", "1MiB").set("archiver", "settlement"));
    let refuses = || harness.run("status").stdout.matches("so it refuses payments").count();
    let fill = || {
        eventually("both replicas to refuse", || {
            harness.run(&format!("load {TERMS} --gateways 2 --rate 30000 --seconds 1 --settle-seconds 0"));
            (refuses() == 2).then_some(())
        });
    };
    fill();
    harness.run("credit --account 1 --amount 1 --deadline-ms 20000").exits(4);
    assert_eq!(harness.run("status --json").exits(1).json()["serving"], false);
    eventually("wait to say why it does not end", || {
        harness.run("wait --seconds 0").exits(1).stderr.contains("refuses payments").then_some(())
    });
    // That is how more `feed_bytes` take effect.
    harness.run("restart r1s0").exits(0);
    read(&harness, "--from start");

    harness.run("certificate issue other --role settlement").exits(0);
    let give_up = format!("feed --give-up-through {}", u64::MAX);
    harness.run(&format!("{give_up} --identity certificates/holders/other.pem")).fails_with("`archiver`");
    harness.run("archive --to out --until-now").exits(0);
    eventually("the refusals to end", || (refuses() == 0).then_some(()));
    harness.decide("credit --account 1 --amount 1").exits(0);
    harness.run("wait").exits(0);

    fill();
    harness.run(&give_up).exits(0);
    eventually("the refusals to end", || (refuses() == 0).then_some(()));
}

#[test]
fn a_stalled_reader_holds_up_nothing_and_is_told_when_it_has_fallen_behind() {
    let harness = start(PAIR, "1MiB");
    let mut stalled = Follower::start(harness.path(), "--from start --format binary", Stdio::piped());
    let mut output = stalled.0.stdout.take().unwrap();
    harness.decide("open --account 5000 --balance 1").exits(0);
    let mut first = [0; 104];
    output.read_exact(&mut first).unwrap();
    assert_eq!((&first[24..32], first[96]), (&5_000u64.to_le_bytes()[..], types::Kind::OPEN.0));

    // The reader fetches a few pages ahead, so the feed must come round several times.
    load(harness.path(), "--rate 40000 --seconds 6");
    std::io::copy(&mut output, &mut std::io::sink()).unwrap();
    assert_eq!(stalled.0.wait().unwrap().code(), Some(1));
    harness.run("feed --from start").fails_with("no longer reaches back that far");
    harness.run("feed --from start").fails_with("the changes in between are gone");
    assert!(read(&harness, "--from oldest").len() > 1_000);
    let on_disk = fs::read_dir(harness.local().data_dir(R0S0).join("feed")).unwrap();
    assert!(on_disk.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= 1 << 20);
}

#[test]
fn holds_and_their_expiries_sum_to_both_balances_while_the_other_shard_is_idle() {
    let harness = start(GRID, "1MiB");
    harness.decide("open --account 1 --balance 1000").exits(0);
    let (hold, payment) = (new_id(), new_id());
    for request in [
        format!("authorize --amount 100 --id {payment}"),
        format!("authorize --amount 100 --id {payment}"),
        "authorize --amount 5000".to_owned(),
        format!("reverse --id {payment}"),
        format!("hold place --amount 500 --seconds 8 --id {hold}"),
        format!("hold capture --hold {hold} --amount 200"),
        format!("hold release --hold {hold} --amount 50"),
    ] {
        let ran = harness.decide(&format!("{request} --account 1"));
        assert_eq!(ran.json()["class"], "decided");
    }
    eventually("the hold to expire", || (harness.balance() == 800).then_some(()));

    let feed = read(&harness, "--from start");
    let told: Vec<_> = feed
        .iter()
        .map(|it| (&*it.kind, it.amount, it.available_change, it.posted_change, it.balance))
        .collect();
    let expected = [
        ("open", 1_000, 1_000, 1_000, 1_000),
        ("authorize", 100, -100, -100, 900),
        ("authorize", 5_000, 0, 0, 900),
        ("reverse", 100, 100, 100, 1_000),
        ("place_hold", 500, -500, 0, 500),
        ("capture", 200, 0, -200, 500),
        ("release", 50, 50, 0, 550),
        ("expire_hold", 250, 250, 0, 800),
    ];
    assert_eq!(told, expected);
    assert_eq!(read(&harness, &format!("--from {}", feed[7].position)), feed[7..]);
    assert_eq!(read(&harness, "--from now"), []);
}

#[test]
fn corruption_in_one_copys_feed_is_read_around_and_repaired() {
    let mut harness = start(PAIR, "4MiB");
    load(harness.path(), "--rate 10000 --seconds 3");
    corrupt_feed(&harness, R0S0);

    let feed = read(&harness, "--from start");
    assert_equals_history(harness.path(), &feed);
    wait_until_every_node_has_all(&harness);
    harness.kill_and_fail_over(&["r1s0"]).unwrap();
    assert_eq!(read(&harness, "--from start"), feed);
}

/// Flips a bit in the oldest file of the node's feed. That file has the same blocks on every replica.
fn corrupt_feed(harness: &Harness, node: NodeId) {
    let files = fs::read_dir(harness.local().data_dir(node).join("feed")).unwrap();
    let oldest = files.map(|file| file.unwrap().path()).min().unwrap();
    let (file, mut byte) = (File::options().read(true).write(true).open(oldest).unwrap(), [0]);
    file.read_exact_at(&mut byte, 100_000).unwrap();
    file.write_all_at(&[byte[0] ^ 1], 100_000).unwrap();
}

#[test]
fn corruption_that_no_reader_meets_is_repaired_before_the_other_disk_is_replaced() {
    let mut harness = start(PAIR, "4MiB");
    load(harness.path(), "--rate 10000 --seconds 3");
    corrupt_feed(&harness, R1S0);
    eventually("the scrub to find it", || {
        let report = server::admin::status(harness.cluster(), R1S0).ok()?;
        (report.status.counters.corruption_found == 1 && !report.status.feed_has_gap).then_some(())
    });
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    harness.wipe(R0S0).unwrap();
    harness.start(R0S0).unwrap();
    harness.run("wait --seconds 90").exits(0);
    assert_equals_history(harness.path(), &read(&harness, "--from start"));
}

#[test]
fn a_feed_that_is_damaged_on_every_replica_is_never_called_whole() {
    // So slow a scrub finds nothing in time: the commands must look for themselves.
    let layout = Layout::small(PAIR).set("feed_bytes", "4MiB").set("scrub_bytes_per_s", "1KiB");
    for command in ["wait --seconds 0", "feed --reach", "replica remove"] {
        let harness = Harness::started(&layout);
        load(harness.path(), "--rate 10000 --seconds 2");
        harness.run("feed --reach").exits(0);
        PAIR.nodes().iter().for_each(|node| corrupt_feed(&harness, node));
        let ran = harness.run(command).exits(1);
        assert!((ran.stdout + &ran.stderr).contains(" a gap"), "{command}");
        eventually("the metric to show the gap", || {
            server::admin::status(harness.cluster(), R0S0).ok()?.status.feed_has_gap.then_some(())
        });
        harness.run("wait --seconds 0").fails_with("has a gap in its feed");
        harness.run("wait --seconds 90 --lose-older-feed").exits(0);
    }
}

#[test]
fn a_reader_is_told_that_the_feed_is_off_or_not_for_its_role_or_out_of_reach() {
    let mut harness = Harness::serving();
    harness.run("feed --from now").fails_with("set feed_bytes");
    for role in ["gateway", "issuer", "operator"] {
        let identity = format!("--identity certificates/holders/{role}.pem");
        harness.run(&format!("feed --from start {identity}")).fails_with("only for the role `settlement`");
    }
    harness.run("balance --account 1 --identity certificates/holders/settlement.pem").exits(4);
    harness.kill_together([NodeId(0), NodeId(1)]);
    harness.run("feed --from start --patience-seconds 0").fails_with("no replica of shard 0 serves");
}

#[test]
fn a_number_that_a_parser_with_doubles_would_round_is_a_string() {
    let harness = Harness::started(&Layout::small(PAIR).with_feed());
    for (number, expected) in
        [((1_u64 << 53) - 1, json!(9_007_199_254_740_991_u64)), (1 << 53, json!("9007199254740992"))]
    {
        harness.decide(&format!("open --account {number} --balance {number}")).exits(0);
        let line = harness.run("feed --from start --until-now").exits(0).json();
        assert_eq!([&line["account"], &line["balance"]], [&expected; 2]);
    }
}
