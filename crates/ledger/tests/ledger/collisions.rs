//! Inputs that were chosen to collide under one key, or under none, are ordinary inputs under another.

use clockwork_ledger::{Ledger, Memory};
use types::{AccountHash, AccountId, HashKey, HashUse, Instruction, Kind, Outcome, RequestId, Settings};

use crate::support::{Ask, HASH_KEY, SHARD, START_MILLIS, Shard};

/// The outcomes of `asks` on a ledger that has account 1: with a secret key, and then with the key that everybody knows.
fn outcomes(asks: &[Ask]) -> [Vec<Outcome>; 2] {
    [HASH_KEY, HashKey::NONE].map(|key| {
        let mut shard = Shard::new(Settings { account_memory: 1 << 20, ..Settings::default() });
        shard.ledger = Ledger::new(SHARD, &shard.settings, key, &Memory::default()).unwrap();
        let opening = Ask::open(1, shard.new_id(), 1_000_000, 0, &[]);
        shard.apply_frames(&[&[opening]]);
        shard.apply_frames(&[asks]).into_iter().map(|reply| reply.outcome).collect()
    })
}

#[test]
fn request_ids_that_collide_even_under_the_secret_key_are_each_decided_once() {
    let ids = (0..).map(|number| RequestId::new(START_MILLIS, number));
    let hash = |id: &RequestId| HASH_KEY.hash_words(HashUse::Table, [1, id.0 as u64, (id.0 >> 64) as u64]);
    let ids = ids.filter(|id| hash(id).leading_zeros() >= 10).take(2_000);
    let asks = Vec::from_iter(ids.map(|id| Ask::new(Kind::AUTHORIZE, 1, id, 1)));
    let mut shard = Shard::new(Settings::default());
    shard.open(1, 2_000, 0, &[]);
    let first = shard.apply_frames(&[&asks]);
    assert!(first.iter().map(|reply| reply.balance).eq((0..2_000).rev()));
    assert!(shard.apply_frames(&[&asks]) == first);
}

#[test]
fn accounts_that_share_a_home_under_a_known_key_are_opened_and_found_under_any() {
    let hash = |number| AccountHash::of(&HashKey::NONE, AccountId(number));
    let numbers =
        Vec::from_iter((2u64..).filter(|&number| hash(number).0.trailing_zeros() >= 10).take(1_000));
    let open = |number: u64| Ask::open(number, RequestId::new(START_MILLIS, number.into()), 0, 0, &[]);
    let read = |&number| Ask::new(Kind::READ, number, RequestId(0), 0);
    let asks = Vec::from_iter(numbers.iter().copied().map(open).chain(numbers.iter().map(read)));
    assert_eq!(outcomes(&asks).concat(), [Outcome::OK; 4_000]);
}

#[test]
fn another_request_with_the_same_id_cannot_be_made_to_pass_for_a_retry() {
    // XXH3 first masks 16 bytes with these words, plus and minus its seed, which was the amount.
    let hold = |amount: u64| {
        let (low, high) = (0x6782_737b_ea42_39b9 + amount, 0xaf56_bc3b_0996_523a - amount);
        RequestId(u128::from(high) << 64 | u128::from(low))
    };
    let id = RequestId::new(START_MILLIS, 77);
    let captures = [5, 500].map(|amount| Ask::instruct(1, id, Instruction::Capture(hold(amount), amount)));
    let [keyed, unkeyed] = outcomes(&captures);
    assert_eq!(keyed[1], Outcome::ID_CONFLICT);
    assert_eq!(unkeyed[1], unkeyed[0]);
}
