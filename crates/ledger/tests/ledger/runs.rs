//! Authorizations are decided in runs, and they and openings have a short way. With an archive's word, the same ones go the general way, and must leave the same.

use std::collections::BTreeMap;

use clockwork_ledger::{PartKey, Stats};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{AccountId, Instruction, Kind, Late, RequestId, Resolving, ResolvingMode, Settings};

use crate::support::{Ask, Shard};

const ACCOUNTS: u64 = 300;
const WINDOW_MILLIS: u64 = 64;

struct Traffic {
    random: Xoshiro256PlusPlus,
    sent: Vec<Ask>,
}

impl Traffic {
    /// Most are payments with new and timely IDs.
    fn next(&mut self, now_millis: u64) -> Ask {
        let Self { random, sent } = self;
        let millis = match random.random_range(0..100) {
            0 => now_millis + random.random_range(0..8),
            1 => now_millis - random.random_range(0..2 * WINDOW_MILLIS),
            _ => now_millis - random.random_range(0..3),
        };
        let (id, account) = (RequestId::new(millis, random.random()), random.random_range(0..ACCOUNTS));
        let reach = *[3, 100, 20_000].choose(random).unwrap();
        let earlier = sent[sent.len().saturating_sub(reach)..].choose(random).cloned();
        let hold = Instruction::PlaceHold { amount: 50, lifetime_millis: 5, up_to: false };
        let ask = match (random.random_range(0..1_000), earlier) {
            (0..30, Some(earlier)) => earlier,
            (30..35, Some(earlier)) => Ask::new(Kind::AUTHORIZE, earlier.account, earlier.id, 7),
            (35..45, Some(earlier)) => Ask::new(Kind::REVERSE, earlier.account, earlier.id, 0),
            (45..50, _) => {
                sent.push(Ask::new(Kind::AUTHORIZE, account, id, 9));
                return Ask::new(Kind::REVERSE, account, id, 0);
            }
            (50..65, _) => Ask::open(account, id, 1_000, -100, &[]).annotated(978, false),
            (65..80, _) => Ask::new(Kind::CREDIT, account, id, 2_000),
            (80..85, _) => Ask::instruct(account, id, hold),
            (85, _) => Ask::instruct(account % 30, id, Instruction::SetPaymentCap(Some(60))),
            (86, _) => {
                Ask::instruct(account, id, Instruction::Post { amount: 900, hold: None, is_final: true })
            }
            (87, _) => {
                Ask::instruct(account % 10, id, Instruction::SetDailyCap { cap: Some(9_000), day_starts: 0 })
            }
            (88..95, _) => Ask::new(Kind::AUTHORIZE, account, id, 5).annotated(840, random.random()),
            (95..200, _) => {
                Ask::new(Kind::AUTHORIZE, account, id, 5).annotated(978, random.random_ratio(1, 20))
            }
            _ => Ask::new(Kind::AUTHORIZE, account, id, random.random_range(1..100)),
        };
        sent.push(ask.clone());
        ask
    }
}

/// An archive's word counts for nothing while the table has the ID.
fn in_the_general_way(ask: &Ask, now_millis: u64) -> Ask {
    let is_remembered = ask.id.millis() + WINDOW_MILLIS >= now_millis;
    if matches!(ask.request().kind.base(), Kind::AUTHORIZE | Kind::OPEN) && is_remembered {
        ask.late(Late::default())
    } else {
        ask.clone()
    }
}

/// All of the last snapshot that does not depend on the commands' bytes.
fn stored(shard: &Shard) -> impl PartialEq + std::fmt::Debug + use<> {
    let pages = shard.parts.iter().filter(|(key, _)| matches!(key, PartKey::IdempotencyTable(_)));
    let pages = BTreeMap::from_iter(pages.map(|(&key, bytes)| (key, bytes.clone())));
    let loaded = shard.load().unwrap();
    (pages, Vec::from_iter(loaded.list_accounts()), loaded.stats())
}

