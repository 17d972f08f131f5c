//! `clear`, after restores and operators' slips. `testing/end_to_end/test_clearing.py` has its ordinary work.

use std::collections::HashMap;
use std::fs;
use std::io::{self, Read};
use std::ops::Range;
use std::process::{Child, ChildStdout, Stdio};
use std::thread;
use std::time::Duration;

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use serde_json::Value;
use types::{Grid, Lineage};

use crate::backup::SMALL;
use crate::support::{Background, CommandLine, PAIR, command, eventually, signal};

const OPENING: i64 = 1_000_000;
const CARD: &str = "4111111111111111";

fn write(harness: &Harness, name: &str, text: impl AsRef<str>) {
    fs::write(harness.path().join(name), text.as_ref()).unwrap();
}

fn with_accounts(harness: Harness, accounts: u64) -> Harness {
    let rows: String = (1..=accounts).map(|number| format!("{number},{OPENING},0\n")).collect();
    write(&harness, "accounts.csv", format!("number,balance,limit\n{rows}"));
    harness.run("import accounts.csv").exits(0);
    harness
}

fn taken(harness: &Harness, account: u64) -> i64 {
    OPENING
        - harness.decide(&format!("balance --account {account}")).exits(0).json()["balance"].as_i64().unwrap()
}

/// Each row takes one minor unit, from each of the `accounts` in turn.
fn sales(rows: u64, accounts: u64) -> String {
    let rows: String = (0..rows).map(|row| format!("{},1,sale {row}\n", 1 + row % accounts)).collect();
    format!("account,amount,note\n{rows}")
}

/// Each row takes one minor unit from account 1.
fn numbered(retrieval_numbers: Range<u64>) -> String {
    let rows: String = retrieval_numbers.map(|number| format!("1,1,{number}\n")).collect();
    format!("account,amount,retrieval_number\n{rows}")
}

fn link(harness: &Harness, key: &str, card: &str, account: u64) {
    write(harness, "cards.csv", format!("card,account\n{card},{account}\n"));
    harness.run(&format!("card import cards.csv --card-key {key}")).exits(0);
}

/// Stops a run somewhere after it has posted to account 1.
fn paused_run(harness: &Harness, options: &str) -> Background {
    let run = Background::start(harness.path(), &format!("clear {options}"));
    eventually("the first rows", || (taken(harness, 1) > 0).then_some(()));
    run.signal(Signal::STOP);
    run
}

#[test]
fn the_same_command_posts_the_rows_that_a_restore_has_lost_and_keeps_the_old_report() {
    let old = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    write(&old, "day.csv", sales(1_500, 1));
    let mut run = paused_run(&old, "day.csv --rate 300");
    old.run("backup --to backup").exits(0);
    run.end_with(Signal::KILL);
    old.run("clear day.csv").exits(0);

    old.run(&format!("restore --from backup --dir new {SMALL}")).exits(0);
    let new = Harness::restored(&old.path().join("new"));
    let had_one_batch = taken(&new, 1) < 1_024;
    new.run("clear ../day.csv").exits(0);
    assert_eq!(taken(&new, 1), 1_500);
    assert!(!had_one_batch || old.path().join("day.csv.report.1").exists());
    assert_eq!(new.run("clear ../day.csv --json").exits(0).json()["resumed_after"], 1_500);
}

#[test]
fn a_short_file_is_taken_if_a_restored_clusters_feed_has_all_the_long_ones() {
    let old = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    old.run("backup --to backup").exits(0);
    old.run(&format!("restore --from backup --dir new {SMALL} --set feed_bytes=32MiB")).exits(0);
    let new = Harness::restored(&old.path().join("new"));
    for (name, rows) in [("day.csv", 0..100), ("corrections.csv", 100..101)] {
        write(&new, name, numbered(rows));
        new.run(&format!("clear {name}")).exits(0);
    }
    assert_eq!(taken(&new, 1), 101);
}

