//! Stopping within an entry when time runs out, which must change nothing.

use types::{Entry, Instruction, Kind, Settings};

use crate::support::{Ask, Shard};

const ACCOUNTS: u64 = 600;

/// Two ledgers that leave trails and have the same accounts: one that never stops, and one that does.
fn twins() -> [Shard; 2] {
    [(); 2].map(|()| {
        let mut shard = Shard::new(Settings::default());
        shard.ledger.leave_trails();
        (0..ACCOUNTS).for_each(|account| _ = shard.open(account, 1_000, 0, &[1; 16]));
        shard
    })
}

/// Three frames of several batches each, whose holds have expired by the next entry.
fn next_entry(shard: &mut Shard) -> Entry {
    shard.now_millis += 10;
    let hold = Instruction::PlaceHold { amount: 5, lifetime_millis: 1, up_to: false };
    let asks = (0..ACCOUNTS).flat_map(|account| {
        [
            Ask::instruct(account, shard.new_id(), hold),
            Ask::new(Kind::AUTHORIZE, account / 2, shard.new_id(), 1),
            Ask::new(Kind::READ_PROFILE, account, shard.new_id(), 0),
        ]
    });
    let asks: Vec<_> = asks.collect();
    shard.entry_after(shard.ledger.applied(), &asks.chunks(ACCOUNTS as usize).collect::<Vec<_>>())
}

/// Says yes so many times.
fn time_for(steps: usize) -> impl FnMut() -> bool {
    let mut steps = 0..steps;
    move || steps.next().is_some()
}

fn assert_same(steady: &mut Shard, stopping: &mut Shard) {
    let [steady, stopping] = [steady, stopping].map(|Shard { ledger, .. }| {
        let mut feed = Vec::new();
        ledger.take_trails(usize::MAX).iter().for_each(|trail| trail.encode(&mut feed));
        (ledger.applied(), ledger.state_digest(), feed)
    });
    assert_eq!(steady, stopping);
}

#[test]
fn with_no_time_at_all_each_call_applies_a_few_commands_and_the_entry_still_ends() {
    let [mut steady, mut stopping] = twins();
    let entry = next_entry(&mut steady);
    let replies = stopping.replies_to(&entry, |ledger, results| {
        let mut before = ledger.stats().idempotency_entries;
        while !ledger.apply_while(&entry, || false, &mut *results) {
            assert!(!ledger.can_begin_snapshot());
            assert!(ledger.stats().idempotency_entries - before <= 128);
            before = ledger.stats().idempotency_entries;
        }
        assert!(ledger.stats().idempotency_entries - before <= 128);
    });
    assert_eq!(replies, steady.replies_to(&entry, |ledger, results| ledger.apply(&entry, results)));
    assert_same(&mut steady, &mut stopping);
}

#[test]
fn growing_batches_stop_after_one_command_and_change_no_answer() {
    let [mut steady, mut stopping] = twins();
    for steps in 0..10 {
        let entry = next_entry(&mut steady);
        let replies = stopping.replies_to(&entry, |ledger, results| {
            while ledger.applied() != entry.point {
                let before = ledger.stats().idempotency_entries;
                ledger.with_growing_batches(|it| it.apply_while(&entry, time_for(steps), &mut *results));
                assert!(ledger.stats().idempotency_entries < before + (2 << steps));
            }
        });
        assert_eq!(replies, steady.replies_to(&entry, |ledger, results| ledger.apply(&entry, results)));
        assert_same(&mut steady, &mut stopping);
    }
}

#[test]
fn an_entry_that_was_begun_ahead_is_finished_or_undone_wherever_it_stopped() {
    let [mut steady, mut stopping] = twins();
    for steps in 0..15 {
        let entry = next_entry(&mut steady);
        stopping.ledger.apply_speculatively_while(&entry, time_for(steps), |_, _| {});
        assert_eq!(stopping.ledger.undo_after(entry.point.slot), 0);
        assert!(stopping.ledger.is_within_entry());
        assert_eq!(stopping.ledger.undo_after(steady.ledger.applied().slot), 1);
        assert_same(&mut steady, &mut stopping);

        let replies = stopping.replies_to(&entry, |ledger, results| {
            ledger.apply_speculatively_while(&entry, time_for(steps), &mut *results);
            ledger.apply(&entry, results);
        });
        assert_eq!(replies, steady.replies_to(&entry, |ledger, results| ledger.apply(&entry, results)));
        assert_same(&mut steady, &mut stopping);
    }
}

#[test]
fn an_entry_that_is_applied_ahead_in_many_calls_is_kept_or_undone_as_a_whole() {
    let [mut steady, mut stopping] = twins();
    for steps in 0..4 {
        let entry = next_entry(&mut steady);
        let apply_ahead = |stopping: &mut Shard| {
            stopping.replies_to(&entry, |ledger, results| {
                while ledger.speculative() == 0 {
                    ledger.apply_speculatively_while(&entry, time_for(steps), &mut *results);
                }
            })
        };
        apply_ahead(&mut stopping);
        assert_eq!(stopping.ledger.undo_after(steady.ledger.applied().slot), 1);
        assert_same(&mut steady, &mut stopping);

        let replies = apply_ahead(&mut stopping);
        stopping.ledger.keep();
        assert_eq!(replies, steady.replies_to(&entry, |ledger, results| ledger.apply(&entry, results)));
        assert_same(&mut steady, &mut stopping);
    }
}

#[test]
fn a_snapshot_is_exact_although_it_begins_and_runs_within_entries() {
    let [mut steady, mut stopping] = twins();
    for steps in 0..15 {
        let (entry, digest) = (next_entry(&mut steady), steady.ledger.state_digest());
        stopping.ledger.apply_speculatively_while(&entry, time_for(steps), |_, _| {});
        stopping.ledger.begin_snapshot(1_024);
        stopping.ledger.apply_speculatively_while(&entry, time_for(steps), |_, _| {});
        let mut is_done = stopping.poll().is_some();
        while !stopping.ledger.apply_while(&entry, || false, |_, _| {}) {
            is_done = is_done || stopping.poll().is_some();
        }
        if !is_done {
            stopping.finish_snapshot();
        }
        assert_eq!((stopping.image.digest, stopping.load().unwrap().state_digest()), (digest, digest));
        steady.ledger.apply(&entry, |_, _| {});
        assert_same(&mut steady, &mut stopping);
    }
}
