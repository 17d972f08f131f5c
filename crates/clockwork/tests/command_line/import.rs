//! `import`.

use std::fmt::Write;
use std::time::Duration;
use std::{fs, thread};

use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Background, CommandLine, PAIR, eventually};

/// Far from the accounts of `load`.
const FIRST: u64 = 4_000_000_000_000_000;

fn write_accounts(harness: &Harness, count: u64) {
    let mut text = "number,balance,limit,profile\n".to_owned();
    (0..count).for_each(|index| writeln!(text, "{},{},-5,{index:08x}", FIRST + index, 100 + index).unwrap());
    fs::write(harness.path().join("accounts.csv"), text).unwrap();
}

fn balance(harness: &Harness, index: u64) -> Value {
    harness.decide(&format!("balance --account {}", FIRST + index)).json()["balance"].clone()
}

#[test]
fn every_wrong_line_is_named_before_anything_is_opened() {
    let harness = Harness::serving();
    harness.decide("open --account 2 --balance 20 --limit -1").exits(0);
    let lines = "number,balance,limit,profile\n1,5,0,\n2,20,-1,\n3,30,0,aa\n4,1.50,0,\n3,31,0,\n5,50,0,aabb\n6,60,0,\n";
    fs::write(harness.path().join("a.csv"), lines).unwrap();
    for options in ["--dry-run", ""] {
        harness
            .run(&format!("import a.csv {options}"))
            .says("a.csv:2: the account exists already, with another balance\na.csv:5: the balance must be")
            .says("a.csv:6: its number is on line 4 too\na.csv:7: the profile has 2 bytes")
            .says("7 rows: 0 opened, 1 done before, 4 wrong, 2 still to open")
            .fails_with("nothing was opened");
    }
    harness.run("import a.csv --dry-run --skip-errors").exits(0);
    harness.decide("balance --account 3").exits(3);
    assert!(!harness.path().join("a.csv.bookmark").exists());
    harness.run("import a.csv --identity certificates/holders/gateway.pem").fails_with("only an issuer");

    harness.run("import a.csv --skip-errors").exits(0).says("2 opened");
    let third = harness.decide("profile --account 3").exits(0).json();
    assert_eq!(
        [&third["balance"], &third["profile"], &harness.balance()],
        [&json!(30), &json!("aa"), &json!(1000)]
    );
    fs::write(harness.path().join("a.csv"), lines.replace("1.50", "150")).unwrap();
    harness.run("import a.csv").fails_with("has changed");
}

#[test]
fn an_account_without_a_profile_is_no_conflict_beside_those_that_have_one() {
    let harness = Harness::started(&Layout::small(PAIR));
    fs::write(harness.path().join("a.csv"), "number,balance,limit,profile\n1,5,0,\n2,5,0,aabb\n").unwrap();
    harness.run("import a.csv").exits(0).says("2 opened");
    harness.run("import a.csv --bookmark other").exits(0).says("2 done before, 0 wrong");
    fs::write(harness.path().join("b.csv"), "number,balance,limit,profile\n1,5,0,aabb\n2,5,0,\n").unwrap();
    harness.run("import b.csv").says("2 wrong").fails_with("nothing was opened");
}

#[test]
fn an_import_leaves_no_more_than_one_remembered_request_for_each_account() {
    // The ledger remembers more about a request whose ID is old. In a window of an hour, no stall can make one so.
    let harness = Harness::started(&Layout::small(PAIR).set("retry_window_millis", 3_600_000));
    write_accounts(&harness, 100);
    harness.run("import accounts.csv").exits(0);
    let ledger = || harness.run("status --json").json()["nodes"][0]["report"]["status"]["ledger"].clone();
    let whole =
        eventually("the status shows the import", || Some(ledger()).filter(|it| it["accounts"] == 100));
    assert_eq!(whole["idempotency_entries"], 100);
}

#[test]
fn a_file_that_cannot_fit_is_refused_whole() {
    let harness = Harness::started(&Layout::small(PAIR).set("account_memory", "1MiB"));
    write_accounts(&harness, 11_000);
    harness.run("import accounts.csv").fails_with("nothing was opened, as these accounts need");
}