#[test]
fn runs_leave_what_single_commands_leave_through_forgetting_undoing_and_snapshots() {
    // The first memory refuses, and the second forgets. The third has long runs, and tables that outgrow their levels.
    for (seed, id_memory) in [(1, 96 << 10), (2, 640 << 10), (3, 4 << 20)] {
        let settings = Settings {
            account_memory: 1 << 20,
            id_memory,
            retry_window_millis: WINDOW_MILLIS,
            ..Settings::default()
        };
        let mut traffic = Traffic { random: Xoshiro256PlusPlus::seed_from_u64(seed), sent: Vec::new() };
        let [mut in_runs, mut singly] = [settings; 2].map(Shard::new);
        for step in 0..300 {
            let count = if step % 16 < 13 { 150 } else { 700 };
            let asks = Vec::from_iter((0..count).map(|_| traffic.next(in_runs.now_millis)));
            let wrapped = Vec::from_iter(asks.iter().map(|ask| in_the_general_way(ask, singly.now_millis)));
            if step % 7 == 0 {
                let last = in_runs.ledger.applied();
                in_runs.apply_speculatively(&in_runs.entry_after(last, &[&asks[count / 2..]]));
                in_runs.ledger.undo_after(last.slot);
            }
            let [replies, expected] = [(&mut in_runs, asks), (&mut singly, wrapped)].map(|(shard, asks)| {
                match step % 50 {
                    40 => shard.ledger.begin_snapshot(4_096),
                    45 => _ = shard.finish_snapshot(),
                    _ => {}
                }
                let (first, second) = asks.split_at(count / 3);
                let replies = shard.apply_frames(&[first, second]);
                shard.now_millis += 1;
                (replies, shard.ledger.stats())
            });
            assert_eq!(replies, expected, "seed {seed}, step {step}");
            assert!(step % 50 != 45 || stored(&in_runs) == stored(&singly), "seed {seed}, step {step}");
        }
        let Stats { horizon_millis, .. } = in_runs.ledger.stats();
        assert_eq!(
            (in_runs.ledger.id_refusals() > 0, horizon_millis > 0),
            (seed == 1, seed < 3),
            "seed {seed}"
        );
    }
}

#[test]
fn the_short_way_leaves_what_the_general_way_leaves_from_a_shards_first_entry_on() {
    let settings = Settings {
        account_memory: 1 << 20,
        id_memory: 1 << 20,
        retry_window_millis: WINDOW_MILLIS,
        ..Settings::default()
    };
    let is_bound = Resolving::without_exception(ResolvingMode::AskIfBound, 0);
    let is_bound = Ask::from(is_bound.request(AccountId(1), RequestId(0), &mut Vec::new()));
    for seed in 0..64 {
        let mut traffic = Traffic { random: Xoshiro256PlusPlus::seed_from_u64(seed), sent: Vec::new() };
        let mut shards = [settings; 2].map(Shard::new);
        shards.iter_mut().for_each(|shard| shard.ledger.leave_trails());
        // A shard may get nothing but payments at first, and then nothing but those and openings.
        let ends = [(); 2].map(|()| traffic.random.random_range(0..5));
        for step in 0..12 {
            let is_due = |ask: &Ask| match ask.request().kind.base() {
                Kind::AUTHORIZE => true,
                Kind::OPEN => step >= ends[0],
                _ => step >= ends[0] + ends[1],
            };
            let (count, now_millis) =
                (*[1, 20, 600].choose(&mut traffic.random).unwrap(), shards[0].now_millis);
            let asks = Vec::from_iter((0..count).map(|_| traffic.next(now_millis)).filter(is_due));
            let wrapped = Vec::from_iter(asks.iter().map(|ask| in_the_general_way(ask, now_millis)));
            let [short, general] = &mut shards;
            let [left, expected] = [(short, asks), (general, wrapped)].map(|(shard, asks)| {
                let replies = shard.apply_frames(&[&[asks, vec![is_bound.clone()]].concat()]);
                shard.now_millis += 1;
                shard.snapshot(4_096);
                (replies, shard.take_changes(), stored(shard))
            });
            assert!(left == expected, "seed {seed}, step {step}");
        }
    }
}
