//! What a page of the idempotency table has beyond the log.

use clockwork_ledger::{PartKey, page_from, residue_of};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Entry, Instruction, Kind, RequestId, Settings};

use crate::support::{Ask, Shard};

/// The page and the entries of a shard that has had these slots, each in two frames.
fn page_of(slots: impl IntoIterator<Item = Vec<Ask>>) -> (Vec<u8>, Vec<Entry>) {
    let (mut shard, mut entries) = (Shard::new(Settings::default()), Vec::new());
    for asks in slots {
        let (first, second) = asks.split_at(asks.len() / 3);
        entries.push(shard.entry_after(shard.ledger.applied(), &[first, second]));
        shard.ledger.apply(entries.last().unwrap(), |_, _| {});
    }
    shard.snapshot(1 << 20);
    (shard.parts.remove(&PartKey::IdempotencyTable(0)).unwrap(), entries)
}

fn id(random: &mut impl Rng) -> RequestId {
    RequestId::new(crate::support::START_MILLIS - random.random_range(0..50), random.random())
}

/// Requests of many kinds and sizes, with retries, reads and declines among them.
fn mixed(seed: u64, most_in_slot: usize) -> Vec<Vec<Ask>> {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut asks = vec![Ask::open(1, id(random), 1 << 40, 0, &[])];
    asks.push(Ask::instruct(1, id(random), Instruction::SetDailyCap { cap: Some(1 << 39), day_starts: 0 }));
    for _ in 0..8 * most_in_slot {
        let (account, amount) =
            (random.random_range(1..6), random.random::<u64>() >> random.random_range(0..64));
        let earlier = asks[random.random_range(0..asks.len())].clone();
        asks.push(match random.random_range(0..20) {
            0 => Ask::open(account, id(random), amount as i64, i64::MIN, &[]),
            1 => Ask::new(Kind::REVERSE, earlier.request().account.0, earlier.request().id, 0),
            2 => earlier,
            3 => Ask::new(Kind::READ, account, id(random), 0),
            4 => Ask::new(Kind::CREDIT, account, id(random), amount),
            5 => Ask::new(Kind::AUTHORIZE, account, id(random), amount).annotated(978, false),
            _ => Ask::new(Kind::AUTHORIZE, account, id(random), amount),
        });
    }
    asks.chunks(most_in_slot).map(<[Ask]>::to_vec).collect()
}

#[test]
fn a_residue_and_the_log_make_the_page_again() {
    for seed in 0..100 {
        let (page, entries) = page_of(mixed(seed, 1 + 5 * seed as usize));
        assert!(page_from(&residue_of(&page), &entries, page.len()) == Ok(page), "seed {seed}");
    }
}

#[test]
fn a_payment_leaves_under_three_bytes_where_balances_differ_by_a_million() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    let mut slots = vec![Vec::from_iter(
        (1..1_000).map(|it| Ask::open(it, id(random), (1 << 40) + it as i64 * 999, 0, &[])),
    )];
    let mut pay = |_| Ask::new(Kind::AUTHORIZE, random.random_range(1..1_000), id(random), 450);
    slots.extend((0..50).map(|_| Vec::from_iter((0..1_500).map(&mut pay))));
    let (page, entries) = page_of(slots);
    let residue = residue_of(&page);
    assert!(residue.len() < 3 * 75_000, "{}", residue.len());
    assert!(page_from(&residue, &entries, page.len()) == Ok(page));
}

#[test]
fn a_residue_that_is_garbled_or_meets_another_log_stops_nothing() {
    let (page, entries) = page_of(mixed(1, 12));
    let residue = residue_of(&page);
    for bit in 0..8 * residue.len() {
        let mut garbled = residue.clone();
        garbled[bit / 8] ^= 1 << (bit % 8);
        assert!(page_from(&garbled, &entries, page.len()).ok().is_none_or(|it| it.len() == page.len()));
        assert!(page_from(&residue[..bit / 8], &entries, page.len()).is_err());
    }
    assert!(page_from(&residue, &entries[1..], page.len()).is_err());
}
