//! The accounts' table is cut as it grows, which moves rows under the snapshots and the undo records.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Instruction, Kind, Settings};

use crate::support::{Ask, Shard};

/// Opens some of the accounts below `end`, and uses some.
fn traffic(shard: &mut Shard, random: &mut impl Rng, end: u64) -> Vec<Ask> {
    let ask = |_| {
        let (account, id, lifetime_millis) =
            (random.random_range(0..end), shard.new_id(), random.random_range(1..200));
        match random.random_range(0..10) {
            0..5 => Ask::open(account, id, 1_000, -i64::from(account % 7 == 0), &[]),
            5 => Ask::instruct(
                account,
                id,
                Instruction::PlaceHold { amount: 9, lifetime_millis, up_to: false },
            ),
            6 => Ask::instruct(account, id, Instruction::SetDailyCap { cap: Some(250), day_starts: 0 }),
            _ => Ask::new(Kind::AUTHORIZE, account, id, 100),
        }
    };
    (0..300).map(ask).collect()
}

#[test]
fn a_ledger_that_undoes_and_snapshots_while_it_grows_agrees_with_one_that_does_neither() {
    for (seed, account_memory) in [(1, 1 << 17), (2, 1 << 20), (3, 1 << 22)] {
        let settings = Settings { account_memory, id_memory: 1 << 23, ..Settings::default() };
        let (mut steady, mut busy) = (Shard::new(settings), Shard::new(settings));
        let (mut random, mut begun_at, mut loads) = (Xoshiro256PlusPlus::seed_from_u64(seed), None, 0);
        for slot in 1..=100 {
            (steady.now_millis, busy.now_millis) = (steady.now_millis + 10, steady.now_millis + 10);
            let expected = *begun_at.get_or_insert_with(|| {
                busy.ledger.begin_snapshot(4_096);
                steady.ledger.state_digest()
            });
            let [undone, kept] = [200, 100].map(|reach| traffic(&mut steady, &mut random, reach * slot));
            let entry = busy.entry_after(busy.ledger.applied(), &[&undone]);
            busy.apply_speculatively(&entry);
            let is_done = (0..8).any(|_| busy.poll().is_some());
            busy.ledger.undo_after(busy.ledger.applied().slot);
            assert_eq!(busy.apply_frames(&[&kept]), steady.apply_frames(&[&kept]));
            assert_eq!(busy.ledger.stats(), steady.ledger.stats());
            if is_done {
                assert_eq!(busy.load().unwrap().state_digest(), expected);
                (begun_at, loads) = (None, loads + 1);
            }
        }
        assert!(loads > 3);
        assert_eq!(busy.ledger.state_digest(), steady.ledger.state_digest());
    }
}
