//! The commands that send one request.

use std::fs;

use serde_json::json;

use harness::rig::Harness;

use crate::support::{CommandLine, PAIR, R1S0, eventually, new_id};

#[test]
fn payments_are_approved_declined_retried_and_reversed() {
    let harness = Harness::serving();
    let id = new_id();
    let pay = format!("authorize --account 1 --amount 300 --id {id}");
    let first = harness.decide(&pay).exits(0).json();
    assert_eq!([&first["outcome"], &first["balance"], &first["id"]], [&json!("ok"), &json!(700), &json!(id)]);
    assert_eq!(harness.decide("credit --account 1 --amount 5").exits(0).json()["balance"], 705);
    assert_eq!(harness.decide(&pay).exits(0).json(), first);

    harness.decide("authorize --account 1 --amount 706").exits(3).says("insufficient_funds");
    harness.decide("balance --account 2").exits(3).says("unknown_account");
    harness.decide(&format!("reverse --account 1 --id {id}")).exits(0);
    assert_eq!(harness.balance(), 1005);

    harness.decide("open --account 3 --balance -5 --limit -100").exits(0);
    assert_eq!(harness.decide("authorize --account 3 --amount 95").exits(0).json()["balance"], -100);
}

#[test]
fn a_hold_is_placed_captured_in_parts_and_closed_under_an_issuers_controls() {
    let harness = Harness::serving();
    harness.decide("control payment-cap --account 1 --amount 600").exits(0);
    let placed = harness.decide("hold place --account 1 --amount 900 --up-to").exits(0).json();
    assert_eq!([&placed["amount"], &placed["balance"]], [600, 400]);
    let hold = format!("--account 1 --hold {}", placed["id"].as_str().unwrap());
    harness.decide("control freeze --account 1").exits(0);
    harness.decide("authorize --account 1 --amount 1 --up-to").exits(3).says("frozen");
    harness.decide(&format!("hold capture {hold} --amount 250")).exits(0);
    harness.decide(&format!("hold capture {hold} --amount 351")).exits(3).says("exceeds_hold");

    let statement = &harness.decide("statement --account 1").exits(0).json()["statement"];
    assert_eq!([&statement["posted"], &statement["holds"][0]["remaining"]], [750, 350]);
    harness.decide("control limit --account 1 --limit 401").exits(3).says("balance_below_limit");
    assert_eq!(harness.decide(&format!("hold close {hold}")).exits(0).json()["amount"], 350);
    assert_eq!(harness.balance(), 750);
}

#[test]
fn a_profile_is_written_and_read_back() {
    let harness = Harness::serving();
    fs::write(harness.path().join("profile"), [0xc0, 0xff, 0xee]).unwrap();
    harness.decide("profile --account 1 --write profile").exits(0);
    assert_eq!(harness.decide("profile --account 1").exits(0).json()["profile"], "c0ffee");
}

#[test]
fn a_refusal_has_an_exit_code_of_its_own_and_says_why() {
    let harness = Harness::serving();
    for (command, reason) in [
        ("authorize --account 1 --amount 0", "the amount must be from 1"),
        ("open --account 9 --limit 500", "a credit line of 500 is a limit of -500"),
        ("credit --account 1 --amount 1 --id 7ZZZZZZZZZ0000000000000000", "over 60 s ahead"),
    ] {
        let refused = || Some(harness.run(command)).filter(|ran| ran.stdout.contains("invalid"));
        eventually("the refusal", refused).exits(4).says(reason);
    }
}

#[test]
fn a_request_whose_deadline_passes_while_it_connects_is_never_sent() {
    let harness = Harness::serving();
    let refused =
        harness.run("authorize --account 1 --amount 1 --deadline-ms 0").says("unavailable").exits(4);
    assert!(refused.stderr.contains("r0s0"), "{refused:#?}");
    assert_eq!(harness.balance(), 1_000);
}

#[test]
fn a_request_whose_answer_never_came_is_settled_with_the_id_that_it_printed() {
    let mut harness = Harness::serving();
    // Nothing can commit past a hung sync, and with no arbiter nobody can be left out.
    harness.kill("arbiter");
    harness.run(&format!("fault disk {} hang-sync", harness.local().name(R1S0))).exits(0);
    let in_doubt = harness.run("authorize --account 1 --amount 1 --deadline-ms 500 --json").exits(5).json();

    harness.run("fault clear").exits(0);
    harness.start_all().unwrap();
    harness.wait_until_in_service(PAIR.nodes()).unwrap();
    harness
        .decide(&format!("authorize --account 1 --amount 1 --id {}", in_doubt["id"].as_str().unwrap()))
        .exits(0);
    assert_eq!(harness.balance(), 999);
}