#[test]
fn an_import_that_is_killed_resumes_after_the_retry_window_and_leaves_used_accounts_alone() {
    const ROWS: u64 = 40_000;
    let harness = Harness::started(&Layout::small(PAIR).set("retry_window_millis", 2_000));
    write_accounts(&harness, ROWS);

    // One account of a finished batch and one of the batch under way are used.
    let (used, mut import) =
        ([0, 17_000], Background::start(harness.path(), "import accounts.csv --rate 10000"));
    eventually("the second batch", || (balance(&harness, used[1]) != 0).then_some(()));
    import.end_with(Signal::KILL);
    for index in used {
        harness.decide(&format!("authorize --account {} --amount 7", FIRST + index)).exits(0);
    }
    harness.decide(&format!("open --account {} --balance 1", FIRST + ROWS - 1)).exits(0);
    thread::sleep(Duration::from_secs(3));

    let resumed =
        harness.run("import accounts.csv --skip-errors --json").exits(0).says("accounts.csv:40001: ").json();
    assert_eq!([&resumed["errors"], &resumed["to_open"]], [1, 0]);
    assert_eq!([0, 17_000, 30_000, ROWS - 1].map(|index| balance(&harness, index)), [93, 17_093, 30_100, 1]);
    assert_eq!(harness.run("import accounts.csv --skip-errors --json").exits(0).json()["opened"], 0);

    // Without the bookmark it cannot know whose they are, but it still changes nothing.
    fs::remove_file(harness.path().join("accounts.csv.bookmark")).unwrap();
    let blind = harness.run("import accounts.csv --skip-errors --json").exits(0).json();
    assert_eq!([&blind["errors"], &blind["done_before"]], [3, ROWS - 3]);
    assert_eq!(balance(&harness, 0), 93);
}

#[test]
fn a_conflict_in_the_interrupted_batch_is_reported_by_every_later_run() {
    let harness = Harness::started(&Layout::small(PAIR));
    write_accounts(&harness, 1_000);
    let mut import = Background::start(harness.path(), "import accounts.csv --rate 150");
    eventually("the first account", || (balance(&harness, 0) != 0).then_some(()));
    import.end_with(Signal::KILL);
    harness.decide(&format!("open --account {} --balance 1", FIRST + 999)).exits(0);

    harness.run("import accounts.csv").says("accounts.csv:1001: in doubt").exits(1);
    harness.run("import accounts.csv --skip-errors").exits(0);
    harness.run("import accounts.csv").says("accounts.csv:1001: in doubt").exits(1);
}

#[test]
fn an_account_that_somebody_else_opens_after_the_check_of_a_resumed_import_is_reported() {
    let harness = Harness::started(&Layout::small(PAIR));
    // The last row is beyond the batch that is interrupted.
    write_accounts(&harness, 20_000);
    let import_through = |index| {
        let import = Background::start(harness.path(), "import accounts.csv --rate 4000");
        eventually("the opening", || (balance(&harness, index) != 0).then_some(()));
        import
    };
    import_through(0).end_with(Signal::KILL);
    // The killed run may still have a few requests under way.
    let missing = (0..).step_by(500).find(|&index| balance(&harness, index) == 0).unwrap();
    let mut import = import_through(missing + 500);
    harness.decide(&format!("open --account {} --balance 1", FIRST + 19_999)).exits(0);
    import.wait_for("1 wrong, 0 still to open");
}

#[test]
fn accounts_that_the_ledger_has_lost_are_opened_again_whatever_the_bookmark_says() {
    let mut harness = Harness::started(&Layout::small(PAIR));
    write_accounts(&harness, 100);
    harness.lose_what(|harness| _ = harness.run("import accounts.csv").exits(0));
    harness.run("import accounts.csv").exits(0).says("100 opened");
    assert_eq!(balance(&harness, 99), 199);
}

#[test]
fn the_bookmark_does_not_hide_that_somebody_else_has_opened_a_lost_account() {
    let mut harness = Harness::started(&Layout::small(PAIR));
    write_accounts(&harness, 100);
    harness.lose_what(|harness| _ = harness.run("import accounts.csv").exits(0));
    harness.decide(&format!("open --account {} --balance 1", FIRST + 50)).exits(0);

    harness.run("import accounts.csv").says("accounts.csv:52: in doubt").exits(1);
    harness.run("import accounts.csv --skip-errors").exits(0).says("99 opened");
    harness.decide(&format!("authorize --account {FIRST} --amount 7")).exits(0);
    let again = harness.run("import accounts.csv --json").says("accounts.csv:52: in doubt").exits(1).json();
    assert_eq!([&again["in_doubt"], &again["done_before"]], [1, 99]);
}

#[test]
fn an_import_goes_on_through_a_failover_under_checked_load() {
    const ROWS: u64 = 50_000;
    let mut harness = Harness::started(&Layout::small(PAIR));
    write_accounts(&harness, ROWS);
    let load = harness.checked_load(6);
    let mut import = Background::start(harness.path(), "import accounts.csv --rate 20000");
    eventually("the opening", || (balance(&harness, 1_000) != 0).then_some(()));
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    import.wait_for("50,000 rows: 50,000 opened, 0 done before, 0 wrong, 0 still to open");
    load.passes();
    let compared = harness.run("import accounts.csv --dry-run --bookmark none --json").exits(0).json();
    assert_eq!(compared["done_before"], ROWS);
}
