//! Bits flip in this very process, and no snapshot may pass that on.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use clockwork_ledger::{Damage, SnapshotStep};
use types::EventClass::Row;
use types::{
    Budgets, Choice, Clocks, Event, Instruction, Kind, Outcome, RequestId, Settings, ShardId, Step, UnixTime,
};

use crate::resolutions::choose;
use crate::support::{Ask, START_MILLIS, Shard, tiny};

/// A number that no other test has in its memory.
fn marked(line: u32) -> u64 {
    std::hint::black_box(0x0051_7a93_0000_c3d0) | u64::from(line) << 16
}

/// Flips the lowest bit of every copy of `word` that is not on this thread's stack.
fn flip(word: u64) {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let (mut piece, mut flips) = ([0; 4_096 + 7], 0);
    let stack = piece.as_ptr().addr() as u64;
    for map in fs::read_to_string("/proc/self/maps").unwrap().lines().filter(|map| map.contains(" rw-p ")) {
        let mut bounds = map.split(['-', ' ']).map(|bound| u64::from_str_radix(bound, 16).unwrap());
        let range = bounds.next().unwrap()..bounds.next().unwrap();
        for address in range.step_by(4_096).filter(|it| it.abs_diff(stack) > 1 << 18) {
            let length = memory.read_at(&mut piece, address).unwrap_or(0);
            for (bytes, at) in piece[..length].windows(8).zip(address..) {
                if bytes == word.to_le_bytes() {
                    flips += memory.write_at(&[bytes[0] ^ 1], at).unwrap_or(0);
                }
            }
        }
    }
    assert!(flips > 0, "the number is nowhere in memory");
}

/// It is on the heap, where [`flip`] reaches its small fields too.
fn shard_with(settings: Settings) -> Box<Shard> {
    Box::new(Shard::new(settings))
}

fn shard() -> Box<Shard> {
    let mut shard =
        shard_with(Settings { account_memory: 1 << 20, id_memory: 1 << 20, ..Settings::default() });
    let id = shard.new_id();
    shard.ask(&Ask::open(1, id, i64::MAX / 2, 0, &[0; 8]).annotated(978, false));
    shard
}

fn instruct(shard: &mut Shard, instruction: Instruction) {
    let id = shard.new_id();
    assert_eq!(shard.ask(&Ask::instruct(1, id, instruction)).outcome, Outcome::OK);
}

fn end_of_snapshot(shard: &mut Shard) -> Option<Damage> {
    loop {
        match shard.ledger.poll_snapshot() {
            SnapshotStep::Damaged(damage) => return Some(damage),
            SnapshotStep::Done(_) => return None,
            SnapshotStep::Working | SnapshotStep::Part(_) => {}
        }
    }
}

#[track_caller]
fn expect_damage_in(what: &str, shard: &mut Shard) {
    // It must not be forgotten once it has been reported.
    for _ in 0..2 {
        shard.ledger.begin_snapshot(4_096);
        let damage = end_of_snapshot(shard).expect("the snapshot must not pass");
        assert_eq!(damage.to_string(), format!("{what} have changed in memory without any request"));
    }
}

/// Account 2 has `balance`, which no stored answer has, and was the last to be edited.
fn with_a_balance(balance: u64) -> Box<Shard> {
    let mut shard = shard();
    shard.open(2, balance as i64, 0, &[]);
    shard.send_new(Kind::READ, 2, 0);
    shard.snapshot(4_096);
    shard
}

#[test]
fn a_flipped_balance_of_an_idle_account_fails_the_snapshot() {
    let balance = marked(line!());
    let shard = &mut with_a_balance(balance);
    flip(balance);
    expect_damage_in("accounts", shard);
}

#[test]
fn a_flip_outlasts_later_payments_an_undo_and_a_split() {
    let balance = marked(line!());
    let shard = &mut with_a_balance(balance);
    let undone = Ask::new(Kind::AUTHORIZE, 1, shard.new_id(), 5);
    shard.apply_speculatively(&shard.entry_after(shard.ledger.applied(), &[&[undone]]));
    flip(balance);
    assert_eq!(shard.ledger.undo_after(shard.ledger.applied().slot), 1);
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 2, 8), (Outcome::OK, (balance ^ 1) as i64 - 8));
    shard.split(ShardId(7), true);
    shard.send_new(Kind::READ, 2, 0);
    expect_damage_in("accounts", shard);
}

#[test]
fn a_flipped_debt_fails_the_snapshot() {
    let (shard, payee) = (&mut shard(), marked(line!()));
    let transfer =
        Ask::instruct(1, shard.new_id(), Instruction::Transfer { to: types::AccountId(payee), amount: 5 });
    assert_eq!(shard.ask(&transfer).outcome, Outcome::IN_TRANSIT);
    shard.snapshot(4_096);
    flip(payee);
    expect_damage_in("transfers", shard);
}

