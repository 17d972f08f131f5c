//! The runbook's disasters, each repaired by its steps. `operating.rs` has those that take `recover`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, SystemTime};

use harness::Layout;
use harness::rig::Harness;
use serde_json::Value;
use tls::Authority;
use types::{Grid, NodeId, NodeSet};

use crate::support::{Background, CommandLine, PAIR, R0S0, R1S0, eventually, states, status_when};

const SQUARE: Grid = Grid::new(2, 2);
const KEY: types::HashKey = types::HashKey::new([1; 16]);
const CARD: u64 = 4_242_424_242_424_242;
const BALANCE: u64 = 0x0123_4567_89ab;
const FLIPPED: u64 = BALANCE ^ 1 << 20;

/// Does to the node's memory what a cosmic ray might: changes one bit of the account's balance.
fn flip_a_bit(harness: &Harness, node: NodeId) {
    overwrite(harness, node, CARD, BALANCE, FLIPPED);
}

/// Makes that bit look as if the node had computed it, so that its own check passes. The card must be its only account.
fn make_the_running_sum_fit(harness: &Harness, node: NodeId) {
    let sum = |balance| ledger::check_of([[CARD, balance], [0, 1]]).0;
    overwrite(harness, node, sum(BALANCE), sum(BALANCE), sum(FLIPPED));
}

/// Replaces `old` wherever it shares a cache line with `beside`.
fn overwrite(harness: &Harness, node: NodeId, beside: u64, old: u64, new: u64) {
    const LINE: usize = 64;
    let pid = harness.local().pid(node).unwrap();
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let (mut flips, mut page) = (0, [0; 4_096]);
    for map in maps.lines().filter(|map| map.contains(" rw-p ")) {
        let mut bounds = map.split(['-', ' ']).map(|bound| u64::from_str_radix(bound, 16).unwrap());
        for address in (bounds.next().unwrap()..bounds.next().unwrap()).step_by(page.len()) {
            let Ok(()) = memory.read_exact_at(&mut page, address) else { break };
            for (line, start) in page.chunks(LINE).zip((address..).step_by(LINE)) {
                let find = |word: u64| line.chunks(8).position(|it| it == word.to_ne_bytes());
                if let Some(place) = find(beside).and(find(old)) {
                    memory.write_all_at(&new.to_ne_bytes(), start + 8 * place as u64).unwrap();
                    flips += 1;
                }
            }
        }
    }
    assert!(flips > 0, "the number was not found in the node's memory");
}

/// A cluster in which the first replica of the card's shard has a wrong balance, and that shard's replicas.
fn with_a_flipped_bit(layout: Layout) -> (Harness, [NodeId; 2]) {
    // A failover before the bit is noticed would leave only one replica, and nothing to compare it with.
    let harness =
        Harness::started(&layout.hashed_with(KEY).set("crash_after", 5_000).set("hung_after", 30_000));
    harness.decide(&format!("open --account {CARD} --balance {}", BALANCE + 5)).exits(0);
    harness.decide(&format!("authorize --account {CARD} --amount 5")).exits(0);
    let replicas: Vec<_> = SQUARE
        .home_nodes(types::ShardMap::new(KEY, SQUARE.shards).shard_for(types::AccountId(CARD)))
        .iter()
        .collect();
    flip_a_bit(&harness, replicas[0]);
    (harness, [replicas[0], replicas[1]])
}

/// Both replicas raise the alarm and the card gets no decision, while the other shard goes on.
fn expect_only_their_shard_to_stop(harness: &Harness, replicas: [NodeId; 2]) {
    let state_of = |node| if replicas.contains(&node) { "diverged" } else { "serving" };
    let expected: Vec<_> = SQUARE.nodes().iter().map(state_of).collect();
    status_when(harness.path(), "the alarm", |status| states(status) == expected);
    let code = harness.run(&format!("balance --account {CARD}")).code;
    assert!(matches!(code, Some(4 | 5)), "the card's request was neither refused nor unknown: {code:?}");
    let other = types::ShardId(1 - SQUARE.shard_of(replicas[0]).0);
    let unopened = types::ShardMap::new(KEY, SQUARE.shards).accounts_of(other, CARD).next().unwrap();
    harness.decide(&format!("balance --account {}", unopened.0)).exits(3);
}

