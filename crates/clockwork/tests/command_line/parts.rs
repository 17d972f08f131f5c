//! One load from several processes.

use std::net::TcpListener;
use std::path::Path;
use std::thread;

use harness::Layout;
use harness::rig::Harness;
use serde_json::Value;

use crate::support::{CommandLine, PAIR, Ran, clockwork, eventually};

const LEDGER: &str = "--accounts 5000 --opening-balance 100000 --limit -500";

/// Runs three parts to their end, each with the options that `options` gives for it.
fn in_three_parts(folder: &Path, options: impl Fn(usize) -> String, meanwhile: impl FnOnce()) -> [Ran; 3] {
    let meet = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    thread::scope(|scope| {
        let parts = [0, 1, 2].map(|part| {
            let line =
                format!("load {LEDGER} --gateways 10 --part {part}/3 --meet {meet} --json {}", options(part));
            scope.spawn(move || clockwork(folder, &line))
        });
        meanwhile();
        parts.map(|part| part.join().unwrap())
    })
}

#[test]
fn three_parts_check_every_answer_through_a_kill_and_again_without_reopening() {
    let mut harness = Harness::started(&Layout::small(PAIR));
    let folder = harness.path().to_owned();
    let options = |part| {
        format!(
            "--rate 3000,6000 --seconds 2 --hot-share 0.1 --history h{part} --report r{part} --profile-bytes 64 --verify-profiles 300"
        )
    };
    let kill_under_load = || {
        eventually("the load", || {
            let read = clockwork(&folder, "balance --account 1 --json");
            (read.code == Some(0) && read.json()["balance"] != 100_000).then_some(())
        });
        harness.kill_and_fail_over(&["r1s0"]).unwrap();
    };
    let [whole, others @ ..] =
        in_three_parts(&folder, options, kill_under_load).map(|ran| ran.exits(0).json());
    let count = |value: &Value| value.as_u64().unwrap();
    assert_eq!((&whole["opened"], &whole["profiles_verified"]), (&5_000.into(), &300.into()));
    assert!((17_000..19_000).contains(&count(&whole["offered"])), "{whole}");
    assert!(
        others.iter().all(|own| own["started_ns"] == whole["started_ns"] && own["seed"] == whole["seed"])
    );
    assert_eq!([&whole["parts"], &whole["steps"]].map(|list| list.as_array().unwrap().len()), [3, 2]);
    assert_eq!(
        (&whole["check"]["ok"], &whole["check"]["accounts_without_final_read"]),
        (&true.into(), &0.into())
    );
    assert!(count(&whole["check"]["records"]) >= count(&whole["offered"]) + 5_000);

    assert_eq!(harness.run("merge r2 r0 r1 --json").exits(0).json(), whole);
    harness.run("merge r2 r0").fails_with("no report");
    let in_one_place = harness.run(&format!("check h0 h1 h2 {LEDGER} --clock-error-us 100000 --json"));
    assert_eq!(in_one_place.exits(0).json()["records"], whole["check"]["records"]);

    let [again, ..] = in_three_parts(&folder, options, || {}).map(|ran| ran.exits(0).json());
    assert_eq!((&again["opened"], &again["check"]["ok"]), (&0.into(), &true.into()));
    assert_eq!(again["check"]["first_balances"].as_str().unwrap(), whole["check"]["final_balances"]);
}

#[test]
fn parts_with_different_orders_all_refuse_to_start() {
    let harness = Harness::started(&Layout::small(PAIR));
    for ran in in_three_parts(harness.path(), |part| format!("--rate 1000 --seconds {}", 1 + part / 2), || {})
    {
        ran.fails_with("the parts must agree");
    }
}

#[test]
fn a_part_that_cannot_go_on_ends_the_others_with_its_reason() {
    let harness = Harness::started(&Layout::small(PAIR));
    let options = |part| format!("--rate 1000 --seconds 1 --history {}", ["h0", "nowhere/h1", "h2"][part]);
    for ran in in_three_parts(harness.path(), options, || {}) {
        ran.fails_with("part 1 failed: cannot create nowhere/h1");
    }
}