/// A backup ends at one slot, so this order is what keeps rows and their markers together in it.
#[test]
fn rows_lie_between_the_claim_and_the_finish_of_their_batch_while_clocks_are_apart() {
    let harness = with_accounts(
        Harness::with_clocks_apart(Layout::small(Grid::new(2, 2)).set("feed_bytes", "32MiB")),
        32,
    );
    write(&harness, "day.csv", sales(12 * 1_024, 32));
    harness.run("clear day.csv").exits(0);

    let (mut claims, mut finishes, mut rows) = (HashMap::new(), HashMap::new(), Vec::new());
    for line in harness.run("feed --from start --until-now").exits(0).stdout.lines() {
        let change: Value = serde_json::from_str(line).unwrap();
        let (slot, account) = (change["slot"].as_u64().unwrap(), change["account"].as_u64().unwrap());
        match change["kind"].as_str().unwrap() {
            "link_card" if change["outcome"] == "ok" => _ = claims.insert(account, slot),
            "block_card" => _ = finishes.entry(account).or_insert(slot),
            "post" => rows.push(slot),
            _ => {}
        }
    }
    // The batch's own, and a copy on each shard.
    const MARKERS: usize = 3;
    assert_eq!((finishes.len(), rows.len()), (12 * MARKERS, 12 * 1_024));
    for (index, slot) in rows.into_iter().enumerate() {
        let claimed = finishes.keys().filter(|marker| claims[marker] <= slot).count();
        let finished = finishes.values().filter(|&&finish| finish < slot).count();
        assert!(
            (finished.div_ceil(MARKERS) * 1_024..claimed / MARKERS * 1_024).contains(&index),
            "row {index} in slot {slot}"
        );
    }
}

#[test]
fn after_one_shard_has_lost_its_part_of_a_file_each_row_is_posted_once() {
    let mut harness = with_accounts(Harness::started(&Layout::small(Grid::new(2, 2))), 32);
    write(&harness, "day.csv", sales(8 * 1_024, 32));
    harness.lose_what(|harness| _ = harness.run("clear day.csv").exits(0));
    harness.run("clear day.csv").exits(0);
    assert_eq!((1..=32).map(|account| taken(&harness, account)).collect::<Vec<_>>(), [256; 32]);
    assert_eq!(harness.run("clear day.csv --json").exits(0).json()["resumed_after"], 8 * 1_024);
}

/// Lets a paused `run` go on after a loss, and then runs its file of 20,000 rows again.
fn outlive_a_loss(harness: &Harness, mut run: Background) {
    run.signal(Signal::CONT);
    run.wait_for("run this again");
    drop(run);
    harness.run("clear day.csv").exits(0);
    assert_eq!(taken(harness, 1), 20_000);
}

#[test]
fn a_run_that_outlives_the_loss_of_some_of_its_rows_does_not_call_them_posted() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    write(&harness, "day.csv", sales(20_000, 1));
    let run = paused_run(&harness, "day.csv --rate 400");
    harness.lose_what(|harness| {
        let before = taken(harness, 1);
        run.signal(Signal::CONT);
        eventually("more rows", || (taken(harness, 1) > before + 20).then_some(()));
        run.signal(Signal::STOP);
    });
    outlive_a_loss(&harness, run);
}

#[test]
fn the_rows_that_a_run_posts_after_the_loss_of_their_marker_are_not_posted_again() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    write(&harness, "day.csv", sales(20_000, 1));
    let mut run = None;
    harness.lose_what(|harness| run = Some(paused_run(harness, "day.csv --rate 400")));
    outlive_a_loss(&harness, run.unwrap());
}

