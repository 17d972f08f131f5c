//! Each outcome, and what brings it about.

use types::{Kind, Outcome, RequestId, Settings};

use crate::support::{Ask, Shard};

/// Account 1 has 100, and may go down to -50.
fn shard() -> Shard {
    let mut shard = Shard::new(Settings::default());
    assert_eq!(shard.open(1, 100, -50, &[]), Outcome::OK);
    shard
}

#[test]
fn a_balance_goes_down_to_its_limit_and_no_further() {
    let mut shard = shard();
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 151), (Outcome::INSUFFICIENT_FUNDS, 100));
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 150), (Outcome::OK, -50));
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, i64::MAX as u64), (Outcome::INSUFFICIENT_FUNDS, -50));
    assert_eq!(shard.send_new(Kind::CREDIT, 1, 60), (Outcome::OK, 10));
}

#[test]
fn a_read_ignores_its_id_and_amount_and_is_not_remembered() {
    let mut shard = shard();
    assert_eq!(shard.send(Kind::READ, 1, RequestId(u128::MAX), u64::MAX), (Outcome::OK, 100));
    assert_eq!(shard.ledger.stats().idempotency_entries, 1);
}

#[test]
fn an_account_that_was_never_opened_is_unknown() {
    let (mut shard, id) = (shard(), RequestId(7));
    for kind in [Kind::REVERSE, Kind::AUTHORIZE, Kind::READ, Kind::READ_PROFILE] {
        assert_eq!(shard.send(kind, 2, id, 5), (Outcome::UNKNOWN_ACCOUNT, 0));
    }
    assert_eq!(shard.write_profile(2, b"x"), Outcome::UNKNOWN_ACCOUNT);
}

#[test]
fn a_retry_gets_its_first_answer_even_if_that_was_a_decline() {
    let mut shard = shard();
    let asks = [30, 500].map(|amount| Ask::new(Kind::AUTHORIZE, 1, shard.new_id(), amount));
    let first = shard.apply_frames(&[&[], &asks]);
    shard.send_new(Kind::CREDIT, 1, 1_000);
    assert_eq!(shard.apply_frames(&[&asks]), first);
    assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 1_070));
}

#[test]
fn an_id_cannot_be_used_for_something_else_on_the_same_account() {
    let mut shard = shard();
    let id = shard.new_id();
    shard.send(Kind::AUTHORIZE, 1, id, 30);
    assert_eq!(shard.send(Kind::AUTHORIZE, 1, id, 31), (Outcome::ID_CONFLICT, 0));
    assert_eq!(shard.send(Kind::CREDIT, 1, id, 30), (Outcome::ID_CONFLICT, 0));
    assert_eq!(shard.ask(&Ask::open(2, id, 0, 0, b"one")).outcome, Outcome::OK);
    assert_eq!(shard.ask(&Ask::open(2, id, 0, 0, b"two")).outcome, Outcome::ID_CONFLICT);
}

#[test]
fn a_reversal_gives_back_once_and_the_authorization_keeps_its_answer() {
    let mut shard = shard();
    let id = shard.new_id();
    shard.send(Kind::AUTHORIZE, 1, id, 30);
    assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::OK, 100));
    assert_eq!(shard.send(Kind::REVERSE, 1, id, 99), (Outcome::OK, 100));
    assert_eq!(shard.send(Kind::AUTHORIZE, 1, id, 30), (Outcome::OK, 70));
    assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 100));
}

#[test]
fn a_reversal_that_comes_first_stops_an_authorization_but_not_a_credit() {
    let mut shard = shard();
    for (kind, answer) in
        [(Kind::AUTHORIZE, (Outcome::ALREADY_REVERSED, 100)), (Kind::CREDIT, (Outcome::OK, 130))]
    {
        let id = shard.new_id();
        assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::NOTHING_TO_REVERSE, 100));
        assert_eq!(shard.send(kind, 1, id, 30), answer);
    }
}

