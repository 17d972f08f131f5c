//! `clear`, after restores, losses and outages. `testing/end_to_end/test_clearing.py` has its ordinary work.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use types::{
    AccountId, Annotations, Choice, Currency, Event, EventClass, Grid, Lineage, Outcome, RequestId,
    Resolution, Step,
};

use crate::backup::SMALL;
use crate::support::{Background, CommandLine, PAIR, clockwork, eventually};

const OPENING: i64 = 1_000_000;
const CARDS: [&str; 2] = ["4111111111111111", "5105105105105100"];
pub const NEW: Duration = Duration::ZERO;
/// The ledger decides such a row only with the archive.
pub const OLD: Duration = Duration::from_secs(86_400);

fn write(harness: &Harness, name: &str, text: impl AsRef<str>) {
    fs::write(harness.path().join(name), text.as_ref()).unwrap();
}

/// A cluster with these accounts, and its archiver.
pub fn started(layout: Layout, accounts: u64) -> (Harness, Background) {
    let harness =
        Harness::started(&layout.with_feed().set("archive", "archive").set("enforce_retry_window", true));
    let rows: String = (1..=accounts).map(|number| format!("{number},{OPENING},0,978\n")).collect();
    write(&harness, "accounts.csv", format!("number,balance,limit,currency\n{rows}"));
    harness.run("import accounts.csv").exits(0);
    let archiver = Background::start(harness.path(), "archive --to archive");
    (harness, archiver)
}

pub fn taken(harness: &Harness, account: u64) -> i64 {
    let answer = harness.decide(&format!("balance --account {account}")).exits(0).json();
    OPENING - answer["balance"].as_i64().unwrap()
}

/// Each row takes one minor unit, from each of the `accounts` in turn.
pub fn sales(rows: Range<u64>, accounts: u64, age: Duration) -> String {
    let millis = (UNIX_EPOCH.elapsed().unwrap() - age).as_millis() as u64;
    let row = |row: u64| {
        format!("{},1,978,{:032x},P01,7{row}\n", 1 + row % accounts, RequestId::new(millis, row.into()).0)
    };
    format!("account,amount,currency,life_cycle,step,reference\n{}", String::from_iter(rows.map(row)))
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
    for age in [NEW, OLD] {
        let (old, archiver) = started(Layout::small(Grid::new(2, 2)), 8);
        write(&old, "day.csv", sales(0..2_000, 8, age));
        let mut run = paused_run(&old, "day.csv --rate 1000");
        old.run("backup --to backup").exits(0);
        run.end_with(Signal::KILL);
        old.run("clear day.csv").exits(0);
        let report = fs::read(old.path().join("day.csv.report")).unwrap();
        old.run("exceptions").exits(0);
        drop(archiver);

        old.run(&format!(
            "restore --from backup --dir new --shards 1 --set feed_bytes=32MiB {SMALL} --without-archive"
        ))
        .exits(0);
        let new = Harness::restored(&old.path().join("new"));
        let mut archiver =
            Background::start(new.path(), "archive --to ../archive --after-restore --backup ../backup");
        eventually("the repair", || {
            (new.run("exceptions --archive ../archive").code == Some(0)).then_some(())
        });
        new.run("clear ../day.csv --archive ../archive").exits(0);
        assert_eq!(Vec::from_iter((1..=8).map(|account| taken(&new, account))), [250; 8]);
        assert_eq!(fs::read(old.path().join("day.csv.report.1")).unwrap(), report);
        archiver.end_with(Signal::TERM);
    }
}

#[test]
fn after_one_shard_has_lost_its_part_of_a_file_each_row_is_posted_once() {
    for age in [NEW, OLD] {
        let (mut harness, _archiver) = started(Layout::small(Grid::new(2, 2)), 32);
        write(&harness, "day.csv", sales(0..8_192, 32, age));
        harness.lose_what(|harness| {
            harness.run("clear day.csv").exits(0);
            // The archive then has the rows that are about to be lost.
            harness.run("exceptions").exits(0);
        });
        harness.run("clear day.csv").exits(0);
        assert_eq!(Vec::from_iter((1..=32).map(|account| taken(&harness, account))), [256; 32]);
        assert_eq!(harness.run("clear day.csv --json").exits(0).json()["done_before"], 8_192);
    }
}