#[test]
fn a_run_posts_no_row_after_a_loss_that_a_kill_would_leave_without_its_marker() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    write(&harness, "day.csv", sales(20_000, 1));
    let mut run = None;
    harness.lose_what(|harness| run = Some(paused_run(harness, "day.csv --rate 400")));
    let run = run.unwrap();
    run.signal(Signal::CONT);
    eventually("a row or the end", || {
        (taken(&harness, 1) > 0 || run.output().contains("run this again")).then_some(())
    });
    drop(run);
    harness.run("clear day.csv").exits(0);
    assert_eq!(taken(&harness, 1), 20_000);
}

#[test]
fn a_run_outlasts_more_epochs_than_a_lineage_keeps() {
    let mut harness =
        with_accounts(Harness::started(&Layout::small(PAIR).set("retry_window_millis", 2_048_000)), 1);
    write(&harness, "day.csv", sales(3_000, 1));
    let mut run = paused_run(&harness, "day.csv --rate 400");
    // Each round has two epochs, and a lineage counts only those with entries.
    for _ in 0..=Lineage::BRANCHES / 2 {
        harness.kill("r1s0");
        harness.decide("credit --account 1 --amount 1").exits(0);
        harness.start("r1s0").unwrap();
        harness.wait_until_all_serve().unwrap();
        harness.decide("authorize --account 1 --amount 1").exits(0);
    }
    run.signal(Signal::CONT);
    assert!(run.wait_for("3,000 rows: ").contains("begins again"));
    assert_eq!(taken(&harness, 1), 3_000);
}

#[test]
fn a_run_that_begins_in_an_outage_waits_longer_than_a_gateway_does() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    write(&harness, "day.csv", sales(100, 1));
    harness.kill_together(["r0s0", "r1s0"]);
    let mut run = Background::start(harness.path(), "clear day.csv");
    thread::sleep(Duration::from_secs(12));
    harness.start_all().unwrap();
    run.wait_for("100 rows: 100 posted");
}

/// The changes of this kind that the feed has, and that were not declined.
fn count_in_feed(harness: &Harness, kind: &str) -> usize {
    let feed = harness.run("feed --from start --until-now").exits(0).stdout;
    let changes = feed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    changes.filter(|change| change["kind"] == kind && change["outcome"] == "ok").count()
}

/// Starts a run of one batch, which posts 512 to account 1 and then waits until its output is read. It prints its declined
/// lines just before it finishes their batch, and with this long a `name` they are more than a pipe holds.
fn run_that_waits_to_finish(harness: &Harness, name: &str, rate: u32) -> (Child, ChildStdout) {
    write(harness, name, sales(1_024, 2));
    let line = format!("clear {name} --rate {rate}");
    let mut run = command(harness.path(), &line, &[]).stdout(Stdio::piped()).spawn().unwrap();
    let lines = run.stdout.take().unwrap();
    (run, lines)
}

/// A kill could come at any time, so it is not enough to take the mark back.
#[test]
fn a_batch_whose_rows_are_lost_just_before_its_end_is_never_marked_as_done() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR).set("feed_bytes", "32MiB")), 1);
    let name = "day".repeat(70);
    let (mut run, mut lines) = run_that_waits_to_finish(&harness, &name, 100);
    eventually("the first rows", || (taken(&harness, 1) > 0).then_some(()));
    signal(run.id().into(), Signal::STOP);
    harness.lose_what(|_| {
        signal(run.id().into(), Signal::CONT);
        lines.read_exact(&mut [0]).unwrap();
    });
    io::copy(&mut lines, &mut io::sink()).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(1));
    assert_eq!(count_in_feed(&harness, "unblock_card"), 0);
    harness.run(&format!("clear {name}")).exits(1);
    assert_eq!(taken(&harness, 1), 512);
}

#[test]
fn a_batch_is_finished_although_a_failover_comes_just_before_its_end() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    let name = "day".repeat(70);
    let (mut run, mut lines) = run_that_waits_to_finish(&harness, &name, 20_000);
    lines.read_exact(&mut [0]).unwrap();
    harness.kill("r0s0");
    assert_eq!(taken(&harness, 1), 512);
    io::copy(&mut lines, &mut io::sink()).unwrap();
    run.wait().unwrap();
    assert_eq!(harness.run(&format!("clear {name} --json")).json()["resumed_after"], 1_024);
}