#[test]
fn a_decline_or_a_credit_leaves_nothing_to_reverse() {
    let mut shard = shard();
    for (kind, balance) in [(Kind::AUTHORIZE, 100), (Kind::CREDIT, 600)] {
        let id = shard.new_id();
        shard.send(kind, 1, id, 500);
        assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::NOTHING_TO_REVERSE, balance));
    }
}

#[test]
fn neither_a_credit_nor_a_reversal_overflows_a_balance() {
    let mut shard = shard();
    let id = shard.new_id();
    shard.send(Kind::AUTHORIZE, 1, id, 100);
    assert_eq!(shard.send_new(Kind::CREDIT, 1, i64::MAX as u64), (Outcome::OK, i64::MAX));
    assert_eq!(shard.send_new(Kind::CREDIT, 1, 1), (Outcome::OVERFLOW, i64::MAX));
    assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::OVERFLOW, i64::MAX));
}

#[test]
fn a_request_that_makes_no_sense_is_invalid() {
    let mut shard = shard();
    let id = shard.new_id();
    let ahead = |millis| RequestId::new(crate::support::START_MILLIS + millis, 0);
    for ask in [
        Ask::new(Kind(0), 1, id, 1),
        Ask::new(Kind::AUTHORIZE, 1, id, 0),
        Ask::new(Kind::CREDIT, 1, id, 1 << 63),
        Ask::new(Kind::AUTHORIZE, 1, id, 1).with(b"x"),
        Ask::new(Kind::READ, 1, id, 1).with(b"x"),
        Ask::new(Kind::OPEN, 2, id, 1).with(b"short"),
        Ask::open(2, id, -1, 0, &[]),
        Ask::new(Kind::WRITE_PROFILE, 1, id, 0),
        Ask::new(Kind::WRITE_PROFILE, 1, id, 0).with(&[0; 4097]),
        Ask::new(Kind::CREDIT, 1, ahead(60_001), 1),
    ] {
        assert_eq!(shard.ask(&ask).outcome, Outcome::INVALID, "{ask:?}");
    }
    assert_eq!(shard.send(Kind::CREDIT, 1, ahead(60_000), 1), (Outcome::OK, 101));
}

#[test]
fn an_account_is_opened_once() {
    let mut shard = shard();
    assert_eq!(shard.open(1, 5, 0, &[]), Outcome::ACCOUNT_EXISTS);
    assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 100));
}

#[test]
fn the_first_profile_fixes_the_size_of_all() {
    let mut shard = shard();
    assert_eq!(shard.read_profile(1), b"");
    assert_eq!(shard.open(2, 0, 0, b"abc"), Outcome::OK);
    assert_eq!((shard.read_profile(1), shard.read_profile(2)), (vec![0; 3], b"abc".to_vec()));
    assert_eq!(shard.open(3, 0, 0, b"abcd"), Outcome::WRONG_PROFILE_SIZE);
    assert_eq!(shard.write_profile(1, b"ab"), Outcome::WRONG_PROFILE_SIZE);
    assert_eq!(shard.write_profile(1, b"xyz"), Outcome::OK);
    assert_eq!(shard.read_profile(1), b"xyz");
}

#[test]
fn a_full_ledger_takes_no_new_account_or_profile_but_replaces_one() {
    let mut shard = Shard::new(Settings { account_memory: 300, ..Settings::default() });
    assert_eq!(shard.open(1, 0, 0, &[1; 100]), Outcome::OK);
    assert_eq!(shard.open(2, 0, 0, &[2; 100]), Outcome::LEDGER_FULL);
    assert_eq!(shard.open(2, 0, 0, &[]), Outcome::OK);
    assert_eq!(shard.open(3, 0, 0, &[]), Outcome::LEDGER_FULL);
    assert_eq!(shard.write_profile(2, &[2; 100]), Outcome::LEDGER_FULL);
    assert_eq!(shard.write_profile(1, &[3; 100]), Outcome::OK);
}