/// The runbook's comparison: the lines in which each replica's listing differs from the other's.
fn differences(harness: &Harness, replicas: [NodeId; 2]) -> [Vec<String>; 2] {
    expect_only_their_shard_to_stop(harness, replicas);
    let inspect = |node, options: &str| harness.run(&format!("inspect {} {options}", SQUARE.name(node)));
    let listings = eventually("both folders to be at rest", || {
        let ends = replicas.map(|node| inspect(node, "--json").json()["log"]["end"]["slot"].as_u64());
        let slot = ends.into_iter().min()??;
        let listings = replicas.map(|node| inspect(node, &format!("--accounts --to {slot}")));
        // The first has the flipped bit, and may have pledged a result that rests on it.
        let [faulty, sound] = &listings;
        let names_pledge = faulty.code == Some(1) && faulty.stderr.contains("differs from the pledge");
        ((faulty.code == Some(0) || names_pledge) && sound.code == Some(0)).then_some(listings)
    });
    let [first, second] = listings.each_ref().map(|ran| ran.stdout.lines());
    first
        .zip(second)
        .filter(|(a, b)| a != b)
        .map(|(a, b)| (a.to_owned(), b.to_owned()))
        .collect::<(_, _)>()
        .into()
}

fn restart_and_read(harness: &mut Harness, moved_aside: NodeSet) -> Value {
    SQUARE.nodes().iter().for_each(|node| harness.start(node).unwrap());
    harness.wait_until_all_serve_without_folders_of(moved_aside).unwrap();
    harness.decide(&format!("balance --account {CARD}")).exits(0).json()["balance"].clone()
}

#[test]
fn replicas_that_disagree_only_in_memory_are_repaired_by_a_restart() {
    let (mut harness, replicas) = with_a_flipped_bit(Layout::small(SQUARE));
    harness.run(&format!("balance --account {CARD}")).exits(5);
    assert_eq!(differences(&harness, replicas), [[""; 0]; 2]);
    harness.kill_together(SQUARE.nodes().iter());
    assert_eq!(restart_and_read(&mut harness, NodeSet::EMPTY), BALANCE);
}

#[test]
fn inspect_says_that_its_replay_differs_from_what_a_lone_replica_answered() {
    let (mut harness, [faulty, sound]) = with_a_flipped_bit(Layout::small(SQUARE));
    harness.kill(sound);
    let answer = harness.decide(&format!("balance --account {CARD}")).exits(0).json();
    assert_eq!(answer["balance"], FLIPPED);
    for end in [String::new(), format!("--to {}", answer["slot"])] {
        let ran = eventually("the record", || {
            let ran = harness.run(&format!("inspect {} --accounts {end}", SQUARE.name(faulty)));
            ran.stderr.contains("the replay differs").then_some(ran)
        });
        ran.exits(1).says(&format!("{CARD} {BALANCE}"));
    }
}

/// Has r0s0 answer alone from a wrong balance, so that r1s0 stops when it returns. Returns the command that starts it all the same.
fn make_a_replay_differ(harness: &mut Harness) -> String {
    harness.decide(&format!("open --account {CARD} --balance {}", BALANCE + 5)).exits(0);
    harness.decide(&format!("authorize --account {CARD} --amount 5")).exits(0);
    harness.wait_until_all_serve().unwrap();
    harness.kill(R1S0);
    harness.decide(&format!("open --account {} --balance 1000", CARD + 1)).exits(0);
    flip_a_bit(harness, R0S0);
    harness.decide(&format!("authorize --account {CARD} --amount 5")).exits(0);
    Background::start(harness.path(), "node --name r1s0").wait_for("the replay differs");
    let read = harness.decide(&format!("balance --account {}", CARD + 1)).exits(0).json();
    format!("node --name r1s0 --trust-replay-through {}", read["slot"])
}

fn with_a_lasting_witness() -> Layout {
    Layout::small(Grid { spares: 1, ..PAIR }).set("replace_after_millis", 600_000)
}