#[test]
fn a_run_that_outlives_the_loss_of_some_of_its_rows_does_not_call_them_posted() {
    let (mut harness, _archiver) = started(Layout::small(PAIR), 1);
    write(&harness, "day.csv", sales(0..3_000, 1, NEW));
    let mut run = paused_run(&harness, "day.csv --rate 400");
    harness.lose_what(|harness| {
        let before = taken(harness, 1);
        run.signal(Signal::CONT);
        eventually("more rows", || (taken(harness, 1) > before + 100).then_some(()));
        run.signal(Signal::STOP);
    });
    run.signal(Signal::CONT);
    run.wait_for("run this again");
    drop(run);
    harness.run("clear day.csv").exits(0);
    assert_eq!(taken(&harness, 1), 3_000);
}

#[test]
fn a_run_outlasts_more_epochs_than_a_lineage_keeps() {
    let (mut harness, _archiver) = started(Layout::small(PAIR), 1);
    write(&harness, "day.csv", sales(0..3_000, 1, NEW));
    let mut run = paused_run(&harness, "day.csv --rate 1000");
    // Each round has two epochs, and a lineage counts only those with entries.
    for _ in 0..=Lineage::BRANCHES / 2 {
        harness.kill_and_fail_over(&["r1s0"]).unwrap();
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
    let (mut harness, _archiver) = started(Layout::small(PAIR), 1);
    write(&harness, "day.csv", sales(0..100, 1, OLD));
    harness.kill_together(["r0s0", "r1s0"]);
    let mut run = Background::start(harness.path(), "clear day.csv");
    thread::sleep(Duration::from_secs(12));
    harness.start_all().unwrap();
    run.wait_for("100 rows: 100 posted");
}

#[test]
fn rows_that_two_files_share_are_posted_once_although_both_are_being_cleared() {
    let (harness, _archiver) = started(Layout::small(PAIR), 1);
    let day = sales(0..4_000, 1, OLD);
    let lines = Vec::from_iter(day.lines());
    write(&harness, "urgent.csv", [lines[0], lines[1], lines[1_000], lines[3_990], ""].join("\n"));
    write(&harness, "day.csv", &day);
    let mut run = paused_run(&harness, "day.csv --rate 4000");
    harness.run("clear urgent.csv").exits(0);
    run.signal(Signal::CONT);
    run.wait_for("4,000 rows: ");
    assert_eq!(taken(&harness, 1), 4_000);
}

#[test]
fn a_cards_row_is_posted_once_when_it_has_been_linked_and_after_a_change_of_key() {
    let (harness, _archiver) = started(Layout::small(PAIR), 2);
    let link = |account: usize| {
        write(&harness, "cards.csv", format!("card,account\n{},{account}\n", CARDS[account - 1]));
        harness.run("card import cards.csv --card-key key").exits(0);
    };
    let rows = sales(0..2, 2, NEW).replace("account", "card");
    let rows = rows.replace("\n1,", &format!("\n{},", CARDS[0])).replace("\n2,", &format!("\n{},", CARDS[1]));
    write(&harness, "day.csv", rows);
    harness.run("card new-key key").exits(0);
    link(1);
    harness.run("clear day.csv --card-key key").says("day.csv:3: exception ").says("`unknown_card`").exits(1);
    assert_eq!(harness.run("exceptions --json").exits(0).json()["open"], 1);

    link(2);
    harness.run("card change-key --card-key key").exits(0);
    harness.run("clear day.csv --card-key key").says("1 posted, 1 done before").exits(0);
    assert_eq!([1, 2].map(|account| taken(&harness, account)), [1, 1]);
    assert_eq!(harness.run("exceptions --json").exits(0).json()["open"], 0);
}

fn open_keys(harness: &Harness) -> Vec<String> {
    let listed = harness.run("exceptions --json").exits(0).json();
    listed["exceptions"].as_array().unwrap().iter().map(|it| it["key"].as_str().unwrap().into()).collect()
}

#[test]
fn a_dismissed_row_of_an_unknown_card_is_not_posted_after_a_change_of_key() {
    let (harness, _archiver) = started(Layout::small(PAIR), 1);
    let row = sales(0..1, 1, NEW).replace("account", "card").replace("\n1,", &format!("\n{},", CARDS[0]));
    write(&harness, "day.csv", row);
    let link = |card: &str| {
        write(&harness, "cards.csv", format!("card,account\n{card},1\n"));
        harness.run("card import cards.csv --card-key key").exits(0);
    };
    harness.run("card new-key key").exits(0);
    link(CARDS[1]);
    harness.run("clear day.csv --card-key key").says("`unknown_card`").exits(1);
    harness.run(&format!("resolve {} --dismiss", open_keys(&harness)[0])).exits(0);

    harness.run("card change-key --card-key key").exits(0);
    link(CARDS[0]);
    harness.run("clear day.csv --card-key key").says("`id_conflict`").exits(1);
    harness.run("exceptions").says("(dismissed before)").exits(0);
    harness.run(&format!("resolve {} --dismiss", open_keys(&harness)[0])).exits(0);
    harness.run("clear day.csv --card-key key").exits(0);
    assert_eq!(taken(&harness, 1), 0);
}

fn issuer(harness: &Harness) -> client::Client {
    eventually("a gateway", || {
        harness.connect(harness.cluster().credentials_for(tls::Role::Issuer).unwrap()).ok()
    })
}

/// Leaves what the `resolve` of release 0.3 leaves if it is killed after its first step.
fn keep_by_key(harness: &Harness, key: &str, choice: Choice) {
    let client = issuer(harness);
    let resolution = Resolution { key: key.parse().unwrap(), choice };
    eventually("the choice", || {
        (client.resolve(client.new_id(), resolution).wait().outcome() == Outcome::OK).then_some(())
    });
}

#[test]
fn a_resolution_that_was_interrupted_stays_open_until_it_is_run_again() {
    let (harness, _archiver) = started(Layout::small(PAIR), 1);
    let day = sales(0..1, 1, NEW);
    write(&harness, "day.csv", &day);
    write(&harness, "other.csv", day.replace(",1,978,", ",10,978,").replace(",P01,7", ",P01,8"));
    harness.run("clear day.csv").exits(0);
    harness.run("clear other.csv").exits(1);
    let key = open_keys(&harness).remove(0);
    keep_by_key(
        &harness,
        &key,
        Choice::New(RequestId::new(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64, 7)),
    );
    assert_eq!(harness.run("exceptions --json").exits(0).json()["exceptions"][0]["unfinished"], "--new");
    harness.run("clear other.csv").exits(1);
    assert_eq!(taken(&harness, 1), 1);
    for _ in 0..2 {
        harness.run(&format!("resolve {key} --new")).exits(0);
    }
    assert_eq!((open_keys(&harness).len(), taken(&harness, 1)), (0, 11));
}

#[test]
fn a_dismissal_that_a_backup_has_only_under_its_key_binds_every_sender_after_the_restore() {
    let (old, archiver) = started(Layout::small(PAIR), 1);
    let day = sales(1..2, 2, NEW);
    write(&old, "day.csv", &day);
    old.run("clear day.csv").says("`no_account`").exits(1);
    keep_by_key(&old, &open_keys(&old)[0], Choice::Dismiss);
    old.run("backup --to backup").exits(0);
    old.run("archive --until-now").exits(0);
    drop(archiver);

    old.run(&format!("restore --from backup --dir new --set feed_bytes=32MiB {SMALL} --without-archive"))
        .exits(0);
    let new = Harness::restored(&old.path().join("new"));
    new.run("archive --to ../archive --after-restore --until-now").exits(0);
    let purchase = RequestId(u128::from_str_radix(day.split(',').nth_back(2).unwrap(), 16).unwrap());
    let row = Event::new(Step::P01, EventClass::Row, 1).digesting("71").ending_hold_unless(false);
    let client = issuer(&new)
        .with_annotations(&Annotations { currency: Currency::new(978), ..Annotations::default() });
    let may_pass = [Outcome::UNKNOWN, Outcome::UNAVAILABLE, Outcome::OVERLOADED];
    let outcome = eventually("an answer", || {
        Some(client.event(AccountId(2), purchase, row).wait().outcome()).filter(|it| !may_pass.contains(it))
    });
    assert_eq!(outcome, Outcome::RESOLVED);
}

/// Whoever finds an exception open again then chooses otherwise.
#[test]
fn resolved_rows_are_posted_once_after_one_shard_has_lost_its_part_of_them() {
    const ROWS: u64 = 32;
    let (mut harness, _archiver) = started(Layout::small(Grid::new(2, 2)), ROWS);
    let day = sales(0..ROWS, ROWS, NEW);
    write(&harness, "day.csv", &day);
    write(&harness, "others.csv", day.replace(",1,978,", ",10,978,").replace(",P01,7", ",P01,8"));
    harness.run("clear day.csv").exits(0);
    let clear_and_resolve = |harness: &Harness, choice: &str| {
        harness.run("clear others.csv").exits(1);
        let folder = harness.path();
        thread::scope(|scope| {
            for key in open_keys(harness) {
                scope.spawn(move || _ = clockwork(folder, &format!("resolve {key} {choice}")));
            }
        });
    };
    harness.lose_what(|harness| {
        let other = RequestId::new(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64, 1 << 60);
        let other = format!("{:032x}", other.0);
        for account in 1..=ROWS {
            harness.decide(&format!("authorize --account {account} --amount {} --id {other}", 2 * OPENING));
        }
        clear_and_resolve(harness, &format!("--purchase {other} --step P02"));
        harness.run("clear others.csv").exits(0);
    });
    // Until the archive is repaired, a run may only be able to say that it must be run again.
    harness.run("clear others.csv").exits(1);
    clear_and_resolve(&harness, "--new");
    for case in harness.run("exceptions --json").exits(0).json()["exceptions"].as_array().unwrap() {
        let [key, choice] = ["key", "unfinished"].map(|it| case[it].as_str().unwrap());
        harness.run(&format!("resolve {key} {choice}")).exits(0);
    }
    harness.run("clear others.csv").exits(0);
    assert_eq!(Vec::from_iter((1..=ROWS).map(|account| taken(&harness, account))), [11; ROWS as usize]);
}

#[test]
fn fresh_rows_are_not_called_done_before_when_the_shards_clocks_are_apart() {
    let (harness, _archiver) = started(Layout::small(Grid::new(2, 2)), 32);
    harness.run("fault clock r0s0,r1s0 --skew-micros 900000").exits(0);
    let slot = |account: u64| harness.decide(&format!("balance --account {account}")).json()["slot"].as_u64();
    eventually("positions to run backward", || (1..32).any(|it| slot(it) > slot(it + 1)).then_some(()));
    for first in 0..8 {
        write(&harness, "day.csv", sales(first..first + 32, 32, NEW));
        assert_eq!(harness.run("clear day.csv --json").exits(0).json()["done_before"], 0);
        assert_eq!(harness.run("clear day.csv --json").exits(0).json()["done_before"], 32);
    }
}

#[test]
fn nothing_is_posted_without_an_archive() {
    let harness = Harness::serving();
    write(&harness, "day.csv", sales(0..1, 1, NEW));
    harness.run("clear day.csv").fails_with("give --archive");
    assert_eq!(harness.balance(), 1_000);
}