#[test]
fn a_row_is_not_called_posted_if_its_completion_is_lost_before_the_first_batch() {
    let mut harness = with_accounts(Harness::started(&Layout::small(PAIR).set("feed_bytes", "32MiB")), 2);
    let placed = harness.decide("hold place --account 2 --amount 9").exits(0).json();
    let hold = placed["id"].as_str().unwrap();
    let others: String = (0..1_000).map(|row| format!("1,1,,{row}\n")).collect();
    write(&harness, "day.csv", format!("account,amount,hold,retrieval_number\n2,5,{hold},\n{others}"));
    let mut run = None;
    harness.lose_what(|harness| {
        harness.decide(&format!("post --account 2 --amount 5 --hold {hold}")).exits(0);
        let run = run.insert(Background::start(harness.path(), "clear day.csv --rate 40"));
        eventually("the marker of its name", || (count_in_feed(harness, "link_card") > 0).then_some(()));
        run.signal(Signal::STOP);
    });
    let mut run = run.unwrap();
    run.signal(Signal::CONT);
    run.wait_for("run this again");
    harness.run("clear day.csv").exits(0);
    assert_eq!(taken(&harness, 2), 5);
}

/// The run sends two requests a second, so that the loss can begin just before the claim and end just after it.
#[test]
fn a_row_is_not_posted_twice_if_a_loss_takes_nothing_but_the_claim_of_its_batch() {
    let layout = Layout::small(PAIR).set("feed_bytes", "32MiB").set("retry_window_millis", 2_048_000);
    let mut harness = with_accounts(Harness::started(&layout), 1);
    write(&harness, "first.csv", numbered(1..2));
    write(&harness, "day.csv", numbered(2..3));
    harness.run("clear first.csv").exits(0);
    let all_markers = 2 * count_in_feed(&harness, "link_card");
    let await_markers = |harness: &Harness, count| {
        eventually("the markers", || (count_in_feed(harness, "link_card") >= count).then_some(()));
    };
    let mut run = Background::start(harness.path(), "clear day.csv --rate 2");
    await_markers(&harness, all_markers - 1);
    // The claim is the sixth request after that.
    thread::sleep(Duration::from_millis(2_250));
    harness.lose_what(|harness| {
        await_markers(harness, all_markers);
        run.signal(Signal::STOP);
    });
    run.signal(Signal::CONT);
    eventually("its end", || ["error", "1 posted"].into_iter().find(|it| run.output().contains(it)));
    run.end_with(Signal::KILL);
    harness.run("clear day.csv").exits(0);
    assert_eq!(taken(&harness, 1), 2);
}

#[test]
fn what_one_shard_has_lost_of_a_file_is_posted_once_after_a_restore_too() {
    let mut old = with_accounts(Harness::started(&Layout::small(Grid::new(2, 2))), 32);
    write(&old, "day.csv", sales(8 * 1_024, 32));
    old.lose_what(|old| _ = old.run("clear day.csv").exits(0));
    old.run("backup --to backup").exits(0);
    old.run(&format!("restore --from backup --dir new --shards 1 {SMALL}")).exits(0);

    let new = Harness::restored(&old.path().join("new"));
    new.run("clear ../day.csv").exits(0);
    assert_eq!((1..=32).map(|account| taken(&new, account)).collect::<Vec<_>>(), [256; 32]);
    assert_eq!(new.run("clear ../day.csv --json").exits(0).json()["resumed_after"], 8 * 1_024);
}