#[test]
fn a_replica_whose_replay_is_trusted_takes_over_with_every_later_payment() {
    let mut harness = Harness::started(&with_a_lasting_witness());
    let trusting = make_a_replay_differ(&mut harness);
    harness.decide(&format!("authorize --account {} --amount 600", CARD + 1)).exits(0);
    let _trusted = Background::start(harness.path(), &trusting);
    let wait_for_both = |harness: &Harness| {
        status_when(harness.path(), "both serve", |status| states(status) == ["serving"; 2])
    };
    wait_for_both(&harness);
    harness.wipe(R0S0).unwrap();
    harness.start(R0S0).unwrap();
    wait_for_both(&harness);
    let balance = |it| harness.decide(&format!("balance --account {it}")).exits(0).json()["balance"].clone();
    assert_eq!([CARD, CARD + 1].map(balance), [BALANCE - 5, 400]);
}

#[test]
fn status_names_the_differing_replay_of_a_spare_that_is_also_the_witness() {
    let mut harness = Harness::started(&with_a_lasting_witness());
    make_a_replay_differ(&mut harness);
    eventually("the disk to be given up", || {
        (harness.run("recover give-up r1s0 --risk-acknowledged-answers").code == Some(0)).then_some(())
    });
    let status = eventually("the advice", || {
        Some(harness.run("status").stdout).filter(|it| it.contains("its replay differs"))
    });
    assert!(!status.contains("disagree"), "{status}");
    assert!(!status.contains("diverged"), "the alert and the status page go by the state: {status}");
    harness.decide(&format!("authorize --account {} --amount 1", CARD + 1)).exits(0);
}

fn with_slow_checkpoints() -> Harness {
    let harness = Harness::started(&with_a_lasting_witness().set("checkpoint_bytes_per_s", "1MiB"));
    let rows: String = (1..60_000).map(|account| format!("{account},1,0,\n")).collect();
    fs::write(harness.path().join("accounts.csv"), format!("number,balance,limit,profile\n{rows}")).unwrap();
    harness.run("import accounts.csv").exits(0);
    harness
}

#[test]
fn a_backup_has_no_checkpoint_from_before_a_trusted_replay() {
    let mut harness = with_slow_checkpoints();
    let trusting = make_a_replay_differ(&mut harness);
    let _trusted = Background::start(harness.path(), &trusting);
    status_when(harness.path(), "both serve", |status| states(status) == ["serving"; 2]);
    harness.kill(R0S0);
    harness.run("backup --to saved --wait-seconds 120").exits(0);
    harness.run("backup --verify saved").exits(0);
}

#[test]
fn a_blank_replica_copies_no_checkpoint_from_before_a_trusted_replay() {
    let mut harness = with_slow_checkpoints();
    let trusting = make_a_replay_differ(&mut harness);
    harness.wipe(R0S0).unwrap();
    harness.start(R0S0).unwrap();
    let _trusted = Background::start(harness.path(), &trusting);
    harness.wait_until_serving("r0s0").unwrap();
    assert_eq!(harness.decide(&format!("balance --account {CARD}")).exits(0).json()["balance"], BALANCE - 5);
    assert_eq!(harness.count_in_log("r0s0", "the replay differs"), 0);
}

#[test]
fn a_replica_with_a_flipped_bit_stops_alone_before_its_checkpoint_and_a_restart_repairs_it() {
    let layout = Layout::small(Grid { spares: 1, ..SQUARE }).set("checkpoint_every", "256KiB");
    let (mut harness, [faulty, _]) = with_a_flipped_bit(layout.set("replace_after_millis", 600_000));
    let load = harness.checked_load(10);
    let ended = eventually("the faulty replica to stop", || harness.exit_status(faulty));
    assert!(!ended.success() && harness.local().log(faulty).contains("the memory is faulty"));
    let listing = harness.run(&format!("inspect {} --accounts", SQUARE.name(faulty)));
    listing.exits(0).says(&format!("{CARD} {BALANCE} "));
    harness.start(faulty).unwrap();
    harness.wait_until_in_service(SQUARE.nodes()).unwrap();
    assert_eq!(harness.decide(&format!("balance --account {CARD}")).exits(0).json()["balance"], BALANCE);
    load.passes();
}

