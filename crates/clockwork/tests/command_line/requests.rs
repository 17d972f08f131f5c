//! The commands that send one request.

use std::fs;

use serde_json::json;

use crate::support::{Fixture, PAIR, R1S0, eventually, new_id};

#[test]
fn payments_are_approved_declined_retried_and_reversed() {
    let fixture = Fixture::serving();
    let id = new_id();
    let pay = format!("authorize --account 1 --amount 300 --id {id}");
    let first = fixture.decide(&pay).exits(0).json();
    assert_eq!([&first["outcome"], &first["balance"], &first["id"]], [&json!("ok"), &json!(700), &json!(id)]);
    assert_eq!(fixture.decide("credit --account 1 --amount 5").exits(0).json()["balance"], 705);
    assert_eq!(fixture.decide(&pay).exits(0).json(), first);

    fixture.decide("authorize --account 1 --amount 706").exits(3).says("insufficient_funds");
    fixture.decide("balance --account 2").exits(3).says("unknown_account");
    fixture.decide(&format!("reverse --account 1 --id {id}")).exits(0);
    assert_eq!(fixture.balance(), 1005);

    fixture.decide("open --account 3 --balance -5 --limit -100").exits(0);
    assert_eq!(fixture.decide("authorize --account 3 --amount 95").exits(0).json()["balance"], -100);
}

#[test]
fn a_hold_is_placed_captured_in_parts_and_closed_under_an_issuers_controls() {
    let fixture = Fixture::serving();
    fixture.decide("control payment-cap --account 1 --amount 600").exits(0);
    let placed = fixture.decide("hold place --account 1 --amount 900 --up-to").exits(0).json();
    assert_eq!([&placed["amount"], &placed["balance"]], [600, 400]);
    let hold = format!("--account 1 --hold {}", placed["id"].as_str().unwrap());
    fixture.decide("control freeze --account 1").exits(0);
    fixture.decide("authorize --account 1 --amount 1 --up-to").exits(3).says("frozen");
    fixture.decide(&format!("hold capture {hold} --amount 250")).exits(0);
    fixture.decide(&format!("hold capture {hold} --amount 351")).exits(3).says("exceeds_hold");

    let statement = &fixture.decide("statement --account 1").exits(0).json()["statement"];
    assert_eq!([&statement["posted"], &statement["holds"][0]["remaining"]], [750, 350]);
    fixture.decide("control limit --account 1 --limit 401").exits(3).says("balance_below_limit");
    assert_eq!(fixture.decide(&format!("hold close {hold}")).exits(0).json()["amount"], 350);
    assert_eq!(fixture.balance(), 750);
}

#[test]
fn a_profile_is_written_and_read_back() {
    let fixture = Fixture::serving();
    fs::write(fixture.path().join("profile"), [0xc0, 0xff, 0xee]).unwrap();
    fixture.decide("profile --account 1 --write profile").exits(0);
    assert_eq!(fixture.decide("profile --account 1").exits(0).json()["profile"], "c0ffee");
}

#[test]
fn a_refusal_has_an_exit_code_of_its_own() {
    let fixture = Fixture::serving();
    let refused =
        || Some(fixture.run("authorize --account 1 --amount 0")).filter(|ran| ran.stdout.contains("invalid"));
    eventually("the refusal", refused).exits(4);
}

#[test]
fn a_request_whose_answer_never_came_is_settled_with_the_id_that_it_printed() {
    let mut fixture = Fixture::serving();
    // Nothing can commit past a hung sync, and with no arbiter nobody can be left out.
    fixture.local.kill(local::Process::Arbiter);
    fixture.run(&format!("fault disk {} hang-sync", fixture.local.name(R1S0))).exits(0);
    let in_doubt = fixture.run("authorize --account 1 --amount 1 --deadline-ms 500 --json").exits(5).json();

    fixture.run("fault clear").exits(0);
    fixture.local.start_all().unwrap();
    fixture.wait_until_serving(PAIR.nodes());
    fixture
        .decide(&format!("authorize --account 1 --amount 1 --id {}", in_doubt["id"].as_str().unwrap()))
        .exits(0);
    assert_eq!(fixture.balance(), 999);
}