#[test]
fn a_row_whose_completion_one_shard_has_lost_is_no_longer_called_posted() {
    let layout = Layout::small(Grid::new(2, 2)).set("feed_bytes", "32MiB");
    let mut harness = with_accounts(Harness::started(&layout), 33);
    let place =
        |account| harness.decide(&format!("hold place --account {account} --amount 9")).exits(0).json();
    let holds: Vec<_> =
        (1..=32).map(|account| (account, place(account)["id"].as_str().unwrap().to_owned())).collect();
    // Each has markers of its own, so that some of those outlast the loss.
    let between = "33,1,\n".repeat(63);
    let rows: String = holds.iter().map(|(account, hold)| format!("{account},5,{hold}\n{between}")).collect();
    write(&harness, "day.csv", format!("account,amount,hold\n{rows}"));
    harness.lose_what(|harness| {
        for (account, hold) in &holds {
            harness.decide(&format!("post --account {account} --amount 5 --hold {hold}")).exits(0);
        }
        harness.run("clear day.csv").exits(0);
    });

    harness.run("clear day.csv --skip-errors").exits(1);
    let report = fs::read_to_string(harness.path().join("day.csv.report")).unwrap();
    for (account, line) in (1..).zip(report.lines().skip(1).step_by(64)) {
        assert!(!line.contains("posted_before") || taken(&harness, account) == 5, "{line}");
    }
}

#[test]
fn rows_that_another_file_has_posted_while_a_file_was_interrupted_are_declined() {
    let harness = with_accounts(Harness::started(&Layout::small(PAIR).set("feed_bytes", "32MiB")), 1);
    write(&harness, "day.csv", numbered(0..4_000));
    write(&harness, "urgent.csv", numbered(3_990..3_992));
    paused_run(&harness, "day.csv --rate 300").end_with(Signal::KILL);
    harness.run("clear urgent.csv").exits(0);
    harness.run("clear day.csv").says("day.csv:3992: declined as `posted_otherwise`").exits(1);
    assert_eq!(taken(&harness, 1), 4_000);
}

#[test]
fn rows_that_two_files_share_are_posted_once_although_both_are_being_cleared() {
    // They are in the batch that is under way, and in a later one. The sample has neither.
    for shared in [1_000..1_002, 3_990..3_992] {
        let harness = with_accounts(Harness::started(&Layout::small(PAIR).set("feed_bytes", "32MiB")), 1);
        write(&harness, "day.csv", numbered(0..4_000));
        write(&harness, "urgent.csv", numbered(shared));
        let mut run = paused_run(&harness, "day.csv --rate 1000");
        // If the pause came too late for those rows, it is this file that is refused.
        harness.run("clear urgent.csv");
        run.signal(Signal::CONT);
        run.wait_for("4,000 rows: ");
        assert_eq!(taken(&harness, 1), 4_000);
    }
}

#[test]
fn a_row_of_an_interrupted_batch_that_another_file_has_posted_is_not_posted_again() {
    let harness = with_accounts(Harness::started(&Layout::small(PAIR).set("feed_bytes", "32MiB")), 1);
    write(&harness, "day.csv", numbered(0..4_000));
    write(&harness, "urgent.csv", numbered(1_000..1_002));
    paused_run(&harness, "day.csv --rate 100").end_with(Signal::KILL);
    harness.run("clear urgent.csv");
    harness.run("clear day.csv");
    assert_eq!(taken(&harness, 1), 4_000);
}

#[test]
fn two_files_that_are_cleared_at_once_are_both_posted_whole() {
    let harness =
        with_accounts(Harness::started(&Layout::small(Grid::new(2, 2)).set("feed_bytes", "32MiB")), 32);
    write(&harness, "a.csv", sales(8 * 1_024, 32));
    write(&harness, "b.csv", sales(8 * 1_024, 32).replace("sale", "other"));
    let runs = ["a", "b"].map(|name| Background::start(harness.path(), &format!("clear {name}.csv")));
    for mut run in runs {
        run.wait_for("8,192 rows: 8,192 posted");
    }
    assert_eq!((1..=32).map(|account| taken(&harness, account)).collect::<Vec<_>>(), [512; 32]);
}