#[test]
fn a_flipped_hold_fails_the_snapshot() {
    let (shard, amount) = (&mut shard(), marked(line!()));
    for amount in [amount, 2] {
        instruct(shard, Instruction::PlaceHold { amount, lifetime_millis: 60_000, up_to: false });
    }
    shard.snapshot(4_096);
    flip(amount);
    expect_damage_in("accounts", shard);
}

#[test]
fn a_flipped_cap_fails_the_snapshot() {
    let (shard, cap) = (&mut shard(), marked(line!()));
    instruct(shard, Instruction::SetPaymentCap(Some(cap)));
    shard.snapshot(4_096);
    flip(cap);
    expect_damage_in("accounts", shard);
}

#[test]
fn a_flipped_profile_fails_the_snapshot_that_would_write_it() {
    let (shard, profile) = (&mut shard(), marked(line!()));
    shard.write_profile(1, &profile.to_le_bytes());
    flip(profile);
    expect_damage_in("profiles", shard);
}

#[test]
fn a_flipped_profile_that_is_stored_already_fails_the_snapshot_once_it_is_overwritten() {
    let (shard, profile) = (&mut shard(), marked(line!()));
    shard.write_profile(1, &profile.to_le_bytes());
    shard.snapshot(4_096);
    flip(profile);
    shard.write_profile(1, &[1; 8]);
    expect_damage_in("profiles", shard);
}

#[test]
fn a_flipped_answer_fails_the_snapshot() {
    let (shard, id) = (&mut shard(), marked(line!()));
    assert_eq!(shard.send(Kind::AUTHORIZE, 1, RequestId::new(START_MILLIS, id.into()), 5).0, Outcome::OK);
    flip(id);
    expect_damage_in("remembered answers", shard);
}

#[test]
fn a_flipped_resolution_fails_the_snapshot() {
    let (shard, purchase) = (&mut shard(), marked(line!()));
    let row = Event { is_final: true, ..Event::new(Step::P01, Row, 7) };
    let dismissal = choose(1, RequestId::new(START_MILLIS, purchase.into()), row, Choice::Dismiss);
    assert_eq!(shard.ask(&dismissal).outcome, Outcome::OK);
    shard.snapshot(4_096);
    flip(purchase);
    expect_damage_in("resolutions", shard);
}

/// Its `account_memory` has been raised to a number that no other test has.
fn with_a_raised_budget(line: u32) -> (Box<Shard>, u64) {
    let mut shard = shard_with(Settings { account_memory: 1 << 23, ..tiny() });
    let budget = marked(line) % (1 << 24) + (1 << 23);
    raise(&mut shard, Budgets { account_memory: budget, id_memory: 0 });
    shard.snapshot(4_096);
    (shard, budget)
}

fn raise(shard: &mut Shard, budgets: Budgets) {
    assert_eq!(shard.ask(&budgets.request(RequestId(0), &mut [0; 8]).into()).outcome, Outcome::OK);
}

#[test]
fn a_flipped_budget_fails_the_snapshot_even_once_it_is_raised_again() {
    let (mut shard, budget) = with_a_raised_budget(line!());
    flip(budget);
    expect_damage_in("budgets or totals", &mut shard);
    raise(&mut shard, Budgets { account_memory: budget + 8, id_memory: 0 });
    expect_damage_in("budgets or totals", &mut shard);
}

#[test]
fn a_budget_that_flips_during_a_snapshot_fails_it() {
    let (mut shard, budget) = with_a_raised_budget(line!());
    shard.ledger.begin_snapshot(4_096);
    flip(budget);
    assert!(end_of_snapshot(&mut shard).is_some());
}

#[test]
fn a_flipped_horizon_fails_the_snapshot() {
    let shard = &mut shard_with(Settings { account_memory: 1 << 20, ..tiny() });
    shard.now_millis += marked(line!()) % (1 << 32);
    for account in 0..200 {
        shard.now_millis += 10;
        assert_eq!(shard.open(account, 0, 0, &[]), Outcome::OK);
    }
    let horizon = shard.ledger.stats().horizon_millis;
    assert!(horizon > START_MILLIS);
    shard.snapshot(4_096);
    flip(horizon);
    expect_damage_in("budgets or totals", shard);
}

#[test]
fn a_flipped_ledger_time_fails_the_snapshot_after_later_entries() {
    let shard = &mut shard();
    shard.now_millis += marked(line!()) % (1 << 32);
    let time = UnixTime(shard.now_millis * 1_000_000);
    shard.clocks = Some(Clocks::accepted(time));
    shard.send_new(Kind::READ, 1, 0);
    flip(time.0);
    shard.send_new(Kind::READ, 1, 0);
    expect_damage_in("budgets or totals", shard);
}

#[test]
fn a_flipped_digest_of_the_last_entry_fails_the_snapshot() {
    let shard = &mut shard();
    shard.send(Kind::READ, 1, RequestId(marked(line!()).into()), 0);
    flip(shard.ledger.applied().digest.0);
    shard.send_new(Kind::READ, 1, 0);
    expect_damage_in("budgets or totals", shard);
}