#[test]
fn a_wrong_balance_that_reached_a_checkpoint_is_found_and_replaced_under_checked_load() {
    let (mut harness, replicas) = with_a_flipped_bit(Layout::small(SQUARE).set("checkpoint_every", "256KiB"));
    make_the_running_sum_fit(&harness, replicas[0]);
    let load = harness.checked_load(10);
    let [wrong, right] = differences(&harness, replicas);
    assert!(wrong.len() == 2 && wrong[1].starts_with(&format!("{CARD} {FLIPPED} ")), "{wrong:?}");
    assert!(right[1].starts_with(&format!("{CARD} {BALANCE} ")), "{right:?}");

    // A restart alone must not pick a winner.
    harness.kill_together(SQUARE.nodes().iter());
    SQUARE.nodes().iter().for_each(|node| harness.start(node).unwrap());
    expect_only_their_shard_to_stop(&harness, replicas);

    harness.kill_together(SQUARE.nodes().iter());
    fs::rename(harness.local().data_dir(replicas[0]), harness.path().join("diverged")).unwrap();
    assert_eq!(restart_and_read(&mut harness, NodeSet::only(replicas[0])), BALANCE);
    load.passes();
}

#[test]
fn a_lost_replica_a_full_disk_a_lost_voter_and_a_restart_of_all_are_each_repaired_under_checked_load() {
    let mut harness = Harness::started(&Layout::small(PAIR));
    let load = harness.checked_load(12);
    harness.kill_and_fail_over(&["r1s0"]).unwrap();
    harness.wipe(R1S0).unwrap();
    harness.start(R1S0).unwrap();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();

    harness.run("fault disk r0s0 full").exits(0);
    eventually("r0s0 to stop", || {
        harness.decide("balance --account 1");
        harness.exit_status(R0S0)
    });
    assert!(harness.local().log(R0S0).contains("the disk is full"));
    harness.start(R0S0).unwrap();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();

    harness.wipe("arbiter1").unwrap();
    harness.start("arbiter1").unwrap();
    status_when(harness.path(), "the new voter", |status| status["voters"][1]["state"] == "serving");

    harness.kill_everything();
    harness.start_all().unwrap();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    load.passes();
}

#[test]
fn a_cluster_whose_certificates_have_all_expired_serves_again_once_they_are_renewed() {
    const LIFETIME: Duration = Duration::from_secs(2);
    let mut harness = Harness::serving();
    let cluster = harness.cluster().clone();
    let let_expire = |names: &[&str]| {
        let mut authority = Authority::open(&cluster.certificates.folder, cluster.id).unwrap();
        for name in names {
            authority.issue(&[authority.holder(name).unwrap()], SystemTime::now() + LIFETIME).unwrap();
        }
        thread::sleep(2 * LIFETIME);
    };
    // A process that is too slow to take up its short certificate keeps its old one.
    eventually("the nodes to be shut out", || {
        let_expire(&["r0s0", "r1s0", "arbiter"]);
        (states(&harness.run("status --json").json()) == ["down", "down"]).then_some(())
    });
    let_expire(&["operator", "gateway", "issuer"]);
    harness.run("status").says("certificate expired");
    harness.run("certificate list").exits(0);

    harness.run("certificate renew --all").exits(0);
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    assert_eq!(harness.balance(), 1000);
}

#[test]
fn a_witness_lets_go_of_the_alarm_once_every_replica_has_restarted() {
    let layout = Layout::small(Grid { spares: 1, ..Grid::new(3, 1) }).set("replace_after_millis", 600_000);
    let mut harness = Harness::started(&layout.set("crash_after", 5_000).set("hung_after", 30_000));
    harness.wait_until_all_serve().unwrap();
    eventually("the drain", || harness.run("drain r2s0").code.filter(|&code| code == 0));
    harness.decide(&format!("open --account {CARD} --balance {}", BALANCE + 5)).exits(0);
    harness.decide(&format!("authorize --account {CARD} --amount 5")).exits(0);
    flip_a_bit(&harness, R1S0);
    harness.run(&format!("balance --account {CARD}")).exits(5);
    status_when(harness.path(), "the witness's alarm", |status| status["spares"][0]["state"] == "diverged");

    harness.kill_together([R0S0, R1S0]);
    [R0S0, R1S0].into_iter().for_each(|node| harness.start(node).unwrap());
    assert_eq!(harness.decide(&format!("balance --account {CARD}")).exits(0).json()["balance"], BALANCE);
}