/// A full ledger stops the run before each of its markers in turn, as a kill might.
#[test]
fn a_run_that_stops_between_any_two_markers_leaves_a_completed_row_out_when_it_is_resumed() {
    const MOST_ACCOUNTS: u64 = (1 << 20) / ledger::ACCOUNT_BYTES;
    for room in 3..=5 {
        let layout = Layout::small(PAIR).set("feed_bytes", "32MiB").set("account_memory", "1MiB");
        let harness = with_accounts(Harness::started(&layout), MOST_ACCOUNTS - room);
        let hold = harness.decide("hold place --account 1 --amount 9").exits(0).json();
        let hold = hold["id"].as_str().unwrap();
        harness.decide(&format!("post --account 1 --amount 5 --hold {hold}")).exits(0);
        write(&harness, "day.csv", format!("account,amount,hold\n1,5,{hold}\n"));
        harness.run("clear day.csv").fails_with("ledger_full");

        harness.run("raise-memory --account-memory 2MiB").exits(0);
        harness.run("clear day.csv").exits(0).says("0 posted, 1 done before");
        assert_eq!(taken(&harness, 1), 5);
    }
}

#[test]
fn a_declined_row_is_never_called_done_and_can_be_posted_once_from_another_file() {
    let harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    let clear = |name: &str, rows: &str| {
        write(&harness, name, format!("account,amount,retrieval_number,note\n{rows}"));
        harness.run(&format!("clear {name} --skip-errors"))
    };
    clear("monday.csv", "1,100,77,\n2,4600,78,\n").exits(1);
    clear("first.csv", "2,4600,78,\n").says("first.csv:2: declined as `unknown_account`").exits(1);
    harness.decide(&format!("open --account 2 --balance {OPENING}")).exits(0);
    clear("second.csv", "2,4600,78,\n").says("second.csv:2: declined in an earlier run").exits(1);
    clear("third.csv", "2,4600,78,again\n").exits(0);
    clear("monday-corrected.csv", "1,100,0077,\n3,4600,78,\n")
        .fails_with("line 2, and perhaps others, came before");
    assert_eq!([1, 2].map(|account| taken(&harness, account)), [100, 4_600]);
}

#[test]
fn a_file_is_not_posted_again_under_another_card_key_or_in_another_spelling() {
    let harness = with_accounts(Harness::started(&Layout::small(PAIR)), 1);
    for key in ["old.key", "new.key"] {
        harness.run(&format!("card new-key {key}")).exits(0);
        link(&harness, key, CARD, 1);
    }
    write(&harness, "a.csv", format!("card,amount,type,category\n{CARD},4600,,0742\n"));
    write(&harness, "b.csv", format!("card,amount,type,category\n{CARD},4600,purchase,742\n"));
    harness.run("clear a.csv --card-key old.key").exits(0);
    harness.run("clear b.csv --card-key new.key").fails_with("with another --card-key");
    harness.run("clear b.csv --card-key old.key").exits(0).says("0 posted, 1 done before");
    assert_eq!(taken(&harness, 1), 4_600);
}

#[test]
fn a_card_that_was_unknown_when_its_batch_began_is_left_out_by_every_run() {
    const OTHER: &str = "5105105105105100";
    let harness = with_accounts(Harness::started(&Layout::small(PAIR)), 2);
    harness.run("card new-key key").exits(0);
    link(&harness, "key", CARD, 1);
    write(&harness, "day.csv", format!("card,amount\n{OTHER},5000\n{}", format!("{CARD},1\n").repeat(1_000)));
    paused_run(&harness, "day.csv --card-key key --rate 500").end_with(Signal::KILL);

    link(&harness, "key", OTHER, 2);
    harness.run("clear day.csv --card-key key").says("day.csv:2: declined").exits(1);
    assert_eq!([1, 2].map(|account| taken(&harness, account)), [1_000, 0]);
}
